//! The options that select the input of `gust publish`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{ArgGroup, Args};
use gust_ingest::{Listener, MediaConfig, check_ffmpeg, spawn_ingest, spawn_repackager};
use gust_log::ChannelId;
use gust_media::transmux::{DEFAULT_RENDITION_TIMEOUT, MAX_TRANSCODED_COUNT};

use super::encoder::{Origin, start_encoder_source};
use super::source::{self, Source};
use super::stream_key::{load_stream_key, parse_stream_key};
use crate::exit::UsageError;
use crate::listener::{bind_listener, get_local_address};

#[derive(Args)]
#[command(group = ArgGroup::new("source").required(true))]
pub struct InputOptions {
    /// Accept an encoder such as OBS at rtmp://ADDRESS/live/KEY [default: 127.0.0.1:1935]
    #[arg(long, group = "source", value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:1935")]
    rtmp: Option<String>,
    /// Stream key of --rtmp [default: a random key, saved in the state directory]
    #[arg(long, env = "GUST_STREAM_KEY", hide_env_values = true, value_name = "KEY", value_parser = parse_stream_key)]
    stream_key: Option<String>,
    /// Add these lower qualities of the video with a local ffmpeg, such as 720p,360p
    #[arg(long, conflicts_with = "synthetic", value_name = "HEIGHTS", value_delimiter = ',', value_parser = parse_rendition)]
    renditions: Vec<u16>,
    /// Publish the bytes of this file unchanged; - is standard input
    #[arg(long, group = "source", value_name = "FILE")]
    input: Option<PathBuf>,
    /// Turn the MPEG-TS or FLV of --input into video that browsers play
    #[arg(long, requires = "input", conflicts_with_all = ["rtmp", "synthetic"])]
    repackage: bool,
    /// Publish random bytes
    #[arg(long, group = "source")]
    synthetic: bool,
    /// Bits per second of --synthetic, such as 800k or 2.5M
    #[arg(long, default_value = "2M", conflicts_with_all = ["input", "rtmp"], value_parser = source::parse_bitrate)]
    bitrate: u64,
    /// Length of the --synthetic stream [default: until interrupted]
    #[arg(long, conflicts_with_all = ["input", "rtmp"], value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Media per signed part, from 20ms to 1s. Shorter parts lower the delay and cost relays more
    #[arg(long, default_value = "200ms", value_name = "DURATION", value_parser = parse_part_duration)]
    part_duration: Duration,
}

impl InputOptions {
    /// Returns the value of `--input`.
    pub fn get_path(&self) -> Option<&Path> {
        self.input.as_deref()
    }

    pub async fn open_source(
        &self,
        state_directory: &Path,
        channel: ChannelId,
    ) -> anyhow::Result<Source> {
        ensure!(
            self.renditions.is_empty() || self.input.is_none() || self.repackage,
            UsageError("--renditions with --input needs --repackage".into())
        );
        let config = MediaConfig {
            fragment_duration: self.part_duration,
            transcoded_heights: check_renditions(&self.renditions).await?,
            rendition_timeout: DEFAULT_RENDITION_TIMEOUT,
        };
        if let Some(address) = &self.rtmp {
            let stream_key = match &self.stream_key {
                Some(stream_key) => stream_key.clone(),
                None => load_stream_key(state_directory, channel)?,
            };
            let listener = bind_listener("--rtmp", address).await?;
            print_settings(get_local_address(&listener)?, &stream_key);
            return Ok(start_encoder_source(Origin::Listeners, move |stop| {
                spawn_ingest(vec![Listener::Rtmp(listener)], &stream_key, config, async {
                    drop(stop.await)
                })
            }));
        }
        match &self.input {
            Some(path) if self.repackage => {
                let (file, kept_up_at) = source::open_file(path).await?;
                let stop_timeout = kept_up_at.map_or(Duration::ZERO, |_| source::STOP_TIMEOUT);
                Ok(start_encoder_source(
                    Origin::Pipe(kept_up_at),
                    move |stop| {
                        spawn_repackager(file, &config, stop_timeout, async { drop(stop.await) })
                    },
                ))
            }
            Some(path) => source::open_input(path, self.part_duration).await,
            None => Ok(source::start_synthetic(
                self.bitrate,
                self.part_duration,
                self.duration,
            )),
        }
    }
}

fn print_settings(address: SocketAddr, stream_key: &str) {
    eprintln!(
        "In OBS, open Settings > Stream and select the service \"Custom\":\n  \
         Server:     rtmp://{address}/live\n  \
         Stream key: {stream_key}"
    );
}

/// Parses the height of a rendition, such as `720p`.
fn parse_rendition(text: &str) -> anyhow::Result<u16> {
    let height = text.trim().trim_end_matches(['p', 'P']).parse().ok();
    height
        .filter(|height| (32..=2160).contains(height) && height % 2 == 0)
        .context("expected an even height from 32p to 2160p, such as 720p")
}

/// Returns the distinct `heights`, if this machine can produce them.
async fn check_renditions(heights: &[u16]) -> anyhow::Result<Vec<u16>> {
    let heights = Vec::from_iter(BTreeSet::from_iter(heights.iter().copied()));
    ensure!(
        heights.len() <= MAX_TRANSCODED_COUNT,
        UsageError(format!(
            "--renditions takes at most {MAX_TRANSCODED_COUNT} heights"
        ))
    );
    if !heights.is_empty() {
        check_ffmpeg().await.context("--renditions needs ffmpeg with libx264 on the PATH; install it, or send several video tracks from the encoder")?;
    }
    Ok(heights)
}

fn parse_part_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        (20..=1000).contains(&duration.as_millis()),
        "a part lasts between 20ms and 1s"
    );
    Ok(duration)
}
