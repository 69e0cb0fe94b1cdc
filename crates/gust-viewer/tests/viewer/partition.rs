//! A viewer that can reach only a few relays, which it has yet to connect to.

use gust_viewer::{Playback, Viewer, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{Contact, Network};

use crate::harness::{Harness, create_revocation};

/// Creates a player whose seed names the first `seed_count` relays, and whose link names the next two.
/// Its sample is the last eight.
fn create_player(relay_count: u64, seed_count: usize, seed: u8) -> Harness {
    let mut harness = Harness::new(relay_count, |_| {});
    let contacts: Vec<_> = (harness.relays.iter())
        .map(|relay| Contact::from_relay(&relay.advertisement))
        .collect();
    let mut config = ViewerConfig::new(&Network {
        authorities: [harness.relays[0].advertisement.certificate.authority].into(),
        bootstrap: contacts[seed_count..seed_count + 2].to_vec(),
        ..Default::default()
    });
    config.playback = Playback::Paced;
    config
        .known_peers
        .seeded
        .push(contacts[..seed_count].into());
    harness.viewer = Viewer::new(config, [seed; 32]);
    for relay in &mut harness.relays {
        relay.latency_ms = 20;
    }
    harness
}

fn has_revocation(harness: &Harness) -> bool {
    harness
        .find_event(&ViewerEvent::Revocation(create_revocation(2)))
        .is_some()
}

fn freeze_all_except(harness: &mut Harness, reachable: &[usize]) {
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.is_frozen = !reachable.contains(&index);
    }
}

fn find_undialled(harness: &Harness, mut indices: std::ops::Range<usize>) -> usize {
    indices
        .find(|index| !harness.dialled.contains(index))
        .unwrap()
}

#[test]
fn the_only_reachable_seed_supplies_a_revocation_within_10_seconds() {
    for seed in 0..10 {
        let mut harness = create_player(40, 25, seed);
        harness.watch_for(10_000);
        let index = find_undialled(&harness, 0..25);
        harness.relays[index].records.push(create_revocation(2));
        freeze_all_except(&mut harness, &[index]);
        harness.run_for(10_000);
        assert!(has_revocation(&harness), "seed {seed}");
    }
}

#[test]
fn redials_of_dead_relays_do_not_keep_a_viewer_from_insisting() {
    for seed in 0..10 {
        let mut harness = create_player(40, 5, seed);
        crate::handover::sign_proofs_with_identity(&mut harness);
        (1..7).for_each(|index| harness.relays[index].is_frozen = true);
        harness.watch_for(3500);
        freeze_all_except(&mut harness, &[39]);
        let dead = harness.relays[0].sample[10..15].to_vec();
        harness.relays[39].parts.clear();
        harness.relays[39].sample.drain(..15);
        harness.run_for(20_000);
        assert_eq!(harness.viewer.state(), ViewerState::Stalled);
        (harness.relays[38].is_frozen, harness.relays[38].referrals) = (false, Some(dead));
        harness.sent.clear();
        while harness.sent.iter().all(|(index, _)| *index != 38) && harness.elapsed_ms < 85_000 {
            harness.run_for(100);
        }
        harness.run_for(5000);
        assert_eq!(harness.viewer.state(), ViewerState::Live, "seed {seed}");
    }
}

#[test]
fn a_viewer_that_is_left_one_colluder_finds_a_relay_of_its_reserve() {
    for seed in 0..10 {
        let mut harness = create_player(40, 5, seed);
        let roster: Vec<_> = harness.relays[0].sample.iter().rev().cloned().collect();
        for relay in &mut harness.relays[32..] {
            relay.sample = roster[10..18].to_vec();
        }
        harness.watch_for(15_000);
        let colluder = (32..40)
            .find(|&index| harness.find_connection(index).is_some())
            .unwrap();
        harness.relays[colluder].sample.clear();
        harness.relays[colluder].parts.clear();
        let index = find_undialled(&harness, 10..18);
        harness.relays[index].records.push(create_revocation(2));
        freeze_all_except(&mut harness, &[colluder, index]);
        harness.run_for(10_000);
        assert!(has_revocation(&harness), "seed {seed}");
    }
}

#[test]
fn the_relays_of_the_link_are_asked_if_only_a_colluding_seed_answers() {
    let mut harness = create_player(20, 5, 7);
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.is_frozen = (1..5).contains(&index);
        relay.parts.clear();
    }
    harness.relays[6].records.push(create_revocation(2));
    harness.watch_for(10_000);
    assert!(has_revocation(&harness));
}

#[test]
fn a_connected_viewer_rarely_dials_busy_relays() {
    let mut harness = create_player(10, 5, 1);
    crate::key_gate::publish_with_identity(&mut harness);
    for relay in &mut harness.relays[1..] {
        relay.is_busy = true;
    }
    harness.watch_for(15_000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.dialled.clear();
    harness.run_for(40_000);
    assert!(
        (5..=18).contains(&harness.dialled.len()),
        "{:?}",
        harness.dialled
    );
}
