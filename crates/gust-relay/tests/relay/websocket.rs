//! The WebSocket listener against an independent client implementation.

use std::io::{Read, Write};
use std::net::TcpStream;

use gust_relay::server::{ServerLimits, ServerOptions};
use gust_wire::{CloseReason, PROTOCOL_NAME, SessionMessage, encode_frame};
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use crate::probe::{ProbeServer, TIMEOUT, create_media_message};

pub fn connect_browser(server: &ProbeServer, forwarded_for: &str) -> WebSocket<TcpStream> {
    let stream = TcpStream::connect(server.websocket_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = ClientRequestBuilder::new("ws://localhost/".parse().unwrap())
        .with_sub_protocol(PROTOCOL_NAME)
        .with_header("X-Forwarded-For", forwarded_for);
    tungstenite::client(request, stream).unwrap().0
}

#[tokio::test]
async fn each_frame_is_one_binary_message() {
    let server = ProbeServer::start(ServerOptions::default());
    server.update(|probe| probe.is_echoing = true).await;
    let mut browser = connect_browser(&server, "192.0.2.1");
    let messages = [
        SessionMessage::Ping.into(),
        create_media_message(1001),
        create_media_message(65_536),
    ];
    let expected = messages.map(|message| Message::binary(encode_frame(&message)));
    expected
        .iter()
        .for_each(|message| browser.send(message.clone()).unwrap());
    assert_eq!([(); 3].map(|()| browser.read().unwrap()), expected);
}

#[tokio::test]
async fn fragments_pings_and_close_are_handled() {
    let server = ProbeServer::start(ServerOptions::default());
    let mut browser = connect_browser(&server, "192.0.2.1");
    let expected = create_media_message(5000);
    let frame = encode_frame(&expected);
    browser
        .send(Message::Frame(Frame::message(
            frame[..3].to_vec(),
            OpCode::Data(Data::Binary),
            false,
        )))
        .unwrap();
    browser.send(Message::Ping("token".into())).unwrap();
    assert_eq!(browser.read().unwrap(), Message::Pong("token".into()));
    browser
        .send(Message::Frame(Frame::message(
            frame[3..].to_vec(),
            OpCode::Data(Data::Continue),
            true,
        )))
        .unwrap();
    browser.close(None).unwrap();
    assert!(browser.read().unwrap().is_close());
    assert_eq!(
        server.update(|probe| probe.messages.clone()).await,
        [expected]
    );
}

#[tokio::test]
async fn invalid_frames_are_reported_to_the_node() {
    for bytes in [vec![255; 4], vec![1, 0, 0, 0, 99]] {
        let server = ProbeServer::start(ServerOptions::default());
        let mut browser = connect_browser(&server, "192.0.2.1");
        browser.send(Message::binary(bytes)).unwrap();
        server
            .wait_until(|probe| {
                matches!(
                    probe.find_close_reason(),
                    Some(CloseReason::InvalidFrame(_))
                )
            })
            .await;
    }
}

#[tokio::test]
async fn address_cap_applies_to_the_address_that_a_local_proxy_appended() {
    let server = ProbeServer::start(ServerOptions {
        limits: ServerLimits {
            max_connections_per_address: 1,
            ..ServerLimits::default()
        },
        ..ServerOptions::default()
    });
    let _first = connect_browser(&server, "192.0.2.1");
    let mut second = connect_browser(&server, "192.0.2.9, 192.0.2.1");
    let frame = Message::binary(encode_frame(&create_media_message(100)));
    second.send(frame.clone()).unwrap();
    assert!(second.read().unwrap().is_close());
    assert!(server.update(|probe| probe.messages.is_empty()).await);
    let mut third = connect_browser(&server, "192.0.2.2");
    third.send(frame).unwrap();
    server.wait_until(|probe| probe.messages.len() == 1).await;
}

#[tokio::test]
async fn plain_http_request_is_told_to_upgrade() {
    let server = ProbeServer::start(ServerOptions::default());
    let mut stream = TcpStream::connect(server.websocket_address).unwrap();
    stream
        .write_all(b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 426"));
    assert!(head.ends_with(&format!("Content-Length: {}", body.len())));
}

#[tokio::test]
async fn an_upgrade_needs_http_1_1_and_a_host() {
    let server = ProbeServer::start(ServerOptions::default());
    for (start, expected) in [
        ("1.1\r\nHost: relay", b"101"),
        ("1.0\r\nHost: relay", b"426"),
        ("1.1", b"426"),
    ] {
        let mut stream = TcpStream::connect(server.websocket_address).unwrap();
        let request = format!(
            "GET / HTTP/{start}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert!(status_line.ends_with(expected), "{start}");
    }
}

#[tokio::test]
async fn a_protocol_error_is_answered_with_status_1002() {
    let server = ProbeServer::start(ServerOptions::default());
    // A text message, and a close message of one byte.
    for bytes in [b"\x81\x81\0\0\0\0a", b"\x88\x81\0\0\0\0a"] {
        let mut browser = connect_browser(&server, "192.0.2.1");
        browser.get_mut().write_all(bytes).unwrap();
        let Message::Close(Some(frame)) = browser.read().unwrap() else {
            panic!("expected a close message");
        };
        assert_eq!(u16::from(frame.code), 1002);
    }
}

#[test]
fn decoder_is_independent_of_read_boundaries_and_survives_corruption() {
    let expected: Vec<u8> = (0..=255).collect();
    let mut stream = b"GET / HTTP/1.1\r\nupgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\n\
        Host: relay\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        .to_vec();
    for payload in [&expected[..5], &[], &expected[5..]] {
        let mut frame = Frame::message(payload.to_vec(), OpCode::Data(Data::Binary), true);
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        frame.format(&mut stream).unwrap();
    }
    let decode_stream = |mut stream: Vec<u8>, read_length| {
        let (mut decoder, mut output) = (gust_transport::WebSocketDecoder::default(), Vec::new());
        for input in stream.chunks_mut(read_length) {
            decoder
                .decode(input, |payload| Ok(output.write_all(payload)?))
                .ok()?;
        }
        Some(output)
    };
    for index in 0..stream.len() {
        assert_eq!(decode_stream(stream.clone(), index + 1).unwrap(), expected);
        for value in 0..=255 {
            let mut corrupted = stream.clone();
            corrupted[index] = value;
            assert!(decode_stream(corrupted, 97).is_none_or(|output| output.len() < stream.len()));
        }
    }
}
