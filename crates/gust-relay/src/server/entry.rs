//! A worker's record of one connection.

use std::time::{Duration, Instant};

use gust_wire::{ConnectionId, LiveMessage, Message, Priority, SubscriptionMode};

use super::memory_budget::MemoryCharge;
use super::rate_limit::MessageLimiter;
use super::stream::Stream;
use super::uplink_meter::SocketCounts;
use gust_transport::Connection;

/// A client that gets no live media and sends again within this time is a newcomer: it is joining,
/// or retrying after a refusal. A viewer's idle control connection sends less often.
const NEWCOMER_INTERVAL: Duration = Duration::from_secs(3);

pub(super) struct Entry {
    pub id: ConnectionId,
    /// `None` while the TCP connection is being dialled.
    pub stream: Option<Stream>,
    pub connection: Box<Connection>,
    /// When the handshake or the close times out.
    pub deadline: Option<Instant>,
    /// When the live media that waits behind a blocked socket is next checked for its age.
    pub media_check_at: Option<Instant>,
    pub read_state: ReadState,
    pub peer_kind: PeerKind,
    /// The server was at a limit on connections when it accepted the connection.
    pub requires_priority: bool,
    /// Whether the latest read was a newcomer's.
    pub is_newcomer: bool,
    last_read_time: Instant,
    /// The first and the latest write of the current run of media for a viewer.
    media_times: Option<(Instant, Instant)>,
    /// The peer has closed: a short read does not mean that the end of the stream was seen.
    pub has_hangup: bool,
    pub message_limiter: MessageLimiter,
    pub memory_charge: MemoryCharge,
    pub is_writable: bool,
    pub socket_counts: SocketCounts,
    /// The write queue that holds this entry. Its slot in any other queue is stale.
    pub write_queue: Option<WriteQueue>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PeerKind {
    Client,
    /// The connection was dialled, or its client made an unauthenticated claim to priority.
    PriorityClient,
    /// The peer proved a key that the network's authority has certified.
    Relay,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadState {
    /// The client has sent nothing yet.
    Accepted,
    /// The client's first bytes arrived at this time, and wait for a handshake.
    AwaitingHandshake(Instant),
    Idle,
    Scheduled,
    PausedUntil(Instant),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum WriteQueue {
    Established(Priority),
    /// Handshake flights and replies for newcomers.
    Newcomer,
}

impl Entry {
    pub fn new(id: ConnectionId, connection: Box<Connection>, now: Instant) -> Self {
        let is_dialled = is_dialled(id);
        let (read_state, peer_kind) = match is_dialled {
            true => (ReadState::Idle, PeerKind::PriorityClient),
            false => (ReadState::Accepted, PeerKind::Client),
        };
        Self {
            id,
            stream: None,
            connection,
            deadline: None,
            media_check_at: None,
            read_state,
            peer_kind,
            requires_priority: false,
            is_newcomer: !is_dialled,
            last_read_time: now,
            media_times: None,
            has_hangup: false,
            message_limiter: MessageLimiter::new(now),
            memory_charge: MemoryCharge::new(now),
            is_writable: false,
            socket_counts: SocketCounts::default(),
            write_queue: None,
        }
    }

    /// Returns whether the first bytes have arrived without the claim that the connection requires.
    pub fn lacks_required_priority(&self) -> bool {
        self.requires_priority
            && self.peer_kind == PeerKind::Client
            && self.read_state != ReadState::Accepted
    }

    /// Decides whether the input that is waiting at `now` is a newcomer's.
    pub fn update_newcomer_status(&mut self, now: Instant) {
        let is_recent = |time| now - time < NEWCOMER_INTERVAL;
        self.is_newcomer = self.peer_kind == PeerKind::Client
            && is_recent(self.last_read_time)
            && !self.media_times.is_some_and(|(_, time)| is_recent(time));
    }

    /// Ends a claim to priority if `messages` ask for live media, as no publisher or command does.
    pub fn check_priority_claim(&mut self, messages: &[Message]) {
        let is_media_request = |message: &Message| match message {
            Message::Live(LiveMessage::Subscribe(subscription)) => {
                subscription.mode == SubscriptionMode::Push
            }
            message => matches!(message, Message::Live(LiveMessage::GetParts { .. })),
        };
        if self.peer_kind == PeerKind::PriorityClient
            && !is_dialled(self.id)
            && messages.iter().any(is_media_request)
        {
            self.peer_kind = PeerKind::Client;
        }
    }

    pub fn record_read(&mut self, now: Instant) {
        self.last_read_time = now;
    }

    pub fn record_media_write(&mut self, now: Instant) {
        self.is_newcomer = false;
        self.media_times = Some((self.get_media_start(now), now));
    }

    /// Returns since when the connection has received media without interruption.
    pub fn get_media_start(&self, now: Instant) -> Instant {
        self.media_times
            .filter(|&(_, latest)| now - latest < NEWCOMER_INTERVAL)
            .map_or(now, |(first, _)| first)
    }

    /// Returns the queue in which the connection must wait to write, if it has bytes and can.
    pub fn select_write_queue(&self) -> Option<WriteQueue> {
        match self.connection.pending_priority()? {
            _ if !self.is_writable => None,
            Priority::Control if self.is_newcomer => Some(WriteQueue::Newcomer),
            priority => Some(WriteQueue::Established(priority)),
        }
    }
}

fn is_dialled(id: ConnectionId) -> bool {
    id.0.is_multiple_of(2)
}

#[cfg(test)]
mod tests {
    use gust_wire::{Start, Subscription};

    use super::*;

    #[test]
    fn claim_to_priority_ends_with_a_request_for_live_media() {
        let is_newcomer = |id, mode| {
            let (now, connection) = (Instant::now(), Connection::accept(None, true).unwrap());
            let mut entry = Entry::new(ConnectionId(id), Box::new(connection), now);
            entry.peer_kind = PeerKind::PriorityClient;
            let subscription = Subscription {
                channel: gust_log::ChannelId([0; 32]),
                mode,
                start: Start::Keyframe,
                is_insisting: false,
                transport: gust_wire::Transport::Tls,
                join_round_trip_ms: None,
            };
            entry.check_priority_claim(&[LiveMessage::Subscribe(subscription).into()]);
            entry.update_newcomer_status(now);
            entry.is_newcomer
        };
        assert!(is_newcomer(1, SubscriptionMode::Push));
        assert!(
            !is_newcomer(1, SubscriptionMode::Headers),
            "a publisher's probe"
        );
        assert!(!is_newcomer(2, SubscriptionMode::Push), "a dialled link");
    }
}
