//! Serves HTTP to local tools and players without letting idle connections use up the open files.

use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::middleware::map_request;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

/// A connection that sends no complete request header for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Open connections. Later ones wait in the listen backlog, where they hold no file.
const MAX_CONNECTION_COUNT: usize = 128;

/// Serves `router` on `listener`, which on a loopback address [requires a local `Host`](require_local_host).
/// Dropping the future closes every connection.
pub async fn serve_http(listener: TcpListener, mut router: Router) -> Infallible {
    if (listener.local_addr()).is_ok_and(|address| address.ip().is_loopback()) {
        router = router.layer(map_request(require_local_host));
    }
    serve_http_with_limit(listener, router, MAX_CONNECTION_COUNT).await
}

/// Like [`serve_http`], for a public site of any name, which holds up to `max_connection_count` connections.
pub async fn serve_http_with_limit(
    mut listener: TcpListener,
    router: Router,
    max_connection_count: usize,
) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= max_connection_count {
            connections.join_next().await;
        }
        let (stream, _) = Listener::accept(&mut listener).await;
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(
                TokioIo::new(stream),
                TowerToHyperService::new(router.clone()),
            );
        connections.spawn(gust_platform::catch_future_panic(connection));
    }
}

/// Refuses a web page that has pointed its own DNS name at this server. A request without `Host` is no browser's.
pub async fn require_local_host(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    let is_local = request.headers().get(HOST).is_none_or(|value| {
        Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
        })
    });
    if is_local {
        Ok(request)
    } else {
        let message = "the Host header must be localhost or an IP address";
        Err((StatusCode::FORBIDDEN, message))
    }
}
