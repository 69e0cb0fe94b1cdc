//! `gust network certify` and `gust network reissue`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use gust_log::{RelayCertificate, RelayId, Signed};
use gust_net::files::TomlFile;

use super::authority_options::AuthorityOptions;
use super::ledger::{Action, Ledger, Subject};
use super::record_file::create_record_file;
use super::unlisted::{Comparison, UnlistedPolicy, import_unlisted_for_renewal};
use crate::authority::RelayTerms;
use crate::exit::{UnconfirmedError, UsageError};
use crate::options::NetworkOption;

const DEFAULT_WEIGHT_MBIT: u32 = 1000;

#[derive(Args)]
pub struct CertifyArgs {
    /// Relay ID, as printed by `gust relay init`
    relay: RelayId,
    /// Failure domain. Give one name to all relays that can fail together, such as one operator's
    /// [default: the previous certificate's]
    #[arg(long)]
    domain: Option<String>,
    /// Capacity in Mbit/s. Values above 1,000 rank like 1,000 [default: the previous certificate's,
    /// or 1000]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    weight_mbit: Option<u32>,
    /// Where to write the certificate
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    signing: SigningOptions,
}

#[derive(Args)]
pub struct ReissueArgs {
    /// Where to write RELAY_ID.toml for each relay, and records.toml for `gust network submit`
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// What becomes of the records that the relays hold and the ledger lacks
    #[arg(long, value_name = "POLICY")]
    unlisted: Option<UnlistedPolicy>,
    /// Compare the ledger with this file of `gust network snapshot`, and contact no relay
    #[arg(long, value_name = "FILE")]
    snapshot: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOption,
    #[command(flatten)]
    signing: SigningOptions,
}

#[derive(Args)]
struct SigningOptions {
    /// Lifetime of a certificate
    #[arg(long, default_value = "365d", value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    authority: AuthorityOptions,
}

pub fn certify_relay(args: CertifyArgs) -> anyhow::Result<()> {
    let (authority, ledger) = args.signing.authority.open_authority()?;
    // A certificate from before the ledger existed, or from after its backup, is known only by its file.
    let replaced = (Signed::<RelayCertificate>::read_file(&args.output).ok())
        .filter(|file| file.relay == args.relay);
    let listed = ledger.certificates().get(&args.relay);
    let listed_serial = ledger.get_certificate_serial(args.relay);
    let previous_serial = (replaced.as_ref())
        .filter(|file| file.verify(&[authority.public_key()]).is_ok())
        .and_then(Signed::<RelayCertificate>::serial)
        .map_or(listed_serial, |serial| serial.max(listed_serial));
    let previous = (listed.filter(|_| previous_serial == listed_serial))
        .or(replaced.as_deref())
        .map(RelayTerms::from);
    // Only `--domain` is a decision that may override a correction that the ledger lacks.
    let serial = match args.domain {
        Some(_) => (ledger.compute_next_serial(Subject::Relay(args.relay)))
            .max(previous_serial.saturating_add(1)),
        None => previous_serial.saturating_add(args.weight_mbit.is_some().into()),
    };
    // "Acme" and "acme " must not count as two of the three domains that save a segment.
    let domain = (args
        .domain
        .map(|domain| domain.trim().to_lowercase().into()))
    .or(previous.as_ref().map(|terms| terms.domain.clone()))
    .ok_or_else(|| UsageError("a relay's first certificate needs --domain".into()))?;
    let terms = RelayTerms {
        domain,
        weight_mbit: (args.weight_mbit)
            .or(previous.as_ref().map(|terms| terms.weight_mbit))
            .unwrap_or(DEFAULT_WEIGHT_MBIT),
        rank_salt: previous.and_then(|terms| terms.rank_salt),
    };
    let certificate = authority.sign_certificate(args.relay, terms, args.signing.valid_for, serial);
    certificate
        .verify(&[authority.public_key()])
        .map_err(|error| UsageError(format!("invalid --domain: {error}")))?;
    write_certificate(&certificate, &args.output, &ledger)?;
    ledger.record_actions_at(serial, [Action::Certify(certificate.content().clone())]);
    eprintln!(
        "Certified relay {} in domain {:?} for {} Mbit/s. Send {} to its operator.",
        args.relay,
        certificate.domain,
        certificate.weight_mbit,
        args.output.display()
    );
    if ledger
        .denial_times()
        .contains_key(&Subject::Relay(args.relay))
    {
        eprintln!(
            "warning: the relay stays denied until `gust network deny --undo {}`",
            args.relay
        );
    }
    Ok(())
}

pub async fn reissue_records(args: ReissueArgs) -> anyhow::Result<()> {
    let (authority, ledger) = args.signing.authority.open_authority()?;
    ensure!(
        ledger.path().exists(),
        "the ledger {} does not exist; to rebuild it from the relays, create it as an empty file and pass --unlisted keep",
        ledger.path().display()
    );
    let network = args.network.find_network()?;
    let (snapshot_path, key) = (args.snapshot.as_deref(), authority.public_key());
    let comparison =
        import_unlisted_for_renewal(network, snapshot_path, key, &ledger, args.unlisted).await?;
    if let Comparison::Complete(imported) = &comparison
        && !imported.is_empty()
    {
        (ledger.append_entries(imported.clone()))
            .with_context(|| format!("cannot write {}", ledger.path().display()))?;
    }
    let ledger = Ledger::open(ledger.path())?;
    // Denials come first, so that a denied channel is never admitted in between.
    // They and the certificates keep their serials, so that a restored ledger overrides no later decision.
    let denials = (ledger.denial_times().iter())
        .map(|(subject, &serial)| authority.sign_denial(subject.to_key(), true, serial));
    let grants = ledger
        .grant_times()
        .keys()
        .map(|&channel| authority.sign_grant(channel));
    let tier_shapes = (ledger.tier_shapes().iter())
        .map(|(&unix_seconds, &shape)| authority.sign_tier_shape(shape, unix_seconds));
    let records: Vec<_> = denials.chain(grants).chain(tier_shapes).collect();
    let record_count = records.len();
    create_record_file(records, &args.output.join("records.toml"))
        .context("choose a new --output")?;
    let mut actions = Vec::new();
    for (&relay, previous) in ledger.certificates() {
        if !ledger.denial_times().contains_key(&Subject::Relay(relay)) {
            let serial = ledger.get_certificate_serial(relay);
            let certificate =
                authority.sign_certificate(relay, previous.into(), args.signing.valid_for, serial);
            write_certificate(
                &certificate,
                &args.output.join(format!("{relay}.toml")),
                &ledger,
            )?;
            actions.push((serial, Action::Certify(certificate.content().clone())));
        }
    }
    eprintln!(
        "Wrote {} certificates to {}, and {record_count} grants, denials and tier sizes to records.toml there.",
        actions.len(),
        args.output.display()
    );
    ledger.record_entries(actions);
    match comparison {
        Comparison::Complete(_) => Ok(()),
        Comparison::Unavailable(error) => Err(UnconfirmedError(format!(
            "{error:#}. The files are valid, but omit any relay that was certified, corrected or readmitted after a \
             backup of the ledger. Run `gust network snapshot` on a connected machine and pass --snapshot, or pass \
             --unlisted drop if the ledger is complete"
        ))
        .into()),
    }
}

/// A renewal replaces the old certificate. Any other file, such as a key, is never overwritten.
fn write_certificate(
    certificate: &Signed<RelayCertificate>,
    path: &Path,
    ledger: &Ledger,
) -> anyhow::Result<()> {
    // Most ledgers have none.
    let _ = std::fs::remove_file(ledger.get_comparison_marker());
    match Signed::<RelayCertificate>::read_file(path) {
        Ok(_) => Ok(certificate.write_file(path)?),
        Err(_) => Ok(certificate.create_file(path)?),
    }
}
