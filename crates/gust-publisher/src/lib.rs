//! Sans-IO state machines that publish a Gust channel.
//!
//! [`Publisher`] signs a stream and delivers it to the channel's home relays. [`Submitter`] stores
//! a control record in several failure domains, and [`RaidSender`] delivers a raid notice.
//! `docs/publishing.md` describes their behaviour and limits.

mod clock;
mod clock_query;
mod config;
mod directory;
mod discovery;
mod disk;
mod event;
mod journal;
mod keys;
mod publisher;
mod raid;
mod submit;

pub use clock_query::ClockQuery;
pub use config::{
    Chunk, ChunkError, Credentials, DEFAULT_KEY_LIFETIME, DEFAULT_MAX_SPOOL_BYTES,
    DEFAULT_PART_DURATION, MAX_BYTES_PER_SECOND, MAX_KEY_LIFETIME, PublisherConfig, SegmentHint,
};
pub use discovery::AnsweringRelay;
pub use disk::{
    DiskRequest, DiskResponse, MemoryDisk, PublisherState, SpooledSegment, SpreadFile, StoredState,
};
pub use event::{
    AbandonReason, PublishError, PublisherEvent, PublisherPhase, PublisherStatus, PublisherWarning,
    Receipt,
};
pub use journal::{Journal, JournalEntry, SignedSegment};
pub use publisher::Publisher;
pub use raid::RaidSender;
pub use submit::{SubmitError, SubmitProgress, Submitter};
