//! Connects the [`Scheduler`] to the viewer's links: tells it what is announced, missing and
//! delivered, and sends its subscriptions, requests and cancellations.

use std::time::Duration;

use gust_log::{ChannelId, Position, RenditionSet, VerifiedHeader};
use gust_wire::schedule::{Action, Arrival, Coalescing, Demand, Peer, Scheduler, Want};
use gust_wire::{
    ConnectionId, Instant, LiveMessage, Now, PartRange, Start, Subscription, SubscriptionMode,
};

use super::adaptation::Backlog;
use super::link::{Link, SILENCE_TIMEOUT};
use super::pool::Pool;
use super::replay::ReplayFilter;
use super::timeline::{Timeline, find_push_start, get_edge_distance, is_up_to_edge};

/// A relay that the source recommended wins its trial even if it is this much later.
const MAX_REGROUP_LOSS: Duration = Duration::from_millis(250);
/// Time for a relay that resumes to get from its old queue to the live edge.
const USELESS_DURATION: Duration = Duration::from_millis(800);
/// With a longer backlog, a full link has no time for the parts in flight from a cancelled push. Half of it
/// applies to a link that is known to be slow.
const MAX_DRAINING_BACKLOG: Duration = Duration::from_secs(2);
/// A standby that is steadily this much earlier than the source gets a trial.
const MIN_TRIAL_GAIN: Duration = Duration::from_millis(110);
/// Time between such trials. It doubles with each, up to 32 times.
const FIRST_TRIAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Delivery {
    channel: ChannelId,
    scheduler: Scheduler,
    /// When parts began to arrive that were too late to play.
    useless_since: Option<Instant>,
    /// When a part last arrived.
    received_at: Option<Instant>,
    /// A connection whose cancelled parts delay the missing ones. It is replaced, with the others that owe some.
    duplicate_sender: Option<ConnectionId>,
    /// When an acceptance last took so long that it had probably queued on the viewer's link.
    queued_at: Instant,
    /// When an earlier standby may next get a trial, and how many have.
    next_trial_at: Instant,
    trial_count: u8,
    /// The renditions to request, unless the stream has only one.
    selection: Option<RenditionSet>,
    /// The parts before their next keyframe would not play.
    is_awaiting_keyframe: bool,
}

impl Delivery {
    pub fn new(channel: ChannelId, timeline: &Timeline) -> Self {
        Self {
            selection: timeline.renditions.get_selection(),
            is_awaiting_keyframe: false,
            channel,
            scheduler: Scheduler::default(),
            useless_since: None,
            received_at: None,
            duplicate_sender: None,
            queued_at: Instant::default(),
            next_trial_at: Instant::default(),
            trial_count: 0,
        }
    }

    pub fn channel(&self) -> ChannelId {
        self.channel
    }

    pub fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    /// Returns what is known of `link`, if it has been asked for media.
    pub fn find_peer(&self, link: &Link) -> Option<&Peer> {
        self.scheduler.find_peer(link.connection)
    }

    /// Changes the subscription of the link at `index`. A push competes with any other.
    pub fn subscribe_link(
        &mut self,
        now: Now,
        pool: &mut Pool,
        index: usize,
        mode: SubscriptionMode,
        is_insisting: bool,
        timeline: &Timeline,
    ) {
        let link = &pool.links[index];
        let connection = link.connection;
        self.scheduler
            .add_peer(now.instant, connection, link.estimate());
        if mode == SubscriptionMode::Push {
            self.scheduler
                .start_push(now.instant, connection, find_push_start(timeline, now));
        } else {
            self.send_subscription(now.instant, pool, index, mode, None, is_insisting);
        }
        self.send_actions(now.instant, pool, is_insisting);
        self.remove_lost_peers(pool);
    }

    /// Tells the relays that send parts of a change of renditions, and requests again what it made unplayable.
    pub fn update_selection(&mut self, now: Now, pool: &mut Pool, timeline: &mut Timeline) {
        let selection = timeline.renditions.get_selection();
        self.is_awaiting_keyframe = timeline.is_awaiting_keyframe();
        if std::mem::replace(&mut self.selection, selection) != selection {
            for index in 0..pool.links.len() {
                if self.scheduler.is_assigned(pool.links[index].connection) {
                    self.send_selection(pool, index);
                }
            }
        }
        if timeline.apply_rendition_change() {
            self.scheduler
                .restart_push(now.instant, find_push_start(timeline, now));
            self.send_actions(now.instant, pool, false);
        }
    }

    /// Moves the push to the relay on `connection` if it delivers about as early as the source.
    pub fn start_trial(
        &mut self,
        now: Now,
        pool: &mut Pool,
        connection: ConnectionId,
        timeline: &Timeline,
    ) {
        let start = find_edge_position(now, timeline);
        self.scheduler
            .start_trial(now.instant, connection, start, MAX_REGROUP_LOSS);
        self.send_actions(now.instant, pool, false);
    }

    /// Lets a standby that is steadily earlier than the source race it.
    pub fn try_earlier_standby(&mut self, now: Now, pool: &mut Pool, timeline: &Timeline) {
        if now.instant >= self.next_trial_at
            && is_part_expected(timeline)
            && !timeline.has_backlog(now)
            && let Some(connection) = self
                .scheduler
                .find_earlier_standby(now.instant, MIN_TRIAL_GAIN)
            && (pool.find_index(connection))
                .is_some_and(|index| pool.links[index].is_idle() && pool.links[index].is_carrying())
            && pool.has_spare_retry(now.instant)
            && pool.try_retry(now.instant)
        {
            self.next_trial_at =
                now.instant + FIRST_TRIAL_INTERVAL * (1 << self.trial_count.min(5));
            self.trial_count = self.trial_count.saturating_add(1);
            let start = find_edge_position(now, timeline);
            (self.scheduler).start_trial(now.instant, connection, start, Duration::ZERO);
            self.send_actions(now.instant, pool, false);
        }
    }

    /// Records a `Subscribed` from `link`, which `has_head` if it holds payloads.
    pub fn record_acceptance(
        &mut self,
        now: Instant,
        link: &mut Link,
        mode: SubscriptionMode,
        has_head: bool,
    ) {
        let round_trip = now - link.subscription.requested_at();
        let is_sample = link.subscription.record_acceptance(mode);
        if let Some(peer) = self.scheduler.find_peer_mut(link.connection) {
            peer.record_acceptance(has_head);
            if is_sample {
                if round_trip > link.round_trip() * 9 / 8 {
                    self.queued_at = now;
                }
                link.record_round_trip(round_trip);
                peer.record_round_trip(round_trip);
            }
        }
    }

    /// Tells the relays that push whether coalescing is requested.
    pub fn update_coalescing(&self, pool: &mut Pool) {
        let (channel, is_enabled) = (self.channel, pool.config.requests_coalescing);
        for link in pool.links.iter().filter(|link| link.is_source()) {
            (pool.outbox).send_control(
                link.connection,
                LiveMessage::Coalesce {
                    channel,
                    is_enabled,
                },
            );
        }
    }

    /// Records a `Coalesce` from `link`.
    pub fn record_coalescing(&mut self, link: &Link, is_enabled: bool, is_requested: bool) {
        if let Some(peer) = self.scheduler.find_peer_mut(link.connection) {
            peer.set_coalescing(match (is_enabled, is_requested) {
                (false, _) => Coalescing::Off,
                (true, true) => Coalescing::Requested,
                (true, false) => Coalescing::Imposed,
            });
        }
    }

    /// Records a `Waiting` from `link`.
    pub fn record_waiting(&mut self, now: Instant, link: &Link) {
        if let Some(peer) = self.scheduler.find_peer_mut(link.connection) {
            peer.record_waiting(now);
        }
    }

    /// Returns when a push next counts as silent.
    pub fn find_silence_deadline(&self, timeline: &Timeline) -> Option<Instant> {
        (self
            .scheduler
            .find_silence_deadline(timeline.pace.part_duration()))
        .filter(|_| is_part_expected(timeline))
    }

    /// Describes how far the pushes are behind `wants`.
    pub fn measure_backlog(&self, now: Instant, wants: &[Want], pool: &Pool) -> Backlog {
        let sources = pool.links.iter().filter(|link| link.is_source());
        Backlog {
            age: (wants.first()).map_or(Duration::ZERO, |want| now - want.announced_at),
            overdue_count: self.scheduler.count_overdue_pushes(),
            is_queued: now - self.queued_at < SILENCE_TIMEOUT * 2
                || (sources.clone()).any(|link| link.is_silent_for(now, link.round_trip() * 2)),
            round_trip: sources.map(Link::min_round_trip).max().unwrap_or_default(),
        }
    }

    /// Replaces the connections that owe parts. A cancellation does not reach the bytes in a relay's
    /// socket buffer, and on a slow link those take seconds.
    pub fn reconnect_suppliers(&mut self, now: Now, pool: &mut Pool) {
        for index in (0..pool.links.len()).rev() {
            let link = &pool.links[index];
            // The reply that ends a push waits behind its parts.
            let owes_parts = self.scheduler.is_assigned(link.connection)
                || link.is_carrying() && link.subscription.is_pending();
            if owes_parts && pool.has_spare_retry(now.instant) {
                pool.reconnect_link(now, index);
            }
        }
        self.remove_lost_peers(pool);
    }

    /// Records a header from `link` that is in the window.
    pub fn record_header(
        &mut self,
        now: Instant,
        link: &Link,
        position: Position,
        timeline: &Timeline,
    ) {
        if let Some(peer) = self.scheduler.find_peer_mut(link.connection)
            && is_up_to_edge(timeline, now, position)
        {
            peer.record_header(
                now,
                position,
                timeline.window.get_announcement_time(now, position),
            );
        }
    }

    /// Records the part of `header` from the link at `index`. It `is_new` unless it was held or passed.
    pub fn record_part(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        header: &VerifiedHeader,
        is_new: bool,
        timeline: &Timeline,
    ) {
        self.received_at = Some(now);
        if !is_up_to_edge(timeline, now, header.position) {
            return;
        }
        let arrival = Arrival {
            position: header.position,
            next_position: header.next_position(),
            announced_at: timeline.window.get_announcement_time(now, header.position),
            length: timeline.measure_part(header),
            duration: timeline.pace.get_media_duration(header.length),
            is_new,
        };
        let connection = pool.links[index].connection;
        self.scheduler.record_part(now, connection, &arrival);
        self.send_actions(now, pool, false);
        if !is_new
            && !self.scheduler.is_assigned(connection)
            && self.is_backlog_urgent(now, &arrival, timeline)
        {
            self.duplicate_sender = Some(connection);
        }
    }

    fn is_backlog_urgent(&self, now: Instant, arrival: &Arrival, timeline: &Timeline) -> bool {
        let backlog = get_edge_distance(timeline, now);
        self.scheduler.is_downlink_slow() && backlog >= MAX_DRAINING_BACKLOG / 2
            || self.scheduler.is_downlink_saturated(now, arrival.duration)
                && backlog >= MAX_DRAINING_BACKLOG
    }

    /// Replaces the connection of `sender`, and those that have yet to confirm the end of their push.
    fn reconnect_cancelled_links(&self, now: Now, pool: &mut Pool, sender: ConnectionId) {
        for index in (0..pool.links.len()).rev() {
            let link = &pool.links[index];
            let is_draining = link.is_carrying()
                && link.subscription.is_pending()
                && !self.scheduler.is_assigned(link.connection);
            if link.connection == sender || is_draining && pool.has_spare_retry(now.instant) {
                pool.reconnect_link(now, index);
            }
        }
    }

    /// Counts a replayed part against `link`.
    pub fn record_replay(&mut self, now: Instant, link: &Link) {
        if let Some(peer) = self.scheduler.find_peer_mut(link.connection) {
            peer.record_miss(now);
        }
    }

    /// Forgets the positions that a revoked key signed.
    pub fn remove_revoked(&mut self, pool: &mut Pool, timeline: &Timeline) {
        let head = timeline.window.head().map(|head| head.position);
        self.scheduler.reset_positions(head.unwrap_or_default());
        for link in &mut pool.links {
            link.replays = ReplayFilter::default();
        }
    }

    /// Assigns `wants` and keeps a source, and returns the next deadline. The archive supplies the parts
    /// before `saved_until`. No relay is overdue before `excused_until`.
    pub fn assign_parts(
        &mut self,
        now: Now,
        wants: &[Want],
        saved_until: Option<Position>,
        excused_until: Instant,
        pool: &mut Pool,
        timeline: &Timeline,
    ) -> Option<Instant> {
        if let Some(sender) = self.duplicate_sender.take() {
            self.reconnect_cancelled_links(now, pool, sender);
        }
        self.remove_lost_peers(pool);
        self.useless_since = None;
        if let Some(position) = timeline.find_skip_position().max(saved_until) {
            self.scheduler.cancel_before(now.instant, position);
        }
        let demand = Demand {
            wants,
            frontier: find_push_start(timeline, now).max(saved_until),
            edge: find_edge_position(now, timeline),
            part_interval: timeline.pace.part_duration(),
            max_standby_count: is_part_expected(timeline).into(),
            excused_until: excused_until.max(pool.late_until()),
        };
        let (links, budget) = pool.split_budget();
        // A hedge would repeat a higher rendition that may be overloading the link. An overdue push ends that step up.
        let may_hedge = !timeline.renditions.is_overlapping() || self.scheduler.source().is_none();
        let is_idle = |connection| {
            may_hedge
                && (links.iter()).any(|link| {
                    link.connection == connection && link.is_idle() && link.is_carrying()
                })
        };
        let deadline = self
            .scheduler
            .assign_parts(now.instant, &demand, is_idle, budget);
        self.send_actions(now.instant, pool, false);
        deadline
    }

    /// Asks every relay for headers only: at once if the cause `is_lasting`, and otherwise only while
    /// useless parts keep arriving. A push that is silent in an outage costs nothing, and resumes in place.
    pub fn stop_parts(&mut self, now: Instant, is_lasting: bool, pool: &mut Pool) {
        self.remove_lost_peers(pool);
        let received_at = self.received_at.unwrap_or_default();
        if now - received_at >= USELESS_DURATION {
            self.useless_since = None;
        } else {
            self.useless_since.get_or_insert(now);
        }
        if is_lasting
            || self
                .useless_since
                .is_some_and(|since| received_at - since >= USELESS_DURATION)
        {
            self.scheduler.cancel_all(now);
        }
        self.send_actions(now, pool, false);
    }

    /// Forgets the relays whose link has closed or no longer delivers media.
    pub fn remove_lost_peers(&mut self, pool: &Pool) {
        self.scheduler.retain_peers(|connection| {
            pool.find_index(connection)
                .is_some_and(|index| pool.links[index].is_media())
        });
    }

    fn send_actions(&mut self, now: Instant, pool: &mut Pool, is_insisting: bool) {
        let channel = self.channel;
        while let Some((connection, action)) = self.scheduler.poll_action() {
            let Some(index) = pool.find_index(connection) else {
                continue;
            };
            match action {
                Action::Push(start) => {
                    pool.links[index].replays = ReplayFilter::default();
                    self.send_subscription(
                        now,
                        pool,
                        index,
                        SubscriptionMode::Push,
                        start,
                        is_insisting,
                    );
                }
                Action::StopPush => {
                    self.send_subscription(now, pool, index, SubscriptionMode::Headers, None, false)
                }
                Action::Request(positions) => {
                    self.send_selection(pool, index);
                    let (first, last) = positions.into_inner();
                    pool.outbox.send_control(
                        connection,
                        LiveMessage::GetParts {
                            channel,
                            first,
                            last,
                        },
                    );
                }
                Action::Cancel(positions) => {
                    let (first, last) = positions.into_inner();
                    pool.outbox.send_control(
                        connection,
                        LiveMessage::Cancel(PartRange {
                            channel,
                            first,
                            last,
                        }),
                    );
                }
            }
        }
    }

    fn send_selection(&self, pool: &mut Pool, index: usize) {
        let (link, channel) = (&mut pool.links[index], self.channel);
        if let Some(renditions) = self.selection
            && link.subscription.update_selection(renditions)
        {
            pool.outbox.send_control(
                link.connection,
                LiveMessage::SelectRenditions {
                    channel,
                    renditions,
                },
            );
        }
    }

    fn send_subscription(
        &self,
        now: Instant,
        pool: &mut Pool,
        index: usize,
        mode: SubscriptionMode,
        start: Option<Position>,
        is_insisting: bool,
    ) {
        if mode == SubscriptionMode::Push {
            self.send_selection(pool, index);
        }
        let link = &mut pool.links[index];
        // A carrier keeps its subscription through a change of mode.
        let is_insisting =
            is_insisting || link.is_carrying() || link.is_referred() || pool.config.is_pinned;
        let subscription = Subscription {
            channel: self.channel,
            mode,
            start: match start {
                None => Start::Keyframe,
                Some(position) if self.is_awaiting_keyframe => Start::KeyframeFrom(position),
                Some(position) => Start::Position(position),
            },
            is_insisting,
            transport: pool.config.transport,
            join_round_trip_ms: (mode == SubscriptionMode::Push && self.received_at.is_none())
                .then(|| link.min_round_trip().as_millis() as u16),
        };
        link.subscription.record_request(now, mode, is_insisting);
        link.record_request(now);
        pool.outbox
            .send_control(link.connection, LiveMessage::Subscribe(subscription));
        if mode == SubscriptionMode::Push && pool.config.requests_coalescing {
            let (channel, is_enabled) = (self.channel, true);
            (pool.outbox).send_control(
                link.connection,
                LiveMessage::Coalesce {
                    channel,
                    is_enabled,
                },
            );
        }
    }
}

/// Returns whether live play has begun, and the next part is due at the usual pace. During a change of rendition,
/// one part can fill the link for much longer.
fn is_part_expected(timeline: &Timeline) -> bool {
    timeline.has_released()
        && timeline.renditions.next_index().is_none()
        && !timeline.is_rewinding()
        && (timeline.window.head()).is_some_and(|head| !head.header.flags.is_end)
}

/// Returns the position after the live edge, once play has begun.
fn find_edge_position(now: Now, timeline: &Timeline) -> Option<Position> {
    let edge = timeline
        .next_position()
        .and(timeline.find_edge(now.instant))?;
    Some(edge.header.next_position())
}
