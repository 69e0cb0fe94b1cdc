//! A publisher that was cut off, killed or lost power, beside what the relays and another encoder did meanwhile.

use gust_log::BroadcastState::{Aborted, Ended};
use gust_log::SaveState;
use gust_publisher::{AbandonReason, PublishError, PublisherEvent, PublisherWarning};
use gust_testnet::{Client, Host, NetworkConfig, Spool, Streamer};

use crate::publishing::{copy_spool, get_last_sequence, list_confirmed_shows, start_with_identity};
use crate::*;

/// Partitions `publisher`, and resets its connections, so that no relay reports it to a standby.
fn cut_off(network: &mut TestNetwork, publisher: Client<Streamer>) {
    network.partition_hosts([publisher]);
    for relay in 0..network.count_relays() {
        for (connection, peer) in network.list_connections(relay) {
            if peer == Some(Host::from(publisher)) {
                network.reset_connection(relay, connection);
            }
        }
    }
}

fn get_first_sequence(network: &TestNetwork, publisher: Client<Streamer>) -> Option<u64> {
    let parts = network.get_client(publisher).list_parts();
    parts.first().map(|part| part.header.position.sequence)
}

pub fn list_abandoned(
    network: &TestNetwork,
    publisher: Client<Streamer>,
) -> Vec<(u64, AbandonReason)> {
    let events = network.get_client(publisher).get_events().iter();
    Vec::from_iter(events.filter_map(|(_, event)| match event {
        PublisherEvent::Abandoned { sequence, reason } => Some((*sequence, *reason)),
        _ => None,
    }))
}

fn has_conflict(network: &TestNetwork, publishers: &[Client<Streamer>]) -> bool {
    (publishers.iter())
        .flat_map(|&publisher| network.get_client(publisher).get_events())
        .any(|(_, event)| matches!(event, PublisherEvent::Conflict(_)))
}

pub fn finish_publisher(
    network: &mut TestNetwork,
    publisher: Client<Streamer>,
) -> Result<(), PublishError> {
    network.update_client(publisher, |streamer, now| streamer.finish_input(now));
    network.wait_until(60 * SECOND, |network| {
        network.get_client(publisher).get_result().is_some()
    });
    network.get_client(publisher).get_result().unwrap()
}

/// Returns a primary that has just been cut off, and its standby.
fn start_outage(network: &mut TestNetwork) -> [Client<Streamer>; 2] {
    let primary = start_with_identity(network, Spool::default());
    network.run_for_seconds(5);
    let standby = start_with_identity(network, Spool::default());
    // A kill in the whole seconds after this loses no write.
    network.run_for(Duration::from_millis(5100));
    cut_off(network, primary);
    [primary, standby]
}

#[test]
fn a_cut_off_encoder_saves_what_precedes_a_takeover_and_sets_the_rest_aside() {
    for (is_restarted, has_standby_ended) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut network = start_network(12);
        let [primary, standby] = start_outage(&mut network);
        network.run_for_seconds(20);
        let takeover_sequence = get_first_sequence(&network, standby).unwrap();
        if has_standby_ended {
            network.wait_until_saved(standby);
        }
        let mut resumed = primary;
        if is_restarted {
            network.kill_process(primary);
            let spool = copy_spool(&network, primary);
            resumed = start_with_identity(&mut network, spool);
        }
        network.heal_partitions();
        network.run_for_seconds(15);
        if !has_standby_ended {
            network.wait_until_saved(standby);
        }
        network.run_for_seconds(10);
        let result = finish_publisher(&mut network, resumed);
        assert!(!has_conflict(&network, &[primary, standby, resumed]));

        let parts = network.get_client(primary).list_parts();
        let id = parts[0].header.broadcast;
        let unpublished = parts.into_iter().filter(|part| {
            part.header.broadcast == id && part.header.position.sequence >= takeover_sequence
        });
        let spool = copy_spool(&network, resumed);
        assert_eq!(spool.get_set_aside(), Vec::from_iter(unpublished));
        let last_sequence = spool
            .get_set_aside()
            .last()
            .unwrap()
            .header
            .position
            .sequence;
        let expected = (takeover_sequence..=last_sequence)
            .map(|sequence| (sequence, AbandonReason::TakenOver));
        assert_eq!(list_abandoned(&network, resumed), Vec::from_iter(expected));
        let segment_count = (last_sequence + 1 - takeover_sequence) as usize;
        assert_eq!(result, Err(PublishError::NotSaved { segment_count }));
        let warning = PublisherEvent::Warning(PublisherWarning::TakenOver {
            first_sequence: takeover_sequence,
            segment_count,
        });
        let mut events = network.get_client(resumed).get_events().iter();
        assert!(events.any(|(_, event)| *event == warning));

        let shows = list_confirmed_shows(&mut network);
        let broadcasts = Vec::from_iter(shows.iter().rev().flat_map(|show| show.broadcasts()));
        let states = Vec::from_iter(broadcasts.iter().map(|broadcast| broadcast.state));
        assert_eq!((shows.len(), states), (3, vec![Aborted, Ended, Ended]));
        assert_eq!(
            broadcasts[0].sequences(),
            id.first_sequence..takeover_sequence
        );
        assert!((broadcasts[0].progress.iter_runs()).all(|(_, state)| state == SaveState::Saved));
    }
}

#[test]
fn an_encoder_that_was_paused_during_another_show_begins_a_new_one() {
    let mut network = start_network(12);
    let primary = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(5);
    network.pause_process(primary);
    let standby = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(75);
    network.wait_until_saved(standby);
    network.resume_process(primary);
    network.run_for_seconds(10);
    network.wait_until_saved(primary);
    let shows = list_confirmed_shows(&mut network);
    let states = Vec::from_iter(shows.iter().map(|show| show.broadcasts()[0].state));
    assert_eq!(states, [Ended, Ended, Aborted]);
    assert_eq!(
        shows[0].last_sequence(),
        get_last_sequence(&network, primary)
    );
}

#[test]
fn an_outage_without_a_takeover_continues_the_broadcast_and_saves_all_of_it() {
    let mut network = start_network(12);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(5);
    cut_off(&mut network, publisher);
    network.run_for_seconds(40);
    network.heal_partitions();
    network.run_for_seconds(10);
    network.wait_until_saved(publisher);
    let shows = list_confirmed_shows(&mut network);
    assert!(shows.len() == 1 && shows[0].is_final() && shows[0].broadcasts().len() == 1);
    assert_eq!(
        shows[0].last_sequence(),
        get_last_sequence(&network, publisher)
    );
}

#[test]
fn no_length_of_an_outage_forks_the_channel() {
    gust_log::fixtures::elide_signing_on_this_thread();
    let mut takeover_count = 0;
    for seed in 0..120 {
        let config = NetworkConfig {
            seed,
            relay_count: 6,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let [primary, standby] = start_outage(&mut network);
        network.run_for(Duration::from_millis(1000 + 60 * seed));
        network.heal_partitions();
        network.run_for_seconds(12);
        assert!(!has_conflict(&network, &[primary, standby]), "seed {seed}");
        takeover_count += usize::from(get_first_sequence(&network, standby).is_some());
    }
    assert!((20..100).contains(&takeover_count), "{takeover_count}");
}

#[test]
fn substitutes_that_answer_before_the_homes_do_not_hide_a_fresh_takeover() {
    let mut network = start_network(12);
    let order = network.get_storage_order(0, get_channel());
    let [primary, standby] = start_outage(&mut network);
    network.wait_until(20 * SECOND, |network| {
        get_first_sequence(network, standby).is_some()
    });
    // The substitutes have yet to get the standby's record.
    for &relay in &order[5..] {
        network.set_message_filter(relay, |_, message| {
            if let Message::Broadcast(BroadcastMessage::Records { records, .. }) = message {
                records.clear();
            }
            Some(Duration::ZERO)
        });
    }
    network.heal_partitions();
    let zones = [
        network.create_zone([primary]),
        network.create_zone(order[..5].iter().copied()),
    ];
    network.block_path(zones[0], zones[1]);
    network.run_for_seconds(20);
    network.heal_partitions();
    network.run_for_seconds(10);
    assert!(!has_conflict(&network, &[primary, standby]));
    assert!(!list_abandoned(&network, primary).is_empty());
}

/// The relays in reach answer as if the homes had departed, but some of them have stored the takeover.
#[test]
fn a_primary_that_returns_to_relays_without_the_head_or_the_record_of_a_takeover_yields() {
    let mut network = start_network(12);
    let order = network.get_storage_order(0, get_channel());
    let [primary, standby] = start_outage(&mut network);
    network.wait_until(20 * SECOND, |network| {
        get_first_sequence(network, standby).is_some()
    });
    let zone = network.partition_hosts(order[5..].iter().copied());
    network.set_zone(primary, zone);
    network.run_for_seconds(20);
    network.heal_partitions();
    network.run_for_seconds(10);
    assert!(!has_conflict(&network, &[primary, standby]));
    assert!(!list_abandoned(&network, primary).is_empty());
}

#[test]
fn a_restart_closes_a_crashed_broadcast_that_a_standby_has_followed() {
    let mut network = start_network(12);
    let [primary, standby] = start_outage(&mut network);
    network.kill_process(primary);
    network.run_for_seconds(15);
    network.wait_until_saved(standby);
    let spool = copy_spool(&network, primary);
    let restarted = start_with_identity(&mut network, spool);
    network.run_for_seconds(5);
    network.wait_until_saved(restarted);
    let shows = list_confirmed_shows(&mut network);
    assert!(shows.len() == 3 && shows[2].is_closed());
    assert_eq!(
        shows[2].last_sequence(),
        get_last_sequence(&network, primary)
    );
}

#[test]
fn a_restart_closes_its_crashed_broadcast_without_a_quorum_and_while_it_waits() {
    for has_quorum in [true, false] {
        let mut network = start_network(12);
        let order = network.get_storage_order(0, get_channel());
        let crashed = start_with_identity(&mut network, Spool::default());
        network.run_for(Duration::from_millis(5100));
        network.kill_process(crashed);
        if has_quorum {
            start_with_identity(&mut network, Spool::default());
        } else {
            (order[5..].iter()).for_each(|&relay| network.kill_process(relay));
        }
        network.run_for_seconds(10);
        let spool = copy_spool(&network, crashed);
        let restarted = start_with_identity(&mut network, spool);
        network.run_for_seconds(10);
        assert_eq!(
            get_first_sequence(&network, restarted).is_none(),
            has_quorum
        );
        let id = network.get_client(crashed).list_parts()[0].header.broadcast;
        let records = list_records(&network, order[0]);
        assert!(
            records
                .iter()
                .any(|record| (record.broadcast, record.state) == (id, Aborted))
        );
    }
}

#[test]
fn a_clean_run_closes_every_show_of_a_crash_loop() {
    let mut network = start_network(12);
    let mut runs = vec![start_with_identity(&mut network, Spool::default())];
    network.run_for(Duration::from_millis(5100));
    for is_last in [false, false, true] {
        let crashed = runs[runs.len() - 1];
        network.kill_process(crashed);
        // Without listings, a run cannot close its predecessor's show.
        for relay in 0..network.count_relays() {
            network.set_message_filter(relay, move |_, message| {
                let is_listing = matches!(
                    message,
                    Message::Archive(gust_wire::ArchiveMessage::Listing(_))
                );
                (is_last || !is_listing).then_some(Duration::ZERO)
            });
        }
        let spool = copy_spool(&network, crashed);
        let run = start_with_identity(&mut network, spool);
        network.wait_until(10 * SECOND, |network| {
            get_first_sequence(network, run).is_some()
        });
        network.run_for_seconds(2);
        // The next kill follows the write of a part.
        let part_count = network.get_client(run).list_parts().len();
        while network.get_client(run).list_parts().len() == part_count {
            network.run_for(Duration::from_millis(5));
        }
        network.run_for(Duration::from_millis(20));
        runs.push(run);
    }
    network.wait_until_saved(runs[3]);
    let shows = list_confirmed_shows(&mut network);
    assert_eq!(shows.len(), runs.len());
    for (show, &run) in shows.iter().rev().zip(&runs) {
        assert!(show.is_closed() && !show.broadcasts()[0].progress.has_pending());
        assert_eq!(show.last_sequence(), get_last_sequence(&network, run));
    }
}

#[test]
fn a_restart_without_its_journal_does_not_take_its_own_broadcast_for_a_successor() {
    let mut network = start_network(30);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for(Duration::from_millis(8500));
    network.kill_process(publisher);
    let mut spool = copy_spool(&network, publisher);
    spool.lose_power();
    spool.remove_journal();
    let restarted = start_with_identity(&mut network, spool);
    network.run_for_seconds(10);
    let _ = finish_publisher(&mut network, restarted);
    let open_sequence = get_last_sequence(&network, publisher).unwrap();
    assert_eq!(
        list_abandoned(&network, restarted),
        [(open_sequence, AbandonReason::Unreadable)]
    );
}

#[test]
fn a_restart_after_a_power_loss_abandons_only_what_was_not_saved() {
    for delay_ms in (0..1000).step_by(130) {
        // With 30 relays, saved segments stay in the spool until they have shards.
        let mut network = start_network(30);
        let publisher = start_with_identity(&mut network, Spool::default());
        network.run_for(Duration::from_millis(12_000 + delay_ms));
        network.cut_power(publisher);
        let mut spool = copy_spool(&network, publisher);
        // The disk also loses the files that were synced.
        let last_sequence = get_last_sequence(&network, publisher).unwrap();
        spool.erase_segments(last_sequence - 8..=last_sequence);
        assert!(spool.load_state().unreadable_sequences.len() > 5);
        network.run_for_seconds(5);
        let restarted = start_with_identity(&mut network, spool);
        network.run_for_seconds(5);
        let _ = finish_publisher(&mut network, restarted);
        let saved = network.get_client(publisher).list_saved_sequences();
        let abandoned = list_abandoned(&network, restarted);
        assert!(
            abandoned
                .iter()
                .all(|(sequence, _)| !saved.contains(sequence)),
            "{abandoned:?}"
        );
        // No index states the open segment, nor one that has only just ended.
        assert!(
            abandoned
                .iter()
                .all(|(sequence, _)| sequence + u64::from(delay_ms == 0) >= last_sequence)
        );
        let crashed = list_confirmed_shows(&mut network)[1].broadcasts()[0].clone();
        assert_eq!(
            (crashed.state, crashed.sequences().end),
            (Aborted, last_sequence + 1)
        );
        for (sequence, _) in abandoned {
            let offset = sequence - crashed.id().first_sequence;
            assert_eq!(
                crashed.progress.get_state(offset),
                Some(SaveState::Abandoned)
            );
        }
    }
}

/// Resumes a paused primary beside its standby. It misses up to two homes, and two restart while both wait for their turn.
fn race_with_restarting_homes(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut draw_duration = |range| Duration::from_millis(rng.u64(range));
    let config = NetworkConfig {
        seed,
        relay_count: 7,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let mut homes = network.get_storage_order(0, get_channel())[..5].to_vec();
    let primary = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(3);
    let standby = start_with_identity(&mut network, Spool::default());
    network.run_for(draw_duration(3000..4000));
    network.pause_process(primary);
    network.run_for(draw_duration(6000..12_000));
    fastrand::Rng::with_seed(seed + 1).shuffle(&mut homes);
    let zones = [
        network.create_zone([primary]),
        network.create_zone(homes[..seed as usize % 3].iter().copied()),
    ];
    network.block_path(zones[0], zones[1]);
    network.resume_process(primary);
    network.run_for(draw_duration(3000..9000));
    fastrand::Rng::with_seed(seed).shuffle(&mut homes);
    (homes[..2].iter()).for_each(|&home| network.kill_process(home));
    for &home in &homes[..2] {
        network.run_for(draw_duration(0..1500));
        network.start_relay(home);
    }
    network.run_for_seconds(25);
    assert!(!has_conflict(&network, &[primary, standby]), "seed {seed}");
    let [first, second] = [primary, standby].map(|encoder| get_last_sequence(&network, encoder));
    assert!(first.max(second) >= Some(network.now().unix_ms / 1000 - 1));
}

#[test]
fn a_resumed_primary_and_its_standby_take_turns_although_they_reach_different_homes() {
    gust_log::fixtures::elide_signing_on_this_thread();
    for seed in [
        90, 193, 461, 508, 1180, 1291, 1300, 1352, 1418, 1614, 2057, 2181, 2442,
    ] {
        race_with_restarting_homes(seed);
    }
}
