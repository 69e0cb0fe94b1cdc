//! Endorsements of stored fragments: the publisher's signed statement that a segment without a last
//! part ends where it does. They let a fetch accept a fragment from a single holder.
//!
//! Holders write them to disk, and send them along with each offer, so that repaired copies get them.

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
