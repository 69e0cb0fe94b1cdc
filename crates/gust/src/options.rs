//! Options and defaults that several commands share.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use gust_log::{ChannelControl, ChannelId};
use gust_net::client::{PeerCache, discover_all_peers, discover_peers, read_revocations};
use gust_net::files::TomlFile;
use gust_net::{Clock, SystemClock};
use gust_publisher::MAX_KEY_LIFETIME;
use gust_viewer::ViewerConfig;
use gust_wire::{Contact, KnownPeers, LinkError, Network, ShareLink, Transport};

use crate::exit::UsageError;
use crate::network_url::download_network;

/// A command that works offline does so if no relay answers within this time.
pub const OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);

/// The `--network` option.
#[derive(Args, Clone, Debug)]
pub struct NetworkOption {
    /// Network file, or its https:// URL [default: ~/.config/gust/network.toml]
    #[arg(long, env = "GUST_NETWORK", value_name = "FILE")]
    pub network: Option<PathBuf>,
}

impl NetworkOption {
    /// Reads the given network file, or the default one.
    pub fn read_network(&self) -> anyhow::Result<Network> {
        let path = resolve_config_path(self.network.clone(), "network.toml", "--network FILE")?;
        let network = load_network(&path)?;
        anyhow::ensure!(
            !network.bootstrap.is_empty() || !network.seeds.is_empty(),
            "{} lists no bootstrap relays or seeds",
            path.display()
        );
        Ok(network)
    }

    /// Like [`Self::read_network`], with the relays of the seeds and the peer cache in `bootstrap`.
    pub async fn discover_network(&self) -> anyhow::Result<Network> {
        add_known_peers(self.read_network()?).await
    }

    /// Reads the given network file, or the default one if it exists.
    pub fn find_network(&self) -> anyhow::Result<Option<Network>> {
        let path = resolve_config_path(self.network.clone(), "network.toml", "").ok();
        path.as_deref().map(load_network).transpose()
    }
}

fn load_network(location: &Path) -> anyhow::Result<Network> {
    match location.to_str().filter(|text| text.contains("://")) {
        Some(url) => download_network(url.trim(), get_state_home().ok().as_deref()),
        None => Ok(Network::read_file(location)?),
    }
}

/// `CHANNEL --network FILE`, or a share link.
#[derive(Args, Clone, Debug)]
pub struct ChannelOptions {
    /// Channel ID (did:key:...) or share link (gust://...)
    pub channel: ChannelArgument,
    #[command(flatten)]
    pub network: NetworkOption,
}

impl ChannelOptions {
    /// Returns the channel and its network. A link's relays take precedence over a network file.
    pub fn resolve_link(&self) -> anyhow::Result<ShareLink> {
        match &self.channel {
            ChannelArgument::Link(link) => Ok(link.clone()),
            ChannelArgument::Id(channel) => Ok(ShareLink {
                channel: *channel,
                network: self.network.read_network()?,
            }),
        }
    }
}

/// The channel, and the relays through which it is reached.
#[derive(Args, Debug)]
pub struct ViewerOptions {
    #[command(flatten)]
    pub channel: ChannelOptions,
    /// Contact no other relay
    #[arg(long, value_name = "ADDRESS")]
    pub only_relay: Option<Contact>,
}

impl ViewerOptions {
    /// Returns the link and the viewer settings that the options select.
    pub async fn resolve_config(&self) -> anyhow::Result<(ShareLink, ViewerConfig)> {
        self.build_config(false).await
    }

    /// Like [`Self::resolve_config`], without the wait for slow seeds that a final answer needs.
    pub async fn resolve_playback_config(&self) -> anyhow::Result<(ShareLink, ViewerConfig)> {
        self.build_config(true).await
    }

    async fn build_config(&self, is_playback: bool) -> anyhow::Result<(ShareLink, ViewerConfig)> {
        let link = self.channel.resolve_link()?;
        let mut config = configure_viewer(&link.network, link.channel);
        match &self.only_relay {
            None => {
                config.known_peers = find_known_peers(&link.network, None, is_playback).await?;
                Ok((link, config))
            }
            Some(relay) if relay.transport() == Transport::Tls => {
                Ok((link, config.with_only_relay(relay.clone())))
            }
            Some(relay) => Err(UsageError(format!(
                "--only-relay expects HOST:PORT, not the browser URL {relay}"
            ))
            .into()),
        }
    }
}

/// A channel ID or a share link.
#[derive(Clone, Debug)]
pub enum ChannelArgument {
    Id(ChannelId),
    Link(ShareLink),
}

impl ChannelArgument {
    /// Returns the channel ID.
    pub fn id(&self) -> ChannelId {
        match self {
            Self::Id(channel) | Self::Link(ShareLink { channel, .. }) => *channel,
        }
    }
}

impl FromStr for ChannelArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match text.parse() {
            Err(LinkError::MissingScheme) => Ok(Self::Id(text.parse()?)),
            Err(error @ LinkError::MissingFragment) => {
                // The address of a channel's page in a directory.
                let query = text.split_once('?').ok_or(error.clone())?.1;
                let channel = form_urlencoded::parse(query.as_bytes())
                    .find_map(|(name, value)| (name == "channel").then_some(value));
                Ok(Self::Id(channel.ok_or(error)?.parse()?))
            }
            link => Ok(Self::Link(link?)),
        }
    }
}

/// Returns the highest valid revocation of `channel` that this machine has stored.
pub fn load_control(channel: ChannelId) -> ChannelControl {
    let mut control = ChannelControl::new(channel);
    let directory = get_state_home().into_iter();
    for record in directory.flat_map(|directory| read_revocations(&directory, channel)) {
        if let Err(reason) = control.apply_record(&record) {
            tracing::warn!("ignoring a saved revocation of {channel}: {reason}");
        }
    }
    control
}

/// Returns the default settings for `network`, with the stored revocation of `channel`.
pub fn configure_viewer(network: &Network, channel: ChannelId) -> ViewerConfig {
    ViewerConfig {
        records: load_control(channel).to_records(),
        ..ViewerConfig::new(network)
    }
}

/// Returns the peer cache of `network`, unless there is no home directory.
pub fn open_peer_cache(network: &Network) -> Option<PeerCache> {
    Some(PeerCache::open(&get_state_home().ok()?, network.id()))
}

/// Returns the peer caches of `network` in `state_directory` and in the default state directory.
pub fn list_peer_caches(network: &Network, state_directory: Option<&Path>) -> Vec<PeerCache> {
    let other = state_directory.filter(|&path| get_state_home().ok().as_deref() != Some(path));
    let other = other.map(|path| PeerCache::open(path, network.id()));
    other.into_iter().chain(open_peer_cache(network)).collect()
}

/// Returns `network` with the relays of its seeds and of the peer cache in `bootstrap`.
pub async fn add_known_peers(network: Network) -> anyhow::Result<Network> {
    add_streamer_peers(network, None).await
}

/// The same for a command with `--state-directory`, which may be all that its machine keeps between runs.
pub async fn add_streamer_peers(
    network: Network,
    state_directory: Option<&Path>,
) -> anyhow::Result<Network> {
    Ok(draw_streamer_peers(network, state_directory).await?.0)
}

/// Like [`add_streamer_peers`], and also returns further relays of the seeds.
pub async fn draw_streamer_peers(
    network: Network,
    state_directory: Option<&Path>,
) -> anyhow::Result<(Network, Vec<Contact>)> {
    let peers = find_known_peers(&network, state_directory, false).await?;
    let mut rng = fastrand::Rng::new();
    let mut bootstrap = peers.order_contacts(&network.bootstrap, Transport::Tls, &mut rng);
    let first_count = bootstrap.len();
    peers.append_seeded(&mut bootstrap, Transport::Tls, &mut rng);
    let further_seeds = bootstrap.split_off(first_count);
    Ok((
        Network {
            bootstrap,
            ..network
        },
        further_seeds,
    ))
}

async fn find_known_peers(
    network: &Network,
    state_directory: Option<&Path>,
    is_playback: bool,
) -> anyhow::Result<KnownPeers> {
    let caches = list_peer_caches(network, state_directory).into_iter();
    let cache = caches.reduce(|mut cache, other| {
        cache.append_entries(other);
        cache
    });
    let peers = match is_playback {
        true => discover_peers(network, cache.as_ref()).await,
        false => discover_all_peers(network, cache.as_ref()).await,
    };
    anyhow::ensure!(
        !network.bootstrap.is_empty() || peers != KnownPeers::default(),
        "no relay is known: no seed could be resolved, and the network names no bootstrap relay"
    );
    Ok(peers)
}

/// Returns a link with a random sample of the network's bootstrap relays.
pub fn create_share_link(channel: ChannelId, network: &Network) -> ShareLink {
    ShareLink::create(channel, network, &mut fastrand::Rng::new())
}

/// Returns `path`, or else `file_name` in the XDG config directories. `option` names the missing
/// option in the error.
pub fn resolve_config_path(
    path: Option<PathBuf>,
    file_name: &str,
    option: &str,
) -> anyhow::Result<PathBuf> {
    path.or_else(|| xdg::BaseDirectories::with_prefix("gust").find_config_file(file_name))
        .ok_or_else(|| {
            UsageError(format!(
                "pass {option}, or save the file as ~/.config/gust/{file_name}"
            ))
            .into()
        })
}

/// Returns Gust's XDG state directory, which may not exist yet.
pub fn get_state_home() -> anyhow::Result<PathBuf> {
    xdg::BaseDirectories::with_prefix("gust")
        .get_state_home()
        .context("cannot find a home directory; pass --state-directory DIR")
}

/// Returns the wall clock in Unix milliseconds.
pub fn get_unix_ms() -> u64 {
    SystemClock.now().unix_ms
}

/// Parses a duration between 1 s and 24 h.
pub fn parse_key_lifetime(text: &str) -> anyhow::Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    anyhow::ensure!(
        (Duration::from_secs(1)..=MAX_KEY_LIFETIME).contains(&lifetime),
        "a key lasts between 1s and 24h"
    );
    Ok(lifetime)
}
