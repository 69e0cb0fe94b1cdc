//! Between relays: asks a channel's homes whether they know a header, so that forks meet.

use std::time::Duration;

use gust_log::{Advertisement, PartHeader, Position, SignedHeader};
use serde::{Deserialize, Serialize};

use super::Digest;

/// Sequences from one checkpoint to the next. It is half of the 10 s in which forks must meet.
pub const CHECKPOINT_INTERVAL: u64 = 5;
/// A header that no other has followed for this long ends its chain.
pub const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(3);
/// A chain that avoids checkpoints is shown after this long.
pub const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(CHECKPOINT_INTERVAL + 1);
/// Most claims in one message, which then has about 25 KB.
pub const MAX_CLAIMS_PER_MESSAGE: usize = 1024;

define_messages! {
    /// A message travels between a claimant and a home, directly or through one intermediate relay.
    pub enum CheckpointMessage {
        /// Headers that the claimants have received. A home does not answer for those that it knows.
        Claims(Vec<Claim>) = 0,
        /// The home does not know the claimed headers. The claimant answers each with `Show`.
        Unconfirmed(Vec<Claim>) = 1,
        /// A verified header, which `home` treats as a `Witness`.
        Show {
            home: RelayTag,
            header: SignedHeader,
        } = 2,
    }
}

/// Names a header to one of its channel's homes. It is unsigned: a false one is only sent back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub home: RelayTag,
    /// The first 16 bytes of the header's record hash.
    pub digest: Digest,
    /// Set by the intermediate relay: its connection to the claimant.
    pub return_path: Option<u64>,
}

/// The low bits of a relay's rank salt, which the relay cannot choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayTag(pub u32);

impl RelayTag {
    /// Returns the tag of `relay`.
    pub fn from_relay(relay: &Advertisement) -> Self {
        Self(relay.certificate.rank_salt as u32)
    }
}

/// Returns the digest that names `header` in a [`Claim`].
pub fn compute_digest(header: &SignedHeader) -> Digest {
    header.hash().0.as_chunks().0[0]
}

/// Returns whether `header` is one that every viewer of its channel shows to its relays. The hash
/// chain makes it stand for all earlier ones. The phase differs by channel, which spreads the load.
pub fn is_checkpoint(header: &PartHeader) -> bool {
    header.position.part == 0 && count_sequences_since_checkpoint(header) == 0
}

/// Returns the position of the first checkpoint after `header`.
pub fn find_next_checkpoint(header: &PartHeader) -> Position {
    let distance = CHECKPOINT_INTERVAL - count_sequences_since_checkpoint(header);
    Position::new(header.position.sequence.saturating_add(distance), 0)
}

fn count_sequences_since_checkpoint(header: &PartHeader) -> u64 {
    let phase = u64::from(header.channel.0[0]) % CHECKPOINT_INTERVAL;
    (header.position.sequence % CHECKPOINT_INTERVAL + CHECKPOINT_INTERVAL - phase)
        % CHECKPOINT_INTERVAL
}
