//! Selects the parser of a video track. HEVC and AV1 follow Enhanced RTMP, so their sequence
//! headers and keyframe flags are taken as sent.

use bytes::{Buf, BufMut, Bytes};
use mp4_atom::{self as atom, Atom};

use super::flv::{Content, Packet, get_four_cc_name};
use super::format::TrackFormat;
use super::h264::H264Parser;
use super::picture::{Picture, PictureKind};
use super::picture_timer::PictureTimer;
use super::report::{TransmuxError, TransmuxWarning, Warnings};
use crate::bits::BitReader;
use crate::h264::remove_emulation_prevention;

const HEVC_NAL_SPS: u8 = 33;
const OBU_SEQUENCE_HEADER: u8 = 1;

#[derive(Debug, Default)]
pub(super) struct VideoParser {
    pub timer: PictureTimer,
    h264: H264Parser,
    /// The HEVC or AV1 format, and the parameter sets that precede each of its keyframes.
    enhanced: Option<(TrackFormat, Vec<u8>)>,
}

impl VideoParser {
    /// Returns the format that the sequence header announces.
    pub fn get_declared_format(&self) -> Option<TrackFormat> {
        let enhanced = self.enhanced.as_ref().map(|(format, _)| format.clone());
        enhanced.or_else(|| self.h264.get_declared_format())
    }

    /// Returns the pictures of `packet`.
    pub fn push_packet(
        &mut self,
        packet: &Packet,
        warnings: &mut Warnings,
    ) -> Result<Vec<Picture>, TransmuxError> {
        let data = packet.data.clone();
        match (&packet.codec, packet.content) {
            (b"avc1", Content::Config) => self.h264.push_config(data)?,
            (b"avc1", Content::Frame { is_keyframe, .. }) => {
                let mut pictures = self.h264.push_frame(data, is_keyframe, warnings)?;
                pictures.retain(|picture| picture.kind != PictureKind::Absent);
                return Ok(pictures);
            }
            (b"hvc1", Content::Config) => {
                warnings.add_warning(TransmuxWarning::Hevc);
                self.enhanced = Some(parse_hevc_config(&data)?);
            }
            (b"av01", Content::Config) => {
                warnings.add_warning(TransmuxWarning::Av1);
                self.enhanced = Some((parse_av1_config(&data)?, Vec::new()));
            }
            (b"hvc1" | b"av01", Content::Frame { is_keyframe, .. }) => {
                return Ok(vec![self.build_picture(&data, is_keyframe)]);
            }
            (&codec, _) => return Err(TransmuxError::VideoCodec(get_four_cc_name(codec))),
        }
        Ok(Vec::new())
    }

    fn build_picture(&self, data: &Bytes, is_keyframe: bool) -> Picture {
        match &self.enhanced {
            None => Picture::from_kind(PictureKind::Unconfigured),
            Some((format, parameter_sets)) if is_keyframe => Picture {
                kind: PictureKind::Sync(format.clone()),
                data: [parameter_sets, &data[..]].concat(),
                slice_header: None,
            },
            Some(_) => Picture {
                kind: PictureKind::Dependent {
                    is_bidirectional: false,
                },
                data: data.to_vec(),
                slice_header: None,
            },
        }
    }
}

fn parse_hevc_config(mut data: &[u8]) -> Result<(TrackFormat, Vec<u8>), TransmuxError> {
    let hvcc = atom::Hvcc::decode_body(&mut data)?;
    let resolution = (hvcc.arrays.iter())
        .find(|array| array.nal_unit_type == HEVC_NAL_SPS)
        .and_then(|array| read_hevc_resolution(array.nalus.first()?))
        .ok_or(TransmuxError::InvalidConfig("HEVC sequence header"))?;
    let mut parameter_sets = Vec::new();
    for unit in hvcc.arrays.iter().flat_map(|array| &array.nalus) {
        parameter_sets.put_uint(
            unit.len() as u64,
            usize::from(hvcc.length_size_minus_one & 3) + 1,
        );
        parameter_sets.put_slice(unit);
    }
    let build_entry = |visual| {
        atom::Hvc1 {
            visual,
            hvcc,
            ..Default::default()
        }
        .into()
    };
    Ok((
        TrackFormat::from_video(resolution, build_entry)?,
        parameter_sets,
    ))
}

/// H.265 section 7.3.2.2.
fn read_hevc_resolution(sequence_set: &[u8]) -> Option<(u16, u16)> {
    let payload = remove_emulation_prevention(sequence_set);
    let mut bits = BitReader::new(&payload);
    bits.skip_bits(20)?;
    let sub_layer_count = bits.read_bits(3)?;
    bits.skip_bits(1 + 96)?;
    if sub_layer_count > 0 {
        let flags = bits.read_bits(16)?;
        bits.skip_bits(88 * (flags & 0xaaaa).count_ones() + 8 * (flags & 0x5555).count_ones())?;
    }
    bits.read_golomb()?;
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
    size[0].try_into().ok().zip(size[1].try_into().ok())
}

fn parse_av1_config(mut data: &[u8]) -> Result<TrackFormat, TransmuxError> {
    let av1c = atom::Av1c::decode_body(&mut data)?;
    let resolution = read_av1_resolution(&av1c.config_obus)
        .ok_or(TransmuxError::InvalidConfig("AV1 sequence header"))?;
    TrackFormat::from_video(resolution, |visual| {
        atom::Av01 {
            visual,
            av1c,
            ..Default::default()
        }
        .into()
    })
}

/// AV1 section 5.5.1. The sequence header is the first OBU of a configuration record.
fn read_av1_resolution(mut obus: &[u8]) -> Option<(u16, u16)> {
    obus.try_get_u8()
        .ok()
        .filter(|header| header >> 3 == OBU_SEQUENCE_HEADER)?;
    while obus.try_get_u8().ok()? & 0x80 != 0 {}
    let mut bits = BitReader::new(obus);
    bits.skip_bits(5)?;
    let mut buffer_delay_length = None;
    if bits.read_flag()? {
        bits.skip_bits(64)?;
        if bits.read_flag()? {
            bits.read_golomb()?;
        }
        if bits.read_flag()? {
            buffer_delay_length = Some(bits.read_bits(5)? + 1);
            bits.skip_bits(42)?;
        }
    }
    let has_display_delay = bits.read_flag()?;
    for _ in 0..=bits.read_bits(5)? {
        let level = bits.read_bits(17)? & 0x1f;
        bits.skip_bits(u32::from(level > 7))?;
        if let Some(length) = buffer_delay_length {
            bits.skip_optional(2 * length + 1)?;
        }
        if has_display_delay {
            bits.skip_optional(4)?;
        }
    }
    let (width_length, height_length) = (bits.read_bits(4)? + 1, bits.read_bits(4)? + 1);
    let (width, height) = (
        bits.read_bits(width_length)? + 1,
        bits.read_bits(height_length)? + 1,
    );
    width.try_into().ok().zip(height.try_into().ok())
}
