//! Control records: delivery to clients, submission, and reconciliation between relays.

use gust_log::{ChannelId, ControlRecord, RecordKey};
use serde::{Deserialize, Serialize};

/// Most records in one message. The largest record takes about 1 KB.
pub const MAX_RECORDS_PER_MESSAGE: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlMessage {
    /// Records that the receiver may lack, in either direction. A relay sends a channel's records
    /// to each new subscriber before any other answer, and again whenever they improve.
    Records(Vec<ControlRecord>),
    /// Asks a relay to store and flood a record. Answered by `Stored` or `Refused`.
    Submit(ControlRecord),
    /// The relay durably holds `version` of `key`, which is at least the submitted version.
    Stored { key: RecordKey, version: u64 },
    /// The relay did not store the submitted record.
    Refused {
        key: RecordKey,
        reason: SubmitRefusal,
    },
    /// Requests one channel's records.
    GetChannel(ChannelId),
    /// Answers `GetChannel` with the channel's denial, grant, floor and proof, where present.
    Channel {
        channel: ChannelId,
        records: Vec<ControlRecord>,
        is_synchronized: bool,
    },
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
}
