//! When a viewer turns to the archive, and which relays it asks.

use gust_log::{Position, SaveState};
use gust_viewer::{Playback, StartAt, ViewerState};
use gust_wire::{ArchiveMessage, LiveMessage, Message};

use crate::harness::{BASE, Harness, JOIN_MS, get_channel};

#[test]
fn repeated_holes_are_filled_over_the_connections_of_one_fetch() {
    let mut harness = Harness::new(1, |config| {
        (config.playback, config.is_pinned) = (Playback::Lossless, true)
    });
    let relay = &mut harness.relays[0];
    (relay.latency_ms, relay.archive) = (90, Some(relay.parts.clone()));
    let holes = [25, 30, 35].map(|second| Position::new(BASE + second, 3));
    relay.filter = Some(Box::new(move |message| match &message {
        Message::Live(LiveMessage::Part(part)) if holes.contains(&part.header.position) => {
            Vec::new()
        }
        _ => vec![(0, message)],
    }));
    harness.watch_for(30_000 - JOIN_MS);
    let dial_count = harness.dialled.len();
    harness.run_for(10_000);
    println!("highest latency: {} ms", harness.get_max_latency_ms(9000));
    assert_eq!(harness.dialled.len(), dial_count);
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn rewind_with_two_silent_relays_skips_lost_segments_in_time_but_not_slow_ones() {
    for has_dripping_holder in [false, true] {
        let mut harness = Harness::new(5, |_| {});
        for (index, relay) in harness.relays.iter_mut().enumerate() {
            (relay.archive, relay.is_frozen) = (Some(relay.parts[25..].to_vec()), index > 2);
        }
        harness.set_unstored_state(SaveState::Abandoned);
        if has_dripping_holder {
            let (relay, mut data_count) = (&mut harness.relays[0], 0);
            relay.archive = Some(relay.parts.clone());
            relay.filter = Some(Box::new(move |message| {
                let is_data = matches!(message, Message::Archive(ArchiveMessage::Data { .. }));
                data_count += u64::from(is_data);
                vec![(if is_data { 2000 * data_count } else { 0 }, message)]
            }));
        }
        harness
            .viewer
            .watch(harness.now(), get_channel(), StartAt::Sequence(BASE + 2));
        harness.run_for(9000);
        // With two relays silent, a slow third one may hold the only reachable copy of a saved segment.
        let expected_sequence = if has_dripping_holder { 2 } else { 5 };
        harness.run_for(if has_dripping_holder { 3000 } else { 0 });
        let first_play = harness
            .list_plays()
            .first()
            .map(|(_, play)| play.part.header.position);
        assert_eq!(first_play, Some(Position::new(BASE + expected_sequence, 0)));
    }
}

#[test]
fn fetch_asks_the_connected_relays_when_no_bootstrap_relay_is_reachable() {
    let mut harness = Harness::new(8, |config| config.playback = Playback::Lossless);
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..140], &parts[180..]].concat());
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        (relay.archive, relay.is_frozen) = (Some(parts[..180].to_vec()), (1..5).contains(&index));
    }
    harness.watch_for(27_000 - JOIN_MS);
    harness.kill_relay(0);
    harness.run_for(12_000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps(), []);
}

/// Returns a viewer whose relays lack seconds 25 to 44 when their feeds resume at 45 s.
fn start_with_unreachable_backlog(playback: Playback) -> Harness {
    let mut harness = Harness::new(5, |config| config.playback = playback);
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..125], &parts[225..]].concat());
    for relay in &mut harness.relays {
        relay.archive = Some([&parts[..125], &parts[225..]].concat());
    }
    harness.set_unstored_state(SaveState::Saved);
    harness.watch_for(45_200 - JOIN_MS);
    harness
}

#[test]
fn pipe_skips_to_the_edge_without_asking_the_archive() {
    let mut harness = start_with_unreachable_backlog(Playback::Streamed);
    harness.run_for(300);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps().len(), 1);
    assert!(
        !harness
            .sent
            .iter()
            .any(|(_, message)| matches!(message, Message::Archive(_)))
    );
}

#[test]
fn recording_gives_up_an_unreachable_backlog_after_ten_seconds() {
    let mut harness = start_with_unreachable_backlog(Playback::Lossless);
    harness.run_for(9000);
    assert_eq!(harness.list_gaps(), []);
    harness.run_for(2000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn slow_reader_of_a_pipe_loses_nothing() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Streamed);
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(20_000);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(1000);
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}
