//! What a relay holds for each channel that a peer has named.

use gust_log::ChannelId;
use gust_wire::{IngestMessage, Instant, Priority, ReferralReason};

use super::feed::{Carrier, Feed};
use super::load::Usage;
use super::placement::Placement;
use super::referral::get_retry_after_ms;
use super::subscribers::{Role, Subscribers};
use crate::ChannelStats;
use crate::relay::Context;

/// Most channels have only subscribers to control records, and no feed.
#[derive(Debug)]
pub(super) struct Channel {
    pub id: ChannelId,
    pub subscribers: Subscribers,
    pub placement: Placement,
    pub feed: Option<Box<Feed>>,
    /// Deadline of this channel's current entry in the timer heap.
    pub timer_at: Option<Instant>,
}

impl Channel {
    pub fn new(id: ChannelId) -> Self {
        Self {
            id,
            subscribers: Subscribers::default(),
            placement: Placement::default(),
            feed: None,
            timer_at: None,
        }
    }

    pub fn is_unused(&self) -> bool {
        self.feed.is_none() && self.subscribers.is_empty()
    }

    pub fn measure_usage(&self) -> Usage {
        Usage::measure(&self.subscribers, self.feed.as_deref())
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        if self
            .get_carrier(context)
            .is_some_and(|mut carrier| !carrier.handle_timeout())
        {
            self.feed = None;
        }
        self.regroup_viewers(context);
    }

    /// Refuses every publisher and subscriber, and stops carrying the channel.
    pub fn drop_feed(&mut self, context: &mut Context, reason: ReferralReason) {
        let publishers = self.feed.iter().flat_map(|feed| &feed.publishers);
        let refusal = IngestMessage::Refused {
            channel: self.id,
            reason,
            retry_after_ms: get_retry_after_ms(reason),
        };
        context.outbox.broadcast(
            publishers.map(|publisher| publisher.connection).collect(),
            refusal,
            Priority::Control,
        );
        for (connection, subscriber) in Vec::from_iter(self.subscribers.iter()) {
            if subscriber.receives_media() || reason == ReferralReason::NotAdmitted {
                self.refer_connection(
                    context,
                    connection,
                    subscriber.role == Role::Viewer,
                    reason,
                    subscriber.is_browser,
                );
            }
        }
        self.start_carrying(context).detach_upstreams();
        self.feed = None;
    }

    /// Returns the carrier, if the channel has a feed.
    pub fn get_carrier<'a>(&'a mut self, context: &'a mut Context) -> Option<Carrier<'a>> {
        self.feed.is_some().then(|| self.start_carrying(context))
    }

    /// Returns the carrier, and creates the feed if there is none.
    pub fn start_carrying<'a>(&'a mut self, context: &'a mut Context) -> Carrier<'a> {
        let (channel, now) = (self.id, context.now.instant);
        let feed = self.feed.get_or_insert_with(|| {
            Box::new(Feed::new(
                now,
                channel,
                context.control.records().floor(channel),
            ))
        });
        Carrier {
            channel,
            now,
            feed,
            subscribers: &mut self.subscribers,
            placement: &mut self.placement,
            context,
        }
    }

    pub fn to_stats(&self) -> Option<ChannelStats> {
        let feed = self.feed.as_deref().filter(|feed| feed.is_attached())?;
        let Usage {
            viewer_count,
            child_count,
            ..
        } = self.measure_usage();
        Some(ChannelStats {
            channel: self.id,
            tier: feed.search.tier,
            has_publisher: feed.has_publisher(),
            head: feed.head_position(),
            bytes_per_second: feed.bytes_per_second.unwrap_or(0),
            viewer_count,
            child_count,
            upstream_count: feed.upstreams.len(),
        })
    }
}
