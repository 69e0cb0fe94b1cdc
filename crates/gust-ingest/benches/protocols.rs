//! Measures the delay and the CPU time of each ingest protocol on loopback, with ffmpeg as the client. Linux only.
//!
//! Usage: `cargo bench -p gust-ingest --bench protocols -- [PROTOCOL...]`. `FFMPEG` names the client, which needs
//! version 8 for `whip`. A picture's delay runs from its write to ffmpeg until its chunk.

use std::io::Write;
use std::process::{ChildStdin, Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_ingest::{
    IngestEvent, Listener, MediaConfig, SrtPassphrase, TlsIdentity, spawn_ingest, spawn_repackager,
};
use gust_media::transmux::Tag;
use tokio::net::{TcpListener, UdpSocket};

const PROTOCOLS: [&str; 6] = ["rtmp", "rtmps", "srt", "srt-encrypted", "flv", "mpegts"];
const FRAME_INTERVAL_MS: usize = 40;
const FRAME_COUNT: usize = 500;
/// ffmpeg probes its input and connects during these.
const WARM_UP_COUNT: usize = 100;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut protocols = Vec::from_iter(
        std::env::args()
            .skip(1)
            .filter(|name| !name.starts_with('-')),
    );
    if protocols.is_empty() {
        protocols = PROTOCOLS.map(String::from).into();
    }
    let arguments = format!(
        "-v error -f lavfi -i testsrc2=s=1280x720:r=25,noise=alls=20:allf=t -frames:v {FRAME_COUNT} -c:v libx264 \
         -preset ultrafast -g 50 -b:v 6M -maxrate 6M -bufsize 3M -f flv -"
    );
    let clip = Bytes::from(
        Command::new("ffmpeg")
            .args(arguments.split_whitespace())
            .output()
            .unwrap()
            .stdout,
    );
    println!("protocol        p50 ms   p99 ms   CPU ms/s");
    for protocol in protocols {
        measure_protocol(&protocol, clip.clone()).await;
    }
}

async fn measure_protocol(protocol: &str, clip: Bytes) {
    let config = MediaConfig {
        fragment_duration: Duration::from_millis(20),
        transcoded_heights: Vec::new(),
        rendition_timeout: Duration::ZERO,
    };
    let (listener, output) = bind_listener(protocol).await;
    let mut client = Command::new(std::env::var("FFMPEG").unwrap_or("ffmpeg".into()))
        .args(
            "-v error -probesize 32 -analyzeduration 1 -f flv -i - -c copy -flush_packets 1"
                .split(' '),
        )
        .args(output.split(' '))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let stdout = tokio::process::ChildStdout::from_std(client.stdout.take().unwrap()).unwrap();
    let mut events = match listener {
        Some(listener) => spawn_ingest(vec![listener], "key", config, std::future::pending()),
        None => spawn_repackager(stdout, &config, Duration::ZERO, std::future::pending()),
    };
    let stdin = client.stdin.take().unwrap();
    let writer = std::thread::spawn(move || write_in_real_time(stdin, clip));
    let mut samples = Vec::new();
    while let Some(event) = events
        .recv()
        .await
        .filter(|event| !matches!(event, IngestEvent::Disconnected(_)))
    {
        if let IngestEvent::Chunk(chunk, ..) = event {
            samples.push((chunk.media_time, Instant::now(), read_cpu_time()));
        }
    }
    client.wait().unwrap();
    let (write_times, start) = (writer.join().unwrap(), samples[0].0);
    let get_index =
        |media_time: Duration| (media_time - start).as_millis() as usize / FRAME_INTERVAL_MS;
    samples.retain(|(media_time, ..)| {
        (WARM_UP_COUNT..FRAME_COUNT - 1).contains(&get_index(*media_time))
    });
    assert_eq!(
        samples.len(),
        FRAME_COUNT - 1 - WARM_UP_COUNT,
        "pictures are missing"
    );
    let mut delays = Vec::from_iter(
        samples
            .iter()
            .map(|&(time, instant, _)| instant - write_times[get_index(time)]),
    );
    delays.sort();
    let [p50, p99] =
        [50, 99].map(|percent| delays[delays.len() * percent / 100].as_secs_f64() * 1000.0);
    let (first, last) = (samples[0], samples[samples.len() - 1]);
    let cpu_ms = 1000.0 * (last.2 - first.2).div_duration_f64(last.1 - first.1);
    println!("{protocol:<13} {p50:8.2} {p99:8.2} {cpu_ms:10.2}");
}

/// Returns the listener, unless `protocol` is the format of a pipe, and the output options of ffmpeg.
async fn bind_listener(protocol: &str) -> (Option<Listener>, String) {
    let (listener, socket) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
    );
    let rtmp_output = format!(
        "-tcp_nodelay 1 -f flv {protocol}://{}/live/key",
        listener.local_addr().unwrap()
    );
    let srt_output = format!(
        "-f mpegts srt://{}?streamid=key&linger=3",
        socket.local_addr().unwrap()
    );
    let whip_output = format!(
        "-f whip -authorization key http://{}/whip",
        listener.local_addr().unwrap()
    );
    match protocol {
        "rtmp" => (Some(Listener::Rtmp(listener)), rtmp_output),
        "rtmps" => {
            let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
            let identity = TlsIdentity::from_pem(
                certified.cert.pem().as_bytes(),
                certified.signing_key.serialize_pem().as_bytes(),
            );
            (
                Some(Listener::Rtmps(listener, identity.unwrap())),
                format!("-tls_verify 0 {rtmp_output}"),
            )
        }
        "srt" => (Some(Listener::Srt(socket, None)), srt_output),
        "srt-encrypted" => (
            Some(Listener::Srt(socket, SrtPassphrase::new("passphrase"))),
            srt_output + "&passphrase=passphrase",
        ),
        "whip" => (Some(Listener::Whip(listener, socket)), whip_output),
        format => (None, format!("-f {format} -")),
    }
}

/// Returns when each picture was written.
fn write_in_real_time(mut stdin: ChildStdin, clip: Bytes) -> Vec<Instant> {
    let (mut rest, mut offset, mut times) = (clip.slice(13..), 0, Vec::new());
    let started_at = Instant::now();
    while let Some(tag) = Tag::take_from(&mut rest) {
        std::thread::sleep(
            (started_at + Duration::from_millis(tag.timestamp_ms.into()))
                .saturating_duration_since(Instant::now()),
        );
        times.extend((tag.body[1] == 1).then(Instant::now));
        let end = clip.len() - rest.len();
        stdin
            .write_all(&clip[std::mem::replace(&mut offset, end)..end])
            .unwrap();
    }
    times
}

/// Of this thread, which runs the server.
fn read_cpu_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}
