//! Extracts AAC frames, raw or in ADTS, and Opus packets from the messages of an audio track.

use bytes::{Buf, Bytes};
use mp4_atom as atom;

use super::flv::{Content, Packet, get_four_cc_name, take_bytes};
use super::format::TrackFormat;
use super::report::{TransmuxError, TransmuxWarning, Warnings};
use crate::aac::{AacConfig, OBJECT_TYPE_LOW_COMPLEXITY, SAMPLE_RATES, get_program_config_length};
use crate::bits::{BitReader, pack_bits};
use crate::mp4::Sample;

const ADTS_HEADER_SIZE: usize = 7;

#[derive(Debug, Default)]
pub(super) struct AudioParser {
    format: Option<TrackFormat>,
    aac_config: Option<AacConfig>,
}

impl AudioParser {
    pub fn get_format(&self) -> Option<&TrackFormat> {
        self.format.as_ref()
    }

    /// Returns the frames of `packet`, or `None` if their format is unknown.
    pub fn push_packet(
        &mut self,
        packet: &Packet,
        warnings: &mut Warnings,
    ) -> Result<Option<Vec<Sample>>, TransmuxError> {
        let data = packet.data.clone();
        match (&packet.codec, packet.content) {
            (b"mp4a", Content::Config) if !is_adts(&data) => {
                self.set_aac_config(&data, warnings)?
            }
            (b"mp4a", _) => return self.split_aac_frames(data, warnings),
            (b"Opus", Content::Config) => {
                warnings.add_warning(TransmuxWarning::Opus);
                let header = parse_opus_header(&data)
                    .ok_or(TransmuxError::InvalidConfig("Opus sequence header"))?;
                (self.format, self.aac_config) = (Some(TrackFormat::from_opus(header)?), None);
            }
            (b"Opus", _) => {
                let sample = Sample::from_audio(data, get_opus_duration(&packet.data));
                return Ok(self.format.is_some().then(|| vec![sample]));
            }
            (&codec, _) => return Err(TransmuxError::AudioCodec(get_four_cc_name(codec))),
        }
        Ok(Some(Vec::new()))
    }

    /// Configures AAC-LC without a sequence header, from a frame and the mean time between frames.
    pub fn guess_aac_config(
        &mut self,
        frame: &[u8],
        interval_ms: f64,
        warnings: &mut Warnings,
    ) -> Result<(), TransmuxError> {
        let get_error = |rate: u32| (1_024_000.0 / f64::from(rate) - interval_ms).abs();
        let (rate_index, rate) = (0..)
            .zip(SAMPLE_RATES)
            .min_by(|a, b| get_error(a.1).total_cmp(&get_error(b.1)))
            .unwrap_or_default();
        let channel_count = if frame[0] >> 5 == 0 { 1 } else { 2 };
        warnings.add_warning(TransmuxWarning::GuessedAudioFormat(rate, channel_count));
        let config = pack_bits([
            (5, OBJECT_TYPE_LOW_COMPLEXITY),
            (4, rate_index),
            (4, channel_count),
            (3, 0),
        ]);
        self.set_aac_config(&config, warnings)
    }

    /// Ignores an invalid configuration: some encoders send a placeholder first.
    fn set_aac_config(
        &mut self,
        data: &[u8],
        warnings: &mut Warnings,
    ) -> Result<(), TransmuxError> {
        let Some(config) = AacConfig::parse(data) else {
            return Ok(());
        };
        if config.core_object_type != OBJECT_TYPE_LOW_COMPLEXITY {
            warnings.add_warning(TransmuxWarning::AudioProfile(config.object_type));
        }
        if config.channel_configuration == 0 {
            warnings.add_warning(TransmuxWarning::ChannelLayout(config.get_channel_count()));
        }
        self.format = Some(TrackFormat::from_aac(&config, data)?);
        self.aac_config = Some(config);
        Ok(())
    }

    fn split_aac_frames(
        &mut self,
        mut data: Bytes,
        warnings: &mut Warnings,
    ) -> Result<Option<Vec<Sample>>, TransmuxError> {
        let mut frames = Vec::new();
        if !is_adts(&data) {
            let (config, raw) = (self.aac_config.as_ref(), std::mem::take(&mut data));
            let split = config.and_then(|config| config.split_frames(raw.clone()));
            frames = split.unwrap_or_else(|| vec![raw]);
        }
        while is_adts(&data) {
            let header = (&data[..]).get_uint(ADTS_HEADER_SIZE);
            let get_field =
                |end: u32, bit_count: u32| (header >> (56 - end)) as u32 & ((1 << bit_count) - 1);
            let mut frame = take_bytes(&mut data, get_field(43, 13) as usize)?;
            let checksum_size = 2 - 2 * get_field(16, 1) as usize;
            take_bytes(&mut frame, ADTS_HEADER_SIZE + checksum_size)?;
            let (object_type, rate_index, layout) =
                (get_field(18, 2) + 1, get_field(22, 4), get_field(26, 3));
            // A sequence header that agrees may add HE-AAC signalling or a channel layout.
            let is_described = self.aac_config.as_ref().is_some_and(|config| {
                (
                    config.core_object_type,
                    Some(&config.sample_rate),
                    config.channel_configuration,
                ) == (object_type, SAMPLE_RATES.get(rate_index as usize), layout)
            });
            if !is_described {
                let fields = [(5, object_type), (4, rate_index), (4, layout), (3, 0)];
                let program_config = list_program_config_bits(&frame).filter(|_| layout == 0);
                self.set_aac_config(
                    &pack_bits(fields.into_iter().chain(program_config)),
                    warnings,
                )?;
            }
            frames.push(frame);
        }
        Ok(self.aac_config.as_ref().map(|config| {
            let create_sample = |frame| Sample::from_audio(frame, config.samples_per_frame);
            frames
                .into_iter()
                .filter(|frame| !frame.is_empty())
                .map(create_sample)
                .collect()
        }))
    }
}

/// A raw frame cannot start this way, since its first element would be the terminator.
fn is_adts(data: &[u8]) -> bool {
    data.len() >= ADTS_HEADER_SIZE && data[0] == 0xff && data[1] & 0xf6 == 0xf0
}

/// Yields the bits of the program config element with which `frame` starts, with an empty comment.
fn list_program_config_bits(frame: &[u8]) -> impl Iterator<Item = (u32, u32)> {
    let mut bits = BitReader::new(frame);
    let length = bits.skip_bits(3).and(get_program_config_length(frame));
    let element = (0..length.unwrap_or(0)).map_while(move |_| Some((1, bits.read_bits(1)?)));
    element.chain(length.map(|_| (8, 0)))
}

/// Parses an identification header (RFC 7845 section 5.1).
fn parse_opus_header(data: &[u8]) -> Option<atom::Dops> {
    let (mut fields, table) = data
        .strip_prefix(b"OpusHead")?
        .get(1..)?
        .split_at_checked(10)?;
    let output_channel_count = fields.get_u8();
    Some(atom::Dops {
        output_channel_count,
        pre_skip: fields.get_u16_le(),
        input_sample_rate: fields.get_u32_le(),
        output_gain: fields.get_i16_le(),
        channel_mapping: match fields.get_u8() {
            0 => None,
            family => Some(atom::OpusChannelMapping {
                family,
                stream_count: *table.first()?,
                coupled_count: *table.get(1)?,
                channel_mapping: table
                    .get(2..2 + usize::from(output_channel_count))?
                    .to_vec(),
            }),
        },
    })
}

/// Returns the samples at 48 kHz in a nonempty packet (RFC 6716 section 3.1).
fn get_opus_duration(packet: &[u8]) -> u32 {
    let frame_duration = match usize::from(packet[0] >> 3) {
        config @ ..12 => [480, 960, 1920, 2880][config % 4],
        config @ ..16 => 480 << (config % 2),
        config => 120 << (config % 4),
    };
    let frame_count = match packet[0] & 3 {
        0 => 1,
        3 => packet.get(1).map_or(1, |count| count & 0x3f).max(1),
        _ => 2,
    };
    frame_duration * u32::from(frame_count)
}
