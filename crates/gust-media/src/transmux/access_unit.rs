//! What a NAL unit says about the limits of access units (H.264 section 7.4.1.2.3, H.265 section 7.4.2.4.4).

use super::frame::Codec;
use crate::h264::{NAL_IDR_SLICE, NAL_PPS, NAL_SPS, ParameterSets, SliceHeader, get_type};

/// Holds the fields of a slice header that are read.
const SLICE_PREFIX_SIZE: usize = 32;

/// The position that a NAL unit can have in its access unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnitRole {
    /// An access unit delimiter, which is always the first.
    Delimiter,
    /// A parameter set or SEI. It starts an access unit if a [`FirstSlice`](Self::FirstSlice) is the next slice.
    Prefix,
    /// The first slice of a picture.
    FirstSlice(PictureStart),
    /// Any other slice.
    LaterSlice,
    /// It belongs to the access unit before it.
    Suffix,
}

/// What the first slice states about its picture.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PictureStart {
    /// Decoding can start here.
    pub is_keyframe: bool,
    /// The fields and colour planes of a frame, each of which has a first slice.
    pub part_count: u32,
    /// For H.264: `frame_num`, and the value with which it continues after a reference picture.
    frame_numbers: Option<[u32; 2]>,
}

impl PictureStart {
    /// Returns whether this picture is known to need no picture between `previous` and itself.
    pub fn is_decodable_after(&self, previous: Option<&Self>) -> bool {
        let numbers = previous.and_then(|previous| self.frame_numbers.zip(previous.frame_numbers));
        self.is_keyframe || numbers.is_some_and(|(own, previous)| previous.contains(&own[0]))
    }
}

/// Classifies the NAL units of one H.264 or HEVC track, in their order.
#[derive(Debug, Default)]
pub struct UnitClassifier {
    sets: ParameterSets,
}

impl UnitClassifier {
    /// Returns the role of the NAL unit that starts with `unit`, or `None` if that takes more of its bytes.
    pub fn classify_unit(
        &mut self,
        codec: Codec,
        unit: &[u8],
        is_complete: bool,
    ) -> Option<UnitRole> {
        let role = match codec {
            Codec::HEVC => classify_hevc_unit(unit),
            _ => self.classify_h264_unit(unit, is_complete),
        };
        role.or(is_complete.then_some(UnitRole::Suffix))
    }

    fn classify_h264_unit(&mut self, unit: &[u8], is_complete: bool) -> Option<UnitRole> {
        Some(match get_type(unit.get(..1)?) {
            9 => UnitRole::Delimiter,
            NAL_SPS | NAL_PPS => {
                self.sets.add_unit(is_complete.then_some(unit)?);
                UnitRole::Prefix
            }
            6 | 13..=18 => UnitRole::Prefix,
            // The first bit is set if `first_mb_in_slice` is 0.
            unit_type @ (1 | 2 | 5) if unit.get(1)? & 0x80 != 0 => {
                if !is_complete && unit.len() < SLICE_PREFIX_SIZE {
                    return None;
                }
                let header = SliceHeader::parse(unit, &self.sets);
                UnitRole::FirstSlice(PictureStart {
                    is_keyframe: unit_type == NAL_IDR_SLICE,
                    part_count: header.map_or(1, |header| {
                        (1 + 2 * u32::from(header.sequence_set.has_colour_planes))
                            << u32::from(header.is_field)
                    }),
                    frame_numbers: header.map(|header| {
                        let modulus = 1 << header.sequence_set.frame_number_length;
                        [header.frame_number, (header.frame_number + 1) % modulus]
                    }),
                })
            }
            1..=5 | 19..=21 => UnitRole::LaterSlice,
            _ => UnitRole::Suffix,
        })
    }
}

fn classify_hevc_unit(unit: &[u8]) -> Option<UnitRole> {
    let &[high, low, first] = unit.first_chunk()?;
    let is_base_layer = high & 1 == 0 && low >> 3 == 0;
    Some(match high >> 1 & 0x3f {
        35 if is_base_layer => UnitRole::Delimiter,
        32..=34 | 39 | 41..=44 | 48..=55 => UnitRole::Prefix,
        unit_type @ ..32 if is_base_layer && first & 0x80 != 0 => {
            UnitRole::FirstSlice(PictureStart {
                is_keyframe: (16..=21).contains(&unit_type),
                part_count: 1,
                frame_numbers: None,
            })
        }
        ..32 => UnitRole::LaterSlice,
        _ => UnitRole::Suffix,
    })
}
