//! P3 and P6.

use gust_check::Property::{P1, P3, P5b, P6};
use gust_check::*;

use crate::fixture::*;

const FLOOR: KeySerial = KEY + 1;

fn get_rival_headers() -> [Digest; 2] {
    [build_sign(100).part.header, build_rival(100).part.header]
}

/// A rival is signed at 20 s. At 21 s relay 0 gets one branch and `rival_holder` the other.
fn build_fork(rival_holder: RelayIndex) -> Run {
    let mut run = Run::new();
    run.add_fault(
        20,
        None,
        FaultKind::Equivocate {
            channel: CHANNEL,
            relays: vec![rival_holder],
        },
    );
    run.add_record(20 * SECOND, Record::Sign(build_rival(100)));
    for (relay, header) in [0, rival_holder].into_iter().zip(get_rival_headers()) {
        run.add_record(
            21 * SECOND,
            Record::Got {
                relay,
                channel: CHANNEL,
                header,
            },
        );
    }
    run
}

/// Every node but relay 5 has the proof at 22 s.
fn build_proven_fork() -> Run {
    let mut run = build_fork(0);
    (0..5).for_each(|relay| deliver_proof(&mut run, relay, 22));
    run.stop_viewer(22 * SECOND, ViewerState::Compromised);
    run.add_viewer_record(
        22 * SECOND,
        ViewerRecord::Proof {
            headers: get_rival_headers(),
        },
    );
    run
}

fn deliver_proof(run: &mut Run, relay: RelayIndex, time_s: Time) {
    run.add_record(
        time_s * SECOND,
        Record::Proof {
            relay,
            channel: CHANNEL,
            headers: get_rival_headers(),
        },
    );
    run.add_record(
        time_s * SECOND,
        Record::Mark {
            relay,
            channel: CHANNEL,
        },
    );
}

/// The key is revoked at 20 s. Every node but relay 5 learns that at 21 s.
fn build_revocation() -> Run {
    let mut run = Run::new();
    run.add_fault(
        20,
        None,
        FaultKind::StreamStop {
            channel: CHANNEL,
            is_clean: false,
        },
    );
    run.add_record(
        20 * SECOND,
        Record::Revoke {
            channel: CHANNEL,
            floor: FLOOR,
            site: 0,
            bootstrap_relays: vec![0],
        },
    );
    (0..5).for_each(|relay| deliver_revocation(&mut run, relay, 21));
    run.stop_viewer(21 * SECOND, ViewerState::Revoked);
    run.add_viewer_record(21 * SECOND, ViewerRecord::Learn { floor: FLOOR });
    run
}

fn deliver_revocation(run: &mut Run, relay: RelayIndex, time_s: Time) {
    run.add_record(
        time_s * SECOND,
        Record::Learn {
            relay,
            channel: CHANNEL,
            floor: FLOOR,
        },
    );
}

#[test]
fn proof_must_reach_the_last_relay_in_ten_seconds() {
    let mut run = build_proven_fork();
    assert_eq!(
        run.assert_violates(P3, "received the proof never")
            .figures
            .proof_max_ms,
        Some(f64::INFINITY)
    );
    deliver_proof(&mut run, 5, 32);
    assert_eq!(
        run.assert_violates(P3, "after 11.000 s").violations[0].relay,
        Some(5)
    );
    deliver_proof(&mut run, 5, 31);
    run.assert_passes();
}

#[test]
fn malicious_relay_needs_no_proof() {
    let mut run = build_proven_fork();
    run.add_fault(50, None, FaultKind::Malicious { relays: vec![5] });
    run.assert_passes();
}

#[test]
fn proof_without_a_mark_violates_p3() {
    let mut run = build_proven_fork();
    run.add_record(
        22 * SECOND,
        Record::Proof {
            relay: 5,
            channel: CHANNEL,
            headers: get_rival_headers(),
        },
    );
    run.assert_violates(P3, "marked the channel never");
}

#[test]
fn uninformed_viewer_violates_p3() {
    let mut run = build_fork(0);
    (0..RELAY_COUNT).for_each(|relay| deliver_proof(&mut run, relay, 22));
    assert_eq!(
        run.assert_violates(P3, "received the proof never")
            .violations[0]
            .viewer,
        Some(0)
    );
    run.add_viewer_record(
        22 * SECOND,
        ViewerRecord::Proof {
            headers: get_rival_headers(),
        },
    );
    run.assert_violates(P3, "after receiving a conflict proof");
}

#[test]
fn viewer_mark_counts_for_a_second_fork_only_if_it_is_never_cleared() {
    let mut run = build_proven_fork();
    deliver_proof(&mut run, 5, 22);
    let revocation = Record::Revoke {
        channel: CHANNEL,
        floor: FLOOR,
        site: 0,
        bootstrap_relays: vec![0],
    };
    run.add_record(25 * SECOND, revocation);
    let headers = [Digest(3), Digest(4)];
    for header in headers {
        let mut sign = build_rival(PART_COUNT);
        (sign.part.key, sign.part.header) = (FLOOR, header);
        run.add_record(26 * SECOND, Record::Sign(sign));
    }
    for relay in 0..RELAY_COUNT {
        let channel = CHANNEL;
        deliver_revocation(&mut run, relay, 26);
        run.add_record(
            27 * SECOND,
            Record::Proof {
                relay,
                channel,
                headers,
            },
        );
        run.add_record(27 * SECOND, Record::Mark { relay, channel });
    }
    run.add_viewer_record(27 * SECOND, ViewerRecord::Learn { floor: FLOOR });
    run.add_viewer_record(27 * SECOND, ViewerRecord::Proof { headers });
    run.assert_holds(P3);
    for clear_s in [26, 27, 50] {
        run.add_viewer_record(clear_s * SECOND, ViewerRecord::State(ViewerState::Stalled));
        run.assert_violates(P3, "marked the channel never");
        run.viewer_records.pop();
    }
}

#[test]
fn mark_lost_in_a_restart_violates_p3() {
    let mut run = build_proven_fork();
    deliver_proof(&mut run, 5, 22);
    run.add_fault(
        40,
        Some(42),
        FaultKind::Crash {
            targets: target_relays(&[5]),
            mode: CrashMode::Kill,
        },
    );
    run.assert_violates(P3, "from 42.000 s");
    deliver_proof(&mut run, 5, 43);
    run.assert_passes();
}

#[test]
fn branches_that_never_meet_violate_p3_unless_partitioned() {
    let mut run = build_fork(5);
    run.assert_violates(P3, "held rival branches");
    run.add_fault(
        15,
        None,
        FaultKind::Partition {
            side: vec![1],
            one_way: false,
        },
    );
    run.assert_passes();
}

#[test]
fn mark_or_proof_without_a_conflict_violates_p3() {
    let mut run = Run::new();
    run.add_record(
        30 * SECOND,
        Record::Mark {
            relay: 1,
            channel: CHANNEL,
        },
    );
    run.assert_violates(P3, "although no conflicting parts");
    run.add_viewer_record(
        30 * SECOND,
        ViewerRecord::Proof {
            headers: [100, 101].map(|index| build_sign(index).part.header),
        },
    );
    run.assert_violates(P3, "not two conflicting signed parts");
}

#[test]
fn streamer_that_signs_past_a_last_part_violates_p3() {
    let (mut run, mut sign) = (
        Run::new(),
        Sign {
            author: Author::Streamer,
            ..build_rival(104)
        },
    );
    sign.part.position.part += 1;
    run.add_record(21 * SECOND, Record::Sign(sign));
    run.assert_violates(P3, "the streamer itself");
}

#[test]
fn revocation_must_reach_the_last_relay_in_ten_seconds() {
    let mut run = build_revocation();
    run.assert_violates(P6, "learned it never");
    deliver_revocation(&mut run, 5, 31);
    run.assert_violates(P6, "learned it after 11.000 s");
    deliver_revocation(&mut run, 5, 30);
    run.assert_passes();
}

#[test]
fn revocation_deadline_runs_from_a_relays_return() {
    for fault in [
        FaultKind::Partition {
            side: vec![1],
            one_way: false,
        },
        FaultKind::Pause {
            targets: target_relays(&[5]),
        },
    ] {
        let mut run = build_revocation();
        run.add_fault(15, Some(40), fault);
        deliver_revocation(&mut run, 5, 51);
        run.assert_violates(P6, "from 40.000 s");
        deliver_revocation(&mut run, 5, 50);
        run.assert_passes();
    }
}

#[test]
fn run_is_void_if_the_revoker_knows_only_malicious_relays() {
    let mut run = build_revocation();
    run.records
        .retain(|(_, record)| !matches!(record, Record::Learn { .. }));
    run.assert_violates(P6, "learned it never");
    run.add_fault(1, None, FaultKind::Malicious { relays: vec![0] });
    run.assert_holds(P6);
    assert_eq!(run.check_history().get_verdict(), "void");
    deliver_revocation(&mut run, 1, 21);
    run.assert_violates(P6, "learned it never");
}

#[test]
fn late_joiner_that_plays_the_revoked_key_violates_p6() {
    let mut run = build_revocation();
    run.viewer_info.join_time = 35 * SECOND;
    run.viewer_records = vec![
        (36 * SECOND, ViewerRecord::Play(build_sign(95).part)),
        (37 * SECOND, ViewerRecord::Learn { floor: FLOOR }),
    ];
    run.assert_violates(P6, "joined after revocation");
}

#[test]
fn leak_excuses_a_stall_until_ten_seconds_after_the_revocation() {
    let mut run = build_revocation();
    run.records
        .retain(|(_, record)| !matches!(record, Record::Fault(_)));
    for start_s in [15, 40] {
        run.add_fault(
            start_s,
            None,
            FaultKind::LeakKey {
                channel: CHANNEL,
                relays: vec![0],
            },
        );
    }
    assert_eq!(
        run.assert_violates(P5b, "was not live for 30.000 s")
            .worst_outages[0]
            .start_s,
        30.0
    );
}

fn restart_relay(run: &mut Run, mode: CrashMode, floor: KeySerial, is_marked: bool) {
    let (targets, relay, channel) = (target_relays(&[0]), 0, CHANNEL);
    run.add_fault(40, Some(41), FaultKind::Crash { targets, mode });
    run.add_record(
        41 * SECOND,
        Record::Restored {
            relay,
            channel,
            floor,
            is_marked,
        },
    );
}

#[test]
fn revocation_that_a_restarted_relay_must_learn_again_violates_p6() {
    for (mode, floor, is_valid) in [
        (CrashMode::PowerLoss, FLOOR, true),
        (CrashMode::Destroy, 0, true),
        (CrashMode::PowerLoss, 0, false),
    ] {
        let mut run = build_revocation();
        deliver_revocation(&mut run, 5, 21);
        restart_relay(&mut run, mode, floor, false);
        deliver_revocation(&mut run, 0, 42);
        match is_valid {
            true => run.assert_holds(P6),
            false => drop(run.assert_violates(P6, "restarted without revocation floor")),
        }
    }
}

#[test]
fn mark_that_a_restarted_relay_must_learn_again_violates_p3() {
    for is_marked in [true, false] {
        let mut run = build_proven_fork();
        deliver_proof(&mut run, 5, 22);
        restart_relay(&mut run, CrashMode::Kill, 0, is_marked);
        deliver_proof(&mut run, 0, 42);
        match is_marked {
            true => run.assert_holds(P3),
            false => drop(run.assert_violates(P3, "restarted without its mark")),
        }
    }
}

#[test]
fn mark_after_the_revocation_of_the_forked_key_violates_p3() {
    let mut run = build_proven_fork();
    deliver_proof(&mut run, 5, 22);
    deliver_revocation(&mut run, 0, 30);
    run.assert_holds(P3);
    deliver_proof(&mut run, 0, 31);
    run.assert_violates(P3, "by unrevoked keys");
}

#[test]
fn branches_must_meet_thirty_seconds_after_a_witness_returns() {
    for (meeting_s, is_valid) in [(59, true), (61, false)] {
        let mut run = build_fork(3);
        run.setup.channels[0].witnesses = vec![1];
        let targets = target_relays(&[1]);
        run.add_fault(15, Some(30), FaultKind::Pause { targets });
        deliver_proof(&mut run, 1, meeting_s);
        let violations = run.check_history().violations;
        let is_late = violations
            .iter()
            .any(|violation| violation.message.contains("rival branches"));
        assert_eq!(is_late, !is_valid, "{violations:?}");
    }
}

#[test]
fn branches_must_meet_in_ten_seconds_while_three_witnesses_are_out_of_reach() {
    for (meeting_s, is_valid) in [(30, true), (32, false)] {
        let mut run = build_fork(3);
        run.setup.channels[0].witnesses = vec![1, 2, 4];
        let targets = target_relays(&[1, 2, 4]);
        run.add_fault(15, Some(50), FaultKind::Pause { targets });
        deliver_proof(&mut run, 0, meeting_s);
        let violations = run.check_history().violations;
        let is_late =
            (violations.iter()).any(|violation| violation.message.contains("rival branches"));
        assert_eq!(is_late, !is_valid, "{violations:?}");
    }
}

#[test]
fn fork_that_is_revoked_before_its_deadline_is_not_exercised() {
    let mut run = build_fork(1);
    assert!(
        !run.check_history()
            .not_exercised
            .contains(&Check::ForkDetection)
    );
    let (channel, floor, site, bootstrap_relays) = (CHANNEL, FLOOR, 0, vec![0]);
    run.add_record(
        24 * SECOND,
        Record::Revoke {
            channel,
            floor,
            site,
            bootstrap_relays,
        },
    );
    let report = run.check_history();
    assert!(report.to_string().contains("ForkDetection"), "{report}");
    let mut excuses = report.excused.iter();
    let excused = excuses.find(|excused| excused.reason == Excuse::LeakOrFork);
    assert_eq!(excused.unwrap().viewer_s, 14.0);
}

#[test]
fn viewer_with_any_honest_connection_must_learn_of_a_revocation() {
    let mut run = build_revocation();
    deliver_revocation(&mut run, 5, 21);
    run.viewer_records.pop();
    run.add_fault(0, None, FaultKind::Malicious { relays: vec![3, 4] });
    run.assert_violates(P6, "isolated_viewer_share is 1.0");
    run.setup.criteria.isolated_viewer_share_max = 1.0;
    run.assert_holds(P6);
    run.add_viewer_record(
        2 * SECOND,
        ViewerRecord::Link {
            relay: 1,
            is_open: true,
        },
    );
    run.assert_violates(P6, "learned it never");
}

#[test]
fn revoked_part_plays_only_under_an_unrevoked_vouch_for_its_segment() {
    let last_header = build_sign(109).part.header;
    for (key, header, is_valid) in [
        (FLOOR, last_header, true),
        (KEY, last_header, false),
        (FLOOR, build_sign(104).part.header, false),
    ] {
        let mut run = build_revocation();
        run.add_viewer_record(23 * SECOND, ViewerRecord::Play(build_sign(105).part));
        run.add_record(
            22 * SECOND,
            Record::Vouch {
                channel: CHANNEL,
                key,
                headers: vec![header],
            },
        );
        match is_valid {
            true => run.assert_holds(P1),
            false => drop(run.assert_violates(P1, "key is revoked")),
        }
    }
}

#[test]
fn vouch_for_a_rival_violates_p1() {
    let mut run = build_fork(1);
    let headers = vec![build_rival(100).part.header];
    run.add_record(
        25 * SECOND,
        Record::Vouch {
            channel: CHANNEL,
            key: FLOOR,
            headers,
        },
    );
    run.assert_violates(P1, "vouched for a rival");
}

#[test]
fn change_of_chain_within_a_segment_needs_a_gap() {
    let mut run = Run::new();
    let thief = Sign {
        author: Author::Thief,
        ..build_rival(100)
    };
    run.add_record(20 * SECOND, Record::Sign(thief));
    run.replace_play(100, thief.part);
    let time = get_play_time(100) + 1;
    run.add_viewer_record(time, ViewerRecord::Learn { floor: FLOOR });
    run.add_viewer_record(time, ViewerRecord::Flush);
    run.assert_violates(Property::P2, "does not link");
}
