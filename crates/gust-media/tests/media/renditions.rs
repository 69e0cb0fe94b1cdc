//! Several video tracks, from the encoder or from a local ffmpeg.

use std::time::{Duration, Instant};

use gust_log::Manifest;
use gust_media::PlayedPart;
use gust_media::transmux::{
    DEFAULT_RENDITION_TIMEOUT, MediaChunk, Tag, TrackKind, TransmuxWarning, Transmuxer, parse_tag,
};

use crate::server::{STREAM_KEY, Server};
use crate::support::*;

/// Returns the tags of the default clip, with the video of each of `options` as a further track.
pub fn create_multitrack(options: &[&str]) -> Vec<Tag> {
    let mut tags = read_tags(&encode_clip(""));
    for (track_id, options) in (1..).zip(options) {
        tags.extend(
            read_tags(&encode_clip(options))
                .into_iter()
                .filter(|tag| tag.kind == TrackKind::Video)
                .map(|tag| {
                    let header = [
                        0x86 | (tag.body[0] & 0x70),
                        tag.body[1],
                        b'a',
                        b'v',
                        b'c',
                        b'1',
                        track_id,
                    ];
                    let body = [
                        &header[..],
                        &tag.body[if tag.body[1] == 1 { 2 } else { 5 }..],
                    ]
                    .concat();
                    Tag {
                        body: body.into(),
                        ..tag
                    }
                }),
        );
    }
    tags.sort_by_key(|tag| tag.timestamp_ms);
    tags
}

pub fn list_names(chunk: &MediaChunk) -> Vec<String> {
    let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap();
    manifest
        .renditions
        .into_iter()
        .map(|rendition| rendition.name)
        .collect()
}

/// Returns the file of a viewer that prefers `get_name(index)` at each chunk, and switches when it can.
pub fn play_renditions(chunks: &[MediaChunk], get_name: impl Fn(usize) -> &'static str) -> Vec<u8> {
    let mut name = get_name(0);
    let parts = chunks.iter().enumerate().map(|(chunk_index, chunk)| {
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap();
        assert_eq!(
            chunk.is_keyframe,
            chunk
                .renditions
                .iter()
                .all(|rendition| rendition.is_keyframe)
        );
        if chunk.renditions[manifest.find_index(get_name(chunk_index)).unwrap()].is_keyframe {
            name = get_name(chunk_index);
        }
        let index = manifest.find_index(name).unwrap();
        PlayedPart {
            payload: chunk.renditions[index].data.clone(),
            is_keyframe: chunk.renditions[index].is_keyframe,
            needs_init: true,
            init: Some(manifest.renditions[index].init.clone()),
            ..PlayedPart::default()
        }
    });
    let (file, result) = write_file(&parts.collect::<Vec<_>>());
    assert_eq!(result, Ok(()));
    file
}

/// Asserts that a viewer who alternates between two renditions misses no sound, and no picture time.
fn assert_seamless_switches(chunks: &[MediaChunk], names: [&'static str; 2], expected: &Frames) {
    let file = play_renditions(chunks, |index| names[index / 7 % 2]);
    let [video, audio] = decode_timed_frames("-i -", &file);
    assert!(audio.iter().map(|(_, hash)| hash).eq(&expected.audio));
    assert!(
        video.is_sorted_by(|first, second| (0..=110).contains(&(second.0 - first.0))),
        "{video:?}"
    );
    assert!(video.iter().any(|(_, hash)| !expected.video.contains(hash)));
}

#[test]
fn each_video_track_of_the_encoder_becomes_a_rendition() {
    let options = ["-s 80x46", "-s 320x180", "-s 80x46 -r 15 -g 15 -bf 1"];
    let (chunks, warnings) = transmux_with_warnings(create_multitrack(&options));
    assert_eq!(warnings, "");
    assert_eq!(
        list_names(&chunks[0]),
        ["180p", "90p", "46p", "46p-4", "audio"]
    );
    assert_eq!(chunks.iter().filter(|chunk| chunk.is_keyframe).count(), 4);
    for (name, options) in [
        ("90p", ""),
        ("46p", options[0]),
        ("180p", options[1]),
        ("46p-4", options[2]),
        ("audio", "-vn"),
    ] {
        let frames = decode_frames(&play_renditions(&chunks, |_| name));
        assert_eq!(frames, decode_frames(&encode_clip(options)), "{name}");
    }
    assert_seamless_switches(&chunks, ["90p", "180p"], &decode_frames(&encode_clip("")));
}

#[test]
fn a_track_that_cannot_be_used_is_named_and_the_others_continue() {
    for (options, expected) in [
        ("-t 1", "video track 1 is late or has stopped"),
        ("-g 999 -t 30", "video track 1 has no keyframes at those"),
    ] {
        let mut tags = create_multitrack(&[&format!("-s 80x46 {options}")]);
        tags.retain(|tag| tag.body[0] & 0x8f == 0x86);
        tags.splice(..0, read_tags(&encode_clip("-t 30")));
        tags.sort_by_key(|tag| tag.timestamp_ms);
        let (chunks, warnings) = transmux_with_warnings(tags);
        assert!(warnings.contains(expected), "{warnings}");
        assert_eq!(list_names(chunks.last().unwrap()), ["90p", "audio"]);
        assert_eq!(
            decode_frames(&play_renditions(&chunks, |_| "90p"))
                .video
                .len(),
            900
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ffmpeg_adds_renditions_with_frequent_keyframes() {
    for options in ["-g 60", "-g 50 -r 24 -bf 0 -output_ts_offset 5000"] {
        let mut server = Server::start_transcoding(vec![36, 90, 60]).await;
        let clip = encode_clip(options);
        server.publish_clip(clip.clone(), "", STREAM_KEY);
        let (chunks, expected) = (server.receive_stream().await.unwrap(), decode_frames(&clip));
        assert_eq!(list_names(&chunks[0]), ["90p", "60p", "36p", "audio"]);
        assert_eq!(chunks.iter().filter(|chunk| chunk.is_keyframe).count(), 2);
        let keyframes = chunks
            .iter()
            .filter(|chunk| chunk.renditions[2].is_keyframe);
        let mut times: Vec<_> = keyframes.map(|chunk| chunk.media_time).collect();
        times.push(chunks.last().unwrap().media_time);
        assert!(
            times.is_sorted_by(|first, second| *second - *first < 4 * FRAGMENT_DURATION),
            "{times:?}"
        );
        assert_eq!(
            decode_frames(&play_renditions(&chunks, |_| "90p")),
            expected
        );
        let lowest = decode_frames(&play_renditions(&chunks, |_| "36p"));
        assert_eq!(
            (lowest.video.len(), &lowest.audio),
            (expected.video.len(), &expected.audio)
        );
        assert_seamless_switches(&chunks, ["90p", "36p"], &expected);
    }
}

#[test]
fn audio_that_starts_between_keyframes_leaves_every_rendition_whole() {
    let mut tags = create_multitrack(&["-s 80x46"]);
    let is_audio = |tag: &Tag| tag.kind == TrackKind::Audio;
    tags.iter_mut()
        .find(|tag| is_audio(tag))
        .unwrap()
        .timestamp_ms = 2500;
    tags.retain(|tag| !is_audio(tag) || tag.timestamp_ms >= 2500);
    tags.sort_by_key(|tag| tag.timestamp_ms);
    let frames = decode_frames(&play_renditions(&transmux_tags(tags), |_| "46p"));
    assert_eq!(frames.video, decode_frames(&encode_clip("-s 80x46")).video);
}

#[test]
fn a_track_keeps_every_frame_while_the_main_track_pauses() {
    let mut tags = create_multitrack(&["-s 80x46"]);
    let is_main = |tag: &Tag| tag.kind == TrackKind::Video && tag.body[0] & 0x80 == 0;
    tags.retain(|tag| !(is_main(tag) && (1000..3000).contains(&tag.timestamp_ms)));
    let frames = decode_frames(&play_renditions(&transmux_tags(tags), |_| "46p"));
    assert!(
        frames == decode_frames(&encode_clip("-s 80x46")),
        "{} frames",
        frames.video.len()
    );
}

#[test]
fn a_track_keeps_the_frames_after_the_end_of_the_main_track() {
    let expected = decode_frames(&encode_clip("-s 80x46")).video;
    for main_options in ["-bf 0", "-t 1", "-vf trim=0:1"] {
        let mut tags = create_multitrack(&["-s 80x46"]);
        tags.retain(|tag| tag.body[0] & 0x8f == 0x86);
        tags.splice(..0, read_tags(&encode_clip(main_options)));
        tags.sort_by_key(|tag| tag.timestamp_ms);
        let video = decode_frames(&play_renditions(&transmux_tags(tags), |_| "46p")).video;
        assert!(video == expected, "{main_options}: {} frames", video.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcoded_rendition_keeps_every_frame_of_open_groups_of_pictures() {
    let mut server = Server::start_transcoding(vec![36]).await;
    let clip = encode_clip("-bf 16 -x264-params open-gop=1:b-adapt=0");
    server.publish_clip(clip.clone(), "", STREAM_KEY);
    let chunks = server.receive_stream().await.unwrap();
    assert_eq!(
        decode_frames(&play_renditions(&chunks, |_| "36p"))
            .video
            .len(),
        120
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_leaves_the_manifest_when_the_source_becomes_smaller() {
    let mut server = Server::start_transcoding(vec![60]).await;
    let mut tags = read_tags(&encode_clip("-an -t 2"));
    for mut tag in read_tags(&encode_clip("-an -t 2 -s 80x46")) {
        tag.timestamp_ms += 2000;
        tags.push(tag);
    }
    server.publish_tags(tags).await;
    let chunks = server.receive_stream().await.unwrap();
    assert_eq!(list_names(&chunks[0]), ["90p", "60p"]);
    assert_eq!(list_names(chunks.last().unwrap()), ["46p"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_joins_the_manifest_when_the_source_becomes_higher() {
    let mut server = Server::start_transcoding(vec![60, 36]).await;
    let streams =
        ["-s 32x18", "-s 80x46", ""].map(|size| read_tags(&encode_clip(&format!("-t 2 {size}"))));
    server.publish_tags(join_streams(streams, 2100)).await;
    let mut chunks = server.receive_stream().await.unwrap();
    assert_eq!(
        list_names(chunks.last().unwrap()),
        ["90p", "60p", "36p", "audio"]
    );
    for (name, expected_count) in [("36p", 120), ("60p", 60)] {
        chunks.retain(|it| !it.renditions.is_empty() && list_names(it).contains(&name.into()));
        let frames = decode_frames(&play_renditions(&chunks, |_| name));
        assert_eq!(frames.video.len(), expected_count, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transcode_keeps_its_bit_rate_when_the_frame_rate_changes() {
    for (first_rate, second_rate) in [(2, 30), (30, 60), (60, 30)] {
        let mut server = Server::start_transcoding(vec![88]).await;
        let streams = [(first_rate, 2), (second_rate, 7)].map(|(rate, seconds)| {
            let options = format!("-an -bf 0 -vf fps={rate},noise=alls=40:allf=t -t {seconds}");
            read_tags(&encode_clip(&options))
        });
        server.publish_tags(join_streams(streams, 2000)).await;
        let chunks = server.receive_stream().await.unwrap();
        let later = chunks.iter().filter(|it| it.media_time.as_secs() >= 4);
        let rate = later.map(|it| it.renditions[1].data.len()).sum::<usize>() * 8 / 5;
        assert!(
            (150_000..250_000).contains(&rate),
            "{rate} bit/s after {first_rate} pictures a second"
        );
    }
}

#[test]
fn a_track_at_half_of_real_speed_is_left_out() {
    let clip = create_multitrack(&["-s 80x46 -g 6"]);
    let repeat_clip = |index: u32| {
        clip.iter().map(move |tag| Tag {
            timestamp_ms: tag.timestamp_ms + 4000 * index,
            ..tag.clone()
        })
    };
    let mut tags = Vec::from_iter((0..5).flat_map(repeat_clip));
    let get_arrival_ms = |tag: &Tag| {
        tag.timestamp_ms << u32::from(tag.kind == TrackKind::Video && tag.body[0] >= 0x80)
    };
    tags.sort_by_key(get_arrival_ms);
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    let mut media_time = Duration::ZERO;
    for tag in tags.into_iter().filter(|tag| get_arrival_ms(tag) < 20_000) {
        let elapsed = Duration::from_millis(get_arrival_ms(&tag).into());
        transmuxer.push_tag(tag, start + elapsed).unwrap();
        while let Some(chunk) = transmuxer.poll_chunk() {
            media_time = chunk.media_time;
            assert!(
                media_time.as_secs() < 6 || list_names(&chunk) == ["90p", "audio"],
                "{media_time:?}"
            );
        }
        assert!(
            elapsed < media_time + Duration::from_millis(2500),
            "{media_time:?} after {elapsed:?}"
        );
    }
    assert!(matches!(
        transmuxer.poll_warning(),
        Some(TransmuxWarning::LateRendition(_))
    ));
}

#[test]
fn a_stopped_track_is_marked_as_omitted_until_the_manifest_changes() {
    assert_stopped_track_is_omitted(1200);
}

#[test]
fn a_track_that_stops_just_after_a_keyframe_is_marked_as_omitted() {
    assert_stopped_track_is_omitted(1080);
}

/// Transmuxes `tags` in real time. Those of the further track in each of `pauses_ms` arrive at its end.
pub fn transmux_with_pauses(mut tags: Vec<Tag>, pauses_ms: &[(u32, u32)]) -> Vec<MediaChunk> {
    let get_arrival_ms = |tag: &Tag| {
        let is_secondary = tag.kind == TrackKind::Video && tag.body[0] >= 0x80;
        (pauses_ms.iter())
            .find(|&&(start, end)| is_secondary && (start..end).contains(&tag.timestamp_ms))
            .map_or(tag.timestamp_ms, |&(_, end)| end)
    };
    tags.retain(|tag| get_arrival_ms(tag) < u32::MAX);
    tags.sort_by_key(get_arrival_ms);
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    for tag in tags {
        let elapsed = Duration::from_millis(get_arrival_ms(&tag).into());
        transmuxer.push_tag(tag, start + elapsed).unwrap();
    }
    transmuxer.flush();
    std::iter::from_fn(|| transmuxer.poll_chunk()).collect()
}

/// Returns the tags of a clip with `options`, and of a further track of 46p with the same options.
pub fn create_two_tracks(options: &str) -> Vec<Tag> {
    let mut tags = create_multitrack(&[&format!("-s 80x46 {options}")]);
    tags.retain(|tag| tag.body[0] & 0x8f == 0x86);
    tags.splice(..0, read_tags(&encode_clip(options)));
    tags.sort_by_key(|tag| tag.timestamp_ms);
    tags
}

/// Returns the times of the chunks that mark 46p as omitted.
fn list_omitted_ms(chunks: &[MediaChunk]) -> Vec<u32> {
    let is_omitted = |chunk: &&MediaChunk| {
        let rendition = &chunk.renditions[1];
        list_names(chunk)[1] == "46p" && rendition.is_keyframe && rendition.data.is_empty()
    };
    let omitted = chunks.iter().filter(is_omitted);
    Vec::from_iter(omitted.map(|chunk| chunk.media_time.as_millis() as u32))
}

/// Asserts that 46p has no bytes after its pictures stop, and that its last slice is a gap. The stream ends,
/// or has a keyframe, before or after the track's timeout.
fn assert_stopped_track_is_omitted(stop_ms: u32) {
    for (options, stop_ms) in [
        ("-t 3.5", stop_ms),
        ("-t 8", stop_ms),
        ("-t 12 -g 270", stop_ms),
        ("-t 12 -g 270", stop_ms + 7000),
    ] {
        let mut chunks = transmux_with_pauses(create_two_tracks(options), &[(stop_ms, u32::MAX)]);
        chunks.retain(|chunk| {
            chunk.media_time.as_millis() > stop_ms.into() && list_names(chunk)[1] == "46p"
        });
        assert!(
            chunks.last().unwrap().renditions[1].is_keyframe,
            "{options}"
        );
        for chunk in chunks {
            let has_timed_out = chunk.media_time.as_millis() > (stop_ms + 3200).into();
            assert!(chunk.renditions[1].data.is_empty(), "{options}");
            assert!(
                chunk.renditions[1].is_keyframe || !has_timed_out,
                "{options}"
            );
        }
    }
}

#[test]
fn a_track_that_is_briefly_late_keeps_its_pictures_and_sound() {
    for options in ["-t 12", "-t 12 -g 60 -an", "-t 12 -g 300 -bf 0"] {
        let tags = create_two_tracks(options);
        let expected = decode_frames(&encode_clip(&format!("-s 80x46 {options}")));
        for start_ms in [1080, 1200, 1950] {
            let pauses_ms = [(start_ms, start_ms + 2500), (6000, 8500)];
            let chunks = transmux_with_pauses(tags.clone(), &pauses_ms);
            assert_eq!(list_omitted_ms(&chunks), [0; 0], "{options}, {start_ms}");
            let frames = decode_frames(&play_renditions(&chunks, |_| "46p"));
            assert!(frames == expected, "{options}, {start_ms}");
        }
    }
}

#[test]
fn a_track_that_holds_its_last_pictures_through_a_still_keeps_its_sound() {
    let options = "-t 12 -g 999 -bf 0 -vf select='not(between(t,2,9))' -vsync vfr";
    let chunks = transmux_with_pauses(create_two_tracks(options), &[(1930, 9100)]);
    assert_eq!(list_omitted_ms(&chunks), [0; 0]);
    let expected = decode_frames(&encode_clip(&format!("-s 80x46 {options}")));
    assert!(decode_frames(&play_renditions(&chunks, |_| "46p")) == expected);
}

#[test]
fn a_transcode_of_b_frames_survives_a_still() {
    for keyframe_interval in [30, 60, 999] {
        let options =
            format!("-t 12 -g {keyframe_interval} -vf select='not(between(t,2,7))' -vsync vfr");
        let clip = encode_clip(&format!("{options} -x264-params bframes=3:b-adapt=0"));
        let transcode = encode_clip(&format!("{options} -an -bf 0 -s 64x36"));
        let tags = read_tags(&clip);
        // The transcode has the source's presentation times, and a picture appears once they have been decoded.
        let first = tags
            .iter()
            .find(|tag| tag.kind == TrackKind::Video && tag.body[1] == 1);
        let delay_ms = u32::from(first.unwrap().body[4]);
        let mut outputs = (read_tags(&transcode).into_iter())
            .flat_map(|tag| {
                parse_tag(&Tag {
                    timestamp_ms: tag.timestamp_ms + delay_ms,
                    ..tag
                })
                .unwrap()
            })
            .peekable();
        let (mut transmuxer, start) = (Transmuxer::new(Duration::from_millis(50)), Instant::now());
        transmuxer.configure_renditions(&[36], DEFAULT_RENDITION_TIMEOUT);
        for tag in tags {
            let now = start + Duration::from_millis(tag.timestamp_ms.into());
            transmuxer.push_tag(tag, now).unwrap();
            while let Some(picture) = transmuxer.poll_source_picture() {
                while let Some(frame) =
                    outputs.next_if(|it| u64::from(it.timestamp_ms) <= picture.time_ms + 2)
                {
                    transmuxer.push_transcoded(36, Ok((frame, Default::default())), now);
                }
            }
        }
        for frame in outputs {
            transmuxer.push_transcoded(36, Ok((frame, Default::default())), start);
        }
        transmuxer.flush();
        assert_eq!(transmuxer.poll_warning(), None, "{keyframe_interval}");
        let chunks = Vec::from_iter(std::iter::from_fn(|| transmuxer.poll_chunk()));
        let frames = decode_frames(&play_renditions(&chunks, |_| "36p"));
        assert!(
            frames.video == decode_frames(&transcode).video,
            "{keyframe_interval}"
        );
        assert!(
            frames.audio == decode_frames(&clip).audio,
            "{keyframe_interval}"
        );
    }
}

#[test]
fn a_track_that_stops_again_is_marked_as_omitted_again() {
    let mut tags = create_multitrack(&["-s 80x46 -t 12 -g 6"]);
    tags.retain(|tag| tag.body[0] & 0x8f == 0x86);
    tags.splice(..0, read_tags(&encode_clip("-t 12 -g 999")));
    let chunks = transmux_with_pauses(tags, &[(1000, 5000), (7000, u32::MAX)]);
    let omitted_ms = list_omitted_ms(&chunks);
    assert!(omitted_ms[0] < 5000 && omitted_ms.iter().any(|ms| (7000..10_400).contains(ms)));
    for chunk in chunks {
        let (time_ms, size) = (chunk.media_time.as_millis(), chunk.renditions[1].data.len());
        assert!(size > 0 || !(5600..6600).contains(&time_ms), "{time_ms}");
        assert!(size == 0 || time_ms < 7100, "{time_ms}");
    }
}
