//! RTMP chunks after a valid handshake. The events must not depend on how reads split the input.
#![no_main]

use bytes::BufMut;
use gust_fuzz::media::{encode_clip, read_tags};
use gust_ingest::rtmp::{Session, SessionEvent};
use gust_media::transmux::TrackKind;
use rtmp_rs::protocol::constants as rtmp;

// Timestamps from 2^24 - 1 use the extended header.
gust_fuzz::define_target!([0, 0xff_ff80].map(create_seed), check_input);

fn check_input(input: &[u8]) -> bool {
    let events = collect_events(input, usize::MAX);
    assert_eq!(collect_events(input, 3), events);
    events.last() == Some(&SessionEvent::Unpublished)
}

fn collect_events(input: &[u8], read_length: usize) -> Vec<SessionEvent> {
    let (mut session, mut events) = (Session::new("key"), Vec::new());
    session.push_input(&[3; 1 + 2 * 1536]);
    for bytes in input.chunks(read_length) {
        session.push_input(bytes);
        while let Some(result) = session.poll_event().transpose() {
            let Ok(event) = result else { return events };
            events.push(event);
        }
    }
    events
}

fn create_seed(first_timestamp_ms: u32) -> Vec<u8> {
    let mut output = Vec::new();
    let mut send_message = |message_type, timestamp_ms, payload: &[u8]| {
        output.extend(encode_chunks(message_type, timestamp_ms, payload))
    };
    send_message(rtmp::MSG_SET_CHUNK_SIZE, 0, &128_u32.to_be_bytes());
    send_message(rtmp::MSG_WINDOW_ACK_SIZE, 0, &512_u32.to_be_bytes());
    for name in ["connect", "createStream", "publish"] {
        send_message(rtmp::MSG_COMMAND_AMF0, 0, &encode_command(name));
    }
    for tag in read_tags(&encode_clip("-f flv")) {
        let message_type = match tag.kind {
            TrackKind::Audio => rtmp::MSG_AUDIO,
            TrackKind::Video => rtmp::MSG_VIDEO,
        };
        send_message(
            message_type,
            first_timestamp_ms + tag.timestamp_ms,
            &tag.body.repeat(4),
        );
    }
    send_message(rtmp::MSG_COMMAND_AMF0, 0, &encode_command("deleteStream"));
    output
}

/// Returns the AMF0 values `name`, transaction 0, null and "key".
fn encode_command(name: &str) -> Vec<u8> {
    [
        &[2, 0, name.len() as u8],
        name.as_bytes(),
        &[0; 9],
        b"\x05\x02\0\x03key",
    ]
    .concat()
}

/// The encoder of `rtmp-rs` omits the extended timestamp from some continuation chunks.
fn encode_chunks(message_type: u8, timestamp_ms: u32, payload: &[u8]) -> Vec<u8> {
    let chunk_stream_id = 2 + message_type;
    let mut output = vec![chunk_stream_id];
    output.put_uint(
        timestamp_ms.min(rtmp::EXTENDED_TIMESTAMP_THRESHOLD).into(),
        3,
    );
    output.put_uint(payload.len() as u64, 3);
    output.put_slice(&[message_type, 1, 0, 0, 0]);
    for (index, chunk) in payload.chunks(128).enumerate() {
        if index > 0 {
            output.put_u8(0xc0 | chunk_stream_id);
        }
        if timestamp_ms >= rtmp::EXTENDED_TIMESTAMP_THRESHOLD {
            output.put_u32(timestamp_ms);
        }
        output.put_slice(chunk);
    }
    output
}
