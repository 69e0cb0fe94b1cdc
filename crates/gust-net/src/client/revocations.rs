//! Keeps the revocations that a viewer has verified, so that no relay can hide them from a later run.
//!
//! `revocations/NETWORK/CHANNEL/FLOOR` holds one `Records` frame. With a file for each floor, a process
//! never overwrites the higher floor of another.

use std::io;
use std::path::{Path, PathBuf};

use gust_log::{ChannelId, ControlRecord, NetworkId};
use gust_wire::{ControlMessage, Message, decode_frame, encode_frame};
use tokio::task::JoinSet;

use crate::files::{Overwrite, write_atomically};

/// The revocations that this client's earlier runs verified on one network.
#[derive(Debug)]
pub struct RevocationCache {
    directory: PathBuf,
    writes: JoinSet<()>,
}

impl RevocationCache {
    /// Uses the cache of `network` under `state_directory`.
    pub fn new(state_directory: &Path, network: NetworkId) -> Self {
        Self {
            directory: state_directory.join(format!("revocations/{network}")),
            writes: JoinSet::new(),
        }
    }

    /// Returns the readable records of `channel`, which [`super::Watcher::restore_record`] verifies.
    pub fn read_records(&self, channel: ChannelId) -> Vec<ControlRecord> {
        let files = list_files(&self.directory.join(channel.to_string()));
        files.filter_map(|(_, path)| read_record(&path)).collect()
    }

    /// Stores the `record` of a [`gust_viewer::ViewerEvent::Revocation`] on another thread. A failure is logged.
    pub fn save_record(&mut self, record: ControlRecord) {
        let Some(channel) = record.channel() else {
            return;
        };
        let directory = self.directory.join(channel.to_string());
        while self.writes.try_join_next().is_some() {}
        self.writes.spawn_blocking(move || {
            if let Err(error) = write_record(&directory, record) {
                tracing::warn!(%error, "cannot save a revocation in {}", directory.display());
            }
        });
    }

    /// Waits for the pending writes.
    pub async fn flush_writes(self) {
        self.writes.join_all().await;
    }
}

/// Returns the floor and path of each file in a channel's `directory`.
fn list_files(directory: &Path) -> impl Iterator<Item = (u64, PathBuf)> + use<> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path())))
}

fn read_record(path: &Path) -> Option<ControlRecord> {
    match decode_frame(&std::fs::read(path).ok()?).ok()?? {
        (Message::Control(ControlMessage::Records(mut records)), _) => records.pop(),
        _ => None,
    }
}

fn write_record(directory: &Path, record: ControlRecord) -> io::Result<()> {
    let floor = record.version();
    let path = directory.join(floor.to_string());
    if read_record(&path).as_ref() != Some(&record) {
        let frame = encode_frame(&ControlMessage::Records(vec![record]).into());
        write_atomically(&path, &frame, 0o600, Overwrite::Allow)?;
    }
    for (_, path) in list_files(directory).filter(|&(stored_floor, _)| stored_floor < floor) {
        // Another process may have removed it.
        let _ = std::fs::remove_file(path);
    }
    Ok(())
}
