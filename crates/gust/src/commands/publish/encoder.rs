//! Turns the events of an ingest server or a repackaged pipe into chunks, and reports on the encoder.

use std::io;
use std::time::Duration;

use gust_ingest::{ConnectionError, IngestEvent};
use gust_media::transmux::{MediaChunk, StreamFormat};
use gust_publisher::Chunk;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use super::capture_time::{
    Arrival, MediaClock, POLL_INTERVAL, PaceDetector, PauseTracker, read_input_clock,
    to_publisher_instant,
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
            let mut dating = ChunkDating::new(origin);
            loop {
                let Some(event) = dating.wait_for(events.recv()).await else {
                    return;
                };
                let output = match (event, origin) {
                    (IngestEvent::Chunk(chunk, format, arrival), _) => {
                        reporter.report_format(&format, chunk.is_keyframe);
                        Ok(dating.convert_chunk(chunk, arrival, chunks.capacity() == 0))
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
                if dating.wait_for(chunks.send(output)).await.is_err() {
                    return;
                }
            }
        },
    )
}

/// Gives the chunks of consecutive connections their capture times.
struct ChunkDating {
    origin: Origin,
    clock: MediaClock,
    pace: PaceDetector,
    pauses: PauseTracker,
}

impl ChunkDating {
    fn new(origin: Origin) -> Self {
        Self {
            origin,
            clock: MediaClock::default(),
            pace: PaceDetector::default(),
            // The time before a pipe was opened counts as a pause of this reader.
            pauses: PauseTracker::new(match origin {
                Origin::Pipe(Some(kept_up_at)) => kept_up_at,
                _ => read_input_clock(),
            }),
        }
    }

    /// Awaits `future`, and measures the pauses of this process meanwhile.
    async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> T {
        tokio::pin!(future);
        loop {
            let result = timeout(POLL_INTERVAL, &mut future).await;
            self.pauses.record_poll(read_input_clock());
            if let Ok(output) = result {
                return output;
            }
        }
    }

    fn convert_chunk(
        &mut self,
        chunk: MediaChunk,
        arrival: gust_ingest::Arrival,
        is_blocking: bool,
    ) -> Chunk {
        let frame = Arrival {
            instant: read_input_clock() - arrival.instant.elapsed(),
            media_time: chunk.media_time,
            is_paced: arrival.is_paced,
        };
        if matches!(self.origin, Origin::Pipe(None)) {
            self.clock = MediaClock::default();
        } else if chunk.is_discontinuity {
            // The first chunk of a connection has no earlier frame to show that it waited.
            let admitted_at = frame.instant - arrival.unread_duration;
            let captured_at = admitted_at - self.pauses.measure_wait(admitted_at);
            self.clock = MediaClock::with_reference(captured_at, chunk.media_time);
            self.pace = PaceDetector::default();
        }
        let captured_at = self.clock.record_frame(frame, is_blocking);
        Chunk {
            is_keyframe: chunk.is_keyframe,
            is_discontinuity: chunk.is_discontinuity,
            // The pace of a pipe does not show whether it carries a file, which must not be discarded.
            is_live: matches!(self.origin, Origin::Listeners)
                && self.pace.record_frame(frame, is_blocking),
            init: Some(chunk.init),
            renditions: chunk.renditions,
            ..Chunk::from_bytes(chunk.data, to_publisher_instant(captured_at))
        }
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
                        tracing::info!(
                            "encoder disconnected; unless the show is ending, it waits for a new connection"
                        )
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

#[cfg(test)]
mod tests {
    use super::*;

    fn count_live_chunks(origin: Origin) -> usize {
        let mut dating = ChunkDating::new(origin);
        let now = std::time::Instant::now();
        let duration = Duration::from_secs(3);
        let chunks = (0..=30).map(|index| {
            let media_time = duration * index / 30;
            let instant = now - (duration - media_time);
            let chunk = MediaChunk {
                data: Default::default(),
                renditions: Vec::new(),
                init: Default::default(),
                is_keyframe: true,
                is_discontinuity: index == 0,
                captured_at: instant,
                media_time,
            };
            let arrival = gust_ingest::Arrival {
                instant,
                unread_duration: Duration::ZERO,
                is_paced: true,
            };
            dating.convert_chunk(chunk, arrival, false)
        });
        chunks.filter(|chunk| chunk.is_live).count()
    }

    #[test]
    fn a_pipe_in_real_time_is_not_discardable_live_input() {
        assert!(count_live_chunks(Origin::Listeners) > 0);
        assert_eq!(count_live_chunks(Origin::Pipe(Some(read_input_clock()))), 0);
    }
}
