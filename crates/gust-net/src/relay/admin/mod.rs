//! The admin HTTP server: `/metrics`, `/healthz`, `/readyz` and the status page at `/`.

mod metrics;
mod page;

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use gust_log::Advertisement;
use gust_swarm::archive::ArchiveStats;
use gust_swarm::{ChannelStats, Relay, RelayStats};
use gust_wire::Now;
use tokio::net::TcpListener;

use super::{RelayHost, RelayNode};
use crate::server::{ServerHandle, TransportMetrics};

/// A main loop that takes this long to answer is unhealthy.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// The relay's state at one instant.
struct Snapshot {
    advertisement: Advertisement,
    unix_ms: u64,
    is_ready: bool,
    stats: RelayStats,
    archive: ArchiveStats,
    channels: Vec<ChannelStats>,
    transport: TransportMetrics,
}

impl Snapshot {
    fn capture(relay: &Relay, now: Now, transport: TransportMetrics) -> Self {
        Self {
            advertisement: relay.advertisement().clone(),
            unix_ms: now.unix_ms,
            is_ready: relay.is_ready(now),
            stats: relay.stats(),
            archive: relay.archive_stats(),
            channels: relay.channel_stats(),
            transport,
        }
    }
}

pub(super) async fn serve_requests<N: RelayNode>(
    listener: TcpListener,
    handle: ServerHandle<RelayHost<N>>,
    transport: TransportMetrics,
) {
    let create_route = |respond: fn(&Snapshot) -> Response| {
        let (handle, transport) = (handle.clone(), transport.clone());
        get(move || async move {
            let query =
                handle.query_node(|host, now| Snapshot::capture(host.relay(), now, transport));
            match tokio::time::timeout(QUERY_TIMEOUT, query).await {
                Ok(Some(snapshot)) => respond(&snapshot),
                _ => (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "the relay does not respond\n",
                )
                    .into_response(),
            }
        })
    };
    let router = Router::new()
        .route(
            "/",
            create_route(|snapshot| Html(page::render_page(snapshot)).into_response()),
        )
        .route("/healthz", create_route(|_| "ok\n".into_response()))
        .route("/readyz", create_route(report_readiness))
        .route("/metrics", create_route(report_metrics));
    crate::serve_http(listener, router).await;
}

fn report_readiness(snapshot: &Snapshot) -> Response {
    if snapshot.is_ready {
        "ready\n".into_response()
    } else {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            "synchronizing or draining\n",
        )
            .into_response()
    }
}

fn report_metrics(snapshot: &Snapshot) -> Response {
    (
        [(CONTENT_TYPE, "text/plain; version=0.0.4")],
        metrics::render_metrics(snapshot),
    )
        .into_response()
}
