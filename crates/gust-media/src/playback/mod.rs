//! Turns the verified parts that a viewer plays into input for a video decoder.

mod adapter;
mod captions;
mod frames;
mod h264;
mod splice;
mod video;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use gust_log::{BroadcastId, Hash, Manifest, VerifiedPart};
use gust_viewer::Play;

use crate::mp4::boxes::BoxBody;
use crate::mp4::{InitSegment, Mp4Error, Run, Sample, Track, decode_fragment, encode_fragment};
pub use adapter::PlayerAdapter;
#[cfg(not(target_arch = "wasm32"))]
pub(crate) use adapter::{MAX_SILENT_FRAMES, create_silent_sample};
pub use captions::CaptionDecoder;
pub use frames::{EncodedFrame, FrameFormat, TrackFrames};
use splice::Splicer;
#[cfg(not(target_arch = "wasm32"))]
pub(crate) use splice::absorb_delay;

/// Above the largest fragment that the transmuxer emits: per track, 4 MiB and one 16 MiB frame.
const MAX_FRAGMENT_SIZE: usize = 48 << 20;

/// A verified part, in playback order.
#[derive(Debug, Clone, Default)]
pub struct PlayedPart {
    /// The part's payload.
    pub payload: Bytes,
    /// The payload starts with a keyframe.
    pub is_keyframe: bool,
    /// The source's timestamps restart at this part.
    pub is_discontinuity: bool,
    /// The payload needs a codec init, whether or not this part carries it.
    pub needs_init: bool,
    /// The codec init. `None` keeps the previous one.
    pub init: Option<Bytes>,
    /// The hash of the part's header.
    pub header_hash: Option<Hash>,
    /// The hash of the header that it links to.
    pub previous_hash: Option<Hash>,
    /// The broadcast that it belongs to.
    pub broadcast: Option<BroadcastId>,
}

impl PlayedPart {
    /// Returns rendition `index` of `part`, or all of a stream without renditions.
    pub fn from_rendition(part: &VerifiedPart, index: usize) -> Self {
        let init = part
            .init
            .as_ref()
            .map(|init| match Manifest::from_init(init.bytes()) {
                Ok(Some(mut manifest)) if index < manifest.renditions.len() => {
                    manifest.renditions.swap_remove(index).init
                }
                _ => init.bytes().clone(),
            });
        Self {
            payload: part.get_media(index).unwrap_or_default(),
            is_keyframe: part.header.is_rendition_keyframe(index),
            is_discontinuity: part.header.flags.is_discontinuity,
            needs_init: part.header.init_hash.is_some(),
            init,
            header_hash: Some(part.header.hash()),
            previous_hash: part.header.previous.map(|link| link.hash),
            broadcast: Some(part.header.broadcast),
        }
    }
}

impl From<&Play> for PlayedPart {
    /// Selects the played rendition. Each of its keyframes has its init, since a switch can be there.
    fn from(play: &Play) -> Self {
        let Some(rendition) = &play.rendition else {
            return Self::from(&play.part);
        };
        let part = Self::from_rendition(&play.part, rendition.index);
        let init = part
            .is_keyframe
            .then(|| rendition.get_description().init.clone());
        Self { init, ..part }
    }
}

impl From<&VerifiedPart> for PlayedPart {
    /// Selects the highest rendition.
    fn from(part: &VerifiedPart) -> Self {
        Self::from_rendition(part, 0)
    }
}

/// A complete fragment whose frames depend only on frames that have been emitted.
#[derive(Debug, Clone)]
pub struct Fragment {
    /// The initialization segment that decodes the fragment.
    pub init: Arc<InitSegment>,
    /// `init` differs from that of the previous fragment.
    pub has_new_init: bool,
    /// Playback can start at the fragment.
    pub is_keyframe: bool,
    /// The fragment is the first, or follows a gap or an encoder restart.
    pub is_discontinuity: bool,
    /// The newest picture, which may be in an earlier fragment, has had no successor for 400 ms. Only a
    /// fragment that reports this may have no sample.
    pub is_still: bool,
    /// The decode time that the fragment adds to the output timeline.
    pub time: Range<Duration>,
    sequence_number: u32,
    /// The signed bytes that the samples are slices of, and the payload bytes pushed before them.
    source: (Bytes, u64),
    /// Each run has a sample, and a track in `init`.
    pub(crate) video: Option<Run>,
    pub(crate) audio: Option<Run>,
}

impl Fragment {
    /// Returns one `moof` and its `mdat`.
    pub fn encode_boxes(&self) -> Bytes {
        let runs: Vec<Run> = self.video.iter().chain(&self.audio).cloned().collect();
        encode_fragment(self.sequence_number, &runs)
    }

    /// Returns the offset of `sample`, as assembled, in the concatenation of the pushed payloads.
    pub(crate) fn locate_sample(&self, sample: &Sample) -> u64 {
        let (source, offset) = &self.source;
        offset
            + sample
                .data
                .as_ptr()
                .addr()
                .saturating_sub(source.as_ptr().addr())
                .min(source.len()) as u64
    }

    /// Returns the earliest presentation time of the fragment's pictures. With B-frames it is later than
    /// the start of `time`, and the pictures of earlier fragments are presented until then.
    pub fn find_presentation_start(&self) -> Option<Duration> {
        let (run, track) = self.video.as_ref().zip(self.init.video.as_ref())?;
        let times = run.list_times().map(|(_, time)| time.max(0) as u64);
        Some(Duration::from_secs(times.min()?) / track.timescale)
    }

    /// Returns whether the fragment holds a picture.
    pub fn has_video(&self) -> bool {
        self.video.is_some()
    }
}

/// Joins parts into whole fragments on a continuous timeline that starts at zero. After a gap it
/// resumes at the next keyframe. The data of a sample is never changed.
#[derive(Debug, Default)]
pub struct FragmentAssembler {
    init: Option<Arc<InitSegment>>,
    has_new_init: bool,
    /// The latest init since the last keyframe. A keyframe that only some renditions have carries none.
    pending_init: Option<Bytes>,
    /// False until a keyframe part arrives, at the start and after a gap.
    is_synchronized: bool,
    /// The presentation time of the first sync picture since then.
    entry_time: Option<i128>,
    buffer: BytesMut,
    pushed_size: u64,
    is_keyframe_buffered: bool,
    /// A part since the last fragment had the discontinuity flag.
    is_discontinuity_pending: bool,
    last_sequence_number: u32,
    last_header_hash: Option<Hash>,
    last_broadcast: Option<BroadcastId>,
    /// Positions were skipped since the last part.
    is_gap_pending: bool,
    splicer: Splicer,
}

impl FragmentAssembler {
    /// Adds a part and returns the fragments that it completes. An error acts like a gap.
    pub fn push_part(&mut self, part: PlayedPart) -> Result<Vec<Fragment>, Mp4Error> {
        self.pushed_size += part.payload.len() as u64;
        // After a vouched rival, a broadcast resumes at the next sequence, possibly between its keyframes.
        let last_broadcast = std::mem::replace(&mut self.last_broadcast, part.broadcast);
        self.is_gap_pending |= last_broadcast.is_some() && last_broadcast != part.broadcast;
        if std::mem::take(&mut self.is_gap_pending) && !self.is_continued_by(&part) {
            self.restart_at_keyframe();
        }
        self.last_header_hash = part.header_hash;
        self.append_part(part)
            .inspect_err(|_| self.restart_at_keyframe())
    }

    /// Reports that positions are skipped before the next part. Media is missing only if that part does
    /// not link to the last one, since a pause or a revocation skips sequences but no media.
    pub fn handle_gap(&mut self) {
        self.is_gap_pending = true;
    }

    /// Returns whether `part` links to the last part that was pushed.
    pub(crate) fn is_continued_by(&self, part: &PlayedPart) -> bool {
        part.previous_hash.is_some() && part.previous_hash == self.last_header_hash
    }

    /// Returns whether parts are discarded until the next keyframe.
    pub fn needs_keyframe(&self) -> bool {
        !self.is_synchronized
    }

    /// Discards the incomplete fragment, and every part before the next keyframe.
    pub fn restart_at_keyframe(&mut self) {
        self.is_synchronized = false;
        self.entry_time = None;
        self.buffer.clear();
        self.splicer.request_splice();
    }

    fn append_part(&mut self, part: PlayedPart) -> Result<Vec<Fragment>, Mp4Error> {
        // An encoder has taken the channel back from another, possibly between keyframes.
        if part.is_discontinuity && part.payload.is_empty() {
            self.restart_at_keyframe();
        }
        self.is_discontinuity_pending |= part.is_discontinuity;
        if part.is_keyframe && (!part.payload.is_empty() || part.init.is_some()) {
            let init = part.init.or(self.pending_init.take());
            self.start_keyframe(init)?;
        } else if part.init.is_some() {
            self.pending_init = part.init;
        }
        let Some(init) = self.init.clone().filter(|_| self.is_synchronized) else {
            return Ok(Vec::new());
        };
        if self.buffer.len() + part.payload.len() > MAX_FRAGMENT_SIZE {
            return Err(Mp4Error::Unsupported("a fragment exceeds 48 MiB"));
        }
        self.buffer.extend_from_slice(&part.payload);
        let mut fragments = Vec::new();
        while let Some(length) = find_fragment_length(&self.buffer)? {
            fragments.extend(self.take_fragment(length, &init)?);
        }
        Ok(fragments)
    }

    fn start_keyframe(&mut self, init: Option<Bytes>) -> Result<(), Mp4Error> {
        if !self.buffer.is_empty() {
            // The publisher crashed between two parts of a fragment.
            self.restart_at_keyframe();
        }
        let current = self.init.as_ref().map(|init| &init.data);
        if let Some(data) = init.filter(|data| Some(data) != current) {
            let init = Arc::new(InitSegment::parse(data)?);
            // The part may be a keyframe only for a new audio format.
            if self
                .init
                .as_ref()
                .is_some_and(|previous| previous.video != init.video)
            {
                self.entry_time = None;
            }
            self.init = Some(init);
            self.has_new_init = true;
        }
        if self.init.is_none() {
            return Err(Mp4Error::Unsupported("the stream has no codec init"));
        }
        self.is_synchronized = true;
        self.is_keyframe_buffered = true;
        Ok(())
    }

    fn take_fragment(
        &mut self,
        length: usize,
        init: &Arc<InitSegment>,
    ) -> Result<Option<Fragment>, Mp4Error> {
        let offset = self.pushed_size - self.buffer.len() as u64;
        let source = self.buffer.split_to(length).freeze();
        let (sequence_number, mut runs) = decode_fragment(&source)?;
        // Consecutive fragments share a timeline, whatever the flag says.
        let previous = std::mem::replace(&mut self.last_sequence_number, sequence_number);
        if std::mem::take(&mut self.is_discontinuity_pending)
            && sequence_number != previous.wrapping_add(1)
        {
            self.entry_time = None;
            self.splicer.request_splice();
        }
        if runs
            .iter()
            .any(|run| init.find_track(run.track_id).is_none())
        {
            return Err(Mp4Error::Unsupported("a fragment has an undeclared track"));
        }
        let mut take_run = |track: &Option<Track>| {
            let id = track.as_ref()?.id;
            runs.extract_if(.., |run| run.track_id == id).next()
        };
        let video = take_run(&init.video);
        // A run without samples marks the picture of an earlier fragment.
        let is_still =
            (video.as_ref()).is_some_and(|run| run.samples.last().is_none_or(|last| last.is_still));
        let video = video.and_then(|run| self.remove_undecodable_pictures(run));
        let is_still = is_still && self.entry_time.is_some();
        let [mut video, mut audio] =
            [video, take_run(&init.audio)].map(|run| run.filter(|run| !run.samples.is_empty()));
        if video.is_none() && audio.is_none() && !is_still {
            return Ok(None);
        }
        let get_timescale = |track: &Option<Track>| track.as_ref().map(|track| track.timescale);
        let (time, is_discontinuity) = self.splicer.shift_runs([
            video.as_mut().zip(get_timescale(&init.video)),
            audio.as_mut().zip(get_timescale(&init.audio)),
        ]);
        Ok(Some(Fragment {
            init: init.clone(),
            has_new_init: std::mem::take(&mut self.has_new_init),
            is_keyframe: std::mem::take(&mut self.is_keyframe_buffered),
            is_discontinuity,
            is_still,
            time,
            sequence_number,
            source: (source, offset),
            video,
            audio,
        }))
    }

    /// Removes the pictures before the entry point, in decode order or, in an open group of
    /// pictures, in presentation order. Their reference pictures were not played.
    fn remove_undecodable_pictures(&mut self, mut run: Run) -> Option<Run> {
        let is_entry = self.entry_time.is_none();
        if is_entry {
            run.remove_prefix(run.samples.iter().position(|sample| sample.is_sync)?);
            self.entry_time =
                Some(i128::from(run.start) + i128::from(run.samples[0].composition_offset));
        } else if run.samples.first()?.is_sync {
            self.entry_time = Some(i128::MIN);
        }
        let (entry_time, mut time) = (self.entry_time?, i128::from(run.start));
        // The next picture takes over the decode time of those removed.
        let mut removed_duration = 0_u32;
        run.samples.retain_mut(|sample| {
            let is_decodable = time + i128::from(sample.composition_offset) >= entry_time;
            time += i128::from(sample.duration);
            sample.duration = sample.duration.saturating_add(removed_duration);
            sample.composition_offset = sample
                .composition_offset
                .saturating_add_unsigned(removed_duration);
            removed_duration = if is_decodable { 0 } else { sample.duration };
            is_decodable
        });
        if let Some(last) = run.samples.last_mut() {
            last.duration = last.duration.saturating_add(removed_duration);
        }
        Some(run)
    }
}

/// Returns the length of the first fragment in `buffer`, once its `mdat` is complete.
fn find_fragment_length(buffer: &[u8]) -> Result<Option<usize>, Mp4Error> {
    let (mut boxes, expected) = (BoxBody(buffer), b"mdat".into());
    match (boxes.next_child(), boxes.next_child()) {
        (_, None) => Ok(None),
        (_, Some((kind, _))) if kind == expected => Ok(Some(buffer.len() - boxes.0.len())),
        _ => Err(Mp4Error::MissingBox(expected)),
    }
}
