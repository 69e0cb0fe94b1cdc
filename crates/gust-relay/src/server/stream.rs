//! The byte stream of a connection, whichever transport carries it.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::time::Duration;

use gust_log::ControlRecord;
use gust_transport::{format_busy_response, tls};
use mio::event::Source;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::webtransport::SessionStream;

/// Holds the first flight of any client.
const FIRST_FLIGHT_LENGTH: usize = 4096;

/// A non-blocking stream with edge-triggered readiness.
pub(super) enum Stream {
    Tcp(TcpStream),
    WebTransport(Box<SessionStream>),
}

impl Stream {
    /// Copies the client's first bytes without consuming them. A QUIC handshake shows none.
    pub fn peek(&self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => stream.peek(buffer),
            Self::WebTransport(_) => Ok(0),
        }
    }

    /// Returns the start of the channel ID that the client's first bytes name, if they have arrived.
    pub fn find_record_request(&self) -> Option<[u8; 16]> {
        let mut first_flight = [0; FIRST_FLIGHT_LENGTH];
        let length = self.peek(&mut first_flight).ok()?;
        tls::find_record_request(&first_flight[..length])
    }

    /// Tells a client that has had no handshake to come back later. On TCP that takes no cryptography, and
    /// the response carries `records`.
    pub fn send_busy_response(&mut self, records: &[ControlRecord]) {
        match self {
            Self::Tcp(stream) => {
                // Closing with unread input would send a reset. The connection ends whatever these return.
                let _ = stream.read(&mut [0; FIRST_FLIGHT_LENGTH]);
                let _ = stream.write(&format_busy_response(records));
            }
            Self::WebTransport(stream) => stream.refuse(),
        }
    }

    /// Ends the output after the bytes that have been written.
    pub fn shut_down_output(&mut self) -> io::Result<()> {
        match self {
            Self::Tcp(stream) => stream.shutdown(Shutdown::Write),
            Self::WebTransport(stream) => stream.finish(),
        }
    }

    /// Makes the close discard the unsent bytes, as that of a QUIC connection always does.
    pub fn discard_on_close(&self) {
        if let Self::Tcp(stream) = self {
            let _ = socket2::SockRef::from(stream).set_linger(Some(Duration::ZERO));
        }
    }

    /// Returns the written bytes that wait for the network. For QUIC they include those in flight.
    pub fn count_unsent_bytes(&self) -> u32 {
        let Self::Tcp(stream) = self else {
            return self.count_buffered_bytes() as u32;
        };
        let mut byte_count: libc::c_int = 0;
        #[allow(unsafe_code, reason = "SIOCOUTQNSD has no safe wrapper")]
        // SAFETY: The descriptor is open, and the request writes one `c_int`. After an error that stays 0.
        unsafe {
            libc::ioctl(
                stream.as_raw_fd(),
                libc::SIOCOUTQNSD as _,
                &raw mut byte_count,
            );
        }
        byte_count.max(0) as u32
    }

    /// Returns the written bytes that this process, and not the kernel, holds until they are acknowledged.
    pub fn count_buffered_bytes(&self) -> usize {
        match self {
            Self::Tcp(_) => 0,
            Self::WebTransport(stream) => stream.count_unacknowledged_bytes(),
        }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.visit_source(|source| {
            registry.register(source, token, Interest::READABLE | Interest::WRITABLE)
        })
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.visit_source(|source| registry.deregister(source))
    }

    fn visit_source<T>(&mut self, visit: impl FnOnce(&mut dyn Source) -> T) -> T {
        match self {
            Self::Tcp(stream) => visit(stream),
            Self::WebTransport(stream) => visit(&mut SourceFd(&stream.get_descriptor())),
        }
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => stream.read(buffer),
            Self::WebTransport(stream) => stream.read(buffer),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => stream.write(bytes),
            Self::WebTransport(stream) => stream.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
