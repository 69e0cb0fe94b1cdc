//! Lets the group of an unreachable home compare headers in its place.
//!
//! Every claim for a home passes through that home's group. The member that cannot deliver one
//! shares its header: it claims it to every other member, and to each one that returns later.

use std::time::Duration;

use gust_log::{Rejection, SignedHeader};
use gust_wire::{ConnectionId, Instant, RelayTag, TokenBucket};
use rustc_hash::FxHashMap;

use super::Live;
use super::claim_routes::MAX_FULLY_LINKED_ROSTER_SIZE;
use super::comparison::{Purpose, ReceivedHeader};
use super::fair_queue::{FairQueue, Source};
use super::reports::REPORT_LIFETIME;
use crate::relay::Context;

/// Claims of shared headers a second for each Mbit/s of uplink. If every one is shown, they take
/// 4% of it. The burst is that of two seconds.
const CLAIM_RATE_PER_MBIT: u64 = 10;
/// Even the smallest relay shares eight headers a second with 63 members.
const MIN_CLAIM_RATE: u64 = 512;
/// A home has normally stored a sequence of this age.
const MIN_STORED_AGE: u64 = 4;
/// Interval between dials of an unreachable member.
const REDIAL_INTERVAL: Duration = Duration::from_secs(3);
/// An outage is forgotten this long after it began, unless a home lacks shared headers.
const OUTAGE_LIFETIME: Duration = Duration::from_secs(30);
/// Headers claimed to a recovered member in one flush. Each member sends them in its own random
/// order, so that few are shown twice.
const MAX_BACKLOG_BATCH_LENGTH: usize = 32;

#[derive(Debug)]
pub(crate) struct Substitutes {
    /// The members of this relay's group that its claims do not reach.
    outages: FxHashMap<RelayTag, Outage>,
    /// The shared headers that each recovered member may lack.
    backlogs: FxHashMap<RelayTag, Vec<SignedHeader>>,
    waiting: FairQueue<UndeliveredHeader>,
    budget: TokenBucket,
}

#[derive(Debug)]
struct Outage {
    started_at: Instant,
    redial_at: Instant,
}

/// A verified header that `recipient` has not compared.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct UndeliveredHeader {
    pub header: SignedHeader,
    pub recipient: RelayTag,
    /// `None` if the claim was this relay's own.
    pub claimant: Option<ConnectionId>,
}

impl Substitutes {
    pub fn new(bandwidth_mbit: u32) -> Self {
        let rate = (u64::from(bandwidth_mbit) * CLAIM_RATE_PER_MBIT).max(MIN_CLAIM_RATE);
        Self {
            outages: FxHashMap::default(),
            backlogs: FxHashMap::default(),
            waiting: FairQueue::default(),
            budget: TokenBucket::new(rate, rate * 2),
        }
    }

    pub(super) fn is_unreachable(&self, member: RelayTag) -> bool {
        self.outages.contains_key(&member)
    }

    pub(super) fn record_outage(&mut self, now: Instant, member: RelayTag) {
        self.backlogs.remove(&member);
        self.outages.entry(member).or_insert(Outage {
            started_at: now,
            redial_at: now,
        });
    }

    /// Returns whether the budget admits `header_count` more headers, and charges it if so.
    pub(super) fn try_acquire(&mut self, now: Instant, header_count: usize) -> bool {
        self.budget.try_acquire(now, header_count as u64)
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting.remove_connection(connection);
    }

    pub(super) fn queue_header(&mut self, undelivered: UndeliveredHeader) {
        let own_source = Source::Channel(undelivered.header.channel);
        let source = undelivered.claimant.map_or(own_source, Source::Connection);
        self.waiting.push_item(source, undelivered);
    }
}

impl Live {
    /// Shares the waiting headers that the budget admits.
    pub(super) fn share_waiting_headers(&mut self, context: &mut Context) {
        let mut waiting = std::mem::take(&mut context.substitutes.waiting);
        waiting.serve_items(|undelivered| {
            !self.needs_substitutes(context, undelivered) || context.try_share_header(undelivered)
        });
        context.substitutes.waiting = waiting;
    }

    /// Shares a shown `header` if this relay is its home and lacks the sequence, as after an outage
    /// or the loss of its disk.
    pub(super) fn share_unstored_header(&mut self, context: &mut Context, header: &SignedHeader) {
        let age = (context.now.unix_ms / 1000).saturating_sub(header.position.sequence);
        let own_tag = context.get_own_tag();
        if (MIN_STORED_AGE..REPORT_LIFETIME.as_secs()).contains(&age)
            && !context.header_history.contains(header)
            && !context.archive.has_sequence(header)
            && !self.is_in_window(header)
            && context.can_mark_channel(header)
            && self.is_home(context, header.channel, own_tag)
            && header.verify(header.channel).is_ok()
        {
            context.substitutes.queue_header(UndeliveredHeader {
                header: header.clone(),
                recipient: own_tag,
                claimant: None,
            });
        }
    }

    /// Handles a header that another member shares with this relay, which is not one of its homes.
    pub(super) fn handle_shared_header(
        &mut self,
        context: &mut Context,
        sender: ConnectionId,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        header.verify(header.channel)?;
        if !context.archive.needs_comparison(&header) {
            context.claims.record_comparison(&header);
        }
        let received = ReceivedHeader {
            header: header.clone(),
            purpose: Purpose::Comparison,
        };
        self.compare_header(context, sender, received, false)?;
        context.list_header(&header, None);
        Ok(())
    }

    /// A claimant may name any member as the home.
    fn needs_substitutes(
        &mut self,
        context: &mut Context,
        undelivered: &UndeliveredHeader,
    ) -> bool {
        let (id, recipient) = (undelivered.header.channel, undelivered.recipient);
        context.unconfirmed_headers.awaits_home(id, recipient)
            || self.is_home(context, id, recipient)
    }
}

impl Context {
    /// Dials the unreachable members, and queues a backlog for each one that has answered.
    pub(super) fn probe_outages(&mut self) {
        let mut outages = std::mem::take(&mut self.substitutes.outages);
        let is_needed = !outages.is_empty() && self.unconfirmed_headers.awaits_any_home();
        let now = self.now.instant;
        outages.retain(|&tag, outage| {
            let member = self.find_member(tag).map(|member| member.id());
            let Some(member) = member.filter(|&member| !self.links.is_banned(now, member)) else {
                self.unconfirmed_headers.handle_recovery(tag);
                return false;
            };
            let has_ended = self.links.has_answered_since(member, outage.started_at);
            if has_ended {
                let mut backlog = self.unconfirmed_headers.handle_recovery(tag);
                self.rng.shuffle(&mut backlog);
                self.substitutes.backlogs.insert(tag, backlog);
            } else if now >= outage.redial_at && self.open_member_link(tag).is_some() {
                outage.redial_at = now + REDIAL_INTERVAL;
            }
            !has_ended && (is_needed || now - outage.started_at < OUTAGE_LIFETIME)
        });
        self.substitutes.outages = outages;
    }

    /// Claims the next batch of each backlog. Call it just before each flush.
    pub(super) fn serve_backlogs(&mut self) {
        for (tag, mut backlog) in std::mem::take(&mut self.substitutes.backlogs) {
            let Some(member) = self.find_member(tag) else {
                continue;
            };
            let count = backlog.len().min(MAX_BACKLOG_BATCH_LENGTH);
            if self.substitutes.try_acquire(self.now.instant, count) {
                for header in backlog.drain(backlog.len() - count..) {
                    self.send_claims(std::slice::from_ref(&member), &header);
                }
            }
            if !backlog.is_empty() {
                self.substitutes.backlogs.insert(tag, backlog);
            }
        }
    }

    /// Returns false if the header must wait for the budget.
    fn try_share_header(&mut self, undelivered: &UndeliveredHeader) -> bool {
        let (now, header) = (self.now.instant, &undelivered.header);
        if self
            .substitutes
            .budget
            .available_at(MAX_FULLY_LINKED_ROSTER_SIZE as u64)
            > now
        {
            return false;
        }
        if !self.can_mark_channel(header) {
            return true;
        }
        self.list_header(header, None);
        let is_awaited = self.substitutes.is_unreachable(undelivered.recipient);
        if self
            .unconfirmed_headers
            .mark_shared(undelivered, is_awaited)
        {
            let mut members = self.list_group_members();
            members.retain(|member| {
                !self
                    .substitutes
                    .is_unreachable(RelayTag::from_relay(member))
            });
            let cost = members.len().min(MAX_FULLY_LINKED_ROSTER_SIZE);
            self.substitutes.try_acquire(now, cost);
            self.send_claims(&members, header);
        }
        true
    }
}
