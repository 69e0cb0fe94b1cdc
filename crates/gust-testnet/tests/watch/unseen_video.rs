//! Video that a viewer passes without seeing it: beyond a partition, before a takeover or before a raid.

use std::time::Duration;

use gust_net::client::{query_shows, query_status};
use gust_publisher::{Credentials, SignedSegment};
use gust_testnet::{Client, Spool, Streamer, WatchOutcome, Zone, run_fetch};
use gust_viewer::fetch::Bound;
use gust_viewer::{Gap, GapReason, Playback, StartAt, ViewerEvent};
use gust_wire::{BroadcastMessage, LiveMessage, Message, RegistrarRefusal};

use crate::fixture::{Channel, RELAY_COUNT, SECOND, assert_parts, describe_events, list_losses};

/// Cuts off the first five bootstrap relays and the first two homes.
pub fn partition_minority(channel: &mut Channel) -> Zone {
    let homes = channel.list_ranks()[..2].to_vec();
    channel.partition_hosts((0..RELAY_COUNT).filter(|index| *index < 5 || homes.contains(index)))
}

pub fn wait_for_first_part(channel: &mut Channel, publisher: Client<Streamer>) {
    channel.wait_until(90 * SECOND, |network| {
        !network.get_client(publisher).list_parts().is_empty()
    });
}

pub fn list_gaps(outcome: &WatchOutcome) -> Vec<Gap> {
    let gaps = outcome.events.iter().filter_map(|(_, event)| match event {
        ViewerEvent::Gap(gap) => Some(*gap),
        _ => None,
    });
    gaps.collect()
}

#[test]
fn waiting_file_exits_4_after_a_show_beyond_a_partition() {
    for is_healed in [false, true] {
        let mut channel = Channel::start(0);
        let zone = partition_minority(&mut channel);
        let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
        channel.set_zone(viewer, zone);
        channel.run_for_seconds(8);
        let unseen = channel.start_show();
        wait_for_first_part(&mut channel, unseen);
        channel.finish_show(unseen, 3);
        let seen = channel.start_show();
        channel.set_zone(seen, zone);
        wait_for_first_part(&mut channel, seen);
        channel.run_for_seconds(3);
        if is_healed {
            channel.heal_partitions();
        }
        channel.run_for_seconds(20);
        channel.update_client(seen, Streamer::finish_input);
        let outcome = channel.wait_for_exit(viewer, 20 * SECOND, 4);
        assert_parts(&outcome, &channel.list_parts(&[seen]));
    }
}

#[test]
fn waiting_file_exits_0_with_a_fifth_of_the_relays_silent() {
    for seed in 0..4 {
        let mut channel = Channel::start(seed);
        for index in channel.list_ranks()[4..8].to_vec() {
            channel.pause_process(index);
        }
        let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
        channel.run_for_seconds(20);
        let publisher = channel.start_show();
        channel.run_for_seconds(10);
        channel.update_client(publisher, Streamer::finish_input);
        channel.assert_complete(viewer, 2 * SECOND, &[publisher]);
    }
}

#[test]
fn gap_before_a_takeover_is_unknown_and_one_before_a_restart_is_not() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        for (is_takeover, reason, exit_code) in [
            (false, GapReason::Restart, 0),
            (true, GapReason::Unknown, 4),
        ] {
            let mut channel = Channel::start(0);
            let viewer = channel.start_viewer(playback, StartAt::Live);
            let first = channel.start_show();
            channel.run_for_seconds(6);
            channel.kill_publisher(first);
            channel.run_for_seconds(8);
            let second = match is_takeover {
                true => channel.start_show(),
                false => channel.restart_show(first),
            };
            channel.finish_show(second, 10);
            let outcome = channel.wait_for_exit(viewer, 5 * SECOND, exit_code);
            let reasons = Vec::from_iter(list_gaps(&outcome).iter().map(|gap| gap.reason));
            assert_eq!(reasons, [reason], "{playback:?}");
        }
    }
}

/// Returns the exit code of a `playback` in `minority`, where the primary restarts after a standby's show beyond it.
fn watch_restart_in_minority(
    channel: &mut Channel,
    minority: Vec<usize>,
    playback: Playback,
) -> Option<i32> {
    let zone = channel.partition_hosts(minority);
    let first = channel.start_show();
    channel.set_zone(first, zone);
    let viewer = channel.start_viewer(playback, StartAt::Live);
    channel.set_zone(viewer, zone);
    wait_for_first_part(channel, first);
    channel.run_for_seconds(15);
    channel.kill_publisher(first);
    channel.run_for_seconds(2);
    let standby = channel.start_show();
    wait_for_first_part(channel, standby);
    channel.finish_show(standby, 3);
    let second = channel.restart_show(first);
    channel.set_zone(second, zone);
    wait_for_first_part(channel, second);
    channel.run_for_seconds(30);
    channel.update_client(second, Streamer::finish_input);
    let outcome = channel.wait_for_task(viewer);
    let reasons = Vec::from_iter(list_gaps(&outcome).iter().map(|gap| gap.reason));
    assert!(
        reasons.contains(&GapReason::Restart) && !reasons.contains(&GapReason::Unknown),
        "{}",
        describe_events(&outcome)
    );
    outcome.exit_code
}

#[test]
fn restart_gap_over_a_show_beyond_a_lasting_partition_ends_with_exit_code_4() {
    for playback in [Playback::Lossless, Playback::Streamed] {
        let mut channel = Channel::start(0);
        let ranks = channel.list_ranks();
        let minority = [&ranks[..3], &ranks[14..]].concat();
        let exit_code = watch_restart_in_minority(&mut channel, minority, playback);
        assert_eq!(exit_code, Some(4), "{playback:?}");
    }
}

#[test]
fn pipe_without_a_link_to_a_registrar_does_not_confirm_a_restart_gap_over_a_show() {
    let mut channel = Channel::start(0);
    for _ in 0..20 {
        channel.add_relay();
    }
    channel.run_for_seconds(30);
    let minority = channel.list_ranks()[20..].to_vec();
    let exit_code = watch_restart_in_minority(&mut channel, minority, Playback::Streamed);
    assert_eq!(exit_code, Some(4));
}

#[test]
fn file_exits_4_without_the_end_of_a_segment_that_the_primary_saves_after_a_takeover() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let primary = channel.start_show();
    channel.run_for_seconds(5);
    let get_part_index = |network: &gust_testnet::TestNetwork| {
        let parts = network.get_client(primary).list_parts();
        parts.last().unwrap().header.position.part
    };
    channel.wait_until(2 * SECOND, |network| get_part_index(network) == 0);
    channel.run_for(SECOND / 4);
    channel.partition_hosts([primary]);
    for (connection, _) in channel.list_connections(primary) {
        channel.reset_connection(primary, connection);
    }
    channel.run_for(SECOND / 4);
    channel.pause_process(primary);
    let standby = channel.start_show();
    wait_for_first_part(&mut channel, standby);
    channel.run_for_seconds(3);
    channel.heal_partitions();
    channel.resume_process(primary);
    channel.run_for_seconds(10);
    channel.kill_publisher(primary);
    channel.finish_show(standby, 1);
    let outcome = channel.wait_for_exit(viewer, 5 * SECOND, 4);
    assert_eq!(list_losses(&outcome), ["unknown"]);
}

#[test]
fn file_names_the_video_that_it_lacks_before_a_raid() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let publisher = channel.start_show();
    channel.run_for_seconds(5);
    channel.set_message_filter(publisher, |_, message| match message {
        Message::Archive(_) | Message::Live(LiveMessage::Part(_) | LiveMessage::Header(_)) => None,
        _ => Some(Duration::ZERO),
    });
    channel.run_for_seconds(4);
    let sequence = channel.send_raid(publisher);
    let outcome = channel.wait_for_task(viewer);
    let last_sequence = list_gaps(&outcome).last().map(|gap| gap.last.sequence);
    assert!(
        last_sequence >= Some(sequence - 1) && !list_losses(&outcome).is_empty(),
        "{}",
        describe_events(&outcome)
    );
}

/// Returns a primary that pauses and then continues its show in the minority, and a standby with a show in that pause.
fn publish_show_within_pause(channel: &mut Channel) -> (Zone, [Client<Streamer>; 2]) {
    let primary = channel.start_show();
    channel.run_for_seconds(5);
    channel.pause_process(primary);
    for (connection, _) in channel.list_connections(primary) {
        channel.reset_connection(primary, connection);
    }
    let zone = partition_minority(channel);
    channel.set_zone(primary, zone);
    let standby = channel.start_show();
    wait_for_first_part(channel, standby);
    channel.finish_show(standby, 3);
    channel.resume_process(primary);
    channel.run_for_seconds(25);
    channel.update_client(primary, Streamer::finish_input);
    channel.run_for_seconds(10);
    (zone, [primary, standby])
}

#[test]
fn pause_of_a_show_is_not_known_to_be_empty_without_a_read_quorum() {
    let mut channel = Channel::start(0);
    let (zone, publishers) = publish_show_within_pause(&mut channel);
    let mut parts = channel.list_parts(&publishers);
    parts.sort_by_key(|part| part.header.position);
    let [first, last] =
        [&parts[0], parts.last().unwrap()].map(|part| part.header.position.sequence);
    let (config, id) = (channel.configure_viewer(), channel.id);
    let bounds = (Bound::Sequence(first), Some(Bound::Sequence(last)));
    let fetch = channel.spawn_task(run_fetch(config, id, bounds.0, bounds.1));
    channel.set_zone(fetch, zone);
    assert_eq!(channel.wait_for_task(fetch).exit_code, 4);

    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Sequence(first));
    channel.set_zone(viewer, zone);
    channel.run_for_seconds(15);
    channel.heal_partitions();
    assert_parts(&channel.wait_for_exit(viewer, 30 * SECOND, 0), &parts);
}

#[test]
fn show_that_resumed_after_another_is_listed_first() {
    let mut channel = Channel::start(0);
    let (_, [primary, _]) = publish_show_within_pause(&mut channel);
    channel.heal_partitions();
    channel.run_for_seconds(30);
    let (config, id) = (channel.configure_viewer(), channel.id);
    let (listing, status) = channel.run_task(async move {
        let listing = query_shows(&config, id).await.unwrap();
        (listing, query_status(config, id).await.unwrap())
    });
    let expected = channel.list_parts(&[primary])[0].header.broadcast;
    assert_eq!((listing.shows.len(), listing.shows[0].id()), (2, expected));
    assert_eq!(status.show.unwrap().id(), expected);
}

#[test]
fn waiting_rewind_does_not_apply_its_first_read_quorum_to_later_shows() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let first = channel.start_show();
    channel.run_for_seconds(5);
    channel.kill_publisher(first);
    let second = channel.restart_show(first);
    channel.run_for_seconds(8);
    channel.kill_publisher(second);
    channel.run_for_seconds(8);
    let viewer = channel.start_viewer(Playback::Lossless, start);
    channel.run_for_seconds(8);
    let zone = partition_minority(&mut channel);
    channel.set_zone(viewer, zone);
    let unseen = channel.start_show();
    wait_for_first_part(&mut channel, unseen);
    channel.finish_show(unseen, 3);
    let third = channel.restart_show(second);
    channel.set_zone(third, zone);
    wait_for_first_part(&mut channel, third);
    channel.run_for_seconds(15);
    channel.heal_partitions();
    channel.finish_show(third, 30);
    channel.assert_complete(viewer, 10 * SECOND, &[first, second, unseen, third]);
}

#[test]
fn status_is_confirmed_once_the_exported_key_of_an_open_show_is_revoked_and_vouched_for() {
    let mut channel = Channel::start(0);
    let credentials = Credentials::Session(channel.export_key());
    let publisher = channel.start_show_with(credentials, Spool::default());
    channel.run_for_seconds(6);
    channel.kill_publisher(publisher);
    channel.revoke_key(publisher);
    let journal = channel
        .get_client(publisher)
        .get_spool()
        .load_state()
        .journal;
    let key = gust_log::SessionKey::derive_explicit_voucher(&channel.identity);
    let records = journal.sign_records(&key, channel.now().unix_ms, |_: &SignedSegment| true);
    let (network, config, id) = (
        channel.get_network().clone(),
        channel.configure_viewer(),
        channel.id,
    );
    let status = channel.run_task(async move {
        gust_net::client::register_records(&network, &records)
            .await
            .unwrap();
        query_status(config, id).await.unwrap()
    });
    assert!(status.show.is_some_and(|show| !show.is_closed()));
    assert_eq!(status.confirmation, Ok(()));
}

#[test]
fn rewind_calls_nothing_expired_that_relays_hold_after_a_day_switched_off() {
    let mut channel = Channel::start(0);
    let start = StartAt::Sequence(channel.get_sequence());
    let publisher = channel.start_show();
    channel.finish_show(publisher, 5);
    let holders = channel.list_ranks()[..12].to_vec();
    (0..RELAY_COUNT).for_each(|index| channel.kill_process(index));
    channel.run_for_seconds(86_400);
    let (late, early) = (0..RELAY_COUNT).partition::<Vec<_>, _>(|index| holders.contains(index));
    early.iter().for_each(|&index| channel.start_relay(index));
    let viewer = channel.start_viewer(Playback::Lossless, start);
    channel.run_for_seconds(8);
    late.iter().for_each(|&index| channel.start_relay(index));
    assert_parts(
        &channel.wait_for_task(viewer),
        &channel.list_parts(&[publisher]),
    );
}

#[test]
fn file_waits_for_the_backlog_of_an_ended_show_although_another_follows() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    let first = channel.start_show();
    channel.run_for_seconds(5);
    channel.withhold_video(first, 5);
    channel.run_for_seconds(3);
    channel.update_client(first, Streamer::finish_input);
    channel.run_for_seconds(3);
    let second = channel.start_show();
    wait_for_first_part(&mut channel, second);
    channel.run_for_seconds(20);
    channel.remove_message_filter(first);
    channel.finish_show(second, 20);
    channel.assert_complete(viewer, 10 * SECOND, &[first, second]);
}

#[test]
fn earlier_end_of_a_segment_that_a_restored_backup_signs_is_no_fork() {
    let mut channel = Channel::start(0);
    let first = channel.start_show();
    channel.run_for_seconds(5);
    channel.wait_until(2 * SECOND, |network| {
        let parts = network.get_client(first).list_parts();
        parts.last().unwrap().header.position.part == 1
    });
    channel.run_for(SECOND / 50);
    let backup = channel.get_client(first).get_spool().clone();
    let ranks = channel.list_ranks();
    let minority = (0..RELAY_COUNT).filter(|index| !ranks[..12].contains(index));
    let zone = channel.partition_hosts(minority);
    channel.finish_show(first, 3);
    let second = channel.start_show_with(Credentials::Identity(channel.identity.clone()), backup);
    channel.set_zone(second, zone);
    channel.run_for_seconds(40);
    channel.heal_partitions();
    channel.finish_show(second, 20);
    let parts = channel.list_parts(&[first]);
    let (config, show) = (channel.configure_viewer(), parts[0].header.broadcast);
    let id = channel.id;
    let outcome = channel.run_task(run_fetch(config, id, Bound::Show(show), None));
    assert_eq!(outcome.exit_code, 0, "{:?}", outcome.messages);
    assert!(outcome.list_parts() == parts);
}

#[test]
fn file_does_not_play_a_show_that_began_and_ended_in_the_second_of_its_start() {
    let mut channel = Channel::start(0);
    let first = channel.start_show();
    wait_for_first_part(&mut channel, first);
    channel.update_client(first, Streamer::finish_input);
    channel.run_for(SECOND / 2);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    channel.run_for_seconds(5);
    let second = channel.restart_show(first);
    channel.finish_show(second, 5);
    channel.assert_complete(viewer, 2 * SECOND, &[second]);
}

#[test]
fn pipe_ends_although_its_key_is_revoked_while_it_checks_a_restart() {
    let mut channel = Channel::start(0);
    let viewer = channel.start_viewer(Playback::Streamed, StartAt::Live);
    let first = channel.start_show();
    channel.run_for_seconds(6);
    channel.kill_publisher(first);
    channel.run_for_seconds(8);
    let second = channel.restart_show(first);
    channel.run_for_seconds(8);
    channel.set_message_filter(viewer, |_, message| {
        Some(SECOND * u32::from(matches!(message, Message::Broadcast(_))))
    });
    channel.update_client(second, Streamer::finish_input);
    channel.run_for(SECOND / 4);
    channel.revoke_key(second);
    channel.wait_for_exit(viewer, 10 * SECOND, 0);
}

#[test]
fn late_freshness_proof_does_not_postdate_the_start_of_a_file() {
    let mut channel = Channel::start(0);
    let first = channel.start_show();
    channel.run_for_seconds(5);
    channel.kill_publisher(first);
    let zone = partition_minority(&mut channel);
    let viewer = channel.start_viewer(Playback::Lossless, StartAt::Live);
    channel.set_zone(viewer, zone);
    channel.run_for_seconds(6);
    let second = channel.restart_show(first);
    wait_for_first_part(&mut channel, second);
    channel.run_for_seconds(6);
    channel.heal_partitions();
    channel.finish_show(second, 15);
    let outcome = channel.wait_for_exit(viewer, 10 * SECOND, 0);
    let expected = channel.list_parts(&[second]);
    assert!(
        outcome.list_parts().ends_with(&expected),
        "{}",
        describe_events(&outcome)
    );
}

#[test]
fn pinned_file_confirms_a_restart_gap_only_if_its_relay_confirms_its_records() {
    for (is_refused, exit_code) in [(false, 0), (true, 4)] {
        let mut channel = Channel::start(0);
        let contact = channel.get_contact(0);
        let viewer = channel.start_viewer_with(StartAt::Live, |config| {
            *config = config.clone().with_only_relay(contact);
            config.playback = Playback::Lossless;
        });
        let first = channel.start_show();
        channel.run_for_seconds(6);
        channel.kill_publisher(first);
        channel.run_for_seconds(8);
        let second = channel.restart_show(first);
        channel.run_for_seconds(10);
        channel.set_message_filter(0, move |_, message| match message {
            Message::Broadcast(BroadcastMessage::Records { answer, .. }) if is_refused => {
                answer.refusal = Some(RegistrarRefusal::Unknown);
                Some(Duration::ZERO)
            }
            _ => Some(Duration::ZERO),
        });
        channel.finish_show(second, 1);
        channel.wait_for_exit(viewer, 5 * SECOND, exit_code);
    }
}
