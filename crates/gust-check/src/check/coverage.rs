//! What a run could not test, and the viewer time that it did not judge.

use serde::Serialize;

/// A check that only some runs give the chance to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// P1: a viewer had to stop playing a key that it learned was revoked.
    RevokedKey,
    /// P1: a revoked key's part was played under a vouch.
    VouchedPlay,
    /// P2: a viewer changed its rendition.
    RenditionSwitch,
    /// P3: honest nodes held rival branches, and no revocation came before the deadline to meet.
    ForkDetection,
    /// P3: a node stayed connected to a proof until its deadline.
    ProofSpread,
    /// P3 and P6: a relay restarted with a mark or a revocation on its disk.
    RestartMemory,
    /// P4: a publisher ran until a saved segment's plain copies were due.
    CopyDeadline,
    /// P4: a publisher ran until a saved segment had to be spread.
    SpreadDeadline,
    /// P4: a cold client fetched a saved segment.
    Fetch,
    /// P4: a cold client fetched a saved segment after one of its honest ackers was lost.
    FetchAfterLoss,
    /// P4: a cold client fetched a saved segment that only its shards promised.
    FetchFromShards,
    /// P4: a viewer rewound.
    Rewind,
    /// P6: a node stayed connected to a revocation until its deadline.
    RevocationSpread,
    /// P7: a channel was raided.
    StreamerGrowth,
}

impl Check {
    /// Every check, in report order.
    pub const ALL: [Self; 14] = [
        Self::RevokedKey,
        Self::VouchedPlay,
        Self::RenditionSwitch,
        Self::ForkDetection,
        Self::ProofSpread,
        Self::RestartMemory,
        Self::CopyDeadline,
        Self::SpreadDeadline,
        Self::Fetch,
        Self::FetchAfterLoss,
        Self::FetchFromShards,
        Self::Rewind,
        Self::RevocationSpread,
        Self::StreamerGrowth,
    ];
}

/// Why P5b does not apply to some of a live session's time. The first that holds counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// The scenario's warm-up.
    Warmup,
    /// The viewer has no honest path.
    NoHonestPath,
    /// The viewer's wall clock is stepped.
    SteppedClock,
    /// The time from a leak or fork until 10 s after its revocation can arrive.
    LeakOrFork,
    /// The scenario's `live_exempt_s`.
    Exempt,
    /// The first 5 s after a join, or after the path or the clock is restored.
    NewPath,
}
