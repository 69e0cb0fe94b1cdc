//! Maps an encoder's 32-bit millisecond timestamps to strictly increasing 64-bit decode times.

/// A larger step between consecutive tags is a reset of the encoder's clock. It exceeds the skew
/// with which encoders interleave audio and video.
const MAX_STEP_MS: u32 = 3_000;

/// Assumed until two video frames have arrived: 30 frames per second.
const DEFAULT_FRAME_DURATION_MS: u64 = 33;

/// Removes wraparound and clock resets. Both tracks share one, which keeps them synchronized.
#[derive(Debug, Default)]
pub(super) struct Timeline {
    last_timestamp_ms: Option<u32>,
    time_ms: i64,
}

impl Timeline {
    pub fn map_timestamp(&mut self, timestamp_ms: u32) -> u64 {
        match self.last_timestamp_ms.replace(timestamp_ms) {
            // The other track may start earlier than the first tag.
            None => self.time_ms = timestamp_ms.min(MAX_STEP_MS).into(),
            Some(last) => {
                let step_ms = timestamp_ms.wrapping_sub(last) as i32;
                if step_ms.unsigned_abs() <= MAX_STEP_MS {
                    self.time_ms += i64::from(step_ms);
                }
            }
        }
        self.time_ms.max(0) as u64
    }
}

/// Assigns video decode times in milliseconds.
#[derive(Debug, Default)]
pub(super) struct VideoClock {
    last_time: Option<u64>,
    frame_duration: Option<u64>,
    is_ahead: bool,
}

impl VideoClock {
    pub fn assign_time(&mut self, time_ms: u64) -> u64 {
        let mut time = time_ms;
        if let Some(last_time) = self.last_time {
            let paced_time = last_time + shorten_duration(self.get_frame_duration());
            let was_ahead = self.is_ahead;
            self.is_ahead = time_ms <= last_time || (was_ahead && time_ms < paced_time);
            if self.is_ahead {
                time = paced_time;
            } else if !was_ahead {
                self.frame_duration = Some(time_ms - last_time);
            }
        }
        *self.last_time.insert(time)
    }

    pub fn get_frame_duration(&self) -> u64 {
        self.frame_duration.unwrap_or(DEFAULT_FRAME_DURATION_MS)
    }
}

/// Assigns audio decode times in samples. Frames are contiguous, since millisecond rounding would
/// otherwise be audible, unless they drift from the timestamps by more than one frame.
#[derive(Debug, Default)]
pub(super) struct AudioClock {
    last_time: Option<u64>,
}

impl AudioClock {
    pub fn assign_time(&mut self, time_ms: u64, sample_rate: u32, frame_duration: u64) -> u64 {
        let stated_time = time_ms * u64::from(sample_rate) / 1000;
        let time = match self.last_time {
            Some(last) if stated_time < last => last + shorten_duration(frame_duration),
            Some(last) if stated_time < last + 2 * frame_duration => last + frame_duration,
            _ => stated_time,
        };
        *self.last_time.insert(time)
    }
}

/// After a backward step, frames last 7/8 of their duration until the timestamps catch up. Clamping
/// them to one instant instead would reorder the presentation of B-frames.
fn shorten_duration(duration: u64) -> u64 {
    (duration * 7 / 8).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeline_continues_across_wraparound_and_clock_resets() {
        let mut timeline = Timeline::default();
        let times =
            [u32::MAX - 9, 10, 900_000, 900_020, 0, 20].map(|ms| timeline.map_timestamp(ms));
        assert_eq!(times, [3000, 3020, 3020, 3040, 3040, 3060]);
    }

    #[test]
    fn timeline_does_not_drift_in_sixty_days() {
        let mut timeline = Timeline::default();
        for time_ms in (0..60 * 86_400_000_u64).step_by(2_000) {
            assert_eq!(timeline.map_timestamp(time_ms as u32), time_ms);
        }
    }

    #[test]
    fn video_times_increase_and_converge_after_a_backward_step() {
        let mut clock = VideoClock::default();
        let stated = (0..60).map(|index| index * 33 - if index >= 10 { 100 } else { 0 });
        let times: Vec<u64> = stated.map(|time_ms| clock.assign_time(time_ms)).collect();
        assert!(
            times
                .windows(2)
                .all(|pair| (28..=33).contains(&(pair[1] - pair[0])))
        );
        assert_eq!(times[59], 59 * 33 - 100);
    }

    #[test]
    fn audio_frames_are_contiguous_despite_rounded_timestamps() {
        let mut clock = AudioClock::default();
        for index in 0..1_000_000 {
            let time_ms = index * 1024 * 1000 / 44_100;
            assert_eq!(clock.assign_time(time_ms, 44_100, 1024), index * 1024);
        }
    }
}
