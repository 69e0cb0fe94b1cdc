//! Looks up the control records of channels and relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{ControlRecord, PublicKey, RecordKey};
use gust_wire::{
    Command, ControlMessage, Deferral, Input, Instant, MAX_CONTACT_COUNT, Message, Network, Node,
    Now, Outbox, RelayRequests,
};

use super::submit::{DeliveryError, explain_unreachable};
use crate::{Driver, DriverOptions};

/// Time for a handshake and the answers on a slow path.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a walk along [`MAX_INTRODUCER_COUNT`] silent relays after a late first answer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(25);
const MAX_INTRODUCER_COUNT: usize = 128;
/// Relays that [`wait_for_running_relay`] dials at once.
const PROBE_WIDTH: usize = 2;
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
    let query = RecordQuery::new(network, subjects, MAX_CONTACT_COUNT);
    let mut driver = Driver::new(query, DriverOptions::default()).with_priority();
    let started_at = driver.now().instant;
    while !subjects.is_empty() && !driver.node().requests.is_confirmed(MAX_CONTACT_COUNT) {
        let query = driver.node();
        let timeout = match query.requests.count_answers() {
            0 => FIRST_ANSWER_TIMEOUT,
            _ => QUERY_TIMEOUT,
        };
        if driver.now().instant - started_at >= timeout {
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

/// Returns once a bootstrap relay has shown that it runs, which may be never.
pub(super) async fn wait_for_running_relay(network: &Network) {
    let query = RecordQuery::new(network, &[PublicKey(network.id().0)], PROBE_WIDTH);
    let mut driver = Driver::new(query, DriverOptions::default());
    while driver.node().requests.count_answers() == 0 && !driver.node().requests.has_busy_relay() {
        driver.step().await;
    }
}

struct RecordQuery {
    requests: RelayRequests,
    required_count: usize,
    subjects: BTreeSet<PublicKey>,
    /// For each index of `requests`, the subjects that its latest request has yet to answer.
    unanswered: BTreeMap<usize, BTreeSet<PublicKey>>,
    has_unsynchronized_relay: bool,
    records: BTreeMap<RecordKey, ControlRecord>,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl RecordQuery {
    fn new(network: &Network, subjects: &[PublicKey], required_count: usize) -> Self {
        let contacts = network.bootstrap.iter().take(MAX_INTRODUCER_COUNT).cloned();
        Self {
            requests: RelayRequests::new(network.authorities.clone(), contacts, RETRY_DELAY),
            required_count,
            subjects: subjects.iter().copied().collect(),
            unanswered: BTreeMap::new(),
            has_unsynchronized_relay: false,
            records: BTreeMap::new(),
            next_tick_at: Instant::default(),
            outbox: Outbox::default(),
        }
    }

    fn merge_records(&mut self, subject: PublicKey, records: Vec<ControlRecord>) {
        for record in records {
            let held_version = self.records.get(&record.key()).map(ControlRecord::version);
            if record.key().subject == subject
                && Some(record.version()) > held_version
                && record.verify(self.requests.authorities()).is_ok()
            {
                self.records.insert(record.key(), record);
            }
        }
    }
}

impl Node for RecordQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        let now = now.instant;
        let Some((
            index,
            _,
            Message::Control(ControlMessage::Channel {
                channel,
                records,
                is_synchronized,
            }),
        )) = self.requests.handle_input(now, input, &mut self.outbox)
        else {
            return;
        };
        let unanswered = self.unanswered.entry(index).or_default();
        if !unanswered.remove(&channel.into()) {
            return;
        }
        if !is_synchronized {
            self.has_unsynchronized_relay = true;
            (self.requests).defer_request(now, index, Deferral::Unsynchronized, &mut self.outbox);
        } else if unanswered.is_empty() {
            self.requests.complete_request(index, &mut self.outbox);
        }
        self.merge_records(channel.into(), records);
    }

    fn handle_timeout(&mut self, now: Now) {
        let now = now.instant;
        self.next_tick_at = now + TICK_INTERVAL;
        (self.requests).expire_requests(now, |_| REQUEST_TIMEOUT, &mut self.outbox);
        while let Some(index) = self.requests.select_unconfirmed(now, self.required_count) {
            let messages = (self.subjects.iter())
                .map(|&subject| ControlMessage::GetChannel(subject.into()).into());
            (self.requests).start_request(now, index, messages, &mut self.outbox);
            self.unanswered.insert(index, self.subjects.clone());
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
