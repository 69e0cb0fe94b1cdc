//! Reads `colorInfo` from the AMF0 values of an Enhanced RTMP metadata packet. The decoder of `rtmp-rs`
//! copies each referenced object, so its output can grow exponentially.

use bytes::{Buf, BufMut, Bytes};

use super::appearance::{Colour, UNSPECIFIED};
use super::flv::take_bytes;
use super::report::TransmuxError;

const NUMBER: u8 = 0;
const BOOLEAN: u8 = 1;
const STRING: u8 = 2;
const OBJECT: u8 = 3;
const ECMA_ARRAY: u8 = 8;
const OBJECT_END: u8 = 9;
const NULL: u8 = 5;
const UNDEFINED: u8 = 6;
const REFERENCE: u8 = 7;
const STRICT_ARRAY: u8 = 10;
const DATE: u8 = 11;
const LONG_STRING: u8 = 12;
/// `colorInfo` has two levels of objects.
const MAX_DEPTH: usize = 16;
/// `colorInfo` has 16 numbers. Those past this count are ignored.
const MAX_NUMBER_COUNT: usize = 256;
/// The units of `mdcv` in one unit of chromaticity, and in 1 cd/m².
const CHROMATICITY_SCALE: f64 = 50_000.0;
const LUMINANCE_SCALE: f64 = 10_000.0;
/// In the order of `mdcv`.
const CHROMATICITY_NAMES: [&str; 8] = [
    "greenX",
    "greenY",
    "blueX",
    "blueY",
    "redX",
    "redY",
    "whitePointX",
    "whitePointY",
];

/// The numbers in a value, each with the name of its property. No two objects of `colorInfo` share a name.
#[derive(Default)]
struct Numbers(Vec<(Bytes, f64)>);

/// Returns the colour description in the name-value pairs `data`, if they have `colorInfo`.
pub(super) fn parse_colour_info(mut data: Bytes) -> Result<Option<Colour>, TransmuxError> {
    while data.try_get_u8() == Ok(STRING) {
        let (name, mut numbers) = (read_name(&mut data)?, Numbers::default());
        numbers.read_value(name.clone(), &mut data, 0)?;
        if name == "colorInfo" {
            return Ok(Some(numbers.to_colour()));
        }
    }
    Ok(None)
}

impl Numbers {
    fn read_value(
        &mut self,
        name: Bytes,
        data: &mut Bytes,
        depth: usize,
    ) -> Result<(), TransmuxError> {
        let length = match data.try_get_u8()? {
            NUMBER => {
                self.0.push((name, data.try_get_f64()?));
                self.0.truncate(MAX_NUMBER_COUNT);
                0
            }
            marker @ (OBJECT | ECMA_ARRAY) if depth < MAX_DEPTH => {
                take_bytes(data, 4 * usize::from(marker == ECMA_ARRAY))?;
                while let name = read_name(data)?
                    && data.first() != Some(&OBJECT_END)
                {
                    self.read_value(name, data, depth + 1)?;
                }
                1
            }
            STRICT_ARRAY if depth < MAX_DEPTH => {
                for _ in 0..data.try_get_u32()? {
                    self.read_value(Bytes::new(), data, depth + 1)?;
                }
                0
            }
            NULL | UNDEFINED => 0,
            BOOLEAN => 1,
            REFERENCE => 2,
            DATE => 10,
            STRING => data.try_get_u16()?.into(),
            LONG_STRING => data.try_get_u32()? as usize,
            _ => return Err(TransmuxError::MalformedMetadata),
        };
        take_bytes(data, length).map(drop)
    }

    fn find_number(&self, name: &str) -> Option<f64> {
        let found = (self.0.iter()).find(|(key, _)| key.eq_ignore_ascii_case(name.as_bytes()));
        found.map(|&(_, number)| number)
    }

    fn to_colour(&self) -> Colour {
        let get_code_point = |name| {
            (self.find_number(name))
                .filter(|number| (0.0..=255.0).contains(number))
                .map_or(UNSPECIFIED, |number| number as u8)
        };
        // In both boxes, 0 means unknown.
        let scale_number =
            |name, scale: f64| (self.find_number(name).unwrap_or(0.0) * scale).round();
        let (mut light_level, mut mastering_display) = ([0; 4], [0; 24]);
        let mut fields = &mut light_level[..];
        for name in ["maxCLL", "maxFall"] {
            fields.put_u16(scale_number(name, 1.0) as u16);
        }
        let mut fields = &mut mastering_display[..];
        for name in CHROMATICITY_NAMES {
            fields.put_u16(scale_number(name, CHROMATICITY_SCALE) as u16);
        }
        for name in ["maxLuminance", "minLuminance"] {
            fields.put_u32(scale_number(name, LUMINANCE_SCALE) as u32);
        }
        Colour {
            code_points: [
                "colorPrimaries",
                "transferCharacteristics",
                "matrixCoefficients",
            ]
            .map(get_code_point),
            is_full_range: false,
            light_level: Some(light_level).filter(|body| *body != [0; 4]),
            mastering_display: Some(mastering_display).filter(|body| *body != [0; 24]),
        }
    }
}

fn read_name(data: &mut Bytes) -> Result<Bytes, TransmuxError> {
    let length = data.try_get_u16()?;
    take_bytes(data, length.into())
}
