//! Maps the 32-bit millisecond timestamps of a source's tracks to one 64-bit timeline.
//!
//! The tracks share one offset, which changes only at a reset of their clock. They reach a reset at different
//! moments, so one may still be on the previous offset. `journal/one-timeline.md` has the alternatives.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use super::frame::{Content, Frame, TrackKind};
use super::timing::{DEFAULT_FRAME_DURATION_MS, MAX_FRAME_DURATION_MS};

/// A step of all tracks that exceeds the time that has passed by more than this is a reset of the clock.
const MAX_FORWARD_STEP_MS: i64 = 3_000;
/// A step is a pause up to this length, however it arrives, unless the other track makes it alike or continues without it.
const MAX_PAUSE_MS: i64 = 60_000;
/// A track that is this far behind the other has stopped, and timestamps this far apart are from different clocks.
pub(super) const MAX_INTERLEAVING_MS: i64 = 10_000;
/// A larger backward step of one track is a reset. A track that starts this far outside the time that the other
/// has covered has a different base.
pub(super) const MAX_SKEW_MS: i64 = 1_000;
/// A larger backward step of all tracks is a reset.
pub(super) const MAX_JITTER_MS: i64 = 250;
/// A track may continue after a reset at a time that overlaps its last frames by this much.
const MAX_OVERLAP_MS: i64 = 40;
/// The audio of a file starts with frames that precede its nominal start, and so overlap the previous file.
const MAX_PRIMING_MS: i64 = 70;
/// The frames after a join that may be the first of the joined stream. A demultiplexer can hold one of the previous.
const JOIN_FRAME_COUNT: u8 = 2;
/// The resets by which one track can be behind the other.
const MAX_OFFSET_COUNT: usize = 8;

/// Removes wraparound, clock resets and a difference between the bases of the tracks.
#[derive(Debug, Default)]
pub(super) struct Timeline {
    tracks: [Option<TrackTime>; 2],
    further_tracks: BTreeMap<u8, FurtherTrack>,
    /// Values of time minus timestamp, modulo 2^32, newest first.
    offsets: VecDeque<u32>,
    /// By [`TrackKind`]: the timestamp of a coming frame, and the offset that it must get.
    planned_offsets: [Option<(u32, u32)>; 2],
    start_ms: i64,
    /// The highest time of any track.
    progress_ms: i64,
    /// The progress at which the last stream started that follows another.
    join_ms: Option<i64>,
    /// The mean of video time minus audio time, at moments when both arrive.
    video_lead_ms: i64,
    /// The track of the last frame, if that was contiguous.
    last_kind: Option<TrackKind>,
    has_different_bases: bool,
    /// One track has stepped while the other continued, so neither follows the other's offset without a step.
    has_separate_offsets: bool,
    /// The container states that the tracks have one base, so a later start is no sign of another.
    has_shared_clock: bool,
    /// When messages resumed after seconds without any.
    resumed_at: Option<Instant>,
    /// The end of the last silence of all tracks, and the time that it had then reached.
    silence_end: Option<(Instant, i64)>,
    /// The highest presentation time of a picture.
    presented_ms: i64,
}

/// The last frame of a track.
#[derive(Debug, Clone, Copy)]
struct TrackTime {
    offset: u32,
    /// The time of the first frame with that offset.
    offset_start_ms: i64,
    time_ms: i64,
    step_ms: i64,
    progress_ms: i64,
    /// How far the track has recently been behind the progress.
    max_lag_ms: i64,
    /// The next frames that may be its first of a joined stream.
    join_frame_count: u8,
    /// The time of its last frame that followed a step of over [`MAX_SKEW_MS`].
    resumed_ms: i64,
    /// The last backward step of over [`MAX_SKEW_MS`] in its timestamps, and the time after it.
    last_reset: Option<(i64, i64)>,
    /// The end of its last silence, and the time that this had then reached.
    silence_end: Option<(Instant, i64)>,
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

impl TrackTime {
    /// Returns the time that a silence of this track has reached, if it lasts until `now` or has just ended.
    fn find_silence_end(&self, now: Instant) -> Option<i64> {
        let silence_ms = Some(measure_ms(self.received_at, now));
        find_silence_end(self.time_ms, silence_ms, self.silence_end, now)
    }

    fn get_timestamp(&self) -> u32 {
        (self.time_ms as u32).wrapping_sub(self.offset)
    }

    fn apply_offset(&self, timestamp_ms: u32, offset: u32) -> i64 {
        self.time_ms + measure_step(self.time_ms as u32, timestamp_ms.wrapping_add(offset))
    }

    /// Returns whether `timestamp_ms` is that of the directly following frame.
    fn is_contiguous(&self, timestamp_ms: u32) -> bool {
        let step_ms = measure_step(self.get_timestamp(), timestamp_ms);
        let min_step_ms = match self.join_frame_count {
            0 => -MAX_OVERLAP_MS,
            _ => self.step_ms / 2 - MAX_PRIMING_MS,
        };
        (min_step_ms..=2 * self.step_ms + MAX_OVERLAP_MS).contains(&step_ms)
    }
}

impl Timeline {
    pub fn declare_shared_clock(&mut self) {
        self.has_shared_clock = true;
    }

    /// Records that another stream follows, whose frames come after all earlier ones.
    pub fn declare_join(&mut self) {
        for track in self.tracks.iter_mut().flatten() {
            (track.join_frame_count, self.join_ms) = (JOIN_FRAME_COUNT, Some(self.progress_ms));
        }
        self.has_separate_offsets = false;
    }

    /// Records when the picture in `frame` is presented. If that is after a step in the decode times, the step is a pause.
    pub fn record_presentation(&mut self, frame: &Frame) {
        if let (
            Content::Coded {
                composition_offset_ms,
                ..
            },
            [_, Some(video)],
        ) = (frame.content, self.tracks)
            && frame.kind == TrackKind::Video
            && i64::from(composition_offset_ms) > MAX_SKEW_MS
            && !is_jump(video.get_timestamp(), frame.timestamp_ms)
        {
            let time_ms = video.apply_offset(frame.timestamp_ms, video.offset);
            self.presented_ms = self
                .presented_ms
                .max(time_ms + i64::from(composition_offset_ms));
        }
    }

    pub fn has_track(&self, kind: TrackKind) -> bool {
        self.tracks[kind as usize].is_some()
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

    /// Returns whether a frame has a planned offset, or no other track to wait for.
    fn is_decided(&self, kind: TrackKind, timestamp_ms: u32) -> bool {
        self.is_only_track(kind) || self.get_planned_offset(kind, timestamp_ms).is_some()
    }

    /// Returns whether only the next frames can show if a frame resets the clock, and which offset then suits both
    /// tracks.
    pub fn is_ambiguous(&self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> bool {
        if self.is_decided(kind, timestamp_ms) {
            return false;
        }
        self.is_discontinuous(kind, timestamp_ms, now)
            // What suits a return to the other's offset may be a step of both tracks.
            || (self.has_separate_offsets && !self.is_contiguous(kind, None, timestamp_ms))
            // The first frame of a track cannot show whether a joined stream continues the clock.
            || (!self.has_track(kind) && self.tracks.iter().flatten().any(|other| other.join_frame_count == JOIN_FRAME_COUNT))
    }

    /// Returns whether a frame steps back by over [`MAX_SKEW_MS`], or forward by more than a pause explains, and no
    /// known offset removes that. A pause shows in the time of the other track or of the arrival.
    pub fn is_unexplained_step(&self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> bool {
        let (Some(own), Some(other)) = (self.tracks[kind as usize], self.tracks[1 - kind as usize])
        else {
            return false;
        };
        let step_ms = measure_step(own.get_timestamp(), timestamp_ms);
        let is_like_other = |step_ms: i64| {
            other.last_reset.is_some_and(|(other_step_ms, time_ms)| {
                (other_step_ms - step_ms).abs() <= MAX_SKEW_MS
                    && other.time_ms <= time_ms + MAX_INTERLEAVING_MS
            })
        };
        let is_shared = is_like_other(step_ms)
            && own
                .last_reset
                .is_none_or(|(step_ms, _)| !is_like_other(step_ms));
        if own.join_frame_count > 0
            || own.is_contiguous(timestamp_ms)
            || is_shared
            || self.is_decided(kind, timestamp_ms)
        {
            return false;
        }
        let pause_end_ms = (self.find_latest_time(&own, now))
            .max(other.time_ms - self.get_usual_lag_ms(kind))
            .max(own.find_silence_end(now).unwrap_or(0));
        // The lag of a track is unknown until both have run side by side, and may change while either pauses.
        let has_paused = pause_end_ms.max(other.resumed_ms) > own.time_ms + MAX_SKEW_MS;
        let latest_ms = match has_paused || other.time_ms < other.resumed_ms + MAX_FORWARD_STEP_MS {
            true => pause_end_ms.max(self.progress_ms) + MAX_INTERLEAVING_MS,
            false => pause_end_ms + own.step_ms + MAX_SKEW_MS,
        };
        let known = self.find_offset(kind, timestamp_ms, now, MAX_FORWARD_STEP_MS);
        !(own.time_ms - MAX_SKEW_MS..=latest_ms)
            .contains(&own.apply_offset(timestamp_ms, own.offset))
            && known.is_none_or(|(offset, _)| offset == own.offset)
    }

    /// Returns whether `timestamp_ms` of `kind` follows `last_ms`, or else the last mapped frame, without a pause.
    pub fn is_contiguous(&self, kind: TrackKind, last_ms: Option<u32>, timestamp_ms: u32) -> bool {
        self.tracks[kind as usize].is_some_and(|own| {
            let step_ms = measure_step(last_ms.unwrap_or(own.get_timestamp()), timestamp_ms);
            (-MAX_JITTER_MS..=MAX_SKEW_MS).contains(&step_ms)
        })
    }

    /// Returns how far `timestamp_ms` of `kind` is beyond the last frame of the other track.
    pub fn measure_lead_ms(&self, kind: TrackKind, timestamp_ms: u32) -> i64 {
        let tracks = self.tracks[kind as usize].zip(self.tracks[1 - kind as usize]);
        tracks.map_or(0, |(own, other)| {
            own.apply_offset(timestamp_ms, own.offset) - other.time_ms
        })
    }

    /// Returns whether a frame continues neither its own track nor the other.
    pub fn is_discontinuous(&self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> bool {
        let Some((offset, time_ms)) =
            self.find_offset(kind, timestamp_ms, now, MAX_FORWARD_STEP_MS)
        else {
            return true;
        };
        let earliest_ms = match self.tracks[kind as usize] {
            Some(own) if offset == own.offset && own.is_contiguous(timestamp_ms) => {
                // After a stream without this track, the next one may continue its timestamps by chance.
                let join_ms = self.join_ms.filter(|_| own.join_frame_count > 0);
                return join_ms.is_some_and(|join_ms| own.progress_ms + MAX_SKEW_MS < join_ms);
            }
            Some(own) if own.join_frame_count > 0 => {
                return time_ms < self.join_ms.unwrap_or(own.time_ms) - MAX_PRIMING_MS;
            }
            Some(own) if offset != own.offset => self.estimate_present_time(kind),
            Some(own) => (own.time_ms).max(self.estimate_present_time(kind) - MAX_SKEW_MS),
            None => (self.join_ms).unwrap_or(self.progress_ms - MAX_SKEW_MS),
        };
        time_ms < earliest_ms - MAX_JITTER_MS
    }

    /// Returns whether a frame is the first of its track in a joined stream.
    pub fn is_joining(&self, kind: TrackKind, timestamp_ms: u32) -> bool {
        (self.tracks[kind as usize])
            .is_some_and(|own| own.join_frame_count > 0 && !own.is_contiguous(timestamp_ms))
    }

    /// Gives the coming frames with `timestamps_ms`, by [`TrackKind`], one new offset with which neither track
    /// overlaps itself. Before them come frames up to `last_timestamps_ms`. Does nothing if they are from different
    /// clocks, or end different pauses.
    pub fn plan_reset(
        &mut self,
        timestamps_ms: [u32; 2],
        last_timestamps_ms: [Option<u32>; 2],
        now: Instant,
    ) {
        let [audio_ms, video_ms] = timestamps_ms;
        // Separate offsets keep their difference, unless the new timestamps lack it.
        let difference = match (self.has_separate_offsets, self.tracks) {
            (true, [Some(audio), Some(video)]) => video.offset.wrapping_sub(audio.offset),
            _ => 0,
        };
        let measure_skew =
            |difference| measure_step(audio_ms, video_ms.wrapping_add(difference)).abs();
        let difference = std::cmp::min_by_key(0, difference, |&it| measure_skew(it));
        let differences = [0, difference];
        let max_skew_ms = match self.has_different_bases {
            true => MAX_SKEW_MS,
            false => MAX_INTERLEAVING_MS,
        };
        if measure_skew(difference) > max_skew_ms {
            return;
        }
        self.has_different_bases = false;
        let silence_ms = self
            .find_silence_end(now)
            .map_or(0, |end_ms| end_ms - self.progress_ms);
        // For each track: its step, and the earliest time of the audio frame that it permits.
        let (steps_ms, earliest_times_ms): (Vec<_>, Vec<_>) = (0..2)
            .filter_map(|index| {
                let track = self.tracks[index]?;
                let last_ms = last_timestamps_ms[index].unwrap_or(track.get_timestamp());
                let start_ms =
                    track.apply_offset(last_ms, track.offset) + silence_ms.max(track.step_ms);
                let step_ms = measure_step(last_ms, timestamps_ms[index]);
                Some((
                    step_ms,
                    start_ms
                        + measure_step(
                            timestamps_ms[index].wrapping_add(differences[index]),
                            audio_ms,
                        ),
                ))
            })
            .unzip();
        if let [first_ms @ 0..=MAX_PAUSE_MS, second_ms @ 0..=MAX_PAUSE_MS] = steps_ms[..]
            && (first_ms - second_ms).abs() > MAX_SKEW_MS
            && self
                .tracks
                .iter()
                .flatten()
                .all(|track| track.join_frame_count == 0)
        {
            return;
        }
        let time_ms = earliest_times_ms.into_iter().max().unwrap_or(0);
        let offset = (time_ms as u32).wrapping_sub(audio_ms);
        self.planned_offsets = [0, 1].map(|index| {
            Some((
                timestamps_ms[index],
                offset.wrapping_add(differences[index]),
            ))
        });
    }

    /// Makes the coming frame with `timestamp_ms` continue its track, on an offset that the other does not share.
    pub fn plan_separate_offset(&mut self, kind: TrackKind, timestamp_ms: u32, now: Instant) {
        if let Some(own) = self.tracks[kind as usize] {
            let time_ms = match self.estimate_time(kind, now) {
                time_ms if time_ms > own.time_ms + MAX_SKEW_MS => time_ms,
                _ => own.time_ms + own.step_ms,
            };
            let offset = (time_ms as u32).wrapping_sub(timestamp_ms);
            self.planned_offsets[kind as usize] = Some((timestamp_ms, offset));
            self.has_separate_offsets = true;
        }
    }

    pub fn map_timestamp(&mut self, kind: TrackKind, timestamp_ms: u32, now: Instant) -> u64 {
        if (self.measure_silence(now)).is_some_and(|silence_ms| silence_ms > MAX_FORWARD_STEP_MS) {
            self.resumed_at = Some(now);
        }
        if let Some(silence_ms) = self.measure_silence(now).filter(|&ms| ms > MAX_SKEW_MS) {
            self.silence_end = Some((now, self.progress_ms + silence_ms));
        }
        let own = self.tracks[kind as usize];
        if self.offsets.is_empty() {
            // The other track may start earlier than the first frame.
            self.start_ms = i64::from(timestamp_ms).clamp(
                MAX_SKEW_MS * i64::from(self.has_shared_clock),
                self.get_max_start_skew_ms(),
            );
        }
        let expected_ms = self.estimate_time(kind, now);
        let planned_offset = self.get_planned_offset(kind, timestamp_ms);
        self.planned_offsets[kind as usize].take_if(|_| planned_offset.is_some());
        // A step that the other track has not made is a pause.
        let known_offset = planned_offset.or_else(|| {
            [MAX_FORWARD_STEP_MS, MAX_PAUSE_MS]
                .into_iter()
                .find_map(|max_step_ms| self.find_offset(kind, timestamp_ms, now, max_step_ms))
                .map(|(offset, _)| offset)
        });
        self.has_different_bases |= known_offset.is_none()
            && own.is_none()
            && !self.offsets.is_empty()
            && self.join_ms.is_none();
        let offset = known_offset.unwrap_or((expected_ms as u32).wrapping_sub(timestamp_ms));
        if known_offset.is_none() || !self.offsets.contains(&offset) {
            self.offsets.retain(|&it| it != offset);
            self.offsets.truncate(MAX_OFFSET_COUNT - 1);
            self.offsets.push_front(offset);
        }
        let time_ms =
            expected_ms + measure_step(expected_ms as u32, timestamp_ms.wrapping_add(offset));
        self.progress_ms = self.progress_ms.max(time_ms);
        let step_ms = own.map_or(DEFAULT_FRAME_DURATION_MS as i64, |last| {
            time_ms - last.time_ms
        });
        let continued = own.filter(|last| last.offset == offset);
        let is_contiguous = continued.is_some_and(|last| last.is_contiguous(timestamp_ms));
        let last_kind = std::mem::replace(&mut self.last_kind, is_contiguous.then_some(kind));
        // The tracks show no lag while only one has passed a pause.
        if let (Some(TrackKind::Audio), Some(TrackKind::Video), [Some(audio), Some(video)]) =
            (last_kind, self.last_kind, self.tracks)
            && time_ms.min(audio.time_ms) >= audio.resumed_ms.max(video.resumed_ms)
        {
            self.video_lead_ms += (time_ms - audio.time_ms - self.video_lead_ms) / 8;
        }
        if let (None, Some(other)) = (own, self.tracks[1 - kind as usize]) {
            self.video_lead_ms = match kind {
                TrackKind::Audio => other.time_ms - time_ms,
                TrackKind::Video => time_ms - other.time_ms,
            };
        }
        self.tracks[kind as usize] = Some(TrackTime {
            offset,
            offset_start_ms: continued.map_or(time_ms, |last| last.offset_start_ms),
            time_ms,
            step_ms: match (own, continued) {
                (Some(last), None) => last.step_ms,
                // One long interval is a pause, but several are the frame rate.
                _ => (step_ms.min(2 * own.map_or(0, |last| last.step_ms)))
                    .max(step_ms.min(MAX_FRAME_DURATION_MS as i64))
                    .clamp(1, MAX_SKEW_MS),
            },
            progress_ms: self.progress_ms,
            max_lag_ms: (self.progress_ms - time_ms)
                .max(own.map_or(0, |last| last.max_lag_ms - step_ms.max(0) / 8)),
            join_frame_count: continued.map_or(0, |last| last.join_frame_count.saturating_sub(1)),
            resumed_ms: own
                .filter(|_| step_ms <= MAX_SKEW_MS)
                .map_or(time_ms, |last| last.resumed_ms),
            last_reset: own.and_then(|last| {
                match measure_step(last.get_timestamp(), timestamp_ms) {
                    step_ms if step_ms < -MAX_SKEW_MS => Some((step_ms, time_ms)),
                    _ => last.last_reset,
                }
            }),
            silence_end: own.and_then(|last| match measure_ms(last.received_at, now) {
                silence_ms if silence_ms > MAX_SKEW_MS => Some((now, last.time_ms + silence_ms)),
                _ => last.silence_end,
            }),
            received_at: now,
        });
        if self.has_separate_offsets
            && self.tracks[1 - kind as usize].is_none_or(|other| other.offset == offset)
        {
            self.has_separate_offsets = false;
            // The offsets of an excursion belong to no clock.
            while self.offsets.pop_front_if(|it| *it != offset).is_some() {}
        }
        time_ms.max(0) as u64
    }

    fn get_planned_offset(&self, kind: TrackKind, timestamp_ms: u32) -> Option<u32> {
        let (planned_ms, offset) = self.planned_offsets[kind as usize]?;
        (planned_ms == timestamp_ms).then_some(offset)
    }

    fn is_newer(&self, offset: u32, other_offset: u32) -> bool {
        let mut offsets = self.offsets.iter();
        offsets.find(|&&it| it == offset || it == other_offset) == Some(&offset)
    }

    fn get_max_start_skew_ms(&self) -> i64 {
        match self.has_shared_clock {
            true => MAX_INTERLEAVING_MS,
            false => MAX_SKEW_MS,
        }
    }

    /// Returns the time since the last frame of any track.
    fn measure_silence(&self, now: Instant) -> Option<i64> {
        let tracks = self.tracks.iter().flatten();
        tracks.map(|last| measure_ms(last.received_at, now)).min()
    }

    /// Returns the time that a silence has reached, if it lasts until `now` or has just ended. The first frames after
    /// it may be ones that were held through it.
    fn find_silence_end(&self, now: Instant) -> Option<i64> {
        find_silence_end(
            self.progress_ms,
            self.measure_silence(now),
            self.silence_end,
            now,
        )
    }

    /// Returns the time that the track of `kind` has now, if it lags as usual.
    fn estimate_present_time(&self, kind: TrackKind) -> i64 {
        self.progress_ms - self.get_usual_lag_ms(kind).max(0)
    }

    /// Returns how far the track of `kind` is usually behind the other, which is negative if it leads.
    fn get_usual_lag_ms(&self, kind: TrackKind) -> i64 {
        match kind {
            TrackKind::Audio => self.video_lead_ms,
            TrackKind::Video => -self.video_lead_ms,
        }
    }

    /// Returns the latest time that a presentation, a silence or the wait for the successor of `own` has reached.
    fn find_latest_time(&self, own: &TrackTime, now: Instant) -> i64 {
        (self.presented_ms)
            .max(own.time_ms + measure_ms(own.received_at, now))
            .max(self.find_silence_end(now).unwrap_or(0))
    }

    /// Returns the time of the next frame of `kind`, if its timestamp says nothing.
    fn estimate_time(&self, kind: TrackKind, now: Instant) -> i64 {
        let own = self.tracks[kind as usize];
        let Some(last) = own.or(self.tracks[1 - kind as usize]) else {
            return self.start_ms;
        };
        let waited_ms = measure_ms(last.received_at, now);
        let earliest_ms = match own {
            None => self.progress_ms + i64::from(self.join_ms.is_some()) * last.step_ms,
            Some(own) if own.join_frame_count > 0 => {
                self.join_ms.unwrap_or(own.time_ms).max(own.time_ms) + own.step_ms
            }
            Some(own) => own.time_ms + own.step_ms.max(self.progress_ms - own.progress_ms),
        };
        let earliest_ms = earliest_ms.max(self.find_silence_end(now).unwrap_or(earliest_ms));
        match own.is_none() || waited_ms > MAX_SKEW_MS {
            true => earliest_ms.max(last.time_ms + waited_ms),
            false => earliest_ms,
        }
    }

    /// Returns a known offset that suits a frame, and the resulting time, which is at most `max_step_ms` ahead.
    fn find_offset(
        &self,
        kind: TrackKind,
        timestamp_ms: u32,
        now: Instant,
        max_step_ms: i64,
    ) -> Option<(u32, i64)> {
        let other = self.tracks[1 - kind as usize];
        let Some(own) = self.tracks[kind as usize] else {
            return self.find_first_offset(&other?, timestamp_ms, now);
        };
        let max_step_ms = match self.is_only_track(kind) {
            true => MAX_PAUSE_MS,
            false => max_step_ms,
        };
        let latest_ms = self.find_latest_time(&own, now).max(self.progress_ms) + max_step_ms;
        let join_ms = self.join_ms.filter(|_| own.join_frame_count > 0);
        let lag_ms = own.progress_ms - own.time_ms;
        let earliest_ms = (own.time_ms - MAX_OVERLAP_MS)
            .max(join_ms.map_or(i64::MIN, |join_ms| join_ms - lag_ms - MAX_SKEW_MS));
        let own_ms = own.apply_offset(timestamp_ms, own.offset);
        let other = other.filter(|other| other.offset != own.offset);
        let is_contiguous = own.is_contiguous(timestamp_ms);
        let is_own_valid = match join_ms {
            None => (own.time_ms - MAX_SKEW_MS..=latest_ms).contains(&own_ms),
            Some(_) if is_contiguous && other.is_none() => true,
            Some(_) if own_ms < own.time_ms => false,
            Some(_) => (earliest_ms..=latest_ms).contains(&own_ms),
        };
        let own_choice = is_own_valid.then_some((own.offset, own_ms));
        // This track has passed the time of the other's step without making it.
        let has_passed_step = self.has_separate_offsets
            && other.is_some_and(|other| {
                self.is_newer(other.offset, own.offset)
                    && own.time_ms > other.offset_start_ms + MAX_SKEW_MS
            });
        if has_passed_step || is_own_valid && (other.is_none() || self.has_different_bases) {
            return own_choice;
        }
        if let Some(other) = other
            && is_own_valid
        {
            // This track has had no reset where the other had one, so its timestamps were of the new clock already.
            let time_ms = own.apply_offset(timestamp_ms, other.offset);
            let is_overdue = own_ms > other.offset_start_ms + MAX_SKEW_MS;
            let is_following = match self.is_newer(other.offset, own.offset) {
                true => is_overdue || time_ms - own_ms <= MAX_JITTER_MS,
                // This track has removed a step that the other has kept.
                false => {
                    other.time_ms > own_ms + MAX_SKEW_MS && time_ms <= other.time_ms + MAX_SKEW_MS
                }
            };
            if time_ms > own_ms
                && is_following
                && !self.has_separate_offsets
                && (time_ms - self.progress_ms).abs() <= MAX_INTERLEAVING_MS
            {
                return Some((other.offset, time_ms));
            }
            if is_contiguous {
                return own_choice;
            }
        }
        // A track that was absent must not continue where it has stopped.
        let earliest_ms = earliest_ms.max(self.progress_ms - own.max_lag_ms - 2 * MAX_SKEW_MS);
        let silence_end_ms = own
            .find_silence_end(now)
            .filter(|_| self.has_separate_offsets);
        let present_ms = self
            .estimate_present_time(kind)
            .max(silence_end_ms.unwrap_or(0));
        // A pause of both tracks is no return to the other's offset.
        let has_stepped = other.is_some_and(|other| self.is_newer(own.offset, other.offset));
        let latest_return_ms = match !has_stepped || present_ms > own.time_ms + MAX_SKEW_MS {
            true => present_ms.max(own.time_ms) + MAX_SKEW_MS,
            false => own.time_ms + own.step_ms + MAX_JITTER_MS,
        };
        let newer_offsets = self.offsets.iter().copied();
        (newer_offsets.take_while(|&offset| offset != own.offset))
            .chain(other.map(|other| other.offset))
            .map(|offset| (offset, own.apply_offset(timestamp_ms, offset)))
            .filter(|(_, time_ms)| (earliest_ms..=latest_ms).contains(time_ms))
            .filter(|&(_, time_ms)| !self.has_separate_offsets || time_ms <= latest_return_ms)
            .chain(own_choice)
            .min_by_key(|&(_, time_ms)| time_ms.abs_diff(present_ms))
    }

    /// The same for the first frame of a track, which follows frames of the `other`.
    fn find_first_offset(
        &self,
        other: &TrackTime,
        timestamp_ms: u32,
        now: Instant,
    ) -> Option<(u32, i64)> {
        let earliest_ms = (self.join_ms)
            .map_or(self.start_ms - self.get_max_start_skew_ms(), |ms| {
                ms - MAX_SKEW_MS
            });
        let latest_ms = (other.time_ms + measure_ms(other.received_at, now)).max(self.presented_ms)
            + self.get_max_start_skew_ms();
        (self.offsets.iter())
            .map(|&offset| (offset, other.apply_offset(timestamp_ms, offset)))
            .find(|(_, time_ms)| (earliest_ms..=latest_ms).contains(time_ms))
    }
}

/// Returns the end of a silence that has lasted for `silence_ms` since `start_ms`, or else that of `last_silence` if
/// it is recent.
fn find_silence_end(
    start_ms: i64,
    silence_ms: Option<i64>,
    last_silence: Option<(Instant, i64)>,
    now: Instant,
) -> Option<i64> {
    let ended = last_silence.filter(|&(ended_at, _)| measure_ms(ended_at, now) <= MAX_SKEW_MS);
    (silence_ms.filter(|&ms| ms > MAX_SKEW_MS))
        .map(|silence_ms| start_ms + silence_ms)
        .or(ended.map(|(_, end_ms)| end_ms))
}

/// Returns `later_ms` minus `earlier_ms`, which may have wrapped.
pub(super) fn measure_step(earlier_ms: u32, later_ms: u32) -> i64 {
    i64::from(later_ms.wrapping_sub(earlier_ms) as i32)
}

/// Returns whether consecutive timestamps of a track are too far apart for one clock without a pause.
pub(super) fn is_jump(earlier_ms: u32, later_ms: u32) -> bool {
    !(-MAX_JITTER_MS..=MAX_FORWARD_STEP_MS).contains(&measure_step(earlier_ms, later_ms))
}

pub(super) fn measure_ms(start: Instant, end: Instant) -> i64 {
    end.saturating_duration_since(start).as_millis() as i64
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
                    if time_ms == 20_000 {
                        timeline.plan_reset([to_timestamp(time_ms); 2], [None; 2], now);
                    }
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
    fn a_picture_that_is_held_through_a_still_does_not_shift_the_video() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        timeline.map_timestamp(TrackKind::Video, 0, now);
        for time_ms in (0..=8000).step_by(20) {
            timeline.map_timestamp(TrackKind::Audio, time_ms, now);
        }
        assert_eq!(timeline.map_timestamp(TrackKind::Video, 40, now), 40);
        let time_ms = timeline.map_timestamp(TrackKind::Video, 8000, now);
        assert_eq!(time_ms, 8000);
    }

    #[test]
    fn a_track_that_returns_after_a_stream_without_it_is_in_sync() {
        let (mut timeline, now) = (Timeline::default(), Instant::now());
        let (both, mut times) = ([TrackKind::Video, TrackKind::Audio], [0; 2]);
        for kinds in [&both[..], &both[1..], &both[..]] {
            for time_ms in (0..8000).step_by(20) {
                for &kind in kinds {
                    times[kind as usize] = timeline.map_timestamp(kind, time_ms, now);
                }
            }
        }
        assert!(times[0].abs_diff(times[1]) < 100, "{times:?}");
    }

    #[test]
    fn a_picture_that_is_held_through_a_long_silence_does_not_hide_it() {
        let (mut timeline, start) = (Timeline::default(), Instant::now());
        timeline.map_timestamp(TrackKind::Video, 0, start);
        timeline.map_timestamp(TrackKind::Audio, 20, start);
        let frames = [
            (TrackKind::Video, 33),
            (TrackKind::Video, 65_066),
            (TrackKind::Audio, 65_040),
        ];
        for (kind, timestamp_ms) in frames {
            let now = start + std::time::Duration::from_secs(65);
            assert_eq!(
                timeline.map_timestamp(kind, timestamp_ms, now),
                u64::from(timestamp_ms)
            );
        }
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
}
