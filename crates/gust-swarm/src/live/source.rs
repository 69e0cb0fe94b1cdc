//! Chooses the one upstream that pushes.

use std::time::Duration;

use gust_log::Position;
use gust_wire::{ConnectionId, Instant, LiveMessage, Start, Subscription, SubscriptionMode};

use super::congestion::RepairCause;
use super::feed::Carrier;
use super::upstream::{Upstream, UpstreamKind};

/// A new source that keeps delivering has this long to send its backlog.
const BACKLOG_DURATION: Duration = Duration::from_millis(1500);
/// A source that is on average this much later than a standby is replaced. It bounds what a relay
/// gains by delivering just inside the failover timeout.
const MAX_EXTRA_LATENESS: Duration = Duration::from_millis(40);
/// Time for a new source to show its lateness.
const MIN_SOURCE_DURATION: Duration = Duration::from_millis(1500);

/// The upstream that pushes.
#[derive(Debug, Default)]
pub(super) struct Source {
    pub connection: Option<ConnectionId>,
    pub promoted_at: Instant,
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

    /// Returns the source if it is to push the part at `position`.
    pub fn get_pusher(&self, position: Position) -> Option<ConnectionId> {
        self.connection.filter(|_| position >= self.start)
    }

    /// Returns when the source was promoted or last delivered.
    pub fn active_at(&self) -> Instant {
        self.promoted_at.max(self.delivered_at)
    }

    /// Returns the time until which the source was busy with its backlog.
    pub fn busy_until(&self) -> Instant {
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

    fn promote_upstream(&mut self, connection: ConnectionId) {
        if let Some(start) = self.feed.window.resume_position() {
            self.acquire_repair_budget(
                self.feed.window.count_slots_from(start),
                RepairCause::Backlog,
            );
        }
        self.promote_upstream_from(connection, self.feed.window.resume_position());
    }

    pub fn promote_upstream_from(&mut self, connection: ConnectionId, start: Option<Position>) {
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

    pub fn penalize_upstream(&mut self, connection: ConnectionId, penalty: Duration) {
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
