//! Splits a fragment that exceeds the target duration (RFC 8216 section 4.3.3.1), as one does after a
//! still picture without audio.

use std::time::Duration;

use super::playlist::MAX_SEGMENT_DURATION;
use crate::Fragment;
use crate::mp4::{Run, Track};

/// One minute, which fits in a playlist. A discontinuity before the last piece replaces any further time.
const MAX_PIECE_COUNT: usize = 25;

/// Returns consecutive fragments of at most `MAX_SEGMENT_DURATION`, with the same samples at the same times.
pub(super) fn split_fragment(mut rest: Fragment) -> Vec<Fragment> {
    let (init, mut pieces) = (rest.init.clone(), Vec::new());
    let duration = rest.time.end - rest.time.start;
    let piece_count = duration
        .div_duration_f64(MAX_SEGMENT_DURATION)
        .ceil()
        .max(1.0);
    let is_keyframe = std::mem::take(&mut rest.is_keyframe);
    while rest.time.end - rest.time.start > MAX_SEGMENT_DURATION
        && pieces.len() + 1 < MAX_PIECE_COUNT
    {
        let end = rest.time.start + duration.div_f64(piece_count);
        let piece = pieces.push_mut(rest.clone());
        piece.video = take_samples(&mut rest.video, init.video.as_ref(), end);
        piece.audio = take_samples(&mut rest.audio, init.audio.as_ref(), end);
        piece.time.end = end;
        (rest.time.start, rest.has_new_init, rest.is_discontinuity) = (end, false, false);
    }
    if rest.time.end - rest.time.start > MAX_SEGMENT_DURATION {
        (rest.time.start, rest.is_discontinuity) = (rest.time.end - MAX_SEGMENT_DURATION, true);
    }
    pieces.push(rest);
    let has_sample = |piece: &&mut Fragment| {
        (piece.video.as_ref().or(piece.audio.as_ref())).is_some_and(|run| !run.samples.is_empty())
    };
    if let Some(first) = pieces.iter_mut().find(has_sample) {
        first.is_keyframe = is_keyframe;
    }
    pieces
}

/// Removes the samples of `run` that start before `end`. A run without samples only states a decode
/// time, up to which the previous sample lasts (ISO/IEC 14496-12 section 8.8.12).
fn take_samples(run: &mut Option<Run>, track: Option<&Track>, end: Duration) -> Option<Run> {
    let (run, track) = run.as_mut().zip(track)?;
    let end = (end.as_secs_f64() * f64::from(track.timescale)) as u64;
    let mut time = run.start;
    let samples = run.samples.extract_if(.., |sample| {
        let is_before_end = time < end;
        if is_before_end {
            let duration = u64::from(sample.duration);
            sample.duration = duration.min(end - time) as u32;
            time = time.saturating_add(duration);
        }
        is_before_end
    });
    Some(Run {
        samples: samples.collect(),
        start: std::mem::replace(&mut run.start, time.max(end)).min(end),
        track_id: run.track_id,
    })
}
