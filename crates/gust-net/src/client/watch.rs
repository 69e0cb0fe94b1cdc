//! Watches a channel.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, Manifest, Rejection, Show};
use gust_viewer::{
    AvailableRange, RenditionChoice, StallReason, StartAt, Viewer, ViewerConfig, ViewerEvent,
    ViewerState,
};
use gust_wire::Network;

use super::PeerCache;
use super::peers::SeedRefresh;
use crate::{ConnectionFailure, Driver, DriverOptions};
use gust_platform::generate_seed;
use gust_transport::BootClock;

/// Queued events are returned for at most this long before the connections are read again.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for the relays to confirm a stopped output. It is well below a service manager's timeout.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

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

    /// Ends the output before a signed end, and returns within about 5 s whether it is known to lack no saved video.
    pub async fn stop_output(&mut self) -> bool {
        let now = self.driver.now();
        self.driver.node_mut().stop_output(now);
        loop {
            let confirmation = self.driver.node().get_confirmation();
            if confirmation.is_some()
                || self.driver.now().instant - now.instant >= CONFIRMATION_TIMEOUT
            {
                return confirmation == Some(true);
            }
            self.driver.step().await;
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

    /// See [`Viewer::list_shows`].
    pub fn list_shows(&self) -> Option<Vec<Show>> {
        self.driver.node().list_shows()
    }

    /// Returns the age of the media on display.
    pub fn lag_ms(&self) -> Option<u64> {
        self.driver.node().lag_ms(self.driver.now())
    }

    /// Returns the latest connection failure, which explains [`gust_viewer::ViewerWarning::Unreachable`].
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.driver.last_failure()
    }
}
