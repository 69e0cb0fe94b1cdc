//! Input that waited before `gust publish` read it is not shown as live.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::*;
use crate::video::wait_for_setting;

const MAX_LIVE_LAG_MS: u64 = 5000;
const RECORD_INTERVAL_MS: u64 = 20;
const PAUSE_DURATION: Duration = Duration::from_secs(10);

fn read_unix_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    elapsed.as_millis() as u64
}

/// Writes records on a fixed schedule, as a source that buffers does. Each repeats its capture time.
fn feed_timestamps(publisher: &mut Process, bytes_per_second: u64, duration: Duration) {
    let (mut stdin, start_ms) = (publisher.take_stdin(), read_unix_ms());
    let word_count = (bytes_per_second * RECORD_INTERVAL_MS / 1000 / 8) as usize;
    let schedule = start_ms..start_ms + duration.as_millis() as u64;
    std::thread::spawn(move || {
        schedule
            .step_by(RECORD_INTERVAL_MS as usize)
            .try_for_each(|capture_ms| {
                let delay_ms = capture_ms.saturating_sub(read_unix_ms());
                std::thread::sleep(Duration::from_millis(delay_ms));
                stdin.write_all(&capture_ms.to_le_bytes().repeat(word_count))
            })
    });
}

fn pause_process(process: &Process) {
    send_signal(process.child.id(), Signal::STOP);
    std::thread::sleep(PAUSE_DURATION);
    send_signal(process.child.id(), Signal::CONT);
}

/// Returns each non-empty `play` event with its offset in the output, and whether it was live.
fn list_plays(viewer: &Process) -> Vec<(Value, usize, bool)> {
    let (mut plays, mut offset, mut is_live) = (Vec::new(), 0, false);
    for event in viewer.read_all_events() {
        if event["event"] == "state" {
            is_live = event["state"] == "live";
        } else if event["event"] == "play" && event["length"] != 0 {
            let length = event["length"].as_u64().unwrap() as usize;
            plays.push((event, offset, is_live));
            offset += length;
        }
    }
    plays
}

/// Compares each play with the capture time in its bytes. Returns the highest true lag.
#[track_caller]
fn assert_true_lags(viewer: &Process) -> u64 {
    let output = viewer.read_stdout();
    let check_play = |(event, offset, is_live): (Value, usize, bool)| {
        let word = output.get(offset.next_multiple_of(8)..)?.first_chunk()?;
        let time_ms = event["time_ms"].as_u64().unwrap();
        let lag_ms = time_ms.saturating_sub(u64::from_le_bytes(*word));
        assert!(!is_live || lag_ms <= MAX_LIVE_LAG_MS, "{lag_ms}: {event}");
        Some(lag_ms)
    };
    let lags = list_plays(viewer).into_iter().filter_map(check_play);
    lags.max().unwrap()
}

#[test]
fn bytes_that_waited_for_a_paused_publisher_are_not_live() {
    let cluster = Cluster::start(5, 5);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    // The publisher knows no average rate yet, so it takes 10 s of unblocked reading to see that the backlog has ended.
    feed_timestamps(&mut publisher, 250_000, Duration::from_secs(30));
    viewer.wait_for_state("live", TIMEOUT);
    pause_process(&publisher);
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert!(assert_true_lags(&viewer) > 2 * MAX_LIVE_LAG_MS);
    let (.., is_live) = list_plays(&viewer).pop().unwrap();
    assert!(is_live, "the viewer did not return to live");
    assert!(publisher.read_stderr().contains("s old, so viewers"));
}

#[test]
fn a_pipe_above_the_signing_rate_is_not_live_and_the_streamer_is_told() {
    let cluster = Cluster::start(3, 3);
    let mut viewer = cluster.spawn_viewer("viewer", &[]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    // A small pipe runs empty whenever its writer waits for a CPU, and the publisher then seems to keep up.
    rustix::pipe::fcntl_setpipe_size(publisher.child.stdin.as_ref().unwrap(), 1 << 20).unwrap();
    feed_timestamps(&mut publisher, 30_000_000, Duration::from_secs(2));
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert!(assert_true_lags(&viewer) > MAX_LIVE_LAG_MS);
    assert!(publisher.read_stderr().contains("s old, so viewers"));
}

#[test]
fn video_that_waited_for_a_paused_publisher_is_not_live() {
    let cluster = Cluster::start(5, 5);
    let viewer = cluster.spawn_viewer("viewer", &[]);
    let publisher = cluster.spawn_publisher("publisher", &["--rtmp", "127.0.0.1:0"]);
    let [server, key] = ["Server:", "Stream key:"].map(|label| wait_for_setting(&publisher, label));
    let arguments = "-v error -re -f lavfi -i testsrc2=s=160x90:r=30 -t 26 -pix_fmt yuv420p \
                     -c:v libx264 -preset ultrafast -g 30 -f flv";
    let mut encoder = Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .arg(format!("{server}/{key}"))
        .stdin(Stdio::null())
        .spawn()
        .expect("this test needs ffmpeg on PATH");
    wait_until("video", TIMEOUT, || list_plays(&viewer).len() > 5);
    pause_process(&publisher);
    assert!(encoder.wait().unwrap().success());
    let plays = list_plays(&viewer);
    let frames = list_frames(&cluster, &viewer.read_stdout());
    let get_time_ms = |event: &Value| event["time_ms"].as_u64().unwrap();
    let lags = plays.iter().map(|(event, offset, is_live)| {
        let index = frames.partition_point(|(frame_offset, _)| frame_offset <= offset) - 1;
        let lag_ms = get_time_ms(event).saturating_sub(get_time_ms(&plays[0].0) + frames[index].1);
        assert!(!is_live || lag_ms <= MAX_LIVE_LAG_MS, "{lag_ms}: {event}");
        lag_ms
    });
    assert!(lags.max() > Some(MAX_LIVE_LAG_MS));
    assert!(plays.last().unwrap().2, "the viewer did not return to live");
}

/// Returns the byte offset and the time in milliseconds of each frame of `movie`, both counted from the first.
fn list_frames(cluster: &Cluster, movie: &[u8]) -> Vec<(usize, u64)> {
    std::fs::write(cluster.path("movie.mp4"), movie).unwrap();
    let output = Command::new("ffprobe")
        .args("-v quiet -show_entries packet=dts_time,pos -of csv=p=0".split(' '))
        .arg(cluster.path("movie.mp4"))
        .output();
    let frames = Vec::from_iter(assert_success(output.unwrap()).lines().map(|line| {
        let (seconds, offset) = line.split_once(',').unwrap();
        (
            offset.parse::<usize>().unwrap(),
            (seconds.parse::<f64>().unwrap() * 1000.0) as u64,
        )
    }));
    let (first_offset, first_ms) = frames[0];
    Vec::from_iter(
        (frames.iter()).map(|(offset, time_ms)| (offset - first_offset, time_ms - first_ms)),
    )
}
