//! What may make a publisher give up a segment, and what may not.

use std::time::Duration;

use gust_publisher::*;
use gust_wire::ArchiveMessage;

use crate::encoder::Encoder;
use crate::network::{TestNetwork, get_channel};
use crate::relay::Behaviour;

#[test]
fn one_full_relay_does_not_make_a_full_spool_drop_a_segment() {
    for other_behaviour in [Behaviour::OmitReceipts, Behaviour::Silent] {
        let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |config| {
            config.max_spool_bytes = 2_000_000
        });
        encoder.stream_for(4);
        encoder.network.set_behaviour([0], Behaviour::DiskFull);
        encoder.network.set_behaviour(1..5, other_behaviour);
        encoder.stream_for(40);
        assert_eq!(encoder.publisher.status().abandoned_segment_count, 0);
        encoder.network.set_behaviour(0..5, Behaviour::Honest);
        assert_eq!(encoder.finish_stream(), Some(Ok(())));
    }
}

#[test]
fn uploads_that_time_out_on_a_slow_uplink_do_not_make_a_full_spool_drop_a_segment() {
    let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |config| {
        config.max_spool_bytes = 2_000_000
    });
    encoder.stream_for(4);
    encoder.network.set_behaviour(0..5, Behaviour::Silent);
    encoder.stream_for(15);
    encoder.network.uplink_bytes_per_second = 60_000;
    encoder.network.set_behaviour(0..5, Behaviour::Honest);
    encoder.run_for(Duration::from_secs(90));
    encoder.network.uplink_bytes_per_second = 10_000_000;
    encoder.run_for(Duration::from_secs(60));
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
}

#[test]
fn unrequested_refusals_of_one_relay_do_not_end_the_wait_for_a_backlog() {
    let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |_| {});
    encoder.stream_for(4);
    (encoder.network).send_from_homes(ArchiveMessage::PauseBacklog { delay_ms: 30_000 });
    encoder.network.set_behaviour(0..5, Behaviour::Silent);
    encoder.stream_for(10);
    encoder.publisher.finish(encoder.read_clocks());
    encoder.run_for(Duration::from_secs(3));
    encoder.network.set_behaviour(0..5, Behaviour::Honest);
    for _ in 0..200 {
        let (channel, sequence) = (get_channel(), 0);
        (encoder.network).send_to_publisher(0, ArchiveMessage::StoreRefused { channel, sequence });
        encoder.run_for(Duration::from_millis(50));
    }
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
}

#[test]
fn status_counts_the_segments_that_a_full_spool_dropped() {
    let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |config| {
        config.max_spool_bytes = 2_000_000
    });
    encoder.network.set_behaviour(0..5, Behaviour::DiskFull);
    encoder.stream_for(20);
    let is_abandoned = |event: &&PublisherEvent| matches!(event, PublisherEvent::Abandoned { .. });
    let abandoned_count = encoder.events.iter().filter(is_abandoned).count();
    assert!(abandoned_count > 5);
    assert_eq!(
        encoder.publisher.status().abandoned_segment_count,
        abandoned_count
    );
}

#[test]
fn a_failed_read_for_a_block_is_repeated() {
    let mut encoder = Encoder::start_with(TestNetwork::new(24, 5), |config| {
        config.uses_wide_storage = true
    });
    encoder.stream_for(3);
    encoder.read_failure_count = 1;
    encoder.assert_unspread_finish();
    assert_eq!(encoder.read_failure_count, 0);
    let mut sequences = std::collections::BTreeSet::new();
    for message in &encoder.network.sent_messages {
        if let gust_wire::Message::Shard(gust_wire::ShardMessage::Spread { manifest, .. }) = message
        {
            sequences.extend(manifest.content.segments.iter().map(|id| id.sequence));
        }
    }
    assert!((encoder.parts.iter()).all(|part| sequences.contains(&part.header.position.sequence)));
}

#[test]
fn relays_that_answer_late_behind_a_slow_upload_do_not_make_a_full_spool_drop_a_segment() {
    for bytes_per_second in [60_000, 300_000, 1_000_000] {
        for early_count in [1, 2] {
            let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |config| {
                config.max_spool_bytes = 2_000_000
            });
            encoder.stream_for(4);
            encoder.network.set_behaviour(0..5, Behaviour::Silent);
            encoder.stream_for(15);
            encoder.network.uplink_bytes_per_second = bytes_per_second;
            encoder
                .network
                .set_behaviour(0..early_count, Behaviour::Honest);
            encoder.run_for(Duration::from_secs(15));
            encoder.network.set_behaviour(0..5, Behaviour::Honest);
            encoder.run_for(Duration::from_secs(90));
            encoder.network.uplink_bytes_per_second = 10_000_000;
            encoder.run_for(Duration::from_secs(60));
            assert_eq!(
                encoder.finish_stream(),
                Some(Ok(())),
                "{bytes_per_second} B/s, {early_count} relays"
            );
        }
    }
}
