//! The virtual time of a cold fetch of a 2 Mbit/s channel, against its minimum: three round trips to
//! a bootstrap relay, three to a home, one for the request, and the transfer.

use gust_viewer::fetch::FetchConfig;
use gust_viewer::fetch::FetchMode::{self, Playback, Recording};

use super::network::{
    FIRST, ModelNetwork, ROUND_TRIP_MS, collect_parts, configure_fetch, create_relays, sign_branch,
};
use super::relay::{Behaviour, ModelRelay};

const PART_LENGTH: usize = 50_000;
const MIN_ROUND_TRIPS: u64 = 7;

struct Measurement {
    /// Time above the minimum.
    excess_ms: u64,
    /// Bytes received for each byte of the range.
    traffic_ratio: f64,
}

/// Returns the worst result over every set of `faulty_count` homes to which `apply_fault` is
/// applied. The homes and one substitute hold the range.
fn measure_fetch(
    mode: FetchMode,
    segment_count: usize,
    downlink_mbit: usize,
    faulty_count: u32,
    apply_fault: impl Fn(&mut ModelRelay),
) -> Measurement {
    let parts = sign_branch(&[], 1, segment_count * 5, &[0; PART_LENGTH]);
    let (byte_count, bytes_per_ms) = (parts.len() * PART_LENGTH, downlink_mbit * 125);
    let (mut time_ms, mut received_bytes) = (0, 0);
    for mask in (0..32_u32).filter(|mask| mask.count_ones() == faulty_count) {
        let mut relays = create_relays();
        for (index, relay) in relays[..6].iter_mut().enumerate() {
            relay.store_parts(&parts);
            if mask >> index & 1 == 1 {
                apply_fault(relay);
            }
        }
        let config = FetchConfig {
            mode,
            ..configure_fetch(FIRST..=FIRST + segment_count as u64 - 1)
        };
        let mut network = ModelNetwork::new(&relays, config, 0);
        network.downlink_bytes_per_ms = bytes_per_ms;
        assert!(collect_parts(&network.finish_fetch()) == parts);
        time_ms = time_ms.max(network.time_ms);
        received_bytes = received_bytes.max(network.received_bytes);
    }
    let minimum_ms = MIN_ROUND_TRIPS * ROUND_TRIP_MS + (byte_count / bytes_per_ms) as u64;
    let traffic_ratio = received_bytes as f64 / byte_count as f64;
    println!(
        "{segment_count} segments, {downlink_mbit} Mbit/s, {faulty_count} faulty homes: \
         {time_ms} ms, minimum {minimum_ms} ms, traffic ratio {traffic_ratio:.2}"
    );
    Measurement {
        excess_ms: time_ms.saturating_sub(minimum_ms),
        traffic_ratio,
    }
}

#[test]
fn malicious_homes_cost_a_few_round_trips() {
    for (behaviour, faulty_count, max_round_trips) in [
        (Behaviour::Honest, 0, 1),
        (Behaviour::Silent, 4, 2),
        (Behaviour::Silent, 5, 8),
        (Behaviour::Alter, 4, 5),
        (Behaviour::Withhold, 2, 4),
        (Behaviour::Withhold, 4, 9),
        (Behaviour::Withhold, 5, 12),
        (Behaviour::Drip { interval_ms: 2000 }, 4, 9),
        (Behaviour::Drip { interval_ms: 100 }, 4, 9),
    ] {
        println!("{behaviour:?}");
        for segment_count in [1, 16] {
            let result = measure_fetch(Playback, segment_count, 100, faulty_count, |relay| {
                relay.behaviour = behaviour
            });
            assert!(result.excess_ms <= max_round_trips * ROUND_TRIP_MS);
        }
    }
}

#[test]
fn substitutes_are_dialled_as_soon_as_the_homes_refuse_or_lack_the_segment() {
    let down = measure_fetch(Playback, 1, 100, 5, |relay| relay.downtime_ms = 0..u64::MAX);
    assert!(down.excess_ms < 2 * ROUND_TRIP_MS);
    let first_home = create_relays()[0].advertisement.id();
    let empty = measure_fetch(Playback, 1, 100, 5, |relay| {
        relay.segments.clear();
        if relay.advertisement.id() == first_home {
            relay.behaviour = Behaviour::Silent;
        }
    });
    assert!(empty.excess_ms < 4 * ROUND_TRIP_MS);
}

#[test]
fn slow_downlink_is_not_mistaken_for_stalled_relays() {
    for (mode, downlink_mbit) in [
        (Recording, 1),
        (Recording, 2),
        (Playback, 3),
        (Playback, 5),
        (Playback, 20),
    ] {
        for segment_count in [1, 100] {
            let result = measure_fetch(mode, segment_count, downlink_mbit, 0, |_| {});
            // The first four requests to each of five holders precede any measurement of the link.
            let max_ratio = if segment_count == 1 { 1.5 } else { 1.2 };
            assert!(result.traffic_ratio <= max_ratio);
        }
    }
}

#[test]
fn stalled_requests_are_not_repeated_at_busy_relays() {
    for (mode, downlink_mbit) in [(Recording, 1), (Recording, 2), (Playback, 3)] {
        assert!(measure_fetch(mode, 100, downlink_mbit, 0, |_| {}).traffic_ratio <= 1.08);
    }
}

/// Returns the copies of a range that a viewer on a 5 Mbit/s link receives if the homes are slow and 15 relays have shards.
fn measure_copies(segment_count: usize) -> f64 {
    let parts = sign_branch(&[], 1, segment_count * 5, &[0; PART_LENGTH]);
    let mut relays = create_relays();
    for (index, relay) in relays[..20].iter_mut().enumerate() {
        relay.store_parts(&parts);
        relay.behaviour = match index {
            0..5 => Behaviour::Busy { delay_ms: 2900 },
            _ => Behaviour::Rebuild,
        };
    }
    let config = FetchConfig {
        mode: Playback,
        ..configure_fetch(FIRST..=FIRST + segment_count as u64 - 1)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.downlink_bytes_per_ms = 5 * 125;
    assert!(collect_parts(&network.finish_fetch()) == parts);
    let copy_count = network.received_bytes as f64 / (parts.len() * PART_LENGTH) as f64;
    println!(
        "{segment_count} segments: {copy_count:.2} copies in {} ms",
        network.time_ms
    );
    copy_count
}

#[test]
fn slow_homes_do_not_make_every_shard_holder_fill_the_link() {
    assert!(measure_copies(1) <= 3.0);
}

#[test]
fn losers_of_repeated_requests_do_not_delay_the_later_segments() {
    assert!(measure_copies(6) <= 2.0);
}
