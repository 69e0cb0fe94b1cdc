//! The options that select the input of `gust publish`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{ArgGroup, Args};
use gust_ingest::{MediaConfig, check_ffmpeg, spawn_ingest, spawn_repackager};
use gust_log::ChannelId;
use gust_media::transmux::{DEFAULT_RENDITION_TIMEOUT, MAX_TRANSCODED_COUNT};
use gust_publisher::DEFAULT_PART_DURATION;

use super::encoder::{Origin, start_encoder_source};
use super::listeners::{EncoderSettings, ListenerOptions};
use super::source::{self, Source};
use crate::exit::UsageError;

#[derive(Args)]
#[command(group = ArgGroup::new("source").required(true).multiple(true))]
pub struct InputOptions {
    #[command(flatten)]
    listeners: ListenerOptions,
    /// Add these lower qualities of the video with a local ffmpeg, such as 720p,360p
    #[arg(long, conflicts_with = "synthetic", value_name = "HEIGHTS", value_delimiter = ',', value_parser = parse_rendition)]
    renditions: Vec<u16>,
    /// Publish the bytes of this file unchanged; - is standard input
    #[arg(long, group = "source", value_name = "FILE")]
    input: Option<PathBuf>,
    /// Turn the MPEG-TS or FLV of --input into video that browsers play
    #[arg(long, requires = "input", conflicts_with = "synthetic")]
    repackage: bool,
    /// Publish random bytes
    #[arg(long, group = "source", conflicts_with = "input")]
    synthetic: bool,
    /// Bits per second of --synthetic, such as 800k or 2.5M
    #[arg(long, default_value = "2M", conflicts_with = "input", value_parser = source::parse_bitrate)]
    bitrate: u64,
    /// Length of the --synthetic stream [default: until interrupted]
    #[arg(long, conflicts_with = "input", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Most media in a signed part, from 10ms to 1s. Shorter parts lower the delay and cost relays more
    #[arg(long, default_value_t = DEFAULT_PART_DURATION.into(), value_name = "DURATION", value_parser = parse_part_duration)]
    part_duration: humantime::Duration,
}

impl InputOptions {
    /// Returns the value of `--input`.
    pub fn get_path(&self) -> Option<&Path> {
        self.input.as_deref()
    }

    /// Lets a browser send video, unless the input is a file or synthetic.
    pub fn accept_browsers(&mut self) {
        self.listeners.require_whip();
    }

    /// Adds the settings of each listener to `encoders`.
    pub async fn open_source(
        &self,
        state_directory: &Path,
        channel: ChannelId,
        encoders: &mut Vec<EncoderSettings>,
    ) -> anyhow::Result<Source> {
        ensure!(
            self.renditions.is_empty() || self.input.is_none() || self.repackage,
            UsageError("--renditions with --input needs --repackage".into())
        );
        let config = MediaConfig {
            fragment_duration: *self.part_duration,
            transcoded_heights: check_renditions(&self.renditions).await?,
            rendition_timeout: DEFAULT_RENDITION_TIMEOUT,
        };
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
            Some(path) => source::open_input(path, *self.part_duration).await,
            None if !self.synthetic => {
                let stream_key = self.listeners.select_stream_key(state_directory, channel)?;
                let (listeners, settings) = self
                    .listeners
                    .bind_listeners(&stream_key, state_directory)
                    .await?;
                encoders.extend(settings);
                Ok(start_encoder_source(Origin::Listeners, move |stop| {
                    spawn_ingest(listeners, &stream_key, config, async { drop(stop.await) })
                }))
            }
            None => Ok(source::start_synthetic(
                self.bitrate,
                *self.part_duration,
                self.duration,
            )),
        }
    }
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

fn parse_part_duration(text: &str) -> anyhow::Result<humantime::Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        (10..=1000).contains(&duration.as_millis()),
        "a part lasts between 10ms and 1s"
    );
    Ok(duration.into())
}
