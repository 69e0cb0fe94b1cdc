//! Tells a store that the previous run has just left from an emptied, restored or edited one.
//!
//! The writer records the time after each of its changes. A copy, deletion or edit by anyone else gives a
//! file or the directory a later inode change time, which no backup tool can set back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// A store that was unused for longer may be a snapshot of the block device, which keeps the change times.
/// An idle relay writes the watermark once a minute.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(120);

/// The file holds three `u64`: the time in Unix microseconds, `inode` and `incomplete_through_seconds`.
/// It is never synced, and its errors are ignored, since an outdated one only makes the next run catch up.
#[derive(Debug)]
pub(super) struct Watermark {
    file: Option<File>,
    /// That of the store's directory.
    inode: u64,
    /// See [`gust_swarm::archive::Recovered::incomplete_through_seconds`].
    pub incomplete_through_seconds: u64,
}

impl Watermark {
    /// Judges the store in `directory`. Call it before recovery changes a file.
    pub fn open(directory: &Path) -> Self {
        let path = directory.with_extension("watermark");
        let inode = fs::metadata(directory).map_or(0, |metadata| metadata.ino());
        let bytes = fs::read(&path).unwrap_or_default();
        let fields = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let incomplete_through_seconds = match fields[..] {
            [time_us, recorded_inode, seconds]
                if recorded_inode == inode
                    && is_unchanged_since(directory, Duration::from_micros(time_us))
                        .unwrap_or(false) =>
            {
                seconds
            }
            _ => read_unix_time().as_secs(),
        };
        Self {
            file: File::create(path).ok(),
            inode,
            incomplete_through_seconds,
        }
    }

    /// Records that the store may lack anything that was acknowledged until now.
    pub fn mark_incomplete(&mut self) {
        self.incomplete_through_seconds = read_unix_time().as_secs();
    }

    /// Records that every change so far is the store's own.
    pub fn write_time(&self) {
        let time_us = read_unix_time().as_micros() as u64;
        let fields = [time_us, self.inode, self.incomplete_through_seconds].map(u64::to_le_bytes);
        if let Some(file) = &self.file {
            let _ = file.write_all_at(fields.as_flattened(), 0);
        }
    }
}

fn is_unchanged_since(directory: &Path, time: Duration) -> io::Result<bool> {
    let mut changed_at = read_change_time(directory)?;
    for entry in fs::read_dir(directory)? {
        changed_at = changed_at.max(read_change_time(&entry?.path())?);
    }
    Ok(changed_at <= time && (time..time + MAX_IDLE_DURATION).contains(&read_unix_time()))
}

fn read_change_time(path: &Path) -> io::Result<Duration> {
    let metadata = fs::metadata(path)?;
    Ok(Duration::new(
        metadata.ctime() as u64,
        metadata.ctime_nsec() as u32,
    ))
}

fn read_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
