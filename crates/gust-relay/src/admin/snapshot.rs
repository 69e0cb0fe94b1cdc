//! A relay's state at one instant.

use std::time::Duration;

use gust_log::Advertisement;
use gust_swarm::RelayStats;
use gust_swarm::archive::{ArchiveStats, Handover};
use gust_swarm::control::{QuorumObstacle, UNKNOWN_ADDRESS};
use gust_wire::{Now, RelayHealth, Transport};

use crate::health::{HealthFacts, Problem, is_quota_exhausted};
use crate::limits::Limits;
use crate::server::TransportMetrics;
use crate::{RelayHost, RelayNode};

pub(super) struct Snapshot {
    pub advertisement: Advertisement,
    pub uptime: Duration,
    /// `None` once the certificate has expired.
    pub certificate_lifetime: Option<Duration>,
    pub problems: Vec<Problem>,
    /// `None` unless the relay has departed.
    pub handover: Option<Handover>,
    pub limits: Limits,
    pub stats: RelayStats,
    pub archive: ArchiveStats,
    pub transport: TransportMetrics,
}

impl Snapshot {
    pub fn capture<N: RelayNode>(
        host: &RelayHost<N>,
        now: Now,
        transport: TransportMetrics,
    ) -> Self {
        let (relay, status) = (host.relay(), host.status());
        let advertisement = relay.advertisement().clone();
        let (id, certificate) = (advertisement.id(), &advertisement.certificate);
        let (stats, archive, limits) = (relay.stats(), relay.archive_stats(), status.limits);
        let expiry = Duration::from_secs(certificate.expires_at_seconds);
        let mut roster = relay.records().roster().certified_relays().iter();
        let handover = relay.get_handover();
        let facts = HealthFacts {
            uptime: now.instant - status.started_at,
            is_denied: relay.records().is_denied(id),
            certificate_lifetime: (!certificate.is_expired(now.unix_ms))
                .then(|| expiry.saturating_sub(Duration::from_millis(now.unix_ms))),
            is_browser_certificate_expiring: status.browser_expiry.is_expiring(now.unix_ms),
            is_udp_unreachable: status.is_webtransport_enabled
                && !Transport::WebTransport.can_reach(&advertisement),
            is_traffic_exhausted: limits.is_traffic_exhausted(),
            is_draining: status.is_draining,
            pending_handover_count: handover.as_ref().map(Handover::count_channels),
            is_serving: relay.is_ready(now),
            has_all_broadcast_records: stats.has_all_broadcast_records,
            has_neighbour: stats.neighbour_count > 0,
            has_silent_majority: 2 * stats.silent_neighbour_count > stats.chosen_neighbour_count,
            is_clock_wrong: stats.clock_offset_ms != 0,
            is_unreachable: relay.is_unreachable(),
            lacks_address: *advertisement.address == *UNKNOWN_ADDRESS,
            is_in_minority: relay.is_in_minority(now),
            has_lost_state: relay.has_lost_state(),
            has_lost_ranks: matches!(
                relay.find_quorum_obstacle(now),
                Some(QuorumObstacle::LostRanks { .. })
            ),
            has_marker_write_failed: host.is_marker_blocked(),
            is_memory_low: limits.buffer_shares.other_percent < 100,
            has_duplicate_key: relay.has_duplicate_key(now),
            is_certificate_superseded: relay.is_certificate_superseded(),
            knows_other_relay: roster.any(|relay| relay.id() != id),
            // Expiry has made room since a failure at a higher usage.
            write_error: (status.write_failure)
                .filter(|&(_, stored_bytes)| archive.stored_bytes >= stored_bytes)
                .map(|(error, _)| error),
            is_store_blocked: host.is_record_store_blocked() || archive.has_stalled_write,
            is_quota_exhausted: is_quota_exhausted(
                archive.stored_bytes - archive.evictable_bytes,
                limits.disk_bytes,
            ),
            has_space_shortage: archive.has_space_shortage,
            missing_segment_count: archive.missing_count,
            is_at_connection_limit: transport.connections.get() >= limits.connection_count as u64,
            cpu_percent: transport.cpu_load_percent.get(),
            bandwidth_percent: stats.committed_bytes_per_second * 100
                / limits.get_bytes_per_second(),
        };
        Self {
            advertisement,
            uptime: facts.uptime,
            certificate_lifetime: facts.certificate_lifetime,
            problems: facts.list_problems(),
            handover,
            limits,
            stats,
            archive,
            transport,
        }
    }

    pub fn to_health(&self, sent_bytes_per_second: u64) -> RelayHealth {
        let labels = self
            .problems
            .iter()
            .map(|problem| problem.as_label().into());
        RelayHealth {
            problems: labels.collect(),
            capacity_bytes_per_second: self.limits.get_bytes_per_second(),
            sent_bytes_per_second,
            cpu_percent: self.transport.cpu_load_percent.get().min(100) as u8,
            viewer_count: self.stats.viewer_count as u64,
            channel_count: self.stats.channel_count as u64,
            stored_bytes: self.archive.stored_bytes + self.archive.shard_bytes,
            disk_limit_bytes: self.limits.disk_bytes,
        }
    }

    pub fn is_ready(&self) -> bool {
        !(self.problems.iter()).any(|problem| problem.prevents_readiness())
    }
}
