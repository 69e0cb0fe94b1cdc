//! An ingest server, and RTMP clients for it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use gust_ingest::{IngestEvent, Listener, MediaConfig, spawn_ingest};
use gust_media::transmux::{MediaChunk, Tag};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::support::*;

pub const STREAM_KEY: &str = "correct-key";

pub struct Server {
    pub address: SocketAddr,
    pub events: mpsc::Receiver<IngestEvent>,
}

impl Server {
    pub async fn start() -> Self {
        Self::start_transcoding(Vec::new()).await
    }

    pub async fn start_transcoding(transcoded_heights: Vec<u16>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let config = MediaConfig {
            transcoded_heights,
            ..create_config()
        };
        Self::start_listeners(vec![Listener::Rtmp(listener)], address, config)
    }

    pub fn start_listeners(
        listeners: Vec<Listener>,
        address: SocketAddr,
        config: MediaConfig,
    ) -> Self {
        let events = spawn_ingest(listeners, STREAM_KEY, config, std::future::pending());
        Self { address, events }
    }

    pub fn format_url(&self, stream_key: &str) -> String {
        format!("rtmp://{}/live/{stream_key}", self.address)
    }

    pub fn publish_clip(&self, clip: Bytes, options: &str, stream_key: &str) -> JoinHandle<String> {
        spawn_ffmpeg(
            format!(
                "-i - -c copy {options} -f flv {}",
                self.format_url(stream_key)
            ),
            clip,
        )
    }

    /// Sends `tags` on a new connection, and half-closes it.
    pub async fn publish_tags(&self, tags: Vec<Tag>) {
        let encode_tag =
            |tag: Tag| encode_message(8 + tag.kind as u8, tag.timestamp_ms, &tag.body, &[]);
        let mut stream = encode_publish_request();
        stream.extend(tags.into_iter().flat_map(encode_tag));
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        tokio::spawn(async move {
            socket.write_all(&stream).await?;
            socket.shutdown().await?;
            socket.read_to_end(&mut Vec::new()).await
        });
    }

    pub async fn receive_event(&mut self) -> IngestEvent {
        tokio::time::timeout(Duration::from_secs(60), self.events.recv())
            .await
            .unwrap()
            .unwrap()
    }

    /// Returns the chunks of the next encoder, or the message of the error that closed it.
    pub async fn receive_stream(&mut self) -> Result<Vec<MediaChunk>, String> {
        let mut chunks = Vec::new();
        loop {
            match self.receive_event().await {
                IngestEvent::Connected(_) | IngestEvent::Warning(_) => {}
                IngestEvent::Chunk(chunk, ..) => chunks.push(chunk),
                IngestEvent::Disconnected(None) => return Ok(chunks),
                IngestEvent::Disconnected(Some(error)) | IngestEvent::Refused(_, error) => {
                    return Err(error.to_string());
                }
            }
        }
    }
}

pub fn create_config() -> MediaConfig {
    MediaConfig {
        fragment_duration: FRAGMENT_DURATION,
        transcoded_heights: Vec::new(),
        rendition_timeout: Duration::from_secs(60),
    }
}

/// Returns the presentation time and hash of each video and audio frame of `chunks`.
pub fn decode_timed_chunks(chunks: &[MediaChunk]) -> [Vec<(i64, String)>; 2] {
    decode_timed_frames(
        "-i -",
        &write_parts(&mut Default::default(), &split_into_parts(chunks)),
    )
}

/// Returns `clip`, or what `options` make of it, as MPEG-TS.
pub fn convert_to_mpegts(clip: &[u8], options: &str) -> Vec<u8> {
    let output = run_ffmpeg(&format!("-i - -c copy {options} -f mpegts -"), clip);
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// Asserts that the frames of `actual` are those of `expected`, and that all are shifted by the same time.
pub fn assert_synchronized(actual: &[Vec<(i64, String)>; 2], expected: &[Vec<(i64, String)>; 2]) {
    let mut shifts_ms = Vec::new();
    for (actual, expected) in actual.iter().zip(expected) {
        assert_eq!(actual.len(), expected.len());
        for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
            assert_eq!(actual.1, expected.1, "frame {index}");
            shifts_ms.push(actual.0 - expected.0);
        }
    }
    shifts_ms.sort();
    let (min_ms, max_ms) = (shifts_ms[0], shifts_ms[shifts_ms.len() - 1]);
    assert!(max_ms - min_ms <= 3, "shifts from {min_ms} to {max_ms} ms");
}

/// The task returns ffmpeg's error output.
pub fn spawn_ffmpeg(arguments: String, input: Bytes) -> JoinHandle<String> {
    spawn_blocking(move || String::from_utf8(run_ffmpeg(&arguments, &input).stderr).unwrap())
}

/// Encodes a message in chunks of 128 bytes. `continuation_field` follows each later basic header.
pub fn encode_message(
    message_type: u8,
    timestamp_ms: u32,
    body: &[u8],
    continuation_field: &[u8],
) -> Vec<u8> {
    let mut output = vec![4];
    output.put_uint(timestamp_ms.min(0xff_ffff).into(), 3);
    output.put_uint(body.len() as u64, 3);
    output.put_slice(&[message_type, 1, 0, 0, 0]);
    if timestamp_ms >= 0xff_ffff {
        output.put_u32(timestamp_ms);
    }
    let chunks: Vec<&[u8]> = body.chunks(128).collect();
    [
        output,
        chunks.join(&[&[0xc4], continuation_field].concat()[..]),
    ]
    .concat()
}

pub fn encode_publish_request() -> Vec<u8> {
    let command = [
        &b"\x02\0\x07publish"[..],
        &[0; 9],
        b"\x05\x02\0\x0b",
        STREAM_KEY.as_bytes(),
    ]
    .concat();
    [vec![3; 1 + 2 * 1536], encode_message(20, 0, &command, &[])].concat()
}
