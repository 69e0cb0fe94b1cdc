//! Output files, which never replace a file that could not be recreated.

use std::fs::{self, File, Metadata, TryLockError};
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

/// Creates or truncates the file at `path`, for unsigned data. A regular file is locked while it is open.
pub fn create_output_file(path: &Path) -> io::Result<File> {
    check_replaceable(path, OutputKind::Unsigned)?;
    let file = File::create(path)?;
    if file.metadata()?.is_file() {
        // A file system without locks can still hold an output.
        let _ = file.try_lock();
    }
    Ok(file)
}

/// Fails like [`check_content`], and if a running command has locked `path` to write it.
pub fn check_replaceable(path: &Path, kind: OutputKind) -> io::Result<()> {
    let is_locked = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    if path.is_file() && File::open(path).is_ok_and(is_locked) {
        return Err(io::Error::new(
            io::ErrorKind::ResourceBusy,
            "a running command, such as `gust publish --record`, is writing it; choose another path",
        ));
    }
    check_content(path, kind)
}

/// Fails if `path` holds a key, a certificate, another of Gust's TOML files, or a signed file that is not of `kind`.
pub fn check_content(path: &Path, kind: OutputKind) -> io::Result<()> {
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
    } else if (text.parse::<toml::Table>()).is_ok_and(|table| table.contains_key("secret_key"))
        || has_pem_block(&text, "PRIVATE KEY")
    {
        Some("a private key")
    } else if has_pem_block(&text, "CERTIFICATE") {
        Some("a certificate")
    } else if text.lines().any(is_format_line) {
        Some("a network file, configuration, certificate or record")
    } else {
        text.lines()
            .any(is_ledger_line)
            .then_some("an authority's ledger")
    }
}

/// Returns whether a line of `text` begins a PEM block whose label ends with `label`.
fn has_pem_block(text: &str, label: &str) -> bool {
    text.lines().any(|line| {
        let line = line.trim_start_matches('\u{feff}').trim();
        line.starts_with("-----BEGIN ") && line.trim_end_matches('-').ends_with(label)
    })
}

/// The lines are parsed singly, since the file may be longer than the prefix that was read.
fn is_format_line(line: &str) -> bool {
    line.parse::<toml::Table>().is_ok_and(|table| {
        let format = table.get("format").and_then(toml::Value::as_str);
        format.is_some_and(|format| format.trim().to_lowercase().starts_with("gust-"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::staged_output::StagedOutput;

    #[test]
    fn pem_keys_and_certificates_are_not_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file.pem");
        for label in ["PRIVATE KEY", "EC PRIVATE KEY", "CERTIFICATE"] {
            for prefix in ["", "\u{feff}", "subject=example\r\n"] {
                let text = format!("{prefix}-----BEGIN {label}----- \r\nAAAA\r\n");
                fs::write(&path, &text).unwrap();
                assert!(create_output_file(&path).is_err() && StagedOutput::create(&path).is_err());
                assert_eq!(fs::read_to_string(&path).unwrap(), text);
            }
        }
    }

    #[test]
    fn file_is_not_replaced_while_it_is_written_even_if_that_began_later() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("show.gust");
        let staged = StagedOutput::create(&path).unwrap();
        let file = create_output_file(&path).unwrap();
        let errors = [
            create_output_file(&path).err(),
            StagedOutput::create(&path).err(),
            staged.commit().err(),
        ];
        let kinds = errors.map(|error| error.map(|error| error.kind()));
        assert_eq!(kinds, [Some(io::ErrorKind::ResourceBusy); 3]);
        assert!(is_same_file(
            &file.metadata().unwrap(),
            &fs::metadata(&path).unwrap()
        ));
        file.unlock().unwrap();
        StagedOutput::create(&path).unwrap().commit().unwrap();
    }
}
