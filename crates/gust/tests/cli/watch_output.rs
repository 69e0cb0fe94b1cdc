//! Outputs of `gust watch` that cannot take a stream as it comes.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use crate::harness::*;
use crate::video::{run_ffmpeg, wait_for_setting};

#[test]
fn file_that_mixes_bytes_and_video_is_an_error() {
    let cluster = Cluster::start(3, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("bytes", &["--input", "-"]);
    publisher.feed_stdin(&[1; 1_000_000], 10_000);
    publisher.wait_for_events("saved", 3);
    viewer.wait_for_state("live", crate::harness::TIMEOUT);
    drop(publisher);
    let publisher = cluster.spawn_publisher("video", &["--rtmp", "127.0.0.1:0"]);
    let [server, key] = ["Server:", "Stream key:"].map(|label| wait_for_setting(&publisher, label));
    publisher.wait_for_events("saved", 1);
    let arguments = format!(
        "-re -f lavfi -i testsrc2=s=160x90 -t 2 -pix_fmt yuv420p -c:v libx264 -f flv {server}/{key}"
    );
    assert_success(run_ffmpeg(&cluster.path("."), &arguments));
    crate::harness::send_signal(publisher.child.id(), Signal::INT);
    assert_eq!(viewer.wait_for_exit(), Some(1));
    assert!(
        viewer
            .read_stderr()
            .contains("both video and a byte stream")
    );
}

#[test]
fn full_nonblocking_output_is_waited_for() {
    let (writer, mut reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    let part = gust_media::PlayedPart {
        payload: vec![1; 16 << 20].into(),
        ..Default::default()
    };
    let write = std::thread::spawn(|| {
        gust_media::OutputWriter::new(OwnedFd::from(writer).into()).write_part(part)
    });
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert_eq!(reader.read_to_end(&mut Vec::new()).unwrap(), 16 << 20);
    write.join().unwrap().unwrap();
}

#[test]
fn the_default_hls_url_cannot_be_found_by_a_port_scan() {
    let cluster = Cluster::start(1, 1);
    let viewer = cluster.spawn_viewer("viewer", &["--hls"]);
    wait_until("the playlist URL", TIMEOUT, || {
        viewer.read_stderr().contains(".m3u8")
    });
    let stderr = viewer.read_stderr();
    let (_, url) = stderr.split_once("http://").unwrap();
    let response = request_path(url.split('/').next().unwrap(), "/stream.m3u8").unwrap();
    assert!(
        response.contains(" 404 ") && !response.contains("allow-origin"),
        "{response}"
    );
}

#[test]
fn hls_on_a_fixed_port_has_a_predictable_path_only_on_request_and_no_local_server_accepts_a_foreign_host()
 {
    use std::io::{Read, Write};
    let cluster = Cluster::start(1, 1);
    let request_status = |address: &str, path: &str, host: &str| {
        let (mut stream, mut response) = (std::net::TcpStream::connect(address).unwrap(), [0; 12]);
        let request = format!("GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_exact(&mut response).unwrap();
        String::from_utf8_lossy(&response[9..]).into_owned()
    };
    for (index, options) in [&[][..], &["--hls-fixed-path"]].into_iter().enumerate() {
        let reservation = tokio::net::TcpSocket::new_v4().unwrap();
        reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
        reservation.set_reuseaddr(true).unwrap();
        let address = reservation.local_addr().unwrap().to_string();
        let viewer = cluster.spawn_viewer(
            &format!("viewer-{index}"),
            &[&["--hls", &address], options].concat(),
        );
        let url = crate::video::wait_for_setting(&viewer, "HLS playlist:");
        let path = url.split_once(&address).unwrap().1;
        assert_eq!(path == "/stream.m3u8", !options.is_empty(), "{url}");
        assert_eq!(request_status(&address, path, "page.test"), "403");
    }
    let admin_address = &cluster.relays[0].admin_address;
    assert_eq!(request_status(admin_address, "/", "page.test"), "403");
    assert_eq!(request_status(admin_address, "/", "localhost"), "200");
}
