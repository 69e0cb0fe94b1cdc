//! Keeps resolving the network's seeds until the relay has joined through them.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use gust_wire::{Backoff, Contact, Network, format_seed_list, parse_seed_list};

use super::reload::Reloader;
use super::{RelayHost, RelayNode};
use crate::server::ServerHandle;
use gust_net::files::{Overwrite, write_atomically};
use gust_platform::generate_short_seed;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));
const CACHE_FILE_NAME: &str = "seeded-relays.txt";

/// Stores the `contacts` that the seeds of `network` named, and returns them. If they named none, returns
/// their last answer, by which the only relay of a network knows that it is alone.
pub(super) fn cache_seeded_contacts(
    data_directory: &Path,
    network: &Network,
    contacts: Vec<Contact>,
) -> Vec<Contact> {
    let path = data_directory.join(CACHE_FILE_NAME);
    let seeds: Vec<_> = network.seeds.iter().map(ToString::to_string).collect();
    let footer = format!("# seeds: {}\n", seeds.join(" "));
    let cached = std::fs::read_to_string(&path).unwrap_or_default();
    if contacts.is_empty() {
        return parse_seed_list(
            network.id(),
            cached.strip_suffix(&footer).unwrap_or_default(),
        );
    }
    let text = format_seed_list(network.id(), &contacts) + &footer;
    if text != cached
        && let Err(error) = write_atomically(&path, text.as_bytes(), 0o644, Overwrite::Allow)
    {
        tracing::debug!(%error, "cannot write {}", path.display());
    }
    contacts
}

/// Replaces the seeds of `network` by the `seeded_contacts` that they named, if they named any.
pub(super) fn apply_seeded_contacts(network: &mut Network, seeded_contacts: &[Contact]) {
    if !seeded_contacts.is_empty() {
        network.seeds.clear();
        network.bootstrap.extend_from_slice(seeded_contacts);
    }
}

/// Resolves the seeds whenever they have named no relay yet, or the relay has no neighbour.
pub(super) async fn watch_seeds<N: RelayNode>(
    reloader: Arc<Mutex<Reloader<N>>>,
    handle: ServerHandle<RelayHost<N>>,
) {
    let lock_reloader = || reloader.lock().unwrap_or_else(PoisonError::into_inner);
    let mut rng = fastrand::Rng::with_seed(generate_short_seed().unwrap_or_default());
    let mut backoff = RETRY_BACKOFF;
    loop {
        tokio::time::sleep(MIN_RETRY_DELAY + backoff.draw_delay(&mut rng)).await;
        let identity = lock_reloader().identity().clone();
        let count_neighbours = || handle.query_node(|host, _| host.relay().stats().neighbour_count);
        let has_seeded_contacts = lock_reloader().has_seeded_contacts();
        if identity.network.seeds.is_empty()
            || has_seeded_contacts && count_neighbours().await != Some(0)
        {
            backoff.reset();
            continue;
        }
        let contacts = identity.resolve_seeds().await;
        if !contacts.is_empty()
            && let Err(error) = lock_reloader().set_seeded_contacts(contacts)
        {
            tracing::warn!("cannot apply the seeds' relays: {error}");
        }
    }
}
