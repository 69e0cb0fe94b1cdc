use gust_media::{FragmentAssembler, InitSegment, OutputAssembler, PlayedPart};

use crate::support::*;

/// Returns the parts of the default clip and the hashes of its video frames.
fn create_stream() -> (Vec<PlayedPart>, Vec<String>) {
    let clip = encode_clip("");
    (
        split_into_parts(&transmux_tags(read_tags(&clip))),
        decode_frames(&clip).video,
    )
}

fn list_keyframe_indexes(parts: &[PlayedPart]) -> Vec<usize> {
    (0..parts.len())
        .filter(|&index| parts[index].is_keyframe)
        .collect()
}

#[test]
fn a_stream_without_codec_init_passes_through() {
    let parts = [("abc", true), ("def", false)].map(|(text, is_keyframe)| PlayedPart {
        payload: text.into(),
        is_keyframe,
        ..PlayedPart::default()
    });
    assert_eq!(
        write_parts(&mut OutputAssembler::default(), &parts),
        b"abcdef"
    );
}

#[test]
fn a_complete_stream_is_the_init_and_the_unchanged_payloads() {
    let (parts, _) = create_stream();
    let mut expected = parts[0].init.clone().unwrap().to_vec();
    expected.extend(parts.iter().flat_map(|part| part.payload.clone()));
    assert!(write_parts(&mut OutputAssembler::default(), &parts) == expected);
}

#[test]
fn a_late_join_decodes_from_its_keyframe() {
    let (parts, frames) = create_stream();
    let joined = &parts[list_keyframe_indexes(&parts)[2]..];
    let output = write_parts(&mut OutputAssembler::default(), joined);
    assert_eq!(decode_frames(&output).video, frames[60..]);
}

#[test]
fn a_gap_inside_a_fragment_resumes_at_the_next_keyframe() {
    let (parts, frames) = create_stream();
    let missing_index = list_keyframe_indexes(&parts)[1] + 1;
    let mut assembler = OutputAssembler::default();
    let mut output = write_parts(&mut assembler, &parts[..missing_index]);
    assembler.handle_gap();
    output.extend(write_parts(&mut assembler, &parts[missing_index + 1..]));
    assert_eq!(
        decode_frames(&output).video,
        [&frames[..30], &frames[60..]].concat()
    );
}

#[test]
fn a_restart_with_reset_timestamps_continues_the_timeline() {
    let (parts, frames) = create_stream();
    let second_keyframe_index = list_keyframe_indexes(&parts)[1];
    // The first broadcast stops between two fragments, or inside one.
    for end in [second_keyframe_index, second_keyframe_index + 1] {
        let restarted = [&parts[..end], &parts].concat();
        let output = write_parts(&mut OutputAssembler::default(), &restarted);
        assert_eq!(
            decode_frames(&output).video,
            [&frames[..30], &frames].concat()
        );
    }
}

#[test]
fn a_new_broadcast_of_the_same_encoder_loses_no_frame() {
    let (parts, _) = create_stream();
    let expected = write_parts(&mut OutputAssembler::default(), &parts);
    for index in 1..parts.len() {
        let mut flagged = parts.clone();
        flagged[index].is_discontinuity = true;
        let output = write_parts(&mut OutputAssembler::default(), &flagged);
        assert!(output == expected, "flag at part {index}");
    }
}

#[test]
fn the_mime_type_names_each_track() {
    for (options, expected) in [
        ("-t 0.2", r#"video/mp4; codecs="avc1.64000b,mp4a.40.2""#),
        ("-t 0.2 -vn", r#"audio/mp4; codecs="mp4a.40.2""#),
    ] {
        let init = transmux_tags(read_tags(&encode_clip(options)))
            .remove(0)
            .init;
        assert_eq!(InitSegment::parse(init).unwrap().mime_type, expected);
    }
}

#[test]
fn corrupted_parts_never_cause_a_panic() {
    let (parts, _) = create_stream();
    let mut error_count = 0;
    for seed in 0..2_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut assembler = FragmentAssembler::default();
        for mut part in parts.iter().cloned() {
            for field in part.init.iter_mut().chain([&mut part.payload]) {
                let mut bytes = field.to_vec();
                bytes[random.usize(..field.len())] = random.u8(..);
                *field = bytes.into();
            }
            error_count += u32::from(assembler.push_part(part).is_err());
        }
    }
    assert!(error_count > 0);
}

#[test]
fn output_that_starts_between_keyframes_begins_with_the_init() {
    let parts = split_into_parts(&transmux_tags(read_tags(&encode_clip(""))));
    let keyframe_index = 1 + parts[1..].iter().position(|part| part.is_keyframe).unwrap();
    let write_from = |index: usize| write_parts(&mut OutputAssembler::default(), &parts[index..]);
    let expected = write_from(keyframe_index);
    assert_eq!(decode_frames(&expected).video.len(), 90);
    for index in 1..keyframe_index {
        assert!(write_from(index) == expected, "start at part {index}");
    }
}

#[test]
fn keyframe_without_an_init_uses_that_of_an_earlier_part() {
    let mut parts = split_into_parts(&transmux_tags(read_tags(&encode_clip(""))));
    let index = 1 + parts[1..].iter().position(|part| part.is_keyframe).unwrap();
    let expected = write_parts(&mut OutputAssembler::default(), &parts[index..]);
    parts[index - 1].init = parts[index].init.take();
    assert!(write_parts(&mut OutputAssembler::default(), &parts[index - 1..]) == expected);
}

#[test]
fn an_encoder_restart_with_later_timestamps_leaves_no_hole() {
    let clips = ["-t 1", "-t 1 -output_ts_offset 100"].map(encode_clip);
    let chunks = clips.map(|clip| transmux_tags(read_tags(&clip))).concat();
    let mut assembler = gust_media::FragmentAssembler::default();
    let fragments = split_into_parts(&chunks)
        .into_iter()
        .flat_map(|part| assembler.push_part(part).unwrap());
    let end_time = fragments.map(|fragment| fragment.time.end).max().unwrap();
    assert!((2000..2400).contains(&end_time.as_millis()), "{end_time:?}");
}

#[test]
fn an_encoder_that_takes_the_channel_back_resumes_at_its_next_keyframe() {
    let (primary, _) = create_stream();
    let standby = split_into_parts(&transmux_tags(read_tags(&encode_clip("-t 1"))));
    let marker = PlayedPart {
        is_discontinuity: true,
        needs_init: true,
        ..PlayedPart::default()
    };
    let keyframe_index = list_keyframe_indexes(&primary)[1];
    let write_from = |index: usize| {
        let parts = [
            &standby[..],
            std::slice::from_ref(&marker),
            &primary[index..],
        ]
        .concat();
        write_parts(&mut OutputAssembler::default(), &parts)
    };
    for index in 1..keyframe_index {
        assert!(
            write_from(index) == write_from(keyframe_index),
            "part {index}"
        );
    }
}

#[test]
fn another_broadcast_without_a_link_or_a_gap_starts_at_its_next_keyframe() {
    let (mut parts, frames) = create_stream();
    let keyframe_indexes = list_keyframe_indexes(&parts);
    for (index, part) in parts.iter_mut().enumerate() {
        part.broadcast = Some(gust_log::BroadcastId {
            first_sequence: 1,
            nonce: u32::from(index >= keyframe_indexes[1]),
        });
    }
    // The second broadcast lacks the whole fragment of its keyframe.
    let mut assembler = FragmentAssembler::default();
    let is_fragment_end =
        |part: &PlayedPart| !assembler.push_part(part.clone()).unwrap().is_empty();
    let length = parts[keyframe_indexes[1]..]
        .iter()
        .position(is_fragment_end);
    parts.drain(keyframe_indexes[1]..=keyframe_indexes[1] + length.unwrap());
    let output = write_parts(&mut OutputAssembler::default(), &parts);
    assert_eq!(
        decode_frames(&output).video,
        [&frames[..30], &frames[60..]].concat()
    );
}
