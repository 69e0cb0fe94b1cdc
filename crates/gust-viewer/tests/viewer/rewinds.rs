//! A rewind neither skips video that is being saved, nor waits where the records show none.

use std::ops::RangeInclusive;

use gust_log::{LogWriter, Part, PartDraft};
use gust_viewer::{Playback, StallReason, StartAt, ViewerState};

use crate::harness::{BASE, Harness, create_key, get_channel};
use crate::lossless::create_broadcast;

/// Returns a broadcast of 5 s without an end marker, and a restart of 5 s under a new key, 7 s later.
fn create_restarted_show() -> Vec<Part> {
    let mut parts = create_broadcast(&create_key(1), 0..=5);
    parts.truncate(25);
    let (key, previous) = (create_key(2), parts.last().map(|part| part.header.link()));
    let unlinked = create_broadcast(&key, 12..=16);
    let mut writer = LogWriter::new(unlinked[0].header.broadcast, previous);
    for part in unlinked {
        let draft = PartDraft {
            payload: part.payload,
            init: None,
            flags: part.header.flags,
            capture_time_ms: part.header.capture_time_ms,
        };
        parts.push(writer.append_part(&key, draft).unwrap());
    }
    parts
}

#[test]
fn rewind_passes_a_publishers_restart_while_three_homes_are_silent() {
    let parts = create_restarted_show();
    let [control, rewind] = [2, 3].map(|silent_count| {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
        for (index, relay) in harness.relays.iter_mut().enumerate() {
            relay.keys = vec![create_key(1), create_key(2)];
            relay.parts = parts.clone();
            relay.archive = (index >= silent_count).then(|| parts.clone());
        }
        let start = StartAt::Sequence(BASE);
        harness.viewer.watch(harness.now(), get_channel(), start);
        harness.run_for(20_000);
        harness
    });
    assert_eq!(control.list_plays().len(), parts.len());
    let play_count = rewind.list_plays().len();
    let is_waiting = rewind.viewer.stall_reason() == Some(StallReason::HoldersUnreachable);
    assert!(play_count == parts.len() || play_count == 25 && is_waiting);
    assert_eq!(play_count, parts.len());
}

/// Rewinds from 16 s, at 20.5 s, into the show of `parts`. Saving a segment takes `save_delay_ms`.
fn rewind_into_first_show(parts: &[Part], save_delay_ms: u64) -> Harness {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
    harness.set_parts(parts);
    let start = StartAt::Sequence(BASE + 16);
    harness.viewer.watch(harness.now(), get_channel(), start);
    while harness.elapsed_ms < 60_000 {
        let time_ms = harness.get_true_time_ms();
        let is_saved =
            |part: &&Part| (part.header.position.sequence + 1) * 1000 + save_delay_ms <= time_ms;
        for relay in &mut harness.relays {
            relay.archive = Some(parts.iter().filter(is_saved).cloned().collect());
        }
        harness.run_for(100);
    }
    harness
}

/// Returns a broadcast over `seconds` with parts of 50 ms.
fn create_short_part_show(seconds: RangeInclusive<u64>) -> Vec<Part> {
    let key = create_key(1);
    let parts = create_broadcast(&key, seconds);
    let mut writer = LogWriter::new(parts[0].header.broadcast, None);
    let split_part = |part: &Part| {
        [0, 50, 100, 150].map(|offset_ms| {
            let mut flags = part.header.flags;
            flags.is_keyframe &= offset_ms == 0;
            flags.is_last &= offset_ms == 150;
            flags.is_end &= offset_ms == 150;
            let draft = PartDraft {
                payload: part.payload.clone(),
                init: None,
                flags,
                capture_time_ms: part.header.capture_time_ms + offset_ms,
            };
            writer.append_part(&key, draft).unwrap()
        })
    };
    parts.iter().flat_map(split_part).collect()
}

#[test]
fn rewind_waits_for_a_first_segment_that_takes_three_seconds_to_save() {
    let parts = create_short_part_show(23..=35);
    let [control, rewind] = [0, 3000].map(|delay_ms| rewind_into_first_show(&parts, delay_ms));
    assert_eq!(control.list_plays().len(), parts.len());
    assert_eq!(rewind.viewer.state(), ViewerState::Ended);
    assert_eq!(rewind.list_plays().len(), parts.len());
}
