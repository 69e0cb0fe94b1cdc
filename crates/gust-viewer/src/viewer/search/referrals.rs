//! The unverified relays that referrals have named, grouped by the control link that led to them.
//!
//! The groups share the dials by weight. However many relays colluders name, and however they refer
//! to each other, an honest bootstrap relay keeps its share.

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Now};

use crate::viewer::link::Link;
use crate::viewer::pool::Pool;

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
    /// The group with the lowest is dialled next, which adds `stride` to it.
    turn: u32,
    stride: u32,
}

impl Referrals {
    /// Replaces the relays that `referrer`, or another relay on its chain of referrals, named before.
    pub fn insert_relays(&mut self, referrer: &Link, mut relays: Vec<Advertisement>) {
        relays.truncate(MAX_GROUP_SIZE);
        let stride = if referrer.is_bootstrap {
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
            turn,
            stride,
        });
        self.groups
            .sort_by_key(|group| (group.relays.is_empty(), group.turn));
        self.groups.truncate(MAX_GROUP_COUNT);
    }

    /// Forgets the relays that a malicious `referrer` named or led to.
    pub fn remove_referrer(&mut self, referrer: ConnectionId) {
        self.groups
            .retain(|group| group.origin != referrer && group.referrer != referrer);
    }

    /// Returns whether a relay that `referrer` named is yet to be dialled.
    pub fn has_relays(&self, referrer: &Link) -> bool {
        self.groups
            .iter()
            .any(|group| group.referrer == referrer.connection && !group.relays.is_empty())
    }

    /// Dials a relay of the group whose turn it is, among those whose origin has fewer than
    /// `origin_limit` media links. Returns whether there was one.
    pub fn dial_relay(&mut self, now: Now, pool: &mut Pool, origin_limit: usize) -> bool {
        while pool.can_dial_referral(now.instant) {
            let groups = self.groups.iter_mut().filter(|group| {
                !group.relays.is_empty()
                    && pool.count_links(|link| link.is_media() && link.origin == group.origin)
                        < origin_limit
            });
            let Some(group) = groups.min_by_key(|group| group.turn) else {
                break;
            };
            if pool.dial_relay(now, &group.relays.remove(0), Some(group.origin)) {
                self.turn = self.turn.max(group.turn);
                group.turn += group.stride;
                return true;
            }
        }
        false
    }
}
