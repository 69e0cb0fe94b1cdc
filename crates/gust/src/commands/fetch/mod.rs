//! `gust fetch`: saves a range of segments as a recording.

mod all_branches;
mod range;
mod summary;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use gust_net::client::Fetch;
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchedSegment, RecordingWriter};
use tokio::sync::mpsc;

use self::range::{Bound, resolve_range};
use self::summary::Summary;
use crate::options::ViewerOptions;
use crate::shutdown::ShutdownSignal;
use crate::staged_output::StagedOutput;

/// Segments that may wait for the disk before the fetch pauses.
const WRITE_QUEUE_LENGTH: usize = 16;
/// How long unreachable segments are retried. It outlasts the restart of a relay.
const RETRY_DURATION: Duration = Duration::from_secs(15);

#[derive(Args, Debug)]
pub struct FetchArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Start: a sequence (the Unix time of a segment), a time such as 2027-01-08T19:00Z, an age such as -10m, or `last` for the start of the last broadcast
    #[arg(
        long,
        value_name = "TIME",
        default_value = "last",
        allow_hyphen_values = true
    )]
    from: Bound,
    /// Inclusive end, in the same forms [default: now, or the end of the last broadcast]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    to: Option<Bound>,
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
    if let (Bound::Sequence(first), Some(Bound::Sequence(last))) = (args.from, args.to) {
        range::check_range(first, last)?;
    }
    let (link, config) = args.viewer.resolve_config().await?;
    let mut config = FetchConfig {
        allows_proxy: !args.no_proxy,
        retry_duration: RETRY_DURATION,
        ..FetchConfig::new(&config, link.channel, 0..=0)
    };
    config.sequences = resolve_range(&config, args.from, args.to).await?;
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
    summary.check_end(&fetch)?;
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
    while let Some(item) = summary.await_item(fetch).await {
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
