//! Where a channel is stored: cached storage orders.

use std::collections::BTreeMap;
use std::sync::Arc;

use gust_log::{Advertisement, ChannelId, RelayId};

use crate::ChannelPolicy;
use crate::control::{CachedOrder, ControlPlane, OrderKind, Roster};

/// Candidates that are enough while few relays fail. Each further five cost a pass over the roster.
pub(super) const SHORT_ORDER_LENGTH: usize = 10;
/// The deepest candidate that repair uses. A relay beyond it refuses copies of a channel that it
/// does not hold, so that nobody can fill every disk with valid segments.
pub(super) const MAX_ORDER_LENGTH: usize = 60;
/// Channels with a cached order: 160 times a relay's usual share.
const MAX_CHANNELS: usize = 4096;

#[derive(Debug)]
pub(super) struct Placement {
    own_id: RelayId,
    policy: ChannelPolicy,
    /// Each with a revision of the roster, and its entries in that revision.
    orders: BTreeMap<ChannelId, (CachedOrder, u64, Arc<[Advertisement]>)>,
}

impl Placement {
    pub fn new(own_id: RelayId) -> Self {
        Self {
            own_id,
            policy: ChannelPolicy::default(),
            orders: BTreeMap::new(),
        }
    }

    pub fn own_id(&self) -> RelayId {
        self.own_id
    }

    pub fn set_policy(&mut self, policy: ChannelPolicy) {
        self.policy = policy;
    }

    /// Returns whether both the network and the operator admit `channel`.
    pub fn is_permitted(&self, control: &ControlPlane, channel: ChannelId) -> bool {
        control.is_admitted(channel) && self.policy.is_allowed(channel)
    }

    /// Reading needs no grant, which a relay that lost its control records may lack.
    pub fn is_blocked(&self, control: &ControlPlane, channel: ChannelId) -> bool {
        control.records().is_denied(channel) || !self.policy.is_allowed(channel)
    }

    /// Returns whether the operator lets other relays copy what this one has stored of `channel`.
    pub fn allows_handover(&self, channel: ChannelId) -> bool {
        self.policy.is_allowed(channel) || !self.policy.withholds_blocked
    }

    /// Like [`Self::is_blocked`], but a relay that this one has offered its inventory (`is_repair`) may
    /// read despite the operator's block.
    pub fn is_read_refused(
        &self,
        control: &ControlPlane,
        channel: ChannelId,
        is_repair: bool,
    ) -> bool {
        match is_repair {
            true => control.records().is_denied(channel) || !self.allows_handover(channel),
            false => self.is_blocked(control, channel),
        }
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
            let indices = cached.iter_indices(0..usize::MAX);
            *order = (indices.map(|index| roster.relays()[index].clone())).collect();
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
}
