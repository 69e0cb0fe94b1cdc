//! `gust watch`: writes a channel's verified payload in order.

mod codec_lock;
mod hls;
mod output;
mod report;
pub mod web;

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use futures_util::future::OptionFuture;
use gust_log::MAX_SEQUENCE;
use gust_media::hls::HlsGateway;
use gust_net::client::{RevocationCache, Watcher};
use gust_viewer::{DEFAULT_GAP_TIMEOUT, Playback, RenditionChoice, StartAt, ViewerEvent};
use tokio::time::{Instant, sleep_until};

use self::codec_lock::CodecLock;
use self::hls::HlsOutput;
use self::output::{Output, WriteOutcome};
use self::report::Reporter;
use crate::listener::EPHEMERAL_ADDRESS;
use crate::options::{ViewerOptions, get_state_home, load_control, open_peer_cache};
use crate::shutdown::ShutdownSignal;

#[derive(Args, Debug)]
pub struct WatchArgs {
    #[command(flatten)]
    viewer: ViewerOptions,
    /// Write the payload to FILE, or to standard output with - [default: standard output, unless
    /// it is a terminal]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write events to FILE as JSON Lines
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Start at the keyframe before a saved SEQUENCE, or before a duration back from the head such as -10m, then catch up
    #[arg(long, value_name = "SEQUENCE|-DURATION", allow_hyphen_values = true, value_parser = parse_start)]
    from: Option<StartAt>,
    /// After an outage, fetch what was missed instead of skipping to the live edge [default: only if the
    /// output is a regular file]
    #[arg(long)]
    lossless: bool,
    /// With a file, --lossless or --from: how long video that is still being uploaded, or whose relays are
    /// silent, can hold up later video
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_GAP_TIMEOUT.into())]
    gap_timeout: humantime::Duration,
    /// Play this quality of a stream that has several: auto, highest, lowest or a name such as 360p.
    /// With auto, a regular file and --lossless get the highest
    #[arg(long, value_name = "NAME", default_value = "auto")]
    rendition: String,
    /// Stay on this channel when its streamer raids another
    #[arg(long)]
    ignore_raids: bool,
    /// Serve the verified video as HLS [default: a free loopback port]
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = EPHEMERAL_ADDRESS)]
    hls: Option<String>,
    /// Serve --hls at /stream.m3u8 instead of a random path. Any web page that you open can then read it
    #[arg(long, requires = "hls")]
    hls_fixed_path: bool,
    /// Serve the browser player, which verifies by itself [default: a free loopback port]
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = EPHEMERAL_ADDRESS)]
    #[arg(conflicts_with_all = ["output", "events", "from", "lossless", "gap_timeout", "rendition", "ignore_raids", "hls"])]
    web: Option<String>,
}

pub async fn run_watch(args: WatchArgs) -> anyhow::Result<()> {
    if let Some(address) = &args.web {
        return serve_player(address, &args.viewer).await;
    }
    let (link, mut config) = args.viewer.resolve_playback_config().await?;
    let mut shutdown = ShutdownSignal::new()?;
    let mut reporter = Reporter::new(args.events.as_deref(), config.is_pinned)?;
    let mut output = match (&args.output, &args.hls) {
        (None, Some(_)) => Output::default(),
        // Opening a named pipe blocks until it has a reader.
        (path, _) => {
            let path = path.clone();
            tokio::select! {
                output = tokio::task::spawn_blocking(move || Output::open(path.as_deref())) => output??,
                () = shutdown.recv() => return reporter.finish_report(),
            }
        }
    };
    let mut hls = match &args.hls {
        Some(address) => Some(
            HlsOutput::start(
                address,
                !args.hls_fixed_path,
                match (args.from.is_some(), args.output.is_some()) {
                    (has_start, false) if has_start || args.lossless => HlsGateway::for_rewind(),
                    (true, _) => HlsGateway::with_fixed_start(),
                    (false, _) => HlsGateway::default(),
                },
            )
            .await?,
        ),
        None => None,
    };
    if !args.lossless && !output.is_regular_file() {
        config.playback = Playback::Streamed;
    }
    if args.rendition.trim().eq_ignore_ascii_case("audio") {
        output.select_audio_only();
    }
    config.requests_coalescing = output.is_regular_file() || args.output.is_none() && hls.is_some();
    config.follows_raids = !args.ignore_raids;
    config.gap_timeout = args.gap_timeout.into();
    config.rendition = match args.rendition.as_str().into() {
        // An HLS player chooses by itself.
        RenditionChoice::Auto if args.hls.is_some() => RenditionChoice::AutoWithLower,
        choice => choice,
    };
    let is_switching = matches!(
        config.rendition,
        RenditionChoice::Auto | RenditionChoice::AutoWithLower
    ) && config.playback != Playback::Lossless;
    let mut codec_lock = is_switching.then(CodecLock::default);
    let mut watcher = Watcher::new(config.clone())?;
    if let Some(cache) = open_peer_cache(&link.network) {
        watcher.set_peer_cache(cache);
    }
    watcher.enable_seed_refresh(link.network.clone());
    let mut revocations = (get_state_home().ok())
        .map(|directory| RevocationCache::new(&directory, link.network.id()));
    watcher.watch(link.channel, args.from.unwrap_or_default());
    let mut raid = None;
    loop {
        if let Some(hls) = &mut hls {
            hls.report_gaps(&mut reporter);
            raid = hls.poll_raid(&config)?;
        }
        if let Some((target, start)) = raid.take() {
            output.handle_gap();
            for record in load_control(target).to_records() {
                watcher.restore_record(&record)?;
            }
            watcher.watch(target, start);
        }
        let drain_deadline = hls.as_mut().and_then(HlsOutput::poll_drain_deadline);
        if drain_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            break output.check_file()?;
        }
        let is_hls_full = hls.as_ref().is_some_and(HlsOutput::is_full);
        watcher.set_paused(output.is_writing() || is_hls_full || drain_deadline.is_some());
        let event = tokio::select! {
            event = watcher.next_event() => event,
            outcome = output.finish_write() => match outcome? {
                WriteOutcome::Written => continue,
                WriteOutcome::ReaderClosed => break,
            },
            () = tokio::time::sleep(hls::REQUEST_POLL_INTERVAL), if is_hls_full => continue,
            Some(()) = OptionFuture::from(drain_deadline.map(sleep_until)) => continue,
            Some(()) = OptionFuture::from(hls.as_mut().map(HlsOutput::apply_previous_record)) => continue,
            () = shutdown.recv() => {
                // A second signal ends the wait for a stalled disk or for the relays.
                let stop = async {
                    output.close().await?;
                    anyhow::Ok(watcher.stop_output().await)
                };
                let is_confirmed = tokio::select! {
                    biased;
                    result = stop => result?,
                    () = shutdown.recv() => false,
                };
                if !is_confirmed {
                    reporter.report_unconfirmed();
                }
                break;
            }
        };
        reporter.report_event(&event, &watcher)?;
        if let Some((channel, sequence)) = hls.as_mut().and_then(|hls| hls.handle_event(&event)) {
            watcher.watch(channel, StartAt::Sequence(sequence));
        }
        match event {
            ViewerEvent::Play(play) => {
                if let Some(choice) =
                    (codec_lock.as_mut()).and_then(|lock| lock.update_choice(&play))
                {
                    watcher.set_rendition(match choice {
                        _ if hls.is_none() => choice,
                        RenditionChoice::Auto => RenditionChoice::AutoWithLower,
                        // A variant cannot change its codec either.
                        _ => RenditionChoice::All,
                    });
                }
                output.start_write(&play)
            }
            ViewerEvent::Gap(_) | ViewerEvent::Flush => output.handle_gap(),
            _ if event.get_exit_code() == Some(0) && hls.is_none() => {
                break output.check_file()?;
            }
            ViewerEvent::Raid { target } if !args.ignore_raids && drain_deadline.is_none() => {
                match &mut hls {
                    Some(hls) => hls.defer_raid(target),
                    None => raid = Some((target, StartAt::Live)),
                }
            }
            ViewerEvent::Revocation(record) if let Some(cache) = &mut revocations => {
                cache.save_record(record)
            }
            _ => {}
        }
    }
    if let Some(cache) = revocations {
        let _ = tokio::time::timeout(output::CLOSE_TIMEOUT, cache.flush_writes()).await;
    }
    reporter.finish_report()
}

async fn serve_player(address: &str, options: &ViewerOptions) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::new()?;
    let link = options.channel.resolve_link()?;
    let url = web::spawn_player_server(address, &link, options.only_relay.as_ref()).await?;
    eprintln!("Player: {url}");
    shutdown.recv().await;
    Ok(())
}

fn parse_start(text: &str) -> anyhow::Result<StartAt> {
    let start = match text.trim().strip_prefix('-') {
        Some(duration) => humantime::parse_duration(duration)
            .ok()
            .map(StartAt::Behind),
        None => {
            let sequence = text.trim().parse().ok();
            sequence
                .filter(|&sequence| sequence <= MAX_SEQUENCE)
                .map(StartAt::KeyframeBefore)
        }
    };
    start.context("expected a sequence number, or a negative duration such as -10m or -90s")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn start_is_a_sequence_or_a_negative_duration() {
        assert_eq!(
            parse_start("1800000000").unwrap(),
            StartAt::KeyframeBefore(1_800_000_000)
        );
        assert_eq!(
            parse_start(" -10m").unwrap(),
            StartAt::Behind(Duration::from_secs(600))
        );
        for text in ["10m", "-10", "", "18446744073709551615"] {
            assert!(parse_start(text).is_err(), "{text:?} was accepted");
        }
    }
}
