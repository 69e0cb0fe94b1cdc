//! Spreads a header among overlay neighbours while most of its homes are silent, so that branches meet
//! on any side of a partition. The rate is fixed, however many channels have lost their homes.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{RelayId, SignedHeader};
use gust_wire::{CHECKPOINT_INTERVAL, Instant, MAX_OFFER_LENGTH, TokenBucket};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use super::is_current;
use super::routes::Routes;

/// Headers a second: the checkpoints of 250 live channels.
const HEADER_RATE: u64 = 50;
/// Headers kept for neighbours that are slow or new. They fit one offer.
const MAX_ENTRY_COUNT: usize = MAX_OFFER_LENGTH;
/// Covers the overlay's search for neighbours on a small side of a partition.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
/// A header is kept longer until it has this age, the default retention, since two sides may join at any time.
/// Its own age counts, so it cannot circulate for ever.
const MAX_HEADER_AGE_SECONDS: u64 = 7200;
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
    budget: TokenBucket,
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
            budget: TokenBucket::new(HEADER_RATE, MAX_ENTRY_COUNT as u64),
        }
    }

    /// Adds a verified `header`, and returns false if it is over a rate limit.
    pub fn insert_header(&mut self, environment: &Environment, header: &SignedHeader) -> bool {
        let (now, is_current) = (environment.now.instant, is_current(environment, header));
        let mut same_channel =
            (self.entries.iter()).filter(|entry| entry.header.channel == header.channel);
        let recent_count = (same_channel.clone())
            .filter(|entry| entry.is_current == is_current && now - entry.added_at < CHANNEL_PERIOD)
            .count();
        if same_channel.any(|entry| entry.header == *header) {
            return true;
        }
        if recent_count >= MAX_CHANNEL_ENTRY_COUNT || !self.budget.try_acquire(now, 1) {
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

    /// Queues the headers that each neighbour has not been offered.
    pub fn queue_headers(&mut self, environment: &Environment, routes: &mut Routes) {
        let now = environment.now.instant;
        self.entries.retain(|entry| {
            let age_seconds =
                (environment.now.unix_ms / 1000).abs_diff(entry.header.position.sequence);
            now - entry.added_at < ENTRY_LIFETIME || age_seconds < MAX_HEADER_AGE_SECONDS
        });
        let removed_count = self.added_count - self.entries.len();
        self.cursors.retain(|_, cursor| *cursor > removed_count);
        if self.entries.is_empty() || environment.budgets.is_late(now) {
            return;
        }
        for neighbour in environment.control.iter_neighbours() {
            let cursor = self.cursors.entry(neighbour).or_insert(removed_count);
            let headers =
                (self.entries.range(*cursor - removed_count..)).map(|entry| &entry.header);
            if routes.queue_gossip(now, neighbour, headers) {
                *cursor = self.added_count;
            }
        }
    }
}
