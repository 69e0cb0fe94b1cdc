//! The `--rtmp` source: an encoder such as OBS.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use gust_log::ChannelId;
use gust_media::rtmp::{IngestConfig, IngestEvent, check_ffmpeg, spawn_ingest};
use gust_media::transmux::{MAX_TRANSCODED_COUNT, MediaChunk, StreamFormat};
use gust_net::files::TomlFile;
use gust_publisher::Chunk;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::capture_time::{
    MediaClock, POLL_INTERVAL, PauseTracker, read_input_clock, to_publisher_instant,
};
use super::source::{Source, SourceSender};
use crate::exit::UsageError;
use crate::listener::{bind_listener, get_local_address};

/// Above this, joins and recovery from a gap are noticeably slow.
const LONG_KEYFRAME_INTERVAL: Duration = Duration::from_secs(4);
/// Anyone who can reach the port can be refused, so that message is rate-limited.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);
const MAX_STREAM_KEY_LENGTH: usize = 256;
const WAITING_DETAIL: &str = "waiting for the encoder";

/// The generated stream key. It is saved so that the encoder's settings survive a restart.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StreamKeyFile {
    stream_key: String,
}

impl TomlFile for StreamKeyFile {
    const FORMAT: &'static str = "gust-stream-key";
    const IS_SECRET: bool = true;
}

/// Returns the channel's saved stream key, generating it on first use.
pub fn load_stream_key(state_directory: &Path, channel: ChannelId) -> anyhow::Result<String> {
    let name = channel.to_string().replace("did:key:", "");
    let path = state_directory.join(format!("stream-keys/{name}.toml"));
    match StreamKeyFile::read_file(&path) {
        Err(error) if error.is_not_found() => {
            let stream_key = generate_stream_key()?;
            let file = StreamKeyFile { stream_key };
            file.create_file(&path)?;
            Ok(file.stream_key)
        }
        file => parse_stream_key(&file?.stream_key).with_context(|| path.display().to_string()),
    }
}

pub fn generate_stream_key() -> anyhow::Result<String> {
    Ok(format!(
        "{:016x}{:016x}",
        getrandom::u64()?,
        getrandom::u64()?
    ))
}

/// Accepts only characters that every encoder passes through an RTMP URL unchanged.
pub fn parse_stream_key(text: &str) -> anyhow::Result<String> {
    let key = text.trim();
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    ensure!(
        (1..=MAX_STREAM_KEY_LENGTH).contains(&key.len()) && key.bytes().all(is_allowed),
        "a stream key consists of 1 to {MAX_STREAM_KEY_LENGTH} letters, digits, '-' and '_'"
    );
    Ok(key.to_owned())
}

/// Parses the height of a rendition, such as `720p`.
pub fn parse_rendition(text: &str) -> anyhow::Result<u16> {
    let height = text.trim().trim_end_matches(['p', 'P']).parse().ok();
    height
        .filter(|height| (32..=2160).contains(height) && height % 2 == 0)
        .context("expected an even height from 32p to 2160p, such as 720p")
}

/// Returns the distinct `heights`, if this machine can produce them.
pub async fn check_renditions(heights: &[u16]) -> anyhow::Result<Vec<u16>> {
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

/// Listens for an encoder and prints its settings. The source ends only when it is stopped.
pub async fn start_rtmp(address: &str, config: IngestConfig) -> anyhow::Result<Source> {
    let listener = bind_listener("--rtmp", address).await?;
    print_settings(get_local_address(&listener)?, &config.stream_key);
    Ok(Source::spawn(
        async |SourceSender {
                   chunks,
                   detail,
                   stop,
               }| {
            let mut events = spawn_ingest(listener, config, async { drop(stop.await) });
            let mut reporter = EncoderReporter::new(detail);
            let mut clock = MediaClock::default();
            let mut pauses = PauseTracker::new(read_input_clock());
            loop {
                let result = timeout(POLL_INTERVAL, events.recv()).await;
                let blocked_duration = pauses.record_poll(read_input_clock());
                let event = match result {
                    Ok(Some(event)) => event,
                    Ok(None) => return,
                    Err(_) => continue,
                };
                reporter.report_event(&event);
                if let IngestEvent::Chunk(chunk, _) = event {
                    let chunk =
                        convert_chunk(chunk, &mut clock, chunks.capacity() == 0, blocked_duration);
                    if chunks.send(Ok(chunk)).await.is_err() {
                        return;
                    }
                }
            }
        },
    ))
}

fn print_settings(address: SocketAddr, stream_key: &str) {
    eprintln!(
        "In OBS, open Settings > Stream and select the service \"Custom\":\n  \
         Server:     rtmp://{address}/live\n  \
         Stream key: {stream_key}"
    );
}

/// The first chunk of a connection has no earlier frame to show that it waited for `blocked_duration`.
fn convert_chunk(
    chunk: MediaChunk,
    clock: &mut MediaClock,
    is_blocking: bool,
    blocked_duration: Duration,
) -> Chunk {
    let arrived_at = read_input_clock() - chunk.captured_at.elapsed();
    if chunk.is_discontinuity {
        *clock = MediaClock::with_reference(arrived_at - blocked_duration, chunk.media_time);
    }
    let captured_at = clock.record_frame(arrived_at, chunk.media_time, is_blocking);
    Chunk {
        is_keyframe: chunk.is_keyframe,
        is_discontinuity: chunk.is_discontinuity,
        init: Some(chunk.init),
        renditions: chunk.renditions,
        ..Chunk::from_bytes(chunk.data, to_publisher_instant(captured_at))
    }
}

/// Describes the encoder in the log and on the status line.
struct EncoderReporter {
    detail: watch::Sender<String>,
    has_warned_of_keyframes: bool,
    next_refusal_log: Instant,
}

impl EncoderReporter {
    fn new(detail: watch::Sender<String>) -> Self {
        detail.send_replace(WAITING_DETAIL.into());
        Self {
            detail,
            has_warned_of_keyframes: false,
            next_refusal_log: Instant::now(),
        }
    }

    fn report_event(&mut self, event: &IngestEvent) {
        match event {
            IngestEvent::Connected(address) => {
                self.has_warned_of_keyframes = false;
                tracing::info!("encoder connected from {address}");
            }
            IngestEvent::Chunk(chunk, format) => {
                self.detail.send_replace(describe_format(format));
                if chunk.is_keyframe {
                    self.check_keyframe_interval(format.keyframe_interval);
                }
            }
            IngestEvent::Warning(warning) => tracing::warn!("{warning}"),
            IngestEvent::Disconnected(error) => {
                self.detail.send_replace(WAITING_DETAIL.into());
                match error {
                    Some(error) => tracing::warn!("encoder disconnected: {error}"),
                    None => {
                        tracing::info!("encoder disconnected; reconnect it, or press Ctrl-C to end")
                    }
                }
            }
            IngestEvent::Refused(address, error) if Instant::now() >= self.next_refusal_log => {
                self.next_refusal_log = Instant::now() + REFUSAL_LOG_INTERVAL;
                tracing::warn!("refused an RTMP connection from {address}: {error}");
            }
            IngestEvent::Refused(..) => {}
        }
    }

    fn check_keyframe_interval(&mut self, interval: Duration) {
        if interval > LONG_KEYFRAME_INTERVAL && !self.has_warned_of_keyframes {
            self.has_warned_of_keyframes = true;
            tracing::warn!(
                "keyframes are {:.1} s apart, which slows joins and recovery from gaps; in OBS, set \
                 Settings > Output > Output Mode to Advanced and Keyframe Interval to 2 s",
                interval.as_secs_f64()
            );
        }
    }
}

fn describe_format(format: &StreamFormat) -> String {
    let interval = format.keyframe_interval.as_secs_f64();
    match format.resolution {
        Some((width, height)) => format!("{width}x{height}, keyframes {interval:.1} s"),
        None => "audio only".into(),
    }
}
