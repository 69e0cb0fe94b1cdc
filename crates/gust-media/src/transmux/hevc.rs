//! Builds HEVC access units (ITU-T H.265). The parameter sets may be in the sequence header or in the
//! frames. The bitstream decides what a keyframe is, since the tracks of one message share its flag.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};

use super::appearance::{Appearance, Overrides};
use super::flv::take_bytes;
use super::format::{MAX_TRACK_SIZE, TrackFormat};
use super::nal::{Supplement, has_start_code, split_at_start_codes, split_message};
use super::picture::{Picture, PictureKind, PictureOrder};
use super::report::TransmuxError;
use crate::bits::BitReader;
use crate::h264::{join_units, remove_emulation_prevention};
use crate::mp4::boxes::write_box;

const NAL_HEADER_SIZE: usize = 2;
/// The types of intra random access pictures. All but the last, CRA, start a coded video sequence.
const NAL_BLA: u8 = 16;
const NAL_IDR_TYPES: [u8; 2] = [19, 20];
const NAL_CRA: u8 = 21;
const NAL_VPS: u8 = 32;
const NAL_SPS: u8 = 33;
const NAL_PPS: u8 = 34;
const NAL_DELIMITER: u8 = 35;
const NAL_PREFIX_SEI: u8 = 39;
/// The fields of an `HEVCDecoderConfigurationRecord` before `lengthSizeMinusOne`.
const RECORD_PREFIX_SIZE: usize = 21;
/// Holds the fields of a NAL unit up to those of the picture order count.
const MAX_PREFIX_SIZE: usize = 160;
/// Bounds the stored parameter sets, and the units that wait for a picture.
const MAX_UNIT_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(super) struct HevcParser {
    /// From the sequence header.
    length_size: Option<usize>,
    /// By type, layer and ID.
    sets: BTreeMap<(u8, u8, u32), Bytes>,
    /// The SEI of the sequence header, which applies to every keyframe.
    declared_sei: Vec<Bytes>,
    /// The units of messages without a picture, which precede the next one.
    prefix: Vec<Bytes>,
    supplement: Supplement,
}

impl HevcParser {
    /// Adds a sequence header: an `HEVCDecoderConfigurationRecord`, or NAL units with start codes.
    pub fn push_config(&mut self, mut data: Bytes) -> Result<(), TransmuxError> {
        let mut units = Vec::new();
        if has_start_code(&data) {
            units = split_at_start_codes(&data);
        } else {
            take_bytes(&mut data, RECORD_PREFIX_SIZE)?;
            self.length_size = Some(usize::from(data.try_get_u8()? & 3) + 1);
            for _ in 0..data.try_get_u8()? {
                data.try_get_u8()?;
                for _ in 0..data.try_get_u16()? {
                    let length = data.try_get_u16()?;
                    units.push(take_bytes(&mut data, length.into())?);
                }
            }
        }
        units.retain(|unit| unit.len() > NAL_HEADER_SIZE);
        if units.iter().any(|unit| get_type(unit) == NAL_SPS) {
            self.sets.clear();
        }
        units
            .iter()
            .try_for_each(|unit| self.store_parameter_set(unit))?;
        units.retain(|unit| is_storable_sei(unit));
        units.truncate(MAX_UNIT_COUNT);
        self.declared_sei = units;
        Ok(())
    }

    /// Returns the format of the first picture parameter set.
    pub fn get_declared_format(&self, overrides: &Overrides) -> Option<TrackFormat> {
        let &(_, _, id) = self.sets.keys().find(|key| key.0 == NAL_PPS)?;
        self.build_format(self.find_sequence_set(id)?, overrides)
            .ok()
    }

    /// Adds a message, and returns its picture.
    pub fn push_frame(
        &mut self,
        data: Bytes,
        is_flagged_keyframe: bool,
        overrides: &Overrides,
    ) -> Result<Picture, TransmuxError> {
        let mut units = split_message(data, self.length_size)?;
        units.retain(|unit| unit.len() >= NAL_HEADER_SIZE && get_type(unit) != NAL_DELIMITER);
        units
            .iter()
            .try_for_each(|unit| self.store_parameter_set(unit))?;
        let Some(slice) = units.iter().find(|unit| get_type(unit) < NAL_VPS).cloned() else {
            units.retain(|unit| is_parameter_set(unit) || is_storable_sei(unit));
            units.truncate(MAX_UNIT_COUNT - self.prefix.len());
            (self.prefix).extend(units.iter().map(|unit| Bytes::copy_from_slice(unit)));
            return Ok(Picture::from_kind(PictureKind::Absent));
        };
        let is_random_access = (NAL_BLA..=NAL_CRA).contains(&get_type(&slice));
        // Section 7.3.6.1.
        let mut bits = BitReader::new(&slice[NAL_HEADER_SIZE..]);
        let is_first_slice = bits.read_flag() == Some(true);
        let set_id = (bits.skip_bits(is_random_access.into())).and_then(|()| bits.read_golomb());
        let Some(sequence_set) = set_id.and_then(|id| self.find_sequence_set(id)).cloned() else {
            return Ok(Picture::from_kind(PictureKind::Unconfigured));
        };
        units.splice(..0, std::mem::take(&mut self.prefix));
        let mut kind = PictureKind::Dependent {
            is_bidirectional: false,
        };
        if !is_first_slice {
            kind = PictureKind::Continuation;
        } else if is_random_access || is_flagged_keyframe {
            let sei = (self.declared_sei.iter().chain(&units))
                .filter(|unit| get_type(unit) == NAL_PREFIX_SEI)
                .map(|unit| &unit[NAL_HEADER_SIZE..]);
            let is_sequence_start = is_random_access && get_type(&slice) != NAL_CRA;
            if self.supplement.read_sei(sei, is_sequence_start) || is_random_access {
                kind = PictureKind::Sync(self.build_format(&sequence_set, overrides)?);
                // ffmpeg ignores a second initialization segment, and needs the parameter sets here.
                units.retain(|unit| !is_parameter_set(unit) && !self.declared_sei.contains(unit));
                units.splice(..0, self.sets.values().chain(&self.declared_sei).cloned());
            }
        }
        Ok(Picture {
            kind,
            data: join_units(&units),
            order: set_id.and_then(|id| self.read_order(&slice, id, &sequence_set)),
        })
    }

    /// Reads the picture order count from the first `slice` of a picture (section 7.3.6.1).
    fn read_order(&self, slice: &[u8], set_id: u32, sequence_set: &[u8]) -> Option<PictureOrder> {
        let read_payload = |unit: &[u8]| {
            remove_emulation_prevention(&unit[NAL_HEADER_SIZE..unit.len().min(MAX_PREFIX_SIZE)])
        };
        let payload = read_payload(sequence_set);
        let bits = &mut BitReader::new(&payload);
        skip_profile(bits)?;
        bits.skip_golombs(1)?;
        let has_colour_planes = bits.read_golomb()? == 3 && bits.read_flag()?;
        bits.skip_golombs(2)?;
        let crop_count = 4 * bits.read_bits(1)?;
        bits.skip_golombs(crop_count + 2)?;
        let bit_count = bits.read_golomb().filter(|&length| length <= 12)? + 4;
        let payload = read_payload(self.sets.get(&(NAL_PPS, 0, set_id))?);
        let bits = &mut BitReader::new(&payload);
        bits.skip_golombs(2)?;
        bits.skip_bits(1)?;
        let (output_flag_count, extra_bit_count) = (bits.read_bits(1)?, bits.read_bits(3)?);
        let payload = read_payload(slice);
        let bits = &mut BitReader::new(&payload);
        bits.read_flag().filter(|&is_first_slice| is_first_slice)?;
        bits.skip_bits((NAL_BLA..=NAL_CRA).contains(&get_type(slice)).into())?;
        bits.skip_golombs(1)?;
        bits.skip_bits(extra_bit_count)?;
        bits.skip_golombs(1)?;
        bits.skip_bits(output_flag_count + 2 * u32::from(has_colour_planes))?;
        let is_idr = NAL_IDR_TYPES.contains(&get_type(slice));
        Some(PictureOrder {
            count: if is_idr {
                0
            } else {
                bits.read_bits(bit_count)?
            },
            bit_count,
            is_idr,
            allows_fields: false,
        })
    }

    fn store_parameter_set(&mut self, unit: &[u8]) -> Result<(), TransmuxError> {
        if !is_parameter_set(unit) {
            return Ok(());
        }
        let payload = remove_emulation_prevention(&unit[NAL_HEADER_SIZE..]);
        let (unit_type, mut bits) = (get_type(unit), BitReader::new(&payload));
        let layer = (unit[0] & 1) << 5 | unit[1] >> 3;
        let id = match unit_type {
            NAL_VPS => bits.read_bits(4),
            NAL_SPS if layer > 0 => Some(0),
            NAL_SPS => skip_profile(&mut bits).and_then(|_| bits.read_golomb()),
            _ => bits.read_golomb(),
        };
        let Some(key) = id.map(|id| (unit_type, layer, id)) else {
            return Ok(());
        };
        let is_full = self.sets.len() == MAX_UNIT_COUNT && !self.sets.contains_key(&key);
        if unit.len() > MAX_TRACK_SIZE || is_full {
            return Err(TransmuxError::OversizedConfig(MAX_TRACK_SIZE));
        }
        self.sets.insert(key, Bytes::copy_from_slice(unit));
        Ok(())
    }

    fn find_sequence_set(&self, picture_set_id: u32) -> Option<&Bytes> {
        let picture_set = self.sets.get(&(NAL_PPS, 0, picture_set_id))?;
        let mut bits = BitReader::new(&picture_set[NAL_HEADER_SIZE..]);
        bits.skip_golombs(1)?;
        self.sets.get(&(NAL_SPS, 0, bits.read_golomb()?))
    }

    /// Writes the record of ISO/IEC 14496-15 section 8.3.3.
    fn build_format(
        &self,
        sequence_set: &Bytes,
        overrides: &Overrides,
    ) -> Result<TrackFormat, TransmuxError> {
        let payload = remove_emulation_prevention(&sequence_set[NAL_HEADER_SIZE..]);
        let (appearance, [chroma_format, luma_depth, chroma_depth]) =
            read_sequence_set(&payload)
                .ok_or(TransmuxError::InvalidConfig("HEVC sequence parameter set"))?;
        let mut record = Vec::new();
        write_box(&mut record, b"hvcC", |record| {
            record.put_u8(1);
            record.put_slice(&payload[1..13]);
            record.put_slice(&[0xf0, 0, 0xfc, 0xfc | chroma_format]);
            record.put_slice(&[0xf8 | luma_depth, 0xf8 | chroma_depth, 0, 0]);
            let (layer_count, is_nested) = ((payload[0] >> 1 & 7) + 1, payload[0] & 1);
            record.put_slice(&[(layer_count & 7) << 3 | is_nested << 2 | 3, 3]);
            for unit_type in NAL_VPS..=NAL_PPS {
                let sets = self.sets.range((unit_type, 0, 0)..(unit_type, 1, 0));
                record.put_u8(0x80 | unit_type);
                record.put_u16(sets.clone().count() as u16);
                for (_, set) in sets {
                    record.put_u16(set.len() as u16);
                    record.put_slice(set);
                }
            }
        });
        let appearance = self.supplement.apply_to(appearance);
        TrackFormat::from_video(appearance.apply_overrides(overrides), &record)
    }
}

fn get_type(unit: &[u8]) -> u8 {
    unit[0] >> 1 & 0x3f
}

fn is_parameter_set(unit: &[u8]) -> bool {
    (NAL_VPS..=NAL_PPS).contains(&get_type(unit))
}

fn is_storable_sei(unit: &[u8]) -> bool {
    get_type(unit) == NAL_PREFIX_SEI && unit.len() <= MAX_TRACK_SIZE
}

/// Skips a sequence parameter set up to its ID, and returns its number of sub-layers.
fn skip_profile(bits: &mut BitReader) -> Option<u32> {
    let sub_layer_count = (bits.read_bits(7)? & 7) + 1;
    bits.skip_bits(1 + 96)?;
    if sub_layer_count > 1 {
        let flags = bits.read_bits(16)?;
        bits.skip_bits(88 * (flags & 0xaaaa).count_ones() + 8 * (flags & 0x5555).count_ones())?;
    }
    Some(sub_layer_count)
}

/// Section 7.3.2.2. Also returns the chroma format, and the luma and chroma bit depths minus 8.
fn read_sequence_set(payload: &[u8]) -> Option<(Appearance, [u8; 3])> {
    let bits = &mut BitReader::new(payload);
    let sub_layer_count = skip_profile(bits)?;
    bits.skip_golombs(1)?;
    let chroma_format = bits.read_golomb()?;
    bits.skip_bits(u32::from(chroma_format == 3))?;
    let mut size = [bits.read_golomb()?, bits.read_golomb()?];
    if bits.read_flag()? {
        let shifts = [matches!(chroma_format, 1 | 2), chroma_format == 1];
        for (length, shift) in size.iter_mut().zip(shifts) {
            let crop = bits.read_golomb()?.checked_add(bits.read_golomb()?)?;
            *length = length.checked_sub(crop << u32::from(shift))?;
        }
    }
    let coded_size = size[0].try_into().ok().zip(size[1].try_into().ok())?;
    let formats = [chroma_format, bits.read_golomb()?, bits.read_golomb()?];
    let mut absent_vui = BitReader::new(&[]);
    let vui = skip_coding_tools(bits, sub_layer_count).map_or(&mut absent_vui, |()| bits);
    Some((
        Appearance::from_vui(*b"hvc1", coded_size, vui),
        formats.map(|value| value as u8),
    ))
}

/// Skips a sequence parameter set from after its bit depths to its VUI.
fn skip_coding_tools(bits: &mut BitReader, sub_layer_count: u32) -> Option<()> {
    let order_count_length = bits.read_golomb().filter(|&length| length <= 12)? + 4;
    let ordering_count = if bits.read_flag()? {
        sub_layer_count
    } else {
        1
    };
    bits.skip_golombs(3 * ordering_count + 6)?;
    if bits.read_flag()? && bits.read_flag()? {
        // Section 7.3.4: 6 lists of 16 coefficients, 6 of 64, and 8 that also have a DC coefficient.
        for index in 0..20 {
            let coefficient_count = [16, 64, 65, 65][index / 6];
            let is_explicit = bits.read_flag()?;
            bits.skip_golombs(if is_explicit { coefficient_count } else { 1 })?;
        }
    }
    bits.skip_bits(2)?;
    if bits.read_flag()? {
        bits.skip_bits(8)?;
        bits.skip_golombs(2)?;
        bits.skip_bits(1)?;
    }
    let mut previous_size = None;
    for _ in 0..bits.read_golomb()? {
        previous_size = Some(skip_reference_set(bits, previous_size)?);
    }
    if bits.read_flag()? {
        let long_term_count = bits.read_golomb().filter(|&count| count <= 32)?;
        bits.skip_bits(long_term_count * (order_count_length + 1))?;
    }
    bits.skip_bits(2)
}

/// Section 7.3.7. Returns the number of pictures in the set, which may be predicted from the previous one.
fn skip_reference_set(bits: &mut BitReader, previous_size: Option<u32>) -> Option<u32> {
    if let Some(previous_size) = previous_size
        && bits.read_flag()?
    {
        bits.skip_bits(1)?;
        bits.skip_golombs(1)?;
        let read_use = |_| Some(u32::from(bits.read_flag()? || bits.read_flag()?));
        return (0..=previous_size).map(read_use).sum();
    }
    let size = bits.read_golomb()?.checked_add(bits.read_golomb()?)?;
    for _ in 0..size {
        bits.skip_golombs(1)?;
        bits.skip_bits(1)?;
    }
    Some(size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parameter_set_beyond_the_limit_is_refused_unless_it_replaces_one() {
        // A video parameter set has its ID in the first four bits, and the header has its layer.
        let create_set = |index: usize| {
            [
                NAL_VPS << 1,
                (index as u8 / 16) << 3 | 1,
                (index as u8) << 4 | 1,
            ]
        };
        let mut parser = HevcParser::default();
        for index in (0..MAX_UNIT_COUNT).chain([0]) {
            parser.store_parameter_set(&create_set(index)).unwrap();
        }
        let result = parser.store_parameter_set(&create_set(MAX_UNIT_COUNT));
        assert!(matches!(result, Err(TransmuxError::OversizedConfig(_))));
        assert_eq!(parser.sets.len(), MAX_UNIT_COUNT);
    }
}
