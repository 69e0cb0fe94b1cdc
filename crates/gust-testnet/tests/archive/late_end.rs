//! A broadcast that ends in an outage, so that only the archive receives its end marker.

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{LogWriter, PartDraft, PartFlags};
use gust_wire::{LiveMessage, Message, Start, Subscription, SubscriptionMode};

use super::fixture::ArchiveNetwork;
use super::streams::{START, get_channel, sign_stream};

#[test]
fn waiting_and_later_viewers_of_every_relay_learn_of_an_uploaded_end() {
    let mut network = ArchiveNetwork::start(12);
    let order = network.get_order();
    let subscription = LiveMessage::Subscribe(Subscription {
        channel: get_channel(),
        mode: SubscriptionMode::Push,
        start: Start::Keyframe,
        is_insisting: true,
        transport: gust_wire::Transport::Tls,
        join_round_trip_ms: None,
    });
    for &index in &order {
        network.send_messages(index, [subscription.clone()]);
    }
    let sequence = network.now().unix_ms / 1000 + 2;
    let key = create_session_key(
        &derive_key("channel", 0),
        1,
        START - 40_000..=START + 40_000,
    );
    let mut parts = sign_stream(1, sequence..=sequence, 0);
    let draft = PartDraft {
        flags: PartFlags {
            is_last: true,
            is_end: true,
            ..Default::default()
        },
        capture_time_ms: parts.pop().unwrap().header.capture_time_ms,
        ..Default::default()
    };
    let end = LogWriter::from_head(&parts[3].header)
        .append_part(&key, draft)
        .unwrap();
    parts.push(end.clone());
    network.run_for_seconds(20);
    let mut replies = network.store_parts(&order[..3], &parts);
    network.run_for_seconds(5);
    replies.extend(network.take_replies());

    let is_end = |message: &&Message| matches!(message, Message::Live(LiveMessage::Header(header) | LiveMessage::Subscribed { head: gust_wire::Head::Known(header), .. }) if *header == end.header);
    assert_eq!(replies.iter().filter(is_end).count(), order.len());
    for index in order {
        let replies = network.send_messages(index, [subscription.clone()]);
        assert!(replies.iter().any(|reply| is_end(&reply)), "relay {index}");
    }
}
