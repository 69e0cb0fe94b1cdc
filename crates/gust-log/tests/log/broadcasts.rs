//! Broadcast records, segment indexes, their merge, and the quorums.

use gust_log::BroadcastState::{Aborted, Ended, Interrupted, Open};
use gust_log::SaveState::{Abandoned, Pending, Saved};
use gust_log::fixtures::{
    create_broadcast_record, create_segment_index, create_session_key, derive_key,
};
use gust_log::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::{Deserialize, Serialize};

const START: u64 = 1_800_000_000;
const NETWORK: NetworkId = NetworkId([9; 32]);

fn get_identity_key() -> SessionKey {
    SessionKey::from_identity(&derive_key("identity", 0))
}

fn get_exported_key(serial: u64) -> SessionKey {
    create_session_key(&derive_key("identity", 0), serial, START..=START + 999)
}

fn create_record(key: &SessionKey, saved_count: u64, state: BroadcastState) -> BroadcastRecord {
    create_broadcast_record(key, NETWORK, START, saved_count, state)
}

fn verify_record(
    key: &SessionKey,
    record: BroadcastRecord,
) -> Result<VerifiedBroadcastRecord, Rejection> {
    VerifiedBroadcastRecord::verify(key.sign_record(record), NETWORK)
}

fn sign_record(
    key: &SessionKey,
    saved_count: u64,
    state: BroadcastState,
) -> VerifiedBroadcastRecord {
    verify_record(key, create_record(key, saved_count, state)).unwrap()
}

fn create_index(key: &SessionKey, hash_count: u8) -> SegmentIndex {
    create_segment_index(
        key,
        START,
        (0..hash_count).map(|byte| Hash([byte; 32])).collect(),
    )
}

fn verify_index(key: &SessionKey, index: SegmentIndex) -> Result<VerifiedSegmentIndex, Rejection> {
    VerifiedSegmentIndex::verify(key.sign_record(index), Some(NETWORK))
}

fn create_set(records: impl IntoIterator<Item = VerifiedBroadcastRecord>) -> BroadcastSet {
    let mut set = BroadcastSet::new(get_identity_key().delegation.channel);
    for record in records {
        set.insert_record(record).unwrap();
    }
    set
}

fn create_id(offset: u64) -> BroadcastId {
    BroadcastId {
        first_sequence: START + offset,
        nonce: 0,
    }
}

fn create_progress(states: &[SaveState]) -> Progress {
    let mut progress = Progress::default();
    for (offset, &state) in (0..).zip(states) {
        progress.raise_state(offset, state);
    }
    progress
}

fn create_alternating_progress(run_count: usize) -> Progress {
    create_progress(&Vec::from_iter(
        [Saved, Abandoned].into_iter().cycle().take(run_count),
    ))
}

fn list_states(progress: &Progress) -> Vec<SaveState> {
    (0..)
        .map_while(|offset| progress.get_state(offset))
        .collect()
}

fn create_relay_ids(numbers: std::ops::Range<u8>) -> Vec<RelayId> {
    numbers.map(|number| RelayId([number; 32])).collect()
}

#[test]
fn a_record_that_breaks_a_rule_is_rejected() {
    let key = get_exported_key(5);
    let check = |edit: &dyn Fn(&mut BroadcastRecord)| {
        let mut record = create_record(&key, 200, Open);
        edit(&mut record);
        verify_record(&key, record).map_or_else(Rejection::as_str, |_| "valid")
    };
    let continue_show = |record: &mut BroadcastRecord, previous: Option<u64>| {
        (record.show, record.broadcast) = (create_id(10), create_id(30));
        record.previous = previous.map(create_id);
    };
    assert_eq!(check(&|_| {}), "valid");
    assert_eq!(
        check(&|record| record.network = NetworkId([1; 32])),
        "wrong_network"
    );
    assert_eq!(
        check(&|record| record.channel = ChannelId([1; 32])),
        "wrong_channel"
    );
    assert_eq!(
        check(&|record| record.holders = create_relay_ids(0..16)),
        "valid"
    );
    assert_eq!(
        check(&|record| record.former_holders = create_relay_ids(0..17)),
        "oversized"
    );
    assert_eq!(
        check(&|record| (record.holders, record.former_holders) =
            (create_relay_ids(0..2), create_relay_ids(1..3))),
        "malformed"
    );
    assert_eq!(
        check(&|record| record.progress = create_alternating_progress(16)),
        "valid"
    );
    assert_eq!(
        check(&|record| record.progress = create_alternating_progress(17)),
        "oversized"
    );
    assert_eq!(
        check(&|record| record.previous = Some(record.broadcast)),
        "malformed"
    );
    for (previous, expected) in [
        (None, "malformed"),
        (Some(9), "malformed"),
        (Some(10), "valid"),
        (Some(29), "valid"),
    ] {
        assert_eq!(
            check(&|record| continue_show(record, previous)),
            expected,
            "{previous:?}"
        );
    }
    assert_eq!(
        check(&|record| record.signed_at_ms = (START + 139) * 1000),
        "valid"
    );
    assert_eq!(
        check(&|record| record.signed_at_ms = (START + 138) * 1000),
        "malformed"
    );
    assert_eq!(
        check(&|record| record.signed_at_ms = (START + 999 + 3600) * 1000),
        "valid"
    );
    assert_eq!(
        check(&|record| record.signed_at_ms = (START + 999 + 3601) * 1000),
        "outside_delegation"
    );
    assert_eq!(
        check(&|record| *record = create_record(&key, 1000, Open)),
        "valid"
    );
    assert_eq!(
        check(&|record| *record = create_record(&key, 1001, Open)),
        "outside_delegation"
    );
    for title in ["a\nb", " a", &"a".repeat(MAX_TITLE_LENGTH + 1)] {
        assert_eq!(check(&|record| record.title = title.into()), "malformed");
    }
    let forger = SessionKey {
        secret_key: derive_key("forger", 0),
        ..key.clone()
    };
    assert_eq!(
        verify_record(&forger, create_record(&key, 1, Open)),
        Err(Rejection::BadSignature)
    );
}

#[test]
fn an_index_that_breaks_a_rule_is_rejected() {
    let key = get_exported_key(5);
    let check = |edit: &dyn Fn(&mut SegmentIndex)| {
        let mut index = create_index(&key, 64);
        edit(&mut index);
        verify_index(&key, index).map_or_else(Rejection::as_str, |_| "valid")
    };
    assert_eq!(check(&|_| {}), "valid");
    assert_eq!(check(&|index| index.last_hashes.clear()), "valid");
    assert_eq!(check(&|index| *index = create_index(&key, 65)), "oversized");
    assert_eq!(
        check(&|index| index.progress = create_alternating_progress(128)),
        "valid"
    );
    assert_eq!(
        check(&|index| index.progress = create_alternating_progress(129)),
        "oversized"
    );
    for first_sequence in [START - 1, START + 1, u64::MAX] {
        assert_eq!(
            check(&|index| index.first_sequence = first_sequence),
            "malformed"
        );
    }
    assert_eq!(
        check(&|index| index.progress = Progress::from_run(1001, Saved)),
        "outside_delegation"
    );
    let bound = restrict_key(key.clone(), &derive_key("identity", 0), &NetworkId([1; 32]));
    assert_eq!(
        verify_index(&bound, create_index(&bound, 1)),
        Err(Rejection::WrongNetwork)
    );
}

#[test]
fn progress_has_one_encoding() {
    let decode = |runs: &[(u64, SaveState)]| {
        postcard::from_bytes::<Progress>(&postcard::to_vec(runs).unwrap())
    };
    assert_eq!(
        decode(&[(2, Saved), (1, Pending)]).unwrap(),
        create_progress(&[Saved, Saved, Pending])
    );
    assert!(decode(&[(0, Saved)]).is_err());
    assert!(decode(&[(1, Saved), (1, Saved)]).is_err());
    assert!(decode(&[(u64::MAX, Saved), (2, Pending)]).is_err());
}

#[test]
fn an_unknown_added_field_is_kept_and_ignored() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Thumbnail(Hash);

    impl Field for Thumbnail {
        type Record = BroadcastRecord;
        const NUMBER: u8 = 200;
    }

    let key = get_identity_key();
    let fields = AddedFields::default().with_field(&Thumbnail(Hash([1; 32])));
    let record = Delegated {
        record: Signed::sign_with_fields(create_record(&key, 1, Open), fields, &key.secret_key),
        delegation: key.delegation,
    };
    let decoded = postcard::from_bytes(&postcard::to_vec(&record).unwrap()).unwrap();
    let verified = VerifiedBroadcastRecord::verify(decoded, NETWORK).unwrap();
    assert_eq!(verified.get_field(), Ok(Some(Thumbnail(Hash([1; 32])))));
}

#[test]
fn a_stolen_key_cannot_shorten_a_broadcast_or_abandon_a_saved_segment() {
    for stolen_key in [get_exported_key(5), get_exported_key(6)] {
        let key = get_exported_key(5);
        let early_close = BroadcastRecord {
            progress: Progress::from_run(3, Abandoned),
            signed_at_ms: (START + 500) * 1000,
            ..create_record(&stolen_key, 3, Ended)
        };
        let mut set = create_set([
            sign_record(&key, 0, Open),
            verify_record(&stolen_key, early_close).unwrap(),
        ]);
        assert!(!set.list_shows(0)[0].is_final());
        set.insert_index(&verify_index(&key, create_index(&key, 10)).unwrap())
            .unwrap();
        let merged = set.merge_broadcast(create_id(0), 0).unwrap();
        assert_eq!(
            (merged.state, merged.progress),
            (Open, Progress::from_run(10, Saved))
        );
    }
}

#[test]
fn a_revoked_record_is_reported_until_a_newer_key_replaces_it() {
    let mut set = create_set([sign_record(&get_exported_key(5), 20, Open)]);
    let show = &set.list_shows(6)[0];
    assert!(show.is_revoked() && !set.list_shows(5)[0].is_revoked());
    assert_eq!(show.last_sequence(), Some(START + 19));

    set.insert_record(sign_record(&get_identity_key(), 10, Ended))
        .unwrap();
    // A final broadcast is the same for a reader that has the other key's longer record, revoked or not.
    for floor in [5, 6] {
        let show = &set.list_shows(floor)[0];
        assert!(show.is_final() && !show.is_revoked());
        assert_eq!(show.last_sequence(), Some(START + 9));
    }
    assert!(set.list_shows(u64::MAX)[0].is_revoked());
}

#[test]
fn a_restored_backup_does_not_replace_a_later_version() {
    let key = get_identity_key();
    let closed = sign_record(&key, 100, Ended);
    for (saved_count, state) in [(40, Open), (40, Ended), (100, Open)] {
        let signed_at_ms = (START + 5000) * 1000;
        let stale = verify_record(
            &key,
            BroadcastRecord {
                signed_at_ms,
                ..create_record(&key, saved_count, state)
            },
        )
        .unwrap();
        assert!(closed.supersedes(&stale) && !stale.supersedes(&closed));
        let shows = create_set([closed.clone(), stale]).list_shows(0);
        assert!(shows[0].is_final() && shows[0].last_sequence() == Some(START + 99));
    }
    assert!(!closed.supersedes(&sign_record(&get_exported_key(5), 1, Open)));
}

#[test]
fn a_show_is_final_only_with_every_broadcast_and_nothing_pending() {
    let key = get_identity_key();
    let sign_broadcast = |offset: u64, state, progress: &[SaveState]| {
        let record = BroadcastRecord {
            show: create_id(0),
            previous: offset.checked_sub(10).map(create_id),
            progress: create_progress(progress),
            ..create_broadcast_record(&key, NETWORK, START + offset, 0, state)
        };
        verify_record(&key, record).unwrap()
    };
    let records = [
        sign_broadcast(0, Interrupted, &[Saved]),
        sign_broadcast(10, Interrupted, &[Abandoned]),
        sign_broadcast(20, Ended, &[Saved]),
    ];
    assert!(create_set(records.clone()).list_shows(0)[0].is_final());
    for omitted in &records {
        let shows =
            create_set(records.iter().filter(|&record| record != omitted).cloned()).list_shows(0);
        assert!(shows.len() == 1 && shows[0].id() == create_id(0) && !shows[0].is_final());
    }
    assert!(!create_set([sign_broadcast(0, Ended, &[Saved, Pending])]).list_shows(0)[0].is_final());
}

#[test]
fn a_show_that_a_later_run_closed_is_not_final() {
    let shows = create_set([sign_record(&get_identity_key(), 10, Aborted)]).list_shows(0);
    assert!(shows[0].is_closed() && !shows[0].is_final());
}

#[test]
fn hashes_are_ordered_by_precedence_and_void_once_revoked() {
    let explicit_key = SessionKey::derive_explicit_voucher(&derive_key("identity", 0));
    let mut set = create_set([]);
    for (byte, key) in [
        (2, get_identity_key()),
        (1, explicit_key),
        (3, get_exported_key(5)),
    ] {
        let index = create_segment_index(&key, START, vec![Hash([byte; 32])]);
        set.insert_index(&verify_index(&key, index).unwrap())
            .unwrap();
    }
    let list_bytes = |floor| {
        Vec::from_iter(
            set.iter_hashes(create_id(0), START, floor)
                .map(|(_, hash)| hash.0[0]),
        )
    };
    assert_eq!(list_bytes(5), [1, 2, 3]);
    assert_eq!(list_bytes(6), [1, 2]);
    assert_eq!(list_bytes(u64::MAX), [0; 0]);
}

#[test]
fn a_show_id_survives_its_text_form() {
    let id = BroadcastId {
        first_sequence: START,
        nonce: 0xab,
    };
    assert_eq!(id.to_string(), "1800000000-000000ab");
    assert_eq!(" 1800000000-000000AB\r\n".parse(), Ok(id));
    for text in ["", "1800000000", "1800000000-ab", "-000000ab", "1-0000000g"] {
        assert!(text.parse::<BroadcastId>().is_err(), "{text}");
    }
}

#[test]
fn any_two_quorums_share_a_registrar() {
    for count in 1..=REGISTRAR_COUNT {
        assert!((count + 1..=count + 2).contains(&(2 * compute_quorum_size(count))));
    }
    assert_eq!(compute_quorum_size(6000), 11);
}

#[test]
fn liars_that_list_only_each_other_are_no_quorum() {
    let (registrars, liars) = (create_relay_ids(0..20), create_relay_ids(100..120));
    let mut quorum = Quorum::default();
    liars.iter().for_each(|&liar| quorum.add_confirmation(liar));
    quorum.add_view(liars[0], &liars);
    assert!(!quorum.is_reached(2));
    for introducer in create_relay_ids(50..52) {
        quorum.add_view(introducer, &registrars);
    }
    for &relay in &registrars[..11] {
        assert!(!quorum.is_reached(0));
        quorum.add_confirmation(relay);
    }
    assert!(quorum.is_reached(0));
}

#[test]
fn a_liar_that_lists_absent_relays_does_not_prevent_a_quorum() {
    let registrars = create_relay_ids(0..20);
    let mut quorum = Quorum::default();
    quorum.add_view(registrars[0], &create_relay_ids(100..120));
    for &introducer in &registrars[1..3] {
        quorum.add_view(introducer, &registrars);
    }
    for &relay in &registrars[1..12] {
        assert!(!quorum.is_reached(0));
        quorum.add_confirmation(relay);
    }
    assert!(quorum.is_reached(0));
}

fn generate_states() -> impl Strategy<Value = Vec<SaveState>> {
    prop::collection::vec(
        prop::sample::select(&[Pending, Abandoned, Saved][..]),
        0..12,
    )
}

fn generate_key() -> impl Strategy<Value = SessionKey> {
    prop::sample::select(vec![
        get_identity_key(),
        get_exported_key(5),
        get_exported_key(6),
    ])
}

fn generate_record() -> impl Strategy<Value = VerifiedBroadcastRecord> {
    let state = prop::sample::select(&[Open, Interrupted, Ended][..]);
    (generate_key(), generate_states(), state, 0..3u64, 0..4u8).prop_map(
        |(key, states, state, time_ms, holder)| {
            let record = BroadcastRecord {
                progress: create_progress(&states),
                signed_at_ms: START * 1000 + time_ms,
                holders: create_relay_ids(holder..holder + 2),
                ..create_record(&key, 0, state)
            };
            verify_record(&key, record).unwrap()
        },
    )
}

fn generate_index() -> impl Strategy<Value = VerifiedSegmentIndex> {
    (generate_key(), generate_states(), 0..3usize, 0..2u8).prop_map(
        |(key, states, hash_count, byte)| {
            let index = SegmentIndex {
                progress: create_progress(&states),
                ..create_segment_index(
                    &key,
                    START,
                    vec![Hash([byte; 32]); hash_count.min(states.len())],
                )
            };
            verify_index(&key, index).unwrap()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_merge_takes_the_greater_state_of_each_segment(first in generate_states(), second in generate_states()) {
        let expected: Vec<_> = (0..).map_while(|offset| first.get(offset).max(second.get(offset)).copied()).collect();
        let merged = create_progress(&first).merge(&create_progress(&second));
        prop_assert_eq!(list_states(&merged), expected);
        prop_assert_eq!(postcard::from_bytes::<Progress>(&postcard::to_vec(&merged).unwrap()).unwrap(), merged);
    }

    #[test]
    fn limited_progress_keeps_the_count_and_claims_nothing_more(states in generate_states(), limit in 1..6usize) {
        let progress = create_progress(&states);
        let limited = progress.limit_runs(limit);
        prop_assert!(limited.run_count() <= limit && (progress.run_count() > limit || limited == progress));
        prop_assert_eq!(limited.segment_count(), states.len() as u64);
        prop_assert!(list_states(&limited).iter().zip(&states).all(|(limited, state)| limited == state || *limited == Pending));
    }

    #[test]
    fn the_versions_of_a_register_are_totally_ordered(records in prop::array::uniform3(generate_record())) {
        let [first, second, third] = &records;
        let is_comparable = first.has_same_register(second) && first != second;
        prop_assert_eq!(u8::from(first.supersedes(second)) + u8::from(second.supersedes(first)), u8::from(is_comparable));
        prop_assert!(!(first.supersedes(second) && second.supersedes(third)) || first.supersedes(third));
    }

    #[test]
    fn a_merge_ignores_order_and_loses_no_unrevoked_statement(
        records in prop::collection::vec(generate_record(), 1..5),
        indexes in prop::collection::vec(generate_index(), 0..4),
        floor in 5..8u64,
    ) {
        let mut set = create_set(records.clone());
        indexes.iter().for_each(|index| set.insert_index(index).unwrap());
        let mut reversed = create_set([]);
        indexes.iter().rev().chain(&indexes).for_each(|index| reversed.insert_index(index).unwrap());
        records.iter().rev().for_each(|record| reversed.insert_record(record.clone()).unwrap());
        prop_assert_eq!(&set, &reversed);

        let merged = set.merge_broadcast(create_id(0), floor).unwrap();
        prop_assert_eq!(merged.is_revoked, records.iter().all(|record| record.serial() < floor));
        let is_final = set.merge_broadcast(create_id(0), IDENTITY_SERIAL).unwrap().is_final;
        let floor = if is_final { IDENTITY_SERIAL } else { floor };
        let unrevoked = (records.iter().map(|record| (record.serial(), &record.progress)))
            .chain(indexes.iter().map(|index| (index.serial(), &index.progress)))
            .filter(|(serial, _)| *serial >= floor || merged.is_revoked);
        let expected = unrevoked.fold(Progress::default(), |merged, (_, progress)| merged.merge(progress));
        prop_assert_eq!(&merged.progress, &expected);
        let is_identity_close = |record: &VerifiedBroadcastRecord| {
            record.serial() == IDENTITY_SERIAL && record.state != Open && record.progress.segment_count() == expected.segment_count()
        };
        prop_assert_eq!(merged.is_final, records.iter().any(is_identity_close) && !expected.has_pending());
    }

    #[test]
    fn a_covered_index_adds_nothing(first in generate_index(), second in generate_index()) {
        let mut set = create_set([]);
        set.insert_index(&first).unwrap();
        let mut both = set.clone();
        both.insert_index(&second).unwrap();
        prop_assert_eq!(first.covers(&second), set == both);
    }
}
