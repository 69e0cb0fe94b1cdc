//! Durability, recovery, the quota and expiry of the segment store.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Part, Statement};
use gust_store::{
    FileSystem, OsFileSystem, SegmentStore, SegmentStoreError, StoreOptions, WritableFile,
};
use gust_swarm::archive::{
    DiskError, DiskRequest, DiskResponse, Location, OutageLog, Recovered, WriteClass, WriteOptions,
};
use gust_wire::{Block, SHARD_COUNT, Shard};
use tempfile::TempDir;

const FIRST_FILE: &str = "segments/0000000000.segments";
const FIRST_INDEX: &str = "segments/0000000000.index";

struct TestStore {
    store: SegmentStore,
    responses: mpsc::Receiver<DiskResponse>,
    recovered: Recovered,
}

impl TestStore {
    fn open(directory: &Path) -> Self {
        Self::open_with(directory, StoreOptions::new(u64::MAX))
    }

    fn open_with(directory: &Path, options: StoreOptions) -> Self {
        let (sender, responses) = mpsc::channel();
        let (store, recovered) = SegmentStore::open(directory, options, move |response| {
            sender.send(response).unwrap()
        })
        .unwrap();
        Self {
            store,
            responses,
            recovered,
        }
    }

    fn write_segment(&self, parts: &[Part], clock_seconds: u64) -> Result<Location, DiskError> {
        self.store.submit(DiskRequest::Write {
            token: 1,
            clock_seconds,
            parts: parts.to_vec(),
            options: Default::default(),
        });
        let Ok(DiskResponse::Written { token: 1, result }) = self.responses.recv() else {
            panic!("expected Written")
        };
        result
    }

    fn read_segment(&self, location: Location) -> Result<Vec<Part>, DiskError> {
        self.store.submit(DiskRequest::Read { token: 2, location });
        let Ok(DiskResponse::Read { token: 2, result }) = self.responses.recv() else {
            panic!("expected Read")
        };
        result
    }

    fn write_shard(&self, shard: &Shard) -> Result<Location, DiskError> {
        let shard = Box::new(shard.clone());
        self.store.submit(DiskRequest::WriteShard {
            token: 3,
            clock_seconds: 5,
            shard,
        });
        let Ok(DiskResponse::ShardWritten { token: 3, result }) = self.responses.recv() else {
            panic!("expected ShardWritten")
        };
        result
    }

    fn read_recovered_shards(&self) -> Vec<Shard> {
        let read_shard = |&(_, location)| {
            self.store
                .submit(DiskRequest::ReadShard { token: 4, location });
            let Ok(DiskResponse::ShardRead { token: 4, result }) = self.responses.recv() else {
                panic!("expected ShardRead")
            };
            *result.unwrap()
        };
        self.recovered.shards.iter().map(read_shard).collect()
    }

    fn read_recovered(&self) -> Vec<Vec<Part>> {
        self.recovered
            .segments
            .iter()
            .map(|segment| self.read_segment(segment.location).unwrap())
            .collect()
    }
}

/// Tracks synced lengths, and fails one operation.
#[derive(Clone, Debug, Default)]
struct FaultyDisk(Arc<Mutex<DiskState>>);

#[derive(Debug, Default)]
struct DiskState {
    operation_count: usize,
    failing_operation: Option<usize>,
    free_bytes: Option<u64>,
    /// Each file's synced length, and whether its directory entry is synced.
    files: BTreeMap<PathBuf, (u64, bool)>,
}

struct FaultyFile {
    disk: FaultyDisk,
    path: PathBuf,
    file: File,
    /// As on Linux, the data of a failed fsync is lost even if a later one succeeds.
    has_lost_pages: bool,
}

impl FaultyDisk {
    fn to_options(&self) -> StoreOptions {
        StoreOptions {
            quota_bytes: u64::MAX,
            file_system: Arc::new(self.clone()),
        }
    }

    fn start_operation(&self) -> io::Result<()> {
        let mut state = self.0.lock().unwrap();
        state.operation_count += 1;
        if state.failing_operation == Some(state.operation_count) {
            Err(io::Error::other("injected"))
        } else {
            Ok(())
        }
    }

    /// Returns a data directory with what a power loss at this moment would leave.
    fn copy_durable_state(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        fs::create_dir(directory.path().join("segments")).unwrap();
        for (path, &(length, _)) in self
            .0
            .lock()
            .unwrap()
            .files
            .iter()
            .filter(|(_, (_, is_linked))| *is_linked)
        {
            fs::write(
                directory
                    .path()
                    .join("segments")
                    .join(path.file_name().unwrap()),
                &fs::read(path).unwrap()[..length as usize],
            )
            .unwrap();
        }
        directory
    }
}

impl FileSystem for FaultyDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        self.start_operation()?;
        self.0
            .lock()
            .unwrap()
            .files
            .insert(path.to_owned(), (0, false));
        Ok(Box::new(FaultyFile {
            disk: self.clone(),
            path: path.to_owned(),
            file: File::create(path)?,
            has_lost_pages: false,
        }))
    }

    fn measure_free_bytes(&self, _: &Path) -> u64 {
        self.0.lock().unwrap().free_bytes.unwrap_or(u64::MAX)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.lock().unwrap().files.remove(path);
        fs::remove_file(path)
    }

    fn sync_path(&self, _: &Path) -> io::Result<()> {
        self.start_operation()?;
        self.0
            .lock()
            .unwrap()
            .files
            .values_mut()
            .for_each(|(_, is_linked)| *is_linked = true);
        Ok(())
    }
}

impl WritableFile for FaultyFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (first_half, second_half) = bytes.split_at(bytes.len() / 2);
        self.file.write_all(first_half)?;
        self.disk.start_operation()?;
        self.file.write_all(second_half)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.disk
            .start_operation()
            .inspect_err(|_| self.has_lost_pages = true)?;
        if !self.has_lost_pages {
            self.disk
                .0
                .lock()
                .unwrap()
                .files
                .get_mut(&self.path)
                .unwrap()
                .0 = self.file.metadata()?.len();
        }
        Ok(())
    }
}

fn create_segments(count: u64) -> Vec<Vec<Part>> {
    let key = create_session_key(&derive_key("channel", 0), 1, 1..=count);
    create_stream(&key, 1..=count, 0)
        .chunks(5)
        .map(<[Part]>::to_vec)
        .collect()
}

fn create_store(segments: &[Vec<Part>]) -> (TempDir, Vec<Location>) {
    let directory = TempDir::new().unwrap();
    let store = TestStore::open(directory.path());
    (
        directory,
        segments
            .iter()
            .map(|parts| store.write_segment(parts, 0).unwrap())
            .collect(),
    )
}

fn invert_byte(path: &Path, offset: u32) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset as usize] ^= 0xff;
    fs::write(path, bytes).unwrap();
}

#[test]
fn acknowledged_writes_survive_power_loss_after_any_failed_operation() {
    let segments = create_segments(8);
    for failing_operation in 3..30 {
        let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
        let store = TestStore::open_with(directory.path(), disk.to_options());
        disk.0.lock().unwrap().failing_operation = Some(failing_operation);
        let mut acknowledged = Vec::new();
        for (index, parts) in segments.iter().enumerate() {
            if index == 4 {
                store.store.submit(DiskRequest::Expire {
                    clock_seconds: 1,
                    cutoff_seconds: 0,
                });
            }
            acknowledged.extend(store.write_segment(parts, 0).map(|_| parts.clone()));
            let remains = disk.copy_durable_state();
            let recovered =
                TestStore::open_with(remains.path(), FaultyDisk::default().to_options())
                    .read_recovered();
            assert_eq!(
                recovered, acknowledged,
                "operation {failing_operation}, segment {index}"
            );
        }
        assert!(acknowledged.len() >= 7, "operation {failing_operation}");
    }
}

#[test]
fn torn_tail_is_ignored_and_never_appended_to() {
    let segments = create_segments(3);
    for (cut_length, has_index) in [
        (1, false),
        (50, false),
        (111, false),
        (700, false),
        (700, true),
    ] {
        let (directory, locations) = create_store(&segments[..2]);
        let file = File::options()
            .write(true)
            .open(directory.path().join(FIRST_FILE))
            .unwrap();
        file.set_len(u64::from(locations[1].offset) + cut_length)
            .unwrap();
        if !has_index {
            fs::remove_file(directory.path().join(FIRST_INDEX)).unwrap();
        }
        assert_eq!(
            TestStore::open(directory.path())
                .write_segment(&segments[2], 0)
                .unwrap()
                .file,
            1
        );
        assert_eq!(
            TestStore::open(directory.path()).read_recovered(),
            [&segments[0][..], &segments[2]]
        );
    }
}

#[test]
fn corrupt_record_is_never_returned_and_spares_its_neighbours() {
    let segments = create_segments(3);
    for offset in [0, 40, 100, 111, 900] {
        let (directory, locations) = create_store(&segments);
        invert_byte(
            &directory.path().join(FIRST_FILE),
            locations[1].offset + offset,
        );
        assert_eq!(
            TestStore::open(directory.path()).read_segment(locations[1]),
            Err(DiskError::Corrupt)
        );
        invert_byte(&directory.path().join(FIRST_INDEX), 30);
        invert_byte(&directory.path().join(FIRST_FILE), 9);
        assert_eq!(
            TestStore::open(directory.path()).read_recovered(),
            [&segments[0][..], &segments[2]],
            "offset {offset}"
        );
    }
}

#[test]
fn full_store_has_a_reserve_for_statements_within_its_quota() {
    const QUOTA_BYTES: u64 = 600_000;
    let directory = TempDir::new().unwrap();
    let store = TestStore::open_with(directory.path(), StoreOptions::new(QUOTA_BYTES));
    let segments = create_segments(800);
    assert!((segments.iter()).any(|parts| store.write_segment(parts, 5) == Err(DiskError::Full)));
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=0);
    let [_, reserved_count] = [false, true].map(|can_use_reserve| {
        let write_statement = |&token: &u64| {
            store.store.submit(DiskRequest::WriteStatement {
                token,
                can_use_reserve,
                clock_seconds: 5,
                statement: Statement::sign_seal(&key, segments[0][0].header.link()),
            });
            let response = store.responses.recv().unwrap();
            matches!(
                response,
                DiskResponse::StatementWritten { result: Ok(_), .. }
            )
        };
        (0..100).take_while(write_statement).count()
    });
    assert!(reserved_count > 0);
    let files = fs::read_dir(directory.path().join("segments")).unwrap();
    let lengths = files.map(|entry| entry.unwrap().metadata().unwrap().len());
    assert!(lengths.sum::<u64>() <= QUOTA_BYTES);
}

#[test]
fn store_above_its_quota_takes_a_bounded_amount_of_statements_across_restarts() {
    let (directory, segments) = (TempDir::new().unwrap(), create_segments(800));
    let open_store =
        |quota_bytes| TestStore::open_with(directory.path(), StoreOptions::new(quota_bytes));
    let store = open_store(600_000);
    assert!((segments.iter()).any(|parts| store.write_segment(parts, 5) == Err(DiskError::Full)));
    drop(store);
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=0);
    let counts = [false, true, true].map(|can_use_reserve| {
        let store = open_store(500_000);
        let write_statement = |&token: &u64| {
            store.store.submit(DiskRequest::WriteStatement {
                token,
                can_use_reserve,
                clock_seconds: 5,
                statement: Statement::sign_seal(&key, segments[0][0].header.link()),
            });
            let response = store.responses.recv().unwrap();
            matches!(
                response,
                DiskResponse::StatementWritten { result: Ok(_), .. }
            )
        };
        (0..1000).take_while(write_statement).count()
    });
    assert!(matches!(counts, [0, 100..1000, 0]), "{counts:?}");
    let files = fs::read_dir(directory.path().join("segments")).unwrap();
    let lengths = files.map(|entry| entry.unwrap().metadata().unwrap().len());
    assert!(lengths.sum::<u64>() <= 600_000 + 600_000 / 16);
}

#[test]
fn quota_is_hard_across_restarts_until_files_expire() {
    const QUOTA_BYTES: u64 = 20_000;
    let (directory, segments) = (TempDir::new().unwrap(), create_segments(20));
    let open_store = || TestStore::open_with(directory.path(), StoreOptions::new(QUOTA_BYTES));
    let stored_count = segments
        .iter()
        .take_while(|parts| open_store().write_segment(parts, 5).is_ok())
        .count();
    let used_bytes: u64 = fs::read_dir(directory.path().join("segments"))
        .unwrap()
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .sum();
    assert!(
        (QUOTA_BYTES - 3000..=QUOTA_BYTES).contains(&used_bytes),
        "{used_bytes}"
    );

    let store = open_store();
    store.store.submit(DiskRequest::Expire {
        clock_seconds: 100,
        cutoff_seconds: 5,
    });
    assert_eq!(
        store.write_segment(&segments[19], 100),
        Err(DiskError::Full)
    );
    assert_eq!(store.read_recovered(), segments[..stored_count]);
    store.store.submit(DiskRequest::Expire {
        clock_seconds: 101,
        cutoff_seconds: 6,
    });
    assert!(
        matches!(store.responses.recv(), Ok(DiskResponse::Expired { last_file }) if last_file as usize == stored_count - 1)
    );
    store.write_segment(&segments[19], 101).unwrap();
    store.store.submit(DiskRequest::Expire {
        clock_seconds: 160,
        cutoff_seconds: 65,
    });
    drop(store);

    let store = open_store();
    assert_eq!(
        (store.read_recovered(), store.recovered.clock_seconds),
        (segments[19..].to_vec(), 160)
    );
}

#[test]
fn index_survives_a_power_loss_beside_a_seal() {
    let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
    let last = create_segments(1).remove(0)[0].header.link();
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=0);
    let index =
        gust_log::fixtures::create_segment_index(&key, last.position.sequence, vec![last.hash; 64]);
    let statements = [
        Statement::Index(key.sign_record(index)),
        Statement::sign_seal(&key, last),
    ];
    let store = TestStore::open_with(directory.path(), disk.to_options());
    for statement in statements.clone() {
        store.store.submit(DiskRequest::WriteStatement {
            token: 0,
            can_use_reserve: false,
            clock_seconds: 10,
            statement,
        });
    }
    drop(store);
    let directory = disk.copy_durable_state();
    assert_eq!(
        TestStore::open(directory.path()).recovered.statements,
        statements.map(|statement| (0, statement))
    );
}

#[test]
fn statements_survive_a_power_loss_and_expire_with_their_segment() {
    let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
    let parts = create_segments(1).remove(0);
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=0);
    let statement = Statement::sign_seal(&key, parts[0].header.link());
    let expire = |cutoff_seconds| DiskRequest::Expire {
        clock_seconds: 100,
        cutoff_seconds,
    };
    let store = TestStore::open_with(directory.path(), disk.to_options());
    store.write_segment(&parts[..1], 10).unwrap();
    for _ in 0..2 {
        store.store.submit(expire(10));
        store.store.submit(DiskRequest::WriteStatement {
            token: 0,
            can_use_reserve: false,
            clock_seconds: 10,
            statement: statement.clone(),
        });
    }
    drop(store);

    let directory = disk.copy_durable_state();
    let torn_path = directory.path().join("segments/0000000002.statements");
    let torn_file = File::options().write(true).open(torn_path).unwrap();
    torn_file.set_len(100).unwrap();
    let corrupt_directory = disk.copy_durable_state();
    let path = corrupt_directory
        .path()
        .join("segments/0000000001.statements");
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(
        TestStore::open(corrupt_directory.path())
            .recovered
            .statements,
        [(2, statement.clone())]
    );
    let store = TestStore::open(directory.path());
    assert_eq!(store.recovered.statements, [(1, statement)]);
    store.store.submit(expire(11));
    drop(store);
    assert_eq!(TestStore::open(directory.path()).recovered.statements, []);
    assert_eq!(
        fs::read_dir(directory.path().join("segments"))
            .unwrap()
            .count(),
        1
    );
}

#[test]
fn each_further_part_of_a_segment_takes_about_110_bytes_beside_its_payload() {
    let parts = create_segments(1).remove(0);
    let (_directory, locations) = create_store(&[parts[..1].to_vec(), parts.clone()]);
    let payload_length: usize = parts[1..].iter().map(|part| part.payload.len()).sum();
    let added_length = (locations[1].length - locations[0].length) as usize - payload_length;
    assert!(added_length <= 4 * 110, "{added_length} bytes");
}

#[test]
fn newer_format_version_is_an_error() {
    let (directory, _) = create_store(&[]);
    let header = b"GUSTSEGS\x03\0\0\0";
    fs::write(
        directory.path().join(FIRST_FILE),
        [&header[..], &crc32fast::hash(header).to_le_bytes()].concat(),
    )
    .unwrap();
    let result = SegmentStore::open(directory.path(), StoreOptions::new(u64::MAX), drop);
    assert!(matches!(
        result,
        Err(SegmentStoreError::UnsupportedVersion { version: 3, .. })
    ));
}

fn create_shards() -> Vec<Shard> {
    let key = create_session_key(&derive_key("identity", 0), 1, 1..=100);
    let holders = [derive_key("holder", 0).public_key().into(); SHARD_COUNT];
    Block::sign_blocks(&key, &create_segments(8), &holders, Vec::new())[0]
        .to_shards()
        .unwrap()
}

#[test]
fn acknowledged_shards_survive_power_loss_after_any_failed_operation() {
    let shards = create_shards();
    for failing_operation in 3..24 {
        let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
        let store = TestStore::open_with(directory.path(), disk.to_options());
        disk.0.lock().unwrap().failing_operation = Some(failing_operation);
        let mut acknowledged = Vec::new();
        for shard in &shards[..6] {
            acknowledged.extend(store.write_shard(shard).map(|_| shard.clone()));
            let remains = disk.copy_durable_state();
            let recovered =
                TestStore::open_with(remains.path(), FaultyDisk::default().to_options())
                    .read_recovered_shards();
            assert!(recovered == acknowledged, "operation {failing_operation}");
        }
        assert!(acknowledged.len() >= 5, "operation {failing_operation}");
    }
}

#[test]
fn shards_are_evicted_before_a_save_is_refused() {
    let (segments, shards) = (create_segments(40), create_shards());
    let count_saves = |shard_count: usize, is_closed: bool| {
        let directory = TempDir::new().unwrap();
        let open_store = || TestStore::open_with(directory.path(), StoreOptions::new(40_000));
        let store = open_store();
        for shard in &shards[..shard_count] {
            store.write_shard(shard).unwrap();
        }
        if is_closed {
            store.store.submit(DiskRequest::Expire {
                clock_seconds: 5,
                cutoff_seconds: 0,
            });
        }
        for parts in &segments {
            let (parts, options) = (parts.clone(), WriteOptions::default());
            store.store.submit(DiskRequest::Write {
                token: 1,
                clock_seconds: 5,
                parts,
                options,
            });
        }
        drop(store.store);
        let is_eviction = |response| {
            matches!(
                response,
                DiskResponse::Evicted {
                    first_file: 0,
                    last_file: 0
                }
            )
        };
        assert_eq!(store.responses.iter().any(is_eviction), shard_count > 0);
        let store = open_store();
        assert_eq!(store.recovered.shards, []);
        store.read_recovered().len()
    };
    assert_eq!(
        [count_saves(2, false), count_saves(2, true)],
        [count_saves(0, false); 2]
    );
}

#[test]
fn shards_and_supplementary_copies_of_any_run_are_evicted_before_a_save_is_refused() {
    let (segments, shards) = (create_segments(100), create_shards());
    let list_saved = |evictable_count: usize, is_restarted: bool| {
        let directory = TempDir::new().unwrap();
        let open_store = || TestStore::open_with(directory.path(), StoreOptions::new(60_000));
        let submit_write = |store: &TestStore, parts: &[Part], class| {
            store.store.submit(DiskRequest::Write {
                token: 1,
                clock_seconds: 5,
                parts: parts.to_vec(),
                options: WriteOptions {
                    class,
                    ..Default::default()
                },
            })
        };
        let mut store = open_store();
        store.write_segment(&segments[0], 5).unwrap();
        for (shard, parts) in shards[..evictable_count].iter().zip(&segments[98..]) {
            store.write_shard(shard).unwrap();
            submit_write(&store, parts, WriteClass::Supplementary);
            assert!(matches!(
                store.responses.recv(),
                Ok(DiskResponse::Written { result: Ok(_), .. })
            ));
        }
        let flags = [FIRST_FILE, "segments/0000000001.segments"]
            .map(|name| SegmentStore::is_evictable(&directory.path().join(name)));
        assert_eq!(flags, [false, evictable_count > 0]);
        if is_restarted {
            drop(store);
            store = open_store();
            let recovered = store.recovered.segments.iter();
            assert_eq!(
                recovered.filter(|segment| segment.is_evictable).count(),
                evictable_count
            );
        }
        for parts in &segments[1..98] {
            submit_write(&store, parts, WriteClass::Required);
        }
        drop(store);
        open_store().read_recovered()
    };
    for is_restarted in [false, true] {
        let expected = list_saved(0, is_restarted);
        assert!(expected.len() < 98);
        assert!(
            list_saved(2, is_restarted) == expected,
            "is_restarted: {is_restarted}"
        );
    }
}

#[test]
fn segments_leave_the_reserve_of_the_file_system() {
    let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
    let (store, segments) = (
        TestStore::open_with(directory.path(), disk.to_options()),
        create_segments(1),
    );
    disk.0.lock().unwrap().free_bytes = Some(100);
    assert_eq!(store.write_segment(&segments[0], 0), Err(DiskError::Full));
    disk.0.lock().unwrap().free_bytes = Some(10_000);
    store.write_segment(&segments[0], 0).unwrap();
}

#[test]
fn save_time_survives_a_power_loss() {
    let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
    let store = TestStore::open_with(directory.path(), disk.to_options());
    let save_times = [None, Some(50_000), None];
    for (parts, saved_at_seconds) in create_segments(3).into_iter().zip(save_times) {
        let options = WriteOptions {
            saved_at_seconds,
            ..Default::default()
        };
        store.store.submit(DiskRequest::Write {
            token: 1,
            clock_seconds: 5,
            parts,
            options,
        });
        store.responses.recv().unwrap();
    }
    let recovered = TestStore::open(disk.copy_durable_state().path()).recovered;
    assert!(
        recovered
            .segments
            .iter()
            .map(|segment| segment.saved_at_seconds)
            .eq(save_times)
    );
    assert_eq!(
        (recovered.statements.len(), recovered.clock_seconds),
        (0, 5)
    );
}

#[test]
fn unreadable_file_neither_prevents_a_start_nor_expires_early() {
    let (directory, segments) = (TempDir::new().unwrap(), create_segments(2));
    for parts in &segments {
        TestStore::open(directory.path())
            .write_segment(parts, 100)
            .unwrap();
    }
    let (path, moved_path) = (
        directory.path().join(FIRST_FILE),
        directory.path().join("moved"),
    );
    fs::rename(&path, &moved_path).unwrap();
    fs::remove_file(directory.path().join(FIRST_INDEX)).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let store = TestStore::open(directory.path());
    assert_eq!(store.read_recovered(), segments[1..]);
    store.store.submit(DiskRequest::Expire {
        clock_seconds: 160,
        cutoff_seconds: 50,
    });
    drop(store);
    assert!(path.is_symlink());
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(TestStore::open(directory.path()).read_recovered(), segments);
}

#[test]
fn shards_that_may_have_replaced_plain_copies_are_not_evicted() {
    let (segments, shards) = (create_segments(40), create_shards());
    let directory = TempDir::new().unwrap();
    let open_store = || TestStore::open_with(directory.path(), StoreOptions::new(40_000));
    let store = open_store();
    store.write_shard(&shards[0]).unwrap();
    store.write_shard(&shards[1]).unwrap();
    drop(store);
    // Version 0.5.0 wrote no evictable marker, which is the only entry of this file.
    fs::remove_file(directory.path().join("segments/0000000000.statements")).unwrap();
    let store = open_store();
    assert!(
        segments
            .iter()
            .any(|parts| store.write_segment(parts, 5) == Err(DiskError::Full))
    );
    drop(store);
    assert!(open_store().read_recovered_shards() == shards[..2]);
}

#[test]
fn deleted_files_take_no_records_and_no_quota() {
    let (directory, segments) = (TempDir::new().unwrap(), create_segments(12));
    let store = TestStore::open_with(directory.path(), StoreOptions::new(40_000));
    for _ in 0..3 {
        for parts in &segments {
            let location = store.write_segment(parts, 5).unwrap();
            assert_eq!(store.read_segment(location).as_ref(), Ok(parts));
        }
        fs::remove_dir_all(directory.path().join("segments")).unwrap();
    }
}

#[test]
fn deleted_or_damaged_statements_are_reported_once() {
    const STATEMENTS: &str = "segments/0000000000.statements";
    let faults: [fn(&Path); 4] = [
        |_| {},
        |path| fs::remove_file(path.join(STATEMENTS)).unwrap(),
        |path| fs::remove_file(path.join(FIRST_FILE)).unwrap(),
        |path| invert_byte(&path.join(STATEMENTS), 100),
    ];
    let key = create_session_key(&derive_key("channel", 0), 1, 0..=0);
    for (index, apply_fault) in faults.into_iter().enumerate() {
        let directory = TempDir::new().unwrap();
        let store = TestStore::open(directory.path());
        store.store.submit(DiskRequest::WriteStatement {
            token: 0,
            can_use_reserve: false,
            clock_seconds: 5,
            statement: Statement::sign_seal(&key, create_segments(1)[0][0].header.link()),
        });
        store.responses.recv().unwrap();
        apply_fault(directory.path());
        for clock_seconds in [60, 120] {
            store.store.submit(DiskRequest::Expire {
                clock_seconds,
                cutoff_seconds: 0,
            });
        }
        drop(store.store);
        let is_loss = |response: &_| matches!(response, DiskResponse::StatementsLost { file: 0 });
        assert_eq!(
            store.responses.iter().filter(is_loss).count(),
            index.min(1),
            "fault {index}"
        );
    }
}

#[test]
fn shards_use_all_free_space_and_never_cause_a_refused_save() {
    const QUOTA_BYTES: u64 = 100_000;
    let (segments, shards) = (create_segments(200), create_shards());
    let count_saves = |shards: &[Shard]| {
        let directory = TempDir::new().unwrap();
        let store = TestStore::open_with(directory.path(), StoreOptions::new(QUOTA_BYTES));
        let measure_free_bytes = || {
            let files = fs::read_dir(directory.path().join("segments")).unwrap();
            let lengths = files.map(|file| file.unwrap().metadata().unwrap().len());
            QUOTA_BYTES
                .checked_sub(lengths.sum())
                .expect("the store keeps to its quota")
        };
        let mut shard_bytes = 0;
        let is_saved = |parts: &&Vec<Part>| {
            for shard in shards {
                match store.write_shard(shard) {
                    Ok(location) => shard_bytes = u64::from(location.length),
                    Err(error) => {
                        assert_eq!(error, DiskError::Reserved);
                        // The index of an active file is counted before it is written.
                        assert!(measure_free_bytes() < shard_bytes + QUOTA_BYTES / 10);
                    }
                }
            }
            store.store.submit(DiskRequest::Write {
                token: 1,
                clock_seconds: 5,
                parts: parts.to_vec(),
                options: WriteOptions::default(),
            });
            let is_answer = |response: &_| !matches!(response, DiskResponse::Evicted { .. });
            let answer = store.responses.iter().find(is_answer);
            matches!(answer, Some(DiskResponse::Written { result: Ok(_), .. }))
        };
        segments.iter().take_while(is_saved).count()
    };
    let expected_count = count_saves(&[]);
    assert!(expected_count < segments.len());
    assert_eq!(count_saves(&shards), expected_count);
}

/// While its flag is set, it creates links to a file whose first byte fails with EIO.
#[derive(Debug)]
struct UnreadableDisk(AtomicBool);

impl FileSystem for UnreadableDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let file = OsFileSystem.create_file(path)?;
        if self.0.load(Ordering::SeqCst) {
            make_unreadable(path);
        }
        Ok(file)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn sync_path(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.sync_path(path)
    }
}

fn make_unreadable(path: &Path) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs procfs")]
fn disk_that_fails_every_read_takes_no_record_until_it_recovers() {
    let (directory, segments) = (TempDir::new().unwrap(), create_segments(2));
    let disk = Arc::new(UnreadableDisk(false.into()));
    let options = StoreOptions {
        file_system: disk.clone(),
        ..StoreOptions::new(u64::MAX)
    };
    let store = TestStore::open_with(directory.path(), options);
    store.write_segment(&segments[0], 5).unwrap();
    disk.0.store(true, Ordering::SeqCst);
    make_unreadable(&directory.path().join(FIRST_FILE));
    assert_eq!(store.write_segment(&segments[1], 5), Err(DiskError::Io));
    disk.0.store(false, Ordering::SeqCst);
    let location = store.write_segment(&segments[1], 5).unwrap();
    assert_eq!(store.read_segment(location).as_ref(), Ok(&segments[1]));
}

#[test]
fn only_the_store_that_a_caught_up_relay_left_is_complete() {
    let faults: [fn(&Path) -> io::Result<()>; 6] = [
        |_| Ok(()),
        |path| fs::remove_dir_all(path.join("segments")),
        |path| fs::remove_file(path.join(FIRST_FILE)),
        |path| fs::write(path.join(FIRST_FILE), fs::read(path.join(FIRST_FILE))?),
        |path| fs::write(path.join("segments.watermark"), [0xff; 24]),
        |path| fs::rename(path.join("backup"), path.join("segments.watermark")),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        // Change times have the resolution of the kernel's tick.
        let pass_tick = || std::thread::sleep(std::time::Duration::from_millis(30));
        let reopen_store = || TestStore::open(path).recovered.incomplete_through_seconds;
        let created_at_seconds = reopen_store();
        assert!(created_at_seconds > Some(0) && reopen_store() == created_at_seconds);
        TestStore::open(path)
            .store
            .submit(DiskRequest::MarkCaughtUp);
        fs::copy(path.join("segments.watermark"), path.join("backup")).unwrap();
        pass_tick();
        TestStore::open(path)
            .write_segment(&create_segments(1)[0], 0)
            .unwrap();
        pass_tick();
        inject_fault(path).unwrap();
        assert_eq!(reopen_store() == Some(0), index == 0, "fault {index}");
    }
}

#[test]
fn outage_log_survives_a_restart() {
    let directory = TempDir::new().unwrap();
    let log = OutageLog {
        started_at_seconds: 900,
        clock_seconds: 7,
        outages: vec![100..200, 250..900],
    };
    let request = DiskRequest::WriteOutageLog(log.clone());
    TestStore::open(directory.path()).store.submit(request);
    let recovered = TestStore::open(directory.path()).recovered;
    assert_eq!(recovered.outage_log, Some(log));
}

#[test]
fn age_and_retention_clock_of_a_write_survive_a_power_loss() {
    let (directory, disk) = (TempDir::new().unwrap(), FaultyDisk::default());
    let store = TestStore::open_with(directory.path(), disk.to_options());
    let times = [(None, 0), (None, 7000), (Some(50_000), 30)];
    for (parts, (saved_at_seconds, age_seconds)) in create_segments(3).into_iter().zip(times) {
        store.store.submit(DiskRequest::Write {
            token: 1,
            clock_seconds: 5,
            parts,
            options: WriteOptions {
                saved_at_seconds,
                age_seconds,
                ..Default::default()
            },
        });
        store.responses.recv().unwrap();
    }
    let recovered = TestStore::open(disk.copy_durable_state().path()).recovered;
    let segments = recovered.segments.iter();
    assert!(segments.clone().all(|segment| segment.clock_seconds == 5));
    assert!(
        segments
            .map(|segment| (segment.saved_at_seconds, segment.age_seconds))
            .eq(times)
    );
}
