//! Segment indexes on holders: verification, limits, compaction, repair and expiry.

use std::ops::RangeInclusive;

use gust_log::fixtures::{create_segment_index, create_session_key, derive_key};
use gust_log::{HOME_COUNT, Hash, Progress, SaveState, SegmentIndex, SessionKey, Statement};
use gust_wire::{ArchiveMessage, Message};

use super::fixture::ArchiveNetwork;
use super::redundancy::request_listing;
use super::streams::{START, sign_stream, sign_vouches};

/// The start of a recent inventory block.
const FIRST: u64 = START - START % 64 - 128;
const SEQUENCES: RangeInclusive<u64> = FIRST..=FIRST + 9;

fn get_key(serial: u64) -> SessionKey {
    create_session_key(&derive_key("channel", 0), serial, FIRST..=START + 40_000)
}

fn get_identity_key() -> SessionKey {
    SessionKey::from_identity(&derive_key("channel", 0))
}

/// Returns the index of `sequences` in the test stream, with `saved_count` saved segments.
fn create_index(
    key: &SessionKey,
    sequences: RangeInclusive<u64>,
    saved_count: u64,
) -> SegmentIndex {
    let headers = sign_stream(1, SEQUENCES, 0)
        .into_iter()
        .map(|part| part.header);
    let last_hashes = headers
        .filter(|header| header.flags.is_last && sequences.contains(&header.position.sequence))
        .map(|header| header.hash());
    SegmentIndex {
        first_sequence: *sequences.start(),
        progress: Progress::from_run(saved_count, SaveState::Saved),
        ..create_segment_index(key, FIRST, last_hashes.collect())
    }
}

fn sign_index(key: &SessionKey, sequences: RangeInclusive<u64>, saved_count: u64) -> Statement {
    Statement::Index(key.sign_record(create_index(key, sequences, saved_count)))
}

fn sign_single_indexes(key: &SessionKey) -> Vec<Statement> {
    Vec::from_iter(SEQUENCES.map(|last| sign_index(key, last..=last, last + 1 - FIRST)))
}

/// Returns how many of `statements` the relay acknowledges. They are sent within a client's request budget.
fn store_statements(network: &mut ArchiveNetwork, relay: usize, statements: &[Statement]) -> usize {
    let is_acknowledgement = |reply: &Message| {
        matches!(
            reply,
            Message::Archive(ArchiveMessage::StatementStored { .. })
        )
    };
    let send_chunk = |chunk: &[Statement]| {
        network.send_messages(relay, chunk.iter().cloned().map(ArchiveMessage::Statement))
    };
    (statements.chunks(100).flat_map(send_chunk))
        .filter(is_acknowledgement)
        .count()
}

fn list_statements(network: &mut ArchiveNetwork, relay: usize) -> Vec<Statement> {
    request_listing(network, relay, SEQUENCES).statements
}

#[test]
fn index_is_acknowledged_once_it_outlasts_a_power_loss() {
    let (mut network, indexes) = (ArchiveNetwork::start(1), sign_single_indexes(&get_key(1)));
    assert_eq!(store_statements(&mut network, 0, &indexes[..9]), 9);
    network.set_sync_blocked(0, true);
    assert_eq!(store_statements(&mut network, 0, &indexes[9..]), 0);
    assert_eq!(list_statements(&mut network, 0), indexes[..9]);
    network.crash_relay(0);
    network.set_sync_blocked(0, false);
    network.start_relay(0);
    network.run_for_seconds(1);
    assert_eq!(list_statements(&mut network, 0), indexes[..9]);
    let listing = request_listing(&mut network, 0, FIRST + 3..=FIRST + 4);
    assert_eq!(listing.statements, indexes[3..5]);
}

#[test]
fn invalid_and_revoked_indexes_are_not_stored_or_listed() {
    let (mut network, key) = (ArchiveNetwork::start(1), get_key(2));
    assert_eq!(
        store_statements(&mut network, 0, &[sign_index(&get_key(1), SEQUENCES, 10)]),
        1
    );
    network.revoke_keys(2);
    let mut forged = key.sign_record(create_index(&key, SEQUENCES, 10));
    forged.record = gust_log::Signed::sign((*forged.record).clone(), &derive_key("thief", 0));
    let refused = [
        Statement::Index(forged),
        sign_index(&get_key(1), SEQUENCES, 11),
        // A hash of a segment that is not counted, and a count beyond the key's expiry.
        sign_index(&key, SEQUENCES, 9),
        sign_index(&key, SEQUENCES, 50_000),
    ];
    for index in refused {
        assert_eq!(store_statements(&mut network, 0, &[index]), 0);
    }
    assert_eq!(list_statements(&mut network, 0), []);
}

#[test]
fn index_replaces_only_those_of_its_key_that_it_covers() {
    let (mut network, key) = (ArchiveNetwork::start(1), get_key(1));
    let mut rival = create_index(&key, FIRST + 2..=FIRST + 2, 3);
    rival.last_hashes = vec![Hash([7; 32])];
    let kept = [
        sign_index(&get_key(2), FIRST + 1..=FIRST + 1, 2),
        Statement::Index(key.sign_record(rival)),
        sign_index(&key, FIRST + 3..=FIRST + 3, 11),
        sign_index(&key, SEQUENCES, 10),
    ];
    let singles = sign_single_indexes(&key);
    assert_eq!(store_statements(&mut network, 0, &singles), 10);
    assert_eq!(store_statements(&mut network, 0, &kept), 4);
    for _ in 0..2 {
        // A covered index is acknowledged without a write.
        assert_eq!(store_statements(&mut network, 0, &singles), 10);
        assert_eq!(network.get_store(0).recover_index().statements.len(), 14);
        let listed = list_statements(&mut network, 0);
        assert_eq!(listed.len(), kept.len());
        assert!(kept.iter().all(|index| listed.contains(index)));
        network.restart_relay(0);
        network.run_for_seconds(30);
    }
}

#[test]
fn stolen_key_is_charged_for_replaced_indexes_and_displaces_no_other_statement() {
    let (mut network, stolen) = (ArchiveNetwork::start(1), get_key(1));
    let flood = Vec::from_iter((10..300).map(|count| sign_index(&stolen, SEQUENCES, count)));
    let stored_count = store_statements(&mut network, 0, &flood);
    assert!((64..100).contains(&stored_count), "{stored_count}");
    network.restart_relay(0);
    network.run_for_seconds(30);
    assert_eq!(
        store_statements(&mut network, 0, &flood[flood.len() - 1..]),
        0
    );

    let mut valid = sign_single_indexes(&get_identity_key());
    valid.push(sign_index(&get_key(2), SEQUENCES, 10));
    assert_eq!(store_statements(&mut network, 0, &valid), valid.len());
    let vouches = sign_vouches(1, &sign_stream(1, SEQUENCES, 0));
    assert_eq!(network.send_messages(0, vouches).len(), 1);
    assert_eq!(list_statements(&mut network, 0)[..valid.len()], valid);
}

#[test]
fn repair_copies_indexes_and_all_holders_compact_them() {
    let (mut network, key) = (ArchiveNetwork::start(15), get_key(1));
    let (order, singles) = (network.get_order(), sign_single_indexes(&key));
    network.store_parts(&order[..1], &sign_stream(1, SEQUENCES, 0));
    store_statements(&mut network, order[0], &singles);
    network.run_for_seconds(90);
    let holders = network.find_holders(SEQUENCES);
    assert_eq!(holders.len(), HOME_COUNT + 1);
    for &holder in &holders {
        assert_eq!(list_statements(&mut network, holder), singles);
    }
    let batch = [sign_index(&key, SEQUENCES, 10)];
    store_statements(&mut network, order[2], &batch);
    network.run_for_seconds(30);
    for &holder in &holders {
        assert_eq!(list_statements(&mut network, holder), batch);
        assert_eq!(
            network.get_store(holder).recover_index().statements.len(),
            11
        );
    }
}

#[test]
fn index_lasts_as_long_as_its_segments_and_then_expires() {
    let (mut network, key) = (ArchiveNetwork::start(1), get_key(1));
    let batch = [sign_index(&key, SEQUENCES, 10)];
    store_statements(&mut network, 0, &sign_single_indexes(&key));
    store_statements(&mut network, 0, &batch);
    network.run_for_seconds(1200);
    network.store_parts(&[0], &sign_stream(1, SEQUENCES, 0));
    network.run_for_seconds(7000);
    assert_eq!(network.get_store(0).recover_index().statements.len(), 1);
    network.restart_relay(0);
    network.run_for_seconds(30);
    assert_eq!(list_statements(&mut network, 0), batch);
    network.run_for_seconds(1200);
    assert_eq!(network.find_holders(SEQUENCES), [0; 0]);
    // It was written again when its first file expired.
    network.run_for_seconds(7200);
    assert_eq!(list_statements(&mut network, 0), []);
    assert_eq!(network.get_store(0).recover_index().statements, []);
}

#[test]
fn listing_ends_where_the_indexes_stop_fitting_and_omits_none() {
    let (mut network, key) = (ArchiveNetwork::start(1), get_identity_key());
    let (first_sequence, last_sequence) = (FIRST, FIRST + 599);
    network.run_for_seconds(600);
    let parts = sign_stream(1, first_sequence..=last_sequence, 0);
    for chunk in parts.chunks(parts.len() / 12) {
        network.store_parts(&[0], chunk);
    }
    let last_parts = parts.iter().filter(|part| part.header.flags.is_last);
    let indexes = Vec::from_iter(last_parts.map(|part| {
        Statement::Index(key.sign_record(SegmentIndex {
            first_sequence: part.header.position.sequence,
            progress: Progress::from_run(600, SaveState::Pending),
            ..create_segment_index(&key, FIRST, vec![part.header.hash()])
        }))
    }));
    assert_eq!(store_statements(&mut network, 0, &indexes), 600);
    let page = request_listing(&mut network, 0, first_sequence..=last_sequence);
    let length = page.segments.len();
    assert!(page.is_truncated && length >= gust_wire::MIN_LISTING_PAGE_LENGTH);
    assert_eq!(page.statements, indexes[..length]);
    let rest = request_listing(
        &mut network,
        0,
        first_sequence + length as u64..=last_sequence,
    );
    assert!(!rest.is_truncated && rest.statements == indexes[length..]);
}
