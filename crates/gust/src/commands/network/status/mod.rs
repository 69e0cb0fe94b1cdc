//! `gust network status`.

mod metrics;
mod report;
mod text;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use clap::Args;
use gust_net::client::{ProbeError, RelayState, probe_relays, query_network_status};
use gust_relay::serve_http;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::options::{ChannelArgument, NetworkOption, get_unix_ms};
use metrics::render_metrics;
use report::Report;

/// Each survey costs every relay a handshake.
const MIN_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct StatusArgs {
    /// Print one JSON object
    #[arg(long, conflicts_with = "listen")]
    json: bool,
    /// List every relay, and not only those that need attention
    #[arg(long, conflicts_with = "listen")]
    all: bool,
    /// Also watch and fetch video through each relay, and list those that alter or withhold it
    #[arg(long, conflicts_with = "listen")]
    probe: bool,
    /// With --probe: a live channel or link to use [default: a temporary channel, if admission is open]
    #[arg(long, requires = "probe")]
    channel: Option<ChannelArgument>,
    /// Keep running, and serve Prometheus metrics at http://ADDRESS/metrics
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// With --listen: the pause between two surveys of the relays
    #[arg(long, requires = "listen", default_value = "1m", value_name = "DURATION", value_parser = parse_interval)]
    interval: Duration,
    #[command(flatten)]
    network: NetworkOption,
}

pub async fn report_status(args: StatusArgs) -> anyhow::Result<()> {
    if let Some(address) = args.listen {
        match export_metrics(address, &args).await? {}
    }
    let report = create_report(&args).await?;
    let mut output = io::BufWriter::new(io::stdout().lock());
    if args.json {
        serde_json::to_writer_pretty(&mut output, &report)?;
        writeln!(output)?;
    } else {
        text::write_report(&mut output, &report, args.all)?;
    }
    Ok(output.flush()?)
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    anyhow::ensure!(
        interval >= MIN_INTERVAL,
        "expected at least {MIN_INTERVAL:?}"
    );
    Ok(interval)
}

async fn create_report(args: &StatusArgs) -> anyhow::Result<Report> {
    let network = args.network.discover_network().await?;
    let relays = (query_network_status(&network).await).context("cannot read the roster")?;
    let mut verdicts = BTreeMap::new();
    if args.probe {
        let targets = relays.iter().filter(|relay| relay.state == RelayState::Up);
        let targets = Vec::from_iter(targets.map(|relay| relay.advertisement.clone()));
        eprintln!("Probing {} relays, about 50 a minute", targets.len());
        let channel = args.channel.as_ref().map(ChannelArgument::id);
        verdicts = match probe_relays(&network, channel, &targets).await {
            Err(error @ ProbeError::ChannelRequired) => anyhow::bail!("{error}: pass --channel"),
            result => result?,
        };
    }
    Ok(Report::new(get_unix_ms() / 1000, &relays, &verdicts))
}

/// A failed survey removes the figures, so that no dashboard shows old ones as current.
async fn export_metrics(address: SocketAddr, args: &StatusArgs) -> anyhow::Result<Infallible> {
    args.network.read_network()?;
    let listener =
        (TcpListener::bind(address).await).with_context(|| format!("cannot bind {address}"))?;
    eprintln!("Serving http://{}/metrics", listener.local_addr()?);
    let (sender, receiver) = watch::channel(String::new());
    let respond = move || async move {
        let text = receiver.borrow().clone();
        ([(CONTENT_TYPE, "text/plain; version=0.0.4")], text)
    };
    let repeat_surveys = async {
        loop {
            let result = create_report(args).await;
            let report = result.inspect_err(|error| tracing::warn!("{error:#}")).ok();
            sender.send_replace(render_metrics(report.as_ref()));
            tokio::time::sleep(args.interval).await;
        }
    };
    tokio::select! {
        never = serve_http(listener, Router::new().route("/metrics", get(respond))) => Ok(never),
        never = repeat_surveys => Ok(never),
    }
}
