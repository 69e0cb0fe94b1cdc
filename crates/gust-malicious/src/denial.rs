//! The `hide_segments` and `ignore_control` behaviours, which deny holding what they acknowledged.

use gust_wire::{
    ArchiveMessage, BroadcastMessage, ControlMessage, FetchMessage, Input, Listing, Message,
    RecordAnswer, ShardMessage,
};

use super::attack::Attack;
use crate::Behaviour;

impl Attack {
    /// Removes the channel records from `input`, and confirms a submitted one without storing it.
    pub fn discard_control_records(&mut self, input: &mut Input) {
        let Input::Message {
            connection,
            message: Message::Control(message),
        } = input
        else {
            return;
        };
        if !self.has_behaviour(Behaviour::IgnoreControl) {
            return;
        }
        if let ControlMessage::Submit(record) = message
            && record.channel().is_some()
        {
            let (key, version) = (record.key(), record.version());
            self.send_control(*connection, ControlMessage::Stored { key, version });
            *message = ControlMessage::Records(Vec::new());
        }
        remove_channel_records(message);
    }
}

/// Removes the records that concern a channel from `message`.
pub(super) fn remove_channel_records(message: &mut ControlMessage) {
    if let ControlMessage::Records(records)
    | ControlMessage::Channel { records, .. }
    | ControlMessage::Answer {
        answer: RecordAnswer::Records { records, .. },
        ..
    } = message
    {
        records.retain(|record| record.channel().is_none());
    }
}

/// Returns what a relay with an empty archive would send in place of `message`. As a proxy, it
/// also empties the listings of other relays.
pub(super) fn hide_segments(mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Archive(ArchiveMessage::Listing(listing)) => clear_listing(listing),
        Message::Archive(ArchiveMessage::Stored { .. } | ArchiveMessage::Offer(_)) => return None,
        Message::Archive(ArchiveMessage::Proxied { message, .. }) => match &mut **message {
            FetchMessage::Listing(listing) => clear_listing(listing),
            FetchMessage::Stored { .. } => return None,
            _ => {}
        },
        Message::Shard(ShardMessage::Data { shard, .. }) => *shard = None,
        Message::Broadcast(message) => hide_broadcasts(message),
        _ => {}
    }
    Some(message)
}

/// Confirms every request, and shows neither clients nor neighbours any record. Offers still attract requests.
pub(super) fn hide_broadcasts(message: &mut BroadcastMessage) {
    match message {
        BroadcastMessage::Registered(answer) => answer.refusal = None,
        BroadcastMessage::Records {
            answer,
            records,
            control_records,
            ..
        } => {
            answer.refusal = None;
            records.clear();
            control_records.clear();
        }
        BroadcastMessage::Differences { ids, .. } => ids.clear(),
        BroadcastMessage::Delivery(records) => records.clear(),
        _ => {}
    }
}

fn clear_listing(listing: &mut Listing) {
    listing.segments.clear();
    listing.coded_sequences.clear();
    listing.statements.clear();
    listing.previous_sequence = None;
    listing.rebuilding_through_sequence = None;
    listing.is_truncated = false;
    listing.is_synchronized = true;
}
