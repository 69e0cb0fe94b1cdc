//! Pixel aspect ratios, rotations, and changes of the picture's shape.

use std::io::Cursor;

use gust_log::Manifest;
use gust_media::clip::verify_clip;
use gust_media::transmux::{MediaChunk, Tag};
use gust_media::{OutputAssembler, PlayedPart};

use crate::clips::{export_clip, get_channel, sign_chunks};
use crate::codecs::{encode_av1, encode_hevc};
use crate::renditions::list_names;
use crate::server::Server;
use crate::support::*;

const FRAME_SHAPE: &str = "frame=width,height,sample_aspect_ratio";

/// Returns the options that rotate H.264 with an SEI message in each keyframe.
fn format_rotation(settings: &str) -> String {
    format!("-bsf:v h264_metadata=display_orientation=insert:{settings}")
}

/// Returns one second of H.264 for each of `options`, on one connection.
fn encode_shapes(options: &[&str]) -> Vec<Tag> {
    let encode_shape = |options: &&str| read_tags(&encode_clip(&format!("-t 1 -an {options}")));
    join_streams(options.iter().map(encode_shape), 1000)
}

/// Returns the size that the first track header states.
fn read_track_size(file: &[u8]) -> [u16; 2] {
    let fields: &[u8; 8] = find_box(file, b"tkhd").unwrap().last_chunk().unwrap();
    [0, 4].map(|offset| u16::from_be_bytes([fields[offset], fields[offset + 1]]))
}

/// Returns AV1 of 160x96 whose key frame states the render size 320x96.
fn encode_anamorphic_av1() -> Vec<Tag> {
    /// The bit of `render_and_frame_size_different` in a key frame of libaom.
    const FLAG_POSITION: usize = 14;
    let mut tags = encode_av1("testsrc2=s=160x96").1;
    let body = &tags[1].body;
    // The tag header and the sequence header precede the frame OBU, whose size takes two bytes.
    let (prefix, frame) = body.split_at(5 + 2 + usize::from(body[6]) + 1);
    let mut bits = String::from_iter(frame[2..].iter().map(|byte| format!("{byte:08b}")));
    bits.replace_range(
        FLAG_POSITION..=FLAG_POSITION,
        &format!("1{:016b}{:016b}", 319, 95),
    );
    let payload = (0..bits.len())
        .step_by(8)
        .map(|index| u8::from_str_radix(&bits[index..][..8], 2).unwrap());
    let size = [payload.len() as u8 | 0x80, (payload.len() >> 7) as u8];
    tags[1].body = [prefix, &size]
        .concat()
        .into_iter()
        .chain(payload)
        .collect();
    tags
}

#[test]
fn the_pixel_aspect_ratio_of_each_codec_is_stated_in_the_init() {
    for (tags, expected_size, expected_shape) in [
        (encode_shapes(&["-vf setsar=4/3"]), [213, 90], "160,90,4:3"),
        (
            encode_shapes(&["-vf setsar=64/45"]),
            [228, 90],
            "160,90,64:45",
        ),
        (
            encode_hevc("testsrc2=s=162x94,setsar=1/2", "").1,
            [81, 94],
            "162,94,1:2",
        ),
        (encode_anamorphic_av1(), [320, 96], "160,96,2:1"),
    ] {
        let mut chunks = transmux_tags(tags);
        assert_eq!(read_track_size(&chunks[0].init), expected_size);
        assert!(find_box(&chunks[0].init, b"pasp").is_some());
        // Without the container's ratio, ffmpeg shows that of the bitstream.
        chunks.truncate(1);
        let piped = write_parts(&mut OutputAssembler::default(), &split_into_parts(&chunks));
        assert_eq!(probe_video(&piped, FRAME_SHAPE)[0], expected_shape);
    }
}

#[test]
fn the_display_orientation_becomes_the_matrix_of_the_track() {
    for settings in [
        "rotate=90",
        "rotate=180",
        "rotate=270",
        "flip=horizontal",
        "rotate=90:flip=vertical",
    ] {
        let clip = encode_clip(&format!("-t 0.5 -an -g 5 {}", format_rotation(settings)));
        let chunks = transmux_tags(read_tags(&clip));
        assert!(chunks.iter().all(|chunk| chunk.init == chunks[0].init));
        let file = write_file(&split_into_parts(&chunks)).0;
        let file = save_file(&file);
        let without_sei = format!(
            "-i {} -c copy -bsf:v filter_units=remove_types=6 -movflags empty_moov -f mp4 -",
            file.path().display()
        );
        // In the FLV file, ffmpeg turns the first picture by its SEI message.
        let [actual, expected] =
            [&run_ffmpeg(&without_sei, &[]).stdout[..], &clip].map(decode_frames);
        assert_eq!(actual.video[0], expected.video[0], "{settings}");
    }
}

#[test]
fn files_pipes_and_clips_follow_a_change_of_shape() {
    let [wide, tall, anamorphic] = ["", "-vf scale=90:160,setsar=1", "-vf setsar=2"];
    for (options, expected) in [
        ([wide, tall], ["160,90,1:1", "90,160,1:1"]),
        ([wide, anamorphic], ["160,90,1:1", "160,90,2:1"]),
        ([anamorphic, tall], ["160,90,2:1", "90,160,1:1"]),
    ] {
        let chunks = transmux_tags(encode_shapes(&options));
        let parts = split_into_parts(&chunks);
        let (file, result) = write_file(&parts);
        assert_eq!(result, Ok(()));
        let clip = export_clip(&sign_chunks(chunks, true));
        let verified = verify_clip(&mut Cursor::new(&clip), get_channel()).unwrap();
        assert_eq!(verified.list_sections().unwrap().len(), 2);
        for output in [
            file,
            write_parts(&mut OutputAssembler::default(), &parts),
            clip,
        ] {
            assert_eq!(probe_video(&output, FRAME_SHAPE), expected);
        }
    }
}

#[test]
fn a_file_and_a_clip_with_one_shape_keep_its_pixel_aspect_ratio() {
    let chunks = transmux_tags(encode_shapes(&[
        "-vf setsar=2",
        "-vf scale=320:180,setsar=2",
    ]));
    for file in [
        write_file(&split_into_parts(&chunks)).0,
        export_clip(&sign_chunks(chunks, true)),
    ] {
        assert_eq!(
            find_box(&file, b"pasp"),
            Some(&[0, 0, 0, 2, 0, 0, 0, 1][..])
        );
        assert_eq!(read_track_size(&file), [320, 90]);
    }
}

#[test]
fn a_file_and_a_clip_refuse_a_change_of_rotation() {
    let chunks = transmux_tags(encode_shapes(&["", &format_rotation("rotate=90")]));
    let file_error = write_file(&split_into_parts(&chunks)).1.unwrap_err();
    let clip = export_clip(&sign_chunks(chunks, true));
    let clip = verify_clip(&mut Cursor::new(clip), get_channel()).unwrap();
    for error in [file_error, clip.check_decodable().unwrap_err().to_string()] {
        assert!(
            error.contains("rotation") && error.contains("separately"),
            "{error}"
        );
    }
    // The player shows each section by itself.
    let sections = clip.list_sections().unwrap();
    let get_matrix = |index: usize| &find_box(&sections[index].moov, b"tkhd").unwrap()[52..];
    assert_ne!(get_matrix(0), get_matrix(1));
}

/// Returns the file of the second rendition in `chunks`, and its size in their manifest.
fn write_transcode(chunks: &[MediaChunk]) -> (Vec<u8>, [u16; 2]) {
    let mut size = [0; 2];
    let parts = Vec::from_iter(chunks.iter().map(|chunk| {
        let rendition = Manifest::from_init(&chunk.init)
            .unwrap()
            .unwrap()
            .renditions
            .remove(1);
        size = [rendition.width, rendition.height];
        PlayedPart {
            payload: chunk.renditions[1].data.clone(),
            is_keyframe: chunk.renditions[1].is_keyframe,
            needs_init: true,
            init: Some(rendition.init),
            ..PlayedPart::default()
        }
    }));
    (write_file(&parts).0, size)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_has_the_displayed_shape_of_its_source_after_each_change() {
    let mut server = Server::start_transcoding(vec![48]).await;
    let rotation = format_rotation("rotate=90");
    let options = ["-vf setsar=2", "-vf scale=90:160,setsar=1", &rotation, ""];
    server.publish_tags(encode_shapes(&options)).await;
    let chunks = server.receive_stream().await.unwrap();
    let groups = Vec::from_iter(chunks.chunk_by(|first, second| first.init == second.init));
    assert_eq!(groups.len(), options.len());
    for (group, (source_name, displayed_size, shape)) in groups.into_iter().zip([
        ("90p", [170, 48], &["170,48,1:1"][..]),
        ("160p", [28, 48], &["28,48,1:1"]),
        ("160p", [28, 48], &["48,28,1:1", "90"]),
        ("90p", [86, 48], &["86,48,1:1"]),
    ]) {
        let (file, size) = write_transcode(group);
        assert_eq!(
            (&list_names(&group[0])[0][..], size),
            (source_name, displayed_size)
        );
        let entries = "stream=width,height,sample_aspect_ratio:stream_side_data=rotation";
        assert_eq!(probe_video(&file, entries).join(","), shape.join(","));
        assert_eq!(decode_frames(&file).video.len(), 30);
    }
}
