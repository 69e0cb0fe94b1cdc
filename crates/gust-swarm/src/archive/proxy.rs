//! Tunnels through which a client that reaches only this relay fetches from the holders.
//!
//! The client chooses the holders and verifies their answers. The relay dials only roster members
//! and forwards only fetch messages. A `Get` waits here until memory for its answer is reserved.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{MAX_PART_LENGTH, MAX_PARTS_PER_SEGMENT, RelayId};
use gust_wire::{
    ArchiveMessage, ConnectionId, Contact, FetchMessage, Instant, MAX_PENDING_GETS, Outbox,
    Priority, TokenBucket, measure_frame,
};

use super::environment::{ArchiveEvent, Environment};
use super::serve::{CHECKPOINT_BYTES, CONTENDED_READER_TIMEOUT};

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
/// The longest frame of a part.
const MAX_PART_BYTES: u64 = MAX_PART_LENGTH as u64 + 1024;
/// The parts that a segment is assumed to have if its holder has listed none: a second of the default length.
const DEFAULT_PART_COUNT: u16 = 20;
/// A client whose request waits is sent `Busy` this often.
const BUSY_INTERVAL: Duration = Duration::from_secs(1);

/// The client's connection and the holder.
type TunnelKey = (ConnectionId, RelayId);

#[derive(Debug)]
pub(super) struct Proxy {
    tunnels: BTreeMap<TunnelKey, Tunnel>,
    keys: BTreeMap<ConnectionId, TunnelKey>,
    /// The sum of [`Tunnel::measure_memory`].
    memory_bytes: u64,
    /// The tunnels whose next `Get` waits for memory, longest first.
    waiting: VecDeque<TunnelKey>,
    /// The most parts in a segment that each holder has listed to each client.
    part_counts: BTreeMap<TunnelKey, u16>,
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
    /// The requests that were forwarded, and are not fully answered.
    pending_request_count: usize,
    /// The `Get` requests that are not yet forwarded, with their IDs.
    queue: VecDeque<(u32, ArchiveMessage)>,
    /// The ID of each forwarded `Get`, and the bytes that its answer may yet take.
    reservations: VecDeque<(u32, u64)>,
    /// The `Get` to which the latest part belonged.
    current_request: Option<u32>,
    /// When it began to hold memory, its client last acknowledged, or a part ended a wait for the holder.
    progressed_at: Instant,
    notified_at: Instant,
    forwarded_bytes: u64,
    acknowledged_bytes: u64,
    checkpoints: VecDeque<Checkpoint>,
}

/// A `Sent` to the client. A forwarded one gets a new token, since the holder could reveal its own to the client.
#[derive(Debug)]
struct Checkpoint {
    token: u64,
    upstream_token: Option<u64>,
    forwarded_bytes: u64,
}

impl Default for Proxy {
    fn default() -> Self {
        Self {
            tunnels: BTreeMap::new(),
            keys: BTreeMap::new(),
            memory_bytes: 0,
            waiting: VecDeque::new(),
            part_counts: BTreeMap::new(),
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
        (self
            .part_counts
            .extract_if(get_client_keys(connection), |_, _| true))
        .for_each(drop);
        let keys = self
            .keys
            .get(&connection)
            .map_or(get_client_keys(connection), |&key| key..=key);
        self.tunnels
            .range_mut(keys)
            .for_each(|(_, tunnel)| tunnel.closes_at = Instant::default());
    }

    /// Closes expired tunnels, and tells the clients whose requests wait that the relay is busy.
    pub fn handle_tick(&mut self, environment: &mut Environment) {
        let now = environment.now.instant;
        self.close_expired(environment);
        self.resume_waiting(environment);
        self.evict_silent_tunnels(environment);
        for (&(client, relay), tunnel) in &mut self.tunnels {
            if !tunnel.queue.is_empty() && now - tunnel.notified_at >= BUSY_INTERVAL {
                tunnel.notified_at = now;
                if !tunnel.is_reply_due && !tunnel.is_transferring() {
                    tunnel.closes_at = now + IDLE_TIMEOUT;
                }
                let message = Box::new(FetchMessage::Busy {});
                (environment.outbox)
                    .send_control(client, ArchiveMessage::Proxied { relay, message });
            }
        }
    }

    /// Makes room for the waiting requests, as a holder does: the tunnels that have fallen silent last give way.
    fn evict_silent_tunnels(&mut self, environment: &mut Environment) {
        let (now, budgets) = (environment.now.instant, &environment.budgets);
        let silent = self.tunnels.iter().filter(|(_, tunnel)| {
            tunnel.is_transferring()
                && now >= budgets.extend_deadline(tunnel.progressed_at + CONTENDED_READER_TIMEOUT)
        });
        let mut silent = Vec::from_iter(
            silent.map(|(&key, tunnel)| (tunnel.progressed_at, key, tunnel.measure_memory())),
        );
        silent.sort_unstable();
        let mut silent_bytes: u64 = silent.iter().map(|&(.., length)| length).sum();
        while silent_bytes > get_memory_limit(environment) / 4 * 3
            && !self.waiting.is_empty()
            && let Some((_, key, length)) = silent.pop()
        {
            silent_bytes -= length;
            self.evict_tunnel(environment, key);
            self.resume_waiting(environment);
        }
    }

    /// Only the end of the client's connection frees what it has not read.
    fn evict_tunnel(&mut self, environment: &mut Environment, key: TunnelKey) {
        if self.tunnels.get(&key).is_some_and(|tunnel| {
            !tunnel.checkpoints.is_empty() || tunnel.unacknowledged_bytes() > MAX_PART_BYTES
        }) {
            (environment.events).push_back(ArchiveEvent::Unresponsive(key.0));
        }
        environment.outbox.send_control(key.0, ArchiveMessage::Busy);
        self.close_tunnel(environment.outbox, key);
    }

    fn resume_waiting(&mut self, environment: &mut Environment) {
        while let Some(&key) = self.waiting.front()
            && self.forward_get(environment, key, get_memory_limit(environment))
        {
            self.waiting.pop_front();
        }
    }

    /// Above a quarter of the limit each tunnel gets one segment at a time, so that all take turns.
    fn forward_queued(&mut self, environment: &mut Environment, key: TunnelKey) {
        self.resume_waiting(environment);
        while let Some(tunnel) = self.tunnels.get(&key).filter(|it| !it.queue.is_empty()) {
            if !tunnel.is_transferring() {
                if self.waiting.contains(&key) {
                    return;
                }
                self.waiting.push_back(key);
                self.resume_waiting(environment);
            } else if !self.waiting.is_empty()
                || !self.forward_get(environment, key, get_memory_limit(environment) / 4)
            {
                return;
            }
        }
    }

    /// Forwards the next `Get` of a tunnel, if it has one. Returns false if its answer could exceed `limit` bytes in all.
    fn forward_get(&mut self, environment: &mut Environment, key: TunnelKey, limit: u64) -> bool {
        let Some(tunnel) = self.tunnels.get_mut(&key).filter(|it| !it.queue.is_empty()) else {
            return true;
        };
        let part_count = self.part_counts.get(&key).unwrap_or(&DEFAULT_PART_COUNT);
        let length = u64::from(*part_count) * MAX_PART_BYTES;
        // Silent tunnels may keep three quarters, so a larger segment starts once a quarter is free.
        if self.memory_bytes + length.min(get_memory_limit(environment) / 4) > limit {
            return false;
        }
        if !tunnel.is_transferring() {
            tunnel.progressed_at = environment.now.instant;
        }
        if let Some((request, message)) = tunnel.queue.pop_front() {
            self.memory_bytes += length;
            tunnel.reservations.push_back((request, length));
            tunnel.pending_request_count += 1;
            environment.outbox.send_control(tunnel.upstream, message);
        }
        true
    }

    fn close_expired(&mut self, environment: &mut Environment) {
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
                if !self.tunnels[&evicted_key].is_idle() {
                    (environment.outbox).send_control(evicted_key.0, ArchiveMessage::Busy);
                }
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
                    queue: VecDeque::new(),
                    reservations: VecDeque::new(),
                    current_request: None,
                    progressed_at: environment.now.instant,
                    notified_at: environment.now.instant,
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
        self.waiting.retain(|&other| other != key);
        self.memory_bytes -= tunnel.measure_memory();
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
            self.memory_bytes -= checkpoint.forwarded_bytes - tunnel.acknowledged_bytes;
            tunnel.acknowledged_bytes = checkpoint.forwarded_bytes;
            tunnel.progressed_at = environment.now.instant;
            if !tunnel.is_reply_due && tunnel.progressed_at < tunnel.closes_at {
                tunnel.closes_at = tunnel.progressed_at + IDLE_TIMEOUT;
            }
            if let Some(token) = checkpoint.upstream_token {
                (environment.outbox)
                    .send_control(tunnel.upstream, ArchiveMessage::Received { token });
            }
            self.forward_queued(environment, key);
        }
    }

    fn cancel_request(
        &mut self,
        outbox: &mut Outbox,
        key @ (client, relay): TunnelKey,
        request: u32,
    ) {
        let Some(tunnel) = self.tunnels.get_mut(&key).filter(|it| !it.is_idle()) else {
            return;
        };
        match tunnel.queue.iter().position(|queued| queued.0 == request) {
            Some(index) => {
                tunnel.queue.remove(index);
                let message = Box::new(FetchMessage::NotHeld { request });
                outbox.send_control(client, ArchiveMessage::Proxied { relay, message });
            }
            None => outbox.send_control(tunnel.upstream, ArchiveMessage::CancelGet { request }),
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
            ArchiveMessage::CancelGet { request } => {
                return self.cancel_request(environment.outbox, (client, relay), request);
            }
            _ => return,
        };
        let is_allowed = (environment.placement).is_permitted(environment.control, channel)
            && environment.control.records().roster().get(relay).is_some();
        if is_allowed
            && let Some(tunnel) = self.get_or_dial(environment, (client, relay))
            && tunnel.pending_request_count + tunnel.queue.len() < MAX_PENDING_GETS
        {
            if !tunnel.is_reply_due {
                tunnel.is_reply_due = matches!(message, ArchiveMessage::List { .. });
                let timeout = if tunnel.is_reply_due {
                    REPLY_TIMEOUT
                } else {
                    IDLE_TIMEOUT
                };
                tunnel.closes_at = environment.now.instant + timeout;
            }
            if let ArchiveMessage::Get { request, .. } = message {
                tunnel.queue.push_back((request, message));
                return self.forward_queued(environment, (client, relay));
            }
            tunnel.pending_request_count += 1;
            environment.outbox.send_control(tunnel.upstream, message);
        } else {
            // Otherwise the client would take the holder for unreachable.
            if is_allowed
                && self.tunnels.range(get_client_keys(client)).count() < MAX_TUNNELS_PER_CLIENT
            {
                environment
                    .outbox
                    .send_control(client, ArchiveMessage::Busy);
            }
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
        let Some(&key) = self.keys.get(&upstream) else {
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
        let listed = match &message {
            FetchMessage::Listing(listing) => &listing.segments[..],
            FetchMessage::Stored { id, .. } => std::slice::from_ref(id),
            _ => &[],
        };
        if let Some(last_part) = listed.iter().map(|id| id.last_part).max() {
            let part_count = self.part_counts.entry(key).or_default();
            *part_count = (last_part.min(MAX_PARTS_PER_SEGMENT - 1) + 1).max(*part_count);
        }
        let (limit, memory_bytes) = (get_memory_limit(environment), tunnel.measure_memory());
        let is_part = matches!(message, FetchMessage::Data { .. });
        tunnel.send_reply(environment, key, message, self.memory_bytes > limit / 4);
        let is_unreserved = tunnel.measure_memory() > memory_bytes;
        self.memory_bytes = self.memory_bytes + tunnel.measure_memory() - memory_bytes;
        if tunnel.unacknowledged_bytes() > MAX_TUNNEL_BYTES {
            self.close_tunnel(environment.outbox, key);
        } else if is_part && is_unreserved && self.memory_bytes > limit {
            self.evict_tunnel(environment, key);
        }
        self.forward_queued(environment, key);
    }
}

impl Tunnel {
    /// Accounts for an answer of the holder, and passes it to the client. If memory `is_scarce`, the client
    /// also acknowledges parts, which frees theirs and shows that it is only slow.
    fn send_reply(
        &mut self,
        environment: &mut Environment,
        (client, relay): TunnelKey,
        mut message: FetchMessage,
        is_scarce: bool,
    ) {
        self.pending_request_count -= usize::from(!matches!(
            message,
            FetchMessage::Data { .. } | FetchMessage::Busy {} | FetchMessage::Stored { .. }
        ));
        let (mut priority, mut request) = (Priority::Bulk, None);
        match &mut message {
            FetchMessage::Data { request: id, .. } => {
                (request, self.current_request) = (Some(*id), Some(*id));
                if self.checkpoints.is_empty() {
                    self.progressed_at = environment.now.instant;
                }
            }
            FetchMessage::Sent { token } => {
                let finished = self.current_request.take();
                self.reservations.retain(|it| Some(it.0) != finished);
                *token = self.add_checkpoint(environment.rng, Some(*token));
            }
            FetchMessage::NotHeld { request } => self.reservations.retain(|it| it.0 != *request),
            FetchMessage::Listing(listing)
                if listing.segments.len() <= MAX_URGENT_LISTING_LENGTH =>
            {
                priority = Priority::Control;
            }
            _ => {}
        }
        if self.pending_request_count == 0 {
            self.reservations.clear();
        }
        let wrap_message = |message| {
            ArchiveMessage::Proxied {
                relay,
                message: Box::new(message),
            }
            .into()
        };
        let is_checkpoint = matches!(message, FetchMessage::Sent { .. });
        let message = wrap_message(message);
        let length = measure_frame(&message) as u64;
        environment.outbox.send(client, message, priority);
        if let Some((_, reserved)) = (self.reservations.iter_mut()).find(|it| Some(it.0) == request)
        {
            *reserved = reserved.saturating_sub(length);
        }
        self.forwarded_bytes += length * u64::from(!is_checkpoint);
        let checked_bytes =
            (self.checkpoints.back()).map_or(self.acknowledged_bytes, |it| it.forwarded_bytes);
        if is_scarce && self.forwarded_bytes - checked_bytes >= CHECKPOINT_BYTES {
            let token = self.add_checkpoint(environment.rng, None);
            (environment.outbox).send(
                client,
                wrap_message(FetchMessage::Sent { token }),
                Priority::Bulk,
            );
        }
    }

    /// Returns the token with which the client acknowledges all bytes so far.
    fn add_checkpoint(&mut self, rng: &mut fastrand::Rng, upstream_token: Option<u64>) -> u64 {
        let token = rng.u64(..);
        self.checkpoints.push_back(Checkpoint {
            token,
            upstream_token,
            forwarded_bytes: self.forwarded_bytes,
        });
        token
    }

    fn is_idle(&self) -> bool {
        self.pending_request_count == 0 && self.queue.is_empty() && self.checkpoints.is_empty()
    }

    /// Returns whether a segment is on its way from the holder or to the client.
    fn is_transferring(&self) -> bool {
        !self.reservations.is_empty() || !self.checkpoints.is_empty()
    }

    /// Returns the bytes that it holds in the client's send queue, or has reserved.
    fn measure_memory(&self) -> u64 {
        self.unacknowledged_bytes() + self.reservations.iter().map(|it| it.1).sum::<u64>()
    }

    fn unacknowledged_bytes(&self) -> u64 {
        self.forwarded_bytes - self.acknowledged_bytes
    }
}

fn get_client_keys(client: ConnectionId) -> RangeInclusive<TunnelKey> {
    (client, RelayId([0; 32]))..=(client, RelayId([u8::MAX; 32]))
}

fn get_memory_limit(environment: &Environment) -> u64 {
    environment.catalog.max_read_bytes() / 2
}
