//! Verifies the messages of a session's relays.

use std::time::Duration;

use gust_log::{
    Advertisement, ControlRecord, Delegated, FreshnessStatement, Hash, Part, PathStep, Position,
    Rejection, SignedHeader, VerifiedHeader,
};
use gust_wire::{ControlMessage, LiveMessage, Now, ReferralReason, SubscriptionMode};

use super::chain_ends::Relevance;
use super::clock::Proof;
use super::events::EventQueue;
use super::pool::{Pool, REJECTION_BACKOFF};
use super::session::{Session, Urgency};
use super::timeline::Timeline;
use super::window::Delivery;

/// Successive subscriptions can overlap by this many sequences without a replay being reported.
const MAX_REORDER_SEQUENCES: u64 = 2;

impl Session {
    /// Handles a message from the link at `index`. After an error that link is still open.
    pub fn handle_live_message(
        &mut self,
        now: Now,
        index: usize,
        message: LiveMessage,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<Urgency, Rejection> {
        if get_channel(&message).is_none_or(|channel| channel != self.channel()) {
            // The previous session's messages may still be in flight.
            let is_foreign = !pool.links[index].has_switched && get_channel(&message).is_some();
            return if is_foreign {
                Err(Rejection::WrongChannel)
            } else {
                Ok(Urgency::Release)
            };
        }
        // A relay's first header can make it the source, and is followed by a challenge.
        let link = &mut pool.links[index];
        let urgency = if link.feed.has_head() || !link.is_media() {
            Urgency::Release
        } else {
            Urgency::Maintain
        };
        match message {
            LiveMessage::Part(part) => self.handle_part(now, index, part, pool, events)?,
            LiveMessage::Header(header) => {
                self.handle_announcement(now, index, header, pool, events)?
            }
            LiveMessage::Witness(header) => {
                let header = self.verifier.verify_header(header)?;
                self.compare_header(now, &header, Relevance::Unplayable, pool, events);
            }
            LiveMessage::Subscribed {
                mode,
                head,
                oldest_sequence,
                ..
            } => {
                if let Some(sequence) = oldest_sequence.filter(|_| !link.feed.is_carrier) {
                    self.diagnosis.record_oldest_sequence(sequence);
                }
                link.handle_subscribed(now.instant, mode, head.is_some());
                self.wake_at = now.instant;
                if let Some(header) = head {
                    // An old head is no fault: the channel may be offline.
                    let result = self.handle_header(now, index, header, pool, events);
                    result.or_else(|error| {
                        if error.is_misbehaviour() {
                            Err(error)
                        } else {
                            Ok(())
                        }
                    })?;
                }
            }
            LiveMessage::Referral {
                reason,
                relays,
                retry_after_ms,
                ..
            } => {
                let retry_after = Duration::from_millis(retry_after_ms.into());
                if reason == ReferralReason::Full {
                    self.diagnosis.record_busy_relay(now.instant);
                }
                self.handle_referral(now, index, reason, relays, retry_after, pool);
                return Ok(Urgency::Maintain);
            }

            LiveMessage::Regroup { relays, .. } if link.is_media() && !pool.config.is_pinned => {
                self.start_round(now, pool).1.begin_regroup(index, &relays);
            }
            LiveMessage::Freshness {
                nonce,
                path,
                statement,
            } => {
                self.handle_freshness(now, nonce, &path, &statement)?;
            }
            LiveMessage::Raid(notice) => self.handle_raid(now, notice, pool)?,
            _ => {}
        }
        Ok(urgency)
    }

    pub fn handle_control_message(
        &mut self,
        now: Now,
        index: usize,
        message: ControlMessage,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<(), Rejection> {
        let ControlMessage::Records(records) = message else {
            return Ok(());
        };
        let channel = Some(self.channel());
        let mut records = records
            .into_iter()
            .filter(|record| record.channel() == channel);
        records.try_for_each(|record| {
            self.apply_record(now, record.clone(), pool, events)?;
            pool.links[index]
                .feed
                .shared_records
                .insert_record(&record, &self.control);
            Ok(())
        })
    }

    /// Verifies and applies `record`, and returns whether it was new.
    fn apply_record(
        &mut self,
        now: Now,
        record: ControlRecord,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<bool, Rejection> {
        let was_compromised = self.control.is_compromised();
        if !self.control.apply_record(&record)? {
            return Ok(false);
        }
        let is_floor = !matches!(record, ControlRecord::Conflict(_));
        for link in &mut pool.links {
            link.feed.shared_records.remove_superseded(&record);
        }
        self.record_applied_at = now.instant;
        events.push_record(record);
        if is_floor {
            if let Some(history) = &mut self.header_history {
                history.remove_revoked(self.control.floor());
            }
            self.diagnosis.remove_revoked(self.control.floor());
            // A vouch may have come with the revocation, so saved segments are fetched again.
            if self.timeline.is_rewinding() {
                self.stop_backfill(pool);
            }
            self.start_handover(now.instant, events);
            self.has_revoked_key |=
                self.timeline
                    .remove_revoked(now.instant, self.control.floor(), events);
            let head = self.timeline.window.head().map(|head| head.position);
            for link in &mut pool.links {
                link.feed.remove_revoked(head.unwrap_or_default());
            }
        } else {
            // The frame on display may be a thief's.
            self.handover = None;
            if self.control.is_compromised() && !was_compromised {
                events.remove_compromised();
                self.timeline.flush_display(events);
            }
        }
        self.wake_at = now.instant;
        Ok(true)
    }

    fn handle_part(
        &mut self,
        now: Now,
        index: usize,
        part: Part,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<(), Rejection> {
        let header = self.verifier.verify_header(part.header.clone())?;
        let part = self.verifier.verify_part(part).inspect_err(|_| {
            self.compare_header(now, &header, Relevance::Unplayable, pool, events)
        })?;
        self.diagnosis.record_part(now.instant);
        let position = header.position;
        let feed = &pool.links[index].feed;
        // An honest relay forwards a part whenever it first receives it, however late, but only once.
        let is_replay = feed.pushed_parts.contains(position) && is_far_behind(position, feed.head);
        self.accept_header(now, index, &header, pool, events)?;
        if is_replay {
            pool.links[index].feed.record_failure(now.instant);
            return Err(Rejection::Replayed);
        }
        let missing = self.timeline.get_first_missing();
        let relay = pool.links[index].advertisement.clone();
        let is_new = relay
            .filter(|_| Some(position) >= missing)
            .is_some_and(|relay| {
                self.timeline.window.insert_part(
                    Delivery {
                        part,
                        relay,
                        received_at: now.instant,
                    },
                    Some(position) == missing,
                )
            });
        // Before the first position is chosen, any old part would fit.
        let is_new = is_new && (missing.is_some() || self.timeline.is_after_entry(now, position));
        let link = &mut pool.links[index];
        link.has_served |= is_new;
        if is_new && !link.feed.is_delivering(now.instant) {
            // It has passed its probe, and can be asked for the rest.
            self.wake_at = now.instant;
        }
        self.repair
            .record_part(now.instant, link, &header, is_new, &self.timeline);
        self.supply
            .record_part(now, pool, index, &header, is_new, &self.timeline);
        if self.supply.has_successor() {
            self.wake_at = now.instant;
        }
        Ok(())
    }

    /// Handles a `Header`. An honest relay can trail the source, but announces in rising order.
    fn handle_announcement(
        &mut self,
        now: Now,
        index: usize,
        header: SignedHeader,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<(), Rejection> {
        let position = header.position;
        self.handle_header(now, index, header, pool, events)?;
        let feed = &mut pool.links[index].feed;
        if self.timeline.is_forgotten(position) && is_far_behind(position, feed.highest_header) {
            return Err(Rejection::Replayed);
        }
        feed.highest_header = feed.highest_header.max(position);
        Ok(())
    }

    fn handle_header(
        &mut self,
        now: Now,
        index: usize,
        header: SignedHeader,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<(), Rejection> {
        let header = self.verifier.verify_header(header)?;
        self.accept_header(now, index, &header, pool, events)
    }

    /// Stores a header from the link at `index` if it may be played live.
    fn accept_header(
        &mut self,
        now: Now,
        index: usize,
        header: &VerifiedHeader,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) -> Result<(), Rejection> {
        if !self.control.is_revoked(header.serial())
            && self.timeline.clock.remove_refuted(now, header)
        {
            self.wake_at = now.instant;
        }
        let timeline = &self.timeline;
        let relevance =
            if timeline.is_forgotten(header.position) || timeline.clock.is_premature(now, header) {
                Relevance::Unplayable
            } else {
                Relevance::Live
            };
        self.compare_header(now, header, relevance, pool, events);
        if self.control.is_revoked(header.serial()) {
            self.has_revoked_key = true;
            let link = &mut pool.links[index];
            if !std::mem::replace(&mut link.feed.is_informed, true) {
                let records = ControlMessage::Records(self.control.to_records());
                pool.outbox.send_control(link.connection, records);
            }
            return Err(Rejection::Revoked);
        }
        if self.timeline.clock.is_premature(now, header) {
            return Err(Rejection::FutureSequence);
        }
        self.diagnosis.record_header(now.instant, header);
        if self.timeline.clock.is_expired(now, &header.delegation) {
            return Err(Rejection::Expired);
        }
        if self.timeline.is_forgotten(header.position) {
            return Ok(());
        }
        self.timeline.window.insert_header(now.instant, header);
        let seen_at = self
            .timeline
            .get_announcement_time(now.instant, header.position);
        let link = &mut pool.links[index];
        let is_new_for_link = header.position > link.feed.head;
        if link.is_media() {
            link.feed.record_header(now.instant, header, seen_at);
        }
        if is_new_for_link && self.timeline.is_link_broken(header) {
            self.request_rival(header, pool);
            return Err(Rejection::BrokenLink);
        }
        Ok(())
    }

    /// Applies a record built from verified headers and, if it is new, sends it to every relay.
    pub fn spread_record(
        &mut self,
        now: Now,
        record: ControlRecord,
        pool: &mut Pool,
        events: &mut EventQueue,
    ) {
        if self.apply_record(now, record.clone(), pool, events) == Ok(true) {
            for link in pool.links.iter_mut().filter(|link| link.is_connected) {
                link.feed
                    .shared_records
                    .insert_record(&record, &self.control);
            }
            pool.send_to_all(ControlMessage::Records(vec![record]));
        }
    }

    fn handle_referral(
        &mut self,
        now: Now,
        index: usize,
        reason: ReferralReason,
        relays: Vec<Advertisement>,
        retry_after: Duration,
        pool: &mut Pool,
    ) {
        let retry_after = pool.draw_retry_delay(retry_after);
        let link = &mut pool.links[index];
        if link.is_media() {
            self.search.referrals.insert_relays(link, relays);
        }
        link.feed.has_answered |= reason != ReferralReason::Unsynchronized;
        link.feed.retry_at = now.instant + retry_after;
        link.feed.mode = Some(SubscriptionMode::Control);
        link.feed.is_carrier = false;
        link.feed.refusal = Some(reason);
        self.repair.remove_refused_requests(now.instant, link);
        link.feed.head = Position::default();
        // Parts that it has queued are still on their way.
        if !link.is_control() && !link.feed.is_delivering(now.instant) {
            pool.close_link(now.instant, index, REJECTION_BACKOFF);
        }
    }

    fn handle_freshness(
        &mut self,
        now: Now,
        nonce: Hash,
        path: &[PathStep],
        statement: &Delegated<FreshnessStatement>,
    ) -> Result<(), Rejection> {
        let channel = self.channel();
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
        self.wake_at = now.instant;
        Ok(())
    }
}

fn is_far_behind(position: Position, head: Position) -> bool {
    position.sequence + MAX_REORDER_SEQUENCES < head.sequence
}

/// Returns the channel of a message that a relay sends to viewers.
fn get_channel(message: &LiveMessage) -> Option<gust_log::ChannelId> {
    match message {
        LiveMessage::Part(Part { header, .. })
        | LiveMessage::Header(header)
        | LiveMessage::Witness(header) => Some(header.channel),
        LiveMessage::Subscribed { channel, .. }
        | LiveMessage::Referral { channel, .. }
        | LiveMessage::Regroup { channel, .. }
        | LiveMessage::Unavailable { channel, .. } => Some(*channel),
        LiveMessage::Freshness { statement, .. } => Some(statement.channel),
        LiveMessage::Raid(notice) => Some(notice.channel),
        _ => None,
    }
}
