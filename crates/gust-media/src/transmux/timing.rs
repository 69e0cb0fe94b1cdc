//! Maps an encoder's 32-bit millisecond timestamps to strictly increasing 64-bit decode times.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use super::frame::TrackKind;

/// A step that exceeds the time that has passed by more than this is a reset of the clock.
const MAX_FORWARD_STEP_MS: i64 = 3_000;
/// A track with no other to keep in step with may pause for this long, however it arrives.
const MAX_PAUSE_MS: i64 = 60_000;
/// A track that is this far behind the other has stopped.
pub(super) const MAX_INTERLEAVING_MS: i64 = 10_000;
/// A larger backward step is a reset. A track that starts this far outside the time that the other
/// has covered has a different base.
const MAX_SKEW_MS: i64 = 1_000;
/// Recent offsets that a track tries after a reset, before it gets a new one.
const MAX_OFFSET_COUNT: usize = 4;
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

/// Removes wraparound, clock resets and a difference between the bases of the tracks. Tracks whose
/// clocks jump alike get the same offset, which keeps them synchronized.
#[derive(Debug, Default)]
pub(super) struct Timeline {
    tracks: [Option<TrackTime>; 2],
    further_tracks: BTreeMap<u8, FurtherTrack>,
    /// Values of time minus timestamp, modulo 2^32, newest first.
    offsets: VecDeque<u32>,
    start_ms: i64,
    /// The highest time of any track.
    progress_ms: i64,
    has_different_bases: bool,
    /// The container states that the tracks have one base, so a later start is no sign of another.
    has_shared_clock: bool,
    /// When messages resumed after seconds without any.
    resumed_at: Option<Instant>,
}

/// The last frame of a track.
#[derive(Debug, Clone, Copy)]
struct TrackTime {
    offset: u32,
    time_ms: i64,
    step_ms: i64,
    progress_ms: i64,
    received_at: Instant,
}

/// The last frame of a further video track.
#[derive(Debug, Clone, Copy)]
struct FurtherTrack {
    timestamp_ms: u32,
    offset: u32,
    /// Its timestamps have jumped. Until the timeline reaches this, the main track may yet jump alike.
    reset_end_ms: i64,
}

impl Timeline {
    pub fn declare_shared_clock(&mut self) {
        self.has_shared_clock = true;
    }

    pub fn has_different_bases(&self) -> bool {
        self.has_different_bases
    }

    /// Returns whether a burst after seconds of silence has put one track seconds ahead of the other.
    pub fn has_withheld_track(&self, now: Instant) -> bool {
        let ([Some(first), Some(second)], Some(resumed_at)) = (self.tracks, self.resumed_at) else {
            return false;
        };
        let lead_ms = (first.time_ms - second.time_ms).abs();
        measure_ms(resumed_at, now) < MAX_SKEW_MS
            && (MAX_FORWARD_STEP_MS..MAX_INTERLEAVING_MS).contains(&lead_ms)
    }

    /// Returns the time of a frame of the further video track `track_id`, which follows the clock of the main one.
    /// It may reach a reset of that clock seconds before or after the main track.
    pub fn follow_video(&mut self, track_id: u8, timestamp_ms: u32) -> Option<u64> {
        let main = self.tracks[TrackKind::Video as usize]?;
        let mut own = self.further_tracks.remove(&track_id);
        if let Some(own) = &mut own {
            let step_ms = i64::from(timestamp_ms.wrapping_sub(own.timestamp_ms) as i32);
            if !(-MAX_SKEW_MS..=MAX_FORWARD_STEP_MS).contains(&step_ms) {
                own.reset_end_ms = self.progress_ms + MAX_INTERLEAVING_MS;
            }
        }
        let continued = own.filter(|own| own.reset_end_ms <= self.progress_ms);
        let offsets = (continued.map(|own| own.offset).into_iter())
            .chain([main.offset])
            .chain(self.offsets.iter().copied());
        let apply_offset = |offset: u32| {
            let step_ms = timestamp_ms
                .wrapping_add(offset)
                .wrapping_sub(main.time_ms as u32);
            (offset, main.time_ms + i64::from(step_ms as i32))
        };
        // The audio advances the timeline while the main track pauses.
        let times = main.time_ms - MAX_INTERLEAVING_MS..=self.progress_ms + MAX_INTERLEAVING_MS;
        let (offset, time_ms) =
            (offsets.map(apply_offset)).find(|(_, time_ms)| times.contains(time_ms))?;
        let reset_end_ms = own.map_or(0, |own| own.reset_end_ms);
        (self.further_tracks).insert(
            track_id,
            FurtherTrack {
                timestamp_ms,
                offset,
                reset_end_ms,
            },
        );
        Some(time_ms.max(0) as u64)
    }

    /// Returns whether a message ends a pause that has not passed yet. ffmpeg, when it paces a file with
    /// one track, sends that message at the start of the pause.
    pub fn is_early(&self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> bool {
        self.tracks[kind as usize].is_some_and(|last| {
            let time_ms = timestamp_ms.wrapping_add(last.offset);
            let step_ms = i64::from(time_ms.wrapping_sub(last.time_ms as u32) as i32);
            let waited_ms = measure_ms(last.received_at, now);
            self.is_only_track(kind) && step_ms > waited_ms + MAX_SKEW_MS
        })
    }

    fn is_only_track(&self, kind: TrackKind) -> bool {
        let other = self.tracks[1 - kind as usize];
        other.is_none_or(|other| other.time_ms + MAX_INTERLEAVING_MS < self.progress_ms)
    }

    pub fn map_timestamp(&mut self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> u64 {
        let last_arrival = self
            .tracks
            .iter()
            .flatten()
            .map(|last| last.received_at)
            .max();
        if last_arrival.is_some_and(|last| measure_ms(last, now) > MAX_FORWARD_STEP_MS) {
            self.resumed_at = Some(now);
        }
        let own = self.tracks[kind as usize];
        let max_start_skew_ms = match self.has_shared_clock {
            true => MAX_INTERLEAVING_MS,
            false => MAX_SKEW_MS,
        };
        let (earliest_ms, expected_ms, latest_ms) = match own.or(self.tracks[1 - kind as usize]) {
            None => {
                // The other track may start earlier than the first frame.
                self.start_ms = i64::from(timestamp_ms).min(max_start_skew_ms);
                (self.start_ms, self.start_ms, self.start_ms)
            }
            Some(last) => {
                let waited_ms = measure_ms(last.received_at, now);
                let elapsed_ms = waited_ms.max(self.progress_ms - last.progress_ms);
                let current_ms = last.time_ms + elapsed_ms;
                match own {
                    None => (
                        self.start_ms - max_start_skew_ms,
                        current_ms,
                        current_ms + max_start_skew_ms,
                    ),
                    Some(_) => {
                        let expected_ms = if elapsed_ms > MAX_SKEW_MS {
                            current_ms
                        } else {
                            last.time_ms + last.step_ms
                        };
                        let max_step_ms = match self.is_only_track(kind) {
                            true => MAX_PAUSE_MS,
                            false => MAX_FORWARD_STEP_MS,
                        };
                        (
                            last.time_ms - MAX_SKEW_MS,
                            expected_ms,
                            current_ms + max_step_ms,
                        )
                    }
                }
            }
        };
        let apply_offset = |offset: u32| {
            expected_ms
                + i64::from(
                    timestamp_ms
                        .wrapping_add(offset)
                        .wrapping_sub(expected_ms as u32) as i32,
                )
        };
        let known_offset = (own.map(|last| last.offset).into_iter())
            .chain(self.offsets.iter().copied())
            .find(|&offset| (earliest_ms..=latest_ms).contains(&apply_offset(offset)));
        let offset = known_offset.unwrap_or((expected_ms as u32).wrapping_sub(timestamp_ms));
        let time_ms = apply_offset(offset);
        if known_offset.is_none() {
            self.has_different_bases |= own.is_none() && !self.offsets.is_empty();
            self.offsets.truncate(MAX_OFFSET_COUNT - 1);
            self.offsets.push_front(offset);
        }
        self.progress_ms = self.progress_ms.max(time_ms);
        self.tracks[kind as usize] = Some(TrackTime {
            offset,
            time_ms,
            step_ms: own
                .map_or(DEFAULT_FRAME_DURATION_MS as i64, |last| {
                    time_ms - last.time_ms
                })
                .clamp(1, MAX_FRAME_DURATION_MS as i64),
            progress_ms: self.progress_ms,
            received_at: now,
        });
        time_ms.max(0) as u64
    }
}

fn measure_ms(start: Instant, end: Instant) -> i64 {
    end.saturating_duration_since(start).as_millis() as i64
}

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
    fn timeline_continues_across_wraparound_and_clock_resets() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        let times = [u32::MAX - 9, 10, 900_000, 900_020, 5_000_000, 900_060]
            .map(|ms| timeline.map_timestamp(TrackKind::Video, ms, now));
        assert_eq!(times, [1000, 1020, 1040, 1060, 1080, 1100]);
    }

    #[test]
    fn a_further_track_keeps_its_time_across_a_clock_reset_that_it_reaches_early_or_late() {
        for step_ms in [-60_000, -9000, -5000, -2000, 3500, 5000, 60_000] {
            for lag_ms in [-200, 0, 100, 2000] {
                let (mut timeline, now) = (Timeline::default(), Instant::now());
                let to_timestamp = |time_ms: i64| {
                    (100_000 + time_ms + step_ms * i64::from(time_ms >= 20_000)) as u32
                };
                for time_ms in (0..60_000).step_by(20) {
                    timeline.map_timestamp(TrackKind::Audio, to_timestamp(time_ms), now);
                    let main_ms =
                        timeline.map_timestamp(TrackKind::Video, to_timestamp(time_ms), now);
                    let own_ms = (time_ms - lag_ms).max(0);
                    let actual_ms = timeline.follow_video(1, to_timestamp(own_ms));
                    // A track that leads cannot know the new offset yet.
                    if (own_ms < 20_000 || time_ms >= 20_000) && time_ms >= lag_ms {
                        let expected_ms = main_ms.checked_add_signed(-lag_ms);
                        assert_eq!(actual_ms, expected_ms, "step_ms {step_ms}, lag_ms {lag_ms}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_further_track_follows_the_audio_while_the_main_track_pauses() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        timeline.map_timestamp(TrackKind::Video, 0, now);
        for time_ms in (0..60_000).step_by(20) {
            timeline.map_timestamp(TrackKind::Audio, time_ms, now);
            assert_eq!(timeline.follow_video(1, time_ms), Some(time_ms.into()));
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_a_picture_that_is_held_through_a_still_shifts_the_video() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        timeline.map_timestamp(TrackKind::Video, 0, now);
        for time_ms in (0..=8000).step_by(20) {
            timeline.map_timestamp(TrackKind::Audio, time_ms, now);
        }
        assert_eq!(timeline.map_timestamp(TrackKind::Video, 40, now), 40);
        let time_ms = timeline.map_timestamp(TrackKind::Video, 8000, now);
        assert_eq!(time_ms, 8000, "known issue");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_a_track_that_returns_after_a_stream_without_it_is_out_of_sync() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        let (both, mut times) = ([TrackKind::Video, TrackKind::Audio], [0; 2]);
        for kinds in [&both[..], &both[1..], &both[..]] {
            for time_ms in (0..8000).step_by(20) {
                for &kind in kinds {
                    times[kind as usize] = timeline.map_timestamp(kind, time_ms, now);
                }
            }
        }
        assert!(times[0].abs_diff(times[1]) < 100, "known issue: {times:?}");
    }

    #[test]
    fn timeline_does_not_drift_in_sixty_days() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        for time_ms in (0..60 * 86_400_000_u64).step_by(2_000) {
            assert_eq!(
                timeline.map_timestamp(TrackKind::Video, time_ms as u32, now),
                time_ms
            );
        }
    }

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
