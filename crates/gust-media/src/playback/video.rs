//! Gives a browser pictures whose presentation intervals neither overlap nor leave a hole.
//!
//! A browser stops at a hole, even while audio continues. Firefox also loses a picture that is
//! appended after one that is presented later. So a picture waits for the B-frames that precede it,
//! lasts exactly until the next, and is repeated while the encoder sends none.

use super::h264::H264Adapter;
use crate::mp4::{Codec, Run, Sample, Track};

/// Bounds the pictures that wait. H.264 encoders put at most 16 B-frames between two anchors.
const MAX_PENDING_COUNT: usize = 34;
/// A shorter hole is closed by presenting the next picture early.
const MAX_ADVANCE_MS: i64 = 100;
/// A longer interval between two pictures is a still, and not a low frame rate.
const MIN_STILL_MS: i64 = 1100;
/// The publisher marks a picture as still after this long without a successor.
const STILL_TIMEOUT_MS: i64 = 400;
const REPEAT_INTERVAL_MS: i64 = 33;
/// The fewest repeats push a still picture out of a decoder's reorder buffer.
const REPEAT_COUNT_RANGE: (i64, i64) = (4, 16);
/// A still picture that cannot be repeated lasts until the next one replaces it, or this long.
const STILL_PICTURE_SECONDS: u32 = 3600;
/// Keeps sums of times within `i64`.
const MAX_TIME: u64 = 1 << 60;

#[derive(Debug)]
struct Picture {
    sample: Sample,
    /// The presentation time.
    time: i64,
}

/// Adapts one video track. Times are in its timescale.
#[derive(Debug)]
pub(super) struct VideoAdapter {
    track_id: u32,
    timescale: u32,
    allows_overlap: bool,
    h264: Option<H264Adapter>,
    /// In decode order.
    pending: Vec<Picture>,
    /// The presentation time of the first picture. Earlier ones depend on missing pictures.
    entry_time: Option<i64>,
    /// Some picture has had a composition offset, so the stream may have B-frames.
    is_reordered: bool,
    /// The latest presentation time in the input of a picture that has been emitted.
    anchor_time: i64,
    /// The decode time up to which pictures have been received.
    input_end: i64,
    /// While the last picture is still: how far the audio was ahead of the video before.
    audio_lead: Option<i64>,
    /// The time up to which pictures have been emitted. Decode and presentation times meet there.
    output_end: Option<i64>,
}

impl VideoAdapter {
    /// Creates an adapter for pictures from a sync picture on, which follow those of `previous`.
    pub fn new(track: &Track, allows_overlap: bool, previous: Option<&Self>) -> Self {
        Self {
            track_id: track.id,
            timescale: track.timescale,
            allows_overlap,
            h264: (track.codec == Codec::H264).then(H264Adapter::default),
            pending: Vec::new(),
            entry_time: None,
            is_reordered: false,
            anchor_time: 0,
            input_end: 0,
            audio_lead: None,
            output_end: previous
                .filter(|previous| previous.timescale == track.timescale)
                .and_then(|previous| previous.output_end),
        }
    }

    /// Takes the pictures of a fragment, whether the newest picture `is_still` and the time at which the
    /// audio ends, and returns the pictures to append.
    pub fn adapt_run(
        &mut self,
        run: Option<Run>,
        is_still: bool,
        audio_end: Option<u64>,
    ) -> Option<Run> {
        let audio_end = audio_end.map_or(0, |end| end.min(MAX_TIME) as i64);
        if let Some(run) = run {
            self.queue_run(run);
        }
        if is_still {
            let lead = audio_end - self.input_end - self.convert_ms(STILL_TIMEOUT_MS);
            self.audio_lead = Some(lead.max(0));
        }
        let still_end = self.audio_lead.map(|lead| audio_end - lead);
        let mut ready = Vec::new();
        while let Some(size) = self.find_ready_group(still_end) {
            self.anchor_time = self.anchor_time.max(self.pending[0].time);
            ready.extend(self.pending.drain(..size));
        }
        let first_time = ready.iter().map(|picture| picture.time).min();
        let start = self.output_end.or(first_time)?;
        let mut output = Run {
            track_id: self.track_id,
            start: start as u64,
            samples: Vec::new(),
        };
        if let Some(time) = first_time.filter(|time| time - start > self.convert_ms(MAX_ADVANCE_MS))
        {
            self.append_repeats(&mut output, time);
        }
        self.append_pictures(&mut output, ready);
        let is_repeated = still_end.is_none_or(|end| self.append_repeats(&mut output, end));
        self.output_end = Some(output.get_end().min(MAX_TIME) as i64);
        if !is_repeated && self.allows_overlap {
            let last = output.samples.last_mut()?;
            last.duration = STILL_PICTURE_SECONDS.saturating_mul(self.timescale);
            self.output_end = None;
        }
        Some(output).filter(|output| !output.samples.is_empty())
    }

    fn convert_ms(&self, duration_ms: i64) -> i64 {
        (duration_ms * i64::from(self.timescale) / 1000).max(1)
    }

    fn queue_run(&mut self, run: Run) {
        self.audio_lead = None;
        self.input_end = run.start.min(MAX_TIME) as i64;
        for sample in run.samples {
            let time = (self.input_end + i64::from(sample.composition_offset)).max(0);
            self.input_end += i64::from(sample.duration);
            self.is_reordered |= sample.composition_offset != 0;
            if time >= *self.entry_time.get_or_insert(time) {
                self.pending.push(Picture { sample, time });
            }
        }
    }

    /// Returns the size of the first pending group, once no further picture is presented before it. A
    /// group is an anchor picture and the B-frames that follow it in decode order.
    fn find_ready_group(&self, still_end: Option<i64>) -> Option<usize> {
        let (anchor, rest) = self.pending.split_first()?;
        let size = 1 + rest
            .iter()
            .take_while(|next| next.time < anchor.time)
            .count();
        if self.entry_time == Some(anchor.time) || rest.len() >= MAX_PENDING_COUNT {
            return Some(size);
        }
        let group = &self.pending[..size];
        let now = self.input_end.max(still_end.unwrap_or(0));
        let frame_duration = group.iter().map(|picture| picture.sample.duration).min()?;
        let has_all_frames = 2 * (anchor.time - self.anchor_time)
            < (2 * size as i64 + 1) * i64::from(frame_duration).min(self.convert_ms(MIN_STILL_MS));
        let is_complete = !self.is_reordered
            || has_all_frames
            || size <= rest.len()
            || (still_end.is_some() && anchor.time <= now);
        // An encoder that reads a file sends pictures from the end of a still before it.
        let still_duration = self.convert_ms(MIN_STILL_MS);
        let is_after_still = anchor.time - now > self.convert_ms(MAX_ADVANCE_MS)
            && group.iter().any(|Picture { time, .. }| {
                let times = group
                    .iter()
                    .map(|other| other.time)
                    .filter(|other| other < time);
                time - times.fold(self.anchor_time, i64::max) > still_duration
            });
        (is_complete && !is_after_still).then_some(size)
    }

    /// Appends `pictures` so that the first to be presented starts at the end of `output`.
    fn append_pictures(&mut self, output: &mut Run, mut pictures: Vec<Picture>) {
        let start = output.get_end().min(MAX_TIME) as i64;
        let mut order: Vec<usize> = (0..pictures.len()).collect();
        order.sort_unstable_by_key(|&index| (pictures[index].time, index));
        // With B-frames, a duration in the input is the step to the next picture in decode order.
        let durations = pictures.iter().map(|picture| picture.sample.duration);
        let last_duration = match self.is_reordered {
            true => durations.fold(self.convert_ms(MAX_ADVANCE_MS) as u32, u32::min),
            false => pictures.last().map_or(0, |last| last.sample.duration),
        };
        let mut time = start;
        for (rank, &index) in order.iter().enumerate() {
            let end = match order.get(rank + 1) {
                Some(&next) => pictures[next].time,
                None => pictures[index].time + i64::from(last_duration),
            };
            let duration = (end - time).clamp(1, i32::MAX.into());
            (pictures[index].time, pictures[index].sample.duration) = (time, duration as u32);
            time += duration;
        }
        let mut decode_time = start;
        for Picture { mut sample, time } in pictures {
            sample.composition_offset = (time - decode_time) as i32;
            decode_time += i64::from(sample.duration);
            if let Some(h264) = &mut self.h264 {
                h264.adapt_picture(&mut sample, time);
            }
            output.samples.push(sample);
        }
    }

    /// Repeats the last picture until `end`. Returns `false` if it cannot be repeated.
    fn append_repeats(&self, output: &mut Run, end: i64) -> bool {
        let Some(data) = self.h264.as_ref().and_then(H264Adapter::encode_repeat) else {
            return false;
        };
        let span = end - output.get_end().min(MAX_TIME) as i64;
        let (min_count, max_count) = REPEAT_COUNT_RANGE;
        let count = (span / self.convert_ms(REPEAT_INTERVAL_MS)).clamp(min_count, max_count);
        if span >= count || !output.samples.is_empty() {
            let repeat = Sample {
                data,
                duration: (span / count).clamp(1, i32::MAX.into()) as u32,
                composition_offset: 0,
                is_sync: false,
                is_still: false,
            };
            (output.samples).extend(std::iter::repeat_n(repeat, count as usize));
        }
        true
    }
}
