//! Further copies of parts, for homes that request them.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::Position;
use gust_wire::{Instant, Outbox};

use super::entry::{Entry, Transfer, TransferKind, judge_forwarding};
use super::{COPY_INTERVAL, COPY_TIMEOUT, Delivery};
use crate::disk::measure_part;
use crate::publisher::homes::{ACKNOWLEDGEMENT_TIMEOUT, Home, Homes};
use crate::publisher::push_home::rank_candidate;

/// A home gets one part that has not spread in this time, until it is seen to pass one on.
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A home that other relays have supplied this recently will get the parts that most homes hold.
const SUPPLY_TIMEOUT: Duration = Duration::from_millis(400);
/// The copies sent in this time are limited to what was signed in the next constant's, which is one
/// stream and some catching up. Beyond that they would delay the push, and so cause failovers.
const COPY_BUDGET_PERIOD: Duration = Duration::from_secs(1);
const COPY_BUDGET_DURATION: Duration = Duration::from_millis(1400);

impl Delivery {
    /// Queues the parts in `range` for `home`, at most once each.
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
        let complaint_delay = self.compute_spread_timeout();
        let owes_acknowledgement = self.entries.iter().any(|entry| {
            entry.was_sent_to(home.connection) && !entry.holders.contains(&home.connection)
        });
        // A slow home misses parts whoever pushes them.
        let is_slow = home.reputation.is_slow();
        home.awaiting_since = home
            .awaiting_since
            .filter(|_| owes_acknowledgement || !home.is_joining(now));
        for entry in &mut self.entries {
            // A substitute's backlog comes from the swarm, or from the spool if it stays unsaved.
            let is_backlog = home.is_joining(entry.signed_at) && !entry.is_scarce();
            if range.contains(&entry.part.header.position)
                && !is_backlog
                && !entry.has_reached(home.connection)
                && !entry.requesters.contains(&home.connection)
            {
                entry.requesters.push(home.connection);
                // A home cannot acknowledge a part that is still being uploaded, or is withheld.
                home.awaiting_since
                    .take_if(|_| entry.spread.is_none() && !owes_acknowledgement);
                // A home that has just joined is not yet subscribed to the others.
                let is_complaint = entry.find_latest(TransferKind::Push).is_some_and(|push| {
                    Some(push.connection) == push_connection
                        && push
                            .acknowledged_at
                            .is_some_and(|instant| now - instant >= complaint_delay)
                        && !home.is_joining(entry.signed_at)
                        && !home.reputation.is_suspected()
                });
                if let Some(push_home) =
                    self.push_home.as_mut().filter(|_| is_complaint && !is_slow)
                {
                    push_home.record_complaint(now, home, entry.holders.len());
                }
            }
        }
    }

    /// Copies are clocked by their acknowledgements, with at most 200 ms of the stream in flight,
    /// so that they take only what the uplink has to spare. Recent parts go first. Trials
    /// have a limit of their own.
    pub(super) fn serve_requests(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        if self.entries.iter().all(|entry| entry.requesters.is_empty()) {
            return;
        }
        let count_bytes = |predicate: &dyn Fn(&Entry) -> bool| -> usize {
            self.entries
                .iter()
                .filter(|entry| predicate(entry))
                .map(|entry| measure_part(&entry.part) as usize)
                .sum()
        };
        let window_bytes =
            count_bytes(&|entry| !self.is_behind() && now - entry.signed_at < COPY_INTERVAL);
        let mut in_flight_bytes = count_bytes(&|entry| {
            entry.find_latest(TransferKind::Copy).is_some_and(|copy| {
                now - copy.sent_at < COPY_TIMEOUT && !entry.holders.contains(&copy.connection)
            })
        });
        let is_recent_copy = |transfer: &&Transfer| {
            transfer.kind != TransferKind::Push && now - transfer.sent_at < COPY_BUDGET_PERIOD
        };
        let mut spent_bytes: usize = self
            .entries
            .iter()
            .map(|entry| {
                entry.transfers.iter().filter(is_recent_copy).count()
                    * measure_part(&entry.part) as usize
            })
            .sum();
        let budget_bytes = count_bytes(&|entry| now - entry.signed_at < COPY_BUDGET_DURATION);
        let old_count = self.entries.partition_point(|entry| !entry.is_recent(now));
        for index in (old_count..self.entries.len()).chain(0..old_count) {
            let has_window = in_flight_bytes <= window_bytes && spent_bytes <= budget_bytes;
            if let Some(home) = self.choose_requester(now, &self.entries[index], homes, has_window)
            {
                let entry = &mut self.entries[index];
                spent_bytes += measure_part(&entry.part) as usize;
                in_flight_bytes += measure_part(&entry.part) as usize;
                entry.send_payload(now, home.connection, TransferKind::Copy, outbox);
            }
        }
    }

    /// Returns the requester that most likely passes `entry` on, once the part has stopped spreading.
    fn choose_requester<'a>(
        &self,
        now: Instant,
        entry: &Entry,
        homes: &'a Homes,
        has_window: bool,
    ) -> Option<&'a Home> {
        let latest = entry
            .transfers
            .last()
            .filter(|_| entry.held_since.is_some())?;
        let uploaded_at = latest
            .acknowledged_at
            .unwrap_or(latest.sent_at + COPY_INTERVAL);
        // A second trial with the same part would hide which home passed it on.
        let is_trial = entry.spread.is_none() && latest.kind != TransferKind::Push;
        let interval = if is_trial {
            TRIAL_INTERVAL
        } else {
            self.compute_spread_timeout()
        };
        if now - uploaded_at.max(entry.acknowledged_at) < interval {
            return None;
        }
        let requesters = entry.requesters.iter();
        requesters
            .filter_map(|&connection| homes.get(connection))
            .filter(|home| {
                entry.is_scarce()
                    || now - entry.signed_at >= ACKNOWLEDGEMENT_TIMEOUT
                    || home
                        .supplied_at
                        .is_none_or(|instant| now - instant >= SUPPLY_TIMEOUT)
            })
            .filter(|home| {
                let is_last_resort = home.reputation.is_suspected() || home.reputation.is_slow();
                match entry.spread {
                    Some(_) => has_window && !is_last_resort,
                    None if is_last_resort && entry.is_recent(now) => false,
                    None => !self.has_open_trial(now, home),
                }
            })
            .min_by_key(|home| {
                let forwarding = judge_forwarding(&self.entries, now, home);
                (
                    !home.is_responsive(now),
                    rank_candidate(now, home, forwarding),
                )
            })
    }

    /// Returns how long a part may take to reach the next home before a request for it counts.
    fn compute_spread_timeout(&self) -> Duration {
        COPY_INTERVAL.max(self.measure_spread_time() + COPY_INTERVAL / 2)
    }

    /// Different homes thus get different parts, and the part that spreads names the honest home.
    fn has_open_trial(&self, now: Instant, home: &Home) -> bool {
        let mut transfers = self
            .entries
            .iter()
            .filter(|entry| entry.spread.is_none())
            .filter_map(|entry| entry.find_transfer(home.connection));
        // A hedged part goes to several homes, and so tests none of them.
        transfers.any(|transfer| {
            (transfer.kind != TransferKind::Hedge) && now - transfer.sent_at < TRIAL_INTERVAL
        })
    }
}
