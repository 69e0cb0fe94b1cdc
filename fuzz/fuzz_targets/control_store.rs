//! A damaged control database. The store opens, yields only records that were written, and stores new ones.
//!
//! A database is too large to be the input. The first byte selects one that was closed or one that was
//! not, and every further four bytes are an edit: an index into the bytes of its used pages, and a value.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use gust_fuzz::FIXTURE;
use gust_log::ControlRecord;
use gust_store::{CONTROL_FILE_NAME, ControlStore};

const BLOCK_SIZE: usize = 256;

static RECORDS: LazyLock<Vec<ControlRecord>> = LazyLock::new(|| {
    let relays = FIXTURE.relays.iter();
    relays
        .map(|(_, relay)| ControlRecord::Advertisement(relay.clone()))
        .collect()
});
static DATABASES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(create_databases);

gust_fuzz::define_target!([[0; 5], [1; 5]], check_input);

fn check_input(input: &[u8]) -> bool {
    // The store catches the panics of redb, but the hook of libFuzzer aborts first. An uncaught panic still aborts.
    drop(std::panic::take_hook());
    let Some((&selector, edits)) = input.split_first() else {
        return false;
    };
    let mut database = DATABASES[usize::from(selector % 2)].clone();
    let mut used_blocks: Vec<&mut [u8]> = database
        .chunks_exact_mut(BLOCK_SIZE)
        .filter(|block| **block != [0; BLOCK_SIZE])
        .collect();
    for &[low, high, offset, value] in edits.as_chunks().0 {
        let index = usize::from(u16::from_le_bytes([low, high])) % used_blocks.len();
        used_blocks[index][usize::from(offset)] = value;
    }
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(CONTROL_FILE_NAME), database).unwrap();

    let mut store = ControlStore::open(directory.path()).unwrap();
    let records = store.load_records().unwrap();
    assert!(records.iter().all(|record| RECORDS.contains(record)));
    let revocation = [FIXTURE.sign_revocation(1)];
    store.write_records(&revocation).unwrap();
    drop(store);
    let store = ControlStore::open(directory.path()).unwrap();
    assert!(store.load_records().unwrap().contains(&revocation[0]));
    true
}

fn create_databases() -> [Vec<u8>; 2] {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(CONTROL_FILE_NAME);
    let mut store = ControlStore::open(directory.path()).unwrap();
    for records in RECORDS.chunks(2) {
        store.write_records(records).unwrap();
    }
    let open_database = fs::read(&path).unwrap();
    drop(store);
    [fs::read(&path).unwrap(), open_database]
}
