//! `gust watch --from`.

use gust_publisher::{Credentials, SignedSegment};
use gust_testnet::Spool;
use gust_viewer::fetch::FetchConfig;
use gust_viewer::{Playback, StartAt, Viewer, ViewerEvent, ViewerState};

use crate::fixture::{Channel, RELAY_COUNT, SECOND, assert_parts, list_losses, list_play_times};
use crate::unseen_video::wait_for_first_part;

const TEN_MINUTES_AGO: StartAt = StartAt::Behind(std::time::Duration::from_secs(600));

#[test]
fn rewind_plays_every_show_at_once_with_a_fifth_of_the_relays_silent() {
    for seed in 0..8 {
        let mut channel = Channel::start(seed);
        let credentials = match seed % 2 {
            0 => Credentials::Identity(channel.identity.clone()),
            _ => Credentials::Session(channel.export_key()),
        };
        let first = channel.start_show_with(credentials.clone(), Spool::default());
        channel.finish_show(first, 5);
        channel.run_for_seconds(20);
        let second = channel.start_show_with(credentials, Spool::default());
        channel.finish_show(second, 5);
        let mut silent = channel.list_ranks()[..3].to_vec();
        silent.extend((0..10).find(|index| !silent.contains(index)));
        silent
            .iter()
            .for_each(|&index| channel.pause_process(index));
        let started_ms = channel.now().unix_ms;
        let start = StartAt::Sequence(channel.list_parts(&[first])[0].header.position.sequence);
        let viewer = channel.start_viewer(Playback::Lossless, start);
        let outcome = channel.assert_complete(viewer, 6 * SECOND, &[first, second]);
        let delay_ms = list_play_times(&outcome)[0] - started_ms;
        assert!(
            delay_ms < 2000,
            "seed {seed}: the first part took {delay_ms} ms"
        );
    }
}

#[test]
fn rewind_passes_a_publishers_restart_while_three_homes_are_silent() {
    let mut channel = Channel::start(0);
    let first = channel.start_show();
    channel.run_for_seconds(6);
    channel.kill_publisher(first);
    channel.run_for_seconds(12);
    let second = channel.restart_show(first);
    channel.finish_show(second, 8);
    for index in channel.list_ranks()[..3].to_vec() {
        channel.cut_power(index);
    }
    let viewer = channel.start_viewer(Playback::Lossless, TEN_MINUTES_AGO);
    channel.assert_complete(viewer, 10 * SECOND, &[first, second]);
}

#[test]
fn rewind_from_before_the_first_show_waits_for_slow_saves() {
    for seconds in [3, 8] {
        let mut channel = Channel::start(0);
        let start = StartAt::Sequence(channel.get_sequence() - 4);
        for index in 0..RELAY_COUNT {
            channel.update_relay(index, |host, _| host.disk_latency = seconds * SECOND);
        }
        let viewer = channel.start_viewer(Playback::Lossless, start);
        channel.run_for_seconds(2);
        let publisher = channel.start_show();
        channel.set_message_filter(viewer, |_, message| {
            use gust_wire::{LiveMessage, Message};
            let is_request = matches!(message, Message::Live(LiveMessage::GetParts { .. }));
            (!is_request).then_some(std::time::Duration::ZERO)
        });
        channel.run_for_seconds(12);
        // A registrar answers only after its write.
        let expected = (seconds > 3).then_some(gust_publisher::PublishError::NotRegistered);
        assert_eq!(channel.wait_until_stopped(publisher).err(), expected);
        channel.assert_complete(viewer, 30 * SECOND, &[publisher]);
    }
}

#[test]
fn rewind_without_a_read_quorum_delivers_what_it_has_and_exits_4() {
    let mut channel = Channel::start(0);
    let first = channel.start_show();
    channel.finish_show(first, 5);
    let mut minority = channel.list_ranks()[..2].to_vec();
    minority.extend(
        (0..5)
            .filter(|index| !minority.contains(index))
            .collect::<Vec<_>>(),
    );
    let zone = channel.partition_hosts(minority);
    let second = channel.restart_show(first);
    channel.finish_show(second, 5);
    let viewer = channel.start_viewer(Playback::Lossless, TEN_MINUTES_AGO);
    channel.set_zone(viewer, zone);
    let outcome = channel.wait_for_exit(viewer, 120 * SECOND, 4);
    assert_parts(&outcome, &channel.list_parts(&[first]));
}

#[test]
fn rewind_names_the_rest_of_a_broadcast_that_nobody_closed_as_unknown() {
    let mut channel = Channel::start(0);
    let primary = channel.start_show();
    channel.run_for_seconds(6);
    channel.kill_publisher(primary);
    channel.run_for_seconds(12);
    let standby = channel.start_show();
    channel.finish_show(standby, 70);
    let viewer = channel.start_viewer(Playback::Lossless, TEN_MINUTES_AGO);
    let outcome = channel.wait_for_exit(viewer, 5 * SECOND, 4);
    assert_eq!(list_losses(&outcome), ["unknown"]);
    assert!(
        outcome
            .list_parts()
            .ends_with(&channel.list_parts(&[standby]))
    );
}

#[test]
fn rewind_plays_nothing_of_a_branch_that_outlasts_the_vouched_one() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let winner = channel.start_show();
    let zone = channel.partition_hosts((0..RELAY_COUNT).filter(|index| index % 2 == 1));
    channel.run_for_seconds(8);
    let loser = channel.start_show_with(
        Credentials::Identity(channel.identity.clone()),
        Spool::default(),
    );
    channel.set_zone(loser, zone);
    for (publisher, seconds) in [(winner, 20), (loser, 8)] {
        channel.run_for_seconds(seconds);
        // Neither side has most of the registrars.
        assert_eq!(
            channel.wait_until_stopped(publisher),
            Err(gust_publisher::PublishError::NotRegistered)
        );
    }
    channel.heal_partitions();
    channel.run_for_seconds(20);
    channel.revoke_key(loser);
    let journal = channel.get_client(winner).get_spool().load_state().journal;
    let key = gust_log::SessionKey::derive_explicit_voucher(&channel.identity);
    let statements = SignedSegment::sign_statements(&key, journal.segments());
    let sequences = statements.last().unwrap().sequences();
    let config =
        gust_viewer::fetch::FetchConfig::new(&channel.configure_viewer(), channel.id, sequences);
    channel.run_task(async move {
        let driver = gust_net::client::exchange_statements(config, statements, |_| false).await;
        assert!(driver.unwrap().node().is_saved());
    });
    channel.run_for_seconds(10);
    let viewer = channel.start_viewer(Playback::Lossless, start);
    let outcome = channel.wait_for_task(viewer);
    assert_parts(&outcome, &channel.list_parts(&[winner]));
    assert_eq!(list_losses(&outcome), [""; 0]);
    assert_eq!(outcome.exit_code, Some(0));
}

#[test]
fn rewind_plays_the_primary_again_after_a_vouched_standby() {
    for is_cut_short in [false, true] {
        let mut channel = Channel::start(0);
        let start = StartAt::Sequence(channel.get_sequence());
        let credentials = Credentials::Session(channel.export_key());
        channel.run_for_seconds(2);
        let zone = channel.partition_hosts((0..RELAY_COUNT).filter(|index| index % 2 == 1));
        let primary = channel.start_show();
        wait_for_first_part(&mut channel, primary);
        channel.run_for_seconds(5);
        let standby = channel.start_show_with(credentials, Spool::default());
        channel.set_zone(standby, zone);
        wait_for_first_part(&mut channel, standby);
        channel.run_for_seconds(6);
        channel.revoke_key(standby);
        channel.heal_partitions();
        channel.run_for_seconds(20);
        channel.finish_show(primary, 5);
        let journal = channel.get_client(standby).get_spool().load_state().journal;
        let mut segments = journal.segments().to_vec();
        assert!(!segments.last().unwrap().has_last_part);
        segments.retain(|segment| is_cut_short || segment.has_last_part);
        let key = gust_log::SessionKey::derive_explicit_voucher(&channel.identity);
        let statements = SignedSegment::sign_statements(&key, &segments);
        let sequences = statements.last().unwrap().sequences();
        let vouched = segments[0].last.position.sequence..=*sequences.end();
        let config = FetchConfig::new(&channel.configure_viewer(), channel.id, sequences);
        channel.run_task(async move {
            let driver = gust_net::client::exchange_statements(config, statements, |_| false).await;
            assert!(driver.unwrap().node().is_saved());
        });
        channel.run_for_seconds(10);
        let viewer = channel.start_viewer(Playback::Lossless, start);
        let outcome = channel.wait_for_exit(viewer, 10 * SECOND, 0);
        let mut expected = channel.list_parts(&[primary]);
        expected.retain(|part| !vouched.contains(&part.header.position.sequence));
        let standby_parts = channel.list_parts(&[standby]).into_iter();
        expected
            .extend(standby_parts.filter(|part| vouched.contains(&part.header.position.sequence)));
        expected.sort_by_key(|part| part.header.position);
        assert_parts(&outcome, &expected);
        assert_eq!(
            list_losses(&outcome),
            ["broken_link"][..usize::from(is_cut_short)]
        );
    }
}

#[test]
fn rewind_names_the_show_of_a_revoked_exported_key() {
    let mut channel = Channel::start(0);
    let credentials = Credentials::Session(channel.export_key());
    let revoked = channel.start_show_with(credentials, Spool::default());
    channel.finish_show(revoked, 30);
    channel.revoke_key(revoked);
    let publisher = channel.start_show();
    channel.finish_show(publisher, 5);
    let viewer = channel.start_viewer(Playback::Lossless, TEN_MINUTES_AGO);
    let outcome = channel.wait_for_exit(viewer, 3 * SECOND, 0);
    assert_parts(&outcome, &channel.list_parts(&[publisher]));
    assert_eq!(list_losses(&outcome), ["revoked"]);
}

#[test]
fn player_lists_the_shows_and_replays_one_to_its_end_while_the_next_is_live() {
    for is_aborted in [false, true] {
        let mut channel = Channel::start(0);
        let first = channel.start_show();
        channel.run_for_seconds(6);
        match is_aborted {
            true => channel.kill_publisher(first),
            false => channel.finish_show(first, 0),
        }
        channel.restart_show(first);
        channel.run_for_seconds(12);
        let mut config = channel.configure_viewer();
        config.playback = Playback::Reported;
        let (player, id) = (
            channel.start_client(Viewer::new(config, [1; 32])),
            channel.id,
        );
        let mut watch = |start| {
            channel.update_client(player, |viewer, now| viewer.watch(now, id, start));
            channel.run_for_seconds(3);
            channel.update_client(player, |viewer, _| {
                let events = Vec::from_iter(std::iter::from_fn(|| viewer.poll_event()));
                (
                    events,
                    viewer.state(),
                    viewer.list_shows().unwrap(),
                    viewer.get_current_show().unwrap(),
                )
            })
        };
        let (events, _, shows, current) = watch(StartAt::Live);
        assert!(events.contains(&ViewerEvent::Shows));
        assert_eq!((shows.len(), current.id()), (2, shows[0].id()));
        let (events, state, _, current) = watch(StartAt::Show(shows[1].id()));
        assert_eq!((state, current.id()), (ViewerState::Ended, shows[1].id()));
        let parts = events.iter().filter_map(|event| match event {
            ViewerEvent::Play(play) => Some(play.part.to_part()),
            ViewerEvent::Gap(gap) => panic!("{gap:?}"),
            _ => None,
        });
        assert!(Vec::from_iter(parts) == channel.list_parts(&[first]));
    }
}

#[test]
fn rewind_does_not_trust_the_link_of_a_standby_with_the_same_exported_key() {
    let mut channel = Channel::start(0);
    let credentials = Credentials::Session(channel.export_key());
    let primary = channel.start_show_with(credentials.clone(), Spool::default());
    channel.run_for_seconds(5);
    // The last part that relays get ends its segment.
    channel.wait_until(2 * SECOND, |network| {
        network
            .get_client(primary)
            .list_parts()
            .last()
            .unwrap()
            .header
            .flags
            .is_last
    });
    channel.kill_publisher(primary);
    channel.run_for_seconds(12);
    let standby = channel.start_show_with(credentials, Spool::default());
    channel.run_for_seconds(15);
    let viewer = channel.start_viewer(Playback::Lossless, TEN_MINUTES_AGO);
    channel.finish_show(standby, 10);
    let outcome = channel.wait_for_exit(viewer, 5 * SECOND, 4);
    assert_eq!(list_losses(&outcome), ["unknown"]);
}
