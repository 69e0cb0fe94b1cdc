//! The files of spread segments: `CHANNEL/spread-NETWORK/SEQUENCE-SAVED-BYTES.spread`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use gust_publisher::SpreadFile;

/// No file is kept on a disk with less free space, which the spool and other programs need more.
const MIN_FREE_BYTES: u64 = 1 << 30;

pub(super) struct SpreadDirectory(pub PathBuf);

impl SpreadDirectory {
    pub fn list_files(&self) -> io::Result<Vec<SpreadFile>> {
        let parse_name = |name: &str| {
            let mut numbers = name.strip_suffix(".spread")?.split('-').map(str::parse);
            Some(SpreadFile {
                sequence: numbers.next()?.ok()?,
                saved_at_seconds: numbers.next()?.ok()?,
                byte_count: u64::min(numbers.next()?.ok()?, u32::MAX.into()),
            })
        };
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            files.extend(entry?.file_name().to_str().and_then(parse_name));
        }
        Ok(files)
    }

    /// Links `file` to the spool's file at `spool_path`, whose removal waits for the journal.
    pub fn link_file(&self, file: SpreadFile, spool_path: &Path) -> io::Result<()> {
        if gust_platform::measure_free_space(&self.0)? < MIN_FREE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        fs::hard_link(spool_path, self.get_path(file))
    }

    pub fn get_path(&self, file: SpreadFile) -> PathBuf {
        let SpreadFile {
            sequence,
            saved_at_seconds,
            byte_count,
        } = file;
        (self.0).join(format!("{sequence}-{saved_at_seconds}-{byte_count}.spread"))
    }
}
