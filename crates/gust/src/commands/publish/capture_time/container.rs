//! Finds the media time in a byte stream that is MPEG-TS, FLV, Matroska or fragmented MP4.
//!
//! Only MPEG-TS can be joined in the middle. The others are recognized by their first bytes.

use std::time::Duration;

use bytes::Buf;
use gust_media::transmux::unwrap_flv_timestamp;

use super::transport_stream;

/// The most that is held of one element. A `trun` of this size has over 60,000 samples.
const MAX_ELEMENT_SIZE: usize = 1 << 20;
const FLV_HEADER_SIZE: u64 = 13;
/// The header of a tag, and the size field that follows its data.
const FLV_TAG_OVERHEAD: u64 = 15;
/// Matroska element IDs (RFC 9559).
const SEGMENT: u64 = 0x1853_8067;
const INFO: u64 = 0x1549_a966;
const TIMESTAMP_SCALE: u64 = 0x2a_d7b1;
const CLUSTER: u64 = 0x1f43_b675;
const CLUSTER_TIMESTAMP: u64 = 0xe7;
const SIMPLE_BLOCK: u64 = 0xa3;

#[derive(Debug, Default)]
pub struct ContainerClock {
    transport_stream: transport_stream::ClockReader,
    format: Format,
    unread: Vec<u8>,
    skipped_size: u64,
    first_time: Option<Duration>,
    latest_time: Option<Duration>,
}

#[derive(Debug, Default, PartialEq)]
enum Format {
    #[default]
    Undetected,
    Other,
    /// With the time of the last tag.
    Flv(Option<u64>),
    Matroska {
        tick_ns: u64,
        cluster_ticks: u64,
    },
    Mp4(FirstTrack),
}

#[derive(Debug, Default, PartialEq)]
struct FirstTrack {
    timescale: Option<u32>,
    /// The default sample duration of the current `traf`, if that belongs to track 1.
    default_duration: Option<u32>,
    start_ticks: u64,
}

/// The distance to the next element, and the media time that this one shows.
type Element = (u64, Option<Duration>);

impl ContainerClock {
    /// Returns the time since the stream's first timestamp, if `bytes` complete a later one.
    pub fn read_clock(&mut self, bytes: &[u8]) -> Option<Duration> {
        if self.format == Format::Other {
            return self.transport_stream.read_clock(bytes);
        }
        self.unread.extend_from_slice(bytes);
        let (mut input, previous_time) = (&self.unread[..], self.latest_time);
        loop {
            let size = self.skipped_size.min(input.len() as u64);
            input.advance(size as usize);
            self.skipped_size -= size;
            let Some((size, time)) = self.format.read_element(input) else {
                break;
            };
            self.skipped_size = size;
            (self.first_time, self.latest_time) =
                (self.first_time.or(time), self.latest_time.max(time));
        }
        self.unread = input.to_vec();
        if self.format == Format::Other || self.unread.len() > MAX_ELEMENT_SIZE {
            self.format = Format::Other;
            return self
                .transport_stream
                .read_clock(&std::mem::take(&mut self.unread));
        }
        let time = self
            .latest_time
            .filter(|_| self.latest_time > previous_time)?;
        Some(time - self.first_time?).filter(|time| time.as_secs() <= u32::MAX.into())
    }
}

impl Format {
    /// Returns `None` if `input` is too short.
    fn read_element(&mut self, mut input: &[u8]) -> Option<Element> {
        match self {
            Self::Undetected => {
                *self = match input.first_chunk::<8>()? {
                    [b'F', b'L', b'V', 1, ..] => Self::Flv(None),
                    [0x1a, 0x45, 0xdf, 0xa3, ..] => Self::Matroska {
                        tick_ns: 1_000_000,
                        cluster_ticks: 0,
                    },
                    [.., b'f', b't', b'y', b'p'] => Self::Mp4(FirstTrack::default()),
                    _ => Self::Other,
                };
                Some((FLV_HEADER_SIZE * u64::from(*self == Self::Flv(None)), None))
            }
            Self::Other => None,
            Self::Flv(last_ms) => {
                let (tag_type, size) = (input.try_get_u8().ok()?, input.try_get_uint(3).ok()?);
                let timestamp_ms = input.try_get_u32().ok()?.rotate_right(8);
                let time_ms =
                    unwrap_flv_timestamp(timestamp_ms, last_ms.unwrap_or(timestamp_ms.into()));
                let time = matches!(tag_type, 8 | 9)
                    .then(|| Duration::from_millis(*last_ms.insert(time_ms)));
                if !matches!(tag_type, 8 | 9 | 18) {
                    *self = Self::Other;
                }
                Some((size + FLV_TAG_OVERHEAD, time))
            }
            Self::Matroska {
                tick_ns,
                cluster_ticks,
            } => read_matroska_element(input, tick_ns, cluster_ticks),
            Self::Mp4(track) => track.read_box(input),
        }
    }
}

fn read_matroska_element(
    mut input: &[u8],
    tick_ns: &mut u64,
    cluster_ticks: &mut u64,
) -> Option<Element> {
    let mut read_variable_integer = || {
        let length = (input.first()?.leading_zeros() + 1).min(8);
        Some((input.try_get_uint(length as usize).ok()?, u64::from(length)))
    };
    let ((id, id_length), (size, size_length)) =
        (read_variable_integer()?, read_variable_integer()?);
    let (header_size, size) = (id_length + size_length, size % (1 << (7 * size_length)));
    let mut time = None;
    match id {
        SEGMENT | INFO | CLUSTER => return Some((header_size, None)),
        TIMESTAMP_SCALE if size <= 8 => *tick_ns = input.try_get_uint(size as usize).ok()?,
        CLUSTER_TIMESTAMP if size <= 8 => {
            *cluster_ticks = input.try_get_uint(size as usize).ok()?
        }
        SIMPLE_BLOCK => {
            read_variable_integer()?;
            let ticks = cluster_ticks.saturating_add_signed(input.try_get_i16().ok()?.into());
            time = ticks.checked_mul(*tick_ns).map(Duration::from_nanos);
        }
        _ => {}
    }
    Some((header_size + size, time))
}

impl FirstTrack {
    /// ISO/IEC 14496-12. A fragment is written once it is complete, so its time is that of its end.
    fn read_box(&mut self, mut input: &[u8]) -> Option<Element> {
        let (size, kind) = (input.try_get_u32().ok()?, input.try_get_u32().ok()?);
        let flags = input.try_get_u32().ok()?;
        let time_size = if flags >> 24 == 1 { 8 } else { 4 };
        let measure_fields = |mask: u32| 4 * (flags & mask).count_ones() as usize;
        let read_field = |offset: usize| input.get(offset..)?.try_get_u32().ok();
        let mut time = None;
        match (&kind.to_be_bytes(), self.default_duration) {
            // Only a file without fragments has a box of 64-bit or open size.
            _ if size < 8 => return Some((u64::MAX, None)),
            (b"moov" | b"trak" | b"mdia" | b"moof" | b"traf", _) => return Some((8, None)),
            (b"mdhd", _) => self.timescale = self.timescale.or(Some(read_field(2 * time_size)?)),
            (b"tfhd", _) => {
                let offset = 4 + 2 * measure_fields(0x1) + measure_fields(0x2);
                let duration = if flags & 0x8 == 0 {
                    0
                } else {
                    read_field(offset)?
                };
                self.default_duration = (read_field(0)? == 1).then_some(duration);
            }
            (b"tfdt", Some(_)) => self.start_ticks = input.try_get_uint(time_size).ok()?,
            (b"trun", Some(default_duration)) => {
                let (sample_count, start) = (read_field(0)?, 4 + measure_fields(0x5));
                let read_duration =
                    |index| read_field(start + index * measure_fields(0xf00)).map(u64::from);
                let ticks = match flags & 0x100 {
                    0 => u64::from(sample_count) * u64::from(default_duration),
                    _ => (0..sample_count as usize)
                        .rev()
                        .map(read_duration)
                        .sum::<Option<u64>>()?,
                };
                self.start_ticks = self.start_ticks.saturating_add(ticks);
                time =
                    Duration::from_secs(self.start_ticks).checked_div(self.timescale.unwrap_or(0));
            }
            _ => {}
        }
        Some((size.into(), time))
    }
}
