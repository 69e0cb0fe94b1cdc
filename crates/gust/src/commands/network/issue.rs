//! `gust network grant`, `deny`, `tiers` and `submit`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use gust_log::{ChannelId, ControlRecord, TierShape};
use gust_net::DriverOptions;
use gust_net::client::{DeliveryError, query_records, submit_batch};
use gust_wire::{Admission, Network};

use super::authority_options::AuthorityOptions;
use super::ledger::{Action, Subject};
use super::record_file::{create_record_file, read_record_file};
use crate::exit::UsageError;
use crate::options::{NetworkOption, get_unix_ms};

/// Ten times the channels of the largest planned network.
const MAX_CHANNEL_COUNT: usize = 300_000;
const MAX_LIST_LENGTH: u64 = 128 << 20;
/// Channels whose denials are looked up on the relays. Larger batches rely on the ledger.
const MAX_QUERIED_COUNT: usize = 1000;

#[derive(Args)]
pub struct GrantArgs {
    /// Channel IDs
    #[arg(required_unless_present = "file", value_name = "CHANNEL")]
    channels: Vec<ChannelId>,
    /// Read channel IDs from this file, one on each line; - is standard input
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    #[command(flatten)]
    issue: IssueOptions,
}

#[derive(Args)]
pub struct DenyArgs {
    /// Relay ID or channel ID
    subject: Subject,
    /// Lift an earlier denial
    #[arg(long)]
    undo: bool,
    /// Accept an ID that neither the ledger nor the relays know
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    issue: IssueOptions,
}

#[derive(Args)]
pub struct TiersArgs {
    /// Relays that take a channel from its homes. A network starts with 20
    #[arg(long, value_name = "COUNT")]
    first_size: u16,
    /// Ratio between each later tier and the preceding one. A network starts with 16
    #[arg(long)]
    factor: u16,
    /// Time from now to the change, in which the record must reach every relay
    #[arg(long, default_value = "10m", value_name = "DURATION", value_parser = humantime::parse_duration)]
    after: Duration,
    #[command(flatten)]
    issue: IssueOptions,
}

#[derive(Args)]
struct IssueOptions {
    /// Write to this new file for `gust network submit`, instead of sending
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    authority: AuthorityOptions,
    #[command(flatten)]
    network: NetworkOption,
}

/// Where signed records go.
enum Destination {
    File(PathBuf),
    Network(Network),
}

pub async fn grant_channels(args: GrantArgs) -> anyhow::Result<()> {
    let listed = args.file.as_deref().map(read_channel_list).transpose()?;
    let channels: BTreeSet<_> = listed.into_iter().flatten().chain(args.channels).collect();
    if !(1..=MAX_CHANNEL_COUNT).contains(&channels.len()) {
        bail!(UsageError(format!(
            "expected 1 to {MAX_CHANNEL_COUNT} channels, found {}",
            channels.len()
        )));
    }
    let (authority, ledger) = args.issue.authority.open_authority()?;
    let destination = args.issue.resolve_destination().await?;
    let mut denied: BTreeSet<_> = (channels.iter().copied())
        .filter(|&channel| {
            ledger
                .denial_times()
                .contains_key(&Subject::Channel(channel))
        })
        .collect();
    if let Destination::Network(network) = &destination
        && channels.len() <= MAX_QUERIED_COUNT
    {
        let subjects: Vec<_> = channels.iter().map(|&channel| channel.into()).collect();
        for record in query_records(network, &subjects).await?.into_values() {
            match record {
                ControlRecord::Denial(denial) if denial.is_denied => {
                    denied.insert(denial.subject.into())
                }
                ControlRecord::Denial(denial) => denied.remove(&denial.subject.into()),
                _ => false,
            };
        }
    }
    let records = channels
        .iter()
        .map(|&channel| authority.sign_grant(channel));
    let update_ledger = || ledger.record_actions(channels.iter().copied().map(Action::Grant));
    destination
        .deliver_records(records.collect(), update_ledger)
        .await?;
    for channel in &denied {
        eprintln!("{channel} is denied; run `gust network deny --undo {channel}`");
    }
    ensure!(
        denied.is_empty(),
        "a grant does not lift a denial; still refused: {}",
        denied.len()
    );
    Ok(())
}

pub async fn deny_subject(args: DenyArgs) -> anyhow::Result<()> {
    let (authority, ledger) = args.issue.authority.open_authority()?;
    let (subject, destination) = (args.subject, args.issue.resolve_destination().await?);
    if !args.force && !ledger.contains(subject) {
        match &destination {
            Destination::Network(network) => check_subject_exists(network, subject).await?,
            Destination::File(_) => {
                eprintln!("warning: the ledger does not list {subject}; check the ID")
            }
        }
    }
    let mut serial = ledger.compute_next_serial(subject);
    if let Destination::Network(network) = &destination {
        // Denied relays have no current records, and must still receive the record that readmits them.
        let held = match query_records(network, &[subject.to_key()]).await {
            Err(DeliveryError::Unsynchronized | DeliveryError::Busy) => Default::default(),
            result => result?,
        };
        for record in held.values() {
            if let ControlRecord::Denial(denial) = record {
                serial = serial.max(denial.serial.saturating_add(1));
            }
        }
    }
    let record = authority.sign_denial(subject.to_key(), !args.undo, serial);
    let action = match args.undo {
        true => Action::UndoDenial(subject),
        false => Action::Deny(subject),
    };
    let update_ledger = || ledger.record_actions_at(serial, [action]);
    destination
        .deliver_records(vec![record], update_ledger)
        .await
}

pub async fn schedule_tiers(args: TiersArgs) -> anyhow::Result<()> {
    let shape = TierShape::new(args.first_size, args.factor).ok_or_else(|| {
        UsageError(format!(
            "expected --first-size in {:?} and --factor in {:?}",
            TierShape::FIRST_SIZES,
            TierShape::FACTORS
        ))
    })?;
    let (authority, ledger) = args.issue.authority.open_authority()?;
    let unix_seconds = (get_unix_ms() / 1000).saturating_add(args.after.as_secs());
    let record = authority.sign_tier_shape(shape, unix_seconds);
    let update_ledger = || {
        ledger.record_actions([Action::ScheduleTiers {
            unix_seconds,
            shape,
        }])
    };
    args.issue
        .resolve_destination()
        .await?
        .deliver_records(vec![record], update_ledger)
        .await
}

pub async fn submit_file(path: &Path, network: &NetworkOption) -> anyhow::Result<()> {
    let records = read_record_file(path)?;
    let destination = Destination::Network(network.discover_network().await?);
    destination.deliver_records(records, || {}).await
}

/// An open network keeps no record of its channels, so any of them may exist.
async fn check_subject_exists(network: &Network, subject: Subject) -> anyhow::Result<()> {
    ensure!(
        matches!(
            (subject, network.admission),
            (Subject::Channel(_), Admission::Open)
        ) || !query_records(network, &[subject.to_key()])
            .await?
            .is_empty(),
        "neither the ledger nor the relays know {subject}; check the ID, or pass --force"
    );
    Ok(())
}

impl IssueOptions {
    async fn resolve_destination(self) -> anyhow::Result<Destination> {
        Ok(match self.output {
            Some(path) => Destination::File(path),
            None => Destination::Network(self.network.discover_network().await?),
        })
    }
}

impl Destination {
    /// A record takes effect once any relay has it, so `update_ledger` runs before it is sent.
    async fn deliver_records(
        self,
        records: Vec<ControlRecord>,
        update_ledger: impl FnOnce(),
    ) -> anyhow::Result<()> {
        match self {
            Self::File(path) => Ok(create_record_file(records, &path).map(|()| update_ledger())?),
            Self::Network(network) => {
                for record in &records {
                    (record.verify(&network.authorities))
                        .context("the network would reject this record")?;
                }
                update_ledger();
                send_records(&network, records.clone()).await?;
                check_denials_in_force(&network, &records).await
            }
        }
    }
}

/// A relay acknowledges a denial also if it holds a newer record with the opposite value.
async fn check_denials_in_force(
    network: &Network,
    records: &[ControlRecord],
) -> anyhow::Result<()> {
    let get_value = |record: &ControlRecord| match record {
        ControlRecord::Denial(denial) => Some((record.key(), denial.is_denied)),
        _ => None,
    };
    let values: Vec<_> = records.iter().filter_map(get_value).collect();
    for chunk in values.chunks(MAX_QUERIED_COUNT) {
        let subjects: Vec<_> = chunk.iter().map(|(key, _)| key.subject).collect();
        let held = (query_records(network, &subjects).await)
            .context("cannot check that the denial is in force")?;
        for (key, is_denied) in chunk {
            ensure!(
                held.get(key).and_then(get_value) != Some((*key, !is_denied)),
                "the record for {} has no effect, because the relays hold a newer one with the opposite value; \
                 repeat `gust network deny` without --output",
                key.subject
            );
        }
    }
    Ok(())
}

async fn send_records(network: &Network, records: Vec<ControlRecord>) -> anyhow::Result<()> {
    if records.is_empty() {
        eprintln!("The file holds no record, so nothing was sent");
        return Ok(());
    }
    let (mut batch, others): (Vec<_>, Vec<_>) = (records.into_iter())
        .partition(|record| matches!(record, ControlRecord::Grant(_) | ControlRecord::Denial(_)));
    if batch.len() > 1 {
        send_batch(network, &std::mem::take(&mut batch)).await?;
    }
    for record in batch.into_iter().chain(others) {
        crate::submit::submit_with_progress(network, record).await?;
    }
    Ok(())
}

async fn send_batch(network: &Network, records: &[ControlRecord]) -> anyhow::Result<()> {
    let progress_bar = crate::diagnostics::create_progress_bar(Some(records.len() as u64));
    let report_progress = |stored_count| progress_bar.set_position(stored_count as u64);
    let progress =
        submit_batch(network, records, DriverOptions::default(), report_progress).await?;
    progress_bar.finish_and_clear();
    eprintln!(
        "Done: at least {} relays in {} failure domains hold each of {} records and pass it on",
        progress.relay_count,
        progress.domain_count,
        records.len()
    );
    Ok(())
}

/// Reads one channel ID from each line that is not blank or a `#` comment.
fn read_channel_list(path: &Path) -> anyhow::Result<Vec<ChannelId>> {
    let describe_failure = || format!("cannot read the channel list {}", path.display());
    let reader: Box<dyn Read> = match path == Path::new("-") {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(path).with_context(describe_failure)?),
    };
    let text =
        io::read_to_string(reader.take(MAX_LIST_LENGTH + 1)).with_context(describe_failure)?;
    ensure!(
        text.len() as u64 <= MAX_LIST_LENGTH,
        "{}: it exceeds {MAX_LIST_LENGTH} bytes",
        describe_failure()
    );
    let lines = text.trim_start_matches('\u{feff}').lines().zip(1..);
    lines
        .flat_map(|(line, number)| line.split('\r').zip(std::iter::repeat(number)))
        .map(|(line, number)| (line.split('#').next().unwrap_or_default().trim(), number))
        .filter(|(line, _)| !line.is_empty())
        .map(|(line, number)| {
            line.parse()
                .with_context(|| format!("{}, line {number}", describe_failure()))
        })
        .collect()
}
