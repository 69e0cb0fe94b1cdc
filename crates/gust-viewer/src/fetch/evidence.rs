//! What the channel's keys have signed, as far as a fetch has received it.

use std::ops::Range;
use std::time::Duration;

use gust_log::{
    BroadcastId, BroadcastSet, BroadcastState, ChannelControl, ControlRecord,
    MAX_CHANNEL_RECORD_COUNT, MAX_HOLDER_COUNT, MergedBroadcast, NetworkId, ReadContext, Rejection,
    RelayId, SaveState, SegmentResolver, SignedBroadcastRecord, Statement, StatementSet,
    VerifiedBroadcastRecord,
};
use gust_wire::{RecordId, RecordRequest};

use super::types::{FetchConfig, FetchedSegment};

/// The holders of both sides of a fork. A stolen key can name any number.
const MAX_NAMED_HOLDER_COUNT: usize = 2 * MAX_HOLDER_COUNT;

#[derive(Debug)]
pub struct Evidence {
    network_id: NetworkId,
    control: ChannelControl,
    statements: StatementSet,
    broadcasts: BroadcastSet,
    /// `broadcasts` under the current floor, in ascending order.
    merged: Vec<MergedBroadcast>,
    forks: Vec<Range<u64>>,
}

impl Evidence {
    pub fn new(config: &FetchConfig) -> Self {
        let mut evidence = Self {
            network_id: config.network_id,
            control: ChannelControl::new(config.channel).with_network(config.network_id),
            statements: StatementSet::default(),
            broadcasts: BroadcastSet::new(config.channel),
            merged: Vec::new(),
            forks: Vec::new(),
        };
        for record in &config.records {
            // Only a record that was restored from another network fails.
            let _ = evidence.add_control_record(record);
        }
        if let Some(broadcasts) = &config.broadcasts {
            evidence.add_broadcasts(broadcasts);
        }
        evidence
    }

    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    pub fn statements(&self) -> &StatementSet {
        &self.statements
    }

    pub fn broadcasts(&self) -> &BroadcastSet {
        &self.broadcasts
    }

    /// Returns, for each two unrevoked broadcasts that overlap, the sequences from the first shared one to the later end.
    pub fn forks(&self) -> &[Range<u64>] {
        &self.forks
    }

    /// Returns whether unrevoked keys state different ends of the segment at `sequence` of one broadcast.
    pub fn has_rival_hashes(&self, sequence: u64) -> bool {
        self.iter_covering(sequence).any(|broadcast| {
            let floor = self.control.floor();
            let mut hashes = (self.broadcasts).iter_hashes(broadcast.id(), sequence, floor);
            (hashes.next()).is_some_and(|(_, first)| hashes.any(|(_, hash)| hash != first))
        })
    }

    /// Verifies and applies `record`, and returns whether it is new.
    pub fn add_control_record(&mut self, record: &ControlRecord) -> Result<bool, Rejection> {
        let floor = self.control.floor();
        let is_new = self.control.apply_record(record)?;
        if self.control.floor() != floor {
            self.merge_broadcasts();
        }
        Ok(is_new)
    }

    pub fn add_broadcasts(&mut self, broadcasts: &BroadcastSet) {
        self.broadcasts.merge_set(broadcasts);
        self.merge_broadcasts();
    }

    pub fn add_records(&mut self, records: Vec<SignedBroadcastRecord>) -> Result<(), Rejection> {
        let mut added = BroadcastSet::new(self.control.channel());
        for record in records.into_iter().take(MAX_CHANNEL_RECORD_COUNT) {
            if !(self.broadcasts).contains_record(record.broadcast, record.hash()) {
                added.insert_record(VerifiedBroadcastRecord::verify(record, self.network_id)?)?;
            }
        }
        if added.iter_records().next().is_some() {
            self.add_broadcasts(&added);
        }
        Ok(())
    }

    pub fn add_statements(&mut self, statements: &[Statement]) -> Result<(), Rejection> {
        let known_count = self.statements.len();
        let result = statements.iter().try_for_each(|statement| {
            statement.delegation().check_network(self.network_id)?;
            if self.statements.insert(self.control.channel(), statement)? {
                self.broadcasts.insert_statement(statement);
            }
            Ok(())
        });
        if self.statements.len() > known_count {
            self.merge_broadcasts();
        }
        result
    }

    /// Adds what the headers of the judged `branch` prove: its broadcast's length, and which broadcast a vouch is for.
    pub fn add_branch(&mut self, branch: &FetchedSegment) {
        let (floor, id) = (self.control.floor(), branch.id);
        let last = branch.parts[branch.parts.len() - 1].to_verified_header();
        if !self.control.is_revoked(id.serial) || !self.is_open(last.broadcast) {
            self.broadcasts.insert_header(&last);
        }
        let earlier = branch.parts[..branch.parts.len() - 1].iter();
        let earlier_hashes = Vec::from_iter(earlier.map(|part| part.header.hash()));
        (self.broadcasts).remove_prefix_hashes(&last, &earlier_hashes, floor);
        let stated = (self
            .broadcasts
            .iter_hashes(last.broadcast, id.sequence, floor))
        .next();
        if let Some(vouch) = self.statements.find_vouch(id.link(), floor)
            && (last.flags.is_end
                || stated.is_none_or(|(precedence, _)| precedence < vouch.precedence()))
        {
            (self.broadcasts).insert_vouched_segment(&last, vouch.precedence());
        }
        self.merge_broadcasts();
    }

    /// Frees the statements about the sequences below `sequence`, except the vouch that decides whether it must link to the previous one.
    pub fn remove_before(&mut self, sequence: u64) {
        self.statements.remove_before(sequence.saturating_sub(1));
        self.broadcasts.remove_hashes_before(sequence);
    }

    pub fn create_resolver(
        &self,
        has_read_quorum: bool,
        unix_seconds: u64,
        retained_from: u64,
    ) -> SegmentResolver<'_> {
        let context = ReadContext {
            has_read_quorum,
            unix_seconds,
            retention: Duration::from_secs(unix_seconds.saturating_sub(retained_from)),
        };
        SegmentResolver::new(&self.broadcasts, &self.control, context)
    }

    /// Returns a request for the records that are not known yet.
    pub fn create_request(&self) -> RecordRequest {
        let mut records = Vec::from_iter(self.broadcasts.iter_records());
        records.sort_by_key(|record| std::cmp::Reverse(record.signed_at_ms));
        records.truncate(MAX_CHANNEL_RECORD_COUNT);
        RecordRequest {
            known_ids: Vec::from_iter(records.iter().map(|record| RecordId::from_record(record))),
            needs_registrars: false,
            ..self.control.channel().into()
        }
    }

    /// Returns the broadcasts that count `sequence`, and the newest earlier one if it is still open.
    pub fn iter_covering(&self, sequence: u64) -> impl Iterator<Item = &MergedBroadcast> {
        let started = &self.merged[..self.count_started(sequence)];
        started
            .iter()
            .enumerate()
            .filter_map(move |(index, broadcast)| {
                let is_newest = (started[index + 1..].iter())
                    .all(|later| later.record.serial() < broadcast.record.serial());
                (broadcast.sequences().contains(&sequence)
                    || broadcast.state == BroadcastState::Open && is_newest)
                    .then_some(broadcast)
            })
    }

    /// Returns the relays that records name as holders of `sequence`, or else of the next broadcast.
    pub fn list_holders(&self, sequence: u64) -> Vec<RelayId> {
        let mut broadcasts = Vec::from_iter(self.iter_covering(sequence));
        if broadcasts.is_empty() {
            broadcasts.extend(self.merged.get(self.count_started(sequence)));
        }
        broadcasts.sort_by_key(|broadcast| std::cmp::Reverse(broadcast.record.serial()));
        let mut holders = Vec::new();
        for broadcast in broadcasts {
            // A former holder has nothing that was signed after the newest record.
            let named = match sequence < broadcast.sequences().end {
                true => &broadcast.holders,
                false => &broadcast.record.holders,
            };
            holders.extend(Vec::from_iter(
                named.iter().filter(|id| !holders.contains(*id)).copied(),
            ));
        }
        holders.truncate(MAX_NAMED_HOLDER_COUNT);
        holders
    }

    /// Returns whether an unrevoked key has left `broadcast` open. It may yet vouch for the segments of a revoked one.
    pub fn is_open(&self, broadcast: BroadcastId) -> bool {
        (self.merged.iter()).any(|merged| {
            merged.id() == broadcast && !merged.is_revoked && merged.state == BroadcastState::Open
        })
    }

    /// Returns whether any key counts `sequence` in a broadcast that [`Self::is_open`].
    pub fn is_in_open_tail(&self, sequence: u64) -> bool {
        (self.broadcasts.iter_broadcasts(0)).any(|broadcast| {
            broadcast.sequences().contains(&sequence) && self.is_open(broadcast.id())
        })
    }

    /// Returns whether a record of a revoked key explains the unvouched segments of revoked keys at `sequence`.
    pub fn has_revoked_record(&self, sequence: u64) -> bool {
        (self.iter_covering(sequence)).any(|broadcast| broadcast.is_revoked)
    }

    /// Returns whether a recorded broadcast begins by `sequence`, and no unrevoked key states that as saved.
    pub fn is_unsaved_by_records(&self, sequence: u64) -> bool {
        let is_saved = |broadcast: &MergedBroadcast| {
            let state = (broadcast.progress).get_state(sequence - broadcast.id().first_sequence);
            !broadcast.is_revoked && state == Some(SaveState::Saved)
        };
        self.count_started(sequence) > 0 && !self.iter_covering(sequence).any(is_saved)
    }

    /// Returns the newest second at which an unrevoked key is known to have signed.
    pub fn find_last_activity(&self) -> Option<u64> {
        let unrevoked = self.merged.iter().filter(|broadcast| !broadcast.is_revoked);
        let times = unrevoked
            .map(|broadcast| (broadcast.record.signed_at_ms / 1000).max(broadcast.sequences().end));
        times.max()
    }

    /// Returns how many recorded broadcasts begin by `sequence`.
    pub fn count_started(&self, sequence: u64) -> usize {
        (self.merged).partition_point(|broadcast| broadcast.id().first_sequence <= sequence)
    }

    fn merge_broadcasts(&mut self) {
        self.merged = Vec::from_iter(self.broadcasts.iter_broadcasts(self.control.floor()));
        let unrevoked = self.merged.iter().filter(|broadcast| !broadcast.is_revoked);
        let mut end_sequence = 0;
        self.forks.clear();
        for sequences in unrevoked.map(MergedBroadcast::sequences) {
            if sequences.start < end_sequence.min(sequences.end) {
                (self.forks).push(sequences.start..end_sequence.max(sequences.end));
            }
            end_sequence = end_sequence.max(sequences.end);
        }
    }
}
