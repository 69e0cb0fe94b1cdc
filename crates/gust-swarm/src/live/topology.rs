//! Chooses a channel's upstreams. Candidates are computed from the roster, never taken from a peer.

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT, RelayId};
use gust_wire::{ConnectionId, Instant};

use super::admission::compute_swarm_width;
use super::feed::Carrier;
use super::load::{convert_mbit, get_rate};
use super::placement::{get_tier, get_tier_ranks};
use super::source::Source;
use super::subscribers::Role;
use super::upstream::{Upstream, UpstreamKind};

/// With a fifth of the relays malicious, three upstreams include an honest one 99.2% of the time.
const UPSTREAM_TARGET: usize = 3;
/// Below this count, a relay also takes parents from outside the preceding tier.
const MIN_UPSTREAM_COUNT: usize = 2;
/// Most parents and detours of a starved feed. All six are malicious 0.006% of the time.
const MAX_ACTIVE_UPSTREAM_COUNT: usize = 6;
/// Depth of the storage order that is searched for a publisher's substitutes.
const MAX_SUBSTITUTE_DEPTH: usize = 64;
/// The search is this many times faster if most upstreams are unreachable, as most candidates then are.
const CUT_OFF_STEP_FACTOR: usize = 3;
/// Interval between the first attempts of a search.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// The interval doubles after this many attempts, since the channel may simply be offline.
const ATTEMPTS_PER_DOUBLING: u32 = 4;
const MAX_INTERVAL_DOUBLINGS: u32 = 5;
/// Time for a new upstream to show its lateness, and for a recovered feed to prove stable.
const TRIAL_DURATION: Duration = Duration::from_secs(2);
/// A standby with a higher cost is replaced.
const MAX_STANDBY_COST: Duration = Duration::from_millis(1200);
/// An upstream that is silent for this long on a healthy feed gets no referrals for a while.
const MAX_SILENCE: Duration = Duration::from_millis(2500);
/// How long other candidates are preferred to one that was dropped or that refused.
const EXCLUSION_DURATION: Duration = Duration::from_secs(20);
/// The same while the feed is starved.
const STARVED_EXCLUSION_DURATION: Duration = Duration::from_secs(1);
/// Round-trip times within one step count as equal, which spreads children over nearby parents.
const ROUND_TRIP_STEP_MS: u128 = 40;
/// With a third of this many streams to spare, a parent sends 2 s of backlog in 100 ms.
const MIN_PARENT_STREAM_COUNT: u64 = 60;

#[derive(Debug, Default)]
pub(super) struct Search {
    /// The tier in which this relay last attached.
    pub tier: usize,
    /// The width of the swarm by this relay's estimate.
    width: usize,
    /// The parents of every earlier tier have refused this relay.
    min_tier: usize,
    /// Refusals from the preceding tier.
    refusal_count: usize,
    is_started: bool,
    roster_generation: u64,
    /// Attempts since the feed was last healthy.
    attempt_count: u32,
    attempted_at: Instant,
    /// When the feed was last starved.
    unhealthy_at: Instant,
    /// Relays that were dropped or that refused, and when.
    excluded: Vec<(RelayId, Instant)>,
}

impl Carrier<'_> {
    /// Restores the upstreams that this relay's rank calls for.
    pub fn attach_upstreams(&mut self) {
        self.placement
            .update(&self.context.control, self.channel, HOME_COUNT);
        if !self.is_needed() {
            return;
        }
        if !self.feed.search.is_started {
            self.feed.health.reset(self.now);
        }
        self.add_required_upstreams();
        self.feed.search.is_started = true;
    }

    fn add_required_upstreams(&mut self) {
        self.update_tier();
        self.remove_invalid_upstreams();
        if self.is_root() {
            self.add_homes();
        }
        let Some(parent_tier) = self.feed.search.tier.checked_sub(1) else {
            return;
        };
        while self.count_active_upstreams() < UPSTREAM_TARGET
            && self.add_parent(get_tier_ranks(parent_tier))
        {}
        while self.count_active_upstreams() < MIN_UPSTREAM_COUNT && self.add_fallback_parent() {}
    }

    /// Adds upstreams to a starved feed, and removes the surplus of a healthy one.
    pub fn adjust_upstreams(&mut self) {
        if !self.feed.search.is_started {
            return;
        }

        let starved_at = self.feed.health.starved_at();
        if self.now >= starved_at {
            self.feed.search.unhealthy_at = self.now;
        }
        let starved_at = self.context.budgets.extend_deadline(starved_at);
        let is_degraded = self.feed.challenges.is_overdue(self.now) || self.depends_on_requests();
        if self.now < starved_at && (!is_degraded || self.context.budgets.is_late(self.now)) {
            self.feed.wake_by(starved_at);
            let search = &self.feed.search;
            if self.now - search.attempted_at.max(search.unhealthy_at) >= TRIAL_DURATION {
                self.feed.search.attempt_count = 0;
                self.trim_upstreams();
            }
            return;
        }
        // More upstreams cannot help a channel whose viewers have stopped playing, or a congested relay
        // that still receives headers from one.
        let is_congested = self.context.repair_budget.is_spent(self.now)
            && self.feed.upstreams.iter().any(|upstream| {
                upstream.head.is_some() && self.now - upstream.announced_at < TRIAL_DURATION
            })
            && self.now - self.feed.health.advanced_at < TRIAL_DURATION;
        if is_congested || self.context.control.records().is_compromised(self.channel) {
            return;
        }
        if self.now >= self.feed.search.next_attempt_at() {
            self.feed.search.attempt_count += 1;
            self.feed.search.attempted_at = self.now;
            self.widen_search();
        }
        self.feed.wake_by(self.feed.search.next_attempt_at());
    }

    /// Moves one tier down if the parents have no room for more children. One refusal may be a lie.
    pub fn handle_upstream_refusal(&mut self, connection: ConnectionId) {
        let roster = self.context.control.records().roster();
        let ranks = get_tier_ranks(self.feed.search.tier.saturating_sub(1));
        if let Some(upstream) = self.feed.get_upstream(connection)
            && self
                .placement
                .get_relays(roster, ranks)
                .any(|parent| parent.id() == upstream.relay.id())
        {
            let search = &mut self.feed.search;
            search.refusal_count += 1;
            if search.refusal_count == MIN_UPSTREAM_COUNT {
                (search.min_tier, search.refusal_count) = (search.tier + 1, 0);
            }
        }
        self.handle_upstream_lost(connection);
    }

    /// Replaces an upstream that refused, or whose link ended.
    pub fn handle_upstream_lost(&mut self, connection: ConnectionId) {
        if self.feed.find_upstream(connection).is_some() {
            self.remove_upstream(connection);
            self.attach_upstreams();
            self.repair_window();
        }
    }

    pub fn detach_upstreams(&mut self) {
        while let Some(upstream) = self.feed.upstreams.last() {
            self.remove_upstream(upstream.connection);
        }
        self.feed.search = Search::default();
    }

    /// Returns whether the channel enters the swarm here, or should.
    pub fn is_root(&self) -> bool {
        self.placement.is_home() || self.feed.has_publisher()
    }

    /// A relay whose rank is far outside the swarm attaches at the swarm's edge. Through its own
    /// tier, it would make dozens of relays fetch the channel for one viewer.
    fn update_tier(&mut self) {
        let expected_count = self.feed.expected_viewers.map_or(0, |(count, _)| count);
        let viewer_count = self
            .subscribers
            .project_viewer_count(self.now)
            .max(expected_count);
        let relay_count = self.context.control.records().roster().len();
        let width = compute_swarm_width(viewer_count, relay_count);
        let reach = self
            .placement
            .compute_reach(self.context.control.advertisement(), width);
        let min_rank = get_tier_ranks(self.feed.search.min_tier.max(1)).start;
        let edge = (width * 2).max(min_rank);
        self.placement
            .update(&self.context.control, self.channel, edge * reach);
        // A large relay serves as many viewers as `reach` others, so it attaches nearer to the homes.
        let rank = self.placement.own_rank();
        self.feed.search.tier = get_tier((rank / reach).clamp(rank.min(min_rank), edge));
        self.feed.search.width = width;
    }

    /// Removes the edges that could close a cycle of relays fetching for each other.
    fn remove_invalid_upstreams(&mut self) {
        let roster = self.context.control.records().roster();
        let has_roster_changed =
            std::mem::replace(&mut self.feed.search.roster_generation, roster.generation())
                != roster.generation();
        let is_invalid = |upstream: &&Upstream| match upstream.kind {
            UpstreamKind::Parent => {
                has_roster_changed
                    && !self.placement.is_within(
                        roster,
                        upstream.relay.id(),
                        self.placement.own_rank(),
                    )
            }
            UpstreamKind::Passive => {
                has_roster_changed && roster.get(upstream.relay.id()).is_none()
            }
            UpstreamKind::Detour => !self.has_own_viewers(),
        };
        let invalid: Vec<_> = self
            .feed
            .upstreams
            .iter()
            .filter(is_invalid)
            .map(|upstream| upstream.connection)
            .collect();
        for connection in invalid {
            self.remove_upstream(connection);
        }
    }

    /// Climbs at most one tier, so that a silent publisher does not send the swarm to its homes.
    fn widen_search(&mut self) {
        let has_ended = self
            .feed
            .window
            .latest()
            .is_some_and(|latest| latest.flags.is_end);
        let Search {
            tier,
            attempt_count,
            ..
        } = self.feed.search;
        if has_ended && attempt_count <= ATTEMPTS_PER_DOUBLING * 2 {
            return;
        }
        if self.count_active_upstreams() >= MAX_ACTIVE_UPSTREAM_COUNT
            && let Some((worst, _)) =
                self.find_worst_upstream(|upstream| upstream.kind != UpstreamKind::Passive)
        {
            self.remove_upstream(worst);
        }
        let upstream_count = self.feed.upstreams.len();
        if tier >= 2 && !self.is_root() {
            for parent_tier in [tier - attempt_count.min(2) as usize, tier - 1] {
                if self.count_active_upstreams() < MAX_ACTIVE_UPSTREAM_COUNT {
                    self.add_parent(get_tier_ranks(parent_tier));
                }
            }
        } else {
            self.add_homes();
        }
        let unresponsive = self.feed.upstreams.iter().filter(|upstream| {
            self.context
                .links
                .is_unresponsive(self.now, upstream.connection)
        });
        let is_cut_off = unresponsive.count() * 2 >= upstream_count;
        if is_cut_off || tier < 2 || self.is_root() {
            self.add_substitutes(is_cut_off);
        }
        let is_answering = |upstream: &Upstream| {
            upstream.kind != UpstreamKind::Passive && self.is_answering(upstream)
        };
        if attempt_count > 2
            && !self.is_root()
            && !self.feed.upstreams.iter().any(is_answering)
            && self.has_own_viewers()
        {
            self.add_detour();
        }
    }

    fn trim_upstreams(&mut self) {
        for upstream in &self.feed.upstreams {
            if upstream.kind != UpstreamKind::Passive
                && upstream.head.is_some()
                && self.now - upstream.announced_at > MAX_SILENCE
            {
                self.context
                    .links
                    .suspect_relay(self.now, upstream.relay.id());
            }
        }
        let target = if self.is_root() {
            HOME_COUNT
        } else {
            UPSTREAM_TARGET
        };
        while let Some((worst, cost)) = self.find_worst_upstream(|_| true) {
            let proven = self
                .feed
                .upstreams
                .iter()
                .filter(|upstream| upstream.head.is_some());
            if cost <= MAX_STANDBY_COST && proven.count() <= target {
                break;
            }
            self.remove_upstream(worst);
        }
    }

    /// Returns the costliest standby that has had its trial. A root keeps every home.
    fn find_worst_upstream(
        &self,
        is_eligible: impl Fn(&Upstream) -> bool,
    ) -> Option<(ConnectionId, Duration)> {
        let head = self.feed.head_position().unwrap_or_default();
        let is_root = self.is_root();
        let is_removable = |upstream: &&Upstream| {
            Some(upstream.connection) != self.feed.source.connection
                && self.now - upstream.requested_at >= TRIAL_DURATION
                && is_eligible(upstream)
                && !(is_root
                    && self
                        .get_homes()
                        .any(|home| home.id() == upstream.relay.id()))
        };
        let removable = self.feed.upstreams.iter().filter(is_removable);
        let worst = removable
            .max_by_key(|upstream| (upstream.answered_at.is_none(), upstream.compute_cost(head)))?;
        Some((worst.connection, worst.compute_cost(head)))
    }

    pub fn get_homes(&self) -> impl Iterator<Item = &Advertisement> {
        self.placement
            .get_relays(self.context.control.records().roster(), 0..HOME_COUNT)
    }

    fn add_homes(&mut self) {
        while let Some((rank, home)) = self.find_candidate_home() {
            let is_lower = rank < self.placement.own_rank();
            let kind = if is_lower {
                UpstreamKind::Parent
            } else {
                UpstreamKind::Passive
            };
            if !self.add_upstream(home, kind) {
                return;
            }
        }
    }

    fn find_candidate_home(&self) -> Option<(usize, Advertisement)> {
        self.get_homes()
            .enumerate()
            .find(|(_, home)| self.is_candidate(home.id(), STARVED_EXCLUSION_DURATION))
            .map(|(rank, home)| (rank, home.clone()))
    }

    /// Walks the storage order as the publisher does past homes that it cannot use. The walk is
    /// short while the homes answer, since the channel is then most likely offline.
    fn add_substitutes(&mut self, is_cut_off: bool) {
        let step_count = self.feed.search.attempt_count as usize;
        let answering = self
            .feed
            .upstreams
            .iter()
            .filter(|upstream| self.is_answering(upstream));
        let step_count = match is_cut_off {
            _ if answering.count() >= 2 * HOME_COUNT - 1 => 1,
            true => step_count * CUT_OFF_STEP_FACTOR,
            false => step_count,
        };
        let depth = (HOME_COUNT * (1 + step_count)).min(MAX_SUBSTITUTE_DEPTH);
        for relay in self
            .context
            .control
            .records()
            .roster()
            .storage_order(self.channel, depth)
            .into_iter()
            .skip(HOME_COUNT)
        {
            if self.is_candidate(relay.id(), STARVED_EXCLUSION_DURATION)
                && !self.add_upstream(relay, UpstreamKind::Passive)
            {
                return;
            }
        }
    }

    /// Prefers a passive upstream that has answered, since it is known to be reachable.
    fn add_detour(&mut self) {
        let reachable = self
            .feed
            .upstreams
            .iter_mut()
            .filter(|upstream| upstream.answered_at.is_some());
        if let Some(upstream) = reachable.min_by_key(|_| self.context.rng.u32(..)) {
            if !self.context.budgets.try_speculative_retry(self.now) {
                return;
            }
            upstream.kind = UpstreamKind::Detour;
            let connection = upstream.connection;
            if self.feed.source.connection == Some(connection) {
                self.feed.source = Source::default();
            }
            return self.subscribe_upstream(connection);
        }
        let mut rng = self.context.rng.fork();
        let is_eligible = |relay: &Advertisement| {
            self.is_candidate(relay.id(), EXCLUSION_DURATION)
                && !self.context.links.is_suspected(relay.id())
        };
        if self.count_active_upstreams() <= MAX_ACTIVE_UPSTREAM_COUNT + 1
            && let Some(relay) = self
                .context
                .control
                .records()
                .roster()
                .sample_relays(&mut rng, 1, is_eligible)
                .pop()
        {
            self.add_upstream(relay, UpstreamKind::Detour);
        }
    }

    /// Tries the lowest ranks of this relay's own tier, which most likely carry the channel.
    fn add_fallback_parent(&mut self) -> bool {
        let own_tier = get_tier_ranks(self.feed.search.tier);
        let end = own_tier.end.min(self.placement.own_rank());
        self.add_parent(own_tier.start..end.min(own_tier.start * 3 / 2)) || self.add_parent(0..end)
    }

    /// Subscribes to the best candidate among `ranks`, and returns whether there was one.
    fn add_parent(&mut self, ranks: Range<usize>) -> bool {
        let mut rng = self.context.rng.fork();
        let links = &self.context.links;
        let exclusion = if self.feed.search.attempt_count > 0 {
            STARVED_EXCLUSION_DURATION
        } else {
            EXCLUSION_DURATION
        };
        // A parent beyond the swarm would have to fetch the channel for this relay alone.
        let carrier_count = self
            .feed
            .search
            .width
            .saturating_sub(ranks.start)
            .max(ranks.len() / 8)
            .max(MAX_ACTIVE_UPSTREAM_COUNT);
        let candidates = self
            .placement
            .get_relays(self.context.control.records().roster(), ranks)
            .enumerate();
        let best = candidates
            .filter(|(_, relay)| self.is_candidate(relay.id(), exclusion))
            .min_by_key(|&(index, relay)| {
                (
                    links.is_suspected(relay.id()),
                    self.is_too_small(relay),
                    index >= carrier_count,
                    self.feed
                        .upstreams
                        .iter()
                        .any(|upstream| upstream.relay.domain() == relay.domain()),
                    links
                        .estimate_round_trip(relay)
                        .map_or(u128::MAX, |time| time.as_millis() / ROUND_TRIP_STEP_MS),
                    rng.u32(..)
                        / relay
                            .certificate
                            .weight_mbit
                            .clamp(1, gust_log::MAX_RANK_WEIGHT_MBIT),
                )
            });
        best.map(|(_, relay)| relay.clone())
            .is_some_and(|relay| self.add_upstream(relay, UpstreamKind::Parent))
    }

    /// A small parent cannot send a backlog in time. Reported load is ignored, since the idle relays
    /// are often the malicious ones.
    fn is_too_small(&self, relay: &Advertisement) -> bool {
        convert_mbit(relay.certificate.weight_mbit)
            < get_rate(Some(self.feed)) * MIN_PARENT_STREAM_COUNT
    }

    fn is_candidate(&self, relay: RelayId, exclusion: Duration) -> bool {
        relay != self.context.control.advertisement().id()
            && self
                .feed
                .upstreams
                .iter()
                .all(|upstream| upstream.relay.id() != relay)
            && self.context.links.can_dial(self.now, relay)
            && !self
                .feed
                .search
                .excluded
                .iter()
                .any(|&(excluded, time)| excluded == relay && self.now - time < exclusion)
    }

    /// Returns false if the retry budget does not allow the subscription or the dial.
    fn add_upstream(&mut self, relay: Advertisement, kind: UpstreamKind) -> bool {
        let is_free = !self.feed.search.is_started || self.context.links.is_dialling(relay.id());
        let is_required = self.get_homes().any(|home| *home == relay)
            || kind != UpstreamKind::Passive && self.count_active_upstreams() < UPSTREAM_TARGET;
        let budgets = &mut self.context.budgets;
        let is_granted = is_free
            || if is_required {
                budgets.try_retry(self.now)
            } else {
                budgets.try_speculative_retry(self.now)
            };
        if !is_granted {
            return false;
        }
        let connection = self.context.open_link(&relay);
        self.context.links.add_channel(connection, self.channel);
        self.feed
            .upstreams
            .push(Upstream::new(self.now, connection, relay, kind));
        if self.context.links.round_trip(connection).is_some() {
            self.subscribe_upstream(connection);
        }
        true
    }

    fn remove_upstream(&mut self, connection: ConnectionId) {
        let (now, feed, context) = (self.now, &mut *self.feed, &mut *self.context);
        feed.search
            .excluded
            .retain(|&(_, time)| now - time < EXCLUSION_DURATION);
        for upstream in feed
            .upstreams
            .extract_if(.., |upstream| upstream.connection == connection)
        {
            // A link that ended has a backoff of its own.
            if context.links.contains(connection) {
                feed.search.excluded.push((upstream.relay.id(), now));
            }
        }
        if feed.source.connection == Some(connection) {
            feed.source = Source::default();
        }

        context
            .links
            .remove_channel(now, &mut context.outbox, connection, self.channel);
    }

    fn is_answering(&self, upstream: &Upstream) -> bool {
        upstream.answered_at.is_some()
            && !self
                .context
                .links
                .is_unresponsive(self.now, upstream.connection)
    }

    fn count_active_upstreams(&self) -> usize {
        self.feed
            .upstreams
            .iter()
            .filter(|upstream| upstream.kind != UpstreamKind::Passive)
            .count()
    }

    fn has_own_viewers(&self) -> bool {
        self.subscribers
            .iter()
            .any(|(_, subscriber)| subscriber.role == Role::Viewer && subscriber.receives_media())
    }
}

impl Search {
    fn next_attempt_at(&self) -> Instant {
        let doublings = (self.attempt_count / ATTEMPTS_PER_DOUBLING).min(MAX_INTERVAL_DOUBLINGS);
        self.attempted_at + SEARCH_INTERVAL * (1 << doublings)
    }
}
