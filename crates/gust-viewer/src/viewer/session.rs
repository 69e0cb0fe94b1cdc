//! One channel's session: routes its relays' messages to its modules, and runs those in order.

use std::time::Duration;

use gust_log::{
    BroadcastId, ChannelControl, ChannelId, ChannelProfile, ControlRecord, Delegated, Delegation,
    FreshnessStatement, Hash, Part, PathStep, Position, RaidNotice, Rejection, Show, Signed,
    SignedHeader, VerifiedHeader,
};
use gust_wire::{
    ControlMessage, Head, Input, Instant, LiveMessage, Message, Now, ReferralReason, is_checkpoint,
};

use super::authenticator::{Authenticator, TrustChange};
use super::challenge::recheck_clock;
use super::clock::Proof;
use super::context::Context;
use super::cursor::{Cursor, SavedPart};
use super::delivery::Delivery;
use super::diagnosis::{Diagnosis, Evidence};
use super::health::{Health, get_silence_deadline, judge_health};
use super::liveness::Liveness;
use super::pool::Pool;
use super::raid::Raids;
use super::supply::Supply;
use super::timeline::{HOLE_TIMEOUT, MAX_UNREAD_BYTES, RaidEntry, Timeline};
use super::witness::{Relevance, show_broken_link};
use crate::{GapReason, RenditionChoice, StartAt, ViewerEvent, ViewerState};

/// Maintenance intervals: while something is unresolved, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Session {
    authenticator: Authenticator,
    timeline: Timeline,
    supply: Box<Supply>,
    cursor: Box<Cursor>,
    raids: Box<Raids>,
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
            supply: Box::new(Supply::new(context, control.channel(), &timeline, is_query)),
            cursor: Box::new(Cursor::new(&control, start)),
            authenticator: Authenticator::new(
                control,
                has_records,
                context.pool.config.keeps_headers,
            ),
            timeline,
            raids: Box::default(),
            liveness: Liveness::new(),
            diagnosis: Box::default(),
            is_query,
            maintain_at: now.instant,
            timer_due_at: now.instant,
        };
        if let Some(index) = raid_source {
            session
                .supply
                .subscribe_raid_source(context, index, &session.timeline);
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
    pub fn finish(&mut self, pool: &mut Pool) -> Vec<ControlRecord> {
        self.cursor.close_connections(pool);
        let targets = self.raids.finish(pool);
        let controls = targets.iter().chain([self.control()]);
        controls.flat_map(ChannelControl::to_records).collect()
    }

    /// Takes over what still holds of the `previous` session, whose output this one continues after a raid.
    pub fn inherit_state(&mut self, previous: &Self, is_raid: bool) {
        if previous.channel() == self.channel() {
            self.diagnosis.inherit_range(&previous.diagnosis);
        }
        self.cursor.inherit_state(&previous.cursor, is_raid);
    }

    pub fn channel(&self) -> ChannelId {
        self.control().channel()
    }

    pub fn control(&self) -> &ChannelControl {
        self.authenticator.control()
    }

    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    pub fn delivery(&self) -> &Delivery {
        self.supply.delivery()
    }

    pub fn raids(&self) -> &Raids {
        &self.raids
    }

    /// Records that the session follows a raid at `sequence`. If it `is_late`, it stands for one that joined
    /// live then. `left_part` is the last part of this channel that an earlier session played.
    pub fn record_raid(
        &mut self,
        sequence: u64,
        is_late: bool,
        left_part: Option<(BroadcastId, Position)>,
    ) {
        self.raids.followed_sequence = is_late.then_some(sequence);
        (self.timeline).record_raid(
            RaidEntry {
                sequence,
                left_part,
            },
            is_late,
        );
    }

    /// Makes the session report the raids after `sequence`, at which an earlier one of its channel started.
    /// That one had received `notice`.
    pub fn record_replay(
        &mut self,
        context: &mut Context,
        sequence: u64,
        notice: Option<Delegated<RaidNotice>>,
    ) {
        self.raids.followed_sequence = Some(sequence);
        if let Some(notice) = notice {
            let (now, control) = (context.now, self.authenticator.control());
            // It fails only if its key has been revoked since.
            let _ = (self.raids).handle_notice(now, notice, &self.timeline, control, context.pool);
        }
    }

    pub fn liveness(&self) -> &Liveness {
        &self.liveness
    }

    pub fn stop_output(&mut self, context: &mut Context) {
        (self.cursor).stop_output(context, &self.timeline, self.authenticator.control());
        self.request_maintenance();
    }

    pub fn get_confirmation(&self) -> Option<bool> {
        self.cursor.get_confirmation()
    }

    pub fn list_shows(&self) -> Option<Vec<Show>> {
        self.cursor.list_shows()
    }

    pub fn diagnosis(&self) -> &Diagnosis {
        &self.diagnosis
    }

    pub fn has_records(&self) -> bool {
        self.authenticator.gate().has_records()
    }

    pub fn get_profile(&self) -> ChannelProfile {
        self.authenticator.get_profile()
    }

    pub fn get_profile_origin(&self) -> Option<(u64, u64)> {
        self.authenticator.get_profile_origin()
    }

    /// Returns whether the gate allows the keys of all live parts that could be released next.
    fn may_play(&self) -> bool {
        let gate = self.authenticator.gate();
        gate.allows_some_key() && iter_live_keys(&self.timeline).all(|key| gate.allows_key(key))
    }

    /// Returns whether play waits for further relays, although some have sent the records.
    fn is_awaiting_quorum(&self) -> bool {
        self.authenticator.gate().is_overdue() && !self.may_play()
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

    /// Applies the valid floor and proof of this channel among `records`, and tells the connected relays.
    pub fn apply_unsolicited_records(
        &mut self,
        context: &mut Context,
        records: &[gust_log::ControlRecord],
    ) {
        let channel = Some(self.channel());
        for record in (records.iter().filter(|record| record.channel() == channel)).take(2) {
            let change = self.authenticator.spread_record(context, record.clone());
            self.apply_change(context, change);
        }
    }

    /// Bans the relay at `index`, which sent an invalid message, and drops its referrals.
    pub fn ban_link(&mut self, context: &mut Context, index: usize) {
        self.supply
            .remove_referrer(context.pool.links[index].connection);
        context.pool.ban_link(context.now.instant, index);
        self.request_maintenance();
    }

    /// Sends a link's first subscription.
    pub fn subscribe_new_link(&mut self, context: &mut Context, index: usize) {
        let is_healthy = self.liveness.state() == ViewerState::Live
            && self.judge_health(context.now) == Health::Healthy;
        self.supply
            .subscribe_new_link(context, index, is_healthy, &self.timeline);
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
        self.diagnosis
            .record_wakeup(now.instant, self.timer_due_at, context.events.is_paused);
        context.events.now = now.instant;
        let release_limit = self.raids.find_release_limit(self.timeline.playback());
        (self.timeline)
            .set_release_limit(release_limit.filter(|_| context.pool.config.follows_raids));
        let is_cut_off = is_maintenance_due
            && context.pool.is_isolated(now.instant)
            && now.instant - self.timeline.started_at() >= HOLE_TIMEOUT;
        if is_cut_off || now.instant - self.timer_due_at >= HOLE_TIMEOUT {
            self.cursor.record_interruption(now.instant);
            self.timeline
                .record_interruption(context.estimate_unix_ms() / 1000);
        }
        if !self.timeline.has_released()
            && let Some(offset_ms) = context.pool.find_nearest_offset_ms(now)
        {
            self.timeline.correct_start_time(now, offset_ms);
        }
        if !self.is_query {
            self.cursor.update_entry(context, &mut self.timeline);
        }
        if is_maintenance_due {
            let is_starved = self.judge_health(now) == Health::Starved || self.is_awaiting_quorum();
            context
                .pool
                .maintain_links(now, self.control().is_compromised(), is_starved);
            self.update_state(context);
        }
        let timeline = &self.timeline;
        (self.authenticator).update_gate(context, timeline, |gate| {
            let mut keys = iter_live_keys(timeline).chain(self.raids.find_new_key(timeline));
            !self.is_query
                && (timeline.is_rewinding() || keys.any(|key| gate.needs_source_check(key)))
        });
        if !self.is_query && self.authenticator.gate().has_answer() {
            self.release_parts(context);
        }
        if is_maintenance_due {
            self.timeline.discard_stale(now.instant);
            if !self.is_query {
                (self.cursor).maintain_source(
                    context,
                    &self.timeline,
                    self.authenticator.control(),
                );
            }
        }
        let part_deadline = self.supply.assign_parts(
            context,
            is_maintenance_due,
            &mut self.timeline,
            &self.cursor,
        );
        if is_maintenance_due {
            self.maintain_links(context);
        }
        let state_deadline = self.update_state(context);
        if is_maintenance_due || self.liveness.state() != previous_state {
            let evidence = Evidence {
                state: self.liveness.state(),
                control: self.authenticator.control(),
                has_records: self.has_records(),
                is_awaiting_quorum: self.is_awaiting_quorum(),
                is_query: self.is_query,
                archive_reason: self.cursor.find_stall_reason(now.instant, &self.timeline),
                timeline: &self.timeline,
                pool: context.pool,
            };
            self.diagnosis.update_reason(now, &evidence, context.events);
        }
        let deadlines = [
            state_deadline,
            part_deadline,
            self.supply.update_standby(context, &self.timeline),
            get_silence_deadline(now, &self.timeline),
            self.raids.report_at(),
            self.cursor.poll_timeout(now.instant),
        ];
        self.timer_due_at = (deadlines.into_iter().flatten())
            .filter(|&deadline| deadline > now.instant)
            .fold(self.maintain_at.max(now.instant), Instant::min);
    }

    fn update_state(&mut self, context: &mut Context) -> Option<Instant> {
        if self.has_records()
            && let Some(notice) = self.raids.take_closing_notice(context.now, &self.timeline)
        {
            // Its key may have been revoked since it arrived.
            let _ = self.raids.handle_notice(
                context.now,
                notice,
                &self.timeline,
                self.authenticator.control(),
                context.pool,
            );
        }
        let (control, gate) = (self.authenticator.control(), self.authenticator.gate());
        // An application may stop at the end, so that waits for a raid too.
        if gate.has_records()
            && (self.raids.find_new_key(&self.timeline))
                .is_none_or(|key| control.is_revoked(key.serial) || gate.allows_key(key))
        {
            let raid_sequence = (self.raids.get_notice().map(|notice| notice.sequence))
                .filter(|_| self.raids.report_at().is_some() && context.pool.config.follows_raids);
            (self.cursor).update_ending(context, &mut self.timeline, control, raid_sequence);
            (self.raids).report_raid(context, &mut self.timeline, &mut self.cursor, control);
        }
        let is_compromised = self.control().is_compromised();
        (self.liveness).update_state(
            context.now,
            &mut self.timeline,
            is_compromised,
            &self.cursor,
            context.events,
        )
    }

    /// Releases the parts that are due, and whose keys the gate allows.
    fn release_parts(&mut self, context: &mut Context) {
        let now = context.now;
        if context.events.is_paused || context.events.count_unread_bytes() >= MAX_UNREAD_BYTES {
            return self.timeline.record_pause(now.instant);
        }
        // A saved part can reveal a fork.
        while !self.control().is_compromised() {
            let (may_play, gate) = (self.may_play(), self.authenticator.gate());
            let (timeline, control) = (&mut self.timeline, self.authenticator.control());
            if may_play {
                if (timeline.last_header()).is_some_and(|last| self.cursor.is_closed_after(last)) {
                    timeline.record_broadcast_end();
                }
                timeline.release_parts(now, context.events);
                if self.cursor.pass_pause(context, timeline, control) {
                    continue;
                }
            } else if timeline.holds_next_part()
                && self.cursor.skip_withheld(context, timeline, gate)
            {
                continue;
            }
            let position = timeline.next_position();
            match self.cursor.poll_part(context, timeline, control, gate) {
                Some(saved) => self.release_saved_part(context, saved),
                None if timeline.next_position() != position => {}
                None => return,
            }
        }
    }

    fn release_saved_part(&mut self, context: &mut Context, saved: SavedPart) {
        let SavedPart {
            part,
            relay,
            voucher_serial,
            is_vouched_end,
            ..
        } = saved;
        let header = part.to_verified_header();
        self.compare_header(context, &header, Relevance::Saved);
        self.cursor.record_header(context.now.instant, &header);
        if self.timeline.is_rewinding() && self.timeline.renditions.is_auto() {
            let rate = self.cursor.take_download_rate();
            self.supply.adapt_rewind(&part, rate, &mut self.timeline);
        }
        if header.is_broadcast_start() {
            self.cursor.update_entry(context, &mut self.timeline);
        }
        let (timeline, control) = (&mut self.timeline, self.authenticator.control());
        if control.is_compromised()
            || timeline.next_position() != Some(header.position)
            || timeline.enter_at_keyframe(&header)
        {
            return;
        }
        if header.is_broadcast_start() {
            timeline.record_broadcast_end();
        }
        if control.is_revoked(header.serial().max(voucher_serial.unwrap_or(0))) {
            timeline.record_revoked_key();
            timeline.skip_to(header.next_position(), GapReason::Revoked);
        } else if timeline.is_link_broken(&header) {
            context
                .events
                .push_rejection(Some(relay), Rejection::BrokenLink);
            show_broken_link(&header, context.pool, timeline);
            timeline.skip_to(header.next_position(), GapReason::BrokenLink);
        } else {
            timeline.release_part(context.now, part, relay, voucher_serial, context.events);
            if is_vouched_end {
                timeline.record_vouched_end(header.next_position());
            }
        }
    }

    fn maintain_links(&mut self, context: &mut Context) {
        let (now, timeline) = (context.now, &self.timeline);
        self.supply.send_challenges(context, timeline);
        let health = self.judge_health(now);
        self.supply.maintain_links(context, health, timeline);
        self.authenticator.inform_relays(
            now.instant,
            context.pool,
            self.supply.delivery(),
            timeline,
        );
        let is_settled =
            health == Health::Healthy && self.supply.is_settled() && !self.cursor.is_fetching();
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
            _ if self.control().is_compromised() => Health::Healthy,
            None if self.liveness.is_between_broadcasts(now.instant) => Health::Degraded,
            Some(health) if !self.supply.is_proof_overdue(now.instant) => health,
            _ => Health::Starved,
        }
    }

    /// Handles the input of a connection that belongs to the fetch.
    pub fn handle_fetch_input(&mut self, context: &mut Context, input: Input) {
        for record in self.cursor.handle_fetch_input(context, input) {
            let change = self.authenticator.spread_record(context, record);
            self.apply_change(context, change);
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
                    let change = self
                        .authenticator
                        .handle_record(context, connection, record)?;
                    self.apply_change(context, change);
                }
                Ok(())
            }
            Message::Broadcast(message) => {
                self.request_maintenance();
                self.cursor.handle_records(context, connection, message)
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
                let header = self.authenticator.verify_header(header, &self.timeline)?;
                self.compare_header(context, &header, Relevance::Tip);
            }
            LiveMessage::NoBroadcast(_) => self.diagnosis.record_no_broadcast(),
            LiveMessage::Subscribed {
                mode,
                head,
                oldest_sequence,
                ..
            } => {
                if head == Head::NoBroadcast {
                    self.diagnosis.record_no_broadcast();
                }
                let head = head.into_header();
                if let Some(sequence) = oldest_sequence.filter(|_| !link.subscription.is_carrier())
                {
                    self.diagnosis.record_oldest_sequence(sequence);
                }
                self.supply
                    .record_acceptance(now.instant, link, mode, head.is_some());
                self.request_maintenance();
                if let Some(head) = head
                    .clone()
                    .filter(|head| self.control().is_revoked(head.serial()))
                {
                    let head = self.authenticator.verify_header(head, &self.timeline)?;
                    if !self.timeline.clock.is_premature(now, &head) {
                        self.cursor.record_revoked_head(&head, &self.timeline);
                        self.diagnosis.record_revoked_head(head);
                    }
                }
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
            } => {
                if reason == ReferralReason::Full {
                    self.diagnosis.record_busy_relay(now.instant);
                }
                let retry_after = Duration::from_millis(retry_after_ms.into());
                self.supply
                    .handle_referral(context, index, reason, relays, retry_after);
                self.request_maintenance();
            }
            LiveMessage::Regroup { relays, .. }
                if link.is_media() && !context.pool.config.is_pinned =>
            {
                self.supply
                    .begin_regroup(context, index, &relays, &self.timeline);
                self.request_maintenance();
            }
            LiveMessage::Coalesce { is_enabled, .. } => {
                let is_requested = context.pool.config.requests_coalescing;
                (self.supply).record_coalescing(link, is_enabled, is_requested)
            }
            LiveMessage::Waiting(_) => self.supply.record_waiting(now.instant, link),
            LiveMessage::Manifest { init, .. } => self.timeline.renditions.offer_init(&init),
            LiveMessage::LimitRenditions { first_index, .. } => {
                self.supply
                    .handle_limit(context, index, first_index.into(), &mut self.timeline)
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
            LiveMessage::PastRaid(notice) => self.raids.handle_past_notice(
                now,
                notice,
                &self.timeline,
                self.authenticator.control(),
                context.pool,
            )?,
            LiveMessage::Raid(notice) => self.raids.handle_notice(
                now,
                notice,
                &self.timeline,
                self.authenticator.control(),
                context.pool,
            )?,
            _ => {}
        }
        Ok(())
    }

    fn handle_part(
        &mut self,
        context: &mut Context,
        index: usize,
        part: Part,
    ) -> Result<(), Rejection> {
        let now = context.now;
        let header = self
            .authenticator
            .verify_header(part.header.clone(), &self.timeline)?;
        let part = Part {
            header: header.to_signed(),
            ..part
        };
        let part = (self.authenticator.verify_part(part))
            .inspect_err(|_| self.compare_header(context, &header, Relevance::Unplayable))?;
        self.accept_header(context, index, &header)?;
        let link = &mut context.pool.links[index];
        if link.is_source() && link.replays.insert_part(header.position) {
            self.supply.record_replay(now.instant, link);
            return Err(Rejection::Replayed);
        }
        if link.is_source() {
            self.diagnosis
                .record_part(now.instant, header.position.sequence);
        }
        self.supply
            .insert_part(context, index, part, &mut self.timeline);
        Ok(())
    }

    fn handle_header(
        &mut self,
        context: &mut Context,
        index: usize,
        header: SignedHeader,
    ) -> Result<(), Rejection> {
        let header = self.authenticator.verify_header(header, &self.timeline)?;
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
        if !self.control().is_revoked(header.serial())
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
        if self.control().is_revoked(header.serial()) {
            self.timeline.record_revoked_key();
            self.authenticator.send_records(context.pool, connection);
            return Err(Rejection::Revoked);
        }
        if self.timeline.clock.exceeds_bound(now.instant, header) {
            recheck_clock(
                now.instant,
                self.channel(),
                index,
                &self.timeline,
                context.pool,
            );
        }
        if is_premature {
            return Err(Rejection::FutureSequence);
        }
        self.diagnosis.record_header(now.instant, header);
        self.cursor.record_header(now.instant, header);
        if self.timeline.clock.is_expired(now, &header.delegation) {
            return Err(Rejection::Expired);
        }
        if self.timeline.is_forgotten(position) {
            return Ok(());
        }
        self.timeline.window.insert_header(now.instant, header);
        let link = &mut context.pool.links[index];
        let head = self
            .supply
            .record_header(now.instant, link, position, &mut self.timeline);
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
        let change = self.authenticator.apply_floor(context, header);
        self.apply_change(context, change);
        let change = self
            .authenticator
            .compare_header(context, header, relevance, &self.timeline);
        self.apply_change(context, change);
        if is_checkpoint(header) {
            self.request_maintenance();
        }
    }

    /// Drops the media that a new record rules out.
    fn apply_change(&mut self, context: &mut Context, change: Option<TrustChange>) {
        // The application may have read the end marker since the last input.
        if change.is_some() && self.timeline.has_reached_end() {
            self.update_state(context);
        }
        let (now, Context { pool, events, .. }) = (context.now.instant, &mut *context);
        match change {
            None => return,
            Some(TrustChange::Conflict { compromises }) => {
                self.liveness.cancel_handover();
                if compromises {
                    self.timeline.remove_compromised(events);
                }
            }
            Some(TrustChange::Revocation { floor }) => {
                self.diagnosis.remove_revoked(now, floor);
                self.liveness.start_handover(now, &self.timeline, events);
                self.timeline.remove_revoked(now, floor, events);
                self.supply.remove_revoked(pool, &self.timeline);
            }
        }
        (self.cursor).handle_trust_change(context, &self.timeline, self.authenticator.control());
        self.request_maintenance();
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
        if self.authenticator.control().is_revoked(statement.serial()) {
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

/// Returns the keys of the head, and of the held parts that are not released.
fn iter_live_keys(timeline: &Timeline) -> impl Iterator<Item = &Signed<Delegation>> {
    let held = (timeline
        .window
        .iter_from(timeline.next_position().unwrap_or_default()))
    .filter(|slot| slot.delivery.is_some());
    (held.chain(timeline.window.head())).map(|slot| &slot.header.delegation)
}
