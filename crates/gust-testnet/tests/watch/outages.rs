//! Files and pipes after an outage of the publisher or of the viewer.

use std::time::Duration;

use gust_publisher::PublisherEvent;
use gust_viewer::{Playback, StartAt, ViewerEvent};
use gust_wire::{LiveMessage, Message};

use crate::fixture::{
    Channel, SECOND, assert_parts, describe_events, list_losses, list_play_times,
};

#[test]
fn file_waits_for_a_slow_upload_after_an_outage_of_the_publisher() {
    for has_ended in [false, true] {
        let mut channel = Channel::start(0);
        let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
        let publisher = channel.start_show();
        channel.run_for_seconds(5);
        channel.withhold_video(publisher, 15);
        if has_ended {
            channel.update_client(publisher, gust_testnet::Streamer::finish_input);
        }
        channel.run_for_seconds(30);
        channel.remove_message_filter(publisher);
        channel.finish_show(publisher, 20);
        channel.assert_complete(viewer, 10 * SECOND, &[publisher]);
    }
}

#[test]
fn waiting_viewer_gets_a_show_that_fell_within_an_outage_of_its_publisher() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut channel = Channel::start(0);
        let viewer = channel.start_viewer(playback, StartAt::Live);
        channel.run_for_seconds(3);
        let publisher = channel.start_show();
        let mut has_begun = false;
        channel.set_message_filter(publisher, move |_, message| {
            has_begun |= matches!(
                message,
                Message::Live(LiveMessage::Part(_) | LiveMessage::Header(_))
            );
            (!has_begun).then_some(Duration::ZERO)
        });
        channel.run_for_seconds(8);
        channel.update_client(publisher, gust_testnet::Streamer::finish_input);
        channel.run_for_seconds(8);
        channel.remove_message_filter(publisher);
        channel.finish_show(publisher, 0);
        channel.assert_complete(viewer, 25 * SECOND, &[publisher]);
    }
}

#[test]
fn file_gets_the_spool_of_a_revoked_key_that_the_next_run_uploads_slowly() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let first = channel.start_show();
    channel.run_for_seconds(5);
    channel.partition_hosts([first]);
    channel.run_for_seconds(10);
    channel.kill_publisher(first);
    channel.revoke_key(first);
    let second = channel.restart_show(first);
    channel.delay_uploads(second, Some(SECOND));
    channel.finish_show(second, 30);
    channel.assert_complete(viewer, 10 * SECOND, &[first, second]);
}

#[test]
fn waiting_viewer_gets_a_show_whose_key_is_revoked_within_its_outage() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut channel = Channel::start(0);
        let viewer = channel.start_viewer(playback, StartAt::Live);
        channel.run_for_seconds(3);
        channel.suspend_viewer(viewer);
        let publisher = channel.start_show();
        channel.finish_show(publisher, 10);
        channel.revoke_key(publisher);
        channel.run_for_seconds(10);
        channel.resume_process(viewer);
        channel.assert_complete(viewer, 10 * SECOND, &[publisher]);
    }
}

#[test]
fn pipe_gets_its_backlog_before_a_raid_that_follows_a_revocation() {
    for return_seconds in [0, 2, 15] {
        let mut channel = Channel::start(0);
        let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
        let publisher = channel.start_show();
        channel.run_for_seconds(6);
        channel.suspend_viewer(viewer);
        channel.run_for_seconds(6);
        channel.revoke_key(publisher);
        channel.run_for_seconds(10);
        let sequence = channel.send_raid(publisher);
        channel.finish_show(publisher, 0);
        channel.run_for_seconds(return_seconds);
        channel.resume_process(viewer);
        let outcome = channel.wait_for_task(viewer);
        let (played, signed) = (outcome.list_parts(), channel.list_parts(&[publisher]));
        assert!(
            signed.starts_with(&played)
                && played.last().unwrap().header.position.sequence >= sequence,
            "{}",
            describe_events(&outcome)
        );
        assert!(
            (outcome.events.iter()).any(|(_, event)| matches!(event, ViewerEvent::Raid { .. }))
        );
    }
}

#[test]
fn file_is_live_at_once_after_a_restart_or_takeover_and_only_the_takeover_is_unconfirmed() {
    for (is_takeover, exit_code) in [(false, 0), (true, 4)] {
        let mut channel = Channel::start(0);
        let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
        let first = channel.start_show();
        channel.run_for_seconds(6);
        channel.kill_publisher(first);
        channel.run_for_seconds(8);
        let second = if is_takeover {
            channel.start_show()
        } else {
            channel.restart_show(first)
        };
        channel.finish_show(second, 10);
        let outcome = channel.wait_for_exit(viewer, 5 * SECOND, exit_code);
        let parts = channel.list_parts(&[first, second]);
        assert_parts(&outcome, &parts);
        let signed = [first, second]
            .map(|publisher| channel.get_client(publisher).get_events())
            .concat();
        let signed = signed
            .iter()
            .filter(|(_, event)| matches!(event, PublisherEvent::Published(_)));
        for (played_ms, (signed_at, _)) in list_play_times(&outcome).into_iter().zip(signed) {
            assert!(
                played_ms < signed_at.unix_ms + 500,
                "{}",
                describe_events(&outcome)
            );
        }
    }
}

#[test]
fn file_names_an_abandoned_backlog_as_soon_as_the_restart_has_signed_that() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let first = channel.start_show();
    channel.run_for_seconds(5);
    let withheld = channel.withhold_video(first, 8);
    channel.run_for_seconds(5);
    channel.kill_publisher(first);
    let mut spool = channel.get_client(first).get_spool().clone();
    spool.erase_segments(withheld);
    let second = channel.start_show_with(
        gust_publisher::Credentials::Identity(channel.identity.clone()),
        spool,
    );
    channel.run_for_seconds(12);
    channel.update_client(second, gust_testnet::Streamer::finish_input);
    let outcome = channel.wait_for_exit(viewer, 5 * SECOND, 0);
    assert_eq!(list_losses(&outcome), ["abandoned"]);
}

#[test]
fn rewind_plays_a_standby_that_directly_follows_the_late_upload_of_its_primary() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let primary = channel.start_show();
    channel.run_for_seconds(5);
    channel.partition_hosts([primary]);
    channel.run_for_seconds(40);
    let standby = channel.start_show();
    channel.wait_until(60 * SECOND, |network| {
        !network.get_client(standby).list_parts().is_empty()
    });
    channel.run_for_seconds(5);
    channel.heal_partitions();
    channel.run_for_seconds(30);
    channel.kill_publisher(primary);
    channel.finish_show(standby, 1);
    let viewer = channel.start_viewer(Playback::Lossless, start);
    let outcome = channel.wait_for_exit(viewer, 5 * SECOND, 0);
    let mut expected = channel.list_parts(&[primary]);
    let successor = channel.list_parts(&[standby]);
    expected.retain(|part| part.header.position < successor[0].header.position);
    assert_parts(&outcome, &[expected, successor].concat());
    assert_eq!(list_losses(&outcome), [""; 0]);
}
