//! The quorums that register a broadcast record and that read a channel's records.

use std::collections::{BTreeMap, BTreeSet};

use crate::RelayId;

/// The first leased ranks of a channel's storage order, among which quorums are counted.
pub const REGISTRAR_COUNT: usize = 20;

/// Returns how many of `registrar_count` relays form a quorum: more than half, for a registration and for a read.
/// At most one side of a partition therefore has one.
pub fn compute_quorum_size(registrar_count: usize) -> usize {
    registrar_count.min(REGISTRAR_COUNT) / 2 + 1
}

/// Counts confirmations toward a quorum without trusting any one relay's list of the registrars.
#[derive(Clone, Debug, Default)]
pub struct Quorum {
    confirmed: BTreeSet<RelayId>,
    /// The registrars, as each introducer sees them.
    views: BTreeMap<RelayId, BTreeSet<RelayId>>,
}

impl Quorum {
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
        2 * self.count_satisfied_views() > self.views.len() + awaited_count
    }

    /// Returns whether a view has no quorum, and the confirmations would be none in a network of `known_count` relays.
    /// The other views then deny relays that the client knows, as colluders can that are alone with it.
    pub fn is_disputed(&self, known_count: usize) -> bool {
        self.count_satisfied_views() < self.views.len()
            && self.confirmed.len() < compute_quorum_size(known_count)
    }

    fn count_satisfied_views(&self) -> usize {
        let is_satisfied = |registrars: &&BTreeSet<RelayId>| {
            registrars.intersection(&self.confirmed).count()
                >= compute_quorum_size(registrars.len())
        };
        self.views.values().filter(is_satisfied).count()
    }
}
