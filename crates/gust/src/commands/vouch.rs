//! `gust key vouch`: countersigns the streamer's own segments, so that a revocation spares them.

use std::fs::{self, File, TryLockError};
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use gust_log::{BroadcastState, IDENTITY_SERIAL, MergedBroadcast, SessionKey, Show, Statement};
use gust_net::client::{
    ShowListing, exchange_statements, query_shows, read_journal, register_records,
};
use gust_publisher::{Credentials, Journal, SignedSegment};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, append_statements};
use gust_wire::{Network, SegmentId};

use super::shows::check_listing;
use super::verify::classify_error;
use crate::credentials::CredentialOptions;
use crate::exit::UnconfirmedError;
use crate::options::{NetworkOption, add_streamer_peers, get_state_home, get_unix_ms};
use crate::output_file::is_same_file;
use crate::staged_output::StagedOutput;

#[derive(Args)]
pub struct VouchArgs {
    #[command(flatten)]
    credentials: CredentialOptions,
    #[command(flatten)]
    network: NetworkOption,
    #[command(flatten)]
    state_directory: StateDirectoryOption,
    /// Vouch for this recording instead of the encoder's record, and add the vouches to the file. Check that all of it is yours, with `gust verify --review`: the identity key's vouch cannot be withdrawn
    #[arg(long, value_name = "FILE")]
    recording: Option<PathBuf>,
    /// First sequence to vouch for
    #[arg(
        long,
        value_name = "SEQUENCE",
        default_value_t = 0,
        hide_default_value = true
    )]
    from: u64,
    /// Last sequence to vouch for
    #[arg(long, value_name = "SEQUENCE", default_value_t = u64::MAX, hide_default_value = true)]
    to: u64,
}

/// The `--state-directory` option of the key commands.
#[derive(Args)]
pub struct StateDirectoryOption {
    /// State directory of `gust publish`, with its record of what it signed [default: ~/.local/state/gust]
    #[arg(long, env = "GUST_STATE_DIRECTORY", value_name = "DIR")]
    state_directory: Option<PathBuf>,
}

impl StateDirectoryOption {
    /// Returns `network` with every relay in `bootstrap` that `gust publish` would start from.
    pub async fn add_known_peers(&self, network: Network) -> anyhow::Result<Network> {
        add_streamer_peers(network, self.state_directory.as_deref()).await
    }

    fn read_journal(
        &self,
        key: &SessionKey,
        network: &Network,
    ) -> anyhow::Result<(PathBuf, Journal)> {
        let directory = self
            .state_directory
            .clone()
            .map_or_else(get_state_home, Ok)?;
        let journal = read_journal(&directory, key.delegation.channel, network.id())
            .with_context(|| format!("cannot read the record in {}", directory.display()))?;
        Ok((directory, journal))
    }
}

pub async fn run_vouch(args: VouchArgs) -> anyhow::Result<()> {
    let key = match args.credentials.read_credentials()? {
        Credentials::Identity(identity) => SessionKey::derive_explicit_voucher(&identity),
        Credentials::Session(key) => key,
    };
    ensure!(
        key.delegation.is_for_statements() || !key.delegation.is_expired(get_unix_ms()),
        "the session key has expired; vouch with the identity key or a newer session key"
    );
    let is_selected = |sequence, serial| {
        (args.from..=args.to).contains(&sequence)
            && (key.delegation.is_for_statements() || sequence <= key.delegation.last_sequence)
            && serial < key.delegation.serial
    };
    let mut records = Vec::new();
    let (statements, network) = match &args.recording {
        Some(path) => {
            let network = args.network.find_network()?;
            let has_range = (args.from, args.to) != (0, u64::MAX);
            let listing = match network.clone().filter(|_| !has_range) {
                Some(network) => {
                    let config =
                        ViewerConfig::new(&args.state_directory.add_known_peers(network).await?);
                    Some(query_shows(&config, key.delegation.channel).await?)
                }
                None => None,
            };
            (
                vouch_for_recording(&key, path, is_selected, listing.as_ref())?,
                network,
            )
        }
        None => {
            let network = args.network.read_network()?;
            let (directory, journal) = args.state_directory.read_journal(&key, &network)?;
            let is_selected = |segment: &SignedSegment| {
                is_selected(segment.last.position.sequence, segment.key_serial)
            };
            let segments = Vec::from_iter(journal.segments().iter().copied().filter(is_selected));
            records = journal.sign_records(&key, get_unix_ms(), is_selected);
            ensure!(
                !segments.is_empty(),
                "{} has no record of a segment in that range that an older key of this channel signed on this network; pass the encoder's --state-directory, or --recording FILE",
                directory.display()
            );
            (
                SignedSegment::sign_statements(&key, &segments),
                Some(network),
            )
        }
    };
    eprintln!("Vouched for {}", describe_statements(&statements));
    match network {
        Some(network) => {
            let network = args.state_directory.add_known_peers(network).await?;
            store_statements(&network, statements).await?;
            // A record makes viewers wait for its segments, so it follows their vouches.
            if let Err(error) = register_records(&network, &records).await {
                tracing::warn!(
                    "not registered: {error}. `gust shows` may list these shows as revoked until more relays answer"
                );
            }
            Ok(())
        }
        None => {
            eprintln!(
                "note: only this file is restored; pass --network FILE to restore what relays hold too"
            );
            Ok(())
        }
    }
}

/// Completes a revocation below `floor`: vouches for what a crashed publisher with the identity key
/// left, and says what else stops playing. A failure is only a warning.
pub async fn restore_history(
    key: &SessionKey,
    network: &Network,
    state_directory: &StateDirectoryOption,
    floor: u64,
) {
    eprintln!(
        "Video that `gust publish --identity` published stays valid. Video that an exported key signed \
         (or version 0.4.0) stops playing, fetching and verifying until you run `gust key vouch` with \
         that encoder's --state-directory, or with a --recording that you have checked"
    );
    let result = async {
        let (_, journal) = state_directory.read_journal(key, network)?;
        let revoked = journal
            .get_unvouched()
            .iter()
            .filter(|segment| segment.key_serial < floor);
        let (own, exported): (Vec<_>, Vec<SignedSegment>) =
            revoked.partition(|segment| segment.has_identity);
        if !exported.is_empty() {
            eprintln!("This machine's record has {} such segments", exported.len());
        }
        store_statements(network, SignedSegment::sign_statements(key, &own)).await
    };
    if let Err(error) = result.await {
        tracing::warn!(
            "the last seconds of this machine's broadcast may not play until `gust key vouch` succeeds: {error:#}"
        );
    }
}

/// Opens the recording at `path` once no other command writes it.
fn lock_recording(path: &Path) -> std::io::Result<File> {
    loop {
        let file = File::open(path)?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            eprintln!(
                "{} is still being written; waiting until `gust publish` ends. To vouch now, pass its --state-directory instead of --recording",
                path.display()
            );
            file.lock()?;
        }
        // Another `gust key vouch` may have replaced it.
        if is_same_file(&file.metadata()?, &fs::metadata(path)?) {
            return Ok(file);
        }
    }
}

/// Returns whether one of `broadcasts` is of another unrevoked exported key, began after `first_sequence`, and has or
/// may have the sequence of `id`. An encoder that is cut off records what it never releases, and a vouch for that on
/// the relays would dispute its standby's saved video for good.
fn is_taken_over(id: SegmentId, first_sequence: u64, broadcasts: &[&MergedBroadcast]) -> bool {
    broadcasts.iter().any(|broadcast| {
        let sequences = broadcast.sequences();
        !broadcast.is_revoked
            && ![id.serial, IDENTITY_SERIAL].contains(&broadcast.record.serial())
            && (first_sequence + 1..=id.sequence).contains(&sequences.start)
            && (id.sequence < sequences.end || broadcast.state == BroadcastState::Open)
    })
}

/// Adds vouches to the file, and returns those for the relays, which hold `listing`. Fails after the write if that may
/// lack a standby's show. `is_selected` takes a segment's sequence and key serial.
fn vouch_for_recording(
    key: &SessionKey,
    path: &Path,
    is_selected: impl Fn(u64, u64) -> bool,
    listing: Option<&ShowListing>,
) -> anyhow::Result<Vec<Statement>> {
    let shows = listing.iter().flat_map(|listing| &listing.shows);
    let broadcasts = Vec::from_iter(shows.flat_map(Show::broadcasts));
    let input = lock_recording(path).with_context(|| format!("cannot read {}", path.display()))?;
    let describe_failure = || format!("cannot write {}", path.display());
    let output = StagedOutput::create_for_locked(path).with_context(describe_failure)?;
    let (mut statements, mut file_statements, mut floor) = (Vec::new(), Vec::new(), 0);
    append_statements(
        BufReader::new(&input),
        BufWriter::new(output.as_file()),
        key.delegation.channel,
        |contents| {
            let selected = contents
                .segments
                .iter()
                .filter(|id| is_selected(id.sequence, id.serial));
            let first_sequence = contents.segments.first().map_or(0, |id| id.sequence);
            let (taken, own): (Vec<&SegmentId>, Vec<_>) =
                selected.partition(|&&id| is_taken_over(id, first_sequence, &broadcasts));
            [statements, file_statements] = [own, taken].map(|ids| {
                Statement::sign_vouches(key, &Vec::from_iter(ids.iter().map(|id| id.link())))
            });
            floor = contents.control.floor();
            [&statements[..], &file_statements].concat()
        },
    )
    .map_err(classify_error)?;
    ensure!(
        key.delegation.serial >= floor,
        "the key that would vouch is revoked; use the identity key or a newer session key"
    );
    ensure!(
        !statements.is_empty() || !file_statements.is_empty(),
        "{} has no segment in that range that an older key signed",
        path.display()
    );
    output.commit().with_context(describe_failure)?;
    if let Some(Err(UnconfirmedError(cause))) = listing.map(check_listing) {
        let message = format!(
            "the vouches are only in the file, since on the relays they could dispute a standby's video, and {cause}. Repeat the command when `gust shows` exits 0, or name the sequences that no standby has published with --from and --to"
        );
        return Err(UnconfirmedError(message).into());
    }
    if !file_statements.is_empty() {
        eprintln!(
            "note: {} are vouched for only in this file, since another encoder has published them with a valid key. If that is a thief's, revoke it and repeat the command, or name them with --from and --to",
            describe_statements(&file_statements)
        );
    }
    Ok(statements)
}

async fn store_statements(network: &Network, statements: Vec<Statement>) -> anyhow::Result<()> {
    let Some(last) = statements.last() else {
        return Ok(());
    };
    let config = FetchConfig::new(
        &ViewerConfig::new(network),
        last.channel(),
        last.sequences(),
    );
    let description = describe_statements(&statements);
    let driver = exchange_statements(config, statements, |_| false).await?;
    ensure!(
        driver.node().is_saved(),
        "relays in fewer than 3 failure domains stored the vouches; the key may be revoked, or their disks full"
    );
    eprintln!("Relays hold the vouches for {description}");
    Ok(())
}

fn describe_statements(statements: &[Statement]) -> String {
    let vouches = statements
        .iter()
        .filter(|statement| matches!(statement, Statement::Vouch(_)));
    let sequences = vouches.flat_map(Statement::sequences);
    let (first, last) = (
        sequences.clone().min().unwrap_or(0),
        sequences.clone().max().unwrap_or(0),
    );
    format!(
        "{} segments, sequences {first} to {last}",
        sequences.count()
    )
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{
        create_broadcast_record, create_session_key, create_stream, derive_key,
    };
    use gust_log::{BroadcastSet, Hash, NetworkId, VerifiedBroadcastRecord};
    use gust_viewer::fetch::RecordingWriter;
    use gust_wire::QuorumError;

    use super::*;

    #[test]
    fn an_unconfirmed_or_truncated_listing_keeps_all_vouches_in_the_file() {
        let identity = derive_key("channel", 0);
        let [key, voucher] = [1, 2].map(|serial| create_session_key(&identity, serial, 1..=100));
        let mut writer = RecordingWriter::new(Vec::new()).unwrap();
        for part in create_stream(&key, 10..=12, 0) {
            writer.write_part(&part).unwrap();
        }
        let recording = writer.finish(Vec::new()).unwrap();
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("recording");
        let run_with_listing = |confirmation, is_truncated| {
            fs::write(&path, &recording).unwrap();
            let listing = ShowListing {
                shows: Vec::new(),
                confirmation,
                is_truncated,
            };
            let result = vouch_for_recording(&voucher, &path, |_, _| true, Some(&listing));
            (result, fs::read(&path).unwrap())
        };
        let (result, vouched_recording) = run_with_listing(Ok(()), false);
        assert!(!result.unwrap().is_empty() && vouched_recording.len() > recording.len());
        for (confirmation, is_truncated) in [(Err(QuorumError::Unreachable), false), (Ok(()), true)]
        {
            let (result, content) = run_with_listing(confirmation, is_truncated);
            assert!(result.unwrap_err().is::<UnconfirmedError>());
            assert_eq!(content, vouched_recording);
        }
    }

    #[test]
    fn only_the_sequences_of_a_later_broadcast_of_another_unrevoked_key_are_taken_over() {
        let list_taken = |serial, state, floor| {
            let key = create_session_key(&derive_key("channel", 0), serial, 1..=100);
            let record = key.sign_record(create_broadcast_record(
                &key,
                NetworkId([0; 32]),
                12,
                2,
                state,
            ));
            let mut set = BroadcastSet::new(record.channel);
            set.insert_record(VerifiedBroadcastRecord::from_own_storage(record))
                .unwrap();
            let shows = set.list_shows(floor);
            let broadcasts = Vec::from_iter(shows.iter().flat_map(Show::broadcasts));
            Vec::from_iter((10..15).filter(|&sequence| {
                let id = SegmentId {
                    sequence,
                    serial: 1,
                    is_complete: true,
                    last_part: 0,
                    last_hash: Hash([0; 32]),
                };
                is_taken_over(id, 10, &broadcasts)
            }))
        };
        assert_eq!(list_taken(2, BroadcastState::Ended, 2), [12, 13]);
        assert_eq!(list_taken(2, BroadcastState::Open, 2), [12, 13, 14]);
        assert!(list_taken(2, BroadcastState::Open, 3).is_empty());
        assert!(list_taken(1, BroadcastState::Open, 0).is_empty());
    }
}
