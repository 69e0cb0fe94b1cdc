//! `gust demo`: relay processes, a publisher and a viewer on this machine.

mod video;

use std::io::IsTerminal;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use gust_log::{ChannelId, LeaseDuration};
use gust_net::client::Watcher;
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::ShareLink;
use indicatif::{DecimalBytes, ProgressBar};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use self::video::TestPicture;
use super::cluster::{BrowserTransport, LocalCluster};
use super::watch::web::spawn_player_server;
use crate::listener::EPHEMERAL_ADDRESS;
use crate::options::create_share_link;
use crate::process::create_child_command;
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
    let result = run_broadcast(
        &mut cluster,
        directory.path(),
        args.duration.unwrap_or(default_duration),
        &mut shutdown,
    )
    .await;
    cluster.stop_relays().await;
    result
}

async fn run_broadcast(
    cluster: &mut LocalCluster,
    directory: &Path,
    duration: Duration,
    shutdown: &mut ShutdownSignal,
) -> anyhow::Result<()> {
    cluster.wait_until_ready(None).await?;
    let channel = generate_identity(directory).await?;
    let mut viewer = DemoViewer::new(Watcher::new(ViewerConfig::new(cluster.network()))?, channel);
    let log_path = directory.join("publisher.log");
    let picture = TestPicture::detect_encoder().await?;
    let mut publisher = spawn_publisher(directory, &log_path, picture.as_ref())?;
    print_instructions(
        &create_share_link(channel, cluster.network()),
        picture.is_some(),
    )
    .await?;
    tokio::select! {
        Some(result) = async { Some(picture.as_ref()?.run_encoder().await) } => result?,
        () = viewer.watch_until_end() => {}
        () = tokio::time::sleep(duration) => {}
        () = shutdown.recv() => {}
        _ = publisher.wait() => bail!("the publisher stopped: {}", std::fs::read_to_string(&log_path)?.trim()),
    }
    if let Some(pid) = publisher.id().and_then(|pid| Pid::from_raw(pid as i32)) {
        kill_process(pid, Signal::INT)?;
    }
    let finish_broadcast = async { tokio::join!(viewer.watch_until_end(), publisher.wait()).1 };
    let status = tokio::time::timeout(END_TIMEOUT, finish_broadcast)
        .await
        .context("the broadcast did not end")??;
    ensure!(
        status.success(),
        "the publisher failed: {}",
        std::fs::read_to_string(&log_path)?.trim()
    );
    viewer.status_line.finish_and_clear();
    eprintln!(
        "{}\nEvery segment was saved in three failure domains.",
        viewer.format_progress()
    );
    Ok(())
}

async fn print_instructions(link: &ShareLink, is_video: bool) -> anyhow::Result<()> {
    // Under `cargo run`, `gust` is not on the PATH.
    let program = std::env::args_os().next().unwrap_or("gust".into());
    let program = program.display();
    if is_video {
        let url = spawn_player_server(EPHEMERAL_ADDRESS, link, None).await?;
        eprintln!("Watch from another terminal with:\n  {program} watch '{link}' | mpv -\n");
        eprintln!("Or open the player in a browser: {url}\n");
    } else {
        eprintln!("Streaming synthetic bytes. Install ffmpeg with libx264 to get a test picture.");
        eprintln!("Watch from another terminal with:\n  {program} watch '{link}'\n");
    }
    Ok(())
}

fn create_gust_command(directory: &Path, arguments: &[&str]) -> anyhow::Result<Command> {
    let mut command = create_child_command(std::env::current_exe()?);
    // The user's GUST_* defaults must not apply to the demo's network and keys.
    command.args(arguments).current_dir(directory).env_clear();
    Ok(command)
}

async fn generate_identity(directory: &Path) -> anyhow::Result<ChannelId> {
    let output = create_gust_command(directory, &["key", "generate", "--output", "identity.key"])?
        .output()
        .await?;
    ensure!(
        output.status.success(),
        "cannot generate a key: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?.parse()?)
}

fn spawn_publisher(
    directory: &Path,
    log_path: &Path,
    picture: Option<&TestPicture>,
) -> anyhow::Result<Child> {
    let arguments = [
        "publish",
        "--network",
        "network.toml",
        "--identity",
        "identity.key",
        "--state-directory",
        "state",
    ];
    let mut command = create_gust_command(directory, &arguments)?;
    if let Some(picture) = picture {
        picture.configure_publisher(&mut command)?;
    } else {
        command.arg("--synthetic");
    }
    command
        .stdout(Stdio::null())
        .stderr(std::fs::File::create(log_path)?)
        .spawn()
        .context("cannot start the publisher")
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
