//! Combines the branches at the cursor with the status of their sequence.

use gust_log::{SegmentResolver, SegmentStatus, Show};
use gust_wire::Instant;

use super::reaction::MissingReason;
use super::search::Search;
use super::status::Surroundings;
use super::types::{FetchItem, FetchMode, FetchedSegment, MissingRange};
use super::window::Window;

/// The state from which the item at the cursor of `window` follows.
pub(super) struct ItemBuilder<'a> {
    pub window: &'a Window,
    pub search: &'a Search,
    pub has_read_quorum: bool,
    pub now: Instant,
    /// The highest sequence that can have begun when the fetch started.
    pub start_sequence: u64,
    /// The relays' time.
    pub clock_sequence: u64,
}

impl ItemBuilder<'_> {
    /// Returns the rest of the pause at the cursor, if the selected show is final. No relay can add to that.
    pub fn find_final_pause(&self) -> Option<MissingRange> {
        let (cursor, show) = (
            self.window.cursor(),
            self.find_show().filter(Show::is_final)?,
        );
        let mut runs = show
            .broadcasts()
            .iter()
            .map(|broadcast| broadcast.sequences());
        let next = runs
            .find(|run| run.end > cursor)
            .filter(|run| run.start > cursor)?;
        Some(MissingRange {
            first_sequence: cursor,
            last_sequence: next.start - 1,
            reason: MissingReason::NeverPublished,
        })
    }

    pub fn build_item(&self) -> FetchItem {
        let (window, search, cursor) = (self.window, self.search, self.window.cursor());
        let (evidence, mode) = (search.evidence(), search.config().mode);
        let retained_from = search.holders().estimate_retained_from();
        let resolver =
            evidence.create_resolver(self.has_read_quorum, self.clock_sequence, retained_from);
        let segment = window.choose_branch(search, &resolver.list_lost(cursor));
        let last_sequence = match segment {
            Some(_) => cursor,
            None => window
                .find_gap_end(search, self.now)
                .min(resolver.find_run_end(cursor)),
        };
        let (show, next) = (self.find_show(), window.select_successor(search));
        let mut surroundings = Surroundings {
            evidence,
            resolver: &resolver,
            show: show.as_ref(),
            previous: window.previous(),
            next,
            is_next_revoked: next
                .is_some_and(|next| !window.get_judge(search).has_valid_prefix(next)),
            has_read_quorum: self.has_read_quorum,
            has_denial: search.has_denial(&(cursor..=last_sequence), |id| {
                window.lacks_segment(search, id)
            }),
            has_silent_holder: (search.list_possible_holders(&(cursor..=last_sequence), |id| {
                window.lacks_segment(search, id)
            }))
            .iter()
            .any(|&(_, is_silent)| is_silent),
            is_withheld: search.is_withheld(&(cursor..=last_sequence), |id| {
                window.lacks_segment(search, id)
            }),
            lacks_home_answers: search.lacks_home_answers(&(cursor..=last_sequence)),
            current: retained_from..match mode {
                FetchMode::Playback => u64::MAX,
                _ => self.start_sequence + 1,
            },
        };
        // An unrecorded broadcast of another show says nothing about this one.
        surroundings.next = next.filter(|next| {
            let broadcast = next.first_header().broadcast;
            evidence.broadcasts().has_record(broadcast) || !surroundings.is_other_show(broadcast)
        });
        let Some(mut segment) = segment else {
            return FetchItem::Missing(surroundings.explain_range(cursor, last_sequence));
        };
        let to_missing = |reason| FetchItem::Missing(MissingRange::from_sequence(cursor, reason));
        let is_displaced = self.is_displaced(&segment, &resolver);
        segment.defect = match (segment.defect, resolver.resolve_segment(cursor)) {
            (Some(MissingReason::Revoked), _) => Some(surroundings.explain_revoked(&segment)),
            (Some(MissingReason::Forked), _) | (_, SegmentStatus::Forked) => {
                Some(MissingReason::Forked)
            }
            (Some(_), SegmentStatus::Published(_)) if mode != FetchMode::Evidence => {
                return to_missing(surroundings.explain_sequence(cursor));
            }
            (Some(reason), _) => Some(reason),
            _ if surroundings.is_other_show(segment.first_header().broadcast) => {
                return to_missing(surroundings.explain_other_show(cursor));
            }
            _ if is_displaced => Some(MissingReason::Forked),
            _ if segment.is_sealed || self.is_sealed_by_link(&segment, &surroundings) => {
                segment.is_sealed = true;
                None
            }
            _ => Some(surroundings.explain_fragment(&segment)),
        };
        match segment.defect {
            Some(reason)
                if mode == FetchMode::Recording
                    && !segment.is_sealed
                    && segment.rivals.is_empty() =>
            {
                to_missing(reason)
            }
            _ => FetchItem::Segment(segment),
        }
    }

    fn find_show(&self) -> Option<Show> {
        let (id, evidence) = (self.window.show()?, self.search.evidence());
        let shows = evidence.broadcasts().list_shows(evidence.control().floor());
        shows.into_iter().find(|show| show.id() == id)
    }

    /// Returns whether another broadcast counts the sequence of `segment`, which no record or vouch supports.
    fn is_displaced(&self, segment: &FetchedSegment, resolver: &SegmentResolver) -> bool {
        segment.voucher_serial.is_none()
            && !segment.is_from_identity()
            && matches!(resolver.resolve_segment(segment.id.sequence), SegmentStatus::Published(published)
                if published.broadcast != segment.first_header().broadcast)
    }

    /// Version 0.4.0, whose keys have no added fields, saved fragments without a seal. One ends where the
    /// next broadcast links to it, if every home has answered and no relay knows of more.
    fn is_sealed_by_link(&self, fragment: &FetchedSegment, surroundings: &Surroundings) -> bool {
        let (last, sequence) = (fragment.last_header(), fragment.id.sequence);
        let next = surroundings.next.filter(|_| !surroundings.is_next_revoked);
        next.map(FetchedSegment::first_header)
            .is_some_and(|header| {
                header.is_broadcast_start()
                    && header.previous == Some(last.link())
                    && [last, header]
                        .iter()
                        .all(|header| header.delegation.added_fields().is_empty())
            })
            && self.search.config().requires_confirmation
            && !fragment.has_unsupplied_claim
            && (self
                .search
                .list_possible_holders(&(sequence..=sequence), |_| false))
            .iter()
            .all(|&(_, is_silent)| !is_silent)
    }
}
