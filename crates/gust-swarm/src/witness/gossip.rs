//! Spreads a header among overlay neighbours while most of its lanes have failed, so that branches meet
//! on any side of a partition. The rate is fixed, however many channels have lost their homes.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{RelayId, SignedHeader};
use gust_wire::{CHECKPOINT_INTERVAL, Instant, MAX_OFFER_LENGTH, TokenBucket};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use super::routes::Routes;

/// Headers a second: the checkpoints of 250 live channels.
const HEADER_RATE: u64 = 50;
/// Offers a second to all neighbours together. Each of 16 has its turn before a header leaves the entries.
const OFFER_RATE: u64 = 4;
/// At the start of an outage every neighbour is offered headers at once, three times.
const OFFER_BURST: u64 = 48;
/// Headers kept for neighbours that are slow or new. They fit one offer.
const MAX_ENTRY_COUNT: usize = MAX_OFFER_LENGTH;
/// Covers the overlay's search for neighbours on a small side of a partition.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
/// A header is kept longer until it has this age, the default retention, since two sides may join at any time.
/// Its own age counts, so it cannot circulate for ever.
const MAX_HEADER_AGE: Duration = Duration::from_secs(7200);
/// Current headers of one channel in [`CHANNEL_PERIOD`]. As many old ones pass, so replays displace no current one.
const MAX_CHANNEL_ENTRY_COUNT: usize = 8;
const CHANNEL_PERIOD: Duration = Duration::from_secs(CHECKPOINT_INTERVAL);

#[derive(Debug)]
pub(super) struct Gossip {
    /// The oldest first.
    entries: VecDeque<Entry>,
    added_count: usize,
    /// The value of `added_count` when headers were last queued for each neighbour.
    cursors: FxHashMap<RelayId, usize>,
    header_budget: TokenBucket,
    offer_budget: TokenBucket,
}

#[derive(Debug)]
struct Entry {
    header: SignedHeader,
    is_current: bool,
    added_at: Instant,
}

impl Gossip {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            added_count: 0,
            cursors: FxHashMap::default(),
            header_budget: TokenBucket::new(HEADER_RATE, MAX_ENTRY_COUNT as u64),
            offer_budget: TokenBucket::new(OFFER_RATE, OFFER_BURST),
        }
    }

    /// Adds a verified `header`, and returns false if it is over a rate limit.
    pub fn insert_header(&mut self, environment: &Environment, header: &SignedHeader) -> bool {
        let (now, is_current) = (environment.now.instant, environment.is_current(header));
        let mut same_channel =
            (self.entries.iter()).filter(|entry| entry.header.channel == header.channel);
        let recent_count = (same_channel.clone())
            .filter(|entry| entry.is_current == is_current && now - entry.added_at < CHANNEL_PERIOD)
            .count();
        if same_channel.any(|entry| entry.header == *header) {
            return true;
        }
        if recent_count >= MAX_CHANNEL_ENTRY_COUNT || !self.header_budget.try_acquire(now, 1) {
            return false;
        }
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry {
            header: header.clone(),
            is_current,
            added_at: now,
        });
        self.added_count += 1;
        true
    }

    /// Queues the headers that neighbours have not been offered, first for the one that lacks most.
    pub fn queue_headers(&mut self, environment: &Environment, routes: &mut Routes) {
        let now = environment.now.instant;
        self.entries.retain(|entry| {
            now - entry.added_at < ENTRY_LIFETIME
                || environment.measure_age(&entry.header) < MAX_HEADER_AGE
        });
        let removed_count = self.added_count - self.entries.len();
        self.cursors.retain(|_, cursor| *cursor > removed_count);
        if self.entries.is_empty() || environment.budgets.is_late(now) {
            return;
        }
        let mut turns = Vec::from_iter(environment.control.iter_neighbours().map(|neighbour| {
            let cursor = self.cursors.get(&neighbour).copied();
            (cursor.unwrap_or(removed_count), neighbour)
        }));
        turns.retain(|&(cursor, neighbour)| {
            cursor < self.added_count
                && routes.is_ready_for_gossip(neighbour)
                && !environment.links.has_misbehaved(neighbour)
        });
        turns.sort_by_key(|&(cursor, _)| cursor);
        for (cursor, neighbour) in turns {
            if !self.offer_budget.try_acquire(now, 1) {
                break;
            }
            let entries = self.entries.range(cursor - removed_count..);
            routes.queue_gossip(now, neighbour, entries.map(|entry| &entry.header));
            self.cursors.insert(neighbour, self.added_count);
        }
    }
}
