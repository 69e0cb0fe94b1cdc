//! The description of a network, and the addresses of its relays.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::str::FromStr;
use std::sync::Arc;

use data_encoding::BASE32_NOPAD_NOCASE;
use gust_log::{
    Advertisement, LeaseDuration, MAX_ADDRESS_LENGTH, NetworkId, PublicKey, RelayAdvertisement,
    RelayId, WebTransportKey, is_valid_address,
};
use serde::{Deserialize, Serialize};

use crate::link::PlayerAddress;

use crate::Seed;

/// Version of `network.toml`.
pub const NETWORK_FILE_VERSION: u32 = 1;

/// The content of `network.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// See [`Self::id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<NetworkId>,
    /// Keys that certify relays and admit channels.
    pub authorities: Arc<[PublicKey]>,
    /// Which channels relays carry.
    #[serde(default)]
    pub admission: Admission,
    /// Relays to contact first.
    #[serde(default)]
    pub bootstrap: Vec<Contact>,
    /// Sources of many more relays, which clients prefer to `bootstrap`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<Seed>,
    /// The page of a browser player, which share links open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub player: Option<PlayerAddress>,
    /// How long a relay keeps its ranks without a renewal. All relays must use the same value.
    #[serde(
        default,
        rename = "lease_seconds",
        skip_serializing_if = "LeaseDuration::is_default"
    )]
    pub lease: LeaseDuration,
}

impl Network {
    /// Returns the ID that delegations name. Without the `id` key it is the first authority's key.
    pub fn id(&self) -> NetworkId {
        self.id.unwrap_or_else(|| self.get_default_id())
    }

    pub(crate) fn get_default_id(&self) -> NetworkId {
        NetworkId(self.authorities.first().map_or([0; 32], |key| key.0))
    }
}

/// Which channels a network carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// Only channels with a grant from an authority.
    #[default]
    Granted,
    /// Any channel that is not denied. For local and private networks.
    Open,
}

/// How a client reaches relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transport {
    /// TLS 1.3 with the relay's key.
    #[default]
    Tls,
    /// WebSocket, for browsers.
    WebSocket,
    /// WebTransport, for browsers. Such a client still dials a relay by WebSocket if it can, which costs the
    /// relay less CPU time and needs no UDP.
    WebTransport,
}

impl Transport {
    /// Returns whether a client with this transport can dial `contact`.
    pub fn can_dial(self, contact: &Contact) -> bool {
        let required = contact.transport();
        self == required || (self, required) == (Self::WebTransport, Self::WebSocket)
    }

    /// Returns whether `relay` advertises an address that a client with this transport can dial.
    pub fn can_reach(self, relay: &Advertisement) -> bool {
        self == Self::Tls
            || relay.browser_url.is_some()
            || self == Self::WebTransport && relay.webtransport_key().is_some()
    }
}

/// Where to connect, written as `HOST:PORT`, `wss://HOST/PATH` or `wt://HOST:PORT/KEY`, after an optional `RELAY_ID@`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Contact {
    /// The key that TLS must authenticate. Without it, any certified relay may answer.
    pub id: Option<RelayId>,
    /// `host:port`, a WebSocket URL or a WebTransport address.
    pub address: Arc<str>,
}

/// Text that is not a [`Contact`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid relay address {0:?}: expected [RELAY_ID@]HOST:PORT, with an IPv6 host in brackets, a ws:// or wss:// URL, or wt://HOST:PORT/KEY"
)]
pub struct ContactError(String);

impl Contact {
    /// Returns the contact for `relay` over `transport`, if the relay offers it.
    pub fn from_advertisement(relay: &Advertisement, transport: Transport) -> Option<Self> {
        let address = match (transport, &relay.browser_url) {
            (Transport::Tls, _) => relay.address.clone(),
            (_, Some(url)) => url.clone(),
            (Transport::WebSocket, None) => return None,
            (Transport::WebTransport, None) => {
                format_webtransport_address(&relay.address, relay.webtransport_key()?)
            }
        };
        let id = Some(relay.id());
        Some(Self { id, address })
    }

    /// Returns whether this is one of the addresses that `relay` advertises.
    pub fn is_advertised_by(&self, relay: &Advertisement) -> bool {
        let is_match = |key| format_webtransport_address(&relay.address, key) == self.address;
        match self.transport() {
            Transport::Tls => relay.address == self.address,
            Transport::WebSocket => relay.browser_url.as_ref() == Some(&self.address),
            Transport::WebTransport => relay.webtransport_key().is_some_and(is_match),
        }
    }

    /// Returns the contact for the TLS listener of `relay`.
    pub fn from_relay(relay: &RelayAdvertisement) -> Self {
        Self {
            id: Some(relay.id()),
            address: relay.address.clone(),
        }
    }

    /// Returns the transport that the address uses.
    pub fn transport(&self) -> Transport {
        match self.address.split_once("://") {
            Some(("ws" | "wss", _)) => Transport::WebSocket,
            Some(("wt", _)) => Transport::WebTransport,
            _ => Transport::Tls,
        }
    }
}

/// Returns the address of the WebTransport listener that has `key`, at the `host:port` of a TLS listener.
pub fn format_webtransport_address(address: &str, key: WebTransportKey) -> Arc<str> {
    let key = BASE32_NOPAD_NOCASE.encode(&key.0).to_ascii_lowercase();
    format!("wt://{address}/{key}").into()
}

/// Returns the `host:port` and the key in the `location` that follows `wt://`.
fn parse_webtransport_location(location: &str) -> Option<(&str, WebTransportKey)> {
    let (address, key) = location.split_once('/')?;
    let key = BASE32_NOPAD_NOCASE.decode(key.as_bytes()).ok()?;
    is_host_and_port(address).then_some((address, WebTransportKey(key.try_into().ok()?)))
}

impl FromStr for Contact {
    type Err = ContactError;

    fn from_str(text: &str) -> Result<Self, ContactError> {
        let create_error = || ContactError(text.chars().take(MAX_ADDRESS_LENGTH).collect());
        let (id, address) = match text.trim().split_once('@') {
            Some((id, address)) => (Some(id.parse().map_err(|_| create_error())?), address),
            None => (None, text.trim()),
        };
        let (address, is_valid) = match address.split_once("://") {
            Some((scheme, location)) if scheme.eq_ignore_ascii_case("wt") => {
                let (address, key) =
                    parse_webtransport_location(location).ok_or_else(create_error)?;
                (format_webtransport_address(address, key).to_string(), true)
            }
            Some((scheme, location)) => {
                let scheme = scheme.to_ascii_lowercase();
                (
                    format!("{scheme}://{location}"),
                    matches!(&*scheme, "ws" | "wss") && !location.is_empty(),
                )
            }
            None => (address.to_owned(), is_host_and_port(address)),
        };
        if !is_valid || !is_valid_address(&address) {
            return Err(create_error());
        }
        Ok(Self {
            id,
            address: address.into(),
        })
    }
}

/// Returns whether `address` is a DNS name or an IP address, and a port that can be dialled.
fn is_host_and_port(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else {
        return false;
    };
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_name = !host.is_empty() && host.bytes().all(is_name_byte);
    (is_name || address.parse::<SocketAddr>().is_ok()) && port.parse::<NonZeroU16>().is_ok()
}

impl fmt::Display for Contact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(id) = self.id {
            write!(formatter, "{id}@")?;
        }
        formatter.write_str(&self.address)
    }
}

impl TryFrom<String> for Contact {
    type Error = ContactError;

    fn try_from(text: String) -> Result<Self, ContactError> {
        text.parse()
    }
}

impl From<Contact> for String {
    fn from(contact: Contact) -> Self {
        contact.to_string()
    }
}
