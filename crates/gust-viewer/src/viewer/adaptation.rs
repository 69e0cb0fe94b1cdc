//! Chooses the rendition for [`crate::RenditionChoice::Auto`].
//!
//! It steps down when two relays together deliver too slowly, or when parts keep arriving late and with
//! no headroom. It steps up by downloading a higher rendition beside the playing one, and gives that up
//! once a queue persists. A source may be what limits the quality, so other relays are tried.
//! A rewind follows the rate of its downloads. See `journal/rendition-switching.md`.

use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, MAX_RENDITION_COUNT, Part};
use gust_wire::Instant;
use gust_wire::schedule::Peer;

use super::clock::to_millis;
use super::link::{AddressKey, SILENCE_TIMEOUT};
use super::renditions::Renditions;

/// Parts that are this much later than usual are queued. At twice this, the link may be too slow.
const QUEUE_DELAY_MS: i64 = 180;
/// Video is given up only at this delay, which a burst of duplicates or headers does not cause.
const AUDIO_DELAY_MS: i64 = 1500;
/// How far play may fall behind while a step down waits for a keyframe. It stays live at twice this.
const STEP_DOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// The usual delay rises by one part in this many of the elapsed time, to follow a change of path.
const BASELINE_DRIFT_DIVISOR: i64 = 50;
/// A part that was announced this recently is simply in flight.
const TRANSFER_DURATION: Duration = Duration::from_millis(100);
/// The link must carry this percentage of a rendition's mean rate.
const HEADROOM_PERCENT: u64 = 140;
/// Time without a queue before a step up, and for the overlap to show one. Failed steps double the former.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Longest such interval.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);
/// A step is tried this often against the advice of the delivery rate. On a full link it freezes the picture.
const BLIND_PROBE_INTERVAL: Duration = Duration::from_secs(240);
/// A rendition of over this many times the delivery rate fills socket buffers with seconds of data
/// before the step up fails.
const MAX_OVERLOAD_FACTOR: u64 = 3;
/// Other sources that are tried promptly when the quality is limited. Later ones are two
/// `MAX_PROBE_INTERVAL`s apart.
const PROMPT_TRIAL_COUNT: usize = 3;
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
    /// The longest round trip to those relays, without queueing.
    pub round_trip: Duration,
}

/// How long a step down waits for a keyframe, instead of skipping to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyframeWait {
    None,
    UntilDeadline,
    Unlimited,
}

#[derive(Debug, Default)]
pub(super) struct Adaptation {
    /// The bytes of each rendition between two capture times.
    lengths: [u64; MAX_RENDITION_COUNT],
    captured_ms: Option<(i64, i64)>,
    /// The lowest recent arrival time minus capture time, and when that was set.
    baseline: Option<(i64, Instant)>,
    /// When a part last arrived with about the usual delay.
    punctual_at: Instant,
    /// The parts since they have been queued.
    queue: Option<RateSample>,
    /// The parts since the source missed a deadline, and a second relay was asked.
    race: Option<RateSample>,
    /// The source has sent a part in that race.
    is_source_sending: bool,
    /// When there last was a queue or a step down, or a step up began.
    disturbed_at: Instant,
    probed_at: Instant,
    /// The parts since `probed_at`.
    overlap: Option<RateSample>,
    /// The source's delivery rate at `probed_at`, or the link's at a later step down.
    probed_rate: Option<u64>,
    /// The source's last two delivery rates, and when the later was noted.
    rates: [Option<u64>; 2],
    sampled_at: Instant,
    /// When a relay last sent advice or another rendition, or a step up failed. Each explains a miss.
    explained_at: Option<Instant>,
    /// Steps up that the link, and that a relay, has defeated since the last success.
    failure_count: u32,
    refusal_count: u32,
    /// The relays that have lately sent parts, the latest first.
    suppliers: [AddressKey; PROMPT_TRIAL_COUNT + 1],
    /// Other sources that were tried since the highest rendition last played.
    trial_count: usize,
    /// When the last was tried, or a step down ended a race.
    tried_at: Instant,
    /// A step up has just failed.
    has_step_failed: bool,
    needs_reconnect: bool,
    /// The rendition that the link does not carry, and when play leaves it even without a keyframe.
    overload: Option<(usize, Instant)>,
    /// The latest rate of a rewind's downloads.
    download_rate: Option<u64>,
}

/// The payload bytes that have arrived since some time.
#[derive(Clone, Copy, Debug)]
struct RateSample {
    started_at: Instant,
    byte_count: u64,
    /// Those that came at over twice the rendition's rate, and when the last part arrived.
    burst_byte_count: u64,
    received_at: Instant,
}

impl RateSample {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            byte_count: 0,
            burst_byte_count: 0,
            received_at: started_at,
        }
    }

    fn record_part(&mut self, now: Instant, length: u64, rendition_rate: u64) {
        let interval = now - std::mem::replace(&mut self.received_at, now);
        self.byte_count += length;
        if interval.as_millis() as u64 * rendition_rate * 2 < length * 1000 {
            self.burst_byte_count += length;
        }
    }

    /// Returns whether the link was mostly idle, so that any delay arose before it.
    fn is_bursty(&self) -> bool {
        self.burst_byte_count * 3 > self.byte_count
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
        let rendition_rate = self.get_rate(renditions.index());
        for sample in self
            .queue
            .iter_mut()
            .chain(&mut self.race)
            .chain(&mut self.overlap)
        {
            sample.record_part(now, part.payload.len() as u64, rendition_rate);
        }
        if !renditions.is_playable(part) {
            self.explained_at = Some(now);
        }
        if !is_new
            || !renditions.is_auto()
            || !renditions.has_init(part)
            || part.header.rendition_count() == 0
        {
            return;
        }
        let capture_ms = part.header.capture_time_ms as i64;
        self.record_lengths(part, renditions);
        if (renditions.get_selection()).is_some_and(|set| !part.renditions().is_superset(set))
            && now - self.probed_at >= PROBE_INTERVAL
        {
            renditions.cancel_switch();
            (self.has_step_failed, self.disturbed_at) = (true, now);
            self.refusal_count += 1;
        }
        // One lost packet, or one round of slow start, delays a part by a round trip.
        let late_ms = self.measure_queueing_ms(now, capture_ms);
        if late_ms < QUEUE_DELAY_MS / 2 {
            self.punctual_at = now;
        }
        let queued_ms = late_ms - round_trip.as_millis() as i64;
        if queued_ms < QUEUE_DELAY_MS {
            self.queue = None;
            return;
        }
        let queue = *self.queue.get_or_insert(RateSample::new(now));
        let elapsed = now - queue.started_at;
        // The parts behind a lost packet arrive together, and the delay ends with them.
        if elapsed >= TRANSFER_DURATION {
            self.abort_step_up(now, renditions);
        }
        if queued_ms < QUEUE_DELAY_MS * 2 || (elapsed.as_millis() as i64) < QUEUE_DELAY_MS {
            return;
        }
        let (rate, index) = (queue.get_rate(now), renditions.index());
        let lowest_video = renditions.find_lowest_video().unwrap_or(index);
        let delay = Duration::from_millis(queued_ms as u64);
        if queue.is_bursty() {
            // The streamer is late, and a lower rendition would be as late.
            if elapsed >= PROBE_INTERVAL {
                (self.queue, self.baseline) = (None, None);
            }
        } else if index < lowest_video && !self.fits_link(index, rate) {
            let fitting = (index + 1..lowest_video).find(|&index| self.fits_link(index, rate));
            self.step_down(
                now,
                fitting.unwrap_or(lowest_video),
                rate,
                delay,
                renditions,
            );
        } else if elapsed >= PROBE_INTERVAL {
            self.queue = Some(RateSample::new(now));
            if queued_ms >= AUDIO_DELAY_MS && rate < self.get_rate(index) {
                self.step_down(now, renditions.get_lowest_index(), rate, delay, renditions);
            }
        }
    }

    /// Moves a rewind to the highest video rendition that its downloads sustain, without a gap.
    pub fn record_saved_part(
        &mut self,
        part: &Part,
        download_rate: Option<u64>,
        renditions: &mut Renditions,
    ) {
        self.record_lengths(part, renditions);
        self.download_rate = download_rate.or(self.download_rate);
        let rate = self.download_rate.unwrap_or(u64::MAX);
        let lowest_video = renditions.find_lowest_video().unwrap_or(0);
        // Only a change needs headroom, so that the rendition does not alternate.
        let fitting = (0..lowest_video).find(|&index| {
            self.fits_link(index, rate)
                || index == renditions.index() && self.get_rate(index) <= rate
        });
        renditions.switch_at_keyframe(fitting.unwrap_or(lowest_video));
    }

    /// Records that the relay at `address` has sent a part.
    pub fn record_supplier(&mut self, address: AddressKey) {
        let index = self.suppliers.iter().position(|&other| other == address);
        self.suppliers[..=index.unwrap_or(PROMPT_TRIAL_COUNT)].rotate_right(1);
        self.suppliers[0] = address;
    }

    /// Returns 0 for a relay that has not lately sent parts, and more the more recently it has.
    pub fn get_recency(&self, address: AddressKey) -> usize {
        let index = self.suppliers.iter().position(|&other| other == address);
        index.map_or(0, |index| self.suppliers.len() - index)
    }

    /// Returns whether relays have lately refused a higher rendition, so the network may be full.
    pub fn is_refused(&self) -> bool {
        self.refusal_count > 0
    }

    /// Records that the source has sent a part after missing its deadline.
    pub fn record_late_source(&mut self) {
        self.is_source_sending = true;
    }

    /// One overdue relay ends a step up. The link is the likely cause if the source is sending and a
    /// second relay does not make up the difference, or if several relays fail. Returns when that is judged.
    pub fn handle_backlog(
        &mut self,
        now: Instant,
        backlog: &Backlog,
        renditions: &mut Renditions,
    ) -> Option<Instant> {
        if backlog.overdue_count == 0 && backlog.age < TRANSFER_DURATION {
            self.race = None;
        }
        self.is_source_sending &= self.race.is_some();
        if backlog.overdue_count == 0 && self.race.is_none()
            || !renditions.is_auto()
            || self.overload.is_some()
        {
            return None;
        }
        // A lost packet, or slow start at the higher rate, makes a push overdue on any link.
        let loss_delay = backlog.round_trip + TRANSFER_DURATION * 3;
        if backlog.age < loss_delay && renditions.is_overlapping() {
            return Some(now + (loss_delay - backlog.age));
        }
        self.abort_step_up(now, renditions);
        if (self.explained_at).is_some_and(|time| now - time < PROBE_INTERVAL) {
            // Advice counts only from a relay that delivers.
            renditions.cancel_switch();
            return None;
        }
        let race = *self.race.get_or_insert(RateSample::new(now));
        let (rate, index) = (race.get_rate(now), renditions.index());
        let response_time = ((backlog.round_trip + TRANSFER_DURATION) * 2).min(SILENCE_TIMEOUT);
        let due_at = (race.started_at + response_time)
            .max(now + SILENCE_TIMEOUT.saturating_sub(backlog.age));
        let is_link_full = now >= due_at && self.is_source_sending && rate < self.get_rate(index);
        // Two relays that answer promptly may both be withholding.
        let is_link_suspect = is_link_full || backlog.is_queued && backlog.overdue_count > 1;
        if is_link_suspect || backlog.overdue_count > 2 {
            let lowest_video = renditions.find_lowest_video().unwrap_or(index);
            self.step_down(now, lowest_video, rate, backlog.age, renditions);
            self.needs_reconnect &= is_link_suspect;
        }
        Some(due_at).filter(|&due_at| due_at > now)
    }

    /// Makes a step down without its keyframe once `wait` is over. Otherwise returns the deadline.
    pub fn enforce_step_down(
        &mut self,
        now: Instant,
        wait: KeyframeWait,
        renditions: &mut Renditions,
    ) -> Option<Instant> {
        let (index, deadline) = self.overload.take()?;
        match renditions
            .next_index()
            .filter(|_| renditions.is_auto() && renditions.index() == index)
        {
            Some(_)
                if wait == KeyframeWait::Unlimited
                    || wait == KeyframeWait::UntilDeadline && now < deadline =>
            {
                self.overload = Some((index, deadline))
            }
            Some(lower) => renditions.switch_now(lower),
            None => {}
        }
        // The queue of the higher rendition says nothing about the lower.
        (self.queue, self.race) = (None, None);
        self.overload.map(|_| deadline)
    }

    /// Returns when a step down on a full link stops waiting for its keyframe.
    pub fn get_step_down_deadline(&self) -> Option<Instant> {
        self.overload.map(|(_, deadline)| deadline)
    }

    /// Returns, once, whether a step down or a failed step up has left much of the higher rendition in
    /// socket buffers.
    pub fn take_reconnect(&mut self) -> bool {
        self.overload.is_none() && std::mem::take(&mut self.needs_reconnect)
    }

    /// Records advice to lower the quality, whether or not it is followed.
    pub fn record_advice(&mut self, now: Instant) {
        self.explained_at = Some(now);
    }

    /// Changes to rendition `index` at its next keyframe, if that is a lower one. Unless `link_rate`
    /// carries the playing rendition, the wait ends once play is `STEP_DOWN_TIMEOUT` behind, `delay` included.
    fn step_down(
        &mut self,
        now: Instant,
        index: usize,
        link_rate: u64,
        delay: Duration,
        renditions: &mut Renditions,
    ) {
        if index <= renditions.index() || self.overload.is_some() {
            return;
        }
        let rate = self.get_rate(renditions.index());
        if link_rate < rate {
            self.needs_reconnect = self.fills_socket_buffers(renditions.index());
            let timeout = STEP_DOWN_TIMEOUT.saturating_sub(delay);
            self.overload = Some((renditions.index(), now + timeout));
            renditions.switch_at_keyframe(index);
        } else if renditions.next_index() == Some(index) {
            return;
        } else {
            renditions.switch_at_keyframe(index);
        }
        if now - self.probed_at < MAX_PROBE_INTERVAL / 4 {
            self.failure_count += 1;
        }
        (self.queue, self.race, self.tried_at) = (None, None, now);
        self.rates = [Some(link_rate); 2];
        self.probed_rate = Some(link_rate.max(self.get_rate(index)));
    }

    fn abort_step_up(&mut self, now: Instant, renditions: &mut Renditions) {
        self.disturbed_at = now;
        if let Some(higher) = renditions.next_index()
            && higher < renditions.index()
        {
            let overlap = self.overlap.take().filter(|_| renditions.is_overlapping());
            // A silent relay does not show that the link is too slow for the playing rendition.
            let known_rate = self.get_rate(renditions.index()) * HEADROOM_PERCENT / 100;
            // A relay that has not refused this step has room for the viewer's new connection.
            self.needs_reconnect |= !(self.is_refused()
                && self.explained_at >= Some(self.probed_at))
                && self.fills_socket_buffers(higher)
                && self.overloads_link(
                    higher,
                    overlap.map(|sample| sample.get_rate(now).max(known_rate)),
                );
            renditions.cancel_switch();
            self.has_step_failed = true;
            self.explained_at = Some(now);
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
        if !renditions.is_auto() || first_index > renditions.get_lowest_index() {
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
        if std::mem::take(&mut self.has_step_failed) && self.is_trial_due(now) {
            return true;
        }
        if now - self.disturbed_at >= MAX_PROBE_INTERVAL * 2 {
            (self.failure_count, self.refusal_count) = (0, 0);
        }
        let rate = self.confirm_rate(now, source.find_delivery_rate(now));
        // The failures say nothing about a link that has become much faster.
        if (rate.zip(self.probed_rate)).is_some_and(|(rate, probed_rate)| rate > probed_rate * 2) {
            self.failure_count = 0;
        }
        let doublings =
            (self.failure_count).max(self.refusal_count + u32::from(self.refusal_count > 0));
        let interval = (PROBE_INTERVAL * (1 << doublings.min(5))).min(MAX_PROBE_INTERVAL);
        let highest = renditions.get_highest_index();
        if index <= highest && now - self.probed_at >= MAX_PROBE_INTERVAL / 4 {
            self.trial_count = 0;
        }
        if index <= highest
            || renditions.next_index().is_some()
            || now - self.disturbed_at < interval.mul_f64(1.0 + jitter)
        {
            return false;
        }
        // A sender paces a low rendition, so a rate well above it is only a lower bound.
        let is_lower_bound = rate.is_none_or(|rate| rate > self.get_rate(index) * 5 / 2);
        let is_refuted = self.failure_count > 0 && self.overloads_link(index - 1, rate);
        let is_blind = is_lower_bound && !is_refuted
            || now - self.disturbed_at >= MAX_PROBE_INTERVAL
                && now - self.probed_at >= BLIND_PROBE_INTERVAL;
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
            return self.is_trial_due(now);
        };
        renditions.start_overlap(higher, now + PROBE_INTERVAL);
        self.overlap = Some(RateSample::new(now));
        (self.probed_at, self.disturbed_at, self.probed_rate) = (now, now, rate);
        false
    }

    fn is_trial_due(&self, now: Instant) -> bool {
        self.trial_count < PROMPT_TRIAL_COUNT || now - self.tried_at >= MAX_PROBE_INTERVAL * 2
    }

    /// Records that another source is being tried.
    pub fn record_trial(&mut self, now: Instant) {
        (self.tried_at, self.disturbed_at) = (now, now);
        self.trial_count += 1;
    }

    /// Returns whether a new source has yet to show if it carries a higher rendition. A slow relay wins
    /// any trial at a low one, so advice to move would undo the test.
    pub fn is_testing_source(&self, now: Instant, renditions: &Renditions) -> bool {
        renditions.is_auto()
            && renditions.index() > renditions.get_highest_index()
            && !self.is_refused()
            && now - self.tried_at < MAX_PROBE_INTERVAL / 4
    }

    /// Ends a step up whose parts stay late, and whose two renditions together exceed the `delivery_rate`. A small excess takes
    /// longer than the overlap to show as a queue.
    pub fn check_overlap(
        &mut self,
        now: Instant,
        delivery_rate: Option<u64>,
        renditions: &mut Renditions,
    ) {
        if let Some((higher, rate)) = renditions.next_index().zip(delivery_rate)
            && now - self.probed_at >= PROBE_INTERVAL
            && now - self.punctual_at >= PROBE_INTERVAL / 2
            && rate < self.get_rate(higher) + self.get_rate(renditions.index())
        {
            self.abort_step_up(now, renditions);
        }
    }

    /// Returns the lower of `rate` and the previous one. A retransmission releases many parts at once,
    /// which inflates a single estimate.
    fn confirm_rate(&mut self, now: Instant, rate: Option<u64>) -> Option<u64> {
        if now - self.sampled_at >= PROBE_INTERVAL / 2 {
            (self.rates, self.sampled_at) = ([self.rates[1], rate], now);
        }
        rate.map(|rate| self.rates[0].unwrap_or(rate).min(rate))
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

    fn record_lengths(&mut self, part: &Part, renditions: &Renditions) {
        let capture_ms = part.header.capture_time_ms as i64;
        let (first_ms, last_ms) = self.captured_ms.get_or_insert((capture_ms, capture_ms));
        *last_ms = capture_ms.max(*last_ms);
        let divisor = 1 + u64::from(*last_ms - *first_ms >= RATE_SPAN_MS);
        *first_ms = *last_ms - (*last_ms - *first_ms).min(RATE_SPAN_MS) / divisor as i64;
        for (index, length) in self.lengths.iter_mut().enumerate() {
            *length = *length / divisor
                + u64::from(
                    part.header
                        .measure_payload(renditions.get_required_set(index)),
                );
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

    /// Returns whether relays send over a full part of rendition `index` before a queue is detected.
    fn fills_socket_buffers(&self, index: usize) -> bool {
        self.get_rate(index) * QUEUE_DELAY_MS as u64 * 2 / 1000 > MAX_PART_LENGTH as u64
    }

    fn overloads_link(&self, index: usize, link_rate: Option<u64>) -> bool {
        link_rate.is_some_and(|rate| self.get_rate(index) / MAX_OVERLOAD_FACTOR > rate)
    }

    fn fits_link(&self, index: usize, link_rate: u64) -> bool {
        self.get_rate(index) * HEADROOM_PERCENT <= link_rate.saturating_mul(100)
    }
}
