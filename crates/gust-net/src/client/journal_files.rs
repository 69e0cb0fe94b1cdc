//! A publisher's record of what it signed: `CHANNEL/journal-NETWORK/NUMBER.journal`.
//!
//! A file is the magic, the version, and postcard entries, each followed by four bytes of its hash.
//! A run never appends to the file of an earlier one, so a torn tail is only skipped. After other
//! damage, reading resumes at the next entry whose hash matches.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use gust_log::{ChannelId, Hash, NetworkId};
use gust_publisher::{Journal, JournalEntry};

use super::get_channel_directory;
use super::state_directory::get_spool_directory;

const MAGIC: &[u8; 8] = b"GUSTJRNL";
const VERSION: u8 = 1;
/// A shorter tail holds no segment.
const MIN_SIGNED_ENTRY_LENGTH: usize = 42;
/// About an hour of a broadcast, in 200 KB.
const MAX_FILE_ENTRY_COUNT: usize = 4096;
/// The oldest files are removed beyond this size: about a day of broadcasts.
const MAX_JOURNAL_BYTES: u64 = 5 << 20;

/// Appends to the journal of one channel.
pub(super) struct JournalWriter {
    directory: PathBuf,
    /// The open file, its path and its number of entries.
    file: Option<(File, PathBuf, usize)>,
}

/// Reads what the publishers that used `state_directory` recorded of `channel` on `network`. It takes no lock.
pub fn read_journal(
    state_directory: &Path,
    channel: ChannelId,
    network: NetworkId,
) -> io::Result<Journal> {
    let mut files = Vec::new();
    // Version 0.5.0 kept one journal for all the networks that have a spool.
    if get_spool_directory(state_directory, channel, network).try_exists()? {
        files = list_files(&get_channel_directory(state_directory, channel).join("journal"))?;
    }
    files.extend(list_files(&get_journal_directory(
        state_directory,
        channel,
        network,
    ))?);
    let mut journal = Journal::default();
    for (_, path) in files {
        let bytes = fs::read(&path)?;
        let mut remaining = match bytes.strip_prefix(MAGIC) {
            Some([VERSION, entries @ ..]) => entries,
            Some([version, ..]) if *version > VERSION => {
                return Err(io::Error::new(
                    io::ErrorKind::Unsupported,
                    format!(
                        "{} has version {version} and this program reads version {VERSION}",
                        path.display()
                    ),
                ));
            }
            _ => &bytes,
        };
        let mut is_damaged = false;
        while let [_, following @ ..] = remaining {
            let result = postcard::take_from_bytes(remaining);
            let is_undecodable = result.is_err();
            if let Ok((entry, rest)) = result
                && let Some(rest) = rest.strip_prefix(&compute_checksum(
                    &remaining[..remaining.len() - rest.len()],
                ))
            {
                journal.apply_entry(entry);
                remaining = rest;
            } else if is_undecodable && remaining.len() < MIN_SIGNED_ENTRY_LENGTH {
                break;
            } else {
                (remaining, is_damaged) = (following, true);
            }
        }
        if is_damaged {
            tracing::warn!(
                "{} is damaged; segments that it lacks can be vouched for only from a recording",
                path.display()
            );
        }
    }
    Ok(journal)
}

impl JournalWriter {
    pub fn new(state_directory: &Path, channel: ChannelId, network: NetworkId) -> Self {
        Self {
            directory: get_journal_directory(state_directory, channel, network),
            file: None,
        }
    }

    /// Returns the paths to sync for `entry` to be durable.
    pub fn append_entry(&mut self, entry: &JournalEntry) -> io::Result<Vec<PathBuf>> {
        let mut bytes = postcard::to_vec(entry).map_err(io::Error::other)?;
        bytes.extend(compute_checksum(&bytes));
        let mut changed_paths = Vec::new();
        let (mut file, path, entry_count) = match self.file.take() {
            Some(open @ (.., count)) if count < MAX_FILE_ENTRY_COUNT => open,
            _ => {
                changed_paths.extend(self.directory.ancestors().take(2).map(Path::to_owned));
                let (file, path) = self.create_file()?;
                (file, path, 0)
            }
        };
        file.write_all(&bytes)?;
        changed_paths.push(path.clone());
        self.file = Some((file, path, entry_count + 1));
        Ok(changed_paths)
    }

    fn create_file(&self) -> io::Result<(File, PathBuf)> {
        gust_platform::create_directory(&self.directory, 0o700)?;
        let files = list_files(&self.directory)?;
        let mut byte_count = 0;
        for (_, path) in files.iter().rev() {
            let length = fs::metadata(path)?.len();
            if byte_count > MAX_JOURNAL_BYTES || length == 0 {
                fs::remove_file(path)?;
            }
            byte_count += length;
        }
        let number = files
            .last()
            .map_or(0, |(number, _)| number.saturating_add(1));
        let path = self.directory.join(format!("{number:010}.journal"));
        let mut file = File::create_new(&path)?;
        file.write_all(&[&MAGIC[..], &[VERSION]].concat())?;
        Ok((file, path))
    }
}

fn get_journal_directory(
    state_directory: &Path,
    channel: ChannelId,
    network: NetworkId,
) -> PathBuf {
    get_channel_directory(state_directory, channel).join(format!("journal-{network:.16}"))
}

/// Returns the files with their numbers, oldest first.
fn list_files(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name();
        let number = name
            .to_str()
            .and_then(|name| name.strip_suffix(".journal")?.parse().ok());
        files.extend(number.map(|number| (number, entry.path())));
    }
    files.sort();
    Ok(files)
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    Hash::compute(bytes).0.as_chunks().0[0]
}
