//! The judgements and actions on single links that a search is made of.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::Now;

use super::{REJECTION_BACKOFF, SAMPLING_DURATION};
use crate::viewer::link::{Link, SILENCE_TIMEOUT};
use crate::viewer::pool::Pool;
use crate::viewer::repair::Repair;
use crate::viewer::supply::{Request, Supply};
use crate::viewer::timeline::Timeline;

/// Control links that a search adds to the usual ones.
const EXTRA_CONTROL_LINK_COUNT: usize = 2;
/// A standby whose headers are this late cannot replace the source.
const MAX_STANDBY_LATENESS: Duration = Duration::from_millis(1000);
/// A supplier is pinged during this much of its silence, which allows two pings.
const PING_PERIOD: Duration = Duration::from_secs(1);
/// Time to follow a relay's advice to move. The relay repeats the advice if it still applies.
const REGROUP_TIMEOUT: Duration = Duration::from_secs(4);
/// The stages begin this much later while a relay that announced the awaited part is within its time
/// to deliver it, and this much later in a join, which begins with a handshake and a referral.
const SUPPLIER_GRACE_PERIOD: Duration = Duration::from_millis(900);
const JOIN_GRACE_PERIOD: Duration = Duration::from_millis(300);

/// What one pass over the links reads and changes.
pub(in crate::viewer) struct Round<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub supply: &'a mut Supply,
    pub repair: &'a Repair,
    pub timeline: &'a Timeline,
}

impl Round<'_> {
    /// Follows the advice of the link at `index` to move to one of `relays`.
    pub fn begin_regroup(&mut self, index: usize, relays: &[Advertisement]) {
        let link = &mut self.pool.links[index];
        // A viewer that is catching up needs its link for that.
        if link.feed.is_leaving(self.now.instant) || self.timeline.has_backlog(self.now) {
            return;
        }
        link.feed.leaving_until = self.now.instant + REGROUP_TIMEOUT;
        let origin = link.origin;
        for link in &mut self.pool.links {
            let is_named = relays.iter().any(|relay| Some(relay.id()) == link.relay());
            link.feed.is_recommended = is_named || relays.is_empty();
        }
        let is_recommended = |link: &Link| link.feed.is_recommended;
        let has_target = self
            .pool
            .count_links(|link| link.is_standby() && is_recommended(link))
            > 0
            || self.ask_control_link(Duration::ZERO, !relays.is_empty(), is_recommended);
        if !has_target
            && relays
                .iter()
                .any(|relay| self.pool.dial_relay(self.now, relay, Some(origin)))
            && let Some(link) = self.pool.links.last_mut()
        {
            link.feed.is_recommended = true;
        }
    }

    /// Closes the referred links that declined while they were still sending requested parts.
    pub(super) fn close_refused_links(&mut self) {
        let now = self.now.instant;
        let is_refused =
            |link: &Link| !link.is_control() && !link.is_media() && !self.repair.has_request(link);
        while let Some(index) = self.pool.links.iter().position(is_refused) {
            self.pool.close_link(now, index, REJECTION_BACKOFF);
        }
    }

    /// Returns whether a relay that announces parts is within its time to deliver the awaited ones.
    pub(super) fn has_supplier(&self) -> bool {
        self.timeline.find_awaited(self.now).is_some_and(|slot| {
            self.pool.links.iter().any(|link| {
                link.feed.has_head()
                    && !link.feed.is_overdue
                    && link.feed.failed_at < slot.seen_at
                    && (link.is_source() || self.repair.has_request(link))
            })
        })
    }

    /// Pings the suppliers that have just fallen silent. A reply tells a silent publisher from a cut path.
    pub(super) fn ping_silent_links(&mut self) {
        let now = self.now.instant;
        for index in 0..self.pool.links.len() {
            let link = &self.pool.links[index];
            if (link.is_source() || self.repair.has_request(link))
                && now - link.feed.head_at < self.timeline.pace.part_duration() + PING_PERIOD
                && now - link.active_at >= SILENCE_TIMEOUT
            {
                self.pool.ping_link(now, index);
            }
        }
    }

    /// Returns whether the source is unreachable and no other relay announces parts. The relays that
    /// referrals name are then probably unreachable too.
    pub(super) fn is_cut_off(&self) -> bool {
        let (now, links) = (self.now.instant, &self.pool.links);
        let mut announcers = links.iter().filter(|link| link.feed.has_head());
        links
            .iter()
            .any(|link| link.is_source() && link.is_unresponsive(now))
            && self.timeline.last_header().is_some()
            && announcers.all(|link| now - link.feed.head_at >= SILENCE_TIMEOUT)
    }

    pub(super) fn get_grace_period(&self) -> Duration {
        if self.has_supplier() {
            SUPPLIER_GRACE_PERIOD
        } else {
            JOIN_GRACE_PERIOD * u32::from(self.timeline.last_header().is_none())
        }
    }

    /// Also returns the number of their origins.
    pub(super) fn count_promising_links(&self, answer_timeout: Duration) -> (usize, usize) {
        let awaited = self.timeline.find_awaited(self.now);
        let links = self.pool.filter_links(|link| {
            let feed = &link.feed;
            // In a large network, most control links decline unless the viewer insists.
            let is_likely = !link.is_control() || feed.is_carrier || feed.is_insisting;
            let has_announced = awaited
                .is_some_and(|slot| feed.head >= slot.position && feed.failed_at < slot.seen_at)
                && self.get_lateness(link) <= MAX_STANDBY_LATENESS;
            link.is_media()
                && !feed.is_overdue
                && (has_announced || is_likely && !self.has_had_time(link, answer_timeout))
        });
        let origins: Vec<_> = links.map(|(_, link)| link.origin).collect();
        (origins.len(), BTreeSet::from_iter(origins).len())
    }

    /// Any one honest relay then suffices.
    pub(super) fn insist_on_control_links(
        &mut self,
        count: usize,
        retry_interval: Duration,
        answer_timeout: Duration,
    ) {
        while self.pool.count_links(|link| {
            link.is_control()
                && link.is_media()
                && link.feed.is_insisting
                && !link.feed.is_overdue
                && (link.feed.is_announcing(self.now.instant)
                    || !self.has_had_time(link, answer_timeout))
        }) < count
            && self.ask_control_link(retry_interval, true, |_| true)
        {}
    }

    /// Dials the known relays, and replaces a discovered one that has not helped within `timeout`.
    pub(super) fn add_control_links(&mut self, timeout: Duration) {
        // The user's own relays are the only ones that no relay chose.
        if self.pool.config.bootstrap.len() <= self.pool.control_link_target() * 2 {
            while self.pool.dial_bootstrap(self.now.instant) {}
        }
        self.pool.dial_former_sources(self.now);
        let limit = self.pool.control_link_target() + EXTRA_CONTROL_LINK_COUNT;
        if self.pool.count_links(Link::is_control) >= limit {
            self.evict_link(timeout, |link| link.is_control() && !link.is_known());
        }
        if self.pool.count_links(Link::is_control) < limit
            || self
                .pool
                .count_links(|link| link.is_control() && !link.is_known())
                < EXTRA_CONTROL_LINK_COUNT
        {
            self.pool.add_control_link(self.now);
        }
    }

    /// Closes the least useful of the links that match `predicate` and have had `timeout` to answer.
    /// One that announces parts stays until it has failed to deliver them.
    pub(super) fn evict_link(&mut self, timeout: Duration, predicate: impl Fn(&Link) -> bool) {
        let now = self.now.instant;
        let awaited = self.timeline.find_awaited(self.now);
        let has_announced =
            |link: &Link| awaited.is_some_and(|slot| link.feed.head >= slot.position);
        let closable = self.pool.filter_links(|link| {
            predicate(link)
                && (link.is_connected || link.deadline <= Some(now))
                && (self.has_had_time(link, timeout)
                    || !link.is_media() && now - link.dialled_at >= timeout)
                && !link.feed.is_delivering(now)
                && (link.feed.is_overdue || !has_announced(link))
        });
        let chosen = closable.min_by_key(|(_, link)| {
            (
                link.feed.is_announcing(now),
                link.has_served,
                link.dialled_at,
            )
        });
        if let Some((index, _)) = chosen.filter(|_| self.pool.has_referral_budget(now)) {
            self.pool.close_link(now, index, REJECTION_BACKOFF);
        }
    }

    /// Drops the worst standbys above `limit`, and control links above their target.
    pub(super) fn drop_surplus_links(&mut self, limit: usize) {
        let now = self.now.instant;
        let source_origin = self
            .pool
            .find_source()
            .map(|index| self.pool.links[index].origin);
        loop {
            let is_droppable = |link: &Link| {
                link.is_standby() && self.is_sampled(link) && !self.repair.has_request(link)
            };
            let worst = self
                .pool
                .filter_links(is_droppable)
                .max_by_key(|(_, link)| {
                    (
                        self.is_late(link),
                        self.is_poor(link),
                        !link.feed.is_warm,
                        Some(link.origin) == source_origin,
                        self.get_lateness(link) + link.estimate_response_time() / 2,
                    )
                });
            let count = self.pool.count_links(is_droppable) + usize::from(source_origin.is_some());
            let Some((index, link)) = worst.filter(|_| count > limit) else {
                break;
            };
            if link.is_control() {
                let is_reusable = !self.is_poor(link);
                self.subscribe_link(index, Request::CONTROL);
                self.pool.links[index].feed.is_carrier &= is_reusable;
            } else {
                self.pool.close_link(now, index, REJECTION_BACKOFF);
            }
        }
        self.pool.drop_surplus_control_link(now);
    }

    /// Requests headers from the idle control link that was asked longest ago, a bootstrap relay
    /// first, but not within
    /// `interval` unless this request is the first to insist.
    pub(super) fn ask_control_link(
        &mut self,
        interval: Duration,
        is_insisting: bool,
        predicate: impl Fn(&Link) -> bool,
    ) -> bool {
        let idle = self.pool.filter_links(|link| {
            let is_due = self.now.instant - link.feed.requested_at >= interval
                || is_insisting && !link.feed.is_insisting;
            // Waiting for the referral would cost up to a round trip.
            let is_idle = !link.is_media()
                || is_insisting && link.is_standby() && link.feed.may_be_referred();
            link.is_control() && link.is_connected && is_idle && is_due && predicate(link)
        });
        let Some((index, _)) =
            idle.min_by_key(|(_, link)| (!link.is_bootstrap, link.feed.requested_at))
        else {
            return false;
        };
        self.subscribe_link(index, Request::HEADERS.with_insisting(is_insisting));
        true
    }

    fn subscribe_link(&mut self, index: usize, request: Request) {
        self.supply
            .subscribe_link(self.now, self.pool, index, request, self.timeline);
    }

    /// Returns whether `timeout` has passed since the dial of `link`, or since its answer was due.
    fn has_had_time(&self, link: &Link, timeout: Duration) -> bool {
        let started_at = link
            .dialled_at
            .max(link.feed.requested_at + link.round_trip());
        self.now.instant - started_at >= timeout
    }

    fn is_sampled(&self, link: &Link) -> bool {
        link.is_connected && self.now.instant - link.feed.requested_at >= SAMPLING_DURATION
    }

    /// Returns whether `link` is unfit to be the next source.
    pub(super) fn is_poor(&self, link: &Link) -> bool {
        link.is_standby()
            && (link.feed.failure_count > 0
                || link.feed.is_leaving(self.now.instant)
                || self.is_sampled(link) && self.is_late(link))
    }

    fn is_late(&self, link: &Link) -> bool {
        self.get_lateness(link) > MAX_STANDBY_LATENESS
            || !link.feed.has_head() && !self.get_lateness(link).is_zero()
    }

    /// Returns the smoothed lateness of `link`, or its silence if it has fallen behind.
    fn get_lateness(&self, link: &Link) -> Duration {
        let feed = &link.feed;
        let head = self
            .timeline
            .find_edge(self.now.instant)
            .filter(|head| head.position > feed.head);
        let part_duration = self.timeline.pace.part_duration();
        let silence =
            head.map(|head| head.seen_at - (feed.head_at.max(feed.requested_at) + part_duration));
        feed.lateness().max(silence.unwrap_or_default())
    }
}
