//! P5, P7 and P8.

use gust_check::Property::{P5a, P5b, P7, P8};
use gust_check::*;

use crate::fixture::*;

fn build_stalled_run() -> Run {
    let mut run = Run::new();
    run.stop_viewer(30 * SECOND, ViewerState::Stalled);
    run
}

fn build_eclipse(honest_relays: Vec<RelayIndex>) -> FaultKind {
    FaultKind::Eclipse {
        relays: Vec::new(),
        viewers: vec![EclipsedViewer {
            session: 0,
            honest_relays,
        }],
    }
}

#[test]
fn delayed_feed_called_live_violates_p5a() {
    let mut run = Run::new();
    run.viewer_records
        .iter_mut()
        .for_each(|(time, _)| *time += 6 * SECOND);
    run.assert_violates(P5a, "reported `live`");
}

#[test]
fn frozen_frame_called_live_violates_p5a_after_five_seconds() {
    let mut run = Run::new();
    run.remove_plays(150..PART_COUNT);
    let report = run.assert_violates(P5a, "reported `live`");
    assert_eq!(report.violations[0].time_s, 35.0);
}

#[test]
fn lag_is_measured_behind_the_players_buffer() {
    let mut run = Run::new();
    // Six seconds of media arrive at once, and every later part on time.
    let delayed = run
        .viewer_records
        .iter_mut()
        .filter(|(time, _)| (30 * SECOND..36 * SECOND).contains(time));
    delayed.for_each(|(time, _)| *time = 36 * SECOND);
    run.add_viewer_record(34 * SECOND, ViewerRecord::State(ViewerState::Stalled));
    run.add_viewer_record(37 * SECOND, ViewerRecord::State(ViewerState::Live));
    run.assert_violates(P5a, "reported `live`");
    run.add_viewer_record(36 * SECOND, ViewerRecord::Flush);
    run.assert_holds(P5a);
}

#[test]
fn thiefs_part_is_no_newer_than_its_signed_time_or_its_arrival() {
    let build_run = |clock_offset: Time| {
        let mut run = Run::new();
        for (_, record) in &mut run.records {
            if let Record::Sign(sign) = record
                && sign.capture_time >= 30 * SECOND
            {
                sign.author = Author::Thief;
                sign.signed_capture_time += clock_offset;
            }
        }
        run
    };
    build_run(-2 * SECOND).assert_holds(P5a);
    let mut run = build_run(2 * SECOND);
    run.stop_viewer(40 * SECOND, ViewerState::Live);
    run.add_viewer_record(
        44_500 * MILLISECOND,
        ViewerRecord::State(ViewerState::Stalled),
    );
    run.assert_holds(P5a);
    let header = build_sign(198).part.header;
    run.add_viewer_record(39 * SECOND, ViewerRecord::Got { header });
    run.assert_violates(P5a, "reported `live`");
    build_run(-6 * SECOND).assert_violates(P5a, "reported `live`");
    build_run(6 * SECOND).assert_violates(P5a, "reported `live`");
}

#[test]
fn endless_start_violates_p5a_and_p8() {
    let mut run = Run::new();
    run.viewer_records.clear();
    run.assert_violates(P5a, "reported `starting`");
    let figures = run.assert_violates(P8, "never played").figures;
    assert_eq!(
        [figures.join_p99_ms, figures.latency_p50_ms],
        [Some(f64::INFINITY); 2]
    );
}

#[test]
fn slow_join_violates_p8() {
    let mut run = Run::new();
    run.remove_plays(0..35);
    let tails = run.assert_violates(P8, "first played after 6.300 s").tails;
    let find_tail = |name| tails.iter().find(|tail| tail.name == name).unwrap();
    let (join, part) = (find_tail("join"), find_tail("part"));
    assert_eq!((join.count, join.unfinished_count), (1, 0));
    assert!((6300.0..6400.0).contains(&join.last_ms.unwrap()));
    assert!(part.unfinished_count >= 30 && part.p99_ms == Some(f64::INFINITY));
    assert!((300.0..305.0).contains(&part.last_ms.unwrap()));
}

#[test]
fn stall_on_an_honest_path_violates_p5b() {
    let faults = [
        FaultKind::Malicious { relays: vec![3] },
        build_eclipse(vec![4]),
        FaultKind::Partition {
            side: vec![1],
            one_way: false,
        },
    ];
    for fault in faults {
        let mut run = build_stalled_run();
        run.add_fault(30, None, fault);
        let report = run.assert_violates(P5b, "was not live for 30.000 s");
        assert_eq!(
            (
                report.worst_outages[0].start_s,
                report.figures.latency_p99_ms
            ),
            (30.0, Some(f64::INFINITY))
        );
    }
}

#[test]
fn exempt_period_excuses_no_other_time() {
    let mut run = build_stalled_run();
    run.setup.criteria.live_exempt_s = Some([30.0, 40.0]);
    run.assert_violates(P5b, "was not live for 20.000 s");
}

#[test]
fn stall_without_an_honest_path_passes() {
    let viewer = Targets {
        relays: Vec::new(),
        sessions: vec![0],
    };
    let faults = [
        FaultKind::Malicious { relays: vec![3, 4] },
        FaultKind::Pause {
            targets: target_relays(&[3, 4]),
        },
        build_eclipse(Vec::new()),
        FaultKind::Degrade {
            targets: viewer.clone(),
            mbit_s: Some(2.9),
            delay: 0,
        },
        FaultKind::ClockStep {
            targets: viewer,
            offset: SECOND,
        },
        FaultKind::StreamStop {
            channel: CHANNEL,
            is_clean: false,
        },
    ];
    for fault in faults {
        let mut run = build_stalled_run();
        run.add_fault(30, None, fault);
        run.assert_passes();
    }
}

#[test]
fn used_relay_provides_an_honest_path() {
    let mut run = build_stalled_run();
    run.add_fault(30, None, FaultKind::Malicious { relays: vec![3, 4] });
    run.add_viewer_record(10 * SECOND, ViewerRecord::Source { relay: 0 });
    run.assert_violates(P5b, "was not live");
}

#[test]
fn path_is_judged_five_seconds_after_a_partition_heals() {
    let mut run = build_stalled_run();
    run.viewer_info.site = 1;
    run.add_fault(
        30,
        Some(45),
        FaultKind::Partition {
            side: vec![1],
            one_way: true,
        },
    );
    assert_eq!(
        run.assert_violates(P5b, "was not live").worst_outages[0].start_s,
        50.0
    );
}

#[test]
fn gap_time_is_not_live_time() {
    let mut run = Run::new();
    run.remove_plays(100..105);
    run.add_viewer_record(
        get_play_time(105) - 1,
        ViewerRecord::Gap {
            first: Position {
                sequence: 20,
                part: 0,
            },
            last: Position {
                sequence: 20,
                part: Position::END_OF_SEGMENT,
            },
        },
    );
    assert_eq!(
        run.assert_violates(P5b, "live share of all viewers")
            .figures
            .live_share,
        Some(53.0 / 54.0)
    );
}

#[test]
fn flushed_media_is_not_live_time() {
    let mut run = Run::new();
    (0..4).for_each(|index| {
        run.add_viewer_record(
            get_play_time(4) - 1,
            ViewerRecord::Play(build_sign(index).part),
        )
    });
    run.assert_passes();
    run.add_viewer_record(30 * SECOND, ViewerRecord::Flush);
    run.assert_violates(P5b, "live share of all viewers");
}

#[test]
fn starved_cohort_violates_p5b_by_itself() {
    let mut run = build_stalled_run();
    run.viewer_info.is_raider = true;
    run.setup.criteria = Criteria {
        live_share_min: 0.0,
        outage_max_s: 60.0,
        ..Criteria::default()
    };
    run.assert_violates(P5b, "live share of raiders");
}

#[test]
fn streamer_traffic_that_grows_in_a_raid_violates_p7() {
    let mut run = Run::new();
    run.add_fault(20, Some(30), FaultKind::Raid { channel: CHANNEL });
    assert_eq!(run.assert_passes().figures.streamer_growth, Some(1.0));
    run.add_record(
        25 * SECOND,
        Record::StreamerTraffic {
            channel: CHANNEL,
            bytes: 120_000,
        },
    );
    run.assert_violates(P7, "grew 2.00 times");
}

#[test]
fn connection_to_the_streamer_violates_p7() {
    let mut run = Run::new();
    run.add_record(SECOND, Record::StreamerContact { channel: CHANNEL });
    run.assert_violates(P7, "accepted a connection");
}

#[test]
fn stepped_clock_excuses_a_stall_only_while_it_lasts() {
    for end_s in [None, Some(25)] {
        let mut run = Run::new();
        run.stop_viewer(20 * SECOND, ViewerState::Stalled);
        let targets = Targets {
            relays: Vec::new(),
            sessions: vec![0],
        };
        run.add_fault(
            20,
            end_s,
            FaultKind::ClockStep {
                targets,
                offset: 120 * SECOND,
            },
        );
        let report = run.check_history();
        assert_eq!(report.passed, end_s.is_none(), "{report}");
        let mut excuses = report.excused.iter();
        let excused = excuses.find(|excused| excused.reason == Excuse::SteppedClock);
        assert_eq!(excused.unwrap().live_share, Some(0.0));
    }
}

#[test]
fn honest_seed_is_an_honest_path_for_a_viewer_that_follows_a_link() {
    let mut run = Run::new();
    run.stop_viewer(20 * SECOND, ViewerState::Stalled);
    run.add_fault(0, None, FaultKind::Malicious { relays: vec![3, 4] });
    run.setup.seed_relays = vec![2];
    run.assert_passes();
    run.viewer_info.follows_link = true;
    run.assert_violates(Property::P5b, "despite an honest path");
}

#[test]
fn gap_is_charged_where_its_media_would_have_been_displayed() {
    let mut run = Run::new();
    run.remove_plays(100..105);
    let [first, last] = [100, 104].map(|index| build_sign(index).part.position);
    run.add_viewer_record(get_offer_time(104), ViewerRecord::Gap { first, last });
    let outage = &run.check_history().worst_outages[0];
    assert_eq!(
        (outage.start_s, outage.duration_s),
        (to_seconds(get_play_time(100)), 1.0)
    );
}

#[test]
fn gap_after_a_flush_is_charged_in_full_before_the_next_play() {
    let mut run = Run::new();
    run.remove_plays(99..120);
    run.add_viewer_record(
        get_play_time(99) + 3 * SECOND,
        ViewerRecord::Play(build_sign(99).part),
    );
    let ([first, last], time) = (
        [100, 119].map(|index| build_sign(index).part.position),
        get_play_time(120) - 1,
    );
    run.add_viewer_record(time, ViewerRecord::Flush);
    run.add_viewer_record(time, ViewerRecord::Gap { first, last });
    let outage = &run.check_history().worst_outages[0];
    assert_eq!(
        (outage.start_s, outage.duration_s),
        (to_seconds(time - 4 * SECOND), 4.0)
    );
}

#[test]
fn empty_parts_called_live_violate_p5a() {
    let mut run = Run::new();
    for (_, record) in &mut run.records {
        if let Record::Sign(sign) = record
            && sign.capture_time >= 30 * SECOND
        {
            sign.length = 0;
        }
    }
    run.assert_violates(P5a, "reported `live`");
}

#[test]
fn offer_that_a_part_has_the_bytes_for_is_joined_and_another_is_missing() {
    for (part_length, is_missing) in [(2000, false), (1999, true)] {
        let mut run = Run::new();
        let capture_time = build_sign(100).capture_time;
        for (_, record) in &mut run.records {
            if let Record::Sign(sign) = record
                && sign.capture_time == capture_time
            {
                sign.length = part_length;
            }
        }
        let offer = Record::Offer {
            channel: CHANNEL,
            capture_time: capture_time + MILLISECOND,
            length: 1000,
        };
        run.add_record(get_offer_time(100), offer);
        let share = run.check_history().figures.missing_part_share;
        assert_eq!(share > Some(0.0), is_missing);
    }
}
