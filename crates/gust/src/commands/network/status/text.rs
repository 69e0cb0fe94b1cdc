//! The report of `gust network status` for a terminal.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};

use gust_net::client::RelayState;
use indicatif::DecimalBytes;

use super::report::{RelayRow, Report};

/// Lists the relays that are unreachable or have a problem while they are up, or with `has_all` every one.
pub fn write_report(output: &mut impl Write, report: &Report, has_all: bool) -> io::Result<()> {
    let summary = &report.summary;
    let states = RelayState::ALL.map(RelayState::as_label);
    let states = states.map(|state| format!("{} {state}", summary.states[state]));
    writeln!(output, "Relays:    {}", states.join(", "))?;
    writeln!(output, "Domains:   {} up", summary.domain_count)?;
    writeln!(output, "Versions:  {}", format_counts(&summary.versions))?;
    writeln!(
        output,
        "Capacity:  {:.0} Mbit/s, of which {:.0} for browsers, {:.0} for Safari and without UDP",
        summary.capacity_mbit, summary.browser_capacity_mbit, summary.websocket_capacity_mbit
    )?;
    writeln!(
        output,
        "Load:      {:.1} Mbit/s, {} viewers",
        summary.sent_mbit, summary.viewer_count
    )?;
    writeln!(
        output,
        "Storage:   {} of {}",
        DecimalBytes(summary.stored_bytes),
        DecimalBytes(summary.disk_limit_bytes)
    )?;
    writeln!(output, "Problems:  {}", format_counts(&summary.problems))?;
    if !summary.probes.is_empty() {
        writeln!(output, "Probe:     {}", format_counts(&summary.probes))?;
    }
    let needs_attention = |relay: &RelayRow| {
        relay.state == RelayState::Unreachable.as_label()
            || relay.is_up() && !relay.problems.is_empty()
    };
    let mut relays =
        Vec::from_iter((report.relays.iter()).filter(|relay| has_all || needs_attention(relay)));
    relays.sort_by_key(|relay| (&relay.domain, &relay.address));
    if !relays.is_empty() {
        writeln!(output)?;
    }
    relays
        .into_iter()
        .try_for_each(|relay| write_relay(output, relay))
}

fn write_relay(output: &mut impl Write, relay: &RelayRow) -> io::Result<()> {
    let load = relay.load.as_ref().map_or(String::new(), |load| {
        format!("{:.1}/{:.0} Mbit/s", load.sent_mbit, load.capacity_mbit)
    });
    let line = format!(
        "{}  {:<11}  {:<12}  {:<21}  {:<7}  {load:>19}  {}",
        relay.id,
        relay.state,
        relay.domain.escape_debug().to_string(),
        relay.address.escape_debug().to_string(),
        relay.get_version(),
        relay.problems.join(", ")
    );
    writeln!(output, "{}", line.trim_end())
}

fn format_counts(counts: &BTreeMap<impl Display, u64>) -> String {
    let items = Vec::from_iter(
        counts
            .iter()
            .map(|(name, count)| format!("{name} ({count})")),
    );
    match items.is_empty() {
        true => "none".into(),
        false => items.join(", "),
    }
}
