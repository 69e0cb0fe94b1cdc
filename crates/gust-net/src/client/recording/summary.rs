//! What a fetch has found, and whether that makes a recording.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gust_log::{ChannelControl, SignedHeader};
use gust_viewer::fetch::{
    Bound, FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, is_link_broken,
};

use super::error::{FetchError, check_range};
use crate::client::{Fetch, append_silent_relays};

const BRANCH_ADVICE: &str = "--all-branches saves every segment as evidence, and the streamer can restore its own with `gust key vouch`";

/// The items of one [`Fetch`] so far.
pub struct FetchSummary {
    /// The range ends with the last show, so it names no later sequence.
    ends_with_show: bool,
    /// The recording must start again after these sequences, which separate it from what a relay kept longer.
    expired_gap: Option<RangeInclusive<u64>>,
    /// The sequences of the range that are not known to be missing.
    expected_count: Option<u64>,
    sequence_count: u64,
    segment_count: u64,
    payload_bytes: u64,
    has_revoked_segment: bool,
    last_header: Option<SignedHeader>,
    forked_sequences: Option<RangeInclusive<u64>>,
    unsupplied_sequence: Option<u64>,
    unconfirmed_sequence: Option<u64>,
    /// The sequences with a segment that lacks a last part, and whether that is sealed.
    shortened_sequences: BTreeSet<(u64, bool)>,
    /// What the recording lacks without being wrong.
    omitted: Vec<MissingRange>,
    unavailable: Vec<MissingRange>,
}

impl FetchSummary {
    /// Creates the summary of a fetch with `config`.
    pub fn new(config: &FetchConfig) -> Self {
        Self {
            ends_with_show: matches!(config.bounds, Some([_, Bound::LastBroadcast])),
            expired_gap: None,
            expected_count: None,
            sequence_count: 0,
            segment_count: 0,
            payload_bytes: 0,
            has_revoked_segment: false,
            last_header: None,
            forked_sequences: None,
            unsupplied_sequence: None,
            unconfirmed_sequence: None,
            shortened_sequences: BTreeSet::new(),
            omitted: Vec::new(),
            unavailable: Vec::new(),
        }
    }

    /// Returns the next item of `fetch`, or fails if its bounds resolved to an invalid range. Cancel-safe.
    pub async fn receive_item(
        &mut self,
        fetch: &mut Fetch,
    ) -> Result<Option<FetchItem>, FetchError> {
        let item = fetch.next_item().await;
        if let Some(sequences) = fetch.sequences().filter(|_| self.expected_count.is_none()) {
            let (first, last) = sequences.into_inner();
            check_range(first, last)?;
            self.expected_count = Some((last - first).saturating_add(1));
        }
        Ok(item)
    }

    /// Returns the number of fetched sequences, and of those in the range that are not known to be missing.
    pub fn count_sequences(&self) -> (u64, u64) {
        (self.sequence_count, self.expected_count.unwrap_or(0))
    }

    /// Returns the number of fetched segments, of every branch.
    pub fn count_segments(&self) -> u64 {
        self.segment_count
    }

    /// Returns the size of their payloads.
    pub fn count_payload_bytes(&self) -> u64 {
        self.payload_bytes
    }

    /// Returns the ranges that the recording lacks, and that the user is told about.
    pub fn list_omissions(&self) -> Vec<MissingRange> {
        let has_ended = self.ends_with_show
            && (self.last_header.as_ref()).is_some_and(|last| last.flags.is_end);
        let ranges = self.omitted.iter().copied();
        ranges
            .filter(|range| !has_ended || range.reason != MissingReason::BeyondHead)
            .collect()
    }

    pub(super) fn get_expired_gap(&self) -> Option<&RangeInclusive<u64>> {
        self.expired_gap.as_ref()
    }

    /// Decides whether a single recording takes `segment`. If so, returns whether it links to
    /// segments that the recording omits.
    pub(super) fn accept_segment(
        &mut self,
        segment: &FetchedSegment,
        control: &ChannelControl,
    ) -> Result<Option<bool>, FetchError> {
        let (sequence, header) = (segment.id.sequence, segment.first_header());
        if segment.is_disputed && !segment.is_revoked {
            return Err(FetchError::Untrusted(format!(
                "the channel forked at sequence {sequence}, and nothing shows which branch is the streamer's; {BRANCH_ADVICE}"
            )));
        }
        if segment.is_unconfirmed {
            self.unconfirmed_sequence = Some(sequence);
            return Ok(None);
        }
        if segment.is_revoked || !segment.is_sealed {
            self.add_missing(MissingRange {
                first_sequence: sequence,
                last_sequence: sequence,
                reason: match segment.is_revoked {
                    true => MissingReason::Revoked,
                    false => MissingReason::Partial,
                },
            });
            return Ok(None);
        }
        self.add_sequence(segment, [segment]);
        let Some(previous) = self.last_header.replace(segment.last_header().clone()) else {
            return Ok(Some(false));
        };
        let first_omitted = previous.position.sequence + 1;
        let follows_omission = header
            .previous
            .is_some_and(|link| link.position.sequence >= first_omitted);
        if is_link_broken(&previous, header) {
            return Err(FetchError::Untrusted(format!(
                "sequence {sequence} does not link to the preceding segment: the channel forked there; {BRANCH_ADVICE}"
            )));
        }
        if follows_omission
            && header.broadcast == previous.broadcast
            && !control.is_revoked(previous.serial())
            && !segment
                .statements
                .iter()
                .any(|statement| statement.is_resumption_at(sequence))
        {
            let last_reason = self.omitted.last().map(|range| range.reason);
            if last_reason != Some(MissingReason::Expired) {
                return Err(FetchError::Omission(first_omitted, sequence - 1));
            }
            self.expired_gap = Some(first_omitted..=sequence - 1);
        }
        Ok(Some(follows_omission))
    }

    /// Adds the sequence of `segment`, of which the branches `saved` are written.
    pub fn add_sequence<'a>(
        &mut self,
        segment: &FetchedSegment,
        saved: impl IntoIterator<Item = &'a FetchedSegment>,
    ) {
        for branch in saved {
            self.segment_count += 1;
            if !branch.id.is_complete {
                self.shortened_sequences
                    .insert((branch.id.sequence, branch.is_sealed));
            }
            self.payload_bytes += branch
                .parts
                .iter()
                .map(|part| part.payload.len() as u64)
                .sum::<u64>();
            self.has_revoked_segment |= branch.is_revoked;
        }
        let sequence = segment.id.sequence;
        if !segment.rivals.is_empty() {
            let forked = self.forked_sequences.get_or_insert(sequence..=sequence);
            *forked = *forked.start()..=sequence;
        }
        if segment.is_unconfirmed {
            self.unconfirmed_sequence.get_or_insert(sequence);
        }
        if segment.has_unsupplied_claim {
            self.unsupplied_sequence.get_or_insert(sequence);
        }
        self.sequence_count += 1;
    }

    /// Adds a range that the fetch released as missing.
    pub fn add_missing(&mut self, range: MissingRange) {
        if !matches!(
            range.reason,
            MissingReason::EarlierRun | MissingReason::BlockedRun
        ) && let Some(count) = &mut self.expected_count
        {
            *count = count.saturating_sub(range.last_sequence - range.first_sequence + 1);
        }
        let ranges = match range.reason {
            MissingReason::Unreachable => &mut self.unavailable,
            _ => &mut self.omitted,
        };
        match ranges.last_mut() {
            Some(last)
                if last.reason == range.reason
                    && last.last_sequence + 1 == range.first_sequence =>
            {
                last.last_sequence = range.last_sequence
            }
            _ => ranges.push(range),
        }
    }

    /// Fails if a sequence, or a possible branch of one, is unreachable.
    pub fn check_reachable(&self, fetch: &Fetch) -> Result<(), FetchError> {
        let mut causes = Vec::from_iter(self.unavailable.iter().map(ToString::to_string));
        causes.extend(self.unconfirmed_sequence.map(|sequence| {
            format!("relays that may hold another branch of sequence {sequence} are unreachable, still catching up or past their certificates' expiry, and the identity key has not vouched for this one")
        }));
        if causes.is_empty() {
            return Ok(());
        } else if fetch.is_busy() {
            causes.push("the relays are busy, so try again later".into());
        } else if let Some(failure) = fetch.last_failure() {
            causes.push(format!("the last connection failure was {failure}"));
        }
        if let count @ 1.. = fetch.count_blocking_relays() {
            causes.push(format!(
                "the channel is blocked on {count} of the relays that answered, by their operators or by the network's authority"
            ));
        } else if !self.unavailable.is_empty()
            && !fetch.is_busy()
            && fetch.silent_relays().is_empty()
        {
            causes.push("if their publisher stopped before it uploaded them, `gust publish` with its state directory does that".into());
        }
        if let Some((sequences, last)) = fetch.sequences().zip(self.last_header.as_ref()) {
            causes.push(format!(
                "--from {} --to {} fetches the part before it",
                sequences.start(),
                last.position.sequence
            ));
        } else if let Some((sequences, range)) = fetch.sequences().zip(self.unavailable.first())
            && range.last_sequence < *sequences.end()
        {
            causes.push(format!("--from {} skips them", range.last_sequence + 1));
        }
        let silent_relays = if fetch.is_busy() {
            &[]
        } else {
            fetch.silent_relays()
        };
        Err(FetchError::Unavailable(append_silent_relays(
            &causes.join("; "),
            silent_relays,
        )))
    }

    /// Fails if the finished `fetch` may have missed a revocation.
    pub fn check_records(&self, fetch: &Fetch) -> Result<(), FetchError> {
        match fetch.lacks_records() {
            true => Err(FetchError::Unavailable(
                "the channel's current revocations are unreachable: no relay that answered has caught up with the network".into(),
            )),
            false => Ok(()),
        }
    }

    /// Fails if no segment was fetched.
    pub fn check_not_empty(&self) -> Result<(), FetchError> {
        let message = join_ranges(&self.omitted);
        match self.segment_count {
            0 if self.omits_revoked() => {
                Err(FetchError::Untrusted(format!("{message}; {BRANCH_ADVICE}")))
            }
            0 => Err(FetchError::Unavailable(message)),
            _ => Ok(()),
        }
    }

    /// Returns the lines that tell the user what the result lacks.
    pub fn list_notes(&self, control: &ChannelControl) -> Vec<String> {
        let omissions = self.list_omissions().into_iter();
        let mut notes = Vec::from_iter(omissions.map(|range| format!("note: {range}")));
        if self.omits_revoked() {
            notes.push(format!("note: {BRANCH_ADVICE}"));
        }
        for &(sequence, is_sealed) in &self.shortened_sequences {
            notes.push(match is_sealed {
                true => format!("note: a segment of sequence {sequence} is cut short"),
                false => format!(
                    "warning: a segment of sequence {sequence} is partial: nothing signs its end"
                ),
            });
        }
        if self.has_revoked_segment {
            notes.push(
                "warning: a revoked key signed segments of this recording; they are evidence, and will not play".into(),
            );
        }
        if control.is_compromised() {
            notes.push(
                "warning: the channel is compromised; the recording includes the conflict proof"
                    .into(),
            );
        }
        if let Some(sequence) = self.unsupplied_sequence {
            notes.push(format!(
                "warning: a relay listed a further segment at sequence {sequence}, and possibly others, which could not be retrieved"
            ));
        }
        notes
    }

    /// For a single recording: returns the warning about omitted branches.
    pub fn describe_fork(&self, control: &ChannelControl) -> Option<String> {
        Some(match &self.forked_sequences {
            Some(sequences) => format!(
                "warning: the channel forked, and the recording omits other branches of sequences {} to {}; --all-branches saves them",
                sequences.start(),
                sequences.end()
            ),
            None => format!(
                "warning: the channel forked, at sequence {} and possibly others; no relay supplied another branch of this range",
                control.proof()?.first.position.sequence
            ),
        })
    }

    fn omits_revoked(&self) -> bool {
        self.omitted
            .iter()
            .any(|range| range.reason == MissingReason::Revoked)
    }
}

fn join_ranges(ranges: &[MissingRange]) -> String {
    Vec::from_iter(ranges.iter().map(ToString::to_string)).join("; ")
}
