//! Live delivery: payloads to one home, headers to the others, and failover between them.

mod requests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gust_log::{HOME_COUNT, Link, MAX_PART_LENGTH, Part, Position, RelayId, SignedHeader};
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};
use smallvec::SmallVec;

use super::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, Homes};
use super::push_home::{Forwarding, PushHome, is_answering};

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
/// A shorter part is announced only if it has not reached a second home after [`COPY_INTERVAL`].
/// Headers to ten homes would otherwise cost five times a 32 kbit/s stream.
const SMALL_PART_LENGTH: usize = 2000;

/// How long a home counts as slow after it left a payload unacknowledged for [`COPY_TIMEOUT`],
/// unless it acknowledges another in time.
const SLOW_HOME_DURATION: Duration = Duration::from_secs(30);

type Connections = SmallVec<[ConnectionId; HOME_COUNT]>;

#[derive(Debug)]
struct Entry {
    part: Part,
    signed_at: Instant,
    /// The newest push.
    push: Option<Transfer>,
    is_announced: bool,
    /// Links that were sent the payload, pushed or requested.
    recipients: Connections,
    /// Links that acknowledged it.
    holders: Connections,
    /// Links that requested it and have not been served.
    requesters: Connections,
    /// When the first home acknowledged it.
    held_since: Option<Instant>,
    /// The latest requested copy.
    copy: Option<Transfer>,
}

#[derive(Clone, Copy, Debug)]
struct Transfer {
    connection: ConnectionId,
    sent_at: Instant,
    acknowledged_at: Option<Instant>,
}

impl Entry {
    fn has_reached(&self, connection: ConnectionId) -> bool {
        self.recipients.contains(&connection) || self.holders.contains(&connection)
    }

    fn is_recent(&self, now: Instant) -> bool {
        now - self.signed_at < PART_LIFETIME / 2
    }

    /// One holder may have failed, and two may collude. For old parts that risk is left to the
    /// homes' requests, since sending them again would delay the new ones.
    fn needs_push(&self, now: Instant, connection: ConnectionId) -> bool {
        let max_holder_count = if self.is_recent(now) {
            HOME_COUNT / 2
        } else {
            0
        };
        self.holders.len() <= max_holder_count && !self.has_reached(connection)
    }

    /// Four headers would cost as much as such a part's payload.
    fn is_small(&self) -> bool {
        self.part.payload.len() < SMALL_PART_LENGTH && !self.part.header.flags.is_last
    }

    fn send_headers(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        self.is_announced = true;
        for home in homes.iter_accepted_mut() {
            let is_holder = self.holders.contains(&home.connection);
            if self.recipients.contains(&home.connection)
                || self.is_small() && self.holders.len() >= 2
            {
                continue;
            }
            outbox.send(
                home.connection,
                LiveMessage::Header(self.part.header.clone()),
                Priority::Relay,
            );
            if !is_holder {
                home.awaiting_since.get_or_insert(now);
            }
        }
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

/// The recent parts, and who holds them.
#[derive(Debug, Default)]
pub(super) struct Delivery {
    entries: VecDeque<Entry>,
    push_home: Option<PushHome>,
    /// When the window was last found full.
    window_full_at: Option<Instant>,
    is_window_full: bool,
    /// Homes whose own link is the bottleneck, and when that was last seen. It outlasts a redial.
    slow_homes: BTreeMap<RelayId, Instant>,
}

impl Delivery {
    pub fn add_part(&mut self, now: Instant, part: Part, homes: &Homes, outbox: &mut Outbox) {
        // A substitute stores nothing until this link has been the first to deliver a header, and a
        // small payload would reach it sooner through the other homes.
        if part.header.position.part == 0 && part.payload.len() < MAX_PART_LENGTH / 4 {
            for home in homes
                .iter_accepted()
                .filter(|home| home.rank >= HOME_COUNT && !home.has_sent_receipt)
            {
                outbox.send(
                    home.connection,
                    LiveMessage::Header(part.header.clone()),
                    Priority::Relay,
                );
            }
        }
        self.entries.push_back(Entry {
            part,
            signed_at: now,
            push: None,
            is_announced: false,
            recipients: Connections::new(),
            holders: Connections::new(),
            requesters: Connections::new(),
            held_since: None,
            copy: None,
        });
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
        let held_since = *entry.held_since.get_or_insert(now);
        if now - held_since < ACKNOWLEDGEMENT_TIMEOUT || entry.recipients.contains(&connection) {
            home.awaiting_since = None;
        }
        for transfer in entry.push.iter_mut().chain(&mut entry.copy) {
            if transfer.connection == connection {
                transfer.acknowledged_at = Some(now);
                if now - transfer.sent_at < COPY_TIMEOUT {
                    self.slow_homes.remove(&home.relay.id());
                }
            }
        }
        if let Some(push_home) = self
            .push_home
            .as_mut()
            .filter(|push_home| push_home.connection == connection)
        {
            push_home.record_acknowledgement(now);
        }
    }

    /// Sends whatever is due. Returns the push home if it changed.
    pub fn send_parts(
        &mut self,
        now: Instant,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) -> Option<RelayId> {
        let expired_count = self
            .entries
            .partition_point(|entry| now - entry.signed_at >= PART_LIFETIME);
        self.entries.drain(..expired_count);
        self.update_slow_homes(now, homes);
        self.is_window_full = false;
        if self.entries.is_empty() {
            self.push_home = None;
            return None;
        }
        let previous_relay = self.push_home.as_ref().map(|push_home| push_home.relay);
        if !self.check_push_home(now, homes) {
            self.push_home = PushHome::select(
                now,
                homes,
                self.push_home.as_ref(),
                |home| self.slow_homes.contains_key(&home.relay.id()),
                |home| judge_forwarding(&self.entries, home.connection),
            );
        }
        let &PushHome {
            relay, connection, ..
        } = self.push_home.as_ref()?;
        self.push_payloads(now, homes.get_mut(connection)?, outbox);
        self.announce_headers(now, homes, outbox);
        self.serve_requests(now, homes, outbox);
        (Some(relay) != previous_relay).then_some(relay)
    }

    /// A transfer is overdue once a much later one has been acknowledged, which rules out the uplink.
    fn update_slow_homes(&mut self, now: Instant, homes: &Homes) {
        self.slow_homes
            .retain(|_, &mut seen_at| now - seen_at < SLOW_HOME_DURATION);
        let transfers = self
            .entries
            .iter()
            .flat_map(|entry| entry.push.iter().chain(&entry.copy));
        let acknowledged = transfers
            .clone()
            .filter(|transfer| transfer.acknowledged_at.is_some());
        let newest_sent_at = acknowledged.map(|transfer| transfer.sent_at).max();
        for transfer in transfers {
            if transfer.acknowledged_at.is_none()
                && Some(transfer.sent_at + COPY_TIMEOUT) <= newest_sent_at
                && let Some(home) = homes.get(transfer.connection)
            {
                self.slow_homes.insert(home.relay.id(), now);
            }
        }
    }

    /// Returns whether the push home stays, and counts a fault if it does not.
    fn check_push_home(&mut self, now: Instant, homes: &mut Homes) -> bool {
        let Some(push_home) = &mut self.push_home else {
            return false;
        };
        let iter_peers = || {
            homes
                .iter_responsive(now)
                .filter(|home| home.connection != push_home.connection)
        };
        let has_answering_peer = iter_peers().any(|home| is_answering(now, home));
        let peer_round_trip = iter_peers()
            .map(Home::estimate_round_trip)
            .min()
            .unwrap_or_default();
        let has_peers_since = iter_peers()
            .filter_map(|home| home.accepted_at)
            .min()
            .unwrap_or(now);
        let Some(home) = homes.get_mut(push_home.connection) else {
            return false;
        };
        let mut oldest_sent_at = None;
        for (entry, push) in iter_pushed(&self.entries, home.connection) {
            match push.acknowledged_at {
                None => oldest_sent_at = oldest_sent_at.or(Some(push.sent_at)),
                Some(instant) if instant > has_peers_since && entry.holders.len() == 1 => {
                    push_home.check_forwarding(now, instant, peer_round_trip)
                }
                Some(_) => {}
            }
        }
        // Each acknowledgement opens the window for an instant.
        let is_window_full = self
            .window_full_at
            .is_some_and(|instant| now - instant < COPY_INTERVAL);
        push_home.check_progress(now, oldest_sent_at, is_window_full, has_answering_peer);
        let is_kept = home.is_responsive(now) && !push_home.is_faulty();
        home.fault_count += u32::from(!is_kept) * push_home.count_faults();
        if !is_kept && has_answering_peer && push_home.is_behind() {
            self.slow_homes.insert(push_home.relay, now);
        }
        is_kept
    }

    fn push_payloads(&mut self, now: Instant, home: &mut Home, outbox: &mut Outbox) {
        let connection = home.connection;
        let mut available_bytes = compute_free_window(&self.entries, now, connection);
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| entry.needs_push(now, connection))
        {
            if available_bytes == 0 {
                break;
            }
            available_bytes = available_bytes.saturating_sub(entry.part.payload.len());
            entry.push = Some(Transfer {
                connection,
                sent_at: now,
                acknowledged_at: None,
            });
            entry.send_payload(connection, outbox);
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
            let Some(push) = entry.push else { continue };
            if !entry.is_announced {
                if is_queued && now - push.sent_at < MAX_ANNOUNCEMENT_DELAY {
                    return;
                }
                if entry.is_small() && now - push.sent_at < COPY_INTERVAL {
                    continue;
                }
                entry.send_headers(now, homes, outbox);
            }
            is_queued = entry.holders.is_empty();
        }
    }

    fn find_index(&self, position: Position) -> Option<usize> {
        self.entries
            .binary_search_by_key(&position, |entry| entry.part.header.position)
            .ok()
    }
}

/// A part has spread from `connection` if its next holder did not get it from the publisher.
fn judge_forwarding(entries: &VecDeque<Entry>, connection: ConnectionId) -> Forwarding {
    let judge_entry = |entry: &Entry| {
        let index = entry
            .holders
            .iter()
            .position(|&holder| holder == connection)?;
        Some(match entry.holders.get(index + 1) {
            Some(next) if !entry.recipients.contains(next) => Forwarding::Seen,
            Some(_) => Forwarding::NotSeen,
            None => return None,
        })
    };
    let received = entries
        .iter()
        .filter(|entry| entry.recipients.contains(&connection));
    received
        .filter_map(judge_entry)
        .min()
        .unwrap_or(Forwarding::Untested)
}

fn iter_pushed(
    entries: &VecDeque<Entry>,
    connection: ConnectionId,
) -> impl Iterator<Item = (&Entry, Transfer)> {
    let pushes = entries
        .iter()
        .filter_map(|entry| Some((entry, entry.push?)));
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
