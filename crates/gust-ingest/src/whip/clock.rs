//! Puts the RTP timestamps of audio and video, whose bases are random, on one clock.
//!
//! Sender reports relate both to the encoder's wall clock, but browsers send the first after seconds. Until then
//! the tracks are aligned by arrival. A jump in audio is audible, so the video makes the correction, gradually.

use std::time::{Instant, SystemTime};

use gust_media::transmux::TrackKind;

/// The share of a frame interval by which one picture is corrected.
const MAX_SLEW_RATE: f64 = 0.1;
/// Reports that disagree with the arrival times by more come from unrelated clocks, and are ignored.
const MAX_CORRECTION_SECONDS: f64 = 5.0;
/// Room for a track that the reports place before the first frame.
const START_SECONDS: f64 = MAX_CORRECTION_SECONDS;

/// The times of one frame.
pub(super) struct FrameTimes {
    /// Of the RTP timestamp, without wraparound.
    pub media_seconds: f64,
    pub received_at: Instant,
    /// The media time and the wall clock of the track's last sender report.
    pub report: Option<(f64, SystemTime)>,
}

#[derive(Default)]
pub(super) struct SessionClock {
    started_at: Option<Instant>,
    /// By [`TrackKind`].
    tracks: [Option<TrackClock>; 2],
}

#[derive(Clone, Copy)]
struct TrackClock {
    /// Session time minus media time: by the first frame's arrival, and now.
    initial_offset: f64,
    offset: f64,
    /// The encoder's wall clock minus media time.
    reported_offset: Option<f64>,
    newest_seconds: f64,
}

impl SessionClock {
    /// Returns the timestamp of a frame in milliseconds.
    pub fn map_frame(&mut self, kind: TrackKind, times: &FrameTimes) -> u32 {
        let started_at = *self.started_at.get_or_insert(times.received_at);
        let arrival_seconds = START_SECONDS
            + times
                .received_at
                .saturating_duration_since(started_at)
                .as_secs_f64();
        let reported_offset = times.report.and_then(|(media_seconds, wall_time)| {
            Some(
                wall_time
                    .duration_since(SystemTime::UNIX_EPOCH)
                    .ok()?
                    .as_secs_f64()
                    - media_seconds,
            )
        });
        let other = self.tracks[1 - kind as usize];
        let find_target = |initial_offset: f64| {
            let target = other?.offset + reported_offset? - other?.reported_offset?;
            ((target - initial_offset).abs() <= MAX_CORRECTION_SECONDS).then_some(target)
        };
        let track = self.tracks[kind as usize].get_or_insert_with(|| {
            let initial_offset = arrival_seconds - times.media_seconds;
            let offset = find_target(initial_offset).unwrap_or(initial_offset);
            TrackClock {
                initial_offset,
                offset,
                reported_offset,
                newest_seconds: times.media_seconds,
            }
        });
        if let Some(target) = find_target(track.initial_offset).filter(|_| kind == TrackKind::Video)
        {
            let max_step = (times.media_seconds - track.newest_seconds).max(0.0) * MAX_SLEW_RATE;
            track.offset += (target - track.offset).clamp(-max_step, max_step);
            // Clocks that drift apart over a long session stay related.
            track.initial_offset = track.offset;
        }
        track.reported_offset = reported_offset;
        track.newest_seconds = track.newest_seconds.max(times.media_seconds);
        ((times.media_seconds + track.offset) * 1000.0).round() as i64 as u32
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Returns video time minus audio time for 500 simultaneous frames, whose video arrives 300 ms later.
    fn list_skews(first_report_index: u64, video_clock_error: Duration) -> Vec<i32> {
        let (mut clock, start) = (SessionClock::default(), Instant::now());
        let mut map_frame = |kind, index: u64, base: f64, delay_ms, wall_error| {
            let times = FrameTimes {
                media_seconds: base + index as f64 * 0.02,
                received_at: start + Duration::from_millis(index * 20 + delay_ms),
                report: (index >= first_report_index).then_some((
                    base,
                    SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30) + wall_error,
                )),
            };
            clock.map_frame(kind, &times) as i32
        };
        let measure_skew = |index| {
            let audio_ms = map_frame(TrackKind::Audio, index, 70_000.5, 0, Duration::ZERO);
            map_frame(TrackKind::Video, index, 12.25, 300, video_clock_error) - audio_ms
        };
        (0..500).map(measure_skew).collect()
    }

    #[test]
    fn sender_reports_correct_the_alignment_by_arrival() {
        assert_eq!(list_skews(0, Duration::ZERO), [0; 500]);
        let skews = list_skews(100, Duration::ZERO);
        assert_eq!((skews[99], skews[250], skews[499]), (300, 0, 0));
        assert!(skews.is_sorted_by(|first, second| (0..=2).contains(&(first - second))));
        assert_eq!(list_skews(0, Duration::from_secs(60)), [300; 500]);
    }
}
