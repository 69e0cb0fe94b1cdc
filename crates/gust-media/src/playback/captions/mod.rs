//! Reads the CEA-608 captions that H.264 and HEVC pictures carry in SEI messages (ATSC A/53 part 4).

mod screen;

use super::Fragment;
use crate::h264::{remove_emulation_prevention, split_sample};
use crate::mp4::Codec;
use screen::Screen;

const H264_SEI: u8 = 6;
const HEVC_PREFIX_SEI: u8 = 39;
const REGISTERED_USER_DATA: usize = 4;
/// The country, the provider, the identifier and the type code of `cc_data`.
const CAPTION_PREFIX: &[u8] = b"\xb5\x00\x31GA94\x03";
/// `cc_valid`, and the `cc_type` of the first field.
const VALID_FIRST_FIELD: u8 = 4;
/// Bounds the pictures that wait for their presentation time. A decoder reorders at most 16.
const MAX_PENDING_COUNT: usize = 32;

/// Follows caption channel CC1 through the fragments of one stream.
#[derive(Debug, Default)]
pub struct CaptionDecoder {
    screen: Screen,
    /// The presentation time and the byte pairs of pictures that a later one may precede, in that order.
    pending: Vec<(i64, Vec<[u8; 2]>)>,
    has_captions: bool,
}

impl CaptionDecoder {
    /// Takes the next fragment. Returns the lines on screen at its end, or `None` until the stream has
    /// carried a caption.
    pub fn push_fragment(&mut self, fragment: &Fragment) -> Option<String> {
        // Captions travel in the pictures, so nothing would erase the last one of a stream that has lost its video.
        if fragment.is_discontinuity || fragment.init.video.is_none() {
            (self.screen, self.pending) = Default::default();
        }
        if let Some((run, track)) = fragment.video.as_ref().zip(fragment.init.video.as_ref()) {
            for ((decode_time, time), sample) in run.list_times().zip(&run.samples) {
                let mut pairs = Vec::new();
                for unit in split_sample(sample.data.clone()) {
                    read_unit(&unit, &track.codec, &mut pairs);
                }
                self.push_picture(pairs, time, decode_time);
            }
        }
        let text = self.screen.format_text();
        self.has_captions |= !text.is_empty();
        self.has_captions.then_some(text)
    }

    fn push_picture(&mut self, pairs: Vec<[u8; 2]>, time: i64, decode_time: i64) {
        let index = self.pending.partition_point(|(other, _)| *other <= time);
        self.pending.insert(index, (time, pairs));
        while let Some((time, _)) = self.pending.first()
            && (*time <= decode_time || self.pending.len() > MAX_PENDING_COUNT)
        {
            for pair in self.pending.remove(0).1 {
                self.screen.apply_pair(pair);
            }
        }
    }
}

/// Appends the byte pairs of the first field in the NAL unit `unit`.
fn read_unit(unit: &[u8], codec: &Codec, pairs: &mut Vec<[u8; 2]>) -> Option<()> {
    let body = match (codec, unit) {
        (Codec::H264, [header, body @ ..]) if header & 0x1f == H264_SEI => body,
        (Codec::Hevc, [header, _, body @ ..]) if header >> 1 == HEVC_PREFIX_SEI => body,
        _ => return None,
    };
    let mut messages = &remove_emulation_prevention(body)[..];
    loop {
        let (kind, size) = (read_number(&mut messages)?, read_number(&mut messages)?);
        let payload = messages.split_off(..size)?;
        if let Some([flags, _, triples @ ..]) = payload.strip_prefix(CAPTION_PREFIX)
            && kind == REGISTERED_USER_DATA
        {
            let triples = triples.as_chunks().0.iter().take((flags & 0x1f).into());
            let valid = triples.filter(|[marker, _, _]| marker & 7 == VALID_FIRST_FIELD);
            pairs.extend(valid.map(|&[_, first, second]| [first, second]));
        }
    }
}

/// Reads the type or the size of an SEI message.
fn read_number(data: &mut &[u8]) -> Option<usize> {
    let length = data.iter().position(|&byte| byte != 0xff)? + 1;
    let bytes = data.split_off(..length)?;
    Some(bytes.iter().map(|&byte| usize::from(byte)).sum())
}
