//! A rival encoder's connections to the relays that it publishes through.

use std::collections::BTreeMap;

use gust_log::{Part, SessionKey};
use gust_wire::{
    Command, ConnectionId, Contact, IngestMessage, Input, Instant, LiveMessage, Message, Node, Now,
    Outbox, Priority,
};

/// Sends each part to every relay, and redials closed connections before it does.
pub struct IngestLinks {
    key: SessionKey,
    outbox: Outbox,
    open: BTreeMap<ConnectionId, Contact>,
    /// The parts that wait for a handshake, which names the relay to which the key is proved.
    pending: BTreeMap<ConnectionId, Vec<Part>>,
    closed: Vec<Contact>,
    is_accepted: bool,
}

impl IngestLinks {
    /// Creates the links to `relays`. The first part dials them.
    pub fn new(key: SessionKey, relays: Vec<Contact>) -> Self {
        Self {
            key,
            pending: BTreeMap::new(),
            outbox: Outbox::default(),
            open: BTreeMap::new(),
            closed: relays,
            is_accepted: false,
        }
    }

    /// Sends `part` to every relay.
    pub fn publish_part(&mut self, part: Part) {
        for contact in self.closed.drain(..) {
            let connection = self.outbox.connect(contact.clone());
            self.pending.insert(connection, Vec::new());
            self.open.insert(connection, contact);
        }
        (self.pending.values_mut()).for_each(|parts| parts.push(part.clone()));
        let connections = self.open.keys().copied();
        self.outbox.broadcast(
            connections
                .filter(|connection| !self.pending.contains_key(connection))
                .collect(),
            LiveMessage::Part(part),
            Priority::Relay,
        );
    }

    /// Returns whether any relay has agreed to act as a home.
    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    /// Returns whether a connection is open or being opened.
    pub fn has_connections(&self) -> bool {
        !self.open.is_empty()
    }
}

impl Node for IngestLinks {
    fn handle_input(&mut self, _now: Now, input: Input) {
        match input {
            Input::Connected {
                connection,
                peer: Some(relay),
            } => {
                let proof = self.key.sign_publisher_proof(relay);
                let channel = proof.channel;
                self.outbox
                    .send_control(connection, IngestMessage::Authenticate(proof));
                self.outbox
                    .send_control(connection, IngestMessage::Publish(channel));
                for part in self.pending.remove(&connection).unwrap_or_default() {
                    self.outbox
                        .send(connection, LiveMessage::Part(part), Priority::Relay);
                }
            }
            Input::Closed { connection, .. } => {
                self.pending.remove(&connection);
                self.closed.extend(self.open.remove(&connection));
            }
            Input::Message {
                message: Message::Ingest(IngestMessage::Accepted { .. }),
                ..
            } => self.is_accepted = true,
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _now: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
