//! Produces lower renditions with one ffmpeg process each.
//!
//! ffmpeg keeps its first output size and colour description, and gives every picture the bits of one frame rate. A
//! change in the source therefore replaces the processes, at its next keyframe.

use std::collections::VecDeque;
use std::io;
use std::process::Stdio;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use gust_media::transmux::{
    Appearance, Frame, Overrides, SourcePicture, TRANSCODER_QUEUE_CAPACITY, Tag,
    compute_target_rate, parse_tag,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

/// A process is replaced after this many pictures: 2.4 hours at 30 frames per second. ffmpeg keeps an index of
/// every fragment that it has read, which would otherwise grow by gigabytes and reach its limit within a month.
const MAX_PROCESS_PICTURE_COUNT: usize = 1 << 18;
/// The processes start once this many pictures have shown the frame rate.
const PROBE_PICTURE_COUNT: usize = 4;
/// It is then measured over this many, without their longest intervals, which may be stills.
const RECENT_PICTURE_COUNT: usize = 32;
const IGNORED_INTERVAL_DIVISOR: usize = 8;
/// A slower source, such as a shared screen, can speed up at any picture, which must not multiply the bit rate.
const FRAME_RATE_RANGE: (f64, f64) = (24.0, 120.0);
/// The processes are replaced once the frame rate has changed by this factor.
const MAX_FRAME_RATE_FACTOR: f64 = 1.15;
/// A viewer can switch to a rendition after at most this many fragments.
const FRAGMENTS_PER_KEYFRAME: f64 = 2.0;
/// A replaced process is killed if it has not finished its input by then.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the group of pictures that is kept for a replacement: 10 s at 50 Mbit/s.
const MAX_GROUP_SIZE: usize = 64 << 20;
const FLV_HEADER_SIZE: usize = 13;
#[cfg(windows)]
const CREATE_NEW_PROCESS_GROUP: u32 = 0x200;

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

/// A frame of the rendition with this height and what it inherits from the source, or why its process failed.
pub(super) type TranscoderOutput = (u16, Result<(Frame, Overrides), String>);

pub(super) struct Transcoders {
    fragment_duration: Duration,
    /// The pictures before the frame rate is known.
    first_pictures: Vec<SourcePicture>,
    /// The decode times of the latest pictures, oldest first.
    recent_times_ms: VecDeque<u64>,
    processes: Vec<Process>,
    /// The source for which the processes were started, and the pictures that they have been given.
    source: Option<(Appearance, f64)>,
    picture_count: usize,
    /// The fragments since the last sync picture. A process that starts at a recovery point decodes them first.
    group: Vec<u8>,
    /// The latest presentation time that the processes have been given.
    presented_until_ms: u64,
    /// `None` once the inputs are closed.
    output_sender: Option<mpsc::Sender<TranscoderOutput>>,
    outputs: mpsc::Receiver<TranscoderOutput>,
}

struct Process {
    input: mpsc::Sender<Bytes>,
    /// It has missed a picture, and awaits a sync picture.
    is_skipping: bool,
    task: JoinHandle<()>,
}

impl Transcoders {
    pub fn new(fragment_duration: Duration) -> Self {
        let (output_sender, outputs) = mpsc::channel(64);
        Self {
            fragment_duration,
            first_pictures: Vec::new(),
            recent_times_ms: VecDeque::new(),
            processes: Vec::new(),
            source: None,
            picture_count: 0,
            group: Vec::new(),
            presented_until_ms: 0,
            output_sender: Some(output_sender),
            outputs,
        }
    }

    pub fn push_picture(&mut self, picture: SourcePicture) {
        if self.recent_times_ms.len() == RECENT_PICTURE_COUNT {
            self.recent_times_ms.pop_front();
        }
        self.recent_times_ms.push_back(picture.time_ms);
        self.first_pictures.push(picture);
        if self.recent_times_ms.len() >= PROBE_PICTURE_COUNT {
            self.send_first_pictures();
        }
    }

    /// Returns `None` once every process has exited. Cancel-safe.
    pub async fn receive_output(&mut self) -> Option<TranscoderOutput> {
        self.outputs.recv().await
    }

    /// Makes the processes finish their input and exit.
    pub fn close_inputs(&mut self) {
        self.send_first_pictures();
        (self.processes, self.output_sender) = Default::default();
    }

    fn send_first_pictures(&mut self) {
        for picture in std::mem::take(&mut self.first_pictures) {
            self.send_picture(&picture);
        }
    }

    fn measure_frame_rate(&self) -> f64 {
        let pairs = (self.recent_times_ms.iter()).zip(self.recent_times_ms.iter().skip(1));
        let mut intervals_ms = Vec::from_iter(pairs.map(|(older, newer)| newer.abs_diff(*older)));
        intervals_ms.sort_unstable();
        intervals_ms.truncate(intervals_ms.len() - intervals_ms.len() / IGNORED_INTERVAL_DIVISOR);
        let duration_ms = intervals_ms.iter().sum::<u64>().max(1) as f64;
        (1000.0 * intervals_ms.len() as f64 / duration_ms)
            .clamp(FRAME_RATE_RANGE.0, FRAME_RATE_RANGE.1)
    }

    fn send_picture(&mut self, picture: &SourcePicture) {
        if picture.is_sync {
            let frame_rate = self.measure_frame_rate();
            let is_current = self.source.is_some_and(|(appearance, rate)| {
                appearance == picture.appearance
                    && (rate / frame_rate).max(frame_rate / rate) < MAX_FRAME_RATE_FACTOR
            });
            if !is_current || self.picture_count >= MAX_PROCESS_PICTURE_COUNT {
                self.replace_processes(picture, frame_rate);
            }
            self.group.clear();
        }
        if self.group.len() < MAX_GROUP_SIZE {
            self.group.extend_from_slice(&picture.fragment);
        }
        self.presented_until_ms = self.presented_until_ms.max(picture.presented_at_ms);
        self.picture_count += 1;
        for process in &mut self.processes {
            process.is_skipping = (process.is_skipping && !picture.is_sync)
                || process.input.try_send(picture.fragment.clone()).is_err();
        }
    }

    /// Starts the processes for the pictures from `first` on. The output of each follows that of its predecessor.
    fn replace_processes(&mut self, first: &SourcePicture, frame_rate: f64) {
        let Some(outputs) = &self.output_sender else {
            return;
        };
        let keyframe_interval = FRAGMENTS_PER_KEYFRAME
            * (frame_rate * self.fragment_duration.as_secs_f64().max(0.2)).round();
        let needs_group = !first.is_independent
            && (self.source).is_some_and(|(appearance, _)| appearance == first.appearance);
        let (init, start_ms) = match needs_group {
            true => (
                [&first.init, &self.group[..]].concat().into(),
                self.presented_until_ms + 1,
            ),
            false => (first.init.clone(), 0),
        };
        let mut predecessors = std::mem::take(&mut self.processes).into_iter();
        for &height in &first.heights {
            let (input, receiver) = mpsc::channel(TRANSCODER_QUEUE_CAPACITY);
            let child = spawn_ffmpeg(
                &first.appearance,
                height,
                frame_rate,
                keyframe_interval,
                start_ms,
            );
            let (init, outputs) = (Bytes::clone(&init), outputs.clone());
            let overrides = first.appearance.to_transcode_overrides();
            let predecessor = predecessors.next().map(|process| AbortOnDrop(process.task));
            let task = tokio::spawn(async move {
                if let Some(mut predecessor) = predecessor {
                    let _ = tokio::time::timeout(PREDECESSOR_TIMEOUT, &mut predecessor.0).await;
                }
                if let Err(error) = async {
                    run_process(child?, init, receiver, (height, overrides), &outputs).await
                }
                .await
                {
                    let _ = outputs.send((height, Err(error.to_string()))).await;
                }
            });
            self.processes.push(Process {
                input,
                is_skipping: false,
                task,
            });
        }
        (self.source, self.picture_count) = (Some((first.appearance, frame_rate)), 0);
    }
}

/// Ends a task, and so its process, when dropped.
struct AbortOnDrop(JoinHandle<()>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The process encodes only the pictures that are presented from `start_ms` on.
fn spawn_ffmpeg(
    source: &Appearance,
    height: u16,
    frame_rate: f64,
    keyframe_interval: f64,
    start_ms: u64,
) -> io::Result<Child> {
    let rate = compute_target_rate(height);
    let (width, height) = source.compute_transcode_size(height);
    // The options up to `-thread_type` each remove a delay. The timestamps pass through unchanged.
    let arguments = format!(
        "-v error -probesize 32 -analyzeduration 1 -fpsprobesize 0 -thread_type slice -copyts -noautorotate -f mp4 -i - \
         -vf select='gte(round(t*1000),{start_ms})',scale={width}:{height},setsar=1 -pix_fmt yuv420p -fps_mode passthrough -enc_time_base 1:1000 \
         -c:v libx264 -preset veryfast -tune zerolatency -b:v {rate} -maxrate {rate} -bufsize {} \
         -force_key_frames source -forced-idr 1 -g {keyframe_interval} -x264-params scenecut=0:fps={frame_rate:.3} \
         -flush_packets 1 -flvflags no_duration_filesize -f flv -",
        rate / 2
    );
    let mut command = Command::new("ffmpeg");
    // Ctrl-C ends the broadcast, and the process then finishes its input.
    #[cfg(unix)]
    command.process_group(0);
    #[cfg(windows)]
    command.creation_flags(CREATE_NEW_PROCESS_GROUP);
    command
        .args(arguments.split_whitespace())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
}

async fn run_process(
    mut child: Child,
    init: Bytes,
    mut input: mpsc::Receiver<Bytes>,
    (height, overrides): (u16, Overrides),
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
                for frame in parse_tag(&tag).map_err(io::Error::other)? {
                    let output = (height, Ok((frame, overrides)));
                    outputs.send(output).await.map_err(io::Error::other)?;
                }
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

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use gust_media::transmux::{Content, DEFAULT_RENDITION_TIMEOUT, Transmuxer};

    #[tokio::test]
    async fn a_process_that_has_read_many_pictures_is_replaced_without_a_loss() {
        for parameters in [
            "open-gop=0",
            "open-gop=1:b-adapt=0:bframes=4:scenecut=0",
            "intra-refresh=1",
        ] {
            assert_replaced_without_loss(parameters).await;
        }
    }

    async fn assert_replaced_without_loss(parameters: &str) {
        let arguments = format!(
            "-v error -f lavfi -i testsrc2=s=256x64:r=25:d=3 -c:v libx264 -g 25 -x264-params {parameters} -f flv -"
        );
        let output = Command::new("ffmpeg")
            .args(arguments.split(' '))
            .output()
            .await;
        let mut file = Bytes::from(output.unwrap().stdout).slice(FLV_HEADER_SIZE..);
        let fragment_duration = Duration::from_millis(200);
        let (mut transmuxer, mut transcoders) = (
            Transmuxer::new(fragment_duration),
            Transcoders::new(fragment_duration),
        );
        transmuxer.configure_renditions(&[32], DEFAULT_RENDITION_TIMEOUT);
        while let Some(tag) = Tag::take_from(&mut file) {
            if tag.timestamp_ms == 400 {
                transcoders.picture_count = MAX_PROCESS_PICTURE_COUNT;
            }
            transmuxer.push_tag(tag, Instant::now()).unwrap();
            while let Some(picture) = transmuxer.poll_source_picture() {
                transcoders.push_picture(picture);
            }
        }
        transcoders.close_inputs();
        let (mut header_count, mut times_ms) = (0, Vec::new());
        while let Some((_, output)) = transcoders.receive_output().await {
            let (frame, _) = output.unwrap();
            header_count += u32::from(frame.content == Content::Config);
            times_ms.extend(
                matches!(frame.content, Content::Coded { .. }).then_some(frame.timestamp_ms),
            );
        }
        assert_eq!((header_count, times_ms.len()), (2, 75), "{parameters}");
        assert!(times_ms.is_sorted_by(|first, second| *second == first + 40));
    }
}
