//! What a publisher has seen first-hand of one relay. It outlasts the link to that relay.

use std::time::Duration;

use gust_wire::Instant;

/// How long faults, suspicion and a measured delay count against a relay. Retrying a set of
/// withholding homes delays the stream by about 2 s.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(600);
/// A relay that failed a read-back may only have been busy, and is tested again after this long.
const RETEST_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reputation {
    fault_count: u32,
    faulted_at: Option<Instant>,
    withheld_at: Option<Instant>,
    /// Whether it returned the segment in its latest read-back, and when.
    read_back: Option<(bool, Instant)>,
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

    /// Returns whether the relay acknowledged data and then did not supply it.
    pub fn is_suspected(&self) -> bool {
        self.withheld_at.is_some() || matches!(self.read_back, Some((false, _)))
    }

    /// Returns whether the relay passed a read-back and has withheld nothing.
    pub fn is_serving(&self) -> bool {
        self.has_read_back() && !self.is_suspected()
    }

    pub fn has_read_back(&self) -> bool {
        self.read_back.is_some()
    }

    pub fn needs_read_back(&self, now: Instant) -> bool {
        self.read_back.is_none_or(|(has_passed, instant)| {
            now - instant
                >= if has_passed {
                    EVIDENCE_LIFETIME
                } else {
                    RETEST_INTERVAL
                }
        })
    }

    pub fn delay(&self) -> Duration {
        self.delay.map_or(Duration::ZERO, |(delay, _)| delay)
    }

    pub fn add_fault(&mut self, now: Instant) {
        self.fault_count += 1;
        self.faulted_at = Some(now);
    }

    pub fn record_withholding(&mut self, now: Instant) {
        self.withheld_at = Some(now);
    }

    pub fn record_read_back(&mut self, now: Instant, has_passed: bool) {
        self.read_back = Some((has_passed, now));
    }

    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.delay = Some((delay, now));
    }

    pub fn expire_evidence(&mut self, now: Instant) {
        let is_expired = |instant: &mut Instant| now - *instant >= EVIDENCE_LIFETIME;
        if self.faulted_at.take_if(is_expired).is_some() {
            self.fault_count = 0;
        }
        self.withheld_at.take_if(is_expired);
        self.delay.take_if(|(_, instant)| is_expired(instant));
    }
}
