//! Live delivery: payloads to one home, headers to the others, and failover between them.

mod entry;
mod failover;
mod hedging;
mod requests;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{HOME_COUNT, Link, MAX_PART_LENGTH, Part, Position, RelayId, SignedHeader};
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};

use self::entry::{Entry, Transfer, TransferKind, judge_forwarding};
use self::hedging::HedgeLimit;
use self::uplink::{UplinkEstimate, compute_rate};
use super::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, Homes};
use super::push_home::{Forwarding, PushHome, RECOVERY_ROUND_TRIP_COUNT, rank_candidate};
use crate::disk::measure_part;

/// Older parts can no longer play live. They reach the relays from the spool instead.
const PART_LIFETIME: Duration = Duration::from_secs(5);
/// Unacknowledged bytes that are always allowed: a keyframe part of a 20 Mbit/s stream.
const MIN_WINDOW_BYTES: usize = 512 * 1024;
/// Above that, the window is what the push home acknowledged in this time, which exceeds a
/// round trip. A backlog then waits in the input queue instead of in a socket.
const WINDOW_DURATION: Duration = Duration::from_millis(400);
/// Longest that a header waits for its payload to reach the front of the push home's queue.
const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(400);
/// Time in which the homes swap one copy of a part. A further copy is sent only after it.
const COPY_INTERVAL: Duration = Duration::from_millis(200);
/// A requested copy that is unacknowledged after this long no longer holds back the others.
const COPY_TIMEOUT: Duration = Duration::from_millis(600);
/// A first acknowledgement later than this exceeds a long round trip with one retransmission.
const SATURATION_DELAY: Duration = Duration::from_millis(600);
/// A push home on trial gets the parts up to this age, which leaves the uplink free to test the others.
const TRIAL_BACKLOG: Duration = Duration::from_millis(400);
/// Interval between the pings that measure the push home's round trip. It is no multiple of a usual
/// part duration, so that some pings find the uplink empty.
const PING_INTERVAL: Duration = Duration::from_millis(730);
/// Streams for which the uplink must have room first: the push, and the copies that homes request.
const RESERVED_STREAM_COUNT: u64 = 2;

/// The recent parts, and who holds them.
#[derive(Debug, Default)]
pub(super) struct Delivery {
    entries: VecDeque<Entry>,
    push_home: Option<PushHome>,
    /// When the window was last found full.
    window_full_at: Option<Instant>,
    is_window_full: bool,
    hedge_limit: HedgeLimit,
    pub uplink: UplinkEstimate,
}

impl Delivery {
    pub fn add_part(&mut self, now: Instant, part: Part, homes: &Homes, outbox: &mut Outbox) {
        // A substitute stores nothing until this link has been the first to deliver a header, and a
        // small payload would reach it sooner through the other homes.
        if part.header.position.part == 0 && part.payload.len() < MAX_PART_LENGTH / 4 {
            for home in homes
                .iter_accepted()
                .filter(|home| home.is_substitute() && !home.has_sent_receipt)
            {
                outbox.send(
                    home.connection,
                    LiveMessage::Header(part.header.clone()),
                    Priority::Relay,
                );
            }
        }
        self.hedge_limit.refill_budget(measure_part(&part));
        self.entries.push_back(Entry::new(now, part));
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.entries
            .retain(|entry| entry.part.header.serial() >= floor);
    }

    /// Returns whether new payloads should wait. In an outage they do not: they go to the spool.
    pub fn is_congested(&self) -> bool {
        self.is_window_full
    }

    /// Returns whether parts wait for the uplink.
    pub fn is_behind(&self) -> bool {
        self.push_home.as_ref().is_some_and(PushHome::is_behind)
    }

    /// Returns whether parts reach a home, but late. The uplink is then the likely bottleneck, and
    /// each further connection would add to its load.
    pub fn is_saturated(&self, now: Instant) -> bool {
        let mut held = self
            .entries
            .iter()
            .filter_map(|entry| Some((entry.signed_at, entry.held_since?)));
        held.next_back().is_some_and(|(signed_at, held_since)| {
            held_since - signed_at >= SATURATION_DELAY && now - held_since < ACKNOWLEDGEMENT_TIMEOUT
        })
    }

    /// Returns the bytes per second that the uplink carries beyond the needs of live delivery.
    pub fn estimate_spare_rate(&self, now: Instant) -> u64 {
        self.uplink
            .get_rate()
            .saturating_sub(RESERVED_STREAM_COUNT * self.measure_stream_rate(now))
    }

    /// Returns the bytes signed per second.
    pub fn measure_stream_rate(&self, now: Instant) -> u64 {
        let byte_count: u64 = self
            .entries
            .iter()
            .map(|entry| measure_part(&entry.part))
            .sum();
        let duration = now - self.entries.front().map_or(now, |entry| entry.signed_at);
        byte_count * 1000 / (duration.as_millis() as u64).max(1000)
    }

    pub fn find_header(&self, position: Position) -> Option<&SignedHeader> {
        self.find_index(position)
            .map(|index| &self.entries[index].part.header)
    }

    pub fn oldest_position(&self) -> Option<Position> {
        self.entries.front().map(|entry| entry.part.header.position)
    }

    /// Returns when the header `link` was signed, if it is a recent one of this publisher.
    pub fn find_signing_time(&self, link: Link) -> Option<Instant> {
        self.find_entry(link).map(|entry| entry.signed_at)
    }

    /// Returns whether `home` has yet to acknowledge the recent part `link`, which an honest relay
    /// does before it stores the part.
    pub fn is_unacknowledged(&self, home: &Home, link: Link) -> bool {
        self.find_entry(link).is_some_and(|entry| {
            home.accepted_at <= Some(entry.signed_at) && !entry.holders.contains(&home.connection)
        })
    }

    pub fn handle_acknowledgement(&mut self, now: Instant, home: &mut Home, position: Position) {
        let Some(index) = self.find_index(position) else {
            return;
        };
        self.sample_uplink(now, home, index);
        let (entry, connection) = (&mut self.entries[index], home.connection);
        if entry.holders.contains(&connection) {
            if entry.spread.is_none()
                && let Some(forwarder) = entry.record_duplicate(connection)
                && let Some(push_home) = self
                    .push_home
                    .as_mut()
                    .filter(|home| home.connection == forwarder)
            {
                push_home.record_forwarding(now);
            }
            return;
        }
        let is_first_spread = entry.spread.is_none();
        entry.add_holder(now, connection);
        let transfer = entry.find_transfer(connection);
        if transfer.is_some() || now - entry.held_since.unwrap_or(now) < ACKNOWLEDGEMENT_TIMEOUT {
            home.awaiting_since = None;
            if transfer.is_none() {
                home.supplied_at = Some(now);
            }
        }
        let is_prompt = match transfer {
            Some(transfer) => now - transfer.sent_at < COPY_TIMEOUT,
            None => now - entry.signed_at < WINDOW_DURATION,
        };
        // Such an acknowledgement can follow a copy closely, and still be for another relay's.
        let is_late = !home.is_joining(entry.signed_at)
            && entry
                .spread
                .is_some_and(|spread| now - spread.seen_at >= ACKNOWLEDGEMENT_TIMEOUT);
        if is_prompt || is_late {
            home.reputation.set_slow(now, is_late);
        }
        let Some(push_home) = &mut self.push_home else {
            return;
        };
        let forwarder = entry.spread.and_then(|spread| spread.forwarder);
        if push_home.connection == connection {
            push_home.record_acknowledgement(now, entry.part.header.capture_time_ms);
        } else if forwarder == Some(push_home.connection) && transfer.is_none() {
            if is_first_spread {
                push_home.record_forwarding(now);
            }
            // The median home is neither a colluder's early acknowledgement nor an overloaded one.
            if entry.holders.len() == HOME_COUNT / 2 + 1 {
                push_home.measure_delay(now, entry.held_since.unwrap_or(now), home);
            }
        }
    }

    /// Sends whatever is due. Returns the push home if it changed.
    pub fn send_parts(
        &mut self,
        now: Instant,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) -> Option<RelayId> {
        self.expire_entries(now);
        self.is_window_full = false;
        self.update_slow_homes(now, homes);
        if self.entries.is_empty() {
            self.push_home = None;
            return None;
        }
        let previous_relay = self.push_home.as_ref().map(|push_home| push_home.relay);
        self.update_push_home(now, homes);
        let &PushHome {
            relay, connection, ..
        } = self.push_home.as_ref()?;
        self.push_payloads(now, homes.get_mut(connection)?, outbox);
        self.announce_headers(now, homes, outbox);
        self.ping_candidates(now, homes, outbox);
        self.hedge_late_parts(now, homes, outbox);
        self.serve_requests(now, homes, outbox);
        (Some(relay) != previous_relay).then_some(relay)
    }

    /// Sends each new part once and judges no home, for a compromised channel. Relays drop the parts
    /// of which they hold a rival, and a failover would only take the uplink from the spool.
    pub fn send_parts_once(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        self.expire_entries(now);
        (self.push_home, self.is_window_full) = (None, false);
        let best = homes.iter_responsive(now).min_by_key(|home| {
            (
                !home.is_storing(now),
                rank_candidate(now, home, Forwarding::Untested),
            )
        });
        let connection = best.map(|home| home.connection);
        for entry in &mut self.entries {
            if let Some(connection) = connection
                && entry.transfers.is_empty()
            {
                entry.send_payload(now, connection, TransferKind::Push, outbox);
                entry.send_headers(now, homes, outbox);
            }
        }
        homes
            .iter_accepted_mut()
            .for_each(|home| home.awaiting_since = None);
    }

    /// Takes a sample if `home` is the first to acknowledge the entry at `index`, and can have had it
    /// only from the push. A part that queued behind earlier ones is measured together with them.
    fn sample_uplink(&mut self, now: Instant, home: &Home, index: usize) {
        if !self.entries[index].holders.is_empty() {
            return;
        }
        let (mut byte_count, mut sent_at) = (0, now);
        let rates = self.entries.range(..=index).rev().map_while(|entry| {
            let push = entry
                .find_transfer(home.connection)
                .filter(|_| entry.transfers.len() == 1)?;
            byte_count += measure_part(&entry.part);
            sent_at = sent_at.min(push.sent_at);
            Some(compute_rate(
                byte_count,
                now - sent_at,
                home.get_min_round_trip(),
            ))
        });
        if let Some(rate) = rates.max() {
            self.uplink.record_sample(now, rate);
        }
    }

    fn expire_entries(&mut self, now: Instant) {
        let expired_count = self
            .entries
            .partition_point(|entry| now - entry.signed_at >= PART_LIFETIME);
        self.entries.drain(..expired_count);
    }

    /// A transfer is overdue once a much later one has been acknowledged, which rules out the uplink.
    fn update_slow_homes(&self, now: Instant, homes: &mut Homes) {
        let newest_sent_at = self.find_latest_delivery();
        for transfer in self.entries.iter().flat_map(|entry| &entry.transfers) {
            if transfer.acknowledged_at.is_none()
                && let Some(home) = homes.get_mut(transfer.connection)
                && let timeout =
                    COPY_TIMEOUT.max(RECOVERY_ROUND_TRIP_COUNT * home.estimate_round_trip())
                && Some(transfer.sent_at + timeout) <= newest_sent_at
            {
                home.reputation.set_slow(now, true);
            }
        }
    }

    /// Returns the send time of the latest transfer that was acknowledged.
    fn find_latest_delivery(&self) -> Option<Instant> {
        let transfers = self.entries.iter().flat_map(|entry| &entry.transfers);
        let acknowledged = transfers.filter(|transfer| transfer.acknowledged_at.is_some());
        acknowledged.map(|transfer| transfer.sent_at).max()
    }

    fn push_payloads(&mut self, now: Instant, home: &mut Home, outbox: &mut Outbox) {
        home.was_push_home = true;
        let connection = home.connection;
        let push_home = self.push_home.as_ref();
        let is_on_trial = push_home.is_some_and(|push_home| push_home.is_on_trial(now))
            && judge_forwarding(&self.entries, now, home) != Forwarding::Seen;
        let max_age = match push_home {
            _ if is_on_trial => TRIAL_BACKLOG,
            Some(push_home) if !push_home.follows_fault => ACKNOWLEDGEMENT_TIMEOUT,
            _ => PART_LIFETIME,
        };
        if home
            .latest_ping
            .is_none_or(|ping| now - ping.sent_at >= PING_INTERVAL)
        {
            home.send_ping(now, outbox);
        }
        let mut available_bytes = compute_free_window(&self.entries, now, connection);
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| entry.needs_push(now, connection, max_age))
        {
            if available_bytes == 0 {
                break;
            }
            available_bytes = available_bytes.saturating_sub(entry.part.payload.len());
            entry.send_payload(now, connection, TransferKind::Push, outbox);
            home.awaiting_since.get_or_insert(now);
        }
        self.is_window_full = available_bytes == 0;
        if self.is_window_full {
            self.window_full_at = Some(now);
        }
    }

    /// A header starts each home's failover timer. It is therefore held back while its payload
    /// queues behind others, or every burst would make four homes request a copy.
    fn announce_headers(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        let mut is_queued = false;
        for entry in &mut self.entries {
            let Some(push) = entry.find_latest(TransferKind::Push) else {
                continue;
            };
            if !entry.is_announced {
                if is_queued && now - push.sent_at < MAX_ANNOUNCEMENT_DELAY {
                    return;
                }
                entry.send_headers(now, homes, outbox);
            }
            is_queued = entry.holders.is_empty();
        }
    }

    fn find_entry(&self, link: Link) -> Option<&Entry> {
        Some(&self.entries[self.find_index(link.position)?])
            .filter(|entry| entry.part.header.link() == link)
    }

    fn find_index(&self, position: Position) -> Option<usize> {
        self.entries
            .binary_search_by_key(&position, |entry| entry.part.header.position)
            .ok()
    }
}

fn iter_pushed(
    entries: &VecDeque<Entry>,
    connection: ConnectionId,
) -> impl Iterator<Item = (&Entry, Transfer)> {
    let pushes = entries
        .iter()
        .filter_map(|entry| Some((entry, entry.find_latest(TransferKind::Push)?)));
    pushes.filter(move |(_, push)| push.connection == connection)
}

fn compute_free_window(entries: &VecDeque<Entry>, now: Instant, connection: ConnectionId) -> usize {
    let (mut unacknowledged_bytes, mut acknowledged_bytes) = (0, 0);
    for (entry, push) in iter_pushed(entries, connection) {
        match push.acknowledged_at {
            None => unacknowledged_bytes += entry.part.payload.len(),
            Some(instant) if now - instant < WINDOW_DURATION => {
                acknowledged_bytes += entry.part.payload.len()
            }
            Some(_) => {}
        }
    }
    MIN_WINDOW_BYTES
        .max(acknowledged_bytes)
        .saturating_sub(unacknowledged_bytes)
}
