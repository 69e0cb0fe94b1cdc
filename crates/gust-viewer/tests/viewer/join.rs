//! Joins, during which each new keyframe moves the entry point.

use gust_log::{PartDraft, PartFlags};
use gust_viewer::{Playback, ViewerState};

use crate::delivery::delay_parts;
use crate::harness::{BASE, Harness};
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
