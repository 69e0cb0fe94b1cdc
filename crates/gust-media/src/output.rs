//! Writes a stream to a file or pipe. Video becomes one fragmented MP4 stream with a single `moov`,
//! because ffmpeg and most players ignore a second one. Any other payload passes through unchanged.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use gust_log::MAX_INIT_LENGTH;

use crate::mp4::boxes::{BOX_HEADER_SIZE, write_box};
use crate::mp4::{Codec, Run, Track};
use crate::{Fragment, FragmentAssembler, InitSegment, Mp4Error, PlayedPart};

/// A header with one track is followed by this much free space for the other.
const RESERVED_HEADER_SIZE: usize = MAX_INIT_LENGTH;

/// Why an output lacks some of the media that it was given.
#[derive(Debug, thiserror::Error)]
pub enum OutputError {
    /// No fragment could be written.
    #[error("the video has no keyframe, so none of it can be decoded")]
    NoKeyframe,
    /// Fragments were skipped up to the next keyframe.
    #[error("the streamer signed malformed video: {0}")]
    Malformed(#[from] Mp4Error),
    /// A track was omitted, because it appeared after the header had gone down a pipe.
    #[error(
        "the stream added a track ({0}), which a pipe cannot carry; restart the player, or write to a file"
    )]
    AddedTrack(String),
    /// Samples were omitted, because their track was declared with another codec.
    #[error(
        "the stream changed from {0} to {1}, which one MP4 track cannot hold; save the two ranges separately"
    )]
    ChangedCodec(String, String),
    /// One broadcast is video, and another is not.
    #[error(
        "the range holds both video and a byte stream, which one file cannot hold; save them separately"
    )]
    MixedPayloads,
}

/// Writes to a file, pipe or terminal. In a file, a track that starts late is added to the header.
#[derive(Debug)]
pub struct OutputWriter {
    file: File,
    /// The file position of the header, if it can be rewritten.
    header_position: Option<u64>,
    assembler: OutputAssembler,
}

impl OutputWriter {
    /// Creates a writer that starts at the current position of `file`.
    pub fn new(mut file: File) -> Self {
        let is_rewritable = file.metadata().is_ok_and(|metadata| metadata.is_file())
            && rustix::fs::fcntl_getfl(&file)
                .is_ok_and(|flags| !flags.contains(rustix::fs::OFlags::APPEND));
        let header_position = file.stream_position().ok().filter(|_| is_rewritable);
        let mut assembler = OutputAssembler::default();
        assembler.layout.is_extensible = header_position.is_some();
        Self {
            file,
            header_position,
            assembler,
        }
    }

    /// Writes what `part` completes. Video starts at its first keyframe.
    pub fn write_part(&mut self, part: PlayedPart) -> io::Result<()> {
        let buffers = self.assembler.push_part(part);
        if let Some((header, position)) = self
            .assembler
            .header_update
            .take()
            .zip(self.header_position)
        {
            self.file.write_all_at(&header, position)?;
        }
        buffers
            .iter()
            .try_for_each(|buffer| write_when_ready(&mut self.file, buffer))
    }

    /// Reports that parts are missing before the next one.
    pub fn handle_gap(&mut self) {
        self.assembler.handle_gap();
    }

    /// Fails if the output is not a readable file with all the decodable media that was written.
    pub fn finish_output(self) -> Result<(), OutputError> {
        let OutputAssembler {
            error,
            has_video_part,
            has_other_payload,
            header,
            ..
        } = self.assembler;
        match error {
            Some(error) => Err(error),
            None if has_other_payload && header.is_some() => Err(OutputError::MixedPayloads),
            None if has_video_part && header.is_none() => Err(OutputError::NoKeyframe),
            None => Ok(()),
        }
    }
}

/// Writes all of `buffer`, also to an inherited pipe in non-blocking mode.
fn write_when_ready(file: &mut File, mut buffer: &[u8]) -> io::Result<()> {
    while !buffer.is_empty() {
        match file.write(buffer) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(length) => buffer = &buffer[length..],
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted
                ) =>
            {
                std::thread::sleep(std::time::Duration::from_millis(2))
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Produces the bytes for a pipe, without I/O.
#[derive(Debug, Default)]
pub struct OutputAssembler {
    assembler: FragmentAssembler,
    /// The stream has a codec init that is not MP4.
    has_foreign_init: bool,
    has_video_part: bool,
    has_other_payload: bool,
    layout: TrackLayout,
    header: Option<Bytes>,
    /// Replaces the header that was returned, and has its size.
    header_update: Option<Bytes>,
    /// The first cause of omitted media. It is logged when it occurs.
    error: Option<OutputError>,
}

impl OutputAssembler {
    /// Adds a part and returns the buffers to write, in order. Video starts at its first keyframe.
    pub fn push_part(&mut self, part: PlayedPart) -> Vec<Bytes> {
        if let Some(init) = &part.init {
            self.has_foreign_init = init.get(4..8) != Some(b"ftyp");
        }
        if !part.needs_init || self.has_foreign_init {
            self.has_other_payload |= !part.payload.is_empty();
            return vec![part.payload];
        }
        self.has_video_part = true;
        let mut buffers = Vec::new();
        match self.assembler.push_part(part) {
            Ok(fragments) => fragments
                .into_iter()
                .for_each(|fragment| self.append_fragment(fragment, &mut buffers)),
            Err(error) => self.report_error(error.into()),
        }
        buffers
    }

    /// Reports that parts are missing before the next one.
    pub fn handle_gap(&mut self) {
        self.assembler.handle_gap();
    }

    fn append_fragment(&mut self, mut fragment: Fragment, buffers: &mut Vec<Bytes>) {
        let track_count = self.layout.count_tracks();
        if let Err(error) = self.layout.conform_fragment(&mut fragment) {
            self.report_error(error);
        }
        if self.layout.count_tracks() > track_count {
            let header = self
                .layout
                .encode_header(self.header.as_ref().map(Bytes::len));
            match self.header.replace(header.clone()) {
                None => buffers.push(header),
                Some(_) => self.header_update = Some(header),
            }
        }
        if fragment.video.is_some() || fragment.audio.is_some() {
            buffers.push(fragment.encode_boxes());
        }
    }

    fn report_error(&mut self, error: OutputError) {
        if self.error.is_none() {
            tracing::warn!("the output is incomplete: {error}");
            self.error = Some(error);
        }
    }
}

/// The tracks that an output declares: the first video and the first audio track of the stream.
#[derive(Debug, Default)]
struct TrackLayout {
    is_extensible: bool,
    video: Option<Track>,
    audio: Option<Track>,
    /// The AAC configuration has changed. From then on each frame carries its own in an ADTS
    /// header, as each video keyframe carries its parameter sets.
    is_adts: bool,
}

impl TrackLayout {
    fn count_tracks(&self) -> usize {
        self.video.iter().chain(&self.audio).count()
    }

    /// Declares the new tracks of `fragment`, and rewrites its runs for the declared tracks. An
    /// error names a run that was removed.
    fn conform_fragment(&mut self, fragment: &mut Fragment) -> Result<(), OutputError> {
        let source = fragment.init.clone();
        if self.count_tracks() < if self.is_extensible { 2 } else { 1 } {
            let used_ids =
                [&self.video, &self.audio].map(|track| track.as_ref().map(|track| track.id));
            // ffmpeg cannot read a video track without a picture, so a file waits for a sample.
            let clone_track = |track: &Option<Track>, run: &Option<Run>| {
                let is_needed = run.is_some() || !self.is_extensible;
                track
                    .clone()
                    .filter(|track| is_needed && !used_ids.contains(&Some(track.id)))
            };
            let video = clone_track(&source.video, &fragment.video);
            let audio = clone_track(&source.audio, &fragment.audio);
            (self.video, self.audio) = (self.video.take().or(video), self.audio.take().or(audio));
        }
        let video_result = convert_run(
            &mut fragment.video,
            source.video.as_ref(),
            self.video.as_ref(),
        );
        convert_run(
            &mut fragment.audio,
            source.audio.as_ref(),
            self.audio.as_ref(),
        )?;
        if let Some(((run, source), declared)) = fragment
            .audio
            .as_mut()
            .zip(source.audio.as_ref())
            .zip(self.audio.as_ref())
            && let (Codec::Aac(config, _), Codec::Aac(declared_config, _)) =
                (&source.codec, &declared.codec)
        {
            self.is_adts |= config != declared_config;
            let wrap_sample = |sample: &mut crate::mp4::Sample| {
                config
                    .wrap_in_adts(&sample.data)
                    .map(|data| sample.data = data.into())
            };
            if self.is_adts && run.samples.iter_mut().try_for_each(wrap_sample).is_none() {
                fragment.audio = None;
                return Err(describe_change(declared, source));
            }
        }
        video_result
    }

    /// Encodes the header, padded to `size` if an earlier one had that size.
    fn encode_header(&self, size: Option<usize>) -> Bytes {
        let init = InitSegment::from_tracks(self.video.clone(), self.audio.clone());
        let has_both_tracks = self.video.is_some() && self.audio.is_some();
        let mut header = init.data.to_vec();
        let reserved_size = if has_both_tracks {
            0
        } else {
            RESERVED_HEADER_SIZE
        };
        let size = size.unwrap_or(header.len() + reserved_size);
        if size >= header.len() + BOX_HEADER_SIZE {
            write_box(&mut header, b"free", |output| output.resize(size, 0));
        }
        header.into()
    }
}

/// Moves `run` from the track `source` to the track `declared`, or removes it.
fn convert_run(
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
