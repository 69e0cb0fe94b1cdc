//! Decides which peer sends the next parts of a live feed.
//!
//! Each missing part belongs to an **assignment**: a push, which is an open range, or a request. An
//! assignment that misses its deadline is hedged at the peer with the earliest expected arrival. The
//! first to deliver wins, and the loser is cancelled. `journal/scheduler.md` has the measurements.

mod assignment;
mod demand;
mod downlink;
mod estimate;
mod peer;
mod slow_link;
mod standby;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, Position};

use self::assignment::{Assignment, Kind, REQUEST_LIFETIME};
pub use self::demand::{Action, Arrival, Demand, Want};
use self::downlink::{Downlink, MAX_CREDIT, get_transfer_limit};
pub use self::estimate::{INITIAL_WINDOW_BYTES, PeerEstimate};
pub use self::peer::{Coalescing, Peer};
pub use self::standby::{WAITING_DELAY, WAITING_INTERVAL};
use crate::{ConnectionId, Instant, RetryBudget};

/// The end of a push.
const LAST_POSITION: Position = Position::new(u64::MAX, u16::MAX);
/// Time beyond an expected arrival, for jitter and for a part that was forwarded out of order.
const SLACK: Duration = Duration::from_millis(100);
/// Round trips from a request until a new connection has reached several times the stream's rate.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 6;
/// Retries that requests leave for finding a source, which matters more than a skipped part.
const REQUEST_RESERVE: u64 = 2;
/// Retries that hedges at overdue peers leave for a search, which peers that withhold would otherwise stop.
const REPEAT_RESERVE: u64 = 6;
/// A peer that is expected this much earlier overtakes a push that has yet to deliver.
const MIN_GAIN: Duration = Duration::from_millis(170);
/// Time for the longest part on a link of 1.2 Mbit/s.
const KEYFRAME_TRANSFER_TIME: Duration = Duration::from_millis(450);
/// A source with this many more misses than a standby is replaced although it delivers.
const MAX_MISS_COUNT: u8 = 2;

/// Assigns the parts of one channel to peers. Drain [`Scheduler::poll_action`] after each call.
#[derive(Debug, Default)]
pub struct Scheduler {
    peers: Vec<Peer>,
    /// The oldest first.
    assignments: Vec<Assignment>,
    actions: VecDeque<(ConnectionId, Action)>,
    downlink: Downlink,
    /// Until when duplicates are expected, because they were in flight at a cancellation.
    draining_until: Instant,
    /// When the second part of an overdue push, or the first of a join, is due. No other peer joins the race before.
    next_hedge_at: Instant,
}

impl Scheduler {
    /// Adds a peer that has been asked for headers or parts, unless it is known.
    pub fn add_peer(&mut self, now: Instant, connection: ConnectionId, estimate: PeerEstimate) {
        if self.find_peer(connection).is_none() {
            self.peers.reserve_exact(1);
            self.peers.push(Peer::new(now, connection, estimate));
        }
    }

    /// Forgets the other peers and their assignments.
    pub fn retain_peers(&mut self, is_kept: impl Fn(ConnectionId) -> bool) {
        self.peers.retain(|peer| is_kept(peer.connection()));
        self.peers.shrink_to_fit();
        self.assignments
            .retain(|assignment| is_kept(assignment.connection));
    }

    /// Returns the peer on `connection`.
    pub fn find_peer(&self, connection: ConnectionId) -> Option<&Peer> {
        self.peers
            .iter()
            .find(|peer| peer.connection() == connection)
    }

    /// Returns the peer on `connection`, to record its headers and replies.
    pub fn find_peer_mut(&mut self, connection: ConnectionId) -> Option<&mut Peer> {
        self.peers
            .iter_mut()
            .find(|peer| peer.connection() == connection)
    }

    /// Returns the peer with the oldest push.
    pub fn source(&self) -> Option<&Peer> {
        self.find_peer(self.iter_pushes().next()?.connection)
    }

    /// Returns whether exactly one peer pushes, and nothing else is assigned.
    pub fn is_settled(&self) -> bool {
        matches!(&self.assignments[..], [only] if only.kind == Kind::Push)
    }

    /// Returns the number of pushes that have missed their deadline.
    pub fn count_overdue_pushes(&self) -> usize {
        self.iter_pushes().filter(|push| push.is_overdue).count()
    }

    /// Returns whether the peer on `connection` has a push or a request.
    pub fn is_assigned(&self, connection: ConnectionId) -> bool {
        self.assignments
            .iter()
            .any(|assignment| assignment.connection == connection)
    }

    /// Returns whether some peer is within its time to deliver `position`.
    pub fn is_in_flight(&self, position: Position) -> bool {
        self.assignments.iter().any(|assignment| {
            assignment.is_pending(position)
                && self
                    .find_peer(assignment.connection)
                    .is_some_and(|peer| peer.head().is_some())
        })
    }

    /// Returns whether parts of `duration` fill a link of at most three times the stream's rate.
    pub fn is_downlink_saturated(&self, now: Instant, duration: Duration) -> bool {
        self.downlink.is_full(now) && self.downlink.transfer_time() * 3 >= duration
    }

    /// Returns whether the receiver's link carries under three times the stream's rate.
    pub fn is_downlink_slow(&self) -> bool {
        self.downlink.is_slow()
    }

    /// Returns whether a slow link is busy with the missing parts, so that no other peer would be faster.
    pub fn is_downlink_limiting(&self) -> bool {
        self.downlink.has_slow_part()
            && self
                .iter_pushes()
                .any(|push| !push.is_overdue && push.progressed_at.is_some())
    }

    /// Returns the next message and its recipient.
    pub fn poll_action(&mut self) -> Option<(ConnectionId, Action)> {
        self.actions.pop_front()
    }

    /// Asks the peer on `connection` to push, as a hedge if another one does.
    pub fn start_push(&mut self, now: Instant, connection: ConnectionId, start: Option<Position>) {
        self.assign_push(now, connection, start, Kind::Push);
    }

    /// Lets the peer on `connection` replace a working source, if its parts from `start` on are at most
    /// `tolerance` later.
    pub fn start_trial(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        start: Option<Position>,
        tolerance: Duration,
    ) {
        if let Some(peer) = self.find_peer(connection) {
            // Slow start must also clear the queue that builds up meanwhile.
            let ends_at =
                now + peer.estimate_response_time(MAX_PART_LENGTH as u32) * 2 + MAX_CREDIT * 2;
            let slow_start = peer.estimate().round_trip() * 2;
            let max_wait = (self.source()).map_or(Duration::MAX, |source| {
                source.lateness() + MAX_CREDIT + slow_start
            });
            self.assign_push(
                now,
                connection,
                start,
                Kind::Trial {
                    ends_at,
                    tolerance,
                    max_wait,
                },
            );
        }
    }

    /// Ends every assignment.
    pub fn cancel_all(&mut self, now: Instant) {
        self.cancel_assignments(now, |_| true);
    }

    /// Cancels every queued part, and has the source push again from `start`.
    pub fn restart_push(&mut self, now: Instant, start: Option<Position>) {
        let working = self.iter_pushes().find(|push| !push.is_overdue);
        let Some(connection) = working
            .or(self.iter_pushes().next())
            .map(|push| push.connection)
        else {
            return;
        };
        self.cancel_assignments(now, |other| other.connection != connection);
        self.assignments.clear();
        self.actions.push_back((
            connection,
            Action::Cancel(Position::default()..=LAST_POSITION),
        ));
        self.start_push(now, connection, start);
    }

    /// Withdraws the parts before `position`, which the receiver has given up.
    pub fn cancel_before(&mut self, now: Instant, position: Position) {
        let last = get_previous(position);
        for assignment in &mut self.assignments {
            if assignment.first < position && position <= assignment.last {
                let first = std::mem::replace(&mut assignment.first, position);
                (assignment.asked_at, assignment.progressed_at) = (now, None);
                self.actions
                    .push_back((assignment.connection, Action::Cancel(first..=last)));
                self.draining_until = now + REQUEST_LIFETIME;
            }
        }
    }

    /// Forgets the positions above `highest`, which a revoked key signed, and the misses they caused.
    pub fn reset_positions(&mut self, highest: Position) {
        self.peers
            .iter_mut()
            .for_each(|peer| peer.reset_head(highest));
        for assignment in &mut self.assignments {
            (assignment.first, assignment.is_overdue) = (assignment.first.min(highest), false);
            assignment.trimmed_until = Position::default();
        }
    }

    /// Records a part, and ends the race that it decides.
    pub fn record_part(&mut self, now: Instant, connection: ConnectionId, arrival: &Arrival) {
        let Some(peer) = self.find_peer_mut(connection) else {
            return;
        };
        let round_trip = peer.estimate().round_trip();
        let slow_start = round_trip * SLOW_START_ROUND_TRIP_COUNT;
        let latency = peer.estimate().estimate_latency(arrival.length.into());
        peer.record_part(now, arrival);
        let position = arrival.position;
        let is_skipped = arrival.is_new && self.assign_skipped_parts(now, connection, position);
        let index = self.assignments.iter().rposition(|assignment| {
            assignment.connection == connection && assignment.covers(position)
        });
        let assignment = index.map(|index| &self.assignments[index]);
        // An unrequested duplicate earns no peer any time. Those of a push from a position were
        // requested, and fill the link while a slower peer of a race sends its backlog.
        let is_expected = assignment.map_or(now < self.draining_until, |assignment| {
            assignment.kind != Kind::Push || assignment.start != Position::default()
        });
        if arrival.is_new || is_expected {
            let is_restart = arrival.is_new
                && assignment.is_some_and(|assignment| {
                    now - assignment.asked_at < slow_start
                        || assignment.is_overdue
                        || assignment.progressed_at.is_none()
                });
            // A part that was asked for late has not been in transfer since its announcement, and a lost
            // packet costs a round trip on any link.
            let asked_at = assignment.map_or(Instant::default(), |assignment| assignment.asked_at);
            let latency = latency + (asked_at - arrival.announced_at) + round_trip;
            self.downlink.record_part(now, arrival, is_restart, latency);
        }
        let Some(index) = index else {
            return;
        };
        let assignment = &mut self.assignments[index];
        if assignment.kind == Kind::Push
            && assignment.is_overdue
            && assignment.first == assignment.start
        {
            self.next_hedge_at = now + round_trip + get_transfer_limit(arrival.duration) + SLACK;
        }
        (assignment.first, assignment.is_silent) = (arrival.next_position, false);
        let kind = assignment.kind;
        let is_winner = arrival.is_new
            || matches!(kind, Kind::Trial { tolerance, .. } if now - arrival.announced_at < tolerance);
        if !is_winner {
            // A trial doubles the download, which a slow link cannot carry.
            let is_lost = matches!(kind, Kind::Trial { max_wait, .. } if now - arrival.announced_at > max_wait);
            return self.cancel_assignments(now, |other| is_lost && other.connection == connection);
        }
        self.end_race(now, index, arrival);
        if is_skipped && let Some(index) = self.find_push(connection) {
            self.end_race(now, index, arrival);
        }
        self.open_standby_windows(now, arrival);
    }

    /// Returns whether the push on `connection` had skipped `position`. A relay that fetches a backlog
    /// then sends the rest of it too, which competes with the other peers as a request does.
    fn assign_skipped_parts(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        position: Position,
    ) -> bool {
        let push = self
            .find_push(connection)
            .map(|index| &self.assignments[index]);
        let Some(push) = push.filter(|push| (push.start..push.first).contains(&position)) else {
            return false;
        };
        let positions = position..=get_previous(push.first);
        let mut assignments = self.assignments.iter();
        if !assignments.any(|other| other.connection == connection && other.covers(position)) {
            (self.assignments).push(Assignment::new(now, connection, Kind::Request, positions));
        }
        true
    }

    /// Cancels the competitors of the assignment at `index`, which has won with `arrival`.
    fn end_race(&mut self, now: Instant, index: usize, arrival: &Arrival) {
        let (assignment, position) = (&mut self.assignments[index], arrival.position);
        let Assignment {
            connection,
            kind,
            asked_at,
            ..
        } = *assignment;
        // One part that is long overdue may be a trickle. Only a second shows that the peer has resumed.
        let (is_first, last) = (assignment.progressed_at.is_none(), assignment.last);
        let resumed_after = (assignment.progressed_at.replace(now)).max(Some(arrival.announced_at));
        if assignment.is_overdue && resumed_after < Some(now - MAX_CREDIT * 2) {
            return;
        }
        assignment.is_overdue = false;
        if kind == Kind::Request {
            let skipping = (self
                .iter_pushes()
                .map(|push| (push.connection, push.start..push.first)))
            .find(|(other, passed)| *other != connection && passed.contains(&position));
            if let Some((other, _)) = skipping {
                if is_first {
                    self.actions
                        .push_back((other, Action::Cancel(position..=last)));
                }
                if let Some(peer) = self.find_peer_mut(other) {
                    peer.record_miss(now);
                }
            }
            return self.cancel_assignments(now, |other| {
                other.kind == Kind::Request
                    && other.connection != connection
                    && other.covers(position)
            });
        }
        assignment.kind = Kind::Push;
        self.record_silent_misses(now);
        let is_reliable = self.downlink.is_full(now)
            || self.source().is_some_and(|source| source.miss_count() == 0);
        // The earlier parts of a replaced source that is sending are probably in flight.
        for other in &mut self.assignments {
            if (is_reliable || other.asked_at > asked_at)
                && other.kind == Kind::Push
                && !other.is_overdue
                && !other.is_silent
                && other.first < position
            {
                let action = Action::Cancel(position..=LAST_POSITION);
                self.actions
                    .extend([Action::StopPush, action].map(|action| (other.connection, action)));
                (other.kind, other.last) = (Kind::Request, get_previous(position));
            }
        }
        self.cancel_assignments(now, |other| {
            other.connection != connection
                && match other.kind {
                    Kind::Request => false,
                    Kind::Push => true,
                    Kind::Trial { .. } => other.is_overdue || other.asked_at <= asked_at,
                }
        });
    }

    /// Makes the assignments that are due, and returns the next deadline. Only a peer that `is_idle`,
    /// with no unanswered message, is asked. Each new peer in a race costs one retry of `budget`.
    pub fn assign_parts(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_idle: impl Fn(ConnectionId) -> bool,
        budget: &mut RetryBudget,
    ) -> Option<Instant> {
        self.peers
            .iter_mut()
            .for_each(|peer| peer.forget_old_misses(now));
        self.end_finished_assignments(now, demand);
        self.trim_push(demand);
        self.mark_overdue_assignments(now, demand);
        self.assign_pushes(now, demand, &is_idle, budget);
        let silence_deadline = self.hedge_silent_pushes(now, demand, &is_idle, budget);
        let reorder_deadline = self.assign_requests(now, demand, &is_idle, budget);
        let trial_deadlines =
            self.assignments
                .iter()
                .filter_map(|assignment| match assignment.kind {
                    Kind::Trial { ends_at, .. } => Some(ends_at).filter(|&ends_at| ends_at > now),
                    _ => None,
                });
        let hedge_deadline = Some(self.next_hedge_at).filter(|&time| time > now);
        let deadlines = trial_deadlines
            .chain(reorder_deadline)
            .chain(hedge_deadline)
            .chain(silence_deadline)
            .min();
        self.mark_overdue_assignments(now, demand)
            .into_iter()
            .chain(deadlines)
            .min()
    }

    fn end_finished_assignments(&mut self, now: Instant, demand: &Demand) {
        self.assignments.retain(|assignment| {
            assignment.kind != Kind::Request
                || assignment.first <= assignment.last && !assignment.has_expired(now)
        });
        let has_source =
            (self.iter_pushes()).any(|push| push.kind == Kind::Push && !push.is_overdue);
        let source = self.source().map(Peer::connection);
        self.cancel_assignments(now, |assignment| match assignment.kind {
            Kind::Request => assignment.find_want(demand).is_none(),
            Kind::Trial { ends_at, .. } if has_source && now >= ends_at => true,
            _ => Some(assignment.connection) != source && assignment.has_expired(now),
        });
    }

    /// Withdraws from the winner of a race the later parts that the losers delivered.
    fn trim_push(&mut self, demand: &Demand) -> Option<()> {
        let frontier = demand
            .frontier
            .filter(|_| self.iter_pushes().count() == 1)?;
        let push = (self.assignments.iter_mut())
            .find(|push| push.kind == Kind::Push && push.progressed_at.is_some())?;
        let hole = (demand.wants.iter()).rfind(|want| !demand.is_beyond_frontier(want));
        let first = hole.map_or(push.first, |want| get_next(*want.positions.end()));
        let first = first.max(push.first).max(push.trimmed_until);
        if first < frontier {
            push.trimmed_until = frontier;
            let action = Action::Cancel(first..=get_previous(frontier));
            self.actions.push_back((push.connection, action));
        }
        Some(())
    }

    /// Judges each assignment by the first want that it covers. Returns the earliest future deadline.
    fn mark_overdue_assignments(&mut self, now: Instant, demand: &Demand) -> Option<Instant> {
        self.downlink
            .record_idle(demand.wants.first()?.announced_at);
        let deadlines = (0..self.assignments.len()).filter_map(|index| {
            let assignment =
                Some(&self.assignments[index]).filter(|assignment| !assignment.is_overdue)?;
            let (connection, want) = (assignment.connection, assignment.find_want(demand)?);
            let deadline = self.get_deadline(assignment, self.find_peer(connection)?, want, demand);
            let deadline = deadline.max(demand.excused_until);
            if deadline <= now {
                self.assignments[index].is_overdue = true;
                self.find_peer_mut(connection)?.record_miss(now);
            }
            (deadline > now).then_some(deadline)
        });
        deadlines.min()
    }

    fn get_deadline(
        &self,
        assignment: &Assignment,
        peer: &Peer,
        want: &Want,
        demand: &Demand,
    ) -> Instant {
        let round_trip = peer.estimate().round_trip();
        let response_time = peer.estimate_response_time(want.length)
            + self.downlink.transfer_time()
            + SLACK.max(round_trip * 2 / 3);
        let deadline = (peer.get_push_deadline(want.announced_at, demand.part_interval))
            .max(assignment.asked_at + response_time);
        let transfer_time = get_transfer_limit(want.duration);
        let started_at = want.announced_at.max(assignment.asked_at);
        let pause = transfer_time + round_trip + SLACK;
        let is_shared = self.assignments.len() > 1 || self.draining_until > want.announced_at;
        let deadline = (self.downlink.find_slow_deadline(want.duration, is_shared))
            .map_or(deadline, |time| deadline.max(time + round_trip));
        self.downlink
            .extend_deadline(deadline, started_at, assignment.progressed_at, pause)
    }

    /// Appoints a source, or hedges one that is overdue.
    fn assign_pushes(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_idle: &impl Fn(ConnectionId) -> bool,
        budget: &mut RetryBudget,
    ) {
        let want = demand
            .wants
            .iter()
            .find(|want| demand.is_beyond_frontier(want));
        let length = want.map_or(MAX_PART_LENGTH as u32, |want| want.length);
        let may_repeat = self.source().is_none() || budget.has_capacity(now, REPEAT_RESERVE + 1);
        let mut candidates: Vec<_> = (self.peers.iter())
            .filter(|peer| may_repeat || !peer.is_overdue())
            .filter(|peer| is_idle(peer.connection()) && !self.is_pushing(peer.connection()))
            .filter(|peer| want.is_none_or(|want| peer.has_announced(*want.positions.start())))
            .collect();
        candidates.sort_by_key(|peer| peer.estimate_cost(now, length));
        let Some(&best) = candidates.first() else {
            return;
        };
        let candidates: Vec<_> = candidates.iter().map(|peer| peer.connection()).collect();
        let Some(source) = self.source() else {
            return self.start_push(now, candidates[0], demand.frontier);
        };
        let is_unreliable = source.miss_count() >= best.miss_count().saturating_add(MAX_MISS_COUNT);
        let hedge_count = want.map_or(0, |want| self.count_due_hedges(now, want, best, is_idle));
        // A source that is sending would stay ahead of a peer that starts where it is.
        let is_sending = want.is_some_and(|want| {
            source.has_delivered_since(want.announced_at.max(now - MAX_CREDIT))
        });
        if hedge_count > 0 && (is_unreliable || is_sending) {
            if budget.try_acquire(now) {
                let start = demand.edge.filter(|_| is_sending);
                self.start_trial(
                    now,
                    candidates[0],
                    start.or(demand.frontier),
                    Duration::ZERO,
                );
            }
            return;
        }
        for connection in candidates.into_iter().take(hedge_count) {
            if budget.try_acquire(now) {
                self.start_push(now, connection, demand.frontier);
            }
        }
    }

    /// Returns how many peers join the race for `want`. Each peer that answers but withholds adds one,
    /// so a run of them costs few rounds.
    fn count_due_hedges(
        &self,
        now: Instant,
        want: &Want,
        best: &Peer,
        is_idle: &impl Fn(ConnectionId) -> bool,
    ) -> usize {
        let arrival_at = now + best.estimate_response_time(want.length) + MIN_GAIN;
        let is_overtaken = |push: &Assignment| {
            push.progressed_at.is_none()
                && best.is_warm()
                && best.miss_count() == 0
                && self.find_peer(push.connection).is_some_and(|peer| {
                    arrival_at < push.asked_at + peer.estimate_response_time(want.length)
                })
        };
        if now < self.next_hedge_at
            || self
                .iter_pushes()
                .any(|push| !push.is_overdue && !push.is_silent && !is_overtaken(push))
        {
            return 0;
        }
        let withheld = self
            .iter_pushes()
            .filter(|push| push.is_overdue && is_idle(push.connection));
        withheld.count().max(1)
    }

    /// Requests the wants that no push will bring. Returns when a skipped part is next due.
    fn assign_requests(
        &mut self,
        now: Instant,
        demand: &Demand,
        is_idle: &impl Fn(ConnectionId) -> bool,
        budget: &mut RetryBudget,
    ) -> Option<Instant> {
        let old_count = self.assignments.len();
        let (mut deadline, mut previous_last) = (None, None);
        for want in demand.wants {
            let (first, last) = want.positions.clone().into_inner();
            let previous_last = previous_last.replace(last).filter(|_| want.is_adjacent);
            let is_pending = |assignment: &Assignment| assignment.is_pending(first);
            if demand.is_beyond_frontier(want) && self.iter_pushes().any(|push| push.covers(first))
                || self.assignments.iter().any(is_pending)
            {
                continue;
            }
            if now < want.announced_at + SLACK {
                deadline = Some(want.announced_at + SLACK);
                break;
            }
            let is_asked = |peer: &Peer| {
                let mut assignments = self.assignments.iter();
                assignments
                    .any(|other| other.connection == peer.connection() && other.covers(first))
            };
            let peers = (self.peers.iter()).filter(|peer| {
                peer.has_announced(first) && is_idle(peer.connection()) && !is_asked(peer)
            });
            // A push forwards a part whenever it can, so its peer is the last to ask for a skipped one.
            let has_skipped = |peer: &Peer| {
                (self.iter_pushes())
                    .any(|push| push.connection == peer.connection() && push.start <= first)
            };
            let Some(peer) =
                peers.min_by_key(|peer| (has_skipped(peer), peer.estimate_cost(now, want.length)))
            else {
                continue;
            };
            let (connection, is_delivering) = (peer.connection(), peer.is_delivering(now));
            let new_request = self.assignments[old_count..].last_mut();
            match new_request.filter(|request| request.connection == connection) {
                Some(request) if Some(request.last) == previous_last => request.last = last,
                request
                    if is_delivering
                        || request.is_some()
                        || budget.has_capacity(now, REQUEST_RESERVE + 1)
                            && budget.try_acquire(now) =>
                {
                    self.assignments.push(Assignment::new(
                        now,
                        connection,
                        Kind::Request,
                        first..=last,
                    ));
                }
                _ => break,
            }
        }
        for request in &self.assignments[old_count..] {
            let action = Action::Request(request.first..=request.last);
            self.actions.push_back((request.connection, action));
        }
        deadline
    }

    fn assign_push(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        start: Option<Position>,
        kind: Kind,
    ) {
        let positions = start.unwrap_or_default()..=LAST_POSITION;
        if let Some(peer) = self.find_peer_mut(connection) {
            peer.set_waiting(true);
        }
        // Nothing is known of the link yet, and two pushes may be filling it with a keyframe.
        if start.is_none() && !self.downlink.has_received() && self.source().is_some() {
            self.next_hedge_at = now + KEYFRAME_TRANSFER_TIME;
        }
        self.assignments
            .push(Assignment::new(now, connection, kind, positions));
        self.actions.push_back((connection, Action::Push(start)));
    }

    fn cancel_assignments(&mut self, now: Instant, is_cancelled: impl Fn(&Assignment) -> bool) {
        let cancelled: Vec<_> = (self.assignments)
            .extract_if(.., |assignment| is_cancelled(assignment))
            .collect();
        for assignment in cancelled {
            let (connection, last) = (assignment.connection, assignment.last);
            // A peer sends the parts that it skipped once it holds them.
            let first = match self.is_assigned(connection) {
                true => assignment.first,
                false => assignment.first.min(assignment.start),
            };
            if assignment.kind != Kind::Request {
                self.actions.push_back((connection, Action::StopPush));
            }
            self.actions
                .push_back((connection, Action::Cancel(first..=last)));
            self.draining_until = now + REQUEST_LIFETIME;
        }
    }

    fn iter_pushes(&self) -> impl Iterator<Item = &Assignment> {
        self.assignments
            .iter()
            .filter(|assignment| assignment.kind != Kind::Request)
    }

    fn find_push(&self, connection: ConnectionId) -> Option<usize> {
        (self.assignments.iter())
            .position(|other| other.kind != Kind::Request && other.connection == connection)
    }

    fn is_pushing(&self, connection: ConnectionId) -> bool {
        self.find_push(connection).is_some()
    }
}

/// Returns the highest position below `position`.
fn get_previous(position: Position) -> Position {
    match position.part.checked_sub(1) {
        Some(part) => Position::new(position.sequence, part),
        None => Position::new(position.sequence.saturating_sub(1), u16::MAX),
    }
}

/// Returns the lowest position above `position`.
fn get_next(position: Position) -> Position {
    match position.part.checked_add(1) {
        Some(part) => Position::new(position.sequence, part),
        None => Position::new(position.sequence.saturating_add(1), 0),
    }
}
