//! The choice of the home that gets payloads unrequested, and the evidence that replaces it.
//!
//! Replacing it costs uplink, since the recent parts are sent again. Evidence that a full uplink
//! could also produce is therefore discounted, or one failover would cause the next.

use std::time::Duration;

use gust_log::{HOME_COUNT, RelayId};
use gust_wire::{ConnectionId, Instant};

use super::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, TAKEOVER_DURATION};
use super::reputation::Reputation;

/// Time beyond a round trip in which a push home must acknowledge some part. It doubles with each
/// failover in a series, in case the uplink is the cause.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_STALL_DOUBLINGS: u32 = 2;
/// Time after the push home's acknowledgement, beyond the usual time to spread, in which
/// another home must hold the part.
const FORWARDING_TIMEOUT: Duration = Duration::from_millis(300);
/// Time for the other homes to move their subscriptions to a new push home, beyond the round trips:
/// one for that, and two each for TCP slow start to the push home and from it.
const HANDOVER_DURATION: Duration = Duration::from_millis(800);
const HANDOVER_ROUND_TRIP_COUNT: u32 = 5;
/// Further round trips for a part in TCP slow start, granted to a new push home that answers.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 2;
/// Round trips that a first part takes with TCP slow start and one lost packet.
pub(super) const RECOVERY_ROUND_TRIP_COUNT: u32 = 4;
/// Longest interval within one series of requests for pushed parts. It exceeds the longest part.
const COMPLAINT_WINDOW: Duration = Duration::from_millis(1500);
/// A series that no second home confirms replaces the push home after this long. Meanwhile the
/// requesters get their own copies.
const PERSISTENT_COMPLAINT_DURATION: Duration = Duration::from_millis(2600);
/// A push home that stays behind for this long is replaced, in case it is the bottleneck. The
/// duration doubles each time that this does not help.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_BACKLOG_DOUBLINGS: u32 = 4;
/// Period over which the progress through a backlog is measured.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(400);
/// One-way delays within one step count as equal, and the rank decides.
const DELAY_STEP_MS: u128 = 15;
/// Faults after which the next five relays of the storage order are preferred. The swarm does not
/// look for a substitute until it misses parts.
const SUBSTITUTE_PENALTY: u32 = 2;
/// A home that withholds parts gets no further turn before the first substitutes have had one.
pub(super) const WITHHOLDING_PENALTY: u32 = SUBSTITUTE_PENALTY + 1;
/// A push home is late if it forwards this much slower than its distance explains, and is replaced
/// if that would gain as much.
const MAX_EXCESS_DELAY: Duration = Duration::from_millis(100);
/// It must be late for every part in this time, which a keyframe or a lost packet does not cause.
const LATENESS_TIMEOUT: Duration = Duration::from_millis(1500);

/// Returns whether `home` has answered a recent ping or, without one, reacted to its headers.
pub(super) fn is_answering(now: Instant, home: &Home) -> bool {
    match home.latest_ping {
        Some(ping) if now - ping.sent_at < ACKNOWLEDGEMENT_TIMEOUT => ping.answered_at.is_some(),
        _ => home.measure_silence(now) < STALL_TIMEOUT,
    }
}

/// Whether a home has passed on the recent parts that the publisher sent it, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Forwarding {
    Seen,
    Untested,
    NotSeen,
}

/// Orders the candidates for a payload: the fewest faults first, and of those the fastest.
pub(super) fn rank_candidate(
    now: Instant,
    home: &Home,
    forwarding: Forwarding,
) -> impl Ord + use<> {
    let is_doubtful = forwarding == Forwarding::NotSeen || home.reputation.is_suspected();
    let penalty = match forwarding {
        Forwarding::Seen => 0,
        _ => {
            1 + SUBSTITUTE_PENALTY * (home.rank / HOME_COUNT) as u32
                + WITHHOLDING_PENALTY * u32::from(is_doubtful)
        }
    };
    (
        penalty + home.reputation.fault_count() + u32::from(home.is_redialled),
        !is_answering(now, home),
        estimate_delay(home).as_millis() / DELAY_STEP_MS,
        home.rank,
    )
}

/// Returns the time until `home` passes on a part that it is sent.
fn estimate_delay(home: &Home) -> Duration {
    home.estimate_round_trip() / 2 + home.reputation.delay()
}

/// Why a push home is replaced, the least serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// Another home passed a part on during its trial.
    Overtaken,
    /// It does not acknowledge the upload in time.
    Stall,
    /// Some home keeps requesting parts, which may be that home's fault.
    PersistentComplaints,
    Withholding,
}

/// A series of parts that the push home forwarded late.
#[derive(Clone, Copy, Debug)]
struct Lateness {
    started_at: Instant,
    latest_at: Instant,
    min_delay: Duration,
}

/// A series of requests for parts that the push home holds.
#[derive(Debug)]
struct Complaints {
    started_at: Instant,
    latest_at: Instant,
    /// The first home that requested a part which most homes lack.
    first_requester: Option<ConnectionId>,
}

#[derive(Debug)]
pub(super) struct PushHome {
    pub relay: RelayId,
    pub connection: ConnectionId,
    /// The previous push home may have kept older parts from the swarm.
    pub follows_fault: bool,
    selected_at: Instant,
    is_substitute: bool,
    /// Failovers since a push home last kept up.
    series_index: u32,
    /// The previous push home passed on no part.
    follows_failed_handover: bool,
    round_trip: Duration,
    acknowledged_at: Instant,
    /// A recent acknowledgement's time, and its part's capture time in Unix milliseconds.
    checkpoint: Option<(Instant, u64)>,
    /// When another home last received a part from it.
    forwarded_at: Option<Instant>,
    /// When a part last reached most homes through it.
    majority_at: Option<Instant>,
    lateness: Option<Lateness>,
    complaints: Option<Complaints>,
    behind_since: Option<Instant>,
    fault: Option<Fault>,
}

impl PushHome {
    pub fn new(now: Instant, home: &Home, previous: Option<&Self>) -> Self {
        Self {
            relay: home.relay.id(),
            connection: home.connection,
            follows_fault: previous.is_none_or(Self::is_faulty),
            selected_at: now,
            is_substitute: home.is_substitute(),
            series_index: previous.map_or(0, |previous| previous.series_index + 1),
            follows_failed_handover: previous
                .is_some_and(|previous| previous.forwarded_at.is_none()),
            round_trip: home.estimate_round_trip(),
            acknowledged_at: now,
            checkpoint: None,
            forwarded_at: None,
            majority_at: None,
            lateness: None,
            complaints: None,
            behind_since: None,
            fault: None,
        }
    }

    pub fn is_faulty(&self) -> bool {
        self.fault.is_some()
    }

    /// Returns whether the previous failover failed too, and this home has yet to pass a part on.
    pub fn is_on_trial(&self, now: Instant) -> bool {
        self.follows_failed_handover && self.forwarded_at.is_none() && !self.is_established(now)
    }

    /// Gives the push up, because another home has passed a part on.
    pub fn end_trial(&mut self) {
        self.fault.get_or_insert(Fault::Overtaken);
    }

    pub fn is_proven(&self, now: Instant) -> bool {
        self.forwarded_at.is_some() && self.is_established(now)
    }

    pub fn has_forwarded_since(&self, instant: Instant) -> bool {
        self.forwarded_at >= Some(instant)
    }

    pub fn is_late(&self) -> bool {
        self.get_excess_delay().is_some()
    }

    /// Returns whether moving the push to `home` would gain enough time to pay for the handover.
    pub fn is_slower_than(&self, home: &Home) -> bool {
        let delay = self.round_trip / 2 + self.get_excess_delay().unwrap_or_default();
        estimate_delay(home) + MAX_EXCESS_DELAY <= delay
    }

    pub fn update_reputation(&self, now: Instant, is_working: bool, reputation: &mut Reputation) {
        match self.fault {
            Some(Fault::PersistentComplaints) => reputation.add_faults(now, WITHHOLDING_PENALTY),
            _ if !is_working => reputation.add_faults(now, 1),
            _ => {}
        }
        if self.fault == Some(Fault::Withholding) {
            reputation.record_suspicion(now);
        }
        if let Some(delay) = self.get_excess_delay() {
            reputation.record_delay(now, delay);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// Restores the shortest timeouts, because the uplink is known not to be the bottleneck.
    pub fn reset_backoff(&mut self) {
        self.series_index = 0;
    }

    /// Records the acknowledgement of a part captured at `capture_time_ms`. A push home that takes a
    /// backlog faster than it was captured is no bottleneck, and the next one would begin in slow start.
    pub fn record_acknowledgement(&mut self, now: Instant, capture_time_ms: u64) {
        self.acknowledged_at = now;
        let (checked_at, checked_ms) = *self.checkpoint.get_or_insert((now, capture_time_ms));
        if now - checked_at >= PROGRESS_INTERVAL {
            let progress = Duration::from_millis(capture_time_ms.saturating_sub(checked_ms));
            if progress >= (now - checked_at) * 3 / 2 {
                self.behind_since = self.behind_since.and(Some(now));
            }
            self.checkpoint = Some((now, capture_time_ms.max(checked_ms)));
        }
    }

    pub fn record_forwarding(&mut self, now: Instant) {
        self.forwarded_at = Some(now);
    }

    /// Records that `peer` acknowledged a part that the push home acknowledged at `held_since`. The
    /// two are assumed to be as far apart as the more distant one is from the publisher.
    pub fn measure_delay(&mut self, now: Instant, held_since: Instant, peer: &Home) {
        self.majority_at = Some(now);
        let peer_round_trip = peer.estimate_round_trip();
        let distance = self.round_trip.max(peer_round_trip);
        let delay = now - (held_since + (distance + peer_round_trip - self.round_trip) / 2);
        let is_late = delay >= MAX_EXCESS_DELAY && self.is_established(held_since);
        self.lateness = is_late.then(|| Lateness {
            started_at: self.lateness.map_or(now, |series| series.started_at),
            latest_at: now,
            min_delay: self
                .lateness
                .map_or(delay, |series| series.min_delay.min(delay)),
        });
    }

    /// Judges the upload. `oldest_sent_at` is the send time of the oldest unacknowledged part.
    /// Silence counts only while another home answers: otherwise the next choice may be down too.
    pub fn check_progress(
        &mut self,
        now: Instant,
        oldest_sent_at: Option<Instant>,
        is_window_full: bool,
        has_answering_peer: bool,
        home: &Home,
    ) {
        let has_answered = home.last_message_at >= self.selected_at + self.round_trip / 2;
        let sent_at = oldest_sent_at.unwrap_or(now);
        let timeout =
            self.round_trip + STALL_TIMEOUT * (1 << self.series_index.min(MAX_STALL_DOUBLINGS));
        let is_behind = is_window_full || now - sent_at >= self.round_trip + STALL_TIMEOUT;
        if !is_behind && self.is_established(now) {
            self.series_index = 0;
        }
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let slow_start_time = self.round_trip
            * SLOW_START_ROUND_TRIP_COUNT
            * u32::from(has_answered && !self.is_established(now));
        let is_stalled = has_answering_peer
            && now - sent_at.max(self.acknowledged_at) >= timeout + slow_start_time
            || self.is_backlog_overdue(now);
        self.fault = self.fault.max(is_stalled.then_some(Fault::Stall));
    }

    /// Judges a part that has not spread, although this home has held it since `held_since`.
    /// `is_overtaken` means that another home has passed on a part that it received later.
    pub fn check_forwarding(
        &mut self,
        now: Instant,
        held_since: Instant,
        spread_time: Duration,
        is_overtaken: bool,
    ) {
        // A backlog leaves one part after another.
        let idle_since = held_since.max(self.forwarded_at.unwrap_or_default());
        let is_overdue = now - idle_since >= FORWARDING_TIMEOUT + spread_time;
        if is_overdue && (self.is_established(now) || is_overtaken && self.forwarded_at.is_none()) {
            self.fault = Some(Fault::Withholding);
        }
    }

    /// Records that `home` had to request a part that the push home holds. This exposes a push home
    /// that forwards only to its colluders. One home's requests, or those for a part that most homes
    /// hold, may be the requester's own fault, and count only if they persist.
    pub fn record_complaint(&mut self, now: Instant, home: &mut Home, holder_count: usize) {
        // Homes request several parts before they look for a substitute.
        if !self.is_established(now - TAKEOVER_DURATION * u32::from(self.is_substitute)) {
            return;
        }
        let is_supplied = home
            .supplied_at
            .is_some_and(|instant| now - instant < ACKNOWLEDGEMENT_TIMEOUT);
        if is_supplied && holder_count > HOME_COUNT / 2 {
            return;
        }
        self.complaints
            .take_if(|complaints| now - complaints.latest_at >= COMPLAINT_WINDOW);
        let complaints = self.complaints.get_or_insert(Complaints {
            started_at: now,
            latest_at: now,
            first_requester: None,
        });
        complaints.latest_at = now;
        // An overloaded home supplies most homes, only late. A failover would add to every home's load.
        let is_supplying = self
            .majority_at
            .is_some_and(|instant| now - instant < FORWARDING_TIMEOUT);
        let is_confirmed = !is_supplying
            && now - complaints.started_at + FORWARDING_TIMEOUT
                >= RECOVERY_ROUND_TRIP_COUNT * home.estimate_round_trip()
            && holder_count <= HOME_COUNT / 2
            && *complaints.first_requester.get_or_insert(home.connection) != home.connection;
        let is_persistent = now - complaints.started_at >= PERSISTENT_COMPLAINT_DURATION;
        if !self.is_faulty() && (is_confirmed || is_persistent) && home.admit_complaint(now) {
            self.fault = Some(if is_confirmed {
                Fault::Withholding
            } else {
                // A home must not attract the push by requesting parts.
                home.reputation.add_faults(now, 1);
                Fault::PersistentComplaints
            });
        }
    }

    fn get_excess_delay(&self) -> Option<Duration> {
        self.lateness
            .filter(|series| series.latest_at - series.started_at >= LATENESS_TIMEOUT)
            .map(|series| series.min_delay)
    }

    fn is_backlog_overdue(&self, now: Instant) -> bool {
        self.behind_since.is_some_and(|instant| {
            now - instant >= BACKLOG_TIMEOUT * (1 << self.series_index.min(MAX_BACKLOG_DOUBLINGS))
        })
    }

    pub fn is_established(&self, now: Instant) -> bool {
        now - self.selected_at >= HANDOVER_DURATION + HANDOVER_ROUND_TRIP_COUNT * self.round_trip
    }
}
