//! The contract between a state machine and the driver that does its I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Rejection, RelayId};

use crate::{Contact, Instant, Message, Now};

/// A sans-IO state machine.
///
/// After every call that takes `&mut self`, the driver drains [`Node::poll_command`] and the
/// role's own events, then waits for input or for [`Node::poll_timeout`].
pub trait Node {
    /// Processes one network input.
    fn handle_input(&mut self, now: Now, input: Input);
    /// Reports bytes that completed no message. Only a client's driver calls it, and it causes no command.
    fn handle_partial_frame(&mut self, _now: Now, _connection: ConnectionId, _byte_count: usize) {}
    /// Reports that the host of a dial has accepted TCP, which a browser cannot observe. It causes no command.
    fn handle_reachable(&mut self, _now: Now, _connection: ConnectionId) {}
    /// Returns the channel whose revocation and proof the node needs even from a relay that refuses it.
    fn get_refusal_channel(&self) -> Option<gust_log::ChannelId> {
        None
    }

    /// Reports the unverified records that came with a relay's refusal. [`CloseReason::Busy`] follows at once.
    fn handle_refusal_records(&mut self, _now: Now, _records: &[gust_log::ControlRecord]) {}
    /// Runs the timers that are due. Early calls are harmless. Afterwards the next timeout is
    /// later than `now`.
    fn handle_timeout(&mut self, now: Now);
    /// Returns when [`Node::handle_timeout`] is next due. Called after each input, so it is cheap.
    fn poll_timeout(&self) -> Option<Instant>;
    /// Returns the next network command.
    fn poll_command(&mut self) -> Option<Command>;
}

/// Identifies a connection within one node, and is never reused. The node assigns even values to
/// the connections that it opens, and the driver assigns odd values to those that it accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// The highest two bits hold the weight, less one.
    const WEIGHT_SHIFT: u32 = 62;

    /// Returns the ID of a simulated connection that stands for `weight` equal ones, from 1 to 4.
    #[cfg(feature = "fixtures")]
    pub fn with_weight(self, weight: u8) -> Self {
        assert!((1..=4).contains(&weight), "weight is {weight}");
        Self(self.0 | u64::from(weight - 1) << Self::WEIGHT_SHIFT)
    }

    /// Returns the number of connections that this one stands for, which is 1 outside a simulation.
    /// Code that counts viewers, or what they cost, multiplies by it.
    pub fn get_weight(self) -> usize {
        1 + usize::from(cfg!(feature = "fixtures")) * (self.0 >> Self::WEIGHT_SHIFT) as usize
    }
}

/// What the driver tells a node. A node ignores input for a connection that it does not know.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Input {
    /// The handshake of a [`Command::Connect`] finished. `peer` is the key that TLS
    /// authenticated, or `None` on a WebSocket.
    Connected {
        connection: ConnectionId,
        peer: Option<RelayId>,
    },
    /// A peer connected. `peer` is its key if it authenticated, which only relays do.
    Accepted {
        connection: ConnectionId,
        peer: Option<RelayId>,
    },
    /// A message arrived.
    Message {
        connection: ConnectionId,
        message: Message,
    },
    /// The send queue was full, and the driver dropped messages below [`Priority::Control`].
    Overflowed { connection: ConnectionId },
    /// The connection failed to open or ended. It is not reported after [`Command::Close`].
    Closed {
        connection: ConnectionId,
        reason: CloseReason,
    },
}

/// Why a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum CloseReason {
    #[error("the connection or its handshake failed")]
    ConnectFailed,
    #[error("the relay is busy and asked for a retry after {retry_after:?}")]
    Busy { retry_after: Duration },
    #[error("the connection was closed or reset")]
    Disconnected,
    #[error("the peer did not read its control messages")]
    QueueFull,
    #[error("the peer sent an invalid frame: {0}")]
    InvalidFrame(Rejection),
}

/// What a node asks of its driver. The driver ignores commands for closed connections.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Command {
    /// Opens a connection. Messages sent before it is established are queued.
    Connect {
        connection: ConnectionId,
        contact: Contact,
    },
    /// Sends a message. Messages of one priority arrive in order, and a higher priority overtakes.
    Send {
        connection: ConnectionId,
        message: Message,
        priority: Priority,
    },
    /// Sends a message to many connections, encoding it once. It is ordered like `Send`.
    Broadcast {
        connections: Arc<[ConnectionId]>,
        message: Message,
        priority: Priority,
    },
    /// Closes a connection after a best-effort flush of its control messages.
    Close { connection: ConnectionId },
}

/// Egress order, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Priority {
    /// Control records, requests and short replies. Never dropped: a full queue disconnects.
    Control,
    /// Live media for child relays and for saving.
    Relay,
    /// Live media for viewers.
    Viewer,
    /// Rewind, fetch and repair.
    Bulk,
}

impl Input {
    /// Returns the connection that the input concerns.
    pub fn connection(&self) -> ConnectionId {
        match *self {
            Self::Connected { connection, .. }
            | Self::Accepted { connection, .. }
            | Self::Message { connection, .. }
            | Self::Overflowed { connection }
            | Self::Closed { connection, .. } => connection,
        }
    }
}

/// Commands for which an empty [`Outbox`] keeps room.
const IDLE_COMMAND_CAPACITY: usize = 4;

/// A node's queue of commands, and the source of its outbound connection IDs.
#[derive(Debug, Default)]
pub struct Outbox {
    commands: VecDeque<Command>,
    next_connection: u64,
}

impl Outbox {
    /// Queues [`Command::Connect`] and returns the new connection's ID.
    pub fn connect(&mut self, contact: Contact) -> ConnectionId {
        let connection = ConnectionId(self.next_connection);
        self.next_connection += 2;
        self.commands.push_back(Command::Connect {
            connection,
            contact,
        });
        connection
    }

    /// Queues [`Command::Send`].
    pub fn send(
        &mut self,
        connection: ConnectionId,
        message: impl Into<Message>,
        priority: Priority,
    ) {
        self.commands.push_back(Command::Send {
            connection,
            message: message.into(),
            priority,
        });
    }

    /// Queues [`Command::Send`] at [`Priority::Control`].
    pub fn send_control(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.send(connection, message, Priority::Control);
    }

    /// Queues [`Command::Broadcast`], unless `connections` is empty.
    pub fn broadcast(
        &mut self,
        connections: Arc<[ConnectionId]>,
        message: impl Into<Message>,
        priority: Priority,
    ) {
        if !connections.is_empty() {
            self.commands.push_back(Command::Broadcast {
                connections,
                message: message.into(),
                priority,
            });
        }
    }

    /// Queues [`Command::Close`].
    pub fn close(&mut self, connection: ConnectionId) {
        self.commands.push_back(Command::Close { connection });
    }

    /// Removes the oldest command.
    pub fn poll_command(&mut self) -> Option<Command> {
        // One burst would otherwise set a client's memory for good.
        if self.commands.is_empty() {
            self.commands.shrink_to(IDLE_COMMAND_CAPACITY);
        }
        self.commands.pop_front()
    }
}
