//! What the relays of a search have answered so far, taken together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use gust_log::{Advertisement, HOME_COUNT, PublicKey, SAVED_DOMAIN_COUNT, count_domains};
use gust_wire::{Contact, Instant, Listing, Now, SegmentId, StorageOrder};

use super::holder::{Holder, Origin, RESPONSE_TIMEOUT};
use crate::old_fetch::types::FetchConfig;

/// Ranks that a wide search asks. They include an old home unless the roster has grown tenfold.
pub(super) const WIDE_SEARCH_DEPTH: usize = gust_log::SEARCHED_RANK_COUNT;
/// A relay has its pointers again within this time after a start. That normally takes 15 s.
const POINTER_RECOVERY_SECONDS: u64 = 60;

#[derive(Clone, Copy)]
pub struct Answers<'a> {
    holders: &'a [Holder],
    order: &'a StorageOrder,
    authorities: &'a [PublicKey],
    is_single_disk: bool,
}

impl<'a> Answers<'a> {
    pub(super) fn new(
        holders: &'a [Holder],
        order: &'a StorageOrder,
        config: &'a FetchConfig,
    ) -> Self {
        Self {
            holders,
            order,
            authorities: &config.authorities,
            is_single_disk: config.is_single_disk(),
        }
    }

    /// Returns how many ranks may have saved a segment. Those that block the channel, or lately did, do not count toward the limit.
    pub(super) fn compute_search_depth(self) -> usize {
        let is_passed_over = |holder: &&Holder| holder.is_blocking || holder.was_blocking;
        WIDE_SEARCH_DEPTH + self.holders.iter().filter(is_passed_over).count()
    }

    /// Returns whether most homes have started too recently to point to the holders on later ranks, which
    /// saved the channel if the first ranks blocked it until then.
    pub(super) fn may_lack_pointers(self, now: Instant) -> bool {
        // A holder behind a proxy does not send its clock.
        let fallback_clock = self.holders.iter().find_map(|holder| holder.clock);
        let uptimes_seconds = self.iter_homes().flatten().filter_map(|home| {
            let (instant, unix_ms) = home.clock.or(fallback_clock)?;
            let sequence = unix_ms / 1000 + (now - instant).as_secs();
            let started_at_sequence = home.listing.as_ref()?.started_at_sequence;
            Some(sequence.saturating_sub(started_at_sequence))
        });
        let recent = uptimes_seconds.filter(|&seconds| seconds < POINTER_RECOVERY_SECONDS);
        recent.count() >= SAVED_DOMAIN_COUNT
    }

    /// Returns whether any home lists a segment of the channel.
    pub(super) fn has_home_claim(self) -> bool {
        self.iter_homes().flatten().any(|home| {
            home.previous_sequence().is_some() || home.get_claims_from(0).next().is_some()
        })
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
            .filter(|holder| !holder.is_too_slow())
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

    /// Returns whether a synchronized relay has answered the latest request for the channel's records.
    pub fn has_records(self) -> bool {
        self.holders.iter().any(|holder| holder.has_records)
    }

    /// Returns the lower and upper median of the local clock and those of the relays at `time`, in seconds.
    pub fn estimate_sequence(self, time: Now) -> (u64, u64) {
        let clocks = self.holders.iter().filter_map(|holder| holder.clock);
        let mut times_ms: Vec<_> = clocks
            .map(|(instant, unix_ms)| {
                unix_ms.saturating_sub((instant - time.instant).as_millis() as u64)
            })
            .chain([time.unix_ms])
            .collect();
        times_ms.sort_unstable();
        let count = times_ms.len();
        (times_ms[(count - 1) / 2] / 1000, times_ms[count / 2] / 1000)
    }

    /// Returns the lowest sequence that cannot have been saved at `time`, by the local clock or the relays'.
    pub fn estimate_first_unsaved(self, time: Now) -> u64 {
        self.estimate_sequence(time).1.max(time.unix_ms / 1000)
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
            && !unanswered.any(|holder| holder.is_awaiting_relays && holder.is_awaited())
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

    /// If relays block the channel, returns the first ranks that have answered and do not.
    pub fn list_substitute_homes(self) -> Vec<Contact> {
        let ranks = self.order.iter().filter(|_| self.count_blocking() > 0);
        let carriers = (ranks.filter_map(|relay| self.find_holder(relay)))
            .filter(|holder| holder.is_synchronized() && !holder.is_blocking);
        Vec::from_iter(
            carriers
                .take(HOME_COUNT)
                .map(|holder| holder.contact.clone()),
        )
    }

    /// Returns whether relays in three domains block the channel, and list a segment of `sequence` that a key
    /// among `serials` signed.
    pub fn is_saved_on_blocking(self, sequence: u64, serials: Range<u64>) -> bool {
        let blocking = self.holders.iter().filter(|holder| {
            (holder.iter_blocked(sequence..=sequence)).any(|id| serials.contains(&id.serial))
        });
        count_domains(blocking.filter_map(|holder| Some(holder.relay()?.domain())))
            >= SAVED_DOMAIN_COUNT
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

    pub fn has_every_home(self) -> bool {
        self.iter_homes()
            .all(|home| home.is_some_and(Holder::is_synchronized))
    }

    /// Returns whether a home has answered while it was catching up after a start.
    pub fn has_unsynchronized_home(self) -> bool {
        self.iter_homes()
            .flatten()
            .any(|home| home.listing.is_some() && !home.is_synchronized())
    }

    /// The rule for every conclusion from absence. Returns whether a saved segment of `sequences` that
    /// `is_needed` would be claimed by a usable relay.
    pub fn has_quorum(
        self,
        sequences: RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> bool {
        self.is_order_confirmed()
            && !self.may_conceal_members()
            && self.has_enough_listings(sequences, is_needed)
    }

    /// Returns whether the order is too small to have saved anything, and omits enough silent contacts.
    /// During a change of authority it also omits the relays that have yet to restart.
    fn may_conceal_members(self) -> bool {
        let is_omitted = |holder: &&Holder| {
            holder.listing.is_none()
                && self
                    .order
                    .iter()
                    .all(|relay| Some(relay.id()) != holder.contact.id)
        };
        self.count_known_domains() < SAVED_DOMAIN_COUNT
            && self.holders.iter().filter(is_omitted).count() >= SAVED_DOMAIN_COUNT
            || (self
                .holders
                .iter()
                .filter(|holder| holder.has_other_authority))
            .filter(is_omitted)
            .count()
                >= SAVED_DOMAIN_COUNT
    }

    /// Returns whether the first ranks that are silent, busy or rebuilding span too few domains to have
    /// saved such a segment. If every one has answered, no wait can reveal more.
    pub(super) fn has_enough_listings(
        self,
        sequences: RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> bool {
        let is_synchronized = |holder: &Holder| {
            (holder.find_full_answer(&sequences, &is_needed))
                .is_some_and(|listing| listing.is_synchronized)
        };
        let possible = self.list_possible_holders(&sequences, &is_needed);
        let domains = possible.iter().map(|(relay, _)| relay.domain());
        self.holders.iter().any(is_synchronized)
            && (self.is_single_disk
                || possible.iter().all(|&(_, is_silent)| !is_silent)
                || count_domains(domains) < SAVED_DOMAIN_COUNT)
    }

    /// Returns the first ranks that have not answered for `sequences`.
    pub fn list_silent(self, sequences: RangeInclusive<u64>) -> Vec<Advertisement> {
        let possible = self.list_possible_holders(&sequences, |_| false);
        let silent = possible
            .into_iter()
            .filter(|&(_, is_silent)| {
                is_silent && !self.is_single_disk && !self.is_proxy_blocking()
            })
            .filter(|(relay, _)| {
                self.find_holder(relay)
                    .is_none_or(|holder| !holder.is_blocking)
            });
        silent.map(|(relay, _)| relay.clone()).collect()
    }

    /// Returns how many relays have said that they do not carry the channel.
    pub fn count_blocking(self) -> usize {
        self.holders
            .iter()
            .filter(|holder| holder.is_blocking)
            .count()
    }

    /// Returns the lowest of `sequences` that relays which block the channel list, if they span enough domains
    /// to have saved a segment.
    pub fn find_blocked_sequence(self, sequences: RangeInclusive<u64>) -> Option<u64> {
        let firsts = Vec::from_iter(self.holders.iter().filter_map(|holder| {
            let id = holder.iter_blocked(sequences.clone()).next()?;
            Some((id.sequence, holder.relay()?.domain()))
        }));
        let mut sequences = Vec::from_iter(firsts.iter().map(|&(sequence, _)| sequence));
        sequences.sort_unstable();
        sequences.into_iter().find(|&sequence| {
            let listing = firsts.iter().filter(|&&(first, _)| first <= sequence);
            count_domains(listing.map(|&(_, domain)| domain)) >= SAVED_DOMAIN_COUNT
        })
    }

    /// Returns whether each relay that may hold a segment of `sequences` blocks the channel.
    pub fn is_blocked_by_all_holders(self, sequences: RangeInclusive<u64>) -> bool {
        self.is_order_confirmed()
            && (self.list_possible_holders(&sequences, |_| true).iter()).all(|(relay, _)| {
                self.find_holder(relay)
                    .is_some_and(|holder| holder.is_blocking)
            })
    }

    /// Returns whether the relay of a pinned fetch does not carry the channel, and so forwards nothing.
    pub fn is_proxy_blocking(self) -> bool {
        let mut direct = self.holders.iter().filter(|holder| holder.proxy.is_none());
        self.holders.iter().any(|holder| holder.proxy.is_some())
            && direct.all(|holder| holder.is_blocking)
    }

    /// Returns the first ranks that may have acknowledged a segment of `sequences` that `is_needed` and
    /// that they do not offer, and whether each is silent or only rebuilding.
    fn list_possible_holders(
        self,
        sequences: &RangeInclusive<u64>,
        is_needed: impl Fn(SegmentId) -> bool,
    ) -> Vec<(&'a Advertisement, bool)> {
        // A relay that has kept running rebuilds only what it never acknowledged.
        let shows_absence = |listing: &Listing| {
            listing.shows_absence_of(*sequences.start())
                || listing.started_at_sequence <= *sequences.start()
        };
        let relays = self.order.iter().take(self.compute_search_depth());
        let current = relays.filter_map(|relay| {
            let holder = self.find_holder(relay);
            match holder.and_then(|holder| holder.find_full_answer(sequences, &is_needed)) {
                Some(listing) if shows_absence(listing) => None,
                None if holder.is_some_and(Holder::is_banned) => None,
                answer => Some((relay, answer.is_none())),
            }
        });
        Vec::from_iter(current.chain(self.iter_former_holders().map(|relay| (relay, true))))
    }

    /// Returns the relays of a replaced authority that over a third of the listings point to. Nothing that
    /// the client trusts certifies them, so a few colluders must not be able to invent them.
    fn iter_former_holders(self) -> impl Iterator<Item = &'a Advertisement> {
        let listings = self.holders.iter().flat_map(|holder| &holder.listing);
        let mut sources = BTreeMap::new();
        for (index, listing) in listings.clone().enumerate() {
            for relay in &listing.pointers {
                if !self.authorities.contains(&relay.certificate.authority) {
                    let key = (relay.id(), relay.domain(), &relay.address);
                    let (_, indices) = sources.entry(key).or_insert((relay, BTreeSet::new()));
                    indices.insert(index);
                }
            }
        }
        let listing_count = listings.count();
        (sources.into_values())
            .filter(move |(_, indices)| 3 * indices.len() > listing_count)
            .map(|(relay, _)| relay)
            .filter(move |former| self.order.iter().all(|relay| relay.id() != former.id()))
    }

    /// Returns false if two homes are silent, and at most one other was running at `sequence`. Those three
    /// may have saved it, so its absence would rest on the word of one relay.
    pub fn has_tail_witnesses(self, sequence: u64) -> bool {
        let listings = self.iter_homes().map(|home| home?.listing.as_ref());
        let (mut silent_count, mut restarted_count) = (0, 0);
        for listing in listings {
            match listing {
                None => silent_count += 1,
                Some(listing) => {
                    restarted_count += usize::from(listing.started_at_sequence > sequence)
                }
            }
        }
        silent_count + 1 < SAVED_DOMAIN_COUNT || silent_count + restarted_count + 1 < HOME_COUNT
    }

    /// Returns whether `sequence` cannot be saved unless a usable relay holds it. A relay that listed it
    /// and then failed has not denied it.
    pub fn is_conclusive(self, now: Instant, sequence: u64) -> bool {
        let has_denied = |home: &Holder| {
            home.find_full_answer(&(sequence..=sequence), |_| true)
                .is_some()
        };
        let possible_homes = self
            .iter_homes()
            .filter(|home| !home.is_some_and(has_denied));
        self.has_home_quorum()
            && possible_homes.count() < SAVED_DOMAIN_COUNT
            && !self.is_overloaded(now)
            && self.has_quorum(sequence..=sequence, |_| true)
    }

    /// Returns whether too few relays could still reveal a broadcast that was saved in `sequences`. Unlike
    /// in [`Self::is_conclusive`], a banned home does not count, since no wait can make it a witness.
    pub fn excludes_broadcast(self, now: Instant, sequences: RangeInclusive<u64>) -> bool {
        let is_settled = |home: &Holder| {
            home.is_banned()
                || home.is_synchronized() && home.find_full_answer(&sequences, |_| true).is_some()
        };
        let possible_homes = (self.iter_homes()).filter(|home| !home.is_some_and(is_settled));
        possible_homes.count() < SAVED_DOMAIN_COUNT
            && !self.is_overloaded(now)
            && self.has_quorum(sequences, |_| true)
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
