//! The order in which a relay that is short of CPU time does its work.
//!
//! Nothing here performs I/O, so the simulator uses it too. See `journal/server-scheduling.md`.

mod client_limiter;
mod input_queue;
mod scheduler;
mod uplink;

pub use client_limiter::ClientLimiter;
pub use input_queue::{InputQueue, MAX_INPUT_BYTES, QueuedInput};
pub use scheduler::{CpuClass, CpuScheduler};
pub use uplink::{UPLINK_SAMPLE_INTERVAL, UplinkEstimate, UplinkSample};
