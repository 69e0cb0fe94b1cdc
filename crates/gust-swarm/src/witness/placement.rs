//! Which relays are a channel's witnesses, and through which hop each is reached.
//!
//! In a large network the certified salts divide the relays into groups, and a witness in another
//! group is reached through a contact in that group.

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RelayId};
use rustc_hash::FxHashMap;

use super::environment::Environment;
use crate::control::{CachedOrder, OrderKind};

/// Up to this size a network is one group.
const MAX_GROUP_SIZE: usize = 64;
/// Cached storage orders. A relay serves about 1,400 channels at the target scale.
const MAX_ORDER_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum HopId {
    /// A witness in this relay's group, or an overlay neighbour.
    Relay(RelayId),
    Group(u32),
}

#[derive(Debug, Default)]
pub(super) struct Placement {
    /// The generation of the roster from which `group_mask` and `members` derive.
    roster_generation: Option<u64>,
    /// The bits of a salt that name its group.
    group_mask: u32,
    /// This relay's group, by salt.
    members: FxHashMap<u32, RelayId>,
    orders: FxHashMap<ChannelId, CachedOrder>,
}

impl Placement {
    /// Returns the relay of `rank` in the storage order of `channel`.
    pub fn find_witness(
        &mut self,
        environment: &Environment,
        channel: ChannelId,
        rank: usize,
    ) -> Option<Advertisement> {
        self.follow_roster(environment);
        let roster = environment.control.records().roster();
        if self.orders.len() > MAX_ORDER_COUNT {
            self.orders.clear();
        }
        let order = self.orders.entry(channel).or_default();
        let count = (rank + 1).next_multiple_of(2 * HOME_COUNT);
        order.update(roster, channel, OrderKind::Storage, count);
        order.get_relay(roster, rank).cloned()
    }

    pub fn is_home(&mut self, environment: &Environment, channel: ChannelId) -> bool {
        let own = environment.control.advertisement().id();
        let mut homes =
            (0..HOME_COUNT).filter_map(|rank| self.find_witness(environment, channel, rank));
        homes.any(|home| home.id() == own)
    }

    /// Returns the member of this relay's group that has `salt`.
    pub fn find_member(&mut self, environment: &Environment, salt: u32) -> Option<RelayId> {
        self.follow_roster(environment);
        self.members.get(&salt).copied()
    }

    /// Returns the hop that leads to a result of [`Self::find_witness`].
    pub fn select_hop(&self, environment: &Environment, witness: &Advertisement) -> HopId {
        let own_group = get_salt(environment.control.advertisement()) & self.group_mask;
        match get_salt(witness) & self.group_mask {
            group if group == own_group => HopId::Relay(witness.id()),
            group => HopId::Group(group),
        }
    }

    /// Returns the hop's relay or a random member of its group, unless it has left the roster.
    pub fn choose_relay(
        &self,
        environment: &Environment,
        id: HopId,
        rng: &mut fastrand::Rng,
    ) -> Option<RelayId> {
        let roster = environment.control.records().roster();
        let relay = match id {
            HopId::Relay(relay) => roster.get(relay),
            HopId::Group(group) => {
                let members = Vec::from_iter(roster.iter_group(self.group_mask, group));
                let mut healthy = members.clone();
                healthy.retain(|relay| !environment.has_failed(relay.id()));
                rng.choice(healthy).or_else(|| rng.choice(members))
            }
        };
        relay.map(|relay| relay.id())
    }

    fn follow_roster(&mut self, environment: &Environment) {
        let roster = environment.control.records().roster();
        if self.roster_generation.replace(roster.generation()) == Some(roster.generation()) {
            return;
        }
        self.group_mask = count_groups(roster.len()) - 1;
        let own_group = get_salt(environment.control.advertisement()) & self.group_mask;
        let members = roster.iter_group(self.group_mask, own_group);
        self.members = members.map(|relay| (get_salt(relay), relay.id())).collect();
    }
}

/// Returns a power of two near the square root, which minimizes the links of a relay.
fn count_groups(relay_count: usize) -> u32 {
    if relay_count <= MAX_GROUP_SIZE {
        return 1;
    }
    (relay_count as u32 / 2).isqrt().next_power_of_two()
}

/// The authority chooses it, so a relay cannot choose its group.
pub(super) fn get_salt(relay: &Advertisement) -> u32 {
    relay.certificate.rank_salt as u32
}
