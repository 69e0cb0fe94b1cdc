//! Chooses the relay that pushes parts.
//!
//! A relay earns that role by delivering: a requested part that the source failed to push, or, in a
//! **trial** during which both push, a part ahead of the source. A push starts at the relay's head,
//! so a change of source never queues a backlog. Earlier parts are left to [`super::repair`].

use std::time::Duration;

use gust_log::{ChannelId, PartHeader};
use gust_wire::{
    ConnectionId, Instant, LiveMessage, Now, Start, Subscription, SubscriptionMode, Transport,
};

use super::link::Link;
use super::pool::{Pool, REDIAL_DELAY};
use super::timeline::Timeline;

/// A source that has failed this often lately is replaced although it has resumed.
const MAX_FAILURE_COUNT: u8 = 2;
/// One failure suffices this far behind the edge.
const MAX_EDGE_DISTANCE: Duration = Duration::from_secs(2);
/// A standby that is on average this much earlier than the source gets a trial. It bounds what a
/// relay gains by delivering just inside the timeout. A standby without payloads must gain twice this.
const MIN_GAIN: Duration = Duration::from_millis(170);
/// A relay that the source recommended wins its trial even if it is this much later.
const MAX_REGROUP_LOSS: Duration = Duration::from_millis(250);
/// Interval before the first trial for lateness. Each one quadruples it, since headers always arrive
/// earlier than parts on a slow link.
const MIN_TRIAL_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_TRIAL_COUNT: u8 = 3;
/// Time for a relay to win its trial, after its first part is expected.
const TRIAL_DURATION: Duration = Duration::from_millis(500);
/// Further round trips in which TCP slow start reaches the stream's rate and clears its queue.
const CATCH_UP_ROUND_TRIP_COUNT: u32 = 4;
/// A trial doubles the download, so it ends when a part has been awaited this long.
const MAX_TRIAL_BACKLOG: Duration = Duration::from_millis(400);
/// Headers that a standby must have sent before its lateness counts.
const MIN_SAMPLE_COUNT: u8 = 3;

#[derive(Debug)]
pub(super) struct Supply {
    channel: ChannelId,
    /// The relay on trial.
    challenger: Option<ConnectionId>,
    /// Trials for lateness.
    trial_count: u8,
    /// The standby that has earned the push, until it has been asked for the backlog.
    successor: Option<ConnectionId>,
    /// When a push was last requested.
    changed_at: Instant,
    /// When a part was last awaited for `MAX_TRIAL_BACKLOG`.
    behind_at: Instant,
}

impl Supply {
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            challenger: None,
            trial_count: 0,
            successor: None,
            changed_at: Instant::default(),
            behind_at: Instant::default(),
        }
    }

    pub fn subscribe_link(
        &mut self,
        now: Now,
        pool: &mut Pool,
        index: usize,
        request: Request,
        timeline: &Timeline,
    ) {
        let link = &mut pool.links[index];
        let start = timeline.choose_push_start(now, link.feed.head);
        // A carrier keeps its subscription through a change of mode.
        let is_insisting = request.is_insisting
            || link.feed.is_carrier && link.is_media()
            || link.is_referred()
            || pool.config.is_pinned;
        let subscription = Subscription {
            channel: self.channel,
            mode: request.mode,
            start: start.map_or(Start::Keyframe, Start::Position),
            is_insisting,
            is_browser: pool.config.transport == Transport::WebSocket,
        };
        if request.mode == SubscriptionMode::Push {
            self.changed_at = now.instant;
        }
        link.record_subscription(now.instant, &subscription);
        pool.outbox
            .send_control(link.connection, LiveMessage::Subscribe(subscription));
        pool.expect_reply(now.instant, index);
    }

    /// Makes the link at `index` the source if the part of `header` has earned it that. The part
    /// `is_new` unless it was held or released before.
    pub fn record_part(
        &mut self,
        now: Now,
        pool: &mut Pool,
        index: usize,
        header: &PartHeader,
        is_new: bool,
        timeline: &Timeline,
    ) {
        let Some(source_index) = self.find_incumbent(pool).filter(|&source| source != index) else {
            return;
        };
        let (link, source) = (&pool.links[index], &pool.links[source_index].feed);
        let has_won = if link.is_source() {
            let delay = timeline
                .window
                .get_slot(header.position)
                .map(|slot| now.instant - slot.seen_at);
            let is_accepted = source.is_leaving(now.instant)
                && delay.is_some_and(|delay| delay <= source.lateness() + MAX_REGROUP_LOSS);
            is_new || is_accepted
        } else {
            // A source that keeps pace far behind the edge wins every probe, which takes a round trip.
            let is_outpaced = source.failure_count > 0
                && link.feed.failure_count == 0
                && timeline.get_edge_distance(now.instant) >= MAX_EDGE_DISTANCE
                && timeline.has_backlog(now);
            // What a replaced source had queued earns it nothing.
            let is_requested = link.feed.repaired_at == Some(now.instant);
            is_outpaced
                || is_requested
                    && (source.is_overdue
                        || source.delivered_at.is_none() && source.push_start <= header.position
                        || source.failure_count >= MAX_FAILURE_COUNT + link.feed.failure_count)
        };
        if has_won && link.is_source() {
            self.replace_source(now, pool, index, timeline);
        } else if has_won && link.is_standby() {
            self.successor = Some(link.connection);
            pool.links[index].feed.delivered_at = Some(now.instant);
        }
    }

    /// Asks the standby that has earned it to push. Its parts then queue behind the requested ones.
    pub fn promote_successor(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        let Some(index) = self
            .successor
            .take()
            .and_then(|successor| pool.find_index(successor))
        else {
            return;
        };
        // A long queue at the old source would all arrive twice.
        let backlogged = self.find_incumbent(pool).filter(|&source| {
            let feed = &pool.links[source].feed;
            source != index && feed.is_delivering(now.instant) && timeline.has_backlog(now)
        });
        self.replace_source(now, pool, index, timeline);
        if let Some(source) = backlogged {
            pool.close_link(now.instant, source, REDIAL_DELAY);
        }
    }

    pub fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    /// Appoints a source if there is none, and starts and ends trials.
    pub fn maintain_source(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        if timeline
            .find_awaited(now)
            .is_some_and(|slot| now.instant - slot.seen_at >= MAX_TRIAL_BACKLOG)
        {
            self.behind_at = now.instant;
        }
        if pool.count_links(Link::is_source) < 2 {
            self.challenger = None;
        }
        let Some(source) = self.find_incumbent(pool) else {
            if let Some(index) = find_best_standby(now.instant, pool) {
                self.subscribe_link(now, pool, index, Request::PUSH, timeline);
            }
            return;
        };
        if let Some(index) = self
            .challenger
            .and_then(|challenger| pool.find_index(challenger))
        {
            self.end_lost_trial(now, pool, index, timeline);
        } else if now.instant - self.behind_at >= MIN_TRIAL_INTERVAL
            && let Some(index) = self.find_challenger(now.instant, pool, &pool.links[source])
        {
            let is_recommended = pool.links[source].feed.is_leaving(now.instant);
            self.trial_count = (self.trial_count + u8::from(!is_recommended)).min(MAX_TRIAL_COUNT);
            self.challenger = Some(pool.links[index].connection);
            self.subscribe_link(now, pool, index, Request::PUSH, timeline);
        }
    }

    /// Returns whether a trial is running or the source has asked for one.
    pub fn is_moving(&self, now: Instant, pool: &Pool) -> bool {
        self.challenger.is_some()
            || pool.count_links(|link| link.is_source() && link.feed.is_leaving(now)) > 0
    }

    /// Asks every relay that pushes for headers instead.
    pub fn demote_sources(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        self.successor = None;
        while let Some(index) = pool.find_source() {
            self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
        }
    }

    fn replace_source(&mut self, now: Now, pool: &mut Pool, winner: usize, timeline: &Timeline) {
        self.challenger = None;
        for index in 0..pool.links.len() {
            match (index == winner, pool.links[index].is_source()) {
                (true, false) => self.subscribe_link(now, pool, index, Request::PUSH, timeline),
                (false, true) => self.subscribe_link(now, pool, index, Request::HEADERS, timeline),
                _ => {}
            }
        }
    }

    fn end_lost_trial(&mut self, now: Now, pool: &mut Pool, index: usize, timeline: &Timeline) {
        let link = &mut pool.links[index];
        if self.behind_at == now.instant
            || now.instant - link.feed.requested_at
                >= link.estimate_response_time()
                    + link.round_trip() * CATCH_UP_ROUND_TRIP_COUNT
                    + TRIAL_DURATION
        {
            link.feed.is_recommended = false;
            self.challenger = None;

            self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
        }
    }

    fn find_incumbent(&self, pool: &Pool) -> Option<usize> {
        let mut links = pool.links.iter();
        links.position(|link| link.is_source() && Some(link.connection) != self.challenger)
    }

    /// Returns a standby that is steadily earlier than `source`, or that `source` has recommended.
    fn find_challenger(&self, now: Instant, pool: &Pool, source: &Link) -> Option<usize> {
        let interval = MIN_TRIAL_INTERVAL * 4u32.pow(self.trial_count.into());
        let is_earlier = |link: &Link| {
            // Distance alone is no reason: every viewer would move to the near relays and fill them.
            let distance = source.round_trip().saturating_sub(link.round_trip()) / 2;
            now - self.changed_at >= interval
                && source.feed.lateness()
                    > link.feed.lateness()
                        + MIN_GAIN * if link.feed.is_warm { 1 } else { 2 }
                        + distance
        };
        pool.filter_links(|link| {
            link.is_standby()
                && link.feed.failure_count == 0
                && link.feed.sample_count >= MIN_SAMPLE_COUNT
                && link.feed.is_announcing(now)
                && !link.feed.is_leaving(now)
                && (is_earlier(link) || source.feed.is_leaving(now) && link.feed.is_recommended)
        })
        .min_by_key(|(_, link)| link.feed.lateness())
        .map(|(index, _)| index)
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

/// Returns the standby that is most likely to deliver soon.
fn find_best_standby(now: Instant, pool: &Pool) -> Option<usize> {
    pool.filter_links(|link| link.is_standby() && link.feed.is_carrier)
        .min_by_key(|(_, link)| (!link.feed.is_announcing(now), link.estimate_cost(now)))
        .map(|(index, _)| index)
}
