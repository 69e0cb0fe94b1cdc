//! Where a channel is stored: cached storage orders, and pointers to its other holders.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, ChannelId, RelayId, SEARCHED_RANK_COUNT};
use gust_wire::{Instant, MAX_LISTING_POINTERS};

use super::settings::ROUND_INTERVAL;
use crate::ChannelPolicy;
use crate::control::{CachedOrder, ControlPlane, OrderKind, Roster};

/// Candidates that are enough while few relays fail. Each further five cost a pass over the roster.
pub(super) const SHORT_ORDER_LENGTH: usize = 10;
/// The deepest candidate that repair uses. A relay beyond it refuses copies of a channel that it
/// does not hold, so that nobody can fill every disk with valid segments.
pub(super) const MAX_ORDER_LENGTH: usize = 60;
/// A pointer survives two missed replication rounds.
const POINTER_LIFETIME: Duration = Duration::from_secs(ROUND_INTERVAL.as_secs() * 7 / 2);
/// Channels with a cached order, or with pointers: 160 times a relay's usual share.
const MAX_CHANNELS: usize = 4096;

#[derive(Debug)]
pub(super) struct Placement {
    own_id: RelayId,
    policy: ChannelPolicy,
    /// Each with a revision of the roster, and its entries in that revision.
    orders: BTreeMap<ChannelId, (CachedOrder, u64, Arc<[Advertisement]>)>,
    pointers: BTreeMap<ChannelId, Vec<Pointer>>,
}

#[derive(Debug)]
struct Pointer {
    holder: RelayId,
    sequences: RangeInclusive<u64>,
    expires_at: Instant,
}

impl Placement {
    pub fn new(own_id: RelayId) -> Self {
        Self {
            own_id,
            policy: ChannelPolicy::default(),
            orders: BTreeMap::new(),
            pointers: BTreeMap::new(),
        }
    }

    pub fn own_id(&self) -> RelayId {
        self.own_id
    }

    pub fn set_policy(&mut self, policy: ChannelPolicy) {
        self.policy = policy;
    }

    pub fn policy(&self) -> &ChannelPolicy {
        &self.policy
    }

    /// Returns whether both the network and the operator admit `channel`.
    pub fn is_permitted(&self, control: &ControlPlane, channel: ChannelId) -> bool {
        control.is_admitted(channel) && self.policy.is_allowed(channel)
    }

    /// Reading needs no grant, which a relay that lost its control records may lack.
    pub fn is_blocked(&self, control: &ControlPlane, channel: ChannelId) -> bool {
        control.records().is_denied(channel) || !self.policy.is_allowed(channel)
    }

    /// Returns whether this relay is among the first [`MAX_ORDER_LENGTH`] of the storage order.
    pub fn is_ranked(&mut self, roster: &Roster, channel: ChannelId) -> bool {
        self.find_rank(roster, channel, self.own_id).is_some()
    }

    /// Returns at least the first `count` storage candidates of `channel`, or the whole roster.
    pub fn get_order(
        &mut self,
        roster: &Roster,
        channel: ChannelId,
        count: usize,
    ) -> Arc<[Advertisement]> {
        if self.orders.len() >= MAX_CHANNELS {
            self.orders.clear();
        }
        let (cached, revision, order) = self.orders.entry(channel).or_default();
        if cached.update(roster, channel, OrderKind::Storage, count)
            || *revision != roster.revision()
        {
            let indices = cached.indices().iter();
            *order = (indices.map(|&index| roster.relays()[index as usize].clone())).collect();
            *revision = roster.revision();
        }
        order.clone()
    }

    /// Returns the index of `relay` in the storage order, if it is below [`MAX_ORDER_LENGTH`].
    fn find_rank(&mut self, roster: &Roster, channel: ChannelId, relay: RelayId) -> Option<usize> {
        [SHORT_ORDER_LENGTH, MAX_ORDER_LENGTH]
            .into_iter()
            .find_map(|count| {
                self.get_order(roster, channel, count)
                    .iter()
                    .position(|candidate| candidate.id() == relay)
            })
    }

    /// Records that `holder` announced `sequences`. A full table keeps the best ranks, which a
    /// relay cannot choose, so false announcements cannot displace the true holders.
    pub fn insert_pointer(
        &mut self,
        now: Instant,
        roster: &Roster,
        channel: ChannelId,
        holder: RelayId,
        sequences: RangeInclusive<u64>,
    ) {
        let mut pointers = self.pointers.remove(&channel).unwrap_or_default();
        pointers.retain(|pointer| pointer.holder != holder && now < pointer.expires_at);
        pointers.push(Pointer {
            holder,
            sequences,
            expires_at: now + POINTER_LIFETIME,
        });
        if pointers.len() > MAX_LISTING_POINTERS {
            pointers.sort_by_cached_key(|pointer| {
                self.find_rank(roster, channel, pointer.holder)
                    .unwrap_or(usize::MAX)
            });
            pointers.truncate(MAX_ORDER_LENGTH);
            let searched_count = pointers.partition_point(|pointer| {
                (self.find_rank(roster, channel, pointer.holder))
                    .is_some_and(|rank| rank < SEARCHED_RANK_COUNT)
            });
            pointers.rotate_left(searched_count);
        }
        if self.pointers.len() < MAX_CHANNELS {
            self.pointers.insert(channel, pointers);
        }
    }

    /// Returns the relays whose announcements overlap `sequences`, and then the channel's other
    /// holders. If a listing cannot name all, the ranks that a client asks anyway come last in each group.
    pub fn find_holders(
        &self,
        now: Instant,
        roster: &Roster,
        channel: ChannelId,
        sequences: &RangeInclusive<u64>,
    ) -> Vec<Advertisement> {
        let pointers = self.pointers.get(&channel).into_iter().flatten();
        let (overlapping, others): (Vec<_>, Vec<_>) = pointers
            .filter(|pointer| now < pointer.expires_at)
            .partition(|pointer| {
                pointer.sequences.start() <= sequences.end()
                    && sequences.start() <= pointer.sequences.end()
            });
        (overlapping.into_iter().chain(others))
            .filter_map(|pointer| roster.get(pointer.holder).cloned())
            .collect()
    }

    pub fn has_pointer(&self, now: Instant, channel: ChannelId, holder: RelayId) -> bool {
        let mut pointers = self.pointers.get(&channel).into_iter().flatten();
        pointers.any(|pointer| pointer.holder == holder && now < pointer.expires_at)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.pointers
            .retain(|_, pointers| pointers.iter().any(|pointer| now < pointer.expires_at));
    }
}
