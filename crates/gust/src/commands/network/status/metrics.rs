//! The report of `gust network status` in the Prometheus text format.

use std::collections::BTreeMap;

use super::report::{Load, RelayRow, Report};

/// A set of labels in braces, or an empty string, and a value.
type Sample = (String, f64);

/// Without a `report`, only says that the survey failed.
pub fn render_metrics(report: Option<&Report>) -> String {
    let success = create_sample(u8::from(report.is_some()).into());
    let success = (
        "survey_success",
        "Whether the latest survey read the roster",
        success,
    );
    let gauges = [success]
        .into_iter()
        .chain(report.into_iter().flat_map(list_gauges));
    let mut text = String::new();
    for (name, help, samples) in gauges {
        text += &format!("# HELP gust_network_{name} {help}.\n# TYPE gust_network_{name} gauge\n");
        for (labels, value) in samples {
            text += &format!("gust_network_{name}{labels} {value}\n");
        }
    }
    text
}

#[rustfmt::skip]
fn list_gauges(report: &Report) -> Vec<(&'static str, &'static str, Vec<Sample>)> {
    let Report { summary, relays, .. } = report;
    let list_loads = |get_value: fn(&Load) -> f64| {
        Vec::from_iter(relays.iter().filter_map(|relay| Some((format_relay(relay, &[]), get_value(relay.load.as_ref()?)))))
    };
    let states = relays.iter().map(|relay| (format_relay(relay, &[("state", relay.state), ("version", relay.get_version())]), 1.0));
    let problems = relays.iter().flat_map(|relay| {
        relay.problems.iter().map(|problem| (format_relay(relay, &[("problem", problem)]), 1.0))
    });
    vec![
        ("survey_timestamp_seconds", "End of the latest survey", create_sample(report.time_seconds as f64)),
        ("relays", "Relays by state", list_counts("state", &summary.states)),
        ("relays_by_version", "Relays that are up", list_counts("version", &summary.versions)),
        ("relays_by_problem", "Relays that are up and have this problem", list_counts("problem", &summary.problems)),
        ("domains", "Failure domains with a relay that is up", create_sample(summary.domain_count as f64)),
        ("capacity_bytes_per_second", "Egress capacity of the relays that are up", create_sample(convert_mbit(summary.capacity_mbit))),
        ("browser_capacity_bytes_per_second", "The same of those that serve browsers", create_sample(convert_mbit(summary.browser_capacity_mbit))),
        ("websocket_capacity_bytes_per_second", "The same of those with a WebSocket URL", create_sample(convert_mbit(summary.websocket_capacity_mbit))),
        ("sent_bytes_per_second", "Present egress", create_sample(convert_mbit(summary.sent_mbit))),
        ("viewers", "Viewers that receive payloads", create_sample(summary.viewer_count as f64)),
        ("stored_bytes", "Size of the stored segments and shards", create_sample(summary.stored_bytes as f64)),
        ("disk_limit_bytes", "Quota for those", create_sample(summary.disk_limit_bytes as f64)),
        ("relay_info", "A relay's state and version", states.collect()),
        ("relay_problem", "A relay has this problem", problems.collect()),
        ("relay_capacity_bytes_per_second", "A relay's egress capacity", list_loads(|load| convert_mbit(load.capacity_mbit))),
        ("relay_sent_bytes_per_second", "A relay's present egress", list_loads(|load| convert_mbit(load.sent_mbit))),
        ("relay_stored_bytes", "Size of a relay's segments and shards", list_loads(|load| load.stored_bytes as f64)),
    ]
}

fn convert_mbit(mbit: f64) -> f64 {
    (mbit * 125_000.0).round()
}

fn create_sample(value: f64) -> Vec<Sample> {
    vec![(String::new(), value)]
}

fn list_counts(label: &str, counts: &BTreeMap<impl AsRef<str>, u64>) -> Vec<Sample> {
    (counts.iter())
        .map(|(key, &count)| (format_labels(&[(label, key.as_ref())]), count as f64))
        .collect()
}

fn format_relay(relay: &RelayRow, labels: &[(&str, &str)]) -> String {
    format_labels(&[&[("relay", &*relay.id), ("domain", &relay.domain)], labels].concat())
}

fn format_labels(labels: &[(&str, &str)]) -> String {
    let format_label = |(name, value): &(&str, &str)| {
        let value = (value.replace('\\', r"\\").replace('"', "\\\"")).replace('\n', r"\n");
        format!("{name}=\"{value}\"")
    };
    let labels = Vec::from_iter(labels.iter().map(format_label));
    format!("{{{}}}", labels.join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_values_stay_text() {
        assert_eq!(
            format_labels(&[("domain", "a\"} 1\n\\")]),
            r#"{domain="a\"} 1\n\\"}"#
        );
    }
}
