//! An ingest server on loopback, for the targets whose protocols need sockets.

use std::time::Duration;

use gust_ingest::{IngestEvent, Listener, MediaConfig, spawn_ingest};

const TURN_COUNT: usize = 16;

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
        let (listener, address) = bind().await;
        let mut receiver = spawn_ingest(vec![listener], "key", config, std::future::pending());
        let result = client(address).await;
        // Each turn lets the server's tasks advance. A timer would bound the rate of the fuzzer.
        for _ in 0..TURN_COUNT {
            tokio::task::yield_now().await;
        }
        (
            result,
            std::iter::from_fn(|| receiver.try_recv().ok()).collect(),
        )
    })
}
