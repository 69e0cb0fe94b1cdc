//! Decides whether enough relays know the channel's head for a start.
//!
//! [`Head::Unknown`] never counts. A relay that answers it is awaited for a bounded time, so one that lies
//! delays a start but cannot prevent it.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_wire::{ConnectionId, Head, Instant};

use super::homes::{Home, Homes};

/// Wait for further relays after the first accepts, if too few homes have answered or some relays do not know.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same wait for relays that do not know, if too few homes do. A substitute that reaches no home
/// needs half of it, and the rest covers its dial.
pub(super) const UNKNOWN_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Debug, Default)]
pub(super) struct HeadAnswers {
    /// The links whose latest answer was not [`Head::Unknown`].
    informed: BTreeSet<ConnectionId>,
}

impl HeadAnswers {
    pub fn record_answer(&mut self, connection: ConnectionId, head: &Head, homes: &Homes) {
        (self.informed).retain(|&other| other != connection && homes.get(other).is_some());
        if *head != Head::Unknown {
            self.informed.insert(connection);
        }
    }

    /// Returns the responsive relays that would show a running broadcast.
    pub fn iter_informed<'a>(
        &'a self,
        now: Instant,
        homes: &'a Homes,
    ) -> impl Iterator<Item = &'a Home> + Clone {
        (homes.iter_responsive(now)).filter(|home| self.informed.contains(&home.connection))
    }

    /// Returns whether the answers suffice, `connected_for` after the first acceptance. `quorum` counts
    /// homes, and is `None` while the storage order is incomplete.
    pub fn are_sufficient(
        &self,
        now: Instant,
        homes: &Homes,
        quorum: Option<usize>,
        connected_for: Duration,
    ) -> bool {
        let informed = self.iter_informed(now, homes);
        let informed_count = informed.clone().count();
        // The substitutes that answer first may all collude.
        let home_count = informed.filter(|home| !home.is_substitute()).count();
        let has_quorum = quorum.is_some_and(|quorum| home_count >= quorum);
        let has_unknown = informed_count < homes.iter_responsive(now).count();
        let timeout = match (has_quorum, has_unknown) {
            (true, false) => Duration::ZERO,
            (true, true) | (false, false) => QUORUM_TIMEOUT,
            (false, true) => UNKNOWN_TIMEOUT,
        };
        informed_count > 0 && connected_for >= timeout
    }
}
