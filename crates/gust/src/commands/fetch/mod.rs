//! `gust fetch`: saves a range of segments as a recording.

mod all_branches;
mod summary;

use std::fs::File;
use std::io;
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use gust_log::MAX_SEQUENCE;
use gust_net::client::Fetch;
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchedSegment, RecordingWriter};
use tokio::sync::mpsc;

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
    /// Save every stored segment, whoever signed it: one recording per branch, in the new or empty directory --output, which is kept even if some sequences are unavailable
    #[arg(long)]
    all_branches: bool,
}

pub async fn run_fetch(args: FetchArgs) -> anyhow::Result<()> {
    if args.from > args.to {
        bail!(UsageError(format!(
            "--from {} is greater than --to {}",
            args.from, args.to
        )));
    }
    let (link, config) = args.viewer.resolve_config().await?;
    let config = FetchConfig {
        allows_proxy: !args.no_proxy,
        ..FetchConfig::new(&config, link.channel, args.from..=args.to)
    };
    if args.all_branches {
        return all_branches::save_all_branches(config, &args.output).await;
    }
    let mut summary = Summary::new(&config.sequences)?;
    let mut fetch = Fetch::start(config, Default::default())?;
    let mut shutdown = ShutdownSignal::new()?;

    let describe_failure = || format!("cannot write {}", args.output.display());
    let output = StagedOutput::create(&args.output).with_context(describe_failure)?;
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
    let file = output.as_file().try_clone()?;
    let writer = tokio::task::spawn_blocking(|| write_segments(file, receiver));
    tokio::select! {
        result = download_segments(&mut fetch, sender, &mut summary) => result?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", args.output.display()),
    }
    let writer = writer.await?.with_context(describe_failure)?;
    summary.check_not_empty()?;
    writer
        .finish(fetch.control().to_records())
        .and_then(|_| output.commit())
        .with_context(describe_failure)?;
    summary.print_results(&args.output, fetch.control());
    summary.print_fork_warning(fetch.control());
    Ok(())
}

/// Stops early, without an error, if the writer has failed.
async fn download_segments(
    fetch: &mut Fetch,
    writer: mpsc::Sender<(FetchedSegment, bool)>,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    while let Some(item) = fetch.next_item().await {
        match item {
            FetchItem::Segment(segment) => {
                if let Some(follows_omission) = summary.accept_segment(&segment)?
                    && writer.send((segment, follows_omission)).await.is_err()
                {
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
    mut segments: mpsc::Receiver<(FetchedSegment, bool)>,
) -> io::Result<RecordingWriter<File>> {
    let mut writer = RecordingWriter::new(file)?;
    while let Some((segment, follows_omission)) = segments.blocking_recv() {
        if follows_omission {
            writer.write_omission()?;
        }
        writer.write_statements(&segment.statements)?;
        segment
            .parts
            .iter()
            .try_for_each(|part| writer.write_part(part))?;
    }
    Ok(writer)
}
