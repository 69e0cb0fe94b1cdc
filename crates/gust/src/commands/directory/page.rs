//! The front page with its link previews, the player and the seed list.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, Query, State};
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_TYPE, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use gust_net::client::LiveChannel;
use maud::{Markup, html};
use serde::Deserialize;

use super::site::Site;
use crate::commands::watch::web::ASSETS;

macro_rules! embed_file {
    ($name:literal) => {
        include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/", $name))
    };
}

const PAGE: &str = embed_file!("directory/directory.html");
const PAGE_ASSETS: [(&str, &str, &[u8]); 2] = [
    (
        "directory.css",
        "text/css",
        embed_file!("directory/directory.css").as_bytes(),
    ),
    (
        "directory.js",
        "text/javascript",
        embed_file!("generated/directory.js").as_bytes(),
    ),
];
/// The element of [`PAGE`] that a preview replaces.
const TITLE_ELEMENT: &str = "<title>Gust</title>";

#[derive(Deserialize)]
struct PageQuery {
    channel: Option<String>,
}

pub fn create_router() -> Router<Arc<Site>> {
    let mut router = Router::new()
        .route("/", get(get_page))
        .route("/{name}", get(get_seed_file));
    for (name, content_type, content) in ASSETS.into_iter().chain(PAGE_ASSETS) {
        let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-cache")];
        router = router.route(&format!("/{name}"), get((headers, content)));
    }
    router
}

async fn get_page(
    State(site): State<Arc<Site>>,
    Query(query): Query<PageQuery>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let index = site.get_index();
    let entry = (query.channel).and_then(|text| index.entries().get(&text.parse().ok()?));
    let host = (headers.get(HOST)).and_then(|value| Authority::try_from(value.as_bytes()).ok());
    let url = (site.public_url.clone()).or_else(|| Some(format!("http://{}/", host?)));
    let preview = render_preview(entry.map(|entry| &entry.live), url.as_deref());
    let page = PAGE.replacen(TITLE_ELEMENT, &preview.into_string(), 1);
    ([(CACHE_CONTROL, "no-cache")], Html(page))
}

/// Returns the title and the Open Graph tags. `maud` escapes every interpolated value.
fn render_preview(live: Option<&LiveChannel>, site_url: Option<&str>) -> Markup {
    let name = live.map(|live| live.name().unwrap_or("A streamer"));
    let title = name.map_or("Gust".into(), |name| format!("{name} is live on Gust"));
    let description = live.and_then(LiveChannel::title);
    html! {
        title { (title) }
        meta property="og:site_name" content="Gust";
        meta property="og:type" content="website";
        meta property="og:title" content=(title);
        meta property="og:description" content=(description.unwrap_or("Live video, verified in your browser"));
        @if let Some((url, channel)) = site_url.zip(live.map(LiveChannel::channel)) {
            meta property="og:url" content={ (url) "?channel=" (channel) };
            meta property="og:image" content={ (url) "api/channels/" (channel) "/thumbnail.jpg" };
            meta name="twitter:card" content="summary_large_image";
        }
    }
}

async fn get_seed_file(
    State(site): State<Arc<Site>>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, StatusCode> {
    let headers = [
        (CONTENT_TYPE, "text/plain"),
        (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (CACHE_CONTROL, "no-cache"),
    ];
    Ok((
        headers,
        site.find_seed_file(&name).ok_or(StatusCode::NOT_FOUND)?,
    ))
}
