//! Reads a channel's broadcast records with a quorum.

use std::io;

use gust_log::{ChannelId, Show};
use gust_platform::generate_short_seed;
use gust_viewer::{RecordQuery, ViewerConfig};
use gust_wire::{
    Command, ConnectionId, Input, Instant, Node, Now, Outbox, QuorumError, RegistrarRefusal,
};

use super::DeliveryError;
use super::submit::explain_unreachable;
use crate::{Driver, DriverOptions};

/// A channel's retained shows.
#[derive(Clone, Debug)]
pub struct ShowListing {
    /// Newest first.
    pub shows: Vec<Show>,
    /// `Ok` if a read quorum answered, so that no registered show is missing.
    pub confirmation: Result<(), QuorumError>,
    /// The channel has as many records as relays keep, so earlier shows may be missing even with a quorum.
    pub is_truncated: bool,
}

/// Why no relay listed a channel's shows.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ShowsError {
    #[error("cannot read the system's random source")]
    Random(#[from] io::Error),
    #[error("the network does not admit this channel")]
    NotAdmitted,
    #[error(transparent)]
    Unreachable(DeliveryError),
}

/// Returns the shows of `channel` whose records the relays retain.
pub async fn query_shows(
    config: &ViewerConfig,
    channel: ChannelId,
) -> Result<ShowListing, ShowsError> {
    let rng = fastrand::Rng::with_seed(generate_short_seed()?);
    let options = DriverOptions::default();
    let node = ShowQuery {
        query: RecordQuery::new(options.clock.now().instant, config, channel, rng)
            .with_further_seeds(config),
        outbox: Outbox::default(),
    };
    let mut driver = Driver::new(node, options).with_priority();
    let confirmation = loop {
        match driver.node().query.result() {
            Some(result) => break result,
            None => driver.step().await,
        }
    };
    let round = driver.node().query.round();
    let mut control = round.control().clone();
    for record in &config.records {
        // The others are invalid, or concern other channels.
        let _ = control.apply_record(record);
    }
    match (confirmation, round.count_answers()) {
        (Err(QuorumError::Refused(RegistrarRefusal::NotAdmitted)), _) => {
            Err(ShowsError::NotAdmitted)
        }
        (Err(QuorumError::Refused(RegistrarRefusal::Overloaded)), 0) => {
            Err(ShowsError::Unreachable(DeliveryError::Busy))
        }
        (_, 0) => Err(ShowsError::Unreachable(explain_unreachable(&driver))),
        _ => Ok(ShowListing {
            shows: round.records().list_shows(control.floor()),
            confirmation,
            is_truncated: round.records().may_lack_records(round.control().floor()),
        }),
    }
}

struct ShowQuery {
    query: RecordQuery,
    outbox: Outbox,
}

impl Node for ShowQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        (self.query).handle_input(now.instant, input, &mut self.outbox);
        self.handle_timeout(now);
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, _byte_count: usize) {
        self.query.handle_partial_frame(now.instant, connection);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.query.advance_query(now.instant, &mut self.outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.query.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
