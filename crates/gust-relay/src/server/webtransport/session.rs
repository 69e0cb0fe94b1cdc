//! One WebTransport session, as a non-blocking stream that a worker reads and writes like a TCP socket.

use std::io::{self, ErrorKind::WouldBlock};
use std::os::fd::RawFd;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::Duration;

use gust_transport::read_monotonic_clock;
use gust_wire::{PROTOCOL_NAME, TokenBucket};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use wtransport::endpoint::IncomingSessionFuture;
use wtransport::quinn::{self, ConnectionError, ReadError};
use wtransport::{RecvStream, SendStream};

use super::readiness::Readiness;
use super::send_window::SendWindow;
use super::threads::QuicThreads;

/// Refusals a second that first complete the handshake, which takes up to a tenth of a core. For five minutes after
/// each failed handshake, Chromium doubles its delay before every other dial of that page.
const COMPLETED_REFUSAL_RATE: u64 = 100;
/// Limit on the handshake of such a refusal.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// What the sessions of one listener share. Each holds one reference.
pub(super) struct SessionContext {
    pub threads: QuicThreads,
    completed_refusals: Mutex<TokenBucket>,
}

impl SessionContext {
    pub fn new(threads: QuicThreads) -> Arc<Self> {
        let bucket = TokenBucket::new(COMPLETED_REFUSAL_RATE, COMPLETED_REFUSAL_RATE);
        Arc::new(Self {
            threads,
            completed_refusals: Mutex::new(bucket),
        })
    }
}

/// A client's first packet, which has cost no handshake yet.
pub(super) struct Attempt {
    pub incoming: quinn::Incoming,
    /// Held until the client has shown that it receives at its source address.
    pub unvalidated_permit: Option<Arc<()>>,
}

/// The first read starts the handshake, so that the worker schedules it like one on TCP.
pub(in crate::server) struct SessionStream {
    state: State,
    readiness: Readiness,
    window: Arc<SendWindow>,
    runtime: Arc<Handle>,
    context: Arc<SessionContext>,
}

enum State {
    Waiting(Box<Attempt>),
    Opening(AbortOnDropHandle<io::Result<Session>>),
    Open(Session),
    Closed,
}

struct Session {
    connection: wtransport::Connection,
    output: SendStream,
    input: RecvStream,
}

impl SessionStream {
    pub(super) fn new(attempt: Attempt, context: Arc<SessionContext>) -> io::Result<Self> {
        let readiness = Readiness::new()?;
        Ok(Self {
            state: State::Waiting(Box::new(attempt)),
            window: SendWindow::new(readiness.waker().clone()),
            readiness,
            runtime: context.threads.assign_runtime(),
            context,
        })
    }

    /// Returns the descriptor that signals readiness.
    pub fn get_descriptor(&self) -> RawFd {
        self.readiness.get_descriptor()
    }

    pub fn count_unacknowledged_bytes(&self) -> usize {
        self.window.get_byte_count()
    }

    /// Ends a session that has not been read.
    pub fn refuse(&mut self) {
        let bucket = self.context.completed_refusals.lock();
        let may_complete =
            (bucket.unwrap_or_else(PoisonError::into_inner)).try_acquire(read_monotonic_clock(), 1);
        // Dropping an attempt sends `CONNECTION_REFUSED`.
        if let State::Waiting(attempt) = std::mem::replace(&mut self.state, State::Closed)
            && may_complete
            && let Ok(opening) = begin_handshake(*attempt, &self.runtime)
        {
            (self.runtime).spawn(async {
                tokio::time::timeout(REFUSAL_TIMEOUT, opening)
                    .await
                    .map(drop)
            });
        }
    }

    /// Fills `buffer`, unless the input runs out, after which a readiness event follows.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.advance_handshake()?;
        let State::Open(session) = &mut self.state else {
            return Err(WouldBlock.into());
        };
        let (mut context, mut length) = (self.readiness.create_context(), 0);
        while length < buffer.len() {
            match (session.input.quic_stream_mut()).poll_read(&mut context, &mut buffer[length..]) {
                Poll::Ready(Ok(count @ 1..)) => length += count,
                Poll::Pending if length == 0 => return Err(WouldBlock.into()),
                Poll::Pending => break,
                // The next read reports the end.
                Poll::Ready(_) if length > 0 => {
                    self.readiness.waker().wake_by_ref();
                    break;
                }
                Poll::Ready(Err(error)) if !is_orderly_close(&error) => return Err(error.into()),
                Poll::Ready(_) => break,
            }
        }
        Ok(length)
    }

    /// After a short write, a readiness event follows.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let State::Open(session) = &mut self.state else {
            return Err(io::ErrorKind::NotConnected.into());
        };
        if !(self.window).poll_capacity(session.connection.quic_connection()) {
            return Err(WouldBlock.into());
        }
        let mut chunks = [self.window.create_chunk(bytes)];
        let write = pin!(session.output.quic_stream_mut().write_chunks(&mut chunks));
        let Poll::Ready(result) = write.poll(&mut self.readiness.create_context()) else {
            return Err(WouldBlock.into());
        };
        let length = result?.bytes;
        if length < bytes.len() {
            // QUIC registers the waker only when it takes nothing.
            self.readiness.waker().wake_by_ref();
        }
        Ok(length)
    }

    pub fn finish(&mut self) -> io::Result<()> {
        match &mut self.state {
            State::Open(session) => Ok(session.output.quic_stream_mut().finish()?),
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    fn advance_handshake(&mut self) -> io::Result<()> {
        self.state = match std::mem::replace(&mut self.state, State::Closed) {
            State::Waiting(attempt) => {
                let opening = begin_handshake(*attempt, &self.runtime)?;
                State::Opening(AbortOnDropHandle::new(self.runtime.spawn(opening)))
            }
            state => state,
        };
        if let State::Opening(task) = &mut self.state
            && let Poll::Ready(result) = Pin::new(task).poll(&mut self.readiness.create_context())
        {
            self.state = State::Closed;
            self.state = State::Open(result??);
        }
        Ok(())
    }
}

/// Signs the handshake on the calling thread, and leaves the connection to `runtime`.
fn begin_handshake(
    attempt: Attempt,
    runtime: &Handle,
) -> io::Result<impl Future<Output = io::Result<Session>> + use<>> {
    let _runtime_guard = runtime.enter();
    let connecting = attempt.incoming.accept()?;
    Ok(async move {
        let request = IncomingSessionFuture::with_quic_connecting(connecting).await;
        drop(attempt.unvalidated_permit);
        let request = request.map_err(io::Error::other)?;
        if request.path().strip_prefix('/') != Some(PROTOCOL_NAME) {
            request.not_found().await;
            return Err(io::Error::other(
                "the client asked for another wire protocol",
            ));
        }
        let connection = request.accept().await.map_err(io::Error::other)?;
        let (output, input) = connection.accept_bi().await.map_err(io::Error::other)?;
        Ok(Session {
            connection,
            output,
            input,
        })
    })
}

/// The library closes the QUIC connection when the client closes the session.
fn is_orderly_close(error: &ReadError) -> bool {
    use ConnectionError::{ApplicationClosed, ConnectionClosed, LocallyClosed};
    matches!(
        error,
        ReadError::Reset(_)
            | ReadError::ConnectionLost(ApplicationClosed(_) | ConnectionClosed(_) | LocallyClosed)
    )
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.close(0u32.into(), b"");
    }
}
