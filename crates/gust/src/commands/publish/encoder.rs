//! Turns the events of an ingest server or a repackaged pipe into chunks, and reports on the encoder.

use std::io;
use std::time::Duration;

use gust_ingest::{ConnectionError, IngestEvent};
use gust_media::transmux::{MediaChunk, StreamFormat};
use gust_publisher::Chunk;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use super::capture_time::{
    MediaClock, POLL_INTERVAL, PauseTracker, read_input_clock, to_publisher_instant,
};
use super::source::{Source, SourceSender};

/// Above this, joins and recovery from a gap are noticeably slow.
const LONG_KEYFRAME_INTERVAL: Duration = Duration::from_secs(4);
/// Anyone who can reach the port can be refused, so that message is rate-limited.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// A full queue counts as back-pressure, which a burst of under a second of pictures must not cause.
const CHUNK_QUEUE_CAPACITY: usize = 32;
const WAITING_DETAIL: &str = "waiting for the encoder";

/// Where the events come from.
#[derive(Clone, Copy)]
pub enum Origin {
    /// Encoders come and go.
    Listeners,
    /// Its failure is that of the input. With the time from which its unread bytes date, unless it is a regular file.
    Pipe(Option<gust_wire::Instant>),
}

/// Forwards the events of what `spawn_ingest` starts with a stop signal.
pub fn start_encoder_source(
    origin: Origin,
    spawn_ingest: impl FnOnce(oneshot::Receiver<()>) -> mpsc::Receiver<IngestEvent> + Send + 'static,
) -> Source {
    Source::spawn_with_capacity(
        CHUNK_QUEUE_CAPACITY,
        async move |SourceSender {
                        chunks,
                        detail,
                        stop,
                    }| {
            let mut events = spawn_ingest(stop);
            let mut reporter = EncoderReporter::new(detail);
            let mut clock = MediaClock::default();
            // The time before a pipe was opened counts as a pause of this reader.
            let mut pauses = PauseTracker::new(match origin {
                Origin::Pipe(Some(kept_up_at)) => kept_up_at,
                _ => read_input_clock(),
            });
            loop {
                let result = timeout(POLL_INTERVAL, events.recv()).await;
                let blocked_duration = pauses.record_poll(read_input_clock());
                let event = match result {
                    Ok(Some(event)) => event,
                    Ok(None) => return,
                    Err(_) => continue,
                };
                let output = match (event, origin) {
                    (IngestEvent::Chunk(chunk, format), _) => {
                        reporter.report_format(&format, chunk.is_keyframe);
                        let is_blocking = chunks.capacity() == 0;
                        if let Origin::Pipe(None) = origin {
                            clock = MediaClock::default();
                        }
                        Ok(convert_chunk(
                            chunk,
                            &mut clock,
                            is_blocking,
                            blocked_duration,
                        ))
                    }
                    (
                        IngestEvent::Disconnected(None | Some(ConnectionError::Discarded)),
                        Origin::Pipe(_),
                    ) => return,
                    (IngestEvent::Disconnected(Some(error)), Origin::Pipe(_)) => {
                        Err(io::Error::other(error))
                    }
                    (event, _) => {
                        reporter.report_event(&event);
                        continue;
                    }
                };
                if chunks.send(output).await.is_err() {
                    return;
                }
            }
        },
    )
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
                tracing::warn!("refused a connection from {address}: {error}");
            }
            IngestEvent::Refused(..) | IngestEvent::Chunk(..) => {}
        }
    }

    fn report_format(&mut self, format: &StreamFormat, is_keyframe: bool) {
        self.detail.send_replace(describe_format(format));
        let interval = format.keyframe_interval;
        if is_keyframe && interval > LONG_KEYFRAME_INTERVAL && !self.has_warned_of_keyframes {
            self.has_warned_of_keyframes = true;
            tracing::warn!(
                "keyframes are {:.1} s apart, which slows joins and recovery from gaps; in OBS, set \
                 Settings > Output > Output Mode to Advanced and Keyframe Interval to 2 s, or in ffmpeg add -g 60",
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
