//! WHIP from a str0m client. `web/test/ingest.test.ts` has Chromium and ffmpeg as clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Buf;
use gust_ingest::mpegts::TransportDemuxer;
use gust_ingest::{IngestEvent, Input, Listener};
use gust_media::transmux::{Content, Frame, TrackKind};
use str0m::change::SdpAnswer;
use str0m::media::{Direction, Frequency, MediaKind, MediaTime, Mid};
use str0m::net::{Protocol, Receive};
use str0m::{Candidate, Event, Output, Rtc, RtcConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::server::*;
use crate::support::*;

const HEADERS: &str = "Authorization: Bearer correct-key\r\nContent-Type: application/sdp\r\n";
/// The client sends this many times faster than real time.
const SPEED: u32 = 2;
const RTP_BASES: [u64; 2] = [4_294_900_000, 123_456];

async fn start_server() -> Server {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, socket) = (
        listener.local_addr().unwrap(),
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
    );
    Server::start_listeners(
        vec![Listener::Whip(listener, socket)],
        address,
        create_config(),
    )
}

/// Returns the head and the body of the response.
async fn send_request(
    address: SocketAddr,
    line: &str,
    headers: &str,
    body: &str,
) -> (String, String) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = format!(
        "{line} HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.into(), body.into())
}

fn configure_client() -> RtcConfig {
    Rtc::builder()
        .set_crypto_provider(Arc::new(str0m::crypto::from_feature_flags()))
        .clear_codecs()
}

fn create_offer(config: RtcConfig, direction: Direction, count: usize) -> String {
    let mut rtc = config.build(Instant::now());
    let mut changes = rtc.sdp_api();
    for kind in [MediaKind::Audio, MediaKind::Video].repeat(count) {
        changes.add_media(kind, direction, None, None, None);
    }
    changes.apply().unwrap().0.to_sdp_string()
}

/// Returns MPEG-TS with H.264 and Opus, and its frames.
fn encode_frames(options: &str) -> (Vec<u8>, Vec<Frame>) {
    let stream = convert_to_mpegts(
        &encode_clip(&format!("-bf 0 {options}")),
        "-c:a libopus -ac 2 -pes_payload_size 0",
    );
    let (mut demuxer, mut inputs) = (TransportDemuxer::default(), Vec::new());
    demuxer.push_bytes(&stream, &mut inputs).unwrap();
    demuxer.finish(false, &mut inputs).unwrap();
    let select_frame = |input| match input {
        Input::Frame(frame) if frame.content != Content::Config => Some(frame),
        _ => None,
    };
    let mut frames = Vec::from_iter(inputs.into_iter().filter_map(select_frame));
    frames.sort_by_key(|frame| frame.timestamp_ms);
    (stream, frames)
}

/// Decides on each RTP packet that the client sends, given the timestamp of the last frame.
type LossModel = Box<dyn FnMut(&[u8], u32) -> bool + Send>;

struct Client {
    rtc: Rtc,
    socket: UdpSocket,
    /// By [`TrackKind`].
    mids: [Mid; 2],
    server: SocketAddr,
    location: String,
    is_dropped: LossModel,
    time_ms: u32,
    keyframe_request_times_ms: Vec<u32>,
}

impl Client {
    async fn connect(server: SocketAddr) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut rtc = configure_client()
            .enable_h264(true)
            .enable_opus(true, false)
            .build(Instant::now());
        rtc.add_local_candidate(Candidate::host(socket.local_addr().unwrap(), "udp").unwrap());
        let mut changes = rtc.sdp_api();
        let mids = [MediaKind::Audio, MediaKind::Video]
            .map(|kind| changes.add_media(kind, Direction::SendOnly, None, None, None));
        let (offer, pending) = changes.apply().unwrap();
        let (head, answer) =
            send_request(server, "POST /whip", HEADERS, &offer.to_sdp_string()).await;
        assert!(
            head.starts_with("HTTP/1.1 201") && head.contains("content-type: application/sdp"),
            "{head}"
        );
        rtc.sdp_api()
            .accept_answer(pending, SdpAnswer::from_sdp_string(&answer).unwrap())
            .unwrap();
        let location = head
            .lines()
            .find_map(|line| line.strip_prefix("location: "))
            .unwrap()
            .into();
        let is_dropped = Box::new(|_: &[u8], _| false);
        let mut client = Self {
            rtc,
            socket,
            mids,
            server,
            location,
            is_dropped,
            time_ms: 0,
            keyframe_request_times_ms: Vec::new(),
        };
        while !client.rtc.is_connected() {
            client
                .run_until(Instant::now() + Duration::from_millis(10))
                .await;
        }
        client
    }

    async fn run_until(&mut self, end: Instant) {
        let mut buffer = [0; 2048];
        self.rtc
            .handle_input(str0m::Input::Timeout(Instant::now()))
            .unwrap();
        loop {
            let deadline = match self.rtc.poll_output().unwrap() {
                Output::Timeout(deadline) => deadline,
                Output::Transmit(transmit) => {
                    let is_rtp = transmit.contents[0] >> 6 == 2
                        && !(192..224).contains(&transmit.contents[1]);
                    if !(is_rtp && (self.is_dropped)(&transmit.contents, self.time_ms)) {
                        self.socket
                            .send_to(&transmit.contents, transmit.destination)
                            .await
                            .unwrap();
                    }
                    continue;
                }
                Output::Event(event) => {
                    self.keyframe_request_times_ms
                        .extend(matches!(event, Event::KeyframeRequest(_)).then_some(self.time_ms));
                    continue;
                }
            };
            if Instant::now() >= end && deadline > Instant::now() {
                return;
            }
            let input = match tokio::time::timeout_at(
                deadline.min(end).into(),
                self.socket.recv_from(&mut buffer),
            )
            .await
            {
                Ok(Ok((length, source))) => {
                    let receive = Receive::new(
                        Protocol::Udp,
                        source,
                        self.socket.local_addr().unwrap(),
                        &buffer[..length],
                    );
                    str0m::Input::Receive(Instant::now(), receive.unwrap())
                }
                _ => str0m::Input::Timeout(Instant::now()),
            };
            self.rtc.handle_input(input).unwrap();
        }
    }

    /// Sends `frames` at `speed`, with the video `video_delay_ms` after the audio of the same time.
    async fn send_frames(&mut self, mut frames: Vec<Frame>, speed: u32, video_delay_ms: u32) {
        let (started_at, first_ms) = (Instant::now(), frames[0].timestamp_ms);
        let get_send_ms =
            |frame: &Frame| frame.timestamp_ms - first_ms + video_delay_ms * frame.kind as u32;
        frames.sort_by_key(get_send_ms);
        for frame in frames {
            self.run_until(
                started_at + Duration::from_millis((get_send_ms(&frame) / speed).into()),
            )
            .await;
            self.time_ms = frame.timestamp_ms - first_ms;
            let (mut rest, mut data) = (frame.data.clone(), Vec::new());
            while frame.kind == TrackKind::Video && rest.has_remaining() {
                let length = rest.get_u32() as usize;
                data.extend([&[0, 0, 0, 1], &rest.split_to(length)[..]].concat());
            }
            data.extend(rest);
            let frequency =
                [Frequency::FORTY_EIGHT_KHZ, Frequency::NINETY_KHZ][frame.kind as usize];
            let ticks =
                RTP_BASES[frame.kind as usize] + u64::from(self.time_ms * (frequency.get() / 1000));
            let writer = self.rtc.writer(self.mids[frame.kind as usize]).unwrap();
            let payload_type = writer.payload_params().next().unwrap().pt();
            let captured_at = started_at + Duration::from_millis((self.time_ms / speed).into());
            writer
                .write(
                    payload_type,
                    captured_at,
                    MediaTime::new(ticks, frequency),
                    data,
                )
                .unwrap();
        }
        self.run_until(Instant::now() + Duration::from_millis(500))
            .await;
    }

    async fn delete_session(&mut self) -> String {
        send_request(
            self.server,
            &format!("DELETE {}", self.location),
            HEADERS,
            "",
        )
        .await
        .0
    }
}

/// Returns the times of the keyframe requests.
fn publish_frames(
    server: SocketAddr,
    frames: Vec<Frame>,
    is_dropped: LossModel,
) -> tokio::task::JoinHandle<Vec<u32>> {
    tokio::spawn(async move {
        let mut client = Client {
            is_dropped,
            ..Client::connect(server).await
        };
        client.send_frames(frames, SPEED, 0).await;
        assert!(client.delete_session().await.starts_with("HTTP/1.1 200"));
        client.keyframe_request_times_ms
    })
}

fn is_video(packet: &[u8]) -> bool {
    packet[1] & 0x7f != 111
}

#[tokio::test]
async fn an_encoder_replaces_one_that_is_silent_and_keeps_its_frames() {
    let mut server = start_server().await;
    let mut silent = Client::connect(server.address).await;
    let (stream, frames) = encode_frames("-t 10");
    let audio_count = frames.len() - 300;
    publish_frames(server.address, frames, Box::new(|_, _| false));
    assert!(server.receive_stream().await.unwrap().is_empty());
    let (actual, expected) = (
        decode_chunks(&server.receive_stream().await.unwrap()),
        decode_frames(&stream),
    );
    assert!(
        actual.video == expected.video
            && actual.audio[1..audio_count - 1] == expected.audio[1..audio_count - 1]
    );
    assert_eq!((actual.video.len(), actual.audio.len()), (300, audio_count));
    silent
        .run_until(Instant::now() + Duration::from_millis(100))
        .await;
    assert!(!silent.rtc.is_connected() || !silent.rtc.is_alive());
}

#[tokio::test]
async fn sender_reports_synchronize_video_that_is_sent_later_than_its_audio() {
    let mut server = start_server().await;
    let (stream, frames) = encode_frames("-t 12");
    let mut client = Client::connect(server.address).await;
    tokio::spawn(async move {
        client.send_frames(frames, 1, 300).await;
        client.delete_session().await
    });
    let measure_skew = |[video, audio]: [Vec<(i64, String)>; 2]| video[359].0 - audio[590].0;
    let actual_ms = measure_skew(decode_timed_chunks(&server.receive_stream().await.unwrap()));
    let expected_ms = measure_skew(decode_timed_frames("-i -", &stream));
    assert!(
        actual_ms.abs_diff(expected_ms) <= 10,
        "{actual_ms} ms, not {expected_ms}"
    );
}

#[tokio::test]
async fn a_keyframe_is_requested_at_the_start_and_after_two_seconds() {
    let mut server = start_server().await;
    let (_, mut frames) = encode_frames("-t 9 -g 150");
    frames.remove(
        frames
            .iter()
            .position(|frame| frame.kind == TrackKind::Video)
            .unwrap(),
    );
    let client = publish_frames(server.address, frames, Box::new(|_, _| false));
    // A file can gain a track that starts late.
    let file = save_file(&write_file(&split_into_parts(&server.receive_stream().await.unwrap())).0);
    assert_eq!(
        decode_input(&format!("-i {}", file.path().display()), &[])
            .video
            .len(),
        120
    );
    // The only keyframe is at 5 s.
    let times_ms = client.await.unwrap();
    assert!(
        times_ms[0] < 2000 && times_ms[times_ms.len() - 1] >= 7000,
        "{times_ms:?}"
    );
    assert!(
        !times_ms
            .iter()
            .any(|time_ms| (6000..6950).contains(time_ms)),
        "{times_ms:?}"
    );
}

#[tokio::test]
async fn lost_video_packets_are_sent_again() {
    let mut server = start_server().await;
    let (stream, frames) = encode_frames("-t 11 -b:v 500k");
    let mut rng = fastrand::Rng::with_seed(1);
    // Only an earlier and a later packet show a loss.
    let is_dropped = move |packet: &[u8], time_ms| {
        is_video(packet) && (100..10_000).contains(&time_ms) && rng.u8(..20) == 0
    };
    publish_frames(server.address, frames, Box::new(is_dropped));
    assert!(
        decode_chunks(&server.receive_stream().await.unwrap()).video
            == decode_frames(&stream).video
    );
}

#[tokio::test]
async fn after_an_outage_no_damaged_picture_is_published() {
    let mut server = start_server().await;
    let (stream, frames) = encode_frames("-t 12 -g 240");
    let client = publish_frames(
        server.address,
        frames,
        Box::new(|_, time_ms| (500..4500).contains(&time_ms)),
    );
    let [video, audio] = decode_timed_chunks(&server.receive_stream().await.unwrap());
    let (actual, expected) = (
        Vec::from_iter(video.iter().map(|(_, hash)| hash.clone())),
        decode_frames(&stream).video,
    );
    assert!(
        actual.ends_with(&expected[240..]) && expected.starts_with(&actual[..actual.len() - 120])
    );
    assert!(actual.len() < 360 && !client.await.unwrap().is_empty());
    assert!(audio.len() >= 400, "{} audio frames", audio.len());
}

#[tokio::test]
async fn requests_that_cannot_be_served_get_their_status_and_cause() {
    let mut server = start_server().await;
    let supported = || {
        configure_client()
            .enable_h264(true)
            .enable_opus(true, false)
    };
    let offer = create_offer(supported(), Direction::SendOnly, 1);
    let vp8_offer = create_offer(
        supported().enable_h264(false).enable_vp8(true),
        Direction::SendOnly,
        1,
    );
    let pcm_offer = create_offer(
        supported()
            .enable_opus(false, false)
            .enable_pcmu(true, false),
        Direction::SendOnly,
        1,
    );
    for (headers, body, status, cause) in [
        (
            HEADERS.replace("key", "kez"),
            offer.clone(),
            401,
            "wrong stream key",
        ),
        (
            HEADERS.replace("Authorization", "Cookie"),
            offer.clone(),
            401,
            "wrong stream key",
        ),
        (
            HEADERS.replace("sdp", "json"),
            offer.clone(),
            415,
            "application/sdp",
        ),
        (
            HEADERS.into(),
            "v=0\r\n\x1b[2J".into(),
            400,
            "not a valid SDP offer",
        ),
        (
            HEADERS.into(),
            create_offer(supported(), Direction::SendOnly, 5),
            400,
            "over 8 media sections",
        ),
        (HEADERS.into(), "a".repeat(65_537), 413, "65536 bytes"),
        (HEADERS.into(), vp8_offer, 422, "no H.264 video"),
        (HEADERS.into(), pcm_offer, 422, "no Opus audio"),
        (
            HEADERS.into(),
            create_offer(supported(), Direction::RecvOnly, 1),
            422,
            "no track to send",
        ),
    ] {
        let (head, text) = send_request(server.address, "POST /whip", &headers, &body).await;
        assert!(
            head.starts_with(&format!("HTTP/1.1 {status}")) && text.contains(cause),
            "{head} {text}"
        );
        assert!(head.contains("access-control-allow-origin: *") && !text.contains('\x1b'));
        assert_eq!(server.receive_stream().await.unwrap_err(), text);
    }
    let client = Client::connect(server.address).await;
    for (line, headers, status) in [
        ("OPTIONS /whip".to_owned(), "", 200),
        ("GET /whip".into(), "", 204),
        ("POST /whipped".into(), HEADERS, 404),
        (format!("PATCH {}", client.location), HEADERS, 405),
        (format!("DELETE {}", client.location), "", 401),
        (format!("DELETE {}", client.location), HEADERS, 200),
    ] {
        let (head, _) = send_request(server.address, &line, headers, "").await;
        assert!(
            head.starts_with(&format!("HTTP/1.1 {status}")),
            "{line}: {head}"
        );
    }
}

#[tokio::test]
async fn offers_that_never_connect_do_not_replace_the_encoder_and_time_out() {
    let mut server = start_server().await;
    let _client = Client::connect(server.address).await;
    assert!(matches!(
        server.receive_event().await,
        IngestEvent::Connected(_)
    ));
    let offer = create_offer(
        configure_client()
            .enable_h264(true)
            .enable_opus(true, false),
        Direction::SendOnly,
        1,
    );
    for _ in 0..20 {
        let headers = format!("Host: 127.0.0.9:80\r\n{HEADERS}");
        let (_, answer) = send_request(server.address, "POST /whip", &headers, &offer).await;
        assert!(
            answer.contains(";stereo=1") || answer.contains(" stereo=1"),
            "{answer}"
        );
        assert!(offer.contains("video-orientation") && !answer.contains("video-orientation"));
        assert!(
            answer.contains(" 127.0.0.1 ") && answer.contains(" 127.0.0.9 "),
            "{answer}"
        );
    }
    // The encoder, and the four newest offers.
    for _ in 0..5 {
        assert!(
            server
                .receive_stream()
                .await
                .unwrap_err()
                .contains("no WebRTC packet arrived")
        );
    }
    assert!(
        tokio::time::timeout(Duration::from_secs(2), server.events.recv())
            .await
            .is_err()
    );
}

/// A browser's `addTrack` offers both directions.
#[tokio::test]
async fn the_answer_to_a_bidirectional_offer_only_receives() {
    let server = start_server().await;
    let config = configure_client()
        .enable_h264(true)
        .enable_opus(true, false);
    let offer = create_offer(config, Direction::SendRecv, 1);
    let (_, answer) = send_request(server.address, "POST /whip", HEADERS, &offer).await;
    assert_eq!(answer.matches("a=recvonly").count(), 2, "{answer}");
    assert!(
        !answer.contains("a=sendrecv") && !answer.contains("a=ssrc"),
        "{answer}"
    );
}
