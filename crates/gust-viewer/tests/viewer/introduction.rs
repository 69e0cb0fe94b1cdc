//! A viewer without a peer cache, which leaves the relays of its link for a sample of its own.

use gust_viewer::{ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{KnownPeers, Message, RelayQuery, SeedList, SessionMessage};

use crate::delivery::assert_uninterrupted;
use crate::harness::{Harness, create_revocation};
use crate::key_gate::publish_with_identity;

const RELAY_COUNT: usize = 16;
/// The link names the relays below this index, and every answer names only later ones.
const INTRODUCER_COUNT: usize = 5;

fn create_cold_viewer() -> Harness {
    let mut config = None;
    let mut harness = Harness::new(RELAY_COUNT as u64, |configured| {
        config = Some(configured.clone())
    });
    let config = ViewerConfig {
        known_peers: KnownPeers::default(),
        ..config.unwrap()
    };
    harness.viewer = gust_viewer::Viewer::new(config, [7; 32]);
    let carriers = [5, 6].map(|index| harness.relays[index].advertisement.clone());
    for relay in &mut harness.relays[..INTRODUCER_COUNT] {
        relay.referrals = Some(carriers.to_vec());
    }
    harness
}

fn list_connected(harness: &Harness) -> Vec<usize> {
    (0..RELAY_COUNT)
        .filter(|&index| harness.find_connection(index).is_some())
        .collect()
}

#[test]
fn media_starts_at_once_and_the_introducers_are_left_later() {
    let mut harness = create_cold_viewer();
    harness.watch_for(1500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(25_000);
    let connected = list_connected(&harness);
    assert!(
        connected.len() >= 5 && connected[0] >= INTRODUCER_COUNT,
        "{connected:?}"
    );
    assert_uninterrupted(&harness);
    assert_eq!(
        harness.viewer.take_peer_sample().unwrap().len(),
        gust_wire::LOOKUP_LENGTH
    );
}

#[test]
fn an_introducer_that_has_not_answered_is_heard_when_it_returns() {
    let mut harness = create_cold_viewer();
    harness.relays[4].is_frozen = true;
    harness.watch_for(30_000);
    let record = create_revocation(2);
    harness.relays[4].records.push(record.clone());
    harness.relays[4].is_frozen = false;
    harness.run_for(10_000);
    assert!(
        harness
            .find_event(&ViewerEvent::Revocation(record))
            .is_some()
    );
}

#[test]
fn a_crowd_delays_two_of_the_five_introducers_but_every_one_is_asked() {
    for (is_crowded, expected_count) in [(false, INTRODUCER_COUNT), (true, 3)] {
        let mut harness = create_cold_viewer();
        for relay in harness.relays.iter_mut().filter(|_| is_crowded) {
            relay.filter = Some(Box::new(|message| match message {
                Message::Session(SessionMessage::Relays { .. }) => {
                    vec![(0, SessionMessage::Crowded.into()), (0, message)]
                }
                message => vec![(0, message)],
            }));
        }
        let count_asked = |harness: &Harness| {
            let is_notice = |message: &Message| {
                *message == SessionMessage::Introduced { candidate_count: 5 }.into()
            };
            harness
                .sent
                .iter()
                .filter(|(_, message)| is_notice(message))
                .count()
        };
        harness.watch_for(1400);
        assert_eq!(
            (harness.viewer.state(), count_asked(&harness)),
            (ViewerState::Live, expected_count)
        );
        harness.run_for(15_000);
        assert_eq!(count_asked(&harness), INTRODUCER_COUNT);
    }
}

#[test]
fn a_viewer_that_only_one_slow_colluder_answered_soon_asks_the_others() {
    let mut harness = create_cold_viewer();
    harness.relays[0].filter = Some(Box::new(|message| match message {
        Message::Session(SessionMessage::Relays { .. }) => vec![(1600, message)],
        message => vec![(0, message)],
    }));
    let record = create_revocation(2);
    for relay in &mut harness.relays[1..INTRODUCER_COUNT] {
        relay.is_frozen = true;
        relay.records.push(record.clone());
    }
    harness.watch_for(8000);
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.is_frozen = false);
    harness.run_for(6500);
    assert!(
        harness
            .find_event(&ViewerEvent::Revocation(record))
            .is_some()
    );
}

/// Creates a viewer whose link names the first two of 30 relays, and whose seed names the others.
fn create_viewer_with_link_and_seed() -> Harness {
    let mut harness = Harness::new(30, |_| {});
    let contacts: Vec<_> = (harness.relays.iter())
        .map(|relay| gust_wire::Contact::from_relay(&relay.advertisement))
        .collect();
    let mut config = ViewerConfig::new(&gust_wire::Network {
        authorities: [harness.relays[0].advertisement.certificate.authority].into(),
        bootstrap: contacts[..2].to_vec(),
        ..Default::default()
    });
    config.known_peers.seeded.push(contacts[2..].into());
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.latency_ms = 20);
    harness.viewer = gust_viewer::Viewer::new(config, [7; 32]);
    harness
}

#[test]
fn a_seed_of_colluders_cannot_make_a_revoked_exported_key_play() {
    let mut harness = create_viewer_with_link_and_seed();
    harness.relays[0].is_frozen = true;
    harness.relays[1].records.push(create_revocation(2));
    harness.watch_for(10_000);
    assert_eq!(harness.list_plays(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Revoked);
}

#[test]
fn a_viewer_whose_seeds_answer_never_dials_the_relays_of_its_link() {
    let mut harness = create_viewer_with_link_and_seed();
    publish_with_identity(&mut harness);
    harness.watch_for(1000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.dialled.len(), 5);
    assert!(list_connected(&harness)[0] >= 2);
}

/// Creates a viewer whose only seed names the first `seed_count` of `relay_count` nearby relays.
fn create_seeded_viewer(relay_count: u64, seed_count: usize, seed: u8) -> Harness {
    let mut harness = Harness::new(relay_count, |_| {});
    let contacts = (harness.relays[..seed_count].iter())
        .map(|relay| gust_wire::Contact::from_relay(&relay.advertisement));
    let mut config = ViewerConfig::new(&gust_wire::Network {
        authorities: [harness.relays[0].advertisement.certificate.authority].into(),
        ..Default::default()
    });
    config.known_peers.seeded.push(contacts.collect());
    for relay in &mut harness.relays {
        relay.latency_ms = 20;
    }
    harness.viewer = gust_viewer::Viewer::new(config, [seed; 32]);
    harness
}

#[test]
fn a_cold_viewer_is_live_within_7_seconds_while_27_of_30_relays_are_silent() {
    for (seed, has_identity) in (0..40).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut harness = create_seeded_viewer(30, 30, seed);
        if has_identity {
            publish_with_identity(&mut harness);
        }
        for relay in &mut harness.relays[3..] {
            relay.is_frozen = true;
        }
        // An exported key waits 10 s for the silent majority, which may hold its revocation.
        harness.watch_for(if has_identity { 7000 } else { 17_000 });
        assert_eq!(harness.viewer.state(), ViewerState::Live, "seed {seed}");
    }
}

#[test]
fn a_viewer_whose_five_introducers_collude_asks_a_sixth() {
    for seed in 0..10 {
        let mut harness = create_seeded_viewer(40, 20, seed);
        harness.watch_for(10);
        let colluder_indices: Vec<_> = harness.dialled.iter().copied().chain(20..28).collect();
        let sample: Vec<_> = (harness.relays[20..28].iter())
            .map(|relay| relay.advertisement.clone())
            .collect();
        for index in colluder_indices {
            harness.relays[index].sample = sample.clone();
            harness.relays[index].parts.clear();
        }
        harness.run_for(8000);
        assert_eq!(harness.viewer.state(), ViewerState::Live, "seed {seed}");
    }
}

/// Creates a viewer whose seed is an export of the first `listed_count` of 60 relays. Each answers its lookup truthfully.
fn create_viewer_with_page(listed_count: usize, seed: u8) -> Harness {
    let mut harness = Harness::new(60, |_| {});
    let roster = Vec::from_iter(
        harness
            .relays
            .iter()
            .map(|relay| relay.advertisement.clone()),
    );
    let mut config = ViewerConfig::new(&gust_wire::Network {
        authorities: [roster[0].certificate.authority].into(),
        ..Default::default()
    });
    let (network, rng) = (config.network_id, &mut fastrand::Rng::with_seed(0));
    let files = gust_wire::format_seed_files(network, &roster[..listed_count], rng);
    config.known_peers.seeded = vec![SeedList::parse(network, config.transport, &files[0].1)];
    harness.viewer = gust_viewer::Viewer::new(config, [seed; 32]);
    for relay in &mut harness.relays {
        relay.latency_ms = 20;
        answer_lookups_from(relay, roster[..40].to_vec());
    }
    harness
}

fn answer_lookups_from(relay: &mut crate::relay::Relay, roster: Vec<gust_log::Advertisement>) {
    relay.filter = Some(Box::new(move |mut message| {
        if let Message::Session(SessionMessage::Relays {
            query: RelayQuery::Sample { key, .. },
            relays,
            ..
        }) = &mut message
        {
            *relays = roster.clone();
            relays.sort_by_key(|relay| key.compute_rank(relay.certificate.rank_salt, 100));
            relays.truncate(gust_wire::LOOKUP_LENGTH);
        }
        vec![(0, message)]
    }));
}

#[test]
fn a_viewer_keeps_the_relays_of_a_true_page_although_a_colluder_names_lapsed_ones() {
    for seed in 0..10 {
        let mut harness = create_viewer_with_page(40, seed);
        harness.watch_for(10);
        let lapsed = Vec::from_iter(
            harness.relays[40..]
                .iter()
                .map(|relay| relay.advertisement.clone()),
        );
        harness.relays[40..]
            .iter_mut()
            .for_each(|relay| relay.is_frozen = true);
        answer_lookups_from(&mut harness.relays[harness.dialled[0]], lapsed);
        harness.run_for(30_000);
        assert_uninterrupted(&harness);
        assert_eq!(harness.dialled.len(), 5, "seed {seed}");
    }
}

#[test]
fn a_viewer_leaves_the_relays_of_a_page_that_omits_most_of_the_roster() {
    let mut unlisted_count = 0;
    for seed in 0..10 {
        let mut harness = create_viewer_with_page(5, seed);
        harness.watch_for(10_000);
        assert_uninterrupted(&harness);
        unlisted_count += (5..40)
            .filter(|&index| harness.find_connection(index).is_some())
            .count();
    }
    // One listed relay is in the sample on average and may stay, so the mean is 40 with a deviation of 3.
    assert!(unlisted_count >= 30, "{unlisted_count}");
}

#[test]
fn a_viewer_whose_five_page_relays_confirm_no_sample_asks_a_sixth() {
    for (seed, is_answered) in (0..10).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut harness = create_viewer_with_page(40, seed);
        harness.watch_for(10);
        for (order, index) in harness.dialled.clone().into_iter().enumerate() {
            let relay = &mut harness.relays[index];
            relay.parts.clear();
            relay.filter = Some(Box::new(move |message| match message {
                Message::Session(SessionMessage::Relays { .. }) if !is_answered => vec![],
                message => vec![(0, message)],
            }));
            // The answers contradict each other, so none contains the first five of their union.
            let named = harness.relays[40 + 4 * order..][..4].iter();
            harness.relays[index].sample = named.map(|relay| relay.advertisement.clone()).collect();
        }
        for relay in &mut harness.relays[40..] {
            relay.parts.clear();
        }
        harness.run_for(5000);
        let state = harness.viewer.state();
        assert_eq!(state, ViewerState::Live, "seed {seed}, {is_answered}");
    }
}
