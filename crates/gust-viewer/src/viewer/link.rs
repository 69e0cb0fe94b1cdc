//! One connection to a relay, and its subscription.

use std::time::Duration;

use gust_log::{Advertisement, Hash, PartHeader, Position, RelayId};
use gust_wire::{ConnectionId, Instant, ReferralReason, SubscriptionMode};

/// A relay can inflate its round trip to earn longer timeouts, so the estimate is capped.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// A hash of a relay's address, which identifies the relay before its key is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct AddressKey(u64);

#[derive(Debug)]
pub(super) struct Link {
    pub connection: ConnectionId,
    pub address: AddressKey,
    /// The roster entry from the relay's verified `Welcome`.
    pub advertisement: Option<Advertisement>,
    /// The key that TLS authenticated, until `Welcome` has been checked against it.
    pub peer: Option<Box<RelayId>>,
    /// The control link whose referrals led here. A control link is its own origin.
    pub origin: ConnectionId,
    pub is_connected: bool,
    /// The link served an earlier session.
    pub has_switched: bool,
    /// The user supplied this relay.
    pub is_bootstrap: bool,
    /// The relay has delivered a part that was needed.
    pub has_served: bool,
    /// When the relay was dialled, or last sent a message.
    pub active_at: Instant,
    /// When the link is closed unless the relay connects or sends a message.
    pub deadline: Option<Instant>,
    round_trip_ms: u16,
    pub feed: Feed,
}

/// What a link does for the current session.
#[derive(Debug, Default)]
pub(super) struct Feed {
    /// The requested mode, or `None` before the session's first request.
    pub mode: Option<SubscriptionMode>,
    pub first_request_at: Instant,
    pub requested_at: Instant,
    /// The relay has sent the channel's control records.
    pub has_answered: bool,
    /// When the newest `Subscribed` arrived.
    pub answered_at: Instant,
    /// The relay accepted the newest request for media.
    pub is_carrier: bool,
    /// The relay holds payloads. Another must first fetch them from upstream.
    pub is_warm: bool,
    /// Why the relay declined the newest request for media.
    pub refusal: Option<ReferralReason>,
    /// The highest position that the relay has announced, or the default if none.
    pub head: Position,
    pub head_at: Instant,
    /// The highest position of a part from this relay.
    pub highest_part: Position,
    /// Old parts that arrived after the relay was replaced as the source.
    pub queued_part_count: u8,
    /// Low bits of the first sequence of the broadcast of `head`. Another broadcast resets `head`.
    broadcast_start: u32,
    /// Smoothed delay of this relay's messages after the first copy of each header.
    pub lateness_ms: u16,
    /// Parts that the relay failed to deliver in time as the source.
    pub failure_count: u8,
    /// The relay failed as the source, and has sent no header or part since. The head in its
    /// `Subscribed` costs it nothing, and does not make it a candidate again.
    pub is_suspended: bool,
    /// The relay has too few viewers of this channel, and asked them to move.
    pub is_leaving: bool,
    /// The relay has been sent the current revocation state.
    pub is_informed: bool,
    pub next_challenge_at: Instant,
    pub next_repair_at: Instant,
}

impl AddressKey {
    pub fn new(address: &str) -> Self {
        let hash = Hash::compute(address.as_bytes());
        Self(u64::from_le_bytes(hash.0.as_chunks().0[0]))
    }
}

impl Link {
    pub fn new(
        now: Instant,
        connection: ConnectionId,
        address: AddressKey,
        origin: ConnectionId,
        timeout: Duration,
    ) -> Self {
        Self {
            connection,
            address,
            advertisement: None,
            peer: None,
            origin,
            is_connected: false,
            has_switched: false,
            is_bootstrap: false,
            has_served: false,
            active_at: now,
            deadline: Some(now + timeout),
            round_trip_ms: 0,
            feed: Feed::default(),
        }
    }

    /// Estimates the round trip from the handshake, which takes one for TCP and one for TLS.
    pub fn handle_connected(&mut self, now: Instant, peer: Option<RelayId>) {
        self.round_trip_ms = ((now - self.active_at) / 2).min(MAX_ROUND_TRIP).as_millis() as u16;
        self.is_connected = true;
        self.deadline = None;
        self.active_at = now;
        self.peer = peer.map(Box::new);
    }

    pub fn relay(&self) -> Option<RelayId> {
        self.advertisement.as_ref().map(|relay| relay.id())
    }

    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.into())
    }

    /// Returns whether the relay was chosen independently and is kept for control records.
    pub fn is_control(&self) -> bool {
        self.origin == self.connection
    }

    /// Returns whether a referral for the current channel named this relay.
    pub fn is_referred(&self) -> bool {
        !self.is_control() && !self.has_switched
    }

    pub fn is_source(&self) -> bool {
        self.feed.mode == Some(SubscriptionMode::Push)
    }

    pub fn is_standby(&self) -> bool {
        self.feed.mode == Some(SubscriptionMode::Headers)
    }

    /// Returns whether this standby has announced `position` and has not failed as the source.
    pub fn is_untried_standby(&self, position: Position) -> bool {
        self.is_standby()
            && self.feed.is_carrier
            && self.feed.failure_count == 0
            && !self.feed.is_suspended
            && self.feed.head >= position
    }

    /// Returns whether headers or parts are requested, or will be once the handshake finishes.
    pub fn is_media(&self) -> bool {
        self.feed.mode > Some(SubscriptionMode::Control) || !self.is_control()
    }
}

impl Feed {
    pub fn has_head(&self) -> bool {
        self.head != Position::default()
    }

    /// Records that the relay announced `header`, which first arrived at `seen_at`.
    pub fn record_header(&mut self, now: Instant, header: &PartHeader, seen_at: Instant) {
        let position = header.position;
        let broadcast_start = header.broadcast.first_sequence as u32;
        if std::mem::replace(&mut self.broadcast_start, broadcast_start) == broadcast_start
            && position <= self.head
        {
            return;
        }
        if self.has_head() && seen_at > self.requested_at {
            let sample_ms = (now - seen_at).as_millis().min(8000) as u16;
            self.lateness_ms = (3 * self.lateness_ms + sample_ms) / 4;
        }
        self.is_carrier = true;
        self.head = position;
        self.head_at = now;
    }
}
