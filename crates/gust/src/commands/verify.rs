//! `gust verify`: checks a recording or a conflict proof against a channel's identity key.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use gust_log::Manifest;
use gust_log::{ChannelId, ConflictProof, ControlRecord, PROOF_FILE_MAGIC};
use gust_media::{OutputWriter, PlayedPart};
use gust_net::client::{DeliveryError, StatusError, exchange_statements, query_status_once};
use gust_viewer::RenditionChoice;
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{
    FetchConfig, RecordingContents, RecordingError, RecordingReader, StatementExchange,
};
use indicatif::{DecimalBytes, ProgressStyle};

use crate::exit::{UnconfirmedError, UsageError, VerificationError};
use crate::options::{ChannelArgument, NetworkOption, load_control};
use crate::output_file::OutputKind;
use crate::staged_output::StagedOutput;

/// A proof file takes about 1 KB.
const MAX_PROOF_FILE_LENGTH: u64 = 64 * 1024;

#[derive(Args, Debug)]
pub struct VerifyArgs {
    /// Recording, MP4 file from `gust export`, or conflict proof
    file: PathBuf,
    /// Channel ID (did:key:...) or share link that the file must belong to
    #[arg(long)]
    channel: ChannelArgument,
    /// Also apply this network's current revocations and vouches. Without it, no relay is contacted
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Extract a recording's payload to this file, or - for standard output, if all of it verifies
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Extract this quality of a stream that has several: highest, lowest or a name such as 360p
    #[arg(
        long,
        value_name = "NAME",
        default_value = "highest",
        requires = "output"
    )]
    rendition: String,
    /// Write --output although a key is revoked or compromised, to check the video before `gust key vouch`. The exit code is still 3
    #[arg(long, requires = "output")]
    review: bool,
    /// Fail unless the streamer's closed record shows that the file has a whole show
    #[arg(long)]
    complete: bool,
}

pub async fn run_verify(args: VerifyArgs) -> anyhow::Result<()> {
    let channel = args.channel.id();
    let describe_failure = || format!("cannot read {}", args.file.display());
    let file = File::open(&args.file).with_context(describe_failure)?;
    let mut magic = Vec::new();
    (&file)
        .take(PROOF_FILE_MAGIC.len() as u64)
        .read_to_end(&mut magic)
        .with_context(describe_failure)?;
    let (mut input, mut clip_note): (Box<dyn Read>, _) =
        (Box::new(magic.as_slice().chain(&file)), None);
    if gust_media::clip::is_mp4(&magic) {
        let (recording, note) = super::export::open_clip(&args.file, channel)?;
        (input, clip_note) = (Box::new(recording), Some(note));
    }

    let (mut floor, mut proof) = (load_control(channel).floor(), None);
    let (mut config, mut doubt) = (None, None);
    if args.network.is_some() {
        let network = NetworkOption {
            network: args.network,
        }
        .discover_network()
        .await?;
        config = Some(ViewerConfig::new(&network));
        match query_status_once(ViewerConfig::new(&network), channel, Default::default()).await {
            Ok(status) => {
                floor = floor.max(status.revocation_floor);
                proof = status.proof;
                doubt = status.quorum.err().map(|error| error.to_string());
            }
            Err(StatusError::Unconfirmed(
                error @ (DeliveryError::Unsynchronized | DeliveryError::Busy),
            )) => doubt = Some(error.to_string()),
            Err(error) => return Err(error.into()),
        }
    }
    if magic == PROOF_FILE_MAGIC {
        if args.output.is_some() {
            bail!(UsageError(
                "--output needs a recording, but the file is a conflict proof".into()
            ));
        }
        return verify_proof(input, channel, floor);
    }

    let output = args
        .output
        .map(|path| {
            StagedOutput::create_with_kind(&path, OutputKind::Unsigned)
                .and_then(StagedOutput::remove_on_shutdown)
                .with_context(|| format!("cannot write {}", path.display()))
        })
        .transpose()?;
    let file_clone = output.as_ref().map(|output| output.as_file().try_clone());
    let mut writer = file_clone.transpose()?.map(OutputWriter::new);
    let progress = crate::diagnostics::create_progress_bar(Some(file.metadata()?.len()))
        .with_style(ProgressStyle::with_template(
            "{bar:30} {decimal_bytes} verified, {eta} left",
        )?);
    let mut contents = read_recording(
        BufReader::new(progress.wrap_read(input)),
        channel,
        writer.as_mut(),
        &args.rendition.as_str().into(),
    )?;
    progress.finish_and_clear();
    contents.floor = floor;
    if let Some(proof) = proof {
        (contents.control).apply_record(&ControlRecord::Conflict(proof))?;
    }
    if let Some(config) = &config {
        contents
            .restrict_to_network(config.network_id)
            .map_err(|error| VerificationError(error.to_string()))?;
        add_current_vouches(&mut contents, config).await?;
    }
    let mut unvouched_sequence = None;
    if let Some(length) = contents.find_trusted_length()
        && !args.review
        && clip_note.is_none()
        && (&file).rewind().is_ok()
    {
        drop(writer.take());
        if let Some(mut file) = output.as_ref().map(StagedOutput::as_file) {
            file.set_len(0).and_then(|()| file.rewind())?;
            writer = Some(OutputWriter::new(file.try_clone()?));
        }
        let (input, choice) = (
            BufReader::new((&file).take(length)),
            args.rendition.as_str().into(),
        );
        let prefix = read_recording(input, channel, writer.as_mut(), &choice)?;
        unvouched_sequence = contents.segments.last().map(|id| id.sequence);
        (contents.segments, contents.payload_bytes) = (prefix.segments, prefix.payload_bytes);
    }
    let whole_show = contents.find_whole_show();
    if args.complete && whole_show.is_none() {
        bail!(VerificationError(
            "the signatures are valid, but no closed record of an unrevoked key shows that the file has a whole show".into()
        ));
    }
    let trust = contents
        .check_trust()
        .map_err(|error| VerificationError(error.to_string()));
    if !args.review
        && let Err(error) = trust
    {
        return Err(error.into());
    }
    writer
        .map(OutputWriter::finish_output)
        .transpose()
        .context("the recording is authentic, but no output was written")?;
    output
        .map(StagedOutput::commit)
        .transpose()
        .context("cannot write the payload")?;
    trust?;
    if let Some(sequences) = contents.sequences() {
        eprintln!(
            "valid recording of {channel}: {} segments ({}), sequences {} to {}",
            contents.segments.len(),
            DecimalBytes(contents.payload_bytes),
            sequences.start(),
            sequences.end()
        );
    }
    match (clip_note, whole_show) {
        (Some(note), _) => eprintln!("{note}"),
        (None, Some(id)) => eprintln!("it is the whole show {id}, by the streamer's closed record"),
        (None, None) => {
            eprintln!("note: nothing signs that this is a whole show, so it may be an excerpt")
        }
    }
    print_omissions(&contents);
    if let Some(sequence) = unvouched_sequence {
        eprintln!(
            "note: the partial sequence {sequence} is left out: its key is revoked, and the streamer has not vouched for it"
        );
    }
    if config.is_none() {
        eprintln!(
            "note: revocations issued after the recording was made were not checked, unless this machine has stored them; pass --network FILE"
        );
    }
    if let Some(doubt) = doubt {
        bail!(UnconfirmedError(format!(
            "its keys may be revoked: {doubt}"
        )));
    }
    if contents.has_pending_omission {
        bail!(UnconfirmedError(
            "the recording omits segments that were not uploaded when it was made, and may exist now".into()
        ));
    }
    Ok(())
}

/// Names the signed media that `contents` lacks.
pub fn print_omissions(contents: &RecordingContents) {
    if contents.is_unfinished {
        eprintln!(
            "note: `gust publish` has not finished this recording, so it ends at its last whole part"
        );
    }
    for sequences in &contents.omissions {
        let (first, last) = (sequences.start(), sequences.end());
        eprintln!("note: the recording omits signed segments within sequences {first} to {last}");
    }
    let gaps = &contents.highest_rendition_gaps;
    if let Some((first, last)) = gaps.first().zip(gaps.last()) {
        eprintln!(
            "note: the highest rendition, which a clip uses, has a gap in {} segments from {first} to {last}; `gust verify --rendition` extracts another",
            gaps.len()
        );
    }
    for id in contents.iter_partial() {
        eprintln!(
            "note: sequence {} is partial: nothing signs its end",
            id.sequence
        );
    }
}

/// Adds the vouches that relays hold for the segments that are not trusted so far.
async fn add_current_vouches(
    contents: &mut RecordingContents,
    config: &ViewerConfig,
) -> anyhow::Result<()> {
    let untrusted = || contents.iter_untrusted().map(|id| id.sequence);
    let Some((first, last)) = untrusted().next().zip(untrusted().last()) else {
        return Ok(());
    };
    let config = FetchConfig::new(config, contents.control.channel(), first..=last);
    let mut known_count = 0;
    let mut add_statements = |exchange: &StatementExchange| {
        let statements = exchange.statements();
        std::mem::replace(&mut known_count, statements.len()) < statements.len() && {
            contents.statements.merge(statements);
            contents.iter_untrusted().next().is_none()
        }
    };
    let driver = exchange_statements(config, Vec::new(), &mut add_statements).await?;
    add_statements(driver.node());
    Ok(())
}

fn verify_proof(input: impl Read, channel: ChannelId, floor: u64) -> anyhow::Result<()> {
    let mut bytes = Vec::new();
    input.take(MAX_PROOF_FILE_LENGTH).read_to_end(&mut bytes)?;
    let proof = ConflictProof::from_file_bytes(&bytes)
        .and_then(|proof| proof.verify(channel).map(|()| proof))
        .map_err(|reason| VerificationError(format!("invalid conflict proof: {reason}")))?;
    eprintln!(
        "valid conflict proof: keys of {channel} (serials {} and {}) signed conflicting parts {} and {}",
        proof.first.serial(),
        proof.second.serial(),
        proof.first.position,
        proof.second.position
    );
    if floor > proof.lower_serial() {
        eprintln!(
            "note: a key in the proof has been revoked, so the proof no longer marks the channel"
        );
    }
    Ok(())
}

fn read_recording(
    input: impl Read,
    channel: ChannelId,
    mut writer: Option<&mut OutputWriter>,
    choice: &RenditionChoice,
) -> anyhow::Result<RecordingContents> {
    let mut reader = RecordingReader::new(input, channel).map_err(classify_error)?;
    let (mut next_position, mut index) = (None, 0);
    let (mut names, mut is_found) = (Vec::new(), !matches!(choice, RenditionChoice::Name(_)));
    let (mut manifest, mut omitted_sequences) = (None, BTreeSet::new());
    let mut tracker = gust_viewer::OmissionTracker::default();
    while let Some(part) = reader.read_part().map_err(classify_error)? {
        let Some(writer) = &mut writer else { continue };
        let position = part.header.position;
        if next_position
            .replace(part.header.next_position())
            .is_some_and(|expected| expected != position)
        {
            writer.handle_gap();
        }
        if let Some(init) = &part.init {
            manifest = Manifest::from_init(init).ok().flatten();
            let found = (manifest.as_ref()).and_then(|manifest| choice.find_index(manifest));
            (index, is_found) = (found.unwrap_or(0), is_found || found.is_some());
            if let Some(manifest) = &manifest {
                names = Vec::from_iter(manifest.renditions.iter().map(|entry| entry.name.clone()));
            }
        }
        if let omitted @ [_, ..] = &tracker.push_header(manifest.as_ref(), index, &part.header)[..]
        {
            omitted_sequences.extend(omitted.iter().copied());
            writer.handle_gap();
            continue;
        }
        writer
            .write_part(PlayedPart::from_rendition(&part, index))
            .context("cannot write the payload")?;
    }
    if !is_found {
        bail!(UsageError(format!(
            "--rendition names none of the recording's renditions, which are [{}]",
            names.join(", ")
        )));
    }
    if let Some((first, last)) = omitted_sequences.first().zip(omitted_sequences.last()) {
        eprintln!(
            "note: the output has a gap: the publisher left this rendition out of {} segments from {first} to {last}",
            omitted_sequences.len()
        );
    }
    Ok(reader.into_contents())
}

pub fn classify_error(error: RecordingError) -> anyhow::Error {
    match error {
        RecordingError::Io(error) => anyhow::Error::new(error).context("cannot read the recording"),
        error => VerificationError(error.to_string()).into(),
    }
}
