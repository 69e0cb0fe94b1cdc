//! Freshness proofs: the publisher signs its time over a Merkle root of viewers' nonces.
//!
//! A relay's root is a nonce to its upstream, so paths concatenate from hop to hop. Leaves and
//! inner nodes need no separation: any path proves that the root was computed after the nonce.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{BroadcastId, ChannelId, Delegated, Hash, Link, Record, Rejection, SessionRecord};

/// Most steps in an inclusion path: 16 hops with 256 nonces each.
pub const MAX_PATH_LENGTH: usize = 128;

/// Binds the publisher's clock to a root of nonces. Signed by the session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessStatement {
    /// The channel.
    pub channel: ChannelId,
    /// Hash of the signer's delegation.
    pub delegation_hash: Hash,
    /// The broadcast whose capture times use this clock.
    pub broadcast: BroadcastId,
    /// Merkle root of the answered nonces.
    pub root: Hash,
    /// The publisher's clock at signing, in Unix milliseconds.
    pub time_ms: u64,
    /// The newest signed header. The delegation must cover its sequence.
    pub head: Link,
}

impl Record for FreshnessStatement {
    const DOMAIN_TAG: &'static str = "gust/freshness-statement";
}

impl SessionRecord for FreshnessStatement {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.head.position.sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        ensure(
            self.time_ms / 1000 <= crate::MAX_SEQUENCE,
            Rejection::Malformed("the time is out of range"),
        )
    }
}

impl Delegated<FreshnessStatement> {
    /// Checks that `path` leads from `nonce` to the root and that the statement chains to `channel`.
    pub fn verify_nonce(
        &self,
        channel: ChannelId,
        nonce: Hash,
        path: &[PathStep],
    ) -> Result<(), Rejection> {
        ensure(path.len() <= MAX_PATH_LENGTH, Rejection::Oversized)?;
        ensure(
            compute_root(nonce, path) == self.root,
            Rejection::Malformed("the inclusion path does not lead to the signed root"),
        )?;
        self.verify(channel)
    }
}

/// One step from a node toward the root: the sibling and its side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathStep {
    /// The sibling is the left child.
    Left(Hash),
    /// The sibling is the right child.
    Right(Hash),
}

/// Returns the root that `path` leads to from `nonce`.
pub fn compute_root(nonce: Hash, path: &[PathStep]) -> Hash {
    path.iter().fold(nonce, |node, step| match *step {
        PathStep::Left(sibling) => hash_children(sibling, node),
        PathStep::Right(sibling) => hash_children(node, sibling),
    })
}

/// A Merkle tree over one batch of nonces. A node without a sibling moves up unchanged.
#[derive(Clone, Debug)]
pub struct NonceTree {
    /// From the leaves to the level below the root.
    levels: Vec<Vec<Hash>>,
    root: Hash,
}

impl NonceTree {
    /// Builds the tree, or returns `None` if `nonces` is empty.
    pub fn new(nonces: Vec<Hash>) -> Option<Self> {
        let mut levels = Vec::new();
        let mut level = nonces;
        while level.len() > 1 {
            let parents = level
                .chunks(2)
                .filter_map(|pair| pair.iter().copied().reduce(hash_children))
                .collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        Some(Self {
            levels,
            root: level.pop()?,
        })
    }

    /// Returns the root.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// Returns the steps from the nonce at `index` to the root.
    pub fn path(&self, index: usize) -> impl Iterator<Item = PathStep> + '_ {
        self.levels
            .iter()
            .enumerate()
            .filter_map(move |(height, level)| {
                let sibling_index = (index >> height) ^ 1;
                let sibling = *level.get(sibling_index)?;
                Some(if sibling_index.is_multiple_of(2) {
                    PathStep::Left(sibling)
                } else {
                    PathStep::Right(sibling)
                })
            })
    }
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    Hash::compute([left.0, right.0].as_flattened())
}
