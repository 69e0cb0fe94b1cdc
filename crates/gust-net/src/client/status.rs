//! Queries a channel's verified state.

use std::io;

use gust_log::{ChannelId, ControlRecord, PublicKey};
use gust_platform::{generate_seed, generate_short_seed};
use gust_viewer::{
    ChannelStatus, StallReason, StatusDoubt, StatusQuery, ViewerConfig, ViewerWarning,
};
use gust_wire::{Contact, KnownPeers, Network};

use super::{DeliveryError, query_records};
use crate::{Driver, DriverOptions};

/// Why [`query_status`] has no confirmed result.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum StatusError {
    #[error("cannot read the system's random source")]
    Random(#[from] io::Error),
    #[error("no relay of the network is reachable; the last failure was {0}")]
    Unreachable(String),
    #[error(transparent)]
    Failed(ViewerWarning),
    #[error("cannot check for a revocation: {0}")]
    Unconfirmed(DeliveryError),
    #[error("no relay shows live video, but {doubt}")]
    UnconfirmedOffline {
        status: Box<ChannelStatus>,
        doubt: StatusDoubt,
    },
}

/// Returns the verified state of `channel`, without downloading media.
///
/// Fails with [`StatusError::UnconfirmedOffline`] if the channel seems offline and no signed statement says so.
pub async fn query_status(
    config: ViewerConfig,
    channel: ChannelId,
) -> Result<ChannelStatus, StatusError> {
    let options = DriverOptions::default();
    let query = StatusQuery::new(
        options.clock.now(),
        config.clone(),
        channel,
        generate_seed()?,
    );
    let status = run_query(query, options.clone()).await?;
    let status = check_answered(ask_holders(status, &config, channel, options).await?)?;
    match status.confirmation {
        Ok(()) => Ok(status),
        Err(doubt) => Err(StatusError::UnconfirmedOffline {
            status: Box::new(status),
            doubt,
        }),
    }
}

/// Like [`query_status`], but for a caller that needs only the revocations or the head: an unconfirmed state is
/// no error. It judges the headers by the clock of `options`.
///
/// It needs no read quorum, so the floor and proof are also asked of every source of relays.
pub async fn query_status_once(
    config: ViewerConfig,
    channel: ChannelId,
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let records = match config.is_pinned {
        true => Vec::new(),
        false => query_subjects(&config, &[channel.into()]).await?,
    };
    let (now, seed) = (options.clock.now(), generate_seed()?);
    let query = StatusQuery::with_records(now, config.clone(), channel, &records, seed).with_head();
    let status = run_query(query, options.clone()).await?;
    check_answered(ask_holders(status, &config, channel, options).await?)
}

/// Relays that refuse to deliver the channel show nothing about it, not even an unconfirmed state.
fn check_answered(status: ChannelStatus) -> Result<ChannelStatus, StatusError> {
    match status.reason {
        Some(StallReason::NotAdmitted) => Err(StatusError::Failed(ViewerWarning::NotAdmitted)),
        Some(StallReason::RelaysBusy) => Err(StatusError::Failed(ViewerWarning::Busy)),
        _ => Ok(status),
    }
}

async fn query_subjects(
    config: &ViewerConfig,
    subjects: &[PublicKey],
) -> Result<Vec<ControlRecord>, StatusError> {
    let mut rng = fastrand::Rng::with_seed(generate_short_seed()?);
    let network = Network {
        id: Some(config.network_id),
        authorities: config.authorities.clone(),
        bootstrap: (config.known_peers).order_contacts(
            &config.bootstrap,
            config.transport,
            &mut rng,
        ),
        ..Network::default()
    };
    let records = query_records(&network, subjects).await;
    Ok(Vec::from_iter(
        records.map_err(StatusError::Unconfirmed)?.into_values(),
    ))
}

/// A query samples the relays, and may meet only those that block `channel` or are busy. If its `status` therefore
/// has no head, the relays that the newest record names are asked.
async fn ask_holders(
    status: ChannelStatus,
    config: &ViewerConfig,
    channel: ChannelId,
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let is_needed = status.head.is_none()
        && match status.reason {
            Some(StallReason::NotAdmitted) => true,
            Some(StallReason::Revoked) => false,
            _ => status.confirmation == Err(StatusDoubt::OpenShow),
        };
    let newest = (status.show.as_ref()).and_then(|show| show.broadcasts().last());
    let Some(newest) = newest.filter(|_| is_needed) else {
        return Ok(status);
    };
    let holders = newest.record.holders.iter().map(|&id| id.into());
    let subjects = Vec::from_iter(holders.chain([channel.into()]));
    let Ok(records) = query_subjects(config, &subjects).await else {
        return Ok(status);
    };
    let bootstrap = records.iter().filter_map(|record| match record {
        ControlRecord::Advertisement(relay) => Contact::from_advertisement(relay, config.transport),
        _ => None,
    });
    let config = ViewerConfig {
        bootstrap: bootstrap.collect(),
        known_peers: KnownPeers::default(),
        is_pinned: true,
        ..config.clone()
    };
    let (now, seed) = (options.clock.now(), generate_seed()?);
    let query = StatusQuery::with_records(now, config, channel, &records, seed).with_head();
    Ok(match run_query(query, options).await {
        Ok(other) if other.revocation_floor >= status.revocation_floor => ChannelStatus {
            confirmation: other.confirmation.or(status.confirmation),
            quorum: status.quorum,
            ..other
        },
        _ => status,
    })
}

async fn run_query(
    query: StatusQuery,
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let mut driver = Driver::new(query, options).with_priority();
    loop {
        driver.step().await;
        match (driver.node_mut().poll_result(), driver.last_failure()) {
            (None, _) => {}
            (Some(Err(ViewerWarning::Unreachable)), Some(failure)) => {
                return Err(StatusError::Unreachable(failure.to_string()));
            }
            (Some(result), _) => return result.map_err(StatusError::Failed),
        }
    }
}
