//! Produces lower renditions with one ffmpeg process each.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

use crate::transmux::{SourcePicture, Tag};

/// Pictures that wait for one process: 17 s at 60 frames per second. Past it, pictures are skipped.
const INPUT_QUEUE_CAPACITY: usize = 1024;
/// The frame rate is measured over this many pictures.
const PROBE_PICTURE_COUNT: usize = 4;
/// A viewer can switch to a rendition after at most this many fragments.
const FRAGMENTS_PER_KEYFRAME: f64 = 2.0;
/// The rate of 360p, and the exponent with which it grows with the height: 720p gets 2.4 Mbit/s.
const REFERENCE_RATE: (f64, f64) = (700_000.0, 1.8);
/// Below this rate the frequent keyframes leave so few bits that changed blocks keep their old content.
const MIN_RATE: u32 = 200_000;
const FLV_HEADER_SIZE: usize = 13;

/// Fails unless `ffmpeg` is on the `PATH` and can encode H.264.
pub async fn check_ffmpeg() -> io::Result<()> {
    let output = Command::new("ffmpeg")
        .args(["-hide_banner", "-encoders"])
        .stdin(Stdio::null())
        .output()
        .await?;
    match memchr::memmem::find(&output.stdout, b" libx264 ") {
        Some(_) => Ok(()),
        None => Err(io::Error::other("this ffmpeg has no libx264 encoder")),
    }
}

/// A tag of the rendition with this height, or why its process failed.
pub(super) type TranscoderOutput = (u16, Result<Tag, String>);

pub(super) struct Transcoders {
    fragment_duration: Duration,
    /// The pictures before the processes start.
    first_pictures: Vec<SourcePicture>,
    /// Each process's input, and whether it awaits a sync picture.
    inputs: Vec<(mpsc::Sender<Bytes>, bool)>,
    /// `None` once the processes have started.
    output_sender: Option<mpsc::Sender<TranscoderOutput>>,
    outputs: mpsc::Receiver<TranscoderOutput>,
}

impl Transcoders {
    pub fn new(fragment_duration: Duration) -> Self {
        let (output_sender, outputs) = mpsc::channel(64);
        Self {
            fragment_duration,
            first_pictures: Vec::new(),
            inputs: Vec::new(),
            output_sender: Some(output_sender),
            outputs,
        }
    }

    pub fn push_picture(&mut self, picture: SourcePicture) {
        if self.output_sender.is_none() {
            return self.send_picture(&picture);
        }
        self.first_pictures.push(picture);
        if self.first_pictures.len() == PROBE_PICTURE_COUNT {
            self.start_processes();
        }
    }

    /// Returns `None` once every process has exited. Cancel-safe.
    pub async fn receive_output(&mut self) -> Option<TranscoderOutput> {
        self.outputs.recv().await
    }

    /// Makes the processes finish their input and exit.
    pub fn close_inputs(&mut self) {
        self.start_processes();
        self.inputs.clear();
    }

    fn start_processes(&mut self) {
        let pictures = std::mem::take(&mut self.first_pictures);
        let (Some(outputs), [first, .., last]) = (self.output_sender.take(), &pictures[..]) else {
            return;
        };
        let frame_rate = (1000.0 * (pictures.len() - 1) as f64
            / (last.time_ms - first.time_ms) as f64)
            .clamp(5.0, 120.0);
        let keyframe_interval = FRAGMENTS_PER_KEYFRAME
            * (frame_rate * self.fragment_duration.as_secs_f64().max(0.2)).round();
        for &height in &first.heights {
            let (input, receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
            let child = spawn_ffmpeg(height, frame_rate, keyframe_interval);
            let (init, outputs) = (first.init.clone(), outputs.clone());
            tokio::spawn(async move {
                if let Err(error) =
                    async { run_process(child?, init, receiver, height, &outputs).await }.await
                {
                    let _ = outputs.send((height, Err(error.to_string()))).await;
                }
            });
            self.inputs.push((input, false));
        }
        pictures
            .iter()
            .for_each(|picture| self.send_picture(picture));
    }

    fn send_picture(&mut self, picture: &SourcePicture) {
        for (input, is_skipping) in &mut self.inputs {
            *is_skipping = (*is_skipping && !picture.is_sync)
                || input.try_send(picture.fragment.clone()).is_err();
        }
    }
}

fn spawn_ffmpeg(height: u16, frame_rate: f64, keyframe_interval: f64) -> io::Result<Child> {
    let rate = (REFERENCE_RATE.0 * (f64::from(height) / 360.0).powf(REFERENCE_RATE.1)) as u32;
    let rate = rate.max(MIN_RATE);
    // Each option before `-i` removes a delay. The timestamps pass through unchanged.
    let arguments = format!(
        "-v error -probesize 32 -analyzeduration 1 -fpsprobesize 0 -thread_type slice -copyts -f mp4 -i - \
         -vf scale=-2:{height} -pix_fmt yuv420p -fps_mode passthrough -enc_time_base 1:1000 \
         -c:v libx264 -preset veryfast -tune zerolatency -b:v {rate} -maxrate {rate} -bufsize {} \
         -force_key_frames source -forced-idr 1 -g {keyframe_interval} -x264-params scenecut=0:fps={frame_rate:.3} \
         -flush_packets 1 -flvflags no_duration_filesize -f flv -",
        rate / 2
    );
    Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        // Ctrl-C ends the broadcast, and the process then finishes its input.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}

async fn run_process(
    mut child: Child,
    init: Bytes,
    mut input: mpsc::Receiver<Bytes>,
    height: u16,
    outputs: &mpsc::Sender<TranscoderOutput>,
) -> io::Result<()> {
    let (Some(mut stdin), Some(mut stdout), Some(mut stderr)) =
        (child.stdin.take(), child.stdout.take(), child.stderr.take())
    else {
        unreachable!("the three streams are piped");
    };
    // A write fails if the process has exited, which its status explains.
    tokio::spawn(async move {
        stdin.write_all(&init).await?;
        while let Some(fragment) = input.recv().await {
            stdin.write_all(&fragment).await?;
        }
        io::Result::Ok(())
    });
    let read_tags = async {
        let mut buffer = BytesMut::new();
        let _ = stdout.read_exact(&mut [0; FLV_HEADER_SIZE]).await;
        loop {
            buffer.reserve(64 << 10);
            if stdout.read_buf(&mut buffer).await? == 0 {
                return io::Result::Ok(());
            }
            let mut bytes = buffer.freeze();
            while let Some(tag) = Tag::take_from(&mut bytes) {
                outputs
                    .send((height, Ok(tag)))
                    .await
                    .map_err(io::Error::other)?;
            }
            buffer = bytes.into();
        }
    };
    let read_messages = async {
        let mut text = Vec::new();
        (&mut stderr).take(1024).read_to_end(&mut text).await?;
        tokio::io::copy(&mut stderr, &mut tokio::io::sink())
            .await
            .map(|_| text)
    };
    let ((), text) = tokio::try_join!(read_tags, read_messages)?;
    match child.wait().await? {
        status if status.success() => Ok(()),
        status => Err(io::Error::other(format!(
            "{status}, {:?}",
            String::from_utf8_lossy(&text).trim()
        ))),
    }
}

#[cfg(test)]
impl Transcoders {
    /// Returns a sender that stands for a process which neither answers nor exits.
    pub fn clone_output_sender(&self) -> Option<mpsc::Sender<TranscoderOutput>> {
        self.output_sender.clone()
    }
}
