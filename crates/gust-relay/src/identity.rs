//! A relay's key, certificate and network, and the addresses that it advertises.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::sync::Arc;

use gust_log::{RelayAdvertisement, RelayCertificate, RelayId, SecretKey, Signed};
use gust_swarm::control::UNKNOWN_ADDRESS;
use gust_swarm::{ChannelPolicy, RelaySettings};
use gust_wire::{Contact, Network, Transport, format_webtransport_address};

use super::limits::Limits;
use super::server::derive_webtransport_key;
use super::traffic_quota::TrafficQuota;
use super::{BrowserConfig, RelayAddresses, RelayConfig, RelayError};
use gust_net::client::discover_peers;
use gust_net::files::{RelayKeyFile, TomlFile};
use gust_platform::generate_short_seed;

/// The files that make a relay a member of its network, checked against each other.
#[derive(Clone, Debug)]
pub struct RelayIdentity {
    /// The relay's private key.
    pub key: SecretKey,
    /// The authority's certificate for that key.
    pub certificate: Signed<RelayCertificate>,
    /// The network.
    pub network: Network,
}

impl RelayIdentity {
    /// Reads the files that `config` names. An expired certificate is accepted, because the relay
    /// must still serve what it stored.
    pub fn load(config: &RelayConfig) -> Result<Self, RelayError> {
        let key = RelayKeyFile::read_file(&config.key)?.secret_key;
        let network = Network::read_file(&config.network)?;
        let id = RelayId::from(key.public_key());
        let create_error = |problem| RelayError::Certificate {
            path: config.certificate.clone(),
            problem,
            id,
        };
        let certificate = match Signed::<RelayCertificate>::read_file(&config.certificate) {
            Err(error) if error.is_not_found() => {
                return Err(create_error("does not exist".into()));
            }
            result => result?,
        };
        if certificate.relay != id {
            return Err(create_error(format!(
                "belongs to relay {}",
                certificate.relay
            )));
        }
        certificate
            .verify(&network.authorities)
            .map_err(|rejection| {
                create_error(format!("is not valid in this network ({rejection})"))
            })?;
        Ok(Self {
            key,
            certificate,
            network,
        })
    }

    /// Returns a sample of the relays that the network's seeds name.
    pub async fn resolve_seeds(&self) -> Vec<Contact> {
        let peers = discover_peers(&self.network, None).await;
        let mut rng = fastrand::Rng::with_seed(generate_short_seed().unwrap_or_default());
        peers.order_contacts(&[], Transport::Tls, &mut rng)
    }

    /// Returns the state machine's settings and the host's limits. `serial` orders advertisements, and is the
    /// time in Unix milliseconds.
    pub(super) fn build_settings(
        &self,
        config: &RelayConfig,
        addresses: &RelayAddresses,
        serial: u64,
        quota: &TrafficQuota,
    ) -> Result<(RelaySettings, Limits), RelayError> {
        let advertisement = RelayAdvertisement {
            certificate: self.certificate.clone(),
            serial,
            address: addresses.address.clone(),
            browser_url: addresses.browser_url.clone(),
        };
        let mut limits = Limits::compute(&config.limits, self.certificate.weight_mbit);
        limits.allowance = quota.compute_allowance(config.limits.monthly_traffic_gb);
        let mut fields = gust_wire::describe_build();
        if let Some(key) = &addresses.webtransport_key {
            fields = fields.with_field(key);
        }
        if let Some(limits) = limits.to_advertised_limits() {
            fields = fields.with_field(&limits);
        }
        let advertisement = Signed::sign_with_fields(advertisement, fields, &self.key);
        let seed = generate_short_seed().map_err(RelayError::wrap_io("cannot generate a seed"))?;
        let channel_policy = ChannelPolicy {
            allowed: config.channels.allow.clone(),
            blocked: config.channels.block.clone(),
            withholds_blocked: config.channels.withhold_blocked,
        };
        let settings = RelaySettings {
            learned_port: addresses.learned_port,
            bandwidth_mbit: limits.get_live_mbit(),
            cache_bytes: limits.get_cache_bytes(),
            memory_bytes: limits.memory_bytes,
            channel_policy,
            ..RelaySettings::new(self.key.clone(), advertisement, self.network.clone(), seed)
        };
        Ok((settings, limits))
    }
}

impl RelayConfig {
    /// Checks the constraints between keys.
    pub fn validate(&self) -> Result<(), RelayError> {
        self.resolve_public_address(self.listen)?;
        let browser = &self.browser;
        let has_acme_option = browser.acme_email.is_some()
            || browser.acme_directory.is_some()
            || browser.acme_root_certificate.is_some();
        let without_websocket = BrowserConfig {
            webtransport: browser.webtransport,
            ..BrowserConfig::default()
        };
        let problem = match browser.listen {
            None if *browser == without_websocket => return Ok(()),
            None => "the [browser] table needs `listen`",
            _ if browser.certificate_chain.is_some() != browser.private_key.is_some() => {
                "browser.certificate_chain and browser.private_key must be set together"
            }
            _ if browser.certificate_chain.is_some() && browser.acme_domain.is_some() => {
                "set browser.certificate_chain or browser.acme_domain, not both"
            }
            _ if has_acme_option && browser.acme_domain.is_none() => {
                "the ACME keys need browser.acme_domain"
            }
            Some(listen) => return browser.resolve_url(listen).map(drop),
        };
        Err(RelayError::Config(problem.into()))
    }

    /// Returns the port to advertise at the IP address that other relays see, unless a TLS listener bound to
    /// `bound` has a configured host.
    pub(super) fn resolve_learned_port(&self, bound: SocketAddr) -> Option<u16> {
        match &self.public_address {
            Some(address) => {
                let port: NonZeroU16 = address.trim().strip_prefix(':')?.parse().ok()?;
                Some(port.get())
            }
            None => bound.ip().is_unspecified().then(|| bound.port()),
        }
    }

    /// Reads the key file, and returns the relay's `wt://` address, unless it has none or learns its host.
    pub fn read_webtransport_address(&self) -> Result<Option<Arc<str>>, RelayError> {
        if !self.browser.webtransport || self.resolve_learned_port(self.listen).is_some() {
            return Ok(None);
        }
        let key = derive_webtransport_key(&RelayKeyFile::read_file(&self.key)?.secret_key);
        let address = self.resolve_public_address(self.listen)?;
        Ok(Some(format_webtransport_address(&address, key)))
    }

    /// Says which browsers the configured listeners serve. It reads the key file.
    pub fn describe_browser_access(&self) -> Result<String, RelayError> {
        Ok(match (self.browser.listen, self.browser.webtransport) {
            (Some(listen), _) => format!("every browser, at {}", self.browser.resolve_url(listen)?),
            (None, true) => {
                let port = (self.resolve_learned_port(self.listen)).unwrap_or(self.listen.port());
                let location = (self.read_webtransport_address()?)
                    .unwrap_or_else(|| format!("port {port}").into());
                format!(
                    "Chrome, Edge and Firefox, over UDP at {location}; Safari needs browser.listen with a certificate"
                )
            }
            (None, false) => {
                "none, since browser.webtransport is false and browser.listen is not set".into()
            }
        })
    }

    /// Returns the `host:port` that a TLS listener bound to `bound` advertises until it learns another.
    pub fn resolve_public_address(&self, bound: SocketAddr) -> Result<Arc<str>, RelayError> {
        if self.resolve_learned_port(bound).is_some() {
            return Ok(UNKNOWN_ADDRESS.into());
        }
        // Before the listener is bound, its port may be 0.
        if let (None, Some(address)) = (&self.public_address, format_specific(bound)) {
            return Ok(address.into());
        }
        parse_address(
            self.public_address.clone(),
            Transport::Tls,
            "public_address",
            "relay.example.org:4100",
        )
    }
}

impl BrowserConfig {
    /// Returns the advertised URL of a WebSocket listener bound to `bound`.
    pub fn resolve_url(&self, bound: SocketAddr) -> Result<Arc<str>, RelayError> {
        let default_url = match (&self.acme_domain, &self.certificate_chain) {
            (Some(host), _) => Some(match parse_ip_address(host) {
                Some(IpAddr::V6(address)) => format!("wss://[{address}]"),
                _ => format!("wss://{}", host.trim()),
            }),
            (None, Some(_)) => None,
            (None, None) => format_specific(bound).map(|address| format!("ws://{address}")),
        };
        parse_address(
            self.url.clone().or(default_url),
            Transport::WebSocket,
            "browser.url",
            "wss://relay.example.org",
        )
    }
}

/// Returns the IP address that `host` is, with or without brackets.
pub(super) fn parse_ip_address(host: &str) -> Option<IpAddr> {
    host.trim().trim_matches(['[', ']']).parse().ok()
}

/// Formats `address` unless it is a wildcard, which nobody can dial.
fn format_specific(address: SocketAddr) -> Option<String> {
    (!address.ip().is_unspecified()).then(|| address.to_string())
}

fn parse_address(
    text: Option<String>,
    transport: Transport,
    key: &str,
    example: &str,
) -> Result<Arc<str>, RelayError> {
    let Some(text) = text else {
        return Err(RelayError::Config(format!(
            "{key} is required, for example {example:?}"
        )));
    };
    let uri = text.trim().parse::<axum::http::Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    if host.parse().is_ok_and(|host: IpAddr| host.is_unspecified()) {
        return Err(RelayError::Config(format!(
            "{key} is {text:?}, a wildcard that nobody can dial; expected the form {example:?}"
        )));
    }
    match text.parse::<Contact>() {
        Ok(contact) if contact.id.is_none() && contact.transport() == transport => {
            Ok(contact.address)
        }
        _ => Err(RelayError::Config(format!(
            "{key} is {text:?}, expected the form {example:?}"
        ))),
    }
}
