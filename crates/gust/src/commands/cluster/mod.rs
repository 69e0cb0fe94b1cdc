//! `gust cluster`: a network of relay processes on loopback.

mod local;
mod site;

use std::path::PathBuf;

use clap::{Args, Subcommand};
use gust_log::LeaseDuration;

use super::network::parse_lease;
use crate::listener::bind_listener;
use crate::shutdown::ShutdownSignal;
pub use local::{BrowserTransport, LocalCluster};

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Start relays on loopback, and stop them on SIGINT or SIGTERM
    Up(UpArgs),
}

#[derive(Args)]
pub struct UpArgs {
    /// Number of relay processes
    #[arg(long, default_value_t = 6, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    relays: u16,
    /// Number of failure domains
    #[arg(long, default_value_t = 3, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    domains: u16,
    /// Where to write network.toml, cluster.json and each relay's files. Keys and saved segments
    /// from an earlier run are kept
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// How long a relay that stops or becomes unreachable keeps its ranks
    #[arg(long, default_value = "30m", value_name = "DURATION", value_parser = parse_lease)]
    lease: LeaseDuration,
    /// Serve the player and the seed list here, as a network with an audience must, and name both
    /// in network.toml
    #[arg(long, value_name = "HOST:PORT")]
    web: Option<String>,
    /// The listeners of each relay. Browsers prefer WebSocket where a relay has both
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        default_value = "websocket,webtransport",
        ignore_case = true
    )]
    browser_transports: Vec<BrowserTransport>,
}

pub async fn run_cluster_command(ClusterCommand::Up(args): ClusterCommand) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::new()?;
    let site_listener = match &args.web {
        Some(address) => Some(bind_listener("--web", address).await?),
        None => None,
    };
    let mut cluster = LocalCluster::spawn(
        &args.directory,
        args.relays.into(),
        args.domains.into(),
        args.lease,
        &args.browser_transports,
    )?;
    let serve_cluster = async {
        cluster.wait_until_ready(site_listener).await?;
        eprintln!(
            "{} relays are ready. Use --network {}",
            args.relays,
            cluster.network_path().display()
        );
        if args.web.is_none() {
            eprintln!(
                "Every viewer of a link starts at the same five relays. With --web 127.0.0.1:8080, a seed list spreads them."
            );
        }
        cluster.reap_relays().await
    };
    let result = tokio::select! {
        result = serve_cluster => result,
        () = shutdown.recv() => Ok(()),
    };
    cluster.stop_relays().await;
    result
}
