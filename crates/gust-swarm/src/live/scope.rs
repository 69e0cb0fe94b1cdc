//! What a channel borrows from the rest of the relay during a call.

use gust_log::{Advertisement, ChannelId, Delegated, HOME_COUNT, RaidNotice, RelayId, TierShape};
use gust_wire::{ConnectionId, Instant, LiveMessage, Message, Priority};

use super::load::Load;
use super::past_raids::PastRaids;
use super::peer_loads::PeerLoads;
use super::placement::Placement;
use super::subscribers::Subscribers;
use crate::context::Context;
use crate::control::Roster;

pub(super) struct Scope<'a> {
    pub now: Instant,
    pub channel: ChannelId,
    pub context: &'a mut Context,
    pub load: &'a mut Load,
    pub past_raids: &'a mut PastRaids,
    pub peer_loads: &'a mut PeerLoads,
    pub placement: &'a mut Placement,
    pub subscribers: &'a mut Subscribers,
}

impl Scope<'_> {
    pub fn roster(&self) -> &Roster {
        self.context.control.records().roster()
    }

    pub fn tier_shape(&self) -> TierShape {
        self.roster().tier_shape()
    }

    pub fn own_advertisement(&self) -> &Advertisement {
        self.context.control.advertisement()
    }

    /// Makes the first `depth` ranks of the placement current.
    pub fn rank_relays(&mut self, depth: usize) {
        self.placement
            .update(&self.context.control, self.channel, depth);
    }

    /// Returns whether `relay` is among the first `depth` ranks.
    pub fn is_within(&self, relay: RelayId, depth: usize) -> bool {
        self.placement.is_within(self.roster(), relay, depth)
    }

    pub fn is_home(&self, relay: RelayId) -> bool {
        self.is_within(relay, HOME_COUNT)
    }

    /// Returns the channel's revocation floor.
    pub fn get_floor(&self) -> u64 {
        self.context.control.records().floor(self.channel)
    }

    pub fn find_past_raid(&self) -> Option<&Delegated<RaidNotice>> {
        self.past_raids.find_notice(self.channel, self.get_floor())
    }

    /// Sends `message` to every subscriber.
    pub fn broadcast_control(&mut self, message: LiveMessage) {
        let connections = self.subscribers.iter().map(|(connection, _)| connection);
        (self.context.outbox).broadcast(connections.collect(), message, Priority::Control);
    }

    pub fn send_control(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.context.outbox.send_control(connection, message);
    }
}
