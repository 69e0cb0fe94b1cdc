//! Sources of chunks: a byte stream and synthetic bytes.

use std::fs::Metadata;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use gust_log::MAX_PART_LENGTH;
use gust_net::{Clock, SystemClock};
use gust_publisher::{Chunk, MAX_BYTES_PER_SECOND};
use rustix::io::ioctl_fionread;
use tokio::fs::File;
use tokio::io::AsyncReadExt;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::capture_time::{ByteStreamClock, POLL_INTERVAL, read_input_clock, to_publisher_instant};

/// Chunks between a source and the publisher, whose own queue absorbs bursts.
const CHUNK_QUEUE_CAPACITY: usize = 4;
/// Time for the rest of a burst to arrive after its first byte.
const MIN_GATHER_TIME: Duration = Duration::from_millis(5);
/// Time over which a source's rate is measured, if its pipe holds bytes at the start.
const RATE_SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// Ctrl-C reaches the source of a pipe too. It gets this long to write its last frames and close.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The most that is read from a pipe after a stop signal.
const MAX_STOP_BYTES: usize = 16 << 20;

/// The receiving end of a source that runs as a task.
pub struct Source {
    /// Closes at the end of input.
    pub chunks: mpsc::Receiver<io::Result<Chunk>>,
    /// Text for the status line.
    pub detail: watch::Receiver<String>,
    stop: Option<oneshot::Sender<()>>,
}

/// The task's end of a [`Source`].
pub struct SourceSender {
    pub chunks: mpsc::Sender<io::Result<Chunk>>,
    pub detail: watch::Sender<String>,
    /// Completes when the source should send what it holds and end.
    pub stop: oneshot::Receiver<()>,
}

impl Source {
    /// Spawns the task that `create_task` returns.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        create_task: impl FnOnce(SourceSender) -> F,
    ) -> Self {
        Self::spawn_with_capacity(CHUNK_QUEUE_CAPACITY, create_task)
    }

    /// The same with a queue of `chunk_count` chunks.
    pub fn spawn_with_capacity<F: Future<Output = ()> + Send + 'static>(
        chunk_count: usize,
        create_task: impl FnOnce(SourceSender) -> F,
    ) -> Self {
        let (chunk_sender, chunks) = mpsc::channel(chunk_count);
        let (detail_sender, detail) = watch::channel(String::new());
        let (stop, stop_receiver) = oneshot::channel();
        tokio::spawn(create_task(SourceSender {
            chunks: chunk_sender,
            detail: detail_sender,
            stop: stop_receiver,
        }));
        Self {
            chunks,
            detail,
            stop: Some(stop),
        }
    }

    /// Asks the source to end. Returns `false` if it was asked before.
    pub fn request_stop(&mut self) -> bool {
        if self.stop.take().is_none() {
            return false;
        }
        // Back-pressure would keep a live source open past the signal. Each source limits what it still reads.
        let (sender, receiver) = mpsc::channel(Semaphore::MAX_PERMITS);
        let mut chunks = std::mem::replace(&mut self.chunks, receiver);
        tokio::spawn(async move {
            while let Some(chunk) = chunks.recv().await
                && sender.send(chunk).await.is_ok()
            {}
        });
        true
    }
}

/// Reads the bytes of the file at `path`, or of standard input if it is `-`.
pub async fn open_input(path: &Path, part_duration: Duration) -> anyhow::Result<Source> {
    let (file, kept_up_at) = open_file(path).await?;
    let clock = kept_up_at.map(ByteStreamClock::new);
    Ok(Source::spawn(|sender| {
        forward_bytes(file, clock, part_duration, sender)
    }))
}

/// Also returns the time from which the unread bytes date. No source waits behind a regular file, so that has none.
pub async fn open_file(path: &Path) -> anyhow::Result<(File, Option<gust_wire::Instant>)> {
    let file = if path == "-" {
        std::fs::File::from(io::stdin().as_fd().try_clone_to_owned()?).into()
    } else {
        let file = File::open(path).await;
        file.with_context(|| format!("cannot open the input {}", path.display()))?
    };
    let metadata = file.metadata().await?;
    ensure!(
        !metadata.is_dir(),
        "the input {} is a directory",
        path.display()
    );
    let kept_up_at = read_input_clock() - estimate_unread_age(&file, &metadata).await;
    Ok((file, (!metadata.is_file()).then_some(kept_up_at)))
}

/// Generates incompressible bytes on a fixed schedule, for `duration` or until stopped.
pub fn start_synthetic(
    bits_per_second: u64,
    part_duration: Duration,
    duration: Option<Duration>,
) -> Source {
    Source::spawn(async move |mut sender: SourceSender| {
        let (timer_start, capture_start) = (Instant::now(), SystemClock.now().instant);
        let count_bytes = |elapsed: Duration| {
            (elapsed.as_micros() * u128::from(bits_per_second) / 8_000_000) as usize
        };
        let (mut begin, duration) = (Duration::ZERO, duration.unwrap_or(Duration::MAX));
        while begin < duration {
            let end = duration.min(begin + part_duration);
            tokio::select! {
                biased;
                _ = &mut sender.stop => return,
                () = sleep_until(timer_start + end) => {}
            }
            let mut data = vec![0; count_bytes(end) - count_bytes(begin)];
            fastrand::fill(&mut data);
            if sender
                .chunks
                .send(Ok(Chunk::from_bytes(data, capture_start + begin)))
                .await
                .is_err()
            {
                return;
            }
            begin = end;
        }
    })
}

/// Parses bits per second, such as `2M`, `2.5Mbit/s`, `800kbps` or `64000`.
pub fn parse_bitrate(text: &str) -> anyhow::Result<u64> {
    const SYNTAX: &str = "expected bits per second, such as 800k or 2.5M";
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (multiplier, suffix) = match unit.split_at_checked(1) {
        Some(("k" | "K", suffix)) => (1e3, suffix),
        Some(("m" | "M", suffix)) => (1e6, suffix),
        _ => (1.0, unit),
    };
    ensure!(["", "bit", "bit/s", "bps"].contains(&suffix), SYNTAX);
    let bitrate = (number.trim().parse::<f64>().ok().context(SYNTAX)? * multiplier) as u64;
    let max_bitrate = MAX_BYTES_PER_SECOND * 8;
    ensure!(
        (1000..=max_bitrate).contains(&bitrate),
        "the bitrate must be between 1k and {}M",
        max_bitrate / 1_000_000
    );
    Ok(bitrate)
}

fn count_unread_bytes(file: &File) -> u64 {
    ioctl_fionread(file).unwrap_or(0)
}

/// Returns the age of the bytes that wait in a pipe at its opening. They are no older than its access
/// time, which is its last read or its creation, but a named pipe may have been unused since.
async fn estimate_unread_age(file: &File, metadata: &Metadata) -> Duration {
    let initial_count = count_unread_bytes(file);
    if !metadata.file_type().is_fifo() || initial_count == 0 {
        return Duration::ZERO;
    }
    let [max_age, write_age] = [metadata.accessed(), metadata.modified()].map(|time| {
        time.ok()
            .and_then(|time| time.elapsed().ok())
            .unwrap_or_default()
    });
    if max_age < RATE_SAMPLE_DURATION {
        return max_age;
    }
    sleep(RATE_SAMPLE_DURATION).await;
    match count_unread_bytes(file).saturating_sub(initial_count) {
        0 if write_age < 2 * RATE_SAMPLE_DURATION => write_age,
        0 => max_age,
        // The source was not blocked, so the pipe holds all that it has written.
        added_count => {
            max_age.min(RATE_SAMPLE_DURATION.mul_f64(initial_count as f64 / added_count as f64))
        }
    }
}

/// Sends a chunk when it is full, and otherwise at most once per `part_duration`. Bytes that follow
/// a silence therefore leave at once.
async fn forward_bytes(
    mut reader: File,
    mut clock: Option<ByteStreamClock>,
    part_duration: Duration,
    mut sender: SourceSender,
) {
    let mut deadline = Instant::now();
    let mut end: Option<io::Result<()>> = None;
    // The time and the bytes that may still be spent on reads after a stop signal.
    let mut stop_budget: Option<(Duration, usize)> = None;
    while end.is_none() {
        let mut data = Vec::with_capacity(MAX_PART_LENGTH);
        let mut captured_at = None;
        while end.is_none() && data.len() < MAX_PART_LENGTH {
            let (started_at, initial_length) = (read_input_clock(), data.len());
            let was_empty = count_unread_bytes(&reader) == 0;
            let mut is_due = false;
            tokio::select! {
                result = reader.read_buf(&mut data) => match result {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => sleep(MIN_GATHER_TIME).await,
                    Ok(0) | Err(_) => end = Some(result.map(drop)),
                    Ok(_) => {}
                },
                () = sleep_until(deadline), if captured_at.is_some() => is_due = true,
                () = sleep(POLL_INTERVAL) => {}
                _ = &mut sender.stop, if stop_budget.is_none() => {
                    stop_budget = Some((STOP_TIMEOUT * u32::from(clock.is_some()), MAX_STOP_BYTES));
                }
            }
            let (now, byte_count) = (read_input_clock(), data.len() - initial_length);
            if let Some((duration, length)) = &mut stop_budget {
                *duration = duration.saturating_sub(now - started_at);
                *length = length.saturating_sub(byte_count);
                if duration.is_zero() || *length == 0 {
                    end.get_or_insert(Ok(()));
                }
            }
            // A read from a pipe that held data waited only for the CPU.
            let started_at = if was_empty { started_at } else { now };
            let estimate = clock.as_mut().map_or(now, |clock| {
                clock.record_read(started_at, now, &data[initial_length..])
            });
            if is_due {
                break;
            }
            if initial_length == 0 && byte_count > 0 {
                captured_at = Some(estimate);
                deadline = deadline.max(Instant::now() + MIN_GATHER_TIME);
            }
        }
        deadline = Instant::now() + part_duration;
        data.shrink_to_fit();
        if let Some(captured_at) = captured_at
            && sender
                .chunks
                .send(Ok(Chunk::from_bytes(
                    data,
                    to_publisher_instant(captured_at),
                )))
                .await
                .is_err()
        {
            return;
        }
    }
    if let Some(Err(error)) = end {
        // The receiver is gone only if the command has already ended.
        let _ = sender.chunks.send(Err(error)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::{AsRawFd, OwnedFd};

    use super::*;

    #[tokio::test]
    async fn a_stopped_source_ends_although_none_of_its_chunks_is_taken() {
        let (end_sender, end) = oneshot::channel();
        let mut source = Source::spawn(async |sender: SourceSender| {
            for _ in 0..100 {
                let chunk = Chunk::from_bytes("data", SystemClock.now().instant);
                sender.chunks.send(Ok(chunk)).await.unwrap();
            }
            end_sender.send(()).unwrap();
        });
        source.request_stop();
        assert!(
            tokio::time::timeout(Duration::from_secs(20), end)
                .await
                .is_ok()
        );
        for _ in 0..100 {
            assert!(source.chunks.recv().await.is_some());
        }
        assert!(source.chunks.recv().await.is_none());
    }

    #[tokio::test]
    async fn new_bytes_in_an_old_named_pipe_are_not_dated_from_its_creation() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pipe");
        assert!(
            std::process::Command::new("mkfifo")
                .arg(&path)
                .status()
                .unwrap()
                .success()
        );
        let mut writer = std::fs::File::options()
            .read(true)
            .write(true)
            .open(&path)
            .unwrap();
        writer.write_all(b"new").unwrap();
        // A later time keeps the write recent however slowly this test runs.
        let written_at = std::time::SystemTime::now() + Duration::from_secs(600);
        let times = std::fs::FileTimes::new()
            .set_accessed(std::time::UNIX_EPOCH)
            .set_modified(written_at);
        writer.set_times(times).unwrap();
        let mut source = open_input(&path, POLL_INTERVAL).await.unwrap();
        let captured_at = source.chunks.recv().await.unwrap().unwrap().captured_at;
        assert!(SystemClock.now().instant - captured_at < Duration::from_secs(600));
    }

    #[tokio::test]
    async fn bytes_that_are_in_a_pipe_when_it_is_opened_date_from_before() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"old").unwrap();
        sleep(Duration::from_secs(1)).await;
        let opened_at = SystemClock.now().instant;
        let path = format!("/dev/fd/{}", reader.as_raw_fd());
        let mut source = open_input(path.as_ref(), POLL_INTERVAL).await.unwrap();
        assert!(source.chunks.recv().await.unwrap().unwrap().captured_at < opened_at);
    }

    #[tokio::test]
    async fn a_pipe_is_read_to_its_end_after_a_stop_request_even_if_it_is_non_blocking() {
        for is_non_blocking in [false, true] {
            let (reader, mut writer) = io::pipe().unwrap();
            rustix::io::ioctl_fionbio(&reader, is_non_blocking).unwrap();
            let file = std::fs::File::from(OwnedFd::from(reader)).into();
            let clock = Some(ByteStreamClock::new(read_input_clock()));
            let mut source =
                Source::spawn(|sender| forward_bytes(file, clock, POLL_INTERVAL, sender));
            source.request_stop();
            sleep(MIN_GATHER_TIME).await;
            writer.write_all(b"trailer").unwrap();
            drop(writer);
            assert_eq!(source.chunks.recv().await.unwrap().unwrap().data, "trailer");
            assert!(source.chunks.recv().await.is_none());
        }
    }
}
