//! The list of a relay's metrics, and their Prometheus text format.

use super::{Monitor, Snapshot};
use crate::health::Problem;
use crate::schedule::CpuClass;

struct Metric {
    /// Without the `gust_` prefix. A name that ends in `_total` is a counter; any other, a gauge.
    name: &'static str,
    help: &'static str,
    /// The name of the label that distinguishes the samples, or empty.
    label: &'static str,
    samples: Vec<(String, f64)>,
}

/// Lists every metric.
#[rustfmt::skip]
fn list_metrics(snapshot: &Snapshot, monitor: &Monitor) -> Vec<Metric> {
    let Snapshot { advertisement, limits, stats, archive, transport, .. } = snapshot;
    let plain = [
        ("ready", "Whether /readyz succeeds", u64::from(snapshot.is_ready())),
        ("bandwidth_limit_bytes_per_second", "Egress up to which subscriptions are admitted", limits.get_bytes_per_second()),
        ("traffic_credit_bytes", "Traffic that the monthly quota has in store, or 0 without a quota", limits.allowance.map_or(0, |allowance| allowance.credit_bytes)),
        ("disk_limit_bytes", "Quota of the stored segments", limits.disk_bytes),
        ("connection_limit", "Open connections beyond which incoming ones are refused", limits.connection_count as u64),
        ("viewers", "Viewers that receive payloads", stats.viewer_count as u64),
        ("child_relays", "Relay subscriptions that receive payloads", stats.child_count as u64),
        ("channels", "Channels carried", stats.channel_count as u64),
        ("connections", "Open connections", transport.connections.get()),
        ("webtransport_sessions", "WebTransport sessions among the open connections", transport.webtransport_sessions.get()),
        ("roster_relays", "Relays that have ranks", stats.roster_size as u64),
        ("unranked_relays", "Certified relays that have lapsed, are unreachable or have left", stats.unranked_count as u64),
        ("neighbours", "Established control overlay links", stats.neighbour_count as u64),
        ("control_records", "Control records held", stats.record_count as u64),
        ("broadcast_records", "Broadcast records held", stats.broadcast_record_count as u64),
        ("broadcast_records_synchronized", "1 once the relay has caught up on broadcast records", stats.has_all_broadcast_records.into()),
        ("cache_bytes", "Live payload in memory", stats.cache_bytes),
        ("stored_channels", "Channels with a stored segment", archive.channel_count),
        ("stored_segments", "Segments stored", archive.segment_count),
        ("stored_bytes", "Size of the stored segments", archive.stored_bytes),
        ("missing_segments", "Segments that repair has yet to download", archive.missing_count),
        ("stored_shards", "Shards stored", archive.shard_count),
        ("shard_bytes", "Size of the stored shards", archive.shard_bytes),
        ("committed_bytes_per_second", "Egress that current subscriptions need", stats.committed_bytes_per_second),
        ("cpu_load_percent", "Recent share of time that established connections took", transport.cpu_load_percent.get()),
        ("certificate_expiry_timestamp_seconds", "Expiry of the relay certificate", advertisement.certificate.expires_at_seconds),
        ("sent_bytes_total", "Data written to sockets", transport.sent_bytes.get()),
        ("received_bytes_total", "Data read from sockets", transport.received_bytes.get()),
        ("socket_writes_total", "Socket write calls", transport.writes.get()),
        ("received_messages_total", "Messages received", transport.received_messages.get().iter().map(|(_, count)| count).sum()),
        ("expired_messages_total", "Received messages dropped because they were too old or their sender had left", transport.expired_messages.get()),
        ("buffered_bytes", "Partial frames and unshared output held for connections", transport.buffered_bytes.get()),
        ("handshakes_total", "Handshakes completed", transport.handshakes.get()),
        ("overflows_total", "Media queues dropped for slow peers", transport.overflows.get()),
        ("parts_total", "Distinct parts verified", stats.parts_total),
        ("payload_bytes_total", "Payload of distinct parts", stats.payload_bytes_total),
        ("duplicate_bytes_total", "Payload received more than once", stats.duplicate_bytes_total),
        ("referrals_total", "Subscriptions referred because the channel is not carried", stats.referrals_total),
        ("refusals_total", "Subscriptions referred for lack of capacity", stats.refusals_total),
        ("regroups_total", "Viewers advised to move to another relay", stats.regroups_total),
        ("retries_total", "Dials, subscriptions and requests charged to the retry budget", stats.retries_total),
        ("expired_parts_total", "Parts and headers that were too old to be forwarded", stats.expired_total),
        ("failovers_total", "Changes of a push upstream", stats.failovers_total),
        ("conflicts_total", "Conflict proofs constructed", stats.conflicts_total),
        ("receipts_total", "Storage receipts signed", archive.receipt_count),
        ("storage_refusals_total", "Segments refused, or lost to a failed write", archive.refusal_count),
        ("repaired_segments_total", "Segments stored by repair", archive.repaired_count),
        ("repaired_shards_total", "Lost shards that were encoded again", archive.repaired_shard_count),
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
    let by_type = [
        ("received_messages_by_type_total", "Messages received", transport.received_messages.get()),
        ("sent_messages_by_type_total", "Messages sent, once for each recipient", transport.sent_messages.get()),
    ];
    let work_times = CpuClass::ALL.map(|class| {
        (format!("{class:?}").to_lowercase(), transport.work_nanoseconds[class as usize].get() as f64 / 1e9)
    });
    let plain = plain.map(|(name, help, value)| Metric { name, help, label: "", samples: list_samples([("", value)]) });
    let by_reason = by_reason.map(|(name, help, counts)| Metric { name, help, label: "reason", samples: list_samples(counts) });
    let by_type = by_type.map(|(name, help, counts)| Metric { name, help, label: "type", samples: list_samples(counts.iter()) });
    let by_class = Metric { name: "work_seconds_total", help: "Elapsed time of all threads' work", label: "class", samples: work_times.into() };
    let delay = vec![(String::new(), transport.input_delay_ms.get() as f64 / 1e3)];
    let delay = Metric { name: "input_delay_seconds", help: "How late the relay was when it last ran", label: "", samples: delay };
    let problems = list_samples(Problem::ALL.map(|problem| (problem.as_label(), snapshot.problems.contains(&problem).into())));
    let problems = Metric { name: "problem", help: "Whether the relay has this problem", label: "problem", samples: problems };
    let version = Metric { name: "build_info", help: "The relay's version", label: "version", samples: list_samples([(env!("CARGO_PKG_VERSION"), 1)]) };
    let protocol = Metric { name: "protocol_info", help: "The relay's wire protocol", label: "protocol", samples: list_samples([(gust_wire::PROTOCOL_NAME, 1)]) };
    let versions = Metric { name: "roster_relays_by_version", help: "Relays in the roster", label: "version", samples: list_samples(monitor.version_counts().clone()) };
    plain.into_iter().chain(by_reason).chain(by_type).chain([by_class, delay, problems, version, protocol, versions]).collect()
}

fn list_samples(counts: impl IntoIterator<Item = (impl ToString, u64)>) -> Vec<(String, f64)> {
    let counts = counts.into_iter();
    counts
        .map(|(key, count)| (key.to_string(), count as f64))
        .collect()
}

/// All text in the output is constant or numeric, so nothing needs escaping.
pub(super) fn render_metrics(snapshot: &Snapshot, monitor: &Monitor) -> String {
    let mut text = String::new();
    for Metric {
        name,
        help,
        label,
        samples,
    } in list_metrics(snapshot, monitor)
    {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        text += &format!("# HELP gust_{name} {help}.\n# TYPE gust_{name} {kind}\n");
        for (key, value) in samples {
            let labels = match label {
                "" => String::new(),
                label => format!("{{{label}=\"{key}\"}}"),
            };
            text += &format!("gust_{name}{labels} {value}\n");
        }
    }
    text
}
