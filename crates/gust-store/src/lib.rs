//! Segment files and control records of a Gust relay.

mod control;
mod file_system;
mod segments;

pub use control::{CONTROL_FILE_NAME, ControlStorageBackend, ControlStore, ControlStoreError};
pub use file_system::{FileSystem, OsFileSystem, WritableFile};
pub use segments::{SegmentStore, SegmentStoreError, StoreOptions};
