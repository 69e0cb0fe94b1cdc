//! Settings and counters of the archive.

use std::time::Duration;

use gust_log::SecretKey;

use crate::BufferShares;

/// Resolution of the archive's timeouts, and of repair pacing.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Limit on each kind of buffered media: four seconds of 250 typical channels.
const MAX_BUFFERED_BYTES: u64 = 256 << 20;
/// The lowest limit on the segments that readers have yet to acknowledge.
const MIN_READ_BYTES: u64 = 32 << 20;
/// The lowest limit on assembly. Past it every channel loses parts, and its incomplete segments keep the limit
/// exceeded. The newest parts are also in the live cache, so they usually take no memory of their own.
const MIN_ASSEMBLY_BYTES: u64 = 32 << 20;
/// Added to half of `memory_bytes`, it gives a quarter of the whole relay's memory.
const EXTRA_READ_BYTES: u64 = 8_000_000;
/// The interval between repair rounds. It leaves time for two within the 30 s after which further holders may fail.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// A relay that has not answered an offer or a test in this time is passed over. A shorter timeout
/// would mistake overload for loss, and add repair traffic to the overload.
pub(super) const REPLICA_TIMEOUT: Duration = Duration::from_secs(8);
/// The same for a relay beyond the homes that has answered no offer, and for a shard holder. Passing
/// over the former moves no existing copy.
pub(super) const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(3);
/// The promised two hours.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(7200);
/// 100 Mbit/s: a fifth of a typical relay's link, and twice the rate at which it stores live data.
const DEFAULT_REPAIR_BYTES_PER_SECOND: u64 = 12_500_000;
/// Covers the delay between a relay's write and the third receipt.
const MIN_EXPIRY_MARGIN: Duration = Duration::from_secs(10);

/// Settings of an [`super::Archive`].
#[derive(Clone, Debug)]
pub struct ArchiveSettings {
    /// The relay's key, which signs receipts.
    pub key: SecretKey,
    /// Seed of every random choice. Outside simulations it must be unpredictable.
    pub seed: u64,
    /// How long a segment stays fetchable after it is stored.
    pub retention: Duration,
    /// Limit on the rate at which repair downloads segments.
    pub repair_bytes_per_second: u64,
    /// The memory that all kinds of buffered media share.
    pub memory_bytes: u64,
    /// Scales the limits that follow from it.
    pub buffer_shares: BufferShares,
}

impl ArchiveSettings {
    /// Returns the default settings.
    pub fn new(key: SecretKey, seed: u64) -> Self {
        Self {
            key,
            seed,
            retention: DEFAULT_RETENTION,
            repair_bytes_per_second: DEFAULT_REPAIR_BYTES_PER_SECOND,
            memory_bytes: u64::MAX,
            buffer_shares: BufferShares::FULL,
        }
    }

    /// Returns the limit on each kind of buffered media. A write or an upload starts while its
    /// kind is below it, so a larger segment still passes.
    pub fn max_buffered_bytes(&self) -> u64 {
        (self.memory_bytes / 4).min(MAX_BUFFERED_BYTES) * self.buffer_shares.other_percent / 100
    }

    /// Returns the limit on the live parts of incomplete segments.
    pub fn max_assembly_bytes(&self) -> u64 {
        (MIN_ASSEMBLY_BYTES * self.buffer_shares.other_percent / 100).max(self.max_buffered_bytes())
    }

    /// Returns the limit on the segments that readers have yet to acknowledge. It exceeds the other limits on
    /// a small relay, because slow readers hold it for seconds, while the others wait.
    pub fn max_read_bytes(&self) -> u64 {
        (self.memory_bytes / 2 + EXTRA_READ_BYTES).clamp(MIN_READ_BYTES, MAX_BUFFERED_BYTES)
            * self.buffer_shares.read_percent
            / 100
    }

    /// Returns the bytes a second at which repair starts downloads. A segment arrives at once, so a tenth of
    /// the limit is left for it: one of 50 Mbit/s in any five seconds.
    pub(super) fn compute_paced_rate(&self) -> u64 {
        self.repair_bytes_per_second - self.repair_bytes_per_second / 10
    }

    /// Returns how long a segment is kept beyond `retention`: 3 minutes by default.
    pub(super) fn expiry_margin(&self) -> Duration {
        (self.retention / 40).max(MIN_EXPIRY_MARGIN)
    }

    /// Returns the period of expiry, which is also the time span of a file: 1 minute by default.
    pub(super) fn expiry_interval(&self) -> Duration {
        self.expiry_margin() / 3
    }
}

/// Gauges, and counters since the archive started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveStats {
    /// Channels with a stored segment.
    pub channel_count: u64,
    /// Stored segments.
    pub segment_count: u64,
    /// Bytes in stored segments.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that a save may take.
    pub evictable_bytes: u64,
    /// Stored shards.
    pub shard_count: u64,
    /// Bytes in stored shards.
    pub shard_bytes: u64,
    /// Lost shards that the relay encoded again.
    pub repaired_shard_count: u64,
    /// Segments that repair has yet to download.
    pub missing_count: u64,
    /// The store has left a save unanswered for longer than a save may take.
    pub has_stalled_write: bool,
    /// The store recently evicted or refused a shard or a supplementary copy.
    pub has_space_shortage: bool,
    /// Receipts signed.
    pub receipt_count: u64,
    /// Segments refused, or lost to a failed write.
    pub refusal_count: u64,
    /// Segments stored by repair.
    pub repaired_count: u64,
    /// Segments sent to clients and to repairing relays.
    pub served_count: u64,
    /// Records that were found corrupt.
    pub corrupt_count: u64,
    /// Audits that another relay failed.
    pub failed_audit_count: u64,
}
