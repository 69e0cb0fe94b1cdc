//! What H.264 and HEVC share: the framing of NAL units, and supplemental enhancement information (SEI).

use bytes::{Buf, Bytes};

use super::appearance::Appearance;
use super::flv::take_bytes;
use super::frame::Codec;
use super::report::TransmuxError;
use crate::bits::BitReader;
use crate::h264::{
    LENGTH_SIZE, NAL_IDR_SLICE, get_type, join_units, remove_emulation_prevention, split_sample,
};
use crate::mp4::Orientation;

const START_CODE: &[u8] = &[0, 0, 1];
const SEI_RECOVERY_POINT: usize = 6;
const SEI_DISPLAY_ORIENTATION: usize = 47;
const SEI_ALTERNATIVE_TRANSFER: usize = 147;

/// What SEI messages have stated about the current coded video sequence.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Supplement {
    orientation: Orientation,
    /// Broadcast encoders signal HLG this way.
    transfer_characteristics: Option<u8>,
}

impl Supplement {
    /// Reads the SEI `units` of one picture, given without their NAL headers. Returns whether they mark a
    /// recovery point.
    pub fn read_sei<'a>(
        &mut self,
        units: impl Iterator<Item = &'a [u8]>,
        is_sequence_start: bool,
    ) -> bool {
        if is_sequence_start {
            *self = Self::default();
        }
        let mut is_recovery_point = false;
        for payload in units.map(remove_emulation_prevention) {
            let mut rest = &payload[..];
            while let Some((message_type, size)) =
                read_sei_value(&mut rest).zip(read_sei_value(&mut rest))
            {
                let message = rest.split_off(..size.min(rest.len())).unwrap_or_default();
                match message_type {
                    SEI_RECOVERY_POINT => is_recovery_point = true,
                    SEI_DISPLAY_ORIENTATION => {
                        self.orientation = read_orientation(message).unwrap_or_default()
                    }
                    SEI_ALTERNATIVE_TRANSFER => {
                        self.transfer_characteristics = message.first().copied()
                    }
                    _ => {}
                }
            }
        }
        is_recovery_point
    }

    pub fn apply_to(self, mut appearance: Appearance) -> Appearance {
        appearance.geometry.orientation = self.orientation;
        if let Some(code_point) = self.transfer_characteristics {
            appearance.colour.code_points[1] = code_point;
        }
        appearance
    }
}

/// Reads a payload type or size (H.264 section 7.3.2.3.1).
fn read_sei_value(input: &mut &[u8]) -> Option<usize> {
    let length = input.iter().position(|&byte| byte != 0xff)?;
    Some(0xff * length + usize::from(input.split_off(..=length)?[length]))
}

/// H.264 section D.1.27. Returns `None` for a cancellation. Players rotate only by quarter turns.
fn read_orientation(message: &[u8]) -> Option<Orientation> {
    let mut bits = BitReader::new(message);
    bits.read_flag().filter(|is_cancelled| !is_cancelled)?;
    let flips = [bits.read_flag()?, bits.read_flag()?];
    Some(Orientation::from_turns(
        flips,
        (bits.read_bits(16)? + (1 << 13)) >> 14,
    ))
}

pub(super) fn has_start_code(data: &[u8]) -> bool {
    data.starts_with(START_CODE) || data.starts_with(&[0, 0, 0, 1])
}

/// Replaces the start codes of NAL units with length prefixes, since a short frame with start codes can pass for
/// one with prefixes. Returns `None` if `data` does not begin with a start code.
pub fn convert_start_codes(data: &Bytes) -> Option<Bytes> {
    let zero_count = data.iter().position(|&byte| byte != 0)?;
    (zero_count >= 2 && data[zero_count] == 1)
        .then(|| join_units(&split_at_start_codes(data)).into())
}

/// Returns the nonempty NAL units of a message. Accepts length prefixes of `length_size` or the usual size, and
/// start codes.
pub(super) fn split_message(
    data: Bytes,
    length_size: Option<usize>,
) -> Result<Vec<Bytes>, TransmuxError> {
    // A declared size is wrong if the first length would be zero.
    let declared_size = length_size.filter(|&size| data.iter().take(size).any(|&byte| byte != 0));
    let units = match split_at_lengths(data.clone(), declared_size.unwrap_or(LENGTH_SIZE)) {
        // A start code and a NAL header can pass for a length, but the next byte then rarely
        // passes for a header, whose first bit is zero.
        Ok(units) if units.iter().all(|unit| unit[0] < 0x80) => units,
        _ if has_start_code(&data) => vec![data],
        result => result?,
    };
    Ok(units.iter().flat_map(split_at_start_codes).collect())
}

fn split_at_lengths(mut data: Bytes, length_size: usize) -> Result<Vec<Bytes>, TransmuxError> {
    let mut units = Vec::new();
    // Fewer bytes are padding.
    while data.len() > length_size {
        let length = data.get_uint(length_size) as usize;
        if length > 0 {
            units.push(take_bytes(&mut data, length)?);
        }
    }
    Ok(units)
}

/// Also applies inside a length-prefixed unit, where some encoders put several.
pub(super) fn split_at_start_codes(data: &Bytes) -> Vec<Bytes> {
    let (mut units, mut start) = (Vec::new(), 0);
    for end in memchr::memmem::find_iter(data, START_CODE).chain([data.len()]) {
        // A NAL unit never ends with a zero byte (section 7.4.1).
        if let Some(last) = data[start..end].iter().rposition(|&byte| byte != 0) {
            units.push(data.slice(start..=start + last));
        }
        start = end + START_CODE.len();
    }
    units
}

/// Returns whether the sync sample `data` is an IDR picture. Every keyframe of another codec is like one.
pub(super) fn is_idr(codec: Codec, data: &Bytes) -> bool {
    const HEVC_IDR_TYPES: [u8; 2] = [19, 20];
    let mut units = split_sample(data.clone()).filter(|unit| !unit.is_empty());
    match codec {
        Codec::H264 => units.any(|unit| get_type(&unit) == NAL_IDR_SLICE),
        Codec::HEVC => units.any(|unit| HEVC_IDR_TYPES.contains(&(unit[0] >> 1 & 0x3f))),
        _ => true,
    }
}
