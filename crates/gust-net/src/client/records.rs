//! Looks up the control records of channels and relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{ControlRecord, PublicKey, RecordKey};
use gust_wire::{
    Command, ConnectionId, ControlMessage, Input, Instant, Message, Network, Node, Now, Outbox,
    Transport,
};

use super::submit::{DeliveryError, explain_unreachable};
use crate::{Driver, DriverOptions};

/// Bootstrap relays asked. Any of them may withhold a record, and none can forge one.
const RELAY_COUNT: usize = 9;
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Wait for the other relays once one has answered.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Returns the newest valid records that the bootstrap relays hold about `subjects`: denials,
/// grants, revocations, proofs and roster entries.
pub async fn query_records(
    network: &Network,
    subjects: &[PublicKey],
) -> Result<BTreeMap<RecordKey, ControlRecord>, DeliveryError> {
    let mut driver = Driver::new(
        RecordQuery::new(network, subjects),
        DriverOptions::default(),
    )
    .with_priority();
    let mut deadline = tokio::time::Instant::now() + FIRST_ANSWER_TIMEOUT;
    while !driver.node().unanswered.is_empty()
        && tokio::time::timeout_at(deadline, driver.step())
            .await
            .is_ok()
    {
        if driver.node().has_complete_answer {
            deadline = deadline.min(tokio::time::Instant::now() + GRACE_PERIOD);
        }
    }
    match driver.node().has_complete_answer {
        true => Ok(std::mem::take(&mut driver.node_mut().records)),
        false => Err(explain_unreachable(&driver)),
    }
}

struct RecordQuery {
    authorities: Vec<PublicKey>,
    unanswered: BTreeMap<ConnectionId, BTreeSet<PublicKey>>,
    has_complete_answer: bool,
    records: BTreeMap<RecordKey, ControlRecord>,
    outbox: Outbox,
}

impl RecordQuery {
    fn new(network: &Network, subjects: &[PublicKey]) -> Self {
        let (mut outbox, mut unanswered) = (Outbox::default(), BTreeMap::new());
        let contacts = network.bootstrap.iter();
        for contact in contacts
            .filter(|contact| contact.transport() == Transport::Tls)
            .take(RELAY_COUNT)
        {
            let connection = outbox.connect(contact.clone());
            for &subject in subjects {
                outbox.send_control(connection, ControlMessage::GetChannel(subject.into()));
            }
            unanswered.insert(connection, subjects.iter().copied().collect());
        }
        Self {
            authorities: network.authorities.to_vec(),
            unanswered,
            has_complete_answer: subjects.is_empty(),
            records: BTreeMap::new(),
            outbox,
        }
    }

    fn handle_answer(
        &mut self,
        connection: ConnectionId,
        subject: PublicKey,
        records: Vec<ControlRecord>,
    ) {
        let Some(subjects) = self.unanswered.get_mut(&connection) else {
            return;
        };
        if !subjects.remove(&subject) {
            return;
        }
        if subjects.is_empty() {
            self.unanswered.remove(&connection);
            self.has_complete_answer = true;
        }
        for record in records {
            let held_version = self.records.get(&record.key()).map(ControlRecord::version);
            if record.key().subject == subject
                && Some(record.version()) > held_version
                && record.verify(&self.authorities).is_ok()
            {
                self.records.insert(record.key(), record);
            }
        }
    }
}

impl Node for RecordQuery {
    fn handle_input(&mut self, _: Now, input: Input) {
        match input {
            Input::Message {
                connection,
                message:
                    Message::Control(ControlMessage::Channel {
                        channel, records, ..
                    }),
            } => self.handle_answer(connection, channel.into(), records),
            Input::Closed { connection, .. } => drop(self.unanswered.remove(&connection)),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
