//! A client whose messages a test writes.

use gust_wire::{Command, ConnectionId, Contact, Input, Instant, Message, Node, Now, Outbox};

type Responder = Box<dyn FnMut(&Message) -> Vec<Message>>;

/// One connection to a relay, and what has arrived on it.
pub struct Probe {
    /// The received messages, in order.
    pub messages: Vec<Message>,
    /// Returns the replies to a received message.
    pub responder: Responder,
    connection: Option<ConnectionId>,
    outbox: Outbox,
}

impl Probe {
    /// Dials `contact`.
    pub fn new(contact: Contact) -> Self {
        let mut outbox = Outbox::default();
        Self {
            messages: Vec::new(),
            responder: Box::new(|_| Vec::new()),
            connection: Some(outbox.connect(contact)),
            outbox,
        }
    }

    /// Returns whether the connection is open or being opened.
    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    /// Sends `message`, unless the connection has ended.
    pub fn send_message(&mut self, message: impl Into<Message>) {
        if let Some(connection) = self.connection {
            self.outbox.send_control(connection, message);
        }
    }
}

impl Node for Probe {
    fn handle_input(&mut self, _now: Now, input: Input) {
        match input {
            Input::Message { message, .. } => {
                for reply in (self.responder)(&message) {
                    self.send_message(reply);
                }
                self.messages.push(message);
            }
            Input::Closed { .. } => self.connection = None,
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
