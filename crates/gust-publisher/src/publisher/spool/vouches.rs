//! The journal of signed segments, and the vouches for those that an older key signed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Hash, SAVED_DOMAIN_COUNT, SessionKey, Statement, count_domains};
use gust_wire::{ArchiveMessage, ConnectionId, Instant};

use super::Segment;
use crate::publisher::homes::{Home, Homes};
use crate::publisher::output::Output;
use crate::{
    Credentials, DiskRequest, Journal, JournalEntry, PublisherEvent, SignedSegment, SpooledSegment,
};

/// Statements that await acknowledgements at once.
const WINDOW_LENGTH: usize = 16;
/// A statement that a home has not acknowledged is sent again after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(16);
/// More than the vouches of a whole journal. Older ones are dropped, and `gust key vouch` can repeat them.
const MAX_PENDING_COUNT: usize = 5400;

#[derive(Debug)]
pub(super) struct VouchQueue {
    key: SessionKey,
    has_identity: bool,
    /// Segments that `key` may come to vouch for, in ascending order.
    unvouched: Vec<SignedSegment>,
    /// The next [`Self::send_statements`] vouches for them.
    is_vouch_requested: bool,
    pending: VecDeque<Pending>,
    /// The highest sequence whose vouch relays have stored in this run.
    highest_vouched: u64,
}

#[derive(Debug)]
struct Pending {
    statement: Statement,
    /// When each home was last sent it, or `None` once that has acknowledged.
    requests: Vec<(ConnectionId, Option<Instant>)>,
    domains: Vec<Arc<str>>,
    is_stored: bool,
}

impl VouchQueue {
    pub fn new(credentials: &Credentials, journal: &Journal) -> Self {
        let key = credentials.to_statement_key();
        let mut unvouched = journal.get_unvouched().to_vec();
        unvouched.retain(|segment| segment.key_serial < key.delegation.serial);
        Self {
            key,
            has_identity: matches!(credentials, Credentials::Identity(_)),
            unvouched,
            is_vouch_requested: true,
            pending: VecDeque::new(),
            highest_vouched: 0,
        }
    }

    /// Returns whether relays hold everything that is due.
    pub fn is_stored(&self) -> bool {
        self.pending.is_empty() && !self.is_vouch_requested
    }

    /// Records a whole segment that this publisher signed.
    pub fn add_segment(&mut self, content: &SpooledSegment, output: &mut Output) {
        let segment = SignedSegment {
            last: content.last,
            has_last_part: content.has_last_part,
            key_serial: content.key_serial,
            has_identity: self.has_identity,
        };
        output.request_disk(DiskRequest::AppendJournal(JournalEntry::Signed(segment)));
        if segment.key_serial < self.key.delegation.serial {
            self.unvouched.push(segment);
        }
    }

    /// Makes the next [`Self::send_statements`] vouch for every recorded segment.
    pub fn request_vouch(&mut self) {
        self.is_vouch_requested = true;
    }

    /// Records that `sequence` has left the spool. Its acknowledging relays hold an index with its hash.
    pub fn remove_segment(&mut self, sequence: u64, output: &mut Output) {
        let get_sequence = |segment: &SignedSegment| segment.last.position.sequence;
        if self.has_identity
            && let Ok(index) = self.unvouched.binary_search_by_key(&sequence, get_sequence)
        {
            self.unvouched.remove(index);
            self.record_vouched(sequence, output);
        }
    }

    /// Returns the vouch that precedes the upload of a revoked key's `segment`, unless the identity key's index does.
    pub fn sign_upload_vouch(
        &self,
        segment: &Segment,
        floor: u64,
        output: &mut Output,
    ) -> Option<Statement> {
        let is_needed = segment.is_revoked(floor) && (segment.is_torn || !self.has_identity);
        let vouch = Statement::sign_vouches(
            &self.key,
            is_needed.then_some(segment.content.last).as_slice(),
        )
        .pop()?;
        // No other statement names a torn segment, which is uploaded only once.
        if segment.is_torn {
            output.emit_event(PublisherEvent::Stated(vouch.clone()));
        }
        Some(vouch)
    }

    /// Signs the vouches that are due, and sends the oldest statements to the homes that lack them.
    pub fn send_statements(
        &mut self,
        now: Instant,
        floor: u64,
        homes: &Homes,
        output: &mut Output,
    ) {
        if std::mem::take(&mut self.is_vouch_requested) {
            let is_due =
                |segment: &mut SignedSegment| self.has_identity || segment.key_serial < floor;
            let due: Vec<_> = self.unvouched.extract_if(.., is_due).collect();
            for statement in SignedSegment::sign_statements(&self.key, &due) {
                self.push_statement(statement, output);
            }
        }
        let unstored = self.pending.iter_mut().filter(|pending| !pending.is_stored);
        for pending in unstored.take(WINDOW_LENGTH) {
            pending.requests.retain(|(connection, sent_at)| {
                let is_expired = sent_at.is_some_and(|sent_at| now >= sent_at + RETRY_INTERVAL);
                homes.get_holder(*connection).is_some() && !is_expired
            });
            for Home { connection, .. } in homes.iter_holders(now) {
                if !pending.requests.iter().any(|(sent, _)| sent == connection) {
                    pending.requests.push((*connection, Some(now)));
                    let message = ArchiveMessage::Statement(pending.statement.clone());
                    output.outbox.send_control(*connection, message);
                }
            }
        }
    }

    /// Records that `home` holds the statement with `hash`. The network has `domain_count` domains.
    pub fn handle_stored(
        &mut self,
        home: &Home,
        hash: Hash,
        domain_count: usize,
        output: &mut Output,
    ) {
        if let Some(pending) = self
            .pending
            .iter_mut()
            .find(|pending| pending.statement.hash() == hash)
            && let Some((_, sent_at @ Some(_))) = pending
                .requests
                .iter_mut()
                .find(|(connection, _)| *connection == home.connection)
        {
            *sent_at = None;
            pending.domains.push(home.relay.domain().clone());
            pending.is_stored =
                count_domains(pending.domains.iter()) >= SAVED_DOMAIN_COUNT.min(domain_count);
        }
        while let Some(Pending { statement, .. }) =
            self.pending.pop_front_if(|pending| pending.is_stored)
        {
            if self.has_identity && matches!(statement, Statement::Vouch(_)) {
                self.record_vouched(*statement.sequences().end(), output);
            }
        }
    }

    /// Advances the journal's mark toward `sequence`, but not past a segment that awaits its vouch.
    fn record_vouched(&mut self, sequence: u64, output: &mut Output) {
        self.highest_vouched = self.highest_vouched.max(sequence);
        let unvouched = self
            .unvouched
            .first()
            .map(|segment| segment.last.position.sequence);
        let pending = self
            .pending
            .iter()
            .map(|pending| *pending.statement.sequences().start());
        let mark = pending
            .chain(unvouched)
            .map(|sequence| sequence.saturating_sub(1))
            .fold(self.highest_vouched, u64::min);
        output.request_disk(DiskRequest::AppendJournal(JournalEntry::VouchedThrough(
            mark,
        )));
    }

    fn push_statement(&mut self, statement: Statement, output: &mut Output) {
        if self
            .pending
            .iter()
            .any(|pending| pending.statement == statement)
        {
            return;
        }
        output.statements.push(statement.clone());
        output.emit_event(PublisherEvent::Stated(statement.clone()));
        if self.pending.len() >= MAX_PENDING_COUNT {
            self.pending.pop_front();
        }
        self.pending.push_back(Pending {
            statement,
            requests: Vec::new(),
            domains: Vec::new(),
            is_stored: false,
        });
    }
}
