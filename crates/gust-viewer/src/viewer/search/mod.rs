//! Finds relays that carry the channel, and drops those that are no longer needed.
//!
//! The search keeps a number of **promising** links: those that announce what the viewer needs and
//! have not failed to deliver it, and those that have not had time to. The number grows with the
//! length of an outage, so a run of malicious or full relays costs few rounds.

mod referrals;
mod round;

use std::time::Duration;

use gust_wire::{Instant, ReferralReason};

use self::referrals::Referrals;
pub(super) use self::round::Round;
use super::link::Link;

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
/// For this long, one referrer supplies at most two links, so that the others can answer.
const REFERRAL_WAIT: Duration = Duration::from_millis(200);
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
/// How long a referred relay is not dialled after it declined or performed badly.
pub(super) const REJECTION_BACKOFF: Duration = Duration::from_secs(3);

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

impl Search {
    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(&mut self, health: Health, mut round: Round) {
        let now = round.now.instant;
        round.close_refused_links();
        self.starved_period
            .take_if(|(_, latest)| now - *latest > RECOVERY_DURATION);
        if let Health::Starved(wait) = health {
            round.ping_silent_links();
            let started_at = self.starved_period.map_or(now, |(first, _)| first);
            self.starved_period = Some((started_at, now));
            // A relay that delivers one part and then fails must not restart the stages.
            return self.widen_search(
                wait.max(now - started_at),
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
        let wait = if round.is_cut_off() {
            Duration::MAX
        } else {
            wait.saturating_sub(round.get_grace_period())
        };
        let stage = STAGES
            .iter()
            .rfind(|(start, _)| wait >= *start && overtime.is_zero());
        let stage = stage.map_or(SLOW_STAGE, |&(_, stage)| stage);
        let answer_timeout = ANSWER_TIMEOUT + (overtime / 2).min(MAX_EXTRA_ANSWER_TIME);
        let retry_interval = (RETRY_INTERVAL + overtime).min(SLOW_RETRY_INTERVAL);
        round.insist_on_control_links(stage.insisting_count, retry_interval, answer_timeout);
        if stage.insisting_count == usize::MAX {
            // A relay that lost power closes no connection.
            round
                .pool
                .ping_idle_links(round.now.instant, answer_timeout + SAMPLING_DURATION);
            round.add_control_links(answer_timeout + SAMPLING_DURATION);
        }
        let is_early = wait < REFERRAL_WAIT;
        let origin_limit = if is_early {
            MEDIA_LINK_TARGET
        } else {
            usize::MAX
        };
        let (link_count, origin_count) = round.count_promising_links(answer_timeout);
        let missing_count = stage.link_count.saturating_sub(link_count);
        if !is_early && overtime.is_zero() {
            for _ in origin_count + missing_count..MIN_ORIGIN_COUNT {
                self.referrals.dial_relay(round.now, round.pool, 1);
            }
        }
        for _ in 0..missing_count {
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

fn is_not_carrying(link: &Link) -> bool {
    link.feed.refusal == Some(ReferralReason::NotCarried)
}
