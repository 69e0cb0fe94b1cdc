//! A fetch's reads of the channel's records with a quorum.

use std::time::Duration;

use fastrand::Rng;
use gust_wire::{
    ConnectionId, Input, Instant, Outbox, QuorumError, RegistrarRefusal, RegistrarRound,
};

use super::types::{FetchConfig, FetchMode};
use crate::{RecordQuery, ViewerConfig};

/// The delay before a failed read is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct QuorumRead {
    /// Absent until the first read.
    query: Option<Box<RecordQuery>>,
    state: ReadState,
    /// Relays that the owner trusts as much as a quorum have sent every record up to this sequence.
    flood_sequence: Option<u64>,
    /// How long the first answer of the first read took.
    answer_delay: Option<Duration>,
    rng: Rng,
}

#[derive(Clone, Copy, Debug)]
enum ReadState {
    Unrequested,
    Awaited {
        started_at: Instant,
    },
    Confirmed {
        started_at: Instant,
    },
    Failed {
        ended_at: Instant,
        error: QuorumError,
    },
    /// Nothing waits for it.
    Retrying {
        started_at: Instant,
        error: QuorumError,
    },
}

impl QuorumRead {
    pub fn new(seed: u64) -> Self {
        Self {
            query: None,
            state: ReadState::Unrequested,
            flood_sequence: None,
            answer_delay: None,
            rng: Rng::with_seed(seed).fork(),
        }
    }

    pub fn is_requested(&self) -> bool {
        !matches!(self.state, ReadState::Unrequested)
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, ReadState::Awaited { .. })
    }

    pub fn round(&self) -> Option<&RegistrarRound> {
        Some(self.query.as_ref()?.round())
    }

    pub fn answer_delay(&self) -> Option<Duration> {
        self.answer_delay
    }

    /// Returns when the latest read began, if it has reached a quorum.
    pub fn confirmed_at(&self) -> Option<Instant> {
        match self.state {
            ReadState::Confirmed { started_at } => Some(started_at),
            _ => None,
        }
    }

    /// Returns why the latest read that ended had no quorum.
    pub fn error(&self) -> Option<QuorumError> {
        match self.state {
            ReadState::Failed { error, .. } | ReadState::Retrying { error, .. } => Some(error),
            _ => None,
        }
    }

    /// Returns whether the latest read failed, and another could succeed.
    pub fn can_retry(&self) -> bool {
        self.error().is_some_and(|error| {
            !matches!(
                error,
                QuorumError::Pinned | QuorumError::Refused(RegistrarRefusal::NotAdmitted)
            )
        })
    }

    /// Returns whether no registered broadcast that has `sequence` can be unknown.
    pub fn covers_sequence(&self, sequence: u64) -> bool {
        self.confirmed_at().is_some() || self.flood_sequence >= Some(sequence)
    }

    /// Returns whether `sequence` is the highest so far.
    pub fn accept_flood_read(&mut self, sequence: u64) -> bool {
        let is_higher = self.flood_sequence < Some(sequence);
        self.flood_sequence = self.flood_sequence.max(Some(sequence));
        is_higher
    }

    /// Starts a read, unless one is running. The relay of a pinned fetch could forge every answer.
    pub fn start_read(&mut self, now: Instant, config: &FetchConfig, outbox: &mut Outbox) {
        let started_at = match (self.state, &mut self.query) {
            _ if config.is_pinned => {
                let error = QuorumError::Pinned;
                self.state = ReadState::Failed {
                    ended_at: now,
                    error,
                };
                return;
            }
            (ReadState::Awaited { started_at } | ReadState::Retrying { started_at, .. }, _) => {
                started_at
            }
            (_, Some(query)) => {
                query.restart_query(now, outbox);
                now
            }
            (_, None) => {
                let viewer = config.to_viewer_config();
                let mut query = RecordQuery::new(now, &viewer, config.channel, self.rng.fork());
                if config.mode != FetchMode::Playback {
                    query = query.with_further_seeds(&viewer);
                }
                self.query = Some(Box::new(query));
                now
            }
        };
        self.state = ReadState::Awaited { started_at };
    }

    /// Draws new introducers from `config` if the latest read has failed. The old ones may all collude or have left.
    pub fn replace_failed_introducers(&mut self, config: &ViewerConfig) {
        if let (ReadState::Failed { .. }, Some(query)) = (self.state, &mut self.query) {
            query.draw_introducers(config);
        }
    }

    /// Repeats a failed read in the background.
    pub fn retry_read(&mut self, now: Instant, outbox: &mut Outbox) {
        if let ReadState::Failed { ended_at, error } = self.state
            && now >= ended_at + RETRY_DELAY
            && self.can_retry()
            && let Some(query) = &mut self.query
        {
            query.restart_query(now, outbox);
            self.state = ReadState::Retrying {
                started_at: now,
                error,
            };
        }
    }

    /// Does what is due, and returns whether a read has ended.
    pub fn advance_read(&mut self, now: Instant, outbox: &mut Outbox) -> bool {
        let (
            ReadState::Awaited { started_at } | ReadState::Retrying { started_at, .. },
            Some(query),
        ) = (self.state, &mut self.query)
        else {
            return false;
        };
        if query.round().count_answers() > 0 {
            self.answer_delay.get_or_insert(now - started_at);
        }
        self.state = match query.advance_query(now, outbox) {
            None => return false,
            Some(Ok(())) => ReadState::Confirmed {
                started_at: started_at.min(query.round().started_at()),
            },
            Some(Err(error)) => ReadState::Failed {
                ended_at: now,
                error,
            },
        };
        true
    }

    /// Returns `input` if it is not for the read.
    pub fn handle_input(
        &mut self,
        now: Instant,
        input: Input,
        outbox: &mut Outbox,
    ) -> Option<Input> {
        match &mut self.query {
            Some(query) => query.handle_input(now, input, outbox),
            None => Some(input),
        }
    }

    pub fn handle_partial_frame(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(query) = &mut self.query {
            query.handle_partial_frame(now, connection);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.query.as_ref()?.poll_timeout()
    }

    pub fn close(&mut self, now: Instant, outbox: &mut Outbox) {
        if let Some(mut query) = self.query.take() {
            query.close_connections(now, outbox);
        }
    }
}
