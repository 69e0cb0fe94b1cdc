//! Finds relays that carry the channel, and drops those that are no longer needed.
//!
//! The search keeps a number of **viable** links: media links that answer, have not failed to
//! deliver, and do not lag the others. A stall affects many viewers at once, so the search is paced
//! by replies. It asks nothing of a relay that owes one, and stands still while no relay answers.

mod links;
mod referrals;

use std::ops::Range;
use std::time::Duration;

use gust_log::{Advertisement, RelayId};
use gust_wire::{Backoff, ConnectionId, Instant};

pub(super) use self::links::Links;
use self::referrals::Referrals;
use super::health::Health;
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
/// Differences in round trip below this are not worth a dial.
const NEARER_MARGIN: Duration = Duration::from_millis(10);
/// Time for the relays to restore a feed, before the viewer asks others to fetch the channel.
const RESTORE_TIMEOUT_MS: Range<u64> = 1500..3000;

#[derive(Debug)]
pub(super) struct Search {
    referrals: Referrals,
    regroup: Option<Regroup>,
    /// The first and the latest time at which the current or last search was starved.
    starved_period: Option<Range<Instant>>,
    restore_timeout: Duration,
    next_step_at: Instant,
    /// Paces the attempts while degraded, since the viewer may simply be far from the publisher.
    degraded_backoff: Backoff,
    next_degraded_at: Instant,
}

/// A relay's advice to move elsewhere, which it repeats if it still applies.
#[derive(Debug)]
struct Regroup {
    adviser: ConnectionId,
    /// Any relay will do if there are none.
    relays: Vec<RelayId>,
    ends_at: Instant,
    has_started_trial: bool,
}

impl Regroup {
    fn is_recommended(&self, link: &Link) -> bool {
        link.connection != self.adviser
            && (self.relays.is_empty()
                || link
                    .relay()
                    .is_some_and(|relay| self.relays.contains(&relay)))
    }
}

impl Search {
    pub fn new(rng: &mut fastrand::Rng) -> Self {
        Self {
            referrals: Referrals::default(),
            regroup: None,
            starved_period: None,
            restore_timeout: Duration::from_millis(rng.u64(RESTORE_TIMEOUT_MS)),
            next_step_at: Instant::default(),
            degraded_backoff: Backoff::new(SILENCE_TIMEOUT * 2, MAX_IDLE_DURATION),
            next_degraded_at: Instant::default(),
        }
    }

    pub fn insert_referral(&mut self, referrer: &Link, relays: Vec<Advertisement>) {
        self.referrals.insert_relays(referrer, relays);
    }

    /// Forgets the relays that a malicious `referrer` named or led to.
    pub fn remove_referrer(&mut self, referrer: ConnectionId) {
        self.referrals.remove_referrer(referrer);
    }

    pub fn cancel_regroup(&mut self) {
        self.regroup = None;
    }

    pub fn is_regrouping(&self) -> bool {
        self.regroup.is_some()
    }

    /// Follows the advice of the link at `index` to move to one of `relays`.
    pub fn begin_regroup(&mut self, index: usize, relays: &[Advertisement], links: &mut Links) {
        // A viewer that is catching up needs its link for that.
        if self.is_regrouping() || links.timeline.has_backlog(links.now) {
            return;
        }
        let origin = links.pool.links[index].origin;
        let regroup = self.regroup.insert(Regroup {
            adviser: links.pool.links[index].connection,
            relays: relays.iter().map(|relay| relay.id()).collect(),
            ends_at: links.now.instant + REPLY_TIMEOUT,
            has_started_trial: false,
        });
        let is_recommended = |link: &Link| regroup.is_recommended(link);
        let _ = links.count_links(|link| link.is_standby() && is_recommended(link)) > 0
            || !relays.is_empty() && links.insist_on_control_link(is_recommended)
            || links.ask_control_link(is_recommended)
            || links.may_dial()
                && (relays.iter())
                    .any(|relay| links.pool.dial_relay(links.now, relay, Some(origin)));
    }

    /// Gives a recommended standby its trial, if the source has advised to move.
    fn continue_regroup(&mut self, links: &mut Links) {
        let now = links.now.instant;
        self.regroup.take_if(|regroup| now >= regroup.ends_at);
        let scheduler = links.delivery.scheduler();
        if let Some(regroup) = &mut self.regroup
            && !regroup.has_started_trial
            && scheduler.is_settled()
            && scheduler
                .source()
                .is_some_and(|source| source.connection() == regroup.adviser)
            && let Some(link) = links.pool.links.iter().find(|link| {
                regroup.is_recommended(link)
                    && link.is_idle()
                    && links.is_peer(link, |peer| {
                        peer.is_announcing(now) && peer.miss_count() == 0
                    })
            })
        {
            regroup.has_started_trial = true;
            links
                .delivery
                .start_trial(links.now, links.pool, link.connection, links.timeline);
        }
    }

    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(&mut self, health: Health, links: &mut Links) {
        let now = links.now.instant;
        self.continue_regroup(links);
        // A relay that delivers one part and then fails must not restart the search.
        self.starved_period
            .take_if(|period| now - period.end > SILENCE_TIMEOUT * 2);
        if health == Health::Starved {
            return self.widen_search(links);
        }
        let is_degraded = health == Health::Degraded;
        let adviser = self.regroup.as_ref().map(|regroup| regroup.adviser);
        let is_leaving = |link: &Link| link.is_standby() && Some(link.connection) == adviser;
        // The relay that revealed a backlog may be the only one that holds it.
        if !links.timeline.has_backlog(links.now) {
            links.drop_surplus_links(MEDIA_LINK_TARGET + usize::from(is_degraded), is_leaving);
            links.pool.drop_surplus_control_link(now);
        }
        if is_degraded && now >= self.next_degraded_at {
            if now - self.next_degraded_at >= MAX_IDLE_DURATION {
                self.degraded_backoff.reset();
            }
            self.next_degraded_at = now + self.degraded_backoff.draw_delay(&mut links.pool.rng);
            let _ = self.add_carrier(links, usize::MAX) || links.ask_control_link(|_| true);
        }
        let usable_count =
            links.count_links(|link| link.is_media() && !links.is_poor(link) && !is_leaving(link));
        if usable_count < MEDIA_LINK_TARGET
            && links.count_links(Link::is_media) <= MEDIA_LINK_TARGET + 1
            && self.begin_slow_step(links)
        {
            let _ = self.add_carrier(links, usize::MAX)
                || links.ask_control_link(|link| !link.subscription.is_carrier());
        }
    }

    fn widen_search(&mut self, links: &mut Links) {
        let now = links.now.instant;
        let period = self.starved_period.get_or_insert(now..now);
        period.end = now;
        // A relay that has just become reachable may be the viewer's only honest one.
        if now - period.start >= URGENT_DURATION && links.has_new_known_relay() {
            period.start = now - SILENCE_TIMEOUT;
        }
        links.ping_silent_links();
        if let Some(resumed_at) = links.pool.get_resumption_time(now) {
            period.start = period
                .start
                .max(resumed_at + links.get_resumption_delay(self.restore_timeout));
        }
        if now < period.start {
            return;
        }
        let elapsed = now - period.start;
        if elapsed >= URGENT_DURATION {
            if self.begin_slow_step(links) && !self.cover_origin(links, true) {
                if links.count_links(Link::is_media) >= STARVED_LINK_COUNT.end {
                    links.evict_link((elapsed / 2).min(MAX_IDLE_DURATION));
                }
                if links.count_links(Link::is_media) < STARVED_LINK_COUNT.end {
                    self.add_link(links, elapsed);
                }
            }
            return;
        }
        let is_cut_off = links.is_cut_off();
        // A supplier may be within its time, and a join begins with a handshake and a referral.
        let is_joining = links.timeline.last_header().is_none();
        let grace = SILENCE_TIMEOUT * 2 * u32::from(links.has_supplier() || is_joining);
        let first_part_at = links.estimate_first_part_time().filter(|_| is_joining);
        let overdue = elapsed.saturating_sub(first_part_at.map_or(grace, |due_at| {
            (due_at - period.start).clamp(grace, grace * 2)
        }));
        let may_skip_dial = links.pool.control_links.is_cut_off();
        while (is_cut_off || overdue >= SILENCE_TIMEOUT) && self.cover_origin(links, may_skip_dial)
        {
        }
        let step_count = overdue.div_duration_f32(SILENCE_TIMEOUT) as usize;
        let target = (STARVED_LINK_COUNT.start + step_count).min(STARVED_LINK_COUNT.end);
        for _ in links.count_links(|link| links.is_viable(link))..target {
            if links.pool.is_full() {
                links.evict_link(SILENCE_TIMEOUT);
            }
            self.add_link(links, overdue);
        }
        if is_joining {
            self.dial_nearer_carrier(links);
        }
    }

    /// Follows the referral of a relay that is much nearer than every viable link. Relays name carriers
    /// near themselves, and a join takes about five round trips to its source.
    fn dial_nearer_carrier(&mut self, links: &mut Links) {
        let pool = &*links.pool;
        let get_round_trip = |link: &Link| match pool.find_index(link.origin) {
            Some(index) if !link.is_connected() => pool.links[index].round_trip(),
            _ => link.round_trip(),
        };
        let viable = pool.filter_links(|link| links.is_viable(link));
        let nearest = viable.map(|(_, link)| get_round_trip(link)).min();
        let is_nearer = |link: &Link| Some(link.round_trip() * 2 + NEARER_MARGIN) < nearest;
        let origins: Vec<_> = (pool.filter_links(|link| link.is_control() && is_nearer(link)))
            .map(|(_, link)| link.origin)
            .collect();
        self.referrals
            .dial_relay(links, |origin| origins.contains(&origin));
    }

    fn begin_slow_step(&mut self, links: &mut Links) -> bool {
        let is_due = links.now.instant >= self.next_step_at;
        if is_due {
            self.next_step_at = links.now.instant + SLOW_STEP_WINDOW.mul_f64(links.pool.rng.f64());
        }
        is_due
    }

    /// Takes the next step for one control link that has led to no viable link: asks it, dials a
    /// relay that it named, or insists. Any one honest control link therefore suffices. If it
    /// `may_skip_dial`, the search does not wait for the budget or the room for that dial.
    fn cover_origin(&mut self, links: &mut Links, may_skip_dial: bool) -> bool {
        let skips_dial = may_skip_dial && !links.has_dial_capacity();
        let mut origins: Vec<_> = (links.pool.links.iter())
            .filter(|link| link.is_control() && link.is_idle() && !link.is_media())
            .filter(|link| {
                links.count_links(|other| other.origin == link.origin && links.is_viable(other))
                    == 0
                    || self.referrals.has_unreachable(link.origin, links)
            })
            .map(|link| {
                (
                    link.subscription.requested_at(),
                    link.origin,
                    link.subscription.refusal().is_some(),
                )
            })
            .collect();
        origins.sort_unstable();
        origins.into_iter().any(|(_, origin, has_refused)| {
            let is_origin = |link: &Link| link.origin == origin;
            if !has_refused {
                return links.ask_control_link(is_origin);
            }
            let has_failed = |referrals: &Referrals, links: &Links| {
                skips_dial
                    || referrals.has_failed(origin, links)
                    || referrals.has_unreachable(origin, links)
            };
            !has_failed(&self.referrals, links)
                && self.referrals.dial_relay(links, |group| group == origin)
                || has_failed(&self.referrals, links) && links.insist_on_control_link(is_origin)
        })
    }

    /// Adds one media link, in the way that costs the network least.
    fn add_link(&mut self, links: &mut Links, overdue: Duration) {
        // At first one referrer supplies at most two links, so that the others can answer.
        let origin_limit = MEDIA_LINK_TARGET + overdue.div_duration_f32(SILENCE_TIMEOUT) as usize;
        let is_last_resort = overdue >= self.restore_timeout
            && links.count_links(|link| {
                link.is_control() && link.subscription.is_insisting() && links.is_viable(link)
            }) == 0;
        let has_no_link = links.count_links(Link::is_media) == 0;
        let now = links.now.instant;
        let _ = self.add_carrier(links, origin_limit)
            || (is_last_resort || has_no_link)
                && links.insist_on_control_link(|link| link.subscription.refusal().is_some())
            || !links.has_supplier()
                && links.ask_control_link(|link| {
                    link.subscription.refusal().is_none()
                        || now - link.subscription.requested_at() >= REPLY_TIMEOUT
                });
    }

    /// Asks or dials one relay that should carry the channel, and returns whether there was one.
    fn add_carrier(&mut self, links: &mut Links, origin_limit: usize) -> bool {
        links.ask_control_link(|link| link.subscription.is_carrier())
            || [1, origin_limit].into_iter().any(|limit| {
                let media = links.pool.links.iter().filter(|link| link.is_media());
                let origins: Vec<_> = media.map(|link| link.origin).collect();
                self.referrals.dial_relay(links, |origin| {
                    origins.iter().filter(|&&other| other == origin).count() < limit
                })
            })
    }
}
