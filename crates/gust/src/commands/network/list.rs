//! `gust network list`.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;

use super::ledger::{Ledger, Subject};
use crate::options::get_unix_ms;

/// The latest time that RFC 3339 can express: the end of the year 9999.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

#[derive(Serialize)]
struct Listing {
    relays: Vec<RelayRow>,
    grants: Vec<DatedRow>,
    denials: Vec<DatedRow>,
}

#[derive(Serialize)]
struct RelayRow {
    id: String,
    state: &'static str,
    expires_at: String,
    weight_mbit: u32,
    domain: String,
}

#[derive(Serialize)]
struct DatedRow {
    id: String,
    state: &'static str,
    issued_at: String,
}

/// Prints the relays, the soonest to expire first, then the grants and the denials.
pub fn print_listing(ledger: &Ledger, is_json: bool) -> io::Result<()> {
    let listing = build_listing(ledger);
    let mut output = io::BufWriter::new(io::stdout().lock());
    if is_json {
        serde_json::to_writer_pretty(&mut output, &listing)?;
        writeln!(output)?;
        return output.flush();
    }
    writeln!(output, "Relays: {}", listing.relays.len())?;
    for RelayRow {
        id,
        state,
        expires_at,
        weight_mbit,
        domain,
    } in &listing.relays
    {
        let domain = domain.escape_debug();
        writeln!(
            output,
            "  {id}  {state:<7}  until {expires_at}  {weight_mbit:>6} Mbit/s  {domain}"
        )?;
    }
    for (title, rows) in [("Grants", &listing.grants), ("Denials", &listing.denials)] {
        writeln!(output, "{title}: {}", rows.len())?;
        for DatedRow {
            id,
            state,
            issued_at,
        } in rows
        {
            writeln!(output, "  {id:<64}  {state:<7}  since {issued_at}")?;
        }
    }
    output.flush()
}

fn build_listing(ledger: &Ledger) -> Listing {
    let is_denied = |subject| ledger.denial_times().contains_key(&subject);
    let mut certificates: Vec<_> = ledger.certificates().values().collect();
    certificates.sort_by_key(|certificate| certificate.expires_at_seconds);
    let relays = certificates.into_iter().map(|certificate| RelayRow {
        id: certificate.relay.to_string(),
        state: match is_denied(Subject::Relay(certificate.relay)) {
            true => "denied",
            false if certificate.is_expired(get_unix_ms()) => "expired",
            false => "valid",
        },
        expires_at: format_time(certificate.expires_at_seconds),
        weight_mbit: certificate.weight_mbit,
        domain: certificate.domain.to_string(),
    });
    let create_row = |(subject, time_ms): (Subject, u64)| DatedRow {
        id: subject.to_string(),
        state: if is_denied(subject) {
            "denied"
        } else {
            "valid"
        },
        issued_at: format_time(time_ms / 1000),
    };
    let grants = ledger.grant_times().iter();
    let denials = ledger.denial_times().iter();
    Listing {
        relays: relays.collect(),
        grants: grants
            .map(|(&channel, &time_ms)| create_row((Subject::Channel(channel), time_ms)))
            .collect(),
        denials: denials
            .map(|(&subject, &time_ms)| create_row((subject, time_ms)))
            .collect(),
    }
}

fn format_time(unix_seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(time).to_string()
}
