//! Random sources with pauses, losses, wraps, clock resets and joins. Frames that the source timed together must
//! be published together. `GUST_SEED_COUNT` sets the number of sources, from `GUST_FIRST_SEED` on.

use std::time::{Duration, Instant};

use fastrand::Rng;
use gust_media::transmux::TrackKind::{Audio, Video};
use gust_media::transmux::{Frame, TrackKind, Transmuxer, parse_tag};
use mp4_atom::{Any, Decode};

use crate::support::*;

const DEFAULT_SEED_COUNT: u64 = 300;
/// AAC at 32 kHz, so that both tracks have whole milliseconds.
const AUDIO_STEP_MS: i64 = 32;
/// Audio stays contiguous while it is within 60 ms of its timestamps, and a reset may overlap a frame.
const MAX_SKEW_MS: i64 = 105;

#[derive(Clone, Copy, Debug)]
struct SourceFrame {
    kind: TrackKind,
    /// The frames of one section share a clock.
    section_index: usize,
    /// Of the capture, and of the arrival from a live source.
    time_ms: i64,
    arrival_ms: i64,
    timestamp_ms: u32,
    is_join: bool,
}

/// Returns the frames of consecutive sections in the order of their arrival. They are either the files of a
/// playlist, or one stream whose clock is reset between them.
fn generate_source(rng: &mut Rng) -> Vec<SourceFrame> {
    let is_playlist = rng.bool();
    let is_signalled = is_playlist && rng.bool();
    let (mut frames, mut start_ms, mut base_ms) = (Vec::<SourceFrame>::new(), 0, rng.u32(..));
    // One track may be sent later than the other.
    let (late_kind, lag_ms) = (
        [Audio, Video][rng.usize(..2)],
        rng.choice([0, 0, 300, 700, 4000]).unwrap(),
    );
    let lag_ms = if is_playlist { lag_ms.min(700) } else { lag_ms };
    let video_step_ms = rng.choice([17, 33, 40, 100, 500]).unwrap();
    let mut has_lacked_track = false;
    for section_index in 0..rng.usize(1..=5) {
        let is_short = is_signalled && rng.u8(..4) == 0;
        let duration_ms = if is_short {
            rng.i64(600..3000)
        } else {
            rng.i64(8000..30_000)
        };
        let end_ms = base_ms;
        base_ms = match (rng.u8(..4), is_playlist) {
            (0, _) => rng.u32(..),
            // Without a signal, a track that returns near its last timestamp looks like one that was held back.
            _ if has_lacked_track && !is_signalled => rng.u32(..),
            (1, _) => 0_u32.wrapping_sub(rng.u32(..20_000)),
            (_, true) => rng.choice([0, 1400]).unwrap(),
            (_, false) => base_ms.wrapping_add_signed(rng.i32(-20_000..20_000)),
        };
        // Without a signal, a step back by under a second is jitter, which each track makes up gradually.
        if !is_signalled && end_ms.wrapping_sub(base_ms) < 2000 {
            base_ms = end_ms;
        }
        let absent_kind = (is_playlist && rng.u8(..3) == 0).then(|| [Audio, Video][rng.usize(..2)]);
        has_lacked_track |= absent_kind.is_some();
        let mut draw_pause = || {
            let from_ms = rng.i64(2500..(duration_ms - 5000).max(2501));
            let end_ms = (from_ms + rng.i64(100..16_000)).min(duration_ms - 2500);
            if rng.bool() && from_ms < end_ms {
                from_ms..end_ms
            } else {
                0..0
            }
        };
        let (loss, pauses) = (draw_pause(), [draw_pause(), draw_pause()]);
        let first_index = frames.len();
        for (kind, step_ms) in [(Audio, AUDIO_STEP_MS), (Video, video_step_ms)] {
            if absent_kind == Some(kind) {
                continue;
            }
            let margins_ms = [(); 2].map(|()| i64::from(is_playlist) * rng.i64(0..=250));
            let pause = &pauses[kind as usize];
            // The encoder holds its last frames through a pause.
            let held = pause.start - step_ms * rng.i64(0..=3)..pause.start;
            let times_ms = (margins_ms[0]..duration_ms - margins_ms[1]).step_by(step_ms as usize);
            for time_ms in times_ms.filter(|ms| !pause.contains(ms) && !loss.contains(ms)) {
                let sent_ms = if held.contains(&time_ms) {
                    pause.end
                } else {
                    time_ms
                };
                frames.push(SourceFrame {
                    kind,
                    section_index,
                    time_ms: start_ms + time_ms,
                    arrival_ms: start_ms + sent_ms + lag_ms * i64::from(kind == late_kind),
                    timestamp_ms: base_ms.wrapping_add(time_ms as u32),
                    is_join: false,
                });
            }
        }
        frames[first_index..].sort_by_key(|frame| frame.arrival_ms);
        frames[first_index].is_join = is_signalled;
        base_ms = base_ms.wrapping_add(duration_ms as u32);
        start_ms += duration_ms + lag_ms * i64::from(is_playlist);
    }
    frames.sort_by_key(|frame| frame.arrival_ms);
    frames
}

/// Shifts the timestamps of one track for a moment, for seconds, or in the last section to its end. Both tracks
/// arrive without a pause or reset around each step.
fn add_excursion(frames: &mut [SourceFrame], rng: &mut Rng) {
    let first = frames[rng.usize(..frames.len())];
    let durations_ms = [1, rng.i64(1..1000), rng.i64(1000..8000), 1 << 40];
    let end_ms = first.time_ms + rng.choice(durations_ms).unwrap();
    let last = frames.iter().max_by_key(|frame| frame.time_ms).unwrap();
    let is_permanent = end_ms > last.time_ms && first.section_index == last.section_index;
    let lag_ms = frames.iter().map(|frame| frame.arrival_ms - frame.time_ms);
    let lag_ms = lag_ms.filter(|&lag_ms| [300, 700, 4000].contains(&lag_ms));
    let lag_ms = lag_ms.max().unwrap_or(0);
    let is_steady = |time_ms: i64| {
        let range_ms = time_ms - 4000 - lag_ms..time_ms + 2000 + lag_ms;
        [Audio, Video].into_iter().all(|kind| {
            let track = frames.iter().filter(|frame| {
                (frame.kind, frame.section_index) == (kind, first.section_index)
                    && range_ms.contains(&frame.time_ms)
            });
            let mut times_ms = Vec::from_iter(track.map(|frame| frame.time_ms));
            times_ms.insert(0, range_ms.start);
            times_ms.push(range_ms.end);
            times_ms.is_sorted_by(|earlier_ms, later_ms| later_ms - earlier_ms <= 500)
        })
    };
    if !is_steady(first.time_ms) || !(is_permanent || is_steady(end_ms)) {
        return;
    }
    // A smaller step is jitter, or at two pictures a second a pause.
    let max_step_ms = rng.choice([7000, 70_000, 4_000_000]).unwrap();
    let step_ms = match rng.bool() {
        true => rng.i32(1600..max_step_ms),
        false => -rng.i32(1600..max_step_ms),
    };
    for frame in frames {
        if frame.kind == first.kind && (first.time_ms..end_ms).contains(&frame.time_ms) {
            frame.timestamp_ms = frame.timestamp_ms.wrapping_add_signed(step_ms);
        }
    }
}

/// Returns the decode times of the published frames, by [`TrackKind`]. `samples` are a configuration and a frame of
/// each track.
fn transmux_source(
    frames: &[SourceFrame],
    samples: &[Vec<Frame>; 2],
    is_live: bool,
) -> [Vec<i64>; 2] {
    let (mut transmuxer, start) = (Transmuxer::new(FRAGMENT_DURATION), Instant::now());
    transmuxer.declare_shared_clock();
    for track in samples {
        transmuxer.push_frame(track[0].clone(), start).unwrap();
    }
    for frame in frames {
        let now = start + Duration::from_millis(frame.arrival_ms as u64) * u32::from(is_live);
        transmuxer.handle_timeout(now);
        if frame.is_join {
            transmuxer.declare_join().unwrap();
        }
        let sample = Frame {
            timestamp_ms: frame.timestamp_ms,
            ..samples[frame.kind as usize][1].clone()
        };
        transmuxer.push_frame(sample, now).unwrap();
    }
    transmuxer.flush();
    let mut times_ms = [Vec::new(), Vec::new()];
    while let Some(chunk) = transmuxer.poll_chunk() {
        let Ok(Any::Moof(fragment)) = Any::decode(&mut &chunk.data[..]) else {
            panic!("a chunk starts with its moof box");
        };
        for track in fragment.traf {
            let (kind, ticks_per_ms) = [(Video, 1), (Audio, 32)][track.tfhd.track_id as usize - 1];
            let mut ticks = track.tfdt.unwrap().base_media_decode_time as i64;
            for entry in track.trun.iter().flat_map(|run| &run.samples) {
                times_ms[kind as usize].push(ticks / ticks_per_ms);
                ticks +=
                    i64::from((entry.duration.or(track.tfhd.default_sample_duration)).unwrap());
            }
        }
    }
    times_ms
}

/// Returns the first pair of frames of one section that were captured together, and are published apart.
fn find_skew(frames: &[SourceFrame], times_ms: &[Vec<i64>; 2]) -> Option<String> {
    let [audio, video] = [Audio, Video].map(|kind| {
        let track = Vec::from_iter(frames.iter().filter(|frame| frame.kind == kind));
        assert_eq!(track.len(), times_ms[kind as usize].len(), "{kind:?}");
        Vec::from_iter(track.into_iter().zip(&times_ms[kind as usize]))
    });
    video.iter().find_map(|&(picture, picture_ms)| {
        let index = audio.partition_point(|(sound, _)| sound.time_ms < picture.time_ms);
        let &(sound, sound_ms) = audio.get(index)?;
        let skew_ms = (picture_ms - picture.time_ms) - (sound_ms - sound.time_ms);
        let is_simultaneous = sound.section_index == picture.section_index
            && sound.time_ms < picture.time_ms + AUDIO_STEP_MS;
        (is_simultaneous && skew_ms.abs() > MAX_SKEW_MS)
            .then(|| format!("{skew_ms} ms at time_ms {}", picture.time_ms))
    })
}

/// Describes the first skew of each source with one of `seeds`, after `edit_source`.
fn list_failures(
    seeds: impl Iterator<Item = u64>,
    edit_source: fn(&mut [SourceFrame], &mut Rng),
) -> Vec<String> {
    let tags = read_tags(&encode_clip("-t 0.2 -s 16x16 -g 1 -bf 0 -ar 32000 -b:a 8k"));
    let samples = [Audio, Video].map(|kind| {
        let track = tags.iter().filter(|tag| tag.kind == kind);
        let mut frames = Vec::from_iter(track.flat_map(|tag| parse_tag(tag).unwrap()));
        frames.remove(1);
        frames
    });
    Vec::from_iter(seeds.filter_map(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (mut frames, is_live) = (generate_source(&mut rng), rng.bool());
        edit_source(&mut frames, &mut rng);
        let skew = find_skew(&frames, &transmux_source(&frames, &samples, is_live))?;
        Some(format!("seed {seed}, live {is_live}: {skew}"))
    }))
}

fn list_seeds() -> std::ops::Range<u64> {
    let read_variable = |name| {
        std::env::var(name)
            .ok()
            .map(|text| text.parse::<u64>().unwrap())
    };
    let first_seed = read_variable("GUST_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("GUST_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    first_seed..first_seed + seed_count
}

#[test]
fn the_offset_between_the_tracks_survives_pauses_losses_wraps_and_joins() {
    let failures = list_failures(list_seeds(), |_, _| {});
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_offset_between_the_tracks_survives_a_step_of_one_track() {
    let failures = list_failures(list_seeds(), add_excursion);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// In the first source, a track that is sent 4 s late ends a pause just before a reset. In the others, the timestamps
/// of the next file continue one track by chance, and overlap the other.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_timestamps_that_suit_two_clocks_shift_a_track_for_a_moment() {
    let failures = list_failures([500_105, 506_766, 507_263].into_iter(), |_, _| {});
    assert!(failures.is_empty(), "known issue: {failures:?}");
}

/// These failed once. The first starts a track in a joined stream. In the others, a pause looks like a step.
#[test]
fn a_pause_before_the_lag_is_known_and_a_track_that_a_join_adds_stay_in_sync() {
    let seeds = [
        506_385, 3292, 4086, 500_649, 504_531, 700_261, 700_745, 705_826, 706_401, 707_444,
    ];
    assert_eq!(list_failures(seeds.into_iter(), |_, _| {}), [""; 0]);
}

/// Without a signal, each track takes the step for jitter, and makes it up at its own rate.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_small_step_back_of_both_tracks_shifts_them_for_a_moment() {
    let failures = list_failures(0..100, |frames, rng| {
        let (start_ms, step_ms) = (frames[frames.len() / 2].time_ms, rng.u32(100..1000));
        for frame in frames.iter_mut().filter(|frame| frame.time_ms >= start_ms) {
            frame.timestamp_ms = frame.timestamp_ms.wrapping_sub(step_ms);
        }
    });
    assert!(failures.is_empty(), "known issue: {failures:?}");
}
