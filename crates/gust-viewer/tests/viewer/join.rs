//! Joins, during which each new keyframe moves the entry point.

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{PartDraft, PartFlags, Signed};
use gust_viewer::{Playback, ViewerState};
use gust_wire::{Contact, Head, LiveMessage, Message, Node, SubscriptionMode};

use crate::delivery::delay_parts;
use crate::harness::{BASE, Harness, JOIN_MS, create_revocation};
use crate::key_gate::publish_with_identity;
use crate::relay::PART_MS;
use crate::starvation::announce_and_delay;

fn create_harness(part_ms: u64, keyframe_interval_ms: u64, playback: Playback) -> Harness {
    let mut harness = Harness::new(5, |config| config.playback = playback);
    harness.set_drafts(
        (10_000..60_000)
            .step_by(part_ms as usize)
            .map(|time_ms| PartDraft {
                payload: gust_log::Payload::new(vec![0]),
                flags: PartFlags {
                    is_keyframe: time_ms % keyframe_interval_ms == 0,
                    is_last: (time_ms + part_ms).is_multiple_of(1000),
                    ..Default::default()
                },
                capture_time_ms: BASE * 1000 + time_ms,
                ..Default::default()
            }),
    );
    harness
}

fn create_byte_stream_harness() -> Harness {
    create_harness(PART_MS, PART_MS, Playback::Lossless)
}

#[test]
fn withholding_relay_times_out_although_the_entry_point_moves() {
    let mut harness = create_byte_stream_harness();
    for relay in &mut harness.relays {
        relay.latency_ms += 30;
    }
    for relay in &mut harness.relays[..2] {
        relay.filter = delay_parts(|_| None);
    }
    harness.watch_for(2000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn relay_whose_first_part_was_too_old_to_enter_at_is_asked_again() {
    let mut harness = create_byte_stream_harness();
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| None);
    }
    harness.relays[1].filter = delay_parts(|index| Some(1200 * u64::from(index == 0)));
    harness.watch_for(2300);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn source_that_stays_seconds_behind_times_out_although_its_parts_lengthen_the_timeout() {
    for feed_delay_ms in (2500..3500).step_by(100) {
        let mut harness = create_harness(100, 1000, Playback::Lossless);
        harness.relays[0].feed_delay_ms = feed_delay_ms;
        harness.watch_for(2000);
        assert_eq!(
            harness.viewer.state(),
            ViewerState::Live,
            "feed_delay_ms {feed_delay_ms}"
        );
    }
}

#[test]
fn first_dial_succeeds_at_a_round_trip_of_900_ms() {
    let mut harness = Harness::new(5, |_| {});
    for relay in &mut harness.relays {
        relay.latency_ms = 450;
    }
    harness.watch_for(4500);
    assert_eq!(harness.dialled.len(), 5);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn part_that_arrives_late_is_an_entry_point_once_no_newer_one_has() {
    let mut harness = create_byte_stream_harness();
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| Some(1500));
    }
    harness.watch_for(2500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn part_far_behind_the_newest_header_is_no_entry_point_at_first() {
    let mut harness = create_byte_stream_harness();
    for relay in &mut harness.relays {
        relay.filter = announce_and_delay(1500);
    }
    harness.watch_for(1900);
    assert_eq!(harness.viewer.state(), ViewerState::Starting);
    harness.run_for(600);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn join_starts_at_a_keyframe_that_is_twenty_seconds_old() {
    for playback in [Playback::Lossless, Playback::Reported] {
        let mut harness = create_harness(PART_MS, 25_000, playback);
        for relay in &mut harness.relays {
            relay.memory_ms = 30_000;
        }
        harness.elapsed_ms = 45_000;
        harness.watch_for(1000);
        assert_eq!(
            harness.list_plays()[0].1.part.header.position.sequence,
            BASE + 25
        );
        harness.run_for(3000);
        assert!(harness.get_max_latency_ms(2000) <= 260, "{playback:?}");
        assert_eq!(
            (harness.list_gaps(), harness.dialled.len()),
            (Vec::new(), 5)
        );
    }
}

#[test]
fn viewer_that_joins_long_after_the_last_keyframe_ends_with_the_broadcast() {
    for playback in [Playback::Streamed, Playback::Paced] {
        for (join_ms, has_ended) in [(50_000, true), (61_000, false)] {
            let mut harness = Harness::new(5, |config| config.playback = playback);
            harness.set_drafts((10..=60).map(|second| {
                let mut draft = gust_log::PartDraft {
                    capture_time_ms: (BASE + second) * 1000,
                    ..Default::default()
                };
                (draft.flags.is_last, draft.flags.is_end) = (true, second == 60);
                draft
            }));
            harness.elapsed_ms = join_ms;
            harness.watch_for(12_000);
            assert_eq!(harness.has_state(ViewerState::Ended), has_ended);
        }
    }
}

fn get_join_duration_ms(harness: &Harness) -> u64 {
    harness.list_plays()[0].0 - JOIN_MS
}

/// Starts a join in which the first `reachable_count` relays complete the TCP handshake.
fn join_with_reachable_relays(harness: &mut Harness, reachable_count: usize) {
    publish_with_identity(harness);
    harness.watch_for(10);
    for index in 0..reachable_count {
        let connection = harness.find_connection(index).unwrap();
        harness.viewer.handle_reachable(harness.now(), connection);
    }
    harness.run_for(1500);
}

#[test]
fn join_awaits_no_relay_whose_tcp_handshake_leaves_no_time_for_an_answer() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[4].is_frozen = true;
    join_with_reachable_relays(&mut harness, 4);
    assert!((300..500).contains(&get_join_duration_ms(&harness)));
}

#[test]
fn join_awaits_the_revocation_of_a_distant_relay_that_is_reachable_or_not_reported() {
    for reachable_count in [0, 5] {
        let mut harness = Harness::new(5, |_| {});
        harness.relays[4].latency_ms = 140;
        harness.relays[4].records = vec![create_revocation(2)];
        join_with_reachable_relays(&mut harness, reachable_count);
        assert!(harness.list_plays().is_empty());
    }
}

#[test]
fn join_does_not_await_the_replacement_of_a_banned_relay() {
    let mut harness = Harness::new(6, |config| {
        let relay = create_relay(&derive_key("authority", 0), 5, "domain", 100).1;
        config.bootstrap.push(Contact::from_relay(&relay));
    });
    (harness.relays.iter_mut()).for_each(|relay| relay.latency_ms = 100);
    publish_with_identity(&mut harness);
    harness.watch_for(10);
    let mut forged = harness.relays[0].parts[100].header.clone();
    let mut content = forged.content().clone();
    content.length += 1;
    forged.record = Signed::sign(content, &derive_key("forger", 0));
    harness.relays[harness.dialled[4]].filter = Some(Box::new(move |mut message| {
        if let Message::Live(LiveMessage::Subscribed { head, .. }) = &mut message {
            *head = Head::Known(forged.clone());
        }
        vec![(0, message)]
    }));
    harness.run_for(1500);
    assert_eq!(harness.dialled.len(), 6);
    assert!(get_join_duration_ms(&harness) <= 700);
}

#[test]
fn first_challenge_follows_the_subscription_without_waiting_for_a_header() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[0].filter = Some(Box::new(|_| Vec::new()));
    harness.watch_for(50);
    assert!(
        harness
            .sent
            .iter()
            .any(|sent| { matches!(sent, (0, Message::Live(LiveMessage::Challenge { .. }))) })
    );
}

#[test]
fn join_asks_a_second_relay_that_has_declined_headers_before_it_would_be_too_late() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[0].parts.clear();
    for relay in &mut harness.relays[1..] {
        relay.referrals = Some(Vec::new());
    }
    let count_pushes = |harness: &Harness| {
        let is_push = |sent: &&(usize, Message)| {
            matches!(sent.1, Message::Live(LiveMessage::Subscribe(subscription))
                if subscription.mode == SubscriptionMode::Push && subscription.join_round_trip_ms.is_some())
        };
        harness.sent.iter().filter(is_push).count()
    };
    harness.watch_for(400);
    assert_eq!(count_pushes(&harness), 1);
    harness.run_for(300);
    assert!(count_pushes(&harness) > 1);
}
