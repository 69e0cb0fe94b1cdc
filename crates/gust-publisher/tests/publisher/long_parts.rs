//! Short chunks are joined while the homes lack CPU time, or are in an outage.

use std::ops::Range;
use std::time::Duration;

use gust_log::RenditionChunk;
use gust_publisher::Chunk;
use gust_wire::LiveMessage;

use crate::encoder::Encoder;
use crate::network::get_channel;
use crate::relay::Behaviour;

const CHUNK_DURATION: Duration = Duration::from_millis(50);

fn start_encoder() -> Encoder {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder
}

fn set_busy(encoder: &mut Encoder, indices: Range<usize>, is_enabled: bool) {
    for index in indices {
        let channel = get_channel();
        let notice = LiveMessage::Coalesce {
            channel,
            is_enabled,
        };
        encoder.network.send_to_publisher(index, notice);
    }
    encoder.run_for(Duration::from_millis(200));
}

/// Offers 20 chunks a second for `seconds`, and returns the number of parts with media in the last second.
fn count_parts_per_second(encoder: &mut Encoder, seconds: usize) -> usize {
    let mut first_index = 0;
    for _ in 0..seconds {
        first_index = encoder.parts.len();
        for _ in 0..20 {
            let chunk = encoder.create_chunk(10_000);
            encoder.run_for(CHUNK_DURATION);
            encoder.push_chunk(chunk);
        }
    }
    let parts = encoder.parts[first_index..].iter();
    parts.filter(|part| !part.payload.is_empty()).count()
}

#[test]
fn three_busy_homes_lengthen_the_parts_and_two_do_not() {
    let mut encoder = start_encoder();
    set_busy(&mut encoder, 0..2, true);
    assert_eq!(count_parts_per_second(&mut encoder, 2), 20);
    set_busy(&mut encoder, 2..3, true);
    assert_eq!(count_parts_per_second(&mut encoder, 2), 5);
    set_busy(&mut encoder, 0..1, false);
    assert_eq!(count_parts_per_second(&mut encoder, 2), 20);
    encoder.assert_lossless_finish();
}

#[test]
fn parts_are_long_in_an_outage_and_for_ten_seconds_after_it() {
    let mut encoder = start_encoder();
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    assert_eq!(count_parts_per_second(&mut encoder, 5), 5);
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    assert_eq!(count_parts_per_second(&mut encoder, 8), 5);
    assert_eq!(count_parts_per_second(&mut encoder, 12), 20);
    encoder.assert_lossless_finish();
}

#[test]
fn a_chunk_without_a_successor_waits_at_most_220_ms() {
    let mut encoder = start_encoder();
    set_busy(&mut encoder, 0..5, true);
    for _ in 0..2 {
        let chunk = encoder.create_chunk(1000);
        encoder.push_chunk(chunk);
    }
    assert_eq!(encoder.publisher.status().queued_bytes, 1000);
    encoder.run_for(Duration::from_millis(221));
    assert_eq!(encoder.publisher.status().queued_bytes, 0);
}

#[test]
fn joined_renditions_keep_their_bytes_and_keyframes() {
    const LENGTHS: [usize; 2] = [3000, 1000];
    const KEYFRAME_INTERVALS: [usize; 2] = [21, 7];
    let mut encoder = start_encoder();
    set_busy(&mut encoder, 0..5, true);
    let (first_index, mut inputs) = (encoder.parts.len(), [Vec::new(), Vec::new()]);
    for chunk_index in 0..63 {
        let renditions = [0, 1].map(|index| RenditionChunk {
            data: encoder.create_chunk(LENGTHS[index]).data,
            is_keyframe: chunk_index % KEYFRAME_INTERVALS[index] == 0,
        });
        for (input, rendition) in inputs.iter_mut().zip(&renditions) {
            input.extend_from_slice(&rendition.data);
        }
        let captured_at = encoder.read_clocks().instant;
        encoder.run_for(CHUNK_DURATION);
        let chunk = Chunk::from_renditions(renditions.into(), "manifest".into(), captured_at);
        encoder.push_chunk(chunk);
    }
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    let parts = &encoder.parts[first_index..];
    assert!(parts.len() < 25, "{} parts", parts.len());
    for (index, expected) in inputs.iter().enumerate() {
        let (mut output, mut keyframe_offsets) = (Vec::new(), Vec::new());
        for part in parts.iter().filter(|part| !part.payload.is_empty()) {
            if part.header.is_rendition_keyframe(index) {
                keyframe_offsets.push(output.len());
            }
            output.extend_from_slice(&part.get_media(index).unwrap());
        }
        assert!(output == *expected, "rendition {index}");
        let step = LENGTHS[index] * KEYFRAME_INTERVALS[index];
        let expected_offsets = Vec::from_iter((0..expected.len()).step_by(step));
        assert_eq!(keyframe_offsets, expected_offsets);
    }
}

#[test]
fn a_backlog_is_joined_into_parts_of_at_most_200_ms() {
    let mut encoder = start_encoder();
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    count_parts_per_second(&mut encoder, 3);
    let first_index = encoder.parts.len();
    // A discontinuity waits for the next segment, and the other chunks queue behind it.
    for index in 0..16 {
        let mut chunk = encoder.create_chunk(100);
        chunk.captured_at = chunk.captured_at - CHUNK_DURATION * (16 - index);
        chunk.is_discontinuity = index == 0;
        encoder.push_chunk(chunk);
    }
    encoder.run_for(Duration::from_secs(2));
    let lengths = encoder.parts[first_index..]
        .iter()
        .map(|part| part.payload.len());
    assert_eq!(
        Vec::from_iter(lengths.filter(|length| (1..10_000).contains(length))),
        [400; 4]
    );
}
