//! Tells viewers which segments and vouches are still on their way to the relays.

use gust_log::{
    BACKLOG_NOTICE_SECONDS, BacklogNotice, Delegated, MAX_BACKLOG_RANGE_COUNT, SessionKey,
};
use gust_wire::{ConnectionId, Instant, LiveMessage};

use super::broadcast::Broadcast;
use super::{Phase, Publisher};

/// Seconds between notices. Two in a row can be lost.
const NOTICE_INTERVAL_SECONDS: u64 = BACKLOG_NOTICE_SECONDS / 3;

#[derive(Debug)]
pub(super) struct BacklogSender {
    key: SessionKey,
    notice: Option<Delegated<BacklogNotice>>,
    /// The links that have been sent `notice`.
    recipients: Vec<ConnectionId>,
}

impl BacklogSender {
    pub fn new(key: SessionKey) -> Self {
        Self {
            key,
            notice: None,
            recipients: Vec::new(),
        }
    }
}

impl Publisher {
    /// Sends the notice that is due. One precedes a broadcast's first part, at which viewers give up the rest
    /// of the previous broadcast.
    pub(super) fn announce_backlog(&mut self, now: Instant, is_broadcast_start: bool) {
        if !self.gate.is_open() {
            return;
        }
        let broadcast_clock = match self.phase {
            Phase::Live(Broadcast { clock, .. }) => Some(clock),
            Phase::Saving { clock, .. } => clock,
            Phase::Starting(_) | Phase::Stopped => None,
        };
        let is_in_broadcast = broadcast_clock.is_some() && !is_broadcast_start;
        let first_sequence = (self.head.as_ref().filter(|_| is_in_broadcast))
            .map_or(u64::MAX, |head| head.broadcast.first_sequence);
        let ranges = self.spool.list_backlog(now, first_sequence, &self.homes);
        // After the end no header outdates the last notice, so an empty one must.
        let is_final = ranges.is_empty()
            && matches!(self.phase, Phase::Saving { .. })
            && self.homes.iter_responsive(now).next().is_some()
            && (self.backlog.notice.as_ref()).is_some_and(|notice| !notice.ranges.is_empty());
        if ranges.is_empty() && !is_final {
            return;
        }
        let domain_count = self.discovery.directory.domain_count();
        let find_relay_clock = || self.discovery.clock_check.find_consensus(domain_count);
        let Some(clock) = broadcast_clock.or_else(find_relay_clock) else {
            return;
        };
        let BacklogSender {
            key,
            notice,
            recipients,
        } = &mut self.backlog;
        let previous_seconds = notice.as_ref().map_or(0, |notice| notice.unix_seconds);
        let unix_seconds = clock.to_sequence(now);
        notice.take_if(|_| {
            is_broadcast_start
                || is_final
                || unix_seconds >= previous_seconds + NOTICE_INTERVAL_SECONDS
        });
        let notice = notice.get_or_insert_with(|| {
            recipients.clear();
            key.sign_record(BacklogNotice {
                channel: key.delegation.channel,
                delegation_hash: key.delegation.hash(),
                delegated_sequence: key.delegation.first_sequence,
                unix_seconds: unix_seconds.max(previous_seconds + 1),
                ranges: merge_ranges(ranges),
            })
        });
        for home in self.homes.iter_responsive(now) {
            if !recipients.contains(&home.connection) {
                recipients.push(home.connection);
                (self.output.outbox)
                    .send_control(home.connection, LiveMessage::Backlog(notice.clone()));
            }
        }
    }
}

/// Merges the inclusive `ranges` that touch, and all beyond `MAX_BACKLOG_RANGE_COUNT`.
fn merge_ranges(mut ranges: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
    ranges.sort_unstable();
    let mut range_count = 1;
    ranges.dedup_by(|next, merged| {
        let is_merged = next.0 <= merged.1 + 1 || range_count == MAX_BACKLOG_RANGE_COUNT;
        match is_merged {
            true => merged.1 = merged.1.max(next.1),
            false => range_count += 1,
        }
        is_merged
    });
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_merge_if_they_touch_or_exceed_the_limit() {
        let merged = merge_ranges(vec![(7, 7), (1, 4), (2, 2), (5, 5)]);
        assert_eq!(merged, [(1, 5), (7, 7)]);
        let merged = merge_ranges((0..40).map(|index| (2 * index, 2 * index)).collect());
        assert_eq!(merged[MAX_BACKLOG_RANGE_COUNT - 2..], [(28, 28), (30, 78)]);
    }
}
