//! Reads the few MP4 fields that playback needs. The bytes are authentic, but a streamer can sign
//! anything, so malformed input is an error and never a panic.

use std::ops::Range;

use bytes::Bytes;
use mp4_atom::{self as atom, Atom, DecodeMaybe, FourCC};

/// One video and one audio track.
pub(super) const MAX_TRACK_COUNT: usize = 2;
/// Sizes of the fields that precede the child boxes of `stsd`, `avc1` and `mp4a`.
const STSD_FIELDS_SIZE: usize = 8;
const VISUAL_ENTRY_FIELDS_SIZE: usize = 78;
const AUDIO_ENTRY_FIELDS_SIZE: usize = 28;

/// Why a payload is not playable video.
#[derive(Debug, thiserror::Error)]
pub enum Mp4Error {
    /// A required box is absent.
    #[error("missing or truncated MP4 box {0}")]
    MissingBox(FourCC),
    /// A box is malformed.
    #[error("invalid MP4 box: {0}")]
    InvalidBox(#[from] atom::Error),
    /// The stream is outside the subset of MP4 that Gust publishes.
    #[error("unsupported MP4: {0}")]
    Unsupported(&'static str),
}

/// A parsed initialization segment.
#[derive(Debug, PartialEq, Eq)]
pub struct InitSegment {
    /// The `ftyp` and `moov` boxes.
    pub data: Bytes,
    /// The RFC 6381 type, such as `video/mp4; codecs="avc1.64001f,mp4a.40.2"`.
    pub mime_type: String,
    /// Pairs of track ID and timescale.
    timescales: Vec<(u32, u32)>,
}

/// The decode times that a fragment covers on one track, in that track's timescale.
#[derive(Debug)]
pub(super) struct TrackSpan {
    pub track_id: u32,
    pub timescale: u32,
    pub start: u64,
    pub duration: u64,
    /// Where in the fragment `start` is stored.
    pub start_field: Range<usize>,
}

impl InitSegment {
    /// Parses a codec init.
    pub fn parse(data: Bytes) -> Result<Self, Mp4Error> {
        let moov = BoxBody::new(&data).find_child(b"moov")?;
        let (mut timescales, mut codecs) = (Vec::new(), Vec::new());
        for track in moov.list_children(b"trak") {
            let media = track.find_child(b"mdia")?;
            let timescale = media.decode_child::<atom::Mdhd>()?.timescale;
            timescales.push((track.decode_child::<atom::Tkhd>()?.track_id, timescale));
            let entries = media
                .find_child(b"minf")?
                .find_child(b"stbl")?
                .find_child(b"stsd")?;
            codecs.push(read_codec_name(entries.skip_bytes(STSD_FIELDS_SIZE))?);
        }
        if !(1..=MAX_TRACK_COUNT).contains(&codecs.len()) {
            return Err(Mp4Error::Unsupported("the track count must be 1 or 2"));
        }
        let has_video = codecs.iter().any(|codec| codec.starts_with("avc1"));
        let kind = if has_video { "video" } else { "audio" };
        let mime_type = format!("{kind}/mp4; codecs=\"{}\"", codecs.join(","));
        Ok(Self {
            data,
            mime_type,
            timescales,
        })
    }

    pub(super) fn read_track_spans(&self, fragment: &[u8]) -> Result<Vec<TrackSpan>, Mp4Error> {
        let moof = BoxBody::new(fragment).find_child(b"moof")?;
        moof.list_children(b"traf")
            .map(|track| self.read_track_span(track))
            .collect()
    }

    fn read_track_span(&self, track: BoxBody) -> Result<TrackSpan, Mp4Error> {
        let track_id = track.decode_child::<atom::Tfhd>()?.track_id;
        let &(_, timescale) = self
            .timescales
            .iter()
            .find(|&&(id, timescale)| id == track_id && timescale > 0)
            .ok_or(Mp4Error::Unsupported("a fragment's track has no timescale"))?;
        let decode_time = track.find_child(b"tfdt")?;
        if decode_time.data.first() != Some(&1) {
            return Err(Mp4Error::Unsupported("tfdt must have version 1"));
        }
        let atom::TrunSamples::Explicit(samples) = track.decode_child::<atom::Trun>()?.samples
        else {
            return Err(Mp4Error::Unsupported("trun must list its samples"));
        };
        Ok(TrackSpan {
            track_id,
            timescale,
            start: track.decode_child::<atom::Tfdt>()?.base_media_decode_time,
            duration: samples
                .iter()
                .filter_map(|sample| sample.duration)
                .map(u64::from)
                .sum(),
            start_field: decode_time.offset + 4..decode_time.offset + 12,
        })
    }
}

/// Returns the length of the first fragment in `buffer`, once its `mdat` is complete.
pub(super) fn find_fragment_length(buffer: &[u8]) -> Result<Option<usize>, Mp4Error> {
    let mut boxes = BoxBody::new(buffer);
    match (boxes.next_child(), boxes.next_child()) {
        (_, None) => Ok(None),
        (_, Some((atom::Mdat::KIND, _))) => Ok(Some(boxes.offset)),
        _ => Err(Mp4Error::MissingBox(atom::Mdat::KIND)),
    }
}

fn read_codec_name(entries: BoxBody) -> Result<String, Mp4Error> {
    if let Ok(entry) = entries.find_child(b"avc1") {
        let record = entry
            .skip_bytes(VISUAL_ENTRY_FIELDS_SIZE)
            .decode_child::<atom::Avcc>()?;
        return Ok(format!(
            "avc1.{:02x}{:02x}{:02x}",
            record.avc_profile_indication,
            record.profile_compatibility,
            record.avc_level_indication
        ));
    }
    let entry = entries
        .find_child(b"mp4a")?
        .skip_bytes(AUDIO_ENTRY_FIELDS_SIZE);
    let config = entry
        .decode_child::<atom::Esds>()?
        .es_desc
        .dec_config
        .dec_specific;
    let config = config.ok_or(Mp4Error::Unsupported("esds has no AudioSpecificConfig"))?;
    Ok(format!("mp4a.40.{}", config.profile))
}

/// The body of a box and its offset in the whole buffer. `mp4-atom` decodes only the leaf boxes:
/// its container types keep no offsets and would link every box type into the browser player.
#[derive(Clone, Copy)]
struct BoxBody<'a> {
    data: &'a [u8],
    offset: usize,
}

impl<'a> BoxBody<'a> {
    fn new(data: &'a [u8]) -> Self {
        Self { data, offset: 0 }
    }

    fn skip_bytes(self, length: usize) -> Self {
        Self {
            data: self.data.get(length..).unwrap_or_default(),
            offset: self.offset + length,
        }
    }

    /// Consumes the next child, unless it is incomplete.
    fn next_child(&mut self) -> Option<(FourCC, Self)> {
        let mut rest = self.data;
        let header = atom::Header::decode_maybe(&mut rest).ok()??;
        let header_size = self.data.len() - rest.len();
        let child = Self {
            data: rest.get(..header.size?)?,
            offset: self.offset + header_size,
        };
        *self = self.skip_bytes(header_size + child.data.len());
        Some((header.kind, child))
    }

    fn list_children(mut self, kind: impl Into<FourCC>) -> impl Iterator<Item = Self> {
        let expected = kind.into();
        std::iter::from_fn(move || self.next_child())
            .filter_map(move |(kind, child)| (kind == expected).then_some(child))
    }

    fn find_child(self, kind: impl Into<FourCC>) -> Result<Self, Mp4Error> {
        let kind = kind.into();
        self.list_children(kind)
            .next()
            .ok_or(Mp4Error::MissingBox(kind))
    }

    fn decode_child<T: Atom>(self) -> Result<T, Mp4Error> {
        Ok(T::decode_body(&mut self.find_child(T::KIND)?.data)?)
    }
}
