//! Delegations from an identity key to a session key.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, Field, Hash, MAX_SEQUENCE, NetworkId, PublicKey, Record,
    Rejection, SecretKey, SessionKey, Signed,
};

/// Most sequences in one delegation: 24 hours, plus the clock tolerance at both ends.
const MAX_DELEGATION_SEQUENCES: u64 = 24 * 3600 + 2 * CLOCK_TOLERANCE_SECONDS;

/// Authorizes a session key to sign a range of sequences. Signed by the identity key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    /// The channel, whose identity key signs this record.
    pub channel: ChannelId,
    /// The authorized key.
    pub session_key: PublicKey,
    /// Issue time in Unix milliseconds, forced above every known serial and floor.
    pub serial: u64,
    /// First sequence that the key may sign.
    pub first_sequence: u64,
    /// Last sequence that the key may sign, inclusive.
    pub last_sequence: u64,
    /// Highest revocation floor known at issue, or 0.
    pub revocation_floor: u64,
}

impl Record for Delegation {
    const DOMAIN_TAG: &'static str = "gust/delegation";
    const KNOWN_FIELDS: &'static [u8] = &[NetworkId::NUMBER, IdentityFreshness::NUMBER];
}

/// Restricts a delegation to one network. Without it, the delegation is valid on all.
impl Field for NetworkId {
    type Record = Delegation;
    const NUMBER: u8 = 1;
}

/// States that the publisher signs freshness with the identity key, so the session key may not.
#[derive(Serialize, Deserialize)]
pub struct IdentityFreshness;

impl Field for IdentityFreshness {
    type Record = Delegation;
    const NUMBER: u8 = 2;
}

impl Delegation {
    /// Returns whether the key may sign `sequence`.
    pub fn covers_sequence(&self, sequence: u64) -> bool {
        (self.first_sequence..=self.last_sequence).contains(&sequence)
    }

    /// Returns whether the key signs no video, only seals and vouches, for which it never expires.
    /// Only the holder of the identity key has such a key.
    pub fn is_for_statements(&self) -> bool {
        self.last_sequence == 0
    }

    /// Returns the order in which the key's statements decide a fork: by serial, and then by whether the streamer
    /// asked for them. Each of two encoders with the identity key vouches automatically for its own branch.
    pub fn precedence(&self) -> (u64, bool) {
        let is_self_delegated = self.channel == self.session_key.into();
        (
            self.serial,
            self.serial == crate::IDENTITY_SERIAL && !is_self_delegated,
        )
    }

    /// Returns whether the key is too old for live play at `unix_ms`, clock tolerance included.
    pub fn is_expired(&self, unix_ms: u64) -> bool {
        unix_ms / 1000 > self.last_sequence.saturating_add(CLOCK_TOLERANCE_SECONDS)
    }
}

impl Signed<Delegation> {
    /// Checks the fields and the signature of the identity key of `channel`.
    pub fn verify(&self, channel: ChannelId) -> Result<(), Rejection> {
        self.verify_origin(channel)?;
        self.check_known_fields()
    }

    /// Returns the only network on which the key is valid, if there is one.
    pub fn network(&self) -> Option<NetworkId> {
        self.get_field().ok().flatten()
    }

    /// Returns whether the key's freshness statements count.
    pub fn may_sign_freshness(&self) -> bool {
        matches!(self.get_field::<IdentityFreshness>(), Ok(None))
    }

    /// Checks that the key is valid on `network`.
    pub fn check_network(&self, network: NetworkId) -> Result<(), Rejection> {
        let is_valid = self
            .get_field::<NetworkId>()?
            .is_none_or(|bound| bound == network);
        ensure(is_valid, Rejection::WrongNetwork)
    }

    /// Like [`Self::verify`], but ignores added fields, so that every version agrees.
    pub(crate) fn verify_origin(&self, channel: ChannelId) -> Result<(), Rejection> {
        ensure(self.channel == channel, Rejection::WrongChannel)?;
        let span = self.last_sequence.checked_sub(self.first_sequence);
        ensure(
            span.is_some_and(|span| span < MAX_DELEGATION_SEQUENCES)
                && self.last_sequence <= MAX_SEQUENCE,
            Rejection::Malformed("the delegation's sequence range is empty or too long"),
        )?;
        ensure(
            (self.revocation_floor..u64::MAX).contains(&self.serial),
            Rejection::Malformed("the delegation's serial is below its floor or is the maximum"),
        )?;
        self.verify_signature(channel)
    }
}

/// Adds `restriction`, such as a [`NetworkId`], to `key`, which `identity` has delegated.
pub fn restrict_key(
    key: SessionKey,
    identity: &SecretKey,
    restriction: &impl Field<Record = Delegation>,
) -> SessionKey {
    let fields = key
        .delegation
        .added_fields()
        .clone()
        .with_field(restriction);
    let delegation = Signed::sign_with_fields(key.delegation.content().clone(), fields, identity);
    SessionKey { delegation, ..key }
}

/// Content that a session key signs.
pub trait SessionRecord: Record {
    /// Returns the channel.
    fn channel(&self) -> ChannelId;
    /// Returns the hash of the delegation that authorizes the signer.
    fn delegation_hash(&self) -> Hash;
    /// Returns the sequence that the delegation must cover.
    fn sequence(&self) -> u64;
    /// Checks the rules between the record's own fields.
    fn check_fields(&self) -> Result<(), Rejection> {
        Ok(())
    }
}

/// A session-signed record with its delegation. It verifies from the identity key alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegated<T: Record> {
    /// The record, signed by the session key.
    pub record: Signed<T>,
    /// The delegation, signed by the identity key.
    pub delegation: Signed<Delegation>,
}

impl<T: SessionRecord> Delegated<T> {
    /// Checks that the signatures chain to `channel`. Revocation and expiry are not checked.
    pub fn verify(&self, channel: ChannelId) -> Result<(), Rejection> {
        self.verify_origin(channel)?;
        self.check_known_fields()
    }

    /// Verifies a statement about sequences up to `last_sequence`. Its own added fields restrict nothing.
    pub(crate) fn verify_statement(&self, last_sequence: u64) -> Result<(), Rejection> {
        ensure(
            self.delegation.is_for_statements() || last_sequence <= self.delegation.last_sequence,
            Rejection::OutsideDelegation,
        )?;
        self.verify_origin(self.record.channel())?;
        self.delegation.check_known_fields()
    }

    pub(crate) fn check_known_fields(&self) -> Result<(), Rejection> {
        self.delegation.check_known_fields()?;
        self.record.check_known_fields()
    }

    /// Like [`Self::verify`], but ignores added fields, so that every version agrees.
    pub(crate) fn verify_origin(&self, channel: ChannelId) -> Result<(), Rejection> {
        ensure(self.record.channel() == channel, Rejection::WrongChannel)?;
        ensure(
            self.record.delegation_hash() == self.delegation.hash(),
            Rejection::WrongDelegation,
        )?;
        ensure(
            self.delegation.covers_sequence(self.record.sequence()),
            Rejection::OutsideDelegation,
        )?;
        self.record.check_fields()?;
        self.delegation.verify_origin(channel)?;
        self.record.verify_signature(self.delegation.session_key)
    }

    /// Returns the serial of the delegation.
    pub fn serial(&self) -> u64 {
        self.delegation.serial
    }
}

impl<T: Record> Deref for Delegated<T> {
    type Target = Signed<T>;

    fn deref(&self) -> &Signed<T> {
        &self.record
    }
}

/// Returns the lowest serial for a key that is issued at `unix_ms` under `floor`.
///
/// A floor may be [`crate::CLOCK_TOLERANCE_SECONDS`] ahead of the clock. Until the clock passes it,
/// serials rise at a hundredth of its rate, so that the keys of all machines keep their order of issue.
pub fn compute_min_serial(unix_ms: u64, floor: u64) -> u64 {
    let horizon_ms = unix_ms.saturating_add(crate::CLOCK_TOLERANCE_SECONDS * 1000);
    unix_ms.max(floor + horizon_ms.saturating_sub(floor) / 100)
}
