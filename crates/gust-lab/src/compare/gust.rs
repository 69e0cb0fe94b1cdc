//! `gust relay run` with its default settings, fed by the product's publisher.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use gust_log::{ChannelId, SecretKey, fixtures};
use gust_net::DriverOptions;
use gust_net::client::{Publication, Watcher};
use gust_net::files::{RelayKeyFile, TomlFile, generate_secret_key};
use gust_publisher::{Chunk, Credentials, PublisherConfig, PublisherEvent};
use gust_relay::{BrowserConfig, RelayConfig};
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent};
use gust_wire::{Admission, Contact, Network, SubscriptionMode};

use super::browser::run_browser_viewer;
use super::harness::{Harness, Progress, Sample};
use super::overload::Raid;
use super::report::Figures;
use super::subscriber::Subscriber;
use super::tls::{CERTIFICATE_FILE, Endpoint, KEY_FILE};
use super::{Load, overload};

/// So high that admission control never refuses a viewer.
const WEIGHT_MBIT: u32 = 10_000_000;
const KEYFRAME_INTERVAL_MS: u32 = 2000;
/// Connections of one viewer across the network.
const CONNECTIONS_PER_VIEWER: usize = 5;
/// Clients that join repeatedly: enough to keep one core busy.
const JOINER_COUNT: usize = 64;
/// Offers each core 3 GB/s, in parts as large as those of a 2 Mbit/s stream. The tenfold rate keeps
/// the connection count within common open-file limits.
const SATURATING_LOAD: Load = Load {
    viewer_count: 1200,
    part_ms: 20,
    bytes_per_second: 2_500_000,
};

pub(super) struct Relays<'a> {
    harness: &'a Harness,
    network: Network,
    /// Trusts the certificate of every relay's browser listener.
    browser_endpoint: Endpoint,
    /// While set, publishers send a hundredth of their rate.
    is_rate_reduced: Arc<AtomicBool>,
    requests_coalescing: bool,
}

impl<'a> Relays<'a> {
    pub fn start(harness: &'a Harness, program: &Path, relay_count: u64) -> anyhow::Result<Self> {
        let authority = generate_secret_key()?;
        let mut network = Network {
            authorities: [authority.public_key()].into(),
            admission: Admission::Open,
            bootstrap: Vec::new(),
            ..Network::default()
        };
        let browser_endpoint = Endpoint::create(harness)?;
        for index in 0..relay_count {
            let (secret_key, advertisement) =
                fixtures::create_relay(&authority, index, &format!("d{index}"), WEIGHT_MBIT);
            let path = harness.resolve_path(&format!("relay-{index}/relay.toml"));
            let browser_address = harness.reserve_address()?;
            let browser_url = format!("wss://{browser_address}");
            RelayConfig {
                browser: BrowserConfig {
                    listen: Some(browser_address),
                    url: Some(browser_url.clone()),
                    certificate_chain: Some(Path::new("..").join(CERTIFICATE_FILE)),
                    private_key: Some(Path::new("..").join(KEY_FILE)),
                    ..BrowserConfig::default()
                },
                listen: harness.reserve_address()?,
                admin_listen: "127.0.0.1:0".parse()?,
                ..RelayConfig::default()
            }
            .write_file(&path)?;
            let config = RelayConfig::load(&path)?;
            network.bootstrap.push(Contact {
                id: Some(advertisement.id()),
                address: config.listen.to_string().into(),
            });
            network.bootstrap.push(browser_url.parse()?);
            network.write_file(&config.network)?;
            RelayKeyFile { secret_key }.write_file(&config.key)?;
            advertisement.certificate.write_file(&config.certificate)?;
            harness.spawn_server(
                Command::new(program)
                    .args(["relay", "run", "--config"])
                    .arg(path)
                    .env("GUST_LOG", "warn"),
            )?;
        }
        Ok(Self {
            harness,
            network,
            browser_endpoint,
            is_rate_reduced: Arc::default(),
            requests_coalescing: false,
        })
    }

    pub fn with_coalescing(self) -> Self {
        Self {
            requests_coalescing: true,
            ..self
        }
    }

    /// Measures verifying viewers, spread over `channel_count` channels by Zipf's law.
    pub async fn measure_viewers(&self, load: Load, channel_count: u32) -> anyhow::Result<Sample> {
        let channels = self.start_publishers(load, channel_count).await?;
        let popularity = rand_distr::Zipf::new(f64::from(channel_count), 1.0)?;
        let start_viewer = |_, progress| {
            let rank = rand_distr::Distribution::sample(&popularity, &mut rand::rng()) as usize;
            run_viewer(
                ViewerConfig {
                    requests_coalescing: self.requests_coalescing,
                    ..ViewerConfig::new(&self.network)
                },
                channels[rank - 1],
                progress,
            )
        };
        self.harness.measure_viewers(load, start_viewer).await
    }

    pub async fn measure_browser_viewers(&self, load: Load) -> anyhow::Result<Sample> {
        let channel = self.start_publishers(load, 1).await?[0];
        let start_viewer = |_, progress| {
            let config = ViewerConfig::new(&self.network);
            run_browser_viewer(config, channel, self.browser_endpoint.clone(), progress)
        };
        self.harness.measure_viewers(load, start_viewer).await
    }

    pub async fn measure_idle_connections(&self, load: Load) -> anyhow::Result<Sample> {
        let load = Load {
            viewer_count: load.viewer_count * CONNECTIONS_PER_VIEWER,
            bytes_per_second: 1000,
            ..load
        };
        self.measure_subscribers(load, SubscriptionMode::Control, false)
            .await
    }

    pub async fn measure_joins(&self, load: Load) -> anyhow::Result<Sample> {
        self.measure_subscribers(
            Load {
                viewer_count: JOINER_COUNT,
                ..load
            },
            SubscriptionMode::Push,
            true,
        )
        .await
    }

    pub async fn measure_saturation(&self, core_count: usize) -> anyhow::Result<Sample> {
        let load = Load {
            viewer_count: SATURATING_LOAD.viewer_count * core_count,
            ..SATURATING_LOAD
        };
        // A saturated relay refuses newcomers, so the full rate starts after the last join.
        self.is_rate_reduced.store(true, Relaxed);
        self.measure_subscribers(load, SubscriptionMode::Push, false)
            .await
    }

    pub async fn measure_raid(&self, load: Load, raid: Raid) -> anyhow::Result<(Load, Figures)> {
        self.start_publishers(load, 1).await?;
        let identity = derive_identity(0);
        let figures = overload::measure_raid(self.harness, &self.network, &identity, load, raid);
        let viewer_count = raid.raider_count;
        Ok((
            Load {
                viewer_count,
                ..load
            },
            figures.await?,
        ))
    }

    async fn measure_subscribers(
        &self,
        load: Load,
        mode: SubscriptionMode,
        is_rejoining: bool,
    ) -> anyhow::Result<Sample> {
        let channel = self.start_publishers(load, 1).await?[0];
        let start_subscriber = |_, progress: Arc<Progress>| {
            let contact = self.network.bootstrap[0].clone();
            let is_rate_reduced = Arc::clone(&self.is_rate_reduced);
            async move {
                loop {
                    let mut driver =
                        Subscriber::join_channel(contact.clone(), channel, mode, progress.clone())
                            .await?;
                    if progress.join_count() >= load.viewer_count as u64 {
                        is_rate_reduced.store(false, Relaxed);
                    }
                    if !is_rejoining {
                        return Subscriber::step_until(&mut driver, |_| false).await;
                    }
                }
            }
        };
        self.harness.measure_viewers(load, start_subscriber).await
    }

    /// Starts publishers at evenly spread phases, and waits until each has published a part.
    async fn start_publishers(
        &self,
        load: Load,
        channel_count: u32,
    ) -> anyhow::Result<Vec<ChannelId>> {
        let mut channels = Vec::new();
        for index in 0..channel_count {
            let config = PublisherConfig::new(
                self.network.clone(),
                Credentials::Identity(derive_identity(index)),
            );
            let live_channel = Arc::new(OnceLock::new());
            self.harness.spawn_task(run_publisher(
                config,
                load,
                Arc::clone(&self.is_rate_reduced),
                Arc::clone(&live_channel),
            ));
            channels.push(live_channel);
            tokio::time::sleep(load.part_interval() / channel_count).await;
        }
        self.harness
            .wait_until("publishers", || {
                channels.iter().all(|channel| channel.get().is_some())
            })
            .await?;
        Ok(channels
            .iter()
            .filter_map(|channel| channel.get().copied())
            .collect())
    }
}

fn derive_identity(channel_index: u32) -> SecretKey {
    fixtures::derive_key("identity", channel_index.into())
}

async fn run_publisher(
    config: PublisherConfig,
    load: Load,
    is_rate_reduced: Arc<AtomicBool>,
    live_channel: Arc<OnceLock<ChannelId>>,
) -> anyhow::Result<()> {
    let mut publication = Publication::open(config, None, DriverOptions::default())?;
    let (data, mut interval) = (
        Bytes::from(load.generate_part()),
        tokio::time::interval(load.part_interval()),
    );
    let mut chunk_index = 0;
    loop {
        tokio::select! {
            // One chunk starts the broadcast. More would queue, and arrive as a burst.
            _ = interval.tick() => if chunk_index == 0 || live_channel.get().is_some() {
                let length = data.len() / if is_rate_reduced.load(Relaxed) { 100 } else { 1 };
                let mut chunk = Chunk::from_bytes(data.slice(..length), publication.now().instant);
                chunk.is_keyframe = chunk_index % (KEYFRAME_INTERVAL_MS / load.part_ms) == 0;
                publication.push_chunk(chunk)?;
                chunk_index += 1;
            },
            event = publication.next_event() => match event {
                PublisherEvent::Published(part) => _ = live_channel.set(part.header.channel),
                PublisherEvent::Stopped(result) => return Ok(result?),
                _ => {}
            },
        }
    }
}

async fn run_viewer(
    config: ViewerConfig,
    channel: ChannelId,
    progress: Arc<Progress>,
) -> anyhow::Result<()> {
    let mut watcher = Watcher::new(config)?;
    watcher.watch(channel, StartAt::Live);
    while !matches!(watcher.next_event().await, ViewerEvent::Play(_)) {}
    progress.record_join();
    loop {
        if let ViewerEvent::Play(play) = watcher.next_event().await {
            progress.record_play(&play.part);
        }
    }
}
