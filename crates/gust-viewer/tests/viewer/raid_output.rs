//! An output that follows a raid has or names all video, and keeps its exit code.

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{ChannelId, Position, RaidNotice};
use gust_viewer::{GapReason, Playback, StartAt, ViewerEvent, ViewerWarning};
use gust_wire::{LiveMessage, Message, Node};

use crate::harness::{BASE, Harness, create_key, create_parts, get_channel};
use crate::lossless::create_broadcast;
use crate::raid::{create_notice, start_with_target};

/// Starts a live pipe whose relays also carry the returned channel.
fn start_pipe_with_target() -> (Harness, ChannelId) {
    let (with_target, target) = start_with_target();
    let mut harness = Harness::start_live(|config| config.playback = Playback::Streamed);
    (harness.relays, harness.stops_at_raid) = (with_target.relays, true);
    (harness, target)
}

fn wait_for_raid(harness: &mut Harness, target: ChannelId) {
    while harness.find_event(&ViewerEvent::Raid { target }).is_none() {
        assert!(harness.elapsed_ms < 60_000, "{}", harness.describe_events());
        harness.run_for(10);
    }
}

#[test]
fn pipe_that_is_behind_a_prompt_notice_names_the_video_before_it() {
    for is_paused in [false, true] {
        let (mut harness, target) = start_pipe_with_target();
        for relay in &mut harness.relays {
            relay.filter = Some(Box::new(|message| match message {
                Message::Live(LiveMessage::Part(part)) => {
                    vec![(0, LiveMessage::Header(part.header).into())]
                }
                message => vec![(0, message)],
            }));
        }
        harness.run_for(2700);
        harness.viewer.set_paused(harness.now(), is_paused);
        harness.send_from(0, create_notice(BASE + 26, target));
        wait_for_raid(&mut harness, target);
        let gaps = harness.list_gaps();
        assert_eq!(gaps.len(), 1, "is_paused: {is_paused}");
        assert_eq!(
            (gaps[0].first, gaps[0].last.sequence, gaps[0].reason),
            (harness.get_next_position(), BASE + 25, GapReason::Late)
        );
    }
}

#[test]
fn pipe_that_is_paused_at_the_switch_gets_the_target_from_there() {
    for has_second_raid in [false, true] {
        let (mut harness, target) = start_pipe_with_target();
        harness.send_from(0, create_notice(BASE + 23, target));
        harness.run_for(700);
        harness.viewer.set_paused(harness.now(), true);
        wait_for_raid(&mut harness, target);
        let switch_sequence = BASE + harness.elapsed_ms / 1000;
        let key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
        harness.set_parts(&create_stream(&key, BASE..=BASE + 60, 0));
        harness.events.clear();
        harness.viewer.watch(harness.now(), target, StartAt::Live);
        harness.run_for(36_500 - harness.elapsed_ms);
        if has_second_raid {
            let notice = key.sign_record(RaidNotice {
                channel: target,
                delegation_hash: key.delegation.hash(),
                sequence: BASE + 36,
                target: get_channel(),
            });
            harness.send_from(0, LiveMessage::Raid(notice));
        }
        harness.run_for(3000);
        harness.viewer.set_paused(harness.now(), false);
        harness.run_for(1000);
        let plays = harness.list_plays();
        let first = plays.first().map(|(_, play)| play.part.header.position);
        assert!(first.is_some_and(|first| first.sequence <= switch_sequence));
        assert!(harness.get_next_position() >= Position::new(BASE + 37, 0));
        assert_eq!(harness.list_gaps(), []);
        let target = get_channel();
        let raid_ms = harness.find_event(&ViewerEvent::Raid { target });
        assert_eq!(raid_ms.is_some(), has_second_raid);
    }
}

#[test]
fn unconfirmed_end_is_reported_to_an_application_that_follows_a_raid_while_it_writes() {
    let target = derive_key("identity", 1).public_key().into();
    let mut harness = Harness::new(5, |config| config.playback = Playback::Streamed);
    // The second broadcast does not link to the first, which gives an `unknown` gap.
    let parts = [
        create_parts(1, 0..=23, 0),
        create_broadcast(&create_key(2), 27..=31),
    ];
    harness.set_parts(&parts.concat());
    harness.watch_for(11_000);
    assert_eq!(harness.list_gaps()[0].reason, GapReason::Unknown);
    harness.send_from(0, create_notice(BASE + 30, target));
    harness.run_for(200);
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(500);
    // The release of the end marker queues its play, the warning and the raid at once.
    harness.viewer.set_paused(harness.now(), false);
    harness.viewer.handle_timeout(harness.now());
    harness.viewer.set_paused(harness.now(), true);
    harness.stops_at_raid = true;
    wait_for_raid(&mut harness, target);
    harness.stops_at_raid = false;
    harness.viewer.watch(harness.now(), target, StartAt::Live);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(100);
    let warning = ViewerEvent::Warning(ViewerWarning::Unconfirmed);
    assert!(harness.find_event(&warning).is_some());
}

#[test]
fn repeated_notice_does_not_move_a_viewer_that_joined_after_it() {
    for start in [StartAt::Live, StartAt::Sequence(BASE + 15)] {
        let target = derive_key("identity", 1).public_key().into();
        let mut harness = Harness::new(5, |_| {});
        let LiveMessage::Raid(notice) = create_notice(BASE + 17, target) else {
            unreachable!();
        };
        for relay in &mut harness.relays {
            relay.archive = Some(relay.parts.clone());
            relay.notices = vec![LiveMessage::PastRaid(notice.clone())];
        }
        harness.viewer.watch(harness.now(), get_channel(), start);
        harness.run_for(1000);
        harness.send_from(0, LiveMessage::Raid(notice));
        harness.run_for(5000);
        assert_eq!(harness.find_event(&ViewerEvent::Raid { target }), None);
    }
}
