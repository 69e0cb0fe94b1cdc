//! Distant homes, slow start and uplinks that narrow.

use std::time::Duration;

use gust_log::HOME_COUNT;
use gust_wire::{ArchiveMessage, LiveMessage, Message, SessionMessage};

use crate::delivery::measure_live_delivery;
use crate::encoder::{CHUNK_LENGTH, Encoder, PART_DURATION};
use crate::network::TestNetwork;
use crate::relay::Behaviour;

const DISTANT_DELAY: Duration = Duration::from_millis(125);
const STREAM_BYTES_PER_SECOND: u64 = 5 * CHUNK_LENGTH as u64;

fn start_with_distant_relays(indices: impl IntoIterator<Item = usize>) -> Encoder {
    let mut network = TestNetwork::new(20, 5);
    for index in indices {
        network.relays[index].delay = DISTANT_DELAY;
    }
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(10);
    encoder
}

#[test]
fn a_part_that_an_unproven_push_home_withholds_is_sent_to_every_home_within_1600_ms() {
    for honest_index in 1..HOME_COUNT {
        let mut encoder = start_with_distant_relays(0..20);
        assert_eq!(encoder.list_push_homes(), [0]);
        encoder.network.set_behaviour(0..20, Behaviour::Withhold);
        encoder
            .network
            .set_behaviour([honest_index], Behaviour::Honest);
        encoder
            .network
            .send_to_publisher(0, SessionMessage::Draining);
        encoder.run_for(DISTANT_DELAY);
        let first_index = encoder.parts.len();
        encoder.stream_for(6);
        for part in &encoder.parts[first_index..first_index + 15] {
            let parts = &encoder.network.relays[honest_index].parts;
            let sent_ms = parts[&part.header.position].1 - DISTANT_DELAY.as_millis() as u64;
            let delay_ms = sent_ms - part.header.capture_time_ms;
            assert!(delay_ms <= 1600, "home {honest_index}: {delay_ms} ms");
        }
    }
}

/// Returns a live publisher whose uplink has narrowed to 1.2 times the stream, and one of whose homes stores nothing.
fn start_on_narrowed_uplink() -> Encoder {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 50 * STREAM_BYTES_PER_SECOND;
    encoder.stream_for(20);
    encoder.network.uplink_bytes_per_second = STREAM_BYTES_PER_SECOND * 6 / 5;
    encoder.stream_for(2);
    encoder.network.set_behaviour([3], Behaviour::RequestAll);
    encoder
}

/// A whole segment would occupy this uplink for 830 ms, and the failovers that follow would keep it saturated.
#[test]
fn required_copies_do_not_delay_live_parts_on_a_narrow_uplink() {
    let mut encoder = start_on_narrowed_uplink();
    encoder.stream_for(10);
    let header = encoder.parts.last().unwrap().header.clone();
    encoder.stream_for(10);
    let relays = encoder.network.relays.iter();
    let arrivals = relays.filter_map(|relay| Some(relay.parts.get(&header.position)?.1));
    let latency_ms = arrivals.min().unwrap() - header.capture_time_ms;
    assert!(latency_ms < 500, "{latency_ms} ms");
}

#[test]
fn required_copies_are_not_starved_on_a_narrow_uplink() {
    let mut encoder = start_on_narrowed_uplink();
    encoder.stream_for(10);
    encoder.network.sent_messages.clear();
    encoder.stream_for(20);
    let is_final = |message: &&Message| {
        matches!(
            message,
            Message::Archive(ArchiveMessage::Store { is_final: true, .. })
        )
    };
    let copy_count = encoder
        .network
        .sent_messages
        .iter()
        .filter(is_final)
        .count();
    assert!(copy_count >= 3, "{copy_count} copies");
    encoder.assert_lossless_finish();
}

#[test]
fn an_uplink_that_narrows_has_no_room_for_copies_within_two_seconds() {
    let mut encoder = start_on_narrowed_uplink();
    // Copies may fill only the time for which the uplink is idle.
    let (latency_ms, copy_count) = measure_live_delivery(&mut encoder, 3, 1.6);
    assert!(
        latency_ms < 500 && copy_count < 1.3,
        "{latency_ms} ms, {copy_count} copies"
    );
}

#[test]
fn a_distant_home_in_slow_start_gets_its_copies_and_no_substitute() {
    let mut encoder = start_with_distant_relays([4]);
    encoder.network.relays[4].slow_start_round_trip_count = 2;
    encoder.network.set_behaviour([4], Behaviour::RequestAll);
    let (first_index, dial_count) = (encoder.parts.len(), encoder.network.dials.len());
    encoder.stream_for(3);
    for part in &encoder.parts[first_index..first_index + 10] {
        let parts = &encoder.network.relays[4].parts;
        assert!(parts.contains_key(&part.header.position));
    }
    assert_eq!(encoder.network.dials.len(), dial_count);
}

#[test]
fn a_new_push_home_keeps_the_push_through_slow_start() {
    let mut encoder = start_with_distant_relays(0..20);
    for relay in &mut encoder.network.relays[1..] {
        relay.slow_start_round_trip_count = 2;
    }
    encoder
        .network
        .send_to_publisher(0, SessionMessage::Draining);
    encoder.stream_for(5);
    assert_eq!(encoder.list_push_homes(), [0, 1]);
}

#[test]
fn a_home_with_a_full_disk_gets_a_substitute_on_a_saturated_uplink() {
    let mut encoder =
        Encoder::start_with(TestNetwork::new(20, 3), crate::encoder::require_five_copies);
    encoder.stream_for(3);
    encoder.network.uplink_bytes_per_second = STREAM_BYTES_PER_SECOND * 4 / 5;
    encoder.stream_for(5);
    let domain = encoder.network.relays[4].advertisement.domain().clone();
    for relay in &mut encoder.network.relays[..HOME_COUNT] {
        if *relay.advertisement.domain() == domain {
            relay.behaviour = Behaviour::DiskFull;
        }
    }
    let dial_count = encoder.network.dials.len();
    encoder.stream_for(3);
    let TestNetwork { relays, dials, .. } = &encoder.network;
    assert!(dials[dial_count..].iter().any(|&(_, index)| {
        index >= HOME_COUNT && *relays[index].advertisement.domain() == domain
    }));
}

#[test]
fn every_link_to_a_home_or_substitute_is_authenticated() {
    let mut encoder = Encoder::start();
    encoder.network.set_behaviour(0..2, Behaviour::Silent);
    encoder.stream_for(5);
    let relays = encoder.network.relays.iter();
    let links = Vec::from_iter(
        relays.filter_map(|relay| Some(relay.authenticated.contains(&relay.publisher?))),
    );
    assert!(links.len() >= HOME_COUNT && !links.contains(&false));
}

#[test]
fn a_saturated_uplink_is_not_flooded_with_further_copies() {
    for (outage_seconds, uplink_eighths) in [(0, 3), (20, 6)] {
        let mut encoder = Encoder::start();
        encoder.stream_for(5);
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(outage_seconds);
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        let rate = STREAM_BYTES_PER_SECOND * uplink_eighths / 8;
        encoder.network.uplink_bytes_per_second = rate;
        encoder.network.sent_messages.clear();
        encoder.stream_for(20);
        let sent_seconds = encoder.network.count_sent_bytes() as u64 / rate;
        assert!(sent_seconds < 24, "{sent_seconds} s of uplink in 20 s");
    }
}

#[test]
fn input_above_the_rate_of_the_uplink_is_uploaded_about_once() {
    for (bytes_per_second, is_file) in [(50_000, true), (125_000, true), (125_000, false)] {
        let mut encoder = Encoder::start_with_five_copies();
        encoder.network.uplink_bytes_per_second = bytes_per_second;
        for _ in 0..bytes_per_second as usize * 24 / CHUNK_LENGTH {
            let chunk = encoder.create_chunk(CHUNK_LENGTH);
            encoder.push_chunk(chunk);
            encoder.run_for(PART_DURATION * u32::from(!is_file));
        }
        encoder.assert_lossless_finish();
        let copy_count = encoder.network.count_sent_bytes() as f64 / encoder.input.len() as f64;
        assert!(
            copy_count < 1.3,
            "{copy_count} copies at {bytes_per_second} B/s"
        );
    }
}

#[test]
fn a_silent_new_push_home_gets_no_time_for_slow_start() {
    let mut encoder = start_with_distant_relays(0..20);
    encoder.run_for(3 * DISTANT_DELAY);
    encoder
        .network
        .send_to_publisher(0, SessionMessage::Draining);
    encoder.network.set_behaviour([1], Behaviour::Silent);
    encoder.run_for(DISTANT_DELAY + Duration::from_millis(1));
    assert_eq!(encoder.list_push_homes(), [0, 1]);
    let chunk = encoder.create_chunk(CHUNK_LENGTH);
    encoder.push_chunk(chunk);
    encoder.run_for(Duration::from_millis(800));
    assert_eq!(encoder.list_push_homes(), [0, 1, 2]);
}

#[test]
fn repeated_requests_from_homes_that_receive_nothing_do_not_return_the_push_to_them() {
    let mut encoder = Encoder::start();
    encoder.stream_for(10);
    let header = encoder.parts.last().unwrap().header.clone();
    encoder.network.set_behaviour(0..5, Behaviour::Silent);
    encoder.stream_for(6);
    let expected = encoder.list_push_homes();
    assert!(expected.last() >= Some(&HOME_COUNT));
    for index in 0..HOME_COUNT {
        let request = LiveMessage::GetParts {
            channel: header.channel,
            first: header.position,
            last: header.position,
        };
        encoder.network.send_to_publisher(index, request);
        encoder.stream_for(1);
    }
    assert_eq!(encoder.list_push_homes(), expected);
}

#[test]
fn the_window_grows_on_a_path_of_700_ms() {
    let mut network = TestNetwork::new(20, 5);
    for relay in &mut network.relays {
        (relay.delay, relay.slow_start_round_trip_count) = (Duration::from_millis(350), 2);
    }
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(5);
    // A round trip of this stream exceeds the largest base window.
    for _ in 0..75 {
        let chunk = encoder.create_chunk(6 * CHUNK_LENGTH);
        encoder.push_chunk(chunk);
        encoder.run_for(PART_DURATION);
    }
    let newest = encoder.parts.last().unwrap();
    let lag_ms = encoder.network.now.unix_ms - newest.header.capture_time_ms;
    assert!(lag_ms <= 500, "lag_ms {lag_ms}");
}
