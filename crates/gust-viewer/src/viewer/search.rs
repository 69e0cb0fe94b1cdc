//! Finds relays that carry the channel, and drops those that are no longer needed.

use std::ops::Range;
use std::time::Duration;

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Instant, Now, ReferralReason};

use super::link::Link;
use super::pool::Pool;
use super::supply::{Request, Supply};
use super::timeline::Timeline;

/// One source and one standby.
const MEDIA_LINK_TARGET: usize = 2;
/// A join that has no part in this period keeps `HEDGE_LINK_TARGET` requests outstanding.
const HEDGE_PERIOD: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(8);
const HEDGE_LINK_TARGET: usize = 4;
/// Relays taken from one referral, so that one referrer cannot crowd out the others.
const MAX_CANDIDATES_PER_REFERRAL: usize = 5;
const MAX_CANDIDATE_COUNT: usize = 24;
/// Interval between attempts while no fresh header arrives. It doubles after every
/// `STARVED_ATTEMPTS_PER_DOUBLING` attempts, since the channel may simply be offline.
const STARVED_INTERVAL: Duration = Duration::from_millis(400);
const STARVED_ATTEMPTS_PER_DOUBLING: u8 = 5;
/// Interval between attempts while headers are merely late. It doubles after every second
/// attempt, since the viewer may simply be far from the publisher.
const DEGRADED_INTERVAL: Duration = Duration::from_millis(600);
const MAX_INTERVAL_DOUBLINGS: u8 = 5;
/// Shortest interval between requests to a relay that declined.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The same while only a standby is missing.
const STANDBY_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// Time for a new subscription to show how early its headers arrive.
const TRIAL_DURATION: Duration = Duration::from_millis(1200);
/// A standby whose headers are this late cannot replace the source.
const MAX_STANDBY_LATENESS: Duration = Duration::from_millis(1500);
/// How long a referred relay is not dialled after it declined or performed badly.
pub(super) const REJECTION_BACKOFF: Duration = Duration::from_secs(3);

/// How well the media links follow the live edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    #[default]
    Healthy,
    /// Headers are late. One more relay is tried at a time.
    Degraded,
    /// The viewer is about to stall, or has. Every known relay is asked.
    Starved,
}

#[derive(Debug, Default)]
pub(super) struct Search {
    candidates: Vec<Candidate>,
    /// The health at the last attempt.
    health: Health,
    attempt_count: u8,
    attempted_at: Instant,
}

/// An unverified relay from a referral.
#[derive(Debug)]
struct Candidate {
    relay: Advertisement,
    origin: ConnectionId,
    /// The lowest is dialled first, which interleaves the referrers.
    rank: u8,
}

impl Search {
    /// Stores the relays that `referrer` named.
    pub fn add_candidates(&mut self, referrer: &Link, relays: Vec<Advertisement>) {
        let origin = referrer.origin;
        // A chain of referrals ranks last, so that colluders cannot lead the viewer in circles.
        let first_rank = if referrer.is_control() { 0 } else { 2 };
        self.candidates
            .retain(|candidate| candidate.origin != origin || candidate.rank < first_rank);
        let ranked = relays
            .into_iter()
            .take(MAX_CANDIDATES_PER_REFERRAL)
            .zip(first_rank..);
        self.candidates
            .extend(ranked.map(|(relay, rank)| Candidate {
                relay,
                origin,
                rank,
            }));
        self.candidates.sort_by_key(|candidate| candidate.rank);
        self.candidates.truncate(MAX_CANDIDATE_COUNT);
    }

    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(
        &mut self,
        now: Now,
        health: Health,
        pool: &mut Pool,
        supply: &mut Supply,
        timeline: &Timeline,
    ) {
        let is_attempt_due = self.begin_attempt(now.instant, health);
        let mut round = Round {
            now,
            candidates: &mut self.candidates,
            pool,
            supply,
            timeline,
        };
        match health {
            Health::Healthy => round.drop_surplus_link(MEDIA_LINK_TARGET),
            Health::Degraded => {
                round.drop_surplus_link(MEDIA_LINK_TARGET + 1);
                if is_attempt_due {
                    round.try_another_relay();
                }
            }
            Health::Starved => {
                round.insist_on_control_links();
                if is_attempt_due {
                    round.widen_search(self.attempt_count);
                }
            }
        }
        round.fill_media_links();
    }

    fn begin_attempt(&mut self, now: Instant, health: Health) -> bool {
        let (interval, attempts_per_doubling) = match self.health {
            Health::Starved => (STARVED_INTERVAL, STARVED_ATTEMPTS_PER_DOUBLING),
            Health::Healthy | Health::Degraded => (DEGRADED_INTERVAL, 2),
        };
        let doublings = (self.attempt_count / attempts_per_doubling).min(MAX_INTERVAL_DOUBLINGS);
        let interval = interval * (1 << doublings);
        let elapsed = now - self.attempted_at;
        if health == Health::Healthy {
            // A path at the threshold alternates between both states, and must keep its backoff.
            if self.health == Health::Starved || elapsed > interval * 4 {
                self.health = health;
            }
            return false;
        }
        if health != self.health {
            self.attempt_count = 0;
        } else if elapsed < interval {
            return false;
        }
        self.health = health;
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.attempted_at = now;
        true
    }
}

/// One pass over the links.
struct Round<'a> {
    now: Now,
    candidates: &'a mut Vec<Candidate>,
    pool: &'a mut Pool,
    supply: &'a mut Supply,
    timeline: &'a Timeline,
}

impl Round<'_> {
    /// Restores one source and one standby.
    fn fill_media_links(&mut self) {
        let usable_count = self
            .pool
            .count_links(|link| link.is_media() && !self.is_poor(link));
        if self.is_join_late() {
            return self.hedge_join();
        }
        if usable_count >= MEDIA_LINK_TARGET
            || self.pool.count_links(Link::is_media) > MEDIA_LINK_TARGET + 1
        {
            return;
        }
        // Two relays from one referrer may collude, so other referrers get time to answer.
        let is_answer_expected = self.now.instant - self.timeline.started_at() < RETRY_INTERVAL
            && self
                .pool
                .links
                .iter()
                .any(|link| link.is_control() && !link.feed.has_answered);
        let has_no_link = self.pool.count_links(Link::is_media) == 0;
        let _ = self.ask_control_link(STANDBY_RETRY_INTERVAL, false, |link| {
            link.feed.is_carrier && link.feed.failure_count == 0
        }) || self.dial_candidate(true)
            || is_answer_expected
            || self.dial_candidate(false)
            || has_no_link && self.ask_control_link(RETRY_INTERVAL / 5, true, is_not_carrying)
            || self.ask_control_link(STANDBY_RETRY_INTERVAL, false, |link| {
                link.feed.refusal.is_some()
            });
    }

    /// Returns whether no part has arrived by the time that one normally has.
    fn is_join_late(&self) -> bool {
        let elapsed = self.now.instant - self.timeline.started_at();
        self.timeline.next_position().is_none()
            && !self.timeline.window.has_parts()
            && !self.timeline.is_rewinding()
            && HEDGE_PERIOD.contains(&elapsed)
            && !self.candidates.is_empty()
    }

    /// Dials several candidates at once, since each serial attempt costs three round trips.
    fn hedge_join(&mut self) {
        while self.pool.count_links(|link| {
            link.is_media()
                && !self.is_poor(link)
                && (link.feed.has_head() || !self.has_had_trial(link))
        }) < HEDGE_LINK_TARGET
            && (self.dial_candidate(true) || self.dial_candidate(false))
        {}
    }

    fn try_another_relay(&mut self) {
        let _ = self.ask_control_link(RETRY_INTERVAL, false, |link| link.feed.is_carrier)
            || self.dial_candidate(true)
            || self.dial_candidate(false)
            || self.ask_control_link(RETRY_INTERVAL, false, |_| true);
    }

    /// Any one honest relay then suffices.
    fn insist_on_control_links(&mut self) {
        while self.ask_control_link(RETRY_INTERVAL, true, |_| true) {}
        // The user's own relays are the only ones that no relay chose.
        if self.pool.config.bootstrap.len() <= self.pool.control_link_target() * 2 {
            while self.pool.dial_bootstrap(self.now.instant) {}
        }
        self.pool.dial_former_sources(self.now);
    }

    fn widen_search(&mut self, attempt_count: u8) {
        self.evict_link(3, |link| !link.is_control());
        let _ = self.dial_candidate(true) || self.dial_candidate(false);
        if attempt_count > 1 {
            self.evict_link(self.pool.control_link_target() + 2, Link::is_control);
            self.pool.add_control_link(self.now);
        }
    }

    /// Makes room if `limit` links match `predicate`. Relays that the user supplied or that have
    /// delivered parts stay while there is room: the stall may be the whole channel's. An untried
    /// standby that announced the awaited part always stays, since the next failover needs it.
    fn evict_link(&mut self, limit: usize, predicate: impl Fn(&Link) -> bool) {
        if self.pool.count_links(&predicate) < limit {
            return;
        }
        let awaited = self.timeline.find_unpushed(self.now);
        let closable = self.pool.filter_links(|link| {
            predicate(link)
                && !link.is_source()
                && !awaited.is_some_and(|slot| link.is_untried_standby(slot.position))
                && self.has_had_trial(link)
                && (self.pool.is_full() || !link.has_served && !link.is_bootstrap)
        });
        // The newest control link, or the oldest referred link among those that failed most often.
        let chosen = closable.reduce(|first, second| {
            if first.1.is_control() || second.1.feed.failure_count > first.1.feed.failure_count {
                second
            } else {
                first
            }
        });
        if let Some((index, _)) = chosen {
            self.pool
                .close_link(self.now.instant, index, REJECTION_BACKOFF);
        }
    }

    /// Drops the worst standbys above `limit`, and control links above their target.
    fn drop_surplus_link(&mut self, limit: usize) {
        while self
            .pool
            .count_links(|link| link.is_source() || link.is_standby() && self.has_had_trial(link))
            > limit
        {
            let source_origin = self
                .pool
                .find_source()
                .map(|index| self.pool.links[index].origin);
            let standbys = self
                .pool
                .filter_links(|link| link.is_standby() && self.has_had_trial(link));
            let worst = standbys.max_by_key(|(_, link)| {
                (
                    !link.feed.has_head() || self.get_lateness(link) > MAX_STANDBY_LATENESS,
                    self.is_poor(link),
                    Some(link.origin) == source_origin,
                    self.get_lateness(link),
                )
            });
            let Some((index, link)) = worst else { break };
            if link.is_control() {
                self.subscribe_link(index, Request::CONTROL);
            } else {
                self.pool
                    .close_link(self.now.instant, index, REJECTION_BACKOFF);
            }
        }
        self.pool.drop_surplus_control_link(self.now.instant);
    }

    /// Requests headers from the idle control link that was asked longest ago.
    fn ask_control_link(
        &mut self,
        interval: Duration,
        is_insisting: bool,
        predicate: impl Fn(&Link) -> bool,
    ) -> bool {
        let idle = self.pool.filter_links(|link| {
            link.is_connected
                && !link.is_media()
                && self.now.instant - link.feed.requested_at >= interval
                && predicate(link)
        });
        let Some((index, _)) = idle.min_by_key(|(_, link)| link.feed.requested_at) else {
            return false;
        };
        self.subscribe_link(index, Request::HEADERS.with_insisting(is_insisting));
        true
    }

    /// Dials the best candidate. With `needs_new_origin`, its referrer must differ from those of
    /// the current media links.
    fn dial_candidate(&mut self, needs_new_origin: bool) -> bool {
        while !self.pool.is_full() {
            let is_used = |origin| {
                self.pool
                    .links
                    .iter()
                    .any(|link| link.is_media() && link.origin == origin)
            };
            let mut candidates = self.candidates.iter();
            let Some(index) =
                candidates.position(|candidate| !needs_new_origin || !is_used(candidate.origin))
            else {
                break;
            };
            let Candidate { relay, origin, .. } = self.candidates.remove(index);
            if self.pool.dial_relay(self.now, &relay, Some(origin)) {
                return true;
            }
        }
        false
    }

    fn subscribe_link(&mut self, index: usize, request: Request) {
        self.supply
            .subscribe_link(self.now.instant, self.pool, index, request, self.timeline);
    }

    fn has_had_trial(&self, link: &Link) -> bool {
        link.is_connected && self.now.instant - link.feed.requested_at >= TRIAL_DURATION
    }

    /// Returns whether `link` is unfit to be the next source.
    fn is_poor(&self, link: &Link) -> bool {
        link.is_standby()
            && (link.feed.failure_count > 0
                || link.feed.is_leaving
                || self.has_had_trial(link) && self.get_lateness(link) > MAX_STANDBY_LATENESS)
    }

    /// Returns the smoothed lateness of `link`, or its silence if it has fallen behind.
    fn get_lateness(&self, link: &Link) -> Duration {
        let feed = &link.feed;
        let head = self
            .timeline
            .find_edge(self.now.instant)
            .filter(|head| head.position > feed.head);
        let part_duration = Duration::from_millis(self.timeline.pace.part_ms() as u64);
        let silence =
            head.map(|head| head.seen_at - (feed.head_at.max(feed.requested_at) + part_duration));
        Duration::from_millis(feed.lateness_ms.into()).max(silence.unwrap_or_default())
    }
}

fn is_not_carrying(link: &Link) -> bool {
    link.feed.refusal == Some(ReferralReason::NotCarried)
}
