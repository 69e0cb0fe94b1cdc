//! Counts the bytes that QUIC holds until the peer acknowledges them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::Waker;

use bytes::Bytes;
use wtransport::quinn;

/// Bytes beyond the congestion window that QUIC accepts, as the kernel does on TCP. The rest waits in the send
/// queue, where a control message can overtake it and stale media is dropped.
const MAX_UNSENT_BYTES: usize = 80 << 10;
/// Carries 20 Mbit/s over a round trip of 400 ms.
const MAX_WINDOW_BYTES: usize = 1 << 20;

pub(super) struct SendWindow {
    byte_count: AtomicUsize,
    is_awaited: AtomicBool,
    waker: Waker,
}

/// Written bytes, which QUIC drops once they are acknowledged.
struct Chunk {
    bytes: Box<[u8]>,
    window: Arc<SendWindow>,
}

impl SendWindow {
    pub fn new(waker: Waker) -> Arc<Self> {
        Arc::new(Self {
            byte_count: AtomicUsize::new(0),
            is_awaited: AtomicBool::new(false),
            waker,
        })
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(SeqCst)
    }

    /// Returns whether `connection` may take more bytes. If not, the next acknowledged chunk calls the waker.
    pub fn poll_capacity(&self, connection: &quinn::Connection) -> bool {
        if self.get_byte_count() < MAX_UNSENT_BYTES {
            return true;
        }
        let window = (connection.stats().path.cwnd as usize).min(MAX_WINDOW_BYTES);
        self.is_awaited.store(true, SeqCst);
        let has_capacity = self.get_byte_count() < window + MAX_UNSENT_BYTES;
        self.is_awaited.fetch_and(!has_capacity, SeqCst);
        has_capacity
    }

    /// Returns a copy of `bytes` that counts toward the window while it exists.
    pub fn create_chunk(self: &Arc<Self>, bytes: &[u8]) -> Bytes {
        self.byte_count.fetch_add(bytes.len(), SeqCst);
        Bytes::from_owner(Chunk {
            bytes: bytes.into(),
            window: Arc::clone(self),
        })
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.window.byte_count.fetch_sub(self.bytes.len(), SeqCst);
        if self.window.is_awaited.swap(false, SeqCst) {
            self.window.waker.wake_by_ref();
        }
    }
}
