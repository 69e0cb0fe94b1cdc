//! `gust fetch`: saves a range of segments as a recording.

mod all_branches;
mod branch;
mod summary;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Args;
use gust_log::{ChannelId, Hash, MAX_SEQUENCE, VerifiedPart};
use gust_net::client::Fetch;
use gust_viewer::fetch::{FetchConfig, FetchItem, RecordingReader, RecordingWriter};
use tokio::sync::mpsc;

use self::branch::BranchSelector;
use self::summary::Summary;
use crate::exit::UsageError;
use crate::options::ViewerOptions;
use crate::shutdown::ShutdownSignal;
use crate::staged_output::StagedOutput;

/// Segments that may wait for the disk before the fetch pauses.
const WRITE_QUEUE_LENGTH: usize = 16;

#[derive(Args, Debug)]
pub struct FetchArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// First sequence. A sequence is the Unix time of a segment, in seconds
    #[arg(long, value_name = "SEQUENCE", value_parser = clap::value_parser!(u64).range(..=MAX_SEQUENCE))]
    from: u64,
    /// Last sequence, inclusive
    #[arg(long, value_name = "SEQUENCE")]
    to: u64,
    /// Recording to write, or - for standard output. A failed fetch leaves it unchanged
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Accept only segments on the disk of --only-relay, which otherwise forwards requests for the rest
    #[arg(long, requires = "only_relay")]
    no_proxy: bool,
    /// Where the channel forked, take the branch that the most domains saved, which may be a thief's
    #[arg(long, conflicts_with = "rival")]
    majority: bool,
    /// Where the channel forked, take the branch that --majority does not, which may be a thief's
    #[arg(long)]
    rival: bool,
    /// Like --rival, but take the branch that this earlier recording lacks, however close the votes are
    #[arg(long, value_name = "FILE", conflicts_with_all = ["majority", "rival"])]
    rival_of: Option<PathBuf>,
    /// Save every stored segment, whoever signed it: one recording per branch, in the new or empty directory --output, which is kept even if some sequences are unavailable
    #[arg(long, conflicts_with_all = ["majority", "rival", "rival_of"])]
    all_branches: bool,
}

pub async fn run_fetch(args: FetchArgs) -> anyhow::Result<()> {
    if args.from > args.to {
        bail!(UsageError(format!(
            "--from {} is greater than --to {}",
            args.from, args.to
        )));
    }
    let (link, config) = args.viewer.resolve_config()?;
    let avoided_headers = match &args.rival_of {
        Some(path) => read_header_hashes(path, link.channel)
            .with_context(|| format!("cannot read {}", path.display()))?,
        None => BTreeSet::new(),
    };
    let config = FetchConfig {
        prefers_rival: args.rival || args.rival_of.is_some(),
        avoided_headers,
        allows_proxy: !args.no_proxy,
        ..FetchConfig::new(&config, link.channel, args.from..=args.to)
    };
    if args.all_branches {
        return all_branches::save_all_branches(config, &args.output).await;
    }
    let mut summary = Summary::new(&config.sequences)?;
    let selector =
        (!args.majority && !config.prefers_rival).then(|| BranchSelector::new(config.clone()));
    let mut fetch = Fetch::start(config, Default::default())?;
    let mut shutdown = ShutdownSignal::new()?;

    let describe_failure = || format!("cannot write {}", args.output.display());
    let output = StagedOutput::create(&args.output).with_context(describe_failure)?;
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
    let file = output.as_file().try_clone()?;
    let writer = tokio::task::spawn_blocking(|| write_segments(file, receiver));
    tokio::select! {
        result = download_segments(&mut fetch, selector, sender, &mut summary) => result?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", args.output.display()),
    }
    let writer = writer.await?.with_context(describe_failure)?;
    summary.check_not_empty()?;
    writer
        .finish(fetch.control().to_records())
        .and_then(|_| output.commit())
        .with_context(describe_failure)?;
    summary.print_results(&args.output, fetch.control());
    summary.check_chain(fetch.control())
}

fn read_header_hashes(path: &Path, channel: ChannelId) -> anyhow::Result<BTreeSet<Hash>> {
    let mut reader = RecordingReader::new(io::BufReader::new(File::open(path)?), channel)?;
    let mut hashes = BTreeSet::new();
    while let Some(part) = reader.read_part()? {
        hashes.insert(part.header.hash());
    }
    Ok(hashes)
}

/// Stops early, without an error, if the writer has failed.
async fn download_segments(
    fetch: &mut Fetch,
    mut selector: Option<BranchSelector>,
    writer: mpsc::Sender<Vec<VerifiedPart>>,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    while let Some(item) = fetch.next_item().await {
        match item {
            FetchItem::Segment(mut segment) => {
                if let Some(selector) = &mut selector {
                    segment = selector.select_branch(segment).await?;
                }
                summary.add_truncation(&segment);
                summary.add_sequence(&segment, [&segment]);
                if writer.send(segment.parts).await.is_err() {
                    break;
                }
            }
            FetchItem::Missing(range) => summary.add_missing(range),
        }
        summary.check_reachable(fetch)?;
    }
    Ok(())
}

fn write_segments(
    file: File,
    mut segments: mpsc::Receiver<Vec<VerifiedPart>>,
) -> io::Result<RecordingWriter<File>> {
    let mut writer = RecordingWriter::new(file)?;
    while let Some(parts) = segments.blocking_recv() {
        parts.iter().try_for_each(|part| writer.write_part(part))?;
    }
    Ok(writer)
}
