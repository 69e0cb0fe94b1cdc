//! Control records whose values are opaque to the relays that carry them.
//!
//! A relay checks only the signatures and the limits, so all versions accept the same records and
//! a new kind needs no upgrade of the network.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::field::EncodedValue;
use crate::rejection::ensure;
use crate::{
    ChannelId, ChannelProfile, Delegated, Hash, PROFILE_KINDS, PublicKey, Record, Rejection,
    SecretKey, SessionKey, SessionRecord, Signed,
};

/// Kinds of attribute that one subject can have. It bounds what a channel can make relays store.
pub const ATTRIBUTE_KIND_COUNT: u8 = 16;
/// Longest encoded value of an attribute, in bytes.
pub const MAX_ATTRIBUTE_LENGTH: usize = 1024;
/// Low bits of a channel attribute's version, which count the sequences within its delegation.
const SEQUENCE_BITS: u32 = 20;

/// The value of one kind of attribute. A later version may append fields to it.
pub trait AttributeValue: Serialize + DeserializeOwned {
    /// [`ChannelAttribute`] or [`NetworkAttribute`].
    type Record: Record;
    /// Identifies the kind within that record. It is below [`ATTRIBUTE_KIND_COUNT`].
    const KIND: u8;
}

/// A value that a channel publishes to the whole network. Signed by a session key.
///
/// A newer delegation replaces the value of an older one, and within one delegation a higher
/// sequence does. A revoked key's value stays until then, so a reader checks the floor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelAttribute {
    channel: ChannelId,
    delegation_hash: Hash,
    sequence: u64,
    kind: u8,
    value: EncodedValue,
}

/// A value that an authority publishes to the whole network. The highest serial decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkAttribute {
    /// The signer.
    pub authority: PublicKey,
    /// The relay or channel that the value concerns, or [`Self::WHOLE_NETWORK`].
    pub subject: PublicKey,
    /// Issue time in Unix milliseconds.
    pub serial: u64,
    kind: u8,
    value: EncodedValue,
}

impl Record for ChannelAttribute {
    const DOMAIN_TAG: &'static str = "gust/channel-attribute";
}

impl Record for NetworkAttribute {
    const DOMAIN_TAG: &'static str = "gust/network-attribute";
}

impl SessionRecord for ChannelAttribute {
    fn channel(&self) -> ChannelId {
        self.channel
    }

    fn delegation_hash(&self) -> Hash {
        self.delegation_hash
    }

    fn sequence(&self) -> u64 {
        self.sequence
    }

    fn check_fields(&self) -> Result<(), Rejection> {
        check_limits(self.kind, &self.value)
    }
}

impl ChannelAttribute {
    /// Signs `value` as of `sequence`, which the delegation of `key` must cover.
    pub fn sign<V: AttributeValue<Record = Self>>(
        key: &SessionKey,
        sequence: u64,
        value: &V,
    ) -> Delegated<Self> {
        Self::sign_with_kind(key, sequence, V::KIND, value)
    }

    pub(crate) fn sign_with_kind(
        key: &SessionKey,
        sequence: u64,
        kind: u8,
        value: &impl Serialize,
    ) -> Delegated<Self> {
        key.sign_record(Self {
            channel: key.delegation.channel,
            delegation_hash: key.delegation.hash(),
            sequence,
            kind,
            value: EncodedValue::encode(value),
        })
    }

    /// Returns the kind.
    pub fn kind(&self) -> u8 {
        self.kind
    }

    /// Returns the value if it is a `V`. It is as untrusted as any text from a streamer.
    pub fn decode_value<V: AttributeValue<Record = Self>>(&self) -> Option<V> {
        (self.kind == V::KIND).then(|| self.value.decode_prefix())?
    }
}

impl Delegated<ChannelAttribute> {
    /// Returns the value if it is a valid profile, of any of [`PROFILE_KINDS`].
    pub fn decode_profile(&self) -> Option<ChannelProfile> {
        (PROFILE_KINDS.contains(&self.kind)).then(|| self.value.decode_prefix())?
    }

    /// Orders the profiles of different kinds under the revocation `floor`. The greatest is the channel's.
    pub fn get_profile_order(&self, floor: u64) -> (bool, u64, u8) {
        (self.serial() >= floor, self.sequence, self.kind)
    }

    /// Orders values by their delegation's serial, then by sequence.
    pub fn version(&self) -> u64 {
        let offset = self.sequence.saturating_sub(self.delegation.first_sequence);
        (self.serial().saturating_mul(1 << SEQUENCE_BITS)).saturating_add(offset)
    }
}

impl NetworkAttribute {
    /// The subject of a value that concerns no single relay or channel.
    pub const WHOLE_NETWORK: PublicKey = PublicKey([0; 32]);

    /// Signs `value` for `subject`.
    pub fn sign<V: AttributeValue<Record = Self>>(
        authority: &SecretKey,
        subject: PublicKey,
        serial: u64,
        value: &V,
    ) -> Signed<Self> {
        let attribute = Self {
            authority: authority.public_key(),
            subject,
            serial,
            kind: V::KIND,
            value: EncodedValue::encode(value),
        };
        Signed::sign(attribute, authority)
    }

    /// Returns the kind.
    pub fn kind(&self) -> u8 {
        self.kind
    }

    /// Returns the value if it is a `V`.
    pub fn decode_value<V: AttributeValue<Record = Self>>(&self) -> Option<V> {
        (self.kind == V::KIND).then(|| self.value.decode_prefix())?
    }
}

impl Signed<NetworkAttribute> {
    /// Checks the limits and the signature of one of `authorities`.
    pub fn verify(&self, authorities: &[PublicKey]) -> Result<(), Rejection> {
        check_limits(self.kind, &self.value)?;
        self.verify_authority(self.authority, authorities)
    }
}

fn check_limits(kind: u8, value: &EncodedValue) -> Result<(), Rejection> {
    ensure(
        kind < ATTRIBUTE_KIND_COUNT,
        Rejection::Malformed("the attribute kind exceeds 15"),
    )?;
    ensure(value.length() <= MAX_ATTRIBUTE_LENGTH, Rejection::Oversized)
}
