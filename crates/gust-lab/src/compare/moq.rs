//! moq-relay in its fastest known configuration: one io_uring worker, loss-based congestion control.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use moq_tokio::moq_net::Timestamp;
use moq_tokio::{connect, origin};

use super::harness::{Harness, Progress, Sample};
use super::tls::{CERTIFICATE_FILE, Endpoint, KEY_FILE};
use super::{Load, SEGMENT_MS};

const TRACK_NAME: &str = "media";
/// One core of moq-relay saturates below the default viewer count.
const VIEWER_DIVISOR: usize = 5;

pub(super) async fn measure_load(
    harness: &Harness,
    program: &Path,
    load: Load,
) -> anyhow::Result<Sample> {
    let load = Load {
        viewer_count: load.viewer_count / VIEWER_DIVISOR,
        ..load
    };
    let address = Endpoint::create(harness)?.address.to_string();
    harness.spawn_server(
        Command::new(program)
            .args([
                "--listen",
                &address,
                "--auth-public",
                "**",
                "--log-level",
                "error",
            ])
            .args([
                "--runtime-workers",
                "1",
                "--runtime-io-uring",
                "--quic-congestion-control",
                "loss",
            ])
            .arg("--listen-tls-cert")
            .arg(harness.resolve_path(CERTIFICATE_FILE))
            .arg("--listen-tls-key")
            .arg(harness.resolve_path(KEY_FILE)),
    )?;
    let mut config = connect::Config::default();
    config.url = Some(format!("https://{address}/").parse()?);
    config.tls.root = vec![harness.resolve_path(CERTIFICATE_FILE)];
    harness.spawn_task(run_publisher(config.clone(), load));
    harness
        .measure_viewers(load, |_, progress| run_viewer(config.clone(), progress))
        .await
}

async fn run_publisher(config: connect::Config, load: Load) -> anyhow::Result<()> {
    let origin = origin::spawn();
    let broadcast = origin.create_broadcast("channel")?;
    let track = broadcast.create_track(TRACK_NAME, None)?;
    broadcast.announce(Default::default())?;
    let url = config.url.clone().context("the relay URL is missing")?;
    let _connection = config
        .init(Default::default())?
        .with_publisher(&origin)
        .connect(url);
    let (part, mut interval) = (
        Bytes::from(load.generate_part()),
        tokio::time::interval(load.part_interval()),
    );
    loop {
        let mut group = track.append_group()?;
        for _ in 0..SEGMENT_MS / load.part_ms {
            group.write_frame(Timestamp::now(), part.clone())?;
            interval.tick().await;
        }
        group.finish()?;
    }
}

async fn run_viewer(config: connect::Config, progress: Arc<Progress>) -> anyhow::Result<()> {
    let origin = origin::spawn();
    let url = config.url.clone().context("the relay URL is missing")?;
    let _connection = config
        .init(Default::default())?
        .with_subscriber(origin.clone())
        .connect(url);
    let consumer = origin.consume();
    let announcement = consumer
        .announced()
        .next()
        .await
        .context("no broadcast was announced")?;
    let broadcast = consumer.request_broadcast(&announcement.prefix).await?;
    let mut track = broadcast.track(TRACK_NAME)?.subscribe(None).await?;
    progress.record_join();
    while let Some(mut group) = track.recv_group().await? {
        // An error means that the relay dropped the group, which lowers the delivered share.
        while let Ok(Some(frame)) = group.read_frame().await {
            progress.record_payload(frame.payload.len());
        }
    }
    anyhow::bail!("moq-relay ended the track")
}
