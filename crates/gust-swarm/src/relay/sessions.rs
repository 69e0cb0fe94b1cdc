//! Accepted connections: identity, rate limits and idle timeouts.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::RelayId;
use gust_wire::{
    ArchiveMessage, BroadcastMessage, CheckpointMessage, ConnectionId, ControlMessage,
    DirectoryMessage, Instant, LiveMessage, Message, SubscriptionMode, TokenBucket,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::growth::ReserveOne;
use crate::links::SUBSCRIBER_TIMEOUT;
use crate::live::Peer;

/// A connection with no subscription is closed after one to two such periods without a message.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Tokens a second for a client: 100 requests, or a publisher's parts at any rate.
const CLIENT_TOKEN_RATE: u64 = 2000;
/// Tokens a second for a relay, whose link carries up to 20 challenges a second for each channel.
const RELAY_TOKEN_RATE: u64 = 400_000;
const BURST_SECONDS: u64 = 2;
const REQUEST_COST: u64 = 20;
/// A request that can make the relay queue a whole window of parts.
const BACKLOG_REQUEST_COST: u64 = 50;
/// Ten a second of a request that checks up to 16 signatures, or whose answer fills a frame.
const REGISTRAR_REQUEST_COST: u64 = 200;
/// A relay may offer 4,000 headers a second on one connection: twice what an honest hop can.
const OFFER_ENTRY_COST: u64 = 100;
/// Shortest interval between repeated announcements to a connection whose queue overflows. They
/// are never dropped, so they must not pile up behind a peer that has stopped reading.
const OVERFLOW_NOTICE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Sessions {
    sessions: FxHashMap<ConnectionId, Session>,
    relay_connections: FxHashSet<ConnectionId>,
    /// Those that belong to the peer's swarm. Its overlay and its archive have no use for load reports.
    swarm_connections: FxHashSet<ConnectionId>,
    /// One entry for each session. The timeout is constant, so the deadlines are in order.
    idle_checks: VecDeque<(Instant, ConnectionId)>,
    overflow_notices: VecDeque<(Instant, ConnectionId)>,
}

#[derive(Debug)]
struct Session {
    /// The key that TLS authenticated. Boxed, since almost every session is a client's.
    key: Option<Box<RelayId>>,
    is_relay: bool,
    is_surplus: bool,
    heard_at: Option<Instant>,
    has_overflowed: bool,
    budget: TokenBucket,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.sessions.contains_key(&connection)
    }

    pub fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.sessions.keys().copied()
    }

    pub fn relay_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.relay_connections.iter().copied()
    }

    pub fn swarm_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.swarm_connections.iter().copied()
    }

    /// Records that `peer` has sent `message`, and returns whether that first shows a link of its swarm.
    pub fn detect_swarm_link(&mut self, peer: Peer, message: &Message) -> bool {
        peer.relay.is_some()
            && matches!(message, Message::Live(_) | Message::Checkpoint(_))
            && self.swarm_connections.insert(peer.connection)
    }

    /// Returns the connections of relays that have missed their keepalive.
    pub fn iter_silent_relays(&self, now: Instant) -> impl Iterator<Item = ConnectionId> {
        self.relay_connections().filter(move |connection| {
            let heard_at = self
                .sessions
                .get(connection)
                .and_then(|session| session.heard_at);
            heard_at.is_none_or(|heard_at| now - heard_at > SUBSCRIBER_TIMEOUT)
        })
    }

    pub fn insert(&mut self, now: Instant, connection: ConnectionId, key: Option<RelayId>) {
        let session = Session {
            key: key.map(Box::new),
            is_relay: false,
            is_surplus: false,
            heard_at: None,
            has_overflowed: false,
            budget: create_budget(CLIENT_TOKEN_RATE),
        };
        self.sessions.insert(connection, session);
        self.idle_checks.reserve_one();
        self.idle_checks.push_back((now + IDLE_TIMEOUT, connection));
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.sessions.remove(&connection);
        self.relay_connections.remove(&connection);
        self.swarm_connections.remove(&connection);
    }

    pub fn get_key(&self, connection: ConnectionId) -> Option<RelayId> {
        self.sessions.get(&connection)?.key.as_deref().copied()
    }

    /// Sets [`Peer::is_surplus`].
    pub fn mark_surplus(&mut self, connection: ConnectionId) {
        self.sessions
            .entry(connection)
            .and_modify(|session| session.is_surplus = true);
    }

    /// Gives `connection` the standing and limits of a relay.
    pub fn promote_to_relay(&mut self, connection: ConnectionId) {
        if let Some(session) = self
            .sessions
            .get_mut(&connection)
            .filter(|session| !session.is_relay)
        {
            session.is_relay = true;
            self.relay_connections.insert(connection);
            session.budget = create_budget(RELAY_TOKEN_RATE);
        }
    }

    /// Charges `message` to its connection. Returns the sender, or `None` if it is over its limit.
    pub fn admit_message(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        message: &Message,
    ) -> Option<Peer> {
        let Some(session) = self.sessions.get_mut(&connection) else {
            return Some(Peer {
                connection,
                relay: None,
                is_surplus: false,
            });
        };
        session.heard_at = Some(now);
        let relay = session.key.as_deref().copied().filter(|_| session.is_relay);
        session
            .budget
            .try_acquire(now, compute_cost(message))
            .then_some(Peer {
                connection,
                relay,
                is_surplus: session.is_surplus,
            })
    }

    /// Returns a connection that has been silent for a whole period and is not `in_use`.
    pub fn pop_idle(
        &mut self,
        now: Instant,
        is_in_use: impl Fn(ConnectionId) -> bool,
    ) -> Option<ConnectionId> {
        while let Some((deadline, connection)) = self
            .idle_checks
            .pop_front_if(|(deadline, _)| *deadline <= now)
        {
            let Some(session) = self.sessions.get(&connection) else {
                continue;
            };
            if session.heard_at < Some(deadline - IDLE_TIMEOUT) && !is_in_use(connection) {
                return Some(connection);
            }
            self.idle_checks.push_back((now + IDLE_TIMEOUT, connection));
        }
        None
    }

    pub fn record_overflow(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(session) = self.sessions.get_mut(&connection)
            && !std::mem::replace(&mut session.has_overflowed, true)
        {
            self.overflow_notices
                .push_back((now + OVERFLOW_NOTICE_INTERVAL, connection));
        }
    }

    /// Returns a connection whose overflow notice is due.
    pub fn pop_overflowed(&mut self, now: Instant) -> Option<ConnectionId> {
        let (_, connection) = self
            .overflow_notices
            .pop_front_if(|(deadline, _)| *deadline <= now)?;
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.has_overflowed = false;
        }
        Some(connection)
    }
}

fn create_budget(rate: u64) -> TokenBucket {
    TokenBucket::new(rate, rate * BURST_SECONDS)
}

fn compute_cost(message: &Message) -> u64 {
    match message {
        Message::Archive(
            ArchiveMessage::List { .. }
            | ArchiveMessage::Statement(_)
            | ArchiveMessage::Offer(_)
            | ArchiveMessage::SupplementaryOffer(_),
        ) => REQUEST_COST,
        Message::Broadcast(BroadcastMessage::Register { .. } | BroadcastMessage::GetRecords(_)) => {
            REGISTRAR_REQUEST_COST
        }
        Message::Broadcast(BroadcastMessage::Offer(_) | BroadcastMessage::Keep(_)) => REQUEST_COST,
        Message::Directory(DirectoryMessage::Survey { .. }) => REQUEST_COST,
        Message::Directory(DirectoryMessage::GetListed(_)) => BACKLOG_REQUEST_COST,
        Message::Directory(_) => REGISTRAR_REQUEST_COST,
        // A neighbour has one such request outstanding, which waits for the relay's budget.
        Message::Broadcast(_) => 0,
        Message::Control(ControlMessage::GetRoster { .. } | ControlMessage::GetHealth) => {
            REQUEST_COST
        }
        // The control plane and the archive apply their own limits, and say when they refuse.
        Message::Control(_) | Message::Archive(_) | Message::Live(LiveMessage::Unsubscribe(_)) => 0,
        Message::Live(
            LiveMessage::Part(_) | LiveMessage::Header(_) | LiveMessage::Freshness { .. },
        ) => 1,
        Message::Live(LiveMessage::GetParts { .. }) => BACKLOG_REQUEST_COST,
        Message::Live(LiveMessage::Subscribe(subscription))
            if subscription.mode == SubscriptionMode::Push =>
        {
            BACKLOG_REQUEST_COST
        }
        Message::Checkpoint(CheckpointMessage::Offer { entries, .. }) => {
            OFFER_ENTRY_COST * entries.len().max(1) as u64
        }
        _ => REQUEST_COST,
    }
}
