//! What is wrong with a running relay, in the words of `/readyz`, the log and the status page.

use std::time::Duration;

use gust_swarm::MIN_CLOCK_OFFSET_MS;
use gust_swarm::archive::DiskError;

use super::config::BYTES_PER_MB;

pub(super) const SECONDS_PER_DAY: u64 = 86_400;
/// An authority signs offline, so a renewal needs notice.
pub(super) const CERTIFICATE_WARNING_DAYS: u64 = 30;
/// ACME clients renew well before this. A certificate that lasts only days is late in the last sixth of its validity.
pub(super) const BROWSER_CERTIFICATE_WARNING_DAYS: u64 = 7;
/// A relay that has no neighbour this long after its start is no longer merely starting.
const START_UP_TIME: Duration = Duration::from_secs(5);
/// Holds a segment at the highest bitrate.
pub(super) const MIN_FREE_BYTES: u64 = 4 * BYTES_PER_MB;
/// Admission refuses new viewers from about these loads.
const FULL_CPU_PERCENT: u64 = 80;
const FULL_BANDWIDTH_PERCENT: u64 = 90;

/// A condition that an operator should know of, most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Problem {
    #[error(
        "the network's authority has denied this relay; only `gust network deny --undo` readmits it"
    )]
    Denied,
    #[error("the certificate has expired; replace the file with a renewed one")]
    Expired,
    #[error("leaving: handing its saved video to other relays; keep it running")]
    Leaving,
    #[error("has left the network and handed its video over; stop it, or restart it to join again")]
    Departed,
    #[error("cut off from every other relay, so it misses revocations; run `gust relay doctor`")]
    CutOff,
    #[error(
        "other relays cannot dial its advertised address, so its ranks lapse; check public_address, the firewall and port forwarding"
    )]
    Unreachable,
    #[error("draining: handing its peers to other relays")]
    Draining,
    #[error("synchronizing control records or broadcast records")]
    Synchronizing,
    #[error(
        "hears renewals from half or fewer of the network's relays, so it cannot confirm which shows exist; check the clock, and look for a partition or an outage"
    )]
    Minority,
    #[error(
        "its data directory is empty or old, and it has found no relay that has the network's state, so it cannot confirm which shows exist; look for a partition, or if no relay has that state, delete the marker file beside each key and restart"
    )]
    StateLost,
    #[error(
        "most of the first 20 relays of some channels lapsed together, so it cannot confirm their shows for four hours; bring those relays back, or have the authority deny those that are gone"
    )]
    RanksLost,
    #[error(
        "most of its neighbours do not answer, so saves and reads may fail; look for a partition or an outage"
    )]
    NeighboursSilent,
    #[error(
        "its clock differs from those of its neighbours by {} s or more, and beyond 5 minutes it loses its ranks; enable NTP",
        MIN_CLOCK_OFFSET_MS / 1000
    )]
    ClockWrong,
    #[error("storage is full, so it saves no new segment; raise limits.disk_mb or free disk space")]
    StorageFull,
    #[error(
        "writes to the data directory fail or hang, so its receipts do not count, or it saves no new segment or revocation; check the disk and the files' owner"
    )]
    StorageFailed,
    #[error(
        "no space for all shards and copies beyond the fifth, which protect saved video from colluders; raise limits.disk_mb or free disk space"
    )]
    StorageLow,
    #[error(
        "cannot write its marker file or the traffic credit beside it, so it would not detect a lost data directory, or saves up no credit; set `marker` to a writable path outside that directory"
    )]
    MarkerFailed,
    #[error(
        "memory is nearly used up, so its buffers, cache and connections are cut; raise limits.memory_mb"
    )]
    MemoryLow,
    #[error("another relay runs with the same key, so peers find only one of them; stop the other")]
    DuplicateKey,
    #[error(
        "the certificate file is ignored, because the authority has since changed its domain; ask for `gust network certify --domain`"
    )]
    CertificateSuperseded,
    #[error(
        "still downloading segments that it should hold; erase no other relay's disk until it is done"
    )]
    Rebuilding,
    #[error("at capacity, so it refers new viewers to other relays")]
    AtCapacity,
    #[error("the certificate expires within {CERTIFICATE_WARNING_DAYS} days; have it renewed")]
    CertificateExpiring,
    #[error(
        "the browser certificate is missing, has expired, or is overdue for renewal; check its order or renewal in the log"
    )]
    BrowserCertificateExpiring,
    #[error(
        "no browser can reach it, because UDP does not arrive at its port; open or forward that port for UDP too, or set browser.webtransport = false"
    )]
    UdpUnreachable,
    #[error(
        "its traffic credit is spent, so it takes no viewers or new video until some has built up; raise limits.monthly_traffic_gb if this lasts"
    )]
    TrafficExhausted,
}

impl Problem {
    pub const ALL: [Self; 26] = [
        Self::Denied,
        Self::Expired,
        Self::Leaving,
        Self::Departed,
        Self::CutOff,
        Self::Unreachable,
        Self::Draining,
        Self::Synchronizing,
        Self::Minority,
        Self::StateLost,
        Self::RanksLost,
        Self::NeighboursSilent,
        Self::ClockWrong,
        Self::StorageFull,
        Self::StorageFailed,
        Self::StorageLow,
        Self::MarkerFailed,
        Self::MemoryLow,
        Self::DuplicateKey,
        Self::CertificateSuperseded,
        Self::Rebuilding,
        Self::AtCapacity,
        Self::CertificateExpiring,
        Self::BrowserCertificateExpiring,
        Self::UdpUnreachable,
        Self::TrafficExhausted,
    ];

    /// Returns the name in metrics and in the body of `/readyz`.
    pub fn as_label(self) -> &'static str {
        match self {
            Self::Denied => "denied",
            Self::Expired => "expired",
            Self::Leaving => "leaving",
            Self::Departed => "departed",
            Self::CutOff => "cut_off",
            Self::Unreachable => "unreachable",
            Self::Draining => "draining",
            Self::Synchronizing => "synchronizing",
            Self::Minority => "minority",
            Self::StateLost => "state_lost",
            Self::RanksLost => "ranks_lost",
            Self::NeighboursSilent => "neighbours_silent",
            Self::ClockWrong => "clock_wrong",
            Self::StorageFull => "storage_full",
            Self::StorageFailed => "storage_failed",
            Self::StorageLow => "storage_low",
            Self::MarkerFailed => "marker_failed",
            Self::MemoryLow => "memory_low",
            Self::DuplicateKey => "duplicate_key",
            Self::CertificateSuperseded => "certificate_superseded",
            Self::Rebuilding => "rebuilding",
            Self::AtCapacity => "at_capacity",
            Self::CertificateExpiring => "certificate_expiring",
            Self::BrowserCertificateExpiring => "browser_certificate_expiring",
            Self::UdpUnreachable => "udp_unreachable",
            Self::TrafficExhausted => "traffic_exhausted",
        }
    }

    /// Returns whether the `body` of `/readyz` lists the problem.
    pub fn is_listed_in(self, body: &str) -> bool {
        body.contains(&format!("\n{}: ", self.as_label()))
    }

    /// Returns whether viewers should stay away. A full disk stops saving, never the live stream.
    pub fn prevents_readiness(self) -> bool {
        self as usize <= Self::Synchronizing as usize
    }

    /// Returns whether the condition is part of normal operation.
    pub fn is_routine(self) -> bool {
        matches!(
            self,
            Self::Leaving
                | Self::Departed
                | Self::Draining
                | Self::Synchronizing
                | Self::Rebuilding
                | Self::AtCapacity
        )
    }
}

/// The facts from which a relay's problems follow.
pub(super) struct HealthFacts {
    pub uptime: Duration,
    pub is_denied: bool,
    /// `None` once the certificate has expired.
    pub certificate_lifetime: Option<Duration>,
    pub is_browser_certificate_expiring: bool,
    /// WebTransport is the only transport for browsers, and is not advertised.
    pub is_udp_unreachable: bool,
    pub is_traffic_exhausted: bool,
    pub is_draining: bool,
    /// `None` unless the relay has departed.
    pub pending_handover_count: Option<usize>,
    pub is_serving: bool,
    pub has_all_broadcast_records: bool,
    pub has_neighbour: bool,
    /// Over half of the neighbours that the relay has chosen do not answer.
    pub has_silent_majority: bool,
    pub is_clock_wrong: bool,
    pub is_unreachable: bool,
    /// The relay learns its address, and no neighbour has reported it yet.
    pub lacks_address: bool,
    pub is_in_minority: bool,
    pub has_lost_state: bool,
    pub has_lost_ranks: bool,
    pub has_marker_write_failed: bool,
    pub is_memory_low: bool,
    pub has_duplicate_key: bool,
    pub is_certificate_superseded: bool,
    pub knows_other_relay: bool,
    pub write_error: Option<DiskError>,
    /// Control or broadcast records cannot be written, or a save hangs.
    pub is_store_blocked: bool,
    pub is_quota_exhausted: bool,
    pub has_space_shortage: bool,
    pub missing_segment_count: u64,
    pub is_at_connection_limit: bool,
    pub cpu_percent: u64,
    pub bandwidth_percent: u64,
}

impl HealthFacts {
    pub fn list_problems(&self) -> Vec<Problem> {
        let is_member = !self.is_denied
            && self.certificate_lifetime.is_some()
            && self.pending_handover_count.is_none();
        let is_synchronizing = !self.is_serving && !self.is_draining;
        let is_cut_off = !self.has_neighbour
            && (self.knows_other_relay || is_synchronizing)
            && self.uptime > START_UP_TIME;
        let is_without_quorum =
            is_member && !is_cut_off && self.is_in_minority && self.uptime > START_UP_TIME;
        // Without a source for its lost state, the catch-up would never end.
        let awaits_records =
            !self.has_all_broadcast_records && !self.has_lost_state && !self.is_draining;
        let is_full = self.is_quota_exhausted || self.write_error == Some(DiskError::Full);
        let is_present = |problem: &Problem| match problem {
            Problem::Denied => self.is_denied,
            Problem::Expired => self.certificate_lifetime.is_none(),
            Problem::Leaving => self.pending_handover_count > Some(0),
            Problem::Departed => self.pending_handover_count == Some(0),
            Problem::CutOff => is_member && is_cut_off,
            Problem::Unreachable => {
                let lacks_address = self.lacks_address && self.uptime > START_UP_TIME;
                is_member && !is_cut_off && (self.is_unreachable || lacks_address)
            }
            Problem::TrafficExhausted => self.is_traffic_exhausted,
            Problem::UdpUnreachable => self.is_udp_unreachable,
            Problem::Draining => self.is_draining,
            Problem::Minority => is_without_quorum && !self.has_lost_state,
            Problem::StateLost => is_without_quorum && self.has_lost_state,
            Problem::RanksLost => is_member && self.has_lost_ranks,
            Problem::NeighboursSilent => {
                is_member
                    && self.has_silent_majority
                    && self.has_neighbour
                    && self.uptime > START_UP_TIME
            }
            Problem::ClockWrong => self.is_clock_wrong,
            Problem::MarkerFailed => self.has_marker_write_failed,
            Problem::Synchronizing => {
                is_member && (is_synchronizing || awaits_records) && !is_cut_off
            }
            Problem::StorageFull => is_full,
            Problem::StorageLow => self.has_space_shortage && !is_full,
            Problem::StorageFailed => {
                self.is_store_blocked || self.write_error == Some(DiskError::Io)
            }
            Problem::MemoryLow => self.is_memory_low,
            Problem::DuplicateKey => self.has_duplicate_key,
            Problem::CertificateSuperseded => self.is_certificate_superseded,
            Problem::Rebuilding => self.missing_segment_count > 0,
            Problem::AtCapacity => {
                self.is_at_connection_limit
                    || self.cpu_percent >= FULL_CPU_PERCENT
                    || self.bandwidth_percent >= FULL_BANDWIDTH_PERCENT
            }
            Problem::CertificateExpiring => self.certificate_lifetime.is_some_and(|lifetime| {
                lifetime.as_secs() < CERTIFICATE_WARNING_DAYS * SECONDS_PER_DAY
            }),
            Problem::BrowserCertificateExpiring => self.is_browser_certificate_expiring,
        };
        Problem::ALL.into_iter().filter(is_present).collect()
    }
}

/// Returns whether a store that holds `used_bytes` has no room for another segment.
pub(super) fn is_quota_exhausted(used_bytes: u64, quota_bytes: u64) -> bool {
    let required_bytes = MIN_FREE_BYTES.min(quota_bytes / 2).max(quota_bytes / 100);
    used_bytes + required_bytes > quota_bytes
}
