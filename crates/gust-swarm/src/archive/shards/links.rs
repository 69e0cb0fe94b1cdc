//! The connections that a relay opens to the other holders of a block, one for each relay.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId};
use gust_wire::{
    ConnectionId, Contact, Instant, Priority, SHARD_CANDIDATE_COUNT, SessionMessage, ShardMessage,
};

use crate::archive::environment::Environment;
use crate::archive::settings::CANDIDATE_TIMEOUT;

/// Longer than the interval between a channel's blocks, so that its spreader dials once.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Links {
    connections: BTreeMap<RelayId, ConnectionId>,
    /// When each was dialled or last carried an answer.
    active_at: BTreeMap<ConnectionId, Instant>,
}

impl Links {
    pub fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.active_at.contains_key(&connection)
    }

    /// Sends `message` to `relay`, dialling if necessary, and returns the connection.
    pub fn send_message(
        &mut self,
        environment: &mut Environment,
        relay: &Advertisement,
        message: ShardMessage,
    ) -> ConnectionId {
        let outbox = &mut *environment.outbox;
        let connection = *self.connections.entry(relay.id()).or_insert_with(|| {
            let connection = outbox.connect(Contact::from_relay(relay));
            let hello = SessionMessage::Hello(environment.control.advertisement().clone());
            outbox.send_control(connection, hello);
            self.active_at.insert(connection, environment.now.instant);
            connection
        });
        // A relay that blocks the channel leaves a `List` unanswered.
        if !matches!(message, ShardMessage::List { .. }) {
            environment.silent_relays.expect_answer(connection);
        }
        let priority = match message {
            ShardMessage::Put(_) => Priority::Bulk,
            _ => Priority::Control,
        };
        outbox.send(connection, message, priority);
        connection
    }

    pub fn record_answer(&mut self, now: Instant, connection: ConnectionId) {
        self.active_at
            .entry(connection)
            .and_modify(|instant| *instant = now);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.active_at.remove(&connection).is_some() {
            self.connections.retain(|_, other| *other != connection);
        }
    }

    /// Closes the links that are idle and that no job waits for.
    pub fn close_idle(
        &mut self,
        environment: &mut Environment,
        is_awaited: impl Fn(ConnectionId) -> bool,
    ) {
        let now = environment.now.instant;
        let idle = self.active_at.iter().filter(|&(&connection, &instant)| {
            // A link that never answers is awaited by one job after another.
            now - instant >= IDLE_TIMEOUT * (1 + u32::from(is_awaited(connection)))
        });
        for connection in idle.map(|(&connection, _)| connection).collect::<Vec<_>>() {
            environment.outbox.close(connection);
            self.remove_connection(connection);
        }
    }
}

/// Returns whether this relay has awaited the peer of `connection` for so long that no job should.
pub fn is_link_silent(environment: &Environment, connection: ConnectionId) -> bool {
    (environment.silent_relays).measure_connection_silence(connection) >= CANDIDATE_TIMEOUT
}

/// Returns the other relays among the first `rank_count` of `channel`, the likeliest shard holders first.
pub fn list_candidates(
    environment: &mut Environment,
    channel: ChannelId,
    rank_count: usize,
) -> Vec<Advertisement> {
    let roster = environment.control.records().roster();
    let order = environment.placement.get_order(roster, channel, rank_count);
    let mut candidates: Vec<_> = order.iter().take(rank_count).cloned().collect();
    let usual_count = SHARD_CANDIDATE_COUNT.min(candidates.len());
    candidates[..usual_count].rotate_left(HOME_COUNT.min(usual_count));
    candidates.retain(|relay| relay.id() != environment.placement.own_id());
    candidates
}
