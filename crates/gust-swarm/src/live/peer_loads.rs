//! What a relay knows first-hand of its upstreams: whether they deliver, and how busy they are.

use std::sync::Arc;
use std::time::Duration;

use gust_log::{Advertisement, MAX_RANK_WEIGHT_MBIT, RelayId};
use gust_wire::Instant;
use rustc_hash::FxHashMap;

use super::load::{Load, NEW_VIEWER_PERCENT, compute_reserve, convert_mbit};
use super::placement::MAX_WEIGHT_FACTOR;

/// Loads below this are not reported.
const MIN_REPORTED_PERCENT: u8 = 40;
/// In a draw from the ranks, lower loads count as this. Otherwise a malicious relay, which its
/// viewers leave, would attract the most referrals.
const MIN_DRAWN_PERCENT: u64 = 65;
const REPORT_LIFETIME: Duration = Duration::from_secs(6);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A change by this much, and by a third of the headroom, is reported within a second. More often, the
/// noise of a busy CPU would become a seventh of all messages.
const SIGNIFICANT_PERCENT: u8 = 3;
/// A peer counts as delivering for this long after its last prompt announcement.
const SERVICE_LIFETIME: Duration = Duration::from_millis(1200);
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// A relay sheds viewers once it has used its peers' mean headroom divided by this.
const SHED_MARGIN_DIVISOR: u64 = 4;
/// Below this load no relay sheds viewers, since no queue forms.
const MIN_SHED_PERCENT: u64 = 60;
/// Above this load a relay sheds viewers whatever its peers' mean, to keep room for newcomers.
const MAX_SHED_PERCENT: u64 = NEW_VIEWER_PERCENT - 3;

/// A relay speaks only for itself. A false report can send viewers away from it, or attract a
/// bounded share for as long as it delivers.
#[derive(Debug, Default)]
pub(super) struct PeerLoads {
    peers: FxHashMap<RelayId, PeerLoad>,
    /// The mean load of the peers that deliver, weighted by capacity.
    level_percent: u64,
    /// Since when that mean has left no room for new viewers.
    full_since: Option<Instant>,
    /// The sum of those peers' loads in each failure domain, and their number.
    domain_loads: FxHashMap<Arc<str>, (u64, u64)>,
    own_report: (u8, Instant),
}

#[derive(Debug, Default)]
struct PeerLoad {
    report: Option<(u8, Instant)>,
    /// When it last announced a part promptly, in any channel.
    served_at: Option<Instant>,
    domain: Arc<str>,
    capacity_bytes_per_second: u64,
    proximity_factor: u64,
}

impl PeerLoads {
    pub fn record_report(&mut self, now: Instant, relay: RelayId, percent: u8) {
        self.peers.entry(relay).or_default().report = Some((percent, now));
    }

    /// Returns this relay's load if a report is due.
    pub fn poll_report(&mut self, now: Instant, load: &Load) -> Option<u8> {
        let (percent, (reported_percent, reported_at)) = (load.compute_percent(), self.own_report);
        let is_significant = percent.abs_diff(reported_percent)
            >= SIGNIFICANT_PERCENT.max(100u8.saturating_sub(percent.max(reported_percent)) / 3);
        let is_due = now - reported_at >= REPORT_INTERVAL / if is_significant { 5 } else { 1 };
        (is_due && percent.max(reported_percent) > MIN_REPORTED_PERCENT).then(|| {
            self.own_report = (percent, now);
            percent
        })
    }

    /// Returns the report that a newly connected relay has missed.
    pub fn get_own_report(&self) -> Option<u8> {
        Some(self.own_report.0).filter(|&percent| percent > MIN_REPORTED_PERCENT)
    }

    /// Records that `relay` is a prompt upstream of some channel.
    pub fn record_service(&mut self, now: Instant, relay: &Advertisement, proximity_factor: u64) {
        let peer = self.peers.entry(relay.id()).or_default();
        if peer.served_at.replace(now).is_none() {
            peer.domain = relay.domain().clone();
        }
        peer.capacity_bytes_per_second = convert_mbit(relay.weight_mbit())
            .min(convert_mbit(MAX_RANK_WEIGHT_MBIT) * MAX_WEIGHT_FACTOR);
        peer.proximity_factor = proximity_factor;
    }

    /// Recomputes the peers' mean load, and removes the peers of which nothing is known any more.
    pub fn update_level(&mut self, now: Instant) {
        self.peers.retain(|_, peer| {
            peer.is_serving(now) || peer.get_percent(now) > MIN_REPORTED_PERCENT.into()
        });
        self.domain_loads.clear();
        let (mut weighted_sum, mut capacity) = (0, 0);
        for peer in self.peers.values().filter(|peer| peer.is_serving(now)) {
            weighted_sum += peer.capacity_bytes_per_second * peer.get_percent(now).min(100);
            capacity += peer.capacity_bytes_per_second;
            let (sum, count) = self.domain_loads.entry(peer.domain.clone()).or_default();
            (*sum, *count) = (*sum + peer.get_percent(now).min(100), *count + 1);
        }
        self.level_percent = weighted_sum
            .checked_div(capacity)
            .unwrap_or(MAX_SHED_PERCENT);
        self.full_since = (capacity > 0 && self.level_percent >= NEW_VIEWER_PERCENT)
            .then(|| self.full_since.unwrap_or(now));
    }

    /// Returns whether the peers have been full for longer than the backlogs of a failure last.
    pub fn is_network_overloaded(&self, now: Instant) -> bool {
        self.full_since
            .is_some_and(|since| now - since >= OVERLOAD_DURATION)
    }

    /// Returns whether the peers have too little room to take this relay's viewers.
    pub fn is_network_busy(&self) -> bool {
        self.level_percent > MIN_DRAWN_PERCENT
    }

    /// Returns the load above which this relay sheds viewers.
    pub fn get_shed_percent(&self) -> u64 {
        (self.level_percent + (100 - self.level_percent).div_ceil(SHED_MARGIN_DIVISOR))
            .clamp(MIN_SHED_PERCENT, MAX_SHED_PERCENT)
    }

    /// Returns the share of its capacity that `relay` can still give to new viewers. An unknown relay
    /// is judged by the peers in its failure domain, which alone cannot exclude it.
    pub fn estimate_spare_percent(&self, now: Instant, relay: &Advertisement) -> u64 {
        let percent = match self.peers.get(&relay.id()) {
            Some(peer) if peer.is_serving(now) => peer.get_percent(now),
            peer => {
                let (sum, count) = self.domain_loads.get(relay.domain()).unwrap_or(&(0, 0));
                ((sum + self.level_percent) / (count + 1))
                    .min(NEW_VIEWER_PERCENT - 1)
                    .max(peer.map_or(0, |peer| peer.get_percent(now)))
            }
        };
        NEW_VIEWER_PERCENT.saturating_sub(percent.max(MIN_DRAWN_PERCENT))
    }

    /// Returns the bytes a second that bring `relay` to a load of `percent`, if it delivers.
    pub fn estimate_spare(&self, now: Instant, relay: RelayId, percent: u64) -> Option<u64> {
        self.peers.get(&relay)?.estimate_spare(now, percent)
    }

    /// Returns the peers that deliver and have `min_spare` bytes a second below a load of
    /// `percent`, each with a weight for a random choice.
    pub fn weigh_peers(
        &self,
        now: Instant,
        percent: u64,
        min_spare: u64,
    ) -> impl Iterator<Item = (u64, RelayId)> {
        self.peers.iter().filter_map(move |(&id, peer)| {
            let spare = peer.estimate_spare(now, percent)?;
            (spare >= min_spare).then_some((spare * peer.proximity_factor, id))
        })
    }
}

impl PeerLoad {
    fn is_serving(&self, now: Instant) -> bool {
        self.served_at
            .is_some_and(|served_at| now - served_at < SERVICE_LIFETIME)
    }

    fn get_percent(&self, now: Instant) -> u64 {
        let report = self
            .report
            .filter(|&(_, received_at)| now - received_at < REPORT_LIFETIME);
        report
            .map_or(0, |(percent, _)| percent)
            .max(MIN_REPORTED_PERCENT)
            .into()
    }

    fn estimate_spare(&self, now: Instant, percent: u64) -> Option<u64> {
        let capacity = self.capacity_bytes_per_second;
        let spare = capacity * percent.saturating_sub(self.get_percent(now)) / 100;
        self.is_serving(now)
            .then(|| spare.saturating_sub(compute_reserve(capacity)))
    }
}
