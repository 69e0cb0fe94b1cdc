//! What the relays of a search have answered so far, taken together.

use gust_log::{Advertisement, HOME_COUNT, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{Instant, StorageOrder};

use super::holder::{Holder, Origin, RESPONSE_TIMEOUT};

/// Ranks that a wide search asks. They include an old home unless the roster has grown tenfold.
pub(super) const WIDE_SEARCH_DEPTH: usize = 20;

#[derive(Clone, Copy)]
pub struct Answers<'a> {
    holders: &'a [Holder],
    order: &'a StorageOrder,
}

impl<'a> Answers<'a> {
    pub(super) fn new(holders: &'a [Holder], order: &'a StorageOrder) -> Self {
        Self { holders, order }
    }

    pub fn is_searching(self) -> bool {
        self.holders.iter().any(Holder::is_searching)
    }

    /// Returns the lowest sequence for which an answer is awaited, or `u64::MAX`.
    pub fn find_first_unanswered(self) -> u64 {
        let sequences = self
            .holders
            .iter()
            .filter_map(Holder::find_first_unanswered);
        sequences.min().unwrap_or(u64::MAX)
    }

    /// Returns the lowest sequence that a usable relay has yet to list, or `u64::MAX`.
    pub fn find_first_unlisted(self) -> u64 {
        let usable = self.holders.iter().filter(|holder| holder.is_usable());
        usable
            .map(Holder::first_unlisted_sequence)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Returns the lowest claimed sequence from `sequence` on.
    pub fn find_next_claimed(self, sequence: u64) -> Option<u64> {
        let usable = self.holders.iter().filter(|holder| holder.is_usable());
        let claims = usable.filter_map(|holder| holder.get_claims_from(sequence).next());
        claims.map(|id| id.sequence).min()
    }

    /// Returns what the relays claim as their highest sequence below their latest listing.
    pub fn iter_previous_claimed(self) -> impl Iterator<Item = u64> {
        self.holders
            .iter()
            .filter_map(|holder| holder.listing.as_ref()?.previous_sequence)
    }

    pub fn is_awaiting_bootstrap(self) -> bool {
        let mut holders = self.holders.iter();
        holders.any(|holder| holder.origin == Origin::Bootstrap && holder.is_searching())
    }

    /// Returns whether the order and the records of a wide search or a recording may decide that
    /// something is absent: each introducer has answered or failed, and fewer are busy than have answered.
    pub fn is_order_confirmed(self) -> bool {
        let introducers = (self.holders.iter()).filter(|holder| holder.origin == Origin::Bootstrap);
        let answered = introducers.clone().filter(|holder| holder.has_named_order);
        let mut unanswered = introducers.filter(|holder| !holder.has_named_order);
        let busy = unanswered.clone().filter(|holder| holder.busy.is_some());
        busy.count() < answered.count()
            && !unanswered.any(|holder| holder.is_awaiting_relays && !holder.is_polled)
    }

    /// Returns how many homes have answered or failed.
    pub fn count_settled_homes(self) -> usize {
        self.iter_homes()
            .flatten()
            .filter(|home| !home.is_searching())
            .count()
    }

    pub fn count_synchronized(self) -> usize {
        self.holders
            .iter()
            .filter(|holder| holder.is_synchronized())
            .count()
    }

    /// Returns how many relays have said since `instant` that they are busy.
    pub fn count_busy(self, instant: Instant) -> usize {
        self.holders
            .iter()
            .filter(|holder| holder.busy_at() >= Some(instant))
            .count()
    }

    /// Returns whether most of the relays that hold segments have recently said that they are busy.
    pub fn is_overloaded(self, now: Instant) -> bool {
        let instant = now - 2 * RESPONSE_TIMEOUT;
        let is_available = |holder: &&Holder| {
            holder.busy_at() < Some(instant) && holder.get_claims_from(0).next().is_some()
        };
        self.count_busy(instant) > self.holders.iter().filter(is_available).count()
    }

    /// Returns how many domains the first ranks span.
    pub fn count_known_domains(self) -> usize {
        count_domains(self.order.iter().map(|relay| relay.domain()))
    }

    /// Returns whether enough homes answered that one of them must hold any saved segment.
    pub fn has_home_quorum(self) -> bool {
        let answered_count = self
            .iter_homes()
            .flatten()
            .filter(|home| home.is_synchronized())
            .count();
        self.is_order_confirmed()
            && answered_count > 0
            && self.iter_homes().count() - answered_count < SAVED_DOMAIN_COUNT
    }

    /// Returns whether a home has answered while it was catching up after a start.
    pub fn has_unsynchronized_home(self) -> bool {
        self.iter_homes()
            .flatten()
            .any(|home| home.listing.is_some() && !home.is_synchronized())
    }

    /// Returns whether the unreachable relays among the first ranks could together have saved a segment.
    pub fn may_be_partitioned(self) -> bool {
        let ranked = self.order.iter().take(WIDE_SEARCH_DEPTH);
        let unreachable =
            ranked.filter(|relay| self.find_holder(relay).is_none_or(Holder::is_unreachable));
        self.order.is_empty()
            || count_domains(unreachable.map(|relay| relay.domain())) >= SAVED_DOMAIN_COUNT
    }

    /// Returns whether `sequence` cannot be saved unless a usable relay holds it. A relay that listed it
    /// and then failed has not denied it.
    pub fn is_conclusive(self, now: Instant, sequence: u64) -> bool {
        let is_claimant =
            |holder: &Holder| !holder.is_banned() && holder.get_claims(sequence).next().is_some();
        let possible_holders = self.order.iter().take(WIDE_SEARCH_DEPTH).filter(|relay| {
            self.find_holder(relay).is_none_or(|holder| {
                holder.is_unreachable() || !holder.is_usable() && is_claimant(holder)
            })
        });
        self.has_home_quorum()
            && !self.is_overloaded(now)
            && count_domains(possible_holders.map(|relay| relay.domain())) < SAVED_DOMAIN_COUNT
    }

    /// Returns the median of the relays' retention boundaries, which a minority cannot move.
    pub fn estimate_retained_from(self) -> u64 {
        let listings = self.holders.iter().flat_map(|holder| &holder.listing);
        let mut sequences: Vec<_> = listings
            .map(|listing| listing.retained_from_sequence)
            .collect();
        sequences.sort_unstable();
        sequences
            .get(sequences.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0)
    }

    fn iter_homes(self) -> impl Iterator<Item = Option<&'a Holder>> {
        self.order
            .iter()
            .take(HOME_COUNT)
            .map(move |relay| self.find_holder(relay))
    }

    /// Prefers a usable holder, since a bootstrap entry may name the relay by a dead address.
    pub(super) fn find_holder(self, relay: &Advertisement) -> Option<&'a Holder> {
        let id = Some(relay.id());
        let mut holders = self.holders.iter().filter(|holder| holder.contact.id == id);
        let has_roster_address = |holder: &&Holder| {
            holder.contact.address == relay.address
                || relay.browser_url.as_ref() == Some(&holder.contact.address)
        };
        holders
            .clone()
            .find(|holder| holder.is_usable())
            .or_else(|| holders.find(has_roster_address))
    }
}
