//! The status query against relays that answer late.

use std::collections::BTreeMap;

use gust_testnet::{EventQueue, create_input, create_welcome};
use gust_viewer::{ChannelState, ChannelStatus, StatusQuery};
use gust_wire::{Command, Input, LiveMessage, Message, Node};

use crate::harness::{Harness, JOIN_MS, get_channel};

const STEP_MS: u64 = 10;

/// Returns the state of a live channel, whose relays complete no handshake for `outage_ms`.
fn query_state(outage_ms: u64, feed_delay_ms: u64) -> Option<ChannelState> {
    query_status(outage_ms, feed_delay_ms, |reply| reply).map(|status| status.state)
}

/// Like [`query_state`]. Each reply of a relay passes through `alter_reply`.
fn query_status(
    outage_ms: u64,
    feed_delay_ms: u64,
    alter_reply: fn(Message) -> Message,
) -> Option<ChannelStatus> {
    let mut config = None;
    let mut harness = Harness::new(5, |settings| config = Some(settings.clone()));
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = feed_delay_ms);
    let mut query = StatusQuery::new(harness.now(), config.unwrap(), get_channel(), [7; 32]);
    let (mut commands, mut connections) = (EventQueue::default(), BTreeMap::new());
    loop {
        while let Some(command) = query.poll_command() {
            commands.push_event(harness.elapsed_ms.max(JOIN_MS + outage_ms) + 100, command);
        }
        harness.elapsed_ms += STEP_MS;
        let (now, time_ms, mut inputs) = (harness.now(), harness.get_true_time_ms(), Vec::new());
        while let Some((_, command)) = commands.pop_event(harness.elapsed_ms) {
            match command {
                Command::Connect {
                    connection,
                    contact,
                } => {
                    let mut relays = harness.relays.iter();
                    let relay = relays
                        .find(|relay| relay.advertisement.address == contact.address)
                        .unwrap();
                    connections.insert(connection, (relay, None));
                    inputs.push(Input::Connected {
                        connection,
                        peer: contact.id,
                    });
                    inputs.push(create_input(
                        connection,
                        create_welcome(&relay.advertisement, time_ms),
                    ));
                }
                Command::Send {
                    connection,
                    message,
                    ..
                } => {
                    let (relay, subscriber) = connections.get_mut(&connection).unwrap();
                    let replies = relay
                        .handle_message(time_ms, subscriber, message)
                        .into_iter();
                    inputs
                        .extend(replies.map(|reply| create_input(connection, alter_reply(reply))));
                }
                _ => {}
            }
        }
        for (&connection, (relay, subscriber)) in &mut connections {
            let feed = subscriber
                .iter_mut()
                .flat_map(|subscriber| relay.poll_feed(time_ms, subscriber));
            inputs.extend(feed.map(|message| create_input(connection, message)));
        }
        inputs
            .into_iter()
            .for_each(|input| query.handle_input(now, input));
        query.handle_timeout(now);
        if let Some(result) = query.poll_result() {
            return result.ok();
        }
        assert!(
            harness.elapsed_ms < JOIN_MS + 12_000,
            "the query has no result"
        );
    }
}

#[test]
fn slow_first_answer_does_not_make_a_live_channel_offline() {
    for outage_ms in (0..9000).step_by(250) {
        let state = query_state(outage_ms, 0);
        assert!(
            state == Some(ChannelState::Live) || state.is_none() && outage_ms > 7000,
            "{state:?} after {outage_ms} ms"
        );
    }
}

#[test]
fn channel_whose_media_is_late_is_offline() {
    assert_eq!(query_state(0, 8000), Some(ChannelState::Offline));
}

#[test]
fn status_has_no_range_unless_a_relay_reports_its_oldest_segment() {
    let status = query_status(0, 0, |reply| reply).unwrap();
    assert!(status.available_range.is_some());
    let status = query_status(0, 0, |mut reply| {
        if let Message::Live(LiveMessage::Subscribed {
            oldest_sequence, ..
        }) = &mut reply
        {
            *oldest_sequence = None;
        }
        reply
    })
    .unwrap();
    assert_eq!(
        (status.state, status.available_range),
        (ChannelState::Live, None)
    );
}
