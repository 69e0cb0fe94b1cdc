//! What a publisher has seen first-hand of one relay. It outlasts the link to that relay.

use std::time::Duration;

use gust_wire::Instant;

/// How long faults, suspicion and a measured delay count against a relay. Retrying a set of
/// withholding homes delays the stream by about 2 s.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(600);
/// How long a relay counts as slow, unless it acknowledges a part in time.
const SLOWNESS_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reputation {
    /// When it last refused a segment or missed a receipt.
    pub storage_failed_at: Option<Instant>,
    fault_count: u32,
    faulted_at: Option<Instant>,
    suspected_at: Option<Instant>,
    slow_at: Option<Instant>,
    /// Its excess forwarding delay as the push home, and when that was measured.
    delay: Option<(Duration, Instant)>,
}

impl Reputation {
    pub fn fault_count(&self) -> u32 {
        self.fault_count
    }

    pub fn faulted_at(&self) -> Option<Instant> {
        self.faulted_at
    }

    /// Returns whether the relay withheld a part, or signed a receipt for one that it did not hold.
    pub fn is_suspected(&self) -> bool {
        self.suspected_at.is_some()
    }

    /// Returns whether the relay's own link is a bottleneck.
    pub fn is_slow(&self) -> bool {
        self.slow_at.is_some()
    }

    pub fn delay(&self) -> Duration {
        self.delay.map_or(Duration::ZERO, |(delay, _)| delay)
    }

    pub fn add_faults(&mut self, now: Instant, count: u32) {
        self.fault_count += count;
        self.faulted_at = Some(now);
    }

    pub fn record_suspicion(&mut self, now: Instant) {
        self.suspected_at = Some(now);
    }

    pub fn set_slow(&mut self, now: Instant, is_slow: bool) {
        self.slow_at = is_slow.then_some(now);
    }

    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.delay = Some((delay, now));
    }

    pub fn expire_evidence(&mut self, now: Instant) {
        let is_expired = |instant: &mut Instant| now - *instant >= EVIDENCE_LIFETIME;
        if self.faulted_at.take_if(is_expired).is_some() {
            self.fault_count = 0;
        }
        self.slow_at
            .take_if(|instant| now - *instant >= SLOWNESS_LIFETIME);
        self.suspected_at.take_if(is_expired);
        self.delay.take_if(|(_, instant)| is_expired(instant));
    }
}
