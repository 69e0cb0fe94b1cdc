//! The records that a client gets from a server without room for it.

use gust_log::fixtures::derive_key;
use gust_log::{ChannelId, ControlRecord, Revocation, Signed};
use gust_relay::server::{ServerLimits, ServerOptions};
use gust_wire::{
    CloseReason, ControlMessage, LiveMessage, Start, Subscription, SubscriptionMode, Transport,
    encode_frame,
};
use tungstenite::Message;

use crate::probe::{ProbeServer, dial_contact, step_until};
use crate::websocket::connect_browser;

fn get_channel(index: u64) -> ChannelId {
    derive_key("identity", index).public_key().into()
}

fn create_revocation(index: u64) -> ControlRecord {
    let (channel, floor) = (get_channel(index), 2);
    ControlRecord::Revocation(Signed::sign(
        Revocation { channel, floor },
        &derive_key("identity", index),
    ))
}

/// Starts a server that admits nobody, and holds revocations of 20 channels.
async fn start_full_server() -> ProbeServer {
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            max_connections: 0,
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    });
    (server.update(|probe| probe.refusal_records.extend((0..20).map(create_revocation)))).await;
    server
}

#[tokio::test]
async fn first_refusal_that_a_node_sees_has_the_records_of_its_channel_only() {
    let server = start_full_server().await;
    for index in [Some(0), Some(19), Some(20), None] {
        let (mut client, _) = dial_contact(server.contact.clone());
        client.node_mut().refusal_channel = index.map(get_channel);
        step_until(&mut client, |probe| !probe.inputs.is_empty()).await;
        assert!(matches!(
            client.node().find_close_reason(),
            Some(CloseReason::Busy { .. })
        ));
        let expected = index.filter(|&index| index < 20).map(create_revocation);
        assert_eq!(client.node().refusal_records, Vec::from_iter(expected));
    }
}

#[tokio::test]
async fn browser_gets_the_records_of_its_subscription_and_nothing_else() {
    let server = start_full_server().await;
    let mut browser = connect_browser(&server, "192.0.2.1");
    let subscription = LiveMessage::Subscribe(Subscription {
        channel: get_channel(7),
        mode: SubscriptionMode::Push,
        start: Start::Keyframe,
        is_insisting: false,
        transport: Transport::WebSocket,
        join_round_trip_ms: None,
    });
    (browser.send(Message::binary(encode_frame(&subscription.into())))).unwrap();
    let expected = ControlMessage::Records(vec![create_revocation(7)]);
    assert_eq!(
        browser.read().unwrap(),
        Message::binary(encode_frame(&expected.into()))
    );
    assert!(browser.read().unwrap().is_close());
    assert!(server.update(|probe| probe.messages.is_empty()).await);
}

#[tokio::test]
async fn browser_that_requests_nothing_is_closed() {
    let server = start_full_server().await;
    let _browser = connect_browser(&server, "192.0.2.1");
    (server.wait_until(|probe| probe.find_close_reason().is_some())).await;
}
