//! Segments that await receipts or shards.

mod holder_check;
mod indexes;
mod offers;
mod recovery;
mod removal;
mod segment;
mod spread_files;
mod vouches;
mod withheld;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    BroadcastId, ChannelId, HOME_COUNT, Hash, Part, Rejection, SAVED_DOMAIN_COUNT, SaveState,
    Signed, Statement, StorageReceipt, count_domains,
};
use gust_wire::{ArchiveMessage, ConnectionId, Instant};

pub(super) use self::holder_check::Findings;
use self::holder_check::HolderCheck;
pub(super) use self::indexes::IndexLog;
use self::offers::Offers;
use self::recovery::Loss;
pub(super) use self::removal::SPREAD_TIMEOUT;
use self::segment::Segment;
use self::spread_files::SpreadFiles;
use self::vouches::VouchQueue;
use super::copy_target::Redundancy;
use super::homes::{Home, Homes};
use super::output::Output;
use super::replication::CopyBudget;
use crate::{
    AbandonReason, DiskRequest, DiskResponse, PublisherConfig, PublisherEvent, PublisherWarning,
    Receipt, SpooledSegment, StoredState,
};

/// Time for the homes to swap, store and acknowledge a segment that was delivered live.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
/// The streamer is told of a segment that is not saved after this long.
const WARNING_DELAY: Duration = Duration::from_secs(5);
/// After this many refusals in a row a stopping publisher waits only while other relays could save a segment.
const MAX_REFUSAL_COUNT: u32 = 15;
/// Offers wait at most this long for an uplink that live parts saturate.
const MAX_OFFER_DELAY: Duration = Duration::from_secs(10);
/// Delay before a spool file is read again after an error.
pub(super) const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this many failed reads in a row a stopping publisher leaves the file to the next run.
const MAX_READ_FAILURE_COUNT: u32 = 10;
/// Indexes that an exit sends at once, which a relay's request budget admits.
const MAX_FLUSHED_INDEX_COUNT: usize = 64;

/// The index of the spool. The parts themselves are on disk.
#[derive(Debug)]
pub(super) struct Spool {
    channel: ChannelId,
    /// The revocation floor.
    floor: u64,
    segments: BTreeMap<u64, Segment>,
    /// Open segments of an earlier run, until the homes show whether their files are whole.
    unchecked: Vec<SpooledSegment>,
    /// The segments of an earlier run that have no whole file, until the homes show whether they were saved.
    lost: BTreeMap<u64, Loss>,
    /// Present until its findings are taken.
    holder_check: Option<HolderCheck>,
    /// The saved segments that have their plain copies, and wait for shards.
    retained: BTreeMap<u64, Segment>,
    retained_bytes: u64,
    spread_files: SpreadFiles,
    offers: Offers,
    vouches: VouchQueue,
    indexes: IndexLog,
    /// The size of `segments`.
    byte_count: u64,
    max_bytes: u64,
    highest_saved: Option<u64>,
    /// Segments that this run has given up without saving them.
    lost_count: usize,
    last_receipt_at: Instant,
    /// Saved segments that this run has removed before they were spread or past retention.
    dropped_count: usize,
    warned_dropped_count: usize,
    /// Saved segments of an earlier run whose files could not be read, and stay for the next one.
    unread_count: usize,
    next_spread_warning_at: Instant,
    redundancy: Redundancy,
    /// The relays' Unix time in milliseconds, or 0 until it is known.
    relay_time_ms: u64,
    /// The earlier of that and the wall clock, so that neither alone expires a file.
    expiry_time_ms: u64,
    /// When a segment was last saved, or got its last required copy.
    progress_at: Instant,
    /// When a segment was last spread.
    spread_at: Instant,
    /// When an overdue segment last got a receipt.
    upload_receipt_at: Instant,
    /// When no relay was last in reach.
    unreachable_at: Instant,
    /// The relays that answered at the last check for room, and the start of the wait for the others.
    answering_count: usize,
    reach_changed_at: Instant,
    /// When offers last had a turn.
    offered_at: Instant,
    has_warned: bool,
    /// Refusals since the last receipt.
    refusal_count: u32,
}

impl Spool {
    pub fn new(
        now: Instant,
        config: &PublisherConfig,
        stored: &StoredState,
        rng: Rng,
        output: &mut Output,
    ) -> Self {
        let mut spool = Self {
            channel: config.credentials.channel(),
            floor: 0,
            segments: BTreeMap::new(),
            unchecked: Vec::new(),
            lost: BTreeMap::new(),
            holder_check: None,
            retained: BTreeMap::new(),
            retained_bytes: 0,
            spread_files: SpreadFiles::new(stored),
            offers: Offers::new(rng),
            vouches: VouchQueue::new(&config.credentials, &stored.journal),
            indexes: IndexLog::new(config, stored),
            byte_count: 0,
            max_bytes: config.max_spool_bytes,
            highest_saved: None,
            lost_count: 0,
            last_receipt_at: now,
            dropped_count: 0,
            warned_dropped_count: 0,
            unread_count: 0,
            next_spread_warning_at: now,
            redundancy: Redundancy::default(),
            relay_time_ms: 0,
            expiry_time_ms: 0,
            progress_at: now,
            spread_at: now,
            upload_receipt_at: now,
            unreachable_at: now,
            answering_count: 0,
            reach_changed_at: now,
            offered_at: now,
            has_warned: false,
            refusal_count: 0,
        };
        spool.recover_segments(now, stored, output);
        for segment in spool.segments.values_mut() {
            segment.earlier_save_ms = stored.find_save_time(&segment.content);
        }
        let sequences = (spool
            .unchecked
            .iter()
            .map(|content| content.last.position.sequence))
        .chain(spool.lost.keys().copied());
        spool.holder_check = HolderCheck::new(config, stored, sequences.min());
        spool
    }

    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn indexes(&self) -> &IndexLog {
        &self.indexes
    }

    pub fn is_full(&self) -> bool {
        self.byte_count + self.retained_bytes > self.max_bytes
    }

    /// Returns whether relays have acknowledged every segment and statement.
    pub fn is_empty(&self) -> bool {
        // The findings of a complete check have yet to close an earlier run's broadcast.
        self.segments.is_empty() && self.holder_check.is_none() && self.vouches.is_stored()
    }

    pub fn last_receipt_at(&self) -> Instant {
        self.last_receipt_at
    }

    pub fn progress_at(&self) -> Instant {
        self.progress_at.max(self.spread_at)
    }

    /// Returns whether the segment may have been offered, and so stored outside live delivery.
    pub fn is_overdue(&self, sequence: u64) -> bool {
        self.segments
            .get(&sequence)
            .is_none_or(|segment| segment.is_overdue)
    }

    pub fn lost_count(&self) -> usize {
        self.lost_count
    }

    pub fn unsaved_count(&self) -> usize {
        let whole = self.iter_unsaved().filter(|(_, segment)| !segment.is_torn);
        whole.count() + self.count_undecided()
    }

    /// Returns the number of an earlier run's segments that wait for the answers of their holders.
    pub fn count_undecided(&self) -> usize {
        self.unchecked.len() + self.lost.len()
    }

    pub fn saved_through(&self) -> Option<u64> {
        let limit = self
            .iter_unsaved()
            .next()
            .map_or(u64::MAX, |(sequence, _)| sequence.saturating_sub(1));
        self.highest_saved.map(|sequence| sequence.min(limit))
    }

    /// Returns whether waiting could save a segment or, where the network has too few domains for
    /// that, give a segment its first copy.
    pub fn can_make_progress(&self, now: Instant, domain_count: usize, homes: &Homes) -> bool {
        let storing = (homes.iter_holders(now)).filter(|home| home.reputation.is_storing(now));
        // One relay can raise the count at will.
        let is_refused = self.refusal_count >= MAX_REFUSAL_COUNT
            && count_domains(storing.map(|home| home.relay.domain())) < SAVED_DOMAIN_COUNT;
        self.count_undecided() > 0
            && !(self.holder_check.as_ref()).is_some_and(HolderCheck::is_overdue)
            || !is_refused
                && self.iter_unsaved().any(|(_, segment)| {
                    segment.read_failure_count < MAX_READ_FAILURE_COUNT
                        && (domain_count >= SAVED_DOMAIN_COUNT || segment.receipts.is_empty())
                })
    }

    pub fn add_part(&mut self, now: Instant, part: &Part, is_withheld: bool, output: &mut Output) {
        output.request_disk(DiskRequest::AppendPart(part.clone()));
        self.indexes.add_header(&part.header);
        let content = SpooledSegment::from_part(part);
        self.byte_count += content.byte_count;
        self.segments
            .entry(content.last.position.sequence)
            .and_modify(|segment| {
                let byte_count = segment.content.byte_count + content.byte_count;
                segment.content = SpooledSegment {
                    byte_count,
                    ..content
                };
            })
            .or_insert_with(|| Segment::new(content, Some(now), None))
            .is_withheld = is_withheld;
        if content.has_last_part {
            self.close_segment(now, output);
        }
    }

    /// Declares that the newest segment gets no more parts.
    fn close_segment(&mut self, now: Instant, output: &mut Output) {
        if let Some(segment) = self.segments.values_mut().next_back()
            && segment.due_at.is_none()
        {
            segment.due_at = Some(now + RECEIPT_TIMEOUT);
            if !segment.is_withheld {
                self.vouches.add_segment(&segment.content, output);
                self.indexes.add_segment(&segment.content);
            }
        }
    }

    /// Records that `home` holds a statement. The network has `domain_count` domains.
    pub fn handle_statement_stored(
        &mut self,
        home: &Home,
        hash: Hash,
        domain_count: usize,
        output: &mut Output,
    ) {
        self.vouches.handle_stored(home, hash, domain_count, output);
        for segment in self.segments.values_mut() {
            if segment.index.as_ref().map(Statement::hash) == Some(hash)
                && !segment.index_holders.contains(&home.connection)
            {
                segment.index_holders.push(home.connection);
            }
        }
    }

    /// Returns the receipts that wait for a statement, each with its connection.
    pub fn list_waiting_receipts(&self) -> Vec<(ConnectionId, Signed<StorageReceipt>)> {
        (self.segments.values())
            .flat_map(|segment| segment.waiting_receipts.clone())
            .collect()
    }

    /// Sets the time on the broadcast's clock, and on this machine's.
    pub fn set_time(&mut self, unix_ms: u64, wall_clock_ms: u64) {
        (self.relay_time_ms, self.expiry_time_ms) = (unix_ms, unix_ms.min(wall_clock_ms));
        self.indexes.set_time(unix_ms);
    }

    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.redundancy = redundancy;
    }

    /// Returns `record`, unless it has to wait until `home` holds the segment's index, or until `has_record` is true
    /// for its broadcast. A live segment's index follows the receipt, so that it names no segment that no relay has.
    pub fn require_statements(
        &mut self,
        now: Instant,
        home: &Home,
        record: Signed<StorageReceipt>,
        has_record: impl FnOnce(BroadcastId) -> bool,
        output: &mut Output,
    ) -> Option<Signed<StorageReceipt>> {
        let segment = self.segments.get_mut(&record.last.position.sequence);
        let Some(segment) = segment.filter(|segment| {
            record.relay == home.relay.id() && segment.is_covered_by(record.last)
        }) else {
            return Some(record);
        };
        segment.receipt_times.entry(record.relay).or_insert(now);
        let was_waiting = segment.waiting_receipts.remove(&home.connection).is_some();
        let index = segment.find_missing_index(home.connection, &mut self.indexes, output);
        if has_record(segment.content.broadcast) && index.is_none() {
            return Some(record);
        }
        segment.waiting_receipts.insert(home.connection, record);
        if let Some(index) = index.filter(|_| !was_waiting) {
            (output.outbox).send_control(home.connection, ArchiveMessage::Statement(index));
        }
        None
    }

    /// Records a receipt, which may save the segment or complete its copies.
    pub fn handle_receipt(
        &mut self,
        now: Instant,
        home: &Home,
        record: Signed<StorageReceipt>,
        output: &mut Output,
    ) -> Result<(), Rejection> {
        let sequence = record.last.position.sequence;
        let is_expected = |segment: &&mut Segment| {
            record.relay == home.relay.id()
                && record.channel == self.channel
                && segment.is_covered_by(record.last)
                && !segment.is_held_by(home)
        };
        let Some(segment) = self.segments.get_mut(&sequence).filter(is_expected) else {
            return Ok(());
        };
        record.verify_signature(record.relay)?;
        (self.last_receipt_at, self.refusal_count) = (now, 0);
        self.offers.handle_receipt(sequence, home.connection);
        let receipt = Receipt {
            record,
            domain: home.relay.domain().clone(),
        };
        segment.receipts.push(receipt.clone());
        segment.trusted_count += usize::from(!home.reputation.is_suspected());
        output.emit_event(PublisherEvent::Receipt(receipt));
        if !segment.is_saved && segment.has_enough_domains() {
            segment.remove_expired_receipts(now);
        }
        if !segment.is_saved && segment.has_enough_domains() {
            (segment.is_saved, segment.saved_at, self.progress_at) = (true, Some(now), now);
            self.highest_saved = self.highest_saved.max(Some(sequence));
            (self.indexes).resolve_segment(&segment.content, SaveState::Saved);
            if segment.is_overdue {
                self.indexes.mark_changed(sequence);
            }
            output.emit_event(PublisherEvent::Saved {
                last: segment.content.last,
                receipts: segment.receipts.clone(),
            });
        }
        if segment.is_overdue {
            self.upload_receipt_at = now;
        }
        if segment.is_reported_saved()
            && segment.receipts.len() == segment.get_copy_target(self.redundancy).required_count
        {
            self.progress_at = now;
        }
        self.settle_segment(now, sequence, output);
        Ok(())
    }

    pub fn handle_refusal(&mut self, now: Instant, home: &mut Home, sequence: u64) {
        self.refusal_count += 1;
        home.reputation.record_refusal(now);
        if self.offers.handle_failure(now, sequence, home) {
            self.record_failure(sequence);
        }
    }

    /// Returns whether offers may wait for live parts.
    pub fn can_defer_offers(&self, now: Instant) -> bool {
        now - self.offered_at < MAX_OFFER_DELAY && self.byte_count <= self.max_bytes / 2
    }

    /// Starts the offers that are due, one at a time while live delivery `is_behind`. Spare copies
    /// need `budget`, if there is one.
    pub fn start_offers(
        &mut self,
        now: Instant,
        is_behind: bool,
        mut budget: Option<&mut CopyBudget>,
        homes: &Homes,
        output: &mut Output,
    ) {
        // Only its last receipt frees a segment, so a filling spool completes the oldest ones first.
        let is_filling = self.byte_count > self.max_bytes / 2;
        budget.take_if(|_| is_filling);
        self.offered_at = now;
        self.offers.adjust_window(is_behind);
        while let Some(sequence) = self.offers.start_offer(
            now,
            self.segments
                .values()
                .filter(|segment| now >= segment.next_read_at),
            is_filling,
            homes,
            budget.as_deref_mut(),
        ) {
            output.request_disk(DiskRequest::ReadSegment(sequence));
        }
    }

    /// Sends a segment that was read from disk to the homes that it is offered to.
    pub fn handle_disk_response(
        &mut self,
        now: Instant,
        response: DiskResponse,
        output: &mut Output,
    ) {
        let Some(DiskResponse {
            sequence,
            parts,
            has_failed,
        }) = self.restore_segment(now, response, output)
        else {
            return;
        };
        let Some(segment) = (self.segments.get_mut(&sequence)).or(self.retained.get_mut(&sequence))
        else {
            return;
        };
        if has_failed {
            segment.read_failure_count += 1;
            segment.next_read_at = now + READ_RETRY_DELAY;
            return self.offers.remove_segment(sequence);
        }
        segment.read_failure_count = 0;
        let last = segment.content.last;
        if parts.last().map(|part| part.header.link()) != Some(last) {
            return self.abandon_segment(now, sequence, AbandonReason::Unreadable, output);
        }
        let vouch = (self.vouches).sign_upload_vouch(segment, self.floor, output);
        for connection in self.offers.take_recipients(sequence) {
            // Its acknowledgement then precedes the receipt.
            let index = segment.find_missing_index(connection, &mut self.indexes, output);
            // A relay whose receipt waits lacks only a statement.
            let needs_parts = !segment.waiting_receipts.contains_key(&connection);
            let stores = parts
                .iter()
                .filter(|_| needs_parts)
                .map(|part| ArchiveMessage::Store {
                    part: part.clone(),
                    is_final: part.header.position == last.position,
                });
            let statements =
                (vouch.clone().into_iter().chain(index)).map(ArchiveMessage::Statement);
            (self.offers).queue_messages(connection, statements.chain(stores));
        }
        // The relays keep the prefix as a partial segment, in case they hold nothing longer.
        if segment.is_torn {
            self.offers.send_messages(now, None, &mut output.outbox);
            self.remove_segment(now, sequence, output);
        }
    }

    /// Sends the segments that have been read. On a narrow uplink, copies of saved segments yield to the live
    /// parts of `budget`, unless a save waits behind them or the spool is filling.
    pub fn send_uploads(
        &mut self,
        now: Instant,
        budget: Option<&mut CopyBudget>,
        output: &mut Output,
    ) {
        if self.offers.has_unsent() {
            let is_urgent = self.byte_count > self.max_bytes / 2
                || (self.segments.values()).any(|segment| segment.is_overdue && !segment.is_saved);
            let budget = budget.filter(|budget| !is_urgent && !budget.has_spare_uplink());
            (self.offers).send_messages(now, budget, &mut output.outbox);
        }
    }

    /// Records a revocation, which cuts the open segment short if it covers that segment's key.
    pub fn apply_floor(&mut self, now: Instant, floor: u64, output: &mut Output) {
        self.floor = floor;
        self.indexes.set_floor(floor);
        let newest = self.segments.values().next_back();
        if newest.is_some_and(|segment| segment.is_revoked(floor)) {
            self.close_segment(now, output);
        }
        self.vouches.request_vouch();
    }

    /// Removes the receipts of `relay`, which has left the network.
    pub fn remove_receipts(&mut self, relay: gust_log::RelayId) {
        for segment in self.segments.values_mut().chain(self.retained.values_mut()) {
            segment.remove_receipts(|other, _| other == relay);
        }
    }

    /// Makes the receipts older by `duration`, which the monotonic clock has not counted.
    pub fn backdate_receipts(&mut self, duration: Duration) {
        let segments = self.segments.values_mut();
        for instant in segments.flat_map(|segment| segment.receipt_times.values_mut()) {
            *instant = *instant - duration;
        }
    }

    /// Offers the segments before `sequence` at once, since live delivery has skipped them.
    pub fn mark_skipped(&mut self, now: Instant, sequence: u64) {
        // Most homes return too late for the first live segment.
        if let Some(segment) = self.segments.get_mut(&sequence) {
            segment.opened_at = None;
        }
        for (_, segment) in self
            .segments
            .range_mut(..sequence)
            .rev()
            .take_while(|(_, segment)| !segment.is_overdue)
        {
            segment.due_at = segment.due_at.min(Some(now - RECEIPT_TIMEOUT));
        }
    }

    /// Sends the last indexes before an exit.
    pub fn flush_indexes(&mut self, now: Instant, homes: &Homes, output: &mut Output) {
        self.indexes.end_broadcast();
        self.send_indexes(now, MAX_FLUSHED_INDEX_COUNT, homes, output);
    }

    /// Sends up to `max_count` indexes of batches whose segments are all saved or abandoned, or else of progress.
    fn send_indexes(&mut self, now: Instant, max_count: usize, homes: &Homes, output: &mut Output) {
        let holders = homes.iter_holders(now);
        if holders.clone().next().is_none() {
            return;
        }
        let has_unsaved =
            |sequences| (self.segments.range(sequences)).any(|(_, segment)| !segment.is_saved);
        let indexes = std::iter::from_fn(|| {
            (self.indexes.sign_next_batch(has_unsaved)).or_else(|| self.indexes.sign_progress(now))
        });
        for index in indexes.take(max_count) {
            for home in holders.clone() {
                let message = ArchiveMessage::Statement(index.clone());
                output.outbox.send_control(home.connection, message);
            }
            output.emit_event(PublisherEvent::Stated(index));
        }
    }

    /// Runs the timers of segments and offers.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        is_in_handover: bool,
        homes: &mut Homes,
        output: &mut Output,
    ) {
        self.vouches.send_statements(now, self.floor, homes, output);
        self.send_indexes(now, 1, homes, output);
        self.request_restore(now, output);
        // While every home refuses, live segments show at no cost whether a new one stores.
        for home in homes.iter_accepted_holders_mut() {
            if self.refusal_count >= HOME_COUNT as u32 && home.is_joining(now) {
                home.reputation.delay_offers(now);
            }
        }
        for sequence in self.offers.expire_offers(now, homes) {
            self.record_failure(sequence);
        }
        // After a failover the homes usually save the segment by themselves.
        let extension = RECEIPT_TIMEOUT * u32::from(is_in_handover);
        self.sync_segments(|segment| segment.is_overdue_by(now, Duration::ZERO), output);
        self.mark_overdue(now, extension, homes);
        let late = self
            .iter_unsaved()
            .next()
            .filter(|(_, segment)| segment.is_overdue_by(now, WARNING_DELAY - RECEIPT_TIMEOUT));
        if let Some((sequence, _)) = late.filter(|_| !self.has_warned) {
            output.emit_warning(match self.refusal_count {
                0 => PublisherWarning::NotSaved { sequence },
                _ => PublisherWarning::StorageRefused { sequence },
            });
        }
        self.has_warned = late.is_some();
    }

    /// Makes the files that are `is_due` durable. Until a segment is spread, its file may be the only honest copy.
    fn sync_segments(&mut self, is_due: impl Fn(&Segment) -> bool, output: &mut Output) {
        for (&sequence, segment) in self.retained.iter_mut().chain(&mut self.segments) {
            if is_due(segment) && !std::mem::replace(&mut segment.is_synced, true) {
                output.request_disk(DiskRequest::SyncSegment(sequence));
            }
        }
    }

    /// Leaves only the files that the next run needs, and makes them durable.
    pub fn close_files(&mut self, now: Instant, output: &mut Output) {
        self.remove_spread(now, output);
        self.sync_segments(|_| true, output);
    }

    /// A home that misses a receipt that others sent gets a substitute. The substitute receives
    /// later segments from the swarm, which costs no uplink, unlike an offer for each.
    fn mark_overdue(&mut self, now: Instant, extension: Duration, homes: &mut Homes) {
        for (&sequence, segment) in &mut self.segments {
            if segment.is_overdue || !segment.is_overdue_by(now, Duration::ZERO) {
                continue;
            }
            if segment.opened_at.is_some() && !segment.is_overdue_by(now, extension) {
                continue;
            }
            segment.is_overdue = true;
            if segment.index.is_none() {
                self.indexes.mark_changed(sequence);
            }
            let waiting = segment
                .waiting_receipts
                .keys()
                .filter_map(|&connection| homes.get_holder(connection));
            let waiting_count = waiting
                .filter(|home| !home.reputation.is_suspected())
                .count();
            for home in homes.iter_accepted_holders_mut() {
                // Homes that withheld the segment must not get the others replaced.
                if segment.trusted_count + waiting_count >= 2
                    && !segment.waiting_receipts.contains_key(&home.connection)
                    && !segment.is_revoked(self.floor)
                    && home.is_responsive(now)
                    && segment
                        .opened_at
                        .is_some_and(|instant| !home.is_joining(instant))
                    && !segment.is_held_by(home)
                {
                    home.reputation.record_missing_receipt(now);
                }
            }
        }
    }

    fn record_failure(&mut self, sequence: u64) {
        self.offers.adjust_window(true);
        if let Some(segment) = self.segments.get_mut(&sequence) {
            segment.failure_count += 1;
            // A relay refuses a statement by not answering.
            self.refusal_count += u32::from(!segment.waiting_receipts.is_empty());
        }
    }

    fn has_segment(&self, sequence: u64) -> bool {
        self.segments.contains_key(&sequence)
            || self.retained.contains_key(&sequence)
            || self.lost.contains_key(&sequence)
            || (self.unchecked.iter()).any(|content| content.last.position.sequence == sequence)
    }

    fn iter_unsaved(&self) -> impl Iterator<Item = (u64, &Segment)> {
        self.segments
            .iter()
            .filter(|(_, segment)| !segment.is_reported_saved())
            .map(|(&sequence, segment)| (sequence, segment))
    }

    fn select_sequences(&self, predicate: impl Fn(&Segment) -> bool) -> Vec<u64> {
        self.segments
            .iter()
            .filter(|(_, segment)| predicate(segment))
            .map(|(&sequence, _)| sequence)
            .collect()
    }
}
