//! The seals and vouches that a relay holds. Each is durable before it is acknowledged or served.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use gust_log::{ChannelId, Hash, Rejection, Statement, StatementSet};
use gust_wire::{ConnectionId, INVENTORY_BLOCK_LENGTH};

use super::disk::DiskRequest;
use crate::growth::ReserveOne;

/// Approximate size of a statement without its hashes.
const OVERHEAD_BYTES: usize = 320;
/// Bytes that one key and all newer ones may state about one inventory block: a statement for each
/// sequence, twice over. A stolen key thus cannot use up the space of the key that replaces it,
/// nor two encoders that of an explicit vouch.
const MAX_BLOCK_BYTES: usize = 2 * INVENTORY_BLOCK_LENGTH as usize * (OVERHEAD_BYTES + 32);
/// Statements of one channel about sequences past retention, which only a late backlog needs.
const MAX_EXPIRED_COUNT: usize = 32_768;
/// Statements that may wait for the disk.
const MAX_PENDING_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Statements {
    channels: BTreeMap<ChannelId, StatementSet>,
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
        for (file, statement) in recovered {
            statements.insert_durable(file, statement);
        }
        statements
    }

    pub fn get(&self, channel: ChannelId) -> Option<&StatementSet> {
        self.channels.get(&channel)
    }

    pub fn contains(&self, statement: &Statement) -> bool {
        self.get(statement.channel())
            .is_some_and(|set| set.contains(statement))
    }

    /// Returns whether `statement` is held only in memory.
    pub fn is_volatile(&self, statement: &Statement) -> bool {
        self.volatile_hashes.contains(&statement.hash())
    }

    pub fn list_channels(&self) -> Vec<ChannelId> {
        self.channels.keys().copied().collect()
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
        let set = self.get(channel).map(|set| set.iter_range(sequences));
        set.into_iter()
            .flatten()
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
        if self.writes.len() >= MAX_PENDING_COUNT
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
            if is_needed(&statement) {
                self.renewals.insert(self.next_token, statement.clone());
                requests.push(self.create_request(statement, clock_seconds, true));
            } else if let Some(set) = self.channels.get_mut(&statement.channel()) {
                set.remove(&statement);
                self.volatile_hashes.remove(&statement.hash());
            }
        }
        self.channels.retain(|_, set| !set.is_empty());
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

    fn insert_durable(&mut self, file: u32, statement: Statement) {
        let set = self.channels.entry(statement.channel()).or_default();
        if set.insert_verified(&statement) {
            self.files.reserve_one();
            self.files.push_back((file, statement));
        }
    }

    fn has_capacity(&self, statement: &Statement, retained: RangeInclusive<u64>) -> bool {
        let (channel, sequence) = (statement.channel(), *statement.sequences().start());
        let block_start = sequence - sequence % INVENTORY_BLOCK_LENGTH;
        let block = block_start..=block_start.saturating_add(INVENTORY_BLOCK_LENGTH - 1);
        let block_bytes: usize = self
            .iter_range(channel, block, 0)
            .filter(|other| other.precedence() >= statement.precedence())
            .map(measure_statement)
            .sum();
        let mut expired = self.iter_range(channel, 0..=*retained.start(), 0);
        block_bytes < MAX_BLOCK_BYTES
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
        }
}
