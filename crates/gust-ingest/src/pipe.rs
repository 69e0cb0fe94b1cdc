//! Repackages the FLV or MPEG-TS of a pipe or file.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::iter::repeat_n;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::mpsc;

use crate::arrival::Delivery;
use crate::container::ContainerDemuxer;
use crate::event::{ConnectionError, EVENT_QUEUE_CAPACITY, IngestEvent, MediaConfig};
use crate::pipeline::Pipeline;
use crate::source::{FrameSource, Input, StreamState};

/// The capacity of a pipe.
const READ_BUFFER_SIZE: usize = 64 << 10;
/// A transport packet. The size of a whole read follows its delay, and so looks like that of a backlog.
const POSITION_RESOLUTION: usize = 188;
/// Another process may have made the pipe non-blocking.
const RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// Reads `reader` to its end, or until it has been empty for `stop_timeout` after `stop` has completed. The last
/// event is [`IngestEvent::Disconnected`].
pub fn spawn_repackager(
    reader: impl AsyncRead + Unpin + Send + 'static,
    config: &MediaConfig,
    stop_timeout: Duration,
    stop: impl Future<Output = ()> + Send + 'static,
) -> mpsc::Receiver<IngestEvent> {
    let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let source = PipeSource {
        reader,
        read_buffer: vec![0; READ_BUFFER_SIZE],
        demuxer: ContainerDemuxer::default(),
        stop_timeout,
        byte_count: 0,
        positions: VecDeque::new(),
    };
    let pipeline = Pipeline::new(config, events.clone());
    tokio::spawn(pipeline.forward_stream(Box::new(source), async move {
        tokio::select! {
            () = stop => {}
            () = events.closed() => {}
        }
    }));
    receiver
}

struct PipeSource<R> {
    reader: R,
    read_buffer: Vec<u8>,
    demuxer: ContainerDemuxer,
    stop_timeout: Duration,
    byte_count: u64,
    /// The `byte_count` at the end of each input that was read.
    positions: VecDeque<u64>,
}

impl<R: AsyncRead + Unpin + Send> FrameSource for PipeSource<R> {
    fn read_frames<'a>(
        &'a mut self,
        inputs: &'a mut Vec<Input>,
    ) -> BoxFuture<'a, Result<StreamState, ConnectionError>> {
        Box::pin(async {
            // Padding and tables complete no frame, and must not postpone the timeouts of the transmuxer.
            while !inputs.iter().any(|input| matches!(input, Input::Frame(_))) {
                match self.reader.read(&mut self.read_buffer).await {
                    Ok(0) => {
                        std::mem::take(&mut self.demuxer).finish(false, inputs)?;
                        return Ok(StreamState::Ended);
                    }
                    Ok(length) => {
                        let mut rest = &self.read_buffer[..length];
                        for slice in rest.chunks(POSITION_RESOLUTION) {
                            rest = &rest[slice.len()..];
                            let initial_count = inputs.len();
                            self.byte_count += slice.len() as u64;
                            self.demuxer.push_slice(slice, rest, inputs)?;
                            (self.positions)
                                .extend(repeat_n(self.byte_count, inputs.len() - initial_count));
                        }
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        tokio::time::sleep(RETRY_INTERVAL).await
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(StreamState::Open)
        })
    }

    fn take_delivery(&mut self) -> Delivery {
        Delivery {
            arrived_at: None,
            byte_count: self.positions.pop_front().or(Some(self.byte_count)),
        }
    }

    fn take_held_frames<'a>(&'a mut self, inputs: &'a mut Vec<Input>) -> BoxFuture<'a, ()> {
        // The input may be stopped before it has shown its format.
        let _ = std::mem::take(&mut self.demuxer).finish(true, inputs);
        Box::pin(async {})
    }

    fn get_stop_timeout(&self) -> Duration {
        self.stop_timeout
    }
}
