//! Marks the code whose panic is handled. The `gust` command exits on any other panic, in any task or thread.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;

thread_local! {
    static IS_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// A panic that [`catch_panic`] has stopped. The panic hook has printed its message.
#[derive(Debug, PartialEq, Eq)]
pub struct PanicError;

impl std::fmt::Display for PanicError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an internal error, which the log shows as a panic")
    }
}

impl std::error::Error for PanicError {}

/// Returns whether this thread runs inside [`catch_panic`].
pub fn is_panic_caught() -> bool {
    IS_CAUGHT.get()
}

/// Calls `function`. After an error, the caller must discard the state that it was changing.
pub fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, PanicError> {
    let was_caught = IS_CAUGHT.replace(true);
    let result = catch_unwind(AssertUnwindSafe(function));
    IS_CAUGHT.set(was_caught);
    result.map_err(|_| PanicError)
}

/// Like [`catch_panic`], for each poll of `future`.
pub async fn catch_future_panic<T>(future: impl Future<Output = T>) -> Result<T, PanicError> {
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(
        |context| match catch_panic(|| future.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(error) => Poll::Ready(Err(error)),
        },
    )
    .await
}
