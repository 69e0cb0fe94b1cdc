//! The refusal of a connection before its handshake.
//!
//! It is a plaintext HTTP response on every listener: it costs no cryptography, no TLS record starts
//! like it, and a reverse proxy understands it. Like a TCP reset, it is not authenticated. Its body
//! holds the signed revocation and proof of the channel that the client named, for a viewer that only
//! colluders admit. See `journal/records-in-refusals.md`.

use std::task::Poll;
use std::time::Duration;

use gust_log::ControlRecord;
use gust_wire::{ControlMessage, Message, decode_frame, encode_frame};

use super::TransportError;

/// A viewer that waits this long, with jitter, still plays within 5 s of the end of an overload.
const RETRY_AFTER_SECONDS: u8 = 2;
/// Limit on the delay that a server can impose.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_HEADER_COUNT: usize = 16;
/// A revocation and a proof take about 1.2 KB.
const MAX_RESPONSE_LENGTH: usize = 8192;

/// Returns a refusal that carries `records`.
pub fn format_busy_response(records: &[ControlRecord]) -> Vec<u8> {
    let body = match records {
        [] => Vec::new(),
        _ => encode_frame(&ControlMessage::Records(records.to_vec()).into()),
    };
    let head = format!(
        "HTTP/1.1 503 Service Unavailable\r\nRetry-After: {RETRY_AFTER_SECONDS}\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    [head.into_bytes(), body].concat()
}

/// Returns [`TransportError::Busy`] if `bytes` are a refusal, or `Pending` if its body is incomplete.
pub(super) fn parse_busy_response(bytes: &[u8]) -> Option<Poll<TransportError>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let status = response.parse(bytes).ok()?;
    let mut headers = response.headers.iter();
    let header = headers.find(|header| header.name.eq_ignore_ascii_case("retry-after"))?;
    let seconds = str::from_utf8(header.value).ok()?.parse().ok()?;
    let retry_after = Duration::from_secs(seconds).min(MAX_RETRY_DELAY);
    if response.code != Some(503) {
        return None;
    }
    let body = (status.is_complete()).then(|| &bytes[status.unwrap()..]);
    let records = match body.filter(|body| !body.is_empty()).map(decode_frame) {
        Some(Ok(Some((Message::Control(ControlMessage::Records(records)), _)))) => records,
        Some(Ok(None)) if bytes.len() < MAX_RESPONSE_LENGTH => return Some(Poll::Pending),
        _ => Vec::new(),
    };
    Some(Poll::Ready(TransportError::Busy {
        retry_after,
        records,
    }))
}

#[cfg(test)]
mod tests {
    use gust_log::{Revocation, Signed};

    use super::*;

    #[test]
    fn refusal_waits_for_the_second_packet_of_its_records() {
        let key = gust_log::fixtures::derive_key("identity", 0);
        let (channel, floor) = (key.public_key().into(), 2);
        let expected = [ControlRecord::Revocation(Signed::sign(
            Revocation { channel, floor },
            &key,
        ))];
        let response = format_busy_response(&expected);
        assert!(matches!(
            parse_busy_response(&response[..response.len() - 1]),
            Some(Poll::Pending)
        ));
        assert!(matches!(
            parse_busy_response(&response),
            Some(Poll::Ready(TransportError::Busy { records, .. })) if records == expected
        ));
    }
}
