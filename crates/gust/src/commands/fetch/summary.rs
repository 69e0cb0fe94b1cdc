//! The progress of a fetch, and what it reports at its end.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{bail, ensure};
use gust_log::{ChannelControl, SignedHeader};
use gust_net::client::Fetch;
use gust_viewer::fetch::{FetchedSegment, MissingRange, MissingReason, is_link_broken};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

use crate::exit::VerificationError;

pub struct Summary {
    progress: ProgressBar,
    segment_count: u64,
    payload_bytes: u64,
    lowest_serial: u64,
    last_header: Option<SignedHeader>,
    broken_sequence: Option<u64>,
    forked_sequences: Option<RangeInclusive<u64>>,
    unsupplied_sequence: Option<u64>,
    shortened_sequences: BTreeSet<u64>,
    unpublished: Vec<MissingRange>,
    unavailable: Vec<MissingRange>,
}

impl Summary {
    pub fn new(sequences: &RangeInclusive<u64>) -> anyhow::Result<Self> {
        let style =
            ProgressStyle::with_template("{bar:30} {pos}/{len} segments, {msg}, {eta} left")?;
        let progress = ProgressBar::new((sequences.end() - sequences.start()).saturating_add(1))
            .with_style(style)
            .with_message("finding holders");
        progress.tick();
        Ok(Self {
            progress,
            segment_count: 0,
            payload_bytes: 0,
            lowest_serial: u64::MAX,
            last_header: None,
            broken_sequence: None,
            forked_sequences: None,
            unsupplied_sequence: None,
            shortened_sequences: BTreeSet::new(),
            unpublished: Vec::new(),
            unavailable: Vec::new(),
        })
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
                self.shortened_sequences.insert(branch.id.sequence);
            }
            self.payload_bytes += branch
                .parts
                .iter()
                .map(|part| part.payload.len() as u64)
                .sum::<u64>();
            self.lowest_serial = self.lowest_serial.min(branch.id.serial);
        }
        let sequence = segment.id.sequence;
        let previous = self.last_header.replace(segment.last_header().clone());
        if previous.is_some_and(|previous| is_link_broken(&previous, segment.first_header())) {
            self.broken_sequence.get_or_insert(sequence);
        }
        if !segment.rivals.is_empty() {
            let forked = self.forked_sequences.get_or_insert(sequence..=sequence);
            *forked = *forked.start()..=sequence;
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
        self.progress
            .dec_length(range.last_sequence - range.first_sequence + 1);
        match range.reason {
            MissingReason::NeverPublished | MissingReason::BeyondHead => {
                self.unpublished.push(range)
            }
            MissingReason::Expired | MissingReason::Unreachable => self.unavailable.push(range),
        }
    }

    /// Counts the sequence of `segment` as unreachable if the segment lacks published parts.
    pub fn add_truncation(&mut self, segment: &FetchedSegment) {
        self.unavailable
            .extend(segment.is_truncated.then_some(MissingRange {
                first_sequence: segment.id.sequence,
                last_sequence: segment.id.sequence,
                reason: MissingReason::Unreachable,
            }));
    }

    /// Fails if a sequence has expired or is unreachable.
    pub fn check_reachable(&self, fetch: &Fetch) -> anyhow::Result<()> {
        let ranges = &self.unavailable;
        let is_unreachable = |range: &MissingRange| range.reason == MissingReason::Unreachable;
        match fetch.last_failure() {
            _ if ranges.is_empty() => Ok(()),
            Some(failure) if ranges.iter().any(is_unreachable) => {
                bail!(
                    "{}; the last connection failure was {failure}",
                    join_ranges(ranges)
                )
            }
            _ => bail!(join_ranges(ranges)),
        }
    }

    pub fn check_not_empty(&self) -> anyhow::Result<()> {
        ensure!(self.segment_count > 0, join_ranges(&self.unpublished));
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
        for range in &self.unpublished {
            eprintln!("note: {range}");
        }
        for sequence in &self.shortened_sequences {
            eprintln!("note: a segment of sequence {sequence} is cut short");
        }
        if control.is_revoked(self.lowest_serial) {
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

    /// For a single recording: warns of omitted branches, and fails if it changes branch.
    pub fn check_chain(&self, control: &ChannelControl) -> anyhow::Result<()> {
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
        if let Some(sequence) = self.broken_sequence {
            bail!(VerificationError(format!(
                "sequence {sequence} does not link to the preceding segment: the channel forked there"
            )));
        }
        Ok(())
    }
}

fn join_ranges(ranges: &[MissingRange]) -> String {
    Vec::from_iter(ranges.iter().map(ToString::to_string)).join("; ")
}
