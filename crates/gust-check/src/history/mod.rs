//! What the harness records, on its own clock, at the boundary of the product.
//!
//! Each shard, thread or host appends to its own [`History`] and needs no data from any other
//! while the run lasts. The histories are merged afterwards in any order.

mod fault;
mod session;
mod work;

use serde::{Deserialize, Serialize};

pub use fault::{CrashMode, EclipsedViewer, Fault, FaultKind, MAX_RESUME_DELAY, Targets};
pub(crate) use session::{Entry, PlayRun};
pub use session::{SessionInfo, SessionLog, ViewerRecord, ViewerState};
pub use work::{MessageCount, NodeRole, WorkLog, WorkSample};

/// Microseconds since the start of load, on the harness's clock (never a skewed one).
pub type Time = i64;
/// One millisecond as a [`Time`].
pub const MILLISECOND: Time = 1_000;
/// One second as a [`Time`].
pub const SECOND: Time = 1_000_000;

/// Converts seconds to a [`Time`].
pub fn convert_seconds(seconds: f64) -> Time {
    (seconds * SECOND as f64).round() as Time
}

/// Converts a [`Time`] to seconds.
pub fn to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// A channel's popularity rank, from 1.
pub type ChannelRank = u32;
/// A relay's index in scenario order, from 0.
pub type RelayIndex = u32;
/// A site's index in `network.sites`.
pub type SiteIndex = u8;
/// A viewer session's index in the workload plan.
pub type SessionIndex = u32;
/// The serial of a delegation. It names a session key within its channel.
pub type KeySerial = u64;

/// A 64-bit hash computed by the harness. The adversaries are test doubles that do not search for
/// collisions, so a fast non-cryptographic hash suffices.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Digest(pub u64);

impl Digest {
    /// Hashes a payload, or the bytes of one of the product's header hashes.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(bytes))
    }
}

/// A position in a channel's total order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The segment's sequence number.
    pub sequence: u64,
    /// The part's index in the segment, from 0.
    pub part: u32,
}

impl Position {
    /// As the `part` of a gap's last position: through the end of that segment.
    pub const END_OF_SEGMENT: u32 = u32::MAX;
}

impl std::fmt::Display for Position {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.part {
            Self::END_OF_SEGMENT => write!(formatter, "{}.end", self.sequence),
            part => write!(formatter, "{}.{part}", self.sequence),
        }
    }
}

/// A part as the harness saw it, either leaving a signer or leaving a viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Its position in the channel.
    pub position: Position,
    /// The session key that signed it.
    pub key: KeySerial,
    /// The digest of the payload and codec init themselves, never of the hashes that the header claims.
    pub payload: Digest,
    /// The digest of its header hash. It identifies the signed content.
    pub header: Digest,
    /// The digest of the previous header hash that it names.
    pub previous: Digest,
}

/// Who signed a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    /// The channel's true encoder.
    Streamer,
    /// The second encoder of an `equivocate` event.
    Duplicate,
    /// The thief of a `leak_key` event.
    Thief,
}

/// One signature by a delegated session key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sign {
    /// The channel that it was signed for.
    pub channel: ChannelRank,
    /// Who signed.
    pub author: Author,
    /// What was signed.
    pub part: Part,
    /// The public session key. Two keys may have one serial.
    pub session_key: Digest,
    /// The `capture_time` of the offer that holds the part's first byte. For a part with no
    /// offer (an empty part, a rival) it is the time of signing.
    pub capture_time: Time,
    /// The capture time in the header, on the signer's clock. Only a rival's parts are dated by it.
    pub signed_capture_time: Time,
    /// Payload length in bytes.
    pub length: u32,
    /// The part is the last of its segment.
    pub is_last: bool,
    /// The part starts a broadcast, so it need not link to the part before it.
    pub is_discontinuity: bool,
    /// The part ends the broadcast.
    pub is_end: bool,
}

/// One rendition's share of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The digest of its media bytes, and of its own codec init if the part carries one.
    pub payload: Digest,
    /// Its length in bytes.
    pub length: u32,
    /// Decoding of the rendition can start here.
    pub is_keyframe: bool,
}

/// One fetch of a saved segment by a cold client. It is recorded when it completes or fails.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// The channel asked for.
    pub channel: ChannelRank,
    /// The sequence asked for.
    pub sequence: u64,
    /// The scheduled start.
    pub start_time: Time,
    /// The client's site.
    pub site: SiteIndex,
    /// The relays that the client was given.
    pub bootstrap_relays: Vec<RelayIndex>,
    /// The payload digest of every part in order (also if its key is revoked), or the error.
    pub result: Result<Vec<Digest>, String>,
    /// The other branches that the same fetch returned.
    pub rival_results: Vec<Vec<Digest>>,
    /// What the fetch reported about `result`.
    pub warning: FetchWarning,
}

/// Why a fetch's result may be a thief's. The first two are encoded as the `bool` of older files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchWarning {
    /// The fetch gave no warning.
    None,
    /// The channel forked at that sequence.
    Disputed,
    /// The channel is compromised, or the result's key is revoked.
    UntrustedKey,
}

/// Everything that is recorded outside viewer sessions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Record {
    /// A slice of `length` bytes, captured from `capture_time`, is due at the signer. It is
    /// recorded at its scheduled time, accepted or not, unless `stream_stop` stopped the encoder.
    Offer {
        channel: ChannelRank,
        capture_time: Time,
        length: u32,
    },
    /// A part was signed.
    Sign(Sign),
    /// The identity key delegated an inclusive sequence range, which ends at `expiry_time`.
    Delegate {
        channel: ChannelRank,
        session_key: Digest,
        key: KeySerial,
        first_sequence: u64,
        last_sequence: u64,
        expiry_time: Time,
    },
    /// The owner, at `site` and given `bootstrap_relays`, asked to revoke every key below `floor`.
    Revoke {
        channel: ChannelRank,
        floor: KeySerial,
        site: SiteIndex,
        bootstrap_relays: Vec<RelayIndex>,
    },
    /// A relay received a header. Only needed for channels with a leak or an equivocation.
    Got {
        relay: RelayIndex,
        channel: ChannelRank,
        header: Digest,
    },
    /// A relay holds a revocation. Recorded again after a restart, like `Proof` and `Mark`.
    Learn {
        relay: RelayIndex,
        channel: ChannelRank,
        floor: KeySerial,
    },
    /// A relay holds a conflict proof that consists of these two headers.
    Proof {
        relay: RelayIndex,
        channel: ChannelRank,
        headers: [Digest; 2],
    },
    /// A relay treats the channel as compromised.
    Mark {
        relay: RelayIndex,
        channel: ChannelRank,
    },
    /// The streamer received a relay's storage receipt (record all, not only the first three).
    /// `header` is the last header that the receipt covers.
    Ack {
        relay: RelayIndex,
        channel: ChannelRank,
        sequence: u64,
        header: Digest,
    },
    /// The streamer reported a segment as saved.
    Saved { channel: ChannelRank, sequence: u64 },
    /// An auditor's fetch ended.
    Fetch(Box<Fetch>),
    /// The harness started a fault or another scenario event.
    Fault(Box<Fault>),
    /// A relay's traffic since its previous such record; about one a second. `payload_bytes`
    /// counts every live payload received, and `distinct_payload_bytes` only first copies.
    RelayTraffic {
        relay: RelayIndex,
        sent_bytes: u64,
        payload_bytes: u64,
        distinct_payload_bytes: u64,
    },
    /// A streamer's bytes, sent plus received, since its previous such record; about one a
    /// second. Only needed for raided channels.
    StreamerTraffic { channel: ChannelRank, bytes: u64 },
    /// A streamer accepted a connection, or a viewer of its channel dialled something other than a relay.
    StreamerContact { channel: ChannelRank },
    /// CPU time that a relay process used since its previous such record.
    RelayCpu { relay: RelayIndex, cpu_time: Time },
    /// The load generator performed a scheduled offer or join this much too late.
    Lateness { delay: Time },
    /// An honest process exited or panicked although no event told it to.
    UnexpectedExit { process: String, reason: String },
    /// The run is void, for example because a target or trigger found nothing.
    Void { reason: String },
    /// A limitation of the backend that the report must state.
    Note { text: String },
    /// What a node sent and computed.
    Work(Box<WorkLog>),
    /// The streamer countersigned, with `key`, the segments that end in these headers. Only needed
    /// for channels with a leak, an equivocation or a revocation.
    Vouch {
        channel: ChannelRank,
        key: KeySerial,
        headers: Vec<Digest>,
    },
    /// What a relay loaded from its disk when it started, before any input.
    Restored {
        relay: RelayIndex,
        channel: ChannelRank,
        floor: KeySerial,
        is_marked: bool,
    },
    /// The renditions of the signed part with this header, the highest first, if it has several.
    Slices {
        channel: ChannelRank,
        header: Digest,
        slices: Vec<Slice>,
    },
    /// The streamer has receipts from `holders` for their shards of these segments.
    Spread {
        channel: ChannelRank,
        sequences: Vec<u64>,
        holders: Vec<RelayIndex>,
    },
    /// The streamer signed a broadcast record that names these relays as holders.
    Holders {
        channel: ChannelRank,
        relays: Vec<RelayIndex>,
    },
    /// The streamer deleted the segment's file from its spool.
    Removed { channel: ChannelRank, sequence: u64 },
}

/// The records of one shard, or of a whole run after [`History::merge`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Timed records, in any order.
    pub records: Vec<(Time, Record)>,
    /// Viewer sessions, in any order.
    pub sessions: Vec<SessionLog>,
}

impl History {
    /// Appends one record.
    pub fn record(&mut self, time: Time, record: Record) {
        self.records.push((time, record));
    }

    /// Moves the content of `other` into this history.
    pub fn merge(&mut self, mut other: History) {
        self.records.append(&mut other.records);
        self.sessions.append(&mut other.sessions);
    }
}
