//! Parts striped over several parents, as an alternative to one push parent.

use std::time::Duration;

use gust_log::{Position, VerifiedPart};
use gust_wire::{ConnectionId, LiveMessage, Priority};

use super::feed::Carrier;

/// An upstream that is expected to be later than this gets no stripe.
const MAX_STRIPE_DELAY: Duration = Duration::from_millis(150);
const MAX_STRIPE_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Stripes {
    pub parents: Vec<ConnectionId>,
    pub children: Vec<(ConnectionId, u8, u8)>,
}

pub(super) fn get_stripe(position: Position, count: usize) -> usize {
    (position.sequence as usize * 5 + usize::from(position.part)) % count.max(1)
}

impl Carrier<'_> {
    pub fn handle_stripe(&mut self, sender: ConnectionId, index: u8, count: u8) {
        self.feed.stripes.children.retain(|child| child.0 != sender);
        if count > 0 {
            self.feed.stripes.children.push((sender, index, count));
            self.fetch_payloads(None);
        }
    }

    pub fn forward_stripes(&mut self, part: &VerifiedPart) {
        let children = self
            .feed
            .stripes
            .children
            .iter()
            .filter(|&&(_, index, count)| {
                get_stripe(part.header.position, count.into()) == usize::from(index)
            });
        self.context.outbox.broadcast(
            children.map(|child| child.0).collect(),
            LiveMessage::Part(part.to_part()),
            Priority::Relay,
        );
    }

    pub fn assign_stripes(&mut self) {
        self.feed
            .stripes
            .children
            .retain(|child| self.subscribers.get(child.0).is_some());
        let is_eligible = self.feed.fetching_since.is_some()
            && !self.is_root()
            && self.feed.window.latest().is_some();
        let good = self.feed.upstreams.iter().filter(|upstream| {
            is_eligible
                && upstream.head.is_some()
                && self.now - upstream.announced_at < MAX_STRIPE_DELAY * 4
                && upstream.expected_delay() < MAX_STRIPE_DELAY
        });
        let mut parents: Vec<_> = good
            .map(|upstream| upstream.connection)
            .take(MAX_STRIPE_COUNT)
            .collect();
        if parents.len() < 2 {
            parents.clear();
        }
        if parents == self.feed.stripes.parents {
            return;
        }
        let (channel, count) = (self.channel, parents.len() as u8);
        for &old in self
            .feed
            .stripes
            .parents
            .iter()
            .filter(|old| !parents.contains(old))
        {
            self.context.outbox.send_control(
                old,
                LiveMessage::Stripe {
                    channel,
                    index: 0,
                    count: 0,
                },
            );
        }
        for (&parent, index) in parents.iter().zip(0..) {
            self.context.outbox.send_control(
                parent,
                LiveMessage::Stripe {
                    channel,
                    index,
                    count,
                },
            );
        }
        self.feed.stripes.parents = parents;
        if count > 0 {
            self.demote_source();
        } else {
            self.appoint_source();
        }
    }
}
