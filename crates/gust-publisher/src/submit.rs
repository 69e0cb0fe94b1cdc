//! Submission of a control record to relays in several failure domains.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    Advertisement, ControlRecord, PublicKey, Rejection, RelayId, SAVED_DOMAIN_COUNT, count_domains,
};
use gust_wire::{
    Command, ConnectionId, Contact, ControlMessage, Input, Instant, MAX_RECORDS_PER_MESSAGE,
    MAX_RELAYS_PER_MESSAGE, Message, Network, Node, Now, Outbox, RelayQuery, SessionMessage,
    SubmitRefusal, compute_search_width,
};

use crate::discovery::select_tls_contacts;

/// Relays that should hold the record. A malicious relay may acknowledge and drop it; with a fifth
/// malicious, all eight do so in 0.0003% of submissions.
const TARGET_RELAY_COUNT: usize = 8;
/// Bootstrap relays that should hold the record. Colluders name only each other, so these are the
/// only independent ones.
const TARGET_BOOTSTRAP_COUNT: usize = 5;
/// Bootstrap relays that suffice after [`SLOW_BOOTSTRAP_TIMEOUT`].
const QUORUM_BOOTSTRAP_COUNT: usize = 3;
/// Covers two lost packets, so that the fastest relays cannot end the submission by colluding.
const SLOW_BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(5);
/// Bootstrap relays that suffice after [`BOOTSTRAP_TIMEOUT`], since an entry may be dead for good.
const MIN_BOOTSTRAP_COUNT: usize = 2;
/// Outlasts the restart of a relay, and ends before the 30 s after which `gust` gives up.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(25);
/// Relays remembered as candidates.
const MAX_CANDIDATE_COUNT: usize = 256;
/// After this long without an answer, another relay is tried as well.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Time for a handshake and an fsync on a busy relay, alternating between candidates. The short one
/// notices a healed partition, and the long one gets through to an overloaded relay.
const ATTEMPT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(15)];
const RETRY_DELAY: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// How far a submission has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SubmitProgress {
    /// Relays that hold the record durably.
    pub relay_count: usize,
    /// Their certified domains.
    pub domain_count: usize,
}

/// Why a record is not stored in three domains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum SubmitError {
    #[error("the relays refused the record: {0}")]
    Refused(SubmitRefusal),
    #[error("{} relays hold the record and pass it on, but they span only {} of the required {SAVED_DOMAIN_COUNT} failure domains", .0.relay_count, .0.domain_count)]
    TooFewDomains(SubmitProgress),
}

#[derive(Debug)]
struct Candidate {
    contact: Contact,
    /// The key that TLS authenticated.
    peer: Option<RelayId>,
    domain: Option<Arc<str>>,
    attempt: Attempt,
    attempt_count: u32,
    /// Why the relay will never store the record.
    refusal: Option<SubmitRefusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Attempt {
    Idle {
        retry_at: Instant,
    },
    Open {
        connection: ConnectionId,
        opened_at: Instant,
        is_certified: bool,
    },
    Stored,
}

/// Submits one record until relays in three certified domains hold it durably, and enough
/// bootstrap relays do. It retries for as long as it is driven, so the caller chooses the timeout.
#[derive(Debug)]
pub struct Submitter {
    record: ControlRecord,
    preceding_records: Vec<ControlRecord>,
    authorities: Arc<[PublicKey]>,
    /// The bootstrap relays come first.
    candidates: Vec<Candidate>,
    bootstrap_count: usize,
    required_bootstrap_count: usize,
    result: Option<Result<SubmitProgress, SubmitError>>,
    started_at: Instant,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl Candidate {
    fn new(contact: Contact, domain: Option<Arc<str>>) -> Self {
        let attempt = Attempt::Idle {
            retry_at: Instant::default(),
        };
        Self {
            contact,
            peer: None,
            domain,
            attempt,
            attempt_count: 0,
            refusal: None,
        }
    }

    fn connection(&self) -> Option<ConnectionId> {
        match self.attempt {
            Attempt::Open { connection, .. } => Some(connection),
            _ => None,
        }
    }

    /// Returns whether an attempt is open and younger than `age`.
    fn is_pending(&self, now: Instant, age: Duration) -> bool {
        matches!(self.attempt, Attempt::Open { opened_at, .. } if now - opened_at < age)
    }

    fn end_attempt(&mut self, outcome: Attempt, outbox: &mut Outbox) {
        if let Some(connection) = self.connection() {
            outbox.close(connection);
            self.attempt = outcome;
        }
    }

    fn fail_attempt(&mut self, now: Instant, outbox: &mut Outbox) {
        self.end_attempt(
            Attempt::Idle {
                retry_at: now + RETRY_DELAY,
            },
            outbox,
        );
    }
}

impl Submitter {
    /// Starts submitting `record`. `seed` selects the bootstrap relays.
    pub fn new(now: Now, network: &Network, record: ControlRecord, seed: u64) -> Self {
        Self::with_batch(now, network, Vec::new(), record, seed)
    }

    /// Also submits `preceding_records`, which must be grants or denials. A relay writes records in
    /// order and limits the rate of neither kind, so its acknowledgement of `record` covers them.
    pub fn with_batch(
        now: Now,
        network: &Network,
        preceding_records: Vec<ControlRecord>,
        record: ControlRecord,
        seed: u64,
    ) -> Self {
        let mut contacts = select_tls_contacts(network);
        Rng::with_seed(seed).shuffle(&mut contacts);
        contacts.truncate(MAX_CANDIDATE_COUNT / 2);
        let mut submitter = Self {
            record,
            preceding_records,
            authorities: network.authorities.clone(),
            bootstrap_count: contacts.len(),
            required_bootstrap_count: TARGET_BOOTSTRAP_COUNT,
            candidates: contacts
                .into_iter()
                .map(|contact| Candidate::new(contact, None))
                .collect(),
            result: None,
            started_at: now.instant,
            next_tick_at: now.instant,
            outbox: Outbox::default(),
        };
        submitter.handle_timeout(now);
        submitter
    }

    /// Returns how many relays and domains hold the record.
    pub fn progress(&self) -> SubmitProgress {
        let holders = self
            .candidates
            .iter()
            .filter(|candidate| candidate.attempt == Attempt::Stored);
        SubmitProgress {
            relay_count: count_relays(holders.clone()),
            domain_count: count_domains(holders.filter_map(|candidate| candidate.domain.as_ref())),
        }
    }

    /// Returns the outcome, once there is one.
    pub fn result(&self) -> Option<Result<SubmitProgress, SubmitError>> {
        self.result
    }

    /// Returns whether nothing remains to be sent. After a successful [`Self::result`], the record is
    /// still offered to the missing bootstrap relays.
    pub fn is_finished(&self) -> bool {
        self.result
            .is_some_and(|result| result.is_err() || self.count_missing_bootstrap_relays() == 0)
    }

    fn count_missing_bootstrap_relays(&self) -> usize {
        let bootstrap = self.candidates[..self.bootstrap_count].iter();
        let holders = bootstrap
            .clone()
            .filter(|candidate| candidate.attempt == Attempt::Stored);
        self.required_bootstrap_count
            .min(count_relays(bootstrap))
            .saturating_sub(count_relays(holders))
    }

    fn handle_message(
        &mut self,
        now: Instant,
        index: usize,
        message: Message,
    ) -> Result<(), Rejection> {
        let candidate = &mut self.candidates[index];
        let Attempt::Open { is_certified, .. } = &mut candidate.attempt else {
            return Ok(());
        };
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) => {
                welcome.verify(&self.authorities, candidate.peer)?;
                candidate.domain = Some(welcome.advertisement.domain().clone());
                *is_certified = true;
            }
            _ if !*is_certified => {
                return Err(Rejection::Malformed("the first message is not Welcome"));
            }
            Message::Session(SessionMessage::Relays { relays, .. }) => {
                self.add_candidates(&relays)?
            }
            Message::Control(ControlMessage::Stored { key, version })
                if key == self.record.key() && version >= self.record.version() =>
            {
                candidate.end_attempt(Attempt::Stored, &mut self.outbox);
            }
            Message::Control(ControlMessage::Refused { reason, .. }) => {
                let is_permanent =
                    matches!(reason, SubmitRefusal::Invalid | SubmitRefusal::NotAdmitted);
                candidate.refusal = is_permanent.then_some(reason);
                candidate.fail_attempt(now, &mut self.outbox);
            }
            _ => {}
        }
        Ok(())
    }

    fn add_candidates(&mut self, relays: &[Advertisement]) -> Result<(), Rejection> {
        for relay in relays.iter().take(MAX_RELAYS_PER_MESSAGE) {
            let is_known = |candidate: &Candidate| match candidate.peer.or(candidate.contact.id) {
                Some(id) => id == relay.id(),
                None => candidate.contact.address == relay.address,
            };
            if self.candidates.len() < MAX_CANDIDATE_COUNT && !self.candidates.iter().any(is_known)
            {
                relay.verify(&self.authorities)?;
                self.candidates.push(Candidate::new(
                    Contact::from_relay(relay),
                    Some(relay.domain().clone()),
                ));
            }
        }
        Ok(())
    }

    fn advance_submission(&mut self, now: Instant) {
        if !self.is_finished() {
            while let Some(index) = self.choose_candidate(now) {
                self.start_attempt(now, index);
            }
            self.result = self.result.or_else(|| self.compute_result(now));
        }
        if self.is_finished() {
            self.candidates
                .iter_mut()
                .for_each(|candidate| candidate.fail_attempt(now, &mut self.outbox));
        }
    }

    /// Returns a relay to try, if those that hold the record or should answer soon are too few.
    fn choose_candidate(&self, now: Instant) -> Option<usize> {
        let expected: Vec<_> = self
            .candidates
            .iter()
            .filter(|candidate| {
                candidate.attempt == Attempt::Stored || candidate.is_pending(now, HEDGE_DELAY)
            })
            .map(|candidate| candidate.domain.as_ref())
            .collect();
        let needs_domain = count_domains(expected.iter().copied().flatten()) < SAVED_DOMAIN_COUNT;
        let is_saved = self.progress().domain_count >= SAVED_DOMAIN_COUNT;
        let tried_count = self
            .candidates
            .iter()
            .filter(|candidate| candidate.attempt_count > 0)
            .count();
        let needs_relay = if is_saved {
            tried_count
        } else {
            expected.len()
        } < TARGET_RELAY_COUNT;
        // Retries stay staggered, so that one of them soon notices a healed partition.
        let is_searching =
            !is_saved && expected.len() < compute_search_width(now - self.started_at);
        let adds_domain = |candidate: &Candidate| !expected.contains(&candidate.domain.as_ref());
        let is_needed = |candidate: &Candidate| {
            needs_relay
                || needs_domain && adds_domain(candidate)
                || is_searching && candidate.attempt_count == 0
        };
        let open = self.candidates.iter().filter_map(Candidate::connection);
        let needs_bootstrap = is_saved
            && self.count_missing_bootstrap_relays() > 0
            && open.count() < TARGET_RELAY_COUNT;
        self.candidates.iter().enumerate()
            .filter(|(_, candidate)| matches!(candidate.attempt, Attempt::Idle { retry_at } if retry_at <= now))
            .filter(|&(index, candidate)| is_needed(candidate) || needs_bootstrap && index < self.bootstrap_count)
            .min_by_key(|(_, candidate)| (candidate.attempt_count, !adds_domain(candidate)))
            .map(|(index, _)| index)
    }

    fn start_attempt(&mut self, now: Instant, index: usize) {
        let candidate = &mut self.candidates[index];
        let connection = self.outbox.connect(candidate.contact.clone());
        // Unlike a random sample, a storage order starts with three domains however small they are.
        let query = RelayQuery::StorageOrder {
            channel: self.record.key().subject.into(),
            offset: 0,
        };
        self.outbox.send_control(
            connection,
            SessionMessage::GetRelays {
                query,
                count: MAX_RELAYS_PER_MESSAGE as u16 / 2,
            },
        );
        for records in self.preceding_records.chunks(MAX_RECORDS_PER_MESSAGE) {
            (self.outbox).send_control(connection, ControlMessage::Records(records.to_vec()));
        }
        self.outbox
            .send_control(connection, ControlMessage::Submit(self.record.clone()));
        candidate.attempt = Attempt::Open {
            connection,
            opened_at: now,
            is_certified: false,
        };
        candidate.attempt_count += 1;
    }

    fn compute_result(&self, now: Instant) -> Option<Result<SubmitProgress, SubmitError>> {
        let progress = self.progress();
        let is_waiting = |age| {
            self.candidates
                .iter()
                .any(|candidate| candidate.is_pending(now, age))
        };
        if progress.domain_count >= SAVED_DOMAIN_COUNT {
            return (!is_waiting(HEDGE_DELAY)).then_some(Ok(progress));
        }
        let is_stored = |candidate: &Candidate| candidate.attempt == Attempt::Stored;
        if self.candidates.iter().all(is_stored) {
            return Some(Err(SubmitError::TooFewDomains(progress)));
        }
        let mut refusals = self
            .candidates
            .iter()
            .filter_map(|candidate| candidate.refusal);
        let refusal = refusals.nth(TARGET_RELAY_COUNT.min(self.candidates.len()) - 1)?;
        (progress.relay_count == 0).then_some(Err(SubmitError::Refused(refusal)))
    }
}

/// Counts a relay once, although it may have answered at several addresses.
fn count_relays<'a>(candidates: impl Iterator<Item = &'a Candidate>) -> usize {
    let mut peers = BTreeSet::new();
    candidates
        .filter(|candidate| candidate.peer.is_none_or(|peer| peers.insert(peer)))
        .count()
}

impl Node for Submitter {
    fn handle_input(&mut self, now: Now, input: Input) {
        let connection = Some(input.connection());
        let Some(index) = self
            .candidates
            .iter()
            .position(|candidate| candidate.connection() == connection)
        else {
            return;
        };
        let has_failed = match input {
            Input::Connected { peer, .. } => {
                self.candidates[index].peer = peer;
                false
            }
            Input::Message { message, .. } => {
                self.handle_message(now.instant, index, message).is_err()
            }
            _ => true,
        };
        if has_failed {
            self.candidates[index].fail_attempt(now.instant, &mut self.outbox);
        }
        self.advance_submission(now.instant);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.next_tick_at = now.instant + TICK_INTERVAL;
        if now.instant - self.started_at >= BOOTSTRAP_TIMEOUT {
            self.required_bootstrap_count = MIN_BOOTSTRAP_COUNT;
        } else if now.instant - self.started_at >= SLOW_BOOTSTRAP_TIMEOUT {
            self.required_bootstrap_count = QUORUM_BOOTSTRAP_COUNT;
        }
        for (index, candidate) in self.candidates.iter_mut().enumerate() {
            let timeout = ATTEMPT_TIMEOUTS[index % ATTEMPT_TIMEOUTS.len()];
            if !candidate.is_pending(now.instant, timeout) {
                candidate.fail_attempt(now.instant, &mut self.outbox);
            }
        }
        self.advance_submission(now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (!self.is_finished()).then_some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
