//! Raid notices: forwarding to subscribers, and warming of the target channel.

use std::time::Duration;

use gust_log::{ChannelId, Delegated, RaidNotice, Rejection};
use gust_wire::{LiveMessage, Priority};

use super::feed::Carrier;
use super::subscribers::Group;

/// A notice further than this from the head is a replay.
const MAX_NOTICE_DISTANCE: u64 = 10;
/// How long the target is carried for viewers that have not arrived.
const WARM_DURATION: Duration = Duration::from_secs(8);

/// Viewers that are about to move to `target`.
pub(super) struct Migration {
    pub target: ChannelId,
    pub viewer_count: usize,
}

impl Carrier<'_> {
    /// Forwards a new notice, and returns the migration if this relay pushes to any viewer.
    pub fn handle_raid(
        &mut self,
        notice: Delegated<RaidNotice>,
    ) -> Result<Option<Migration>, Rejection> {
        if Some(notice.sequence) <= self.feed.raid_sequence {
            return Ok(None);
        }
        notice
            .delegation
            .check_network(self.context.control.network_id())?;
        notice.verify(self.channel)?;
        if notice.serial() < self.feed.floor {
            return Err(Rejection::Revoked);
        }
        if self
            .feed
            .head_position()
            .is_none_or(|head| head.sequence.abs_diff(notice.sequence) > MAX_NOTICE_DISTANCE)
        {
            return Err(Rejection::Replayed);
        }
        self.feed.raid_sequence = Some(notice.sequence);
        let target = notice.target;
        let connections = self
            .subscribers
            .iter()
            .map(|(connection, _)| connection)
            .collect();
        self.context
            .outbox
            .broadcast(connections, LiveMessage::Raid(notice), Priority::Control);
        let viewer_count = self.subscribers.project_viewer_count(self.now);
        Ok(
            (self.subscribers.group_size(Group::PushViewers) > 0).then_some(Migration {
                target,
                viewer_count,
            }),
        )
    }

    /// Starts fetching the channel for `viewer_count` viewers that are on their way.
    pub fn expect_viewers(&mut self, viewer_count: usize) {
        self.feed.expected_viewers = Some((viewer_count, self.now + WARM_DURATION));
        self.fetch_payloads(self.feed.window.head().and_then(|head| head.keyframe));
        self.attach_upstreams();
    }
}
