//! Assigns every missing part to an upstream, or to the publisher if none supplies it in time.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{HOME_COUNT, Position, RenditionSet};
use gust_wire::Instant;
use gust_wire::schedule::{Demand, Want};

use super::health::Health;
use super::publishers::Publishers;
use super::rates::Rates;
use super::upstreams::Upstreams;
use super::window::{REQUEST_LIFETIME, Window};
use crate::live::scope::Scope;

/// A feed outlives its last subscriber by this long, to bridge a viewer's change of mode or relay.
/// So does a rendition, and payloads outlive the last request by half as long.
pub(super) const LINGER_DURATION: Duration = Duration::from_secs(2);
/// Time for a part to reach the push home and be announced, after the publisher's header. Each rank
/// waits a sixth longer, so that one copy usually serves all homes.
const PUBLISHER_DELAY: Duration = Duration::from_millis(300);
/// Time after which a home asks the publisher, however many other homes announce the part. A source
/// that is sending a backlog gets up to three times as long.
pub(super) const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(700);

/// The peers that can be asked for parts.
pub(super) struct Sources<'a> {
    pub upstreams: &'a mut Upstreams,
    pub publishers: &'a mut Publishers,
    /// An upstream should push even before a part is missing.
    pub needs_source: bool,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    /// Since when payloads are fetched. Without it, the feed only passes headers on.
    fetching_since: Option<Instant>,
    /// When an upstream last delivered a missing part, and its position.
    delivered_at: Instant,
    delivered_position: Position,
    /// When a missing part is next due.
    deadline: Option<Instant>,
    /// When payloads, and all the fetched renditions, were last needed.
    payloads_needed_at: Instant,
    renditions_needed_at: Instant,
}

impl Fetcher {
    pub fn is_fetching(&self) -> bool {
        self.fetching_since.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn clear_deadline(&mut self) {
        self.deadline = None;
    }

    /// Starts or prolongs the fetching of the parts that are announced from now on.
    pub fn start_fetching(&mut self, now: Instant, window: &mut Window) {
        self.payloads_needed_at = now;
        if self.fetching_since.is_none() {
            self.fetching_since = Some(now);
            window.skip_held_headers();
        }
    }

    /// Lets the next [`Self::stop_if_unneeded`] stop, unless the fetching is prolonged first.
    pub fn end_linger(&mut self) {
        self.payloads_needed_at = Instant::default();
    }

    /// Stops fetching if nothing has prolonged it lately, and returns whether it did.
    pub fn stop_if_unneeded(&mut self, now: Instant) -> bool {
        let is_unneeded = now - self.payloads_needed_at >= LINGER_DURATION / 2;
        self.fetching_since.take_if(|_| is_unneeded).is_some()
    }

    /// Returns `used`, with the `current` renditions if they were needed lately.
    pub fn add_lingering_renditions(
        &mut self,
        now: Instant,
        current: RenditionSet,
        used: RenditionSet,
    ) -> RenditionSet {
        if used.is_superset(current) || now - self.renditions_needed_at >= LINGER_DURATION {
            self.renditions_needed_at = now;
            return used;
        }
        current.union(used)
    }

    pub fn record_delivery(&mut self, now: Instant, position: Position) {
        (self.delivered_at, self.delivered_position) = (now, position);
    }

    /// Sends the requests that are due. Returns since when a part that only upstreams can supply
    /// has been awaited.
    pub fn fetch_missing_parts(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        rates: &Rates,
        health: &Health,
        mut sources: Sources,
    ) -> Option<Instant> {
        self.deadline = None;
        let fetching_since = self.fetching_since?;
        if scope.context.budgets.is_retry_exhausted(scope.now) {
            // The relay gives up what no player needs. The archive repairs itself.
            window.skip_before(
                window
                    .keyframe()
                    .max(window.resume_position())
                    .unwrap_or_default(),
            );
        }
        let (mut wants, mut previous_index, mut awaited_since) = (Vec::new(), None, None);
        for index in window.find_unsettled() {
            let Some(positions) = window.find_missing(index) else {
                continue;
            };
            // The publisher offers old segments to the archive by itself.
            if !(scope.context.budgets.is_late(scope.now)
                && health.is_stale(scope.context.now, window.slot(index).header(), false))
            {
                self.request_from_publisher(scope, window, &mut sources, index, positions.clone());
            }
            let slot = window.slot(index);
            let first = sources
                .upstreams
                .get_oldest_position()
                .max(*positions.start());
            let Some(announced_at) = slot.offered_at.filter(|_| first <= *positions.end()) else {
                continue;
            };
            if slot.part().is_none() && sources.publishers.iter_standing().next().is_none() {
                let busy_until = self.delivered_at.min(announced_at + EXCHANGE_TIMEOUT * 2);
                awaited_since.get_or_insert(announced_at.max(fetching_since).max(busy_until));
            }
            let length = slot.header().measure_payload(window.renditions());
            wants.push(Want {
                positions: first..=*positions.end(),
                announced_at,
                length,
                duration: rates.compute_duration(window.renditions(), length),
                is_adjacent: previous_index.is_some_and(|previous| previous + 1 == index),
            });
            previous_index = Some(index).filter(|_| slot.part().is_none());
        }
        if wants.is_empty() && sources.upstreams.source().is_none() && !sources.needs_source {
            sources.upstreams.cancel_assignments(scope);
            return None;
        }
        let announced_at = wants.first().map_or(scope.now, |want| want.announced_at);
        let demand = Demand {
            wants: &wants,
            frontier: window.resume_position(),
            edge: window.head().map(|head| head.next_position()),
            part_interval: health.get_part_interval(),
            // Any other home may become the publisher's next.
            max_standby_count: (HOME_COUNT - 1)
                * usize::from(window.latest().is_some_and(|latest| !latest.flags.is_end)),
            excused_until: scope.context.budgets.extend_deadline(announced_at),
        };
        let deadline = sources.upstreams.assign_parts(scope, &demand);
        self.deadline = self.deadline.into_iter().chain(deadline).min();
        awaited_since
    }

    fn request_from_publisher(
        &mut self,
        scope: &mut Scope,
        window: &mut Window,
        sources: &mut Sources,
        index: usize,
        positions: RangeInclusive<Position>,
    ) {
        let Some((connection, is_pushing)) = sources.publishers.find_supplier(*positions.end())
        else {
            return;
        };
        let slot = window.slot(index);
        let (seen_at, offered_at) = (slot.seen_at, slot.offered_at);
        let rank = scope.placement.own_rank().min(HOME_COUNT) as u32;
        let deadline = match (slot.requested_at, offered_at) {
            (Some(requested_at), _) => requested_at + REQUEST_LIFETIME,
            // A source that has skipped the part is not working through a backlog.
            (None, Some(_)) if self.delivered_position > *positions.end() => {
                seen_at + EXCHANGE_TIMEOUT
            }
            (None, Some(_)) => (self.delivered_at + PUBLISHER_DELAY)
                .clamp(seen_at + EXCHANGE_TIMEOUT, seen_at + EXCHANGE_TIMEOUT * 3),
            (None, None) if is_pushing => seen_at,
            (None, None) => seen_at + PUBLISHER_DELAY + PUBLISHER_DELAY * rank / 6,
        };
        let mut deadline = scope.context.budgets.extend_deadline(deadline);
        if deadline <= scope.now {
            deadline = scope.now + REQUEST_LIFETIME;
            window.record_request(scope.now, index);
            sources
                .publishers
                .request_parts(scope, connection, positions);
            // A failed source may now take the part from this relay, and would send it back.
            if offered_at.is_none() && scope.now - self.delivered_at >= PUBLISHER_DELAY {
                sources.upstreams.cancel_assignments(scope);
            }
        }
        self.deadline = Some(self.deadline.unwrap_or(deadline).min(deadline));
    }
}
