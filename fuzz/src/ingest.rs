//! An ingest server on loopback, for the targets whose protocols need sockets.

use std::time::Duration;

use gust_ingest::{IngestEvent, Listener, MediaConfig, spawn_ingest};
use tokio::sync::oneshot;

/// Runs `client` against the listener that `bind` returns, whose stream key is `key`. Returns the client's result
/// and the server's events.
pub fn run_server<A, T>(
    bind: impl AsyncFnOnce() -> (Listener, A),
    client: impl AsyncFnOnce(A) -> T,
) -> (T, Vec<IngestEvent>) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async {
        let config = MediaConfig {
            fragment_duration: Duration::from_millis(50),
            transcoded_heights: Vec::new(),
            rendition_timeout: Duration::ZERO,
        };
        let ((listener, address), (stop_sender, stop)) = (bind().await, oneshot::channel::<()>());
        let mut receiver = spawn_ingest(vec![listener], "key", config, async { drop(stop.await) });
        let (result, mut events) = (client(address).await, Vec::new());
        drop(stop_sender);
        // A stream that has not ended would be waited for.
        let receive_events = async { while receiver.recv_many(&mut events, 16).await > 0 {} };
        let _ = tokio::time::timeout(Duration::from_millis(20), receive_events).await;
        (result, events)
    })
}
