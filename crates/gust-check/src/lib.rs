//! Checks Gust's delivery properties, P1 to P8, against a recorded [`History`].
//!
//! This crate depends on no product crate, so it shares no verification logic with the product.
//! [`check_history`] is the entry point, and `docs/lab.md` defines the properties.

mod channel_log;
mod check;
mod criteria;
mod distribution;
pub mod history;
mod interval;
pub mod report;
mod setup;
mod topology;

pub use check::check_history;
pub use check::coverage::{Check, Excuse};
pub use criteria::{Criteria, Goals, Property};
pub use history::*;
pub use report::Report;
pub use setup::{ChannelInfo, RelayInfo, Setup};
