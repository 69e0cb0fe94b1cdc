//! The status page. `maud` escapes every interpolated value.

use std::cmp::Reverse;
use std::time::Duration;

use gust_swarm::{ChannelStats, Offender};
use gust_wire::{Contact, Transport};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Snapshot;
use super::monitor::{Monitor, SAMPLE_COUNT, SAMPLE_INTERVAL, Traffic};
use crate::health::{Problem, SECONDS_PER_DAY};

/// Channels listed, busiest first.
const MAX_CHANNEL_ROWS: usize = 200;
/// A gauge that is this full changes colour.
const WARNING_PERCENT: f64 = 80.0;

pub(super) fn render_page(snapshot: &Snapshot, monitor: &Monitor) -> String {
    let advertisement = &snapshot.advertisement;
    let (class, verdict) = match (snapshot.is_ready(), snapshot.problems.is_empty()) {
        (true, true) => ("ready", "Ready"),
        (true, false) => ("degraded", "Ready, but degraded"),
        (false, _) => ("unready", "Not ready"),
    };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                meta http-equiv="refresh" content="5";
                title { (verdict) " · Gust relay " (advertisement.address) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { "Gust relay " (advertisement.address) }
                    p {
                        "Version " (env!("CARGO_PKG_VERSION")) " (" (gust_wire::PROTOCOL_NAME) ")"
                        " · up " (format_duration(snapshot.uptime))
                        " · failure domain " (advertisement.domain())
                    }
                }
                main {
                    section #health .wide .(class) { strong { (verdict) } (render_problems(&snapshot.problems)) }
                    (render_gauges(snapshot, monitor))
                    (render_traffic(monitor))
                    (render_offenders(&snapshot.stats.offenders))
                    (render_channels(monitor.channels()))
                }
                footer {
                    p { "Relays by version:" @for (version, count) in monitor.version_counts() { " " (version) " (" (count) ")" } }
                    p { "Relay ID " code { (advertisement.id()) } }
                    p {
                        "Browser address: " (Contact::from_advertisement(advertisement, Transport::WebTransport).map_or("none".into(), |contact| contact.address))
                        " · " a href="metrics" { "All metrics" }
                    }
                }
            }
        }
    };
    page.into_string()
}

fn render_problems(problems: &[Problem]) -> Markup {
    html! { ul { @for problem in problems { li .(problem.as_label()) { (render_code_spans(&problem.to_string())) "." } } } }
}

/// Renders what `text` has between backticks as code.
fn render_code_spans(text: &str) -> Markup {
    html! { @for (index, span) in text.split('`').enumerate() { @if index % 2 == 1 { code { (span) } } @else { (span) } } }
}

#[rustfmt::skip]
fn render_gauges(snapshot: &Snapshot, monitor: &Monitor) -> Markup {
    let Snapshot { limits, stats, archive, transport, .. } = snapshot;
    let sent = monitor.history().back().map_or(0.0, |traffic| traffic.sent);
    let (capacity, cpu) = (limits.get_bytes_per_second() as f64, transport.cpu_load_percent.get());
    let (stored, quota) = ((archive.stored_bytes + archive.shard_bytes) as f64, limits.disk_bytes as f64);
    let (connection_count, max_count) = (transport.connections.get(), limits.connection_count);
    let live_count = monitor.channels().iter().filter(|stats| stats.bytes_per_second > 0).count();
    let answering_count = stats.chosen_neighbour_count - stats.silent_neighbour_count;
    let lifetime = snapshot.certificate_lifetime.map(format_duration);
    let gauges = [
        ("Sending", format_rate(sent), Some(sent / capacity), format!("of {}", format_rate(capacity))),
        ("CPU", format!("{cpu}%"), Some(cpu as f64 / 100.0), "taken by live delivery".into()),
        ("Storage", format_size(stored), Some(stored / quota), format!("of {}", format_size(quota))),
        ("Connections", connection_count.to_string(), Some(connection_count as f64 / max_count as f64), format!("of {max_count}")),
        ("Live viewers", stats.viewer_count.to_string(), None, format!("and {} streams to other relays", stats.child_count)),
        ("Live channels", live_count.to_string(), None, format!("{} with saved segments", archive.channel_count)),
        ("Control links", format!("{answering_count} of {}", stats.chosen_neighbour_count), None, format!("neighbours answer, in a network of {} relays", stats.roster_size)),
        ("Certificate", lifetime.clone().unwrap_or("Expired".into()), None, lifetime.map_or("renew it", |_| "until it expires").into()),
    ];
    html! {
        @for (title, value, share, detail) in gauges {
            section {
                h2 { (title) }
                strong { (value) }
                @if let Some(percent) = share.map(|share| share * 100.0) {
                    div .bar .degraded[percent >= WARNING_PERCENT] { div style=(format!("width:{percent:.1}%")) {} }
                }
                small { (detail) }
            }
        }
    }
}

fn render_traffic(monitor: &Monitor) -> Markup {
    let history = monitor.history();
    let rates = history
        .iter()
        .map(|traffic| traffic.sent.max(traffic.received));
    let peak = rates.fold(1.0, f64::max);
    let format_points = |get_rate: fn(&Traffic) -> f64| -> String {
        (history.iter().rev().zip((0..SAMPLE_COUNT).rev()))
            .map(|(traffic, x)| format!("{x},{:.1} ", 99.0 - 97.0 * get_rate(traffic) / peak))
            .collect()
    };
    let latest = history.back().copied().unwrap_or_default();
    html! {
        section .wide {
            h2 { "Traffic in the last " (format_duration(SAMPLE_INTERVAL * SAMPLE_COUNT as u32)) }
            small {
                span .sent { "Sent " (format_rate(latest.sent)) }
                " · received " (format_rate(latest.received)) " · peak " (format_rate(peak))
            }
            svg viewBox=(format!("0 0 {SAMPLE_COUNT} 100")) preserveAspectRatio="none" aria-hidden="true" {
                polyline .received points=(format_points(|traffic| traffic.received)) {}
                polyline .sent points=(format_points(|traffic| traffic.sent)) {}
            }
        }
    }
}

fn render_offenders(offenders: &[Offender]) -> Markup {
    html! {
        @if !offenders.is_empty() {
            section #offenders .wide {
                h2 { "Relays that sent forged messages" }
                table {
                    tr { @for title in ["ID", "Address", "Domain", "Messages", "Latest reason"] { th { (title) } } }
                    @for offender in offenders {
                        tr {
                            td { code { (offender.relay.id()) } }
                            td { (offender.relay.address) }
                            td { (offender.relay.domain()) }
                            td { (offender.offence_count) }
                            td { (offender.last_reason.as_str()) }
                        }
                    }
                }
            }
        }
    }
}

fn render_channels(channels: &[ChannelStats]) -> Markup {
    let mut channels: Vec<_> = channels.iter().collect();
    channels.sort_by_key(|stats| {
        Reverse((
            stats.bytes_per_second > 0,
            stats.viewer_count + stats.child_count,
        ))
    });
    html! {
        section .wide {
            h2 { "Channels" }
            @if channels.is_empty() { p { "The relay carries no channel at the moment." } }
            @else { table {
                tr { @for title in ["ID", "Tier", "Rate", "Viewers", "Child relays", "Upstreams"] { th { (title) } } }
                @for stats in channels.iter().take(MAX_CHANNEL_ROWS) {
                    tr {
                        td { code { (stats.channel) } }
                        td { @if stats.tier == 0 { "home" } @else { (stats.tier) } }
                        td { @if stats.bytes_per_second == 0 { "idle" } @else { (format_rate(stats.bytes_per_second as f64)) } }
                        td { (stats.viewer_count) }
                        td { (stats.child_count) }
                        td { (stats.upstream_count) }
                    }
                }
            } }
            @if channels.len() > MAX_CHANNEL_ROWS { small { "and " (channels.len() - MAX_CHANNEL_ROWS) " more" } }
        }
    }
}

fn format_rate(bytes_per_second: f64) -> String {
    format_quantity(bytes_per_second * 8.0, "bit/s")
}

fn format_size(byte_count: f64) -> String {
    format_quantity(byte_count, "B")
}

fn format_quantity(value: f64, unit: &str) -> String {
    let (prefix, scale) = [("T", 1e12), ("G", 1e9), ("M", 1e6)]
        .into_iter()
        .find(|&(_, scale)| value >= scale)
        .unwrap_or(("k", 1e3));
    format!("{} {prefix}{unit}", (value / scale * 10.0).round() / 10.0)
}

fn format_duration(duration: Duration) -> String {
    let (unit, seconds) = [("days", SECONDS_PER_DAY), ("hours", 3600), ("minutes", 60)]
        .into_iter()
        .find(|&(_, seconds)| duration.as_secs() >= 2 * seconds)
        .unwrap_or(("s", 1));
    format!("{} {unit}", duration.as_secs() / seconds)
}
