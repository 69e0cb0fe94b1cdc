//! Fits every fragment to the tracks that the header of an output declares.

use bytes::Bytes;
use gust_log::MAX_INIT_LENGTH;

use super::error::OutputError;
use super::placeholder::Placeholder;
use super::unfragment::AudioChange;
use crate::mp4::boxes::{BOX_HEADER_SIZE, write_box};
use crate::mp4::{Codec, Run, Sample, Track};
use crate::{Fragment, InitSegment};

/// A header with one track is followed by this much free space for the other.
const RESERVED_HEADER_SIZE: usize = MAX_INIT_LENGTH;

/// How an output provides for a track that starts after its header was written.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum LateTrackPolicy {
    #[default]
    Omit,
    RewriteHeader,
    DeclarePlaceholder,
}

/// The tracks that an output declares: the first video and the first audio track of the stream.
#[derive(Debug, Default)]
pub(super) struct TrackLayout {
    policy: LateTrackPolicy,
    video: Option<Track>,
    audio: Option<Track>,
    placeholder: Option<Placeholder>,
    /// The header is not the one that [`Self::take_header`] last returned.
    is_header_outdated: bool,
    header_size: Option<usize>,
    fragment_count: u64,
    /// From the first change of the AAC configuration on, each frame carries its own in an ADTS header, as each
    /// video keyframe carries its parameter sets. Without a rewritable header only the last change is kept.
    audio_changes: Vec<AudioChange>,
}

impl TrackLayout {
    pub fn new(policy: LateTrackPolicy) -> Self {
        Self {
            policy,
            ..Self::default()
        }
    }

    pub fn get_video(&self) -> Option<&Track> {
        self.video.as_ref()
    }

    pub fn get_audio_changes(&self) -> &[AudioChange] {
        &self.audio_changes
    }

    /// Declares the new tracks of `fragment`, and rewrites its runs for the declared tracks. The fragment must
    /// be written if it keeps a run. An error names a run that was removed, or that is displayed wrongly.
    pub fn conform_fragment(&mut self, fragment: &mut Fragment) -> Result<(), OutputError> {
        let source = fragment.init.clone();
        self.declare_tracks(fragment);
        let results = [
            convert_run(
                &mut fragment.video,
                source.video.as_ref(),
                self.video.as_ref(),
            ),
            convert_run(
                &mut fragment.audio,
                source.audio.as_ref(),
                self.audio.as_ref(),
            ),
            self.conform_geometry(fragment),
            self.conform_aac(fragment),
        ];
        self.fill_placeholder(fragment);
        self.fragment_count += u64::from(fragment.video.is_some() || fragment.audio.is_some());
        results.into_iter().collect()
    }

    /// Returns the header if it has changed. Every header has the size of the first.
    pub fn take_header(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.is_header_outdated).then_some(())?;
        let init = InitSegment::from_tracks(self.video.clone(), self.audio.clone());
        let has_both_tracks = self.video.is_some() && self.audio.is_some();
        let mut header = init.data.to_vec();
        let reserved_size = RESERVED_HEADER_SIZE * usize::from(!has_both_tracks);
        let size = *self.header_size.get_or_insert(header.len() + reserved_size);
        if size >= header.len() + BOX_HEADER_SIZE {
            write_box(&mut header, b"free", |output| output.resize(size, 0));
        }
        Some(header.into())
    }

    fn declare_tracks(&mut self, fragment: &Fragment) {
        let is_rewritable = self.policy == LateTrackPolicy::RewriteHeader;
        if self.header_size.is_some() && !is_rewritable {
            return;
        }
        let used_ids = [&self.video, &self.audio].map(|track| track.as_ref().map(|track| track.id));
        for (slot, track, run) in [
            (&mut self.video, &fragment.init.video, &fragment.video),
            (&mut self.audio, &fragment.init.audio, &fragment.audio),
        ] {
            // ffmpeg cannot read a video track without a picture, so a file waits for a sample.
            if slot.is_none()
                && (run.is_some() || !is_rewritable)
                && let Some(track) = track
                    .as_ref()
                    .filter(|track| !used_ids.contains(&Some(track.id)))
            {
                (*slot, self.is_header_outdated) = (Some(track.clone()), true);
            }
        }
        if !is_rewritable {
            self.remove_pixel_aspect();
        }
        if self.policy == LateTrackPolicy::DeclarePlaceholder
            && let (Some(present), slot @ None) | (slot @ None, Some(present)) =
                (&mut self.video, &mut self.audio)
        {
            (self.placeholder, *slot) = Some(Placeholder::create_beside(present)).unzip();
        }
    }

    /// Leaves the pixel aspect ratio to the bitstream, which can change it.
    fn remove_pixel_aspect(&mut self) {
        if let Some(track) = &mut self.video
            && let Some(geometry) = track
                .geometry
                .filter(|geometry| geometry.pixel_aspect.is_some())
            && let Ok(changed) = track.remove_pixel_aspect(geometry.coded_size)
        {
            (*track, self.is_header_outdated) = (changed, true);
        }
    }

    fn conform_geometry(&mut self, fragment: &Fragment) -> Result<(), OutputError> {
        let get_geometry = |track: &Option<Track>| track.as_ref()?.geometry;
        let geometries = get_geometry(&fragment.init.video).zip(get_geometry(&self.video));
        let Some((source, declared)) = geometries.filter(|_| fragment.video.is_some()) else {
            return Ok(());
        };
        if source.pixel_aspect != declared.pixel_aspect {
            self.remove_pixel_aspect();
        }
        match source.orientation == declared.orientation {
            true => Ok(()),
            false => Err(OutputError::ChangedRotation(fragment.time.start.as_secs())),
        }
    }

    fn conform_aac(&mut self, fragment: &mut Fragment) -> Result<(), OutputError> {
        let (Some(run), Some(source), Some(declared)) =
            (&mut fragment.audio, &fragment.init.audio, &self.audio)
        else {
            return Ok(());
        };
        let (Codec::Aac(config, _), Codec::Aac(declared_config, _)) =
            (&source.codec, &declared.codec)
        else {
            return Ok(());
        };
        let current = self.audio_changes.last().map(|(_, track)| track);
        if current.is_none() && config == declared_config {
            return Ok(());
        }
        let wrap_sample = |sample: &mut Sample| {
            config
                .wrap_in_adts(&sample.data)
                .map(|data| sample.data = data.into())
        };
        if run.samples.iter_mut().try_for_each(wrap_sample).is_none() {
            fragment.audio = None;
            return Err(describe_change(declared, source));
        }
        if current == Some(source) {
            return Ok(());
        }
        if self.policy != LateTrackPolicy::RewriteHeader && self.audio_changes.pop().is_none() {
            tracing::warn!(
                "the AAC format differs from that in the pipe's MP4 header, so its frames now have ADTS headers, \
                 which ffmpeg and mpv accept; for other players, write to a file or pass --hls"
            );
        }
        self.audio_changes
            .push((self.fragment_count, source.clone()));
        Ok(())
    }

    fn fill_placeholder(&mut self, fragment: &mut Fragment) {
        let (Some(placeholder), Some(video), Some(audio)) =
            (&mut self.placeholder, &self.video, &self.audio)
        else {
            return;
        };
        let (run, track) = match placeholder.is_video() {
            true => (&mut fragment.video, video),
            false => (&mut fragment.audio, audio),
        };
        placeholder.fill_run(
            run,
            track.id,
            (fragment.time.end * track.timescale).as_secs(),
        );
    }
}

/// Moves `run` from the track `source` to the track `declared`, or removes it.
pub(crate) fn convert_run(
    slot: &mut Option<Run>,
    source: Option<&Track>,
    declared: Option<&Track>,
) -> Result<(), OutputError> {
    let Some((mut run, source)) = slot.take().zip(source) else {
        return Ok(());
    };
    let declared = declared.ok_or_else(|| OutputError::AddedTrack(source.codec_name.clone()))?;
    if !declared.codec.can_decode(&source.codec) {
        return Err(describe_change(declared, source));
    }
    let convert_time = |time: u64| declared.convert_time(time, source);
    let mut time = run.start;
    for sample in &mut run.samples {
        let start = convert_time(time);
        time = time.saturating_add(sample.duration.into());
        sample.duration = (convert_time(time) - start) as u32;
        let offset = i64::from(sample.composition_offset) * i64::from(declared.timescale);
        sample.composition_offset = (offset / i64::from(source.timescale)) as i32;
    }
    (run.track_id, run.start) = (declared.id, convert_time(run.start));
    *slot = Some(run);
    Ok(())
}

fn describe_change(declared: &Track, source: &Track) -> OutputError {
    let describe_codec = |track: &Track| match &track.codec {
        Codec::Opus(Some(mapping)) => {
            format!("opus with {} channels", mapping.channel_mapping.len())
        }
        _ => track.codec_name.clone(),
    };
    OutputError::ChangedCodec(describe_codec(declared), describe_codec(source))
}
