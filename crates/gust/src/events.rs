//! The `--events` file: JSON Lines, flushed per line.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use gust_log::ControlRecord;
use serde_json::{Value, json};

use crate::options::get_unix_ms;
use crate::output_file::create_output_file;

/// Writes events, or discards them if no file was given.
pub struct EventWriter(Option<File>);

impl EventWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: Option<&Path>) -> anyhow::Result<Self> {
        let create_file = |path: &Path| {
            create_output_file(path)
                .with_context(|| format!("cannot create the events file {}", path.display()))
        };
        path.map(create_file).transpose().map(Self)
    }

    /// Writes one event with the members of the JSON object `fields`.
    pub fn write_event(&mut self, name: &str, mut fields: Value) -> anyhow::Result<()> {
        let Some(file) = &mut self.0 else {
            return Ok(());
        };
        fields["event"] = name.into();
        fields["time_ms"] = get_unix_ms().into();
        file.write_all(format!("{fields}\n").as_bytes())
            .context("cannot write the events file")
    }

    /// Writes a `revocation` or `conflict` event. Other records produce none.
    pub fn write_record(&mut self, record: &ControlRecord) -> anyhow::Result<()> {
        let Some(channel) = record.channel() else {
            return Ok(());
        };
        match record {
            ControlRecord::Conflict(proof) => self.write_event(
                "conflict",
                json!({"channel": channel, "sequence": proof.first.position.sequence, "serial": proof.lower_serial(), "record": record}),
            ),
            _ => self.write_event("revocation", json!({"channel": channel, "floor": record.version(), "record": record})),
        }
    }
}
