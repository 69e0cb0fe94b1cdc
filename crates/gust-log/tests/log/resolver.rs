//! The status of a segment.

use std::time::Duration;

use gust_log::BroadcastState::{Aborted, Ended, Interrupted, Open};
use gust_log::fixtures::{
    create_broadcast_record, create_segment_index, create_session_key, create_stream, derive_key,
};
use gust_log::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const START: u64 = 1_800_000_000;
const NETWORK: NetworkId = NetworkId([9; 32]);

/// What a reader has. Sequences are offsets from [`START`].
#[derive(Clone)]
struct Reader {
    set: BroadcastSet,
    control: ChannelControl,
    context: ReadContext,
}

fn get_identity() -> SecretKey {
    derive_key("identity", 0)
}

fn get_identity_key() -> SessionKey {
    SessionKey::from_identity(&get_identity())
}

fn get_exported_key(serial: u64) -> SessionKey {
    create_session_key(&get_identity(), serial, START..=START + 7)
}

fn create_id(offset: u64) -> BroadcastId {
    BroadcastId {
        first_sequence: START + offset,
        nonce: 0,
    }
}

impl Reader {
    fn new() -> Self {
        let channel = get_identity().public_key().into();
        Self {
            set: BroadcastSet::new(channel),
            control: ChannelControl::new(channel),
            context: ReadContext {
                has_read_quorum: true,
                unix_seconds: START + 100,
                retention: Duration::from_secs(7200),
            },
        }
    }

    fn add_show(self, key: &SessionKey, offset: u64, count: u64, state: BroadcastState) -> Self {
        self.add_record(
            key,
            create_broadcast_record(key, NETWORK, START + offset, count, state),
        )
    }

    /// Adds a broadcast of the identity key's show that starts at offset 0.
    fn add_continuation(
        self,
        previous: u64,
        offset: u64,
        count: u64,
        state: BroadcastState,
    ) -> Self {
        let key = get_identity_key();
        let record = create_broadcast_record(&key, NETWORK, START + offset, count, state);
        self.add_record(
            &key,
            BroadcastRecord {
                show: create_id(0),
                previous: Some(create_id(previous)),
                ..record
            },
        )
    }

    fn add_record(mut self, key: &SessionKey, record: BroadcastRecord) -> Self {
        let record = VerifiedBroadcastRecord::verify(key.sign_record(record), NETWORK).unwrap();
        self.set.insert_record(record).unwrap();
        self
    }

    fn add_index(mut self, key: &SessionKey, offset: u64, hashes: &[u8]) -> Self {
        let index = create_segment_index(
            key,
            START + offset,
            hashes.iter().map(|&byte| Hash([byte; 32])).collect(),
        );
        self.set
            .insert_index(&VerifiedSegmentIndex::verify(key.sign_record(index), None).unwrap())
            .unwrap();
        self
    }

    fn revoke_keys(mut self, floor: u64) -> Self {
        let revocation = Signed::sign(
            Revocation {
                channel: self.control.channel(),
                floor,
            },
            &get_identity(),
        );
        self.control
            .apply_record(&ControlRecord::Revocation(revocation))
            .unwrap();
        self
    }

    fn remove_quorum(mut self) -> Self {
        self.context.has_read_quorum = false;
        self
    }

    fn resolve_segment(&self, offset: u64) -> SegmentStatus {
        SegmentResolver::new(&self.set, &self.control, self.context).resolve_segment(START + offset)
    }

    /// Returns a letter for each of the first ten offsets. A published segment's is upper case if it is confirmed.
    fn format_statuses(&self) -> String {
        String::from_iter((0..10).map(|offset| match self.resolve_segment(offset) {
            SegmentStatus::Published(segment) => {
                let letter = ['p', 'a', 's'][segment.state as usize];
                if segment.is_confirmed {
                    letter.to_ascii_uppercase()
                } else {
                    letter
                }
            }
            SegmentStatus::Forked => 'F',
            SegmentStatus::Superseded => 'X',
            SegmentStatus::Revoked => 'R',
            SegmentStatus::Expired => 'E',
            SegmentStatus::NotPublished => '-',
            SegmentStatus::Unknown => '?',
        }))
    }
}

#[test]
fn absence_needs_a_quorum_except_inside_a_final_show() {
    assert_eq!(Reader::new().format_statuses(), "----------");
    assert_eq!(
        Reader::new().remove_quorum().format_statuses(),
        "??????????"
    );
    let reader = Reader::new()
        .add_show(&get_identity_key(), 0, 2, Interrupted)
        .add_continuation(0, 5, 2, Ended);
    assert_eq!(reader.format_statuses(), "SS---SS---");
    assert_eq!(reader.remove_quorum().format_statuses(), "SS???SS???");
}

#[test]
fn a_pause_of_an_open_show_needs_a_quorum_since_another_show_may_lie_in_it() {
    let reader = Reader::new()
        .add_show(&get_identity_key(), 0, 2, Interrupted)
        .add_continuation(0, 5, 2, Open);
    assert_eq!(reader.format_statuses(), "SS---SS???");
    assert_eq!(reader.remove_quorum().format_statuses(), "SS???ss???");
}

#[test]
fn a_run_ends_where_the_status_changes() {
    let reader = Reader::new()
        .add_show(&get_identity_key(), 1, 2, Open)
        .add_show(&get_identity_key(), 6, 2, Ended);
    let resolver = SegmentResolver::new(&reader.set, &reader.control, reader.context);
    let ends = [0, 1, 3, 6].map(|offset| resolver.find_run_end(START + offset) - START);
    assert_eq!(ends, [0, 2, 5, 7]);
    assert_eq!(resolver.find_run_end(START + 8), u64::MAX);
}

#[test]
fn a_header_counts_the_segments_before_it() {
    let key = get_exported_key(1);
    let mut reader = Reader::new().add_show(&key, 0, 1, Open);
    let mut parts = create_stream(&key, START..=START + 3, 0).into_iter();
    let part = parts.find(|part| part.header.position.sequence == START + 3);
    let mut verifier = ChannelVerifier::new(key.delegation.channel);
    let header = verifier.verify_header(part.unwrap().header).unwrap();
    reader.set.insert_header(&header);
    assert_eq!(reader.format_statuses(), "SPP???????");

    let mut end = header.content().clone();
    (end.flags.is_last, end.flags.is_end) = (true, true);
    let end = verifier.verify_header(key.sign_record(end)).unwrap();
    reader.set.insert_header(&end);
    assert_eq!(reader.format_statuses(), "SPPP------");
}

#[test]
fn an_explicit_vouch_decides_for_the_broadcast_that_the_identity_key_lists_it_in() {
    let (key, thief) = (get_identity_key(), get_exported_key(1));
    let link = Link {
        position: Position::new(START + 2, 0),
        hash: Hash([3; 32]),
    };
    let voucher = SessionKey::derive_explicit_voucher(&get_identity());
    let vouch = Statement::sign_vouches(&voucher, &[link]).remove(0);
    let forked = (Reader::new().add_show(&key, 0, 3, Ended)).add_show(&key, 2, 4, Ended);

    let mut vouch_first = forked.clone();
    vouch_first.set.insert_statement(&vouch);
    let copied = vouch_first.clone().add_index(&thief, 2, &[3]);
    assert_eq!(copied.format_statuses(), "SSFSSS----");
    let vouch_first = vouch_first.add_index(&key, 0, &[1, 2, 3]);
    assert_eq!(vouch_first.format_statuses(), "SSSXXX----");

    let mut merged = forked.clone();
    merged.set.insert_statement(&vouch);
    assert!(
        !merged
            .set
            .merge_set(&forked.add_index(&key, 0, &[1, 2, 3]).set)
    );
    assert_eq!(merged.set, vouch_first.set);
    merged.set.remove_hashes_before(START + 3);
    assert_eq!(merged.format_statuses(), "SSSXXX----");
}

#[test]
fn a_tail_is_unknown_until_a_close_or_the_next_broadcast() {
    let key = get_identity_key();
    for (state, expected) in [
        (Open, "SS????SS--"),
        (Interrupted, "SS????SS--"),
        (Aborted, "SS----SS--"),
    ] {
        assert_eq!(
            Reader::new()
                .add_show(&key, 0, 2, state)
                .add_show(&key, 6, 2, Ended)
                .format_statuses(),
            expected
        );
    }
    let reader = Reader::new()
        .add_show(&key, 0, 0, Open)
        .add_index(&key, 0, &[1, 2]);
    assert_eq!(reader.format_statuses(), "SS????????");
    assert_eq!(
        reader
            .add_show(&get_exported_key(5), 4, 2, Ended)
            .format_statuses(),
        "SS??SS????"
    );
}

#[test]
fn a_missing_predecessor_is_unknown_until_its_record_may_have_expired() {
    let mut reader = Reader::new()
        .add_show(&get_identity_key(), 0, 1, Interrupted)
        .add_continuation(3, 7, 2, Ended);
    assert_eq!(reader.format_statuses(), "S??????SS-");
    reader.context.unix_seconds = START + 7205;
    assert_eq!(reader.format_statuses(), "SEEEE??SS-");

    let mut reader = Reader::new().add_continuation(0, 20_000, 2, Ended);
    reader.context.unix_seconds = START + 20_010;
    assert_eq!(reader.resolve_segment(19_999), SegmentStatus::NotPublished);
}

#[test]
fn an_exported_key_needs_a_quorum_and_its_revoked_video_is_never_absent() {
    let reader = Reader::new()
        .add_show(&get_exported_key(5), 1, 3, Open)
        .add_index(&get_exported_key(5), 1, &[1]);
    assert_eq!(reader.format_statuses(), "-SSS??????");
    assert_eq!(
        reader.clone().remove_quorum().format_statuses(),
        "?sss??????"
    );
    let reader = reader.revoke_keys(6);
    assert_eq!(reader.format_statuses(), "-RRRRRRR--");
    let vouched = reader
        .add_show(&get_identity_key(), 1, 2, Aborted)
        .add_index(&get_identity_key(), 1, &[1, 2]);
    assert_eq!(vouched.remove_quorum().format_statuses(), "?SSR??????");
}

#[test]
fn a_vouch_for_a_standby_displaces_only_the_shared_sequences() {
    let key = get_identity_key();
    let reader = Reader::new()
        .add_show(&key, 0, 8, Ended)
        .add_show(&key, 3, 2, Ended);
    assert_eq!(reader.format_statuses(), "SSSFFSSS--");
    let explicit_key = SessionKey::derive_explicit_voucher(&get_identity());
    assert_eq!(
        reader
            .clone()
            .add_index(&explicit_key, 3, &[1])
            .format_statuses(),
        "SSSSSSSS--"
    );
    let vouched = reader.clone().add_index(&explicit_key, 3, &[1]);
    assert_eq!(
        [2, 3, 4, 5].map(|sequence| SegmentResolver::new(
            &vouched.set,
            &vouched.control,
            vouched.context
        )
        .list_lost(START + sequence)
        .len()),
        [0, 1, 1, 0]
    );
    assert_eq!(
        Reader::new()
            .add_show(&get_exported_key(5), 0, 8, Ended)
            .add_show(&key, 3, 2, Ended)
            .format_statuses(),
        "SSSSSXXX--"
    );
    let restored = (Reader::new().add_show(&get_exported_key(5), 0, 3, Ended))
        .add_show(&explicit_key, 0, 3, Ended)
        .add_show(&key, 2, 4, Ended)
        .revoke_keys(6);
    assert_eq!(restored.format_statuses(), "SSSSSS----");
    let decided = reader.add_index(&explicit_key, 0, &[1]);
    assert_eq!(decided.format_statuses(), "SSSSSSSS--");
    assert!(
        matches!(decided.resolve_segment(3), SegmentStatus::Published(segment) if segment.broadcast == create_id(0))
    );
}

#[test]
fn only_the_identity_key_or_a_revocation_decides_between_hashes() {
    let (older, newer) = (get_exported_key(5), get_exported_key(6));
    let reader = Reader::new()
        .add_show(&newer, 0, 3, Ended)
        .add_index(&older, 0, &[1, 2])
        .add_index(&newer, 0, &[1, 3]);
    assert_eq!(reader.format_statuses(), "SFS-------");
    let get_hash = |reader: Reader| match reader.resolve_segment(1) {
        SegmentStatus::Published(segment) => segment.last_hash,
        _ => None,
    };
    assert_eq!(get_hash(reader.clone().revoke_keys(6)), Some(Hash([3; 32])));
    assert_eq!(
        get_hash(reader.add_index(&get_identity_key(), 0, &[1, 2])),
        Some(Hash([2; 32]))
    );
}

#[test]
fn a_compromised_key_states_nothing_although_its_rival_is_unseen() {
    let key = get_exported_key(5);
    let mut reader =
        Reader::new()
            .add_show(&key, 0, 3, Ended)
            .add_index(&get_identity_key(), 0, &[1]);
    let [first, second] =
        [0, 1].map(|variant| create_stream(&key, START..=START, variant).remove(0).header);
    reader
        .control
        .apply_record(&ControlRecord::Conflict(ConflictProof { first, second }))
        .unwrap();
    assert_eq!(reader.format_statuses(), "SFF-------");
}

#[test]
fn nothing_is_absent_from_a_channel_whose_records_relays_have_dropped() {
    let key = get_identity_key();
    let add_show = |reader: Reader, index| reader.add_show(&key, 20 + 2 * index, 1, Ended);
    let reader = (1..MAX_CHANNEL_RECORD_COUNT as u64).fold(Reader::new(), add_show);
    assert_eq!(reader.resolve_segment(0), SegmentStatus::NotPublished);
    assert_eq!(
        add_show(reader, 0).resolve_segment(0),
        SegmentStatus::Unknown
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// An honest publisher signs broadcasts that each have a length, a following pause and an end. The reader has an old
    /// version of some, and none of others, but the newest is registered.
    #[test]
    fn old_and_missing_records_never_give_a_false_status(
        broadcasts in prop::collection::vec((1..4u64, 0..3u64, any::<bool>(), 0..6u64), 1..6),
        has_read_quorum in any::<bool>(),
    ) {
        let (key, mut reader) = (get_identity_key(), Reader::new());
        reader.context.has_read_quorum = has_read_quorum;
        let (mut offset, mut show, mut previous, mut published) = (0, None, None, Vec::new());
        let (mut has_previous_record, mut min_known_offset) = (true, 0);
        for (index, &(length, pause, ends_show, version)) in broadcasts.iter().enumerate() {
            let id = create_id(offset);
            let close = if ends_show { Ended } else { Interrupted };
            let (count, state) = if version < length { (version, Open) } else { (length, close) };
            let record = create_broadcast_record(&key, NETWORK, id.first_sequence, count, state);
            let record = BroadcastRecord { show: *show.get_or_insert(id), previous: previous.replace(id), ..record };
            let has_record = version < 5 || index + 1 == broadcasts.len();
            if has_record {
                reader = reader.add_record(&key, record);
            } else if !has_previous_record {
                // No record links to the one before, which is unregistered too.
                min_known_offset = offset;
            }
            published.extend(offset..offset + length);
            (offset, has_previous_record) = (offset + length + pause, has_record);
            show = show.filter(|_| !ends_show);
        }
        for offset in 0..offset + 3 {
            match reader.resolve_segment(offset) {
                SegmentStatus::Published(_) => prop_assert!(published.contains(&offset)),
                SegmentStatus::NotPublished => prop_assert!(!published.contains(&offset) || has_read_quorum && offset < min_known_offset),
                status => prop_assert_eq!(status, SegmentStatus::Unknown),
            }
        }
    }
}
