//! The list of a relay's metrics, and their Prometheus text format.

use super::Snapshot;

pub(super) struct Metric {
    /// Without the `gust_` prefix. A name that ends in `_total` is a counter; any other, a gauge.
    pub name: &'static str,
    pub help: &'static str,
    /// Each value with its `reason` label, if the metric has one.
    pub samples: Vec<(Option<&'static str>, u64)>,
}

/// Lists every metric.
#[rustfmt::skip]
pub(super) fn list_metrics(snapshot: &Snapshot) -> Vec<Metric> {
    let Snapshot { advertisement, is_ready, stats, archive, transport, .. } = snapshot;
    let plain = [
        ("ready", "Whether the relay is synchronized and not draining", u64::from(*is_ready)),
        ("viewers", "Viewers that receive payloads", stats.viewer_count as u64),
        ("child_relays", "Relay subscriptions that receive payloads", stats.child_count as u64),
        ("channels", "Channels carried", stats.channel_count as u64),
        ("connections", "Open connections", transport.connections.get()),
        ("roster_relays", "Relays in the roster", stats.roster_size as u64),
        ("neighbours", "Established control overlay links", stats.neighbour_count as u64),
        ("control_records", "Control records held", stats.record_count as u64),
        ("cache_bytes", "Live payload in memory", stats.cache_bytes),
        ("stored_channels", "Channels with a stored segment", archive.channel_count),
        ("stored_segments", "Segments stored", archive.segment_count),
        ("stored_bytes", "Size of the stored segments", archive.stored_bytes),
        ("committed_bytes_per_second", "Egress that current subscriptions need", stats.committed_bytes_per_second),
        ("cpu_load_percent", "Recent share of time that established connections took", transport.cpu_load_percent.get()),
        ("certificate_expiry_timestamp_seconds", "Expiry of the relay certificate", advertisement.certificate.expires_at_seconds),
        ("sent_bytes_total", "Data written to sockets", transport.sent_bytes.get()),
        ("received_bytes_total", "Data read from sockets", transport.received_bytes.get()),
        ("socket_writes_total", "Socket write calls", transport.writes.get()),
        ("received_messages_total", "Messages received", transport.received_messages.get()),
        ("handshakes_total", "Handshakes completed", transport.handshakes.get()),
        ("overflows_total", "Media queues dropped for slow peers", transport.overflows.get()),
        ("parts_total", "Distinct parts verified", stats.parts_total),
        ("payload_bytes_total", "Payload of distinct parts", stats.payload_bytes_total),
        ("duplicate_bytes_total", "Payload received more than once", stats.duplicate_bytes_total),
        ("referrals_total", "Subscriptions referred because the channel is not carried", stats.referrals_total),
        ("refusals_total", "Subscriptions referred for lack of capacity", stats.refusals_total),
        ("regroups_total", "Viewers advised to move to another relay", stats.regroups_total),
        ("failovers_total", "Changes of a push upstream", stats.failovers_total),
        ("conflicts_total", "Conflict proofs constructed", stats.conflicts_total),
        ("receipts_total", "Storage receipts signed", archive.receipt_count),
        ("storage_refusals_total", "Segments refused, or lost to a failed write", archive.refusal_count),
        ("repaired_segments_total", "Segments stored by repair", archive.repaired_count),
        ("served_segments_total", "Stored segments sent", archive.served_count),
        ("corrupt_segments_total", "Stored segments found corrupt", archive.corrupt_count),
        ("failed_audits_total", "Storage audits that another relay failed", archive.failed_audit_count),
        ("rate_limited_messages_total", "Messages dropped by a rate limit", stats.rate_limited_total),
    ];
    let by_reason = [
        ("rejections_total", "Messages rejected", stats.rejections_total.clone()),
        ("closed_connections_total", "Connections ended", transport.closed_connections.get()),
        ("refused_connections_total", "Connections refused", transport.refused_connections.get()),
    ];
    let plain = plain.map(|(name, help, value)| Metric { name, help, samples: vec![(None, value)] });
    let by_reason = by_reason.map(|(name, help, counts)| {
        let samples = counts.into_iter().map(|(reason, count)| (Some(reason), count)).collect();
        Metric { name, help, samples }
    });
    plain.into_iter().chain(by_reason).collect()
}

/// All text in the output is constant, so nothing needs escaping.
pub(super) fn render_metrics(snapshot: &Snapshot) -> String {
    let mut text = String::new();
    for Metric {
        name,
        help,
        samples,
    } in list_metrics(snapshot)
    {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        text += &format!("# HELP gust_{name} {help}.\n# TYPE gust_{name} {kind}\n");
        for (reason, value) in samples {
            let labels = reason
                .map(|reason| format!("{{reason=\"{reason}\"}}"))
                .unwrap_or_default();
            text += &format!("gust_{name}{labels} {value}\n");
        }
    }
    text
}
