//! Every small combination of faults around a segment that some relays hold without its last part.

use gust_log::{BroadcastId, LogWriter, Part, Statement};
use gust_viewer::fetch::{FetchItem, MissingReason};

use super::network::{
    FIRST, ModelNetwork, collect_parts, configure_fetch, create_relays, sign_branch, sign_parts,
    sign_revocation, sign_seal,
};
use super::relay::{Behaviour, ModelRelay};

/// The ranks of the three ackers. They are substitutes, so that homes can hold a prefix.
const ACKER_RANKS: std::ops::Range<usize> = 7..10;
const FRAGMENT_LENGTH: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Acker {
    Running(Behaviour),
    Crashed,
}

/// What every relay of the first ranks holds after the segment.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Successor {
    None,
    SameBroadcast,
    NewBroadcast { linked_part: usize },
}

#[derive(Clone, Copy, Debug)]
struct Case {
    ackers: [Acker; 3],
    /// Homes that stored the fragment after their publisher fell silent.
    prefix_holder_count: usize,
    successor: Successor,
    is_last_in_range: bool,
    is_revoked: bool,
}

fn list_cases() -> Vec<Case> {
    let kinds = [
        Acker::Running(Behaviour::Honest),
        Acker::Running(Behaviour::Silent),
        Acker::Running(Behaviour::Withhold),
        Acker::Running(Behaviour::Alter),
        Acker::Crashed,
    ];
    let successors = [
        Successor::None,
        Successor::SameBroadcast,
        Successor::NewBroadcast {
            linked_part: FRAGMENT_LENGTH - 1,
        },
        Successor::NewBroadcast { linked_part: 4 },
    ];
    let triples = (0..125).map(|number| [number / 25, number / 5 % 5, number % 5]);
    let mut cases = Vec::new();
    for indices in triples.filter(|indices| indices.is_sorted()) {
        for successor in successors {
            cases.extend((0..8).map(|flags| Case {
                ackers: indices.map(|index| kinds[index]),
                prefix_holder_count: if flags & 1 == 0 { 1 } else { 5 },
                successor,
                is_last_in_range: flags & 2 == 0,
                is_revoked: flags & 4 == 0,
            }));
        }
    }
    cases
}

impl Case {
    /// Returns relays whose ackers hold the first `saved_length` of the ten `parts`.
    fn create_relays(&self, parts: &[Part], saved_length: usize) -> Vec<ModelRelay> {
        let successor = match self.successor {
            Successor::None => Vec::new(),
            Successor::SameBroadcast => parts[5..].to_vec(),
            Successor::NewBroadcast { linked_part } => {
                let broadcast = BroadcastId {
                    first_sequence: FIRST + 3,
                    nonce: 1,
                };
                let link = parts[linked_part].header.link();
                sign_parts(LogWriter::new(broadcast, Some(link)), 2, 5, b"b")
            }
        };
        let mut relays = create_relays();
        let records = Vec::from_iter(self.is_revoked.then(|| sign_revocation(2)));
        for relay in &mut relays[..ACKER_RANKS.end] {
            relay.store_parts(&successor);
            relay.records = records.clone();
        }
        for relay in &mut relays[..self.prefix_holder_count] {
            relay.store_parts(&parts[..FRAGMENT_LENGTH]);
        }
        for (relay, acker) in relays[ACKER_RANKS].iter_mut().zip(self.ackers) {
            relay.store_parts(&parts[..saved_length]);
            match acker {
                Acker::Running(behaviour) => relay.behaviour = behaviour,
                Acker::Crashed => relay.downtime_ms = 0..u64::MAX,
            }
        }
        relays
    }

    /// Returns the part count of the first sequence, or `None` if it is unreachable or partial.
    fn fetch_length(&self, relays: &[ModelRelay]) -> Option<usize> {
        let last_sequence = FIRST + 3 * u64::from(!self.is_last_in_range);
        let mut network = ModelNetwork::new(relays, configure_fetch(FIRST..=last_sequence), 0);
        let item = network.fetch_next().unwrap();
        assert!(network.time_ms <= 10_000, "{self:?}");
        match item {
            FetchItem::Segment(segment) => Some(segment.parts.len()),
            FetchItem::Missing(range) => {
                let is_revoked = self.is_revoked && range.reason == MissingReason::Revoked;
                assert!(
                    range.reason.is_uncertain() || is_revoked,
                    "{self:?}: {range}"
                );
                None
            }
        }
    }

    fn has_honest_acker(&self) -> bool {
        self.ackers.contains(&Acker::Running(Behaviour::Honest))
    }
}

#[test]
fn prefix_of_a_saved_segment_is_never_returned() {
    let parts = sign_branch(&[], 1, 10, b"a");
    for case in list_cases() {
        let length = case.fetch_length(&case.create_relays(&parts, 5));
        assert_eq!(length, case.has_honest_acker().then_some(5), "{case:?}");
    }
}

#[test]
fn prefix_is_not_returned_after_two_ackers_return_with_empty_disks() {
    let parts = sign_branch(&[], 1, 10, b"a");
    let ackers = [Behaviour::Honest, Behaviour::Honest, Behaviour::Withhold].map(Acker::Running);
    for case in list_cases().iter().filter(|case| case.ackers == ackers) {
        let mut relays = case.create_relays(&parts, 5);
        for relay in &mut relays[ACKER_RANKS][..2] {
            relay.segments.clear();
        }
        assert_eq!(case.fetch_length(&relays), None, "{case:?}");
    }
}

#[test]
fn one_honest_acker_supplies_a_saved_fragment_despite_a_thief_a_liar_and_a_partition() {
    let parts = sign_branch(&[], 1, 10, b"a");
    let seal = sign_seal(&parts[..FRAGMENT_LENGTH], 1);
    for case in list_cases().into_iter().filter(Case::has_honest_acker) {
        let mut relays = case.create_relays(&parts, FRAGMENT_LENGTH);
        for relay in &mut relays[ACKER_RANKS] {
            relay.statements.push(seal.clone());
        }
        relays[6].store_parts(&parts);
        relays[6].behaviour = Behaviour::Withhold;
        for relay in &mut relays[10..20] {
            relay.behaviour = Behaviour::Silent;
        }
        assert_eq!(
            case.fetch_length(&relays),
            Some(FRAGMENT_LENGTH),
            "{case:?}"
        );
    }
}

#[test]
fn fragment_without_a_seal_is_never_returned() {
    let parts = sign_branch(&[], 1, 10, b"a");
    for case in list_cases() {
        let relays = case.create_relays(&parts, FRAGMENT_LENGTH);
        assert_eq!(case.fetch_length(&relays), None, "{case:?}");
    }
}

#[test]
fn seal_counts_only_if_it_is_authentic_and_its_key_is_not_older() {
    let parts = sign_branch(&[], 2, 10, b"a");
    let fragment = &parts[..FRAGMENT_LENGTH];
    let (Statement::Seal(mut forged), Statement::Seal(newer)) =
        (sign_seal(fragment, 1), sign_seal(fragment, 2))
    else {
        unreachable!("both are seals");
    };
    forged.delegation = newer.delegation;
    for (name, seal, is_expected) in [
        ("same key", sign_seal(fragment, 2), true),
        ("newer key", sign_seal(fragment, 3), true),
        ("older key", sign_seal(fragment, 1), false),
        ("longer segment", sign_seal(&parts[..4], 2), false),
        ("forged", Statement::Seal(forged), false),
    ] {
        let mut relays = create_relays();
        for relay in &mut relays[..5] {
            relay.store_parts(&[fragment, &parts[5..]].concat());
        }
        relays[0].statements.push(seal);
        let items = ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST), 0).finish_fetch();
        assert_eq!(
            matches!(items[0], FetchItem::Segment(_)),
            is_expected,
            "{name}"
        );
    }
}

#[test]
fn segments_that_unreachable_substitutes_could_have_saved_are_not_skipped() {
    for silent_count in [2, 3] {
        let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
        for relay in &mut relays[..5] {
            relay.store_parts(&parts);
        }
        for relay in &mut relays[5..5 + silent_count] {
            relay.behaviour = Behaviour::Silent;
        }
        let items =
            ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST + 5), 0).finish_fetch();
        assert_eq!(collect_parts(&items[..1]), parts);
        assert!(
            matches!(items[1], FetchItem::Missing(range) if range.reason == MissingReason::Unclosed)
        );
    }
}

#[test]
fn sealed_fragment_survives_two_crashes_and_a_reachable_faulty_relay() {
    let parts = sign_branch(&[], 1, FRAGMENT_LENGTH, b"a");
    for (behaviour, holder_count) in [
        (Behaviour::CatchUp, 3),
        (Behaviour::Delay { delay_ms: 6000 }, 5),
    ] {
        let mut relays = create_relays();
        for relay in &mut relays[..holder_count] {
            relay.store_parts(&parts);
            relay.statements.push(sign_seal(&parts, 1));
        }
        relays[..2]
            .iter_mut()
            .for_each(|relay| relay.downtime_ms = 0..u64::MAX);
        relays[11].behaviour = behaviour;
        let items = ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST), 0).finish_fetch();
        assert_eq!(collect_parts(&items), parts);
    }
}
