//! `gust player`: the browser player as static files.

use std::path::PathBuf;

use anyhow::Context;
use clap::Subcommand;
use gust_net::client::sample_roster;
use gust_net::files::{Overwrite, write_atomically};
use gust_wire::{Transport, format_seed_list};

use super::watch::web::{ASSETS, SEED_LIST_NAME};
use crate::options::NetworkOption;

#[derive(Subcommand)]
pub enum PlayerCommand {
    /// Write the player and a list of the network's relays, for any web server. Repeat it to refresh the list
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
    let contacts = sample_roster(&network).await?;
    let seed_list = format_seed_list(network.id(), &contacts);
    let files = ASSETS.map(|(name, _, content)| (name, content));
    for (name, content) in files
        .into_iter()
        .chain([(SEED_LIST_NAME, seed_list.as_bytes())])
    {
        let path = output.join(name);
        write_atomically(&path, content, 0o644, Overwrite::Allow)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let browser_count = (contacts.iter())
        .filter(|contact| contact.transport() == Transport::WebSocket)
        .count();
    eprintln!(
        "Wrote the player to {}, with {} relays of which {browser_count} serve browsers.\n\
         In network.toml, set `player` to https://HOST/PATH/ and add https://HOST/PATH/{SEED_LIST_NAME} to `seeds`.",
        output.display(),
        (contacts.len() - browser_count).max(browser_count),
    );
    if browser_count == 0 {
        tracing::warn!("no relay has a [browser] listener, so the player cannot connect yet");
    }
    Ok(())
}
