//! The file of a relay's [`MembershipMarker`].

use std::path::Path;

use gust_net::files::{FileError, TomlFile};
use gust_swarm::control::MembershipMarker;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct MarkerFile(MembershipMarker);

impl TomlFile for MarkerFile {
    const FORMAT: &'static str = "gust-membership-marker";
}

/// Returns the marker at `path`, or `None` if there is no file.
pub(super) fn read_marker(path: &Path) -> Result<Option<MembershipMarker>, FileError> {
    match MarkerFile::read_file(path) {
        Err(error) if error.is_not_found() => Ok(None),
        result => Ok(Some(result?.0)),
    }
}

/// Replaces the file at `path` durably.
pub(super) fn write_marker(path: &Path, marker: MembershipMarker) -> Result<(), FileError> {
    MarkerFile(marker).write_file(path)
}
