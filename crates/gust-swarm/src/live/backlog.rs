//! Serves the parts that a subscriber has missed.

use std::ops::RangeInclusive;
use std::time::Duration;

use gust_log::{Position, VerifiedPart};
use gust_wire::{
    ConnectionId, Instant, LiveMessage, PartRange, Priority, ReferralReason, SessionMessage, Start,
    SubscriptionMode,
};
use rustc_hash::FxHashSet;

use super::channel::Channel;
use super::feed::{Carrier, Feed};
use super::repair::REQUEST_LIFETIME;
use super::subscribers::{Peer, Role, Subscriber};
use crate::relay::Context;

/// A link whose queue and round trip exceed this is congested.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(800);
/// Waiting requests of one channel. Beyond it a requester asks again.
const MAX_WAITING_COUNT: usize = 8192;

/// A standby's request for parts that the relay did not hold yet.
#[derive(Debug)]
pub(super) struct WaitingRequest {
    peer: Peer,
    positions: RangeInclusive<Position>,
    expires_at: Instant,
}

impl Channel {
    /// A full relay refers a viewer that it does not push to. Otherwise the viewers of one congested
    /// relay would congest their standbys, and the viewers of those the next.
    pub fn handle_get_parts(
        &mut self,
        context: &mut Context,
        peer: Peer,
        first: Position,
        last: Position,
    ) {
        match self.subscribers.get(peer.connection) {
            Some(subscriber)
                if subscriber.role == Role::Viewer
                    && subscriber.mode != SubscriptionMode::Push
                    && !self.has_room_for_failover(context, peer) =>
            {
                self.refer_subscriber(context, peer, ReferralReason::Full, subscriber.is_browser)
            }
            _ => self
                .start_carrying(context)
                .serve_request(peer, first, last),
        }
    }
}

impl Carrier<'_> {
    /// Sends the parts with which a push subscription starts.
    pub fn send_backlog(&mut self, peer: Peer, start: Start) {
        let first = match (start, self.feed.window.head()) {
            (Start::Position(position), _) => position,
            (Start::Keyframe, Some(head)) => head.keyframe.unwrap_or(head.position),
            (Start::Keyframe, None) => return self.fetch_payloads(None),
        };
        let keyframe = self.feed.window.head().and_then(|head| head.keyframe);
        let skipped_to = keyframe
            .filter(|&keyframe| first < keyframe && self.context.repair_budget.is_spent(self.now));
        if let Some(oldest) = skipped_to {
            self.context.outbox.send_control(
                peer.connection,
                LiveMessage::Unavailable {
                    channel: self.channel,
                    position: first,
                    oldest: Some(oldest),
                },
            );
        } else if self.feed.window.is_evicted(first) {
            self.send_unavailable(peer, first);
        }
        let first = skipped_to.unwrap_or(first);
        self.send_parts(peer, first, Position::new(u64::MAX, 0));
        self.fetch_payloads(Some(first));
    }

    fn serve_request(&mut self, peer: Peer, first: Position, last: Position) {
        if self
            .feed
            .window
            .get(first)
            .is_none_or(|slot| slot.part.is_none())
        {
            // A relay takes `Unavailable` as final, so it is not told of a part that may still come.
            if peer.relay.is_none() || self.feed.window.is_evicted(first) {
                self.send_unavailable(peer, first);
            }
        }
        if !self.feed.window.has_parts(first, last)
            && self.feed.waiting_requests.len() < MAX_WAITING_COUNT
        {
            self.feed.waiting_requests.push(WaitingRequest {
                peer,
                positions: first..=last,
                expires_at: self.now + REQUEST_LIFETIME,
            });
        }
        self.send_parts(peer, first, last);
        if self
            .subscribers
            .get(peer.connection)
            .is_some_and(|subscriber| subscriber.receives_media())
        {
            self.feed
                .requesters
                .entry(peer.connection)
                .or_insert(self.now);
            self.fetch_payloads(Some(first));
        }
    }

    /// Removes the requests of `sender` within `range`, and has its queued parts removed.
    pub fn cancel_requests(&mut self, sender: ConnectionId, range: PartRange) {
        self.feed.waiting_requests.retain(|request| {
            request.peer.connection != sender
                || *request.positions.start() < range.first
                || *request.positions.end() > range.last
        });
        self.context
            .outbox
            .send_control(sender, LiveMessage::Cancelled(range));
    }

    /// Removes the requests that have expired or been served.
    pub fn remove_finished_requests(&mut self) {
        self.feed
            .requesters
            .retain(|_, admitted_at| self.now - *admitted_at < REQUEST_LIFETIME);
        let Feed {
            waiting_requests,
            window,
            ..
        } = self.feed;
        waiting_requests.retain(|request| {
            self.now < request.expires_at
                && !window.has_parts(*request.positions.start(), *request.positions.end())
        });
    }

    /// Sends a new part to the standbys that asked for it too early.
    pub fn serve_waiting_requests(&mut self, part: &VerifiedPart) {
        let position = part.header.position;
        let is_late = self.feed.window.is_behind_latest(position);
        let needs_copy = |subscriber: Subscriber| match subscriber.mode {
            SubscriptionMode::Control => false,
            SubscriptionMode::Headers => true,
            SubscriptionMode::Push => is_late && !subscriber.is_pushed(position),
        };
        let mut served = FxHashSet::default();
        for WaitingRequest {
            peer, positions, ..
        } in &self.feed.waiting_requests
        {
            if positions.contains(&position)
                && self
                    .subscribers
                    .get(peer.connection)
                    .is_some_and(needs_copy)
                && served.insert(peer.connection)
            {
                self.context.load.record_backlog(part.payload.len() as u64);
                self.context.outbox.send(
                    peer.connection,
                    LiveMessage::Part(part.to_part()),
                    peer.media_priority(),
                );
            }
        }
    }

    /// A `Ping` queued behind the parts measures the link. A congested one gets no further backlog,
    /// since every timeout at its other end would otherwise lengthen the queue.
    fn send_parts(&mut self, peer: Peer, first: Position, last: Position) {
        let probed_at = self.context.queue_probes.get(&peer.connection).copied();
        if probed_at.is_some_and(|probed_at| self.now - probed_at > MAX_QUEUE_DELAY) {
            return;
        }
        for part in self
            .feed
            .window
            .parts_from(first)
            .take_while(|part| part.header.position <= last)
        {
            self.context.load.record_backlog(part.payload.len() as u64);
            self.context.outbox.send(
                peer.connection,
                LiveMessage::Part(part.to_part()),
                peer.media_priority(),
            );
        }
        if peer.relay.is_some() && probed_at.is_none() {
            self.context.queue_probes.insert(peer.connection, self.now);
            self.context
                .outbox
                .send(peer.connection, SessionMessage::Ping, Priority::Relay);
        }
    }

    fn send_unavailable(&mut self, peer: Peer, position: Position) {
        let oldest = self.feed.window.oldest_position();
        self.context.outbox.send_control(
            peer.connection,
            LiveMessage::Unavailable {
                channel: self.channel,
                position,
                oldest,
            },
        );
    }
}
