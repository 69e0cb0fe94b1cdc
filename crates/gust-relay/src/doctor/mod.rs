//! Checks a relay's configuration and machine. It opens no store, so the relay may be running.

pub(super) mod probe;

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use gust_log::ControlRecord;
use gust_swarm::MIN_CLOCK_OFFSET_MS;
use gust_swarm::control::UNKNOWN_ADDRESS;
use gust_wire::{Contact, DialBackOutcome, Network, Transport};

use super::browser_tls::CertificateFiles;
use super::certificate_expiry::{compute_warning_seconds, parse_validity};
use super::config::BYTES_PER_MB;
use super::health::{CERTIFICATE_WARNING_DAYS, Problem, SECONDS_PER_DAY, is_quota_exhausted};
use super::limits::{Limits, convert_mb};
use super::{RelayConfig, RelayError, RelayIdentity};
use gust_net::client::query_records;
use gust_platform::is_bbr_permitted;
use gust_transport::socket::bind_listener;
use gust_transport::{Clock, SystemClock};

/// Bootstrap relays dialled.
const MAX_PROBED_RELAYS: usize = 9;
const REACHABILITY_ADVICE: &str = "check public_address, the firewall and port forwarding";
/// NTP keeps a clock far closer than this.
const CLOCK_WARNING_MS: i64 = 2_000;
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
    let mut identity = RelayIdentity::load(config)?;
    let seeded_contacts = identity.resolve_seeds().await;
    identity.network.bootstrap.extend(seeded_contacts);
    let is_running = bind_listener(config.listen)
        .map(|_| false)
        .or_else(|error| match error.kind() {
            io::ErrorKind::AddrInUse => Ok(true),
            _ => Err(RelayError::wrap_bind("listen", config.listen)(error)),
        })?;
    let address = config.resolve_public_address(config.listen)?;
    let (reachability, browser_url, (bootstrap, clock), membership, health) = tokio::join!(
        check_reachability(config, &identity, is_running),
        check_browser_url(config, is_running),
        check_network(&identity, &address),
        check_membership(&identity),
        check_health(config, is_running),
    );
    // The dial-backs have sent their datagrams by now.
    let browsers = check_browsers(config, is_running).await;
    let expiry = identity.certificate.expires_at_seconds as i64;
    let outcomes = [
        (
            "certificate",
            Some(check_expiry(expiry, CERTIFICATE_WARNING_DAYS)),
        ),
        ("reachability", Some(reachability?)),
        ("bootstrap", Some(bootstrap)),
        ("clock", clock),
        (
            "browser certificate",
            CertificateFiles::from_config(config).map(check_certificate_files),
        ),
        ("browser URL", browser_url),
        ("browsers", Some(browsers?)),
        ("membership", membership),
        ("health", health),
        ("disk", Some(check_disk(config))),
        (
            "connection limit",
            Some(check_connection_limit(config, &identity)),
        ),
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

fn check_expiry(expires_at_seconds: i64, warning_days: u64) -> Outcome {
    let now_seconds = (SystemClock.now().unix_ms / 1000) as i64;
    match expires_at_seconds
        .saturating_sub(now_seconds)
        .div_euclid(SECONDS_PER_DAY as i64)
    {
        ..0 => (Verdict::Failed, "has expired; renew it".into()),
        days if days < warning_days as i64 => (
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
    match parse_validity(&certificate.cert) {
        Some(validity) => check_expiry(
            validity.end,
            compute_warning_seconds(&validity).max(0) as u64 / SECONDS_PER_DAY,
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
    if let Some(outcome) = check_dial_backs(identity, &address).await {
        return Ok(outcome);
    }
    if config.resolve_learned_port(config.listen).is_some() {
        let detail = "no other relay answered, from which to learn the address; set public_address";
        return Ok((Verdict::Failed, detail.into()));
    }
    let contact = Contact {
        id: Some(identity.certificate.relay),
        address: address.clone(),
    };
    Ok(
        match probe::measure_clock_offset(contact, &identity.network).await {
            Ok(_) => (
                Verdict::Passed,
                format!("{address} reaches this relay from this host; no other relay could try"),
            ),
            Err(error) if error.is_busy => (Verdict::Warning, error.detail),
            Err(error) => (
                Verdict::Failed,
                format!("{}; {REACHABILITY_ADVICE}", error.detail),
            ),
        },
    )
}

/// Asks other relays to dial this one. Returns `None` if none did, or not at the configured `own_address`.
async fn check_dial_backs(identity: &RelayIdentity, own_address: &str) -> Option<Outcome> {
    let id = identity.certificate.relay;
    let contacts = list_probed_contacts(&identity.network, own_address);
    let requests = contacts.map(|contact| probe::request_dial_back(contact.clone(), id));
    let results = futures_util::future::join_all(requests).await;
    let list_addresses = |expected: DialBackOutcome| {
        let matching = results.iter().flatten().filter(|(address, outcome)| {
            *outcome == expected && (own_address == UNKNOWN_ADDRESS || **address == *own_address)
        });
        Vec::from_iter(matching.map(|(address, _)| address))
    };
    let reached = list_addresses(DialBackOutcome::Reached);
    let failed = list_addresses(DialBackOutcome::Failed);
    let count = reached.len() + failed.len();
    Some(if reached.len() > failed.len() {
        let detail = format!(
            "{} of {count} other relays reached it at {}",
            reached.len(),
            reached[0]
        );
        (Verdict::Passed, detail)
    } else {
        let (failed_count, address) = (failed.len(), failed.first()?);
        let detail = format!(
            "{failed_count} of {count} other relays cannot dial {address}; {REACHABILITY_ADVICE}"
        );
        (Verdict::Failed, detail)
    })
}

fn list_probed_contacts<'a>(
    network: &'a Network,
    own_address: &'a str,
) -> impl Iterator<Item = &'a Contact> {
    let contacts = network.bootstrap.iter().filter(move |contact| {
        contact.transport() == Transport::Tls && &*contact.address != own_address
    });
    contacts.take(MAX_PROBED_RELAYS)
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

async fn check_browsers(config: &RelayConfig, is_running: bool) -> Result<Outcome, RelayError> {
    let readiness = match is_running {
        true => (probe::fetch_readiness(config.admin_listen).await).unwrap_or_default(),
        false => String::new(),
    };
    if Problem::UdpUnreachable.is_listed_in(&readiness) {
        return Ok((Verdict::Warning, Problem::UdpUnreachable.to_string()));
    }
    Ok((Verdict::Passed, config.describe_browser_access()?))
}

/// Returns the outcomes of the bootstrap check and, if any relay answered, the clock check.
async fn check_network(identity: &RelayIdentity, own_address: &str) -> (Outcome, Option<Outcome>) {
    let network = &identity.network;
    let probes = list_probed_contacts(network, own_address)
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
        Some(_)
            if offsets.is_empty()
                && results
                    .iter()
                    .any(|it| it.as_ref().is_err_and(|error| error.is_busy)) =>
        {
            (Verdict::Warning, "the relays that answered are busy".into())
        }
        Some(Err(error)) if offsets.is_empty() => (
            Verdict::Failed,
            format!("no relay answered: {}", error.detail),
        ),
        Some(_) => {
            let detail = format!("{} of {} relays answered", offsets.len(), results.len());
            let mut errors = results.iter().filter_map(|result| result.as_ref().err());
            match errors.find(|error| !error.is_busy) {
                None => (Verdict::Passed, detail),
                Some(error) => {
                    let advice = "remove those that have left from `bootstrap`";
                    let detail = format!("{detail} ({}); {advice}", error.detail);
                    (Verdict::Warning, detail)
                }
            }
        }
    };
    (
        bootstrap,
        offsets.get(offsets.len() / 2).copied().map(check_clock),
    )
}

/// Asks the network, since a relay that is stopped or cut off does not know of its denial.
async fn check_membership(identity: &RelayIdentity) -> Option<Outcome> {
    let subjects = [identity.certificate.relay.into()];
    let records = query_records(&identity.network, &subjects).await.ok()?;
    let is_denial =
        |record: &_| matches!(record, ControlRecord::Denial(denial) if denial.is_denied);
    Some(match records.values().any(is_denial) {
        true => (Verdict::Failed, Problem::Denied.to_string()),
        false => (Verdict::Passed, "not on the deny list".into()),
    })
}

/// Reports the problems that the running relay sees itself.
async fn check_health(config: &RelayConfig, is_running: bool) -> Option<Outcome> {
    if !is_running || config.admin_listen.port() == 0 {
        return None;
    }
    let body = match probe::fetch_readiness(config.admin_listen).await {
        Ok(body) => body,
        Err(error) => {
            let detail = format!(
                "admin_listen = \"{}\" does not answer: {error}",
                config.admin_listen
            );
            return Some((Verdict::Warning, detail));
        }
    };
    Some(judge_readiness(&body))
}

/// Names every problem in the `body` of `/readyz`.
fn judge_readiness(body: &str) -> Outcome {
    let problems =
        Vec::from_iter((Problem::ALL.into_iter()).filter(|problem| problem.is_listed_in(body)));
    let is_warning =
        |problem: &Problem| problem.is_routine() || *problem == Problem::CertificateExpiring;
    let detail = Vec::from_iter(problems.iter().map(Problem::to_string)).join(". Also: ");
    match problems[..] {
        [] if body.starts_with("ready") => (Verdict::Passed, "the relay is ready".into()),
        [] => (Verdict::Failed, "the relay does not respond".into()),
        _ if problems.iter().all(is_warning) => (Verdict::Warning, detail),
        _ => (Verdict::Failed, detail),
    }
}

fn check_clock(offset_ms: i64) -> Outcome {
    let detail = format!("{offset_ms:+} ms from the median of the bootstrap relays");
    match offset_ms.saturating_abs() {
        ..CLOCK_WARNING_MS => (Verdict::Passed, detail),
        CLOCK_WARNING_MS..MIN_CLOCK_OFFSET_MS => (Verdict::Warning, detail + "; enable NTP"),
        _ => (Verdict::Failed, detail + "; enable NTP"),
    }
}

fn check_disk(config: &RelayConfig) -> Outcome {
    let (directory, limit_mb) = (config.data_directory.display(), config.limits.disk_mb);
    let free_bytes = match measure_free_bytes(&config.data_directory) {
        Ok(free_bytes) => free_bytes,
        Err(error) => {
            return (
                Verdict::Failed,
                format!("cannot write to {directory}: {error}"),
            );
        }
    };
    if !config.limits.storage {
        return (
            Verdict::Passed,
            format!("{directory} is writable, and takes no video"),
        );
    }
    let used_bytes = measure_used_bytes(&config.data_directory.join("segments"));
    let (quota_bytes, used_mb) = (convert_mb(limit_mb), used_bytes / BYTES_PER_MB);
    let usable_bytes = used_bytes + free_bytes;
    let usage = format!("{directory} holds {used_mb} of {limit_mb} MB");
    if is_quota_exhausted(used_bytes, quota_bytes.min(usable_bytes)) {
        (
            Verdict::Failed,
            format!("{usage}: {}", Problem::StorageFull),
        )
    } else if usable_bytes < quota_bytes {
        let usable_mb = usable_bytes / BYTES_PER_MB;
        let detail = format!(
            "{directory} can hold only {usable_mb} MB; lower limits.disk_mb from {limit_mb}"
        );
        (Verdict::Warning, detail)
    } else {
        (Verdict::Passed, usage)
    }
}

/// Omits shards and further copies, which a save evicts, and the holes that version 0.5.0 punched.
fn measure_used_bytes(directory: &Path) -> u64 {
    (walkdir::WalkDir::new(directory).into_iter().flatten())
        .filter(|entry| entry.path().extension() != Some("shards".as_ref()))
        .filter(|entry| !gust_store::SegmentStore::is_evictable(entry.path()))
        .flat_map(|entry| entry.metadata())
        .map(|metadata| metadata.len().min(metadata.blocks() * 512))
        .sum()
}

/// Returns the free space of the file system of `directory`, if it is writable.
fn measure_free_bytes(directory: &Path) -> io::Result<u64> {
    let directory = std::path::absolute(directory)?;
    let existing = directory
        .ancestors()
        .find(|path| path.exists())
        .ok_or(io::ErrorKind::NotFound)?;
    let file_system = rustix::fs::fstatvfs(tempfile::tempfile_in(existing)?)?;
    Ok(file_system.f_bavail * file_system.f_frsize)
}

fn check_connection_limit(config: &RelayConfig, identity: &RelayIdentity) -> Outcome {
    let Limits {
        bandwidth_mbit,
        connection_count,
        ..
    } = Limits::compute(&config.limits, identity.certificate.weight_mbit);
    let required =
        (bandwidth_mbit as usize * CONNECTIONS_PER_MBIT).min(config.limits.connections.get());
    let detail = format!("allows {connection_count} connections");
    if connection_count >= required {
        return (Verdict::Passed, detail);
    }
    let advice = "raise LimitNOFILE or limits.memory_mb";
    (
        Verdict::Warning,
        format!("{detail} and {bandwidth_mbit} Mbit/s needs {required}; {advice}"),
    )
}

fn check_congestion_control() -> Outcome {
    if is_bbr_permitted() {
        return (Verdict::Passed, "BBR".into());
    }
    let advice = "load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control";
    (Verdict::Warning, format!("BBR is unavailable; {advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_and_shards_do_not_count_as_used_storage() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("0000000000.segments");
        std::fs::File::create(&path)
            .unwrap()
            .set_len(50 * BYTES_PER_MB)
            .unwrap();
        std::fs::write(
            path.with_extension("shards"),
            vec![1; BYTES_PER_MB as usize],
        )
        .unwrap();
        assert!(measure_used_bytes(directory.path()) < BYTES_PER_MB);
    }

    #[test]
    fn an_expiring_certificate_hides_no_other_problem() {
        let problems = [Problem::CertificateExpiring, Problem::TrafficExhausted];
        let lines = problems.map(|problem| format!("{}: {problem}\n", problem.as_label()));
        let (verdict, detail) = judge_readiness(&format!("ready\n{}", lines.concat()));
        assert_eq!(verdict, Verdict::Failed);
        assert!(
            problems
                .iter()
                .all(|problem| detail.contains(&problem.to_string()))
        );
    }
}
