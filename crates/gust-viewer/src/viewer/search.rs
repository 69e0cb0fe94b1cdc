//! Finds relays that carry the channel, and drops those that are no longer needed.
//!
//! The search keeps a number of **promising** links: those that announce what the viewer needs and
//! have not failed to deliver it, and those that have not had time to. The number grows with the
//! length of an outage, so a run of malicious or full relays costs few rounds.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::{Instant, Now, ReferralReason};

use super::link::Link;
use super::pool::Pool;
use super::referrals::Referrals;
use super::repair::Repair;
use super::supply::{Request, Supply};
use super::timeline::Timeline;

/// One source and one standby.
const MEDIA_LINK_TARGET: usize = 2;
/// The stages of a search, each from the given wait on.
const STAGES: [(Duration, Stage); 3] = [
    (
        Duration::ZERO,
        Stage {
            link_count: 3,
            insisting_count: 0,
        },
    ),
    (
        Duration::from_millis(900),
        Stage {
            link_count: 4,
            insisting_count: 2,
        },
    ),
    (
        Duration::from_millis(1400),
        Stage {
            link_count: 7,
            insisting_count: usize::MAX,
        },
    ),
];
/// Promising links should stem from this many control links, since those from one may collude.
const MIN_ORIGIN_COUNT: usize = 3;
/// The stages begin this much later while a relay that announced the awaited part is within its time
/// to deliver it, and this much later in a join, which begins with a handshake and a referral.
const SUPPLIER_GRACE_PERIOD: Duration = Duration::from_millis(900);
const JOIN_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// After this long, the channel is probably offline or the network overloaded. The search then
/// narrows, and each relay gets half of the further time to answer, up to the maximum.
const URGENT_DURATION: Duration = Duration::from_secs(8);
const SLOW_STAGE: Stage = Stage {
    link_count: 2,
    insisting_count: usize::MAX,
};
const MAX_EXTRA_ANSWER_TIME: Duration = Duration::from_secs(20);
/// Referred links that a narrowed search holds.
const SLOW_REFERRED_LINK_LIMIT: usize = 4;
/// Control links that a search adds to the usual ones.
const EXTRA_CONTROL_LINK_COUNT: usize = 2;
/// A search that resumes within this time is the same search.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// A link counts as promising for this long after the dial, and for a round trip and this long after
/// its subscription.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(450);
/// Interval between attempts while headers are merely late. It doubles after every second
/// attempt, since the viewer may simply be far from the publisher.
const DEGRADED_INTERVAL: Duration = Duration::from_millis(600);
const MAX_INTERVAL_DOUBLINGS: u8 = 5;
/// Shortest interval between requests to a relay that declined.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The same while only a standby is missing, and in a narrowed search.
const SLOW_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// Time for a new subscription to show how early its headers arrive.
const SAMPLING_DURATION: Duration = Duration::from_millis(1200);
/// A standby whose headers are this late cannot replace the source.
const MAX_STANDBY_LATENESS: Duration = Duration::from_millis(1000);
/// How long a referred relay is not dialled after it declined or performed badly.
pub(super) const REJECTION_BACKOFF: Duration = Duration::from_secs(3);
/// Time to follow a relay's advice to move. The relay repeats the advice if it still applies.
const REGROUP_TIMEOUT: Duration = Duration::from_secs(4);

/// How well the media links follow the live edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    Healthy,
    /// Headers arrive steadily but late. One more relay is tried at a time.
    Degraded,
    /// The viewer has waited this long for a part, a header or a proof. A join starts so.
    Starved(Duration),
}

#[derive(Clone, Copy, Debug)]
struct Stage {
    /// Promising links to keep.
    link_count: usize,
    /// Control links on which to insist. That costs the network a feed for one viewer.
    insisting_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Search {
    pub referrals: Referrals,
    /// The first and the latest time at which the current or last search was starved.
    starved_period: Option<(Instant, Instant)>,
    /// Attempts while degraded, and the time of the latest.
    attempt_count: u8,
    attempted_at: Instant,
}

/// What one pass over the links reads and changes.
pub(super) struct Round<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub supply: &'a mut Supply,
    pub repair: &'a Repair,
    pub timeline: &'a Timeline,
}

impl Search {
    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(&mut self, health: Health, mut round: Round) {
        let now = round.now.instant;
        round.close_refused_links();
        self.starved_period
            .take_if(|(_, latest)| now - *latest > RECOVERY_DURATION);
        if let Health::Starved(wait) = health {
            let started_at = self.starved_period.map_or(now, |(first, _)| first);
            self.starved_period = Some((started_at, now));
            return self.widen_search(
                wait,
                (now - started_at).saturating_sub(URGENT_DURATION),
                &mut round,
            );
        }
        let is_degraded = health == Health::Degraded;
        // The relay that revealed a backlog may be the only one that holds it.
        if !round.timeline.has_backlog(round.now) {
            round.drop_surplus_links(MEDIA_LINK_TARGET + usize::from(is_degraded));
        }
        if is_degraded && self.begin_attempt(now) {
            let _ = self.add_carrier(usize::MAX, &mut round)
                || round.ask_control_link(RETRY_INTERVAL, false, |_| true);
        }
        self.restore_standby(&mut round);
    }

    /// `overtime` is the duration of the search beyond `URGENT_DURATION`.
    fn widen_search(&mut self, wait: Duration, overtime: Duration, round: &mut Round) {
        let wait = wait.saturating_sub(round.get_grace_period());
        let stage = STAGES
            .iter()
            .rfind(|(start, _)| wait >= *start && overtime.is_zero());
        let stage = stage.map_or(SLOW_STAGE, |&(_, stage)| stage);
        let answer_timeout = ANSWER_TIMEOUT + (overtime / 2).min(MAX_EXTRA_ANSWER_TIME);
        let retry_interval = (RETRY_INTERVAL + overtime).min(SLOW_RETRY_INTERVAL);
        round.insist_on_control_links(stage.insisting_count, retry_interval);
        if stage.insisting_count == usize::MAX {
            // A relay that lost power closes no connection.
            round
                .pool
                .ping_idle_links(round.now.instant, answer_timeout + SAMPLING_DURATION);
            round.add_control_links(answer_timeout + SAMPLING_DURATION);
        }
        // Relays from one referrer may collude, so at first other referrers get time to answer.
        let origin_limit = if wait < RETRY_INTERVAL - JOIN_GRACE_PERIOD {
            MEDIA_LINK_TARGET
        } else {
            usize::MAX
        };
        let (link_count, origin_count) = round.count_promising_links(answer_timeout);
        if origin_limit == usize::MAX && overtime.is_zero() {
            for _ in origin_count
                ..MIN_ORIGIN_COUNT.saturating_sub(stage.link_count.saturating_sub(link_count))
            {
                self.referrals.dial_relay(round.now, round.pool, 1);
            }
        }
        for _ in link_count..stage.link_count {
            // Otherwise only colluders would still be naming relays.
            round.ask_control_link(retry_interval, false, |link| {
                link.is_bootstrap && link.feed.refusal.is_some() && !self.referrals.has_relays(link)
            });
            let referred_count = round.pool.count_links(|link| !link.is_control());
            if round.pool.is_full()
                || !overtime.is_zero() && referred_count >= SLOW_REFERRED_LINK_LIMIT
            {
                round.evict_link(answer_timeout, |link| !link.is_control());
            }
            let has_no_link = round.pool.count_links(Link::is_media) == 0;
            // A control link that declines again names other relays.
            let _ = self.add_carrier(origin_limit, round)
                || has_no_link && round.ask_control_link(retry_interval, true, is_not_carrying)
                || !round.has_supplier() && round.ask_control_link(retry_interval, false, |_| true);
        }
    }

    fn begin_attempt(&mut self, now: Instant) -> bool {
        let interval =
            DEGRADED_INTERVAL * (1 << (self.attempt_count / 2).min(MAX_INTERVAL_DOUBLINGS));
        let elapsed = now - self.attempted_at;
        if elapsed < interval {
            return false;
        }
        // A path at the threshold is degraded only now and then, and must keep its backoff.
        self.attempt_count = if elapsed > interval * 4 {
            1
        } else {
            self.attempt_count.saturating_add(1)
        };
        self.attempted_at = now;
        true
    }

    fn restore_standby(&mut self, round: &mut Round) {
        let usable_count = round
            .pool
            .count_links(|link| link.is_media() && !round.is_poor(link));
        if usable_count < MEDIA_LINK_TARGET
            && round.pool.count_links(Link::is_media) <= MEDIA_LINK_TARGET + 1
        {
            let _ = self.add_carrier(usize::MAX, round)
                || round.ask_control_link(SLOW_RETRY_INTERVAL, false, |link| !link.feed.is_carrier);
        }
    }

    /// Asks or dials one relay that should carry the channel, and returns whether there was one.
    fn add_carrier(&mut self, origin_limit: usize, round: &mut Round) -> bool {
        round.ask_control_link(RETRY_INTERVAL, false, |link| {
            link.feed.is_carrier && link.feed.failure_count == 0
        }) || self.referrals.dial_relay(round.now, round.pool, 1)
            || self
                .referrals
                .dial_relay(round.now, round.pool, origin_limit)
    }
}

impl Round<'_> {
    /// Follows the advice of the link at `index` to move to one of `relays`.
    pub fn begin_regroup(&mut self, index: usize, relays: &[Advertisement]) {
        let link = &mut self.pool.links[index];
        if link.feed.is_leaving(self.now.instant) {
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
    fn close_refused_links(&mut self) {
        let now = self.now.instant;
        let is_refused =
            |link: &Link| !link.is_control() && !link.is_media() && !self.repair.has_request(link);
        while let Some(index) = self.pool.links.iter().position(is_refused) {
            self.pool.close_link(now, index, REJECTION_BACKOFF);
        }
    }

    /// Returns whether a relay that announces parts is within its time to deliver the awaited ones.
    fn has_supplier(&self) -> bool {
        self.timeline.find_awaited(self.now).is_some_and(|slot| {
            self.pool.links.iter().any(|link| {
                link.feed.has_head()
                    && !link.feed.is_overdue
                    && link.feed.failed_at < slot.seen_at
                    && (link.is_source() || self.repair.has_request(link))
            })
        })
    }

    fn get_grace_period(&self) -> Duration {
        if self.has_supplier() {
            SUPPLIER_GRACE_PERIOD
        } else {
            JOIN_GRACE_PERIOD * u32::from(self.timeline.last_header().is_none())
        }
    }

    /// Also returns the number of their origins.
    fn count_promising_links(&self, answer_timeout: Duration) -> (usize, usize) {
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
    fn insist_on_control_links(&mut self, count: usize, retry_interval: Duration) {
        while self.pool.count_links(|link| {
            link.is_control() && link.is_media() && link.feed.is_insisting && !link.feed.is_overdue
        }) < count
            && self.ask_control_link(retry_interval, true, |_| true)
        {}
    }

    /// Dials the known relays, and replaces a discovered one that has not helped within `timeout`.
    fn add_control_links(&mut self, timeout: Duration) {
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
    fn evict_link(&mut self, timeout: Duration, predicate: impl Fn(&Link) -> bool) {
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
    fn drop_surplus_links(&mut self, limit: usize) {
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
    fn ask_control_link(
        &mut self,
        interval: Duration,
        is_insisting: bool,
        predicate: impl Fn(&Link) -> bool,
    ) -> bool {
        let idle = self.pool.filter_links(|link| {
            let is_due = self.now.instant - link.feed.requested_at >= interval
                || is_insisting && !link.feed.is_insisting;
            link.is_control() && link.is_connected && !link.is_media() && is_due && predicate(link)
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
    fn is_poor(&self, link: &Link) -> bool {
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

fn is_not_carrying(link: &Link) -> bool {
    link.feed.refusal == Some(ReferralReason::NotCarried)
}
