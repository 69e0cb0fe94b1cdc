//! Checks headers against their channels' homes by digest, and shows those that a home lacks.

use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, Rejection, SignedHeader};
use gust_wire::{
    CheckpointMessage, Claim, ConnectionId, Digest, Instant, LiveMessage, MAX_CLAIMS_PER_MESSAGE,
    Priority, RelayTag, compute_digest,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Live;
use super::subscribers::Peer;
use super::substitutes::UndeliveredHeader;
use crate::recent_set::RecentSet;
use crate::relay::Context;

/// Longest wait of a claim at each of its two hops.
const FLUSH_INTERVAL: Duration = Duration::from_millis(750);
/// A claimed header is kept this long for a home's answer. It exceeds the time in which the overlay
/// notices a partition.
const CLAIM_LIFETIME: Duration = Duration::from_secs(8);
/// With this many pending headers, about 25 MB, one that is only passed on is not kept.
const MAX_PENDING_COUNT: usize = 32_768;
/// Answers passed from one connection to another between two flushes. They are sent ahead of media,
/// on links that carry it.
pub(super) const MAX_FORWARDED_ANSWER_COUNT: usize = 64;
/// Entries of one generation of a [`RecentSet`], 1 MB: two hours of checkpoints of 39 channels.
const RECENT_COUNT: usize = 57_000;
/// This many silent overlay neighbours indicate a partition.
const PARTITION_NEIGHBOUR_COUNT: usize = 2;
/// With this many of eight silent, this side of the partition may have no relay of a given group.
const ISOLATION_NEIGHBOUR_COUNT: usize = 5;
/// Channels whose headers are claimed again after a partition.
const MAX_UNSETTLED_CHANNEL_COUNT: usize = 4096;
/// Such headers of one channel. The first half and the newest half bracket a branch.
const MAX_UNSETTLED_HEADER_COUNT: usize = 8;
/// Claims are repeated when a partition heals, and once more after the links that it broke have
/// timed out.
const REPEAT_COUNT: u8 = 2;
const REPEAT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Claims {
    /// The checkpoints and witnesses that this relay has verified and compared.
    compared: RecentSet<Digest, RECENT_COUNT>,
    /// The connections whose claims this relay has passed on.
    claimants: RecentSet<ConnectionId, RECENT_COUNT>,
    /// The answers passed on since the last flush, by sender and recipient.
    answer_counts: FxHashMap<(ConnectionId, ConnectionId), usize>,
    /// The headers passed on since the last flush. A home that lags is shown each by every relay.
    forwarded: FxHashSet<(RelayTag, Digest)>,
    /// This relay's own claims, whose headers may be unverified, and the headers that it passed on.
    pending: FxHashMap<Digest, PendingClaim>,
    /// The headers of each channel whose claims expired during a partition.
    unsettled: FxHashMap<ChannelId, Vec<SignedHeader>>,
    silent_neighbour_count: usize,
    remaining_repeat_count: u8,
    next_repeat_at: Instant,
    next_flush_at: Instant,
}

#[derive(Debug)]
struct PendingClaim {
    header: SignedHeader,
    expires_at: Instant,
    /// Each link on which the header was shown, with the home that lacked it.
    shown: Vec<(ConnectionId, RelayTag)>,
}

impl PendingClaim {
    /// Returns whether to show the header on `link`: once for each of at most five homes.
    fn admit_request(&mut self, link: ConnectionId, home: RelayTag) -> bool {
        let count = self.shown.iter().filter(|shown| shown.0 == link).count();
        let is_admitted = count < HOME_COUNT && !self.shown.contains(&(link, home));
        self.shown.extend(is_admitted.then_some((link, home)));
        is_admitted
    }
}

impl Claims {
    /// Makes this relay confirm claims of `header`.
    pub(super) fn record_comparison(&mut self, header: &SignedHeader) {
        self.compared.insert(compute_digest(header));
    }

    pub(super) fn is_partitioned(&self) -> bool {
        self.silent_neighbour_count >= PARTITION_NEIGHBOUR_COUNT
    }

    pub(super) fn is_pending(&self, digest: &Digest) -> bool {
        self.pending.contains_key(digest)
    }

    fn hold_header(&mut self, now: Instant, header: &SignedHeader) {
        let pending = PendingClaim {
            header: header.clone(),
            expires_at: now + CLAIM_LIFETIME,
            shown: Vec::new(),
        };
        self.pending.insert(compute_digest(header), pending);
    }

    fn admit_answer(&mut self, sender: ConnectionId, recipient: ConnectionId) -> bool {
        let count = self.answer_counts.entry((sender, recipient)).or_default();
        *count += 1;
        *count <= MAX_FORWARDED_ANSWER_COUNT
    }

    fn expire_entries(&mut self, now: Instant) {
        self.forwarded.clear();
        self.answer_counts.clear();
        let is_unsettled = self.is_partitioned() || self.remaining_repeat_count > 0;
        if !is_unsettled {
            self.unsettled = FxHashMap::default();
        }
        let expired = self.pending.extract_if(|_, claim| claim.expires_at <= now);
        let mut expired: Vec<_> = expired.map(|(_, claim)| claim).collect();
        expired.sort_by_key(|claim| claim.expires_at);
        for PendingClaim { header, .. } in expired {
            if is_unsettled
                && (self.unsettled.len() < MAX_UNSETTLED_CHANNEL_COUNT
                    || self.unsettled.contains_key(&header.channel))
            {
                let headers = self.unsettled.entry(header.channel).or_default();
                if headers.len() == MAX_UNSETTLED_HEADER_COUNT {
                    headers.remove(MAX_UNSETTLED_HEADER_COUNT / 2);
                }
                headers.push(header);
            }
        }
    }

    /// Removes and returns the headers to claim again because a partition has healed.
    fn poll_repeats(&mut self, now: Instant, silent_neighbour_count: usize) -> Vec<SignedHeader> {
        let old_count = std::mem::replace(&mut self.silent_neighbour_count, silent_neighbour_count);
        if old_count >= PARTITION_NEIGHBOUR_COUNT && silent_neighbour_count < old_count {
            self.remaining_repeat_count = REPEAT_COUNT;
        }
        if self.remaining_repeat_count == 0 || now < self.next_repeat_at {
            return Vec::new();
        }
        self.remaining_repeat_count -= 1;
        self.next_repeat_at = now + REPEAT_INTERVAL;
        let pending = self.pending.drain().map(|(_, claim)| claim.header);
        std::mem::take(&mut self.unsettled)
            .into_values()
            .flatten()
            .chain(pending)
            .collect()
    }
}

impl Context {
    /// Queues a claim of `header`, which may be unverified, for each of `homes`.
    pub(super) fn send_claims(&mut self, homes: &[Advertisement], header: &SignedHeader) {
        let digest = compute_digest(header);
        // A copy with a false signature has the same digest, and must not replace the true header.
        if self.claims.pending.contains_key(&digest) && header.verify(header.channel).is_err() {
            return;
        }
        self.claims.hold_header(self.now.instant, header);
        for home in homes {
            let claim = Claim {
                home: RelayTag::from_relay(home),
                digest,
                return_path: None,
            };
            if claim.home != self.get_own_tag() {
                self.route_claim(home, claim);
            }
        }
    }

    /// Shares the header of a `claim` that did not reach its home, or first asks its claimant for it.
    pub(super) fn handle_undelivered_claim(&mut self, mut claim: Claim) {
        let claimant = claim.return_path.take().map(ConnectionId);
        if let Some(PendingClaim { header, .. }) = self.claims.pending.get(&claim.digest)
            && header.verify(header.channel).is_ok()
        {
            self.substitutes.queue_header(UndeliveredHeader {
                header: header.clone(),
                recipient: claim.home,
                claimant,
            });
        } else if let Some(claimant) = claimant {
            self.outbox
                .send_control(claimant, CheckpointMessage::Unconfirmed(vec![claim]));
        }
    }

    /// Sends the header of a claim that found no contact in `group` to the overlay neighbours, if
    /// this relay is on a small side of a partition. They claim it in turn.
    pub(super) fn show_to_neighbours(&mut self, digest: &Digest, group: u32) {
        let own_tag = self.get_own_tag();
        let Some(PendingClaim { header, shown, .. }) = self.claims.pending.get_mut(digest) else {
            return;
        };
        if self.claims.silent_neighbour_count < ISOLATION_NEIGHBOUR_COUNT
            || header.verify(header.channel).is_err()
        {
            return;
        }
        let mut connections: Vec<_> = self.control.iter_neighbour_connections().collect();
        connections.retain(|&connection| !shown.contains(&(connection, own_tag)));
        if self
            .substitutes
            .try_acquire(self.now.instant, connections.len())
        {
            shown.extend(connections.iter().map(|&connection| (connection, own_tag)));
            let message = LiveMessage::Witness(header.clone());
            self.outbox
                .broadcast(connections.into(), message, Priority::Control);
        }
        let header = header.clone();
        self.list_header(&header, Some(group));
    }

    fn handle_claims(&mut self, sender: ConnectionId, mut claims: Vec<Claim>) {
        let own_tag = self.get_own_tag();
        claims.truncate(MAX_CLAIMS_PER_MESSAGE);
        claims.retain(|claim| {
            if claim.home != own_tag && claim.return_path.is_none() {
                self.claims.claimants.insert(sender);
                self.forward_claim(Claim {
                    return_path: Some(sender.0),
                    ..*claim
                });
            }
            if claim.home != own_tag {
                return false;
            }
            let is_confirmed = self.claims.compared.contains(&claim.digest)
                || self.archive.has_read_header(&claim.digest);
            if is_confirmed {
                self.chain_end_requests
                    .add_requester(&claim.digest, sender, Some(*claim));
            }
            !is_confirmed
        });
        if !claims.is_empty() {
            self.outbox
                .send_control(sender, CheckpointMessage::Unconfirmed(claims));
        }
    }

    fn handle_unconfirmed(&mut self, sender: ConnectionId, mut claim: Claim) {
        if let Some(claimant) = claim.return_path.take().map(ConnectionId) {
            let home = self.find_member(claim.home).map(|home| home.id());
            if home == self.links.get_relay(sender)
                && self.claims.claimants.contains(&claimant)
                && self.claims.admit_answer(sender, claimant)
            {
                self.outbox
                    .send_control(claimant, CheckpointMessage::Unconfirmed(vec![claim]));
            }
            return;
        }
        let Some(pending) = self.claims.pending.get_mut(&claim.digest) else {
            return;
        };
        if !pending.admit_request(sender, claim.home) {
            return;
        }
        let (home, header) = (claim.home, pending.header.clone());
        if header.verify(header.channel).is_ok() {
            self.outbox
                .send_control(sender, CheckpointMessage::Show { home, header });
        } else {
            self.claims.pending.remove(&claim.digest);
        }
    }

    fn forward_header(
        &mut self,
        sender: ConnectionId,
        home: RelayTag,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        let key = (home, compute_digest(&header));
        if self.claims.forwarded.contains(&key) {
            self.header_history.add_witness(&header, sender, true);
            return Ok(());
        }
        header.verify(header.channel)?;
        if !self.can_improve_proof(&header) {
            return Ok(());
        }
        self.record_header(&header)?;
        self.header_history.add_witness(&header, sender, true);
        if self.claims.pending.len() < MAX_PENDING_COUNT {
            self.claims.hold_header(self.now.instant, &header);
        }
        if self.substitutes.is_unreachable(home) {
            self.substitutes.queue_header(UndeliveredHeader {
                header,
                recipient: home,
                claimant: Some(sender),
            });
        } else if let Some(connection) = self.open_member_link(home)
            && self.claims.admit_answer(sender, connection)
        {
            self.claims.forwarded.insert(key);
            self.outbox
                .send_control(connection, LiveMessage::Witness(header));
        }
        Ok(())
    }
}

impl Live {
    /// Requests come from relays that dialled this one, and answers on links that it dialled.
    pub fn handle_checkpoint_message(
        &mut self,
        context: &mut Context,
        peer: Peer,
        message: CheckpointMessage,
    ) {
        let sender = peer.connection;
        match message {
            CheckpointMessage::Unconfirmed(claims) => {
                if context.links.contains(sender) {
                    for claim in claims.into_iter().take(MAX_CLAIMS_PER_MESSAGE) {
                        context.handle_unconfirmed(sender, claim);
                    }
                }
            }
            _ if peer.relay.is_none() => {}
            CheckpointMessage::Claims(claims) => context.handle_claims(sender, claims),
            CheckpointMessage::Show { home, header } if home == context.get_own_tag() => {
                if self.is_home(context, header.channel, home) {
                    self.handle_message(context, peer, LiveMessage::Witness(header).into());
                } else {
                    let result = self.handle_shared_header(context, sender, header);
                    context.record_result(sender, result);
                }
            }
            CheckpointMessage::Show { home, header } => {
                let result = context.forward_header(sender, home, header);
                context.record_result(sender, result);
            }
        }
    }

    pub(super) fn maintain_claims(&mut self, context: &mut Context) {
        let now = context.now.instant;
        let has_failures = context.check_sent_batches();
        self.share_waiting_headers(context);
        context.probe_outages();
        if now < context.claims.next_flush_at {
            // The claims of a failed batch have already waited for a flush and a timeout.
            if has_failures {
                context.flush_claims();
            }
            return;
        }
        context.claims.next_flush_at = (context.claims.next_flush_at + FLUSH_INTERVAL).max(now);
        let silent_neighbour_count = context.control.count_silent_neighbours();
        for header in context.claims.poll_repeats(now, silent_neighbour_count) {
            context.repeat_claim(header);
        }
        context.claims.expire_entries(now);
        self.serve_waiting_claims(context);
        self.share_waiting_headers(context);
        context.serve_backlogs();
        context.flush_claims();
    }
}
