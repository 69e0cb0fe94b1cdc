//! Packetizations of MPEG-TS that ffmpeg does not write.

use std::time::Instant;

use gust_ingest::Input;
use gust_ingest::mpegts::TransportDemuxer;
use gust_media::transmux::{TrackKind, Transmuxer};

use crate::pipe::*;
use crate::server::*;
use crate::support::*;

type Payload = (u16, bool, Vec<u8>);

/// Returns the header and the payload of each video PES packet.
fn list_pictures(stream: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut pictures = Vec::<(Vec<u8>, Vec<u8>)>::new();
    for (_, is_start, mut payload) in
        (list_payloads(stream).into_iter()).filter(|it| it.0 == VIDEO_PID)
    {
        if is_start {
            let header = payload.drain(..9 + usize::from(payload[8])).collect();
            pictures.push((header, Vec::new()));
        }
        pictures.last_mut().unwrap().1.extend(payload);
    }
    pictures
}

/// Cuts the video of `stream` into PES packets of random sizes up to `max_size`, and stuffs random transport packets.
/// A PES packet has the times of the first picture that starts in it, if `timestamp_interval` divides its index.
fn repacketize_video(
    stream: &[u8],
    max_size: usize,
    timestamp_interval: usize,
    seed: u64,
) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut data, mut starts) = (Vec::new(), Vec::new());
    for (index, (header, payload)) in list_pictures(stream).into_iter().enumerate() {
        starts.push((
            data.len(),
            (index % timestamp_interval == 0).then_some(header),
        ));
        data.extend(payload);
    }
    let mut payloads = Vec::<Payload>::from_iter(list_payloads(stream).into_iter().take(3));
    let mut offset = 0;
    while offset < data.len() {
        let end = data.len().min(offset + rng.usize(1..=max_size));
        let first = starts
            .iter()
            .find(|(start, _)| (offset..end).contains(start));
        let mut packet = (first.and_then(|(_, header)| header.clone()))
            .unwrap_or(vec![0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0]);
        packet.extend(&data[std::mem::replace(&mut offset, end)..end]);
        let length = if rng.bool() { packet.len() - 6 } else { 0 };
        packet[4..6].copy_from_slice(&(length as u16).to_be_bytes());
        let mut is_start = true;
        while !packet.is_empty() {
            let size = if rng.u8(..20) == 0 {
                rng.usize(1..184)
            } else {
                184
            };
            let payload = packet.drain(..size.min(packet.len())).collect();
            payloads.push((VIDEO_PID, std::mem::take(&mut is_start), payload));
        }
    }
    encode_packets(payloads)
}

fn count_pictures(inputs: &[Input]) -> usize {
    let is_picture =
        |input: &&Input| matches!(input, Input::Frame(frame) if frame.kind == TrackKind::Video);
    inputs.iter().filter(is_picture).count()
}

#[tokio::test]
async fn any_pes_layout_gives_every_picture_at_its_time() {
    let sliced = "-c:v libx264 -g 50 -x264-params slices=3";
    let clip = encode_clip("-an -r 25");
    for options in ["", sliced, HEVC_OPTIONS] {
        let stream = convert_to_mpegts(&clip, options);
        let expected = decode_timed_frames("-i -", &stream);
        let layouts = [
            (5, 1),
            (300, 1),
            (4000, 1),
            (30_000, 1),
            (300, 2),
            (300, 15),
        ];
        for (seed, (max_size, timestamp_interval)) in (0..).zip(layouts) {
            println!("options {options:?}, seed {seed}");
            let input = repacketize_video(&stream, max_size, timestamp_interval, seed);
            let (chunks, warnings) = repackage_input(&input).await.unwrap();
            assert!(
                warnings.lines().all(|line| line.contains("HEVC")),
                "{warnings}"
            );
            assert_synchronized(&decode_timed_chunks(&chunks), &expected);
        }
    }
}

#[tokio::test]
async fn pes_packets_that_continue_a_picture_may_repeat_its_times() {
    let stream = convert_to_mpegts(&encode_clip("-an"), "");
    let video = list_pictures(&stream)
        .into_iter()
        .flat_map(|(header, data)| {
            Vec::from_iter(
                (data.chunks(160)).map(|part| (VIDEO_PID, true, [&header, part].concat())),
            )
        });
    let input = encode_packets(list_payloads(&stream).into_iter().take(3).chain(video));
    assert_eq!(assert_repackaged(&input, &stream).await, "");
}

#[tokio::test]
async fn video_without_any_timestamp_is_refused() {
    let stream = convert_to_mpegts(&encode_clip(""), "");
    let mut payloads = list_payloads(&stream);
    for (.., payload) in (payloads.iter_mut()).filter(|it| it.0 == VIDEO_PID && it.1) {
        payload[7] = 0;
    }
    let message = repackage_input(&encode_packets(payloads))
        .await
        .unwrap_err();
    assert!(message.contains("lacks timestamps"), "{message}");
}

#[tokio::test]
async fn segments_that_restart_their_counters_lose_nothing() {
    let (clip, directory) = (encode_clip("-bf 0 -t 12"), tempfile::tempdir().unwrap());
    let path = directory.path().display();
    run_ffmpeg(
        &format!("-i - -c copy -f segment -segment_time 0.1 -break_non_keyframes 1 {path}/%d.ts"),
        &clip,
    );
    let segments = (0..).map_while(|index| std::fs::read(format!("{path}/{index}.ts")).ok());
    let segments = Vec::from_iter(segments);
    assert!(segments.len() > 100);
    let (chunks, warnings) = repackage_input(&segments.concat()).await.unwrap();
    assert_eq!(warnings, "");
    assert!(decode_chunks(&chunks) == decode_frames(&clip));
}

#[test]
fn every_lost_video_packet_is_reported_and_damages_no_picture() {
    let stream = convert_to_mpegts(&encode_clip("-an -t 2"), "-pat_period 0.01");
    let list_frames = |input: &[u8]| {
        let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
        demuxer.push_bytes(input, &mut inputs).unwrap();
        demuxer.finish(false, &mut inputs).unwrap();
        Vec::from_iter(inputs.into_iter().filter_map(|input| match input {
            Input::Frame(frame) => Some(frame),
            _ => None,
        }))
    };
    let expected = list_frames(&stream);
    // Some shift of the counters makes each loss look like their restart.
    for (lost_count, shift) in [1, 2, 7]
        .into_iter()
        .flat_map(|count| (0..16).map(move |shift| (count, shift)))
    {
        let mut shifted = stream.clone();
        for packet in shifted
            .chunks_mut(188)
            .filter(|it| get_pid(it) == VIDEO_PID)
        {
            packet[3] = packet[3] & 0xf0 | packet[3].wrapping_add(shift) & 0x0f;
        }
        let packets = Vec::from_iter(shifted.chunks(188));
        for index in 4..packets.len() - 40 {
            let lost = &packets[index..index + lost_count];
            let actual = list_frames(
                &[&packets[..index], &packets[index + lost_count..]]
                    .concat()
                    .concat(),
            );
            assert!((actual.iter()).all(|frame| expected.iter().any(|it| it.data == frame.data)));
            assert_eq!(
                actual.iter().any(|frame| frame.follows_loss),
                lost.iter().any(|packet| get_pid(packet) == VIDEO_PID),
                "{lost_count} packets from index {index}"
            );
        }
    }
}

#[test]
fn a_picture_is_yielded_with_the_first_packet_of_the_next() {
    let stream = convert_to_mpegts(&encode_clip(""), "");
    let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
    let mut started_count = 0_usize;
    for packet in stream.chunks(188) {
        demuxer.push_bytes(packet, &mut inputs).unwrap();
        started_count += usize::from(get_pid(packet) == VIDEO_PID && packet[1] & 0x40 != 0);
        assert_eq!(count_pictures(&inputs), started_count.saturating_sub(1));
    }
}

#[test]
fn the_picture_of_a_still_is_yielded_once_the_audio_has_passed_it() {
    let clip = encode_clip("-bf 0 -vf trim=end_frame=15");
    let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
    (demuxer.push_bytes(&convert_to_mpegts(&clip, ""), &mut inputs)).unwrap();
    assert_eq!(count_pictures(&inputs), 15);
}

#[tokio::test]
async fn files_whose_timestamps_continue_each_other_keep_their_times() {
    let encode_file = |index: u32| {
        let inputs = "-f lavfi -i testsrc2=s=96x64:r=30:d=2 -f lavfi -i sine=r=48000:d=2";
        let offset_s = 10 + 2 * index;
        run_ffmpeg(
            &format!(
                "{inputs} -c:v libx264 -c:a aac -b:a 24k -output_ts_offset {offset_s} -f mpegts -"
            ),
            &[],
        )
        .stdout
    };
    let (chunks, warnings) = repackage_input(&Vec::from_iter((0..4).flat_map(encode_file)))
        .await
        .unwrap();
    let [video, audio] = decode_timed_chunks(&chunks);
    assert_eq!((video.len(), &warnings[..]), (240, ""));
    for track in [video, audio] {
        assert!(track.is_sorted_by(|first, second| second.0 - first.0 <= 35));
    }
}

#[tokio::test]
async fn a_pause_of_both_tracks_that_b_frames_span_is_kept() {
    let selection = "'not(between(t,1,7))'";
    let options = format!("-t 9 -g 999 -vsync vfr -vf select={selection} -af aselect={selection}");
    let stream = convert_to_mpegts(&encode_clip(&options), "-copyts");
    assert_repackaged(&stream, &stream).await;
}

#[test]
fn damaged_streams_never_cause_a_panic() {
    let clip = encode_clip("-t 1");
    let streams = ["", HEVC_OPTIONS].map(|options| convert_to_mpegts(&clip, options));
    let mut chunk_count = 0;
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let stream = &streams[rng.usize(..2)];
        let mut input = [
            stream.clone(),
            repacketize_video(stream, rng.usize(4..2000), rng.usize(1..9), seed),
        ]
        .concat();
        for packet in input.chunks_mut(188).skip(3) {
            let index = match rng.u8(..40) {
                0 => rng.usize(..40),
                1 => rng.usize(..184),
                _ => continue,
            };
            let noise = [rng.u8(..)];
            let bytes = if rng.bool() {
                &noise[..]
            } else {
                &[0, 0, 1, noise[0]]
            };
            packet[index..][..bytes.len()].copy_from_slice(bytes);
        }
        let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
        let _ = (demuxer.push_bytes(&input, &mut inputs))
            .and_then(|()| demuxer.finish(false, &mut inputs));
        let mut transmuxer = Transmuxer::new(FRAGMENT_DURATION);
        for input in inputs {
            match input {
                Input::Frame(frame) => drop(transmuxer.push_frame(frame, Instant::now())),
                Input::Join => drop(transmuxer.declare_join()),
                Input::SharedClock => transmuxer.declare_shared_clock(),
                Input::Warning(_) => {}
            }
        }
        transmuxer.flush();
        chunk_count += usize::from(transmuxer.poll_chunk().is_some());
    }
    assert!(chunk_count > 1000, "{chunk_count}");
}

/// Returns the frames of `stream`, and whether a loss was reported.
fn demultiplex_stream(stream: &[u8]) -> (Vec<bytes::Bytes>, bool) {
    let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
    demuxer.push_bytes(stream, &mut inputs).unwrap();
    demuxer.finish(false, &mut inputs).unwrap();
    let is_reported = inputs.iter().any(|input| match input {
        Input::Frame(frame) => frame.follows_loss,
        input => matches!(input, Input::Warning(_)),
    });
    let frames = inputs.into_iter().filter_map(|input| match input {
        Input::Frame(frame) => Some(frame.data),
        _ => None,
    });
    (frames.collect(), is_reported)
}

#[test]
fn a_stream_that_is_cut_anywhere_and_followed_by_another_yields_only_whole_frames() {
    let first = convert_to_mpegts(&encode_clip("-t 3"), "");
    let (first_frames, _) = demultiplex_stream(&first);
    let clip = encode_clip("-t 0.3 -s 96x64");
    for options in [
        "",
        "-mpegts_flags initial_discontinuity",
        "-mpegts_start_pid 300",
        "-output_ts_offset 9",
    ] {
        let second = convert_to_mpegts(&clip, options);
        let (second_frames, _) = demultiplex_stream(&second);
        // The prime step reaches every offset in a packet.
        let start = first.len() / 2 / 188 * 188;
        for size in (start..first.len())
            .step_by(188)
            .chain((start..first.len()).step_by(53))
        {
            let (frames, is_reported) = demultiplex_stream(&[&first[..size], &second].concat());
            let is_whole = |frame| first_frames.contains(frame) || second_frames.contains(frame);
            assert!(
                frames.iter().all(is_whole),
                "options {options:?}, size {size}"
            );
            assert!(
                second_frames.iter().all(|frame| frames.contains(frame)),
                "options {options:?}, size {size}"
            );
            let is_inside_picture = get_pid(&first[size / 188 * 188..]) == VIDEO_PID
                && first[size / 188 * 188 + 1] & 0x40 == 0;
            assert!(
                is_reported || !is_inside_picture,
                "options {options:?}, size {size}"
            );
        }
    }
}

#[tokio::test]
async fn a_pipe_drops_a_packet_inside_which_another_stream_starts() {
    let stream = convert_to_mpegts(&encode_clip("-an -bf 0 -t 1"), "");
    let mut starts = (stream.chunks(188).enumerate())
        .filter(|(_, it)| get_pid(it) == VIDEO_PID && it[1] & 0x40 != 0);
    let (index, _) = starts.next_back().unwrap();
    let last_index = (0..index)
        .rfind(|index| get_pid(&stream[index * 188..]) == VIDEO_PID)
        .unwrap();
    // One byte of the 29th picture is missing.
    let input = [&stream[..last_index * 188 + 187], &stream].concat();
    let mut events = gust_ingest::spawn_repackager(
        std::io::Cursor::new(input),
        &create_config(),
        Default::default(),
        std::future::pending(),
    );
    let mut chunks = Vec::new();
    while let Some(event) = events.recv().await {
        if let gust_ingest::IngestEvent::Chunk(chunk, ..) = event {
            chunks.push(chunk);
        }
    }
    let expected = decode_frames(&stream).video;
    assert!(decode_chunks(&chunks).video == [&expected[..28], &expected].concat());
}

/// Only the next picture, or a second of audio, proves that a picture is complete.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_picture_of_a_still_without_audio_waits_for_the_next() {
    let clip = encode_clip("-an -bf 0 -vf trim=end_frame=15");
    let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
    (demuxer.push_bytes(&convert_to_mpegts(&clip, ""), &mut inputs)).unwrap();
    assert_eq!(count_pictures(&inputs), 15, "known issue");
}

/// Without stuffing, the last packet of a picture looks like any other.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_last_picture_that_fills_its_packet_is_dropped_at_a_join() {
    let stream = convert_to_mpegts(&encode_clip("-an -bf 0 -t 2"), "");
    let mut payloads = list_payloads(&stream);
    payloads.last_mut().unwrap().2.resize(184, 0);
    let (frames, _) = demultiplex_stream(&[encode_packets(payloads), stream].concat());
    assert_eq!(frames.len(), 120, "known issue");
}

#[tokio::test]
async fn the_zero_byte_of_a_start_code_may_end_the_previous_pes_packet() {
    for options in ["", HEVC_OPTIONS] {
        let stream = convert_to_mpegts(&encode_clip("-an"), options);
        let video = list_pictures(&stream)
            .into_iter()
            .flat_map(|(header, data)| {
                let packet = [&header, &data[1..], &[0]].concat();
                Vec::from_iter(
                    (packet.chunks(184).enumerate())
                        .map(|(index, part)| (VIDEO_PID, index == 0, part.to_vec())),
                )
            });
        let input = encode_packets(list_payloads(&stream).into_iter().take(3).chain(video));
        assert_repackaged(&input, &stream).await;
    }
}
