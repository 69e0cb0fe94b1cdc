//! `gust fetch`: saves a range of segments as a recording.

mod branch;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use clap::Args;
use gust_log::{ChannelControl, ChannelId, Hash, MAX_SEQUENCE, SignedHeader, VerifiedPart};
use gust_net::client::Fetch;
use gust_viewer::fetch::{
    FetchConfig, FetchItem, FetchedSegment, MissingRange, MissingReason, RecordingReader,
    RecordingWriter, is_link_broken,
};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use tokio::sync::mpsc;

use self::branch::BranchSelector;
use crate::exit::{UsageError, VerificationError};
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
}

#[derive(Default)]
struct Summary {
    segment_count: u64,
    payload_bytes: u64,
    lowest_serial: Option<u64>,
    last_header: Option<SignedHeader>,
    broken_sequence: Option<u64>,
    unpublished: Vec<MissingRange>,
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
    let selector =
        (!args.majority && !config.prefers_rival).then(|| BranchSelector::new(config.clone()));
    let mut fetch = Fetch::start(config, Default::default())?;
    let mut shutdown = ShutdownSignal::new()?;

    let describe_failure = || format!("cannot write {}", args.output.display());
    let output = StagedOutput::create(&args.output).with_context(describe_failure)?;
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
    let file = output.as_file().try_clone()?;
    let writer = tokio::task::spawn_blocking(|| write_segments(file, receiver));
    let progress = ProgressBar::new((args.to - args.from).saturating_add(1))
        .with_style(ProgressStyle::with_template(
            "{bar:30} {pos}/{len} segments, {msg}, {eta} left",
        )?)
        .with_message("finding holders");
    progress.tick();
    let summary = tokio::select! {
        summary = download_segments(&mut fetch, selector, sender, progress) => summary?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", args.output.display()),
    };
    let writer = writer.await?.with_context(describe_failure)?;
    if summary.segment_count == 0 {
        let ranges: Vec<_> = summary
            .unpublished
            .iter()
            .map(ToString::to_string)
            .collect();
        bail!(ranges.join("; "));
    }
    writer
        .finish(fetch.control().to_records())
        .and_then(|_| output.commit())
        .with_context(describe_failure)?;
    eprintln!(
        "saved {} segments ({}) to {}",
        summary.segment_count,
        DecimalBytes(summary.payload_bytes),
        args.output.display()
    );
    summary.report_defects(fetch.control())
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
    progress: ProgressBar,
) -> anyhow::Result<Summary> {
    let mut summary = Summary::default();
    while let Some(item) = fetch.next_item().await {
        match item {
            FetchItem::Segment(mut segment) => {
                if let Some(selector) = &mut selector {
                    segment = selector.select_branch(segment).await?;
                }
                summary.add_segment(&segment);
                if writer.send(segment.parts).await.is_err() {
                    break;
                }
                let bytes_per_second =
                    summary.payload_bytes as f64 / progress.elapsed().as_secs_f64();
                progress.set_message(format!(
                    "{} at {}/s",
                    DecimalBytes(summary.payload_bytes),
                    DecimalBytes(bytes_per_second as u64)
                ));
                progress.inc(1);
            }
            FetchItem::Missing(range)
                if matches!(
                    range.reason,
                    MissingReason::NeverPublished | MissingReason::BeyondHead
                ) =>
            {
                summary.unpublished.push(range);
                progress.dec_length(range.last_sequence - range.first_sequence + 1);
            }
            FetchItem::Missing(range) => {
                return Err(
                    match fetch
                        .last_failure()
                        .filter(|_| range.reason == MissingReason::Unreachable)
                    {
                        Some(failure) => {
                            anyhow!("{range}; the last connection failure was {failure}")
                        }
                        None => anyhow!("{range}"),
                    },
                );
            }
        }
    }
    Ok(summary)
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

impl Summary {
    fn add_segment(&mut self, segment: &FetchedSegment) {
        self.segment_count += 1;
        self.payload_bytes += segment
            .parts
            .iter()
            .map(|part| part.payload.len() as u64)
            .sum::<u64>();
        self.lowest_serial = Some(
            segment
                .id
                .serial
                .min(self.lowest_serial.unwrap_or(u64::MAX)),
        );
        let is_link_broken = self
            .last_header
            .as_ref()
            .is_some_and(|last| is_link_broken(last, &segment.parts[0].header));
        self.last_header = segment.parts.last().map(|part| part.header.clone());
        self.broken_sequence = self
            .broken_sequence
            .or(is_link_broken.then_some(segment.id.sequence));
    }

    fn report_defects(&self, control: &ChannelControl) -> anyhow::Result<()> {
        for range in &self.unpublished {
            eprintln!("note: {range}");
        }
        if self
            .lowest_serial
            .is_some_and(|serial| control.is_revoked(serial))
        {
            eprintln!(
                "warning: a revoked key signed segments of this recording; they are evidence, and will not play"
            );
        }
        if control.is_compromised() {
            eprintln!(
                "warning: the channel is compromised; the recording includes the conflict proof"
            );
        }
        if let Some(proof) = control.proof() {
            eprintln!(
                "warning: the channel forked, at sequence {} and possibly others; --rival-of with this recording selects the other branch",
                proof.first.position.sequence
            );
        }
        if let Some(sequence) = self.broken_sequence {
            bail!(VerificationError(format!(
                "sequence {sequence} does not link to the preceding segment: the channel forked there"
            )));
        }
        Ok(())
    }
}
