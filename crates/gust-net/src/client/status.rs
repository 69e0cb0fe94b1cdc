//! Queries a channel's verified state.

use std::io;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, MAX_SEQUENCE, RecordKind,
    SAVED_DOMAIN_COUNT,
};
use gust_viewer::fetch::{FetchConfig, StatementExchange};
use gust_viewer::{
    ChannelState, ChannelStatus, StallReason, StatusQuery, ViewerConfig, ViewerWarning,
};
use gust_wire::{KnownPeers, Network};

use super::{DeliveryError, exchange_statements, query_records};
use crate::{Clock, Driver, DriverOptions, SystemClock};
use gust_platform::{generate_seed, generate_short_seed};

/// Each query that says offline takes 2 s, and relays resume a stream within 5 s.
const MAX_QUERY_COUNT: usize = 3;
/// A lost packet delays a handshake by a second.
const MAX_SEARCH_DURATION: Duration = Duration::from_millis(900);
/// A live channel has stored a segment of at most this age in seconds.
const RECENT_SEQUENCE_COUNT: u64 = 5;
/// A live head that has waited longer for the records is queried again, since a raid notice names it.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);

/// Why [`query_status`] has no result.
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
    #[error(transparent)]
    Search(io::Error),
    #[error(
        "cannot tell whether the channel is live: no relay that answered has live video, but too many of its relays are unreachable"
    )]
    SilentRelays(Vec<Advertisement>),
    #[error(
        "cannot tell whether the channel is live: relays store new segments, but none shows live video"
    )]
    NoLiveVideo,
}

/// Returns the verified state of `channel`, without downloading media.
///
/// Fails if the channel seems offline while its broadcast may run on relays that do not answer.
pub async fn query_status(
    config: ViewerConfig,
    channel: ChannelId,
) -> Result<ChannelStatus, StatusError> {
    let query = || query_status_once(config.clone(), channel, DriverOptions::default());
    let config = &config;
    let search = |next_sequence: u64| async move {
        let started_at = SystemClock.now();
        let driver = search_storage(config, channel, StatementExchange::has_quorum).await?;
        let exchange = driver.node();
        if !exchange.has_quorum() {
            return Err(StatusError::SilentRelays(exchange.list_silent_relays()));
        }
        let recent_sequence =
            (exchange.estimate_sequence(started_at)).saturating_sub(RECENT_SEQUENCE_COUNT);
        Ok((
            recent_sequence,
            exchange.count_domains_holding(next_sequence.max(recent_sequence)),
        ))
    };
    confirm_status(query, search).await
}

/// Like [`query_status`], but for a caller that needs only the records or the head: an interruption of 2 s or
/// a partition can give [`ChannelState::Offline`]. It judges the headers by the clock of `options`.
///
/// The few relays that show the state may collude, so the records are also asked of every source.
pub async fn query_status_once(
    config: ViewerConfig,
    channel: ChannelId,
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let timed_status = async {
        let status = query_carriers(config.clone(), channel, &[], options.clone()).await?;
        Ok((status, SystemClock.now().instant))
    };
    let ((status, answered_at), records) =
        tokio::try_join!(timed_status, query_channel_records(&config, channel))?;
    let is_missed = |record: &ControlRecord| match record.key().kind {
        RecordKind::Floor => record.version() > status.revocation_floor,
        RecordKind::Conflict => {
            Some(record.version()) > status.proof.as_ref().map(ConflictProof::lower_serial)
        }
        _ => false,
    };
    let is_stale = status.state == ChannelState::Live
        && SystemClock.now().instant - answered_at > MAX_STATUS_AGE;
    match is_stale || records.iter().any(is_missed) {
        true => query_carriers(config, channel, &records, options).await,
        false => Ok(status),
    }
}

async fn query_channel_records(
    config: &ViewerConfig,
    channel: ChannelId,
) -> Result<Vec<ControlRecord>, StatusError> {
    if config.is_pinned {
        return Ok(Vec::new());
    }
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
    let records = query_records(&network, &[channel.into()]).await;
    Ok(records
        .map_err(StatusError::Unconfirmed)?
        .into_values()
        .collect())
}

/// A query samples the relays, and may meet only those that block `channel`. The storage order then leads
/// to the relays that its publisher uses.
async fn query_carriers(
    config: ViewerConfig,
    channel: ChannelId,
    records: &[ControlRecord],
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let result = run_status_query(config.clone(), channel, records, options.clone()).await;
    if config.is_pinned || !matches!(result, Err(StatusError::Failed(ViewerWarning::NotAdmitted))) {
        return result;
    }
    let is_enough = |exchange: &StatementExchange| {
        exchange.has_quorum() && !exchange.list_substitute_homes().is_empty()
    };
    let driver = search_storage(&config, channel, is_enough).await?;
    let bootstrap = driver.node().list_substitute_homes();
    if bootstrap.is_empty() {
        return result;
    }
    let config = ViewerConfig {
        bootstrap,
        known_peers: KnownPeers::default(),
        is_pinned: true,
        ..config
    };
    run_status_query(config, channel, records, options).await
}

/// Asks the first ranks of `channel` for their newest segments, until `is_enough` holds.
async fn search_storage(
    config: &ViewerConfig,
    channel: ChannelId,
    is_enough: impl FnMut(&StatementExchange) -> bool,
) -> Result<Driver<StatementExchange>, StatusError> {
    let config = FetchConfig::new(config, channel, MAX_SEQUENCE..=MAX_SEQUENCE);
    (exchange_statements(config, Vec::new(), is_enough).await).map_err(StatusError::Search)
}

async fn run_status_query(
    config: ViewerConfig,
    channel: ChannelId,
    records: &[ControlRecord],
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let query = StatusQuery::with_records(
        options.clock.now(),
        config,
        channel,
        records,
        generate_seed()?,
    );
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

/// Repeats a `query` that says offline while the search for a quorum suggests that a partition has just
/// healed: it took long, or a relay has stored a recent segment beyond the head. Also repeats it while the
/// head of an unfinished broadcast is as recent as that of a live one.
///
/// `search` takes the sequence after the head. It returns the lowest recent sequence by the relays' clocks, and
/// the number of domains that hold a recent segment beyond the head.
async fn confirm_status<Query, Search>(
    query: impl Fn() -> Query,
    search: impl Fn(u64) -> Search,
) -> Result<ChannelStatus, StatusError>
where
    Query: Future<Output = Result<ChannelStatus, StatusError>>,
    Search: Future<Output = Result<(u64, usize), StatusError>>,
{
    for query_count in 1..=MAX_QUERY_COUNT {
        let status = query().await?;
        if status.state != ChannelState::Offline || status.reason == Some(StallReason::Retired) {
            return Ok(status);
        }
        let next_sequence = (status.head.as_ref()).map_or(0, |head| head.position.sequence + 1);
        let searched_at = SystemClock.now().instant;
        let (recent_sequence, domain_count) = search(next_sequence).await?;
        let search_duration = SystemClock.now().instant - searched_at;
        let has_flowing_headers = matches!(
            status.reason,
            Some(StallReason::Delayed | StallReason::EncoderStopped)
        );
        let is_interrupted =
            status.reason == Some(StallReason::StreamerOffline) && next_sequence > recent_sequence;
        if is_interrupted && query_count < MAX_QUERY_COUNT {
            continue;
        }
        // Claims are unsigned, so those of a minority only cost time.
        if has_flowing_headers
            || domain_count == 0 && (query_count > 1 || search_duration < MAX_SEARCH_DURATION)
            || domain_count < SAVED_DOMAIN_COUNT && query_count == MAX_QUERY_COUNT
        {
            return Ok(status);
        }
    }
    Err(StatusError::NoLiveVideo)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use gust_log::fixtures::{create_session_key, create_stream, derive_key};
    use gust_log::{ChannelVerifier, VerifiedHeader};

    use super::*;

    /// The relays' time, far behind the local clock.
    const RELAY_SEQUENCE: u64 = 1_000_000;

    /// Returns the state of a channel whose first `offline_count` queries say offline.
    async fn confirm_state(
        offline_count: usize,
        search_duration: Duration,
        domain_count: usize,
    ) -> Option<ChannelState> {
        confirm_state_with_head(offline_count, search_duration, domain_count, None).await
    }

    async fn confirm_state_with_head(
        offline_count: usize,
        search_duration: Duration,
        domain_count: usize,
        head: Option<VerifiedHeader>,
    ) -> Option<ChannelState> {
        let query_count = Cell::new(0);
        let query = || async {
            let is_offline = query_count.replace(query_count.get() + 1) < offline_count;
            Ok(ChannelStatus {
                state: if is_offline {
                    ChannelState::Offline
                } else {
                    ChannelState::Live
                },
                reason: is_offline.then_some(StallReason::StreamerOffline),
                available_range: None,
                head: head.clone(),
                profile: Default::default(),
                renditions: Vec::new(),
                revocation_floor: 0,
                proof: None,
            })
        };
        let search = |_| async {
            tokio::time::sleep(search_duration).await;
            Ok((RELAY_SEQUENCE - RECENT_SEQUENCE_COUNT, domain_count))
        };
        Some(confirm_status(query, search).await.ok()?.state)
    }

    #[tokio::test]
    async fn interruption_of_under_five_seconds_is_not_offline() {
        for (age_seconds, offline_count, expected) in [
            (2, 2, ChannelState::Live),
            (2, 3, ChannelState::Offline),
            (7, 1, ChannelState::Offline),
        ] {
            let sequence = RELAY_SEQUENCE - age_seconds;
            let key = create_session_key(&derive_key("channel", 0), 1, sequence..=sequence);
            let header = create_stream(&key, sequence..=sequence, 0).remove(0).header;
            let head = ChannelVerifier::new(header.channel)
                .verify_header(header)
                .unwrap();
            let state = confirm_state_with_head(offline_count, Duration::ZERO, 0, Some(head));
            assert_eq!(state.await, Some(expected));
        }
    }

    #[tokio::test]
    async fn answer_from_before_the_end_of_a_partition_is_not_confirmed() {
        let (live, offline) = (Some(ChannelState::Live), Some(ChannelState::Offline));
        assert_eq!(confirm_state(1, MAX_SEARCH_DURATION, 0).await, live);
        assert_eq!(confirm_state(2, Duration::ZERO, 1).await, live);
        for (domain_count, expected) in [(0, offline), (2, offline), (3, None)] {
            assert_eq!(
                confirm_state(9, Duration::ZERO, domain_count).await,
                expected
            );
        }
    }
}
