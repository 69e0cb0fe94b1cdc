//! The limits on memory and connections that a server's clients share.

use std::time::Duration;

use gust_relay::server::{ServerLimits, ServerOptions};
use gust_transport::WebSocketDecoder;
use gust_wire::{CloseReason, Input, Priority};

use crate::probe::{ProbeServer, create_media_message};
use crate::websocket::connect_browser;

fn start_server(limits: ServerLimits) -> ProbeServer {
    ProbeServer::start(ServerOptions {
        limits,
        ..ServerOptions::default()
    })
}

/// Queues 26 MB of parts for a client that never reads, and returns what the node is told next.
async fn queue_unread_parts(is_shared: bool) -> Input {
    let server = start_server(ServerLimits {
        max_buffered_bytes: 2 << 20,
        ..ServerLimits::default()
    });
    let _browser = connect_browser(&server, "192.0.2.1");
    server.wait_until(|probe| !probe.inputs.is_empty()).await;
    let cached_part = create_media_message(65_536);
    let parts = Vec::from_iter((0..400).map(|_| match is_shared {
        true => cached_part.clone(),
        false => create_media_message(65_536),
    }));
    server
        .update(|probe| {
            for part in parts {
                probe
                    .outbox
                    .send(probe.inputs[0].connection(), part, Priority::Viewer);
            }
        })
        .await;
    // The kernel would end the connection after 60 s.
    let next_input = server.wait_until(|probe| probe.inputs.len() > 1);
    tokio::time::timeout(Duration::from_secs(40), next_input)
        .await
        .unwrap();
    server.update(|probe| probe.inputs[1].clone()).await
}

#[tokio::test]
async fn copies_of_parts_count_against_the_memory_budget() {
    let input = queue_unread_parts(false).await;
    assert!(
        matches!(
            input,
            Input::Closed {
                reason: CloseReason::QueueFull,
                ..
            }
        ),
        "{input:?}"
    );
}

#[tokio::test]
async fn unread_shared_parts_are_dropped_without_further_traffic() {
    let input = queue_unread_parts(true).await;
    assert!(matches!(input, Input::Overflowed { .. }), "{input:?}");
}

#[tokio::test]
async fn unread_broadcasts_are_dropped_sooner_only_beyond_their_limit() {
    for (max_broadcast_bytes, is_dropped) in [(2 << 20, true), (30 << 20, false)] {
        let server = start_server(ServerLimits {
            max_broadcast_bytes,
            ..ServerLimits::default()
        });
        let _browser = connect_browser(&server, "192.0.2.1");
        server.wait_until(|probe| !probe.inputs.is_empty()).await;
        let broadcast_parts = |count| {
            server.update(move |probe| {
                for _ in 0..count {
                    let connections = vec![probe.inputs[0].connection()];
                    probe.outbox.broadcast(
                        connections.into(),
                        create_media_message(65_536),
                        Priority::Viewer,
                    );
                }
            })
        };
        let started_at = std::time::Instant::now();
        broadcast_parts(400).await;
        // Without a shortage, the parts are dropped after 3 s.
        let (mut input, mut part_count) = (None, 0);
        while input.is_none() {
            tokio::time::sleep(Duration::from_millis(200)).await;
            broadcast_parts(1).await;
            part_count += 1;
            input = server.update(|probe| probe.inputs.get(1).cloned()).await;
        }
        assert!(matches!(input, Some(Input::Overflowed { .. })), "{input:?}");
        // A slow machine lowers the count and raises the time.
        match is_dropped {
            true => assert!(part_count < 13, "{part_count} parts"),
            false => assert!(started_at.elapsed() >= Duration::from_secs(3)),
        }
    }
}

#[tokio::test]
async fn address_with_the_most_connections_gives_way_at_the_limit() {
    let server = start_server(ServerLimits {
        max_connections: 41,
        ..ServerLimits::default()
    });
    let mut browsers = vec![connect_browser(&server, "192.0.2.1")];
    browsers.extend((0..40).map(|_| connect_browser(&server, "192.0.2.2")));
    server.wait_until(|probe| probe.inputs.len() == 41).await;
    server
        .update(|probe| probe.protected_connection = probe.list_accepted().pop())
        .await;
    browsers.push(connect_browser(&server, "192.0.2.3"));
    server.wait_until(|probe| probe.inputs.len() == 43).await;
    let (accepted, inputs) = server
        .update(|probe| (probe.list_accepted(), probe.inputs.clone()))
        .await;
    let closed = inputs
        .iter()
        .find(|input| matches!(input, Input::Closed { .. }));
    assert_eq!(closed.map(Input::connection), Some(accepted[39]));
}

#[test]
fn every_forwarded_request_has_a_client_address() {
    for (value, expected) in [
        (&b"\xff, 192.0.2.1"[..], "192.0.2.1"),
        (b"192.0.2.7\r\nX-Forwarded-For: \xff,192.0.2.1", "192.0.2.1"),
        (b"192.0.2.9:4711", "192.0.2.9"),
        (b"[2001:db8::1]", "2001:db8::1"),
        (b"[2001:db8::1]:443", "2001:db8::1"),
        (b"192.0.2.1, unknown", "0.0.0.0"),
    ] {
        let mut request = [b"GET / HTTP/1.1\r\nX-Forwarded-For: ", value, b"\r\n\r\n"].concat();
        let mut decoder = WebSocketDecoder::default();
        decoder.decode(&mut request, |_| Ok(())).unwrap();
        assert_eq!(decoder.forwarded_for(), expected.parse().ok());
    }
}
