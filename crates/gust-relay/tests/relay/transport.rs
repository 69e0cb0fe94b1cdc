//! The client driver against the server.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use gust_log::fixtures::derive_key;
use gust_relay::server::{ServerLimits, ServerOptions};
use gust_wire::{CloseReason, Contact, Input, Message, Priority, SessionMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::probe::{ProbeServer, TIMEOUT, create_media_message, dial_contact, step_until};

const PING: Message = Message::Session(SessionMessage::Ping);

#[tokio::test]
async fn messages_queued_before_the_handshake_return_intact_and_in_order() {
    let server = ProbeServer::start(ServerOptions::default());
    server.update(|probe| probe.is_echoing = true).await;
    let address = server
        .contact
        .address
        .replace("127.0.0.1", "localhost")
        .into();
    let (mut client, connection) = dial_contact(Contact { id: None, address });
    let expected: Vec<_> = (0..100)
        .map(|index| create_media_message(index * 655))
        .collect();
    for message in &expected {
        client
            .node_mut()
            .outbox
            .send(connection, message.clone(), Priority::Relay);
    }
    step_until(&mut client, |probe| probe.messages.len() == expected.len()).await;
    assert_eq!(client.node().messages, expected);
}

#[tokio::test]
async fn server_with_another_key_receives_nothing() {
    let server = ProbeServer::start(ServerOptions::default());
    let id = Some(derive_key("relay", 1).public_key().into());
    let (mut client, connection) = dial_contact(Contact {
        id,
        ..server.contact.clone()
    });
    client.node_mut().outbox.send_control(connection, PING);
    step_until(&mut client, |probe| !probe.inputs.is_empty()).await;
    assert_eq!(
        client.node().find_close_reason(),
        Some(CloseReason::ConnectFailed)
    );
    assert!(
        client
            .last_failure()
            .unwrap()
            .to_string()
            .contains("does not hold the key")
    );
    assert!(
        server
            .update(|probe| probe.inputs.is_empty() && probe.messages.is_empty())
            .await
    );
}

#[tokio::test]
async fn relays_authenticate_each_other_and_clients_stay_anonymous() {
    let first = ProbeServer::start(ServerOptions::default());
    let second = ProbeServer::start_with_key(&derive_key("relay", 1), ServerOptions::default());
    let contact = first.contact.clone();
    second.update(|probe| probe.outbox.connect(contact)).await;
    first.wait_until(|probe| probe.inputs.len() == 1).await;
    let _client = first.connect_client().await;
    first.wait_until(|probe| probe.inputs.len() == 2).await;
    let inputs = first.update(|probe| probe.inputs.clone()).await;
    assert!(matches!(inputs[0], Input::Accepted { peer, .. } if peer == second.contact.id));
    assert!(matches!(inputs[1], Input::Accepted { peer: None, .. }));
    let input = second.update(|probe| probe.inputs.remove(0)).await;
    assert!(matches!(input, Input::Connected { peer, .. } if peer == first.contact.id));
}

#[tokio::test]
async fn broadcasts_and_sends_keep_their_order_on_every_worker() {
    let options = ServerOptions {
        core_count: 4,
        connections_per_thread: 2,
        max_local_backlog: Duration::ZERO,
        ..ServerOptions::default()
    };
    let server = ProbeServer::start(options);
    let mut clients = Vec::new();
    for _ in 0..16 {
        clients.push(server.connect_client().await.0);
    }
    server.wait_until(|probe| probe.inputs.len() == 16).await;
    let expected = [50_000, 10, 16_000].map(create_media_message);
    let [first, second, third] = expected.clone();
    server
        .update(move |probe| {
            let connections = probe.list_accepted();
            probe
                .outbox
                .broadcast(connections[..].into(), first, Priority::Viewer);
            for &connection in &connections {
                probe
                    .outbox
                    .send(connection, second.clone(), Priority::Viewer);
            }
            probe
                .outbox
                .broadcast(connections.into(), third, Priority::Viewer);
        })
        .await;
    let closing = tokio::spawn(server.server.close());
    for mut client in clients {
        step_until(&mut client, |probe| probe.find_close_reason().is_some()).await;
        assert_eq!(client.node().messages, expected);
    }
    closing.await.unwrap().unwrap();
}

/// Queues `count` parts of 64 KiB on the server's first connection.
async fn queue_parts(server: &ProbeServer, count: usize, priority: Priority) {
    server.wait_until(|probe| !probe.inputs.is_empty()).await;
    let message = create_media_message(65_536);
    server
        .update(move |probe| {
            let connection = probe.list_accepted()[0];
            (0..count).for_each(|_| probe.outbox.send(connection, message.clone(), priority));
        })
        .await;
}

#[tokio::test]
async fn control_overtakes_media_queued_for_a_slow_reader() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut client, _) = server.connect_client().await;
    queue_parts(&server, 200, Priority::Bulk).await;
    step_until(&mut client, |probe| !probe.messages.is_empty()).await;
    server
        .update(|probe| probe.outbox.send_control(probe.list_accepted()[0], PING))
        .await;
    step_until(&mut client, |probe| probe.messages.len() == 201).await;
    let index = client
        .node()
        .messages
        .iter()
        .position(|message| *message == PING)
        .unwrap();
    assert!(
        index < 100,
        "the control message arrived after {index} parts"
    );
}

#[tokio::test]
async fn full_media_queue_is_dropped_and_reported() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut client, _) = server.connect_client().await;
    queue_parts(&server, 600, Priority::Viewer).await;
    server
        .wait_until(|probe| matches!(probe.inputs[..], [_, Input::Overflowed { .. }]))
        .await;
    server
        .update(|probe| {
            probe
                .outbox
                .send(probe.list_accepted()[0], PING, Priority::Viewer)
        })
        .await;
    step_until(&mut client, |probe| probe.messages.last() == Some(&PING)).await;
    assert!(client.node().messages.len() < 200);
}

#[tokio::test]
async fn full_control_queue_disconnects() {
    let server = ProbeServer::start(ServerOptions::default());
    let _client = server.connect_client().await;
    queue_parts(&server, 200, Priority::Control).await;
    server
        .wait_until(|probe| probe.find_close_reason() == Some(CloseReason::QueueFull))
        .await;
}

#[tokio::test]
async fn exceeded_queue_budget_disconnects_only_the_longest_queues() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut reader, _) = server.connect_client().await;
    queue_parts(&server, 100, Priority::Bulk).await;
    let mut stalled_clients = Vec::new();
    for _ in 0..9 {
        stalled_clients.push(server.connect_client().await);
    }
    server.wait_until(|probe| probe.inputs.len() == 10).await;
    let message = create_media_message(65_536);
    server
        .update(move |probe| {
            for _ in 0..480 {
                probe.outbox.broadcast(
                    probe.list_accepted()[1..].into(),
                    message.clone(),
                    Priority::Bulk,
                );
            }
        })
        .await;
    server
        .wait_until(|probe| probe.find_close_reason() == Some(CloseReason::QueueFull))
        .await;
    step_until(&mut reader, |probe| probe.messages.len() == 100).await;
}

#[tokio::test]
async fn silent_peers_time_out_in_the_server_and_the_driver() {
    let server = ProbeServer::start(ServerOptions::default());
    let mut silent_client = tokio::net::TcpStream::connect(&*server.contact.address)
        .await
        .unwrap();
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut client, _) = dial_contact(
        silent_server
            .local_addr()
            .unwrap()
            .to_string()
            .parse()
            .unwrap(),
    );
    step_until(&mut client, |probe| {
        probe.find_close_reason() == Some(CloseReason::ConnectFailed)
    })
    .await;
    let read = tokio::time::timeout(TIMEOUT, silent_client.read(&mut [0])).await;
    assert_eq!(read.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn worker_loses_no_message_while_the_node_is_busy() {
    let server = ProbeServer::start(ServerOptions {
        core_count: 2,
        connections_per_thread: 0,
        max_local_backlog: Duration::ZERO,
        ..ServerOptions::default()
    });
    let (mut client, connection) = server.connect_client().await;
    let expected: Vec<_> = (0..200)
        .map(|index| create_media_message(60_000 + index))
        .collect();
    server
        .server
        .handle()
        .submit_task(|_, _| std::thread::sleep(Duration::from_millis(500)));
    for message in &expected {
        client
            .node_mut()
            .outbox
            .send(connection, message.clone(), Priority::Bulk);
    }
    tokio::spawn(async move { step_until(&mut client, |_| false).await });
    server.wait_until(|probe| probe.messages.len() == 200).await;
    assert_eq!(
        server.update(|probe| probe.messages.clone()).await,
        expected
    );
}

#[tokio::test]
async fn egress_cap_limits_the_rate() {
    let options = ServerOptions {
        limits: ServerLimits {
            egress_bytes_per_second: Some(20 * 65_536),
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    };
    let server = ProbeServer::start(options);
    let (mut client, _) = server.connect_client().await;
    let start = Instant::now();
    queue_parts(&server, 20, Priority::Viewer).await;
    step_until(&mut client, |probe| probe.messages.len() == 20).await;
    // One second, less the permitted burst of 250 ms and the last part.
    assert!(start.elapsed() >= Duration::from_millis(690));
}

#[tokio::test]
async fn closing_a_client_delivers_its_queue() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut client, connection) = server.connect_client().await;
    for _ in 0..50 {
        client
            .node_mut()
            .outbox
            .send(connection, create_media_message(60_000), Priority::Relay);
    }
    client.close().await;
    server
        .wait_until(|probe| probe.find_close_reason().is_some())
        .await;
    assert_eq!(server.update(|probe| probe.messages.len()).await, 50);
}

#[tokio::test]
async fn message_burst_above_the_rate_limit_is_delayed_but_complete() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut client, connection) = server.connect_client().await;
    let start = Instant::now();
    let message = create_media_message(1000);
    (0..3000).for_each(|_| {
        client
            .node_mut()
            .outbox
            .send(connection, message.clone(), Priority::Bulk)
    });
    tokio::spawn(async move { step_until(&mut client, |_| false).await });
    server
        .wait_until(|probe| probe.messages.len() == 3000)
        .await;
    assert!(start.elapsed() >= Duration::from_millis(400));
}

#[tokio::test]
async fn connection_over_the_cap_is_refused_until_another_closes() {
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            max_connections: 1,
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    });
    let first = server.connect_client().await;
    let (mut second, _) = dial_contact(server.contact.clone());
    step_until(&mut second, |probe| !probe.inputs.is_empty()).await;
    assert!(matches!(
        second.node().find_close_reason(),
        Some(CloseReason::Busy { .. })
    ));
    drop(first);
    server
        .wait_until(|probe| probe.find_close_reason().is_some())
        .await;
    server.connect_client().await;
}

#[tokio::test]
async fn bytes_that_are_not_tls_close_only_their_connection() {
    let server = ProbeServer::start(ServerOptions::default());
    for bytes in [
        &b"GET / HTTP/1.1\r\n\r\n"[..],
        &[22, 3, 1, 0, 4, 1, 0, 0, 0],
        &[23, 3, 3, 255, 255],
    ] {
        let mut stream = tokio::net::TcpStream::connect(&*server.contact.address)
            .await
            .unwrap();
        stream.write_all(bytes).await.unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        // Only a well-formed handshake record (type 22) is answered, by an alert (type 21).
        assert_eq!(response.first(), (bytes[0] == 22).then_some(&21));
    }
    assert!(server.update(|probe| probe.inputs.is_empty()).await);
    server.connect_client().await;
}

#[tokio::test]
async fn node_timeouts_fire_in_the_driver_and_the_server() {
    let server = ProbeServer::start(ServerOptions::default());
    let (mut client, _) = server.connect_client().await;
    let deadline = client.now().instant + Duration::from_millis(30);
    client.node_mut().deadline = Some(deadline);
    server
        .update(move |probe| probe.deadline = Some(deadline))
        .await;
    step_until(&mut client, |probe| probe.deadline.is_none()).await;
    assert!(client.now().instant >= deadline);
    server.wait_until(|probe| probe.deadline.is_none()).await;
}

#[tokio::test]
async fn client_that_has_left_gets_no_handshake() {
    let server = ProbeServer::start(ServerOptions::default());
    let address = server.contact.address.clone();
    // On the server's thread, so that it sees the bytes and the close together.
    let mut stream = server
        .update(move |_| {
            let mut stream = std::net::TcpStream::connect(&*address).unwrap();
            stream.write_all(&[22, 3, 1, 0, 4, 1, 0, 0, 0]).unwrap();
            stream.shutdown(std::net::Shutdown::Write).unwrap();
            stream
        })
        .await;
    assert_eq!(stream.read(&mut [0]).unwrap_or(0), 0, "TLS answered");
    let closed = &server.server.metrics().closed_connections;
    while closed.get().is_empty() {
        server.update(|_| ()).await;
    }
    assert_eq!(closed.get(), [("abandoned", 1)].into());
}

#[tokio::test]
async fn busy_node_raises_the_cpu_load() {
    let server = ProbeServer::start(ServerOptions::default());
    let start = Instant::now();
    while server.server.metrics().cpu_load_percent.get() < 60 {
        assert!(start.elapsed() < TIMEOUT);
        server
            .update(|_| std::thread::sleep(Duration::from_millis(200)))
            .await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
