//! Checks Gust's delivery properties, P1 to P8, against a recorded [`History`].
//!
//! This crate depends on no product crate, so it shares no verification logic with the product.

mod criteria;
pub mod history;

pub use criteria::{Criteria, Goals, Property};
pub use history::*;
