//! Seals and vouches: signing them from the publisher's own record, and storing them on the homes.
//!
//! The identity key vouches as the broadcast goes, so a revocation from any machine spares it. An
//! exported key vouches only for the revoked keys that this publisher used before.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Hash, SAVED_DOMAIN_COUNT, SessionKey, Statement, count_domains};
use gust_wire::{ArchiveMessage, ConnectionId, Instant};

use crate::publisher::homes::{Home, Homes};
use crate::publisher::output::Output;
use crate::{
    Credentials, DiskRequest, Journal, JournalEntry, PublisherEvent, SignedSegment, SpooledSegment,
};

/// Segments in one vouch of a running broadcast. It then adds about 60 bytes to each, and a crash
/// leaves fewer than this many to be vouched for from the journal.
const VOUCH_LENGTH: usize = 16;
/// Statements that await acknowledgements at once. Each is repeated after one vouch interval.
const WINDOW_LENGTH: usize = 16;
const VOUCH_INTERVAL: Duration = Duration::from_secs(VOUCH_LENGTH as u64);
/// A day of vouches. Older ones are dropped, and `gust key vouch` can repeat them.
const MAX_PENDING_COUNT: usize = 86_400 / VOUCH_LENGTH;

#[derive(Debug)]
pub(super) struct StatementQueue {
    key: SessionKey,
    has_identity: bool,
    /// Segments that `key` may come to vouch for, in ascending order.
    unvouched: Vec<SignedSegment>,
    /// When they are vouched for, even if they are fewer than [`VOUCH_LENGTH`].
    vouch_at: Instant,
    pending: VecDeque<Pending>,
}

#[derive(Debug)]
struct Pending {
    statement: Statement,
    /// When each home was last sent it, or `None` once that has acknowledged.
    requests: Vec<(ConnectionId, Option<Instant>)>,
    domains: Vec<Arc<str>>,
    is_stored: bool,
}

impl StatementQueue {
    pub fn new(now: Instant, credentials: &Credentials, journal: &Journal) -> Self {
        let key = credentials.to_statement_key();
        let mut unvouched = journal.get_unvouched().to_vec();
        unvouched.retain(|segment| segment.key_serial < key.delegation.serial);
        Self {
            key,
            has_identity: matches!(credentials, Credentials::Identity(_)),
            unvouched,
            vouch_at: now,
            pending: VecDeque::new(),
        }
    }

    /// Returns whether relays hold everything that is due.
    pub fn is_stored(&self) -> bool {
        self.pending.is_empty() && (self.unvouched.is_empty() || !self.has_identity)
    }

    /// Records a whole segment that this publisher signed, and seals it if it lacks a last part.
    pub fn add_segment(&mut self, now: Instant, content: &SpooledSegment, output: &mut Output) {
        let segment = SignedSegment {
            last: content.last,
            has_last_part: content.has_last_part,
            key_serial: content.key_serial,
            has_identity: self.has_identity,
        };
        output.request_disk(DiskRequest::AppendJournal(JournalEntry::Signed(segment)));
        if !segment.has_last_part {
            self.push_statement(Statement::sign_seal(&self.key, segment.last), output);
        }
        if self.unvouched.is_empty() {
            self.vouch_at = now + VOUCH_INTERVAL;
        }
        if segment.key_serial < self.key.delegation.serial {
            self.unvouched.push(segment);
        }
    }

    /// Makes the next [`Self::send_statements`] vouch for every recorded segment.
    pub fn request_vouch(&mut self, now: Instant) {
        self.vouch_at = now;
    }

    /// Returns what must precede the upload of a segment to a relay that may lack it.
    pub fn sign_preamble(
        &self,
        content: &SpooledSegment,
        is_torn: bool,
        floor: u64,
    ) -> Vec<Statement> {
        let seal = (!content.has_last_part && !is_torn)
            .then(|| Statement::sign_seal(&self.key, content.last));
        let revoked = (content.key_serial < floor).then_some(content.last);
        let vouches = Statement::sign_vouches(&self.key, revoked.as_slice());
        seal.into_iter().chain(vouches).collect()
    }

    /// Signs the vouches that are due, and sends the oldest statements to the homes that lack them.
    pub fn send_statements(
        &mut self,
        now: Instant,
        floor: u64,
        homes: &Homes,
        output: &mut Output,
    ) {
        if now >= self.vouch_at || self.has_identity && self.unvouched.len() >= VOUCH_LENGTH {
            self.vouch_at = now + VOUCH_INTERVAL;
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
                homes.get(*connection).is_some()
                    && sent_at.is_none_or(|sent_at| now < sent_at + VOUCH_INTERVAL)
            });
            for Home { connection, .. } in homes.iter_responsive(now) {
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
                let entry = JournalEntry::VouchedThrough(*statement.sequences().end());
                output.request_disk(DiskRequest::AppendJournal(entry));
            }
        }
    }

    fn push_statement(&mut self, statement: Statement, output: &mut Output) {
        if self
            .pending
            .iter()
            .any(|pending| pending.statement == statement)
        {
            return;
        }
        if self.pending.len() >= MAX_PENDING_COUNT {
            self.pending.pop_front();
        }
        output.statements.push(statement.clone());
        output.emit_event(PublisherEvent::Stated(statement.clone()));
        self.pending.push_back(Pending {
            statement,
            requests: Vec::new(),
            domains: Vec::new(),
            is_stored: false,
        });
    }
}
