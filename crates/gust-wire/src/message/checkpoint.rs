//! Brings the checkpoints and chain ends of a channel to its witnesses, so that forks meet.

use gust_log::{ChannelId, Position, SignedHeader};
use serde::{Deserialize, Serialize};

use super::Digest;

/// Most entries in one `Offer`, which then has at most about 130 KB.
pub const MAX_OFFER_LENGTH: usize = 256;

define_messages! {
    /// Viewers show headers to relays, and relays offer them to the channel's witnesses.
    pub enum CheckpointMessage {
        /// Between relays: headers for witnesses. The next `Offer` for the same hop waits for this one's `Want`.
        Offer { id: u32, entries: Vec<OfferEntry> } = 0,
        /// Answers the `Offer` with that `id`: the indices of the entries to send whole. It acknowledges
        /// the others.
        Want { id: u32, indices: Vec<u16> } = 1,
        /// From a contact: references to offered headers whose witness is silent, and not replaced by its substitute.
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
    /// The receiver takes the header over.
    Reference(HeaderReference),
    Whole(SignedHeader),
    /// The witness probably holds the header. A contact asks it, and wants the header only if it does not.
    Query {
        /// The low 32 bits of the witness's rank salt.
        witness: u32,
        reference: HeaderReference,
    },
}

/// Names a header, apart from its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderReference {
    pub channel: ChannelId,
    pub position: Position,
    pub digest: Digest,
}

impl HeaderReference {
    /// Returns a reference to `header`.
    pub fn new(header: &SignedHeader) -> Self {
        Self {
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
