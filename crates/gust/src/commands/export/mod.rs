//! `gust export`: turns a recording into an ordinary MP4 file with C2PA content credentials.

mod credentials;
mod range;

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Args;
use gust_log::ChannelId;
use gust_media::clip::{self, ClipError};
use gust_viewer::fetch::{RecordingError, cut_recording};

use crate::credentials::read_identity_file;
use crate::exit::{UsageError, VerificationError};
use crate::options::{ChannelArgument, load_control};
use crate::output_file::OutputKind;
use crate::staged_output::StagedOutput;

/// Of the files that are read and written, so that a system call covers many parts.
const BUFFER_SIZE: usize = 256 << 10;

#[derive(Args, Debug)]
pub struct ExportArgs {
    /// Recording from `gust fetch` or `gust publish --record`
    recording: PathBuf,
    /// Channel ID (did:key:...) or share link that the recording must belong to
    #[arg(long)]
    channel: ChannelArgument,
    /// The channel's identity key, which makes the credentials say that the streamer exported the file
    #[arg(long, value_name = "FILE")]
    identity: Option<PathBuf>,
    #[command(flatten)]
    range: range::RangeOptions,
    /// MP4 file to write, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_export(args: ExportArgs) -> anyhow::Result<()> {
    let channel = args.channel.id();
    let identity = args
        .identity
        .as_deref()
        .map(read_identity_file)
        .transpose()?;
    if identity
        .as_ref()
        .is_some_and(|key| key.public_key().0 != channel.0)
    {
        bail!(UsageError(format!(
            "--identity is not the key of {channel}; omit it to export another streamer's recording"
        )));
    }
    let mut recording = File::open(&args.recording)
        .with_context(|| format!("cannot read {}", args.recording.display()))?;
    let describe_failure = || format!("cannot write {}", args.output.display());
    let output = StagedOutput::create_with_kind(&args.output, OutputKind::Clip)
        .and_then(StagedOutput::remove_on_shutdown)
        .with_context(describe_failure)?;
    let create_scratch = || output.create_scratch_file().with_context(describe_failure);
    // The size of the credentials, which precede the media, depends on that of the recording.
    if !recording.metadata()?.is_file() {
        let mut copy = create_scratch()?;
        io::copy(&mut recording, &mut copy)
            .with_context(|| format!("cannot read {}", args.recording.display()))?;
        copy.rewind()?;
        recording = copy;
    }
    let recording = (args.range).cut_recording(recording, channel, create_scratch)?;
    let manifest_box = credentials::reserve_manifest(recording.metadata()?.len());
    let write_clip = |mut recording: &File| -> anyhow::Result<_> {
        recording.rewind()?;
        output.as_file().set_len(0)?;
        output.as_file().rewind()?;
        let input = BufReader::with_capacity(BUFFER_SIZE, recording);
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, output.as_file());
        let clip = clip::write_clip(
            input,
            channel,
            &manifest_box,
            &mut writer,
            &mut create_scratch()?,
        )
        .map_err(|error| match error {
            ClipError::Media(_) => anyhow::Error::msg(error),
            error => classify_error(error),
        })?;
        (clip.check_decodable()).map_err(|error| anyhow::Error::msg(ClipError::Media(error)))?;
        Ok(clip)
    };
    let mut clip = write_clip(&recording)?;
    // A clip is verified as a whole, so one segment without a vouch would invalidate all of it.
    if clip.contents.find_vouched_length().is_some()
        && let Some(last) = clip.contents.segments.last()
    {
        eprintln!(
            "note: the partial sequence {} is left out: the streamer has not vouched for it",
            last.sequence
        );
        let cut = create_scratch()?;
        (&recording).rewind()?;
        cut_recording(
            BufReader::new(&recording),
            BufWriter::new(&cut),
            channel,
            |whole| whole,
        )
        .context("cannot cut the recording")?;
        clip = write_clip(&cut)?;
    }
    clip.contents.floor = load_control(channel).floor();
    let contents = &clip.contents;
    contents
        .check_trust()
        .map_err(|error| VerificationError(error.to_string()))?;
    // The media reaches the disk while it is hashed.
    let (exporter, sync_result) = std::thread::scope(|scope| {
        let sync = scope.spawn(|| output.sync_file());
        let exporter = credentials::add_credentials(
            output.as_file(),
            &clip,
            manifest_box.len(),
            identity.as_ref(),
        );
        (exporter, sync.join().expect("a sync does not panic"))
    });
    sync_result.with_context(describe_failure)?;
    let exporter = exporter.context("cannot add the content credentials")?;
    output.commit().with_context(describe_failure)?;
    eprintln!(
        "wrote {}: {} segments of {channel}, {exporter}",
        args.output.display(),
        contents.segments.len()
    );
    if clip.has_variable_shape() {
        eprintln!(
            "note: the aspect ratio changes; a player that scales a track to one size needs the ranges exported separately"
        );
    }
    super::verify::print_omissions(contents);
    Ok(())
}

/// Verifies the exported clip at `path` and its credentials. Returns the recording that it holds,
/// and a note about its exporter.
pub fn open_clip(path: &Path, channel: ChannelId) -> anyhow::Result<(impl Read + use<>, String)> {
    let mut file = File::open(path)?;
    let contents = clip::verify_clip(&mut file, channel)
        .map_err(classify_error)?
        .contents;
    file.rewind()?;
    let note = match credentials::check_credentials(&mut file, &contents)? {
        Some(exporter) => format!("the C2PA content credentials are valid: {exporter}"),
        None => "the file has no C2PA content credentials".into(),
    };
    Ok((clip::open_recording(file)?, note))
}

fn classify_error(error: ClipError) -> anyhow::Error {
    match error {
        ClipError::Io(error) | ClipError::Recording(RecordingError::Io(error)) => error.into(),
        error => VerificationError(error.to_string()).into(),
    }
}
