//! P1 and P2.

use gust_check::Property::{P1, P2};
use gust_check::*;

use crate::fixture::*;

fn build_gap(first: i64, last: i64) -> ViewerRecord {
    ViewerRecord::Gap {
        first: build_sign(first).part.position,
        last: build_sign(last).part.position,
    }
}

#[test]
fn any_changed_field_of_a_played_part_violates_p1() {
    let changes: [fn(&mut Part); 5] = [
        |part| part.payload.0 ^= 1,
        |part| part.key += 1,
        |part| part.position.part += 1,
        |part| part.header.0 += 5000,
        |part| part.previous.0 += 5000,
    ];
    for change in changes {
        for index in [4, 100, PART_COUNT - 1] {
            let (mut run, mut part) = (Run::new(), build_sign(index).part);
            change(&mut part);
            run.replace_play(index, part);
            run.assert_violates(P1, "nobody signed");
        }
    }
}

#[test]
fn part_of_another_channel_violates_p1() {
    let (mut run, sign) = (
        Run::new(),
        Sign {
            channel: 2,
            ..build_rival(100)
        },
    );
    run.add_record(0, Record::Sign(sign));
    run.replace_play(100, sign.part);
    run.assert_violates(P1, "nobody signed for this channel");
}

#[test]
fn part_outside_its_delegation_violates_p1() {
    let mut run = Run::new();
    run.records[0].1 = Record::Delegate {
        session_key: Digest::default(),
        channel: CHANNEL,
        key: KEY,
        first_sequence: 0,
        last_sequence: 30,
        expiry_time: 31 * SECOND,
    };
    run.assert_violates(P1, "played 31.0 of key 10 that no delegation covers");
}

#[test]
fn keys_with_one_serial_have_separate_delegations() {
    let mut run = Run::new();
    let delegate_key = |session_key, last_sequence| Record::Delegate {
        session_key,
        channel: CHANNEL,
        key: KEY,
        first_sequence: 0,
        last_sequence,
        expiry_time: 100 * SECOND,
    };
    run.add_record(SECOND, delegate_key(Digest(1), 30));
    run.assert_passes();
    run.add_record(SECOND, delegate_key(Digest(2), 99));
    run.records[0].1 = delegate_key(Digest::default(), 30);
    run.assert_violates(P1, "that no delegation covers");
}

#[test]
fn live_play_of_a_thiefs_expired_key_violates_p1() {
    let (mut run, sign) = (
        Run::new(),
        Sign {
            author: Author::Thief,
            ..build_rival(100)
        },
    );
    run.records[0].1 = Record::Delegate {
        session_key: Digest::default(),
        channel: CHANNEL,
        key: KEY,
        first_sequence: 0,
        last_sequence: 99,
        expiry_time: 10 * SECOND,
    };
    run.add_record(get_offer_time(100), Record::Sign(sign));
    run.replace_play(100, sign.part);
    run.assert_violates(P1, "after the key expired");
}

#[test]
fn play_after_a_revocation_violates_p1() {
    let mut run = Run::new();
    run.add_viewer_record(20 * SECOND, ViewerRecord::Learn { floor: KEY });
    run.assert_passes();
    run.add_viewer_record(30 * SECOND, ViewerRecord::Learn { floor: KEY + 1 });
    run.assert_violates(P1, "after learning");
}

#[test]
fn revocation_forgotten_between_sessions_violates_p1() {
    let mut run = Run::new();
    let mut earlier = SessionLog::new(SessionInfo {
        session: 1,
        join_time: 0,
        ..run.viewer_info.clone()
    });
    earlier.record(MILLISECOND, ViewerRecord::Learn { floor: KEY + 1 });
    earlier.record(2 * MILLISECOND, ViewerRecord::Leave);
    run.other_sessions.push(earlier);
    run.assert_violates(P1, "after learning");
}

#[test]
fn unflushed_buffer_of_a_revoked_key_violates_p1() {
    let mut run = Run::new();
    // Starting four parts earlier leaves 800 ms in the buffer throughout.
    (0..4).for_each(|index| {
        run.add_viewer_record(
            get_play_time(4) - 1,
            ViewerRecord::Play(build_sign(index).part),
        )
    });
    run.stop_viewer(30 * SECOND, ViewerState::Revoked);
    run.add_viewer_record(30 * SECOND, ViewerRecord::Learn { floor: KEY + 1 });
    run.assert_violates(P1, "displayed a buffered part");
    run.add_viewer_record(30 * SECOND, ViewerRecord::Flush);
    run.assert_holds(P1);
}

#[test]
fn skip_violates_p2_unless_a_gap_covers_it_exactly() {
    for (gap, is_exact) in [
        (None, false),
        (Some((100, 103)), false),
        (Some((101, 104)), false),
        (Some((100, 104)), true),
    ] {
        let mut run = Run::new();
        run.remove_plays(100..105);
        if let Some((first, last)) = gap {
            run.add_viewer_record(get_play_time(105) - 1, build_gap(first, last));
        }
        if is_exact {
            run.assert_holds(P2);
        } else {
            run.assert_violates(P2, "expected");
        }
    }
}

#[test]
fn replay_violates_p2_even_after_a_flush() {
    let mut run = Run::new();
    run.add_viewer_record(30 * SECOND, ViewerRecord::Flush);
    run.add_viewer_record(30 * SECOND, ViewerRecord::Play(build_sign(147).part));
    run.assert_violates(P2, "played 29.2, expected 29.4");
}

#[test]
fn splice_of_two_forks_violates_p2() {
    let mut run = Run::new();
    run.add_record(get_offer_time(100), Record::Sign(build_rival(100)));
    run.replace_play(100, build_rival(100).part);
    run.assert_violates(P2, "played 20.1, which does not link");
}

#[test]
fn unlinked_start_by_another_author_violates_p2_unless_it_follows_an_end_marker() {
    for (is_end, is_discontinuity, previous) in [
        (true, true, 0),
        (true, true, 7),
        (true, false, 0),
        (false, true, 0),
    ] {
        let mut run = Run::new();
        for (_, record) in &mut run.records {
            if let Record::Sign(sign) = record {
                sign.is_end = is_end && sign.part.header == build_sign(PART_COUNT - 1).part.header;
            }
        }
        let mut start = build_rival(PART_COUNT);
        (start.part.previous, start.is_discontinuity) = (Digest(previous), is_discontinuity);
        run.add_viewer_record(get_play_time(PART_COUNT), ViewerRecord::Play(start.part));
        run.add_record(get_offer_time(PART_COUNT), Record::Sign(start));
        if is_end && is_discontinuity && previous == 0 {
            run.assert_holds(P2);
        } else {
            run.assert_violates(P2, "played 60.0, which does not link");
        }
    }
}

#[test]
fn gap_above_the_head_violates_p2() {
    let mut run = Run::new();
    run.remove_plays(100..110);
    run.add_viewer_record(get_play_time(100), build_gap(100, 109));
    run.assert_violates(P2, "above the highest signed");
}

#[test]
fn gap_may_end_where_only_the_rival_branch_ends_its_segment() {
    let mut run = Run::new();
    run.add_record(
        get_offer_time(101),
        Record::Sign(Sign {
            is_last: true,
            ..build_rival(101)
        }),
    );
    run.remove_plays(100..102);
    run.add_viewer_record(get_play_time(102) - 1, build_gap(100, 101));
    run.assert_holds(P2);
}

#[test]
fn gap_up_to_a_thiefs_position_is_not_charged_to_the_time_before_the_leak() {
    let mut run = Run::new();
    run.add_fault(
        20,
        None,
        FaultKind::LeakKey {
            channel: CHANNEL,
            relays: vec![0],
        },
    );
    run.add_record(20 * SECOND, Record::Sign(build_rival(200)));
    run.stop_viewer(get_play_time(100), ViewerState::Stalled);
    run.add_viewer_record(21 * SECOND - 1, build_gap(100, 199));
    run.assert_passes();
}

#[test]
fn unsigned_end_violates_p2() {
    let mut run = Run::new();
    run.stop_viewer(30 * SECOND, ViewerState::Ended);
    run.assert_violates(P2, "without a signed end marker");
}

/// Every part has two renditions. The viewer plays `payload` as rendition 1 from part `first_index`.
fn build_switch(first_index: i64, payload: Digest) -> Run {
    let mut run = Run::new();
    run.add_viewer_record(
        get_play_time(first_index) - 1,
        ViewerRecord::Rendition { index: 1 },
    );
    for index in 0..PART_COUNT {
        let part = build_sign(index).part;
        let slices = [part.payload, Digest(7)].map(|payload| Slice {
            payload,
            length: 500,
            is_keyframe: part.position.part == 0,
        });
        run.add_record(
            0,
            Record::Slices {
                channel: CHANNEL,
                header: part.header,
                slices: slices.into(),
            },
        );
        if index >= first_index {
            run.replace_play(index, Part { payload, ..part });
        }
    }
    run
}

#[test]
fn switch_of_rendition_needs_its_signed_bytes_and_its_keyframe() {
    let shares = build_switch(100, Digest(7))
        .assert_passes()
        .figures
        .rendition_shares;
    assert!((0.6..0.7).contains(&shares[&1]), "{shares:?}");
    build_switch(100, Digest(8)).assert_violates(P1, "nobody signed");
    build_switch(101, Digest(7)).assert_violates(P2, "not one of its keyframes");
}

#[test]
fn lower_rendition_is_the_best_only_if_the_link_lacks_headroom_for_the_higher() {
    let build_run = |link_factor: f64| {
        let mut run = build_switch(100, Digest(7));
        run.setup.rendition_factors = vec![4.0, 1.0];
        run.setup.link_mbit_s = vec![run.setup.channels[0].mbit_s * 4.0 * link_factor];
        run.setup.criteria.best_rendition_share_min = Some(0.9);
        run
    };
    let figures = build_run(1.4).assert_passes().figures;
    assert_eq!(figures.best_rendition_share, Some(1.0));
    build_run(1.6).assert_violates(
        gust_check::Property::Resilience,
        "best_rendition_share is 0.3",
    );
}
