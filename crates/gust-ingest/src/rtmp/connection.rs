//! Drives one RTMP session on a socket.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use super::session::{Session, SessionEvent};
use crate::event::ConnectionError;
use crate::source::{FrameSource, Input, StreamState, append_tag};

/// Bounds a write to a client that does not read, and the wait for a client to close.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const READ_BUFFER_SIZE: usize = 32 << 10;

pub(super) struct Connection<S> {
    socket: S,
    read_buffer: Vec<u8>,
    session: Session,
    /// The output that is being written, and its deadline.
    output: Option<(Bytes, Instant)>,
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Connection<S> {
    pub fn new(socket: S, stream_key: &str) -> Self {
        Self {
            socket,
            read_buffer: vec![0; READ_BUFFER_SIZE],
            session: Session::new(stream_key),
            output: None,
        }
    }

    /// Returns whether the client has presented the stream key, or else has left.
    pub async fn wait_for_publish(&mut self) -> Result<bool, ConnectionError> {
        loop {
            if let Some(event) = self.poll_event()? {
                return Ok(event == SessionEvent::Published);
            }
            if self.exchange_bytes().await? == StreamState::Ended {
                return Ok(false);
            }
        }
    }

    /// Sends pending output and the `reason` of a refusal, then discards input until the client closes. Closing
    /// with unread input would reset the connection before a refusal is read, and GStreamer fails if the server
    /// closes first.
    pub async fn wait_for_close(mut self, reason: Option<String>) {
        if let Some(reason) = reason {
            self.session.send_refusal(&reason);
        }
        if self.write_output().await.is_ok() {
            let mut sink = tokio::io::sink();
            let _ = timeout(WRITE_TIMEOUT, tokio::io::copy(&mut self.socket, &mut sink)).await;
        }
    }

    fn poll_event(&mut self) -> Result<Option<SessionEvent>, ConnectionError> {
        (self.session.poll_event()).map_err(ConnectionError::from_protocol)
    }

    /// Appends the frames of the input that the session holds.
    fn append_frames(&mut self, inputs: &mut Vec<Input>) -> Result<StreamState, ConnectionError> {
        while let Some(event) = self.poll_event()? {
            let SessionEvent::Tag(tag) = event else {
                return Ok(StreamState::Ended);
            };
            append_tag(&tag, inputs)?;
        }
        Ok(StreamState::Open)
    }

    /// Writes the pending output, and then reads once. Cancel-safe.
    async fn exchange_bytes(&mut self) -> std::io::Result<StreamState> {
        self.write_output().await?;
        let length = match self.socket.read(&mut self.read_buffer).await {
            // Encoders close without the alert that TLS asks for. An incomplete message is never yielded.
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => 0,
            result => result?,
        };
        self.session.push_input(&self.read_buffer[..length]);
        Ok(match length {
            0 => StreamState::Ended,
            _ => StreamState::Open,
        })
    }

    /// Cancel-safe.
    async fn write_output(&mut self) -> std::io::Result<()> {
        loop {
            if let Some((output, deadline)) = &mut self.output {
                timeout_at(*deadline, self.socket.write_all_buf(output)).await??;
                timeout_at(*deadline, self.socket.flush()).await??;
            }
            let output = self.session.take_output();
            self.output = (!output.is_empty()).then(|| (output, Instant::now() + WRITE_TIMEOUT));
            if self.output.is_none() {
                return Ok(());
            }
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> FrameSource for Connection<S> {
    fn read_frames<'a>(
        &'a mut self,
        inputs: &'a mut Vec<Input>,
    ) -> BoxFuture<'a, Result<StreamState, ConnectionError>> {
        Box::pin(async {
            // The read that held the `publish` command may also hold frames.
            let (initial_count, state) = (inputs.len(), self.append_frames(inputs)?);
            if state == StreamState::Ended || inputs.len() > initial_count {
                return Ok(state);
            }
            match self.exchange_bytes().await? {
                StreamState::Open => self.append_frames(inputs),
                StreamState::Ended => Ok(StreamState::Ended),
            }
        })
    }

    fn close(self: Box<Self>, reason: Option<String>) {
        tokio::spawn(self.wait_for_close(reason));
    }
}
