//! Turns the times of a track's frames into strictly increasing decode times.

use std::time::Instant;

use super::timeline::measure_ms;

/// Assumed until two video frames have arrived: 30 frames per second.
pub(super) const DEFAULT_FRAME_DURATION_MS: u64 = 33;
/// A longer interval is a pause, and says nothing about the frame rate.
pub(super) const MAX_FRAME_DURATION_MS: u64 = 250;
/// Timestamps are stuck once this many pictures in a row, over a longer time than the tick of a coarse
/// clock, have had the same.
const MIN_STUCK_COUNT: u64 = 8;
const MAX_CLOCK_TICK_MS: u64 = 1_500;
/// The weight of the earlier steps in the mean frame rate.
const RATE_DECAY: f64 = 0.97;
/// Audio stays contiguous while it is this close to its timestamps, which is not noticeable.
const MAX_AUDIO_DRIFT_MS: u64 = 60;
/// Jitter does not delay this many audio frames in a row.
const MAX_SHORT_FRAME_COUNT: u64 = 25;

/// Assigns video decode times in milliseconds.
#[derive(Debug, Default)]
pub(super) struct VideoClock {
    last_time: Option<u64>,
    /// The last stated time, and the number of pictures that had it.
    stated_time: Option<(u64, u64)>,
    /// Decaying sums of the time that pictures have taken and of their number.
    totals: (f64, f64),
    is_ahead: bool,
}

impl VideoClock {
    /// Returns the decode time and composition offset of a picture.
    pub fn assign_time(
        &mut self,
        time_ms: u64,
        offset_ms: i32,
        is_bidirectional: bool,
    ) -> (u64, i32) {
        self.measure_frame_rate(time_ms);
        let Some(last_time) = self.last_time else {
            return (*self.last_time.insert(time_ms), offset_ms);
        };
        if is_bidirectional && offset_ms == 0 && time_ms < last_time && !self.is_ahead {
            // The encoder sends presentation times.
            let time = *self.last_time.insert(last_time + 1);
            return (time, -((time - time_ms).min(i32::MAX as u64) as i32));
        }
        let paced_time = last_time + shorten_duration(self.get_frame_duration());
        self.is_ahead = time_ms <= last_time || (self.is_ahead && time_ms < paced_time);
        let time = if self.is_ahead { paced_time } else { time_ms };
        (*self.last_time.insert(time), offset_ms)
    }

    pub fn get_frame_duration(&self) -> u64 {
        match self.totals {
            (_, 0.0) => DEFAULT_FRAME_DURATION_MS,
            (duration, count) => (duration / count).round().max(1.0) as u64,
        }
    }

    /// Pictures that share a timestamp, as with a coarse clock or fields, share its step.
    fn measure_frame_rate(&mut self, time_ms: u64) {
        let (stated_ms, count) = self.stated_time.unwrap_or((time_ms, 0));
        let count_after = if time_ms == stated_ms { count + 1 } else { 1 };
        self.stated_time = Some((time_ms, count_after));
        if time_ms != stated_ms && time_ms.abs_diff(stated_ms) <= count * MAX_FRAME_DURATION_MS {
            let (duration, total_count) = self.totals;
            self.totals = (
                duration * RATE_DECAY + (time_ms as f64 - stated_ms as f64),
                total_count * RATE_DECAY + count as f64,
            );
        }
    }
}

/// Replaces video timestamps that do not advance with the time of the audio that arrives beside them,
/// or else with the time of arrival.
#[derive(Debug, Default)]
pub(super) struct FallbackClock {
    /// The time of the newest audio frame, or of the first picture, and its arrival.
    reference: Option<(u64, Instant)>,
    run: Option<StuckRun>,
    /// Some picture has had another timestamp than the one before.
    has_advanced: bool,
}

/// Consecutive pictures with one timestamp.
#[derive(Debug)]
struct StuckRun {
    stated_ms: u64,
    first_reference_ms: u64,
    repeat_count: u64,
    /// The replaced time of the last picture, relative to `stated_ms`.
    elapsed_ms: u64,
    /// The same by the reference, and the mean step of that.
    target_ms: u64,
    duration_ms: f64,
}

impl FallbackClock {
    pub fn record_audio(&mut self, time_ms: u64, received_at: Instant) {
        self.reference = Some((time_ms, received_at));
    }

    /// Returns whether more pictures have had one timestamp than any coarse clock explains.
    pub fn is_stuck(&self) -> bool {
        self.run.as_ref().is_some_and(|run| {
            run.repeat_count >= MIN_STUCK_COUNT && run.elapsed_ms > MAX_CLOCK_TICK_MS
        })
    }

    /// Returns the time of a picture whose timestamp maps to `stated_ms`.
    pub fn correct_time(&mut self, stated_ms: u64, received_at: Instant) -> u64 {
        let (base_ms, base_at) = *self.reference.get_or_insert((stated_ms, received_at));
        let reference_ms = base_ms + measure_ms(base_at, received_at) as u64;
        self.has_advanced |= self.run.take_if(|run| run.stated_ms != stated_ms).is_some();
        let Some(run) = &mut self.run else {
            self.run = Some(StuckRun {
                stated_ms,
                first_reference_ms: reference_ms,
                repeat_count: 0,
                elapsed_ms: 0,
                target_ms: 0,
                duration_ms: DEFAULT_FRAME_DURATION_MS as f64,
            });
            return stated_ms;
        };
        run.repeat_count += 1;
        let target_ms = reference_ms.saturating_sub(run.first_reference_ms);
        // Uneven steps would reorder the presentation of B-frames.
        let interval_ms =
            target_ms as f64 - std::mem::replace(&mut run.target_ms, target_ms) as f64;
        let weight = (1.0 / (run.repeat_count + 1) as f64).max(1.0 - RATE_DECAY);
        // Pictures that arrive before the reference runs say nothing about the frame rate.
        if target_ms > 0 {
            run.duration_ms +=
                (interval_ms.min(MAX_FRAME_DURATION_MS as f64) - run.duration_ms) * weight;
        }
        let duration_ms = run.duration_ms as u64;
        run.elapsed_ms += match target_ms.saturating_sub(run.elapsed_ms) {
            pause_ms if pause_ms > MAX_FRAME_DURATION_MS => pause_ms,
            step_ms => step_ms.clamp(shorten_duration(duration_ms), duration_ms * 9 / 8 + 1),
        };
        let elapsed_ms = run.elapsed_ms;
        stated_ms + elapsed_ms * u64::from(!self.has_advanced || self.is_stuck())
    }
}

/// Assigns audio decode times in samples. Frames are contiguous, since jitter in the timestamps
/// would otherwise be audible, unless they drift from the timestamps.
#[derive(Debug, Default)]
pub(super) struct AudioClock {
    /// The decode time and duration of the last frame.
    last_frame: Option<(u64, u64)>,
    last_stated_time: u64,
    /// Consecutive frames that covered much less than the step of their timestamps.
    short_frame_count: u64,
}

impl AudioClock {
    /// Returns whether the frames persistently leave much of their time uncovered.
    pub fn is_sparse(&self) -> bool {
        self.short_frame_count > MAX_SHORT_FRAME_COUNT
    }

    /// `stated_time` and `duration` are in samples at `sample_rate`.
    pub fn assign_time(&mut self, stated_time: u64, sample_rate: u32, duration: u64) -> u64 {
        let max_drift = MAX_AUDIO_DRIFT_MS * u64::from(sample_rate) / 1000;
        let is_short = stated_time > self.last_stated_time + duration * 3 / 2;
        self.short_frame_count = if is_short {
            self.short_frame_count + 1
        } else {
            0
        };
        // A repeated timestamp comes from a coarse or stuck clock, and shows no drift.
        let is_repeated = std::mem::replace(&mut self.last_stated_time, stated_time) == stated_time;
        let time = match self.last_frame {
            Some((time, length)) if is_repeated => time + length,
            Some((time, length)) if stated_time + max_drift < time + length => {
                time + shorten_duration(length)
            }
            Some((time, length)) if stated_time <= time + length + max_drift => time + length,
            _ => stated_time,
        };
        self.last_frame = Some((time, duration));
        time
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
    fn video_times_increase_and_converge_after_a_backward_step() {
        let mut clock = VideoClock::default();
        let stated = (0..60).map(|index| index * 33 - if index >= 10 { 100 } else { 0 });
        let times: Vec<u64> = stated
            .map(|time_ms| clock.assign_time(time_ms, 0, false).0)
            .collect();
        assert!(
            times
                .windows(2)
                .all(|pair| (18..=33).contains(&(pair[1] - pair[0])))
        );
        assert_eq!(times[59], 59 * 33 - 100);
    }

    #[test]
    fn audio_frames_are_contiguous_despite_rounded_timestamps() {
        let mut clock = AudioClock::default();
        for index in 0..1_000_000 {
            let time_ms = index * 1024 * 1000 / 44_100;
            assert_eq!(
                clock.assign_time(time_ms * 44_100 / 1000, 44_100, 1024),
                index * 1024
            );
        }
    }
}
