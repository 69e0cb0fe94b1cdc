//! One channel's session: verifies its relays' messages, and runs its modules in order.

use std::time::Duration;

use gust_log::{
    Advertisement, ChannelControl, ChannelId, ChannelProfile, ChannelVerifier, ControlRecord,
    Delegated, FreshnessStatement, Hash, Part, PathStep, Rejection, RenditionSet, SignedHeader,
    VerifiedHeader,
};
use gust_wire::{
    ControlMessage, Input, Instant, LiveMessage, Message, Now, ReferralReason, SubscriptionMode,
};

use super::adaptation::Adaptation;
use super::backfill::{Backfill, SavedPart};
use super::challenge::Challenger;
use super::clock::Proof;
use super::delivery::Delivery;
use super::diagnosis::{Diagnosis, Evidence};
use super::events::EventQueue;
use super::health::{Health, get_silence_deadline, judge_health};
use super::liveness::Liveness;
use super::pool::{Pool, REJECTION_BACKOFF};
use super::raid::Raids;
use super::records::RecordExchange;
use super::search::{Links, Search};
use super::timeline::{HOLE_TIMEOUT, MAX_UNREAD_BYTES, Timeline};
use super::window::HeldPart;
use super::witness::{Relevance, Witness, show_broken_link};
use crate::{GapReason, RenditionChoice, StartAt, ViewerEvent, ViewerState, ViewerWarning};

/// Maintenance intervals: while something is unresolved, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// What outlives a session, borrowed for one input.
pub(super) struct Context<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub events: &'a mut EventQueue,
}

#[derive(Debug)]
pub(super) struct Session {
    verifier: ChannelVerifier,
    control: ChannelControl,
    records: RecordExchange,
    timeline: Timeline,
    delivery: Box<Delivery>,
    adaptation: Box<Adaptation>,
    search: Box<Search>,
    challenger: Challenger,
    backfill: Backfill,
    witness: Box<Witness>,
    raids: Raids,
    liveness: Liveness,
    diagnosis: Box<Diagnosis>,
    /// Only headers are requested, for a status query.
    is_query: bool,
    /// When the links are next reviewed.
    maintain_at: Instant,
    /// The same, or an earlier deadline that the next message may remove.
    timer_due_at: Instant,
}

impl Session {
    /// Starts the session on the open links, the nearest first. In a prepared `raid`, the relay that
    /// delivered the raiding channel pushes, and the records may have arrived.
    pub fn start(
        context: &mut Context,
        control: ChannelControl,
        timeline: Timeline,
        start: StartAt,
        raid: Option<(Option<usize>, bool)>,
        is_query: bool,
    ) -> Self {
        let (now, (raid_source, has_records)) = (context.now, raid.unwrap_or_default());
        let mut session = Self {
            verifier: control.create_verifier(),
            delivery: Box::new(Delivery::new(control.channel(), &timeline)),
            control,
            records: RecordExchange::new(has_records),
            timeline,
            adaptation: Box::default(),
            search: Box::new(Search::new(&mut context.pool.rng)),
            challenger: Challenger::new(now.instant),
            backfill: Backfill::new(start),
            witness: Box::new(Witness::new(context.pool.config.keeps_headers)),
            raids: Raids::default(),
            liveness: Liveness::new(),
            diagnosis: Box::default(),
            is_query,
            maintain_at: now.instant,
            timer_due_at: now.instant,
        };
        if let Some(index) = raid_source {
            let mode = SubscriptionMode::Push;
            (session.delivery).subscribe_link(
                now,
                context.pool,
                index,
                mode,
                true,
                &session.timeline,
            );
        }
        while let Some((index, _)) = (context.pool)
            .filter_links(|link| link.is_connected() && link.subscription.mode().is_none())
            .min_by_key(|(_, link)| link.round_trip())
        {
            session.subscribe_new_link(context, index);
        }
        session
    }

    /// Ends the fetch and any raid, and returns the records of the channel and of the raids' targets.
    pub fn finish(mut self, pool: &mut Pool) -> impl Iterator<Item = ChannelControl> + use<> {
        self.backfill.stop_fetch(pool);
        self.raids.finish(pool).into_iter().chain([self.control])
    }

    pub fn channel(&self) -> ChannelId {
        self.control.channel()
    }

    pub fn control(&self) -> &ChannelControl {
        &self.control
    }

    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    pub fn raids(&self) -> &Raids {
        &self.raids
    }

    pub fn liveness(&self) -> &Liveness {
        &self.liveness
    }

    pub fn diagnosis(&self) -> &Diagnosis {
        &self.diagnosis
    }

    pub fn has_records(&self) -> bool {
        self.records.has_records()
    }

    pub fn get_timeout(&self) -> Instant {
        self.timer_due_at.min(self.maintain_at)
    }

    /// Makes the next [`Self::advance`] review the links too.
    pub fn request_maintenance(&mut self) {
        self.maintain_at = Instant::default();
    }

    /// Accounts for a suspend or a step of the wall clock. Call it before each input.
    pub fn observe_time(&mut self, now: Now) {
        if self.timeline.clock.observe_time(now) {
            self.request_maintenance();
        }
    }

    pub fn handle_displayed(&mut self, capture_time_ms: u64) {
        self.timeline.display.handle_report(capture_time_ms);
    }

    pub fn set_rendition(&mut self, choice: RenditionChoice) {
        self.timeline.renditions.set_choice(choice);
    }

    pub fn handle_busy_relay(&mut self, now: Instant) {
        self.diagnosis.record_busy_relay(now);
    }

    /// Bans the relay at `index`, which sent an invalid message, and drops its referrals.
    pub fn ban_link(&mut self, context: &mut Context, index: usize) {
        self.search
            .remove_referrer(context.pool.links[index].connection);
        context.pool.ban_link(context.now.instant, index);
        self.request_maintenance();
    }

    /// Sends a link's first subscription. Only one relay is asked for parts, so that a join downloads
    /// one backlog; the others race it with headers.
    pub fn subscribe_new_link(&mut self, context: &mut Context, index: usize) {
        let Context { now, pool, .. } = context;
        let is_control = pool.links[index].is_control();
        let is_likely_refused = is_control
            && pool
                .links
                .iter()
                .any(|link| link.subscription.refusal().is_some());
        let is_healthy = self.liveness.state() == ViewerState::Live
            && self.judge_health(*now) == Health::Healthy;
        let mode = match pool.find_source() {
            None if !is_likely_refused && self.needs_parts(*now) => SubscriptionMode::Push,
            Some(_) if is_control && is_healthy => SubscriptionMode::Control,
            _ => SubscriptionMode::Headers,
        };
        self.delivery
            .subscribe_link(*now, pool, index, mode, false, &self.timeline);
    }

    /// Releases the parts that are due and updates the state. If maintenance is due, it also reviews
    /// the links.
    pub fn advance(&mut self, context: &mut Context) {
        let now = context.now;
        self.observe_time(now);
        let previous_state = self.liveness.state();
        let is_maintenance_due = now.instant >= self.get_timeout();
        self.liveness
            .record_wakeup(now.instant, self.timer_due_at, &mut self.timeline);
        context.pool.record_wakeup(now.instant, self.timer_due_at);
        context.events.now = now.instant;
        if is_maintenance_due {
            let is_starved = self.judge_health(now) == Health::Starved;
            context
                .pool
                .maintain_links(now, self.control.is_compromised(), is_starved);
            self.update_state(context);
        }
        let may_play = self
            .records
            .check_play_allowed(now.instant, context.pool, &self.timeline);
        if self.has_records() {
            self.raids
                .report_raid(now.instant, &self.timeline, &self.control, context.events);
        }
        if may_play && !self.is_query {
            self.release_parts(context);
        }
        if is_maintenance_due {
            self.timeline.discard_stale(now.instant);
            let has_records = self.has_records();
            self.backfill.maintain_fetch(
                now,
                &mut self.timeline,
                &self.control,
                has_records,
                context.pool,
            );
        }
        if is_maintenance_due && let Some(source) = self.delivery.scheduler().source() {
            let jitter = context.pool.rng.f64();
            self.adaptation
                .step_up(now.instant, source, jitter, &mut self.timeline.renditions);
        }
        self.delivery
            .update_selection(now, context.pool, &mut self.timeline);
        let part_deadline = (is_maintenance_due || self.timeline.find_awaited(now).is_some())
            .then(|| self.assign_parts(context))
            .flatten();
        if is_maintenance_due {
            self.maintain_links(context);
        }
        let state_deadline = self.update_state(context);
        if is_maintenance_due || self.liveness.state() != previous_state {
            let evidence = Evidence {
                state: self.liveness.state(),
                control: &self.control,
                has_records: self.has_records(),
                is_query: self.is_query,
                timeline: &self.timeline,
                pool: context.pool,
            };
            self.diagnosis.update_reason(now, &evidence, context.events);
        }
        let deadlines = [
            state_deadline,
            part_deadline,
            get_silence_deadline(now, &self.timeline),
            self.raids.report_at(),
            self.backfill.poll_timeout(now.instant),
        ];
        self.timer_due_at = (deadlines.into_iter().flatten())
            .filter(|&deadline| deadline > now.instant)
            .fold(self.maintain_at.max(now.instant), Instant::min);
    }

    fn update_state(&mut self, context: &mut Context) -> Option<Instant> {
        let (is_compromised, is_fetching) =
            (self.control.is_compromised(), self.backfill.is_running());
        (self.liveness).update_state(
            context.now,
            &mut self.timeline,
            is_compromised,
            is_fetching,
            context.events,
        )
    }

    fn release_parts(&mut self, context: &mut Context) {
        let now = context.now;
        if context.events.is_paused || context.events.count_unread_bytes() >= MAX_UNREAD_BYTES {
            return self.timeline.record_pause(now.instant);
        }
        // A saved part can reveal a fork.
        while !self.control.is_compromised() {
            // The fetch omits the parts that the window holds, so those must precede the next saved one.
            if !self.backfill.is_running() || self.timeline.holds_next_part() {
                self.timeline.release_parts(now, context.events);
            }
            match self
                .backfill
                .poll_part(now, &mut self.timeline, context.pool)
            {
                Some(saved) => self.release_saved_part(context, saved),
                None if self.backfill.is_running() => {
                    return self.timeline.release_parts(now, context.events);
                }
                None => return,
            }
        }
    }

    fn release_saved_part(&mut self, context: &mut Context, saved: SavedPart) {
        let SavedPart {
            part,
            relay,
            voucher_serial,
        } = saved;
        let header = part.to_verified_header();
        self.compare_header(context, &header, Relevance::Saved);
        // A saved part has every rendition anyway.
        if self.timeline.is_rewinding() && self.timeline.renditions.is_auto() {
            self.timeline.renditions.switch_at_keyframe(0);
        }
        let timeline = &mut self.timeline;
        if self.control.is_compromised() || timeline.next_position().is_none() {
            self.backfill.stop_fetch(context.pool);
        } else if self
            .control
            .is_revoked(header.serial().max(voucher_serial.unwrap_or(0)))
        {
            timeline.record_revoked_key();
            timeline.skip_to(header.next_position(), GapReason::Revoked);
        } else if timeline.is_link_broken(&header) {
            context
                .events
                .push_rejection(Some(relay), Rejection::BrokenLink);
            show_broken_link(&header, context.pool, timeline);
            timeline.skip_to(header.next_position(), GapReason::BrokenLink);
        } else if Some(header.position) >= timeline.next_position() {
            timeline.release_part(context.now, part, relay, voucher_serial, context.events);
        }
    }

    fn needs_parts(&self, now: Now) -> bool {
        let timeline = &self.timeline;
        // A query needs one part for the manifest.
        let needs_manifest = timeline.renditions.manifest().is_none()
            && timeline
                .window
                .head()
                .is_some_and(|head| head.header.rendition_count() > 0);
        !(self.is_query && !needs_manifest
            || timeline.is_full(now.instant)
            || timeline.is_far_behind(now)
            || timeline.is_feed_useless(now))
    }

    fn assign_parts(&mut self, context: &mut Context) -> Option<Instant> {
        let Context { now, pool, .. } = context;
        if !self.needs_parts(*now) {
            let is_lasting =
                self.is_query || self.timeline.is_full(now.instant) || self.timeline.is_rewinding();
            self.delivery.stop_parts(now.instant, is_lasting, pool);
            return None;
        }
        let mut wants = self.timeline.list_wants(*now);
        let saved_until = self.backfill.remove_supplied(now.instant, &mut wants);
        let deadline = self
            .delivery
            .assign_parts(*now, &wants, saved_until, pool, &self.timeline);
        let overdue_count = self.delivery.count_misses(now.instant, pool);
        self.adaptation
            .handle_misses(now.instant, overdue_count, &mut self.timeline.renditions);
        self.delivery
            .update_selection(*now, pool, &mut self.timeline);
        deadline
    }

    fn maintain_links(&mut self, context: &mut Context) {
        let (now, pool, timeline) = (context.now, &mut *context.pool, &self.timeline);
        self.challenger
            .send_challenges(now, timeline, &self.delivery, pool);
        let health = self.judge_health(now);
        let delivery = &mut self.delivery;
        self.search.maintain_links(
            health,
            &mut Links {
                now,
                pool,
                delivery,
                timeline,
            },
        );
        self.witness
            .show_due_headers(now.instant, pool, &self.delivery, timeline);
        self.witness.show_to_new_links(pool);
        self.records
            .send_overdue_records(now.instant, &self.control, pool);
        let is_settled = health == Health::Healthy
            && self.delivery.scheduler().is_settled()
            && !self.search.is_regrouping()
            && !self.backfill.is_running();
        self.maintain_at = now.instant
            + match self.liveness.state() {
                ViewerState::Live if is_settled => IDLE_INTERVAL,
                ViewerState::Starting | ViewerState::Live => BUSY_INTERVAL,
                _ => BUSY_INTERVAL * 2,
            };
    }

    fn judge_health(&self, now: Now) -> Health {
        let needs_parts = !self.is_query && !self.timeline.is_rewinding();
        match judge_health(now, &self.timeline, needs_parts) {
            _ if self.control.is_compromised() => Health::Healthy,
            None if self.liveness.is_between_broadcasts(now.instant) => Health::Degraded,
            Some(health) if !self.challenger.is_overdue(now.instant) => health,
            _ => Health::Starved,
        }
    }

    /// Handles the input of a connection that belongs to the fetch.
    pub fn handle_fetch_input(&mut self, context: &mut Context, input: Input) {
        for record in self
            .backfill
            .handle_input(context.now, input, context.pool, context.events)
        {
            self.spread_record(context, record);
        }
    }

    /// Handles a message from the link at `index`. After an error that link is still open.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        index: usize,
        message: Message,
    ) -> Result<(), Rejection> {
        let link = &context.pool.links[index];
        let connection = link.connection;
        self.raids.observe_message(connection, &message)?;
        match message {
            Message::Live(message) if message.channel() == self.channel() => {
                self.handle_live_message(context, index, message)
            }
            // The previous session's messages may still be in flight.
            Message::Live(_) if !link.has_switched => Err(Rejection::WrongChannel),
            Message::Control(ControlMessage::Records(records)) => {
                for record in records {
                    let previous = self.control.profile();
                    if self.control.apply_profile(&record)? {
                        self.report_profile(previous, context.events);
                    } else if record.channel() == Some(self.channel()) {
                        self.apply_record(context, record.clone())?;
                        self.records
                            .record_holder(connection, &record, &self.control);
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn handle_live_message(
        &mut self,
        context: &mut Context,
        index: usize,
        message: LiveMessage,
    ) -> Result<(), Rejection> {
        let now = context.now;
        let link = &mut context.pool.links[index];
        match message {
            LiveMessage::Part(part) => self.handle_part(context, index, part)?,
            LiveMessage::Header(header) => {
                let position = header.position;
                self.handle_header(context, index, header)?;
                if context.pool.links[index].replays.insert_header(position)
                    && self.timeline.is_forgotten(position)
                {
                    return Err(Rejection::Replayed);
                }
            }
            LiveMessage::Compare(header) => {
                let header = self.verifier.verify_header(header)?;
                self.compare_header(context, &header, Relevance::Tip);
            }
            LiveMessage::Subscribed {
                mode,
                head,
                oldest_sequence,
                ..
            } => {
                if let Some(sequence) = oldest_sequence.filter(|_| !link.subscription.is_carrier())
                {
                    self.diagnosis.record_oldest_sequence(sequence);
                }
                self.delivery
                    .record_acceptance(now.instant, link, mode, head.is_some());
                self.request_maintenance();
                // An old head is no fault: the channel may be offline.
                if let Some(Err(error)) = head.map(|head| self.handle_header(context, index, head))
                    && error.is_misbehaviour()
                {
                    return Err(error);
                }
            }
            LiveMessage::Referral {
                reason,
                relays,
                retry_after_ms,
                ..
            } => self.handle_referral(context, index, reason, relays, retry_after_ms),
            LiveMessage::Regroup { relays, .. }
                if link.is_media() && !context.pool.config.is_pinned =>
            {
                let (pool, delivery, timeline) =
                    (&mut *context.pool, &mut self.delivery, &self.timeline);
                self.search.begin_regroup(
                    index,
                    &relays,
                    &mut Links {
                        now,
                        pool,
                        delivery,
                        timeline,
                    },
                );
                self.request_maintenance();
            }
            LiveMessage::LimitRenditions { first_index, .. } => {
                self.handle_limit(context, index, first_index.into())
            }
            LiveMessage::Unavailable {
                oldest: Some(oldest),
                ..
            } if link.is_source() => self.timeline.skip_unavailable(now.instant, oldest),
            LiveMessage::Freshness {
                nonce,
                path,
                statement,
            } => self.handle_freshness(context, nonce, &path, &statement)?,
            LiveMessage::Raid(notice) => self.raids.handle_notice(
                now,
                notice,
                &self.timeline,
                &self.control,
                context.pool,
            )?,
            _ => {}
        }
        Ok(())
    }

    /// Only a source that delivers can lower the quality, or any relay once failover has had its time.
    fn handle_limit(&mut self, context: &mut Context, index: usize, first_index: usize) {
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
        let is_stalled = self.timeline.last_header().is_none()
            || now.instant - self.timeline.released_at() >= HOLE_TIMEOUT * 3 / 4;
        if (link.is_source() && is_playing || is_stalled)
            && self.adaptation.handle_limit(
                now.instant,
                first_index,
                is_stalled,
                &mut self.timeline.renditions,
            )
            && scheduler.is_settled()
            && let Some(standby) = pool
                .links
                .iter()
                .find(|link| link.is_standby() && link.is_idle() && link.is_carrying())
            && let connection = standby.connection
            && pool.try_retry(now.instant)
        {
            self.delivery
                .start_trial(now, pool, connection, &self.timeline);
        }
    }

    fn handle_referral(
        &mut self,
        context: &mut Context,
        index: usize,
        reason: ReferralReason,
        relays: Vec<Advertisement>,
        retry_after_ms: u16,
    ) {
        let (now, pool) = (context.now.instant, &mut *context.pool);
        let delay = pool.draw_retry_delay(Duration::from_millis(retry_after_ms.into()));
        let link = &mut pool.links[index];
        if link.is_media() {
            self.search.insert_referral(link, relays);
        }
        if reason == ReferralReason::Full {
            self.diagnosis.record_busy_relay(now);
        }
        link.subscription.record_refusal(reason, now + delay);
        if !link.is_control() {
            pool.close_link(now, index, REJECTION_BACKOFF.max(delay));
        }
        self.delivery.remove_lost_peers(pool);
        self.request_maintenance();
    }

    fn handle_part(
        &mut self,
        context: &mut Context,
        index: usize,
        part: Part,
    ) -> Result<(), Rejection> {
        let now = context.now;
        let header = self.verifier.verify_header(part.header.clone())?;
        let part = (self.verifier.verify_partial_part(part))
            .inspect_err(|_| self.compare_header(context, &header, Relevance::Unplayable))?;
        self.accept_header(context, index, &header)?;
        let link = &mut context.pool.links[index];
        if link.is_source() && link.replays.insert_part(header.position) {
            self.delivery.record_replay(now.instant, link);
            return Err(Rejection::Replayed);
        }
        if link.is_source() {
            self.diagnosis
                .record_part(now.instant, header.position.sequence);
        }
        let (copy, lacked_choice) = (part.clone(), self.timeline.renditions.lacks_choice());
        let is_new = link.advertisement.clone().is_some_and(|relay| {
            self.timeline.insert_part(
                now,
                HeldPart {
                    part,
                    relay,
                    received_at: now.instant,
                },
            )
        });
        let renditions = &mut self.timeline.renditions;
        self.adaptation
            .record_part(now.instant, &copy, is_new, link.round_trip(), renditions);
        if renditions.lacks_choice() && !lacked_choice {
            context
                .events
                .push(ViewerEvent::Warning(ViewerWarning::UnknownRendition));
        }
        link.has_served |= is_new;
        link.has_delivered |= is_new;
        // A part without the playing rendition is no delivery.
        if self.timeline.renditions.is_playable(&copy) {
            self.delivery.record_part(
                now.instant,
                context.pool,
                index,
                &header,
                is_new,
                &self.timeline,
            );
        }
        Ok(())
    }

    fn handle_header(
        &mut self,
        context: &mut Context,
        index: usize,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        let header = self.verifier.verify_header(header)?;
        self.accept_header(context, index, &header)
    }

    /// Stores a header from the link at `index` if it may be played live.
    fn accept_header(
        &mut self,
        context: &mut Context,
        index: usize,
        header: &VerifiedHeader,
    ) -> Result<(), Rejection> {
        let (now, position) = (context.now, header.position);
        if !self.control.is_revoked(header.serial())
            && self.timeline.clock.remove_refuted(now, header)
        {
            self.request_maintenance();
        }
        let is_premature = self.timeline.clock.is_premature(now, header);
        let is_playable = !is_premature && !self.timeline.is_forgotten(position);
        self.compare_header(
            context,
            header,
            if is_playable {
                Relevance::Live
            } else {
                Relevance::Unplayable
            },
        );
        let connection = context.pool.links[index].connection;
        if self.control.is_revoked(header.serial()) {
            self.timeline.record_revoked_key();
            self.records
                .send_records(&self.control, context.pool, |link| {
                    link.connection == connection
                });
            return Err(Rejection::Revoked);
        }
        if is_premature {
            return Err(Rejection::FutureSequence);
        }
        self.diagnosis.record_header(now.instant, header);
        if self.timeline.clock.is_expired(now, &header.delegation) {
            return Err(Rejection::Expired);
        }
        if self.timeline.is_forgotten(position) {
            return Ok(());
        }
        self.timeline.window.insert_header(now.instant, header);
        let link = &mut context.pool.links[index];
        link.subscription.record_header();
        let head = self.delivery.find_peer(link).map(|peer| peer.head());
        self.delivery
            .record_header(now.instant, link, position, &self.timeline);
        // A relay's first header can make it the source, and is followed by a challenge.
        if head == Some(None) {
            self.request_maintenance();
        }
        if head.flatten().is_none_or(|(head, _)| head < position)
            && self.timeline.is_link_broken(header)
        {
            show_broken_link(header, context.pool, &self.timeline);
            return Err(Rejection::BrokenLink);
        }
        Ok(())
    }

    /// Applies what any validly signed header shows: a newer floor, or a conflict.
    fn compare_header(
        &mut self,
        context: &mut Context,
        header: &VerifiedHeader,
        relevance: Relevance,
    ) {
        if context.pool.config.reports_headers {
            context.events.push(ViewerEvent::Header(header.clone()));
        }
        if header.delegation.revocation_floor > self.control.floor() {
            self.spread_record(
                context,
                ControlRecord::Delegation(header.delegation.clone()),
            );
        }
        if let Some(proof) = self.witness.find_conflict(header, &self.timeline) {
            self.spread_record(context, ControlRecord::Conflict(proof));
        }
        if !self.control.is_revoked(header.serial())
            && self
                .witness
                .insert_header(context.now, header, relevance, &self.timeline)
        {
            self.witness.show_due_headers(
                context.now.instant,
                context.pool,
                &self.delivery,
                &self.timeline,
            );
        }
    }

    /// Applies a record built from verified headers and, if it is new, sends it to every relay.
    fn spread_record(&mut self, context: &mut Context, record: ControlRecord) {
        if self.apply_record(context, record) == Ok(true) {
            self.records
                .send_records(&self.control, context.pool, |_| true);
        }
    }

    /// Verifies and applies `record`, and returns whether it was new.
    fn apply_record(
        &mut self,
        context: &mut Context,
        record: ControlRecord,
    ) -> Result<bool, Rejection> {
        let (now, was_compromised) = (context.now.instant, self.control.is_compromised());
        let previous_profile = self.control.profile();
        if !self.control.apply_record(&record)? {
            return Ok(false);
        }
        self.report_profile(previous_profile, context.events);
        let Context { pool, events, .. } = context;
        let (floor, is_proof) = (
            self.control.floor(),
            matches!(record, ControlRecord::Conflict(_)),
        );
        self.records.record_update(now, &record);
        events.push_record(record);
        if is_proof {
            self.liveness.cancel_handover();
            if self.control.is_compromised() && !was_compromised {
                events.remove_compromised();
                self.timeline.flush_display(events);
            }
        } else {
            // A vouch may have come with the revocation, so saved segments are fetched again.
            if self.timeline.is_rewinding() {
                self.backfill.stop_fetch(pool);
            }
            self.witness.remove_revoked(floor);
            self.diagnosis.remove_revoked(floor);
            self.liveness.start_handover(now, &self.timeline, events);
            self.timeline.remove_revoked(now, floor, events);
            self.delivery.remove_revoked(pool, &self.timeline);
        }
        self.request_maintenance();
        Ok(true)
    }

    fn report_profile(&self, previous: ChannelProfile, events: &mut EventQueue) {
        let profile = self.control.profile();
        if profile != previous {
            events.push(ViewerEvent::Profile(profile));
        }
    }

    fn handle_freshness(
        &mut self,
        context: &Context,
        nonce: Hash,
        path: &[PathStep],
        statement: &Delegated<FreshnessStatement>,
    ) -> Result<(), Rejection> {
        let (now, channel) = (context.now, self.channel());
        let Timeline { clock, window, .. } = &mut self.timeline;
        // An honest relay may still answer a nonce of the previous session, or from before a suspend.
        let Some(challenged_at) = clock.get_nonce_time(nonce) else {
            return Ok(());
        };
        let proof = Proof::new(now.instant, challenged_at, statement);
        if !clock.is_improvement(now.instant, &proof) || !proof.is_credible(statement, window) {
            return Ok(());
        }
        statement.verify_nonce(channel, nonce, path)?;
        if self.control.is_revoked(statement.serial()) {
            return Err(Rejection::Revoked);
        }
        if !proof.is_from_identity() && statement.delegation.is_expired(now.unix_ms) {
            return Err(Rejection::Expired);
        }
        clock.insert_proof(now, proof);
        self.request_maintenance();
        Ok(())
    }
}
