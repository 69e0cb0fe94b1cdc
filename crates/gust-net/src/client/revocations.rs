//! Keeps the revocations that a viewer has verified, so that no relay can hide them from a later run.
//!
//! `revocations/NETWORK/CHANNEL/FLOOR` holds one `Records` frame. With a file for each floor, a process
//! never overwrites the higher floor of another. A revocation names no network, so every `NETWORK` is read.

use std::io;
use std::path::{Path, PathBuf};

use gust_log::{ChannelId, ControlRecord, NetworkId};
use gust_wire::{ControlMessage, Message, decode_frame, encode_frame};
use tokio::task::JoinSet;

use crate::files::{Overwrite, write_atomically};

/// The revocations that this client's earlier runs verified.
#[derive(Debug)]
pub struct RevocationCache {
    state_directory: PathBuf,
    network: NetworkId,
    writes: JoinSet<()>,
}

impl RevocationCache {
    /// Uses the cache under `state_directory`, for a run on `network`.
    pub fn new(state_directory: &Path, network: NetworkId) -> Self {
        Self {
            state_directory: state_directory.into(),
            network,
            writes: JoinSet::new(),
        }
    }

    /// Returns [`read_revocations`] of `channel`.
    pub fn read_records(&self, channel: ChannelId) -> Vec<ControlRecord> {
        read_revocations(&self.state_directory, channel)
    }

    /// Stores the `record` of a [`gust_viewer::ViewerEvent::Revocation`] on another thread. A failure is logged.
    pub fn save_record(&mut self, record: ControlRecord) {
        let Some(channel) = record.channel() else {
            return;
        };
        let directory =
            (self.state_directory).join(format!("revocations/{}/{channel}", self.network));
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

/// Returns the readable, unverified revocations of `channel` that runs on any network stored under `state_directory`.
pub fn read_revocations(state_directory: &Path, channel: ChannelId) -> Vec<ControlRecord> {
    let networks = state_directory.join("revocations").read_dir();
    (networks.into_iter().flatten().flatten())
        .flat_map(|network| list_files(&network.path().join(channel.to_string())))
        .filter_map(|(_, path)| read_record(&path))
        .collect()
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
