//! Builds MP4 samples from AV1 temporal units. Section numbers refer to the AV1 bitstream specification.
//! The sequence header OBU may be in the configuration record or only in the frames.

use bytes::{Buf, BufMut, Bytes};

use super::appearance::{Appearance, Colour, Overrides, read_code_points};
use super::flv::take_bytes;
use super::format::{MAX_TRACK_SIZE, TrackFormat};
use super::picture::{Picture, PictureKind};
use super::report::TransmuxError;
use crate::bits::BitReader;
use crate::h264::remove_emulation_prevention;
use crate::mp4::Geometry;
use crate::mp4::boxes::write_box;

const OBU_SEQUENCE_HEADER: u8 = 1;
const OBU_TEMPORAL_DELIMITER: u8 = 2;
const OBU_FRAME_HEADER: u8 = 3;
const OBU_METADATA: u8 = 5;
const OBU_FRAME: u8 = 6;
const EXTENSION_FLAG: u8 = 4;
const SIZE_FLAG: u8 = 2;
/// The fields of an `AV1CodecConfigurationRecord` before its OBUs.
const RECORD_PREFIX_SIZE: usize = 4;
/// Precedes each OBU in the MPEG-2 TS format. No OBU starts this way, since type 0 is reserved.
const START_CODE: &[u8] = &[0, 0, 1];
/// `show_existing_frame = 0`, `frame_type = KEY_FRAME` and `show_frame = 1`.
const SHOWN_KEY_FRAME: u32 = 0b0001;
/// A sequence header leaves the choice of a coding tool to each frame.
const SELECT: u32 = 2;
const SRGB_CODE_POINTS: [u8; 3] = [1, 13, 0];

#[derive(Debug, Default)]
pub(super) struct Av1Parser {
    sequence: Option<(Obu, SequenceHeader)>,
    /// The metadata OBUs of the configuration record.
    declared_metadata: Vec<u8>,
}

#[derive(Debug, Clone)]
struct Obu {
    header: u8,
    extension: Option<u8>,
    payload: Bytes,
}

/// What section 5.5 states of the pictures, and of the layout of a key frame's header.
#[derive(Debug, Default)]
struct SequenceHeader {
    /// The second and third byte of the configuration record.
    record_fields: [u8; 2],
    max_size: (u16, u16),
    colour: Colour,
    is_reduced: bool,
    presentation_time_length: u32,
    /// With a decoder model: the total length of a key frame's buffer removal times.
    removal_times_length: Option<u32>,
    screen_content_tools: u32,
    integer_motion_vectors: u32,
    frame_id_length: u32,
    order_hint_length: u32,
    /// The total length of a frame's width and height.
    size_length: u32,
    has_super_resolution: bool,
}

impl Av1Parser {
    /// Adds an `AV1CodecConfigurationRecord`, or OBUs without one.
    pub fn push_config(&mut self, mut data: Bytes) -> Result<(), TransmuxError> {
        if data[0] & 0x80 != 0 {
            take_bytes(&mut data, RECORD_PREFIX_SIZE)?;
        }
        let obus = split_obus(data)?;
        self.declared_metadata =
            join_obus(obus.iter().filter(|obu| obu.get_type() == OBU_METADATA));
        self.store_sequence_header(&obus).map(drop)
    }

    pub fn get_declared_format(&self, overrides: &Overrides) -> Option<TrackFormat> {
        self.build_format(None, overrides)?.ok()
    }

    /// Adds a message, and returns its picture.
    pub fn push_frame(
        &mut self,
        data: Bytes,
        is_flagged_keyframe: bool,
        overrides: &Overrides,
    ) -> Result<Picture, TransmuxError> {
        let mut obus = split_obus(data)?;
        obus.retain(|obu| obu.get_type() != OBU_TEMPORAL_DELIMITER);
        let has_sequence_header = self.store_sequence_header(&obus)?;
        let is_frame = |obu: &&Obu| matches!(obu.get_type(), OBU_FRAME_HEADER | OBU_FRAME);
        let Some(frame) = obus.iter().find(is_frame) else {
            return Ok(Picture::from_kind(PictureKind::Absent));
        };
        let Some((sequence_obu, sequence)) = &self.sequence else {
            return Ok(Picture::from_kind(PictureKind::Unconfigured));
        };
        let mut bits = BitReader::new(&frame.payload);
        let is_key_frame = sequence.is_reduced || bits.read_bits(4) == Some(SHOWN_KEY_FRAME);
        let mut kind = PictureKind::Dependent {
            is_bidirectional: false,
        };
        // The tracks of one message share its flag. With a sequence header, it marks an open group of pictures.
        if is_key_frame || (is_flagged_keyframe && has_sequence_header) {
            let render_size = is_key_frame.then(|| sequence.read_render_size(&mut bits));
            let format = self.build_format(render_size.flatten(), overrides);
            kind = format.transpose()?.map_or(kind, PictureKind::Sync);
            if !has_sequence_header {
                obus.insert(0, sequence_obu.clone());
            }
        }
        Ok(Picture {
            kind,
            data: join_obus(&obus),
            order: None,
        })
    }

    /// Returns whether `obus` have a sequence header.
    fn store_sequence_header(&mut self, obus: &[Obu]) -> Result<bool, TransmuxError> {
        let Some(obu) = obus
            .iter()
            .find(|obu| obu.get_type() == OBU_SEQUENCE_HEADER)
        else {
            return Ok(false);
        };
        if obu.payload.len() > MAX_TRACK_SIZE {
            return Err(TransmuxError::OversizedConfig(MAX_TRACK_SIZE));
        }
        let header = SequenceHeader::parse(&obu.payload)
            .ok_or(TransmuxError::InvalidConfig("AV1 sequence header"))?;
        let payload = Bytes::copy_from_slice(&obu.payload);
        self.sequence = Some((Obu { payload, ..*obu }, header));
        Ok(true)
    }

    /// Follows the AV1 Codec ISO Media File Format Binding, sections 2.2 and 2.3.
    fn build_format(
        &self,
        render_size: Option<(u32, u32)>,
        overrides: &Overrides,
    ) -> Option<Result<TrackFormat, TransmuxError>> {
        let (obu, sequence) = self.sequence.as_ref()?;
        let [width, height] = [sequence.max_size.0, sequence.max_size.1].map(u32::from);
        let pixel_aspect = render_size.map(|size| (size.0 * height, size.1 * width));
        let appearance = Appearance {
            codec: *b"av01",
            geometry: Geometry::new(sequence.max_size, pixel_aspect),
            colour: sequence.colour,
        };
        let mut record = Vec::new();
        write_box(&mut record, b"av1C", |record| {
            record.put_slice(&[
                0x81,
                sequence.record_fields[0],
                sequence.record_fields[1],
                0,
            ]);
            record.put_slice(&join_obus([obu]));
            record.put_slice(&self.declared_metadata);
        });
        Some(TrackFormat::from_video(
            appearance.apply_overrides(overrides),
            &record,
        ))
    }
}

impl Obu {
    fn get_type(&self) -> u8 {
        self.header >> 3 & 0x0f
    }

    /// Removes the first OBU of `data` (section 5.3).
    fn take_from(data: &mut Bytes) -> Result<Self, TransmuxError> {
        let header = data.try_get_u8()?;
        let extension = (header & EXTENSION_FLAG != 0)
            .then(|| data.try_get_u8())
            .transpose()?;
        let mut size = data.len();
        if header & SIZE_FLAG != 0 {
            size = 0;
            for shift in (0..56).step_by(7) {
                let byte = data.try_get_u8()?;
                size |= usize::from(byte & 0x7f) << shift;
                if byte < 0x80 {
                    break;
                }
            }
        }
        Ok(Self {
            header,
            extension,
            payload: take_bytes(data, size)?,
        })
    }
}

fn split_obus(mut data: Bytes) -> Result<Vec<Obu>, TransmuxError> {
    let mut obus = Vec::new();
    while !data.is_empty() {
        obus.push(match data.strip_prefix(START_CODE) {
            Some(rest) => {
                let length = memchr::memmem::find(rest, START_CODE).unwrap_or(rest.len());
                let mut unit = remove_emulation_prevention(&rest[..length]).into();
                data.advance(START_CODE.len() + length);
                Obu::take_from(&mut unit)?
            }
            None => Obu::take_from(&mut data)?,
        });
    }
    Ok(obus)
}

/// Encodes `obus`, each with its size.
fn join_obus<'a>(obus: impl IntoIterator<Item = &'a Obu>) -> Vec<u8> {
    let mut output = Vec::new();
    for obu in obus {
        output.push(obu.header | SIZE_FLAG);
        output.extend(obu.extension);
        let mut size = obu.payload.len();
        while size >= 0x80 {
            output.push(size as u8 | 0x80);
            size >>= 7;
        }
        output.push(size as u8);
        output.put_slice(&obu.payload);
    }
    output
}

impl SequenceHeader {
    /// Section 5.5.1.
    fn parse(payload: &[u8]) -> Option<Self> {
        let bits = &mut BitReader::new(payload);
        let profile = bits.read_bits(3)?;
        let mut header = Self {
            is_reduced: bits.read_bits(2)? & 1 == 1,
            screen_content_tools: SELECT,
            integer_motion_vectors: SELECT,
            ..Self::default()
        };
        let (level, tier) = match header.is_reduced {
            true => (bits.read_bits(5)?, 0),
            false => header.read_operating_points(bits)?,
        };
        let lengths = [bits.read_bits(4)? + 1, bits.read_bits(4)? + 1];
        let size = lengths.map(|length| u16::try_from(bits.read_bits(length)? + 1).ok());
        (header.max_size, header.size_length) = (size[0].zip(size[1])?, lengths[0] + lengths[1]);
        if !header.is_reduced && bits.read_flag()? {
            header.frame_id_length = bits.read_bits(4)? + bits.read_bits(3)? + 3;
        }
        bits.skip_bits(3)?;
        if !header.is_reduced {
            let has_order_hint = bits.read_bits(5)? & 1 == 1;
            bits.skip_bits(2 * u32::from(has_order_hint))?;
            if !bits.read_flag()? {
                header.screen_content_tools = bits.read_bits(1)?;
            }
            if header.screen_content_tools > 0 && !bits.read_flag()? {
                header.integer_motion_vectors = bits.read_bits(1)?;
            }
            if has_order_hint {
                header.order_hint_length = bits.read_bits(3)? + 1;
            }
        }
        header.has_super_resolution = bits.read_bits(3)? >> 2 == 1;
        let pixel_format = header.read_colour_config(bits, profile)?;
        header.record_fields =
            [profile << 5 | level, tier << 7 | pixel_format].map(|field| field as u8);
        Some(header)
    }

    /// Returns the level and tier of the first operating point.
    fn read_operating_points(&mut self, bits: &mut BitReader) -> Option<(u32, u32)> {
        // The lengths of a buffer delay and of a buffer removal time.
        let mut model_lengths = None;
        if bits.read_flag()? {
            bits.skip_bits(64)?;
            let has_equal_intervals = bits.read_flag()?;
            bits.skip_golombs(has_equal_intervals.into())?;
            if bits.read_flag()? {
                let delay_length = bits.read_bits(5)? + 1;
                bits.skip_bits(32)?;
                model_lengths = Some((delay_length, bits.read_bits(5)? + 1));
                self.presentation_time_length =
                    (bits.read_bits(5)? + 1) * u32::from(!has_equal_intervals);
            }
        }
        let (has_display_delay, mut first_point) = (bits.read_flag()?, None);
        for _ in 0..=bits.read_bits(5)? {
            let (layers, level) = (bits.read_bits(12)?, bits.read_bits(5)?);
            let tier = bits.read_bits(u32::from(level > 7))?;
            first_point.get_or_insert((level, tier));
            if let Some((delay_length, removal_length)) = model_lengths {
                let has_model = bits.read_bits(1)?;
                bits.skip_bits(has_model * (2 * delay_length + 1))?;
                let has_base_layer = layers == 0 || layers & 0x101 == 0x101;
                *self.removal_times_length.get_or_insert(0) +=
                    has_model * u32::from(has_base_layer) * removal_length;
            }
            if has_display_delay {
                bits.skip_optional(4)?;
            }
        }
        first_point
    }

    /// Section 5.5.2. Returns the fields of the configuration record from `high_bitdepth` to
    /// `chroma_sample_position`.
    fn read_colour_config(&mut self, bits: &mut BitReader, profile: u32) -> Option<u32> {
        let high_depth = bits.read_bits(1)?;
        let twelve_bits = bits.read_bits(u32::from(profile == 2) & high_depth)?;
        let monochrome = bits.read_bits(u32::from(profile != 1))?;
        if bits.read_flag()? {
            self.colour.code_points = read_code_points(bits)?;
        }
        let is_srgb = monochrome == 0 && self.colour.code_points == SRGB_CODE_POINTS;
        self.colour.is_full_range = is_srgb || bits.read_flag()?;
        // Horizontal, then vertical.
        let subsampling = match profile {
            _ if is_srgb => 0b00,
            _ if monochrome == 1 => 0b11,
            0 => 0b11,
            1 => 0b00,
            _ if twelve_bits == 0 => 0b10,
            _ if bits.read_flag()? => 0b10 | bits.read_bits(1)?,
            _ => 0b00,
        };
        let position = bits.read_bits(2 * u32::from(subsampling == 0b11 && monochrome == 0))?;
        Some(high_depth << 6 | twelve_bits << 5 | monochrome << 4 | subsampling << 2 | position)
    }

    /// Section 5.9.2, for a shown key frame. `bits` is after `show_frame`. Returns the size at which the
    /// frame is displayed, if it states one.
    fn read_render_size(&self, bits: &mut BitReader) -> Option<(u32, u32)> {
        bits.skip_bits(self.presentation_time_length + 1)?;
        let has_screen_content = match self.screen_content_tools {
            SELECT => bits.read_flag()?,
            tools => tools == 1,
        };
        let has_integer_flag = has_screen_content && self.integer_motion_vectors == SELECT;
        bits.skip_bits(u32::from(has_integer_flag) + self.frame_id_length)?;
        let has_own_size = !self.is_reduced && bits.read_flag()?;
        bits.skip_bits(self.order_hint_length)?;
        if let Some(length) = self.removal_times_length {
            bits.skip_optional(length)?;
        }
        bits.skip_bits(u32::from(has_own_size) * self.size_length)?;
        if self.has_super_resolution {
            bits.skip_optional(3)?;
        }
        bits.read_flag()?.then_some(())?;
        Some((bits.read_bits(16)? + 1, bits.read_bits(16)? + 1))
    }
}
