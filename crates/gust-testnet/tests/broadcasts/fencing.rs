//! Encoders that know of each other never release the same sequence. `FENCING_SEEDS=2000` runs more seeds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fastrand::Rng;
use gust_log::{BroadcastId, ControlRecord, RelayLease};
use gust_publisher::{PublisherEvent, PublisherWarning};
use gust_testnet::{Client, Host, HostState, Spool, Streamer};
use gust_wire::{IngestMessage, Input, SessionMessage};

use crate::publishing::{copy_spool, start_with_identity};
use crate::restarts::{is_live, revoke_used_keys, start_seeded_network};
use crate::*;

const DEFAULT_SEED_COUNT: u64 = 24;

/// A primary and its standbys, and what relays have received from them.
struct Encoders {
    network: TestNetwork,
    clients: Vec<Client<Streamer>>,
    /// The broadcasts of which relays have received a header, by sequence.
    released: Rc<RefCell<BTreeMap<u64, BTreeSet<BroadcastId>>>>,
    lease_request_count: Rc<RefCell<usize>>,
}

impl Encoders {
    /// Returns once the first of `encoder_count` is live, and the others have waited for 5 s.
    fn start(seed: u64, relay_count: usize, encoder_count: usize) -> Self {
        Self::start_on(start_seeded_network(seed, relay_count), encoder_count)
    }

    fn start_on(network: TestNetwork, encoder_count: usize) -> Self {
        let mut encoders = Self {
            network,
            clients: Vec::new(),
            released: Rc::default(),
            lease_request_count: Rc::default(),
        };
        let (released, count) = (
            encoders.released.clone(),
            encoders.lease_request_count.clone(),
        );
        encoders.network.set_observer(move |_, _, _, input| {
            let Input::Message { message, .. } = input else {
                return;
            };
            *count.borrow_mut() += usize::from(is_lease_message(message));
            if let Some(header) = message.header() {
                let mut released = released.borrow_mut();
                (released.entry(header.position.sequence).or_default()).insert(header.broadcast);
            }
        });
        for _ in 0..encoder_count {
            encoders.add_encoder();
        }
        encoders
    }

    fn add_encoder(&mut self) {
        let client = start_with_identity(&mut self.network, Spool::default());
        self.clients.push(client);
        self.network.run_for_seconds(5);
    }

    /// Returns once every running relay has had 5 s to learn of `count` new ones.
    fn add_relays(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.network.add_relay());
        self.network.run_for_seconds(5);
    }

    /// Announces the departure of the relay at `index`, and stops it a second later.
    fn remove_relay(&mut self, index: usize) {
        let network = &mut self.network;
        let key = &network.get_relay_host(index).settings.key;
        let lease = RelayLease::sign_departure(key, network.now().unix_ms);
        let probe = network.connect_probe(index);
        let record = ControlRecord::Lease(lease);
        network.send_message(probe, gust_wire::ControlMessage::Submit(record));
        network.run_for_seconds(1);
        match index % 2 {
            0 => network.kill_process(index),
            _ => network.cut_power(index),
        }
    }

    fn find_fork(&self) -> Option<u64> {
        let released = self.released.borrow();
        (released.iter()).find_map(|(&sequence, ids)| (ids.len() > 1).then_some(sequence))
    }

    fn get_newest_release(&self) -> (u64, BroadcastId) {
        let released = self.released.borrow();
        let (&sequence, ids) = released.last_key_value().unwrap();
        (sequence, *ids.last().unwrap())
    }

    /// Returns whether a relay has received a header of the last two seconds.
    fn is_streaming(&self) -> bool {
        self.get_newest_release().0 + 2 >= self.network.now().unix_ms / 1000
    }

    /// Returns the time until a relay receives a header of a further broadcast.
    fn measure_takeover(&mut self) -> Duration {
        let (previous, released) = (self.get_newest_release().1, self.released.clone());
        self.network.wait_until(90 * SECOND, |_| {
            let released = released.borrow();
            released.last_key_value().unwrap().1.last() != Some(&previous)
        })
    }

    /// Resets the connections that a partition has cut, so that no relay reports them to a standby.
    fn reset_cut_connections(&mut self) {
        for &client in &self.clients {
            for relay in 0..self.network.count_relays() {
                for (connection, peer) in self.network.list_connections(relay) {
                    if peer == Some(client.into()) && !self.network.is_reachable(relay, client) {
                        self.network.reset_connection(relay, connection);
                    }
                }
            }
        }
    }

    /// Kills the encoder at `index`, and starts it with its state directory in the same zone.
    fn restart_encoder(&mut self, index: usize, zone: Zone) {
        self.network.kill_process(self.clients[index]);
        let spool = copy_spool(&self.network, self.clients[index]);
        self.clients[index] = start_with_identity(&mut self.network, spool);
        self.network.set_zone(self.clients[index], zone);
    }

    fn has_quorum_warning(&self, index: usize) -> bool {
        let expected = PublisherEvent::Warning(PublisherWarning::NoLeaseQuorum);
        let mut events = self
            .network
            .get_client(self.clients[index])
            .get_events()
            .iter();
        events.any(|(_, event)| *event == expected)
    }
}

fn is_lease_message(message: &Message) -> bool {
    matches!(
        message,
        Message::Ingest(IngestMessage::Lease(_) | IngestMessage::Standby(_))
    )
}

/// Makes `relays` hide notices, takeovers and records, and always answer `is_leased`.
fn falsify_leases(network: &mut TestNetwork, relays: &[usize], is_leased: bool) {
    for &relay in relays {
        network.set_message_filter(relay, move |_, message| {
            match message {
                Message::Ingest(IngestMessage::Standby(_)) => return None,
                Message::Ingest(IngestMessage::Leases { channel, .. }) => {
                    *message = Message::Ingest(IngestMessage::Leases {
                        channel: *channel,
                        is_leased,
                        takeovers: Vec::new(),
                    });
                }
                Message::Broadcast(BroadcastMessage::Records { records, .. }) => records.clear(),
                _ => {}
            }
            Some(Duration::ZERO)
        });
    }
}

/// Runs eight random faults, and returns the number of broadcasts. A fifth of the relays are absent or lie, and no
/// liar spans a partition.
fn run_faults(seed: u64) -> usize {
    run_faults_with(seed, false)
}

/// With `has_roster_changes`, relays also join and leave at the start and after the heals that follow a fault.
fn run_faults_with(seed: u64, has_roster_changes: bool) -> usize {
    let mut rng = Rng::with_seed(seed);
    let relay_count = rng.choice([3, 6, 9, 12, 24]).unwrap();
    let mut encoders = Encoders::start(seed, relay_count, rng.usize(2..=3));
    let mut relays = Vec::from_iter(0..relay_count);
    rng.shuffle(&mut relays);
    let (faulty, honest) = relays.split_at(relay_count / 5);
    match seed % 4 {
        0 => {}
        1 => (faulty.iter()).for_each(|&relay| encoders.network.cut_power(relay)),
        kind => falsify_leases(&mut encoders.network, faulty, kind == 2),
    }
    let mut zones = vec![Zone::MAIN; encoders.clients.len()];
    // The first two remain as bootstrap relays.
    let mut removable = Vec::from_iter(honest.iter().copied().filter(|&relay| relay > 1));
    let mut is_healed = true;
    for _ in 0..8 {
        if has_roster_changes && is_healed {
            let added_count = rng.usize(1..=3);
            encoders.add_relays(added_count);
            (removable.drain(..removable.len().min(rng.usize(..=added_count))))
                .for_each(|relay| encoders.remove_relay(relay));
        }
        let relay_count = encoders.network.count_relays();
        let (network, clients) = (&mut encoders.network, encoders.clients.clone());
        let live_index = clients.iter().position(|&client| is_live(network, client));
        let index = (live_index.filter(|_| rng.u8(..4) > 0)).unwrap_or(rng.usize(..clients.len()));
        let action = rng.u8(..11);
        match action {
            0 | 1 => zones[index] = network.partition_hosts([clients[index]]),
            2..=4 => {
                let count = rng.usize(1..relay_count);
                let zone = network.partition_hosts(rng.choose_multiple(0..relay_count, count));
                zones.fill_with(|| if rng.bool() { zone } else { Zone::MAIN });
                (clients.iter().zip(&zones))
                    .for_each(|(&client, &zone)| network.set_zone(client, zone));
            }
            5 => network.heal_partitions(),
            6 => network.pause_process(clients[index]),
            7 => network.update_client(clients[index], |streamer, now| streamer.finish_input(now)),
            8 => network.kill_process(clients[index]),
            9 => revoke_used_keys(network, &clients),
            _ => {
                let relay = *rng.choice(honest).unwrap();
                network.kill_process(relay);
                network.start_relay(relay);
            }
        }
        if rng.u8(..4) > 0 {
            encoders.reset_cut_connections();
        }
        let max_ms = if rng.u8(..10) == 0 { 80_000 } else { 12_000 };
        (encoders.network).run_for(Duration::from_millis(rng.u64(..max_ms)));
        encoders.network.resume_process(clients[index]);
        if matches!(action, 7 | 8) {
            encoders.restart_encoder(index, zones[index]);
        }
        is_healed = rng.u8(..3) == 0;
        if is_healed {
            encoders.network.heal_partitions();
        }
    }
    encoders.network.heal_partitions();
    encoders.network.run_for_seconds(30);
    for _ in 0..60 {
        if !encoders.is_streaming() {
            encoders.network.run_for_seconds(1);
        }
    }
    assert_eq!(encoders.find_fork(), None, "seed {seed}");
    let network = &encoders.network;
    let live = (encoders.clients.iter()).filter(|&&client| {
        network.get_state(client) == HostState::Running && is_live(network, client)
    });
    assert_eq!(
        (live.count(), encoders.is_streaming()),
        (1, true),
        "seed {seed}"
    );
    let released = encoders.released.borrow();
    BTreeSet::from_iter(released.values().flatten()).len()
}

#[test]
fn no_mix_of_takeovers_heals_and_revocations_forks_the_channel_or_stops_it() {
    run_seeds(false);
}

#[test]
fn no_mix_of_faults_and_roster_changes_forks_the_channel_or_stops_it() {
    run_seeds(true);
}

fn run_seeds(has_roster_changes: bool) {
    let seed_count =
        std::env::var("FENCING_SEEDS").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let thread_count = if seed_count > DEFAULT_SEED_COUNT {
        4
    } else {
        1
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|first_seed| {
            let seeds = (first_seed..seed_count).step_by(thread_count as usize);
            let run_seed = |seed| {
                std::panic::catch_unwind(|| run_faults_with(seed, has_roster_changes))
                    .map_err(|_| seed)
            };
            scope.spawn(move || Vec::from_iter(seeds.map(run_seed)))
        }));
        (threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap()))
        .collect()
    });
    let failed_seeds = Vec::from_iter(results.iter().filter_map(|result| result.err()));
    let broadcast_count: usize = results.iter().flatten().sum();
    println!(
        "{broadcast_count} broadcasts; {} seeds failed",
        failed_seeds.len()
    );
    assert_eq!(failed_seeds, [0; 0]);
    assert!(broadcast_count as u64 > 2 * seed_count);
}

/// The seed restarts a primary, and then hides its standby for over a minute.
#[test]
fn a_restart_does_not_shorten_the_knowledge_of_a_standby() {
    run_faults(905);
}

/// The seed cuts off an encoder before it has signed a record, and four takeovers follow before its predecessor returns.
#[test]
fn later_takeovers_do_not_hide_one_that_has_no_record() {
    run_faults(1763);
}

#[test]
fn a_standby_takes_over_within_six_seconds_of_a_kill_with_a_fifth_absent_or_lying() {
    for (fault_index, name) in ["none", "absent", "lying"].into_iter().enumerate() {
        let mut delays = Vec::from_iter((0..10).map(|seed| {
            let mut encoders = Encoders::start(seed, 25, 2);
            let order = encoders.network.get_storage_order(0, get_channel());
            let faulty = [1, 5, 6, 7, 8].map(|rank| order[rank]);
            match fault_index {
                0 => {}
                1 => (faulty.iter()).for_each(|&relay| encoders.network.cut_power(relay)),
                _ => falsify_leases(&mut encoders.network, &faulty, true),
            }
            (encoders.network).run_for(Duration::from_millis(10_000 + 100 * seed));
            assert!(encoders.is_streaming());
            encoders.network.kill_process(encoders.clients[0]);
            encoders.measure_takeover()
        }));
        delays.sort_unstable();
        println!("faulty relays: {name}; takeovers: {delays:.1?}");
        assert!(delays[9] < 6 * SECOND);
    }
}

/// Moves the first encoder and the channel's five homes, of 12 relays, behind a partition.
fn enter_minority(encoders: &mut Encoders) -> Zone {
    let order = encoders.network.get_storage_order(0, get_channel());
    let homes = order[..5].iter().map(|&relay| Host::from(relay));
    (encoders.network).partition_hosts(homes.chain([encoders.clients[0].into()]))
}

#[test]
fn a_streamer_without_a_standby_streams_in_a_minority_and_asks_for_no_lease() {
    let mut encoders = Encoders::start(0, 12, 1);
    let zone = enter_minority(&mut encoders);
    encoders.network.run_for_seconds(20);
    assert!(encoders.is_streaming());
    encoders.restart_encoder(0, zone);
    encoders.network.run_for_seconds(20);
    assert!(encoders.is_streaming());
    assert_eq!(*encoders.lease_request_count.borrow(), 0);
}

#[test]
fn a_primary_knows_of_its_standby_after_a_restart_and_forgets_it_after_ten_minutes() {
    for (absent_seconds, is_restarted) in [(0, false), (0, true), (610, false), (610, true)] {
        let mut encoders = Encoders::start(0, 12, 2);
        encoders.network.kill_process(encoders.clients[1]);
        // A kill after this loses no write.
        (encoders.network).run_for(Duration::from_millis(1000 * absent_seconds + 100));
        let zone = enter_minority(&mut encoders);
        if is_restarted {
            encoders.restart_encoder(0, zone);
        }
        encoders.network.run_for_seconds(20);
        let is_paired = absent_seconds == 0;
        assert_eq!(encoders.is_streaming(), !is_paired);
        assert_eq!(encoders.has_quorum_warning(0), is_paired);
        encoders.network.heal_partitions();
        encoders.network.run_for_seconds(10);
        assert!(encoders.is_streaming());
        encoders.network.wait_until_saved(encoders.clients[0]);
    }
}

/// Returns whether a primary streams in a minority, after 610 s in which its standby and `silent_count` of 12 relays were silent.
fn check_streaming_after_silence(silent_count: usize) -> bool {
    let mut encoders = Encoders::start(0, 12, 2);
    encoders.network.pause_process(encoders.clients[1]);
    let order = encoders.network.get_storage_order(0, get_channel());
    let silent = &order[12 - silent_count..];
    (silent.iter()).for_each(|&index| encoders.network.pause_process(index));
    encoders.network.run_for_seconds(610);
    (silent.iter()).for_each(|&index| encoders.network.resume_process(index));
    enter_minority(&mut encoders);
    encoders.network.run_for_seconds(20);
    encoders.is_streaming()
}

#[test]
fn a_primary_does_not_forget_a_standby_while_a_third_of_its_registrars_are_silent() {
    assert!(!check_streaming_after_silence(4));
}

/// It cannot tell that standby from one that has stopped, beside relays that are absent.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_primary_forgets_a_standby_that_is_cut_off_with_few_relays() {
    assert!(!check_streaming_after_silence(2), "known issue");
}

#[test]
fn a_relay_cannot_invent_a_takeover() {
    let mut encoders = Encoders::start(0, 12, 2);
    let key = SessionKey::from_identity(&create_channel(1).0);
    let sequence = encoders.network.now().unix_ms / 1000 + 3;
    let mut notice = get_identity_key().sign_encoder_notice(1, sequence, true);
    notice.delegation = key.delegation;
    let liar = encoders.network.get_storage_order(0, get_channel())[7];
    encoders
        .network
        .set_message_filter(liar, move |_, message| {
            if let Message::Ingest(IngestMessage::Leases { takeovers, .. }) = message {
                takeovers.push(notice.clone());
            }
            Some(Duration::ZERO)
        });
    let broadcast = encoders.get_newest_release().1;
    encoders.network.run_for_seconds(20);
    assert!(encoders.is_streaming() && encoders.get_newest_release().1 == broadcast);
}

/// The primary's lookups have filled its storage order with answers from before any change of the roster.
fn start_long_show(seed: u64, relay_count: usize, encoder_count: usize) -> Encoders {
    let mut encoders = Encoders::start(seed, relay_count, encoder_count);
    encoders.network.run_for_seconds(300);
    encoders
}

#[test]
fn a_majority_of_an_earlier_roster_is_no_quorum_after_relays_have_joined() {
    for (seed, (old_count, added_count)) in (0..12).zip([(5, 3), (5, 9), (9, 4)].repeat(4)) {
        // In half of the runs the primary already holds a lease when the relays join.
        let mut encoders = start_long_show(seed, old_count, 1 + seed as usize % 2);
        encoders.add_relays(added_count);
        if let Some(&standby) = encoders.clients.get(1) {
            encoders.network.kill_process(standby);
        }
        encoders.add_encoder();
        assert!(encoders.is_streaming(), "seed {seed}");
        let minority = (0..old_count / 2 + 1).map(Host::from);
        (encoders.network).partition_hosts(minority.chain([encoders.clients[0].into()]));
        if seed >= 6 {
            // One relay of the minority also hides the relays that have joined.
            let ids =
                Vec::from_iter((0..old_count).map(|index| encoders.network.get_contact(index).id));
            encoders.network.set_message_filter(0, move |_, message| {
                if let Message::Session(SessionMessage::Relays { relays, .. }) = message {
                    relays.retain(|relay| ids.contains(&Some(relay.id())));
                }
                Some(Duration::ZERO)
            });
        }
        encoders.reset_cut_connections();
        encoders.network.run_for_seconds(40);
        let standby = *encoders.clients.last().unwrap();
        assert!(is_live(&encoders.network, standby), "seed {seed}");
        assert_eq!(encoders.find_fork(), None, "seed {seed}");
        assert!(encoders.has_quorum_warning(0), "seed {seed}");
    }
}

#[test]
fn a_paired_primary_streams_while_relays_are_replaced_and_its_standby_then_takes_over() {
    for (seed, (old_count, replaced_count)) in (0..6).zip([(5, 3), (9, 6), (22, 16)].repeat(2)) {
        let mut encoders = start_long_show(seed, old_count, 2);
        encoders.add_relays(replaced_count);
        for index in 0..replaced_count {
            encoders.remove_relay(index);
            encoders.network.run_for_seconds(5);
        }
        for _ in 0..20 {
            assert!(encoders.is_streaming(), "seed {seed}");
            encoders.network.run_for_seconds(1);
        }
        assert!(!encoders.has_quorum_warning(0), "seed {seed}");
        encoders.network.kill_process(encoders.clients[0]);
        let delay = encoders.measure_takeover();
        println!("seed {seed}: takeover after {delay:.1?}");
        assert!(delay < 15 * SECOND, "seed {seed}");
        assert_eq!(encoders.find_fork(), None, "seed {seed}");
    }
}

#[test]
fn a_primary_streams_when_a_standby_starts_after_most_relays_were_replaced() {
    for (seed, (old_count, replaced_count)) in (0..6).zip([(5, 3), (5, 4), (9, 6)].repeat(2)) {
        let mut encoders = start_long_show(seed, old_count, 1);
        encoders.add_relays(replaced_count);
        // Relay 0 stays, since the standby needs a bootstrap relay.
        (1..=replaced_count).for_each(|index| encoders.remove_relay(index));
        encoders.network.run_for_seconds(15);
        encoders.add_encoder();
        encoders.network.run_for_seconds(5);
        for _ in 0..20 {
            assert!(encoders.is_streaming(), "seed {seed}");
            encoders.network.run_for_seconds(1);
        }
        assert!(*encoders.lease_request_count.borrow() > 0);
        assert!(
            !is_live(&encoders.network, encoders.clients[1]),
            "seed {seed}"
        );
    }
}

#[test]
fn a_fifth_that_lists_only_itself_gives_a_cut_off_primary_no_quorum() {
    let mut encoders = Encoders::start(0, 20, 2);
    let liars = encoders.network.get_storage_order(0, get_channel())[..4].to_vec();
    let ids = Vec::from_iter(
        liars
            .iter()
            .map(|&index| encoders.network.get_contact(index).id),
    );
    for &liar in &liars {
        let ids = ids.clone();
        encoders
            .network
            .set_message_filter(liar, move |_, message| {
                if let Message::Session(SessionMessage::Relays { relays, .. }) = message {
                    relays.retain(|relay| ids.contains(&Some(relay.id())));
                }
                Some(Duration::ZERO)
            });
    }
    encoders.network.run_for_seconds(10);
    assert!(encoders.is_streaming());
    let hosts = liars.into_iter().map(Host::from);
    (encoders.network).partition_hosts(hosts.chain([encoders.clients[0].into()]));
    encoders.reset_cut_connections();
    encoders.network.run_for_seconds(60);
    assert!(is_live(&encoders.network, encoders.clients[1]));
    assert_eq!(encoders.find_fork(), None);
}

#[test]
fn a_standby_with_a_quorum_takes_over_while_most_homes_are_cut_off_with_the_primary() {
    for (seed, relay_count) in (0..8).zip([7, 12].repeat(4)) {
        let mut encoders = Encoders::start(seed, relay_count, 2);
        encoders.network.run_for_seconds(10);
        let primary = encoders.clients[0];
        let order = encoders.network.get_storage_order(0, get_channel());
        let homes = order[..3].iter().map(|&relay| Host::from(relay));
        (encoders.network).partition_hosts(homes.chain([primary.into()]));
        if seed >= 4 {
            encoders.reset_cut_connections();
        }
        encoders.network.run_for_seconds(4);
        if seed % 4 >= 2 {
            encoders.network.kill_process(primary);
        }
        let delay = encoders.measure_takeover();
        println!("seed {seed}: takeover after {delay:.1?}");
        assert!(delay < 60 * SECOND, "seed {seed}");
        encoders.network.run_for_seconds(10);
        encoders.network.heal_partitions();
        encoders.network.run_for_seconds(90);
        assert!(encoders.is_streaming(), "seed {seed}");
        assert_eq!(encoders.find_fork(), None, "seed {seed}");
    }
}

#[test]
fn a_standby_does_not_take_a_free_quorum_for_the_stop_of_a_primary_that_holds_no_lease() {
    let mut encoders = Encoders::start(0, 7, 1);
    for relay in 0..7 {
        encoders.network.set_message_filter(relay, |_, message| {
            (!matches!(message, Message::Ingest(IngestMessage::Standby(_))))
                .then_some(Duration::ZERO)
        });
    }
    encoders.add_encoder();
    let order = encoders.network.get_storage_order(0, get_channel());
    let homes = order[..3].iter().map(|&relay| Host::from(relay));
    (encoders.network).partition_hosts(homes.chain([encoders.clients[0].into()]));
    encoders.reset_cut_connections();
    encoders.network.run_for_seconds(90);
    assert!(encoders.is_streaming());
    assert!(!is_live(&encoders.network, encoders.clients[1]));
}

/// Returns a primary and its standby on `relay_count` relays whose leases lapse after 90 s.
fn start_with_short_leases(relay_count: usize) -> Encoders {
    let config = gust_testnet::NetworkConfig {
        relay_count,
        ..Default::default()
    };
    let lease = gust_log::LeaseDuration::try_from(90).unwrap();
    let mut network =
        TestNetwork::start_with(config, move |settings| settings.network.lease = lease);
    network.run_for_seconds(100);
    Encoders::start_on(network, 2)
}

#[test]
fn registrars_that_lapse_beyond_a_partition_do_not_fork_paired_encoders() {
    for cut_off_index in 0..2 {
        let mut encoders = start_with_short_leases(30);
        let network = &mut encoders.network;
        let order = network.get_storage_order(0, get_channel());
        let cut_off = [&order[..2], &order[11..20]].concat();
        let zone = network.partition_hosts(cut_off);
        network.set_zone(encoders.clients[cut_off_index], zone);
        encoders.reset_cut_connections();
        encoders.network.run_for_seconds(180);
        assert_eq!(encoders.find_fork(), None, "cut_off_index={cut_off_index}");
        encoders.network.heal_partitions();
        encoders.network.run_for_seconds(90);
        assert_eq!(
            (encoders.find_fork(), encoders.is_streaming()),
            (None, true)
        );
    }
}

#[test]
fn paired_primary_streams_after_half_of_its_registrars_have_lapsed_or_most_have_left() {
    for has_departures in [false, true] {
        let mut encoders = start_with_short_leases(30);
        let order = encoders.network.get_storage_order(0, get_channel());
        match has_departures {
            true => (order[2..20].iter()).for_each(|&relay| encoders.remove_relay(relay)),
            false => (order[2..12].iter()).for_each(|&relay| encoders.network.cut_power(relay)),
        }
        encoders.network.run_for_seconds(120);
        assert_eq!(
            (encoders.find_fork(), encoders.is_streaming()),
            (None, true)
        );
    }
}

/// Two of the three remaining members are a quorum, and so is the third with the two relays that return to it.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_lapsed_relays_that_return_to_a_new_partition_fork_paired_encoders() {
    let mut encoders = start_with_short_leases(5);
    let zone = encoders.network.partition_hosts([0, 1]);
    encoders.network.run_for_seconds(120);
    encoders.network.set_zone(2, zone);
    encoders.network.set_zone(encoders.clients[1], zone);
    encoders.reset_cut_connections();
    encoders.network.run_for_seconds(90);
    assert_eq!(encoders.find_fork(), None, "known issue");
}

#[test]
fn relays_without_leases_in_a_minority_give_a_paired_primary_no_quorum() {
    let mut encoders = start_with_short_leases(30);
    let network = &mut encoders.network;
    let order = network.get_storage_order(0, get_channel());
    let cut_off = [&order[..2], &order[11..20]].concat();
    for &index in &cut_off {
        network.update_relay(index, |host, _| {
            let settings = &mut host.settings;
            let content = settings.advertisement.content().clone();
            settings.advertisement = gust_log::Signed::sign(content, &settings.key);
        });
        network.start_relay(index);
        network.run_for_seconds(2);
    }
    network.run_for_seconds(20);
    let zone = network.partition_hosts(cut_off);
    network.set_zone(encoders.clients[0], zone);
    encoders.network.run_for_seconds(15);
    assert!(encoders.is_streaming());
    encoders.network.run_for_seconds(45);
    assert!(!encoders.is_streaming());
}
