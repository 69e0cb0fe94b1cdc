use std::time::Duration;

use bytes::Bytes;
use gust_ingest::rtmp::{Session, SessionEvent};
use gust_ingest::{IngestEvent, Listener, TlsIdentity};
use gust_media::transmux::Tag;
use rtmp_rs::client::{ClientConfig, RtmpConnector};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::server::*;
use crate::support::*;

#[tokio::test]
async fn consecutive_encoders_decode_to_identical_frames() {
    let mut server = Server::start().await;
    let clip = encode_clip("");
    // The offsets cross and exceed 2^24 ms, where chunk headers switch to extended timestamps.
    for options in [
        "-metadata vendor_field=1",
        "-output_ts_offset 16775",
        "-output_ts_offset 900000",
    ] {
        let encoder = server.publish_clip(clip.clone(), options, STREAM_KEY);
        let chunks = server.receive_stream().await.unwrap();
        assert_eq!(encoder.await.unwrap(), "");
        assert!(chunks[0].is_discontinuity && !chunks[1].is_discontinuity);
        assert_eq!(decode_chunks(&chunks), decode_frames(&clip));
    }
}

#[tokio::test]
async fn an_encoder_that_sends_faster_than_real_time_loses_no_frame() {
    let mut server = Server::start().await;
    // 8 MB exceed the acknowledgement window. An encoder that exits with an unread
    // acknowledgement resets the connection, which discards the data in flight.
    let clip = encode_clip("-t 16 -b:v 4M -maxrate 4M -bufsize 4M -x264-params nal-hrd=cbr");
    server.publish_clip(clip.clone(), "", STREAM_KEY);
    let mut chunks = Vec::new();
    loop {
        match server.receive_event().await {
            IngestEvent::Chunk(chunk, ..) => chunks.push(chunk),
            IngestEvent::Disconnected(_) => break,
            _ => {}
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(
        decode_chunks(&chunks) == decode_frames(&clip),
        "{} chunks",
        chunks.len()
    );
}

#[tokio::test]
async fn a_wrong_stream_key_is_refused() {
    let mut server = Server::start().await;
    let encoder = server.publish_clip(encode_clip("-t 1"), "", "correct-kez");
    assert_eq!(
        server.receive_stream().await.unwrap_err(),
        "wrong stream key"
    );
    assert!(encoder.await.unwrap().contains("wrong stream key"));
}

#[tokio::test]
async fn playback_is_refused_even_with_the_stream_key() {
    let mut server = Server::start().await;
    let player = spawn_ffmpeg(
        format!("-i {} -f null -", server.format_url(STREAM_KEY)),
        Bytes::new(),
    );
    assert!(
        server
            .receive_stream()
            .await
            .unwrap_err()
            .contains("playback")
    );
    assert!(player.await.unwrap().contains("gust watch"));
}

#[tokio::test]
async fn an_unsupported_codec_is_refused_by_name() {
    let mut server = Server::start().await;
    server.publish_clip(encode_clip("-t 1"), "-c:v flv1", STREAM_KEY);
    assert!(
        server
            .receive_stream()
            .await
            .unwrap_err()
            .contains("Sorenson H.263")
    );
}

#[tokio::test]
async fn an_encoder_connects_despite_half_open_and_idle_sockets() {
    let mut server = Server::start().await;
    let config = ClientConfig::new(server.format_url(STREAM_KEY));
    let mut silent_encoder = RtmpConnector::connect(config).await.unwrap();
    silent_encoder.publish(STREAM_KEY).await.unwrap();
    let mut idle_sockets = Vec::new();
    for _ in 0..64 {
        idle_sockets.push(TcpStream::connect(server.address).await.unwrap());
    }
    let clip = encode_clip("");
    server.publish_clip(clip.clone(), "", STREAM_KEY);
    assert!(server.receive_stream().await.unwrap().is_empty());
    assert_eq!(
        decode_chunks(&server.receive_stream().await.unwrap()),
        decode_frames(&clip)
    );
}

#[test]
fn a_chunk_size_of_zero_is_refused() {
    let mut session = Session::new(STREAM_KEY);
    session.push_input(&[3; 1 + 2 * 1536]);
    session.push_input(&[2, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
    let message = session.poll_event().unwrap_err().to_string();
    assert!(message.contains("chunk size is 0"), "{message}");
}

/// Feeds `messages` to a publishing session byte by byte.
fn receive_tags(messages: &[u8]) -> Vec<Tag> {
    let (mut session, mut tags) = (Session::new(STREAM_KEY), Vec::new());
    for byte in encode_publish_request().iter().chain(messages) {
        session.push_input(&[*byte]);
        while let Some(event) = session.poll_event().unwrap() {
            if let SessionEvent::Tag(tag) = event {
                tags.push(tag);
            }
        }
    }
    tags
}

#[test]
fn continuation_chunks_may_repeat_or_omit_the_extended_timestamp() {
    let mut expected = read_tags(&encode_clip("-t 1"));
    expected
        .iter_mut()
        .for_each(|tag| tag.timestamp_ms += 0xff_fe00);
    for is_repeated in [true, false] {
        let messages = expected.iter().flat_map(|tag| {
            let field = tag.timestamp_ms.to_be_bytes();
            let length = if is_repeated && tag.timestamp_ms >= 0xff_ffff {
                4
            } else {
                0
            };
            encode_message(
                8 + tag.kind as u8,
                tag.timestamp_ms,
                &tag.body,
                &field[..length],
            )
        });
        assert!(receive_tags(&messages.collect::<Vec<_>>()) == expected);
    }
}

#[test]
fn an_aggregate_message_yields_its_tags_at_its_timestamp() {
    let clip = encode_clip("-t 1");
    let mut expected = read_tags(&clip);
    expected.iter_mut().for_each(|tag| tag.timestamp_ms += 7000);
    assert!(receive_tags(&encode_message(22, 7000, &clip[13..], &[])) == expected);
}

#[tokio::test]
async fn the_stream_key_is_found_in_every_url_form() {
    let mut server = Server::start().await;
    let clip = encode_clip("-t 0.3");
    for (options, stream_name, is_accepted) in [
        ("", "correct-key?user=a", true),
        ("", "instance/correct-key", true),
        ("-rtmp_app live/correct-key -rtmp_playpath /", "", true),
        ("", "wrong?key=correct-key", false),
        ("-rtmp_app correct-key -rtmp_playpath wrong", "", false),
    ] {
        server.publish_clip(clip.clone(), options, stream_name);
        assert_eq!(
            server.receive_stream().await.is_ok(),
            is_accepted,
            "{options} {stream_name}"
        );
    }
}

#[tokio::test]
async fn the_encoder_closes_first_after_a_normal_end() {
    let mut server = Server::start().await;
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    let end = encode_message(20, 0, b"\x02\0\x0bcloseStream", &[]);
    socket
        .write_all(&[encode_publish_request(), end].concat())
        .await
        .unwrap();
    server.receive_stream().await.unwrap();
    let mut replies = Vec::new();
    let closing =
        tokio::time::timeout(Duration::from_millis(100), socket.read_to_end(&mut replies));
    assert!(closing.await.is_err());
}

#[tokio::test]
async fn a_replaced_connection_is_read_to_its_end() {
    let mut server = Server::start().await;
    // The chunks exceed the event queue, so the end stays in the socket.
    let clip = encode_clip("-t 12");
    let tags = read_tags(&clip).into_iter();
    let messages =
        tags.flat_map(|tag| encode_message(8 + tag.kind as u8, tag.timestamp_ms, &tag.body, &[]));
    let stream = [encode_publish_request(), messages.collect()].concat();
    let mut first = TcpStream::connect(server.address).await.unwrap();
    let _writer = tokio::spawn(async move { first.write_all(&stream).await.map(|()| first) });
    assert!(matches!(
        server.receive_event().await,
        IngestEvent::Connected(_)
    ));
    let mut second = TcpStream::connect(server.address).await.unwrap();
    second.write_all(&encode_publish_request()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(decode_chunks(&server.receive_stream().await.unwrap()) == decode_frames(&clip));
    assert!(matches!(
        server.receive_event().await,
        IngestEvent::Connected(_)
    ));
}

#[tokio::test]
async fn rtmps_carries_consecutive_encoders_and_refuses_a_wrong_key_or_plain_rtmp() {
    let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let [chain, key] = [certified.cert.pem(), certified.signing_key.serialize_pem()];
    let identity = TlsIdentity::from_pem(chain.as_bytes(), key.as_bytes()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut server = Server::start_listeners(
        vec![Listener::Rtmps(listener, identity)],
        address,
        create_config(),
    );
    // Sent at full speed, 5 MB are in flight when the encoder exits.
    let clip = encode_clip("-t 10 -b:v 4M -maxrate 4M -bufsize 4M -x264-params nal-hrd=cbr");
    let publish_clip = |scheme: &str, key: &str| {
        spawn_ffmpeg(
            format!("-i - -c copy -f flv {scheme}://{address}/live/{key}"),
            clip.clone(),
        )
    };
    for _ in 0..2 {
        let encoder = publish_clip("rtmps", STREAM_KEY);
        let actual = decode_timed_chunks(&server.receive_stream().await.unwrap());
        assert_synchronized(&actual, &decode_timed_frames("-i -", &clip));
        assert_eq!(encoder.await.unwrap(), "");
    }
    let encoder = publish_clip("rtmps", "correct-kez");
    assert_eq!(
        server.receive_stream().await.unwrap_err(),
        "wrong stream key"
    );
    assert!(encoder.await.unwrap().contains("wrong stream key"));
    publish_clip("rtmp", STREAM_KEY);
    assert!(
        server
            .receive_stream()
            .await
            .unwrap_err()
            .contains("rtmps://")
    );
}
