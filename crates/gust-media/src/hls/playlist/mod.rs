//! A sliding window of HLS media segments and its playlist (RFC 8216).

mod withdrawal;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use gust_log::{ChannelId, Link, Position};

use super::first_map::{AacVersion, convert_map, convert_segment};
use crate::mp4::{Codec, LastPicture, Track};
use crate::{Fragment, InitSegment};

/// The target duration may never change, and the keyframe interval is unknown in advance, so long
/// groups of pictures span several segments.
const TARGET_DURATION_SECONDS: u64 = 2;
/// The longest duration that still rounds to the target.
pub(super) const MAX_SEGMENT_DURATION: Duration = Duration::from_millis(2_490);
/// A keyframe ends a segment of at least this duration, which admits jitter in 1 s intervals.
const MIN_SEGMENT_DURATION: Duration = Duration::from_millis(900);
/// Players start this far before the end of the playlist (section 6.3.3).
const LIVE_EDGE_DISTANCE: Duration = Duration::from_secs(3 * TARGET_DURATION_SECONDS);
/// The playlist is longer only if it must reach back to a keyframe.
const MIN_LISTED_COUNT: usize = 10;
/// ffmpeg and mpv ignore `EXT-X-START`, and start this many segments before the end of an open playlist.
const PLAYER_START_COUNT: usize = 3;
/// A keyframe interval of two minutes.
const MAX_LISTED_COUNT: usize = 50;
/// 2.5 s at 50 Mbit/s. It bounds memory whatever durations the stream declares.
const MAX_SEGMENT_SIZE: usize = 16 << 20;
/// Players that start with a further AAC format are not told of its changes.
const MAX_AAC_FORMAT_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Playlist {
    segments: VecDeque<(SegmentInfo, Bytes)>,
    /// Describes the segment that is being filled.
    open_info: SegmentInfo,
    open_data: Vec<u8>,
    /// In `open_data`.
    last_picture: Option<LastPicture>,
    /// The number of the first segment in the playlist.
    first_listed_number: u64,
    /// That of the newest fragment.
    init: Option<Arc<InitSegment>>,
    /// The distinct audio tracks that were AAC.
    aac_formats: Vec<Track>,
    is_ended: bool,
    /// The number after the highest segment that a player has requested.
    next_requested_number: AtomicU64,
    /// Players start at the oldest listed segment instead of near the newest.
    pub is_rewind: bool,
    /// The next fragment starts a discontinuity.
    pub is_discontinuity_pending: bool,
}

#[derive(Debug, Default, Clone)]
struct SegmentInfo {
    number: u64,
    discontinuity_number: u64,
    init_number: u64,
    init: Bytes,
    duration: Duration,
    starts_with_keyframe: bool,
    /// That of this segment, or of the last one with AAC.
    aac: Option<AacVersion>,
    /// The lowest key on which its parts depend.
    key: Option<ChannelKey>,
    /// The parts that it was made from.
    links: Vec<Link>,
    /// How many of the last `links` must be played again before the segment is served.
    withheld_count: usize,
}

/// A channel, and the serial of one of its session keys.
pub(super) type ChannelKey = (ChannelId, u64);

impl Playlist {
    pub fn push_fragment(&mut self, fragment: &Fragment, source: Option<(ChannelKey, Link)>) {
        let (key, link) = source.unzip();
        let duration = fragment.time.end - fragment.time.start;
        let data = fragment.encode_boxes();
        let is_discontinuity = std::mem::take(&mut self.is_discontinuity_pending)
            || fragment.is_discontinuity
            || fragment.has_new_init;
        if let Some((run, track)) = fragment.video.as_ref().zip(fragment.init.video.as_ref())
            && let Some(last) = self.last_picture.take().filter(|_| !is_discontinuity)
            && let Some((offset, field)) = last.compute_patch(run, track)
        {
            self.open_data[offset as usize..][..field.len()].copy_from_slice(&field);
        }
        if is_discontinuity
            || (fragment.is_keyframe
                && (self.open_info.duration >= MIN_SEGMENT_DURATION
                    || !self.open_info.starts_with_keyframe))
            || self.open_info.duration + duration > MAX_SEGMENT_DURATION
            || self.open_data.len() + data.len() > MAX_SEGMENT_SIZE
        {
            self.close_segment();
        }
        if self.open_data.is_empty() {
            self.open_info.starts_with_keyframe = fragment.is_keyframe;
            self.open_info.key = key;
        }
        self.open_info.key = self.open_info.key.min(key);
        self.open_info.links.extend(link);
        self.open_info.links.dedup();
        self.open_info.discontinuity_number += u64::from(is_discontinuity);
        self.open_info.init_number += u64::from(fragment.has_new_init);
        if let Some(track) = &fragment.init.audio
            && matches!(track.codec, Codec::Aac(..))
        {
            self.record_aac_format(track);
        }
        self.init = Some(fragment.init.clone());
        self.open_info.init = fragment.init.data.clone();
        self.open_info.duration += duration;
        if let Some(run) = &fragment.video {
            self.last_picture = LastPicture::locate(run, self.open_data.len() as u64);
        }
        self.open_data.extend_from_slice(&data);
    }

    fn record_aac_format(&mut self, track: &Track) {
        let known_index = self.aac_formats.iter().position(|known| known == track);
        let format_index = known_index.unwrap_or(self.aac_formats.len());
        if known_index.is_none() && format_index < MAX_AAC_FORMAT_COUNT {
            self.aac_formats.push(track.clone());
        }
        let change_count = (self.open_info.aac).map_or(0, |last| {
            last.change_count + u64::from(last.format_index != format_index)
        });
        self.open_info.aac = Some(AacVersion {
            format_index,
            change_count,
        });
    }

    /// Returns the start time of the segment that is being filled, if that starts with a keyframe and has room for
    /// `fragment`. Its map can then still change.
    pub fn find_open_start(&self, fragment: &Fragment) -> Option<Duration> {
        let start_time = fragment.time.start.checked_sub(self.open_info.duration)?;
        let is_open = !self.open_data.is_empty() && self.open_info.starts_with_keyframe;
        (is_open && fragment.time.end <= start_time + MAX_SEGMENT_DURATION).then_some(start_time)
    }

    /// Makes `init` the map of the segment that is being filled.
    pub fn replace_open_map(&mut self, init: &InitSegment) {
        if let Some((last, _)) = self.segments.back() {
            let open = &mut self.open_info;
            open.discontinuity_number =
                open.discontinuity_number.max(last.discontinuity_number + 1);
        }
        self.open_info.init_number += 1;
        self.open_info.init = init.data.clone();
    }

    pub fn end_stream(&mut self) {
        self.discard_withheld();
        self.close_segment();
        self.is_ended = true;
    }

    /// Returns whether a player can start on this playlist.
    pub fn is_playable(&self) -> bool {
        self.is_ended || !self.segments.is_empty()
    }

    /// Returns the initialization segment of the newest fragment.
    pub fn get_newest_init(&self) -> Option<&InitSegment> {
        self.init.as_deref()
    }

    /// Returns the highest bit rate of a retained segment.
    pub fn measure_peak_rate(&self) -> u64 {
        let get_rate = |(info, data): &(SegmentInfo, Bytes)| {
            8000 * data.len() as u128 / info.duration.max(MIN_SEGMENT_DURATION).as_millis()
        };
        self.segments.iter().map(get_rate).max().unwrap_or(0) as u64
    }

    /// Returns the start of the first segment after `number`, if that is retained but no longer listed.
    pub fn find_unlisted_position(&self, number: u64) -> Option<Position> {
        let numbers = number + 1..self.first_listed_number;
        let (info, _) = (self.segments.iter()).find(|(info, _)| numbers.contains(&info.number))?;
        Some(info.links.first()?.position)
    }

    /// Returns the channel and position of the first part of segment `number`, and its bytes.
    pub fn get_segment(
        &self,
        number: u64,
        first_aac: Option<AacVersion>,
    ) -> Option<(Option<(ChannelId, Position)>, Bytes)> {
        let (info, data) = self
            .segments
            .iter()
            .find(|(info, _)| info.number == number)?;
        self.next_requested_number
            .fetch_max(number + 1, Ordering::Relaxed);
        let start = (info.key.zip(info.links.first())).map(|(key, link)| (key.0, link.position));
        let converted = (self.select_first_aac(info, first_aac))
            .and_then(|first| convert_segment(data, &info.init, first));
        Some((start, converted.unwrap_or_else(|| data.clone())))
    }

    /// Returns the track of `first_aac`, if the format has changed between that and the segment.
    fn select_first_aac(
        &self,
        info: &SegmentInfo,
        first_aac: Option<AacVersion>,
    ) -> Option<&Track> {
        let first_aac = first_aac.filter(|_| first_aac != info.aac)?;
        self.aac_formats.get(first_aac.format_index)
    }

    /// Returns whether a player has requested a segment.
    pub fn has_request(&self) -> bool {
        self.next_requested_number.load(Ordering::Relaxed) > 0
    }

    /// Returns where the first listed keyframe of a rewind is.
    pub fn find_rewind_start(&self) -> Option<Position> {
        self.find_first_position().filter(|_| self.is_rewind)
    }

    /// Returns where the first listed keyframe is.
    pub fn find_first_position(&self) -> Option<Position> {
        Some(self.find_first_keyframe()?.links.first()?.position)
    }

    fn find_first_keyframe(&self) -> Option<&SegmentInfo> {
        self.list_segments().find(|info| info.starts_with_keyframe)
    }

    /// Returns whether more media could remove a segment that no player has reached from the playlist.
    /// After the end, returns whether there is such a segment.
    pub fn is_full(&self) -> bool {
        // The end of the stream can close two segments at once.
        let limit = if self.is_ended {
            1
        } else {
            MIN_LISTED_COUNT - 2
        };
        self.count_unrequested() >= limit
    }

    /// Returns the number of listed segments that no player has reached.
    pub fn count_unrequested(&self) -> usize {
        let next_number = self.next_requested_number.load(Ordering::Relaxed);
        self.list_segments()
            .filter(|info| info.number >= next_number)
            .count()
    }

    pub fn get_init(
        &self,
        number: u64,
        first_aac: Option<AacVersion>,
    ) -> Option<(Bytes, Option<AacVersion>)> {
        let (info, _) = self
            .segments
            .iter()
            .find(|(info, _)| info.init_number == number)?;
        let converted = (self.select_first_aac(info, first_aac))
            .and_then(|first| convert_map(&info.init, first));
        Some((converted.unwrap_or_else(|| info.init.clone()), info.aac))
    }

    pub fn close_segment(&mut self) {
        if self.open_data.is_empty() {
            return;
        }
        let data = std::mem::take(&mut self.open_data);
        self.last_picture = None;
        self.segments
            .push_back((self.open_info.clone(), data.into()));
        self.open_info.number += 1;
        self.open_info.links.clear();
        self.open_info.withheld_count = 0;
        self.open_info.duration = Duration::ZERO;
        let entry_number = self
            .find_entry_segment()
            .map_or(u64::MAX, |info| info.number);
        let get_first_number = |count: usize| self.open_info.number.saturating_sub(count as u64);
        // One long fragment can add more segments than `is_full` leaves room for.
        let unrequested_number = match self.is_rewind {
            true => self.next_requested_number.load(Ordering::Relaxed),
            false => u64::MAX,
        };
        self.first_listed_number = entry_number
            .min(unrequested_number)
            .clamp(
                get_first_number(MAX_LISTED_COUNT),
                get_first_number(MIN_LISTED_COUNT),
            )
            .max(self.first_listed_number);
        // Removed segments stay available for one more playlist duration (section 6.2.2).
        let first_retained_number = self
            .first_listed_number
            .saturating_sub(MIN_LISTED_COUNT as u64 + 1);
        self.segments
            .retain(|(info, _)| info.number >= first_retained_number);
    }

    fn list_segments(&self) -> impl DoubleEndedIterator<Item = &SegmentInfo> {
        let segments = self.segments.iter().map(|(info, _)| info);
        segments.filter(|info| info.number >= self.first_listed_number)
    }

    /// Returns the newest segment with a keyframe at which a live player may start, or else the
    /// oldest with a keyframe.
    fn find_entry_segment(&self) -> Option<&SegmentInfo> {
        let (mut entry, mut distance) = (None, Duration::ZERO);
        for info in self.list_segments().rev() {
            distance += info.duration;
            if info.starts_with_keyframe {
                entry = Some(info);
                if distance >= LIVE_EDGE_DISTANCE {
                    break;
                }
            }
        }
        entry
    }

    /// Returns the playlist. Until it `has_player`, an open rewind lists only what makes every player start at its
    /// first segment.
    pub fn format_text(&self, has_player: bool) -> String {
        let max_count = match self.is_rewind && !self.is_ended && !has_player {
            true => PLAYER_START_COUNT,
            false => usize::MAX,
        };
        fmt::from_fn(|output| self.write_text(output, max_count)).to_string()
    }

    fn write_text(&self, output: &mut fmt::Formatter<'_>, max_count: usize) -> fmt::Result {
        let first = self.list_segments().next().unwrap_or(&self.open_info);
        writeln!(output, "#EXTM3U\n#EXT-X-VERSION:6")?;
        writeln!(output, "#EXT-X-TARGETDURATION:{TARGET_DURATION_SECONDS}")?;
        writeln!(output, "#EXT-X-MEDIA-SEQUENCE:{}", first.number)?;
        writeln!(
            output,
            "#EXT-X-DISCONTINUITY-SEQUENCE:{}",
            first.discontinuity_number
        )?;
        let entry = match self.is_rewind {
            true => self.find_first_keyframe(),
            false => self.find_entry_segment(),
        };
        if let Some(entry) = entry.filter(|_| !self.is_ended) {
            // Without this tag a player may start between keyframes, where nothing decodes.
            let earlier = self
                .list_segments()
                .filter(|info| info.number < entry.number);
            let offset = earlier.map(|info| info.duration).sum::<Duration>() + entry.duration / 10;
            writeln!(
                output,
                "#EXT-X-START:TIME-OFFSET={:.3}",
                offset.as_secs_f64()
            )?;
        }
        let mut previous_number = None;
        for info in self.list_segments().take(max_count) {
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
