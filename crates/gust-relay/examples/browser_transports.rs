//! Measures what serving live parts to browsers costs, and what arrives. `scripts/measure-browser-transports.py` runs it.
//!
//! Usage: `browser_transports wss|webtransport CLIENT_COUNT MBIT PART_MS SECONDS`

use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use gust_log::{Payload, SecretKey, fixtures};
use gust_relay::server::{
    Listener, ServedNode, Server, ServerLoad, ServerOptions, build_webtransport_certificate,
};
use gust_transport::{Clock, SystemClock, tls};
use gust_wire::{
    Command, ConnectionId, Input, Instant, LiveMessage, Node, Now, Outbox, PROTOCOL_NAME, Priority,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use wtransport::tls::Sha256Digest;

/// The address at which clients reach the listener. The script may route it through a delay and loss.
const SERVER_IP: [u8; 4] = [10, 9, 0, 2];
/// Below the limit of a part.
const MAX_PAYLOAD_LENGTH: usize = 60_000;

/// The size of each frame that has arrived, and its delay in microseconds.
type Arrivals = Arc<Mutex<Vec<(usize, u64)>>>;

#[derive(Default)]
struct Broadcaster {
    outbox: Outbox,
    connections: Vec<ConnectionId>,
}

impl Node for Broadcaster {
    fn handle_input(&mut self, _: Now, input: Input) {
        if let Input::Accepted { connection, .. } = input {
            self.connections.push(connection);
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}

impl ServedNode for Broadcaster {
    fn is_certified_relay(&self, _: gust_log::RelayId) -> bool {
        false
    }

    fn handle_load(&mut self, _: Now, _: ServerLoad) {}
}

fn get_server_address(listener: &Listener) -> SocketAddr {
    (SERVER_IP, listener.local_address().port()).into()
}

fn read_unix_micros() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

/// A frame ends with its payload, and that with the time at which it was sent.
fn record_frame(arrivals: &Arrivals, frame: &[u8]) {
    let sent_at = u64::from_le_bytes(*frame.last_chunk().unwrap());
    let arrival = (frame.len(), read_unix_micros().saturating_sub(sent_at));
    arrivals.lock().unwrap().push(arrival);
}

fn start_websocket(count: usize, arrivals: &Arrivals) -> Listener {
    let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let chain = vec![issued.cert.der().clone()];
    let roots = Arc::new({
        let mut roots = rustls::RootCertStore::empty();
        roots.add(chain[0].clone()).unwrap();
        roots
    });
    let key = issued.signing_key.serialize_der().try_into().unwrap();
    let key = CertifiedKey::from_der(chain, key, &tls::build_provider()).unwrap();
    let verifier = Arc::new(rustls::server::NoClientAuth);
    let config = tls::build_server_config(Arc::new(SingleCertAndKey::from(key)), verifier, &[]);
    let listener = Listener::bind_websocket_with(([0; 4], 0).into(), Some(config)).unwrap();
    let config = tls::create_client_builder().with_root_certificates(roots);
    let (config, address) = (
        Arc::new(config.with_no_client_auth()),
        get_server_address(&listener),
    );
    for _ in 0..count {
        let (config, arrivals) = (config.clone(), arrivals.clone());
        let read_frames = move || {
            let tls = rustls::ClientConnection::new(config, "localhost".try_into().unwrap());
            let stream =
                rustls::StreamOwned::new(tls.unwrap(), TcpStream::connect(address).unwrap());
            let mut socket = tungstenite::client("ws://localhost/", stream).unwrap().0;
            while let Ok(message) = socket.read() {
                record_frame(&arrivals, &message.into_data());
            }
        };
        std::thread::spawn(read_frames);
    }
    listener
}

async fn read_webtransport(address: SocketAddr, key: SecretKey, arrivals: Arrivals) -> Option<()> {
    let certificate = build_webtransport_certificate(&key, SystemClock.now().unix_ms / 1000);
    let hash = Sha256Digest::new(digest(&SHA256, &certificate).as_ref().try_into().unwrap());
    let config = wtransport::ClientConfig::builder().with_bind_address(([0; 4], 0).into());
    let endpoint =
        wtransport::Endpoint::client(config.with_server_certificate_hashes([hash]).build());
    let url = format!("https://{address}/{PROTOCOL_NAME}");
    let connection = endpoint.unwrap().connect(url).await.unwrap();
    let (mut output, mut input) = connection.open_bi().await.unwrap().await.unwrap();
    output.write_all(&[0]).await.unwrap();
    loop {
        let mut prefix = [0; 4];
        input.read_exact(&mut prefix).await.ok()?;
        let mut frame = vec![0; u32::from_le_bytes(prefix) as usize];
        input.read_exact(&mut frame).await.ok()?;
        record_frame(&arrivals, &frame);
    }
}

/// Returns the CPU time of the server's threads.
fn read_server_seconds() -> f64 {
    let read_seconds = |task: std::fs::DirEntry| {
        let name = std::fs::read_to_string(task.path().join("comm")).ok()?;
        let text = std::fs::read_to_string(task.path().join("schedstat")).ok()?;
        let nanoseconds: f64 = text.split(' ').next()?.parse().ok()?;
        name.starts_with("gust-").then_some(nanoseconds / 1e9)
    };
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    tasks.flatten().filter_map(read_seconds).sum()
}

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [count, mbit, part_ms, seconds] =
        [1, 2, 3, 4].map(|index| arguments[index].parse::<usize>().unwrap());
    let (key, options) = (fixtures::derive_key("relay", 0), ServerOptions::default());
    let arrivals = Arrivals::default();
    let listener = if arguments[0] == "wss" {
        start_websocket(count, &arrivals)
    } else {
        let listener = Listener::bind_webtransport(([0; 4], 0).into(), &key, &options).unwrap();
        for _ in 0..count {
            tokio::spawn(read_webtransport(
                get_server_address(&listener),
                key.clone(),
                arrivals.clone(),
            ));
        }
        listener
    };
    let server = Server::start(&key, vec![listener], options, |_| Broadcaster::default()).unwrap();
    while server
        .handle()
        .query_node(|node, _| node.connections.len())
        .await
        < Some(count)
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let session_key = fixtures::create_session_key(&key, 1, 1..=1);
    let part = fixtures::create_stream(&session_key, 1..=1, 0).remove(0);
    let (length, handshake_seconds) = (mbit * part_ms * 125, read_server_seconds());
    let frame_count = length.div_ceil(MAX_PAYLOAD_LENGTH);
    let mut interval = tokio::time::interval(Duration::from_millis(part_ms as u64));
    for _ in 0..seconds * 1000 / part_ms {
        interval.tick().await;
        let (mut part, mut payload) = (part.clone(), vec![0; length / frame_count - 8]);
        payload.extend(read_unix_micros().to_le_bytes());
        part.payload = Payload::new(payload);
        server.handle().submit_task(move |node, _| {
            for _ in 0..frame_count {
                let message = LiveMessage::Part(part.clone());
                (node.outbox).broadcast(node.connections[..].into(), message, Priority::Viewer);
            }
        });
    }
    let (cpu_seconds, load) = (
        read_server_seconds() - handshake_seconds,
        server.metrics().cpu_load_percent.get(),
    );
    tokio::time::sleep(Duration::from_secs(1)).await;
    let arrivals = arrivals.lock().unwrap().clone();
    let byte_count = arrivals.iter().map(|arrival| arrival.0).sum::<usize>() as f64;
    let mut delays = Vec::from_iter(arrivals.iter().map(|arrival| arrival.1 / 1000));
    delays.sort_unstable();
    println!(
        "{:<12} {:.2} of {mbit} Mbit/s, delay p50 {} ms, p99 {} ms, {:.2} CPU-s/GB, load {load}%, {:.2} ms a handshake",
        arguments[0],
        byte_count * 8e-6 / (count * seconds) as f64,
        delays[delays.len() / 2],
        delays[delays.len() * 99 / 100],
        cpu_seconds / byte_count * 1e9,
        handshake_seconds * 1e3 / count as f64,
    );
    std::process::exit(0);
}
