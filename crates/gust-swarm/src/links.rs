//! Outbound connections to other relays. One link carries every channel shared with its peer.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, RelayId};
use gust_wire::{ConnectionId, Contact, Instant, Outbox, SessionMessage};
use rustc_hash::FxHashMap;

use crate::Budgets;
use crate::dial_budget::DialBudget;
use crate::growth::ReserveOne;

/// Silence after which a link is probed.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Almost every answer arrives sooner, and is itself the sign of life. A probe that is sent then still exposes a
/// silent relay within 1.5 s of the request.
const ANSWER_PROBE_DELAY: Duration = Duration::from_millis(750);
/// A relay that has answered a probe has received the request too, so a further probe for it can wait this long.
const MIN_REPROBE_INTERVAL: Duration = Duration::from_secs(4);
/// A link that carries channels sends a `Ping` at least this often, from which the peer knows that
/// its subscriber still runs.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// The peer's view: a relay that has sent nothing for this long is paused or cut off.
pub(crate) const SUBSCRIBER_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_add(REPLY_TIMEOUT);
/// Time for a `Pong`: several round trips on the longest path.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// Two round trips on the longest path. The link stays open, but is not counted on.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(550);
/// Failover timeouts grow with the round trip, and a relay can inflate its own.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(450);
/// An unused link stays open this long, since it costs no message and a dial costs several. Each further
/// witness is offered a checkpoint every 25 s, and the peer closes an idle connection after 30 s or more.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(28);
/// Shortest interval between dials of one relay. It bounds recovery after a partition heals.
const REDIAL_INTERVAL: Duration = Duration::from_millis(750);
/// How long other candidates are preferred to a relay that failed.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);
/// The same for a relay that was silent while others delivered.
const SILENCE_MEMORY: Duration = Duration::from_secs(60);
/// The same for a relay that sent something that no honest relay would.
const MISBEHAVIOUR_MEMORY: Duration = Duration::from_secs(600);
/// Shortest interval between dials of such a relay.
const MISBEHAVIOUR_REDIAL_INTERVAL: Duration = Duration::from_secs(30);
/// A relay within this round trip is probably as near to this relay's viewers as this relay is.
const NEARBY_ROUND_TRIP: Duration = Duration::from_millis(60);
/// Viewers are sent to such a relay this many times as often.
const NEARBY_FACTOR: u64 = 8;

#[derive(Debug)]
struct Link {
    relay: RelayId,
    domain: Arc<str>,
    /// Sorted. Most links carry one channel or none.
    channels: Vec<ChannelId>,
    /// `None` until the handshake has finished.
    round_trip: Option<Duration>,
    /// When the first `Ping` was sent, if its `Pong` is to replace a doubtful `round_trip`.
    timed_ping_at: Option<Instant>,
    heard_at: Instant,
    used_at: Instant,
    pinged_at: Instant,
    /// When the outstanding dial or probe was sent.
    probed_at: Option<Instant>,
    /// Applies to the handshake and to each `Pong`.
    reply_timeout: Duration,
}

/// A first-hand record of a relay's failure.
#[derive(Clone, Copy, Debug)]
struct Suspicion {
    redial_at: Instant,
    expires_at: Instant,
    /// A successful handshake does not clear it.
    outlasts_dial: bool,
    is_misbehaviour: bool,
}

/// Why a link ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkFailure {
    Unreachable,
    /// The relay refused the handshake, and asked for this delay.
    Busy(Duration),
    Misbehaviour,
}

#[derive(Debug, Default)]
pub(crate) struct Links {
    links: FxHashMap<ConnectionId, Link>,
    connections: FxHashMap<RelayId, ConnectionId>,
    suspicions: FxHashMap<RelayId, Suspicion>,
    /// The smoothed round-trip time of the handshakes with each failure domain.
    domain_round_trips: FxHashMap<Arc<str>, Duration>,
    dial_budget: DialBudget,
}

impl Links {
    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    pub fn get_relay(&self, connection: ConnectionId) -> Option<RelayId> {
        Some(self.links.get(&connection)?.relay)
    }

    pub fn is_dialling(&self, relay: RelayId) -> bool {
        self.connections.contains_key(&relay) && self.round_trip_to(relay).is_none()
    }

    /// Returns the round-trip time of an established link.
    pub fn round_trip(&self, connection: ConnectionId) -> Option<Duration> {
        self.links.get(&connection)?.round_trip
    }

    pub fn round_trip_to(&self, relay: RelayId) -> Option<Duration> {
        self.round_trip(*self.connections.get(&relay)?)
    }

    /// Returns the round-trip time to `relay`, or else to other relays of its failure domain.
    pub fn estimate_round_trip(&self, relay: &Advertisement) -> Option<Duration> {
        self.round_trip_to(relay.id())
            .or_else(|| self.domain_round_trips.get(relay.domain()).copied())
    }

    /// Returns the factor by which `relay` is preferred for this relay's viewers.
    pub fn weigh_proximity(&self, relay: &Advertisement) -> u64 {
        match self.estimate_round_trip(relay) {
            Some(round_trip) if round_trip < NEARBY_ROUND_TRIP => NEARBY_FACTOR,
            _ => 1,
        }
    }

    /// Returns whether a dial or probe has gone unanswered for longer than any path takes.
    pub fn is_unresponsive(&self, now: Instant, connection: ConnectionId) -> bool {
        self.links
            .get(&connection)
            .and_then(|link| link.probed_at)
            .is_some_and(|probed_at| now - probed_at >= UNRESPONSIVE_TIMEOUT)
    }

    pub fn is_suspected(&self, relay: RelayId) -> bool {
        self.suspicions.contains_key(&relay)
    }

    /// Returns whether `relay` has lately sent something that no honest relay would.
    pub fn has_misbehaved(&self, relay: RelayId) -> bool {
        (self.suspicions.get(&relay)).is_some_and(|suspicion| suspicion.is_misbehaviour)
    }

    /// Records that `relay` left a feed without the parts that other upstreams delivered.
    pub fn suspect_relay(&mut self, now: Instant, relay: RelayId) {
        self.suspicions.entry(relay).or_insert(Suspicion {
            redial_at: now,
            expires_at: now + SILENCE_MEMORY,
            outlasts_dial: true,
            is_misbehaviour: false,
        });
    }

    pub fn can_dial(&self, now: Instant, relay: RelayId) -> bool {
        self.suspicions
            .get(&relay)
            .is_none_or(|suspicion| now >= suspicion.redial_at)
            && (self.dial_budget.can_dial(now, relay) || self.connections.contains_key(&relay))
    }

    /// Returns the link to `relay`, and dials it if there is none.
    pub fn open_link(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        own: &Advertisement,
        relay: &Advertisement,
    ) -> ConnectionId {
        *self.connections.entry(relay.id()).or_insert_with(|| {
            let connection = outbox.connect(Contact::from_relay(relay));
            outbox.send_control(connection, SessionMessage::Hello(own.clone()));
            let link = Link {
                relay: relay.id(),
                domain: relay.domain().clone(),
                channels: Vec::new(),
                round_trip: None,
                timed_ping_at: None,
                heard_at: now,
                used_at: now,
                pinged_at: now,
                probed_at: Some(now),
                reply_timeout: self.dial_budget.start_dial(now, relay.id()),
            };
            self.links.insert(connection, link);
            connection
        })
    }

    /// Probes a link that has been quiet, so that one whose relay has gone shows as early as a dial would.
    pub fn probe_quiet_link(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        connection: ConnectionId,
    ) {
        if let Some(link) = self.links.get_mut(&connection)
            && link.probed_at.is_none()
            && now - link.heard_at >= PING_INTERVAL
        {
            link.send_ping(now, outbox, connection);
        }
    }

    pub fn add_channel(&mut self, connection: ConnectionId, channel: ChannelId) {
        if let Some(link) = self.links.get_mut(&connection)
            && let Err(index) = link.channels.binary_search(&channel)
        {
            link.channels.reserve_one();
            link.channels.insert(index, channel);
        }
    }

    pub fn remove_channel(&mut self, now: Instant, connection: ConnectionId, channel: ChannelId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.channels.retain(|other| *other != channel);
            link.used_at = now;
        }
    }

    /// Records that a link without channels is in use.
    pub fn keep_open(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.used_at = now;
        }
    }

    /// Keeps a link open while the answer to a request sent at `sent_at` is expected, and probes it once that is
    /// late. A relay may answer probes and never the request, so they become rarer, unless further work has begun
    /// to wait for it at `queued_at`. Returns false if the link has ended.
    pub fn await_answer(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        connection: ConnectionId,
        sent_at: Instant,
        queued_at: Instant,
    ) -> bool {
        let Some(link) = self.links.get_mut(&connection) else {
            return false;
        };
        link.used_at = now;
        let interval = match queued_at > link.heard_at || link.pinged_at <= sent_at {
            true => PING_INTERVAL,
            false => {
                ((link.heard_at - sent_at) * 2).clamp(MIN_REPROBE_INTERVAL, KEEPALIVE_INTERVAL)
            }
        };
        if link.probed_at.is_none()
            && now - link.heard_at >= interval
            && now - sent_at >= ANSWER_PROBE_DELAY
        {
            link.send_ping(now, outbox, connection);
        }
        true
    }

    /// Records the end of a handshake, and returns the channels that waited for it.
    pub fn handle_connected(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        connection: ConnectionId,
    ) -> Vec<ChannelId> {
        let Some(link) = self.links.get_mut(&connection) else {
            return Vec::new();
        };
        let handshake_duration = now - link.heard_at;
        // TCP and TLS take one round trip each. A longer time is queueing or loss, not distance.
        let round_trip = (handshake_duration / 2).min(MAX_ROUND_TRIP);
        link.round_trip = Some(round_trip);
        self.domain_round_trips
            .entry(link.domain.clone())
            .and_modify(|smoothed| *smoothed = (*smoothed * 3 + round_trip.min(*smoothed * 2)) / 4)
            .or_insert(round_trip);
        link.reply_timeout = link
            .reply_timeout
            .min(handshake_duration * 2)
            .max(REPLY_TIMEOUT);
        self.dial_budget.record_success(now, link.relay);
        (link.heard_at, link.probed_at) = (now, None);
        // A dial that spans the end of a partition includes the wait for a repeated SYN.
        if round_trip == MAX_ROUND_TRIP {
            link.timed_ping_at = Some(now);
            link.send_ping(now, outbox, connection);
        }
        if self
            .suspicions
            .get(&link.relay)
            .is_some_and(|suspicion| !suspicion.outlasts_dial)
        {
            self.suspicions.remove(&link.relay);
        }
        link.channels.clone()
    }

    /// Records a message, and returns whether `connection` is a link.
    pub fn record_activity(&mut self, now: Instant, connection: ConnectionId) -> bool {
        self.links
            .get_mut(&connection)
            .map(|link| (link.heard_at, link.probed_at) = (now, None))
            .is_some()
    }

    pub fn handle_pong(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection)
            && let Some(sent_at) = link.timed_ping_at.take()
        {
            link.round_trip = Some((now - sent_at).min(MAX_ROUND_TRIP));
        }
    }

    /// Closes a link, and returns the channels that used it.
    pub fn close_link(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        connection: ConnectionId,
        failure: LinkFailure,
    ) -> Vec<ChannelId> {
        let Some(link) = self.links.remove(&connection) else {
            return Vec::new();
        };
        outbox.close(connection);
        self.connections.remove(&link.relay);
        self.dial_budget.end_dial(link.relay);
        let (interval, memory) = match failure {
            LinkFailure::Unreachable => (REDIAL_INTERVAL, FAILURE_MEMORY),
            LinkFailure::Busy(delay) => (
                now - link.heard_at + delay.min(FAILURE_MEMORY),
                FAILURE_MEMORY,
            ),
            LinkFailure::Misbehaviour => (MISBEHAVIOUR_REDIAL_INTERVAL, MISBEHAVIOUR_MEMORY),
        };
        let suspicion = Suspicion {
            // A dial that timed out has already waited.
            redial_at: link.heard_at + interval,
            expires_at: now + memory,
            outlasts_dial: failure == LinkFailure::Misbehaviour,
            is_misbehaviour: failure == LinkFailure::Misbehaviour,
        };
        self.suspicions.insert(link.relay, suspicion);
        link.channels
    }

    /// Probes silent links, and returns the connections to close: those that have timed out, and
    /// unused ones, which stop being links here so that their relays are not suspected.
    pub fn check_liveness(
        &mut self,
        now: Instant,
        budgets: &Budgets,
        outbox: &mut Outbox,
    ) -> Vec<ConnectionId> {
        self.suspicions
            .retain(|_, suspicion| now < suspicion.expires_at);
        self.dial_budget.expire_timeouts(now);
        let mut timed_out = Vec::new();
        self.links.retain(|&connection, link| {
            if link.channels.is_empty() && now - link.used_at >= UNUSED_TIMEOUT {
                timed_out.push(connection);
                self.connections.remove(&link.relay);
                self.dial_budget.end_dial(link.relay);
                return false;
            }
            match link.probed_at {
                Some(probed_at)
                    if now >= budgets.extend_deadline(probed_at + link.reply_timeout) =>
                {
                    self.dial_budget.record_timeout(now, link.relay);
                    timed_out.push(connection);
                }
                None if !link.channels.is_empty() && now - link.heard_at >= PING_INTERVAL => {
                    link.send_ping(now, outbox, connection)
                }
                None if !link.channels.is_empty() && now - link.pinged_at >= KEEPALIVE_INTERVAL => {
                    link.pinged_at = now;
                    outbox.send_control(connection, SessionMessage::Ping);
                }
                _ => {}
            }
            true
        });
        timed_out
    }
}

impl Link {
    fn send_ping(&mut self, now: Instant, outbox: &mut Outbox, connection: ConnectionId) {
        self.probed_at.get_or_insert(now);
        self.pinged_at = now;
        outbox.send_control(connection, SessionMessage::Ping);
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_relay, derive_key};

    use super::*;

    #[test]
    fn round_trip_after_a_slow_handshake_is_capped_and_then_measured() {
        let authority = derive_key("authority", 0);
        let [own, peer] = [0, 1].map(|index| create_relay(&authority, index, "domain", 100).1);
        let (mut links, mut outbox) = (Links::default(), Outbox::default());
        let connection = links.open_link(Instant::default(), &mut outbox, &own, &peer);
        let connected_at = Instant::default() + Duration::from_millis(1800);
        links.handle_connected(connected_at, &mut outbox, connection);
        assert_eq!(links.round_trip(connection), Some(MAX_ROUND_TRIP));
        let round_trip = Duration::from_millis(120);
        links.handle_pong(connected_at + round_trip, connection);
        assert_eq!(links.round_trip(connection), Some(round_trip));
    }

    /// Returns the milliseconds after a request at which a relay that answers only pings is probed.
    fn list_probe_times(queued_at_ms: u64) -> Vec<u64> {
        let authority = derive_key("authority", 0);
        let [own, peer] = [0, 1].map(|index| create_relay(&authority, index, "domain", 100).1);
        let (mut links, mut outbox) = (Links::default(), Outbox::default());
        let connection = links.open_link(Instant::default(), &mut outbox, &own, &peer);
        links.handle_connected(Instant::default(), &mut outbox, connection);
        while outbox.poll_command().is_some() {}
        let sent_at = Instant::from_micros(5_000_000);
        let tick_times_ms = (1..=160).map(|index| index * 250).filter(|&time_ms| {
            let now = sent_at + Duration::from_millis(time_ms);
            let queued_at =
                sent_at + Duration::from_millis(queued_at_ms * u64::from(time_ms >= queued_at_ms));
            links.await_answer(now, &mut outbox, connection, sent_at, queued_at);
            outbox.poll_command().is_some() && links.record_activity(now, connection)
        });
        tick_times_ms.collect()
    }

    #[test]
    fn probes_for_an_unanswered_request_start_late_and_back_off_until_more_work_waits() {
        assert_eq!(list_probe_times(0), [750, 4750, 14_250, 24_250, 34_250]);
        assert_eq!(
            list_probe_times(20_000)[2..],
            [14_250, 20_000, 30_000, 40_000]
        );
    }
}
