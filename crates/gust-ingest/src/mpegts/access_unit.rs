//! Splits an H.264 or HEVC byte stream into pictures, and gives each the timestamp of its PES packet.
//!
//! Packets of either layer may start and end anywhere, so only the start of the next access unit ends a picture.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use gust_media::transmux::{Codec, PictureStart, UnitClassifier, UnitRole};

const START_CODE: [u8; 3] = [0, 0, 1];
/// A start code and the zero byte before it can span this many PES packets.
const RECENT_PACKET_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PictureTimes {
    pub decode_ticks: i64,
    pub presentation_ticks: i64,
}

/// The frame of one access unit, or of the two of a pair of fields.
pub(super) struct AccessUnit {
    pub data: Bytes,
    pub times: Option<PictureTimes>,
    /// The random access indicator of the packet with those times.
    pub is_random_access: bool,
    /// `None` if no slice starts the picture.
    pub start: Option<PictureStart>,
}

/// The header of a PES packet. Here and below, an offset counts from the start of the byte stream.
#[derive(Clone, Copy, Default)]
struct PesHeader {
    offset: u64,
    times: Option<PictureTimes>,
    is_random_access: bool,
    /// Its payload starts with a NAL unit.
    is_aligned: bool,
}

#[derive(Clone, Copy)]
struct UnitStart {
    /// Of the first byte of the start code, and of the NAL header.
    offset: u64,
    header_offset: u64,
    packet: PesHeader,
}

/// The access unit at the start of the unread bytes.
#[derive(Default)]
struct OpenPicture {
    /// The packet whose times it has taken.
    packet: Option<PesHeader>,
    /// The packet in which its slices start.
    slice_packet: Option<PesHeader>,
    start: Option<PictureStart>,
    part_count: u32,
    /// Where the next access unit starts, unless a further slice of this one follows.
    end: Option<UnitStart>,
}

pub(super) struct AccessUnitSplitter {
    codec: Codec,
    classifier: UnitClassifier,
    unread: BytesMut,
    unread_offset: u64,
    /// No further start code begins before this.
    scanned_offset: u64,
    /// Newest first.
    packets: VecDeque<PesHeader>,
    /// The times of the packets up to this offset belong to a picture.
    claimed_offset: Option<u64>,
    unclassified_unit: Option<UnitStart>,
    /// `None` until an access unit starts.
    picture: Option<OpenPicture>,
    /// The offset of the latest slice that continues a frame.
    later_slice_offset: Option<u64>,
    /// The slices of the previous picture started in an aligned packet.
    was_aligned: bool,
}

impl AccessUnitSplitter {
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            classifier: UnitClassifier::default(),
            unread: BytesMut::new(),
            unread_offset: 0,
            scanned_offset: 0,
            packets: VecDeque::new(),
            claimed_offset: None,
            unclassified_unit: None,
            picture: None,
            later_slice_offset: None,
            was_aligned: false,
        }
    }

    pub fn get_unread_size(&self) -> usize {
        self.unread.len()
    }

    pub fn get_end_offset(&self) -> u64 {
        self.unread_offset + self.unread.len() as u64
    }

    pub fn get_later_slice_offset(&self) -> Option<u64> {
        self.later_slice_offset
    }

    pub fn start_packet(&mut self, times: Option<PictureTimes>, is_random_access: bool) {
        let offset = self.get_end_offset();
        // A packet without a payload passes its times on.
        let empty = self.packets.pop_front_if(|packet| packet.offset == offset);
        self.packets.truncate(RECENT_PACKET_COUNT - 1);
        self.packets.push_front(PesHeader {
            offset,
            times: times.or(empty.and_then(|packet| packet.times)),
            is_random_access,
            is_aligned: false,
        });
    }

    /// Appends to `units` the pictures whose end `bytes` prove.
    pub fn push_bytes(&mut self, bytes: &[u8], units: &mut Vec<AccessUnit>) {
        self.unread.extend_from_slice(bytes);
        while let Some(index) = self.find_start_code() {
            let code_offset = self.unread_offset + index as u64;
            let has_zero_byte = index > 0 && self.unread[index - 1] == 0;
            let offset = code_offset - u64::from(has_zero_byte);
            self.classify_unit(Some(offset), units);
            let offset = match self.is_zero_byte_trailing(code_offset) {
                true => code_offset,
                false => offset,
            };
            let packet = self.packets.iter_mut().find(|it| it.offset <= offset);
            self.scanned_offset = code_offset + START_CODE.len() as u64;
            self.unclassified_unit = Some(UnitStart {
                offset,
                header_offset: self.scanned_offset,
                packet: packet.map_or_else(PesHeader::default, |packet| {
                    packet.is_aligned |= packet.offset == offset;
                    *packet
                }),
            });
        }
        let incomplete_offset = (self.get_end_offset()).saturating_sub(START_CODE.len() as u64 - 1);
        self.scanned_offset = self.scanned_offset.max(incomplete_offset);
        self.classify_unit(None, units);
    }

    /// Ends the stream, or a part of it. The last picture is appended to `units` only if it `is_complete`. Returns
    /// whether a picture was dropped.
    pub fn finish(&mut self, is_complete: bool, units: &mut Vec<AccessUnit>) -> bool {
        let end_offset = self.get_end_offset();
        self.classify_unit(Some(end_offset), units);
        let last = self.take_picture(end_offset, None);
        self.scanned_offset = end_offset;
        self.packets.clear();
        let is_dropped = last.is_some() && !is_complete;
        units.extend(last.filter(|_| is_complete));
        is_dropped
    }

    /// Returns whether the start code at `code_offset` begins a packet with times, and the packet before it has none
    /// left. Some multiplexers leave the zero byte of a start code there, with the previous picture.
    fn is_zero_byte_trailing(&self, code_offset: u64) -> bool {
        let mut packets = self.packets.iter().skip_while(|it| it.offset > code_offset);
        (packets.next()).is_some_and(|it| it.offset == code_offset && it.times.is_some())
            && (packets.next())
                .is_none_or(|it| it.times.is_none() || Some(it.offset) <= self.claimed_offset)
    }

    fn find_start_code(&self) -> Option<usize> {
        let start = (self.scanned_offset - self.unread_offset) as usize;
        let mut ones = memchr::memchr_iter(1, &self.unread[start..]);
        let index =
            ones.find(|&index| self.unread[start..=start + index].ends_with(&START_CODE))?;
        Some(start + index + 1 - START_CODE.len())
    }

    /// Handles the newest NAL unit, if enough of it has arrived. It is complete if it has an `end_offset`.
    fn classify_unit(&mut self, end_offset: Option<u64>, units: &mut Vec<AccessUnit>) {
        let Some(unit) = self.unclassified_unit else {
            return;
        };
        let [start, end] = [
            unit.header_offset,
            end_offset.unwrap_or(self.get_end_offset()),
        ]
        .map(|offset| (offset - self.unread_offset) as usize);
        let bytes = &self.unread[start..end.max(start)];
        if let Some(role) = (self.classifier).classify_unit(self.codec, bytes, end_offset.is_some())
        {
            self.unclassified_unit = None;
            self.add_unit(unit, role, units);
        }
    }

    fn add_unit(&mut self, unit: UnitStart, role: UnitRole, units: &mut Vec<AccessUnit>) {
        let can_start = !matches!(role, UnitRole::LaterSlice | UnitRole::Suffix);
        let boundary = match &mut self.picture {
            None => can_start.then_some(unit),
            Some(picture) if can_start && picture.slice_packet.is_some() => {
                // Some encoders append SEI or parameter sets to a picture.
                let is_aligned = |unit: &UnitStart| unit.offset == unit.packet.offset;
                (picture.end).take_if(|end| {
                    !is_aligned(end) && (is_aligned(&unit) || role == UnitRole::Delimiter)
                });
                let end = *picture.end.get_or_insert(unit);
                let is_timed = end.packet.times.is_some()
                    && Some(end.packet.offset) > self.claimed_offset
                    && end.packet.times != picture.packet.and_then(|packet| packet.times);
                let is_complete =
                    (picture.start).is_none_or(|start| picture.part_count >= start.part_count);
                (role != UnitRole::Prefix && (is_complete || is_timed)).then_some(end)
            }
            Some(_) => None,
        };
        if let Some(boundary) = boundary {
            units.extend(self.take_picture(boundary.offset, Some(boundary.packet)));
            self.picture = Some(OpenPicture {
                packet: self.claim_times(boundary.packet),
                ..OpenPicture::default()
            });
        }
        let Some(picture) = &mut self.picture else {
            return;
        };
        if let UnitRole::FirstSlice(_) | UnitRole::LaterSlice = role {
            if picture.slice_packet.is_some() {
                self.later_slice_offset = Some(picture.end.take().unwrap_or(unit).offset);
            }
            picture.slice_packet.get_or_insert(unit.packet);
        }
        if let UnitRole::FirstSlice(start) = role {
            picture.start.get_or_insert(start);
            picture.part_count += 1;
        }
    }

    /// Returns `packet` if it has times that belong to no picture yet. They are those of the first access unit that
    /// starts in it (ISO/IEC 13818-1 section 2.4.3.7).
    fn claim_times(&mut self, packet: PesHeader) -> Option<PesHeader> {
        let is_free = packet.times.is_some() && Some(packet.offset) > self.claimed_offset;
        self.claimed_offset = self.claimed_offset.max(Some(packet.offset));
        is_free.then_some(packet)
    }

    /// Removes the bytes before `end_offset`, and returns them if they hold a picture. The next one starts in
    /// `next_packet`.
    fn take_picture(
        &mut self,
        end_offset: u64,
        next_packet: Option<PesHeader>,
    ) -> Option<AccessUnit> {
        let data = (self.unread).split_to((end_offset - self.unread_offset) as usize);
        self.unread_offset = end_offset;
        let picture = self.picture.take()?;
        // Some multiplexers state the times with the slices, and send the units before them in the previous packet.
        let slice_packet = picture.slice_packet?;
        let was_aligned = std::mem::replace(&mut self.was_aligned, slice_packet.is_aligned);
        let is_for_slices = next_packet.is_none_or(|next| next.offset != slice_packet.offset)
            || (picture.packet.is_none() && slice_packet.is_aligned && was_aligned);
        let packet = (is_for_slices
            .then(|| self.claim_times(slice_packet))
            .flatten())
        .or(picture.packet);
        Some(AccessUnit {
            data: data.freeze(),
            times: packet.and_then(|packet| packet.times),
            is_random_access: packet.is_some_and(|packet| packet.is_random_access),
            start: picture.start,
        })
    }
}
