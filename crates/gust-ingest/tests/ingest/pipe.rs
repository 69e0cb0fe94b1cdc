//! MPEG-TS and FLV from a pipe.

use std::time::Duration;

use gust_ingest::{IngestEvent, MediaConfig, spawn_repackager};
use gust_media::transmux::MediaChunk;
use tokio::io::AsyncWriteExt;

use crate::server::*;
use crate::support::*;

const PACKET_SIZE: usize = 188;
/// Those of ffmpeg.
pub const VIDEO_PID: u16 = 0x100;
const AUDIO_PID: u16 = 0x101;
pub const HEVC_OPTIONS: &str =
    "-c:v libx265 -x265-params log-level=none:keyint=30:min-keyint=30:scenecut=0";

/// Returns the chunks and the warnings, or the message of the error.
async fn repackage_with(
    input: &[u8],
    config: MediaConfig,
) -> Result<(Vec<MediaChunk>, String), String> {
    // Reads end inside packets and tags.
    let (mut writer, reader) = tokio::io::duplex(1000);
    let input = input.to_vec();
    tokio::spawn(async move { writer.write_all(&input).await });
    let mut events = spawn_repackager(reader, &config, Duration::ZERO, std::future::pending());
    let (mut chunks, mut warnings) = (Vec::new(), String::new());
    loop {
        match events.recv().await.unwrap() {
            IngestEvent::Chunk(chunk, ..) => chunks.push(chunk),
            IngestEvent::Warning(warning) => warnings += &format!("{warning}\n"),
            IngestEvent::Disconnected(None) => return Ok((chunks, warnings)),
            IngestEvent::Disconnected(Some(error)) => return Err(error.to_string()),
            event => panic!("{event:?}"),
        }
    }
}

pub async fn repackage_input(input: &[u8]) -> Result<(Vec<MediaChunk>, String), String> {
    repackage_with(input, create_config()).await
}

pub async fn assert_repackaged(input: &[u8], reference: &[u8]) -> String {
    let (chunks, warnings) = repackage_input(input).await.unwrap();
    assert_synchronized(
        &decode_timed_chunks(&chunks),
        &decode_timed_frames("-i -", reference),
    );
    warnings
}

pub fn get_pid(packet: &[u8]) -> u16 {
    u16::from_be_bytes([packet[1], packet[2]]) & 0x1fff
}

fn get_payload(packet: &[u8]) -> &[u8] {
    &packet[4 + usize::from(packet[3] & 0x20 != 0) * (1 + usize::from(packet[4]))..]
}

/// Returns the payloads of `stream`, each with its PID and whether it starts a unit.
pub fn list_payloads(stream: &[u8]) -> Vec<(u16, bool, Vec<u8>)> {
    let describe_packet = |packet: &[u8]| {
        (
            get_pid(packet),
            packet[1] & 0x40 != 0,
            get_payload(packet).to_vec(),
        )
    };
    stream.chunks(PACKET_SIZE).map(describe_packet).collect()
}

pub fn encode_packets(payloads: impl IntoIterator<Item = (u16, bool, Vec<u8>)>) -> Vec<u8> {
    let (mut counters, mut stream) = (vec![0_u8; 1 << 13], Vec::new());
    for (pid, is_start, payload) in payloads
        .into_iter()
        .filter(|(.., payload)| !payload.is_empty())
    {
        let counter = &mut counters[usize::from(pid)];
        *counter = (*counter + 1) % 16;
        let field_size = 184 - payload.len();
        let control = if field_size > 0 { 0x30 } else { 0x10 };
        stream.extend([
            0x47,
            u8::from(is_start) << 6 | (pid >> 8) as u8,
            pid as u8,
            control | *counter,
        ]);
        stream.extend(
            [(field_size as u8).wrapping_sub(1), 0]
                .into_iter()
                .chain([0xff; 184])
                .take(field_size),
        );
        stream.extend(payload);
    }
    stream
}

#[tokio::test]
async fn mpegts_and_flv_keep_their_frames_and_their_sync() {
    let clip = encode_clip("");
    assert_eq!(assert_repackaged(&clip, &clip).await, "");
    for options in [
        "",
        "-pes_payload_size 0",
        "-omit_video_pes_length 0",
        "-muxrate 2M",
        "-an",
        "-vn",
    ] {
        let stream = convert_to_mpegts(&clip, options);
        assert_eq!(assert_repackaged(&stream, &stream).await, "", "{options}");
    }
}

#[tokio::test]
async fn hevc_and_opus_are_carried() {
    let clip = encode_clip("");
    let stream = convert_to_mpegts(&clip, HEVC_OPTIONS);
    assert!(assert_repackaged(&stream, &stream).await.contains("HEVC"));
    for channel_count in [1, 2, 6] {
        let stream = convert_to_mpegts(&clip, &format!("-c:a libopus -ac {channel_count}"));
        let (chunks, warnings) = repackage_input(&stream).await.unwrap();
        assert_eq!(warnings.lines().count(), 1, "{warnings}");
        let mut tracks = [
            decode_timed_chunks(&chunks),
            decode_timed_frames("-i -", &stream),
        ];
        // The source trims samples from its first and last packet.
        for [_, audio] in &mut tracks {
            audio.remove(0);
            audio.pop();
        }
        assert_synchronized(&tracks[0], &tracks[1]);
    }
}

#[tokio::test]
async fn timestamps_that_wrap_after_33_bits_stay_continuous() {
    let clip = encode_clip("");
    let reference = convert_to_mpegts(&clip, "");
    // The clock wraps at 95,443.718 s, and ffmpeg adds 1.4 s: in the middle, and between the first two timestamps.
    for offset in ["95440", "95442.33"] {
        let stream = convert_to_mpegts(&clip, &format!("-output_ts_offset {offset}"));
        assert_eq!(assert_repackaged(&stream, &reference).await, "");
    }
}

#[tokio::test]
async fn a_track_that_is_multiplexed_seconds_ahead_stays_in_sync() {
    let stream = convert_to_mpegts(&encode_clip("-t 6"), "");
    for late_pid in [AUDIO_PID, VIDEO_PID] {
        // The other track is joined 2 s later, and so is 2 s ahead.
        let (late, other): (Vec<_>, Vec<_>) = list_payloads(&stream)
            .into_iter()
            .partition(|(pid, ..)| *pid == late_pid);
        let (mut late, mut payloads) = (late.into_iter(), Vec::new());
        let (late_count, other_count) = (late.len(), other.len());
        for (index, payload) in other.into_iter().enumerate().skip(other_count / 3) {
            payloads.push(payload);
            let due_count = (index + 1 - other_count / 3) * late_count / other_count;
            let sent_count = late_count - late.len();
            payloads.extend(late.by_ref().take(due_count - sent_count));
        }
        let tables = list_payloads(&stream).into_iter().take(3);
        let (chunks, warnings) =
            repackage_input(&encode_packets(tables.chain(payloads).chain(late)))
                .await
                .unwrap();
        assert!(!warnings.contains("different bases"), "{warnings}");
        let get_ends = |[video, audio]: [Vec<(i64, String)>; 2]| {
            video.last().unwrap().0 - audio.last().unwrap().0
        };
        let [actual_ms, expected_ms] = [
            decode_timed_chunks(&chunks),
            decode_timed_frames("-i -", &stream),
        ]
        .map(get_ends);
        assert!(
            actual_ms.abs_diff(expected_ms) <= 60,
            "{actual_ms} ms, not {expected_ms}"
        );
    }
}

#[tokio::test]
async fn streams_that_follow_each_other_share_one_timeline() {
    let clip = encode_clip("");
    let expected = decode_frames(&clip);
    let first = convert_to_mpegts(&clip, "-output_ts_offset 100");
    let mut inputs = vec![[&clip[..], &clip].concat()];
    for options in [
        "",
        "-output_ts_offset 50000 -mpegts_flags initial_discontinuity",
        "-mpegts_start_pid 500 -mpegts_service_id 7",
    ] {
        inputs.push([first.clone(), convert_to_mpegts(&clip, options)].concat());
    }
    for (index, input) in inputs.iter().enumerate() {
        let [video, audio] = decode_timed_chunks(&repackage_input(input).await.unwrap().0);
        assert!(
            video
                .iter()
                .map(|(_, hash)| hash)
                .eq(expected.video.iter().chain(&expected.video)),
            "input {index}"
        );
        assert_eq!(audio.len(), 2 * expected.audio.len(), "input {index}");
        assert!(video.is_sorted_by(|first, second| (1..150).contains(&(second.0 - first.0))));
        let [first_ms, last_ms] = [1, 2]
            .map(|count| video[count * 120 - 1].0 - audio[count * expected.audio.len() - 1].0);
        assert!(
            first_ms.abs_diff(last_ms) <= 60,
            "input {index}: {first_ms} and {last_ms} ms"
        );
    }
}

#[tokio::test]
async fn a_stream_that_is_joined_at_any_byte_starts_at_the_next_keyframe() {
    let clip = encode_clip("");
    for options in ["", HEVC_OPTIONS] {
        let stream = convert_to_mpegts(&clip, options);
        let mut expected = decode_timed_frames("-i -", &stream);
        let (chunks, _) = repackage_input(&stream[stream.len() * 2 / 5 + 1..])
            .await
            .unwrap();
        let mut actual = decode_timed_chunks(&chunks);
        assert!(
            (60..=63).contains(&actual[0].len()) && actual[1].len() > 86,
            "{} pictures",
            actual[0].len()
        );
        // AAC overlaps its frames, and its noise generator starts anew.
        for tracks in [&mut actual, &mut expected] {
            tracks[0].drain(..tracks[0].len() - 60);
            tracks[1].drain(..tracks[1].len() - 86);
            tracks[1].iter_mut().for_each(|(_, hash)| hash.clear());
        }
        assert_synchronized(&actual, &expected);
    }
}

#[tokio::test]
async fn after_a_loss_no_damaged_picture_is_published() {
    let clip = encode_clip("");
    for options in ["", HEVC_OPTIONS] {
        let stream = convert_to_mpegts(&clip, options);
        let expected = decode_frames(&stream).video;
        let offset = (stream.len() * 2 / 5 / PACKET_SIZE..)
            .map(|index| index * PACKET_SIZE)
            .find(|&offset| get_pid(&stream[offset..]) == VIDEO_PID)
            .unwrap();
        let mut flagged = stream.clone();
        flagged[offset + 1] |= 0x80;
        let remove_bytes = |count: usize| [&stream[..offset], &stream[offset + count..]].concat();
        for damaged in [flagged, remove_bytes(PACKET_SIZE), remove_bytes(1000)] {
            let (chunks, warnings) = repackage_input(&damaged).await.unwrap();
            assert!(warnings.contains("video was lost"), "{warnings}");
            let actual = decode_chunks(&chunks).video;
            assert!(
                actual.len() < 120
                    && actual[..35] == expected[..35]
                    && actual.ends_with(&expected[60..])
            );
            assert!(actual.iter().all(|hash| expected.contains(hash)));
        }
    }
}

#[tokio::test]
async fn any_legal_packetization_gives_the_same_frames() {
    let stream = convert_to_mpegts(&encode_clip(""), "");
    let duplicated = Vec::from_iter(
        stream
            .chunks(PACKET_SIZE)
            .flat_map(|packet| packet.repeat(2)),
    );
    // Every packet is stuffed, and tables and PES headers span packets.
    let split = list_payloads(&stream)
        .into_iter()
        .flat_map(|(pid, is_start, mut payload)| {
            let rest = payload.split_off(payload.len().min(7));
            [(pid, is_start, payload), (pid, false, rest)]
        });
    // Each transport packet is a PES packet, so pictures and audio frames span several without a timestamp.
    let unaligned = list_payloads(&stream)
        .into_iter()
        .flat_map(|(pid, is_start, mut payload)| {
            if ![VIDEO_PID, AUDIO_PID].contains(&pid) {
                return vec![(pid, is_start, payload)];
            }
            if !is_start {
                payload.splice(..0, [0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0]);
            }
            let length = payload.len() as u16 - 6;
            payload[4..6].copy_from_slice(&length.to_be_bytes());
            let rest = payload.split_off(payload.len().min(184));
            vec![(pid, true, payload), (pid, false, rest)]
        });
    for input in [duplicated, encode_packets(split), encode_packets(unaligned)] {
        assert_eq!(assert_repackaged(&input, &stream).await, "");
    }
}

#[tokio::test]
async fn further_tracks_become_renditions_or_are_skipped_with_a_warning() {
    let clip = encode_clip("");
    let stream = convert_to_mpegts(&clip, "-map 0:v -map 0:a -map 0:a -c:a:0 mp2");
    let (chunks, warnings) = repackage_input(&stream).await.unwrap();
    assert!(
        warnings.starts_with("audio track 0 is not published"),
        "{warnings}"
    );
    assert!(decode_chunks(&chunks) == decode_frames(&clip));
    let stream = convert_to_mpegts(&clip, "-map 0 -map 0 -program st=0:st=1 -program st=2:st=3");
    let (chunks, warnings) = repackage_input(&stream).await.unwrap();
    assert!(
        warnings.contains("several programs") && decode_chunks(&chunks) == decode_frames(&clip)
    );
    let two_tracks = convert_to_mpegts(
        &clip,
        "-map 0:v -map 0:v -map 0:a -c:v libx264 -g 30 -sc_threshold 0 -s:v:1 64x36",
    );
    for (stream, transcoded_heights) in [
        (two_tracks, vec![]),
        (convert_to_mpegts(&clip, ""), vec![36]),
    ] {
        let config = MediaConfig {
            transcoded_heights,
            ..create_config()
        };
        let (chunks, _) = repackage_with(&stream, config).await.unwrap();
        let select_lower = |chunk: &MediaChunk| chunk.renditions[1].data.clone();
        let manifest = gust_log::Manifest::from_init(&chunks[0].init)
            .unwrap()
            .unwrap();
        let file = Vec::from_iter(
            [manifest.renditions[1].init.clone()]
                .into_iter()
                .chain(chunks.iter().map(select_lower))
                .flatten(),
        );
        assert_eq!(
            (
                &manifest.renditions[1].name[..],
                decode_frames(&file).video.len()
            ),
            ("36p", 120)
        );
    }
}

#[tokio::test]
async fn input_that_cannot_be_carried_fails_with_the_cause() {
    let clip = encode_clip("");
    let stream = convert_to_mpegts(&clip, "");
    let mut noise = vec![0; 1 << 20];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    let without_tables = encode_packets(
        list_payloads(&stream)
            .into_iter()
            .filter(|(pid, ..)| *pid != 0),
    );
    let mut scrambled = stream.clone();
    scrambled
        .chunks_mut(PACKET_SIZE)
        .filter(|packet| get_pid(packet) == VIDEO_PID)
        .for_each(|packet| packet[3] |= 0x80);
    let endless_picture =
        list_payloads(&stream)
            .into_iter()
            .take(4)
            .chain(vec![(VIDEO_PID, false, vec![1; 184]); 100_000]);
    for (input, expected) in [
        (b"hi".to_vec(), "neither MPEG-TS nor FLV"),
        (noise.clone(), "neither MPEG-TS nor FLV"),
        (
            run_ffmpeg("-i - -c copy -f matroska -", &clip).stdout,
            "neither MPEG-TS nor FLV",
        ),
        (clip[1000..].to_vec(), "neither MPEG-TS nor FLV"),
        (
            [&clip[..], &noise].concat(),
            &format!("no valid tag at byte {}", clip.len()),
        ),
        (
            convert_to_mpegts(&clip, "-c:v mpeg2video"),
            "video codec MPEG-2",
        ),
        (convert_to_mpegts(&clip, "-c:a mp2"), "audio codec MP2"),
        (convert_to_mpegts(&clip, "-c:a ac3"), "audio codec AC-3"),
        (
            without_tables.repeat(1 + (16 << 20) / without_tables.len()),
            "no program",
        ),
        (without_tables, "no program"),
        (scrambled, "scrambled"),
        (encode_packets(endless_picture), "exceeds 16777216 bytes"),
    ] {
        let message = repackage_input(&input).await.unwrap_err();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[tokio::test]
async fn a_picture_that_the_end_of_the_input_cuts_is_dropped() {
    let clip = encode_clip("-an -bf 0 -qp 1");
    let expected = decode_frames(&clip).video;
    for input in [clip.to_vec(), convert_to_mpegts(&clip, "")] {
        let (chunks, _) = repackage_input(&input[..input.len() - 100]).await.unwrap();
        assert!(decode_chunks(&chunks).video == expected[..119]);
    }
}

#[tokio::test]
async fn a_track_in_an_unlabelled_codec_is_refused_instead_of_omitted() {
    let clip = encode_clip("");
    for (options, expected) in [
        (
            "-t 1 -c:v mjpeg",
            "video codec without an MPEG-TS stream type",
        ),
        (
            "-t 1 -c:a pcm_s16le -metadata:s:a language=eng",
            "audio codec without an MPEG-TS stream type",
        ),
        (
            "-t 1 -c:a dca -strict -2 -ar 48000 -ac 2",
            "audio codec DTS",
        ),
    ] {
        let stream = convert_to_mpegts(&clip, options);
        let message = repackage_input(&stream).await.unwrap_err();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[tokio::test]
async fn a_transcode_of_a_file_with_240_pictures_a_second_has_all_of_them() {
    let arguments =
        "-f lavfi -i testsrc2=s=128x72:r=240:d=12 -c:v libx264 -preset ultrafast -g 240 -f flv -";
    let config = MediaConfig {
        transcoded_heights: vec![36],
        ..create_config()
    };
    let (chunks, _) = (repackage_with(&run_ffmpeg(arguments, &[]).stdout, config).await).unwrap();
    let manifest = gust_log::Manifest::from_init(&chunks[0].init)
        .unwrap()
        .unwrap();
    let fragments = chunks.iter().map(|chunk| chunk.renditions[1].data.clone());
    let file = [manifest.renditions[1].init.clone()]
        .into_iter()
        .chain(fragments);
    assert_eq!(
        decode_frames(&Vec::from_iter(file.flatten())).video.len(),
        12 * 240
    );
}

/// Requires every picture of `stream` from `input`, which is another valid packetization of it.
async fn assert_no_picture_is_lost(input: &[u8], stream: &[u8]) {
    let expected = decode_frames(stream).video;
    assert!(decode_frames(input).video == expected);
    let (chunks, warnings) = repackage_input(input).await.unwrap();
    assert!(!warnings.contains("was lost"), "{warnings}");
    assert!(decode_chunks(&chunks).video == expected);
}

#[tokio::test]
async fn stuffing_inside_a_picture_does_not_end_it() {
    let stream = convert_to_mpegts(&encode_clip(""), "-an");
    let mut payloads = list_payloads(&stream);
    let is_first_of_several = |&index: &usize| {
        let (pid, is_start, payload) = &payloads[index];
        *pid == VIDEO_PID && *is_start && !payloads[index + 1].1 && payload.len() > 100
    };
    let index = (payloads.len() / 2..).find(is_first_of_several).unwrap();
    // Only a picture's last packet has stuffing, but for this one.
    let rest = payloads[index].2.split_off(100);
    payloads.insert(index + 1, (VIDEO_PID, false, rest));
    let mut input = encode_packets(payloads);
    for packet in input.chunks_mut(PACKET_SIZE) {
        // The eight bytes of a first packet's adaptation field were a clock reference.
        if packet[1] & 0x40 != 0 && packet[3] & 0x20 != 0 && packet[4] == 7 {
            packet[5] = 0x10;
        }
    }
    assert_no_picture_is_lost(&input, &stream).await;
}

#[tokio::test]
async fn restarted_continuity_counters_are_no_loss() {
    let stream = convert_to_mpegts(&encode_clip(""), "-an");
    let is_picture_start = |packet: &[u8]| get_pid(packet) == VIDEO_PID && packet[1] & 0x40 != 0;
    let mut input = stream.clone();
    let mut picture_count = 0;
    for packet in input.chunks_mut(PACKET_SIZE) {
        picture_count += usize::from(is_picture_start(packet));
        if picture_count > 45 && get_pid(packet) == VIDEO_PID {
            packet[3] = packet[3] & 0xf0 | packet[3].wrapping_add(5) & 0x0f;
        }
    }
    assert_no_picture_is_lost(&input, &stream).await;
}

#[tokio::test]
async fn a_pes_packet_may_start_inside_a_picture() {
    let stream = convert_to_mpegts(&encode_clip(""), "-an");
    let mut pes_packets = Vec::<Vec<u8>>::new();
    for (_, is_start, payload) in list_payloads(&stream)
        .into_iter()
        .filter(|it| it.0 == VIDEO_PID)
    {
        pes_packets.extend(is_start.then(Vec::new));
        pes_packets.last_mut().unwrap().extend(payload);
    }
    let previous = &mut pes_packets[44];
    let moved = previous.split_off(previous.len() - 8);
    let header_size = 9 + usize::from(pes_packets[45][8]);
    pes_packets[45].splice(header_size..header_size, moved);
    let video = pes_packets.iter().flat_map(|packet| {
        (packet.chunks(184).enumerate())
            .map(|(index, payload)| (VIDEO_PID, index == 0, payload.to_vec()))
    });
    let input = encode_packets(list_payloads(&stream).into_iter().take(3).chain(video));
    assert_no_picture_is_lost(&input, &stream).await;
}
