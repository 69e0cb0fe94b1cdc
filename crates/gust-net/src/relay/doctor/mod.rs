//! Checks a relay's configuration and machine. It opens no store, so the relay may be running.

mod probe;

use std::io;
use std::path::Path;

use gust_wire::{Contact, Transport};

use super::browser_tls::CertificateFiles;
use super::{BYTES_PER_MB, RelayConfig, RelayError, RelayIdentity, raise_connection_limit};
use crate::transport::socket::{bind_listener, is_bbr_available};
use crate::{Clock, SystemClock};

const SECONDS_PER_DAY: i64 = 86_400;
/// An authority signs offline, so a renewal needs notice.
const RELAY_CERTIFICATE_WARNING_DAYS: i64 = 30;
/// ACME clients renew well before this.
const BROWSER_CERTIFICATE_WARNING_DAYS: i64 = 7;
/// Bootstrap relays dialled.
const MAX_PROBED_RELAYS: usize = 9;
/// NTP keeps a clock far closer than this.
const CLOCK_WARNING_MS: i64 = 2_000;
/// Half the tolerance beyond which a relay rejects valid parts.
const CLOCK_FAILURE_MS: i64 = 30_000;
/// A viewer at 2 Mbit/s holds about six connections across the network.
const CONNECTIONS_PER_MBIT: usize = 3;

/// The result of one check.
#[derive(Clone, Debug)]
pub struct Finding {
    /// What was checked.
    pub subject: &'static str,
    /// Whether the relay can work.
    pub verdict: Verdict,
    /// What was observed and, unless it passed, what to change.
    pub detail: String,
}

/// The severity of a [`Finding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing to change.
    Passed,
    /// The relay works, with less capacity or not for long.
    Warning,
    /// The relay cannot do its job.
    Failed,
}

type Outcome = (Verdict, String);

/// Runs every check that applies to `config`. Fails if the relay's files cannot be used at all.
pub async fn diagnose_relay(config: &RelayConfig) -> Result<Vec<Finding>, RelayError> {
    config.validate()?;
    let identity = RelayIdentity::load(config)?;
    let is_running = bind_listener(config.listen)
        .map(|_| false)
        .or_else(|error| match error.kind() {
            io::ErrorKind::AddrInUse => Ok(true),
            _ => Err(RelayError::wrap_bind("listen", config.listen)(error)),
        })?;
    let address = config.resolve_public_address(config.listen)?;
    let (reachability, browser_url, (bootstrap, clock)) = tokio::join!(
        check_reachability(config, &identity, is_running),
        check_browser_url(config, is_running),
        check_network(&identity, &address),
    );
    let expiry = identity.certificate.expires_at_seconds as i64;
    let outcomes = [
        (
            "certificate",
            Some(check_expiry(expiry, RELAY_CERTIFICATE_WARNING_DAYS)),
        ),
        ("reachability", Some(reachability?)),
        ("bootstrap", Some(bootstrap)),
        ("clock", clock),
        (
            "browser certificate",
            CertificateFiles::from_config(config).map(check_certificate_files),
        ),
        ("browser URL", browser_url),
        ("disk", Some(check_disk(config))),
        ("file limit", Some(check_file_limit(config, &identity))),
        ("congestion control", Some(check_congestion_control())),
    ];
    let create_finding = |(subject, outcome): (_, Option<_>)| {
        outcome.map(|(verdict, detail)| Finding {
            subject,
            verdict,
            detail,
        })
    };
    Ok(outcomes.into_iter().filter_map(create_finding).collect())
}

fn check_expiry(expires_at_seconds: i64, warning_days: i64) -> Outcome {
    let now_seconds = (SystemClock.now().unix_ms / 1000) as i64;
    match expires_at_seconds
        .saturating_sub(now_seconds)
        .div_euclid(SECONDS_PER_DAY)
    {
        ..0 => (Verdict::Failed, "has expired; renew it".into()),
        days if days < warning_days => (
            Verdict::Warning,
            format!("expires in {days} days; renew it"),
        ),
        days => (Verdict::Passed, format!("expires in {days} days")),
    }
}

fn check_certificate_files(files: CertificateFiles) -> Outcome {
    let certificate = match files.load_certificate() {
        Ok(certificate) => certificate,
        Err(error) => return (Verdict::Failed, error.to_string()),
    };
    match certificate
        .cert
        .first()
        .map(|der| x509_parser::parse_x509_certificate(der))
    {
        Some(Ok((_, parsed))) => check_expiry(
            parsed.validity().not_after.timestamp(),
            BROWSER_CERTIFICATE_WARNING_DAYS,
        ),
        _ => (
            Verdict::Failed,
            "browser.certificate_chain is not an X.509 certificate".into(),
        ),
    }
}

async fn check_reachability(
    config: &RelayConfig,
    identity: &RelayIdentity,
    is_running: bool,
) -> Result<Outcome, RelayError> {
    if !is_running {
        let detail = format!(
            "nothing listens on {}; start the relay and check again",
            config.listen
        );
        return Ok((Verdict::Warning, detail));
    }
    let address = config.resolve_public_address(config.listen)?;
    let contact = Contact {
        id: Some(identity.certificate.relay),
        address: address.clone(),
    };
    Ok(
        match probe::measure_clock_offset(contact, &identity.network).await {
            Ok(_) => (
                Verdict::Passed,
                format!("{address} reaches this relay from this host"),
            ),
            Err(problem) => (
                Verdict::Failed,
                format!("{problem}; check public_address, the firewall and port forwarding"),
            ),
        },
    )
}

async fn check_browser_url(config: &RelayConfig, is_running: bool) -> Option<Outcome> {
    let url = config
        .browser
        .resolve_url(config.browser.listen.filter(|_| is_running)?)
        .ok()?;
    Some(
        match probe::upgrade_websocket(&url, config.browser.acme_root_certificate.as_deref()).await
        {
            Ok(()) => (
                Verdict::Passed,
                format!("{url} accepts WebSocket connections from this host"),
            ),
            Err(error) => (Verdict::Failed, format!("{url}: {error}")),
        },
    )
}

/// Returns the outcomes of the bootstrap check and, if any relay answered, the clock check.
async fn check_network(identity: &RelayIdentity, own_address: &str) -> (Outcome, Option<Outcome>) {
    let network = &identity.network;
    let contacts = network.bootstrap.iter().filter(|contact| {
        contact.transport() == Transport::Tls && &*contact.address != own_address
    });
    let probes = contacts
        .take(MAX_PROBED_RELAYS)
        .map(|contact| probe::measure_clock_offset(contact.clone(), network));
    let mut results = futures_util::future::join_all(probes).await;
    results.retain(|result| !matches!(result, Ok((id, _)) if *id == identity.certificate.relay));
    let mut offsets: Vec<i64> = results
        .iter()
        .flatten()
        .map(|&(_, offset_ms)| offset_ms)
        .collect();
    offsets.sort_unstable();
    let bootstrap = match results.first() {
        None => (
            Verdict::Warning,
            "the network file lists no other relay".into(),
        ),
        Some(Err(problem)) if offsets.is_empty() => {
            (Verdict::Failed, format!("no relay answered: {problem}"))
        }
        Some(_) => (
            Verdict::Passed,
            format!("{} of {} relays answered", offsets.len(), results.len()),
        ),
    };
    (
        bootstrap,
        offsets.get(offsets.len() / 2).copied().map(check_clock),
    )
}

fn check_clock(offset_ms: i64) -> Outcome {
    let detail = format!("{offset_ms:+} ms from the median of the bootstrap relays");
    match offset_ms.saturating_abs() {
        ..CLOCK_WARNING_MS => (Verdict::Passed, detail),
        CLOCK_WARNING_MS..CLOCK_FAILURE_MS => (Verdict::Warning, detail + "; enable NTP"),
        _ => (Verdict::Failed, detail + "; enable NTP"),
    }
}

fn check_disk(config: &RelayConfig) -> Outcome {
    let (directory, limit_mb) = (config.data_directory.display(), config.limits.disk_mb.get());
    match measure_usable_bytes(&config.data_directory).map(|bytes| bytes / BYTES_PER_MB) {
        Ok(usable_mb) if usable_mb >= limit_mb.into() => (
            Verdict::Passed,
            format!("{directory} can hold {usable_mb} MB"),
        ),
        Ok(usable_mb) => (
            Verdict::Warning,
            format!(
                "{directory} can hold only {usable_mb} MB; lower limits.disk_mb from {limit_mb}"
            ),
        ),
        Err(error) => (
            Verdict::Failed,
            format!("cannot write to {directory}: {error}"),
        ),
    }
}

/// Returns the bytes in `directory` plus the free space around it, if it is writable.
fn measure_usable_bytes(directory: &Path) -> io::Result<u64> {
    let directory = std::path::absolute(directory)?;
    let existing = directory
        .ancestors()
        .find(|path| path.exists())
        .ok_or(io::ErrorKind::NotFound)?;
    let file_system = rustix::fs::fstatvfs(tempfile::tempfile_in(existing)?)?;
    let entries = walkdir::WalkDir::new(&directory).into_iter().flatten();
    let used_bytes: u64 = entries
        .flat_map(|entry| entry.metadata())
        .map(|metadata| metadata.len())
        .sum();
    Ok(used_bytes + file_system.f_bavail * file_system.f_frsize)
}

fn check_file_limit(config: &RelayConfig, identity: &RelayIdentity) -> Outcome {
    let bandwidth_mbit = config
        .limits
        .bandwidth_mbit
        .map_or(identity.certificate.weight_mbit, u32::from);
    let required =
        (bandwidth_mbit as usize * CONNECTIONS_PER_MBIT).min(config.limits.connections.get());
    match raise_connection_limit() {
        limit if limit >= required => (Verdict::Passed, format!("allows {limit} connections")),
        limit => (
            Verdict::Warning,
            format!(
                "allows {limit} connections and {bandwidth_mbit} Mbit/s needs {required}; raise LimitNOFILE"
            ),
        ),
    }
}

fn check_congestion_control() -> Outcome {
    if is_bbr_available() {
        return (Verdict::Passed, "BBR".into());
    }
    let advice = "load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control";
    (Verdict::Warning, format!("BBR is unavailable; {advice}"))
}
