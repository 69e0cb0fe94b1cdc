//! Each size limit of a broadcast record, an index, a listing and a lease admits its own value and no more.

use gust_log::fixtures::{create_broadcast_record, create_segment_index, derive_key};
use gust_log::*;

const START: u64 = 1_800_000_000;
const NETWORK: NetworkId = NetworkId([9; 32]);

fn get_key() -> SessionKey {
    SessionKey::from_identity(&derive_key("identity", 0))
}

fn create_record() -> BroadcastRecord {
    create_broadcast_record(&get_key(), NETWORK, START, 1, BroadcastState::Open)
}

fn create_progress(run_count: usize) -> Progress {
    let mut progress = Progress::from_run(run_count as u64, SaveState::Pending);
    for offset in (0..run_count as u64).step_by(2) {
        progress.raise_state(offset, SaveState::Saved);
    }
    progress
}

#[track_caller]
fn assert_limit<T>(limit: usize, verify_size: impl Fn(usize) -> Result<T, Rejection>) {
    assert_eq!(
        [limit, limit + 1].map(|size| verify_size(size).err()),
        [None, Some(Rejection::Oversized)]
    );
}

#[test]
fn a_record_has_a_limited_number_of_holders_and_runs() {
    let verify_record =
        |record| VerifiedBroadcastRecord::verify(get_key().sign_record(record), NETWORK);
    assert_limit(MAX_HOLDER_COUNT, |count| {
        verify_record(BroadcastRecord {
            holders: vec![RelayId([0; 32])],
            former_holders: (1..count as u8).map(|byte| RelayId([byte; 32])).collect(),
            ..create_record()
        })
    });
    assert_limit(MAX_RECORD_RUN_COUNT, |count| {
        verify_record(BroadcastRecord {
            progress: create_progress(count),
            ..create_record()
        })
    });
}

#[test]
fn an_index_has_a_limited_number_of_hashes_and_runs() {
    let create_index = |count| create_segment_index(&get_key(), START, vec![Hash([1; 32]); count]);
    let verify_index = |index| VerifiedSegmentIndex::verify(get_key().sign_record(index), None);
    assert_limit(MAX_INDEX_HASH_COUNT, |count| {
        verify_index(create_index(count))
    });
    assert_limit(MAX_INDEX_RUN_COUNT, |count| {
        verify_index(SegmentIndex {
            progress: create_progress(count),
            ..create_index(1)
        })
    });
}

#[test]
fn a_listed_channel_has_at_most_three_control_records() {
    let record = get_key().sign_record(BroadcastRecord {
        listing: Some(DirectoryListing::default()),
        ..create_record()
    });
    let channel = record.channel;
    let revocation = Signed::sign(Revocation { channel, floor: 1 }, &derive_key("identity", 0));
    assert_limit(3, |count| {
        let listed = ListedChannel {
            record: record.clone(),
            control_records: vec![ControlRecord::Revocation(revocation.clone()); count],
        };
        listed.verify(NETWORK, &mut ChannelControl::new(channel))
    });
}

#[test]
fn a_listing_has_a_limited_number_of_characters() {
    let category = "é".repeat(MAX_CATEGORY_LENGTH);
    let language = format!("en{}", "-ab".repeat(11));
    assert_eq!(language.len(), MAX_LANGUAGE_LENGTH);
    assert!(DirectoryListing::new(&category, &language).is_ok());
    assert!(DirectoryListing::new(&(category + "a"), "").is_err());
    assert!(DirectoryListing::new("", &(language + "a")).is_err());
}

#[test]
fn a_lease_lasts_from_12_seconds_to_one_day() {
    let results = [11, 12, 86_400, 86_401].map(|seconds| LeaseDuration::try_from(seconds).is_ok());
    assert_eq!(results, [false, true, true, false]);
}
