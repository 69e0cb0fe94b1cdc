//! The life of a broadcast: its start, the signing of its parts, its interruption and its end.

use std::time::Duration;

use gust_log::{BroadcastId, Link, LogWriter, PartDraft};
use gust_wire::{Instant, Now};

use super::claims::Claims;
use super::segmenter::Step;
use super::startup::{MAX_PAUSE, StartPlan, Startup};
use super::{Phase, Publisher};
use crate::clock::BroadcastClock;
use crate::{PublishError, PublisherEvent, PublisherState, PublisherWarning};

/// A forward jump of the wall clock by this much may be a suspend, which the monotonic clock does
/// not count. Only the relays can tell it from a clock step.
const MAX_CLOCK_JUMP_MS: i64 = 1000;
/// Viewers do not show older media as live.
const MAX_LIVE_AGE_MS: u64 = 5000;

#[derive(Debug)]
pub(super) struct Broadcast {
    pub clock: BroadcastClock,
    pub writer: LogWriter,
}

impl Publisher {
    /// Starts over after a pause or suspend, during which another encoder may have taken over.
    pub(super) fn detect_interruption(&mut self, now: Now) {
        let previous = std::mem::replace(&mut self.last_call, now);
        // Silence during this publisher's own delay is no evidence against a relay.
        self.health.record_wakeup(now.instant, self.next_tick_at);
        if self.health.is_late(now.instant) {
            let delay = now.instant - self.next_tick_at;
            self.homes.excuse_silence(delay);
            self.outage_warning_at = self.outage_warning_at.map(|instant| instant + delay);
        }
        let jump_ms = BroadcastClock::from_wall_clock(now)
            .offset_from(BroadcastClock::from_wall_clock(previous));
        if jump_ms >= MAX_CLOCK_JUMP_MS {
            let jump = Duration::from_millis(jump_ms.unsigned_abs());
            self.segmenter.backdate_chunks(jump);
            self.spool.backdate_receipts(jump);
        }
        if now.instant - previous.instant >= MAX_PAUSE || jump_ms >= MAX_CLOCK_JUMP_MS {
            self.close_connections(now.instant);
            self.request_tick(now.instant);
            self.interrupt_broadcast(now.instant, previous.instant);
        }
    }

    pub(super) fn try_start_broadcast(&mut self, now: Now) {
        let clock = self.find_clock();
        let Phase::Starting(startup) = &mut self.phase else {
            return;
        };
        startup.discard_superseded(&mut self.segmenter, clock, &mut self.output);
        startup.replace_uninformed_homes(now.instant, &mut self.homes, &mut self.output);
        startup.has_other_lease_expired = self.fencing.has_other_lease_expired(now.instant);
        let plan = startup.create_plan(
            now,
            &self.discovery,
            &self.homes,
            &self.state,
            &mut self.output,
        );
        // Viewers wait for an end marker, unless an earlier run has signed one.
        let has_ended = self.state.broadcast.is_some()
            && self.state.completed_sequence == self.state.high_water_sequence;
        if self.head.is_none() && has_ended && self.segmenter.has_empty_input() {
            if let Some(plan) =
                plan.filter(|_| self.discovery.is_confirmed() && self.gate.is_open())
            {
                self.output.emit_warning(PublisherWarning::EmptyInput);
                self.phase = Phase::Saving {
                    clock: Some(plan.clock),
                    ended_at: now.instant,
                    result: Ok(()),
                };
                self.registration.set_clock(plan.clock);
                // Only a quorum shows that the relays which the order lacks have left.
                if self.homes.redundancy().has_unlisted_relays() && !self.spool.is_empty() {
                    self.registration.repeat_registrations(now.instant);
                }
            }
            return;
        }
        let plan = plan.filter(|_| !self.spool.is_full() && self.gate.is_open());
        self.fencing
            .prepare_start(startup.is_head_still(now.instant), plan.is_some());
        let Some(plan) = plan else {
            return startup.claims = Claims::default();
        };
        let (channel, outbox) = (self.control.channel(), &mut self.output.outbox);
        (startup.claims).send_claims(now.instant, channel, &self.homes, outbox);
        // A stored takeover makes the other encoder yield, so its links no longer matter.
        let takeover_sequence = self.fencing.find_stored_takeover(&plan);
        let starts_at = (plan.clock).to_instant(takeover_sequence.unwrap_or(plan.first_sequence));
        let (floor, output) = (self.control.floor(), &mut self.output);
        if now.instant < starts_at {
            self.next_part_at = Some(starts_at);
        } else if takeover_sequence.is_some()
            || startup.allows_start(now.instant, plan.clock, floor, &self.homes, output)
        {
            let final_sequence = self.keys.final_sequence().unwrap_or(u64::MAX);
            let is_expired = plan.first_sequence > final_sequence;
            if let Some(head) = self.head.as_ref().filter(|_| is_expired) {
                self.end_expired_broadcast(now.instant, head.link(), final_sequence, plan)
            } else if is_expired
                || takeover_sequence.is_some()
                || self
                    .fencing
                    .request_start(now.instant, &plan, final_sequence)
            {
                self.end_overtaken_show(now.instant);
                self.start_broadcast(plan)
            }
        }
    }

    /// Ends the stream after an interruption that outlasted the exported key. The end marker takes the sequence
    /// after `head`, which the high-water mark has reserved, unless another encoder has taken over.
    fn end_expired_broadcast(
        &mut self,
        now: Instant,
        head: Link,
        final_sequence: u64,
        plan: StartPlan,
    ) {
        let first_sequence = head.position.sequence + 1;
        if first_sequence <= final_sequence
            && !self.has_yielded
            && (plan.previous).is_none_or(|link| link.position <= head.position)
        {
            let mut draft = self.segmenter.create_empty_draft(now, plan.clock);
            (draft.flags.is_last, draft.flags.is_end) = (true, true);
            draft.flags.is_keyframe = false;
            self.start_broadcast(StartPlan {
                first_sequence,
                ..plan
            });
            self.append_part(now, draft);
        }
        self.handle_key_expiry(now);
    }

    /// Returns to the checks of a start if the current key is revoked, since every encoder with the identity key continues.
    pub(super) fn interrupt_revoked_broadcast(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Live(_))
            && let Some(head) = &self.head
            && self.control.is_revoked(head.serial())
        {
            self.phase = Phase::Starting(Startup::after_revocation(now, head.position.sequence));
            self.request_tick(now);
        }
    }

    /// Signs and sends every part that is due.
    pub(super) fn sign_parts(&mut self, now: Instant) -> Result<(), PublishError> {
        while let Phase::Live(Broadcast { clock, writer }) = &self.phase {
            let (clock, position) = (*clock, writer.next_position());
            let part_limit = self.queue.compute_part_limit(self.segmenter.queued_bytes());
            let mut draft = match self.segmenter.poll_draft(now, clock, position, part_limit) {
                Step::Sign(draft) => draft,
                Step::WaitUntil(instant) => {
                    self.next_part_at = Some(instant);
                    break;
                }
            };
            if position.part == 0 {
                self.select_key(position.sequence, clock.to_unix_ms(now))?;
            }
            let is_expiring = draft.flags.is_last
                && !draft.flags.is_end
                && self.keys.final_sequence() == Some(position.sequence);
            draft.flags.is_end |= is_expiring;
            let is_end = draft.flags.is_end;
            // An empty part between two stale chunks has no age, and shows no recovery.
            if !draft.payload.is_empty()
                || self.segmenter.queued_bytes() > 0
                || self.segmenter.is_idle()
            {
                self.report_input_age(clock.to_unix_ms(now).saturating_sub(draft.capture_time_ms));
            }
            self.append_part(now, draft);
            self.spool
                .evict_segments(now, &self.homes, &mut self.output);
            if is_end {
                let result = if is_expiring {
                    Err(PublishError::KeyExpired)
                } else {
                    Ok(())
                };
                self.phase = Phase::Saving {
                    clock: Some(clock),
                    ended_at: now,
                    result,
                };
            } else if self.spool.is_full() {
                self.output.emit_warning(PublisherWarning::SpoolFull);
                self.interrupt_broadcast(now, now);
            }
        }
        Ok(())
    }

    /// Returns the clock of the running or ended broadcast, or else the relays' time.
    pub(super) fn find_clock(&self) -> Option<BroadcastClock> {
        match self.phase {
            Phase::Live(Broadcast { clock, .. })
            | Phase::Saving {
                clock: Some(clock), ..
            } => Some(clock),
            _ => {
                (self.discovery.clock_check).find_consensus(self.discovery.directory.domain_count())
            }
        }
    }

    /// Warns once when the input stops being live, and again only after it has recovered.
    fn report_input_age(&mut self, age_ms: u64) {
        let limit_ms = MAX_LIVE_AGE_MS >> u32::from(self.is_input_delayed);
        if !std::mem::replace(&mut self.is_input_delayed, age_ms > limit_ms) && age_ms > limit_ms {
            self.output.emit_warning(PublisherWarning::InputDelayed {
                age_seconds: age_ms / 1000,
            });
        }
    }

    fn start_broadcast(&mut self, plan: StartPlan) {
        let broadcast = BroadcastId {
            first_sequence: plan.first_sequence,
            nonce: self.rng.u32(..),
        };
        let own_head = self.head.as_ref().map(|head| head.link());
        // A link to a part that was set aside could never be followed.
        let has_yielded = std::mem::take(&mut self.has_yielded);
        let previous = plan
            .previous
            .into_iter()
            .chain(own_head.filter(|_| !has_yielded))
            .chain(self.recovered_head)
            .max_by_key(|link: &Link| link.position);
        let is_takeover = previous.is_some_and(|link| {
            let mut known_ids = self.known_broadcasts.iter_ids(self.control.floor());
            plan.is_takeover && previous == plan.previous
                || known_ids.any(|id| id.first_sequence > link.position.sequence)
        });
        self.segmenter
            .start_broadcast(own_head.is_some() && previous != own_head);
        self.phase = Phase::Live(Broadcast {
            clock: plan.clock,
            writer: LogWriter::new(broadcast, previous).with_takeover(is_takeover),
        });
    }

    /// Closes the open segment as of `stopped_at`, and returns to the checks of a start. No other
    /// encoder can have used that segment's sequence, since each starts above its own clock.
    pub(super) fn interrupt_broadcast(&mut self, now: Instant, stopped_at: Instant) {
        match &mut self.phase {
            Phase::Starting(startup) => return startup.repeat_checks(now),
            Phase::Saving { clock, .. } => return *clock = None,
            Phase::Live(Broadcast { clock, writer }) if writer.next_position().part > 0 => {
                let mut draft = self.segmenter.create_empty_draft(stopped_at, *clock);
                draft.flags.is_last = true;
                draft.flags.is_end =
                    self.keys.final_sequence() == Some(writer.next_position().sequence);
                self.append_part(now, draft);
            }
            _ => {}
        }
        self.phase = Phase::Starting(Startup::new(now));
    }

    fn select_key(&mut self, sequence: u64, unix_ms: u64) -> Result<(), PublishError> {
        if let Some(delegation) = self
            .keys
            .select_key(sequence, unix_ms, self.control.floor())?
        {
            self.output
                .emit_event(PublisherEvent::KeyChanged(delegation));
        }
        if let Some(key) = self.keys.current_key() {
            if !self.profile.sign_profile(key, sequence, &mut self.control) {
                self.output.emit_warning(PublisherWarning::ProfileOutranked);
            }
            self.thumbnail.sign_image(key, sequence, &self.control);
        }
        self.report_key_expiry(sequence);
        Ok(())
    }

    fn report_key_expiry(&mut self, sequence: u64) {
        if let Some(remaining_seconds) = self.keys.poll_expiry_warning(sequence) {
            self.output
                .emit_warning(PublisherWarning::KeyExpiring { remaining_seconds });
        }
    }

    /// Lets an exported key expire while the start waits for another encoder.
    pub(super) fn check_standby_key(&mut self, now: Instant) {
        let domain_count = self.discovery.directory.domain_count();
        if matches!(&self.phase, Phase::Starting(startup) if startup.has_other_encoder())
            && let Some(final_sequence) = self.keys.final_sequence()
            && let Some(clock) = self.discovery.clock_check.find_consensus(domain_count)
        {
            match clock.to_sequence(now) {
                sequence if sequence > final_sequence => self.handle_key_expiry(now),
                sequence => self.report_key_expiry(sequence),
            }
        }
    }

    fn handle_key_expiry(&mut self, now: Instant) {
        self.phase = Phase::Saving {
            clock: None,
            ended_at: now,
            result: Err(PublishError::KeyExpired),
        };
    }

    fn append_part(&mut self, now: Instant, draft: PartDraft) {
        let (Phase::Live(broadcast), Some(key)) = (&mut self.phase, self.keys.current_key()) else {
            unreachable!("parts are signed only in a broadcast, after its key is selected");
        };
        let part = broadcast
            .writer
            .append_part(key, draft)
            .expect("the segmenter and the key ring enforce the header's rules");
        let is_withheld = !self.gate.is_open();
        (self.spool).add_part(now, &part, is_withheld, &mut self.output);
        let header = &part.header;
        self.record_header(now, header);
        let state = PublisherState {
            // One ahead, so that the mark holds while the next segment's write is in progress.
            high_water_sequence: header.position.sequence + u64::from(!header.flags.is_end),
            completed_sequence: match header.flags.is_last {
                true => header.position.sequence,
                false => self.state.completed_sequence,
            },
            key_serial: self.state.key_serial.max(header.serial()),
            broadcast: Some(header.broadcast),
            relays: self.list_known_relays(),
            paired_at_seconds: self.state.paired_at_seconds,
            unsettled_broadcasts: self.state.unsettled_broadcasts.clone(),
            possible_holders: self.state.possible_holders.clone(),
        };
        if self.state != state {
            self.state = state;
            self.write_state();
        }
        self.head = Some(header.clone());
        self.published_bytes += part.payload.len() as u64;
        self.queue.add_part(
            now,
            part.clone(),
            self.is_input_delayed,
            (!is_withheld).then_some(&self.homes),
            &mut self.output.outbox,
        );
        self.output.emit_event(PublisherEvent::Published(part));
        self.send_parts(now);
    }
}
