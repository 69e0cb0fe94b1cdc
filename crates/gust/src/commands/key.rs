//! `gust key`: creates, delegates and revokes a channel's keys.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use clap::{Args, Subcommand};
use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ChannelId, ControlRecord, RecordKey, RecordKind, Revocation,
    SecretKey, SessionKey, Signed, compute_min_serial, delegate_key, restrict_key,
};
use gust_net::client::{
    StatusError, get_channel_directory, query_network_time, query_network_time_within,
    query_records, query_status_once, wait_for_running_relay,
};
use gust_net::files::{TomlFile, generate_secret_key};
use gust_net::{Clock, DriverOptions, SystemClock};
use gust_viewer::{ChannelStatus, ViewerConfig, ViewerWarning};
use gust_wire::{Admission, Network, Now};
use serde::{Deserialize, Serialize};

use super::key_show::run_key_show;
use super::vouch::{StateDirectoryOption, VouchArgs, restore_history, run_vouch};
use crate::credentials::{
    IdentityOption, create_identity_file, read_session_key, write_session_key,
};
use crate::options::{
    NetworkOption, OFFLINE_TIMEOUT, add_known_peers, get_state_home, get_unix_ms,
    parse_key_lifetime,
};

/// How long a revocation that has been sent waits for the relays' time.
const LATE_CLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// Keys that are issued under a floor far ahead of the clock have serials within this distance of it.
const FLOOR_MARGIN: u64 = 1000;
const SERIAL_FILE_NAME: &str = "serial.toml";
/// Holds the highest floor alone.
const FLOOR_FILE_NAME: &str = "floor.toml";
/// Holds the highest floor that the relays have acknowledged or reported.
const CONFIRMED_FLOOR_FILE_NAME: &str = "confirmed-floor.toml";

type ChannelRecords = BTreeMap<RecordKey, ControlRecord>;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create a channel's identity key and print the channel ID
    Generate {
        /// File to create; an existing file is never overwritten
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print what a key file is, and its channel or relay ID
    Show {
        /// An identity, session, relay or authority key
        file: PathBuf,
    },
    /// Create a session key for an encoder that must not hold the identity key
    Delegate(DelegateArgs),
    /// Revoke session keys
    Revoke(RevokeArgs),
    /// Countersign your own video, so that it stays valid although its key is revoked
    Vouch(VouchArgs),
}

#[derive(Args)]
pub struct DelegateArgs {
    #[command(flatten)]
    identity: IdentityOption,
    #[command(flatten)]
    network: NetworkOption,
    /// Lifetime of the key from now, at most 24h
    #[arg(long, default_value = "4h", value_name = "DURATION", value_parser = parse_key_lifetime)]
    valid_for: Duration,
    /// Session key file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    identity: IdentityOption,
    #[command(flatten)]
    network: NetworkOption,
    /// Revoke this key and all older ones [default: every key issued so far]
    #[arg(long, value_name = "FILE")]
    session_key: Option<PathBuf>,
    /// Revoke all past and future keys, because the identity key leaked. This ends the channel for good; a terminal asks first
    #[arg(long, conflicts_with = "session_key")]
    retire_channel: bool,
    #[command(flatten)]
    state_directory: StateDirectoryOption,
}

/// The highest serial or floor that this machine has signed for a channel. It keeps offline
/// delegations and revocations in order when the clock steps back.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SerialFile {
    highest_serial: u64,
}

impl TomlFile for SerialFile {
    const FORMAT: &'static str = "gust-key-serial";
}

pub async fn run_key_command(command: KeyCommand) -> anyhow::Result<()> {
    match command {
        KeyCommand::Generate { output } => {
            let identity = generate_secret_key()?;
            let channel = ChannelId::from(identity.public_key());
            create_identity_file(&output, identity)?;
            Ok(writeln!(std::io::stdout(), "{channel}")?)
        }
        KeyCommand::Show { file } => run_key_show(&file),
        KeyCommand::Delegate(args) => run_delegate(args).await,
        KeyCommand::Revoke(args) => run_revoke(args).await,
        KeyCommand::Vouch(args) => run_vouch(args).await,
    }
}

async fn run_delegate(args: DelegateArgs) -> anyhow::Result<()> {
    let identity = args.identity.read_identity()?;
    let channel = identity.public_key().into();
    let network = args.network.find_network()?;
    let (mut unix_ms, mut floor) = (None, None);
    if let Some(network) = &network {
        (unix_ms, floor) = query_time_and_floor(network.clone(), channel).await;
        if floor.is_none() {
            eprintln!(
                "note: no relay reported the channel's floor; if another machine revoked keys in the last minute, this key is revoked too"
            );
        }
    }
    // The key proves that it follows this floor. The local one may be that of a failed revocation.
    let network_floor = floor.unwrap_or(0);
    ensure!(
        network_floor != u64::MAX,
        "the channel is retired, so no new key can sign for it"
    );
    if network_floor > 0 {
        record_serial(channel, CONFIRMED_FLOOR_FILE_NAME, network_floor);
    }
    let is_online = unix_ms.is_some() && floor.is_some();
    let unix_ms = unix_ms.unwrap_or_else(get_unix_ms);
    let serial = choose_key_serial(channel, unix_ms, network_floor, is_online)?;
    let sequence = unix_ms / 1000;
    let last_sequence = sequence + args.valid_for.as_secs();
    // The range starts early in case this machine's clock is fast.
    let sequences = sequence.saturating_sub(CLOCK_TOLERANCE_SECONDS)..=last_sequence;
    let mut key = delegate_key(
        &identity,
        generate_secret_key()?,
        sequences,
        serial,
        network_floor,
    );
    let mut scope = "on every network; pass --network FILE to restrict it".to_owned();
    if let Some(network) = network {
        key = restrict_key(key, &identity, &network.id());
        scope = format!("on network {:.16}", network.id());
    }
    write_session_key(&args.output, key)?;
    record_serial(channel, SERIAL_FILE_NAME, serial);
    let expiry = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(last_sequence));
    eprintln!(
        "Wrote {}: key serial {serial}, valid until {expiry} {scope}",
        args.output.display()
    );
    Ok(())
}

/// Returns the serial of a new key. If `is_online`, the relays have confirmed `unix_ms` and `network_floor`.
/// Fails if no serial both follows the earlier ones and is covered by another machine's default revocation.
fn choose_key_serial(
    channel: ChannelId,
    unix_ms: u64,
    network_floor: u64,
    is_online: bool,
) -> anyhow::Result<u64> {
    // The floor of a default revocation on another machine.
    let default_floor =
        (unix_ms + CLOCK_TOLERANCE_SECONDS * 1000).max(network_floor.saturating_add(FLOOR_MARGIN));
    // A stored value above it comes from a fast clock. Offline, the present clock may be the wrong one.
    let file_names = [FLOOR_FILE_NAME, CONFIRMED_FLOOR_FILE_NAME, SERIAL_FILE_NAME];
    let [floor, confirmed_floor, highest_serial] = file_names.map(|file_name| {
        Some(read_serial(channel, file_name))
            .filter(|&serial| !is_online || serial < default_floor - 1)
            .unwrap_or(0)
    });
    let min_serial = compute_min_serial(unix_ms, floor.max(confirmed_floor).max(network_floor));
    let serial = min_serial.max(highest_serial).saturating_add(1);
    let covered_floor = default_floor.max(confirmed_floor);
    ensure!(
        serial < covered_floor.saturating_add(FLOOR_MARGIN),
        "this machine has signed a serial that is {} s ahead of its clock, so `gust key revoke` on another machine \
         could miss the new key. Correct the clock, or repeat the command with --network where it reaches the relays. \
         If the clock is right now and no revocation succeeded while it was ahead, delete the keys that it issued \
         then, and {SERIAL_FILE_NAME} and {FLOOR_FILE_NAME} in {}",
        (serial - unix_ms) / 1000,
        get_serial_path(channel, "")?.display()
    );
    Ok(serial)
}

/// Returns the network's time and the floor of `channel`, each if enough relays answer.
async fn query_time_and_floor(network: Network, channel: ChannelId) -> (Option<u64>, Option<u64>) {
    let Ok(network) = add_known_peers(network).await else {
        return (None, None);
    };
    let floor = async {
        (tokio::time::timeout(OFFLINE_TIMEOUT, wait_for_running_relay(&network)).await).ok()?;
        Some(get_floor(
            &query_records(&network, &[channel.into()]).await.ok()?,
        ))
    };
    let clock = async {
        query_network_time(&network, channel)
            .await
            .ok()?
            .map(create_network_clock)
    };
    let (clock, floor) = tokio::join!(clock, floor);
    (clock.map(|clock| clock.now().unix_ms), floor)
}

fn get_floor(records: &ChannelRecords) -> u64 {
    let floor = records
        .iter()
        .find(|(key, _)| key.kind == RecordKind::Floor);
    floor.map_or(0, |(_, record)| record.version())
}

/// Continues from one reading of the relays' time.
struct NetworkClock(Now);

impl Clock for NetworkClock {
    fn now(&self) -> Now {
        self.0 + (SystemClock.now().instant - self.0.instant)
    }
}

fn create_network_clock(unix_ms: u64) -> Arc<dyn Clock> {
    Arc::new(NetworkClock(Now {
        unix_ms,
        ..SystemClock.now()
    }))
}

async fn run_revoke(args: RevokeArgs) -> anyhow::Result<()> {
    let identity = args.identity.read_identity()?;
    let network = args.network.read_network()?;
    if args.retire_channel && std::io::stdin().is_terminal() {
        confirm_retirement(identity.public_key().into())?;
    }
    let network = args.state_directory.add_known_peers(network).await?;
    let (floor, check_result) = match &args.session_key {
        _ if args.retire_channel => (
            submit_revocation(&identity, &network, u64::MAX).await?,
            Ok(()),
        ),
        Some(path) => (revoke_named_key(&identity, &network, path).await?, Ok(())),
        None => revoke_all_keys(&identity, &network).await?,
    };
    if floor == u64::MAX {
        eprintln!("The channel is retired: none of its video plays or verifies any more");
        return Ok(());
    }
    let key = SessionKey::from_identity(&identity);
    restore_history(&key, &network, &args.state_directory, floor).await;
    check_result.context(
        "the revocation is in force, but may have missed newer keys; repeat the command, or pass --session-key",
    )
}

fn confirm_retirement(channel: ChannelId) -> anyhow::Result<()> {
    eprintln!(
        "This ends {channel} for good: its links stop working, and none of its video verifies any more.\n\
         Type \"retire\" to continue:"
    );
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(
        answer.trim().eq_ignore_ascii_case("retire"),
        "the channel is not retired"
    );
    Ok(())
}

/// Revokes the key in the file at `path` and all older ones. Returns the floor.
async fn revoke_named_key(
    identity: &SecretKey,
    network: &Network,
    path: &Path,
) -> anyhow::Result<u64> {
    let channel = ChannelId::from(identity.public_key());
    let delegation = read_session_key(path)?.delegation;
    ensure!(
        delegation.channel == channel,
        "{} belongs to channel {}, but the identity key is for {channel}",
        path.display(),
        delegation.channel
    );
    submit_revocation(identity, network, delegation.serial + 1).await
}

/// Returns the floor that is in force, and the result of checking that it covers every key.
async fn revoke_all_keys(
    identity: &SecretKey,
    network: &Network,
) -> anyhow::Result<(u64, anyhow::Result<()>)> {
    let channel = ChannelId::from(identity.public_key());
    // A slow clock would miss keys, and a fast one would revoke keys that are not yet issued.
    let clock = query_network_time(network, channel)
        .await?
        .map(create_network_clock);
    let start = clock.as_deref().unwrap_or(&SystemClock).now();
    let min_floor = read_serial(channel, FLOOR_FILE_NAME).saturating_add(FLOOR_MARGIN);
    // An offline issuer's clock may be ahead. The status shows afterwards whether the floor was high enough.
    let floor = compute_next_serial(
        channel,
        min_floor.max(start.unix_ms + CLOCK_TOLERANCE_SECONDS * 1000),
    );
    record_floor(channel, floor);
    let check_floor = || query_higher_floor(network, channel, floor, start, clock.clone());
    let mut submission = pin!(submit_revocation(identity, network, floor));
    let mut check = pin!(check_floor());
    // A higher floor must not wait for the first submission, or depend on its success.
    let (result, check_result) = tokio::select! {
        result = &mut submission => (Some(result), check.await),
        check_result = &mut check => (None, check_result),
    };
    let (result, check_result) = match (result, check_result) {
        // The relays may have returned during the submission.
        (None, Err(_)) => (Some(Ok((&mut submission).await?)), check_floor().await),
        (result @ Some(Ok(_)), Err(_)) => (result, check_floor().await),
        results => results,
    };
    let (higher_floor, check_result) = check_result.unwrap_or_else(|error| (None, Err(error)));
    let Some(floor) = higher_floor else {
        let result = match result {
            Some(result) => result,
            None => submission.await,
        };
        return Ok((result?, check_result));
    };
    if floor != u64::MAX {
        eprintln!(
            "The channel may have a key that is newer than this machine's clock; revoking it too"
        );
        record_floor(channel, floor);
    }
    Ok((
        submit_revocation(identity, network, floor).await?,
        check_result,
    ))
}

/// Returns the floor that a revocation at `start` needed, if `floor` was too low, and an error if the
/// channel's head is unknown. Without the network's `clock`, `start` has the local time.
async fn query_higher_floor(
    network: &Network,
    channel: ChannelId,
    floor: u64,
    start: Now,
    clock: Option<Arc<dyn Clock>>,
) -> anyhow::Result<(Option<u64>, anyhow::Result<()>)> {
    let clock = match clock {
        Some(clock) => clock,
        None => (query_network_time_within(network, channel, LATE_CLOCK_TIMEOUT).await?)
            .map(create_network_clock)
            .context("too few relays answered to check this machine's clock")?,
    };
    let now = clock.now();
    let start_ms = now
        .unix_ms
        .saturating_sub((now.instant - start.instant).as_millis() as u64);
    let clock_floor = match start_ms + CLOCK_TOLERANCE_SECONDS * 1000 {
        expected if expected.abs_diff(floor) <= FLOOR_MARGIN => None,
        // A floor far ahead may have replaced one just below it, and missed the keys issued under that.
        expected => Some(expected.max(floor.saturating_add(FLOOR_MARGIN))),
    };
    let options = DriverOptions {
        clock,
        ..DriverOptions::default()
    };
    let (status_floor, head_result) =
        match query_status_once(ViewerConfig::new(network), channel, options).await {
            Ok(status) => (find_higher_floor(&status, floor), Ok(())),
            Err(StatusError::Failed(ViewerWarning::NotAdmitted)) => {
                let records = query_records(network, &[channel.into()]).await?;
                // No relay serves a head of a channel that the network refuses. Otherwise only these relays block it.
                let head_result = match is_admitted(network, &records) {
                    true => Err(anyhow!(
                        "the relays that answered block the channel, so its newest key is unknown"
                    )),
                    false => Ok(()),
                };
                (find_floor_above(get_floor(&records), floor), head_result)
            }
            Err(error) => return Err(error.into()),
        };
    Ok((clock_floor.max(status_floor), head_result))
}

/// Returns whether `network` admits the channel whose `records` these are.
fn is_admitted(network: &Network, records: &ChannelRecords) -> bool {
    let is_denied = (records.values())
        .any(|record| matches!(record, ControlRecord::Denial(denial) if denial.is_denied));
    let is_granted = (records.values()).any(|record| matches!(record, ControlRecord::Grant(_)));
    !is_denied && (is_granted || network.admission == Admission::Open)
}

/// Returns the floor that revokes the keys that were issued under `network_floor`, if `floor` does not.
fn find_floor_above(network_floor: u64, floor: u64) -> Option<u64> {
    (network_floor > floor).then(|| network_floor.saturating_add(FLOOR_MARGIN))
}

/// Returns the floor that revokes the keys in `status` that `floor` missed. A key that carries
/// `floor` was issued in response to it.
fn find_higher_floor(status: &ChannelStatus, floor: u64) -> Option<u64> {
    let proof_headers = status
        .proof
        .iter()
        .flat_map(|proof| [&proof.first, &proof.second]);
    proof_headers
        .chain(status.head.as_deref())
        .filter(|header| header.serial() >= floor && header.delegation.revocation_floor != floor)
        .map(|header| header.serial() + 1)
        .chain(find_floor_above(status.revocation_floor, floor))
        .max()
}

async fn submit_revocation(
    identity: &SecretKey,
    network: &Network,
    floor: u64,
) -> anyhow::Result<u64> {
    let revocation = Revocation {
        channel: identity.public_key().into(),
        floor,
    };
    let record = ControlRecord::Revocation(Signed::sign(revocation, identity));
    eprintln!("Revoking every key with a serial below {floor}");
    crate::submit::submit_with_progress(network, record).await?;
    // TOML integers are signed.
    if floor != u64::MAX {
        record_serial(
            identity.public_key().into(),
            CONFIRMED_FLOOR_FILE_NAME,
            floor,
        );
    }
    Ok(floor)
}

fn get_serial_path(channel: ChannelId, file_name: &str) -> anyhow::Result<PathBuf> {
    Ok(get_channel_directory(&get_state_home()?, channel).join(file_name))
}

/// Returns a value above `min_serial` and every serial issued so far, as far as this machine knows.
fn compute_next_serial(channel: ChannelId, min_serial: u64) -> u64 {
    min_serial
        .max(read_serial(channel, SERIAL_FILE_NAME))
        .saturating_add(1)
}

fn read_serial(channel: ChannelId, file_name: &str) -> u64 {
    let file =
        get_serial_path(channel, file_name).and_then(|path| Ok(SerialFile::read_file(&path)?));
    file.map_or(0, |file| file.highest_serial)
}

fn record_floor(channel: ChannelId, floor: u64) {
    record_serial(channel, SERIAL_FILE_NAME, floor);
    record_serial(channel, FLOOR_FILE_NAME, floor);
}

/// A read-only home directory must not prevent a revocation, so a failure is only logged.
fn record_serial(channel: ChannelId, file_name: &str, serial: u64) {
    let highest_serial = serial.max(read_serial(channel, file_name));
    let result = get_serial_path(channel, file_name)
        .and_then(|path| Ok(SerialFile { highest_serial }.write_file(&path)?));
    if let Err(error) = result {
        tracing::warn!("{error:#}");
    }
}
