//! A registrar's part in keeping a channel's encoders from releasing the same sequences.
//!
//! It notes who has renewed a lease, and stores a takeover only while no other encoder has one. Both are in memory
//! only: a takeover's broadcast record follows within seconds, and is durable.

use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelId, Delegated, EncoderNotice, Rejection};
use gust_wire::{
    ConnectionId, ENCODER_LEASE_DURATION, IngestMessage, Instant, LeaseAction, LeaseRequest,
};
use rustc_hash::FxHashMap;

use crate::context::Context;

/// Channels with several encoders. At the limit, the one whose leases expired first is dropped.
const MAX_CHANNEL_COUNT: usize = 2048;
/// An encoder, its restarts and its standbys.
const MAX_LEASE_COUNT: usize = 8;
/// The latest takeovers of a channel. One has no record if its encoder was cut off at once, and then matters until
/// the encoder before it returns.
const MAX_TAKEOVER_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct EncoderLeases {
    channels: FxHashMap<ChannelId, ChannelLeases>,
    /// The channel of each connection that has renewed a lease.
    connections: FxHashMap<ConnectionId, ChannelId>,
    /// When the leases that are not in `channels` have expired: those of the previous run, and those without room.
    recovered_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct ChannelLeases {
    /// By ascending expiry.
    leases: Vec<Lease>,
    takeovers: Vec<Delegated<EncoderNotice>>,
    /// The table's `recovered_at` when the channel entered it.
    recovered_at: Instant,
}

#[derive(Debug)]
struct Lease {
    encoder_id: u64,
    connection: ConnectionId,
    key_serial: u64,
    expires_at: Instant,
}

impl EncoderLeases {
    /// Notes that the relay runs at `now`.
    pub fn record_start(&mut self, now: Instant) {
        (self.recovered_at).get_or_insert(now + ENCODER_LEASE_DURATION);
    }

    /// Returns whether `connection` has renewed one of a channel's latest leases.
    pub fn is_holder(&self, connection: ConnectionId) -> bool {
        (self.connections.get(&connection))
            .and_then(|channel| self.channels.get(channel))
            .is_some_and(|entry| (entry.leases.iter()).any(|lease| lease.connection == connection))
    }

    /// The lease itself stays, since its holder may not know of the close.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// Answers `request`, unless its sender has proved no key, or other registrars may have a quorum beyond a partition.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: LeaseRequest,
    ) -> Result<(), Rejection> {
        let (now, channel) = (context.now.instant, request.channel);
        let (control, keys) = (&context.control, &context.publisher_keys);
        if !keys.has_proof(connection, channel)
            || !control.is_admitted(channel)
            || !control.is_on_quorum_side(context.now, channel)
        {
            return Ok(());
        }
        if !self.reserve_channel(now, channel) {
            // A full table prevents takeovers, and stops no running encoder.
            self.recovered_at = Some(now + ENCODER_LEASE_DURATION);
            let answer = IngestMessage::Leases {
                channel,
                is_leased: true,
                takeovers: Vec::new(),
            };
            context.outbox.send_control(connection, answer);
            return Ok(());
        }
        // A revoked or expired key only reads, so that it cannot prevent a takeover.
        let min_sequence = (context.now.unix_ms / 1000).saturating_sub(CLOCK_TOLERANCE_SECONDS);
        let key_serial = (keys.get_serial(control, connection, channel))
            .filter(|_| !keys.is_expired(connection, min_sequence));
        let floor = control.records().floor(channel);
        let entry = self
            .channels
            .entry(channel)
            .or_insert_with(|| ChannelLeases {
                recovered_at: self.recovered_at.unwrap_or(now + ENCODER_LEASE_DURATION),
                ..ChannelLeases::default()
            });
        let is_leased = now < entry.recovered_at
            || entry.leases.iter().any(|lease| {
                lease.encoder_id != request.encoder_id
                    && lease.key_serial >= floor
                    && now < lease.expires_at
            });
        let is_renewed = match request.action {
            LeaseAction::Renew => true,
            LeaseAction::TakeOver(notice) if !is_leased && key_serial.is_some() => {
                if !entry.takeovers.contains(&notice) {
                    notice.verify_notice(channel, control.network_id())?;
                    push_bounded(&mut entry.takeovers, *notice, MAX_TAKEOVER_COUNT);
                }
                true
            }
            LeaseAction::TakeOver(_) | LeaseAction::Query => false,
        };
        if let Some(key_serial) = key_serial.filter(|_| is_renewed) {
            (entry.leases).retain(|lease| lease.encoder_id != request.encoder_id);
            let lease = Lease {
                encoder_id: request.encoder_id,
                connection,
                key_serial,
                expires_at: now + ENCODER_LEASE_DURATION,
            };
            push_bounded(&mut entry.leases, lease, MAX_LEASE_COUNT);
            self.connections.insert(connection, channel);
        }
        let takeovers = entry.takeovers.iter().filter(|notice| {
            notice.encoder_id != request.encoder_id
                && notice.stated_sequence >= request.min_sequence
        });
        let answer = IngestMessage::Leases {
            channel,
            is_leased: is_leased || key_serial.is_none(),
            takeovers: takeovers.cloned().collect(),
        };
        context.outbox.send_control(connection, answer);
        Ok(())
    }

    /// Returns whether the table has room for `channel`. It never drops a running lease.
    fn reserve_channel(&mut self, now: Instant, channel: ChannelId) -> bool {
        if self.channels.len() < MAX_CHANNEL_COUNT || self.channels.contains_key(&channel) {
            return true;
        }
        let expiries = (self.channels.iter())
            .map(|(&other, entry)| (entry.leases.last().map(|lease| lease.expires_at), other));
        (expiries.min())
            .filter(|(expires_at, _)| *expires_at <= Some(now))
            .is_some_and(|(_, oldest)| self.channels.remove(&oldest).is_some())
    }
}

fn push_bounded<T>(items: &mut Vec<T>, item: T, max_count: usize) {
    items.push(item);
    items.drain(..items.len().saturating_sub(max_count));
}
