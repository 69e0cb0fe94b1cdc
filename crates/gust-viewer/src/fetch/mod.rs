//! Fetches saved segments from untrusted relays, and reads and writes recordings.
//!
//! Signed statements say what exists. Listings only say whom to ask. Each stage of a [`RangeFetcher`] owns its state:
//!
//! 1. `search` collects the relays' claims and the channel's `evidence`, and `quorum` reads its records.
//! 2. `download` decides who sends each claimed segment, and verifies it.
//! 3. `window` keeps the verified `branches` of each sequence.
//! 4. `verdict` chooses a branch, `status` explains a sequence without one, and `item` combines them, as pure functions.
//!
//! A [`Fetcher`] adds the `selection` of a show, and the timeouts of the table in `reaction`.

mod branches;
mod confirmation;
mod download;
mod evidence;
mod exchange;
mod item;
mod node;
mod quorum;
mod range;
mod reaction;
mod recording;
mod search;
mod selection;
mod slow_link;
mod status;
mod types;
mod verdict;
mod window;

pub use branches::is_link_broken;
pub(crate) use branches::{is_explicit_vouch, may_resume_after};
pub use exchange::StatementExchange;
pub use node::Fetcher;
pub use range::RangeFetcher;
pub use reaction::{Action, MissingReason, OutputKind, Reaction, WaitFor, select_reaction};
pub use recording::{
    RECORDING_MAGIC, RecordedProgress, RecordingContents, RecordingError, RecordingReader,
    RecordingStream, RecordingWriter, ShowError, TrustError, append_statements, cut_recording,
    find_part, is_finished, read_claimed_channel, read_tail,
};
pub use types::{Bound, FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange};
