//! The state of one link to a home or substitute.

use std::time::Duration;

use gust_log::{Advertisement, HOME_COUNT};
use gust_wire::{ConnectionId, Instant, Outbox, SessionMessage, TokenBucket};

use super::{ACKNOWLEDGEMENT_TIMEOUT, TAKEOVER_DURATION};
use crate::discovery::REQUEST_TIMEOUT;
use crate::publisher::reputation::Reputation;

/// Such a link is dialled again after this long, since TCP recovers slowly from an outage.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// A home that failed to store a segment keeps its substitute for this long.
const STORAGE_PENALTY: Duration = Duration::from_secs(30);
/// A relay with a full disk refuses a segment every second.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(1500);
/// Challenges and header requests answered per second and home: three times what an honest home sends.
const QUERY_RATE: u64 = 12;
/// With fewer answered pings, each may have queued behind a payload or shared its TLS record.
const MIN_PONG_COUNT: u32 = 4;
/// A home's requests replace the push home four times, then once in this many seconds.
const COMPLAINT_COST: u64 = 60;

#[derive(Clone, Copy, Debug)]
pub(in crate::publisher) struct Ping {
    pub sent_at: Instant,
    pub answered_at: Option<Instant>,
}

/// One link to a home or substitute.
#[derive(Debug)]
pub(in crate::publisher) struct Home {
    pub relay: Advertisement,
    pub connection: ConnectionId,
    pub opened_at: Instant,
    pub connected_at: Option<Instant>,
    pub accepted_at: Option<Instant>,
    pub last_message_at: Instant,
    /// Index in the storage order.
    pub rank: usize,
    pub reputation: Reputation,
    /// The previous link to the relay failed.
    pub is_redialled: bool,
    /// When the first part since its last timely acknowledgement was sent or announced.
    pub awaiting_since: Option<Instant>,
    /// When it last acknowledged, in time, a part that another relay supplied.
    pub supplied_at: Option<Instant>,
    pub latest_ping: Option<Ping>,
    /// When it last refused a segment that was delivered live.
    pub refused_at: Option<Instant>,
    pub next_offer_at: Instant,
    /// A segment is being uploaded to it, which closing the link would waste.
    pub has_offer: bool,
    pub has_sent_receipt: bool,
    pub was_push_home: bool,
    pub is_draining: bool,
    pub(super) needed_at: Instant,
    /// The shortest time to a `Pong`, and how many have arrived.
    min_ping_time: Duration,
    pong_count: u32,
    query_limit: TokenBucket,
    complaint_limit: TokenBucket,
}

impl Home {
    pub(super) fn new(
        now: Instant,
        relay: &Advertisement,
        connection: ConnectionId,
        reputation: Reputation,
        is_redialled: bool,
    ) -> Self {
        Self {
            relay: relay.clone(),
            connection,
            opened_at: now,
            connected_at: None,
            accepted_at: None,
            last_message_at: now,
            rank: 0,
            reputation,
            is_redialled,
            awaiting_since: None,
            supplied_at: None,
            latest_ping: None,
            refused_at: None,
            next_offer_at: Instant::default(),
            has_offer: false,
            has_sent_receipt: false,
            was_push_home: false,
            is_draining: false,
            needed_at: now,
            min_ping_time: Duration::MAX,
            pong_count: 0,
            query_limit: TokenBucket::new(QUERY_RATE, QUERY_RATE),
            complaint_limit: TokenBucket::new(1, 4 * COMPLAINT_COST),
        }
    }

    pub fn is_accepted(&self) -> bool {
        self.accepted_at.is_some()
    }

    pub fn is_substitute(&self) -> bool {
        self.rank >= HOME_COUNT
    }

    /// Returns whether the relay was still joining the other homes at `instant`.
    pub fn is_joining(&self, instant: Instant) -> bool {
        let duration = TAKEOVER_DURATION * u32::from(self.is_substitute());
        self.accepted_at
            .is_none_or(|accepted_at| instant < accepted_at + duration)
    }

    pub fn is_faultless(&self) -> bool {
        self.reputation.fault_count() == 0 && !self.reputation.is_suspected()
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        self.is_accepted()
            && !self.is_draining
            && self.measure_silence(now) < ACKNOWLEDGEMENT_TIMEOUT
    }

    pub fn is_storing(&self, now: Instant) -> bool {
        self.reputation
            .storage_failed_at
            .is_none_or(|instant| now - instant >= STORAGE_PENALTY)
    }

    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refused_at
            .is_some_and(|instant| now - instant < REFUSAL_LIFETIME)
    }

    pub fn is_ping_pending(&self) -> bool {
        self.latest_ping
            .is_some_and(|ping| ping.answered_at.is_none())
    }

    /// Sends a `Ping`, unless one is pending.
    pub fn send_ping(&mut self, now: Instant, outbox: &mut Outbox) {
        if !self.is_ping_pending() {
            self.latest_ping = Some(Ping {
                sent_at: now,
                answered_at: None,
            });
            outbox.send_control(self.connection, SessionMessage::Ping);
        }
    }

    pub fn handle_pong(&mut self, now: Instant) {
        if let Some(ping) = &mut self.latest_ping
            && ping.answered_at.is_none()
        {
            ping.answered_at = Some(now);
            self.min_ping_time = self.min_ping_time.min(now - ping.sent_at);
            self.pong_count += 1;
        }
    }

    pub fn admit_query(&mut self, now: Instant) -> bool {
        self.query_limit.try_acquire(now, 1)
    }

    pub fn admit_complaint(&mut self, now: Instant) -> bool {
        self.complaint_limit.try_acquire(now, COMPLAINT_COST)
    }

    /// Accepting takes three round trips: TCP, TLS and `Publish`. A relay that has just started
    /// delays the third until it has caught up, and a repeated SYN delays the first by seconds.
    pub fn estimate_round_trip(&self) -> Duration {
        let accepted_at = self.accepted_at.unwrap_or(self.opened_at);
        let round_trip = self.min_ping_time.min((accepted_at - self.opened_at) / 3);
        self.connected_at.map_or(round_trip, |connected_at| {
            round_trip
                .min((connected_at - self.opened_at) / 2)
                .min(accepted_at - connected_at)
        })
    }

    /// Returns the round trip without queueing.
    pub fn get_min_round_trip(&self) -> Duration {
        match self.pong_count {
            ..MIN_PONG_COUNT => self.min_ping_time.min(self.estimate_round_trip()),
            _ => self.min_ping_time,
        }
    }

    pub fn measure_silence(&self, now: Instant) -> Duration {
        self.awaiting_since
            .map_or(Duration::ZERO, |instant| now - instant)
    }

    pub(super) fn is_expired(&self, now: Instant) -> bool {
        !self.is_accepted() && now - self.opened_at >= REQUEST_TIMEOUT
            || self.measure_silence(now) >= SILENCE_TIMEOUT
    }
}
