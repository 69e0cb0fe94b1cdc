//! Signed streams and statements of the test channel.

use std::ops::RangeInclusive;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{ChannelId, ControlRecord, Part, Revocation, Signed, Statement};
use gust_viewer::fetch::FetchItem;
use gust_wire::ArchiveMessage;

/// The wall clock when a test starts, in seconds.
pub const START: u64 = gust_testnet::START_SECONDS;

pub fn get_channel() -> ChannelId {
    derive_key("channel", 0).public_key().into()
}

/// Signs one broadcast of five parts per sequence with the key numbered `serial`.
pub fn sign_stream(serial: u64, sequences: RangeInclusive<u64>, variant: u32) -> Vec<Part> {
    let key = create_session_key(
        &derive_key("channel", 0),
        serial,
        START - 40_000..=START + 40_000,
    );
    create_stream(&key, sequences, variant)
}

/// Signs a broadcast of `segment_count` segments of 250 KB that ends at [`START`].
pub fn sign_large_stream(segment_count: u64) -> Vec<Part> {
    sign_sized_stream(segment_count, 5)
}

/// The same with `part_count` parts of 50 KB in each segment.
pub fn sign_sized_stream(segment_count: u64, part_count: u64) -> Vec<Part> {
    let first_sequence = START + 1 - segment_count;
    let key = create_session_key(&derive_key("channel", 0), 1, first_sequence..=START);
    let broadcast = gust_log::BroadcastId {
        first_sequence,
        nonce: 0,
    };
    let mut writer = gust_log::LogWriter::new(broadcast, None);
    let payload = gust_log::Payload::new(vec![7; 50_000]);
    let drafts = (0..part_count * segment_count).map(|index| gust_log::PartDraft {
        payload: payload.clone(),
        flags: gust_log::PartFlags {
            is_last: index % part_count == part_count - 1,
            ..Default::default()
        },
        ..Default::default()
    });
    drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect()
}

/// Seals the segment that ends with `parts`, with the key numbered `serial`.
pub fn sign_seal(serial: u64, parts: &[Part]) -> ArchiveMessage {
    let key = create_session_key(&derive_key("channel", 0), serial, 0..=0);
    ArchiveMessage::Statement(Statement::sign_seal(
        &key,
        parts[parts.len() - 1].header.link(),
    ))
}

/// Vouches for the complete segments in `parts`, with the key numbered `serial`.
pub fn sign_vouches(serial: u64, parts: &[Part]) -> Vec<ArchiveMessage> {
    let key = create_session_key(&derive_key("channel", 0), serial, 0..=0);
    let last_parts = parts.iter().filter(|part| part.header.flags.is_last);
    let links: Vec<_> = last_parts.map(|part| part.header.link()).collect();
    let vouches = Statement::sign_vouches(&key, &links);
    vouches.into_iter().map(ArchiveMessage::Statement).collect()
}

/// Returns the parts of every branch of `items`, one list for each branch.
pub fn collect_branches(items: &[FetchItem]) -> Vec<Vec<Part>> {
    let mut branches = Vec::new();
    for item in items {
        if let FetchItem::Segment(segment) = item {
            for branch in segment.rivals.iter().chain([segment]) {
                branches.push(branch.parts.iter().map(|part| part.to_part()).collect());
            }
        }
    }
    branches
}

pub fn sign_revocation(floor: u64) -> ControlRecord {
    ControlRecord::Revocation(Signed::sign(
        Revocation {
            channel: get_channel(),
            floor,
        },
        &derive_key("channel", 0),
    ))
}

/// Returns the parts of `items`, which must all be segments.
#[track_caller]
pub fn collect_parts(items: &[FetchItem]) -> Vec<Part> {
    let mut parts = Vec::new();
    for item in items {
        let FetchItem::Segment(segment) = item else {
            panic!("expected a segment: {item:?}")
        };
        parts.extend(segment.parts.iter().map(|part| part.to_part()));
    }
    parts
}
