//! The progress of a fetch, and what it reports at its end.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use gust_log::{ChannelControl, SignedHeader};
use gust_net::client::Fetch;
use gust_viewer::fetch::{
    Bound, FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, is_link_broken,
};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

use super::range::check_range;
use crate::exit::VerificationError;
use crate::silent_relays::append_silent_relays;

const BRANCH_ADVICE: &str = "--all-branches saves every segment as evidence, and the streamer can restore its own with `gust key vouch`";

/// A broadcast continues after these sequences, which were released as missing. Its publisher may
/// have uploaded them since.
#[derive(Debug, thiserror::Error)]
#[error("sequences {0} to {1} were published, but no valid segment of them was found")]
pub struct OmissionError(u64, u64);

pub struct Summary {
    progress: ProgressBar,
    /// The range ends with the last show, so it names no later sequence.
    ends_with_show: bool,
    /// The recording must start again after these sequences, which separate it from what a relay kept longer.
    pub expired_gap: Option<RangeInclusive<u64>>,
    segment_count: u64,
    payload_bytes: u64,
    has_revoked_segment: bool,
    has_reported_busy: bool,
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

impl Summary {
    pub fn new(config: &FetchConfig) -> anyhow::Result<Self> {
        let style =
            ProgressStyle::with_template("{bar:30} {pos}/{len} segments, {msg}, {eta} left")?;
        let progress = crate::diagnostics::create_progress_bar(None)
            .with_style(style)
            .with_message("finding holders");
        progress.tick();
        Ok(Self {
            progress,
            ends_with_show: matches!(config.bounds, Some([_, Bound::LastBroadcast])),
            expired_gap: None,
            segment_count: 0,
            payload_bytes: 0,
            has_revoked_segment: false,
            has_reported_busy: false,
            last_header: None,
            forked_sequences: None,
            unsupplied_sequence: None,
            unconfirmed_sequence: None,
            shortened_sequences: BTreeSet::new(),
            omitted: Vec::new(),
            unavailable: Vec::new(),
        })
    }

    /// Returns the next item, and says once if busy relays delay it.
    pub async fn await_item(&mut self, fetch: &mut Fetch) -> anyhow::Result<Option<FetchItem>> {
        loop {
            if let Ok(item) = tokio::time::timeout(Duration::from_secs(1), fetch.next_item()).await
            {
                if let Some(sequences) = fetch
                    .sequences()
                    .filter(|_| self.progress.length().is_none())
                {
                    let (first, last) = sequences.into_inner();
                    check_range(first, last)?;
                    self.progress.set_length((last - first).saturating_add(1));
                }
                return Ok(item);
            }
            if fetch.is_busy() && !std::mem::replace(&mut self.has_reported_busy, true) {
                self.progress.suspend(|| {
                    eprintln!("note: the relays or this link are busy; the fetch keeps trying")
                });
            }
        }
    }

    /// Decides whether a single recording takes `segment`. If so, returns whether it links to
    /// segments that the recording omits.
    pub fn accept_segment(
        &mut self,
        segment: &FetchedSegment,
        control: &ChannelControl,
    ) -> anyhow::Result<Option<bool>> {
        let (sequence, header) = (segment.id.sequence, segment.first_header());
        if segment.is_disputed && !segment.is_revoked {
            bail!(VerificationError(format!(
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
            bail!(VerificationError(format!(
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
            ensure!(
                self.omitted
                    .last()
                    .is_some_and(|range| range.reason == MissingReason::Expired),
                OmissionError(first_omitted, sequence - 1)
            );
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
        let bytes_per_second = self.payload_bytes as f64 / self.progress.elapsed().as_secs_f64();
        self.progress.set_message(format!(
            "{} at {}/s",
            DecimalBytes(self.payload_bytes),
            DecimalBytes(bytes_per_second as u64)
        ));
        self.progress.inc(1);
    }

    pub fn add_missing(&mut self, range: MissingRange) {
        if !matches!(
            range.reason,
            MissingReason::EarlierRun | MissingReason::BlockedRun
        ) {
            self.progress
                .dec_length(range.last_sequence - range.first_sequence + 1);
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
    pub fn check_reachable(&self, fetch: &Fetch) -> anyhow::Result<()> {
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
        bail!(append_silent_relays(&causes.join("; "), silent_relays))
    }

    /// Fails if the finished `fetch` may have missed a revocation.
    pub fn check_records(&self, fetch: &Fetch) -> anyhow::Result<()> {
        ensure!(
            !fetch.lacks_records(),
            "the channel's current revocations are unreachable: no relay that answered has caught up with the network"
        );
        Ok(())
    }

    pub fn check_not_empty(&self) -> anyhow::Result<()> {
        let message = join_ranges(&self.omitted);
        if self.segment_count == 0 && self.omits_revoked() {
            bail!(VerificationError(format!("{message}; {BRANCH_ADVICE}")));
        }
        ensure!(self.segment_count > 0, message);
        Ok(())
    }

    pub fn print_results(&self, output: &Path, control: &ChannelControl) {
        self.progress.finish_and_clear();
        eprintln!(
            "saved {} segments ({}) to {}",
            self.segment_count,
            DecimalBytes(self.payload_bytes),
            output.display()
        );
        let has_ended = self.ends_with_show
            && (self.last_header.as_ref()).is_some_and(|last| last.flags.is_end);
        for range in self
            .omitted
            .iter()
            .filter(|range| !has_ended || range.reason != MissingReason::BeyondHead)
        {
            eprintln!("note: {range}");
        }
        if self.omits_revoked() {
            eprintln!("note: {BRANCH_ADVICE}");
        }
        for &(sequence, is_sealed) in &self.shortened_sequences {
            match is_sealed {
                true => eprintln!("note: a segment of sequence {sequence} is cut short"),
                false => eprintln!(
                    "warning: a segment of sequence {sequence} is partial: nothing signs its end"
                ),
            }
        }
        if self.has_revoked_segment {
            eprintln!(
                "warning: a revoked key signed segments of this recording; they are evidence, and will not play"
            );
        }
        if control.is_compromised() {
            eprintln!(
                "warning: the channel is compromised; the recording includes the conflict proof"
            );
        }
        if let Some(sequence) = self.unsupplied_sequence {
            eprintln!(
                "warning: a relay listed a further segment at sequence {sequence}, and possibly others, which could not be retrieved"
            );
        }
    }

    /// For a single recording: warns of omitted branches.
    pub fn print_fork_warning(&self, control: &ChannelControl) {
        if let Some(sequences) = &self.forked_sequences {
            eprintln!(
                "warning: the channel forked, and the recording omits other branches of sequences {} to {}; --all-branches saves them",
                sequences.start(),
                sequences.end()
            );
        } else if let Some(proof) = control.proof() {
            eprintln!(
                "warning: the channel forked, at sequence {} and possibly others; no relay supplied another branch of this range",
                proof.first.position.sequence
            );
        }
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
