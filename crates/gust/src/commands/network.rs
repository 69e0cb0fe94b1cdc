//! `gust network`: the authority's commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use gust_log::{ChannelId, ControlRecord, PublicKey, RelayCertificate, RelayId, Signed};
use gust_net::files::TomlFile;
use gust_wire::{Admission, Contact, Network};
use serde::{Deserialize, Serialize};

use crate::authority::Authority;
use crate::exit::UsageError;
use crate::options::{NetworkOption, resolve_config_path};

const AUTHORITY_FILE_NAME: &str = "authority.key";

#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Create a network: an authority key and network.toml
    Init {
        /// Where to write authority.key and network.toml
        #[arg(long, value_name = "DIR", default_value = ".")]
        directory: PathBuf,
        /// A relay to contact first: HOST:PORT, or a wss:// URL for browsers. Repeat it, and
        /// name five or more relays of different operators
        #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
        bootstrap: Vec<Contact>,
        /// Carry any channel without a grant. Anyone who can reach the relays can fill their disks
        #[arg(long)]
        open: bool,
    },
    /// Certify a relay and its failure domain, or renew its certificate. Works offline
    Certify(CertifyArgs),
    /// Admit a channel
    Grant {
        /// Channel ID
        channel: ChannelId,
        #[command(flatten)]
        issue: IssueOptions,
    },
    /// Expel a relay or channel
    Deny {
        /// Relay ID or channel ID
        #[arg(value_parser = parse_subject)]
        subject: PublicKey,
        /// Lift an earlier denial
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        issue: IssueOptions,
    },
    /// Send a grant or denial that was signed offline with --output
    Submit {
        /// The record file
        file: PathBuf,
        #[command(flatten)]
        network: NetworkOption,
    },
}

#[derive(Args)]
pub struct CertifyArgs {
    /// Relay ID, as printed by `gust relay init`
    relay: RelayId,
    /// Failure domain. Give one name to all relays that can fail together, such as one operator's
    #[arg(long)]
    domain: String,
    /// Capacity in Mbit/s. Values above 1,000 rank like 1,000
    #[arg(long, default_value_t = 1000, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    weight_mbit: u32,
    /// Lifetime of the certificate
    #[arg(long, default_value = "365d", value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Where to write the certificate
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    authority: AuthorityOption,
}

#[derive(Args)]
pub struct IssueOptions {
    /// Write the record to this new file for `gust network submit`, instead of sending it
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    authority: AuthorityOption,
    #[command(flatten)]
    network: NetworkOption,
}

#[derive(Args)]
struct AuthorityOption {
    /// Authority key file [default: ~/.config/gust/authority.key]
    #[arg(long, env = "GUST_AUTHORITY", value_name = "FILE")]
    authority: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct RecordFile(ControlRecord);

impl TomlFile for RecordFile {
    const FORMAT: &'static str = "gust-control-record";
}

pub async fn run_network_command(command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Init {
            directory,
            bootstrap,
            open,
        } => {
            let (key_path, network_path) = (
                directory.join(AUTHORITY_FILE_NAME),
                directory.join("network.toml"),
            );
            ensure!(
                !network_path.exists(),
                "{} already exists",
                network_path.display()
            );
            let authority = Authority::generate()?;
            authority.create_file(&key_path)?;
            let admission = if open {
                Admission::Open
            } else {
                Admission::Granted
            };
            Network {
                authorities: [authority.public_key()].into(),
                admission,
                bootstrap,
                ..Network::default()
            }
            .create_file(&network_path)?;
            eprintln!(
                "Publish {}. Back up {} and keep it off every relay.",
                network_path.display(),
                key_path.display()
            );
            Ok(())
        }
        NetworkCommand::Certify(args) => certify_relay(args),
        NetworkCommand::Grant { channel, issue } => {
            issue_record(issue, |authority| authority.sign_grant(channel)).await
        }
        NetworkCommand::Deny {
            subject,
            undo,
            issue,
        } => issue_record(issue, |authority| authority.sign_denial(subject, !undo)).await,
        NetworkCommand::Submit { file, network } => {
            send_record(RecordFile::read_file(&file)?.0, &network).await
        }
    }
}

fn certify_relay(args: CertifyArgs) -> anyhow::Result<()> {
    let authority = args.authority.read_authority()?;
    // "Acme" and "acme " must not count as two of the three domains that save a segment.
    let domain = args.domain.trim().to_lowercase();
    let certificate =
        authority.sign_certificate(args.relay, &domain, args.weight_mbit, args.valid_for);
    certificate
        .verify(&[authority.public_key()])
        .map_err(|error| UsageError(format!("invalid --domain: {error}")))?;
    // A renewal replaces the old certificate. Any other file, such as a key, is never overwritten.
    match Signed::<RelayCertificate>::read_file(&args.output) {
        Ok(_) => certificate.write_file(&args.output)?,
        Err(_) => certificate.create_file(&args.output)?,
    }
    eprintln!(
        "Certified relay {} in domain {domain:?}. Send {} to its operator.",
        args.relay,
        args.output.display()
    );
    Ok(())
}

async fn issue_record(
    options: IssueOptions,
    sign_record: impl FnOnce(&Authority) -> ControlRecord,
) -> anyhow::Result<()> {
    let record = sign_record(&options.authority.read_authority()?);
    match options.output {
        Some(path) => Ok(RecordFile(record).create_file(&path)?),
        None => send_record(record, &options.network).await,
    }
}

async fn send_record(record: ControlRecord, network: &NetworkOption) -> anyhow::Result<()> {
    let network = network.read_network()?;
    record
        .verify(&network.authorities)
        .context("the network would reject this record")?;
    crate::submit::submit_with_progress(&network, record).await
}

fn parse_subject(text: &str) -> anyhow::Result<PublicKey> {
    Ok(if text.contains(':') {
        text.parse::<ChannelId>()?.into()
    } else {
        text.parse()?
    })
}

impl AuthorityOption {
    fn read_authority(self) -> anyhow::Result<Authority> {
        Ok(Authority::read_file(&resolve_config_path(
            self.authority,
            AUTHORITY_FILE_NAME,
            "--authority FILE",
        )?)?)
    }
}
