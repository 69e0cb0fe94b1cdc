//! Slice headers (section 7.3.3).

use std::ops::Range;

use bytes::Bytes;

use super::parameter_sets::PictureSet;
use super::{
    NAL_IDR_SLICE, NAL_SLICE, OrderCountType, ParameterSets, SequenceSet, add_emulation_prevention,
    get_type, remove_emulation_prevention,
};
use crate::bits::{BitReader, pack_bits};

/// Holds the fields up to the picture order count.
const MAX_PREFIX_SIZE: usize = 32;
/// Values of `slice_type` modulo 5.
const SLICE_P: u32 = 0;
const SLICE_B: u32 = 1;
const SLICE_I: u32 = 2;
/// The `memory_management_control_operation` that releases a short-term reference picture.
const RELEASE_SHORT_TERM: u32 = 1;

/// The fields that identify a picture.
#[derive(Debug, Clone, Copy)]
pub(crate) struct SliceHeader {
    pub sequence_set: SequenceSet,
    pub is_idr: bool,
    pub is_reference: bool,
    pub frame_number: u32,
    pub is_field: bool,
    /// Zero unless the type is [`OrderCountType::LowBits`].
    pub order_count: u32,
    picture_set: PictureSet,
    slice_type: u32,
    /// The bits up to the end of these fields, from the start of the NAL unit.
    length: u32,
}

impl SliceHeader {
    /// Returns `None` unless `unit` is a slice whose parameter sets are in `sets`.
    pub fn parse(unit: &[u8], sets: &ParameterSets) -> Option<Self> {
        let is_idr = get_type(unit) == NAL_IDR_SLICE;
        if !is_idr && get_type(unit) != NAL_SLICE {
            return None;
        }
        let raw = remove_emulation_prevention(&unit[..unit.len().min(MAX_PREFIX_SIZE)]);
        let mut bits = BitReader::new(&raw);
        let is_reference = bits.read_bits(8)? >> 5 != 0;
        bits.skip_golombs(1)?;
        let slice_type = bits.read_golomb()? % 5;
        let (sequence_set, picture_set) = sets.get_sets(bits.read_golomb()?)?;
        bits.skip_bits(2 * u32::from(sequence_set.has_colour_planes))?;
        let frame_number = bits.read_bits(sequence_set.frame_number_length)?;
        let is_field = sequence_set.allows_fields && bits.read_flag()?;
        bits.skip_bits(is_field.into())?;
        bits.skip_golombs(is_idr.into())?;
        let bottom_count = u32::from(picture_set.has_bottom_order_count && !is_field);
        let mut order_count = 0;
        match sequence_set.order_count_type {
            OrderCountType::LowBits(length) => {
                order_count = bits.read_bits(length)?;
                bits.skip_golombs(bottom_count)?;
            }
            OrderCountType::Delta => bits.skip_golombs(1 + bottom_count)?,
            OrderCountType::Implicit => {}
        }
        Some(Self {
            sequence_set,
            is_idr,
            is_reference,
            frame_number,
            is_field,
            order_count,
            picture_set,
            slice_type,
            length: bits.get_position(),
        })
    }

    /// Returns `unit`, the slice of this header, without the operations that release a picture over
    /// `max_distance` reference pictures before it. Returns `None` if it has no such operation.
    pub fn remove_distant_releases(&self, unit: &[u8], max_distance: u32) -> Option<Bytes> {
        if self.is_idr || !self.is_reference || self.is_field || self.slice_type > SLICE_I {
            return None;
        }
        let raw = remove_emulation_prevention(unit);
        let mut bits = BitReader::new(&raw);
        bits.skip_bits(self.length)?;
        self.skip_reference_lists(&mut bits)?;
        let marking_start = bits.get_position();
        bits.read_flag().filter(|&is_adaptive| is_adaptive)?;
        let (mut kept_operations, mut is_changed) = (Vec::new(), false);
        loop {
            let start = bits.get_position();
            match bits.read_golomb()? {
                0 => break,
                RELEASE_SHORT_TERM if bits.read_golomb()? >= max_distance => {
                    is_changed = true;
                    continue;
                }
                RELEASE_SHORT_TERM | 5 => {}
                3 => bits.skip_golombs(2)?,
                _ => bits.skip_golombs(1)?,
            }
            kept_operations.push(start..bits.get_position());
        }
        if !is_changed {
            return None;
        }
        let marking_end = bits.get_position();
        let end = if self.picture_set.is_cabac {
            bits.skip_golombs(1 + u32::from(self.slice_type != SLICE_I))?;
            if self.picture_set.has_deblocking_control && bits.read_golomb()? != 1 {
                bits.skip_golombs(2)?;
            }
            bits.get_position()
        } else {
            // The slice data is not aligned, and moves with the header up to its stop bit.
            8 * raw.len() as u32 - raw.last()?.trailing_zeros()
        };
        let copy_bits = |range: Range<u32>| {
            range.map(|position| {
                (
                    1,
                    u32::from(raw[position as usize / 8] >> (7 - position % 8) & 1),
                )
            })
        };
        // Without an operation, the decoder's sliding window releases the oldest picture.
        let is_adaptive = u32::from(!kept_operations.is_empty());
        let mut fields: Vec<_> = copy_bits(0..marking_start).collect();
        fields.push((1, is_adaptive));
        fields.extend(kept_operations.into_iter().flat_map(copy_bits));
        fields.extend((is_adaptive == 1).then_some((1, 1)));
        fields.extend(copy_bits(marking_end..end));
        let padding = (1, self.picture_set.is_cabac.into());
        fields.resize(fields.len().next_multiple_of(8), padding);
        let slice_data = &raw[end.div_ceil(8) as usize..];
        Some(add_emulation_prevention(
            &[&pack_bits(fields), slice_data].concat(),
        ))
    }

    /// Skips from the picture order count to `dec_ref_pic_marking`.
    fn skip_reference_lists(&self, bits: &mut BitReader) -> Option<()> {
        bits.skip_golombs(self.picture_set.has_redundant_count.into())?;
        let list_count = match self.slice_type {
            SLICE_P => 1,
            SLICE_B => 2,
            _ => return Some(()),
        };
        bits.skip_bits((self.slice_type == SLICE_B).into())?;
        let mut last_indexes = self.picture_set.last_reference_indexes;
        if bits.read_flag()? {
            for last_index in &mut last_indexes[..list_count] {
                *last_index = bits.read_golomb()?;
            }
        }
        for _ in 0..list_count {
            if bits.read_flag()? {
                while bits.read_golomb()? != 3 {
                    bits.skip_golombs(1)?;
                }
            }
        }
        if self.picture_set.has_weights[list_count - 1] {
            let value_counts = &[2, 4][..1 + usize::from(self.sequence_set.has_chroma)];
            bits.skip_golombs(value_counts.len() as u32)?;
            for _ in last_indexes[..list_count].iter().flat_map(|&last| 0..=last) {
                for value_count in value_counts {
                    let is_present = bits.read_bits(1)?;
                    bits.skip_golombs(is_present * value_count)?;
                }
            }
        }
        Some(())
    }
}
