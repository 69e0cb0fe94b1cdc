//! Splits an audio stream into ADTS frames or Opus packets, which need not align with PES packets.

use bytes::{Buf, BytesMut};
use gust_media::transmux::{AAC_SAMPLE_RATES, Codec, Frame, TrackKind, get_opus_duration};

use super::packet::{Continuity, MAX_LOSS_TICKS, convert_to_ms};
use crate::source::Input;

const TICKS_PER_SECOND: f64 = 90_000.0;
/// The durations of the shortest Opus packet, and of an AAC frame at 8 kHz.
const MIN_FRAME_TICKS: f64 = 225.0;
const MAX_FRAME_TICKS: f64 = 11_520.0;
const ADTS_HEADER_SIZE: usize = 7;
/// 120 ms of eight channels at the highest rate are 61,200 bytes.
const MAX_OPUS_PACKET_SIZE: usize = 64 << 10;

pub(super) struct AudioSplitter {
    codec: Codec,
    /// Precedes the first frame.
    config: Option<Frame>,
    unread: BytesMut,
    /// The time of the first frame that starts at or after this offset in `unread`.
    stated_time: Option<(usize, i64)>,
    /// The last stated time that applied, and the ticks since. `None` until then, and after a loss.
    time: Option<(i64, f64)>,
    follows_loss: bool,
}

/// What the unread bytes start with.
enum Unit {
    /// `size` includes the `skipped_size` bytes that precede the codec's data.
    Frame {
        skipped_size: usize,
        size: usize,
        duration_ticks: f64,
    },
    Incomplete,
    Invalid,
}

impl AudioSplitter {
    pub fn for_adts() -> Self {
        Self {
            codec: Codec::AAC,
            config: None,
            unread: BytesMut::new(),
            stated_time: None,
            time: None,
            follows_loss: false,
        }
    }

    pub fn for_opus(channel_count: u8) -> Self {
        Self {
            codec: Codec::OPUS,
            config: Some(Frame::from_opus_layout(channel_count)),
            ..Self::for_adts()
        }
    }

    pub fn start_packet(&mut self, presentation_ticks: Option<i64>, continuity: Continuity) {
        // An earlier time still applies to the frame that is incomplete.
        self.apply_stated_time();
        let gap_ticks = (presentation_ticks.zip(self.time))
            .map(|(ticks, (base, elapsed))| ticks.wrapping_sub(base) as f64 - elapsed);
        let is_whole = match (continuity, self.unread.is_empty()) {
            (Continuity::Kept, _) | (Continuity::Restarted, true) => true,
            (Continuity::Restarted, false) => {
                gap_ticks.is_some_and(|gap| (0.0..=MAX_FRAME_TICKS).contains(&gap))
            }
            (Continuity::PossiblyRestarted, true) => gap_ticks
                .is_some_and(|gap| !(MIN_FRAME_TICKS..MAX_LOSS_TICKS as f64).contains(&gap)),
            (Continuity::Broken, true) => gap_ticks.is_some_and(|gap| gap.abs() < MIN_FRAME_TICKS),
            (_, false) => false,
        };
        if !is_whole {
            self.record_loss();
        }
        self.stated_time = presentation_ticks.map(|ticks| (self.unread.len(), ticks));
    }

    pub fn record_loss(&mut self) {
        self.follows_loss |= self.time.take().is_some();
        self.stated_time = None;
        self.unread.clear();
    }

    pub fn push_bytes(&mut self, bytes: &[u8], inputs: &mut Vec<Input>) {
        self.unread.extend_from_slice(bytes);
        loop {
            self.apply_stated_time();
            let unit = match self.codec {
                Codec::OPUS => measure_opus_unit(&self.unread),
                _ => measure_adts_frame(&self.unread),
            };
            match unit {
                Unit::Incomplete => return,
                Unit::Invalid => drop(self.take_bytes(1)),
                Unit::Frame {
                    skipped_size,
                    size,
                    duration_ticks,
                } => {
                    let data = self.take_bytes(size).freeze().slice(skipped_size..);
                    let Some((base_ticks, elapsed_ticks)) = &mut self.time else {
                        continue;
                    };
                    let timestamp_ms =
                        convert_to_ms(base_ticks.wrapping_add(*elapsed_ticks as i64));
                    *elapsed_ticks += duration_ticks;
                    inputs.extend(self.config.take().map(Input::Frame));
                    inputs.push(Input::Frame(Frame {
                        follows_loss: std::mem::take(&mut self.follows_loss),
                        ..Frame::new(TrackKind::Audio, self.codec, timestamp_ms, data)
                    }));
                }
            }
        }
    }

    fn apply_stated_time(&mut self) {
        if let Some((_, ticks)) = self.stated_time.take_if(|(offset, _)| *offset == 0) {
            self.time = Some((ticks, 0.0));
        }
    }

    fn take_bytes(&mut self, size: usize) -> BytesMut {
        if let Some((offset, _)) = &mut self.stated_time {
            *offset = offset.saturating_sub(size);
        }
        self.unread.split_to(size)
    }
}

/// ISO/IEC 13818-7 section 6.2.
fn measure_adts_frame(mut bytes: &[u8]) -> Unit {
    let available_size = bytes.len();
    let Ok(header) = bytes.try_get_uint(ADTS_HEADER_SIZE) else {
        return Unit::Incomplete;
    };
    let (size, block_count) = ((header >> 13 & 0x1fff) as usize, (header & 3) + 1);
    let has_sync_word = header >> 40 & 0xfff6 == 0xfff0;
    match AAC_SAMPLE_RATES.get((header >> 34 & 0xf) as usize) {
        Some(&sample_rate) if has_sync_word && size > ADTS_HEADER_SIZE => {
            match size <= available_size {
                true => Unit::Frame {
                    skipped_size: 0,
                    size,
                    duration_ticks: TICKS_PER_SECOND * 1024.0 * block_count as f64
                        / f64::from(sample_rate),
                },
                false => Unit::Incomplete,
            }
        }
        _ => Unit::Invalid,
    }
}

/// Reads the control header that precedes each packet in the mapping of Opus to MPEG-TS.
fn measure_opus_unit(bytes: &[u8]) -> Unit {
    let mut rest = bytes;
    let mut read_unit = || {
        let prefix = rest.try_get_u16().ok()?;
        if prefix & 0xffe0 != 0x7fe0 {
            return Some(Unit::Invalid);
        }
        let full_count = rest.iter().take_while(|&&byte| byte == 0xff).count();
        if 0xff * full_count > MAX_OPUS_PACKET_SIZE {
            return Some(Unit::Invalid);
        }
        rest.advance(full_count);
        let packet_size = 0xff * full_count + usize::from(rest.try_get_u8().ok()?);
        // The timestamps cover the samples to trim from the start and the end.
        rest.split_off(..2 * (prefix & 0x18).count_ones() as usize)?;
        if prefix & 0x04 != 0 {
            let extension_size = rest.try_get_u8().ok()?;
            rest.split_off(..usize::from(extension_size))?;
        }
        let skipped_size = bytes.len() - rest.len();
        Some(match rest.get(..packet_size)? {
            [] => Unit::Invalid,
            packet => Unit::Frame {
                skipped_size,
                size: skipped_size + packet_size,
                duration_ticks: TICKS_PER_SECOND * f64::from(get_opus_duration(packet)) / 48_000.0,
            },
        })
    };
    read_unit().unwrap_or(Unit::Incomplete)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_opus_packet_beyond_the_limit_is_not_awaited() {
        let measure_header = |size: usize| {
            measure_opus_unit(&[&[0x7f, 0xe0], &vec![0xff; size / 0xff][..], &[0]].concat())
        };
        assert!(matches!(
            measure_header(MAX_OPUS_PACKET_SIZE),
            Unit::Incomplete
        ));
        assert!(matches!(
            measure_header(MAX_OPUS_PACKET_SIZE + 0xff),
            Unit::Invalid
        ));
    }
}
