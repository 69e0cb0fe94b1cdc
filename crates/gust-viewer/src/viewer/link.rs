//! One connection to a relay.

use std::time::Duration;

use gust_log::{Advertisement, Hash, RelayId};
use gust_wire::schedule::PeerEstimate;
use gust_wire::{ConnectionId, Instant, Now, SubscriptionMode};

use super::clock::to_millis;
use super::replay::ReplayFilter;
use super::subscription::SubscriptionState;

/// Time for any message to arrive after a dial or a request, before the link is closed.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// A shorter silence of a relay may be one lost packet.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(450);

/// A hash of a relay's address, which identifies the relay before its key is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct AddressKey(u64);

/// How little say colluders had in the choice of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trust {
    /// One relay named it when the viewer needed one.
    Substitute,
    /// A seed or the link names it, or it was collected while the bootstrap relays worked.
    Independent,
    /// It is among the viewer's first contacts, or in the sample that has replaced them.
    Bootstrap,
}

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
    /// The link served an earlier session.
    pub has_switched: bool,
    pub trust: Trust,
    /// The dial is free until it reaches a host.
    pub is_probe: bool,
    /// The relay has delivered a part that was needed: in any session, and in the current one.
    pub has_served: bool,
    pub has_delivered: bool,
    /// When a header beyond the proven clock may next cause a challenge.
    pub next_clock_check_at: Instant,
    pub subscription: SubscriptionState,
    pub replays: ReplayFilter,
    /// It was dialled in place of a control link that sent an invalid message.
    pub replaces_banned: bool,
    /// The driver has reported the end of the TCP handshake. A browser's does not.
    pub is_reachable: bool,
    /// The relay has said that it lost its records, and has not got them back.
    pub has_lost_state: bool,
    is_connected: bool,
    dialled_at: Instant,
    /// When the relay was dialled, or last sent a message.
    active_at: Instant,
    /// When the dial or the oldest request was sent that no message has followed.
    asked_at: Option<Instant>,
    estimate: PeerEstimate,
    min_round_trip_ms: u16,
    /// The relay's wall clock minus the monotonic clock.
    clock_offset_ms: Option<i64>,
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
    ) -> Self {
        Self {
            connection,
            address,
            advertisement: None,
            peer: None,
            origin,
            has_switched: false,
            trust: Trust::Substitute,
            is_probe: false,
            has_served: false,
            has_delivered: false,
            next_clock_check_at: Instant::default(),
            subscription: SubscriptionState::default(),
            replays: ReplayFilter::default(),
            replaces_banned: false,
            is_reachable: false,
            has_lost_state: false,
            is_connected: false,
            dialled_at: now,
            active_at: now,
            asked_at: Some(now),
            estimate: PeerEstimate::new(Duration::ZERO),
            min_round_trip_ms: u16::MAX,
            clock_offset_ms: None,
        }
    }

    /// Estimates the round trip from the handshake, which takes one for TCP and one for TLS.
    pub fn handle_connected(&mut self, now: Instant, peer: Option<RelayId>) {
        self.estimate = PeerEstimate::new((now - self.dialled_at) / 2);
        self.is_connected = true;
        self.peer = peer.map(Box::new);
        self.record_reply(now);
    }

    /// Records a request, which any message answers.
    pub fn record_request(&mut self, now: Instant) {
        self.asked_at.get_or_insert(now);
    }

    pub fn record_reply(&mut self, now: Instant) {
        (self.active_at, self.asked_at) = (now, None);
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        self.min_round_trip_ms = sample.min(self.min_round_trip()).as_millis() as u16;
        self.estimate.record_round_trip(sample);
    }

    pub fn record_clock(&mut self, now: Instant, unix_ms: u64) {
        self.clock_offset_ms = Some(unix_ms.min(1 << 53) as i64 - to_millis(now));
    }

    /// Forgets the session, and returns whether it had subscribed.
    pub fn end_session(&mut self) -> bool {
        (self.has_switched, self.has_delivered) = (true, false);
        self.replays = ReplayFilter::default();
        std::mem::take(&mut self.subscription).mode().is_some()
    }

    /// Returns how far the relay's wall clock is ahead of this machine's.
    pub fn get_clock_offset_ms(&self, now: Now) -> Option<i64> {
        Some(self.clock_offset_ms? + to_millis(now.instant) - now.unix_ms as i64)
    }

    pub fn relay(&self) -> Option<RelayId> {
        self.advertisement.as_ref().map(|relay| relay.id())
    }

    pub fn estimate(&self) -> PeerEstimate {
        self.estimate
    }

    pub fn round_trip(&self) -> Duration {
        self.estimate.round_trip()
    }

    /// Returns the round trip without any queue on the viewer's link.
    pub fn min_round_trip(&self) -> Duration {
        Duration::from_millis(self.min_round_trip_ms.into()).min(self.round_trip())
    }

    pub fn dialled_at(&self) -> Instant {
        self.dialled_at
    }

    pub fn active_at(&self) -> Instant {
        self.active_at
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    /// Returns whether the relay is connected and owes no reply.
    pub fn is_idle(&self) -> bool {
        self.asked_at.is_none()
    }

    /// Returns whether a dial or a request has been unanswered for `duration`.
    pub fn is_silent_for(&self, now: Instant, duration: Duration) -> bool {
        self.asked_at
            .is_some_and(|asked_at| now - asked_at >= duration)
    }

    /// Returns whether the relay is connected, and has not answered its ping or subscription in time.
    pub fn is_unresponsive(&self, now: Instant) -> bool {
        let timeout = self.round_trip() + SILENCE_TIMEOUT / 3;
        self.is_connected
            && self.is_silent_for(now, timeout)
            && now - self.active_at >= SILENCE_TIMEOUT + timeout
    }

    /// Returns whether the relay is connected and has not missed a reply.
    pub fn is_responsive(&self, now: Instant) -> bool {
        self.is_connected && !self.is_unresponsive(now)
    }

    /// Returns whether a second dial may overtake this connection. TCP's backoff can hold it for many
    /// seconds after a partition has healed.
    pub fn is_replaceable(&self, now: Instant) -> bool {
        self.is_silent_for(now, REPLY_TIMEOUT / if self.is_connected { 1 } else { 2 })
    }

    /// Returns whether the relay was chosen independently and is kept for control records.
    pub fn is_control(&self) -> bool {
        self.origin == self.connection
    }

    /// Returns whether a referral for the current channel named this relay.
    pub fn is_referred(&self) -> bool {
        !self.is_control() && !self.has_switched
    }

    /// Returns whether the relay is a bootstrap relay or has delivered parts.
    pub fn is_known(&self) -> bool {
        self.trust == Trust::Bootstrap || self.has_served
    }

    /// Returns whether the relay has sent all the channel's records, as far as it can be believed.
    pub fn has_sent_records(&self) -> bool {
        self.subscription.has_answered() && !self.has_lost_state
    }

    /// Returns whether the relay has accepted or declined the subscription.
    pub fn has_replied(&self) -> bool {
        self.subscription.has_answered() || self.subscription.refusal().is_some()
    }

    pub fn is_source(&self) -> bool {
        self.subscription.mode() == Some(SubscriptionMode::Push)
    }

    pub fn is_standby(&self) -> bool {
        self.subscription.mode() == Some(SubscriptionMode::Headers)
    }

    /// Returns whether headers or parts are requested, or will be once the handshake finishes.
    pub fn is_media(&self) -> bool {
        self.subscription.mode() > Some(SubscriptionMode::Control)
            || !self.is_control() && self.subscription.refusal().is_none()
    }

    /// Returns whether the relay has accepted to send headers or parts.
    pub fn is_carrying(&self) -> bool {
        self.is_media() && self.subscription.is_carrier()
    }
}
