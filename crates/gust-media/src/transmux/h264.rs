//! Builds H.264 access units from NAL units in any framing. The bitstream decides what a picture
//! and a keyframe are, because encoders split messages and set FLV flags as they please.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use mp4_atom::{self as atom, Encode};

use super::appearance::{Appearance, Overrides};
use super::flv::take_bytes;
use super::format::{MAX_TRACK_SIZE, TrackFormat};
use super::nal::{Supplement, split_at_start_codes, split_message};
use super::picture::{Picture, PictureKind, PictureOrder};
use super::report::{TransmuxError, TransmuxWarning, Warnings};
use crate::bits::BitReader;
use crate::h264::{
    NAL_IDR_SLICE, NAL_PPS, NAL_SLICE, NAL_SPS, OrderCountType, ParameterSets, SequenceSet,
    SliceHeader, get_type, join_units, remove_emulation_prevention,
};

const NAL_SEI: u8 = 6;
const NAL_DELIMITER: u8 = 9;
const PROFILE_HIGH: u8 = 100;
/// Bounds the messages without a picture that wait for the next one.
const MAX_PREFIX_SIZE: usize = 1 << 20;
/// Bounds the pictures of one message, since each keyframe gets a copy of the parameter sets.
const MAX_PICTURE_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(super) struct H264Parser {
    /// From the sequence header.
    length_size: Option<usize>,
    sequence_sets: BTreeMap<u32, Bytes>,
    /// Each with the ID of its sequence parameter set.
    picture_sets: BTreeMap<u32, (u32, Bytes)>,
    parsed_sets: ParameterSets,
    /// SEI and parameter sets that precede the next picture.
    prefix: Vec<Bytes>,
    prefix_size: usize,
    has_started: bool,
    supplement: Supplement,
}

impl H264Parser {
    /// Adds a sequence header: an `AVCDecoderConfigurationRecord`, or NAL units with start codes.
    pub fn push_config(&mut self, data: Bytes) -> Result<(), TransmuxError> {
        let mut units = Vec::new();
        // Some records state version 0. No start code has a profile in its second byte.
        if let [0 | 1, 1..=255, _, _, length_size, ..] | [1, 0, _, _, length_size, ..] = data[..] {
            self.length_size = Some(usize::from(length_size & 3) + 1);
            // Whatever is missing from a truncated record may follow in the stream.
            let _ = read_record_units(data.slice(5..), &mut units);
        } else {
            units.push(data);
        }
        let units = units.iter().flat_map(split_at_start_codes).collect();
        self.push_units(units)
    }

    /// Returns the format of the first picture parameter set that is complete.
    pub fn get_declared_format(&self, overrides: &Overrides) -> Option<TrackFormat> {
        let mut sets = self
            .picture_sets
            .keys()
            .filter_map(|&id| self.list_active_sets(id));
        self.build_format(&sets.next()?, overrides).ok()
    }

    /// Adds a message, and returns its pictures in decode order.
    pub fn push_frame(
        &mut self,
        data: Bytes,
        is_flagged_keyframe: bool,
        overrides: &Overrides,
        warnings: &mut Warnings,
    ) -> Result<Vec<Picture>, TransmuxError> {
        let mut units = match (split_message(data.clone(), self.length_size), &data[..]) {
            // A sequence header with the packet type of a frame.
            (Err(_), [1, _, _, _, 0xfc..=0xff, 0xe1..=0xff, ..]) => {
                self.push_config(data).map(|()| Vec::new())?
            }
            (result, _) => result?,
        };
        units.retain(|unit| get_type(unit) != NAL_DELIMITER);
        let (mut remaining, mut pictures) = (&units[..], Vec::new());
        while !remaining.is_empty() {
            if pictures.len() == MAX_PICTURE_COUNT {
                return Err(TransmuxError::TooManyPictures(MAX_PICTURE_COUNT));
            }
            let (frame, rest) = remaining.split_at(self.measure_frame(remaining));
            pictures.push(self.build_picture(
                frame.to_vec(),
                is_flagged_keyframe,
                overrides,
                warnings,
            )?);
            remaining = rest;
        }
        Ok(pictures)
    }

    /// Returns how many of `units` belong to the first frame, which may be a pair of fields.
    fn measure_frame(&mut self, units: &[Bytes]) -> usize {
        let (mut slice_end, mut field_count, mut plane_count) = (0, 0, 1);
        for (index, unit) in units.iter().enumerate() {
            self.parsed_sets.add_unit(unit);
            let Some(header) = SliceHeader::parse(unit, &self.parsed_sets) else {
                continue;
            };
            let is_start = SliceStart::parse(unit).is_some_and(|slice| slice.first_macroblock == 0);
            if is_start && field_count >= 2 * plane_count {
                return slice_end;
            }
            if is_start || field_count == 0 {
                field_count += if header.is_field { 1 } else { 2 };
            }
            plane_count = if header.sequence_set.has_colour_planes {
                3
            } else {
                1
            };
            slice_end = index + 1;
        }
        units.len()
    }

    fn build_picture(
        &mut self,
        mut units: Vec<Bytes>,
        is_flagged_keyframe: bool,
        overrides: &Overrides,
        warnings: &mut Warnings,
    ) -> Result<Picture, TransmuxError> {
        let Some(first_slice) = units
            .iter()
            .position(|unit| matches!(get_type(unit), NAL_SLICE..=NAL_IDR_SLICE))
        else {
            self.push_units(units)?;
            return Ok(Picture::from_kind(PictureKind::Absent));
        };
        let slices = units.split_off(first_slice);
        self.push_units(units)?;
        // Parameter sets for the next picture may follow the slices of this one.
        let header = SliceStart::parse(&slices[0]).unwrap_or_default();
        let Some(active_sets) = self.list_active_sets(header.picture_set_id) else {
            return Ok(Picture::from_kind(PictureKind::Unconfigured));
        };
        let order = SliceHeader::parse(&slices[0], &self.parsed_sets).and_then(read_order);
        let mut units = std::mem::take(&mut self.prefix);
        self.prefix_size = 0;
        let is_idr = get_type(&slices[0]) == NAL_IDR_SLICE;
        let sei = units.iter().filter(|unit| get_type(unit) == NAL_SEI);
        let is_recovery_point = (self.supplement).read_sei(
            sei.map(|unit| &unit[1..]),
            is_idr && header.first_macroblock == 0,
        );
        // ffmpeg's `h264_metadata` filter appends the display orientation to the slices.
        let trailing_sei = slices.iter().filter(|unit| get_type(unit) == NAL_SEI);
        (self.supplement).read_sei(trailing_sei.map(|unit| &unit[1..]), false);
        let kind = if header.first_macroblock > 0 {
            PictureKind::Continuation
        } else if is_idr
            || is_recovery_point
            || (header.is_intra && (is_flagged_keyframe || !self.has_started))
        {
            if !header.is_intra {
                warnings.add_warning(TransmuxWarning::IntraRefresh);
            }
            let profile = active_sets[0].get(1).copied().unwrap_or_default();
            if profile > PROFILE_HIGH {
                warnings.add_warning(TransmuxWarning::VideoProfile(profile));
            }
            self.has_started = true;
            let format = self.build_format(&active_sets, overrides)?;
            // Browsers need a new initialization segment on a resolution change, while ffmpeg
            // ignores a second one and needs the parameter sets in the keyframe.
            units.retain(|unit| !active_sets.contains(unit));
            units.splice(..0, active_sets);
            PictureKind::Sync(format)
        } else {
            PictureKind::Dependent {
                is_bidirectional: header.is_bidirectional,
            }
        };
        units.extend(slices);
        for unit in &units {
            self.store_parameter_set(unit)?;
        }
        let data = join_units(&units);
        Ok(Picture { kind, data, order })
    }

    /// `sets` is a sequence parameter set followed by picture parameter sets.
    pub fn build_format(
        &self,
        sets: &[Bytes],
        overrides: &Overrides,
    ) -> Result<TrackFormat, TransmuxError> {
        let payload = remove_emulation_prevention(&sets[0]);
        let mut bits = BitReader::new(&payload);
        let SequenceSet { resolution, .. } = SequenceSet::read(&mut bits)
            .ok_or(TransmuxError::InvalidConfig("H.264 sequence parameter set"))?;
        let mut record = Vec::new();
        atom::Avcc {
            picture_parameter_sets: sets[1..].iter().take(255).map(|set| set.to_vec()).collect(),
            ..atom::Avcc::new(&sets[0], &[])?
        }
        .encode(&mut record)?;
        let appearance =
            (self.supplement).apply_to(Appearance::from_vui(*b"avc1", resolution, &mut bits));
        TrackFormat::from_video(appearance.apply_overrides(overrides), &record)
    }

    fn push_units(&mut self, units: Vec<Bytes>) -> Result<(), TransmuxError> {
        for unit in units {
            let is_new_set = self.store_parameter_set(&unit)?;
            if (is_new_set || get_type(&unit) == NAL_SEI) && self.prefix_size < MAX_PREFIX_SIZE {
                self.prefix_size += size_of::<Bytes>() + unit.len();
                self.prefix.push(Bytes::copy_from_slice(&unit));
            }
        }
        Ok(())
    }

    /// Returns whether `unit` is a parameter set.
    fn store_parameter_set(&mut self, unit: &Bytes) -> Result<bool, TransmuxError> {
        if !matches!(get_type(unit), NAL_SPS | NAL_PPS) {
            return Ok(false);
        }
        if unit.len() > MAX_TRACK_SIZE {
            return Err(TransmuxError::OversizedConfig(MAX_TRACK_SIZE));
        }
        self.parsed_sets.add_unit(unit);
        let (payload, copy) = (
            remove_emulation_prevention(&unit[1..]),
            Bytes::copy_from_slice(unit),
        );
        let mut bits = BitReader::new(&payload);
        if get_type(unit) == NAL_SPS {
            if let Some(id @ ..32) = bits.skip_bits(24).and_then(|()| bits.read_golomb()) {
                self.sequence_sets.insert(id, copy);
            }
        } else if let (Some(id @ ..256), Some(sequence_id)) =
            (bits.read_golomb(), bits.read_golomb())
        {
            self.picture_sets.insert(id, (sequence_id, copy));
        }
        Ok(true)
    }

    /// Returns the sequence parameter set of a picture parameter set, then every picture parameter
    /// set that refers to it.
    fn list_active_sets(&self, picture_set_id: u32) -> Option<Vec<Bytes>> {
        let (active_id, _) = self.picture_sets.get(&picture_set_id)?;
        let picture_sets = self.picture_sets.values().filter(|(id, _)| id == active_id);
        let sets = [self.sequence_sets.get(active_id)?].into_iter();
        Some(
            sets.chain(picture_sets.map(|(_, set)| set))
                .cloned()
                .collect(),
        )
    }
}

/// The fields of a slice header that depend on no parameter set (section 7.3.3).
#[derive(Default)]
struct SliceStart {
    first_macroblock: u32,
    is_intra: bool,
    is_bidirectional: bool,
    picture_set_id: u32,
}

impl SliceStart {
    fn parse(unit: &[u8]) -> Option<Self> {
        let payload = remove_emulation_prevention(&unit[1..unit.len().min(16)]);
        let mut bits = BitReader::new(&payload);
        let (first_macroblock, slice_type) = (bits.read_golomb()?, bits.read_golomb()? % 5);
        Some(Self {
            first_macroblock,
            is_intra: slice_type == 2 || slice_type == 4,
            is_bidirectional: slice_type == 1,
            picture_set_id: bits.read_golomb()?,
        })
    }
}

fn read_order(header: SliceHeader) -> Option<PictureOrder> {
    let OrderCountType::LowBits(bit_count) = header.sequence_set.order_count_type else {
        return None;
    };
    Some(PictureOrder {
        count: header.order_count,
        bit_count,
        is_idr: header.is_idr,
        allows_fields: header.sequence_set.allows_fields,
    })
}

fn read_record_units(mut record: Bytes, units: &mut Vec<Bytes>) -> Result<(), TransmuxError> {
    for count_mask in [0x1f, 0xff] {
        for _ in 0..record.try_get_u8()? & count_mask {
            let length = record.try_get_u16()?;
            units.push(take_bytes(&mut record, length.into())?);
        }
    }
    Ok(())
}
