//! The relays that a search has asked, and what they have answered, taken together.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use gust_log::{Advertisement, RelayId};
use gust_wire::{Instant, Listing, Now, SEARCH_STEP_DURATION};

use super::holder::{Holder, RESPONSE_TIMEOUT};

/// The queue of a 30 kbit/s link.
const MAX_USUAL_DELAY: Duration = Duration::from_secs(5);

/// Their indices never change.
#[derive(Debug, Default)]
pub struct Holders {
    holders: Vec<Holder>,
    /// The shortest time from a dial to its completed handshake. A slow link delays every relay's.
    handshake_duration: Option<Duration>,
    /// The time of the introducers of a read, which no relay has chosen, and when it was that time.
    clock: Option<(Instant, u64)>,
}

impl Holders {
    /// Returns the time within which a working relay answers.
    pub fn get_usual_delay(&self) -> Duration {
        (self.handshake_duration.unwrap_or_default() * 2)
            .clamp(SEARCH_STEP_DURATION, MAX_USUAL_DELAY)
    }

    pub(super) fn double_usual_delay(&mut self) {
        self.handshake_duration = Some(self.get_usual_delay());
    }

    pub(super) fn record_handshake(&mut self, duration: Duration) {
        self.handshake_duration = Some(
            self.handshake_duration
                .map_or(duration, |other| other.min(duration)),
        );
    }

    pub(super) fn set_clock(&mut self, now: Instant, unix_ms: u64) {
        self.clock = Some((now, unix_ms));
    }

    pub fn is_searching(&self) -> bool {
        self.iter().any(Holder::is_searching)
    }

    /// Returns the lowest sequence for which an answer is awaited, or `u64::MAX`. With `now`, late relays do not count.
    pub fn find_first_unanswered(&self, now: Option<Instant>) -> u64 {
        let punctual = (self.iter())
            .filter(|holder| now.is_none_or(|now| !holder.is_late(now, self.get_usual_delay())));
        (punctual.filter_map(Holder::find_first_unanswered).min()).unwrap_or(u64::MAX)
    }

    /// The same, and for the relays whose next page has not been requested.
    pub fn find_listed_end(&self, now: Instant) -> u64 {
        let listing = (self.iter()).filter(|holder| holder.is_credible() && !holder.is_searching());
        (listing.map(Holder::first_unlisted_sequence))
            .fold(self.find_first_unanswered(Some(now)), u64::min)
    }

    /// Returns the lowest sequence that a usable relay has yet to list, or `u64::MAX`.
    pub fn find_first_unlisted(&self) -> u64 {
        let usable = (self.iter()).filter(|holder| holder.is_usable() && !holder.is_too_slow());
        (usable.map(Holder::first_unlisted_sequence).min()).unwrap_or(u64::MAX)
    }

    /// Returns the lower and upper median of the local clock and those of the relays at `time`, in seconds.
    pub fn estimate_sequence(&self, time: Now) -> (u64, u64) {
        let rewind_clock = |(instant, unix_ms): (Instant, u64)| {
            unix_ms.saturating_sub((instant - time.instant).as_millis() as u64)
        };
        if let Some(unix_ms) = self.clock.map(rewind_clock) {
            return (unix_ms / 1000, unix_ms / 1000);
        }
        let clocks = self.iter().filter_map(|holder| holder.clock);
        let mut times_ms = Vec::from_iter(clocks.map(rewind_clock).chain([time.unix_ms]));
        times_ms.sort_unstable();
        let count = times_ms.len();
        (times_ms[(count - 1) / 2] / 1000, times_ms[count / 2] / 1000)
    }

    /// Returns the median of the relays' retention boundaries, which a minority cannot move.
    pub fn estimate_retained_from(&self) -> u64 {
        self.compute_median(|listing| listing.retained_from_sequence)
    }

    /// The same for the sequences at which they started.
    pub fn estimate_start_sequence(&self) -> u64 {
        self.compute_median(|listing| listing.started_at_sequence)
    }

    fn compute_median(&self, get_sequence: fn(&Listing) -> u64) -> u64 {
        let listings = self.iter().flat_map(|holder| &holder.listing);
        let mut sequences = Vec::from_iter(listings.map(get_sequence));
        sequences.sort_unstable();
        (sequences
            .get(sequences.len().saturating_sub(1) / 2)
            .copied())
        .unwrap_or(0)
    }

    /// Returns how many relays have answered after catching up on the channel's revocations.
    pub fn count_synchronized(&self) -> usize {
        self.iter().filter(|holder| holder.was_synchronized).count()
    }

    /// Returns how many relays have said since `instant` that they are busy.
    pub fn count_busy(&self, instant: Instant) -> usize {
        (self
            .iter()
            .filter(|holder| holder.busy_at() >= Some(instant)))
        .count()
    }

    /// Returns whether most of the relays that hold segments have recently said that they are busy.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        let instant = now - 2 * RESPONSE_TIMEOUT;
        let is_available = |holder: &&Holder| {
            holder.busy_at() < Some(instant) && holder.get_claims_from(0).next().is_some()
        };
        self.count_busy(instant) > self.iter().filter(is_available).count()
    }

    /// Returns how many relays have said that they do not carry the channel.
    pub fn count_blocking(&self) -> usize {
        self.iter().filter(|holder| holder.is_blocking).count()
    }

    pub fn is_blocking(&self, relay: &Advertisement) -> bool {
        self.find_holder(relay)
            .is_some_and(|holder| holder.is_blocking)
    }

    /// Returns whether the relay of a pinned fetch does not carry the channel, and so forwards nothing.
    pub fn is_proxy_blocking(&self) -> bool {
        let mut direct = self.iter().filter(|holder| holder.proxy.is_none());
        self.iter().any(|holder| holder.proxy.is_some()) && direct.all(|holder| holder.is_blocking)
    }

    /// Returns the roster entry of a relay that has answered.
    pub fn find_advertisement(&self, id: RelayId) -> Option<&Advertisement> {
        (self.iter().flat_map(Holder::relay)).find(|relay| relay.id() == id)
    }

    /// Prefers a usable holder, since a bootstrap entry may name the relay by a dead address.
    pub(super) fn find_holder(&self, relay: &Advertisement) -> Option<&Holder> {
        let id = Some(relay.id());
        let mut holders = self.iter().filter(|holder| holder.contact.id == id);
        let has_roster_address = |holder: &&Holder| holder.contact.is_advertised_by(relay);
        (holders.clone().find(|holder| holder.is_usable()))
            .or_else(|| holders.find(has_roster_address))
    }

    pub(super) fn push(&mut self, holder: Holder) {
        self.holders.push(holder);
    }
}

impl Deref for Holders {
    type Target = [Holder];

    fn deref(&self) -> &[Holder] {
        &self.holders
    }
}

impl DerefMut for Holders {
    fn deref_mut(&mut self) -> &mut [Holder] {
        &mut self.holders
    }
}

impl<'a> IntoIterator for &'a Holders {
    type Item = &'a Holder;
    type IntoIter = std::slice::Iter<'a, Holder>;

    fn into_iter(self) -> Self::IntoIter {
        self.holders.iter()
    }
}
