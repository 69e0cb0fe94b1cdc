use std::time::{Duration, Instant};

use gust_media::transmux::{Tag, TrackKind, Transmuxer};

use crate::support::*;

fn assert_identical_frames(options: &str, edit_tags: impl FnOnce(&mut Vec<Tag>)) {
    let clip = encode_clip(options);
    let mut tags = read_tags(&clip);
    edit_tags(&mut tags);
    let expected = decode_frames(&clip);
    assert_ne!(expected, Frames::default());
    assert_eq!(
        decode_chunks(&transmux_tags(tags)),
        expected,
        "options: {options}"
    );
}

#[test]
fn every_keyframe_interval_decodes_to_identical_frames() {
    for options in [
        "-g 30",
        "-g 60",
        "-g 250 -t 10",
        "-g 999 -force_key_frames 0.1,0.17,1.3,3.9",
    ] {
        assert_identical_frames(options, |_| {});
    }
}

#[test]
fn every_track_layout_decodes_to_identical_frames() {
    for options in [
        "-an",
        "-vn",
        "-r 1",
        "-ar 48000 -ac 6",
        "-ar 96000",
        "-aud 1",
    ] {
        assert_identical_frames(options, |_| {});
    }
}

#[test]
fn timestamp_steps_lose_no_frame() {
    for step_ms in [-20, -150, 3_600_000] {
        assert_identical_frames("", |tags| {
            for tag in &mut tags[100..] {
                tag.timestamp_ms = tag.timestamp_ms.wrapping_add_signed(step_ms);
            }
        });
    }
}

#[test]
fn timestamp_wraparound_loses_no_frame() {
    assert_identical_frames("", |tags| {
        for tag in tags {
            tag.timestamp_ms = tag.timestamp_ms.wrapping_sub(2_000);
        }
    });
}

#[test]
fn an_extra_audio_track_is_ignored() {
    assert_identical_frames("", |tags| {
        let body = b"\x95\x01mp4a\x01frame of track 1"[..].into();
        tags.insert(
            50,
            Tag {
                kind: TrackKind::Audio,
                timestamp_ms: 700,
                body,
            },
        );
    });
}

#[test]
fn a_resolution_change_decodes_with_or_without_a_sequence_header() {
    for has_sequence_header in [true, false] {
        let in_band = if has_sequence_header {
            ""
        } else {
            "-x264-params repeat-headers=1"
        };
        let clips = [
            encode_clip("-an"),
            encode_clip(&format!("-an -s 320x180 {in_band}")),
        ];
        let mut tags = read_tags(&clips[0]);
        for mut tag in read_tags(&clips[1])
            .into_iter()
            .skip(usize::from(!has_sequence_header))
        {
            tag.timestamp_ms += 4_000;
            tags.push(tag);
        }
        let chunks = transmux_tags(tags);
        assert_ne!(chunks[0].init, chunks.last().unwrap().init);
        let expected = clips.map(|clip| decode_frames(&clip).video).concat();
        assert_eq!(decode_chunks(&chunks).video, expected);
    }
}

#[test]
fn no_frame_waits_longer_than_the_fragment_duration() {
    let start = Instant::now();
    let mut transmuxer = Transmuxer::new(FRAGMENT_DURATION);
    let mut keyframe_count = 0;
    for tag in read_tags(&encode_clip("-g 250 -t 10")) {
        let now = start + Duration::from_millis(tag.timestamp_ms.into());
        transmuxer.push_tag(tag, now).unwrap();
        while let Some(chunk) = transmuxer.poll_chunk() {
            assert!(now - chunk.captured_at <= FRAGMENT_DURATION);
            keyframe_count += u32::from(chunk.is_keyframe);
        }
    }
    let format = transmuxer.get_format();
    assert_eq!(keyframe_count, 2);
    assert_eq!(format.resolution, Some((160, 90)));
    assert_eq!(format.keyframe_interval.as_millis() / 100, 83);
}

#[test]
fn corrupted_tags_never_cause_a_panic() {
    let tags = read_tags(&encode_clip("-t 1"));
    let mut error_count = 0;
    for seed in 0..2_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut transmuxer = Transmuxer::new(FRAGMENT_DURATION);
        for mut tag in tags.iter().cloned() {
            if random.u8(..4) == 0 {
                let mut body = tag.body.to_vec();
                let index = random.usize(..body.len().min(48));
                body[index] = random.u8(..);
                tag.body = body.into();
                tag.timestamp_ms ^= 1 << random.u32(..32);
            }
            error_count += u32::from(transmuxer.push_tag(tag, Instant::now()).is_err());
        }
    }
    assert!(error_count > 0);
}

#[test]
fn a_first_picture_at_time_zero_before_a_distant_clock_loses_no_frame() {
    let clip = encode_clip("-an -bf 3 -x264-params b-adapt=0");
    let mut tags = read_tags(&clip);
    for tag in tags.iter_mut().filter(|tag| tag.timestamp_ms > 0) {
        tag.timestamp_ms += 5_000_000;
    }
    let file = write_file(&split_into_parts(&transmux_tags(tags))).0;
    let [video, _] = decode_timed_frames("-i -", &file);
    assert!(
        video
            .iter()
            .map(|(_, hash)| hash)
            .eq(&decode_frames(&clip).video)
    );
    assert!(
        video.is_sorted_by(|first, second| (30..=36).contains(&(second.0 - first.0))),
        "{:?}",
        &video[..3]
    );
}
