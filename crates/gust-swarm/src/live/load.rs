//! A relay's commitments against its bandwidth and memory.

use std::time::Duration;

use super::cpu_load::CpuLoad;
use super::feed::Feed;
use super::subscribers::{Group, Subscribers};

/// Rate assumed until a channel's own is measured: 2 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: u64 = 250_000;
/// Five headers a second, with their framing.
pub(super) const HEADER_BYTES_PER_SECOND: u64 = 3000;

/// Half of what a segment with a keyframe adds to a channel's mean. Queues absorb the rest.
const RATE_DEVIATION_PERCENT: u64 = 20;

/// Headroom beyond any share of the capacity, so that a small relay can take a few viewers at once.
const RESERVE_BYTES_PER_SECOND: u64 = 6 * DEFAULT_BYTES_PER_SECOND;
const MAX_RESERVE_PERCENT: u64 = 12;
/// Backlogs end within a second or two, so an urgent subscriber may queue behind this many.
const MAX_BORROWED_PERCENT: u64 = 10;
/// Above this load, live traffic can leave nothing for the archive's readers, which come last.
const MIN_STARVING_PERCENT: u8 = 85;
/// The share of the capacity in which they then go first.
const READER_PERCENT: u64 = 3;
/// Viewers are shed only to a relay that stays this much less busy, so that they do not move back.
const MIN_LOAD_DIFFERENCE_PERCENT: u64 = 1;

/// A feed's signatures, hashes, announcements and writes cost about as much CPU as this many viewers.
const FEED_WORK: usize = 8;
/// With fewer viewers, or feeds, a busy CPU has another cause, which refusing them would not relieve.
const MIN_VIEWER_COUNT: usize = 16;
const MIN_FEED_COUNT: usize = 16;
/// The loads up to which feeds are added, for a channel that has no subscriber and for one that has,
/// while feeds are most of the work. The rest is left to their viewers.
const NEW_CHANNEL_PERCENT: u64 = 87;
const REQUESTED_CHANNEL_PERCENT: u64 = 93;

/// Share of the downlink that is left to keyframes, headers and repair.
const INGRESS_HEADROOM_PERCENT: u64 = 15;

/// What one channel takes of a relay's resources.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub bytes_per_second: u64,
    pub cache_bytes: u64,
    /// The rate at which parts enter the cache.
    pub fetched_bytes_per_second: u64,
    pub feed_count: usize,
    /// Feeds of a broadcast that has not ended.
    pub active_feed_count: usize,
    /// New feeds that have received nothing yet.
    pub starting_feed_count: usize,
    pub viewer_count: usize,
    pub child_count: usize,
}

#[derive(Debug)]
pub(crate) struct Load {
    capacity_bytes_per_second: u64,
    cache_byte_limit: u64,
    /// The sum over all channels.
    pub total: Usage,
    /// The sum of the squares of the channels' rates.
    squared_rate_sum: u128,
    /// Bytes of backlog sent in about the last second.
    backlog_bytes: u64,
    pub cpu: CpuLoad,
}

impl Usage {
    /// Returns the work that the CPU is doing now, in viewers.
    pub fn count_active_work(&self) -> usize {
        self.viewer_count + self.child_count + FEED_WORK * self.active_feed_count
    }

    /// Returns the work once every admitted feed delivers.
    fn count_admitted_work(&self) -> usize {
        self.count_active_work() + FEED_WORK * self.starting_feed_count
    }

    pub(super) fn measure(subscribers: &Subscribers, feed: Option<&Feed>) -> Self {
        let viewer_count = subscribers.group_size(Group::PushViewers);
        let child_count = subscribers.group_size(Group::PushRelays);
        let standby_count = subscribers.group_size(Group::StandbyViewers)
            + subscribers.group_size(Group::StandbyRelays);
        let rate = get_rate(feed);
        let is_starting = feed.is_some_and(|feed| feed.is_starting);
        let is_active = feed
            .and_then(|feed| feed.window.head())
            .is_some_and(|head| !head.flags.is_end);
        Self {
            bytes_per_second: rate * (viewer_count + child_count) as u64
                + HEADER_BYTES_PER_SECOND * (viewer_count + child_count + standby_count) as u64,
            cache_bytes: feed.map_or(0, |feed| feed.window.payload_bytes()),
            fetched_bytes_per_second: rate
                * u64::from(
                    is_starting || feed.is_some_and(|feed| feed.window.payload_bytes() > 0),
                ),
            feed_count: feed.is_some_and(Feed::is_attached).into(),
            active_feed_count: is_active.into(),
            starting_feed_count: (is_starting && !is_active).into(),
            viewer_count,
            child_count,
        }
    }
}

impl Load {
    pub fn new(bandwidth_mbit: u32, cache_byte_limit: u64) -> Self {
        Self {
            capacity_bytes_per_second: convert_mbit(bandwidth_mbit),
            cache_byte_limit,
            total: Usage::default(),
            squared_rate_sum: 0,
            backlog_bytes: 0,
            cpu: CpuLoad::default(),
        }
    }

    pub fn set_limits(&mut self, bandwidth_mbit: u32, cache_byte_limit: u64) {
        self.capacity_bytes_per_second = convert_mbit(bandwidth_mbit);
        self.cache_byte_limit = cache_byte_limit;
    }

    /// Replaces one channel's share of the total.
    pub(super) fn replace_usage(&mut self, old: Usage, new: Usage) {
        self.squared_rate_sum += u128::from(new.bytes_per_second).pow(2);
        self.squared_rate_sum -= u128::from(old.bytes_per_second).pow(2);
        let total = self.total;
        self.total = Usage {
            bytes_per_second: total.bytes_per_second + new.bytes_per_second - old.bytes_per_second,
            cache_bytes: total.cache_bytes + new.cache_bytes - old.cache_bytes,
            fetched_bytes_per_second: total.fetched_bytes_per_second + new.fetched_bytes_per_second
                - old.fetched_bytes_per_second,
            feed_count: total.feed_count + new.feed_count - old.feed_count,
            active_feed_count: total.active_feed_count + new.active_feed_count
                - old.active_feed_count,
            starting_feed_count: total.starting_feed_count + new.starting_feed_count
                - old.starting_feed_count,
            viewer_count: total.viewer_count + new.viewer_count - old.viewer_count,
            child_count: total.child_count + new.child_count - old.child_count,
        };
    }

    /// Counts parts that a join or a repair sends on top of the live rate.
    pub(super) fn record_backlog(&mut self, byte_count: u64) {
        self.backlog_bytes += byte_count;
    }

    pub(super) fn decay_backlog(&mut self, elapsed: Duration) {
        self.backlog_bytes =
            self.backlog_bytes * 1000u64.saturating_sub(elapsed.as_millis() as u64) / 1000;
    }

    /// Returns whether another `rate` keeps the peaks within `percent` of the capacity.
    pub(super) fn has_room(&self, rate: u64, percent: u64) -> bool {
        self.estimate_peak() + rate <= self.get_capacity_share(percent)
    }

    /// Returns whether the CPU and the downlink can take another feed.
    pub(super) fn has_room_for_channel(&self, is_home: bool, is_requested: bool) -> bool {
        let total = &self.total;
        let work = total.count_admitted_work();
        let percent = if is_requested {
            REQUESTED_CHANNEL_PERCENT
        } else {
            NEW_CHANNEL_PERCENT
        };
        let feed_count = total.active_feed_count + total.starting_feed_count;
        let cpu_limit = if FEED_WORK * feed_count * 2 > work {
            percent
        } else {
            100
        };
        let rate = total
            .fetched_bytes_per_second
            .checked_div(feed_count as u64)
            .unwrap_or(0);
        // On average a home sends the other homes as much as it receives.
        let egress = self.estimate_egress_peak() + rate * total.starting_feed_count as u64;
        (feed_count < if is_home { MIN_FEED_COUNT } else { 2 }
            || self.cpu.extrapolate_percent(work) <= cpu_limit)
            && total.fetched_bytes_per_second + rate
                <= self.get_capacity_share(percent - INGRESS_HEADROOM_PERCENT)
            && (is_requested || egress <= self.get_capacity_share(100))
    }

    /// Returns how many feeds exceed the capacity of the CPU or of the downlink.
    pub(super) fn count_excess_feeds(&self) -> usize {
        let feed_count = self.total.active_feed_count;
        let ingress = self.total.fetched_bytes_per_second;
        let excess =
            ingress.saturating_sub(self.get_capacity_share(100 - INGRESS_HEADROOM_PERCENT));
        let egress_excess = self
            .total
            .bytes_per_second
            .saturating_sub(self.get_capacity_share(100));
        let by_bandwidth =
            (feed_count as u64 * excess.max(egress_excess)).div_ceil(ingress.max(1)) as usize;
        // A saturated CPU does not show by how much it is exceeded.
        let by_cpu = feed_count.saturating_sub(MIN_FEED_COUNT).div_ceil(4)
            * usize::from(self.cpu.is_saturated());
        by_bandwidth.max(by_cpu)
    }

    pub(super) fn forecast_cpu_percent(&self) -> u64 {
        if self.total.viewer_count < MIN_VIEWER_COUNT {
            return 0;
        }
        self.cpu.forecast_percent(self.total.count_active_work())
    }

    /// Returns [`Self::has_room`] without the backlogs, up to `MAX_BORROWED_PERCENT` of them.
    pub(super) fn has_lasting_room(&self, rate: u64, percent: u64) -> bool {
        let borrowed = self
            .backlog_bytes
            .min(self.get_capacity_share(MAX_BORROWED_PERCENT));
        self.estimate_peak() + rate <= self.get_capacity_share(percent) + borrowed
    }

    /// Returns the bytes a second by which the load and the reserve exceed `percent` of the capacity.
    pub(super) fn compute_excess(&self, percent: u64) -> u64 {
        (self.estimate_peak() + self.get_reserve()).saturating_sub(self.get_capacity_share(percent))
    }

    pub(super) fn get_reserve(&self) -> u64 {
        compute_reserve(self.capacity_bytes_per_second)
    }

    /// Returns the load up to which this relay may fill its peers, which shed above `shed_percent`.
    pub(super) fn compute_target_percent(&self, shed_percent: u64) -> u64 {
        (self.compute_excess(0) * 100 / self.capacity_bytes_per_second.max(1))
            .min(shed_percent)
            .saturating_sub(MIN_LOAD_DIFFERENCE_PERCENT)
    }

    /// Returns the bytes of stored segments that may overtake live viewers in `interval`.
    pub(super) fn compute_reader_allowance(&self, interval: Duration) -> u64 {
        let percent = READER_PERCENT * u64::from(self.compute_percent() >= MIN_STARVING_PERCENT);
        self.get_capacity_share(percent) * interval.as_millis() as u64 / 1000
    }

    /// Returns the peak load as a share of the capacity.
    pub(super) fn compute_percent(&self) -> u8 {
        (self.estimate_peak() * 100 / self.capacity_bytes_per_second.max(1))
            .try_into()
            .unwrap_or(u8::MAX)
    }

    /// Returns the load on the scarcer of bandwidth and CPU, in bytes a second.
    fn estimate_peak(&self) -> u64 {
        let cpu_percent = self.forecast_cpu_percent();
        self.estimate_egress_peak()
            .max(self.get_capacity_share(cpu_percent))
    }

    /// Channels peak independently, so a relay with many needs less headroom than one with few.
    fn estimate_egress_peak(&self) -> u64 {
        self.total.bytes_per_second
            + self.backlog_bytes
            + self.squared_rate_sum.isqrt() as u64 * RATE_DEVIATION_PERCENT / 100
    }

    /// Returns `percent` of the capacity, in bytes a second.
    pub(super) fn get_capacity_share(&self, percent: u64) -> u64 {
        self.capacity_bytes_per_second * percent / 100
    }

    /// Returns the bytes that the window of a channel of `rate` may hold. A full cache holds the
    /// same duration of each channel, since a failover reaches equally far back in all.
    pub(super) fn window_byte_limit(&self, rate: u64) -> u64 {
        if self.total.cache_bytes <= self.cache_byte_limit {
            return self.cache_byte_limit;
        }
        let duration_ms =
            self.cache_byte_limit * 1000 / self.total.fetched_bytes_per_second.max(rate).max(1);
        rate * duration_ms / 1000
    }
}

pub(super) fn get_rate(feed: Option<&Feed>) -> u64 {
    feed.and_then(|feed| feed.bytes_per_second)
        .unwrap_or(DEFAULT_BYTES_PER_SECOND)
}

/// Returns the bytes a second that balancing keeps free on a relay of `capacity` bytes a second.
pub(super) fn compute_reserve(capacity: u64) -> u64 {
    RESERVE_BYTES_PER_SECOND.min(capacity * MAX_RESERVE_PERCENT / 100)
}

/// Converts Mbit/s to bytes a second.
pub(super) fn convert_mbit(mbit: u32) -> u64 {
    u64::from(mbit) * 1_000_000 / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_cache_holds_the_same_duration_of_each_channel() {
        let mut load = Load::new(1000, 8_000_000);
        let usage = Usage {
            cache_bytes: 8_000_001,
            fetched_bytes_per_second: 1_000_000,
            feed_count: 100,
            ..Usage::default()
        };
        load.replace_usage(Usage::default(), usage);
        assert_eq!(
            [100_000, 600_000].map(|rate| load.window_byte_limit(rate)),
            [800_000, 4_800_000]
        );
    }

    #[test]
    fn urgent_subscriber_borrows_a_bounded_share_from_backlogs() {
        let mut load = Load::new(8, 0);
        load.record_backlog(1_000_000);
        assert!(!load.has_room(50_000, 100) && load.has_lasting_room(50_000, 100));
        assert!(!load.has_lasting_room(150_000, 100));
    }
}
