//! The unverified relays that referrals have named, grouped by the control link that led to them.
//!
//! The groups are dialled in turn. However many relays colluders name, and however they refer to
//! each other, one honest control link among five gets a fifth of the dials.

use gust_log::Advertisement;
use gust_wire::{ConnectionId, Now};

use super::link::Link;
use super::pool::Pool;

const MAX_RELAYS_PER_ORIGIN: usize = 6;
/// Beyond this, the group that was dialled last makes room.
const MAX_ORIGIN_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Referrals {
    /// The first is dialled next.
    groups: Vec<Group>,
}

#[derive(Debug)]
struct Group {
    origin: ConnectionId,
    /// Each relay with the link that named it. The first is dialled next.
    relays: Vec<(Advertisement, ConnectionId)>,
}

impl Referrals {
    /// Stores the relays that `referrer` named. A control link's own go before those of a chain.
    pub fn insert_relays(&mut self, referrer: &Link, relays: Vec<Advertisement>) {
        let origin = referrer.origin;
        let index = self.groups.iter().position(|group| group.origin == origin);
        let index = index.unwrap_or_else(|| {
            self.groups.truncate(MAX_ORIGIN_COUNT - 1);
            self.groups.insert(
                0,
                Group {
                    origin,
                    relays: Vec::new(),
                },
            );
            0
        });
        let stored = &mut self.groups[index].relays;
        let offset = if referrer.is_control() {
            0
        } else {
            stored.len()
        };
        let named = relays.into_iter().take(MAX_RELAYS_PER_ORIGIN);
        stored.splice(
            offset..offset,
            named.map(|relay| (relay, referrer.connection)),
        );
        stored.truncate(MAX_RELAYS_PER_ORIGIN);
    }

    /// Forgets the relays that a malicious `referrer` named or led to.
    pub fn remove_referrer(&mut self, referrer: ConnectionId) {
        self.groups.retain(|group| group.origin != referrer);
        for group in &mut self.groups {
            group.relays.retain(|&(_, named_by)| named_by != referrer);
        }
    }

    /// Dials a relay of the group whose turn it is, among those with fewer than `origin_limit` media
    /// links. Returns whether there was one.
    pub fn dial_relay(&mut self, now: Now, pool: &mut Pool, origin_limit: usize) -> bool {
        while pool.can_dial_referral(now.instant)
            && let Some(index) = self.groups.iter().position(|group| {
                !group.relays.is_empty()
                    && pool.count_links(|link| link.is_media() && link.origin == group.origin)
                        < origin_limit
            })
        {
            let Group { origin, relays } = &mut self.groups[index];
            if pool.dial_relay(now, &relays.remove(0).0, Some(*origin)) {
                self.groups[index..].rotate_left(1);
                return true;
            }
        }
        false
    }
}
