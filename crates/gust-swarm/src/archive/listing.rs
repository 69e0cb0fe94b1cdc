//! Answers `List`, and then announces further segments of the range, so that clients need not poll.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gust_log::ChannelId;
use gust_wire::{
    ArchiveMessage, ConnectionId, Instant, LISTING_WATCH_DURATION, Listing, MAX_LISTING_LENGTH,
    MAX_LISTING_STATEMENT_BYTES, MIN_LISTING_PAGE_LENGTH, SegmentId,
};

use super::environment::Environment;
use super::rebuild_status::RebuildStatus;
use super::statements::measure_statement;

/// The frame space that a listing saves with each segment below [`MAX_LISTING_LENGTH`].
const SEGMENT_ID_BYTES: usize = 48;

#[derive(Debug, Default)]
pub(super) struct Listings {
    /// The channel that each connection last listed.
    channels: BTreeMap<ConnectionId, ChannelId>,
    /// The end of that range, and when announcements stop.
    watches: BTreeMap<(ChannelId, ConnectionId), (u64, Instant)>,
}

impl Listings {
    /// Sends the listing of `sequences`. A relay that repairs gets no announcements.
    pub fn handle_list(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        channel: ChannelId,
        sequences: RangeInclusive<u64>,
        is_repair: bool,
        status: &RebuildStatus,
    ) {
        let listing = create_listing(environment, channel, sequences.clone(), is_repair, status);
        environment
            .outbox
            .send_control(connection, ArchiveMessage::Listing(Box::new(listing)));
        if !is_repair
            && !environment
                .placement
                .is_blocked(environment.control, channel)
        {
            self.remove_connection(connection);
            self.channels.insert(connection, channel);
            let watch = (
                *sequences.end(),
                environment.now.instant + LISTING_WATCH_DURATION,
            );
            self.watches.insert((channel, connection), watch);
        }
    }

    pub fn announce_segment(
        &self,
        environment: &mut Environment,
        channel: ChannelId,
        id: SegmentId,
    ) {
        let watches = self
            .watches
            .range((channel, ConnectionId(0))..=(channel, ConnectionId(u64::MAX)));
        for (&(_, connection), &(last_sequence, expires_at)) in watches {
            if id.sequence <= last_sequence && environment.now.instant < expires_at {
                environment
                    .outbox
                    .send_control(connection, ArchiveMessage::Stored { channel, id });
            }
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(channel) = self.channels.remove(&connection) {
            self.watches.remove(&(channel, connection));
        }
    }
}

fn create_listing(
    environment: &Environment,
    channel: ChannelId,
    sequences: RangeInclusive<u64>,
    is_repair: bool,
    status: &RebuildStatus,
) -> Listing {
    let (now, control, catalog) = (environment.now, environment.control, &*environment.catalog);
    let mut listing = Listing {
        channel,
        segments: Vec::new(),
        statements: Vec::new(),
        previous_sequence: None,
        coded_sequences: Vec::new(),
        is_truncated: false,
        retained_from_sequence: catalog.compute_repaired_from(now),
        is_synchronized: control.is_channel_synchronized(now, channel) && !control.has_lost_state(),
        rebuilding_through_sequence: status.find_last_incomplete(channel),
        save_ages_seconds: Vec::new(),
        started_at_sequence: status.started_at_sequence(),
        is_blocked: environment
            .placement
            .is_read_refused(control, channel, is_repair),
    };
    let is_blocked = listing.is_blocked;
    let (first_sequence, mut last_sequence) = sequences.into_inner();
    let entries = catalog.index().get_entries(channel);
    let (earlier, entries) =
        entries.split_at(entries.partition_point(|entry| entry.id.sequence < first_sequence));
    // The segments of a shard are listed like stored ones, since the relay can rebuild them.
    let rebuildable = (environment.shards.iter_segments(channel)).filter(|_| !is_blocked);
    let earlier = earlier
        .last()
        .map(|entry| entry.id)
        .into_iter()
        .chain(rebuildable.clone());
    listing.previous_sequence = earlier
        .map(|id| id.sequence)
        .filter(|&sequence| sequence < first_sequence)
        .max();
    // A relay that blocks the channel serves nothing, but must not deny what it acknowledged. It omits
    // the fragment at which the block cut a live stream.
    let stored = entries
        .iter()
        .map(|entry| entry.id)
        .filter(|&id| !is_blocked || catalog.has_signed_end(channel, id))
        .take(2 * MAX_LISTING_LENGTH);
    let mut ids: Vec<_> = stored
        .chain(rebuildable.filter(|id| id.sequence >= first_sequence && !is_repair))
        .collect();
    ids.sort();
    ids.dedup();
    let floor = control.records().floor(channel);
    let (mut statement_bytes, mut unmeasured_sequence) = (0, first_sequence);
    let sequence_variants = ids.chunk_by(|left, right| left.sequence == right.sequence);
    for (sequence_count, variants) in sequence_variants.enumerate() {
        let sequence = variants[0].sequence;
        let statements =
            (catalog.statements()).iter_range(channel, unmeasured_sequence..=sequence, floor);
        statement_bytes += statements
            .filter(|statement| {
                sequence_count == 0 || *statement.sequences().start() >= unmeasured_sequence
            })
            .map(measure_statement)
            .sum::<usize>();
        let segment_count = listing.segments.len() + variants.len();
        listing.is_truncated = segment_count > MAX_LISTING_LENGTH
            || sequence_count >= MIN_LISTING_PAGE_LENGTH
                && statement_bytes > compute_statement_limit(segment_count);
        if !listing.is_truncated {
            listing.segments.extend(variants);
            if catalog.index().get_variants(channel, sequence).is_empty() {
                listing.coded_sequences.push(sequence);
            }
        }
        if listing.is_truncated || sequence > last_sequence {
            last_sequence = match listing.is_truncated {
                true => unmeasured_sequence.saturating_sub(1),
                false => sequence,
            };
            break;
        }
        unmeasured_sequence = sequence + 1;
    }
    if is_repair {
        let listed = entries.iter().take(listing.segments.len());
        listing.save_ages_seconds =
            Vec::from_iter(listed.map(|entry| catalog.measure_age(now, entry).as_secs()));
    }
    listing.statements = catalog.statements().select_listed(
        channel,
        first_sequence..=last_sequence,
        floor,
        compute_statement_limit(listing.segments.len()),
    );
    listing
}

/// Returns the most bytes of statements in a listing of `segment_count` segments.
fn compute_statement_limit(segment_count: usize) -> usize {
    MAX_LISTING_STATEMENT_BYTES + SEGMENT_ID_BYTES * (MAX_LISTING_LENGTH - segment_count)
}
