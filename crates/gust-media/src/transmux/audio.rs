//! Extracts AAC frames, raw or in ADTS, and Opus packets from the messages of an audio track.

use bytes::{Buf, Bytes};

use super::flv::take_bytes;
use super::format::TrackFormat;
use super::frame::{Codec, Content, Frame};
use super::opus::{OpusHeaders, get_opus_duration};
use super::report::{TransmuxError, TransmuxWarning, Warnings};
use crate::aac::{AacConfig, OBJECT_TYPE_LOW_COMPLEXITY, SAMPLE_RATES, get_program_config_length};
use crate::bits::{BitReader, pack_bits};
use crate::mp4::Sample;

const ADTS_HEADER_SIZE: usize = 7;

#[derive(Debug, Default)]
pub(super) struct AudioParser {
    format: Option<TrackFormat>,
    aac_config: Option<AacConfig>,
    opus_headers: OpusHeaders,
}

impl AudioParser {
    pub fn get_format(&self) -> Option<&TrackFormat> {
        self.format.as_ref()
    }

    /// Returns the samples of `frame`, or `None` if their format is unknown.
    pub fn push_frame(
        &mut self,
        frame: &Frame,
        warnings: &mut Warnings,
    ) -> Result<Option<Vec<Sample>>, TransmuxError> {
        let data = frame.data.clone();
        match (frame.codec, frame.content) {
            (Codec::AAC, Content::Config) if !is_adts(&data) => {
                self.set_aac_config(&data, warnings)?
            }
            // AAC describes its own channel layout.
            (Codec::AAC, Content::Metadata) => {}
            (Codec::AAC, _) => return self.split_aac_frames(data, warnings),
            (Codec::OPUS, Content::Coded { .. }) => {
                self.opus_headers.record_frame();
                let sample = Sample::from_audio(data, get_opus_duration(&frame.data));
                let is_configured = self.format.is_some() && self.aac_config.is_none();
                return Ok(is_configured.then(|| vec![sample]));
            }
            (Codec::OPUS, content) => {
                warnings.add_warning(TransmuxWarning::Opus);
                match content {
                    Content::Config => self.opus_headers.push_sequence_header(&data)?,
                    _ => self.opus_headers.push_multichannel_config(&data)?,
                }
                if let Some(config) = self.opus_headers.get_config(warnings) {
                    (self.format, self.aac_config) = (Some(TrackFormat::from_opus(config)?), None);
                }
            }
            (codec, _) => return Err(TransmuxError::AudioCodec(codec.format_name())),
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
