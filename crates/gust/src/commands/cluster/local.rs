//! Provisions and supervises relay processes on loopback.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use gust_log::{LeaseDuration, RelayId};
use gust_net::files::{Overwrite, TomlFile, write_atomically};
use gust_relay::{RelayConfig, initialize_relay, leave_network, raise_connection_limit};
use gust_wire::{Admission, Contact, Network};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::Child;

use super::site::spawn_site;
use crate::authority::{Authority, RelayTerms};
use crate::listener::{reserve_port, reserve_relay_port};
use crate::process::create_child_command;

/// Covers 1,000 relays starting on two cores.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// Relays that leave at once. Each takes up to 16 connections of this process.
const MAX_LEAVING_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Loopback has no link to fill, so admission control should not refuse viewers early.
const WEIGHT_MBIT: u32 = 10_000;
const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// A listener for browsers.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
#[value(rename_all = "lower")]
pub enum BrowserTransport {
    WebSocket,
    WebTransport,
}

/// Running relay processes, which are killed on drop.
pub struct LocalCluster {
    directory: PathBuf,
    network: Network,
    relay_count: usize,
    /// Until the cluster is ready, those of an earlier, larger cluster follow the first `relay_count`.
    relays: Vec<LocalRelay>,
    processes: Vec<Child>,
    _directory_lock: std::fs::File,
}

/// One entry of `cluster.json`.
#[derive(Serialize)]
struct LocalRelay {
    id: RelayId,
    domain: String,
    address: SocketAddr,
    admin_address: SocketAddr,
    browser_url: Option<Arc<str>>,
    webtransport_address: Option<Arc<str>>,
    pid: Option<u32>,
    config: PathBuf,
    data_directory: PathBuf,
    log: PathBuf,
    #[serde(skip)]
    _port_reservations: [TcpSocket; 3],
}

impl LocalCluster {
    /// Writes each relay's files under `directory` and starts the processes.
    pub fn spawn(
        directory: &Path,
        relay_count: usize,
        domain_count: usize,
        lease: LeaseDuration,
        transports: &[BrowserTransport],
    ) -> anyhow::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let directory_lock = lock_directory(&directory)?;
        ensure!(
            relay_count > 1 || !directory.join("relay-1").exists(),
            "the cluster in {} has several relays, and one alone may lack their revocations; pass --relays 2 or more, or another --directory",
            directory.display()
        );
        raise_connection_limit();
        remove_stale_file(&directory.join("cluster.json"))?;
        let authority = load_authority(&directory)?;
        // Omitted relays hold records and video, and count as members until they leave.
        let omitted_indices = (relay_count..)
            .map(|index| (index, directory.join(format!("relay-{index}"))))
            .take_while(|(_, path)| path.exists())
            .filter_map(|(index, path)| (!path.join(DEPARTED_FILE_NAME).exists()).then_some(index));
        let mut relays = (0..relay_count)
            .chain(Vec::from_iter(omitted_indices))
            .map(|index| {
                LocalRelay::create_files(
                    &directory.join(format!("relay-{index}")),
                    format!("d{}", index % domain_count),
                    &authority,
                    transports,
                )
            })
            .collect::<anyhow::Result<Vec<_>>>()?;
        let network = Network {
            authorities: [authority.public_key()].into(),
            admission: Admission::Open,
            bootstrap: Vec::from_iter(
                relays[..relay_count]
                    .iter()
                    .flat_map(LocalRelay::get_contacts),
            ),
            lease,
            ..Network::default()
        };
        network.write_file(&directory.join(RELAY_NETWORK_FILE_NAME))?;
        let processes = relays
            .iter_mut()
            .map(LocalRelay::spawn_process)
            .collect::<anyhow::Result<_>>()?;
        Ok(Self {
            directory,
            network,
            relay_count,
            relays,
            processes,
            _directory_lock: directory_lock,
        })
    }

    /// Waits until every relay is ready, then writes `network.toml` and `cluster.json`. With a
    /// `site_listener`, it also serves the player and the seed list.
    pub async fn wait_until_ready(
        &mut self,
        site_listener: Option<TcpListener>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for (relay, process) in self.relays.iter().zip(&mut self.processes) {
            tokio::time::timeout_at(deadline.into(), relay.wait_until_ready(process))
                .await
                .with_context(|| format!("a relay is not ready; see {}", relay.log.display()))??;
        }
        self.remove_omitted_relays().await?;
        if let Some(listener) = site_listener {
            self.network = spawn_site(listener, &self.network, self.directory.join("site")).await?;
        }
        self.network.write_file(&self.network_path())?;
        let manifest = format!(
            "{:#}\n",
            serde_json::json!({"version": 1, "relays": serde_json::to_value(&self.relays)?})
        );
        write_atomically(
            &self.directory.join("cluster.json"),
            manifest.as_bytes(),
            0o644,
            Overwrite::Allow,
        )
        .context("cannot write cluster.json")
    }

    /// Makes the relays of an earlier, larger cluster hand their video over and leave, and stops them.
    async fn remove_omitted_relays(&mut self) -> anyhow::Result<()> {
        let omitted = &self.relays[self.relay_count..];
        if !omitted.is_empty() {
            eprintln!(
                "{} relays of the earlier cluster are handing their video over.",
                omitted.len()
            );
        }
        for relays in omitted.chunks(MAX_LEAVING_COUNT) {
            futures_util::future::try_join_all(relays.iter().map(LocalRelay::leave_cluster))
                .await
                .context("cannot shrink the cluster; pass more --relays or --domains, or another --directory")?;
        }
        self.relays.truncate(self.relay_count);
        for mut process in self.processes.split_off(self.relay_count) {
            process.kill().await?;
        }
        Ok(())
    }

    /// Returns the network that clients use.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Returns the path of `network.toml`.
    pub fn network_path(&self) -> PathBuf {
        self.directory.join("network.toml")
    }

    /// Reports each relay that exits, without restarting it. Returns only on error.
    pub async fn reap_relays(&mut self) -> anyhow::Result<()> {
        loop {
            for (relay, process) in self.relays.iter().zip(&mut self.processes) {
                if process.id().is_some()
                    && let Some(status) = process.try_wait()?
                {
                    tracing::warn!("the relay at {} exited ({status})", relay.address);
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Kills the relays. What they acknowledged is durable, and no relay is left to drain to.
    pub async fn stop_relays(mut self) {
        // Both calls fail only for a process that has already been reaped.
        for process in &mut self.processes {
            let _ = process.start_kill();
        }
        for process in &mut self.processes {
            let _ = process.wait().await;
        }
    }
}

/// The relays read their own copy, since `network.toml` appears only once they are ready.
const RELAY_NETWORK_FILE_NAME: &str = "relay-network.toml";
/// An empty file in the directory of a relay that has left and has handed its video over.
const DEPARTED_FILE_NAME: &str = "departed";

impl LocalRelay {
    fn create_files(
        directory: &Path,
        domain: String,
        authority: &Authority,
        transports: &[BrowserTransport],
    ) -> anyhow::Result<Self> {
        let reservations = [reserve_relay_port()?, reserve_port()?, reserve_port()?];
        let browser_address = Some(reservations[2].local_addr()?)
            .filter(|_| transports.contains(&BrowserTransport::WebSocket));
        let mut config = RelayConfig {
            listen: reservations[0].local_addr()?,
            admin_listen: reservations[1].local_addr()?,
            network: Path::new("..").join(RELAY_NETWORK_FILE_NAME),
            ..RelayConfig::default()
        };
        config.browser.listen = browser_address;
        config.browser.webtransport = transports.contains(&BrowserTransport::WebTransport);
        let config_path = directory.join("relay.toml");
        remove_stale_file(&config_path)?;
        remove_stale_file(&directory.join(DEPARTED_FILE_NAME))?;
        let id = initialize_relay(&config_path, &config)?;
        let terms = RelayTerms {
            domain: domain.as_str().into(),
            weight_mbit: WEIGHT_MBIT,
            rank_salt: None,
        };
        authority
            .sign_certificate(
                id,
                terms,
                CERTIFICATE_LIFETIME,
                crate::options::get_unix_ms(),
            )
            .write_file(&directory.join(&config.certificate))?;
        Ok(Self {
            id,
            domain,
            address: config.listen,
            admin_address: config.admin_listen,
            browser_url: browser_address.map(|address| format!("ws://{address}").into()),
            webtransport_address: RelayConfig::load(&config_path)?.read_webtransport_address()?,
            pid: None,
            config: config_path,
            data_directory: directory.join(&config.data_directory),
            log: directory.join("relay.log"),
            _port_reservations: reservations,
        })
    }

    fn get_contacts(&self) -> impl Iterator<Item = Contact> {
        let browser_address = self
            .browser_url
            .clone()
            .or(self.webtransport_address.clone());
        let addresses = [self.address.to_string().into()]
            .into_iter()
            .chain(browser_address);
        addresses.map(|address| Contact {
            id: Some(self.id),
            address,
        })
    }

    async fn leave_cluster(&self) -> anyhow::Result<()> {
        leave_network(&RelayConfig::load(&self.config)?, |_| {}).await?;
        let path = self.config.with_file_name(DEPARTED_FILE_NAME);
        std::fs::write(&path, []).with_context(|| format!("cannot write {}", path.display()))
    }

    fn spawn_process(&mut self) -> anyhow::Result<Child> {
        let process = create_child_command(std::env::current_exe()?)
            .args(["relay", "run", "--config"])
            .arg(&self.config)
            .stdout(Stdio::null())
            .stderr(std::fs::File::create(&self.log)?)
            .spawn()
            .context("cannot start a relay process")?;
        self.pid = process.id();
        Ok(process)
    }

    async fn wait_until_ready(&self, process: &mut Child) -> anyhow::Result<()> {
        while !self.query_readiness().await.unwrap_or(false) {
            if let Some(status) = process.try_wait()? {
                let log = std::fs::read_to_string(&self.log)?;
                bail!(
                    "the relay of {} exited ({status}): {}",
                    self.config.display(),
                    log.lines().last().unwrap_or_default()
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// A relay serves video before it has caught up on broadcast records, but counts in no quorum until then.
    async fn query_readiness(&self) -> io::Result<bool> {
        Ok(
            self.request_page("/readyz").await?.split(' ').nth(1) == Some("200")
                && (self.request_page("/metrics").await?.lines())
                    .any(|line| line == "gust_broadcast_records_synchronized 1"),
        )
    }

    async fn request_page(&self, path: &str) -> io::Result<String> {
        let mut stream = TcpStream::connect(self.admin_address).await?;
        let request = format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await?;
        Ok(response)
    }
}

fn lock_directory(directory: &Path) -> anyhow::Result<std::fs::File> {
    let lock = std::fs::create_dir_all(directory)
        .and_then(|()| std::fs::File::open(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        lock.try_lock().is_ok(),
        "another cluster is running in {}",
        directory.display()
    );
    Ok(lock)
}

/// Reuses an earlier cluster's authority, and refuses to overwrite another network's files.
fn load_authority(directory: &Path) -> anyhow::Result<Authority> {
    let path = directory.join("cluster-authority.key");
    if !path.exists() {
        for name in ["network.toml", "relay-0"] {
            ensure!(
                !directory.join(name).exists(),
                "{name} in {} belongs to another network; choose another --directory",
                directory.display()
            );
        }
        Authority::generate()?.create_file(&path)?;
    }
    Ok(Authority::read_file(&path)?)
}

fn remove_stale_file(path: &Path) -> anyhow::Result<()> {
    if path.exists() {
        std::fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
