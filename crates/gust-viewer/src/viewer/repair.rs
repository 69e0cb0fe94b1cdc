//! Requests the parts that the source skipped.
//!
//! A hole is often upstream of every relay. Replacing the source would then download the later
//! parts again and again, so only the hole is requested, from one relay after another.

use std::time::Duration;

use gust_log::{ChannelId, Position};
use gust_wire::{Instant, LiveMessage};

use super::link::Link;
use super::pool::Pool;
use super::timeline::Timeline;
use crate::{Gap, GapReason};

/// Time for a part that a relay forwarded out of order to arrive by itself.
const REORDER_TIMEOUT: Duration = Duration::from_millis(100);
/// Time for an answer, beyond the round trip, before the next relay is asked.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(150);
/// Shortest interval between requests to one relay, whose earlier answer may still be queued.
const REPEAT_INTERVAL: Duration = Duration::from_millis(600);
/// Most ranges requested at once. A relay limits each client to 100 requests a second.
const MAX_RANGE_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Repair {
    next_request_at: Instant,
}

impl Repair {
    /// Returns when the next request is due, if there is a hole.
    pub fn get_deadline(&self, now: Instant, timeline: &Timeline) -> Option<Instant> {
        let (_, following) = timeline.iter_holes(now).next()?;
        Some(
            self.next_request_at
                .max(following.seen_at + REORDER_TIMEOUT),
        )
    }

    pub fn request_holes(
        &mut self,
        now: Instant,
        channel: ChannelId,
        pool: &mut Pool,
        timeline: &Timeline,
    ) {
        let Some((first, _)) = timeline.iter_holes(now).next() else {
            return;
        };
        let Some(index) = find_supplier(now, pool, first)
            .filter(|_| self.get_deadline(now, timeline) <= Some(now))
        else {
            return;
        };
        let link = &mut pool.links[index];
        link.feed.next_repair_at = now + REPEAT_INTERVAL + link.round_trip() * 2;
        self.next_request_at = now + link.round_trip() + ANSWER_TIMEOUT;
        for (first, following) in timeline.iter_holes(now).take(MAX_RANGE_COUNT) {
            let last = Gap::from_range(first..following.position, GapReason::Unavailable).last;
            pool.outbox.send_control(
                link.connection,
                LiveMessage::GetParts {
                    channel,
                    first,
                    last,
                },
            );
        }
    }
}

/// Returns the relay to ask for `position`: the one asked longest ago, preferring standbys.
fn find_supplier(now: Instant, pool: &Pool, position: Position) -> Option<usize> {
    let is_eligible = |link: &Link| link.feed.head >= position && link.feed.next_repair_at <= now;
    pool.filter_links(is_eligible)
        .min_by_key(|(_, link)| {
            let asked_at = link.feed.next_repair_at.max(now - REPEAT_INTERVAL * 2);
            (
                asked_at,
                link.is_source(),
                link.feed.failure_count,
                link.round_trip(),
            )
        })
        .map(|(index, _)| index)
}
