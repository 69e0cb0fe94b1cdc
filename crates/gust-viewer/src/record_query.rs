//! Reads a channel's broadcast records with a viewer's settings.

use std::time::Duration;

use fastrand::Rng;
use gust_log::ChannelId;
use gust_wire::{ConnectionId, Input, Instant, Network, Outbox, QuorumError, RegistrarRound};

use crate::ViewerConfig;

/// A round that busy or starting relays refused is repeated until this much time has passed.
const RETRY_DURATION: Duration = Duration::from_secs(3);
/// The mean delay before a repetition.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Prepares a read of the records of `channel`, with the introducers, transport and pinning of `config`.
pub fn create_record_round(
    now: Instant,
    config: &ViewerConfig,
    channel: ChannelId,
    rng: &mut Rng,
) -> RegistrarRound {
    let network = Network {
        id: Some(config.network_id),
        authorities: config.authorities.clone(),
        ..Network::default()
    };
    let introducers = (config.known_peers).order_contacts(&config.bootstrap, config.transport, rng);
    let round =
        RegistrarRound::new(now, channel, &network, introducers).with_transport(config.transport);
    match config.is_pinned {
        true => round.with_pinned_relays(),
        false => round,
    }
}

/// A [`RegistrarRound`] that is repeated for 3 s while relays are busy or starting. It dials through its
/// owner's [`Outbox`].
#[derive(Debug)]
pub struct RecordQuery {
    round: RegistrarRound,
    phase: Phase,
    started_at: Instant,
    retry_duration: Duration,
    rng: Rng,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Reading,
    Waiting {
        retry_at: Instant,
        error: QuorumError,
    },
    Finished(Result<(), QuorumError>),
}

impl RecordQuery {
    /// Prepares the query. Nothing is dialled before [`Self::advance_query`].
    pub fn new(now: Instant, config: &ViewerConfig, channel: ChannelId, mut rng: Rng) -> Self {
        Self {
            round: create_record_round(now, config, channel, &mut rng),
            phase: Phase::Reading,
            started_at: now,
            retry_duration: RETRY_DURATION,
            rng,
        }
    }

    /// Repeats the round for `retry_duration` instead of 3 s.
    #[must_use]
    pub fn with_retry_duration(self, retry_duration: Duration) -> Self {
        Self {
            retry_duration,
            ..self
        }
    }

    /// Goes on to further relays of the seeds of `config`. A crowd of viewers does not, since that would add to an outage.
    #[must_use]
    pub fn with_further_seeds(mut self, config: &ViewerConfig) -> Self {
        self.round = (self.round).with_further_seeds(&config.known_peers, &mut self.rng);
        self
    }

    /// Returns the round, which has the records.
    pub fn round(&self) -> &RegistrarRound {
        &self.round
    }

    /// Returns whether a read quorum answered, once the query has ended.
    pub fn result(&self) -> Option<Result<(), QuorumError>> {
        match self.phase {
            Phase::Finished(result) => Some(result),
            Phase::Reading | Phase::Waiting { .. } => None,
        }
    }

    /// Draws the introducers of the next [`Self::restart_query`] from `config`.
    pub fn draw_introducers(&mut self, config: &ViewerConfig) {
        let (peers, rng) = (&config.known_peers, &mut self.rng);
        (self.round).set_introducers(peers.order_contacts(
            &config.bootstrap,
            config.transport,
            rng,
        ));
    }

    /// Reads again. The records are kept, and only new ones are transferred. See [`RegistrarRound::repeat_round`].
    pub fn restart_query(&mut self, now: Instant, outbox: &mut Outbox) {
        match self.phase {
            Phase::Finished(Err(error)) => self.round.repeat_round(now, error, outbox),
            _ => self.round.restart_round(now, outbox),
        }
        (self.phase, self.started_at) = (Phase::Reading, now);
    }

    /// Processes `input`, and returns it if it is for the owner. Call [`Self::advance_query`] afterwards.
    pub fn handle_input(
        &mut self,
        now: Instant,
        input: Input,
        outbox: &mut Outbox,
    ) -> Option<Input> {
        self.round.handle_input(now, input, outbox)
    }

    /// See [`RegistrarRound::handle_partial_frame`].
    pub fn handle_partial_frame(&mut self, now: Instant, connection: ConnectionId) {
        self.round.handle_partial_frame(now, connection);
    }

    /// Does what is due, and returns [`Self::result`].
    pub fn advance_query(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
    ) -> Option<Result<(), QuorumError>> {
        if let Phase::Waiting { retry_at, error } = self.phase
            && now >= retry_at
        {
            self.round.repeat_round(now, error, outbox);
            self.phase = Phase::Reading;
        }
        if matches!(self.phase, Phase::Reading) {
            self.phase = match self.round.advance_round(now, outbox) {
                None => Phase::Reading,
                Some(Err(error))
                    if error.is_transient() && now - self.started_at < self.retry_duration =>
                {
                    let retry_at = now + RETRY_DELAY.mul_f64(0.5 + self.rng.f64());
                    Phase::Waiting { retry_at, error }
                }
                Some(result) => Phase::Finished(result),
            };
        }
        self.result()
    }

    /// Returns when [`Self::advance_query`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.phase {
            Phase::Reading => Some(self.round.poll_timeout()),
            Phase::Waiting { retry_at, .. } => Some(retry_at),
            Phase::Finished(_) => None,
        }
    }

    /// Abandons the query.
    pub fn close_connections(&mut self, now: Instant, outbox: &mut Outbox) {
        self.round.close_connections(now, outbox);
    }
}
