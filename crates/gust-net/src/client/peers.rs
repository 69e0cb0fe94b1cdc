//! Resolves a network's seeds, and keeps the peer cache.

use std::io;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gust_log::NetworkId;
use gust_wire::{
    Contact, KnownPeers, MAX_CONTACT_COUNT, MAX_SEED_COUNT, MAX_SEED_LIST_LENGTH, Network, Seed,
    SeedList, Transport, format_seed_list, parse_seed_list,
};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::download::configure_agent;
use super::records::wait_for_running_relay;
use crate::files::{Overwrite, write_atomically};
use gust_platform::generate_short_seed;

/// Longest wait for a seed if no other relay answers.
const SEED_TIMEOUT: Duration = Duration::from_secs(10);
/// The same if a bootstrap relay answers: a DNS query, a handshake and a request.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longest wait for further seeds once a seed or the cache has supplied a running relay.
const GRACE_PERIOD: Duration = Duration::from_millis(250);
/// The same for [`discover_all_peers`]: as long as a relay has for its answer.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Mean interval of a [`SeedRefresh`].
const REFRESH_INTERVAL: Duration = Duration::from_secs(15);

/// The relays that this client's earlier lookups found on one network.
#[derive(Clone, Debug)]
pub struct PeerCache {
    path: PathBuf,
    network: NetworkId,
    contacts: Vec<Contact>,
}

impl PeerCache {
    /// Reads the cache of `network` under `state_directory`. An unreadable one is empty.
    pub fn open(state_directory: &Path, network: NetworkId) -> Self {
        let path = state_directory.join(format!("peers/{network}.txt"));
        let contacts =
            parse_seed_list(network, &std::fs::read_to_string(&path).unwrap_or_default());
        Self {
            path,
            network,
            contacts,
        }
    }

    /// Appends the entries of `other`, which may be the cache of another directory.
    pub fn append_entries(&mut self, other: Self) {
        for contact in other.contacts {
            if !self.contacts.contains(&contact) {
                self.contacts.push(contact);
            }
        }
    }

    /// Writes `sample` ahead of the entries that were read, on another thread. A failure is logged.
    pub(super) fn save_sample(&self, sample: &[Contact]) {
        let older = self
            .contacts
            .iter()
            .filter(|contact| !sample.contains(contact));
        let text = format_seed_list(
            self.network,
            sample.iter().chain(older).take(MAX_CONTACT_COUNT),
        );
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = write_atomically(&path, text.as_bytes(), 0o600, Overwrite::Allow) {
                tracing::debug!(%error, "cannot write the peer cache {}", path.display());
            }
        });
    }
}

/// Resolves a network's seeds again while its client reaches no relay.
pub(super) struct SeedRefresh {
    network: Network,
    lookup: JoinSet<KnownPeers>,
}

impl SeedRefresh {
    pub fn new(network: Network) -> Self {
        let lookup = JoinSet::new();
        Self { network, lookup }
    }

    /// Returns the result of a finished lookup, and starts one if none is running.
    pub fn poll_peers(&mut self) -> Option<KnownPeers> {
        if self.lookup.is_empty() {
            let network = self.network.clone();
            let mut rng = fastrand::Rng::with_seed(generate_short_seed().unwrap_or_default());
            self.lookup.spawn(async move {
                tokio::time::sleep(REFRESH_INTERVAL.mul_f64(0.5 + rng.f64())).await;
                collect_peers(&network, None, SEED_TIMEOUT).await
            });
        }
        self.lookup.try_join_next()?.ok()
    }
}

/// Resolves the seeds of `network` at once. A slow seed is left out only if another relay answers.
pub async fn discover_peers(network: &Network, cache: Option<&PeerCache>) -> KnownPeers {
    collect_peers(network, cache, Duration::ZERO).await
}

/// Like [`discover_peers`], but each seed has 3 s, so that no single source decides a final answer.
pub async fn discover_all_peers(network: &Network, cache: Option<&PeerCache>) -> KnownPeers {
    collect_peers(network, cache, CONFIRMATION_TIMEOUT).await
}

async fn collect_peers(
    network: &Network,
    cache: Option<&PeerCache>,
    min_timeout: Duration,
) -> KnownPeers {
    let mut peers = KnownPeers {
        cached: cache.map_or_else(Vec::new, |cache| cache.contacts.clone()),
        ..KnownPeers::default()
    };
    let page_key = generate_short_seed().unwrap_or_default() as u8;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    for seed in network.seeds.iter().take(MAX_SEED_COUNT).cloned() {
        let (sender, id) = (sender.clone(), network.id());
        // A runtime would wait at its shutdown for a blocking task that is still resolving.
        std::thread::spawn(move || sender.send((resolve_seed(&seed, id, page_key), seed)));
    }
    drop(sender);
    let timeout = match (peers.cached.is_empty(), network.bootstrap.is_empty()) {
        (false, _) => GRACE_PERIOD,
        (true, false) => FALLBACK_TIMEOUT,
        (true, true) => SEED_TIMEOUT,
    };
    let started_at = Instant::now();
    let mut deadline = started_at + timeout;
    loop {
        let alternative = timeout_at(started_at + SEED_TIMEOUT, async {
            tokio::time::sleep_until(deadline.max(started_at + min_timeout)).await;
            let mut rng = fastrand::Rng::with_seed(generate_short_seed().unwrap_or_default());
            let known = Network {
                bootstrap: peers.order_contacts(&network.bootstrap, Transport::Tls, &mut rng),
                ..network.clone()
            };
            wait_for_running_relay(&known).await;
        });
        let answer = tokio::select! {
            answer = receiver.recv() => answer,
            _ = alternative => None,
        };
        let Some((result, seed)) = answer else {
            return peers;
        };
        match result {
            Ok(contacts) if contacts.is_empty() => {
                tracing::warn!("the seed {seed} names no relay of this network")
            }
            Ok(contacts) => {
                peers.seeded.push(contacts);
                peers.page_key = page_key;
                deadline = deadline.min(Instant::now() + GRACE_PERIOD);
            }
            Err(error) => tracing::warn!("cannot resolve the seed {seed}: {error}"),
        }
    }
}

fn resolve_seed(seed: &Seed, network: NetworkId, page_key: u8) -> io::Result<SeedList> {
    match seed {
        Seed::Name(name) => Ok((name.to_socket_addrs()?)
            .map(|address| Contact {
                id: None,
                address: address.to_string().into(),
            })
            .collect()),
        Seed::List(url) => download_list(url, network, page_key).map_err(ureq::Error::into_io),
    }
}

/// Returns the page for `page_key` of the list at `url`, or the list's own relays if it has no such page.
fn download_list(url: &str, network: NetworkId, page_key: u8) -> Result<SeedList, ureq::Error> {
    let agent = configure_agent(SEED_TIMEOUT).build().new_agent();
    let download = |url: &str| -> Result<SeedList, ureq::Error> {
        let body = agent.get(url).call()?.into_body();
        let text = (body.into_with_config().limit(MAX_SEED_LIST_LENGTH as u64))
            .lossy_utf8(true)
            .read_to_string()?;
        Ok(SeedList::parse(network, Transport::Tls, &text))
    };
    let list = download(url)?;
    let Some(name) = list.get_page_name(Transport::Tls, page_key) else {
        return Ok(list);
    };
    let uri: ureq::http::Uri = url.parse().map_err(ureq::http::Error::from)?;
    let (directory, _) = uri.path().rsplit_once('/').unwrap_or_default();
    let origin = uri.scheme().zip(uri.authority());
    let page =
        origin.map(|(scheme, host)| download(&format!("{scheme}://{host}{directory}/{name}")));
    Ok(match page {
        Some(Ok(page)) if !page.is_empty() => page,
        _ => {
            tracing::warn!("cannot load the page {name} of the seed {url}");
            list
        }
    })
}
