//! The admin HTTP server: `/metrics`, `/healthz`, `/readyz` and the status page at `/`.

mod metrics;
mod monitor;
mod page;
mod snapshot;

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::{RelayHost, RelayNode};
use crate::server::ServerHandle;
use monitor::{Monitor, SAMPLE_INTERVAL};
use snapshot::Snapshot;

/// A main loop that takes this long to answer is unhealthy.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves requests and monitors the relay, until it stops.
pub(super) async fn serve_requests<N: RelayNode>(
    listener: TcpListener,
    handle: ServerHandle<RelayHost<N>>,
) {
    let monitor = watch::Sender::new(Monitor::default());
    let create_route = |respond: fn(&Snapshot, &Monitor) -> Response| {
        let (handle, monitor) = (handle.clone(), monitor.subscribe());
        get(move || async move {
            let transport = handle.metrics().clone();
            let query = handle.query_node(|host, now| Snapshot::capture(host, now, transport));
            match tokio::time::timeout(QUERY_TIMEOUT, query).await {
                Ok(Some(snapshot)) => respond(&snapshot, &monitor.borrow()),
                _ => (
                    StatusCode::SERVICE_UNAVAILABLE,
                    "the relay does not respond\n",
                )
                    .into_response(),
            }
        })
    };
    let router = Router::new()
        .route("/", create_route(report_status))
        .route("/healthz", create_route(|_, _| "ok\n".into_response()))
        .route("/readyz", create_route(report_readiness))
        .route("/metrics", create_route(report_metrics));
    tokio::select! {
        _ = crate::serve_http(listener, router) => {}
        () = sample_relay(&handle, &monitor) => {}
    }
}

async fn sample_relay<N: RelayNode>(
    handle: &ServerHandle<RelayHost<N>>,
    monitor: &watch::Sender<Monitor>,
) {
    loop {
        let transport = handle.metrics().clone();
        let known_revision = monitor.borrow().roster_revision();
        let query = handle.query_node(move |host, now| {
            let roster = host.relay().records().roster();
            let changed_roster = (Some(roster.revision()) != known_revision)
                .then(|| (roster.revision(), roster.relays().to_vec()));
            let snapshot = Snapshot::capture(host, now, transport);
            (snapshot, host.relay().channel_stats(), changed_roster)
        });
        let Some((snapshot, channels, changed_roster)) = query.await else {
            return;
        };
        monitor.send_modify(|monitor| {
            monitor.record_sample(&snapshot, channels);
            if let Some((revision, relays)) = changed_roster {
                monitor.record_roster(revision, &relays);
            }
        });
        let traffic = monitor.borrow().history().back().copied();
        let health = snapshot.to_health(traffic.unwrap_or_default().sent as u64);
        handle.submit_task(|host, _| host.relay_mut().set_health(health));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

fn report_status(snapshot: &Snapshot, monitor: &Monitor) -> Response {
    Html(page::render_page(snapshot, monitor)).into_response()
}

/// The first line is the verdict. Each later one is a problem, as `label: explanation`.
fn report_readiness(snapshot: &Snapshot, _: &Monitor) -> Response {
    let (status, mut body) = match snapshot.is_ready() {
        true => (StatusCode::OK, String::from("ready\n")),
        false => (StatusCode::SERVICE_UNAVAILABLE, String::from("not ready\n")),
    };
    for problem in &snapshot.problems {
        body += &format!("{}: {problem}\n", problem.as_label());
    }
    body.extend(
        snapshot
            .handover
            .as_ref()
            .map(crate::leave::format_handover),
    );
    (status, body).into_response()
}

fn report_metrics(snapshot: &Snapshot, monitor: &Monitor) -> Response {
    let headers = [(CONTENT_TYPE, "text/plain; version=0.0.4")];
    (headers, metrics::render_metrics(snapshot, monitor)).into_response()
}
