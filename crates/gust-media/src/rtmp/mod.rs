//! An RTMP server that accepts one encoder at a time and yields its stream as MP4 fragments.
//!
//! The newest connection with the correct stream key replaces the previous one, so an encoder can
//! reconnect while its old socket is half open.

mod chunk;
mod connection;
mod session;
mod transcoder;

use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinHandle, JoinSet};

use crate::transmux::{MediaChunk, StreamFormat, TransmuxWarning};
use connection::Connection;
pub use connection::ConnectionError;
pub use session::{Session, SessionError, SessionEvent};
pub use transcoder::check_ffmpeg;
pub(crate) use transcoder::compute_target_rate;

/// Connections that have not presented the stream key yet. Past it the oldest is closed, so idle
/// sockets cannot lock the encoder out.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 16;
/// About three seconds of chunks. A full queue applies TCP back-pressure to the encoder.
const EVENT_QUEUE_CAPACITY: usize = 16;
/// Prevents a busy loop while `accept` fails, such as at the file descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Settings of the RTMP server.
#[derive(Clone)]
pub struct IngestConfig {
    /// The secret that an encoder presents as its stream name.
    pub stream_key: String,
    /// The media time after which a fragment is cut.
    pub fragment_duration: Duration,
    /// The heights of the renditions that a local ffmpeg adds.
    pub transcoded_heights: Vec<u16>,
    /// A fragment is published without a rendition that is this late, normally
    /// [`DEFAULT_RENDITION_TIMEOUT`](crate::transmux::DEFAULT_RENDITION_TIMEOUT).
    pub rendition_timeout: Duration,
}

/// What happened at the RTMP server. Events of consecutive encoders never interleave.
#[derive(Debug)]
pub enum IngestEvent {
    /// An encoder at this address presented the stream key.
    Connected(SocketAddr),
    /// The next fragment, and the format of its stream.
    Chunk(MediaChunk, StreamFormat),
    /// The stream is carried, but has this property that viewers will notice.
    Warning(TransmuxWarning),
    /// The encoder left or was replaced, or its stream failed with this error.
    Disconnected(Option<ConnectionError>),
    /// A client at this address was refused before it published.
    Refused(SocketAddr, ConnectionError),
}

/// Serves RTMP on `listener` until `stop` completes or the returned receiver is dropped. After
/// `stop`, the receiver yields the frames that the encoder has already sent, and then closes.
pub fn spawn_ingest(
    listener: TcpListener,
    config: IngestConfig,
    stop: impl Future<Output = ()> + Send + 'static,
) -> mpsc::Receiver<IngestEvent> {
    let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let mut server = Server {
        config,
        events,
        handshakes: JoinSet::new(),
        abort_handles: Vec::new(),
        encoder: None,
    };
    tokio::spawn(async move {
        server.serve_until(listener, stop).await;
        while let Some(result) = server.handshakes.try_join_next() {
            if let Ok(Some(connection)) = result {
                server.replace_encoder(connection).await;
            }
        }
        server.stop_encoder().await;
    });
    receiver
}

struct Server {
    config: IngestConfig,
    events: mpsc::Sender<IngestEvent>,
    handshakes: JoinSet<Option<Connection>>,
    /// The tasks of `handshakes`, oldest first.
    abort_handles: Vec<AbortHandle>,
    /// The publishing connection's task, which stops when the sender is dropped.
    encoder: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    async fn serve_until(&mut self, listener: TcpListener, stop: impl Future<Output = ()>) {
        tokio::pin!(stop);
        loop {
            tokio::select! {
                () = &mut stop => return,
                () = self.events.closed() => return,
                accepted = listener.accept() => match accepted {
                    Ok((socket, address)) => self.start_handshake(socket, address),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an RTMP connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                Some(result) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = result {
                        self.replace_encoder(connection).await;
                    }
                }
            }
        }
    }

    fn start_handshake(&mut self, socket: tokio::net::TcpStream, address: SocketAddr) {
        self.abort_handles.retain(|handle| !handle.is_finished());
        if self.abort_handles.len() >= MAX_UNAUTHENTICATED_CONNECTIONS {
            self.abort_handles.remove(0).abort();
        }
        let connection = Connection::new(socket, address, &self.config, self.events.clone());
        self.abort_handles
            .push(self.handshakes.spawn(connection.authenticate()));
    }

    async fn replace_encoder(&mut self, connection: Connection) {
        self.stop_encoder().await;
        let (stop_sender, stop) = oneshot::channel();
        self.encoder = Some((stop_sender, tokio::spawn(connection.forward_stream(stop))));
    }

    async fn stop_encoder(&mut self) {
        if let Some((stop_sender, task)) = self.encoder.take() {
            drop(stop_sender);
            if let Err(error) = task.await {
                tracing::error!(%error, "the RTMP connection task failed");
            }
        }
    }
}
