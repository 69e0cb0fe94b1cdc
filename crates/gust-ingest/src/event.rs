//! The settings and the output of an ingest server.

use std::net::SocketAddr;
use std::time::Duration;

use gust_media::transmux::{MediaChunk, StreamFormat, TransmuxError, TransmuxWarning};

use crate::arrival::Arrival;

/// Two to three seconds of chunks of the default length. A full queue applies back-pressure to the encoder.
pub(crate) const EVENT_QUEUE_CAPACITY: usize = 64;

/// How frames become chunks.
#[derive(Clone)]
pub struct MediaConfig {
    /// The media time after which a fragment is cut.
    pub fragment_duration: Duration,
    /// The heights of the renditions that a local ffmpeg adds.
    pub transcoded_heights: Vec<u16>,
    /// A fragment is published without a rendition that is this late, normally
    /// [`DEFAULT_RENDITION_TIMEOUT`](gust_media::transmux::DEFAULT_RENDITION_TIMEOUT).
    pub rendition_timeout: Duration,
}

/// What happened at the server. Events of consecutive encoders never interleave.
#[derive(Debug)]
pub enum IngestEvent {
    /// An encoder at this address presented the stream key.
    Connected(SocketAddr),
    /// The next fragment, the format of its stream, and its arrival.
    Chunk(MediaChunk, StreamFormat, Arrival),
    /// The stream is carried, but has this property that viewers will notice.
    Warning(TransmuxWarning),
    /// The encoder left or was replaced, or its stream failed with this error.
    Disconnected(Option<ConnectionError>),
    /// A client at this address was refused before it published.
    Refused(SocketAddr, ConnectionError),
}

/// Why a connection was closed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// The client violated its protocol or container format, or was not authorized.
    #[error(transparent)]
    Protocol(Box<dyn std::error::Error + Send + Sync>),
    /// The stream cannot be carried.
    #[error(transparent)]
    Transmux(#[from] TransmuxError),
    /// The encoder kept sending faster than real time after the connection was stopped.
    #[error("it was stopped or replaced, and the rest of its stream is discarded")]
    Discarded,
    /// The socket or pipe failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The code that handles this stream has panicked.
    #[error(transparent)]
    Panic(#[from] gust_platform::PanicError),
}

impl ConnectionError {
    pub(crate) fn from_protocol(
        error: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self::Protocol(error.into())
    }
}
