//! A publisher's spool file and journal. Recovery yields a prefix of the parts that were signed.
#![no_main]

#[allow(dead_code, reason = "the target uses part of the module")]
#[path = "../../crates/gust-net/src/files.rs"]
mod files;

#[allow(dead_code, reason = "the target uses part of the module")]
#[path = "../../crates/gust-net/src/client/state_directory.rs"]
mod state_directory;

#[path = "../../crates/gust-net/src/client/journal_files.rs"]
mod journal_files;

#[path = "../../crates/gust-net/src/client/spread_directory.rs"]
mod spread_directory;

#[path = "../../crates/gust-net/src/client/sync_thread.rs"]
mod sync_thread;

use std::fs;
use std::path::{Path, PathBuf};

use gust_fuzz::{FIRST_SEQUENCE, FIXTURE};
use gust_publisher::{DiskRequest, JournalEntry};
use state_directory::{StateDirectory, get_channel_directory};

gust_fuzz::define_target!(
    [create_seed(1), create_seed(5), create_journal_seed()],
    check_input
);

fn check_input(input: &[u8]) -> bool {
    let root = tempfile::tempdir().unwrap();
    for path in [get_segment_path(root.path()), get_journal_path(root.path())] {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, input).unwrap();
    }
    let Some(mut directory) = open_directory(root.path()) else {
        return false;
    };
    let parts = directory
        .execute_request(DiskRequest::ReadSegment(FIRST_SEQUENCE))
        .unwrap()
        .parts;
    assert!(FIXTURE.parts.starts_with(&parts));
    !parts.is_empty() || input.starts_with(b"GUSTJRNL")
}

fn create_seed(part_count: usize) -> Vec<u8> {
    let root = tempfile::tempdir().unwrap();
    let mut directory = open_directory(root.path()).unwrap();
    for part in &FIXTURE.parts[..part_count] {
        directory.execute_request(DiskRequest::AppendPart(part.clone()));
    }
    fs::read(get_segment_path(root.path())).unwrap()
}

fn create_journal_seed() -> Vec<u8> {
    let root = tempfile::tempdir().unwrap();
    let entry = JournalEntry::VouchedThrough(FIRST_SEQUENCE);
    open_directory(root.path())
        .unwrap()
        .execute_request(DiskRequest::AppendJournal(entry));
    fs::read(get_journal_path(root.path())).unwrap()
}

fn get_journal_path(root: &Path) -> PathBuf {
    let authority = FIXTURE.network.authorities[0];
    get_channel_directory(root, FIXTURE.channel)
        .join(format!("journal-{authority:.16}/0000000000.journal"))
}

fn open_directory(root: &Path) -> Option<StateDirectory> {
    Some(
        StateDirectory::open(root, FIXTURE.channel, &FIXTURE.network)
            .ok()?
            .0,
    )
}

fn get_segment_path(root: &Path) -> PathBuf {
    let authority = FIXTURE.network.authorities[0];
    get_channel_directory(root, FIXTURE.channel)
        .join(format!("spool-{authority:.16}/{FIRST_SEQUENCE}.segment"))
}
