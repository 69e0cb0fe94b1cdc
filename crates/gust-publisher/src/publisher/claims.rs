//! Orders encoders that are ready to start at the same time, when neither has a head to show.
//!
//! Each home queues the claims that it receives. Only one encoder can be first at most homes, and it
//! starts at once. The others wait long enough to see its head. That wait is bounded, so homes that
//! lie or stay silent can delay a start but not prevent it.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{ChannelId, HOME_COUNT};
use gust_wire::{CLAIM_LIFETIME, ConnectionId, IngestMessage, Instant, Message, Outbox};

use super::homes::Homes;

/// Time for an encoder that is ready to sign, and for its head to reach the next one.
pub(super) const TURN_DURATION: Duration = Duration::from_secs(2);
/// Bounds the delay that a home can impose.
const MAX_INDEX: u8 = 3;
/// Another encoder's link counts for this long after a home reported it, since it may be reconnecting.
const RECONNECT_DURATION: Duration = Duration::from_secs(5);
/// Homes that must report such a link. One alone may lie, or have missed its close.
pub(super) const MIN_REPORT_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Claims {
    claims: BTreeMap<ConnectionId, Claim>,
    /// When the first claim was due.
    claimed_at: Option<Instant>,
    /// Since when nothing else has prevented the start.
    ready_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Claim {
    next_renewal_at: Instant,
    /// The highest index that the home has answered. An older claim expires once its encoder has started,
    /// possibly before its first part arrives.
    index: Option<u8>,
    latest_index: u8,
    /// The highest since the turn last restarted. Claims that were withdrawn by then queue again behind this one.
    turn_index: u8,
    /// Until then the home counts as linked to another encoder.
    linked_until: Instant,
}

impl Claims {
    /// Claims the channel at each home, and renews the claims that are due.
    pub fn send_claims(
        &mut self,
        now: Instant,
        channel: ChannelId,
        homes: &Homes,
        outbox: &mut Outbox,
    ) {
        let message = Message::from(IngestMessage::Claim(channel));
        self.claimed_at.get_or_insert(now);
        self.claims
            .retain(|&connection, _| homes.get(connection).is_some());
        for home in homes.iter_responsive(now) {
            let claim = self.claims.entry(home.connection).or_default();
            if now >= claim.next_renewal_at {
                claim.next_renewal_at = now + CLAIM_LIFETIME / 2;
                outbox.send_control(home.connection, message.clone());
            }
        }
    }

    pub fn handle_answer(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        index: u8,
        has_other_link: bool,
    ) {
        if let Some(claim) = self.claims.get_mut(&connection) {
            claim.index = claim.index.max(Some(index));
            (claim.latest_index, claim.turn_index) = (index, claim.turn_index.max(index));
            if has_other_link {
                claim.linked_until = now + RECONNECT_DURATION;
            }
        }
    }

    /// Returns whether another encoder is connected to the homes, or `None` if pending answers decide that.
    pub fn is_other_encoder_connected(&self, now: Instant, homes: &Homes) -> Option<bool> {
        let claims = homes
            .iter_responsive(now)
            .filter_map(|home| self.claims.get(&home.connection));
        let min_count = claims.clone().count().clamp(1, MIN_REPORT_COUNT);
        let pending_count = claims.clone().filter(|claim| claim.index.is_none()).count();
        let report_count = claims.filter(|claim| now < claim.linked_until).count();
        let is_connected = report_count >= min_count;
        (is_connected || report_count + pending_count < min_count).then_some(is_connected)
    }

    /// Returns whether this encoder must wait for an older claim.
    pub fn is_queued(&self, now: Instant, homes: &Homes) -> bool {
        !self.is_first(now, homes)
            && (self.iter_answers(now, homes)).any(|(_, claim)| claim.index > Some(0))
    }

    /// Records that another encoder's link has prevented every claimant's start until `now`.
    pub fn restart_turn(&mut self, now: Instant) {
        self.ready_at = self.ready_at.max(Some(now));
        for claim in self.claims.values_mut() {
            claim.turn_index = claim.latest_index;
        }
    }

    /// Returns whether an encoder that is otherwise ready may start. `follows_standby` means that an older
    /// claimant may have counted this encoder's link before its claim, and so awaits a reconnection.
    pub fn allows_start(&mut self, now: Instant, homes: &Homes, follows_standby: bool) -> bool {
        if self.is_first(now, homes) {
            return true;
        }
        // If no encoder is first at most homes, the queue of the highest-ranked one decides.
        let deciding = (self.iter_answers(now, homes))
            .filter_map(|(rank, claim)| claim.index.and(Some((rank, claim.turn_index))))
            .min();
        let index = deciding.map_or(0, |(_, index)| index.min(MAX_INDEX));
        let claimed_at = self.claimed_at.unwrap_or(now);
        let ready_at = (*self.ready_at.get_or_insert(now))
            .max(claimed_at + RECONNECT_DURATION * u32::from(follows_standby));
        self.ready_at = Some(ready_at);
        now >= ready_at + TURN_DURATION * (1 + u32::from(index))
    }

    fn is_first(&self, now: Instant, homes: &Homes) -> bool {
        let answers = self.iter_answers(now, homes);
        let home_count = answers.clone().count();
        let first_count = answers.filter(|(_, claim)| claim.index == Some(0)).count();
        first_count == home_count || first_count > home_count.max(HOME_COUNT) / 2
    }

    /// Returns the rank of each responsive home, and the claim there.
    fn iter_answers(
        &self,
        now: Instant,
        homes: &Homes,
    ) -> impl Iterator<Item = (usize, &Claim)> + Clone {
        homes
            .iter_responsive(now)
            .filter_map(|home| Some((home.rank(), self.claims.get(&home.connection)?)))
    }
}
