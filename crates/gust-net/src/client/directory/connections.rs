//! Connections to relays whose messages an `async` function reads itself.

use std::collections::VecDeque;
use std::time::Duration;

use gust_wire::{
    CloseReason, Command, ConnectionId, Contact, DirectoryMessage, Input, Instant, Message, Node,
    Now, Outbox,
};

use crate::{Driver, DriverOptions};

/// Covers a handshake and an answer on a 600 ms path, with a lost packet.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// Dropping it closes them.
pub(super) struct Connections(Driver<InputQueue>);

/// The result of [`Connections::receive`].
pub(super) enum Received {
    Message(ConnectionId, Box<Message>),
    Closed(ConnectionId),
    Timeout,
}

#[derive(Default)]
struct InputQueue {
    inputs: VecDeque<Input>,
    deadline: Option<Instant>,
    has_refusal: bool,
    outbox: Outbox,
}

impl Connections {
    pub fn new() -> Self {
        Self(Driver::new(InputQueue::default(), DriverOptions::default()).with_priority())
    }

    pub fn now(&self) -> Instant {
        self.0.now().instant
    }

    /// Returns whether a relay has refused a connection as busy.
    pub fn has_refusal(&self) -> bool {
        self.0.node().has_refusal
    }

    pub fn connect(&mut self, contact: Contact) -> ConnectionId {
        self.0.node_mut().outbox.connect(contact)
    }

    pub fn send(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.0.node_mut().outbox.send_control(connection, message);
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.0.node_mut().outbox.close(connection);
    }

    /// Performs I/O until a message arrives, a connection ends or `deadline` passes.
    pub async fn receive(&mut self, deadline: Instant) -> Received {
        self.0.node_mut().deadline = Some(deadline);
        loop {
            let queue = self.0.node_mut();
            match queue.inputs.pop_front() {
                Some(Input::Message {
                    connection,
                    message,
                }) => return Received::Message(connection, Box::new(message)),
                Some(Input::Closed { connection, .. }) => return Received::Closed(connection),
                Some(_) => {}
                None if queue.deadline.is_none() => return Received::Timeout,
                None => self.0.step().await,
            }
        }
    }

    /// Returns the next directory message of the only connection, unless that ends or `timeout` passes.
    pub async fn receive_answer(&mut self, timeout: Duration) -> Option<DirectoryMessage> {
        let deadline = self.now() + timeout;
        while let Received::Message(_, message) = self.receive(deadline).await {
            match *message {
                Message::Directory(answer) => return Some(answer),
                _ if self.now() >= deadline => break,
                _ => {}
            }
        }
        None
    }
}

impl Node for InputQueue {
    fn handle_input(&mut self, _: Now, input: Input) {
        self.has_refusal |= matches!(
            input,
            Input::Closed {
                reason: CloseReason::Busy { .. },
                ..
            }
        );
        self.inputs.push_back(input);
    }

    fn handle_timeout(&mut self, _: Now) {
        self.deadline = None;
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
