//! Control records, and the revocation state that they produce for one channel.
//!
//! Each record has a key and a version, and a node keeps the highest version of each key. The
//! state is therefore bounded and independent of arrival order.

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    ATTRIBUTE_KIND_COUNT, Advertisement, ChannelAttribute, ChannelGrant, ChannelId, ChannelProfile,
    ChannelVerifier, ConflictProof, Delegated, Delegation, Denial, NetworkAttribute, NetworkId,
    PROFILE_KINDS, PublicKey, Record, Rejection, RelayLease, SessionKey, SessionRecord, Signed,
};

/// Revokes every delegation whose serial is below `floor`. Signed by the identity key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The channel.
    pub channel: ChannelId,
    /// Lowest serial that stays valid. `u64::MAX` retires the channel.
    pub floor: u64,
}

impl Record for Revocation {
    const DOMAIN_TAG: &'static str = "gust/revocation";
}

/// A record that every relay holds. A new kind of record is an attribute, which needs no upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRecord {
    /// Raises a channel's floor.
    Revocation(Signed<Revocation>),
    /// Raises a channel's floor to the one that the delegation carries.
    Delegation(Signed<Delegation>),
    /// Marks a channel compromised.
    Conflict(ConflictProof),
    /// Admits a channel.
    Grant(Signed<ChannelGrant>),
    /// Adds a channel or relay to the deny list, or removes it.
    Denial(Signed<Denial>),
    /// Adds a relay to the roster, or updates its addresses.
    Advertisement(Advertisement),
    /// Sets a value that a channel publishes.
    ChannelAttribute(Delegated<ChannelAttribute>),
    /// Sets a value that an authority publishes.
    NetworkAttribute(Signed<NetworkAttribute>),
    /// Renews or ends a relay's ranks.
    Lease(Signed<RelayLease>),
}

/// The register that a record writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordKey {
    /// The channel or relay that the record concerns.
    pub subject: PublicKey,
    /// Which of the subject's registers.
    pub kind: RecordKind,
}

/// A register, and the authority that signed its record, if one did. A relay stores one record for each.
pub type OriginKey = (RecordKey, Option<PublicKey>);

/// A subject's registers, ordered so that a record follows those that admit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordKind {
    /// The deny-list entry. The version is its serial.
    Denial,
    /// The channel grant. The version is its serial.
    Grant,
    /// The revocation floor. The version is the floor.
    Floor,
    /// The conflict proof. The version is its lower serial.
    Conflict,
    /// The roster entry. The version is its serial.
    Advertisement,
    /// A channel's attribute of this kind. The version follows its delegation and sequence.
    ChannelAttribute(u8),
    /// An authority's attribute of this kind. The version is its serial.
    NetworkAttribute(u8),
    /// A relay's lease. The version is its signing time.
    Lease,
}

impl RecordKind {
    /// Returns the number that stands for the register in digests and database keys.
    pub fn to_byte(self) -> u8 {
        match self {
            Self::Denial => 0,
            Self::Grant => 1,
            Self::Floor => 2,
            Self::Conflict => 3,
            Self::Advertisement => 4,
            Self::Lease => 5,
            Self::ChannelAttribute(kind) => kind.wrapping_add(ATTRIBUTE_KIND_COUNT),
            Self::NetworkAttribute(kind) => kind.wrapping_add(2 * ATTRIBUTE_KIND_COUNT),
        }
    }
}

impl ControlRecord {
    /// Returns the register that this record writes.
    pub fn key(&self) -> RecordKey {
        let (subject, kind) = match self {
            Self::Revocation(revocation) => (revocation.channel.into(), RecordKind::Floor),
            Self::Delegation(delegation) => (delegation.channel.into(), RecordKind::Floor),
            Self::Conflict(proof) => (proof.channel().into(), RecordKind::Conflict),
            Self::Grant(grant) => (grant.channel.into(), RecordKind::Grant),
            Self::Denial(denial) => (denial.subject, RecordKind::Denial),
            Self::Advertisement(advertisement) => {
                (advertisement.id().into(), RecordKind::Advertisement)
            }
            Self::Lease(lease) => (lease.relay.into(), RecordKind::Lease),
            Self::ChannelAttribute(attribute) => (
                attribute.channel().into(),
                RecordKind::ChannelAttribute(attribute.kind()),
            ),
            Self::NetworkAttribute(attribute) => (
                attribute.subject,
                RecordKind::NetworkAttribute(attribute.kind()),
            ),
        };
        RecordKey { subject, kind }
    }

    /// Returns the register and the signing authority. A roster entry has none, since its relay signs it.
    pub fn origin_key(&self) -> OriginKey {
        match self {
            Self::Advertisement(_) => (self.key(), None),
            _ => (self.key(), self.authority()),
        }
    }

    /// Returns the version. A record replaces only one of the same key with a lower version.
    pub fn version(&self) -> u64 {
        match self {
            Self::Revocation(revocation) => revocation.floor,
            Self::Delegation(delegation) => delegation.revocation_floor,
            Self::Conflict(proof) => proof.lower_serial(),
            Self::Grant(grant) => grant.serial(),
            Self::Denial(denial) => denial.serial,
            Self::Advertisement(advertisement) => advertisement.serial,
            Self::Lease(lease) => lease.signed_at_seconds,
            Self::ChannelAttribute(attribute) => attribute.version(),
            Self::NetworkAttribute(attribute) => attribute.serial,
        }
    }

    /// Returns the channel of a revocation, delegation or conflict proof.
    pub fn channel(&self) -> Option<ChannelId> {
        let RecordKey { subject, kind } = self.key();
        matches!(kind, RecordKind::Floor | RecordKind::Conflict).then(|| subject.into())
    }

    /// Returns the authority whose key the record depends on, if it is a membership record.
    pub fn authority(&self) -> Option<PublicKey> {
        match self {
            Self::Grant(grant) => Some(grant.authority),
            Self::Denial(denial) => Some(denial.authority),
            Self::Advertisement(relay) => Some(relay.certificate.authority),
            Self::NetworkAttribute(attribute) => Some(attribute.authority),
            Self::Revocation(_)
            | Self::Delegation(_)
            | Self::Conflict(_)
            | Self::Lease(_)
            | Self::ChannelAttribute(_) => None,
        }
    }

    /// Checks the signatures. `authorities` is used only for membership records.
    pub fn verify(&self, authorities: &[PublicKey]) -> Result<(), Rejection> {
        match self {
            Self::Revocation(revocation) => revocation.verify_signature(revocation.channel),
            Self::Delegation(delegation) => delegation.verify_origin(delegation.channel),
            Self::Conflict(proof) => proof.verify(proof.channel()),
            Self::Grant(grant) => grant.verify_authority(grant.authority, authorities),
            Self::Denial(denial) => denial.verify_authority(denial.authority, authorities),
            Self::Advertisement(advertisement) => advertisement.verify(authorities),
            Self::Lease(lease) => lease.verify_signature(lease.relay),
            Self::ChannelAttribute(attribute) => attribute.verify_origin(attribute.channel()),
            Self::NetworkAttribute(attribute) => attribute.verify(authorities),
        }
    }
}

/// One channel's revocation floor, conflict proof and profile.
#[derive(Clone, Debug)]
pub struct ChannelControl {
    channel: ChannelId,
    network: Option<NetworkId>,
    floor: u64,
    floor_record: Option<ControlRecord>,
    proof: Option<ConflictProof>,
    /// The highest version of each of [`PROFILE_KINDS`].
    profiles: Box<[Delegated<ChannelAttribute>]>,
}

impl ChannelControl {
    /// Creates the state of a channel with no records.
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            network: None,
            floor: 0,
            floor_record: None,
            proof: None,
            profiles: Box::default(),
        }
    }

    /// Ignores proofs about keys of a network other than `network`. Revocations apply everywhere.
    #[must_use]
    pub fn with_network(mut self, network: NetworkId) -> Self {
        self.proof
            .take_if(|proof| proof.check_network(network).is_err());
        Self {
            network: Some(network),
            ..self
        }
    }

    /// Verifies and stores `record` if it improves the state, and returns whether it did.
    /// A record that improves nothing costs no signature check.
    pub fn apply_record(&mut self, record: &ControlRecord) -> Result<bool, Rejection> {
        ensure(
            record.channel() == Some(self.channel),
            Rejection::WrongChannel,
        )?;
        let current_version = match record {
            ControlRecord::Conflict(_) => self.proof.as_ref().map(ConflictProof::lower_serial),
            _ => Some(self.floor),
        };
        if Some(record.version()) <= current_version {
            return Ok(false);
        }
        if let (ControlRecord::Conflict(proof), Some(network)) = (record, self.network)
            && proof.check_network(network).is_err()
        {
            return Ok(false);
        }
        record.verify(&[])?;
        if let ControlRecord::Conflict(proof) = record {
            self.proof = Some(proof.clone());
        } else {
            self.floor = record.version();
            self.floor_record = Some(record.clone());
        }
        Ok(true)
    }

    /// Verifies and stores `record` if it is a newer profile of this channel, and returns whether it
    /// did. Any other record is ignored.
    pub fn apply_profile(&mut self, record: &ControlRecord) -> Result<bool, Rejection> {
        let ControlRecord::ChannelAttribute(attribute) = record else {
            return Ok(false);
        };
        let is_same_kind = |other: &&Delegated<ChannelAttribute>| other.kind() == attribute.kind();
        if attribute.channel() != self.channel
            || !PROFILE_KINDS.contains(&attribute.kind())
            || Some(attribute.version())
                <= self
                    .profiles
                    .iter()
                    .find(is_same_kind)
                    .map(Delegated::version)
        {
            return Ok(false);
        }
        // Relays rightly carry an attribute whose key has restrictions that they cannot judge.
        record.verify(&[])?;
        let is_valid = attribute.verify(self.channel).is_ok()
            && self
                .network
                .is_none_or(|network| attribute.delegation.check_network(network).is_ok());
        if is_valid {
            let others = self.profiles.iter().filter(|other| !is_same_kind(other));
            self.profiles = others.chain([attribute]).cloned().collect();
        }
        Ok(is_valid)
    }

    /// Returns the name and title. They are empty if their key is revoked or they are not valid text.
    pub fn profile(&self) -> ChannelProfile {
        (self.profile_record())
            .filter(|attribute| !self.is_revoked(attribute.serial()))
            .and_then(Delegated::decode_profile)
            .unwrap_or_default()
    }

    /// Signs and stores `profile` as of `sequence`, in the first kind in which it becomes the channel's. Returns `None`
    /// if another has a later sequence, or newer keys hold every kind.
    pub fn sign_profile(
        &mut self,
        key: &SessionKey,
        sequence: u64,
        profile: &ChannelProfile,
    ) -> Option<ControlRecord> {
        PROFILE_KINDS.into_iter().find_map(|kind| {
            let attribute = ChannelAttribute::sign_with_kind(key, sequence, kind, profile);
            let (record, mut updated) = (
                ControlRecord::ChannelAttribute(attribute.clone()),
                self.clone(),
            );
            updated.apply_profile(&record).ok()?;
            (updated.profile_record() == Some(&attribute)).then(|| {
                *self = updated;
                record
            })
        })
    }

    /// Returns the profile of the show `id` that began with `title`. That title counts unless an unrevoked key has
    /// set one since, even an empty one: an encoder may have failed to replace an earlier show's profile.
    pub fn get_show_profile(&self, id: crate::BroadcastId, title: &str) -> ChannelProfile {
        let profile = self.profile();
        let is_set_since = self.profile_record().is_some_and(|attribute| {
            attribute.sequence() >= id.first_sequence && !self.is_revoked(attribute.serial())
        });
        match ChannelProfile::new(profile.name().unwrap_or_default(), title) {
            Ok(original) if !is_set_since => original,
            _ => profile,
        }
    }

    /// Returns the newest signed profile, and a revoked key's only if there is no other.
    pub fn profile_record(&self) -> Option<&Delegated<ChannelAttribute>> {
        (self.profiles.iter()).max_by_key(|attribute| attribute.get_profile_order(self.floor))
    }

    /// Returns the profile record of each kind.
    pub fn get_profile_records(&self) -> &[Delegated<ChannelAttribute>] {
        &self.profiles
    }

    /// Returns a verifier for the same channel and network.
    pub fn create_verifier(&self) -> ChannelVerifier {
        let verifier = ChannelVerifier::new(self.channel);
        self.network
            .into_iter()
            .fold(verifier, ChannelVerifier::with_network)
    }

    /// Returns the channel.
    pub fn channel(&self) -> ChannelId {
        self.channel
    }

    /// Returns the revocation floor, or 0 if there is none.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// Returns the proof with the highest lower serial, even if a revocation has cleared it.
    pub fn proof(&self) -> Option<&ConflictProof> {
        self.proof.as_ref()
    }

    /// Returns whether the delegation with `serial` is revoked.
    pub fn is_revoked(&self, serial: u64) -> bool {
        serial < self.floor
    }

    /// Returns whether a proof exists in which neither key is revoked.
    pub fn is_compromised(&self) -> bool {
        self.proof
            .as_ref()
            .is_some_and(|proof| !self.is_revoked(proof.lower_serial()))
    }

    /// Returns the records that reproduce this state, the floor first.
    pub fn to_records(&self) -> Vec<ControlRecord> {
        let proof = self.proof.clone().map(ControlRecord::Conflict);
        self.floor_record.clone().into_iter().chain(proof).collect()
    }
}
