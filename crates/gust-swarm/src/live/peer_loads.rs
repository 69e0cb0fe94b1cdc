//! The load that linked relays report, which steers referrals.

use std::time::Duration;

use gust_log::RelayId;
use gust_wire::Instant;
use rustc_hash::FxHashMap;

use super::admission::NEW_VIEWER_PERCENT;
use super::load::Load;

/// Loads below this are not reported, and are all treated alike. Otherwise a malicious relay,
/// which its viewers leave, would attract the most referrals.
const MIN_REPORTED_PERCENT: u8 = 65;
const REPORT_LIFETIME: Duration = Duration::from_secs(6);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A rise by this much is reported at once.
const SIGNIFICANT_PERCENT: u8 = 6;

/// A relay speaks only for itself, so a false report can only send viewers away from it.
#[derive(Debug, Default)]
pub(crate) struct PeerLoads {
    reports: FxHashMap<RelayId, (u8, Instant)>,
    own_report: (u8, Instant),
}

impl PeerLoads {
    pub fn record_report(&mut self, now: Instant, relay: RelayId, percent: u8) {
        self.reports.insert(relay, (percent, now));
    }

    /// Returns this relay's load if a report is due.
    pub fn poll_report(&mut self, now: Instant, load: &Load) -> Option<u8> {
        let (percent, (reported_percent, reported_at)) = (load.compute_percent(), self.own_report);
        let is_due = now - reported_at >= REPORT_INTERVAL
            || percent.saturating_sub(reported_percent) >= SIGNIFICANT_PERCENT;
        (is_due && percent > MIN_REPORTED_PERCENT).then(|| {
            self.own_report = (percent, now);
            percent
        })
    }

    /// Returns the share of its capacity that `relay` can still give to new viewers.
    pub(super) fn estimate_spare_percent(&self, now: Instant, relay: RelayId) -> u64 {
        let report = self
            .reports
            .get(&relay)
            .filter(|(_, received_at)| now - *received_at < REPORT_LIFETIME);
        let percent = report
            .map_or(0, |&(percent, _)| percent)
            .max(MIN_REPORTED_PERCENT);
        NEW_VIEWER_PERCENT.saturating_sub(percent.into())
    }
}
