//! A rival encoder's connections to the relays that it publishes through.

use std::collections::BTreeMap;

use gust_log::Part;
use gust_wire::{
    Command, ConnectionId, Contact, IngestMessage, Input, Instant, LiveMessage, Message, Node, Now,
    Outbox, Priority,
};

/// Sends each part to every relay, and redials closed connections before it does.
pub struct IngestLinks {
    outbox: Outbox,
    open: BTreeMap<ConnectionId, Contact>,
    closed: Vec<Contact>,
    is_accepted: bool,
}

impl IngestLinks {
    /// Creates the links to `relays`. The first part dials them.
    pub fn new(relays: Vec<Contact>) -> Self {
        Self {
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
            self.outbox
                .send_control(connection, IngestMessage::Publish(part.header.channel));
            self.open.insert(connection, contact);
        }
        self.outbox.broadcast(
            self.open.keys().copied().collect(),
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
            Input::Closed { connection, .. } => self.closed.extend(self.open.remove(&connection)),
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
