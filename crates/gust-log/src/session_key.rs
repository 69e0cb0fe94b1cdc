//! Session keys and their issue.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Delegated, Delegation, Link, SecretKey, SessionRecord, Signed, StorageEndorsement};

/// A session key with its delegation.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionKey {
    /// The private key.
    pub secret_key: SecretKey,
    /// The delegation that authorizes it.
    pub delegation: Signed<Delegation>,
}

impl SessionKey {
    /// Signs `content` and attaches the delegation.
    pub fn sign_record<T: SessionRecord>(&self, content: T) -> Delegated<T> {
        Delegated {
            record: Signed::sign(content, &self.secret_key),
            delegation: self.delegation.clone(),
        }
    }

    /// Endorses the storage of the segment whose highest part is `last`.
    pub fn endorse_segment(&self, last: Link) -> Delegated<StorageEndorsement> {
        self.sign_record(StorageEndorsement {
            channel: self.delegation.channel,
            delegation_hash: self.delegation.hash(),
            sequence: self.delegation.first_sequence,
            last,
        })
    }
}

/// Authorizes `secret_key` to sign `sequences` of the channel of `identity`. `serial` must be at
/// least `revocation_floor`.
pub fn delegate_key(
    identity: &SecretKey,
    secret_key: SecretKey,
    sequences: RangeInclusive<u64>,
    serial: u64,
    revocation_floor: u64,
) -> SessionKey {
    let delegation = Delegation {
        channel: identity.public_key().into(),
        session_key: secret_key.public_key(),
        serial,
        first_sequence: *sequences.start(),
        last_sequence: *sequences.end(),
        revocation_floor,
    };
    SessionKey {
        secret_key,
        delegation: Signed::sign(delegation, identity),
    }
}
