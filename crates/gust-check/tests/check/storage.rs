//! P4.

use gust_check::Property::P4;
use gust_check::*;

use crate::fixture::*;

const SEQUENCE: u64 = 2;

fn list_payloads() -> Vec<Digest> {
    (10..15)
        .map(|index| build_sign(index).part.payload)
        .collect()
}

/// The fetch starts at 55 s.
fn build_fetch(end_s: Time, result: Result<Vec<Digest>, String>) -> Run {
    let mut run = Run::new();
    let fetch = Fetch {
        channel: CHANNEL,
        sequence: SEQUENCE,
        start_time: 55 * SECOND,
        site: 0,
        bootstrap_relays: vec![4],
        rival_results: Vec::new(),
        warning: FetchWarning::None,
        result,
    };
    run.add_record(end_s * SECOND, Record::Fetch(Box::new(fetch)));
    run
}

/// A fetch that fails, in a scenario that tolerates every loss that no promise covers.
fn build_tolerated_loss() -> Run {
    let mut run = build_fetch(65, Err("not found".into()));
    run.setup.criteria.saved_lost_share_max = 1.0;
    run
}

fn destroy_relays(run: &mut Run, start_s: Time, relays: &[RelayIndex]) {
    run.add_fault(
        start_s,
        Some(start_s + 1),
        FaultKind::Crash {
            targets: target_relays(relays),
            mode: CrashMode::Destroy,
        },
    );
}

#[test]
fn save_without_three_matching_domains_violates_p4() {
    let changes: [fn(&mut Time, &mut RelayIndex, &mut Digest); 3] = [
        |time, _, _| *time += 1,
        |_, relay, _| *relay = 3,
        |_, _, header| header.0 -= 1,
    ];
    for change in changes {
        let mut run = Run::new();
        for (time, record) in &mut run.records {
            if let Record::Ack {
                relay: relay @ 2,
                sequence: SEQUENCE,
                header,
                ..
            } = record
            {
                change(time, relay, header);
            }
        }
        run.assert_violates(P4, "segment 2 was called saved without");
    }
}

#[test]
fn save_on_a_relay_that_no_record_has_named_by_then_violates_p4() {
    for naming_time in [30 * SECOND, Time::MAX] {
        let mut run = Run::new();
        for (time, record) in &mut run.records {
            if let Record::Holders { relays, .. } = record {
                relays.retain(|&relay| relay != 2 || *time >= naming_time);
            }
        }
        run.assert_violates(P4, "was called saved on relays that no record names");
    }
}

#[test]
fn relay_that_enters_or_leaves_the_storage_ranks_makes_saves_due_meanwhile() {
    let mut run = Run::new();
    run.records
        .retain(|(_, record)| !matches!(record, Record::Saved { .. }));
    for period in [30 * SECOND..Time::MAX, Time::MIN..30 * SECOND, 0..0] {
        for channel in &mut run.setup.channels {
            channel.storage_relays.truncate(3);
            channel.storage_relays[2].1 = period.clone();
        }
        match period.is_empty() {
            true => _ = run.assert_passes(),
            false => _ = run.assert_violates(P4, "was saved never"),
        }
    }
}

#[test]
fn unsaved_segment_violates_p4_unless_a_domain_is_missing() {
    let mut run = Run::new();
    run.records.retain(|(_, record)| {
        *record
            != Record::Saved {
                channel: CHANNEL,
                sequence: SEQUENCE,
            }
    });
    run.assert_violates(P4, "segment 2 was saved never");
    run.add_fault(1, Some(20), FaultKind::DiskFull { relays: vec![2] });
    run.assert_violates(P4, "segment 2 was saved never");
    run.add_fault(
        1,
        Some(20),
        FaultKind::Partition {
            side: vec![1],
            one_way: false,
        },
    );
    run.assert_passes();
}

#[test]
fn offer_that_is_never_signed_is_unsaved_and_missing() {
    let mut run = Run::new();
    run.add_record(
        30 * SECOND,
        Record::Offer {
            channel: CHANNEL,
            capture_time: 30 * SECOND + 1,
            length: 1000,
        },
    );
    assert!(
        run.assert_violates(P4, "never signed")
            .figures
            .missing_part_share
            > Some(0.0)
    );
}

#[test]
fn fetch_must_return_the_exact_bytes_in_time() {
    assert_eq!(
        build_fetch(65, Ok(list_payloads()))
            .assert_passes()
            .figures
            .saved_lost_share,
        Some(0.0)
    );
    build_fetch(66, Ok(list_payloads())).assert_violates(P4, "took 11.000 s");
    let changes: [fn(&mut Vec<Digest>); 4] = [
        |payloads| payloads[2].0 += 100,
        |payloads| payloads.swap(0, 1),
        |payloads| payloads.truncate(4),
        Vec::clear,
    ];
    for change in changes {
        let mut payloads = list_payloads();
        change(&mut payloads);
        build_fetch(56, Ok(payloads)).assert_violates(P4, "returned other bytes");
    }
}

#[test]
fn loss_with_a_surviving_honest_acker_violates_p4() {
    let mut run = build_tolerated_loss();
    run.add_fault(1, None, FaultKind::Malicious { relays: vec![0] });
    destroy_relays(&mut run, 10, &[1]);
    run.assert_violates(P4, "failed (not found)");
}

#[test]
fn loss_after_time_to_repair_violates_p4() {
    let mut run = build_tolerated_loss();
    destroy_relays(&mut run, 10, &[0, 1]);
    destroy_relays(&mut run, 40, &[2]);
    run.assert_violates(P4, "failed (not found)");
}

#[test]
fn loss_to_a_liar_and_two_crashes_is_allowed_only_by_the_scenario_and_before_it_must_be_spread() {
    let mut run = build_tolerated_loss();
    run.add_fault(1, None, FaultKind::Malicious { relays: vec![2] });
    destroy_relays(&mut run, 10, &[0, 1]);
    assert_eq!(run.assert_passes().figures.saved_lost_share, Some(1.0));
    run.setup.criteria.saved_lost_share_max = Criteria::default().saved_lost_share_max;
    run.assert_violates(P4, "failed (not found)");
    let is_excused = |run: &Run| {
        let notes = run.check_history().notes;
        notes.iter().any(|note| note.starts_with("Lost outside"))
    };
    run.setup.criteria.spread_max_s = 5.0;
    assert!(!is_excused(&run));
    let (channel, is_clean) = (CHANNEL, false);
    run.add_fault(6, None, FaultKind::StreamStop { channel, is_clean });
    assert!(is_excused(&run));
}

#[test]
fn loss_with_eight_honest_shards_violates_p4() {
    for shard_count in [7, 8] {
        let mut run = build_tolerated_loss();
        run.add_fault(1, None, FaultKind::Malicious { relays: vec![2] });
        destroy_relays(&mut run, 10, &[0, 1]);
        // The fixture has few relays, so one stands for several holders.
        let holders = [vec![0, 1, 2], vec![3; shard_count]].concat();
        let (channel, sequences) = (CHANNEL, vec![SEQUENCE]);
        run.add_record(
            8 * SECOND,
            Record::Spread {
                channel,
                sequences,
                holders,
            },
        );
        match shard_count {
            8 => drop(run.assert_violates(P4, "failed")),
            _ => drop(run.assert_passes()),
        }
    }
}

#[test]
fn second_fetch_counts_only_after_a_signed_rival_branch() {
    let build_run = |result| {
        let mut run = build_fetch(56, result);
        if let Some((_, Record::Fetch(fetch))) = run.records.last_mut() {
            fetch.rival_results = vec![list_payloads()];
            fetch.warning = FetchWarning::Disputed;
        }
        run.add_record(3 * SECOND, Record::Sign(build_rival(14)));
        run
    };
    let shared_payloads = &list_payloads()[..4];
    let rival_payloads = [shared_payloads, &[build_rival(14).part.payload]].concat();
    assert_eq!(
        build_run(Ok(rival_payloads))
            .assert_passes()
            .figures
            .rival_fetch_count,
        1
    );
    build_run(Ok(shared_payloads.to_vec())).assert_violates(P4, "returned other bytes");
    build_run(Err("not found".into())).assert_violates(P4, "failed");
}

#[test]
fn unsigned_rival_branch_is_a_violation() {
    let mut run = build_fetch(56, Ok(list_payloads()));
    if let Some((_, Record::Fetch(fetch))) = run.records.last_mut() {
        fetch.rival_results = vec![vec![build_rival(14).part.payload]];
    }
    run.assert_violates(P4, "returned other bytes");
}

#[test]
fn undisputed_rival_is_a_violation_whichever_keys_are_revoked() {
    let mut rival = build_rival(14);
    let saved_key = rival.part.key;
    rival.part.key += 1;
    let payloads = [&list_payloads()[..4], &[rival.part.payload]].concat();
    for floor in saved_key..=saved_key + 2 {
        let mut run = build_fetch(56, Ok(payloads.clone()));
        if let Some((_, Record::Fetch(fetch))) = run.records.last_mut() {
            fetch.rival_results = vec![list_payloads()];
        }
        run.add_record(3 * SECOND, Record::Sign(rival));
        let revocation = Record::Revoke {
            channel: CHANNEL,
            floor,
            site: 0,
            bootstrap_relays: vec![0],
        };
        run.add_record(54 * SECOND, revocation);
        run.assert_violates(P4, "returned other bytes");
    }
}

#[test]
fn rival_of_a_segment_lost_outside_the_promise_is_a_loss_only_with_a_warning() {
    let prefix = &list_payloads()[..4];
    let rival = [prefix, &[build_rival(14).part.payload]].concat();
    let build_run = |payloads: &[Digest], warning, destroyed: &[RelayIndex]| {
        let mut run = build_fetch(56, Ok(payloads.to_vec()));
        run.setup.criteria.saved_lost_share_max = 1.0;
        if let Some((_, Record::Fetch(fetch))) = run.records.last_mut() {
            fetch.warning = warning;
        }
        run.add_record(3 * SECOND, Record::Sign(build_rival(14)));
        run.add_fault(1, None, FaultKind::Malicious { relays: vec![2] });
        destroy_relays(&mut run, 10, destroyed);
        run
    };
    let figures = build_run(&rival, FetchWarning::UntrustedKey, &[0, 1])
        .assert_passes()
        .figures;
    assert_eq!(figures.saved_lost_share, Some(1.0));
    let mut unreachable = build_run(&rival, FetchWarning::UntrustedKey, &[0]);
    unreachable.add_fault(
        10,
        None,
        FaultKind::Crash {
            targets: target_relays(&[1]),
            mode: CrashMode::Kill,
        },
    );
    for run in [
        unreachable,
        build_run(&rival, FetchWarning::None, &[0, 1]),
        build_run(&rival, FetchWarning::UntrustedKey, &[0]),
        build_run(prefix, FetchWarning::UntrustedKey, &[0, 1]),
        build_run(&rival[1..], FetchWarning::UntrustedKey, &[0, 1]),
    ] {
        run.assert_violates(P4, "returned other bytes");
    }
}

#[test]
fn failures_of_relays_that_hold_no_copy_excuse_no_loss() {
    let mut run = build_fetch(56, Err("unavailable".into()));
    run.setup.criteria.saved_lost_share_max = 1.0;
    destroy_relays(&mut run, 5, &[0, 1]);
    destroy_relays(&mut run, 40, &[2]);
    let targets = target_relays(&[3, 4, 5]);
    run.add_fault(41, Some(43), FaultKind::Pause { targets });
    run.assert_violates(P4, "failed");
}

#[test]
fn vouched_segment_must_be_fetched_as_trusted() {
    let mut run = build_fetch(56, Ok(list_payloads()));
    if let Some((_, Record::Fetch(fetch))) = run.records.last_mut() {
        fetch.warning = FetchWarning::UntrustedKey;
    }
    run.assert_passes();
    let headers = vec![build_sign(14).part.header];
    run.add_record(
        20 * SECOND,
        Record::Vouch {
            channel: CHANNEL,
            key: KEY + 1,
            headers,
        },
    );
    run.assert_violates(P4, "had vouched for it");
}

#[test]
fn rewind_that_stops_violates_p4_even_after_a_revocation_of_older_keys() {
    let mut run = Run::new();
    run.viewer_info.rewind_sequence = Some(SEQUENCE);
    run.viewer_info.join_time = 20 * SECOND;
    run.viewer_records.clear();
    let (channel, site, bootstrap_relays) = (CHANNEL, 0, vec![0]);
    run.add_record(
        SECOND,
        Record::Revoke {
            channel,
            floor: KEY,
            site,
            bootstrap_relays,
        },
    );
    run.assert_violates(P4, "played nothing of segment 2 ");
    let add_plays = |run: &mut Run, indices: std::ops::Range<i64>| {
        for index in indices {
            run.add_viewer_record(
                get_play_time(index) + 19 * SECOND,
                ViewerRecord::Play(build_sign(index).part),
            );
        }
    };
    add_plays(&mut run, 10..50);
    run.assert_violates(P4, "played nothing of segment 10 ");
    add_plays(&mut run, 50..200);
    run.assert_holds(P4);
}
