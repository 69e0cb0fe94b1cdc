//! What a publisher has seen first-hand of one relay. It outlasts the link to that relay.

use std::time::Duration;

use fastrand::Rng;
use gust_wire::{Backoff, Instant};

/// How long a delay and a suspicion count. Trying withholding homes again delays the stream.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(600);
/// The delay of an untested relay, so that one which has forwarded a part ranks above it.
const UNTESTED_DELAY: Duration = Duration::from_millis(50);
/// Weight of the old delay against one new sample.
const DELAY_SMOOTHING: u32 = 7;
/// A relay that failed to store keeps its substitute until it sends a receipt, and at least this long.
const STORAGE_PENALTY: Duration = Duration::from_secs(3);
/// Shortest pause in the offers to such a relay. A full disk refuses a live segment every second,
/// which prolongs the pause at no cost in uplink.
const MIN_OFFER_PAUSE: Duration = Duration::from_millis(1500);
/// A substitute that refuses to store is tried again after this long.
const FULL_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(in crate::publisher) struct Reputation {
    delay: Duration,
    suspected_since: Option<Instant>,
    judged_at: Instant,
    storage_failed_at: Option<Instant>,
    refused_at: Instant,
    receipt_at: Instant,
    offer_backoff: Backoff,
    next_offer_at: Instant,
    next_backlog_at: Instant,
}

impl Default for Reputation {
    fn default() -> Self {
        Self {
            delay: UNTESTED_DELAY,
            suspected_since: None,
            judged_at: Instant::default(),
            storage_failed_at: None,
            refused_at: Instant::default(),
            receipt_at: Instant::default(),
            offer_backoff: Backoff::new(MIN_OFFER_PAUSE, 3 * STORAGE_PENALTY),
            next_offer_at: Instant::default(),
            next_backlog_at: Instant::default(),
        }
    }
}

impl Reputation {
    /// Returns how much later than its distance explains the relay passes a part on.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Returns whether the relay withheld a part, or signed a receipt for one that it did not hold.
    pub fn is_suspected(&self) -> bool {
        self.suspected_since.is_some()
    }

    pub fn is_storing(&self, now: Instant) -> bool {
        self.storage_failed_at
            .is_none_or(|instant| self.receipt_at > instant && now - instant >= STORAGE_PENALTY)
    }

    /// Returns whether the relay has refused a segment, and stored none since.
    pub fn has_refused(&self, now: Instant) -> bool {
        self.refused_at > self.receipt_at && !self.is_storing(now)
    }

    /// Returns whether [`Self::has_refused`] holds for a recent refusal.
    pub fn is_full(&self, now: Instant) -> bool {
        self.has_refused(now) && now - self.refused_at < FULL_RETRY_DELAY
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.refused_at = now;
    }

    pub fn accepts_backlog(&self, now: Instant) -> bool {
        now >= self.next_backlog_at
    }

    /// Records that the relay asked for no old segment before `instant`.
    pub fn pause_backlog(&mut self, instant: Instant) {
        self.next_backlog_at = instant;
    }

    pub fn next_offer_at(&self) -> Instant {
        self.next_offer_at
    }

    pub fn add_delay_sample(&mut self, now: Instant, sample: Duration) {
        let delay = (self.delay * DELAY_SMOOTHING + sample) / (DELAY_SMOOTHING + 1);
        self.set_delay(now, delay);
    }

    pub fn set_delay(&mut self, now: Instant, delay: Duration) {
        (self.delay, self.judged_at) = (delay, now);
    }

    /// Records that the relay probably passed a part on, in a time that says nothing of its speed.
    pub fn record_forwarding(&mut self, now: Instant) {
        if self.delay == UNTESTED_DELAY {
            self.set_delay(now, Duration::ZERO);
        }
    }

    pub fn record_suspicion(&mut self, now: Instant) {
        self.suspected_since.get_or_insert(now);
        self.judged_at = now;
    }

    /// Discards a suspicion that arose after `instant`.
    pub(super) fn forget_suspicion(&mut self, instant: Instant) {
        self.suspected_since.take_if(|since| *since >= instant);
    }

    pub fn record_receipt(&mut self, now: Instant) {
        // A full disk has room again. A relay that is only busy has stored the live segments all along.
        if self.is_full(now) && self.storage_failed_at > Some(self.receipt_at) {
            self.next_offer_at = now;
        }
        self.receipt_at = now;
        self.offer_backoff.reset();
    }

    pub fn record_missing_receipt(&mut self, now: Instant) {
        self.storage_failed_at = Some(now);
    }

    /// Discards the missing receipts of a relay that depended on the homes for its parts.
    pub(super) fn forget_missing_receipts(&mut self) {
        self.storage_failed_at = None;
    }

    pub fn has_recent_receipt(&self, now: Instant) -> bool {
        now - self.receipt_at < MIN_OFFER_PAUSE
    }

    pub fn delay_offers(&mut self, now: Instant) {
        self.next_offer_at = self.next_offer_at.max(now + MIN_OFFER_PAUSE);
    }

    pub fn pause_offers(&mut self, now: Instant, rng: &mut Rng) {
        self.next_offer_at = now + MIN_OFFER_PAUSE + self.offer_backoff.draw_delay(rng);
    }

    /// Discards the delay of a relay that was out of reach, since that says nothing about its speed.
    pub(super) fn forget_outage(&mut self) {
        if !self.is_suspected() {
            self.delay = UNTESTED_DELAY;
        }
    }

    pub(super) fn expire_evidence(&mut self, now: Instant) {
        if now - self.judged_at >= EVIDENCE_LIFETIME {
            (self.delay, self.suspected_since) = (UNTESTED_DELAY, None);
        }
    }
}
