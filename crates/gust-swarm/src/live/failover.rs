//! Chooses the one upstream that pushes, and requests the parts that it fails to deliver.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;
use gust_wire::{ConnectionId, Instant, LiveMessage, Start, Subscription, SubscriptionMode};

use super::feed::Carrier;
use super::upstream::{Upstream, UpstreamKind};
use super::window::Request;

/// Time for the source to deliver a part after anyone has announced it.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for a source that has announced nothing, and so has nothing in flight.
const IDLE_SOURCE_TIMEOUT: Duration = Duration::from_millis(100);
/// A new source that keeps delivering has this long to send its backlog.
const BACKLOG_DURATION: Duration = Duration::from_millis(1500);
/// Time for a part to reach the push home and be announced, after the publisher's header.
const PUBLISHER_DELAY: Duration = Duration::from_millis(300);
/// Homes ask the publisher one after another, so that one copy usually serves them all.
const PUBLISHER_STAGGER: Duration = Duration::from_millis(50);
/// A congested publisher keeps a request queued, so repeating it sooner only adds traffic.
const PUBLISHER_TIMEOUT: Duration = Duration::from_millis(2500);
/// Time after which a home asks the publisher, however many other homes announce the part.
const HOME_EXCHANGE_TIMEOUT: Duration = Duration::from_millis(700);
/// A source that is on average this much later than a standby is replaced. It bounds what a relay
/// gains by delivering just inside the failover timeout.
const MAX_EXTRA_LATENESS: Duration = Duration::from_millis(40);
/// Time for a new source to show its lateness.
const MIN_SOURCE_DURATION: Duration = Duration::from_millis(1500);

/// The upstream that pushes.
#[derive(Debug, Default)]
pub(super) struct Source {
    pub connection: Option<ConnectionId>,
    promoted_at: Instant,
    delivered_at: Instant,
    /// The source pushes from here on. Earlier parts must be requested.
    start: Position,
}

impl Source {
    pub fn record_delivery(&mut self, now: Instant, sender: ConnectionId) {
        if self.connection == Some(sender) {
            self.delivered_at = now;
        }
    }

    /// Returns the time until which the source was busy with its backlog.
    fn busy_until(&self) -> Instant {
        self.delivered_at.min(self.promoted_at + BACKLOG_DURATION)
    }
}

impl Carrier<'_> {
    /// Subscribes on an established link. On a cold start the first link pushes, which saves a
    /// round trip on each tier.
    pub fn subscribe_upstream(&mut self, connection: ConnectionId) {
        let is_cold = self.lacks_source() && self.feed.window.head().is_none();
        if is_cold {
            self.promote_upstream(connection);
        } else {
            self.send_subscription(connection, SubscriptionMode::Headers, Start::Keyframe);
        }
        self.resend_challenges(connection);
    }

    /// Promotes the most promising upstream if none pushes.
    pub fn appoint_source(&mut self) {
        if !self.lacks_source() {
            return;
        }
        let head = self.feed.head_position().unwrap_or_default();
        let established = self.feed.upstreams.iter().filter_map(|upstream| {
            Some((
                upstream.compute_cost(head) + self.context.links.round_trip(upstream.connection)?,
                upstream.connection,
            ))
        });
        if let Some((_, connection)) = established.min() {
            self.promote_upstream(connection);
        }
    }

    /// A root waits for an announcement, since its peers may be about to take parts from it.
    fn lacks_source(&self) -> bool {
        self.feed.source.connection.is_none()
            && self.feed.fetching_since.is_some()
            && self.feed.publishers.is_empty()
            && !self.is_root()
    }

    /// Makes the timer repair the window if a part is missing. Most arrive first, so the data path
    /// only scans the window if no source will deliver them.
    pub fn schedule_repair(&mut self) {
        if self.feed.fetching_since.is_none() || self.feed.window.find_unsettled().is_empty() {
            self.feed.health.awaited_since = None;
            return;
        }
        let delay = if self.feed.source.connection.is_some() {
            IDLE_SOURCE_TIMEOUT
        } else {
            Duration::ZERO
        };
        self.feed.wake_by(self.now + delay);
    }

    /// Requests every overdue part, and schedules the timer for the others.
    pub fn repair_window(&mut self) {
        self.feed.health.awaited_since = None;
        let Some(fetching_since) = self.feed.fetching_since else {
            return;
        };
        for index in self.feed.window.find_unsettled() {
            let Some(missing) = self.feed.window.find_missing(index) else {
                continue;
            };
            let slot = self.feed.window.slot(index);
            if slot.part.is_none() && !self.feed.has_publisher() {
                self.feed.health.awaited_since.get_or_insert(
                    slot.seen_at
                        .max(fetching_since)
                        .max(self.feed.source.busy_until()),
                );
            }
            let Some(supplier) = self.choose_supplier(index, *missing.end()) else {
                continue;
            };
            let deadline = self.compute_deadline(index, *missing.start(), supplier);
            let deadline = self
                .get_exchange_deadline(index)
                .map_or(deadline, |limit| limit.min(deadline));
            if deadline <= self.now {
                self.request_parts(index, missing, supplier);
            } else {
                self.feed.wake_by(deadline);
            }
        }
    }

    pub fn handle_unavailable(
        &mut self,
        sender: ConnectionId,
        position: Position,
        oldest: Option<Position>,
    ) {
        let Some(upstream) = self.feed.find_upstream(sender) else {
            return;
        };
        match oldest {
            Some(oldest) if oldest > position => upstream.oldest = oldest,
            Some(_) => {}
            None => upstream.head = None,
        }
    }

    /// Replaces a source that is steadily later than a standby.
    pub fn replace_slow_source(&mut self) {
        let Some(connection) = self.feed.source.connection else {
            return;
        };
        let Some(&mut Upstream {
            head: Some(head),
            lateness,
            ..
        }) = self.feed.find_upstream(connection)
        else {
            return;
        };
        let standbys = self.feed.upstreams.iter().filter(|upstream| {
            upstream.can_supply(head) && self.now - upstream.requested_at >= MIN_SOURCE_DURATION
        });
        if self.now - self.feed.source.promoted_at >= MIN_SOURCE_DURATION
            && let Some(best) = standbys.min_by_key(|upstream| upstream.expected_delay())
            && best.expected_delay() + MAX_EXTRA_LATENESS < lateness
        {
            let best = best.connection;
            // Its headers may be prompt although its parts are not.
            self.penalize_upstream(connection, lateness);
            self.promote_upstream(best);
        }
    }

    /// Makes the source send headers only.
    pub fn demote_source(&mut self) {
        if let Some(connection) = self.feed.source.connection.take() {
            self.send_subscription(connection, SubscriptionMode::Headers, Start::Keyframe);
        }
    }

    /// Prefers a relay that has not failed on this part, then the publisher.
    fn choose_supplier(&self, index: usize, position: Position) -> Option<ConnectionId> {
        let failed = self.get_responsible(index, position);
        let best = self
            .feed
            .upstreams
            .iter()
            .filter(|upstream| upstream.can_supply(position))
            .min_by_key(|upstream| {
                (
                    Some(upstream.connection) == failed,
                    !upstream.is_delivering(self.now),
                    Some(upstream.connection) != self.feed.source.connection,
                    upstream.expected_delay(),
                )
            })
            .map(|upstream| upstream.connection);
        let is_exhausted = self.now >= self.compute_exchange_end(index);
        if best.is_some() && best != failed && !is_exhausted {
            return best;
        }
        let publishers = self
            .feed
            .publishers
            .iter()
            .filter(|publisher| publisher.can_supply(position));
        publishers
            .map(|publisher| publisher.connection)
            .chain(best)
            .min_by_key(|&connection| Some(connection) == failed)
    }

    /// A home that is receiving a backlog from another does not ask the publisher for it too.
    fn compute_exchange_end(&self, index: usize) -> Instant {
        let end = self.feed.window.slot(index).seen_at + self.scale_timeout(HOME_EXCHANGE_TIMEOUT);
        end.max(self.feed.source.busy_until() + FAILOVER_TIMEOUT)
    }

    /// Returns when a home stops waiting for other homes, unless it has asked the publisher already.
    fn get_exchange_deadline(&self, index: usize) -> Option<Instant> {
        let slot = self.feed.window.slot(index);
        let deadline = self.compute_exchange_end(index);
        let has_publisher = self
            .feed
            .publishers
            .iter()
            .any(|publisher| publisher.can_supply(slot.position));
        (has_publisher
            && slot.request.is_none_or(|request| {
                request.sent_at < deadline
                    && self
                        .feed
                        .publishers
                        .iter()
                        .all(|publisher| publisher.connection != request.supplier)
            }))
        .then_some(deadline)
    }

    /// Returns the connection on which the part at `position` is expected.
    fn get_responsible(&self, index: usize, position: Position) -> Option<ConnectionId> {
        let source = self
            .feed
            .source
            .connection
            .filter(|_| position >= self.feed.source.start);
        self.feed
            .window
            .slot(index)
            .request
            .map(|request| request.supplier)
            .or(source)
    }

    /// Returns when `supplier` is asked for the slot at `index`, whose range starts at `first`.
    fn compute_deadline(
        &mut self,
        index: usize,
        first: Position,
        supplier: ConnectionId,
    ) -> Instant {
        let slot = self.feed.window.slot(index);
        let (timeout, idle_timeout) = (
            self.scale_timeout(FAILOVER_TIMEOUT),
            self.scale_timeout(IDLE_SOURCE_TIMEOUT),
        );
        let (seen_at, busy_until) = (slot.seen_at, self.feed.source.busy_until());
        if let Some(request) = slot.request {
            // A publisher holds requests while it moves its push, so a relay's offer voids them.
            if self.feed.find_publisher(request.supplier).is_some()
                && timeout == FAILOVER_TIMEOUT
                && self.feed.find_upstream(supplier).is_some_and(|upstream| {
                    upstream.announced_at > request.sent_at && upstream.penalty <= FAILOVER_TIMEOUT
                })
            {
                return seen_at;
            }
            // An upstream with a clean record need not wait for one that has already failed.
            let [has_failed, has_pending_failed] = [supplier, request.supplier].map(|connection| {
                self.feed
                    .find_upstream(connection)
                    .map(|upstream| !upstream.penalty.is_zero())
            });
            let is_overtaken = has_failed == Some(false) && has_pending_failed == Some(true);
            let deadline = if is_overtaken {
                request.sent_at + idle_timeout
            } else {
                request.deadline
            };
            let supplied_at = self
                .feed
                .find_upstream(request.supplier)
                .map(|upstream| upstream.delivered_at)
                .unwrap_or_default();
            return deadline.max(supplied_at.min(request.sent_at + BACKLOG_DURATION / 2) + timeout);
        }
        let source = self
            .get_responsible(index, first)
            .and_then(|source| self.feed.find_upstream(source));
        let deadline = source.map_or(seen_at, |source| {
            let round_trip = self
                .context
                .links
                .round_trip(source.connection)
                .unwrap_or_default();
            if source.head.is_none() {
                seen_at.max(source.requested_at + round_trip) + idle_timeout
            } else {
                // One round trip for the request and two for TCP slow start.
                seen_at
                    .max(source.requested_at + round_trip * 3)
                    .max(busy_until)
                    + timeout
            }
        });
        if self
            .feed
            .find_publisher(supplier)
            .is_some_and(|publisher| !publisher.is_pushing)
        {
            let rank = self.placement.own_rank().min(gust_log::HOME_COUNT) as u32;
            return deadline.max(seen_at + self.scale_timeout(PUBLISHER_DELAY))
                + PUBLISHER_STAGGER * rank;
        }
        deadline
    }

    fn request_parts(
        &mut self,
        index: usize,
        missing: RangeInclusive<Position>,
        supplier: ConnectionId,
    ) {
        let (first, last) = missing.into_inner();
        let failed = self.get_responsible(index, first);
        let source = self.feed.source.connection;
        if let Some(failed) = failed {
            self.penalize_upstream(failed, FAILOVER_TIMEOUT);
        }
        if let Some(publisher) = self.feed.find_publisher(supplier) {
            publisher.record_request(self.now);
            // A failed source may now take the part from this relay, and would send it back.
            if self.now
                - self
                    .feed
                    .source
                    .promoted_at
                    .max(self.feed.source.delivered_at)
                >= FAILOVER_TIMEOUT
            {
                self.demote_source();
            }
        }

        let [source_delay, supplier_delay] = [source, Some(supplier)]
            .map(|connection| Some(self.feed.find_upstream(connection?)?.expected_delay()));
        let is_promoted = supplier_delay.is_some()
            && (source.is_none() || source == failed && supplier_delay < source_delay)
            && !self
                .feed
                .publishers
                .iter()
                .any(|publisher| publisher.is_pushing && publisher.can_supply(last));
        if !is_promoted
            || self
                .feed
                .window
                .resume_position()
                .is_some_and(|position| first < position)
        {
            self.context.outbox.send_control(
                supplier,
                LiveMessage::GetParts {
                    channel: self.channel,
                    first,
                    last,
                },
            );
        }
        if is_promoted {
            self.promote_upstream_from(
                supplier,
                self.feed.window.resume_position().max(Some(first)),
            );
        }
        let round_trip = self.context.links.round_trip(supplier);
        let attempt_count = self
            .feed
            .window
            .slot(index)
            .request
            .map_or(1, |request| request.attempt_count + 1);
        // The timeout grows only once every upstream has had its turn.
        let round = u32::from(attempt_count).div_ceil(self.feed.upstreams.len().max(1) as u32);
        let timeout = round_trip.map_or(PUBLISHER_TIMEOUT, |round_trip| {
            round_trip * 3 + FAILOVER_TIMEOUT
        });
        let deadline = self.now + self.scale_timeout(timeout) * round.pow(2);
        self.feed.window.set_request(
            index,
            Request {
                supplier,
                sent_at: self.now,
                deadline,
                attempt_count,
            },
        );
        self.feed.wake_by(deadline);
    }

    fn promote_upstream(&mut self, connection: ConnectionId) {
        self.promote_upstream_from(connection, self.feed.window.resume_position());
    }

    fn promote_upstream_from(&mut self, connection: ConnectionId, start: Option<Position>) {
        self.context.stats.failovers_total += u64::from(self.feed.source.connection.is_some());
        self.demote_source();
        self.feed.source = Source {
            connection: Some(connection),
            promoted_at: self.now,
            delivered_at: Instant::default(),
            start: start.unwrap_or_default(),
        };
        self.send_subscription(
            connection,
            SubscriptionMode::Push,
            start.map_or(Start::Keyframe, Start::Position),
        );
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        self.feed.backoff.scale_timeout(self.now, timeout)
    }

    fn penalize_upstream(&mut self, connection: ConnectionId, penalty: Duration) {
        if let Some(upstream) = self.feed.find_upstream(connection) {
            upstream.add_penalty(penalty);
        }
    }

    fn send_subscription(
        &mut self,
        connection: ConnectionId,
        mode: SubscriptionMode,
        start: Start,
    ) {
        let Some(upstream) = self.feed.find_upstream(connection) else {
            return;
        };
        upstream.requested_at = self.now;
        let is_insisting = upstream.kind != UpstreamKind::Passive;
        let subscription = Subscription {
            channel: self.channel,
            mode,
            start,
            is_insisting,
            is_browser: false,
        };
        self.context
            .outbox
            .send_control(connection, LiveMessage::Subscribe(subscription));
    }
}
