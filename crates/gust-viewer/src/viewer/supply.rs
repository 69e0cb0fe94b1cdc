//! Keeps a session supplied: finds relays, assigns parts to them, chooses the rendition, and asks for
//! freshness proofs.

mod join;
mod takeover;
mod thinning;

use std::time::Duration;

use gust_log::{Advertisement, ChannelId, Position, RenditionSet, VerifiedPart};
use gust_wire::{ConnectionId, Instant, Now, ReferralReason, SubscriptionMode};

use self::join::Join;
use self::takeover::Takeover;
use self::thinning::Thinning;
use super::adaptation::{Adaptation, KeyframeWait};
use super::challenge::Challenger;
use super::context::Context;
use super::cursor::Cursor;
use super::delivery::Delivery;
use super::health::Health;
use super::link::Link;
use super::pool::{Pool, REJECTION_BACKOFF};
use super::search::{Links, Search};
use super::timeline::{HOLE_TIMEOUT, Timeline, is_far_behind, is_feed_useless, list_wants};
use super::window::HeldPart;
use crate::{Playback, ViewerEvent, ViewerWarning};

#[derive(Debug)]
pub(super) struct Supply {
    delivery: Delivery,
    adaptation: Adaptation,
    search: Search,
    challenger: Challenger,
    takeover: Takeover,
    thinning: Thinning,
    /// The application has been warned that the stream lacks the chosen rendition.
    lacks_choice: bool,
    /// Only headers are requested, for a status query.
    is_query: bool,
}

impl Supply {
    pub fn new(
        context: &mut Context,
        channel: ChannelId,
        timeline: &Timeline,
        is_query: bool,
    ) -> Self {
        Self {
            delivery: Delivery::new(channel, timeline),
            adaptation: Adaptation::default(),
            search: Search::new(&mut context.pool.rng),
            challenger: Challenger::new(context.now.instant),
            takeover: Takeover::default(),
            thinning: Thinning::new(channel),
            lacks_choice: false,
            is_query,
        }
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    /// Returns whether one relay pushes, and no move to another is under way.
    pub fn is_settled(&self) -> bool {
        self.delivery.scheduler().is_settled() && !self.search.is_regrouping()
    }

    pub fn is_proof_overdue(&self, now: Instant) -> bool {
        self.challenger.is_overdue(now)
    }

    /// Has the link at `index`, which delivered the raiding channel, push this one.
    pub fn subscribe_raid_source(
        &mut self,
        context: &mut Context,
        index: usize,
        timeline: &Timeline,
    ) {
        let mode = SubscriptionMode::Push;
        self.delivery
            .subscribe_link(context.now, context.pool, index, mode, true, timeline);
    }

    /// Sends a link's first subscription. At first only one relay is asked for parts, so that a join
    /// downloads one backlog; the others race it with headers.
    pub fn subscribe_new_link(
        &mut self,
        context: &mut Context,
        index: usize,
        is_healthy: bool,
        timeline: &Timeline,
    ) {
        let Context { now, pool, .. } = context;
        let is_control = pool.links[index].is_control();
        let is_likely_refused =
            is_control && pool.count_links(|link| link.subscription.refusal().is_some()) > 0;
        let is_racing = (self.get_join(*now, pool, timeline)).is_some_and(|join| {
            !is_control && join.lacks_credible_source() || join.select_source() == Some(index)
        });
        let mode = match pool.find_source() {
            _ if is_racing => SubscriptionMode::Push,
            _ if self.delivery.scheduler().is_silent() && self.needs_parts(*now, timeline) => {
                SubscriptionMode::Push
            }
            None if !is_likely_refused && self.needs_parts(*now, timeline) => {
                SubscriptionMode::Push
            }
            Some(_) if is_control && is_healthy => SubscriptionMode::Control,
            _ => SubscriptionMode::Headers,
        };
        self.delivery
            .subscribe_link(*now, pool, index, mode, false, timeline);
    }

    /// Returns the state of the join, unless play has begun or no parts are needed.
    fn get_join<'a>(&'a self, now: Now, pool: &'a Pool, timeline: &Timeline) -> Option<Join<'a>> {
        (timeline.last_header().is_none() && self.needs_parts(now, timeline)).then(|| Join {
            pool,
            delivery: &self.delivery,
            elapsed: now.instant - timeline.started_at(),
        })
    }

    /// Assigns the missing parts, and returns the next deadline.
    pub fn assign_parts(
        &mut self,
        context: &mut Context,
        is_maintenance_due: bool,
        timeline: &mut Timeline,
        cursor: &Cursor,
    ) -> Option<Instant> {
        let now = context.now;
        if is_maintenance_due && let Some(source) = self.delivery.scheduler().source() {
            let jitter = context.pool.rng.f64();
            if (self.adaptation).step_up(now.instant, source, jitter, &mut timeline.renditions) {
                self.try_other_source(context, timeline);
            }
        }
        let pool = &mut *context.pool;
        self.apply_rendition(now, pool, timeline);
        if !is_maintenance_due && timeline.find_awaited(now).is_none() {
            return self.delivery.find_silence_deadline(timeline);
        }
        if !self.needs_parts(now, timeline) {
            let is_lasting =
                self.is_query || timeline.is_full(now.instant) || timeline.is_rewinding();
            self.delivery.stop_parts(now.instant, is_lasting, pool);
            return None;
        }
        let mut wants = list_wants(timeline, now);
        let saved_until = cursor.remove_supplied(now.instant, &mut wants);
        // A hedge would add duplicates of the higher rendition to a link that cannot carry it once.
        let excused_until = self.adaptation.get_step_down_deadline().unwrap_or_default();
        let deadline =
            self.delivery
                .assign_parts(now, &wants, saved_until, excused_until, pool, timeline);
        let backlog = self.delivery.measure_backlog(now.instant, &wants, pool);
        let due_at =
            self.adaptation
                .handle_backlog(now.instant, &backlog, &mut timeline.renditions);
        let step_down_at = self.apply_rendition(now, pool, timeline);
        deadline.into_iter().chain(due_at).chain(step_down_at).min()
    }

    /// Chooses the rendition of a rewind at the saved `part`. `download_rate` is a new measurement, if any.
    pub fn adapt_rewind(
        &mut self,
        part: &VerifiedPart,
        download_rate: Option<u64>,
        timeline: &mut Timeline,
    ) {
        self.adaptation
            .record_saved_part(part, download_rate, &mut timeline.renditions);
    }

    /// Returns the deadline of a pending step down.
    fn apply_rendition(
        &mut self,
        now: Now,
        pool: &mut Pool,
        timeline: &mut Timeline,
    ) -> Option<Instant> {
        let wait = match timeline.playback() {
            _ if !timeline.has_released() => KeyframeWait::None,
            _ if timeline.is_lossless() => KeyframeWait::Unlimited,
            // The picture of a player with under a second of buffer would freeze for longer than the gap lasts.
            Playback::Reported => KeyframeWait::None,
            _ => KeyframeWait::UntilDeadline,
        };
        let deadline =
            self.adaptation
                .enforce_step_down(now.instant, wait, &mut timeline.renditions);
        if self.adaptation.take_reconnect() {
            self.delivery.reconnect_suppliers(now, pool);
        }
        self.delivery.update_selection(now, pool, timeline);
        deadline
    }

    /// Moves the push to a relay that has not lately sent parts, since the source may be what limits the
    /// quality. Colluders can supply the source and the standby, but cannot choose the control links.
    fn try_other_source(&mut self, context: &mut Context, timeline: &Timeline) {
        let (now, pool) = (context.now.instant, &mut *context.pool);
        // A full network has no room for a feed that serves one viewer.
        let candidates = pool.links.iter().filter(|link| {
            !link.is_source()
                && link.is_idle()
                && link.subscription.may_request(now, true)
                && (link.subscription.is_carrier() || !self.adaptation.is_refused())
        });
        let best = candidates.min_by_key(|link| {
            let recency = self.adaptation.get_recency(link.address);
            (recency, !link.is_standby(), !link.subscription.is_carrier())
        });
        if let Some(relay) = best.and_then(|link| link.advertisement.clone())
            && let Some(index) = pool.find_source()
            && pool.try_retry(now)
        {
            self.search.cancel_regroup();
            let links = &mut Links::new(context, &mut self.delivery, timeline);
            self.search.begin_regroup(index, &[relay], links);
            self.adaptation.record_trial(now);
        }
    }

    /// Thins or resumes the standby's headers, and returns when that is next due.
    pub fn update_standby(
        &mut self,
        context: &mut Context,
        timeline: &Timeline,
    ) -> Option<Instant> {
        let (now, scheduler) = (context.now.instant, self.delivery.scheduler());
        (self.thinning).update_standby(now, scheduler, timeline, context.pool);
        self.thinning.poll_timeout()
    }

    pub fn send_challenges(&mut self, context: &mut Context, timeline: &Timeline) {
        self.challenger
            .send_challenges(context.now, timeline, &self.delivery, context.pool);
    }

    /// Adds or drops media links as `health` requires.
    pub fn maintain_links(&mut self, context: &mut Context, health: Health, timeline: &Timeline) {
        if context.pool.control_links.take_rejoin() {
            self.search = Search::new(&mut context.pool.rng);
        }
        let Context { now, pool, .. } = context;
        if let Some(index) =
            (self.get_join(*now, pool, timeline)).and_then(|join| join.select_source())
        {
            let mode = SubscriptionMode::Push;
            (self.delivery).subscribe_link(*now, pool, index, mode, false, timeline);
        }
        if health != Health::Starved && !self.search.is_regrouping() {
            self.delivery.try_earlier_standby(*now, pool, timeline);
        }
        // Each further relay would add its handshake and headers to a link that is full.
        let is_limited = self.delivery.scheduler().is_downlink_limiting()
            && timeline.find_awaited(*now).is_some();
        let health = if is_limited {
            health.min(Health::Degraded)
        } else {
            health
        };
        let health =
            match (self.takeover).replace_silent_source(*now, pool, &mut self.delivery, timeline) {
                true => Health::Starved,
                false => health,
            };
        let links = &mut Links::new(context, &mut self.delivery, timeline);
        self.search.maintain_links(health, links);
    }

    /// Follows the advice of the link at `index` to move to one of `relays`.
    pub fn begin_regroup(
        &mut self,
        context: &mut Context,
        index: usize,
        relays: &[Advertisement],
        timeline: &Timeline,
    ) {
        if self
            .adaptation
            .is_testing_source(context.now.instant, &timeline.renditions)
        {
            return;
        }
        let links = &mut Links::new(context, &mut self.delivery, timeline);
        self.search.begin_regroup(index, relays, links);
    }

    /// Handles the refusal of the link at `index`, which names `relays` in its place.
    pub fn handle_referral(
        &mut self,
        context: &mut Context,
        index: usize,
        reason: ReferralReason,
        relays: Vec<Advertisement>,
        retry_after: Duration,
    ) {
        let (now, pool) = (context.now.instant, &mut *context.pool);
        let delay = pool.draw_retry_delay(retry_after);
        let link = &mut pool.links[index];
        let has_referred = !relays.is_empty();
        if link.is_media() {
            self.search.insert_referral(link, relays);
        }
        link.subscription
            .record_refusal(reason, now + delay, has_referred);
        if !link.is_control() {
            pool.close_link(now, index, REJECTION_BACKOFF.max(delay));
        }
        self.delivery.remove_lost_peers(pool);
    }

    /// Only a source that delivers can lower the quality, or any relay once failover has had its time.
    pub fn handle_limit(
        &mut self,
        context: &mut Context,
        index: usize,
        first_index: usize,
        timeline: &mut Timeline,
    ) {
        let (now, pool) = (context.now, &mut *context.pool);
        let link = &mut pool.links[index];
        self.adaptation.record_advice(now.instant);
        // The selection may have been refused, so it is repeated with the next subscription.
        link.subscription.update_selection(RenditionSet::EMPTY);
        let scheduler = self.delivery.scheduler();
        let is_playing = scheduler
            .source()
            .is_some_and(|source| source.is_delivering(now.instant) && !source.is_overdue());
        // Until then another relay may supply the playing rendition.
        let is_stalled = timeline.last_header().is_none()
            || now.instant - timeline.released_at() >= HOLE_TIMEOUT * 3 / 4;
        // A pipe declares its tracks with its first part, so that must have video.
        let needs_video = timeline.playback() == Playback::Streamed
            && !timeline.has_released()
            && timeline.renditions.find_lowest_video() <= Some(timeline.renditions.index());
        if (link.is_source() && is_playing || is_stalled)
            && !needs_video
            && self.adaptation.handle_limit(
                now.instant,
                first_index,
                is_stalled && !(timeline.is_lossless() && timeline.has_released()),
                &mut timeline.renditions,
            )
        {
            self.try_other_source(context, timeline);
        }
    }

    /// Holds a verified part from the link at `index`, if it is needed.
    pub fn insert_part(
        &mut self,
        context: &mut Context,
        index: usize,
        part: VerifiedPart,
        timeline: &mut Timeline,
    ) {
        let (now, header) = (context.now, part.to_verified_header());
        let link = &mut context.pool.links[index];
        let copy = part.clone();
        let is_new = link.advertisement.clone().is_some_and(|relay| {
            timeline.insert_part(
                now,
                HeldPart {
                    part,
                    relay,
                    received_at: now.instant,
                },
            )
        });
        let renditions = &mut timeline.renditions;
        if (self.delivery.scheduler().source())
            .is_some_and(|source| source.connection() == link.connection && source.is_overdue())
        {
            self.adaptation.record_late_source();
        }
        let rate =
            (self.delivery.find_peer(link)).and_then(|peer| peer.find_delivery_rate(now.instant));
        self.adaptation.check_overlap(now.instant, rate, renditions);
        self.adaptation
            .record_part(now.instant, &copy, is_new, link.round_trip(), renditions);
        // A publisher that awaits its encoder signs empty parts without a manifest.
        let lacks_choice = renditions.lacks_choice() && (self.lacks_choice || header.length > 0);
        if !std::mem::replace(&mut self.lacks_choice, lacks_choice) && lacks_choice {
            context
                .events
                .push(ViewerEvent::Warning(ViewerWarning::UnknownRendition));
        }
        self.adaptation.record_supplier(link.address);
        if is_new {
            context.pool.record_delivery(index);
        }
        // A part without the playing rendition is no delivery.
        if timeline.renditions.is_playable(&copy) {
            self.delivery
                .record_part(now.instant, context.pool, index, &header, is_new, timeline);
        }
    }

    /// Records a header that is in the window, and returns the previous head of `link` if it is a peer.
    pub fn record_header(
        &mut self,
        now: Instant,
        link: &mut Link,
        position: Position,
        timeline: &mut Timeline,
    ) -> Option<Option<(Position, Instant)>> {
        link.subscription.record_header();
        let head = self.delivery.find_peer(link).map(|peer| peer.head());
        self.delivery.record_header(now, link, position, timeline);
        if let Some(announced_at) = self.thinning.find_announcement_time(now, link, position) {
            timeline.window.backdate_header(position, announced_at);
        }
        head
    }

    /// Records a `Subscribed` from `link`, which `has_head` if it holds payloads.
    pub fn record_acceptance(
        &mut self,
        now: Instant,
        link: &mut Link,
        mode: SubscriptionMode,
        has_head: bool,
    ) {
        self.delivery.record_acceptance(now, link, mode, has_head);
    }

    /// Records a `Coalesce` from `link`.
    pub fn record_coalescing(&mut self, link: &Link, is_enabled: bool, is_requested: bool) {
        self.delivery
            .record_coalescing(link, is_enabled, is_requested);
    }

    /// Records a `Waiting` from `link`.
    pub fn record_waiting(&mut self, now: Instant, link: &Link) {
        self.delivery.record_waiting(now, link);
    }

    /// Counts a replayed part against `link`.
    pub fn record_replay(&mut self, now: Instant, link: &Link) {
        self.delivery.record_replay(now, link);
    }

    /// Forgets the positions that a revoked key signed.
    pub fn remove_revoked(&mut self, pool: &mut Pool, timeline: &Timeline) {
        self.delivery.remove_revoked(pool, timeline);
    }

    /// Forgets the relays that a malicious `referrer` named or led to.
    pub fn remove_referrer(&mut self, referrer: ConnectionId) {
        self.search.remove_referrer(referrer);
    }

    fn needs_parts(&self, now: Now, timeline: &Timeline) -> bool {
        // A query needs one part for the manifest.
        let needs_manifest = timeline.renditions.manifest().is_none()
            && (timeline.window.head()).is_some_and(|head| head.header.rendition_count() > 0);
        !(self.is_query && !needs_manifest
            || timeline.is_full(now.instant)
            || is_far_behind(timeline, now)
            || is_feed_useless(timeline, now))
    }
}
