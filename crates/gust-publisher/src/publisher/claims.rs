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
/// Bounds the delay that homes can impose. An older claimant may become ready seconds later, so all of it is waited.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// A turn is this much longer for each home with an older claim, up to `MAX_STEP_COUNT`.
const STEP_DURATION: Duration = Duration::from_secs(1);
const MAX_STEP_COUNT: u32 = 3;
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
    /// When the highest-ranked home last had an older claim.
    behind_at: Instant,
}

#[derive(Debug, Default)]
struct Claim {
    /// When it was first sent.
    sent_at: Instant,
    next_renewal_at: Instant,
    /// The highest index that the home has answered. An older claim expires once its encoder has started,
    /// possibly before its first part arrives.
    index: Option<u8>,
    latest_index: u8,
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
            let claim = self.claims.entry(home.connection).or_insert_with(|| Claim {
                sent_at: now,
                ..Claim::default()
            });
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
            claim.latest_index = index;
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
    }

    /// Returns whether an encoder that is otherwise ready may start. `follows_standby` means that an older
    /// claimant may have counted this encoder's link before its claim, and so awaits a reconnection.
    pub fn allows_start(&mut self, now: Instant, homes: &Homes, follows_standby: bool) -> bool {
        if self.is_first(now, homes) {
            return true;
        }
        // If no encoder is first at most homes, the current queue of the highest-ranked one decides.
        let answers = (self.iter_answers(now, homes)).filter(|(_, claim)| claim.index.is_some());
        let queued = answers.clone().filter(|(_, claim)| claim.latest_index > 0);
        let is_behind = (answers.min_by_key(|&(rank, _)| rank))
            .is_some_and(|(_, claim)| claim.latest_index > 0);
        let step_count = MAX_STEP_COUNT.min(queued.clone().count() as u32);
        // Each new link can make the older claimant await a reconnection again.
        let claim_times = queued
            .filter(|_| is_behind && follows_standby)
            .map(|(_, claim)| claim.sent_at);
        let claimed_at = claim_times.chain(self.claimed_at).max().unwrap_or(now);
        let ready_at = (*self.ready_at.get_or_insert(now))
            .max(claimed_at + RECONNECT_DURATION * u32::from(follows_standby));
        self.ready_at = Some(ready_at);
        if is_behind {
            self.behind_at = now;
        }
        // Encoders that reach different homes can each be first at their own. Those in common then tell them apart.
        let turn_duration = TURN_DURATION + STEP_DURATION * step_count;
        now >= (ready_at.max(self.behind_at) + turn_duration).min(ready_at + MAX_DELAY)
    }

    /// Substitutes and late links count toward no majority, since another claimant may not have reached those relays.
    fn is_first(&self, now: Instant, homes: &Homes) -> bool {
        let mut answers = self.iter_answers(now, homes);
        let is_counted = |&(rank, claim): &(usize, &Claim)| {
            rank < HOME_COUNT
                && claim.index == Some(0)
                && (self.claimed_at).is_some_and(|instant| claim.sent_at < instant + TURN_DURATION)
        };
        answers.clone().filter(is_counted).count() > HOME_COUNT / 2
            || answers.all(|(_, claim)| claim.index == Some(0))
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
