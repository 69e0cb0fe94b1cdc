//! Asks for a freshness proof while the session needs one.
//!
//! Any relay may drop a challenge, so each one that delivers headers is asked once. Repeats go to one
//! relay at a time, with backoff. Late headers alone cause none.

use std::time::Duration;

use gust_wire::{Backoff, Instant, LiveMessage};

use super::link::{REPLY_TIMEOUT, SILENCE_TIMEOUT};
use super::pool::Pool;
use super::timeline::Timeline;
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
}

impl Challenger {
    pub fn new(now: Instant) -> Self {
        Self {
            proven_at: now,
            backoff: Backoff::new(SILENCE_TIMEOUT * 2, REPLY_TIMEOUT),
            next_repeat_at: None,
        }
    }

    /// Returns whether the relays have had time to supply the proof that is needed.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.proven_at >= PROOF_TIMEOUT
    }

    /// Sends the challenges that are due for the broadcast of `edge`.
    pub fn send_challenges(
        &mut self,
        now: Instant,
        edge: Option<&Slot>,
        timeline: &Timeline,
        pool: &mut Pool,
    ) {
        let clock = &timeline.clock;
        let is_tight = edge.is_none_or(|edge| has_tight_proof(edge, timeline));
        if is_tight {
            self.proven_at = now;
        }
        let Some(edge) =
            edge.filter(|edge| !is_tight || clock.needs_proof(now, edge.header.broadcast))
        else {
            *self = Self::new(now);
            return pool
                .links
                .iter_mut()
                .for_each(|link| link.feed.challenged_at = None);
        };
        let announcers =
            pool.filter_links(|link| link.feed.is_announcing(now) && link.is_responsive(now));
        let mut announcers: Vec<_> = announcers
            .map(|(index, link)| (link.feed.challenged_at, !link.is_source(), index))
            .collect();
        announcers.sort_unstable();
        for (challenged_at, _, index) in announcers {
            let is_first = challenged_at.is_none() && !is_tight;
            if !is_first && (Some(now) < self.next_repeat_at || !pool.try_retry(now)) {
                break;
            }
            self.next_repeat_at = Some(now + SILENCE_TIMEOUT + self.draw_delay(is_first, pool));
            let link = &mut pool.links[index];
            link.feed.challenged_at = Some(now);
            let (channel, nonce) = (edge.header.channel, clock.create_nonce(now));
            pool.outbox
                .send_control(link.connection, LiveMessage::Challenge { channel, nonce });
        }
    }

    fn draw_delay(&mut self, is_first: bool, pool: &mut Pool) -> Duration {
        if is_first {
            self.backoff.reset();
        }
        self.backoff.draw_delay(&mut pool.rng)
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
