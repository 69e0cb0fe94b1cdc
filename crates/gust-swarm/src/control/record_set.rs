//! The network-wide state that every relay holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gust_log::{
    Advertisement, AttributeValue, ChannelId, ControlRecord, LeaseDuration, LeaseHorizon,
    NetworkAttribute, OriginKey, PublicKey, RecordKey, RecordKind, RelayId, RelayLease, Signed,
    TierShape,
};
use gust_wire::{Admission, Digest, Network};

use super::Roster;
use super::roster::RankState;
use super::roster_table::{RosterEntry, RosterTable};
use super::tree::RecordTree;

/// Channels without a grant beyond which a neighbour can add no other: twice those of the largest planned network.
pub(super) const MAX_UNGRANTED_CHANNEL_COUNT: usize = 65_536;

/// The highest version of every control record, and the roster derived from them. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct RecordSet {
    pub(super) tree: RecordTree,
    /// The only place of the leases. The advertisements are also in `tree`.
    roster_table: RosterTable,
    horizon: LeaseHorizon,
    roster: Arc<Roster>,
    /// Relays that have a deny-list entry, lifted ones included.
    listed_relays: BTreeSet<PublicKey>,
    /// The channels whose grant has gone with its authority. Their records stay in force, but out
    /// of the digests until the next grant, since a new relay may refuse them.
    ungranted: BTreeMap<PublicKey, Vec<ControlRecord>>,
    /// Each authority's newest record in the registers that another authority has overwritten. It is in force
    /// again once the other is no longer listed.
    superseded: BTreeMap<OriginKey, ControlRecord>,
    record_count: usize,
    /// The time at which certificate expiry was last evaluated.
    expiry_time_ms: u64,
}

impl RecordSet {
    /// Collects the records on a relay's disk that are valid on `network` as it is now configured.
    pub fn from_stored(mut records: Vec<ControlRecord>, network: &Network) -> Self {
        let mut former_channels = Vec::new();
        for record in records.extract_if(.., |record| !is_valid_on(record, network)) {
            if let (ControlRecord::Grant(grant), Admission::Granted) = (record, network.admission) {
                former_channels.push(grant.channel);
            }
        }
        // A grant or an advertisement precedes the records that need it.
        records.sort_by_cached_key(ControlRecord::key);
        let mut set = Self::default();
        for record in records {
            if network.admission == Admission::Granted && set.lacks_grant(&record) {
                set.insert_ungranted(record);
            } else {
                set.insert_verified(record);
            }
        }
        for channel in former_channels {
            if !set.is_granted(channel) {
                set.ungranted.entry(channel.into()).or_default();
            }
        }
        set
    }

    /// Stores a record that the caller has verified, and returns whether it improved the set.
    pub fn insert_verified(&mut self, record: ControlRecord) -> bool {
        if let ControlRecord::Lease(lease) = &record {
            let is_improved = self.is_improved_by(&record);
            if is_improved {
                self.replace_lease(lease.clone());
            }
            return is_improved;
        }
        if let Some(superseded) = self.find_superseded(&record).cloned() {
            self.superseded.insert(superseded.origin_key(), superseded);
        }
        if !self.is_improved_by(&record) {
            return false;
        }
        self.superseded.remove(&record.origin_key());
        let key = record.key();
        if let ControlRecord::Advertisement(relay) = &record {
            self.roster_table.insert_advertisement(relay.clone());
        }
        self.record_count += usize::from(self.tree.insert(record));
        if matches!(key.kind, RecordKind::Advertisement | RecordKind::Denial) {
            self.update_roster_entry(key.subject);
        }
        true
    }

    /// Returns whether `record`, if valid, would change the set.
    pub fn is_improved_by(&self, record: &ControlRecord) -> bool {
        let key = record.key();
        if let ControlRecord::Lease(lease) = record {
            let entry = self.roster_table.get_entry(lease.relay);
            return entry.is_some_and(|entry| entry.get_version().lease < Some(record.version()));
        }
        if let ControlRecord::Advertisement(relay) = record
            && let Some(ControlRecord::Advertisement(held)) = self.get(key)
        {
            return relay.replaces(held);
        }
        let default_version = (key.kind == RecordKind::Floor).then_some(0);
        Some(record.version())
            > self
                .get(key)
                .map(ControlRecord::version)
                .or(default_version)
    }

    /// Returns the record that inserting `record` adds to the superseded ones: the held one, or `record` itself.
    pub(super) fn find_superseded<'a>(
        &'a self,
        record: &'a ControlRecord,
    ) -> Option<&'a ControlRecord> {
        let origin_key @ (key, Some(_)) = record.origin_key() else {
            return None;
        };
        let held = self
            .get(key)
            .filter(|held| held.origin_key() != origin_key)?;
        if record.version() > held.version() {
            return Some(held);
        }
        let version = self.superseded.get(&origin_key).map(ControlRecord::version);
        (Some(record.version()) > version).then_some(record)
    }

    /// Stores a verified lease, even in place of a later one.
    pub(super) fn replace_lease(&mut self, lease: Signed<RelayLease>) {
        let id = lease.relay;
        self.roster_table.insert_lease(lease);
        if (self.roster.get_state(id)).is_some_and(|state| state != self.compute_rank_state(id)) {
            self.update_roster_entry(id.into());
        }
    }

    /// See [`RosterTable::redate_future_leases`]. The ranks follow with the next horizon.
    pub(super) fn redate_future_leases(&mut self, duration: LeaseDuration, now_ms: u64) -> bool {
        self.roster_table.redate_future_leases(duration, now_ms)
    }

    /// Returns the latest lease of relay `id`.
    pub fn get_lease(&self, id: RelayId) -> Option<&Signed<RelayLease>> {
        self.roster_table.get_lease(id)
    }

    #[cfg(feature = "fixtures")]
    pub(super) fn share_chunks(&mut self, shared: &crate::SharedChunks) {
        self.roster_table.share_chunks(shared);
    }

    pub(super) fn roster_table(&self) -> &RosterTable {
        &self.roster_table
    }

    /// Returns how far leases have lapsed.
    pub fn horizon(&self) -> LeaseHorizon {
        self.horizon
    }

    /// Applies `horizon` to the roster, and returns whether that changed it.
    pub(super) fn set_horizon(&mut self, horizon: LeaseHorizon) -> bool {
        if std::mem::replace(&mut self.horizon, horizon) == horizon {
            return false;
        }
        let ids = self
            .roster
            .certified_relays()
            .iter()
            .map(|relay| relay.id());
        let states: Vec<_> = ids.clone().map(|id| self.compute_rank_state(id)).collect();
        let has_changed =
            (ids.zip(&states)).any(|(id, &state)| self.roster.get_state(id) != Some(state));
        if has_changed {
            Arc::make_mut(&mut self.roster).set_states(&states);
        }
        has_changed
    }

    /// A relay without a lease has ranks until the first leases lapse, as in a new or upgraded network.
    fn compute_rank_state(&self, id: RelayId) -> RankState {
        let entry = self.roster_table.get_entry(id);
        let lease = entry.and_then(|entry| entry.lease.as_ref());
        let renewal_seconds = entry.map_or(0, RosterEntry::get_renewal_seconds);
        if lease.is_some_and(|lease| !lease.standing.is_ranked()) {
            RankState::Unranked
        } else if renewal_seconds >= self.horizon.lapsed_before_seconds {
            RankState::Ranked
        } else if renewal_seconds >= self.horizon.settled_before_seconds {
            RankState::Unsettled
        } else {
            RankState::Unranked
        }
    }

    /// Returns the record with `key`, unless it is a lease.
    pub fn get(&self, key: RecordKey) -> Option<&ControlRecord> {
        self.tree.get(key).or_else(|| {
            let mut ungranted = self.ungranted.get(&key.subject)?.iter();
            ungranted.find(|record| record.key() == key)
        })
    }

    /// Returns a subject of some record whose key starts with `prefix`, which has at least two bytes.
    pub fn find_subject(&self, prefix: &[u8]) -> Option<PublicKey> {
        let first = PublicKey(std::array::from_fn(|index| {
            prefix.get(index).copied().unwrap_or(0)
        }));
        let ungranted = self.ungranted.range(first..).next().map(|entry| *entry.0);
        (self
            .tree
            .find_next_subject(first)
            .into_iter()
            .chain(ungranted))
        .find(|subject| subject.0.starts_with(prefix))
    }

    /// Returns every record but the leases.
    pub fn iter(&self) -> impl Iterator<Item = &ControlRecord> {
        self.tree.iter()
    }

    /// Returns the number of those records.
    pub fn record_count(&self) -> usize {
        self.record_count
    }

    /// Returns a hash of every key and version, except those of advertisements and leases.
    pub fn digest(&self) -> Digest {
        self.tree.root_digest()
    }

    /// Returns the roster.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns the revocation floor of `channel`, or 0.
    pub fn floor(&self, channel: ChannelId) -> u64 {
        self.get_register(channel, RecordKind::Floor)
            .map_or(0, ControlRecord::version)
    }

    /// Returns the lower serial of the proof of `channel`, even if a revocation has cleared it.
    pub fn proof_serial(&self, channel: ChannelId) -> Option<u64> {
        self.get_register(channel, RecordKind::Conflict)
            .map(ControlRecord::version)
    }

    /// Returns whether `channel` has a proof in which neither key is revoked.
    pub fn is_compromised(&self, channel: ChannelId) -> bool {
        self.proof_serial(channel)
            .is_some_and(|serial| serial >= self.floor(channel))
    }

    /// Returns whether an authority has admitted `channel`.
    pub fn is_granted(&self, channel: ChannelId) -> bool {
        self.get_register(channel, RecordKind::Grant).is_some()
    }

    /// Returns whether a channel or relay is on the deny list.
    pub fn is_denied(&self, subject: impl Into<PublicKey>) -> bool {
        matches!(self.get_register(subject, RecordKind::Denial), Some(ControlRecord::Denial(denial)) if denial.is_denied)
    }

    /// Returns the Unix time from which `relay` is denied or expired, which may lie ahead.
    pub(super) fn get_exclusion_seconds(&self, relay: &Advertisement) -> u64 {
        let expiry_seconds = relay.certificate.expires_at_seconds;
        match self.get_register(relay.id(), RecordKind::Denial) {
            Some(ControlRecord::Denial(denial)) if denial.is_denied => {
                expiry_seconds.min(denial.serial / 1000)
            }
            _ => expiry_seconds,
        }
    }

    /// Returns the attributes that `channel` has published, whatever their kinds.
    pub fn iter_channel_attributes(
        &self,
        channel: ChannelId,
    ) -> impl Iterator<Item = &ControlRecord> {
        let entries = self.tree.get_subject(channel.into()).iter();
        entries
            .filter(|entry| matches!(entry.key.kind, RecordKind::ChannelAttribute(_)))
            .map(|entry| &entry.record)
    }

    /// Returns the value that an authority has published for `subject`.
    pub fn get_network_attribute<V: AttributeValue<Record = NetworkAttribute>>(
        &self,
        subject: PublicKey,
    ) -> Option<V> {
        match self.get_register(subject, RecordKind::NetworkAttribute(V::KIND))? {
            ControlRecord::NetworkAttribute(attribute) => attribute.decode_value(),
            _ => None,
        }
    }

    /// Returns whether `record` is a channel's own, and no authority has admitted that channel.
    pub(super) fn lacks_grant(&self, record: &ControlRecord) -> bool {
        record.authority().is_none()
            && !matches!(record, ControlRecord::Lease(_))
            && !self.is_granted(record.key().subject.into())
    }

    /// Returns whether `subject` is known as a channel that has lost its grant.
    pub(super) fn has_lost_grant(&self, subject: PublicKey) -> bool {
        self.ungranted.contains_key(&subject)
    }

    pub(super) fn can_add_ungranted_channel(&self) -> bool {
        self.ungranted.len() < MAX_UNGRANTED_CHANNEL_COUNT
    }

    /// Stores a verified improvement for a channel without a grant.
    pub(super) fn insert_ungranted(&mut self, record: ControlRecord) {
        let records = self.ungranted.entry(record.key().subject).or_default();
        records.retain(|held| held.key() != record.key());
        records.push(record);
    }

    /// Returns the keys of the ungranted floors and the superseded records, which no digest covers.
    pub(super) fn iter_undigested_keys(&self) -> impl Iterator<Item = OriginKey> {
        let keys = self
            .ungranted
            .values()
            .flatten()
            .map(ControlRecord::origin_key);
        keys.filter(|(key, _)| key.kind == RecordKind::Floor)
            .chain(self.superseded.keys().copied())
    }

    pub(super) fn get_undigested(&self, origin_key: OriginKey) -> Option<&ControlRecord> {
        match origin_key {
            (key, None) => self.get(key),
            _ => self.superseded.get(&origin_key),
        }
    }

    /// Removes the stored records that waited for a grant of `channel`.
    pub(super) fn take_ungranted(&mut self, channel: ChannelId) -> Vec<ControlRecord> {
        self.ungranted.remove(&channel.into()).unwrap_or_default()
    }

    /// Returns the authorities' records and the roster entries whose keys exceed `after`.
    pub(super) fn iter_membership(
        &self,
        after: Option<RecordKey>,
    ) -> impl Iterator<Item = &ControlRecord> {
        (self.tree.iter_after(after))
            .filter(|entry| entry.record.authority().is_some())
            .map(|entry| &entry.record)
    }

    /// Returns the denials, advertisements and leases of up to `count` relays whose IDs exceed `after`, and
    /// whether no other follows.
    pub(super) fn collect_roster_page(
        &self,
        after: Option<RelayId>,
        count: usize,
    ) -> (Vec<ControlRecord>, bool) {
        let (mut entries, mut records) = (self.roster_table.iter_after(after), Vec::new());
        for entry in entries.by_ref().take(count) {
            let denial = self.get_register(entry.advertisement.id(), RecordKind::Denial);
            records.extend(denial.cloned());
            records.push(ControlRecord::Advertisement(entry.advertisement.clone()));
            records.extend(entry.lease.clone().map(ControlRecord::Lease));
        }
        (records, entries.next().is_none())
    }

    pub(super) fn iter_relay_denials(&self) -> impl Iterator<Item = &ControlRecord> {
        self.listed_relays
            .iter()
            .filter_map(|&relay| self.get_register(relay, RecordKind::Denial))
    }

    pub(super) fn collect_registers(
        &self,
        channel: ChannelId,
        kinds: &[RecordKind],
    ) -> Vec<ControlRecord> {
        kinds
            .iter()
            .filter_map(|&kind| self.get_register(channel, kind))
            .cloned()
            .collect()
    }

    /// Puts in force the authority's latest tier shape whose activation time has come.
    pub(super) fn update_tier_shape(&mut self, unix_ms: u64) {
        let latest_subject = TierShape::create_subject(unix_ms / 1000);
        // These subjects start with zeros and sort by time.
        let entries = self.tree.get_bucket(0).iter().rev();
        let shape = entries
            .filter(|entry| entry.key.subject <= latest_subject)
            .find_map(|entry| match &entry.record {
                ControlRecord::NetworkAttribute(attribute) => TierShape::from_attribute(attribute),
                _ => None,
            })
            .unwrap_or_default();
        if shape != self.roster.tier_shape() {
            Arc::make_mut(&mut self.roster).set_tier_shape(shape);
        }
    }

    /// Re-evaluates certificate expiry. Entries return if the clock is corrected backward.
    pub(super) fn update_expiry(&mut self, unix_ms: u64) {
        let subjects: Vec<PublicKey> = if unix_ms < self.expiry_time_ms {
            let keys = self.iter().map(ControlRecord::key);
            keys.filter(|key| key.kind == RecordKind::Advertisement)
                .map(|key| key.subject)
                .collect()
        } else {
            let relays = self.roster.certified_relays().iter();
            relays
                .filter(|relay| relay.certificate.is_expired(unix_ms))
                .map(|relay| relay.id().into())
                .collect()
        };
        self.expiry_time_ms = unix_ms;
        for subject in subjects {
            self.update_roster_entry(subject);
        }
    }

    fn get_register(
        &self,
        subject: impl Into<PublicKey>,
        kind: RecordKind,
    ) -> Option<&ControlRecord> {
        let subject = subject.into();
        self.get(RecordKey { subject, kind })
    }

    fn update_roster_entry(&mut self, subject: PublicKey) {
        let Some(ControlRecord::Advertisement(relay)) = self
            .get_register(subject, RecordKind::Advertisement)
            .cloned()
        else {
            return;
        };
        if self.get_register(subject, RecordKind::Denial).is_some() {
            self.listed_relays.insert(subject);
        }
        if self.is_denied(subject) || relay.certificate.is_expired(self.expiry_time_ms) {
            Arc::make_mut(&mut self.roster).remove(relay.id());
        } else {
            let state = self.compute_rank_state(relay.id());
            Arc::make_mut(&mut self.roster).insert(&relay, state);
        }
    }
}

/// Returns whether `record` can count on `network`. An honest relay may hold one that cannot: it has
/// a later version, or another list of authorities while that list changes.
pub(super) fn is_valid_on(record: &ControlRecord, network: &Network) -> bool {
    match record {
        ControlRecord::Conflict(proof) => {
            proof.has_only_known_fields() && proof.check_network(network.id()).is_ok()
        }
        ControlRecord::ChannelAttribute(attribute) => {
            attribute.delegation.check_network(network.id()).is_ok()
        }
        _ => (record.authority()).is_none_or(|authority| network.authorities.contains(&authority)),
    }
}

impl FromIterator<ControlRecord> for RecordSet {
    /// Collects records that the caller has verified or stored itself.
    fn from_iter<I: IntoIterator<Item = ControlRecord>>(records: I) -> Self {
        let mut set = Self::default();
        for record in records {
            set.insert_verified(record);
        }
        set
    }
}
