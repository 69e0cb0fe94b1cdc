//! What a real publisher states about its show, and when.

use gust_log::BroadcastState::{Aborted, Ended, Interrupted, Open};
use gust_log::fixtures::create_session_key;
use gust_log::{ChannelProfile, Progress, SaveState, Show};
use gust_publisher::{
    Credentials, PublishError, PublisherConfig, PublisherEvent, PublisherWarning,
};
use gust_testnet::{Behaviour, Client, NetworkConfig, START_SECONDS, Spool, Streamer};

use crate::*;

fn start_publisher(
    network: &mut TestNetwork,
    credentials: Credentials,
    spool: Spool,
) -> Client<Streamer> {
    let config = PublisherConfig {
        profile: ChannelProfile::new("Ada", "Speedrun").unwrap(),
        ..PublisherConfig::new(network.get_network().clone(), credentials)
    };
    network.start_publisher_with(config, spool)
}

pub fn start_with_identity(network: &mut TestNetwork, spool: Spool) -> Client<Streamer> {
    start_publisher(network, Credentials::Identity(create_channel(0).0), spool)
}

pub fn copy_spool(network: &TestNetwork, publisher: Client<Streamer>) -> Spool {
    network.get_client(publisher).get_spool().clone()
}

fn list_registered(
    network: &TestNetwork,
    publisher: Client<Streamer>,
) -> Vec<SignedBroadcastRecord> {
    let events = network.get_client(publisher).get_events().iter();
    Vec::from_iter(events.filter_map(|(_, event)| match event {
        PublisherEvent::Registered(record) => Some(record.clone()),
        _ => None,
    }))
}

fn count_warnings(network: &TestNetwork, publisher: Client<Streamer>) -> usize {
    let events = network.get_client(publisher).get_events().iter();
    events
        .filter(|(_, event)| {
            matches!(
                event,
                PublisherEvent::Warning(PublisherWarning::NotRegistered(_))
            )
        })
        .count()
}

pub fn get_last_sequence(network: &TestNetwork, publisher: Client<Streamer>) -> Option<u64> {
    let parts = network.get_client(publisher).list_parts();
    parts.last().map(|part| part.header.position.sequence)
}

pub fn list_confirmed_shows(network: &mut TestNetwork) -> Vec<Show> {
    let listing = list_shows(network);
    assert_eq!(listing.confirmation, Ok(()));
    listing.shows
}

#[test]
fn a_show_is_listed_as_open_and_at_the_exit_as_final() {
    for relay_count in [3, 40] {
        let mut network = start_network(relay_count);
        let publisher = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(6);
        let id = network.get_client(publisher).list_parts()[0]
            .header
            .broadcast;
        let shows = list_confirmed_shows(&mut network);
        assert_eq!(
            (shows.len(), shows[0].id(), shows[0].title()),
            (1, id, Some("Speedrun"))
        );
        assert!(!shows[0].is_closed());

        network.run_for_seconds(30);
        network.wait_until_saved(publisher);
        let shows = list_confirmed_shows(&mut network);
        assert!(shows[0].is_final());
        let saved_count = network.get_client(publisher).list_saved_sequences().len() as u64;
        assert_eq!(
            shows[0].broadcasts()[0].progress,
            Progress::from_run(saved_count, SaveState::Saved)
        );
        assert_eq!(
            shows[0].last_sequence(),
            get_last_sequence(&network, publisher)
        );
        let states = Vec::from_iter(
            list_registered(&network, publisher)
                .iter()
                .map(|record| record.state),
        );
        assert_eq!(
            (states, count_warnings(&network, publisher)),
            (vec![Open, Ended], 0)
        );
        assert!(
            copy_spool(&network, publisher)
                .load_state()
                .state
                .unsettled_broadcasts
                .is_empty()
        );
    }
}

#[test]
fn the_record_names_every_relay_whose_receipt_counted() {
    let mut network = start_network(20);
    let order = network.get_storage_order(0, get_channel());
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(6);
    order[..3]
        .iter()
        .for_each(|&index| network.kill_process(index));
    network.run_for_seconds(20);
    let record = list_registered(&network, publisher).pop().unwrap();
    assert_eq!((record.state, record.former_holders.len()), (Open, 3));
    let mut receipt_count = 0;
    for (_, event) in network.get_client(publisher).get_events() {
        if let PublisherEvent::Receipt(receipt) = event {
            let is_former = order[..3].contains(&network.find_relay(receipt.record.relay).unwrap());
            let named = if is_former {
                &record.former_holders
            } else {
                &record.holders
            };
            assert!(named.contains(&receipt.record.relay));
            receipt_count += 1;
        }
    }
    assert!(receipt_count > 60);
}

#[test]
fn a_show_is_saved_on_late_ranks_when_the_first_25_have_departed() {
    let config = NetworkConfig {
        relay_count: 60,
        bootstrap_count: 16,
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let order = network.get_storage_order(0, get_channel());
    order[..25]
        .iter()
        .for_each(|&index| network.cut_power(index));
    let publisher = start_with_identity(&mut network, Spool::default());
    network.wait_until(20 * SECOND, |network| {
        !network
            .get_client(publisher)
            .list_saved_sequences()
            .is_empty()
    });
    network.run_for_seconds(10);
    // Only 14 of the ranks that may hold shards remain.
    assert!(matches!(
        network.wait_until_stopped(publisher),
        Err(gust_publisher::PublishError::NotSpread {
            dropped_count: 0,
            ..
        })
    ));
    let listing = list_shows(&mut network);
    assert!(listing.shows[0].is_final());
    let holders = &listing.shows[0].broadcasts()[0].holders;
    for (_, event) in network.get_client(publisher).get_events() {
        if let PublisherEvent::Saved { receipts, .. } = event {
            assert!((receipts.iter()).all(|receipt| holders.contains(&receipt.record.relay)));
        }
    }
}

#[test]
fn a_pause_and_a_revocation_continue_the_show() {
    let mut network = start_network(10);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(6);
    network.pause_process(publisher);
    network.run_for_seconds(20);
    network.resume_process(publisher);
    network.run_for_seconds(10);
    let floor = network.now().unix_ms;
    revoke_keys(&mut network, floor);
    network.run_for_seconds(5);
    network.wait_until_saved(publisher);

    let shows = list_confirmed_shows(&mut network);
    assert!(shows.len() == 1 && shows[0].is_final());
    let broadcasts = shows[0].broadcasts();
    assert_eq!(
        Vec::from_iter(broadcasts.iter().map(|broadcast| broadcast.state)),
        [Interrupted, Interrupted, Ended]
    );
    let mut saved = network.get_client(publisher).list_saved_sequences();
    saved.sort_unstable();
    assert_eq!(
        Vec::from_iter(
            broadcasts
                .iter()
                .flat_map(|broadcast| broadcast.sequences())
        ),
        saved
    );
}

#[test]
fn a_restart_closes_the_show_that_a_kill_left_open() {
    for kill_delay_ms in (0..1000).step_by(170) {
        let mut network = start_network(10);
        let killed = start_with_identity(&mut network, Spool::default());
        network.run_for(Duration::from_millis(8000 + kill_delay_ms));
        network.kill_process(killed);
        network.run_for_seconds(3);
        assert!(!list_confirmed_shows(&mut network)[0].is_closed());

        let spool = copy_spool(&network, killed);
        let restarted = start_with_identity(&mut network, spool);
        network.run_for_seconds(5);
        // On the second, the kill comes between the upload and the write of a part.
        let result = crate::takeover::finish_publisher(&mut network, restarted);
        let abandoned = crate::takeover::list_abandoned(&network, restarted);
        assert_eq!(
            (result.is_ok(), abandoned.is_empty()),
            (kill_delay_ms > 0, kill_delay_ms > 0)
        );
        let shows = list_confirmed_shows(&mut network);
        assert!(
            shows[0].is_final() && shows[0].broadcasts()[0].record.previous == Some(shows[1].id())
        );
        let crashed = &shows[1].broadcasts()[0];
        assert_eq!((crashed.state, crashed.is_final), (Aborted, false));
        assert_eq!(
            shows[1].last_sequence(),
            get_last_sequence(&network, killed),
            "{kill_delay_ms}"
        );
        let saved = [killed, restarted]
            .map(|run| network.get_client(run).list_saved_sequences())
            .concat();
        for (offset, sequence) in (0..).zip(crashed.sequences()) {
            let state = crashed.progress.get_state(offset).unwrap();
            assert!(
                state == SaveState::Pending
                    || state == SaveState::Saved && saved.contains(&sequence)
                    || abandoned.iter().any(|(other, _)| *other == sequence)
                        && !saved.contains(&sequence)
            );
            assert!(state == SaveState::Saved || sequence + 2 >= crashed.sequences().end);
        }
    }
}

#[test]
fn a_restored_backup_neither_closes_nor_reopens_a_show_that_went_on() {
    for has_ended in [false, true] {
        let mut network = start_network(10);
        let original = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(6);
        let backup = copy_spool(&network, original);
        network.run_for_seconds(10);
        match has_ended {
            true => network.wait_until_saved(original),
            false => network.kill_process(original),
        }
        network.run_for_seconds(10);
        let restored = start_with_identity(&mut network, backup);
        network.run_for_seconds(10);
        network.wait_until_saved(restored);
        let shows = list_confirmed_shows(&mut network);
        assert_eq!(
            (shows.len(), shows[1].is_closed(), shows[1].is_final()),
            (2, has_ended, has_ended)
        );
    }
}

#[test]
fn a_publisher_in_a_minority_saves_and_warns_and_registers_after_the_partition() {
    let mut network = start_network(10);
    let zone = network.partition_hosts(0..4);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.set_zone(publisher, zone);
    network.run_for_seconds(50);
    assert!(network.get_client(publisher).list_saved_sequences().len() > 30);
    assert_eq!(
        (
            list_registered(&network, publisher).len(),
            count_warnings(&network, publisher)
        ),
        (0, 1)
    );
    assert!(list_confirmed_shows(&mut network).is_empty());

    network.heal_partitions();
    network.wait_until(40 * SECOND, |network| {
        !list_registered(network, publisher).is_empty()
    });
    assert_eq!(list_confirmed_shows(&mut network).len(), 1);
}

#[test]
fn a_publisher_warns_after_10_seconds_although_its_round_still_waits_for_silent_relays() {
    let mut network = start_network(36);
    let zone = network.partition_hosts(0..3);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.set_zone(publisher, zone);
    network.wait_until(120 * SECOND, |network| {
        !network.get_client(publisher).list_parts().is_empty()
    });
    network.run_for_seconds(11);
    assert_eq!(count_warnings(&network, publisher), 1);
}

#[test]
fn a_show_that_ends_in_a_minority_exits_with_a_warning_and_floods_after_the_partition() {
    let mut network = start_network(10);
    let zone = network.partition_hosts(0..4);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.set_zone(publisher, zone);
    network.run_for_seconds(40);
    let warning_count = count_warnings(&network, publisher);
    assert!(matches!(
        network.wait_until_stopped(publisher),
        Err(gust_publisher::PublishError::NotSpread {
            dropped_count: 0,
            ..
        })
    ));
    assert_eq!(count_warnings(&network, publisher), warning_count + 1);
    network.heal_partitions();
    network.run_for_seconds(15);
    let last_sequence = get_last_sequence(&network, publisher);
    let shows = list_confirmed_shows(&mut network);
    assert!(shows[0].is_final() && shows[0].last_sequence() == last_sequence);
}

#[test]
fn a_show_whose_partition_heals_during_the_last_copies_is_registered_at_the_exit() {
    for delay_seconds in [6, 9, 12, 15] {
        let mut network = start_network(10);
        let zone = network.partition_hosts(0..4);
        let publisher = start_with_identity(&mut network, Spool::default());
        network.set_zone(publisher, zone);
        network.run_for_seconds(40);
        network.update_client(publisher, Streamer::finish_input);
        network.run_for_seconds(delay_seconds);
        network.heal_partitions();
        network.wait_until_saved(publisher);
        let state = (list_registered(&network, publisher).last()).map(|record| record.state);
        assert_eq!(state, Some(Ended), "after {delay_seconds} s");
    }
}

#[test]
fn the_show_of_an_exported_key_is_closed_but_not_final_and_is_reported_once_revoked() {
    let mut network = start_network(5);
    let key = create_session_key(&create_channel(0).0, 5, START_SECONDS..=START_SECONDS + 600);
    let publisher = start_publisher(&mut network, Credentials::Session(key), Spool::default());
    network.run_for_seconds(6);
    network.wait_until_saved(publisher);
    let shows = list_confirmed_shows(&mut network);
    assert!(shows[0].is_closed() && !shows[0].is_final() && !shows[0].is_revoked());
    revoke_keys(&mut network, 6);
    let shows = list_confirmed_shows(&mut network);
    assert!(shows[0].is_revoked() && shows[0].title().is_none());
}

#[test]
fn a_vouch_or_a_restart_with_the_identity_key_restores_a_revoked_show() {
    for (is_restarted, has_ended) in [(false, false), (false, true), (true, true)] {
        let mut network = start_network(10);
        let key = create_session_key(&create_channel(0).0, 5, START_SECONDS..=START_SECONDS + 600);
        let publisher = start_publisher(&mut network, Credentials::Session(key), Spool::default());
        network.run_for(Duration::from_millis(8500));
        match has_ended {
            true => network.wait_until_saved(publisher),
            false => network.kill_process(publisher),
        }
        revoke_keys(&mut network, 6);
        assert!(list_confirmed_shows(&mut network)[0].is_revoked());
        let spool = copy_spool(&network, publisher);
        if is_restarted {
            let restarted = start_with_identity(&mut network, spool);
            network.run_for_seconds(5);
            network.wait_until_saved(restarted);
        } else {
            let key = SessionKey::derive_explicit_voucher(&create_channel(0).0);
            let (journal, unix_ms) = (spool.load_state().journal, network.now().unix_ms);
            let first = journal.segments()[0];
            assert!(
                journal
                    .sign_records(&key, unix_ms, |segment| *segment != first)
                    .is_empty()
            );
            assert!(
                journal
                    .sign_records(&key, unix_ms + 4 * 3_600_000, |_| true)
                    .is_empty()
            );
            let records = journal.sign_records(&key, unix_ms, |_| true);
            let description = network.get_network().clone();
            let task =
                async move { gust_net::client::register_records(&description, &records).await };
            assert_eq!(network.run_task(task), Ok(()));
        }
        let show = list_confirmed_shows(&mut network).pop().unwrap();
        assert_eq!(
            (show.is_revoked(), show.is_final(), show.title()),
            (false, has_ended, Some("Speedrun"))
        );
        let saved = network.get_client(publisher).list_saved_sequences();
        assert_eq!(show.last_sequence(), saved.last().copied());
    }
}

#[test]
fn a_fetch_of_a_show_without_a_countersigned_record_calls_no_vouched_sequence_revoked() {
    let mut network = start_network(5);
    let key = create_session_key(&create_channel(0).0, 5, START_SECONDS..=START_SECONDS + 600);
    let (mut spool, mut shows) = (Spool::default(), Vec::new());
    // Only the newest 32 broadcasts get a countersigned record.
    for _ in 0..35 {
        let publisher = start_publisher(&mut network, Credentials::Session(key.clone()), spool);
        network.run_for_seconds(5);
        network.wait_until_saved(publisher);
        shows.push(network.get_client(publisher).list_parts());
        spool = copy_spool(&network, publisher);
    }
    revoke_keys(&mut network, 6);
    let restarted = start_with_identity(&mut network, spool);
    network.run_for_seconds(10);
    network.wait_until_saved(restarted);
    let listed = list_confirmed_shows(&mut network);
    assert_eq!(listed.iter().filter(|show| show.is_revoked()).count(), 3);
    for expected in &shows[..4] {
        let bound = gust_viewer::fetch::Bound::Show(expected[0].header.broadcast);
        let fetch = gust_testnet::run_fetch(network.configure_viewer(), get_channel(), bound, None);
        let outcome = network.run_task(fetch);
        assert_eq!((outcome.exit_code, &outcome.messages), (0, &Vec::new()));
        assert!(outcome.list_parts() == *expected);
    }
}

#[test]
fn a_newer_key_calls_nothing_saved_that_its_restored_journal_lacks() {
    // The restored state directory runs with each of these keys, and the first key is revoked before the last run.
    for serials in [[5, 6], [6, 6]] {
        let mut network = start_network(10);
        let start_run = |network: &mut TestNetwork, serial, spool| {
            let sequences = START_SECONDS..=START_SECONDS + 600;
            let key = create_session_key(&create_channel(0).0, serial, sequences);
            start_publisher(network, Credentials::Session(key), spool)
        };
        let first = start_run(&mut network, 5, Spool::default());
        network.run_for(Duration::from_millis(8500));
        let mut spool = copy_spool(&network, first);
        let open_sequence = get_last_sequence(&network, first).unwrap();
        network.wait_until(2 * SECOND, |network| {
            get_last_sequence(network, first) > Some(open_sequence)
        });
        network.wait_until_saved(first);
        for (index, serial) in serials.into_iter().enumerate() {
            if index == 1 {
                revoke_keys(&mut network, 6);
            }
            let run = start_run(&mut network, serial, spool);
            network.run_for_seconds(10);
            let _ = crate::takeover::finish_publisher(&mut network, run);
            spool = copy_spool(&network, run);
        }
        let mut expected = network.get_client(first).list_parts();
        let bound = gust_viewer::fetch::Bound::Show(expected[0].header.broadcast);
        expected.retain(|part| part.header.position.sequence < open_sequence);
        let fetch = gust_testnet::run_fetch(network.configure_viewer(), get_channel(), bound, None);
        let outcome = network.run_task(fetch);
        let messages = outcome.messages.join("\n");
        assert!(
            outcome.list_parts() == expected && outcome.exit_code == 4,
            "{serials:?}: {messages}"
        );
    }
}

#[test]
fn a_long_broadcast_renews_its_record_after_an_hour() {
    gust_log::fixtures::elide_signing_on_this_thread();
    let mut network = start_network(3);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(3610);
    let counts = Vec::from_iter(
        list_registered(&network, publisher)
            .iter()
            .map(|record| record.progress.segment_count()),
    );
    assert!(matches!(counts[..], [0..=1, 3599..=3602]), "{counts:?}");
}

#[test]
fn a_show_is_registered_and_listed_with_a_fifth_colluding_and_a_fifth_absent() {
    for seed in 0..5 {
        let config = NetworkConfig {
            seed,
            relay_count: 60,
            bootstrap_count: 16,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let mut relays = Vec::from_iter(0..60);
        fastrand::Rng::with_seed(seed).shuffle(&mut relays);
        network.start_attack(
            &relays[..12],
            &[Behaviour::HideSegments, Behaviour::DropControl],
        );
        relays[12..24]
            .iter()
            .for_each(|&index| network.pause_process(index));
        let publisher = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(15);
        network.wait_until_saved(publisher);
        assert_eq!(count_warnings(&network, publisher), 0, "seed {seed}");
        let started_at = network.now().instant;
        assert!(
            list_confirmed_shows(&mut network)[0].is_final(),
            "seed {seed}"
        );
        assert!(network.now().instant - started_at < SECOND, "seed {seed}");
    }
}

#[test]
fn a_restart_with_a_newer_exported_key_closes_the_show_of_a_revoked_one() {
    let mut network = start_network(5);
    let [older, newer] = [5, 6].map(|serial| {
        Credentials::Session(create_session_key(
            &create_channel(0).0,
            serial,
            START_SECONDS..=START_SECONDS + 600,
        ))
    });
    let killed = start_publisher(&mut network, older, Spool::default());
    network.run_for_seconds(8);
    network.kill_process(killed);
    revoke_keys(&mut network, 6);
    assert!(list_confirmed_shows(&mut network)[0].is_revoked());
    let spool = copy_spool(&network, killed);
    let restarted = start_publisher(&mut network, newer, spool);
    network.run_for_seconds(15);
    // The kill came between the upload and the write of a part, which only the revoked key states.
    let result = crate::takeover::finish_publisher(&mut network, restarted);
    let abandoned = crate::takeover::list_abandoned(&network, restarted);
    assert_eq!(result, Err(PublishError::NotSaved { segment_count: 1 }));
    let saved = network.get_client(killed).list_saved_sequences();
    assert_eq!(abandoned[0].0, saved.last().unwrap() + 1);
    let shows = list_confirmed_shows(&mut network);
    assert!(
        shows.len() == 2
            && shows
                .iter()
                .all(|show| show.is_closed() && !show.is_revoked())
    );
    assert_eq!(
        shows[1].last_sequence(),
        get_last_sequence(&network, killed)
    );
}

#[test]
fn a_pause_that_outlasts_the_exported_key_still_closes_the_show() {
    let mut network = start_network(5);
    let last_sequence = network.now().unix_ms / 1000 + 15;
    let key = create_session_key(&create_channel(0).0, 5, START_SECONDS..=last_sequence);
    let publisher = start_publisher(&mut network, Credentials::Session(key), Spool::default());
    network.run_for_seconds(6);
    network.pause_process(publisher);
    network.run_for_seconds(100);
    network.resume_process(publisher);
    network.wait_until(30 * SECOND, |network| {
        network.get_client(publisher).get_result().is_some()
    });
    let shows = list_confirmed_shows(&mut network);
    assert!(shows.len() == 1 && shows[0].is_closed());
    assert_eq!(
        shows[0].last_sequence(),
        get_last_sequence(&network, publisher)
    );
}

#[test]
fn record_states_the_delay_of_a_late_backlog_while_the_broadcast_runs() {
    for (outage_seconds, expected) in [(20, None), (100, Some(gust_log::SaveDelay(128)))] {
        let mut network = start_network(5);
        let publisher = start_with_identity(&mut network, Spool::default());
        network.run_for_seconds(5);
        network.partition_hosts([publisher]);
        network.run_for_seconds(outage_seconds);
        network.heal_partitions();
        network.run_for_seconds(40);
        let record = list_registered(&network, publisher).pop().unwrap();
        assert_eq!((record.state, record.get_field()), (Open, Ok(expected)));
    }
}
