//! When the frames of a connection reached this process, which may be long before the pipeline reads them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use gust_media::transmux::{Content, TrackKind};

use crate::source::Input;

/// Over a minute of video and audio. The transmuxer holds a frame for a few seconds at most.
const MAX_ENTRY_COUNT: usize = 8192;
/// The frames of this period show whether they were queued, but no more than 4.5 s of 240 pictures with audio.
const PACE_PERIOD: Duration = Duration::from_millis(4500);
const MAX_PACE_ENTRY_COUNT: usize = 1400;
/// Fewer frames, or sizes that would shift them by less, prove nothing.
const MIN_PACE_FRAME_COUNT: usize = 8;
const MIN_SIZE_DELAY_SECONDS: f64 = 0.01;
/// The slope must be this many standard errors below that limit.
const MAX_PACED_SLOPE: f64 = 0.75;
const STANDARD_ERROR_COUNT: f64 = 4.0;

/// The arrival of a chunk's oldest frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// When it was received.
    pub instant: Instant,
    /// For how long before that the connection was not read at all, if this is its first chunk.
    pub unread_duration: Duration,
    /// The frames up to it have clearly arrived whatever their size. Behind a backlog, a frame arrives when the
    /// link has carried its bytes.
    pub is_paced: bool,
}

/// What a source knows about the way of one input.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    /// Known if the source has queued the input, and has thus never left any unread.
    pub arrived_at: Option<Instant>,
    /// The bytes that the link has carried so far, if they may include padding.
    pub byte_count: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    read_at: Instant,
    arrived_at: Instant,
    byte_count: u64,
    /// The track and the timestamp of a coded frame.
    frame: Option<((TrackKind, u8), u32)>,
}

/// Maps the time at which the transmuxer got a frame to its arrival.
#[derive(Debug, Default)]
pub(crate) struct ArrivalLog {
    /// Oldest first.
    entries: VecDeque<Entry>,
    unread_duration: Duration,
}

impl ArrivalLog {
    pub fn new(unread_duration: Duration) -> Self {
        Self {
            entries: VecDeque::new(),
            unread_duration,
        }
    }

    pub fn record_input(&mut self, read_at: Instant, input: &Input, delivery: Delivery) {
        if delivery.arrived_at.is_some() {
            self.unread_duration = Duration::ZERO;
        }
        let previous_count = self.entries.back().map_or(0, |entry| entry.byte_count);
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry {
            read_at,
            arrived_at: delivery.arrived_at.unwrap_or(read_at),
            byte_count: (delivery.byte_count)
                .unwrap_or(previous_count + input.measure_size() as u64),
            frame: match input {
                Input::Frame(frame) if matches!(frame.content, Content::Coded { .. }) => {
                    Some(((frame.kind, frame.track_id), frame.timestamp_ms))
                }
                _ => None,
            },
        });
    }

    /// Returns the arrival of the next chunk, whose oldest frame was read at `read_at`.
    pub fn take_arrival(&mut self, read_at: Instant) -> Arrival {
        let count = (self.entries).partition_point(|entry| entry.read_at <= read_at);
        // The marker of a still has a time after that of its picture.
        let instant = (self.entries.get(count.saturating_sub(1))).map_or(read_at, |entry| {
            entry.arrived_at + read_at.saturating_duration_since(entry.read_at)
        });
        let newest = self.entries.range(..count).rev().take(MAX_PACE_ENTRY_COUNT);
        let recent = newest.take_while(|entry| entry.arrived_at + PACE_PERIOD > instant);
        Arrival {
            instant,
            unread_duration: std::mem::take(&mut self.unread_duration),
            is_paced: is_paced_by_timestamps(recent),
        }
    }
}

/// Regresses the delay `y` that each frame of one track has added on the delay `x` that its size would add behind a
/// backlog. The slope is 1 with a backlog, and near 0 on a fast link. `entries` are newest first. Video is
/// preferred, since multiplexers join audio frames.
fn is_paced_by_timestamps<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> bool {
    let tracks = entries.clone().filter_map(|entry| Some(entry.frame?.0));
    let track = tracks.min_by_key(|&(kind, track_id)| (kind != TrackKind::Video, track_id));
    let frames = Vec::from_iter(entries.filter_map(|entry| {
        let (_, timestamp_ms) = entry.frame.filter(|frame| Some(frame.0) == track)?;
        Some((entry, timestamp_ms))
    }));
    let measure_step = |newer: &Entry, older: &Entry| {
        let duration = newer.arrived_at.saturating_duration_since(older.arrived_at);
        (
            duration.as_secs_f64(),
            newer.byte_count.saturating_sub(older.byte_count) as f64,
        )
    };
    let [(newest, _), .., (oldest, _)] = frames[..] else {
        return false;
    };
    let (total_seconds, total_size) = measure_step(newest, oldest);
    let (mut sum_xx, mut sum_xy, mut sum_yy) = (0.0, 0.0, 0.0);
    for &[(newer, newer_ms), (older, older_ms)] in frames.array_windows() {
        let (seconds, size) = measure_step(newer, older);
        let media_seconds = f64::from(newer_ms.wrapping_sub(older_ms) as i32) / 1000.0;
        // A longer step is a reset of the clock.
        if media_seconds.abs() < 1.0 {
            let x = size * total_seconds / total_size.max(1.0) - media_seconds;
            let y = seconds - media_seconds;
            (sum_xx, sum_xy, sum_yy) = (sum_xx + x * x, sum_xy + x * y, sum_yy + y * y);
        }
    }
    let slope = sum_xy / sum_xx;
    let variance = (sum_yy - slope * sum_xy).max(0.0) / (frames.len() - 1) as f64;
    frames.len() >= MIN_PACE_FRAME_COUNT
        && sum_xx >= MIN_SIZE_DELAY_SECONDS.powi(2)
        && slope + STANDARD_ERROR_COUNT * (variance / sum_xx).sqrt() < MAX_PACED_SLOPE
}

#[cfg(test)]
mod tests {
    use gust_media::transmux::{Codec, Frame};

    use super::*;

    /// Sends 60 s of video, which is padded to at least `min_size` bytes a picture, and audio in groups of ten
    /// frames. The link has `rate_factor` times their bitrate and up to `jitter_ms` of delay, and a backlog of 10 s
    /// unless that factor is over 2. Returns the share of the pictures after 5 s that count as paced.
    fn measure_paced_share(
        rate_factor: f64,
        jitter_ms: u64,
        keyframe_size: u64,
        min_size: u64,
    ) -> f64 {
        let (mut log, start) = (ArrivalLog::default(), Instant::now());
        let mut rng = fastrand::Rng::with_seed(jitter_ms + keyframe_size);
        let bytes_per_second = keyframe_size.max(min_size) + 24 * min_size.max(9000) + 25 * 300;
        let bytes_per_ms = bytes_per_second as f64 / 1000.0 * rate_factor;
        let mut sent_ms = if rate_factor > 2.0 { 0.0 } else { 10_000.0_f64 };
        let (mut byte_count, mut read_ms, mut verdicts) = (0, 0, Vec::new());
        for media_ms in (0..60_000_u32).step_by(40) {
            let picture_size = match media_ms % 1000 {
                0 => keyframe_size,
                _ => rng.u64(8800..=9200),
            };
            let audio_count = if media_ms % 400 == 0 { 10 } else { 0 };
            let audio =
                (0..audio_count).map(|index| (TrackKind::Audio, media_ms + 40 * index, 300));
            for (kind, time_ms, size) in
                audio.chain([(TrackKind::Video, media_ms, picture_size.max(min_size))])
            {
                byte_count += size;
                sent_ms = sent_ms.max(media_ms.into()) + size as f64 / bytes_per_ms;
                read_ms = read_ms.max(sent_ms as u64 + rng.u64(..=jitter_ms));
                let input = Input::Frame(Frame::new(kind, Codec::H264, time_ms, "data".into()));
                let delivery = Delivery {
                    arrived_at: None,
                    byte_count: Some(byte_count),
                };
                log.record_input(start + Duration::from_millis(read_ms), &input, delivery);
            }
            let arrival = log.take_arrival(start + Duration::from_millis(read_ms));
            verdicts.extend((media_ms > 5000).then_some(arrival.is_paced));
        }
        verdicts.iter().filter(|&&is_paced| is_paced).count() as f64 / verdicts.len() as f64
    }

    #[test]
    fn frames_behind_a_backlog_are_never_paced_even_if_they_are_padded() {
        for rate_factor in [0.99, 0.998, 1.0, 1.005, 1.02, 1.03, 1.1] {
            for (jitter_ms, keyframe_size) in [
                (0, 9000),
                (5, 12_000),
                (30, 9000),
                (30, 60_000),
                (200, 60_000),
            ] {
                for min_size in [0, 70_000] {
                    let share =
                        measure_paced_share(rate_factor, jitter_ms, keyframe_size, min_size);
                    assert_eq!(
                        share, 0.0,
                        "{rate_factor} {jitter_ms} {keyframe_size} {min_size}"
                    );
                }
            }
        }
    }

    #[test]
    fn frames_on_a_fast_link_are_paced_although_their_audio_comes_in_groups() {
        for (rate_factor, jitter_ms) in [(100.0, 0), (100.0, 20), (5.0, 5)] {
            assert_eq!(measure_paced_share(rate_factor, jitter_ms, 60_000, 0), 1.0);
        }
    }
}
