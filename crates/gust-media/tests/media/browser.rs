//! What the player appends in a browser, decoded by ffmpeg as strictly as Chromium does.

use std::time::{Duration, Instant};

use gust_media::transmux::{MediaChunk, Tag, TrackKind, Transmuxer};
use gust_media::{FragmentAssembler, PlayedPart, PlayerAdapter};

use crate::support::*;

const STRICT_INPUT: &str = "-err_detect explode -xerror -i -";

pub fn adapt_parts(parts: Vec<PlayedPart>) -> Vec<u8> {
    let (mut assembler, mut adapter) = (
        FragmentAssembler::default(),
        PlayerAdapter::for_browser(true),
    );
    let fragments = parts
        .into_iter()
        .flat_map(|part| assembler.push_part(part).unwrap());
    let fragments = fragments.filter_map(|fragment| adapter.adapt_fragment(fragment));
    let buffers = fragments.flat_map(|fragment| {
        [
            fragment.has_new_init.then(|| fragment.init.data.clone()),
            Some(fragment.encode_boxes()),
        ]
    });
    buffers.flatten().flatten().collect()
}

#[test]
fn players_get_silence_in_every_channel_layout_while_audio_is_missing() {
    for layout in ["mono", "stereo", "5.1", "5.1(side)", "7.1"] {
        let clip = encode_clip(&format!(
            "-t 6 -af aformat=channel_layouts={layout},aselect='between(t,0,1)+between(t,3,4)'"
        ));
        let [video, audio] = decode_timed_frames(
            "-i -",
            &adapt_parts(split_into_parts(&transmux_tags(read_tags(&clip)))),
        );
        assert!(
            audio.is_sorted_by(|first, second| second.0 - first.0 < 50),
            "{layout}"
        );
        assert!(audio.last().unwrap().0 + 150 > video.last().unwrap().0);
        let expected = decode_frames(&clip).audio;
        assert!(
            audio
                .iter()
                .map(|(_, hash)| hash)
                .take(40)
                .eq(&expected[..40]),
            "{layout}"
        );
    }
}

/// Returns the parts of `clip`, as it arrives in real time.
fn publish_in_real_time(clip: &bytes::Bytes) -> Vec<PlayedPart> {
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    for tag in read_tags(clip) {
        let now = start + Duration::from_millis(tag.timestamp_ms.into());
        transmuxer.handle_timeout(now);
        transmuxer.push_tag(tag, now).unwrap();
    }
    transmuxer.flush();
    split_into_parts(&std::iter::from_fn(|| transmuxer.poll_chunk()).collect::<Vec<_>>())
}

#[test]
fn a_join_in_any_open_group_of_pictures_decodes_without_an_error() {
    for parameters in [
        "bframes=2:b-pyramid=0",
        "bframes=3",
        "bframes=3:cabac=0",
        "bframes=3:b-pyramid=strict:slices=3",
        "bframes=7:ref=8:weightp=2:deblock=1,1",
        "bframes=3:interlaced=1",
    ] {
        for interval in [29, 30, 31, 32] {
            let clip = encode_clip(&format!(
                "-an -s 160x96 -g {interval} -x264-params open-gop=1:b-adapt=0:{parameters}"
            ));
            let (parts, expected) = (publish_in_real_time(&clip), decode_frames(&clip).video);
            let index = 1 + parts[1..].iter().position(|part| part.is_keyframe).unwrap();
            let actual = decode_input(STRICT_INPUT, &adapt_parts(parts[index..].to_vec())).video;
            assert!(
                actual == expected[interval..],
                "{parameters}, keyframe interval {interval}"
            );
        }
    }
}

#[test]
fn a_still_picture_is_repeated_exactly_while_audio_continues() {
    for options in [
        "-bf 0",
        "-profile:v baseline",
        "-x264-params bframes=3:b-adapt=0",
        "-x264-params bframes=2:b-adapt=0:b-pyramid=0:sps-id=3",
        "-x264-params bframes=3:b-adapt=0:interlaced=1",
    ] {
        for start in ["1", "1.04", "1.07", "1.1"] {
            let clip = encode_clip(&format!(
                "-t 6 -s 160x96 -g 999 -vsync vfr -vf select='not(between(t,{start},5))' {options}"
            ));
            let file = adapt_parts(publish_in_real_time(&clip));
            let [video, _] = decode_timed_frames(STRICT_INPUT, &file);
            assert!(
                video.is_sorted_by(|first, second| (0..=250).contains(&(second.0 - first.0))),
                "{options}, from {start} s: {video:?}"
            );
            let mut hashes: Vec<_> = video.into_iter().map(|(_, hash)| hash).collect();
            hashes.dedup();
            assert!(
                hashes == decode_frames(&clip).video,
                "{options}, from {start} s"
            );
        }
    }
}

#[test]
fn a_track_that_is_sent_3_s_late_plays_beside_the_other() {
    let clip = encode_clip("-t 16");
    let expected = decode_frames(&clip);
    for kind in [TrackKind::Audio, TrackKind::Video] {
        let get_arrival_ms = |tag: &Tag| tag.timestamp_ms + 3000 * u32::from(tag.kind == kind);
        let mut tags = read_tags(&clip);
        tags.sort_by_key(get_arrival_ms);
        let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
        for tag in tags.into_iter().filter(|tag| get_arrival_ms(tag) < 15_000) {
            let now = start + Duration::from_millis(get_arrival_ms(&tag).into());
            transmuxer.push_tag(tag, now).unwrap();
        }
        let chunks = Vec::from_iter(std::iter::from_fn(|| transmuxer.poll_chunk()));
        let is_join = |chunk: &MediaChunk| chunk.is_keyframe && chunk.media_time.as_secs() == 6;
        for first_index in [0, chunks.iter().position(is_join).unwrap()] {
            let file = adapt_parts(split_into_parts(&chunks[first_index..]));
            // A browser starts over at each initialization segment.
            let init_index = file
                .windows(4)
                .rposition(|window| window == b"ftyp")
                .unwrap()
                - 4;
            let [video, audio] = decode_timed_frames(STRICT_INPUT, &file[init_index..]);
            let lead_ms = video.last().unwrap().0 - audio.last().unwrap().0;
            assert!(
                lead_ms.abs() < 300,
                "{kind:?} from chunk {first_index}: {lead_ms} ms"
            );
            let hashes = Vec::from_iter(video.into_iter().map(|(_, hash)| hash));
            assert!(
                expected
                    .video
                    .windows(hashes.len())
                    .any(|window| window == hashes)
            );
            let recent = &audio[audio.len() - 200..];
            assert!(
                recent.is_sorted_by(|first, second| first.1 != second.1),
                "{kind:?}: silence"
            );
        }
    }
}

#[test]
fn a_fragment_after_a_pause_of_the_encoder_does_not_cover_the_pause() {
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    for mut tag in read_tags(&encode_clip("-bf 0")) {
        tag.timestamp_ms += 8000 * u32::from(tag.timestamp_ms >= 1500);
        let now = start + Duration::from_millis(tag.timestamp_ms.into());
        transmuxer.handle_timeout(now);
        transmuxer.push_tag(tag, now).unwrap();
    }
    let chunks: Vec<_> = std::iter::from_fn(|| transmuxer.poll_chunk()).collect();
    let (mut assembler, mut adapter) = (
        FragmentAssembler::default(),
        PlayerAdapter::for_browser(true),
    );
    let resumed = (split_into_parts(&chunks).into_iter())
        .flat_map(|part| assembler.push_part(part).unwrap())
        .filter_map(|fragment| adapter.adapt_fragment(fragment))
        .find(|fragment| fragment.time.end.as_secs() >= 9);
    assert!(resumed.unwrap().time.start.as_secs() >= 9);
}
