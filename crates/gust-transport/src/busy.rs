//! The refusal of a connection before its handshake.
//!
//! It is a plaintext HTTP response on every listener: it costs no cryptography, no TLS record starts
//! like it, and a reverse proxy understands it. Like a TCP reset, it is not authenticated.

use std::time::Duration;

use super::TransportError;

/// A viewer that waits this long, with jitter, still plays within 5 s of the end of an overload.
pub const BUSY_RESPONSE: &[u8] = b"HTTP/1.1 503 Service Unavailable\r\n\
    Retry-After: 2\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// Limit on the delay that a server can impose.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_HEADER_COUNT: usize = 16;

/// Returns [`TransportError::Busy`] if `bytes` are a refusal.
pub(super) fn parse_busy_response(bytes: &[u8]) -> Option<TransportError> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(bytes).ok()?;
    let mut headers = response.headers.iter();
    let header = headers.find(|header| header.name.eq_ignore_ascii_case("retry-after"))?;
    let seconds = str::from_utf8(header.value).ok()?.parse().ok()?;
    let retry_after = Duration::from_secs(seconds).min(MAX_RETRY_DELAY);
    (response.code == Some(503)).then_some(TransportError::Busy { retry_after })
}
