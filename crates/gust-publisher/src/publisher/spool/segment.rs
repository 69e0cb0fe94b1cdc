//! The state of one segment in the spool.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Link, RelayId, SAVED_DOMAIN_COUNT, Signed, Statement, StorageReceipt, count_domains,
};
use gust_wire::{ConnectionId, Instant};

use super::IndexLog;
use crate::publisher::copy_target::{CopyTarget, Redundancy};
use crate::publisher::homes::Home;
use crate::publisher::output::Output;
use crate::{Receipt, SpooledSegment};

/// A relay keeps a segment for two hours and this long after its receipt. An older receipt cannot
/// make a segment saved.
const MAX_RECEIPT_AGE: Duration = Duration::from_secs(60);

/// How long relays keep a segment after its save.
pub(super) const RETENTION: Duration = Duration::from_secs(7200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ShardState {
    Unqueued,
    /// It waits for a block, or its block for receipts.
    Queued,
    Stored,
    /// Relays would refuse its shards as too old, so it needs further plain copies.
    Expired,
}

#[derive(Debug)]
pub(super) struct Segment {
    pub content: SpooledSegment,
    /// When its first part was signed, or `None` if the homes cannot have followed it live.
    pub opened_at: Option<Instant>,
    /// When its receipts are overdue, or `None` while parts are added.
    pub due_at: Option<Instant>,
    /// Its file has lost parts, so it gets no index and no receipt.
    pub is_torn: bool,
    /// It was signed while the publisher was cut off, so nothing may be sent or stated about it yet.
    pub is_withheld: bool,
    pub is_synced: bool,
    pub is_overdue: bool,
    /// This run has saved it.
    pub is_saved: bool,
    pub saved_at: Option<Instant>,
    /// An earlier run saved it by this Unix time in milliseconds. Its receipts were not kept, so this run collects new ones.
    pub earlier_save_ms: Option<u64>,
    pub shard_state: ShardState,
    pub receipts: Vec<Receipt>,
    /// The index that a relay must hold for its receipt to count, once it is signed.
    pub index: Option<Statement>,
    pub index_holders: Vec<ConnectionId>,
    /// Receipts of the relays that have yet to acknowledge `index` or the broadcast's record.
    pub waiting_receipts: BTreeMap<ConnectionId, Signed<StorageReceipt>>,
    /// When the receipts of both kinds arrived.
    pub receipt_times: BTreeMap<RelayId, Instant>,
    /// Receipts from relays that were not suspected.
    pub trusted_count: usize,
    /// Offers that were refused or timed out.
    pub failure_count: u32,
    pub read_failure_count: u32,
    pub next_read_at: Instant,
}

impl Segment {
    pub fn new(
        content: SpooledSegment,
        opened_at: Option<Instant>,
        due_at: Option<Instant>,
    ) -> Self {
        Self {
            content,
            opened_at,
            due_at,
            is_torn: false,
            is_withheld: false,
            is_synced: false,
            is_overdue: false,
            is_saved: false,
            saved_at: None,
            earlier_save_ms: None,
            shard_state: ShardState::Unqueued,
            receipts: Vec::new(),
            index: None,
            index_holders: Vec::new(),
            waiting_receipts: BTreeMap::new(),
            receipt_times: BTreeMap::new(),
            trusted_count: 0,
            failure_count: 0,
            read_failure_count: 0,
            next_read_at: Instant::default(),
        }
    }

    /// Returns the index that the relay on `connection` has yet to acknowledge.
    pub fn find_missing_index(
        &mut self,
        connection: ConnectionId,
        indexes: &mut IndexLog,
        output: &mut Output,
    ) -> Option<Statement> {
        if self.index.is_none() {
            self.index = indexes.sign_partial_index(self.content.last.position.sequence, output);
        }
        let is_missing = indexes.is_key_valid() && !self.index_holders.contains(&connection);
        self.index.clone().filter(|_| is_missing)
    }

    /// Returns whether this run or an earlier one has saved it.
    pub fn is_reported_saved(&self) -> bool {
        self.is_saved || self.earlier_save_ms.is_some()
    }

    pub fn get_copy_target(&self, redundancy: Redundancy) -> CopyTarget {
        let has_shards = self.shard_state == ShardState::Stored || self.needs_shards(redundancy);
        redundancy.get_copy_target(has_shards)
    }

    pub fn lacks_copies(&self, redundancy: Redundancy) -> bool {
        self.receipts.len() < self.get_copy_target(redundancy).required_count
    }

    fn needs_shards(&self, redundancy: Redundancy) -> bool {
        redundancy.uses_shards()
            && matches!(self.shard_state, ShardState::Unqueued | ShardState::Queued)
    }

    /// Returns whether it outlasts a colluding fifth of the relays and two crashes.
    pub fn is_spread(&self, redundancy: Redundancy) -> bool {
        self.is_saved && !self.lacks_copies(redundancy) && !self.needs_shards(redundancy)
    }

    /// Returns whether relays no longer have to keep it at `now`, which is no earlier than `unix_ms`.
    pub fn is_past_retention(&self, now: Instant, unix_ms: u64) -> bool {
        let earlier_age = (self.earlier_save_ms)
            .map(|saved_ms| Duration::from_millis(unix_ms.saturating_sub(saved_ms)));
        let age = self.saved_at.map(|saved_at| now - saved_at);
        age.or(earlier_age) >= Some(RETENTION)
    }

    pub fn iter_domains(&self) -> impl Iterator<Item = &Arc<str>> + Clone {
        self.receipts.iter().map(|receipt| &receipt.domain)
    }

    pub fn has_enough_domains(&self) -> bool {
        count_domains(self.iter_domains()) >= SAVED_DOMAIN_COUNT
    }

    /// Their relays are then offered the segment again, which renews their copies.
    pub fn remove_expired_receipts(&mut self, now: Instant) {
        self.remove_receipts(|_, instant| now - instant > MAX_RECEIPT_AGE);
    }

    /// Removes the receipts for whose relay and time of arrival `is_removed` holds.
    pub fn remove_receipts(&mut self, is_removed: impl Fn(RelayId, Instant) -> bool) {
        for (relay, _) in
            (self.receipt_times).extract_if(.., |&relay, instant| is_removed(relay, *instant))
        {
            self.receipts
                .retain(|receipt| receipt.record.relay != relay);
            self.waiting_receipts
                .retain(|_, record| record.relay != relay);
            self.trusted_count = self.trusted_count.saturating_sub(1);
        }
    }

    pub fn is_overdue_by(&self, now: Instant, duration: Duration) -> bool {
        self.due_at.is_some_and(|due_at| now >= due_at + duration)
    }

    pub fn is_revoked(&self, floor: u64) -> bool {
        self.content.key_serial < floor
    }

    pub fn is_held_by(&self, home: &Home) -> bool {
        self.receipts
            .iter()
            .any(|receipt| receipt.record.relay == home.relay.id())
    }

    /// A receipt for a higher part does not count, even after a crash: it may cover another chain.
    pub fn is_covered_by(&self, last: Link) -> bool {
        self.due_at.is_some() && !self.is_torn && last == self.content.last
    }
}
