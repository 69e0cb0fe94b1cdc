//! `gust-lab relay` and `gust-lab equivocate`: test doubles for a cluster of your own.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use gust_log::{ChannelId, Part, PartHeader, Payload, SessionKey, SignedHeader};
use gust_malicious::{AttackSettings, IngestLinks, MaliciousRelay};
use gust_net::client::query_status_once;
use gust_net::files::TomlFile;
use gust_net::{Driver, DriverOptions};
use gust_relay::{RelayConfig, RelayEnvironment, RelayIdentity, RunningRelay};
use gust_viewer::{ChannelState, ViewerConfig};
use gust_wire::{Contact, Network};
use rand::prelude::*;

use crate::scenario::Behaviour;
use crate::workload::SeededRng;

/// How long one relay gets to accept the rival part.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A proof normally spreads within a second.
const PROOF_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// The options of `gust-lab relay`.
#[derive(Debug, clap::Args)]
pub struct RelayOptions {
    /// An ordinary relay configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// What the relay does, separated by commas.
    #[arg(long, required = true, value_delimiter = ',')]
    behaviours: Vec<Behaviour>,
    /// The share of answers and pushes that are tampered with, from 0 to 1.
    #[arg(long, default_value = "1", value_parser = parse_share)]
    share: f64,
    /// The time of `delay`, `backdate_freshness` and `withhold_later`.
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    delay: Duration,
    /// Messages per second of `flood`.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// A leaked session key, with which `backdate_freshness` signs.
    #[arg(long, value_name = "FILE")]
    session_key: Option<PathBuf>,
}

/// The options of `gust-lab equivocate`.
#[derive(Debug, clap::Args)]
pub struct EquivocateOptions {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A session key of the channel, from `gust key delegate`.
    #[arg(long, value_name = "FILE")]
    session_key: PathBuf,
}

/// Prints the relay's addresses as `gust relay run` does, and serves until it is killed.
#[tokio::main(flavor = "current_thread")]
pub async fn run_relay(options: RelayOptions) -> anyhow::Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let key = RelayIdentity::load(&config)?.key;
    let leaked_key = options
        .session_key
        .as_deref()
        .map(SessionKey::read_file)
        .transpose()?;
    ensure!(
        leaked_key.is_some() || !options.behaviours.contains(&Behaviour::BackdateFreshness),
        "backdate_freshness needs --session-key"
    );
    let mut environment = RelayEnvironment::open(&config)?;
    environment.server_options.broadcast_encoder = gust_malicious::encode_invalid_frame;
    let mut relay = RunningRelay::start_with(&config, environment, |relay| {
        let colluders = vec![relay.advertisement().clone()];
        let mut relay = MaliciousRelay::new(relay);
        relay.start_attack(AttackSettings {
            behaviours: options.behaviours,
            share: options.share,
            delay: options.delay,
            flood_rate_per_s: options.rate.into(),
            colluders,
            leaked_keys: leaked_key.into_iter().collect(),
            seed: key.public_key().0,
            key,
        });
        relay
    })?;
    println!("{}", serde_json::to_string(relay.addresses())?);
    Ok(relay.wait_for_exit().await?)
}

/// Signs a rival to the channel's newest part, and hands it to one relay. That relay may be
/// malicious, so another one gets it if no proof appears.
#[tokio::main(flavor = "current_thread")]
pub async fn run_equivocate(options: EquivocateOptions) -> anyhow::Result<()> {
    let network = Network::read_file(&options.network)?;
    let key = SessionKey::read_file(&options.session_key)?;
    let status = query_status_once(
        ViewerConfig::new(&network),
        key.delegation.channel,
        Default::default(),
    )
    .await?;
    let head = status
        .head
        .context("the channel has no current segment; start `gust publish` first")?;
    ensure!(
        key.delegation.serial >= status.revocation_floor,
        "the session key is revoked"
    );
    let rival = sign_rival(&key, &head)?;
    let mut contacts = network.bootstrap.clone();
    contacts.shuffle(&mut SeededRng::from_seed(head.hash().0));
    for contact in contacts {
        let delivery = deliver_part(key.clone(), contact.clone(), rival.clone());
        if tokio::time::timeout(DELIVERY_TIMEOUT, delivery).await != Ok(true) {
            continue;
        }
        eprintln!(
            "Signed a rival to part {} and handed it to {}.",
            head.position, contact.address
        );
        if tokio::time::timeout(PROOF_TIMEOUT, wait_for_proof(&network, head.channel))
            .await
            .is_ok()
        {
            return Ok(());
        }
    }
    bail!("no bootstrap relay turned the rival part into a conflict proof")
}

async fn wait_for_proof(network: &Network, channel: ChannelId) {
    while !query_status_once(ViewerConfig::new(network), channel, Default::default())
        .await
        .is_ok_and(|status| status.state == ChannelState::Compromised)
    {
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

fn sign_rival(key: &SessionKey, head: &SignedHeader) -> anyhow::Result<Part> {
    let payload = Payload::new(format!("rival of {}", head.hash()));
    let header = key.sign_record(PartHeader {
        delegation_hash: key.delegation.hash(),
        length: payload.len() as u32,
        payload_hash: payload.hash(),
        init_hash: None,
        ..head.content().clone()
    });
    header
        .verify(head.channel)
        .with_context(|| format!("the session key cannot sign part {}", head.position))?;
    Ok(Part {
        header,
        init: None,
        payload,
    })
}

async fn deliver_part(key: SessionKey, contact: Contact, part: Part) -> bool {
    let mut links = IngestLinks::new(key, vec![contact]);
    links.publish_part(part);
    let mut driver = Driver::new(links, DriverOptions::default());
    while !driver.node().is_accepted() && driver.node().has_connections() {
        driver.step().await;
    }
    driver.close().await.is_accepted()
}

fn parse_share(text: &str) -> anyhow::Result<f64> {
    let share = text.parse()?;
    ensure!(
        (0.0..=1.0).contains(&share),
        "expected a number from 0 to 1"
    );
    Ok(share)
}
