//! How long a node has waited in vain for each relay, on all of its connections together.
//!
//! Silence decides where a node dials first and how long it waits, never what is true.

use std::collections::BTreeMap;
use std::time::Duration;

use gust_log::RelayId;

use crate::{CloseReason, Command, ConnectionId, Input, Instant, LocalHealth};

/// Of a longer time without input, only this much counts, since the node's own link may be down.
/// A neighbour answers a probe every second.
const MAX_INPUT_GAP: Duration = Duration::from_millis(1250);
/// A silence is forgotten once no request has been pending for this long.
const MEMORY_DURATION: Duration = Duration::from_secs(600);
/// Most relays with a silence, at about 100 bytes each. Further ones count as responsive.
const MAX_RELAY_COUNT: usize = 8192;

/// First-hand silence by relay ID. A node passes it every [`Input`] and [`Command`], so the dials of
/// one subsystem inform all others.
///
/// Only an answer on a connection that the node dialled ends a silence, because a relay behind a
/// firewall can still dial out. Whoever passes over a silent relay must therefore keep probing it.
#[derive(Debug, Default)]
pub struct SilentRelays {
    /// The time in which the node was receiving input and was not late. Silence is measured in it.
    listening_time: Duration,
    last_input_at: Instant,
    next_expiry_time: Duration,
    /// The open connections that the node dialled.
    connections: BTreeMap<ConnectionId, RelayId>,
    silences: BTreeMap<RelayId, Silence>,
}

#[derive(Debug, Default)]
struct Silence {
    /// The total wait until `updated_time`.
    duration: Duration,
    updated_time: Duration,
    /// The connections on which an answer is expected.
    pending: Vec<ConnectionId>,
}

impl Silence {
    fn measure_duration(&self, listening_time: Duration) -> Duration {
        self.duration + (listening_time - self.updated_time) * u32::from(!self.pending.is_empty())
    }

    fn update_duration(&mut self, listening_time: Duration) {
        (self.duration, self.updated_time) =
            (self.measure_duration(listening_time), listening_time);
    }
}

impl SilentRelays {
    /// Returns the total time for which the node has awaited `relay` since its last answer. Concurrent
    /// waits count once, and those while the node was late or received nothing at all do not count.
    pub fn measure_silence(&self, relay: RelayId) -> Duration {
        (self.silences.get(&relay)).map_or(Duration::ZERO, |silence| {
            silence.measure_duration(self.listening_time)
        })
    }

    /// Returns the same for the relay that `connection` was dialled to.
    pub fn measure_connection_silence(&self, connection: ConnectionId) -> Duration {
        (self.connections.get(&connection))
            .map_or(Duration::ZERO, |&relay| self.measure_silence(relay))
    }

    /// Starts a wait for any message on `connection`, which carries a request that is always answered.
    /// A dial starts one by itself.
    pub fn expect_answer(&mut self, connection: ConnectionId) {
        let Some(&relay) = self.connections.get(&connection) else {
            return;
        };
        if self.silences.len() < MAX_RELAY_COUNT || self.silences.contains_key(&relay) {
            let silence = self.silences.entry(relay).or_default();
            silence.update_duration(self.listening_time);
            if !silence.pending.contains(&connection) {
                silence.pending.push(connection);
            }
        }
    }

    /// Records a command that the node hands to its driver.
    pub fn record_command(&mut self, command: &Command) {
        match command {
            Command::Connect {
                connection,
                contact,
            } => {
                self.connections
                    .extend(contact.id.map(|relay| (*connection, relay)));
                self.expect_answer(*connection);
            }
            Command::Close { connection } => self.remove_connection(*connection),
            Command::Send { .. } | Command::Broadcast { .. } => {}
        }
    }

    /// Records an input, before the node handles it.
    pub fn record_input(&mut self, now: Instant, health: &LocalHealth, input: &Input) {
        match *input {
            Input::Connected { connection, .. } | Input::Message { connection, .. } => {
                self.advance_time(now, health);
                self.record_answer(connection);
            }
            Input::Closed { connection, reason } => {
                if matches!(reason, CloseReason::Busy { .. }) {
                    self.record_answer(connection);
                }
                self.remove_connection(connection);
            }
            Input::Accepted { .. } | Input::Overflowed { .. } => {}
        }
    }

    fn advance_time(&mut self, now: Instant, health: &LocalHealth) {
        let gap = now - std::mem::replace(&mut self.last_input_at, now);
        if !health.is_late(now) {
            self.listening_time += gap.min(MAX_INPUT_GAP);
        }
        let time = self.listening_time;
        if time >= self.next_expiry_time {
            self.next_expiry_time = time + MEMORY_DURATION / 10;
            self.silences.retain(|_, silence| {
                !silence.pending.is_empty() || time - silence.updated_time < MEMORY_DURATION
            });
        }
    }

    fn record_answer(&mut self, connection: ConnectionId) {
        if let Some(relay) = self.connections.get(&connection) {
            self.silences.remove(relay);
        }
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(relay) = self.connections.remove(&connection)
            && let Some(silence) = self.silences.get_mut(&relay)
        {
            silence.update_duration(self.listening_time);
            silence.pending.retain(|&other| other != connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contact, SessionMessage};

    const SECOND: Duration = Duration::from_secs(1);
    const ACCEPTED_CONNECTION: ConnectionId = ConnectionId(1);

    #[derive(Default)]
    struct TestNode {
        silent_relays: SilentRelays,
        health: LocalHealth,
        now: Instant,
        dial_count: u64,
    }

    impl TestNode {
        fn dial_relay(&mut self, index: usize) -> ConnectionId {
            self.dial_count += 1;
            let connection = ConnectionId(2 * self.dial_count);
            let contact = Contact {
                id: Some(create_id(index)),
                address: "relay.example:4100".into(),
            };
            self.silent_relays.record_command(&Command::Connect {
                connection,
                contact,
            });
            connection
        }

        fn close_connection(&mut self, connection: ConnectionId) {
            (self.silent_relays).record_command(&Command::Close { connection });
        }

        fn receive_message(&mut self, connection: ConnectionId) {
            let input = Input::Message {
                connection,
                message: SessionMessage::Ping.into(),
            };
            (self.silent_relays).record_input(self.now, &self.health, &input);
        }

        /// Receives a message from another peer every second.
        fn run_for_seconds(&mut self, seconds: u32) {
            for _ in 0..seconds {
                self.now += SECOND;
                self.receive_message(ACCEPTED_CONNECTION);
            }
        }

        fn measure_silence(&self, index: usize) -> Duration {
            self.silent_relays.measure_silence(create_id(index))
        }
    }

    fn create_id(index: usize) -> RelayId {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&(index as u64).to_le_bytes());
        RelayId(bytes)
    }

    #[test]
    fn waits_add_up_across_connections_until_an_answer() {
        let mut node = TestNode::default();
        let connections = [node.dial_relay(0), node.dial_relay(0)];
        for connection in connections {
            node.run_for_seconds(2);
            node.close_connection(connection);
        }
        node.run_for_seconds(60);
        assert_eq!(node.measure_silence(0), 4 * SECOND);
        let connection = node.dial_relay(0);
        node.run_for_seconds(3);
        assert_eq!(node.measure_silence(0), 7 * SECOND);
        node.receive_message(connection);
        node.run_for_seconds(5);
        assert_eq!(node.measure_silence(0), Duration::ZERO);
        node.silent_relays.expect_answer(connection);
        node.run_for_seconds(1);
        assert_eq!(node.measure_silence(0), SECOND);
    }

    #[test]
    fn own_outage_and_own_lateness_are_no_silence() {
        let mut node = TestNode::default();
        node.dial_relay(0);
        node.now += 60 * SECOND;
        assert_eq!(node.measure_silence(0), Duration::ZERO);
        node.receive_message(ACCEPTED_CONNECTION);
        assert_eq!(node.measure_silence(0), MAX_INPUT_GAP);
        for _ in 0..10 {
            node.health.record_wakeup(node.now + SECOND, node.now);
            node.run_for_seconds(1);
        }
        assert_eq!(node.measure_silence(0), MAX_INPUT_GAP);
    }

    #[test]
    fn silences_are_bounded_in_number_and_age() {
        let mut node = TestNode::default();
        let connections = Vec::from_iter((0..=MAX_RELAY_COUNT).map(|index| node.dial_relay(index)));
        node.run_for_seconds(1);
        (connections.into_iter()).for_each(|connection| node.close_connection(connection));
        assert_eq!(node.silent_relays.silences.len(), MAX_RELAY_COUNT);
        node.run_for_seconds(590);
        assert_eq!(node.measure_silence(0), SECOND);
        node.run_for_seconds(80);
        assert!(node.silent_relays.silences.is_empty());
        assert!(node.silent_relays.connections.is_empty());
    }
}
