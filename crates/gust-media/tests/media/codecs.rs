//! HEVC, AV1 and Opus. ffmpeg 5 cannot write them to FLV, so the tags are built from its packets.

use gust_media::InitSegment;
use gust_media::transmux::{MediaChunk, Tag, TrackKind};

use crate::support::*;

/// Encodes one second of `source`. Returns an MP4 file and its Enhanced RTMP tags.
pub fn encode_enhanced(
    source: &str,
    kind: TrackKind,
    four_cc: &[u8],
    record_kind: &[u8],
) -> (Vec<u8>, Vec<Tag>) {
    let file = run_ffmpeg(
        &format!("-f lavfi -i {source} -t 1 -frag_duration 9000000 -movflags empty_moov+delay_moov -f mp4 -"),
        &[],
    )
    .stdout;
    let find_body = |kind: &[u8]| find_box(&file, kind).unwrap();
    let (config, interval_ms) = match kind {
        TrackKind::Video => (find_body(record_kind), 40),
        TrackKind::Audio => (&b"OpusHead\x01\x01\0\0\x80\xbb\0\0\0\0\0"[..], 20),
    };
    let create_tag = |first_byte: u8, timestamp_ms, data: &[u8]| Tag {
        kind,
        timestamp_ms,
        body: [&[first_byte], four_cc, data].concat().into(),
    };
    let (mut tags, mut media) = (vec![create_tag(0x90, 0, config)], find_body(b"mdat"));
    let listing =
        String::from_utf8(run_ffmpeg("-i - -c copy -f framecrc -", &file).stdout).unwrap();
    for (index, line) in (0..).zip(listing.lines().filter(|line| !line.starts_with('#'))) {
        let size: usize = line.split(',').nth(4).unwrap().trim().parse().unwrap();
        let first_byte = match (kind, index) {
            (TrackKind::Audio, _) => 0x91,
            (_, 0) => 0x93,
            _ => 0xa3,
        };
        tags.push(create_tag(
            first_byte,
            index * interval_ms,
            media.split_off(..size).unwrap(),
        ));
    }
    (file, tags)
}

/// Encodes one second of HEVC from the lavfi `source`, with further x265 `parameters`.
pub fn encode_hevc(source: &str, parameters: &str) -> (Vec<u8>, Vec<Tag>) {
    let arguments = format!(
        "{source} -c:v libx265 -tag:v hvc1 -x265-params bframes=0:log-level=none:{parameters}"
    );
    encode_enhanced(&arguments, TrackKind::Video, b"hvc1", b"hvcC")
}

pub fn encode_av1(source: &str) -> (Vec<u8>, Vec<Tag>) {
    let arguments = format!("{source} -c:v libaom-av1 -usage realtime -cpu-used 8");
    encode_enhanced(&arguments, TrackKind::Video, b"av01", b"av1C")
}

#[test]
fn enhanced_codecs_are_carried_with_a_warning() {
    for (source, kind, four_cc, record_kind, codec_name, warning) in [
        (
            "testsrc2=s=162x94 -c:v libx265 -tag:v hvc1 -x265-params bframes=0:log-level=none",
            TrackKind::Video,
            b"hvc1",
            b"hvcC",
            "hvc1.1.6.L30.90",
            "HEVC",
        ),
        (
            "testsrc2=s=162x94 -c:v libaom-av1 -usage realtime -cpu-used 8",
            TrackKind::Video,
            b"av01",
            b"av1C",
            "av01.0.00M.08",
            "AV1",
        ),
        (
            "sine=r=48000 -c:a libopus",
            TrackKind::Audio,
            b"Opus",
            b"dOps",
            "opus",
            "Opus",
        ),
    ] {
        let (file, tags) = encode_enhanced(source, kind, four_cc, record_kind);
        let frame_count = tags.len() - 1;
        let (chunks, warnings) = transmux_with_warnings(tags);
        assert!(warnings.contains(warning), "{warnings}");
        let init = InitSegment::parse(chunks[0].init.clone()).unwrap();
        assert!(init.mime_type.contains(codec_name), "{}", init.mime_type);
        let frames = decode_chunks(&chunks);
        assert_eq!(frames.video, decode_frames(&file).video);
        assert_eq!(frames.video.len() + frames.audio.len(), frame_count);
        assert_eq!(
            init.data.windows(4).any(|window| window == [0, 162, 0, 94]),
            kind == TrackKind::Video
        );
    }
}

/// Returns a mono Opus connection, then a stereo one or one with six channels.
pub fn transmux_opus_change(is_surround: bool) -> Vec<MediaChunk> {
    let (_, tags) = encode_enhanced(
        "sine=r=48000 -c:a libopus",
        TrackKind::Audio,
        b"Opus",
        b"dOps",
    );
    let mut changed_tags = tags.clone();
    changed_tags[0].body = match is_surround {
        true => {
            b"\x90OpusOpusHead\x01\x06\0\0\x80\xbb\0\0\0\0\x01\x04\x02\0\x04\x01\x02\x03\x05"[..]
                .into()
        }
        false => b"\x90OpusOpusHead\x01\x02\0\0\x80\xbb\0\0\0\0\0"[..].into(),
    };
    [transmux_tags(tags), transmux_tags(changed_tags)].concat()
}

#[test]
fn file_refuses_opus_packets_of_another_channel_mapping() {
    let write_change =
        |is_surround| write_file(&split_into_parts(&transmux_opus_change(is_surround)));
    let [
        (stereo_file, stereo_result),
        (surround_file, surround_result),
    ] = [false, true].map(write_change);
    assert_eq!(stereo_result, Ok(()));
    let error = surround_result.unwrap_err();
    assert!(
        error.contains("from opus to opus with 6 channels"),
        "{error}"
    );
    let frame_count = decode_frames(&surround_file).audio.len();
    assert_eq!(decode_frames(&stereo_file).audio.len(), 2 * frame_count);
}
