//! Output files, which never replace a file that could not be recreated.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use gust_log::PROOF_FILE_MAGIC;
use gust_viewer::fetch::RECORDING_MAGIC;

use crate::commands::network::is_ledger_line;

/// Key files take under 1 KB, so no more is read of a file.
const MAX_KEY_FILE_LENGTH: u64 = 16 * 1024;

/// What a command writes. A signed file may be replaced only by another of its kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OutputKind {
    Recording,
    Clip,
    Proof,
    /// A payload or an event log.
    Unsigned,
}

/// Creates or truncates the file at `path`, for unsigned data.
pub fn create_output_file(path: &Path) -> io::Result<File> {
    check_replaceable(path, OutputKind::Unsigned)?;
    File::create(path)
}

/// Fails if `path` holds a key, another of Gust's TOML files, or a signed file that is not of `kind`.
pub fn check_replaceable(path: &Path, kind: OutputKind) -> io::Result<()> {
    match describe_protected_file(path, kind) {
        Some(description) => Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            format!("it holds {description}; choose another path"),
        )),
        None => Ok(()),
    }
}

/// Returns whether `left` and `right` describe one file.
pub fn is_same_file(left: &Metadata, right: &Metadata) -> bool {
    (left.dev(), left.ino()) == (right.dev(), right.ino())
}

fn describe_protected_file(path: &Path, kind: OutputKind) -> Option<&'static str> {
    fs::metadata(path).ok().filter(Metadata::is_file)?;
    let (file, mut prefix) = (File::open(path).ok()?, Vec::new());
    (&file)
        .take(MAX_KEY_FILE_LENGTH)
        .read_to_end(&mut prefix)
        .ok()?;
    let text = String::from_utf8_lossy(&prefix);
    if prefix.starts_with(RECORDING_MAGIC) {
        (kind != OutputKind::Recording).then_some("a signed recording")
    } else if prefix.starts_with(PROOF_FILE_MAGIC) {
        (kind != OutputKind::Proof).then_some("a conflict proof")
    } else if gust_media::clip::open_recording(file).is_ok() {
        (kind != OutputKind::Clip).then_some("a signed clip")
    } else if (text.parse::<toml::Table>()).is_ok_and(|table| table.contains_key("secret_key")) {
        Some("a private key")
    } else if text.lines().any(is_format_line) {
        Some("a network file, configuration, certificate or record")
    } else {
        (text.lines().next().is_some_and(is_ledger_line)).then_some("an authority's ledger")
    }
}

/// The lines are parsed singly, since the file may be longer than the prefix that was read.
fn is_format_line(line: &str) -> bool {
    line.parse::<toml::Table>().is_ok_and(|table| {
        let format = table.get("format").and_then(toml::Value::as_str);
        format.is_some_and(|format| format.trim().to_lowercase().starts_with("gust-"))
    })
}
