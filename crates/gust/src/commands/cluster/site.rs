//! `gust cluster up --web`: what a network's founder does with a web server and `gust player export`.

use std::path::{Path, PathBuf};

use axum::extract::{Path as UrlPath, State};
use axum::http::StatusCode;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL};
use axum::response::IntoResponse;
use axum::routing::get;
use gust_wire::{Network, SEED_LIST_NAME, Transport};
use tokio::net::TcpListener;

use crate::commands::player::export_player;
use crate::commands::watch::web::create_player_router;
use crate::listener::spawn_router;

/// Exports the site of `network` to `site_directory`, and serves and refreshes it until the process exits.
/// Returns `network` with that player and seed.
pub async fn spawn_site(
    listener: TcpListener,
    network: &Network,
    site_directory: PathBuf,
) -> anyhow::Result<Network> {
    refresh_site(network, &site_directory).await?;
    let seed_route = get(read_seed_file).with_state(site_directory.clone());
    let url = spawn_router(
        listener,
        create_player_router().route("/{name}", seed_route),
    )?;
    let published = Network {
        player: Some(format!("{url}/").try_into()?),
        seeds: vec![format!("{url}/{SEED_LIST_NAME}").parse()?],
        ..network.clone()
    };
    let network = network.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(network.lease.get_renewal_interval()).await;
            if let Err(error) = refresh_site(&network, &site_directory).await {
                tracing::warn!("cannot refresh the seed list: {error:#}");
            }
        }
    });
    Ok(published)
}

async fn refresh_site(network: &Network, site_directory: &Path) -> anyhow::Result<()> {
    let mut network = network.clone();
    (network.bootstrap).retain(|contact| contact.transport() == Transport::Tls);
    fastrand::shuffle(&mut network.bootstrap);
    export_player(&network, site_directory).await.map(drop)
}

async fn read_seed_file(
    State(site_directory): State<PathBuf>,
    UrlPath(name): UrlPath<String>,
) -> Result<impl IntoResponse, StatusCode> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    (name.strip_suffix(".txt"))
        .filter(|stem| stem.starts_with("seeds") && stem.bytes().all(is_name_byte))
        .ok_or(StatusCode::NOT_FOUND)?;
    let text = std::fs::read_to_string(site_directory.join(name)).or(Err(StatusCode::NOT_FOUND))?;
    let headers = [
        (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (CACHE_CONTROL, "no-cache"),
    ];
    Ok((headers, text))
}
