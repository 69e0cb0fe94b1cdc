//! What a viewer does with a key before enough relays have ruled out its revocation.

use std::ops::Range;

use gust_log::fixtures::{create_stream, derive_key};
use gust_log::{
    ChannelAttribute, ChannelProfile, ControlRecord, IdentityFreshness, LogWriter, PartDraft,
    Payload, restrict_key,
};
use gust_viewer::{Playback, StartAt, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message, ReferralReason, SessionMessage};

use crate::handover::sign_proofs_with_identity;
use crate::harness::{
    BASE, Harness, JOIN_MS, create_key, create_revocation, get_channel, get_identity,
};
use crate::raid::create_notice;

/// Replaces the stream by one of a publisher that holds the identity key.
pub fn publish_with_identity(harness: &mut Harness) {
    let key = restrict_key(create_key(1), &get_identity(), &IdentityFreshness);
    for relay in &mut harness.relays {
        relay.keys.push(key.clone());
    }
    harness.set_parts(&create_stream(&key, BASE..=BASE + 89, 0));
    sign_proofs_with_identity(harness);
}

/// Returns five relays, of which those at `indices` are paused and hold a revocation with `floor`.
fn pause_honest_relays(indices: Range<usize>, floor: u64) -> Harness {
    pause_relays_of(Harness::new(5, |_| {}), indices, floor)
}

fn pause_relays_of(mut harness: Harness, indices: Range<usize>, floor: u64) -> Harness {
    for relay in &mut harness.relays[indices] {
        relay.is_paused = true;
        relay.records.push(create_revocation(floor));
    }
    harness
}

fn resume_relays(harness: &mut Harness) {
    (harness.relays.iter_mut()).for_each(|relay| relay.is_paused = false);
    harness.run_for(10_000);
}

fn has_event(harness: &Harness, predicate: impl Fn(&ViewerEvent) -> bool) -> bool {
    harness.events.iter().any(|(_, event)| predicate(event))
}

#[test]
fn a_retired_channel_does_not_play_while_two_relays_are_within_their_timeout() {
    for colluder_count in 1..=3 {
        let mut harness = pause_honest_relays(colluder_count..5, u64::MAX);
        publish_with_identity(&mut harness);
        harness.watch_for(2200);
        resume_relays(&mut harness);
        assert_eq!(harness.list_plays(), []);
    }
}

#[test]
fn the_identity_key_is_live_within_5_seconds_on_one_relay_and_does_not_wait_for_the_fifth() {
    for (running_count, limit_ms) in [(1, 3000), (4, 1000)] {
        let mut harness = pause_honest_relays(running_count..5, 0);
        publish_with_identity(&mut harness);
        harness.watch_for(5000);
        let live_ms = harness.find_event(&ViewerEvent::State(ViewerState::Live));
        assert!(live_ms.unwrap() - JOIN_MS <= limit_ms, "{live_ms:?}");
    }
}

#[test]
fn an_exported_key_cannot_borrow_the_identity_proof_of_its_broadcast() {
    let mut harness = pause_honest_relays(1..5, 2);
    sign_proofs_with_identity(&mut harness);
    harness.watch_for(20_000);
    resume_relays(&mut harness);
    assert_eq!(harness.list_plays(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn a_raid_waits_until_its_key_may_play() {
    // A file awaits its video first, so only the others depend on the gate.
    let playbacks = [Playback::Lossless, Playback::Paced, Playback::Reported];
    for (playback, floor) in playbacks.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let harness = Harness::new(5, |config| config.playback = playback);
        let mut harness = pause_relays_of(harness, 1..5, floor);
        let target = derive_key("identity", 1).public_key().into();
        harness.watch_for(3000);
        harness.send_from(0, create_notice(BASE + 23, target));
        harness.run_for(12_000);
        assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
        resume_relays(&mut harness);
        let raid_ms = harness.find_event(&ViewerEvent::Raid { target });
        assert_eq!(raid_ms.is_some(), floor == 1, "{playback:?}");
    }
}

#[test]
fn a_profile_waits_until_its_key_may_play() {
    for floor in [1, 2] {
        let mut harness = pause_honest_relays(1..5, floor);
        let profile = ChannelProfile::new("", "Title").unwrap();
        let attribute = ChannelAttribute::sign(&create_key(1), BASE + 20, &profile);
        (harness.relays[0].records).push(ControlRecord::ChannelAttribute(attribute));
        let is_profile = |event: &ViewerEvent| matches!(event, ViewerEvent::Profile(_));
        harness.watch_for(12_000);
        assert!(!has_event(&harness, is_profile));
        assert_eq!(harness.viewer.profile(), ChannelProfile::default());
        resume_relays(&mut harness);
        assert_eq!(has_event(&harness, is_profile), floor == 1);
        assert_eq!(harness.viewer.profile() == profile, floor == 1);
    }
}

#[test]
fn relays_that_lost_their_state_confirm_no_key_until_they_have_it_back() {
    let mut harness = Harness::new(5, |_| {});
    for relay in &mut harness.relays[2..] {
        relay.has_lost_state = true;
    }
    harness.watch_for(20_000);
    assert_eq!(harness.list_plays(), []);
    harness.send_from(2, SessionMessage::LostState(false));
    harness.run_for(3000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn busy_relays_delay_an_exported_key_for_a_limited_time_and_still_revoke_it() {
    for (busy_count, delay_ms) in [(1, 0..2000), (2, 0..2000), (3, 10_000..12_000)] {
        for floor in [1, 2] {
            let mut harness = Harness::new(5, |_| {});
            for relay in &mut harness.relays[5 - busy_count..] {
                relay.is_busy = true;
                relay.records.push(create_revocation(floor));
            }
            harness.watch_for(25_000);
            let play_ms = harness.list_plays().first().map(|play| play.0 - JOIN_MS);
            let expected = (floor == 1).then_some(true);
            let is_in_time = play_ms.map(|play_ms| delay_ms.contains(&play_ms));
            assert_eq!(is_in_time, expected, "{busy_count} busy: {play_ms:?}");
        }
    }
}

#[test]
fn a_stored_revocation_needs_no_relay() {
    let mut harness = Harness::new(5, |config| config.records = vec![create_revocation(2)]);
    harness.watch_for(6000);
    assert_eq!(harness.list_plays(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn a_backlog_across_a_change_of_automatic_keys_plays_on_one_relay() {
    let mut harness = pause_honest_relays(1..5, 0);
    publish_with_identity(&mut harness);
    let keys =
        [1, 2].map(|serial| restrict_key(create_key(serial), &get_identity(), &IdentityFreshness));
    let mut writer = LogWriter::from_head(&harness.relays[0].parts[49].header);
    let parts = Vec::from_iter((10..40).map(|second| {
        let mut draft = PartDraft {
            capture_time_ms: (BASE + second) * 1000,
            payload: Payload::new(vec![0]),
            ..PartDraft::default()
        };
        (draft.flags.is_keyframe, draft.flags.is_last) = (second % 20 == 0, true);
        writer
            .append_part(&keys[usize::from(second > 20)], draft)
            .unwrap()
    }));
    harness.set_parts(&parts);
    harness.relays[0].keys.extend(keys);
    harness.relays[0].is_paused = true;
    harness.watch_for(1000);
    harness.relays[0].is_paused = false;
    harness.run_for(4000);
    assert_eq!(harness.list_plays()[0].1.part.header.serial(), 1);
}

#[test]
fn a_rewind_does_not_play_an_exported_key_on_the_listing_of_one_relay() {
    let mut harness = pause_honest_relays(1..5, 2);
    harness.relays[0].archive = Some(harness.relays[0].parts[..100].to_vec());
    harness.relays[0].filter = Some(Box::new(|message| match message {
        Message::Live(LiveMessage::Subscribed { channel, .. }) => {
            let referral = LiveMessage::Referral {
                channel,
                reason: ReferralReason::Unsynchronized,
                relays: Vec::new(),
                retry_after_ms: 1000,
            };
            vec![(0, referral.into())]
        }
        message => vec![(0, message)],
    }));
    (harness.viewer).watch(harness.now(), get_channel(), StartAt::Sequence(BASE));
    harness.run_for(30_000);
    assert_eq!(harness.list_plays().len(), 0);
}
