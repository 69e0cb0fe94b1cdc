//! Endorsements of stored fragments: the publisher's signed statement that a segment without a last
//! part ends where it does. They let a fetch accept a fragment from a single holder.
//!
//! They are kept in memory only. Holders send them along with each offer, so they outlast repair and
//! the restart of any but all holders.

use std::ops::RangeInclusive;

use gust_log::ChannelId;
use gust_wire::{ArchiveMessage, ConnectionId, MAX_LISTING_ENDORSEMENTS, Outbox};

use super::index::Index;

/// Sends the endorsements of the stored fragments of `sequences`.
pub(super) fn send_endorsements(
    index: &Index,
    outbox: &mut Outbox,
    connection: ConnectionId,
    channel: ChannelId,
    sequences: RangeInclusive<u64>,
) {
    let endorsements = index
        .iter_endorsements(channel)
        .filter(|endorsement| sequences.contains(&endorsement.last.position.sequence));
    for endorsement in endorsements.rev().take(MAX_LISTING_ENDORSEMENTS) {
        outbox.send_control(connection, ArchiveMessage::Endorse(endorsement.clone()));
    }
}
