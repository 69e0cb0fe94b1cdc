//! Requests the parts that the source fails to deliver.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{HOME_COUNT, Position};
use gust_wire::{ConnectionId, Instant, LiveMessage};

use super::congestion::RepairCause;
use super::feed::Carrier;
use super::window::{Request, Slot};

/// Time for the source to deliver a part after anyone has announced it.
pub(super) const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for a source that has announced nothing, and so has nothing in flight.
const IDLE_SOURCE_TIMEOUT: Duration = Duration::from_millis(100);
/// Round trips until a first part arrives: one for the request and two for TCP slow start.
const COLD_ROUND_TRIP_COUNT: u32 = 3;
/// A supplier that keeps delivering has this long to reach a requested part.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(750);
/// Time for a part to reach the push home and be announced, after the publisher's header.
const PUBLISHER_DELAY: Duration = Duration::from_millis(300);
/// Homes ask the publisher one after another, so that one copy usually serves them all.
const PUBLISHER_STAGGER: Duration = Duration::from_millis(50);
/// Time after which a home asks the publisher, however many other homes announce the part.
const HOME_EXCHANGE_TIMEOUT: Duration = Duration::from_millis(700);
/// Time for the publisher to answer before a relay that has failed before is asked instead.
const PUBLISHER_TIMEOUT: Duration = Duration::from_secs(1);
/// A supplier keeps a request for this long, and links are reliable, so it is not repeated sooner.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_millis(2500);
/// After this many unanswered requests, a part is more likely lost than queued.
const MAX_TIMEOUT_COUNT: usize = 3;

impl Carrier<'_> {
    /// Makes the timer repair the window if a part is missing. Most parts arrive before it fires.
    pub fn schedule_repair(&mut self) {
        if self.feed.fetching_since.is_none() || self.feed.window.find_unsettled().is_empty() {
            self.feed.health.awaited_since = None;
            return;
        }
        self.feed.wake_by(
            self.now
                + self
                    .feed
                    .source
                    .connection
                    .map_or(Duration::ZERO, |_| IDLE_SOURCE_TIMEOUT),
        );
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
            let plan = self.plan_request(slot, &missing);
            let is_timeout = self.get_responsible(slot, *missing.start()).is_some();
            let extend = |deadline| {
                if is_timeout {
                    self.context.budgets.extend_deadline(deadline)
                } else {
                    deadline
                }
            };
            match plan.map(|(deadline, supplier)| (extend(deadline), supplier)) {
                Some((deadline, supplier)) if deadline <= self.now => {
                    self.request_parts(index, missing, supplier)
                }
                Some((deadline, _)) => self.feed.wake_by(deadline),
                None => {}
            }
        }
    }

    pub fn handle_unavailable(
        &mut self,
        sender: ConnectionId,
        position: Position,
        oldest: Option<Position>,
    ) {
        if let Some(upstream) = self.feed.find_upstream(sender)
            && let Some(oldest) = oldest.filter(|&oldest| oldest > position)
        {
            upstream.oldest = oldest;
        }
    }

    /// Charges the relay's budget. If that is spent, gives up the backlog and returns `false`.
    pub fn acquire_repair_budget(&mut self, part_count: usize, cause: RepairCause) -> bool {
        let is_available = self
            .context
            .repair_budget
            .try_acquire(self.now, part_count, cause);
        if !is_available {
            self.feed.window.skip_held_headers();
        }
        is_available
    }

    /// Returns when to ask whom for the `missing` range of `slot`.
    fn plan_request(
        &self,
        slot: &Slot,
        missing: &RangeInclusive<Position>,
    ) -> Option<(Instant, ConnectionId)> {
        let responsible = self.get_responsible(slot, *missing.start());
        let is_unasked = |connection| {
            slot.request
                .as_ref()
                .is_none_or(|request| !request.has_asked(self.now, connection))
        };
        let upstreams = self.feed.upstreams.iter().filter(|upstream| {
            upstream.can_supply(*missing.end()) && is_unasked(upstream.connection)
        });
        let upstream = upstreams
            .min_by_key(|upstream| {
                (
                    Some(upstream.connection) == responsible,
                    !upstream.is_delivering(self.now),
                    Some(upstream.connection) != self.feed.source.connection,
                    upstream.expected_delay(),
                )
            })
            .map(|upstream| upstream.connection);
        let compute_deadline = |supplier| match &slot.request {
            Some(request) => self.compute_request_deadline(request, supplier),
            None => self.compute_push_deadline(slot.seen_at, responsible),
        };
        let relay_plan = upstream.map(|upstream| (compute_deadline(upstream), upstream));
        let Some(publisher) = self.feed.publishers.iter().find(|publisher| {
            publisher.can_supply(*missing.end()) && is_unasked(publisher.connection)
        }) else {
            return relay_plan;
        };

        // A home that is receiving a backlog from another does not ask the publisher for it too.
        let exchange_end = (slot.seen_at + self.scale_timeout(HOME_EXCHANGE_TIMEOUT))
            .max(self.feed.source.busy_until() + FAILOVER_TIMEOUT);
        if upstream.is_some() && upstream != responsible && self.now < exchange_end {
            return relay_plan.map(|(deadline, upstream)| (deadline.min(exchange_end), upstream));
        }
        let rank = self.placement.own_rank().min(HOME_COUNT) as u32;
        let delay = if publisher.is_pushing {
            Duration::ZERO
        } else {
            self.scale_timeout(PUBLISHER_DELAY) + PUBLISHER_STAGGER * rank
        };
        Some((
            compute_deadline(publisher.connection)
                .max(slot.seen_at + delay)
                .min(exchange_end),
            publisher.connection,
        ))
    }

    /// Returns the connection on which the part at `position` is expected.
    fn get_responsible(&self, slot: &Slot, position: Position) -> Option<ConnectionId> {
        slot.request
            .as_ref()
            .map(|request| request.supplier)
            .or(self.feed.source.get_pusher(position))
    }

    /// Returns when `source` has failed to push a part that was announced at `seen_at`.
    fn compute_push_deadline(&self, seen_at: Instant, source: Option<ConnectionId>) -> Instant {
        let Some(source) = source.and_then(|source| self.feed.get_upstream(source)) else {
            return seen_at;
        };
        let round_trip = self
            .context
            .links
            .round_trip(source.connection)
            .unwrap_or_default();
        if source.head.is_none() {
            return seen_at.max(source.requested_at + round_trip)
                + self.scale_timeout(IDLE_SOURCE_TIMEOUT);
        }
        let ready_at = (source.requested_at + round_trip * COLD_ROUND_TRIP_COUNT)
            .max(self.feed.source.busy_until());
        seen_at.max(ready_at) + self.scale_timeout(FAILOVER_TIMEOUT)
    }

    /// Returns when `request` is given up in favour of `next_supplier`.
    fn compute_request_deadline(&self, request: &Request, next_supplier: ConnectionId) -> Instant {
        let next = self.feed.get_upstream(next_supplier);
        let Some(pending) = self.feed.get_upstream(request.supplier) else {
            // A publisher holds requests while it moves its push, so a relay's offer voids them.
            let is_offered = next.is_some_and(|next| {
                next.announced_at > request.sent_at && next.penalty <= FAILOVER_TIMEOUT
            });
            let is_connected = self
                .feed
                .publishers
                .iter()
                .any(|publisher| publisher.connection == request.supplier);
            return request.sent_at
                + if is_connected && !is_offered {
                    PUBLISHER_TIMEOUT
                } else {
                    Duration::ZERO
                };
        };
        // An upstream with a clean record does not wait for the slow start of one that has failed.
        let is_overtaken =
            !pending.penalty.is_zero() && next.is_some_and(|next| next.penalty.is_zero());
        let round_trip = self
            .context
            .links
            .round_trip(request.supplier)
            .filter(|_| !is_overtaken)
            .unwrap_or_default();
        let ready_at = (request.sent_at + round_trip * COLD_ROUND_TRIP_COUNT)
            .max(pending.delivered_at.min(request.sent_at + MAX_QUEUE_WAIT));
        ready_at + self.scale_timeout(FAILOVER_TIMEOUT)
    }

    fn request_parts(
        &mut self,
        index: usize,
        missing: RangeInclusive<Position>,
        supplier: ConnectionId,
    ) {
        let (first, last) = missing.into_inner();
        let failed = self.get_responsible(self.feed.window.slot(index), first);
        if let Some(failed) = failed {
            self.penalize_upstream(failed, FAILOVER_TIMEOUT);
        }
        let is_promoted = self.should_promote(supplier, failed, last);
        let pushed_count = if is_promoted {
            self.feed.window.count_slots_from(first)
        } else {
            0
        };
        let is_timeout =
            failed.is_some() && self.feed.window.slot(index).count_requests() < MAX_TIMEOUT_COUNT;
        let cause = if is_timeout {
            RepairCause::Timeout
        } else {
            RepairCause::Backlog
        };
        if self.acquire_repair_budget(estimate_part_count(first, last).max(pushed_count), cause) {
            if !is_promoted || Some(first) < self.feed.window.resume_position() {
                self.context.outbox.send_control(
                    supplier,
                    LiveMessage::GetParts {
                        channel: self.channel,
                        first,
                        last,
                    },
                );
            }
            self.feed.window.record_request(self.now, index, supplier);
            self.feed.wake_by(self.now + FAILOVER_TIMEOUT);
        }
        if is_promoted {
            self.promote_upstream_from(
                supplier,
                self.feed.window.resume_position().max(Some(first)),
            );
        } else if let Some(publisher) = self.feed.find_publisher(supplier) {
            publisher.record_request(self.now);
            // A failed source may now take the part from this relay, and would send it back.
            if self.now - self.feed.source.active_at() >= FAILOVER_TIMEOUT
                && !self.context.repair_budget.is_spent(self.now)
            {
                self.demote_source();
            }
        }
    }

    fn should_promote(
        &self,
        supplier: ConnectionId,
        failed: Option<ConnectionId>,
        position: Position,
    ) -> bool {
        let source = self.feed.source.connection;
        let [source_delay, supplier_delay] = [source, Some(supplier)]
            .map(|connection| Some(self.feed.get_upstream(connection?)?.expected_delay()));
        // Each change of source duplicates what is queued for this relay, which is much under congestion.
        let is_settling = self.context.repair_budget.is_spent(self.now)
            && self.now - self.feed.source.promoted_at < REQUEST_LIFETIME;
        supplier_delay.is_some()
            && (source.is_none()
                || source == failed && supplier_delay < source_delay && !is_settling)
            && !self
                .feed
                .publishers
                .iter()
                .any(|publisher| publisher.is_pushing && publisher.can_supply(position))
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        self.feed.backoff.scale_timeout(self.now, timeout)
    }
}

/// Assumes the default of five parts in each whole segment.
fn estimate_part_count(first: Position, last: Position) -> usize {
    ((last.sequence - first.sequence).min(30) as usize * 5 + usize::from(last.part))
        .saturating_sub(first.part.into())
        + 1
}
