//! The top-level boxes of a clip, and the recording that they hold.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use bytes::Buf;

use super::ClipError;

pub(super) const FILE_TYPE: &[u8] = b"\0\0\0\x18ftypisom\0\0\0\0isommp41";
/// The extended type of the `uuid` box with the rest of the recording. The format version follows.
pub(super) const CHAIN_BOX_TYPE: &[u8; 16] = b"GUSTCLIP\x9d\x41\x5e\x0b\xc3\x72\xa8\x16";
const C2PA_BOX_TYPE: [u8; 16] = 0xd8fec3d6_1b0e_483c_9297_5828877ec481_u128.to_be_bytes();
/// The version, flags and purpose that follow [`C2PA_BOX_TYPE`] in the box of a manifest store.
const C2PA_MANIFEST_PREFIX: &[u8] = b"\0\0\0\0manifest\0";
/// Bytes that are read of each box, which cover a large header and every prefix above.
const BOX_PREFIX_SIZE: u64 = 64;
/// Boxes that are searched for the recording. A clip has at most five.
const MAX_BOX_COUNT: usize = 16;
const PIECE_HEADER_SIZE: usize = 12;

/// How the tracks of a clip derive from its recording. Each version includes the changes of the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClipVersion {
    /// The tracks resume at a keyframe after every skipped position.
    PositionGaps = 1,
    /// They do so only where the next part also does not link to the previous one.
    LinkGaps = 2,
    /// Video whose shape changes leaves its aspect ratio to the bitstream.
    VariableShape = 3,
    /// The edit of video that starts late begins at the presentation of its first picture.
    DelayedEdit = 4,
}

/// Positions in a clip.
pub(super) struct Layout {
    pub version: ClipVersion,
    /// The body of the `mdat`.
    pub media: Range<u64>,
    /// The whole `moov`.
    pub movie: Range<u64>,
    pieces: Range<u64>,
}

impl Layout {
    pub fn read(clip: &mut (impl Read + Seek)) -> Result<Self, ClipError> {
        let file_size = clip.seek(SeekFrom::End(0))?;
        let (mut boxes, mut start) = (Vec::new(), 0);
        for _ in 0..MAX_BOX_COUNT {
            clip.seek(SeekFrom::Start(start))?;
            let mut prefix = Vec::new();
            clip.take(BOX_PREFIX_SIZE).read_to_end(&mut prefix)?;
            let Some((size, header_size)) =
                parse_header(&prefix).filter(|&(size, _)| size <= file_size - start)
            else {
                break;
            };
            let range = start..start + size;
            start = range.end;
            prefix.truncate(size.min(BOX_PREFIX_SIZE) as usize);
            boxes.push((range, header_size, prefix));
        }
        // The C2PA hash excludes every box of this type, so nothing would cover a further one.
        if let Some((_, header_size, prefix)) = boxes.get(1)
            && &prefix[4..8] == b"uuid"
            && let Some(body) = prefix[*header_size..].strip_prefix(&C2PA_BOX_TYPE)
            && body.starts_with(C2PA_MANIFEST_PREFIX)
        {
            boxes.remove(1);
        }
        let version = boxes.iter().find_map(|(_, header_size, prefix)| {
            prefix[*header_size..].strip_prefix(CHAIN_BOX_TYPE)?.first()
        });
        let version = match version {
            None => return Err(ClipError::Unsigned),
            Some(1) => ClipVersion::PositionGaps,
            Some(2) => ClipVersion::LinkGaps,
            Some(3) => ClipVersion::VariableShape,
            Some(4) => ClipVersion::DelayedEdit,
            Some(&version) => return Err(ClipError::UnsupportedVersion(version)),
        };
        let chain_header = encode_chain_header(version);
        match &boxes[..] {
            [
                (_, _, file_type),
                (media, 16, media_prefix),
                (movie, ..),
                (chain, 16, chain_prefix),
            ] if start == file_size
                && file_type == FILE_TYPE
                && &media_prefix[4..8] == b"mdat"
                && &chain_prefix[4..8] == b"uuid"
                && chain_prefix[16..].starts_with(&chain_header) =>
            {
                Ok(Self {
                    version,
                    media: media.start + 16..media.end,
                    movie: movie.clone(),
                    pieces: chain.start + 16 + chain_header.len() as u64..chain.end,
                })
            }
            _ => Err(ClipError::Altered(
                "it has other boxes than an exported clip",
            )),
        }
    }

    pub fn open_recording<R>(&self, clip: R) -> EmbeddedRecording<R> {
        EmbeddedRecording {
            clip,
            pieces: self.pieces.clone(),
            media: self.media.clone(),
            remainder_size: 0,
            media_size: 0,
        }
    }
}

/// Returns the size of a box and of its header.
fn parse_header(mut prefix: &[u8]) -> Option<(u64, usize)> {
    let (size, header_size) = match prefix.try_get_u64().ok()? >> 32 {
        1 => (prefix.try_get_u64().ok()?, 16),
        size => (size, 8),
    };
    (size >= header_size as u64).then_some((size, header_size))
}

/// Returns what precedes the pieces in the body of the `uuid` box.
pub(super) fn encode_chain_header(version: ClipVersion) -> Vec<u8> {
    [&CHAIN_BOX_TYPE[..], &[version as u8]].concat()
}

pub(crate) fn encode_large_header(kind: &[u8; 4], body_size: u64) -> Vec<u8> {
    [
        &1_u32.to_be_bytes()[..],
        kind,
        &(16 + body_size).to_be_bytes(),
    ]
    .concat()
}

/// Appends the bytes of the recording that precede the next `media_size` bytes of the `mdat`.
pub(super) fn write_piece(
    output: &mut impl Write,
    remainder: &[u8],
    media_size: usize,
) -> io::Result<()> {
    let sizes = [
        &(remainder.len() as u64).to_be_bytes()[..],
        &(media_size as u32).to_be_bytes(),
    ];
    output.write_all(&[sizes[0], sizes[1], remainder].concat())
}

/// Reads the recording that a clip was made from.
#[derive(Debug)]
pub struct EmbeddedRecording<R> {
    clip: R,
    /// What is unread of the two boxes, and of the current piece.
    pieces: Range<u64>,
    media: Range<u64>,
    remainder_size: u64,
    media_size: u64,
}

impl<R: Read + Seek> Read for EmbeddedRecording<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.remainder_size == 0 && self.media_size == 0 {
            if self.pieces.is_empty() {
                return Ok(0);
            }
            let mut header = [0; PIECE_HEADER_SIZE];
            read_range(&mut self.clip, &mut self.pieces, &mut header)?;
            let mut fields = &header[..];
            (self.remainder_size, self.media_size) = (fields.get_u64(), fields.get_u32().into());
        }
        let (range, size) = match self.remainder_size {
            0 => (&mut self.media, &mut self.media_size),
            _ => (&mut self.pieces, &mut self.remainder_size),
        };
        let length = (buffer.len() as u64).min(*size) as usize;
        read_range(&mut self.clip, range, &mut buffer[..length])?;
        *size -= length as u64;
        Ok(length)
    }
}

/// Fills `buffer` from the start of `range`, and removes those bytes from it.
fn read_range(
    clip: &mut (impl Read + Seek),
    range: &mut Range<u64>,
    buffer: &mut [u8],
) -> io::Result<()> {
    clip.seek(SeekFrom::Start(range.start))?;
    clip.take(range.end - range.start).read_exact(buffer)?;
    range.start += buffer.len() as u64;
    Ok(())
}
