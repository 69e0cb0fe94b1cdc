//! Restarts, clock faults and other encoders. [`Encoder`] itself asserts that no sequence is reused.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream};
use gust_publisher::*;

use crate::encoder::{Encoder, PART_DURATION};
use crate::network::{create_revocation, get_identity};
use crate::relay::Behaviour;

#[track_caller]
fn assert_live(encoder: &Encoder) {
    let status = encoder.publisher.status();
    assert_eq!(status.phase, PublisherPhase::Live);
    assert!(status.head.unwrap().sequence + 2 >= encoder.network.now.unix_ms / 1000);
}

#[test]
fn random_kills_lost_state_and_clock_steps_never_reuse_a_sequence_or_lock_out() {
    const OFFSETS_MS: [i64; 9] = [
        -86_400_000,
        -30_000,
        -900,
        -480,
        0,
        480,
        900,
        30_000,
        86_400_000,
    ];
    let mut rng = fastrand::Rng::with_seed(1);
    let mut encoder = Encoder::start();
    let mut backup = MemoryDisk::default();
    for _ in 0..300 {
        encoder.clock_offset_ms = rng.choice(OFFSETS_MS).unwrap();
        match rng.u8(..4) {
            0 => encoder.disk = MemoryDisk::default(),
            1 => encoder.disk = backup.clone(),
            _ => backup = encoder.disk.clone(),
        }
        if rng.bool() {
            encoder
                .network
                .relays
                .iter_mut()
                .for_each(|relay| relay.parts.clear());
        }
        if rng.u8(..4) > 0 {
            encoder.restart_publisher();
        }
        encoder.run_for(Duration::from_millis(rng.u64(3000..4000)));
        assert_live(&encoder);
    }
}

#[test]
fn a_restart_links_to_the_head_that_the_homes_hold() {
    let mut encoder = Encoder::start();
    encoder.stream_for(4);
    let part_count = encoder.parts.len();
    encoder.restart_publisher();
    encoder.stream_for(2);
    assert_eq!(
        encoder.parts[part_count].header.previous,
        Some(encoder.parts[part_count - 1].header.link())
    );
    encoder.assert_lossless_finish();
    assert_eq!(encoder.list_warnings(), []);
}

#[test]
fn the_high_water_mark_holds_when_every_clock_steps_back_and_the_homes_are_empty() {
    let mut encoder = Encoder::start();
    encoder.stream_for(15);
    for relay in &mut encoder.network.relays {
        relay.clock_offset_ms = -10_000;
        relay.parts.clear();
    }
    encoder.clock_offset_ms = -10_000;
    encoder.restart_publisher();
    encoder.stream_for(13);
    assert!(matches!(
        encoder.list_warnings()[..],
        [
            PublisherWarning::SequenceAhead { .. },
            PublisherWarning::InputDelayed { .. }
        ]
    ));
    assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
}

#[test]
fn a_pause_and_a_suspend_each_start_a_new_broadcast_on_time() {
    for is_suspend in [false, true] {
        let mut encoder = Encoder::start();
        encoder.stream_for(4);
        let duration = Duration::from_secs(3600);
        encoder
            .network
            .advance_to(encoder.network.now.instant + duration);
        if is_suspend {
            encoder.suspended_duration += duration;
        }
        encoder.stream_for(2);
        assert_live(&encoder);
        assert_ne!(
            encoder.parts[0].header.broadcast,
            encoder.parts.last().unwrap().header.broadcast
        );
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_minority_of_relays_cannot_move_the_clock() {
    for clock_offset_ms in [0, -30_000] {
        let mut encoder = Encoder::start();
        for index in [0, 1, 18, 19] {
            encoder.network.relays[index].clock_offset_ms = 3_600_000;
        }
        encoder.clock_offset_ms = clock_offset_ms;
        encoder.stream_for(3);
        assert_live(&encoder);
        assert_eq!(
            matches!(
                encoder.list_warnings()[..],
                [PublisherWarning::ClockCorrected {
                    offset_ms: 29_900..30_100
                }]
            ),
            clock_offset_ms != 0
        );
    }
}

#[test]
fn relays_with_scattered_clocks_do_not_block_the_start() {
    for seed in 0..50 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut encoder = Encoder::start();
        for relay in &mut encoder.network.relays {
            relay.clock_offset_ms = rng.i64(-6000..=0);
        }
        encoder.clock_offset_ms = rng.i64(-6000..=0);
        encoder.stream_for(3);
        assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
    }
}

#[test]
fn a_restart_finds_its_homes_without_the_bootstrap_relays() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(15..20, Behaviour::Silent);
    encoder.restart_publisher();
    encoder.stream_for(4);
    assert_live(&encoder);
}

/// Runs another encoder with key serial 7 for ten seconds.
fn run_other_encoder(encoder: &mut Encoder, sequence_offset: u64) -> u64 {
    let first_sequence = encoder.network.now.unix_ms / 1000 + sequence_offset;
    let sequences = first_sequence..=first_sequence + 9;
    let key = create_session_key(&get_identity(), 7, sequences.clone());
    for part in create_stream(&key, sequences.clone(), 0) {
        encoder.network.insert_part(2, part);
        encoder.run_for(PART_DURATION);
    }
    *sequences.end()
}

#[test]
fn a_second_encoder_waits_until_the_first_stops() {
    let mut encoder = Encoder::start();
    let last_sequence = run_other_encoder(&mut encoder, 0);
    assert!(encoder.parts.is_empty());
    assert_eq!(
        encoder.list_warnings(),
        [PublisherWarning::OtherEncoder { serial: 7 }]
    );
    encoder.stream_for(6);
    assert!(encoder.parts[0].header.position.sequence > last_sequence);
}

#[test]
fn revoking_a_thief_who_signed_ahead_ends_the_wait() {
    let mut encoder = Encoder::start();
    run_other_encoder(&mut encoder, 40);
    assert!(encoder.parts.is_empty());
    encoder.network.flood_record(create_revocation(8));
    encoder.stream_for(6);
    assert_live(&encoder);
}

#[test]
fn a_head_far_in_the_future_is_reported_and_does_not_lock_the_channel() {
    let mut encoder = Encoder::start();
    run_other_encoder(&mut encoder, 80_000);
    assert_live(&encoder);
    assert!(matches!(
        encoder.list_warnings()[..],
        [PublisherWarning::ForeignHeader { serial: 7, .. }]
    ));
}

#[test]
fn an_upload_from_the_spool_is_not_taken_for_another_encoder() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(3);
    // With two relays in reach the start takes 1.5 s, and the upload raises their head meanwhile.
    encoder.network.set_behaviour(0..2, Behaviour::Honest);
    encoder.network.uplink_bytes_per_second = 400_000;
    encoder.restart_publisher();
    encoder.run_for(Duration::from_secs(4));
    assert_live(&encoder);
}

#[test]
fn a_restart_that_reaches_no_home_and_no_bootstrap_relay_uses_the_stored_substitutes() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder
        .network
        .set_behaviour((0..8).chain(11..20), Behaviour::Silent);
    encoder.restart_publisher();
    encoder.stream_for(4);
    assert_live(&encoder);
}

#[test]
fn a_push_home_that_catches_up_with_the_input_queue_keeps_the_push() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 750_000;
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(6);
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.stream_for(10);
    assert_eq!(encoder.list_push_homes().len(), 1);
    encoder.assert_lossless_finish();
}
