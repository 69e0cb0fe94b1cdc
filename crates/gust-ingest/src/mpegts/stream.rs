//! Reads the packetized elementary stream (PES) of one track (section 2.4.3.6).

use super::DemuxError;
use super::access_unit::PictureTimes;
use super::audio::AudioSplitter;
use super::packet::{Continuity, Packet};
use super::program::{Format, Track};
use super::video::PictureAssembler;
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
    pub fn get_last_ticks(&self) -> Option<i64> {
        self.last_ticks
    }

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
    /// By value: what that counter would mean, if the program association table has had it since that packet.
    initial_counters: [Option<Continuity>; 2],
    /// Another track has shown since then that a stream has started.
    pub follows_join: bool,
    state: State,
    consumer: Consumer,
}

enum State {
    AwaitingStart,
    Header {
        bytes: Vec<u8>,
        is_random_access: bool,
        continuity: Continuity,
    },
    /// With the stated and the unread length. Video may state none.
    Payload(Option<(usize, usize)>),
}

enum Consumer {
    Video(Box<PictureAssembler>),
    Audio(AudioSplitter),
}

impl ElementaryStream {
    pub fn new(track: Track) -> Self {
        Self {
            track,
            last_counter: None,
            last_payload: Vec::new(),
            initial_counters: [None; 2],
            follows_join: false,
            state: State::AwaitingStart,
            consumer: match track.format {
                Format::Video(codec) => {
                    Consumer::Video(PictureAssembler::new(codec, track.track_id).into())
                }
                Format::Adts => Consumer::Audio(AudioSplitter::for_adts()),
                Format::Opus { channel_count } => {
                    Consumer::Audio(AudioSplitter::for_opus(channel_count))
                }
            },
        }
    }

    pub fn record_loss(&mut self, inputs: &mut Vec<Input>) {
        self.state = State::AwaitingStart;
        match &mut self.consumer {
            Consumer::Video(assembler) => assembler.record_loss(inputs),
            Consumer::Audio(splitter) => splitter.record_loss(),
        }
    }

    pub fn finish(
        &mut self,
        may_be_truncated: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let is_short = matches!(self.state, State::Payload(Some((_, 1..))));
        match &mut self.consumer {
            Consumer::Video(assembler) => assembler.finish(may_be_truncated || is_short, inputs),
            Consumer::Audio(_) => Ok(()),
        }
    }

    /// Records that audio with the time `audio_ticks` has arrived.
    pub fn advance_clock(&mut self, audio_ticks: i64, inputs: &mut Vec<Input>) {
        if let Consumer::Video(assembler) = &mut self.consumer {
            assembler.advance_clock(audio_ticks, inputs);
        }
    }

    /// Records the continuity `counter` of a packet of the program association table, and whether it `is_next`.
    pub fn record_table_counter(&mut self, counter: u8, is_next: bool) {
        if let Some(initial) = self.initial_counters.get_mut(usize::from(counter)) {
            *initial = Some(match is_next {
                true => initial.unwrap_or(Continuity::PossiblyRestarted),
                false => Continuity::Restarted,
            });
        }
    }

    /// Returns whether `packet` is the first of its track in another stream. Its counter may continue by chance.
    pub fn is_join(&self, packet: &Packet) -> bool {
        packet.is_discontinuous
            || self.find_restart(packet) == Some(Continuity::Restarted)
            || self.check_continuity(packet) == Continuity::PossiblyRestarted
    }

    fn find_restart(&self, packet: &Packet) -> Option<Continuity> {
        (*self.initial_counters.get(usize::from(packet.counter))?).filter(|_| packet.is_unit_start)
    }

    fn check_continuity(&self, packet: &Packet) -> Continuity {
        let is_next = self.last_counter.is_none_or(|last| {
            packet.counter == (last + 1) % 16
                || packet.payload.is_none()
                || self.is_repeated(packet)
        });
        match is_next || packet.is_discontinuous {
            true => Continuity::Kept,
            false => self.find_restart(packet).unwrap_or(Continuity::Broken),
        }
    }

    pub fn push_packet(
        &mut self,
        packet: &Packet,
        clock: &mut TickUnwrapper,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let Some(mut payload) = packet.payload.filter(|_| !self.is_repeated(packet)) else {
            // A discontinuity may be declared in a packet of its own.
            self.last_counter
                .take_if(|_| packet.payload.is_none() && packet.is_discontinuous);
            return Ok(());
        };
        let continuity = match self.check_continuity(packet) {
            Continuity::Kept
                if self.follows_join && packet.is_unit_start && packet.is_random_access =>
            {
                Continuity::Restarted
            }
            continuity => continuity,
        };
        (self.last_counter, self.initial_counters) = (Some(packet.counter), [None; 2]);
        self.follows_join = false;
        payload.clone_into(&mut self.last_payload);
        let is_lost = match packet.is_unit_start {
            true => matches!(
                self.state,
                State::Header { .. } | State::Payload(Some((_, 1..)))
            ),
            false => continuity != Continuity::Kept,
        };
        if is_lost {
            self.record_loss(inputs);
        }
        if packet.is_unit_start {
            self.state = State::Header {
                bytes: Vec::new(),
                is_random_access: packet.is_random_access,
                continuity,
            };
        }
        self.read_header(&mut payload, clock, inputs);
        let State::Payload(lengths) = &mut self.state else {
            return Ok(());
        };
        // Some multiplexers state the length of a large picture modulo 2^16. Others pad after it.
        let is_video = matches!(self.consumer, Consumer::Video(_));
        lengths.take_if(|(_, unread_length)| {
            let excess = payload.get(*unread_length..).unwrap_or_default();
            is_video && excess.iter().any(|&byte| byte != 0xff)
        });
        let is_marked = match lengths {
            None => packet.is_stuffed,
            Some((length, unread_length)) => {
                payload = &payload[..payload.len().min(*unread_length)];
                *unread_length -= payload.len();
                *unread_length == 0 && *length <= MAX_UNSPLIT_SIZE
            }
        };
        match &mut self.consumer {
            Consumer::Video(assembler) => assembler.push_bytes(payload, is_marked, inputs)?,
            Consumer::Audio(splitter) => splitter.push_bytes(payload, inputs),
        }
        Ok(())
    }

    fn is_repeated(&self, packet: &Packet) -> bool {
        self.last_counter == Some(packet.counter) && packet.payload == Some(&self.last_payload)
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
            continuity,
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
            return self.record_loss(inputs);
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
                let times = presentation_ticks.map(|presentation_ticks| PictureTimes {
                    decode_ticks: read_ticks(0x40, FIXED_HEADER_SIZE + 5)
                        .unwrap_or(presentation_ticks),
                    presentation_ticks,
                });
                assembler.start_packet(times, *is_random_access, *continuity, inputs);
            }
            Consumer::Audio(splitter) => splitter.start_packet(presentation_ticks, *continuity),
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
