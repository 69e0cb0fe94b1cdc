//! Players keep the tracks of the first fragment, so it must have both.

use gust_media::transmux::MediaChunk;
use gust_media::{FragmentAssembler, OutputAssembler, PlayerAdapter};

use crate::pipe::repackage_input;
use crate::server::*;
use crate::support::*;

const STILL_AT_START: &str = "-t 8 -vf select='not(between(t,0.01,5))' -vsync vfr -bf 0";

fn count_player_inits(chunks: &[MediaChunk]) -> usize {
    let (mut assembler, mut adapter) = (FragmentAssembler::default(), PlayerAdapter::default());
    (split_into_parts(chunks).into_iter())
        .flat_map(|part| assembler.push_part(part).unwrap())
        .filter_map(|fragment| adapter.adapt_fragment(fragment))
        .filter(|fragment| fragment.has_new_init)
        .count()
}

#[tokio::test]
async fn a_start_with_a_still_slow_or_all_intra_video_has_one_set_of_tracks_in_sync() {
    for options in [STILL_AT_START, "-r 2 -bf 0", "-r 1 -bf 0", "-g 1 -bf 0"] {
        let clip = encode_clip(options);
        for input in [convert_to_mpegts(&clip, ""), clip.to_vec()] {
            let chunks = repackage_input(&input).await.unwrap().0;
            assert_eq!(count_player_inits(&chunks), 1, "{options}");
            let mut assembler = OutputAssembler::with_placeholder();
            let output = write_parts(&mut assembler, &split_into_parts(&chunks));
            assert_synchronized(
                &decode_timed_frames("-i -", &output),
                &decode_timed_frames("-i -", &input),
            );
        }
    }
}

#[test]
fn a_picture_that_arrives_after_its_placeholder_shifts_no_later_picture() {
    let clip = encode_clip(STILL_AT_START);
    let mut tags = read_tags(&clip);
    // Neither the configuration nor the first picture arrives before 2 s of audio.
    tags.sort_by_key(|tag| match tag.kind {
        gust_media::transmux::TrackKind::Video => tag.timestamp_ms.max(2000),
        gust_media::transmux::TrackKind::Audio => tag.timestamp_ms,
    });
    let mut transmuxer = gust_media::transmux::Transmuxer::new(FRAGMENT_DURATION);
    transmuxer.declare_shared_clock();
    let (start, mut arrival_ms) = (std::time::Instant::now(), 0);
    for tag in tags {
        arrival_ms = tag.timestamp_ms.max(arrival_ms);
        let now = start + std::time::Duration::from_millis(arrival_ms.into());
        transmuxer.push_tag(tag, now).unwrap();
    }
    transmuxer.flush();
    let parts = split_into_parts(&Vec::from_iter(std::iter::from_fn(|| {
        transmuxer.poll_chunk()
    })));
    let output = write_parts(&mut OutputAssembler::with_placeholder(), &parts);
    let [actual, expected] = [&output[..], &clip].map(|file| {
        let [video, audio] = decode_timed_frames("-i -", file);
        video.last().unwrap().0 - audio.last().unwrap().0
    });
    assert!(
        (actual - expected).abs() < 50,
        "{actual} ms, not {expected}"
    );
}

#[tokio::test]
async fn slow_reordered_video_and_a_start_between_keyframes_have_one_set_of_tracks() {
    let inputs = "-f lavfi -i testsrc2=s=96x64:r=30:d=8 -f lavfi -i sine=d=8 -c:v libx264 -g 120";
    for (options, skipped_share) in [
        ("-c:a aac -vf select='eq(n,0)+gte(t,4)'", 0.0),
        ("-c:a libopus -vf fps=1", 0.0),
        ("-c:a aac", 0.1),
    ] {
        let arguments = format!("{inputs} {options} -vsync vfr -f mpegts -");
        let stream = run_ffmpeg(&arguments, &[]).stdout;
        let start = (stream.len() as f64 * skipped_share) as usize;
        let chunks = repackage_input(&stream[start..]).await.unwrap().0;
        assert_eq!(count_player_inits(&chunks), 1, "{options}");
    }
}

/// Nothing shows that a picture will come, so the stream starts with its audio. ffmpeg on HLS stops at the second map.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_video_that_starts_seconds_after_the_audio_adds_a_track() {
    let clip = encode_clip("-bf 0 -vsync vfr -vf setpts=PTS+2/TB");
    let chunks = repackage_input(&convert_to_mpegts(&clip, ""))
        .await
        .unwrap()
        .0;
    assert_eq!(count_player_inits(&chunks), 1, "known issue");
}
