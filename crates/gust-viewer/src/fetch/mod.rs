//! Fetches a range of saved segments from untrusted relays, and reads and writes recordings.
//!
//! A [`RangeFetcher`] has four stages, each in a module that owns its state:
//!
//! 1. `search` collects the relays' claims of what they hold, and the channel's signed records.
//! 2. `download` decides who sends each claimed segment, and verifies it.
//! 3. `window` keeps the verified `branches` of each sequence until they are final.
//! 4. `verdict` judges them, and `missing` explains their absence, as pure functions.
//!
//! `locator` runs the same stages to resolve the range first, and `confirmation` rules out a thief.

mod branches;
mod confirmation;
mod download;
mod exchange;
mod locator;
mod missing;
mod node;
mod range;
pub mod reaction;
mod recording;
mod search;
mod slow_link;
mod types;
mod verdict;
mod window;

pub use branches::is_link_broken;
pub use exchange::StatementExchange;
pub(crate) use missing::is_direct_continuation;
pub use node::Fetcher;
pub use range::RangeFetcher;
pub use recording::{
    RECORDING_MAGIC, RecordingContents, RecordingError, RecordingReader, RecordingWriter,
    TrustError, append_statements, read_claimed_channel,
};
pub use types::{
    Bound, FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason,
};
