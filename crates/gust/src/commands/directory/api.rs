//! The JSON API, the thumbnails and the event stream.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::map_response;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use gust_log::{ChannelId, Delegated, Thumbnail};
use serde::Deserialize;
use serde_json::{Value, json};

use super::index::{Cursor, Filter};
use super::site::Site;

const DEFAULT_PAGE_LENGTH: usize = 24;
const MAX_PAGE_LENGTH: usize = 200;
/// Longest search, in characters. It bounds the words that each channel is compared with.
const MAX_SEARCH_LENGTH: usize = 100;
/// A quarter of the server's connections.
const MAX_EVENT_STREAM_COUNT: usize = 1024;

struct ApiError(StatusCode, String);

#[derive(Default, Deserialize)]
#[serde(default)]
struct ChannelQuery {
    search: String,
    category: String,
    language: String,
    after: Option<String>,
    limit: Option<String>,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"error": self.1}))).into_response()
    }
}

pub fn create_router() -> Router<Arc<Site>> {
    Router::new()
        .route("/api/channels", get(list_channels))
        .route("/api/channels/{channel}", get(get_channel))
        .route(
            "/api/channels/{channel}/thumbnail",
            get(get_signed_thumbnail),
        )
        .route("/api/channels/{channel}/thumbnail.jpg", get(get_image))
        .route("/api/events", get(stream_events))
        .layer(map_response(add_headers))
}

async fn add_headers(mut response: Response) -> Response {
    for (name, value) in [
        (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ] {
        (response.headers_mut().entry(name)).or_insert(HeaderValue::from_static(value));
    }
    response
}

async fn list_channels(
    State(site): State<Arc<Site>>,
    Query(query): Query<ChannelQuery>,
) -> Result<Json<Value>, ApiError> {
    let limit = query.limit.map_or(Some(DEFAULT_PAGE_LENGTH), |text| {
        (text.parse().ok()).filter(|limit| (1..=MAX_PAGE_LENGTH).contains(limit))
    });
    let limit = limit.ok_or_else(|| reject(format!("limit must be 1 to {MAX_PAGE_LENGTH}")))?;
    let after = (query.after.as_deref().map(parse_cursor))
        .map(|cursor| cursor.ok_or_else(|| reject("after must be the next of an earlier page")))
        .transpose()?;
    if query.search.chars().count() > MAX_SEARCH_LENGTH {
        return Err(reject(format!(
            "search has more than {MAX_SEARCH_LENGTH} characters"
        )));
    }
    let index = site.get_index();
    let is_confirmed = index.unknown.is_empty() && !index.lacks_sources;
    if !is_confirmed && index.entries().is_empty() {
        let message = "too few relays answer to tell which channels are live";
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message.into()));
    }
    let filter = Filter::new(&query.search, &query.category, &query.language);
    let page = index.find_page(&filter, after, limit);
    let channels = (page.entries.iter()).map(|entry| site.describe_channel(&entry.live));
    Ok(Json(json!({
        "channels": Value::from_iter(channels),
        "next": page.next.map(|(Reverse(viewer_count), id)| format!("{viewer_count}.{id}")),
        "total_count": page.total_count,
        "categories": index.categories(),
        "is_confirmed": is_confirmed,
        "is_connected": !index.lacks_sources,
    })))
}

/// An unlisted channel looks like an offline one.
async fn get_channel(
    State(site): State<Arc<Site>>,
    Path(channel): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let channel = parse_channel(&channel)?;
    let index = site.get_index();
    let live = (index.entries().get(&channel)).map(|entry| site.describe_channel(&entry.live));
    let link = site.format_link(channel);
    let is_confirmed =
        live.is_some() || !index.lacks_sources && !index.unknown.contains_key(&channel);
    Ok(Json(
        json!({"channel": channel, "link": link, "live": live, "is_confirmed": is_confirmed}),
    ))
}

async fn get_signed_thumbnail(
    State(site): State<Arc<Site>>,
    Path(channel): Path<String>,
) -> Result<Response, ApiError> {
    // A page asks for every channel's, and a browser logs each 404 as an error.
    let Some(thumbnail) = load_thumbnail(&site, &channel).await? else {
        return Ok(StatusCode::NO_CONTENT.into_response());
    };
    let bytes = postcard::to_vec(&thumbnail).unwrap_or_default();
    Ok(([(CACHE_CONTROL, "max-age=30")], bytes).into_response())
}

async fn get_image(
    State(site): State<Arc<Site>>,
    Path(channel): Path<String>,
) -> Result<impl IntoResponse, ApiError> {
    let thumbnail = load_thumbnail(&site, &channel).await?.ok_or_else(|| {
        let message = "the channel is not live, or has no thumbnail";
        ApiError(StatusCode::NOT_FOUND, message.into())
    })?;
    let headers = [(CONTENT_TYPE, "image/jpeg"), (CACHE_CONTROL, "max-age=30")];
    Ok((headers, thumbnail.image.clone()))
}

async fn load_thumbnail(
    site: &Site,
    channel: &str,
) -> Result<Option<Delegated<Thumbnail>>, ApiError> {
    let entry = (site.get_index().entries().get(&parse_channel(channel)?)).cloned();
    Ok(match entry {
        Some(entry) => site.thumbnails.load_thumbnail(&entry.live).await,
        None => None,
    })
}

/// A stream begins with `ready`, after which a client reads the list and misses nothing.
async fn stream_events(State(site): State<Arc<Site>>) -> Result<impl IntoResponse, ApiError> {
    if site.count_event_streams() >= MAX_EVENT_STREAM_COUNT {
        let message = format!("the directory has {MAX_EVENT_STREAM_COUNT} event streams");
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message));
    }
    let events = stream::unfold(site.subscribe_events(), async |mut receiver| {
        Some((receiver.recv().await.ok()?, receiver))
    });
    let events = stream::iter([Event::default().event("ready").data("{}")]).chain(events);
    Ok(Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(KeepAlive::default()))
}

fn parse_channel(text: &str) -> Result<ChannelId, ApiError> {
    (text.parse()).map_err(|error| reject(format!("invalid channel: {error}")))
}

fn parse_cursor(text: &str) -> Option<Cursor> {
    let (viewer_count, channel) = text.split_once('.')?;
    Some((Reverse(viewer_count.parse().ok()?), channel.parse().ok()?))
}

fn reject(message: impl Into<String>) -> ApiError {
    ApiError(StatusCode::BAD_REQUEST, message.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_empty_list_is_an_error_while_a_channel_may_be_live() {
        use gust_net::client::ChannelChange::{Offline, Sources, Unknown};
        let site = Arc::new(Site::new(gust_wire::Network::default(), None));
        let channel = ChannelId([1; 32]);
        for (change, expected) in [
            (Unknown(channel), StatusCode::SERVICE_UNAVAILABLE),
            (Offline(channel), StatusCode::OK),
            (
                Sources {
                    are_sufficient: false,
                },
                StatusCode::SERVICE_UNAVAILABLE,
            ),
            (
                Sources {
                    are_sufficient: true,
                },
                StatusCode::OK,
            ),
        ] {
            site.apply_changes(vec![change]);
            let list = list_channels(State(site.clone()), Query(ChannelQuery::default())).await;
            assert_eq!(list.into_response().status(), expected);
            let entry = get_channel(State(site.clone()), Path(channel.to_string())).await;
            assert_eq!(
                entry.ok().unwrap()["is_confirmed"],
                expected == StatusCode::OK
            );
        }
    }

    #[tokio::test]
    async fn event_streams_beyond_the_limit_are_refused_until_one_ends() {
        let site = Arc::new(Site::new(gust_wire::Network::default(), None));
        let open_stream = async || stream_events(State(site.clone())).await.into_response();
        let mut streams = Vec::new();
        for _ in 0..MAX_EVENT_STREAM_COUNT {
            streams.push(open_stream().await);
        }
        assert!(
            streams
                .iter()
                .all(|stream| stream.status() == StatusCode::OK)
        );
        assert_eq!(
            open_stream().await.status(),
            StatusCode::SERVICE_UNAVAILABLE
        );
        streams.pop();
        assert_eq!(open_stream().await.status(), StatusCode::OK);
    }
}
