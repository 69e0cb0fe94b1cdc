//! Lets a standby take over before it has announced the missing part. See `journal/silent-sources.md`.
//!
//! A relay whose next part is late sends [`crate::LiveMessage::Waiting`] to those that it pushes to. A push that
//! is silent for longer has therefore failed, and only its own receivers hedge it. All tiers do so at the same
//! time, while the publisher is still moving to another home.

use std::time::Duration;

use gust_log::Position;

use super::assignment::{Assignment, Kind};
use super::{Action, Arrival, Demand, Peer, REPEAT_RESERVE, Scheduler};
use crate::{ConnectionId, Instant, RetryBudget};

/// Time beyond the usual interval between parts after which a relay sends `Waiting`.
pub const WAITING_DELAY: Duration = Duration::from_millis(50);
/// Least time between two `Waiting` of a feed, so that an overload does not add one to each part.
pub const WAITING_INTERVAL: Duration = Duration::from_millis(700);
/// A busy host pauses for this long, however near it is.
const MIN_PAUSE: Duration = Duration::from_millis(80);
/// Time beyond a round trip for the answer to a subscription.
const ANSWER_MARGIN: Duration = Duration::from_millis(40);
/// The most parts that open a congestion window.
const MAX_WINDOW_PART_COUNT: u16 = 10;

impl Scheduler {
    /// Returns the number of pushes that have sent neither a part nor any other answer in time.
    pub fn count_silent_pushes(&self) -> usize {
        self.iter_pushes().filter(|push| push.is_silent).count()
    }

    /// Returns whether there is a push, and every push is silent.
    pub fn is_silent(&self) -> bool {
        self.source().is_some() && self.iter_pushes().all(|push| push.is_silent)
    }

    /// Returns when a push next counts as silent, in a stream with a part every `part_interval`.
    pub fn find_silence_deadline(&self, part_interval: Duration) -> Option<Instant> {
        let deadlines = self.iter_pushes().filter(|push| !push.is_silent);
        (deadlines.filter_map(|push| self.get_silence_deadline(push, part_interval))).min()
    }

    fn get_silence_deadline(&self, push: &Assignment, part_interval: Duration) -> Option<Instant> {
        let peer = (self.find_peer(push.connection)).filter(|peer| !peer.is_waiting())?;
        let timeout = match peer.received_at() > push.asked_at {
            true => part_interval + WAITING_DELAY + peer.estimate_jitter(),
            false => ANSWER_MARGIN,
        };
        // One lost packet delays everything on the connection by a round trip.
        let delay = peer.estimate().round_trip().max(MIN_PAUSE) + self.downlink.transfer_time();
        let next_notice_at = peer.waiting_at() + WAITING_INTERVAL + peer.estimate_jitter();
        Some((peer.received_at().max(push.asked_at) + timeout).max(next_notice_at) + delay)
    }

    /// Asks standbys to push if every push is silent. Returns when that is next due.
    pub(super) fn hedge_silent_pushes(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_idle: &impl Fn(ConnectionId) -> bool,
        budget: &mut RetryBudget,
    ) -> Option<Instant> {
        // Behind the live edge, the deadlines of the missing parts decide.
        let received_at = self.source()?.received_at();
        let is_at_edge = (demand.wants.first())
            .is_none_or(|want| want.announced_at + demand.part_interval >= received_at);
        let frontier = (demand.frontier)
            .filter(|_| is_at_edge && demand.max_standby_count > 0 && self.downlink.is_fast());
        for index in 0..self.assignments.len() {
            let push = &self.assignments[index];
            let is_silent = push.kind != Kind::Request
                && frontier.is_some()
                && (self.get_silence_deadline(push, demand.part_interval))
                    .is_some_and(|deadline| now >= deadline.max(demand.excused_until));
            self.assignments[index].is_silent = is_silent;
        }
        // If the standbys are silent too, the cause may be the receiver's own link.
        let push_count = self.iter_pushes().count();
        if let Some(frontier) =
            frontier.filter(|_| self.is_silent() && push_count <= demand.max_standby_count)
        {
            for connection in self.select_standbys(now, frontier, demand, is_idle) {
                if budget.has_capacity(now, REPEAT_RESERVE + 1) && budget.try_acquire(now) {
                    self.start_push(now, connection, Some(frontier));
                    // Unlike one that has just announced a part, it has yet to show that it runs.
                    (self.find_peer_mut(connection))?.set_waiting(false);
                }
            }
        }
        let deadline = frontier.and(self.find_silence_deadline(demand.part_interval))?;
        Some(deadline.max(demand.excused_until)).filter(|&deadline| deadline > now)
    }

    /// Returns the best standby, and further ones that need not fetch the payloads first.
    fn select_standbys(
        &self,
        now: Instant,
        frontier: Position,
        demand: &Demand,
        is_idle: &impl Fn(ConnectionId) -> bool,
    ) -> Vec<ConnectionId> {
        // A thinned standby announces one part a second, and the silence has lasted a few more.
        let announced_by = now - demand.part_interval * 4;
        let mut standbys: Vec<_> = (self.peers.iter())
            .filter(|peer| is_idle(peer.connection()) && !self.is_pushing(peer.connection()))
            .filter(|peer| peer.is_announcing(announced_by) && !peer.is_overdue())
            .collect();
        standbys.sort_by_key(|peer| {
            let cost = peer.estimate_risk(now) + peer.estimate_response_time(0) + peer.lateness();
            (!peer.has_announced(frontier), cost)
        });
        (standbys.iter().enumerate())
            .filter(|(index, peer)| *index == 0 || peer.is_warm())
            .map(|(_, peer)| peer.connection())
            .take(demand.max_standby_count)
            .collect()
    }

    /// Counts a miss against each silent push. Call it when another peer has delivered.
    pub(super) fn record_silent_misses(&mut self, now: Instant) {
        for push in self.assignments.iter().filter(|push| push.is_silent) {
            let mut peers = self.peers.iter_mut();
            if let Some(peer) = peers.find(|peer| peer.connection() == push.connection) {
                peer.record_miss(now);
            }
        }
    }

    /// Returns a standby that has steadily announced parts `min_gain` before the source delivered them.
    pub fn find_earlier_standby(&self, now: Instant, min_gain: Duration) -> Option<ConnectionId> {
        let source = self.source().filter(|_| {
            self.is_settled() && self.downlink.is_fast() && !self.downlink.is_full(now)
        })?;
        let limit = source
            .get_steady_lateness()?
            .checked_sub(min_gain + self.downlink.transfer_time())?;
        let standbys = self.peers.iter().filter(|peer| {
            peer.is_announcing(now) && peer.miss_count() == 0 && peer.lateness() < limit
        });
        standbys
            .min_by_key(|peer| peer.lateness())
            .map(Peer::connection)
    }

    /// Requests one round trip of the stream again from each new standby, up to `arrival`. That takes its
    /// connection through TCP slow start, which would otherwise add two or three round trips to a failover.
    pub(super) fn open_standby_windows(&mut self, now: Instant, arrival: &Arrival) {
        if !self.is_settled() || !self.downlink.is_fast() {
            return;
        }
        let Position { sequence, part } = arrival.position;
        let is_due = |peer: &&mut Peer| peer.needs_window(now, arrival);
        for peer in self.peers.iter_mut().filter(is_due) {
            let part_count = peer
                .estimate()
                .round_trip()
                .div_duration_f32(arrival.duration) as u16;
            if let Some(first) = part.checked_sub(part_count.min(MAX_WINDOW_PART_COUNT)) {
                peer.record_window_request();
                let positions = Position::new(sequence, first)..=arrival.position;
                (self.actions).push_back((peer.connection(), Action::Request(positions)));
            }
        }
    }
}
