//! Joins to a byte stream, in which every part is a keyframe and so a new entry point.

use gust_log::{LogWriter, PartDraft, PartFlags};
use gust_viewer::ViewerState;

use crate::delivery::delay_parts;
use crate::harness::{BASE, Harness, create_key};
use crate::relay::PART_MS;

fn create_byte_stream_harness() -> Harness {
    let mut harness = Harness::new(5, |_| {});
    let mut writer = LogWriter::from_head(&harness.relays[0].parts[49].header);
    let key = create_key(1);
    let drafts = (50..200).map(|index| PartDraft {
        flags: PartFlags {
            is_keyframe: true,
            is_last: index % 5 == 4,
            ..Default::default()
        },
        capture_time_ms: BASE * 1000 + index * PART_MS,
        ..Default::default()
    });
    let parts: Vec<_> = drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect();
    harness.set_parts(&parts);
    harness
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
