//! What the harness did, to whom and when. Honesty and connectivity are computed from these.

use serde::{Deserialize, Serialize};

use super::{ChannelRank, RelayIndex, SessionIndex, SiteIndex, Time};

/// A fault records the scheduled end of a pause. The harness must resume a viewer within this time.
pub const MAX_RESUME_DELAY: Time = 20 * super::MILLISECOND;

/// A scenario event with its targets resolved. It is recorded once, when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub kind: FaultKind,
    /// When it is undone (`for_s`) or complete (`over_s`); `None` if it lasts.
    pub end_time: Option<Time>,
}

/// The nodes that an event acts on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Targets {
    /// Targeted relays.
    pub relays: Vec<RelayIndex>,
    /// Targeted viewer sessions.
    pub sessions: Vec<SessionIndex>,
}

/// What a crash does to the node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashMode {
    /// Every completed write survives.
    Kill,
    /// Unsynced writes are lost.
    PowerLoss,
    /// The disk is lost.
    Destroy,
}

/// One victim of an eclipse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EclipsedViewer {
    /// The victim.
    pub session: SessionIndex,
    /// The honest relays that it can still reach.
    pub honest_relays: Vec<RelayIndex>,
}

/// The kinds of scenario event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum FaultKind {
    /// Viewers raid `channel`.
    Raid { channel: ChannelRank },
    /// `relays` collude. They count as dishonest for the whole run.
    Malicious { relays: Vec<RelayIndex> },
    /// `viewers` reach only `relays` and their own honest relays.
    Eclipse {
        relays: Vec<RelayIndex>,
        viewers: Vec<EclipsedViewer>,
    },
    /// `targets` crash.
    Crash { targets: Targets, mode: CrashMode },
    /// `targets` freeze with their connections open.
    Pause { targets: Targets },
    /// The sites in `side` are cut from the rest; with `one_way`, only what they send is lost.
    Partition { side: Vec<SiteIndex>, one_way: bool },
    /// The links of `targets` are capped at `mbit_s` and delayed by `delay`.
    Degrade {
        targets: Targets,
        mbit_s: Option<f64>,
        delay: Time,
    },
    /// `relays` can store nothing more.
    DiskFull { relays: Vec<RelayIndex> },
    /// The wall clocks of `targets` move by `offset`.
    ClockStep { targets: Targets, offset: Time },
    /// The encoder of `channel` crashes, or ends the broadcast if `is_clean`.
    StreamStop {
        channel: ChannelRank,
        is_clean: bool,
    },
    /// `channel` moves to a new session key.
    RotateKey { channel: ChannelRank },
    /// A thief publishes on `channel` through `relays`.
    LeakKey {
        channel: ChannelRank,
        relays: Vec<RelayIndex>,
    },
    /// A second encoder signs rivals for `channel` through `relays`.
    Equivocate {
        channel: ChannelRank,
        relays: Vec<RelayIndex>,
    },
    /// The owner revokes the keys of `channel`. The floor is in [`super::Record::Revoke`].
    RevokeKey { channel: ChannelRank },
    /// Cold clients fetch saved segments.
    Audit,
    /// `relays` get `share` of their CPU.
    Starve { relays: Vec<RelayIndex>, share: f64 },
    /// `count` more channels start, with no viewers.
    GoLive { count: u32 },
    /// `relays` freeze with their memory, and their hosts answer no packet.
    Sleep { relays: Vec<RelayIndex> },
    /// `relays` restart at a new address. The old one answers no packet.
    Move { relays: Vec<RelayIndex> },
    /// `relays` accept no new connection, and can still dial.
    Firewall { relays: Vec<RelayIndex> },
}
