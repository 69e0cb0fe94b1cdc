//! The quorums that register a broadcast record and that read a channel's records.

use std::collections::BTreeMap;

use crate::RelayId;

/// The first leased ranks of a channel's storage order, among which quorums are counted.
pub const REGISTRAR_COUNT: usize = 20;

/// What a quorum decides. Among the same registrars, any two of different kinds share a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuorumKind {
    /// More than half have stored a record.
    Registration,
    /// At least half have sent all their records of a channel.
    Read,
}

/// Counts answers toward a quorum without trusting any one relay's list of the registrars.
#[derive(Clone, Debug)]
pub struct Quorum {
    kind: QuorumKind,
    answers: BTreeMap<RelayId, Answer>,
}

#[derive(Clone, Debug)]
struct Answer {
    registrars: Vec<RelayId>,
    is_confirmed: bool,
}

impl QuorumKind {
    /// Returns how many of `registrar_count` relays form the quorum.
    pub fn compute_size(self, registrar_count: usize) -> usize {
        let registrar_count = registrar_count.clamp(1, REGISTRAR_COUNT);
        match self {
            Self::Registration => registrar_count / 2 + 1,
            Self::Read => registrar_count.div_ceil(2),
        }
    }
}

impl Quorum {
    /// Creates a count without answers.
    pub fn new(kind: QuorumKind) -> Self {
        Self {
            kind,
            answers: BTreeMap::new(),
        }
    }

    /// Records the answer of the certified `relay`, in place of an earlier one. `registrars` is its view.
    pub fn add_answer(&mut self, relay: RelayId, registrars: &[RelayId], is_confirmed: bool) {
        let mut registrars = registrars[..registrars.len().min(REGISTRAR_COUNT)].to_vec();
        registrars.sort_unstable();
        registrars.dedup();
        let answer = Answer {
            registrars,
            is_confirmed,
        };
        self.answers.insert(relay, answer);
    }

    /// Returns whether `relay` has confirmed.
    pub fn has_confirmed(&self, relay: RelayId) -> bool {
        (self.answers.get(&relay)).is_some_and(|answer| answer.is_confirmed)
    }

    /// Returns whether there is a quorum in the views of more than half of the relays that answered. It decides
    /// once every relay that was asked has answered, failed or timed out.
    pub fn is_reached(&self) -> bool {
        2 * self.count_satisfied_views() > self.answers.len()
    }

    /// Like [`Self::is_reached`] while some of `asked_count` relays may still answer. A few fast liars that list only
    /// each other then decide nothing.
    pub fn is_reached_early(&self, asked_count: usize) -> bool {
        self.is_reached() && self.count_satisfied_views() >= self.kind.compute_size(asked_count)
    }

    fn count_satisfied_views(&self) -> usize {
        let is_satisfied = |Answer { registrars, .. }: &&Answer| {
            let confirmed = registrars
                .iter()
                .filter(|&&relay| self.has_confirmed(relay));
            confirmed.count() >= self.kind.compute_size(registrars.len())
        };
        self.answers.values().filter(is_satisfied).count()
    }
}
