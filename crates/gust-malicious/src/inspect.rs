//! Finds the media inside a message.

use gust_log::{ControlRecord, Part, SignedHeader};
use gust_wire::{
    ArchiveMessage, CheckpointMessage, ControlMessage, Head, IngestMessage, LiveMessage, Message,
    OfferedHeader,
};

/// Expands to the same match for a shared and for a mutable reference.
macro_rules! match_part {
    ($message:expr, $part:ident => $found:expr, $other:ident => $fallback:expr) => {
        match $message {
            Message::Live(LiveMessage::Part($part))
            | Message::Archive(
                ArchiveMessage::Store { part: $part, .. }
                | ArchiveMessage::Data { part: $part, .. },
            ) => $found,
            $other => $fallback,
        }
    };
}

macro_rules! match_header {
    ($message:expr) => {
        match $message {
            Message::Live(
                LiveMessage::Header(header)
                | LiveMessage::Show(header)
                | LiveMessage::Compare(header)
                | LiveMessage::Subscribed {
                    head: Head::Known(header),
                    ..
                },
            )
            | Message::Ingest(IngestMessage::Accepted {
                head: Head::Known(header),
                ..
            }) => Some(header),
            _ => None,
        }
    };
}

/// Returns the live or stored part in `message`.
pub fn get_part(message: &Message) -> Option<&Part> {
    match_part!(message, part => Some(part), _other => None)
}

pub(crate) fn get_part_mut(message: &mut Message) -> Option<&mut Part> {
    match_part!(message, part => Some(part), _other => None)
}

/// Returns the header in `message`, or that of its part.
pub fn get_header(message: &Message) -> Option<&SignedHeader> {
    match_part!(message, part => Some(&part.header), other => match_header!(other))
}

/// Returns the header of `message`, or the whole headers of an offer or a batch.
pub fn iter_headers(message: &Message) -> impl Iterator<Item = &SignedHeader> {
    let entries = match message {
        Message::Checkpoint(CheckpointMessage::Offer { entries, .. }) => entries.as_slice(),
        _ => &[],
    };
    let offered = entries.iter().filter_map(|entry| match &entry.header {
        OfferedHeader::Whole(header) => Some(header),
        OfferedHeader::Reference(_) | OfferedHeader::Query { .. } => None,
    });
    let shown = match message {
        Message::Live(LiveMessage::ShowBatch { headers, .. }) => headers.as_slice(),
        _ => &[],
    };
    get_header(message).into_iter().chain(offered).chain(shown)
}

pub(crate) fn get_header_mut(message: &mut Message) -> Option<&mut SignedHeader> {
    match_part!(message, part => Some(&mut part.header), other => match_header!(other))
}

/// Returns whether `message` belongs to storage or to fork comparison.
pub fn is_background_protocol(message: &Message) -> bool {
    !matches!(
        message,
        Message::Session(_) | Message::Control(_) | Message::Live(_) | Message::Ingest(_)
    )
}

/// Returns the control records that `message` pushes, or gives for one channel.
pub fn get_records(message: &Message) -> &[ControlRecord] {
    match message {
        Message::Control(
            ControlMessage::Records(records) | ControlMessage::Channel { records, .. },
        ) => records,
        _ => &[],
    }
}
