//! A WebSocket client's bytes. The payload must not depend on how reads split them.
#![no_main]

use gust_transport::WebSocketDecoder;

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\n\
    Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: gust.4\r\n\
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nHost: relay\r\nX-Forwarded-For: ::1\r\n\r\n";

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    let payload = decode_payload(input, usize::MAX);
    assert_eq!(decode_payload(input, 7), payload);
    payload.is_some_and(|payload| !payload.is_empty())
}

fn decode_payload(input: &[u8], read_length: usize) -> Option<Vec<u8>> {
    let (mut decoder, mut payload) = (WebSocketDecoder::default(), Vec::new());
    for bytes in input.to_vec().chunks_mut(read_length) {
        let append_payload = |bytes: &[u8]| {
            payload.extend_from_slice(bytes);
            Ok(())
        };
        decoder.decode(bytes, append_payload).ok()?;
    }
    Some(payload)
}

fn create_seeds() -> [Vec<u8>; 2] {
    [
        // A message in two fragments with a ping between them, then a close.
        [
            REQUEST,
            b"\x02\x83maskabc\x89\x81maskp\x80\x82maskde\x88\x80mask",
        ]
        .concat(),
        [REQUEST, b"\x82\xfe\x00\x80mask", &[0; 128]].concat(),
    ]
}
