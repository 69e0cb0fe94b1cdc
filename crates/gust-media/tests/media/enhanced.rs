//! The forms that Enhanced RTMP v2 allows for the supported codecs.

use std::time::Instant;

use bytes::{BufMut, Bytes};
use gust_media::OutputAssembler;
use gust_media::transmux::{Tag, TrackKind, Transmuxer};

use crate::browser::adapt_parts;
use crate::codecs::{encode_av1, encode_enhanced, encode_hevc};
use crate::renditions::play_renditions;
use crate::server::Server;
use crate::support::*;

/// The first byte and the FourCC of a tag.
const HEADER_SIZE: usize = 5;
const SOURCE: &str = "testsrc2=s=160x96";

fn replace_body(tag: &Tag, parts: &[&[u8]]) -> Tag {
    Tag {
        body: parts.concat().into(),
        ..tag.clone()
    }
}

/// Returns the last samples of each channel of an Opus file, which do not depend on its pre-skip.
fn decode_channels(file: &[u8]) -> Vec<Vec<u8>> {
    let output = run_ffmpeg("-i - -f s16le -", file);
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let channel_count = usize::from(find_box(file, b"dOps").unwrap()[1]);
    let frames = output.stdout.rchunks(2 * channel_count).take(20_000);
    let select_channel = |index: usize| {
        frames
            .clone()
            .flat_map(|frame| &frame[2 * index..][..2])
            .copied()
            .collect()
    };
    (0..channel_count).map(select_channel).collect()
}

/// Returns an MP4 file of Opus with another tone in each channel, and tags with an empty sequence header.
fn encode_opus(layout: &str, channel_count: usize) -> (Vec<u8>, Vec<Tag>) {
    let tones =
        Vec::from_iter((1..=channel_count).map(|index| format!("sin({}*t)/4", 200 * index)));
    let source = format!(
        "aevalsrc={}:c={layout}:s=48000 -c:a libopus -mapping_family {}",
        tones.join("|"),
        u8::from(channel_count > 2)
    );
    let (file, mut tags) = encode_enhanced(&source, TrackKind::Audio, b"Opus", b"dOps");
    tags[0].body.truncate(HEADER_SIZE);
    (file, tags)
}

fn write_tags(tags: Vec<Tag>) -> Vec<u8> {
    let (file, result) = write_file(&split_into_parts(&transmux_tags(tags)));
    assert_eq!(result, Ok(()));
    file
}

#[test]
fn opus_with_an_empty_sequence_header_is_stereo_or_has_its_multichannel_config() {
    let (file, tags) = encode_opus("stereo", 2);
    assert!(decode_channels(&write_tags(tags)) == decode_channels(&file));
    for (layout, channel_count) in [
        ("mono", 1),
        ("3.0", 3),
        ("quad", 4),
        ("5.0", 5),
        ("5.1", 6),
        ("6.1", 7),
        ("7.1", 8),
    ] {
        let (file, tags) = encode_opus(layout, channel_count);
        let config = replace_body(
            &tags[0],
            &[b"\x94Opus\x01", &[channel_count as u8], &[0; 4]],
        );
        for index in [0, 1] {
            let mut tags = tags.clone();
            tags.insert(index, config.clone());
            assert!(
                decode_channels(&write_tags(tags)) == decode_channels(&file),
                "{layout}"
            );
        }
    }
}

#[test]
fn opus_with_a_custom_channel_order_feeds_the_named_speakers() {
    let (file, mut tags) = encode_opus("5.1", 6);
    // Right, centre, left, the two sides and the low frequencies.
    tags.insert(
        1,
        replace_body(&tags[0], &[b"\x94Opus\x02\x06\x01\x02\x00\x09\x0a\x03"]),
    );
    let mut expected = decode_channels(&file);
    expected.swap(0, 1);
    assert!(decode_channels(&write_tags(tags)) == expected);
}

#[test]
fn players_get_silence_in_every_stream_of_surround_opus() {
    let (_, mut tags) = encode_opus("5.1", 6);
    let header = b"\x90OpusOpusHead\x01\x06\0\0\x80\xbb\0\0\0\0\x01\x04\x02\0\x04\x01\x02\x03\x05";
    tags[0].body = header[..].into();
    let frame_count = tags.len() - 1;
    tags.retain(|tag| !(300..600).contains(&tag.timestamp_ms));
    let file = adapt_parts(split_into_parts(&transmux_tags(tags)));
    assert_eq!(decode_frames(&file).audio.len(), frame_count);
}

#[test]
fn the_default_audio_track_is_carried_although_another_comes_first() {
    let clips = ["-t 1 -vn -ar 48000", "-t 1 -vn"].map(encode_clip);
    let mut tags = Vec::from_iter(
        read_tags(&clips[0])
            .iter()
            .map(|tag| replace_body(tag, &[&[0x95, tag.body[1]], b"mp4a\x01", &tag.body[2..]])),
    );
    tags.splice(1..1, read_tags(&clips[1]));
    assert_eq!(
        decode_chunks(&transmux_tags(tags)),
        decode_frames(&clips[1])
    );
}

/// Returns `tags` with the parameter sets of their HEVC sequence header in the first frame instead.
fn move_hevc_sets_in_band(mut tags: Vec<Tag>) -> Vec<Tag> {
    let (fields, mut arrays) = tags[0].body.split_at(HEADER_SIZE + 23);
    let mut units = Vec::new();
    while let [_, 0, 1, high, low, rest @ ..] = arrays {
        let unit;
        (unit, arrays) = rest.split_at(u16::from_be_bytes([*high, *low]).into());
        units.put_u32(unit.len() as u32);
        units.put_slice(unit);
    }
    let header = replace_body(&tags[0], &[&fields[..HEADER_SIZE + 22], &[0]]);
    let (frame_header, frame) = tags[1].body.split_at(HEADER_SIZE);
    (tags[0], tags[1]) = (
        header,
        replace_body(&tags[1], &[frame_header, &units, frame]),
    );
    tags
}

#[test]
fn hevc_and_av1_are_configured_by_their_frames_alone() {
    let (hevc_file, hevc_tags) = encode_hevc(SOURCE, "");
    let (av1_file, av1_tags) = encode_av1(SOURCE);
    let replace_header =
        |body: &[u8]| [&[replace_body(&av1_tags[0], &[body])], &av1_tags[1..]].concat();
    let mut transport_stream = replace_header(b"\x95av01\x80\x04\x81\0\x0c\0");
    for tag in &mut transport_stream[1..] {
        let (header, obus) = tag.body.split_at(HEADER_SIZE);
        *tag = replace_body(tag, &[header, &encode_start_codes(obus)]);
    }
    for (name, file, tags) in [
        (
            "no HEVC arrays",
            &hevc_file,
            move_hevc_sets_in_band(hevc_tags),
        ),
        (
            "no AV1 OBUs",
            &av1_file,
            replace_header(&av1_tags[0].body[..HEADER_SIZE + 4]),
        ),
        ("no AV1 record", &av1_file, replace_header(b"\x90av01")),
        (
            "AV1 descriptor",
            &av1_file,
            replace_header(b"\x95av01\x80\x04\x81\0\x0c\0"),
        ),
        ("AV1 start codes", &av1_file, transport_stream),
    ] {
        let chunks = transmux_tags(tags);
        assert_eq!(decode_chunks(&chunks), decode_frames(file), "{name}");
        // The profile, level and pixel format of the record.
        for (kind, length) in [(b"hvcC", 13), (b"av1C", 3)] {
            let get_fields = |file| Some(&find_box(file, kind)?[..length]);
            assert_eq!(get_fields(&chunks[0].init), get_fields(file), "{name}");
        }
    }
}

/// Converts OBUs with sizes to the MPEG-2 TS format, after a temporal delimiter.
fn encode_start_codes(mut obus: &[u8]) -> Vec<u8> {
    let mut output = b"\0\0\x01\x10".to_vec();
    while let [header, rest @ ..] = obus {
        let (size, rest) = rest.split_at(1 + rest.iter().position(|&byte| byte < 0x80).unwrap());
        let payload;
        (payload, obus) = rest.split_at(
            size.iter()
                .rfold(0, |size, byte| size << 7 | usize::from(byte & 0x7f)),
        );
        output.extend([0, 0, 1, header & !2]);
        for &byte in payload {
            output.extend((byte <= 3 && output.ends_with(&[0, 0])).then_some(3));
            output.push(byte);
        }
    }
    output
}

#[test]
fn a_new_size_in_the_frames_of_hevc_and_av1_changes_the_init() {
    let sources = [SOURCE, "testsrc2=s=96x160"];
    let hevc = sources
        .map(|source| encode_hevc(source, ""))
        .map(|(file, tags)| (file, move_hevc_sets_in_band(tags)));
    for [(first_file, first_tags), (second_file, mut second_tags)] in
        [hevc, sources.map(encode_av1)]
    {
        second_tags.remove(0);
        let chunks = transmux_tags(join_streams([first_tags, second_tags], 1000));
        assert!(
            find_box(&chunks.last().unwrap().init, b"tkhd")
                .unwrap()
                .ends_with(&[0, 96, 0, 0, 0, 160, 0, 0])
        );
        let expected = [first_file, second_file].map(|file| decode_frames(&file).video);
        assert_eq!(decode_chunks(&chunks).video, expected.concat());
    }
}

#[test]
fn the_bitstream_decides_which_frames_of_hevc_and_av1_are_keyframes() {
    for (file, tags) in [
        encode_hevc(SOURCE, "keyint=10:scenecut=0"),
        encode_av1(&format!("{SOURCE} -g 10")),
    ] {
        // The tracks of one message share a frame type.
        for first_byte in [0x93, 0xa3] {
            let mut tags = tags.clone();
            for tag in &mut tags[1..] {
                *tag = replace_body(tag, &[&[first_byte], &tag.body[1..]]);
            }
            let chunks = transmux_tags(tags);
            assert_eq!(chunks.iter().filter(|chunk| chunk.is_keyframe).count(), 3);
            assert_eq!(decode_chunks(&chunks), decode_frames(&file));
        }
    }
}

fn encode_object(properties: &[(&str, Vec<u8>)]) -> Vec<u8> {
    let mut object = vec![3];
    for (name, value) in properties {
        object.put_u16(name.len() as u16);
        object.extend([name.as_bytes(), value].concat());
    }
    [&object[..], &[0, 0, 9]].concat()
}

fn encode_numbers(names: &str, numbers: &[f64]) -> Vec<u8> {
    let values = numbers
        .iter()
        .map(|number| [&[0], &number.to_be_bytes()[..]].concat());
    encode_object(&Vec::from_iter(names.split(' ').zip(values)))
}

/// Returns a metadata packet with `header`, whose `colorInfo` is `value`.
fn create_metadata(header: &[u8], value: &[u8]) -> Tag {
    Tag {
        kind: TrackKind::Video,
        timestamp_ms: 0,
        body: [
            header,
            b"\x02\0\x05other\x0a\0\0\0\x01\x05\x02\0\x09colorInfo",
            value,
        ]
        .concat()
        .into(),
    }
}

fn encode_hdr_info() -> Vec<u8> {
    let display_names =
        "redX redY greenX greenY blueX blueY whitePointX whitePointY maxLuminance minLuminance";
    let display = [
        0.708, 0.292, 0.17, 0.797, 0.131, 0.046, 0.3127, 0.329, 1000.0, 0.005,
    ];
    encode_object(&[
        (
            "colorConfig",
            encode_numbers(
                "colorPrimaries transferCharacteristics matrixCoefficients",
                &[9.0, 16.0, 9.0],
            ),
        ),
        ("hdrCll", encode_numbers("maxFall maxCLL", &[400.0, 1000.0])),
        ("hdrMdcv", encode_numbers(display_names, &display)),
    ])
}

const HDR_COLOUR_BOX: &[u8] = b"nclx\0\x09\0\x10\0\x09\0";

#[test]
fn color_info_is_carried_in_every_form_of_a_metadata_packet() {
    for (four_cc, tags) in [
        (b"avc1", read_tags(&encode_clip("-t 1 -an"))),
        (b"hvc1", encode_hevc(SOURCE, "").1),
        (b"av01", encode_av1(SOURCE).1),
    ] {
        for (index, prefix, suffix) in [
            (0, &b"\x84"[..], &b""[..]),
            (1, b"\xd4", b""),
            (1, b"\xd7\x02abc\x04", b""),
            (0, b"\xd6\x04", b"\0"),
        ] {
            let mut tags = tags.clone();
            tags.insert(
                index,
                create_metadata(&[prefix, four_cc, suffix].concat(), &encode_hdr_info()),
            );
            let file = write_tags(tags);
            assert_eq!(find_box(&file, b"colr"), Some(HDR_COLOUR_BOX));
            assert_eq!(
                probe_video(
                    &file,
                    "stream_side_data=red_x,green_y,white_point_x,min_luminance,max_luminance,max_content,max_average"
                ),
                [
                    "35400/50000,39850/50000,15635/50000,50/10000,10000000/10000",
                    "1000,400"
                ]
            );
        }
    }
}

#[test]
fn color_info_is_replaced_or_reset_and_leaves_the_range_to_the_bitstream() {
    let tags = encode_hevc(
        SOURCE,
        "range=full:colorprim=bt709:transfer=bt709:colormatrix=bt709",
    )
    .1;
    let hlg_info = encode_object(&[(
        "colorConfig",
        encode_numbers("transferCharacteristics", &[18.0]),
    )]);
    for (value, expected_transfer) in [(&hlg_info[..], 18), (&[6], 1), (&encode_object(&[]), 1)] {
        let streams = [&encode_hdr_info(), value]
            .map(|value| [&[create_metadata(b"\xd4hvc1", value)], &tags[..]].concat());
        let init = transmux_tags(join_streams(streams, 1000))
            .pop()
            .unwrap()
            .init;
        let expected = [b"nclx\0\x01\0", &[expected_transfer][..], b"\0\x01\x80"].concat();
        assert_eq!(
            (find_box(&init, b"colr"), find_box(&init, b"mdcv")),
            (Some(&expected[..]), None)
        );
    }
}

#[test]
fn colours_in_the_bitstream_are_stated_in_the_sample_entry() {
    let options = "-color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc";
    let source = format!("{SOURCE} -pix_fmt yuv420p10le {options}");
    for tags in [
        read_tags(&encode_clip(&format!("-t 1 {options}"))),
        encode_hevc(&source, "").1,
        encode_hevc(&source, "scaling-list=default:temporal-layers=1:bframes=2").1,
        encode_av1(&source).1,
    ] {
        assert_eq!(
            find_box(&transmux_tags(tags)[0].init, b"colr"),
            Some(HDR_COLOUR_BOX)
        );
    }
}

#[test]
fn malformed_color_info_is_skipped_with_a_warning() {
    let clip = encode_clip("-t 1");
    for value in [
        Bytes::from(b"\x03\0\x01a".repeat(100_000)),
        "\x11".into(),
        "\x0a\x7f\0\0\0".into(),
    ] {
        let tags = [vec![create_metadata(b"\xd4avc1", &value)], read_tags(&clip)].concat();
        let (chunks, warnings) = transmux_with_warnings(tags);
        assert!(warnings.contains("malformed video message"), "{warnings}");
        assert_eq!(decode_chunks(&chunks), decode_frames(&clip));
    }
}

#[test]
fn corrupted_enhanced_tags_never_cause_a_panic() {
    let (_, mut opus) = encode_opus("5.1", 6);
    opus.insert(
        1,
        replace_body(&opus[0], &[b"\x94Opus\x02\x06\x01\x02\x00\x09\x0a\x03"]),
    );
    let metadata = create_metadata(b"\xd4hvc1", &encode_hdr_info());
    let hevc = [vec![metadata], encode_hevc(SOURCE, "info=0").1].concat();
    for tags in [opus, hevc, encode_av1(SOURCE).1] {
        let mut chunk_count = 0;
        for seed in 0..10_000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut transmuxer = Transmuxer::new(FRAGMENT_DURATION);
            for tag in &tags[..4] {
                let mut body = tag.body.to_vec();
                for _ in 0..random.usize(..3) {
                    let index = random.usize(..body.len().min(160));
                    body[index] = random
                        .choice([0, 0xff, body[index] ^ 1 << (seed % 8)])
                        .unwrap();
                }
                let _ = transmuxer.push_tag(replace_body(tag, &[&body]), Instant::now());
            }
            transmuxer.flush();
            let chunks = Vec::from_iter(std::iter::from_fn(|| transmuxer.poll_chunk()));
            chunk_count += chunks.len();
            write_parts(
                &mut OutputAssembler::with_placeholder(),
                &split_into_parts(&chunks),
            );
        }
        assert!(chunk_count > 1000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_inherits_the_color_info_of_its_source() {
    let mut server = Server::start_transcoding(vec![48]).await;
    let metadata = create_metadata(b"\xd4hvc1", &encode_hdr_info());
    server
        .publish_tags([vec![metadata], encode_hevc(SOURCE, "").1].concat())
        .await;
    let file = play_renditions(&server.receive_stream().await.unwrap(), |_| "48p");
    assert_eq!(find_box(&file, b"colr"), Some(HDR_COLOUR_BOX));
    assert_eq!(find_box(&file, b"clli"), Some(&[3, 232, 1, 144][..]));
}
