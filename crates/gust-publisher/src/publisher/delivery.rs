//! Live delivery: payloads to one home, headers to the others, and failover between them.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{HOME_COUNT, Link, Part, Position, RelayId, SignedHeader};
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};
use smallvec::SmallVec;

use super::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, Homes, SUBSTITUTE_PENALTY};

/// Older parts can no longer play live. They reach the relays from the spool instead.
const PART_LIFETIME: Duration = Duration::from_secs(5);
/// Unacknowledged bytes that are always allowed: a keyframe part of a 20 Mbit/s stream.
const MIN_WINDOW_BYTES: usize = 512 * 1024;
/// Above that, the window is what the push home acknowledged in this time, which exceeds a
/// round trip. A backlog then waits in the input queue instead of in a socket.
const WINDOW_DURATION: Duration = Duration::from_millis(400);
/// Longest that a header waits for its payload to reach the front of the push home's queue.
const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(400);
/// Interval between requested copies of one part, in which the homes can swap the previous copy.
const COPY_INTERVAL: Duration = Duration::from_millis(200);
/// Two requests for pushed parts within this time replace the push home. One may be packet loss.
const COMPLAINT_WINDOW: Duration = Duration::from_secs(3);
/// A push home that keeps the window full for this long is replaced, in case it is the bottleneck.
const MAX_CONGESTION_DURATION: Duration = Duration::from_millis(1500);
/// Handshake times within one step count as equal, and the rank decides.
const HANDSHAKE_STEP_MS: u128 = 100;

type Connections = SmallVec<[ConnectionId; HOME_COUNT]>;

#[derive(Debug)]
struct Entry {
    part: Part,
    signed_at: Instant,
    /// The newest push.
    push: Option<Push>,
    is_announced: bool,
    /// Links that were sent the payload, pushed or requested.
    recipients: Connections,
    /// Links that acknowledged it.
    holders: Connections,
    /// Links that requested it and have not been served.
    requesters: Connections,
    next_copy_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Push {
    connection: ConnectionId,
    sent_at: Instant,
    acknowledged_at: Option<Instant>,
}

impl Entry {
    fn has_reached(&self, connection: ConnectionId) -> bool {
        self.recipients.contains(&connection) || self.holders.contains(&connection)
    }

    /// One holder may have failed or may withhold the part, so it takes a majority of the homes.
    fn needs_push(&self, connection: ConnectionId) -> bool {
        self.holders.len() <= HOME_COUNT / 2 && !self.has_reached(connection)
    }

    fn send_payload(&mut self, connection: ConnectionId, outbox: &mut Outbox) {
        self.recipients.push(connection);
        self.requesters.retain(|requester| *requester != connection);
        outbox.send(
            connection,
            LiveMessage::Part(self.part.clone()),
            Priority::Relay,
        );
    }
}

/// The link that gets payloads unrequested.
#[derive(Debug)]
struct PushHome {
    connection: ConnectionId,
    complained_at: Option<Instant>,
    congested_since: Option<Instant>,
    is_faulty: bool,
}

/// The recent parts, and who holds them.
#[derive(Debug, Default)]
pub(super) struct Delivery {
    entries: VecDeque<Entry>,
    push_home: Option<PushHome>,
    push_relay: Option<RelayId>,
}

impl Delivery {
    pub fn add_part(&mut self, now: Instant, part: Part) {
        self.entries.push_back(Entry {
            part,
            signed_at: now,
            push: None,
            is_announced: false,
            recipients: Connections::new(),
            holders: Connections::new(),
            requesters: Connections::new(),
            next_copy_at: now,
        });
    }

    pub fn remove_revoked(&mut self, floor: u64) {
        self.entries
            .retain(|entry| entry.part.header.serial() >= floor);
    }

    /// Returns whether new payloads should wait. In an outage they do not: they go to the spool.
    pub fn is_congested(&self) -> bool {
        self.push_home
            .as_ref()
            .is_some_and(|push_home| push_home.congested_since.is_some())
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
        let entry = &self.entries[self.find_index(link.position)?];
        (entry.part.header.link() == link).then_some(entry.signed_at)
    }

    pub fn handle_acknowledgement(&mut self, now: Instant, home: &mut Home, position: Position) {
        let Some(index) = self.find_index(position) else {
            return;
        };
        let (entry, connection) = (&mut self.entries[index], home.connection);
        if entry.holders.contains(&connection) {
            return;
        }
        entry.holders.push(connection);
        entry
            .requesters
            .retain(|requester| *requester != connection);
        let Some(push) = &mut entry.push else { return };
        if push.connection == connection {
            push.acknowledged_at = Some(now);
        }
        if now - push.sent_at < ACKNOWLEDGEMENT_TIMEOUT + MAX_ANNOUNCEMENT_DELAY {
            home.awaiting_since = None;
        }
    }

    /// Queues the parts in `range` for `home`, at most once each. A home asks only for what no
    /// other home supplied, so its request is evidence against the push home.
    pub fn handle_request(
        &mut self,
        now: Instant,
        home: &mut Home,
        range: RangeInclusive<Position>,
    ) {
        let push_connection = self
            .push_home
            .as_ref()
            .map(|push_home| push_home.connection);
        let mut is_complaint = false;
        for entry in &mut self.entries {
            if range.contains(&entry.part.header.position)
                && !entry.has_reached(home.connection)
                && !entry.requesters.contains(&home.connection)
            {
                entry.requesters.push(home.connection);
                // A home that has just joined is not yet subscribed to the others.
                is_complaint |= entry.push.is_some_and(|push| {
                    Some(push.connection) == push_connection
                        && home.accepted_at <= Some(push.sent_at)
                });
            }
        }
        if let Some(push_home) = &mut self.push_home
            && is_complaint
            && home.admit_complaint(now)
        {
            let previous = push_home.complained_at.replace(now);
            push_home.is_faulty |= previous.is_some_and(|instant| now - instant < COMPLAINT_WINDOW);
        }
    }

    /// Sends whatever is due. Returns the push home if it changed.
    pub fn send_parts(
        &mut self,
        now: Instant,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) -> Option<RelayId> {
        while self
            .entries
            .pop_front_if(|entry| now - entry.signed_at >= PART_LIFETIME)
            .is_some()
        {}
        self.entries.front()?;
        let previous_relay = self.push_relay;
        self.select_push_home(now, homes);
        self.push_payloads(now, homes, outbox);
        self.announce_headers(now, homes, outbox);
        self.serve_requests(now, outbox);
        self.push_relay
            .filter(|&relay| Some(relay) != previous_relay)
    }

    fn select_push_home(&mut self, now: Instant, homes: &mut Homes) {
        if let Some(push_home) = &self.push_home
            && let Some(home) = homes.get_mut(push_home.connection)
        {
            let is_slow = push_home
                .congested_since
                .is_some_and(|instant| now - instant >= MAX_CONGESTION_DURATION);
            if home.is_responsive(now) && !push_home.is_faulty && !is_slow {
                return;
            }
            home.fault_count += 1;
        }
        let best = homes.iter_responsive(now).min_by_key(|home| {
            let handshake = home.accepted_at.unwrap_or(now) - home.opened_at;
            let penalty =
                home.fault_count + SUBSTITUTE_PENALTY * u32::from(home.rank >= HOME_COUNT);
            (
                penalty,
                handshake.as_millis() / HANDSHAKE_STEP_MS,
                home.rank,
            )
        });
        self.push_relay = best.map(|home| home.relay.id());
        self.push_home = best.map(|home| PushHome {
            connection: home.connection,
            complained_at: None,
            congested_since: None,
            is_faulty: false,
        });
    }

    fn push_payloads(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        let Some(push_home) = &mut self.push_home else {
            return;
        };
        let Some(home) = homes.get_mut(push_home.connection) else {
            return;
        };
        let connection = home.connection;
        let mut available_bytes = compute_free_window(&self.entries, now, connection);
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| entry.needs_push(connection))
        {
            if available_bytes == 0 {
                break;
            }
            available_bytes = available_bytes.saturating_sub(entry.part.payload.len());
            entry.push = Some(Push {
                connection,
                sent_at: now,
                acknowledged_at: None,
            });
            entry.send_payload(connection, outbox);
            home.awaiting_since.get_or_insert(now);
        }
        push_home.congested_since =
            (available_bytes == 0).then(|| push_home.congested_since.unwrap_or(now));
    }

    /// A header starts each home's failover timer. It is therefore held back while its payload
    /// queues behind others, or every burst would make four homes request a copy.
    fn announce_headers(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        let mut is_queued = false;
        for entry in &mut self.entries {
            let Some(push) = entry.push else { continue };
            if !entry.is_announced {
                if is_queued && now - push.sent_at < MAX_ANNOUNCEMENT_DELAY {
                    return;
                }
                entry.is_announced = true;
                for home in homes
                    .iter_accepted_mut()
                    .filter(|home| !entry.recipients.contains(&home.connection))
                {
                    outbox.send(
                        home.connection,
                        LiveMessage::Header(entry.part.header.clone()),
                        Priority::Relay,
                    );
                    if !entry.holders.contains(&home.connection) {
                        home.awaiting_since.get_or_insert(now);
                    }
                }
            }
            is_queued = entry.holders.is_empty();
        }
    }

    fn serve_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        for entry in &mut self.entries {
            if let Some(&connection) = entry.requesters.first()
                && entry.next_copy_at <= now
            {
                entry.next_copy_at = now + COPY_INTERVAL;
                entry.send_payload(connection, outbox);
            }
        }
    }

    fn find_index(&self, position: Position) -> Option<usize> {
        self.entries
            .binary_search_by_key(&position, |entry| entry.part.header.position)
            .ok()
    }
}

fn compute_free_window(entries: &VecDeque<Entry>, now: Instant, connection: ConnectionId) -> usize {
    let (mut unacknowledged_bytes, mut acknowledged_bytes) = (0, 0);
    for entry in entries {
        match entry
            .push
            .filter(|push| push.connection == connection)
            .map(|push| push.acknowledged_at)
        {
            Some(None) => unacknowledged_bytes += entry.part.payload.len(),
            Some(Some(instant)) if now - instant < WINDOW_DURATION => {
                acknowledged_bytes += entry.part.payload.len()
            }
            _ => {}
        }
    }
    MIN_WINDOW_BYTES
        .max(acknowledged_bytes)
        .saturating_sub(unacknowledged_bytes)
}
