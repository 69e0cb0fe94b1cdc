//! Encodes the cuts of the main track as chunks. If there are further video tracks, each cut waits
//! for their pictures of the same time, and becomes one self-contained fragment for each rendition.
//!
//! After a timeout, a track's rendition has empty slices, since its audio alone would look like a still
//! picture. Its fragments follow if the track soon catches up. Otherwise it is marked as omitted.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_log::{MAX_RENDITION_COUNT, Manifest, Rendition, RenditionChunk};

use super::format::{TrackFormat, VIDEO_TRACK_ID, encode_formats};
use super::fragmenter::Cut;
use super::picture::{Picture, PictureKind, TimedPicture};
use super::report::{TransmuxWarning, Warnings};
use super::timing::{MAX_FRAME_DURATION_MS, VideoClock};
use crate::mp4::{Run, Sample, encode_fragment};

/// A cut is published without a track that is this late.
pub const DEFAULT_RENDITION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A transcoder may take this many timeouts to start, and to finish.
pub const PROCESS_TIMEOUT_FACTOR: u32 = 3;
/// It must then make up one second of that delay in this many.
const CATCH_UP_DIVISOR: u64 = 8;
/// Pictures that may wait for one transcoder: 17 s at 60 frames per second. Input pauses at half of them, so only
/// a transcoder that is late skips any.
pub const TRANSCODER_QUEUE_CAPACITY: usize = 1024;
/// A transcoder holds this many pictures of a source with B-frames, however fast it is.
const REORDERED_PICTURE_COUNT: u32 = 3;
/// Nothing waits for a track that stays late for this long, and a stream goes no longer without a keyframe
/// in all its renditions.
const RETRY_INTERVAL_MS: u64 = 10_000;
/// Cuts wait for a late track again once it is this close to the newest one.
const RECOVERED_LAG_MS: u64 = 1000;
/// Deferred fragments get the capture time of a later cut, so this must stay below the live bound.
const MAX_DEFERRAL: Duration = Duration::from_secs(3);
/// A transcoder holds the pictures of this last interval before a still until the still ends.
const STILL_MARGIN_MS: u64 = 200;
/// Pictures of two tracks are simultaneous within this margin.
const MARGIN_MS: u64 = 8;
/// While the main track pauses, the others are published this far behind their newest picture, so
/// that a keyframe still waits for that of the main track.
const PAUSE_DELAY_MS: u64 = 1000;
/// Bounds what waits, in either direction, when input is faster than real time or one track leads.
const MAX_WAITING_DURATION: Duration = Duration::from_millis(12_800);
/// Each cut counts toward that as at least the first and at most the second duration, which limits their
/// number and disregards pauses.
const CUT_DURATION_RANGE: (Duration, Duration) =
    (Duration::from_millis(10), Duration::from_millis(200));
const MAX_PENDING_SIZE: usize = 64 << 20;
/// The main track and the audio take two renditions.
pub(super) const MAX_SECONDARY_COUNT: usize = MAX_RENDITION_COUNT - 2;
/// The rate of 360p, and the exponent with which it grows with the height: 720p gets 2.4 Mbit/s.
const REFERENCE_RATE: (f64, f64) = (700_000.0, 1.8);
/// Below this rate the frequent keyframes leave so few bits that changed blocks keep their old content.
const MIN_RATE: u32 = 200_000;

/// Returns the bit rate of the transcode with `height`.
pub fn compute_target_rate(height: u16) -> u32 {
    let rate = REFERENCE_RATE.0 * (f64::from(height) / 360.0).powf(REFERENCE_RATE.1);
    (rate as u32).max(MIN_RATE)
}

/// One fragment of each rendition, ready to be signed.
#[derive(Debug, Clone)]
pub struct MediaChunk {
    /// One `moof` and its `mdat`, if the stream has one quality.
    pub data: Bytes,
    /// Otherwise the fragment of each rendition, which may be empty.
    pub renditions: Vec<RenditionChunk>,
    /// The initialization segment, or the manifest of the renditions. It changes only at a keyframe.
    pub init: Bytes,
    /// Playback can start at this chunk, if only with its audio.
    pub is_keyframe: bool,
    /// This is the first chunk of an encoder connection, so its timestamps restart.
    pub is_discontinuity: bool,
    /// When the oldest frame of the chunk arrived.
    pub captured_at: Instant,
    /// The decode time of the first frame.
    pub media_time: Duration,
}

/// Where a further video track comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TrackSource {
    /// The encoder's track ID.
    Encoder(u8),
    /// The height of the picture.
    Transcoder(u16),
}

#[derive(Debug, Default)]
pub(super) struct RenditionMuxer {
    tracks: BTreeMap<TrackSource, SecondaryTrack>,
    /// Each with the time at which it is due: its arrival, or later if the input is faster than real time.
    cuts: VecDeque<(Cut, Instant)>,
    /// That time and the media time of the newest cut.
    schedule: Option<(Instant, Duration)>,
    /// What the further tracks have yet to make up of the wait for the first cut.
    startup_delay: Duration,
    /// When the oldest cut began to wait.
    waiting_since: Option<Instant>,
    /// `None` is the default.
    timeout: Option<Duration>,
    main_delay: ReorderDelay,
    /// The renditions of the manifest in `init`, with their own inits.
    members: Vec<(Member, Bytes)>,
    init: Bytes,
    last_keyframe_ms: u64,
    /// The same for the main track alone.
    main_keyframe_ms: u64,
    /// That of the newest cut with pictures.
    last_span: Option<Span>,
    /// The newest encoded cut. At the end of the stream, the pictures that still wait follow it.
    last_cut: Option<Cut>,
    chunks: VecDeque<MediaChunk>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Member {
    Main,
    Secondary(TrackSource),
    Audio,
}

#[derive(Debug, Default)]
struct SecondaryTrack {
    clock: VideoClock,
    delay: ReorderDelay,
    pending: VecDeque<PendingPicture>,
    pending_size: usize,
    /// The order time of the newest picture.
    progress_ms: Option<u64>,
    format: Option<TrackFormat>,
    /// No cut before this time waits for the track.
    ignored_until_ms: u64,
    /// It has timed out, and has yet to reach the newest encoded cut.
    is_late: bool,
    /// The cuts that were published while it was late, and that its rendition can still get.
    deferred_cuts: Vec<DeferredCut>,
    /// Its rendition has lost a cut, and it has had no timely keyframe since.
    is_omitted: bool,
}

#[derive(Debug)]
struct DeferredCut {
    sequence_number: u32,
    media_time: Duration,
    span: Span,
    audio: Option<Run>,
}

#[derive(Debug)]
struct PendingPicture {
    sample: Sample,
    decode_time: u64,
    /// The decode time plus the track's reordering delay, which tracks with and without B-frames share.
    order_time_ms: u64,
    /// Of a sync picture.
    format: Option<TrackFormat>,
}

impl RenditionMuxer {
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = Some(timeout);
    }

    /// Makes cuts wait for the track `source`. Returns `false` if there are too many.
    pub fn declare_track(&mut self, source: TrackSource) -> bool {
        let has_space =
            self.tracks.len() < MAX_SECONDARY_COUNT || self.tracks.contains_key(&source);
        has_space
            .then(|| self.tracks.entry(source).or_default())
            .is_some()
    }

    pub fn has_tracks(&self) -> bool {
        !self.tracks.is_empty()
    }

    pub fn push_pictures(&mut self, source: TrackSource, pictures: Vec<TimedPicture>) {
        if let Some(track) = self.tracks.get_mut(&source) {
            for timed in pictures {
                track.push_picture(timed.picture, timed.time_ms, timed.offset_ms);
            }
        }
    }

    pub fn push_cut(&mut self, cut: Cut, now: Instant) {
        let due_at = self.schedule.map_or(now, |(previous_at, media_time)| {
            let paced_at = previous_at + cut.media_time.saturating_sub(media_time);
            // Input that is held back arrives only as fast as the slowest track.
            if self.is_backlogged() {
                paced_at
            } else {
                paced_at.max(now)
            }
        });
        let media_time = self
            .schedule
            .map_or(cut.media_time, |(_, time)| time.max(cut.media_time));
        // Fast input earns no credit beyond the cuts that still wait.
        let due_at = if self.cuts.is_empty() { now } else { due_at };
        self.schedule = Some((due_at, media_time));
        let time_ms = cut.media_time.as_millis() as u64;
        for track in self.tracks.values_mut() {
            if track.has_reached(time_ms, RECOVERED_LAG_MS) {
                track.ignored_until_ms = 0;
            }
        }
        self.cuts.push_back((cut, due_at));
    }

    /// Does not count `duration`, for which no track was read, against any of them.
    pub fn excuse_delay(&mut self, duration: Duration) {
        let due_times = self.cuts.iter_mut().map(|(_, due_at)| due_at);
        let others = self
            .schedule
            .iter_mut()
            .map(|(due_at, _)| due_at)
            .chain(&mut self.waiting_since);
        due_times
            .chain(others)
            .for_each(|instant| *instant += duration);
    }

    pub fn poll_chunk(&mut self) -> Option<MediaChunk> {
        self.chunks.pop_front()
    }

    /// Returns whether input should wait for the further tracks to catch up.
    pub fn is_backlogged(&self) -> bool {
        let runs = self.cuts.iter().filter_map(|(cut, _)| cut.video.as_ref());
        self.measure_waiting_duration() >= MAX_WAITING_DURATION / 2
            || runs.map(|run| run.samples.len()).sum::<usize>() >= TRANSCODER_QUEUE_CAPACITY / 2
    }

    fn measure_waiting_duration(&self) -> Duration {
        let times = self.cuts.front().zip(self.cuts.back());
        let duration = times.map_or(Duration::ZERO, |((first, _), (last, _))| {
            last.media_time.saturating_sub(first.media_time)
        });
        let cut_count = self.cuts.len() as u32;
        duration.clamp(
            CUT_DURATION_RANGE.0 * cut_count,
            CUT_DURATION_RANGE.1 * cut_count,
        )
    }

    /// Encodes the cuts that every track has covered, or that have waited too long. Without `now`
    /// the stream has ended.
    pub fn encode_cuts(&mut self, now: Option<Instant>, warnings: &mut Warnings) {
        while let Some((cut, due_at)) = self.cuts.front() {
            if let Some(run) = cut.video.as_ref().filter(|run| run.samples[0].is_sync) {
                self.main_delay
                    .record_keyframe(run.start, run.samples[0].composition_offset);
            }
            let span = cut
                .video
                .as_ref()
                .map(|run| Span::new(run, self.main_delay.duration_ms));
            if let Some((span, now)) = span.zip(now) {
                let waited = now.saturating_duration_since(*self.waiting_since.get_or_insert(now));
                // A track that is slower than real time keeps no single cut waiting for long.
                let lateness = now.saturating_duration_since(*due_at);
                let timeout = self.timeout.unwrap_or(DEFAULT_RENDITION_TIMEOUT);
                let reorder_delay =
                    Duration::from_millis(span.end_ms - span.last_ms) * REORDERED_PICTURE_COUNT;
                let allowance = self.startup_delay.max(reorder_delay.min(timeout));
                let waited = waited.max(lateness.saturating_sub(allowance));
                let is_full = self.measure_waiting_duration() >= MAX_WAITING_DURATION;
                let still_ms = self.find_still_ms();
                let is_awaited = |track: &SecondaryTrack| {
                    track.is_awaited(span)
                        && !still_ms.is_some_and(|still_ms| track.has_reached(still_ms, MARGIN_MS))
                };
                for (source, track) in self
                    .tracks
                    .iter_mut()
                    .filter(|(_, track)| is_awaited(track))
                {
                    let is_starting =
                        cut.sequence_number == 1 && matches!(source, TrackSource::Transcoder(_));
                    let factor = if is_starting {
                        PROCESS_TIMEOUT_FACTOR
                    } else {
                        1
                    };
                    if waited < timeout * factor && !is_full {
                        return;
                    }
                    track.ignored_until_ms = span.end_ms + RETRY_INTERVAL_MS;
                    warnings.add_warning(TransmuxWarning::LateRendition(source.describe_track()));
                }
                let recovered =
                    Duration::from_millis((span.end_ms - span.first_ms) / CATCH_UP_DIVISOR);
                self.startup_delay = match cut.sequence_number {
                    1 => lateness,
                    _ => self.startup_delay.saturating_sub(recovered).min(lateness),
                };
            }
            self.waiting_since = None;
            let Some((cut, _)) = self.cuts.pop_front() else {
                return;
            };
            self.last_span = span.or(self.last_span);
            self.update_late_tracks(&cut);
            if let Some(span) = span.filter(|_| cut.has_sync_picture()) {
                // These pictures precede a keyframe that their track shares with `cut`.
                let sequence_number = cut.sequence_number.wrapping_sub(1);
                self.encode_remainders(&cut, sequence_number, |track| track.take_remainder(span));
            }
            let chunk = self.encode_cut(&cut, span, warnings);
            self.chunks.push_back(chunk);
            self.last_cut = Some(cut);
        }
        if let Some(cut) = self.last_cut.take_if(|_| now.is_none()) {
            self.update_late_tracks(&cut);
            self.omit_deferred_cuts(&cut, Duration::ZERO);
            while self.tracks.values().any(|track| !track.pending.is_empty()) {
                self.encode_remainders(&cut, cut.sequence_number, SecondaryTrack::take_final_run);
            }
        }
    }

    /// Returns the decode time of the first waiting picture that is a still. A transcoder holds those that are
    /// presented later until the still ends.
    fn find_still_ms(&self) -> Option<u64> {
        let mut runs = self.cuts.iter().filter_map(|(cut, _)| cut.video.as_ref());
        runs.find_map(|run| Some(Span::new(run, 0)).filter(|span| span.is_still))
            .map(|span| span.last_ms)
    }

    /// Decides which tracks are late at `cut`, and emits the deferred fragments of the others.
    fn update_late_tracks(&mut self, cut: &Cut) {
        let Some(span) = self.last_span else {
            return;
        };
        let margin_ms = if span.is_still {
            STILL_MARGIN_MS.max(self.main_delay.duration_ms.max(0) as u64 + MARGIN_MS)
        } else {
            MARGIN_MS
        };
        let mut fragments = Vec::new();
        for (&source, track) in &mut self.tracks {
            track.is_late |= track.ignored_until_ms > span.first_ms;
            track.is_late &= !track.has_reached(span.last_ms, margin_ms);
            if track.is_late {
                let mut members = self.members.iter();
                track.is_omitted |= members.all(|(member, _)| *member != Member::Secondary(source));
                continue;
            }
            for deferred in std::mem::take(&mut track.deferred_cuts) {
                let runs = Vec::from_iter(
                    track
                        .take_run(deferred.span)
                        .into_iter()
                        .chain(deferred.audio),
                );
                if !runs.is_empty() {
                    fragments.push((source, encode_fragment(deferred.sequence_number, &runs)));
                }
            }
        }
        for fragment in fragments {
            self.push_secondary_chunk(cut, [fragment].into());
        }
        self.omit_deferred_cuts(cut, MAX_DEFERRAL);
    }

    /// Marks as omitted each track whose first deferred cut is at least `min_age` older than `cut`.
    fn omit_deferred_cuts(&mut self, cut: &Cut, min_age: Duration) {
        let mut markers = BTreeMap::new();
        for (&source, track) in &mut self.tracks {
            if (track.deferred_cuts.first())
                .is_some_and(|first| cut.media_time.saturating_sub(first.media_time) >= min_age)
            {
                track.deferred_cuts.clear();
                track.is_omitted = true;
                markers.insert(source, Bytes::new());
            }
        }
        self.push_secondary_chunk(cut, markers);
    }

    /// Emits what `take_run` removes from each further track, as a chunk of its own at the time of `cut`.
    fn encode_remainders(
        &mut self,
        cut: &Cut,
        sequence_number: u32,
        take_run: impl Fn(&mut SecondaryTrack) -> Option<Run>,
    ) {
        let encode_remainder = |(&source, track): (&TrackSource, &mut SecondaryTrack)| {
            let run = take_run(track).filter(|_| !track.is_omitted)?;
            Some((source, encode_fragment(sequence_number, &[run])))
        };
        let fragments = self
            .tracks
            .iter_mut()
            .filter_map(encode_remainder)
            .collect();
        self.push_secondary_chunk(cut, fragments);
    }

    /// Emits a chunk with only `fragments`, at the time of `cut`. An empty one marks an omission.
    fn push_secondary_chunk(&mut self, cut: &Cut, mut fragments: BTreeMap<TrackSource, Bytes>) {
        let fragment_count = fragments.len();
        let renditions = Vec::from_iter(self.members.iter().map(|(member, _)| {
            let data = match member {
                Member::Secondary(source) => fragments.remove(source),
                _ => None,
            };
            RenditionChunk {
                is_keyframe: data.as_ref().is_some_and(Bytes::is_empty),
                data: data.unwrap_or_default(),
            }
        }));
        if fragments.len() < fragment_count {
            self.chunks.push_back(MediaChunk {
                data: Bytes::new(),
                renditions,
                init: self.init.clone(),
                is_keyframe: false,
                is_discontinuity: false,
                captured_at: cut.captured_at,
                media_time: cut.media_time,
            });
        }
    }

    fn encode_cut(&mut self, cut: &Cut, span: Option<Span>, warnings: &mut Warnings) -> MediaChunk {
        let encode_runs = |video: Option<&Run>| {
            let runs: Vec<Run> = video.into_iter().chain(&cut.audio).cloned().collect();
            if runs.is_empty() {
                Bytes::new()
            } else {
                encode_fragment(cut.sequence_number, &runs)
            }
        };
        let mut chunk = MediaChunk {
            data: encode_runs(cut.video.as_ref().or(cut.still_marker.as_ref())),
            renditions: Vec::new(),
            init: encode_formats(cut.video_format.as_ref(), cut.audio_format.as_ref()),
            is_keyframe: cut.is_keyframe,
            is_discontinuity: cut.sequence_number == 1,
            captured_at: cut.captured_at,
            media_time: cut.media_time,
        };
        if self.tracks.is_empty() {
            return chunk;
        }
        // A new audio format makes a keyframe in the middle of every track's group of pictures.
        let is_video_sync = cut.has_sync_picture();
        let continued: Vec<Member> = (self.members.iter().map(|(member, _)| *member))
            .filter(|_| cut.is_keyframe && !is_video_sync)
            .collect();
        let was_omitted: Vec<_> = (self.tracks.iter())
            .filter_map(|(&source, track)| track.is_omitted.then_some(source))
            .collect();
        let late_sources: Vec<_> = (self.tracks.iter())
            .filter_map(|(&source, track)| track.is_late.then_some(source))
            .collect();
        let take_run = |(&source, track): (&TrackSource, &mut SecondaryTrack)| {
            let span = span.or_else(|| track.find_paused_span(cut.media_time))?;
            Some((source, track.take_run(span)?))
        };
        let runs: BTreeMap<TrackSource, Run> = (self.tracks.iter_mut())
            .filter(|(_, track)| !track.is_deferred())
            .filter_map(take_run)
            .collect();
        let is_sync = |member: &Member| match member {
            Member::Main => cut.is_keyframe,
            Member::Secondary(source) if late_sources.contains(source) => false,
            Member::Secondary(source) if continued.contains(member) => {
                !was_omitted.contains(source)
            }
            Member::Secondary(source) => runs.get(source).is_some_and(|run| {
                let lag = cut
                    .media_time
                    .saturating_sub(Duration::from_millis(run.start));
                run.samples[0].is_sync
                    && (lag <= DEFAULT_RENDITION_TIMEOUT || !was_omitted.contains(source))
            }),
            Member::Audio => true,
        };
        // The manifest changes at a keyframe of all its renditions, so it lists only those that have one.
        let time_ms = cut.media_time.as_millis() as u64;
        let is_overdue = time_ms >= self.last_keyframe_ms + RETRY_INTERVAL_MS;
        // A deferred track keeps its rendition only if the next keyframe will not be overdue.
        let next_keyframe_ms = time_ms + time_ms.saturating_sub(self.main_keyframe_ms);
        let allows_deferral = next_keyframe_ms <= self.last_keyframe_ms + RETRY_INTERVAL_MS;
        if cut.is_keyframe {
            self.main_keyframe_ms = time_ms;
        }
        let is_retained = |track: &SecondaryTrack| match track.is_deferred() {
            true => allows_deferral,
            false => !track.is_late,
        };
        let is_blocking = |member: &Member| {
            !is_sync(member)
                && matches!(member, Member::Secondary(source) if is_retained(&self.tracks[source]))
        };
        let blocking_member = self
            .members
            .iter()
            .map(|(member, _)| *member)
            .find(is_blocking);
        let has_same_format = self.members.contains(&(Member::Main, chunk.init.clone()));
        let is_keyframe =
            cut.is_keyframe && (blocking_member.is_none() || is_overdue || !has_same_format);
        if is_keyframe {
            let mut omitted = runs
                .keys()
                .filter(|&&source| !is_sync(&Member::Secondary(source)));
            if let Some(source) = omitted.next().filter(|_| is_overdue) {
                warnings.add_warning(TransmuxWarning::UnalignedKeyframes(source.describe_track()));
            }
            self.last_keyframe_ms = time_ms;
            self.omit_deferred_cuts(cut, Duration::ZERO);
            self.build_manifest(cut, is_sync);
        }
        if self.members.is_empty() {
            return chunk;
        }
        for (&source, track) in &mut self.tracks {
            track.is_omitted &= !is_sync(&Member::Secondary(source));
            if let Some(span) = self.last_span.filter(|_| track.is_deferred()) {
                track.deferred_cuts.push(DeferredCut {
                    sequence_number: cut.sequence_number,
                    media_time: cut.media_time,
                    span,
                    audio: cut.audio.clone(),
                });
            }
        }
        // See `Manifest::is_omitted`.
        let is_omitted = |member: &Member| matches!(member, Member::Secondary(source) if self.tracks[source].is_omitted);
        let main_data = std::mem::take(&mut chunk.data);
        chunk.renditions = (self.members.iter())
            .map(|(member, _)| RenditionChunk {
                data: match member {
                    _ if is_omitted(member) => Bytes::new(),
                    Member::Main => main_data.clone(),
                    Member::Secondary(source) if self.tracks[source].is_late => Bytes::new(),
                    Member::Secondary(source) => encode_runs(runs.get(source)),
                    Member::Audio => encode_runs(None),
                },
                is_keyframe: is_sync(member) || is_omitted(member),
            })
            .collect();
        MediaChunk {
            init: self.init.clone(),
            is_keyframe,
            ..chunk
        }
    }

    fn build_manifest(&mut self, cut: &Cut, is_included: impl Fn(&Member) -> bool) {
        let main_resolution = cut
            .video_format
            .as_ref()
            .and_then(TrackFormat::get_resolution);
        let is_upscaled = |source: &TrackSource| matches!((source, main_resolution), (TrackSource::Transcoder(height), Some((_, main_height))) if *height >= main_height);
        let secondaries = self
            .tracks
            .iter()
            .filter(|(source, _)| !is_upscaled(source))
            .map(|(&source, track)| (Member::Secondary(source), track.format.as_ref()));
        let has_both_kinds = cut.video_format.is_some() && cut.audio_format.is_some();
        let mut formats: Vec<_> = [(Member::Main, cut.video_format.as_ref())]
            .into_iter()
            .chain(secondaries)
            .chain(has_both_kinds.then_some((Member::Audio, None)))
            .filter(|(member, _)| is_included(member))
            .map(|(member, format)| {
                (
                    member,
                    format,
                    format
                        .and_then(TrackFormat::get_resolution)
                        .unwrap_or_default(),
                )
            })
            .collect();
        formats.sort_by_key(|&(_, _, (width, height))| {
            std::cmp::Reverse(u32::from(width) * u32::from(height))
        });
        let mut manifest = Manifest {
            renditions: Vec::new(),
        };
        self.members.clear();
        for (index, (member, format, (width, height))) in formats.into_iter().enumerate() {
            let mut name = if height == 0 {
                "audio".into()
            } else {
                format!("{height}p")
            };
            if manifest.find_index(&name).is_some() {
                name = format!("{name}-{}", index + 1);
            }
            let init = encode_formats(format, cut.audio_format.as_ref());
            self.members.push((member, init.clone()));
            manifest.renditions.push(Rendition {
                name,
                width,
                height,
                init,
            });
        }
        self.init = manifest.to_init();
    }
}

impl TrackSource {
    fn describe_track(self) -> String {
        match self {
            Self::Encoder(track_id) => format!("video track {track_id}"),
            Self::Transcoder(height) => format!("the {height}p rendition"),
        }
    }
}

/// Presentation minus decode time at a track's keyframes.
#[derive(Debug, Default)]
struct ReorderDelay {
    duration_ms: i32,
    /// The decode time and the offset of the last one.
    last_keyframe: Option<(u64, i32)>,
}

impl ReorderDelay {
    /// Ignores a single long offset: with B-frames, the keyframe that ends a still is decoded at its start.
    fn record_keyframe(&mut self, time_ms: u64, offset_ms: i32) {
        let is_usual = |(last_ms, last_offset_ms): (u64, i32)| {
            last_ms != time_ms && offset_ms.abs_diff(last_offset_ms) <= MAX_FRAME_DURATION_MS as u32
        };
        let last_keyframe = self.last_keyframe.replace((time_ms, offset_ms));
        if last_keyframe.is_none_or(is_usual) || offset_ms < self.duration_ms {
            self.duration_ms = offset_ms;
        }
    }
}

/// The order times of a cut's first and last picture, and of its end.
#[derive(Debug, Clone, Copy)]
struct Span {
    first_ms: u64,
    last_ms: u64,
    end_ms: u64,
    is_still: bool,
}

impl Span {
    fn new(run: &Run, delay_ms: i32) -> Self {
        let last = &run.samples[run.samples.len() - 1];
        let [first_ms, end_ms] =
            [run.start, run.get_end()].map(|time| time.saturating_add_signed(delay_ms.into()));
        Self {
            first_ms,
            last_ms: end_ms.saturating_sub(last.duration.into()),
            end_ms,
            is_still: last.is_still,
        }
    }
}

impl SecondaryTrack {
    fn push_picture(&mut self, picture: Picture, time_ms: u64, offset_ms: i32) {
        self.pending_size += size_of::<PendingPicture>() + picture.data.len();
        if self.pending_size > MAX_PENDING_SIZE {
            (self.pending, self.pending_size, self.format) = Default::default();
            return;
        }
        if let Some(newest) = self
            .pending
            .back_mut()
            .filter(|_| picture.kind == PictureKind::Continuation)
        {
            newest.sample.append_data(&picture.data);
            self.pending_size -= size_of::<PendingPicture>();
            return;
        }
        let is_bidirectional = picture.kind
            == PictureKind::Dependent {
                is_bidirectional: true,
            };
        let (decode_time, composition_offset) =
            self.clock.assign_time(time_ms, offset_ms, is_bidirectional);
        let format = match picture.kind {
            PictureKind::Sync(format) => Some(format),
            _ => None,
        };
        if format.is_some() {
            self.delay.record_keyframe(decode_time, composition_offset);
        }
        if let Some(previous) = self.pending.back_mut() {
            previous.sample.duration = (decode_time - previous.decode_time)
                .try_into()
                .unwrap_or(u32::MAX);
        }
        let sample = Sample {
            data: picture.data.into(),
            duration: self.clock.get_frame_duration() as u32,
            composition_offset,
            is_sync: format.is_some(),
            is_still: false,
        };
        let order_time_ms = *self
            .progress_ms
            .insert(decode_time.saturating_add_signed(self.delay.duration_ms.into()));
        self.pending.push_back(PendingPicture {
            sample,
            decode_time,
            order_time_ms,
            format,
        });
    }

    fn is_awaited(&self, span: Span) -> bool {
        self.ignored_until_ms <= span.first_ms && !self.has_reached(span.last_ms, MARGIN_MS)
    }

    fn has_reached(&self, time_ms: u64, margin_ms: u64) -> bool {
        (self.progress_ms).is_some_and(|progress_ms| progress_ms + margin_ms >= time_ms)
    }

    fn is_deferred(&self) -> bool {
        self.is_late && !self.is_omitted
    }

    /// Returns what is due in a cut at `media_time` that has no picture of the main track.
    fn find_paused_span(&self, media_time: Duration) -> Option<Span> {
        let end_ms = self
            .progress_ms?
            .checked_sub(PAUSE_DELAY_MS)?
            .min(media_time.as_millis() as u64);
        Some(Span {
            first_ms: self.pending.front()?.order_time_ms,
            last_ms: end_ms,
            end_ms,
            is_still: false,
        })
    }

    /// Removes the pictures before a keyframe at the start of `span`.
    fn take_remainder(&mut self, span: Span) -> Option<Run> {
        let count = self.pending.iter().position(|picture| {
            picture.sample.is_sync && picture.order_time_ms.abs_diff(span.first_ms) <= MARGIN_MS
        });
        self.take_pictures(count.filter(|_| !self.is_deferred())?, span)
    }

    /// Removes the pictures up to the end of `span`. If a keyframe lies inside it, the run stops there,
    /// so that viewers can switch to the track at the next cut.
    fn take_run(&mut self, span: Span) -> Option<Run> {
        let due_count = self
            .pending
            .partition_point(|picture| picture.order_time_ms + MARGIN_MS < span.end_ms);
        let is_switch_point = |&index: &usize| {
            self.pending[index].sample.is_sync
                && self.pending[index].order_time_ms > span.first_ms + MARGIN_MS
        };
        let count = (1..due_count).rfind(is_switch_point).unwrap_or(due_count);
        self.take_pictures(count, span)
    }

    /// Removes the oldest pictures after the end of the main track, up to the next keyframe.
    fn take_final_run(&mut self) -> Option<Run> {
        let first_ms = self.pending.front()?.order_time_ms;
        let is_in_run = |picture: &&PendingPicture| {
            !picture.sample.is_sync && picture.order_time_ms < first_ms + PAUSE_DELAY_MS
        };
        let count = 1 + self.pending.iter().skip(1).take_while(is_in_run).count();
        let span = Span {
            first_ms,
            last_ms: first_ms,
            end_ms: first_ms,
            is_still: false,
        };
        self.take_pictures(count, span)
    }

    fn take_pictures(&mut self, count: usize, span: Span) -> Option<Run> {
        let mut pictures: Vec<_> = self.pending.drain(..count).collect();
        self.pending_size -= pictures
            .iter()
            .map(|picture| size_of::<PendingPicture>() + picture.sample.data.len())
            .sum::<usize>();
        let first = pictures.first_mut()?;
        let start = first.decode_time;
        self.format = first.format.take().or(self.format.take());
        self.format.as_ref()?;
        let last = pictures.last_mut()?;
        if self.pending.is_empty() {
            let remainder_ms = span
                .end_ms
                .saturating_sub(last.order_time_ms)
                .min(u32::MAX.into()) as u32;
            (last.sample.duration, last.sample.is_still) =
                (last.sample.duration.max(remainder_ms), span.is_still);
        }
        let samples = pictures.into_iter().map(|picture| picture.sample).collect();
        Some(Run {
            track_id: VIDEO_TRACK_ID,
            start,
            samples,
        })
    }
}
