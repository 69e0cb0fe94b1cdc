//! Further copies of parts, for homes that request them.

use std::ops::RangeInclusive;

use gust_log::{HOME_COUNT, Position};
use gust_wire::{Instant, Outbox};

use super::{COPY_INTERVAL, COPY_TIMEOUT, Delivery, Entry, Transfer, judge_forwarding};
use crate::disk::measure_part;
use crate::publisher::homes::{Home, Homes};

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
        let owes_acknowledgement = self.entries.iter().any(|entry| {
            entry.recipients.contains(&home.connection) && !entry.holders.contains(&home.connection)
        });
        // A slow home misses parts whoever pushes them, and further copies only fill its link.
        // Of the parts that have spread it gets one at a time, to show that it has recovered.
        let is_slow = self.slow_homes.contains_key(&home.relay.id());
        let mut has_trial = owes_acknowledgement
            || self
                .entries
                .iter()
                .any(|entry| entry.requesters.contains(&home.connection));
        for entry in &mut self.entries {
            // A substitute's backlog comes from the swarm, or from the spool if it stays unsaved.
            let is_backlog =
                Some(entry.signed_at) < home.accepted_at && entry.holders.len() > HOME_COUNT / 2;
            if range.contains(&entry.part.header.position)
                && !is_backlog
                && !entry.has_reached(home.connection)
                && !entry.requesters.contains(&home.connection)
                && (!is_slow
                    || entry.holders.len() <= HOME_COUNT / 2
                    || !std::mem::replace(&mut has_trial, true))
            {
                entry.requesters.push(home.connection);
                // A home cannot acknowledge a part that is still being uploaded.
                home.awaiting_since
                    .take_if(|_| entry.held_since.is_none() && !owes_acknowledgement);
                // A home that has just joined is not yet subscribed to the others.
                let is_complaint = entry.push.is_some_and(|push| {
                    Some(push.connection) == push_connection
                        && push
                            .acknowledged_at
                            .is_some_and(|instant| now - instant >= COPY_INTERVAL)
                        && home.accepted_at <= Some(entry.signed_at)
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
    /// so that they take only what the uplink has to spare. Recent parts go first.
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
            entry.copy.is_some_and(|copy| {
                now - copy.sent_at < COPY_TIMEOUT && !entry.holders.contains(&copy.connection)
            })
        });
        let old_count = self.entries.partition_point(|entry| !entry.is_recent(now));
        for index in (old_count..self.entries.len()).chain(0..old_count) {
            let entry = &self.entries[index];
            let Some(held_since) = entry.held_since else {
                continue;
            };
            let spreading_since = entry.copy.map_or(held_since, |copy| {
                copy.acknowledged_at.unwrap_or(copy.sent_at + COPY_INTERVAL)
            });
            let requesters = entry
                .requesters
                .iter()
                .filter_map(|&connection| homes.get(connection));
            if in_flight_bytes <= window_bytes
                && now - spreading_since >= COPY_INTERVAL
                && let Some(&Home { connection, .. }) = requesters.min_by_key(|home| {
                    (
                        !home.is_responsive(now),
                        home.fault_count,
                        judge_forwarding(&self.entries, home.connection),
                        home.rank,
                    )
                })
            {
                let entry = &mut self.entries[index];
                in_flight_bytes += measure_part(&entry.part) as usize;
                entry.copy = Some(Transfer {
                    connection,
                    sent_at: now,
                    acknowledged_at: None,
                });
                entry.send_payload(connection, outbox);
            }
        }
    }
}
