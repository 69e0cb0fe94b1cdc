//! Takes a running relay out of its network.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use gust_log::{ControlRecord, RelayLease};
use gust_net::client::{DeliveryError, submit_record};
use gust_transport::DriverOptions;
use tokio::time::Instant;

use super::doctor::probe::fetch_readiness;
use super::health::Problem;
use super::{RelayConfig, RelayError, RelayIdentity};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Time in which a departure that three domains hold reaches the relay itself.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a relay has not left its network.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum LeaveError {
    #[error(transparent)]
    Relay(#[from] RelayError),
    #[error(
        "the relay does not answer at admin_listen = \"{address}\" ({error}); it must run to hand its video over"
    )]
    NotRunning {
        address: SocketAddr,
        error: io::Error,
    },
    #[error("the departure is not confirmed: {0}")]
    NotConfirmed(#[from] DeliveryError),
    #[error(
        "the relay is not leaving: it is cut off, or has restarted and joined again; repeat the command"
    )]
    NotLeaving,
}

/// Signs the departure of the running relay of `config`, and calls `on_confirmed` once relays in three
/// domains hold it. Returns when the relay has handed its saved video over.
pub async fn leave_network(
    config: &RelayConfig,
    on_confirmed: impl FnOnce(),
) -> Result<(), LeaveError> {
    config.validate()?;
    let mut identity = RelayIdentity::load(config)?;
    let address = config.admin_listen;
    let fetch_problems = async || {
        (fetch_readiness(address).await).map_err(|error| LeaveError::NotRunning { address, error })
    };
    fetch_problems().await?;
    let seeded_contacts = identity.resolve_seeds().await;
    identity.network.bootstrap.extend(seeded_contacts);
    let options = DriverOptions::default();
    let departure = RelayLease::sign_departure(&identity.key, options.clock.now().unix_ms);
    submit_record(
        &identity.network,
        ControlRecord::Lease(departure),
        options,
        drop,
    )
    .await?;
    on_confirmed();
    let mut deadline = Instant::now() + PROPAGATION_TIMEOUT;
    loop {
        let problems = fetch_problems().await?;
        if Problem::Departed.is_listed_in(&problems) {
            return Ok(());
        } else if Problem::Leaving.is_listed_in(&problems) {
            deadline = Instant::now() + PROPAGATION_TIMEOUT;
        } else if Instant::now() >= deadline {
            return Err(LeaveError::NotLeaving);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
