//! Delays a track that the encoder steadily sends ahead of the other, so that each fragment holds both
//! for the same time. A player would take the lagging track for stopped, and play on without it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::format::TrackFormat;
use super::frame::TrackKind;
use super::picture::Picture;
use super::timeline::MAX_INTERLEAVING_MS;
use super::timing::MAX_FRAME_DURATION_MS;
use crate::mp4::Sample;

/// Players absorb a smaller lag.
const MIN_LAG_MS: u64 = 1000;
/// A lag is steady once it has changed by at most `MAX_LAG_CHANGE_MS` in this much of its track. That
/// of a few pictures, which an encoder held during a still, is not.
const STEADY_DURATION_MS: u64 = 600;
const MAX_LAG_CHANGE_MS: u64 = 300;
/// The other track waits no longer for one whose time has not advanced for this long.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_QUEUED_SIZE: usize = 64 << 20;

#[derive(Debug)]
pub(super) enum Media {
    Audio(TrackFormat, Vec<Sample>),
    /// With its composition offset.
    Video(Picture, i32),
}

#[derive(Debug)]
pub(super) struct TimedMedia {
    pub media: Media,
    pub time_ms: u64,
    pub received_at: Instant,
}

impl TimedMedia {
    fn get_kind(&self) -> TrackKind {
        match self.media {
            Media::Audio(..) => TrackKind::Audio,
            Media::Video(..) => TrackKind::Video,
        }
    }

    fn measure_size(&self) -> usize {
        let measure_sample = |sample: &Sample| size_of::<Sample>() + sample.data.len();
        size_of::<Self>()
            + match &self.media {
                Media::Audio(_, samples) => samples.iter().map(measure_sample).sum(),
                Media::Video(picture, _) => picture.data.len(),
            }
    }
}

#[derive(Debug, Default)]
pub(super) struct Interleaver {
    /// By [`TrackKind`].
    queues: [VecDeque<TimedMedia>; 2],
    newest_times_ms: [u64; 2],
    queued_size: usize,
    lag: Option<Lag>,
}

#[derive(Debug)]
struct Lag {
    kind: TrackKind,
    /// The time of the lagging track when it was first `initial_ms` behind.
    start_ms: u64,
    initial_ms: u64,
    is_steady: bool,
    advanced_at: Instant,
}

impl Interleaver {
    /// Returns the track for which the other waits.
    pub fn get_lagging_kind(&self) -> Option<TrackKind> {
        self.lag
            .as_ref()
            .filter(|lag| lag.is_steady)
            .map(|lag| lag.kind)
    }

    /// Returns whether the next picture waits for more audio than lies between two pictures.
    pub fn is_realigning_video(&self) -> bool {
        let limit_ms = self.newest_times_ms[TrackKind::Audio as usize] + MAX_FRAME_DURATION_MS;
        self.queues[TrackKind::Video as usize]
            .front()
            .is_some_and(|frame| frame.time_ms > limit_ms)
    }

    pub fn push_frame(&mut self, frame: TimedMedia) {
        let (kind, time_ms) = (frame.get_kind(), frame.time_ms);
        if std::mem::replace(&mut self.newest_times_ms[kind as usize], time_ms) < time_ms {
            self.measure_lag(kind, time_ms, frame.received_at);
        }
        self.queued_size += frame.measure_size();
        self.queues[kind as usize].push_back(frame);
    }

    /// Returns a frame that need not wait. Without `now` the stream has ended.
    pub fn poll_frame(&mut self, now: Option<Instant>) -> Option<TimedMedia> {
        let [audio_ms, video_ms] = self.newest_times_ms;
        self.lag.take_if(|lag| {
            now.is_none_or(|now| now >= lag.advanced_at + PAUSE_TIMEOUT)
                || audio_ms.abs_diff(video_ms) > MAX_INTERLEAVING_MS as u64
        });
        let limit_ms = match self.get_lagging_kind() {
            Some(kind) if self.queued_size <= MAX_QUEUED_SIZE => {
                self.newest_times_ms[kind as usize]
            }
            _ => u64::MAX,
        };
        let frame = (self.queues.iter_mut())
            .find_map(|queue| queue.pop_front_if(|frame| frame.time_ms <= limit_ms))?;
        self.queued_size -= frame.measure_size();
        Some(frame)
    }

    fn measure_lag(&mut self, kind: TrackKind, time_ms: u64, now: Instant) {
        let lag_ms = self.newest_times_ms[1 - kind as usize].saturating_sub(time_ms);
        self.lag
            .take_if(|lag| match (lag.kind == kind, lag.is_steady) {
                (true, true) => lag_ms < MIN_LAG_MS / 2,
                (true, false) => lag_ms.abs_diff(lag.initial_ms) > MAX_LAG_CHANGE_MS,
                (false, _) => lag_ms >= MIN_LAG_MS,
            });
        if lag_ms >= MIN_LAG_MS {
            self.lag.get_or_insert(Lag {
                kind,
                start_ms: time_ms,
                initial_ms: lag_ms,
                is_steady: false,
                advanced_at: now,
            });
        }
        if let Some(lag) = self.lag.as_mut().filter(|lag| lag.kind == kind) {
            lag.is_steady |= time_ms >= lag.start_ms + STEADY_DURATION_MS;
            lag.advanced_at = now;
        }
    }
}
