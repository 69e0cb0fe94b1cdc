use std::net::SocketAddr;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{
    BroadcastId, ChannelVerifier, LogWriter, Manifest, PartDraft, PartFlags, Payload, Position,
    RenditionSet,
};
use gust_media::hls::{HlsGateway, PLAYLIST_PATH};
use gust_media::transmux::{MediaChunk, Tag};
use gust_viewer::{Gap, GapReason, OmissionTracker, Play, PlayedRendition};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

async fn start_gateway() -> (HlsGateway, SocketAddr) {
    serve_gateway(HlsGateway::default()).await
}

pub async fn serve_gateway(gateway: HlsGateway) -> (HlsGateway, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, gateway.build_router()).into_future());
    (gateway, address)
}

fn push_clip(gateway: &mut HlsGateway, clip: &bytes::Bytes) {
    for part in split_into_parts(&transmux_tags(read_tags(clip))) {
        gateway.push_part(part).unwrap();
    }
}

async fn fetch_response(address: SocketAddr, path: &str) -> String {
    String::from_utf8_lossy(&fetch_raw_response(address, path).await).into_owned()
}

/// Returns the body of the response.
pub async fn fetch_bytes(address: SocketAddr, path: &str) -> Vec<u8> {
    let mut response = fetch_raw_response(address, path).await;
    let header_length = response.windows(4).position(|window| window == b"\r\n\r\n");
    response.split_off(header_length.unwrap() + 4)
}

async fn fetch_raw_response(address: SocketAddr, path: &str) -> Vec<u8> {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = Vec::new();
    socket.read_to_end(&mut response).await.unwrap();
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn ffmpeg_decodes_identical_frames_within_the_target_duration() {
    for options in ["", "-g 250 -t 10"] {
        let (mut gateway, address) = start_gateway().await;
        let clip = encode_clip(options);
        push_clip(&mut gateway, &clip);
        gateway.end_stream();
        let frames = decode_input(&format!("-i http://{address}{PLAYLIST_PATH}"), &[]);
        assert_eq!(frames, decode_frames(&clip));
        let playlist = fetch_response(address, PLAYLIST_PATH).await;
        for duration in playlist
            .lines()
            .filter_map(|line| line.strip_prefix("#EXTINF:"))
        {
            assert!(
                duration.trim_end_matches(',').parse::<f64>().unwrap() < 2.5,
                "{playlist}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ffmpeg_keeps_pitch_and_sync_after_a_change_of_the_sample_rate() {
    let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
    let clips = ["-ar 48000", "-ar 44100", "-ar 48000"].map(|it| read_tags(&encode_clip(it)));
    let parts = split_into_parts(&transmux_tags(join_streams(clips, 4100)));
    let pipe = write_parts(&mut Default::default(), &parts);
    for part in parts {
        gateway.push_part(part).unwrap();
    }
    gateway.end_stream();
    assert_eq!(
        decode_timed_frames(&format!("-i http://{address}{PLAYLIST_PATH}"), &[]),
        decode_timed_frames("-i -", &pipe)
    );
    // Other players get a conforming map for each format.
    let maps = [
        fetch_bytes(address, "/1.mp4").await,
        fetch_bytes(address, "/2.mp4").await,
    ];
    assert_ne!(maps[0], maps[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn still_pictures_without_audio_keep_their_times_within_the_target_duration() {
    for options in [
        "-t 16 -vf select='not(between(t,5,13))' -g 999",
        "-t 21 -vf select='not(mod(n,150))' -bf 0",
        "-t 50 -vf select='not(between(t,3,48))' -bf 0",
    ] {
        let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
        let clip = encode_clip(&format!("{options} -an -vsync vfr"));
        push_clip(&mut gateway, &clip);
        gateway.end_stream();
        let playlist = fetch_response(address, PLAYLIST_PATH).await;
        for duration in playlist
            .lines()
            .filter_map(|line| line.strip_prefix("#EXTINF:"))
        {
            let seconds: f64 = duration.trim_end_matches(',').parse().unwrap();
            assert!(seconds < 2.5, "{playlist}");
        }
        let (file, _) = write_file(&split_into_parts(&transmux_tags(read_tags(&clip))));
        assert_eq!(
            decode_timed_frames(&format!("-i http://{address}{PLAYLIST_PATH}"), &[]),
            decode_timed_frames("-i -", &file)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn higher_variants_carry_the_played_rendition_after_a_step_down() {
    let (mut gateway, address) = start_gateway().await;
    let low_options = "-s 80x44 -g 15";
    let chunks = transmux_tags(crate::renditions::create_multitrack(&[low_options]));
    let mut keyframe_count = 0;
    for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
        // The fourth keyframe of the lower rendition, at frame 45, is not one of the higher.
        keyframe_count += usize::from(chunk.renditions[1].is_keyframe);
        let index = usize::from((4..7).contains(&keyframe_count));
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
        play.part = play
            .part
            .select_renditions(RenditionSet::EMPTY.fill_beyond(index))
            .unwrap();
        play.rendition = Some(PlayedRendition { manifest, index });
        gateway.push_play(&play).unwrap();
    }
    gateway.end_stream();
    let [high, low] = ["", low_options].map(|options| decode_frames(&encode_clip(options)));
    // That keyframe is in the chunk that starts with frame 48 of the higher rendition.
    let mixed = [&high.video[..48], &low.video[45..90], &high.video[90..]].concat();
    for (index, expected) in [mixed, low.video, Vec::new()].into_iter().enumerate() {
        let frames = decode_input(&format!("-i http://{address}/{index}{PLAYLIST_PATH}"), &[]);
        assert_eq!(
            (frames.video, &frames.audio),
            (expected, &high.audio),
            "variant {index}"
        );
    }
}

async fn fetch_master_playlist(tags: Vec<Tag>) -> String {
    let (mut gateway, address) = start_gateway().await;
    let chunks = transmux_tags(tags);
    for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
        play.rendition = Some(PlayedRendition { manifest, index: 0 });
        gateway.push_play(&play).unwrap();
    }
    gateway.end_stream();
    fetch_response(address, PLAYLIST_PATH).await
}

#[tokio::test]
async fn bandwidth_falls_with_the_quality_although_the_highest_shows_a_still_picture() {
    let options = [
        "-t 1 -vf drawbox=t=fill:c=black,scale=1280:720",
        "-t 1 -s 80x46 -qp 1",
    ];
    let playlist = fetch_master_playlist(crate::renditions::create_multitrack(&options)).await;
    let parse_bandwidth = |text: &str| text.split(',').next().unwrap().parse::<u32>().unwrap();
    let bandwidths = Vec::from_iter(playlist.split("BANDWIDTH=").skip(1).map(parse_bandwidth));
    assert_eq!(bandwidths.len(), 4);
    assert!(
        bandwidths.is_sorted_by(|first, second| first > second),
        "{playlist}"
    );
    assert!(bandwidths[0] > 2_000_000, "{playlist}");
}

#[tokio::test]
async fn master_playlist_states_the_displayed_size_and_the_video_range() {
    let options = [
        "-t 1 -vf scale=64:64,setsar=2 -color_trc smpte2084",
        "-t 1 -vf scale=80:46,setsar=1 -color_trc arib-std-b67",
        "-t 1 -vf scale=64:32,setsar=1 -color_trc bt2020-10 -x264-params alternative-transfer=arib-std-b67",
    ];
    let mut tags = crate::renditions::create_multitrack(&options);
    tags.retain(|tag| tag.timestamp_ms < 900);
    let playlist = fetch_master_playlist(tags).await;
    for expected in [
        "=160x90\n",
        "=128x64,VIDEO-RANGE=PQ\n",
        "=80x46,VIDEO-RANGE=HLG\n",
        "=64x32,VIDEO-RANGE=HLG\n",
    ] {
        assert!(playlist.contains(expected), "{playlist}");
    }
}

/// Signs each of `chunks` as one segment.
fn sign_renditions(chunks: &[MediaChunk]) -> Vec<Play> {
    let drafts = chunks.iter().map(|chunk| PartDraft {
        payload: Payload::take_renditions(&mut chunk.renditions.clone()),
        init: Some(Payload::new(chunk.init.clone())),
        flags: PartFlags {
            is_keyframe: chunk.is_keyframe,
            ..Default::default()
        },
        ..Default::default()
    });
    sign_drafts(1, drafts)
}

#[tokio::test]
async fn an_omitted_rendition_is_one_discontinuity_in_every_variant() {
    let tags = crate::renditions::create_two_tracks("-t 8");
    for (resume_ms, expected_count) in [(3700, 0), (u32::MAX, 1)] {
        let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
        let chunks = crate::renditions::transmux_with_pauses(tags.clone(), &[(1200, resume_ms)]);
        for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
            let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
            play.rendition = Some(PlayedRendition { manifest, index: 0 });
            gateway.push_play(&play).unwrap();
        }
        gateway.end_stream();
        for index in 0..3 {
            let playlist = fetch_response(address, &format!("/{index}{PLAYLIST_PATH}")).await;
            let count = playlist.matches("#EXT-X-DISCONTINUITY\n").count();
            assert_eq!(count, expected_count, "variant {index}: {playlist}");
        }
    }
}

#[test]
fn an_omission_covers_every_sequence_without_the_renditions_media() {
    let tags = crate::renditions::create_two_tracks("-t 8 -g 999");
    for (resume_ms, is_omitted) in [(3700, false), (u32::MAX, true)] {
        let mut chunks =
            crate::renditions::transmux_with_pauses(tags.clone(), &[(1200, resume_ms)]);
        // Each chunk becomes a segment, which lasts a second in a real stream.
        chunks.dedup_by_key(|chunk| chunk.media_time.as_millis() / 600);
        let (mut tracker, mut omitted, mut empty) =
            (OmissionTracker::default(), Vec::new(), Vec::new());
        for (play, chunk) in sign_renditions(&chunks).iter().zip(&chunks) {
            let (header, manifest) = (&play.part.header, Manifest::from_init(&chunk.init).unwrap());
            omitted.extend(tracker.push_header(manifest.as_ref(), 1, header));
            empty.extend(
                header
                    .has_empty_slice(1)
                    .then_some(header.position.sequence),
            );
        }
        assert!(empty.len() > 3);
        assert_eq!(omitted, if is_omitted { empty } else { Vec::new() });
    }
}

#[tokio::test]
async fn the_window_slides_and_counts_removed_discontinuities() {
    let (mut gateway, address) = start_gateway().await;
    let clip = encode_clip("");
    for _ in 0..10 {
        push_clip(&mut gateway, &clip);
    }
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(
        playlist.contains("MEDIA-SEQUENCE:29\n#EXT-X-DISCONTINUITY-SEQUENCE:8\n"),
        "{playlist}"
    );
    assert_eq!(playlist.matches("#EXT-X-DISCONTINUITY\n").count(), 2);
    assert!(fetch_response(address, "/20.m4s").await.contains("200 OK"));
    assert!(
        fetch_response(address, "/0.m4s")
            .await
            .contains("404 Not Found")
    );
}

#[tokio::test]
async fn a_live_playlist_starts_at_a_keyframe_and_allows_any_origin() {
    let (mut gateway, address) = start_gateway().await;
    push_clip(&mut gateway, &encode_clip("-r 10 -g 300 -t 63"));
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(
        playlist.contains("access-control-allow-origin: *"),
        "{playlist}"
    );
    // The keyframe at 60 s is too close to the end, so players start at the one at 30 s.
    let number = playlist
        .split_once("MEDIA-SEQUENCE:")
        .unwrap()
        .1
        .lines()
        .next()
        .unwrap();
    assert!(
        playlist.contains("#EXT-X-START:TIME-OFFSET=0.2"),
        "{playlist}"
    );
    assert_eq!(number, "13");
}

#[tokio::test]
async fn discarded_segments_are_no_longer_served() {
    let (mut gateway, address) = start_gateway().await;
    push_clip(&mut gateway, &encode_clip(""));
    assert!(fetch_response(address, "/2.m4s").await.contains("200 OK"));
    gateway.discard_segments();
    gateway.end_stream();
    for path in ["/2.m4s", "/3.m4s", "/1.mp4"] {
        assert!(
            fetch_response(address, path)
                .await
                .contains("404 Not Found")
        );
    }
}

fn create_plays(serial: u64) -> Vec<Play> {
    sign_clip(serial, &encode_clip(""))
}

/// Signs each part of `clip` as one segment, with the key `serial`.
fn sign_clip(serial: u64, clip: &bytes::Bytes) -> Vec<Play> {
    let parts = split_into_parts(&transmux_tags(read_tags(clip)));
    let drafts = parts.iter().map(|part| PartDraft {
        payload: Payload::new(part.payload.clone()),
        init: parts[0].init.clone().map(Payload::new),
        flags: PartFlags {
            is_keyframe: part.is_keyframe,
            ..Default::default()
        },
        ..Default::default()
    });
    sign_drafts(serial, drafts)
}

fn sign_drafts(serial: u64, drafts: impl Iterator<Item = PartDraft>) -> Vec<Play> {
    let identity = derive_key("identity", 0);
    let channel = identity.public_key().into();
    let key = create_session_key(&identity, serial, 1000..=1600);
    let mut writer = LogWriter::new(
        BroadcastId {
            first_sequence: 1000,
            nonce: 0,
        },
        None,
    );
    drafts
        .zip(1000..)
        .map(|(mut draft, sequence)| {
            (draft.flags.is_last, draft.capture_time_ms) = (true, sequence * 1000);
            let part = writer.append_part(&key, draft).unwrap();
            Play {
                part: ChannelVerifier::new(channel).verify_part(part).unwrap(),
                rendition: None,
                relay: identity.public_key().into(),
                lag_ms: 0,
                voucher_serial: None,
            }
        })
        .collect()
}

#[tokio::test]
async fn a_revocation_withdraws_only_the_segments_of_its_keys() {
    let (mut gateway, address) = start_gateway().await;
    let channel = derive_key("identity", 0).public_key().into();
    for play in [1, 2].into_iter().flat_map(create_plays) {
        gateway.push_play(&play).unwrap();
    }
    gateway.remove_revoked(derive_key("identity", 1).public_key().into(), 3);
    assert!(fetch_response(address, "/0.m4s").await.contains("200 OK"));
    gateway.remove_revoked(channel, 2);
    assert!(
        fetch_response(address, "/3.m4s")
            .await
            .contains("404 Not Found")
    );
    assert!(fetch_response(address, "/4.m4s").await.contains("200 OK"));
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(playlist.contains("MEDIA-SEQUENCE:4\n"), "{playlist}");
}

#[tokio::test]
async fn a_rewind_waits_for_its_player() {
    let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
    let parts = split_into_parts(&transmux_tags(read_tags(&encode_clip("-t 30"))));
    for part in parts {
        if !gateway.is_full() {
            gateway.push_part(part).unwrap();
        }
    }
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(
        playlist.contains("MEDIA-SEQUENCE:0\n") && playlist.contains("TIME-OFFSET=0."),
        "{playlist}"
    );
    fetch_response(address, "/0.m4s").await;
    assert!(!gateway.is_full());
}

#[tokio::test]
async fn a_rewind_finishes_only_when_its_last_segment_is_requested() {
    let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
    push_clip(&mut gateway, &encode_clip(""));
    gateway.end_stream();
    for number in 0..4 {
        assert!(!gateway.is_finished());
        assert!(
            fetch_response(address, &format!("/{number}.m4s"))
                .await
                .contains("200 OK")
        );
    }
    assert!(gateway.is_finished());
}

async fn fetch_segment(address: SocketAddr, number: u64) -> Option<String> {
    let response = fetch_response(address, &format!("/{number}.m4s")).await;
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    head.contains("200 OK").then(|| body.to_owned())
}

#[tokio::test]
async fn a_rewind_serves_its_unrequested_segments_again_as_far_as_they_are_vouched_for() {
    let plays = create_plays(1);
    let channel = plays[0].part.header.channel;
    let (mut reference, reference_address) = start_gateway().await;
    plays
        .iter()
        .for_each(|play| reference.push_play(play).unwrap());
    reference.end_stream();
    for (unvouched_count, is_ended) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
        plays
            .iter()
            .for_each(|play| gateway.push_play(play).unwrap());
        assert!(fetch_segment(address, 0).await.is_some());
        if is_ended {
            gateway.end_stream();
        }
        let first_sequence = gateway.withhold_segments(channel, 2).unwrap();
        gateway.remove_revoked(channel, 2);
        gateway.discard_segments();
        assert_eq!(gateway.withhold_segments(channel, 2), None);
        assert_eq!(fetch_segment(address, 0).await, None);

        let mut request = tokio::spawn(fetch_segment(address, 1));
        let timeout = std::time::Duration::from_millis(100);
        assert!(tokio::time::timeout(timeout, &mut request).await.is_err());
        for play in &plays[first_sequence as usize - 1000..plays.len() - unvouched_count] {
            let vouched = Play {
                voucher_serial: Some(2),
                ..play.clone()
            };
            gateway.push_play(&vouched).unwrap();
        }
        gateway.end_stream();
        assert_eq!(
            request.await.unwrap(),
            fetch_segment(reference_address, 1).await
        );
        let expected = fetch_segment(reference_address, 3)
            .await
            .filter(|_| unvouched_count == 0);
        assert_eq!(fetch_segment(address, 3).await, expected);
        gateway.remove_revoked(channel, 3);
        assert_eq!(fetch_segment(address, 1).await, None);
    }
}

#[tokio::test]
async fn a_live_playlist_resumes_with_a_discontinuity_after_a_revocation() {
    let (mut gateway, address) = start_gateway().await;
    for (index, play) in create_plays(1).iter().enumerate() {
        gateway.push_play(play).unwrap();
        if index == 10 {
            gateway.discard_segments();
        }
    }
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(
        playlist.contains("DISCONTINUITY-SEQUENCE:2\n"),
        "{playlist}"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_live_playlist_omits_a_new_keys_video_until_its_keyframe() {
    let (mut gateway, address) = start_gateway().await;
    let plays = create_plays(1);
    gateway.push_play(&plays[0]).unwrap();
    gateway.discard_segments();
    assert!(!plays[1].part.header.flags.is_keyframe);
    let play = Play {
        voucher_serial: Some(2),
        ..plays[1].clone()
    };
    gateway.push_play(&play).unwrap();
    gateway.end_stream();
    let playlist = fetch_response(address, PLAYLIST_PATH).await;
    assert!(playlist.contains(".m4s"), "known issue");
}

#[tokio::test]
async fn a_live_playlist_reports_the_unlisted_segments_that_its_player_skips() {
    let plays = sign_clip(1, &encode_clip("-t 18"));
    let keyframes = plays
        .iter()
        .filter(|play| play.part.header.flags.is_keyframe);
    let starts = Vec::from_iter(keyframes.map(|play| play.part.header.position.sequence));
    for (numbers, expected) in [([1, 2], vec![]), ([7, 8], vec![(1, 7)])] {
        let (mut gateway, address) = start_gateway().await;
        for play in &plays {
            gateway.push_play(play).unwrap();
            if play.part.header.position.sequence == starts[2] {
                fetch_segment(address, 0).await.unwrap();
            }
        }
        for number in numbers {
            fetch_segment(address, number).await.unwrap();
        }
        let gaps = gateway.take_gaps().into_iter();
        // A segment starts with the part that completes its keyframe.
        let find_number = |sequence| starts.partition_point(|&start| start <= sequence) - 1;
        let get_range = |gap: Gap| {
            (
                find_number(gap.first.sequence),
                find_number(gap.last.sequence + 1),
            )
        };
        let ranges = Vec::from_iter(gaps.map(get_range));
        assert_eq!(ranges, expected);
    }
}

#[tokio::test]
async fn a_player_behind_on_another_variant_causes_no_gap() {
    let (mut gateway, address) = start_gateway().await;
    let chunks = transmux_tags(crate::renditions::create_two_tracks("-t 18"));
    let mut next_number = 0;
    for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
        play.rendition = Some(PlayedRendition { manifest, index: 0 });
        gateway.push_play(&play).unwrap();
        let is_served = async |index: usize, number: u64| {
            let response = fetch_response(address, &format!("/{index}/{number}.m4s")).await;
            response.starts_with("HTTP/1.0 200")
        };
        // The first player requests every segment at once, and the second at a tenth of that rate.
        if is_served(0, next_number).await {
            assert!(is_served(1, next_number / 10).await);
            next_number += 1;
        }
    }
    assert!(next_number > 15);
    assert_eq!(gateway.take_gaps(), []);
    assert_eq!(gateway.count_unrequested(), 0);
}

#[tokio::test]
async fn a_live_playlist_reports_what_a_revocation_withdraws_from_its_player() {
    let plays = sign_clip(1, &encode_clip("-t 6 -g 60"));
    let channel = plays[0].part.header.channel;
    let get_sequence = |play: &Play| play.part.header.position.sequence;
    let keyframes = plays
        .iter()
        .filter(|play| play.part.header.flags.is_keyframe);
    let starts = Vec::from_iter(keyframes.map(get_sequence));
    let revoked_sequence = starts[1] + 15;
    // The stream resumes at a keyframe, or ends before it.
    for end_sequence in [u64::MAX, starts[2] - 2] {
        let (mut gateway, address) = start_gateway().await;
        for play in plays
            .iter()
            .filter(|play| get_sequence(play) < end_sequence)
        {
            if play.part.header.position == Position::new(revoked_sequence, 0) {
                fetch_segment(address, 0).await.unwrap();
                gateway.remove_revoked(channel, 2);
                gateway.discard_segments();
            }
            gateway.push_play(play).unwrap();
        }
        gateway.end_stream();
        let gaps = gateway.take_gaps();
        assert!(gaps.iter().all(|gap| gap.reason == GapReason::Revoked));
        let missed = gaps
            .iter()
            .flat_map(|gap| gap.first.sequence..=gap.last.sequence);
        // A segment starts with the part that completes its keyframe.
        let missed = Vec::from_iter(missed.filter(|&sequence| sequence >= starts[1] + 5));
        assert_eq!(
            missed,
            Vec::from_iter(starts[1] + 5..starts[2].min(end_sequence))
        );
        assert!(gaps[0].first.sequence >= starts[1]);
    }
}

#[tokio::test]
async fn a_rewind_lists_three_segments_until_the_first_request_and_names_what_that_skips() {
    for first_number in [0, 2] {
        let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
        for play in sign_clip(1, &encode_clip("-t 30")) {
            if !gateway.is_full() {
                gateway.push_play(&play).unwrap();
            }
        }
        let count_listed =
            async || (fetch_response(address, PLAYLIST_PATH).await.matches(".m4s")).count();
        assert_eq!(count_listed().await, 3);
        fetch_segment(address, first_number).await.unwrap();
        assert_eq!(count_listed().await, 8);
        let gaps = gateway.take_gaps().into_iter();
        assert_eq!(
            Vec::from_iter(gaps.map(|gap| gap.reason)),
            Vec::from_iter((first_number > 0).then_some(GapReason::Late))
        );
    }
}

#[tokio::test]
async fn a_jump_over_listed_segments_or_past_a_fixed_start_is_a_gap() {
    let plays = sign_clip(1, &encode_clip("-t 7"));
    let keyframes = plays
        .iter()
        .filter(|play| play.part.header.flags.is_keyframe);
    let starts = Vec::from_iter(keyframes.map(|play| play.part.header.position.sequence));
    for (gateway, numbers, expected) in [
        (HlsGateway::for_rewind(), [0, 1, 4], vec![(2, 4)]),
        (HlsGateway::with_fixed_start(), [3, 4, 5], vec![(0, 3)]),
        (HlsGateway::with_fixed_start(), [0, 1, 2], vec![]),
        (HlsGateway::default(), [3, 4, 5], vec![]),
    ] {
        let (mut gateway, address) = serve_gateway(gateway).await;
        for play in &plays {
            gateway.push_play(play).unwrap();
        }
        for number in numbers {
            fetch_segment(address, number).await.unwrap();
        }
        let find_number = |sequence| starts.partition_point(|&start| start <= sequence) - 1;
        let ranges = (gateway.take_gaps().into_iter()).map(|gap| {
            (
                find_number(gap.first.sequence),
                find_number(gap.last.sequence + 1),
            )
        });
        assert_eq!(Vec::from_iter(ranges), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audio_variant_has_no_video_after_a_raid_to_a_channel_without_renditions() {
    let (mut gateway, address) = start_gateway().await;
    let chunks = transmux_tags(crate::renditions::create_multitrack(&["-s 80x44"]));
    for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
        play.rendition = Some(PlayedRendition { manifest, index: 0 });
        gateway.push_play(&play).unwrap();
    }
    gateway.handle_gap();
    for play in create_plays(2) {
        gateway.push_play(&play).unwrap();
    }
    gateway.end_stream();
    let playlist = fetch_response(address, &format!("/2{PLAYLIST_PATH}")).await;
    for name in playlist.split('"').filter(|text| text.ends_with(".mp4")) {
        let init = fetch_bytes(address, &format!("/2/{name}")).await;
        let mime_type = gust_media::InitSegment::parse(init.into())
            .unwrap()
            .mime_type;
        assert!(mime_type.starts_with("audio/"), "{name} is {mime_type}");
    }
    let frames = decode_input(&format!("-i http://{address}/2{PLAYLIST_PATH}"), &[]);
    let clip_frame_count = decode_frames(&encode_clip("")).audio.len();
    assert!(frames.audio.len() >= 2 * clip_frame_count - 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audio_variant_is_silent_after_a_raid_to_a_channel_without_audio() {
    let (mut gateway, address) = start_gateway().await;
    let chunks = transmux_tags(crate::renditions::create_multitrack(&["-s 80x44"]));
    for (mut play, chunk) in sign_renditions(&chunks).into_iter().zip(&chunks) {
        let manifest = Manifest::from_init(&chunk.init).unwrap().unwrap().into();
        play.rendition = Some(PlayedRendition { manifest, index: 0 });
        gateway.push_play(&play).unwrap();
    }
    for (serial, options) in [(2, "-an"), (3, "")] {
        gateway.handle_gap();
        for play in sign_clip(serial, &encode_clip(options)) {
            gateway.push_play(&play).unwrap();
        }
    }
    gateway.end_stream();
    let [video, audio] = decode_timed_frames(&format!("-i http://{address}/2{PLAYLIST_PATH}"), &[]);
    assert!(video.is_empty());
    assert!(audio.last().unwrap().0 > 11_900);
    assert!(audio.is_sorted_by(|first, second| (1..150).contains(&(second.0 - first.0))));
}

/// Returns how many audio frames that start at `start_s` the HLS segments lack, with a keyframe every `interval_s`.
async fn count_missing_late_audio(start_s: f64, interval_s: u32) -> usize {
    let (mut gateway, address) = serve_gateway(HlsGateway::for_rewind()).await;
    let options = format!(
        "-t 8 -bf 0 -g {} -af asetpts=PTS+{start_s}/TB",
        30 * interval_s
    );
    let clip = encode_clip(&options);
    let mut tags = read_tags(&clip);
    // The configuration arrives with the first frame, as in MPEG-TS.
    let is_audio = |tag: &Tag| tag.kind == gust_media::transmux::TrackKind::Audio;
    let config = tags.remove(tags.iter().position(is_audio).unwrap());
    tags.insert(tags.iter().position(is_audio).unwrap(), config);
    for part in split_into_parts(&transmux_tags(tags)) {
        gateway.push_part(part).unwrap();
    }
    gateway.end_stream();
    // Each map starts a file of its own.
    let (playlist, mut files) = (fetch_response(address, PLAYLIST_PATH).await, Vec::new());
    for name in playlist.split(['"', '\n']) {
        if name.ends_with(".mp4") {
            files.push(Vec::new());
        }
        if name.ends_with(".mp4") || name.ends_with(".m4s") {
            let data = fetch_bytes(address, &format!("/{name}")).await;
            files.last_mut().unwrap().extend(data);
        }
    }
    assert_eq!(
        playlist.matches("#EXT-X-DISCONTINUITY\n").count(),
        files.len() - 1
    );
    let expected = decode_frames(&clip);
    let video = files.iter().flat_map(|file| decode_frames(file).video);
    assert!(video.eq(expected.video));
    let list_packets = |file: &[u8]| {
        let listing = run_ffmpeg("-i - -vn -c copy -f framemd5 -", file).stdout;
        let lines = String::from_utf8(listing).unwrap();
        Vec::from_iter(
            lines
                .lines()
                .filter_map(|line| Some(line.split(',').nth(5)?.to_owned())),
        )
    };
    let actual = list_packets(files.last().unwrap());
    let expected = list_packets(&clip);
    assert!(expected.len() > 100);
    expected
        .iter()
        .filter(|hash| !actual.contains(hash))
        .count()
}

#[tokio::test(flavor = "multi_thread")]
async fn audio_that_starts_between_keyframes_is_served_whole() {
    for start_s in [1.4, 3.2] {
        assert_eq!(count_missing_late_audio(start_s, 2).await, 0, "{start_s}");
    }
}

/// The segment with the last keyframe has been served, and a player needs a keyframe after a new map.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn known_issue_audio_that_starts_in_a_long_group_of_pictures_waits_for_a_keyframe() {
    assert_eq!(count_missing_late_audio(3.2, 6).await, 0, "known issue");
}

#[tokio::test(flavor = "multi_thread")]
async fn ffmpeg_that_joins_after_a_change_of_the_sample_rate_gets_the_new_format() {
    let (mut gateway, address) = start_gateway().await;
    let clips = ["-ar 48000", "-ar 44100 -t 20"].map(|it| read_tags(&encode_clip(it)));
    for part in split_into_parts(&transmux_tags(join_streams(clips, 4100))) {
        gateway.push_part(part).unwrap();
    }
    gateway.end_stream();
    let arguments = format!("-i http://{address}{PLAYLIST_PATH} -vn -c copy -f framecrc -");
    let listing = String::from_utf8(run_ffmpeg(&arguments, &[]).stdout).unwrap();
    assert!(
        listing.contains("#sample_rate 0: 44100") && listing.contains("#tb 0: 1/44100"),
        "{listing}"
    );
}
