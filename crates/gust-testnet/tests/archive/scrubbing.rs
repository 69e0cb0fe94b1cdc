//! Damage to many records of one disk.

use std::ops::{Range, RangeInclusive};

use gust_swarm::archive::{DiskError, DiskRequest, DiskResponse};

use super::fixture::ArchiveNetwork;
use super::streams::{START, collect_parts, sign_stream};

const SEQUENCES: RangeInclusive<u64> = START - 1199..=START;

/// Makes every read of a segment or a shard in `files` of relay `index` fail.
pub fn damage_files(network: &mut ArchiveNetwork, index: usize, files: Range<u32>) {
    network.set_disk_filter(index, move |request| match *request {
        DiskRequest::Read { token, location } if files.contains(&location.file) => {
            Some(DiskResponse::Read {
                token,
                result: Err(DiskError::Corrupt),
            })
        }
        DiskRequest::ReadShard { token, location } if files.contains(&location.file) => {
            Some(DiskResponse::ShardRead {
                token,
                result: Err(DiskError::Corrupt),
            })
        }
        _ => None,
    });
}

#[test]
fn damaged_minute_is_repaired_within_30_seconds_without_a_reader() {
    let (mut network, parts) = (ArchiveNetwork::start(3), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&[0, 1, 2], &parts);
    damage_files(&mut network, 0, 300..360);
    network.run_for_seconds(30);
    (1..3).for_each(|index| network.crash_relay(index));
    assert_eq!(network.get_relay(0).archive_stats().repaired_count, 60);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}

#[test]
fn only_copy_is_served_again_after_a_transient_read_error() {
    let (mut network, parts) = (ArchiveNetwork::start(1), sign_stream(1, SEQUENCES, 0));
    network.store_parts(&[0], &parts);
    for files in [0..u32::MAX, 0..0] {
        damage_files(&mut network, 0, files);
        network.run_for_seconds(30);
    }
    assert_eq!(network.get_relay(0).archive_stats().segment_count, 1200);
    assert_eq!(collect_parts(&network.fetch_range(SEQUENCES)), parts);
}
