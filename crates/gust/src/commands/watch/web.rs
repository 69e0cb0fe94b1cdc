//! `--web`: serves the browser player, which connects to relays and verifies by itself.

use anyhow::ensure;
use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::Redirect;
use axum::routing::get;
use gust_wire::{Contact, ShareLink, Transport};

use crate::listener::spawn_http_server;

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
const ASSETS: [(&str, &str, &[u8]); 6] = [
    embed_asset!("gust-player.js", "text/javascript"),
    embed_asset!("gust-player.wasm", "application/wasm"),
    embed_asset!("icon.svg", "image/svg+xml"),
    embed_asset!("index.html", "text/html"),
    embed_asset!("page.css", "text/css"),
    embed_asset!("page.js", "text/javascript"),
];

/// Serves the player for `link` until the process exits, and returns its URL.
pub async fn spawn_player_server(
    address: &str,
    link: &ShareLink,
    only_relay: Option<&Contact>,
) -> anyhow::Result<String> {
    let relays = only_relay.map_or(&link.network.bootstrap[..], std::slice::from_ref);
    ensure!(
        relays
            .iter()
            .any(|relay| relay.transport() == Transport::WebSocket),
        "a browser needs a relay with a ws:// or wss:// URL, and none was given; use --hls instead"
    );
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(only_relay.map(|relay| ("only-relay", relay.to_string())))
        .finish();
    let redirect = Redirect::temporary(&format!("/index.html?{query}#{link}"));
    let mut router = Router::new().route("/", get(redirect));
    for (name, content_type, content) in ASSETS {
        let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-cache")];
        router = router.route(&format!("/{name}"), get((headers, content)));
    }
    Ok(spawn_http_server("--web", address, router).await? + "/")
}
