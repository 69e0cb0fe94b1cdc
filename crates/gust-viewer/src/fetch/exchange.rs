//! Collects the seals and vouches of a range from its holders, and stores new ones there.

use std::collections::BTreeSet;

use gust_log::{Hash, SAVED_DOMAIN_COUNT, Statement, StatementSet, count_domains};
use gust_wire::{ArchiveMessage, Command, Input, Instant, Node, Now, Outbox};

use super::download::BUSY_TIMEOUT;
use super::search::{POLL_INTERVAL, RESPONSE_TIMEOUT, Scope, Search};
use super::types::FetchConfig;

/// Statements that one relay is sent in each tick, which stays within its rate for a client.
const BATCH_LENGTH: usize = 16;

/// Lists a range on the channel's first ranks without downloading media. Drive it as a [`Node`]
/// until [`Self::is_finished`].
#[derive(Debug)]
pub struct StatementExchange {
    search: Search,
    outgoing: Vec<Statement>,
    /// Indexed like the holders.
    uploads: Vec<Upload>,
    outbox: Outbox,
    next_tick_at: Instant,
    /// Until then, relays that refuse as busy are dialled again.
    retry_deadline: Option<Instant>,
    /// A relay that had answered was dropped because it did not acknowledge a statement.
    has_refusal: bool,
}

#[derive(Debug, Default)]
struct Upload {
    sent_count: usize,
    sent_at: Instant,
    /// The hashes of the sent statements that the relay has not acknowledged.
    pending: BTreeSet<Hash>,
}

impl StatementExchange {
    /// Starts to collect the statements about the sequences of `config`, and to store `outgoing`.
    pub fn new(now: Now, config: FetchConfig, outgoing: Vec<Statement>, seed: u64) -> Self {
        let mut search = Search::new(now.instant, config, seed);
        search.widen_scope(Scope::FirstRanks);
        let mut exchange = Self {
            search,
            outgoing,
            uploads: Vec::new(),
            outbox: Outbox::default(),
            next_tick_at: now.instant,
            retry_deadline: Some(now.instant + BUSY_TIMEOUT),
            has_refusal: false,
        };
        exchange.handle_timeout(now);
        exchange
    }

    /// Returns whether every relay has answered or failed.
    pub fn is_finished(&self) -> bool {
        let is_done = |index| {
            self.uploads
                .get(index)
                .is_some_and(|upload| self.is_stored(upload))
        };
        let mut holders = self.search.holders().iter().enumerate();
        !self.needs_retry()
            && holders.all(|(index, holder)| {
                !holder.is_usable()
                    || !holder.is_searching() && is_done(index)
                    || holder.is_too_slow() && self.is_saved()
            })
    }

    /// Returns whether any relay has answered.
    pub fn has_answer(&self) -> bool {
        self.has_refusal || self.search.holders().count_synchronized() > 0
    }

    /// Returns the verified statements that the relays sent.
    pub fn statements(&self) -> &StatementSet {
        self.search.evidence().statements()
    }

    /// Returns whether relays in three domains, or in all that there are, hold every outgoing statement.
    pub fn is_saved(&self) -> bool {
        let holders = std::iter::zip(&self.uploads, self.search.holders());
        let storing = holders.filter(|(upload, _)| self.is_stored(upload));
        let domains = storing.filter_map(|(_, holder)| Some(holder.relay()?.domain()));
        count_domains(domains)
            >= self
                .search
                .count_known_domains()
                .clamp(1, SAVED_DOMAIN_COUNT)
    }

    fn needs_retry(&self) -> bool {
        self.retry_deadline.is_some()
            && self.search.holders().count_busy(Instant::default()) > 0
            && !(self
                .search
                .has_denial(&self.search.config().sequences, |_| false)
                && self.is_saved())
    }

    fn is_stored(&self, upload: &Upload) -> bool {
        upload.sent_count == self.outgoing.len() && upload.pending.is_empty()
    }

    /// A holder lists a further page only once most claims of its earlier ones are passed.
    fn continue_listings(&mut self, now: Instant) {
        self.search.send_requests(now, &mut self.outbox);
        let sequences = self.search.config().sequences.clone();
        let first_sequence = self
            .search
            .holders()
            .find_first_unlisted()
            .max(*sequences.start());
        if first_sequence <= *sequences.end() {
            self.search.set_sequences(first_sequence..=*sequences.end());
            self.search.send_requests(now, &mut self.outbox);
        }
        self.uploads
            .resize_with(self.search.holders().len(), Upload::default);
    }
}

impl Node for StatementExchange {
    fn handle_input(&mut self, now: Now, input: Input) {
        let message = self
            .search
            .handle_input(now.instant, &mut self.outbox, input);
        self.continue_listings(now.instant);
        if let Some((index, ArchiveMessage::StatementStored { hash, .. })) = message {
            self.uploads[index].pending.remove(&hash);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        let now = now.instant;
        if now < self.next_tick_at {
            return;
        }
        let is_late = now >= self.next_tick_at + POLL_INTERVAL;
        self.next_tick_at = now + POLL_INTERVAL;
        self.search.handle_timeout(now, &mut self.outbox, is_late);
        self.retry_deadline.take_if(|deadline| now >= *deadline);
        if self.needs_retry() {
            self.search.poll_holders(now, &mut self.outbox);
        }
        self.continue_listings(now);
        for (index, upload) in self.uploads.iter_mut().enumerate() {
            let holder = &self.search.holders()[index];
            if !holder.is_usable() && !upload.pending.is_empty() {
                *upload = Upload::default();
            } else if !upload.pending.is_empty() && now >= upload.sent_at + 2 * RESPONSE_TIMEOUT {
                self.has_refusal = true;
                self.search.fail_holder(&mut self.outbox, index);
            } else if upload.pending.is_empty() && holder.is_usable() && holder.relay().is_some() {
                for statement in self
                    .outgoing
                    .iter()
                    .skip(upload.sent_count)
                    .take(BATCH_LENGTH)
                {
                    (upload.sent_count, upload.sent_at) = (upload.sent_count + 1, now);
                    upload.pending.insert(statement.hash());
                    let message = ArchiveMessage::Statement(statement.clone());
                    self.search.send_message(&mut self.outbox, index, message);
                }
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
