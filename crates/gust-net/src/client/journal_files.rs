//! A publisher's record of what it signed: `CHANNEL/journal/NUMBER.journal`.
//!
//! A file is the magic, the version, and postcard entries, each followed by four bytes of its hash.
//! A run never appends to the file of an earlier one, so a torn tail is only skipped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use gust_log::{ChannelId, Hash};
use gust_publisher::{Journal, JournalEntry};
use gust_store::{FileSystem, OsFileSystem};

use super::get_channel_directory;

const MAGIC: &[u8; 8] = b"GUSTJRNL";
const VERSION: u8 = 1;
/// About an hour of a broadcast, in 200 KB.
const MAX_FILE_ENTRY_COUNT: usize = 4096;
/// The oldest files are removed beyond this size: about a day of broadcasts.
const MAX_JOURNAL_BYTES: u64 = 5 << 20;

/// Appends to the journal of one channel.
pub(super) struct JournalWriter {
    directory: PathBuf,
    /// The open file and its number of entries.
    file: Option<(File, usize)>,
}

/// Reads what the publishers that used `state_directory` recorded of `channel`. It takes no lock.
pub fn read_journal(state_directory: &Path, channel: ChannelId) -> io::Result<Journal> {
    let mut journal = Journal::default();
    for (_, path) in list_files(&get_journal_directory(state_directory, channel))? {
        let bytes = fs::read(&path)?;
        let mut remaining = match bytes.strip_prefix(MAGIC) {
            Some([VERSION, entries @ ..]) => entries,
            Some([version, ..]) if *version > VERSION => {
                return Err(io::Error::other(format!(
                    "{} has version {version} and this program reads version {VERSION}",
                    path.display()
                )));
            }
            _ => &[],
        };
        while let Ok((entry, rest)) = postcard::take_from_bytes(remaining)
            && let Some(rest) = rest.strip_prefix(&compute_checksum(
                &remaining[..remaining.len() - rest.len()],
            ))
        {
            journal.apply_entry(entry);
            remaining = rest;
        }
    }
    Ok(journal)
}

impl JournalWriter {
    pub fn new(state_directory: &Path, channel: ChannelId) -> Self {
        Self {
            directory: get_journal_directory(state_directory, channel),
            file: None,
        }
    }

    pub fn append_entry(&mut self, entry: JournalEntry) -> io::Result<()> {
        let mut bytes = postcard::to_vec(&entry).map_err(io::Error::other)?;
        bytes.extend(compute_checksum(&bytes));
        let (mut file, entry_count) = match self.file.take() {
            Some((file, count)) if count < MAX_FILE_ENTRY_COUNT => (file, count),
            _ => (self.create_file()?, 0),
        };
        file.write_all(&bytes)?;
        // The spool removes the segment later, and nothing else can then vouch for it.
        file.sync_data()?;
        self.file = Some((file, entry_count + 1));
        Ok(())
    }

    fn create_file(&self) -> io::Result<File> {
        OsFileSystem.create_directory(&self.directory, 0o700)?;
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
        let mut file = File::create_new(self.directory.join(format!("{number:010}.journal")))?;
        file.write_all(&[&MAGIC[..], &[VERSION]].concat())?;
        OsFileSystem.sync_path(&self.directory)?;
        Ok(file)
    }
}

fn get_journal_directory(state_directory: &Path, channel: ChannelId) -> PathBuf {
    get_channel_directory(state_directory, channel).join("journal")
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
