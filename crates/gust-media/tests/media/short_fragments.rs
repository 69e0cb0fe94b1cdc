//! Fragments that close as soon as their frames have arrived, with an estimated last duration.

use std::time::{Duration, Instant};

use gust_media::hls::HlsGateway;
use gust_media::transmux::{MediaChunk, TrackKind, Transmuxer};

use crate::browser::adapt_parts;
use crate::hls::{fetch_bytes, serve_gateway};
use crate::support::*;

const ONE_PICTURE: Duration = Duration::from_millis(10);
/// Pauses of 1 to 9 frames.
const VARIABLE_RATE: &str =
    "-g 999 -vsync vfr -vf select='not(between(mod(n,20),10,10+n/11)*lt(n,100))'";

/// Returns each chunk of `clip`, as it arrives in real time, with the kind of the frame that completed it
/// and the time for which its oldest frame waited.
fn publish_clip(clip: &bytes::Bytes, duration: Duration) -> Vec<(MediaChunk, TrackKind, Duration)> {
    let (mut transmuxer, start) = (Transmuxer::new(duration), Instant::now());
    let (mut chunks, mut last_arrival) = (Vec::new(), (TrackKind::Video, start));
    for tag in read_tags(clip).into_iter().map(Some).chain([None]) {
        match tag {
            Some(tag) => {
                let now = start + Duration::from_millis(tag.timestamp_ms.into());
                last_arrival = (tag.kind, now.max(last_arrival.1));
                transmuxer.handle_timeout(last_arrival.1);
                transmuxer.push_tag(tag, last_arrival.1).unwrap();
            }
            None => transmuxer.flush(),
        }
        while let Some(chunk) = transmuxer.poll_chunk() {
            let waited = last_arrival.1 - chunk.captured_at;
            chunks.push((chunk, last_arrival.0, waited));
        }
    }
    chunks
}

fn publish_parts(clip: &bytes::Bytes) -> Vec<gust_media::PlayedPart> {
    let chunks = publish_clip(clip, ONE_PICTURE).into_iter();
    split_into_parts(&Vec::from_iter(chunks.map(|(chunk, ..)| chunk)))
}

/// Returns the stated decode time and duration of each picture in fragments that have one each.
fn list_picture_times(file: &[u8]) -> Vec<(u32, u32)> {
    let read_field = |offset: usize| u32::from_be_bytes(file[offset..][..4].try_into().unwrap());
    let mut times = Vec::new();
    let mut offset = 0;
    while offset < file.len() {
        let is_video = &file[offset + 4..][..4] == b"moof" && read_field(offset + 44) == 1;
        if is_video && read_field(offset + 80) == 1 {
            times.push((read_field(offset + 64), read_field(offset + 88)));
        }
        offset += read_field(offset) as usize;
    }
    times
}

#[track_caller]
fn assert_exact_durations(file: &[u8]) {
    let times = list_picture_times(file);
    assert!(times.iter().any(|&(_, duration)| duration > 100));
    for pair in times.windows(2) {
        assert_eq!(pair[0].0 + pair[0].1, pair[1].0);
    }
}

#[test]
fn a_picture_is_published_when_it_arrives_and_audio_needs_no_parts_of_its_own() {
    for (frame_rate, audio_options) in [(25, ""), (30, ""), (60, ""), (30, "-an")] {
        let clip = encode_clip(&format!("-vf fps={frame_rate} {audio_options}"));
        let mut chunks = publish_clip(&clip, ONE_PICTURE);
        chunks.retain(|(chunk, ..)| (1..3).contains(&chunk.media_time.as_secs()));
        assert_eq!(chunks.len(), 2 * frame_rate);
        for (_, kind, waited) in chunks {
            assert_eq!(kind, TrackKind::Video);
            // Only audio waits.
            assert!(waited.as_millis() <= if audio_options.is_empty() { 40 } else { 0 });
        }
    }
}

#[test]
fn a_fragment_of_several_pictures_does_not_wait_for_the_next_one() {
    let chunks = publish_clip(&encode_clip("-an"), Duration::from_millis(100));
    let mut steady = chunks
        .iter()
        .filter(|(chunk, ..)| chunk.media_time.as_secs() == 2);
    assert_eq!(steady.clone().count(), 10);
    assert!(steady.all(|(.., waited)| (66..=67).contains(&waited.as_millis())));
}

#[test]
fn a_file_states_the_true_durations_of_a_variable_frame_rate() {
    let clip = encode_clip(&format!("{VARIABLE_RATE} -bf 0"));
    let (file, result) = write_file(&publish_parts(&clip));
    assert_eq!(result, Ok(()));
    assert_exact_durations(&file);
    assert_eq!(decode_frames(&file), decode_frames(&clip));
}

#[tokio::test(flavor = "multi_thread")]
async fn hls_segments_state_the_true_durations_of_a_variable_frame_rate() {
    let (mut gateway, address) = serve_gateway(HlsGateway::default()).await;
    for part in publish_parts(&encode_clip(&format!("{VARIABLE_RATE} -bf 0 -an"))) {
        gateway.push_part(part).unwrap();
    }
    gateway.end_stream();
    let segments = [
        fetch_bytes(address, "/0.m4s").await,
        fetch_bytes(address, "/1.m4s").await,
    ];
    assert_exact_durations(&segments.concat());
}

#[test]
fn pipes_and_browsers_get_every_picture_of_a_variable_frame_rate_on_time() {
    for options in ["-bf 0", "-bf 3", "-bf 0 -an"] {
        let clip = encode_clip(&format!("{VARIABLE_RATE} {options}"));
        let parts = publish_parts(&clip);
        let list_times = |file: &[u8]| {
            let [mut video, _] = decode_timed_frames("-i -", file);
            video.dedup_by(|next, previous| next.1 == previous.1);
            let first_ms = video[0].0;
            Vec::from_iter(
                video
                    .into_iter()
                    .map(|(time_ms, hash)| (time_ms - first_ms, hash)),
            )
        };
        let expected = list_times(&clip);
        let piped = write_parts(&mut Default::default(), &parts);
        assert!(list_times(&piped) == expected, "{options}");
        let appended = list_times(&adapt_parts(parts));
        assert_eq!(appended.len(), expected.len(), "{options}");
        for (actual, expected) in appended.iter().zip(&expected) {
            assert_eq!(actual.1, expected.1, "{options}");
            // ffmpeg shifts the pictures that follow a new lowest composition offset.
            assert!(
                options == "-bf 3" || actual.0.abs_diff(expected.0) <= 101,
                "{options}: {actual:?}, {expected:?}"
            );
        }
    }
}

#[test]
fn a_picture_that_turns_out_to_be_a_still_is_repeated_while_audio_continues() {
    for options in ["-bf 0", "-x264-params bframes=3:b-adapt=0"] {
        let clip = encode_clip(&format!(
            "-t 6 -g 999 -vsync vfr -vf select='not(between(t,1,5))' {options}"
        ));
        // The browser has received only the first 4 s.
        let chunks = publish_clip(&clip, ONE_PICTURE)
            .into_iter()
            .map(|(chunk, ..)| chunk);
        let early = Vec::from_iter(chunks.take_while(|chunk| chunk.media_time.as_secs() < 4));
        let parts = split_into_parts(&early);
        let [video, audio] = decode_timed_frames("-i -", &adapt_parts(parts));
        assert!(
            video.last().unwrap().0 + 200 > audio.last().unwrap().0,
            "{options}"
        );
    }
}
