//! `gust player`: the browser player as static files.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Subcommand;
use gust_log::Advertisement;
use gust_net::client::query_leased_relays;
use gust_net::files::{Overwrite, write_atomically};
use gust_wire::{Network, SEED_LIST_NAME, Transport, format_seed_files};

use super::watch::web::ASSETS;
use crate::options::NetworkOption;

#[derive(Subcommand)]
pub enum PlayerCommand {
    /// Write the player and the seed list of all leased relays, for any web server. Repeat it every ten minutes
    Export {
        #[command(flatten)]
        network: NetworkOption,
        /// Directory to write. Other files in it are left alone
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
}

pub async fn run_player_command(command: PlayerCommand) -> anyhow::Result<()> {
    let PlayerCommand::Export { network, output } = command;
    let network = network.discover_network().await?;
    let relays = export_player(&network, &output).await?;
    let browser_count = (relays.iter())
        .filter(|relay| Transport::WebTransport.can_reach(relay))
        .count();
    eprintln!(
        "Wrote the player to {}, with {} relays of which {browser_count} serve browsers.\n\
         In network.toml, set `player` to https://HOST/PATH/ and add https://HOST/PATH/{SEED_LIST_NAME} to `seeds`.",
        output.display(),
        relays.len(),
    );
    if browser_count == 0 {
        tracing::warn!("no relay serves browsers, so the player cannot connect yet");
    } else if !relays
        .iter()
        .any(|relay| Transport::WebSocket.can_reach(relay))
    {
        tracing::warn!(
            "no relay has a WebSocket listener, which Safari and browsers without UDP need"
        );
    }
    Ok(())
}

/// Writes the player and the seed list to `output_directory`, and returns the listed relays.
pub async fn export_player(
    network: &Network,
    output_directory: &Path,
) -> anyhow::Result<Vec<Advertisement>> {
    let relays = query_leased_relays(network).await?;
    anyhow::ensure!(
        !relays.is_empty(),
        "the relays that answered report no leased relay"
    );
    let seed_files = format_seed_files(network.id(), &relays, &mut fastrand::Rng::new());
    let seed_files = (seed_files.iter()).map(|(name, text)| (&name[..], text.as_bytes()));
    let assets = ASSETS.map(|(name, _, content)| (name, content));
    for (name, content) in assets.into_iter().chain(seed_files) {
        let path = output_directory.join(name);
        write_atomically(&path, content, 0o644, Overwrite::Allow)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(relays)
}
