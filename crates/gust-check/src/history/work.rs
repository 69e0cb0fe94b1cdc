//! What a node sent and computed, counted by the harness at the node's boundary.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// The kind of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are the product's roles")]
pub enum NodeRole {
    Relay,
    Viewer,
    Streamer,
    Fetcher,
}

/// One second of a node's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkSample {
    /// Messages sent, except refusals and background work.
    pub message_count: u32,
    /// Signatures checked, except for background work.
    pub signature_count: u32,
    /// Messages sent and signatures checked for storage and fork comparison.
    pub background_counts: [u32; 2],
    /// Connections dialled.
    pub dial_count: u32,
    /// A relay's admitted subscribers and channels. It is 0 for a client.
    pub load: u32,
}

/// The messages of one type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCount {
    /// The names of the protocol and of the message.
    pub name: [Cow<'static, str>; 2],
    /// The number sent, with each copy of a broadcast.
    pub sent: u32,
    /// The number received.
    pub received: u32,
}

/// Consecutive seconds of one node's work. A relay records one log a second, and a client one in all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkLog {
    /// The node's kind.
    pub role: NodeRole,
    /// The relay's index, the viewer's client, the streamer's rank or the fetcher's number.
    pub index: u32,
    /// The second of the first sample, from the start of load.
    pub first_second: i64,
    /// One sample for each second.
    pub samples: Vec<WorkSample>,
    /// The messages of all those seconds.
    pub messages: Vec<MessageCount>,
}
