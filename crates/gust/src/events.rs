//! The `--events` file: JSON Lines, flushed per line.
//!
//! A thread writes it, so that a pipe that is not read never blocks the command. A write error ends
//! only the events, and fails the command once its work is done.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use anyhow::Context;
use gust_log::ControlRecord;
use serde_json::{Value, json};

use crate::options::get_unix_ms;
use crate::output_file::{OutputKind, check_replaceable, create_output_file};

/// Unwritten events: over three hours of playback. Further ones are dropped, and counted in an
/// `overflow` event.
const MAX_QUEUED_COUNT: usize = 65_536;
/// Time for the queued events at exit. A pipe's reader may never take them.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Writes events, or discards them if no file was given.
#[derive(Default)]
pub struct EventWriter {
    /// The queue of lines, and the result of the thread that writes them.
    writer: Option<(SyncSender<String>, Receiver<io::Result<()>>)>,
    dropped_count: u64,
}

impl EventWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: Option<&Path>) -> anyhow::Result<Self> {
        Self::open(path, create_output_file)
    }

    /// Like [`Self::create`], and keeps the events of earlier runs.
    pub fn append(path: Option<&Path>) -> anyhow::Result<Self> {
        Self::open(path, |path| {
            check_replaceable(path, OutputKind::Unsigned)?;
            File::options().create(true).append(true).open(path)
        })
    }

    fn open(path: Option<&Path>, open_file: fn(&Path) -> io::Result<File>) -> anyhow::Result<Self> {
        let Some(path) = path.map(Path::to_owned) else {
            return Ok(Self::default());
        };
        // Opening a named pipe blocks until it has a reader.
        let is_pipe = fs::metadata(&path).is_ok_and(|metadata| metadata.file_type().is_fifo());
        let file = (!is_pipe)
            .then(|| open_file(&path))
            .transpose()
            .with_context(|| format!("cannot create the events file {}", path.display()))?;
        let (sender, lines) = mpsc::sync_channel::<String>(MAX_QUEUED_COUNT);
        let (result_sender, result) = mpsc::channel();
        std::thread::spawn(move || {
            let file = file.map_or_else(|| File::create(path), Ok);
            let result = file.and_then(|mut file| {
                lines
                    .into_iter()
                    .try_for_each(|line| file.write_all(line.as_bytes()))
            });
            result_sender.send(result.inspect_err(|error| {
                tracing::warn!("cannot write the events file: {error}; continuing without it")
            }))
        });
        Ok(Self {
            writer: Some((sender, result)),
            dropped_count: 0,
        })
    }

    /// Queues one event with the members of the JSON object `fields`.
    pub fn write_event(&mut self, name: &str, fields: Value) {
        let Some((sender, _)) = &self.writer else {
            return;
        };
        let mut lines = format_event(name, fields);
        if self.dropped_count > 0 {
            let fields = json!({"dropped_count": self.dropped_count});
            lines.insert_str(0, &format_event("overflow", fields));
        }
        match sender.try_send(lines) {
            Ok(()) => self.dropped_count = 0,
            Err(_) => self.dropped_count += 1,
        }
    }

    /// Writes a `revocation` or `conflict` event. Other records produce none.
    pub fn write_record(&mut self, record: &ControlRecord) {
        let Some(channel) = record.channel() else {
            return;
        };
        match record {
            ControlRecord::Conflict(proof) => self.write_event(
                "conflict",
                json!({"channel": channel, "sequence": proof.first.position.sequence, "serial": proof.lower_serial(), "record": record}),
            ),
            _ => self.write_event("revocation", json!({"channel": channel, "floor": record.version(), "record": record})),
        }
    }

    /// Waits for the queued events, and returns the error that ended the file early, if any.
    pub fn close(&mut self) -> anyhow::Result<()> {
        let Some((sender, result)) = self.writer.take() else {
            return Ok(());
        };
        drop(sender);
        let result = result.recv_timeout(CLOSE_TIMEOUT).unwrap_or_else(|_| {
            tracing::warn!("the events file is not being read; its last events are lost");
            Ok(())
        });
        result.context("the events file is incomplete")
    }
}

impl Drop for EventWriter {
    fn drop(&mut self) {
        // The command is already failing, and the writer thread has logged its own error.
        let _ = self.close();
    }
}

fn format_event(name: &str, mut fields: Value) -> String {
    fields["event"] = name.into();
    fields["time_ms"] = get_unix_ms().into();
    format!("{fields}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn append_keeps_the_events_of_an_earlier_run() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for name in ["first", "second"] {
            let mut events = EventWriter::append(Some(file.path())).unwrap();
            events.write_event(name, json!({}));
            events.close().unwrap();
        }
        let text = fs::read_to_string(file.path()).unwrap();
        let names = (text.lines()).map(|line| line.parse::<Value>().unwrap()["event"].clone());
        assert_eq!(Vec::from_iter(names), ["first", "second"]);
    }
}
