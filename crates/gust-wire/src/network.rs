//! The description of a network, and the addresses of its relays.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::str::FromStr;
use std::sync::Arc;

use gust_log::{
    LeaseDuration, MAX_ADDRESS_LENGTH, NetworkId, PublicKey, RelayAdvertisement, RelayId,
    is_valid_address,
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// TLS 1.3 with the relay's key.
    #[default]
    Tls,
    /// WebSocket, for browsers.
    WebSocket,
}

/// Where to connect, written as `[RELAY_ID@]HOST:PORT` or `[RELAY_ID@]wss://HOST/PATH`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Contact {
    /// The key that TLS must authenticate. Without it, any certified relay may answer.
    pub id: Option<RelayId>,
    /// `host:port` or a WebSocket URL.
    pub address: Arc<str>,
}

/// Text that is not a [`Contact`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid relay address {0:?}: expected [RELAY_ID@]HOST:PORT, with an IPv6 host in brackets, or a ws:// or wss:// URL"
)]
pub struct ContactError(String);

impl Contact {
    /// Returns the contact for `relay` over `transport`, if the relay offers it.
    pub fn from_advertisement(relay: &RelayAdvertisement, transport: Transport) -> Option<Self> {
        match transport {
            Transport::Tls => Some(Self::from_relay(relay)),
            Transport::WebSocket => Some(Self {
                id: Some(relay.id()),
                address: relay.browser_url.clone()?,
            }),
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
            _ => Transport::Tls,
        }
    }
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
