//! Rotation, revocation, expiry and conflicts.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::*;
use gust_publisher::*;
use gust_wire::*;

use crate::encoder::Encoder;
use crate::network::{TestNetwork, create_revocation, get_channel, get_identity};
use crate::relay::Behaviour;
use crate::standby::run_primary;

fn list_delegations(encoder: &Encoder) -> Vec<Signed<Delegation>> {
    let mut delegations: Vec<_> = encoder
        .parts
        .iter()
        .map(|part| part.header.delegation.clone())
        .collect();
    delegations.dedup();
    delegations
}

/// The key has serial 5, and its range is given relative to the present.
fn start_with_session_key(first_offset: i64, last_offset: i64) -> Encoder {
    let network = TestNetwork::new(20, 5);
    let [first, last] = [first_offset, last_offset]
        .map(|offset| (network.now.unix_ms / 1000).saturating_add_signed(offset));
    let key = create_session_key(&get_identity(), 5, first..=last);
    Encoder::start_with(network, |config| {
        config.credentials = Credentials::Session(key)
    })
}

#[test]
fn keys_rotate_with_adjacent_ranges_and_rising_serials() {
    let mut encoder = Encoder::start_with(TestNetwork::new(20, 5), |config| {
        config.key_lifetime = Duration::from_secs(3)
    });
    encoder.stream_for(12);
    encoder.assert_lossless_finish();
    let delegations = list_delegations(&encoder);
    assert_eq!(delegations.len(), 4);
    for pair in delegations.windows(2) {
        assert_eq!(pair[0].last_sequence + 1, pair[1].first_sequence);
        assert!(pair[0].serial < pair[1].serial && pair[0].session_key != pair[1].session_key);
    }
}

#[test]
fn a_requested_rotation_takes_effect_at_the_next_segment() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let sequence = encoder.publisher.status().head.unwrap().sequence;
    encoder.publisher.rotate_key(encoder.read_clocks());
    encoder.stream_for(3);
    assert_eq!(
        encoder
            .publisher
            .session_key()
            .unwrap()
            .delegation
            .first_sequence,
        sequence + 1
    );
    encoder.assert_lossless_finish();
}

#[test]
fn the_identity_key_continues_above_a_floor_that_is_ahead_of_the_clock() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let floor = encoder.network.now.unix_ms + 86_400_000;
    encoder.network.flood_record(create_revocation(floor));
    encoder.stream_for(1);
    let delegation = &encoder.parts.last().unwrap().header.delegation;
    assert!(delegation.serial >= floor && delegation.revocation_floor == floor);
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
}

#[test]
fn freshness_statements_of_the_identity_holder_survive_a_revocation() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let (channel, nonce) = (get_channel(), Hash::compute(b"nonce"));
    encoder
        .network
        .send_to_publisher(0, LiveMessage::Challenge { channel, nonce });
    encoder.stream_for(1);
    encoder
        .network
        .flood_record(create_revocation(encoder.network.now.unix_ms));
    let mut messages = encoder.network.sent_messages.iter();
    let statement = messages
        .find_map(|message| match message {
            Message::Live(LiveMessage::Freshness { statement, .. }) => Some(statement),
            _ => None,
        })
        .unwrap();
    assert_eq!(statement.verify_nonce(channel, nonce, &[]), Ok(()));
    assert!(!encoder.network.control.is_revoked(statement.serial()));
    // Any other key with this serial would be an irrevocable secret.
    assert_eq!(
        statement.delegation.session_key,
        get_identity().public_key()
    );
}

#[test]
fn a_revocation_that_every_home_hides_is_learned_from_other_relays() {
    let mut encoder = start_with_session_key(0, 100);
    encoder.stream_for(3);
    encoder
        .network
        .control
        .apply_record(&create_revocation(6))
        .unwrap();
    encoder.stream_for(6);
    assert_eq!(encoder.get_result(), Some(Err(PublishError::KeyRevoked)));
}

#[test]
fn an_unusable_session_key_signs_nothing() {
    let cases = [
        (0, 100, 6, PublishError::KeyRevoked),
        (0, 100, u64::MAX, PublishError::ChannelRetired),
        (-100, -1, 1, PublishError::KeyExpired),
        (
            101,
            200,
            1,
            PublishError::KeyNotYetValid { wait_seconds: 100 },
        ),
    ];
    for (first_offset, last_offset, floor, expected) in cases {
        let mut encoder = start_with_session_key(first_offset, last_offset);
        encoder.network.flood_record(create_revocation(floor));
        encoder.stream_for(3);
        assert_eq!(encoder.get_result(), Some(Err(expected)));
        assert!(encoder.parts.is_empty());
    }
}

#[test]
fn an_expiring_session_key_warns_then_signs_the_end_marker() {
    let mut encoder = start_with_session_key(0, 65);
    encoder.run_for(Duration::from_secs(70));
    assert_eq!(
        encoder.list_warnings(),
        [PublisherWarning::KeyExpiring {
            remaining_seconds: 60
        }]
    );
    assert_eq!(encoder.get_result(), Some(Err(PublishError::KeyExpired)));
    let last = &encoder.parts.last().unwrap().header;
    assert!(last.flags.is_end);
    assert_eq!(
        encoder.publisher.status().saved_through,
        Some(last.position.sequence)
    );
}

#[test]
fn a_session_key_that_expires_during_a_pause_ends_the_broadcast_unless_another_encoder_took_over() {
    let cases = (4000..11_000).step_by(200).map(|ms| (ms, false));
    for (stream_ms, has_standby) in cases.chain([(4000, true), (4600, true)]) {
        let mut encoder = start_with_session_key(0, 10);
        encoder.run_for(Duration::from_millis(stream_ms));
        let resumed_at = encoder.network.now.instant + Duration::from_secs(15);
        encoder.network.advance_to(resumed_at);
        if has_standby {
            run_primary(&mut encoder, 4);
        }
        encoder.stream_for(30);
        assert_eq!(encoder.get_result(), Some(Err(PublishError::KeyExpired)));
        let last = &encoder.parts.last().unwrap().header;
        assert_eq!(last.flags.is_end, !has_standby, "stream_ms {stream_ms}");
        let saved_through = encoder.publisher.status().saved_through;
        assert_eq!(saved_through, Some(last.position.sequence));
    }
}

#[test]
fn a_waiting_standby_warns_before_its_session_key_expires_and_then_exits() {
    for clock_offset_ms in [0, 3_600_000, -3_600_000] {
        let mut standby = start_with_session_key(0, 70);
        standby.clock_offset_ms = clock_offset_ms;
        standby.restart_publisher();
        run_primary(&mut standby, 69);
        let mut warnings = standby.list_warnings();
        warnings.retain(|warning| matches!(warning, PublisherWarning::KeyExpiring { .. }));
        let remaining_seconds = 60;
        assert_eq!(
            warnings,
            [PublisherWarning::KeyExpiring { remaining_seconds }]
        );
        assert!(standby.publisher.status().key_last_sequence.is_some());
        assert_eq!(standby.get_result(), None);
        run_primary(&mut standby, 10);
        assert_eq!(standby.get_result(), Some(Err(PublishError::KeyExpired)));
        assert_eq!(standby.parts.len(), 0);
    }
}

#[test]
fn forged_revocations_and_headers_change_nothing() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let forger = derive_key("forger", 0);
    let revocation = Signed::sign(
        Revocation {
            channel: get_channel(),
            floor: u64::MAX,
        },
        &forger,
    );
    encoder.network.send_to_publisher(
        1,
        ControlMessage::Records(vec![ControlRecord::Revocation(revocation)]),
    );
    let mut header = encoder.parts.last().unwrap().header.clone();
    header.record = Signed::sign(
        PartHeader {
            length: 1,
            ..header.content().clone()
        },
        &forger,
    );
    encoder
        .network
        .send_to_publisher(2, LiveMessage::Compare(header));
    encoder.stream_for(3);
    encoder.assert_lossless_finish();
    assert_eq!(
        (list_delegations(&encoder).len(), encoder.list_warnings()),
        (1, vec![])
    );
}

#[test]
fn the_streamer_is_told_once_of_a_foreign_header_and_of_a_conflict() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let own = encoder.parts[0].header.clone();
    encoder
        .network
        .send_from_homes(LiveMessage::Compare(own.clone()));
    encoder.stream_for(1);
    assert_eq!(encoder.list_warnings(), []);
    let (position, serial) = (own.position, own.serial());
    let rival = create_stream(
        encoder.publisher.session_key().unwrap(),
        position.sequence..=position.sequence,
        1,
    )
    .remove(0)
    .header;
    encoder
        .network
        .send_from_homes(LiveMessage::Compare(rival.clone()));
    encoder
        .network
        .flood_record(ControlRecord::Conflict(ConflictProof {
            first: own,
            second: rival,
        }));
    encoder.stream_for(1);
    assert_eq!(
        encoder.list_warnings(),
        [
            PublisherWarning::ForeignHeader { serial, position },
            PublisherWarning::Compromised {
                sequence: position.sequence
            }
        ]
    );
}

#[test]
fn segments_that_are_unsaved_at_a_revocation_are_still_saved() {
    for is_finished in [false, true] {
        let mut encoder = Encoder::start();
        encoder.stream_for(3);
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(5);
        if is_finished {
            encoder.finish_stream();
        }
        let revocation = create_revocation(encoder.network.now.unix_ms);
        encoder.network.flood_record(revocation);
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_revoked_segment_outlasts_any_number_of_refusals() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::DiskFull);
    let revocation = create_revocation(encoder.network.now.unix_ms);
    encoder.network.flood_record(revocation);
    let result = encoder.finish_stream();
    assert!(matches!(result, Some(Err(PublishError::NotSaved { .. }))));
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.restart_publisher();
    encoder.assert_lossless_finish();
    let is_abandoned = |event: &PublisherEvent| matches!(event, PublisherEvent::Abandoned { .. });
    assert!(!encoder.events.iter().any(is_abandoned));
}

#[test]
fn the_next_session_key_saves_what_a_revoked_one_left_in_the_spool() {
    let mut encoder = start_with_session_key(0, 100);
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(3);
    encoder.network.flood_record(create_revocation(6));
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.run_for(Duration::from_secs(1));
    assert_eq!(encoder.get_result(), Some(Err(PublishError::KeyRevoked)));
    let sequence = encoder.network.now.unix_ms / 1000;
    let key = create_session_key(&get_identity(), 6, sequence..=sequence + 100);
    encoder.config.credentials = Credentials::Session(key);
    encoder.restart_publisher();
    encoder.assert_lossless_finish();
}

#[test]
fn a_compromised_channel_is_saved_in_time_and_keeps_its_push_home() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 1_500_000;
    encoder.stream_for(3);
    let first = encoder.parts[0].header.clone();
    let (key, sequence) = (
        encoder.publisher.session_key().unwrap(),
        first.position.sequence,
    );
    let second = create_stream(key, sequence..=sequence, 1).remove(0).header;
    encoder
        .network
        .flood_record(ControlRecord::Conflict(ConflictProof { first, second }));
    for _ in 0..30 {
        encoder.stream_for(1);
        assert!(encoder.publisher.status().unsaved_segment_count <= 6);
    }
    assert_eq!(encoder.list_push_homes().len(), 1);
}

#[test]
fn a_run_that_stops_at_a_revocation_leaves_the_segments_that_are_not_spread() {
    let mut encoder = start_with_session_key(0, 100);
    crate::encoder::require_five_copies(&mut encoder.config);
    encoder.restart_publisher();
    // Saved segments then lack a fifth receipt, and stay in the spool while the publisher runs.
    encoder
        .network
        .set_behaviour(4..20, Behaviour::OmitReceipts);
    encoder.stream_for(5);
    encoder.network.flood_record(create_revocation(6));
    encoder.stream_for(1);
    assert_eq!(encoder.get_result(), Some(Err(PublishError::KeyRevoked)));
    assert!(encoder.publisher.status().saved_through.is_some());
    let first_parts = (encoder.parts.iter()).filter(|part| part.header.position.part == 0);
    assert_eq!(
        encoder.disk.load_state().segments.len(),
        first_parts.count()
    );
}

#[test]
fn a_session_key_with_under_a_minute_left_warns_at_the_start() {
    let mut encoder = start_with_session_key(0, 12);
    encoder.run_for(Duration::from_secs(5));
    assert_eq!(
        encoder.list_warnings(),
        [PublisherWarning::KeyExpiring {
            remaining_seconds: 11
        }]
    );
}
