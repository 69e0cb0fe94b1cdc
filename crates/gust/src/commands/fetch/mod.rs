//! `gust fetch`: saves a range of segments as a recording.

mod all_branches;
mod range;
mod summary;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use gust_log::ChannelControl;
use gust_net::client::Fetch;
use gust_viewer::fetch::{
    Bound, FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, RecordingWriter,
};
use tokio::sync::mpsc;

use self::range::parse_bound;
use self::summary::{OmissionError, Summary};
use crate::options::ViewerOptions;
use crate::shutdown::ShutdownSignal;
use crate::staged_output::StagedOutput;

/// Segments that may wait for the disk before the fetch pauses.
const WRITE_QUEUE_LENGTH: usize = 16;
/// How long unreachable segments are retried. It outlasts the restart of a relay.
const RETRY_DURATION: Duration = Duration::from_secs(15);
/// Fetches of one range. Each further one follows an expiry, a late upload, a revocation or a conflict proof.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(Args, Debug)]
pub struct FetchArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Start: a sequence (the Unix time of a segment), a time such as 2027-01-08T19:00Z, an age such as -10m, or `last` for the start of the last broadcast
    #[arg(
        long,
        value_name = "TIME",
        default_value = "last",
 value_parser = parse_bound,
        allow_hyphen_values = true
    )]
    from: Bound,
    /// Inclusive end, in the same forms [default: now, or the end of the last broadcast]
    #[arg(long, value_name = "TIME", value_parser = parse_bound, allow_hyphen_values = true)]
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
    let to = args.to.unwrap_or(match args.from {
        Bound::LastBroadcast => Bound::LastBroadcast,
        _ => Bound::SecondsAgo(0),
    });
    let (sequences, bounds) = match [args.from, to] {
        [Bound::Sequence(first), Bound::Sequence(last)] => (first..=last, None),
        bounds => (0..=0, Some(bounds)),
    };
    range::check_range(*sequences.start(), *sequences.end())?;
    let (link, config) = args.viewer.resolve_config().await?;
    let config = FetchConfig {
        bounds,
        requires_confirmation: true,
        allows_proxy: !args.no_proxy,
        retry_duration: RETRY_DURATION,
        ..FetchConfig::new(&config, link.channel, sequences)
    };
    if args.all_branches {
        return all_branches::save_all_branches(config, &args.output).await;
    }
    let mut shutdown = ShutdownSignal::new()?;
    let (output, summary, control) = tokio::select! {
        result = stage_recording(config, &args.output) => result?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", args.output.display()),
    };
    output
        .commit_until_shutdown(&mut shutdown)
        .await
        .with_context(|| format!("cannot write {}", args.output.display()))?;
    summary.print_results(&args.output, &control);
    summary.print_fork_warning(&control);
    Ok(())
}

/// Downloads the recording for `path`, and starts again if new control records concern what it holds.
async fn stage_recording(
    mut config: FetchConfig,
    path: &Path,
) -> anyhow::Result<(StagedOutput, Summary, ChannelControl)> {
    let describe_failure = || format!("cannot write {}", path.display());
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        let mut summary = Summary::new(&config)?;
        let mut fetch = Fetch::start(config.clone(), Default::default())?;
        let output = StagedOutput::create(path).with_context(describe_failure)?;
        let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        let file = output.as_file().try_clone()?;
        let writer = tokio::task::spawn_blocking(|| write_segments(file, receiver));
        match download_segments(&mut fetch, sender, &mut summary).await {
            Err(error) if error.is::<OmissionError>() && attempt_count < MAX_ATTEMPT_COUNT => {
                continue;
            }
            result => result?,
        }
        let writer = writer.await?.with_context(describe_failure)?;
        config.records = fetch.control().to_records();
        if let Some((gap, sequences)) = summary.expired_gap.take().zip(fetch.sequences()) {
            let (first, last, sequence) = (sequences.start(), gap.start() - 1, gap.end() + 1);
            eprintln!(
                "note: sequences {first} to {last} are left out, because a recording cannot span the expired ones after them; --from {first} --to {last} fetches those that remain"
            );
            let expired = MissingRange {
                first_sequence: *gap.start(),
                last_sequence: sequence - 1,
                reason: MissingReason::Expired,
            };
            eprintln!("note: {expired}");
            config.sequences = sequence..=*sequences.end();
            config.bounds = config
                .bounds
                .map(|[_, last]| [Bound::Sequence(sequence), last]);
        } else if !fetch.is_outdated() {
            summary.check_not_empty()?;
            summary.check_records(&fetch)?;
            writer
                .finish(config.records)
                .with_context(describe_failure)?;
            return Ok((output, summary, fetch.control().clone()));
        }
    }
    bail!(
        "segments expired or were revoked or disputed during each of {MAX_ATTEMPT_COUNT} attempts"
    )
}

/// Stops early, without an error, if the writer has failed or the fetch must start again.
async fn download_segments(
    fetch: &mut Fetch,
    writer: mpsc::Sender<(FetchedSegment, bool)>,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    while let Some(item) = summary.await_item(fetch).await? {
        match item {
            _ if fetch.is_outdated() || summary.expired_gap.is_some() => break,
            FetchItem::Segment(segment) => {
                if let Some(follows_omission) = summary.accept_segment(&segment, fetch.control())?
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
