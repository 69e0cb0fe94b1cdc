//! What outlives a session, borrowed for one input.

use gust_wire::Now;

use super::events::EventQueue;
use super::pool::Pool;

pub(super) struct Context<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub events: &'a mut EventQueue,
}

impl Context<'_> {
    /// Returns the Unix time by the relay whose clock is nearest to the wall clock.
    pub fn estimate_unix_ms(&self) -> u64 {
        let offset_ms = self.pool.find_nearest_offset_ms(self.now);
        (self.now.unix_ms).saturating_add_signed(offset_ms.unwrap_or(0))
    }
}
