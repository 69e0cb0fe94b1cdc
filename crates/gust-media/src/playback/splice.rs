//! Shifts fragments onto one continuous timeline that starts at zero.
//!
//! Source timestamps restart when the encoder reconnects and jump at gaps. Browsers stop at a hole
//! in the timeline, and ffmpeg discards frames after a backward jump.

use std::ops::Range;
use std::time::Duration;

use crate::mp4::Run;

const NANOS_PER_SECOND: i128 = 1_000_000_000;

/// The video run and the audio run of a fragment, each with its timescale.
pub(super) type Runs<'a> = [Option<(&'a mut Run, u32)>; 2];

#[derive(Debug, Default)]
pub(super) struct Splicer {
    /// Output time minus source time; `None` if the next fragment is spliced. The tracks share it,
    /// which preserves their synchronization.
    offset_ns: Option<i128>,
    /// The source time at which the last run of each track started, since the last splice.
    source_starts_ns: [Option<i128>; 2],
    last_sample_starts_ns: [Option<i128>; 2],
    output_ends_ns: [i128; 2],
    output_end_ns: i128,
}

impl Splicer {
    /// Makes the next fragment follow the last one directly.
    pub fn request_splice(&mut self) {
        self.offset_ns = None;
        self.source_starts_ns = [None; 2];
    }

    /// Rewrites the decode times of `runs`. Returns the output time that they add, and whether they
    /// were spliced.
    pub fn shift_runs(&mut self, runs: Runs) -> (Range<Duration>, bool) {
        let starts_ns = runs.each_ref().map(|run| {
            run.as_ref()
                .map(|(run, timescale)| convert_to_ns(run.start, *timescale))
        });
        let mut pairs = starts_ns.iter().zip(self.source_starts_ns);
        if pairs.any(|(start, last)| start.is_some() && *start <= last) {
            self.request_splice();
        }
        let is_spliced = self.offset_ns.is_none();
        let offset_ns = self
            .offset_ns
            .unwrap_or_else(|| self.compute_offset_ns(starts_ns));
        self.offset_ns = Some(offset_ns);
        let previous_end_ns = self.output_end_ns;
        for (index, run) in runs.into_iter().enumerate() {
            let Some((run, timescale)) = run else {
                continue;
            };
            let scaled_offset = offset_ns * i128::from(timescale) + NANOS_PER_SECOND / 2;
            let start = i128::from(run.start) + scaled_offset.div_euclid(NANOS_PER_SECOND);
            let earliest = self.last_sample_starts_ns[index].map_or(0, |ns| {
                (ns + 1) * i128::from(timescale) / NANOS_PER_SECOND + 1
            });
            run.start = start.max(earliest).min(u64::MAX.into()) as u64;
            absorb_delay(
                run,
                index == 0,
                (earliest - start).clamp(0, i32::MAX.into()) as u32,
            );
            let last_duration = run.samples.last().map_or(0, |sample| sample.duration);
            self.last_sample_starts_ns[index] = Some(convert_to_ns(
                run.get_end().saturating_sub(last_duration.into()),
                timescale,
            ));
            self.source_starts_ns[index] = starts_ns[index];
            self.output_ends_ns[index] = convert_to_ns(run.get_end(), timescale);
            self.output_end_ns = self.output_end_ns.max(self.output_ends_ns[index]);
        }
        let [start, end] =
            [previous_end_ns, self.output_end_ns].map(|ns| Duration::from_nanos(ns as u64));
        (start..end, is_spliced)
    }

    /// Returns the smallest offset with which no track overlaps its earlier output. A track that is
    /// absent is assumed to start with the other.
    fn compute_offset_ns(&self, starts_ns: [Option<i128>; 2]) -> i128 {
        let fallback_ns = starts_ns[0].or(starts_ns[1]).unwrap_or(0);
        let get_offset =
            |index: usize| self.output_ends_ns[index] - starts_ns[index].unwrap_or(fallback_ns);
        get_offset(0).max(get_offset(1))
    }
}

/// Shortens the first samples of a run that starts `delay` late, so that the later ones are on time.
/// Pictures keep their presentation times. This happens at a switch to a rendition with B-frames, and
/// to a track that starts earlier than the fragment at a splice but arrives after it.
pub(crate) fn absorb_delay(run: &mut Run, is_video: bool, mut delay: u32) {
    for sample in &mut run.samples {
        if is_video {
            sample.composition_offset = sample.composition_offset.saturating_sub_unsigned(delay);
        }
        let reduction = delay.min(sample.duration.saturating_sub(1));
        sample.duration -= reduction;
        delay -= reduction;
    }
}

/// Saturates at `u64::MAX` (584 years), which keeps every product above within `i128`.
fn convert_to_ns(time: u64, timescale: u32) -> i128 {
    (i128::from(time) * NANOS_PER_SECOND / i128::from(timescale)).min(u64::MAX.into())
}
