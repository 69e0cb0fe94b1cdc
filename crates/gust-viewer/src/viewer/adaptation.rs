//! Chooses the rendition for [`crate::RenditionChoice::Auto`].
//!
//! It steps down when parts keep arriving, but late and with no headroom. It also does when a
//! second relay fails as the source did. It steps up by downloading a higher rendition beside the playing one, and
//! gives that up at the first sign of a queue. See `journal/rendition-switching.md`.

use std::time::Duration;

use gust_log::{MAX_RENDITION_COUNT, Part, RenditionSet};
use gust_wire::Instant;
use gust_wire::schedule::Peer;

use super::clock::to_millis;
use super::renditions::Renditions;

/// Parts that are this much later than usual are queued. At twice this, the link may be too slow.
const QUEUE_DELAY_MS: i64 = 180;
/// The usual delay rises by one part in this many of the elapsed time, to follow a change of path.
const BASELINE_DRIFT_DIVISOR: i64 = 50;
/// The link must carry this percentage of a rendition's mean rate.
const HEADROOM_PERCENT: u64 = 140;
/// Time without a queue before a step up, and for the overlap to show one. Failed steps double the former.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Longest such interval. After it, a step is tried even if the delivery rate advises against it.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);
/// The renditions' mean rates cover between half of this and all of it.
const RATE_SPAN_MS: i64 = 16_000;

#[derive(Debug, Default)]
pub(super) struct Adaptation {
    /// The bytes of each rendition between two capture times.
    lengths: [u64; MAX_RENDITION_COUNT],
    captured_ms: Option<(i64, i64)>,
    /// The lowest recent arrival time minus capture time, and when that was set.
    baseline: Option<(i64, Instant)>,
    /// Since when parts have been queued, and the bytes that have arrived since.
    queue: Option<(Instant, u64)>,
    /// When there last was a queue or a step.
    disturbed_at: Instant,
    probed_at: Instant,
    /// When a relay last sent advice or another rendition, which explains its miss.
    refused_at: Option<Instant>,
    /// Steps up that the link, and that a relay, has defeated since the last success.
    failure_count: u32,
    refusal_count: u32,
}

impl Adaptation {
    /// Records any verified part from a relay that is `round_trip` away. It `is_new` if it was missing.
    pub fn record_part(
        &mut self,
        now: Instant,
        part: &Part,
        is_new: bool,
        round_trip: Duration,
        renditions: &mut Renditions,
    ) {
        if let Some((_, byte_count)) = &mut self.queue {
            *byte_count += part.payload.len() as u64;
        }
        if !renditions.is_playable(part) {
            self.refused_at = Some(now);
        }
        if !is_new
            || !renditions.is_auto()
            || !renditions.has_init(part)
            || part.header.rendition_count() == 0
        {
            return;
        }
        let capture_ms = part.header.capture_time_ms as i64;
        self.record_lengths(part, capture_ms);
        let delay_ms = to_millis(now) - capture_ms;
        let (baseline_ms, set_at) = *self.baseline.get_or_insert((delay_ms, now));
        let queued_ms =
            delay_ms - baseline_ms - (now - set_at).as_millis() as i64 / BASELINE_DRIFT_DIVISOR;
        if queued_ms < 0 {
            self.baseline = Some((delay_ms, now));
        }
        // One lost packet, or one round of slow start, delays a part by a round trip.
        let queued_ms = queued_ms - round_trip.as_millis() as i64;
        if queued_ms < QUEUE_DELAY_MS {
            self.queue = None;
            return;
        }
        self.abort_step_up(now, renditions);
        let (started_at, byte_count) = *self.queue.get_or_insert((now, 0));
        let elapsed_ms = (now - started_at).as_millis() as i64;
        if queued_ms < QUEUE_DELAY_MS * 2 || elapsed_ms < QUEUE_DELAY_MS {
            return;
        }
        let (rate, index) = (byte_count * 1000 / elapsed_ms as u64, renditions.index());
        let lowest = part.header.rendition_count() - 1;
        if index < lowest && !self.fits_link(index, rate) {
            let fitting = (index + 1..lowest).find(|&index| self.fits_link(index, rate));
            renditions.switch_now(fitting.unwrap_or(lowest));
            self.failure_count += u32::from(now - self.probed_at < MAX_PROBE_INTERVAL / 4);
            self.queue = None;
        } else if now - started_at >= PROBE_INTERVAL {
            self.queue = Some((now, 0));
        }
    }

    /// Reacts to `overdue_count` relays that have each failed to deliver the next part. One ends a step
    /// up. Several suggest the link, which further downloads of this rendition would fill for seconds.
    pub fn handle_misses(
        &mut self,
        now: Instant,
        overdue_count: usize,
        renditions: &mut Renditions,
    ) {
        if overdue_count == 0 || !renditions.is_auto() {
            return;
        }
        self.abort_step_up(now, renditions);
        if self
            .refused_at
            .is_some_and(|time| now - time < PROBE_INTERVAL)
        {
            // Advice counts only from a relay that delivers.
            renditions.cancel_switch();
        } else if overdue_count > 1 {
            renditions.switch_to_lowest_video();
        }
    }

    /// Records advice to lower the quality, whether or not it is followed.
    pub fn record_advice(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    fn abort_step_up(&mut self, now: Instant, renditions: &mut Renditions) {
        self.disturbed_at = now;
        if renditions
            .next_index()
            .is_some_and(|index| index < renditions.index())
        {
            renditions.cancel_switch();
            self.failure_count += 1;
        }
    }

    /// Follows a relay that has room only from rendition `first_index` on. Play changes at once, with a gap,
    /// only if it `is_stalled`. Returns whether a step up has been refused often enough to try another relay.
    pub fn handle_limit(
        &mut self,
        now: Instant,
        first_index: usize,
        is_stalled: bool,
        renditions: &mut Renditions,
    ) -> bool {
        let count = renditions
            .manifest()
            .map_or(0, |manifest| manifest.renditions.len());
        if !renditions.is_auto() || first_index >= count {
            return false;
        }
        let is_refusal = renditions
            .next_index()
            .is_some_and(|index| index < first_index);
        if first_index <= renditions.index() {
            if !is_refusal {
                return false;
            }
            renditions.cancel_switch();
        } else if !is_stalled {
            renditions.switch_at_keyframe(renditions.index() + 1);
        } else {
            renditions.switch_now(renditions.index() + 1);
        }
        (self.disturbed_at, self.refusal_count) = (now, self.refusal_count + 1);
        is_refusal && self.refusal_count >= 2
    }

    /// Starts a step up if one is due. `jitter` is between 0 and 1.
    pub fn step_up(
        &mut self,
        now: Instant,
        source: &Peer,
        jitter: f64,
        renditions: &mut Renditions,
    ) {
        let index = renditions.index();
        if renditions.next_index().is_some() || !renditions.is_auto() || !source.is_delivering(now)
        {
            self.disturbed_at = now;
            return;
        }
        if now - self.disturbed_at.max(self.probed_at) >= MAX_PROBE_INTERVAL * 2 {
            (self.failure_count, self.refusal_count) = (0, 0);
        }
        let rate = source.find_delivery_rate(now);
        // A rate that is measured tells when the link has recovered, so it needs little backoff.
        let doublings = if rate.is_some() {
            self.failure_count.min(2)
        } else {
            self.failure_count
        };
        let doublings = doublings.max(self.refusal_count + u32::from(self.refusal_count > 0));
        let interval = (PROBE_INTERVAL * (1 << doublings.min(5))).min(MAX_PROBE_INTERVAL);
        if index == 0 || now - self.disturbed_at < interval.mul_f64(1.0 + jitter) {
            return;
        }
        let is_blind = rate.is_none() || now - self.disturbed_at >= MAX_PROBE_INTERVAL;
        let fits = |higher: &usize| rate.is_some_and(|rate| self.fits_link(*higher, rate));
        // A network that is full has room for one step at most.
        let first = if self.refusal_count > 0 { index - 1 } else { 0 };
        let Some(higher) = (first..index).find(fits).or(is_blind.then_some(index - 1)) else {
            return;
        };
        renditions.start_overlap(higher, now + PROBE_INTERVAL);
        (self.probed_at, self.disturbed_at) = (now, now);
    }

    fn record_lengths(&mut self, part: &Part, capture_ms: i64) {
        let (first_ms, last_ms) = self.captured_ms.get_or_insert((capture_ms, capture_ms));
        *last_ms = capture_ms.max(*last_ms);
        let divisor = 1 + u64::from(*last_ms - *first_ms >= RATE_SPAN_MS);
        *first_ms = *last_ms - (*last_ms - *first_ms).min(RATE_SPAN_MS) / divisor as i64;
        for (index, length) in self.lengths.iter_mut().enumerate() {
            *length = *length / divisor
                + u64::from(part.header.measure_payload(RenditionSet::from_index(index)));
        }
    }

    /// Returns the mean bytes a second of rendition `index`.
    fn get_rate(&self, index: usize) -> u64 {
        let span_ms = self
            .captured_ms
            .map_or(0, |(first_ms, last_ms)| last_ms - first_ms);
        // The last part lasts about as long as a queue must.
        self.lengths[index] * 1000 / (span_ms + QUEUE_DELAY_MS) as u64
    }

    fn fits_link(&self, index: usize, link_rate: u64) -> bool {
        self.get_rate(index) * HEADROOM_PERCENT <= link_rate.saturating_mul(100)
    }
}
