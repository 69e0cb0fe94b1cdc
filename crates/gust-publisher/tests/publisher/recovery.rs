//! What a restart does with the spool of an earlier run.

use std::time::Duration;

use gust_log::fixtures::create_session_key;
use gust_publisher::*;

use crate::encoder::{Encoder, PART_DURATION};
use crate::network::get_identity;
use crate::relay::Behaviour;

fn start_with_open_segment() -> Encoder {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.run_for(Duration::from_millis(400));
    assert!(!encoder.parts.last().unwrap().header.flags.is_last);
    encoder
}

#[test]
fn a_restart_does_not_seal_a_prefix_that_the_homes_contradict() {
    let mut encoder = start_with_open_segment();
    let (disk, prefix) = (
        encoder.disk.clone(),
        encoder.parts.last().unwrap().header.link(),
    );
    encoder.stream_for(3);
    encoder.disk = disk;
    encoder.restart_publisher();
    encoder.stream_for(5);
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    let names_prefix = |event: &PublisherEvent| matches!(event, PublisherEvent::Stated(statement) if statement.names_segment(prefix));
    assert!(!encoder.events.iter().any(names_prefix));
}

#[test]
fn a_restart_links_to_the_end_of_its_spool() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(12);
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.network.uplink_bytes_per_second = 600_000;
    let part_count = encoder.parts.len();
    encoder.restart_publisher();
    encoder.stream_for(4);
    assert_eq!(
        encoder.parts[part_count].header.previous,
        Some(encoder.parts[part_count - 1].header.link())
    );
}

#[test]
fn an_older_key_leaves_an_open_segment_to_the_next_run_with_the_identity_key() {
    let mut encoder = start_with_open_segment();
    let last = encoder.parts.last().unwrap().header.link();
    let sequences = last.position.sequence - 60..=last.position.sequence + 3600;
    encoder.config.credentials =
        Credentials::Session(create_session_key(&get_identity(), 7, sequences));
    for _ in 0..2 {
        encoder.restart_publisher();
        encoder.stream_for(4);
        assert_eq!(
            encoder.finish_stream(),
            Some(Err(PublishError::NotSaved { segment_count: 1 }))
        );
    }
    let is_stated = |event: &PublisherEvent| matches!(event, PublisherEvent::Stated(statement) if statement.names_segment(last));
    assert!(!encoder.events.iter().any(is_stated));
    encoder.config.credentials = Credentials::Identity(get_identity());
    encoder.restart_publisher();
    encoder.assert_lossless_finish();
    let is_saved = |event: &PublisherEvent| matches!(event, PublisherEvent::Saved { last: saved, .. } if *saved == last);
    assert!(encoder.events.iter().any(is_saved));
}

#[test]
fn an_unsaved_segment_whose_file_is_truncated_fails_the_run() {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    encoder.network.set_behaviour(0..20, Behaviour::Silent);
    encoder.stream_for(6);
    let sequence = encoder.publisher.status().head.unwrap().sequence - 2;
    let mut parts = encoder.parts.iter();
    let part = parts
        .find(|part| part.header.position.sequence == sequence)
        .unwrap();
    for request in [
        DiskRequest::RemoveSegment(sequence),
        DiskRequest::AppendPart(part.clone()),
    ] {
        encoder.disk.execute_request(request);
    }
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.restart_publisher();
    assert_eq!(
        encoder.finish_stream(),
        Some(Err(PublishError::NotSaved { segment_count: 1 }))
    );
}

#[test]
fn input_that_was_queued_before_a_suspend_keeps_its_capture_time() {
    let mut encoder = Encoder::start();
    let (chunk, capture_time_ms) = (encoder.create_chunk(100), encoder.network.now.unix_ms);
    encoder.push_chunk(chunk);
    encoder.suspended_duration = Duration::from_secs(3600);
    encoder
        .network
        .advance_to(encoder.network.now.instant + encoder.suspended_duration);
    encoder.run_for(Duration::from_secs(3));
    assert_eq!(encoder.parts[0].header.capture_time_ms, capture_time_ms);
}

#[test]
fn a_failed_read_is_repeated_and_never_removes_the_file() {
    for read_failure_count in [1, usize::MAX] {
        let mut encoder = Encoder::start();
        encoder.stream_for(3);
        encoder.network.set_behaviour(0..20, Behaviour::Silent);
        encoder.stream_for(8);
        encoder.read_failure_count = read_failure_count;
        encoder.network.set_behaviour(0..20, Behaviour::Honest);
        assert_eq!(
            encoder.finish_stream().unwrap().is_ok(),
            read_failure_count == 1
        );
        encoder.read_failure_count = 0;
        encoder.restart_publisher();
        encoder.assert_lossless_finish();
    }
}

#[test]
fn a_restored_backup_does_not_seal_a_prefix_of_a_segment_of_an_earlier_broadcast() {
    let mut encoder = start_with_open_segment();
    let (backup, prefix) = (
        encoder.disk.clone(),
        encoder.parts.last().unwrap().header.link(),
    );
    encoder.stream_for(3);
    encoder.restart_publisher();
    encoder.stream_for(4);
    encoder.assert_lossless_finish();
    encoder.disk = backup;
    encoder.restart_publisher();
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
    let names_prefix = |event: &PublisherEvent| matches!(event, PublisherEvent::Stated(statement) if statement.names_segment(prefix));
    assert!(!encoder.events.iter().any(names_prefix));
}

#[test]
fn a_restart_saves_its_open_segment_while_it_waits_for_another_encoder() {
    let mut encoder = start_with_open_segment();
    encoder
        .network
        .advance_to(encoder.network.now.instant + Duration::from_secs(5));
    encoder.restart_publisher();
    crate::standby::run_primary(&mut encoder, 10);
    let status = encoder.publisher.status();
    assert_eq!(
        (status.phase, status.unsaved_segment_count),
        (PublisherPhase::Starting, 0)
    );
}

#[test]
fn an_open_segment_is_saved_although_a_second_kill_preceded_its_check() {
    let mut encoder = start_with_open_segment();
    let (mut disk, part_count) = (encoder.disk.clone(), encoder.parts.len());
    encoder.disk = MemoryDisk::default();
    encoder.restart_publisher();
    encoder.stream_for(5);
    // The second run leaves its own open segment too.
    let open_sequence = encoder.parts.last().unwrap().header.position.sequence;
    for part in &encoder.parts[part_count..] {
        if part.header.position.sequence == open_sequence {
            disk.execute_request(DiskRequest::AppendPart(part.clone()));
        }
    }
    disk.execute_request(DiskRequest::WriteState(encoder.disk.load_state().state));
    encoder.disk = disk;
    encoder.restart_publisher();
    assert_eq!(encoder.finish_stream(), Some(Ok(())));
}

#[test]
fn a_restart_does_not_report_a_saved_segment_with_an_empty_file_as_unsaved() {
    let mut encoder = Encoder::start();
    encoder.stream_for(5);
    let saved_sequence = encoder.publisher.status().saved_through.unwrap();
    // A full disk leaves an empty file, which is kept until its segment is spread.
    let mut stored = encoder.disk.load_state();
    stored.unreadable_sequences.push(saved_sequence);
    encoder.network.disconnect_client();
    let (now, config) = (encoder.read_clocks(), encoder.config.clone());
    encoder.publisher = Publisher::new(now, config, stored, [1; 32]);
    encoder.stream_for(5);
    let result = encoder.finish_stream().unwrap();
    assert_eq!(result, Ok(()));
}

/// Kills a publisher whose open segment is on the homes, and returns whether the restart saves it.
/// If `is_append_lost`, the kill precedes the disk write of the last part that was sent.
fn check_restart_saves_open_segment(is_append_lost: bool) -> bool {
    let mut encoder = Encoder::start();
    encoder.stream_for(3);
    let (mut disk, last) = loop {
        let disk = encoder.disk.clone();
        let chunk = encoder.create_chunk(100);
        encoder.push_chunk(chunk);
        encoder.run_for(PART_DURATION);
        let header = &encoder.parts.last().unwrap().header;
        if header.position.part > 0 && !header.flags.is_last {
            break (disk, header.link());
        }
    };
    assert!(encoder.network.count_copies(last.position) >= 3);
    let request = DiskRequest::ReadSegment(last.position.sequence);
    let spooled_parts = disk.execute_request(request).unwrap().parts;
    assert_eq!(spooled_parts.len(), usize::from(last.position.part));
    if is_append_lost {
        encoder.disk = disk;
    }
    encoder.restart_publisher();
    encoder.stream_for(5);
    let result = encoder.finish_stream().unwrap();
    let is_saved = |event: &PublisherEvent| matches!(event, PublisherEvent::Saved { last: saved, .. } if *saved == last);
    let is_saved = encoder.events.iter().any(is_saved);
    let abandoned = PublisherEvent::Abandoned {
        sequence: last.position.sequence,
        reason: AbandonReason::Unreadable,
    };
    assert_eq!(
        (result.is_ok(), !encoder.events.contains(&abandoned)),
        (is_saved, is_saved)
    );
    is_saved
}

#[test]
fn a_restart_reports_a_segment_with_a_part_that_was_sent_and_not_spooled() {
    assert!(check_restart_saves_open_segment(false));
    assert!(!check_restart_saves_open_segment(true));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_kill_on_a_slow_disk_costs_the_open_segment() {
    assert!(check_restart_saves_open_segment(true), "known issue");
}
