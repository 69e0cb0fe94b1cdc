//! Push failover, substitutes, probes and freshness.

use std::time::Duration;

use gust_log::*;
use gust_publisher::*;
use gust_wire::*;

use crate::encoder::{CHUNK_LENGTH, Encoder, PART_DURATION};
use crate::network::{TestNetwork, get_channel};
use crate::relay::Behaviour;

/// Returns a live publisher whose uplink carries six times the stream.
fn start_on_narrow_uplink() -> Encoder {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 6 * 5 * CHUNK_LENGTH as u64;
    encoder.stream_for(3);
    encoder
}

/// Like [`measure_stream`], without the uploads that give a segment its five required copies. Asserts that there is no other,
/// and that the total is below `max_copy_count`.
pub fn measure_live_delivery(
    encoder: &mut Encoder,
    seconds: u64,
    max_copy_count: f64,
) -> (u64, f64) {
    let first_index = encoder.network.sent_messages.len();
    let (latency_ms, copy_count) = measure_stream(encoder, seconds);
    assert!(copy_count < max_copy_count, "{copy_count} copies in total");
    let mut upload_bytes = 0;
    for message in &encoder.network.sent_messages[first_index..] {
        if let gust_wire::Message::Archive(gust_wire::ArchiveMessage::Store { part, .. }) = message
        {
            assert!(encoder.network.count_copies(part.header.position) <= 5);
            upload_bytes += part.payload.len();
        }
    }
    let input_bytes = seconds as usize * 5 * CHUNK_LENGTH;
    (
        latency_ms,
        copy_count - upload_bytes as f64 / input_bytes as f64,
    )
}

/// Streams for `seconds`. Returns the highest latency to the first honest relay in milliseconds,
/// and the bytes sent per byte of input.
pub fn measure_stream(encoder: &mut Encoder, seconds: u64) -> (u64, f64) {
    let (first_index, initial_bytes) = (encoder.parts.len(), encoder.network.count_sent_bytes());
    encoder.stream_for(seconds);
    let sent_bytes = encoder.network.count_sent_bytes() - initial_bytes;
    let measure_latency = |part: &Part| {
        let honest = encoder
            .network
            .relays
            .iter()
            .filter(|relay| relay.behaviour == Behaviour::Honest);
        let arrivals = honest.filter_map(|relay| relay.parts.get(&part.header.position));
        arrivals
            .map(|(_, arrival_ms)| arrival_ms - part.header.capture_time_ms)
            .min()
            .unwrap_or(u64::MAX)
    };
    let latency_ms = encoder.parts[first_index..]
        .iter()
        .map(measure_latency)
        .max()
        .unwrap();
    (
        latency_ms,
        sent_bytes as f64 / (seconds as usize * 5 * CHUNK_LENGTH) as f64,
    )
}

#[test]
fn a_healthy_stream_is_uploaded_once() {
    let mut encoder = start_on_narrow_uplink();
    let (latency_ms, copy_count) = measure_stream(&mut encoder, 20);
    assert!(
        latency_ms < 100 && copy_count < 1.07,
        "{latency_ms} ms, {copy_count} copies"
    );
    assert_eq!(encoder.list_push_homes().len(), 1);
}

#[test]
fn a_faulty_push_home_costs_under_600_ms_and_no_byte() {
    for behaviour in [Behaviour::Silent, Behaviour::Withhold, Behaviour::Delay] {
        let mut encoder = start_on_narrow_uplink();
        encoder
            .network
            .set_behaviour(encoder.list_push_homes(), behaviour);
        let (latency_ms, copy_count) = measure_stream(&mut encoder, 10);
        assert!(
            latency_ms < 600 && copy_count < 1.5,
            "{behaviour:?}: {latency_ms} ms, {copy_count} copies"
        );
        assert!(measure_stream(&mut encoder, 10).0 < 100);
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_silent_push_home_on_a_short_path_costs_under_300_ms() {
    let mut encoder = start_on_narrow_uplink();
    (encoder.network).set_behaviour(encoder.list_push_homes(), Behaviour::Silent);
    let (latency_ms, _) = measure_stream(&mut encoder, 5);
    assert!(latency_ms < 300, "{latency_ms} ms");
}

#[test]
fn a_failover_past_two_withholding_homes_costs_under_600_ms() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour([0], Behaviour::Silent);
    encoder.network.set_behaviour([1, 2], Behaviour::Withhold);
    let (latency_ms, copy_count) = measure_live_delivery(&mut encoder, 10, 1.7);
    assert!(
        latency_ms < 600 && copy_count < 1.5,
        "{latency_ms} ms, {copy_count} copies"
    );
    assert_eq!(encoder.list_push_homes().last(), Some(&3));
    assert!(measure_stream(&mut encoder, 10).0 < 100);
}

#[test]
fn a_push_home_that_passes_on_only_some_parts_is_left_at_the_first_that_it_skips() {
    let mut encoder = start_on_narrow_uplink();
    (encoder.network).set_behaviour(encoder.list_push_homes(), Behaviour::WithholdSome);
    let (latency_ms, _) = measure_stream(&mut encoder, 5);
    assert!(latency_ms < 400, "{latency_ms} ms");
    assert_eq!(encoder.list_push_homes().len(), 2);
}

#[test]
fn a_failover_on_an_uplink_of_twice_the_stream_does_not_cause_further_ones() {
    for behaviour in [Behaviour::Silent, Behaviour::Withhold, Behaviour::Delay] {
        let mut encoder = start_on_narrow_uplink();
        encoder.network.uplink_bytes_per_second /= 3;
        encoder
            .network
            .set_behaviour(encoder.list_push_homes(), behaviour);
        encoder.stream_for(10);
        let (latency_ms, copy_count) = measure_stream(&mut encoder, 10);
        assert!(
            latency_ms < 200 && copy_count < 1.1,
            "{behaviour:?}: {latency_ms} ms, {copy_count} copies"
        );
        assert_eq!(encoder.list_push_homes().len(), 2);
    }
}

#[test]
fn the_substitutes_dialled_in_a_partition_are_closed_when_it_heals() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..19, Behaviour::Silent);
    assert!(measure_stream(&mut encoder, 8).0 < 2500);
    encoder.network.set_behaviour(0..19, Behaviour::Honest);
    assert!(measure_stream(&mut encoder, 8).0 < 1000);
    assert!(encoder.network.connections.len() <= 8);
    encoder.assert_lossless_finish();
}

#[test]
fn the_push_finds_the_one_honest_home() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..4, Behaviour::Withhold);
    assert!(measure_stream(&mut encoder, 10).0 < 1500);
    assert_eq!(encoder.list_push_homes().last(), Some(&4));
}

#[test]
fn a_substitute_gets_the_push_before_a_withholding_home_gets_it_again() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour([4], Behaviour::Silent);
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..4, Behaviour::Withhold);
    assert!(measure_stream(&mut encoder, 12).0 < 2000);
    // Home 3 is ruled out as the backup of home 2.
    assert_eq!(encoder.list_push_homes(), [0, 1, 2, 5]);
}

#[test]
fn five_homes_that_stop_forwarding_together_cost_under_2_s() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..5, Behaviour::Withhold);
    let (latency_ms, copy_count) = measure_stream(&mut encoder, 30);
    assert!(
        latency_ms < 2000 && copy_count < 1.3,
        "{latency_ms} ms, {copy_count} copies"
    );
    assert_eq!(encoder.list_push_homes(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn the_push_leaves_a_home_that_forwards_late_and_tries_each_home_once() {
    for (late_count, expected) in [(1, &[0, 1][..]), (5, &[0, 1, 2, 3, 4])] {
        let mut encoder = start_on_narrow_uplink();
        encoder
            .network
            .set_behaviour(0..late_count, Behaviour::DelaySlightly);
        encoder.stream_for(40);
        assert_eq!(encoder.list_push_homes(), expected);
    }
}

#[test]
fn overloaded_homes_do_not_multiply_the_upload() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..20, Behaviour::Overloaded);
    let (_, copy_count) = measure_stream(&mut encoder, 20);
    let push_homes = encoder.list_push_homes();
    assert!(
        copy_count < 1.5 && push_homes.len() <= 6,
        "{copy_count} copies, {push_homes:?}"
    );
    encoder.assert_lossless_finish();
}

#[test]
fn five_withholding_homes_are_bypassed() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..5, Behaviour::Collude);
    encoder.stream_for(12);
    let (latency_ms, copy_count) = measure_stream(&mut encoder, 10);
    assert!(
        latency_ms < 100 && copy_count < 1.2,
        "{latency_ms} ms, {copy_count} copies"
    );
}

#[test]
fn five_homes_that_announce_and_withhold_are_bypassed() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..5, Behaviour::AnnounceOnly);
    encoder.stream_for(60);
    assert!(measure_stream(&mut encoder, 10).0 < 5000);
}

#[test]
fn the_push_stays_on_the_honest_home_while_four_alternate_between_overload_and_withholding() {
    let mut encoder = start_on_narrow_uplink();
    for _ in 0..3 {
        for behaviour in [
            Behaviour::Overloaded,
            Behaviour::Withhold,
            Behaviour::Silent,
            Behaviour::Collude,
        ] {
            encoder.network.set_behaviour(0..4, behaviour);
            let (latency_ms, _) = measure_stream(&mut encoder, 6);
            assert!(latency_ms < 2000, "{behaviour:?}: {latency_ms} ms");
        }
    }
    assert_eq!(encoder.list_push_homes().last(), Some(&4));
}

#[test]
fn a_standing_probe_exposes_five_colluding_homes_within_6_s() {
    let mut encoder = start_on_narrow_uplink();
    encoder.stream_for(23);
    assert_eq!(encoder.publisher.status().home_count, 5);
    encoder.network.set_behaviour(0..5, Behaviour::Collude);
    encoder.stream_for(6);
    assert!(encoder.publisher.status().home_count > 5);
}

#[test]
fn failed_probes_alone_do_not_move_the_push() {
    let mut encoder = start_on_narrow_uplink();
    encoder
        .network
        .set_behaviour(5..20, Behaviour::IgnoreSubscribers);
    encoder.stream_for(30);
    assert!(encoder.publisher.status().home_count > 5);
    assert_eq!(encoder.list_push_homes(), [0]);
}

#[test]
fn a_home_that_requests_everything_gets_each_part_once() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour([3], Behaviour::RequestAll);
    encoder.stream_for(5);
    let (latency_ms, copy_count) = measure_stream(&mut encoder, 30);
    assert!(
        latency_ms < 200 && copy_count < 2.1,
        "{latency_ms} ms, {copy_count} copies"
    );
    assert!(encoder.list_push_homes().len() < 8);
}

#[test]
fn one_requesting_home_neither_moves_the_push_at_once_nor_attracts_it() {
    let mut encoder = start_on_narrow_uplink();
    assert_eq!(encoder.list_push_homes(), [0]);
    encoder.network.set_behaviour([1], Behaviour::RequestAll);
    encoder.stream_for(3);
    assert_eq!(encoder.list_push_homes(), [0]);
    encoder.stream_for(3);
    assert!(!encoder.list_push_homes().contains(&1));
}

#[test]
fn three_colluding_homes_lose_the_push_to_an_honest_one() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..3, Behaviour::Collude);
    assert!(measure_stream(&mut encoder, 3).1 < 3.2);
    assert_eq!(encoder.list_push_homes(), [0, 3]);
    encoder.stream_for(12);
    assert!(measure_stream(&mut encoder, 5).0 < 100);
    encoder.assert_lossless_finish();
}

#[test]
fn substitutes_take_over_from_failed_homes_and_hand_back() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..5, Behaviour::Silent);
    assert!(measure_stream(&mut encoder, 10).0 < 2000);
    encoder.network.set_behaviour(0..5, Behaviour::Honest);
    encoder.stream_for(12);
    let position = encoder.publisher.status().head.unwrap();
    let holders: Vec<_> = (0..20)
        .filter(|&index| encoder.network.relays[index].parts.contains_key(&position))
        .collect();
    assert_eq!(holders, [0, 1, 2, 3, 4]);
    encoder.assert_lossless_finish();
}

#[test]
fn a_flood_of_challenges_has_bounded_cost_and_starves_no_other_home() {
    let mut encoder = start_on_narrow_uplink();
    let channel = get_channel();
    for _ in 0..10_000 {
        encoder.network.send_to_publisher(
            1,
            LiveMessage::Challenge {
                channel,
                nonce: Hash::default(),
            },
        );
    }
    let nonce = Hash::compute(b"honest");
    encoder
        .network
        .send_to_publisher(2, LiveMessage::Challenge { channel, nonce });
    let sent_at_ms = encoder.network.now.unix_ms;
    encoder.stream_for(1);
    let statements: Vec<_> = encoder
        .network
        .sent_messages
        .iter()
        .filter_map(|message| match message {
            Message::Live(LiveMessage::Freshness { statement, .. }) => Some(statement),
            _ => None,
        })
        .collect();
    assert!(statements.len() <= 25);
    let statement = statements.last().unwrap();
    assert_eq!(
        (
            statement.verify_nonce(channel, nonce, &[]),
            statement.time_ms
        ),
        (Ok(()), sent_at_ms + 20)
    );
}

#[test]
fn an_unreachable_or_refusing_network_is_an_error_at_the_start() {
    for (behaviour, expected) in [
        (Behaviour::Silent, PublishError::Unreachable),
        (Behaviour::NotAdmitting, PublishError::NotAdmitted),
    ] {
        let mut encoder = Encoder::start_with(TestNetwork::new(20, 5), |config| {
            config.connect_timeout = Some(Duration::from_secs(5))
        });
        encoder.network.set_behaviour(0..20, behaviour);
        encoder.stream_for(6);
        assert_eq!(encoder.get_result(), Some(Err(expected)));
    }
}

#[test]
fn homes_that_block_the_channel_do_not_stop_it() {
    let mut encoder = Encoder::start();
    encoder.network.set_behaviour(0..5, Behaviour::NotAdmitting);
    encoder.stream_for(5);
    encoder.assert_lossless_finish();
}

#[test]
fn a_start_with_27_of_30_relays_paused_saves_within_8_s() {
    for rank_count in [gust_log::SEARCHED_RANK_COUNT, 30] {
        let create_network = || TestNetwork::with_three_survivors_among(rank_count);
        let mut encoder = Encoder::start_with(create_network(), |_| {});
        for _ in 0..8 {
            (encoder.network, encoder.disk) = (create_network(), MemoryDisk::default());
            encoder.parts.clear();
            encoder.events.clear();
            encoder.input.clear();
            encoder.restart_publisher();
            encoder.stream_for(8);
            let first_sequence = encoder.parts[0].header.position.sequence;
            let receipts = encoder.events.iter().filter(|event| {
                matches!(event, PublisherEvent::Receipt(receipt) if receipt.record.last.position.sequence == first_sequence)
            });
            assert_eq!(receipts.count(), 3);
            assert!(encoder.publisher.status().saved_through.is_some());
        }
        encoder.network.set_behaviour(0..30, Behaviour::Honest);
        encoder.stream_for(20);
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_32_kbit_stream_on_six_times_its_rate_survives_four_withholding_homes() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 24_000;
    for index in 0..100 {
        if index == 20 {
            encoder.network.set_behaviour(0..4, Behaviour::Withhold);
        }
        let chunk = encoder.create_chunk(800);
        encoder.push_chunk(chunk);
        encoder.run_for(PART_DURATION);
        assert!(encoder.publisher.status().unsaved_segment_count <= 4);
    }
    let is_needless_header = |message: &Message| {
        matches!(message, Message::Live(LiveMessage::Header(header))
            if header.position.part > 0 && !header.flags.is_last)
    };
    assert!(!encoder.network.sent_messages.iter().any(is_needless_header));
    encoder.assert_lossless_finish();
}

#[test]
fn probes_that_fail_while_most_homes_are_cut_off_add_no_homes() {
    let mut encoder = start_on_narrow_uplink();
    encoder.network.set_behaviour(0..4, Behaviour::Silent);
    encoder
        .network
        .set_behaviour(5..20, Behaviour::IgnoreSubscribers);
    encoder.stream_for(15);
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.stream_for(15);
    assert_eq!(encoder.publisher.status().home_count, 5);
}
