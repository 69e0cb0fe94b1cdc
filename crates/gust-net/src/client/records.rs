//! Looks up the control records of channels and relays.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Advertisement, ControlRecord, PublicKey, RecordKey, RecordKind};
use gust_wire::{
    Command, Contact, ControlMessage, Deferral, Input, Instant, MAX_CONTACT_COUNT,
    MAX_RECORDS_PER_MESSAGE, MIN_SEARCH_WIDTH, Message, Network, Node, Now, Outbox, RelayQuery,
    RelayRequests, SessionMessage,
};

use super::submit::{DeliveryError, explain_unreachable};
use crate::{Driver, DriverOptions};

/// How much longer than the first one another relay's answer may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a walk along [`MAX_INTRODUCER_COUNT`] silent relays after a late first answer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(25);
const MAX_INTRODUCER_COUNT: usize = 128;
/// Relays that [`wait_for_running_relay`] dials at once.
const PROBE_WIDTH: usize = 2;
/// Relays whose rosters are merged. All collude in 3 of 10,000 draws, and then they can only omit records.
const ROSTER_SOURCE_COUNT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the newest valid records that the bootstrap relays hold about `subjects`: denials,
/// grants, revocations, proofs and roster entries.
///
/// Any relay may withhold a record, so 16 synchronized ones must answer, or all that are reachable.
pub async fn query_records(
    network: &Network,
    subjects: &[PublicKey],
) -> Result<BTreeMap<RecordKey, ControlRecord>, DeliveryError> {
    match subjects {
        [] => Ok(BTreeMap::new()),
        _ => {
            run_query(
                network,
                Scope::Subjects(subjects.to_vec()),
                MAX_CONTACT_COUNT,
            )
            .await
        }
    }
}

/// Like [`query_records`], for every denial, grant, network attribute and roster entry of the network.
pub async fn query_membership(
    network: &Network,
) -> Result<BTreeMap<RecordKey, ControlRecord>, DeliveryError> {
    run_query(network, Scope::Membership, MAX_CONTACT_COUNT).await
}

/// Returns the advertisement, lease and denial of every relay that five of the bootstrap relays know.
pub(super) async fn query_roster(
    network: &Network,
) -> Result<BTreeMap<RecordKey, ControlRecord>, DeliveryError> {
    run_query(network, Scope::Roster, ROSTER_SOURCE_COUNT).await
}

/// Returns once a bootstrap relay has shown that it runs, which may be never.
pub async fn wait_for_running_relay(network: &Network) {
    let scope = Scope::Subjects(vec![PublicKey(network.id().0)]);
    let query = RecordQuery::new(network, scope, PROBE_WIDTH);
    let mut driver = Driver::new(query, DriverOptions::default()).with_priority();
    while driver.node().requests.count_answers() == 0 && !driver.node().requests.has_busy_relay() {
        driver.step().await;
    }
}

async fn run_query(
    network: &Network,
    scope: Scope,
    required_count: usize,
) -> Result<BTreeMap<RecordKey, ControlRecord>, DeliveryError> {
    let query = RecordQuery::new(network, scope, required_count);
    let mut driver = Driver::new(query, DriverOptions::default()).with_priority();
    let started_at = driver.now().instant;
    while !driver.node().requests.is_confirmed(required_count) {
        let query = driver.node();
        let timeout = match query.requests.count_answers() {
            0 => FIRST_ANSWER_TIMEOUT,
            _ => QUERY_TIMEOUT,
        };
        if driver.now().instant - started_at.max(query.improved_at) >= timeout {
            return Err(if query.requests.has_busy_relay() {
                DeliveryError::Busy
            } else if query.has_unsynchronized_relay {
                DeliveryError::Unsynchronized
            } else {
                explain_unreachable(&driver)
            });
        }
        driver.step().await;
    }
    Ok(std::mem::take(&mut driver.node_mut().records))
}

enum Scope {
    Subjects(Vec<PublicKey>),
    Membership,
    Roster,
}

/// How far the latest request to one relay has come.
#[derive(Default)]
struct Progress {
    answered_subject_count: usize,
    last_key: Option<RecordKey>,
    /// Time from the dial to the latest full page.
    page_delay: Duration,
}

struct RecordQuery {
    requests: RelayRequests,
    required_count: usize,
    scope: Scope,
    /// Keyed by the index in `requests`.
    progress: BTreeMap<usize, Progress>,
    has_unsynchronized_relay: bool,
    records: BTreeMap<RecordKey, ControlRecord>,
    improved_at: Instant,
    /// Time from a dial to the first answer. No request expires before it, since the path may be slow.
    first_answer_delay: Option<Duration>,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl RecordQuery {
    fn new(network: &Network, scope: Scope, required_count: usize) -> Self {
        let contacts = network.bootstrap.iter().take(MAX_INTRODUCER_COUNT).cloned();
        Self {
            requests: RelayRequests::new(network.authorities.clone(), contacts, RETRY_DELAY),
            required_count,
            scope,
            progress: BTreeMap::new(),
            has_unsynchronized_relay: false,
            records: BTreeMap::new(),
            improved_at: Instant::default(),
            first_answer_delay: None,
            next_tick_at: Instant::default(),
            outbox: Outbox::default(),
        }
    }

    /// Returns whether `record` is valid, or no newer than a valid one.
    fn merge_record(&mut self, now: Instant, record: ControlRecord) -> bool {
        if Some(record.version()) > self.records.get(&record.key()).map(ControlRecord::version) {
            if record.verify(self.requests.authorities()).is_err() {
                return false;
            }
            self.records.insert(record.key(), record);
            self.improved_at = now;
        }
        true
    }

    /// Fails the request unless `records` are valid and in ascending order. Those are finite, so no relay can page for ever.
    fn merge_page(
        &mut self,
        now: Instant,
        index: usize,
        progress: &mut Progress,
        records: Vec<ControlRecord>,
    ) {
        for record in records {
            let key = record.key();
            // Honest relays may know an authority that the client does not, and anyone can sign a lease.
            let is_known = match record.authority() {
                Some(authority) => self.requests.authorities().contains(&authority),
                None => {
                    let kind = RecordKind::Advertisement;
                    key.kind == RecordKind::Lease
                        && self.records.contains_key(&RecordKey { kind, ..key })
                }
            };
            if progress.last_key.replace(key) >= Some(key)
                || is_known && !self.merge_record(now, record)
            {
                return self.requests.fail_request(now, index, &mut self.outbox);
            }
            if is_known {
                progress.page_delay = now - self.requests[index].opened_at().unwrap_or(now);
            }
        }
    }

    fn request_page(&mut self, index: usize, is_complete: bool, request: ControlMessage) {
        if let Some(connection) = self.requests[index].connection().filter(|_| !is_complete) {
            self.outbox.send_control(connection, request);
        }
    }

    fn handle_answer(&mut self, now: Instant, index: usize, message: ControlMessage) {
        let opened_at = self.requests[index].opened_at().unwrap_or(now);
        self.first_answer_delay.get_or_insert(now - opened_at);
        let mut progress = self.progress.remove(&index).unwrap_or_default();
        let (is_complete, is_synchronized) = match (message, &self.scope) {
            (
                ControlMessage::Channel {
                    channel,
                    records,
                    is_synchronized,
                },
                Scope::Subjects(subjects),
            ) if subjects.get(progress.answered_subject_count) == Some(&channel.into()) => {
                progress.answered_subject_count += 1;
                let is_complete = progress.answered_subject_count == subjects.len();
                for record in records {
                    if record.key().subject == channel.into() {
                        self.merge_record(now, record);
                    }
                }
                (is_complete, is_synchronized)
            }
            (
                ControlMessage::Membership {
                    records,
                    is_synchronized,
                },
                Scope::Membership,
            ) => {
                let is_complete = records.len() < MAX_RECORDS_PER_MESSAGE;
                self.merge_page(now, index, &mut progress, records);
                let after = progress.last_key;
                self.request_page(index, is_complete, ControlMessage::GetMembership { after });
                (is_complete, is_synchronized)
            }
            (
                ControlMessage::Roster {
                    records,
                    is_last,
                    is_synchronized,
                },
                Scope::Roster,
            ) => {
                self.merge_page(now, index, &mut progress, records);
                let after = progress.last_key.map(|key| key.subject.into());
                self.request_page(index, is_last, ControlMessage::GetRoster { after });
                (is_last, is_synchronized)
            }
            _ => (false, true),
        };
        if self.requests[index].connection().is_none() {
            return;
        }
        self.progress.insert(index, progress);
        if !is_synchronized {
            self.has_unsynchronized_relay = true;
            (self.requests).defer_request(now, index, Deferral::Unsynchronized, &mut self.outbox);
        } else if is_complete {
            self.requests.complete_request(index, &mut self.outbox);
        }
    }

    fn add_substitutes(&mut self, relays: &[Advertisement]) {
        for relay in relays.iter().take(MIN_SEARCH_WIDTH) {
            if self.requests.len() < 2 * MAX_INTRODUCER_COUNT
                && relay.verify(self.requests.authorities()).is_ok()
            {
                self.requests.insert_contact(Contact::from_relay(relay));
            }
        }
    }

    /// Returns whether only relays without current records have answered. They may know members.
    fn needs_substitutes(&self) -> bool {
        self.has_unsynchronized_relay && self.requests.count_answers() == 0
    }

    fn select_relay(&self, now: Instant) -> Option<usize> {
        let substitute = self
            .requests
            .select_next(now, |entry| entry.dial_count() == 0);
        (self.requests.select_unconfirmed(now, self.required_count))
            .or(substitute.filter(|_| self.needs_substitutes()))
    }
}

impl Node for RecordQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        match (self.requests).handle_input(now.instant, input, &mut self.outbox) {
            Some((index, _, Message::Control(message))) => {
                self.handle_answer(now.instant, index, message)
            }
            Some((_, _, Message::Session(SessionMessage::Relays { relays, .. }))) => {
                self.add_substitutes(&relays)
            }
            _ => {}
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        let now = now.instant;
        self.next_tick_at = now + TICK_INTERVAL;
        let get_timeout = |index| {
            let progress = self.progress.get(&index);
            self.first_answer_delay.unwrap_or(FIRST_ANSWER_TIMEOUT)
                + REQUEST_TIMEOUT
                + progress.map_or(Duration::ZERO, |progress| progress.page_delay)
        };
        (self.requests).expire_requests(now, get_timeout, &mut self.outbox);
        while let Some(index) = self.select_relay(now) {
            let sample = self
                .needs_substitutes()
                .then_some(SessionMessage::GetRelays {
                    query: RelayQuery::Random,
                    count: MIN_SEARCH_WIDTH as u16,
                });
            let requests = match &self.scope {
                Scope::Subjects(subjects) => (subjects.iter())
                    .map(|&subject| ControlMessage::GetChannel(subject.into()))
                    .collect(),
                Scope::Membership => vec![ControlMessage::GetMembership { after: None }],
                Scope::Roster => vec![ControlMessage::GetRoster { after: None }],
            };
            let messages = (sample.into_iter().map(Message::from))
                .chain(requests.into_iter().map(Message::from));
            (self.requests).start_request(now, index, messages, &mut self.outbox);
            self.progress.remove(&index);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
