//! How many relays must send a channel's records before a new viewer plays.

use gust_viewer::{StallReason, ViewerState};

use crate::harness::{Harness, create_revocation};

/// Returns five relays, of which only the first `running_count` answer.
fn create_harness(running_count: usize) -> Harness {
    let mut harness = Harness::new(5, |_| {});
    for relay in &mut harness.relays[running_count..] {
        relay.is_frozen = true;
    }
    harness
}

#[test]
fn a_minority_of_relays_cannot_make_a_joiner_play_a_revoked_key() {
    for (colluder_count, silence_ms) in [(1, 40_000), (2, 7000)] {
        let mut harness = create_harness(colluder_count);
        harness.watch_for(silence_ms);
        assert_eq!(harness.list_plays(), []);
        assert_eq!(
            harness.viewer.stall_reason().map(StallReason::as_str),
            Some("unconfirmed")
        );
        for relay in &mut harness.relays[colluder_count..] {
            relay.is_frozen = false;
            relay.records.push(create_revocation(2));
        }
        harness.run_for(10_000);
        assert_eq!(harness.viewer.state(), ViewerState::Revoked);
        assert_eq!(harness.list_plays(), []);
    }
}

#[test]
fn a_joiner_plays_with_two_silent_relays_and_after_a_timeout_with_three() {
    for (running_count, duration_ms) in [(3, 4000), (2, 12_000)] {
        let mut harness = create_harness(running_count);
        harness.watch_for(duration_ms);
        assert_eq!(
            harness.viewer.state(),
            ViewerState::Live,
            "{}",
            harness.describe_events()
        );
    }
}

#[test]
fn an_exported_key_waits_for_a_second_answer_while_two_of_three_relays_are_silent() {
    let mut harness = Harness::new(3, |_| {});
    (harness.relays[1].is_frozen, harness.relays[2].is_frozen) = (true, true);
    harness.watch_for(30_000);
    assert_eq!(harness.list_plays(), []);
    harness.relays[1].is_frozen = false;
    harness.run_for(10_000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}
