//! Proofs that a channel's keys signed two incompatible headers.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{ChannelId, PartHeader, Rejection, Signed, SignedHeader, VerifiedHeader};

/// Two validly signed headers that no single log contains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictProof {
    /// One header.
    pub first: SignedHeader,
    /// Its rival.
    pub second: SignedHeader,
}

/// Returns whether two headers of one channel conflict: one position with different content, or
/// a last part and a higher part of one sequence.
pub fn is_conflict(first: &Signed<PartHeader>, second: &Signed<PartHeader>) -> bool {
    if first.channel != second.channel || first.position.sequence != second.position.sequence {
        return false;
    }
    match first.position.cmp(&second.position) {
        std::cmp::Ordering::Equal => first != second,
        std::cmp::Ordering::Less => first.flags.is_last,
        std::cmp::Ordering::Greater => second.flags.is_last,
    }
}

impl ConflictProof {
    /// Returns the proof if the headers conflict.
    pub fn from_headers(first: &VerifiedHeader, second: &VerifiedHeader) -> Option<Self> {
        is_conflict(first, second).then(|| Self {
            first: first.to_signed(),
            second: second.to_signed(),
        })
    }

    /// Checks the proof against the identity key of `channel` alone.
    pub fn verify(&self, channel: ChannelId) -> Result<(), Rejection> {
        ensure(
            is_conflict(&self.first, &self.second),
            Rejection::NoConflict,
        )?;
        self.first.verify(channel)?;
        self.second
            .delegation
            .copy_verification(&self.first.delegation);
        self.second.verify(channel)
    }

    /// Returns the channel that the proof names.
    pub fn channel(&self) -> ChannelId {
        self.first.channel
    }

    /// Returns the lower of the two serials. A floor above it clears the proof.
    pub fn lower_serial(&self) -> u64 {
        self.first.serial().min(self.second.serial())
    }
}
