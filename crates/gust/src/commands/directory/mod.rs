//! `gust directory serve`: a front page and an API for a network's listed channels. `docs/directory.md` is the manual.

mod api;
mod index;
mod page;
mod site;
mod thumbnails;

use std::sync::Arc;

use anyhow::Context;
use clap::Subcommand;
use gust_net::client::follow_channels;
use gust_wire::{Network, PlayerAddress};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tower_http::compression::CompressionLayer;

use self::site::Site;
use crate::listener::{bind_listener, get_local_address};
use crate::options::NetworkOption;
use crate::shutdown::ShutdownSignal;

/// Open HTTP connections, event streams included. Later ones wait.
const MAX_CONNECTION_COUNT: usize = 4096;

#[derive(Subcommand)]
pub enum DirectoryCommand {
    /// Serve a front page, a JSON API and an event stream for the listed channels that are live
    Serve {
        #[command(flatten)]
        network: NetworkOption,
        /// Address for plain HTTP. Put a proxy with TLS in front of a public site
        #[arg(long, default_value = "127.0.0.1:8080", value_name = "ADDRESS")]
        listen: String,
        /// Public address of the front page, for link previews [default: http:// and each request's Host]
        #[arg(long, value_parser = parse_site_url)]
        url: Option<String>,
    },
}

pub async fn run_directory_command(command: DirectoryCommand) -> anyhow::Result<()> {
    let DirectoryCommand::Serve {
        network,
        listen,
        url,
    } = command;
    let mut shutdown = ShutdownSignal::new()?;
    let listener = bind_listener("--listen", &listen).await?;
    let network = network.discover_network().await?;
    // The connections and a survey together exceed the usual soft limit.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });
    tokio::select! {
        result = spawn_directory(listener, network, url) => {
            let (url, channel_count) = result?;
            eprintln!("Serving {channel_count} live channels at {url}");
        }
        () = shutdown.recv() => return Ok(()),
    }
    shutdown.recv().await;
    Ok(())
}

/// Serves the directory of `network` until the process exits. Returns its URL and its number of channels, once it
/// has verified them.
pub async fn spawn_directory(
    listener: TcpListener,
    network: Network,
    public_url: Option<String>,
) -> anyhow::Result<(String, usize)> {
    let site = Arc::new(Site::new(network.clone(), public_url));
    let (start_sender, start) = oneshot::channel();
    let tracked_site = site.clone();
    let track_channels = async move || {
        let mut start_sender = Some(start_sender);
        let Err(error) = follow_channels(
            &network,
            |relays| tracked_site.set_roster(relays),
            |changes| {
                let channel_count = tracked_site.apply_changes(changes);
                start_sender.take().map(|it| it.send(Ok(channel_count)));
            },
        )
        .await;
        start_sender.map(|sender| sender.send(Err(error)));
    };
    // Signature checks on the server's thread would delay pages.
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
    std::thread::spawn(move || runtime.block_on(track_channels()));
    let channel_count = start.await.context("the directory's thread has failed")??;
    let url = format!("http://{}/", get_local_address(&listener)?);
    let router = (page::create_router().merge(api::create_router()))
        .with_state(site)
        .layer(CompressionLayer::new());
    tokio::spawn(gust_relay::serve_http_with_limit(
        listener,
        router,
        MAX_CONNECTION_COUNT,
    ));
    Ok((url, channel_count))
}

/// Returns the URL with a final slash.
fn parse_site_url(text: &str) -> anyhow::Result<String> {
    PlayerAddress::try_from(text.to_owned())
        .ok()
        .filter(|_| !text.contains(['?', '#']))
        .context("expected an https:// or http:// URL without spaces, '?' or '#'")?;
    Ok(format!("{}/", text.trim().trim_end_matches('/')))
}
