//! What a change of the roster costs.

use std::time::Duration;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{
    ChannelId, ControlRecord, LeaseHorizon, LeaseStanding, RelayAdvertisement, RelayLease, Signed,
};
use gust_wire::{ControlMessage, measure_frame};

use super::harness::*;
use crate::control::roster::RankState;
use crate::control::*;

/// Returns the advertisement and the lease of a relay that the test network does not run.
fn create_entry(index: u64, signed_at_seconds: u64) -> [ControlRecord; 2] {
    let (key, relay) = create_relay(&derive_key("authority", 0), index, "d0", 100);
    let lease = RelayLease {
        relay: relay.id(),
        signed_at_seconds,
        standing: LeaseStanding::Unreachable,
        ranked_since_seconds: 0,
        horizon: LeaseHorizon::default(),
    };
    [
        ControlRecord::Advertisement(relay),
        ControlRecord::Lease(Signed::sign(lease, &key)),
    ]
}

fn measure_roster(records: &RecordSet) -> usize {
    let entries = records
        .roster()
        .certified_relays()
        .iter()
        .flat_map(|relay| {
            let lease = records.get_lease(relay.id()).cloned();
            (lease.map(ControlRecord::Lease).into_iter())
                .chain([ControlRecord::Advertisement(relay.clone())])
        });
    measure_frame(&ControlMessage::Records(entries.collect()).into())
}

#[test]
fn only_a_change_of_the_rank_key_invalidates_cached_orders() {
    let authority = derive_key("authority", 0);
    let (key, relay) = create_relay(&authority, 0, "d0", 100);
    let mut records = RecordSet::from_iter([ControlRecord::Advertisement(relay.clone())]);
    let generation = records.roster().generation();
    let moved = RelayAdvertisement {
        serial: 2,
        address: "moved:1".into(),
        ..relay.content().clone()
    };
    assert!(records.insert_verified(ControlRecord::Advertisement(Signed::sign(moved, &key))));
    for signed_at_seconds in [1, 2] {
        let lease = RelayLease {
            relay: relay.id(),
            signed_at_seconds,
            standing: LeaseStanding::Member,
            ranked_since_seconds: 1,
            horizon: LeaseHorizon::default(),
        };
        assert!(records.insert_verified(ControlRecord::Lease(Signed::sign(lease, &key))));
    }
    assert_eq!(records.roster().generation(), generation);
    assert_eq!(*records.roster().relays()[0].address, *"moved:1");

    let heavier = RelayAdvertisement {
        serial: 3,
        ..create_relay(&authority, 0, "d0", 200).1.content().clone()
    };
    assert!(records.insert_verified(ControlRecord::Advertisement(Signed::sign(heavier, &key))));
    assert!(records.roster().generation() > generation);
}

/// Applies random joins, lapses and new weights, and returns the share of updates that computed an order again.
fn measure_recomputed_share(seed: u64, relay_count: usize, domain_count: u64) -> f64 {
    let (authority, mut rng) = (derive_key("authority", 0), fastrand::Rng::with_seed(seed));
    let create_entry = |rng: &mut fastrand::Rng, index: usize| {
        // One domain holds about half of the relays.
        let domain = format!(
            "d{}",
            rng.u64(..2 * domain_count).saturating_sub(domain_count)
        );
        create_relay(&authority, index as u64, &domain, rng.u32(10..1500)).1
    };
    let mut roster = Roster::default();
    for index in 0..relay_count {
        roster.insert(&create_entry(&mut rng, index), RankState::Ranked);
    }
    let mut orders = Vec::from_iter((0..20).map(|index| {
        let channel = ChannelId::from(derive_key("channel", index).public_key());
        let kind = [OrderKind::Rank, OrderKind::Storage][index as usize % 2];
        (channel, kind, rng.usize(1..=20), CachedOrder::default())
    }));
    let mut recomputed_count = 0;
    for _ in 0..200 {
        let index = rng.usize(..relay_count * 3 / 2);
        let relay = create_entry(&mut rng, index);
        match rng.u8(..4) {
            0 => roster.remove(relay.id()),
            1 => {
                let relays = roster.certified_relays().iter();
                let mut states =
                    Vec::from_iter(relays.filter_map(|relay| roster.get_state(relay.id())));
                for _ in 0..2.min(states.len()) {
                    let index = rng.usize(..states.len());
                    states[index] = [RankState::Ranked, RankState::Unsettled][rng.usize(..2)];
                }
                roster.set_states(&states);
            }
            _ => roster.insert(&relay, RankState::Ranked),
        }
        for (channel, kind, count, order) in &mut orders {
            if rng.u8(..4) == 0 {
                continue;
            }
            recomputed_count += usize::from(order.update(&roster, *channel, *kind, *count));
            let expected = match kind {
                OrderKind::Rank => roster.rank_order(*channel, *count),
                OrderKind::Storage => roster.storage_order(*channel, *count),
            };
            let actual = (0..*count).filter_map(|rank| order.get_relay(&roster, rank));
            assert!(actual.eq(&expected), "seed {seed}, {kind:?}");
        }
    }
    recomputed_count as f64 / (200.0 * 15.0)
}

#[test]
fn cached_orders_equal_computed_ones_under_churn_and_are_rarely_computed_again() {
    for seed in 0..24 {
        let relay_count = [2, 7, 30, 100][seed as usize % 4];
        measure_recomputed_share(seed, relay_count, [1, 2, 3, 10, 50][seed as usize % 5]);
    }
    let share = measure_recomputed_share(0, 2000, 50);
    assert!(share < 0.03, "{share}");
}

#[test]
fn new_relay_pulls_each_entry_of_a_large_roster_from_one_neighbour() {
    let mut network = TestNetwork::start(12);
    let mut records = network.relays[0].plane.records().clone();
    for record in (100..3100).flat_map(|index| create_entry(index, 1)) {
        records.insert_verified(record);
    }
    for index in 0..11 {
        network.restart_relay(index, records.clone());
    }
    network.restart_relay(11, RecordSet::default());
    network.run_until(|network| network.relays[11].plane.is_synchronized(network.now));
    let relay = &network.relays[11];
    let roster = relay.plane.records().roster();
    assert_eq!((roster.certified_relays().len(), roster.len()), (3012, 12));
    network.run_for(Duration::from_secs(3));
    let (received_bytes, roster_bytes) =
        (network.relays[11].received_bytes, measure_roster(&records));
    assert!(
        received_bytes < 3 * roster_bytes,
        "{received_bytes} of {roster_bytes}"
    );
}

#[test]
fn burst_of_changes_costs_each_relay_under_three_times_its_size() {
    let mut network = TestNetwork::start(40);
    let initial_bytes = measure_roster(network.relays[0].plane.records());
    network
        .relays
        .iter_mut()
        .for_each(|relay| relay.received_bytes = 0);
    for index in 100..1100 {
        for record in create_entry(index, 1) {
            network.submit_record(index as usize % 40, record);
        }
    }
    network.run_until(|network| {
        (network.relays.iter()).all(|relay| {
            let roster = relay.plane.records().roster();
            (roster.certified_relays().len(), roster.len()) == (1040, 40)
        })
    });
    network.run_for(Duration::from_secs(1));
    let changed_bytes = measure_roster(network.relays[0].plane.records()) - initial_bytes;
    let total_bytes: usize = network
        .relays
        .iter()
        .map(|relay| relay.received_bytes)
        .sum();
    assert!(
        total_bytes / 40 < 3 * changed_bytes,
        "{total_bytes} for {changed_bytes}"
    );
}
