//! Share links: `gust://CHANNEL?authority=KEY&seed=SEED&relay=ADDRESS`, alone or as the fragment of
//! a player's URL.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD_NOCASE;
use gust_log::{ChannelId, KeyParseError, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{Admission, ContactError, MIN_SEARCH_WIDTH, Network, SeedError, Transport};

const SCHEME: &str = "gust://";
/// Version of the link format. A link without the `v` parameter has version 1.
const LINK_VERSION: &str = "1";
/// Longest link, in bytes. One with ten relays takes about 500.
const MAX_LINK_LENGTH: usize = 16 * 1024;
/// Relays for each transport in a link with seeds. They matter only if every seed fails.
const FALLBACK_RELAY_COUNT: usize = 2;
/// Most seeds that a client resolves.
pub const MAX_SEED_COUNT: usize = 8;

/// Everything that a viewer needs to find and verify a channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareLink {
    /// The channel.
    pub channel: ChannelId,
    /// The authorities, the seeds and a sample of relays. A link does not carry the admission policy.
    pub network: Network,
}

/// The `https://` or `http://` URL of a player page, without a fragment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct PlayerAddress(String);

/// Why text is not a share link.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum LinkError {
    #[error("a share link starts with \"{SCHEME}\"")]
    MissingScheme,
    #[error("the URL has no \"#{SCHEME}\" part; copy the whole link and quote it in the shell")]
    MissingFragment,
    #[error(
        "invalid player address {0:?}: expected an https:// or http:// URL without spaces or '#'"
    )]
    InvalidPlayer(String),
    #[error("the share link exceeds {MAX_LINK_LENGTH} bytes")]
    Oversized,
    #[error("the share link has no `{0}` parameter; copy the whole link and quote it in the shell")]
    MissingParameter(&'static str),
    #[error("share link version {0:?} is unsupported; expected {LINK_VERSION}")]
    UnsupportedVersion(String),
    #[error("invalid channel in the share link: {0}")]
    InvalidChannel(KeyParseError),
    #[error("invalid authority in the share link: {0}")]
    InvalidAuthority(KeyParseError),
    #[error(transparent)]
    InvalidRelay(#[from] ContactError),
    #[error("invalid network in the share link: {0}")]
    InvalidNetwork(KeyParseError),
    #[error(transparent)]
    InvalidSeed(#[from] SeedError),
}

impl ShareLink {
    /// Returns the link to `channel`, with the seeds and a random sample of the bootstrap relays.
    pub fn create(channel: ChannelId, network: &Network, rng: &mut fastrand::Rng) -> Self {
        let seeds = rng.choose_multiple(network.seeds.iter().cloned(), MAX_SEED_COUNT);
        let transports = [
            Transport::Tls,
            Transport::WebSocket,
            Transport::WebTransport,
        ];
        let bootstrap = transports.map(|transport| {
            let has_seed = seeds.iter().any(|seed| seed.supports_transport(transport));
            let contacts = network.bootstrap.iter();
            rng.choose_multiple(
                contacts
                    .filter(|contact| contact.transport() == transport)
                    .cloned(),
                if has_seed {
                    FALLBACK_RELAY_COUNT
                } else {
                    MIN_SEARCH_WIDTH
                },
            )
        });
        let network = Network {
            bootstrap: bootstrap.concat(),
            seeds,
            ..network.clone()
        };
        Self { channel, network }
    }

    /// Returns the link that opens in a browser, if the network names a player. The fragment is not
    /// sent to the web server.
    pub fn to_player_url(&self) -> Option<String> {
        let PlayerAddress(address) = self.network.player.as_ref()?;
        Some(format!("{address}#{self}"))
    }
}

impl TryFrom<String> for PlayerAddress {
    type Error = LinkError;

    fn try_from(text: String) -> Result<Self, LinkError> {
        let address = text.trim().trim_end_matches('#');
        let is_invalid = |character: char| {
            character == '#' || character.is_whitespace() || character.is_control()
        };
        match strip_web_scheme(address)
            .is_some_and(|rest| !rest.is_empty() && !rest.contains(is_invalid))
        {
            true => Ok(Self(address.into())),
            false => Err(LinkError::InvalidPlayer(text)),
        }
    }
}

fn strip_prefix<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}

fn strip_web_scheme(text: &str) -> Option<&str> {
    strip_prefix(text, "https://").or(strip_prefix(text, "http://"))
}

/// Undoes the percent-encoding of a whole URL, which shows in the absence of its `://`.
fn decode_url(text: &str) -> Cow<'_, str> {
    match form_urlencoded::parse(text.as_bytes()).next() {
        Some((decoded, value)) if !text.contains("://") && value.is_empty() => decoded,
        _ => text.into(),
    }
}

/// Returns what follows `gust://`, in a link as people paste it: quoted, encoded, or in a player's URL.
fn extract_location(text: &str) -> Result<String, LinkError> {
    let is_delimiter =
        |character: char| character.is_whitespace() || "\"'`<>“”‘’\u{feff}".contains(character);
    let text = decode_url(text.trim_matches(is_delimiter));
    let location = match strip_web_scheme(&text) {
        None => strip_prefix(&text, SCHEME)
            .ok_or(LinkError::MissingScheme)?
            .to_owned(),
        Some(rest) => {
            let fragment = decode_url(rest.split_once('#').map_or("", |(_, fragment)| fragment));
            strip_prefix(&fragment, SCHEME)
                .ok_or(LinkError::MissingFragment)?
                .to_owned()
        }
    };
    Ok(location.replace("&amp;", "&"))
}

/// Reads a key in base32, or in the hexadecimal of `network.toml` and of earlier links.
fn parse_key(text: &str) -> Result<PublicKey, KeyParseError> {
    let bytes = BASE32_NOPAD_NOCASE.decode(text.as_bytes()).ok();
    match bytes.and_then(|bytes| bytes.try_into().ok()) {
        Some(bytes) => Ok(PublicKey(bytes)),
        None => text.parse(),
    }
}

fn format_key(key: impl Into<PublicKey>) -> String {
    BASE32_NOPAD_NOCASE
        .encode(&key.into().0)
        .to_ascii_lowercase()
}

impl FromStr for ShareLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        if text.len() > MAX_LINK_LENGTH {
            return Err(LinkError::Oversized);
        }
        let location = extract_location(text)?;
        let (channel, query) = location.split_once('?').unwrap_or((&location, ""));
        let channel = channel
            .trim_end_matches('/')
            .parse()
            .map_err(LinkError::InvalidChannel)?;
        let (mut authorities, mut bootstrap) = (Vec::new(), Vec::new());
        let (mut id, mut seeds) = (None, Vec::new());
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match name.to_ascii_lowercase().as_str() {
                "authority" => {
                    authorities.push(parse_key(&value).map_err(LinkError::InvalidAuthority)?)
                }
                "network" => {
                    id = Some(parse_key(&value).map_err(LinkError::InvalidNetwork)?.into())
                }
                "seed" => seeds.push(value.parse()?),
                "relay" => bootstrap.push(value.parse()?),
                "v" if value != LINK_VERSION => {
                    return Err(LinkError::UnsupportedVersion(value.into_owned()));
                }
                // Chat programs and web sites append tracking parameters.
                _ => {}
            }
        }
        if authorities.is_empty() {
            return Err(LinkError::MissingParameter("authority"));
        }
        if bootstrap.is_empty() && seeds.is_empty() {
            return Err(LinkError::MissingParameter("relay"));
        }
        let network = Network {
            authorities: authorities.into(),
            admission: Admission::default(),
            bootstrap,
            id,
            seeds,
            ..Network::default()
        };
        Ok(Self { channel, network })
    }
}

impl fmt::Display for ShareLink {
    /// Omits relay IDs, which would triple the length; each relay proves its certificate instead.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = self
            .network
            .id
            .filter(|&id| id != self.network.get_default_id());
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(
                self.network
                    .authorities
                    .iter()
                    .map(|key| ("authority", format_key(*key))),
            )
            .extend_pairs(id.map(|id| ("network", format_key(id))))
            .extend_pairs(
                self.network
                    .seeds
                    .iter()
                    .map(|seed| ("seed", seed.to_string())),
            )
            .extend_pairs(
                self.network
                    .bootstrap
                    .iter()
                    .map(|contact| ("relay", &*contact.address)),
            )
            .finish();
        // RFC 3986 allows both characters in a query, and they keep addresses readable.
        let query = query.replace("%3A", ":").replace("%2F", "/");
        write!(formatter, "{SCHEME}{}?{query}", self.channel)
    }
}
