//! Submission of a control record to relays in several failure domains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    Advertisement, ControlRecord, Rejection, RelayId, SAVED_DOMAIN_COUNT, count_domains,
};
use gust_wire::{
    Command, Contact, ControlMessage, Input, Instant, MAX_CONTACT_COUNT, MAX_RECORDS_PER_MESSAGE,
    MAX_RELAYS_PER_MESSAGE, Message, Network, Node, Now, Outbox, QueuedContact, RelayQuery,
    RelayRequests, SessionMessage, SubmitRefusal, compute_search_width,
};

use crate::directory::Directory;
use crate::discovery::{REQUEST_TIMEOUT, queue_bootstrap_relays};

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

/// What is known about the relay at one index of the requests.
#[derive(Clone, Debug, Default)]
struct Candidate {
    relay: Option<RelayId>,
    domain: Option<Arc<str>>,
    /// Why the relay will never store the record.
    refusal: Option<SubmitRefusal>,
    /// A denied or expired relay cannot pass the record on, whatever it answers.
    is_former_member: bool,
    /// Its certificate has expired by its own clock.
    is_expired: bool,
}

/// Submits one record until relays in three certified domains hold it durably, and enough
/// bootstrap relays do. It retries for as long as it is driven, so the caller chooses the timeout.
#[derive(Debug)]
pub struct Submitter {
    record: ControlRecord,
    preceding_records: Vec<ControlRecord>,
    /// The bootstrap relays come first. A relay that has answered holds the record.
    requests: RelayRequests,
    candidates: Vec<Candidate>,
    /// Holds the deny list and, for a denial, the members that synchronized relays have named.
    directory: Directory,
    /// The relays on the deny lists that were received.
    listed_relays: BTreeSet<RelayId>,
    last_refusal: Option<SubmitRefusal>,
    bootstrap_count: usize,
    /// Bootstrap relays beyond the required ones have had their time to answer.
    is_confirmation_overdue: bool,
    required_bootstrap_count: usize,
    result: Option<Result<SubmitProgress, SubmitError>>,
    started_at: Instant,
    next_tick_at: Instant,
    outbox: Outbox,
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
        let requests = queue_bootstrap_relays(network, RETRY_DELAY, &mut Rng::with_seed(seed));
        let mut submitter = Self {
            directory: Directory::new(record.key().subject.into(), network.authorities.clone()),
            is_confirmation_overdue: false,
            record,
            preceding_records,
            candidates: vec![Candidate::default(); requests.len()],
            bootstrap_count: requests.len(),
            requests,
            required_bootstrap_count: TARGET_BOOTSTRAP_COUNT,
            result: None,
            listed_relays: BTreeSet::new(),
            last_refusal: None,
            started_at: now.instant,
            next_tick_at: now.instant,
            outbox: Outbox::default(),
        };
        if let ControlRecord::Denial(denial) = &submitter.record {
            // The relays refuse an invalid one.
            let _ = submitter.directory.apply_denial(denial);
        }
        submitter.handle_timeout(now);
        submitter
    }

    /// Returns how many relays and domains hold the record.
    pub fn progress(&self) -> SubmitProgress {
        let holders = self.filter_candidates(QueuedContact::has_answered);
        SubmitProgress {
            relay_count: count_relays(holders.clone()),
            domain_count: count_domains(holders.filter_map(|candidate| candidate.domain.as_ref())),
        }
    }

    /// Returns why some relay will never store the record, or else why one last refused it.
    pub fn find_refusal(&self) -> Option<SubmitRefusal> {
        let refusals = self
            .candidates
            .iter()
            .filter_map(|candidate| candidate.refusal);
        refusals
            .min_by_key(|&refusal| refusal == SubmitRefusal::NotMember)
            .or(self.last_refusal)
    }

    /// Returns whether a relay has refused a connection as busy.
    pub fn has_busy_relay(&self) -> bool {
        self.requests.has_busy_relay()
    }

    /// Returns the outcome, once there is one.
    pub fn result(&self) -> Option<Result<SubmitProgress, SubmitError>> {
        self.result
    }

    /// Returns whether nothing remains to be sent. After a successful [`Self::result`], the record is
    /// still offered to the missing bootstrap relays.
    pub fn is_finished(&self) -> bool {
        self.result.is_some_and(|result| {
            result.is_err()
                || self.count_missing_bootstrap_relays() == 0
                    && (self.is_confirmation_overdue
                        || self.requests.is_confirmed(MAX_CONTACT_COUNT))
        })
    }

    fn filter_candidates(
        &self,
        predicate: impl Fn(&QueuedContact) -> bool + Clone,
    ) -> impl Iterator<Item = &Candidate> + Clone {
        let entries = self.requests.iter().zip(&self.candidates);
        entries.filter_map(move |(entry, candidate)| {
            (predicate(entry) && !candidate.is_former_member).then_some(candidate)
        })
    }

    /// A denial may leave the network fewer than three domains. It then needs each one that remains.
    fn has_enough_domains(&self) -> bool {
        let members = self.directory.order();
        let is_held_in_domain = |member: &Advertisement| {
            (self.filter_candidates(QueuedContact::has_answered)).any(|holder| {
                holder.domain.as_ref() == Some(member.domain())
                    && !holder
                        .relay
                        .is_some_and(|relay| self.directory.is_denied(relay))
            })
        };
        self.progress().domain_count >= SAVED_DOMAIN_COUNT
            || !members.is_empty()
                && members.iter().all(is_held_in_domain)
                && self.directory.domain_count() + self.count_expelled_domains()
                    >= SAVED_DOMAIN_COUNT
    }

    /// Returns how many domains denials can have removed. A domain that is missing for another reason,
    /// as during a change of authority, is still required.
    fn count_expelled_domains(&self) -> usize {
        let candidates = self.candidates.iter().zip(self.requests.iter());
        let known: BTreeMap<_, _> = candidates
            .filter_map(|(candidate, entry)| {
                candidate
                    .relay
                    .or(entry.contact().id)
                    .zip(candidate.domain.as_ref())
            })
            .collect();
        let is_remaining = |domain| {
            self.directory
                .order()
                .iter()
                .any(|member| member.domain() == domain)
        };
        let expelled = known
            .iter()
            .filter(|&(&relay, &domain)| self.may_be_unlisted(relay) && !is_remaining(domain));
        let unknown = self
            .listed_relays
            .iter()
            .filter(|&relay| self.may_be_unlisted(*relay) && !known.contains_key(relay));
        count_domains(expelled.map(|(_, &domain)| domain)) + unknown.count()
    }

    /// Returns whether a denial may keep `relay` out of the storage orders. Relays send those before they
    /// store the record, so this includes the relay whose denial the record lifts.
    fn may_be_unlisted(&self, relay: RelayId) -> bool {
        self.directory.is_denied(relay) || self.record.key().subject == relay.into()
    }

    fn count_missing_bootstrap_relays(&self) -> usize {
        let indices = (0..self.bootstrap_count).filter(|&index| {
            let candidate = &self.candidates[index];
            !candidate.is_former_member && candidate.refusal != Some(SubmitRefusal::NotMember)
        });
        let holders = (indices.clone()).filter(|&index| self.requests[index].has_answered());
        let listed_count = count_relays(indices.map(|index| &self.candidates[index]));
        let mut required_count = self.required_bootstrap_count;
        // A long list has enough colluders for a fixed count, and they gain by hiding a revocation.
        if required_count > MIN_BOOTSTRAP_COUNT
            && matches!(self.record, ControlRecord::Revocation(_))
        {
            required_count = required_count.max((listed_count / 3 + 1).min(MAX_CONTACT_COUNT));
        }
        required_count
            .min(listed_count)
            .saturating_sub(count_relays(holders.map(|index| &self.candidates[index])))
    }

    fn handle_message(&mut self, now: Instant, index: usize, message: Message) {
        match message {
            Message::Session(SessionMessage::Welcome(welcome)) => {
                let certificate = &welcome.advertisement.certificate;
                self.candidates[index].is_expired = certificate.is_expired(welcome.unix_ms);
            }
            Message::Session(SessionMessage::Relays {
                relays,
                is_synchronized,
                ..
            }) => {
                let mut result = self.add_candidates(&relays);
                if is_synchronized && matches!(self.record, ControlRecord::Denial(_)) {
                    result = result.and_then(|()| self.directory.extend_order(relays));
                }
                if result.is_err() {
                    self.requests.fail_request(now, index, &mut self.outbox);
                }
            }
            Message::Control(ControlMessage::Stored { key, version })
                if key == self.record.key() && version >= self.record.version() =>
            {
                self.requests.complete_request(index, &mut self.outbox);
            }
            Message::Control(ControlMessage::Records(records)) => {
                let result = records.iter().try_for_each(|record| match record {
                    ControlRecord::Denial(denial) => {
                        self.directory.apply_denial(denial).map(|_| {
                            let relay = denial.subject.into();
                            if self.may_be_unlisted(relay) {
                                self.listed_relays.insert(relay);
                            }
                        })
                    }
                    _ => Ok(()),
                });
                if result.is_err() {
                    self.requests.fail_request(now, index, &mut self.outbox);
                }
            }
            Message::Control(ControlMessage::Refused { reason, .. }) => {
                let is_permanent = matches!(
                    reason,
                    SubmitRefusal::Invalid | SubmitRefusal::NotAdmitted | SubmitRefusal::NotMember
                );
                self.last_refusal = Some(reason);
                self.candidates[index].refusal = is_permanent.then_some(reason);
                self.requests.fail_request(now, index, &mut self.outbox);
            }
            _ => {}
        }
    }

    fn add_candidates(&mut self, relays: &[Advertisement]) -> Result<(), Rejection> {
        for relay in relays.iter().take(MAX_RELAYS_PER_MESSAGE) {
            let is_known =
                (self.candidates.iter().zip(self.requests.iter())).any(|(candidate, entry)| {
                    candidate.relay.or(entry.contact().id) == Some(relay.id())
                });
            // Honest relays may know an authority that the client does not.
            let is_certified = (self.requests.authorities()).contains(&relay.certificate.authority);
            if self.candidates.len() < MAX_CANDIDATE_COUNT && !is_known && is_certified {
                relay.verify(self.requests.authorities())?;
                if self.requests.insert_contact(Contact::from_relay(relay)) == self.candidates.len()
                {
                    self.candidates.push(Candidate {
                        domain: Some(relay.domain().clone()),
                        ..Candidate::default()
                    });
                }
            }
        }
        Ok(())
    }

    fn advance_submission(&mut self, now: Instant) {
        if !self.is_finished() {
            while let Some(index) = self
                .choose_candidate(now)
                .or_else(|| self.choose_unconfirmed(now))
            {
                self.start_attempt(now, index);
            }
            self.result = self.result.or_else(|| self.compute_result(now));
        }
        if self.is_finished() {
            self.requests
                .expire_requests(now, |_| Duration::ZERO, &mut self.outbox);
        }
    }

    /// Returns a relay to try, if those that hold the record or should answer soon are too few.
    fn choose_candidate(&self, now: Instant) -> Option<usize> {
        let expected: Vec<_> = self
            .filter_candidates(|entry| entry.has_answered() || entry.is_pending(now, HEDGE_DELAY))
            .map(|candidate| candidate.domain.as_ref())
            .collect();
        let needs_domain = count_domains(expected.iter().copied().flatten()) < SAVED_DOMAIN_COUNT;
        let is_saved = self.has_enough_domains();
        let tried_count = self
            .filter_candidates(|entry| entry.dial_count() > 0)
            .count();
        let needs_relay = if is_saved {
            tried_count
        } else {
            expected.len()
        } < TARGET_RELAY_COUNT;
        // Retries stay staggered, so that one of them soon notices a healed partition.
        let is_searching =
            !is_saved && expected.len() < compute_search_width(now - self.started_at);
        let needs_bootstrap = is_saved
            && self.count_missing_bootstrap_relays() > 0
            && self
                .requests
                .iter()
                .flat_map(QueuedContact::connection)
                .count()
                < TARGET_RELAY_COUNT;
        let adds_domain =
            |index: usize| !expected.contains(&self.candidates[index].domain.as_ref());
        let is_needed = |index: usize| {
            needs_relay
                || needs_domain && adds_domain(index)
                || is_searching && self.requests[index].dial_count() == 0
                || needs_bootstrap && index < self.bootstrap_count
        };
        (0..self.requests.len())
            .filter(|&index| self.requests[index].is_ready(now) && is_needed(index))
            .min_by_key(|&index| (self.requests[index].dial_count(), !adds_domain(index)))
    }

    /// Returns a further bootstrap relay to try, since the fastest ones may all collude.
    fn choose_unconfirmed(&self, now: Instant) -> Option<usize> {
        let index = self.requests.select_unconfirmed(now, MAX_CONTACT_COUNT);
        index.filter(|_| !self.is_confirmation_overdue && self.requests.count_answers() > 0)
    }

    fn start_attempt(&mut self, now: Instant, index: usize) {
        // Unlike a random sample, a storage order starts with three domains however small they are.
        let request = SessionMessage::GetRelays {
            query: RelayQuery::StorageOrder {
                channel: self.record.key().subject.into(),
                offset: 0,
            },
            count: MAX_RELAYS_PER_MESSAGE as u16 / 2,
        };
        let submission = (self.preceding_records.chunks(MAX_RECORDS_PER_MESSAGE))
            .map(|records| ControlMessage::Records(records.to_vec()))
            .chain([ControlMessage::Submit(self.record.clone())]);
        let messages = [ControlMessage::GetRelayDenials.into(), request.into()]
            .into_iter()
            .chain(submission.map(Message::from));
        self.requests
            .start_request(now, index, messages, &mut self.outbox);
    }

    fn compute_result(&self, now: Instant) -> Option<Result<SubmitProgress, SubmitError>> {
        let progress = self.progress();
        if self.has_enough_domains() {
            let is_waiting = (self.requests.iter()).any(|entry| entry.is_pending(now, HEDGE_DELAY));
            return (!is_waiting).then_some(Ok(progress));
        }
        if self.requests.iter().all(QueuedContact::has_answered) {
            return Some(Err(SubmitError::TooFewDomains(progress)));
        }
        let mut refusals = self
            .candidates
            .iter()
            .filter_map(|candidate| candidate.refusal)
            // Former members say nothing about the others.
            .filter(|&refusal| refusal != SubmitRefusal::NotMember);
        let refusal = refusals.nth(TARGET_RELAY_COUNT.min(self.candidates.len()) - 1)?;
        (progress.relay_count == 0).then_some(Err(SubmitError::Refused(refusal)))
    }
}

/// Counts a relay once, although it may have answered at several addresses.
fn count_relays<'a>(candidates: impl Iterator<Item = &'a Candidate>) -> usize {
    let mut relays = BTreeSet::new();
    candidates
        .filter(|candidate| candidate.relay.is_none_or(|relay| relays.insert(relay)))
        .count()
}

impl Node for Submitter {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Some((index, relay, message)) =
            self.requests
                .handle_input(now.instant, input, &mut self.outbox)
        {
            let candidate = &mut self.candidates[index];
            (candidate.relay, candidate.domain) = (Some(relay.id()), Some(relay.domain().clone()));
            self.handle_message(now.instant, index, message);
            // The record may itself be the denial, or lift it.
            let subject = self.record.key().subject;
            for candidate in &mut self.candidates {
                candidate.is_former_member = candidate.is_expired
                    || (candidate.relay).is_some_and(|relay| {
                        subject != relay.into() && self.directory.is_denied(relay)
                    });
            }
        }
        self.advance_submission(now.instant);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.next_tick_at = now.instant + TICK_INTERVAL;
        self.is_confirmation_overdue = now.instant - self.started_at >= REQUEST_TIMEOUT;
        if now.instant - self.started_at >= BOOTSTRAP_TIMEOUT {
            self.required_bootstrap_count = MIN_BOOTSTRAP_COUNT;
        } else if now.instant - self.started_at >= SLOW_BOOTSTRAP_TIMEOUT {
            self.required_bootstrap_count = QUORUM_BOOTSTRAP_COUNT;
        }
        let get_timeout = |index| ATTEMPT_TIMEOUTS[index % ATTEMPT_TIMEOUTS.len()];
        self.requests
            .expire_requests(now.instant, get_timeout, &mut self.outbox);
        self.advance_submission(now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (!self.is_finished()).then_some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
