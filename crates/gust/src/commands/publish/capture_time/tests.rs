use super::*;

fn to_instant(millis: u64) -> Instant {
    Instant::from_micros((1_000_000 + millis) * 1000)
}

fn create_frame(instant: Instant, media_ms: u64) -> Arrival {
    Arrival {
        instant,
        media_time: Duration::from_millis(media_ms),
        is_paced: true,
    }
}

/// Returns `(read_ms, true_age_ms, estimated_age_ms)` for a source that captures a unit every 20 ms
/// for 60 s. The reader stops from 10 s to 20 s, and a backlog leaves at one unit per `step_ms`.
fn replay_pause(
    step_ms: u64,
    mut estimate: impl FnMut(Instant, Instant, Duration) -> Instant,
) -> Vec<(u64, u64, u64)> {
    let mut read_ms = 0;
    let read_unit = |capture_ms: u64| {
        let started_at = to_instant(read_ms);
        read_ms = capture_ms.max(read_ms + step_ms);
        if (10_000..20_000).contains(&read_ms) {
            read_ms = 20_000;
        }
        let now = to_instant(read_ms);
        let age = now - estimate(started_at, now, Duration::from_millis(capture_ms));
        (read_ms, read_ms - capture_ms, age.as_millis() as u64)
    };
    (20..60_000).step_by(20).map(read_unit).collect()
}

#[track_caller]
fn assert_safe_and_recovered(reads: &[(u64, u64, u64)]) {
    let (late_ms, ..) = reads.iter().rfind(|(_, age_ms, _)| *age_ms > 0).unwrap();
    for &(read_ms, age_ms, estimated_ms) in reads {
        assert!(estimated_ms >= age_ms, "{age_ms} ms old at {read_ms} ms");
        let is_healthy = read_ms < 10_000 || read_ms > late_ms + 1000;
        assert!(!is_healthy || estimated_ms == 0, "aged at {read_ms} ms");
    }
}

#[test]
fn bytes_are_never_dated_after_their_capture_whether_the_source_catches_up_fast_or_slowly() {
    for step_ms in [0, 1, 5, 10] {
        let mut clock = ByteStreamClock::new(to_instant(0));
        assert_safe_and_recovered(&replay_pause(step_ms, |started_at, now, _| {
            clock.record_read(started_at, now, &[0; 5000])
        }));
    }
}

#[test]
fn frames_are_never_dated_after_their_capture_whether_the_encoder_catches_up_fast_or_slowly() {
    for step_ms in [0, 1, 5, 14] {
        let mut clock = MediaClock::default();
        assert_safe_and_recovered(&replay_pause(step_ms, |_, now, media_time| {
            clock.record_frame(create_frame(now, media_time.as_millis() as u64), false)
        }));
    }
}

#[test]
fn a_backlog_outlasts_a_pause_of_its_source_and_ends_if_the_source_dropped_it() {
    let mut clock = ByteStreamClock::new(to_instant(0));
    let mut read_ms = 0;
    let mut read_units = |count: u64, wait_ms: u64, byte_count| {
        let mut age = Duration::ZERO;
        for _ in 0..count {
            let (started_at, now) = (to_instant(read_ms), to_instant(read_ms + wait_ms));
            age = now - clock.record_read(started_at, now, &vec![0; byte_count]);
            read_ms += wait_ms;
        }
        age
    };
    assert_eq!(read_units(500, 20, 5000), Duration::ZERO);
    read_units(1, 10_000, 5000);
    for _ in 0..4 {
        assert!(read_units(100, 1, 5000) >= Duration::from_secs(10));
        read_units(9, 100, 0);
    }
    assert_eq!(read_units(1000, 20, 5000), Duration::ZERO);
}

#[test]
fn a_pipe_that_is_never_empty_ages() {
    let mut clock = ByteStreamClock::new(to_instant(0));
    for now in (200..10_000).step_by(10).map(to_instant) {
        assert_eq!(clock.record_read(now, now, &[0; 65_536]), to_instant(0));
    }
}

#[test]
fn a_steady_delay_is_forgotten_only_if_the_encoder_is_not_blocked() {
    for (is_blocking, expected_seconds) in [(false, 0), (true, 10)] {
        let mut clock = MediaClock::default();
        let ages = (0..10_000).step_by(200).map(|media_ms| {
            let now = to_instant(media_ms + if media_ms < 2000 { 0 } else { 10_000 });
            now - clock.record_frame(create_frame(now, media_ms), is_blocking)
        });
        let ages: Vec<_> = ages.collect();
        assert_eq!(ages.last(), Some(&Duration::from_secs(expected_seconds)));
    }
}

/// A source of 30 pictures a second, whose bitrate changes by up to `variation` with each keyframe.
struct Encoder {
    keyframe_interval: u64,
    variation: f64,
    is_transport_stream: bool,
    /// The rate at which it sends a backlog, or `None` if it drops what it could not send.
    catch_up_factor: Option<f64>,
}

impl Encoder {
    fn encode_frame(&self, index: u64) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(index / self.keyframe_interval);
        let base = if index.is_multiple_of(self.keyframe_interval) {
            200.0
        } else {
            20.0
        };
        let packet_count = (base * (1.0 + self.variation * (2.0 * rng.f64() - 1.0))) as usize;
        let mut packet = [0; 188];
        if self.is_transport_stream {
            // The clock wraps during the pause.
            let ticks = ((1 << 33) - 25 * 90_000 + index * 3000) % (1 << 33);
            packet[..6].copy_from_slice(&[0x47, 1, 0, 0x30, 7, 0x10]);
            packet[6..14].copy_from_slice(&(ticks << 31).to_be_bytes());
        }
        packet.repeat(packet_count)
    }

    /// Pauses the reader at 20 s. Asserts that stale input never looks live, and returns the time
    /// for which fresh input looks stale.
    fn measure_false_stall_ms(&self, pause_ms: u64) -> u64 {
        let mut clock = ByteStreamClock::new(to_instant(0));
        let (mut read_ms, mut dropped_ms, mut stall_ms) = (0.0_f64, 0.0, 0);
        for index in 0..12_000 {
            let started_at = to_instant(read_ms as u64);
            if index == 600 {
                read_ms += pause_ms as f64;
                dropped_ms = self.catch_up_factor.map_or(pause_ms as f64, |_| 0.0);
            }
            let capture_ms = index as f64 * 1000.0 / 30.0 + dropped_ms;
            read_ms = capture_ms.max(read_ms + 1000.0 / 30.0 / self.catch_up_factor.unwrap_or(9.0));
            let now = to_instant(read_ms as u64);
            let age = now - clock.record_read(started_at, now, &self.encode_frame(index));
            let looks_live = age < Duration::from_millis(4500);
            assert!(
                !looks_live || read_ms - capture_ms < 5000.0,
                "{age:?} at frame {index}"
            );
            stall_ms += 33 * u64::from(!looks_live && read_ms - capture_ms < 1000.0);
        }
        stall_ms
    }
}

fn check_encoders(
    is_transport_stream: bool,
    variation: f64,
    catch_up_factor: Option<f64>,
    max_stall_ms: u64,
) {
    for keyframe_interval in [15, 50, 120, 300] {
        for pause_ms in [3000, 8000, 15_000] {
            let encoder = Encoder {
                keyframe_interval,
                variation,
                is_transport_stream,
                catch_up_factor,
            };
            let stall_ms = encoder.measure_false_stall_ms(pause_ms);
            assert!(
                stall_ms <= max_stall_ms,
                "{stall_ms} ms with keyframe_interval {keyframe_interval} and pause_ms {pause_ms}"
            );
        }
    }
}

#[test]
fn a_source_that_dropped_its_backlog_is_live_again_at_any_keyframe_interval() {
    check_encoders(true, 0.8, None, 5000);
    check_encoders(false, 0.05, None, 21_000);
}

#[test]
fn a_slowly_sent_backlog_never_looks_live() {
    for factor in [1.05, 1.2, 2.0, 30.0] {
        check_encoders(true, 0.8, Some(factor), 1000);
        check_encoders(false, 0.05, Some(factor.max(1.2)), 11_000);
    }
}

#[test]
fn input_that_waited_before_the_start_is_stale_for_a_bounded_time() {
    let mut clock = ByteStreamClock::new(to_instant(0));
    for now_ms in (60_000..80_000).step_by(20) {
        let now = to_instant(now_ms);
        let age = now - clock.record_read(to_instant(now_ms - 20), now, &[0; 5000]);
        assert!(now_ms > 69_000 || age >= Duration::from_secs(59));
        assert!(now_ms < 71_000 || age.is_zero());
    }
}

#[test]
fn random_bytes_are_not_taken_for_a_transport_stream() {
    let (mut reader, mut rng) = (
        transport_stream::ClockReader::default(),
        fastrand::Rng::with_seed(1),
    );
    for _ in 0..20_000 {
        let mut bytes = vec![0; rng.usize(..1000)];
        rng.fill(&mut bytes);
        assert_eq!(reader.read_clock(&bytes), None);
    }
}

#[test]
fn frames_that_waited_before_the_first_was_read_are_dated_before_the_wait() {
    let mut clock = MediaClock::with_reference(to_instant(0), Duration::ZERO);
    for media_ms in (0..10_000).step_by(200) {
        let captured_at = clock.record_frame(create_frame(to_instant(10_000), media_ms), false);
        assert_eq!(captured_at, to_instant(media_ms));
    }
}

#[test]
fn consecutive_pauses_add_up_and_are_forgotten_once_the_reader_has_run_for_a_second() {
    let mut pauses = PauseTracker::new(to_instant(0));
    for (poll_ms, expected_ms) in [
        (100, 0),
        (20_100, 20_000),
        (20_200, 20_000),
        (25_100, 25_000),
        (25_600, 25_000),
        (26_100, 25_000),
        (26_200, 0),
    ] {
        pauses.record_poll(to_instant(poll_ms));
        let duration = pauses.measure_wait(to_instant(poll_ms));
        assert_eq!(duration.as_millis(), expected_ms, "poll_ms {poll_ms}");
    }
    // A chunk that was read just after the pause may wait for its transcoder.
    assert_eq!(pauses.measure_wait(to_instant(25_200)).as_millis(), 25_000);
}

#[test]
fn a_backlog_that_shrinks_slightly_slower_than_with_ffmpeg_never_looks_live() {
    check_encoders(true, 0.8, Some(1.04), 1000);
    check_encoders(false, 0.0, Some(1.045), 11_000);
}

#[test]
fn a_short_stop_of_a_slow_catch_up_is_no_steady_delay() {
    let mut clock = MediaClock::with_reference(to_instant(0), Duration::ZERO);
    for media_ms in (0..60_000).step_by(40) {
        let now = to_instant(15_000 + media_ms * 100 / 105 + media_ms / 7000 * 80);
        let age = now - clock.record_frame(create_frame(now, media_ms), false);
        assert!(age > Duration::from_secs(10), "{age:?} at {media_ms} ms");
    }
}

/// Returns 60 s of video and audio in the format of `options`, at a bitrate that falls after 10 s.
fn encode_container(options: &str) -> Vec<u8> {
    let arguments = format!(
        "-v error -f lavfi -i testsrc2=s=64x64:r=25,noise=alls=40:allf=t:enable='lt(t,10)' -f lavfi -i sine=r=8000 \
         -t 60 -c:v libx264 -preset ultrafast -g 25 -c:a aac {options} -"
    );
    let output = std::process::Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .output();
    output.unwrap().stdout
}

const CONTAINER_OPTIONS: [&str; 4] = [
    "-f flv",
    "-f matroska",
    "-f mp4 -movflags frag_keyframe+empty_moov",
    "-f mp4 -movflags cmaf -frag_duration 200000",
];

#[test]
fn a_lower_bitrate_hides_no_slow_catch_up_in_a_container_with_timestamps() {
    for options in CONTAINER_OPTIONS {
        let mut reader = container::ContainerClock::default();
        let mut clock = ByteStreamClock::new(to_instant(0));
        let (mut unsent, mut now, mut capture_ms) = (Vec::new(), to_instant(0), 0);
        for bytes in encode_container(options).chunks(7) {
            unsent.extend_from_slice(bytes);
            let Some(media_time) = reader.read_clock(bytes) else {
                continue;
            };
            capture_ms = media_time.as_millis() as u64;
            let read_ms = if capture_ms < 10_000 {
                capture_ms
            } else {
                11_000 + capture_ms * 9 / 10
            };
            while to_instant(read_ms) - now < Duration::from_secs(5)
                && now + POLL_INTERVAL < to_instant(read_ms)
            {
                clock.record_read(now, now + POLL_INTERVAL, &[]);
                now += POLL_INTERVAL;
            }
            let started_at = std::mem::replace(&mut now, to_instant(read_ms));
            let age = now - clock.record_read(started_at, now, &std::mem::take(&mut unsent));
            assert_eq!(
                age.as_secs() >= 5,
                capture_ms >= 10_000,
                "{options}: {age:?} at {capture_ms} ms"
            );
        }
        assert!(
            (58_900..60_200).contains(&capture_ms),
            "{options}: {capture_ms} ms"
        );
    }
}

#[test]
fn a_damaged_container_dates_no_input_after_its_read() {
    let mut rng = fastrand::Rng::with_seed(1);
    for original in CONTAINER_OPTIONS.map(encode_container) {
        for _ in 0..300 {
            let mut bytes = original.clone();
            for _ in 0..8 {
                bytes[rng.usize(..2000)] = rng.choice([0, 1, 0x80, 0xff]).unwrap();
            }
            let mut clock = ByteStreamClock::new(to_instant(0));
            for (now, chunk) in (0..).step_by(50).map(to_instant).zip(bytes.chunks(9999)) {
                assert!(clock.record_read(now, now, chunk) <= now);
            }
        }
    }
}

#[test]
fn the_time_of_an_flv_stream_continues_after_its_timestamps_wrap() {
    // ffmpeg writes 31 bits of a timestamp.
    for mask in [u32::MAX >> 1, u32::MAX] {
        let mut clock = container::ContainerClock::default();
        clock.read_clock(b"FLV\x01\x05\0\0\0\x09\0\0\0\0");
        for time_ms in (0..100 * 86_400_000_u64).step_by(3_600_000) {
            let timestamp = (time_ms as u32 & mask).rotate_left(8).to_be_bytes();
            let tag = [&[9, 0, 0, 0][..], &timestamp, &[0; 7]].concat();
            assert_eq!(clock.read_clock(&tag), Some(Duration::from_millis(time_ms)));
        }
    }
}

#[test]
fn a_backlog_behind_a_link_without_spare_capacity_never_looks_live() {
    for rate_permille in [990, 998, 1000, 1005, 1020, 1030] {
        let mut clock = MediaClock::with_reference(to_instant(0), Duration::ZERO);
        for media_ms in (0..200_000).step_by(40) {
            let frame = Arrival {
                is_paced: false,
                ..create_frame(
                    to_instant(10_000 + media_ms * 1000 / rate_permille),
                    media_ms,
                )
            };
            assert_eq!(clock.record_frame(frame, false), to_instant(media_ms));
        }
    }
}

#[test]
fn a_slow_clock_ages_no_frame_even_if_none_is_paced() {
    let mut clock = MediaClock::default();
    for media_ms in (0..36_000_000).step_by(50) {
        let frame = Arrival {
            is_paced: false,
            ..create_frame(to_instant(media_ms + media_ms / 1100), media_ms)
        };
        assert!(frame.instant - clock.record_frame(frame, false) < Duration::from_millis(10));
    }
}

#[test]
fn only_a_source_that_keeps_to_real_time_by_itself_is_live() {
    for (speed, is_blocking, expected) in [(1, false, true), (2, false, false), (1, true, false)] {
        let mut detector = PaceDetector::default();
        // The first 5 s arrive at once, as after an encoder's probe of its input.
        let frames = (0..8000_u64).step_by(50).map(|media_ms| {
            create_frame(to_instant(media_ms.saturating_sub(5000) / speed), media_ms)
        });
        let verdicts =
            Vec::from_iter(frames.map(|frame| detector.record_frame(frame, is_blocking)));
        assert_eq!(
            [verdicts[100], verdicts[159]],
            [false, expected],
            "speed {speed}"
        );
    }
}

#[test]
fn a_file_that_stalls_or_is_slightly_faster_than_real_time_is_never_live() {
    let arrivals: [fn(u64) -> u64; 4] = [
        |media_ms| 4000 * u64::from(media_ms >= 2000),
        |media_ms| media_ms * 4 / 5,
        |media_ms| media_ms * 10 / 11,
        |media_ms| media_ms.saturating_sub(20_000),
    ];
    for (index, compute_arrival_ms) in arrivals.into_iter().enumerate() {
        let mut detector = PaceDetector::default();
        for media_ms in (0..30_000).step_by(50) {
            let frame = create_frame(to_instant(compute_arrival_ms(media_ms)), media_ms);
            assert!(
                !detector.record_frame(frame, false),
                "source {index} at {media_ms} ms"
            );
        }
    }
}

/// A waiting publisher discards what is live. See `journal/bug-waiting-publisher-discards-paced-file.md`.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_file_at_nearly_real_time_is_taken_for_live_input() {
    let mut detector = PaceDetector::default();
    for media_ms in (0..30_000).step_by(50) {
        let frame = create_frame(to_instant(media_ms * 20 / 21), media_ms);
        assert!(!detector.record_frame(frame, false), "known issue");
    }
}
