//! The choice of the home that gets payloads unrequested, and the evidence that replaces it.
//!
//! Replacing it costs uplink, since the recent parts are sent again. Evidence that a full uplink
//! could also produce is therefore discounted, or one failover would cause the next.

use std::time::Duration;

use gust_log::{HOME_COUNT, RelayId};
use gust_wire::{ConnectionId, Instant};

use super::homes::{Home, Homes, SUBSTITUTE_PENALTY};

/// Time beyond a round trip in which a push home must acknowledge some part. It doubles with each
/// failover in a series, in case the uplink is the cause.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_STALL_DOUBLINGS: u32 = 2;
/// Time after the push home's acknowledgement, beyond the round trip to the nearest other home, in
/// which another home must hold the part.
const FORWARDING_TIMEOUT: Duration = Duration::from_millis(300);
/// Time for the other homes to move their subscriptions to a new push home, beyond a handshake.
const HANDOVER_DURATION: Duration = Duration::from_millis(800);
/// Longest interval within one series of requests for pushed parts. It exceeds the longest part.
const COMPLAINT_WINDOW: Duration = Duration::from_millis(1500);
/// A series that no second home confirms replaces the push home after this long. Meanwhile the
/// requesters get their own copies.
const PERSISTENT_COMPLAINT_DURATION: Duration = Duration::from_secs(3);
/// A push home that stays behind for this long is replaced, in case it is the bottleneck. The
/// duration doubles each time that this does not help.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_BACKLOG_DOUBLINGS: u32 = 4;
/// Round-trip times within one step count as equal, and the rank decides.
const ROUND_TRIP_STEP_MS: u128 = 30;

/// Returns whether `home` has reacted to its recent headers.
pub(super) fn is_answering(now: Instant, home: &Home) -> bool {
    home.measure_silence(now) < STALL_TIMEOUT
}

/// Whether a home has passed on the recent parts that the publisher sent it, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Forwarding {
    Seen,
    Untested,
    NotSeen,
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
    selected_at: Instant,
    /// Failovers since a push home last kept up.
    series_index: u32,
    round_trip: Duration,
    acknowledged_at: Instant,
    complaints: Option<Complaints>,
    behind_since: Option<Instant>,
    is_stalled: bool,
    is_withholding: bool,
}

impl PushHome {
    /// Selects the nearest home among those with the fewest faults, preferring one that has been seen
    /// to forward, and a slow one last.
    pub fn select(
        now: Instant,
        homes: &Homes,
        previous: Option<&Self>,
        is_slow: impl Fn(&Home) -> bool,
        judge_forwarding: impl Fn(&Home) -> Forwarding,
    ) -> Option<Self> {
        let home = homes.iter_responsive(now).min_by_key(|home| {
            let penalty =
                home.fault_count + SUBSTITUTE_PENALTY * u32::from(home.rank >= HOME_COUNT);
            let is_silent = !is_answering(now, home);
            (
                is_slow(home),
                penalty,
                judge_forwarding(home) != Forwarding::Seen,
                is_silent,
                home.estimate_round_trip().as_millis() / ROUND_TRIP_STEP_MS,
                home.rank,
            )
        })?;
        Some(Self {
            relay: home.relay.id(),
            connection: home.connection,
            selected_at: now,
            series_index: previous.map_or(0, |previous| previous.series_index + 1),
            round_trip: home.estimate_round_trip(),
            acknowledged_at: now,
            complaints: None,
            behind_since: None,
            is_stalled: false,
            is_withholding: false,
        })
    }

    pub fn is_faulty(&self) -> bool {
        self.is_stalled || self.is_withholding
    }

    /// Returns the faults that its replacement adds to the home. One that withholds parts gets no
    /// second turn before the substitutes have had a first.
    pub fn count_faults(&self) -> u32 {
        1 + SUBSTITUTE_PENALTY * u32::from(self.is_withholding)
    }

    pub fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    pub fn record_acknowledgement(&mut self, now: Instant) {
        self.acknowledged_at = now;
    }

    /// Judges the upload. `oldest_sent_at` is the send time of the oldest unacknowledged part.
    /// Silence counts only while another home answers: otherwise the next choice may be down too.
    pub fn check_progress(
        &mut self,
        now: Instant,
        oldest_sent_at: Option<Instant>,
        is_window_full: bool,
        has_answering_peer: bool,
    ) {
        let sent_at = oldest_sent_at.unwrap_or(now);
        let timeout =
            self.round_trip + STALL_TIMEOUT * (1 << self.series_index.min(MAX_STALL_DOUBLINGS));
        let is_behind = is_window_full || now - sent_at >= self.round_trip + STALL_TIMEOUT;
        if !is_behind && self.is_established(now) {
            self.series_index = 0;
        }
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        self.is_stalled |= has_answering_peer && now - sent_at.max(self.acknowledged_at) >= timeout
            || self.is_backlog_overdue(now);
    }

    /// Judges a part that no other home holds, although this one has since `held_since`.
    pub fn check_forwarding(
        &mut self,
        now: Instant,
        held_since: Instant,
        peer_round_trip: Duration,
    ) {
        self.is_withholding |=
            self.is_established(now) && now - held_since >= FORWARDING_TIMEOUT + peer_round_trip;
    }

    /// Records that `home` had to request a part that the push home holds. This exposes a push home
    /// that forwards only to its colluders. One home's requests, or those for a part that most homes
    /// hold, may be the requester's own fault, and count only if they persist.
    pub fn record_complaint(&mut self, now: Instant, home: &mut Home, holder_count: usize) {
        if !self.is_established(now) {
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
        let is_confirmed = holder_count <= HOME_COUNT / 2
            && *complaints.first_requester.get_or_insert(home.connection) != home.connection;
        let is_persistent = now - complaints.started_at >= PERSISTENT_COMPLAINT_DURATION;
        if !self.is_faulty() && (is_confirmed || is_persistent) && home.admit_complaint(now) {
            self.is_withholding = true;
            // A home must not attract the push by requesting parts.
            home.fault_count += u32::from(!is_confirmed);
        }
    }

    fn is_backlog_overdue(&self, now: Instant) -> bool {
        self.behind_since.is_some_and(|instant| {
            now - instant >= BACKLOG_TIMEOUT * (1 << self.series_index.min(MAX_BACKLOG_DOUBLINGS))
        })
    }

    fn is_established(&self, now: Instant) -> bool {
        now - self.selected_at >= HANDOVER_DURATION + 3 * self.round_trip
    }
}
