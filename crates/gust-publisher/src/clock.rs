//! The broadcast clock, and its check against relays.

use std::cmp::Reverse;
use std::sync::Arc;

use gust_log::{CLOCK_TOLERANCE_SECONDS, RelayId, count_domains};
use gust_wire::{Instant, Now, Welcome};

/// A clock within this distance of a relay's agrees with it. Every start waits this long, so it is
/// far below the viewers' tolerance, yet ten times the usual error under NTP.
const TOLERANCE_MS: i64 = 500;
/// Most that slow handshakes add to the estimate of the relays' time.
const MAX_UNCERTAINTY_MS: i64 = 1000;
/// Domains that must agree with a clock, so that no single operator decides the time.
const MIN_AGREEING_DOMAIN_COUNT: usize = 2;
/// Samples kept. A start takes about ten.
const MAX_SAMPLE_COUNT: usize = 32;

/// Unix time that advances with the monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BroadcastClock {
    /// Unix milliseconds at the monotonic clock's origin.
    origin_ms: i64,
}

impl BroadcastClock {
    pub fn from_wall_clock(now: Now) -> Self {
        Self::from_reading(now.instant, now.unix_ms)
    }

    fn from_reading(instant: Instant, unix_ms: u64) -> Self {
        let unix_ms = unix_ms.min(gust_log::MAX_SEQUENCE * 1000) as i64;
        Self {
            origin_ms: unix_ms - to_millis(instant),
        }
    }

    pub fn to_unix_ms(self, instant: Instant) -> u64 {
        (self.origin_ms + to_millis(instant)).max(0) as u64
    }

    /// Returns the highest sequence that may be signed at `instant`.
    pub fn to_sequence(self, instant: Instant) -> u64 {
        self.to_unix_ms(instant) / 1000
    }

    /// Returns when `sequence` may first be signed.
    pub fn to_instant(self, sequence: u64) -> Instant {
        let millis = (sequence.saturating_mul(1000)).saturating_add_signed(-self.origin_ms);
        Instant::from_micros(millis.saturating_mul(1000))
    }

    /// Returns how many milliseconds this clock is ahead of `other`.
    pub fn offset_from(self, other: Self) -> i64 {
        self.origin_ms - other.origin_ms
    }

    fn add_millis(self, millis: i64) -> Self {
        Self {
            origin_ms: self.origin_ms + millis,
        }
    }
}

/// Bounds on one relay's clock: it was read between the dial and the arrival of `Welcome`.
#[derive(Debug)]
struct Sample {
    relay: RelayId,
    domain: Arc<str>,
    earliest: BroadcastClock,
    latest: BroadcastClock,
}

impl Sample {
    fn agrees_with(&self, clock: BroadcastClock, tolerance_ms: i64) -> bool {
        (self.earliest.add_millis(-tolerance_ms)..=self.latest.add_millis(tolerance_ms))
            .contains(&clock)
    }
}

/// The clocks of the relays contacted so far.
#[derive(Debug, Default)]
pub(crate) struct ClockCheck {
    samples: Vec<Sample>,
}

impl ClockCheck {
    /// Records the time in a verified `welcome`, on a connection dialled at `opened_at`.
    pub fn add_sample(&mut self, now: Instant, opened_at: Instant, welcome: &Welcome) {
        let relay = welcome.advertisement.id();
        self.samples.retain(|sample| sample.relay != relay);
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.remove(0);
        }
        self.samples.push(Sample {
            relay,
            domain: welcome.advertisement.domain().clone(),
            earliest: BroadcastClock::from_reading(now, welcome.unix_ms),
            latest: BroadcastClock::from_reading(opened_at, welcome.unix_ms),
        });
    }

    /// Returns whether at least half of the relays agree with `clock`, in several domains if
    /// several answered.
    pub fn confirms_clock(&self, clock: BroadcastClock) -> bool {
        let domain_count = count_domains(self.samples.iter().map(|sample| &sample.domain));
        let relay_count = self.samples.len().div_ceil(2).max(1);
        self.has_agreement(clock, relay_count, domain_count)
    }

    /// Returns the relays' median clock if a majority agrees with it, in several of the network's
    /// `domain_count` domains.
    pub fn find_consensus(&self, domain_count: usize) -> Option<BroadcastClock> {
        find_median(self.samples.iter().map(|sample| sample.earliest))
            .filter(|&clock| self.has_agreement(clock, self.samples.len() / 2 + 1, domain_count))
    }

    /// Returns the fastest clock that an earlier run could have confirmed against the relays that
    /// agree with `clock`.
    pub fn compute_upper_bound(&self, clock: BroadcastClock) -> BroadcastClock {
        find_median(self.select_agreeing(clock).map(|sample| sample.latest))
            .unwrap_or(clock)
            .clamp(clock, clock.add_millis(MAX_UNCERTAINTY_MS))
            .add_millis(TOLERANCE_MS)
    }

    fn has_agreement(
        &self,
        clock: BroadcastClock,
        relay_count: usize,
        domain_count: usize,
    ) -> bool {
        let domains = self.select_agreeing(clock).map(|sample| &sample.domain);
        self.select_agreeing(clock).count() >= relay_count
            && count_domains(domains) >= domain_count.min(MIN_AGREEING_DOMAIN_COUNT)
    }

    /// Relays whose own clocks are scattered cannot judge another more finely. Four times the median
    /// deviation spans a uniform scatter, and a minority cannot inflate it.
    fn compute_tolerance(&self) -> i64 {
        let clocks = self.samples.iter().map(|sample| sample.earliest);
        let Some(median) = find_median(clocks.clone()).filter(|_| self.samples.len() > 2) else {
            return TOLERANCE_MS;
        };
        // Reversed for the upper median, within which a strict majority lies.
        let deviations = clocks.map(|clock| Reverse(clock.offset_from(median).abs()));
        let Reverse(deviation_ms) = find_median(deviations).unwrap_or_default();
        (4 * deviation_ms).clamp(TOLERANCE_MS, CLOCK_TOLERANCE_SECONDS as i64 * 1000)
    }

    fn select_agreeing(&self, clock: BroadcastClock) -> impl Iterator<Item = &Sample> {
        let tolerance_ms = self.compute_tolerance();
        self.samples
            .iter()
            .filter(move |sample| sample.agrees_with(clock, tolerance_ms))
    }
}

fn find_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

fn to_millis(instant: Instant) -> i64 {
    (instant.as_micros() / 1000) as i64
}
