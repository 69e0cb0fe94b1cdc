//! The `gust` command.

#[macro_use]
mod diagnostics;

mod authority;
mod commands;
mod credentials;
mod events;
mod exit;
mod listener;
mod log_limit;
mod network_url;
mod options;
mod output_file;
mod process;
mod shutdown;
mod staged_output;
mod submit;

use std::io::{IsTerminal, Write};

use clap::{CommandFactory, Parser, Subcommand};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

/// Peer-to-peer relay network for verified live video.
#[derive(Parser)]
#[command(name = "gust", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run relays, a few channels, a viewer and a front page on this machine
    Demo(commands::demo::DemoArgs),
    /// Create, delegate and revoke a channel's keys
    #[command(subcommand)]
    Key(commands::key::KeyCommand),
    /// Sign a stream and publish it
    Publish(commands::publish::PublishArgs),
    /// Change your channel's name or title, also during a show
    Profile(commands::profile::ProfileArgs),
    /// Send your live viewers to another channel
    Raid(commands::raid::RaidArgs),
    /// List the live channels that ask to be listed, by estimated audience
    List(commands::list::ListArgs),
    /// Watch a channel, writing its verified payload in order
    Watch(commands::watch::WatchArgs),
    /// Print a channel's verified state
    Status(commands::status::StatusArgs),
    /// List a channel's retained shows, newest first
    Shows(commands::shows::ShowsArgs),
    /// Save a range of segments as a self-contained recording
    Fetch(commands::fetch::FetchArgs),
    /// Turn a recording into an MP4 file with C2PA content credentials
    Export(commands::export::ExportArgs),
    /// Verify a recording, an exported MP4 file or a conflict proof
    Verify(commands::verify::VerifyArgs),
    /// Set up, run and check a relay
    #[command(subcommand)]
    Relay(commands::relay::RelayCommand),
    /// Create a network, and admit or expel its relays and channels
    #[command(subcommand)]
    Network(commands::network::NetworkCommand),
    /// Export the browser player for a web server
    #[command(subcommand)]
    Player(commands::player::PlayerCommand),
    /// Run a web site on which people find live channels
    #[command(subcommand)]
    Directory(commands::directory::DirectoryCommand),
    /// Run a local network of relay processes
    #[command(subcommand)]
    Cluster(commands::cluster::ClusterCommand),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into an existing directory
    #[command(hide = true)]
    Manpages { directory: std::path::PathBuf },
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let cli = Cli::parse();
    let flush_guard = diagnostics::start_writer();
    diagnostics::install_panic_hook();
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_env("GUST_LOG").unwrap_or_else(|_| "warn,gust=info".into()),
        )
        .with_writer(|| diagnostics::QueuedStderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .finish()
        .with(commands::publish::dashboard::warnings::WarningLayer)
        .with(log_limit::LogLimiter::default())
        .init();
    let exit_code = exit::report_result(run_command(cli.command).await);
    drop(flush_guard);
    // Exits without dropping the runtime, which would wait for a blocked read of standard input.
    std::process::exit(exit_code)
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Key(command) => commands::key::run_key_command(command).await,
        Command::Publish(args) => commands::publish::run_publish(args).await,
        Command::Profile(args) => commands::profile::run_profile(args).await,
        Command::List(args) => commands::list::run_list(args).await,
        Command::Directory(command) => commands::directory::run_directory_command(command).await,
        Command::Raid(args) => commands::raid::run_raid(args).await,
        Command::Watch(args) => commands::watch::run_watch(args).await,
        Command::Status(args) => commands::status::run_status(args).await,
        Command::Shows(args) => commands::shows::run_shows(args).await,
        Command::Fetch(args) => commands::fetch::run_fetch(args).await,
        Command::Export(args) => commands::export::run_export(args),
        Command::Verify(args) => commands::verify::run_verify(args).await,
        Command::Relay(command) => commands::relay::run_relay_command(command).await,
        Command::Demo(args) => commands::demo::run_demo(args).await,
        Command::Network(command) => commands::network::run_network_command(command).await,
        Command::Player(command) => commands::player::run_player_command(command).await,
        Command::Cluster(command) => commands::cluster::run_cluster_command(command).await,
        Command::Manpages { directory } => Ok(clap_mangen::generate_to(Cli::command(), directory)?),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "gust", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}
