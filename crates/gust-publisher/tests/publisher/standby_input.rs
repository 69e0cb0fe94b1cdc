//! A standby keeps only the live input that the primary cannot have published.

use std::time::Duration;

use gust_log::fixtures::create_session_key;
use gust_log::{BroadcastId, LogWriter, PartDraft};
use gust_publisher::*;

use crate::encoder::{Encoder, PART_DURATION};
use crate::network::get_identity;

const PRIMARY_CHUNK_COUNT: u32 = 300;
const CHUNK_COUNT: u32 = 400;

/// Feeds a standby while the primary runs for a minute and then stops. Each chunk repeats its index. Returns the
/// standby, and the indexes in its parts.
fn run_takeover(is_live: bool, chunk_size: usize, keyframe_interval: u32) -> (Encoder, Vec<u32>) {
    let mut standby = Encoder::start();
    let first_sequence = standby.network.now.unix_ms / 1000;
    let key = create_session_key(&get_identity(), 7, first_sequence..=first_sequence + 60);
    let mut primary = LogWriter::new(
        BroadcastId {
            first_sequence,
            nonce: 0,
        },
        None,
    );
    for index in 0..CHUNK_COUNT {
        let now = standby.network.now;
        if index < PRIMARY_CHUNK_COUNT {
            let mut draft = PartDraft {
                capture_time_ms: now.unix_ms,
                ..PartDraft::default()
            };
            draft.flags.is_last = index % 5 == 4;
            standby
                .network
                .insert_part(2, primary.append_part(&key, draft).unwrap());
        }
        assert!(standby.publisher.is_accepting_input(), "chunk {index}");
        standby.push_chunk(Chunk {
            is_live,
            is_keyframe: index % keyframe_interval == 0,
            init: Some("init".into()),
            ..Chunk::from_bytes(index.to_le_bytes().repeat(chunk_size / 4), now.instant)
        });
        standby.run_for(PART_DURATION);
    }
    standby.run_for(Duration::from_secs(1));
    let payloads = standby.parts.iter().map(|part| part.payload.bytes());
    let words = payloads.flat_map(|bytes| bytes.as_chunks().0);
    let mut indexes = Vec::from_iter(words.copied().map(u32::from_le_bytes));
    indexes.dedup();
    (standby, indexes)
}

#[test]
fn a_takeover_starts_at_the_last_keyframe_that_the_primary_has_covered() {
    let (standby, indexes) = run_takeover(true, 1000, 10);
    assert_eq!(
        indexes,
        Vec::from_iter(PRIMARY_CHUNK_COUNT - 10..CHUNK_COUNT)
    );
    let first = standby.parts.iter().find(|part| !part.payload.is_empty());
    assert!(first.unwrap().header.flags.is_keyframe);
    assert!(
        standby
            .list_warnings()
            .contains(&PublisherWarning::InputSuperseded)
    );
}

#[test]
fn a_keyframe_interval_that_exceeds_the_queue_holds_back_no_live_input() {
    let (_, indexes) = run_takeover(true, 64_000, 150);
    assert_eq!(indexes, Vec::from_iter(PRIMARY_CHUNK_COUNT..CHUNK_COUNT));
}

#[test]
fn input_that_is_not_live_is_published_whole_after_the_wait() {
    let (_, indexes) = run_takeover(false, 1000, 10);
    assert_eq!(indexes, Vec::from_iter(0..CHUNK_COUNT));
}
