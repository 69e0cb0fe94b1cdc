//! Saving, fetching and repair of segments.

use gust_log::{ChannelId, Part, Signed, StorageReceipt};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// Sent to a publisher once a segment is durable, whether its parts came live or by `Store`.
    Receipt(Signed<StorageReceipt>),
    /// Offers one part of a segment outside live delivery. Parts come in order from part 0, and
    /// `is_final` marks the highest one that exists.
    Store { part: Part, is_final: bool },
    /// The relay will issue no receipt for the segment.
    StoreRefused { channel: ChannelId, sequence: u64 },
}
