//! An output that lacks saved or possibly saved video never exits 0, and a complete one does.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use gust_net::client::Watcher;
use gust_publisher::Credentials;
use gust_testnet::{Client, Spool, Streamer, Task};
use gust_viewer::{GapReason, Playback, StallReason, StartAt, ViewerEvent};
use gust_wire::{ArchiveMessage, Message};

use crate::fixture::{Channel, RELAY_COUNT, SECOND, assert_parts, list_losses};
use crate::unseen_video::{list_gaps, partition_minority, wait_for_first_part};

/// Starts a viewer that gets a signal after `seconds`, and returns whether its output is confirmed.
fn start_stopped_viewer(
    channel: &mut Channel,
    playback: Playback,
    start: StartAt,
    seconds: u32,
) -> Client<Task<bool>> {
    let (mut config, id) = (channel.configure_viewer(), channel.id);
    config.playback = playback;
    channel.spawn_task(async move {
        let mut watcher = Watcher::new(config).unwrap();
        watcher.watch(id, start);
        let mut timer = pin!(gust_transport::sleep(seconds * SECOND));
        while let Either::Right(_) = select(timer.as_mut(), pin!(watcher.next_event())).await {}
        watcher.stop_output().await
    })
}

/// Publishes a show that no relay then sends, and a second one. Returns the first one's start, and the second.
fn publish_after_unreachable_show(channel: &mut Channel) -> (StartAt, Client<Streamer>) {
    let start = StartAt::Sequence(channel.get_sequence());
    let first = channel.start_show();
    channel.finish_show(first, 5);
    let last_sequence = channel.get_sequence();
    for index in 0..RELAY_COUNT {
        channel.set_message_filter(index, move |_, message| match message {
            Message::Archive(ArchiveMessage::Data { part, .. })
                if part.header.position.sequence <= last_sequence =>
            {
                None
            }
            _ => Some(Duration::ZERO),
        });
    }
    channel.run_for_seconds(30);
    let second = channel.restart_show(first);
    wait_for_first_part(channel, second);
    channel.finish_show(second, 5);
    (start, second)
}

#[test]
fn rewind_that_gives_up_saved_video_exits_4() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut channel = Channel::start(0);
        let (start, second) = publish_after_unreachable_show(&mut channel);
        let viewer = channel.start_viewer_with(start, |config| {
            config.playback = playback;
            config.gap_timeout = 5 * SECOND;
        });
        let outcome = channel.wait_for_exit(viewer, 150 * SECOND, 4);
        assert_eq!(list_losses(&outcome), ["unavailable"]);
        assert_parts(&outcome, &channel.list_parts(&[second]));
    }
}

#[test]
fn rewind_that_is_stopped_while_it_waits_for_saved_video_is_unconfirmed() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut channel = Channel::start(0);
        let (start, _) = publish_after_unreachable_show(&mut channel);
        let viewer = start_stopped_viewer(&mut channel, playback, start, 60);
        assert!(!channel.wait_for_task(viewer), "{playback:?}");
    }
}

#[test]
fn stopped_output_is_confirmed_after_a_wait_and_a_restart_but_not_after_a_takeover() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        for is_takeover in [false, true] {
            let mut channel = Channel::start(0);
            let viewer = start_stopped_viewer(&mut channel, playback, StartAt::Live, 55);
            channel.run_for_seconds(15);
            let first = channel.start_show();
            channel.run_for_seconds(6);
            channel.kill_publisher(first);
            channel.run_for_seconds(8);
            match is_takeover {
                true => channel.start_show(),
                false => channel.restart_show(first),
            };
            assert_eq!(channel.wait_for_task(viewer), !is_takeover, "{playback:?}");
        }
    }
}

#[test]
fn stopped_file_is_unconfirmed_if_its_application_has_not_read_three_seconds_of_parts() {
    for (is_rewind, unread_seconds) in [(false, 1), (false, 8), (true, 8)] {
        let mut channel = Channel::start(0);
        let first_sequence = channel.get_sequence();
        let publisher = channel.start_show();
        channel.run_for_seconds(10);
        let mut start = StartAt::Live;
        if is_rewind {
            channel.finish_show(publisher, 0);
            start = StartAt::Sequence(first_sequence);
        }
        let (mut config, id) = (channel.configure_viewer(), channel.id);
        config.playback = Playback::Lossless;
        let is_confirmed = channel.run_task(async move {
            let mut watcher = Watcher::new(config).unwrap();
            watcher.watch(id, start);
            // Like a slow write, a pause holds the parts back. One resumption releases all, and one of them is read.
            for _ in 0..2 {
                watcher.set_paused(false);
                while !matches!(watcher.next_event().await, ViewerEvent::Play(_)) {}
                watcher.set_paused(true);
                let mut timer = pin!(gust_transport::sleep(unread_seconds * SECOND / 2));
                while let Either::Right(_) =
                    select(timer.as_mut(), pin!(watcher.next_event())).await
                {}
            }
            watcher.set_paused(false);
            while !matches!(watcher.next_event().await, ViewerEvent::Play(_)) {}
            watcher.stop_output().await
        });
        assert_eq!(
            is_confirmed,
            unread_seconds < 3,
            "{is_rewind} {unread_seconds}"
        );
    }
}

#[test]
fn file_exits_4_after_a_short_wait_in_a_minority() {
    let mut channel = Channel::start(0);
    let zone = partition_minority(&mut channel);
    let publisher = channel.start_show();
    channel.set_zone(publisher, zone);
    channel.pause_process(publisher);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    channel.set_zone(viewer, zone);
    let started_at = channel.now().instant;
    channel.run_for_seconds(4);
    channel.resume_process(publisher);
    wait_for_first_part(&mut channel, publisher);
    assert!(channel.now().instant - started_at < 10 * SECOND);
    channel.run_for_seconds(10);
    channel.update_client(publisher, Streamer::finish_input);
    channel.wait_for_exit(viewer, 30 * SECOND, 4);
}

#[test]
fn file_exits_0_after_a_short_wait_although_most_relays_fail_later() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    channel.run_for_seconds(6);
    let publisher = channel.start_show();
    channel.run_for_seconds(3);
    for index in channel.list_ranks()[8..].to_vec() {
        channel.cut_power(index);
    }
    channel.run_for_seconds(20);
    channel.update_client(publisher, Streamer::finish_input);
    channel.assert_complete(viewer, 10 * SECOND, &[publisher]);
}

#[test]
fn pinned_rewind_exits_4_at_the_end_of_the_newest_show_that_its_relay_knows() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let publisher = channel.start_show();
    channel.finish_show(publisher, 5);
    channel.run_for_seconds(10);
    let viewer = channel.start_viewer_with(start, |config| {
        config.bootstrap.truncate(1);
        config.is_pinned = true;
    });
    let outcome = channel.wait_for_exit(viewer, 10 * SECOND, 4);
    assert_parts(&outcome, &channel.list_parts(&[publisher]));
}

#[test]
fn pipe_does_not_call_a_show_revoked_that_it_missed_after_a_revocation() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
    let credentials = Credentials::Session(channel.export_key());
    let revoked = channel.start_show_with(credentials, Spool::default());
    channel.run_for_seconds(6);
    channel.revoke_key(revoked);
    let zone = partition_minority(&mut channel);
    channel.set_zone(viewer, zone);
    channel.run_for_seconds(3);
    let missed = channel.start_show();
    wait_for_first_part(&mut channel, missed);
    channel.finish_show(missed, 8);
    let last = channel.restart_show(missed);
    channel.run_for_seconds(15);
    channel.heal_partitions();
    channel.finish_show(last, 20);
    let outcome = channel.wait_for_exit(viewer, 10 * SECOND, 0);
    let position = channel.list_parts(&[missed])[0].header.position;
    let gaps = list_gaps(&outcome);
    let gap = gaps
        .iter()
        .find(|gap| (gap.first..=gap.last).contains(&position));
    assert_eq!(gap.map(|gap| gap.reason), Some(GapReason::Late), "{gaps:?}");
    assert_eq!(gaps[0].reason, GapReason::Revoked);
}

#[test]
fn rewind_names_a_revoked_show_that_nothing_follows() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let first = channel.start_show();
    channel.finish_show(first, 5);
    let credentials = Credentials::Session(channel.export_key());
    let revoked = channel.start_show_with(credentials, Spool::default());
    channel.finish_show(revoked, 15);
    channel.revoke_key(revoked);
    let viewer = channel.start_viewer(Playback::Lossless, start);
    let outcome = channel.wait_for_exit(viewer, 10 * SECOND, 0);
    assert_parts(&outcome, &channel.list_parts(&[first]));
    assert_eq!(list_losses(&outcome), ["revoked"]);
}

#[test]
fn file_that_is_stopped_while_it_is_cut_off_from_a_show_is_unconfirmed() {
    for has_played in [true, false] {
        for has_relays in [false, true] {
            let mut channel = Channel::start(0);
            let viewer = start_stopped_viewer(&mut channel, Playback::Lossless, StartAt::Live, 35);
            let publisher = has_played.then(|| channel.start_show());
            channel.run_for_seconds(8);
            let zone = match has_relays {
                true => partition_minority(&mut channel),
                false => channel.partition_hosts(0..0),
            };
            channel.set_zone(viewer, zone);
            publisher.unwrap_or_else(|| channel.start_show());
            assert!(!channel.wait_for_task(viewer), "{has_played} {has_relays}");
        }
    }
}

#[test]
fn rewind_that_is_stopped_before_any_relay_answers_is_unconfirmed() {
    let mut channel = Channel::start(0);
    let publisher = channel.start_show();
    channel.finish_show(publisher, 5);
    let zone = channel.partition_hosts(0..0);
    let start = StartAt::Behind(60 * SECOND);
    let viewer = start_stopped_viewer(&mut channel, Playback::Lossless, start, 2);
    channel.set_zone(viewer, zone);
    assert!(!channel.wait_for_task(viewer));
}

#[test]
fn file_that_is_stopped_while_it_waits_for_a_show_is_confirmed() {
    for has_earlier_show in [false, true] {
        let mut channel = Channel::start(0);
        if has_earlier_show {
            let publisher = channel.start_show();
            channel.finish_show(publisher, 5);
            channel.run_for_seconds(10);
        }
        let viewer = start_stopped_viewer(&mut channel, Playback::Lossless, StartAt::Live, 30);
        assert!(channel.wait_for_task(viewer), "{has_earlier_show}");
    }
}

#[test]
fn rewind_of_an_exported_key_exits_4_if_one_relay_of_three_runs() {
    // The relay supplies a recent show from its memory, and an older one from its archive.
    for age_seconds in [0, 60] {
        let mut channel = Channel::start_with_relays(0, 3);
        let credentials = Credentials::Session(channel.export_key());
        let publisher = channel.start_show_with(credentials, Spool::default());
        channel.finish_show(publisher, 8);
        let start = StartAt::Sequence(channel.list_parts(&[publisher])[0].header.position.sequence);
        channel.run_for_seconds(age_seconds);
        channel.cut_power(0);
        channel.cut_power(1);
        let viewer = channel.start_viewer_with(start, |config| {
            config.playback = Playback::Lossless;
            config.gap_timeout = 15 * SECOND;
        });
        let outcome = channel.wait_for_exit(viewer, 90 * SECOND, 4);
        assert_eq!(outcome.list_parts(), []);
        assert_eq!(list_losses(&outcome), ["unknown"]);
        let mut events = outcome.events.iter();
        assert!(
            events.any(|(_, event)| matches!(event, ViewerEvent::Stall(StallReason::Unconfirmed)))
        );
    }
}
