//! A sliding window of HLS media segments and its playlist (RFC 8216).

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;

use crate::Fragment;

/// The target duration may never change, and the keyframe interval is unknown in advance, so long
/// groups of pictures span several segments.
const TARGET_DURATION_SECONDS: u64 = 2;
/// The longest duration that still rounds to the target.
const MAX_SEGMENT_DURATION: Duration = Duration::from_millis(2_490);
/// A keyframe ends a segment of at least this duration, which admits jitter in 1 s intervals.
const MIN_SEGMENT_DURATION: Duration = Duration::from_millis(900);
/// The playlist covers more than the 8.3 s between OBS's default keyframes.
const LISTED_SEGMENT_COUNT: usize = 10;
/// Removed segments must stay available for one more playlist duration (section 6.2.2).
const RETAINED_SEGMENT_COUNT: usize = 2 * LISTED_SEGMENT_COUNT + 1;
/// 2.5 s at 50 Mbit/s. It bounds memory whatever durations the stream declares.
const MAX_SEGMENT_SIZE: usize = 16 << 20;

#[derive(Debug, Default)]
pub(super) struct Playlist {
    segments: VecDeque<(SegmentInfo, Bytes)>,
    /// Describes the segment that is being filled.
    open_info: SegmentInfo,
    open_data: Vec<u8>,
    is_ended: bool,
}

#[derive(Debug, Default, Clone)]
struct SegmentInfo {
    number: u64,
    discontinuity_number: u64,
    init_number: u64,
    init: Bytes,
    duration: Duration,
}

impl Playlist {
    pub fn push_fragment(&mut self, fragment: &Fragment) {
        let duration = fragment.time.end - fragment.time.start;
        let is_discontinuity = fragment.is_discontinuity || fragment.has_new_init;
        if is_discontinuity
            || (fragment.is_keyframe && self.open_info.duration >= MIN_SEGMENT_DURATION)
            || self.open_info.duration + duration > MAX_SEGMENT_DURATION
            || self.open_data.len() + fragment.data.len() > MAX_SEGMENT_SIZE
        {
            self.close_segment();
        }
        self.open_info.discontinuity_number += u64::from(is_discontinuity);
        self.open_info.init_number += u64::from(fragment.has_new_init);
        self.open_info.init = fragment.init.data.clone();
        self.open_info.duration += duration;
        self.open_data.extend_from_slice(&fragment.data);
    }

    pub fn end_stream(&mut self) {
        self.close_segment();
        self.is_ended = true;
    }

    pub fn discard_segments(&mut self) {
        self.close_segment();
        self.segments.clear();
    }

    /// Returns whether a player can start on this playlist.
    pub fn is_playable(&self) -> bool {
        self.is_ended || !self.segments.is_empty()
    }

    pub fn get_segment(&self, number: u64) -> Option<Bytes> {
        let (_, data) = self
            .segments
            .iter()
            .find(|(info, _)| info.number == number)?;
        Some(data.clone())
    }

    pub fn get_init(&self, number: u64) -> Option<Bytes> {
        let (info, _) = self
            .segments
            .iter()
            .find(|(info, _)| info.init_number == number)?;
        Some(info.init.clone())
    }

    fn close_segment(&mut self) {
        if self.open_data.is_empty() {
            return;
        }
        if self.segments.len() == RETAINED_SEGMENT_COUNT {
            self.segments.pop_front();
        }
        let data = std::mem::take(&mut self.open_data);
        self.segments
            .push_back((self.open_info.clone(), data.into()));
        self.open_info.number += 1;
        self.open_info.duration = Duration::ZERO;
    }
}

impl fmt::Display for Playlist {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first_index = self.segments.len().saturating_sub(LISTED_SEGMENT_COUNT);
        let first = self
            .segments
            .get(first_index)
            .map_or(&self.open_info, |(info, _)| info);
        writeln!(output, "#EXTM3U\n#EXT-X-VERSION:6")?;
        writeln!(output, "#EXT-X-TARGETDURATION:{TARGET_DURATION_SECONDS}")?;
        writeln!(output, "#EXT-X-MEDIA-SEQUENCE:{}", first.number)?;
        writeln!(
            output,
            "#EXT-X-DISCONTINUITY-SEQUENCE:{}",
            first.discontinuity_number
        )?;
        let mut previous_number = None;
        for (info, _) in self.segments.range(first_index..) {
            if previous_number != Some(info.discontinuity_number) {
                if previous_number.is_some() {
                    writeln!(output, "#EXT-X-DISCONTINUITY")?;
                }
                writeln!(output, "#EXT-X-MAP:URI=\"{}.mp4\"", info.init_number)?;
            }
            previous_number = Some(info.discontinuity_number);
            writeln!(
                output,
                "#EXTINF:{:.3},\n{}.m4s",
                info.duration.as_secs_f64(),
                info.number
            )?;
        }
        if self.is_ended {
            writeln!(output, "#EXT-X-ENDLIST")?;
        }
        Ok(())
    }
}
