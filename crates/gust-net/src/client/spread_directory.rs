//! The files of spread segments: `CHANNEL/spread-NETWORK/SEQUENCE-SAVED-BYTES.spread`, and `order.toml` beside them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use gust_publisher::{PublisherState, SpreadFile};
use gust_wire::Contact;
use serde::{Deserialize, Serialize};

use crate::files::TomlFile;

/// No file is kept on a disk with less free space, which the spool and other programs need more.
const MIN_FREE_BYTES: u64 = 1 << 30;

const ORDER_FILE_NAME: &str = "order.toml";

pub(super) struct SpreadDirectory(pub PathBuf);

/// What a state directory remembers of one network. `state.toml` describes only the latest run's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OrderFile {
    /// See [`gust_publisher::StoredState::last_unkept_sequence`].
    pub last_unkept_sequence: u64,
    /// See [`PublisherState::relays`].
    pub relays: Vec<Contact>,
}

impl TomlFile for OrderFile {
    const FORMAT: &'static str = "gust-publisher-order";
}

impl SpreadDirectory {
    pub fn get_order_path(&self) -> PathBuf {
        self.0.join(ORDER_FILE_NAME)
    }

    /// Returns this network's file. Without one, the relays of `state` count unless they may be another network's.
    pub fn read_order(&self, state: &PublisherState) -> OrderFile {
        OrderFile::read_file(&self.get_order_path()).unwrap_or_else(|_| {
            let siblings = self.0.parent().and_then(|path| fs::read_dir(path).ok());
            let has_other_network = (siblings.into_iter().flatten().flatten())
                .any(|entry| entry.path() != self.0 && entry.path().join(ORDER_FILE_NAME).exists());
            OrderFile {
                last_unkept_sequence: state.high_water_sequence,
                relays: match has_other_network {
                    true => Vec::new(),
                    false => state.relays.clone(),
                },
            }
        })
    }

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
