//! One channel's session, and the schedule of its periodic work.

use std::time::Duration;

use gust_log::{ChannelControl, ChannelId, ChannelVerifier};
use gust_wire::{Instant, Now, ReferralReason};

use super::backfill::{Backfill, Outage};
use super::chain_ends::ChainEnds;
use super::challenge::Challenger;
use super::diagnosis::{Diagnosis, Evidence};
use super::events::EventQueue;
use super::handover::Handover;
use super::header_history::HeaderHistory;
use super::link::Link;
use super::pool::Pool;
use super::raid::Raid;
use super::repair::{DELIVERY_TIMEOUT, Repair};
use super::search::{Health, Round, Search};
use super::supply::{Request, Supply};
use super::timeline::Timeline;
use super::timer_lag::TimerLag;
use crate::{StartAt, ViewerState};

/// Maintenance intervals: while something is unresolved, while that has lasted long, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const WAITING_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Longest wait for the control links' records before the first part plays: without it, the
/// nearest relay could play a revoked key before a more distant one reports the revocation.
const RECORDS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same once most control links have answered.
const MAJORITY_RECORDS_TIMEOUT: Duration = Duration::from_millis(900);
/// A header or part that is this much later than its predecessor's pace starts a search.
const STARVED_WAIT: Duration = Duration::from_millis(450);
/// Delay of the next header beyond its capture at which the media links are degraded, or starved.
const DEGRADED_DELAY_MS: i64 = 700;
const STARVED_DELAY_MS: i64 = 1300;
/// A paused session stops its source once it holds this much.
const MAX_PAUSED_BYTES: usize = 4 << 20;

/// The work that an input calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// Release parts and update the state. This is the path of every steady-state message.
    Release,
    /// Also review the links.
    Maintain,
}

#[derive(Debug)]
pub(super) struct Session {
    pub verifier: ChannelVerifier,
    pub control: ChannelControl,
    pub timeline: Timeline,
    pub supply: Supply,
    pub repair: Repair,
    pub search: Box<Search>,
    pub backfill: Option<Box<Backfill>>,
    /// Fetches that found the next segment missing.
    pub archive_miss_count: u8,
    pub next_backfill_at: Instant,
    pub outage: Box<Outage>,
    pub start: StartAt,
    pub state: ViewerState,
    /// When the links are next reviewed.
    pub wake_at: Instant,
    /// The same, or earlier if no further header arrives.
    timer_due_at: Instant,
    pub timer_lag: TimerLag,
    /// Only headers are requested, for a status query.
    pub is_query: bool,
    /// The control links have sent the channel's records, or have had time to.
    pub has_records: bool,
    /// No slower control link is awaited either, so parts may play.
    pub may_play: bool,
    /// A revoked key was playing or offered, and no other key has played since.
    pub has_revoked_key: bool,
    /// Set from a revocation until the next broadcast is proven or the state stops being `Live`.
    pub handover: Option<Box<Handover>>,
    /// `None` unless [`crate::ViewerConfig::keeps_headers`].
    pub header_history: Option<Box<HeaderHistory>>,
    pub raid: Option<Box<Raid>>,
    /// A raid that a later notice replaced, until the viewer has taken its records.
    pub superseded_raid: Option<Box<Raid>>,
    pub diagnosis: Box<Diagnosis>,
    /// When a part was last released, or the release was last paused.
    pub released_at: Instant,
    challenger: Challenger,
    pub chain_ends: ChainEnds,
    /// When the floor or the proof last improved.
    pub record_applied_at: Instant,
}

impl Session {
    pub fn new(
        now: Now,
        control: ChannelControl,
        timeline: Timeline,
        start: StartAt,
        rng: &mut fastrand::Rng,
    ) -> Self {
        Self {
            verifier: control.create_verifier(),
            supply: Supply::new(control.channel()),
            control,
            timeline,
            repair: Repair::default(),
            search: Box::new(Search::new(rng)),
            backfill: None,
            archive_miss_count: 0,
            next_backfill_at: now.instant,
            outage: Box::default(),
            start,
            state: ViewerState::Starting,
            wake_at: now.instant,
            timer_due_at: now.instant,
            timer_lag: TimerLag::default(),
            is_query: false,
            has_records: false,
            may_play: false,
            has_revoked_key: false,
            handover: None,
            header_history: None,
            raid: None,
            superseded_raid: None,
            diagnosis: Box::default(),
            released_at: now.instant,
            challenger: Challenger::new(now.instant),
            chain_ends: ChainEnds::default(),
            record_applied_at: now.instant,
        }
    }

    pub fn channel(&self) -> ChannelId {
        self.control.channel()
    }

    /// Subscribes the links of the previous session, the nearest first. In a raid,
    /// `raid_source` is the index of the relay that delivered the raiding channel.
    pub fn subscribe_open_links(&mut self, now: Now, pool: &mut Pool, raid_source: Option<usize>) {
        if let Some(index) = raid_source {
            let request = Request::PUSH.with_insisting(true);
            self.supply
                .subscribe_link(now, pool, index, request, &self.timeline);
        }
        while let Some((index, _)) = pool
            .filter_links(|link| link.is_connected && link.feed.mode.is_none())
            .min_by_key(|(_, link)| link.round_trip())
        {
            self.subscribe_new_link(now, pool, index);
        }
    }

    /// Sends a link's first subscription. Only one relay is asked for parts, so that a join
    /// downloads one backlog; the others race it with headers.
    pub fn subscribe_new_link(&mut self, now: Now, pool: &mut Pool, index: usize) {
        let is_control = pool.links[index].is_control();
        let is_likely_refused =
            is_control && pool.links.iter().any(|link| link.feed.refusal.is_some());
        // A backlog that is known to be missing is requested in probes.
        let has_backlog = self.timeline.is_interrupted(now);
        let request = match pool.find_source() {
            None if !is_likely_refused && !has_backlog && self.needs_source(now, false) => {
                Request::PUSH
            }
            Some(_)
                if is_control
                    && self.state == ViewerState::Live
                    && self.judge_health(now) == Health::Healthy =>
            {
                Request::CONTROL
            }
            _ => Request::HEADERS,
        };
        self.supply
            .subscribe_link(now, pool, index, request, &self.timeline);
    }

    pub fn advance(
        &mut self,
        now: Now,
        urgency: Urgency,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        let previous_state = self.state;
        let is_maintenance_due = self.timeline.clock.observe_time(now)
            || urgency == Urgency::Maintain
            || now.instant >= self.get_timeout();
        self.timer_lag.record_wakeup(now.instant, self.timer_due_at);
        pool.record_wakeup(now.instant, self.timer_due_at);
        self.timeline.margin_ms = self.timer_lag.get_margin(now.instant).as_millis() as u16;
        events.now = now.instant;
        if is_maintenance_due {
            pool.maintain_links(
                now,
                self.control.is_compromised(),
                self.judge_health(now) == Health::Starved,
            );
            self.has_records = self.has_records || self.have_records_arrived(now.instant, pool);
            self.update_state(now, events);
        }
        self.report_raid(now.instant, events);
        self.release_parts(now, pool, events);
        if is_maintenance_due {
            self.maintain_delivery(now, pool, events);
        }
        let live_deadline = self.update_state(now, events);
        if is_maintenance_due || self.state != previous_state {
            let evidence = Evidence {
                state: self.state,
                control: &self.control,
                has_records: self.has_records,
                is_query: self.is_query,
                timeline: &self.timeline,
                pool,
            };
            self.diagnosis.update_reason(now, &evidence, events);
        }
        let deadlines = [
            live_deadline,
            self.raid.as_deref().and_then(Raid::report_at),
            self.get_drain_deadline(now.instant, events),
            self.get_repair_deadline(now, pool),
            self.get_backfill_deadline(now.instant),
        ];
        let deadlines = deadlines
            .into_iter()
            .flatten()
            .filter(|&deadline| deadline > now.instant);
        self.wake_at = deadlines.fold(self.wake_at, Instant::min);
        let silent_at = self
            .get_silence_deadline(now)
            .filter(|&deadline| deadline > now.instant);
        self.timer_due_at = self.wake_at.min(silent_at.unwrap_or(self.wake_at));
    }

    pub fn get_timeout(&self) -> Instant {
        self.timer_due_at.min(self.wake_at)
    }

    fn release_parts(&mut self, now: Now, pool: &mut Pool, events: &mut EventQueue) {
        if !self.may_play {
            self.await_slow_links(now.instant, pool);
        }
        if !self.may_play || self.is_query || self.control.is_compromised() {
            return;
        }
        if events.is_paused {
            self.timeline.media_released_at = now.instant;
        }
        // A saved part can reveal a fork.
        if events.is_paused
            || self.release_saved_parts(now, pool, events)
                | (!self.control.is_compromised() && self.timeline.release_parts(now, events))
        {
            self.released_at = now.instant;
            self.archive_miss_count = 0;
        }
    }

    fn have_records_arrived(&self, now: Instant, pool: &Pool) -> bool {
        // Relays that cannot catch up still serve their archive, and the fetch brings their records.
        let is_unsynchronized =
            |link: &Link| link.feed.refusal == Some(ReferralReason::Unsynchronized);
        if self.timeline.is_rewinding()
            && now - self.timeline.started_at() >= RECORDS_TIMEOUT * 2
            && pool.links.iter().any(is_unsynchronized)
            && pool.links.iter().all(|link| !link.feed.has_answered)
        {
            return true;
        }
        let answer_count = pool.count_links(|link| link.is_control() && link.feed.has_answered);
        let has_majority = answer_count * 2 > pool.control_link_target();
        let timeout = if has_majority {
            MAJORITY_RECORDS_TIMEOUT
        } else {
            RECORDS_TIMEOUT
        };
        let is_awaited = |link: &Link| {
            let due_at = if link.is_connected {
                link.feed.first_request_at + compute_records_timeout(link)
            } else if link.has_switched {
                now
            } else {
                link.active_at + timeout
            };
            link.is_control() && !link.feed.has_answered && (!has_majority || now < due_at)
        };
        let is_complete =
            !pool.links.iter().any(is_awaited) && (has_majority || !pool.is_discovering());
        // The timeout runs from the first answered request, since the network may have been down.
        // No referral for this channel chose a link of the previous session, so its answer counts too.
        let answered = pool.filter_links(|link| !link.is_referred() && link.feed.has_answered);
        let first_request_at = answered.map(|(_, link)| link.feed.first_request_at).min();
        first_request_at.is_some_and(|requested_at| is_complete || now - requested_at >= timeout)
    }

    fn maintain_delivery(&mut self, now: Now, pool: &mut Pool, events: &mut EventQueue) {
        self.timeline.discard_stale(now.instant);
        self.maintain_backfill(now, pool, events);
        let edge = self.timeline.find_edge(now.instant);
        let edge = edge.filter(|edge| !edge.header.flags.is_end && !self.is_far_behind(now));
        self.challenger
            .send_challenges(now.instant, edge, &self.timeline, pool);
        let mut repair_at = None;
        for link in &mut pool.links {
            link.feed.forget_old_failures(now.instant);
        }
        if self.needs_source(now, events.is_paused) {
            self.supply.maintain_source(now, pool, &self.timeline);
            let ranges = self.list_live_missing(now);
            repair_at = self.repair.request_overdue_parts(
                now.instant,
                &ranges,
                self.control.channel(),
                pool,
                &self.timeline,
            );
            self.supply.promote_successor(now, pool, &self.timeline);
        } else {
            self.supply.demote_sources(now, pool, &self.timeline);
        }
        let health = self.judge_health(now);
        let (search, round) = self.start_round(now, pool);
        search.maintain_links(health, round);
        self.show_head(now.instant, pool);
        self.send_missing_records(now.instant, pool);

        let is_settled = health == Health::Healthy
            && self.state == ViewerState::Live
            && !self.supply.is_moving(now.instant, pool);
        self.wake_at = now.instant
            + match self.state {
                _ if is_settled && self.backfill.is_none() => IDLE_INTERVAL,
                ViewerState::Starting | ViewerState::Live => BUSY_INTERVAL,
                _ => WAITING_INTERVAL,
            };
        self.wake_at = self.wake_at.min(repair_at.unwrap_or(self.wake_at));
    }

    pub fn start_round<'a>(
        &'a mut self,
        now: Now,
        pool: &'a mut Pool,
    ) -> (&'a mut Search, Round<'a>) {
        let round = Round {
            now,
            pool,
            supply: &mut self.supply,
            repair: &self.repair,
            timeline: &self.timeline,
        };
        (&mut self.search, round)
    }

    /// Returns when silence would make the media links degraded or starved.
    fn get_silence_deadline(&self, now: Now) -> Option<Instant> {
        let edge = self.timeline.find_edge(now.instant)?;
        let delay_ms = self.timeline.get_header_delay_ms(now, &edge.header);
        let starved_at = edge.seen_at + self.timeline.pace.part_duration() + STARVED_WAIT;
        Some(
            starved_at
                .min(now.instant + convert_millis(DEGRADED_DELAY_MS - delay_ms).max(BUSY_INTERVAL)),
        )
    }

    fn needs_source(&self, now: Now, is_paused: bool) -> bool {
        let is_full = is_paused && self.timeline.window.held_bytes() >= MAX_PAUSED_BYTES;
        !(self.is_query || is_full || self.is_far_behind(now) || self.timeline.is_feed_useless(now))
    }

    /// Returns when the missing parts must next be reviewed. A part that was announced just now needs
    /// no timer while the source is in good standing: the next header arrives before its deadline.
    fn get_repair_deadline(&self, now: Now, pool: &Pool) -> Option<Instant> {
        let slot = self.timeline.find_awaited(now)?;
        let source = &pool.links[pool.find_source()?];
        if source.feed.is_overdue || slot.delivery.is_some() {
            let edge = self.timeline.find_edge(now.instant)?;
            return Some(edge.seen_at + Duration::from_millis(1));
        }
        let is_timer_needed =
            now.instant - slot.seen_at + self.timeline.pace.part_duration() >= DELIVERY_TIMEOUT;
        is_timer_needed.then_some(slot.seen_at + DELIVERY_TIMEOUT)
    }

    fn judge_health(&self, now: Now) -> Health {
        let timeline = &self.timeline;
        if self.control.is_compromised() {
            return Health::Healthy;
        }
        let edge = timeline.find_edge(now.instant);
        let Some(edge) = edge.filter(|edge| timeline.is_fresh(now, &edge.header)) else {
            return match (self.state, &self.handover) {
                (ViewerState::Ended, _) => Health::Degraded,
                (_, Some(handover)) if handover.is_awaiting_broadcast(now.instant) => {
                    Health::Degraded
                }
                _ => Health::Starved,
            };
        };
        let awaited = timeline
            .find_awaited(now)
            .filter(|_| !self.is_query && !timeline.is_rewinding());
        if edge.header.flags.is_end && awaited.is_none() {
            return Health::Healthy;
        }
        if awaited.is_some() && timeline.last_header().is_none() {
            return Health::Starved;
        }
        let part_duration = timeline.pace.part_duration();
        let header_delay_ms = timeline.get_header_delay_ms(now, &edge.header);
        let waits = [
            now.instant - (edge.seen_at + part_duration),
            // Fresh headers do not end a search: only released parts do, and a trickle does not.
            awaited.map_or(Duration::ZERO, |slot| {
                let backlog = timeline
                    .get_edge_distance(now.instant)
                    .saturating_sub(part_duration);
                (now.instant - (self.released_at + part_duration))
                    .max(backlog.max(now.instant - slot.seen_at) / 2)
            }),
            (convert_millis(header_delay_ms) + STARVED_WAIT)
                .saturating_sub(convert_millis(STARVED_DELAY_MS)),
        ];
        match waits.into_iter().fold(Duration::ZERO, Duration::max) {
            wait if wait >= STARVED_WAIT || self.challenger.is_overdue(now.instant) => {
                Health::Starved
            }
            _ if header_delay_ms >= DEGRADED_DELAY_MS => Health::Degraded,
            _ => Health::Healthy,
        }
    }
}

/// Converts `millis` to a duration, which is zero if it is negative.
fn convert_millis(millis: i64) -> Duration {
    Duration::from_millis(millis.max(0) as u64)
}

/// Returns how long a connected control link has to answer a subscription with its records.
pub(super) fn compute_records_timeout(link: &Link) -> Duration {
    link.round_trip() * 2 + BUSY_INTERVAL
}
