//! The fields of parameter sets that size a picture and shape a slice header.

use std::collections::BTreeMap;

use super::{NAL_PPS, NAL_SPS, get_type, remove_emulation_prevention};
use crate::bits::BitReader;

/// Section 7.3.2.1.1, up to the cropping. Decoders tolerate errors in the fields after it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct SequenceSet {
    pub id: u32,
    pub has_colour_planes: bool,
    pub has_chroma: bool,
    pub frame_number_length: u32,
    pub order_count_type: OrderCountType,
    pub allows_fields: bool,
    pub macroblock_count: u32,
    #[cfg_attr(target_arch = "wasm32", expect(dead_code))]
    pub resolution: (u16, u16),
}

/// How a slice header states the picture order count.
#[derive(Debug, Clone, Copy)]
pub(crate) enum OrderCountType {
    /// As this many of its lowest bits.
    LowBits(u32),
    Delta,
    Implicit,
}

impl SequenceSet {
    pub fn parse(unit: &[u8]) -> Option<Self> {
        Self::read(&mut BitReader::new(&remove_emulation_prevention(unit)))
    }

    /// Reads from the NAL header up to `vui_parameters_present_flag`.
    pub fn read(bits: &mut BitReader) -> Option<Self> {
        let read_length = |bits: &mut BitReader| Some(bits.read_golomb().filter(|&n| n <= 12)? + 4);
        let profile = bits.read_bits(32)? >> 16 & 0xff;
        let id = bits.read_golomb().filter(|&id| id < 32)?;
        let (mut chroma_format, mut has_colour_planes) = (1, false);
        if !matches!(profile, 66 | 77 | 88) {
            chroma_format = bits.read_golomb()?;
            has_colour_planes = chroma_format == 3 && bits.read_flag()?;
            bits.skip_golombs(2)?;
            bits.skip_bits(1)?;
            if bits.read_flag()? {
                for index in 0..if chroma_format == 3 { 12 } else { 8 } {
                    skip_scaling_list(bits, if index < 6 { 16 } else { 64 })?;
                }
            }
        }
        let frame_number_length = read_length(bits)?;
        let mut order_count_type = OrderCountType::Implicit;
        match bits.read_golomb()? {
            0 => order_count_type = OrderCountType::LowBits(read_length(bits)?),
            1 => {
                if !bits.read_flag()? {
                    order_count_type = OrderCountType::Delta;
                }
                bits.skip_golombs(2)?;
                let cycle_length = bits.read_golomb()?;
                bits.skip_golombs(cycle_length)?;
            }
            _ => {}
        }
        bits.skip_golombs(1)?;
        bits.skip_bits(1)?;
        let mut read_size = || Some(bits.read_golomb().filter(|&size| size < 1 << 12)? + 1);
        let (column_count, row_count) = (read_size()?, read_size()?);
        let field_count = 2 - bits.read_bits(1)?;
        bits.skip_bits(field_count)?;
        let mut size = [column_count, row_count * field_count].map(|count| 16 * u64::from(count));
        if bits.read_flag()? {
            let units = [
                1 + u32::from(matches!(chroma_format, 1 | 2)),
                field_count << u32::from(chroma_format == 1),
            ];
            for (length, unit) in size.iter_mut().zip(units) {
                let crop = u64::from(bits.read_golomb()?) + u64::from(bits.read_golomb()?);
                *length = length.checked_sub(crop * u64::from(unit))?;
            }
        }
        Some(Self {
            id,
            has_colour_planes,
            has_chroma: chroma_format != 0 && !has_colour_planes,
            frame_number_length,
            order_count_type,
            allows_fields: field_count == 2,
            macroblock_count: column_count * row_count * field_count,
            resolution: size[0].try_into().ok().zip(size[1].try_into().ok())?,
        })
    }

    /// Returns how many reference pictures lie between two values of `frame_num`, which wraps.
    pub fn subtract_frame_numbers(&self, later: u32, earlier: u32) -> u32 {
        later.wrapping_sub(earlier) % (1 << self.frame_number_length)
    }
}

/// Section 7.3.2.2, without slice groups, which no browser decodes.
#[derive(Debug, Clone, Copy)]
pub(super) struct PictureSet {
    sequence_set_id: u32,
    pub is_cabac: bool,
    pub has_bottom_order_count: bool,
    /// The default size of each reference list, minus 1.
    pub last_reference_indexes: [u32; 2],
    /// Whether P slices and B slices have a weight table.
    pub has_weights: [bool; 2],
    pub has_deblocking_control: bool,
    pub has_redundant_count: bool,
}

impl PictureSet {
    fn parse(unit: &[u8]) -> Option<(u32, Self)> {
        let raw = remove_emulation_prevention(&unit[1..]);
        let mut bits = BitReader::new(&raw);
        let id = bits.read_golomb().filter(|&id| id < 256)?;
        let sequence_set_id = bits.read_golomb()?;
        let (is_cabac, has_bottom_order_count) = (bits.read_flag()?, bits.read_flag()?);
        bits.read_golomb().filter(|&last_group| last_group == 0)?;
        let last_reference_indexes = [bits.read_golomb()?, bits.read_golomb()?];
        let has_weights = [bits.read_flag()?, bits.read_bits(2)? == 1];
        bits.skip_golombs(3)?;
        let flags = bits.read_bits(3)?;
        let set = Self {
            sequence_set_id,
            is_cabac,
            has_bottom_order_count,
            last_reference_indexes,
            has_weights,
            has_deblocking_control: flags & 4 != 0,
            has_redundant_count: flags & 1 != 0,
        };
        Some((id, set))
    }
}

/// The parameter sets that a decoder has received.
#[derive(Debug, Default)]
pub(crate) struct ParameterSets {
    sequence_sets: BTreeMap<u32, SequenceSet>,
    picture_sets: BTreeMap<u32, PictureSet>,
}

impl ParameterSets {
    /// Stores `unit` if it is a valid parameter set.
    pub fn add_unit(&mut self, unit: &[u8]) {
        match get_type(unit) {
            NAL_SPS => {
                (self.sequence_sets).extend(SequenceSet::parse(unit).map(|set| (set.id, set)))
            }
            NAL_PPS => self.picture_sets.extend(PictureSet::parse(unit)),
            _ => {}
        }
    }

    pub fn find_unused_picture_set_id(&self) -> Option<u32> {
        (0..256).rfind(|id| !self.picture_sets.contains_key(id))
    }

    pub(super) fn get_sets(&self, picture_set_id: u32) -> Option<(SequenceSet, PictureSet)> {
        let set = *self.picture_sets.get(&picture_set_id)?;
        Some((*self.sequence_sets.get(&set.sequence_set_id)?, set))
    }
}

fn skip_scaling_list(bits: &mut BitReader, length: u32) -> Option<()> {
    let mut scale = 8_u8;
    for _ in 0..bits.read_bits(1)? * length {
        let code = bits.read_golomb()?;
        let magnitude = code.div_ceil(2) as u8;
        scale = if code % 2 == 1 {
            scale.wrapping_add(magnitude)
        } else {
            scale.wrapping_sub(magnitude)
        };
        if scale == 0 {
            break;
        }
    }
    Some(())
}
