//! One recent part: who was sent it, who holds it, and who passed it on.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{HOME_COUNT, Part};
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};
use smallvec::SmallVec;

use super::PART_LIFETIME;
use crate::publisher::homes::{Home, Homes};
use crate::publisher::push_home::Forwarding;

/// A shorter part is announced only by the last header of its segment. Headers to ten homes would
/// otherwise cost five times a 32 kbit/s stream.
const SMALL_PART_LENGTH: usize = 2000;
/// Time after a recipient's acknowledgement in which another home fetches the part from it, beyond
/// the round trips for the announcement, the request and TCP slow start.
const TRIAL_TIMEOUT: Duration = Duration::from_millis(150);
const TRIAL_ROUND_TRIP_COUNT: u32 = 3;

type Connections = SmallVec<[ConnectionId; HOME_COUNT]>;

#[derive(Debug)]
pub(super) struct Entry {
    pub part: Part,
    pub signed_at: Instant,
    pub is_announced: bool,
    /// The uploads of the payload, oldest first, at most one for each link.
    pub transfers: SmallVec<[Transfer; 1]>,
    /// Links that acknowledged it, in order.
    pub holders: Connections,
    /// Links that requested it and have not been served.
    pub requesters: Connections,
    /// When the first home acknowledged it.
    pub held_since: Option<Instant>,
    /// When the latest home did.
    pub acknowledged_at: Instant,
    /// The first acknowledgement by a home that the publisher did not supply.
    pub spread: Option<Spread>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub connection: ConnectionId,
    pub kind: TransferKind,
    pub sent_at: Instant,
    pub acknowledged_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TransferKind {
    Push,
    /// The answer to a request.
    Copy,
    /// An unrequested copy of a late part.
    Hedge,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Spread {
    pub seen_at: Instant,
    /// The latest recipient that held the part by then, which most likely passed it on.
    pub forwarder: Option<ConnectionId>,
}

impl Entry {
    pub fn new(now: Instant, part: Part) -> Self {
        Self {
            part,
            signed_at: now,
            is_announced: false,
            transfers: SmallVec::new(),
            holders: Connections::new(),
            requesters: Connections::new(),
            held_since: None,
            acknowledged_at: now,
            spread: None,
        }
    }

    pub fn find_transfer(&self, connection: ConnectionId) -> Option<Transfer> {
        let mut transfers = self.transfers.iter().copied();
        transfers.find(|transfer| transfer.connection == connection)
    }

    pub fn find_latest(&self, kind: TransferKind) -> Option<Transfer> {
        let mut transfers = self.transfers.iter().copied();
        transfers.rfind(|transfer| transfer.kind == kind)
    }

    pub fn was_sent_to(&self, connection: ConnectionId) -> bool {
        self.find_transfer(connection).is_some()
    }

    pub fn has_reached(&self, connection: ConnectionId) -> bool {
        self.was_sent_to(connection) || self.holders.contains(&connection)
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        now - self.signed_at < PART_LIFETIME / 2
    }

    /// The recipients may all withhold the part, and two holders may collude.
    pub fn is_scarce(&self) -> bool {
        self.spread.is_none() || self.holders.len() <= HOME_COUNT / 2
    }

    /// A part that some home holds is sent again only up to `max_age`. Old parts that have spread
    /// are left to the homes' requests, since sending them again would delay the new ones.
    pub fn needs_push(&self, now: Instant, connection: ConnectionId, max_age: Duration) -> bool {
        let is_needed = match self.spread {
            _ if self.holders.is_empty() => true,
            _ if now - self.signed_at >= max_age => false,
            None => true,
            Some(_) => self.is_scarce() && self.is_recent(now),
        };
        is_needed && !self.has_reached(connection)
    }

    /// Four headers would cost as much as such a part's payload.
    pub fn is_small(&self) -> bool {
        self.part.payload.len() < SMALL_PART_LENGTH && !self.part.header.flags.is_last
    }

    pub fn add_holder(&mut self, now: Instant, connection: ConnectionId) {
        let mut transfers = self.transfers.iter_mut();
        match transfers.find(|transfer| transfer.connection == connection) {
            Some(transfer) => transfer.acknowledged_at = Some(now),
            None => {
                // A distant recipient's acknowledgement can arrive after that of the home it supplied.
                let first_recipient = self.transfers.first().map(|transfer| transfer.connection);
                let copies = self.transfers.iter().filter(|transfer| {
                    transfer.kind != TransferKind::Push && transfer.acknowledged_at.is_some()
                });
                // A wrong guess would move the push to a home that withholds.
                let is_ambiguous = copies.count() > 1;
                self.spread.get_or_insert(Spread {
                    seen_at: now,
                    forwarder: self
                        .holders
                        .last()
                        .copied()
                        .or(first_recipient)
                        .filter(|_| !is_ambiguous),
                });
            }
        }
        self.holders.push(connection);
        self.requesters.retain(|requester| *requester != connection);
        self.held_since.get_or_insert(now);
        self.acknowledged_at = now;
    }

    /// A recipient acknowledges twice if another relay supplied it before the upload arrived. Returns
    /// the earlier holder that most likely passed the part on.
    pub fn record_duplicate(&mut self, connection: ConnectionId) -> Option<ConnectionId> {
        let seen_at = self.find_transfer(connection)?.acknowledged_at?;
        let earlier = self
            .holders
            .iter()
            .take_while(|&&holder| holder != connection);
        let forwarder = *earlier.last()?;
        self.spread = Some(Spread {
            seen_at,
            forwarder: Some(forwarder),
        });
        Some(forwarder)
    }

    pub fn send_headers(&mut self, now: Instant, homes: &mut Homes, outbox: &mut Outbox) {
        self.is_announced = true;
        for home in homes.iter_accepted_mut() {
            if self.was_sent_to(home.connection) || self.is_small() {
                continue;
            }
            outbox.send(
                home.connection,
                LiveMessage::Header(self.part.header.clone()),
                Priority::Relay,
            );
            if !self.holders.contains(&home.connection) {
                home.awaiting_since.get_or_insert(now);
            }
        }
    }

    pub fn send_payload(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        kind: TransferKind,
        outbox: &mut Outbox,
    ) {
        self.transfers.push(Transfer {
            connection,
            kind,
            sent_at: now,
            acknowledged_at: None,
        });
        self.requesters.retain(|requester| *requester != connection);
        outbox.send(
            connection,
            LiveMessage::Part(self.part.clone()),
            Priority::Relay,
        );
    }
}

/// Judges `home` by the latest upload since its last fault that has had time to spread from it.
pub(super) fn judge_forwarding(entries: &VecDeque<Entry>, now: Instant, home: &Home) -> Forwarding {
    let timeout = TRIAL_TIMEOUT + TRIAL_ROUND_TRIP_COUNT * home.estimate_round_trip();
    let judge_entry = |entry: &Entry| {
        let transfer = entry.find_transfer(home.connection)?;
        let held_since = transfer
            .acknowledged_at
            .filter(|_| Some(transfer.sent_at) > home.reputation.faulted_at())?;
        let spread_at = entry.spread.map_or(now, |spread| spread.seen_at);
        match entry.spread.and_then(|spread| spread.forwarder) {
            Some(forwarder) if forwarder == home.connection => Some((spread_at, Forwarding::Seen)),
            // The homes that would have shown it were probably sent the part too.
            _ if transfer.kind == TransferKind::Hedge => None,
            _ if spread_at - held_since >= timeout => Some((held_since, Forwarding::NotSeen)),
            _ => None,
        }
    };
    let latest = entries.iter().filter_map(judge_entry).max();
    latest.map_or(Forwarding::Untested, |(_, forwarding)| forwarding)
}
