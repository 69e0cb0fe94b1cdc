//! Messages, grouped by protocol. Decoding checks structure only: receivers verify every signature.
#![allow(missing_docs, reason = "each variant documents its fields")]

mod archive;
mod checkpoint;
mod control;
mod ingest;
mod live;
mod session;

pub use archive::*;
pub use checkpoint::*;
pub use control::*;
pub use ingest::*;
pub use live::*;
pub use session::*;

use gust_log::SignedHeader;
use serde::{Deserialize, Serialize};

/// The content of one frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Connection set-up and relay discovery.
    Session(SessionMessage),
    /// Revocations, proofs and membership.
    Control(ControlMessage),
    /// Live delivery.
    Live(LiveMessage),
    /// A publisher's link to a home.
    Ingest(IngestMessage),
    /// Saving, fetching and repair.
    Archive(ArchiveMessage),
    /// Fork detection between relays.
    Checkpoint(CheckpointMessage),
}

impl Message {
    /// Returns the part header that the message carries. Those in conflict proofs are left out.
    pub fn header(&self) -> Option<&SignedHeader> {
        match self {
            Self::Live(LiveMessage::Part(part))
            | Self::Archive(
                ArchiveMessage::Store { part, .. } | ArchiveMessage::Data { part, .. },
            ) => Some(&part.header),
            Self::Live(LiveMessage::Header(header) | LiveMessage::Witness(header))
            | Self::Checkpoint(CheckpointMessage::Show { header, .. }) => Some(header),
            Self::Live(LiveMessage::Subscribed { head, .. })
            | Self::Ingest(IngestMessage::Accepted { head, .. }) => head.as_ref(),
            Self::Archive(ArchiveMessage::Proxied { message, .. }) => match &**message {
                FetchMessage::Data { part, .. } => Some(&part.header),
                _ => None,
            },
            _ => None,
        }
    }
}

macro_rules! impl_from_message {
    ($($variant:ident($message:ty)),*) => {$(
        impl From<$message> for Message {
            fn from(message: $message) -> Self {
                Self::$variant(message)
            }
        }
    )*};
}

impl_from_message!(
    Session(SessionMessage),
    Control(ControlMessage),
    Live(LiveMessage),
    Ingest(IngestMessage),
    Archive(ArchiveMessage),
    Checkpoint(CheckpointMessage)
);
