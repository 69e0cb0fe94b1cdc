//! Initialization segments: `ftyp` and `moov`.

use std::mem::discriminant;

use bytes::{BufMut, Bytes};
use mp4_atom as atom;

use super::Mp4Error;
use super::boxes::{BoxBody, write_box, write_fields};
use crate::aac::AacConfig;

/// Sizes of the fields that precede the child boxes of `stsd` and of sample entries.
const STSD_FIELDS_SIZE: usize = 8;
const VISUAL_ENTRY_FIELDS_SIZE: usize = 78;
const AUDIO_ENTRY_FIELDS_SIZE: usize = 28;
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
            let slot = match track.codec {
                Codec::H264 | Codec::Hevc | Codec::Av1 => &mut video,
                Codec::Aac(..) | Codec::Opus(_) => &mut audio,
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
        Ok(Self {
            id: BoxBody(&data).decode_child::<atom::Tkhd>()?.track_id,
            timescale,
            codec,
            codec_name,
            sample_entry: data.slice_ref(&all_entries[..all_entries.len() - entries.0.len()]),
            data,
        })
    }

    /// Converts `time` from the timescale of `source` to that of this track.
    pub fn convert_time(&self, time: u64, source: &Self) -> u64 {
        let time = u128::from(time) * u128::from(self.timescale) / u128::from(source.timescale);
        time.try_into().unwrap_or(u64::MAX)
    }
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
            let children = entry.skip_bytes(AUDIO_ENTRY_FIELDS_SIZE);
            let descriptor = children.decode_child::<atom::Esds>().ok()?.es_desc;
            let data = descriptor.dec_config.dec_specific?.raw;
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
