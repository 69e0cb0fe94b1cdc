//! The state between a revocation and the next broadcast.

use gust_log::{ConflictProof, ControlRecord, delegate_key};
use gust_viewer::{Playback, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message};

use crate::harness::{BASE, Harness, JOIN_MS, create_parts, create_revocation, get_identity};

pub fn sign_proofs_with_identity(harness: &mut Harness) {
    let identity = get_identity();
    let key = delegate_key(
        &identity,
        identity.clone(),
        BASE..=BASE + 600,
        u64::MAX - 1,
        0,
    );
    for relay in &mut harness.relays {
        relay.freshness_key = Some(key.clone());
    }
}

/// Returns a viewer that is live, by a proof of the identity key, when key 1 is revoked at 23.5 s.
/// If `has_successor`, key 2 starts a broadcast at 24 s.
fn revoke_live_key(playback: Playback, has_successor: bool) -> Harness {
    let mut harness = Harness::new(5, |config| config.playback = playback);
    let mut parts = create_parts(1, 0..=23, 0);
    if has_successor {
        parts.extend(create_parts(2, 24..=40, 0));
    }
    harness.set_parts(&parts);
    sign_proofs_with_identity(&mut harness);
    harness.watch_for(3000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.publish_record(0, create_revocation(2));
    harness.events.clear();
    harness
}

#[test]
fn only_a_proof_of_the_identity_key_ends_the_wait_for_a_silent_relay() {
    for (has_identity_key, expected_ms) in [(true, 900..1100), (false, 2500..2800)] {
        let mut harness = Harness::new(5, |_| {});
        harness.relays[4].is_frozen = true;
        if has_identity_key {
            crate::key_gate::publish_with_identity(&mut harness);
        }
        harness.watch_for(3000);
        let wait_ms = harness.list_plays()[0].0 - JOIN_MS;
        assert!(expected_ms.contains(&wait_ms), "{wait_ms} ms");
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}

#[test]
fn a_viewer_stays_live_while_the_identity_holder_replaces_its_revoked_key() {
    for playback in [Playback::Lossless, Playback::Paced] {
        let mut harness = revoke_live_key(playback, true);
        harness.run_for(10_000);
        let is_state = |(_, event): &(_, ViewerEvent)| matches!(event, ViewerEvent::State(_));
        assert!(
            !harness.events.iter().any(is_state),
            "{}",
            harness.describe_events()
        );
        let flushed_at_ms = harness.find_event(&ViewerEvent::Flush).unwrap();
        for (time_ms, play) in harness.list_plays() {
            assert!(time_ms < flushed_at_ms || play.part.header.serial() == 2);
        }
        assert!(harness.get_max_latency_ms(10_000) < 500);
    }
}

#[test]
fn without_a_new_broadcast_the_state_is_revoked_before_the_last_frame_is_5_s_old() {
    let mut harness = revoke_live_key(Playback::Lossless, false);
    harness.run_for(10_000);
    // The last part that played was captured from 23.2 s.
    let revoked_at_ms = harness.find_event(&ViewerEvent::State(ViewerState::Revoked));
    assert!(revoked_at_ms.is_some_and(|time_ms| time_ms <= 28_200));
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn parts_of_an_unproven_broadcast_do_not_extend_the_live_state() {
    let mut harness = revoke_live_key(Playback::Lossless, true);
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|message| match message {
            Message::Live(LiveMessage::Freshness { .. }) => Vec::new(),
            message => vec![(0, message)],
        }));
    }
    harness.run_for(4700);
    assert!(harness.list_plays().len() > 10);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn a_conflict_of_the_revoked_key_ends_the_live_state_at_once() {
    let mut harness = revoke_live_key(Playback::Lossless, false);
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    let [first, second] = [0, 1].map(|variant| create_parts(1, 23..=23, variant).remove(0).header);
    harness.publish_record(0, ControlRecord::Conflict(ConflictProof { first, second }));
    harness.run_for(20);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn proof_is_replaced_after_both_clocks_of_the_viewer_have_stopped() {
    for pause_ms in [1500, 20_000] {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Streamed);
        sign_proofs_with_identity(&mut harness);
        harness.watch_for(3000);
        harness.elapsed_ms += pause_ms;
        (harness.suspended_ms, harness.clock_error_ms) = (pause_ms, -(pause_ms as i64));
        harness.run_for(6000);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
        assert!(harness.get_max_latency_ms(1000) < 500);
        assert!(harness.viewer.lag_ms(harness.now()) >= Some(200));
    }
}

#[test]
fn relay_that_has_yet_to_learn_of_a_revocation_is_not_named() {
    let mut harness = revoke_live_key(Playback::Paced, false);
    harness.run_for(1000);
    let relays: Vec<_> = (harness.events.iter())
        .filter_map(|(_, event)| match event {
            ViewerEvent::Rejected { relay, .. } => Some(*relay),
            _ => None,
        })
        .collect();
    assert!(!relays.is_empty() && relays.iter().all(Option::is_none));
}
