//! Segment files and control records of a Gust relay.

mod control;

pub use control::{CONTROL_FILE_NAME, ControlStorageBackend, ControlStore, ControlStoreError};
