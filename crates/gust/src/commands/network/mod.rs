//! `gust network`: the authority's commands, and the view of the whole network.

mod authority_options;
mod certify;
mod issue;
mod ledger;
mod list;
mod record_file;
mod snapshot;
mod status;
mod unlisted;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use gust_log::LeaseDuration;
use gust_net::files::{Overwrite, TomlFile, write_atomically};
use gust_wire::{Admission, Contact, Network, PlayerAddress, Seed};

pub use self::ledger::is_ledger_line;
use crate::authority::Authority;
use crate::options::{NetworkOption, get_unix_ms};
use authority_options::{AUTHORITY_FILE_NAME, AuthorityOptions, derive_ledger_path};
use ledger::Ledger;
use unlisted::{UnlistedPolicy, import_unlisted};

#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Create a network: an authority key and network.toml
    Init(InitArgs),
    /// Certify a relay and its failure domain, or renew its certificate. Works offline
    Certify(certify::CertifyArgs),
    /// Admit channels
    Grant(issue::GrantArgs),
    /// Expel a relay or channel
    Deny(issue::DenyArgs),
    /// Change the sizes of the tiers in which relays pass on a channel, on all relays at one time
    Tiers(issue::TiersArgs),
    /// Print the relays, grants and denials that this authority has issued. Works offline
    List {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        authority: AuthorityOptions,
    },
    /// Renew every certificate, and sign every grant, denial and tier size again. Works offline, with --snapshot
    Reissue(certify::ReissueArgs),
    /// Save the certificates, grants and denials that the relays hold, for an offline `reissue`. Needs no key
    Snapshot(snapshot::SnapshotArgs),
    /// Show which relays are up, with their versions, capacity, load, storage and problems. Needs no key
    Status(status::StatusArgs),
    /// Send grants, denials or tier sizes that were signed offline
    Submit {
        /// The record file
        file: PathBuf,
        #[command(flatten)]
        network: NetworkOption,
    },
}

#[derive(Args)]
pub struct InitArgs {
    /// Where to write authority.key and network.toml
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// A relay to contact first: HOST:PORT, or a wss:// or wt:// address for browsers. Repeat it, and
    /// name five or more relays of different operators
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    bootstrap: Vec<Contact>,
    /// A source of many relay addresses: a DNS name as HOST:PORT, or the URL of a list. Repeatable
    #[arg(long, value_name = "SEED")]
    seed: Vec<Seed>,
    /// Where the files of `gust player export` are served. Share links then open in a browser
    #[arg(long, value_name = "URL", value_parser = |text: &str| PlayerAddress::try_from(text.to_owned()))]
    player: Option<PlayerAddress>,
    /// Carry any channel without a grant. Anyone who can reach the relays can fill their disks
    #[arg(long)]
    open: bool,
    /// How long a relay that stops or becomes unreachable keeps its ranks [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = parse_lease)]
    lease: Option<LeaseDuration>,
    /// Give the network in this file a new authority key, after a leak
    #[arg(long, value_name = "FILE")]
    replace: Option<PathBuf>,
    /// With --replace: the old key's ledger, which is copied [default: authority.ledger beside that file]
    #[arg(long, env = "GUST_LEDGER", value_name = "FILE")]
    ledger: Option<PathBuf>,
    /// With --replace: what becomes of the records that the relays hold and the ledger lacks
    #[arg(long, requires = "replace", value_name = "POLICY")]
    unlisted: Option<UnlistedPolicy>,
}

pub async fn run_network_command(command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Init(args) => create_network(args).await,
        NetworkCommand::Certify(args) => certify::certify_relay(args),
        NetworkCommand::Grant(args) => issue::grant_channels(args).await,
        NetworkCommand::Deny(args) => issue::deny_subject(args).await,
        NetworkCommand::Tiers(args) => issue::schedule_tiers(args).await,
        NetworkCommand::List { json, authority } => {
            let ledger = authority.open_ledger()?;
            ensure!(
                ledger.path().exists(),
                "the ledger {} does not exist; the next certificate, grant or denial creates it",
                ledger.path().display()
            );
            Ok(list::print_listing(&ledger, json)?)
        }
        NetworkCommand::Reissue(args) => certify::reissue_records(args).await,
        NetworkCommand::Snapshot(args) => snapshot::write_snapshot(args).await,
        NetworkCommand::Status(args) => status::report_status(args).await,
        NetworkCommand::Submit { file, network } => issue::submit_file(&file, &network).await,
    }
}

/// Parses the value of `--lease`.
pub fn parse_lease(text: &str) -> anyhow::Result<LeaseDuration> {
    Ok(humantime::parse_duration(text)?.as_secs().try_into()?)
}

async fn create_network(args: InitArgs) -> anyhow::Result<()> {
    let key_path = args.directory.join(AUTHORITY_FILE_NAME);
    let (network_path, ledger_path) = (
        args.directory.join("network.toml"),
        derive_ledger_path(&key_path),
    );
    for path in [&network_path, &key_path, &ledger_path] {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    let authority = Authority::generate()?;
    let authorities = [authority.public_key()].into();
    let (mut network, mut ledger_bytes) = (
        Network {
            authorities,
            ..Network::default()
        },
        Vec::new(),
    );
    network.id = Some(network.id());
    let mut imported = Vec::new();
    if let Some(old_path) = &args.replace {
        let old = Network::read_file(old_path)?;
        network = Network {
            id: Some(old.id()),
            authorities: network.authorities,
            ..old.clone()
        };
        let old_ledger_path = (args.ledger.clone())
            .unwrap_or_else(|| derive_ledger_path(&old_path.with_file_name(AUTHORITY_FILE_NAME)));
        match std::fs::read(&old_ledger_path) {
            Ok(bytes) => ledger_bytes = bytes,
            Err(error) => eprintln!(
                "warning: cannot read {}: {error}; copy the old ledger to {}",
                old_ledger_path.display(),
                ledger_path.display()
            ),
        }
        let old_ledger = Ledger::open(&old_ledger_path)?;
        imported = import_unlisted(old, &old_ledger, args.unlisted).await?;
        // `GUST_LEDGER` makes the following commands read that ledger instead of the copy.
        if args.ledger.is_some() && !imported.is_empty() {
            old_ledger.record_entries(imported.clone());
        }
    }
    network.bootstrap.extend(args.bootstrap);
    network.seeds.extend(args.seed);
    network.player = args.player.or(network.player);
    network.lease = args.lease.unwrap_or(network.lease);
    if args.open {
        network.admission = Admission::Open;
    }
    authority.create_file(&key_path)?;
    write_atomically(&ledger_path, &ledger_bytes, 0o644, Overwrite::Refuse)
        .with_context(|| format!("cannot create {}", ledger_path.display()))?;
    let ledger = Ledger::open(&ledger_path)?;
    (ledger.append_entries(imported))
        .with_context(|| format!("cannot write {}", ledger_path.display()))?;
    if args.replace.is_some() {
        let path = ledger.get_comparison_marker();
        std::fs::write(&path, get_unix_ms().to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    network.create_file(&network_path)?;
    eprintln!(
        "Publish {}. Back up {} and {}, and keep the key off every relay.",
        network_path.display(),
        key_path.display(),
        ledger_path.display()
    );
    Ok(())
}
