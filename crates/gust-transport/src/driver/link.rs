//! One connection of a client driver.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use gust_log::ChannelId;
use gust_wire::{ConnectionId, Contact, Message, Priority};
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::{Buffers, Connection, HANDSHAKE_TIMEOUT, LINGER_TIMEOUT, TransportError, tls};
use crate::{ByteStream, Dialer};

/// Without and with a claim to priority.
static CLIENT_CONFIGS: LazyLock<[Arc<ClientConfig>; 2]> = LazyLock::new(|| {
    [false, true].map(|has_priority| tls::build_client_config(None, has_priority))
});

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::new(Buffers::default());
}

/// A connection and its socket.
pub(super) struct Link {
    pub id: ConnectionId,
    pub contact: Contact,
    /// The `ClientHello` asks for a channel's records.
    pub has_record_request: bool,
    socket: Socket,
    pub connection: Box<Connection>,
    /// Expires when the handshake or the close has taken too long.
    deadline: Option<Pin<Box<Sleep>>>,
    /// Set when the link has ended; it is removed at the end of the step.
    pub error: Option<TransportError>,
    /// Bytes that were read since the driver last took this count.
    pub received_bytes: usize,
}

enum Socket {
    Dialling(BoxFuture<'static, io::Result<Box<dyn ByteStream>>>),
    Connected(Box<dyn ByteStream>),
}

impl Link {
    pub fn dial(
        id: ConnectionId,
        contact: &Contact,
        dialer: &Dialer<Box<dyn ByteStream>>,
        has_priority: bool,
        channel: Option<ChannelId>,
    ) -> Result<Self, TransportError> {
        let config = &CLIENT_CONFIGS[usize::from(has_priority)];
        let config = channel.map_or_else(
            || Arc::clone(config),
            |channel| tls::add_record_request(config, channel),
        );
        Ok(Self {
            id,
            socket: Socket::Dialling(dialer(contact.address.to_string())),
            contact: contact.clone(),
            has_record_request: channel.is_some(),
            connection: Box::new(Connection::connect(config, contact.id)?),
            deadline: Some(Box::pin(sleep(HANDSHAKE_TIMEOUT))),
            error: None,
            received_bytes: 0,
        })
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.socket, Socket::Dialling(_))
    }

    /// Returns whether the link was established, and so must linger to deliver its queue.
    pub fn begin_close(&mut self) -> bool {
        self.connection.begin_close();
        self.deadline
            .get_or_insert_with(|| Box::pin(sleep(LINGER_TIMEOUT)));
        self.connection.is_established()
    }

    /// Reads until a message or the handshake completes, or the socket has no more bytes.
    pub fn read_messages(
        &mut self,
        context: &mut Context<'_>,
        messages: &mut Vec<Message>,
    ) -> Result<(), TransportError> {
        self.read_socket(context, messages)?;
        // After the read: a process that was paused may find the peer's answer waiting.
        let deadline = self.deadline.as_mut();
        match deadline.is_some_and(|deadline| deadline.as_mut().poll(context).is_ready()) {
            true => Err(TransportError::Timeout),
            false => Ok(()),
        }
    }

    fn read_socket(
        &mut self,
        context: &mut Context<'_>,
        messages: &mut Vec<Message>,
    ) -> Result<(), TransportError> {
        if let Socket::Dialling(dial) = &mut self.socket
            && let Poll::Ready(stream) = dial.as_mut().poll(context)
        {
            self.socket = Socket::Connected(stream?);
        }
        let Socket::Connected(stream) = &mut self.socket else {
            return Ok(());
        };
        while messages.is_empty() {
            let was_established = self.connection.is_established();
            let read = |buffer: &mut [u8]| {
                let mut buffer = ReadBuf::new(buffer);
                convert_pending(Pin::new(&mut *stream).poll_read(context, &mut buffer))?;
                Ok(buffer.filled().len())
            };
            let transfer = BUFFERS
                .with_borrow_mut(|buffers| self.connection.read_from(buffers, messages, read))?;
            if !was_established && self.connection.is_established() {
                self.deadline = None;
                break;
            }
            if transfer.byte_count == 0 {
                break;
            }
            self.received_bytes += transfer.byte_count;
        }
        Ok(())
    }

    /// Writes until the queue is empty or the socket is full.
    pub fn write_frames(&mut self, context: &mut Context<'_>) -> Result<(), TransportError> {
        let Socket::Connected(stream) = &mut self.socket else {
            return Ok(());
        };
        while self.connection.pending_priority().is_some() {
            let write =
                |bytes: &[u8]| convert_pending(Pin::new(&mut *stream).poll_write(context, bytes));
            let transfer = BUFFERS.with_borrow_mut(|buffers| {
                self.connection.write_to(buffers, Priority::Bulk, write)
            })?;
            if transfer.byte_count == 0 {
                break;
            }
        }
        Ok(())
    }
}

fn convert_pending<T>(poll: Poll<io::Result<T>>) -> io::Result<T> {
    match poll {
        Poll::Ready(result) => result,
        Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
    }
}
