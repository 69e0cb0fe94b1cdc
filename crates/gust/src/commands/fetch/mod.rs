//! `gust fetch`: saves a range of segments as a recording.

mod all_branches;
mod progress;
mod range;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Args;
use gust_log::{BroadcastId, VerifiedBroadcastRecord};
use gust_net::client::{RecordingEvent, RecordingFetch, configure_recording};
use gust_viewer::fetch::{Bound, FetchConfig, FetchedSegment, RecordingWriter};
use tokio::sync::mpsc;
use tokio::time::timeout;

use self::progress::{Progress, REPORT_INTERVAL};
use self::range::parse_bound;
use crate::options::ViewerOptions;
use crate::shutdown::ShutdownSignal;
use crate::staged_output::StagedOutput;

/// Segments that may wait for the disk before the fetch pauses.
const WRITE_QUEUE_LENGTH: usize = 16;

#[derive(Args, Debug)]
pub struct FetchArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Save this show of `gust shows` [default: the last one]
    #[arg(long, value_name = "ID", conflicts_with_all = ["from", "to"])]
    show: Option<BroadcastId>,
    /// Start: a sequence (the Unix time of a segment), a time such as 2027-01-08T19:00Z, an age such as -10m, or `last` for the start of the last show
    #[arg(
        long,
        value_name = "TIME",
        default_value = "last",
 value_parser = parse_bound,
        allow_hyphen_values = true
    )]
    from: Bound,
    /// Inclusive end, in the same forms [default: now, or the end of the last show]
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
    let (link, config) = args.viewer.resolve_config().await?;
    let config = FetchConfig {
        allows_proxy: !args.no_proxy,
        ..configure_recording(
            &config,
            link.channel,
            args.show.map_or(args.from, Bound::Show),
            args.to,
        )?
    };
    if args.all_branches {
        return all_branches::save_all_branches(config, &args.output).await;
    }
    let mut shutdown = ShutdownSignal::new()?;
    let mut progress = Progress::new()?;
    let mut recording = RecordingFetch::start(config)?;
    let output = tokio::select! {
        result = stage_recording(&mut recording, &mut progress, &args.output) => result?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", args.output.display()),
    };
    output
        .commit_until_shutdown(&mut shutdown)
        .await
        .with_context(|| format!("cannot write {}", args.output.display()))?;
    let (summary, fetch) = (recording.get_summary(), recording.get_fetch());
    progress.print_results(summary, fetch, &args.output);
    progress.print_lines(summary.describe_fork(fetch.control()));
    progress.print_lines(recording.describe_earlier_parts());
    Ok(summary.check_confirmed(fetch)?)
}

/// Downloads the recording for `path`, into a new file for each attempt.
async fn stage_recording(
    recording: &mut RecordingFetch,
    progress: &mut Progress,
    path: &Path,
) -> anyhow::Result<StagedOutput> {
    let describe_failure = || format!("cannot write {}", path.display());
    'attempt: loop {
        let output = StagedOutput::create(path).with_context(describe_failure)?;
        let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
        let file = output.as_file().try_clone()?;
        let writer = tokio::task::spawn_blocking(|| write_segments(file, receiver));
        loop {
            let Ok(event) = timeout(REPORT_INTERVAL, recording.next_event()).await else {
                progress.report_delay(recording.get_fetch());
                continue;
            };
            match event? {
                RecordingEvent::Segment { segment, omission } => {
                    progress.update_bar(recording.get_summary());
                    // Only a failed writer closes the queue.
                    if sender.send((segment, omission)).await.is_err() {
                        break;
                    }
                }
                RecordingEvent::Restarted { notes } => {
                    progress.print_lines(notes);
                    continue 'attempt;
                }
                RecordingEvent::Finished => break,
            }
        }
        drop(sender);
        let records = recording.get_fetch().control().to_records();
        (writer.await?)
            .and_then(|mut writer| {
                if let Some((id, show_records)) = recording.find_show_end() {
                    writer.write_show_end(id, &show_records)?;
                }
                writer.finish(records)
            })
            .with_context(describe_failure)?;
        return Ok(output);
    }
}

fn write_segments(
    file: File,
    mut segments: mpsc::Receiver<(FetchedSegment, Option<Vec<VerifiedBroadcastRecord>>)>,
) -> io::Result<RecordingWriter<File>> {
    let mut writer = RecordingWriter::new(file)?;
    while let Some((segment, omission)) = segments.blocking_recv() {
        if let Some(records) = omission {
            writer.write_omission(&records)?;
        }
        writer.write_statements(&segment.statements)?;
        segment
            .parts
            .iter()
            .try_for_each(|part| writer.write_part(part))?;
    }
    Ok(writer)
}
