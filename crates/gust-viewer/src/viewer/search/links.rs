//! The judgements and actions on single links that a search is made of.

use std::time::Duration;

use gust_wire::schedule::Peer;
use gust_wire::{Instant, Now, SubscriptionMode};

use crate::viewer::context::Context;
use crate::viewer::delivery::Delivery;
use crate::viewer::link::{Link, REPLY_TIMEOUT, SILENCE_TIMEOUT, Trust};
use crate::viewer::pool::{Pool, REJECTION_BACKOFF};
use crate::viewer::timeline::Timeline;

/// A standby whose headers are this late cannot replace the source. A new one has as long to show it.
const MAX_STANDBY_LATENESS: Duration = Duration::from_millis(1100);

/// The links, and what one pass over them reads and changes.
pub(in crate::viewer) struct Links<'a> {
    pub now: Now,
    pub pool: &'a mut Pool,
    pub delivery: &'a mut Delivery,
    pub timeline: &'a Timeline,
}

impl<'a> Links<'a> {
    pub fn new(
        context: &'a mut Context,
        delivery: &'a mut Delivery,
        timeline: &'a Timeline,
    ) -> Self {
        Self {
            now: context.now,
            pool: context.pool,
            delivery,
            timeline,
        }
    }

    pub(super) fn count_links(&self, predicate: impl Fn(&Link) -> bool) -> usize {
        self.pool.count_links(predicate)
    }

    /// Returns whether `link` has been asked for media and `predicate` holds for it.
    pub(super) fn is_peer(&self, link: &Link, predicate: impl Fn(&Peer) -> bool) -> bool {
        self.delivery.find_peer(link).is_some_and(predicate)
    }

    /// Pings the media links that have just fallen silent. A reply tells a silent publisher from a cut path.
    pub(super) fn ping_silent_links(&mut self) {
        let now = self.now.instant;
        for index in 0..self.pool.links.len() {
            let link = &self.pool.links[index];
            let head = self.delivery.find_peer(link).and_then(Peer::head);
            // A source gets a second ping, since its path may fail just after its feed.
            let period = SILENCE_TIMEOUT * (1 + u32::from(link.is_source()));
            if head.is_some_and(|(_, head_at)| link.active_at() < head_at + period)
                && now - link.active_at() >= SILENCE_TIMEOUT
            {
                self.pool.ping_link(now, index);
            }
        }
    }

    /// Returns whether the budget allows a dial, and some relay shows that the network is running.
    pub(super) fn may_dial(&self) -> bool {
        let now = self.now.instant;
        let is_replying = |link: &Link| {
            link.is_idle() && (link.is_media() || now - link.active_at() < REPLY_TIMEOUT / 2)
        };
        self.has_dial_capacity() && self.count_links(is_replying) > 0
    }

    pub(super) fn has_dial_capacity(&self) -> bool {
        let now = self.now.instant;
        !self.pool.is_full() && self.pool.has_spare_retry(now) && self.pool.has_spare_dial(now)
    }

    /// Returns whether a bootstrap relay or a former source has just given its first answer.
    pub(super) fn has_new_known_relay(&self) -> bool {
        self.pool.links.iter().any(|link| {
            let elapsed = self.now.instant - link.subscription.first_requested_at();
            link.is_known()
                && link.subscription.has_answered()
                && elapsed < link.round_trip() + SILENCE_TIMEOUT
        })
    }

    /// Returns how long the search waits after an outage of every relay. A source that is back gets
    /// `restore_timeout`, which keeps the viewers of a channel together.
    pub(super) fn get_resumption_delay(&self, restore_timeout: Duration) -> Duration {
        match self.pool.find_source().map(|index| &self.pool.links[index]) {
            None => Duration::ZERO,
            Some(source) if source.is_idle() => restore_timeout,
            Some(_) => restore_timeout / 3,
        }
    }

    /// Returns whether a relay that announces parts is within its time to deliver the awaited one.
    pub(super) fn has_supplier(&self) -> bool {
        let awaited = self.timeline.find_awaited(self.now);
        awaited.is_some_and(|slot| self.delivery.scheduler().is_in_flight(slot.position))
    }

    /// Returns when slow start should have brought a keyframe from the first source that has shown a header.
    pub(super) fn estimate_first_part_time(&self) -> Option<Instant> {
        let sources = self
            .pool
            .filter_links(|link| link.is_source() && self.is_peer(link, Peer::is_warm));
        (sources.map(|(_, link)| link.subscription.requested_at() + link.min_round_trip() * 3))
            .min()
    }

    /// Returns whether every source is unreachable and no other relay announces parts. The relays that
    /// referrals name are then probably unreachable too.
    pub(super) fn is_cut_off(&self) -> bool {
        let now = self.now.instant;
        let is_active = |link: &Link| {
            link.is_source() && link.is_responsive(now)
                || self.is_peer(link, |peer| {
                    peer.head()
                        .is_some_and(|(_, time)| now - time < SILENCE_TIMEOUT)
                })
        };
        self.pool.find_source().is_some()
            && self.timeline.last_header().is_some()
            && self.count_links(is_active) == 0
    }

    /// Returns whether `link` may yet deliver what the viewer waits for.
    pub(super) fn is_viable(&self, link: &Link) -> bool {
        let subscription = &link.subscription;
        // In a large network, most control links decline unless the viewer insists.
        let is_likely =
            !link.is_control() || subscription.is_carrier() || subscription.is_insisting();
        let is_following = self.timeline.find_awaited(self.now).is_none_or(|slot| {
            self.is_peer(link, |peer| peer.has_announced(slot.position)) && !self.is_late(link)
        });
        link.is_media()
            && !self.is_peer(link, Peer::is_overdue)
            && (subscription.is_carrier() && link.is_responsive(self.now.instant) && is_following
                || is_likely && !self.has_had_time(link, SILENCE_TIMEOUT))
    }

    /// Returns whether `link` is a standby that is unfit to be the next source.
    pub(super) fn is_poor(&self, link: &Link) -> bool {
        link.is_standby()
            && (self.is_peer(link, |peer| peer.miss_count() > 0)
                || self.is_sampled(link) && self.is_late(link))
    }

    /// Drops the media link that has been least useful for `timeout`. One that announces parts stays
    /// until it has failed to deliver them.
    pub(super) fn evict_link(&mut self, timeout: Duration) {
        let now = self.now.instant;
        let awaited = self.timeline.find_awaited(self.now);
        let is_useful = |peer: &Peer| {
            peer.is_delivering(now)
                || !peer.is_overdue()
                    && awaited.is_some_and(|slot| peer.has_announced(slot.position))
        };
        let evictable = self.pool.filter_links(|link| {
            let is_spare =
                link.is_standby() || !link.is_control() && self.is_peer(link, Peer::is_overdue);
            is_spare && self.has_had_time(link, timeout) && !self.is_peer(link, is_useful)
        });
        let chosen = evictable.min_by_key(|(_, link)| {
            let is_announcing = self.is_peer(link, |peer| peer.is_announcing(now));
            (
                self.is_viable(link),
                is_announcing,
                link.has_served,
                link.subscription.requested_at(),
            )
        });
        if let Some((index, _)) = chosen
            && self.pool.has_spare_retry(now)
            && !self.pool.is_isolated(now)
        {
            self.release_link(index);
        }
    }

    /// Drops the worst standbys above `limit` media links, those that are `leaving` first.
    pub(super) fn drop_surplus_links(&mut self, limit: usize, is_leaving: impl Fn(&Link) -> bool) {
        let source_origin = self
            .pool
            .find_source()
            .map(|index| self.pool.links[index].origin);
        loop {
            let is_droppable = |link: &Link| {
                link.is_standby()
                    && self.is_sampled(link)
                    && !self.delivery.scheduler().is_assigned(link.connection)
            };
            let worst = self
                .pool
                .filter_links(is_droppable)
                .max_by_key(|(_, link)| {
                    (
                        self.is_late(link),
                        self.is_poor(link) || is_leaving(link),
                        !self.is_peer(link, Peer::is_warm),
                        Some(link.origin) == source_origin,
                        self.get_lateness(link) + link.round_trip() * 3 / 2,
                    )
                });
            let count = self.count_links(is_droppable) + usize::from(source_origin.is_some());
            match worst.filter(|_| count > limit) {
                Some((index, _)) => self.release_link(index),
                None => return,
            }
        }
    }

    /// Requests headers from an idle control link, which may decline and name other relays.
    pub(super) fn ask_control_link(&mut self, predicate: impl Fn(&Link) -> bool) -> bool {
        self.request_media(SubscriptionMode::Headers, false, predicate)
    }

    /// Makes an idle control link fetch the channel, which costs the network a feed for one viewer.
    pub(super) fn insist_on_control_link(&mut self, predicate: impl Fn(&Link) -> bool) -> bool {
        let mode = if self.is_cut_off() {
            SubscriptionMode::Push
        } else {
            SubscriptionMode::Headers
        };
        self.request_media(mode, true, predicate)
    }

    /// Subscribes the idle control link that was asked longest ago, a bootstrap relay first.
    fn request_media(
        &mut self,
        mode: SubscriptionMode,
        is_insisting: bool,
        predicate: impl Fn(&Link) -> bool,
    ) -> bool {
        let now = self.now.instant;
        let idle = self.pool.filter_links(|link| {
            link.is_control()
                && link.is_idle()
                && !link.is_media()
                && link.subscription.may_request(now, is_insisting)
                && predicate(link)
        });
        let chosen = idle.min_by_key(|(_, link)| {
            (
                link.trust != Trust::Bootstrap,
                link.subscription.requested_at(),
            )
        });
        let is_allowed =
            self.pool.has_spare_retry(now) || is_insisting && self.pool.may_insist(now);
        let Some((index, _)) = chosen.filter(|_| is_allowed) else {
            return false;
        };
        self.pool.try_retry(now);
        self.delivery.subscribe_link(
            self.now,
            self.pool,
            index,
            mode,
            is_insisting,
            self.timeline,
        );
        true
    }

    fn release_link(&mut self, index: usize) {
        let link = &mut self.pool.links[index];
        if self.pool.control_links.is_kept_source(link.address) && link.is_idle() {
            link.origin = link.connection;
        }
        let link = &self.pool.links[index];
        if !link.is_control() {
            self.pool
                .close_link(self.now.instant, index, REJECTION_BACKOFF);
            return self.delivery.remove_lost_peers(self.pool);
        }
        let is_reusable = self.is_peer(link, |peer| peer.head().is_some()) && !self.is_poor(link);
        self.delivery.subscribe_link(
            self.now,
            self.pool,
            index,
            SubscriptionMode::Control,
            false,
            self.timeline,
        );
        if !is_reusable {
            self.pool.links[index].subscription.forget_acceptance();
        }
    }

    /// Returns whether `timeout` has passed since the dial of `link`, or since its answer was due.
    fn has_had_time(&self, link: &Link, timeout: Duration) -> bool {
        // A handshake takes two round trips, of which `timeout` covers one.
        let longest = || self.pool.links.iter().map(Link::min_round_trip).max();
        let answered_at = match link.is_connected() {
            true => link.subscription.requested_at() + link.round_trip(),
            false => link.dialled_at() + longest().unwrap_or_default(),
        };
        self.now.instant - link.dialled_at().max(answered_at) >= timeout
    }

    fn is_sampled(&self, link: &Link) -> bool {
        link.is_connected()
            && self.now.instant - link.subscription.requested_at() >= MAX_STANDBY_LATENESS
    }

    fn is_late(&self, link: &Link) -> bool {
        let lateness = self.get_lateness(link);
        lateness > MAX_STANDBY_LATENESS
            || !lateness.is_zero() && !self.is_peer(link, |peer| peer.head().is_some())
    }

    /// Returns the smoothed lateness of `link`, or its silence if it has fallen behind.
    fn get_lateness(&self, link: &Link) -> Duration {
        let peer = self.delivery.find_peer(link);
        let (head, head_at) = peer.and_then(Peer::head).unwrap_or_default();
        let due_at =
            head_at.max(link.subscription.requested_at()) + self.timeline.pace.part_duration();
        let edge = self.timeline.find_edge(self.now.instant);
        let silence = edge
            .filter(|edge| edge.position > head)
            .map(|edge| edge.seen_at - due_at);
        peer.map(Peer::lateness).max(silence).unwrap_or_default()
    }
}
