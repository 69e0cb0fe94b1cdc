//! WebTransport sessions, and the limits that they share with TCP connections.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use futures_util::future::join_all;
use gust_log::fixtures;
use gust_relay::server::{ServerLimits, ServerOptions, build_webtransport_certificate};
use gust_transport::{Clock, SystemClock};
use gust_wire::{CloseReason, Input, PROTOCOL_NAME, Priority, SessionMessage, encode_frame};
use tokio::time::timeout;
use wtransport::endpoint::endpoint_side::Client;
use wtransport::error::ConnectingError;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Connection, Endpoint, RecvStream, SendStream};

use crate::probe::{ProbeServer, TIMEOUT, create_media_message};

struct Browser {
    connection: Connection,
    output: SendStream,
    input: RecvStream,
}

/// Returns an endpoint that accepts only the current certificate of the fixture's relay `index`.
fn create_endpoint(index: u64) -> Endpoint<Client> {
    let key = fixtures::derive_key("relay", index);
    let hashes = [0, 3600].map(|seconds| {
        let certificate =
            build_webtransport_certificate(&key, SystemClock.now().unix_ms / 1000 + seconds);
        Sha256Digest::new(digest(&SHA256, &certificate).as_ref().try_into().unwrap())
    });
    let config = ClientConfig::builder().with_bind_address("127.0.0.1:0".parse().unwrap());
    Endpoint::client(config.with_server_certificate_hashes(hashes).build()).unwrap()
}

async fn open_session(address: SocketAddr) -> Result<Connection, ConnectingError> {
    create_endpoint(0)
        .connect(format!("https://{address}/{PROTOCOL_NAME}"))
        .await
}

async fn connect_browser(server: &ProbeServer) -> Browser {
    let connection = open_session(server.webtransport_address).await.unwrap();
    let (mut output, input) = connection.open_bi().await.unwrap().await.unwrap();
    output.write_all(&[0]).await.unwrap();
    Browser {
        connection,
        output,
        input,
    }
}

fn start_server(limits: ServerLimits) -> ProbeServer {
    ProbeServer::start(ServerOptions {
        limits,
        ..ServerOptions::default()
    })
}

/// Opens a session that the server must end without a failed handshake, and without telling its node.
async fn assert_session_is_refused(server: &ProbeServer) {
    let accepted_count = server.update(|probe| probe.list_accepted().len()).await;
    // The server gives up the handshake of a refusal after 2 s, which a starved client may miss.
    let complete_handshake = async {
        loop {
            if let Ok(connection) = open_session(server.webtransport_address).await {
                return connection;
            }
        }
    };
    let connection = timeout(TIMEOUT, complete_handshake).await.unwrap();
    timeout(TIMEOUT, connection.closed()).await.unwrap();
    assert!(!server.server.metrics().refused_connections.get().is_empty());
    assert_eq!(
        server.update(|probe| probe.list_accepted().len()).await,
        accepted_count
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_any_size_are_echoed_on_every_worker() {
    let server = ProbeServer::start(ServerOptions {
        core_count: 3,
        connections_per_thread: 2,
        max_local_backlog: Duration::ZERO,
        ..ServerOptions::default()
    });
    server.update(|probe| probe.is_echoing = true).await;
    let frames =
        [0, 1000, 65_536, 5, 65_536].map(|length| encode_frame(&create_media_message(length)));
    let bytes = frames.concat();
    let exchange_frames = async |_| {
        let mut browser = connect_browser(&server).await;
        let mut echo = vec![0; bytes.len()];
        browser.output.write_all(&bytes).await.unwrap();
        browser.input.read_exact(&mut echo).await.unwrap();
        assert!(echo == bytes);
    };
    timeout(TIMEOUT, join_all((0..8).map(exchange_frames)))
        .await
        .unwrap();
    server.wait_until(|probe| probe.inputs.len() == 16).await;
}

#[tokio::test]
async fn output_beyond_every_window_arrives_and_a_close_follows_it() {
    let server = start_server(ServerLimits::default());
    let mut browser = connect_browser(&server).await;
    server.wait_until(|probe| !probe.inputs.is_empty()).await;
    let send_parts = |count| {
        server.update(move |probe| {
            let connection = probe.inputs[0].connection();
            for _ in 0..count {
                (probe.outbox).send(connection, create_media_message(65_536), Priority::Bulk);
            }
            connection
        })
    };
    let length = encode_frame(&create_media_message(65_536)).len();
    let connection = send_parts(100).await;
    let mut bytes = vec![0; 100 * length];
    timeout(TIMEOUT, browser.input.read_exact(&mut bytes))
        .await
        .unwrap()
        .unwrap();
    server
        .update(move |probe| {
            probe
                .outbox
                .send_control(connection, SessionMessage::Draining);
            probe.outbox.close(connection);
        })
        .await;
    let mut rest = Vec::new();
    tokio::io::AsyncReadExt::read_to_end(&mut browser.input, &mut rest)
        .await
        .unwrap();
    assert_eq!(rest, encode_frame(&SessionMessage::Draining.into()));
}

#[tokio::test]
async fn wrong_key_protocol_or_frame_ends_the_session() {
    let server = start_server(ServerLimits::default());
    let url = format!("https://{}", server.webtransport_address);
    assert!(
        create_endpoint(1)
            .connect(format!("{url}/{PROTOCOL_NAME}"))
            .await
            .is_err()
    );
    assert!(
        create_endpoint(0)
            .connect(format!("{url}/gust.3"))
            .await
            .is_err()
    );
    let mut browser = connect_browser(&server).await;
    browser.output.write_all(&[0xff; 8]).await.unwrap();
    timeout(TIMEOUT, browser.connection.closed()).await.unwrap();
    server.wait_until(|probe| probe.inputs.len() == 2).await;
    let reason = server.update(|probe| probe.find_close_reason()).await;
    assert!(
        matches!(reason, Some(CloseReason::InvalidFrame(_))),
        "{reason:?}"
    );
}

#[tokio::test]
async fn session_beyond_a_limit_completes_its_handshake_and_is_closed() {
    let defaults = ServerLimits::default();
    for limits in [
        ServerLimits {
            max_connections: 1,
            ..defaults
        },
        ServerLimits {
            max_sessions: 1,
            ..defaults
        },
    ] {
        let server = start_server(limits);
        let _browser = connect_browser(&server).await;
        server.wait_until(|probe| !probe.inputs.is_empty()).await;
        assert_session_is_refused(&server).await;
    }
}

#[tokio::test]
async fn unread_parts_are_dropped_or_charged_as_on_tcp() {
    for (priority, max_buffered_bytes) in [(Priority::Viewer, 100 << 20), (Priority::Bulk, 2 << 20)]
    {
        let server = start_server(ServerLimits {
            max_buffered_bytes,
            ..ServerLimits::default()
        });
        let _browser = connect_browser(&server).await;
        server.wait_until(|probe| !probe.inputs.is_empty()).await;
        server
            .update(move |probe| {
                for _ in 0..200 {
                    let connection = probe.inputs[0].connection();
                    (probe.outbox).send(connection, create_media_message(65_536), priority);
                }
            })
            .await;
        server.wait_until(|probe| probe.inputs.len() > 1).await;
        match (
            priority,
            server.update(|probe| probe.inputs[1].clone()).await,
        ) {
            (Priority::Viewer, Input::Overflowed { .. }) => {}
            (
                Priority::Bulk,
                Input::Closed {
                    reason: CloseReason::QueueFull,
                    ..
                },
            ) => {}
            (_, input) => panic!("{priority:?}: {input:?}"),
        }
    }
}

/// Returns the first packet of a new client.
async fn capture_first_packet() -> Vec<u8> {
    let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut packet = vec![0; 1500];
    let length = tokio::select! {
        result = socket.recv(&mut packet) => result.unwrap(),
        result = open_session(socket.local_addr().unwrap()) => panic!("{result:?}"),
    };
    packet[..length].into()
}

#[tokio::test]
async fn first_packets_that_are_never_followed_up_leave_room_for_browsers() {
    let server = start_server(ServerLimits {
        max_connections: 40,
        ..ServerLimits::default()
    });
    let packets = join_all((0..100).map(|_| capture_first_packet())).await;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for packet in packets {
        socket
            .send_to(&packet, server.webtransport_address)
            .unwrap();
    }
    let _browser = connect_browser(&server).await;
    server.wait_until(|probe| !probe.inputs.is_empty()).await;
    assert!(server.server.metrics().connections.get() <= 33);
}
