//! Answers directories: listed channels, audiences and thumbnails. `docs/directory.md` describes them.
//!
//! It only reads the other state machines, and sends nothing unasked.

mod listings;
mod thumbnails;

use gust_log::{ChannelId, ListedChannel, MAX_SAMPLE_WEIGHT_MBIT, Rejection};
use gust_wire::{
    ChannelReport, ConnectionId, DirectoryMessage, MAX_FRAME_LENGTH, MAX_QUERIED_CHANNEL_COUNT,
    Priority, measure_frame,
};

use self::listings::{Listings, find_listed};
use self::thumbnails::Thumbnails;
use crate::broadcasts::Broadcasts;
use crate::context::Context;
use crate::control::Roster;
use crate::live::Live;

#[derive(Debug, Default)]
pub(crate) struct Directory {
    listings: Listings,
    thumbnails: Thumbnails,
    /// A generation of the roster, and its sample weight.
    roster_weight: Option<(u64, u64)>,
}

impl Directory {
    /// Applies a change to the broadcast records or control records of `channel`.
    pub fn update_channel(
        &mut self,
        context: &Context,
        broadcasts: &Broadcasts,
        channel: ChannelId,
    ) {
        (self.listings).update_channel(context.now, &context.control, broadcasts, channel);
    }

    pub fn handle_tick(&mut self, context: &Context, broadcasts: &mut Broadcasts) {
        for channel in broadcasts.take_changed_channels() {
            self.update_channel(context, broadcasts, channel);
        }
        self.listings.remove_expired(context.now);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.thumbnails.remove_connection(connection);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        broadcasts: &Broadcasts,
        live: &Live,
        connection: ConnectionId,
        message: DirectoryMessage,
    ) -> Result<(), Rejection> {
        let control = &context.control;
        let is_synchronized = control.is_synchronized(context.now);
        let answer = match message {
            DirectoryMessage::GetChanges { after } => DirectoryMessage::Changes(
                self.listings
                    .create_page(after, is_synchronized && broadcasts.is_synchronized()),
            ),
            DirectoryMessage::GetListed(channels) => {
                let admitted = check_length(channels)?.filter(|&id| control.is_admitted(id));
                let listed = admitted.filter_map(|id| find_listed(control, broadcasts, id));
                DirectoryMessage::Listed(listed.filter(is_within_length_limit).collect())
            }
            DirectoryMessage::Survey {
                request_id,
                channels,
            } => DirectoryMessage::Reports {
                request_id,
                roster_weight: self.compute_roster_weight(control.records().roster()),
                reports: (check_length(channels)?.filter(|_| is_synchronized))
                    .map(|(channel, needs_head)| create_report(context, live, channel, needs_head))
                    .collect(),
            },
            DirectoryMessage::PutThumbnail(thumbnail) => {
                let channel = thumbnail.channel;
                let serial = (context.publisher_keys).get_serial(control, connection, channel);
                if serial.is_some() && live.is_publisher(connection) {
                    thumbnail.verify(channel)?;
                    self.thumbnails.insert(connection, thumbnail);
                }
                return Ok(());
            }
            DirectoryMessage::GetThumbnail(channel) => {
                let thumbnail = (self.thumbnails).find(channel, control.records().floor(channel));
                DirectoryMessage::Thumbnail(thumbnail.filter(|_| context.is_carriable(channel)))
            }
            _ => return Ok(()),
        };
        context.outbox.send(connection, answer, Priority::Bulk);
        Ok(())
    }

    fn compute_roster_weight(&mut self, roster: &Roster) -> u64 {
        let generation = roster.generation();
        self.roster_weight.take_if(|cached| cached.0 != generation);
        let sum_weights = || {
            let weights = (roster.relays().iter()).map(|relay| relay.weight_mbit());
            let limited = weights.map(|weight| u64::from(weight.clamp(1, MAX_SAMPLE_WEIGHT_MBIT)));
            (generation, limited.sum())
        };
        self.roster_weight.get_or_insert_with(sum_weights).1
    }
}

/// Only added fields and a padded profile exceed it. They must not make an answer about other channels too long.
fn is_within_length_limit(listed: &ListedChannel) -> bool {
    let message = DirectoryMessage::Listed(vec![listed.clone()]).into();
    measure_frame(&message) <= MAX_FRAME_LENGTH / MAX_QUERIED_CHANNEL_COUNT
}

fn check_length<T>(channels: Vec<T>) -> Result<impl Iterator<Item = T>, Rejection> {
    (channels.len() <= MAX_QUERIED_CHANNEL_COUNT)
        .then(|| channels.into_iter())
        .ok_or(Rejection::Oversized)
}

fn create_report(
    context: &Context,
    live: &Live,
    channel: ChannelId,
    needs_head: bool,
) -> ChannelReport {
    let mut report = live.describe_channel(channel);
    report.is_admitted = context.control.is_admitted(channel);
    if needs_head {
        report.control_records = context.control.channel_records(channel);
        (report.control_records).retain(|record| record.channel() == Some(channel));
    } else {
        report.head = None;
    }
    report
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{
        create_broadcast_record, create_session_key, create_stream, derive_key,
    };
    use gust_log::{
        BroadcastRecord, BroadcastState, ChannelAttribute, ChannelProfile, ConflictProof,
        ControlRecord, DirectoryListing, MAX_HOLDER_COUNT, NetworkId, RelayId,
    };

    use super::*;

    #[test]
    fn the_longest_texts_fit_an_entry_and_no_accepted_entries_overflow_a_frame() {
        const SEQUENCE: u64 = 1_800_000_000;
        let key = create_session_key(&derive_key("channel", 0), 1, SEQUENCE..=SEQUENCE);
        let text = |length| "\u{1f3ae}".repeat(length);
        let record = key.sign_record(BroadcastRecord {
            holders: vec![RelayId([1; 32]); MAX_HOLDER_COUNT],
            title: text(140),
            listing: DirectoryListing::new(&text(40), "pt-br").ok(),
            ..create_broadcast_record(&key, NetworkId([1; 32]), SEQUENCE, 1, BroadcastState::Open)
        });
        let profile = ChannelProfile::new(&text(64), &text(140)).unwrap();
        let profile =
            ControlRecord::ChannelAttribute(ChannelAttribute::sign(&key, SEQUENCE, &profile));
        let [first, second] = [0, 1].map(|it| {
            create_stream(&key, SEQUENCE..=SEQUENCE, it)
                .remove(1)
                .header
        });
        let floor = ControlRecord::Delegation(key.delegation.clone());
        let control_records = vec![
            floor.clone(),
            ControlRecord::Conflict(ConflictProof { first, second }),
            profile,
        ];
        let mut listed = ListedChannel {
            record,
            control_records,
        };
        assert!(is_within_length_limit(&listed));
        while is_within_length_limit(&listed) {
            let answer = DirectoryMessage::Listed(vec![listed.clone(); MAX_QUERIED_CHANNEL_COUNT]);
            assert!(measure_frame(&answer.into()) <= MAX_FRAME_LENGTH);
            listed.control_records.push(floor.clone());
        }
    }
}
