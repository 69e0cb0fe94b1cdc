//! A second encoder starts only once the homes show that the first has stopped.

use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_publisher::*;
use gust_wire::{IngestMessage, Message};

use crate::encoder::{Encoder, PART_DURATION};
use crate::network::{TestNetwork, create_revocation, get_channel, get_identity};
use crate::relay::Behaviour;

pub fn run_primary(standby: &mut Encoder, seconds: u64) {
    run_late_primary(standby, seconds, 0);
}

/// Delivers `seconds` of parts, each `lag_seconds` after it was signed.
fn run_late_primary(standby: &mut Encoder, seconds: u64, lag_seconds: u64) {
    let first_sequence = standby.network.now.unix_ms / 1000 - lag_seconds;
    let sequences = first_sequence..=first_sequence + seconds - 1;
    let key = create_session_key(&get_identity(), 7, sequences.clone());
    for part in create_stream(&key, sequences, 0) {
        standby.network.insert_part(2, part);
        standby.run_for(PART_DURATION);
    }
}

/// The primary needs 3 s to reconnect, runs again, and then stops for good.
#[track_caller]
fn assert_waits_for_primary(mut standby: Encoder) {
    standby.network.set_behaviour(0..20, Behaviour::Honest);
    standby.run_for(Duration::from_secs(3));
    run_primary(&mut standby, 10);
    assert_eq!(standby.parts.len(), 0);
    standby.run_for(Duration::from_secs(7));
    assert_eq!(standby.publisher.status().phase, PublisherPhase::Live);
}

#[test]
fn a_standby_does_not_start_while_all_relays_or_most_homes_are_silent() {
    for (silent_count, observed_seconds) in [(20, 4), (5, 4), (3, 4), (20, 1)] {
        let mut standby = Encoder::start();
        run_primary(&mut standby, observed_seconds);
        standby
            .network
            .set_behaviour(0..silent_count, Behaviour::Silent);
        standby.run_for(Duration::from_secs(20));
        assert_waits_for_primary(standby);
    }
}

#[test]
fn a_paused_standby_remembers_the_primary() {
    let mut standby = Encoder::start();
    run_primary(&mut standby, 4);
    let resumed_at = standby.network.now.instant + Duration::from_secs(20);
    standby.network.advance_to(resumed_at);
    assert_waits_for_primary(standby);
}

#[test]
fn an_encoder_that_starts_in_an_outage_lets_the_primary_return_first() {
    let mut standby = Encoder::start();
    run_primary(&mut standby, 4);
    standby.network.set_behaviour(0..20, Behaviour::Silent);
    standby.restart_publisher();
    standby.run_for(Duration::from_secs(8));
    assert_waits_for_primary(standby);
}

#[test]
fn an_encoder_with_a_copy_of_the_primary_state_waits() {
    // The primary's input is 3 s old, so its capture times precede the start of the copy.
    let mut primary = Encoder::start_with_five_copies();
    let mut snapshots = Vec::new();
    for _ in 0..60 {
        let mut chunk = primary.create_chunk(100);
        chunk.captured_at = chunk.captured_at - Duration::from_secs(3);
        primary.push_chunk(chunk);
        primary.run_for(PART_DURATION);
        snapshots.push((
            primary.network.now.instant,
            primary.parts.len(),
            primary.disk.clone(),
        ));
    }
    for start_index in 20..35 {
        let mut copy = Encoder::start_with_five_copies();
        copy.network.advance_to(snapshots[start_index].0);
        copy.disk = snapshots[20].2.clone();
        copy.restart_publisher();
        for (_, part_count, _) in &snapshots[start_index..] {
            copy.network
                .insert_part(2, primary.parts[part_count - 1].clone());
            copy.run_for(PART_DURATION);
        }
        assert_eq!(copy.parts.len(), 0, "start_index {start_index}");
    }
}

#[test]
fn a_standby_takes_over_through_the_relays_that_showed_it_the_primary() {
    let mut standby = Encoder::start();
    standby.network.set_behaviour([0, 1, 3], Behaviour::Silent);
    run_primary(&mut standby, 15);
    assert_eq!(
        standby.list_warnings(),
        [PublisherWarning::OtherEncoder { serial: 7 }]
    );
    standby.run_for(Duration::from_secs(7));
    assert_eq!(standby.publisher.status().phase, PublisherPhase::Live);
}

#[test]
fn of_two_encoders_that_start_together_one_signs_however_the_homes_order_their_claims() {
    for (order_mask, home_count) in (0..32).flat_map(|mask| [(mask, 4), (mask, 5)]) {
        let mut encoders = [0, 1].map(|encoder_index| {
            let mut network = TestNetwork::new(home_count, 3);
            for (rank, relay) in network.relays.iter_mut().enumerate() {
                relay.older_claim_count = (order_mask >> rank & 1) ^ encoder_index;
            }
            Encoder::start_with(network, |_| {})
        });
        encoders[1].restart_publisher();
        for _ in 0..200 {
            let heads = encoders.each_mut().map(|encoder| {
                encoder.run_for(Duration::from_millis(100));
                encoder.parts.last().cloned()
            });
            for (other, head) in encoders.iter_mut().rev().zip(heads) {
                head.into_iter()
                    .for_each(|part| other.network.insert_part(2, part));
            }
        }
        let signers = encoders.iter().filter(|encoder| !encoder.parts.is_empty());
        assert_eq!(
            signers.count(),
            1,
            "order_mask {order_mask}, home_count {home_count}"
        );
    }
}

#[test]
fn homes_that_invent_older_claims_delay_a_start_only_as_a_majority_and_by_8_s() {
    for (liar_count, max_seconds) in [(2, 2), (5, 10)] {
        let mut encoder = Encoder::start();
        for relay in &mut encoder.network.relays[..liar_count] {
            relay.older_claim_count = u8::MAX;
        }
        encoder.stream_for(max_seconds);
        assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
    }
}

#[test]
fn a_standby_claims_nothing_that_would_delay_a_restart_of_the_primary() {
    let mut standby = Encoder::start();
    run_primary(&mut standby, 6);
    standby.run_for(Duration::from_secs(4));
    let claim = IngestMessage::Claim(get_channel()).into();
    assert!(!standby.network.sent_messages.contains(&claim));
    standby.run_for(Duration::from_secs(2));
    assert!(standby.network.sent_messages.contains(&claim));
}

#[test]
fn an_encoder_waits_its_turn_although_the_older_claim_expires_before_a_head_appears() {
    let mut encoder = Encoder::start();
    for (older_claim_count, expected) in [
        (1, PublisherPhase::Starting),
        (0, PublisherPhase::Starting),
        (0, PublisherPhase::Live),
    ] {
        for relay in &mut encoder.network.relays {
            relay.older_claim_count = older_claim_count;
        }
        encoder.stream_for(2);
        assert_eq!(encoder.publisher.status().phase, expected);
    }
}

#[test]
fn a_paused_encoder_marks_a_discontinuity_only_if_another_took_over_meanwhile() {
    for has_standby in [false, true] {
        let mut encoder = Encoder::start();
        let push_video = |encoder: &mut Encoder| {
            let chunk = Chunk {
                is_keyframe: encoder.parts.is_empty(),
                init: Some("init".into()),
                ..encoder.create_chunk(100)
            };
            encoder.push_chunk(chunk);
        };
        push_video(&mut encoder);
        encoder.run_for(Duration::from_secs(3));
        let resumed_at = encoder.network.now.instant + Duration::from_secs(20);
        encoder.network.advance_to(resumed_at);
        push_video(&mut encoder);
        if has_standby {
            run_primary(&mut encoder, 4);
        }
        assert_eq!(encoder.finish_stream(), Some(Ok(())));
        let mut parts = encoder.parts.iter();
        let first = parts
            .rfind(|part| part.header.is_broadcast_start())
            .unwrap();
        assert_ne!(first.header, encoder.parts[0].header);
        assert_eq!(
            first.header.flags.is_discontinuity && first.payload.is_empty(),
            has_standby
        );
        let lengths = encoder.parts.iter().map(|part| part.payload.len());
        assert_eq!(lengths.sum::<usize>(), encoder.input.len());
    }
}

/// Makes the first `home_count` homes, and no others, report a link of the primary.
fn set_primary_links(standby: &mut Encoder, home_count: usize) {
    for (rank, relay) in standby.network.relays.iter_mut().enumerate() {
        relay.other_link_count = u8::from(rank < home_count);
    }
}

#[test]
fn a_second_encoder_waits_until_a_primary_with_a_slow_uplink_disconnects() {
    for (observed_seconds, lag_seconds) in [(1, 0), (1, 7), (4, 4)] {
        let mut standby = Encoder::start();
        set_primary_links(&mut standby, 2);
        run_late_primary(&mut standby, observed_seconds, lag_seconds);
        // The primary replaces its links in between.
        for (home_count, seconds) in [(2, 20), (0, 3), (5, 20)] {
            set_primary_links(&mut standby, home_count);
            standby.run_for(Duration::from_secs(seconds));
        }
        assert_eq!(standby.parts.len(), 0, "lag_seconds {lag_seconds}");
        assert!(standby.publisher.status().has_other_encoder);
        assert_eq!(
            standby.list_warnings(),
            [PublisherWarning::OtherEncoder { serial: 7 }]
        );
        set_primary_links(&mut standby, 0);
        standby.run_for(Duration::from_secs(6));
        assert_eq!(standby.publisher.status().phase, PublisherPhase::Live);
    }
}

#[test]
fn the_open_links_of_a_dead_primary_delay_a_takeover_only_at_two_homes_and_by_60_s() {
    for (lag_seconds, home_count, max_seconds) in [(0, 1, 6), (0, 5, 60), (4, 1, 6), (4, 5, 60)] {
        let mut standby = Encoder::start();
        set_primary_links(&mut standby, home_count);
        run_late_primary(&mut standby, 4, lag_seconds);
        standby.run_for(Duration::from_secs(max_seconds));
        assert_eq!(standby.publisher.status().phase, PublisherPhase::Live);
    }
}

#[test]
fn a_standby_waits_for_a_connected_primary_whose_uplink_suddenly_delivers_nothing() {
    let mut standby = Encoder::start();
    set_primary_links(&mut standby, 5);
    for outage_seconds in [6, 20, 55] {
        run_primary(&mut standby, 4);
        standby.run_for(Duration::from_secs(outage_seconds));
        assert_eq!(standby.parts.len(), 0, "outage_seconds {outage_seconds}");
    }
}

/// Returns the time until `encoder` starts its broadcast.
fn measure_start_delay(encoder: &mut Encoder) -> Duration {
    let started_at = encoder.network.now.instant;
    while encoder.publisher.status().phase != PublisherPhase::Live {
        assert!(encoder.network.now.instant - started_at < Duration::from_secs(15));
        encoder.run_for(Duration::from_millis(100));
    }
    encoder.network.now.instant - started_at
}

#[test]
fn a_later_claim_waits_longer_than_a_standby_that_awaits_a_reconnection() {
    let mut standby = Encoder::start();
    set_primary_links(&mut standby, 5);
    run_primary(&mut standby, 4);
    standby.run_for(Duration::from_secs(10));
    // The homes stop reporting a link when it closes, and also when it sends a claim.
    set_primary_links(&mut standby, 0);
    let min_delay = measure_start_delay(&mut standby) + Duration::from_secs(2);

    for (is_paused_primary, open_seconds) in [(false, 0), (false, 7), (true, 0), (true, 7)] {
        let mut later = Encoder::start();
        if is_paused_primary {
            later.stream_for(4);
            let resumed_at = later.network.now.instant + Duration::from_secs(10);
            later.network.advance_to(resumed_at);
        } else {
            run_primary(&mut later, 4);
            later.run_for(Duration::from_millis(4500));
        }
        for relay in &mut later.network.relays {
            relay.older_claim_count = 1;
        }
        set_primary_links(&mut later, 5 * usize::from(open_seconds > 0));
        later.run_for(Duration::from_secs(open_seconds));
        set_primary_links(&mut later, 0);
        later.run_for(Duration::from_millis(100));
        let delay = measure_start_delay(&mut later);
        assert!(
            delay >= min_delay,
            "is_paused_primary {is_paused_primary}, open_seconds {open_seconds}: {delay:?}"
        );
    }
}

#[test]
fn a_resumed_primary_precedes_a_standby_that_withdraws_and_repeats_its_claim() {
    let set_index = |encoder: &mut Encoder, index| {
        let relays = encoder.network.relays.iter_mut();
        relays.for_each(|relay| relay.older_claim_count = index);
    };
    let mut primary = Encoder::start();
    primary.stream_for(4);
    let resumed_at = primary.network.now.instant + Duration::from_secs(10);
    primary.network.advance_to(resumed_at);
    // The part that closes the primary's segment makes the standby withdraw its claim for 5 s.
    for (index, home_count, seconds) in [(1, 0, 2), (0, 5, 3), (0, 0, 0)] {
        set_index(&mut primary, index);
        set_primary_links(&mut primary, home_count);
        primary.run_for(Duration::from_secs(seconds));
    }
    let mut standby = Encoder::start();
    set_index(&mut standby, 1);
    run_primary(&mut standby, 4);
    standby.run_for(Duration::from_secs(5));
    let delays = [&mut primary, &mut standby].map(measure_start_delay);
    assert!(
        delays[0] + Duration::from_millis(1500) <= delays[1],
        "{delays:?}"
    );
}

#[test]
fn a_standby_waits_for_a_connected_primary_whose_head_is_revoked() {
    for (is_restarted, is_closed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut standby = Encoder::start();
        set_primary_links(&mut standby, 5);
        run_primary(&mut standby, 4);
        standby.run_for(Duration::from_secs(3));
        standby.network.flood_record(create_revocation(8));
        if is_restarted {
            standby.restart_publisher();
        }
        standby.run_for(Duration::from_secs(52));
        assert_eq!(standby.parts.len(), 0, "is_restarted {is_restarted}");
        assert!(standby.publisher.status().has_other_encoder);
        let warnings = standby.list_warnings();
        assert!(warnings.contains(&PublisherWarning::OtherEncoderConnected));
        set_primary_links(&mut standby, 5 * usize::from(!is_closed));
        standby.run_for(Duration::from_secs(if is_closed { 6 } else { 9 }));
        assert_eq!(standby.publisher.status().phase, PublisherPhase::Live);
    }
}

#[test]
fn relays_without_leases_count_toward_the_quorum_of_a_takeover() {
    for (silent_count, expected) in [(9, PublisherPhase::Live), (10, PublisherPhase::Starting)] {
        let mut network = TestNetwork::new(20, 5);
        for index in 0..20 {
            let (authority, domain) = (derive_key("authority", 0), format!("d{}", index % 5));
            let (_, entry) = create_relay(&authority, index, &domain, 100);
            let mut relays = network.relays.iter_mut();
            let relay = relays.find(|relay| relay.advertisement.id() == entry.id());
            relay.unwrap().advertisement = entry;
        }
        let mut standby = Encoder::start_with(network, |_| {});
        run_primary(&mut standby, 4);
        (standby.network).set_behaviour(20 - silent_count..20, Behaviour::Silent);
        standby.run_for(Duration::from_secs(15));
        assert_eq!(standby.publisher.status().phase, expected);
        let mut messages = standby.network.sent_messages.iter();
        assert!(
            !messages.any(|message| matches!(message, Message::Ingest(IngestMessage::Lease(_))))
        );
    }
}
