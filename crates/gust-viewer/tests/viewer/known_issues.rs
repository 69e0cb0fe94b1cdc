//! Expected failures of the viewer. Each test passes only if its final assertion fails.

use gust_log::{LogWriter, Part, PartDraft};
use gust_viewer::{Playback, StallReason, StartAt};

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
#[should_panic(expected = "known issue")]
fn known_issue_rewind_waits_at_a_publishers_restart_while_three_homes_are_silent() {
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
    assert_eq!(play_count, parts.len(), "known issue");
}
