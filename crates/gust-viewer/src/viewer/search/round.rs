//! The judgements and actions on single links that a search is made of.

use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Now};

use crate::viewer::link::{Link, REPLY_TIMEOUT, SILENCE_TIMEOUT};
use crate::viewer::pool::{Pool, REJECTION_BACKOFF};
use crate::viewer::repair::Repair;
use crate::viewer::supply::{Request, Supply};
use crate::viewer::timeline::Timeline;

/// A standby whose headers are this late cannot replace the source.
const MAX_STANDBY_LATENESS: Duration = Duration::from_millis(1000);
/// Time for a new subscription to show how early its headers arrive.
const SAMPLING_DURATION: Duration = Duration::from_millis(1200);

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
        link.feed.leaving_until = self.now.instant + REPLY_TIMEOUT;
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
            || self.request_media(
                Request::HEADERS.with_insisting(!relays.is_empty()),
                is_recommended,
            );
        if !has_target
            && self.may_dial()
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

    /// Pings the media links that have just fallen silent, once. A reply tells a silent publisher from a
    /// cut path.
    pub(super) fn ping_silent_links(&mut self) {
        let now = self.now.instant;
        for index in 0..self.pool.links.len() {
            let link = &self.pool.links[index];
            let progress_at = link.feed.get_progress_time();
            if link.is_media()
                && link.active_at < progress_at + SILENCE_TIMEOUT * 2
                && now - link.active_at >= SILENCE_TIMEOUT
            {
                self.pool.ping_link(now, index);
            }
        }
    }

    pub(super) fn count_links(&self, predicate: impl Fn(&Link) -> bool) -> usize {
        self.pool.count_links(predicate)
    }

    /// Returns whether the budget allows a dial, and some relay shows that the network is running.
    pub(super) fn may_dial(&self) -> bool {
        let now = self.now.instant;
        let is_replying = |link: &Link| {
            link.is_connected
                && link.asked_at.is_none()
                && (link.is_media() || now - link.active_at < REPLY_TIMEOUT / 2)
        };
        !self.pool.is_full() && self.pool.has_spare_retry(now) && self.count_links(is_replying) > 0
    }

    /// Returns whether a bootstrap relay or a former source has just given its first answer.
    pub(super) fn has_new_known_relay(&self) -> bool {
        self.count_links(|link| {
            link.is_known()
                && link.feed.has_answered
                && self.now.instant - link.feed.first_request_at
                    < link.round_trip() + SILENCE_TIMEOUT
        }) > 0
    }

    /// Returns how long the search waits after an outage of every relay. A source that is back gets
    /// `restore_timeout`, which keeps the viewers of a channel together.
    pub(super) fn get_resumption_delay(&self, restore_timeout: Duration) -> Duration {
        match self.pool.find_source().map(|index| &self.pool.links[index]) {
            None => Duration::ZERO,
            Some(source) if source.asked_at.is_some() => restore_timeout / 3,
            Some(_) => restore_timeout,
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

    /// The search widens later while a supplier is within its time, and in a join, which begins with a
    /// handshake and a referral.
    pub(super) fn get_grace_period(&self) -> Duration {
        let is_expected = self.has_supplier() || self.timeline.last_header().is_none();
        SILENCE_TIMEOUT * 2 * u32::from(is_expected)
    }

    /// Returns whether `link` may yet deliver what the viewer waits for.
    pub(super) fn is_viable(&self, link: &Link) -> bool {
        let feed = &link.feed;
        // In a large network, most control links decline unless the viewer insists.
        let is_likely = !link.is_control() || feed.is_carrier || feed.is_insisting;
        let is_following = self.timeline.find_awaited(self.now).is_none_or(|slot| {
            feed.head >= slot.position
                && feed.failed_at < slot.seen_at
                && self.get_lateness(link) <= MAX_STANDBY_LATENESS
        });
        let has_accepted = feed.is_carrier && !link.is_unresponsive(self.now.instant);
        link.is_media()
            && !feed.is_overdue
            && (has_accepted && is_following
                || is_likely && !self.has_had_time(link, SILENCE_TIMEOUT))
    }

    /// Returns whether `link` is connected, owes no reply and delivers only control records.
    pub(super) fn is_idle(&self, link: &Link) -> bool {
        link.is_connected && link.asked_at.is_none() && !link.is_media()
    }

    pub(super) fn has_refused_lately(&self, connection: ConnectionId) -> bool {
        self.count_links(|link| link.connection == connection && link.feed.refusal.is_some()) > 0
    }

    /// Drops the media link that has been least useful for `timeout`. One that announces parts stays
    /// until it has failed to deliver them.
    pub(super) fn evict_link(&mut self, timeout: Duration) {
        let now = self.now.instant;
        let awaited = self.timeline.find_awaited(self.now);
        let has_announced =
            |link: &Link| awaited.is_some_and(|slot| link.feed.head >= slot.position);
        let evictable = self.pool.filter_links(|link| {
            link.is_standby()
                && self.has_had_time(link, timeout)
                && !link.feed.is_delivering(now)
                && (link.feed.is_overdue || !has_announced(link))
        });
        let chosen = evictable.min_by_key(|(_, link)| {
            let feed = &link.feed;
            (
                self.is_viable(link),
                feed.is_announcing(now),
                link.has_served,
                feed.requested_at,
            )
        });
        if let Some((index, _)) = chosen.filter(|_| self.may_replace()) {
            self.release_link(index);
        }
    }

    fn may_replace(&self) -> bool {
        self.pool.has_spare_retry(self.now.instant) && !self.pool.is_isolated(self.now.instant)
    }

    fn release_link(&mut self, index: usize) {
        let link = &self.pool.links[index];
        if link.is_control() {
            let is_reusable = link.feed.has_head() && !self.is_poor(link);
            self.subscribe_link(index, Request::CONTROL);
            self.pool.links[index].feed.is_carrier &= is_reusable;
        } else {
            self.pool
                .close_link(self.now.instant, index, REJECTION_BACKOFF);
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
            let Some((index, _)) = worst.filter(|_| count > limit) else {
                break;
            };
            self.release_link(index);
        }
        self.pool.drop_surplus_control_link(now);
    }

    /// Requests headers from an idle control link, which may decline and name other relays.
    pub(super) fn ask_control_link(&mut self, predicate: impl Fn(&Link) -> bool) -> bool {
        self.request_media(Request::HEADERS, predicate)
    }

    /// Makes an idle control link fetch the channel, which costs the network a feed for one viewer.
    pub(super) fn insist(&mut self, predicate: impl Fn(&Link) -> bool) -> bool {
        let request = if self.is_cut_off() {
            Request::PUSH
        } else {
            Request::HEADERS
        };
        self.request_media(request.with_insisting(true), predicate)
    }

    /// Sends `request` to the idle control link that was asked longest ago, a bootstrap relay first.
    fn request_media(&mut self, request: Request, predicate: impl Fn(&Link) -> bool) -> bool {
        let now = self.now.instant;
        let idle = self.pool.filter_links(|link| {
            // Only a repeated question has to wait.
            let is_due = now >= link.feed.retry_at
                || request.is_insisting() && link.feed.would_accept_insisting();
            link.is_control() && self.is_idle(link) && is_due && predicate(link)
        });
        let chosen = idle.min_by_key(|(_, link)| (!link.is_bootstrap, link.feed.requested_at));
        let Some((index, _)) = chosen.filter(|_| self.pool.has_spare_retry(now)) else {
            return false;
        };
        self.pool.try_retry(now);
        if request.is_push() {
            self.supply
                .demote_sources(self.now, self.pool, self.timeline);
        }
        self.subscribe_link(index, request);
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
