//! Chooses the rendition for [`crate::RenditionChoice::Auto`].
//!
//! It steps down when two relays together deliver too slowly, or when parts keep arriving late and with
//! no headroom. It steps up by downloading a higher rendition beside the playing one, and gives that up
//! at the first sign of a queue. See `journal/rendition-switching.md`.

use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, MAX_RENDITION_COUNT, Part, RenditionSet};
use gust_wire::Instant;
use gust_wire::schedule::Peer;

use super::clock::to_millis;
use super::link::SILENCE_TIMEOUT;
use super::renditions::Renditions;

/// Parts that are this much later than usual are queued. At twice this, the link may be too slow.
const QUEUE_DELAY_MS: i64 = 180;
/// Video is given up only at this delay, which a burst of duplicates or headers does not cause.
const AUDIO_DELAY_MS: i64 = 1500;
/// The usual delay rises by one part in this many of the elapsed time, to follow a change of path.
const BASELINE_DRIFT_DIVISOR: i64 = 50;
/// A part that was announced this recently is simply in flight.
const TRANSFER_DURATION: Duration = Duration::from_millis(100);
/// The link must carry this percentage of a rendition's mean rate.
const HEADROOM_PERCENT: u64 = 140;
/// Time without a queue before a step up, and for the overlap to show one. Failed steps double the former.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Longest such interval. After it, a step is tried even if the delivery rate advises against it.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);
/// The renditions' mean rates cover between half of this and all of it.
const RATE_SPAN_MS: i64 = 16_000;

/// How far the relays that push are behind the announced parts.
pub(super) struct Backlog {
    /// How long ago the first missing part was announced.
    pub age: Duration,
    /// The pushes that have missed their deadline.
    pub overdue_count: usize,
    /// A relay's reply has lately been slow, as if it had queued on the viewer's link.
    pub is_queued: bool,
    /// The longest round trip to those relays.
    pub round_trip: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Adaptation {
    /// The bytes of each rendition between two capture times.
    lengths: [u64; MAX_RENDITION_COUNT],
    captured_ms: Option<(i64, i64)>,
    /// The lowest recent arrival time minus capture time, and when that was set.
    baseline: Option<(i64, Instant)>,
    /// The parts since they have been queued.
    queue: Option<RateSample>,
    /// The parts since the source missed a deadline, and a second relay was asked.
    race: Option<RateSample>,
    /// The source has sent a part in that race.
    is_source_sending: bool,
    /// When there last was a queue or a step down, or a step up began.
    disturbed_at: Instant,
    probed_at: Instant,
    /// The source's delivery rate at `probed_at`, or the link's at a later step down.
    probed_rate: Option<u64>,
    /// When a relay last sent advice or another rendition, which explains its miss.
    refused_at: Option<Instant>,
    /// Steps up that the link, and that a relay, has defeated since the last success.
    failure_count: u32,
    refusal_count: u32,
    /// A low delivery rate has been seen from more than one relay.
    has_tried_standby: bool,
    /// The source has left the higher rendition out of an overlap.
    is_overlap_ignored: bool,
    needs_reconnect: bool,
}

/// The payload bytes that have arrived since some time.
#[derive(Clone, Copy, Debug)]
struct RateSample {
    started_at: Instant,
    byte_count: u64,
}

impl RateSample {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            byte_count: 0,
        }
    }

    fn get_rate(&self, now: Instant) -> u64 {
        self.byte_count * 1000 / ((now - self.started_at).as_millis() as u64).max(1)
    }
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
        for sample in self.queue.iter_mut().chain(&mut self.race) {
            sample.byte_count += part.payload.len() as u64;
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
        if (renditions.get_selection()).is_some_and(|set| !part.renditions().is_superset(set))
            && now - self.probed_at >= PROBE_INTERVAL
        {
            renditions.cancel_switch();
            (self.is_overlap_ignored, self.disturbed_at) = (true, now);
            self.refusal_count += 1;
        }
        // One lost packet, or one round of slow start, delays a part by a round trip.
        let queued_ms = self.measure_queueing_ms(now, capture_ms) - round_trip.as_millis() as i64;
        if queued_ms < QUEUE_DELAY_MS {
            self.queue = None;
            return;
        }
        self.abort_step_up(now, renditions);
        let queue = *self.queue.get_or_insert(RateSample::new(now));
        let elapsed = now - queue.started_at;
        if queued_ms < QUEUE_DELAY_MS * 2 || (elapsed.as_millis() as i64) < QUEUE_DELAY_MS {
            return;
        }
        let (rate, index) = (queue.get_rate(now), renditions.index());
        let lowest_video = renditions.find_lowest_video().unwrap_or(index);
        if index < lowest_video && !self.fits_link(index, rate) {
            let fitting = (index + 1..lowest_video).find(|&index| self.fits_link(index, rate));
            self.step_down(now, fitting.unwrap_or(lowest_video), rate, renditions);
        } else if elapsed >= PROBE_INTERVAL {
            self.queue = Some(RateSample::new(now));
            if queued_ms >= AUDIO_DELAY_MS && rate < self.get_rate(index) {
                self.step_down(now, part.header.rendition_count() - 1, rate, renditions);
            }
        }
    }

    /// Records that the source has sent a part after missing its deadline.
    pub fn record_late_source(&mut self) {
        self.is_source_sending = true;
    }

    /// One overdue relay ends a step up. The link is the likely cause if the source is sending and a
    /// second relay does not make up the difference, or if several relays fail.
    pub fn handle_backlog(&mut self, now: Instant, backlog: &Backlog, renditions: &mut Renditions) {
        if backlog.overdue_count == 0 && backlog.age < TRANSFER_DURATION {
            self.race = None;
        }
        self.is_source_sending &= self.race.is_some();
        if backlog.overdue_count == 0 && self.race.is_none() || !renditions.is_auto() {
            return;
        }
        self.abort_step_up(now, renditions);
        if (self.refused_at).is_some_and(|time| now - time < PROBE_INTERVAL) {
            // Advice counts only from a relay that delivers.
            return renditions.cancel_switch();
        }
        let race = *self.race.get_or_insert(RateSample::new(now));
        let (rate, index) = (race.get_rate(now), renditions.index());
        let response_time = ((backlog.round_trip + TRANSFER_DURATION) * 2).min(SILENCE_TIMEOUT);
        let is_link_full = backlog.age >= SILENCE_TIMEOUT
            && now - race.started_at >= response_time
            && self.is_source_sending
            && rate < self.get_rate(index);
        // Two relays that answer promptly may both be withholding.
        let is_link_suspect = is_link_full || backlog.is_queued && backlog.overdue_count > 1;
        if is_link_suspect || backlog.overdue_count > 2 {
            let lowest_video = renditions.find_lowest_video().unwrap_or(index);
            self.step_down(now, lowest_video, rate, renditions);
            self.needs_reconnect &= is_link_suspect;
            self.has_tried_standby = true;
        }
    }

    /// Returns, once, whether a step down has left much of the higher rendition in socket buffers.
    pub fn take_reconnect(&mut self) -> bool {
        std::mem::take(&mut self.needs_reconnect)
    }

    /// Records advice to lower the quality, whether or not it is followed.
    pub fn record_advice(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    /// Changes to rendition `index` if that is a lower one, on a link of `link_rate`.
    fn step_down(
        &mut self,
        now: Instant,
        index: usize,
        link_rate: u64,
        renditions: &mut Renditions,
    ) {
        if index <= renditions.index() {
            return;
        }
        let backlog_bytes = self.get_rate(renditions.index()) * QUEUE_DELAY_MS as u64 * 2 / 1000;
        self.needs_reconnect = backlog_bytes > MAX_PART_LENGTH as u64;
        renditions.switch_now(index);
        if now - self.probed_at < MAX_PROBE_INTERVAL / 4 {
            self.failure_count += 1;
        }
        (self.queue, self.race) = (None, None);
        self.probed_rate = Some(link_rate.max(self.get_rate(index)));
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

    /// Starts a step up if one is due. `jitter` is between 0 and 1. Returns whether to try another relay,
    /// because `source` may be what prevents the step.
    pub fn step_up(
        &mut self,
        now: Instant,
        source: &Peer,
        jitter: f64,
        renditions: &mut Renditions,
    ) -> bool {
        let index = renditions.index();
        if !renditions.is_auto() || !source.is_delivering(now) {
            self.disturbed_at = now;
            return false;
        }
        if std::mem::take(&mut self.is_overlap_ignored) {
            return true;
        }
        if now - self.disturbed_at >= MAX_PROBE_INTERVAL * 2 {
            (self.failure_count, self.refusal_count) = (0, 0);
        }
        let rate = source.find_delivery_rate(now);
        // The failures say nothing about a link that has become much faster.
        if (rate.zip(self.probed_rate)).is_some_and(|(rate, probed_rate)| rate > probed_rate * 2) {
            self.failure_count = 0;
        }
        let doublings =
            (self.failure_count).max(self.refusal_count + u32::from(self.refusal_count > 0));
        let interval = (PROBE_INTERVAL * (1 << doublings.min(5))).min(MAX_PROBE_INTERVAL);
        let highest = renditions.get_highest_index();
        if index <= highest
            || renditions.next_index().is_some()
            || now - self.disturbed_at < interval.mul_f64(1.0 + jitter)
        {
            return false;
        }
        // A sender paces a low rendition, so a rate well above it is only a lower bound.
        let is_blind = rate.is_none_or(|rate| rate > self.get_rate(index) * 5 / 2)
            || now - self.disturbed_at >= MAX_PROBE_INTERVAL;
        let fits = |&higher: &usize| {
            rate.is_some_and(|rate| {
                self.fits_link(higher, rate) && self.get_rate(higher) + self.get_rate(index) <= rate
            })
        };
        // A network that is full has room for one step at most.
        let first = if self.refusal_count > 0 {
            index - 1
        } else {
            highest
        };
        let Some(higher) = (first..index).find(fits).or(is_blind.then_some(index - 1)) else {
            if !self.has_tried_standby {
                self.disturbed_at = now;
            }
            return !std::mem::replace(&mut self.has_tried_standby, true);
        };
        renditions.start_overlap(higher, now + PROBE_INTERVAL);
        (self.probed_at, self.disturbed_at, self.probed_rate) = (now, now, rate);
        false
    }

    /// Returns how much later than usual a part that was captured at `capture_ms` has arrived.
    fn measure_queueing_ms(&mut self, now: Instant, capture_ms: i64) -> i64 {
        let delay_ms = to_millis(now) - capture_ms;
        let (baseline_ms, set_at) = *self.baseline.get_or_insert((delay_ms, now));
        let queued_ms =
            delay_ms - baseline_ms - (now - set_at).as_millis() as i64 / BASELINE_DRIFT_DIVISOR;
        if queued_ms < 0 {
            self.baseline = Some((delay_ms, now));
        }
        queued_ms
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
