//! Recovery from a segment file, its index, its statements, its shards and the clock file, then a
//! read of every segment and shard.
//!
//! With checksums as found, a read yields the stored parts or an error. An odd first byte has the
//! checksums recomputed, so that mutations reach the decoders behind them.
#![no_main]

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use gust_fuzz::FIXTURE;
use gust_store::{SegmentStore, StoreOptions};
use gust_swarm::archive::{DiskRequest, DiskResponse, Recovered};
use gust_wire::{Block, SHARD_COUNT, Shard};

const FILE_NAMES: [&str; 3] = [
    "segments/clock",
    "segments/0000000000.index",
    "segments/0000000000.segments",
];
/// They get the same content as the clock file.
const SIDE_FILE_NAMES: [&str; 2] = [
    "segments/0000000000.statements",
    "segments/0000000000.shards",
];
/// Offsets in a record header; see `docs/storage.md`.
const LENGTH_OFFSET: usize = 99;
const BODY_CHECKSUM_OFFSET: usize = 103;
const RECORD_HEADER_LENGTH: usize = 111;

gust_fuzz::define_target!(create_seeds(), |input| read_store(input)
    .is_some_and(|count| count > 0));

/// Returns the number of readable segments.
fn read_store(input: &[u8]) -> Option<usize> {
    let ((selector, clock, index), segments) =
        postcard::take_from_bytes::<(u8, Vec<u8>, Vec<u8>)>(input).ok()?;
    let mut files = [clock, index, segments.to_vec()];
    let has_new_checksums = selector % 2 == 1;
    if has_new_checksums {
        files
            .iter_mut()
            .for_each(|file| update_record_checksums(file));
        files[..2]
            .iter_mut()
            .for_each(|file| update_trailing_checksum(file));
    }
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("segments")).unwrap();
    for name in SIDE_FILE_NAMES {
        fs::write(directory.path().join(name), &files[0]).unwrap();
    }
    for (name, content) in FILE_NAMES.iter().zip(files) {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let (store, recovered, responses) = open_store(directory.path())?;
    for (_, location) in recovered.shards {
        store.submit(DiskRequest::ReadShard { token: 0, location });
        if let Ok(DiskResponse::ShardRead {
            result: Ok(shard), ..
        }) = responses.recv()
            && shard.verify(gust_log::NetworkId([0; 32])).is_ok()
        {
            assert!(create_shards().contains(&shard));
        }
    }
    let mut readable_count = 0;
    for segment in recovered.segments {
        store.submit(DiskRequest::Read {
            token: 0,
            location: segment.location,
        });
        if let DiskResponse::Read {
            result: Ok(parts), ..
        } = responses.recv().unwrap()
        {
            assert!(
                has_new_checksums || FIXTURE.parts.chunks(5).any(|stored| stored[..2] == parts)
            );
            readable_count += 1;
        }
    }
    Some(readable_count)
}

fn update_record_checksums(file: &mut [u8]) {
    for offset in 0..file.len().saturating_sub(RECORD_HEADER_LENGTH - 1) {
        let (header, rest) = file[offset..].split_at_mut(RECORD_HEADER_LENGTH);
        if header.starts_with(b"GREC") {
            let length = u32::from_le_bytes(*header[LENGTH_OFFSET..].first_chunk().unwrap());
            if let Some(body) = rest.get(..(length as usize).saturating_sub(RECORD_HEADER_LENGTH)) {
                header[BODY_CHECKSUM_OFFSET..][..4]
                    .copy_from_slice(&crc32fast::hash(body).to_le_bytes());
            }
            update_trailing_checksum(header);
        }
    }
}

fn update_trailing_checksum(bytes: &mut [u8]) {
    if let Some((content, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = crc32fast::hash(content).to_le_bytes();
    }
}

fn open_store(directory: &Path) -> Option<(SegmentStore, Recovered, Receiver<DiskResponse>)> {
    let (sender, responses) = mpsc::channel();
    let send_response = move |response| drop(sender.send(response));
    let (store, recovered) =
        SegmentStore::open(directory, StoreOptions::new(1 << 30), send_response).ok()?;
    Some((store, recovered, responses))
}

fn create_shards() -> Vec<Shard> {
    let holders = [gust_log::fixtures::derive_key("holder", 0)
        .public_key()
        .into(); SHARD_COUNT];
    let segments = [FIXTURE.parts[..2].to_vec()];
    Block::sign_blocks(&FIXTURE.session_key, &segments, &holders, Vec::new())[0]
        .to_shards()
        .unwrap()
}

fn create_seeds() -> [Vec<u8>; 6] {
    let directory = tempfile::tempdir().unwrap();
    let (store, ..) = open_store(directory.path()).unwrap();
    for parts in FIXTURE.parts.chunks(5) {
        store.submit(DiskRequest::Write {
            token: 0,
            clock_seconds: 1,
            parts: parts[..2].to_vec(),
            options: Default::default(),
        });
    }
    store.submit(DiskRequest::WriteStatement {
        token: 0,
        can_use_reserve: false,
        clock_seconds: 1,
        statement: gust_log::Statement::sign_seal(
            &FIXTURE.session_key,
            FIXTURE.parts[1].header.link(),
        ),
    });
    store.submit(DiskRequest::WriteShard {
        token: 0,
        clock_seconds: 1,
        shard: Box::new(create_shards().remove(0)),
    });
    store.submit(DiskRequest::Expire {
        clock_seconds: 2,
        cutoff_seconds: 0,
    });
    drop(store);
    let [clock, index, segments] =
        FILE_NAMES.map(|name| fs::read(directory.path().join(name)).unwrap());
    // Shards are evictable, and so start another file number.
    let [statements, shards] = [SIDE_FILE_NAMES[0], "segments/0000000001.shards"]
        .map(|name| fs::read(directory.path().join(name)).unwrap());
    [
        (0_u8, &clock, &index[..]),
        (1, &clock, &index),
        (0, &clock, &[]),
        (1, &clock, &[]),
        (0, &statements, &index),
        (0, &shards, &index),
    ]
    .map(|(selector, clock, index)| {
        [
            postcard::to_vec(&(selector, clock, index)).unwrap(),
            segments.clone(),
        ]
        .concat()
    })
}
