//! Selects the tracks of the first program from the program association and map tables (section 2.4.4).

use bytes::Buf;
use crc::{CRC_32_MPEG_2, Crc};
use gust_media::transmux::{
    Codec, MAX_TRANSCODED_COUNT, TrackKind, TransmuxError, TransmuxWarning,
};

use super::packet::{Packet, read_pid};

const CHECKSUM: Crc<u32> = Crc::<u32>::new(&CRC_32_MPEG_2);
pub(super) const ASSOCIATION_PID: u16 = 0;
const ASSOCIATION_TABLE: u8 = 0;
const MAP_TABLE: u8 = 2;
const PRIVATE_DATA: u8 = 0x06;
const REGISTRATION_DESCRIPTOR: u8 = 0x05;
const LANGUAGE_DESCRIPTOR: u8 = 0x0a;
const EXTENSION_DESCRIPTOR: u8 = 0x7f;
const OPUS_EXTENSION: u8 = 0x80;
/// The main track, and as many renditions as a transcoder may add.
const MAX_VIDEO_TRACK_COUNT: usize = 1 + MAX_TRANSCODED_COUNT;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Track {
    pub pid: u16,
    pub track_id: u8,
    pub format: Format,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Video(Codec),
    Adts,
    Opus { channel_count: u8 },
}

#[derive(Default)]
pub(super) struct ProgramReader {
    association: SectionReader,
    /// The number of the selected program, and the PID of its map.
    program: Option<(u16, u16)>,
    map: SectionReader,
}

impl ProgramReader {
    /// Returns the tracks to carry, if `packet` completes a program map that has any.
    pub fn push_packet(
        &mut self,
        packet: &Packet,
        warnings: &mut Vec<TransmuxWarning>,
    ) -> Result<Option<Vec<Track>>, TransmuxError> {
        if packet.pid == ASSOCIATION_PID {
            for section in self.association.push_packet(packet) {
                if let Some((_, body)) = parse_section(&section, ASSOCIATION_TABLE) {
                    self.select_program(body, warnings);
                }
            }
        }
        let Some((number, _)) = self.program.filter(|&(_, pid)| pid == packet.pid) else {
            return Ok(None);
        };
        let sections = self.map.push_packet(packet);
        let mut maps = sections
            .iter()
            .filter_map(|section| parse_section(section, MAP_TABLE));
        let tracks = maps
            .rfind(|&(id, _)| id == number)
            .map(|(_, body)| select_tracks(body, warnings));
        Ok(tracks.transpose()?.filter(|tracks| !tracks.is_empty()))
    }

    fn select_program(&mut self, body: &[u8], warnings: &mut Vec<TransmuxWarning>) {
        let programs = Vec::from_iter(
            (body.as_chunks().0.iter())
                .map(|&[high, low, pid_high, pid_low]| {
                    (
                        u16::from_be_bytes([high, low]),
                        read_pid([pid_high, pid_low]),
                    )
                })
                // Number 0 is the network information table.
                .filter(|&(number, _)| number != 0),
        );
        if self
            .program
            .is_none_or(|program| !programs.contains(&program))
        {
            (self.program, self.map) = (programs.first().copied(), SectionReader::default());
        }
        if programs.len() > 1 {
            warnings.push(TransmuxWarning::ExtraPrograms);
        }
    }
}

/// Reassembles the sections of one PID. Their checksums show a loss, and their length field limits them to 4 KiB.
#[derive(Default)]
struct SectionReader {
    /// `None` until a section starts.
    unread: Option<Vec<u8>>,
}

impl SectionReader {
    fn push_packet(&mut self, packet: &Packet) -> Vec<Vec<u8>> {
        let (mut sections, payload) = (Vec::new(), packet.payload.unwrap_or_default());
        if !packet.is_unit_start {
            self.push_bytes(payload, &mut sections);
        } else if let Some((&pointer, payload)) = payload.split_first()
            && let Some((end, start)) = payload.split_at_checked(pointer.into())
        {
            self.push_bytes(end, &mut sections);
            self.unread = Some(Vec::new());
            self.push_bytes(start, &mut sections);
        }
        sections
    }

    fn push_bytes(&mut self, bytes: &[u8], sections: &mut Vec<Vec<u8>>) {
        let Some(unread) = &mut self.unread else {
            return;
        };
        unread.extend_from_slice(bytes);
        while let [_, high, low, ..] = unread[..]
            && let length = 3 + read_length([high, low])
            && length <= unread.len()
        {
            sections.push(unread.drain(..length).collect());
        }
        // The rest of the packet is stuffing.
        self.unread.take_if(|unread| unread.first() == Some(&0xff));
    }
}

fn read_length(bytes: [u8; 2]) -> usize {
    usize::from(u16::from_be_bytes(bytes) & 0x0fff)
}

/// Returns the ID extension and the body of `section`, if it is the intact and current first one of `table_id`.
fn parse_section(section: &[u8], table_id: u8) -> Option<(u16, &[u8])> {
    let (header, body) = section
        .split_last_chunk::<4>()?
        .0
        .split_first_chunk::<8>()?;
    let is_usable = header[0] == table_id
        && header[5] & 1 == 1
        && header[6] == 0
        && CHECKSUM.checksum(section) == 0;
    is_usable.then_some((u16::from_be_bytes([header[3], header[4]]), body))
}

/// Fails if all of the program's audio, or all of its video, is in codecs that are not carried.
fn select_tracks(
    map: &[u8],
    warnings: &mut Vec<TransmuxWarning>,
) -> Result<Vec<Track>, TransmuxError> {
    let (entries, mut tracks) = (list_entries(map).unwrap_or_default(), Vec::<Track>::new());
    for (kind, max_count) in [
        (TrackKind::Video, MAX_VIDEO_TRACK_COUNT),
        (TrackKind::Audio, 1),
    ] {
        let (mut track_id, mut unsupported_name) = (0, None);
        let entries = entries.iter().filter(|entry| entry.kind == kind);
        for (index, entry) in (0..=u8::MAX).zip(entries) {
            match entry.format {
                Ok(format) if usize::from(track_id) < max_count => {
                    tracks.push(Track {
                        pid: entry.pid,
                        track_id,
                        format,
                    });
                    track_id += 1;
                }
                format => {
                    unsupported_name = unsupported_name.or(format.err());
                    warnings.push(TransmuxWarning::ExtraTrack(kind.get_name(), index));
                }
            }
        }
        match (unsupported_name.filter(|_| track_id == 0), kind) {
            (Some(name), TrackKind::Video) => return Err(TransmuxError::VideoCodec(name.into())),
            (Some(name), TrackKind::Audio) => return Err(TransmuxError::AudioCodec(name.into())),
            (None, _) => {}
        }
    }
    Ok(tracks)
}

/// An audio or video stream of a program map.
struct Entry {
    pid: u16,
    kind: TrackKind,
    /// Or the name of a codec that is not carried.
    format: Result<Format, &'static str>,
}

fn list_entries(mut map: &[u8]) -> Option<Vec<Entry>> {
    // The PID of the clock reference, and the descriptors of the program.
    map.try_get_u16().ok()?;
    read_descriptors(&mut map)?;
    let (mut entries, mut unlabelled_pid) = (Vec::<Entry>::new(), None);
    while let Ok(stream_type) = map.try_get_u8() {
        let pid = read_pid(map.try_get_u16().ok()?.to_be_bytes());
        let descriptors = read_descriptors(&mut map)?;
        let identity = identify_stream(stream_type, &descriptors);
        entries.extend(identity.map(|(kind, format)| Entry { pid, kind, format }));
        if stream_type == PRIVATE_DATA && descriptors.iter().all(|it| it.0 == LANGUAGE_DESCRIPTOR) {
            unlabelled_pid = Some(pid);
        }
    }
    // ffmpeg writes a codec that has no stream type, such as VP9, as private data. Subtitles and metadata have labels.
    let missing_kind = [TrackKind::Video, TrackKind::Audio]
        .into_iter()
        .find(|&kind| entries.iter().all(|entry| entry.kind != kind));
    if let Some((pid, kind)) = unlabelled_pid.zip(missing_kind) {
        let format = Err("without an MPEG-TS stream type");
        entries.push(Entry { pid, kind, format });
    }
    Some(entries)
}

/// Reads a length and that many bytes of descriptors, and returns the tag and body of each.
fn read_descriptors<'a>(input: &mut &'a [u8]) -> Option<Vec<(u8, &'a [u8])>> {
    let length = read_length(input.try_get_u16().ok()?.to_be_bytes());
    let mut rest = input.split_off(..length)?;
    let read_descriptor = || {
        let (tag, length) = (rest.try_get_u8().ok()?, rest.try_get_u8().ok()?);
        Some((tag, rest.split_off(..usize::from(length))?))
    };
    Some(std::iter::from_fn(read_descriptor).collect())
}

/// Table 2-34, and the private types of ATSC and DVB. Returns `None` for subtitles and data.
fn identify_stream(
    stream_type: u8,
    descriptors: &[(u8, &[u8])],
) -> Option<(TrackKind, Result<Format, &'static str>)> {
    use TrackKind::{Audio, Video};
    let identify_private = |descriptor: &(u8, &[u8])| match *descriptor {
        (EXTENSION_DESCRIPTOR, &[OPUS_EXTENSION, channel_count @ 1..=8, ..])
            if descriptors.contains(&(REGISTRATION_DESCRIPTOR, b"Opus")) =>
        {
            Some((Audio, Ok(Format::Opus { channel_count })))
        }
        (EXTENSION_DESCRIPTOR, [OPUS_EXTENSION, ..]) => {
            Some((Audio, Err("Opus with a custom channel mapping")))
        }
        (REGISTRATION_DESCRIPTOR, b"AV01") => Some((Video, Err("AV1 in MPEG-TS"))),
        (REGISTRATION_DESCRIPTOR, b"BSSD") => Some((Audio, Err("PCM"))),
        (0x6a | 0x7a, _) => Some((Audio, Err("AC-3"))),
        (REGISTRATION_DESCRIPTOR, b"AC-3" | b"EAC3") => Some((Audio, Err("AC-3"))),
        (EXTENSION_DESCRIPTOR, [0x15, ..]) => Some((Audio, Err("AC-4"))),
        (0x7b, _) => Some((Audio, Err("DTS"))),
        _ => None,
    };
    Some(match stream_type {
        0x1b => (Video, Ok(Format::Video(Codec::H264))),
        0x24 => (Video, Ok(Format::Video(Codec::HEVC))),
        0x0f => (Audio, Ok(Format::Adts)),
        0x01 | 0x02 => (Video, Err("MPEG-2")),
        0x10 => (Video, Err("MPEG-4 Part 2")),
        0x33 => (Video, Err("VVC (H.266)")),
        0x21 | 0x32 => (Video, Err("JPEG 2000 or JPEG XS")),
        0x42 | 0xd2 | 0xd4 => (Video, Err("AVS")),
        0xd1 => (Video, Err("Dirac")),
        0xea => (Video, Err("VC-1")),
        0xdb => (Video, Err("H.264 with sample encryption")),
        0xcf => (Audio, Err("with sample encryption")),
        0x2d => (Audio, Err("MPEG-H")),
        0x80 => (Audio, Err("PCM")),
        0x03 | 0x04 => (Audio, Err("MP2 or MP3")),
        0x11 | 0x1c => (Audio, Err("AAC without ADTS headers")),
        0x81 | 0x84 | 0x87 | 0xa1 => (Audio, Err("AC-3")),
        0x82 | 0x83 | 0x85 | 0xa2 => (Audio, Err("DTS or TrueHD")),
        PRIVATE_DATA => return descriptors.iter().find_map(identify_private),
        _ => return None,
    })
}
