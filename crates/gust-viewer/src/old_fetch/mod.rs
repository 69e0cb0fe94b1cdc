//! The fetch that decides by listings. Only `viewer::backfill` uses it, and both are being replaced.

#![allow(dead_code)]

mod branches;
mod confirmation;
mod download;
mod locator;
mod missing;
mod range;
mod search;
mod slow_link;
mod types;
mod verdict;
mod window;

pub(crate) use missing::is_direct_continuation;
pub use range::RangeFetcher;
pub use types::{FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason};
