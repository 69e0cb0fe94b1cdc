//! Gust's messages, framing and sans-IO node interface. No I/O.
//!
//! Every role is a [`Node`], so the same state machine runs on sockets, in the simulator and in
//! a browser. `docs/wire-protocol.md` specifies the encoding.

mod cadence;
mod chain_ends;
mod contact_queue;
mod delta_frame;
mod discovery;
mod frame;
mod introduction;
mod link;
mod message;
mod network;
mod node;
mod rate;
mod redundancy;
mod registrar_round;
mod relay_requests;
mod retry;
pub mod schedule;
mod seed_list;
mod segment;
mod shard;
mod silence;
mod time;

pub use cadence::{
    CADENCE_INTERVAL, Cadence, STANDBY_INTERVAL, StandbyCadence, is_segment_boundary,
};
pub use chain_ends::{
    CHECKPOINT_INTERVAL, ChainEnds, MAX_CHAIN_END_COUNT, SUCCESSOR_TIMEOUT, is_anchor,
    is_checkpoint,
};
pub use contact_queue::{ContactQueue, Deferral, QueuedContact};
pub use delta_frame::{DeltaContext, encode_delta_frame, measure_delta_frame};
pub use discovery::{
    MIN_SEARCH_WIDTH, SEARCH_STEP_DURATION, StorageOrder, compute_search_width, merge_relays,
};
pub use frame::{
    FRAME_PREFIX_LENGTH, FrameError, MAX_FRAME_LENGTH, decode_frame, encode_frame, estimate_memory,
    get_frame_length, measure_frame,
};
pub use introduction::{KnownPeers, LOOKUP_LENGTH, Lookup, MAX_CONTACT_COUNT, Seed, SeedError};
pub use link::{LinkError, MAX_SEED_COUNT, PlayerAddress, ShareLink};
pub use message::*;
pub use network::{
    Admission, Contact, ContactError, NETWORK_FILE_VERSION, Network, Transport,
    format_webtransport_address,
};
pub use node::{CloseReason, Command, ConnectionId, Input, Node, Outbox, Priority};
pub use rate::TokenBucket;
pub use redundancy::{compute_copy_count, compute_min_shard_count};
pub use registrar_round::{QuorumError, RegistrarRound};
pub use relay_requests::RelayRequests;
pub use retry::{Backoff, LocalHealth, RetryBudget};
pub use seed_list::{
    MAX_SEED_LIST_LENGTH, SEED_LIST_NAME, SeedList, format_seed_files, format_seed_list,
    parse_seed_list,
};
pub use segment::{SegmentDownload, SegmentId};
pub use shard::{
    Block, BlockContent, BlockManifest, DATA_SHARD_COUNT, MAX_BLOCK_LENGTH,
    MAX_BLOCK_SEGMENT_COUNT, MAX_BLOCK_STATEMENT_COUNT, MAX_MISSING_SHARD_COUNT,
    SHARD_CANDIDATE_COUNT, SHARD_COUNT, Shard, ShardReceipt, ShardSummary,
};
pub use silence::SilentRelays;
pub use time::{Instant, Now};

/// The wire protocol and its version, negotiated by TLS ALPN or as the WebSocket subprotocol.
pub const PROTOCOL_NAME: &str = "gust.4";
/// The ALPN name of that protocol for relays, publishers and submitters, whom a busy relay serves first.
pub const PRIORITY_PROTOCOL_NAME: &str = "gust.4-priority";
