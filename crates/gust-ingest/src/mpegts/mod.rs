//! Demultiplexes the first program of an MPEG transport stream (ISO/IEC 13818-1), without I/O.
//!
//! Audio is yielded with the packet that completes it, and a picture with the start of the next.
//! The stream may be joined at any byte.

mod access_unit;
mod audio;
mod packet;
mod program;
mod stream;
mod video;

use std::convert::identity;

use gust_media::transmux::{TransmuxError, TransmuxWarning};

use crate::source::Input;
use packet::{PACKET_SIZE, Packet, SYNC_BYTE};
use program::{ASSOCIATION_PID, Format, ProgramReader, Track};
use stream::{ElementaryStream, TickUnwrapper};

/// Consecutive sync bytes that show where packets start.
const SYNC_PACKET_COUNT: usize = 4;
/// Input that may be skipped in search of a packet.
const MAX_UNSYNCHRONIZED_SIZE: usize = 256 << 10;
/// Input that may precede the program map. Broadcasts repeat it twice a second: 3 MB at 48 Mbit/s.
const MAX_UNMAPPED_SIZE: usize = 16 << 20;
/// Audio frames that may wait for the first picture: about 3 s.
const MAX_HELD_COUNT: usize = 128;

/// Why a stream cannot be demultiplexed.
#[derive(Debug, thiserror::Error)]
pub enum DemuxError {
    /// No run of sync bytes was found.
    #[error("the stream is not MPEG-TS with 188-byte packets; in ffmpeg, use -f mpegts")]
    NoPackets,
    /// No program map with a valid checksum lists audio or video.
    #[error("the MPEG-TS stream has no program with audio or video")]
    NoProgram,
    /// A track is under conditional access.
    #[error("the MPEG-TS stream is scrambled")]
    Scrambled,
    /// A picture has more than this many bytes.
    #[error("a picture in the MPEG-TS stream exceeds {0} bytes")]
    OversizedPicture(usize),
    /// The pictures cannot be timed.
    #[error("the video in the MPEG-TS stream lacks timestamps (PTS); it needs one every 0.7 s")]
    NoTimestamps,
    /// The program's audio or video is in no codec that is carried.
    #[error(transparent)]
    Codec(#[from] TransmuxError),
}

/// Call [`push_bytes`](Self::push_bytes) with the input, and [`finish`](Self::finish) at its end.
#[derive(Default)]
pub struct TransportDemuxer {
    /// Less than one packet, or than a run of them while unsynchronized.
    unread: Vec<u8>,
    is_synchronized: bool,
    /// The bytes since the last packet, and those before the first program map.
    skipped_size: usize,
    unmapped_size: usize,
    program: ProgramReader,
    /// The last continuity counter of the program association table.
    table_counter: Option<u8>,
    streams: Vec<ElementaryStream>,
    clock: TickUnwrapper,
    /// The audio since the start of the first picture, until that is complete. After a still, the stream would
    /// otherwise start without video.
    held_audio: Option<Vec<Input>>,
    has_video_packet: bool,
}

impl TransportDemuxer {
    /// Appends to `inputs` what `bytes` complete.
    pub fn push_bytes(&mut self, bytes: &[u8], inputs: &mut Vec<Input>) -> Result<(), DemuxError> {
        self.push_slice(bytes, &[], inputs)
    }

    /// The same, if the `next_bytes` have already arrived. They show whether the last packet of `bytes` is whole.
    pub fn push_slice(
        &mut self,
        bytes: &[u8],
        next_bytes: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let mut unread = std::mem::take(&mut self.unread);
        unread.extend_from_slice(bytes);
        let mut rest = &unread[..];
        while self.synchronize(&mut rest, inputs)? {
            let Some((packet, following)) = rest.split_first_chunk() else {
                break;
            };
            if let Some(size) = measure_truncated_packet(rest, next_bytes) {
                rest = &rest[size..];
                self.record_loss(inputs);
                continue;
            }
            rest = following;
            self.handle_packet(packet, inputs)?;
        }
        unread.drain(..unread.len() - rest.len());
        self.unread = unread;
        Ok(())
    }

    /// Reports that bytes are missing before the next ones. Continuity counters miss one loss in 16.
    pub fn record_loss(&mut self, inputs: &mut Vec<Input>) {
        self.unread.clear();
        self.release_audio(inputs);
        for stream in &mut self.streams {
            stream.record_loss(inputs);
        }
    }

    /// Appends the last pictures. One whose end is not marked is dropped if the stream `may_be_truncated`.
    pub fn finish(
        mut self,
        may_be_truncated: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        if self.streams.is_empty() && self.unmapped_size > 0 {
            return Err(DemuxError::NoProgram);
        }
        if self.streams.is_empty() && self.skipped_size + self.unread.len() > 0 {
            return Err(DemuxError::NoPackets);
        }
        self.release_audio(inputs);
        for stream in &mut self.streams {
            stream.finish(may_be_truncated || !self.unread.is_empty(), inputs)?;
        }
        Ok(())
    }

    /// Advances `input` to a packet. Returns `false` if that takes more input.
    fn synchronize(
        &mut self,
        input: &mut &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<bool, DemuxError> {
        if self.is_synchronized && input.first().is_some_and(|&byte| byte != SYNC_BYTE) {
            self.is_synchronized = false;
            self.record_loss(inputs);
        }
        while !self.is_synchronized {
            let Some(run) = input.get(..=(SYNC_PACKET_COUNT - 1) * PACKET_SIZE) else {
                return Ok(false);
            };
            if run
                .iter()
                .step_by(PACKET_SIZE)
                .all(|&byte| byte == SYNC_BYTE)
            {
                (self.is_synchronized, self.skipped_size) = (true, 0);
            } else if self.skipped_size == MAX_UNSYNCHRONIZED_SIZE {
                return Err(DemuxError::NoPackets);
            } else {
                (*input, self.skipped_size) = (&input[1..], self.skipped_size + 1);
            }
        }
        Ok(true)
    }

    fn handle_packet(
        &mut self,
        bytes: &[u8; PACKET_SIZE],
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        if self.streams.is_empty() {
            self.unmapped_size += PACKET_SIZE;
            if self.unmapped_size > MAX_UNMAPPED_SIZE {
                return Err(DemuxError::NoProgram);
            }
        }
        // The continuity counter of the next packet shows the loss of a damaged one.
        let Some(packet) = Packet::parse(bytes) else {
            return Ok(());
        };
        let mut warnings = Vec::<TransmuxWarning>::new();
        if let Some(tracks) = self.program.push_packet(&packet, &mut warnings)? {
            self.replace_tracks(tracks, inputs)?;
        }
        inputs.extend(warnings.into_iter().map(Input::Warning));
        if packet.pid == ASSOCIATION_PID && packet.payload.is_some() {
            let last_counter = self.table_counter.replace(packet.counter);
            let is_next = last_counter.is_none_or(|last| packet.counter == (last + 1) % 16);
            for stream in &mut self.streams {
                stream.record_table_counter(packet.counter, is_next);
            }
        }
        match (self.streams.iter()).position(|stream| stream.track.pid == packet.pid) {
            Some(_) if packet.is_scrambled && packet.payload.is_some() => {
                Err(DemuxError::Scrambled)
            }
            Some(index) => self.push_packet(index, &packet, inputs),
            None => Ok(()),
        }
    }

    /// Gives `packet` to the stream at `index`, and tells the others what it shows.
    fn push_packet(
        &mut self,
        index: usize,
        packet: &Packet,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let stream = &self.streams[index];
        if !stream.follows_join && stream.is_join(packet) {
            self.report_join(inputs);
        }
        let (stream, last_ticks) = (&mut self.streams[index], self.clock.get_last_ticks());
        let is_video = matches!(stream.track.format, Format::Video(_));
        if is_video && !std::mem::replace(&mut self.has_video_packet, true) {
            self.held_audio = Some(Vec::new());
        }
        let input_count = inputs.len();
        let destination = (self.held_audio.as_mut().filter(|_| !is_video)).unwrap_or(inputs);
        stream.push_packet(packet, &mut self.clock, destination)?;
        if !is_video
            && let Some(ticks) = self.clock.get_last_ticks()
            && last_ticks != Some(ticks)
        {
            for stream in &mut self.streams {
                stream.advance_clock(ticks, inputs);
            }
        }
        if (self.held_audio.as_ref())
            .is_some_and(|held| inputs.len() > input_count || held.len() >= MAX_HELD_COUNT)
        {
            self.release_audio(inputs);
        }
        Ok(())
    }

    fn release_audio(&mut self, inputs: &mut Vec<Input>) {
        inputs.extend(self.held_audio.take().into_iter().flatten());
    }

    fn report_join(&mut self, inputs: &mut Vec<Input>) {
        self.release_audio(inputs);
        inputs.push(Input::Join);
        for stream in &mut self.streams {
            stream.follows_join = true;
        }
    }

    fn replace_tracks(
        &mut self,
        tracks: Vec<Track>,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        let current = Vec::from_iter(self.streams.iter().map(|stream| stream.track));
        if current.len() == tracks.len() && tracks.iter().all(|track| current.contains(track)) {
            return Ok(());
        }
        self.release_audio(inputs);
        for mut removed in self
            .streams
            .extract_if(.., |stream| !tracks.contains(&stream.track))
        {
            removed.finish(true, inputs)?;
        }
        let added = tracks.into_iter().filter(|track| !current.contains(track));
        self.streams.extend(added.map(ElementaryStream::new));
        match current.is_empty() {
            true => inputs.push(Input::SharedClock),
            false => self.report_join(inputs),
        }
        Ok(())
    }
}

/// Returns the size of the packet that starts `bytes`, if another stream starts inside it. `next_bytes` follow them.
fn measure_truncated_packet(bytes: &[u8], next_bytes: &[u8]) -> Option<usize> {
    let list_sync_matches = |start: usize| {
        let offsets = (start..).step_by(PACKET_SIZE).take(SYNC_PACKET_COUNT);
        offsets.map_while(|offset| {
            let byte = (bytes.get(offset)).or_else(|| next_bytes.get(offset - bytes.len()))?;
            Some(*byte == SYNC_BYTE)
        })
    };
    let starts_run = |start: &usize| {
        list_sync_matches(*start).all(identity) && list_sync_matches(*start).count() > 1
    };
    (!list_sync_matches(0).all(identity)).then(|| (1..PACKET_SIZE).find(starts_run))?
}
