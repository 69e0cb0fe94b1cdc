//! Explains why sequences are absent.

use std::ops::Range;

use gust_log::SignedHeader;

use super::types::{MissingRange, MissingReason};
use super::window::LIVE_SEQUENCE_COUNT;

/// What is known around a range that no relay supplied.
pub(super) struct Evidence<'a> {
    /// The last header before the range.
    pub previous: Option<&'a SignedHeader>,
    /// The first header after the range.
    pub next: Option<&'a SignedHeader>,
    pub retained_from_sequence: u64,
    pub has_home_quorum: bool,
    /// Only a revoked key signed `next`.
    pub is_next_revoked: bool,
    /// The publisher has signed that relays may lack the segments before `next`.
    pub is_next_resumption: bool,
    /// The lowest sequence of the range that an unrevoked key vouches for, and the first after it that none does.
    pub vouched: Option<Range<u64>>,
    /// The relays that have not denied holding the range could not have saved a segment of it.
    pub has_quorum: bool,
    /// Enough homes were running to have received the rest of a broadcast without an end marker.
    pub has_tail_witnesses: bool,
    /// A backlink or end marker shows without a quorum that sequences were skipped. A publisher knows
    /// nothing of a broadcast beyond a partition, so this suits only a viewer, which reports the gap.
    pub trusts_links: bool,
    /// The lowest sequence that cannot have been saved when the fetch started.
    pub start_sequence: u64,
}

impl Evidence<'_> {
    /// Returns the longest prefix of the inclusive range that is absent for one reason.
    pub fn explain_range(&self, first_sequence: u64, last_sequence: u64) -> MissingRange {
        let reason = self.explain_sequence(first_sequence);
        let boundaries = [
            Some(self.retained_from_sequence),
            self.vouched.as_ref().map(|vouched| vouched.start),
            self.vouched.as_ref().map(|vouched| vouched.end),
            self.next.map(|next| next.broadcast.first_sequence),
            self.next
                .and_then(|next| next.previous)
                .map(|link| link.position.sequence + 1),
        ];
        let changes = boundaries.into_iter().flatten().filter(|&sequence| {
            sequence > first_sequence && self.explain_sequence(sequence) != reason
        });
        MissingRange {
            first_sequence,
            last_sequence: changes
                .map(|sequence| sequence - 1)
                .fold(last_sequence, u64::min),
            reason,
        }
    }

    /// Returns whether the publisher's signatures indicate that `sequence` is outside a broadcast.
    pub fn is_outside_broadcast(&self, sequence: u64) -> bool {
        match self.next {
            Some(next) => next
                .previous
                .is_none_or(|link| link.position.sequence < sequence),
            None => self.previous.is_some_and(|previous| previous.flags.is_end),
        }
    }

    /// Returns whether `sequence` follows the last stored segment of a broadcast, and was not saved.
    pub fn is_unsaved_tail(&self, sequence: u64) -> bool {
        self.has_quorum
            && self.has_home_quorum
            && self.has_tail_witnesses
            && self
                .next
                .is_none_or(|next| self.is_next_revoked || sequence < next.broadcast.first_sequence)
    }

    /// Returns whether the publisher gave the range up, and enough relays deny holding it.
    pub fn is_abandoned(&self) -> bool {
        self.is_next_resumption && !self.is_next_revoked && self.has_quorum && self.has_home_quorum
    }

    /// Returns whether one run of a publisher signed the headers on both sides, and linked them.
    fn is_skipped_by_publisher(&self) -> bool {
        self.previous
            .zip(self.next)
            .is_some_and(|(previous, next)| {
                !self.is_next_revoked && is_direct_continuation(previous, next)
            })
    }

    /// A broadcast without an end marker may have gone on beyond a partition.
    fn explain_tail(&self, sequence: u64) -> MissingReason {
        let has_answers = self.has_home_quorum
            && (self.has_quorum && self.has_tail_witnesses || sequence >= self.start_sequence);
        if has_answers || self.is_outside_broadcast(sequence) {
            MissingReason::BeyondHead
        } else {
            MissingReason::Unreachable
        }
    }

    fn explain_sequence(&self, sequence: u64) -> MissingReason {
        let backlink = self
            .next
            .and_then(|next| next.previous)
            .map(|link| link.position.sequence);
        let is_published = self.next.is_some_and(|next| {
            sequence >= next.broadcast.first_sequence
                || (next.is_broadcast_start() && backlink.is_some())
        });
        let is_vouched = self
            .vouched
            .as_ref()
            .is_some_and(|vouched| vouched.contains(&sequence));
        let has_evidence = self.has_quorum
            || self.trusts_links
            || sequence >= self.start_sequence
            || self.is_skipped_by_publisher();
        if !has_evidence || is_vouched && sequence >= self.retained_from_sequence {
            MissingReason::Unreachable
        } else if backlink.is_some_and(|backlink| backlink < sequence) {
            MissingReason::NeverPublished
        } else if sequence < self.retained_from_sequence {
            MissingReason::Expired
        } else if self.next.is_none() {
            self.explain_tail(sequence)
        } else if !is_published && (self.has_home_quorum || backlink.is_none()) {
            MissingReason::NeverPublished
        } else if self.is_next_revoked && self.has_home_quorum && self.has_quorum {
            MissingReason::Revoked
        } else {
            MissingReason::Unreachable
        }
    }
}

/// Returns whether `next` links to `previous`, with the same key or too soon for another encoder's
/// broadcast between them.
pub fn is_direct_continuation(previous: &SignedHeader, next: &SignedHeader) -> bool {
    next.previous == Some(previous.link())
        && !previous.flags.is_end
        && (next.delegation_hash == previous.delegation_hash
            || next.position.sequence <= previous.position.sequence + LIVE_SEQUENCE_COUNT)
}
