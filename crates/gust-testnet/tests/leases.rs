//! Leases: which relays have ranks, and which may count toward a quorum.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use gust_log::fixtures::create_relay;
use gust_log::{
    Advertisement, ChannelId, ControlRecord, LeaseDuration, LeaseStanding, RECORD_LIFETIME,
    RankKey, RecordKind, RelayLease, SEARCHED_RANK_COUNT, Signed, compute_storage_order,
};
use gust_publisher::{PublisherEvent, PublisherWarning};
use gust_testnet::{
    Host, HostState, NetworkConfig, RelayDisk, TestNetwork, Zone, create_channel, run_fetch,
};
use gust_viewer::fetch::Bound;
use gust_wire::{
    ControlMessage, DialBackOutcome, Input, Message, RelayQuery, SessionMessage, StorageOrder,
    SubmitRefusal,
};

const LEASE_SECONDS: u64 = 30;
const LEASE: Duration = Duration::from_secs(LEASE_SECONDS);
const DAY: Duration = Duration::from_secs(86_400);

fn start_young_network(relay_count: usize, lease_seconds: u64, seed: u64) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    let lease = LeaseDuration::try_from(lease_seconds).unwrap();
    TestNetwork::start_with(config, move |settings| settings.network.lease = lease)
}

/// Returns a network that has run for long enough to let leases lapse.
fn start_network(relay_count: usize) -> TestNetwork {
    let mut network = start_young_network(relay_count, LEASE_SECONDS, relay_count as u64);
    network.run_for(LEASE * 3 / 2);
    network
}

fn get_channel() -> ChannelId {
    create_channel(0).1
}

fn list_ranked(network: &TestNetwork, index: usize) -> Vec<usize> {
    let mut ranked = network.get_storage_order(index, get_channel());
    ranked.sort_unstable();
    ranked
}

fn has_quorum_basis(network: &TestNetwork, index: usize) -> bool {
    (network.get_relay(index)).has_quorum_basis(network.now(), get_channel())
}

/// Returns whether each of `relays` ranks exactly `relays`, and counts toward quorums.
fn is_network_of(network: &TestNetwork, relays: &[usize]) -> bool {
    (relays.iter())
        .all(|&index| list_ranked(network, index) == relays && has_quorum_basis(network, index))
}

/// Runs for `duration`, and checks `condition` after every second.
#[track_caller]
fn assert_throughout(
    network: &mut TestNetwork,
    duration: Duration,
    condition: impl Fn(&TestNetwork) -> bool,
) {
    for second in 0..duration.as_secs() {
        network.run_for_seconds(1);
        assert!(
            condition(network),
            "fails after {second} s of {} relays",
            network.count_relays()
        );
    }
}

/// Returns how many first ranks of `channel` are on `side` and count toward a quorum, and how many it sees.
fn count_own_ranks(network: &TestNetwork, side: &[usize], channel: ChannelId) -> (usize, usize) {
    let mut ranks = network.get_storage_order(side[0], channel);
    ranks.truncate(SEARCHED_RANK_COUNT);
    let is_counted = |&&index: &&usize| {
        side.contains(&index)
            && network
                .get_relay(index)
                .has_quorum_basis(network.now(), channel)
    };
    (ranks.iter().filter(is_counted).count(), ranks.len())
}

/// Returns whether `writers` can register a record that a read quorum of `readers` misses.
fn can_hide(
    network: &TestNetwork,
    writers: &[usize],
    readers: &[usize],
    channel: ChannelId,
) -> bool {
    let (writer_count, rank_count) = count_own_ranks(network, writers, channel);
    let (reader_count, read_rank_count) = count_own_ranks(network, readers, channel);
    2 * writer_count > rank_count && 2 * reader_count >= read_rank_count
}

fn query_relays(network: &mut TestNetwork, index: usize, query: RelayQuery) -> BTreeSet<usize> {
    let probe = network.connect_probe(index);
    network.send_message(probe, SessionMessage::GetRelays { query, count: 64 });
    network.run_for_seconds(1);
    let relays = network
        .get_client(probe)
        .messages
        .iter()
        .flat_map(|message| match message {
            Message::Session(SessionMessage::Relays { relays, .. }) => &relays[..],
            _ => &[],
        });
    relays
        .filter_map(|relay| network.find_relay(relay.id()))
        .collect()
}

#[test]
fn stopped_relay_keeps_its_ranks_for_a_lease_then_leaves_the_seeds_and_returns_by_itself() {
    let mut network = start_network(9);
    let (all, others) = (Vec::from_iter(0..9), Vec::from_iter(0..8));
    network.cut_power(8);
    assert_throughout(&mut network, LEASE / 2, |network| {
        list_ranked(network, 0) == all
    });
    network.wait_until(LEASE * 2 / 3, |network| is_network_of(network, &others));
    let transport = gust_wire::Transport::Tls;
    for query in [
        RelayQuery::Random,
        RelayQuery::Sample {
            key: gust_log::SampleKey {
                value: 1,
                page_bits: 2,
            },
            transport,
        },
        RelayQuery::Leased { after: None },
    ] {
        assert_eq!(query_relays(&mut network, 0, query), (0..8).collect());
    }
    network.start_relay(8);
    network.wait_until(Duration::from_secs(5), |network| {
        is_network_of(network, &all)
    });
}

#[test]
fn renewals_invalidate_no_cached_order() {
    let mut network = start_network(9);
    let get_generation =
        |network: &TestNetwork| network.get_relay(0).records().roster().generation();
    let (generation, id) = (get_generation(&network), network.get_contact(5).id.unwrap());
    network.run_for(4 * LEASE);
    let lease = network.get_relay(0).records().get_lease(id).unwrap();
    assert!(lease.signed_at_seconds + LEASE_SECONDS / 2 > network.now().unix_ms / 1000);
    assert_eq!(get_generation(&network), generation);
}

#[test]
fn relay_behind_a_firewall_says_so_and_has_no_ranks_until_the_firewall_opens() {
    for is_young in [false, true] {
        let mut network = match is_young {
            true => start_young_network(6, 1800, 0),
            false => start_network(6),
        };
        let index = network.add_relay();
        network.set_accepts_inbound(index, false);
        network.wait_until(Duration::from_secs(20), |network| {
            network.get_relay(index).is_unreachable()
                && (0..=index).all(|other| list_ranked(network, other).len() == 6)
        });
        network.set_accepts_inbound(index, true);
        network.wait_until(Duration::from_secs(70), |network| {
            is_network_of(network, &Vec::from_iter(0..7))
                && !network.get_relay(index).is_unreachable()
        });
    }
}

#[test]
fn liars_cannot_keep_an_unreachable_or_dead_relay_in() {
    let mut network = start_network(10);
    for sender in 0..8 {
        network.set_message_filter(sender, |_, message| {
            if let Message::Control(ControlMessage::DialBackResult { outcome, .. }) = message {
                *outcome = DialBackOutcome::Reached;
            }
            Some(Duration::ZERO)
        });
    }
    let id = network.get_contact(9).id.unwrap();
    let replayed = network
        .get_relay(9)
        .records()
        .get_lease(id)
        .unwrap()
        .clone();
    network.set_accepts_inbound(8, false);
    network.cut_power(9);
    let others = Vec::from_iter(0..8);
    network.wait_until(LEASE * 7 / 6, |network| is_network_of(network, &others));

    let renewed = RelayLease {
        signed_at_seconds: network.now().unix_ms / 1000,
        ..replayed.content().clone()
    };
    let forged = Signed::sign(renewed, &network.get_relay_host(0).settings.key);
    let newcomer = network.add_relay();
    for (index, lease) in [(newcomer, replayed), (1, forged)] {
        let probe = network.connect_probe(index);
        network.send_message(
            probe,
            ControlMessage::Records(vec![ControlRecord::Lease(lease)]),
        );
    }
    network.run_for_seconds(5);
    assert!(is_network_of(&network, &[others, vec![newcomer]].concat()));
}

#[test]
fn lease_from_the_future_is_refused() {
    let mut network = start_network(3);
    let id = network.get_contact(1).id.unwrap();
    let lease = RelayLease {
        signed_at_seconds: u64::MAX,
        ..network
            .get_relay(1)
            .records()
            .get_lease(id)
            .unwrap()
            .content()
            .clone()
    };
    let record = ControlRecord::Lease(Signed::sign(lease, &network.get_relay_host(1).settings.key));
    let (probe, key) = (network.connect_probe(0), record.key());
    network.send_message(probe, ControlMessage::Submit(record));
    network.run_for_seconds(1);
    let reason = SubmitRefusal::InFuture;
    let refusal = ControlMessage::Refused { key, reason }.into();
    assert!(network.get_client(probe).messages.contains(&refusal));
}

#[test]
fn colluding_fifth_cannot_push_an_honest_relay_out() {
    let mut network = start_network(30);
    for colluder in 24..30 {
        let key = network.get_relay_host(colluder).settings.key.clone();
        // They fail every dial-back, withhold every other lease, and claim that all leases have lapsed.
        network.set_message_filter(colluder, move |_, message| {
            match message {
                Message::Control(ControlMessage::DialBack(_)) => return None,
                Message::Control(ControlMessage::DialBackResult { outcome, .. }) => {
                    *outcome = DialBackOutcome::Failed;
                }
                Message::Control(
                    ControlMessage::Records(records) | ControlMessage::RosterEntries(records),
                ) => records.retain_mut(|record| {
                    let ControlRecord::Lease(lease) = record else {
                        return true;
                    };
                    let mut content = lease.content().clone();
                    content.horizon.lapsed_before_seconds = u64::MAX;
                    let is_own = content.relay == key.public_key().into();
                    *lease = Signed::sign(content, &key);
                    is_own
                }),
                _ => {}
            }
            Some(Duration::ZERO)
        });
    }
    let honest = Vec::from_iter(0..24);
    assert_throughout(&mut network, 4 * LEASE, |network| {
        honest.iter().all(|&index| {
            list_ranked(network, index).starts_with(&honest)
                && has_quorum_basis(network, index)
                && !network.get_relay(index).is_unreachable()
        })
    });
}

#[test]
fn dial_backs_go_to_the_advertised_address_at_a_limited_rate() {
    let mut network = start_young_network(4, 1800, 0);
    network.run_for_seconds(5);
    let dial_backs = Rc::new(RefCell::new(Vec::new()));
    let shared = Rc::clone(&dial_backs);
    network.set_observer(move |_, receiver, _, input| {
        if let Input::Message {
            message: Message::Control(ControlMessage::DialBack(address)),
            ..
        } = input
        {
            shared.borrow_mut().push((receiver, address.clone()));
        }
    });
    let (probe, contact) = (network.connect_probe(0), network.get_contact(1));
    for _ in 0..200 {
        for subject in [contact.id.unwrap(), gust_log::RelayId(get_channel().0)] {
            network.send_message(probe, ControlMessage::RequestDialBack(subject));
        }
        network.run_for(Duration::from_millis(100));
    }
    // A burst of four, and one every 10 s.
    assert_eq!(
        *dial_backs.borrow(),
        vec![(Host::from(1), contact.address); 5]
    );
}

#[test]
fn at_most_one_side_of_a_partition_has_a_quorum_and_the_sides_merge_again() {
    for relay_count in 3..=9 {
        for small_count in 1..=relay_count / 2 {
            let mut network = start_network(relay_count);
            let all = Vec::from_iter(0..relay_count);
            let (small, large) = all.split_at(small_count);
            network.partition_hosts(small.iter().copied());
            for phase in 0..2 {
                assert_throughout(&mut network, 2 * LEASE, |network| {
                    !can_hide(network, small, large, get_channel())
                        && !can_hide(network, large, small, get_channel())
                });
                for &index in small {
                    assert_eq!(list_ranked(&network, index), all);
                    assert!(!has_quorum_basis(&network, index));
                }
                if large.len() > small.len() {
                    assert!(is_network_of(&network, large));
                } else {
                    assert!(
                        large
                            .iter()
                            .all(|&index| !has_quorum_basis(&network, index))
                    );
                }
                // The rule outlasts a restart of the small side, and the loss of one disk.
                if phase == 0 {
                    if let [_, .., last] = *small {
                        network.replace_disk(last, RelayDisk::default());
                    }
                    small.iter().for_each(|&index| network.start_relay(index));
                }
            }
            network.heal_partitions();
            network.wait_until(LEASE / 2, |network| is_network_of(network, &all));
        }
    }
}

#[test]
fn new_relays_do_not_turn_a_minority_into_a_majority() {
    let mut network = start_network(7);
    let zone = network.partition_hosts([0, 1, 2]);
    network.run_for(LEASE);
    let newcomers = [(); 4].map(|()| network.add_relay());
    newcomers
        .iter()
        .for_each(|&index| network.set_zone(index, zone));
    let side = [&[0, 1, 2][..], &newcomers].concat();
    assert_throughout(&mut network, 3 * LEASE, |network| {
        side.iter().all(|&index| !has_quorum_basis(network, index))
    });
    // They have ranks, so that the side can repair its copies.
    let all = Vec::from_iter(0..11);
    assert_eq!(list_ranked(&network, 0), all);
    network.heal_partitions();
    network.wait_until(LEASE, |network| is_network_of(network, &all));
    network.run_for(LEASE / 2);
    let (records, id) = (
        network.get_relay(5).records(),
        network.get_contact(10).id.unwrap(),
    );
    assert_eq!(
        records.get_lease(id).unwrap().standing,
        LeaseStanding::Member
    );
}

#[test]
fn one_renewal_from_beyond_a_partition_does_not_let_the_minority_drop_the_others() {
    let mut network = start_network(9);
    network.partition_hosts(0..4);
    network.run_for(3 * LEASE);
    let id = network.get_contact(8).id.unwrap();
    let lease = network
        .get_relay(8)
        .records()
        .get_lease(id)
        .unwrap()
        .clone();
    let probe = network.connect_probe(0);
    network.create_zone([probe]);
    network.send_message(
        probe,
        ControlMessage::Records(vec![ControlRecord::Lease(lease.clone())]),
    );
    assert_throughout(&mut network, 3 * LEASE, |network| {
        (0..4).all(|index| list_ranked(network, index).len() == 9)
    });
    assert_eq!(network.get_relay(3).records().get_lease(id), Some(&lease));
    assert!(!has_quorum_basis(&network, 3));
}

#[test]
fn minority_forms_a_network_after_48_leases_and_merges_with_the_majority_later() {
    let mut network = start_young_network(7, 12, 0);
    let lease = Duration::from_secs(12);
    network.run_for(2 * lease);
    network.partition_hosts([5, 6]);
    let is_in_minority = |network: &TestNetwork| network.get_relay(5).is_in_minority(network.now());
    network.wait_until(lease, is_in_minority);
    assert_throughout(&mut network, 47 * lease, is_in_minority);
    network.run_for(2 * lease);
    assert_eq!(list_ranked(&network, 5), [5, 6]);
    assert!(!is_in_minority(&network));
    // The five may have registered a broadcast whose record is still retained.
    assert!(!has_quorum_basis(&network, 5));
    network.heal_partitions();
    network.wait_until(5 * lease, |network| {
        is_network_of(network, &Vec::from_iter(0..7))
    });
}

#[test]
fn network_that_was_off_for_a_day_starts_again_and_drops_nobody_for_a_lease() {
    for is_paused in [false, true] {
        let mut network = start_network(8);
        network.cut_power(7);
        network.run_for(2 * LEASE);
        for index in 0..7 {
            match is_paused {
                true => network.pause_process(index),
                false => network.cut_power(index),
            }
        }
        network.run_for(DAY);
        let members = Vec::from_iter(0..7);
        for index in 0..6 {
            match is_paused {
                true => network.resume_process(index),
                false => network.start_relay(index),
            }
            assert_throughout(&mut network, LEASE / 6, |network| {
                (0..=index).all(|other| list_ranked(network, other) == members)
            });
            if index < 3 {
                assert!(!has_quorum_basis(&network, 0));
            }
        }
        assert!((0..6).all(|index| has_quorum_basis(&network, index)));
        network.wait_until(2 * LEASE, |network| is_network_of(network, &members[..6]));
    }
}

#[test]
fn channel_that_lost_most_of_its_first_ranks_has_no_quorum_until_they_return() {
    let mut network = start_network(30);
    let order = network.get_storage_order(0, get_channel());
    let (small, large) = order.split_at(11);
    let other_channels = (1..20).map(|index| create_channel(index).1);
    let other_channels =
        Vec::from_iter(other_channels.filter(|&channel| {
            count_own_ranks(&network, small, channel).0 <= SEARCHED_RANK_COUNT / 2
        }));
    network.partition_hosts(small.iter().copied());
    network.run_for_seconds(1);
    assert_eq!(count_own_ranks(&network, small, get_channel()), (11, 20));
    assert_throughout(&mut network, 3 * LEASE, |network| {
        count_own_ranks(network, large, get_channel()).0 < 10
    });
    // A relay that joins later knows it too.
    let newcomer = network.add_relay();
    let has_majority_bootstrap = large.iter().any(|&index| index < 5);
    assert!(has_majority_bootstrap);
    network.run_for(LEASE / 2);
    for index in [large[0], newcomer] {
        assert_eq!(list_ranked(&network, index).len(), 20);
        assert!(!has_quorum_basis(&network, index));
        let relay = network.get_relay(index);
        assert!(other_channels.len() > 10);
        assert!(
            (other_channels.iter()).all(|&channel| relay.has_quorum_basis(network.now(), channel))
        );
    }
    network.heal_partitions();
    network.wait_until(LEASE, |network| {
        is_network_of(network, &Vec::from_iter(0..31))
    });
}

#[test]
fn show_on_three_lapsed_relays_beyond_a_partition_is_not_registered_until_it_heals() {
    let mut network = start_network(9);
    let (identity, channel) = create_channel(0);
    let earlier = network.start_publisher(&identity);
    network.run_for_seconds(3);
    network.wait_until_saved(earlier);
    let zone = network.partition_hosts([0, 1, 2]);
    network.start_relay(1);
    network.run_for(2 * LEASE);
    let publisher = network.start_publisher(&identity);
    network.set_zone(publisher, zone);
    network.run_for_seconds(20);
    assert!(matches!(
        network.wait_until_stopped(publisher),
        Err(gust_publisher::PublishError::NotSpread {
            dropped_count: 0,
            ..
        })
    ));
    let parts = network.get_client(publisher).list_parts();
    assert_eq!(list_ranked(&network, 3), Vec::from_iter(3..9));
    assert!((0..3).all(|index| !has_quorum_basis(&network, index)));

    let fetch_show = |network: &mut TestNetwork| {
        let config = network.configure_viewer();
        network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None))
    };
    let events = network.get_client(publisher).get_events();
    let has_event =
        |predicate: fn(&PublisherEvent) -> bool| events.iter().any(|(_, event)| predicate(event));
    assert!(!has_event(|event| matches!(
        event,
        PublisherEvent::Registered(_)
    )));
    assert!(has_event(|event| matches!(
        event,
        PublisherEvent::Warning(PublisherWarning::NotRegistered(_))
    )));
    let earlier_parts = network.get_client(earlier).list_parts();
    assert_eq!(fetch_show(&mut network).list_parts(), earlier_parts);
    network.heal_partitions();
    network.run_for_seconds(10);
    let fetched = fetch_show(&mut network);
    assert_eq!((fetched.exit_code, fetched.list_parts()), (0, parts));
}

#[test]
fn every_relay_can_be_replaced_and_a_newcomer_ranks_only_the_running_ones() {
    let mut network = start_network(8);
    for index in 0..16 {
        let running = network.get_contact(index + 1);
        network.add_relay_with(|host| host.settings.network.bootstrap = vec![running]);
        network.run_for_seconds(4);
        network.cut_power(index);
        network.run_for(LEASE / 2);
        assert!((index + 1..index + 9).all(|other| has_quorum_basis(&network, other)));
    }
    network.run_for(LEASE);
    let running = network.get_contact(20);
    let newcomer = network.add_relay_with(|host| host.settings.network.bootstrap = vec![running]);
    network.wait_until(Duration::from_secs(10), |network| {
        network.get_relay(newcomer).is_ready(network.now())
    });
    assert!(
        list_ranked(&network, newcomer)
            .iter()
            .all(|&index| network.get_state(index) == HostState::Running)
    );
    network.wait_until(Duration::from_secs(5), |network| {
        is_network_of(network, &Vec::from_iter(16..25))
    });
}

#[test]
fn roster_without_leases_opens_and_its_absent_relays_lapse_after_one_lease() {
    let mut network = start_network(7);
    for index in 0..7 {
        let mut disk = network.get_relay_host(index).disk.clone();
        disk.records
            .retain(|(key, _), _| key.kind != RecordKind::Lease);
        network.replace_disk(index, disk);
        network.update_relay(index, |host, _| host.settings.marker = None);
    }
    (0..5).for_each(|index| network.start_relay(index));
    assert_throughout(&mut network, LEASE * 5 / 6, |network| {
        (0..5).all(|index| list_ranked(network, index).len() == 7)
    });
    network.wait_until(LEASE / 2, |network| {
        is_network_of(network, &[0, 1, 2, 3, 4])
    });
}

#[test]
fn only_relay_keeps_its_ranks() {
    let mut network = start_network(1);
    assert_throughout(&mut network, 3 * LEASE, |network| {
        is_network_of(network, &[0])
    });
    network.add_relay();
    network.wait_until(Duration::from_secs(5), |network| {
        is_network_of(network, &[0, 1])
    });
}

#[test]
fn relay_with_a_wrong_clock_lapses_alone_and_returns_when_it_is_corrected() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let mut network = start_network(5);
        network.set_clock_offset(4, offset_ms);
        network.run_for(2 * LEASE);
        assert!(is_network_of(&network, &[0, 1, 2, 3]));
        assert_eq!(list_ranked(&network, 4).len(), 5);
        network.set_clock_offset(4, 0);
        network.wait_until(LEASE, |network| is_network_of(network, &[0, 1, 2, 3, 4]));
    }
}

#[test]
fn departed_relay_reports_its_handover_only_once_five_others_hold_its_segments() {
    let mut network = start_young_network(6, 1800, 0);
    let (identity, channel) = create_channel(0);
    let order = network.get_storage_order(0, channel);
    let (home, successor) = (order[0], order[5]);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(5);
    network.wait_until_saved(publisher);
    network.pause_process(successor);
    let key = &network.get_relay_host(home).settings.key;
    let departure = ControlRecord::Lease(RelayLease::sign_departure(key, network.now().unix_ms));
    let probe = network.connect_probe(order[1]);
    network.send_message(probe, ControlMessage::Submit(departure));
    let count_pending = |network: &TestNetwork| {
        network
            .get_relay(home)
            .get_handover()
            .map(|handover| handover.count_channels())
    };
    assert_throughout(&mut network, Duration::from_secs(40), |network| {
        count_pending(network) == Some(1) && !list_ranked(network, order[2]).contains(&home)
    });
    network.resume_process(successor);
    network.wait_until(Duration::from_secs(30), |network| {
        count_pending(network) == Some(0)
    });
    let count_segments = |index| network.get_relay(index).archive_stats().segment_count;
    assert!(count_segments(home) >= 5 && count_segments(successor) == count_segments(home));
}

#[test]
fn large_sides_that_have_let_each_other_lapse_merge_again() {
    // Each side has enough neighbours, and so dials no substitute and no bootstrap relay.
    let mut network = start_young_network(21, 12, 0);
    let lease = Duration::from_secs(12);
    network.partition_hosts(11..21);
    network.run_for(51 * lease);
    assert_eq!(list_ranked(&network, 0), Vec::from_iter(0..11));
    assert_eq!(list_ranked(&network, 20), Vec::from_iter(11..21));
    network.heal_partitions();
    network.wait_until(lease, |network| {
        is_network_of(network, &Vec::from_iter(0..21))
    });
}

#[test]
fn channel_that_lost_its_first_ranks_for_good_has_a_quorum_after_the_lifetime_of_a_record() {
    let mut network = start_young_network(3, 12, 0);
    network.run_for_seconds(20);
    [1, 2]
        .into_iter()
        .for_each(|index| network.cut_power(index));
    network.wait_until(Duration::from_secs(50 * 12), |network| {
        list_ranked(network, 0) == [0]
    });
    network.run_for(RECORD_LIFETIME - LEASE);
    assert!(!has_quorum_basis(&network, 0));
    network.run_for_seconds(11 * 60);
    assert!(is_network_of(&network, &[0]));
}

#[test]
fn minority_that_only_receives_from_the_majority_has_no_quorum() {
    let mut network = start_network(14);
    let zone = network.create_zone(0..6);
    network.block_path(zone, Zone::MAIN);
    network.run_for(LEASE * 2 / 3);
    assert_throughout(&mut network, 3 * LEASE, |network| {
        (0..6).all(|index| {
            !has_quorum_basis(network, index) && list_ranked(network, index).len() == 14
        })
    });
    assert!(is_network_of(&network, &Vec::from_iter(6..14)));
}

#[test]
fn clients_order_forgets_a_lapsed_home_and_needs_only_one_honest_answer() {
    let mut network = start_network(30);
    let authorities = network.get_network().authorities.clone();
    let mut order = StorageOrder::new(get_channel(), authorities);
    let ask_relay = |network: &mut TestNetwork, index| {
        let (channel, offset) = (get_channel(), 0);
        let indices = query_relays(network, index, RelayQuery::StorageOrder { channel, offset });
        Vec::from_iter(
            (indices.iter())
                .map(|&index| network.get_relay_host(index).settings.advertisement.clone()),
        )
    };
    let list_indices = |network: &TestNetwork, order: &StorageOrder| {
        Vec::from_iter(
            order
                .iter()
                .filter_map(|relay| network.find_relay(relay.id())),
        )
    };
    let expected = network.get_storage_order(0, get_channel());
    let (home, other) = (expected[0], expected[1]);
    let answer = ask_relay(&mut network, other);
    let is_late_rank =
        |relay: &&Advertisement| expected[20..].contains(&network.find_relay(relay.id()).unwrap());
    let partial = Vec::from_iter(answer.iter().filter(is_late_rank).cloned());
    for index in 0..15 {
        let relays = if index == 3 { &answer } else { &partial };
        order.add_relays(relays.clone()).unwrap();
    }
    assert_eq!(list_indices(&network, &order), expected);

    network.cut_power(home);
    network.run_for(LEASE * 3 / 2);
    for _ in 0..16 {
        order.add_relays(ask_relay(&mut network, other)).unwrap();
    }
    let expected = network.get_storage_order(other, get_channel());
    assert!(!expected.contains(&home));
    assert_eq!(list_indices(&network, &order), expected);
}

#[test]
fn liar_that_lists_long_lapsed_relays_does_not_stop_a_show() {
    let mut network = start_network(30);
    let (identity, channel) = create_channel(0);
    let authority = network.get_authority().clone();
    let lapsed = Vec::from_iter(
        (100..5100)
            .map(|index| create_relay(&authority, index, &format!("d{}", index % 5), 1000).1),
    );
    let keys = Vec::from_iter(
        lapsed
            .iter()
            .map(|relay| RankKey::from(relay.certificate.content())),
    );
    let first_ranks = Vec::from_iter(
        compute_storage_order(channel, &keys, 64)
            .into_iter()
            .map(|index| lapsed[index].clone()),
    );
    network.set_message_filter(0, move |_, message| {
        if let Message::Session(SessionMessage::Relays {
            query: RelayQuery::StorageOrder { .. },
            relays,
            ..
        }) = message
        {
            relays.clone_from(&first_ranks);
        }
        Some(Duration::ZERO)
    });
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(30);
    network.wait_until_saved(publisher);
    let parts = network.get_client(publisher).list_parts();
    assert!(parts.len() > 100, "{}", parts.len());
    let config = network.configure_viewer();
    let fetched = network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None));
    assert_eq!((fetched.exit_code, fetched.list_parts()), (0, parts));
}
