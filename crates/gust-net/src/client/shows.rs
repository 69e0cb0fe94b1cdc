//! Reads a channel's broadcast records with a quorum.

use std::io;
use std::time::Duration;

use gust_log::{ChannelId, Show};
use gust_platform::generate_short_seed;
use gust_viewer::ViewerConfig;
use gust_wire::{
    Command, Input, Instant, Network, Node, Now, Outbox, QuorumError, RegistrarRefusal,
    RegistrarRound,
};

use crate::{Driver, DriverOptions};

/// A round that busy or starting relays refused is repeated until this much time has passed.
const RETRY_DURATION: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A channel's retained shows.
#[derive(Clone, Debug)]
pub struct ShowListing {
    /// Newest first.
    pub shows: Vec<Show>,
    /// `Ok` if a read quorum answered, so that no registered show is missing.
    pub confirmation: Result<(), QuorumError>,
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
    Unreachable(super::DeliveryError),
}

/// Returns the shows of `channel` whose records the relays retain.
pub async fn query_shows(
    config: &ViewerConfig,
    channel: ChannelId,
) -> Result<ShowListing, ShowsError> {
    let mut rng = fastrand::Rng::with_seed(generate_short_seed()?);
    let network = Network {
        id: Some(config.network_id),
        authorities: config.authorities.clone(),
        ..Network::default()
    };
    let options = DriverOptions::default();
    let started_at = options.clock.now().instant;
    loop {
        let introducers =
            (config.known_peers).order_contacts(&config.bootstrap, config.transport, &mut rng);
        let mut round =
            RegistrarRound::new(options.clock.now().instant, channel, &network, introducers);
        if config.is_pinned {
            round = round.with_only_introducers();
        }
        let query = ShowQuery {
            round,
            result: None,
            outbox: Outbox::default(),
        };
        let mut driver = Driver::new(query, options.clone());
        let confirmation = loop {
            match driver.node().result {
                Some(result) => break result,
                None => driver.step().await,
            }
        };
        let round = &driver.node().round;
        match confirmation {
            Err(QuorumError::Refused(RegistrarRefusal::NotAdmitted)) => {
                return Err(ShowsError::NotAdmitted);
            }
            Err(QuorumError::Refused(_)) if driver.now().instant - started_at < RETRY_DURATION => {
                gust_transport::sleep(RETRY_DELAY.mul_f64(0.5 + rng.f64())).await
            }
            Err(QuorumError::Refused(RegistrarRefusal::Overloaded))
                if round.count_answers() == 0 =>
            {
                return Err(ShowsError::Unreachable(super::DeliveryError::Busy));
            }
            Err(_) if round.count_answers() == 0 => {
                return Err(ShowsError::Unreachable(super::submit::explain_unreachable(
                    &driver,
                )));
            }
            _ => {
                let shows = round.records().list_shows(round.control().floor());
                // One relay can claim to be the only registrar.
                let confirmation = if config.is_pinned {
                    Err(QuorumError::Unreachable)
                } else {
                    confirmation
                };
                return Ok(ShowListing {
                    shows,
                    confirmation,
                });
            }
        }
    }
}

struct ShowQuery {
    round: RegistrarRound,
    result: Option<Result<(), QuorumError>>,
    outbox: Outbox,
}

impl Node for ShowQuery {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.round
            .handle_input(now.instant, input, &mut self.outbox);
        self.handle_timeout(now);
    }

    fn handle_timeout(&mut self, now: Now) {
        if self.result.is_none() {
            self.result = self.round.advance_round(now.instant, &mut self.outbox);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.result.is_none().then(|| self.round.poll_timeout())
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
