//! Demultiplexes a byte stream that is FLV or MPEG-TS, without I/O.

use bytes::{Buf, BytesMut};
use gust_media::transmux::Tag;

use crate::event::ConnectionError;
use crate::mpegts::{DemuxError, TransportDemuxer};
use crate::source::{Input, append_tag};

const FLV_SIGNATURE: &[u8] = b"FLV\x01";
/// The header of a file, and the size field that follows it.
const FLV_HEADER_SIZE: usize = 13;
/// The header of a tag, and the size field that follows its data, which has at most 16 MiB.
const TAG_OVERHEAD: usize = 15;

/// Call [`push_bytes`](Self::push_bytes) with the input, and [`finish`](Self::finish) at its end.
#[derive(Default)]
pub struct ContainerDemuxer {
    /// The start of the stream, or of an FLV tag.
    unread: BytesMut,
    /// `None` until the first bytes have shown it.
    format: Option<Format>,
}

enum Format {
    /// With the offset of the unread bytes.
    Flv(u64),
    Transport(TransportDemuxer),
}

impl ContainerDemuxer {
    /// Appends to `inputs` what `bytes` complete.
    pub fn push_bytes(
        &mut self,
        bytes: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), ConnectionError> {
        self.push_slice(bytes, &[], inputs)
    }

    /// The same, if the `next_bytes` have already arrived.
    pub fn push_slice(
        &mut self,
        bytes: &[u8],
        next_bytes: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), ConnectionError> {
        self.unread.extend_from_slice(bytes);
        let Some(format) = self.detect_format() else {
            return Ok(());
        };
        self.format = Some(match format {
            Format::Flv(offset) => Format::Flv(read_flv_tags(&mut self.unread, offset, inputs)?),
            Format::Transport(mut demuxer) => {
                demuxer
                    .push_slice(&self.unread.split(), next_bytes, inputs)
                    .map_err(explain_error)?;
                Format::Transport(demuxer)
            }
        });
        Ok(())
    }

    /// Appends the last frames. One that the end of the input has cut is dropped, and if it `may_be_truncated` also
    /// a picture whose end is not marked.
    pub fn finish(
        self,
        may_be_truncated: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), ConnectionError> {
        match self.format {
            Some(Format::Transport(demuxer)) => demuxer
                .finish(may_be_truncated, inputs)
                .map_err(explain_error),
            None if !self.unread.is_empty() => Err(explain_error(DemuxError::NoPackets)),
            _ => Ok(()),
        }
    }

    fn detect_format(&mut self) -> Option<Format> {
        self.format.take().or_else(|| {
            Some(match self.unread.get(..FLV_SIGNATURE.len())? {
                FLV_SIGNATURE => Format::Flv(0),
                _ => Format::Transport(TransportDemuxer::default()),
            })
        })
    }
}

/// Consumes the complete tags of `unread`, which starts at `offset`, and returns the new offset. Each restart of
/// the program that writes a pipe adds a file header.
fn read_flv_tags(
    unread: &mut BytesMut,
    mut offset: u64,
    inputs: &mut Vec<Input>,
) -> Result<u64, ConnectionError> {
    while let Some(header) = unread.first_chunk::<11>() {
        let size = match header {
            _ if header.starts_with(FLV_SIGNATURE) => FLV_HEADER_SIZE,
            // Audio, video or script data, of stream 0.
            [8 | 9 | 15 | 18, .., 0, 0, 0] => TAG_OVERHEAD + (&header[1..]).get_uint(3) as usize,
            _ => {
                return Err(ConnectionError::from_protocol(format!(
                    "the FLV stream has no valid tag at byte {offset}"
                )));
            }
        };
        if unread.len() < size {
            break;
        }
        if offset > 0 && unread.starts_with(FLV_SIGNATURE) {
            inputs.push(Input::Join);
        }
        offset += size as u64;
        if let Some(tag) = Tag::take_from(&mut unread.split_to(size).freeze()) {
            append_tag(&tag, inputs)?;
        }
    }
    Ok(offset)
}

fn explain_error(error: DemuxError) -> ConnectionError {
    match error {
        DemuxError::NoPackets => ConnectionError::from_protocol(
            "the input is neither MPEG-TS nor FLV from its start; in ffmpeg, use -f mpegts or -f flv",
        ),
        error => ConnectionError::from_protocol(error),
    }
}
