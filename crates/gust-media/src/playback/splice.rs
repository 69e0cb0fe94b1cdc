//! Shifts fragments onto one continuous timeline that starts at zero.
//!
//! Source timestamps restart when the encoder reconnects and jump at gaps. Browsers stop at a hole
//! in the timeline, and ffmpeg discards frames after a backward jump.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::boxes::{MAX_TRACK_COUNT, TrackSpan};

const NANOS_PER_SECOND: i128 = 1_000_000_000;

#[derive(Debug, Default)]
pub(super) struct Splicer {
    /// Output time minus source time; `None` if the next fragment starts a new run. All tracks
    /// share it, which preserves their synchronization.
    offset_ns: Option<i128>,
    /// The source start and the output end of the last fragment, by track ID.
    tracks: BTreeMap<u32, TrackProgress>,
}

#[derive(Debug)]
struct TrackProgress {
    source_start_ns: i128,
    output_end_ns: i128,
}

impl Splicer {
    /// Makes the next fragment follow the last one directly.
    pub fn start_run(&mut self) {
        self.offset_ns = None;
    }

    /// Returns whether `spans` continue the source timeline of the previous fragment.
    pub fn is_continuous(&self, spans: &[TrackSpan]) -> bool {
        self.offset_ns.is_some()
            && spans.iter().all(|span| {
                let progress = self.tracks.get(&span.track_id);
                progress.is_none_or(|last| get_start_ns(span) > last.source_start_ns)
            })
    }

    /// Rewrites the decode times in `fragment`, and returns the output time that it covers.
    pub fn shift_fragment(&mut self, fragment: &mut [u8], spans: &[TrackSpan]) -> Range<Duration> {
        let start_ns = self.get_output_end_ns();
        let offset_ns = self
            .offset_ns
            .unwrap_or_else(|| self.compute_offset_ns(spans));
        self.offset_ns = Some(offset_ns);
        for span in spans {
            let scaled_offset = offset_ns * i128::from(span.timescale) + NANOS_PER_SECOND / 2;
            let start = i128::from(span.start) + scaled_offset.div_euclid(NANOS_PER_SECOND);
            let start = start.clamp(0, u64::MAX.into()) as u64;
            fragment[span.start_field.clone()].copy_from_slice(&start.to_be_bytes());
            let progress = TrackProgress {
                source_start_ns: get_start_ns(span),
                output_end_ns: convert_to_ns(start.saturating_add(span.duration), span.timescale),
            };
            self.tracks.insert(span.track_id, progress);
        }
        // A streamer can sign an init with new track IDs at every keyframe.
        if self.tracks.len() > MAX_TRACK_COUNT {
            self.tracks
                .retain(|&id, _| spans.iter().any(|span| span.track_id == id));
        }
        let end_ns = self.get_output_end_ns().max(start_ns);
        Duration::from_nanos(start_ns as u64)..Duration::from_nanos(end_ns as u64)
    }

    /// Returns the smallest offset with which no track overlaps its earlier output.
    fn compute_offset_ns(&self, spans: &[TrackSpan]) -> i128 {
        let offsets = spans.iter().map(|span| {
            let progress = self.tracks.get(&span.track_id);
            progress.map_or(self.get_output_end_ns(), |last| last.output_end_ns)
                - get_start_ns(span)
        });
        offsets.max().unwrap_or(0)
    }

    fn get_output_end_ns(&self) -> i128 {
        self.tracks
            .values()
            .map(|track| track.output_end_ns)
            .max()
            .unwrap_or(0)
    }
}

fn get_start_ns(span: &TrackSpan) -> i128 {
    convert_to_ns(span.start, span.timescale)
}

/// Saturates at `u64::MAX` (584 years), which keeps every product above within `i128`.
fn convert_to_ns(time: u64, timescale: u32) -> i128 {
    (i128::from(time) * NANOS_PER_SECOND / i128::from(timescale)).min(u64::MAX.into())
}
