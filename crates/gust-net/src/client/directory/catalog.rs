//! What a directory has verified about each listed channel, and which of them are live. No I/O.

use std::collections::{BTreeSet, HashMap, VecDeque};

use gust_log::{
    BroadcastId, BroadcastState, CLOCK_TOLERANCE_SECONDS, ChannelAttribute, ChannelControl,
    ChannelId, ControlRecord, Delegated, LISTING_LIFETIME, ListedChannel, NetworkId, Rejection,
    SessionRecord, SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{ChannelReport, Contact};

use super::live_channel::{ChannelChange, LiveChannel};
use super::survey::{Roster, SurveyResult, SurveyTarget};

/// A show is live while its newest verified media is at most this old. It covers the longest interval between
/// surveys and a survey of 6,000 relays, and still removes a killed publisher within a minute.
const MAX_HEAD_AGE_MS: u64 = 50_000;
/// A head that is less than this ahead of the verified one is not worth its signature checks.
const MIN_HEAD_ADVANCE_MS: u64 = 5_000;
/// An answer this long after a head shows that no media has followed it.
const MIN_SILENCE_MS: u64 = 3 * MIN_HEAD_ADVANCE_MS;
/// A live show's head reaches the sequence of a profile that is set during it within this many seconds.
pub(super) const PROFILE_WAIT_SECONDS: u64 = 5;
/// A closed show is remembered until no head of it can count.
const CLOSED_LIFETIME_MS: u64 = 2 * MAX_HEAD_AGE_MS;
/// Three times the target, and about 350 MB. Further channels are ignored until others end.
const MAX_CHANNEL_COUNT: usize = 100_000;
/// Records and digests for each channel. Relays lag each other by a version or two.
const MAX_VERSION_COUNT: usize = 4;

pub(super) struct Catalog {
    network: NetworkId,
    channels: HashMap<ChannelId, Entry>,
    /// Channels that must not wait for the next periodic survey.
    urgent: BTreeSet<ChannelId>,
}

struct Entry {
    records: Vec<VerifiedBroadcastRecord>,
    control: ChannelControl,
    /// A verified profile that is newer than that of `control`. It may be an unlisted show's, so it counts only once the
    /// head of a listed one has reached its sequence.
    pending_profile: Option<Delegated<ChannelAttribute>>,
    digests: VecDeque<u64>,
    head: Option<Head>,
    ended_broadcast: Option<BroadcastId>,
    /// `None` until a survey has ended, since its last answer may bring a revocation.
    is_admitted: Option<bool>,
    viewer_count: Option<u64>,
    viewer_bound: Option<u64>,
    is_wide: bool,
    /// At most half of the homes and holders answered the last survey.
    is_unobserved: bool,
    /// When one last reported its head.
    observed_at_ms: u64,
    /// What [`Catalog::take_changes`] last reported.
    reported: Liveness,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Liveness {
    Offline,
    Unknown,
    Live(Fingerprint),
}

#[derive(Clone, Copy)]
struct Head {
    broadcast: BroadcastId,
    serial: u64,
    time_ms: u64,
}

/// The record's hash, the floor, the profile's version and the audience.
type Fingerprint = (gust_log::Hash, u64, Option<u64>, Option<u64>);

impl Catalog {
    pub fn new(network: NetworkId) -> Self {
        Self {
            network,
            channels: HashMap::new(),
            urgent: BTreeSet::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.channels.len()
    }

    /// Returns whether the version of `channel` with `digest` has been verified.
    pub fn has_version(&self, channel: ChannelId, digest: u64) -> bool {
        (self.channels.get(&channel)).is_some_and(|entry| entry.digests.contains(&digest))
    }

    /// Notes a relay's claim that the network no longer admits `channel`. A survey decides.
    pub fn handle_denial_claim(&mut self, channel: ChannelId) {
        if (self.channels.get(&channel)).is_some_and(|entry| entry.is_admitted != Some(false)) {
            self.urgent.insert(channel);
        }
    }

    pub fn insert_listed(&mut self, listed: &ListedChannel, now_ms: u64) -> Result<(), Rejection> {
        let (channel, digest) = (listed.record.channel, listed.compute_digest());
        if self.has_version(channel, digest) {
            return Ok(());
        }
        let mut control = (self.channels.get(&channel)).map_or_else(
            || ChannelControl::new(channel).with_network(self.network),
            |entry| entry.control.clone(),
        );
        let record = listed.verify(self.network, &mut control)?;
        if record.signed_at_ms > now_ms + CLOCK_TOLERANCE_SECONDS * 1000
            || self.len() >= MAX_CHANNEL_COUNT && !self.channels.contains_key(&channel)
        {
            return Ok(());
        }
        let entry = self.channels.entry(channel).or_insert_with(|| Entry {
            records: Vec::with_capacity(1),
            control: ChannelControl::new(channel).with_network(self.network),
            pending_profile: None,
            digests: VecDeque::new(),
            head: None,
            ended_broadcast: None,
            is_admitted: None,
            viewer_count: None,
            viewer_bound: None,
            is_wide: false,
            is_unobserved: false,
            observed_at_ms: 0,
            reported: Liveness::Offline,
        });
        let has_new_profile = entry.merge_control(&control)?;
        entry.digests.truncate(MAX_VERSION_COUNT - 1);
        entry.digests.push_front(digest);
        let broadcast = record.broadcast;
        entry.insert_record(record);
        let is_current =
            (entry.find_live_record(now_ms)).is_some_and(|it| it.broadcast >= broadcast);
        if (has_new_profile || !is_current) && entry.find_open_record(broadcast).is_some() {
            self.urgent.insert(channel);
        }
        Ok(())
    }

    /// Applies what is signed in a home's `report`.
    pub fn insert_report(&mut self, channel: ChannelId, report: ChannelReport, now_ms: u64) {
        let Some(entry) = self.channels.get_mut(&channel) else {
            return;
        };
        entry.observed_at_ms = now_ms;
        let mut records = report.control_records.iter().take(2);
        if records.all(|record| entry.control.apply_record(record).is_ok())
            && let Some(head) = report.head
        {
            entry.insert_head(head, now_ms);
        }
    }

    pub fn insert_result(&mut self, channel: ChannelId, result: SurveyResult) {
        if let Some(entry) = self.channels.get_mut(&channel) {
            entry.is_admitted = result.is_admitted.or(entry.is_admitted);
            (entry.viewer_count, entry.is_wide) = (result.viewer_count, result.is_wide);
            entry.viewer_bound = result.viewer_bound;
            entry.is_unobserved = !result.has_head_answer;
        }
    }

    /// Returns every channel that may be live, in the order of their IDs.
    pub fn list_targets(&self) -> Vec<SurveyTarget> {
        self.create_targets(self.channels.keys().copied().collect())
    }

    pub fn take_urgent_targets(&mut self, now_ms: u64) -> Vec<SurveyTarget> {
        let mut urgent = std::mem::take(&mut self.urgent);
        urgent.extend(self.list_awaiting_profile(now_ms));
        self.create_targets(urgent)
    }

    /// Returns the live channels whose head is about to reach their pending profile, if that belongs to the listed show.
    pub fn list_awaiting_profile(&self, now_ms: u64) -> BTreeSet<ChannelId> {
        let awaiting = self.channels.iter().filter(|(_, entry)| {
            (entry.pending_profile.as_ref())
                .is_some_and(|it| it.sequence().abs_diff(now_ms / 1000) <= PROFILE_WAIT_SECONDS)
                && entry.find_live_record(now_ms).is_some()
        });
        awaiting.map(|(&channel, _)| channel).collect()
    }

    pub fn create_targets(&self, channels: BTreeSet<ChannelId>) -> Vec<SurveyTarget> {
        let create_target = |channel| {
            let entry = self.channels.get(&channel)?;
            let newest = entry.find_newest_open_record()?;
            Some(SurveyTarget {
                channel,
                holders: Some(newest.holders.clone()),
                is_wide: entry.is_wide,
            })
        };
        channels.into_iter().filter_map(create_target).collect()
    }

    /// Returns what has changed since the last call, and forgets the channels that cannot become live.
    pub fn take_changes(&mut self, roster: &Roster, now_ms: u64) -> Vec<ChannelChange> {
        let mut changes = Vec::new();
        self.channels.retain(|&channel, entry| {
            let record = entry.find_live_record(now_ms);
            let is_retained = record.is_some() || entry.compute_expiry_ms() > now_ms;
            let liveness = match record {
                Some(record) => {
                    let profile_version = entry.control.profile_record().map(|it| it.version());
                    let floor = entry.control.floor();
                    Liveness::Live((record.hash(), floor, profile_version, entry.viewer_count))
                }
                None if is_retained && entry.may_be_live() => Liveness::Unknown,
                None => Liveness::Offline,
            };
            if liveness != entry.reported {
                changes.push(match (record, liveness) {
                    (Some(record), _) => {
                        ChannelChange::Live(Box::new(entry.describe_show(record, roster)))
                    }
                    (None, Liveness::Unknown) => ChannelChange::Unknown(channel),
                    (None, _) => ChannelChange::Offline(channel),
                });
                entry.reported = liveness;
            }
            is_retained
        });
        changes
    }
}

impl Entry {
    /// Takes the records of `control`, and returns whether its profile has become the pending one.
    fn merge_control(&mut self, control: &ChannelControl) -> Result<bool, Rejection> {
        for record in control.to_records() {
            self.control.apply_record(&record)?;
        }
        let known = (self.pending_profile.as_ref()).or(self.control.profile_record());
        let floor = self.control.floor();
        let profile = (control.profile_record()).filter(|profile| {
            known.is_none_or(|known| match known.kind() == profile.kind() {
                true => profile.version() > known.version(),
                false => profile.get_profile_order(floor) > known.get_profile_order(floor),
            })
        });
        let is_new = profile.is_some();
        self.pending_profile = profile.cloned().or(self.pending_profile.take());
        Ok(is_new)
    }

    fn insert_record(&mut self, record: VerifiedBroadcastRecord) {
        match (self.records.iter_mut()).find(|other| other.has_same_register(&record)) {
            Some(other) if record.supersedes(other) => *other = record,
            Some(_) => {}
            None => self.records.push(record),
        }
        if self.records.len() > MAX_VERSION_COUNT {
            let control = &self.control;
            let get_order =
                |it: &VerifiedBroadcastRecord| (!control.is_revoked(it.serial()), it.broadcast);
            self.records.sort_by_key(get_order);
            self.records.remove(0);
        }
    }

    fn insert_head(&mut self, header: SignedHeader, now_ms: u64) {
        let head = Head {
            broadcast: header.broadcast,
            serial: header.serial(),
            time_ms: header.position.sequence.saturating_mul(1000).min(now_ms),
        };
        let is_end = header.flags.is_end;
        let is_advance = self.find_head().is_none_or(|known| {
            head.broadcast > known.broadcast || head.time_ms >= known.time_ms + MIN_HEAD_ADVANCE_MS
        });
        let confirms_profile = (self.pending_profile.as_ref())
            .is_some_and(|profile| profile.sequence() <= header.position.sequence);
        if (is_end || header.length > 0 && (is_advance || confirms_profile))
            && !self.control.is_revoked(head.serial)
            && self.find_open_record(head.broadcast).is_some()
            && self.control.create_verifier().verify_header(header).is_ok()
        {
            match is_end {
                true => self.ended_broadcast = self.ended_broadcast.max(Some(head.broadcast)),
                false if is_advance => self.head = Some(head),
                false => {}
            }
            if let Some(profile) = self
                .pending_profile
                .take_if(|_| confirms_profile && !is_end)
            {
                // It was verified with its listing.
                let _ = (self.control).apply_profile(&ControlRecord::ChannelAttribute(profile));
            }
        }
    }

    fn find_head(&self) -> Option<Head> {
        (self.head).filter(|head| !self.control.is_revoked(head.serial))
    }

    /// Returns the record that speaks for `broadcast`, unless it or a later broadcast ends the show.
    fn find_open_record(&self, broadcast: BroadcastId) -> Option<&VerifiedBroadcastRecord> {
        let ends_show = |later: &VerifiedBroadcastRecord, record: &VerifiedBroadcastRecord| {
            later.state == BroadcastState::Ended
                && later.show == record.show
                && later.broadcast > broadcast
                && !self.control.is_revoked(later.serial())
        };
        (self.records.iter())
            .filter(|record| record.broadcast == broadcast)
            .filter(|record| !self.control.is_revoked(record.serial()))
            .max_by_key(|record| record.get_retention_order())
            .filter(|record| record.state <= BroadcastState::Interrupted)
            .filter(|_| self.ended_broadcast != Some(broadcast))
            .filter(|record| !self.records.iter().any(|it| ends_show(it, record)))
    }

    fn find_newest_open_record(&self) -> Option<&VerifiedBroadcastRecord> {
        let open = (self.records.iter()).filter_map(|it| self.find_open_record(it.broadcast));
        open.max_by_key(|record| record.broadcast)
    }

    /// Returns whether only answers are missing to show that it is live. A head also ages while the directory is paused.
    fn may_be_live(&self) -> bool {
        let is_head_unchecked = self.find_head().is_some_and(|head| {
            self.find_open_record(head.broadcast).is_some()
                && self.observed_at_ms < head.time_ms + MIN_SILENCE_MS
        });
        (self.is_unobserved || is_head_unchecked)
            && self.is_admitted != Some(false)
            && !self.control.is_compromised()
            && self.find_newest_open_record().is_some()
    }

    fn find_live_record(&self, now_ms: u64) -> Option<&VerifiedBroadcastRecord> {
        let head = self.find_head()?;
        (self.is_admitted == Some(true)
            && !self.control.is_compromised()
            && now_ms <= head.time_ms + MAX_HEAD_AGE_MS)
            .then(|| self.find_open_record(head.broadcast))?
    }

    fn compute_expiry_ms(&self) -> u64 {
        let get_expiry_ms = |record: &VerifiedBroadcastRecord| match record.state {
            BroadcastState::Open | BroadcastState::Interrupted => {
                record.signed_at_ms + LISTING_LIFETIME.as_millis() as u64
            }
            BroadcastState::Aborted | BroadcastState::Ended => {
                record.signed_at_ms + CLOSED_LIFETIME_MS
            }
        };
        self.records.iter().map(get_expiry_ms).max().unwrap_or(0)
    }

    fn describe_show(&self, record: &VerifiedBroadcastRecord, roster: &Roster) -> LiveChannel {
        let mut control_records = self.control.to_records();
        let profile_record = self.control.profile_record().cloned();
        control_records.extend(profile_record.map(ControlRecord::ChannelAttribute));
        let holders = (record.holders.iter()).filter_map(|&id| roster.find_relay(id));
        LiveChannel {
            record: record.clone(),
            control_records,
            floor: self.control.floor(),
            profile: self.control.get_show_profile(record.show, &record.title),
            viewer_count: self.viewer_count,
            viewer_bound: self.viewer_bound,
            holders: holders.map(|relay| Contact::from_relay(relay)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_broadcast_record, derive_key, elide_signing_on_this_thread};
    use gust_log::{BroadcastRecord, DirectoryListing, SessionKey};

    use super::*;

    #[test]
    fn a_full_catalog_takes_a_new_channel_only_after_another_has_ended() {
        const NOW_MS: u64 = 1_800_000_000_000;
        elide_signing_on_this_thread();
        let mut catalog = Catalog::new(NetworkId([1; 32]));
        let insert_show = |catalog: &mut Catalog, index: usize, state| {
            let key = SessionKey::from_identity(&derive_key("channel", index as u64));
            let record = key.sign_record(BroadcastRecord {
                listing: Some(DirectoryListing::default()),
                ..create_broadcast_record(&key, catalog.network, NOW_MS / 1000, 0, state)
            });
            let listed = ListedChannel {
                record,
                control_records: Vec::new(),
            };
            catalog.insert_listed(&listed, NOW_MS).unwrap();
            catalog.has_version(listed.record.channel, listed.compute_digest())
        };
        assert!((0..MAX_CHANNEL_COUNT).all(|index| insert_show(
            &mut catalog,
            index,
            BroadcastState::Open
        )));
        assert!(!insert_show(
            &mut catalog,
            MAX_CHANNEL_COUNT,
            BroadcastState::Open
        ));
        assert!(insert_show(&mut catalog, 0, BroadcastState::Aborted));
        catalog.take_changes(&Roster::default(), NOW_MS + CLOSED_LIFETIME_MS);
        assert!(insert_show(
            &mut catalog,
            MAX_CHANNEL_COUNT,
            BroadcastState::Open
        ));
    }
}
