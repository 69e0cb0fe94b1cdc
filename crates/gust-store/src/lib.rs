//! Segment files and control records of a Gust relay.

mod broadcasts;
mod control;
mod file_system;
mod row_file;
mod segments;

pub use broadcasts::{BROADCAST_FILE_NAME, BroadcastStore, BroadcastStoreError};
pub use control::{CONTROL_FILE_NAME, ControlStorageBackend, ControlStore, ControlStoreError};
pub use file_system::{FileSystem, OsFileSystem, WritableFile};
pub use row_file::RowFileError;
pub use segments::{SegmentStore, SegmentStoreError, StoreOptions};
