//! One recent part: who was sent it, who holds it, and who passed it on.

use gust_log::{HOME_COUNT, Part};
use gust_wire::{ConnectionId, Instant, LiveMessage, Outbox, Priority};
use smallvec::SmallVec;

use super::message_budget::MessageBudget;
use crate::publisher::homes::{Home, Homes};

/// A header that stands for fewer bytes is sent only if it is the last of its segment. Headers to ten homes
/// would otherwise cost five times a 32 kbit/s stream.
const MIN_ANNOUNCED_BYTES: usize = 2000;

#[derive(Debug)]
pub(super) struct Entry {
    pub part: Part,
    pub signed_at: Instant,
    /// It was too old to play live when it was signed, so it is uploaded only once.
    pub is_stale: bool,
    /// If every home acknowledges it at once: the payload bytes since the previous such part.
    pub cadence_bytes: Option<usize>,
    /// The uploads of the payload, oldest first, at most one for each link.
    transfers: SmallVec<[Transfer; 1]>,
    holders: SmallVec<[ConnectionId; HOME_COUNT]>,
    /// Links that requested it and do not have it.
    requesters: SmallVec<[ConnectionId; HOME_COUNT]>,
    /// When the latest home acknowledged it.
    acknowledged_at: Option<Instant>,
    /// How many of the transfers had been sent when a home last got the part from another home.
    forwarded_count: usize,
    is_announced: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub connection: ConnectionId,
    pub sent_at: Instant,
    /// The bytes of all live uploads up to and including this one.
    pub end_offset: u64,
    pub acknowledged_at: Option<Instant>,
}

impl Entry {
    pub fn new(now: Instant, part: Part, is_stale: bool, cadence_bytes: Option<usize>) -> Self {
        Self {
            part,
            signed_at: now,
            is_stale,
            cadence_bytes,
            transfers: SmallVec::new(),
            holders: SmallVec::new(),
            requesters: SmallVec::new(),
            acknowledged_at: None,
            forwarded_count: 0,
            is_announced: false,
        }
    }

    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn requesters(&self) -> &[ConnectionId] {
        &self.requesters
    }

    pub fn acknowledged_at(&self) -> Option<Instant> {
        self.acknowledged_at
    }

    pub fn find_transfer(&self, connection: ConnectionId) -> Option<Transfer> {
        let mut transfers = self.transfers.iter().copied();
        transfers.find(|transfer| transfer.connection == connection)
    }

    pub fn is_held(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn is_held_by(&self, connection: ConnectionId) -> bool {
        self.holders.contains(&connection)
    }

    /// Returns whether a holder still answers.
    pub fn has_responsive_holder(&self, now: Instant, homes: &Homes) -> bool {
        (homes.iter_responsive(now)).any(|home| self.is_held_by(home.connection))
    }

    /// Returns whether some home got the part from another home.
    pub fn is_forwarded(&self) -> bool {
        self.forwarded_count > 0
    }

    /// The recipients may all withhold the part, and two holders may collude.
    pub fn is_under_replicated(&self) -> bool {
        !self.is_forwarded() || self.holders.len() <= HOME_COUNT / 2
    }

    /// Returns whether the recipients have passed the part to nobody, or only to a likely colluder.
    pub fn awaits_forwarding(&self) -> bool {
        !self.is_forwarded() || self.is_under_replicated() && self.requesters.len() > 1
    }

    pub fn is_announced(&self) -> bool {
        self.is_announced
    }

    pub fn has_reached(&self, connection: ConnectionId) -> bool {
        self.find_transfer(connection).is_some() || self.is_held_by(connection)
    }

    pub fn add_requester(&mut self, connection: ConnectionId) {
        if !self.has_reached(connection) && !self.requesters.contains(&connection) {
            self.requesters.push(connection);
        }
    }

    /// Records an acknowledgement. Returns whether it is the first to show forwarding since the
    /// latest transfer.
    pub fn add_holder(&mut self, now: Instant, connection: ConnectionId) -> bool {
        let is_duplicate = self.is_held_by(connection);
        let mut transfers = self.transfers.iter_mut();
        let is_forwarded = match transfers.find(|transfer| transfer.connection == connection) {
            // A recipient acknowledges twice if another relay supplied it too.
            Some(_) if is_duplicate => !self.is_forwarded() && self.holders[0] != connection,
            Some(transfer) => transfer.acknowledged_at.replace(now).is_some(),
            None => !is_duplicate,
        };
        if !is_duplicate {
            self.holders.push(connection);
            self.requesters.retain(|requester| *requester != connection);
            self.acknowledged_at = Some(now);
        }
        let count = self.transfers.len();
        is_forwarded && std::mem::replace(&mut self.forwarded_count, count) < count
    }

    /// Counts the part as forwarded if it was sent to the proven `forwarder` and to others.
    pub fn assume_forwarded(&mut self, forwarder: ConnectionId) {
        if self.transfers.len() > 1 && self.find_transfer(forwarder).is_some() {
            self.forwarded_count = self.transfers.len();
        }
    }

    pub fn send_payload(
        &mut self,
        now: Instant,
        end_offset: u64,
        home: &mut Home,
        outbox: &mut Outbox,
    ) {
        let connection = home.connection;
        self.transfers.push(Transfer {
            connection,
            sent_at: now,
            end_offset,
            acknowledged_at: None,
        });
        self.requesters.retain(|requester| *requester != connection);
        home.await_answer(now);
        let message = LiveMessage::Part(self.part.clone());
        outbox.send(connection, message, Priority::Relay);
    }

    /// The last header of a segment is always sent, and those of the cadence within `budget`.
    pub fn send_headers(
        &mut self,
        now: Instant,
        budget: &mut MessageBudget,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) {
        self.is_announced = true;
        let is_small = self.cadence_bytes < Some(MIN_ANNOUNCED_BYTES);
        // The substitutes that were dialled during an outage are about to be dropped again.
        let is_for_all = self.part.header.flags.is_last || !homes.is_recovering(now);
        let mut ranks: SmallVec<[_; 16]> = homes.iter_responsive(now).map(Home::rank).collect();
        ranks.sort_unstable();
        let surplus_rank = ranks.get(HOME_COUNT).filter(|_| !is_for_all);
        let recipient_count = surplus_rank.map_or(ranks.len(), |_| HOME_COUNT);
        if !self.part.header.flags.is_last
            && (is_small || self.is_stale || !budget.has_room(now, recipient_count))
        {
            return;
        }
        for home in homes.iter_accepted_mut() {
            if home.is_responsive(now)
                && surplus_rank.is_none_or(|&rank| home.rank() < rank)
                && self.find_transfer(home.connection).is_none()
            {
                if !self.is_held_by(home.connection) {
                    home.await_answer(now);
                }
                self.send_header(home, outbox);
                budget.charge_message(now);
            }
        }
    }

    pub fn send_header(&self, home: &Home, outbox: &mut Outbox) {
        let message = LiveMessage::Header(self.part.header.clone());
        outbox.send(home.connection, message, Priority::Relay);
    }
}
