//! Fetches of random forks from random holders, compared with the set of stored segments.

use std::collections::BTreeSet;

use fastrand::Rng;
use gust_log::{ChannelControl, ConflictProof, ControlRecord, Part, is_conflict};
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingReason};
use gust_wire::SegmentId;

use super::network::{
    FIRST, ModelNetwork, RELAY_COUNT, configure_fetch, create_relays, get_channel, is_disputed,
    sign_branch, sign_parts, sign_revocation, sign_seal, start_broadcast,
};
use super::relay::{Behaviour, ModelRelay, get_segment_id};

/// The ranks that a wide search always asks.
const SEARCHED_RANK_COUNT: usize = 20;
const FETCH_DEADLINE_MS: u64 = 10_000;
const SEQUENCE_COUNT: u64 = 5;
/// Seeds in which malicious relays drip, or invent, the segments that follow a shortened one.
const REGRESSION_SEEDS: [u64; 6] = [906, 2136, 15_436, 105_420, 278_107, 391_454];

struct World {
    relays: Vec<ModelRelay>,
    control: ChannelControl,
}

/// `GUST_TEST_SEEDS=FIRST..END` selects other seeds.
fn list_seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("GUST_TEST_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn check_seeds(check_seed: fn(u64)) {
    let failed_seeds: Vec<_> = list_seeds()
        .chain(REGRESSION_SEEDS)
        .filter(|&seed| std::panic::catch_unwind(|| check_seed(seed)).is_err())
        .collect();
    assert!(
        failed_seeds.is_empty(),
        "{} seeds failed: {failed_seeds:?}",
        failed_seeds.len()
    );
}

#[test]
fn every_segment_of_an_honest_holder_is_fetched_in_time() {
    check_seeds(|seed| {
        let mut rng = Rng::with_seed(seed);
        let mut world = World::generate(&mut rng);
        world.add_faults(&mut rng);
        let first_sequence = FIRST + rng.u64(..SEQUENCE_COUNT - 1);
        let mode = rng
            .choice([FetchMode::Recording, FetchMode::Evidence])
            .unwrap();
        for sequences in [
            first_sequence..=first_sequence,
            FIRST..=FIRST + SEQUENCE_COUNT,
        ] {
            let config = FetchConfig {
                mode,
                ..configure_fetch(sequences.clone())
            };
            let mut network = ModelNetwork::new(&world.relays, config, seed);
            let (mut next_sequence, mut released_at_ms) = (*sequences.start(), 0);
            while let Some(item) = network.fetch_next() {
                let elapsed_ms =
                    network.time_ms - std::mem::replace(&mut released_at_ms, network.time_ms);
                if world.list_available(next_sequence).next().is_some() {
                    assert!(
                        elapsed_ms <= FETCH_DEADLINE_MS,
                        "a sequence took {elapsed_ms} ms"
                    );
                }
                next_sequence = world.check_item(&item, next_sequence, mode) + 1;
            }
            assert_eq!(next_sequence, sequences.end() + 1);
        }
    });
}

#[test]
fn choice_does_not_depend_on_timing() {
    check_seeds(|seed| {
        let mut rng = Rng::with_seed(seed);
        let mut world = World::generate(&mut rng);
        let config = configure_fetch(FIRST..=FIRST + SEQUENCE_COUNT);
        let [first, second] = [0, 1].map(|seed| {
            for relay in &mut world.relays {
                relay.round_trip_ms = rng.u64(1..300);
            }
            let items = ModelNetwork::new(&world.relays, config.clone(), seed).finish_fetch();
            let summarize_item = |item| match item {
                FetchItem::Segment(segment) => Ok(Vec::from_iter(
                    list_branches(&segment).map(|branch| branch.id),
                )),
                FetchItem::Missing(range) => Err(range),
            };
            items.into_iter().map(summarize_item).collect::<Vec<_>>()
        });
        assert!(first == second, "two fetches differ");
    });
}

impl World {
    /// Signs up to six chains, and stores each segment, or a prefix of it, on up to five relays.
    fn generate(rng: &mut Rng) -> Self {
        let mut relays = create_relays();
        for chain in generate_chains(rng) {
            let rank_count = rng.choice([5, SEARCHED_RANK_COUNT]).unwrap();
            for parts in chain.chunk_by(|_, next| next.header.position.part > 0) {
                for _ in 0..rng.usize(..=5) {
                    let length = if rng.u8(..6) == 0 {
                        rng.usize(1..=parts.len())
                    } else {
                        parts.len()
                    };
                    let (relay, id) = (&mut relays[rng.usize(..rank_count)], get_segment_id(parts));
                    relay.store_parts(&parts[..length]);
                    if length == parts.len() && !id.is_complete {
                        relay.statements.push(sign_seal(parts, id.serial));
                    }
                }
            }
        }
        let mut control = ChannelControl::new(get_channel());
        control
            .apply_record(&sign_revocation(rng.u64(1..=4)))
            .unwrap();
        if let Some(proof) = find_proof(&relays) {
            control
                .apply_record(&ControlRecord::Conflict(proof))
                .unwrap();
        }
        for relay in &mut relays {
            (relay.records, relay.round_trip_ms) = (control.to_records(), rng.u64(1..300));
        }
        Self { relays, control }
    }

    /// Crashes or corrupts up to three relays in four. The last bootstrap relay stays honest.
    fn add_faults(&mut self, rng: &mut Rng) {
        let segments: Vec<_> = self
            .relays
            .iter()
            .flat_map(|relay| relay.segments.values().cloned())
            .collect();
        let faulty_share = rng.f64() * 0.75;
        for relay in &mut self.relays[..RELAY_COUNT - 1] {
            if rng.f64() >= faulty_share {
                continue;
            }
            let delay_ms = rng.u64(..3500);
            let behaviours = [
                Behaviour::Honest,
                Behaviour::Silent,
                Behaviour::Withhold,
                Behaviour::Alter,
                Behaviour::Refuse { delay_ms },
                Behaviour::Delay { delay_ms },
                Behaviour::Delay { delay_ms: 0 },
                Behaviour::Drip {
                    interval_ms: delay_ms,
                },
            ];
            relay.behaviour = rng.choice(behaviours).unwrap();
            if relay.behaviour == Behaviour::Honest || rng.u8(..4) == 0 {
                let crash_ms = rng.u64(..4000);
                relay.downtime_ms = crash_ms..crash_ms + rng.choice([1, 500, 60_000]).unwrap();
            }
            if relay.behaviour != Behaviour::Honest {
                relay.records.clear();
                relay.statements.clear();
                relay.segments.retain(|_, _| rng.bool());
                let claim_count = rng.usize(..8);
                for parts in rng.choose_multiple(&segments, claim_count) {
                    let prefix = &parts[..rng.usize(1..2 * parts.len()).min(parts.len())];
                    if rng.bool() {
                        relay.store_parts(prefix);
                    } else {
                        relay.add_false_claim(prefix, rng.u64(..));
                    }
                }
            }
        }
    }

    /// Returns the segments of `sequence` that an honest, running relay holds.
    fn list_available(&self, sequence: u64) -> impl Iterator<Item = SegmentId> {
        self.list_healthy()
            .flat_map(|relay| relay.segments.keys().copied())
            .filter(move |id| id.sequence == sequence)
    }

    /// Checks the item that must start at `sequence`, and returns its last sequence.
    fn check_item(&self, item: &FetchItem, sequence: u64, mode: FetchMode) -> u64 {
        let range = match item {
            FetchItem::Segment(segment) => {
                self.check_segment(segment, sequence);
                return sequence;
            }
            FetchItem::Missing(range) => range,
        };
        assert_eq!(range.first_sequence, sequence);
        for id in
            (sequence..=range.last_sequence).flat_map(|sequence| self.list_available(sequence))
        {
            let may_be_omitted =
                mode == FetchMode::Recording && !id.is_complete && !self.is_sealed(id);
            assert!(may_be_omitted, "{range}, but {id:?} is available");
            assert!(
                range.reason.is_uncertain()
                    || [MissingReason::Forked, MissingReason::Revoked].contains(&range.reason),
                "{range}"
            );
        }
        range.last_sequence
    }

    fn check_segment(&self, segment: &FetchedSegment, sequence: u64) {
        let mut prefixes = BTreeSet::new();
        for branch in list_branches(segment) {
            let parts: Vec<_> = branch.parts.iter().map(|part| part.to_part()).collect();
            assert!(
                self.list_stored().any(|stored| *stored == parts),
                "a branch was never stored"
            );
            assert_eq!(
                (branch.id, branch.id.sequence),
                (get_segment_id(&parts), sequence)
            );
            prefixes.extend((1..parts.len()).map(|length| get_segment_id(&parts[..length])));
        }
        for branch in list_branches(segment) {
            assert!(
                prefixes.insert(branch.id),
                "a branch is a prefix of another"
            );
        }
        for id in self.list_available(sequence) {
            assert!(prefixes.contains(&id), "an available branch is omitted");
        }
        let is_unrevoked = |rival: &FetchedSegment| !self.control.is_revoked(rival.id.serial);
        let has_dispute = segment
            .rivals
            .iter()
            .any(|rival| is_unrevoked(rival) || !is_unrevoked(segment));
        assert!(
            is_disputed(segment) || segment.is_revoked || !has_dispute,
            "a dispute is not reported"
        );
        assert!(
            !is_disputed(segment) || self.control.proof().is_some(),
            "a dispute has no fork"
        );
    }

    /// Returns whether an honest, running relay holds the seal of segment `id`.
    fn is_sealed(&self, id: SegmentId) -> bool {
        self.list_healthy()
            .flat_map(|relay| &relay.statements)
            .any(|seal| seal.names_segment(id.link()))
    }

    fn list_healthy(&self) -> impl Iterator<Item = &ModelRelay> {
        let relays = self.relays.iter();
        relays.filter(|relay| relay.behaviour == Behaviour::Honest && relay.downtime_ms.is_empty())
    }

    fn list_stored(&self) -> impl Iterator<Item = &Vec<Part>> {
        self.relays.iter().flat_map(|relay| relay.segments.values())
    }
}

/// Each chain starts a broadcast, or diverges from an earlier chain at any part, and ends at any part.
fn generate_chains(rng: &mut Rng) -> Vec<Vec<Part>> {
    let mut chains = vec![sign_branch(
        &[],
        rng.u64(1..=3),
        rng.usize(1..=25),
        b"first",
    )];
    for index in 1..rng.u8(1..=6) {
        let (serial, part_count) = (rng.u64(1..=3), rng.usize(1..=15));
        let base = &chains[rng.usize(..chains.len())];
        chains.push(if rng.u8(..4) == 0 {
            let writer = start_broadcast(FIRST + rng.u64(..SEQUENCE_COUNT), index.into());
            sign_parts(writer, serial, part_count, &[index])
        } else {
            let prefix = &base[..rng.usize(..base.len())];
            // A key changes only at part 0.
            let last = prefix.last().filter(|last| !last.header.flags.is_last);
            sign_branch(
                prefix,
                last.map_or(serial, |last| last.header.serial()),
                part_count,
                &[index],
            )
        });
    }
    chains
}

/// Returns a proof of any one of the stored forks.
fn find_proof(relays: &[ModelRelay]) -> Option<ConflictProof> {
    let list_headers = || {
        let parts = relays
            .iter()
            .flat_map(|relay| relay.segments.values().flatten());
        parts.map(|part| &part.header)
    };
    list_headers().find_map(|first| {
        let second = list_headers()
            .find(|second| is_conflict(first, second))?
            .clone();
        Some(ConflictProof {
            first: first.clone(),
            second,
        })
    })
}

fn list_branches(segment: &FetchedSegment) -> impl Iterator<Item = &FetchedSegment> {
    [segment].into_iter().chain(&segment.rivals)
}
