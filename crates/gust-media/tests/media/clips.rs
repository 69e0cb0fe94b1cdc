//! Files and clips made from signed recordings.

use std::io::Cursor;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{
    BroadcastId, ChannelId, ChannelVerifier, LogWriter, Part, PartDraft, PartFlags, Payload,
};
use gust_media::clip::{ClipError, SegmentTimes, verify_clip, write_clip};
use gust_media::transmux::MediaChunk;
use gust_media::{OutputAssembler, PlayedPart};
use gust_viewer::fetch::RecordingWriter;

use crate::codecs::transmux_opus_change;
use crate::support::*;

pub fn get_channel() -> ChannelId {
    derive_key("channel", 0).public_key().into()
}

/// Signs the default clip, one chunk per sequence. A second broadcast starts between two keyframes,
/// after skipped sequences. Also returns the hashes of the frames.
fn sign_interrupted_show(is_linked: bool) -> (Vec<Part>, Vec<String>) {
    let clip = encode_clip("");
    let chunks = transmux_tags(read_tags(&clip));
    assert!(!chunks[2].is_keyframe);
    (sign_chunks(chunks, is_linked), decode_frames(&clip).video)
}

pub fn sign_chunks(chunks: Vec<MediaChunk>, is_linked: bool) -> Vec<Part> {
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=1000);
    let start_broadcast = |first_sequence, link| {
        LogWriter::new(
            BroadcastId {
                first_sequence,
                nonce: 0,
            },
            link,
        )
    };
    let (mut writer, mut parts) = (start_broadcast(0, None), Vec::new());
    for (index, chunk) in chunks.into_iter().enumerate() {
        if index == 2 {
            writer = start_broadcast(100, writer.head().filter(|_| is_linked));
        }
        for part in split_into_parts(std::slice::from_ref(&chunk)) {
            let draft = PartDraft {
                payload: Payload::new(part.payload),
                init: Some(Payload::new(chunk.init.clone())),
                flags: PartFlags {
                    is_last: true,
                    is_keyframe: part.is_keyframe,
                    ..PartFlags::default()
                },
                capture_time_ms: 0,
            };
            parts.push(writer.append_part(&key, draft).unwrap());
        }
    }
    parts
}

pub fn export_clip(parts: &[Part]) -> Vec<u8> {
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    parts
        .iter()
        .for_each(|part| writer.write_part(part).unwrap());
    let (recording, mut clip) = (writer.finish(Vec::new()).unwrap(), Cursor::new(Vec::new()));
    write_clip(
        &recording[..],
        get_channel(),
        &[],
        &mut clip,
        &mut Cursor::new(Vec::new()),
    )
    .unwrap();
    clip.into_inner()
}

#[test]
fn skipped_sequences_remove_frames_only_if_the_link_is_missing() {
    for is_linked in [true, false] {
        let (parts, expected) = sign_interrupted_show(is_linked);
        let (mut assembler, mut file) = (OutputAssembler::default(), Vec::new());
        for part in &parts {
            if part.header.is_broadcast_start() {
                assembler.handle_gap();
            }
            let part = ChannelVerifier::new(get_channel()).verify_part(part.clone());
            file.extend(
                assembler
                    .push_part(PlayedPart::from(&part.unwrap()))
                    .concat(),
            );
        }
        let clip = export_clip(&parts);
        verify_clip(&mut Cursor::new(&clip), get_channel()).unwrap();
        let clip_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&clip_file, clip).unwrap();
        let clip_frames = decode_input(&format!("-i {}", clip_file.path().display()), &[]);
        for frames in [decode_frames(&file).video, clip_frames.video] {
            assert_eq!(frames == expected, is_linked);
            assert!(frames.ends_with(&expected[30..]));
        }
    }
}

#[test]
fn clip_with_a_further_box_of_the_c2pa_type_is_rejected() {
    let clip = export_clip(&sign_interrupted_show(true).0);
    let c2pa_type = 0xd8fec3d6_1b0e_483c_9297_5828877ec481_u128.to_be_bytes();
    for purpose in [b"manifest\0", b"anything\0"] {
        let altered = [&clip[..], b"\0\0\0\x25uuid", &c2pa_type, &[0; 4], purpose].concat();
        let result = verify_clip(&mut Cursor::new(altered), get_channel());
        assert!(matches!(result, Err(ClipError::Altered(_))));
    }
}

#[test]
fn clip_with_another_opus_mapping_verifies_but_is_not_decodable_as_a_whole() {
    for is_surround in [false, true] {
        let file = export_clip(&sign_chunks(transmux_opus_change(is_surround), true));
        let clip = verify_clip(&mut Cursor::new(file), get_channel()).unwrap();
        assert_eq!(clip.check_decodable().is_err(), is_surround);
        assert_eq!(clip.list_sections().unwrap().len(), 2);
    }
}

#[test]
fn skipped_sequences_take_no_time_in_a_clip() {
    let (parts, expected) = sign_interrupted_show(true);
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    (parts.iter()).for_each(|part| writer.write_part(part).unwrap());
    let recording = writer.finish(Vec::new()).unwrap();
    let times = SegmentTimes::read(&recording[..], get_channel()).unwrap();
    assert_eq!(times.get_duration().as_secs(), expected.len() as u64 / 30);
    assert_eq!(times.find_sequence(times.get_duration()), None);
    let keyframes = parts.iter().filter(|part| part.header.flags.is_keyframe);
    for (keyframe, second) in keyframes.zip(0..) {
        let sequence = times.find_sequence(Duration::from_millis(second * 1000 + 100));
        let keyframe_sequence = keyframe.header.position.sequence;
        assert!(
            (keyframe_sequence..keyframe_sequence + 4).contains(&sequence.unwrap()),
            "{sequence:?} at {second} s is not near {keyframe_sequence}"
        );
    }
}

/// ffmpeg presents the first picture at the start of its edit.
#[test]
fn ffmpeg_presents_late_video_of_a_clip_in_sync() {
    let source = encode_clip("-t 6 -vsync vfr -vf fps=5,select='gte(t,2)' -x264-params b-adapt=0");
    let clip = save_file(&export_clip(&sign_chunks(
        transmux_tags(read_tags(&source)),
        true,
    )));
    let [expected_ms, actual_ms] = [
        decode_timed_frames("-i -", &source),
        decode_timed_frames(&format!("-i {}", clip.path().display()), &[]),
    ]
    .map(|[video, audio]| video.last().unwrap().0 - audio.last().unwrap().0);
    assert!(
        actual_ms.abs_diff(expected_ms) < 50,
        "{actual_ms} ms, not {expected_ms}"
    );
}
