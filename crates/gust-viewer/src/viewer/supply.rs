//! Chooses the one relay that pushes parts, and replaces it when it is late.

use std::time::Duration;

use gust_log::{ChannelId, PartHeader, Position};
use gust_wire::{Instant, LiveMessage, Now, Start, Subscription, SubscriptionMode, Transport};

use super::link::Link;
use super::pool::{Pool, REDIAL_DELAY};
use super::timeline::Timeline;
use super::window::Slot;

/// Time for the source to deliver a part after any relay has announced it.
pub(super) const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// A source that has sent nothing for longer than the longest part is probably gone.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1300);
/// The timeout for a source that is silent or has announced nothing, and so has nothing in flight.
const UNANSWERED_TIMEOUT: Duration = Duration::from_millis(80);
/// A replaced source can delay the judgement of its successor for at most this long.
const MAX_OVERLAP: Duration = Duration::from_secs(2);
/// Time for a relay that holds only headers to fetch the first part.
const COLD_START_DELAY: Duration = Duration::from_millis(400);
/// A replaced source that sends this many more parts, this far behind the edge, is disconnected.
/// Nothing else cancels its queue.
const MAX_QUEUED_PART_COUNT: u8 = 2;
const MAX_QUEUED_MS: u64 = 800;
/// With fewer fast arrivals among the last 32 parts, the viewer's own link counts as slow.
const MIN_FAST_ARRIVAL_COUNT: u32 = 4;
/// A failed relay that stays silent is retried after this long, since the broadcast may have ended.
const SUSPENSION_DURATION: Duration = Duration::from_secs(4);
/// Time allowed beyond a part's transfer time, for jitter and one retransmission.
const TRANSFER_SLACK: Duration = Duration::from_millis(120);
/// If every candidate has failed before, the viewer's own link may be the bottleneck. Each round
/// of failures then doubles the timeout, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u8 = 2;
/// Limits the extra time for a new source on a slow link to three timeouts.
const MAX_CONGESTION_COUNT: u8 = 4;
/// A source's failures are forgotten once it has served this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);
/// A source that is on average this much later than a standby is replaced. It bounds what a relay
/// gains by delivering just inside the failover timeout.
const MAX_LATENESS_MS: u16 = 150;
/// Interval before the first such replacement. Each one quadruples it, since headers always arrive
/// earlier than parts on a slow link.
const MIN_SWAP_INTERVAL: Duration = Duration::from_secs(2);

/// The state of the current source.
#[derive(Debug)]
pub(super) struct Supply {
    channel: ChannelId,
    /// Where the source was asked to start.
    pub first_position: Option<Position>,
    /// When the source would have finished its last part at the slowest acceptable rate, or when it
    /// did if that was earlier. `None` before its first part.
    paced_at: Option<Instant>,

    /// When a part last arrived from a replaced source.
    overlapped_at: Instant,
    /// The source has skipped or replayed a part.
    has_source_failed: bool,
    swap_count: u8,
    /// When any relay last sent a part.
    received_at: Instant,
    /// One bit for each recent part, set if it arrived at over twice the stream's rate.
    fast_arrivals: u32,
    /// Parts that the source has delivered.
    delivered_count: u8,
    /// Recent failovers while parts were arriving. Each adds one timeout to the next source's start.
    congestion_count: u8,
}

impl Supply {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            first_position: None,
            paced_at: None,

            overlapped_at: Instant::default(),
            has_source_failed: false,
            swap_count: 0,
            received_at: Instant::default(),
            fast_arrivals: 0,
            delivered_count: 0,
            congestion_count: 0,
        }
    }

    /// Sends a subscription that starts at the first part that is missing.
    pub fn subscribe_link(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        request: Request,
        timeline: &Timeline,
    ) {
        let link = &mut pool.links[index];
        // A carrier keeps its subscription through a change of mode.
        let is_insisting = request.is_insisting || link.feed.is_carrier && link.is_media();
        let subscription = Subscription {
            channel: self.channel,
            mode: request.mode,
            start: timeline
                .get_frontier(now)
                .map_or(Start::Keyframe, Start::Position),
            is_insisting: is_insisting || link.is_referred() || pool.config.is_pinned,
            is_browser: pool.config.transport == Transport::WebSocket,
        };
        if request.mode == SubscriptionMode::Push {
            self.first_position = timeline.get_frontier(now);
            self.paced_at = None;
            self.delivered_count = 0;
            self.has_source_failed = false;
        }
        if request.mode == SubscriptionMode::Control {
            link.feed.head = Position::default();
            link.feed.lateness_ms = 0;
            link.feed.is_carrier &= !std::mem::take(&mut link.feed.is_leaving);
        }
        if link.feed.mode.replace(request.mode).is_none() {
            link.feed.first_request_at = now;
        }
        link.feed.requested_at = now;
        link.feed.refusal = None;
        link.feed.queued_part_count = 0;
        pool.outbox
            .send_control(link.connection, LiveMessage::Subscribe(subscription));
        pool.expect_reply(now, index);
    }

    /// Counts a skipped or replayed part against `link`.
    pub fn record_failure(&mut self, link: &mut Link) {
        link.feed.failure_count = link.feed.failure_count.saturating_add(1);
        self.has_source_failed |= link.is_source();
    }

    /// Records that the source delivered the part of `slot`. A source that is faster than the mean
    /// rate never times out, however large a burst is; a slower one soon does.
    pub fn record_progress(
        &mut self,
        now: Instant,
        source: &Link,
        slot: &Slot,
        timeline: &Timeline,
    ) {
        let finish_at = self.get_transfer_start(source, slot)
            + timeline.pace.get_transfer_time(slot.header.length);
        self.delivered_count = self.delivered_count.saturating_add(1);
        self.paced_at = Some(finish_at.min(now));
    }

    /// Records any relay's part. One that a replaced source had queued extends the new source's
    /// deadline: on a slow link, each failover would otherwise cause the next.
    pub fn record_arrival(
        &mut self,
        now: Now,
        pool: &mut Pool,
        index: usize,
        header: &PartHeader,
        timeline: &Timeline,
    ) {
        let transfer_time = timeline.pace.get_transfer_time(header.length);
        let is_fast =
            now.instant - std::mem::replace(&mut self.received_at, now.instant) < transfer_time / 2;
        self.fast_arrivals = self.fast_arrivals << 1 | u32::from(is_fast);
        let link = &mut pool.links[index];
        let is_new = header.position > link.feed.highest_part;
        link.feed.highest_part = link.feed.highest_part.max(header.position);
        if link.is_source() || now.instant < link.feed.next_repair_at {
            return;
        }
        if is_new && now.instant - link.feed.requested_at < MAX_OVERLAP {
            self.overlapped_at = now.instant;
        }
        let edge = timeline.find_edge(now.instant);
        if edge.is_some_and(|edge| {
            edge.header.capture_time_ms >= header.capture_time_ms + MAX_QUEUED_MS
        }) {
            link.feed.queued_part_count = link.feed.queued_part_count.saturating_add(1);
        }
    }

    fn get_congestion_delay(&self) -> Duration {
        FAILOVER_TIMEOUT * self.congestion_count.saturating_sub(1).into()
    }

    /// Returns whether the viewer's own link seems to be the bottleneck: even backlogs arrive slowly.
    fn is_link_slow(&self) -> bool {
        self.fast_arrivals.count_ones() < MIN_FAST_ARRIVAL_COUNT
    }

    fn get_transfer_start(&self, source: &Link, slot: &Slot) -> Instant {
        // One round trip for the request, and two for TCP slow start.
        let upstream_delay = if source.feed.is_warm {
            Duration::ZERO
        } else {
            COLD_START_DELAY
        };
        let ready_at = source.feed.requested_at
            + source.round_trip() * 3
            + upstream_delay
            + self.get_congestion_delay();
        slot.seen_at
            .max(ready_at)
            .max(self.overlapped_at)
            .max(self.paced_at.unwrap_or_default())
    }

    /// Returns when the source fails unless it delivers the part of `slot`.
    pub fn get_deadline(
        &self,
        pool: &Pool,
        source: &Link,
        slot: &Slot,
        timeline: &Timeline,
    ) -> Instant {
        let announced_at = slot.seen_at;
        let requested_at = source.feed.requested_at;
        let is_silent =
            source.deadline.is_some() || announced_at - source.active_at > SILENCE_TIMEOUT;
        if is_silent || !source.feed.has_head() {
            let deadline = announced_at
                .max(requested_at + source.round_trip() + self.get_congestion_delay())
                + UNANSWERED_TIMEOUT;
            return deadline.max(self.overlapped_at + FAILOVER_TIMEOUT);
        }
        let candidates = pool.filter_links(|link| {
            link.is_source() || link.is_standby() && link.feed.head_at >= announced_at
        });
        let failure_count = candidates
            .map(|(_, link)| link.feed.failure_count)
            .fold(MAX_TIMEOUT_DOUBLINGS, u8::min);
        let timeout = FAILOVER_TIMEOUT
            .max(timeline.pace.get_transfer_time(slot.header.length) + TRANSFER_SLACK);
        self.get_transfer_start(source, slot) + timeout * (1 << failure_count)
    }

    /// Appoints a source if there is none, and replaces one that is overdue or steadily late.
    pub fn maintain_source(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        if let Some(index) = pool.links.iter().position(|link| {
            link.feed.queued_part_count >= MAX_QUEUED_PART_COUNT && self.is_link_slow()
        }) {
            pool.close_link(now.instant, index, REDIAL_DELAY);
        }
        let awaited = timeline.find_unpushed(now);
        let Some(index) = pool.find_source() else {
            let position = awaited.map_or(Position::default(), |slot| slot.position);
            let standby = find_best_standby(now.instant, pool, position);
            if let Some(standby) =
                standby.or_else(|| find_best_standby(now.instant, pool, Position::default()))
            {
                self.subscribe_link(now.instant, pool, standby, Request::PUSH, timeline);
            }
            return;
        };
        let feed = &mut pool.links[index].feed;
        if now.instant - feed.requested_at > FAILURE_MEMORY {
            feed.failure_count = 0;
            self.congestion_count = 0;

            if feed.lateness_ms < MAX_LATENESS_MS / 2 {
                self.swap_count = 0;
            }
        }
        let source = &pool.links[index];
        match awaited {
            Some(slot) if self.get_deadline(pool, source, slot, timeline) <= now.instant => {
                self.fail_over(now.instant, pool, index, slot, timeline);
            }
            // A swap would download the queued parts twice.
            Some(slot)
                if now.instant - slot.seen_at > FAILOVER_TIMEOUT
                    && self.swap_count > 0
                    && !self.has_source_failed => {}
            _ => self.replace_slow_source(now.instant, pool, index, timeline),
        }
    }

    fn fail_over(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        slot: &Slot,
        timeline: &Timeline,
    ) {
        let standby = find_best_standby(now, pool, slot.position);
        let feed = &mut pool.links[index].feed;

        // Asking the only source again makes it queue a second backlog behind the first.
        let retry_interval = if feed.answered_at < feed.requested_at {
            SUSPENSION_DURATION
        } else {
            FAILOVER_TIMEOUT * 3
        };
        let is_busy =
            now - feed.requested_at < retry_interval || now - self.received_at < SILENCE_TIMEOUT;
        if standby.is_none() && (!feed.has_head() || is_busy) {
            return;
        }
        feed.failure_count = feed.failure_count.saturating_add(feed.has_head().into());

        feed.is_suspended = true;
        let edge_ms = timeline
            .find_edge(now)
            .map_or(0, |edge| edge.header.capture_time_ms);
        let has_long_queue = self.is_link_slow()
            && self.delivered_count > MAX_QUEUED_PART_COUNT
            && edge_ms >= slot.header.capture_time_ms + MAX_QUEUED_MS;
        if self.is_link_slow()
            && (self.delivered_count > 1 || now - self.overlapped_at < SILENCE_TIMEOUT)
        {
            self.congestion_count = (self.congestion_count + 1).min(MAX_CONGESTION_COUNT);
        }
        self.subscribe_link(now, pool, standby.unwrap_or(index), Request::PUSH, timeline);
        match standby {
            Some(_) if has_long_queue => pool.close_link(now, index, REDIAL_DELAY),
            Some(_) => self.subscribe_link(now, pool, index, Request::HEADERS, timeline),
            None => {}
        }
    }

    fn replace_slow_source(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        timeline: &Timeline,
    ) {
        let feed = &pool.links[index].feed;
        let Some(standby) = find_best_standby(
            now,
            pool,
            timeline
                .last_header()
                .map_or(feed.head, |last| last.position),
        ) else {
            return;
        };
        let other = &pool.links[standby].feed;
        // Distance alone is no reason: every viewer would move to the near relays and fill them.
        let distance = pool.links[index]
            .round_trip()
            .saturating_sub(pool.links[standby].round_trip());
        let is_slow = feed.lateness_ms
            > other.lateness_ms + MAX_LATENESS_MS + distance.as_millis() as u16
            && other.failure_count == 0
            && now - feed.requested_at > MIN_SWAP_INTERVAL * 4u32.pow(self.swap_count.into());
        let is_regrouping = feed.is_leaving
            && !other.is_leaving
            && other.failure_count == 0
            && other.lateness_ms <= feed.lateness_ms + MAX_LATENESS_MS
            && now - feed.requested_at > MIN_SWAP_INTERVAL;
        if is_slow
            || is_regrouping
            || other.has_head()
                && other.failure_count < feed.failure_count
                && self.has_source_failed
        {
            self.swap_count = (self.swap_count + u8::from(is_slow)).min(3);
            self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
            self.subscribe_link(now, pool, standby, Request::PUSH, timeline);
        }
    }
}

/// What a subscription asks for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    mode: SubscriptionMode,
    is_insisting: bool,
}

impl Request {
    pub const CONTROL: Self = Self::new(SubscriptionMode::Control);
    pub const HEADERS: Self = Self::new(SubscriptionMode::Headers);
    pub const PUSH: Self = Self::new(SubscriptionMode::Push);

    const fn new(mode: SubscriptionMode) -> Self {
        Self {
            mode,
            is_insisting: false,
        }
    }

    pub fn with_insisting(self, is_insisting: bool) -> Self {
        Self {
            is_insisting,
            ..self
        }
    }
}

/// Returns the standby that is most likely to deliver `position` soon.
fn find_best_standby(now: Instant, pool: &Pool, position: Position) -> Option<usize> {
    pool.filter_links(|link| {
        link.is_standby()
            && link.feed.is_carrier
            && (!link.feed.is_suspended
                || position == Position::default()
                || now - link.feed.requested_at >= SUSPENSION_DURATION)
            && link.feed.head >= position
    })
    .min_by_key(|(_, link)| {
        let lateness = Duration::from_millis(link.feed.lateness_ms.into());
        (
            !link.feed.has_head(),
            link.feed.failure_count,
            !link.feed.is_warm,
            link.feed.is_leaving,
            lateness + link.round_trip(),
        )
    })
    .map(|(index, _)| index)
}
