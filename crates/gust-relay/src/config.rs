//! `relay.toml`.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use gust_log::ChannelId;
use serde::{Deserialize, Serialize};

use crate::traffic_quota::MIN_QUOTA_GB;
use gust_net::files::{FileError, TomlFile};

pub(super) const BYTES_PER_MB: u64 = 1_000_000;

/// The content of `relay.toml`. `docs/operators.md` describes each key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// Address of the TLS listener. Port 0 selects a free port, as it does for the other listeners.
    pub listen: SocketAddr,
    /// The `host:port` that others dial. The default is the bound address. With a wildcard there, or with
    /// `:port` here, the relay learns its IP address from other relays.
    pub public_address: Option<String>,
    /// Address of the admin HTTP server.
    pub admin_listen: SocketAddr,
    /// The network file.
    pub network: PathBuf,
    /// The relay's private key.
    pub key: PathBuf,
    /// The certificate from the network's authority.
    pub certificate: PathBuf,
    /// Holds segments and control records.
    pub data_directory: PathBuf,
    /// The file by which the relay detects a lost or restored data directory. The default is beside `key`.
    pub marker: Option<PathBuf>,
    /// Resource caps.
    pub limits: LimitsConfig,
    /// The channels to carry.
    pub channels: ChannelsConfig,
    /// The listeners for browsers.
    pub browser: BrowserConfig,
}

/// The `[limits]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsConfig {
    /// Hard cap on egress. Without it, admission control uses the certified weight.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// Cap on the gigabytes sent and received in any 31 days.
    #[serde(deserialize_with = "deserialize_traffic_gb")]
    pub monthly_traffic_gb: Option<NonZeroU32>,
    /// Whether the relay saves video.
    pub storage: bool,
    /// Cap on stored segments, in megabytes.
    pub disk_mb: NonZeroU32,
    /// Cap on memory, in megabytes. The default follows the bandwidth and the system's limits.
    #[serde(deserialize_with = "deserialize_memory_mb")]
    pub memory_mb: Option<NonZeroU32>,
    /// Cap on live parts in memory, in megabytes. The default follows `memory_mb`.
    pub cache_mb: Option<NonZeroU32>,
    /// Cap on open connections. The open-file limit and `memory_mb` may lower it.
    pub connections: NonZeroUsize,
    /// Cap on the connections from one IPv4 address or IPv6 /64.
    pub connections_per_address: NonZeroUsize,
    /// Cores to use. The default is all.
    pub cores: Option<NonZeroUsize>,
}

/// The `[channels]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelsConfig {
    /// If present, only these channels are carried and stored.
    pub allow: Option<BTreeSet<ChannelId>>,
    /// These channels are never carried or stored.
    pub block: BTreeSet<ChannelId>,
    /// Stops the handover of stored video once its channel is excluded, for an operator who may not send it
    /// to anyone. It is off because saved video can then be lost: `journal/bug-block-strands-saved-segments.md`.
    pub withhold_blocked: bool,
}

/// The `[browser]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BrowserConfig {
    /// Whether to accept WebTransport sessions at the address of the TLS listener, over UDP.
    pub webtransport: bool,
    /// Address of the WebSocket listener. Without it, Safari and browsers without UDP cannot reach the relay.
    pub listen: Option<SocketAddr>,
    /// The URL that browsers open. The default is built from `acme_domain` or the bound address.
    pub url: Option<String>,
    /// PEM certificate chain, reloaded when it changes.
    pub certificate_chain: Option<PathBuf>,
    /// PEM private key of `certificate_chain`.
    pub private_key: Option<PathBuf>,
    /// The DNS name or IP address to obtain a certificate for, by ACME.
    pub acme_domain: Option<String>,
    /// Contact address of the ACME account.
    pub acme_email: Option<String>,
    /// ACME directory URL. The default is Let's Encrypt.
    pub acme_directory: Option<String>,
    /// PEM root certificate of a private ACME server.
    pub acme_root_certificate: Option<PathBuf>,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv6Addr::UNSPECIFIED, 4100).into(),
            public_address: None,
            admin_listen: (Ipv4Addr::LOCALHOST, 4101).into(),
            network: "network.toml".into(),
            key: "relay.key".into(),
            certificate: "certificate.toml".into(),
            data_directory: "data".into(),
            marker: None,
            limits: LimitsConfig::default(),
            channels: ChannelsConfig::default(),
            browser: BrowserConfig::default(),
        }
    }
}

impl Default for BrowserConfig {
    fn default() -> Self {
        Self {
            webtransport: true,
            listen: None,
            url: None,
            certificate_chain: None,
            private_key: None,
            acme_domain: None,
            acme_email: None,
            acme_directory: None,
            acme_root_certificate: None,
        }
    }
}

impl Default for LimitsConfig {
    fn default() -> Self {
        const {
            Self {
                bandwidth_mbit: None,
                monthly_traffic_gb: None,
                storage: true,
                // Twice a relay's share of two hours at the target scale.
                disk_mb: NonZeroU32::new(100_000).unwrap(),
                memory_mb: None,
                cache_mb: None,
                connections: NonZeroUsize::new(crate::server::DEFAULT_MAX_CONNECTIONS).unwrap(),
                connections_per_address: NonZeroUsize::new(crate::server::DEFAULT_MAX_PER_ADDRESS)
                    .unwrap(),
                cores: None,
            }
        }
    }
}

/// Below this, a share of the memory no longer holds a few segments of 20 Mbit/s.
pub(super) const MIN_MEMORY_MB: u32 = 128;

fn deserialize_memory_mb<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<NonZeroU32>, D::Error> {
    match u32::deserialize(deserializer)? {
        memory_mb @ ..MIN_MEMORY_MB => Err(serde::de::Error::custom(format!(
            "limits.memory_mb is {memory_mb}, but a relay needs at least {MIN_MEMORY_MB}"
        ))),
        memory_mb => Ok(NonZeroU32::new(memory_mb)),
    }
}

fn deserialize_traffic_gb<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<NonZeroU32>, D::Error> {
    match u32::deserialize(deserializer)? {
        quota_gb @ ..MIN_QUOTA_GB => Err(serde::de::Error::custom(format!(
            "limits.monthly_traffic_gb is {quota_gb}, but a relay needs at least {MIN_QUOTA_GB}"
        ))),
        quota_gb => Ok(NonZeroU32::new(quota_gb)),
    }
}

impl TomlFile for RelayConfig {
    const FORMAT: &'static str = "gust-relay-config";
}

impl RelayConfig {
    /// Reads the file at `path`, and resolves its relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Ok(Self::read_file(path)?.resolve_paths(path))
    }

    pub(super) fn get_marker_path(&self) -> PathBuf {
        (self.marker.clone()).unwrap_or_else(|| self.key.with_added_extension("marker"))
    }

    /// It is beside the marker, since a relay may lose its data directory at every restart.
    pub(super) fn get_traffic_path(&self) -> PathBuf {
        self.get_marker_path().with_extension("traffic")
    }

    pub(super) fn resolve_paths(mut self, config_path: &Path) -> Self {
        let browser = &mut self.browser;
        let required = [
            &mut self.network,
            &mut self.key,
            &mut self.certificate,
            &mut self.data_directory,
        ];
        let optional = [
            &mut self.marker,
            &mut browser.certificate_chain,
            &mut browser.private_key,
            &mut browser.acme_root_certificate,
        ];
        for path in optional.into_iter().flatten().chain(required) {
            *path = config_path.with_file_name("").join(&path);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_table_is_named() {
        let text = include_str!("template.toml").to_owned() + "[limits]\nstorage = false\n";
        let error = RelayConfig::parse_text(&text).unwrap_err().to_string();
        assert!(error.contains("duplicate key \"limits\""), "{error}");
    }

    #[test]
    fn memory_limit_below_the_minimum_is_refused() {
        let parse_limit = |memory_mb: u32| {
            let text = include_str!("template.toml");
            RelayConfig::parse_text(
                &text.replace("#memory_mb = 512", &format!("memory_mb = {memory_mb}")),
            )
        };
        assert_eq!(
            parse_limit(128).unwrap().limits.memory_mb,
            NonZeroU32::new(128)
        );
        let error = parse_limit(127).unwrap_err().to_string();
        assert!(
            error.contains("memory_mb is 127, but a relay needs at least 128"),
            "{error}"
        );
    }
}
