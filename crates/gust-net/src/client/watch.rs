//! Watches a channel, or queries its state.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, Manifest, RecordKind, Rejection,
};
use gust_viewer::{
    AvailableRange, ChannelStatus, RenditionChoice, StallReason, StartAt, StatusQuery, Viewer,
    ViewerConfig, ViewerEvent, ViewerState, ViewerWarning,
};
use gust_wire::Network;

use super::peers::SeedRefresh;
use super::{DeliveryError, PeerCache, query_records};
use crate::clock::BootClock;
use crate::random::{generate_seed, generate_short_seed};
use crate::{ConnectionFailure, Driver, DriverOptions};

/// Queued events are returned for at most this long before the connections are read again.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A live head that has waited longer for the records is queried again, since a raid notice names it.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);

/// Watches one channel at a time, and yields its verified parts in order.
///
/// A watcher spawns no task: its connections make progress only while [`Watcher::next_event`] is
/// being awaited. A consumer that cannot take more media calls [`Watcher::set_paused`] and keeps
/// awaiting events, so that it still learns of revocations.
///
/// ```no_run
/// use gust_net::client::{Watcher, discover_peers};
/// use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
///
/// # async fn run(link: gust_wire::ShareLink) -> std::io::Result<()> {
/// let mut config = ViewerConfig::new(&link.network);
/// config.known_peers = discover_peers(&link.network, None).await;
/// let mut watcher = Watcher::new(config)?;
/// watcher.watch(link.channel, StartAt::Live);
/// loop {
///     match watcher.next_event().await {
///         ViewerEvent::Play(play) => println!("{} verified bytes", play.part.payload.len()),
///         ViewerEvent::State(ViewerState::Ended) => return Ok(()),
///         _ => {}
///     }
/// }
/// # }
/// ```
pub struct Watcher {
    driver: Driver<Viewer>,
    peer_cache: Option<PeerCache>,
    polled_at: gust_wire::Instant,
    seed_refresh: Option<SeedRefresh>,
}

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
}

impl Watcher {
    /// Creates an idle watcher. Fails only if the system's random source does.
    pub fn new(config: ViewerConfig) -> io::Result<Self> {
        let options = DriverOptions {
            clock: Arc::new(BootClock),
            ..DriverOptions::default()
        };
        Self::with_options(config, options)
    }

    /// Like [`Watcher::new`], with another clock or dialer.
    pub fn with_options(config: ViewerConfig, options: DriverOptions) -> io::Result<Self> {
        let driver = Driver::new(Viewer::new(config, generate_seed()?), options);
        Ok(Self {
            polled_at: driver.now().instant,
            driver,
            peer_cache: None,
            seed_refresh: None,
        })
    }

    /// Saves the relays that the watcher finds in `cache`.
    pub fn set_peer_cache(&mut self, cache: PeerCache) {
        self.peer_cache = Some(cache);
    }

    /// Resolves the seeds of `network` again, in a task, whenever no relay is reachable.
    pub fn enable_seed_refresh(&mut self, network: Network) {
        self.seed_refresh = Some(SeedRefresh::new(network));
    }

    /// See [`Viewer::restore_record`].
    pub fn restore_record(&mut self, record: &ControlRecord) -> Result<(), Rejection> {
        self.driver.node_mut().restore_record(record)
    }

    /// Starts a session, ending the current one. Connections and revocation state are kept.
    pub fn watch(&mut self, channel: ChannelId, start: StartAt) {
        let now = self.driver.now();
        self.driver.node_mut().watch(now, channel, start);
    }

    /// Performs I/O until there is an event. Cancel-safe.
    pub async fn next_event(&mut self) -> ViewerEvent {
        // A revocation may have arrived while the application consumed the previous part.
        if self.driver.now().instant - self.polled_at >= MAX_POLL_INTERVAL {
            // The runtime updates the readiness of sockets only while no task runs.
            tokio::task::yield_now().await;
            poll_fn(|context| Poll::Ready(pin!(self.driver.step()).poll(context).is_ready())).await;
            self.polled_at = self.driver.now().instant;
        }
        loop {
            if let Some(cache) = &self.peer_cache
                && let Some(sample) = self.driver.node_mut().take_peer_sample()
            {
                cache.save_sample(&sample);
            }
            if self.stall_reason() == Some(StallReason::Unreachable)
                && let Some(peers) = self.seed_refresh.as_mut().and_then(SeedRefresh::poll_peers)
            {
                self.driver.node_mut().add_known_peers(peers);
            }
            if let Some(event) = self.driver.node_mut().poll_event() {
                return event;
            }
            self.driver.step().await;
            self.polled_at = self.driver.now().instant;
        }
    }

    /// See [`Viewer::set_paused`].
    pub fn set_paused(&mut self, is_paused: bool) {
        let now = self.driver.now();
        self.driver.node_mut().set_paused(now, is_paused);
    }

    /// See [`Viewer::handle_displayed`].
    pub fn report_displayed(&mut self, capture_time_ms: u64) {
        let now = self.driver.now();
        self.driver
            .node_mut()
            .handle_displayed(now, capture_time_ms);
    }

    /// Returns the state of the current session.
    pub fn state(&self) -> ViewerState {
        self.driver.node().state()
    }

    /// See [`Viewer::set_rendition`].
    pub fn set_rendition(&mut self, choice: RenditionChoice) {
        let now = self.driver.now();
        self.driver.node_mut().set_rendition(now, choice);
    }

    /// See [`Viewer::manifest`].
    pub fn manifest(&self) -> Option<&Manifest> {
        self.driver.node().manifest()
    }

    /// See [`Viewer::stall_reason`].
    pub fn stall_reason(&self) -> Option<StallReason> {
        self.driver.node().stall_reason()
    }

    /// See [`Viewer::available_range`].
    pub fn available_range(&self) -> Option<AvailableRange> {
        self.driver.node().available_range()
    }

    /// See [`Viewer::has_silent_relay`].
    pub fn has_silent_relay(&self) -> bool {
        self.driver.node().has_silent_relay(self.driver.now())
    }

    /// See [`Viewer::silent_holders`].
    pub fn silent_holders(&self) -> &[Advertisement] {
        self.driver.node().silent_holders()
    }

    /// Returns the age of the media on display.
    pub fn lag_ms(&self) -> Option<u64> {
        self.driver.node().lag_ms(self.driver.now())
    }

    /// Returns the latest connection failure, which explains [`ViewerWarning::Unreachable`].
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.driver.last_failure()
    }
}

/// Returns the verified state of `channel`, without downloading media.
///
/// The few relays that show the state may collude, so the records are also asked of every source.
pub async fn query_status(
    config: ViewerConfig,
    channel: ChannelId,
) -> Result<ChannelStatus, StatusError> {
    query_status_with_options(config, channel, DriverOptions::default()).await
}

/// Like [`query_status`], and judges the channel's headers by the clock of `options`.
pub async fn query_status_with_options(
    config: ViewerConfig,
    channel: ChannelId,
    options: DriverOptions,
) -> Result<ChannelStatus, StatusError> {
    let timed_status = async {
        let status = run_status_query(config.clone(), channel, &[], options.clone()).await?;
        Ok((status, tokio::time::Instant::now()))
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
    let is_stale =
        status.state == gust_viewer::ChannelState::Live && answered_at.elapsed() > MAX_STATUS_AGE;
    match is_stale || records.iter().any(is_missed) {
        true => run_status_query(config, channel, &records, options).await,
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
