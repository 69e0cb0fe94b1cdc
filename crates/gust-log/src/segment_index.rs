//! The index that is stored with a broadcast's video. `docs/broadcasts.md` specifies it.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    BroadcastId, ChannelId, Delegated, Hash, MAX_SEQUENCE, NetworkId, Progress, Record, Rejection,
    SessionRecord,
};

/// Most segment hashes in one index, which then takes 2.4 KB.
pub const MAX_INDEX_HASH_COUNT: usize = 64;
/// Most runs in an index's progress.
pub const MAX_INDEX_RUN_COUNT: usize = 128;

/// States which segments are the streamer's and where they end, and how far their broadcast has come.
///
/// An added field never restricts it, so a verifier ignores those that it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// Any sequence that the signer's delegation covers.
    pub delegated_sequence: u64,
    /// The broadcast.
    pub broadcast: BroadcastId,
    /// The segments that get no more parts and that the encoder may release.
    pub progress: Progress,
    /// Sequence of the first of `last_hashes`.
    pub first_sequence: u64,
    /// The header hash of each segment's highest part, which commits to its other parts.
    pub last_hashes: Vec<Hash>,
}

/// An index with its signature and delegation, as sent between nodes.
pub type SignedSegmentIndex = Delegated<SegmentIndex>;

/// An index whose signatures chain to its channel. Its key may be revoked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSegmentIndex(SignedSegmentIndex);

impl Record for SegmentIndex {
    const DOMAIN_TAG: &'static str = "gust/segment-index";
}

impl SessionRecord for SegmentIndex {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.delegated_sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        ensure(
            self.last_hashes.len() <= MAX_INDEX_HASH_COUNT
                && self.progress.run_count() <= MAX_INDEX_RUN_COUNT,
            Rejection::Oversized,
        )?;
        let (hashed, counted) = (
            self.hashed_sequences(),
            self.broadcast.compute_sequences(&self.progress),
        );
        ensure(
            self.broadcast.compute_last_sequence(&self.progress) <= MAX_SEQUENCE
                && counted.start <= hashed.start
                && hashed.end <= counted.end,
            Rejection::Malformed("the index has a hash of a segment that it does not count"),
        )
    }
}

impl SegmentIndex {
    /// Returns the sequences of `last_hashes`.
    pub fn hashed_sequences(&self) -> Range<u64> {
        self.first_sequence..(self.first_sequence).saturating_add(self.last_hashes.len() as u64)
    }

    /// Returns the header hash of the highest part of `sequence`, if the index has it.
    pub fn get_hash(&self, sequence: u64) -> Option<Hash> {
        let offset = usize::try_from(sequence.checked_sub(self.first_sequence)?).ok()?;
        self.last_hashes.get(offset).copied()
    }
}

impl SignedSegmentIndex {
    /// Returns whether the same key states here all that it states in `other`, which a holder then need not keep.
    pub fn covers(&self, other: &Self) -> bool {
        (self.broadcast, self.delegation_hash) == (other.broadcast, other.delegation_hash)
            && (other.hashed_sequences())
                .all(|sequence| self.get_hash(sequence) == other.get_hash(sequence))
            && (other.added_fields().is_empty() || self.added_fields() == other.added_fields())
            && self.progress.merge(&other.progress) == self.progress
    }
}

impl VerifiedSegmentIndex {
    /// Checks the fields of `index`, and that a key of the channel that it names signed it for `network`, if given.
    pub fn verify(
        index: SignedSegmentIndex,
        network: Option<NetworkId>,
    ) -> Result<Self, Rejection> {
        network.map_or(Ok(()), |network| index.delegation.check_network(network))?;
        index.verify_statement(index.broadcast.compute_last_sequence(&index.progress))?;
        Ok(Self(index))
    }

    /// Wraps an index that this node verified before it wrote it to its own disk.
    pub fn from_own_storage(index: SignedSegmentIndex) -> Self {
        Self(index)
    }

    /// Returns the index for sending.
    pub fn to_signed(&self) -> SignedSegmentIndex {
        self.0.clone()
    }
}

impl Deref for VerifiedSegmentIndex {
    type Target = SignedSegmentIndex;

    fn deref(&self) -> &SignedSegmentIndex {
        &self.0
    }
}
