//! `gust publish`: signs a stream and delivers it to the channel's relays.

mod audience;
mod capture_time;
mod certificate;
pub mod dashboard;
mod encoder;
mod input;
mod link;
mod listeners;
mod listing;
mod record;
mod report;
mod source;
pub mod stream_key;
mod thumbnail;

use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Args, value_parser};
use futures_util::future::OptionFuture;
use gust_log::ChannelProfile;
use gust_net::DriverOptions;
use gust_net::client::{OpenError, Publication};
use gust_publisher::{
    Credentials, DEFAULT_MAX_SPOOL_BYTES, PublishError, PublisherConfig, PublisherEvent,
    PublisherPhase,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep};

use self::dashboard::{CommandOptions, Dashboard};
use self::input::InputOptions;
use self::link::LinkPrinter;
use self::listing::ListingOptions;
use self::record::Recorder;
use self::report::Reporter;
use self::source::Source;
use self::thumbnail::Thumbnails;
use crate::credentials::{CredentialOptions, create_first_identity};
use crate::events::EventWriter;
use crate::exit::{UnconfirmedError, UsageError};
use crate::options::{
    NetworkOption, draw_streamer_peers, get_state_home, list_peer_caches, parse_key_lifetime,
};
use crate::output_file::is_same_file;
use crate::shutdown::ShutdownSignal;

/// Time in which a first home must accept the channel.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Time after a stop signal in which the first broadcast may still start, to publish the queued input.
const STOP_START_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for pending disk writes after the streamer has given up.
const ABORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for them after a normal stop. A disk that takes longer hangs.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct PublishArgs {
    #[command(flatten)]
    network: NetworkOption,
    #[command(flatten)]
    credentials: CredentialOptions,
    #[command(flatten)]
    input: InputOptions,
    /// Serve a page that shows and controls the show, and goes live from a camera or screen [default: a free local port]
    #[arg(long, group = "source", value_name = "ADDRESS", num_args = 0..=1, default_missing_value = crate::listener::EPHEMERAL_ADDRESS)]
    dashboard: Option<String>,
    /// Name that viewers see beside the channel ID, up to 64 characters
    #[arg(long, env = "GUST_NAME")]
    name: Option<String>,
    /// Title of this broadcast, up to 140 characters
    #[arg(long)]
    title: Option<String>,
    #[command(flatten)]
    listing: ListingOptions,
    /// Lifetime of the session keys that are issued automatically with --identity
    #[arg(long, default_value = "10m", conflicts_with = "session_key", value_name = "DURATION", value_parser = parse_key_lifetime)]
    key_lifetime: Duration,
    /// Directory for the high-water mark and unsaved segments [default: ~/.local/state/gust]
    #[arg(long, env = "GUST_STATE_DIRECTORY", value_name = "DIR")]
    state_directory: Option<PathBuf>,
    /// Limit on the segments that are not yet saved and spread, in MiB. At the limit input is paused, or the oldest are dropped if the reachable relays cannot take them
    #[arg(long, default_value_t = DEFAULT_MAX_SPOOL_BYTES >> 20, value_name = "MIB", value_parser = value_parser!(u64).range(16..=1 << 16))]
    spool_mib: u64,
    /// Also write the whole broadcast to this new file, as a signed recording
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Append events to this file as JSON Lines
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
}

/// The work beside a show, for which its video never waits.
struct ShowTasks {
    thumbnails: Thumbnails,
    viewer_counts: mpsc::Receiver<audience::Audience>,
    dashboard: Option<Arc<Dashboard>>,
}

pub async fn run_publish(mut args: PublishArgs) -> anyhow::Result<()> {
    if args.dashboard.is_some() {
        args.input.accept_browsers();
    }
    let mut shutdown = ShutdownSignal::new()?;
    let [name, title] = [&args.name, &args.title].map(|text| text.as_deref().unwrap_or_default());
    let profile =
        ChannelProfile::new(name, title).map_err(|error| UsageError(error.to_string()))?;
    let (listing, thumbnails) = (args.listing.to_listing()?, args.listing.open_thumbnails()?);
    let given_credentials = (!args.credentials.is_missing())
        .then(|| args.credentials.read_credentials())
        .transpose()?;
    let network = args.network.read_network()?;
    let credentials = given_credentials.map_or_else(
        || {
            create_first_identity(&Vec::from_iter(
                args.state_directory
                    .clone()
                    .into_iter()
                    .chain(get_state_home()),
            ))?;
            args.credentials.read_credentials()
        },
        Ok,
    )?;
    let (known_network, further_seeds) =
        draw_streamer_peers(network.clone(), args.state_directory.as_deref()).await?;
    let config = PublisherConfig {
        further_seeds,
        profile,
        listing,
        key_lifetime: args.key_lifetime,
        max_spool_bytes: args.spool_mib << 20,
        connect_timeout: Some(CONNECT_TIMEOUT),
        ..PublisherConfig::new(known_network, credentials)
    };
    let state_directory = args
        .state_directory
        .clone()
        .map_or_else(get_state_home, Ok)?;
    if let [Some(input), Some(events)] = [args.input.get_path(), args.events.as_deref()]
        .map(|path| path?.metadata().ok().filter(Metadata::is_file))
    {
        ensure!(
            !is_same_file(&input, &events),
            UsageError("--events would overwrite the --input file".into())
        );
    }
    let mut reporter = Reporter::new(EventWriter::append(args.events.as_deref())?)?;
    let mut encoders = Vec::new();
    // Both steps can wait: for the writer of a named pipe, and for another encoder.
    let open_both = async {
        anyhow::Ok((
            args.input
                .open_source(
                    &state_directory,
                    config.credentials.channel(),
                    &mut encoders,
                )
                .await?,
            open_publication(&config, &state_directory).await?,
        ))
    };
    let (mut source, mut publication) = tokio::select! {
        result = open_both => result?,
        () = shutdown.recv() => bail!("interrupted before the broadcast started"),
    };
    for cache in list_peer_caches(&network, args.state_directory.as_deref()) {
        publication.add_peer_cache(cache);
    }
    let mut link = LinkPrinter::new(config.credentials.channel(), network);
    let mut dashboard = None;
    if let Some(address) = &args.dashboard {
        let network_arguments =
            (args.network.network.iter()).flat_map(|path| ["--network".into(), path.into()]);
        let options = CommandOptions {
            arguments: network_arguments
                .chain(args.credentials.to_arguments())
                .collect(),
            state_directory: state_directory.clone().into(),
            has_identity: matches!(config.credentials, Credentials::Identity(_)),
        };
        dashboard = Some(Dashboard::spawn(address, encoders, options).await?);
    }
    let mut recorder = args.record.as_deref().map(Recorder::create).transpose()?;
    let mut show_tasks = ShowTasks {
        thumbnails,
        dashboard,
        viewer_counts: audience::spawn_estimates(
            config.network.clone(),
            config.credentials.channel(),
        ),
    };
    let result = forward_source(
        &mut source,
        &mut publication,
        &mut reporter,
        recorder.as_mut(),
        &mut link,
        &mut show_tasks,
        &mut shutdown,
    )
    .await;
    let status = publication.publisher().status();
    let mut unsigned_bytes = status.queued_bytes;
    while let Ok(chunk) = source.chunks.try_recv() {
        unsigned_bytes += chunk.map_or(0, |chunk| chunk.byte_count() as u64);
    }
    drop(source);
    let mut has_given_up = status.phase != PublisherPhase::Stopped;
    tokio::select! {
        () = publication.close() => {}
        () = sleep(ABORT_TIMEOUT), if has_given_up => {}
        () = sleep(CLOSE_TIMEOUT) => reporter.print_line(&format!(
            "warning: {} has not completed its writes in {CLOSE_TIMEOUT:?}; the next run may find it as after a crash",
            state_directory.display()
        )),
        () = shutdown.recv() => has_given_up = true,
    }
    if unsigned_bytes > 0 {
        reporter.print_line(&format!(
            "At least {unsigned_bytes} bytes of input were read but not signed, and are discarded"
        ));
    }
    if status.unsaved_segment_count > 0 {
        reporter.print_line(&format!(
            "{} unsaved segments stay in {}; the next `gust publish` offers them again",
            status.unsaved_segment_count,
            state_directory.display()
        ));
    } else if let Some(sequence) = status.saved_through.filter(|_| result.is_ok()) {
        reporter.print_line(&format!("Saved through sequence {sequence}"));
    }
    let recording_result = match recorder.zip(args.record.as_deref()) {
        Some((recorder, path)) => {
            finish_recording(recorder, path, has_given_up, &mut shutdown).await
        }
        None => Ok(()),
    };
    let output_result = recording_result.and(reporter.close_events());
    let result = match result {
        // Exit code 4 would say that the recording and the events are whole.
        Err(error) if error.is::<UnconfirmedError>() && output_result.is_err() => {
            reporter.print_line(&format!("error: {error:#}"));
            output_result
        }
        result => result.and(output_result),
    };
    if let Some(dashboard) = &show_tasks.dashboard {
        tokio::select! {
            () = dashboard.report_outcome(&result, status.unsaved_segment_count) => {}
            () = shutdown.recv() => {}
        }
    }
    result
}

/// Waits for the recording at `path` until a signal, and only briefly if the streamer `has_given_up`.
async fn finish_recording(
    recorder: Recorder,
    path: &Path,
    has_given_up: bool,
    shutdown: &mut ShutdownSignal,
) -> anyhow::Result<()> {
    let (sender, receiver) = oneshot::channel();
    // The runtime would wait for one of its own blocking threads at the exit.
    std::thread::spawn(move || sender.send(recorder.finish()));
    tokio::select! {
        result = receiver => return result?,
        () = sleep(ABORT_TIMEOUT), if has_given_up => {}
        () = shutdown.recv() => {}
    }
    eprintln!(
        "warning: the recording {} is unfinished, and may lack its end",
        path.display()
    );
    bail!("interrupted before the recording was written")
}

/// Waits for an encoder that uses the same state directory, as the publisher does for a remote one.
async fn open_publication(
    config: &PublisherConfig,
    state_directory: &Path,
) -> anyhow::Result<Publication> {
    let mut has_warned = false;
    loop {
        match Publication::open(
            config.clone(),
            Some(state_directory),
            DriverOptions::default(),
        ) {
            Err(error @ OpenError::Locked(_)) => {
                if !std::mem::replace(&mut has_warned, true) {
                    eprintln!(
                        "warning: {error}; waiting until it stops. If it is not yours, run `gust key revoke`"
                    );
                }
                sleep(LOCK_RETRY_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

/// Runs until the publisher stops. The first signal ends the input, and the second gives up.
async fn forward_source(
    source: &mut Source,
    publication: &mut Publication,
    reporter: &mut Reporter,
    mut recorder: Option<&mut Recorder>,
    link: &mut LinkPrinter,
    show_tasks: &mut ShowTasks,
    shutdown: &mut ShutdownSignal,
) -> anyhow::Result<()> {
    let mut status_timer = interval(STATUS_INTERVAL);
    status_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut input_result = Ok(());
    let mut start_deadline = None;
    loop {
        tokio::select! {
            event = publication.next_event() => match event {
                PublisherEvent::Stopped(result) => return result.map_err(|error| explain_error(error, publication)).and(input_result),
                event => {
                    link.print_link(publication.publisher(), reporter);
                    recorder.iter_mut().for_each(|recorder| recorder.record_event(&event));
                    reporter.report_event(event, publication.publisher())
                }
            },
            chunk = source.chunks.recv(), if publication.is_accepting_input() => match chunk {
                Some(Ok(chunk)) => {
                    show_tasks.thumbnails.offer_chunk(&chunk);
                    publication.push_chunk(chunk)?
                }
                Some(Err(error)) => {
                    input_result = Err(error).context("cannot read the input");
                    publication.finish();
                }
                None => publication.finish(),
            },
            image = show_tasks.thumbnails.next_image(), if show_tasks.thumbnails.is_pending() => {
                image.map(|image| publication.set_thumbnail(image)).transpose()?;
            }
            Some(audience) = show_tasks.viewer_counts.recv() => reporter.report_audience(audience),
            () = shutdown.recv() => {
                ensure!(source.request_stop(), "interrupted before everything was saved");
                start_deadline = Some(tokio::time::Instant::now() + STOP_START_TIMEOUT);
                reporter.print_line("Ending the broadcast once it is saved; interrupt again to stop now");
            }
            Some(()) = OptionFuture::from(show_tasks.dashboard.as_deref().map(Dashboard::wait_for_end_request)) => {
                if source.request_stop() {
                    start_deadline = Some(tokio::time::Instant::now() + STOP_START_TIMEOUT);
                    reporter.print_line("Ending the broadcast once it is saved; interrupt to stop now");
                }
            }
            now = status_timer.tick() => {
                let status = publication.publisher().status();
                let is_overdue = start_deadline.is_some_and(|deadline| now >= deadline);
                ensure!(!(is_overdue && status.phase == PublisherPhase::Starting && status.head.is_none()), "interrupted before the broadcast started");
                ensure!(!(is_overdue && status.has_other_encoder), "interrupted while waiting for another encoder");
                link.print_link(publication.publisher(), reporter);
                reporter.show_status(&status, &source.detail.borrow());
                if let Some(dashboard) = &show_tasks.dashboard {
                    dashboard.set_status(reporter.describe_status(publication.publisher(), &source.detail.borrow(), link.link()));
                }
            }
        }
    }
}

fn explain_error(error: PublishError, publication: &Publication) -> anyhow::Error {
    match (error, publication.last_failure()) {
        (PublishError::Unreachable, Some(failure)) => {
            anyhow!("{error}; the last failure was {failure}")
        }
        _ if error.is_unconfirmed() => UnconfirmedError(error.to_string()).into(),
        _ => error.into(),
    }
}
