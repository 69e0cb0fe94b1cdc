//! The headers that wait for one next hop. Each stays queued until the hop acknowledges it.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, SignedHeader};
use gust_wire::{Instant, MAX_OFFER_LENGTH, OfferEntry, OfferedHeader};
use rustc_hash::FxHashMap;

use crate::growth::ReserveOne;

/// Of each channel, a backlog keeps this many of its first headers and as many of its newest. They
/// bracket any branch, and the witnesses hold the headers in between.
const BRACKET_LENGTH: usize = 8;
/// The default retention. After it no witness holds a rival.
const LIFETIME: Duration = Duration::from_secs(7200);
/// Longest queue: the brackets of the channels that a relay serves at the target scale.
const MAX_LENGTH: usize = 16_384;

#[derive(Clone, Debug)]
pub(super) struct Item {
    pub header: SignedHeader,
    pub rank: u8,
    pub queued_at: Instant,
    /// The header may be one of a flood of replays.
    pub is_old: bool,
}

#[derive(Debug, Default)]
pub(super) struct OfferQueue {
    items: VecDeque<Item>,
    /// Leading items that the hop asked for whole.
    wanted_count: usize,
    /// Leading items in the unanswered offer.
    offered_count: usize,
    /// The length after the last [`Self::thin_backlog`].
    thinned_length: usize,
}

impl OfferQueue {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns whether the next offer should follow the last answer at once.
    pub fn is_urgent(&self) -> bool {
        self.wanted_count > 0 || self.items.len() >= MAX_OFFER_LENGTH
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &Item> {
        self.items.iter()
    }

    /// A current header overtakes the old ones of the next offer.
    pub fn push_item(&mut self, item: Item) {
        let indices = self.offered_count.max(self.wanted_count)..self.items.len();
        let index = (indices.take(MAX_OFFER_LENGTH))
            .find(|&index| !item.is_old && self.items[index].is_old);
        self.items.reserve_one();
        self.items.insert(index.unwrap_or(self.items.len()), item);
        self.items.truncate(MAX_LENGTH);
    }

    pub fn build_offer(&mut self) -> Vec<OfferEntry> {
        self.offered_count = self.items.len().min(MAX_OFFER_LENGTH);
        let items = self.items.range(..self.offered_count).enumerate();
        let entries = items.map(|(index, Item { header, rank, .. })| OfferEntry {
            rank: *rank,
            header: if index < self.wanted_count {
                OfferedHeader::Whole(header.clone())
            } else {
                OfferedHeader::create_reference(header)
            },
        });
        entries.collect()
    }

    /// Removes the offered items, except the references at `indices`.
    pub fn handle_want(&mut self, indices: &[u16]) {
        let mut is_wanted = [false; MAX_OFFER_LENGTH];
        for index in indices.iter().map(|&index| usize::from(index)) {
            if (self.wanted_count..self.offered_count).contains(&index) {
                is_wanted[index] = true;
            }
        }
        self.wanted_count = is_wanted.iter().filter(|&&is_wanted| is_wanted).count();
        let mut flags = is_wanted[..std::mem::take(&mut self.offered_count)].iter();
        self.items.retain(|_| *flags.next().unwrap_or(&true));
        self.items.shrink_to(2 * self.items.len() + BRACKET_LENGTH);
        self.thinned_length = 0;
    }

    /// Reduces the backlog of a silent hop to its brackets, whenever it has doubled.
    pub fn thin_backlog(&mut self, now: Instant) {
        if self.items.len() < MAX_LENGTH.min(2 * (self.thinned_length + BRACKET_LENGTH)) {
            return;
        }
        let mut backlog = self
            .items
            .split_off(self.offered_count.max(self.wanted_count));
        backlog.retain(|item| now - item.queued_at < LIFETIME);
        // The items of each witness of a channel that are behind and ahead of the scan.
        let mut counts: FxHashMap<(ChannelId, u8), [usize; 2]> = FxHashMap::default();
        for item in &backlog {
            counts.entry((item.header.channel, item.rank)).or_default()[1] += 1;
        }
        backlog.retain(|item| {
            let [behind, ahead] = counts.entry((item.header.channel, item.rank)).or_default();
            (*behind, *ahead) = (*behind + 1, *ahead - 1);
            *behind <= BRACKET_LENGTH || *ahead < BRACKET_LENGTH
        });
        let excess_count = backlog.len().saturating_sub(MAX_LENGTH / 2);
        self.items.extend(backlog.drain(excess_count..));
        self.thinned_length = self.items.len();
    }
}
