//! Proofs that a channel's keys signed two incompatible headers.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    ChannelId, FORMAT_VERSION, NetworkId, PartHeader, Rejection, Signed, SignedHeader,
    VerifiedHeader,
};

/// The first bytes of a proof file. The format version follows.
pub const PROOF_FILE_MAGIC: &[u8; 8] = b"GUSTPROF";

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
        let proof = is_conflict(first, second).then(|| Self {
            first: first.to_signed(),
            second: second.to_signed(),
        });
        proof.filter(Self::has_common_network)
    }

    /// Checks the proof against the identity key of `channel` alone.
    pub fn verify(&self, channel: ChannelId) -> Result<(), Rejection> {
        ensure(
            is_conflict(&self.first, &self.second) && self.has_common_network(),
            Rejection::NoConflict,
        )?;
        self.first.verify(channel)?;
        self.second
            .delegation
            .copy_verification(&self.first.delegation);
        self.second.verify(channel)
    }

    /// Checks that both keys are valid on `network`. A fork elsewhere marks nothing there.
    pub fn check_network(&self, network: NetworkId) -> Result<(), Rejection> {
        self.first.delegation.check_network(network)?;
        self.second.delegation.check_network(network)
    }

    /// Each network has its own log, so a simulcast is no conflict.
    fn has_common_network(&self) -> bool {
        (self.first.delegation.network()).is_none_or(|network| self.check_network(network).is_ok())
    }

    /// Returns whether this build understands every added field of both headers.
    pub fn has_only_known_fields(&self) -> bool {
        (self
            .first
            .check_known_fields()
            .and(self.second.check_known_fields()))
        .is_ok()
    }

    /// Encodes the proof as a file.
    pub fn to_file_bytes(&self) -> Vec<u8> {
        postcard::to_vec(&(PROOF_FILE_MAGIC, FORMAT_VERSION, self))
            .expect("records contain only types that postcard encodes")
    }

    /// Decodes a proof file without verifying the proof.
    pub fn from_file_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        let body = bytes
            .strip_prefix(PROOF_FILE_MAGIC)
            .ok_or(Rejection::Malformed("the file is not a conflict proof"))?
            .strip_prefix(&[FORMAT_VERSION])
            .ok_or(Rejection::Malformed(
                "the proof file's format version is unsupported",
            ))?;
        postcard::from_bytes_exact(body)
            .map_err(|_| Rejection::Malformed("the proof file is truncated or corrupt"))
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
