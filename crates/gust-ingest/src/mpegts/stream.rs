//! Reads the packetized elementary stream (PES) of one track (section 2.4.3.6).

use super::DemuxError;
use super::audio::AudioSplitter;
use super::packet::Packet;
use super::program::{Format, Track};
use super::video::{PictureAssembler, PictureTimes};
use crate::source::Input;

const TIMESTAMP_BIT_COUNT: u32 = 33;
/// The header up to `PES_header_data_length`.
const FIXED_HEADER_SIZE: usize = 9;
/// The bytes of the fixed header that `PES_packet_length` does not count.
const UNCOUNTED_SIZE: usize = 6;
/// A multiplexer splits a picture that exceeds the 16-bit length, so a packet near that limit may be no end.
const MAX_UNSPLIT_SIZE: usize = 60_000;

/// Removes the wraparound of the 90 kHz clock, which comes every 26.5 hours.
#[derive(Default)]
pub(super) struct TickUnwrapper {
    last_ticks: Option<i64>,
}

impl TickUnwrapper {
    fn unwrap_ticks(&mut self, timestamp: i64) -> i64 {
        let last_ticks = self.last_ticks.unwrap_or(timestamp);
        let shift = i64::BITS - TIMESTAMP_BIT_COUNT;
        let step = (timestamp.wrapping_sub(last_ticks) << shift) >> shift;
        *self.last_ticks.insert(last_ticks.wrapping_add(step))
    }
}

pub(super) struct ElementaryStream {
    pub track: Track,
    /// The continuity counter and payload of the last packet, which may be sent twice.
    last_counter: Option<u8>,
    last_payload: Vec<u8>,
    state: State,
    consumer: Consumer,
}

enum State {
    AwaitingStart,
    Header {
        bytes: Vec<u8>,
        is_random_access: bool,
    },
    /// With the stated and the unread length. Video may state none.
    Payload(Option<(usize, usize)>),
}

enum Consumer {
    Video(PictureAssembler),
    Audio(AudioSplitter),
}

impl ElementaryStream {
    pub fn new(track: Track) -> Self {
        Self {
            track,
            last_counter: None,
            last_payload: Vec::new(),
            state: State::AwaitingStart,
            consumer: match track.format {
                Format::Video(codec) => {
                    Consumer::Video(PictureAssembler::new(codec, track.track_id))
                }
                Format::Adts => Consumer::Audio(AudioSplitter::for_adts()),
                Format::Opus { channel_count } => {
                    Consumer::Audio(AudioSplitter::for_opus(channel_count))
                }
            },
        }
    }

    pub fn record_loss(&mut self) {
        self.state = State::AwaitingStart;
        match &mut self.consumer {
            Consumer::Video(assembler) => assembler.record_loss(),
            Consumer::Audio(splitter) => splitter.record_loss(),
        }
    }

    pub fn finish(&mut self, may_be_truncated: bool, inputs: &mut Vec<Input>) {
        let is_short = matches!(self.state, State::Payload(Some((_, 1..))));
        if let Consumer::Video(assembler) = &mut self.consumer {
            assembler.finish(may_be_truncated || is_short, inputs);
        }
    }

    pub fn push_packet(
        &mut self,
        packet: &Packet,
        clock: &mut TickUnwrapper,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let last_counter = self.last_counter.replace(packet.counter);
        if last_counter == self.last_counter && self.last_payload == packet.payload {
            return Ok(());
        }
        packet.payload.clone_into(&mut self.last_payload);
        let is_short = matches!(
            self.state,
            State::Header { .. } | State::Payload(Some((_, 1..)))
        );
        if last_counter
            .zip(packet.previous_counter)
            .is_some_and(|(actual, expected)| actual != expected)
            || (packet.is_unit_start && is_short)
        {
            self.record_loss();
        }
        if packet.is_unit_start {
            self.state = State::Header {
                bytes: Vec::new(),
                is_random_access: packet.is_random_access,
            };
        }
        let mut payload = packet.payload;
        self.read_header(&mut payload, clock, inputs);
        let is_possible_end = match &mut self.state {
            State::Payload(None) => packet.is_stuffed,
            State::Payload(Some((length, unread_length @ 1..))) => {
                payload = &payload[..payload.len().min(*unread_length)];
                *unread_length -= payload.len();
                *unread_length == 0 && *length <= MAX_UNSPLIT_SIZE
            }
            _ => return Ok(()),
        };
        match &mut self.consumer {
            Consumer::Video(assembler) => assembler.push_bytes(payload, is_possible_end, inputs)?,
            Consumer::Audio(splitter) => splitter.push_bytes(payload, inputs),
        }
        Ok(())
    }

    /// Removes from `payload` what belongs to the header, and starts the PES packet if that completes it.
    fn read_header(
        &mut self,
        payload: &mut &[u8],
        clock: &mut TickUnwrapper,
        inputs: &mut Vec<Input>,
    ) {
        let State::Header {
            bytes,
            is_random_access,
        } = &mut self.state
        else {
            return;
        };
        let previous_size = bytes.len();
        bytes.extend_from_slice(payload);
        let Some(header) = (bytes.get(FIXED_HEADER_SIZE - 1))
            .and_then(|&length| bytes.get(..FIXED_HEADER_SIZE + usize::from(length)))
        else {
            return;
        };
        *payload = &payload[header.len() - previous_size..];
        let stated_length = usize::from(u16::from_be_bytes([header[4], header[5]]));
        let length = (stated_length + UNCOUNTED_SIZE).checked_sub(header.len());
        if !header.starts_with(&[0, 0, 1]) || (stated_length > 0 && length.is_none()) {
            return self.record_loss();
        }
        let mut read_ticks = |flag: u8, offset: usize| {
            let field = header
                .get(offset..)?
                .first_chunk()
                .filter(|_| header[7] & flag != 0)?;
            Some(clock.unwrap_ticks(parse_timestamp(field)))
        };
        let presentation_ticks = read_ticks(0x80, FIXED_HEADER_SIZE);
        match &mut self.consumer {
            Consumer::Video(assembler) => {
                if let Some(presentation_ticks) = presentation_ticks {
                    let decode_ticks =
                        read_ticks(0x40, FIXED_HEADER_SIZE + 5).unwrap_or(presentation_ticks);
                    let times = PictureTimes {
                        decode_ticks,
                        presentation_ticks,
                    };
                    assembler.start_picture(times, *is_random_access, inputs);
                }
            }
            Consumer::Audio(splitter) => splitter.start_packet(presentation_ticks),
        }
        self.state = State::Payload(length.map(|length| (length, length)));
    }
}

/// Removes the marker bits.
fn parse_timestamp(field: &[u8; 5]) -> i64 {
    let bits = field
        .iter()
        .fold(0, |bits, &byte| bits << 8 | i64::from(byte));
    (bits >> 33 & 0x7) << 30 | (bits >> 17 & 0x7fff) << 15 | bits >> 1 & 0x7fff
}
