//! Initialization segments: `ftyp` and `moov`.

use std::mem::discriminant;

use bytes::{Buf, BufMut, Bytes};
use mp4_atom::{self as atom, Atom};

use super::Mp4Error;
use super::boxes::{BOX_HEADER_SIZE, BoxBody, write_box, write_fields};
use super::geometry::{Geometry, Orientation};
use crate::aac::AacConfig;

/// Sizes of the fields that precede the child boxes of `stsd` and of sample entries.
const STSD_FIELDS_SIZE: usize = 8;
const VISUAL_ENTRY_FIELDS_SIZE: usize = 78;
const AUDIO_ENTRY_FIELDS_SIZE: usize = 28;
/// The offset of the width and height in the fields of a visual sample entry.
const VISUAL_SIZE_OFFSET: usize = 24;
/// The offset of the channel count in the fields of an audio sample entry.
const AUDIO_CHANNEL_COUNT_OFFSET: usize = 16;
/// Bounds the frames of silence that a second of missing audio turns into.
const MAX_TIMESCALE: u32 = 1 << 24;

/// A parsed initialization segment.
#[derive(Debug, PartialEq, Eq)]
pub struct InitSegment {
    /// The `ftyp` and `moov` boxes.
    pub data: Bytes,
    /// The RFC 6381 type, such as `video/mp4; codecs="avc1.64001f,mp4a.40.2"`.
    pub mime_type: String,
    pub(crate) video: Option<Track>,
    pub(crate) audio: Option<Track>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Track {
    pub id: u32,
    pub timescale: u32,
    pub codec: Codec,
    /// The RFC 6381 name, such as `avc1.64001f`.
    pub codec_name: String,
    /// The body of the `trak` box.
    pub data: Bytes,
    /// The sample entry box inside it.
    pub sample_entry: Bytes,
    /// For video.
    pub geometry: Option<Geometry>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Codec {
    H264,
    Hevc,
    Av1,
    /// The configuration, and its offset in the `trak` body.
    Aac(AacConfig, usize),
    /// The channel mapping. Mono and stereo have none, and decode each other's packets.
    Opus(Option<atom::OpusChannelMapping>),
}

impl Codec {
    /// Returns whether a player that has started with this codec can continue with samples of `next`.
    /// Only Opus cannot carry a changed configuration in its samples.
    pub fn can_decode(&self, next: &Self) -> bool {
        match self {
            Self::Opus(_) => self == next,
            _ => discriminant(self) == discriminant(next),
        }
    }
}

impl InitSegment {
    /// Parses a codec init.
    pub fn parse(data: Bytes) -> Result<Self, Mp4Error> {
        const LAYOUT: Mp4Error =
            Mp4Error::Unsupported("expected a video track, an audio track or one of each");
        let (mut video, mut audio) = (None, None);
        for body in BoxBody(&data).find_child(b"moov")?.list_children(b"trak") {
            let track = Track::parse(data.slice_ref(body.0))?;
            let slot = if track.is_video() {
                &mut video
            } else {
                &mut audio
            };
            if slot.replace(track).is_some() {
                return Err(LAYOUT);
            }
        }
        if video.as_ref().map(|track| track.id) == audio.as_ref().map(|track| track.id) {
            return Err(LAYOUT);
        }
        Ok(Self {
            data,
            ..Self::from_tracks(video, audio)
        })
    }

    pub(crate) fn from_tracks(video: Option<Track>, audio: Option<Track>) -> Self {
        let tracks: Vec<&Track> = video.iter().chain(&audio).collect();
        let names: Vec<&str> = tracks.iter().map(|track| &track.codec_name[..]).collect();
        let kind = if video.is_some() { "video" } else { "audio" };
        let bodies: Vec<_> = tracks
            .iter()
            .map(|track| (track.id, &track.data[..]))
            .collect();
        Self {
            data: encode_init(&bodies),
            mime_type: format!("{kind}/mp4; codecs=\"{}\"", names.join(",")),
            video,
            audio,
        }
    }

    /// Returns the entries `a`, `b`, `c` and `d` of the video track's matrix, which rotate or flip it.
    pub fn get_orientation(&self) -> [i32; 4] {
        let geometry = self.video.as_ref().and_then(|track| track.geometry);
        geometry
            .map_or(Orientation::default(), |geometry| geometry.orientation)
            .0
    }

    pub(crate) fn find_track(&self, id: u32) -> Option<&Track> {
        self.video
            .iter()
            .chain(&self.audio)
            .find(|track| track.id == id)
    }
}

/// Encodes an initialization segment from pairs of a track ID and a `trak` body.
pub(crate) fn encode_init(tracks: &[(u32, &[u8])]) -> Bytes {
    let mut output = Vec::new();
    write_box(&mut output, b"ftyp", |output| {
        output.put_slice(b"iso6\0\0\0\0iso6mp41")
    });
    write_box(&mut output, b"moov", |output| {
        write_movie_header(output, 0);
        for (_, body) in tracks {
            write_box(output, b"trak", |output| output.put_slice(body));
        }
        // RFC 8216 section 3.3 requires `mvex` after the last `trak`.
        write_box(output, b"mvex", |output| {
            for &(id, _) in tracks {
                write_fields(output, b"trex", [0, id, 1, 0, 0, 0]);
            }
        });
    });
    output.into()
}

/// Appends an `mvhd` whose timescale is milliseconds.
pub(crate) fn write_movie_header(output: &mut Vec<u8>, duration_ms: u32) {
    const ONE: u32 = 1 << 16;
    let times_rate_and_volume = [0, 0, 0, 1000, duration_ms, ONE, 1 << 24, 0, 0];
    let matrix = [ONE, 0, 0, 0, ONE, 0, 0, 0, 1 << 30];
    let next_track_id = [0, 0, 0, 0, 0, 0, u32::MAX];
    write_fields(
        output,
        b"mvhd",
        [&times_rate_and_volume[..], &matrix, &next_track_id].concat(),
    );
}

impl Track {
    fn parse(data: Bytes) -> Result<Self, Mp4Error> {
        let media = BoxBody(&data).find_child(b"mdia")?;
        let timescale = media.decode_child::<atom::Mdhd>()?.timescale;
        if !(1..=MAX_TIMESCALE).contains(&timescale) {
            return Err(Mp4Error::Unsupported("a timescale is out of range"));
        }
        let table = media.find_child(b"minf")?.find_child(b"stbl")?;
        let mut entries = table.find_child(b"stsd")?.skip_bytes(STSD_FIELDS_SIZE);
        let all_entries = entries.0;
        let (codec, codec_name) = entries
            .next_child()
            .and_then(|(kind, entry)| read_codec(kind.into(), entry, &data))
            .ok_or(Mp4Error::Unsupported(
                "the codec is not H.264, HEVC, AV1, AAC or Opus",
            ))?;
        let header: atom::Tkhd = BoxBody(&data).decode_child()?;
        let sample_entry = data.slice_ref(&all_entries[..all_entries.len() - entries.0.len()]);
        let is_video = matches!(codec, Codec::H264 | Codec::Hevc | Codec::Av1);
        Ok(Self {
            id: header.track_id,
            timescale,
            codec,
            codec_name,
            geometry: read_geometry(&header, &sample_entry).filter(|_| is_video),
            sample_entry,
            data,
        })
    }

    /// Returns this track without its `pasp` box, and with `size` as its presentation size. ffmpeg applies a
    /// pixel aspect ratio that it derives from either to every picture, and otherwise follows the bitstream.
    pub fn remove_pixel_aspect(&self, (width, height): (u16, u16)) -> Result<Self, Mp4Error> {
        let mut children = list_entry_children(&self.sample_entry);
        let fields = &self.sample_entry[..self.sample_entry.len() - children.0.len()];
        let mut entry = fields.to_vec();
        while let Some((kind, child)) = children.next_child() {
            if kind != atom::Pasp::KIND {
                write_box(&mut entry, &kind.into(), |output| output.put_slice(child.0));
            }
        }
        let entry_size = entry.len() as u32;
        entry[..4].copy_from_slice(&entry_size.to_be_bytes());
        let header = atom::Tkhd {
            width: width.into(),
            height: height.into(),
            ..BoxBody(&self.data).decode_child()?
        };
        Self::parse_with_header(&replace_sample_entry(&self.data, &entry), &header)
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn replace_id(&self, track_id: u32) -> Result<Self, Mp4Error> {
        let header = BoxBody(&self.data).decode_child()?;
        Self::parse_with_header(&self.data, &atom::Tkhd { track_id, ..header })
    }

    /// Parses the `trak` body `data` with `header` in place of its own.
    fn parse_with_header(data: &[u8], header: &atom::Tkhd) -> Result<Self, Mp4Error> {
        let (mut body, mut output) = (Vec::new(), Vec::new());
        header.encode_body(&mut body)?;
        BoxBody(data).write_replaced(&mut output, &[b"tkhd"], &body);
        Self::parse(output.into())
    }

    /// Returns whether both tracks are video that is displayed with the same shape.
    pub fn has_same_shape(&self, other: &Self) -> bool {
        (self.geometry.zip(other.geometry)).is_some_and(|(own, other)| own.has_same_shape(&other))
    }

    pub fn is_video(&self) -> bool {
        self.geometry.is_some()
    }

    /// Returns the transfer characteristics of video (ITU-T H.273), if a `colr` box states them.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn find_transfer_characteristics(&self) -> Option<u16> {
        let body = list_entry_children(&self.sample_entry)
            .find_child(b"colr")
            .ok()?;
        body.0.strip_prefix(b"nclx")?.get(2..)?.try_get_u16().ok()
    }

    /// Returns the configuration that a decoder of H.264, HEVC or AAC needs before its first frame.
    pub fn find_decoder_record(&self) -> Option<Bytes> {
        let kind = match self.codec {
            Codec::H264 => b"avcC",
            Codec::Hevc => b"hvcC",
            Codec::Aac(_, offset) => {
                let entry = BoxBody(&self.sample_entry).skip_bytes(BOX_HEADER_SIZE);
                let length = read_aac_record(entry)?.len();
                return Some(self.data.slice_ref(self.data.get(offset..offset + length)?));
            }
            Codec::Av1 | Codec::Opus(_) => return None,
        };
        let record = list_entry_children(&self.sample_entry)
            .find_child(kind)
            .ok()?;
        Some(self.sample_entry.slice_ref(record.0))
    }

    /// Returns the channel count in the sample entry of audio.
    pub fn get_entry_channel_count(&self) -> u32 {
        let mut field = BoxBody(&self.sample_entry)
            .skip_bytes(BOX_HEADER_SIZE + AUDIO_CHANNEL_COUNT_OFFSET)
            .0;
        field.try_get_u16().unwrap_or(0).into()
    }

    /// Converts `time` from the timescale of `source` to that of this track.
    pub fn convert_time(&self, time: u64, source: &Self) -> u64 {
        let time = u128::from(time) * u128::from(self.timescale) / u128::from(source.timescale);
        time.try_into().unwrap_or(u64::MAX)
    }
}

/// Returns the `trak` body `track` with `entry` as its only sample entry.
pub(crate) fn replace_sample_entry(track: &[u8], entry: &[u8]) -> Vec<u8> {
    let (entries, mut output) = ([&1_u64.to_be_bytes(), entry].concat(), Vec::new());
    BoxBody(track).write_replaced(&mut output, &[b"mdia", b"minf", b"stbl", b"stsd"], &entries);
    output
}

fn list_entry_children(visual_entry: &[u8]) -> BoxBody<'_> {
    BoxBody(visual_entry).skip_bytes(BOX_HEADER_SIZE + VISUAL_ENTRY_FIELDS_SIZE)
}

fn read_geometry(header: &atom::Tkhd, entry: &[u8]) -> Option<Geometry> {
    let mut size = entry.get(BOX_HEADER_SIZE + VISUAL_SIZE_OFFSET..)?;
    let ratio = list_entry_children(entry).decode_child::<atom::Pasp>().ok();
    let atom::Matrix { a, b, c, d, .. } = header.matrix;
    Some(Geometry {
        coded_size: (size.try_get_u16().ok()?, size.try_get_u16().ok()?),
        pixel_aspect: ratio.map(|ratio| (ratio.h_spacing, ratio.v_spacing)),
        orientation: Orientation([a, b, c, d]),
    })
}

/// Returns the `AudioSpecificConfig` in the body of an `mp4a` sample entry.
fn read_aac_record(entry: BoxBody) -> Option<Vec<u8>> {
    let children = entry.skip_bytes(AUDIO_ENTRY_FIELDS_SIZE);
    let descriptor = children.decode_child::<atom::Esds>().ok()?.es_desc;
    Some(descriptor.dec_config.dec_specific?.raw)
}

/// Returns the codec of a sample entry inside the `trak` body `track`, and its RFC 6381 name.
fn read_codec(kind: [u8; 4], entry: BoxBody, track: &[u8]) -> Option<(Codec, String)> {
    let find_record = |kind: &[u8; 4]| {
        Some(
            entry
                .skip_bytes(VISUAL_ENTRY_FIELDS_SIZE)
                .find_child(kind)
                .ok()?
                .0,
        )
    };
    Some(match &kind {
        b"avc1" => {
            let [_, profile, compatibility, level] = *find_record(b"avcC")?.first_chunk()?;
            (
                Codec::H264,
                format!("avc1.{profile:02x}{compatibility:02x}{level:02x}"),
            )
        }
        // ISO/IEC 14496-15 annex E.3.
        b"hvc1" => {
            let record: &[u8; 13] = find_record(b"hvcC")?.first_chunk()?;
            let compatibility = u32::from_be_bytes(*record[2..].first_chunk()?).reverse_bits();
            let tier = if record[1] & 0x20 == 0 { 'L' } else { 'H' };
            let (profile, constraints, level) = (record[1] & 0x1f, record[6], record[12]);
            (
                Codec::Hevc,
                format!("hvc1.{profile}.{compatibility:X}.{tier}{level}.{constraints:02X}"),
            )
        }
        // AV1 Codec ISO Media File Format Binding, section 5.
        b"av01" => {
            let [_, level, flags] = *find_record(b"av1C")?.first_chunk()?;
            let tier = if flags & 0x80 == 0 { 'M' } else { 'H' };
            let bit_depth = 8 + 2 * (flags & 0x60).count_ones();
            (
                Codec::Av1,
                format!(
                    "av01.{}.{:02}{tier}.{bit_depth:02}",
                    level >> 5,
                    level & 0x1f
                ),
            )
        }
        b"mp4a" => {
            let data = read_aac_record(entry)?;
            let config = AacConfig::parse(&data)?;
            let offset = track
                .windows(data.len())
                .rposition(|window| window == data)?;
            let name = format!("mp4a.40.{}", config.object_type);
            (Codec::Aac(config, offset), name)
        }
        b"Opus" => {
            let children = entry.skip_bytes(AUDIO_ENTRY_FIELDS_SIZE);
            let config = children.decode_child::<atom::Dops>().ok();
            (
                Codec::Opus(config.and_then(|config| config.channel_mapping)),
                "opus".into(),
            )
        }
        _ => return None,
    })
}
