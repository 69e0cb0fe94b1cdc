//! Asks each of many relays for its health, at a limited rate.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_wire::{
    CloseReason, Command, ConnectionId, Contact, ControlMessage, Input, Instant, Message, Node,
    Now, Outbox, RelayHealth, TokenBucket,
};

use crate::{Driver, DriverOptions};

/// Dials a second: about 8 Mbit/s of handshakes in each direction.
const DIAL_RATE: u64 = 500;
/// Open connections, within the usual limit of 1,024 files.
const MAX_OPEN_COUNT: usize = 900;
/// Covers a handshake and an answer on a 600 ms path, with a lost packet.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Limits on what a relay reports, above those of any version.
const MAX_PROBLEM_COUNT: usize = 32;
const MAX_PROBLEM_LENGTH: usize = 40;

/// What came of asking one relay.
#[derive(Clone, Debug)]
pub(super) enum HealthAnswer {
    Health(RelayHealth),
    /// It refused the connection for lack of capacity.
    Busy,
    None,
}

/// Returns an answer for each of `contacts`, which must have IDs, so that TLS authenticates the relays.
pub(super) async fn survey_health(contacts: Vec<Contact>) -> Vec<HealthAnswer> {
    let survey = HealthSurvey {
        answers: vec![HealthAnswer::None; contacts.len()],
        contacts,
        dialled_count: 0,
        open: BTreeMap::new(),
        dial_budget: TokenBucket::new(DIAL_RATE, DIAL_RATE / 10),
        next_tick_at: Instant::default(),
        outbox: Outbox::default(),
    };
    let mut driver = Driver::new(survey, DriverOptions::default()).with_priority();
    while !driver.node().is_complete() {
        driver.step().await;
    }
    std::mem::take(&mut driver.node_mut().answers)
}

struct HealthSurvey {
    contacts: Vec<Contact>,
    answers: Vec<HealthAnswer>,
    dialled_count: usize,
    /// The index and deadline of each request.
    open: BTreeMap<ConnectionId, (usize, Instant)>,
    dial_budget: TokenBucket,
    next_tick_at: Instant,
    outbox: Outbox,
}

impl HealthSurvey {
    fn is_complete(&self) -> bool {
        self.dialled_count == self.contacts.len() && self.open.is_empty()
    }
}

impl Node for HealthSurvey {
    fn handle_input(&mut self, _: Now, input: Input) {
        let connection = input.connection();
        let answer = match input {
            Input::Message {
                message: Message::Control(ControlMessage::Health(mut health)),
                ..
            } => {
                health.problems.retain(|label| is_valid_label(label));
                health.problems.truncate(MAX_PROBLEM_COUNT);
                HealthAnswer::Health(*health)
            }
            Input::Closed {
                reason: CloseReason::Busy { .. },
                ..
            } => HealthAnswer::Busy,
            Input::Closed { .. } => HealthAnswer::None,
            _ => return,
        };
        if let Some((index, _)) = self.open.remove(&connection) {
            self.answers[index] = answer;
            self.outbox.close(connection);
        }
    }

    fn handle_timeout(&mut self, now: Now) {
        let now = now.instant;
        self.next_tick_at = now + TICK_INTERVAL;
        for (connection, _) in (self.open).extract_if(.., |_, (_, deadline)| now >= *deadline) {
            self.outbox.close(connection);
        }
        while let Some(contact) = self.contacts.get(self.dialled_count)
            && self.open.len() < MAX_OPEN_COUNT
            && self.dial_budget.try_acquire(now, 1)
        {
            let connection = self.outbox.connect(contact.clone());
            (self.outbox).send_control(connection, ControlMessage::GetHealth);
            (self.open).insert(connection, (self.dialled_count, now + ANSWER_TIMEOUT));
            self.dialled_count += 1;
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick_at)
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}

/// Such a label needs no escaping in a terminal or a metric.
fn is_valid_label(label: &str) -> bool {
    (1..=MAX_PROBLEM_LENGTH).contains(&label.len())
        && (label.bytes()).all(|byte| byte.is_ascii_lowercase() || byte == b'_')
}
