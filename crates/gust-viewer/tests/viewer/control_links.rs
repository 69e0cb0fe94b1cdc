//! A viewer whose relays all withhold records and name only colluders, except one.

use gust_log::fixtures::{create_relay, derive_key};
use gust_viewer::{StartAt, ViewerEvent, ViewerState};
use gust_wire::{Contact, LiveMessage, Message, ReferralReason, SessionMessage, SubscriptionMode};

use crate::harness::{Harness, create_revocation};

const HONEST_BOOTSTRAP: usize = 4;
const HONEST_SOURCE: usize = 5;

fn create_colluders() -> Harness {
    let mut harness = Harness::new(12, |_| {});
    for relay in &mut harness.relays {
        relay.sample.truncate(6);
    }
    harness
}

#[track_caller]
fn assert_informed_by(harness: &mut Harness, index: usize) {
    let record = create_revocation(2);
    if harness
        .list_subscribed(SubscriptionMode::Control)
        .contains(&index)
    {
        harness.publish_record(index, record.clone());
    } else {
        harness.relays[index].records.push(record.clone());
    }
    harness.run_for(10_000);
    assert!(
        harness
            .find_event(&ViewerEvent::Revocation(record))
            .is_some()
    );
}

#[test]
fn bootstrap_relay_is_heard_within_10_seconds_of_its_return() {
    for outage_ms in [1000, 15_000, 40_000] {
        let mut harness = create_colluders();
        harness.watch_for(3000);
        harness.kill_relay(HONEST_BOOTSTRAP);
        harness.run_for(outage_ms);
        harness.relays[HONEST_BOOTSTRAP].is_frozen = false;
        assert_informed_by(&mut harness, HONEST_BOOTSTRAP);
    }
}

#[test]
fn bootstrap_relay_that_returns_replaces_its_substitute() {
    let mut harness = create_colluders();
    harness.relays[HONEST_BOOTSTRAP].is_frozen = true;
    harness.watch_for(10_000);
    harness.relays[HONEST_BOOTSTRAP].is_frozen = false;
    harness.run_for(15_000);
    let connected = (0..12).filter(|&index| harness.find_connection(index).is_some());
    assert_eq!(connected.collect::<Vec<_>>(), [0, 1, 2, 3, 4]);
}

#[test]
fn former_source_is_heard_when_every_bootstrap_relay_colludes() {
    let mut harness = create_colluders();
    let source = harness.relays[HONEST_SOURCE].advertisement.clone();
    harness.relays[HONEST_SOURCE].latency_ms = 10;
    for relay in &mut harness.relays[..5] {
        relay.referrals = Some(vec![source.clone()]);
        relay.feed_delay_ms = 100;
    }
    harness.watch_for(3000);
    assert_eq!(
        harness.list_subscribed(SubscriptionMode::Push),
        [HONEST_SOURCE]
    );
    let referral = LiveMessage::Referral {
        channel: crate::harness::get_channel(),
        reason: ReferralReason::Full,
        relays: harness.relays[0].sample.clone(),
        retry_after_ms: 0,
    };
    for relay in &mut harness.relays[..5] {
        relay.referrals = Some(relay.sample.clone());
    }
    harness.send_from(HONEST_SOURCE, referral);
    harness.run_for(15_000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_informed_by(&mut harness, HONEST_SOURCE);
}

#[test]
fn viewer_subscribes_to_the_records_of_a_relay_that_supplied_saved_segments() {
    let mut harness = create_colluders();
    let holder = harness.relays[HONEST_SOURCE].advertisement.clone();
    for relay in &mut harness.relays {
        relay.sample = vec![holder.clone()];
        relay.archive = Some(Vec::new());
    }
    harness.relays[HONEST_SOURCE].archive = Some(harness.relays[0].parts[..100].to_vec());
    let channel = crate::harness::get_channel();
    harness.viewer.watch(
        harness.now(),
        channel,
        StartAt::Sequence(crate::harness::BASE),
    );
    harness.run_for(12_000);
    assert_eq!(
        harness.list_plays()[0].1.part.header.position.sequence,
        crate::harness::BASE
    );
    let modes = [
        SubscriptionMode::Control,
        SubscriptionMode::Headers,
        SubscriptionMode::Push,
    ];
    assert!(
        modes
            .iter()
            .any(|&mode| harness.list_subscribed(mode).contains(&HONEST_SOURCE))
    );
}

#[test]
fn viewer_of_a_small_network_rarely_asks_for_more_relays() {
    let mut harness = Harness::new(2, |_| {});
    harness.watch_for(60_000);
    let requests = harness.sent.iter().filter(|(_, message)| {
        matches!(message, Message::Session(SessionMessage::GetRelays { .. }))
    });
    assert!(requests.count() <= 8);
}

#[test]
fn viewer_whose_links_all_collude_leaves_them_within_an_hour() {
    let mut harness = Harness::new(16, |config| {
        let relay = create_relay(&derive_key("authority", 0), 5, "domain", 100).1;
        config.bootstrap.push(Contact::from_relay(&relay));
    });
    let colluders = Vec::from_iter(
        harness.relays[..5]
            .iter()
            .map(|relay| relay.advertisement.clone()),
    );
    for relay in &mut harness.relays[..5] {
        relay.sample.clone_from(&colluders);
    }
    harness.set_parts(&[]);
    harness.watch_for(1_790_000);
    assert!(harness.dialled.iter().all(|&index| index < 5));
    harness.dialled.clear();
    harness.run_for(1_820_000);
    assert!((6..16).any(|index| harness.find_connection(index).is_some()));
    assert!(harness.dialled.len() <= 6, "{:?}", harness.dialled);
}
