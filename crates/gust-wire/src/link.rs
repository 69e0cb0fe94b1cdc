//! Share links: `gust://CHANNEL?authority=KEY&relay=ADDRESS&relay=ADDRESS`.

use std::fmt;
use std::str::FromStr;

use gust_log::{ChannelId, KeyParseError};

use crate::{Admission, ContactError, Network};

const SCHEME: &str = "gust://";
/// Version of the link format. A link without the `v` parameter has version 1.
const LINK_VERSION: &str = "1";
/// Longest link, in bytes. One with ten relays takes about 500.
const MAX_LINK_LENGTH: usize = 16 * 1024;

/// Everything that a viewer needs to find and verify a channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareLink {
    /// The channel.
    pub channel: ChannelId,
    /// The authorities and a sample of relays. A link does not carry the admission policy.
    pub network: Network,
}

/// Why text is not a share link.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum LinkError {
    #[error("a share link starts with \"{SCHEME}\"")]
    MissingScheme,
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
}

impl FromStr for ShareLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        if text.len() > MAX_LINK_LENGTH {
            return Err(LinkError::Oversized);
        }
        let (_, location) = text
            .trim()
            .split_at_checked(SCHEME.len())
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .ok_or(LinkError::MissingScheme)?;
        let (channel, query) = location.split_once('?').unwrap_or((location, ""));
        let channel = channel
            .trim_end_matches('/')
            .parse()
            .map_err(LinkError::InvalidChannel)?;
        let (mut authorities, mut bootstrap) = (Vec::new(), Vec::new());
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match name.to_ascii_lowercase().as_str() {
                "authority" => {
                    authorities.push(value.parse().map_err(LinkError::InvalidAuthority)?)
                }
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
        if bootstrap.is_empty() {
            return Err(LinkError::MissingParameter("relay"));
        }
        let network = Network {
            authorities: authorities.into(),
            admission: Admission::default(),
            bootstrap,
        };
        Ok(Self { channel, network })
    }
}

impl fmt::Display for ShareLink {
    /// Omits relay IDs, which would triple the length; each relay proves its certificate instead.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(
                self.network
                    .authorities
                    .iter()
                    .map(|key| ("authority", key.to_string())),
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
