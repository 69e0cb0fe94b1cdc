//! Messages, grouped by protocol. Decoding checks structure only: receivers verify every signature.
#![allow(missing_docs, reason = "each variant documents its fields")]

#[macro_use]
mod definition;

mod archive;
mod broadcast;
mod capabilities;
mod checkpoint;
mod control;
mod directory;
mod head;
mod ingest;
mod live;
mod message_type;
mod roster;
mod session;
mod shard;

pub use archive::*;
pub use broadcast::*;
pub use capabilities::{Capabilities, describe_build};
pub use checkpoint::*;
pub use control::*;
pub use definition::decode_appended;
pub use directory::*;
pub use head::Head;
pub use ingest::*;
pub use live::*;
pub use message_type::{MessageCounts, MessageType};
pub use roster::*;
pub use session::*;
pub use shard::*;

use gust_log::SignedHeader;

define_protocols! {
    /// Connection set-up and relay discovery.
    Session(SessionMessage) = 0,
    /// Revocations, proofs and membership.
    Control(ControlMessage) = 1,
    /// Live delivery.
    Live(LiveMessage) = 2,
    /// A publisher's link to a home.
    Ingest(IngestMessage) = 3 except "wasm32",
    /// Saving, fetching and repair.
    Archive(ArchiveMessage) = 4,
    /// Fork detection between relays.
    Checkpoint(CheckpointMessage) = 5 except "wasm32",
    /// Wide storage.
    Shard(ShardMessage) = 6 except "wasm32",
    /// Broadcast records.
    Broadcast(BroadcastMessage) = 7,
    /// Listed channels, audiences and thumbnails.
    Directory(DirectoryMessage) = 8 except "wasm32",
}

impl Message {
    /// Returns the type, which names the message on the wire and in metrics.
    pub fn message_type(&self) -> MessageType {
        self.into()
    }

    /// Returns the part header that the message carries. Those in proofs and offers are left out.
    pub fn header(&self) -> Option<&SignedHeader> {
        match self {
            Self::Live(LiveMessage::Part(part))
            | Self::Archive(
                ArchiveMessage::Store { part, .. } | ArchiveMessage::Data { part, .. },
            ) => Some(&part.header),
            Self::Live(
                LiveMessage::Header(header)
                | LiveMessage::Show(header)
                | LiveMessage::Compare(header),
            ) => Some(header),
            Self::Live(LiveMessage::Subscribed { head, .. })
            | Self::Ingest(IngestMessage::Accepted { head, .. }) => head.header(),
            Self::Archive(ArchiveMessage::Proxied { message, .. }) => match &**message {
                FetchMessage::Data { part, .. } => Some(&part.header),
                _ => None,
            },
            _ => None,
        }
    }
}
