//! The server when it is short of time, bandwidth or memory.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use gust_log::fixtures::derive_key;
use gust_relay::server::{ServerLimits, ServerOptions};
use gust_wire::{CloseReason, Input, MAX_FRAME_LENGTH, Priority, SessionMessage};

use crate::probe::{ProbeServer, create_media_message, dial_contact, step_until};
use crate::websocket::connect_browser;

/// Returns how long a server takes to read `message_count` messages from a peer with a key.
async fn measure_read_time(is_certified: bool, message_count: usize) -> Duration {
    let server = ProbeServer::start(ServerOptions::default());
    let peer = ProbeServer::start_with_key(&derive_key("relay", 1), ServerOptions::default());
    let (peer_id, contact) = (peer.contact.id, server.contact.clone());
    server
        .update(move |probe| probe.certified_relay = peer_id.filter(|_| is_certified))
        .await;
    let connection = peer.update(|probe| probe.outbox.connect(contact)).await;
    server.wait_until(|probe| !probe.inputs.is_empty()).await;
    let (start, message) = (Instant::now(), create_media_message(100));
    peer.update(move |probe| {
        (0..message_count)
            .for_each(|_| (probe.outbox).send(connection, message.clone(), Priority::Bulk));
    })
    .await;
    server
        .wait_until(move |probe| probe.messages.len() == message_count)
        .await;
    start.elapsed()
}

#[tokio::test]
async fn only_a_certified_key_gets_the_message_rate_of_a_relay() {
    // A client may send 2,000 messages at once and 2,000 more each second.
    assert!(measure_read_time(false, 8000).await > Duration::from_secs(2));
    assert!(measure_read_time(true, 40_000).await < Duration::from_secs(18));
}

#[tokio::test]
async fn dialled_connection_has_a_message_rate_limit() {
    let server = ProbeServer::start(ServerOptions::default());
    let peer = ProbeServer::start_with_key(&derive_key("relay", 1), ServerOptions::default());
    let contact = peer.contact.clone();
    server.update(|probe| probe.outbox.connect(contact)).await;
    peer.wait_until(|probe| !probe.inputs.is_empty()).await;
    let (start, message) = (Instant::now(), create_media_message(100));
    peer.update(move |probe| {
        let connection = probe.list_accepted()[0];
        (0..8000).for_each(|_| (probe.outbox).send(connection, message.clone(), Priority::Bulk));
    })
    .await;
    server
        .wait_until(|probe| probe.messages.len() == 8000)
        .await;
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn partial_frames_are_charged_to_the_memory_budget() {
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            max_buffered_bytes: 8 * MAX_FRAME_LENGTH,
            ..ServerLimits::default()
        },
        core_count: 2,
        connections_per_thread: 4,
        max_local_backlog: Duration::ZERO,
        ..ServerOptions::default()
    });
    let (mut client, connection) = server.connect_client().await;
    let mut partial_frame = (MAX_FRAME_LENGTH as u32 - 100).to_le_bytes().to_vec();
    partial_frame.resize(MAX_FRAME_LENGTH / 2, 0);
    let mut browsers = Vec::new();
    for index in 0..40 {
        browsers.push(connect_browser(&server, &format!("192.0.2.{index}")));
        // The server may already have closed it.
        let _ = browsers[index].send(partial_frame.clone().into());
    }
    let is_evicted = |input: &&Input| {
        matches!(
            input,
            Input::Closed {
                reason: CloseReason::QueueFull,
                ..
            }
        )
    };
    server
        .wait_until(move |probe| probe.inputs.iter().filter(is_evicted).count() >= 30)
        .await;
    let outbox = &mut client.node_mut().outbox;
    outbox.send(connection, create_media_message(65_536), Priority::Relay);
    client.close().await;
    server.wait_until(|probe| probe.messages.len() == 1).await;
}

#[tokio::test]
async fn pause_of_the_server_is_reported_and_times_out_no_connection() {
    let server = ProbeServer::start(ServerOptions::default());
    let stream = TcpStream::connect(server.websocket_address).unwrap();
    while server.server.metrics().connections.get() == 0 {
        server.update(|_| ()).await;
    }
    server.server.handle().submit_task(|probe, now| {
        probe.deadline = Some(now.instant + Duration::from_secs(1));
        std::thread::sleep(Duration::from_secs(11));
    });
    std::thread::sleep(Duration::from_secs(1));
    tungstenite::client("ws://localhost/", stream).unwrap();
    assert!(server.update(|probe| probe.max_input_delay).await >= Duration::from_secs(9));
}

#[tokio::test]
async fn refusal_over_the_connection_cap_says_when_to_retry() {
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            max_connections: 0,
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    });
    for _ in 0..20 {
        let (mut client, connection) = dial_contact(server.contact.clone());
        (client.node_mut().outbox).send_control(connection, SessionMessage::Ping);
        step_until(&mut client, |probe| !probe.inputs.is_empty()).await;
        let retry_after = Duration::from_secs(2);
        assert_eq!(
            client.node().find_close_reason(),
            Some(CloseReason::Busy { retry_after })
        );
    }
    // Eight browsers, and six a second, are admitted for their records only.
    let started_at = std::time::Instant::now();
    let admitted_count = (0..1000).position(|_| {
        let mut stream = TcpStream::connect(server.websocket_address).unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        &status == b"HTTP/1.1 503"
    });
    let max_count = 8 + (6.0 * started_at.elapsed().as_secs_f64()).ceil() as usize;
    assert!(admitted_count.unwrap() <= max_count, "{admitted_count:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn newest_viewers_take_the_whole_shortage_of_bandwidth() {
    const PART_LENGTH: usize = 50_000;
    const PART_COUNT: usize = 40;
    // Enough for four of the eight viewers.
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            egress_bytes_per_second: Some(4 * 5 * PART_LENGTH as u64),
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    });
    let mut viewers = Vec::new();
    for index in 0..PART_COUNT {
        while viewers.len() < if index < 3 { 2 } else { 8 } {
            let (mut client, _) = server.connect_client().await;
            viewers.push(tokio::spawn(async move {
                step_until(&mut client, |probe| probe.find_close_reason().is_some()).await;
                client.node().messages.len()
            }));
        }
        let viewer_count = viewers.len();
        server
            .wait_until(move |probe| probe.list_accepted().len() == viewer_count)
            .await;
        let message = create_media_message(PART_LENGTH);
        server
            .update(|probe| {
                let connections = probe.list_accepted().into_iter().rev().collect();
                probe
                    .outbox
                    .broadcast(connections, message, Priority::Viewer);
            })
            .await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    server.server.close().await.unwrap();
    for viewer in viewers.drain(..2) {
        assert_eq!(viewer.await.unwrap(), PART_COUNT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_that_move_to_worker_threads_lose_nothing() {
    let server = ProbeServer::start(ServerOptions {
        core_count: 3,
        connections_per_thread: 1,
        max_local_backlog: Duration::from_millis(300),
        ..ServerOptions::default()
    });
    server.update(|probe| probe.is_echoing = true).await;
    let expected: Vec<_> = (0..200)
        .map(|index| create_media_message(40_000 + index))
        .collect();
    let mut clients = Vec::new();
    for _ in 0..6 {
        let (mut client, connection) = server.connect_client().await;
        for message in &expected {
            (client.node_mut().outbox).send(connection, message.clone(), Priority::Bulk);
        }
        // Both directions stop in the middle of a frame.
        step_until(&mut client, |probe| !probe.messages.is_empty()).await;
        clients.push(client);
    }
    let silent_client = TcpStream::connect(server.websocket_address).unwrap();
    server
        .update(|_| std::thread::sleep(Duration::from_millis(400)))
        .await;
    let finish = async |mut client| {
        step_until(&mut client, |probe| probe.messages.len() == expected.len()).await;
        assert_eq!(client.node().messages, expected);
    };
    futures_util::future::join_all(clients.into_iter().map(finish)).await;
    tungstenite::client("ws://localhost/", silent_client).unwrap();
}

#[tokio::test]
async fn full_relay_rations_handshakes_and_its_refusals_carry_revocations() {
    let server = ProbeServer::start(ServerOptions::default());
    let key = gust_log::fixtures::derive_key("identity", 0);
    let (channel, floor) = (key.public_key().into(), 2);
    let revocation = gust_log::Signed::sign(gust_log::Revocation { channel, floor }, &key);
    let records = [gust_log::ControlRecord::Revocation(revocation)];
    let sent = records.clone().into();
    server
        .update(|probe| (probe.client_rate, probe.refusal_records) = (Some(1), sent))
        .await;
    let (started_at, mut admitted_count) = (std::time::Instant::now(), 0);
    for _ in 0..30 {
        let (mut client, _) = dial_contact(server.contact.clone());
        client.node_mut().refusal_channel = Some(channel);
        step_until(&mut client, |probe| !probe.inputs.is_empty()).await;
        match client.node().find_close_reason() {
            Some(CloseReason::Busy { .. }) => assert_eq!(*client.node().refusal_records, records),
            reason => admitted_count += u64::from(reason.is_none()),
        }
    }
    assert!(
        (1..=started_at.elapsed().as_secs() + 2).contains(&admitted_count),
        "{admitted_count}"
    );
}
