//! A feed's subscriptions to other relays. The shared scheduler decides which of them sends what.

use std::time::Duration;

use gust_log::{Advertisement, Position, RelayId, RenditionSet};
use gust_wire::schedule::{Action, Arrival, Demand, Peer, PeerEstimate, Scheduler};
use gust_wire::{
    ConnectionId, Instant, LiveMessage, PartRange, Start, Subscription, SubscriptionMode,
};

use crate::live::scope::Scope;

/// Above this lateness, distance alone does not explain it.
const MAX_PROMPT_LATENESS: Duration = Duration::from_millis(200);
/// A standby that is on average this much earlier than the source gets a trial. It is less than a
/// viewer tolerates, since the delays of all tiers add up.
const MIN_GAIN: Duration = Duration::from_millis(40);
/// Time for a subscription to show its lateness. It doubles with each trial, up to 16 times.
const SAMPLING_DURATION: Duration = Duration::from_millis(1500);
/// A standby within this round trip answers `ResumeHeaders` before a push has timed out.
const MAX_THINNED_ROUND_TRIP: Duration = Duration::from_millis(60);
/// Allowance for the jitter of that answer.
const ANSWER_JITTER: Duration = Duration::from_millis(20);
/// The cost of each recent missed deadline, and of dropping challenges.
const MISS_COST: Duration = Duration::from_millis(400);

/// Why a relay subscribes to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UpstreamKind {
    /// A lower rank, which fetches the channel for this relay. These edges form no cycle.
    Parent,
    /// A home or substitute of any rank, which announces only if the channel enters the swarm there.
    Passive,
    /// Any reachable relay, as a last resort. Only a relay's own viewers keep it alive, so a
    /// cycle through it cannot sustain itself.
    Detour,
}

#[derive(Debug)]
pub(super) struct Upstream {
    pub connection: ConnectionId,
    pub relay: Advertisement,
    pub kind: UpstreamKind,
    /// When it was added, or the current subscription was sent.
    pub requested_at: Instant,
    /// It has accepted a subscription.
    pub has_accepted: bool,
    /// It has stated a head other than [`gust_wire::Head::Unknown`].
    is_informed: bool,
    /// It holds no part below this position in memory.
    oldest_position: Position,
    oldest_stored_sequence: Option<u64>,
    /// Another upstream has answered a challenge since this one last did.
    has_missed_challenge: bool,
    headers: HeaderRate,
}

/// What an upstream has been asked to announce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HeaderRate {
    Full,
    /// One header a segment.
    Thinned,
    /// The full rate again, since a part was late at this time. The answer is outstanding.
    Resumed(Instant),
}

#[derive(Debug, Default)]
pub(super) struct Upstreams {
    entries: Vec<Upstream>,
    /// Its peers are the entries whose link is established.
    scheduler: Scheduler,
    renditions: RenditionSet,
    trial_count: u32,
}

impl Upstreams {
    pub fn iter(&self) -> std::slice::Iter<'_, Upstream> {
        self.entries.iter()
    }

    pub fn find(&self, connection: ConnectionId) -> Option<&Upstream> {
        self.iter()
            .find(|upstream| upstream.connection == connection)
    }

    pub fn find_relay(&self, relay: RelayId) -> Option<&Upstream> {
        self.iter().find(|upstream| upstream.relay.id() == relay)
    }

    /// Returns the upstream that pushes.
    pub fn source(&self) -> Option<ConnectionId> {
        self.scheduler.source().map(Peer::connection)
    }

    /// Returns the highest position that `upstream` has announced, and when.
    pub fn get_head(&self, upstream: &Upstream) -> Option<(Position, Instant)> {
        self.scheduler.find_peer(upstream.connection)?.head()
    }

    /// Returns whether `upstream` announces each part about as early as any other, and delivers.
    pub fn is_prompt(&self, now: Instant, upstream: &Upstream) -> bool {
        self.scheduler
            .find_peer(upstream.connection)
            .is_some_and(|peer| {
                peer.is_announcing(now)
                    && peer.lateness() < MAX_PROMPT_LATENESS
                    && (peer.miss_count() == 0 || peer.is_delivering(now) && !peer.is_overdue())
            })
    }

    /// Returns how little `upstream` is worth keeping while the channel's head is `head`.
    pub fn compute_cost(&self, upstream: &Upstream, head: Position) -> Duration {
        let peer = self.scheduler.find_peer(upstream.connection);
        let Some((peer, (own_head, _))) = peer.zip(self.get_head(upstream)) else {
            return Duration::MAX;
        };
        let miss_count = u32::from(peer.miss_count()) + u32::from(upstream.has_missed_challenge);
        let trailing_seconds = head
            .sequence
            .saturating_sub(own_head.sequence + 1)
            .min(u32::MAX.into());
        peer.lateness() + MISS_COST * miss_count + Duration::from_secs(trailing_seconds)
    }

    /// Returns the upstreams that may have a route to the publisher.
    pub fn list_challengeable(&self) -> Vec<ConnectionId> {
        let upstreams = self.iter().filter(|upstream| {
            self.scheduler
                .find_peer(upstream.connection)
                .is_some_and(|peer| upstream.kind != UpstreamKind::Passive || peer.head().is_some())
        });
        upstreams.map(|upstream| upstream.connection).collect()
    }

    /// Returns the position below which every announcing upstream has said that it holds nothing.
    pub fn get_oldest_position(&self) -> Position {
        let announcing = self
            .iter()
            .filter(|upstream| self.get_head(upstream).is_some());
        announcing
            .map(|upstream| upstream.oldest_position)
            .min()
            .unwrap_or_default()
    }

    /// Returns the median of the oldest stored sequences that the upstreams have named.
    pub fn get_oldest_stored_sequence(&self) -> Option<u64> {
        let mut sequences: Vec<_> = self
            .iter()
            .filter_map(|upstream| upstream.oldest_stored_sequence)
            .collect();
        sequences.sort_unstable();
        sequences.get(sequences.len() / 2).copied()
    }

    /// Opens or reuses a link to `relay`. [`Self::subscribe_established`] then subscribes on it.
    pub fn add(&mut self, scope: &mut Scope, relay: Advertisement, kind: UpstreamKind) {
        let connection = scope.context.open_link(&relay);
        scope.context.links.add_channel(connection, scope.channel);
        self.entries.push(Upstream {
            connection,
            relay,
            kind,
            requested_at: scope.now,
            has_accepted: false,
            is_informed: false,
            oldest_position: Position::default(),
            oldest_stored_sequence: None,
            has_missed_challenge: false,
            headers: HeaderRate::Full,
        });
    }

    pub fn remove(&mut self, scope: &mut Scope, connection: ConnectionId) -> Option<Upstream> {
        let index = self
            .iter()
            .position(|upstream| upstream.connection == connection)?;
        let context = &mut *scope.context;
        context
            .links
            .remove_channel(scope.now, connection, scope.channel);
        if self.scheduler.find_peer(connection).is_some() && context.links.contains(connection) {
            scope.send_control(connection, LiveMessage::Unsubscribe(scope.channel));
        }
        self.scheduler.retain_peers(|peer| peer != connection);
        Some(self.entries.remove(index))
    }

    /// Makes the passive upstream on `connection` fetch the channel for this relay.
    pub fn convert_to_detour(&mut self, connection: ConnectionId) {
        self.scheduler.retain_peers(|peer| peer != connection);
        if let Some(upstream) = self.find_mut(connection) {
            upstream.kind = UpstreamKind::Detour;
        }
    }

    /// Subscribes on each link that has become established, and returns those connections. If
    /// `is_cold`, the first pushes from `start` or a keyframe, which saves a round trip on each tier.
    pub fn subscribe_established(
        &mut self,
        scope: &mut Scope,
        is_cold: bool,
        start: Option<Position>,
    ) -> Vec<ConnectionId> {
        let new = self
            .iter()
            .map(|upstream| upstream.connection)
            .filter(|&connection| self.scheduler.find_peer(connection).is_none());
        let mut new: Vec<_> = new
            .filter_map(|connection| {
                Some((scope.context.links.round_trip(connection)?, connection))
            })
            .collect();
        new.sort_by_key(|&(round_trip, _)| round_trip);
        for &(round_trip, connection) in &new {
            self.scheduler
                .add_peer(scope.now, connection, PeerEstimate::new(round_trip));
            if self.renditions != RenditionSet::ALL {
                self.send_selection(scope, connection);
            }
            if is_cold && self.source().is_none() {
                self.scheduler.start_push(scope.now, connection, start);
                self.send_actions(scope);
            } else {
                self.send_subscription(scope, connection, SubscriptionMode::Headers, None);
            }
        }
        new.into_iter().map(|(_, connection)| connection).collect()
    }

    pub fn select_renditions(&mut self, scope: &mut Scope, renditions: RenditionSet) {
        self.renditions = renditions;
        for upstream in &self.entries {
            if self.scheduler.find_peer(upstream.connection).is_some() {
                self.send_selection(scope, upstream.connection);
            }
        }
    }

    pub fn record_acceptance(
        &mut self,
        connection: ConnectionId,
        is_warm: bool,
        oldest_sequence: Option<u64>,
    ) {
        if let Some(upstream) = self.find_mut(connection) {
            (upstream.has_accepted, upstream.oldest_stored_sequence) = (true, oldest_sequence);
        }
        if let Some(peer) = self.scheduler.find_peer_mut(connection) {
            peer.record_acceptance(is_warm);
        }
    }

    /// Records that the upstream on `connection` knows the head.
    pub fn mark_informed(&mut self, connection: ConnectionId) {
        if let Some(upstream) = self.find_mut(connection) {
            upstream.is_informed = true;
        }
    }

    /// Returns whether an upstream that still answers would pass on a running broadcast.
    pub fn has_informed(&self, scope: &Scope) -> bool {
        self.iter().any(|upstream| {
            (upstream.is_informed || self.get_head(upstream).is_some())
                && !(scope.context.links).is_unresponsive(scope.now, upstream.connection)
        })
    }

    /// Records a header that some upstream first sent at `announced_at`.
    pub fn record_header(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        position: Position,
        announced_at: Instant,
    ) {
        if let Some(peer) = self.scheduler.find_peer_mut(connection) {
            peer.record_header(now, position, announced_at);
        }
    }

    pub fn record_part(&mut self, scope: &mut Scope, connection: ConnectionId, arrival: &Arrival) {
        let source = self.source();
        self.scheduler.record_part(scope.now, connection, arrival);
        scope.context.stats.failovers_total += u64::from(source != self.source());
        self.send_actions(scope);
    }

    /// Records a `Waiting` from the upstream on `connection`.
    pub fn record_waiting(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(peer) = self.scheduler.find_peer_mut(connection) {
            peer.record_waiting(now);
        }
    }

    pub fn record_unavailable(&mut self, connection: ConnectionId, oldest: Position) {
        if let Some(upstream) = self.find_mut(connection) {
            upstream.oldest_position = oldest;
        }
    }

    /// Records that `sender` has answered a challenge, and that the other `targets` had not yet.
    pub fn record_answer(&mut self, sender: ConnectionId, targets: &[ConnectionId]) {
        for upstream in &mut self.entries {
            upstream.has_missed_challenge = upstream.connection != sender
                && (upstream.has_missed_challenge || targets.contains(&upstream.connection));
        }
    }

    /// Forgets the positions above `head`, which a revoked key signed.
    pub fn reset_positions(&mut self, head: Position) {
        self.scheduler.reset_positions(head);
        for upstream in &mut self.entries {
            upstream.oldest_position = Position::default();
        }
    }

    /// Sends the pushes and requests that are due, and returns when more may be.
    pub fn assign_parts(&mut self, scope: &mut Scope, demand: &Demand) -> Option<Instant> {
        let (now, context, entries) = (scope.now, &mut *scope.context, &self.entries);
        let has_source = self.source().is_some();
        let is_idle = |connection| {
            !context.links.is_unresponsive(now, connection)
                && entries.iter().any(|upstream| {
                    upstream.connection == connection && (upstream.has_accepted || !has_source)
                })
        };
        let deadline =
            self.scheduler
                .assign_parts(now, demand, is_idle, context.budgets.retries_mut());
        self.send_actions(scope);
        deadline
    }

    /// Lets a standby that is steadily earlier than the source race it from `edge`.
    pub fn try_earlier_standby(&mut self, scope: &mut Scope, edge: Option<Position>) {
        let (now, Some(source)) = (scope.now, self.scheduler.source()) else {
            return;
        };
        let interval = SAMPLING_DURATION * (1 << self.trial_count.min(4));
        let standbys = self.iter().filter(|upstream| {
            now - upstream.requested_at >= interval && self.is_prompt(now, upstream)
        });
        let best = standbys
            .filter_map(|upstream| self.scheduler.find_peer(upstream.connection))
            .min_by_key(|peer| peer.lateness());
        if let Some(best) = best
            .filter(|best| best.lateness() + MIN_GAIN < source.lateness())
            .map(Peer::connection)
            && !self.scheduler.is_assigned(best)
            && !scope.context.budgets.is_recovering(now)
            && scope.context.budgets.try_speculative_retry(now)
        {
            self.trial_count += 1;
            self.scheduler.start_trial(now, best, edge, Duration::ZERO);
            self.send_actions(scope);
        }
    }

    /// Asks the standbys of a punctual feed for one header a segment. If `is_thinning_distant`, their
    /// round trip does not matter. Without a source or a publisher the earliest one supplies the headers.
    pub fn thin_headers(
        &mut self,
        scope: &mut Scope,
        has_publisher: bool,
        is_thinning_distant: bool,
    ) {
        let peers = self
            .iter()
            .filter_map(|upstream| self.scheduler.find_peer(upstream.connection));
        let supplier = self.source().or_else(|| {
            let announcing = peers.filter(|peer| !has_publisher && peer.is_announcing(scope.now));
            announcing
                .min_by_key(|peer| (self.is_thinned(peer.connection()), peer.lateness()))
                .map(Peer::connection)
        });
        for upstream in &mut self.entries {
            let connection = upstream.connection;
            let is_redundant = self.scheduler.find_peer(connection).is_some_and(|peer| {
                peer.is_announcing(scope.now)
                    && (is_thinning_distant
                        || peer.estimate().round_trip() <= MAX_THINNED_ROUND_TRIP)
            });
            if is_redundant
                && upstream.headers != HeaderRate::Thinned
                && supplier != Some(connection)
                && !self.scheduler.is_assigned(connection)
            {
                upstream.headers = HeaderRate::Thinned;
                scope.send_control(connection, LiveMessage::ThinHeaders(scope.channel));
            }
        }
    }

    pub fn has_thinned(&self) -> bool {
        self.iter()
            .any(|upstream| upstream.headers == HeaderRate::Thinned)
    }

    /// Asks the thinned standbys for what they hold, and for every announcement again.
    pub fn resume_headers(&mut self, scope: &mut Scope) {
        for upstream in &mut self.entries {
            if upstream.headers == HeaderRate::Thinned {
                upstream.headers = HeaderRate::Resumed(scope.now);
                let head = self
                    .scheduler
                    .find_peer(upstream.connection)
                    .and_then(Peer::head);
                let (channel, head) = (scope.channel, head.unwrap_or_default().0);
                scope.send_control(
                    upstream.connection,
                    LiveMessage::ResumeHeaders { channel, head },
                );
            }
        }
    }

    /// Returns when `connection` was sent the `ResumeHeaders` that a header arriving `now` answers, if any.
    pub fn take_resumption_time(
        &mut self,
        now: Instant,
        connection: ConnectionId,
    ) -> Option<Instant> {
        let round_trip = self
            .scheduler
            .find_peer(connection)?
            .estimate()
            .round_trip();
        let upstream = self.find_mut(connection)?;
        let HeaderRate::Resumed(resumed_at) = upstream.headers else {
            return None;
        };
        upstream.headers = HeaderRate::Full;
        (now - resumed_at <= round_trip * 3 / 2 + ANSWER_JITTER).then_some(resumed_at)
    }

    fn is_thinned(&self, connection: ConnectionId) -> bool {
        self.find(connection)
            .is_some_and(|upstream| upstream.headers == HeaderRate::Thinned)
    }

    /// Leaves every upstream sending headers only.
    pub fn cancel_assignments(&mut self, scope: &mut Scope) {
        self.scheduler.cancel_all(scope.now);
        self.send_actions(scope);
    }

    fn find_mut(&mut self, connection: ConnectionId) -> Option<&mut Upstream> {
        self.entries
            .iter_mut()
            .find(|upstream| upstream.connection == connection)
    }

    fn send_actions(&mut self, scope: &mut Scope) {
        let channel = scope.channel;
        while let Some((connection, action)) = self.scheduler.poll_action() {
            match action {
                Action::Push(start) => {
                    self.send_subscription(scope, connection, SubscriptionMode::Push, start)
                }
                Action::StopPush => {
                    self.send_subscription(scope, connection, SubscriptionMode::Headers, None)
                }
                Action::Request(positions) => {
                    // The scheduler charges only hedges, but on congested links requests multiply too.
                    scope.context.budgets.try_retry(scope.now);
                    let (first, last) = positions.into_inner();
                    scope.send_control(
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
                    scope.send_control(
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

    fn send_selection(&self, scope: &mut Scope, connection: ConnectionId) {
        let (channel, renditions) = (scope.channel, self.renditions);
        scope.send_control(
            connection,
            LiveMessage::SelectRenditions {
                channel,
                renditions,
            },
        );
    }

    fn send_subscription(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        mode: SubscriptionMode,
        start: Option<Position>,
    ) {
        let Some(upstream) = self.find_mut(connection) else {
            return;
        };
        (upstream.requested_at, upstream.headers) = (scope.now, HeaderRate::Full);
        let subscription = Subscription {
            channel: scope.channel,
            mode,
            start: start.map_or(Start::Keyframe, Start::Position),
            is_insisting: upstream.kind != UpstreamKind::Passive,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        };
        scope.send_control(connection, LiveMessage::Subscribe(subscription));
    }
}
