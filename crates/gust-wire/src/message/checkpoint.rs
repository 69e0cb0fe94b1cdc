//! Brings the checkpoints and chain ends of a channel to its witnesses, so that forks meet.

use gust_log::{ChannelId, Position, SignedHeader};
use serde::{Deserialize, Serialize};

use super::Digest;

/// Most entries in one `Offer`, which then has at most about 130 KB.
pub const MAX_OFFER_LENGTH: usize = 256;

define_messages! {
    /// Viewers show headers to relays, and relays offer them to the channel's witnesses.
    pub enum CheckpointMessage {
        /// Between relays: headers for witnesses. The next `Offer` waits for this one's `Want`.
        Offer(Vec<OfferEntry>) = 0,
        /// Answers `Offer` with the indices of the references to send whole. It acknowledges the
        /// other entries.
        Want(Vec<u16>) = 1,
        /// From a contact: references to offered headers whose witness is silent.
        Undelivered(Vec<OfferEntry>) = 2,
    }
}

/// A header on its way to one witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferEntry {
    /// The witness's index in the channel's storage order, or 20 for a header that is gossiped.
    pub rank: u8,
    pub header: OfferedHeader,
}

/// A header is sent whole only to a relay that lacks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferedHeader {
    Reference {
        channel: ChannelId,
        position: Position,
        digest: Digest,
    },
    Whole(SignedHeader),
}

impl OfferedHeader {
    /// Returns a reference to `header`.
    pub fn create_reference(header: &SignedHeader) -> Self {
        Self::Reference {
            channel: header.channel,
            position: header.position,
            digest: compute_digest(header),
        }
    }
}

/// Returns the first 16 bytes of the record hash of `header`.
pub fn compute_digest(header: &SignedHeader) -> Digest {
    header.hash().0.as_chunks().0[0]
}
