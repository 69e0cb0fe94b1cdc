//! What a relay knows of a channel's newest part.

use gust_log::SignedHeader;
use serde::{Deserialize, Serialize};

/// A relay's unsigned claim about the newest part of a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Head {
    /// The relay cannot tell yet. A broadcast may be running, so no conclusion follows from this.
    Unknown,
    /// The newest header that the relay holds. The broadcast may have ended since.
    Known(SignedHeader),
    /// The relay would have received a running broadcast, and has no header to offer.
    NoBroadcast,
}

impl Head {
    /// Returns the header, if it is known.
    pub fn header(&self) -> Option<&SignedHeader> {
        match self {
            Self::Known(header) => Some(header),
            Self::Unknown | Self::NoBroadcast => None,
        }
    }

    /// Returns the header, if it is known.
    pub fn into_header(self) -> Option<SignedHeader> {
        match self {
            Self::Known(header) => Some(header),
            Self::Unknown | Self::NoBroadcast => None,
        }
    }
}
