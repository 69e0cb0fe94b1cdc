//! Explains a sequence without a playable segment, from signed statements and the holders' denials.

use std::ops::Range;

use gust_log::{
    BroadcastId, BroadcastState, SaveState, SegmentResolver, SegmentStatus, Show, SignedHeader,
};

use super::evidence::Evidence;
use super::reaction::MissingReason;
use super::types::{FetchedSegment, MissingRange};

/// A publisher signs a broadcast's last record within this many seconds of its end, unless it has a backlog.
const CLOSING_SECONDS: u64 = 60;

/// What is known around sequences that no relay supplied.
pub(super) struct Surroundings<'a> {
    pub evidence: &'a Evidence,
    pub resolver: &'a SegmentResolver<'a>,
    /// Only this show's broadcasts count.
    pub show: Option<&'a Show>,
    /// The last valid header before them.
    pub previous: Option<&'a SignedHeader>,
    /// The first segment after them.
    pub next: Option<&'a FetchedSegment>,
    pub is_next_revoked: bool,
    pub has_read_quorum: bool,
    /// The holders that have not denied them are too few to have saved one.
    pub has_denial: bool,
    /// A holder of them has not answered.
    pub has_silent_holder: bool,
    /// Enough holders to have saved one of them list it, and do not send it. It may have no record.
    pub is_withheld: bool,
    /// A release without records may have stored them, and too few homes have answered.
    pub lacks_home_answers: bool,
    /// The sequences that are neither past retention, nor later than the start of a fetch.
    pub current: Range<u64>,
}

impl Surroundings<'_> {
    /// Returns a prefix of the inclusive range that is absent for one reason.
    pub fn explain_range(&self, first_sequence: u64, last_sequence: u64) -> MissingRange {
        let next = self.next.map(FetchedSegment::first_header);
        let vouches = (self.evidence.statements())
            .iter_range(first_sequence..=last_sequence)
            .filter(|statement| statement.is_vouch())
            .flat_map(|vouch| [*vouch.sequences().start(), vouch.sequences().end() + 1]);
        let reason = self.explain_sequence(first_sequence);
        let boundaries = [
            Some(self.current.start),
            Some(self.current.end),
            next.map(|next| next.broadcast.first_sequence),
            next.and_then(|next| Some(next.previous?.position.sequence + 1)),
        ];
        let run_end = self
            .resolver
            .find_run_end(first_sequence)
            .min(last_sequence);
        let late_starts = (self.resolver.iter_broadcasts()).map(|merged| {
            (self.current.start).saturating_sub(merged.record.get_save_delay_seconds())
        });
        let changes = (boundaries
            .into_iter()
            .flatten()
            .chain(vouches)
            .chain(late_starts))
        .filter(|&sequence| {
            sequence > first_sequence
                && sequence <= run_end
                && self.explain_sequence(sequence) != reason
        });
        MissingRange {
            first_sequence,
            last_sequence: changes.min().map_or(run_end, |sequence| sequence - 1),
            reason,
        }
    }

    /// Returns why the rest of `fragment`, which is valid and has no signed end, is absent.
    pub fn explain_fragment(&self, fragment: &FetchedSegment) -> MissingReason {
        let has_record = self.has_record(fragment.last_header());
        match self.explain_sequence(fragment.id.sequence) {
            MissingReason::NeverPublished | MissingReason::BeyondHead => {
                self.require_denial(match has_record {
                    true => MissingReason::Abandoned,
                    false => MissingReason::Unclosed,
                })
            }
            reason => reason,
        }
    }

    /// Returns the status of the sequence of `segment`, which only a revoked key has signed.
    pub fn explain_revoked(&self, segment: &FetchedSegment) -> MissingReason {
        let header = segment.first_header();
        // The identity key vouches for what it saves, under a record that may lie beyond a partition.
        let lacks_record = segment.has_automatic_key()
            && !self.has_record(header)
            && self.evidence.broadcasts().iter_records().next().is_some();
        let reason = match lacks_record || self.evidence.is_open(header.broadcast) {
            true => MissingReason::Unclosed,
            false => MissingReason::Revoked,
        };
        let alone = Surroundings {
            next: None,
            current: self.current.clone(),
            ..*self
        };
        (alone.explain_published(segment.id.sequence)).unwrap_or(self.require_denial(reason))
    }

    pub fn explain_sequence(&self, sequence: u64) -> MissingReason {
        (self.explain_published(sequence)).unwrap_or_else(|| self.explain_uncounted(sequence))
    }

    /// Returns whether a record puts `broadcast` in another show than the selected one, or it follows that one without a record.
    /// Nothing of such a broadcast is saved, and any encoder may have signed it.
    pub fn is_other_show(&self, broadcast: BroadcastId) -> bool {
        self.show.is_some_and(|show| {
            let mut own_ids = show.broadcasts().iter().map(|own| own.id());
            match self.evidence.broadcasts().has_record(broadcast) {
                true => own_ids.all(|id| id != broadcast),
                false => own_ids.all(|id| id < broadcast),
            }
        })
    }

    /// Returns the status of `sequence` in the selected show, given that another show has it.
    pub fn explain_other_show(&self, sequence: u64) -> MissingReason {
        let mut broadcasts = self.show.into_iter().flat_map(Show::broadcasts);
        let last = broadcasts.clone().next_back();
        let is_unclosed_end = |id| {
            last.is_some_and(|last| (last.id(), last.state) == (id, BroadcastState::Interrupted))
        };
        match broadcasts.rfind(|own| own.id().first_sequence <= sequence) {
            Some(own) if own.sequences().contains(&sequence) => match own.is_revoked {
                true => self.require_denial(MissingReason::Revoked),
                false => MissingReason::Superseded,
            },
            // A revoked key can neither close its broadcast nor add to it.
            Some(own) if own.state == BroadcastState::Open || is_unclosed_end(own.id()) => self
                .require_denial(match own.is_revoked {
                    true => MissingReason::Revoked,
                    false => MissingReason::Unclosed,
                }),
            _ => MissingReason::NeverPublished,
        }
    }

    /// Returns `None` unless an unrevoked key counts `sequence`. A vouch or a later header does so without a record.
    fn explain_published(&self, sequence: u64) -> Option<MissingReason> {
        let (statements, floor) = (self.evidence.statements(), self.evidence.control().floor());
        let mut is_expired = sequence < self.current.start;
        let next = (self.next.map(FetchedSegment::first_header)).filter(|_| !self.is_next_revoked);
        let is_vouched = (statements.iter_range(sequence..=sequence))
            .any(|statement| statement.is_vouch() && !statement.is_void(floor));
        let state = match self.resolver.resolve_segment(sequence) {
            SegmentStatus::Forked | SegmentStatus::Superseded if is_expired => {
                return Some(MissingReason::Expired);
            }
            SegmentStatus::Forked => return Some(MissingReason::Forked),
            SegmentStatus::Superseded => return Some(MissingReason::Superseded),
            SegmentStatus::Published(segment) if self.is_other_show(segment.broadcast) => {
                return Some(self.explain_other_show(sequence));
            }
            SegmentStatus::Published(segment) => {
                let may_be_held = segment.state == SaveState::Saved
                    && self.has_silent_holder
                    && self.is_saved_late(segment.broadcast, sequence);
                let is_retained = self.is_retained(segment.broadcast);
                if is_expired && may_be_held && !is_retained {
                    return Some(MissingReason::Unconfirmed);
                }
                is_expired &=
                    !(is_retained && (may_be_held || segment.state == SaveState::Pending));
                segment.state
            }
            SegmentStatus::Revoked
                if !is_vouched && next.is_none_or(|next| next.serial() < floor) =>
            {
                return None;
            }
            _ if is_vouched
                || next.is_some_and(|next| next.broadcast.first_sequence <= sequence) =>
            {
                SaveState::Pending
            }
            _ => return None,
        };
        let is_resumed = next.is_some_and(|next| {
            next.broadcast.first_sequence <= sequence && statements.find_resumption(next).is_some()
        });
        Some(match state {
            _ if is_expired => self.require_denial(MissingReason::Expired),
            SaveState::Saved => MissingReason::Unreachable,
            SaveState::Pending if !is_resumed => self.require_denial(MissingReason::Pending),
            SaveState::Pending | SaveState::Abandoned => {
                self.require_denial(MissingReason::Abandoned)
            }
        })
    }

    fn explain_uncounted(&self, sequence: u64) -> MissingReason {
        let next = self.next.map(FetchedSegment::first_header);
        let status = self.resolver.resolve_segment(sequence);
        let is_skipped_by_publisher = self.previous.zip(next).is_some_and(|(previous, next)| {
            next.previous == Some(previous.link())
                && next.delegation_hash == previous.delegation_hash
                // Another encoder may have published in between, so records decide wherever they exist.
                && !self.has_record(previous)
                && !self.has_record(next)
                && !previous.flags.is_end
                && previous.position.sequence < sequence
        });
        let has_later_broadcast = next.is_some()
            || (self.resolver.iter_broadcasts()).any(|later| later.id().first_sequence > sequence);
        match status {
            _ if sequence >= self.current.end && !has_later_broadcast => MissingReason::BeyondHead,
            SegmentStatus::Revoked if sequence >= self.current.start => {
                self.require_denial(match self.evidence.is_in_open_tail(sequence) {
                    true => MissingReason::Unclosed,
                    false => MissingReason::Revoked,
                })
            }
            _ if is_skipped_by_publisher => MissingReason::NeverPublished,
            _ if sequence < self.current.start && !self.has_read_quorum && !self.has_denial => {
                MissingReason::Unconfirmed
            }
            _ if sequence < self.current.start => {
                match self.evidence.iter_covering(sequence).next() {
                    Some(open) if self.is_retained(open.id()) => {
                        self.require_denial(MissingReason::Unclosed)
                    }
                    Some(_) => self.require_denial(MissingReason::Expired),
                    None => MissingReason::Expired,
                }
            }
            _ if next.is_some_and(|next| next.broadcast.first_sequence <= sequence) => {
                self.require_denial(MissingReason::Revoked)
            }
            SegmentStatus::Unknown if !self.has_read_quorum => MissingReason::Unconfirmed,
            SegmentStatus::Unknown if self.follows_unrecorded_end(sequence) => {
                MissingReason::NeverPublished
            }
            SegmentStatus::Unknown => self.require_denial(MissingReason::Unclosed),
            _ if self.may_be_unrecorded(sequence) => self.require_denial(MissingReason::Unclosed),
            _ if self.is_withheld || self.lacks_home_answers && !self.has_denial => {
                MissingReason::Unconfirmed
            }
            _ if has_later_broadcast => MissingReason::NeverPublished,
            _ => MissingReason::BeyondHead,
        }
    }

    /// Returns whether the next record's predecessor has no record, and has ended with its marker before `sequence`.
    fn follows_unrecorded_end(&self, sequence: u64) -> bool {
        let later =
            (self.resolver.iter_broadcasts()).find(|later| later.id().first_sequence > sequence);
        self.previous.zip(later).is_some_and(|(previous, later)| {
            previous.flags.is_end
                && !self.has_record(previous)
                && later.record.previous == Some(previous.broadcast)
                && self.evidence.iter_covering(sequence).next().is_none()
        })
    }

    /// Returns whether a neighbouring header indicates that a broadcast without a record reaches `sequence`.
    fn may_be_unrecorded(&self, sequence: u64) -> bool {
        let next = self.next.map(FetchedSegment::first_header);
        (self.previous).is_some_and(|previous| !previous.flags.is_end && !self.has_record(previous))
            || next.is_some_and(|next| {
                !self.has_record(next)
                    && next
                        .previous
                        .is_some_and(|link| link.position.sequence >= sequence)
            })
    }

    /// Returns whether relays have just supplied video of `broadcast`. They retain it by their running time, which a
    /// sequence does not tell.
    fn is_retained(&self, broadcast: BroadcastId) -> bool {
        (self.previous).is_some_and(|previous| previous.broadcast == broadcast)
    }

    /// Returns whether `sequence` of `broadcast` may have been saved late, and within the retention, which counts from
    /// the save. A record shows that by its stated delay, or by a signature long after the broadcast's end.
    fn is_saved_late(&self, broadcast: BroadcastId, sequence: u64) -> bool {
        self.resolver.iter_broadcasts().any(|merged| {
            let earliest = (merged.sequences().end + CLOSING_SECONDS).max(self.current.start);
            let delay_seconds = merged.record.get_save_delay_seconds();
            merged.id() == broadcast
                && (merged.record.signed_at_ms / 1000 >= earliest
                    || sequence.saturating_add(delay_seconds) >= self.current.start)
        })
    }

    fn has_record(&self, header: &SignedHeader) -> bool {
        self.evidence.broadcasts().has_record(header.broadcast)
    }

    /// Silent holders may have a segment or a vouch that overrides `reason`.
    fn require_denial(&self, reason: MissingReason) -> MissingReason {
        match self.has_denial {
            true => reason,
            false => MissingReason::Unconfirmed,
        }
    }
}
