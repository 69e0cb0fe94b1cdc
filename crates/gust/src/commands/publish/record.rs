//! `gust publish --record`: writes what is signed as a recording of any length.
//!
//! The file is only appended to, and is marked as unfinished until the end, so it stays readable
//! after a kill or a power loss. Its lock keeps other commands from replacing it meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use gust_log::VerifiedBroadcastRecord;
use gust_publisher::{PublisherEvent, PublisherWarning};
use gust_viewer::fetch::RecordingWriter;

/// Parts that may wait for the disk: at most 256 MiB.
const QUEUE_LENGTH: usize = 4096;
/// The most that a power loss takes.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Writes on a thread, so that a slow or full disk never delays the broadcast.
pub struct Recorder {
    path: PathBuf,
    /// `None` once the recording has stopped.
    events: Option<SyncSender<PublisherEvent>>,
    thread: JoinHandle<io::Result<()>>,
}

impl Recorder {
    /// Never replaces `first_path`, since it may be the only copy of an earlier show. If a crash has left it
    /// unfinished, the recording goes to a new file beside it.
    pub fn create(first_path: &Path) -> anyhow::Result<Self> {
        let mut path = first_path.to_owned();
        if is_left_by_crash(first_path).unwrap_or(false) {
            path = (1_u64..)
                .map(|index| first_path.with_added_extension(format!("restart-{index}")))
                .find(|path| path.symlink_metadata().is_err())
                .unwrap_or(path);
            tracing::warn!(
                "{} is the unfinished recording of an earlier run; this run records to {}",
                first_path.display(),
                path.display()
            );
        }
        let file = File::create_new(&path)
            .with_context(|| format!("cannot create the recording {}", path.display()))?;
        // A file system without locks can still hold a recording.
        let _ = file.try_lock();
        let (sender, receiver) = sync_channel(QUEUE_LENGTH);
        Ok(Self {
            path: path.clone(),
            events: Some(sender),
            thread: std::thread::spawn(move || write_files(file, &path, &receiver)),
        })
    }

    pub fn record_event(&mut self, event: &PublisherEvent) {
        if matches!(
            event,
            PublisherEvent::Published(_)
                | PublisherEvent::Stated(_)
                | PublisherEvent::Recorded(_)
                | PublisherEvent::Warning(PublisherWarning::TakenOver { .. })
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

/// Returns whether `path` is an empty or unfinished recording that no publisher is writing.
fn is_left_by_crash(path: &Path) -> io::Result<bool> {
    if !fs::metadata(path)?.is_file() {
        return Ok(false);
    }
    let (file, mut header, mut prefix) = (File::open(path)?, Vec::new(), Vec::new());
    RecordingWriter::new_unfinished(&mut header)?;
    (&file).take(header.len() as u64).read_to_end(&mut prefix)?;
    Ok(header.starts_with(&prefix) && !matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
}

/// Writes `file`, which is at `first_path`, and a further file for what follows each takeover.
fn write_files(
    mut file: File,
    first_path: &Path,
    events: &Receiver<PublisherEvent>,
) -> io::Result<()> {
    let mut path = first_path.to_owned();
    while let Some(sequence) = write_events(&file, events)? {
        let next_path = first_path.with_added_extension(format!("after-{sequence}"));
        tracing::warn!(
            "{} ends at the takeover; what this encoder publishes later goes to {}",
            path.display(),
            next_path.display()
        );
        (file, path) = (File::create_new(&next_path)?, next_path);
        let _ = file.try_lock();
    }
    if path != first_path && file.metadata()?.len() == 0 {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Returns the first sequence of another encoder, if one took over. The file then ends before it, since its later
/// headers would be a conflict proof.
fn write_events(mut file: &File, events: &Receiver<PublisherEvent>) -> io::Result<Option<u64>> {
    let mut events = events
        .iter()
        .skip_while(|event| !matches!(event, PublisherEvent::Published(_)))
        .peekable();
    if events.peek().is_none() {
        return Ok(None);
    }
    let (mut writer, mut synced_at) = (RecordingWriter::new_unfinished(file)?, Instant::now());
    let (mut records, mut segment_offsets) = (BTreeMap::new(), BTreeMap::new());
    for (index, event) in events.enumerate() {
        match event {
            PublisherEvent::Published(part) => {
                if part.header.position.part == 0 {
                    segment_offsets.insert(part.header.position.sequence, file.stream_position()?);
                }
                // A new broadcast may link to the segments of another encoder.
                if part.header.is_broadcast_start() && index > 0 {
                    writer.write_omission(&[])?;
                }
                writer.write_part(&part)?;
            }
            // This recording has the pending and abandoned segments, so their states do not concern it.
            PublisherEvent::Stated(statement) if statement.last_hashes().is_empty() => {}
            PublisherEvent::Stated(statement) => writer.write_statements(&[statement])?,
            PublisherEvent::Recorded(record) => {
                records.insert(
                    record.broadcast,
                    VerifiedBroadcastRecord::from_own_storage(record),
                );
            }
            PublisherEvent::Warning(PublisherWarning::TakenOver { first_sequence, .. }) => {
                if let Some((_, &offset)) = segment_offsets.range(first_sequence..).next() {
                    file.set_len(offset)?;
                }
                return file.sync_all().map(|()| Some(first_sequence));
            }
            _ => {}
        }
        if synced_at.elapsed() >= SYNC_INTERVAL {
            file.sync_data()?;
            synced_at = Instant::now();
        }
    }
    // The other shows are those of earlier runs, or were cut off by a takeover.
    if let Some(show) = records.values().next_back().map(|record| record.show) {
        let records = records.into_values().filter(|record| record.show == show);
        writer.write_show_end(show, &Vec::from_iter(records))?;
    }
    writer.finish(Vec::new())?.sync_data()?;
    RecordingWriter::mark_finished(file)?;
    file.sync_all().map(|()| None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recording_that_a_crash_has_left_gets_a_successor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("show.gust");
        let mut header = Vec::new();
        RecordingWriter::new_unfinished(&mut header).unwrap();
        for (index, content) in (1..).zip([&header[..], &[]]) {
            fs::write(&path, content).unwrap();
            let recorder = Recorder::create(&path).unwrap();
            let expected = directory.path().join(format!("show.gust.restart-{index}"));
            assert_eq!(recorder.path, expected);
            assert_eq!(fs::read(&path).unwrap(), content);
        }

        let running = File::open(&path).unwrap();
        running.lock().unwrap();
        assert!(Recorder::create(&path).is_err());
        drop(running);
        RecordingWriter::mark_finished(File::create(&path).unwrap()).unwrap();
        assert!(Recorder::create(&path).is_err());
    }
}
