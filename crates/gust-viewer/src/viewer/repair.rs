//! Requests the parts that no relay is delivering in time.
//!
//! A missing range has **suppliers**: a source whose push covers it, and the relays that were asked
//! for it. Once all of them are overdue, another relay that announced it is asked. Earlier requests
//! stay valid, so the first copy wins. A relay that has not delivered lately gets only a **probe**: a
//! share of the backlog. Each failure allows one more probe at a time, so their number doubles with
//! each round, and nothing is downloaded twice.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{ChannelId, PartHeader, Position};
use gust_wire::{ConnectionId, Instant, LiveMessage};

use super::downlink::Downlink;
use super::link::{Link, SILENCE_TIMEOUT};
use super::pool::{Pool, REDIAL_DELAY};
use super::timeline::{Missing, Timeline};

/// Time for a supplier to deliver a part after any relay has announced it.
pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_millis(300);
/// Time allowed beyond the expected arrival of a part, for jitter and one retransmission.
const TRANSFER_SLACK: Duration = Duration::from_millis(120);
/// Time for a part that a relay forwarded out of order to arrive by itself.
const REORDER_TIMEOUT: Duration = Duration::from_millis(100);
/// A relay keeps a request for parts that it lacks for 2.5 s. A little earlier it may be asked again.
const REQUEST_LIFETIME: Duration = Duration::from_secs(2);
/// Requested parts beyond which a relay is asked for no more until it delivers.
const PROBE_PART_COUNT: u32 = 3;
/// A supplier that is yet to deliver is not waited for if another relay should be this much sooner.
/// A standby that must first fetch the part gets no such margin, since that often takes longer.
const MIN_OVERTAKE_GAIN: Duration = Duration::from_millis(350);
/// The timeout of a supplier that has been silent for `SILENCE_TIMEOUT` beyond a part's duration. Its
/// upstream may be recovering together with the announcer's.
const SILENT_SUPPLIER_TIMEOUT: Duration = Duration::from_millis(200);
/// A supplier that keeps delivering in order may be this late. Its uplink is probably at a peak, and
/// fetching its parts twice would spread that to other relays.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(650);
/// Round trips from a request until a new connection has reached several times the stream's rate.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 6;
/// Longest pause of a supplier while the others fill the viewer's link.
const MAX_PAUSE: Duration = Duration::from_millis(1500);
/// While the viewer's link is congested, a standby that sends this many duplicates in a row, each this
/// far behind the edge, is disconnected. Nothing else cancels its queue.
const MAX_STALE_PART_COUNT: u8 = 2;
const STALE_PART_MS: u64 = 800;
/// No live viewer asks for a part this far behind the edge.
const REPLAY_AGE_MS: u64 = 5000;
/// Most outstanding requests. A relay accepts a burst of 80.
const MAX_REQUEST_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Repair {
    requests: Vec<PartRequest>,
    downlink: Downlink,
}

#[derive(Debug)]
struct PartRequest {
    connection: ConnectionId,
    positions: RangeInclusive<Position>,
    part_count: u32,
    sent_at: Instant,
    /// `positions` starts at an entry point.
    is_entry: bool,
    /// Some part of `positions` has arrived from this relay.
    is_answered: bool,
}

impl Repair {
    /// Requests each of `ranges` that is overdue, and returns when the next one will be overdue.
    pub fn request_overdue_parts(
        &mut self,
        now: Instant,
        ranges: &[Missing],
        channel: ChannelId,
        pool: &mut Pool,
        timeline: &Timeline,
    ) -> Option<Instant> {
        // A queue matters only if it can be longer than a probe, and delays another relay's parts.
        let is_wasteful = |link: &Link| {
            link.feed.stale_part_count >= MAX_STALE_PART_COUNT
                && link.feed.delivered_at.is_some()
                && pool.links.iter().any(|other| {
                    other.connection != link.connection && other.feed.is_delivering(now)
                })
        };
        if let Some(index) = pool.links.iter().position(is_wasteful) {
            pool.close_link(now, index, REDIAL_DELAY);
        }
        self.remove_finished_requests(now, pool, ranges);
        let sent_count = self.requests.len();
        self.mark_overdue_suppliers(now, pool, ranges, timeline);
        self.assign_ranges(now, pool, ranges, timeline);
        for request in &self.requests[sent_count..] {
            if let Some(index) = pool.find_index(request.connection) {
                pool.links[index].feed.probed_at = now;
            }
            let (first, last) = request.positions.clone().into_inner();
            pool.outbox.send_control(
                request.connection,
                LiveMessage::GetParts {
                    channel,
                    first,
                    last,
                },
            );
        }
        self.mark_overdue_suppliers(now, pool, ranges, timeline)
    }

    /// Records that `link` sent the part of `header`, which `is_new` unless it was held
    /// or released before.
    pub fn record_part(
        &mut self,
        now: Instant,
        link: &mut Link,
        header: &PartHeader,
        is_new: bool,
        timeline: &Timeline,
    ) {
        let sent_at = self
            .iter_requests(link)
            .map(|request| request.sent_at)
            .next();
        if let Some(sent_at) = sent_at {
            link.record_response_time(now - sent_at);
        }
        for request in &mut self.requests {
            request.is_answered |= request.connection == link.connection
                && request.positions.contains(&header.position);
        }
        let is_in_order = link.record_part(header.position);
        let age_ms = timeline.find_edge(now).map_or(0, |edge| {
            edge.header
                .capture_time_ms
                .saturating_sub(header.capture_time_ms)
        });
        let is_stale = !is_new
            && !link.is_source()
            && self.downlink.is_congested(now)
            && age_ms >= STALE_PART_MS;
        link.feed.stale_part_count =
            link.feed.stale_part_count.saturating_add(1) * u8::from(is_stale);
        let media_duration = timeline.pace.get_media_duration(header.length);
        if is_in_order {
            let interval = now - std::mem::replace(&mut link.feed.highest_part_at, now);
            // The player has skipped the part, but the relay was only slow to start.
            if interval < media_duration
                && timeline.is_skipped(header.position)
                && !link.is_source()
            {
                link.feed.is_overdue = false;
            }
        }
        if !is_new && (!is_in_order && link.is_source() || age_ms >= REPLAY_AGE_MS) {
            // A replay earns no supplier any time.
            return;
        }
        self.downlink.record_part(now, media_duration);
        if is_new {
            if !link.feed.is_delivering(now) || link.feed.is_overdue && link.feed.failure_count == 1
            {
                self.downlink.record_backlog_start(now + link.round_trip());
            }
            if self
                .iter_requests(link)
                .any(|request| request.positions.contains(&header.position))
            {
                link.feed.repaired_at = Some(now);
                link.feed.repaired_position = header.position;
            }
            link.feed.delivered_at = Some(now);
            link.feed.is_overdue = false;
        } else {
            self.downlink.record_duplicate(now, media_duration);
        }
    }

    /// Forgets the requests that `link` has just refused. It had queued the parts of earlier ones.
    pub fn remove_refused_requests(&mut self, now: Instant, link: &Link) {
        self.requests.retain(|request| {
            request.connection != link.connection
                || now - request.sent_at > link.round_trip() + TRANSFER_SLACK
        });
    }

    /// Returns whether `link` has been asked for a part that is still missing.
    pub fn has_request(&self, link: &Link) -> bool {
        self.iter_requests(link).next().is_some()
    }

    fn remove_finished_requests(&mut self, now: Instant, pool: &Pool, ranges: &[Missing]) {
        self.requests.retain(|request| {
            let is_pending = |index: usize| {
                let feed = &pool.links[index].feed;
                let has_failed = feed.is_overdue
                    || feed.failed_at > request.sent_at
                        && feed.highest_part > *request.positions.end();
                (feed.has_head() || feed.is_delivering(now))
                    && (now - request.sent_at < REQUEST_LIFETIME || !has_failed)
            };
            pool.find_index(request.connection).is_some_and(is_pending)
                && ranges.iter().any(|missing| request.covers(missing))
        });
        if self.requests.is_empty() {
            self.requests.shrink_to_fit();
        }
    }

    /// Adds a request for each of `ranges` that is not on its way, as far as the probes allow.
    fn assign_ranges(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        ranges: &[Missing],
        timeline: &Timeline,
    ) {
        let Some(first) = ranges.first() else {
            return;
        };
        let sent_count = self.requests.len();
        let overdue_count = self
            .iter_suppliers(pool, first)
            .filter(|(link, _)| link.feed.is_overdue && !link.is_unresponsive(now))
            .count();
        let has_proven = pool
            .count_links(|link| link.feed.is_delivering(now) && link.feed.failure_count == 0)
            > 0;
        // A skip voids the requests, and with them the evidence against their suppliers.
        let is_urgent = timeline.is_skipping() && self.downlink.is_idle(now);
        for (index, missing) in ranges.iter().enumerate() {
            let link = self.find_supplier(now, pool, missing);
            let Some(link) = link.filter(|link| !self.is_on_its_way(now, pool, missing, link))
            else {
                continue;
            };
            let is_new_probe = !link.feed.is_delivering(now) && !self.has_request(link);
            let probe_count = pool.count_links(|link| {
                !link.feed.is_delivering(now) && !link.feed.is_overdue && self.has_request(link)
            });
            let may_probe = index == 0
                || !link.feed.is_overdue
                    && (is_urgent || !has_proven && probe_count < overdue_count.max(1));
            if self.requests.len() >= MAX_REQUEST_COUNT || is_new_probe && !may_probe {
                break;
            }
            let connection = link.connection;
            if is_new_probe && !pool.try_retry(now) {
                break;
            }
            self.add_request(now, connection, missing, sent_count);
        }
    }

    /// Returns whether some supplier should deliver `missing` about as soon as `candidate` could.
    fn is_on_its_way(
        &self,
        now: Instant,
        pool: &Pool,
        missing: &Missing,
        candidate: &Link,
    ) -> bool {
        let arrival_at = now + candidate.estimate_response_time();
        self.iter_suppliers(pool, missing)
            .any(|(supplier, asked_at)| {
                let has_margin = supplier.feed.is_warm || supplier.is_source();
                let is_slower = candidate.feed.is_warm
                    && !supplier.feed.is_delivering(now)
                    && arrival_at + MIN_OVERTAKE_GAIN * u32::from(has_margin)
                        < asked_at + supplier.estimate_response_time();
                let is_overtaken =
                    candidate.feed.failure_count == 0 && (supplier.feed.is_overdue || is_slower);
                !supplier.has_failed(asked_at, missing) && !is_overtaken
            })
    }

    /// Judges each supplier by the first range that it owes, since the others are queued behind that.
    /// Returns when the next one will be overdue.
    fn mark_overdue_suppliers(
        &self,
        now: Instant,
        pool: &mut Pool,
        ranges: &[Missing],
        timeline: &Timeline,
    ) -> Option<Instant> {
        let deadlines = pool.links.iter_mut().filter_map(|link| {
            let (missing, asked_at) = ranges.iter().find_map(|missing| {
                let asked_at = self.get_request_time(link, missing)?;
                (!link.has_failed(asked_at, missing)).then_some((missing, asked_at))
            })?;
            let deadline = self.get_deadline(link, asked_at, missing, timeline);
            let cut_at = link
                .get_unresponsive_time()
                .filter(|_| !self.has_request(link) || link.active_at < asked_at);
            let deadline = cut_at.map_or(deadline, |cut_at| cut_at.min(deadline));
            if deadline <= now {
                link.feed.record_failure(now);
                link.feed.failure_edge_distance_ms = timeline
                    .get_edge_distance(now)
                    .as_millis()
                    .try_into()
                    .unwrap_or(u16::MAX);
            }
            (deadline > now).then_some(deadline)
        });
        deadlines.min()
    }

    fn get_deadline(
        &self,
        link: &Link,
        asked_at: Instant,
        missing: &Missing,
        timeline: &Timeline,
    ) -> Instant {
        let feed = &link.feed;
        if !feed.has_head() && feed.delivered_at < Some(asked_at) {
            // It has nothing in flight.
            return missing.seen_at.max(asked_at + link.round_trip()) + REORDER_TIMEOUT;
        }
        let started_at = missing.seen_at.max(asked_at);
        let answered_at = missing.seen_at.max(asked_at + link.round_trip());
        let expected_at = if feed.is_delivering(answered_at) {
            started_at
        } else {
            answered_at
        };
        if expected_at - feed.get_progress_time() >= timeline.pace.part_duration() + SILENCE_TIMEOUT
        {
            return answered_at + SILENT_SUPPLIER_TIMEOUT;
        }
        let has_skipped = feed.highest_part > *missing.positions.end();
        let timeout = if has_skipped {
            REORDER_TIMEOUT
        } else {
            DELIVERY_TIMEOUT
                .max(timeline.pace.get_media_duration(missing.part_length) + TRANSFER_SLACK)
        };
        let deadline = (missing.seen_at + timeout).max(
            asked_at
                + link.estimate_response_time()
                + TRANSFER_SLACK.max(link.round_trip() * 2 / 3),
        );
        if has_skipped && !self.has_request(link) {
            return deadline;
        }
        let deadline = deadline + self.downlink.get_backoff(started_at);
        // A supplier that loses the race for each part is still working through its queue.
        // Before play begins, the stream's rate is unknown.
        let is_approaching = !has_skipped
            && timeline.last_header().is_some()
            && feed.highest_part_at >= started_at
            && feed.highest_part.sequence + 1 >= missing.positions.start().sequence;
        let deadline = match self.downlink.get_prompt_time() {
            Some(prompt_at) if is_approaching => {
                deadline.max((prompt_at + timeout).min(feed.highest_part_at + timeout * 2))
            }
            _ => deadline,
        };

        // Pushed parts can overtake requested ones. Only the latter then show progress.
        let progressed_at = if has_skipped {
            feed.repaired_at
                .filter(|_| feed.repaired_position < *missing.positions.start())
        } else {
            feed.delivered_at
        };
        match progressed_at.filter(|&progressed_at| progressed_at >= started_at) {
            Some(delivered_at) => {
                let is_queue_short = timeline.get_edge_distance(delivered_at)
                    <= MAX_QUEUE_DELAY + timeline.pace.part_duration();
                let queue_deadline = (delivered_at + timeout)
                    .min(missing.seen_at + MAX_QUEUE_DELAY * u32::from(is_queue_short));
                // Suppliers that are together faster than the stream never time out.
                let pace_deadline = self
                    .downlink
                    .get_pace_deadline()
                    .min(delivered_at + MAX_PAUSE);
                let slow_start_deadline = (delivered_at + link.round_trip() * 2 + timeout)
                    .min(asked_at + link.round_trip() * SLOW_START_ROUND_TRIP_COUNT + timeout);
                deadline
                    .max(slow_start_deadline)
                    .max(queue_deadline)
                    .max(pace_deadline)
            }
            None => self.downlink.extend_deadline(deadline),
        }
    }

    /// Returns the suppliers of `missing`, each with the time at which it was asked.
    fn iter_suppliers<'a>(
        &'a self,
        pool: &'a Pool,
        missing: &'a Missing,
    ) -> impl Iterator<Item = (&'a Link, Instant)> {
        pool.links
            .iter()
            .filter_map(|link| Some((link, self.get_request_time(link, missing)?)))
    }

    fn get_request_time(&self, link: &Link, missing: &Missing) -> Option<Instant> {
        let request = self
            .iter_requests(link)
            .find(|request| request.covers(missing));
        let subscribed_at = link
            .is_pushing(*missing.positions.start())
            .then_some(link.feed.requested_at);
        request.map(|request| request.sent_at).or(subscribed_at)
    }

    /// Assigns `missing` to `link`. Requests from index `sent_count` on can still be extended.
    fn add_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        missing: &Missing,
        sent_count: usize,
    ) {
        let adjacent = self.requests[sent_count..].iter_mut().find(|request| {
            request.connection == connection && Some(*request.positions.end()) == missing.preceding
        });
        if let Some(request) = adjacent {
            request.positions = *request.positions.start()..=*missing.positions.end();
            request.part_count += missing.estimate_part_count();
        } else {
            self.requests.push(PartRequest {
                connection,
                positions: missing.positions.clone(),
                part_count: missing.estimate_part_count(),
                sent_at: now,
                is_entry: missing.is_entry,
                is_answered: false,
            });
        }
    }

    /// Returns the announcer of `missing` that should deliver it soonest, of those not yet asked.
    fn find_supplier<'a>(
        &self,
        now: Instant,
        pool: &'a Pool,
        missing: &Missing,
    ) -> Option<&'a Link> {
        let first = *missing.positions.start();
        let count_parts = |link: &Link| -> u32 {
            // Requests for later parts must not keep a relay from being asked for an earlier one.
            let earlier = self
                .iter_requests(link)
                .filter(|request| *request.positions.start() < first);
            earlier.map(|request| request.part_count).sum()
        };
        pool.filter_links(|link| {
            link.feed.head >= first
                && !link.is_unresponsive(now)
                && (!link.is_pushing(first) || link.feed.highest_part > first)
                && !self
                    .iter_requests(link)
                    .any(|request| request.covers(missing))
                && (link.feed.is_delivering(now) || count_parts(link) < PROBE_PART_COUNT)
        })
        .min_by_key(|(_, link)| link.estimate_cost(now))
        .map(|(_, link)| link)
    }

    fn iter_requests(&self, link: &Link) -> impl Iterator<Item = &PartRequest> {
        let connection = link.connection;
        self.requests
            .iter()
            .filter(move |request| request.connection == connection)
    }
}

impl PartRequest {
    /// A request outlives the move of the entry point to a newer keyframe. Otherwise a relay that
    /// withholds would never time out if keyframes are more frequent than its timeout.
    fn covers(&self, missing: &Missing) -> bool {
        self.positions.contains(missing.positions.start())
            || missing.is_entry && self.is_entry && !self.is_answered
    }
}
