//! One connection to a relay, and its subscription.

use std::time::Duration;

use gust_log::{Advertisement, Hash, PartHeader, Position, RelayId};
use gust_wire::{
    ConnectionId, Instant, Now, ReferralReason, Start, Subscription, SubscriptionMode,
};

use super::clock::to_millis;
use super::pushed::PushedParts;
use super::records::SharedRecords;
use super::timeline::Missing;

/// Time for any message to arrive after a request, before the link is closed.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// A shorter silence of a relay may be one lost packet.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(450);
/// Time beyond a round trip after which a link that has not replied counts as unresponsive.
const REPLY_SLACK: Duration = Duration::from_millis(150);
/// A relay can inflate its round trip to earn longer timeouts, so the estimate is capped.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// Round trips until a first part arrives: one for the request and two for TCP slow start.
const COLD_ROUND_TRIP_COUNT: u32 = 3;
/// Time for a relay that holds only headers to fetch the first part.
const COLD_FEED_DELAY: Duration = Duration::from_millis(400);
/// A relay counts as delivering or announcing for a little longer than the longest part.
const ACTIVITY_DURATION: Duration = Duration::from_millis(1200);
/// A longer time since a relay last announced a part counts against it.
const USUAL_SILENCE: Duration = Duration::from_millis(200);
/// What each recent failure adds to a relay's expected delivery time. So does not having delivered
/// lately, and not holding payloads, since the network then carries a feed for one viewer.
const FAILURE_COST: Duration = Duration::from_millis(400);
/// The same for a relay that has delivered nothing since it failed. Every other relay is asked first.
const OVERDUE_COST: Duration = Duration::from_secs(3);
/// Failures are forgotten this long after the latest.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);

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
    /// The connection is past the first rounds of TCP slow start.
    has_sent_part: bool,
    pub dialled_at: Instant,
    /// When the relay was dialled, or last sent a message.
    pub active_at: Instant,
    /// When the oldest request was sent that no message has followed.
    pub asked_at: Option<Instant>,
    round_trip_ms: u16,
    /// The relay's wall clock minus the monotonic clock.
    clock_offset_ms: Option<i64>,
    pub feed: Feed,
}

/// What a link does for the current session.
#[derive(Debug, Default)]
pub(super) struct Feed {
    /// The requested mode, or `None` before the session's first request.
    pub mode: Option<SubscriptionMode>,
    pub first_request_at: Instant,
    pub requested_at: Instant,
    /// The newest subscription insisted.
    pub is_insisting: bool,
    /// Where the relay was asked to start pushing, or the default for its newest keyframe.
    pub push_start: Position,
    /// The relay has sent the channel's control records.
    pub has_answered: bool,
    /// When the newest `Subscribed` arrived.
    pub answered_at: Instant,
    /// The relay accepted the newest request for media.
    pub is_carrier: bool,
    /// The relay holds payloads. Another must first fetch them from upstream.
    pub is_warm: bool,
    /// Why the relay declined, until it accepts a request for media.
    pub refusal: Option<ReferralReason>,
    /// When the relay may be asked again after it declined.
    pub retry_at: Instant,
    /// The highest position that the relay has announced, or the default if none.
    pub head: Position,
    pub head_at: Instant,
    /// The highest positions of a `Header` and of a `Part` from this relay.
    pub highest_header: Position,
    pub highest_part: Position,
    /// The parts that the relay has pushed in order since it was asked to.
    pub pushed_parts: PushedParts,
    /// When the part at `highest_part` arrived.
    pub highest_part_at: Instant,
    /// When the relay last sent a part that was missing.
    pub delivered_at: Option<Instant>,
    /// The same for a part that was requested.
    pub repaired_at: Option<Instant>,
    pub repaired_position: Position,
    /// When the relay was last asked for missing parts.
    pub probed_at: Instant,
    /// Consecutive duplicates, far behind the edge, while the relay was not a source.
    pub stale_part_count: u8,
    /// Low bits of the first sequence of the broadcast of `head`. Another broadcast resets `head`.
    broadcast_start: u32,
    /// Smoothed delay of this relay's messages after the first copy of each header.
    lateness_ms: u16,
    /// The headers that `lateness_ms` rests on.
    pub sample_count: u8,
    /// How often the relay has lately failed to deliver in time, and when it last did.
    pub failure_count: u8,
    pub failed_at: Instant,
    /// How far play was then behind the edge.
    pub failure_edge_distance_ms: u16,
    /// The relay has delivered nothing since it failed. Headers cost it nothing, and do not count.
    pub is_overdue: bool,
    /// Until when the relay's advice to move elsewhere is followed.
    pub leaving_until: Instant,
    /// That advice of another relay named this one.
    pub is_recommended: bool,
    /// The relay has been sent the current revocation state.
    pub is_informed: bool,
    pub shared_records: SharedRecords,
    /// The relay has been shown a header of this session.
    pub has_witnessed: bool,
    /// When the relay was last challenged for the proof that is needed now.
    pub challenged_at: Option<Instant>,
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
            is_connected: false,
            has_switched: false,
            is_bootstrap: false,
            has_served: false,
            has_sent_part: false,
            dialled_at: now,
            active_at: now,
            asked_at: Some(now),
            round_trip_ms: 0,
            clock_offset_ms: None,
            feed: Feed::default(),
        }
    }

    /// Estimates the round trip from the handshake, which takes one for TCP and one for TLS.
    pub fn handle_connected(&mut self, now: Instant, peer: Option<RelayId>) {
        self.round_trip_ms = ((now - self.active_at) / 2).min(MAX_ROUND_TRIP).as_millis() as u16;
        self.is_connected = true;
        self.asked_at = None;
        self.active_at = now;
        self.peer = peer.map(Box::new);
    }

    /// Records a `Subscribed`, whose delay shows whether the path has slowed since the handshake.
    pub fn handle_subscribed(&mut self, now: Instant, mode: SubscriptionMode, has_head: bool) {
        if !self.has_sent_part
            && self.is_standby()
            && self.feed.answered_at < self.feed.requested_at
        {
            self.raise_round_trip(now - self.feed.requested_at);
        }
        let feed = &mut self.feed;
        feed.has_answered = true;
        feed.answered_at = now;
        feed.is_warm = has_head;
        feed.is_carrier |= mode > SubscriptionMode::Control;
        feed.refusal.take_if(|_| mode > SubscriptionMode::Control);
    }

    /// Records the time from a request to a part. Only the first part shows the round trip.
    pub fn record_response_time(&mut self, duration: Duration) {
        if !self.has_sent_part && self.feed.is_warm {
            self.raise_round_trip(duration / COLD_ROUND_TRIP_COUNT);
        }
    }

    fn raise_round_trip(&mut self, sample: Duration) {
        self.round_trip_ms = self
            .round_trip_ms
            .max(sample.min(MAX_ROUND_TRIP).as_millis() as u16);
    }

    pub fn record_clock(&mut self, now: Instant, unix_ms: u64) {
        self.clock_offset_ms = Some(unix_ms.min(1 << 53) as i64 - to_millis(now));
    }

    /// Returns how far the relay's wall clock is ahead of this machine's.
    pub fn get_clock_offset_ms(&self, now: Now) -> Option<i64> {
        Some(self.clock_offset_ms? + to_millis(now.instant) - now.unix_ms as i64)
    }

    pub fn relay(&self) -> Option<RelayId> {
        self.advertisement.as_ref().map(|relay| relay.id())
    }

    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.into())
    }

    /// Returns when the path counts as cut, unless the relay answers its ping or subscription.
    pub fn get_unresponsive_time(&self) -> Option<Instant> {
        let asked_at = self.asked_at.filter(|_| self.is_connected)?;
        Some(asked_at.max(self.active_at + SILENCE_TIMEOUT) + self.round_trip() + REPLY_SLACK)
    }

    pub fn is_unresponsive(&self, now: Instant) -> bool {
        self.get_unresponsive_time().is_some_and(|time| time <= now)
    }

    /// Returns whether the relay is connected and has not missed a reply.
    pub fn is_responsive(&self, now: Instant) -> bool {
        self.is_connected && !self.is_unresponsive(now)
    }

    /// Returns whether a second dial may overtake this connection. TCP's backoff can hold it for many
    /// seconds after a partition has healed.
    pub fn is_replaceable(&self, now: Instant) -> bool {
        let timeout = REPLY_TIMEOUT / if self.is_connected { 1 } else { 2 };
        self.asked_at
            .is_some_and(|asked_at| now - asked_at >= timeout)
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

    /// Returns whether the relay has been asked to push `position`.
    pub fn is_pushing(&self, position: Position) -> bool {
        self.is_source() && position >= self.feed.push_start
    }

    /// Returns whether the relay, asked at `asked_at`, is no longer expected to deliver `missing`: it has
    /// failed since, and has then delivered nothing, or only later parts.
    pub fn has_failed(&self, asked_at: Instant, missing: &Missing) -> bool {
        let feed = &self.feed;
        feed.failed_at > asked_at
            && (feed.is_overdue
                || feed.failed_at > missing.seen_at && feed.highest_part > *missing.positions.end())
    }

    /// Returns whether the user supplied the relay or it has delivered parts.
    pub fn is_known(&self) -> bool {
        self.is_bootstrap || self.has_served
    }

    /// Returns how long an honest relay needs from a request to the end of the first part.
    pub fn estimate_response_time(&self) -> Duration {
        let round_trip_count = if self.has_sent_part {
            1
        } else {
            COLD_ROUND_TRIP_COUNT
        };
        self.round_trip() * round_trip_count + COLD_FEED_DELAY * u32::from(!self.feed.is_warm)
    }

    /// Returns the response time with penalties. The relay with the lowest is asked first.
    pub fn estimate_cost(&self, now: Instant) -> Duration {
        let feed = &self.feed;
        let risk_count = u32::from(feed.failure_count)
            + u32::from(!feed.is_delivering(now))
            + u32::from(!feed.is_warm);
        self.estimate_response_time()
            + feed.lateness()
            + (now - feed.head_at.max(feed.delivered_at.unwrap_or_default()))
                .saturating_sub(USUAL_SILENCE)
                * 2
            + FAILURE_COST * risk_count
            + OVERDUE_COST * u32::from(feed.is_overdue)
    }

    pub fn record_subscription(&mut self, now: Instant, subscription: &Subscription) {
        let feed = &mut self.feed;
        if feed.mode.replace(subscription.mode).is_none() {
            feed.first_request_at = now;
        }
        feed.requested_at = now;
        feed.is_insisting = subscription.is_insisting;
        feed.stale_part_count = 0;
        match subscription.mode {
            SubscriptionMode::Control => {
                (feed.head, feed.lateness_ms, feed.sample_count) = Default::default();
            }
            SubscriptionMode::Headers => {}
            SubscriptionMode::Push => {
                feed.push_start = match subscription.start {
                    Start::Keyframe => Position::default(),
                    Start::Position(position) => position,
                };
                feed.pushed_parts = PushedParts::default();
            }
        }
    }

    /// Records a part from the relay, and returns whether it is above all its earlier ones.
    pub fn record_part(&mut self, position: Position) -> bool {
        self.has_sent_part = true;
        self.feed.is_warm = true;
        if position <= self.feed.highest_part {
            return false;
        }
        self.feed.highest_part = position;
        if self.is_pushing(position) {
            self.feed.pushed_parts.insert(position);
        }
        true
    }

    /// Returns whether headers or parts are requested, or will be once the handshake finishes.
    pub fn is_media(&self) -> bool {
        self.feed.mode > Some(SubscriptionMode::Control)
            || !self.is_control() && self.feed.refusal.is_none()
    }
}

impl Feed {
    pub fn has_head(&self) -> bool {
        self.head != Position::default()
    }

    /// Returns whether the relay declined only because the viewer did not insist.
    pub fn would_accept_insisting(&self) -> bool {
        !self.is_insisting && self.refusal == Some(ReferralReason::NotCarried)
    }

    /// Returns when the relay last sent a new header or part. A reply to a ping shows neither.
    pub fn get_progress_time(&self) -> Instant {
        self.head_at
            .max(self.highest_part_at)
            .max(self.delivered_at.unwrap_or_default())
    }

    pub fn is_announcing(&self, now: Instant) -> bool {
        self.has_head() && now - self.head_at < ACTIVITY_DURATION
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        self.delivered_at
            .is_some_and(|delivered_at| now - delivered_at < ACTIVITY_DURATION)
    }

    pub fn is_leaving(&self, now: Instant) -> bool {
        now < self.leaving_until
    }

    pub fn lateness(&self) -> Duration {
        Duration::from_millis(self.lateness_ms.into())
    }

    pub fn record_failure(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_overdue, true) {
            self.failure_count = self.failure_count.saturating_add(1);
        }
        self.failed_at = now;
    }

    pub fn forget_old_failures(&mut self, now: Instant) {
        if now - self.failed_at >= FAILURE_MEMORY {
            (self.failure_count, self.is_overdue) = (0, false);
        }
    }

    /// Forgets the positions above `head`, which a revoked key signed, and the failures they caused.
    pub fn remove_revoked(&mut self, head: Position) {
        self.head = self.head.min(head);
        self.highest_header = self.highest_header.min(head);
        self.highest_part = self.highest_part.min(head);
        self.push_start = self.push_start.min(head);
        self.pushed_parts = PushedParts::default();
        (self.failure_count, self.is_overdue, self.is_informed) = (0, false, false);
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
            let weight = u16::from(self.sample_count.min(3));
            self.lateness_ms = (weight * self.lateness_ms + sample_ms) / (weight + 1);
            self.sample_count = self.sample_count.saturating_add(1);
        }
        self.is_carrier = true;
        self.head = position;
        self.head_at = now;
    }
}
