//! Writes a stream to a file or pipe. Video becomes one fragmented MP4 stream with a single `moov`,
//! because ffmpeg and most players ignore a second one. Any other payload passes through unchanged.

mod error;
mod layout;
mod placeholder;
mod unfragment;

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use crate::mp4::LastPicture;
use crate::{Fragment, FragmentAssembler, PlayedPart};
pub use error::OutputError;
pub(crate) use layout::convert_run;
use layout::{LateTrackPolicy, TrackLayout};
use unfragment::unfragment_file;

/// Writes to a file, pipe or terminal. A track that starts late is added to the header of a file, and takes
/// over from a placeholder in a pipe.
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
        let assembler = OutputAssembler::new(match header_position {
            Some(_) => LateTrackPolicy::RewriteHeader,
            None => LateTrackPolicy::DeclarePlaceholder,
        });
        Self {
            file,
            header_position,
            assembler,
        }
    }

    /// Declares no placeholder in a pipe, for a viewer that has chosen only the audio. Call it before the first part.
    pub fn omit_late_tracks(&mut self) {
        if self.header_position.is_none() {
            self.assembler = OutputAssembler::default();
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
        for buffer in &buffers {
            write_when_ready(&mut self.file, buffer)?;
        }
        if let Some(position) = self.header_position {
            for (offset, field) in &self.assembler.duration_patches {
                self.file.write_all_at(field, position + offset)?;
            }
        }
        Ok(())
    }

    /// Reports that parts are missing before the next one.
    pub fn handle_gap(&mut self) {
        self.assembler.handle_gap();
    }

    /// Completes a file whose AAC format has changed. Fails if the output is not a readable file with all the
    /// decodable media that was written.
    pub fn finish_output(self) -> Result<(), OutputError> {
        let OutputAssembler {
            error,
            has_video_part,
            has_other_payload,
            header,
            layout,
            ..
        } = self.assembler;
        if let Some((position, header)) = self.header_position.zip(header.as_ref())
            && let changes @ [_, ..] = layout.get_audio_changes()
            && !has_other_payload
        {
            unfragment_file(&self.file, position, header, changes)
                .map_err(OutputError::KeptAdts)?;
        }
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

/// Produces the bytes for a pipe, without I/O. The default has exactly the tracks with which the stream starts.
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
    /// The size of all buffers that were returned.
    output_size: u64,
    last_picture: Option<LastPicture>,
    /// Offsets and bytes with which the last part corrects earlier output.
    duration_patches: Vec<(u64, [u8; 4])>,
    /// The first cause of omitted media. It is logged when it occurs.
    error: Option<OutputError>,
}

impl OutputAssembler {
    /// Creates an assembler that also carries H.264 or AAC that starts late. Until then, that track has black
    /// pictures or silence.
    pub fn with_placeholder() -> Self {
        Self::new(LateTrackPolicy::DeclarePlaceholder)
    }

    fn new(policy: LateTrackPolicy) -> Self {
        Self {
            layout: TrackLayout::new(policy),
            ..Self::default()
        }
    }

    /// Adds a part and returns the buffers to write, in order. Video starts at its first keyframe.
    pub fn push_part(&mut self, part: PlayedPart) -> Vec<Bytes> {
        self.duration_patches.clear();
        if let Some(init) = &part.init {
            self.has_foreign_init = init.get(4..8) != Some(b"ftyp");
        }
        if !part.needs_init || self.has_foreign_init {
            self.has_other_payload |= !part.payload.is_empty();
            self.output_size += part.payload.len() as u64;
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
        if let Err(error) = self.layout.conform_fragment(&mut fragment) {
            self.report_error(error);
        }
        if let Some(header) = self.layout.take_header() {
            match self.header.replace(header.clone()) {
                None => self.append_buffer(header, buffers),
                Some(_) => self.header_update = Some(header),
            }
        }
        self.last_picture.take_if(|_| fragment.is_discontinuity);
        if let Some((run, track)) = fragment.video.as_ref().zip(self.layout.get_video()) {
            let patch = (self.last_picture).and_then(|last| last.compute_patch(run, track));
            self.duration_patches.extend(patch);
            self.last_picture = LastPicture::locate(run, self.output_size);
        }
        if fragment.video.is_some() || fragment.audio.is_some() {
            self.append_buffer(fragment.encode_boxes(), buffers);
        }
    }

    fn append_buffer(&mut self, buffer: Bytes, buffers: &mut Vec<Bytes>) {
        self.output_size += buffer.len() as u64;
        buffers.push(buffer);
    }

    fn report_error(&mut self, error: OutputError) {
        if self.error.is_none() {
            tracing::warn!("the output is incomplete: {error}");
            self.error = Some(error);
        }
    }
}
