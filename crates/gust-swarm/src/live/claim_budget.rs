//! Decides when this relay claims a header. One that exceeds a limit waits for its source's turn.

use gust_log::{Advertisement, HOME_COUNT, SignedHeader};
use gust_wire::{RelayTag, TokenBucket};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Live;
use super::claims::MAX_FORWARDED_ANSWER_COUNT;
use super::comparison::{Purpose, ReceivedHeader};
use super::fair_queue::{FairQueue, Source};
use super::placement::Placement;
use crate::relay::Context;

/// A header within this many sequences of the clock is current. Homes have confirmed few of the
/// others, so a claim of one costs about eleven verifications, and anyone can replay them.
const MAX_CURRENT_DISTANCE: u64 = 30;
/// Current headers claimed a second: twelve times the rate at the target scale. Those that await
/// an answer take about 15 MB.
const CURRENT_HEADER_RATE: u64 = 2000;
/// Other headers claimed a second: four times what rewinding viewers show at the target scale.
const OTHER_HEADER_RATE: u64 = 50;
const OTHER_HEADER_BURST: u64 = 200;
/// Claims for one home through an intermediate relay, per flush. That relay can merge two flushes,
/// and drops the answers beyond its limit.
const MAX_INDIRECT_CLAIM_COUNT: usize = MAX_FORWARDED_ANSWER_COUNT / 2;

#[derive(Debug)]
pub(crate) struct ClaimBudget {
    pub(super) waiting: FairQueue<ReceivedHeader>,
    current_headers: TokenBucket,
    other_headers: TokenBucket,
    /// Claims since the last flush, by home.
    indirect_counts: FxHashMap<RelayTag, usize>,
}

impl Default for ClaimBudget {
    fn default() -> Self {
        Self {
            waiting: FairQueue::default(),
            current_headers: TokenBucket::new(CURRENT_HEADER_RATE, CURRENT_HEADER_RATE),
            other_headers: TokenBucket::new(OTHER_HEADER_RATE, OTHER_HEADER_BURST),
            indirect_counts: FxHashMap::default(),
        }
    }
}

impl Live {
    /// Claims the waiting headers that the limits admit. Call it just before each flush.
    pub(super) fn serve_waiting_claims(&mut self, context: &mut Context) {
        let mut waiting = std::mem::take(&mut context.claim_budget.waiting);
        waiting.serve_items(|ReceivedHeader { header, purpose }| {
            let is_accepted = || self.is_in_window(header) || context.archive.has_sequence(header);
            *purpose == Purpose::Delivery
                && context.control.is_admitted(header.channel)
                && is_accepted()
                || self.update_channel(context, header.channel, |channel, context| {
                    context.try_claim(&mut channel.placement, header)
                })
        });
        context.claim_budget.waiting = waiting;
        context.claim_budget.indirect_counts.clear();
    }
}

impl Context {
    /// Claims a header to the homes in `placement`, now or in the turn of `source`.
    pub(super) fn request_claim(
        &mut self,
        placement: &mut Placement,
        source: Source,
        received: ReceivedHeader,
    ) {
        let is_due =
            received.purpose == Purpose::Comparison && self.claim_budget.waiting.is_empty();
        if !(is_due && self.try_claim(placement, &received.header)) {
            self.claim_budget.waiting.push_item(source, received);
        }
    }

    /// Queues a claim of `header`, even if it counts as claimed.
    pub(super) fn repeat_claim(&mut self, header: SignedHeader) {
        self.header_history.set_claimed(&header, false);
        let (source, purpose) = (Source::Channel(header.channel), Purpose::Comparison);
        self.claim_budget
            .waiting
            .push_item(source, ReceivedHeader { header, purpose });
    }

    /// Returns false if `header` needs a claim and must wait for it.
    fn try_claim(&mut self, placement: &mut Placement, header: &SignedHeader) -> bool {
        let (now, id) = (self.now, header.channel);
        if !self.control.is_channel_synchronized(now, id) {
            self.control.request_channel(now, &mut self.outbox, id);
            return false;
        }
        // The comparison is repeated, since a proof is refused until the channel's grant is known.
        if self.header_history.is_claimed(header)
            || !self.can_improve_proof(header)
            || self.record_header(header).is_err()
            || header.serial() < self.control.records().floor(id)
        {
            return true;
        }
        if self.select_bucket(header).available_at(1) > now.instant {
            return false;
        }
        placement.update(&self.control, id, HOME_COUNT);
        let homes: SmallVec<[Advertisement; HOME_COUNT]> = placement
            .get_relays(self.control.records().roster(), 0..HOME_COUNT)
            .cloned()
            .collect();
        let is_admitted = self.admit_indirect_claims(&homes)
            && self.select_bucket(header).try_acquire(now.instant, 1);
        if is_admitted {
            self.header_history.set_claimed(header, true);
            self.send_claims(&homes, header);
        }
        is_admitted
    }

    fn select_bucket(&mut self, header: &SignedHeader) -> &mut TokenBucket {
        if (self.now.unix_ms / 1000).abs_diff(header.position.sequence) <= MAX_CURRENT_DISTANCE {
            &mut self.claim_budget.current_headers
        } else {
            &mut self.claim_budget.other_headers
        }
    }

    fn admit_indirect_claims(&mut self, homes: &[Advertisement]) -> bool {
        let tags = homes.iter().map(RelayTag::from_relay);
        let tags: SmallVec<[_; HOME_COUNT]> = tags.filter(|&tag| !self.is_direct(tag)).collect();
        let counts = &mut self.claim_budget.indirect_counts;
        let is_admitted = tags
            .iter()
            .all(|tag| counts.get(tag) < Some(&MAX_INDIRECT_CLAIM_COUNT));
        if is_admitted {
            for tag in tags {
                *counts.entry(tag).or_default() += 1;
            }
        }
        is_admitted
    }
}
