//! Chooses a feed's upstreams. Candidates are computed from the roster, never taken from a peer.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT, MAX_RANK_WEIGHT_MBIT, Position, RelayId};
use gust_wire::{ConnectionId, Instant, ReferralReason};

use super::upstreams::{Upstream, UpstreamKind, Upstreams};
use crate::live::load::convert_mbit;
use crate::live::referral::remove_weighted;
use crate::live::scope::Scope;
use crate::live::subscribers::Group;

/// With a fifth of the relays malicious, three upstreams include an honest one 99.2% of the time.
/// A starved feed holds twice as many.
const UPSTREAM_TARGET: usize = 3;
/// Depth of the storage order that is searched for a publisher's substitutes.
const MAX_SUBSTITUTE_DEPTH: usize = 64;
/// Interval between the first attempts of a search. It doubles after every few, since the channel
/// may simply be offline.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
const ATTEMPTS_PER_DOUBLING: u32 = 4;
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(12);
/// Time for a new upstream to show its lateness, and for a recovered feed to prove stable.
const TRIAL_DURATION: Duration = Duration::from_secs(2);
/// A standby with a higher cost is replaced.
const MAX_STANDBY_COST: Duration = Duration::from_millis(1100);
/// How long a healthy feed prefers other candidates to one that was dropped or that refused.
const EXCLUSION_DURATION: Duration = Duration::from_secs(20);
/// Round-trip times within one step count as equal, which spreads children over nearby parents.
const ROUND_TRIP_STEP_MS: u128 = 40;
/// With a third of this many streams to spare, a parent sends 2 s of backlog in 100 ms.
const MIN_PARENT_STREAM_COUNT: u64 = 60;
/// A feed whose viewers take this share of the uplink, and are this many, has a large peer.
const LARGE_PEER_MIN_PERCENT: u64 = 25;
const LARGE_PEER_MIN_VIEWER_COUNT: usize = 40;
/// Mean time until another one is drawn. It bounds the effect of a false report of load.
const LARGE_PEER_LIFETIME: Duration = Duration::from_secs(10);

/// What the choice of upstreams depends on.
#[derive(Clone, Copy, Debug)]
pub(super) struct FeedStatus {
    /// The channel enters the swarm here, or should.
    pub is_root: bool,
    pub is_needed: bool,
    pub has_ended: bool,
    pub head: Position,
    pub bytes_per_second: u64,
    /// Viewers that a raid notice announced.
    pub expected_viewer_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Topology {
    tier: usize,
    /// The width of the swarm by this relay's estimate.
    width: usize,
    /// The parents of every earlier tier have refused this relay.
    min_tier: usize,
    has_one_refusal: bool,
    /// Refusals since the feed was last healthy.
    refusal_count: usize,
    /// Those of them that were not for a block of the channel, and so suggest that the parents are full.
    capacity_refusal_count: usize,
    /// One of them was a home's, which is therefore running.
    has_busy_home: bool,
    /// The first upstreams have been added. Every later one is a retry.
    is_started: bool,
    roster_generation: u64,
    /// Attempts since the feed was last healthy.
    attempt_count: u32,
    attempted_at: Instant,
    starved_at: Instant,
    /// Relays that were dropped or that refused, and when.
    excluded: Vec<(RelayId, Instant)>,
    /// See [`Self::renew_large_peer`].
    large_peer: Option<RelayId>,
    large_peer_expires_at: Instant,
}

impl Topology {
    /// Returns the tier in which this relay last attached.
    pub fn tier(&self) -> usize {
        self.tier
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    pub fn get_next_attempt_time(&self) -> Instant {
        let factor = 2_u32.saturating_pow(self.attempt_count / ATTEMPTS_PER_DOUBLING);
        self.attempted_at
            + SEARCH_INTERVAL
                .saturating_mul(factor)
                .min(MAX_SEARCH_INTERVAL)
    }

    /// Restores the upstreams that this relay's rank calls for.
    pub fn restore_upstreams(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        status: FeedStatus,
    ) {
        self.update_tier(scope, status);
        self.remove_invalid_upstreams(scope, upstreams);
        if status.is_root {
            self.add_homes(scope, upstreams);
        }
        if let Some(parent_tier) = self.tier.checked_sub(1) {
            while self.count_active(upstreams) < UPSTREAM_TARGET
                && self.add_parent(
                    scope,
                    upstreams,
                    status,
                    scope.tier_shape().get_ranks(parent_tier),
                )
            {}
            // The lowest ranks of its own tier most likely carry the channel.
            let own_tier = scope.tier_shape().get_ranks(self.tier);
            let end = own_tier.end.min(scope.placement.own_rank());
            for ranks in [own_tier.start..end.min(own_tier.start * 3 / 2), 0..end] {
                while self.count_active(upstreams) < UPSTREAM_TARGET - 1
                    && self.add_parent(scope, upstreams, status, ranks.clone())
                {}
            }
        }
        self.is_started = true;
        self.renew_large_peer(scope, upstreams, status);
    }

    /// Keeps a further standby among the relays whose weight exceeds what ranks count. They hold much of the
    /// capacity but are few relays' parents, and viewers are shed only to relays that are seen to deliver.
    fn renew_large_peer(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        status: FeedStatus,
    ) {
        let current = self.large_peer.and_then(|id| upstreams.find_relay(id));
        if scope.now < self.large_peer_expires_at
            || current.is_some_and(|upstream| upstreams.source() == Some(upstream.connection))
        {
            return;
        }
        if let Some(connection) = current.map(|upstream| upstream.connection) {
            upstreams.remove(scope, connection);
        }
        self.large_peer = None;
        let viewer_count = scope.subscribers.group_size(Group::PushViewers);
        if status.is_root
            || self.attempt_count > 0
            || viewer_count < LARGE_PEER_MIN_VIEWER_COUNT
            || viewer_count as u64 * status.bytes_per_second
                < scope.load.get_capacity_share(LARGE_PEER_MIN_PERCENT)
        {
            return;
        }
        let mut rng = scope.context.rng.fork();
        self.large_peer_expires_at = scope.now + LARGE_PEER_LIFETIME.mul_f64(0.5 + rng.f64());
        let min_weight = 2 * scope
            .own_advertisement()
            .weight_mbit()
            .max(MAX_RANK_WEIGHT_MBIT);
        let links = &scope.context.links;
        let candidates = scope.roster().relays().iter().filter(|relay| {
            relay.weight_mbit() >= min_weight
                && !links.is_suspected(relay.id())
                && self.is_candidate(scope, upstreams, relay.id(), false)
        });
        let mut candidates = candidates
            .map(|relay| {
                let capacity = scope.placement.compute_viewer_capacity(relay);
                (capacity * links.weigh_proximity(relay), relay)
            })
            .collect();
        if let Some(relay) = remove_weighted(&mut rng, &mut candidates).cloned() {
            let id = relay.id();
            self.large_peer = self
                .add_upstream(scope, upstreams, relay, UpstreamKind::Detour)
                .then_some(id);
        }
    }

    /// Returns how many upstreams fetch the channel for this relay, the large peer aside.
    fn count_active(&self, upstreams: &Upstreams) -> usize {
        upstreams
            .iter()
            .filter(|upstream| {
                upstream.kind != UpstreamKind::Passive && !self.is_large_peer(upstream)
            })
            .count()
    }

    fn is_large_peer(&self, upstream: &Upstream) -> bool {
        self.large_peer == Some(upstream.relay.id())
    }

    /// Records that the feed is starved, although the relay may be too late to act on it.
    pub fn record_starvation(&mut self, now: Instant) {
        self.starved_at = now;
    }

    /// Adds upstreams if an attempt is due. It climbs at most one tier, so that a silent publisher
    /// does not send the swarm to its homes.
    pub fn widen_search(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        status: FeedStatus,
    ) {
        let now = scope.now;
        if now < self.get_next_attempt_time() {
            return;
        }
        self.attempted_at = now;
        // More upstreams cannot help a channel whose viewers have left or stopped playing.
        let records = scope.context.control.records();
        if !status.is_needed || records.is_compromised(scope.channel) {
            return;
        }
        self.attempt_count += 1;
        if status.has_ended && self.attempt_count <= ATTEMPTS_PER_DOUBLING * 2 {
            return;
        }
        let is_active = |upstream: &Upstream| upstream.kind != UpstreamKind::Passive;
        if self.count_active(upstreams) >= UPSTREAM_TARGET * 2
            && let Some((worst, _)) = find_worst(scope, upstreams, status, is_active)
        {
            self.remove_upstream(scope, upstreams, worst);
        }
        let (upstream_count, is_near_homes) =
            (upstreams.iter().len(), self.tier < 2 || status.is_root);
        if is_near_homes {
            self.add_homes(scope, upstreams);
        } else {
            for parent_tier in [
                self.tier - self.attempt_count.min(2) as usize,
                self.tier - 1,
            ] {
                if self.count_active(upstreams) < UPSTREAM_TARGET * 2 {
                    self.add_parent(
                        scope,
                        upstreams,
                        status,
                        scope.tier_shape().get_ranks(parent_tier),
                    );
                }
            }
        }
        let unresponsive = upstreams.iter().filter(|upstream| {
            scope
                .context
                .links
                .is_unresponsive(now, upstream.connection)
        });
        let is_cut_off = unresponsive.count() * 2 >= upstream_count;
        let is_swarm_full = self.capacity_refusal_count >= UPSTREAM_TARGET && !status.is_root;
        // After an outage of every relay, the publisher is on its way back to the same homes.
        let is_premature = scope.context.budgets.is_recovering(now)
            && self.attempt_count <= ATTEMPTS_PER_DOUBLING + 1;
        if !is_premature && (is_cut_off || is_near_homes && !is_swarm_full) {
            self.add_substitutes(scope, upstreams, is_cut_off);
        }
        if self.attempt_count > 2
            && !status.is_root
            && !upstreams
                .iter()
                .any(|upstream| is_active(upstream) && is_answering(scope, upstream))
            && scope.subscribers.has_viewer_demand()
        {
            self.add_detour(scope, upstreams);
        }
    }

    /// Removes the surplus and the worst upstreams of a feed that has been healthy for a while.
    pub fn trim_upstreams(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        status: FeedStatus,
    ) {
        let now = scope.now;
        if now - self.attempted_at.max(self.starved_at) < TRIAL_DURATION {
            return;
        }
        (self.attempt_count, self.refusal_count) = (0, 0);
        (self.capacity_refusal_count, self.has_busy_home) = (0, false);
        for upstream in upstreams
            .iter()
            .filter(|upstream| upstream.kind != UpstreamKind::Passive)
        {
            if upstreams
                .get_head(upstream)
                .is_some_and(|(_, announced_at)| now - announced_at > TRIAL_DURATION)
            {
                scope.context.links.suspect_relay(now, upstream.relay.id());
            }
        }
        let target = if status.is_root {
            HOME_COUNT
        } else {
            UPSTREAM_TARGET
        };
        while let Some((worst, cost)) = find_worst(scope, upstreams, status, |upstream| {
            !self.is_large_peer(upstream)
        }) {
            let proven = upstreams
                .iter()
                .filter(|upstream| !self.is_large_peer(upstream))
                .filter_map(|upstream| upstreams.get_head(upstream));
            if cost <= MAX_STANDBY_COST && proven.count() <= target {
                break;
            }
            self.remove_upstream(scope, upstreams, worst);
        }
    }

    /// Returns whether the parents are full: several have refused, and none has accepted.
    pub fn is_refused(&self, now: Instant, upstreams: &Upstreams) -> bool {
        self.capacity_refusal_count >= UPSTREAM_TARGET
            && !upstreams.iter().any(|upstream| {
                upstream.has_accepted && upstream.kind != UpstreamKind::Passive
                    || upstreams.is_prompt(now, upstream)
            })
    }

    /// Returns whether a home has refused for lack of capacity since the feed was last healthy.
    pub fn has_busy_home(&self) -> bool {
        self.has_busy_home
    }

    /// Returns whether a lost upstream is replaced at once. After many refusals the search sets the pace.
    pub fn can_replace_immediately(&self) -> bool {
        self.refusal_count <= 2 * UPSTREAM_TARGET
    }

    /// Moves one tier down if the parents have no room for more children. One refusal may be a lie.
    pub fn record_refusal(&mut self, scope: &Scope, relay: RelayId, reason: ReferralReason) {
        self.refusal_count += 1;
        if reason == ReferralReason::NotAdmitted {
            return;
        }
        self.capacity_refusal_count += 1;
        self.has_busy_home |= scope.is_home(relay);
        let ranks = scope.tier_shape().get_ranks(self.tier.saturating_sub(1));
        if scope.is_within(relay, ranks.end) && !scope.is_within(relay, ranks.start) {
            if self.has_one_refusal {
                self.min_tier = self.tier + 1;
            }
            self.has_one_refusal = !self.has_one_refusal;
        }
    }

    pub fn remove_upstream(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        connection: ConnectionId,
    ) {
        self.excluded
            .retain(|&(_, time)| scope.now - time < EXCLUSION_DURATION);
        // A link that ended has a backoff of its own.
        if let Some(upstream) = upstreams.remove(scope, connection)
            && scope.context.links.contains(connection)
        {
            self.excluded.push((upstream.relay.id(), scope.now));
        }
    }

    /// A relay whose rank is far outside the swarm attaches at the swarm's edge. Through its own
    /// tier, it would make dozens of relays fetch the channel for one viewer.
    fn update_tier(&mut self, scope: &mut Scope, status: FeedStatus) {
        let viewer_count = scope
            .subscribers
            .project_viewer_count(scope.now)
            .max(status.expected_viewer_count);
        self.width = (scope.placement).compute_swarm_width(&scope.context.control, viewer_count);
        let reach = scope
            .placement
            .compute_reach(scope.own_advertisement(), self.width);
        let min_rank = scope.tier_shape().get_ranks(self.min_tier.max(1)).start;
        let edge = (self.width * 2).max(min_rank);
        scope.rank_relays(edge * reach);
        // A large relay serves as many viewers as `reach` others, so it attaches nearer to the homes.
        let rank = scope.placement.own_rank();
        self.tier = scope
            .tier_shape()
            .get_tier((rank / reach).clamp(rank.min(min_rank), edge));
    }

    /// Removes the edges that could close a cycle of relays fetching for each other.
    fn remove_invalid_upstreams(&mut self, scope: &mut Scope, upstreams: &mut Upstreams) {
        let generation = scope.roster().generation();
        let has_roster_changed =
            std::mem::replace(&mut self.roster_generation, generation) != generation;
        let invalid = upstreams.iter().filter(|upstream| match upstream.kind {
            UpstreamKind::Parent => {
                has_roster_changed
                    && !scope.is_within(upstream.relay.id(), scope.placement.own_rank())
            }
            UpstreamKind::Passive => {
                has_roster_changed && scope.roster().get(upstream.relay.id()).is_none()
            }
            UpstreamKind::Detour => !scope.subscribers.has_viewer_demand(),
        });
        for connection in Vec::from_iter(invalid.map(|upstream| upstream.connection)) {
            self.remove_upstream(scope, upstreams, connection);
        }
    }

    fn add_homes(&mut self, scope: &mut Scope, upstreams: &mut Upstreams) {
        for rank in 0..HOME_COUNT {
            let kind = if rank < scope.placement.own_rank() {
                UpstreamKind::Parent
            } else {
                UpstreamKind::Passive
            };
            let home = scope.placement.get_relay(scope.roster(), rank);
            if let Some(home) = home
                .filter(|home| self.is_candidate(scope, upstreams, home.id(), true))
                .cloned()
            {
                self.add_upstream(scope, upstreams, home, kind);
            }
        }
    }

    /// Walks the storage order as the publisher does past homes that it cannot use. The walk is
    /// short while the homes answer, since the channel is then most likely offline, and three times
    /// as fast if most upstreams are unreachable, as most candidates then are.
    fn add_substitutes(&mut self, scope: &mut Scope, upstreams: &mut Upstreams, is_cut_off: bool) {
        let answering = upstreams
            .iter()
            .filter(|upstream| is_answering(scope, upstream));
        let step_count = match is_cut_off {
            _ if answering.count() >= 2 * HOME_COUNT - 1 => 1,
            true => self.attempt_count as usize * 3,
            false => self.attempt_count as usize,
        };
        let depth = (HOME_COUNT * (1 + step_count)).min(MAX_SUBSTITUTE_DEPTH);
        for relay in scope
            .roster()
            .storage_order(scope.channel, depth)
            .into_iter()
            .skip(HOME_COUNT)
        {
            if self.is_candidate(scope, upstreams, relay.id(), true)
                && !self.add_upstream(scope, upstreams, relay, UpstreamKind::Passive)
            {
                return;
            }
        }
    }

    /// Prefers a passive upstream that has accepted, since it is known to be reachable.
    fn add_detour(&mut self, scope: &mut Scope, upstreams: &mut Upstreams) {
        let mut rng = scope.context.rng.fork();
        let reachable = upstreams.iter().filter(|upstream| upstream.has_accepted);
        if let Some(connection) = reachable
            .map(|upstream| upstream.connection)
            .min_by_key(|_| rng.u32(..))
        {
            if scope.context.budgets.try_retry(scope.now) {
                upstreams.convert_to_detour(connection);
            }
            return;
        }
        let is_eligible = |relay: &Advertisement| {
            self.is_candidate(scope, upstreams, relay.id(), false)
                && !scope.context.links.is_suspected(relay.id())
        };
        if self.count_active(upstreams) <= UPSTREAM_TARGET * 2 + 1
            && let Some(relay) = scope.roster().sample_relays(&mut rng, 1, is_eligible).pop()
        {
            self.add_upstream(scope, upstreams, relay, UpstreamKind::Detour);
        }
    }

    /// Subscribes to the best candidate among `ranks`, and returns whether it did. Reported load is
    /// ignored, since the idle relays are often the malicious ones.
    fn add_parent(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        status: FeedStatus,
        ranks: Range<usize>,
    ) -> bool {
        let mut rng = scope.context.rng.fork();
        let links = &scope.context.links;
        // A parent beyond the swarm would have to fetch the channel for this relay alone.
        let carrier_count = self
            .width
            .saturating_sub(ranks.start)
            .max(ranks.len() / 8)
            .max(UPSTREAM_TARGET * 2);
        let candidates = scope
            .placement
            .get_relays(scope.roster(), ranks)
            .enumerate();
        let best = candidates
            .filter(|(_, relay)| {
                self.is_candidate(scope, upstreams, relay.id(), self.attempt_count > 0)
            })
            .min_by_key(|&(index, relay)| {
                let weight_mbit = relay.weight_mbit();
                (
                    links.is_suspected(relay.id()),
                    convert_mbit(weight_mbit) < status.bytes_per_second * MIN_PARENT_STREAM_COUNT,
                    index >= carrier_count,
                    upstreams
                        .iter()
                        .any(|upstream| upstream.relay.domain() == relay.domain()),
                    links
                        .estimate_round_trip(relay)
                        .map_or(u128::MAX, |time| time.as_millis() / ROUND_TRIP_STEP_MS),
                    rng.u32(..) / weight_mbit.clamp(1, MAX_RANK_WEIGHT_MBIT),
                )
            });
        best.map(|(_, relay)| relay.clone())
            .is_some_and(|relay| self.add_upstream(scope, upstreams, relay, UpstreamKind::Parent))
    }

    fn is_candidate(
        &self,
        scope: &Scope,
        upstreams: &Upstreams,
        relay: RelayId,
        is_urgent: bool,
    ) -> bool {
        let exclusion = if is_urgent {
            TRIAL_DURATION / 2
        } else {
            EXCLUSION_DURATION
        };
        relay != scope.own_advertisement().id()
            && upstreams.find_relay(relay).is_none()
            && scope.context.links.can_dial(scope.now, relay)
            && !self
                .excluded
                .iter()
                .any(|&(excluded, time)| excluded == relay && scope.now - time < exclusion)
    }

    /// Returns false if the retry budget does not allow the subscription or the dial.
    fn add_upstream(
        &mut self,
        scope: &mut Scope,
        upstreams: &mut Upstreams,
        relay: Advertisement,
        kind: UpstreamKind,
    ) -> bool {
        let is_free = !self.is_started || scope.context.links.is_dialling(relay.id());
        let is_required = scope.is_home(relay.id())
            || kind != UpstreamKind::Passive && self.count_active(upstreams) < UPSTREAM_TARGET;
        let budgets = &mut scope.context.budgets;
        let is_granted = is_free
            || if is_required {
                budgets.try_retry(scope.now)
            } else {
                budgets.try_speculative_retry(scope.now)
            };
        if is_granted {
            upstreams.add(scope, relay, kind);
        }
        is_granted
    }
}

/// Returns the costliest standby that has had its trial. A root keeps every home.
fn find_worst(
    scope: &Scope,
    upstreams: &Upstreams,
    status: FeedStatus,
    is_eligible: impl Fn(&Upstream) -> bool,
) -> Option<(ConnectionId, Duration)> {
    let removable = upstreams.iter().filter(|upstream| {
        Some(upstream.connection) != upstreams.source()
            && scope.now - upstream.requested_at >= TRIAL_DURATION
            && is_eligible(upstream)
            && !(status.is_root && scope.is_home(upstream.relay.id()))
    });
    let worst = removable.max_by_key(|upstream| {
        (
            !upstream.has_accepted,
            upstreams.compute_cost(upstream, status.head),
        )
    })?;
    Some((worst.connection, upstreams.compute_cost(worst, status.head)))
}

fn is_answering(scope: &Scope, upstream: &Upstream) -> bool {
    upstream.has_accepted
        && !scope
            .context
            .links
            .is_unresponsive(scope.now, upstream.connection)
}
