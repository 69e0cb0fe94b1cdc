//! The segment store: append-only, time-bucketed files with group fsync and a hard quota.
//! `docs/storage.md` specifies the formats.

mod directory;
mod format;
mod recovery;
mod shard_file;
mod watermark;
mod writer;

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use gust_swarm::archive::{DiskRequest, DiskResponse, Recovered};

use crate::{FileSystem, OsFileSystem};
use directory::Directory;
use format::SEGMENT_FORMAT_VERSION;
use watermark::Watermark;
use writer::Writer;

/// Enough concurrent reads of whole segments to saturate an SSD.
const READER_THREAD_COUNT: usize = 4;

/// Settings of a [`SegmentStore`].
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Limit on the total length of the store's files. A write that would exceed it fails.
    pub quota_bytes: u64,
    /// Executes every change to the disk.
    pub file_system: Arc<dyn FileSystem>,
}

/// Why a [`SegmentStore`] could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum SegmentStoreError {
    #[error("cannot open the segment store at {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error(
        "{path} has segment format version {version}; expected at most {SEGMENT_FORMAT_VERSION}"
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
}

/// Executes an archive's [`DiskRequest`]s on its own threads. Dropping it waits for them.
#[derive(Debug)]
pub struct SegmentStore {
    writer: mpsc::Sender<DiskRequest>,
    readers: Vec<mpsc::Sender<DiskRequest>>,
    quota_bytes: Arc<AtomicU64>,
    /// Declared last, so that the senders are dropped before the threads are joined.
    _threads: JoinedThreads,
}

#[derive(Debug, Default)]
struct JoinedThreads(Vec<JoinHandle<()>>);

impl StoreOptions {
    /// Returns options for the real file system.
    pub fn new(quota_bytes: u64) -> Self {
        Self {
            quota_bytes,
            file_system: Arc::new(OsFileSystem),
        }
    }
}

impl SegmentStore {
    /// Opens or creates the store in `data_directory/segments`, and returns the segments that it
    /// holds. The store's threads call `on_response` with each response.
    pub fn open(
        data_directory: &Path,
        options: StoreOptions,
        on_response: impl Fn(DiskResponse) + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), SegmentStoreError> {
        let path = data_directory.join("segments");
        let directory = Directory::create(path.clone(), options.file_system)
            .map_err(SegmentStoreError::at_path(&path))?;
        let mut watermark = Watermark::open(&directory.path);
        let (recovered, files) = recovery::recover_store(&directory, &mut watermark)?;
        watermark.write_time();
        let quota_bytes = Arc::new(AtomicU64::new(options.quota_bytes));
        let writer = Writer::new(
            directory.clone(),
            files,
            Arc::clone(&quota_bytes),
            watermark,
        );
        let store = Self::spawn_threads(writer, quota_bytes, &directory, Arc::new(on_response))
            .map_err(SegmentStoreError::at_path(&path))?;
        Ok((store, recovered))
    }

    /// Returns whether the store deletes its file at `path` when a save needs the space.
    pub fn is_evictable(path: &Path) -> bool {
        let mut bytes = Vec::new();
        std::fs::File::open(path.with_extension("statements"))
            .and_then(|file| {
                file.take(format::EVICTABLE_PREFIX_LENGTH)
                    .read_to_end(&mut bytes)
            })
            .is_ok_and(|_| format::has_evictable_marker(&bytes))
    }

    /// Changes the quota. Nothing is evicted.
    pub fn set_quota(&self, quota_bytes: u64) {
        self.quota_bytes.store(quota_bytes, Relaxed);
    }

    /// Queues `request` without blocking. The archive bounds the requests that are outstanding.
    pub fn submit(&self, request: DiskRequest) {
        let is_queued = match request {
            DiskRequest::Read { token, .. } | DiskRequest::ReadShard { token, .. } => self.readers
                [token as usize % READER_THREAD_COUNT]
                .send(request)
                .is_ok(),
            request => self.writer.send(request).is_ok(),
        };
        // A relay without its store must exit, so that its supervisor restarts it.
        assert!(is_queued, "a segment store thread has panicked");
    }

    fn spawn_threads(
        writer: Writer,
        quota_bytes: Arc<AtomicU64>,
        directory: &Directory,
        on_response: Arc<dyn Fn(DiskResponse) + Send + Sync>,
    ) -> io::Result<Self> {
        let mut threads = JoinedThreads::default();
        let mut readers = Vec::new();
        for _ in 0..READER_THREAD_COUNT {
            let (sender, requests) = mpsc::channel();
            let (directory, on_response) = (directory.clone(), on_response.clone());
            threads
                .0
                .push(
                    thread::Builder::new()
                        .name("segment-reader".into())
                        .spawn(move || {
                            let mut buffer = Vec::new();
                            for request in requests {
                                let response = execute_read(&directory, request, &mut buffer);
                                release_large_buffer(&mut buffer);
                                on_response(response);
                            }
                        })?,
                );
            readers.push(sender);
        }
        let (sender, requests) = mpsc::channel();
        threads.0.push(
            thread::Builder::new()
                .name("segment-writer".into())
                .spawn(move || writer.process_requests(&requests, &*on_response))?,
        );
        Ok(Self {
            writer: sender,
            readers,
            quota_bytes,
            _threads: threads,
        })
    }
}

/// Otherwise every thread would keep a copy of the largest segment that it has handled.
fn release_large_buffer(buffer: &mut Vec<u8>) {
    const MAX_RETAINED_BYTES: usize = 1 << 20;
    if buffer.capacity() > MAX_RETAINED_BYTES {
        *buffer = Vec::new();
    }
}

fn execute_read(directory: &Directory, request: DiskRequest, buffer: &mut Vec<u8>) -> DiskResponse {
    match request {
        DiskRequest::Read { token, location } => DiskResponse::Read {
            token,
            result: directory.read_segment(location, buffer),
        },
        DiskRequest::ReadShard { token, location } => DiskResponse::ShardRead {
            token,
            result: directory.read_shard(location, buffer),
        },
        _ => unreachable!("other requests go to the writer thread"),
    }
}

impl SegmentStoreError {
    fn at_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}

impl Drop for JoinedThreads {
    fn drop(&mut self) {
        // `on_response` may hold the last reference to the store, and a thread cannot join itself.
        for handle in self
            .0
            .drain(..)
            .filter(|handle| handle.thread().id() != thread::current().id())
        {
            if handle.join().is_err() {
                tracing::error!("a segment store thread panicked");
            }
        }
    }
}
