//! Serves HTTP to local tools and players without letting idle connections use up the open files.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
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

/// Serves `router` on `listener`. Dropping the future closes every connection.
pub async fn serve_http(listener: TcpListener, router: Router) -> Infallible {
    serve_http_with_limit(listener, router, MAX_CONNECTION_COUNT).await
}

/// Like [`serve_http`], for a public site that holds up to `max_connection_count` connections.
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
