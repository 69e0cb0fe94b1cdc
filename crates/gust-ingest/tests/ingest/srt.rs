//! SRT from ffmpeg's libsrt.

use std::io::Write;
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use gust_ingest::{IngestEvent, Listener, SrtPassphrase};
use gust_media::transmux::MediaChunk;
use tokio::net::UdpSocket;
use tokio::task::JoinHandle;

use crate::proxy::spawn_proxy;
use crate::server::*;
use crate::support::*;

const PASSPHRASE: &str = "a-long-passphrase";
/// Without `linger`, libsrt discards at its close what it has not sent or would have to send again.
const QUERY: &str = "streamid=correct-key&linger=10";

async fn start_server(passphrase: Option<&str>) -> Server {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let listener = Listener::Srt(socket, passphrase.and_then(SrtPassphrase::new));
    Server::start_listeners(vec![listener], address, create_config())
}

/// Sends `clip` at four times its speed.
fn publish_clip(
    address: SocketAddr,
    clip: &Bytes,
    options: &str,
    query: &str,
) -> JoinHandle<String> {
    spawn_ffmpeg(
        format!("-readrate 4 -i - -c copy {options} -f mpegts srt://{address}?{query}"),
        clip.clone(),
    )
}

/// Sends `clip` in a loop, and returns the chunks of its first `duration`. Only a later packet shows a loss,
/// so a stream that ended could not recover its last packets, and libsrt would then send no shutdown.
async fn receive_looped_clip(
    server: &mut Server,
    address: SocketAddr,
    clip: &[u8],
    query: &str,
    duration: Duration,
) -> Vec<MediaChunk> {
    let file = save_file(clip);
    let _encoder = tokio::process::Command::new("ffmpeg")
        .args("-v error -readrate 4 -stream_loop -1 -f flv -i".split(' '))
        .arg(file.path())
        .args("-c copy -f mpegts".split(' '))
        .arg(format!("srt://{address}?{query}"))
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut chunks = Vec::<MediaChunk>::new();
    while chunks.is_empty() || chunks[chunks.len() - 1].media_time < chunks[0].media_time + duration
    {
        match server.receive_event().await {
            IngestEvent::Chunk(chunk, ..) => chunks.push(chunk),
            IngestEvent::Connected(_) | IngestEvent::Warning(_) => {}
            event => panic!("{event:?}"),
        }
    }
    chunks
}

async fn assert_received(server: &mut Server, clip: &[u8]) {
    let actual = decode_timed_chunks(&server.receive_stream().await.unwrap());
    assert_synchronized(&actual, &decode_timed_frames("-i -", clip));
}

/// Returns the sequence number of a data packet.
fn get_sequence_number(datagram: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*datagram.first_chunk()?)).filter(|number| number >> 31 == 0)
}

#[tokio::test]
async fn consecutive_encoders_keep_their_frames_and_their_sync() {
    let mut server = start_server(None).await;
    let clip = encode_clip("");
    for (options, query) in [
        ("", QUERY),
        (
            "",
            "streamid=live/correct-key&linger=10&latency=20000&pkt_size=188",
        ),
        ("-srt_streamid #!::u=correct-key,bmd_uuid=1", "linger=10"),
        ("-srt_streamid correct-key#feedbackplay", "linger=10"),
        (
            "-srt_streamid #!::u=ada,r=correct-key,m=publish",
            "linger=10&tlpktdrop=0",
        ),
    ] {
        let encoder = publish_clip(server.address, &clip, options, query);
        assert_received(&mut server, &clip).await;
        assert_eq!(encoder.await.unwrap(), "");
    }
}

#[tokio::test]
async fn a_wildcard_listener_replies_from_the_address_that_was_called() {
    let socket = UdpSocket::bind("0.0.0.0:0").await.unwrap();
    let address = ([127, 0, 0, 2], socket.local_addr().unwrap().port()).into();
    let listeners = vec![Listener::Srt(socket, None)];
    let mut server = Server::start_listeners(listeners, address, create_config());
    let clip = encode_clip("-t 1");
    publish_clip(address, &clip, "", QUERY);
    assert_received(&mut server, &clip).await;
}

#[tokio::test]
async fn an_encrypted_stream_survives_changes_of_its_key() {
    let mut server = start_server(Some(PASSPHRASE)).await;
    let clip = encode_clip("");
    for key_length in [16, 32] {
        let query = format!(
            "{QUERY}&passphrase={PASSPHRASE}&pbkeylen={key_length}&kmrefreshrate=100&kmpreannounce=40"
        );
        publish_clip(server.address, &clip, "", &query);
        assert_received(&mut server, &clip).await;
    }
}

#[tokio::test]
async fn a_key_whose_announcements_are_all_lost_ends_the_connection_with_the_cause() {
    let mut server = start_server(Some(PASSPHRASE)).await;
    let is_announcement = |datagram: &[u8], _| datagram.starts_with(&[0xff, 0xff]);
    let proxy = spawn_proxy(server.address, Duration::ZERO, is_announcement).await;
    let query = format!("{QUERY}&passphrase={PASSPHRASE}&kmrefreshrate=8000&kmpreannounce=40");
    // Each key lasts for 8 s of sending.
    publish_clip(proxy, &encode_clip("-t 70"), "-muxrate 2600k", &query);
    let message = server.receive_stream().await.unwrap_err();
    assert!(message.contains("cannot be decrypted"), "{message}");
}

#[tokio::test]
async fn a_wrong_key_or_passphrase_is_refused_with_the_cause() {
    let clip = encode_clip("-t 1");
    for (passphrase, options, query, expected) in [
        (None, "", "streamid=correct-kez", "wrong stream key"),
        (None, "", "mode=caller", "wrong stream key"),
        (None, "-transtype file", QUERY, "file mode"),
        (
            None,
            "-srt_streamid #!::r=correct-key,m=request",
            "",
            "playback",
        ),
        (
            None,
            "-passphrase another-passphrase",
            QUERY,
            "this listener has none",
        ),
        (
            Some(PASSPHRASE),
            "-passphrase another-passphrase",
            QUERY,
            "wrong SRT passphrase",
        ),
        (
            Some(PASSPHRASE),
            "-enforced_encryption 0",
            QUERY,
            "has no SRT passphrase",
        ),
    ] {
        let mut server = start_server(passphrase).await;
        let encoder = publish_clip(server.address, &clip, options, query);
        let message = server.receive_stream().await.unwrap_err();
        assert!(message.contains(expected), "{message}");
        assert!(encoder.await.unwrap().contains("failed"));
    }
}

#[tokio::test]
async fn a_stream_that_cannot_be_carried_is_closed_with_the_cause() {
    let mut server = start_server(None).await;
    let clip = encode_clip("");
    for (options, expected) in [
        ("-c:a mp2 -f mpegts", "audio codec MP2"),
        ("-f flv", "not MPEG-TS"),
    ] {
        let arguments = format!(
            "-readrate 4 -i - -c copy {options} srt://{}?{QUERY}",
            server.address
        );
        spawn_ffmpeg(arguments, clip.clone());
        let message = server.receive_stream().await.unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn a_tenth_of_the_packets_are_lost_each_way_but_no_frame() {
    let mut server = start_server(Some(PASSPHRASE)).await;
    let mut rng = fastrand::Rng::with_seed(1);
    let is_dropped = move |_: &[u8], _| rng.u8(..10) == 0;
    let proxy = spawn_proxy(server.address, Duration::from_millis(25), is_dropped).await;
    let clip = encode_clip("-t 11 -b:v 500k");
    let query = format!("{QUERY}&passphrase={PASSPHRASE}&connect_timeout=20000");
    let chunks = receive_looped_clip(
        &mut server,
        proxy,
        &clip,
        &query,
        Duration::from_millis(10_500),
    )
    .await;
    let (actual, expected) = (decode_chunks(&chunks), decode_frames(&clip));
    assert!(
        actual.video[..300] == expected.video[..300]
            && actual.audio[..430] == expected.audio[..430]
    );
}

#[tokio::test]
async fn a_packet_that_never_arrives_costs_only_its_group_of_pictures() {
    let mut server = start_server(None).await;
    let (mut keyframe_count, mut lost_number) = (0, None);
    let is_dropped = move |datagram: &[u8], _| {
        let number = get_sequence_number(datagram);
        if number.is_some() && lost_number.is_none() {
            // A video packet with the random access indicator.
            keyframe_count += (datagram[16..].chunks(188))
                .filter(|packet| {
                    packet[1..3] == [0x41, 0] && packet[3] & 0x20 != 0 && packet[5] & 0x40 != 0
                })
                .count();
            lost_number = number.filter(|_| keyframe_count == 2);
        }
        number.is_some() && number == lost_number
    };
    let proxy = spawn_proxy(server.address, Duration::ZERO, is_dropped).await;
    let clip = encode_clip("-t 20");
    publish_clip(proxy, &clip, "", QUERY);
    let (actual, expected) = (
        decode_chunks(&server.receive_stream().await.unwrap()).video,
        decode_frames(&clip).video,
    );
    assert!(
        actual == [&expected[..30], &expected[60..]].concat(),
        "{} pictures",
        actual.len()
    );
}

#[tokio::test]
async fn frames_do_not_wait_for_the_latency_and_a_killed_encoder_times_out() {
    let mut server = start_server(None).await;
    let url = format!("srt://{}?{QUERY}&latency=60000000", server.address);
    let mut encoder = Command::new("ffmpeg")
        .args(
            "-v error -probesize 32 -analyzeduration 1 -readrate 4 -f flv -i - -c copy -f mpegts"
                .split(' '),
        )
        .arg(url)
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut stdin, clip, started_at) = (
        encoder.stdin.take().unwrap(),
        encode_clip("-an"),
        Instant::now(),
    );
    let writer = std::thread::spawn(move || stdin.write_all(&clip).map(|()| stdin));
    while !matches!(server.receive_event().await, IngestEvent::Chunk(..)) {}
    assert!(started_at.elapsed() < Duration::from_secs(50));
    encoder.kill().unwrap();
    encoder.wait().unwrap();
    drop(writer.join());
    assert!(
        server
            .receive_stream()
            .await
            .unwrap_err()
            .contains("no SRT packet arrived")
    );
}

#[tokio::test]
async fn an_encoder_connects_despite_noise_and_abandoned_handshakes() {
    let mut server = start_server(None).await;
    let (socket, mut rng) = (
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        fastrand::Rng::with_seed(1),
    );
    for socket_id in 1..1000 {
        let fields: [u32; 16] = [
            1 << 31,
            0,
            0,
            0,
            4,
            2,
            1,
            1500,
            8192,
            1,
            socket_id,
            0,
            0,
            0,
            0,
            0,
        ];
        let mut datagram = fields.map(u32::to_be_bytes).concat();
        socket.send_to(&datagram, server.address).await.unwrap();
        socket.recv(&mut [0; 2048]).await.unwrap();
        datagram.truncate(rng.usize(..64));
        rng.fill(&mut datagram);
        socket.send_to(&datagram, server.address).await.unwrap();
    }
    let clip = encode_clip("");
    publish_clip(server.address, &clip, "", QUERY);
    assert_received(&mut server, &clip).await;
}

#[tokio::test]
async fn an_encoder_of_another_protocol_replaces_the_current_one() {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (srt_address, rtmp_address) =
        (socket.local_addr().unwrap(), listener.local_addr().unwrap());
    let listeners = vec![Listener::Srt(socket, None), Listener::Rtmp(listener)];
    let mut server = Server::start_listeners(listeners, rtmp_address, create_config());
    let first = spawn_ffmpeg(
        format!(
            "-re -f lavfi -i testsrc2=s=64x64 -c:v libx264 -f mpegts srt://{srt_address}?{QUERY}"
        ),
        Bytes::new(),
    );
    assert!(matches!(
        server.receive_event().await,
        IngestEvent::Connected(_)
    ));
    let clip = encode_clip("");
    server.publish_clip(clip.clone(), "", STREAM_KEY);
    server.receive_stream().await.unwrap();
    assert_received(&mut server, &clip).await;
    assert!(first.await.unwrap().contains("rror"));
}

#[tokio::test]
async fn a_recovered_packet_does_not_count_against_the_buffer() {
    let mut server = start_server(None).await;
    let mut data_count = 0;
    let is_dropped = move |datagram: &[u8], _| {
        data_count += usize::from(get_sequence_number(datagram).is_some());
        data_count == 10
    };
    let proxy = spawn_proxy(server.address, Duration::ZERO, is_dropped).await;
    // Over 32,768 packets follow the loss within the latency.
    let clip =
        encode_clip("-t 32 -an -b:v 1700k -maxrate 1700k -bufsize 500k -x264-params nal-hrd=cbr");
    let query = format!("{QUERY}&pkt_size=188&latency=60000000");
    let chunks =
        receive_looped_clip(&mut server, proxy, &clip, &query, Duration::from_secs(31)).await;
    assert!(decode_chunks(&chunks).video[..900] == decode_frames(&clip).video[..900]);
}

#[tokio::test]
async fn a_stopped_server_keeps_the_last_picture_of_an_open_connection() {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let (stop_sender, stop) = tokio::sync::oneshot::channel::<()>();
    let events = gust_ingest::spawn_ingest(
        vec![Listener::Srt(socket, None)],
        STREAM_KEY,
        create_config(),
        async { drop(stop.await) },
    );
    let mut server = Server { address, events };
    // The proxy withholds the encoder's shutdown, which follows the acknowledgement of all its data.
    let mut stop_sender = Some(stop_sender);
    let is_shutdown = move |datagram: &[u8], _| {
        let is_shutdown = datagram.starts_with(&[0x80, 5]);
        stop_sender.take_if(|_| is_shutdown);
        is_shutdown
    };
    let proxy = spawn_proxy(address, Duration::ZERO, is_shutdown).await;
    let clip = encode_clip("-an -bf 0 -t 1");
    publish_clip(proxy, &clip, "-omit_video_pes_length 0", QUERY);
    assert_received(&mut server, &clip).await;
}
