//! Sans-IO state machines that publish a Gust channel.

mod config;
mod disk;
mod event;
mod publisher;

pub use config::{
    Chunk, ChunkError, Credentials, DEFAULT_KEY_LIFETIME, DEFAULT_MAX_SPOOL_BYTES,
    MAX_BYTES_PER_SECOND, MAX_KEY_LIFETIME, PublisherConfig, SegmentHint,
};
pub use disk::{
    DiskRequest, DiskResponse, MemoryDisk, PublisherState, SpooledSegment, StoredState,
};
pub use event::{
    AbandonReason, PublishError, PublisherEvent, PublisherPhase, PublisherStatus, PublisherWarning,
    Receipt,
};
pub use publisher::Publisher;
