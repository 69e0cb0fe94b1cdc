//! Broadcast records and segment indexes. The channel's key signs whatever decodes, as a thief would.
#![no_main]

use std::time::Duration;

use gust_fuzz::{FIRST_SEQUENCE, FIXTURE};
use gust_log::fixtures::{create_broadcast_record, create_segment_index};
use gust_log::{
    BroadcastRecord, BroadcastSet, BroadcastState, ChannelControl, Hash, ReadContext, SegmentIndex,
    SegmentResolver, SegmentStatus, SessionKey, VerifiedBroadcastRecord, VerifiedSegmentIndex,
};

gust_fuzz::define_target!([create_seed()], check_input);

fn create_seed() -> Vec<u8> {
    let key = SessionKey::from_identity(&FIXTURE.identity);
    let records = [(2, BroadcastState::Open), (9, BroadcastState::Ended)].map(|(count, state)| {
        create_broadcast_record(&key, FIXTURE.network.id(), FIRST_SEQUENCE, count, state)
    });
    let index = create_segment_index(&key, FIRST_SEQUENCE, vec![Hash::default(); 2]);
    postcard::to_vec(&(records.to_vec(), vec![index])).unwrap()
}

fn check_input(input: &[u8]) -> bool {
    let Ok((records, indexes)) =
        postcard::from_bytes::<(Vec<BroadcastRecord>, Vec<SegmentIndex>)>(input)
    else {
        return false;
    };
    let (key, network) = (
        SessionKey::from_identity(&FIXTURE.identity),
        FIXTURE.network.id(),
    );
    let mut set = BroadcastSet::new(FIXTURE.channel);
    for index in indexes {
        if let Ok(index) = VerifiedSegmentIndex::verify(key.sign_record(index), Some(network)) {
            assert!(index.covers(&index));
            set.insert_index(&index).unwrap();
        }
    }
    let records: Vec<_> = (records.into_iter())
        .filter_map(|record| VerifiedBroadcastRecord::verify(key.sign_record(record), network).ok())
        .collect();
    for record in &records {
        set.insert_record(record.clone()).unwrap();
    }
    for record in &records {
        let merged = set.merge_broadcast(record.broadcast, 0).unwrap();
        assert_eq!(merged.progress.merge(&record.progress), merged.progress);
    }
    let control = ChannelControl::new(FIXTURE.channel);
    let context = ReadContext {
        has_read_quorum: true,
        unix_seconds: FIRST_SEQUENCE,
        retention: Duration::ZERO,
    };
    let resolver = SegmentResolver::new(&set, &control, context);
    for record in &records {
        if let Some(sequence) = record.broadcast.compute_sequences(&record.progress).max() {
            assert!(matches!(
                resolver.resolve_segment(sequence),
                SegmentStatus::Published(_) | SegmentStatus::Forked
            ));
        }
    }
    for show in set.list_shows(0) {
        assert_eq!(show.id().to_string().parse(), Ok(show.id()));
        assert!(!show.is_final() || show.is_closed());
        assert!(
            show.last_sequence()
                .is_none_or(|last| last >= show.id().first_sequence)
        );
    }
    !records.is_empty()
}
