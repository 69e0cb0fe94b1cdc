//! Decides when a broadcast may start, and at which sequence.
//!
//! Three independent rules keep a position from being signed twice. A broadcast starts above every
//! sequence that a checked clock could have reached when this start began, above the stored
//! high-water mark, and above the homes' newest header once that has stopped advancing.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use gust_log::{
    Advertisement, CLOCK_TOLERANCE_SECONDS, HOME_COUNT, Link, RelayId, SAVED_DOMAIN_COUNT,
    SignedHeader, VerifiedBroadcastRecord,
};
use gust_wire::{IngestMessage, Instant, Now, Outbox};

use super::OUTAGE_WARNING_DELAY;
use super::claims::Claims;
use super::head_answers::{HeadAnswers, UNKNOWN_TIMEOUT};
use super::homes::Homes;
use super::open_record::OpenRecord;
use super::output::Output;
use super::segmenter::Segmenter;
use crate::clock::BroadcastClock;
use crate::discovery::{Discovery, REQUEST_TIMEOUT};
use crate::{PublisherState, PublisherWarning};

/// A publisher that has not run for this long starts a new broadcast. Another encoder may
/// therefore take over a channel whose head has been still for longer.
pub(super) const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The same wait for an encoder that was seen running: it may only be replacing its homes.
const RUNNING_ENCODER_TIMEOUT: Duration = Duration::from_secs(5);
/// The same wait for a connected encoder, whose uplink may be slow or down while it signs. Relays
/// close a connection that acknowledges nothing for this long.
const CONNECTED_ENCODER_TIMEOUT: Duration = Duration::from_secs(60);
/// The same wait if the homes of its open record, which alone could report its links, are out of reach.
const UNOBSERVED_ENCODER_TIMEOUT: Duration = Duration::from_secs(20);
/// A head that advances this long after it was first seen belongs to a running encoder, rather
/// than to homes that differ on where a crashed one stopped.
const HEAD_SETTLING_TIME: Duration = Duration::from_secs(1);
/// A running encoder's sequences lag the clock by at most this much, clock error included.
pub(super) const MAX_SEQUENCE_LAG: u64 = 3;
/// Wait for further clock samples before the local clock is overruled.
const CORRECTION_DELAY: Duration = Duration::from_millis(500);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A wait for an unused sequence is reported if it is longer than any ordinary start.
const MAX_UNREPORTED_WAIT_SECONDS: u64 = 3;

/// The parameters of a new broadcast.
#[derive(Debug)]
pub(super) struct StartPlan {
    pub clock: BroadcastClock,
    pub first_sequence: u64,
    pub previous: Option<Link>,
    /// `previous` is a part of another encoder, and no end marker.
    pub is_takeover: bool,
}

/// Who signed a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Signer {
    /// This publisher, or the run that wrote its state.
    Own,
    /// Its sequence is one that the state has reserved, so that run or a copy of it.
    Unknown,
    Other,
}

#[derive(Debug)]
pub(super) struct Startup {
    pub claims: Claims,
    pub answers: HeadAnswers,
    /// The registrars show that the running encoder can release nothing.
    pub has_other_lease_expired: bool,
    open_record: Option<OpenRecord>,
    /// Since when relays have been responsive, of which none knows the head.
    uninformed_since: Option<Instant>,
    started_at: Instant,
    /// The highest verified header of an unrevoked key.
    head: Option<SignedHeader>,
    head_signer: Signer,
    /// The last sequence of this run's broadcast, if a revocation has just ended it.
    revoked_sequence: Option<u64>,
    /// When the homes last could not have shown another encoder's parts.
    cut_off_at: Option<Instant>,
    /// The relays that were informed when the head last advanced.
    observers: Vec<RelayId>,
    /// When a head was first seen, and when it last advanced.
    head_times: Option<(Instant, Instant)>,
    /// The head is an end marker that arrived late or preceded an outage, so a later show may be on its way too.
    is_end_late: bool,
    /// Only the open links of another encoder prevented the start at the last check.
    is_awaiting_disconnection: bool,
    next_poll_at: Instant,
    reported_warnings: Vec<Discriminant<PublisherWarning>>,
}

impl Startup {
    pub fn new(now: Instant) -> Self {
        Self {
            claims: Claims::default(),
            answers: HeadAnswers::default(),
            has_other_lease_expired: false,
            open_record: None,
            uninformed_since: None,
            started_at: now,
            head: None,
            head_signer: Signer::Other,
            revoked_sequence: None,
            cut_off_at: None,
            observers: Vec::new(),
            head_times: None,
            is_end_late: false,
            is_awaiting_disconnection: false,
            next_poll_at: now,
            reported_warnings: Vec::new(),
        }
    }

    /// Begins the start that follows the revocation of this publisher's own head, which has `sequence`.
    pub fn after_revocation(now: Instant, sequence: u64) -> Self {
        Self {
            revoked_sequence: Some(sequence),
            ..Self::new(now)
        }
    }

    /// Starts over after a pause, without forgetting another encoder.
    pub fn repeat_checks(&mut self, now: Instant) {
        (self.started_at, self.cut_off_at) = (now, Some(now));
        (self.claims, self.revoked_sequence) = (Claims::default(), None);
    }

    pub fn is_new_head(&self, header: &SignedHeader) -> bool {
        self.head
            .as_ref()
            .is_none_or(|head| header.position > head.position)
    }

    /// Records a verified header for which [`Self::is_new_head`] holds. Uploads from the spool advance the head too,
    /// as do homes that differ on where this state directory's last run stopped, and neither shows another encoder.
    pub fn set_head(&mut self, now: Instant, header: SignedHeader, signer: Signer) {
        let (_, advanced_at) = self.head_times.get_or_insert((now, now));
        if signer == Signer::Other {
            *advanced_at = now;
        }
        (self.head, self.head_signer) = (Some(header), signer);
    }

    /// Notes the newest broadcast's `record`, if that is open.
    pub fn set_open_record(
        &mut self,
        now: Instant,
        record: Option<&VerifiedBroadcastRecord>,
        order: &[Advertisement],
    ) {
        let previous = self.open_record.take();
        self.open_record = record.map(|record| {
            let same = previous.filter(|previous| previous.broadcast == record.broadcast);
            OpenRecord::new(record, order, same.map_or(now, |same| same.seen_at))
        });
    }

    /// Returns the relays that must be asked besides the homes.
    pub fn get_other_homes(&self) -> &[RelayId] {
        (self.open_record.as_ref()).map_or(&[], |record| &record.homes)
    }

    /// The wait for a running encoder goes on, since it may hold the identity key and continue.
    pub fn remove_revoked(&mut self, floor: u64) {
        self.head.take_if(|head| head.serial() < floor);
    }

    /// Asks the homes for their heads again, if that is due.
    pub fn poll_heads(
        &mut self,
        now: Instant,
        request: IngestMessage,
        homes: &mut Homes,
        outbox: &mut Outbox,
    ) {
        if now >= self.next_poll_at {
            self.next_poll_at = now + HEAD_POLL_INTERVAL;
            for home in homes
                .iter_accepted_mut()
                .filter(|home| home.is_responsive(now))
            {
                home.await_answer(now);
                outbox.send_control(home.connection, request.clone());
            }
        }
    }

    /// Adds substitutes while no responsive relay knows the head, since all of them may be lying.
    pub fn replace_uninformed_homes(
        &mut self,
        now: Instant,
        homes: &mut Homes,
        output: &mut Output,
    ) {
        let is_uninformed = homes.iter_responsive(now).next().is_some()
            && self.answers.iter_informed(now, homes).next().is_none();
        self.uninformed_since = is_uninformed.then(|| self.uninformed_since.unwrap_or(now));
        if (self
            .uninformed_since
            .take_if(|since| now - *since >= UNKNOWN_TIMEOUT))
        .is_some()
        {
            homes.add_extra_homes(now, None);
            self.warn_once(PublisherWarning::HeadUnknown, output);
        }
    }

    /// Returns the plan once only the clock has to reach its first sequence.
    pub fn create_plan(
        &mut self,
        now: Now,
        discovery: &Discovery,
        homes: &Homes,
        state: &PublisherState,
        output: &mut Output,
    ) -> Option<StartPlan> {
        if self
            .head_times
            .is_some_and(|(_, advanced_at)| advanced_at == now.instant)
        {
            self.observers = (self.answers)
                .iter_informed(now.instant, homes)
                .map(|home| home.relay.id())
                .collect();
        }
        if self.has_running_encoder()
            && let Some(serial) = self.head.as_ref().map(SignedHeader::serial)
        {
            self.warn_once(PublisherWarning::OtherEncoder { serial }, output);
        }
        if !self.can_observe_head(now.instant, discovery, homes, output) {
            if self.head.is_some() || now.instant - self.started_at >= OUTAGE_WARNING_DELAY {
                self.cut_off_at = Some(now.instant);
            }
            return None;
        }
        let accepted_at = (homes.iter_responsive(now.instant))
            .filter_map(|home| home.accepted_at())
            .min()?;
        let connected_for = now.instant - accepted_at.max(self.started_at);
        let quorum = SAVED_DOMAIN_COUNT.min(discovery.directory.order().len());
        let quorum = discovery.is_complete().then_some(quorum);
        if !(self.answers).are_sufficient(now.instant, homes, quorum, connected_for) {
            return None;
        }
        let clock = self.choose_clock(now, discovery, connected_for, output)?;
        if self.is_other_encoder_possible(now.instant, clock)
            || self.awaits_other_homes(now.instant, clock, homes, state)
        {
            return None;
        }
        let current_sequence = clock.to_sequence(now.instant);
        let previous = self.head.as_ref().map(|head| head.link());
        let fastest_clock = discovery.clock_check.compute_upper_bound(clock);
        let reserved_sequence =
            (fastest_clock.to_sequence(self.started_at)).max(state.high_water_sequence);
        let used_sequence = (self.revoked_sequence.unwrap_or(reserved_sequence))
            .max(previous.map_or(0, |link| link.position.sequence));
        let first_sequence = current_sequence.max(used_sequence.saturating_add(1));
        let wait_seconds = first_sequence - current_sequence;
        if wait_seconds > MAX_UNREPORTED_WAIT_SECONDS {
            self.warn_once(PublisherWarning::SequenceAhead { wait_seconds }, output);
        }
        Some(StartPlan {
            clock,
            first_sequence,
            previous,
            is_takeover: (self.head.as_ref())
                .is_some_and(|head| self.head_signer == Signer::Other && !head.flags.is_end),
        })
    }

    /// Returns whether the homes' answers to the claims allow a start that is otherwise due. `floor` is the
    /// revocation floor.
    pub fn allows_start(
        &mut self,
        now: Instant,
        clock: BroadcastClock,
        floor: u64,
        homes: &Homes,
        output: &mut Output,
    ) -> bool {
        // Relays drop a revoked head, but an encoder with the identity key continues under a new key.
        let last_seen_at = (self.head_times).map_or(self.started_at, |(_, instant)| instant);
        let is_recent = now < last_seen_at + CONNECTED_ENCODER_TIMEOUT;
        let may_be_revoked =
            self.head.is_none() && self.revoked_sequence.is_none() && floor > 0 && is_recent;
        let may_be_hidden = may_be_revoked || self.is_end_late && is_recent;
        let may_be_running = |head: &SignedHeader| {
            !head.flags.is_end
                && now < clock.to_instant(head.position.sequence) + CONNECTED_ENCODER_TIMEOUT
        };
        let foreign_head = self.get_foreign_head().filter(|head| may_be_running(head));
        let serial = foreign_head.map(SignedHeader::serial);
        // An older claimant waits for the links of the head's encoder, even if that is this one.
        let follows_standby = (may_be_hidden || self.head.as_ref().is_some_and(may_be_running))
            && self.claims.is_queued(now, homes);
        let is_connected = match serial.is_some() || may_be_hidden || follows_standby {
            true => self.claims.is_other_encoder_connected(now, homes),
            false => Some(false),
        };
        self.is_awaiting_disconnection = is_connected == Some(true);
        if self.is_awaiting_disconnection {
            self.claims.restart_turn(now);
            if let Some(serial) = serial {
                self.warn_once(PublisherWarning::OtherEncoder { serial }, output);
            } else if may_be_hidden {
                self.warn_once(PublisherWarning::OtherEncoderConnected, output);
            }
        }
        is_connected == Some(false) && self.claims.allows_start(now, homes, follows_standby)
    }

    /// Keeps only the live input that a running encoder cannot have published.
    pub fn discard_superseded(
        &mut self,
        segmenter: &mut Segmenter,
        clock: Option<BroadcastClock>,
        output: &mut Output,
    ) {
        if let Some((head, clock)) = self.head.as_ref().zip(clock)
            && self.head_signer == Signer::Other
            && segmenter.discard_superseded(clock, head.capture_time_ms)
        {
            self.warn_once(PublisherWarning::InputSuperseded, output);
        }
    }

    /// Returns whether no other encoder has advanced the head within [`MAX_PAUSE`].
    pub fn is_head_still(&self, now: Instant) -> bool {
        !self.has_running_encoder()
            || (self.head_times).is_none_or(|(_, advanced_at)| now - advanced_at >= MAX_PAUSE)
    }

    /// Returns whether the start waits for another encoder.
    pub fn has_other_encoder(&self) -> bool {
        self.has_running_encoder() || self.is_awaiting_disconnection
    }

    /// Returns the highest sequence that relays and viewers accept now. Only a stolen key signs a
    /// higher one, and waiting for it would lock the streamer out.
    pub fn compute_sequence_limit(now: Now, discovery: &Discovery) -> u64 {
        let clock = discovery
            .clock_check
            .find_consensus(1)
            .unwrap_or(BroadcastClock::from_wall_clock(now));
        clock.to_sequence(now.instant) + CLOCK_TOLERANCE_SECONDS
    }

    fn choose_clock(
        &mut self,
        now: Now,
        discovery: &Discovery,
        connected_for: Duration,
        output: &mut Output,
    ) -> Option<BroadcastClock> {
        let local_clock = BroadcastClock::from_wall_clock(now);
        if discovery.clock_check.confirms_clock(local_clock) {
            return Some(local_clock);
        }
        if connected_for < CORRECTION_DELAY {
            return None;
        }
        let consensus = discovery
            .clock_check
            .find_consensus(discovery.directory.domain_count());
        let warning = consensus.map_or(PublisherWarning::ClockUnconfirmed, |clock| {
            PublisherWarning::ClockCorrected {
                offset_ms: clock.offset_from(local_clock),
            }
        });
        self.warn_once(warning, output);
        consensus
    }

    /// Returns the head, if another encoder signed it and has not ended.
    fn get_foreign_head(&self) -> Option<&SignedHeader> {
        (self.head.as_ref()).filter(|head| self.head_signer != Signer::Own && !head.flags.is_end)
    }

    pub fn has_seen_running_encoder(&self) -> bool {
        self.head_times.is_some_and(|(first_seen_at, advanced_at)| {
            advanced_at - first_seen_at >= HEAD_SETTLING_TIME
        })
    }

    /// Returns whether an encoder was seen running, and has not ended.
    fn has_running_encoder(&self) -> bool {
        self.has_seen_running_encoder() && !self.head.as_ref().is_some_and(|head| head.flags.is_end)
    }

    /// New substitutes get nothing from an encoder beyond a partition. Only most of the homes, of those in its record, or of the
    /// relays through which it was seen, can show that a running encoder has stopped. So can the expiry of its lease.
    fn can_observe_head(
        &mut self,
        now: Instant,
        discovery: &Discovery,
        homes: &Homes,
        output: &mut Output,
    ) -> bool {
        if !self.has_seen_running_encoder() {
            return homes.iter_responsive(now).next().is_some();
        }
        let informed = Vec::from_iter(self.answers.iter_informed(now, homes));
        let home_count = HOME_COUNT.min(discovery.directory.order().len());
        let observers = informed
            .iter()
            .filter(|home| self.observers.contains(&home.relay.id()));
        let has_majority = self.has_other_lease_expired
            || observers.count() > self.observers.len().min(HOME_COUNT) / 2
            || (self.open_record.as_ref())
                .is_some_and(|record| record.is_observed_by(informed.iter().copied()))
            || informed.iter().filter(|home| !home.is_substitute()).count() > home_count / 2;
        let is_still = self
            .head_times
            .is_some_and(|(_, advanced_at)| now - advanced_at >= RUNNING_ENCODER_TIMEOUT);
        if !has_majority && is_still {
            self.warn_once(PublisherWarning::OtherEncoderUnobservable, output);
        }
        has_majority && discovery.is_confirmed()
    }

    /// Returns whether another encoder's open record names homes that have yet to tell whether it is running.
    fn awaits_other_homes(
        &self,
        now: Instant,
        clock: BroadcastClock,
        homes: &Homes,
        state: &PublisherState,
    ) -> bool {
        let is_recent = |head: &SignedHeader| {
            now < clock.to_instant(head.position.sequence) + UNOBSERVED_ENCODER_TIMEOUT
        };
        self.open_record.as_ref().is_some_and(|record| {
            Some(record.broadcast) != state.broadcast
                && !record.is_observed_by(self.answers.iter_informed(now, homes))
                && (now - record.seen_at < REQUEST_TIMEOUT
                    || self.get_foreign_head().is_some_and(is_recent))
        })
    }

    fn is_other_encoder_possible(&mut self, now: Instant, clock: BroadcastClock) -> bool {
        let Some((_, advanced_at)) = self.head_times else {
            return false;
        };
        // After an outage the other encoder needs time to reconnect too.
        let was_cut_off_within = |duration| {
            self.cut_off_at
                .is_some_and(|instant| now - instant < duration)
        };
        if self.has_seen_running_encoder() {
            // An end marker says nothing about later shows, unless it has only just been signed.
            self.is_end_late = self.head.as_ref().is_some_and(|head| {
                let due_at = clock.to_instant(head.position.sequence + MAX_SEQUENCE_LAG);
                head.flags.is_end && Some(due_at) < self.cut_off_at.max(Some(advanced_at))
            });
            return (self.has_running_encoder() || self.is_end_late)
                && now - advanced_at < RUNNING_ENCODER_TIMEOUT
                || was_cut_off_within(2 * RUNNING_ENCODER_TIMEOUT);
        }
        self.get_foreign_head().is_some_and(|head| {
            let signed_by =
                advanced_at.min(clock.to_instant(head.position.sequence + MAX_SEQUENCE_LAG));
            now - signed_by < MAX_PAUSE || was_cut_off_within(RUNNING_ENCODER_TIMEOUT)
        })
    }

    fn warn_once(&mut self, warning: PublisherWarning, output: &mut Output) {
        if !self.reported_warnings.contains(&discriminant(&warning)) {
            self.reported_warnings.push(discriminant(&warning));
            output.emit_warning(warning);
        }
    }
}
