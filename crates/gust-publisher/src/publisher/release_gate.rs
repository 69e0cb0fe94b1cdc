//! Decides when headers may leave the publisher.
//!
//! While no home is in reach, another encoder may take over and sign the same sequences. What is signed from then on
//! stays in the spool until the relays in reach have answered with their heads and records. Data that is still in a
//! socket needs no abort: a silent link is sent nothing more, so it precedes any takeover.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_wire::{
    BroadcastMessage, ConnectionId, Head, IngestMessage, Instant, Outbox, RecordRequest,
};

use super::claims::{MIN_REPORT_COUNT, TURN_DURATION};
use super::homes::{Home, Homes};
use crate::PublisherPhase;
use crate::discovery::REQUEST_TIMEOUT;

/// No encoder takes over within [`super::startup::MAX_PAUSE`], so a shorter outage needs no check. The rest is for the path.
const MAX_UNCHECKED_OUTAGE: Duration = Duration::from_millis(1500);
/// After the first answer, further relays get this many round trips, in which one can be dialled and asked.
const QUORUM_ROUND_TRIP_COUNT: u32 = 4;
/// The least of that wait, since a liar may be near.
const MIN_QUORUM_TIMEOUT: Duration = Duration::from_millis(200);
/// Wait for a relay that knows the head. In this time the homes are dialled again, a substitute asks them, and the
/// record of a new broadcast is signed.
const UNKNOWN_TIMEOUT: Duration = Duration::from_millis(1500);
/// A relay that does not know it is asked again after this long.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Relays that accept the channel and withhold their records delay a release by at most this long.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct ReleaseGate {
    /// When a home last answered while the gate was open.
    heard_at: Option<Instant>,
    /// Present while the gate is closed.
    check: Option<Check>,
    next_request_id: u32,
}

#[derive(Debug, Default)]
struct Check {
    queries: BTreeMap<ConnectionId, Query>,
    /// The links whose latest head was unknown.
    uninformed: BTreeSet<ConnectionId>,
    /// The links on which another encoder is about to start.
    claimed: BTreeSet<ConnectionId>,
    /// When the answers so far will suffice.
    deadline: Option<Instant>,
    /// When another encoder's turn to start ends, if one was awaited.
    turn_ends_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Query {
    Sent {
        request_id: u32,
        expires_at: Instant,
    },
    Answered,
}

impl ReleaseGate {
    /// Creates a closed gate, since an earlier run may have been cut off.
    pub fn new() -> Self {
        Self {
            heard_at: None,
            check: Some(Check::default()),
            next_request_id: 1,
        }
    }

    pub fn is_open(&self) -> bool {
        self.check.is_none()
    }

    /// Closes the gate or advances the check, and returns whether the gate may [`Self::open`]. `create_request` asks for the
    /// records that the publisher lacks.
    pub fn advance_check(
        &mut self,
        now: Instant,
        phase: PublisherPhase,
        homes: &mut Homes,
        create_request: impl Fn() -> RecordRequest,
        outbox: &mut Outbox,
    ) -> bool {
        let heard_at = homes.iter_responsive(now).map(|home| home.heard_at()).max();
        if self.is_open() && heard_at.is_some() {
            self.heard_at = heard_at;
            return false;
        }
        let check = self.check.get_or_insert_default();
        if (self.heard_at).is_some_and(|instant| now - instant < MAX_UNCHECKED_OUTAGE) {
            return heard_at.is_some();
        }
        if check.turn_ends_at.is_some_and(|instant| now < instant) {
            return false;
        }
        // An answer that an outage has delayed may precede a takeover.
        check.queries.retain(|&connection, query| {
            homes
                .get(connection)
                .is_some_and(|home| home.is_pending_or_responsive(now))
                && !matches!(query, Query::Sent { expires_at, .. } if now >= *expires_at)
        });
        for home in homes.iter_delivery_mut() {
            if !home.is_pending_or_responsive(now) || check.queries.contains_key(&home.connection) {
                continue;
            }
            let request = RecordRequest {
                request_id: self.next_request_id,
                ..create_request()
            };
            self.next_request_id = self.next_request_id.wrapping_add(1);
            let query = Query::Sent {
                request_id: request.request_id,
                expires_at: now + REQUEST_TIMEOUT,
            };
            check.queries.insert(home.connection, query);
            // The records are requested last, because their answer ends the query.
            if home.is_accepted() {
                outbox.send_control(home.connection, IngestMessage::Publish(request.channel));
            }
            if phase == PublisherPhase::Live {
                outbox.send_control(home.connection, IngestMessage::CountClaims(request.channel));
            }
            outbox.send_control(home.connection, BroadcastMessage::GetRecords(request));
            home.await_answer(now);
        }
        check.is_complete(now, homes)
    }

    /// Closes the gate, or starts its check over.
    pub fn close(&mut self) {
        self.check = Some(Check::default());
    }

    pub fn open(&mut self, now: Instant) {
        (self.check, self.heard_at) = (None, Some(now));
    }

    pub fn handle_records(&mut self, now: Instant, home: &Home, answered_id: u32) {
        if let Some(check) = &mut self.check
            && let Some(query) = check.queries.get_mut(&home.connection)
            && matches!(*query, Query::Sent { request_id, .. } if request_id == answered_id)
        {
            let mut timeout = MIN_QUORUM_TIMEOUT.max(home.round_trip() * QUORUM_ROUND_TRIP_COUNT);
            *query = Query::Answered;
            if check.uninformed.contains(&home.connection) {
                let (request_id, expires_at) = (answered_id, now + POLL_INTERVAL);
                *query = Query::Sent {
                    request_id,
                    expires_at,
                };
                timeout = timeout.max(UNKNOWN_TIMEOUT);
            }
            let deadline = check.deadline.get_or_insert(now + timeout);
            *deadline = (now + timeout).min(*deadline);
        }
    }

    pub fn handle_head(&mut self, connection: ConnectionId, head: &Head) {
        match (&mut self.check, head) {
            (Some(check), Head::Unknown) => _ = check.uninformed.insert(connection),
            (Some(check), _) => _ = check.uninformed.remove(&connection),
            (None, _) => {}
        }
    }

    /// Records that another encoder has claimed the channel at the relay on `connection`.
    pub fn handle_claim(&mut self, connection: ConnectionId) {
        if let Some(check) = &mut self.check {
            check.claimed.insert(connection);
        }
    }
}

impl Check {
    fn is_complete(&mut self, now: Instant, homes: &Homes) -> bool {
        let connections = homes.iter_responsive(now).map(|home| home.connection);
        let link_count = connections.clone().count();
        if link_count == 0 {
            *self = Self {
                queries: std::mem::take(&mut self.queries),
                ..Self::default()
            };
            return false;
        }
        let is_answered = |connection: &_| self.queries.get(connection) == Some(&Query::Answered);
        // One relay alone may lie.
        let has_quorum = link_count >= MIN_REPORT_COUNT.min(homes.count_known_relays())
            && connections.filter(is_answered).count() == link_count;
        if !has_quorum && now < *self.deadline.get_or_insert(now + CHECK_TIMEOUT) {
            return false;
        }
        // Within a turn the claimant either starts, or sees this publisher's links and waits.
        if self.turn_ends_at.is_none() && self.claimed.len() >= MIN_REPORT_COUNT.min(link_count) {
            *self = Self {
                turn_ends_at: Some(now + TURN_DURATION),
                ..Self::default()
            };
            return false;
        }
        true
    }
}
