//! Control records: delivery to clients, submission, and reconciliation between relays.

use std::sync::Arc;

use gust_log::{Advertisement, ChannelId, ControlRecord, RecordKey, RelayId};
use serde::{Deserialize, Serialize};

use super::{DialBackOutcome, RelayHealth, RosterVersion};

/// Most records in one message. The largest record takes about 1 KB.
pub const MAX_RECORDS_PER_MESSAGE: usize = 128;

define_messages! {
    pub enum ControlMessage {
        /// Records that the receiver may lack, in either direction. A relay sends a channel's records
        /// to each new subscriber before any other answer, and again whenever they improve.
        Records(Vec<ControlRecord>) = 0,
        /// Asks a relay to store and flood a record. Answered by `Stored` or `Refused`.
        Submit(ControlRecord) = 1,
        /// The relay durably holds `version` of `key`, which is at least the submitted version.
        Stored { key: RecordKey, version: u64 } = 2,
        /// The relay did not store the submitted record.
        Refused {
            key: RecordKey,
            reason: SubmitRefusal,
        } = 3,
        /// Requests one channel's records.
        GetChannel(ChannelId) = 4,
        /// Answers `GetChannel` with the channel's denial, grant, floor and proof, where present.
        Channel {
            channel: ChannelId,
            records: Vec<ControlRecord>,
            is_synchronized: bool,
        } = 5,
        /// First message on a connection that a relay dials for the control overlay.
        JoinOverlay(Advertisement) = 6,
        /// The digest of the sender's records other than advertisements and leases, sent to an overlay neighbour
        /// after a change, or as a probe. It is answered with one, unless one was sent in the last 750 ms.
        Digest(Digest) = 7,
        /// One step of the requester's reconciliation number `session`.
        Query { session: u32, query: RecordQuery } = 8,
        /// Answers `Query`, in request order.
        Answer { session: u32, answer: RecordAnswer } = 9,
        /// Requests the deny-list entries of relays. Answered by `Records` if there are any.
        GetRelayDenials = 10,
        /// Requests the records of the authorities and the roster entries that follow the key `after`, in key order.
        GetMembership { after: Option<RecordKey> } = 11,
        /// Answers `GetMembership` with one page. The last has fewer than [`MAX_RECORDS_PER_MESSAGE`].
        Membership {
            records: Vec<ControlRecord>,
            is_synchronized: bool,
        } = 12,
        /// Between neighbours: floors of channels that have lost their grant, and records that another
        /// authority has superseded. No digest covers them. The next page waits for `UngrantedFloorsReceived`.
        UngrantedFloors(Vec<ControlRecord>) = 13,
        /// Acknowledges `UngrantedFloors`.
        UngrantedFloorsReceived = 14,
        /// Between neighbours: the digests of the last buckets of the sender's roster. Answered by `RosterPage`.
        CompareRoster { session: u32, digests: Vec<u64> } = 20,
        /// The entries of the buckets that differ, up to bucket `next_bucket`.
        RosterPage {
            session: u32,
            versions: Vec<RosterVersion>,
            next_bucket: u8,
        } = 21,
        /// Between neighbours: the roster entries that have changed since the last such message.
        RosterChanges(Vec<RosterVersion>) = 22,
        /// Requests the records that are newer than these versions, of at most 64 relays.
        GetRosterEntries(Vec<RosterVersion>) = 23,
        /// Answers `GetRosterEntries`.
        RosterEntries(Vec<ControlRecord>) = 24,
        /// Asks the receiver to dial the address that this relay advertises. Answered by `DialBackResult`.
        RequestDialBack(RelayId) = 25,
        /// The only message on such a connection: the address that was dialled. The receiver closes it.
        DialBack(Arc<str>) = 26,
        /// Answers `RequestDialBack`. The address is empty if the roster lacks the relay.
        DialBackResult {
            address: Arc<str>,
            outcome: DialBackOutcome,
        } = 27,
        /// Follows `JoinOverlay`: the source address of the connection, as IPv6 or IPv4-mapped.
        ObservedAddress([u8; 16]) = 28,
        /// Requests the denial, advertisement and lease of each relay whose ID follows `after`, in key order.
        GetRoster { after: Option<RelayId> } = 29,
        /// Answers `GetRoster` with one page.
        Roster {
            records: Vec<ControlRecord>,
            is_last: bool,
            is_synchronized: bool,
        } = 30,
        /// Answered by `Health`.
        GetHealth = 31,
        /// What the relay's status page shows.
        Health(Box<RelayHealth>) = 32,
    }
}

/// A truncated BLAKE3 hash of a subtree of the record set.
pub type Digest = [u8; 16];

/// A request for one node of the record tree: the root, 64 branches, and 64 buckets in each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordQuery {
    /// Requests the digests of the branches. The answer has none if the root's digest is this one.
    Root(Digest),
    /// Requests the digests of one branch's buckets.
    Branch(u8),
    /// Requests a bucket's records from key `start` on, except those at or below a `known` version.
    Bucket {
        index: u16,
        start: Option<RecordKey>,
        known: Vec<(RecordKey, u64)>,
    },
}

/// The answer to a [`RecordQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordAnswer {
    /// The digests of the node's children, and whether the sender has caught up itself.
    Digests {
        digests: Vec<Digest>,
        is_synchronized: bool,
    },
    /// One page of a bucket, and the start of the next page.
    Records {
        records: Vec<ControlRecord>,
        next: Option<RecordKey>,
    },
    /// The sender is over its rate limit. Repeat the query later.
    Busy,
}

/// Why a relay did not store a submitted record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SubmitRefusal {
    #[error("the record does not verify")]
    Invalid,
    #[error("the channel has no grant on this network")]
    NotAdmitted,
    #[error("the relay is over its record rate or count limit")]
    Overloaded,
    #[error("the relay could not write the record to disk")]
    StorageFailed,
    #[error("the relay does not list the record's authority, or is on another network")]
    OtherNetwork,
    #[error("the relay is denied, or its certificate has expired")]
    NotMember,
    #[error("the record is dated after the relay's clock")]
    InFuture,
}
