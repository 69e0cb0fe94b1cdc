//! `gust demo`: relay processes, publishers, a viewer and a directory on this machine.

mod channels;
mod video;

use std::io::IsTerminal;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures_util::future::try_join_all;
use gust_log::{ChannelId, LeaseDuration};
use gust_net::client::Watcher;
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::{Network, ShareLink};
use indicatif::{DecimalBytes, ProgressBar};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpListener;

use self::channels::{DemoChannel, MAIN_PROGRAM, OTHER_PROGRAMS};
use self::video::TestPicture;
use super::cluster::{BrowserTransport, LocalCluster};
use super::directory::spawn_directory;
use crate::listener::EPHEMERAL_ADDRESS;
use crate::options::create_share_link;
use crate::shutdown::ShutdownSignal;

const RELAY_COUNT: usize = 8;
const DOMAIN_COUNT: usize = 4;
/// Without a terminal nobody can press Ctrl-C.
const UNATTENDED_DURATION: Duration = Duration::from_secs(20);
/// Time for the end marker to reach the viewer, and for the last segment to be saved.
const END_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct DemoArgs {
    /// How long to stream [default: until Ctrl-C in a terminal, otherwise 20s]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
}

pub async fn run_demo(args: DemoArgs) -> anyhow::Result<()> {
    let default_duration = if std::io::stderr().is_terminal() {
        Duration::MAX
    } else {
        UNATTENDED_DURATION
    };
    let mut shutdown = ShutdownSignal::new()?;
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    eprintln!("Starting {RELAY_COUNT} relay processes in {DOMAIN_COUNT} failure domains");
    let mut cluster = LocalCluster::spawn(
        directory.path(),
        RELAY_COUNT,
        DOMAIN_COUNT,
        LeaseDuration::default(),
        &[BrowserTransport::WebSocket, BrowserTransport::WebTransport],
    )?;
    let mut other_channels = Vec::new();
    let result = run_broadcast(
        &mut cluster,
        directory.path(),
        args.duration.unwrap_or(default_duration),
        &mut other_channels,
        &mut shutdown,
    )
    .await;
    // A publisher that still writes would keep the directory from being removed.
    for channel in &mut other_channels {
        let _ = channel.publisher.kill().await;
    }
    cluster.stop_relays().await;
    result
}

/// Adds the channels that only fill the front page to `other_channels`, whose processes the caller ends.
async fn run_broadcast(
    cluster: &mut LocalCluster,
    directory: &Path,
    duration: Duration,
    other_channels: &mut Vec<DemoChannel>,
    shutdown: &mut ShutdownSignal,
) -> anyhow::Result<()> {
    cluster.wait_until_ready(None).await?;
    let network = cluster.network();
    let mut pictures = Vec::from_iter(TestPicture::detect_encoder(MAIN_PROGRAM.picture).await?);
    let mut channel = DemoChannel::spawn(directory, &MAIN_PROGRAM, pictures.first()).await?;
    let mut viewer = DemoViewer::new(Watcher::new(ViewerConfig::new(network))?, channel.id);
    for program in &OTHER_PROGRAMS {
        if let Some(picture) = TestPicture::detect_encoder(program.picture).await? {
            other_channels.push(DemoChannel::spawn(directory, program, Some(&picture)).await?);
            pictures.push(picture);
        }
    }
    let link = create_share_link(channel.id, network);
    let encoders = pictures.iter().map(TestPicture::run_encoder);
    let run_encoders = async {
        tokio::try_join!(
            print_instructions(&link, network, !pictures.is_empty()),
            try_join_all(encoders)
        )?;
        std::future::pending::<anyhow::Result<()>>().await
    };
    tokio::select! {
        result = run_encoders => result?,
        () = viewer.watch_until_end() => {}
        () = tokio::time::sleep(duration) => {}
        () = shutdown.recv() => {}
        _ = channel.publisher.wait() => bail!("the publisher stopped: {}", channel.read_log()?),
    }
    if let Some(pid) = (channel.publisher.id()).and_then(|pid| Pid::from_raw(pid as i32)) {
        kill_process(pid, Signal::INT)?;
    }
    let finish_broadcast =
        async { tokio::join!(viewer.watch_until_end(), channel.publisher.wait()).1 };
    let status = tokio::time::timeout(END_TIMEOUT, finish_broadcast)
        .await
        .context("the broadcast did not end")??;
    ensure!(
        status.success(),
        "the publisher failed: {}",
        channel.read_log()?
    );
    viewer.status_line.finish_and_clear();
    eprintln!(
        "{}\nEvery segment was saved in three failure domains.",
        viewer.format_progress()
    );
    Ok(())
}

async fn print_instructions(
    link: &ShareLink,
    network: &Network,
    is_video: bool,
) -> anyhow::Result<()> {
    // Under `cargo run`, `gust` is not on the PATH.
    let program = std::env::args_os().next().unwrap_or("gust".into());
    let program = program.display();
    if is_video {
        eprintln!("Watch from another terminal with:\n  {program} watch '{link}' | mpv -\n");
        let listener = TcpListener::bind(EPHEMERAL_ADDRESS).await?;
        let (url, _) = spawn_directory(listener, network.clone(), None).await?;
        eprintln!("Or open the front page in a browser: {url}\n");
    } else {
        eprintln!("Streaming synthetic bytes. Install ffmpeg with libx264 to get a test picture.");
        eprintln!("Watch from another terminal with:\n  {program} watch '{link}'\n");
    }
    Ok(())
}

/// Verifies the broadcast and shows its progress.
struct DemoViewer {
    watcher: Watcher,
    status_line: ProgressBar,
    part_count: u64,
    byte_count: u64,
    gap_count: u64,
    lag_ms: u64,
}

impl DemoViewer {
    fn new(mut watcher: Watcher, channel: ChannelId) -> Self {
        watcher.watch(channel, StartAt::Live);
        Self {
            watcher,
            status_line: crate::diagnostics::create_progress_bar(None),
            part_count: 0,
            byte_count: 0,
            gap_count: 0,
            lag_ms: 0,
        }
    }

    /// Cancel-safe.
    async fn watch_until_end(&mut self) {
        while self.watcher.state() != ViewerState::Ended {
            match self.watcher.next_event().await {
                ViewerEvent::Play(play) => {
                    self.part_count += 1;
                    self.byte_count += u64::from(play.part.header.length);
                    if play.part.header.length > 0 {
                        self.lag_ms = play.lag_ms;
                    }
                    self.status_line.set_message(self.format_progress());
                    if self.status_line.is_hidden() && play.part.header.flags.is_last {
                        eprintln!("{}", self.format_progress());
                    }
                }
                ViewerEvent::Gap(_) => self.gap_count += 1,
                _ => {}
            }
        }
    }

    fn format_progress(&self) -> String {
        let Self {
            part_count,
            gap_count,
            lag_ms,
            ..
        } = self;
        let (state, size) = (self.watcher.state().as_str(), DecimalBytes(self.byte_count));
        format!(
            "{state}: {part_count} parts verified ({size}), {gap_count} gaps, {lag_ms} ms from capture"
        )
    }
}
