//! The unverified relays that referrals have named, grouped by the control link that led to them.
//!
//! The groups share the dials by weight. However many relays colluders name, and however they refer
//! to each other, an honest bootstrap relay keeps its share.

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Contact};

use super::Links;
use crate::viewer::link::{AddressKey, Link, SILENCE_TIMEOUT, Trust};

const MAX_GROUP_SIZE: usize = 5;
/// Beyond this, the group that would be dialled last makes room.
const MAX_GROUP_COUNT: usize = 10;
/// A bootstrap relay's own referrals are dialled this many times as often as another group's, since
/// colluders may have chosen any other referrer.
const BOOTSTRAP_WEIGHT: u32 = 3;

#[derive(Debug, Default)]
pub(in crate::viewer) struct Referrals {
    groups: Vec<Group>,
    /// The `turn` of the latest dial.
    turn: u32,
}

#[derive(Debug)]
struct Group {
    origin: ConnectionId,
    /// The origin itself, or the latest of the referred relays that declined.
    referrer: ConnectionId,
    relays: Vec<Advertisement>,
    /// The relays before this index have been dialled or skipped.
    next_index: usize,
    has_dialled: bool,
    /// The group with the lowest is dialled next, which adds `stride` to it.
    turn: u32,
    stride: u32,
}

impl Referrals {
    /// Replaces the relays that `referrer`, or another relay on its chain of referrals, named before.
    pub fn insert_relays(&mut self, referrer: &Link, mut relays: Vec<Advertisement>) {
        relays.truncate(MAX_GROUP_SIZE);
        let stride = if referrer.trust == Trust::Bootstrap {
            1
        } else {
            BOOTSTRAP_WEIGHT
        };
        let previous = self.groups.iter().position(|group| {
            group.origin == referrer.origin
                && (group.referrer == group.origin) == referrer.is_control()
        });
        let turn = previous.map_or(self.turn + stride - 1, |index| {
            self.groups.remove(index).turn.max(self.turn)
        });
        self.groups.push(Group {
            origin: referrer.origin,
            referrer: referrer.connection,
            relays,
            next_index: 0,
            has_dialled: false,
            turn,
            stride,
        });
        self.groups
            .sort_by_key(|group| (!group.has_next(), group.turn));
        self.groups.truncate(MAX_GROUP_COUNT);
    }

    /// Forgets the relays that a malicious `referrer` named or led to.
    pub fn remove_referrer(&mut self, referrer: ConnectionId) {
        self.groups
            .retain(|group| group.origin != referrer && group.referrer != referrer);
    }

    /// Returns whether `origin` named a relay that the viewer cannot reach. Its other relays may then be
    /// the colluders of an eclipse.
    pub fn has_unreachable(&self, origin: ConnectionId, links: &Links) -> bool {
        let groups = self.groups.iter().filter(|group| group.referrer == origin);
        let mut silent = (links.pool.links.iter()).filter(|link| {
            link.is_silent_for(links.now.instant, link.round_trip() + SILENCE_TIMEOUT * 2)
        });
        silent.any(|link| {
            (groups.clone().flat_map(|group| &group.relays))
                .filter_map(|relay| Contact::from_advertisement(relay, links.pool.config.transport))
                .any(|contact| AddressKey::new(&contact.address) == link.address)
        })
    }

    /// Returns whether the referral of `origin`, which has no viable link, has been tried in vain.
    pub fn has_failed(&self, origin: ConnectionId, links: &Links) -> bool {
        let is_viable = |relay: &Advertisement| {
            links.count_links(|link| link.relay() == Some(relay.id()) && links.is_viable(link)) > 0
        };
        let group = self.groups.iter().find(|group| group.referrer == origin);
        group.is_none_or(|group| {
            group.has_dialled || !group.has_next() && !group.relays.iter().any(is_viable)
        })
    }

    /// Dials a relay of the group whose turn it is, among those whose origin `is_eligible`. Returns
    /// whether there was one.
    pub fn dial_relay(
        &mut self,
        links: &mut Links,
        is_eligible: impl Fn(ConnectionId) -> bool,
    ) -> bool {
        while links.may_dial() {
            let groups = self.groups.iter_mut();
            let groups = groups.filter(|group| group.has_next() && is_eligible(group.origin));
            let Some(group) = groups.min_by_key(|group| group.turn) else {
                break;
            };
            let relay = &group.relays[group.next_index];
            group.next_index += 1;
            if links.pool.dial_relay(links.now, relay, Some(group.origin)) {
                self.turn = self.turn.max(group.turn);
                group.turn += group.stride;
                group.has_dialled = true;
                return true;
            }
        }
        false
    }
}

impl Group {
    fn has_next(&self) -> bool {
        self.next_index < self.relays.len()
    }
}
