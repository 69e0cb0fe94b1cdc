//! The demo's test pictures: ffmpeg in the role of OBS.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::Command;

use crate::commands::publish::stream_key::generate_stream_key;
use crate::listener::reserve_port;
use crate::process::create_child_command;

/// Up to 2 Mbit/s with 1 s keyframes, and a quiet beep each second. Only the picture is paced:
/// ffmpeg generates the audio to match.
const ENCODER_ARGUMENTS: &str = "\
    -f lavfi -i aevalsrc='0.03*sin(2*PI*440*t)*lt(mod(t,1),0.05)':s=48000 \
    -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -force_key_frames expr:gte(t,n_forced) \
    -b:v 1900k -maxrate 1900k -bufsize 1900k -c:a aac -f flv";
const LISTENER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The RTMP address and stream key that the publisher and the encoder share.
pub struct TestPicture {
    source: &'static str,
    port_reservation: TcpSocket,
    stream_key: String,
}

impl TestPicture {
    /// Returns `None` unless an ffmpeg that can encode the picture of `source` is installed.
    pub async fn detect_encoder(source: &'static str) -> anyhow::Result<Option<Self>> {
        let trial = create_encoder_command(source)
            .args(["-t", "0.04", "-"])
            .output()
            .await;
        if !trial.is_ok_and(|output| output.status.success()) {
            return Ok(None);
        }
        Ok(Some(Self {
            source,
            port_reservation: reserve_port()?,
            stream_key: generate_stream_key()?,
        }))
    }

    /// Makes a `gust publish` command listen for the encoder.
    pub fn configure_publisher(&self, command: &mut Command) -> std::io::Result<()> {
        let address = self.port_reservation.local_addr()?.to_string();
        command
            .args(["--rtmp", &address])
            .env("GUST_STREAM_KEY", &self.stream_key);
        Ok(())
    }

    /// Streams once the publisher listens, until the future is dropped. Returns only on failure.
    pub async fn run_encoder(&self) -> anyhow::Result<()> {
        let address = self.port_reservation.local_addr()?;
        while TcpStream::connect(address).await.is_err() {
            tokio::time::sleep(LISTENER_POLL_INTERVAL).await;
        }
        let url = format!("rtmp://{address}/live/{}", self.stream_key);
        let output = create_encoder_command(self.source)
            .args(["-tcp_nodelay", "1", &url])
            .output()
            .await
            .context("cannot start ffmpeg")?;
        bail!(
            "ffmpeg stopped: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        )
    }
}

fn create_encoder_command(source: &str) -> Command {
    let mut command = create_child_command("ffmpeg");
    command
        .args([
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            &format!("{source},realtime"),
        ])
        .args(ENCODER_ARGUMENTS.split_whitespace())
        .stdout(Stdio::null());
    command
}
