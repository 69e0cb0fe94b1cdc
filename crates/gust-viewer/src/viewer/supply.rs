//! Chooses the one relay that pushes parts, and replaces it when it is late.

use std::time::Duration;

use gust_log::{ChannelId, PartHeader, Position};
use gust_wire::{Instant, LiveMessage, Now, Start, Subscription, SubscriptionMode, Transport};

use super::link::Link;
use super::pool::Pool;
use super::timeline::Timeline;

/// Time for the source to deliver a part after any relay has announced it.
pub(super) const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// A source that has sent nothing for longer than the longest part is probably gone.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1300);
/// The timeout for a source that is silent or has announced nothing, and so has nothing in flight.
const UNANSWERED_TIMEOUT: Duration = Duration::from_millis(80);
/// Extra time for a source that is still delivering earlier parts, as after a large keyframe.
const BURST_ALLOWANCE: Duration = Duration::from_millis(400);
/// If every candidate has failed before, the viewer's own link may be the bottleneck. Each round
/// of failures then doubles the timeout, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u8 = 2;
/// A source's failures are forgotten once it has served this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);
/// A source that is on average this much later than a standby is replaced. It bounds what a relay
/// gains by delivering just inside the failover timeout.
const MAX_LATENESS_MS: u16 = 150;
/// Interval before the first such replacement. Each one doubles it, since headers always arrive
/// earlier than parts on a slow link.
const MIN_SWAP_INTERVAL: Duration = Duration::from_secs(2);

/// The state of the current source.
#[derive(Debug)]
pub(super) struct Supply {
    channel: ChannelId,
    /// Where the source was asked to start.
    pub first_position: Option<Position>,
    /// Time that the source has earned by delivering a backlog faster than real time.
    credit: Duration,
    /// Capture time of the newest part from the source.
    newest_capture_ms: Option<u64>,
    /// When the source last delivered the part that was needed next.
    progressed_at: Instant,
    /// The source has skipped or replayed a part.
    has_source_failed: bool,
    swap_count: u8,
}

impl Supply {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            first_position: None,
            credit: Duration::ZERO,
            newest_capture_ms: None,
            progressed_at: Instant::default(),
            has_source_failed: false,
            swap_count: 0,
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
            self.credit = Duration::ZERO;
            self.has_source_failed = false;
            self.newest_capture_ms = None;
        }
        if request.mode == SubscriptionMode::Control {
            link.feed.head = Position::default();
            link.feed.lateness_ms = 0;
        }
        if link.feed.mode.replace(request.mode).is_none() {
            link.feed.first_request_at = now;
        }
        link.feed.requested_at = now;
        link.feed.refusal = None;
        pool.outbox
            .send_control(link.connection, LiveMessage::Subscribe(subscription));
        pool.expect_reply(now, index);
    }

    /// Counts a skipped or replayed part against `link`.
    pub fn record_failure(&mut self, link: &mut Link) {
        link.feed.failure_count = link.feed.failure_count.saturating_add(1);
        self.has_source_failed |= link.is_source();
    }

    /// Credits the source for the media up to `header`. A source that is not clearly faster than
    /// real time runs out of credit, and none can save credit for later.
    pub fn record_progress(&mut self, now: Instant, source: &Link, header: &PartHeader) {
        let previous_ms = self.newest_capture_ms.unwrap_or(header.capture_time_ms);
        let media_ms = header.capture_time_ms.saturating_sub(previous_ms).min(1000);
        self.newest_capture_ms = Some(previous_ms.max(header.capture_time_ms));
        self.progressed_at = now;
        self.credit = (self.credit + Duration::from_millis(media_ms * 3 / 4))
            .min(now - source.feed.requested_at);
    }

    /// Returns when the source fails unless it delivers the part announced at `announced_at`.
    pub fn get_deadline(&self, pool: &Pool, source: &Link, announced_at: Instant) -> Instant {
        let requested_at = source.feed.requested_at;
        let is_silent =
            source.deadline.is_some() || announced_at - source.active_at > SILENCE_TIMEOUT;
        if is_silent || !source.feed.has_head() {
            return announced_at.max(requested_at + source.round_trip()) + UNANSWERED_TIMEOUT;
        }
        // One round trip for the request, and two for TCP slow start.
        let ready_at = requested_at + source.round_trip() * 3 + self.credit;
        let waiting_from = self
            .progressed_at
            .clamp(announced_at, announced_at + BURST_ALLOWANCE);
        let candidates = pool.filter_links(|link| {
            link.is_source() || link.is_standby() && link.feed.head_at >= announced_at
        });
        let failure_count = candidates
            .map(|(_, link)| link.feed.failure_count)
            .fold(MAX_TIMEOUT_DOUBLINGS, u8::min);
        waiting_from.max(ready_at) + FAILOVER_TIMEOUT * (1 << failure_count)
    }

    /// Appoints a source if there is none, and replaces one that is overdue or steadily late.
    pub fn maintain_source(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        let awaited = timeline.find_unpushed(now);
        let Some(index) = pool.find_source() else {
            let position = awaited.map_or(Position::default(), |slot| slot.position);
            let standby = find_best_standby(pool, position);
            if let Some(standby) = standby.or_else(|| find_best_standby(pool, Position::default()))
            {
                self.subscribe_link(now.instant, pool, standby, Request::PUSH, timeline);
            }
            return;
        };
        let feed = &mut pool.links[index].feed;
        if now.instant - feed.requested_at > FAILURE_MEMORY {
            feed.failure_count = 0;
        }
        let source = &pool.links[index];
        match awaited {
            Some(slot) if self.get_deadline(pool, source, slot.seen_at) <= now.instant => {
                self.fail_over(now.instant, pool, index, slot.position, timeline);
            }
            _ => self.replace_slow_source(now.instant, pool, index, timeline),
        }
    }

    fn fail_over(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        position: Position,
        timeline: &Timeline,
    ) {
        let standby = find_best_standby(pool, position);
        let feed = &mut pool.links[index].feed;

        if standby.is_none() && (!feed.has_head() || now - feed.requested_at < FAILOVER_TIMEOUT * 3)
        {
            return;
        }
        feed.failure_count = feed.failure_count.saturating_add(feed.has_head().into());

        if standby.is_some() {
            self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
        }
        self.subscribe_link(now, pool, standby.unwrap_or(index), Request::PUSH, timeline);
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
            pool,
            timeline
                .last_header()
                .map_or(feed.head, |last| last.position),
        ) else {
            return;
        };
        let other = &pool.links[standby].feed;
        let is_slow = feed.lateness_ms > other.lateness_ms + MAX_LATENESS_MS
            && other.failure_count == 0
            && now - feed.requested_at > MIN_SWAP_INTERVAL * (1 << self.swap_count);
        if is_slow
            || other.has_head()
                && other.failure_count < feed.failure_count
                && self.has_source_failed
        {
            self.swap_count = (self.swap_count + u8::from(is_slow)).min(8);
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
fn find_best_standby(pool: &Pool, position: Position) -> Option<usize> {
    pool.filter_links(|link| {
        link.is_standby() && link.feed.is_carrier && link.feed.head >= position
    })
    .min_by_key(|(_, link)| {
        let lateness = Duration::from_millis(link.feed.lateness_ms.into());
        (
            link.feed.failure_count,
            !link.feed.has_head(),
            lateness + link.round_trip(),
        )
    })
    .map(|(index, _)| index)
}
