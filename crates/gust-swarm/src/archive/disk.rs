//! The contract between the archive and the store that does its disk I/O.
//!
//! Times are on the retention clock: the seconds for which the relay has run with this disk. It
//! never reads the wall clock, so a clock step expires nothing.

use gust_log::{ChannelId, Part, Statement};
use gust_wire::{SegmentId, Shard, ShardSummary};

use super::OutageLog;

/// What the archive asks of its store. Responses may come in any order.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum DiskRequest {
    /// Stores a non-empty chain of parts from part 0. Answered by `Written` once it is durable.
    Write {
        token: u64,
        clock_seconds: u64,
        parts: Vec<Part>,
        options: WriteOptions,
    },
    /// Stores a seal, vouch or index. Answered by `StatementWritten` once it is durable.
    WriteStatement {
        token: u64,
        clock_seconds: u64,
        statement: Statement,
        /// It may take the space above [`compute_unreserved_quota`].
        can_use_reserve: bool,
    },
    /// Stores a shard. Answered by `ShardWritten` once it is durable. It is treated like a
    /// [`WriteClass::Supplementary`] segment.
    WriteShard {
        token: u64,
        clock_seconds: u64,
        shard: Box<Shard>,
    },
    /// Reads a shard. Answered by `ShardRead`.
    ReadShard { token: u64, location: Location },
    /// Reads a segment. Answered by `Read`.
    Read { token: u64, location: Location },
    /// Resets [`Recovered::incomplete_through_seconds`] to 0. It has no answer.
    MarkCaughtUp,
    /// Replaces [`Recovered::outage_log`]. It has no answer.
    WriteOutageLog(OutageLog),
    /// Records the clock, and deletes the files that were last written before `cutoff_seconds`.
    /// Answered by `Expired` if there were any.
    Expire {
        clock_seconds: u64,
        cutoff_seconds: u64,
    },
}

/// What a store needs to know of a segment beside its parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    /// Decides how much of the quota it may use.
    pub class: WriteClass,
    /// The Unix time of its save, if that was long after its sequence.
    pub saved_at_seconds: Option<u64>,
    /// For how long other relays have retained it since its save.
    pub age_seconds: u32,
}

/// Why a segment is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteClass {
    /// A save, or the repair of one of its five copies.
    #[default]
    Required,
    /// A further copy. It may use all free space, and a save may take that back.
    Supplementary,
}

impl WriteClass {
    /// Returns whether the store may delete the record before it expires.
    pub fn is_evictable(self) -> bool {
        self == Self::Supplementary
    }
}

/// What a store tells the archive.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum DiskResponse {
    /// Answers the `Write` with `token`.
    Written {
        token: u64,
        result: Result<Location, DiskError>,
    },
    /// Answers the `WriteStatement` with `token`, with the number of the file.
    StatementWritten {
        token: u64,
        result: Result<u32, DiskError>,
    },
    /// Answers the `Read` with `token`.
    Read {
        token: u64,
        result: Result<Vec<Part>, DiskError>,
    },
    /// Answers the `WriteShard` with `token`.
    ShardWritten {
        token: u64,
        result: Result<Location, DiskError>,
    },
    /// Answers the `ReadShard` with `token`. The shard is not verified.
    ShardRead {
        token: u64,
        result: Result<Box<Shard>, DiskError>,
    },
    /// The statements in `file` have been deleted or damaged.
    StatementsLost { file: u32 },
    /// Every file numbered up to `last_file` is deleted.
    Expired { last_file: u32 },
    /// The shards and supplementary copies in every file from `first_file` to `last_file` are deleted.
    Evicted { first_file: u32, last_file: u32 },
}

/// Why a disk request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskError {
    /// The quota or the file system has no space.
    Full,
    /// The remaining space is reserved for [`WriteClass::Required`].
    Reserved,
    /// The record is missing or fails its checksum.
    Corrupt,
    /// Any other I/O error. It may be transient.
    Io,
}

/// Where a store keeps a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Location {
    /// Number of the file. Later files have higher numbers.
    pub file: u32,
    /// Offset of the record in the file.
    pub offset: u32,
    /// Length of the record in bytes.
    pub length: u32,
}

/// A durable segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredSegment {
    /// The channel.
    pub channel: ChannelId,
    /// The segment.
    pub id: SegmentId,
    /// Its record.
    pub location: Location,
    /// [`WriteOptions::saved_at_seconds`] of its write.
    pub saved_at_seconds: Option<u64>,
    /// The retention clock at its write.
    pub clock_seconds: u64,
    /// [`WriteOptions::age_seconds`] of its write.
    pub age_seconds: u32,
    /// [`WriteClass::is_evictable`] of its write.
    pub is_evictable: bool,
}

/// What a store found when it opened. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// The segments, oldest write first.
    pub segments: Vec<StoredSegment>,
    /// The intact statements, each with the number of its file, oldest write first.
    pub statements: Vec<(u32, Statement)>,
    /// The shards, oldest write first.
    pub shards: Vec<(ShardSummary, Location)>,
    /// The highest recorded value of the retention clock.
    pub clock_seconds: u64,
    /// The Unix time through which the store may lack acknowledged segments, because it was new, restored
    /// or damaged and has not caught up since. `None` if the store cannot tell.
    pub incomplete_through_seconds: Option<u64>,
    /// The latest [`DiskRequest::WriteOutageLog`].
    pub outage_log: Option<OutageLog>,
}

/// Returns the approximate size of `part` in memory or on disk, with 400 bytes for its signed header.
pub(super) fn measure_part(part: &Part) -> u64 {
    (400 + part.payload.len() + part.init.as_ref().map_or(0, |init| init.len())) as u64
}

/// Returns `quota_bytes` without the reserve for statements about stored segments, which a revocation
/// would otherwise make unfetchable on a full relay. The vouches of two hours take about 270 kB.
pub fn compute_unreserved_quota(quota_bytes: u64) -> u64 {
    const BLOCK_BYTES: u64 = 4096;
    quota_bytes - (quota_bytes / 128 / BLOCK_BYTES * BLOCK_BYTES).min(64 << 20)
}

/// Returns the usage up to which a store takes statements about its segments. `base_bytes` is its usage
/// without the statements since its last segment.
///
/// A store whose quota has fallen below its usage has lost its reserve, and may grow by a sixteenth, at
/// most 16 MiB. That is at most half of what segments leave free on a file system.
pub fn compute_statement_quota(quota_bytes: u64, base_bytes: u64) -> u64 {
    match base_bytes > compute_unreserved_quota(quota_bytes) {
        true => quota_bytes.max(base_bytes + (base_bytes / 16).min(16 << 20)),
        false => quota_bytes,
    }
}
