//! What a scheduler knows of one peer.

use std::time::Duration;

use gust_log::Position;

use super::demand::Arrival;
use super::estimate::PeerEstimate;
use crate::{CADENCE_INTERVAL, ConnectionId, Instant};

/// A peer counts as delivering or announcing for a little longer than the longest part.
const ACTIVITY_DURATION: Duration = Duration::from_millis(1200);
/// Time for a peer that holds only headers to fetch a first part. Each recent miss costs a peer as much.
const COLD_FEED_DELAY: Duration = Duration::from_millis(400);
/// Misses are forgotten this long after the latest.
const MISS_MEMORY: Duration = Duration::from_secs(10);
/// Limits on the time for a push to deliver a part that any peer has announced. Within them it follows
/// the peer's own lateness, like a retransmission timeout.
const MIN_PUSH_TIMEOUT: Duration = Duration::from_millis(120);
const MAX_PUSH_TIMEOUT: Duration = Duration::from_millis(400);
/// A peer that was added more recently may only be the loser of a join.
const MIN_STANDBY_DURATION: Duration = Duration::from_secs(3);
/// Allowance for the jitter of one part.
const JITTER: Duration = Duration::from_millis(20);

/// Whether a peer's push holds parts back, to send them in bursts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Coalescing {
    /// It sends each part at once.
    #[default]
    Off,
    /// The receiver has asked for it, so the delay is no lateness.
    Requested,
    /// The peer is busy, or says so. It misses no deadline by that, but an earlier peer can replace it.
    Imposed,
}

/// A peer that announces parts, and can be asked for them.
#[derive(Debug)]
pub struct Peer {
    connection: ConnectionId,
    estimate: PeerEstimate,
    added_at: Instant,
    /// It holds payloads.
    is_warm: bool,
    coalescing: Coalescing,
    /// The highest position that it has announced, and when.
    head: Option<(Position, Instant)>,
    /// When it last sent any part.
    received_at: Instant,
    /// When a part last sampled its delivery rate.
    sampled_at: Option<Instant>,
    /// When it last sent a part that was missing.
    delivered_at: Option<Instant>,
    /// Smoothed delay of its messages after each part's first announcement, and the mean deviation.
    lateness: Duration,
    deviation: Duration,
    /// The same delay over a longer time, which a queue hardly changes.
    usual_lateness: Duration,
    /// A minimum of that delay, which rises slowly and falls at once.
    min_lateness: Duration,
    sample_count: u8,
    miss_count: u8,
    missed_at: Instant,
    /// It has delivered nothing since its latest miss.
    is_overdue: bool,
    /// It has sent something since its latest part, and since it was last asked to push.
    is_waiting: bool,
    /// When it last sent `Waiting`.
    waiting_at: Instant,
    /// It has been asked for parts only to open its congestion window.
    has_window_request: bool,
}

impl Peer {
    pub(super) fn new(now: Instant, connection: ConnectionId, estimate: PeerEstimate) -> Self {
        Self {
            connection,
            estimate,
            added_at: now,
            is_warm: false,
            coalescing: Coalescing::Off,
            head: None,
            received_at: Instant::default(),
            sampled_at: None,
            delivered_at: None,
            lateness: Duration::ZERO,
            usual_lateness: Duration::ZERO,
            deviation: MIN_PUSH_TIMEOUT / 4,
            min_lateness: Duration::ZERO,
            sample_count: 0,
            miss_count: 0,
            missed_at: Instant::default(),
            is_overdue: false,
            is_waiting: false,
            waiting_at: Instant::default(),
            has_window_request: false,
        }
    }

    /// Records the peer's acceptance of a subscription. It `is_warm` if it holds payloads.
    pub fn record_acceptance(&mut self, is_warm: bool) {
        (self.is_warm, self.coalescing) = (is_warm, Coalescing::Off);
        self.is_waiting = true;
    }

    /// Records the peer's `Waiting`.
    pub fn record_waiting(&mut self, now: Instant) {
        (self.is_waiting, self.waiting_at) = (true, now);
    }

    pub(super) fn waiting_at(&self) -> Instant {
        self.waiting_at
    }

    /// Records whether the peer is known to be running, and to lack the next part.
    pub(super) fn set_waiting(&mut self, is_waiting: bool) {
        self.is_waiting = is_waiting;
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    pub(super) fn received_at(&self) -> Instant {
        self.received_at
    }

    /// Returns by how much the peer's parts may be further apart than they were when it got them.
    pub(super) fn estimate_jitter(&self) -> Duration {
        JITTER
            + (self.deviation * 4).min(MAX_PUSH_TIMEOUT)
            + CADENCE_INTERVAL * u32::from(self.coalescing != Coalescing::Off)
    }

    /// Returns whether the peer is a lasting standby that holds payloads, and whose congestion window is below half a
    /// round trip of the stream of `arrival`.
    pub(super) fn needs_window(&self, now: Instant, arrival: &Arrival) -> bool {
        let part_count = self
            .estimate
            .round_trip()
            .div_duration_f32(arrival.duration);
        self.is_warm
            && !self.has_window_request
            && self.received_at == Instant::default()
            && now - self.added_at >= MIN_STANDBY_DURATION
            && self.is_announcing(now)
            && part_count * arrival.length as f32 > 2.0 * self.estimate.window_bytes() as f32
    }

    pub(super) fn record_window_request(&mut self) {
        self.has_window_request = true;
    }

    /// Records the peer's notice, which lasts until its next acceptance.
    pub fn set_coalescing(&mut self, coalescing: Coalescing) {
        self.coalescing = coalescing;
    }

    /// Records the time from a request to its short reply.
    pub fn record_round_trip(&mut self, sample: Duration) {
        self.estimate.record_round_trip(sample);
    }

    /// Records a header, alone or with its part, that some peer first sent at `announced_at`.
    pub fn record_header(&mut self, now: Instant, position: Position, announced_at: Instant) {
        if self.has_announced(position) {
            return;
        }
        self.is_waiting = true;
        if self.head.replace((position, now)).is_some() && announced_at > self.added_at {
            let due_at = match self.coalescing {
                Coalescing::Requested => announced_at + CADENCE_INTERVAL,
                Coalescing::Off | Coalescing::Imposed => announced_at,
            };
            let (sample, weight) = (now - due_at, u32::from(self.sample_count.min(3)));
            self.deviation = (self.deviation * 15 + sample.abs_diff(self.lateness)) / 16;
            self.lateness = (self.lateness * weight + sample) / (weight + 1);
            self.usual_lateness = (self.usual_lateness * 31 + sample) / 32;
            self.min_lateness = sample.min((self.min_lateness * 15 + sample) / 16);
            self.sample_count = self.sample_count.saturating_add(1);
        }
    }

    pub(super) fn record_part(&mut self, now: Instant, arrival: &Arrival) {
        let previous_at = std::mem::replace(&mut self.received_at, now);
        let interval = now - previous_at;
        // A peer that trails the others by more than a part has no queue, and sends at the stream's rate.
        let due_at = arrival.announced_at + self.usual_lateness + JITTER * 2;
        let was_queued = due_at <= previous_at && interval < ACTIVITY_DURATION
            || interval < arrival.duration / 2;
        self.estimate
            .record_delivery(arrival.length.into(), was_queued.then_some(interval));
        self.sampled_at = was_queued.then_some(now).or(self.sampled_at);
        (self.is_warm, self.is_waiting) = (true, false);
        if arrival.is_new {
            (self.delivered_at, self.is_overdue) = (Some(now), false);
        }
    }

    /// Records that the peer did not deliver in time.
    pub fn record_miss(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_overdue, true) {
            self.miss_count = self.miss_count.saturating_add(1);
        }
        self.missed_at = now;
    }

    pub(super) fn forget_old_misses(&mut self, now: Instant) {
        if now - self.missed_at >= MISS_MEMORY {
            (self.miss_count, self.is_overdue) = (0, false);
        }
    }

    pub(super) fn reset_head(&mut self, highest: Position) {
        self.head = self.head.map(|(head, time)| (head.min(highest), time));
        (self.miss_count, self.is_overdue) = (0, false);
    }

    /// Returns the connection.
    pub fn connection(&self) -> ConnectionId {
        self.connection
    }

    /// Returns the estimate of the connection.
    pub fn estimate(&self) -> &PeerEstimate {
        &self.estimate
    }

    /// Returns the delivery rate in bytes a second, if a recent part has sampled it.
    pub fn find_delivery_rate(&self, now: Instant) -> Option<u64> {
        let is_recent = self
            .sampled_at
            .is_some_and(|time| now - time < ACTIVITY_DURATION * 2);
        self.estimate.delivery_rate().filter(|_| is_recent)
    }

    /// Returns whether the peer holds payloads.
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// Returns the highest position that the peer has announced, and when.
    pub fn head(&self) -> Option<(Position, Instant)> {
        self.head
    }

    /// Returns the smoothed delay of the peer after the earliest one.
    pub fn lateness(&self) -> Duration {
        self.lateness
    }

    /// Returns the lateness that all recent parts had, unless the peer holds them back for lack of CPU time.
    pub(super) fn get_steady_lateness(&self) -> Option<Duration> {
        (self.coalescing != Coalescing::Imposed).then_some(self.min_lateness)
    }

    /// Returns the number of recent misses.
    pub fn miss_count(&self) -> u8 {
        self.miss_count
    }

    /// Returns whether the peer has delivered nothing since it missed a deadline.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Returns whether the peer has announced `position` or a later one.
    pub fn has_announced(&self, position: Position) -> bool {
        self.head.is_some_and(|(head, _)| head >= position)
    }

    /// Returns whether the peer has lately announced a new part.
    pub fn is_announcing(&self, now: Instant) -> bool {
        self.head
            .is_some_and(|(_, time)| now - time < ACTIVITY_DURATION)
    }

    /// Returns whether the peer has lately sent a part that was missing.
    pub fn is_delivering(&self, now: Instant) -> bool {
        self.has_delivered_since(now - ACTIVITY_DURATION)
    }

    pub(super) fn has_delivered_since(&self, time: Instant) -> bool {
        self.delivered_at
            .is_some_and(|delivered_at| delivered_at > time)
    }

    /// Returns the time for a pushed part.
    pub fn get_push_timeout(&self) -> Duration {
        let timeout = self.lateness + self.deviation * 4 + self.estimate.round_trip() / 2;
        let min_timeout = match self.coalescing {
            Coalescing::Off => MIN_PUSH_TIMEOUT,
            Coalescing::Requested | Coalescing::Imposed => MIN_PUSH_TIMEOUT + CADENCE_INTERVAL,
        };
        timeout.clamp(min_timeout, MAX_PUSH_TIMEOUT)
    }

    /// Returns the deadline for a pushed part. The timeout runs from when the part was due, so a peer that has
    /// been silent for that long gets only its usual lateness. Otherwise each tier would add a timeout to a failover.
    pub(super) fn get_push_deadline(
        &self,
        announced_at: Instant,
        part_interval: Duration,
    ) -> Instant {
        let timeout = self.get_push_timeout();
        // After a longer pause, every receiver would hedge at once.
        if announced_at - self.received_at >= ACTIVITY_DURATION {
            return announced_at + timeout;
        }
        // A shorter silence may be one lost packet.
        let due_at =
            announced_at.min(self.received_at + part_interval + self.estimate.round_trip());
        let grace = (self.lateness + JITTER).min(timeout);
        (due_at + timeout).max(announced_at + grace)
    }

    /// Returns how long an honest peer needs from a request to the end of a part of `length` bytes.
    pub(super) fn estimate_response_time(&self, length: u32) -> Duration {
        self.estimate.estimate_latency(length.into()) + COLD_FEED_DELAY * u32::from(!self.is_warm)
    }

    /// Returns the response time with penalties for risk. The peer with the lowest is asked first.
    pub(super) fn estimate_cost(&self, now: Instant, length: u32) -> Duration {
        let silence = now - self.head.map_or(Instant::default(), |(_, time)| time);
        self.estimate_response_time(length)
            + self.lateness
            + silence.min(MISS_MEMORY).saturating_sub(COLD_FEED_DELAY / 2) * 2
            + self.estimate_risk(now)
    }

    /// Returns the penalty for the peer's misses, and for not having shown that it delivers.
    pub(super) fn estimate_risk(&self, now: Instant) -> Duration {
        let risk_count = u32::from(self.miss_count)
            + u32::from(!self.is_delivering(now))
            + u32::from(!self.is_warm)
            + 8 * u32::from(self.is_overdue);
        COLD_FEED_DELAY * risk_count
    }
}
