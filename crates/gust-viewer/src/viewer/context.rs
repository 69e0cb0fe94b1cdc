//! What outlives a session, borrowed for one input.

use gust_wire::Now;

use super::events::EventQueue;
use super::pool::Pool;

pub(super) struct Context<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub events: &'a mut EventQueue,
}
