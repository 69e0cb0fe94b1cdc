//! What a stalled viewer costs the network.

use gust_viewer::{Playback, ViewerState};
use gust_wire::{LiveMessage, Message, ReferralReason, SubscriptionMode};

use crate::harness::{Harness, get_channel};

/// Relays 5 to 9 carry the channel, and the bootstrap relays refer to them.
fn start_referred_player() -> Harness {
    let mut harness = Harness::new(10, |config| config.playback = Playback::Paced);
    let carriers = harness.relays[0].sample[..5].to_vec();
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.latency_ms = 10;
        relay.referrals = (index < 5).then(|| carriers.clone());
    }
    harness.watch_for(8000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness
}

/// Returns the messages and dials of the next `duration_ms`.
fn count_work(harness: &mut Harness, duration_ms: u64) -> usize {
    let before = harness.sent.len() + harness.dialled.len();
    harness.run_for(duration_ms);
    harness.sent.len() + harness.dialled.len() - before
}

fn count_sent(harness: &Harness, predicate: impl Fn(&LiveMessage) -> bool) -> usize {
    let sent = harness.sent.iter();
    sent.filter(|(_, message)| matches!(message, Message::Live(message) if predicate(message)))
        .count()
}

#[test]
fn pause_of_every_relay_keeps_the_connections_and_the_source() {
    for pause_ms in [3000, 10_000, 40_000] {
        let mut harness = start_referred_player();
        let sources = harness.list_subscribed(SubscriptionMode::Push);
        let list_connections = |harness: &Harness| -> Vec<_> {
            let indices = (0..5).chain(sources.clone());
            indices
                .map(|index| harness.find_connection(index))
                .collect()
        };
        let connections = list_connections(&harness);
        harness.sent.clear();
        for relay in &mut harness.relays {
            relay.is_paused = true;
        }
        harness.run_for(pause_ms);
        // The relays answer at once, and need another second to restore their feeds.
        for relay in &mut harness.relays {
            (relay.is_paused, relay.feed_delay_ms) = (false, pause_ms + 1000);
        }
        harness.run_for(1000);
        for relay in &mut harness.relays {
            relay.feed_delay_ms = 0;
        }
        harness.run_for(2000);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
        assert_eq!(list_connections(&harness), connections);
        let insisted = harness.sent.iter().filter(|(index, message)| {
            *index < 5
                && matches!(message, Message::Live(LiveMessage::Subscribe(subscription)) if subscription.is_insisting)
        });
        assert_eq!(insisted.count(), 0, "pause_ms {pause_ms}");
    }
}

#[test]
fn stalled_viewer_sends_little_more_than_a_live_one() {
    let faults: [fn(&mut crate::relay::Relay); 4] = [
        |relay| relay.is_paused = true,
        |relay| relay.parts.truncate(145),
        |relay| relay.feed_delay_ms = 3000,
        |relay| {
            let relays = relay.sample[..5].to_vec();
            relay.parts.truncate(145);
            relay.filter = Some(Box::new(move |message| match message {
                Message::Live(LiveMessage::Subscribed { .. }) => {
                    let referral = LiveMessage::Referral {
                        channel: get_channel(),
                        reason: ReferralReason::Full,
                        relays: relays.clone(),
                        retry_after_ms: 0,
                    };
                    vec![(0, referral.into())]
                }
                message => vec![(0, message)],
            }));
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut harness = start_referred_player();
        harness.relays.iter_mut().for_each(inject_fault);
        let rejoin_count = count_work(&mut harness, 10_000);
        assert!(rejoin_count <= 70, "fault {index}: {rejoin_count} in 10 s");
        // A live viewer exchanges 11 messages a second, and each request causes one reply.
        let sustained_count = count_work(&mut harness, 40_000);
        assert!(
            sustained_count <= 120,
            "fault {index}: {sustained_count} in 40 s"
        );
    }
}

#[test]
fn late_headers_cause_no_challenges() {
    let mut harness = start_referred_player();
    harness.sent.clear();
    for relay in &mut harness.relays {
        relay.feed_delay_ms = 2500;
    }
    harness.run_for(20_000);
    assert_eq!(
        count_sent(&harness, |message| matches!(
            message,
            LiveMessage::Challenge { .. }
        )),
        0
    );
}

#[test]
fn many_chain_ends_cost_each_link_one_message_per_round() {
    let mut harness = start_referred_player();
    let count_messages = |harness: &mut Harness| {
        let before = harness.message_count;
        harness.run_for(10_000);
        harness.message_count - before
    };
    let healthy_count = count_messages(&mut harness);
    let ends: Vec<_> = (3..9)
        .map(|second| harness.relays[0].parts[second * 5 + 2].header.clone())
        .collect();
    for header in &ends {
        harness.send_from(0, LiveMessage::Header(header.clone()));
    }
    let message_count = count_messages(&mut harness);
    assert!(
        message_count <= healthy_count * 3 / 2,
        "{message_count} against {healthy_count}"
    );
    for (index, header) in (0..5).flat_map(|index| ends.iter().map(move |end| (index, end))) {
        assert!(
            harness
                .sent
                .contains(&(index, LiveMessage::Show(header.clone()).into()))
        );
    }
}

#[test]
fn viewer_that_loses_its_other_links_after_one_redial_dials_again_within_2_seconds() {
    let mut harness = Harness::start_live(|config| config.is_pinned = true);
    harness.kill_relay(4);
    harness.relays[4].is_frozen = false;
    harness.dialled.clear();
    while harness.dialled.is_empty() {
        harness.run_for(10);
    }
    harness.run_for(500);
    (0..5).for_each(|index| harness.kill_relay(index));
    harness.dialled.clear();
    harness.run_for(2000);
    assert!(!harness.dialled.is_empty());
}
