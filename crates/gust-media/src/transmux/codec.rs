//! H.264 and AAC decoder configurations.

use bytes::{Buf, BufMut, Bytes};
use h264_reader::nal::{Nal, RefNal, sps::SeqParameterSet};
use mp4_atom::{Atom, Avcc};
use rtmp_rs::media::aac::AudioSpecificConfig;

use super::{TransmuxError, flv::take_bytes};

const NAL_SPS: u8 = 7;
const NAL_PPS: u8 = 8;
const NAL_ACCESS_UNIT_DELIMITER: u8 = 9;

/// Encoders produce under 200 bytes. Two configurations of this size fit in a 16 KiB codec init.
const MAX_CONFIG_SIZE: usize = 4096;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct VideoConfig {
    pub record: Avcc,
    pub width: u16,
    pub height: u16,
}

impl VideoConfig {
    /// Parses an `AVCDecoderConfigurationRecord`.
    pub fn parse(mut data: &[u8]) -> Result<Self, TransmuxError> {
        Self::from_record(Avcc::decode_body(&mut data).map_err(describe_h264_error)?)
    }

    fn from_record(mut record: Avcc) -> Result<Self, TransmuxError> {
        check_config_size(list_parameter_sets(&record).map(|set| set.len() + 2).sum())?;
        let Some(sps @ &[_, profile, compatibility, level, ..]) =
            record.sequence_parameter_sets.first().map(Vec::as_slice)
        else {
            return Err(describe_h264_error("no sequence parameter set"));
        };
        let (width, height) = SeqParameterSet::from_bits(RefNal::new(sps, &[], true).rbsp_bits())
            .and_then(|sps| sps.pixel_dimensions())
            .map_err(describe_h264_error)?;
        record.avc_profile_indication = profile;
        record.profile_compatibility = compatibility;
        record.avc_level_indication = level;
        Ok(Self {
            record,
            width: width.try_into().map_err(describe_h264_error)?,
            height: height.try_into().map_err(describe_h264_error)?,
        })
    }

    /// Returns a configuration and a keyframe that hold the same parameter sets.
    ///
    /// Browsers need a new initialization segment on a resolution change, while ffmpeg and mpv skip
    /// a second one and need the parameter sets in the keyframe. Encoders may send either form.
    pub fn reconcile_keyframe(&self, keyframe: Bytes) -> Result<(Self, Bytes), TransmuxError> {
        let length_size = usize::from(self.record.length_size);
        let units = split_nal_units(keyframe.clone(), length_size)?;
        let collect_units = |nal_type| -> Vec<Vec<u8>> {
            let matching = units.iter().filter(|unit| has_nal_type(unit, nal_type));
            matching.map(|unit| unit.to_vec()).collect()
        };
        let record = Avcc {
            sequence_parameter_sets: collect_units(NAL_SPS),
            picture_parameter_sets: collect_units(NAL_PPS),
            ..self.record.clone()
        };
        if !record.sequence_parameter_sets.is_empty() && !record.picture_parameter_sets.is_empty() {
            return Ok((Self::from_record(record)?, keyframe));
        }
        // A delimiter must remain the first unit (H.264 section 7.4.1.2.3).
        let offset = units
            .first()
            .filter(|unit| has_nal_type(unit, NAL_ACCESS_UNIT_DELIMITER))
            .map_or(0, |unit| length_size + unit.len());
        let mut output = keyframe[..offset].to_vec();
        for parameter_set in list_parameter_sets(&self.record) {
            output.put_uint(parameter_set.len() as u64, length_size);
            output.put_slice(parameter_set);
        }
        output.put_slice(&keyframe[offset..]);
        Ok((self.clone(), output.into()))
    }
}

#[derive(Debug, Clone, PartialEq)]
pub(super) struct AudioConfig {
    pub specific_config: Bytes,
    pub sample_rate: u32,
    pub channel_count: u8,
    pub samples_per_frame: u32,
}

impl AudioConfig {
    /// Parses an `AudioSpecificConfig`.
    pub fn parse(data: Bytes) -> Result<Self, TransmuxError> {
        check_config_size(data.len())?;
        let config = AudioSpecificConfig::parse(data)
            .ok()
            .filter(|config| config.sampling_frequency > 0)
            .ok_or_else(|| TransmuxError::Config("AAC: no valid sample rate".into()))?;
        // In HE-AAC (object types 5 and 29) the extension sample rate occupies the bit that the
        // library reads as the frame length flag.
        let is_high_efficiency = matches!(config.audio_object_type, 5 | 29);
        Ok(Self {
            sample_rate: config.sampling_frequency,
            channel_count: config.channels(),
            samples_per_frame: if is_high_efficiency {
                1024
            } else {
                config.samples_per_frame()
            },
            specific_config: config.raw,
        })
    }
}

fn split_nal_units(mut frame: Bytes, length_size: usize) -> Result<Vec<Bytes>, TransmuxError> {
    let mut units = Vec::new();
    while !frame.is_empty() {
        let length = frame.try_get_uint(length_size)? as usize;
        units.push(take_bytes(&mut frame, length)?);
    }
    Ok(units)
}

fn has_nal_type(unit: &[u8], nal_type: u8) -> bool {
    unit.first().is_some_and(|header| header & 0x1f == nal_type)
}

fn list_parameter_sets(record: &Avcc) -> impl Iterator<Item = &Vec<u8>> {
    record
        .sequence_parameter_sets
        .iter()
        .chain(&record.picture_parameter_sets)
}

fn check_config_size(size: usize) -> Result<(), TransmuxError> {
    if size > MAX_CONFIG_SIZE {
        let reason = format!("{size} bytes exceed the limit of {MAX_CONFIG_SIZE}");
        return Err(TransmuxError::Config(reason));
    }
    Ok(())
}

fn describe_h264_error(error: impl std::fmt::Debug) -> TransmuxError {
    TransmuxError::Config(format!("H.264: {error:?}"))
}
