//! The status page. `maud` escapes every interpolated value.

use std::cmp::Reverse;
use std::time::Duration;

use gust_swarm::ChannelStats;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Snapshot;
use super::metrics::list_metrics;

/// Channels listed, busiest first.
const MAX_CHANNEL_ROWS: usize = 200;

const STYLE: &str = "
:root { color-scheme: light dark; font: 15px/1.5 system-ui, sans-serif }
body { max-width: 62rem; margin: 2rem auto; padding: 0 1rem }
h1 span { font-size: 1rem; color: #fff; border-radius: 1rem; padding: .2rem .8rem; vertical-align: middle }
.ready { background: #1a7f37 } .unready { background: #9a6700 }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
th, td { border-bottom: 1px solid #8884; padding: .25rem .5rem; text-align: right }
th:first-child, td:first-child { text-align: left }
code { overflow-wrap: anywhere }";

pub(super) fn render_page(snapshot: &Snapshot) -> String {
    let advertisement = &snapshot.advertisement;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                meta http-equiv="refresh" content="5";
                title { "Gust relay " (advertisement.address) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 {
                    "Gust relay "
                    @if snapshot.is_ready { span.ready { "ready" } }
                    @else { span.unready { "synchronizing or draining" } }
                }
                p { code { (advertisement.id()) "@" (advertisement.address) } }
                p {
                    "Failure domain: " b { (advertisement.domain()) }
                    ". Browser URL: " b { (advertisement.browser_url.as_deref().unwrap_or("none")) } "."
                }
                h2 { "Channels" }
                (render_channels(&snapshot.channels))
                h2 { a href="metrics" { "Metrics" } }
                (render_metric_table(snapshot))
            }
        }
    };
    page.into_string()
}

fn render_channels(channels: &[ChannelStats]) -> Markup {
    let mut channels: Vec<_> = channels.iter().collect();
    channels.sort_by_key(|stats| Reverse(stats.viewer_count + stats.child_count));
    html! {
        table {
            tr { @for title in ["Channel", "Tier", "kbit/s", "Viewers", "Children", "Upstreams"] { th { (title) } } }
            @for stats in channels.iter().take(MAX_CHANNEL_ROWS) {
                tr {
                    td { code { (stats.channel) } }
                    td { @if stats.tier == 0 { "home" } @else { (stats.tier) } }
                    td { (stats.bytes_per_second / 125) }
                    td { (stats.viewer_count) }
                    td { (stats.child_count) }
                    td { (stats.upstream_count) }
                }
            }
        }
    }
}

fn render_metric_table(snapshot: &Snapshot) -> Markup {
    html! {
        table {
            @for metric in list_metrics(snapshot) {
                @for (reason, value) in metric.samples {
                    tr {
                        td { (metric.help) @if !reason.is_empty() { ": " code { (reason) } } }
                        td { (format_value(metric.name, value as u64, snapshot.unix_ms)) }
                    }
                }
            }
        }
    }
}

/// Formats `value` in the unit that the metric's `name` implies.
fn format_value(name: &str, value: u64, unix_ms: u64) -> String {
    if name.ends_with("_timestamp_seconds") {
        let now = Duration::from_millis(unix_ms);
        let remaining = Duration::from_secs(value).checked_sub(now);
        remaining.map_or("expired".into(), |remaining| {
            format!("in {} days", remaining.as_secs() / 86_400)
        })
    } else if name.ends_with("_bytes_per_second") {
        format!("{:.1} Mbit/s", value as f64 / 125e3)
    } else if name.contains("_bytes") {
        format!("{:.1} MB", value as f64 / 1e6)
    } else {
        value.to_string()
    }
}
