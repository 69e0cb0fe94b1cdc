//! Asks for a freshness proof while the session needs one.
//!
//! Any relay may drop a challenge, so each one that delivers headers is asked once. Repeats go to one
//! relay at a time, with backoff. Late headers alone cause none.

use std::time::Duration;

use gust_log::ChannelId;
use gust_wire::{Backoff, ConnectionId, Instant, LiveMessage, Now};

use super::delivery::Delivery;
use super::link::{Link, REPLY_TIMEOUT, SILENCE_TIMEOUT};
use super::pool::Pool;
use super::timeline::{Timeline, is_far_behind};
use super::window::Slot;

/// A broadcast that is unproven for this long needs other relays. A proof that took a third of it,
/// and puts the newest header this far behind, may have been delayed and is retried.
const PROOF_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) struct Challenger {
    /// When the newest broadcast last had a tight proof, or needed none.
    proven_at: Instant,
    backoff: Backoff,
    next_repeat_at: Option<Instant>,
    /// The links that have been challenged for the proof, the least recently first.
    challenged: Vec<ConnectionId>,
}

impl Challenger {
    pub fn new(now: Instant) -> Self {
        Self {
            proven_at: now,
            backoff: Backoff::new(SILENCE_TIMEOUT * 2, REPLY_TIMEOUT),
            next_repeat_at: None,
            challenged: Vec::new(),
        }
    }

    /// Returns whether the relays have had time to supply the proof that is needed.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.proven_at >= PROOF_TIMEOUT
    }

    /// Sends the challenges that are due for the broadcast at the live edge.
    pub fn send_challenges(
        &mut self,
        now: Now,
        timeline: &Timeline,
        delivery: &Delivery,
        pool: &mut Pool,
    ) {
        if timeline.window.head().is_none() && now.instant - timeline.started_at() < PROOF_TIMEOUT {
            return self.challenge_first_sources(now.instant, delivery.channel(), timeline, pool);
        }
        let edge = timeline.find_edge(now.instant);
        // A session that is far behind needs a proof only if a wrong wall clock may be why it seems so.
        let edge = edge.filter(|edge| {
            !(edge.header.flags.is_end
                || is_far_behind(timeline, now) && timeline.clock.is_fresh(now, &edge.header))
        });
        let now = now.instant;
        let clock = &timeline.clock;
        let is_tight = edge.is_none_or(|edge| has_tight_proof(edge, timeline));
        if is_tight {
            self.proven_at = now;
        }
        let Some(edge) =
            edge.filter(|edge| !is_tight || clock.needs_proof(now, edge.header.broadcast))
        else {
            *self = Self::new(now);
            return;
        };
        self.challenged
            .retain(|&connection| pool.find_index(connection).is_some());
        let announcers = pool.links.iter().filter(|link| {
            link.is_responsive(now)
                && delivery
                    .find_peer(link)
                    .is_some_and(|peer| peer.is_announcing(now))
        });
        let mut announcers: Vec<_> = announcers
            .map(|link| {
                let turn = self
                    .challenged
                    .iter()
                    .position(|&other| other == link.connection);
                (turn, !link.is_source(), link.connection)
            })
            .collect();
        announcers.sort_unstable();
        for (turn, _, connection) in announcers {
            let is_first = turn.is_none() && !is_tight;
            if !is_first && (Some(now) < self.next_repeat_at || !pool.try_retry(now)) {
                break;
            }
            self.next_repeat_at = Some(now + SILENCE_TIMEOUT + self.draw_delay(is_first, pool));
            self.challenged.retain(|&other| other != connection);
            self.challenged.push(connection);
            let (channel, nonce) = (edge.header.channel, clock.create_nonce(now));
            pool.outbox
                .send_control(connection, LiveMessage::Challenge { channel, nonce });
        }
    }

    /// Sends a join's challenges directly behind its subscriptions. Play may have to wait for the proof.
    fn challenge_first_sources(
        &mut self,
        now: Instant,
        channel: ChannelId,
        timeline: &Timeline,
        pool: &mut Pool,
    ) {
        self.proven_at = now;
        let sources = pool.filter_links(Link::is_source);
        let sources: Vec<_> = sources.map(|(_, link)| link.connection).collect();
        // A relay that refuses a subscription drops its challenge.
        (self.challenged).retain(|connection| sources.contains(connection));
        for connection in sources {
            if !self.challenged.contains(&connection) {
                self.next_repeat_at = Some(now + SILENCE_TIMEOUT + self.draw_delay(true, pool));
                self.challenged.push(connection);
                let nonce = timeline.clock.create_nonce(now);
                (pool.outbox).send_control(connection, LiveMessage::Challenge { channel, nonce });
            }
        }
    }

    fn draw_delay(&mut self, is_first: bool, pool: &mut Pool) -> Duration {
        if is_first {
            self.backoff.reset();
        }
        self.backoff.draw_delay(&mut pool.rng)
    }
}

/// Challenges the link at `index`, which sent a header beyond the proven clock, at most once in `REPLY_TIMEOUT`.
pub(super) fn recheck_clock(
    now: Instant,
    channel: ChannelId,
    index: usize,
    timeline: &Timeline,
    pool: &mut Pool,
) {
    if now >= pool.links[index].next_clock_check_at && pool.try_retry(now) {
        let (link, nonce) = (&mut pool.links[index], timeline.clock.create_nonce(now));
        link.next_clock_check_at = now + REPLY_TIMEOUT;
        pool.outbox
            .send_control(link.connection, LiveMessage::Challenge { channel, nonce });
    }
}

/// Returns whether another proof would gain little.
fn has_tight_proof(edge: &Slot, timeline: &Timeline) -> bool {
    let (header, limit_ms) = (&edge.header, PROOF_TIMEOUT.as_millis() as i64);
    let bound_ms = timeline
        .clock
        .get_upper_bound_ms(edge.seen_at, header.broadcast);
    bound_ms
        .zip(timeline.clock.get_uncertainty_ms(header.broadcast))
        .is_some_and(|(bound_ms, uncertainty_ms)| {
            bound_ms - (header.capture_time_ms as i64) < limit_ms + timeline.pace.part_ms()
                || uncertainty_ms < limit_ms / 3
        })
}
