//! What every ingest protocol implements, and how it hands an encoder to the server.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use gust_media::transmux::{Frame, Tag, TransmuxError, TransmuxWarning, parse_tag};
use subtle::ConstantTimeEq;
use tokio::sync::mpsc;

use crate::arrival::Delivery;
use crate::event::{ConnectionError, IngestEvent};

/// The stream of one authenticated encoder.
pub(crate) trait FrameSource: Send {
    /// Waits for data, and appends what it completes to `inputs`, also before an error. Cancel-safe.
    fn read_frames<'a>(
        &'a mut self,
        inputs: &'a mut Vec<Input>,
    ) -> BoxFuture<'a, Result<StreamState, ConnectionError>>;

    /// Returns what is known about the oldest input that was read, and not yet asked about.
    fn take_delivery(&mut self) -> Delivery {
        Delivery::default()
    }

    /// Appends to `inputs` the complete frames that wait for more data, once the source has been stopped.
    fn take_held_frames<'a>(&'a mut self, _inputs: &'a mut Vec<Input>) -> BoxFuture<'a, ()> {
        Box::pin(async {})
    }

    /// Asks the encoder for a keyframe, if the protocol can.
    fn request_keyframe(&mut self) {}

    /// Returns the total time for which a stopped source is waited for.
    fn get_stop_timeout(&self) -> Duration {
        Duration::from_millis(300)
    }

    /// Ends the connection in the background, with the `reason` of a failure if the protocol can carry one.
    fn close(self: Box<Self>, _reason: Option<String>) {}
}

#[derive(Debug, PartialEq, Eq)]
pub enum StreamState {
    Open,
    Ended,
}

/// What a protocol or container yields.
#[derive(Debug, PartialEq, Eq)]
pub enum Input {
    /// The next frame of a track.
    Frame(Frame),
    /// Something was skipped.
    Warning(TransmuxWarning),
    /// The timestamps of all tracks have one base.
    SharedClock,
    /// Another stream follows, such as the next file of a playlist.
    Join,
}

impl Input {
    pub(crate) fn measure_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Frame(frame) => frame.data.len(),
                _ => 0,
            }
    }
}

/// Appends the frames of an FLV `tag`, or a warning if it is malformed.
pub fn append_tag(tag: &Tag, inputs: &mut Vec<Input>) -> Result<(), TransmuxError> {
    match parse_tag(tag) {
        Ok(frames) => inputs.extend(frames.into_iter().map(Input::Frame)),
        Err(error) => inputs.push(Input::Warning(error.into_warning(tag.kind)?)),
    }
    Ok(())
}

/// Compares in constant time.
pub fn is_stream_key(presented: &[u8], stream_key: &str) -> bool {
    presented.ct_eq(stream_key.as_bytes()).into()
}

/// A listener's connection to the server.
#[derive(Clone)]
pub(crate) struct Admission {
    pub stream_key: Arc<str>,
    /// Takes the encoders that have presented the stream key. It closes when the server stops.
    pub encoders: mpsc::Sender<(SocketAddr, Box<dyn FrameSource>)>,
    pub events: mpsc::WeakSender<IngestEvent>,
}

impl Admission {
    /// Anyone who reaches the port can be refused, so the report is dropped if the event queue is full.
    pub fn report_refusal(&self, address: SocketAddr, error: ConnectionError) {
        if let Some(events) = self.events.upgrade() {
            let _ = events.try_send(IngestEvent::Refused(address, error));
        }
    }
}
