//! A client whose messages a test writes.

use gust_wire::{Command, ConnectionId, Contact, Input, Instant, Message, Node, Now, Outbox};

type Responder = Box<dyn FnMut(&Message) -> Vec<Message>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Dialling,
    /// The connection is closed as soon as it opens, so that its queued messages arrive.
    Closing,
    Open,
    Closed,
}

/// One connection to a relay, and what has arrived on it.
pub struct Probe {
    /// The received messages, in order.
    pub messages: Vec<Message>,
    /// Returns the replies to a received message.
    pub responder: Responder,
    connection: ConnectionId,
    state: State,
    outbox: Outbox,
}

impl Probe {
    /// Dials `contact`.
    pub fn new(contact: Contact) -> Self {
        let mut outbox = Outbox::default();
        Self {
            messages: Vec::new(),
            responder: Box::new(|_| Vec::new()),
            connection: outbox.connect(contact),
            state: State::Dialling,
            outbox,
        }
    }

    /// Returns whether the connection is open or being opened.
    pub fn is_connected(&self) -> bool {
        matches!(self.state, State::Dialling | State::Open)
    }

    /// Sends `message`, unless the connection has ended.
    pub fn send_message(&mut self, message: impl Into<Message>) {
        if self.is_connected() {
            self.outbox.send_control(self.connection, message);
        }
    }

    /// Closes the connection after the messages that were sent.
    pub fn close_connection(&mut self) {
        self.state = match self.state {
            State::Dialling | State::Closing => State::Closing,
            State::Open | State::Closed => {
                self.outbox.close(self.connection);
                State::Closed
            }
        };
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
            Input::Connected { .. } if self.state == State::Closing => {
                self.state = State::Open;
                self.close_connection();
            }
            Input::Connected { .. } => self.state = State::Open,
            Input::Closed { .. } => self.state = State::Closed,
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
