//! Accepts one encoder at a time on any number of listeners.
//!
//! The newest connection with the correct stream key replaces the previous one, so an encoder can
//! reconnect while its old socket is half open.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::event::{ConnectionError, EVENT_QUEUE_CAPACITY, IngestEvent, MediaConfig};
use crate::pipeline::Pipeline;
use crate::rtmp::{TlsIdentity, serve_rtmp, serve_rtmps};
use crate::source::{Admission, FrameSource};
use crate::srt::{SrtPassphrase, serve_srt};
use crate::whip::serve_whip;

/// Authenticated encoders that wait for the previous one's stream to end. Past it the oldest is closed.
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
        task: JoinSet::new(),
        stop_sender: None,
        waiting: VecDeque::new(),
    };
    tokio::spawn(server.serve_until(encoders, stop));
    receiver
}

/// An encoder that has presented the stream key.
struct Encoder {
    address: SocketAddr,
    source: Box<dyn FrameSource>,
    admitted_at: Instant,
}

struct Server {
    config: MediaConfig,
    events: mpsc::Sender<IngestEvent>,
    /// The task of the connection that is being read, which stops when `stop_sender` is dropped.
    task: JoinSet<()>,
    stop_sender: Option<oneshot::Sender<()>>,
    /// Oldest first. They wait while the publisher holds that connection's last chunks back.
    waiting: VecDeque<Encoder>,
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
                Some((address, source)) = encoders.recv() => self.admit_encoder(address, source),
                Some(_) = self.task.join_next() => {}
            }
            self.start_next_encoder();
        }
        encoders.close();
        while let Some((address, source)) = encoders.recv().await {
            self.admit_encoder(address, source);
        }
        loop {
            self.start_next_encoder();
            self.stop_sender = None;
            if self.task.join_next().await.is_none() {
                return;
            }
        }
    }

    fn admit_encoder(&mut self, address: SocketAddr, source: Box<dyn FrameSource>) {
        if self.waiting.len() == ENCODER_QUEUE_CAPACITY
            && let Some(oldest) = self.waiting.pop_front()
        {
            let reason = ConnectionError::Discarded.to_string();
            tracing::warn!(
                "the publisher has read nothing from the encoder at {}, and {ENCODER_QUEUE_CAPACITY} newer \
                 connections wait; {reason}",
                oldest.address
            );
            oldest.source.close(Some(reason));
        }
        self.waiting.push_back(Encoder {
            address,
            source,
            admitted_at: Instant::now(),
        });
    }

    /// Starts the oldest waiting encoder if none is being read, and stops the one that is if a newer one waits.
    fn start_next_encoder(&mut self) {
        if self.task.is_empty()
            && let Some(encoder) = self.waiting.pop_front()
        {
            let (stop_sender, stop) = oneshot::channel();
            let events = self.events.clone();
            let mut pipeline = Pipeline::new(&self.config, events.clone());
            self.stop_sender = Some(stop_sender);
            self.task.spawn(async move {
                let _ = events.send(IngestEvent::Connected(encoder.address)).await;
                pipeline.set_unread_duration(encoder.admitted_at.elapsed());
                (pipeline.forward_stream(encoder.source, async { drop(stop.await) })).await
            });
        }
        if !self.waiting.is_empty() {
            self.stop_sender = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gust_media::transmux::{Codec, Frame, TrackKind};

    use super::*;
    use crate::queue::create_queue;
    use crate::source::Input;

    /// Returns an ended stream with one second of Opus.
    fn create_source() -> Box<dyn FrameSource> {
        let (mut sender, source) = create_queue(Default::default());
        sender.send_input(Input::Frame(Frame::from_opus_layout(2)));
        for time_ms in (0..1000).step_by(20) {
            let data = bytes::Bytes::from_static(&[0xfc, 0xff, 0xfe]);
            sender.send_input(Input::Frame(Frame::new(
                TrackKind::Audio,
                Codec::OPUS,
                time_ms,
                data,
            )));
        }
        Box::new(source)
    }

    #[tokio::test]
    async fn a_blocked_server_keeps_the_newest_encoders_and_dates_their_frames_by_arrival() {
        let ((events, mut receiver), (encoder_sender, encoders)) =
            (mpsc::channel(1), mpsc::channel(1));
        let server = Server {
            config: MediaConfig {
                fragment_duration: Duration::from_millis(200),
                transcoded_heights: Vec::new(),
                rendition_timeout: Duration::ZERO,
            },
            events,
            task: JoinSet::new(),
            stop_sender: None,
            waiting: VecDeque::new(),
        };
        let (stop_sender, stop) = oneshot::channel::<()>();
        tokio::spawn(server.serve_until(encoders, async { drop(stop.await) }));
        for port in 1..=8 {
            let encoder = (([127, 0, 0, 1], port).into(), create_source());
            let admission =
                tokio::time::timeout(Duration::from_secs(60), encoder_sender.send(encoder));
            assert!(matches!(admission.await, Ok(Ok(()))), "encoder {port}");
        }
        let unblocked_at = Instant::now();
        drop(stop_sender);
        let (mut ports, mut stream_count) = (Vec::new(), 0);
        while let Some(event) = receiver.recv().await {
            match event {
                IngestEvent::Connected(address) => ports.push(address.port()),
                IngestEvent::Chunk(chunk, _, arrival) => {
                    assert!(arrival.instant <= unblocked_at);
                    stream_count += usize::from(chunk.is_discontinuity);
                }
                _ => {}
            }
        }
        assert_eq!(ports, [1, 5, 6, 7, 8]);
        assert_eq!(stream_count, 5);
    }
}
