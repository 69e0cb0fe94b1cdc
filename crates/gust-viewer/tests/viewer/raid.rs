//! Following a raid notice.

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{ChannelId, ControlRecord, Part, Position, RaidNotice, Revocation, Signed};
use gust_viewer::{GapReason, Play, Playback, StartAt, ViewerEvent, ViewerState};
use gust_wire::{ControlMessage, LiveMessage, Node};

use crate::delivery::append_end;
use crate::harness::{BASE, Harness, create_key, create_parts, create_revocation, get_channel};
use crate::lossless::{create_broadcast, sign_sparse_keyframes};

/// Starts a live viewer whose relays also carry the returned channel.
pub fn start_with_target() -> (Harness, ChannelId) {
    let mut harness = Harness::start_live(|_| {});
    let key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
    for relay in &mut harness.relays {
        relay.parts.extend(create_stream(&key, BASE..=BASE + 30, 0));
        relay.keys.push(key.clone());
    }
    (harness, key.delegation.channel)
}

pub fn create_notice(sequence: u64, target: ChannelId) -> LiveMessage {
    sign_notice(1, sequence, target)
}

fn sign_notice(serial: u64, sequence: u64, target: ChannelId) -> LiveMessage {
    let signer = create_key(serial);
    LiveMessage::Raid(signer.sign_record(RaidNotice {
        channel: get_channel(),
        delegation_hash: signer.delegation.hash(),
        sequence,
        target,
    }))
}

/// Runs until the viewer reports the raid, follows it, and returns the time of the report.
fn follow_raid(harness: &mut Harness, target: ChannelId) -> u64 {
    let report_ms = (0..201).find_map(|_| {
        harness.run_for(10);
        harness.find_event(&ViewerEvent::Raid { target })
    });
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.events.clear();
    harness.viewer.watch(harness.now(), target, StartAt::Live);
    harness.run_for(3000);
    report_ms.expect("no raid was reported within 2 s")
}

#[test]
fn raid_is_followed_on_the_open_connections() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    let report_ms = follow_raid(&mut harness, target);
    crate::delivery::assert_uninterrupted(&harness);
    let plays = harness.list_plays();
    assert!(
        plays[0].0 - report_ms <= 60,
        "the switch took {} ms",
        plays[0].0 - report_ms
    );
    assert!(
        plays
            .iter()
            .all(|(_, play)| play.part.header.channel == target)
    );
    assert_eq!(harness.dialled.len(), 5);
}

#[test]
fn revocation_of_the_target_during_the_preparation_is_kept() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(300);
    let revocation = Signed::sign(
        Revocation {
            channel: target,
            floor: 2,
        },
        &derive_key("identity", 1),
    );
    harness.send_from(
        4,
        ControlMessage::Records(vec![ControlRecord::Revocation(revocation)]),
    );
    follow_raid(&mut harness, target);
    assert_eq!(harness.list_plays().len(), 0);
}

#[test]
fn replayed_notice_is_not_reported() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 2, target));
    harness.run_for(3000);
    assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
}

#[test]
fn notice_whose_key_is_revoked_during_the_preparation_is_not_reported() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(300);
    harness.send_from(4, ControlMessage::Records(vec![create_revocation(2)]));
    harness.run_for(3000);
    assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
}

#[test]
fn raid_is_reported_before_the_end_of_the_broadcast() {
    let (mut harness, target) = start_with_target();
    for relay in &mut harness.relays {
        relay.parts = append_end(create_parts(1, 0..=23, 0));
    }
    harness.run_for(500);
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(3000);
    let [raid_index, end_index] = [
        ViewerEvent::Raid { target },
        ViewerEvent::State(ViewerState::Ended),
    ]
    .map(|expected| {
        harness
            .events
            .iter()
            .position(|(_, event)| *event == expected)
            .unwrap()
    });
    assert!(raid_index < end_index);
}

#[test]
fn viewer_that_joins_during_a_raid_follows_it_only_if_the_show_ends() {
    for (last_second, is_followed) in [(23, true), (32, false)] {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
        let target = derive_key("identity", 1).public_key().into();
        let LiveMessage::Raid(notice) = create_notice(BASE + 19, target) else {
            unreachable!();
        };
        for relay in &mut harness.relays {
            relay.parts = append_end(create_parts(1, 0..=last_second, 0));
            relay.notices = vec![LiveMessage::PastRaid(notice.clone())];
        }
        harness.watch_for(2500);
        assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
        harness.run_for(15_000);
        let ended_at = harness.find_event(&ViewerEvent::State(ViewerState::Ended));
        let raided_at = harness.find_event(&ViewerEvent::Raid { target });
        assert_eq!(raided_at.is_some(), is_followed);
        assert!(ended_at.is_some() && raided_at <= ended_at);
    }
}

#[test]
fn notice_that_is_read_before_newer_headers_is_followed() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.elapsed_ms += 6000;
    harness.run_for(2500);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
}

#[test]
fn rewinding_player_is_told_of_a_raid() {
    let (_, target) = start_with_target();
    let mut harness = Harness::new(5, |config| config.playback = Playback::Reported);
    harness
        .viewer
        .watch(harness.now(), get_channel(), StartAt::Sequence(BASE));
    harness.run_for(3000);
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(2500);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
}

#[test]
fn late_raid_starts_the_target_at_the_notice_unless_it_was_ignored() {
    for is_followed in [true, false] {
        let (mut harness, target) = start_with_target();
        harness.viewer.set_paused(harness.now(), true);
        harness.send_from(0, create_notice(BASE + 23, target));
        harness.run_for(3000);
        harness.viewer.set_paused(harness.now(), false);
        harness.run_for(if is_followed { 0 } else { 3000 });
        follow_raid(&mut harness, target);
        let first = &harness.list_plays()[0].1.part.header;
        assert_eq!(
            (first.channel, first.position.sequence),
            (target, BASE + if is_followed { 23 } else { 29 })
        );
    }
}

#[test]
fn raid_to_the_same_target_is_reported_again_after_it_was_cancelled_or_ignored() {
    for floor in [1, 2] {
        let (mut harness, target) = start_with_target();
        harness.enable_archives();
        harness.send_from(0, create_notice(BASE + 23, target));
        harness.run_for(300);
        harness.publish_record(4, create_revocation(floor));
        harness.run_for(3000);
        harness.events.clear();
        harness.send_from(4, sign_notice(2, BASE + 26, target));
        harness.run_for(2100);
        assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
    }
}

#[test]
fn notice_that_waited_out_a_long_pause_is_followed_from_its_sequence() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.elapsed_ms += 13_000;
    for relay in &mut harness.relays {
        let parts = relay
            .parts
            .iter()
            .filter(|part| part.header.channel == target);
        (relay.archive, relay.memory_ms) = (Some(parts.cloned().collect()), 30_000);
    }
    harness.run_for(2100);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
    harness.events.clear();
    harness.viewer.watch(harness.now(), target, StartAt::Live);
    harness.run_for(3000);
    assert_eq!(
        harness.list_plays()[0].1.part.header.position.sequence,
        BASE + 23
    );
}

#[test]
fn late_raid_to_a_show_that_has_ended_plays_its_rest_and_ends() {
    let (mut harness, target) = start_with_target();
    let key = harness.relays[0].keys[2].clone();
    let mut parts = create_stream(&key, BASE..=BASE + 26, 0);
    let mut draft = gust_log::PartDraft {
        capture_time_ms: (BASE + 27) * 1000,
        ..Default::default()
    };
    (draft.flags.is_last, draft.flags.is_end) = (true, true);
    let mut writer = gust_log::LogWriter::from_head(&parts[parts.len() - 1].header);
    parts.push(writer.append_part(&key, draft).unwrap());
    for relay in &mut harness.relays {
        relay.parts.retain(|part| part.header.channel != target);
        relay.parts.extend(parts.clone());
        relay.archive = Some(parts.clone());
    }
    harness.viewer.set_paused(harness.now(), true);
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(16_000);
    harness.viewer.set_paused(harness.now(), false);
    follow_raid(&mut harness, target);
    harness.run_for(3000);
    let plays = harness.list_plays();
    let played = Vec::from_iter(plays.iter().map(|(_, play)| play.part.to_part()));
    assert!(played == parts[23 * 5..]);
    assert_eq!(harness.viewer.state(), ViewerState::Ended);
}

#[test]
fn notice_of_an_earlier_show_does_not_move_a_viewer_of_the_next() {
    let (_, target) = start_with_target();
    let mut harness = Harness::new(5, |_| {});
    harness.set_parts(&create_parts(1, 22..=40, 0));
    harness.watch_for(3000);
    harness.send_from(0, create_notice(BASE + 19, target));
    harness.run_for(3000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
}

#[test]
fn late_follower_is_told_of_the_raid_of_its_target() {
    let (mut harness, channel) = start_with_target();
    let key = harness.relays[0].keys[2].clone();
    let parts = create_stream(&key, BASE..=BASE + 60, 0);
    for relay in &mut harness.relays {
        relay.parts.retain(|part| part.header.channel != channel);
        relay.parts.extend(parts.clone());
        relay.archive = Some(parts[..200].to_vec());
    }
    harness.viewer.set_paused(harness.now(), true);
    harness.send_from(0, create_notice(BASE + 23, channel));
    harness.run_for(16_000);
    harness.viewer.set_paused(harness.now(), false);
    follow_raid(&mut harness, channel);
    let target = derive_key("identity", 2).public_key().into();
    let notice = key.sign_record(RaidNotice {
        channel,
        delegation_hash: key.delegation.hash(),
        sequence: BASE + 28,
        target,
    });
    harness.send_from(0, LiveMessage::Raid(notice));
    harness.run_for(3000);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
}

#[test]
fn past_raid_moves_only_a_viewer_that_was_watching_when_it_was_signed() {
    for clock_error_ms in [0, -40_000, 40_000] {
        for (second, is_followed) in [(19, false), (26, true)] {
            let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
            harness.clock_error_ms = clock_error_ms;
            harness.watch_for(3000);
            (0..5).for_each(|index| harness.kill_relay(index));
            harness.run_for(25_000);
            let target = derive_key("identity", 1).public_key().into();
            let LiveMessage::Raid(notice) = create_notice(BASE + second, target) else {
                unreachable!();
            };
            for relay in &mut harness.relays {
                (relay.is_frozen, relay.notices) =
                    (false, vec![LiveMessage::PastRaid(notice.clone())]);
            }
            harness.run_for(8000);
            assert_eq!(
                harness.find_event(&ViewerEvent::Raid { target }).is_some(),
                is_followed
            );
            harness.events.clear();
            harness.watch_for(5000);
            assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
        }
    }
}

#[test]
fn raid_that_is_followed_from_a_sequence_leads_to_the_next_raid() {
    let (mut harness, target) = start_with_target();
    harness.send_from(0, create_notice(BASE + 23, target));
    harness.run_for(20_000);
    let key = harness.relays[0].keys.last().unwrap();
    let notice = LiveMessage::PastRaid(key.sign_record(RaidNotice {
        channel: target,
        delegation_hash: key.delegation.hash(),
        sequence: BASE + 28,
        target: get_channel(),
    }));
    for relay in &mut harness.relays {
        relay.parts.retain(|part| part.header.channel == target);
        (relay.archive, relay.notices) = (Some(relay.parts.clone()), vec![notice.clone()]);
    }
    (harness.viewer).watch(harness.now(), target, StartAt::Sequence(BASE + 24));
    harness.run_for(5000);
    assert!(
        harness
            .find_event(&ViewerEvent::Raid {
                target: get_channel()
            })
            .is_some()
    );
}

#[test]
fn late_raid_starts_at_the_keyframe_before_its_notice() {
    let (mut harness, target) = start_with_target();
    let key = harness.relays[0].keys.last().unwrap();
    let parts = sign_sparse_keyframes(key, &create_stream(key, BASE..=BASE + 60, 0));
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(1000);
    harness.send_from(0, create_notice(BASE + 26, target));
    harness.run_for(15_000);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(500);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
    for relay in &mut harness.relays {
        (relay.archive, relay.parts) = (Some(parts.clone()), parts.clone());
    }
    harness.events.clear();
    harness.viewer.watch(harness.now(), target, StartAt::Live);
    harness.run_for(3000);
    assert_eq!(
        harness.list_plays()[0].1.part.header.position.sequence,
        BASE + 24
    );
    assert_eq!(harness.list_gaps(), []);
}

/// Stops a viewer from 23.5 s to 44 s, during a raid at 25 s and its return at 34 s. The first notice reaches it
/// at `notice_ms`. Returns the seconds that it then plays of each channel in turn.
fn follow_return_raid(playback: Playback, notice_ms: u64) -> Vec<(u64, u64)> {
    let mut harness = Harness::start_live(|config| config.playback = playback);
    let key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
    let target = key.delegation.channel;
    let return_notice = LiveMessage::PastRaid(key.sign_record(RaidNotice {
        channel: target,
        delegation_hash: key.delegation.hash(),
        sequence: BASE + 34,
        target: get_channel(),
    }));
    let parts = harness.relays[0].parts.clone();
    let target_parts = create_stream(&key, BASE..=BASE + 89, 0);
    (harness.elapsed_ms, harness.stops_at_raid) = (44_000, true);
    let sessions = [
        (&parts, Some(create_notice(BASE + 25, target))),
        (&target_parts, Some(return_notice)),
        (&parts, None),
    ];
    let play_session = |(parts, notice): (&Vec<Part>, Option<LiveMessage>)| {
        let channel = parts[0].header.channel;
        harness.events.clear();
        if harness.viewer.channel() != Some(channel) {
            harness.viewer.watch(harness.now(), channel, StartAt::Live);
        }
        for relay in &mut harness.relays {
            (relay.archive, relay.parts) = (Some(parts.clone()), parts.clone());
            relay.keys.push(key.clone());
        }
        let is_raid = |(_, event): &(u64, ViewerEvent)| matches!(event, ViewerEvent::Raid { .. });
        while harness.elapsed_ms < 60_000 && !harness.events.iter().any(is_raid) {
            let notice = notice.clone().filter(|_| harness.elapsed_ms >= notice_ms);
            harness.relays[0].notices = Vec::from_iter(notice);
            harness.run_for(10);
        }
        let plays = harness.list_plays();
        let get_second = |(_, play): &(u64, &Play)| play.part.header.position.sequence - BASE;
        assert!(!plays.is_empty() || !harness.list_gaps().is_empty());
        Some((get_second(plays.first()?), get_second(plays.last()?)))
    };
    sessions.into_iter().filter_map(play_session).collect()
}

#[test]
fn late_raid_leaves_its_channel_where_a_live_viewer_did() {
    let seconds = follow_return_raid(Playback::Lossless, 0);
    assert_eq!(seconds, [(23, 27), (25, 36), (34, 59)]);
    let seconds = follow_return_raid(Playback::Streamed, 0);
    assert_eq!(seconds, [(23, 27), (25, 36), (34, 59)]);
}

#[test]
fn late_return_raid_continues_after_the_last_played_part() {
    let seconds = follow_return_raid(Playback::Lossless, 48_000);
    assert!(seconds[0].1 >= 47, "{seconds:?}");
    assert_eq!(seconds[2], (seconds[0].1 + 1, 59));
}

#[test]
fn player_is_told_of_a_raid_in_a_suspend_that_its_monotonic_clock_missed() {
    let (_, target) = start_with_target();
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    harness.elapsed_ms += 30_000;
    harness.suspended_ms = 30_000;
    harness.send_from(0, create_notice(BASE + 43, target));
    harness.run_for(2500);
    assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
}

/// Follows a raid at 25.5 s and its return 3 s later, within one keyframe interval of the first channel.
/// Returns the last position that played before, and leaves the events since the return.
fn return_within_keyframe_interval(playback: Playback, is_late: bool) -> (Harness, Position) {
    let mut harness = Harness::new(5, |config| config.playback = playback);
    let parts = sign_sparse_keyframes(&create_key(1), &create_parts(1, 0..=89, 0));
    let key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
    let target = key.delegation.channel;
    let target_parts = create_stream(&key, BASE..=BASE + 89, 0);
    let return_notice = LiveMessage::Raid(key.sign_record(RaidNotice {
        channel: target,
        delegation_hash: key.delegation.hash(),
        sequence: BASE + 28,
        target: get_channel(),
    }));
    harness.set_parts(&parts);
    harness.watch_for(5000);
    harness.elapsed_ms += 15_000 * u64::from(is_late);
    let mut left_position = None;
    for (notice, parts, next_parts) in [
        (create_notice(BASE + 25, target), &parts, &target_parts),
        (return_notice, &target_parts, &parts),
    ] {
        let target = next_parts[0].header.channel;
        for relay in &mut harness.relays {
            (relay.archive, relay.parts) = (Some(parts.clone()), parts.clone());
            relay.keys.push(key.clone());
        }
        harness.run_for(if left_position.is_some() { 1000 } else { 0 });
        harness.send_from(0, notice);
        while harness.find_event(&ViewerEvent::Raid { target }).is_none() {
            assert!(harness.elapsed_ms < 60_000);
            harness.run_for(10);
        }
        left_position.get_or_insert(harness.get_next_position());
        harness.events.clear();
        harness.viewer.watch(harness.now(), target, StartAt::Live);
    }
    for relay in &mut harness.relays {
        (relay.archive, relay.parts) = (Some(parts.clone()), parts.clone());
    }
    harness.run_for(12_000);
    (harness, left_position.unwrap())
}

#[test]
fn return_within_a_keyframe_interval_is_a_gap_up_to_the_next_keyframe() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let (harness, left_position) = return_within_keyframe_interval(playback, false);
        let first = harness.list_plays()[0].1.part.header.position;
        assert_eq!(first, Position::new(BASE + 32, 0));
        let gaps = harness.list_gaps();
        assert_eq!(
            (gaps.len(), gaps[0].first, gaps[0].last.sequence),
            (1, left_position, BASE + 31)
        );
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}

#[test]
fn late_return_within_a_keyframe_interval_repeats_nothing() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let (harness, left_position) = return_within_keyframe_interval(playback, true);
        let first = &harness.list_plays()[0].1.part.header;
        assert!(first.position >= left_position && first.flags.is_keyframe);
        let gap_start = harness.list_gaps().first().map(|gap| gap.first);
        assert_eq!(gap_start.unwrap_or(first.position), left_position);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}

#[test]
fn raid_that_is_read_seconds_after_the_last_part_starts_the_target_at_the_notice() {
    for pause_ms in [3000, 4000, 5000] {
        let (mut harness, target) = start_with_target();
        let parts = append_end(create_parts(1, 0..=23, 0));
        for relay in &mut harness.relays {
            relay.parts.retain(|part| part.header.channel == target);
            relay.archive = Some(relay.parts.clone());
            relay.parts.extend(parts.clone());
        }
        harness.send_from(0, create_notice(BASE + 23, target));
        harness.elapsed_ms += pause_ms;
        while harness.find_event(&ViewerEvent::Raid { target }).is_none() {
            assert!(harness.elapsed_ms < 40_000);
            harness.run_for(10);
        }
        harness.events.clear();
        harness.viewer.watch(harness.now(), target, StartAt::Live);
        harness.run_for(3000);
        let first = harness.list_plays()[0].1.part.header.position;
        assert_eq!(first, Position::new(BASE + 23, 0));
    }
}

#[test]
fn target_that_ends_during_the_switch_ends_the_session() {
    for playback in [Playback::Lossless, Playback::Streamed, Playback::Paced] {
        let mut harness = Harness::start_live(|config| config.playback = playback);
        let key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
        let target = key.delegation.channel;
        let parts = create_broadcast(&key, 0..=23);
        for relay in &mut harness.relays {
            relay.parts.extend(parts.clone());
            relay.archive = Some(parts.clone());
            relay.keys.push(key.clone());
        }
        harness.send_from(0, create_notice(BASE + 23, target));
        follow_raid(&mut harness, target);
        harness.run_for(5000);
        assert_eq!(harness.viewer.state(), ViewerState::Ended);
        assert_eq!(harness.get_next_position(), Position::new(BASE + 24, 0));
    }
}

#[test]
fn gap_of_a_pipe_ends_at_a_late_raid_and_continues_if_that_is_ignored() {
    let (_, target) = start_with_target();
    let mut harness = Harness::start_live(|config| config.playback = Playback::Streamed);
    // The pipe skips to the live edge, and the notice arrives before a part from there.
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|mut message| {
            if let gust_wire::Message::Live(LiveMessage::Part(part)) = &message {
                message = LiveMessage::Header(part.header.clone()).into();
            }
            vec![(0, message)]
        }));
    }
    harness.elapsed_ms = 44_000;
    harness.run_for(300);
    harness.send_from(0, create_notice(BASE + 27, target));
    harness.run_for(100);
    for relay in &mut harness.relays {
        relay.filter = None;
    }
    harness.run_for(6000);
    let raid_ms = harness.find_event(&ViewerEvent::Raid { target }).unwrap();
    let gaps = harness.list_gaps();
    assert_eq!(gaps[0].last.sequence, BASE + 26);
    assert_eq!(
        harness.find_event(&ViewerEvent::Gap(gaps[0])),
        Some(raid_ms)
    );
    assert_eq!((gaps.len(), gaps[1].reason), (2, GapReason::Late));
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn replay_of_the_same_channel_is_told_of_a_raid_since_the_first_session() {
    for (second, is_reported) in [(19, false), (26, true)] {
        let target = derive_key("identity", 1).public_key().into();
        let mut harness = Harness::start_live(|_| {});
        harness.elapsed_ms = 40_000;
        let LiveMessage::Raid(notice) = create_notice(BASE + second, target) else {
            unreachable!();
        };
        for relay in &mut harness.relays {
            relay.archive = Some(relay.parts.clone());
            relay.notices = vec![LiveMessage::PastRaid(notice.clone())];
        }
        (harness.viewer).watch(harness.now(), get_channel(), StartAt::Sequence(BASE + 15));
        harness.run_for(5000);
        let report_ms = harness.find_event(&ViewerEvent::Raid { target });
        assert_eq!(report_ms.is_some(), is_reported);
    }
}

#[test]
fn unread_raid_follows_the_replay_of_its_channel() {
    let target = derive_key("identity", 1).public_key().into();
    let mut harness = Harness::start_live(|_| {});
    for relay in &mut harness.relays {
        relay.archive = Some(relay.parts.clone());
    }
    harness.run_for(2000);
    harness.send_from(0, create_notice(BASE + 25, target));
    harness.run_for(900);
    harness.elapsed_ms += 1200;
    // This queues the report. No relay repeats the notice.
    harness.viewer.handle_timeout(harness.now());
    (harness.viewer).watch(harness.now(), get_channel(), StartAt::Sequence(BASE + 15));
    harness.events.clear();
    harness.run_for(5000);
    let raid_ms = harness.find_event(&ViewerEvent::Raid { target }).unwrap();
    let plays = harness.list_plays();
    let (_, last) = plays
        .iter()
        .rfind(|(time_ms, _)| *time_ms <= raid_ms)
        .unwrap();
    assert!(last.part.header.position.sequence >= BASE + 25);
}

#[test]
fn pipe_that_ignores_raids_resumes_at_the_live_edge() {
    for (follows_raids, has_backlog) in [(true, true), (false, false)] {
        let target = derive_key("identity", 1).public_key().into();
        let mut harness = Harness::start_live(|config| {
            (config.playback, config.follows_raids) = (Playback::Streamed, follows_raids)
        });
        for relay in &mut harness.relays {
            relay.archive = Some(relay.parts.clone());
        }
        harness.send_from(0, create_notice(BASE + 35, target));
        harness.elapsed_ms = 54_000;
        harness.run_for(6000);
        assert!(harness.find_event(&ViewerEvent::Raid { target }).is_some());
        let mut plays = harness.list_plays().into_iter();
        assert_eq!(
            plays.any(|(_, play)| play.part.header.position.sequence == BASE + 30),
            has_backlog
        );
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}
