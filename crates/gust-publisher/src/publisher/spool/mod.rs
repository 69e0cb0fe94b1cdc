//! Segments that await receipts.

mod offers;
mod statements;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    ChannelId, Hash, Link, Part, Rejection, SAVED_DOMAIN_COUNT, Signed, StorageReceipt,
    count_domains,
};
use gust_wire::{ArchiveMessage, Instant, Priority};

use self::offers::Offers;
use self::statements::StatementQueue;
use super::homes::{Home, Homes};
use super::output::Output;
use super::replication::CopyBudget;
use super::spreading::Spreading;
use crate::{
    AbandonReason, DiskRequest, DiskResponse, PublisherConfig, PublisherEvent, PublisherWarning,
    Receipt, SpooledSegment, StoredState,
};

/// Time for the homes to swap, store and acknowledge a segment that was delivered live.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
/// The streamer is told of a segment that is not saved after this long.
const WARNING_DELAY: Duration = Duration::from_secs(5);
/// After this many refusals in a row a stopping publisher waits no longer.
const MAX_REFUSAL_COUNT: u32 = 15;
/// A saved segment that still lacks five receipts after this long is left to the relays' repair.
const MAX_SAVED_AGE: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct Segment {
    content: SpooledSegment,
    /// When its first part was signed, or `None` if the homes cannot have followed it live.
    opened_at: Option<Instant>,
    /// When its receipts are overdue, or `None` while parts are added.
    due_at: Option<Instant>,
    /// Its file has lost parts, so it cannot be sealed and gets no receipt.
    is_torn: bool,
    is_synced: bool,
    is_overdue: bool,
    is_saved: bool,
    receipts: Vec<Receipt>,
    /// Receipts from relays that were not suspected.
    trusted_count: usize,
    /// Offers that were refused or timed out.
    failure_count: u32,
}

impl Segment {
    fn new(content: SpooledSegment, opened_at: Option<Instant>, due_at: Option<Instant>) -> Self {
        Self {
            content,
            opened_at,
            due_at,
            is_torn: false,
            is_synced: false,
            is_overdue: false,
            is_saved: false,
            receipts: Vec::new(),
            trusted_count: 0,
            failure_count: 0,
        }
    }

    fn is_overdue_by(&self, now: Instant, duration: Duration) -> bool {
        self.due_at.is_some_and(|due_at| now >= due_at + duration)
    }

    fn is_revoked(&self, floor: u64) -> bool {
        self.content.key_serial < floor
    }

    fn is_held_by(&self, home: &Home) -> bool {
        self.receipts
            .iter()
            .any(|receipt| receipt.record.relay == home.relay.id())
    }

    /// A receipt for a higher part does not count, even after a crash: it may cover another chain.
    fn is_covered_by(&self, last: Link) -> bool {
        self.due_at.is_some() && !self.is_torn && last == self.content.last
    }
}

/// The index of the spool. The parts themselves are on disk.
#[derive(Debug)]
pub(super) struct Spool {
    channel: ChannelId,
    /// The revocation floor.
    floor: u64,
    segments: BTreeMap<u64, Segment>,
    /// The lengths of the saved segments whose files are kept until they are spread.
    retained: BTreeMap<u64, u64>,
    retained_bytes: u64,
    offers: Offers,
    statements: StatementQueue,
    byte_count: u64,
    max_bytes: u64,
    highest_saved: Option<u64>,
    /// Segments that left the spool without being saved.
    lost_count: usize,
    last_receipt_at: Instant,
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
        let mut statements = StatementQueue::new(now, &config.credentials, &stored.journal);
        let mut segments = BTreeMap::new();
        for content in &stored.segments {
            let segment = Segment {
                is_torn: is_torn(content, stored),
                ..Segment::new(*content, None, Some(now))
            };
            segments.insert(content.last.position.sequence, segment);
        }
        for (&sequence, segment) in &segments {
            if !segment.is_torn && stored.journal.find_segment(sequence).is_none() {
                statements.add_segment(now, &segment.content, output);
            }
        }
        statements.request_vouch(now);
        Self {
            channel: config.credentials.channel(),
            floor: 0,
            segments,
            retained: BTreeMap::new(),
            retained_bytes: 0,
            offers: Offers::new(rng),
            statements,
            byte_count: stored
                .segments
                .iter()
                .map(|content| content.byte_count)
                .sum(),
            max_bytes: config.max_spool_bytes,
            highest_saved: None,
            lost_count: 0,
            last_receipt_at: now,
            has_warned: false,
            refusal_count: 0,
        }
    }

    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn is_full(&self) -> bool {
        self.byte_count > self.max_bytes
    }

    /// Returns whether relays have acknowledged every segment and statement.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.statements.is_stored()
    }

    pub fn last_receipt_at(&self) -> Instant {
        self.last_receipt_at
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
        self.iter_unsaved().count()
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
    pub fn can_make_progress(&self, domain_count: usize) -> bool {
        self.refusal_count < MAX_REFUSAL_COUNT
            && self.iter_unsaved().any(|(_, segment)| {
                domain_count >= SAVED_DOMAIN_COUNT || segment.receipts.is_empty()
            })
    }

    pub fn add_part(&mut self, now: Instant, part: &Part, output: &mut Output) {
        // It precedes the writes that wait for fsync, so that a kill does not lose it.
        output.request_disk(DiskRequest::AppendPart(part.clone()));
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
            .or_insert_with(|| Segment::new(content, Some(now), None));
        if content.has_last_part {
            self.close_segment(now, output);
        }
        if part.header.flags.is_end {
            self.statements.request_vouch(now);
        }
    }

    /// Declares that the newest segment gets no more parts.
    fn close_segment(&mut self, now: Instant, output: &mut Output) {
        if let Some(segment) = self.segments.values_mut().next_back()
            && segment.due_at.is_none()
        {
            segment.due_at = Some(now + RECEIPT_TIMEOUT);
            self.statements.add_segment(now, &segment.content, output);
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
        self.statements
            .handle_stored(home, hash, domain_count, output);
    }

    /// Records a receipt. The segment leaves the spool once it is saved with `copy_count` copies,
    /// unless all their holders are suspected. A saved segment goes to `spreading`, if given.
    pub fn handle_receipt(
        &mut self,
        now: Instant,
        home: &Home,
        record: Signed<StorageReceipt>,
        copy_count: usize,
        spreading: Option<&mut Spreading>,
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
        if !segment.is_saved
            && count_domains(segment.receipts.iter().map(|receipt| &receipt.domain))
                >= SAVED_DOMAIN_COUNT
        {
            segment.is_saved = true;
            self.highest_saved = self.highest_saved.max(Some(sequence));
            if let Some(spreading) = spreading {
                spreading.add_segment(now, sequence, segment.content.byte_count);
                self.retained.insert(sequence, segment.content.byte_count);
                self.retained_bytes += segment.content.byte_count;
            }
            output.emit_event(PublisherEvent::Saved {
                last: segment.content.last,
                receipts: segment.receipts.clone(),
            });
        }
        if segment.is_saved && segment.receipts.len() >= copy_count && segment.trusted_count > 0 {
            self.remove_segment(sequence, output);
        }
        Ok(())
    }

    /// Stops keeping the file of `sequence` for spreading.
    pub fn release_segment(&mut self, sequence: u64, output: &mut Output) {
        if let Some(byte_count) = self.retained.remove(&sequence) {
            self.retained_bytes -= byte_count;
            if !self.segments.contains_key(&sequence) {
                output.request_disk(DiskRequest::RemoveSegment(sequence));
            }
        }
    }

    pub fn handle_refusal(&mut self, now: Instant, home: &mut Home, sequence: u64) {
        self.refusal_count += 1;
        if self.offers.handle_failure(now, sequence, home) {
            self.record_failure(sequence);
        }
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
        self.offers.adjust_window(is_behind);
        while let Some(sequence) = self.offers.start_offer(
            now,
            self.segments.values(),
            is_filling,
            homes,
            budget.as_deref_mut(),
        ) {
            output.request_disk(DiskRequest::ReadSegment(sequence));
        }
    }

    /// Sends a segment that was read from disk to the homes that it is offered to.
    pub fn handle_disk_response(&mut self, response: DiskResponse, output: &mut Output) {
        let DiskResponse { sequence, parts } = response;
        let Some(segment) = self.segments.get(&sequence) else {
            return;
        };
        let last = segment.content.last;
        if parts.last().map(|part| part.header.link()) != Some(last) {
            return self.abandon_segment(sequence, AbandonReason::Unreadable, output);
        }
        for connection in self.offers.take_recipients(sequence) {
            let statements =
                self.statements
                    .sign_preamble(&segment.content, segment.is_torn, self.floor);
            let stores = parts.iter().map(|part| ArchiveMessage::Store {
                part: part.clone(),
                is_final: part.header.position == last.position,
            });
            for message in statements
                .into_iter()
                .map(ArchiveMessage::Statement)
                .chain(stores)
            {
                output.outbox.send(connection, message, Priority::Bulk);
            }
        }
        // The relays keep the prefix as a partial segment, in case they hold nothing longer.
        if segment.is_torn {
            output.emit_event(PublisherEvent::Abandoned {
                sequence,
                reason: AbandonReason::Unreadable,
            });
            self.remove_segment(sequence, output);
        }
    }

    /// Records a revocation, which cuts the open segment short if it covers that segment's key.
    pub fn apply_floor(&mut self, now: Instant, floor: u64, output: &mut Output) {
        self.floor = floor;
        let newest = self.segments.values().next_back();
        if newest.is_some_and(|segment| segment.is_revoked(floor)) {
            self.close_segment(now, output);
        }
        self.statements.request_vouch(now);
    }

    pub fn remove_saved(&mut self, output: &mut Output) {
        for sequence in self.select_sequences(|segment| segment.is_saved) {
            self.remove_segment(sequence, output);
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

    /// Runs the timers of segments and offers.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        is_in_handover: bool,
        homes: &mut Homes,
        output: &mut Output,
    ) {
        self.statements
            .send_statements(now, self.floor, homes, output);
        for sequence in self.offers.expire_offers(now, homes) {
            self.record_failure(sequence);
        }
        // After a failover the homes usually save the segment by themselves.
        let extension = RECEIPT_TIMEOUT * u32::from(is_in_handover);
        self.mark_overdue(now, extension, homes, output);
        for sequence in self.select_sequences(|segment| {
            segment.is_saved && segment.is_overdue_by(now, MAX_SAVED_AGE)
        }) {
            self.remove_segment(sequence, output);
        }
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

    /// Makes room by removing saved segments, then those that the homes in reach cannot save. A
    /// segment that no relay holds goes only if every home refuses to store: the stream is live then,
    /// and keeping the segment would stop it.
    pub fn evict_segments(&mut self, now: Instant, homes: &Homes, output: &mut Output) {
        // Spreading never holds up the stream.
        while self.byte_count + self.retained_bytes > self.max_bytes
            && let Some(&sequence) = self.retained.keys().next()
        {
            self.release_segment(sequence, output);
        }
        while self.is_full() {
            let responsive = homes.iter_responsive(now);
            let storing = responsive
                .clone()
                .filter(|home| home.reputation.is_storing(now));
            let is_stranded = |segment: &Segment| {
                let domains = segment.receipts.iter().map(|receipt| &receipt.domain);
                let is_refused = self.refusal_count > 0 && storing.clone().next().is_none();
                segment.due_at.is_some()
                    && (is_refused || !segment.receipts.is_empty())
                    && count_domains(domains.chain(storing.clone().map(|home| home.relay.domain())))
                        < SAVED_DOMAIN_COUNT
            };
            // Homes return one by one after an outage.
            let is_settled = responsive
                .clone()
                .any(|home| home.accepted_at() <= Some(now - WARNING_DELAY));
            let mut segments = self.segments.iter();
            let saved = segments.find(|(_, segment)| {
                segment.is_saved
                    && segment.is_overdue
                    && (self.offers.is_empty() || segment.failure_count > 0)
            });
            let candidate = saved.or_else(|| {
                self.segments
                    .iter()
                    .find(|(_, segment)| is_settled && is_stranded(segment))
            });
            let Some((&sequence, _)) = candidate else {
                return;
            };
            self.abandon_segment(sequence, AbandonReason::SpoolFull, output);
        }
    }

    /// A home that misses a receipt that others sent gets a substitute. The substitute receives
    /// later segments from the swarm, which costs no uplink, unlike an offer for each.
    fn mark_overdue(
        &mut self,
        now: Instant,
        extension: Duration,
        homes: &mut Homes,
        output: &mut Output,
    ) {
        for (&sequence, segment) in &mut self.segments {
            if segment.is_overdue || !segment.is_overdue_by(now, Duration::ZERO) {
                continue;
            }
            if !segment.is_saved && !std::mem::replace(&mut segment.is_synced, true) {
                output.request_disk(DiskRequest::SyncSegment(sequence));
            }
            if segment.opened_at.is_some() && !segment.is_overdue_by(now, extension) {
                continue;
            }
            segment.is_overdue = true;
            for home in homes.iter_accepted_mut() {
                // Homes that withheld the segment must not get the others replaced.
                if segment.trusted_count >= 2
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
        }
    }

    fn abandon_segment(&mut self, sequence: u64, reason: AbandonReason, output: &mut Output) {
        if self
            .segments
            .get(&sequence)
            .is_some_and(|segment| !segment.is_saved)
        {
            self.lost_count += 1;
            output.emit_event(PublisherEvent::Abandoned { sequence, reason });
        }
        self.remove_segment(sequence, output);
    }

    fn remove_segment(&mut self, sequence: u64, output: &mut Output) {
        if let Some(segment) = self.segments.remove(&sequence) {
            self.byte_count -= segment.content.byte_count;
            self.offers.remove_segment(sequence);
            if !self.retained.contains_key(&sequence) {
                output.request_disk(DiskRequest::RemoveSegment(sequence));
            }
        }
    }

    fn iter_unsaved(&self) -> impl Iterator<Item = (u64, &Segment)> {
        self.segments
            .iter()
            .filter(|(_, segment)| !segment.is_saved)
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

/// Returns whether an earlier run signed, or may have signed, more of a segment than its file holds.
fn is_torn(content: &SpooledSegment, stored: &StoredState) -> bool {
    let sequence = content.last.position.sequence;
    if let Some(signed) = stored.journal.find_segment(sequence) {
        return signed.last != content.last;
    }
    let is_next = |other: &SpooledSegment| other.last.position.sequence == sequence + 1;
    !content.has_last_part
        && (stored.state.completed_sequence == sequence
            || stored.state.high_water_sequence > sequence + 1
            || stored.segments.iter().any(is_next))
}
