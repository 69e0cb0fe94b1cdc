//! The connections that a relay opens to the other holders of a block, one for each relay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId};
use gust_wire::{
    ConnectionId, Contact, Instant, Priority, SHARD_CANDIDATE_COUNT, SessionMessage, ShardMessage,
};

use crate::archive::environment::Environment;
use crate::archive::settings::CANDIDATE_TIMEOUT;

/// Longer than the interval between a channel's blocks, so that its spreader dials once.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a link that has only asked for listings, while there are over [`MAX_KEPT_COUNT`] links. Audits reach
/// 40 relays a second, which in a large network are never the same.
const AUDIT_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_KEPT_COUNT: usize = 128;

#[derive(Debug, Default)]
pub struct Links {
    connections: BTreeMap<RelayId, ConnectionId>,
    links: BTreeMap<ConnectionId, Link>,
}

#[derive(Debug)]
struct Link {
    /// When it was dialled or last carried an answer.
    active_at: Instant,
    /// The idle timeout that applies while there are many links.
    min_timeout: Duration,
}

impl Links {
    pub fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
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
            connection
        });
        let link = self.links.entry(connection).or_insert(Link {
            active_at: environment.now.instant,
            min_timeout: AUDIT_IDLE_TIMEOUT,
        });
        // A relay that blocks the channel leaves a `List` unanswered.
        if !matches!(message, ShardMessage::List { .. }) {
            environment.silent_relays.expect_answer(connection);
            link.min_timeout = IDLE_TIMEOUT;
        }
        let priority = match message {
            ShardMessage::Put(_) => Priority::Bulk,
            _ => Priority::Control,
        };
        outbox.send(connection, message, priority);
        connection
    }

    pub fn record_answer(&mut self, now: Instant, connection: ConnectionId) {
        (self.links.entry(connection)).and_modify(|link| link.active_at = now);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.links.remove(&connection).is_some() {
            self.connections.retain(|_, other| *other != connection);
        }
    }

    /// Closes the links that are idle and that no job waits for.
    pub fn close_idle(
        &mut self,
        environment: &mut Environment,
        is_awaited: impl Fn(ConnectionId) -> bool,
    ) {
        for connection in self.list_idle(environment.now.instant, is_awaited) {
            environment.outbox.close(connection);
            self.remove_connection(connection);
        }
    }

    fn list_idle(
        &self,
        now: Instant,
        is_awaited: impl Fn(ConnectionId) -> bool,
    ) -> BTreeSet<ConnectionId> {
        let excess_count = self.links.len().saturating_sub(MAX_KEPT_COUNT);
        let list_idle = |get_timeout: fn(&Link) -> Duration, count| {
            let idle = self.links.iter().filter(|&(&connection, link)| {
                let idle_duration = now - link.active_at;
                // A link that never answers is awaited by one job after another.
                idle_duration >= get_timeout(link)
                    && (idle_duration >= 2 * IDLE_TIMEOUT || !is_awaited(connection))
            });
            BTreeSet::from_iter(idle.map(|(&connection, _)| connection).take(count))
        };
        let excess = list_idle(|link| link.min_timeout, excess_count);
        &excess | &list_idle(|_| IDLE_TIMEOUT, usize::MAX)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_idle_audit_links_beyond_the_limit_close_early() {
        let active_at = Instant::default();
        let create_link = |index: usize| {
            let min_timeout = [IDLE_TIMEOUT, AUDIT_IDLE_TIMEOUT][index % 2];
            (
                ConnectionId(index as u64),
                Link {
                    active_at,
                    min_timeout,
                },
            )
        };
        let links = Links {
            links: (0..MAX_KEPT_COUNT + 2).map(create_link).collect(),
            ..Links::default()
        };
        let list_idle = |duration| links.list_idle(active_at + duration, |id| id.0 == 1);
        assert!(list_idle(AUDIT_IDLE_TIMEOUT / 2).is_empty());
        assert_eq!(
            list_idle(AUDIT_IDLE_TIMEOUT),
            [3, 5].map(ConnectionId).into()
        );
        assert_eq!(list_idle(IDLE_TIMEOUT).len(), MAX_KEPT_COUNT + 1);
    }
}
