//! Grants and denials that were signed offline.

use std::path::Path;

use gust_log::ControlRecord;
use gust_net::files::{FileError, FileErrorKind, TomlFile};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct RecordFile(ControlRecord);

impl TomlFile for RecordFile {
    const FORMAT: &'static str = "gust-control-record";
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchFile {
    records: Vec<ControlRecord>,
}

impl TomlFile for BatchFile {
    const FORMAT: &'static str = "gust-control-record-batch";
    /// Holds 300,000 grants.
    const MAX_LENGTH: u64 = 128 << 20;
}

pub fn create_record_file(records: Vec<ControlRecord>, path: &Path) -> Result<(), FileError> {
    match <[_; 1]>::try_from(records) {
        Ok([record]) => RecordFile(record).create_file(path),
        Err(records) => BatchFile { records }.create_file(path),
    }
}

pub fn read_record_file(path: &Path) -> Result<Vec<ControlRecord>, FileError> {
    match BatchFile::read_file(path) {
        Err(error) if matches!(error.kind, FileErrorKind::WrongFormat(_)) => {
            Ok(vec![RecordFile::read_file(path)?.0])
        }
        result => Ok(result?.records),
    }
}
