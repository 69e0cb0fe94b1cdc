//! One client against scripted relays, which answer from a model instead of running a state machine.

use gust_log::Advertisement;
use gust_wire::{Command, ConnectionId, Input, Message, SessionMessage, Welcome};

/// The relays around a client, and the paths to them.
pub trait ScriptedRelays {
    /// Returns the relays in the order of their indices.
    fn iter_relays(&self) -> impl Iterator<Item = &Advertisement>;
    /// Handles the client's dial of the relay at `index`.
    fn handle_dial(&mut self, connection: ConnectionId, index: usize);
    /// Handles a message that the client sent, perhaps on a connection that is closed.
    fn handle_send(&mut self, connection: ConnectionId, message: Message);
    /// Handles the client's closing of `connection`.
    fn handle_close(&mut self, connection: ConnectionId);

    /// Executes a command of the client.
    fn execute_command(&mut self, command: Command) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => {
                let index = self
                    .iter_relays()
                    .position(|relay| relay.address == contact.address);
                self.handle_dial(connection, index.expect("the address is a relay's"));
            }
            Command::Send {
                connection,
                message,
                ..
            } => self.handle_send(connection, message),
            Command::Close { connection } => self.handle_close(connection),
            Command::Broadcast { .. } => panic!("a client never broadcasts"),
        }
    }
}

/// Returns the first message of `relay`, whose wall clock shows `unix_ms`.
pub fn create_welcome(relay: &Advertisement, unix_ms: u64) -> Message {
    let advertisement = relay.clone();
    SessionMessage::Welcome(Welcome {
        advertisement,
        unix_ms,
    })
    .into()
}

/// Returns the input that delivers `message` on `connection`.
pub fn create_input(connection: ConnectionId, message: impl Into<Message>) -> Input {
    let message = message.into();
    Input::Message {
        connection,
        message,
    }
}
