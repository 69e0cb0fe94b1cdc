//! Parses the bodies of FLV audio and video tags: FLV 10.1 annex E.4, and Enhanced RTMP v2.

use bytes::{Buf, Bytes};

use super::TransmuxError;

/// The body of one RTMP audio or video message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tag {
    /// The RTMP message type.
    pub kind: TagKind,
    /// Decode time on the encoder's clock. It wraps after 49.7 days.
    pub timestamp_ms: u32,
    /// The FLV `AUDIODATA` or `VIDEODATA` structure, header included.
    pub body: Bytes,
}

/// Whether a tag holds audio or video.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TagKind {
    /// RTMP message type 8.
    Audio,
    /// RTMP message type 9.
    Video,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Packet {
    VideoConfig(Bytes),
    VideoFrame(VideoFrame),
    AudioConfig(Bytes),
    AudioFrame(Bytes),
    /// End-of-sequence markers, colour metadata, commands and additional tracks.
    Ignored,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct VideoFrame {
    pub data: Bytes,
    pub is_keyframe: bool,
    pub composition_offset_ms: i32,
}

const CODEC_ID_AVC: u8 = 7;
const SOUND_FORMAT_EXTENDED: u8 = 9;
const SOUND_FORMAT_AAC: u8 = 10;
const VIDEO_EXTENDED_FLAG: u8 = 0x80;
const FRAME_TYPE_KEY: u8 = 1;
const FRAME_TYPE_COMMAND: u8 = 5;
const PACKET_CONFIG: u8 = 0;
const PACKET_FRAME: u8 = 1;
const PACKET_FRAME_WITHOUT_OFFSET: u8 = 3;
const PACKET_AUDIO_MULTITRACK: u8 = 5;
const PACKET_VIDEO_MULTITRACK: u8 = 6;
const PACKET_MODIFIER: u8 = 7;
const MULTITRACK_ONE_TRACK: u8 = 0;
const MULTITRACK_MANY_CODECS: u8 = 2;

pub(super) fn parse_tag(kind: TagKind, mut body: Bytes) -> Result<Packet, TransmuxError> {
    let Ok(first_byte) = body.try_get_u8() else {
        return Ok(Packet::Ignored);
    };
    match kind {
        TagKind::Video => parse_video(first_byte, body),
        TagKind::Audio => parse_audio(first_byte, body),
    }
}

fn parse_video(first_byte: u8, mut body: Bytes) -> Result<Packet, TransmuxError> {
    let frame_type = (first_byte >> 4) & 0x07;
    if frame_type == FRAME_TYPE_COMMAND {
        return Ok(Packet::Ignored);
    }
    let packet_type = if first_byte & VIDEO_EXTENDED_FLAG != 0 {
        match parse_extended_header(first_byte, PACKET_VIDEO_MULTITRACK, &mut body)? {
            None => return Ok(Packet::Ignored),
            Some((packet_type, codec)) if &codec == b"avc1" => packet_type,
            Some((_, codec)) => return Err(TransmuxError::VideoCodec(get_four_cc_name(codec))),
        }
    } else {
        match first_byte & 0x0f {
            CODEC_ID_AVC => body.try_get_u8()?,
            codec_id => return Err(TransmuxError::VideoCodec(get_video_codec_name(codec_id))),
        }
    };
    let has_offset = first_byte & VIDEO_EXTENDED_FLAG == 0 || packet_type == PACKET_FRAME;
    let composition_offset_ms = match has_offset {
        // The shifts extend the sign of the 24-bit field.
        true => ((body.try_get_uint(3)? as i32) << 8) >> 8,
        false => 0,
    };
    Ok(match packet_type {
        _ if body.is_empty() => Packet::Ignored,
        PACKET_CONFIG => Packet::VideoConfig(body),
        PACKET_FRAME | PACKET_FRAME_WITHOUT_OFFSET => Packet::VideoFrame(VideoFrame {
            data: body,
            is_keyframe: frame_type == FRAME_TYPE_KEY,
            composition_offset_ms,
        }),
        _ => Packet::Ignored,
    })
}

fn parse_audio(first_byte: u8, mut body: Bytes) -> Result<Packet, TransmuxError> {
    let packet_type = match first_byte >> 4 {
        SOUND_FORMAT_AAC => body.try_get_u8()?,
        SOUND_FORMAT_EXTENDED => {
            match parse_extended_header(first_byte, PACKET_AUDIO_MULTITRACK, &mut body)? {
                None => return Ok(Packet::Ignored),
                Some((packet_type, codec)) if &codec == b"mp4a" => packet_type,
                Some((_, codec)) => return Err(TransmuxError::AudioCodec(get_four_cc_name(codec))),
            }
        }
        format => return Err(TransmuxError::AudioCodec(get_sound_format_name(format))),
    };
    Ok(match packet_type {
        _ if body.is_empty() => Packet::Ignored,
        PACKET_CONFIG => Packet::AudioConfig(body),
        PACKET_FRAME => Packet::AudioFrame(body),
        _ => Packet::Ignored,
    })
}

/// Returns the packet type and codec of track 0 and narrows `body` to that track's data, or
/// returns `None` if the tag holds only other tracks.
fn parse_extended_header(
    first_byte: u8,
    multitrack_packet_type: u8,
    body: &mut Bytes,
) -> Result<Option<(u8, [u8; 4])>, TransmuxError> {
    let mut packet_type = first_byte & 0x0f;
    while packet_type == PACKET_MODIFIER {
        let length = match body.try_get_u8()? {
            u8::MAX => usize::from(body.try_get_u16()?),
            length => usize::from(length),
        };
        take_bytes(body, length + 1)?;
        packet_type = body.try_get_u8()? & 0x0f;
    }
    if packet_type != multitrack_packet_type {
        return Ok(Some((packet_type, body.try_get_u32()?.to_be_bytes())));
    }
    let types = body.try_get_u8()?;
    let (layout, packet_type) = (types >> 4, types & 0x0f);
    let mut codec = body.try_get_u32()?;
    loop {
        let track_id = body.try_get_u8()?;
        let length = match layout {
            MULTITRACK_ONE_TRACK => body.len(),
            _ => body.try_get_uint(3)? as usize,
        };
        let data = take_bytes(body, length)?;
        if track_id == 0 {
            *body = data;
            return Ok(Some((packet_type, codec.to_be_bytes())));
        }
        if body.is_empty() {
            return Ok(None);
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

fn get_four_cc_name(codec: [u8; 4]) -> String {
    match &codec {
        b"hvc1" => "HEVC (H.265)".into(),
        b"av01" => "AV1".into(),
        b"vp08" => "VP8".into(),
        b"vp09" => "VP9".into(),
        b".mp3" => "MP3".into(),
        other => other.escape_ascii().to_string(),
    }
}

fn get_video_codec_name(codec_id: u8) -> String {
    match codec_id {
        2 => "Sorenson H.263 (FLV1)".into(),
        4 | 5 => "VP6".into(),
        // Unofficial identifiers that predate Enhanced RTMP.
        12 => get_four_cc_name(*b"hvc1"),
        13 => get_four_cc_name(*b"av01"),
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

    fn parse_body(kind: TagKind, body: &'static [u8]) -> Result<Packet, TransmuxError> {
        parse_tag(kind, Bytes::from_static(body))
    }

    #[test]
    fn unsupported_codecs_are_refused_by_name() {
        for (kind, body, expected) in [
            (TagKind::Video, &b"\x90hvc1\x01"[..], "HEVC"),
            (TagKind::Video, b"\x1c\x00\0\0\0", "HEVC"),
            (TagKind::Video, b"\x90av01\x81", "AV1"),
            (TagKind::Audio, b"\x90Opus\x01", "Opus"),
            (TagKind::Audio, b"\x2f\xff", "MP3"),
        ] {
            let message = parse_body(kind, body).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn multitrack_tags_yield_only_track_zero() {
        let other_track = parse_body(TagKind::Audio, b"\x95\x01Opus\x01data");
        assert_eq!(other_track.unwrap(), Packet::Ignored);
        let both_tracks = parse_body(TagKind::Audio, b"\x95\x11mp4a\x01\0\0\x01b\x00\0\0\x01a");
        assert_eq!(both_tracks.unwrap(), Packet::AudioFrame("a".into()));
    }

    #[test]
    fn composition_offset_is_signed_in_both_header_formats() {
        for body in [
            &b"\x17\x01\xff\xff\xdfx"[..],
            b"\x97\x02abc\x01avc1\xff\xff\xdfx",
        ] {
            let expected = VideoFrame {
                data: "x".into(),
                is_keyframe: true,
                composition_offset_ms: -33,
            };
            assert_eq!(
                parse_body(TagKind::Video, body).unwrap(),
                Packet::VideoFrame(expected)
            );
        }
    }
}
