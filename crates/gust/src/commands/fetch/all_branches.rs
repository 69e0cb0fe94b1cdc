//! `gust fetch --all-branches`: saves every stored segment, as one recording per unbroken chain.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use gust_log::{ControlRecord, SignedHeader};
use gust_net::client::{Fetch, FetchSummary};
use gust_viewer::fetch::{
    FetchConfig, FetchItem, FetchMode, FetchedSegment, MissingRange, MissingReason,
    RecordingWriter, is_link_broken,
};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::WRITE_QUEUE_LENGTH;
use super::progress::{Progress, REPORT_INTERVAL};
use crate::exit::UsageError;
use crate::shutdown::ShutdownSignal;

/// Appends to a file without keeping it open, since a stolen key can sign any number of chains.
struct FileAppender(PathBuf);

struct Recording {
    writer: RecordingWriter<FileAppender>,
    last_header: SignedHeader,
}

/// Creates `output_directory`. Unlike a single recording, it is kept if some sequences are unavailable.
pub async fn save_all_branches(config: FetchConfig, output_directory: &Path) -> anyhow::Result<()> {
    let is_empty = fs::read_dir(output_directory).is_ok_and(|mut entries| entries.next().is_none());
    if output_directory == Path::new("-") || output_directory.exists() && !is_empty {
        bail!(UsageError(format!(
            "--all-branches needs a new or empty directory, but --output is {}",
            output_directory.display()
        )));
    }
    let describe_failure = || format!("cannot write {}", output_directory.display());
    // An existing directory may be a mount point, so it is filled from within and never replaced.
    let absolute_path = std::path::absolute(output_directory)?;
    let staging_parent = absolute_path
        .parent()
        .filter(|_| !is_empty)
        .unwrap_or(&absolute_path);
    let staging = tempfile::Builder::new()
        .prefix(".gust-")
        .tempdir_in(staging_parent)
        .with_context(describe_failure)?;

    let mut summary = FetchSummary::new(&config);
    let mut progress = Progress::new()?;
    let mode = FetchMode::Evidence;
    let mut fetch = Fetch::start(FetchConfig { mode, ..config }, Default::default())?;
    let mut shutdown = ShutdownSignal::new()?;
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE_LENGTH);
    let staging_path = staging.path().to_owned();
    let writer = tokio::task::spawn_blocking(|| write_recordings(staging_path, receiver));
    tokio::select! {
        result = download_branches(&mut fetch, sender, &mut summary, &mut progress) => result?,
        () = shutdown.recv() => bail!("interrupted; {} is unchanged", output_directory.display()),
    }
    let recordings = writer.await?.with_context(describe_failure)?;
    let recording_count = recordings.len();
    finish_recordings(recordings, &fetch.control().to_records()).with_context(describe_failure)?;
    if recording_count > 0 {
        move_recordings(staging.path(), output_directory).with_context(describe_failure)?;
        progress.print_results(&summary, &fetch, output_directory);
        eprintln!("note: recordings written: {recording_count}");
    }
    summary.check_available(&fetch)?;
    summary.check_not_empty(&fetch)?;
    Ok(summary.check_confirmed(&fetch)?)
}

fn move_recordings(source: &Path, destination: &Path) -> io::Result<()> {
    if !destination.exists() {
        File::open(source)?.sync_all()?;
        fs::rename(source, destination)?;
        return File::open(destination.join(".."))?.sync_all();
    }
    for entry in fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()? {
        fs::rename(entry.path(), destination.join(entry.file_name()))?;
    }
    File::open(destination)?.sync_all()
}

/// Stops early if the writer has failed.
async fn download_branches(
    fetch: &mut Fetch,
    writer: mpsc::Sender<FetchedSegment>,
    summary: &mut FetchSummary,
    progress: &mut Progress,
) -> anyhow::Result<()> {
    loop {
        let Ok(item) = timeout(REPORT_INTERVAL, summary.receive_item(fetch)).await else {
            progress.report_delay(fetch);
            continue;
        };
        match item? {
            Some(FetchItem::Segment(segment)) => {
                summary.add_sequence(&segment, segment.rivals.iter().chain([&segment]));
                progress.update_bar(summary);
                if writer.send(segment).await.is_err() {
                    return Ok(());
                }
            }
            // Evidence of a fork is the purpose of this fetch, so only its absence is a failure.
            Some(FetchItem::Missing(range)) if range.reason == MissingReason::Forked => summary
                .add_missing(MissingRange {
                    reason: MissingReason::Unreachable,
                    ..range
                }),
            Some(FetchItem::Missing(range)) => summary.add_missing(range),
            None => return Ok(()),
        }
    }
}

/// Returns the recordings, which lack the final control records. Each ends at the first sequence that does not continue it.
fn write_recordings(
    directory: PathBuf,
    mut segments: mpsc::Receiver<FetchedSegment>,
) -> io::Result<Vec<Recording>> {
    let (mut recordings, mut ended_recordings) = (Vec::<Recording>::new(), Vec::new());
    while let Some(segment) = segments.blocking_recv() {
        let mut previous_recordings = std::mem::take(&mut recordings);
        for branch in [&segment].into_iter().chain(&segment.rivals) {
            let index = previous_recordings
                .iter()
                .position(|recording| recording.is_continued_by(branch));
            let mut writer = match index {
                Some(index) => previous_recordings.swap_remove(index).writer,
                None => create_recording(&directory, branch)?,
            };
            writer.write_statements(&branch.statements)?;
            branch
                .parts
                .iter()
                .try_for_each(|part| writer.write_part(part))?;
            recordings.push(Recording {
                writer,
                last_header: branch.last_header().clone(),
            });
        }
        ended_recordings.extend(previous_recordings);
    }
    ended_recordings.extend(recordings);
    Ok(ended_recordings)
}

/// The name identifies the first segment, so it is the same for every client.
fn create_recording(
    directory: &Path,
    first: &FetchedSegment,
) -> io::Result<RecordingWriter<FileAppender>> {
    let name = format!(
        "{}-{:.32}.gust",
        first.id.sequence,
        first.id.last_hash.to_string()
    );
    let path = directory.join(name);
    File::create_new(&path)?;
    RecordingWriter::new(FileAppender(path))
}

fn finish_recordings(recordings: Vec<Recording>, records: &[ControlRecord]) -> io::Result<()> {
    for recording in recordings {
        File::open(recording.writer.finish(records.to_vec())?.0)?.sync_all()?;
    }
    Ok(())
}

impl Write for FileAppender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        File::options().append(true).open(&self.0)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Recording {
    fn is_continued_by(&self, segment: &FetchedSegment) -> bool {
        let next = segment.first_header();
        next.previous == Some(self.last_header.link()) && !is_link_broken(&self.last_header, next)
    }
}
