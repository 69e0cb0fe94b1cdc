//! A relay's commitments against its bandwidth, CPU and memory.

use std::time::Duration;

use gust_wire::Instant;

use super::cpu_load::CpuLoad;
use crate::archive::Uplink;

/// Share of the capacity up to which new viewers are admitted.
pub(super) const NEW_VIEWER_PERCENT: u64 = 97;
/// Limit on the sum of the mean rates, for any kind of subscriber. Above it a queue never drains,
/// since replies and framing take the rest.
const MAX_COMMITTED_PERCENT: u64 = 94;
/// CPU load from which connections are rationed. Each viewer that waits on one costs the others CPU time.
const NEW_CLIENT_PERCENT: u64 = 90;
/// Such a relay accepts one a second for this many viewers, which is about the rate at which they leave.
const VIEWER_SECONDS_PER_CONNECTION: usize = 128;
/// Five headers a second, with their framing.
pub(super) const HEADER_BYTES_PER_SECOND: u64 = 3000;
/// Headroom beyond any share of the capacity, so that a small relay can take six viewers at once.
const RESERVE_BYTES_PER_SECOND: u64 = 1_500_000;
/// Limit on that reserve. Bursts end within a second or two, so an urgent subscriber may also queue
/// behind this much of them.
const SLACK_PERCENT: u64 = 11;
/// Limit on the headroom for large segments. More would refuse viewers to save the others a second's delay.
const MAX_DEVIATION_PERCENT: u64 = 3;
/// Above this load, live traffic can leave nothing for the archive's readers, which come last. They
/// then get a small share of the capacity, and as much of their demand as live traffic leaves.
const MIN_STARVING_PERCENT: u8 = 85;
const READER_PERCENT: u64 = 3;
/// Limit on the share of the capacity that live viewers leave to the archive's readers.
const MAX_READ_DEMAND_PERCENT: u64 = 50;
/// A feed's signatures, hashes, announcements and writes cost about as much CPU as this many viewers.
const FEED_WORK: usize = 8;
/// With fewer viewers, or feeds as a home, a busy CPU has another cause, which refusing them would
/// not relieve.
const MIN_COUNT: usize = 16;
/// The CPU load up to which channels are added while they are most of the work. The rest is left to their viewers.
const NEW_CHANNEL_PERCENT: u64 = 78;
/// Further load for a channel that a subscriber needs. Channels alone must not reach [`NEW_CLIENT_PERCENT`].
const REQUESTED_CHANNEL_PERCENT: u64 = 7;
/// Share of each direction's bandwidth that channels may take. Their keyframes, their repair and
/// the homes that a publisher pushes to are not spread evenly.
const CHANNEL_BANDWIDTH_PERCENT: u64 = 60;

/// What one channel takes of a relay's resources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Usage {
    pub bytes_per_second: u64,
    /// By how much that is exceeded at a peak.
    pub deviation_bytes_per_second: u64,
    pub cache_bytes: u64,
    /// The rate at which parts enter the cache.
    pub fetched_bytes_per_second: u64,
    pub feed_count: usize,
    /// Feeds of a broadcast that is running or has only just ended.
    pub active_feed_count: usize,
    /// New feeds that have received nothing yet.
    pub starting_feed_count: usize,
    /// Feeds whose parts arrive, but late.
    pub delayed_feed_count: usize,
    /// Channels of which the relay is a home, and pushes to no other home.
    pub leaf_home_count: usize,
    pub viewer_count: usize,
    pub child_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Load {
    /// The configured bandwidth, in each direction.
    link_bytes_per_second: u64,
    /// The same, or what the uplink has been measured to carry if that is less.
    capacity_bytes_per_second: u64,
    uplink_limit: Option<u64>,
    cache_byte_limit: u64,
    /// The sum over all channels.
    total: Usage,
    /// The sum of the squares of the channels' deviations.
    squared_deviation_sum: u128,
    /// Bytes beyond the live rate that were sent in about the last second.
    burst_bytes: u64,
    /// What the archive's readers need of the uplink.
    read_bytes_per_second: u64,
    /// Bytes of headers and parts that were received in about the last second.
    received_bytes: u64,
    /// Viewers refused in about the last second, in thousandths.
    refusal_permille: u64,
    cpu: CpuLoad,
}

impl Usage {
    /// Returns the work that the CPU is doing now, in viewers.
    fn count_active_work(&self) -> usize {
        self.viewer_count + self.child_count + FEED_WORK * self.active_feed_count
    }
}

impl Load {
    pub fn new(bandwidth_mbit: u32, cache_byte_limit: u64) -> Self {
        let mut load = Self::default();
        load.set_limits(bandwidth_mbit, cache_byte_limit);
        load
    }

    pub fn set_limits(&mut self, bandwidth_mbit: u32, cache_byte_limit: u64) {
        self.link_bytes_per_second = convert_mbit(bandwidth_mbit);
        self.cache_byte_limit = cache_byte_limit;
        self.update_capacity();
    }

    /// Sets the bytes a second that the uplink has been measured to carry.
    pub fn set_uplink_limit(&mut self, bytes_per_second: Option<u64>) {
        self.uplink_limit = bytes_per_second;
        self.update_capacity();
    }

    fn update_capacity(&mut self) {
        self.capacity_bytes_per_second =
            (self.uplink_limit.unwrap_or(u64::MAX)).min(self.link_bytes_per_second);
    }

    /// Returns `percent` of the configured bandwidth, in bytes a second.
    fn get_link_share(&self, percent: u64) -> u64 {
        self.link_bytes_per_second * percent / 100
    }

    pub fn total(&self) -> &Usage {
        &self.total
    }

    /// Replaces one channel's share of the total.
    pub fn replace_usage(&mut self, old: Usage, new: Usage) {
        self.squared_deviation_sum += u128::from(new.deviation_bytes_per_second).pow(2);
        self.squared_deviation_sum -= u128::from(old.deviation_bytes_per_second).pow(2);
        let total = self.total;
        macro_rules! replace_fields {
            ($($field:ident),*) => { Usage { $($field: total.$field + new.$field - old.$field),* } };
        }
        self.total = replace_fields!(
            bytes_per_second,
            deviation_bytes_per_second,
            cache_bytes,
            fetched_bytes_per_second,
            feed_count,
            active_feed_count,
            starting_feed_count,
            delayed_feed_count,
            leaf_home_count,
            viewer_count,
            child_count
        );
    }

    pub fn record_cpu_load(&mut self, now: Instant, percent: u8) {
        self.cpu
            .record_utilization(now, percent, self.total.count_active_work());
    }

    /// Counts bytes that are sent on top of the live rate: backlogs, requested parts and replies.
    pub fn record_burst(&mut self, byte_count: u64) {
        self.burst_bytes += byte_count;
    }

    /// Sets the bytes a second that the archive's readers need.
    pub fn set_read_demand(&mut self, rate: u64) {
        self.read_bytes_per_second = rate.min(self.get_capacity_share(MAX_READ_DEMAND_PERCENT));
    }

    pub fn record_refusals(&mut self, viewer_count: usize) {
        self.refusal_permille += 1000 * viewer_count as u64;
    }

    /// Returns whether so many viewers wait that they would take any room that a queue makes another
    /// give up. Headroom then costs no viewer its place in the audience.
    pub fn is_demand_excessive(&self) -> bool {
        self.refusal_permille / 1000 > (self.total.viewer_count / 2).max(MIN_COUNT / 2) as u64
    }

    pub fn record_received(&mut self, byte_count: u64) {
        self.received_bytes += byte_count;
    }

    pub fn decay_counters(&mut self, elapsed: Duration) {
        for count in [
            &mut self.burst_bytes,
            &mut self.received_bytes,
            &mut self.refusal_permille,
        ] {
            *count = *count * 1000u64.saturating_sub(elapsed.as_millis() as u64) / 1000;
        }
    }

    /// Returns whether the relay's own links, or the whole network, delay its input. Faulty upstreams
    /// delay only some feeds. Call it before [`Self::decay_counters`].
    pub fn is_input_congested(&self) -> bool {
        self.is_downlink_saturated()
            || self.total.delayed_feed_count > (self.total.active_feed_count / 3).max(3)
    }

    fn is_downlink_saturated(&self) -> bool {
        self.received_bytes > self.get_link_share(100 - SLACK_PERCENT)
    }

    /// Returns whether another `rate` keeps the peaks within `percent` of the uplink, and the CPU has
    /// room. The CPU needs no further headroom: a viewer that it refuses costs a feed elsewhere.
    pub fn has_room(&self, rate: u64, percent: u64) -> bool {
        self.has_bandwidth(rate)
            && self.estimate_egress_peak() + rate <= self.get_capacity_share(percent)
            && self.forecast_cpu_percent() < percent.max(NEW_VIEWER_PERCENT)
    }

    /// Returns the new clients a second that a relay without spare CPU time accepts: as many as replace those that leave.
    pub fn get_client_rate(&self) -> Option<u64> {
        (self.forecast_cpu_percent() >= NEW_CLIENT_PERCENT).then(|| {
            self.total
                .viewer_count
                .div_ceil(VIEWER_SECONDS_PER_CONNECTION) as u64
        })
    }

    /// Returns whether the uplink can sustain another `rate`, whatever the peaks and the CPU.
    pub fn has_bandwidth(&self, rate: u64) -> bool {
        // A publisher may move its push to any home, which must then feed another.
        let reserve = self.compute_mean_feed_rate() * u64::from(self.total.leaf_home_count > 0);
        self.total.bytes_per_second + reserve + rate
            <= self.get_capacity_share(MAX_COMMITTED_PERCENT)
    }

    /// Returns the same without the bursts, up to `SLACK_PERCENT` of them.
    pub fn has_lasting_room(&self, rate: u64, percent: u64) -> bool {
        let borrowed = self.burst_bytes * 100 / self.capacity_bytes_per_second.max(1);
        self.has_room(rate, percent + borrowed.min(SLACK_PERCENT))
    }

    /// Returns whether the CPU and the links can take another feed. It `is_requested` if a subscriber
    /// needs it, or other homes have admitted it.
    pub fn has_room_for_channel(&self, is_home: bool, is_requested: bool) -> bool {
        let total = &self.total;
        let feed_count = total.active_feed_count + total.starting_feed_count;
        let work = total.count_active_work() + FEED_WORK * total.starting_feed_count;
        let extra_percent = u64::from(is_requested) * REQUESTED_CHANNEL_PERCENT;
        let cpu_limit = if FEED_WORK * feed_count * 2 > work {
            NEW_CHANNEL_PERCENT + extra_percent
        } else {
            100
        };
        let rate = self.compute_mean_feed_rate();
        // On average a home sends the other homes as much as it receives.
        let egress = self.estimate_egress_peak() + rate * total.starting_feed_count as u64;
        let min_count = match is_home {
            true if self.cpu.extrapolate_percent(total.count_active_work())
                < NEW_CHANNEL_PERCENT =>
            {
                MIN_COUNT
            }
            true => MIN_COUNT / 4,
            false => 2,
        };
        let egress_limit = if total.child_count > total.viewer_count {
            CHANNEL_BANDWIDTH_PERCENT
        } else {
            100
        };
        (feed_count < min_count || self.cpu.extrapolate_percent(work) <= cpu_limit)
            && total.fetched_bytes_per_second + rate
                <= self.get_link_share(CHANNEL_BANDWIDTH_PERCENT + extra_percent)
            && !self.is_downlink_saturated()
            && (is_requested || egress <= self.get_link_share(egress_limit))
    }

    /// Returns how many feeds exceed the capacity of the CPU or of the links.
    pub fn count_excess_feeds(&self) -> usize {
        let (feed_count, ingress) = (
            self.total.active_feed_count,
            self.total.fetched_bytes_per_second,
        );
        let limit = self.get_link_share(CHANNEL_BANDWIDTH_PERCENT.midpoint(100));
        let egress = self.total.bytes_per_second
            * u64::from(self.total.child_count > self.total.viewer_count);
        let excess = ingress.max(egress).saturating_sub(limit);
        let by_bandwidth = (feed_count as u64 * excess).div_ceil(ingress.max(1)) as usize;
        // A saturated CPU or downlink does not show by how much it is exceeded.
        let by_cpu = feed_count.saturating_sub(MIN_COUNT / 4).div_ceil(5)
            * usize::from(self.cpu.is_saturated());
        let is_downlink_scarce = self.is_downlink_saturated()
            && ingress > self.get_link_share(CHANNEL_BANDWIDTH_PERCENT * 3 / 4);
        by_bandwidth
            .max(by_cpu)
            .max(feed_count.div_ceil(8) * usize::from(is_downlink_scarce))
    }

    /// See [`CpuLoad::is_scarce`].
    pub fn is_cpu_scarce(&self) -> bool {
        self.cpu.is_scarce()
    }

    pub fn forecast_cpu_percent(&self) -> u64 {
        if self.total.viewer_count < MIN_COUNT {
            return 0;
        }
        self.cpu.forecast_percent(self.total.count_active_work())
    }

    /// Returns the bytes a second by which the load and the reserve exceed `percent` of the capacity.
    pub fn compute_excess(&self, percent: u64) -> u64 {
        (self.estimate_peak() + self.get_reserve()).saturating_sub(self.get_capacity_share(percent))
    }

    pub fn get_reserve(&self) -> u64 {
        compute_reserve(self.capacity_bytes_per_second)
    }

    /// Returns the load up to which this relay may fill its peers, which shed above `shed_percent`.
    /// They stay less busy than it, so that viewers do not move back.
    pub fn compute_target_percent(&self, shed_percent: u64) -> u64 {
        (self.compute_excess(0) * 100 / self.capacity_bytes_per_second.max(1))
            .min(shed_percent)
            .saturating_sub(1)
    }

    /// Returns the bytes a second that the archive may download.
    pub fn compute_spare_downlink(&self) -> u64 {
        let spare = self
            .get_link_share(CHANNEL_BANDWIDTH_PERCENT.midpoint(100))
            .saturating_sub(self.total.fetched_bytes_per_second);
        spare.max(self.get_link_share(2 * READER_PERCENT))
    }

    /// Returns what is left for the archive's readers in `interval`.
    pub fn compute_reader_allowance(&self, interval: Duration) -> Uplink {
        let live_rate = self.total.bytes_per_second + self.burst_bytes;
        let spare_rate = (self.get_capacity_share(MAX_COMMITTED_PERCENT)).saturating_sub(live_rate);
        let rate =
            self.get_capacity_share(READER_PERCENT) + self.read_bytes_per_second.min(spare_rate);
        let byte_count = rate * interval.as_millis() as u64 / 1000;
        // A relay without live capacity has no allowance to wait for, and must still hand its video over.
        if byte_count > 0 && live_rate >= self.get_capacity_share(MAX_COMMITTED_PERCENT) {
            Uplink::Full(byte_count)
        } else if byte_count > 0 && self.compute_percent() >= MIN_STARVING_PERCENT {
            Uplink::Scarce(byte_count)
        } else {
            Uplink::Spare
        }
    }

    /// Returns the peak load as a share of the capacity.
    pub fn compute_percent(&self) -> u8 {
        (self.estimate_peak() * 100 / self.capacity_bytes_per_second.max(1))
            .try_into()
            .unwrap_or(u8::MAX)
    }

    /// Returns `percent` of the capacity, in bytes a second.
    pub fn get_capacity_share(&self, percent: u64) -> u64 {
        self.capacity_bytes_per_second * percent / 100
    }

    /// Returns the bytes that the window of a channel of `rate` may hold. A full cache holds the
    /// same duration of each channel, since a failover reaches equally far back in all.
    pub fn get_window_byte_limit(&self, rate: u64) -> u64 {
        if self.total.cache_bytes <= self.cache_byte_limit {
            return self.cache_byte_limit;
        }
        let duration_ms =
            self.cache_byte_limit * 1000 / self.total.fetched_bytes_per_second.max(rate).max(1);
        rate * duration_ms / 1000
    }

    fn compute_mean_feed_rate(&self) -> u64 {
        let feed_count = self.total.active_feed_count + self.total.starting_feed_count;
        self.total.fetched_bytes_per_second / feed_count.max(1) as u64
    }

    /// Returns the load on the scarcer of bandwidth and CPU, in bytes a second.
    fn estimate_peak(&self) -> u64 {
        self.estimate_egress_peak()
            .max(self.get_capacity_share(self.forecast_cpu_percent()))
    }

    /// Channels peak independently, so a relay with many needs less headroom than one with few.
    fn estimate_egress_peak(&self) -> u64 {
        let deviation = self.squared_deviation_sum.isqrt() as u64;
        let max_deviation =
            RESERVE_BYTES_PER_SECOND.max(self.get_capacity_share(MAX_DEVIATION_PERCENT));
        let rate = self.total.bytes_per_second + self.read_bytes_per_second;
        rate + self.burst_bytes + deviation.min(max_deviation)
    }
}

/// Returns the bytes a second that balancing keeps free on a relay of `capacity` bytes a second.
pub(super) fn compute_reserve(capacity: u64) -> u64 {
    RESERVE_BYTES_PER_SECOND.min(capacity * SLACK_PERCENT / 100)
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
            [100_000, 600_000].map(|rate| load.get_window_byte_limit(rate)),
            [800_000, 4_800_000]
        );
    }

    #[test]
    fn urgent_subscriber_borrows_a_bounded_share_from_backlogs() {
        let mut load = Load::new(8, 0);
        load.record_burst(1_000_000);
        assert!(!load.has_room(50_000, 100) && load.has_lasting_room(50_000, 100));
        assert!(!load.has_lasting_room(150_000, 100));
    }
}
