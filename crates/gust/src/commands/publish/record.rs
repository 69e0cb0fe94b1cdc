//! `gust publish --record`: writes what is signed as a recording of any length.
//!
//! Each write includes an end entry, which the next one overwrites, so the file stays valid if the
//! process is killed.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::{Context, anyhow};
use gust_publisher::PublisherEvent;
use gust_viewer::fetch::RecordingWriter;

/// Parts that may wait for the disk: at most 256 MiB.
const QUEUE_LENGTH: usize = 4096;

/// Writes on a thread, so that a slow or full disk never delays the broadcast.
pub struct Recorder {
    path: PathBuf,
    /// `None` once the recording has stopped.
    events: Option<SyncSender<PublisherEvent>>,
    thread: JoinHandle<io::Result<()>>,
}

impl Recorder {
    /// Fails if `path` exists, since it may be the only copy of an earlier show.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create_new(path)
            .with_context(|| format!("cannot create the recording {}", path.display()))?;
        let (sender, receiver) = sync_channel(QUEUE_LENGTH);
        Ok(Self {
            path: path.to_owned(),
            events: Some(sender),
            thread: std::thread::spawn(move || write_events(&file, receiver)),
        })
    }

    pub fn record_event(&mut self, event: &PublisherEvent) {
        if matches!(
            event,
            PublisherEvent::Published(_) | PublisherEvent::Stated(_)
        ) && self
            .events
            .take_if(|events| events.try_send(event.clone()).is_err())
            .is_some()
        {
            tracing::warn!(
                "the disk of {} is too slow, full or failing; the recording ends here and the broadcast goes on",
                self.path.display()
            );
        }
    }

    /// Makes the file durable, or removes it if nothing was signed.
    pub fn finish(self) -> anyhow::Result<()> {
        let is_complete = self.events.is_some();
        drop(self.events);
        let result = self
            .thread
            .join()
            .map_err(|_| anyhow!("the recording thread panicked"))?;
        if fs::metadata(&self.path).is_ok_and(|metadata| metadata.len() == 0) {
            fs::remove_file(&self.path)?;
        }
        let result = result.and_then(|()| {
            is_complete
                .then_some(())
                .ok_or_else(|| io::Error::other("its disk is too slow"))
        });
        result.with_context(|| format!("the recording {} is incomplete", self.path.display()))
    }
}

fn write_events(file: &File, events: Receiver<PublisherEvent>) -> io::Result<()> {
    let (mut writer, mut offset) = (RecordingWriter::new(Vec::new())?, 0);
    let mut previous_end = Vec::new();
    for event in events {
        match event {
            PublisherEvent::Published(part) => {
                // A new broadcast may link to the segments of another encoder.
                if part.header.is_broadcast_start() && offset > 0 {
                    writer.write_omission()?;
                }
                writer.write_part(&part)?;
            }
            PublisherEvent::Stated(statement) if offset > 0 => {
                writer.write_statements(&[statement])?
            }
            _ => continue,
        }
        let (mut bytes, end) = (std::mem::take(writer.get_mut()), writer.encode_end());
        let length = bytes.len() as u64;
        bytes.extend(&end);
        if let Err(error) = file.write_all_at(&bytes, offset) {
            file.write_all_at(&previous_end, offset)?;
            file.set_len(offset + previous_end.len() as u64)?;
            return Err(error);
        }
        (offset, previous_end) = (offset + length, end);
    }
    file.sync_all()
}
