//! `gust network snapshot`: the relays' membership records in a file, with which an offline machine compares its ledger.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use gust_log::{ControlRecord, PublicKey, RecordKey};
use gust_net::client::query_membership;
use gust_net::files::TomlFile;
use serde::{Deserialize, Serialize};

use crate::exit::VerificationError;
use crate::options::{NetworkOption, add_known_peers, get_unix_ms};

/// An older snapshot may be as outdated as the ledger.
pub const MAX_AGE_DAYS: u64 = 7;

#[derive(Args)]
pub struct SnapshotArgs {
    /// Where to write the snapshot
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    network: NetworkOption,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SnapshotFile {
    taken_at_seconds: u64,
    authorities: Vec<PublicKey>,
    records: Vec<ControlRecord>,
}

impl TomlFile for SnapshotFile {
    const FORMAT: &'static str = "gust-membership-snapshot";
    /// Holds 300,000 grants.
    const MAX_LENGTH: u64 = 128 << 20;
}

pub async fn write_snapshot(args: SnapshotArgs) -> anyhow::Result<()> {
    let network = add_known_peers(args.network.read_network()?).await?;
    let snapshot = SnapshotFile {
        taken_at_seconds: get_unix_ms() / 1000,
        authorities: network.authorities.to_vec(),
        records: query_membership(&network).await?.into_values().collect(),
    };
    snapshot.create_file(&args.output)?;
    eprintln!(
        "Wrote {} records. Within {MAX_AGE_DAYS} days, pass {} to `gust network reissue --snapshot`.",
        snapshot.records.len(),
        args.output.display()
    );
    Ok(())
}

/// Returns the verified records of `authority` in the snapshot at `path`.
pub fn read_snapshot(
    path: &Path,
    authority: PublicKey,
) -> anyhow::Result<BTreeMap<RecordKey, ControlRecord>> {
    let (snapshot, name) = (SnapshotFile::read_file(path)?, path.display());
    ensure!(
        snapshot.authorities.contains(&authority),
        "{name} is a snapshot of a network that does not list this authority key"
    );
    let age_days = (get_unix_ms() / 1000).saturating_sub(snapshot.taken_at_seconds) / 86_400;
    ensure!(
        age_days < MAX_AGE_DAYS,
        "{name} is {age_days} days old, and must be under {MAX_AGE_DAYS}; run `gust network snapshot` again"
    );
    let verify_record = |record: ControlRecord| {
        let result = record.verify(&[authority]);
        (result.map(|()| (record.key(), record)))
            .map_err(|rejection| VerificationError(rejection.to_string()))
            .with_context(|| format!("{name} has an invalid record"))
    };
    (snapshot.records.into_iter())
        .filter(|record| record.authority() == Some(authority))
        .map(verify_record)
        .collect()
}
