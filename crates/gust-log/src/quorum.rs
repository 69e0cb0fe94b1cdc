//! The quorums that register a broadcast record and that read a channel's records.

use std::collections::{BTreeMap, BTreeSet};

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

/// Counts confirmations toward a quorum without trusting any one relay's list of the registrars.
#[derive(Clone, Debug)]
pub struct Quorum {
    kind: QuorumKind,
    confirmed: BTreeSet<RelayId>,
    /// The registrars, as each introducer sees them.
    views: BTreeMap<RelayId, BTreeSet<RelayId>>,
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
            confirmed: BTreeSet::new(),
            views: BTreeMap::new(),
        }
    }

    /// Records that the certified `relay` has confirmed.
    pub fn add_confirmation(&mut self, relay: RelayId) {
        self.confirmed.insert(relay);
    }

    /// Records the `registrars` that `introducer` lists. The client must have chosen it without any relay's help,
    /// since one liar could otherwise name enough others to outvote the rest.
    pub fn add_view(&mut self, introducer: RelayId, registrars: &[RelayId]) {
        let registrars = registrars.iter().take(REGISTRAR_COUNT).copied().collect();
        self.views.insert(introducer, registrars);
    }

    /// Returns whether there is a quorum in the views of more than half of the introducers, counting
    /// `awaited_count` that have yet to answer.
    pub fn is_reached(&self, awaited_count: usize) -> bool {
        let is_satisfied = |registrars: &&BTreeSet<RelayId>| {
            registrars.intersection(&self.confirmed).count()
                >= self.kind.compute_size(registrars.len())
        };
        2 * self.views.values().filter(is_satisfied).count() > self.views.len() + awaited_count
    }
}
