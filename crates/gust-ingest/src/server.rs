//! Accepts one encoder at a time on any number of listeners.
//!
//! The newest connection with the correct stream key replaces the previous one, so an encoder can
//! reconnect while its old socket is half open.

use std::net::SocketAddr;

use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::event::{EVENT_QUEUE_CAPACITY, IngestEvent, MediaConfig};
use crate::pipeline::Pipeline;
use crate::rtmp::{TlsIdentity, serve_rtmp, serve_rtmps};
use crate::source::{Admission, FrameSource};
use crate::srt::{SrtPassphrase, serve_srt};
use crate::whip::serve_whip;

/// Authenticated encoders that wait for the previous one's stream to end.
const ENCODER_QUEUE_CAPACITY: usize = 4;

/// The bound sockets of one protocol.
pub enum Listener {
    /// The stream name is the stream key.
    Rtmp(TcpListener),
    /// RTMP over TLS.
    Rtmps(TcpListener, TlsIdentity),
    /// The stream ID is the stream key.
    Srt(UdpSocket, Option<SrtPassphrase>),
    /// For HTTP and for media, at one IP address. The bearer token is the stream key.
    Whip(TcpListener, UdpSocket),
}

/// Serves `listeners` until `stop` completes or the returned receiver is dropped. After `stop`, the receiver
/// yields the frames that the encoder has already sent, and then closes.
pub fn spawn_ingest(
    listeners: Vec<Listener>,
    stream_key: &str,
    config: MediaConfig,
    stop: impl Future<Output = ()> + Send + 'static,
) -> mpsc::Receiver<IngestEvent> {
    let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let (encoder_sender, encoders) = mpsc::channel(ENCODER_QUEUE_CAPACITY);
    for listener in listeners {
        let admission = Admission {
            stream_key: stream_key.into(),
            encoders: encoder_sender.clone(),
            events: events.downgrade(),
        };
        match listener {
            Listener::Rtmp(listener) => tokio::spawn(serve_rtmp(listener, admission)),
            Listener::Rtmps(listener, identity) => {
                tokio::spawn(serve_rtmps(listener, identity, admission))
            }
            Listener::Whip(listener, socket) => {
                tokio::spawn(serve_whip(listener, socket, admission))
            }
            Listener::Srt(socket, passphrase) => {
                tokio::spawn(serve_srt(socket, passphrase, admission))
            }
        };
    }
    let server = Server {
        config,
        events,
        encoder: None,
    };
    tokio::spawn(server.serve_until(encoders, stop));
    receiver
}

struct Server {
    config: MediaConfig,
    events: mpsc::Sender<IngestEvent>,
    /// The publishing connection's task, which stops when the sender is dropped.
    encoder: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    async fn serve_until(
        mut self,
        mut encoders: mpsc::Receiver<(SocketAddr, Box<dyn FrameSource>)>,
        stop: impl Future<Output = ()>,
    ) {
        tokio::pin!(stop);
        loop {
            tokio::select! {
                () = &mut stop => break,
                () = self.events.closed() => break,
                Some((address, source)) = encoders.recv() => self.replace_encoder(address, source).await,
            }
        }
        encoders.close();
        while let Some((address, source)) = encoders.recv().await {
            self.replace_encoder(address, source).await;
        }
        self.stop_encoder().await;
    }

    async fn replace_encoder(&mut self, address: SocketAddr, source: Box<dyn FrameSource>) {
        self.stop_encoder().await;
        let _ = self.events.send(IngestEvent::Connected(address)).await;
        let (stop_sender, stop) = oneshot::channel();
        let pipeline = Pipeline::new(&self.config, self.events.clone());
        let task = tokio::spawn(pipeline.forward_stream(source, async { drop(stop.await) }));
        self.encoder = Some((stop_sender, task));
    }

    async fn stop_encoder(&mut self) {
        if let Some((stop_sender, task)) = self.encoder.take() {
            drop(stop_sender);
            if let Err(error) = task.await {
                tracing::error!(%error, "the task of the encoder's connection failed");
            }
        }
    }
}
