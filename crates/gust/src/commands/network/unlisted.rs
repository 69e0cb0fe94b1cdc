//! Compares the ledger with the relays before a change of authority or a renewal, which let the records that the
//! ledger lacks end. Such a record may be the authority's own or a thief's, so the operator decides.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use gust_log::{
    ControlRecord, PublicKey, RecordKey, RecordKind, RelayCertificate, Signed, TierShape,
};
use gust_net::client::{query_membership, wait_for_running_relay};
use gust_wire::Network;

use super::ledger::{Action, Ledger, Subject};
use super::snapshot::{MAX_AGE_DAYS, read_snapshot};
use crate::options::{OFFLINE_TIMEOUT, add_known_peers, get_unix_ms};

/// What becomes of the denials, grants, certificates and tier sizes that the relays hold and the ledger lacks.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum UnlistedPolicy {
    /// Add them to the ledger
    Keep,
    /// Let them expire or end with the old key, and contact no relay
    Drop,
}

/// Returns the entries to add to the new ledger, and prints each.
pub async fn import_unlisted(
    network: Network,
    ledger: &Ledger,
    policy: Option<UnlistedPolicy>,
) -> anyhow::Result<Vec<(u64, Action)>> {
    if policy == Some(UnlistedPolicy::Drop) {
        return Ok(Vec::new());
    }
    let query = async { anyhow::Ok(query_membership(&add_known_peers(network).await?).await?) };
    let records = query.await.context(
        "cannot compare the ledger with the relays; \
         if the ledger is complete, pass --unlisted drop",
    )?;
    select_unlisted(&records, ledger, policy)
}

/// The result of comparing a ledger with the relays.
pub enum Comparison {
    /// The entries to add to the ledger.
    Complete(Vec<(u64, Action)>),
    /// Why there was no comparison. A restored ledger looks like a current one.
    Unavailable(anyhow::Error),
}

/// Like [`import_unlisted`], for a renewal by `authority`. A snapshot stands in for the relays.
pub async fn import_unlisted_for_renewal(
    network: Option<Network>,
    snapshot_path: Option<&Path>,
    authority: PublicKey,
    ledger: &Ledger,
    policy: Option<UnlistedPolicy>,
) -> anyhow::Result<Comparison> {
    if policy == Some(UnlistedPolicy::Drop) {
        return Ok(Comparison::Complete(Vec::new()));
    }
    let query = async {
        let network = network.filter(|network| network.authorities.contains(&authority));
        let network = add_known_peers(network.context("no network file lists this key")?).await?;
        (tokio::time::timeout(OFFLINE_TIMEOUT, wait_for_running_relay(&network)).await)
            .ok()
            .context("no relay answered")?;
        anyhow::Ok(query_membership(&network).await?)
    };
    let result = match snapshot_path {
        Some(path) => Ok(read_snapshot(path, authority)?),
        None => (query.await).context("cannot compare the ledger with the relays"),
    };
    match result {
        Ok(mut records) => {
            records.retain(|_, record| record.authority() == Some(authority));
            select_unlisted(&records, ledger, policy).map(Comparison::Complete)
        }
        Err(error) if policy.is_some() => Err(error),
        Err(_) if is_inherited(ledger, authority) => Ok(Comparison::Complete(Vec::new())),
        Err(error) => Ok(Comparison::Unavailable(error)),
    }
}

/// Returns whether `init --replace` has lately compared `ledger`, and `authority` has certified nothing since.
/// A backup from that time looks the same, but for the marker.
fn is_inherited(ledger: &Ledger, authority: PublicKey) -> bool {
    let mut certificates = ledger.certificates().values();
    let text = std::fs::read_to_string(ledger.get_comparison_marker()).unwrap_or_default();
    let max_age_ms = MAX_AGE_DAYS * 24 * 3600 * 1000;
    (text.trim().parse()).is_ok_and(|time_ms| get_unix_ms().abs_diff(time_ms) < max_age_ms)
        && certificates.len() > 0
        && certificates.all(|certificate| certificate.authority != authority)
}

fn select_unlisted(
    records: &BTreeMap<RecordKey, ControlRecord>,
    ledger: &Ledger,
    policy: Option<UnlistedPolicy>,
) -> anyhow::Result<Vec<(u64, Action)>> {
    let mut actions = Vec::new();
    for record in records.values() {
        if let Some((action, description)) = find_missing_action(record, records, ledger) {
            eprintln!("Not in the ledger: {description}");
            // An outdated snapshot must not override a later decision, nor a thief's serial a future one.
            let serial = match record {
                ControlRecord::Denial(denial) => Some(denial.serial),
                ControlRecord::Advertisement(relay) => relay.certificate.serial(),
                _ => None,
            };
            actions.push((serial.unwrap_or(u64::MAX).min(get_unix_ms()), action));
        }
    }
    ensure!(
        actions.is_empty() || policy.is_some(),
        "the relays hold {} records that {} lacks. Pass --unlisted keep if they are yours, or --unlisted drop if \
         a thief signed them. To keep only some, first repeat their commands with the key that signed them",
        actions.len(),
        ledger.path().display()
    );
    if !actions.is_empty() {
        eprintln!("Adding these {} records to the ledger", actions.len());
    }
    Ok(actions)
}

fn find_missing_action(
    record: &ControlRecord,
    records: &BTreeMap<RecordKey, ControlRecord>,
    ledger: &Ledger,
) -> Option<(Action, String)> {
    match record {
        ControlRecord::Denial(denial) if denial.is_denied => {
            let key = RecordKey {
                subject: denial.subject,
                kind: RecordKind::Advertisement,
            };
            let subjects = [
                Subject::Channel(key.subject.into()),
                Subject::Relay(key.subject.into()),
            ];
            let subject =
                subjects[usize::from(records.contains_key(&key) || ledger.contains(subjects[1]))];
            // A later readmission in the ledger has yet to be submitted.
            let is_lifted = ledger.readmission_times().get(&key.subject) > Some(&denial.serial);
            let is_listed =
                (subjects.iter()).any(|subject| ledger.denial_times().contains_key(subject));
            (!is_lifted && !is_listed)
                .then(|| (Action::Deny(subject), format!("the denial of {subject}")))
        }
        ControlRecord::Denial(denial) => [
            Subject::Channel(denial.subject.into()),
            Subject::Relay(denial.subject.into()),
        ]
        .into_iter()
        .find(|&subject| is_readmission_missing(subject, records, ledger))
        .map(|subject| {
            (
                Action::UndoDenial(subject),
                format!("the readmission of {subject}"),
            )
        }),
        ControlRecord::Grant(grant) if !ledger.grant_times().contains_key(&grant.channel) => {
            Some((
                Action::Grant(grant.channel),
                format!("the grant of {}", grant.channel),
            ))
        }
        ControlRecord::Advertisement(relay)
            if is_certificate_missing(&relay.certificate, records, ledger) =>
        {
            Some((
                Action::Certify(relay.certificate.content().clone()),
                format!(
                    "the {}certificate of {} in domain {:?} for {} Mbit/s",
                    if relay.certificate.is_expired(get_unix_ms()) {
                        "expired "
                    } else {
                        ""
                    },
                    relay.id(),
                    relay.domain(),
                    relay.certificate.weight_mbit
                ),
            ))
        }
        ControlRecord::NetworkAttribute(attribute) => {
            let shape = TierShape::from_attribute(attribute)?;
            let unix_seconds = TierShape::parse_subject(record.key().subject)?;
            (ledger.tier_shapes().get(&unix_seconds) != Some(&shape)).then(|| {
                (
                    Action::ScheduleTiers {
                        unix_seconds,
                        shape,
                    },
                    format!("tiers with {shape}"),
                )
            })
        }
        _ => None,
    }
}

/// Returns whether the ledger denies `subject`, and `records` have a later readmission.
fn is_readmission_missing(
    subject: Subject,
    records: &BTreeMap<RecordKey, ControlRecord>,
    ledger: &Ledger,
) -> bool {
    let key = RecordKey {
        subject: subject.to_key(),
        kind: RecordKind::Denial,
    };
    match (records.get(&key), ledger.denial_times().get(&subject)) {
        (Some(ControlRecord::Denial(denial)), Some(&serial)) => {
            !denial.is_denied && denial.serial > serial
        }
        _ => false,
    }
}

/// Returns whether the ledger lacks the relay, or has it only with an earlier domain or weight.
fn is_certificate_missing(
    certificate: &Signed<RelayCertificate>,
    records: &BTreeMap<RecordKey, ControlRecord>,
    ledger: &Ledger,
) -> bool {
    let subject = Subject::Relay(certificate.relay);
    let Some(listed) = ledger.certificates().get(&certificate.relay) else {
        return !ledger.contains(subject) || is_readmission_missing(subject, records, ledger);
    };
    (&listed.domain, listed.weight_mbit) != (&certificate.domain, certificate.weight_mbit)
        && match certificate.serial() {
            Some(serial) => serial > ledger.get_certificate_serial(certificate.relay),
            None => certificate.expires_at_seconds > listed.expires_at_seconds,
        }
}
