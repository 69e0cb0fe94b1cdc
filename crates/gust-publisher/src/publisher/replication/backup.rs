//! Backup copies, which keep the stream flowing while a new primary is unproven.
//!
//! A new primary may withhold the parts, and an honest one reaches the other homes only after their
//! requests and TCP slow start. Up to two of them therefore get each part directly, until one acknowledges a
//! part that only the primary can have supplied. `journal/backup-copies.md` has the measurements.

use std::time::Duration;

use gust_wire::schedule::INITIAL_WINDOW_BYTES;
use gust_wire::{Instant, LiveMessage, Outbox, Priority};

use super::entry::Entry;
use super::{ReplicationQueue, SIGNIFICANT_DELAY, STEP_TIMEOUT};
use crate::disk::measure_part;
use crate::publisher::homes::{Home, Homes};

/// Time for the primary to transmit a part to another home.
const FORWARDING_MARGIN: Duration = Duration::from_millis(30);

impl ReplicationQueue {
    /// Returns whether `entry` is due for backup copies: at once if it precedes the primary, and otherwise
    /// once the primary's copy would arrive first. No path between two homes is longer than that through here.
    pub(super) fn is_backup_due(&self, now: Instant, entry: &Entry, homes: &Homes) -> bool {
        let Some((primary, since)) = self.primary.filter(|_| self.is_primary_unproven) else {
            return false;
        };
        let is_overdue = entry.find_transfer(primary).is_some_and(|transfer| {
            now >= match transfer.acknowledged_at {
                Some(acknowledged_at) => acknowledged_at + FORWARDING_MARGIN,
                None => transfer.sent_at + STEP_TIMEOUT,
            }
        });
        (entry.signed_at <= since || is_overdue) && !self.is_overloaded(now, homes)
    }

    /// Returns whether all homes seem slow, so that copies would only add to their work.
    fn is_overloaded(&self, now: Instant, homes: &Homes) -> bool {
        homes.is_recovering(now)
            || self.forwarding_time >= STEP_TIMEOUT
            || homes.needs_long_parts(now)
    }

    /// Names the primary to the other links if it is a substitute. Their own search along the storage order can
    /// take seconds in a partition, in which the primary would seem to withhold its parts.
    pub(super) fn announce_substitute(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        let primary = self.primary().and_then(|primary| homes.get(primary));
        let Some((primary, entry)) = primary
            .filter(|home| home.is_substitute())
            .zip(self.entries.back())
        else {
            return;
        };
        let (channel, relay) = (entry.part.header.channel, primary.relay.id());
        for home in homes.iter_responsive(now) {
            let progress = self.progress.entry(home.connection).or_default();
            if progress.substitute.replace(primary.connection) != Some(primary.connection)
                && home.connection != primary.connection
            {
                outbox.send_control(home.connection, LiveMessage::Substitute { channel, relay });
                self.messages.charge_message(now);
            }
        }
    }

    /// Sends each other home a round trip of the stream that it already holds: once, and again if the stream's
    /// rate doubles. That takes the connection through TCP slow start, which would otherwise add two round trips
    /// to a failover.
    pub(super) fn open_backup_windows(&mut self, now: Instant, homes: &Homes, outbox: &mut Outbox) {
        if self.is_primary_unproven
            || self.is_in_handover(now, homes)
            || self.is_overloaded(now, homes)
            || self.is_behind(now)
        {
            return;
        }
        for home in homes
            .iter_responsive(now)
            .filter(|home| !home.is_substitute())
        {
            let byte_count = self
                .budget
                .estimate_stream_bytes(home.round_trip() + SIGNIFICANT_DELAY / 2);
            let progress = self.progress.entry(home.connection).or_default();
            if progress.acknowledged_at >= progress.supplied_at
                || byte_count <= (2 * progress.burst_bytes).max(INITIAL_WINDOW_BYTES)
                || !self.budget.try_acquire_burst(now, byte_count)
            {
                continue;
            }
            progress.burst_bytes = 0;
            for entry in self.entries.iter().rev() {
                if entry.is_held_by(home.connection) && progress.burst_bytes < byte_count {
                    progress.burst_bytes += measure_part(&entry.part);
                    let message = LiveMessage::Part(entry.part.clone());
                    outbox.send(home.connection, message, Priority::Relay);
                }
            }
        }
    }

    /// Returns whether `home` is running and likely to pass a backup copy on.
    pub(super) fn can_back_up(&self, home: &Home) -> bool {
        let has_answered = (self.primary).is_some_and(|(_, since)| home.heard_at() > since);
        (has_answered || !home.is_ping_pending())
            && !home.is_substitute()
            && !home.reputation.is_suspected()
            && home.reputation.delay() < SIGNIFICANT_DELAY
    }

    /// Ends the backup copies if only the primary can have supplied the entry at `index` to the home that has
    /// just acknowledged it. No copy can cause that within the home's `round_trip`.
    pub(super) fn check_proof(
        &mut self,
        now: Instant,
        index: usize,
        round_trip: Duration,
        homes: &mut Homes,
    ) {
        let Some(primary) = self.primary().filter(|_| self.is_primary_unproven) else {
            return;
        };
        let transfers = self.entries[index].transfers().iter();
        let suppliers = transfers.filter(|transfer| now - transfer.sent_at >= round_trip);
        if !suppliers.map(|transfer| transfer.connection).eq([primary]) {
            return;
        }
        self.is_primary_unproven = false;
        // The copies may have left no home to show that their parts are forwarded.
        (self.entries.iter_mut()).for_each(|entry| entry.assume_forwarded(primary));
        if let Some(home) = homes.get_mut(primary) {
            home.reputation.set_delay(now, Duration::ZERO);
        }
    }

    /// Replaces a primary that is still unproven when it should be established, if a backup can take over. If
    /// any of its parts has spread, it may only be slower than the backups, and is not suspected.
    pub(super) fn check_proof_deadline(&mut self, now: Instant, homes: &mut Homes) {
        let Some(primary) = (self.primary().and_then(|primary| homes.get(primary)))
            .filter(|home| self.is_primary_unproven && self.is_established(home, now))
            .map(|home| home.connection)
        else {
            return;
        };
        self.is_primary_unproven = !self.is_overloaded(now, homes)
            && (homes.iter_responsive(now))
                .any(|home| home.connection != primary && self.can_back_up(home));
        if self.is_primary_unproven
            && let Some(Home { reputation, .. }) = homes.get_mut(primary)
        {
            reputation.set_delay(now, reputation.delay() + STEP_TIMEOUT);
            let is_forwarded =
                |entry: &Entry| entry.is_forwarded() && entry.find_transfer(primary).is_some();
            if !self.entries.iter().any(is_forwarded) {
                reputation.record_suspicion(now);
            }
            self.progress.entry(primary).or_default().missed_at = now;
            self.primary = None;
        }
    }
}
