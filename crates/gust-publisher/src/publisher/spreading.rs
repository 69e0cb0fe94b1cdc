//! Wide storage: groups saved segments into blocks, and keeps each until its shards have receipts.
//!
//! A home encodes and sends the shards, so the publisher uploads only a manifest. All homes may
//! collude, so a holder counts as unavailable only once the publisher has tried it first-hand.
//! A block that can get too few receipts is deferred: it leaves memory, and is retried from the spool.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use gust_log::{
    Advertisement, Delegated, HOME_COUNT, Hash, Part, RelayId, SessionKey, Signed, Statement,
};
use gust_wire::{
    Block, BlockManifest, ConnectionId, Contact, Input, Instant, MAX_BLOCK_LENGTH,
    MAX_BLOCK_SEGMENT_COUNT, MAX_BLOCK_STATEMENT_COUNT, MAX_MISSING_SHARD_COUNT, Message, Priority,
    RetryBudget, SHARD_CANDIDATE_COUNT, SHARD_COUNT, ShardMessage, ShardReceipt, SilentRelays,
    measure_frame,
};

use super::homes::Homes;
use super::output::Output;
use super::replication::CopyBudget;
use super::spool::{IndexLog, READ_RETRY_DELAY};
use crate::{DiskRequest, DiskResponse, PublisherEvent, SpooledSegment};

/// A block that is not full is closed when its oldest segment has been saved for this long.
const BLOCK_DURATION: Duration = Duration::from_secs(20);
/// Blocks in memory, and uploads to holders, at once.
const WINDOW_LENGTH: usize = 4;
/// Time for a home or a holder to answer. It exceeds the time that a home gives the holders.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// Time for a holder's handshake. A probe ends with it.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// After the end of the broadcast, the holders are probed if a home has not answered in this time.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// While blocks are deferred, the unavailable holders are probed and one block is retried this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Homes that were busy get a second turn, until a block is this old.
const UPLOAD_DELAY: Duration = Duration::from_secs(30);
/// A block whose holders the publisher cannot try itself, as in a partition, is deferred after this long.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(300);
/// Relays take shards for two hours from a segment's sequence. This leaves [`MAX_BLOCK_AGE`] of them.
pub(super) const MAX_SEGMENT_AGE: Duration =
    Duration::from_secs(7200).saturating_sub(MAX_BLOCK_AGE);
/// Statements that wait for a block: those of four hours.
const MAX_STATEMENT_COUNT: usize = 1024;

#[derive(Debug)]
pub(super) struct Spreading {
    key: SessionKey,
    /// The saved segments that need shards. The spool decides when one no longer does.
    segments: BTreeMap<u64, SpooledSegment>,
    /// Those that are in no block yet, each with the time from which it may be read.
    waiting: BTreeMap<u64, Instant>,
    /// The segments of the next block, as far as they have been read.
    reading: BTreeMap<u64, Option<Vec<Part>>>,
    /// The seals and vouches that no block has carried yet, newest first.
    statements: VecDeque<Statement>,
    blocks: Vec<PendingBlock>,
    /// The blocks that wait for a retry. [`MAX_SEGMENT_AGE`] limits their number.
    deferred: VecDeque<DeferredBlock>,
    /// The deferred block whose segments are in `reading`.
    resuming: Option<DeferredBlock>,
    /// Holders may have returned since the last retry.
    is_retry_due: bool,
    /// When the unavailable holders were last probed for the deferred blocks, or the first was deferred.
    probed_at: Instant,
    uploads: Vec<Upload>,
    /// The holders that the publisher could not supply itself, and when each is probed again. New blocks
    /// name other holders.
    unavailable: BTreeMap<RelayId, Instant>,
    /// The holders that are due for a probe.
    suspects: BTreeSet<RelayId>,
    /// The home that spread the previous block. It has links to the holders.
    spreader: Option<RelayId>,
    /// Until then the homes get no second turn, since the previous block needed uploads.
    distrusted_until: Instant,
    finished: Vec<u64>,
    /// No live part competes for the uplink, and the streamer waits.
    has_ended: bool,
}

#[derive(Debug)]
struct PendingBlock {
    block: Block,
    created_at: Instant,
    /// The holder of each shard: that of the manifest, or the replacement of an unavailable one.
    holders: Vec<RelayId>,
    /// Its missing holders and their replacements have been probed.
    is_probed: bool,
    /// Too few of its holders have been available.
    needs_spares: bool,
    /// Bit `i` is set if shard `i` has a receipt.
    receipt_mask: u32,
    receipts: Vec<Signed<ShardReceipt>>,
    tried_homes: Vec<RelayId>,
    /// The home whose answer is awaited.
    home: Option<(ConnectionId, RelayId)>,
    next_attempt_at: Instant,
}

/// A block without its payload.
#[derive(Debug)]
struct DeferredBlock {
    manifest: Delegated<BlockManifest>,
    holders: Vec<RelayId>,
    receipts: Vec<Signed<ShardReceipt>>,
}

#[derive(Debug)]
struct Upload {
    connection: ConnectionId,
    holder: RelayId,
    /// The block and the index of the shard. A probe has none, and ends with its handshake.
    shard: Option<(Hash, usize)>,
    /// The link is established, and the shard waits for the uplink.
    is_waiting: bool,
    deadline: Instant,
}

impl PendingBlock {
    fn new(
        now: Instant,
        block: Block,
        holders: Vec<RelayId>,
        receipts: Vec<Signed<ShardReceipt>>,
    ) -> Self {
        Self {
            block,
            holders,
            is_probed: false,
            needs_spares: false,
            created_at: now,
            receipt_mask: receipts.iter().map(|receipt| 1 << receipt.index).sum(),
            receipts,
            tried_homes: Vec::new(),
            home: None,
            next_attempt_at: now,
        }
    }

    fn hash(&self) -> Hash {
        self.block.manifest().hash()
    }

    /// Returns the indices and holders of the shards that have no receipt and may yet get one.
    fn iter_missing<'a>(
        &'a self,
        unavailable: &'a BTreeMap<RelayId, Instant>,
    ) -> impl Iterator<Item = (usize, RelayId)> {
        let holders = self.holders.iter().copied().enumerate();
        holders.filter(|(index, holder)| {
            self.receipt_mask & (1 << index) == 0 && !unavailable.contains_key(holder)
        })
    }

    fn count_receipts(&self) -> usize {
        self.receipt_mask.count_ones() as usize
    }

    /// Returns the candidates that could replace a holder.
    fn list_spares(
        &self,
        order: &[Advertisement],
        unavailable: &BTreeMap<RelayId, Instant>,
    ) -> Vec<RelayId> {
        let mut spares = list_candidates(order);
        spares.retain(|relay| !self.holders.contains(relay) && !unavailable.contains_key(relay));
        spares
    }

    /// Makes `holder` that of the shard with `index`, and returns true, if neither shard has a receipt.
    fn swap_holder(&mut self, holder: RelayId, index: usize) -> bool {
        let is_missing =
            |index: usize| index < self.holders.len() && self.receipt_mask & (1 << index) == 0;
        let own_index = (self.holders.iter().position(|&other| other == holder))
            .filter(|&own_index| is_missing(own_index) && is_missing(index));
        own_index
            .inspect(|&own_index| self.holders.swap(own_index, index))
            .is_some()
    }

    /// Gives the shards of unavailable holders to spare candidates, which only the publisher can supply.
    fn replace_holders(
        &mut self,
        order: &[Advertisement],
        unavailable: &BTreeMap<RelayId, Instant>,
    ) {
        let spares = self.list_spares(order, unavailable);
        let failed = self
            .holders
            .iter_mut()
            .enumerate()
            .filter(|(index, holder)| {
                self.receipt_mask & (1 << index) == 0 && unavailable.contains_key(holder)
            });
        for ((_, holder), spare) in failed.zip(spares) {
            *holder = spare;
        }
    }
}

impl Spreading {
    pub fn new(key: SessionKey) -> Self {
        Self {
            key,
            segments: BTreeMap::new(),
            waiting: BTreeMap::new(),
            reading: BTreeMap::new(),
            statements: VecDeque::new(),
            blocks: Vec::new(),
            deferred: VecDeque::new(),
            resuming: None,
            is_retry_due: false,
            probed_at: Instant::default(),
            uploads: Vec::new(),
            unavailable: BTreeMap::new(),
            suspects: BTreeSet::new(),
            spreader: None,
            distrusted_until: Instant::default(),
            finished: Vec::new(),
            has_ended: false,
        }
    }

    /// Returns whether a block may need holders from further ranks.
    pub fn needs_candidates(&self) -> bool {
        self.blocks.iter().any(|pending| pending.is_probed)
    }

    /// Returns whether a block has needed spare holders. The known ones may be stale, or colluders beyond the ranks
    /// that take shards.
    pub fn needs_current_order(&self) -> bool {
        self.blocks.iter().any(|pending| pending.needs_spares)
    }

    /// Returns the manifests of the blocks that are not spread yet.
    fn iter_manifests(&self) -> impl Iterator<Item = &Delegated<BlockManifest>> {
        let deferred = self.deferred.iter().chain(&self.resuming);
        (self.blocks.iter().map(|pending| pending.block.manifest()))
            .chain(deferred.map(|deferred| &deferred.manifest))
    }

    /// Forgets the segments for whose sequence `needs_shards` is false, and the deferred blocks that have no other.
    pub fn retain_segments(&mut self, needs_shards: impl Fn(u64) -> bool) {
        let segment_count = self.segments.len();
        self.segments.retain(|&sequence, _| needs_shards(sequence));
        if self.segments.len() < segment_count {
            self.waiting.retain(|&sequence, _| needs_shards(sequence));
            self.deferred.retain(|deferred| {
                (deferred.manifest.content.segments.iter()).any(|id| needs_shards(id.sequence))
            });
        }
    }

    /// Makes `sequences` wait for a new block, and gives up the other stripes of their present one.
    fn requeue_segments(&mut self, now: Instant, sequences: &[u64]) {
        let is_kept = |manifest: &Delegated<BlockManifest>| {
            !(manifest.content.segments.first()).is_some_and(|id| sequences.contains(&id.sequence))
        };
        (self.blocks).retain(|pending| is_kept(pending.block.manifest()));
        self.deferred.retain(|deferred| is_kept(&deferred.manifest));
        let remaining = (sequences.iter()).filter(|sequence| self.segments.contains_key(sequence));
        (self.waiting).extend(remaining.map(|&sequence| (sequence, now + READ_RETRY_DELAY)));
    }

    /// Makes the remaining blocks due at once, and the unavailable holders due for a probe.
    pub fn end_broadcast(&mut self) {
        if !std::mem::replace(&mut self.has_ended, true) {
            self.suspects.extend(self.unavailable.keys());
            self.is_retry_due = true;
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.uploads
            .iter()
            .any(|upload| upload.connection == connection)
    }

    pub fn add_segment(&mut self, now: Instant, segment: SpooledSegment) {
        let sequence = segment.last.position.sequence;
        self.segments.insert(sequence, segment);
        self.waiting.insert(sequence, now);
    }

    /// Adds seals and vouches to the next blocks, so that they outlast the homes too.
    pub fn add_statements(&mut self, statements: impl Iterator<Item = Statement>) {
        statements.for_each(|statement| self.statements.push_front(statement));
        self.statements.truncate(MAX_STATEMENT_COUNT);
    }

    pub fn close_uploads(&mut self, output: &mut Output) {
        self.uploads
            .drain(..)
            .for_each(|upload| output.outbox.close(upload.connection));
    }

    /// Returns the segments whose shards have got their receipts since the last call.
    pub fn take_finished(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.finished)
    }

    /// Reads the segments of the next deferred block, if a retry is due. Each block that is spread
    /// allows one, so a backlog drains only as fast as relays take it.
    pub fn retry_block(&mut self, now: Instant, output: &mut Output) {
        let interval = match self.has_ended {
            true => ANSWER_TIMEOUT,
            false => RETRY_INTERVAL,
        };
        if self.deferred.is_empty() {
            (self.probed_at, self.is_retry_due) = (now, false);
        } else if now - self.probed_at >= interval {
            (self.probed_at, self.is_retry_due) = (now, true);
            self.suspects.extend(self.unavailable.keys());
        }
        if self.is_retry_due
            && self.reading.is_empty()
            && self.blocks.len() < WINDOW_LENGTH
            && let Some(deferred) = self.deferred.pop_front()
        {
            for sequence in list_sequences(&deferred.manifest) {
                self.reading.insert(sequence, None);
                output.request_disk(DiskRequest::ReadSegment(sequence));
            }
            (self.resuming, self.is_retry_due) = (Some(deferred), false);
        }
    }

    /// Restores `deferred` from the segments that were read, or requeues them if one is gone or unreadable.
    fn resume_block(&mut self, now: Instant, deferred: DeferredBlock) {
        let sequences = list_sequences(&deferred.manifest);
        let segments: Option<Vec<_>> = (std::mem::take(&mut self.reading).into_values())
            .map(|parts| parts.filter(|parts| !parts.is_empty()))
            .collect();
        match segments.and_then(|segments| Block::from_segments(deferred.manifest, &segments)) {
            Some(block) => {
                let pending = PendingBlock::new(now, block, deferred.holders, deferred.receipts);
                self.blocks.push(pending);
            }
            None => {
                self.requeue_segments(now, &sequences);
                self.is_retry_due = true;
            }
        }
    }

    /// Closes a block if one is due.
    pub fn close_block(&mut self, now: Instant, output: &mut Output) {
        let (mut total_bytes, mut run) = (0, Vec::new());
        let ready = (self.waiting.iter()).filter(|(_, ready_at)| now >= **ready_at);
        for (&sequence, _) in ready.clone().take(MAX_BLOCK_SEGMENT_COUNT) {
            total_bytes += self.segments[&sequence].byte_count;
            if total_bytes > MAX_BLOCK_LENGTH as u64 && !run.is_empty() {
                break;
            }
            run.push(sequence);
        }
        let is_due = self.has_ended
            || run.len() < ready.count()
            || (self.waiting.values()).any(|&ready_at| now - ready_at >= BLOCK_DURATION);
        if is_due && self.reading.is_empty() && self.blocks.len() < WINDOW_LENGTH {
            for sequence in run {
                self.waiting.remove(&sequence);
                self.reading.insert(sequence, None);
                output.request_disk(DiskRequest::ReadSegment(sequence));
            }
        }
    }

    /// Takes a segment from the spool, and signs the next block once all its segments are read.
    pub fn handle_disk_response(
        &mut self,
        now: Instant,
        response: &DiskResponse,
        order: &[Advertisement],
        silent_relays: &SilentRelays,
        index_log: &IndexLog,
    ) {
        let Some(segment) = self.reading.get_mut(&response.sequence) else {
            return;
        };
        let last = response.parts.last().map(|part| part.header.link());
        let is_whole = (self.segments.get(&response.sequence))
            .is_some_and(|content| Some(content.last) == last);
        *segment = Some(match is_whole {
            true => response.parts.clone(),
            false => Vec::new(),
        });
        if self.reading.values().any(Option::is_none) {
            return;
        }
        if let Some(deferred) = self.resuming.take() {
            return self.resume_block(now, deferred);
        }
        let mut holders = list_candidates(order);
        holders.sort_by_key(|&holder| {
            self.unavailable.contains_key(&holder)
                || silent_relays.measure_silence(holder) >= PROBE_DELAY
        });
        holders.truncate(SHARD_COUNT);
        let (mut segments, mut sequences) = (Vec::new(), Vec::new());
        for (sequence, parts) in std::mem::take(&mut self.reading) {
            match parts.filter(|parts| !parts.is_empty() && holders.len() == SHARD_COUNT) {
                Some(parts) => {
                    segments.push(parts);
                    sequences.push(sequence);
                }
                None => self.requeue_segments(now, &[sequence]),
            }
        }
        if !segments.is_empty() {
            self.add_statements(index_log.sign_block_indexes(&sequences).into_iter());
            let statement_count = self.statements.len().min(MAX_BLOCK_STATEMENT_COUNT);
            let statements = self.statements.drain(..statement_count).collect();
            let blocks = Block::sign_blocks(&self.key, &segments, &holders, statements);
            let to_pending = |block| PendingBlock::new(now, block, holders.clone(), Vec::new());
            self.blocks.extend(blocks.into_iter().map(to_pending));
        }
    }

    /// Takes the receipts that arrived on the link to a home or a holder.
    pub fn handle_receipts(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        block: Hash,
        receipts: &[Signed<ShardReceipt>],
    ) {
        let is_upload = self.has_connection(connection);
        let Some(pending) = self
            .blocks
            .iter_mut()
            .find(|pending| pending.hash() == block)
        else {
            return;
        };
        let home = pending.home.take_if(|(other, _)| *other == connection);
        // A holder can give the home an invalid receipt, so that is no fault of the sender.
        for receipt in receipts
            .iter()
            .take(SHARD_COUNT * usize::from(is_upload || home.is_some()))
        {
            let holder = pending.holders.get(usize::from(receipt.index));
            if receipt.block == block
                && pending
                    .receipts
                    .iter()
                    .all(|other| other.index != receipt.index)
                && holder.is_some_and(|&holder| receipt.verify_signature(holder).is_ok())
            {
                pending.receipt_mask |= 1 << receipt.index;
                pending.receipts.push(receipt.clone());
            }
        }
        if let Some((_, relay)) = home {
            pending.next_attempt_at = now + ANSWER_TIMEOUT / 6;
            if pending.iter_missing(&self.unavailable).count() <= MAX_MISSING_SHARD_COUNT {
                self.spreader = Some(relay);
            }
        }
    }

    /// Processes input on the link to a holder.
    pub fn handle_input(&mut self, now: Instant, input: Input, output: &mut Output) {
        let connection = input.connection();
        let Some(upload) = self
            .uploads
            .iter_mut()
            .find(|upload| upload.connection == connection)
        else {
            return;
        };
        match input {
            Input::Connected { .. } => {
                if upload.shard.is_none() {
                    self.unavailable.remove(&upload.holder);
                    self.uploads
                        .retain(|upload| upload.connection != connection);
                    return output.outbox.close(connection);
                }
                (upload.is_waiting, upload.deadline) = (true, now + ANSWER_TIMEOUT);
            }
            Input::Message {
                message: Message::Shard(ShardMessage::Receipts { block, receipts }),
                ..
            } => {
                upload.deadline = now;
                // Repair may have given a spare holder another of the missing shards.
                if let Some((hash, index)) = &mut upload.shard
                    && let Some(pending) =
                        self.blocks.iter_mut().find(|other| other.hash() == *hash)
                    && let [receipt] = &receipts[..]
                    && receipt.block == *hash
                    && pending.swap_holder(upload.holder, usize::from(receipt.index))
                {
                    *index = usize::from(receipt.index);
                }
                self.handle_receipts(now, connection, block, &receipts);
            }
            Input::Closed { .. } => (upload.is_waiting, upload.deadline) = (false, now),
            _ => {}
        }
    }

    /// Sends the shards whose holders are connected. With a `budget`, each waits until the uplink is idle, since
    /// every further connection that sends takes an equal share from the live parts.
    pub fn send_shards(
        &mut self,
        now: Instant,
        mut budget: Option<&mut CopyBudget>,
        output: &mut Output,
    ) {
        for upload in self.uploads.iter_mut().filter(|upload| upload.is_waiting) {
            if budget.as_ref().is_some_and(|budget| !budget.is_idle(now)) {
                return;
            }
            let shard = upload.shard.and_then(|(block, index)| {
                let pending = self.blocks.iter().find(|pending| pending.hash() == block)?;
                pending.block.to_shards()?.into_iter().nth(index)
            });
            (upload.is_waiting, upload.deadline) = (false, now);
            if let Some(shard) = shard {
                upload.deadline = now + ANSWER_TIMEOUT;
                let message = Message::from(ShardMessage::Put(Box::new(shard)));
                if let Some(budget) = &mut budget {
                    budget.record_sent(now, measure_frame(&message) as u64);
                }
                (output.outbox).send(upload.connection, message, Priority::Bulk);
            }
        }
    }

    /// Ends the uploads and probes that are answered or overdue.
    pub fn finish_uploads(&mut self, now: Instant, output: &mut Output) {
        for (&holder, probe_at) in self.unavailable.iter_mut().filter(|(_, at)| now >= **at) {
            *probe_at = now + MAX_BLOCK_AGE;
            self.suspects.insert(holder);
        }
        for upload in self.uploads.extract_if(.., |upload| now >= upload.deadline) {
            output.outbox.close(upload.connection);
            let Some((block, index)) = upload.shard else {
                self.unavailable.insert(upload.holder, now + MAX_BLOCK_AGE);
                continue;
            };
            // The holder is not to blame for a busy uplink, and is dialled again.
            if upload.is_waiting {
                continue;
            }
            match self.blocks.iter().find(|pending| pending.hash() == block) {
                Some(pending) if pending.receipt_mask & (1 << index) == 0 => {
                    self.unavailable.insert(upload.holder, now + MAX_BLOCK_AGE);
                }
                Some(_) => self.distrusted_until = now + 2 * UPLOAD_DELAY,
                None => {}
            }
        }
    }

    /// Asks the next home for each block that is due, and probes the holders if they may be the cause.
    pub fn ask_homes(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        homes: &Homes,
        output: &mut Output,
    ) {
        for pending in self.blocks.iter_mut().filter(|pending| !pending.is_probed) {
            // If every publisher probed for a home that is only busy, that would add to an overload.
            pending.is_probed = pending.count_receipts() > 0
                || self.has_ended && now - pending.created_at >= PROBE_DELAY;
            if pending.is_probed {
                let missing = pending.iter_missing(&self.unavailable);
                self.suspects.extend(missing.map(|(_, holder)| holder));
                self.suspects
                    .extend(pending.list_spares(order, &self.unavailable));
            }
        }
        for pending in self
            .blocks
            .iter_mut()
            .filter(|pending| now >= pending.next_attempt_at)
        {
            pending.home = None;
            let untried = homes
                .iter_responsive(now)
                .filter(|home| !pending.tried_homes.contains(&home.relay.id()));
            // The first homes serve the most viewers.
            let best = untried.max_by_key(|home| {
                (
                    Some(home.relay.id()) == self.spreader,
                    !home.is_substitute(),
                    home.rank(),
                )
            });
            if let Some(home) = best {
                let (manifest, index_mask) =
                    (pending.block.manifest().clone(), !pending.receipt_mask);
                output.outbox.send(
                    home.connection,
                    ShardMessage::Spread {
                        manifest,
                        index_mask,
                    },
                    Priority::Bulk,
                );
                pending.tried_homes.push(home.relay.id());
                pending.home = Some((home.connection, home.relay.id()));
                pending.next_attempt_at = now + ANSWER_TIMEOUT;
                self.spreader.take_if(|_| pending.tried_homes.len() > 1);
            } else if now - pending.created_at < UPLOAD_DELAY
                && now >= self.distrusted_until
                && !self.has_ended
            {
                pending.tried_homes.clear();
                pending.next_attempt_at = now + ANSWER_TIMEOUT;
            }
        }
    }

    /// Dials the holders that no home has supplied, to upload their shard or as a probe.
    pub fn start_uploads(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        budget: &mut RetryBudget,
        output: &mut Output,
    ) {
        let is_exhausted = |pending: &&PendingBlock| match self.has_ended {
            true => pending.tried_homes.len() > usize::from(pending.home.is_some()),
            false => {
                pending.home.is_none()
                    && !pending.tried_homes.is_empty()
                    && now >= pending.next_attempt_at
            }
        };
        let mut unknown = Vec::new();
        for pending in self.blocks.iter().filter(is_exhausted) {
            for (index, holder) in pending.iter_missing(&self.unavailable) {
                let Some(relay) = order.iter().find(|relay| relay.id() == holder) else {
                    unknown.push((holder, now + MAX_BLOCK_AGE));
                    continue;
                };
                let transfers = self.uploads.iter().filter(|upload| upload.shard.is_some());
                if transfers.count() < WINDOW_LENGTH
                    && !self.suspects.contains(&holder)
                    && self.uploads.iter().all(|upload| upload.holder != holder)
                    && budget.try_acquire(now)
                {
                    self.uploads.push(Upload {
                        connection: output.outbox.connect(Contact::from_relay(relay)),
                        holder,
                        shard: Some((pending.hash(), index)),
                        is_waiting: false,
                        deadline: now + DIAL_TIMEOUT,
                    });
                }
            }
        }
        self.unavailable.extend(unknown);
        while self.uploads.len() < SHARD_CANDIDATE_COUNT
            && !self.suspects.is_empty()
            && budget.try_acquire(now)
            && let Some(holder) = self.suspects.pop_first()
        {
            match order.iter().find(|relay| relay.id() == holder) {
                Some(relay) => self.uploads.push(Upload {
                    connection: output.outbox.connect(Contact::from_relay(relay)),
                    holder,
                    shard: None,
                    is_waiting: false,
                    deadline: now + DIAL_TIMEOUT,
                }),
                None => drop(self.unavailable.remove(&holder)),
            }
        }
    }

    /// Finishes the blocks that have `min_shard_count` receipts, and defers those that can get no further one.
    pub fn finish_blocks(
        &mut self,
        now: Instant,
        order: &[Advertisement],
        min_shard_count: usize,
        output: &mut Output,
    ) {
        let is_probing =
            !self.suspects.is_empty() || self.uploads.iter().any(|upload| upload.shard.is_none());
        let mut index = 0;
        while let Some(pending) = self.blocks.get_mut(index) {
            let receipt_count = pending.count_receipts();
            if receipt_count + pending.iter_missing(&self.unavailable).count() < min_shard_count {
                pending.needs_spares = true;
                pending.replace_holders(order, &self.unavailable);
            }
            let missing_count = pending.iter_missing(&self.unavailable).count();
            let is_spread =
                receipt_count >= min_shard_count && missing_count <= MAX_MISSING_SHARD_COUNT;
            let is_exhausted = missing_count == 0 && !is_probing;
            if !is_spread && !is_exhausted && now - pending.created_at < MAX_BLOCK_AGE {
                index += 1;
                continue;
            }
            let pending = self.blocks.remove(index);
            let missing = pending.iter_missing(&self.unavailable);
            self.suspects.extend(missing.map(|(_, holder)| holder));
            match is_spread {
                true => self.finish_block(&pending, output),
                false => self.deferred.push_back(DeferredBlock {
                    manifest: pending.block.manifest().clone(),
                    holders: pending.holders,
                    receipts: pending.receipts,
                }),
            }
        }
    }

    fn finish_block(&mut self, pending: &PendingBlock, output: &mut Output) {
        self.is_retry_due = true;
        let manifest = pending.block.manifest();
        let is_other_stripe =
            |other: &Delegated<BlockManifest>| other.content.segments == manifest.content.segments;
        if !self.iter_manifests().any(is_other_stripe) {
            let sequences = list_sequences(manifest);
            self.finished.extend(&sequences);
            let holders = (pending.receipts.iter())
                .map(|receipt| pending.holders[usize::from(receipt.index)])
                .collect();
            output.emit_event(PublisherEvent::Spread { sequences, holders });
        }
    }
}

fn list_sequences(manifest: &Delegated<BlockManifest>) -> Vec<u64> {
    let segments = manifest.content.segments.iter();
    segments.map(|id| id.sequence).collect()
}

/// Returns the relays that may hold shards. The homes have full copies, so they come last.
fn list_candidates(order: &[Advertisement]) -> Vec<RelayId> {
    let candidates = (order.iter().take(SHARD_CANDIDATE_COUNT)).filter(|relay| relay.has_storage());
    let mut candidates: Vec<_> = candidates.map(|relay| relay.id()).collect();
    let home_count = HOME_COUNT.min(candidates.len());
    candidates.rotate_left(home_count);
    candidates
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};

    use super::*;

    #[test]
    fn shards_share_the_uplink_with_live_parts_one_at_a_time() {
        let sequences = 1_800_000_000..=1_800_000_000;
        let key = create_session_key(&derive_key("channel", 0), 1, sequences.clone());
        let parts = create_stream(&key, sequences, 0);
        let holders = vec![derive_key("relay", 0).public_key().into(); SHARD_COUNT];
        let block = Block::sign_blocks(&key, &[parts], &holders, Vec::new()).remove(0);
        let (mut spreading, now) = (Spreading::new(key), Instant::default());
        let pending = PendingBlock::new(now, block, holders.clone(), Vec::new());
        spreading
            .uploads
            .extend((0..WINDOW_LENGTH).map(|index| Upload {
                connection: ConnectionId(index as _),
                holder: holders[index],
                shard: Some((pending.hash(), index)),
                is_waiting: true,
                deadline: now + ANSWER_TIMEOUT,
            }));
        spreading.blocks.push(pending);
        let mut slow_uplink = CopyBudget::default();
        for (budget, expected_count) in [(Some(&mut slow_uplink), 1), (None, WINDOW_LENGTH - 1)] {
            let mut output = Output::default();
            spreading.send_shards(now, budget, &mut output);
            let commands = std::iter::from_fn(|| output.outbox.poll_command());
            assert_eq!(commands.count(), expected_count);
        }
    }
}
