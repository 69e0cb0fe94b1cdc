//! Lets a read that a full relay refuses continue on a connection that the client already has to it.
//!
//! A fetch and a quorum read dial connections of their own, so that their segments never queue before
//! live parts. If such a dial is refused, its requests are repeated on the other connection, the
//! *host*, and the answers are returned under the refused connection's ID.

use std::collections::VecDeque;
use std::sync::Arc;

use gust_log::{Advertisement, RelayId};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, CloseReason, Command, ConnectionId, Input, Instant, Message,
    Outbox, RelayQuery, SessionMessage, Welcome,
};

/// An established connection, and what its relay has said in its `Welcome`.
#[derive(Clone, Debug)]
pub(crate) struct Host {
    pub connection: ConnectionId,
    /// The key that the transport has authenticated.
    pub peer: Option<RelayId>,
    pub advertisement: Advertisement,
    /// The relay's Unix time in milliseconds at an instant.
    pub clock: (Instant, u64),
}

#[derive(Debug, Default)]
pub(crate) struct SharedConnections {
    /// The connections of reads, oldest first.
    reads: Vec<Read>,
    /// The inputs that [`Self::poll_input`] has yet to return.
    inputs: VecDeque<Input>,
}

#[derive(Debug)]
struct Read {
    connection: ConnectionId,
    address: Arc<str>,
    /// The key that the dial must authenticate, and then the one that it has.
    relay: Option<RelayId>,
    is_connected: bool,
    /// It has sent an archive message. Their answers name no sender, so a host carries one such read.
    is_fetch: bool,
    state: ReadState,
}

#[derive(Debug)]
enum ReadState {
    /// With the messages that it has sent.
    Dialling(Vec<Message>),
    Open(Host),
    Shared(Guest),
}

#[derive(Debug)]
struct Guest {
    host: ConnectionId,
    /// Its owner has closed it. It remains until its answers have arrived, so that no other takes them.
    is_closed: bool,
    record_request_id: Option<u32>,
    pending_queries: Vec<RelayQuery>,
    pending_listing_count: usize,
    /// The `Get` requests that have no answer yet.
    pending_requests: Vec<u32>,
}

impl Guest {
    fn record_request(&mut self, message: &Message) {
        match *message {
            Message::Broadcast(BroadcastMessage::GetRecords(ref request)) => {
                self.record_request_id = Some(request.request_id)
            }
            Message::Session(SessionMessage::GetRelays { query, .. }) => {
                self.pending_queries.push(query)
            }
            Message::Archive(ArchiveMessage::List { .. }) => self.pending_listing_count += 1,
            Message::Archive(ArchiveMessage::Get { request, .. }) => {
                self.pending_requests.push(request)
            }
            _ => {}
        }
    }

    /// Returns whether `message` answers one of its requests.
    fn record_answer(&mut self, message: &Message, is_fetch: bool) -> bool {
        match message {
            Message::Broadcast(BroadcastMessage::Records { request_id, .. }) => {
                self.record_request_id == Some(*request_id)
            }
            Message::Session(SessionMessage::Relays { query, .. }) => {
                let index = self.pending_queries.iter().position(|it| it == query);
                index.map(|it| self.pending_queries.remove(it)).is_some()
            }
            Message::Archive(ArchiveMessage::Listing(_)) if self.pending_listing_count > 0 => {
                self.pending_listing_count -= 1;
                true
            }
            Message::Archive(message) => {
                if let ArchiveMessage::Data { request, .. } | ArchiveMessage::NotHeld { request } =
                    message
                {
                    self.pending_requests.retain(|other| other != request);
                }
                is_fetch && !self.is_closed
            }
            _ => false,
        }
    }

    fn is_finished(&self) -> bool {
        self.is_closed && self.pending_queries.is_empty() && self.pending_listing_count == 0
    }
}

impl Read {
    fn get_guest(&self) -> Option<&Guest> {
        match &self.state {
            ReadState::Shared(guest) => Some(guest),
            _ => None,
        }
    }
}

impl SharedConnections {
    /// Returns the next command of `outbox` as the driver must execute it. Each dial is a read's, unless it `is_link`.
    pub fn poll_command(
        &mut self,
        outbox: &mut Outbox,
        is_link: impl Fn(ConnectionId) -> bool,
    ) -> Option<Command> {
        loop {
            let mut command = outbox.poll_command()?;
            match &mut command {
                Command::Connect {
                    connection,
                    contact,
                } if !is_link(*connection) => self.reads.push(Read {
                    connection: *connection,
                    address: contact.address.clone(),
                    relay: contact.id,
                    is_connected: false,
                    is_fetch: false,
                    state: ReadState::Dialling(Vec::new()),
                }),
                Command::Send {
                    connection,
                    message,
                    ..
                } => {
                    if let Some(index) = self.find_index(*connection) {
                        let read = &mut self.reads[index];
                        read.is_fetch |= matches!(message, Message::Archive(_));
                        match &mut read.state {
                            ReadState::Dialling(messages) => messages.push(message.clone()),
                            ReadState::Open(_) => {}
                            ReadState::Shared(guest) => {
                                guest.record_request(message);
                                *connection = guest.host;
                            }
                        }
                    }
                }
                Command::Close { connection } => {
                    if self.close_guest(*connection, outbox) {
                        continue;
                    }
                    self.remove_connection(*connection);
                }
                _ => {}
            }
            return Some(command);
        }
    }

    /// Returns `input` as its owner must see it. Call [`Self::poll_input`] afterwards. `find_link` returns the
    /// client's other connection to an address.
    pub fn route_input(
        &mut self,
        now: Instant,
        mut input: Input,
        outbox: &mut Outbox,
        find_link: impl FnOnce(&str) -> Option<Host>,
    ) -> Option<Input> {
        let index = self.find_index(input.connection());
        match (&mut input, index) {
            (Input::Connected { peer, .. }, Some(index)) => {
                let read = &mut self.reads[index];
                (read.is_connected, read.relay) = (true, peer.or(read.relay));
            }
            (
                Input::Message {
                    connection,
                    message: Message::Session(SessionMessage::Welcome(welcome)),
                },
                Some(index),
            ) if matches!(self.reads[index].state, ReadState::Dialling(_)) => {
                self.reads[index].state = ReadState::Open(Host {
                    connection: *connection,
                    peer: self.reads[index].relay,
                    advertisement: welcome.advertisement.clone(),
                    clock: (now, welcome.unix_ms),
                })
            }
            (
                Input::Message {
                    connection,
                    message,
                },
                _,
            ) => {
                let is_fetch = index.is_some_and(|index| self.reads[index].is_fetch);
                match self.find_receiver(*connection, message) {
                    Some(receiver) => *connection = receiver?,
                    // The relay would close the host of a closed fetch for not acknowledging a segment.
                    None if !is_fetch
                        && let Message::Archive(ArchiveMessage::Sent { token }) = *message =>
                    {
                        outbox.send_control(*connection, ArchiveMessage::Received { token })
                    }
                    None => {}
                }
            }
            (Input::Closed { connection, reason }, _) => {
                // A full relay also closes a connection that has just completed its handshake.
                if matches!(reason, CloseReason::Busy { .. } | CloseReason::Disconnected)
                    && index.is_some_and(|index| self.share_host(now, index, outbox, find_link))
                {
                    return None;
                }
                self.remove_connection(*connection);
            }
            _ => {}
        }
        Some(input)
    }

    /// Returns the next input that no driver has reported, for the owner of a read.
    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    fn find_index(&self, connection: ConnectionId) -> Option<usize> {
        (self.reads.iter()).position(|read| read.connection == connection)
    }

    /// Returns the guest of `host` that `message` answers, which is `None` if it is closed.
    fn find_receiver(
        &mut self,
        host: ConnectionId,
        message: &Message,
    ) -> Option<Option<ConnectionId>> {
        let receiver = self.reads.iter_mut().find_map(|read| {
            let ReadState::Shared(guest) = &mut read.state else {
                return None;
            };
            (guest.host == host && guest.record_answer(message, read.is_fetch))
                .then_some((!guest.is_closed).then_some(read.connection))
        })?;
        self.remove_finished();
        Some(receiver)
    }

    /// Moves the dial at `index` to a host, and returns whether there is one.
    fn share_host(
        &mut self,
        now: Instant,
        index: usize,
        outbox: &mut Outbox,
        find_link: impl FnOnce(&str) -> Option<Host>,
    ) -> bool {
        let read = &self.reads[index];
        let is_usable = |host: &Host| {
            let is_rival = |other: &Read| {
                let guest = other.get_guest().filter(|guest| !guest.is_closed);
                other.is_fetch && guest.map_or(other.connection, |it| it.host) == host.connection
            };
            read.relay.is_none_or(|id| id == host.advertisement.id())
                && !(read.is_fetch && self.reads.iter().any(is_rival))
        };
        let open = self.reads.iter().filter_map(|other| match &other.state {
            ReadState::Open(host) if other.address == read.address => Some(host.clone()),
            _ => None,
        });
        let host = (find_link(&read.address).into_iter().chain(open)).find(is_usable);
        let read = &mut self.reads[index];
        let (Some(host), ReadState::Dialling(messages)) = (host, &mut read.state) else {
            return false;
        };
        // The further connections to a proxy only spread the load.
        if messages.is_empty() {
            return false;
        }
        let (connection, messages) = (read.connection, std::mem::take(messages));
        let mut guest = Guest {
            host: host.connection,
            is_closed: false,
            record_request_id: None,
            pending_queries: Vec::new(),
            pending_listing_count: 0,
            pending_requests: Vec::new(),
        };
        for message in messages {
            guest.record_request(&message);
            outbox.send_control(host.connection, message);
        }
        read.state = ReadState::Shared(guest);
        if !read.is_connected {
            let peer = host.peer;
            self.inputs.push_back(Input::Connected { connection, peer });
        }
        let welcome = Welcome {
            advertisement: host.advertisement,
            unix_ms: (host.clock.1).saturating_add((now - host.clock.0).as_millis() as u64),
        };
        let message = SessionMessage::Welcome(welcome).into();
        (self.inputs).push_back(Input::Message {
            connection,
            message,
        });
        true
    }

    /// Returns whether `connection` was a guest.
    fn close_guest(&mut self, connection: ConnectionId, outbox: &mut Outbox) -> bool {
        self.inputs.retain(|input| input.connection() != connection);
        let Some(ReadState::Shared(guest)) =
            (self.find_index(connection)).map(|index| &mut self.reads[index].state)
        else {
            return false;
        };
        guest.is_closed = true;
        for request in guest.pending_requests.drain(..) {
            outbox.send_control(guest.host, ArchiveMessage::CancelGet { request });
        }
        self.remove_finished();
        true
    }

    fn remove_finished(&mut self) {
        (self.reads).retain(|read| !read.get_guest().is_some_and(Guest::is_finished));
    }

    /// Forgets `connection`, which has ended, and ends its guests.
    fn remove_connection(&mut self, connection: ConnectionId) {
        self.reads.retain(|read| match read.get_guest() {
            Some(guest) if guest.host == connection => {
                if !guest.is_closed {
                    self.inputs.push_back(Input::Closed {
                        connection: read.connection,
                        reason: CloseReason::Disconnected,
                    });
                }
                false
            }
            _ => read.connection != connection,
        });
        if self.reads.is_empty() {
            self.reads = Vec::new();
        }
    }
}
