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

use super::link::{Feed, Link};
use super::pool::{Pool, REDIAL_DELAY};
use super::timeline::Timeline;

/// A source that has failed this often lately is replaced although it has resumed.
const MAX_FAILURE_COUNT: u8 = 2;
/// Time for a new source to start gaining on a backlog.
const CATCH_UP_DURATION: Duration = Duration::from_secs(4);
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
/// Longest time for which no relay is asked to push while announced parts are missing. A probe that
/// takes longer was slow too, or shared a slow link with the source.
const MAX_PROBING_DURATION: Duration = Duration::from_millis(1500);
/// Longest interval between the parts of a queue that shares a slow link with a probe.
const MAX_QUEUED_PART_INTERVAL: Duration = Duration::from_millis(600);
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
    /// When there last was a source.
    sourced_at: Instant,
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
            sourced_at: Instant::default(),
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
        let link = &pool.links[index];
        let source = self
            .find_incumbent(pool)
            .map(|source| &pool.links[source].feed);
        if self.challenger == Some(link.connection) {
            let delay = now.instant - timeline.get_announcement_time(now.instant, header.position);
            let is_accepted = |source: &Feed| {
                source.is_leaving(now.instant) && delay <= source.lateness() + MAX_REGROUP_LOSS
            };
            if link.is_source() && (is_new || source.is_some_and(is_accepted)) {
                self.demote_others(now, pool, index, timeline);
            }
        } else if link.is_standby()
            && !timeline.is_skipped(header.position)
            && has_earned_push(now, &link.feed, source, timeline)
        {
            self.successor = Some(link.connection);
            let feed = &mut pool.links[index].feed;
            (feed.delivered_at, feed.stale_part_count) = (Some(now.instant), 0);
        }
    }

    /// Asks the standby that has earned it to push. Its parts then queue behind the requested ones.
    pub fn promote_successor(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        if let Some(index) = self
            .successor
            .take()
            .and_then(|successor| pool.find_index(successor))
        {
            self.subscribe_link(now, pool, index, Request::PUSH, timeline);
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
        if let Some(index) = self
            .successor
            .and_then(|successor| pool.find_index(successor))
        {
            return self.demote_others(now, pool, index, timeline);
        }
        if pool.count_links(Link::is_source) < 2 {
            self.challenger = None;
        }
        let Some(source) = self.find_incumbent(pool) else {
            // Probes choose the source, unless they find nothing: the hole may be at every relay.
            let is_probing = timeline.is_interrupted(now)
                && timeline.find_awaited(now).is_some_and(|slot| {
                    now.instant - slot.seen_at.max(self.sourced_at) < MAX_PROBING_DURATION
                });
            if let Some(index) = find_best_standby(now.instant, pool).filter(|_| !is_probing) {
                self.subscribe_link(now, pool, index, Request::PUSH, timeline);
            }
            return;
        };
        self.sourced_at = now.instant;
        if let Some(index) = self
            .challenger
            .and_then(|challenger| pool.find_index(challenger))
        {
            self.end_lost_trial(now, pool, index, timeline);
        } else if now.instant - self.behind_at >= MIN_TRIAL_INTERVAL
            && let Some(index) = self.find_challenger(now.instant, pool, &pool.links[source])
            && pool.has_spare_retry(now.instant)
            && pool.try_retry(now.instant)
        {
            let is_recommended = pool.links[source].feed.is_leaving(now.instant);
            self.trial_count = (self.trial_count + u8::from(!is_recommended)).min(MAX_TRIAL_COUNT);
            self.challenger = Some(pool.links[index].connection);
            self.subscribe_link(now, pool, index, Request::PUSH, timeline);
        }
    }

    /// Returns whether there is no source, a trial is running or the source has asked for one.
    pub fn is_moving(&self, now: Instant, pool: &Pool) -> bool {
        self.challenger.is_some()
            || pool.find_source().is_none()
            || pool.count_links(|link| link.is_source() && link.feed.is_leaving(now)) > 0
    }

    /// Asks every relay that pushes for headers instead.
    pub fn demote_sources(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        self.successor = None;
        while let Some(index) = pool.find_source() {
            self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
        }
    }

    fn demote_others(&mut self, now: Now, pool: &mut Pool, winner: usize, timeline: &Timeline) {
        let is_succession = self.successor.is_some();
        self.challenger = None;
        for index in (0..pool.links.len()).rev() {
            let link = &pool.links[index];
            if index == winner || !link.is_source() {
                continue;
            }
            // Its long queue would all arrive twice. One that has paused may be waiting for its
            // upstream, and may be the only honest relay.
            if is_succession && is_sending(now.instant, &link.feed) && timeline.has_backlog(now) {
                pool.close_link(now.instant, index, REDIAL_DELAY);
            } else {
                self.subscribe_link(now, pool, index, Request::HEADERS, timeline);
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

    pub fn is_insisting(self) -> bool {
        self.is_insisting
    }

    pub fn is_push(self) -> bool {
        self.mode == SubscriptionMode::Push
    }

    pub fn with_insisting(self, is_insisting: bool) -> Self {
        Self {
            is_insisting,
            ..self
        }
    }
}

/// Returns whether `standby`, which has just sent a part, should replace `source`.
fn has_earned_push(now: Now, standby: &Feed, source: Option<&Feed>, timeline: &Timeline) -> bool {
    // What a replaced source had queued earns it nothing.
    let is_requested = standby.repaired_at == Some(now.instant);
    let Some(source) = source else {
        return is_requested;
    };
    if is_requested {
        // A source that is working through a backlog has not lost the race for a later part.
        let is_queued = timeline.has_backlog(now)
            && is_sending(now.instant, source)
            && source.highest_part < standby.repaired_position
            && timeline.get_first_missing() < Some(standby.repaired_position);
        return source.is_overdue
            || source.delivered_at.is_none() && source.push_start <= standby.repaired_position
            || !is_queued
                && source.failure_count >= standby.failure_count.saturating_add(MAX_FAILURE_COUNT);
    }
    // A source that only keeps pace far behind the edge wins every probe, which takes a round trip.
    let distance = timeline.get_edge_distance(now.instant) + timeline.pace.part_duration();
    source.failure_count > 0
        && standby.probed_at > standby.requested_at
        && now.instant - standby.probed_at < MAX_PROBING_DURATION
        && now.instant - source.requested_at >= CATCH_UP_DURATION
        && standby.failure_count == 0
        && timeline.has_backlog(now)
        && distance.as_millis() >= source.failure_edge_distance_ms.into()
}

fn is_sending(now: Instant, feed: &Feed) -> bool {
    feed.delivered_at
        .is_some_and(|delivered_at| now - delivered_at < MAX_QUEUED_PART_INTERVAL)
}

/// Returns the standby that is most likely to deliver soon.
fn find_best_standby(now: Instant, pool: &Pool) -> Option<usize> {
    pool.filter_links(|link| link.is_standby() && link.feed.is_carrier)
        .min_by_key(|(_, link)| (!link.feed.is_announcing(now), link.estimate_cost(now)))
        .map(|(index, _)| index)
}
