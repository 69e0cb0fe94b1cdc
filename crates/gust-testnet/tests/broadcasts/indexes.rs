//! The segment indexes of a real publisher, as a reader gets them from listings.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use gust_log::fixtures::create_session_key;
use gust_log::{
    BroadcastId, HOME_COUNT, Hash, Progress, SaveState, Statement, VerifiedSegmentIndex,
};
use gust_publisher::{Credentials, PublisherConfig, PublisherEvent};
use gust_testnet::{Client, Host, START_SECONDS, Spool, Streamer};
use gust_wire::{ArchiveMessage, Input, ShardMessage, measure_frame};

use crate::*;

/// The hashes and states of segments, by broadcast and sequence.
#[derive(Debug, Default, PartialEq, Eq)]
struct Facts {
    hashes: BTreeMap<(BroadcastId, u64), Hash>,
    states: BTreeMap<(BroadcastId, u64), SaveState>,
}

fn list_credentials() -> [Credentials; 2] {
    let identity = create_channel(0).0;
    let key = create_session_key(&identity, 1, START_SECONDS..=START_SECONDS + 3600);
    [Credentials::Identity(identity), Credentials::Session(key)]
}

fn configure_publisher(network: &TestNetwork, credentials: Credentials) -> PublisherConfig {
    PublisherConfig::new(network.get_network().clone(), credentials)
}

/// Returns what the events of `publishers` say about their whole segments.
fn collect_published(network: &TestNetwork, publishers: &[Client<Streamer>]) -> Facts {
    let (mut facts, mut resolved) = (Facts::default(), BTreeMap::new());
    let events =
        (publishers.iter()).flat_map(|&publisher| network.get_client(publisher).get_events());
    for (_, event) in events {
        match event {
            PublisherEvent::Published(part) => {
                let header = &part.header;
                (facts.hashes).insert((header.broadcast, header.position.sequence), header.hash());
            }
            PublisherEvent::Saved { last, .. } => {
                resolved.insert(last.position.sequence, SaveState::Saved);
                // A kill may lose the last part before it reaches the spool, so the receipts decide.
                let mut hashes = facts.hashes.iter_mut();
                let entry = hashes.rfind(|(key, _)| key.1 == last.position.sequence);
                *entry.unwrap().1 = last.hash;
            }
            PublisherEvent::Abandoned { sequence, .. } => {
                resolved.insert(*sequence, SaveState::Abandoned);
            }
            _ => {}
        }
    }
    let get_state = |sequence| {
        resolved
            .get(&sequence)
            .copied()
            .unwrap_or(SaveState::Pending)
    };
    facts.states = (facts.hashes.keys())
        .map(|&key| (key, get_state(key.1)))
        .collect();
    facts
}

fn list_statements(network: &mut TestNetwork, relay: usize) -> Vec<Statement> {
    let probe = network.connect_probe(relay);
    let request = ArchiveMessage::List {
        channel: get_channel(),
        first_sequence: START_SECONDS,
        last_sequence: START_SECONDS + 3600,
    };
    network.send_message(probe, request);
    let find_statements = |network: &TestNetwork| {
        (network.get_client(probe).messages.iter()).find_map(|message| match message {
            Message::Archive(ArchiveMessage::Listing(listing)) => Some(listing.statements.clone()),
            _ => None,
        })
    };
    network.wait_until(SECOND, |network| find_statements(network).is_some());
    let statements = find_statements(network).unwrap();
    network.kill_process(probe);
    statements
}

/// Returns the verified indexes in the listing of one relay.
fn list_indexes(network: &mut TestNetwork, relay: usize) -> Vec<VerifiedSegmentIndex> {
    let (statements, network_id) = (list_statements(network, relay), network.get_network().id());
    Vec::from_iter(
        statements
            .into_iter()
            .filter_map(|statement| match statement {
                Statement::Index(index) => {
                    Some(VerifiedSegmentIndex::verify(index, Some(network_id)).unwrap())
                }
                _ => None,
            }),
    )
}

/// Returns the merge of the indexes that one relay lists.
fn read_facts(network: &mut TestNetwork, relay: usize) -> Facts {
    let (mut facts, mut merged) = (Facts::default(), BTreeMap::<_, Progress>::new());
    for index in list_indexes(network, relay) {
        for (sequence, &hash) in index.hashed_sequences().zip(&index.last_hashes) {
            let previous = facts.hashes.insert((index.broadcast, sequence), hash);
            assert!(previous.is_none_or(|previous| previous == hash));
        }
        let progress = merged.entry(index.broadcast).or_default();
        *progress = progress.merge(&index.progress);
    }
    for (broadcast, progress) in merged {
        for (offsets, state) in progress.iter_runs() {
            let keys = offsets.map(|offset| (broadcast, broadcast.first_sequence + offset));
            facts.states.extend(keys.map(|key| (key, state)));
        }
    }
    facts
}

fn count_segments(network: &TestNetwork, relay: usize) -> usize {
    network.get_relay(relay).archive_stats().segment_count as usize
}

#[test]
fn homes_hold_one_index_for_each_64_segments_and_repair_outlasts_them_all() {
    for credentials in list_credentials() {
        let mut network = start_network(12);
        let order = network.get_storage_order(0, get_channel());
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(140);
        network.wait_until_saved(publisher);
        let expected = collect_published(&network, &[publisher]);
        let windows =
            BTreeSet::from_iter(expected.hashes.keys().map(|(_, sequence)| sequence / 64));
        network.run_for_seconds(1);
        for &home in &order[..HOME_COUNT] {
            assert_eq!(read_facts(&mut network, home), expected);
            assert_eq!(list_indexes(&mut network, home).len(), windows.len());
        }
        for lost in order[..HOME_COUNT].chunks(3) {
            lost.iter().for_each(|&home| network.cut_power(home));
            network.run_for_seconds(60);
        }
        for &holder in &order[HOME_COUNT..2 * HOME_COUNT] {
            assert_eq!(count_segments(&network, holder), expected.hashes.len());
            assert_eq!(read_facts(&mut network, holder), expected);
        }
    }
}

#[test]
fn each_holder_of_shards_has_every_hash_and_state_after_all_homes_are_lost() {
    for credentials in list_credentials() {
        let mut network = start_network(30);
        let order = network.get_storage_order(0, get_channel());
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(70);
        network.wait_until_saved(publisher);
        (order[..HOME_COUNT].iter()).for_each(|&home| network.cut_power(home));
        let expected = collect_published(&network, &[publisher]);
        let mut holders = order[HOME_COUNT..].to_vec();
        holders.retain(|&relay| network.get_relay(relay).archive_stats().shard_count > 0);
        assert!(holders.len() >= 19, "{}", holders.len());
        for holder in holders {
            assert_eq!(count_segments(&network, holder), 0);
            assert_eq!(read_facts(&mut network, holder), expected);
        }
    }
}

#[test]
fn holders_of_shards_do_not_offer_the_indexes_of_their_blocks() {
    for credentials in list_credentials() {
        let mut network = start_network(30);
        let order = network.get_storage_order(0, get_channel());
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(30);
        network.wait_until_saved(publisher);
        // A restart schedules rounds for every channel that has statements.
        let holder = order[HOME_COUNT + 5];
        assert!(network.get_relay(holder).archive_stats().shard_count > 0);
        network.kill_process(holder);
        network.start_relay(holder);
        let offer_count = Rc::new(RefCell::new(0));
        let counter = Rc::clone(&offer_count);
        network.set_observer(move |_, _, sender, input| {
            let is_offer = matches!(
                input,
                Input::Message {
                    message: Message::Archive(ArchiveMessage::Offer(_)),
                    ..
                }
            );
            *counter.borrow_mut() += usize::from(is_offer && sender == Some(holder.into()));
        });
        network.run_for_seconds(40);
        assert_eq!(offer_count.take(), 0);
    }
}

#[test]
fn holders_with_further_statements_stop_listing_the_homes() {
    for credentials in list_credentials() {
        let mut network = start_network(30);
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(140);
        network.wait_until_saved(publisher);
        network.run_for_seconds(120);
        let listing_count = Rc::new(RefCell::new(0));
        let counter = Rc::clone(&listing_count);
        network.set_observer(move |_, _, _, input| {
            let is_listing = matches!(
                input,
                Input::Message {
                    message: Message::Archive(ArchiveMessage::Listing(_)),
                    ..
                }
            );
            *counter.borrow_mut() += usize::from(is_listing);
        });
        network.run_for_seconds(60);
        assert_eq!(listing_count.take(), 0);
    }
}

#[test]
fn abandoned_ranges_outlast_the_homes_and_the_publisher() {
    for credentials in list_credentials() {
        let mut network = start_network(12);
        let order = network.get_storage_order(0, get_channel());
        let config = configure_publisher(&network, credentials);
        let max_spool_bytes = 20_000;
        let config = PublisherConfig {
            max_spool_bytes,
            ..config
        };
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(10);
        // Two domains give receipts but save nothing, so the full spool abandons its oldest segments.
        network.partition_hosts([Host::from(publisher), order[0].into(), order[1].into()]);
        network.run_for_seconds(90);
        network.heal_partitions();
        network.run_for_seconds(60);
        network.cut_power(publisher);
        let published = collect_published(&network, &[publisher]);
        for lost in order[..HOME_COUNT].chunks(3) {
            network.run_for_seconds(30);
            lost.iter().for_each(|&home| network.cut_power(home));
        }
        network.run_for_seconds(30);

        let facts = read_facts(&mut network, order[HOME_COUNT]);
        let states = BTreeSet::from_iter(facts.states.values().copied());
        assert!(states.contains(&SaveState::Abandoned) && states.contains(&SaveState::Saved));
        let unstated_count = published.states.len() - facts.states.len();
        assert!(unstated_count <= 2, "{unstated_count}");
        for (position, (key, &state)) in facts.states.iter().rev().enumerate() {
            // Only a later index would have stated the last save.
            let is_last_save = position == 0 && state == SaveState::Pending;
            assert!(state == published.states[key] || is_last_save, "{key:?}");
        }
        for (key, &hash) in &published.hashes {
            let is_named = facts.hashes.get(key) == Some(&hash);
            assert!(
                is_named || published.states[key] == SaveState::Pending,
                "{key:?}"
            );
        }
    }
}

#[test]
fn each_hash_is_stated_with_its_receipt_and_counts_the_segment_as_pending() {
    for credentials in list_credentials() {
        let mut network = start_network(6);
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(10);
        let count_saved =
            |network: &TestNetwork| network.get_client(publisher).list_saved_sequences().len();
        let saved_count = count_saved(&network) + 1;
        network.wait_until(2 * SECOND, |network| count_saved(network) == saved_count);
        network.run_for(SECOND / 2);
        network.cut_power(publisher);
        let mut expected = collect_published(&network, &[publisher]);
        expected
            .states
            .retain(|_, state| *state == SaveState::Saved);
        expected
            .hashes
            .retain(|key, _| expected.states.contains_key(key));
        expected
            .states
            .last_entry()
            .unwrap()
            .insert(SaveState::Pending);
        for home in network
            .get_storage_order(0, get_channel())
            .into_iter()
            .take(HOME_COUNT)
        {
            assert_eq!(read_facts(&mut network, home), expected);
        }
    }
}

/// Returns the relays whose receipts made the first segment saved.
fn find_first_savers(network: &TestNetwork, publisher: Client<Streamer>) -> Option<Vec<usize>> {
    let mut events = network.get_client(publisher).get_events().iter();
    events.find_map(|(_, event)| match event {
        PublisherEvent::Saved { receipts, .. } => (receipts
            .iter()
            .map(|receipt| network.find_relay(receipt.record.relay)))
        .collect(),
        _ => None,
    })
}

#[test]
fn first_save_is_stated_durably_although_the_flood_admits_no_record() {
    for (credentials, is_flood_limited) in (list_credentials().into_iter())
        .flat_map(|credentials| [(credentials.clone(), false), (credentials, true)])
    {
        let mut network = start_network(30);
        let key = credentials.to_statement_key();
        let order = network.get_storage_order(0, get_channel());
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        let probes = Vec::from_iter(
            order[..HOME_COUNT]
                .iter()
                .map(|&home| network.connect_probe(home)),
        );
        // Each of these requests spends eight versions of the channel's budget.
        for batch in (0..10_u64).filter(|_| is_flood_limited) {
            let sign_next = |index| {
                sign_record(
                    &network,
                    &key,
                    500 - 8 * batch - index,
                    BroadcastState::Open,
                )
            };
            let (channel, records) = (get_channel(), Vec::from_iter((0..8).map(sign_next)));
            for &probe in &probes {
                let records = records.clone();
                network.send_message(probe, BroadcastMessage::Register { channel, records });
            }
        }
        network.wait_until(10 * SECOND, |network| {
            find_first_savers(network, publisher).is_some()
        });
        network.cut_power(publisher);
        let savers = find_first_savers(&network, publisher).unwrap();
        savers.iter().for_each(|&relay| network.cut_power(relay));
        let published = collect_published(&network, &[publisher]);
        let (&position, hash) = published.hashes.first_key_value().unwrap();
        for relay in savers {
            network.start_relay(relay);
            let id = network.get_contact(relay).id;
            let is_named = |record: &SignedBroadcastRecord| {
                record.broadcast == position.0
                    && record.holders.iter().any(|holder| Some(*holder) == id)
            };
            assert!(list_records(&network, relay).iter().any(is_named));
            assert_eq!(
                read_facts(&mut network, relay).hashes.get(&position),
                Some(hash)
            );
        }
    }
}

#[test]
fn abandoned_segments_are_stated_within_seconds() {
    let mut network = start_network(12);
    let order = network.get_storage_order(0, get_channel());
    let [credentials, _] = list_credentials();
    let config = PublisherConfig {
        max_spool_bytes: 20_000,
        ..configure_publisher(&network, credentials)
    };
    let publisher = network.start_publisher_with(config, Spool::default());
    network.run_for_seconds(10);
    network.partition_hosts([Host::from(publisher), order[0].into(), order[1].into()]);
    let find_abandoned = |network: &TestNetwork| {
        let mut events = network.get_client(publisher).get_events().iter();
        events.find_map(|(_, event)| match event {
            PublisherEvent::Abandoned { sequence, .. } => Some(*sequence),
            _ => None,
        })
    };
    network.wait_until(60 * SECOND, |network| find_abandoned(network).is_some());
    let sequence = find_abandoned(&network).unwrap();
    network.run_for_seconds(3);
    network.cut_power(publisher);
    network.heal_partitions();
    let is_abandoned = |broadcast: BroadcastId, progress: &Progress| {
        progress.get_state(sequence - broadcast.first_sequence) == Some(SaveState::Abandoned)
    };
    let indexes = list_indexes(&mut network, order[0]);
    assert!(
        indexes.iter().any(|index| index.first_sequence <= sequence
            && is_abandoned(index.broadcast, &index.progress))
    );
}

#[test]
fn further_copies_have_the_indexes_at_the_exit() {
    for credentials in list_credentials() {
        let mut network = start_network(20);
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(70);
        network.wait_until_saved(publisher);
        let order = network.get_storage_order(0, get_channel());
        (order[..HOME_COUNT].iter()).for_each(|&home| network.cut_power(home));
        network.run_for_seconds(1);
        let expected = collect_published(&network, &[publisher]);
        for &holder in &order[HOME_COUNT..HOME_COUNT + 2] {
            assert_eq!(read_facts(&mut network, holder), expected);
        }
    }
}

#[test]
fn restarted_publisher_indexes_the_backlog_of_its_earlier_run() {
    for credentials in list_credentials() {
        let mut network = start_network(6);
        let home = network.get_storage_order(0, get_channel())[0];
        let config = configure_publisher(&network, credentials);
        let first = network.start_publisher_with(config.clone(), Spool::default());
        network.run_for_seconds(10);
        network.partition_hosts([first]);
        network.run_for_seconds(80);
        network.kill_process(first);
        let spool = network.get_client(first).get_spool().clone();
        let second = network.start_publisher_with(config, spool);
        network.run_for_seconds(30);
        network.wait_until_saved(second);
        network.run_for_seconds(1);
        let expected = collect_published(&network, &[first, second]);
        assert!(expected.states.len() > 100);
        let facts = read_facts(&mut network, home);
        assert_eq!(facts.states, expected.states);
        assert_eq!(facts.hashes, expected.hashes);
    }
}

/// Prints the table of `docs/broadcasts.md`.
#[test]
#[ignore = "a measurement"]
fn measure_index_bytes() {
    for (credentials, key_name) in list_credentials().into_iter().zip(["identity", "exported"]) {
        let mut network = start_network(30);
        let order = network.get_storage_order(0, get_channel());
        let wire_bytes = Rc::new(RefCell::new(BTreeMap::<&str, usize>::new()));
        let totals = Rc::clone(&wire_bytes);
        let measure_statement = |statement: &Statement| {
            measure_frame(&ArchiveMessage::Statement(statement.clone()).into())
        };
        network.set_observer(move |_, _, _, input| {
            let Input::Message { message, .. } = input else {
                return;
            };
            let (path, statements) = match message {
                Message::Archive(ArchiveMessage::Statement(statement)) => {
                    ("publisher to homes", std::slice::from_ref(statement))
                }
                Message::Shard(ShardMessage::Spread { manifest, .. }) => {
                    ("publisher to spreader", &manifest.statements[..])
                }
                Message::Shard(ShardMessage::Put(shard)) => {
                    ("shards", &shard.manifest.statements[..])
                }
                Message::Archive(ArchiveMessage::Listing(listing)) => {
                    ("repair", &listing.statements[..])
                }
                _ => return,
            };
            let indexes = statements.iter().filter(|statement| statement.is_index());
            *totals.borrow_mut().entry(path).or_default() +=
                indexes.map(measure_statement).sum::<usize>();
        });
        let config = configure_publisher(&network, credentials);
        let publisher = network.start_publisher_with(config, Spool::default());
        network.run_for_seconds(640);
        network.wait_until_saved(publisher);
        network.run_for_seconds(30);
        let segment_count = network.get_client(publisher).list_saved_sequences().len();
        for (path, byte_count) in wire_bytes.take() {
            println!(
                "{key_name}, {path}: {} bytes a segment",
                byte_count / segment_count
            );
        }
        for (role, relay) in [("home", order[0]), ("holder of shards", order[10])] {
            let stored = network
                .get_relay_host(relay)
                .disk
                .segments
                .recover_index()
                .statements;
            let indexes = stored.iter().filter(|(_, statement)| statement.is_index());
            let byte_count: usize = indexes.map(|(_, index)| measure_statement(index)).sum();
            println!(
                "{key_name}, disk of a {role}: {} bytes a segment",
                byte_count / segment_count
            );
        }
    }
}
