//! Reports the wake-ups of a future to a `mio` event loop.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use rustix::event::{EventfdFlags, eventfd};

/// An `eventfd` that is never read. Its registration and each wake-up yield one event, readable and writable.
pub(super) struct Readiness {
    descriptor: RawFd,
    waker: Waker,
}

struct EventCounter(OwnedFd);

impl Wake for EventCounter {
    fn wake(self: Arc<Self>) {
        // It fails only when the 64-bit counter is full.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }
}

impl Readiness {
    pub fn new() -> io::Result<Self> {
        let counter = eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self {
            descriptor: counter.as_raw_fd(),
            waker: Arc::new(EventCounter(counter)).into(),
        })
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.descriptor
    }

    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    pub fn create_context(&self) -> Context<'_> {
        Context::from_waker(&self.waker)
    }
}
