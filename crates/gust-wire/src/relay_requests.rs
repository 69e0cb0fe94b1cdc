//! Short connections to the relays of a [`ContactQueue`], each for one request.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, PublicKey, RelayId};

use crate::{
    CloseReason, ConnectionId, Contact, ContactQueue, Deferral, Input, Instant, Message, Outbox,
    SEARCH_STEP_DURATION, SessionMessage, Transport,
};

/// Dials relays, verifies their certificates and ends failed requests. The caller selects a relay from
/// the queue, sends its request and judges the answer.
#[derive(Debug)]
pub struct RelayRequests {
    queue: ContactQueue,
    authorities: Arc<[PublicKey]>,
    sessions: Vec<Session>,
    retry_delay: Duration,
}

#[derive(Debug)]
struct Session {
    connection: ConnectionId,
    /// The key that TLS authenticated.
    peer: Option<RelayId>,
    /// The roster entry from the verified `Welcome`.
    relay: Option<Advertisement>,
    /// The caller uses the connection for more, and closes it.
    is_shared: bool,
}

impl RelayRequests {
    /// Queues the `contacts` whose keys the transport authenticates. A failed one is selected again
    /// after `retry_delay`.
    pub fn new(
        authorities: Arc<[PublicKey]>,
        contacts: impl IntoIterator<Item = Contact>,
        retry_delay: Duration,
    ) -> Self {
        Self::with_transport(authorities, contacts, retry_delay, Transport::Tls)
    }

    /// Like [`Self::new`], for the `contacts` that use `transport`. A WebSocket authenticates no key.
    pub fn with_transport(
        authorities: Arc<[PublicKey]>,
        contacts: impl IntoIterator<Item = Contact>,
        retry_delay: Duration,
        transport: Transport,
    ) -> Self {
        let contacts = (contacts.into_iter()).filter(|contact| transport.can_dial(contact));
        Self {
            queue: ContactQueue::new(contacts, SEARCH_STEP_DURATION),
            authorities,
            sessions: Vec::new(),
            retry_delay,
        }
    }

    /// Returns the keys that certify relays.
    pub fn authorities(&self) -> &[PublicKey] {
        &self.authorities
    }

    /// Returns the index of `contact`, which is appended if it is new.
    pub fn insert_contact(&mut self, contact: Contact) -> usize {
        self.queue.insert_contact(contact)
    }

    /// See [`ContactQueue::add_introducers`].
    pub fn add_introducers(&mut self, contacts: Vec<Contact>) {
        self.queue.add_introducers(contacts);
    }

    /// Dials the relay at `index`, and queues `messages` for it.
    pub fn start_request(
        &mut self,
        now: Instant,
        index: usize,
        messages: impl IntoIterator<Item = Message>,
        outbox: &mut Outbox,
    ) {
        self.fail_request(now, index, outbox);
        let connection = outbox.connect(self.queue[index].contact().clone());
        for message in messages {
            outbox.send_control(connection, message);
        }
        self.queue.record_dial(now, index, connection);
        self.sessions.push(Session {
            connection,
            peer: None,
            relay: None,
            is_shared: false,
        });
    }

    /// Opens the request at `index` on the caller's own `connection` to the verified `relay`. It stays open afterwards.
    pub fn adopt_connection(
        &mut self,
        now: Instant,
        index: usize,
        connection: ConnectionId,
        relay: Advertisement,
    ) {
        self.queue.record_dial(now, index, connection);
        self.sessions.push(Session {
            connection,
            peer: Some(relay.id()),
            relay: Some(relay),
            is_shared: true,
        });
    }

    /// Returns whether the request at `index` is open on an adopted connection.
    pub fn is_shared(&self, index: usize) -> bool {
        let connection = self.queue[index].connection();
        (self.sessions.iter()).any(|entry| entry.is_shared && Some(entry.connection) == connection)
    }

    /// Returns a message from a certified relay, with the relay's index and roster entry. `Welcome` is
    /// the first. Any other input is consumed.
    pub fn handle_input(
        &mut self,
        now: Instant,
        input: Input,
        outbox: &mut Outbox,
    ) -> Option<(usize, Advertisement, Message)> {
        let connection = input.connection();
        let index = self.queue.find_index(connection)?;
        let session = (self.sessions.iter_mut()).find(|entry| entry.connection == connection)?;
        match input {
            Input::Connected { peer, .. } => {
                session.peer = peer;
                return None;
            }
            Input::Message { message, .. } => {
                if let Message::Session(SessionMessage::Welcome(welcome)) = &message {
                    let peer = session.peer.or(self.queue[index].contact().id);
                    let result = welcome.verify(&self.authorities, peer);
                    session.relay = result.ok().map(|()| welcome.advertisement.clone());
                }
                if let Some(relay) = &session.relay {
                    return Some((index, relay.clone(), message));
                }
            }
            Input::Closed {
                reason: CloseReason::Busy { .. },
                ..
            } => {
                self.defer_request(now, index, Deferral::Busy, outbox);
                return None;
            }
            _ => {}
        }
        self.fail_request(now, index, outbox);
        None
    }

    /// Closes the request at `index`, whose relay has answered.
    pub fn complete_request(&mut self, index: usize, outbox: &mut Outbox) {
        self.close_connection(index, outbox);
        self.queue.record_answer(index);
    }

    /// Closes the request at `index`, if it is open.
    pub fn fail_request(&mut self, now: Instant, index: usize, outbox: &mut Outbox) {
        if self.close_connection(index, outbox) {
            self.queue.record_failure(index, now + self.retry_delay);
        }
    }

    /// Closes the request at `index`, whose relay runs and may answer a later one.
    pub fn defer_request(
        &mut self,
        now: Instant,
        index: usize,
        deferral: Deferral,
        outbox: &mut Outbox,
    ) {
        self.fail_request(now, index, outbox);
        self.queue.record_deferral(index, deferral);
    }

    /// Returns whether the request at `index` was open.
    fn close_connection(&mut self, index: usize, outbox: &mut Outbox) -> bool {
        let Some(connection) = self.queue[index].connection() else {
            return false;
        };
        if !self.is_shared(index) {
            outbox.close(connection);
        }
        self.sessions.retain(|entry| entry.connection != connection);
        true
    }

    /// Closes the requests that are older than the timeout for their index.
    pub fn expire_requests(
        &mut self,
        now: Instant,
        get_timeout: impl Fn(usize) -> Duration,
        outbox: &mut Outbox,
    ) {
        for index in 0..self.queue.len() {
            if !self.queue[index].is_pending(now, get_timeout(index)) {
                self.fail_request(now, index, outbox);
            }
        }
    }
}

impl Deref for RelayRequests {
    type Target = ContactQueue;

    fn deref(&self) -> &ContactQueue {
        &self.queue
    }
}
