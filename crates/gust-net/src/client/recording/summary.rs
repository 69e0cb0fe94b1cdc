//! What a fetch has found, and whether that makes a recording.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gust_log::{ChannelControl, SignedHeader};
use gust_viewer::fetch::{
    Action, Bound, FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, OutputKind,
    RangeFetcher, is_link_broken, select_reaction,
};

use super::RecordingEvent;
use super::error::{FetchError, check_range};
use super::omission::{Omission, judge_omission};
use crate::client::{Fetch, append_silent_relays};

const BRANCH_ADVICE: &str = "--all-branches saves every segment as evidence, and the streamer can restore its own with `gust key vouch`";

/// The items of one [`Fetch`] so far.
pub struct FetchSummary {
    bounds: Option<[Bound; 2]>,
    /// The recording must start again after these sequences, which separate it from what a relay kept longer.
    expired_gap: Option<RangeInclusive<u64>>,
    /// The sequences of the range that follow the latest item.
    remaining_count: u64,
    sequence_count: u64,
    segment_count: u64,
    payload_bytes: u64,
    has_revoked_segment: bool,
    last_header: Option<SignedHeader>,
    forked_sequences: Option<RangeInclusive<u64>>,
    unsupplied_sequence: Option<u64>,
    /// The sequences with a segment that lacks a last part, and whether that is sealed.
    shortened_sequences: BTreeSet<(u64, bool)>,
    /// What the recording lacks without being wrong.
    omitted: Vec<MissingRange>,
    /// What makes the fetch fail.
    unavailable: Vec<MissingRange>,
}

impl FetchSummary {
    /// Creates the summary of a fetch with `config`.
    pub fn new(config: &FetchConfig) -> Self {
        Self {
            bounds: config.bounds,
            expired_gap: None,
            remaining_count: 0,
            sequence_count: 0,
            segment_count: 0,
            payload_bytes: 0,
            has_revoked_segment: false,
            last_header: None,
            forked_sequences: None,
            unsupplied_sequence: None,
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
        if let Some((first, last)) = fetch.fetcher().sequences().map(RangeInclusive::into_inner) {
            check_range(first, last)?;
            self.remaining_count =
                last.saturating_sub(item.as_ref().map_or(last, FetchItem::get_last_sequence));
        }
        Ok(item)
    }

    /// Returns the number of fetched sequences, and of those in the range that are not known to be missing.
    pub fn count_sequences(&self) -> (u64, u64) {
        (
            self.sequence_count,
            self.sequence_count.saturating_add(self.remaining_count),
        )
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
        let ends_with_show = matches!(
            self.bounds,
            Some([_, Bound::LastBroadcast | Bound::Show(_)])
        );
        let mut ranges = self.omitted.clone();
        let last_sequence = self.last_header.as_ref().map(|last| last.position.sequence);
        ranges.retain(|range| {
            let is_skipped =
                select_reaction(Some(range.reason), OutputKind::Fetch).action == Action::Skip;
            !(ends_with_show
                && is_skipped
                && last_sequence.is_some_and(|sequence| sequence < range.first_sequence))
        });
        ranges
    }

    pub(super) fn get_expired_gap(&self) -> Option<&RangeInclusive<u64>> {
        self.expired_gap.as_ref()
    }

    /// Adds a playable `segment` to a single recording, unless no statement would let that omit the gap before it.
    pub(super) fn accept_segment(
        &mut self,
        segment: FetchedSegment,
        range: &RangeFetcher,
    ) -> Result<Option<RecordingEvent>, FetchError> {
        let (sequence, header) = (segment.id.sequence, segment.first_header());
        let mut omission = None;
        if let Some(previous) = &self.last_header {
            if segment.is_link_broken && is_link_broken(previous, header) {
                return Err(FetchError::Untrusted(format!(
                    "sequence {sequence} does not link to the preceding segment: the channel forked there; {BRANCH_ADVICE}"
                )));
            }
            let omitted = previous.position.sequence + 1..=sequence - 1;
            let is_expired = (self.omitted.iter()).any(|range| {
                range.reason == MissingReason::Expired && range.last_sequence >= *omitted.start()
            });
            match judge_omission(previous, &segment, range) {
                Omission::Absent => {}
                Omission::Allowed(records) => omission = Some(records),
                _ if is_expired => self.expired_gap = Some(omitted),
                Omission::Unstated => {
                    self.add_missing(MissingRange::from_sequence(
                        sequence,
                        MissingReason::Pending,
                    ));
                    return Ok(None);
                }
                Omission::Forbidden => {
                    return Err(FetchError::Omission(*omitted.start(), *omitted.end()));
                }
            }
        }
        // A newer show that was tried first may have forked from this one.
        self.omitted.retain_mut(|range| {
            range.first_sequence += u64::from(range.first_sequence == sequence);
            range.first_sequence <= range.last_sequence
        });
        self.add_sequence(&segment, [&segment]);
        self.last_header = Some(segment.last_header().clone());
        Ok(Some(RecordingEvent::Segment { segment, omission }))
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
        if segment.has_unsupplied_claim {
            self.unsupplied_sequence.get_or_insert(sequence);
        }
        self.sequence_count += 1;
    }

    /// Adds a range that the fetch released as missing.
    pub fn add_missing(&mut self, range: MissingRange) {
        let ranges = match select_reaction(Some(range.reason), OutputKind::Fetch).action {
            Action::Exit => &mut self.unavailable,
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

    /// Fails if a sequence is forked, or saved and unreachable.
    pub fn check_available(&self, fetch: &Fetch) -> Result<(), FetchError> {
        let Some((range, sequences)) = self.unavailable.first().zip(fetch.fetcher().sequences())
        else {
            return Ok(());
        };
        let mut causes = vec![join_ranges(&self.unavailable)];
        if range.reason == MissingReason::Forked {
            return Err(FetchError::Untrusted(format!(
                "{}; {BRANCH_ADVICE}",
                causes[0]
            )));
        } else if let Some(last) = &self.last_header {
            let (first, last) = (sequences.start(), last.position.sequence);
            causes.push(format!(
                "--from {first} --to {last} fetches the part before it"
            ));
        } else if range.last_sequence < *sequences.end() {
            causes.push(format!("--from {} skips them", range.last_sequence + 1));
        }
        Err(FetchError::Unavailable(describe_failure(causes, fetch)))
    }

    /// Fails if the finished `fetch` has no segment.
    pub fn check_not_empty(&self, fetch: &Fetch) -> Result<(), FetchError> {
        if self.segment_count > 0 {
            return Ok(());
        }
        let (quorum_error, has_show) = (
            fetch.fetcher().find_quorum_error(),
            fetch.fetcher().sequences().is_some(),
        );
        let named_id = (self.bounds.iter().flatten()).find_map(|bound| match bound {
            Bound::Show(id) => Some(id),
            _ => None,
        });
        let message = match named_id {
            _ if has_show => join_ranges(&self.omitted),
            _ if quorum_error.is_some() => "the show is unreachable: no relay that answered has its record".into(),
            Some(id) => format!("the channel has no show {id}; `gust shows` lists those that relays retain"),
            None => "the channel has no show that relays retain; video from an earlier release needs --from and --to".into(),
        };
        Err(
            if self.has_omission(|reason| {
                matches!(reason, MissingReason::Revoked | MissingReason::Superseded)
            }) {
                FetchError::Untrusted(format!("{message}; {BRANCH_ADVICE}"))
            } else if quorum_error.is_some() || self.has_omission(MissingReason::is_uncertain) {
                FetchError::Unavailable(describe_failure(vec![message], fetch))
            } else {
                FetchError::Unavailable(message)
            },
        )
    }

    /// Fails if the finished `fetch` of the last show has only empty segments. A named show or range may have no media.
    pub(super) fn check_has_media(&self, fetch: &Fetch) -> Result<(), FetchError> {
        if self.payload_bytes > 0 || !matches!(self.bounds, Some([Bound::LastBroadcast, _])) {
            return Ok(());
        }
        let mut causes = vec![format!(
            "the last show has no media in its {} segments, since its publisher had no input",
            self.segment_count
        )];
        causes.extend(self.list_omissions().iter().map(ToString::to_string));
        causes.extend((fetch.fetcher().find_quorum_error()).map(|error| error.to_string()));
        Err(FetchError::Unavailable(causes.join("; ")))
    }

    /// Fails if the output of the finished `fetch` may lack a segment or a later show, or may have a revoked key.
    pub fn check_confirmed(&self, fetch: &Fetch) -> Result<(), FetchError> {
        let uncertain = self
            .omitted
            .iter()
            .find(|range| range.reason.is_uncertain());
        let message = match (uncertain, fetch.fetcher().find_quorum_error()) {
            (Some(range), _) => format!("the recording is valid, but {range}"),
            (None, Some(_)) => {
                "the recording is valid, but a later broadcast or a revocation may exist".into()
            }
            (None, None) => return Ok(()),
        };
        Err(FetchError::Unconfirmed(
            match uncertain.map(|range| range.reason) {
                Some(MissingReason::Pending | MissingReason::Unclosed) => {
                    format!(
                        "{message}; if the publisher has stopped, `gust publish` with its state directory completes the show"
                    )
                }
                _ => describe_failure(vec![message], fetch),
            },
        ))
    }

    /// Returns the lines that tell the user what the result lacks.
    pub fn list_notes(&self, control: &ChannelControl) -> Vec<String> {
        let omissions = self.list_omissions().into_iter();
        let is_show = matches!(self.bounds, Some([first @ (Bound::LastBroadcast | Bound::Show(_)), last]) if first == last);
        let mut notes = Vec::from_iter(omissions.map(|range| match range.reason {
            // Another show may have them.
            MissingReason::NeverPublished if is_show => {
                format!(
                    "note: sequences {} to {} are a pause of this show",
                    range.first_sequence, range.last_sequence
                )
            }
            _ => format!("note: {range}"),
        }));
        if self.has_omission(|reason| reason == MissingReason::Revoked) {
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

    fn has_omission(&self, predicate: impl Fn(MissingReason) -> bool) -> bool {
        self.omitted.iter().any(|range| predicate(range.reason))
    }
}

/// Appends to `causes` what the relays of `fetch` did.
fn describe_failure(mut causes: Vec<String>, fetch: &Fetch) -> String {
    let fetcher = fetch.fetcher();
    causes.extend(fetcher.find_quorum_error().map(|error| error.to_string()));
    if fetch.is_busy() {
        causes.push("the relays are busy, so try again later".into());
    } else if let Some(failure) = fetch.last_failure() {
        causes.push(format!("the last connection failure was {failure}"));
    }
    if let count @ 1.. = fetcher.range().count_blocking_relays() {
        causes.push(format!(
            "the channel is blocked on {count} of the relays that answered, by their operators or by the network's authority"
        ));
    }
    let silent_relays = if fetch.is_busy() {
        &[]
    } else {
        fetcher.silent_relays()
    };
    append_silent_relays(&causes.join("; "), silent_relays)
}

fn join_ranges(ranges: &[MissingRange]) -> String {
    Vec::from_iter(ranges.iter().map(ToString::to_string)).join("; ")
}
