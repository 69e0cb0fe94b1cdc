//! The file of a relay's [`MembershipMarker`].

use std::path::Path;

use gust_log::Advertisement;
use gust_net::files::{FileError, TomlFile};
use gust_store::{BroadcastStore, ControlStore};
use gust_swarm::control::MembershipMarker;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct MarkerFile(MembershipMarker);

impl TomlFile for MarkerFile {
    const FORMAT: &'static str = "gust-membership-marker";
}

/// Returns the marker at `path`, or `None` if there is no file. An unreadable one may have come with an old data directory,
/// so it becomes one of `now_ms` for the `relay_count` relays of that directory, and the relay recovers from the others.
pub(super) fn read_marker(
    path: &Path,
    own: &Advertisement,
    now_ms: u64,
    relay_count: usize,
) -> Option<MembershipMarker> {
    match MarkerFile::read_file(path) {
        Ok(file) => Some(file.0),
        Err(error) if error.is_not_found() => None,
        Err(error) => {
            tracing::warn!(
                "{error}; the relay confirms no list of shows until another renews its lease"
            );
            Some(MembershipMarker {
                relay: own.id(),
                authority: own.certificate.authority,
                lease_seconds: now_ms / 1000,
                // With 1, the relay would conclude from its own advertisement that every disk is lost.
                relay_count: relay_count.max(2),
            })
        }
    }
}

/// The marker at `path` reveals only a lost lease. So a relay that has lost its broadcast records deletes its roster too,
/// and recovers as from a lost disk, across restarts.
pub(super) fn reconcile_stores(
    path: &Path,
    control_store: &mut ControlStore,
    broadcast_store: &BroadcastStore,
) {
    if broadcast_store.is_new()
        && path.exists()
        && let Err(error) = control_store.delete_roster()
    {
        tracing::error!(%error, "cannot record that the broadcast records are lost");
    }
}

/// Replaces the file at `path` durably.
pub(super) fn write_marker(path: &Path, marker: MembershipMarker) -> Result<(), FileError> {
    MarkerFile(marker).write_file(path)
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_relay, derive_key};
    use gust_log::{ControlRecord, RelayLease};

    use super::*;

    #[test]
    fn damaged_marker_is_read_as_one_that_no_stored_lease_covers() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.key.marker");
        let (_, own) = create_relay(&derive_key("authority", 0), 0, "domain", 1000);
        assert_eq!(read_marker(&path, &own, 9000, 5), None);
        for content in ["", "\0\0\0\0", "format = \"gust-memb"] {
            std::fs::write(&path, content).unwrap();
            let marker = read_marker(&path, &own, 9000, 5).unwrap();
            assert_eq!(
                (marker.relay, marker.lease_seconds, marker.relay_count),
                (own.id(), 9, 5)
            );
        }
    }

    #[test]
    fn loss_of_the_broadcast_records_deletes_the_lease_that_the_marker_names() {
        let directory = tempfile::tempdir().unwrap();
        let (marker_path, records_path) = (
            directory.path().join("marker"),
            directory.path().join("broadcasts.redb"),
        );
        std::fs::write(&marker_path, "").unwrap();
        let lease = ControlRecord::Lease(RelayLease::sign_departure(&derive_key("relay", 0), 0));
        let mut control_store = ControlStore::open(directory.path()).unwrap();
        let mut count_remaining = || {
            control_store
                .write_records(std::slice::from_ref(&lease))
                .unwrap();
            let broadcast_store = BroadcastStore::open(directory.path()).unwrap();
            reconcile_stores(&marker_path, &mut control_store, &broadcast_store);
            control_store.load_records().unwrap().len()
        };
        assert_eq!([count_remaining(), count_remaining()], [0, 1]);
        for content in [&[][..], &[0; 8192]] {
            std::fs::write(&records_path, content).unwrap();
            assert_eq!([count_remaining(), count_remaining()], [0, 1]);
        }
    }
}
