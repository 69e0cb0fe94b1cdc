//! Turns the frames of one encoder into chunks, whatever its protocol.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use gust_media::transmux::{PROCESS_TIMEOUT_FACTOR, STILL_TIMEOUT, Transmuxer};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::arrival::ArrivalLog;
use crate::event::{ConnectionError, IngestEvent, MediaConfig};
use crate::source::{FrameSource, Input, StreamState};
use crate::transcoder::Transcoders;

/// The most that is read from a stopped source. It exceeds the buffers of both ends of a connection.
const MAX_STOP_BYTES: usize = 64 << 20;

pub struct Pipeline {
    transmuxer: Transmuxer,
    transcoders: Transcoders,
    /// Bounds the wait for the transcoders' last pictures.
    drain_timeout: Duration,
    events: mpsc::Sender<IngestEvent>,
    arrivals: ArrivalLog,
}

/// What may still be spent on a stopped source, which may hold the end of a stream that the encoder has delivered.
struct StopBudget {
    idle_duration: Duration,
    byte_count: usize,
}

impl Pipeline {
    pub fn new(config: &MediaConfig, events: mpsc::Sender<IngestEvent>) -> Self {
        let mut transmuxer = Transmuxer::new(config.fragment_duration);
        transmuxer.configure_renditions(&config.transcoded_heights, config.rendition_timeout);
        Self {
            transmuxer,
            transcoders: Transcoders::new(config.fragment_duration),
            drain_timeout: config.rendition_timeout * PROCESS_TIMEOUT_FACTOR,
            events,
            arrivals: ArrivalLog::default(),
        }
    }

    /// Notes that the source has been waiting for this pipeline for `duration`.
    pub fn set_unread_duration(&mut self, duration: Duration) {
        self.arrivals = ArrivalLog::new(duration);
    }

    /// Emits the chunks of `source` until it ends or `stop` completes, and then closes it.
    pub async fn forward_stream(
        mut self,
        mut source: Box<dyn FrameSource>,
        stop: impl Future<Output = ()>,
    ) {
        let transmux_stream = async {
            let result = self.transmux_until(&mut *source, stop).await;
            self.drain_transcoders().await;
            self.transmuxer.flush();
            self.emit_chunks().await;
            result
        };
        let result = gust_platform::catch_future_panic(transmux_stream).await;
        let error = result.map_err(ConnectionError::from).flatten().err();
        let reason = error.as_ref().map(ToString::to_string);
        self.emit_event(IngestEvent::Disconnected(error)).await;
        source.close(reason);
    }

    async fn transmux_until(
        &mut self,
        source: &mut dyn FrameSource,
        stop: impl Future<Output = ()>,
    ) -> Result<(), ConnectionError> {
        tokio::pin!(stop);
        let (mut inputs, mut budget) = (Vec::new(), None::<StopBudget>);
        loop {
            let (started_at, is_reading) = (Instant::now(), !self.transmuxer.is_backlogged());
            let is_draining = budget.is_some() && is_reading;
            let mut state = is_draining
                .then(|| source.read_frames(&mut inputs).now_or_never())
                .flatten();
            if state.is_none() {
                if is_draining
                    && budget
                        .as_ref()
                        .is_some_and(|budget| budget.idle_duration.is_zero())
                {
                    source.take_held_frames(&mut inputs).await;
                    return self.push_inputs(source, inputs.drain(..)).map(drop);
                }
                tokio::select! {
                    () = &mut stop, if budget.is_none() => {
                        budget = Some(StopBudget { idle_duration: source.get_stop_timeout(), byte_count: MAX_STOP_BYTES });
                    }
                    Some((height, output)) = self.transcoders.receive_output() => {
                        self.transmuxer.push_transcoded(height, output, Instant::now());
                    }
                    result = source.read_frames(&mut inputs), if is_reading => state = Some(result),
                    () = sleep(STILL_TIMEOUT) => self.transmuxer.handle_timeout(Instant::now()),
                }
                if let Some(budget) = budget.as_mut().filter(|_| is_draining) {
                    budget.idle_duration =
                        budget.idle_duration.saturating_sub(started_at.elapsed());
                }
            }
            let byte_count = self.push_inputs(source, inputs.drain(..))?;
            if let Some(StreamState::Ended) = state.transpose()? {
                return Ok(());
            }
            if self.transmuxer.poll_keyframe_request(Instant::now()) {
                source.request_keyframe();
            }
            self.feed_transcoders();
            self.emit_chunks().await;
            if let Some(budget) = &mut budget {
                budget.byte_count = (budget.byte_count.checked_sub(byte_count))
                    .ok_or(ConnectionError::Discarded)?;
            }
        }
    }

    /// Returns the size of `inputs`.
    fn push_inputs(
        &mut self,
        source: &mut dyn FrameSource,
        inputs: impl Iterator<Item = Input>,
    ) -> Result<usize, ConnectionError> {
        let mut byte_count = 0;
        for input in inputs {
            let now = Instant::now();
            byte_count += input.measure_size();
            (self.arrivals).record_input(now, &input, source.take_delivery());
            match input {
                Input::Frame(frame) => self.transmuxer.push_frame(frame, now)?,
                Input::Warning(warning) => self.transmuxer.add_warning(warning),
                Input::SharedClock => self.transmuxer.declare_shared_clock(),
                Input::Join => self.transmuxer.declare_join()?,
            }
        }
        Ok(byte_count)
    }

    fn feed_transcoders(&mut self) {
        while let Some(picture) = self.transmuxer.poll_source_picture() {
            self.transcoders.push_picture(picture);
        }
    }

    async fn drain_transcoders(&mut self) {
        self.feed_transcoders();
        self.transcoders.close_inputs();
        let mut remaining = self.drain_timeout;
        while !remaining.is_zero() {
            let started_at = Instant::now();
            match timeout(STILL_TIMEOUT, self.transcoders.receive_output()).await {
                Ok(Some((height, output))) => {
                    self.transmuxer
                        .push_transcoded(height, output, Instant::now())
                }
                Ok(None) => return,
                Err(_) => self.transmuxer.handle_timeout(Instant::now()),
            }
            remaining = remaining.saturating_sub(started_at.elapsed());
            // A transcoder that has stopped must not hold back the main track.
            self.emit_chunks().await;
        }
    }

    async fn emit_chunks(&mut self) {
        let started_at = Instant::now();
        while let Some(warning) = self.transmuxer.poll_warning() {
            self.emit_event(IngestEvent::Warning(warning)).await;
        }
        while let Some(chunk) = self.transmuxer.poll_chunk() {
            let arrival = self.arrivals.take_arrival(chunk.captured_at);
            self.emit_event(IngestEvent::Chunk(
                chunk,
                self.transmuxer.get_format(),
                arrival,
            ))
            .await;
        }
        self.transmuxer.excuse_delay(started_at.elapsed());
    }

    async fn emit_event(&self, event: IngestEvent) {
        // The server stops this pipeline when it sees that the receiver is gone.
        let _ = self.events.send(event).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gust_media::transmux::Tag;

    #[tokio::test]
    async fn a_panic_is_an_error_and_not_the_end_of_the_stream() {
        struct FaultySource;
        impl FrameSource for FaultySource {
            fn read_frames<'a>(
                &'a mut self,
                _: &'a mut Vec<Input>,
            ) -> futures_util::future::BoxFuture<'a, Result<StreamState, ConnectionError>>
            {
                panic!("a bug in a demultiplexer")
            }
        }
        let config = MediaConfig {
            fragment_duration: Duration::from_millis(200),
            transcoded_heights: Vec::new(),
            rendition_timeout: Duration::ZERO,
        };
        let (sender, mut events) = mpsc::channel(1);
        let pipeline = Pipeline::new(&config, sender);
        tokio::spawn(pipeline.forward_stream(Box::new(FaultySource), std::future::pending()));
        assert!(matches!(
            events.recv().await,
            Some(IngestEvent::Disconnected(Some(ConnectionError::Panic(_))))
        ));
    }

    #[tokio::test]
    async fn a_transcoder_that_never_finishes_holds_back_no_chunk() {
        let config = MediaConfig {
            fragment_duration: Duration::from_millis(200),
            transcoded_heights: vec![32],
            rendition_timeout: Duration::from_millis(100),
        };
        let (sender, mut events) = mpsc::channel(100);
        let mut pipeline = Pipeline::new(&config, sender);
        pipeline.drain_timeout = Duration::MAX;
        let _process = pipeline.transcoders.clone_output_sender();
        let arguments = "-v error -f lavfi -i testsrc2=s=64x64:d=2 -c:v libx264 -f flv -";
        let output = std::process::Command::new("ffmpeg")
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let mut tags = bytes::Bytes::from(output.stdout).slice(13..);
        while let Some(tag) = Tag::take_from(&mut tags) {
            pipeline.transmuxer.push_tag(tag, Instant::now()).unwrap();
        }
        while pipeline.transmuxer.poll_source_picture().is_some() {}
        let receive_chunk =
            async { while !matches!(events.recv().await, Some(IngestEvent::Chunk(..))) {} };
        tokio::select! {
            () = pipeline.drain_transcoders() => panic!("the transcoder has not exited"),
            result = timeout(Duration::from_secs(30), receive_chunk) => result.unwrap(),
        }
    }
}
