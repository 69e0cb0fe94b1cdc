//! The headers that wait for one next hop. Each stays queued until the hop acknowledges it.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{ChannelId, SignedHeader};
use gust_wire::{HeaderReference, Instant, MAX_OFFER_LENGTH, OfferEntry, OfferedHeader};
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
    pub form: Form,
    pub queued_at: Instant,
    /// The header may be one of a flood of replays.
    pub is_old: bool,
}

/// The [`OfferedHeader`] that an item is sent as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Form {
    Reference,
    /// For the witness with this salt, in little-endian bytes, which keep an [`Item`] at 32 bytes.
    Query([u8; 4]),
    Whole,
}

#[derive(Debug, Default)]
pub(super) struct OfferQueue {
    /// The items of the unanswered offer.
    offered: Vec<Item>,
    /// The whole headers first.
    waiting: VecDeque<Item>,
    /// The length of `waiting` after the last [`Self::thin_backlog`].
    thinned_length: usize,
    pushed_at: Instant,
}

impl OfferQueue {
    pub fn count_items(&self) -> usize {
        self.offered.len() + self.waiting.len()
    }

    /// Returns whether the next offer should not wait for the usual interval.
    pub fn is_urgent(&self) -> bool {
        self.waiting.len() >= MAX_OFFER_LENGTH
            || (self.waiting.front()).is_some_and(|item| item.form == Form::Whole)
    }

    /// Returns how long the first item has waited.
    pub fn measure_delay(&self, now: Instant) -> Duration {
        (self.iter_items().next()).map_or(Duration::ZERO, |item| now - item.queued_at)
    }

    /// Returns when the newest item was queued.
    pub fn get_push_time(&self) -> Instant {
        self.pushed_at
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &Item> {
        self.offered.iter().chain(&self.waiting)
    }

    /// A whole header overtakes the references of the next offer, and a current one the old ones.
    pub fn push_item(&mut self, item: Item) {
        let index = (self.waiting.iter().take(MAX_OFFER_LENGTH)).position(|other| {
            other.form != Form::Whole && (item.form == Form::Whole || other.is_old && !item.is_old)
        });
        self.pushed_at = item.queued_at;
        self.waiting.reserve_one();
        self.waiting
            .insert(index.unwrap_or(self.waiting.len()), item);
        self.waiting.truncate(MAX_LENGTH);
    }

    /// Fills the offer that starts with `entries`.
    pub fn extend_offer(&mut self, entries: &mut Vec<OfferEntry>) {
        let count = self.waiting.len().min(MAX_OFFER_LENGTH - entries.len());
        self.offered = self.waiting.drain(..count).collect();
        self.waiting.shrink_to(self.waiting.len() * 5 / 4);
        entries.extend(self.offered.iter().map(|item| OfferEntry {
            rank: item.rank,
            header: match item.form {
                Form::Reference => OfferedHeader::Reference(HeaderReference::new(&item.header)),
                Form::Query(witness) => OfferedHeader::Query {
                    witness: u32::from_le_bytes(witness),
                    reference: HeaderReference::new(&item.header),
                },
                Form::Whole => OfferedHeader::Whole(item.header.clone()),
            },
        }));
    }

    /// Removes the offered items, except the references that are wanted. `is_wanted` has a flag for each.
    pub fn handle_want(&mut self, is_wanted: &[bool]) {
        let mut flags = is_wanted.iter();
        self.offered.retain_mut(|item| {
            let form = std::mem::replace(&mut item.form, Form::Whole);
            flags.next() == Some(&true) && form != Form::Whole
        });
        self.cancel_offer();
        self.thinned_length = 0;
    }

    /// Returns the offered items to the front of the queue.
    pub fn cancel_offer(&mut self) {
        self.waiting.reserve_exact(self.offered.len());
        for item in std::mem::take(&mut self.offered).into_iter().rev() {
            self.waiting.push_front(item);
        }
    }

    /// Reduces the backlog of a stalled hop to its brackets, whenever it has doubled.
    pub fn thin_backlog(&mut self, now: Instant) {
        let backlog = &mut self.waiting;
        if backlog.len() < MAX_LENGTH.min(2 * (self.thinned_length + BRACKET_LENGTH)) {
            return;
        }
        backlog.retain(|item| now - item.queued_at < LIFETIME);
        // The items of each witness of a channel that are behind and ahead of the scan.
        let mut counts: FxHashMap<(ChannelId, u8), [usize; 2]> = FxHashMap::default();
        for item in backlog.iter() {
            counts.entry((item.header.channel, item.rank)).or_default()[1] += 1;
        }
        backlog.retain(|item| {
            let [behind, ahead] = counts.entry((item.header.channel, item.rank)).or_default();
            (*behind, *ahead) = (*behind + 1, *ahead - 1);
            *behind <= BRACKET_LENGTH || *ahead < BRACKET_LENGTH || item.form == Form::Whole
        });
        backlog.drain(..backlog.len().saturating_sub(MAX_LENGTH / 2));
        self.thinned_length = backlog.len();
    }
}
