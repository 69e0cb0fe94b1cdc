//! Drives one RTMP session and its transmuxer on a socket.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::transcoder::Transcoders;
use super::{IngestConfig, IngestEvent, Session, SessionError, SessionEvent};
use crate::transmux::{PROCESS_TIMEOUT_FACTOR, STILL_TIMEOUT, TransmuxError, Transmuxer};

/// Encoders present the stream key within a few round trips.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a write to a client that does not read, and the wait for a client to close.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A stopped connection is still read until it has been empty for this long in total, because its
/// socket may hold the end of a stream that the encoder has delivered.
const STOP_TIMEOUT: Duration = Duration::from_millis(300);
/// The most that is read from a stopped connection. It exceeds the buffers of both sockets.
const MAX_STOP_BYTES: usize = 64 << 20;
const READ_BUFFER_SIZE: usize = 32 << 10;

/// Why a connection was closed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// The client violated the protocol or was not authorized.
    #[error(transparent)]
    Session(#[from] SessionError),
    /// The stream cannot be carried.
    #[error(transparent)]
    Transmux(#[from] TransmuxError),
    /// The encoder kept sending faster than real time after the connection was stopped.
    #[error("it was stopped or replaced, and the rest of its stream is discarded")]
    Discarded,
    /// The socket failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

pub(super) struct Connection {
    socket: TcpStream,
    address: SocketAddr,
    read_buffer: Vec<u8>,
    session: Session,
    transmuxer: Transmuxer,
    transcoders: Transcoders,
    /// Bounds the wait for the transcoders' last pictures.
    drain_timeout: Duration,
    events: mpsc::Sender<IngestEvent>,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        config: &IngestConfig,
        events: mpsc::Sender<IngestEvent>,
    ) -> Self {
        let mut transmuxer = Transmuxer::new(config.fragment_duration);
        transmuxer.configure_renditions(&config.transcoded_heights, config.rendition_timeout);
        Self {
            socket,
            address,
            read_buffer: vec![0; READ_BUFFER_SIZE],
            session: Session::new(&config.stream_key),
            transmuxer,
            transcoders: Transcoders::new(config.fragment_duration),
            drain_timeout: config.rendition_timeout * PROCESS_TIMEOUT_FACTOR,
            events,
        }
    }

    /// Returns the connection once it has presented the stream key.
    pub async fn authenticate(mut self) -> Option<Self> {
        match timeout(AUTHENTICATION_TIMEOUT, self.wait_for_publish())
            .await
            .ok()?
        {
            Ok(is_publishing) => is_publishing.then_some(self),
            Err(error) => {
                let reason = error.to_string();
                self.emit_event(IngestEvent::Refused(self.address, error))
                    .await;
                self.session.send_refusal(&reason);
                self.wait_for_close().await;
                None
            }
        }
    }

    /// Emits the stream's chunks until it ends or `stop` resolves.
    pub async fn forward_stream(mut self, stop: oneshot::Receiver<()>) {
        self.emit_event(IngestEvent::Connected(self.address)).await;
        let error = self.transmux_until(stop).await.err();
        self.drain_transcoders().await;
        self.transmuxer.flush();
        self.emit_chunks().await;
        let reason = error.as_ref().map(ToString::to_string);
        self.emit_event(IngestEvent::Disconnected(error)).await;
        if let Some(reason) = reason {
            self.session.send_refusal(&reason);
        }
        // A replacing encoder does not wait for this.
        tokio::spawn(self.wait_for_close());
    }

    async fn wait_for_publish(&mut self) -> Result<bool, ConnectionError> {
        self.socket.set_nodelay(true)?;
        loop {
            if let Some(event) = self.session.poll_event()? {
                return Ok(event == SessionEvent::Published);
            }
            self.write_output().await?;
            if self.read_input().await? == 0 {
                return Ok(false);
            }
        }
    }

    async fn transmux_until(
        &mut self,
        mut stop: oneshot::Receiver<()>,
    ) -> Result<(), ConnectionError> {
        // The waiting time and the bytes since `stop` resolved.
        let (mut is_stopped, mut idle_duration, mut byte_count) = (false, Duration::ZERO, 0);
        loop {
            while let Some(event) = self.session.poll_event()? {
                let SessionEvent::Tag(tag) = event else {
                    return Ok(());
                };
                self.transmuxer.push_tag(tag, Instant::now())?;
            }
            self.feed_transcoders();
            self.emit_chunks().await;
            self.write_output().await?;
            if byte_count >= MAX_STOP_BYTES {
                return Err(ConnectionError::Discarded);
            }
            let (started_at, is_reading) = (Instant::now(), !self.transmuxer.is_backlogged());
            let is_idle = is_stopped
                && is_reading
                && timeout(Duration::ZERO, self.socket.peek(&mut [0]))
                    .await
                    .is_err();
            if is_idle && idle_duration >= STOP_TIMEOUT {
                return Ok(());
            }
            tokio::select! {
                _ = &mut stop, if !is_stopped => is_stopped = true,
                Some((height, output)) = self.transcoders.receive_output() => {
                    self.transmuxer.push_transcoded(height, output, Instant::now());
                }
                length = self.socket.read(&mut self.read_buffer), if is_reading => match length? {
                    0 => return Ok(()),
                    length => {
                        byte_count += length * usize::from(is_stopped);
                        self.session.push_input(&self.read_buffer[..length]);
                    }
                },
                () = sleep(STILL_TIMEOUT) => self.transmuxer.handle_timeout(Instant::now()),
            }
            idle_duration += started_at.elapsed() * u32::from(is_idle);
        }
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

    async fn read_input(&mut self) -> std::io::Result<usize> {
        let length = self.socket.read(&mut self.read_buffer).await?;
        self.session.push_input(&self.read_buffer[..length]);
        Ok(length)
    }

    async fn write_output(&mut self) -> std::io::Result<()> {
        timeout(
            WRITE_TIMEOUT,
            self.socket.write_all(&self.session.take_output()),
        )
        .await?
    }

    /// Sends pending output, then discards input until the client closes. Closing with unread input
    /// would reset the connection before a refusal is read, and GStreamer fails if the server closes
    /// first.
    async fn wait_for_close(mut self) {
        if self.write_output().await.is_ok() {
            let mut sink = tokio::io::sink();
            let _ = timeout(WRITE_TIMEOUT, tokio::io::copy(&mut self.socket, &mut sink)).await;
        }
    }

    async fn emit_chunks(&mut self) {
        let started_at = Instant::now();
        while let Some(warning) = self.transmuxer.poll_warning() {
            self.emit_event(IngestEvent::Warning(warning)).await;
        }
        while let Some(chunk) = self.transmuxer.poll_chunk() {
            self.emit_event(IngestEvent::Chunk(chunk, self.transmuxer.get_format()))
                .await;
        }
        self.transmuxer.excuse_delay(started_at.elapsed());
    }

    async fn emit_event(&self, event: IngestEvent) {
        // The server stops this connection when it sees that the receiver is gone.
        let _ = self.events.send(event).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transmux::Tag;

    #[tokio::test]
    async fn a_transcoder_that_never_finishes_holds_back_no_chunk() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let config = IngestConfig {
            stream_key: String::new(),
            fragment_duration: Duration::from_millis(200),
            transcoded_heights: vec![32],
            rendition_timeout: Duration::from_millis(100),
        };
        let (sender, mut events) = mpsc::channel(100);
        let mut connection = Connection::new(
            TcpStream::connect(address).await.unwrap(),
            address,
            &config,
            sender,
        );
        connection.drain_timeout = Duration::MAX;
        let _process = connection.transcoders.clone_output_sender();
        let arguments = "-v error -f lavfi -i testsrc2=s=64x64:d=2 -c:v libx264 -f flv -";
        let output = std::process::Command::new("ffmpeg")
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let mut tags = bytes::Bytes::from(output.stdout).slice(13..);
        while let Some(tag) = Tag::take_from(&mut tags) {
            connection.transmuxer.push_tag(tag, Instant::now()).unwrap();
        }
        while connection.transmuxer.poll_source_picture().is_some() {}
        let receive_chunk =
            async { while !matches!(events.recv().await, Some(IngestEvent::Chunk(..))) {} };
        tokio::select! {
            () = connection.drain_transcoders() => panic!("the transcoder has not exited"),
            result = timeout(Duration::from_secs(30), receive_chunk) => result.unwrap(),
        }
    }
}
