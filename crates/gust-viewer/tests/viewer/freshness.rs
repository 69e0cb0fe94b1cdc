//! `Live` under delayed feeds, withheld proofs and wrong clocks.

use gust_log::fixtures::create_session_key;
use gust_log::{
    FreshnessStatement, Link, LogWriter, PartDraft, PartFlags, Payload, Position, Rejection,
    SessionKey,
};
use gust_viewer::{Playback, ViewerEvent, ViewerState, ViewerWarning};
use gust_wire::{LiveMessage, Message};

use crate::handover::sign_proofs_with_identity;
use crate::harness::{BASE, Harness, JOIN_MS, create_key, create_parts, get_identity};
use crate::relay::Filter;

/// The viewer's clock error at the join, and its step in mid-session.
const CLOCK_CASES: [(i64, i64); 8] = [
    (0, 0),
    (-30_000, 0),
    (30_000, 0),
    (-6000, 0),
    (0, -30_000),
    (0, 30_000),
    (0, -6000),
    (30_000, -36_000),
];

/// Runs for `duration_ms`, and checks on the true clock that `Live` implies a lag of at most 5 s.
#[track_caller]
fn run_checking_lag(harness: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        harness.run_for(50);
        if harness.viewer.state() == ViewerState::Live {
            let capture_time_ms = harness
                .list_plays()
                .last()
                .unwrap()
                .1
                .part
                .header
                .capture_time_ms;
            assert!(harness.get_true_time_ms() - capture_time_ms <= 5000);
        }
    }
}

#[test]
fn feed_delayed_by_six_seconds_is_live_only_with_an_honest_relay() {
    for playback in [Playback::Lossless, Playback::Paced] {
        for (error_ms, step_ms) in CLOCK_CASES {
            for delayed_count in [0, 4, 5] {
                let mut harness = Harness::new(5, |config| config.playback = playback);
                harness.clock_error_ms = error_ms;
                for relay in &mut harness.relays[..delayed_count] {
                    relay.feed_delay_ms = 6000;
                }
                let expected = if delayed_count == 5 {
                    ViewerState::Stalled
                } else {
                    ViewerState::Live
                };
                let case = format!(
                    "{playback:?}, error {error_ms}, step {step_ms}, {delayed_count} delayed"
                );
                harness.watch_for(5000);
                assert_eq!(harness.viewer.state(), expected, "{case}");
                harness.clock_error_ms += step_ms;
                run_checking_lag(&mut harness, 2000);
                assert_eq!(harness.viewer.state(), expected, "{case}");
                assert_eq!(
                    harness.has_state(ViewerState::Live),
                    delayed_count < 5,
                    "{case}"
                );
            }
        }
    }
}

#[test]
fn growing_delay_ends_live_even_if_the_clock_is_slowed_to_match() {
    let mut harness = Harness::start_live(|_| {});
    for _ in 0..140 {
        harness
            .relays
            .iter_mut()
            .for_each(|relay| relay.feed_delay_ms += 50);
        harness.clock_error_ms -= 50;
        run_checking_lag(&mut harness, 100);
    }
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn suspend_that_the_monotonic_clock_missed_ends_live() {
    let mut harness = Harness::start_live(|_| {});
    harness.elapsed_ms += 20_000;
    harness.suspended_ms = 20_000;
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = 20_000);
    harness.run_for(200);
    run_checking_lag(&mut harness, 3000);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn media_without_a_proof_plays_but_is_stalled_within_five_seconds() {
    for withholding_count in [4, 5] {
        let mut harness = Harness::new(5, |_| {});
        for relay in &mut harness.relays[..withholding_count] {
            relay.filter = Some(Box::new(|message| match message {
                Message::Live(LiveMessage::Freshness { .. }) => Vec::new(),
                message => vec![(0, message)],
            }));
        }
        harness.relays[4].referrals = Some(Vec::new());
        harness.watch_for(5000);
        assert!(harness.list_plays()[0].0 < JOIN_MS + 500);
        let expected = if withholding_count == 5 {
            ViewerState::Stalled
        } else {
            ViewerState::Live
        };
        assert_eq!(harness.viewer.state(), expected);
    }
}

#[test]
fn frame_before_a_buffered_encoder_stall_keeps_ageing() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
    let parts = harness.relays[0].parts.clone();
    let (mut writer, key) = (
        LogWriter::new(parts[0].header.broadcast, None),
        create_key(1),
    );
    // The last keyframe is at second 18, and capture stops from second 25 to second 28.
    let drafts = parts.iter().map(|part| {
        let second = part.header.position.sequence - BASE;
        PartDraft {
            payload: gust_log::Payload::new(vec![0]),
            flags: PartFlags {
                is_keyframe: part.header.flags.is_keyframe && second <= 18,
                ..part.header.flags
            },
            capture_time_ms: part.header.capture_time_ms + if second >= 25 { 3000 } else { 0 },
            ..PartDraft::default()
        }
    });
    let parts: Vec<_> = drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect();
    harness.set_parts(&parts);
    harness.watch_for(4000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(5800);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    harness.run_for(1000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn backlog_that_is_read_slowly_is_not_live_and_keeps_ageing() {
    let mut harness = Harness::start_live(|_| {});
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(10_000);
    for _ in 0..10 {
        harness.viewer.set_paused(harness.now(), false);
        assert_eq!(harness.viewer.state(), ViewerState::Stalled);
        let Some(ViewerEvent::Play(play)) = harness.viewer.poll_event() else {
            panic!("expected a part")
        };
        assert!(play.lag_ms >= harness.get_true_time_ms() - play.part.header.capture_time_ms);
        harness.viewer.set_paused(harness.now(), true);
        harness.run_for(500);
    }
}

#[test]
fn lag_is_judged_at_the_reported_frame() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Reported);
    harness.watch_for(1000);
    assert_eq!(harness.viewer.state(), ViewerState::Starting);
    harness
        .viewer
        .handle_displayed(harness.now(), (BASE + 21) * 1000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(4500);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn clock_beyond_the_tolerance_is_reported() {
    for (error_ms, rejection) in [
        (3_600_000, Rejection::Expired),
        (-3_600_000, Rejection::FutureSequence),
    ] {
        let mut harness = Harness::new(5, |_| {});
        harness.clock_error_ms = error_ms;
        harness.watch_for(8000);
        assert_eq!(harness.list_plays(), []);
        assert!(harness.has_rejection(rejection));
        let warnings = harness.events.iter().filter(|(_, event)| {
            matches!(
                event,
                ViewerEvent::Warning(ViewerWarning::ClockOffset { .. })
            )
        });
        assert_eq!(warnings.count(), 1);
    }
}

#[test]
fn live_does_not_overtake_an_unread_gap() {
    let mut harness = Harness::new(5, |_| {});
    harness.set_parts(&[create_parts(1, 0..=22, 0), create_parts(2, 30..=60, 0)].concat());
    harness.watch_for(9000);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    // The output ends 7 s before the next broadcast, whose gap and first parts stay unread.
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(1500);
    harness.viewer.set_paused(harness.now(), false);
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(1000);
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);

    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(100);
    assert_eq!(harness.list_gaps().len(), 1);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn live_does_not_overtake_the_media_behind_a_gap_and_empty_parts() {
    let mut harness = Harness::new(5, |_| {});
    harness.set_parts(&create_parts(1, 0..=22, 0));
    let first = create_parts(2, 30..=30, 0).remove(0);
    let (mut writer, key) = (LogWriter::new(first.header.broadcast, None), create_key(2));
    let parts = (30_000..40_000).step_by(200).map(|time_ms| {
        let draft = PartDraft {
            flags: PartFlags {
                is_keyframe: time_ms == 30_400,
                is_last: time_ms % 1000 == 800,
                ..Default::default()
            },
            capture_time_ms: BASE * 1000 + time_ms,
            payload: Payload::new(vec![0; usize::from(time_ms >= 30_400)]),
            init: Some(Payload::new(vec![0])),
        };
        writer.append_part(&key, draft).unwrap()
    });
    harness.set_parts(&[harness.relays[0].parts.clone(), parts.collect()].concat());
    harness.watch_for(9000);
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(2500);
    harness.viewer.set_paused(harness.now(), false);
    let mut events = std::iter::from_fn(|| harness.viewer.poll_event());
    assert!(events.any(|event| matches!(event, ViewerEvent::Gap(_))));
    assert!(
        events
            .any(|event| matches!(event, ViewerEvent::Play(play) if play.part.payload.is_empty()))
    );
    // The reader blocks here.
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(500);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
}

#[test]
fn unread_media_after_empty_parts_neither_begins_nor_prolongs_live() {
    // The encoder stalls at 33 s. The viewer is still live when the shorter stall ends.
    for resumed_ms in [36_000, 40_000] {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Streamed);
        harness.set_drafts((10_000..50_000).step_by(200).map(|time_ms| {
            let has_media = !(33_000..resumed_ms).contains(&time_ms);
            PartDraft {
                flags: PartFlags {
                    is_keyframe: has_media && time_ms % 1000 == 0,
                    is_last: time_ms % 1000 == 800,
                    ..Default::default()
                },
                capture_time_ms: BASE * 1000 + time_ms,
                payload: Payload::new(vec![0; usize::from(has_media)]),
                init: Some(Payload::new(vec![0])),
            }
        }));
        harness.watch_for(BASE * 1000 + resumed_ms - harness.get_true_time_ms());
        assert!(harness.has_state(ViewerState::Live));
        harness.viewer.set_paused(harness.now(), true);
        harness.run_for(500);
        // This releases the new media, which nobody reads.
        harness.viewer.set_paused(harness.now(), false);
        harness.viewer.set_paused(harness.now(), true);
        harness.run_for(1300);
        assert_eq!(harness.viewer.state(), ViewerState::Stalled, "{resumed_ms}");

        harness.viewer.set_paused(harness.now(), false);
        harness.run_for(100);
        assert_eq!(harness.viewer.state(), ViewerState::Live, "{resumed_ms}");
    }
}

/// Signs each freshness statement again with `leaked`, 15 s earlier.
fn backdate_statements(leaked: SessionKey) -> Option<Filter> {
    Some(Box::new(move |message| match message {
        Message::Live(LiveMessage::Freshness {
            nonce,
            path,
            statement,
        }) => {
            let position = Position::new(leaked.delegation.first_sequence, 0);
            let statement = leaked.sign_record(FreshnessStatement {
                delegation_hash: leaked.delegation.hash(),
                time_ms: statement.time_ms - 15_000,
                head: Link {
                    position,
                    hash: nonce,
                },
                ..statement.content().clone()
            });
            vec![(
                0,
                LiveMessage::Freshness {
                    nonce,
                    path,
                    statement,
                }
                .into(),
            )]
        }
        message => vec![(0, message)],
    }))
}

/// Returns an unused key, one that expired 20 s before the join, and the one that is playing.
fn list_leaked_keys() -> [SessionKey; 3] {
    [
        create_key(0),
        create_session_key(&get_identity(), 0, BASE - 600..=BASE),
        create_key(1),
    ]
}

#[test]
fn backdated_statement_does_not_stop_the_real_stream() {
    for has_identity_key in [false, true] {
        for (leaked, liar) in list_leaked_keys()
            .into_iter()
            .flat_map(|key| [(key.clone(), 0), (key, 1)])
        {
            let mut harness = Harness::new(5, |_| {});
            if has_identity_key {
                sign_proofs_with_identity(&mut harness);
            }
            harness.relays[liar].filter = backdate_statements(leaked);
            harness.watch_for(2000);
            run_checking_lag(&mut harness, 65_000);
            crate::delivery::assert_uninterrupted(&harness);
            assert!(!harness.has_rejection(Rejection::FutureSequence));
        }
    }
}

#[test]
fn backdated_statement_does_not_make_a_late_feed_live() {
    for (index, leaked) in list_leaked_keys().into_iter().enumerate() {
        let is_playing = index == 2;
        let mut harness = Harness::new(5, |_| {});
        for relay in &mut harness.relays {
            relay.feed_delay_ms = 15_000;
        }
        harness.relays[0].filter = backdate_statements(leaked);
        // Only an honest relay exposes the playing key of a publisher without the identity key.
        if is_playing {
            harness.relays[4].feed_delay_ms = 0;
        }
        harness.watch_for(0);
        run_checking_lag(&mut harness, 10_000);
        assert_eq!(harness.has_state(ViewerState::Live), is_playing);
    }
}

#[test]
fn step_of_the_wall_clock_does_not_stall_a_session() {
    for step_ms in [-120_000, 900_000, -10_000_000, 10_000_000] {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
        sign_proofs_with_identity(&mut harness);
        harness.watch_for(3000);
        harness.clock_error_ms = step_ms;
        harness.run_for(100);
        for _ in 0..62 {
            assert_eq!(
                harness.viewer.state(),
                ViewerState::Live,
                "step_ms {step_ms}"
            );
            run_checking_lag(&mut harness, 1000);
        }
        assert_eq!(harness.list_gaps(), []);
    }
}
