//! The seals, vouches and segment indexes that a relay holds. Each is durable before it is acknowledged or served.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use gust_log::{ChannelId, Hash, MAX_ADDED_FIELDS_LENGTH, Rejection, Statement, StatementSet};
use gust_wire::{ConnectionId, INVENTORY_BLOCK_LENGTH};

use super::disk::DiskRequest;
use crate::growth::ReserveOne;

/// Approximate size of a statement without its hashes.
const OVERHEAD_BYTES: usize = 320;
/// What an index adds to that: its broadcast and the lengths of its lists.
const INDEX_OVERHEAD_BYTES: usize = 24;
/// Largest encoding of a run of an index's progress.
const MAX_RUN_BYTES: usize = 7;
/// Bytes that one key and all newer ones may state about one inventory block: a statement for each
/// sequence, twice over. A stolen key thus cannot use up the space of the key that replaces it,
/// nor two encoders that of an explicit vouch.
const MAX_BLOCK_BYTES: usize = 2 * INVENTORY_BLOCK_LENGTH as usize * (OVERHEAD_BYTES + 32);
/// The same for indexes, including those that others have replaced, since they stay on the disk.
const MAX_BLOCK_INDEX_BYTES: usize = 64 * 1024;
/// Statements of one channel about sequences past retention, which only a late backlog needs. Like
/// the other limits, it applies to indexes apart, so that they displace no seal or vouch.
const MAX_EXPIRED_COUNT: usize = 32_768;
/// Statements that may wait for the disk.
const MAX_PENDING_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Statements {
    /// The seals and vouches.
    channels: BTreeMap<ChannelId, StatementSet>,
    indexes: BTreeMap<ChannelId, StatementSet>,
    /// By the hash of an index, the size of those that it has replaced.
    replaced_bytes: BTreeMap<Hash, usize>,
    /// Each durable statement with the number of its file, oldest first.
    files: VecDeque<(u32, Statement)>,
    writes: BTreeMap<u64, PendingWrite>,
    /// The statements that outlast their file and are being written again, by token.
    renewals: BTreeMap<u64, Statement>,
    /// The statements that are only in memory, because their file is lost or their renewal failed.
    unwritten: Vec<Statement>,
    /// The hashes of `unwritten` and `renewals`.
    volatile_hashes: BTreeSet<Hash>,
    next_token: u64,
}

#[derive(Debug)]
pub(super) struct PendingWrite {
    pub statement: Statement,
    /// The connection that awaits the acknowledgement.
    pub sender: Option<ConnectionId>,
}

impl Statements {
    /// Creates the state from a store's statements.
    pub fn new(recovered: Vec<(u32, Statement)>) -> Self {
        let mut statements = Self::default();
        let (indexes, others): (Vec<_>, Vec<_>) =
            (recovered.into_iter()).partition(|(_, statement)| statement.is_index());
        // Newest first, so that a replaced index is compared with few others and is never inserted.
        for (file, statement) in indexes.into_iter().rev().chain(others) {
            statements.insert_durable(file, statement);
        }
        (statements.files.make_contiguous()).sort_by_key(|(file, _)| *file);
        statements
    }

    /// Returns the seals and vouches of `channel`.
    pub fn get(&self, channel: ChannelId) -> Option<&StatementSet> {
        self.channels.get(&channel)
    }

    /// Returns whether `statement` is held, or an index that covers it is durable.
    pub fn contains(&self, statement: &Statement) -> bool {
        (self.get_set(statement)).is_some_and(|set| set.contains(statement))
            || self.find_covering(statement).is_some()
    }

    /// Returns whether `statement` is held only in memory.
    pub fn is_volatile(&self, statement: &Statement) -> bool {
        self.volatile_hashes.contains(&statement.hash())
    }

    pub fn list_channels(&self) -> Vec<ChannelId> {
        let channels = self.channels.keys().chain(self.indexes.keys());
        Vec::from_iter(BTreeSet::from_iter(channels.copied()))
    }

    /// Returns the statements that wait for the disk.
    pub fn iter_pending(&self) -> impl Iterator<Item = &Statement> {
        self.writes.values().map(|write| &write.statement)
    }

    /// Returns the statements of `channel` that name one of `sequences` and that `floor` leaves valid.
    pub fn iter_range(
        &self,
        channel: ChannelId,
        sequences: RangeInclusive<u64>,
        floor: u64,
    ) -> impl Iterator<Item = &Statement> {
        (self.get(channel).into_iter())
            .chain(self.indexes.get(&channel))
            .flat_map(move |set| set.iter_range(sequences.clone()))
            .filter(move |statement| !statement.is_void(floor))
    }

    /// Returns as many statements about `sequences` as fit in `max_bytes`, those of the newest keys first.
    pub fn select_listed(
        &self,
        channel: ChannelId,
        sequences: RangeInclusive<u64>,
        floor: u64,
        max_bytes: usize,
    ) -> Vec<Statement> {
        let mut statements: Vec<_> = self.iter_range(channel, sequences, floor).collect();
        statements.sort_by_key(|statement| Reverse(statement.precedence()));
        let mut byte_count = 0;
        let fits = |statement: &&Statement| {
            byte_count += measure_statement(statement);
            byte_count <= max_bytes
        };
        statements.into_iter().take_while(fits).cloned().collect()
    }

    /// Verifies a new statement and returns the request that stores it, unless it exceeds a limit.
    /// `retained` is the range of sequences that the relay may currently hold.
    pub fn start_write(
        &mut self,
        write: PendingWrite,
        retained: RangeInclusive<u64>,
        clock_seconds: u64,
        can_use_reserve: bool,
    ) -> Result<Option<DiskRequest>, Rejection> {
        let statement = &write.statement;
        let is_pending = |other: &PendingWrite| {
            other.statement.hash() == statement.hash()
                && (other.sender == write.sender || write.sender.is_none())
        };
        let is_same_kind = |other: &&Statement| other.is_index() == statement.is_index();
        if self.iter_pending().filter(is_same_kind).count() >= MAX_PENDING_COUNT
            || self.writes.values().any(is_pending)
            || !self.has_capacity(statement, retained)
        {
            return Ok(None);
        }
        statement.verify(statement.channel())?;
        let statement = statement.clone();
        self.writes.insert(self.next_token, write);
        Ok(Some(self.create_request(
            statement,
            clock_seconds,
            can_use_reserve,
        )))
    }

    /// Completes a write, and returns it if it reached `file`.
    pub fn finish_write(&mut self, token: u64, file: Option<u32>) -> Option<PendingWrite> {
        if let Some(statement) = self.renewals.remove(&token) {
            match file {
                Some(file) => {
                    self.volatile_hashes.remove(&statement.hash());
                    self.files.reserve_one();
                    self.files.push_back((file, statement));
                }
                None => self.unwritten.push(statement),
            }
            return None;
        }
        let write = self.writes.remove(&token)?;
        if let Some(file) = file {
            self.insert_durable(file, write.statement.clone());
            return Some(write);
        }
        None
    }

    /// Leaves the statements in `files` to [`Self::renew_unwritten`].
    pub fn remove_files(&mut self, files: RangeInclusive<u32>) {
        let start = self.files.partition_point(|(file, _)| file < files.start());
        let end = self.files.partition_point(|(file, _)| file <= files.end());
        for (_, statement) in self.files.drain(start..end) {
            self.volatile_hashes.insert(statement.hash());
            self.unwritten.push(statement);
        }
    }

    /// Drops the statements that have no file, and returns the requests that store those again for
    /// which `is_needed` holds.
    pub fn renew_unwritten(
        &mut self,
        clock_seconds: u64,
        is_needed: impl Fn(&Statement) -> bool,
    ) -> Vec<DiskRequest> {
        let mut requests = Vec::new();
        for statement in std::mem::take(&mut self.unwritten) {
            if is_needed(&statement) && self.find_covering(&statement).is_none() {
                self.renewals.insert(self.next_token, statement.clone());
                requests.push(self.create_request(statement, clock_seconds, true));
            } else {
                self.get_set_mut(&statement).remove(&statement);
                self.replaced_bytes.remove(&statement.hash());
                self.volatile_hashes.remove(&statement.hash());
            }
        }
        self.channels.retain(|_, set| !set.is_empty());
        self.indexes.retain(|_, set| !set.is_empty());
        requests
    }

    fn create_request(
        &mut self,
        statement: Statement,
        clock_seconds: u64,
        can_use_reserve: bool,
    ) -> DiskRequest {
        let token = self.next_token;
        self.next_token += 1;
        DiskRequest::WriteStatement {
            token,
            clock_seconds,
            statement,
            can_use_reserve,
        }
    }

    /// Returns the set to which `statement` belongs.
    fn get_set(&self, statement: &Statement) -> Option<&StatementSet> {
        match statement.is_index() {
            true => self.indexes.get(&statement.channel()),
            false => self.channels.get(&statement.channel()),
        }
    }

    fn get_set_mut(&mut self, statement: &Statement) -> &mut StatementSet {
        match statement.is_index() {
            true => self.indexes.entry(statement.channel()).or_default(),
            false => self.channels.entry(statement.channel()).or_default(),
        }
    }

    /// Returns the other durable indexes that name a sequence of `statement`, if that is an index.
    fn iter_overlapping<'a>(
        &'a self,
        statement: &'a Statement,
    ) -> impl Iterator<Item = &'a Statement> {
        let set = self.get_set(statement).filter(|_| statement.is_index());
        (set.into_iter())
            .flat_map(|set| set.iter_range(statement.sequences()))
            .filter(|other| other.hash() != statement.hash() && !self.is_volatile(other))
    }

    fn find_covering(&self, statement: &Statement) -> Option<Hash> {
        (self.iter_overlapping(statement))
            .find(|other| other.covers(statement))
            .map(Statement::hash)
    }

    /// Charges `replaced`, and all that it has replaced, to the index with `covering_hash`.
    fn charge_replaced(&mut self, covering_hash: Hash, replaced: &Statement) {
        let inherited_bytes = self.replaced_bytes.remove(&replaced.hash()).unwrap_or(0);
        *self.replaced_bytes.entry(covering_hash).or_default() +=
            inherited_bytes + measure_statement(replaced);
    }

    /// Drops the indexes that the durable `statement` covers. They stay in their files until those expire.
    fn remove_covered(&mut self, statement: &Statement) {
        let covered = (self.iter_overlapping(statement)).filter(|other| statement.covers(other));
        let mut covered_hashes = BTreeSet::new();
        for other in Vec::from_iter(covered.cloned()) {
            self.get_set_mut(&other).remove(&other);
            self.charge_replaced(statement.hash(), &other);
            covered_hashes.insert(other.hash());
        }
        // They are nearly always among the latest writes.
        let mut kept = Vec::new();
        while !covered_hashes.is_empty()
            && let Some((file, other)) = self.files.pop_back()
        {
            if !covered_hashes.remove(&other.hash()) {
                kept.push((file, other));
            }
        }
        self.files.extend(kept.into_iter().rev());
    }

    fn insert_durable(&mut self, file: u32, statement: Statement) {
        if let Some(covering_hash) = self.find_covering(&statement) {
            self.charge_replaced(covering_hash, &statement);
        } else if self.get_set_mut(&statement).insert_verified(&statement) {
            self.remove_covered(&statement);
            self.files.reserve_one();
            self.files.push_back((file, statement));
        }
    }

    fn has_capacity(&self, statement: &Statement, retained: RangeInclusive<u64>) -> bool {
        let sequence = *statement.sequences().start();
        let block_start = sequence - sequence % INVENTORY_BLOCK_LENGTH;
        let block = block_start..=block_start.saturating_add(INVENTORY_BLOCK_LENGTH - 1);
        let iter_rivals = |sequences: RangeInclusive<u64>| {
            let set = self.get_set(statement).map(|set| set.iter_range(sequences));
            (set.into_iter().flatten()).filter(|other| other.precedence() >= statement.precedence())
        };
        let measure_charge = |other: &Statement| {
            measure_statement(other) + self.replaced_bytes.get(&other.hash()).unwrap_or(&0)
        };
        let max_block_bytes = match statement.is_index() {
            true => MAX_BLOCK_INDEX_BYTES,
            false => MAX_BLOCK_BYTES,
        };
        let mut expired = iter_rivals(0..=*retained.start());
        iter_rivals(block).map(measure_charge).sum::<usize>() < max_block_bytes
            && sequence <= *retained.end()
            && (sequence >= *retained.start() || expired.nth(MAX_EXPIRED_COUNT).is_none())
    }
}

/// Returns an upper bound on the encoded size of `statement`.
pub(super) fn measure_statement(statement: &Statement) -> usize {
    OVERHEAD_BYTES
        + match statement {
            Statement::Seal(_) => 32,
            Statement::Vouch(vouch) => 32 * vouch.last_hashes.len(),
            Statement::Index(index) => {
                INDEX_OVERHEAD_BYTES
                    + 32 * index.last_hashes.len()
                    + MAX_RUN_BYTES * index.progress.run_count()
                    + MAX_ADDED_FIELDS_LENGTH * usize::from(!index.added_fields().is_empty())
            }
        }
}
