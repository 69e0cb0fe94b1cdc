//! The geometry and colour description of video, which players take from the container.

use crate::bits::BitReader;
use crate::mp4::{Geometry, Orientation};

/// The code point of ITU-T H.273 for a property that is not stated.
pub(super) const UNSPECIFIED: u8 = 2;
const MATRIX_IDENTITY: u8 = 0;
const EXTENDED_ASPECT_RATIO: u32 = 255;
/// By `aspect_ratio_idc`, from 1 (H.264 table E-1).
const PIXEL_ASPECT_RATIOS: [(u32, u32); 16] = [
    (1, 1),
    (12, 11),
    (10, 11),
    (16, 11),
    (40, 33),
    (24, 11),
    (20, 11),
    (32, 11),
    (80, 33),
    (18, 11),
    (15, 11),
    (64, 33),
    (160, 99),
    (4, 3),
    (3, 2),
    (2, 1),
];

/// The codec, shape and colours of a video track.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Appearance {
    /// The type of the sample entry, such as `avc1`.
    pub(crate) codec: [u8; 4],
    pub(crate) geometry: Geometry,
    pub(crate) colour: Colour,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Colour {
    /// The primaries, transfer characteristics and matrix coefficients (ITU-T H.273).
    pub code_points: [u8; 3],
    pub is_full_range: bool,
    /// The body of a `clli` box.
    pub light_level: Option<[u8; 4]>,
    /// The body of an `mdcv` box.
    pub mastering_display: Option<[u8; 24]>,
}

impl Default for Colour {
    fn default() -> Self {
        Self {
            code_points: [UNSPECIFIED; 3],
            is_full_range: false,
            light_level: None,
            mastering_display: None,
        }
    }
}

/// What is stated outside the bitstream. It takes precedence, except for the range.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Overrides {
    pub(crate) orientation: Option<Orientation>,
    pub(crate) colour: Colour,
}

impl Appearance {
    /// Describes H.264 or HEVC. `bits` is at the `vui_parameters_present_flag` of a sequence parameter
    /// set. Decoders tolerate errors from there on, so a truncated field counts as unspecified.
    pub(super) fn from_vui(codec: [u8; 4], coded_size: (u16, u16), bits: &mut BitReader) -> Self {
        let (mut pixel_aspect, mut colour) = (None, Colour::default());
        read_vui(bits, &mut pixel_aspect, &mut colour);
        Self {
            codec,
            geometry: Geometry::new(coded_size, pixel_aspect),
            colour,
        }
    }

    pub(super) fn apply_overrides(mut self, overrides: &Overrides) -> Self {
        let (colour, stated) = (&mut self.colour, overrides.colour);
        for (code_point, stated) in colour.code_points.iter_mut().zip(stated.code_points) {
            if stated != UNSPECIFIED {
                *code_point = stated;
            }
        }
        colour.light_level = stated.light_level.or(colour.light_level);
        colour.mastering_display = stated.mastering_display.or(colour.mastering_display);
        self.geometry.orientation = overrides.orientation.unwrap_or(self.geometry.orientation);
        self
    }

    /// Returns the coded size of a transcode that has square pixels and is displayed with `height`. It keeps this
    /// orientation, since a file or pipe that switches between the two has one rotation.
    pub fn compute_transcode_size(&self, height: u16) -> (u16, u16) {
        let (source_width, source_height) = self.geometry.get_display_size();
        let half_width =
            f64::from(source_width) * f64::from(height) / f64::from(source_height) / 2.0;
        let width = 2 * half_width.round().clamp(1.0, f64::from(u16::MAX / 2)) as u16;
        self.geometry.orientation.rotate_size((width, height))
    }

    /// Returns what a transcode inherits from this source.
    pub fn to_transcode_overrides(mut self) -> Overrides {
        // RGB is converted to YUV with a matrix that the transcoder chooses.
        if self.colour.code_points[2] == MATRIX_IDENTITY {
            self.colour.code_points[2] = UNSPECIFIED;
        }
        Overrides {
            orientation: Some(self.geometry.orientation),
            colour: self.colour,
        }
    }
}

/// H.264 section E.1.1 and H.265 section E.2.1, which agree up to the colour description.
fn read_vui(
    bits: &mut BitReader,
    pixel_aspect: &mut Option<(u32, u32)>,
    colour: &mut Colour,
) -> Option<()> {
    bits.read_flag()?.then_some(())?;
    if bits.read_flag()? {
        *pixel_aspect = match bits.read_bits(8)? {
            EXTENDED_ASPECT_RATIO => Some((bits.read_bits(16)?, bits.read_bits(16)?)),
            index => PIXEL_ASPECT_RATIOS
                .get(index.wrapping_sub(1) as usize)
                .copied(),
        };
    }
    bits.skip_optional(1)?;
    bits.read_flag()?.then_some(())?;
    colour.is_full_range = bits.read_bits(4)? & 1 == 1;
    bits.read_flag()?.then_some(())?;
    colour.code_points = read_code_points(bits)?;
    Some(())
}

pub(super) fn read_code_points(bits: &mut BitReader) -> Option<[u8; 3]> {
    let [_, code_points @ ..] = bits.read_bits(24)?.to_be_bytes();
    Some(code_points)
}
