//! Registers the records of a publisher's broadcasts. Streaming and saving never wait for a quorum.

use std::time::Duration;

use fastrand::Rng;
use gust_log::{
    Advertisement, BroadcastId, BroadcastRecord, BroadcastSet, ChannelId, Hash, SaveState,
    SignedBroadcastRecord, SignedHeader,
};
use gust_wire::{
    Backoff, ConnectionId, Contact, Input, Instant, MAX_REGISTERED_RECORD_COUNT, Network,
    QuorumError, RegistrarRound,
};

use super::homes::{Home, Homes};
use super::output::Output;
use super::show_log::{ShowLog, UPDATE_INTERVAL};
use super::spool::Findings;
use crate::clock::BroadcastClock;
use crate::discovery::REQUEST_TIMEOUT;
use crate::{
    AbandonReason, PublisherConfig, PublisherEvent, PublisherState, PublisherWarning, StoredState,
};

/// Bootstrap relays that list the registrars besides the homes, so that three colluding homes are no majority.
const BOOTSTRAP_INTRODUCER_COUNT: usize = 4;
/// A failed round is repeated after this long, and a random delay whose window doubles from it to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_WINDOW: Duration = Duration::from_secs(30);
/// The streamer is told once a record has been unregistered for this long.
const WARNING_DELAY: Duration = Duration::from_secs(10);
/// An exit waits this long for the last record's round, and otherwise leaves the record to the next run.
const EXIT_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Registration {
    channel: ChannelId,
    network: Network,
    log: ShowLog,
    /// The clock of the newest broadcast, or the relays' time. Nothing is stated without one.
    clock: Option<BroadcastClock>,
    /// The round in progress, and the records that it registers.
    round: Option<(RegistrarRound, Vec<SignedBroadcastRecord>)>,
    next_round_at: Instant,
    backoff: Backoff,
    /// Why the latest round failed, unless one has succeeded since.
    failure: Option<QuorumError>,
    /// A round has succeeded.
    has_had_quorum: bool,
    warning: Warning,
    exit_deadline: Option<Instant>,
    rng: Rng,
}

/// The warning about the rounds since the last one that succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Warning {
    NotNeeded,
    DueAt(Instant),
    Emitted,
}

impl Registration {
    pub fn new(
        config: &PublisherConfig,
        stored: &StoredState,
        seed: &[u8; 32],
        unix_ms: u64,
    ) -> Self {
        let seed = blake3::derive_key("gust publisher registration", seed);
        let (key, title) = (
            config.credentials.to_statement_key(),
            config.profile.title(),
        );
        Self {
            channel: config.credentials.channel(),
            network: config.network.clone(),
            log: ShowLog::new(
                key,
                config.network.id(),
                title.unwrap_or_default(),
                config.listing.clone(),
                stored,
                unix_ms,
            ),
            clock: None,
            round: None,
            next_round_at: Instant::default(),
            backoff: Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_WINDOW),
            failure: None,
            has_had_quorum: false,
            warning: Warning::NotNeeded,
            exit_deadline: None,
            rng: Rng::with_seed(u64::from_le_bytes(seed.as_chunks().0[0])),
        }
    }

    /// Returns whether `state` has each unsettled broadcast and its state. Progress can wait for the next write.
    pub fn is_stored(&self, state: &PublisherState) -> bool {
        self.log.is_stored(&state.unsettled_broadcasts)
    }

    pub fn has_had_quorum(&self) -> bool {
        self.has_had_quorum
    }

    /// See [`ShowLog::is_registered`].
    pub fn is_registered(&self, now: Instant) -> bool {
        self.log.is_registered(now)
    }

    /// See [`ShowLog::is_sequence_registered`].
    pub fn is_sequence_registered(&self, sequence: u64) -> bool {
        self.log.is_sequence_registered(sequence)
    }

    /// See [`ShowLog::take_unsettled`].
    pub fn take_unsettled(&mut self) -> Vec<BroadcastRecord> {
        self.log.take_unsettled()
    }

    pub fn set_clock(&mut self, clock: BroadcastClock) {
        self.clock = Some(clock);
    }

    pub fn add_part(&mut self, now: Instant, header: &SignedHeader) {
        self.log.add_part(now, header);
    }

    /// See [`ShowLog::repeat_registrations`].
    pub fn repeat_registrations(&mut self, now: Instant) {
        self.log.repeat_registrations(now);
    }

    /// See [`ShowLog::abort_show`].
    pub fn abort_show(&mut self, now: Instant, successor: BroadcastId) {
        self.log.abort_show(now, successor);
    }

    /// See [`ShowLog::merge_recovered`].
    pub fn merge_recovered(
        &mut self,
        now: Instant,
        findings: &Findings,
        records: &BroadcastSet,
        floor: u64,
    ) {
        self.log.merge_recovered(now, findings, records, floor);
    }

    /// Returns whether `home` keeps a record of `broadcast` that names it. If not, it is sent one.
    pub fn require_record(&mut self, broadcast: BroadcastId, home: &Home) -> bool {
        (self.log).require_record(broadcast, home.connection, home.relay.id())
    }

    pub fn handle_kept(&mut self, connection: ConnectionId, hash: Hash) {
        self.log.handle_kept(connection, hash);
    }

    /// Takes from the publisher's own `event` what its records state.
    fn observe_event(&mut self, now: Instant, event: &PublisherEvent) {
        match event {
            PublisherEvent::Saved { last, .. } => {
                let sequence = last.position.sequence;
                if let Some(clock) = self.clock {
                    (self.log).record_save_time(now, sequence, clock.to_unix_ms(now));
                }
                (self.log).resolve_segment(now, sequence, SaveState::Saved)
            }
            PublisherEvent::Abandoned {
                sequence,
                reason: AbandonReason::Unconfirmed,
            } => (self.log).resolve_segment(now, *sequence, SaveState::Pending),
            PublisherEvent::Abandoned { sequence, .. } => {
                (self.log).resolve_segment(now, *sequence, SaveState::Abandoned)
            }
            _ => {}
        }
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        (self.round.as_ref()).is_some_and(|(round, _)| round.has_connection(connection))
    }

    pub fn handle_input(&mut self, now: Instant, input: Input, output: &mut Output) {
        if let Some((round, _)) = &mut self.round {
            round.handle_input(now, input, &mut output.outbox);
        }
    }

    /// Signs and sends what is due. `known_relays` are verified roster entries.
    pub fn advance_rounds(
        &mut self,
        now: Instant,
        homes: &Homes,
        known_relays: &[Advertisement],
        output: &mut Output,
    ) {
        for event in output.take_new_events() {
            self.observe_event(now, event);
        }
        self.complete_round(now, output);
        if matches!(self.warning, Warning::DueAt(due_at) if now >= due_at)
            && self.exit_deadline.is_none()
        {
            self.emit_warning(output);
        }
        let Some(clock) = self.clock else {
            return;
        };
        let holders = homes.iter_holders(now).map(|home| &home.relay);
        let home_ids = Vec::from_iter(holders.clone().map(|relay| relay.id()));
        let is_open = |connection| homes.get_holder(connection).is_some();
        // A new version waits neither for an older one's round nor for its retry, since the relays in reach need it too.
        if (self.log).sign_versions(now, clock.to_unix_ms(now), &home_ids, is_open, output) {
            self.close_connections(now, output);
            self.next_round_at = now;
        }
        if self.round.is_some() || now < self.next_round_at {
            return;
        }
        let records = self.log.list_unregistered();
        if records.is_empty() {
            return;
        }
        if self.warning == Warning::NotNeeded {
            self.warning = Warning::DueAt(now + WARNING_DELAY);
        }
        // In an outage, more dials would only delay those of the homes.
        if home_ids.is_empty() {
            return self.record_failure(now, QuorumError::Unreachable);
        }
        let bootstrap = (self.rng).choose_multiple(
            self.network.bootstrap.iter().cloned(),
            BOOTSTRAP_INTRODUCER_COUNT,
        );
        let introducers = holders
            .map(|relay| Contact::from_relay(relay))
            .chain(bootstrap);
        let round = RegistrarRound::new(now, self.channel, &self.network, introducers)
            .with_known_relays(known_relays.to_vec())
            .with_pacing()
            .with_registration(records.clone());
        self.round = Some((round, records));
        self.complete_round(now, output);
    }

    /// Signs the last records, and returns whether the publisher may exit. Call it until it does.
    pub fn finish_show(&mut self, now: Instant, output: &mut Output) -> bool {
        if self.exit_deadline.is_none() {
            self.log.stop_show(now);
            // The cause of a failure may have ended while the last copies were made.
            if self.failure.is_some() {
                self.close_connections(now, output);
            }
            self.exit_deadline = Some(now + EXIT_TIMEOUT);
            self.next_round_at = now;
        }
        // Relays that have just started refuse at once, and only for a moment.
        let is_retry_late = self.round.is_none()
            && now < self.next_round_at
            && Some(self.next_round_at + REQUEST_TIMEOUT) >= self.exit_deadline;
        let is_registered = self.log.is_registered(now) || self.clock.is_none();
        let is_finished = is_registered || is_retry_late || Some(now) >= self.exit_deadline;
        if is_finished && !self.log.list_unregistered().is_empty() {
            self.emit_warning(output);
        }
        is_finished
    }

    pub fn close_connections(&mut self, now: Instant, output: &mut Output) {
        if let Some((mut round, _)) = self.round.take() {
            round.close_connections(now, &mut output.outbox);
        }
    }

    fn complete_round(&mut self, now: Instant, output: &mut Output) {
        let Some(result) = (self.round.as_mut())
            .and_then(|(round, _)| round.advance_round(now, &mut output.outbox))
        else {
            return;
        };
        let Some((_, records)) = self.round.take() else {
            return;
        };
        match result {
            Ok(()) => {
                (self.failure, self.warning) = (None, Warning::NotNeeded);
                self.has_had_quorum = true;
                self.backoff.reset();
                self.log.mark_registered(&records);
                // The holders flood a version that only names them. A round for each would add to the load of a failover.
                let has_more = records.len() == MAX_REGISTERED_RECORD_COUNT;
                self.next_round_at = now + UPDATE_INTERVAL * u32::from(!has_more);
                for record in records.into_iter().rev() {
                    output.emit_event(PublisherEvent::Registered(record));
                }
            }
            Err(error) => self.record_failure(now, error),
        }
    }

    fn record_failure(&mut self, now: Instant, error: QuorumError) {
        let delay = self
            .exit_deadline
            .is_none()
            .then(|| self.backoff.draw_delay(&mut self.rng));
        self.next_round_at = now + MIN_RETRY_DELAY + delay.unwrap_or_default();

        self.failure = Some(error);
    }

    fn emit_warning(&mut self, output: &mut Output) {
        self.warning = Warning::Emitted;
        let error = self.failure.unwrap_or(QuorumError::Unreachable);
        output.emit_warning(PublisherWarning::NotRegistered(error));
    }
}
