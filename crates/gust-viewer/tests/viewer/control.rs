//! Revocations, conflicts and stolen keys.

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{
    ConflictProof, ControlRecord, LogWriter, Part, PartDraft, Rejection, Revocation, SessionKey,
    Signed,
};
use gust_viewer::{GapReason, Playback, StartAt, ViewerEvent, ViewerState};
use gust_wire::{ControlMessage, Input, LiveMessage, Message, Node, SubscriptionMode};

use crate::harness::{
    BASE, Harness, create_key, create_parts, create_revocation, get_channel, get_identity,
};

#[track_caller]
fn assert_no_play_after_revocation(harness: &Harness, floor: u64) {
    let mut events = harness.events.iter().map(|(_, event)| event);
    assert!(events.any(|event| matches!(event, ViewerEvent::Revocation(_))));
    assert!(!events.any(
        |event| matches!(event, ViewerEvent::Play(play) if play.part.header.serial() < floor)
    ));
}

fn count_proofs_sent(harness: &Harness) -> usize {
    let is_proof = |message: &Message| matches!(message, Message::Control(ControlMessage::Records(records)) if matches!(records[..], [ControlRecord::Conflict(_)]));
    harness
        .sent
        .iter()
        .filter(|(_, message)| is_proof(message))
        .count()
}

/// Signs a broadcast that is captured from second 26 on, with sequences `offset` ahead.
fn create_jump(offset: u64) -> Vec<Part> {
    let parts = create_parts(1, 26 + offset..=31 + offset, 1);
    let (mut writer, key) = (
        LogWriter::new(parts[0].header.broadcast, None),
        create_key(1),
    );
    let drafts = parts.into_iter().map(|part| PartDraft {
        payload: gust_log::Payload::new(vec![0]),
        flags: part.header.flags,
        capture_time_ms: part.header.capture_time_ms - offset * 1000,
        ..Default::default()
    });
    drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect()
}

#[test]
fn revocation_from_one_control_link_flushes_and_a_new_key_resumes() {
    let mut harness = Harness::start_live(|_| {});
    harness.set_parts(&[create_parts(1, 0..=26, 0), create_parts(2, 27..=40, 0)].concat());
    harness.enable_archives();
    harness.publish_record(4, create_revocation(2));
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
    assert!(harness.find_event(&ViewerEvent::Flush).is_some());
    harness.run_for(5000);
    assert_no_play_after_revocation(&harness, 2);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn buffered_and_unread_parts_of_a_revoked_key_are_dropped() {
    let mut harness = Harness::start_live(|_| {});
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(1000);
    harness.viewer.set_paused(harness.now(), false);
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(1000);
    harness.publish_record(4, create_revocation(2));
    harness.run_for(100);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(1000);
    assert_no_play_after_revocation(&harness, 2);
}

#[test]
fn revocation_survives_a_channel_switch_and_new_connections() {
    let mut harness = Harness::start_live(|_| {});
    harness.send_from(4, ControlMessage::Records(vec![create_revocation(2)]));
    harness.run_for(100);
    let other_channel = derive_key("identity", 1).public_key().into();
    harness
        .viewer
        .watch(harness.now(), other_channel, StartAt::Live);
    harness.run_for(1000);
    harness.viewer.leave();
    harness.watch_for(6000);
    assert_no_play_after_revocation(&harness, 2);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn joiner_plays_nothing_if_only_its_most_distant_relay_reports_the_revocation() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[4].latency_ms = 140;
    harness.publish_record(4, create_revocation(2));
    harness.watch_for(6000);
    assert_eq!(harness.list_plays(), []);
}

#[test]
fn joiner_plays_nothing_if_the_only_report_of_the_revocation_is_2_s_late() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[4].filter = Some(Box::new(|message| match message {
        gust_wire::Message::Session(_) => vec![(0, message)],
        _ => vec![(2000, message)],
    }));
    harness.publish_record(4, create_revocation(2));
    harness.watch_for(6000);
    assert_eq!(harness.list_plays(), []);
}

#[test]
fn joiner_plays_nothing_if_the_handshake_with_its_only_honest_relay_is_slow() {
    let mut harness = Harness::new(5, |_| {});
    harness.relays[4].latency_ms = 400;
    harness.publish_record(4, create_revocation(2));
    harness.watch_for(6000);
    assert_eq!(harness.list_plays(), []);
}

#[test]
fn restored_revocation_applies_to_the_first_session() {
    let mut harness = Harness::new(5, |_| {});
    harness
        .viewer
        .restore_record(&create_revocation(2))
        .unwrap();
    harness.watch_for(6000);
    assert_no_play_after_revocation(&harness, 2);
}

#[test]
fn compromised_viewer_replaces_dead_links_to_learn_of_the_revocation() {
    let mut harness = Harness::new(6, |_| {});
    let source = harness.relays[5].advertisement.clone();
    for relay in &mut harness.relays[..5] {
        relay.referrals = Some(vec![source.clone()]);
    }
    harness.watch_for(3000);
    let [first, second] = [0, 1].map(|variant| create_parts(1, 0..=0, variant)[0].header.clone());
    harness.publish_record(0, ControlRecord::Conflict(ConflictProof { first, second }));
    harness.run_for(100);
    harness.kill_relay(5);
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.is_frozen = index < 5;
    }
    harness.publish_record(5, create_revocation(2));
    harness.run_for(8000);
    assert_no_play_after_revocation(&harness, 2);
}

#[test]
fn false_records_change_nothing() {
    let mut harness = Harness::start_live(|_| {});
    let revocation = Signed::sign(
        Revocation {
            channel: get_channel(),
            floor: 9,
        },
        &create_key(1).secret_key,
    );
    let parts = create_parts(1, 0..=0, 0);
    let proof = ConflictProof {
        first: parts[0].header.clone(),
        second: parts[1].header.clone(),
    };
    harness.publish_record(0, ControlRecord::Revocation(revocation));
    harness.publish_record(1, ControlRecord::Conflict(proof));
    harness.run_for(6000);
    assert!(
        harness.has_rejection(Rejection::BadSignature)
            && harness.has_rejection(Rejection::NoConflict)
    );
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps(), []);
}

#[test]
fn fork_between_source_and_standby_is_proven_and_cleared_by_a_new_key() {
    let mut harness = Harness::start_live(|_| {});
    let standby = harness.list_subscribed(SubscriptionMode::Headers)[0];
    harness.relays[standby].parts = create_parts(1, 0..=40, 1);
    harness.run_for(2000);
    let marked_ms = harness
        .find_event(&ViewerEvent::State(ViewerState::Compromised))
        .unwrap();
    assert!(
        harness
            .list_plays()
            .iter()
            .all(|(time_ms, _)| *time_ms <= marked_ms)
    );
    assert_eq!(count_proofs_sent(&harness), 5);
    harness.set_parts(&create_parts(2, 26..=40, 0));
    for relay in &mut harness.relays {
        relay.archive = Some(relay.parts[..5].to_vec());
    }
    harness.publish_record(3, create_revocation(2));
    harness.run_for(2000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn splice_onto_another_fork_becomes_a_proof() {
    let mut harness = Harness::start_live(|_| {});
    harness.set_parts(&create_parts(1, 0..=40, 1));
    harness.run_for(5000);
    assert!(harness.has_rejection(Rejection::BrokenLink));
    assert_eq!(harness.viewer.state(), ViewerState::Compromised);
    assert!(
        harness
            .list_plays()
            .iter()
            .all(|(_, play)| play.part.payload.starts_with(b"variant 0"))
    );
}

#[test]
fn head_is_shown_to_relays_that_send_no_headers() {
    let mut harness = Harness::start_live(|_| {});
    harness.run_for(6000);
    let idle = harness.list_subscribed(SubscriptionMode::Control);
    let mut sent = harness.sent.iter();
    assert!(sent.any(|(index, message)| idle.contains(index)
        && matches!(message, Message::Live(LiveMessage::Show(_)))));
}

#[test]
fn every_control_relay_is_shown_the_head_within_8_seconds() {
    let mut harness = Harness::start_live(|_| {});
    for _ in 0..3 {
        let sent_count = harness.sent.len();
        harness.run_for(8000);
        let is_witness = |message: &Message| matches!(message, Message::Live(LiveMessage::Show(_)));
        let idle = harness.list_subscribed(SubscriptionMode::Control);
        assert_eq!(idle.len(), 3);
        for relay in idle {
            assert!(
                harness.sent[sent_count..]
                    .iter()
                    .any(|(index, message)| *index == relay && is_witness(message))
            );
        }
    }
}

#[test]
fn last_header_before_a_gap_is_shown_to_every_relay() {
    let mut harness = Harness::start_live(|_| {});
    let parts = harness.relays[0].parts.clone();
    let last = &parts[25 * 5 + 2].header;
    harness.set_parts(&[&parts[..=25 * 5 + 2], &parts[27 * 5..]].concat());
    harness.run_for(7000);
    for index in 0..5 {
        assert!(
            harness
                .sent
                .contains(&(index, LiveMessage::Show(last.clone()).into()))
        );
    }
}

#[test]
fn branch_that_avoids_checkpoints_is_shown_within_7_seconds() {
    let mut harness = Harness::start_live(|_| {});
    let mut parts = harness.relays[0].parts[..=24 * 5].to_vec();
    let (mut writer, key) = (LogWriter::from_head(&parts[24 * 5].header), create_key(1));
    for _ in 0..50 {
        let draft = PartDraft {
            payload: gust_log::Payload::new(vec![0]),
            capture_time_ms: parts.last().unwrap().header.capture_time_ms + 200,
            ..Default::default()
        };
        parts.push(writer.append_part(&key, draft).unwrap());
    }
    harness.set_parts(&parts);
    harness.run_for(7500);
    assert!(harness.sent.iter().any(|sent| matches!(sent, (4, Message::Live(LiveMessage::Show(header))) if header.position.part > 0)));
}

#[test]
fn jump_does_not_pull_the_viewer_off_a_running_broadcast() {
    for (playback, offset) in [
        (Playback::Lossless, 30),
        (Playback::Paced, 30),
        (Playback::Paced, 500),
    ] {
        let mut harness = Harness::start_live(|config| config.playback = playback);
        harness.relays[0].parts.extend(create_jump(offset));
        harness.run_for(15_000);
        assert_eq!(harness.list_gaps(), []);
        assert!(!harness.has_state(ViewerState::Stalled));
        assert_eq!(harness.list_subscribed(SubscriptionMode::Control).len(), 3);
    }
}

#[test]
fn viewer_that_followed_a_jump_follows_the_new_key() {
    for playback in [Playback::Lossless, Playback::Paced] {
        let mut harness = Harness::start_live(|config| config.playback = playback);
        harness.set_parts(
            &[
                create_parts(1, 0..=23, 0),
                create_jump(50),
                create_parts(2, 33..=50, 0),
            ]
            .concat(),
        );
        harness.run_for(9000);
        assert_eq!(
            harness.list_gaps().len(),
            1,
            "the viewer did not follow the thief"
        );
        harness.publish_record(4, create_revocation(2));
        harness.run_for(3000);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
        assert_no_play_after_revocation(&harness, 2);
    }
}

/// Signs every sequence of `key`. From `late_second` on, parts are captured `delay_ms` late.
fn create_late_stream(key: &SessionKey, late_second: u64, delay_ms: u64) -> Vec<Part> {
    let parts = create_stream(
        key,
        key.delegation.first_sequence..=key.delegation.last_sequence,
        0,
    );
    let mut writer = LogWriter::new(parts[0].header.broadcast, None);
    let sign_part = |Part { header, .. }: Part| {
        let is_late = header.position.sequence >= BASE + late_second;
        let draft = PartDraft {
            payload: gust_log::Payload::new(vec![0]),
            flags: header.flags,
            capture_time_ms: header.capture_time_ms + u64::from(is_late) * delay_ms,
            ..Default::default()
        };
        writer.append_part(key, draft).unwrap()
    };
    parts.into_iter().map(sign_part).collect()
}

#[test]
fn expired_key_that_continues_a_proven_broadcast_is_not_live() {
    let mut harness = Harness::new(5, |_| {});
    let key = create_session_key(&get_identity(), 1, BASE..=BASE + 30);
    harness.set_parts(&create_late_stream(&key, 25, 15_000));
    for relay in &mut harness.relays {
        relay.keys.push(key.clone());
    }
    harness.watch_for(3000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(20_000);
    let (_, last_play) = *harness.list_plays().last().unwrap();
    assert!(last_play.part.header.position.sequence > BASE + 25);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn new_key_cannot_repeat_positions_that_were_not_ahead_of_the_clock() {
    for playback in [Playback::Lossless, Playback::Paced] {
        let mut harness = Harness::start_live(|config| config.playback = playback);
        harness.publish_record(4, create_revocation(2));
        harness.run_for(500);
        let key = create_session_key(&get_identity(), 2, BASE + 5..=BASE + 10);
        let play_count = harness.list_plays().len();
        for part in create_late_stream(&key, 5, 18_000).into_iter().take(5) {
            for relay in 0..5 {
                harness.send_from(relay, LiveMessage::Part(part.clone()));
            }
        }
        harness.run_for(3000);
        assert_eq!(harness.list_plays().len(), play_count);
    }
}

#[test]
fn postdated_part_does_not_keep_a_frozen_frame_live() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
    let parts = create_late_stream(&create_key(1), 23, 3000);
    let (on_time, postdated) = parts.split_at(23 * 5);
    harness.set_parts(on_time);
    crate::handover::sign_proofs_with_identity(&mut harness);
    harness.watch_for(3500);
    harness.send_from(0, LiveMessage::Part(postdated[1].clone()));
    harness.run_for(1000);
    harness.send_from(0, LiveMessage::Part(postdated[0].clone()));
    harness.run_for(100);
    let (_, last_play) = *harness.list_plays().last().unwrap();
    assert_eq!(last_play.part.header.position, postdated[1].header.position);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(3900);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

/// Returns a paced viewer with postdated parts in its buffer. Twelve arrived 4 s ago, and one just now.
fn buffer_postdated_parts() -> Harness {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
    let key = create_key(1);
    let parts = create_stream(&key, BASE..=BASE + 25, 0);
    let mut writer = LogWriter::new(parts[0].header.broadcast, None);
    // From second 23 on, each 200 ms of sequence has 600 ms of capture time.
    let sign_part = |Part { header, .. }: Part| {
        let delay_ms = header.capture_time_ms.saturating_sub((BASE + 23) * 1000) * 2;
        let draft = PartDraft {
            payload: gust_log::Payload::new(vec![0]),
            flags: header.flags,
            capture_time_ms: header.capture_time_ms + delay_ms,
            ..Default::default()
        };
        writer.append_part(&key, draft).unwrap()
    };
    let parts: Vec<_> = parts.into_iter().map(sign_part).collect();
    let (on_time, postdated) = parts.split_at(23 * 5);
    harness.set_parts(on_time);
    crate::handover::sign_proofs_with_identity(&mut harness);
    harness.watch_for(2700);
    for part in &postdated[..12] {
        harness.send_from(0, LiveMessage::Part(part.clone()));
    }
    harness.run_for(4000);
    harness.send_from(0, LiveMessage::Part(postdated[12].clone()));
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness
}

#[test]
fn buffered_postdated_part_is_dated_by_its_own_arrival() {
    let mut harness = buffer_postdated_parts();
    harness.run_for(900);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn postdated_frame_is_dated_by_its_own_arrival_in_a_handover() {
    let mut harness = buffer_postdated_parts();
    harness.publish_record(0, create_revocation(2));
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(800);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn unread_parts_are_dropped_when_a_conflict_proof_arrives() {
    assert_unread_parts_dropped(Playback::Lossless, &[]);
    assert_unread_parts_dropped(Playback::Streamed, &[GapReason::BrokenLink; 3]);
}

fn assert_unread_parts_dropped(playback: Playback, expected_gaps: &[GapReason]) {
    let mut harness = Harness::start_live(|config| config.playback = playback);
    let next = harness.get_next_position();
    let parts = harness.relays[0].parts.clone().into_iter();
    let unread = parts.filter(|part| part.header.position >= next).take(3);
    let [first, second] = [0, 1].map(|variant| create_parts(1, 0..=0, variant)[0].header.clone());
    let proof = ControlMessage::Records(vec![ControlRecord::Conflict(ConflictProof {
        first,
        second,
    })]);
    let connection = harness.find_connection(0).unwrap();
    for message in unread
        .map(|part| LiveMessage::Part(part).into())
        .chain([proof.into()])
    {
        harness.viewer.handle_input(
            harness.now(),
            Input::Message {
                connection,
                message,
            },
        );
    }
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(100);
    assert!(harness.has_state(ViewerState::Compromised));
    harness.events.clear();
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(100);
    assert!(harness.list_plays().is_empty());
    let reasons: Vec<_> = harness.list_gaps().iter().map(|gap| gap.reason).collect();
    assert_eq!(reasons, expected_gaps);
}

#[test]
fn change_from_a_thiefs_chain_to_the_streamers_is_always_a_gap() {
    for playback in [Playback::Lossless, Playback::Paced] {
        for revocation_ms in (0..1000).step_by(100) {
            // Key 1 is the thief's. The streamer has broadcast with key 2 since second 5, out of reach.
            let mut harness = Harness::start_live(|config| config.playback = playback);
            harness.run_for(revocation_ms);
            harness.set_parts(&[]);
            harness.run_for(100);
            harness.set_parts(&create_parts(2, 5..=40, 1));
            harness.publish_record(0, create_revocation(2));
            harness.run_for(4000);
            assert_eq!(harness.viewer.state(), ViewerState::Live);
            let [gap] = harness.list_gaps()[..] else {
                panic!("expected one gap:\n{}", harness.describe_events())
            };
            assert_eq!(
                (gap.reason, gap.superseded_from),
                (GapReason::Revoked, Some(BASE + 5))
            );
        }
    }
}
