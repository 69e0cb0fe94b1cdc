//! The steps of a state directory that wait for fsync. They run on their own thread, and those that
//! queue up are merged, so a slow disk neither delays the appends nor falls further behind.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use gust_publisher::PublisherState;

use super::spread_directory::OrderFile;
use crate::files::{Overwrite, TomlFile, write_atomically_with};

/// A round that takes longer is reported.
const SLOW_ROUND_DURATION: Duration = Duration::from_secs(3);
/// A file system in memory, which no snapshot of a disk includes and no reboot preserves.
const MARKER_DIRECTORY: &str = "/dev/shm";

pub(super) enum SyncRequest {
    WriteState(PublisherState),
    WriteOrder(PathBuf, OrderFile),
    SyncPaths(Vec<PathBuf>),
    /// Is repeated in each round until it succeeds.
    SyncJournal(Vec<PathBuf>),
    /// Removes a spool file, once its journal entry is durable: nothing else can then vouch for it.
    RemoveFile(PathBuf),
}

/// The paths of [`SyncRequest::RemoveFile`] that are neither removed nor cancelled.
type PendingRemovals = Arc<Mutex<BTreeSet<PathBuf>>>;

pub(super) struct SyncThread {
    pending_removals: PendingRemovals,
    requests: Sender<SyncRequest>,
    thread: JoinHandle<()>,
}

impl SyncThread {
    pub fn spawn(state_path: PathBuf) -> Self {
        let (requests, receiver) = channel();
        let pending_removals = PendingRemovals::default();
        let shared = pending_removals.clone();
        let thread = std::thread::spawn(move || execute_requests(state_path, &receiver, &shared));
        Self {
            pending_removals,
            requests,
            thread,
        }
    }

    /// Spares the file that is written to `path` next from any removal that is still queued.
    pub fn cancel_removal(&self, path: &Path) {
        lock_removals(&self.pending_removals).remove(path);
    }

    pub fn submit_request(&self, request: SyncRequest) {
        if let SyncRequest::RemoveFile(path) = &request {
            lock_removals(&self.pending_removals).insert(path.clone());
        }
        // The thread ends only when `requests` is dropped.
        let _ = self.requests.send(request);
    }

    /// Waits for the submitted requests.
    pub fn finish_requests(self) {
        drop(self.requests);
        let _ = self.thread.join();
    }
}

/// Returns the path of the empty file that exists while the state file with `metadata` is the newest one written.
fn get_marker_path(metadata: &Metadata) -> PathBuf {
    let (inode, seconds, nanoseconds) = (metadata.ino(), metadata.mtime(), metadata.mtime_nsec());
    Path::new(MARKER_DIRECTORY).join(format!("gust-state-{inode}-{seconds}.{nanoseconds}"))
}

/// Returns whether the state at `path` is known to be the last that its run wrote. A copy, a restored snapshot and
/// the state after a reboot are not.
pub(super) fn is_newest_state(path: &Path) -> io::Result<bool> {
    let metadata = fs::metadata(path)?;
    let marker = fs::symlink_metadata(get_marker_path(&metadata));
    Ok(marker.is_ok_and(|marker| marker.uid() == metadata.uid()))
}

/// Writes `state`, with a marker if the next run could close a broadcast. A failed write also outdates the old file.
fn write_state(state: PublisherState, path: &Path) -> io::Result<()> {
    let old_marker = fs::metadata(path).ok().as_ref().map(get_marker_path);
    let mut new_marker = None;
    let result = write_atomically_with(path, 0o644, Overwrite::Allow, |file| {
        file.write_all(state.encode_text()?.as_bytes())?;
        let marker = get_marker_path(&file.metadata()?);
        // Without a marker, the next run only asks more relays.
        if !state.unsettled_broadcasts.is_empty() && File::create_new(&marker).is_ok() {
            new_marker = Some(marker);
        }
        Ok(())
    });
    for marker in (old_marker.into_iter()).chain(new_marker.filter(|_| result.is_err())) {
        let _ = fs::remove_file(marker);
    }
    result
}

fn lock_removals(removals: &PendingRemovals) -> MutexGuard<'_, BTreeSet<PathBuf>> {
    removals.lock().unwrap_or_else(PoisonError::into_inner)
}

fn execute_requests(
    state_path: PathBuf,
    requests: &Receiver<SyncRequest>,
    pending_removals: &PendingRemovals,
) {
    let directory = state_path.parent().unwrap_or(&state_path).display();
    let (mut has_reported_failure, mut has_reported_delay) = (false, false);
    let (mut journal_paths, mut removed) = (BTreeSet::new(), BTreeSet::new());
    while let Ok(first) = requests.recv() {
        let started_at = Instant::now();
        let (mut state, mut order, mut synced) = (None, None, BTreeSet::new());
        for request in [first].into_iter().chain(requests.try_iter()) {
            match request {
                SyncRequest::WriteState(newer) => state = Some(newer),
                SyncRequest::WriteOrder(path, newer) => order = Some((path, newer)),
                SyncRequest::SyncPaths(paths) => synced.extend(paths),
                SyncRequest::SyncJournal(paths) => journal_paths.extend(paths),
                SyncRequest::RemoveFile(path) => removed.extend([path]),
            }
        }
        let writes = (state.into_iter())
            .map(|state| write_state(state, &state_path))
            .chain(order.map(|(path, order)| order.write_file(&path).map_err(io::Error::other)));
        removed.retain(|path| lock_removals(pending_removals).contains(path));
        let syncs = synced
            .difference(&removed)
            .map(|path| File::open(path)?.sync_all());
        let mut errors = Vec::from_iter(writes.chain(syncs).filter_map(Result::err));
        journal_paths.retain(|path| {
            let error = File::open(path).and_then(|file| file.sync_all()).err();
            // The journal removes its oldest files.
            let is_retried =
                (error.as_ref()).is_some_and(|error| error.kind() != io::ErrorKind::NotFound);
            errors.extend(error);
            is_retried
        });
        if journal_paths.is_empty() {
            for path in std::mem::take(&mut removed) {
                let mut pending = lock_removals(pending_removals);
                if pending.remove(&path) {
                    errors.extend(fs::remove_file(path).err());
                }
            }
        }
        for error in errors {
            if !std::mem::replace(&mut has_reported_failure, true) {
                tracing::warn!(%error, "cannot write {directory}; unsaved segments may not survive a restart");
            }
        }
        if started_at.elapsed() >= SLOW_ROUND_DURATION
            && !std::mem::replace(&mut has_reported_delay, true)
        {
            tracing::warn!(
                "the disk of {directory} is slow; a power loss can take more than the last 3 s of unsaved segments"
            );
        }
    }
}
