//! Tunnels through which a client that reaches only this relay fetches from the holders.
//!
//! The client chooses the holders and verifies their answers. The relay dials only roster members
//! and forwards only fetch messages.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::RelayId;
use gust_wire::{
    ArchiveMessage, ConnectionId, Contact, FetchMessage, Instant, MAX_PENDING_GETS, Outbox,
    Priority, TokenBucket, measure_frame,
};

use super::environment::{ArchiveEvent, Environment};

/// The 20 ranks of a wide search, and the holders of one record.
const MAX_TUNNELS_PER_CLIENT: usize = 36;
/// Each tunnel is an outbound connection. At most twice as many are opened in a second.
const MAX_TUNNELS: usize = 256;
/// The first dials of each client that may use [`Proxy::reserve_budget`].
const RESERVED_DIAL_COUNT: u64 = 8;
/// More than an honest holder leaves unacknowledged: its window of 8 MiB and the largest segment.
const MAX_TUNNEL_BYTES: u64 = 28 << 20;
/// A tunnel whose client sends nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A tunnel whose holder owes a listing and sends nothing for this long is closed, just before the
/// client gives up. Its next request then dials anew, instead of waiting out TCP's backoff.
const REPLY_TIMEOUT: Duration = Duration::from_millis(2500);
/// A listing of up to this many segments overtakes media, so that the client's requests reach the
/// holders while this relay's uplink is still busy.
const MAX_URGENT_LISTING_LENGTH: usize = 128;

/// The client's connection and the holder.
type TunnelKey = (ConnectionId, RelayId);

#[derive(Debug)]
pub(super) struct Proxy {
    tunnels: BTreeMap<TunnelKey, Tunnel>,
    keys: BTreeMap<ConnectionId, TunnelKey>,
    unacknowledged_bytes: u64,
    dial_budget: TokenBucket,
    /// For when `dial_budget` is empty. The more a client has dialled, the more it must leave of this.
    reserve_budget: TokenBucket,
    dial_counts: BTreeMap<ConnectionId, u64>,
}

#[derive(Debug)]
struct Tunnel {
    upstream: ConnectionId,
    closes_at: Instant,
    /// Further requests do not postpone `closes_at` until the holder has sent something.
    is_reply_due: bool,
    pending_request_count: usize,
    forwarded_bytes: u64,
    acknowledged_bytes: u64,
    checkpoints: VecDeque<Checkpoint>,
}

/// A forwarded `Sent`. It gets a new token, since the holder could reveal its own to the client.
#[derive(Debug)]
struct Checkpoint {
    token: u64,
    upstream_token: u64,
    forwarded_bytes: u64,
}

impl Default for Proxy {
    fn default() -> Self {
        Self {
            tunnels: BTreeMap::new(),
            keys: BTreeMap::new(),
            unacknowledged_bytes: 0,
            dial_budget: TokenBucket::new(MAX_TUNNELS as u64, MAX_TUNNELS as u64),
            reserve_budget: TokenBucket::new(MAX_TUNNELS as u64, MAX_TUNNELS as u64),
            dial_counts: BTreeMap::new(),
        }
    }
}

impl Proxy {
    pub fn is_dialled(&self, connection: ConnectionId) -> bool {
        self.keys.contains_key(&connection)
    }

    /// Marks the tunnels that use `connection` for [`Self::close_expired`].
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.dial_counts.remove(&connection);
        let keys = self
            .keys
            .get(&connection)
            .map_or(get_client_keys(connection), |&key| key..=key);
        self.tunnels
            .range_mut(keys)
            .for_each(|(_, tunnel)| tunnel.closes_at = Instant::default());
    }

    pub fn close_expired(&mut self, environment: &mut Environment) {
        let expired = self
            .tunnels
            .iter()
            .filter(|(_, tunnel)| environment.now.instant >= tunnel.closes_at);
        for key in expired.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.close_tunnel(environment.outbox, key);
        }
    }

    fn get_or_dial(
        &mut self,
        environment: &mut Environment,
        key: TunnelKey,
    ) -> Option<&mut Tunnel> {
        if self
            .tunnels
            .get(&key)
            .is_none_or(|tunnel| environment.now.instant >= tunnel.closes_at)
        {
            let holder = environment.control.records().roster().get(key.1)?;
            self.close_expired(environment);
            let evicted_key = match self.tunnels.len() >= MAX_TUNNELS {
                true => Some(self.choose_evicted_tunnel(key.0)?),
                false => None,
            };
            if self.tunnels.range(get_client_keys(key.0)).count() >= MAX_TUNNELS_PER_CLIENT
                || !self.try_acquire_dial(environment.now.instant, key.0)
            {
                return None;
            }
            if let Some(evicted_key) = evicted_key {
                self.close_tunnel(environment.outbox, evicted_key);
            }
            let upstream = environment.outbox.connect(Contact::from_relay(holder));
            self.keys.insert(upstream, key);
            let closes_at = environment.now.instant + IDLE_TIMEOUT;
            self.tunnels.insert(
                key,
                Tunnel {
                    upstream,
                    closes_at,
                    is_reply_due: false,
                    pending_request_count: 0,
                    forwarded_bytes: 0,
                    acknowledged_bytes: 0,
                    checkpoints: VecDeque::new(),
                },
            );
        }
        self.tunnels.get_mut(&key)
    }

    fn try_acquire_dial(&mut self, now: Instant, client: ConnectionId) -> bool {
        let dial_count = self.dial_counts.entry(client).or_default();
        let reserved_count = *dial_count * MAX_TUNNELS as u64 / RESERVED_DIAL_COUNT;
        let is_allowed = self.dial_budget.try_acquire(now, 1)
            || *dial_count < RESERVED_DIAL_COUNT
                && self.reserve_budget.available_at(reserved_count) <= now
                && self.reserve_budget.try_acquire(now, 1);
        *dial_count += u64::from(is_allowed);
        is_allowed
    }

    /// Returns an idle tunnel, or else one of the client with the most, if it has more than `client` would.
    fn choose_evicted_tunnel(&self, client: ConnectionId) -> Option<TunnelKey> {
        if let Some((&key, _)) = self.tunnels.iter().find(|(_, tunnel)| tunnel.is_idle()) {
            return Some(key);
        }
        let keys: Vec<_> = self.tunnels.keys().copied().collect();
        let largest = keys
            .chunk_by(|left, right| left.0 == right.0)
            .max_by_key(|keys| keys.len())?;
        (largest.len() > self.tunnels.range(get_client_keys(client)).count() + 1)
            .then_some(largest[0])
    }

    /// An idle tunnel closes without notice, and the client's next request reopens it.
    fn close_tunnel(&mut self, outbox: &mut Outbox, key @ (client, relay): TunnelKey) {
        let Some(tunnel) = self.tunnels.remove(&key) else {
            return;
        };
        self.keys.remove(&tunnel.upstream);
        self.unacknowledged_bytes -= tunnel.unacknowledged_bytes();
        outbox.close(tunnel.upstream);
        if !tunnel.is_idle() {
            outbox.send(
                client,
                ArchiveMessage::ProxyFailed { relay },
                Priority::Bulk,
            );
        }
    }

    fn acknowledge_segment(&mut self, environment: &mut Environment, key: TunnelKey, token: u64) {
        if let Some(tunnel) = self.tunnels.get_mut(&key)
            && let Some(checkpoint) = tunnel
                .checkpoints
                .pop_front_if(|checkpoint| checkpoint.token == token)
        {
            self.unacknowledged_bytes -= checkpoint.forwarded_bytes - tunnel.acknowledged_bytes;
            tunnel.acknowledged_bytes = checkpoint.forwarded_bytes;
            environment.outbox.send_control(
                tunnel.upstream,
                ArchiveMessage::Received {
                    token: checkpoint.upstream_token,
                },
            );
        }
    }

    pub fn forward_request(
        &mut self,
        environment: &mut Environment,
        client: ConnectionId,
        relay: RelayId,
        message: ArchiveMessage,
    ) {
        let channel = match message {
            ArchiveMessage::List { channel, .. } | ArchiveMessage::Get { channel, .. } => channel,
            ArchiveMessage::Received { token } => {
                return self.acknowledge_segment(environment, (client, relay), token);
            }
            ArchiveMessage::CancelGet { .. } => {
                if let Some(tunnel) = self
                    .tunnels
                    .get(&(client, relay))
                    .filter(|tunnel| !tunnel.is_idle())
                {
                    environment.outbox.send_control(tunnel.upstream, message);
                }
                return;
            }
            _ => return,
        };
        if environment
            .placement
            .is_permitted(environment.control, channel)
            && let Some(tunnel) = self.get_or_dial(environment, (client, relay))
            && tunnel.pending_request_count < MAX_PENDING_GETS
        {
            tunnel.pending_request_count += 1;
            if !tunnel.is_reply_due {
                tunnel.is_reply_due = matches!(message, ArchiveMessage::List { .. });
                let timeout = if tunnel.is_reply_due {
                    REPLY_TIMEOUT
                } else {
                    IDLE_TIMEOUT
                };
                tunnel.closes_at = environment.now.instant + timeout;
            }
            environment.outbox.send_control(tunnel.upstream, message);
        } else {
            environment
                .outbox
                .send_control(client, ArchiveMessage::ProxyFailed { relay });
        }
    }

    pub fn forward_reply(
        &mut self,
        environment: &mut Environment,
        upstream: ConnectionId,
        message: ArchiveMessage,
    ) {
        let Some(&key @ (client, relay)) = self.keys.get(&upstream) else {
            return;
        };
        let Some(tunnel) = self.tunnels.get_mut(&key).filter(|tunnel| {
            tunnel.pending_request_count > 0 || matches!(message, ArchiveMessage::Stored { .. })
        }) else {
            return;
        };
        if std::mem::take(&mut tunnel.is_reply_due) && environment.now.instant < tunnel.closes_at {
            tunnel.closes_at = environment.now.instant + IDLE_TIMEOUT;
        }
        let Ok(message) = FetchMessage::try_from(message) else {
            return;
        };
        let (message, priority) = tunnel.convert_reply(relay, message, environment.rng);
        let message = message.into();
        let length = measure_frame(&message) as u64;
        tunnel.forwarded_bytes += length;
        self.unacknowledged_bytes += length;
        environment.outbox.send(client, message, priority);
        if tunnel.unacknowledged_bytes() > MAX_TUNNEL_BYTES {
            self.close_tunnel(environment.outbox, key);
        } else if self.unacknowledged_bytes > environment.catalog.max_read_bytes() / 2
            && let Some((&key, _)) = self
                .tunnels
                .iter()
                .max_by_key(|(_, tunnel)| tunnel.unacknowledged_bytes())
        {
            self.close_tunnel(environment.outbox, key);
            environment
                .events
                .push_back(ArchiveEvent::Unresponsive(key.0));
        }
    }
}

impl Tunnel {
    /// Accounts for an answer of the holder `relay`, and returns it as the client receives it.
    fn convert_reply(
        &mut self,
        relay: RelayId,
        mut message: FetchMessage,
        rng: &mut fastrand::Rng,
    ) -> (ArchiveMessage, Priority) {
        self.pending_request_count -= usize::from(!matches!(
            message,
            FetchMessage::Data { .. } | FetchMessage::Busy {} | FetchMessage::Stored { .. }
        ));
        let mut priority = Priority::Bulk;
        match &mut message {
            FetchMessage::Sent { token } => {
                let upstream_token = std::mem::replace(token, rng.u64(..));
                self.checkpoints.push_back(Checkpoint {
                    token: *token,
                    upstream_token,
                    forwarded_bytes: self.forwarded_bytes,
                });
            }
            FetchMessage::Listing(listing)
                if listing.segments.len() <= MAX_URGENT_LISTING_LENGTH =>
            {
                priority = Priority::Control;
            }
            _ => {}
        }
        let message = Box::new(message);
        (ArchiveMessage::Proxied { relay, message }, priority)
    }

    fn is_idle(&self) -> bool {
        self.pending_request_count == 0 && self.checkpoints.is_empty()
    }

    fn unacknowledged_bytes(&self) -> u64 {
        self.forwarded_bytes - self.acknowledged_bytes
    }
}

fn get_client_keys(client: ConnectionId) -> RangeInclusive<TunnelKey> {
    (client, RelayId([0; 32]))..=(client, RelayId([u8::MAX; 32]))
}
