//! `--web`: serves the browser player, which connects to relays and verifies by itself.

use anyhow::ensure;
use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::Redirect;
use axum::routing::get;
use gust_net::client::sample_roster;
use gust_wire::{Contact, SEED_LIST_NAME, ShareLink, Transport, format_seed_list};
use tower_http::compression::CompressionLayer;

use crate::listener::{bind_listener, spawn_router};
use crate::options::add_known_peers;

macro_rules! embed_asset {
    ($name:literal, $content_type:literal) => {
        (
            $name,
            $content_type,
            include_bytes!(concat!(
                env!("CARGO_MANIFEST_DIR"),
                "/../../web/dist/",
                $name
            )),
        )
    };
}

/// The name, content type and content of each file in `web/dist`.
pub const ASSETS: [(&str, &str, &[u8]); 6] = [
    embed_asset!("gust-player.js", "text/javascript"),
    embed_asset!("gust-player.wasm", "application/wasm"),
    embed_asset!("icon.svg", "image/svg+xml"),
    embed_asset!("index.html", "text/html"),
    embed_asset!("page.css", "text/css"),
    embed_asset!("page.js", "text/javascript"),
];

/// Returns the routes of [`ASSETS`].
pub fn create_player_router() -> Router {
    let mut router = Router::new().route("/", get(Redirect::temporary("/index.html")));
    for (name, content_type, content) in ASSETS {
        let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-cache")];
        router = router.route(&format!("/{name}"), get((headers, content)));
    }
    router
}

/// Serves the player for `link` until the process exits, and returns its URL.
pub async fn spawn_player_server(
    address: &str,
    link: &ShareLink,
    only_relay: Option<&Contact>,
) -> anyhow::Result<String> {
    let relays = only_relay.map_or(&link.network.bootstrap[..], std::slice::from_ref);
    // The player works with the link's own relays too, so a failure only matters without them.
    let roster = match only_relay {
        None => sample_roster(&add_known_peers(link.network.clone()).await?)
            .await
            .unwrap_or_default(),
        Some(_) => Vec::new(),
    };
    ensure!(
        relays
            .iter()
            .chain(&roster)
            .any(|relay| Transport::WebTransport.can_dial(relay)),
        "a browser needs a relay with a ws://, wss:// or wt:// address, and none was found; use --hls instead"
    );
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(only_relay.map(|relay| ("only-relay", relay.to_string())))
        .finish();
    let redirect = Redirect::temporary(&format!("/index.html?{query}#{link}"));
    // Other users of this machine, and any web page, can scan its ports.
    let secret_path = format!("/{:016x}", getrandom::u64()?);
    let seed_list = format_seed_list(link.network.id(), &roster);
    let router = create_player_router()
        .route(&secret_path, get(redirect))
        .route(
            &format!("/{SEED_LIST_NAME}"),
            get(([(CACHE_CONTROL, "no-cache")], seed_list)),
        );
    let listener = bind_listener("--web", address).await?;
    Ok(spawn_router(listener, router.layer(CompressionLayer::new()))? + &secret_path)
}
