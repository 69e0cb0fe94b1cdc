//! Session keys and their issue.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{AddedFields, Delegated, Delegation, SecretKey, SessionRecord, Signed};

/// The serial of the identity key's delegation to itself. Only the floor that retires the channel revokes it.
pub const IDENTITY_SERIAL: u64 = u64::MAX - 1;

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
        self.sign_with_fields(content, AddedFields::default())
    }

    /// The same with added `fields`.
    pub fn sign_with_fields<T: SessionRecord>(
        &self,
        content: T,
        fields: AddedFields,
    ) -> Delegated<T> {
        Delegated {
            record: Signed::sign_with_fields(content, fields, &self.secret_key),
            delegation: self.delegation.clone(),
        }
    }

    /// Delegates `identity` to itself for signing statements. It covers no playable sequence.
    pub fn from_identity(identity: &SecretKey) -> Self {
        delegate_key(identity, identity.clone(), 0..=0, IDENTITY_SERIAL, 0)
    }

    /// Like [`Self::from_identity`], for the vouches that the streamer asks for. See [`crate::Statement::precedence`].
    pub fn derive_explicit_voucher(identity: &SecretKey) -> Self {
        let seed = blake3::derive_key("gust explicit vouch key", &identity.to_seed());
        delegate_key(
            identity,
            SecretKey::from_seed(seed),
            0..=0,
            IDENTITY_SERIAL,
            0,
        )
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
