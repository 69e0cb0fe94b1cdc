//! A viewer whose relays become unreachable without closing their connections.

use gust_viewer::{Playback, ViewerState};
use gust_wire::{LiveMessage, Message, SubscriptionMode};

use crate::delivery::{assert_uninterrupted, delay_parts};
use crate::harness::Harness;

/// Returns a live player with relays 0 and 1 as source and standby. The others refer to those two.
fn start_player(relay_count: u64) -> Harness {
    let mut harness = Harness::new(relay_count, |config| config.playback = Playback::Paced);
    for relay in &mut harness.relays[2..] {
        relay.referrals = Some(Vec::new());
    }
    harness.watch_for(4000);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [0]);
    harness.sent.clear();
    harness
}

fn freeze_relays(harness: &mut Harness, count: usize) {
    for relay in &mut harness.relays[..count] {
        relay.is_frozen = true;
    }
}

fn list_recipients(harness: &Harness, predicate: impl Fn(&Message) -> bool) -> Vec<usize> {
    let sent = harness.sent.iter();
    sent.filter_map(|(index, message)| predicate(message).then_some(*index))
        .collect()
}

fn is_insisting(message: &Message) -> bool {
    matches!(message, Message::Live(LiveMessage::Subscribe(subscription)) if subscription.is_insisting)
}

#[test]
fn viewer_insists_on_every_relay_once_its_source_misses_a_ping() {
    let mut harness = start_player(5);
    freeze_relays(&mut harness, 4);
    harness.run_for(3000);
    assert_uninterrupted(&harness);
    let latency_ms = harness.get_max_latency_ms(3000);
    assert!(latency_ms <= 1250, "{latency_ms} ms");
}

#[test]
fn viewer_does_not_insist_during_a_short_silence_of_the_publisher() {
    let mut harness = start_player(5);
    for relay in &mut harness.relays {
        relay.feed_delay_ms = 750;
    }
    harness.run_for(1200);
    let insisted = list_recipients(&harness, is_insisting);
    assert!(insisted.iter().all(|&index| index < 2), "{insisted:?}");
}

#[test]
fn unreachable_relays_do_not_add_parallel_probes() {
    let mut harness = start_player(5);
    freeze_relays(&mut harness, 1);
    harness.run_for(300);
    freeze_relays(&mut harness, 2);
    for relay in &mut harness.relays[2..] {
        (relay.latency_ms, relay.filter) = (150, delay_parts(|_| Some(300)));
    }
    harness.run_for(3000);
    assert_uninterrupted(&harness);
    let mut asked = list_recipients(&harness, |message| match message {
        Message::Live(LiveMessage::Subscribe(subscription)) => {
            subscription.mode == SubscriptionMode::Push
        }
        message => matches!(message, Message::Live(LiveMessage::GetParts { .. })),
    });
    asked.retain(|&index| index >= 2);
    asked.dedup();
    assert_eq!(asked.len(), 1, "{asked:?}");
}

#[test]
fn replaced_source_that_has_paused_is_not_disconnected() {
    let mut harness = start_player(2);
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| None);
    }
    harness.run_for(2000);
    // Each relay delivers one part of the backlog, the standby 900 ms after the source.
    for index in [0, 1] {
        let next = harness.get_next_position();
        let mut parts = harness.relays[index].parts.iter();
        let part = parts
            .find(|part| part.header.position == next)
            .unwrap()
            .clone();
        let filter = harness.relays[index].filter.take();
        harness.send_from(index, LiveMessage::Part(part));
        harness.relays[index].filter = filter;
        harness.run_for(900);
    }
    assert!(harness.list_subscribed(SubscriptionMode::Push).contains(&1));
    assert!(harness.find_connection(0).is_some());
    assert_eq!(harness.dialled.len(), 2);
}

#[test]
fn viewer_discovers_relays_while_its_bootstrap_relays_are_unreachable() {
    let mut harness = Harness::new(12, |config| {
        config.bootstrap.truncate(2);
        config.playback = Playback::Paced;
    });
    let roster = harness.relays[0].sample.clone();
    for relay in &mut harness.relays[..2] {
        relay.sample = roster[7..10].to_vec();
    }
    harness.watch_for(4000);
    freeze_relays(&mut harness, 2);
    for relay in &mut harness.relays[2..5] {
        relay.filter = delay_parts(|_| None);
    }
    harness.run_for(4500);
    assert!(harness.dialled.iter().any(|&index| index >= 5));
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn viewer_insists_on_a_distant_relay_without_waiting_for_its_referral() {
    let mut harness = start_player(3);
    freeze_relays(&mut harness, 2);
    harness.relays[2].latency_ms = 400;
    harness.run_for(4000);
    assert_uninterrupted(&harness);
    let latency_ms = harness.get_max_latency_ms(4000);
    assert!(latency_ms <= 2700, "{latency_ms} ms");
}

#[test]
fn viewer_plays_a_new_session_from_its_former_source_while_no_control_link_answers() {
    for has_identity in [true, false] {
        let mut harness = Harness::new(6, |_| {});
        // An exported key does not play on one relay's word.
        if has_identity {
            crate::key_gate::publish_with_identity(&mut harness);
        }
        let carrier = harness.relays[5].advertisement.clone();
        for relay in &mut harness.relays[..5] {
            relay.referrals = Some(vec![carrier.clone()]);
        }
        harness.watch_for(4000);
        assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [5]);
        freeze_relays(&mut harness, 5);
        harness.events.clear();
        // The control links keep their time to report a revocation.
        harness.watch_for(1400);
        assert!(harness.list_plays().is_empty());
        harness.run_for(2000);
        assert_eq!(harness.viewer.state() == ViewerState::Live, has_identity);
        assert_eq!(harness.list_plays().is_empty(), !has_identity);
    }
}

#[test]
fn link_that_carries_only_witnesses_is_replaced_if_requests_go_unanswered() {
    let mut harness = Harness::new(1, |config| config.playback = Playback::Paced);
    harness.watch_for(3000);
    // After a partition, TCP's backoff can hold one direction for many seconds longer.
    let witness = LiveMessage::Compare(harness.relays[0].parts[100].header.clone());
    harness.relays[0].filter = Some(Box::new(move |_| vec![(0, witness.clone().into())]));
    harness.run_for(5500);
    assert_eq!(harness.dialled.len(), 2);
}

#[test]
fn control_link_takes_over_once_source_and_standby_are_silent() {
    let mut harness = start_player(5);
    freeze_relays(&mut harness, 2);
    harness.run_for(3000);
    assert_uninterrupted(&harness);
    let latency_ms = harness.get_max_latency_ms(3000);
    assert!(latency_ms <= 600, "{latency_ms} ms");
}
