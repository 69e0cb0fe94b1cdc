//! Parts of 500 ms. The publisher signs an empty part after 400 ms of silence, so capture times go
//! back and forth.

use gust_log::{PartDraft, PartFlags};
use gust_viewer::{Playback, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message};

use crate::harness::{BASE, Harness};

/// Plays for 12 s. From second 24 on, each part with media arrives `latency_ms` after its capture.
fn play_with_latency(latency_ms: u64) -> Harness {
    let mut harness = Harness::new(1, |config| config.playback = Playback::Paced);
    // Each 500 ms of media is split into four parts.
    let drafts = (10_000..40_000).step_by(500).flat_map(|time_ms| {
        [0, 0, 0, 0, 900]
            .into_iter()
            .enumerate()
            .map(move |(index, offset_ms)| PartDraft {
                payload: gust_log::Payload::new(vec![0]),
                flags: PartFlags {
                    is_keyframe: time_ms % 1000 == 0 && index == 0,
                    is_last: time_ms % 1000 != 0 && offset_ms > 0,
                    ..Default::default()
                },
                capture_time_ms: BASE * 1000 + time_ms + offset_ms,
                ..Default::default()
            })
    });
    harness.set_drafts(drafts);
    harness.watch_for(0);
    // The scripted relay would send the parts in the order of their capture times.
    let parts = harness.relays[0].parts.clone();
    for chunk in parts.chunks(5).skip(22).take(24) {
        harness.relays[0].filter = Some(Box::new(|message| match message {
            Message::Live(LiveMessage::Part(_)) => Vec::new(),
            _ => vec![(0, message)],
        }));
        let capture_ms = chunk[0].header.capture_time_ms - BASE * 1000;
        let due_ms = capture_ms + if capture_ms < 24_000 { 900 } else { latency_ms };
        let due_ms = due_ms.min((24_000 + latency_ms).max(capture_ms + 900));
        harness.run_for(due_ms.saturating_sub(harness.elapsed_ms));
        harness.relays[0].filter = None;
        for part in chunk {
            harness.send_from(0, LiveMessage::Part(part.clone()));
        }
    }
    harness
}

fn count_stalls(harness: &Harness) -> usize {
    let events = harness.events.iter();
    events
        .filter(|(_, event)| *event == ViewerEvent::State(ViewerState::Stalled))
        .count()
}

#[test]
fn player_that_is_four_seconds_behind_keeps_its_buffer_and_stays_live() {
    let harness = play_with_latency(4100);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.find_event(&ViewerEvent::Flush), None);
    assert_eq!(count_stalls(&harness), 0);
}

#[test]
fn player_never_keeps_a_buffer_with_which_every_part_stalls() {
    for latency_ms in (4200..4400).step_by(20) {
        let harness = play_with_latency(latency_ms);
        assert!(count_stalls(&harness) <= 1, "latency_ms {latency_ms}");
    }
}
