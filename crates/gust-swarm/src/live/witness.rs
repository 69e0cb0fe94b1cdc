//! Fork detection. Every header is compared with those in memory, and one that the hash chain
//! does not confirm travels to the homes, so that the branches of a fork meet.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{
    ConflictProof, HOME_COUNT, Position, Rejection, SignedHeader, VerifiedHeader, is_conflict,
};
use gust_wire::{ConnectionId, Instant, LiveMessage, Priority, TokenBucket, is_checkpoint};

use super::comparison::{Purpose, ReceivedHeader};
use super::fair_queue::Source;
use super::feed::Carrier;
use super::subscribers::Role;
use super::unclaimed_ends::UnclaimedEnds;

/// Headers held outside the window, per channel.
const MAX_WITNESS_COUNT: usize = 64;
/// Headers forwarded a second, per channel. The others wait their turn.
const FORWARD_RATE: u64 = 2;
const FORWARD_BURST: u64 = 8;
/// A header above the head usually arrives from upstream within this time, and then needs no report.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A channel that is not carried keeps its witnessed headers for this long.
const WITNESS_LIFETIME: Duration = Duration::from_secs(30);

/// Headers that came without an offer of their part.
#[derive(Debug)]
pub(super) struct Witnessed {
    entries: VecDeque<Entry>,
    forward_budget: TokenBucket,
    unclaimed_ends: UnclaimedEnds,
}

#[derive(Debug)]
struct Entry {
    header: VerifiedHeader,
    received_at: Instant,
    /// `None` once forwarded.
    forward_at: Option<Instant>,
}

impl Default for Witnessed {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
            forward_budget: TokenBucket::new(FORWARD_RATE, FORWARD_BURST),
            unclaimed_ends: UnclaimedEnds::default(),
        }
    }
}

impl Witnessed {
    pub fn is_recent(&self, now: Instant) -> bool {
        self.entries
            .back()
            .is_some_and(|entry| now - entry.received_at < WITNESS_LIFETIME)
            || !self.unclaimed_ends.is_empty()
    }

    pub fn contains(&self, header: &SignedHeader) -> bool {
        self.headers().any(|held| held.record == header.record)
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.entries.retain(|entry| entry.header.serial() >= floor);
    }

    fn headers(&self) -> impl Iterator<Item = &VerifiedHeader> {
        self.entries.iter().map(|entry| &entry.header)
    }
}

impl Carrier<'_> {
    pub fn handle_witness(
        &mut self,
        sender: ConnectionId,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        // Equal content needs no signature check, and almost every witness is a held header.
        if self
            .find_header(header.position)
            .is_some_and(|held| held.record == header.record)
        {
            self.context.claims.record_comparison(&header);
            return Ok(());
        }
        let header = self.feed.verifier.verify_header(header)?;
        // A stored header is confirmed once its segment has been read.
        if !self.context.archive.needs_comparison(&header) {
            self.context.claims.record_comparison(&header);
        }
        self.check_revocation(&header)?;
        if !self.detect_conflict(&header) {
            self.hold_witness(sender, header);
        }
        Ok(())
    }

    pub fn handle_get_header(&mut self, sender: ConnectionId, position: Position) {
        if let Some(header) = self.find_header(position).map(VerifiedHeader::to_signed) {
            self.context
                .outbox
                .send_control(sender, LiveMessage::Witness(header));
        } else {
            self.context
                .archive
                .request_header(sender, self.channel, position);
        }
    }

    /// Submits a proof if a held header conflicts with `header`. Returns whether that rival is in
    /// the window.
    pub fn detect_conflict(&mut self, header: &VerifiedHeader) -> bool {
        self.context.compare_with_history(header);
        if is_checkpoint(header) {
            self.context.claims.record_comparison(header);
            self.claim_header(header);
        }
        let window_rival = self.feed.window.find_rival(header);
        let witnessed_rivals = self
            .feed
            .witnessed
            .headers()
            .filter(|held| is_conflict(held, header));
        for proof in window_rival
            .into_iter()
            .chain(witnessed_rivals)
            .filter_map(|rival| ConflictProof::from_headers(rival, header))
        {
            self.context.submit_proof(proof);
        }
        window_rival.is_some()
    }

    /// Keeps `header` for comparison, and schedules its report.
    pub fn hold_witness(&mut self, sender: ConnectionId, header: VerifiedHeader) {
        if self
            .feed
            .witnessed
            .headers()
            .chain(self.feed.window.get_evicted_around(header.position))
            .any(|held| *held == header)
        {
            return;
        }
        // A child relay has already waited, and waiting on every tier would take too long.
        let has_waited = !self.is_root()
            && self
                .subscribers
                .get(sender)
                .is_some_and(|subscriber| subscriber.role == Role::Child);
        let is_expected =
            self.feed.is_attached() && Some(header.position) > self.feed.head_position();
        let forward_at = if is_expected && !has_waited {
            self.now + CONFIRMATION_TIMEOUT
        } else {
            self.now
        };
        let entries = &mut self.feed.witnessed.entries;
        if entries.len() >= MAX_WITNESS_COUNT {
            entries.pop_front();
        }
        entries.push_back(Entry {
            header,
            received_at: self.now,
            forward_at: Some(forward_at),
        });
        self.forward_due_witnesses();
    }

    pub fn forward_due_witnesses(&mut self) {
        self.claim_due_ends();
        let (now, window) = (self.now, &self.feed.window);
        self.feed.witnessed.entries.retain(|entry| {
            entry.forward_at.is_none_or(|time| now < time)
                || window.get(entry.header.position).is_none()
        });
        for index in 0..self.feed.witnessed.entries.len() {
            let Witnessed {
                entries,
                forward_budget,
                ..
            } = &mut self.feed.witnessed;
            let Some(forward_at) = entries[index].forward_at else {
                continue;
            };
            if forward_at <= self.now && forward_budget.try_acquire(self.now, 1) {
                entries[index].forward_at = None;
                let header = entries[index].header.clone();
                self.forward_witness(&header);
            } else {
                let deadline = forward_at.max(forward_budget.available_at(1));
                self.feed.wake_by(deadline);
            }
        }
    }

    /// Reports the headers on both sides of a break in the chain, before `header` is inserted.
    pub fn report_discontinuity(&mut self, sender: ConnectionId, header: &VerifiedHeader) {
        self.track_chain_end(header);
        let head = self.feed.window.head();
        if head.is_some_and(|head| header.previous == Some(head.link())) {
            return;
        }
        // After a partition, the old head may be the end of a branch that the other side never saw.
        let old_head = head
            .filter(|head| head.position.sequence + 1 < header.position.sequence)
            .cloned();
        let broken_position = self.feed.window.find_broken_link(header);
        let is_from_publisher = self.feed.find_publisher(sender).is_some();
        if old_head.is_none() && broken_position.is_none() && !is_from_publisher
            || !self.feed.witnessed.forward_budget.try_acquire(self.now, 1)
        {
            return;
        }
        if let Some(position) = broken_position {
            self.send_to_suppliers(&LiveMessage::GetHeader {
                channel: self.channel,
                position,
            });
        }
        if let Some(unconfirmed) = old_head.or_else(|| self.find_header(broken_position?).cloned())
        {
            self.forward_witness(&unconfirmed);
        }
        if is_from_publisher {
            self.report_to_homes(header);
        }
    }

    /// Delivers `header` to every other home, however long that takes.
    pub fn report_to_homes(&mut self, header: &VerifiedHeader) {
        self.placement
            .update(&self.context.control, self.channel, HOME_COUNT);
        let own_id = self.context.control.advertisement().id();
        let homes: Vec<_> = self
            .get_homes()
            .map(|home| home.id())
            .filter(|&home| home != own_id)
            .collect();
        for home in homes {
            self.context.send_report(home, header.to_signed());
        }
    }

    /// Uses the tiers where it can, so that a header shown to every relay reaches each home only
    /// a few times.
    fn forward_witness(&mut self, header: &VerifiedHeader) {
        let upstreams = self
            .feed
            .upstreams
            .iter()
            .map(|upstream| upstream.connection);
        let publishers = self
            .feed
            .publishers
            .iter()
            .filter(|publisher| !publisher.may_have_signed(header));
        let connections = upstreams
            .chain(publishers.map(|publisher| publisher.connection))
            .collect();
        self.context.outbox.broadcast(
            connections,
            LiveMessage::Witness(header.to_signed()),
            Priority::Control,
        );
        let is_connecting =
            self.feed.window.head().is_none() && self.now < self.feed.health.starved_at();
        let is_attached = self
            .feed
            .upstreams
            .iter()
            .any(|upstream| upstream.answered_at.is_some() || is_connecting);
        if self.is_root() || !is_attached {
            self.report_to_homes(header);
        } else {
            self.claim_header(header);
        }
    }

    fn track_chain_end(&mut self, header: &VerifiedHeader) {
        let next = self.feed.window.get(header.next_position());
        let has_successor = next.is_some_and(|next| next.header.previous == Some(header.link()));
        let ends = &mut self.feed.witnessed.unclaimed_ends;
        ends.insert_header(self.now, header, has_successor);
        self.claim_due_ends();
    }

    fn claim_due_ends(&mut self) {
        while let Some(header) = self.feed.witnessed.unclaimed_ends.poll_due(self.now) {
            // A header that has left the window counts as claimed.
            self.context.header_history.set_claimed(&header, false);
            self.claim_header(&header);
        }
    }

    /// Bypasses the upstreams, which may all be malicious.
    fn claim_header(&mut self, header: &VerifiedHeader) {
        if !self.context.header_history.is_claimed(header) {
            let (header, purpose) = (header.to_signed(), Purpose::Comparison);
            self.context.request_claim(
                self.placement,
                Source::Channel(self.channel),
                ReceivedHeader { header, purpose },
            );
        }
    }

    fn send_to_suppliers(&mut self, message: &LiveMessage) {
        let upstreams = self
            .feed
            .upstreams
            .iter()
            .map(|upstream| upstream.connection);
        for connection in upstreams.chain(
            self.feed
                .publishers
                .iter()
                .map(|publisher| publisher.connection),
        ) {
            self.context
                .outbox
                .send_control(connection, message.clone());
        }
    }

    fn find_header(&self, position: Position) -> Option<&VerifiedHeader> {
        let held = self.feed.window.get(position).map(|slot| &slot.header);
        held.or_else(|| {
            self.feed
                .witnessed
                .headers()
                .chain(self.feed.window.get_evicted_around(position))
                .find(|header| header.position == position)
        })
    }
}
