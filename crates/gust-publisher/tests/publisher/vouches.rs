//! With the identity key, a saved segment survives a revocation.

use std::time::Duration;

use gust_log::Position;
use gust_publisher::*;
use gust_wire::{ArchiveMessage, Message};

use crate::encoder::Encoder;
use crate::network::create_revocation;
use crate::relay::Behaviour;
use crate::standby::run_primary;

/// Returns the number of saved segments.
#[track_caller]
fn assert_acknowledgers_hold_vouches(encoder: &Encoder) -> usize {
    let mut saved_count = 0;
    for event in &encoder.events {
        let PublisherEvent::Saved { last, receipts } = event else {
            continue;
        };
        saved_count += 1;
        for relay in &encoder.network.relays {
            let id = relay.advertisement.id();
            if receipts.iter().any(|receipt| receipt.record.relay == id) {
                let vouch = relay.statements.find_vouch(*last, u64::MAX - 1);
                assert!(vouch.is_some(), "{} has no vouch", last.position);
            }
        }
    }
    saved_count
}

#[test]
fn every_acknowledging_relay_holds_the_vouch_when_a_segment_is_reported_saved() {
    let mut encoder = Encoder::start();
    for _ in 0..500 {
        encoder.run_for(Duration::from_millis(10));
        assert_acknowledgers_hold_vouches(&encoder);
    }
    assert!(assert_acknowledgers_hold_vouches(&encoder) >= 3);
}

#[test]
fn homes_that_drop_vouches_are_replaced() {
    let mut encoder = Encoder::start();
    encoder
        .network
        .set_behaviour(0..3, Behaviour::DropStatements);
    encoder.stream_for(10);
    encoder.assert_lossless_finish();
    assert!(assert_acknowledgers_hold_vouches(&encoder) >= 9);
}

#[test]
fn a_backlog_is_vouched_for_again_after_the_relays_dropped_its_vouches() {
    let mut encoder = Encoder::start();
    encoder.network.set_behaviour(0..20, Behaviour::DiskFull);
    encoder.stream_for(20);
    assert!(matches!(encoder.finish_stream(), Some(Err(_))));
    for relay in &mut encoder.network.relays {
        (relay.behaviour, relay.statements) = (Behaviour::Honest, Default::default());
    }
    encoder.restart_publisher();
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    assert!(assert_acknowledgers_hold_vouches(&encoder) >= 20);
}

#[test]
fn every_statement_that_a_restart_sends_is_reported() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(4);
    assert_restart_reports_statements(&mut encoder, Ok(()));
}

#[track_caller]
fn assert_restart_reports_statements(
    encoder: &mut Encoder,
    expected_result: Result<(), PublishError>,
) {
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.restart_publisher();
    encoder.events.clear();
    encoder.network.sent_messages.clear();
    assert_eq!(encoder.finish_stream(), Some(expected_result));
    let expected =
        Vec::from_iter(
            encoder
                .network
                .sent_messages
                .iter()
                .filter_map(|message| match message {
                    Message::Archive(ArchiveMessage::Statement(statement)) => {
                        Some(PublisherEvent::Stated(statement.clone()))
                    }
                    _ => None,
                }),
        );
    assert!(expected.len() > 4 && expected.iter().all(|event| encoder.events.contains(event)));
}

#[test]
fn the_vouch_of_a_revoked_torn_segment_is_reported() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(4);
    let position = Position::new(encoder.publisher.status().head.unwrap().sequence - 2, 0);
    let mut parts = encoder.parts.iter().cloned();
    let part = parts.find(|part| part.header.position == position).unwrap();
    let last = part.header.link();
    for request in [
        DiskRequest::RemoveSegment(position.sequence),
        DiskRequest::AppendPart(part.clone()),
    ] {
        encoder.disk.execute_request(request);
    }
    let revocation = create_revocation(part.header.serial() + 1);
    encoder.network.flood_record(revocation);
    let expected_result = Err(PublishError::NotSaved { segment_count: 1 });
    assert_restart_reports_statements(&mut encoder, expected_result);
    let mut relays = encoder.network.relays.iter();
    assert!(relays.any(|relay| relay.statements.find_vouch(last, u64::MAX - 1).is_some()));
}

#[test]
fn backlog_is_stated_as_pending_after_a_pause_although_no_broadcast_follows() {
    for has_ended in [false, true] {
        let mut encoder = Encoder::start();
        encoder.stream_for(3);
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(10);
        if has_ended {
            encoder.publisher.finish(encoder.read_clocks());
        }
        let resumed_at = encoder.network.now.instant + Duration::from_secs(20);
        encoder.network.advance_to(resumed_at);
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        encoder.network.uplink_bytes_per_second = 500_000;
        encoder.network.sent_messages.clear();
        run_primary(&mut encoder, 5);
        assert_ne!(encoder.publisher.status().phase, PublisherPhase::Live);
        let has_pending = |message: &Message| matches!(message, Message::Archive(ArchiveMessage::Statement(gust_log::Statement::Index(index))) if index.progress.has_pending());
        assert!(
            encoder.network.sent_messages.iter().any(has_pending),
            "has_ended {has_ended}"
        );
    }
}
