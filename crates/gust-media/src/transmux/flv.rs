//! Parses the bodies of FLV audio and video tags: FLV 10.1 annex E.4, and Enhanced RTMP v2.

use bytes::{Buf, Bytes};

use super::frame::{Codec, Content, Frame, TrackKind};
use super::report::TransmuxError;

/// The body of one RTMP audio or video message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tag {
    /// The RTMP message type.
    pub kind: TrackKind,
    /// Decode time on the encoder's clock. It wraps after 49.7 days.
    pub timestamp_ms: u32,
    /// The FLV `AUDIODATA` or `VIDEODATA` structure, header included.
    pub body: Bytes,
}

impl Tag {
    /// Removes the first tag of an FLV body or RTMP aggregate message from `input`, with the size
    /// field that follows it. Skips script data. Returns `None` if no complete tag is left.
    pub fn take_from(input: &mut Bytes) -> Option<Self> {
        loop {
            let mut header = input.get(..TAG_HEADER_SIZE)?;
            let (tag_type, length) = (header.get_u8() & 0x1f, header.get_uint(3) as usize);
            let timestamp_ms = header.get_u32().rotate_right(8);
            let end = TAG_HEADER_SIZE + length;
            let body = take_bytes(input, end + 4).ok()?.slice(TAG_HEADER_SIZE..end);
            let kind = match tag_type {
                8 => TrackKind::Audio,
                9 => TrackKind::Video,
                _ => continue,
            };
            return Some(Self {
                kind,
                timestamp_ms,
                body,
            });
        }
    }
}

/// Returns the time nearest to `reference_ms` that `timestamp_ms` can stand for. ffmpeg writes only 31 bits
/// of an FLV timestamp, so its timestamps wrap after 24.9 days.
pub fn unwrap_flv_timestamp(timestamp_ms: u32, reference_ms: u64) -> u64 {
    // The shifts extend the sign of the 31-bit difference.
    let step_ms = (timestamp_ms.wrapping_sub(reference_ms as u32) << 1) as i32 >> 1;
    reference_ms.saturating_add_signed(step_ms.into())
}

const TAG_HEADER_SIZE: usize = 11;
const CODEC_ID_AVC: u8 = 7;
const SOUND_FORMAT_EXTENDED: u8 = 9;
const SOUND_FORMAT_AAC: u8 = 10;
const VIDEO_EXTENDED_FLAG: u8 = 0x80;
const FRAME_TYPE_KEY: u8 = 1;
const FRAME_TYPE_GENERATED_KEY: u8 = 4;
const FRAME_TYPE_COMMAND: u8 = 5;
const PACKET_CONFIG: u8 = 0;
const PACKET_FRAME: u8 = 1;
const PACKET_FRAME_WITHOUT_OFFSET: u8 = 3;
const PACKET_METADATA: u8 = 4;
const PACKET_AUDIO_MULTITRACK: u8 = 5;
const PACKET_VIDEO_MULTITRACK: u8 = 6;
const PACKET_MODIFIER: u8 = 7;
const MULTITRACK_ONE_TRACK: u8 = 0;
const MULTITRACK_MANY_CODECS: u8 = 2;

/// Returns the sequence headers, metadata and frames in `tag`, without end markers and commands. The AV1
/// descriptor of an `MPEG2TSSequenceStart` is skipped too, since the frames then have the sequence header.
pub fn parse_tag(tag: &Tag) -> Result<Vec<Frame>, TransmuxError> {
    let mut body = tag.body.clone();
    let Ok(first_byte) = body.try_get_u8() else {
        return Ok(Vec::new());
    };
    let frame_type = (first_byte >> 4) & 0x07;
    let is_legacy_video = tag.kind == TrackKind::Video && first_byte & VIDEO_EXTENDED_FLAG == 0;
    let (packet_type, tracks) = match (tag.kind, first_byte >> 4) {
        // The frame type of a metadata packet is ignored.
        (TrackKind::Video, _) if frame_type == FRAME_TYPE_COMMAND => {
            match split_tracks(first_byte, PACKET_VIDEO_MULTITRACK, body) {
                Ok(content @ (PACKET_METADATA, _)) if !is_legacy_video => content,
                _ => return Ok(Vec::new()),
            }
        }
        (TrackKind::Video, _) if is_legacy_video => {
            let codec = match first_byte & 0x0f {
                CODEC_ID_AVC => b"avc1",
                // Unofficial identifiers that predate Enhanced RTMP.
                12 => b"hvc1",
                13 => b"av01",
                codec_id => return Err(TransmuxError::VideoCodec(get_video_codec_name(codec_id))),
            };
            (body.try_get_u8()?, vec![(0, *codec, body)])
        }
        (TrackKind::Video, _) => split_tracks(first_byte, PACKET_VIDEO_MULTITRACK, body)?,
        (TrackKind::Audio, SOUND_FORMAT_AAC) => (body.try_get_u8()?, vec![(0, *b"mp4a", body)]),
        (TrackKind::Audio, SOUND_FORMAT_EXTENDED) => {
            split_tracks(first_byte, PACKET_AUDIO_MULTITRACK, body)?
        }
        (TrackKind::Audio, format) => {
            return Err(TransmuxError::AudioCodec(get_sound_format_name(format)));
        }
    };
    let mut frames = Vec::new();
    for (track_id, codec, mut data) in tracks {
        let is_frame = packet_type == PACKET_FRAME
            || (packet_type == PACKET_FRAME_WITHOUT_OFFSET && tag.kind == TrackKind::Video);
        if !is_frame && !matches!(packet_type, PACKET_CONFIG | PACKET_METADATA) {
            continue;
        }
        let has_offset =
            is_legacy_video || (packet_type == PACKET_FRAME && matches!(&codec, b"avc1" | b"hvc1"));
        let composition_offset_ms = match has_offset {
            // The shifts extend the sign of the 24-bit field.
            true => ((data.try_get_uint(3)? as i32) << 8) >> 8,
            false => 0,
        };
        let content = match is_frame {
            true => Content::Coded {
                is_keyframe: matches!(frame_type, FRAME_TYPE_KEY | FRAME_TYPE_GENERATED_KEY),
                composition_offset_ms,
            },
            false if packet_type == PACKET_METADATA => Content::Metadata,
            false => Content::Config,
        };
        if !data.is_empty() || (content == Content::Config && &codec == b"Opus") {
            frames.push(Frame {
                kind: tag.kind,
                track_id,
                codec: Codec(codec),
                timestamp_ms: tag.timestamp_ms,
                content,
                data,
                has_timestamp: true,
                follows_loss: false,
            });
        }
    }
    Ok(frames)
}

/// The ID, codec and data of one track in a tag.
type TrackData = (u8, [u8; 4], Bytes);

/// Returns the packet type and the tracks of an Enhanced RTMP tag.
fn split_tracks(
    first_byte: u8,
    multitrack_packet_type: u8,
    mut body: Bytes,
) -> Result<(u8, Vec<TrackData>), TransmuxError> {
    let mut packet_type = first_byte & 0x0f;
    while packet_type == PACKET_MODIFIER {
        let length = match body.try_get_u8()? {
            u8::MAX => usize::from(body.try_get_u16()?),
            length => usize::from(length),
        };
        take_bytes(&mut body, length + 1)?;
        packet_type = body.try_get_u8()? & 0x0f;
    }
    if packet_type != multitrack_packet_type {
        return Ok((
            packet_type,
            vec![(0, body.try_get_u32()?.to_be_bytes(), body)],
        ));
    }
    let types = body.try_get_u8()?;
    let (layout, packet_type) = (types >> 4, types & 0x0f);
    let mut codec = body.try_get_u32()?;
    let mut tracks = Vec::new();
    loop {
        let track_id = body.try_get_u8()?;
        let length = match layout {
            MULTITRACK_ONE_TRACK => body.len(),
            _ => body.try_get_uint(3)? as usize,
        };
        tracks.push((
            track_id,
            codec.to_be_bytes(),
            take_bytes(&mut body, length)?,
        ));
        if body.is_empty() || tracks.len() > usize::from(u8::MAX) {
            return Ok((packet_type, tracks));
        }
        if layout == MULTITRACK_MANY_CODECS {
            codec = body.try_get_u32()?;
        }
    }
}

pub(super) fn take_bytes(buffer: &mut Bytes, length: usize) -> Result<Bytes, TransmuxError> {
    let available = buffer.len();
    if length > available {
        return Err(bytes::TryGetError {
            requested: length,
            available,
        }
        .into());
    }
    Ok(buffer.split_to(length))
}

fn get_video_codec_name(codec_id: u8) -> String {
    match codec_id {
        2 => "Sorenson H.263 (FLV1)".into(),
        4 | 5 => "VP6".into(),
        other => format!("with FLV codec ID {other}"),
    }
}

fn get_sound_format_name(format: u8) -> String {
    match format {
        0 | 3 => "PCM".into(),
        2 | 14 => "MP3".into(),
        11 => "Speex".into(),
        other => format!("with FLV sound format {other}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_body(kind: TrackKind, body: &'static [u8]) -> Vec<Frame> {
        parse_tag(&Tag {
            kind,
            timestamp_ms: 0,
            body: body.into(),
        })
        .unwrap()
    }

    #[test]
    fn multitrack_tags_yield_every_track() {
        let packets = parse_body(
            TrackKind::Audio,
            b"\x95\x21mp4a\x01\0\0\x01bOpus\x00\0\0\x01a",
        );
        let tracks: Vec<_> = packets
            .iter()
            .map(|packet| (packet.track_id, &packet.codec.0, &packet.data[..]))
            .collect();
        assert_eq!(tracks, [(1, b"mp4a", &b"b"[..]), (0, b"Opus", b"a")]);
    }

    #[test]
    fn composition_offset_is_signed_in_both_header_formats() {
        for body in [
            &b"\x17\x01\xff\xff\xdfx"[..],
            b"\x97\x02abc\x01avc1\xff\xff\xdfx",
        ] {
            let expected = Frame {
                content: Content::Coded {
                    is_keyframe: true,
                    composition_offset_ms: -33,
                },
                ..Frame::new(TrackKind::Video, Codec::H264, 0, "x".into())
            };
            assert_eq!(parse_body(TrackKind::Video, body), [expected]);
        }
    }
}
