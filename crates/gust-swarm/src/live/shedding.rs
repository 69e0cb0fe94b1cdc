//! Restores a relay's headroom: it moves viewers, then lowers their quality, and drops new channels.

use std::cmp::Reverse;
use std::time::Duration;

use gust_wire::{Instant, ReferralReason};

use super::admission::UPGRADE_PERCENT;
use super::load::NEW_VIEWER_PERCENT;
use super::subscribers::Group;
use super::table::ChannelTable;
use crate::context::Context;

/// Period of shedding. Most viewers have moved within two periods.
const SHED_INTERVAL: Duration = Duration::from_secs(1);
/// Largest share of the egress that is moved in one period. A share of the capacity could be the whole
/// audience of a CPU-bound relay, and each move costs a handshake.
const MAX_SHED_PERCENT: u64 = 8;
/// Channels examined in one period, those with most egress first.
const MAX_SHED_CHANNEL_COUNT: usize = 24;
/// A feed is never dropped for lack of capacity once it is this old.
const PROBATION_DURATION: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct Shedder {
    shed_at: Instant,
    /// The bytes a second that the last period advised to move, and to step down.
    moved_rate: u64,
    lowered_rate: u64,
    /// When the feeds last fitted the capacity, or some were dropped.
    fitted_at: Instant,
}

impl Shedder {
    pub fn shed_load(&mut self, context: &mut Context, table: &mut ChannelTable) {
        let now = context.now.instant;
        let excess_count = table.load.count_excess_feeds();
        if excess_count == 0 || now - self.fitted_at >= SHED_INTERVAL * 3 / 4 {
            self.fitted_at = now;
            drop_newest_feeds(context, table, excess_count);
        }
        if now - self.shed_at >= SHED_INTERVAL {
            self.shed_at = now;
            table.peer_loads.update_level(now);
            self.lower_quality(context, table);
            self.move_viewers(context, table);
        }
    }

    /// A large channel has most other carriers, and its peaks need most headroom.
    fn move_viewers(&mut self, context: &mut Context, table: &mut ChannelTable) {
        let limit = table.load.total().bytes_per_second * MAX_SHED_PERCENT / 100;
        let excess = table
            .load
            .compute_excess(table.peer_loads.get_shed_percent());
        let excess = excess
            .saturating_sub(std::mem::take(&mut self.moved_rate) / 2 + self.lowered_rate)
            .min(limit);
        let watched = table
            .iter_carried()
            .filter(|(_, entry, _)| entry.usage.viewer_count > 0);
        let mut channels: Vec<_> = watched
            .map(|(id, entry, _)| (Reverse(entry.usage.bytes_per_second), id))
            .collect();
        channels.sort_unstable();
        for (_, id) in channels.into_iter().take(MAX_SHED_CHANNEL_COUNT) {
            let excess = excess.saturating_sub(self.moved_rate);
            self.moved_rate += table.update_channel(context, id, |channel, scope| {
                channel.shed_viewers(scope, excess, limit)
            });
        }
    }

    /// When the peers are busy too, the viewers with the highest rates step down.
    fn lower_quality(&mut self, context: &mut Context, table: &mut ChannelTable) {
        let excess = table
            .load
            .compute_excess(UPGRADE_PERCENT.midpoint(NEW_VIEWER_PERCENT));
        let excess = excess.saturating_sub(std::mem::take(&mut self.lowered_rate) / 2);
        if excess == 0 || !table.peer_loads.is_network_busy() {
            return;
        }
        let groups = table.iter_carried().flat_map(|(id, entry, feed)| {
            let selections = entry
                .subscribers
                .list_selections(Group::PushViewers)
                .into_iter();
            selections
                .map(move |renditions| (Reverse(feed.rates().get_rate(renditions)), id, renditions))
        });
        let mut groups: Vec<_> = groups.collect();
        groups.sort_unstable();
        for (_, id, renditions) in groups {
            let excess = excess.saturating_sub(self.lowered_rate);
            self.lowered_rate += table.update_channel(context, id, |channel, scope| {
                channel.lower_quality(scope, renditions, excess)
            });
        }
    }
}

/// Admission works from estimates. When they were too low, the newest roots without viewers go.
fn drop_newest_feeds(context: &mut Context, table: &mut ChannelTable, count: usize) {
    if count == 0 {
        return;
    }
    let roots = table.iter_carried().filter(|(_, entry, feed)| {
        !entry.subscribers.has_viewer_demand()
            && (entry.placement.is_home() || feed.iter_publishers().next().is_some())
    });
    let ages = roots.map(|(id, _, feed)| (context.now.instant - feed.created_at(), id));
    let mut newest: Vec<_> = ages.filter(|&(age, _)| age < PROBATION_DURATION).collect();
    newest.sort_unstable();
    for (_, id) in newest.into_iter().take(count) {
        table.update_channel(context, id, |channel, scope| {
            channel.drop_feed(scope, ReferralReason::Full)
        });
    }
}
