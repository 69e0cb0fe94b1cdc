//! Keeps encoders that know of each other from releasing the same sequence. See `journal/encoder-fencing.md`.
//!
//! Such an encoder releases headers only for a few seconds after a quorum of the registrars has answered its renewal. It
//! starts only if a quorum that knows of no other lease has stored its signed takeover before the first sequence is over.
//! Two quorums share a relay, so either the renewal prevents the takeover, or its answer shows the takeover.
//! An encoder that knows of no other one sends nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    BroadcastId, CLOCK_TOLERANCE_SECONDS, Delegated, EncoderNotice, Rejection, SessionKey,
};
use gust_wire::{
    BroadcastMessage, CloseReason, ConnectionId, IngestMessage, Input, Instant, LeaseAction,
    LeaseRequest, Message, Now, Outbox, SessionMessage,
};

use super::lease_quorum::{LeaseQuorum, USABLE_LEASE_DURATION};
use super::startup::StartPlan;
use super::{Phase, Publisher};
use crate::{PublisherWarning, StoredState};

/// A waiting encoder repeats its notice this often.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// An older notice is a replay, and a sooner one is not verified.
const NOTICE_LIFETIME: Duration = Duration::from_secs(30);
/// Another encoder is forgotten this long after its last notice or header, or after a restart.
const PAIRING_DURATION: Duration = Duration::from_secs(600);
/// It is never forgotten within this time of having had no lease, since that is when it takes over.
const MIN_LEASED_DURATION: Duration = Duration::from_secs(60);
/// A restart within this time, or with a spool, still knows of it.
const STORED_PAIRING_DURATION: Duration = Duration::from_secs(3600);
/// The most that a takeover's first sequence is postponed for the round trips to a quorum.
const MAX_TAKEOVER_DELAY: Duration = Duration::from_secs(2);
/// The streamer is told after this long without a quorum, in which silent registrars have been dialled again.
const WARNING_DELAY: Duration = Duration::from_secs(6);

#[derive(Debug)]
pub(super) struct Fencing {
    key: SessionKey,
    encoder_id: u64,
    /// When the other encoder is forgotten. `None` if none is known.
    paired_until: Option<Instant>,
    /// A broadcast that has just learnt of a standby has until then for its first lease.
    exempt_until: Instant,
    quorum: LeaseQuorum,
    /// What the start needs of the registrars.
    start_action: Option<LeaseAction>,
    /// The first sequence that this encoder has not released.
    min_sequence: u64,
    /// The first sequence and the key serial of other encoders' takeovers from there on.
    takeovers: BTreeSet<(u64, u64)>,
    next_notice_at: Instant,
    /// When to report that there is no quorum, unless that is already reported.
    warning_at: Option<Instant>,
}

impl Fencing {
    pub fn new(now: Now, key: SessionKey, stored: &StoredState, seed: &[u8; 32]) -> Self {
        let seed = blake3::derive_key("gust publisher fencing", seed);
        let mut rng = Rng::with_seed(u64::from_le_bytes(seed.as_chunks().0[0]));
        let is_paired = stored.state.paired_at_seconds.is_some_and(|seconds| {
            let age = Duration::from_secs((now.unix_ms / 1000).saturating_sub(seconds));
            age < STORED_PAIRING_DURATION || !stored.segments.is_empty()
        });
        Self {
            key,
            encoder_id: rng.u64(..),
            paired_until: is_paired.then_some(now.instant + PAIRING_DURATION),
            exempt_until: Instant::default(),
            quorum: LeaseQuorum::new(rng),
            start_action: None,
            min_sequence: 0,
            takeovers: BTreeSet::new(),
            next_notice_at: now.instant,
            warning_at: Some(now.instant + WARNING_DELAY),
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.quorum.has_connection(connection)
    }

    /// Returns the broadcasts that other encoders with unrevoked keys may have started.
    pub fn iter_takeovers(&self, floor: u64) -> impl Iterator<Item = BroadcastId> {
        let unrevoked = (self.takeovers.iter()).filter(move |(_, serial)| *serial >= floor);
        unrevoked.map(|&(first_sequence, _)| BroadcastId {
            first_sequence,
            // A known broadcast with the same sequence precedes it.
            nonce: u32::MAX,
        })
    }

    /// Notes that this encoder has released `sequence`, so that no takeover up to it can have had a quorum.
    pub fn record_release(&mut self, sequence: u64) {
        self.min_sequence = self.min_sequence.max(sequence + 1);
        (self.takeovers).retain(|&(first_sequence, _)| first_sequence > sequence);
    }

    /// Asks the registrars for other leases while a start `is_near`. Unless it `has_plan`, it gives up a takeover.
    pub fn prepare_start(&mut self, is_near: bool, has_plan: bool) {
        let action = self.start_action.take().filter(|_| has_plan);
        self.start_action = (is_near || has_plan).then(|| action.unwrap_or(LeaseAction::Query));
    }

    /// See [`LeaseQuorum::has_other_lease_expired`].
    pub fn has_other_lease_expired(&self, now: Instant) -> bool {
        self.quorum.has_other_lease_expired(now)
    }

    /// Returns the first sequence of this encoder's takeover, if a quorum has stored that in time.
    pub fn find_stored_takeover(&self, plan: &StartPlan) -> Option<u64> {
        let Some(LeaseAction::TakeOver(notice)) = &self.start_action else {
            return None;
        };
        let deadline = plan.clock.to_instant(notice.stated_sequence + 1);
        (plan.first_sequence <= notice.stated_sequence
            && self
                .quorum
                .is_takeover_stored(notice.stated_sequence, deadline))
        .then_some(notice.stated_sequence)
    }

    /// Returns whether `plan`, which is otherwise allowed, may start without a takeover. If not, it signs one once
    /// the other leases have expired.
    pub fn request_start(&mut self, now: Instant, plan: &StartPlan, final_sequence: u64) -> bool {
        let is_pending = matches!(&self.start_action, Some(LeaseAction::TakeOver(notice))
            if plan.first_sequence <= notice.stated_sequence);
        if self.paired_until.is_some() && !is_pending {
            // One round trip is for the pending query, and one is spare.
            let sequence = self.quorum.measure_unleased(now).map(|round_trip| {
                let delay = MAX_TAKEOVER_DELAY.min(3 * round_trip);
                plan.clock.to_sequence(now + delay).max(plan.first_sequence)
            });
            self.start_action =
                Some(match sequence.filter(|&first| first <= final_sequence) {
                    Some(sequence) => LeaseAction::TakeOver(Box::new(
                        (self.key).sign_encoder_notice(self.encoder_id, sequence, true),
                    )),
                    None => LeaseAction::Query,
                });
        }
        self.paired_until.is_none()
    }

    /// Also discards the lease, whose time the monotonic clock may not have counted.
    pub fn close_connections(&mut self, outbox: &mut Outbox) {
        self.quorum.close_links(outbox);
        (self.start_action, self.exempt_until) = (None, Instant::default());
    }
}

impl Publisher {
    /// Notes signed evidence that another encoder is running or waiting.
    pub(super) fn record_other_encoder(&mut self, now: Instant) {
        let previous = self.fencing.paired_until.replace(now + PAIRING_DURATION);
        if previous.is_none() && matches!(self.phase, Phase::Live(_)) && self.gate.is_open() {
            self.fencing.exempt_until = now + USABLE_LEASE_DURATION;
        }
    }

    /// Processes the `notice` of a waiting encoder, which a home has passed on.
    pub(super) fn handle_standby_notice(
        &mut self,
        now: Instant,
        notice: &Delegated<EncoderNotice>,
    ) -> Result<(), Rejection> {
        let is_recent = self.find_clock().is_some_and(|clock| {
            clock.to_sequence(now).abs_diff(notice.stated_sequence) < NOTICE_LIFETIME.as_secs()
        });
        if is_recent
            && self.fencing.paired_until < Some(now + (PAIRING_DURATION - NOTICE_LIFETIME))
            && notice.encoder_id != self.fencing.encoder_id
            && !self.control.is_revoked(notice.serial())
        {
            notice.verify_notice(self.channel(), self.keys.network())?;
            self.record_other_encoder(now);
            self.request_tick(now);
        }
        Ok(())
    }

    /// Returns whether the gate must stay closed for lack of a lease.
    pub(super) fn lacks_lease(&self, now: Instant) -> bool {
        self.needs_lease()
            && now >= self.fencing.exempt_until
            && !self.fencing.quorum.is_renewed(now)
    }

    /// Expires and stores the pairing, tells a running encoder of this one, and keeps the links that are needed.
    pub(super) fn maintain_fencing(&mut self, now: Now) {
        let instant = now.instant;
        if matches!(&self.phase, Phase::Starting(startup) if startup.has_seen_running_encoder()) {
            self.record_other_encoder(instant);
        }
        let fencing = &mut self.fencing;
        if !fencing.quorum.is_widely_renewed(instant) {
            fencing.paired_until =
                (fencing.paired_until).map(|until| until.max(instant + MIN_LEASED_DURATION));
        }
        fencing.paired_until.take_if(|until| instant >= *until);
        // Rounded, so that it is rarely written.
        let seconds = now.unix_ms / 1000;
        let paired_at_seconds =
            (fencing.paired_until).map(|_| seconds - seconds % PAIRING_DURATION.as_secs());
        if self.state.paired_at_seconds != paired_at_seconds {
            self.state.paired_at_seconds = paired_at_seconds;
            self.write_state();
        }
        self.send_standby_notice(instant);

        let is_active = self.select_lease_action().is_some();
        // In an outage, more dials would only delay those of the homes.
        let has_home = self.homes.iter_responsive(instant).next().is_some();
        let (fencing, outbox) = (&mut self.fencing, &mut self.output.outbox);
        // The first answers to a lookup may all come from colluders.
        if is_active && self.discovery.is_confirmed() {
            let looked_up = self.discovery.directory.iter_undisputed();
            let homes = self.homes.iter_responsive(instant).map(|home| &home.relay);
            (fencing.quorum).update_registrars(instant, looked_up, homes, outbox);
        } else {
            fencing.quorum.close_links(outbox);
        }
        fencing.quorum.maintain_links(instant, has_home, outbox);
        if !is_active || fencing.quorum.is_reachable(instant) {
            fencing.warning_at = Some(instant + WARNING_DELAY);
        } else if (fencing
            .warning_at
            .take_if(|due_at| has_home && instant >= *due_at))
        .is_some()
        {
            self.output.emit_warning(PublisherWarning::NoLeaseQuorum);
        }
    }

    pub(super) fn send_lease_requests(&mut self, now: Instant) {
        let Some(action) = self.select_lease_action() else {
            return;
        };
        let request = LeaseRequest {
            channel: self.channel(),
            encoder_id: self.fencing.encoder_id,
            min_sequence: match &action {
                LeaseAction::Renew => self.fencing.min_sequence,
                LeaseAction::TakeOver(notice) => notice.stated_sequence + 1,
                LeaseAction::Query => u64::MAX,
            },
            action,
        };
        let create_record_request = || self.known_broadcasts.create_request();
        let outbox = &mut self.output.outbox;
        (self.fencing.quorum).send_requests(now, request, create_record_request, outbox);
    }

    /// Processes `input` of a link to a registrar.
    pub(super) fn handle_lease_input(
        &mut self,
        now: Instant,
        input: Input,
    ) -> Result<(), Rejection> {
        let (connection, outbox) = (input.connection(), &mut self.output.outbox);
        let Fencing { quorum, key, .. } = &mut self.fencing;
        match input {
            Input::Connected { .. } => quorum.handle_connected(connection, key, outbox),
            Input::Closed {
                reason: CloseReason::Busy { retry_after },
                ..
            } => quorum.fail_link(now, connection, retry_after, outbox),
            Input::Closed { .. } | Input::Overflowed { .. } => {
                quorum.fail_link(now, connection, Duration::ZERO, outbox)
            }
            Input::Message {
                message:
                    Message::Session(SessionMessage::Relays {
                        relays,
                        is_synchronized,
                        ..
                    }),
                ..
            } => {
                let authorities = self.discovery.directory.authorities();
                quorum.handle_view(connection, relays, is_synchronized, authorities)?;
            }
            Input::Message {
                message:
                    Message::Broadcast(BroadcastMessage::Records {
                        records, answer, ..
                    }),
                ..
            } => {
                self.known_broadcasts.insert_records(records)?;
                quorum.handle_records(now, connection, answer.refusal);
            }
            Input::Message {
                message:
                    Message::Ingest(IngestMessage::Leases {
                        is_leased,
                        takeovers,
                        ..
                    }),
                ..
            } => {
                (takeovers.iter()).try_for_each(|notice| self.apply_takeover(now, notice))?;
                (self.fencing.quorum).handle_answer(now, connection, Some(is_leased));
            }
            _ => {}
        }
        Ok(())
    }

    /// Closes the gate, whose check then yields the sequences of `notice`.
    fn apply_takeover(
        &mut self,
        now: Instant,
        notice: &Delegated<EncoderNotice>,
    ) -> Result<(), Rejection> {
        let takeover = (notice.stated_sequence, notice.serial());
        // Relays accept no header from further ahead, so only a stolen key claims one.
        let is_plausible = self.find_clock().is_none_or(|clock| {
            notice.stated_sequence
                <= clock.to_sequence(now + MAX_TAKEOVER_DELAY) + CLOCK_TOLERANCE_SECONDS
        });
        if !notice.is_takeover
            || !is_plausible
            || notice.encoder_id == self.fencing.encoder_id
            || notice.stated_sequence < self.fencing.min_sequence
            || self.control.is_revoked(notice.serial())
        {
            return Ok(());
        }
        if !self.fencing.takeovers.contains(&takeover) {
            notice.verify_notice(self.channel(), self.keys.network())?;
            self.fencing.takeovers.insert(takeover);
        }
        if matches!(self.phase, Phase::Live(_)) && self.gate.is_open() {
            self.gate.close();
        }
        Ok(())
    }

    fn send_standby_notice(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Starting(_))
            && self.fencing.paired_until.is_some()
            && now >= self.fencing.next_notice_at
            && let Some(sequence) = self.find_clock().map(|clock| clock.to_sequence(now))
            && self
                .keys
                .final_sequence()
                .is_none_or(|last| sequence <= last)
        {
            let fencing = &mut self.fencing;
            fencing.next_notice_at = now + NOTICE_INTERVAL;
            let notice = (fencing.key).sign_encoder_notice(fencing.encoder_id, sequence, false);
            let message = IngestMessage::Standby(Box::new(notice));
            for home in self.homes.iter_responsive(now) {
                (self.output.outbox).send_control(home.connection, message.clone());
            }
        }
    }

    /// Returns whether this encoder knows of another one, and has headers to release.
    fn needs_lease(&self) -> bool {
        self.fencing.paired_until.is_some()
            && (matches!(self.phase, Phase::Live(_))
                || !self.gate.is_open()
                    && (self.spool.iter_withheld(self.state.broadcast).next()).is_some())
    }

    fn select_lease_action(&self) -> Option<LeaseAction> {
        if self.needs_lease() {
            return Some(LeaseAction::Renew);
        }
        let is_starting = matches!(self.phase, Phase::Starting(_));
        (self.fencing.start_action.clone())
            .filter(|_| is_starting && self.fencing.paired_until.is_some())
    }
}
