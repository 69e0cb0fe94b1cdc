//! Receipts and the spool.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::{Hash, Link, Part, SaveState};
use gust_publisher::*;
use gust_wire::{ArchiveMessage, Message};

use crate::delivery::measure_stream;
use crate::encoder::Encoder;
use crate::network::TestNetwork;
use crate::relay::Behaviour;

fn list_saved(encoder: &Encoder) -> Vec<(u64, &[Receipt])> {
    encoder
        .events
        .iter()
        .filter_map(|event| match event {
            PublisherEvent::Saved { last, receipts } => {
                Some((last.position.sequence, &receipts[..]))
            }
            _ => None,
        })
        .collect()
}

#[test]
fn homes_that_do_not_store_are_replaced_at_no_lasting_cost() {
    for behaviour in [
        Behaviour::DiskFull,
        Behaviour::OmitReceipts,
        Behaviour::ForgeReceipts,
    ] {
        for faulty_count in [1, 3, 5] {
            let mut encoder = Encoder::start();
            encoder.network.set_behaviour(0..faulty_count, behaviour);
            encoder.stream_for(15);
            let (_, copy_count) = measure_stream(&mut encoder, 10);
            assert!(
                copy_count < 1.5,
                "{faulty_count} x {behaviour:?}: {copy_count} copies"
            );
            assert!(encoder.publisher.status().unsaved_segment_count <= 2);
            encoder.assert_lossless_finish();
            let saved = list_saved(&encoder);
            assert_eq!(
                saved.len(),
                encoder
                    .parts
                    .iter()
                    .filter(|part| part.header.flags.is_last)
                    .count()
            );
            for (_, receipts) in saved {
                assert_eq!(
                    receipts
                        .iter()
                        .map(|receipt| &receipt.domain)
                        .collect::<BTreeSet<_>>()
                        .len(),
                    3
                );
                assert!(receipts.iter().all(|receipt| {
                    receipt
                        .record
                        .verify_signature(receipt.record.relay)
                        .is_ok()
                }));
            }
        }
    }
}

#[test]
fn with_two_domains_the_stream_outlasts_the_spool_and_is_reported_as_not_saved() {
    let mut encoder = Encoder::start_with(TestNetwork::new(8, 2), |config| {
        config.max_spool_bytes = 3_000_000
    });
    encoder.stream_for(30);
    let status = encoder.publisher.status();
    assert_eq!(
        (status.published_bytes, status.saved_through),
        (encoder.input.len() as u64, None)
    );
    assert!(matches!(
        encoder.list_warnings()[..],
        [PublisherWarning::NotSaved { .. }]
    ));
    assert!(matches!(
        encoder.finish_stream(),
        Some(Err(PublishError::NotSaved {
            segment_count: 29..=31
        }))
    ));
}

#[test]
fn the_spool_survives_an_outage_and_a_restart() {
    for is_restarted in [false, true] {
        let mut encoder = Encoder::start();
        encoder.network.uplink_bytes_per_second = 1_500_000;
        encoder.stream_for(4);
        let saved_through = encoder.publisher.status().saved_through;
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(30);
        assert_eq!(encoder.publisher.status().saved_through, saved_through);
        assert!(
            encoder
                .list_warnings()
                .contains(&PublisherWarning::Unreachable)
        );
        if is_restarted {
            encoder.restart_publisher();
        }
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        encoder.stream_for(7);
        let (first_index, deadline_ms) = (encoder.parts.len(), encoder.network.now.unix_ms + 1000);
        encoder.stream_for(5);
        let position = encoder.parts[first_index].header.position;
        assert!(
            encoder.network.relays[0].parts[&position].1 < deadline_ms,
            "the backlog delays live parts"
        );
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_full_spool_pauses_input_and_drops_nothing() {
    let mut encoder = Encoder::start_with(TestNetwork::new(20, 5), |config| {
        config.max_spool_bytes = 2_000_000
    });
    encoder.stream_for(4);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(60);
    assert!(!encoder.publisher.is_accepting_input());
    assert!(encoder.publisher.status().spool_bytes < 2_100_000);
    assert!(
        encoder
            .list_warnings()
            .contains(&PublisherWarning::SpoolFull)
    );
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.assert_lossless_finish();
}

#[test]
fn receipts_for_another_chain_do_not_save_a_segment_that_a_crash_cut_short() {
    let mut encoder = Encoder::start();
    encoder
        .network
        .set_behaviour(0..20, Behaviour::OmitReceipts);
    encoder.stream_for(3);
    encoder.run_for(Duration::from_millis(400));
    let head = encoder.parts.last().unwrap().header.clone();
    assert!(!head.flags.is_last);
    encoder.restart_publisher();
    encoder.stream_for(1);
    for position in [head.position, head.next_position()] {
        for index in 0..5 {
            let receipt = encoder.network.relays[index].sign_receipt(Link {
                position,
                hash: Hash::default(),
            });
            encoder
                .network
                .send_to_publisher(index, ArchiveMessage::Receipt(receipt));
        }
    }
    encoder.stream_for(1);
    assert!(list_saved(&encoder).is_empty());
}

#[test]
fn a_fragment_is_sealed_and_vouched_for_on_every_home_after_a_crash() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.run_for(Duration::from_millis(400));
    let head = encoder.parts.last().unwrap().header.clone();
    assert!(!head.flags.is_last);
    encoder.restart_publisher();
    encoder.stream_for(8);
    for relay in &encoder.network.relays[..5] {
        assert!(
            relay
                .statements
                .find_signed_end(head.link(), head.serial())
                .is_some()
        );
        for part in encoder
            .parts
            .iter()
            .filter(|part| part.header.broadcast == head.broadcast)
        {
            let is_vouched = relay
                .statements
                .find_vouch(part.header.link(), u64::MAX - 1)
                .is_some();
            assert_eq!(is_vouched, part.header.flags.is_last || part.header == head);
        }
    }
    assert!(
        list_saved(&encoder)
            .iter()
            .any(|(sequence, _)| *sequence == head.position.sequence)
    );
}

#[test]
fn every_segment_is_vouched_for_before_the_publisher_stops_despite_an_outage() {
    let mut encoder = Encoder::start();
    encoder.stream_for(20);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(40);
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    for part in encoder
        .parts
        .iter()
        .filter(|part| part.header.flags.is_last)
    {
        let relays = encoder.network.relays.iter();
        let holders =
            relays.filter(|relay| relay.statements.find_vouch(part.header.link(), 0).is_some());
        assert!(holders.count() >= 3, "{}", part.header.position);
    }
    assert_eq!(encoder.disk.load_state().journal.get_unvouched(), []);
}

/// Restarts the publisher with a spool file that ends at `part`.
fn assert_torn_file_is_not_sealed(mut encoder: Encoder, part: Part) {
    let last = part.header.link();
    encoder.disk.execute_request(DiskRequest::AppendPart(part));
    encoder.restart_publisher();
    encoder.stream_for(8);
    let is_sealed = encoder.network.sent_messages.iter().any(|message| {
        matches!(message, Message::Archive(ArchiveMessage::Statement(statement)) if statement.states_end(last, 0))
    });
    assert!(!is_sealed);
    let is_saved = |event: &PublisherEvent| matches!(event, PublisherEvent::Saved { last: saved, .. } if *saved == last);
    assert!(!encoder.events.iter().any(is_saved));
}

#[test]
fn a_torn_spool_file_of_the_newest_sequence_is_not_sealed() {
    let mut encoder = Encoder::start();
    encoder.stream_for(4);
    while !encoder.parts.last().unwrap().header.flags.is_last {
        encoder.run_for(Duration::from_millis(10));
    }
    let is_first = |part: &&Part| part.header.position.part == 0;
    let part = encoder.parts.iter().rfind(is_first).unwrap().clone();
    encoder
        .disk
        .execute_request(DiskRequest::RemoveSegment(part.header.position.sequence));
    assert_torn_file_is_not_sealed(encoder, part);
}

#[test]
fn a_torn_spool_file_of_an_earlier_sequence_is_not_sealed() {
    let mut encoder = Encoder::start();
    encoder.stream_for(4);
    let part = encoder.parts[0].clone();
    assert_torn_file_is_not_sealed(encoder, part);
}

/// Returns the sequences that have `state` in the last registered record of the first broadcast.
fn list_recorded(encoder: &Encoder, state: SaveState) -> Vec<u64> {
    let id = encoder.parts[0].header.broadcast;
    let record = encoder.events.iter().rev().find_map(|event| match event {
        PublisherEvent::Registered(record) if record.broadcast == id => Some(record),
        _ => None,
    });
    (record.unwrap().progress.iter_runs())
        .filter(|(_, other)| *other == state)
        .flat_map(|(offsets, _)| offsets.map(|offset| id.first_sequence + offset))
        .collect()
}

#[test]
fn next_run_records_the_unreadable_spool_files_as_abandoned() {
    for unreadable_count in [0, 6] {
        let mut encoder = Encoder::start();
        encoder.stream_for(4);
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(10);
        let last_sequence = encoder.parts.last().unwrap().header.position.sequence;
        let lost = last_sequence + 1 - unreadable_count..=last_sequence;
        for sequence in lost.clone() {
            encoder
                .disk
                .execute_request(DiskRequest::RemoveSegment(sequence));
        }
        let mut stored = encoder.disk.load_state();
        stored.unreadable_sequences = lost.clone().collect();
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        encoder.restart_with_state(stored);
        encoder.stream_for(8);
        assert_eq!(
            list_recorded(&encoder, SaveState::Abandoned),
            Vec::from_iter(lost)
        );
    }
}

#[test]
fn a_lost_spool_file_is_reported_and_fails_the_run() {
    let mut encoder = Encoder::start();
    encoder.stream_for(4);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(10);
    let sequence = encoder.publisher.status().head.unwrap().sequence - 8;
    encoder
        .disk
        .execute_request(DiskRequest::RemoveSegment(sequence));
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    assert_eq!(
        encoder.finish_stream(),
        Some(Err(PublishError::NotSaved { segment_count: 1 }))
    );
    assert!(encoder.events.contains(&PublisherEvent::Abandoned {
        sequence,
        reason: AbandonReason::Unreadable
    }));
}

#[test]
fn every_segment_reaches_an_honest_relay_although_five_homes_sign_false_receipts() {
    let mut encoder = Encoder::start();
    encoder
        .network
        .set_behaviour(0..5, Behaviour::SignReceiptsEarly);
    encoder.stream_for(5);
    assert!(measure_stream(&mut encoder, 10).1 < 1.15);
    encoder.assert_lossless_finish();
    let substitutes = &encoder.network.relays[5..];
    for position in encoder.parts.iter().map(|part| part.header.position) {
        let is_held = substitutes
            .iter()
            .any(|relay| relay.parts.contains_key(&position));
        assert!(is_held, "{position}");
    }
}

#[test]
fn a_home_that_forges_a_receipt_is_not_dialled_again_for_30_s() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let connection = encoder.network.relays[1].publisher;
    encoder.network.set_behaviour([1], Behaviour::ForgeReceipts);
    encoder.stream_for(29);
    assert_eq!(encoder.network.relays[1].publisher, connection);
    encoder.stream_for(4);
    assert_ne!(encoder.network.relays[1].publisher, connection);
}

#[test]
fn homes_are_redialled_soon_after_an_outage_of_all_relays() {
    for extra_ms in (0..2000).step_by(400) {
        let mut encoder = Encoder::start();
        encoder.stream_for(3);
        encoder.network.disconnect_client();
        encoder.network.is_refusing = true;
        encoder.stream_for(9);
        encoder.run_for(Duration::from_millis(extra_ms));
        assert_eq!(encoder.publisher.status().home_count, 0);
        encoder.network.is_refusing = false;
        encoder.run_for(Duration::from_millis(700));
        assert!(
            encoder.network.relays[..5]
                .iter()
                .all(|relay| relay.publisher.is_some()),
            "outage of 9 s and {extra_ms} ms"
        );
    }
}

#[test]
fn the_oldest_segment_of_a_backlog_is_offered_first() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(10);
    let expected = encoder.publisher.status().saved_through.unwrap() + 1;
    encoder.network.sent_messages.clear();
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.stream_for(7);
    let first_sequence = encoder
        .network
        .sent_messages
        .iter()
        .find_map(|message| match message {
            Message::Archive(ArchiveMessage::Store { part, .. }) => {
                Some(part.header.position.sequence)
            }
            _ => None,
        });
    assert_eq!(first_sequence, Some(expected));
    encoder.assert_lossless_finish();
}

#[test]
fn every_first_offer_goes_to_the_oldest_segments_of_a_short_backlog() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(7);
    let oldest = encoder.publisher.status().saved_through.unwrap() + 1;
    encoder.network.sent_messages.clear();
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.stream_for(7);
    let messages = encoder.network.sent_messages.iter();
    let offsets: Vec<_> = messages
        .filter_map(|message| match message {
            Message::Archive(ArchiveMessage::Store {
                part,
                is_final: true,
            }) => Some(part.header.position.sequence - oldest),
            _ => None,
        })
        .collect();
    assert_eq!(offsets[..5], [0, 1, 2, 3, 4]);
    encoder.assert_lossless_finish();
}

#[test]
fn a_new_substitute_is_offered_an_old_backlog_at_once() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(10);
    encoder.network.sent_messages.clear();
    encoder.network.set_behaviour(5..20, Behaviour::Honest);
    while encoder.publisher.status().home_count == 0 {
        encoder.run_for(Duration::from_millis(100));
    }
    encoder.run_for(Duration::from_millis(500));
    let is_offer =
        |message: &Message| matches!(message, Message::Archive(ArchiveMessage::Store { .. }));
    assert!(encoder.network.sent_messages.iter().any(is_offer));
}

#[test]
fn a_backlog_is_saved_on_a_wide_uplink_while_the_push_is_behind() {
    let mut encoder = Encoder::start();
    encoder.stream_for(6);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(4);
    let sequence = encoder.publisher.status().head.unwrap().sequence;
    encoder.stream_for(6);
    encoder
        .network
        .set_behaviour(0..20, Behaviour::IgnoreLiveParts);
    while encoder.publisher.status().home_count == 0 {
        encoder.run_for(Duration::from_millis(10));
    }
    encoder.stream_for(1);
    assert!(encoder.publisher.status().saved_through >= Some(sequence));
}

#[test]
fn a_substitute_is_not_closed_during_an_upload_to_it() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.network.uplink_bytes_per_second = 750_000;
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(30);
    // Each group that returns makes the previous ones surplus.
    for first_index in [15, 10, 5, 0] {
        encoder
            .network
            .set_behaviour(first_index..20, Behaviour::Honest);
        encoder.stream_for(4);
    }
    encoder.assert_lossless_finish();
    assert_eq!(encoder.network.aborted_upload_count, 0);
}

#[test]
fn copies_that_add_no_domain_to_an_unsaved_segment_are_paced() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(20);
    let domain = encoder.network.relays[0].advertisement.domain().clone();
    for relay in &mut encoder.network.relays {
        if *relay.advertisement.domain() == domain {
            relay.behaviour = Behaviour::Honest;
        }
    }
    encoder.network.sent_messages.clear();
    encoder.stream_for(10);
    let messages = encoder.network.sent_messages.iter();
    let upload_count = messages
        .filter(|message| {
            matches!(
                message,
                Message::Archive(ArchiveMessage::Store { is_final: true, .. })
            )
        })
        .count();
    assert!((15..=25).contains(&upload_count), "{upload_count} uploads");
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.assert_lossless_finish();
}

#[test]
fn a_late_third_receipt_saves_a_segment_only_after_the_other_two_are_renewed() {
    for is_suspend in [false, true] {
        let mut encoder = Encoder::start_with(TestNetwork::new(3, 3), |_| {});
        encoder.stream_for(3);
        encoder.network.set_behaviour([2], Behaviour::Silent);
        encoder.stream_for(5);
        let sequence = encoder.publisher.status().head.unwrap().sequence - 2;
        encoder.publisher.finish(encoder.read_clocks());
        if is_suspend {
            encoder.suspended_duration = Duration::from_secs(3600);
            let resumed_at = encoder.network.now.instant + encoder.suspended_duration;
            encoder.network.advance_to(resumed_at);
        } else {
            encoder.run_for(Duration::from_secs(70));
        }
        encoder.network.sent_messages.clear();
        encoder.network.set_behaviour([2], Behaviour::Honest);
        assert_eq!(encoder.finish_stream(), Some(Ok(())));
        let uploads = encoder.network.sent_messages.iter().filter(|message| {
            matches!(message, Message::Archive(ArchiveMessage::Store { part, is_final: true }) if part.header.position.sequence == sequence)
        });
        assert_eq!(uploads.count(), 3);
    }
}

#[test]
fn segments_are_saved_although_the_first_ten_relays_are_full() {
    let mut encoder = Encoder::start();
    encoder.network.set_behaviour(0..10, Behaviour::DiskFull);
    encoder.stream_for(150);
    assert!(encoder.publisher.status().unsaved_segment_count <= 2);
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
}

#[test]
fn the_record_names_the_segments_that_a_full_spool_dropped() {
    for has_restart in [false, true] {
        let mut encoder = Encoder::start_with(TestNetwork::new(8, 4), |config| {
            config.max_spool_bytes = 2_000_000
        });
        encoder.stream_for(4);
        encoder.network.set_behaviour(0..8, Behaviour::DiskFull);
        encoder.stream_for(40);
        let abandoned = encoder.events.iter().filter_map(|event| match event {
            PublisherEvent::Abandoned { sequence, .. } => Some(*sequence),
            _ => None,
        });
        let abandoned = Vec::from_iter(abandoned);
        encoder.network.set_behaviour(0..8, Behaviour::Honest);
        if has_restart {
            encoder.restart_publisher();
        }
        encoder.run_for(Duration::from_secs(60));
        let recorded = list_recorded(&encoder, SaveState::Abandoned);
        assert!(
            abandoned.len() > 20 && abandoned.iter().all(|sequence| recorded.contains(sequence)),
            "{abandoned:?} {recorded:?}"
        );
    }
}

#[test]
fn restart_leaves_nothing_pending_at_a_hole_in_its_spool() {
    let mut encoder = Encoder::start();
    encoder
        .network
        .set_behaviour(0..20, Behaviour::OmitReceipts);
    encoder.stream_for(4);
    let chunk = encoder.create_chunk(1000);
    encoder.push_chunk(chunk);
    encoder.run_for(Duration::from_millis(400));
    let mut headers = encoder.parts.iter().map(|part| part.header.clone());
    let first = headers.rfind(|header| header.position.part == 0).unwrap();
    (encoder.disk).execute_request(DiskRequest::RemoveSegment(first.position.sequence - 1));
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.restart_publisher();
    encoder.stream_for(20);
    assert_eq!(list_recorded(&encoder, SaveState::Pending), [0; 0]);
}

#[test]
fn channel_that_the_first_ranks_block_is_saved_on_later_ones() {
    let mut network = TestNetwork::new(30, 5);
    network.set_behaviour(0..25, Behaviour::NotAdmitting);
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(10);
    assert!(encoder.publisher.status().saved_through.is_some());
    encoder.assert_lossless_finish();
}

#[test]
fn a_full_spool_drains_as_soon_as_full_relays_store_again() {
    for full_seconds in 30..38 {
        let mut encoder = Encoder::start_with(TestNetwork::new(5, 5), |config| {
            config.max_spool_bytes = 2_000_000
        });
        encoder.stream_for(4);
        encoder.network.set_behaviour(0..5, Behaviour::DiskFull);
        encoder.stream_for(full_seconds);
        encoder.network.set_behaviour(0..5, Behaviour::Honest);
        encoder.stream_for(2);
        let spool_bytes = encoder.publisher.status().spool_bytes;
        assert!(
            spool_bytes < 1_000_000,
            "{spool_bytes} bytes after {full_seconds} s"
        );
        assert!(
            !encoder
                .list_warnings()
                .contains(&PublisherWarning::SpoolFull)
        );
    }
}
