//! Configures Opus from an identification header or, if the sequence header is empty, from the
//! `MultichannelConfig` of Enhanced RTMP.

use bytes::Buf;
use mp4_atom as atom;

use super::frame::{Codec, Content, Frame, TrackKind};
use super::report::{TransmuxError, TransmuxWarning, Warnings};

const ORDER_CUSTOM: u8 = 2;
const FAMILY_VORBIS: u8 = 1;
const FAMILY_DISCRETE: u8 = 255;
/// The values of `AudioChannel` for the left and right back speakers, and for those at the sides.
const BACK_SPEAKERS: [u8; 2] = [4, 5];
const SIDE_SPEAKERS: [u8; 2] = [9, 10];
/// For 3 to 8 channels: the coupled streams and the channel mapping of libopus, and the `AudioChannel` of
/// each output channel (RFC 7845 section 5.1.1.2).
const SURROUND_LAYOUTS: [(u8, &[u8], &[u8]); 6] = [
    (1, &[0, 2, 1], &[0, 2, 1]),
    (2, &[0, 1, 2, 3], &[0, 1, 4, 5]),
    (2, &[0, 4, 1, 2, 3], &[0, 2, 1, 4, 5]),
    (2, &[0, 4, 1, 2, 3, 5], &[0, 2, 1, 4, 5, 3]),
    (3, &[0, 4, 1, 2, 3, 5, 6], &[0, 2, 1, 9, 10, 8, 3]),
    (3, &[0, 6, 1, 2, 3, 4, 5, 7], &[0, 2, 1, 9, 10, 4, 5, 3]),
];

/// The headers of the current sequence, which may arrive in either order.
#[derive(Debug, Default)]
pub(super) struct OpusHeaders {
    /// `Some(None)` after an empty sequence header.
    identification: Option<Option<atom::Dops>>,
    /// From a `MultichannelConfig`.
    layout: Option<atom::Dops>,
    /// A frame has followed `layout`, so it does not apply to the next sequence.
    is_layout_used: bool,
}

impl OpusHeaders {
    pub fn push_sequence_header(&mut self, data: &[u8]) -> Result<(), TransmuxError> {
        let parse_header =
            || parse_opus_header(data).ok_or(TransmuxError::InvalidConfig("Opus sequence header"));
        self.identification = Some((!data.is_empty()).then(parse_header).transpose()?);
        self.layout.take_if(|_| self.is_layout_used);
        Ok(())
    }

    pub fn push_multichannel_config(&mut self, mut data: &[u8]) -> Result<(), TransmuxError> {
        let (order, channel_count) = (data.try_get_u8()?, data.try_get_u8()?);
        let speakers = data
            .get(..channel_count.into())
            .filter(|_| order == ORDER_CUSTOM);
        self.layout = (channel_count > 0).then(|| describe_layout(channel_count, speakers));
        self.is_layout_used = false;
        Ok(())
    }

    pub fn record_frame(&mut self) {
        self.is_layout_used = true;
    }

    /// Returns the configuration, once a sequence header has arrived.
    pub fn get_config(&self, warnings: &mut Warnings) -> Option<atom::Dops> {
        self.identification.clone()?.or_else(|| {
            // A stereo decoder also plays mono packets.
            let config = self.layout.clone().unwrap_or(describe_layout(2, None));
            if config.channel_mapping.is_some() {
                warnings.add_warning(TransmuxWarning::GuessedOpusStreams(
                    config.output_channel_count,
                ));
            }
            Some(config)
        })
    }
}

impl Frame {
    /// Creates the configuration of Opus whose `channel_count` channels are coded as libopus codes them.
    pub fn from_opus_layout(channel_count: u8) -> Self {
        let mut header = [
            &b"OpusHead\x01"[..],
            &[channel_count, 0, 0],
            &48_000_u32.to_le_bytes(),
            &[0, 0],
        ]
        .concat();
        match describe_layout(channel_count, None).channel_mapping {
            Some(mapping) => {
                header.extend([mapping.family, mapping.stream_count, mapping.coupled_count]);
                header.extend(mapping.channel_mapping);
            }
            None => header.push(0),
        }
        Self {
            content: Content::Config,
            ..Self::new(TrackKind::Audio, Codec::OPUS, 0, header.into())
        }
    }
}

/// A `MultichannelConfig` does not state which channels share a stream, so this assumes the choice of libopus.
/// `speakers` names the speaker of each channel, if their order is custom.
fn describe_layout(channel_count: u8, speakers: Option<&[u8]>) -> atom::Dops {
    let channel_mapping = usize::from(channel_count).checked_sub(3).map(|index| {
        let (family, coupled_count, channel_mapping) = match SURROUND_LAYOUTS.get(index) {
            Some(&(coupled_count, mapping, outputs)) => {
                let find_channel = |&output| Some(mapping[find_speaker(speakers?, output)?]);
                let custom = outputs.iter().map(find_channel).collect::<Option<_>>();
                (
                    FAMILY_VORBIS,
                    coupled_count,
                    custom.unwrap_or(mapping.to_vec()),
                )
            }
            None => (FAMILY_DISCRETE, 0, (0..channel_count).collect()),
        };
        atom::OpusChannelMapping {
            family,
            stream_count: channel_count - coupled_count,
            coupled_count,
            channel_mapping,
        }
    });
    atom::Dops {
        output_channel_count: channel_count,
        pre_skip: 0,
        input_sample_rate: 48_000,
        output_gain: 0,
        channel_mapping,
    }
}

/// Returns the index in `speakers` that feeds `output`. Side speakers stand in for absent back speakers.
fn find_speaker(speakers: &[u8], output: u8) -> Option<usize> {
    let find_index = |expected: u8| speakers.iter().position(|&speaker| speaker == expected);
    find_index(output).or_else(|| {
        find_index(SIDE_SPEAKERS[BACK_SPEAKERS.iter().position(|&back| back == output)?])
    })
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
pub fn get_opus_duration(packet: &[u8]) -> u32 {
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
