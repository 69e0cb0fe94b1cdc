//! `gust relay`: the operator's commands.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use gust_relay::{
    LeaveProgress, RelayConfig, RelayEnvironment, RelayIdentity, RunningRelay, Verdict,
    diagnose_relay, initialize_relay, leave_network,
};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::UsageError;
use crate::shutdown::ShutdownSignal;

#[derive(Subcommand)]
pub enum RelayCommand {
    /// Create a relay's key and commented configuration, and print its ID
    Init(InitOptions),
    /// Run a relay. SIGHUP reloads its files. SIGINT or SIGTERM hands its viewers to other relays, then exits
    Run(ConfigOption),
    /// Check a relay's certificates, membership, reachability, clock, disk and limits
    Doctor(ConfigOption),
    /// Take a running relay out of the network, and wait until other relays hold its saved video
    Leave(ConfigOption),
}

#[derive(Args)]
pub struct ConfigOption {
    /// Configuration file
    #[arg(
        long,
        env = "GUST_RELAY_CONFIG",
        value_name = "FILE",
        default_value = "relay.toml"
    )]
    config: PathBuf,
}

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    file: ConfigOption,
    /// Address that others dial. Without it, or as :PORT, the relay learns its IP address from other relays
    #[arg(long, value_name = "HOST:PORT")]
    public_address: Option<String>,
    /// Address to listen on
    #[arg(long, value_name = "IP:PORT", default_value_t = RelayConfig::default().listen)]
    listen: SocketAddr,
    /// Address of the status page and metrics
    #[arg(long, value_name = "IP:PORT", default_value_t = RelayConfig::default().admin_listen)]
    admin_listen: SocketAddr,
    /// Network file [default: network.toml beside the configuration]
    #[arg(long, env = "GUST_NETWORK", value_name = "FILE")]
    network: Option<PathBuf>,
    /// Directory for segments and control records [default: data beside the configuration]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

pub async fn run_relay_command(command: RelayCommand) -> anyhow::Result<()> {
    match command {
        RelayCommand::Init(options) => create_relay_files(options),
        RelayCommand::Run(file) => run_relay(&file.config).await,
        RelayCommand::Doctor(file) => print_diagnosis(&RelayConfig::load(&file.config)?).await,
        RelayCommand::Leave(file) => {
            let report_progress = |progress: LeaveProgress| match progress {
                LeaveProgress::Confirmed => {
                    eprintln!("The relay has no ranks now. Handing its saved video over...")
                }
                LeaveProgress::Waiting(remaining) => eprintln!("Waiting: {remaining}"),
            };
            leave_network(&RelayConfig::load(&file.config)?, report_progress).await?;
            eprintln!(
                "Other relays hold its saved video. Stop the relay; a later start joins again."
            );
            Ok(())
        }
    }
}

fn create_relay_files(options: InitOptions) -> anyhow::Result<()> {
    let defaults = RelayConfig::default();
    let config = RelayConfig {
        listen: options.listen,
        public_address: options.public_address,
        admin_listen: options.admin_listen,
        network: options
            .network
            .map_or(Ok(defaults.network), std::path::absolute)?,
        data_directory: options
            .data_directory
            .map_or(Ok(defaults.data_directory), std::path::absolute)?,
        ..defaults
    };
    config
        .validate()
        .map_err(|error| UsageError(format!("{error}; pass --public-address HOST:PORT")))?;
    let path = options.file.config;
    let id = initialize_relay(&path, &config)?;
    let config = RelayConfig::load(&path)?;
    writeln!(std::io::stdout(), "{id}")?;
    eprintln!(
        "Created {} and the key {}. Next:",
        path.display(),
        config.key.display()
    );
    eprintln!(
        "  1. Send the relay ID above to the network's authority, who runs `gust network certify`."
    );
    eprintln!(
        "  2. Save the certificate as {} and the network file as {}.",
        config.certificate.display(),
        config.network.display()
    );
    eprintln!("  3. Open or forward its port for TCP and UDP.");
    eprintln!("  4. gust relay run --config {}", path.display());
    eprintln!(
        "Browsers that can reach it: {}.",
        config.describe_browser_access()?
    );
    Ok(())
}

async fn run_relay(config_path: &Path) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::new()?;
    let mut hangup = signal(SignalKind::hangup())?;
    let config = RelayConfig::load(config_path)?;
    let environment = RelayEnvironment {
        seeded_contacts: RelayIdentity::load(&config)?.resolve_seeds().await,
        ..RelayEnvironment::open(&config)?
    };
    let mut relay = RunningRelay::start_with(&config, environment, |relay| relay)?;
    let addresses = relay.addresses();
    if let Err(error) = writeln!(std::io::stdout(), "{}", serde_json::to_string(addresses)?) {
        tracing::warn!("cannot print the relay's addresses: {error}");
    }
    let location = match addresses.learned_port {
        Some(port) => format!("port {port} of the address that other relays report"),
        None => addresses.address.to_string(),
    };
    tracing::info!(
        "relay {} is listening at {location}; status at http://{}/",
        addresses.id,
        addresses.admin_address
    );
    loop {
        tokio::select! {
            result = relay.wait_for_exit() => return Ok(result?),
            _ = hangup.recv() => reload_config(&relay, config_path),
            () = shutdown.recv() => break,
        }
    }
    tracing::info!("handing peers to other relays; signal again to stop now");
    // Closing the stores waits for the disk. Everything that was acknowledged is already durable.
    tokio::spawn(async move {
        shutdown.recv().await;
        std::process::exit(0);
    });
    relay.drain_peers().await;
    Ok(relay.close().await?)
}

fn reload_config(relay: &RunningRelay, config_path: &Path) {
    let config = RelayConfig::load(config_path).map_err(Into::into);
    match config.and_then(|config| relay.reload_config(&config)) {
        Ok(pending) if pending.is_empty() => tracing::info!("reloaded the configuration"),
        Ok(pending) => tracing::warn!(
            "reloaded the configuration, except what needs a restart: {}",
            pending.join(", ")
        ),
        Err(error) => tracing::error!("keeping the previous configuration: {error}"),
    }
}

async fn print_diagnosis(config: &RelayConfig) -> anyhow::Result<()> {
    let findings = diagnose_relay(config).await?;
    for finding in &findings {
        let label = match finding.verdict {
            Verdict::Passed => "ok",
            Verdict::Warning => "warning",
            Verdict::Failed => "FAILED",
        };
        writeln!(
            std::io::stdout(),
            "{label:<8} {:<20} {}",
            finding.subject,
            finding.detail
        )?;
    }
    let failure_count = findings
        .iter()
        .filter(|finding| finding.verdict == Verdict::Failed)
        .count();
    anyhow::ensure!(
        failure_count == 0,
        "{failure_count} of {} checks failed",
        findings.len()
    );
    Ok(())
}
