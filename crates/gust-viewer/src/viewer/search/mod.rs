//! Finds relays that carry the channel, and drops those that are no longer needed.
//!
//! The search keeps a number of **viable** links: media links that answer, have not failed to
//! deliver, and do not lag the others. A stall affects many viewers at once, so the search is paced
//! by replies. It asks nothing of a relay that owes one, and stands still while no relay answers.

mod referrals;
mod round;

use std::ops::Range;
use std::time::Duration;

use gust_wire::{Backoff, Instant};

use self::referrals::Referrals;
pub(super) use self::round::Round;
use super::link::{Link, REPLY_TIMEOUT, SILENCE_TIMEOUT};

/// One source and one standby.
const MEDIA_LINK_TARGET: usize = 2;
/// Viable links of a starved viewer: one more for each `SILENCE_TIMEOUT` of the search.
const STARVED_LINK_COUNT: Range<usize> = 3..6;
/// After this long the channel is probably offline, or the network full. The search then takes one
/// step in each `SLOW_STEP_WINDOW`.
const URGENT_DURATION: Duration = Duration::from_secs(5);
const SLOW_STEP_WINDOW: Duration = Duration::from_secs(3);
/// Longest time for which a slow search keeps a link that delivers nothing.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(30);
/// Time for the relays to restore a feed, before the viewer asks others to fetch the channel.
const RESTORE_TIMEOUT_MS: Range<u64> = 1500..3000;

/// How well the media links follow the live edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    Healthy,
    /// Headers arrive steadily but late. One more relay is tried at a time.
    Degraded,
    /// A part, a header or a proof is overdue. A join starts so.
    Starved,
}

#[derive(Debug)]
pub(super) struct Search {
    pub referrals: Referrals,
    /// The first and the latest time at which the current or last search was starved.
    starved_period: Option<Range<Instant>>,
    restore_timeout: Duration,
    next_step_at: Instant,
    /// Paces the attempts while degraded, since the viewer may simply be far from the publisher.
    degraded_backoff: Backoff,
    next_degraded_at: Instant,
}

impl Search {
    pub fn new(rng: &mut fastrand::Rng) -> Self {
        Self {
            referrals: Referrals::default(),
            starved_period: None,
            restore_timeout: Duration::from_millis(rng.u64(RESTORE_TIMEOUT_MS)),
            next_step_at: Instant::default(),
            degraded_backoff: Backoff::new(SILENCE_TIMEOUT * 2, MAX_IDLE_DURATION),
            next_degraded_at: Instant::default(),
        }
    }

    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(&mut self, health: Health, mut round: Round) {
        let now = round.now.instant;
        round.close_refused_links();
        // A relay that delivers one part and then fails must not restart the search.
        self.starved_period
            .take_if(|period| now - period.end > SILENCE_TIMEOUT * 2);
        if health == Health::Starved {
            return self.widen_search(&mut round);
        }
        let is_degraded = health == Health::Degraded;
        // The relay that revealed a backlog may be the only one that holds it.
        if !round.timeline.has_backlog(round.now) {
            round.drop_surplus_links(MEDIA_LINK_TARGET + usize::from(is_degraded));
        }
        if is_degraded && now >= self.next_degraded_at {
            if now - self.next_degraded_at >= MAX_IDLE_DURATION {
                self.degraded_backoff.reset();
            }
            self.next_degraded_at = now + self.degraded_backoff.draw_delay(&mut round.pool.rng);
            let _ = self.add_carrier(&mut round, usize::MAX) || round.ask_control_link(|_| true);
        }
        let usable_count = round.count_links(|link| link.is_media() && !round.is_poor(link));
        if usable_count < MEDIA_LINK_TARGET
            && round.count_links(Link::is_media) <= MEDIA_LINK_TARGET + 1
            && self.begin_slow_step(&mut round)
        {
            let _ = self.add_carrier(&mut round, usize::MAX)
                || round.ask_control_link(|link| !link.feed.is_carrier);
        }
    }

    fn widen_search(&mut self, round: &mut Round) {
        let now = round.now.instant;
        let period = self.starved_period.get_or_insert(now..now);
        period.end = now;
        // A relay that has just become reachable may be the viewer's only honest one.
        if now - period.start >= URGENT_DURATION && round.has_new_known_relay() {
            period.start = now - SILENCE_TIMEOUT;
        }
        round.ping_silent_links();
        if let Some(resumed_at) = round.pool.get_resumption_time(now) {
            period.start = period
                .start
                .max(resumed_at + round.get_resumption_delay(self.restore_timeout));
        }
        if now < period.start {
            return;
        }
        let elapsed = now - period.start;
        if elapsed >= URGENT_DURATION {
            if self.begin_slow_step(round) && !self.cover_origin(round) {
                if round.count_links(Link::is_media) >= STARVED_LINK_COUNT.end {
                    round.evict_link((elapsed / 2).min(MAX_IDLE_DURATION));
                }
                if round.count_links(Link::is_media) < STARVED_LINK_COUNT.end {
                    self.add_link(round, elapsed);
                }
            }
            return;
        }
        let is_cut_off = round.is_cut_off();
        let overdue = elapsed.saturating_sub(round.get_grace_period());
        while (is_cut_off || overdue >= SILENCE_TIMEOUT) && self.cover_origin(round) {}
        let step_count = overdue.div_duration_f32(SILENCE_TIMEOUT) as usize;
        let target = (STARVED_LINK_COUNT.start + step_count).min(STARVED_LINK_COUNT.end);
        for _ in round.count_links(|link| round.is_viable(link))..target {
            if round.pool.is_full() {
                round.evict_link(SILENCE_TIMEOUT);
            }
            self.add_link(round, overdue);
        }
    }

    fn begin_slow_step(&mut self, round: &mut Round) -> bool {
        let is_due = round.now.instant >= self.next_step_at;
        if is_due {
            self.next_step_at = round.now.instant + SLOW_STEP_WINDOW.mul_f64(round.pool.rng.f64());
        }
        is_due
    }

    /// Takes the next step for one control link that has led to no viable link: asks it, dials a
    /// relay that it named, or insists. Any one honest control link therefore suffices.
    fn cover_origin(&mut self, round: &mut Round) -> bool {
        let mut origins: Vec<_> = (round.pool.links.iter())
            .filter(|link| link.is_control() && round.is_idle(link))
            .filter(|link| {
                round.count_links(|other| other.origin == link.origin && round.is_viable(other))
                    == 0
            })
            .map(|link| (link.feed.requested_at, link.origin))
            .collect();
        origins.sort_unstable();
        origins.into_iter().any(|(_, origin)| {
            let is_origin = |link: &Link| link.origin == origin;
            if !round.has_refused_lately(origin) {
                return round.ask_control_link(is_origin);
            }
            !self.referrals.has_failed(origin, round)
                && self.referrals.dial_relay(round, |group| group == origin)
                || self.referrals.has_failed(origin, round) && round.insist(is_origin)
        })
    }

    /// Adds one media link, in the way that costs the network least.
    fn add_link(&mut self, round: &mut Round, overdue: Duration) {
        // At first one referrer supplies at most two links, so that the others can answer.
        let origin_limit = MEDIA_LINK_TARGET + overdue.div_duration_f32(SILENCE_TIMEOUT) as usize;
        let is_last_resort = overdue >= self.restore_timeout
            && round.count_links(|link| {
                link.is_control() && link.feed.is_insisting && round.is_viable(link)
            }) == 0;
        let has_no_link = round.count_links(Link::is_media) == 0;
        let now = round.now.instant;
        let _ = self.add_carrier(round, origin_limit)
            || (is_last_resort || has_no_link) && round.insist(|link| link.feed.refusal.is_some())
            || !round.has_supplier()
                && round.ask_control_link(|link| {
                    link.feed.refusal.is_none() || now - link.feed.requested_at >= REPLY_TIMEOUT
                });
    }

    /// Asks or dials one relay that should carry the channel, and returns whether there was one.
    fn add_carrier(&mut self, round: &mut Round, origin_limit: usize) -> bool {
        round.ask_control_link(|link| link.feed.is_carrier && link.feed.failure_count == 0)
            || [1, origin_limit].into_iter().any(|limit| {
                let media = round.pool.links.iter().filter(|link| link.is_media());
                let origins: Vec<_> = media.map(|link| link.origin).collect();
                self.referrals.dial_relay(round, |origin| {
                    origins.iter().filter(|&&other| other == origin).count() < limit
                })
            })
    }
}
