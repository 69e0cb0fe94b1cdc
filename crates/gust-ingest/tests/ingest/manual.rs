//! The encoder commands of the manual, as it prints them. Only ports, keys and files are filled in.

use std::process::Stdio;

use gust_ingest::{IngestEvent, Listener, SrtPassphrase, TlsIdentity, spawn_repackager};
use tokio::net::{TcpListener, UdpSocket};

use crate::server::*;
use crate::support::*;

const MANUAL: &str = include_str!("../../../../docs/streamers.md");

/// Returns the manual's only ffmpeg command that contains `text`.
fn find_command(text: &str) -> String {
    let manual = MANUAL.replace("\\\n", "");
    let is_match = |line: &&str| line.starts_with("ffmpeg ") && line.contains(text);
    let [command] = Vec::from_iter(manual.lines().filter(is_match))[..] else {
        panic!("the manual must have one ffmpeg command with {text:?}");
    };
    command.trim_end_matches('|').replace("KEY", STREAM_KEY)
}

/// Runs `command` beside `talk.mp4` and `certificate.pem`. Without a `server`, its output is repackaged.
async fn assert_published(command: &str, server: Option<Server>, certificate: &str) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    run_ffmpeg(
        &format!("-i - -c copy {path}/talk.mp4"),
        &encode_clip("-t 3"),
    );
    std::fs::write(directory.path().join("certificate.pem"), certificate).unwrap();
    let expected = decode_input(&format!("-i {path}/talk.mp4"), &[]);
    let mut encoder = tokio::process::Command::new("sh")
        .args(["-c", &format!("exec {command}")])
        .current_dir(&directory)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut events = server.map(|server| server.events).unwrap_or_else(|| {
        let (output, stop) = (encoder.stdout.take().unwrap(), std::future::pending());
        spawn_repackager(output, &create_config(), Default::default(), stop)
    });
    let receive_chunks = async {
        let mut chunks = Vec::new();
        loop {
            match events.recv().await.unwrap() {
                IngestEvent::Chunk(chunk, ..) => chunks.push(chunk),
                IngestEvent::Disconnected(None) => return chunks,
                IngestEvent::Connected(_) | IngestEvent::Warning(_) => {}
                event => panic!("{event:?}"),
            }
        }
    };
    let (chunks, ()) = tokio::join!(receive_chunks, async {
        assert!(encoder.wait().await.unwrap().success(), "{command}");
    });
    let actual = decode_chunks(&chunks);
    // ffmpeg may repeat a first picture, and its encoder adds a frame of silence.
    for (actual, expected) in [
        (actual.video, expected.video),
        (actual.audio, expected.audio),
    ] {
        let counts = expected.len()..=expected.len() + 3;
        assert!(
            counts.contains(&actual.len()),
            "{} of {counts:?}",
            actual.len()
        );
    }
}

#[tokio::test]
async fn the_command_for_rtmp_publishes_its_file() {
    let server = Server::start().await;
    let command = find_command("rtmp://").replace("127.0.0.1:1935", &server.address.to_string());
    assert_published(&command, Some(server), "").await;
}

#[tokio::test]
async fn the_command_for_rtmps_publishes_its_file() {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let [chain, key] = [certified.cert.pem(), certified.signing_key.serialize_pem()];
    let identity = TlsIdentity::from_pem(chain.as_bytes(), key.as_bytes()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let listeners = vec![Listener::Rtmps(listener, identity)];
    let server = Server::start_listeners(listeners, address, create_config());
    let command = find_command("rtmps://").replace("ADDRESS:1936", &address.to_string());
    assert_published(&command, Some(server), &chain).await;
}

#[tokio::test]
async fn the_command_for_srt_publishes_its_file() {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let listeners = vec![Listener::Srt(
        socket,
        SrtPassphrase::new("ten-bytes-or-more"),
    )];
    let server = Server::start_listeners(listeners, address, create_config());
    let command = find_command("srt://").replace("127.0.0.1:8890", &address.to_string());
    assert_published(&command, Some(server), "").await;
}

#[tokio::test]
async fn the_command_for_a_pipe_publishes_its_file() {
    assert_published(&find_command("-f flv - |"), None, "").await;
}
