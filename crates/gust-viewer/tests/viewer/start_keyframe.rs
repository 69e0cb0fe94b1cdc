//! Every output begins at the keyframe that its requested start needs.

use std::io::Cursor;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{LogWriter, Part, PartDraft, PartFlags, Payload, Position};
use gust_viewer::fetch::{RecordingWriter, cut_recording};
use gust_viewer::{GapReason, Playback, StartAt, ViewerState};

use crate::harness::{BASE, Harness, create_key, get_channel};
use crate::lossless::create_broadcast;

/// Signs linked broadcasts over `ranges` of seconds. Their one video has keyframes at 2 s and 16 s.
fn create_continued_video(ranges: &[RangeInclusive<u64>]) -> Vec<Part> {
    let mut parts: Vec<Part> = Vec::new();
    for (seconds, serial) in ranges.iter().zip(1..) {
        let key = create_key(serial);
        let original = create_broadcast(&key, seconds.clone());
        let previous = parts.last().map(|part| part.header.link());
        let mut writer = LogWriter::new(original[0].header.broadcast, previous);
        for Part {
            header, payload, ..
        } in original
        {
            let draft = PartDraft {
                payload,
                init: Some(Payload::new("init")),
                flags: PartFlags {
                    is_keyframe: [2000, 16_000].contains(&(header.capture_time_ms - BASE * 1000)),
                    is_end: header.flags.is_end && ranges.last() == Some(seconds),
                    ..header.flags
                },
                capture_time_ms: header.capture_time_ms,
            };
            parts.push(writer.append_part(&key, draft).unwrap());
        }
    }
    parts
}

#[test]
fn rewind_starts_at_the_keyframe_of_this_or_an_earlier_broadcast() {
    let cases: [&[_]; 4] = [
        &[2..=17],
        &[2..=4, 5..=17],
        &[2..=4, 5..=6, 8..=17],
        &[2..=4, 12..=17],
    ];
    let starts = [
        StartAt::KeyframeBefore(BASE + 10),
        StartAt::Behind(Duration::from_secs(7)),
    ];
    for (ranges, start) in cases
        .into_iter()
        .flat_map(|it| starts.map(|start| (it, start)))
    {
        let parts = create_continued_video(ranges);
        let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
        for relay in &mut harness.relays {
            relay.keys = (1..=3).map(create_key).collect();
            (relay.parts, relay.archive) = (parts.clone(), Some(parts.clone()));
        }
        harness.viewer.watch(harness.now(), get_channel(), start);
        harness.run_for(20_000);
        let plays = harness.list_plays();
        assert_eq!(
            (plays[0].1.part.header.position, plays.len()),
            (Position::new(BASE + 2, 0), parts.len()),
            "{ranges:?} from {start:?}"
        );
        let mut gaps = harness.list_gaps().into_iter();
        assert!(gaps.all(|gap| gap.reason == GapReason::Restart));
        assert_eq!(harness.viewer.state(), ViewerState::Ended);
    }
}

#[test]
fn cut_starts_at_the_keyframe_of_an_earlier_broadcast() {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    for part in create_continued_video(&[0..=4, 5..=6, 8..=17]) {
        writer.write_part(&part).unwrap();
    }
    let recording = writer.finish(Vec::new()).unwrap();
    for (first, expected) in [(5, 2), (10, 2), (17, 16)] {
        let select_sequences = |_| BASE + first..=BASE + 17;
        let input = Cursor::new(&recording);
        let sequences = cut_recording(input, Vec::new(), get_channel(), select_sequences);
        assert_eq!(sequences.unwrap(), Some(BASE + expected..=BASE + 17));
    }
}
