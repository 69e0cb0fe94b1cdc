//! Chunks, parts and segments.

use std::time::Duration;

use gust_log::MAX_INIT_LENGTH;
use gust_log::RenditionChunk;
use gust_publisher::*;

use crate::encoder::{Encoder, PART_DURATION};

#[test]
fn a_fresh_start_takes_under_two_seconds_and_keeps_earlier_input() {
    for phase_ms in (0..1000).step_by(100) {
        let mut encoder = Encoder::start();
        encoder.network.now.unix_ms += phase_ms;
        encoder.restart_publisher();
        encoder.stream_for(1);
        encoder.run_for(Duration::from_millis(600));
        assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
        encoder.assert_lossless_finish();
        assert_eq!(encoder.list_warnings(), []);
    }
}

#[test]
fn hinted_segments_end_on_their_hints_and_no_chunk_waits() {
    for phase in 0..5 {
        let mut encoder = Encoder::start();
        for index in 0..50 {
            let is_last = index % 5 == phase;
            let segment_hint = if is_last {
                SegmentHint::Ends
            } else {
                SegmentHint::Continues
            };
            let chunk = Chunk {
                segment_hint,
                ..encoder.create_chunk(150_000)
            };
            encoder.push_chunk(chunk);
            if index >= 20 {
                assert_eq!(
                    encoder.publisher.status().published_bytes,
                    encoder.input.len() as u64
                );
                let flags = encoder
                    .parts
                    .last_chunk::<3>()
                    .unwrap()
                    .each_ref()
                    .map(|part| (part.header.flags.is_keyframe, part.header.flags.is_last));
                assert_eq!(flags, [(true, false), (false, false), (false, is_last)]);
            }
            encoder.run_for(PART_DURATION);
        }
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_file_at_full_speed_gets_back_pressure_and_loses_nothing() {
    for uplink_bytes_per_second in [1_500_000, 100_000_000] {
        let mut encoder = Encoder::start_with_five_copies();
        encoder.network.uplink_bytes_per_second = uplink_bytes_per_second;
        let mut refusal_count = 0;
        while encoder.input.len() < 30_000_000 {
            let chunk = encoder.create_chunk(65_536);
            if encoder.publisher.is_accepting_input() {
                encoder.push_chunk(chunk);
            } else {
                assert_eq!(
                    encoder.publisher.push_chunk(encoder.read_clocks(), chunk),
                    Err(ChunkError::QueueFull)
                );
                refusal_count += 1;
                encoder.run_for(Duration::from_millis(50));
            }
        }
        assert!(refusal_count > 0);
        encoder.assert_lossless_finish();
        let copy_count = encoder.network.count_sent_bytes() as f64 / encoder.input.len() as f64;
        assert!(
            copy_count < 1.2,
            "{copy_count} copies at {uplink_bytes_per_second} B/s"
        );
    }
}

#[test]
fn a_thousand_chunks_a_second_fit_the_part_limit_without_falling_behind() {
    let mut encoder = Encoder::start();
    for _ in 0..6000 {
        let chunk = encoder.create_chunk(188);
        encoder.push_chunk(chunk);
        encoder.run_for(Duration::from_millis(1));
    }
    assert!(encoder.input.len() as u64 - encoder.publisher.status().published_bytes <= 10 * 188);
    encoder.assert_lossless_finish();
}

#[test]
fn an_idle_publisher_signs_empty_parts_in_step_with_the_clock() {
    let mut encoder = Encoder::start();
    encoder.run_for(Duration::from_secs(120));
    // Relays tolerate 400 ms more than the previous interval.
    let mut previous_ms = 0;
    for pair in encoder.parts.windows(2) {
        let interval_ms = pair[1].header.capture_time_ms - pair[0].header.capture_time_ms;
        assert!(
            interval_ms <= (previous_ms + 150).clamp(400, 1000),
            "{interval_ms} ms"
        );
        previous_ms = previous_ms.max(interval_ms);
    }
    assert!(
        encoder.publisher.status().head.unwrap().sequence + 1 >= encoder.network.now.unix_ms / 1000
    );
    encoder.assert_lossless_finish();
}

#[test]
fn a_discontinuity_opens_a_segment_with_its_codec_init() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let chunk = Chunk {
        is_discontinuity: true,
        init: Some("init".into()),
        ..encoder.create_chunk(100_000)
    };
    encoder.push_chunk(chunk);
    encoder.stream_for(1);
    let flagged: Vec<_> = encoder
        .parts
        .iter()
        .filter(|part| part.header.flags.is_discontinuity)
        .collect();
    assert_eq!(flagged.len(), 1);
    assert_eq!(flagged[0].init.as_deref(), Some(&b"init"[..]));
    encoder.assert_lossless_finish();
}

#[test]
fn an_oversized_init_and_input_after_the_end_are_refused() {
    let mut encoder = Encoder::start();
    let chunk = encoder.create_chunk(1);
    let oversized = Chunk {
        init: Some(vec![0; MAX_INIT_LENGTH + 1].into()),
        ..chunk.clone()
    };
    assert_eq!(
        encoder
            .publisher
            .push_chunk(encoder.read_clocks(), oversized),
        Err(ChunkError::OversizedInit(MAX_INIT_LENGTH + 1))
    );
    encoder.assert_lossless_finish();
    assert_eq!(
        encoder.publisher.push_chunk(encoder.read_clocks(), chunk),
        Err(ChunkError::Ended)
    );
}

#[test]
fn renditions_are_cut_into_parts_that_restore_each_of_them() {
    let mut encoder = Encoder::start();
    let inputs = [200_000, 30_000, 0].map(|length| encoder.create_chunk(length).data);
    let renditions = inputs.clone().map(|data| RenditionChunk {
        data,
        is_keyframe: true,
    });
    let captured_at = encoder.read_clocks().instant;
    let chunk = Chunk::from_renditions(renditions.into(), "manifest".into(), captured_at);
    let mixed = Chunk {
        data: "data".into(),
        ..chunk.clone()
    };
    assert_eq!(
        encoder.publisher.push_chunk(encoder.read_clocks(), mixed),
        Err(ChunkError::InvalidRenditions)
    );
    encoder.push_chunk(chunk);
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    for (index, expected) in inputs.iter().enumerate() {
        let slices: Vec<_> = encoder
            .parts
            .iter()
            .map(|part| part.get_media(index).unwrap())
            .collect();
        assert!(slices.concat() == *expected, "rendition {index}");
    }
    let keyframes = encoder
        .parts
        .iter()
        .map(|part| part.header.flags.is_keyframe);
    assert_eq!(keyframes.collect::<Vec<_>>(), [true, false, false, false]);
}

#[test]
fn stale_input_that_trickles_in_causes_one_warning() {
    let mut encoder = Encoder::start();
    for _ in 0..20 {
        let mut chunk = encoder.create_chunk(100);
        chunk.captured_at = chunk.captured_at - Duration::from_secs(10);
        encoder.push_chunk(chunk);
        encoder.run_for(Duration::from_millis(500));
    }
    assert_eq!(encoder.list_warnings().len(), 1);
}
