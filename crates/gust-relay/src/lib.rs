//! A complete relay: configuration, stores, listeners and the admin server.
//!
//! [`server::Server`] runs the state machine of `gust-swarm` on all cores.

mod acme;
mod acme_cache;
mod admin;
mod browser_tls;
mod certificate_expiry;
mod config;
mod doctor;
mod health;
mod host;
mod http;
mod identity;
mod init;
mod leave;
mod limits;
mod marker;
mod memory_monitor;
mod reload;
mod reloadable;
pub mod schedule;
mod seeds;
pub mod server;
mod sockets;
mod store_thread;
mod traffic_quota;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use gust_log::RelayId;
use gust_store::{
    BroadcastStore, ControlStore, ControlStoreError, FileSystem, OsFileSystem, SegmentStoreError,
    StoreOptions,
};
use gust_swarm::Relay;
use gust_swarm::archive::DiskError;
use gust_swarm::control::RecordSet;
use gust_transport::{Clock, SystemClock};
use gust_wire::Contact;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

pub use config::{BrowserConfig, ChannelsConfig, LimitsConfig, RelayConfig};
pub use doctor::{Finding, Verdict, diagnose_relay};
pub use host::{RecordObserver, RelayHost, RelayNode};
pub use http::{require_local_host, serve_http, serve_http_with_limit};
pub use identity::RelayIdentity;
pub use init::initialize_relay;
pub use leave::{LeaveError, LeaveProgress, leave_network};
pub use limits::raise_connection_limit;

use crate::server::{Server, ServerOptions};
use gust_net::files::FileError;
use host::HostStatus;
use reload::Reloader;
use sockets::Sockets;
use traffic_quota::TrafficQuota;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Why a relay cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum RelayError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("invalid relay configuration: {0}")]
    Config(String),
    #[error("the certificate {} {problem}; ask the network's authority to certify relay {id}", path.display())]
    Certificate {
        path: PathBuf,
        problem: String,
        id: RelayId,
    },
    #[error(
        "the data directory {} holds shows of another network; restore that network's file, or set data_directory to an empty directory",
        .0.display()
    )]
    OtherNetwork(PathBuf),
    #[error("cannot use the PEM file {}: {problem}", path.display())]
    Pem { path: PathBuf, problem: String },
    #[error(transparent)]
    ControlStore(#[from] ControlStoreError),
    #[error(transparent)]
    BroadcastStore(#[from] gust_store::BroadcastStoreError),
    #[error(transparent)]
    SegmentStore(#[from] SegmentStoreError),
    #[error("{operation}: {error}")]
    Io { operation: String, error: io::Error },
}

impl RelayError {
    fn wrap_io(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Io {
            operation: operation.into(),
            error,
        }
    }

    fn wrap_bind(key: &str, address: SocketAddr) -> impl FnOnce(io::Error) -> Self {
        Self::wrap_io(format!("cannot bind {key} = \"{address}\""))
    }
}

/// The addresses of a running relay. `gust relay run` prints them as one line of JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayAddresses {
    /// The relay's ID.
    pub id: RelayId,
    /// The advertised `host:port` of the TLS listener, or `0.0.0.0:0` if the relay learns it.
    pub address: Arc<str>,
    /// The port that the relay advertises at the IP address that it learns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub learned_port: Option<u16>,
    /// The bound address of the admin server.
    pub admin_address: SocketAddr,
    /// The advertised WebSocket URL.
    pub browser_url: Option<Arc<str>>,
    /// The advertised key of the WebTransport listener.
    #[serde(skip)]
    pub webtransport_key: Option<gust_log::WebTransportKey>,
}

/// What a relay takes from its machine. Tests replace parts of it to inject faults.
pub struct RelayEnvironment {
    /// The clock, the dialer and the cores. The relay's configuration replaces its limits.
    pub server_options: ServerOptions,
    /// The store of control records.
    pub control_store: ControlStore,
    /// The store of broadcast records.
    pub broadcast_store: BroadcastStore,
    /// The quota and file system of the segment store.
    pub store_options: StoreOptions,
    /// How long segments are kept. Receipts promise the default, so `relay.toml` cannot change it.
    pub retention: Duration,
    /// Relays to contact besides the network file's `bootstrap`.
    pub seeded_contacts: Vec<Contact>,
    /// Called on the relay's thread.
    pub record_observer: RecordObserver,
}

impl RelayEnvironment {
    /// Opens the stores in the data directory of `config`.
    pub fn open(config: &RelayConfig) -> Result<Self, RelayError> {
        limits::limit_arena_count(&config.limits);
        limits::limit_retained_memory();
        let directory = &config.data_directory;
        OsFileSystem
            .create_directory(directory, 0o777)
            .map_err(RelayError::wrap_io(format!(
                "cannot create {}",
                directory.display()
            )))?;
        let mut server_options = ServerOptions::default();
        server_options.core_count =
            (config.limits.cores).map_or(server_options.core_count, usize::from);
        let mut control_store = ControlStore::open(directory)?;
        let broadcast_store = BroadcastStore::open(directory)?;
        marker::reconcile_stores(
            &config.get_marker_path(),
            &mut control_store,
            &broadcast_store,
        );
        Ok(Self {
            server_options,
            control_store,
            broadcast_store,
            store_options: StoreOptions::new(limits::convert_mb(config.limits.disk_mb)),
            retention: gust_swarm::archive::DEFAULT_RETENTION,
            seeded_contacts: Vec::new(),
            record_observer: Box::new(|_| {}),
        })
    }
}

/// A relay that is serving. Dropping it stops the relay at once, without a drain.
pub struct RunningRelay<N = Relay> {
    server: Server<RelayHost<N>>,
    addresses: RelayAddresses,
    reloader: Arc<Mutex<Reloader<N>>>,
    /// The admin server and certificate renewal.
    tasks: JoinSet<()>,
}

impl RunningRelay {
    /// Starts the relay that `config` describes. Call this inside a tokio runtime.
    pub fn start(config: &RelayConfig) -> Result<Self, RelayError> {
        Self::start_with(config, RelayEnvironment::open(config)?, |relay| relay)
    }
}

impl<N: RelayNode> RunningRelay<N> {
    /// Starts a relay in `environment`, and serves the node that `wrap_relay` returns for it.
    pub fn start_with(
        config: &RelayConfig,
        environment: RelayEnvironment,
        wrap_relay: impl FnOnce(Relay) -> N,
    ) -> Result<Self, RelayError> {
        config.validate()?;
        let identity = RelayIdentity::load(config)?;
        let mut tasks = JoinSet::new();
        let sockets = Sockets::bind(config, &identity, &environment.server_options, &mut tasks)?;

        let RelayEnvironment {
            mut server_options,
            control_store,
            broadcast_store,
            store_options,
            retention,
            seeded_contacts,
            record_observer,
        } = environment;
        let broadcasts = broadcast_store.load_stored()?;
        // A record outlives its video. Peers would take this relay for a forger if it served either.
        // An earlier release may have added this network's shows, which must not be given up.
        let mut networks = broadcasts.records.values().map(|record| record.network);
        if !broadcasts.records.is_empty() && !networks.any(|id| id == identity.network.id()) {
            return Err(RelayError::OtherNetwork(config.data_directory.clone()));
        }
        let free_bytes = (store_options.file_system).measure_free_bytes(&config.data_directory);
        let (segments, recovered) =
            host::PendingSegmentStore::open(&config.data_directory, store_options)?;
        let records = RecordSet::from_stored(control_store.load_records()?, &identity.network);
        let now = server_options.clock.now();
        let system_now = SystemClock.now();
        let mut quota = TrafficQuota::open(config.get_traffic_path(), system_now);
        quota.record_usage(config.limits.monthly_traffic_gb, system_now, 0, 0);
        let (mut settings, limits) =
            identity.build_settings(config, &sockets.addresses, now.unix_ms, &quota)?;
        settings.retention = retention;
        let marker_path = config.get_marker_path();
        settings.marker = marker::read_marker(
            &marker_path,
            &settings.advertisement,
            now.unix_ms,
            records.roster().len(),
        );
        let seeded_contacts = seeds::cache_seeded_contacts(
            &config.data_directory,
            &identity.network,
            seeded_contacts,
        );
        seeds::apply_seeded_contacts(&mut settings.network, &seeded_contacts);
        server_options.limits = limits.to_server_limits();
        let memory = memory_monitor::MemoryMonitor::open()
            .map_err(RelayError::wrap_io("cannot open /proc/self/statm"))?;
        let mut status = HostStatus::new(now.instant, limits, sockets.browser_expiry, memory);
        status.is_webtransport_enabled = config.browser.webtransport;
        let relay = Relay::new(settings, records, recovered, now).with_broadcasts(broadcasts);
        status.write_failure = (free_bytes < health::MIN_FREE_BYTES)
            .then(|| (DiskError::Full, relay.archive_stats().stored_bytes));
        let node = wrap_relay(relay);
        let create_host = |handle: &_| {
            RelayHost::new(
                node,
                host::Stores {
                    control_store,
                    broadcast_store,
                    segments,
                    marker_path,
                },
                record_observer,
                status,
                handle,
            )
        };
        let server = Server::start(
            &identity.key,
            sockets.listeners,
            server_options,
            create_host,
        )
        .map_err(RelayError::wrap_io("cannot start the server"))?;
        let (handle, addresses) = (server.handle().clone(), sockets.addresses);
        let reloader = Reloader::new(
            config.clone(),
            identity,
            seeded_contacts,
            addresses.clone(),
            quota,
            handle.clone(),
        );
        tasks.spawn(seeds::watch_seeds(Arc::clone(&reloader), handle.clone()));
        tasks.spawn(reload::watch_certificate(Arc::clone(&reloader)));
        if let Some(reachability) = sockets.udp_reachability {
            tasks.spawn(reload::watch_udp_port(Arc::clone(&reloader), reachability));
        }
        tasks.spawn(reload::watch_traffic(Arc::clone(&reloader)));
        tasks.spawn(limits::release_freed_memory());
        tasks.spawn(admin::serve_requests(sockets.admin, handle));
        Ok(Self {
            server,
            addresses,
            reloader,
            tasks,
        })
    }

    /// The relay's ID and addresses.
    pub fn addresses(&self) -> &RelayAddresses {
        &self.addresses
    }

    /// The server, for its handle and metrics.
    pub fn server(&self) -> &Server<RelayHost<N>> {
        &self.server
    }

    /// Applies `config` and the files that it names, without dropping a connection. Returns the
    /// changes that wait for a restart. After an error nothing has changed.
    pub fn reload_config(&self, config: &RelayConfig) -> Result<Vec<String>, RelayError> {
        let reloader = self.reloader.lock();
        (reloader.unwrap_or_else(PoisonError::into_inner)).apply_config(config)
    }

    /// Waits until the relay fails. Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> Result<(), RelayError> {
        self.server
            .wait_for_exit()
            .await
            .map_err(RelayError::wrap_io("the relay failed"))
    }

    /// Tells every peer to move to another relay, and serves them until they have or the drain
    /// times out.
    pub async fn drain_peers(&self) {
        let handle = self.server.handle();
        handle.submit_task(|host, now| host.begin_drain(now));
        while handle.query_node(|host, _| host.relay().is_drained()).await == Some(false) {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }

    /// Closes the listeners, connections and stores.
    pub async fn close(mut self) -> Result<(), RelayError> {
        self.tasks.shutdown().await;
        self.server
            .close()
            .await
            .map_err(RelayError::wrap_io("the relay failed"))
    }
}
