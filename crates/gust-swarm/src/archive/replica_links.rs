//! The connections on which a holder offers its inventory, one for each relay.

use std::collections::BTreeMap;

use gust_log::{Advertisement, RelayId};
use gust_wire::{ConnectionId, Contact, Instant, SessionMessage};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use super::settings::{CANDIDATE_TIMEOUT, REPLICA_TIMEOUT, ROUND_INTERVAL};

#[derive(Debug, Default)]
pub(super) struct ReplicaLinks {
    by_relay: BTreeMap<RelayId, Link>,
    relays: FxHashMap<ConnectionId, RelayId>,
}

#[derive(Debug)]
struct Link {
    connection: ConnectionId,
    /// The serial of the advertisement that was dialled.
    serial: u64,
    /// When the link was dialled or last carried a reply.
    active_at: Instant,
    state: LinkState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinkState {
    /// No offer has been answered or has timed out.
    New,
    Answering,
    /// An offer timed out, although the relay may answer other requests. Until it replies, no round waits for it.
    TimedOut,
}

impl ReplicaLinks {
    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.relays.contains_key(&connection)
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(relay) = self.relays.remove(&connection) {
            self.by_relay.remove(&relay);
        }
    }

    /// Returns the link to `relay`, or `None` if there is none and the retry budget allows no dial.
    pub fn get_or_dial(
        &mut self,
        environment: &mut Environment,
        relay: &Advertisement,
    ) -> Option<ConnectionId> {
        let now = environment.now.instant;
        // A relay that has moved may have left this connection open.
        let is_outdated = |_: &RelayId, link: &mut Link| link.serial < relay.serial;
        for (_, link) in self
            .by_relay
            .extract_if(relay.id()..=relay.id(), is_outdated)
        {
            self.relays.remove(&link.connection);
            environment.outbox.close(link.connection);
        }
        if !self.by_relay.contains_key(&relay.id())
            && !environment.budgets.try_speculative_retry(now)
        {
            return None;
        }
        let link = self.by_relay.entry(relay.id()).or_insert_with(|| {
            let connection = environment.outbox.connect(Contact::from_relay(relay));
            if !environment.is_certificate_expired() {
                let hello = SessionMessage::Hello(environment.control.advertisement().clone());
                environment.outbox.send_control(connection, hello);
            }
            self.relays.insert(connection, relay.id());
            Link {
                connection,
                serial: relay.serial,
                active_at: now,
                state: LinkState::New,
            }
        });
        Some(link.connection)
    }

    /// Pings `relay`, whose answer ends its silence.
    pub fn probe_relay(&mut self, environment: &mut Environment, relay: &Advertisement) {
        if let Some(connection) = self.get_or_dial(environment, relay) {
            (environment.outbox).send_control(connection, SessionMessage::Ping);
        }
    }

    /// Returns whether this relay has awaited `relay` for so long that no round should.
    pub fn is_silent(&self, environment: &Environment, relay: RelayId, is_home: bool) -> bool {
        let state = self.by_relay.get(&relay).map(|link| link.state);
        let timeout = match is_home || state == Some(LinkState::Answering) {
            true => REPLICA_TIMEOUT,
            false => CANDIDATE_TIMEOUT,
        };
        environment.silent_relays.measure_silence(relay) >= timeout
    }

    /// Closes the link to the silent `relay` if no offer on it was answered. Its queued offers would otherwise
    /// arrive when a partition ends, although other relays have had them since.
    pub fn cancel_offers(&mut self, environment: &mut Environment, relay: RelayId) {
        let is_new = |_: &RelayId, link: &mut Link| link.state == LinkState::New;
        for (_, link) in self.by_relay.extract_if(relay..=relay, is_new) {
            self.relays.remove(&link.connection);
            environment.outbox.close(link.connection);
        }
    }

    /// Records a reply to an offer, and returns its sender.
    pub fn record_reply(&mut self, now: Instant, connection: ConnectionId) -> Option<RelayId> {
        let relay = *self.relays.get(&connection)?;
        let link = self.by_relay.get_mut(&relay)?;
        (link.active_at, link.state) = (now, LinkState::Answering);
        Some(relay)
    }

    /// Returns whether an offer to `relay` on `connection` has failed.
    pub fn detect_failure(
        &mut self,
        now: Instant,
        relay: RelayId,
        connection: ConnectionId,
        deadline: Instant,
    ) -> bool {
        self.by_relay
            .get_mut(&relay)
            .filter(|link| link.connection == connection)
            .is_none_or(|link| {
                if now >= deadline {
                    link.state = LinkState::TimedOut;
                }
                link.state == LinkState::TimedOut
            })
    }

    pub fn close_idle(&mut self, environment: &mut Environment, is_late: bool) {
        let now = environment.now.instant;
        if is_late {
            self.by_relay
                .values_mut()
                .for_each(|link| link.active_at = now);
        }
        for (_, link) in self
            .by_relay
            .extract_if(.., |_, link| now - link.active_at >= 3 * ROUND_INTERVAL)
        {
            self.relays.remove(&link.connection);
            environment.outbox.close(link.connection);
        }
    }
}
