//! Clips: ordinary MP4 files that are also signed recordings. `docs/export.md` specifies the format.
//!
//! The `mdat` holds the signed media verbatim, and a `uuid` box holds the rest of the recording.
//! Every other byte is a function of that recording, so a verifier recomputes it.

mod layout;
mod movie;
mod sections;
mod segment_times;

use std::cell::RefCell;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use gust_log::ChannelId;
use gust_viewer::fetch::{RecordingContents, RecordingError, RecordingReader};

use crate::{Mp4Error, PlayedPart};
pub use layout::EmbeddedRecording;
pub(crate) use layout::encode_large_header;
use layout::{ClipVersion, FILE_TYPE, Layout, encode_chain_header};
pub(crate) use movie::Movie;
pub use sections::ClipSection;
pub use segment_times::SegmentTimes;

/// The file position of the C2PA box.
pub const MANIFEST_OFFSET: u64 = FILE_TYPE.len() as u64;

/// Why a clip cannot be written, or is not authentic.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ClipError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Recording(#[from] RecordingError),
    #[error("the recording is not playable video: {0}")]
    Media(#[from] Mp4Error),
    #[error(
        "the MP4 file carries no Gust signatures; only the unedited output of `gust export` does"
    )]
    Unsigned,
    #[error("clip format version {0} is unsupported")]
    UnsupportedVersion(u8),
    #[error("the MP4 file was altered: {0}")]
    Altered(&'static str),
}

/// A clip whose signatures are valid.
pub struct Clip {
    /// What its recording holds.
    pub contents: RecordingContents,
    /// The file positions of the body of its `mdat`.
    pub media: Range<u64>,
    movie: Movie,
}

impl Clip {
    /// Fails if an ordinary player would turn a part of the clip into noise, or show it sideways or out of sync.
    pub fn check_decodable(&self) -> Result<(), Mp4Error> {
        self.movie.check_formats()?;
        self.movie.check_durations()
    }

    /// Returns whether the aspect ratio of the pictures, or of their pixels, changes.
    pub fn has_variable_shape(&self) -> bool {
        self.movie.has_variable_shape()
    }

    /// Returns one section for each consecutive audio format and picture shape, and at least one.
    pub fn list_sections(&self) -> Result<Vec<ClipSection>, Mp4Error> {
        self.movie.list_sections(self.media.start)
    }
}

/// Returns whether a file that starts with `prefix`, of at least 8 bytes, is an MP4 file.
pub fn is_mp4(prefix: &[u8]) -> bool {
    prefix.get(4..8) == Some(b"ftyp")
}

/// Verifies the signatures of `recording` and writes its highest rendition to the empty `output`.
/// `manifest_box` is empty, or reserves the space of the C2PA box at [`MANIFEST_OFFSET`]. `scratch` is empty
/// temporary storage. The caller must check the trust of the returned contents.
pub fn write_clip(
    recording: impl Read,
    channel: ChannelId,
    manifest_box: &[u8],
    output: &mut (impl Write + Seek),
    scratch: &mut (impl Read + Write + Seek),
) -> Result<Clip, ClipError> {
    output.write_all(FILE_TYPE)?;
    output.write_all(manifest_box)?;
    output.write_all(&encode_large_header(b"mdat", 0))?;
    let media_offset = output.stream_position()?;
    let (movie, contents, version) = split_recording(
        recording,
        channel,
        ClipVersion::DelayedEdit,
        |remainder, media| {
            layout::write_piece(scratch, remainder, media.len())?;
            output.write_all(media)
        },
    )?;
    let media_size = output.stream_position()? - media_offset;
    output.write_all(&movie.encode_moov(media_offset)?)?;
    let chain_header = encode_chain_header(version);
    let chain_size = chain_header.len() as u64 + scratch.stream_position()?;
    output.write_all(&encode_large_header(b"uuid", chain_size))?;
    output.write_all(&chain_header)?;
    scratch.rewind()?;
    io::copy(scratch, output)?;
    output.seek(SeekFrom::Start(MANIFEST_OFFSET + manifest_box.len() as u64))?;
    output.write_all(&encode_large_header(b"mdat", media_size))?;
    output.flush()?;
    let media = media_offset..media_offset + media_size;
    Ok(Clip {
        contents,
        media,
        movie,
    })
}

/// Returns the recording inside `clip`, unverified.
pub fn open_recording<R: Read + Seek>(mut clip: R) -> Result<EmbeddedRecording<R>, ClipError> {
    Ok(Layout::read(&mut clip)?.open_recording(clip))
}

/// Verifies that `clip`, apart from its C2PA box, is what [`write_clip`] makes of a recording
/// of `channel`. The caller must check the trust of the returned contents.
pub fn verify_clip(clip: &mut (impl Read + Seek), channel: ChannelId) -> Result<Clip, ClipError> {
    let layout = Layout::read(clip)?;
    // Equal hashes show that the `mdat` holds the media and nothing else, in the same positions.
    let mut expected_media = blake3::Hasher::new();
    let recording = BufReader::new(layout.open_recording(&mut *clip));
    let (movie, contents, version) =
        split_recording(recording, channel, layout.version, |_, media| {
            expected_media.write_all(media)
        })?;
    let mut hash_range = |range: &Range<u64>| {
        clip.seek(SeekFrom::Start(range.start))?;
        let mut hasher = blake3::Hasher::new();
        (hasher.update_reader(clip.take(range.end - range.start))).map(|hasher| hasher.finalize())
    };
    if hash_range(&layout.media)? != expected_media.finalize() {
        return Err(ClipError::Altered("its media data is not the signed media"));
    }
    if version != layout.version
        || hash_range(&layout.movie)? != blake3::hash(&movie.encode_moov(layout.media.start)?)
    {
        return Err(ClipError::Altered(
            "its tracks do not describe the signed media",
        ));
    }
    Ok(Clip {
        contents,
        media: layout.media,
        movie,
    })
}

/// Calls `handle_piece` with consecutive pieces of `recording`: other bytes, then media. Also returns the
/// lowest version that gives the same tracks as `max_version`.
fn split_recording(
    recording: impl Read,
    channel: ChannelId,
    max_version: ClipVersion,
    mut handle_piece: impl FnMut(&[u8], &[u8]) -> io::Result<()>,
) -> Result<(Movie, RecordingContents, ClipVersion), ClipError> {
    let consumed = RefCell::new(Vec::new());
    let mut reader = RecordingReader::new(CopyingReader(recording, &consumed), channel)?;
    let (mut movie, mut next_position) = (Movie::default(), None);
    let mut version = ClipVersion::PositionGaps;
    while let Some(part) = reader.read_part()? {
        let skips_positions = next_position
            .replace(part.header.next_position())
            .is_some_and(|next| next != part.header.position);
        // The whole payload ends the entry that was read last, and the played one is a slice of it.
        let payload_end = part.payload.as_ptr_range().end.addr();
        let (part, mut bytes) = (PlayedPart::from(&part), consumed.borrow_mut());
        if skips_positions {
            match max_version >= ClipVersion::LinkGaps && movie.is_continued_by(&part) {
                true => version = ClipVersion::LinkGaps,
                false => movie.restart_at_keyframe(),
            }
        }
        if !part.payload.is_empty() {
            let offset = (payload_end.checked_sub(part.payload.as_ptr().addr()))
                .and_then(|distance| bytes.len().checked_sub(distance))
                .filter(|&offset| bytes[offset..].starts_with(&part.payload))
                .ok_or(Mp4Error::Unsupported("a payload is not stored verbatim"))?;
            handle_piece(&bytes[..offset], &part.payload)?;
            bytes.drain(..offset + part.payload.len());
        }
        movie.push_part(part)?;
    }
    handle_piece(&consumed.borrow(), &[])?;
    if max_version >= ClipVersion::VariableShape && movie.has_variable_shape() {
        movie.remove_pixel_aspects();
        version = ClipVersion::VariableShape;
    }
    movie.has_decode_time_edit = max_version < ClipVersion::DelayedEdit;
    if !movie.has_decode_time_edit && movie.has_delayed_edit() {
        version = ClipVersion::DelayedEdit;
    }
    Ok((movie, reader.into_contents(), version))
}

/// Appends what it reads to a buffer.
struct CopyingReader<'a, R>(R, &'a RefCell<Vec<u8>>);

impl<R: Read> Read for CopyingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.borrow_mut().extend_from_slice(&buffer[..length]);
        Ok(length)
    }
}
