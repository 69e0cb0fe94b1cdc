//! A fetch that succeeds has every saved segment of its range, or names it with its true reason.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use gust_log::BroadcastState::{Aborted, Ended, Interrupted, Open};
use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{BroadcastId, BroadcastRecord, Part, Progress, SaveState, SessionKey, Statement};
use gust_viewer::fetch::{Bound, FetchConfig, FetchItem, FetchMode, MissingReason};
use gust_wire::SegmentId;

use super::model::check_seeds;
use super::network::{
    FIRST, ModelNetwork, ROUND_TRIP_MS, collect_parts, configure_fetch, create_relays,
    expect_segment, sign_revocation,
};
use super::relay::{Behaviour, ModelRelay, get_segment_id};
use super::shows::*;

fn name_show(parts: &[Part]) -> [Bound; 2] {
    [Bound::Show(parts[0].header.broadcast); 2]
}

fn has_defect(items: &[FetchItem], reason: MissingReason) -> bool {
    items.iter().any(|item| item.get_defect() == Some(reason))
}

/// Returns relays with a final show on the homes, and its parts.
fn create_final_show() -> (Vec<ModelRelay>, Vec<Part>) {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 10, 3, true));
    add_show(&mut relays, &get_identity_key(), &parts, Ended, 0..5);
    (relays, parts)
}

/// Returns relays with an earlier show and a later one with a pause, and the parts of the later one.
fn create_two_shows() -> (Vec<ModelRelay>, Vec<Part>) {
    let (mut relays, key) = (create_relays(), get_identity_key());
    let earlier = sign_broadcast(&[], 1, 0, 3, true);
    let first = sign_broadcast(&earlier, 1, 10, 4, false);
    let (second, show) = (
        sign_broadcast(&first, 2, 400, 4, true),
        first[0].header.broadcast,
    );
    add_show(&mut relays, &key, &earlier, Ended, 0..5);
    add_show(&mut relays, &key, &first, Interrupted, 0..5);
    let record = BroadcastRecord {
        show,
        previous: Some(show),
        ..create_record(&key, &second, Ended, 0..5)
    };
    add_broadcast(&mut relays, &key, &second, record);
    (relays, [first, second].concat())
}

#[test]
fn successful_fetch_has_or_names_every_saved_segment() {
    check_seeds(|seed| {
        let (mut rng, mut relays) = (Rng::with_seed(seed), create_relays());
        let (mut parts, mut offset, mut serial) = (Vec::new(), 0, 1);
        let (rank_count, mut unended) = (rng.choice([5, 8]).unwrap(), None::<BroadcastRecord>);
        for remaining_count in (0..rng.usize(1..=4)).rev() {
            let segment_count = rng.usize(1..=4);
            let has_end = rng.bool();
            let signed = sign_broadcast(&parts, serial, offset, segment_count, has_end);
            let state = match (has_end, remaining_count) {
                (true, _) => Ended,
                (false, 0) => Aborted,
                (false, _) => Interrupted,
            };
            let key = get_exported_key(&signed);
            let mut record = create_record(&key, &signed, state, 0..rank_count);
            if let Some(previous) = unended {
                (record.show, record.previous) = (previous.show, Some(previous.broadcast));
            }
            unended = (!has_end).then(|| record.clone());
            flood_record(&mut relays, &key, record);
            parts.extend(signed);
            offset += segment_count as u64 + rng.choice([0, 1, 20, 400]).unwrap();
            serial += rng.u64(..2);
        }
        let floor = rng.u64(..=serial + 1);
        // For each sequence: the start of its show, whether it is valid, and its ackers.
        let (mut saved, mut show_start) = (BTreeMap::new(), None);
        for segment in parts.chunks(PARTS_PER_SEGMENT) {
            let (last, is_vouched) = (&segment[PARTS_PER_SEGMENT - 1].header, rng.u8(..4) > 0);
            let ackers = rng.choose_multiple(0..rank_count, 3);
            for &rank in &ackers {
                relays[rank].store_parts(segment);
                if is_vouched {
                    relays[rank]
                        .statements
                        .extend(sign_identity_vouches(segment));
                }
            }
            let sequence = last.position.sequence;
            let is_valid = is_vouched || last.serial() >= floor;
            saved.insert(
                sequence,
                (*show_start.get_or_insert(sequence), is_valid, ackers),
            );
            show_start.take_if(|_| last.flags.is_end);
        }
        let revocation = sign_revocation(floor);
        for relay in &mut relays {
            (relay.records, relay.round_trip_ms) = (vec![revocation.clone()], rng.u64(1..100));
        }
        // The faults hit the ackers of one segment.
        let fault_count = rng.usize(..=3);
        for (index, &rank) in rng.choice(saved.values()).unwrap().2[..fault_count]
            .iter()
            .enumerate()
        {
            let relay = &mut relays[rank];
            if index > 0 && rng.bool() {
                (relay.segments, relay.statements) = Default::default();
                relay.started_at_sequence = FIRST + 3599;
                relay.rebuilding_through_sequence = Some(relay.started_at_sequence);
            } else if rng.bool() {
                relay.behaviour = Behaviour::Silent;
            } else {
                relay.downtime_ms = 0..u64::MAX;
            }
        }

        let last_show = saved.values().rfind(|(_, is_valid, _)| *is_valid);
        let (first_offset, age) = (rng.u64(..offset), 3600 - rng.u64(..offset));
        let last_offset = rng.u64(first_offset..=offset);
        for (bounds, sequences) in [
            (LAST_SHOW, last_show.map_or(0, |entry| entry.0)..=u64::MAX),
            (
                [Bound::SecondsAgo(age), Bound::SecondsAgo(0)],
                FIRST + 3600 - age..=u64::MAX,
            ),
            (
                create_bounds(first_offset, last_offset),
                FIRST + first_offset..=FIRST + last_offset,
            ),
        ] {
            let mut network = start_fetch(&relays, bounds);
            let (exit_code, parts, items) = judge_fetch(&mut network);
            // A clock reading is accurate to a second.
            let is_age = matches!(bounds[0], Bound::SecondsAgo(_));
            let fetched = (parts.iter().step_by(PARTS_PER_SEGMENT))
                .map(|part| part.header.position.sequence)
                .filter(|sequence| !is_age || sequence + 1 != *sequences.start());
            let valid = saved.range(sequences.clone()).filter(|(_, entry)| entry.1);
            let expected = Vec::from_iter(valid.map(|(&sequence, _)| sequence));
            let defects = Vec::from_iter(items.iter().filter_map(FetchItem::get_defect));
            if fault_count > 2 && exit_code != 0 {
                continue;
            }
            assert_eq!(Vec::from_iter(fetched), expected, "{bounds:?}: {defects:?}");
            assert!(
                exit_code == 0 || expected.is_empty(),
                "{bounds:?}: {defects:?}"
            );
            assert!(
                fault_count > 2 || network.time_ms <= 10_000,
                "{bounds:?} took {} ms",
                network.time_ms
            );
        }
    });
}

#[test]
fn silent_relays_neither_fail_nor_delay_the_fetch_of_a_final_show() {
    let (mut relays, parts) = create_final_show();
    let min_times_ms = [name_show(&parts), create_bounds(10, 12), LAST_SHOW]
        .map(|bounds| (bounds, assert_output(&relays, bounds, 0, &parts).1));
    // Three homes, three further registrars and one bootstrap relay.
    for ranks in [1..4, 12..15, 22..23] {
        silence_relays(&mut relays[ranks]);
    }
    for (bounds, min_time_ms) in min_times_ms {
        let (_, time_ms) = assert_output(&relays, bounds, 0, &parts);
        println!("{bounds:?}: {min_time_ms} ms, and {time_ms} ms with silent relays");
        let max_delay_ms = if bounds == LAST_SHOW {
            1500
        } else {
            ROUND_TRIP_MS
        };
        assert!(time_ms <= min_time_ms + max_delay_ms);
    }
    assert_output(&relays, create_bounds(0, 20), 0, &parts);
    assert_output(
        &relays,
        [Bound::Sequence(0), Bound::SecondsAgo(0)],
        0,
        &parts,
    );
}

#[test]
fn only_a_final_show_or_an_exact_range_is_confirmed_without_a_read_quorum() {
    let (mut relays, parts) = create_two_shows();
    silence_relays(&mut relays[2..13]);
    assert_output(&relays, name_show(&parts), 0, &parts);
    assert_output(&relays, create_bounds(10, 13), 0, &parts[..parts.len() / 2]);
    // Another encoder's show may lie in the pause.
    assert_output(&relays, create_bounds(10, 403), 4, &parts);
    assert_output(&relays, LAST_SHOW, 4, &parts);
    let (items, time_ms) = assert_output(&relays, create_bounds(5, 500), 4, &parts);
    assert!(
        has_defect(&items, MissingReason::Unconfirmed)
            && !has_defect(&items, MissingReason::BeyondHead)
    );
    assert!(time_ms < 20_000, "the retries were repeated for each gap");
}

#[test]
fn exported_key_is_unconfirmed_without_a_read_quorum() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 0, 20, true));
    add_show(&mut relays, &get_exported_key(&parts), &parts, Ended, 0..5);
    silence_relays(&mut relays[2..11]);
    for exit_code in [0, 4] {
        for bounds in [name_show(&parts), create_bounds(0, 19)] {
            assert!(assert_output(&relays, bounds, exit_code, &parts).1 < 20_000);
        }
        silence_relays(&mut relays[11..12]);
    }
}

#[test]
fn saved_segment_that_nobody_supplies_is_unreachable() {
    let (relays, parts) = create_two_shows();
    for fault in [
        |relay: &mut ModelRelay| relay.behaviour = Behaviour::Silent,
        |relay: &mut ModelRelay| relay.behaviour = Behaviour::Block,
        |relay: &mut ModelRelay| relay.segments.retain(|id, _| id.sequence < FIRST + 403),
        ModelRelay::replace_authority,
    ] {
        let mut relays = relays.clone();
        relays[..5].iter_mut().for_each(fault);
        for bounds in [LAST_SHOW, name_show(&parts), create_bounds(0, 500)] {
            assert!(has_defect(
                &assert_output(&relays, bounds, 1, &[]).0,
                MissingReason::Unreachable
            ));
        }
    }
}

#[test]
fn last_show_spans_its_broadcasts_and_omits_another_show_in_its_pause() {
    let (mut relays, parts) = create_two_shows();
    assert_output(&relays, LAST_SHOW, 0, &parts);
    let stolen = sign_broadcast(&[], 3, 100, 3, true);
    add_show(
        &mut relays,
        &get_exported_key(&stolen),
        &stolen,
        Ended,
        0..5,
    );
    assert_output(&relays, name_show(&parts), 0, &parts);
    assert_output(&relays, LAST_SHOW, 0, &parts);
    let unknown = BroadcastId {
        first_sequence: FIRST,
        nonce: 7,
    };
    assert_output(&relays, [Bound::Show(unknown); 2], 1, &[]);
}

#[test]
fn revoked_show_after_the_last_one_is_named_and_not_downloaded() {
    let (mut relays, parts) = create_final_show();
    let stolen = sign_broadcast(&[], 0, 11, 300, true);
    add_show(
        &mut relays,
        &get_exported_key(&stolen),
        &stolen,
        Ended,
        0..5,
    );
    relays[20].records.push(sign_revocation(1));
    let mut network = start_fetch(&relays, LAST_SHOW);
    let (exit_code, fetched, items) = judge_fetch(&mut network);
    let defects = Vec::from_iter(items.iter().map(FetchItem::get_defect));
    assert!(exit_code == 0 && fetched == parts, "{defects:?}");
    assert_eq!(defects[0], Some(MissingReason::Revoked));
    assert!(network.received_bytes < 100, "{}", network.received_bytes);
}

#[test]
fn revoked_show_is_the_last_one_as_far_as_it_is_vouched() {
    let (mut relays, earlier) = create_final_show();
    let parts = sign_broadcast(&earlier, 1, 20, 5, false);
    add_show(
        &mut relays,
        &get_exported_key(&parts),
        &parts[..7],
        Open,
        0..5,
    );
    relays[20].records.push(sign_revocation(2));
    assert_output(&relays, LAST_SHOW, 0, &earlier);
    relays[0].statements.extend(sign_identity_vouches(&parts));
    let (items, _) = assert_output(&relays, LAST_SHOW, 4, &parts[..6]);
    assert_eq!(items[3].get_defect(), Some(MissingReason::Pending));
}

#[test]
fn slow_local_clock_shortens_no_range() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 3650, 40, true));
    add_show(&mut relays, &get_identity_key(), &parts, Ended, 0..5);
    (relays.iter_mut()).for_each(|relay| relay.clock_offset_ms = 100_500);
    assert_output(&relays, LAST_SHOW, 0, &parts);
    assert_output(
        &relays,
        [Bound::SecondsAgo(20), Bound::SecondsAgo(0)],
        0,
        &parts[60..],
    );
}

#[test]
fn show_without_an_end_marker_is_confirmed_once_it_is_closed() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 5, false));
    for (state, exit_code) in [(Open, 4), (Aborted, 0)] {
        let mut relays = store_on_homes(&parts, 0);
        // An open record is older than the last saves.
        let counted = if state == Open { &parts[..2] } else { &parts };
        add_show(&mut relays, &key, counted, state, 0..5);
        relays.iter_mut().for_each(|relay| relay.round_trip_ms = 10);
        silence_relays(&mut relays[..2]);
        for bounds in [LAST_SHOW, name_show(&parts), create_bounds(0, 9)] {
            let (_, time_ms) = assert_output(&relays, bounds, exit_code, &parts);
            assert!(time_ms < 2500, "{time_ms} ms");
        }
    }
}

#[test]
fn gap_is_abandoned_only_if_all_but_two_holders_deny_it() {
    let (key, signed) = (get_identity_key(), sign_broadcast(&[], 1, 0, 5, true));
    let parts = [&signed[..2], &signed[6..]].concat();
    for (state, reason) in [
        (SaveState::Abandoned, MissingReason::Abandoned),
        (SaveState::Pending, MissingReason::Pending),
    ] {
        let (mut relays, mut record) = (create_relays(), create_record(&key, &signed, Ended, 0..5));
        record.progress = Progress::try_from(vec![
            (1, SaveState::Saved),
            (2, state),
            (2, SaveState::Saved),
        ])
        .unwrap();
        add_broadcast(&mut relays, &key, &parts, record);
        silence_relays(&mut relays[..2]);
        // A relay that has kept running rebuilds only what it never acknowledged.
        relays[2].rebuilding_through_sequence = Some(FIRST + 4);
        let (items, _) = assert_output(
            &relays,
            LAST_SHOW,
            4 * i32::from(reason.is_uncertain()),
            &parts,
        );
        assert!(has_defect(&items, reason));
        relays[2].started_at_sequence = FIRST + 100;
        assert!(has_defect(
            &assert_output(&relays, LAST_SHOW, 4, &parts).0,
            MissingReason::Unconfirmed
        ));
        relays[17].store_parts(&signed);
        assert_output(&relays, LAST_SHOW, 0, &signed);
    }
}

#[test]
fn revocation_during_a_fetch_makes_it_outdated() {
    let relays = store_on_homes(&sign_broadcast(&[], 1, 0, 3, true), 0);
    let mut network = start_fetch(&relays, create_bounds(0, 2));
    network.fetch_next();
    network.run_until(5000);
    network.relays[21].records.push(sign_revocation(2));
    network.finish_fetch();
    assert!(network.get_fetcher().is_outdated());
}

#[test]
fn fork_that_becomes_known_during_a_fetch_makes_it_outdated() {
    let (relays, _) = create_final_show();
    let mut network = start_fetch(&relays, create_bounds(10, 20));
    network.fetch_next();
    let rival = sign_broadcast(&[], 2, 9, 2, true);
    add_show(
        &mut network.relays,
        &get_identity_key(),
        &rival,
        Ended,
        5..10,
    );
    network.finish_fetch();
    assert!(network.get_fetcher().is_outdated());
}

#[test]
fn show_that_a_late_read_quorum_reveals_makes_a_fetch_outdated() {
    let (mut relays, earlier) = create_final_show();
    relays[5..20]
        .iter_mut()
        .for_each(|relay| relay.downtime_ms = 0..60_000);
    let mut network = start_fetch(&relays, LAST_SHOW);
    network.fetch_next();
    let parts = sign_broadcast(&earlier, 2, 20, 3, true);
    add_show(
        &mut network.relays[5..20],
        &get_identity_key(),
        &parts,
        Ended,
        5..10,
    );
    network.fetch_next();
    network.fetch_next();
    network.run_until(70_000);
    network.finish_fetch();
    assert!(network.get_fetcher().is_outdated());
}

#[test]
fn open_show_includes_a_segment_that_was_saved_in_the_current_second() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 3598, 3, true));
    let mut relays = create_relays();
    add_show(&mut relays, &key, &parts, Open, 0..5);
    relays.iter_mut().for_each(|relay| relay.broadcasts.clear());
    flood_record(
        &mut relays,
        &key,
        create_record(&key, &parts[..2], Open, 0..5),
    );
    assert_output(&relays, LAST_SHOW, 0, &parts);
}

#[test]
fn standby_with_the_same_key_does_not_close_its_primarys_broadcast() {
    let key = create_session_key(&derive_key("channel", 0), 1, FIRST..=FIRST + 100);
    let (mut relays, primary) = (create_relays(), sign_with_key(&[], &key, 0, 3, false));
    let standby = sign_with_key(&primary, &key, 20, 3, true);
    add_show(&mut relays, &key, &primary, Open, 0..5);
    add_show(&mut relays, &key, &standby, Ended, 0..5);
    let (items, _) = assert_output(
        &relays,
        create_bounds(0, 22),
        4,
        &[primary, standby].concat(),
    );
    assert_eq!(items[3].get_defect(), Some(MissingReason::Unclosed));
}

#[test]
fn end_marker_of_an_earlier_release_settles_the_pause_before_the_first_record() {
    for (has_end, exit_code) in [(true, 0), (false, 4)] {
        let (key, earlier) = (get_identity_key(), sign_broadcast(&[], 1, 0, 3, has_end));
        let (mut relays, parts) = (
            store_on_homes(&earlier, 0),
            sign_broadcast(&earlier, 2, 20, 3, true),
        );
        let mut record = create_record(&key, &parts, Ended, 0..5);
        record.previous = Some(earlier[0].header.broadcast);
        add_broadcast(&mut relays, &key, &parts, record);
        assert_output(
            &relays,
            create_bounds(0, 22),
            exit_code,
            &[earlier, parts].concat(),
        );
    }
}

#[test]
fn half_of_the_registrars_do_not_confirm_a_fetch() {
    let (mut relays, earlier) = create_final_show();
    let parts = sign_broadcast(&earlier, 2, 20, 3, true);
    add_show(
        &mut relays[10..20],
        &get_identity_key(),
        &parts,
        Ended,
        10..15,
    );
    silence_relays(&mut relays[10..20]);
    assert_output(&relays, LAST_SHOW, 4, &earlier);
}

#[test]
fn end_marker_closes_a_show_whose_last_record_is_lost() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 3, true));
    for floor in [0, 2] {
        let mut relays = store_on_homes(&[], floor);
        add_show(&mut relays, &key, &parts, Open, 0..5);
        assert_output(&relays, LAST_SHOW, 0, &parts);
    }
}

#[test]
fn revoked_segment_of_an_open_broadcast_may_yet_be_vouched_for() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 3, false));
    let mut relays = store_on_homes(&parts, 2);
    add_show(&mut relays, &key, &parts[..2], Open, 0..5);
    let (items, _) = assert_output(&relays, create_bounds(0, 2), 4, &parts[..2]);
    assert!(!has_defect(&items, MissingReason::Revoked));
}

#[test]
fn segment_of_an_unsynchronized_relay_waits_for_its_records() {
    let mut relays = store_on_homes(&sign_broadcast(&[], 1, 0, 1, true), 0);
    (relays.iter_mut()).for_each(|relay| relay.behaviour = Behaviour::CatchUp);
    let mut network = start_fetch(&relays, create_bounds(0, 0));
    for time_ms in (0..8000).step_by(50) {
        network.run_until(time_ms);
        assert_eq!(network.poll_item(), None);
    }
    (network.relays[0].behaviour, network.relays[0].records) =
        (Behaviour::Honest, vec![sign_revocation(2)]);
    assert!(expect_segment(&network.finish_fetch()[0]).is_revoked);
}

#[test]
fn colluders_change_neither_the_start_nor_the_end_of_the_last_show() {
    let (mut honest, parts) = create_two_shows();
    let revocation = sign_revocation(2);
    honest
        .iter_mut()
        .for_each(|relay| relay.records.push(revocation.clone()));
    for seed in 0..300 {
        let (mut rng, mut relays) = (Rng::with_seed(seed), honest.clone());
        relays
            .iter_mut()
            .for_each(|relay| relay.round_trip_ms = rng.u64(1..200));
        for rank in rng.choose_multiple(0..7, 4) {
            let (relay, delay_ms) = (&mut relays[rank], rng.u64(..2000));
            let behaviours = [
                Behaviour::Honest,
                Behaviour::Withhold,
                Behaviour::Alter,
                Behaviour::Refuse { delay_ms },
                Behaviour::Delay { delay_ms },
                Behaviour::Drip {
                    interval_ms: delay_ms,
                },
            ];
            relay.behaviour = rng.choice(behaviours).unwrap();
            (relay.records, relay.statements, relay.broadcasts) = Default::default();
            relay.segments.retain(|_, _| rng.bool());
            for _ in 0..rng.usize(..4) {
                let id = SegmentId {
                    sequence: FIRST + rng.u64(..5000),
                    serial: 2,
                    ..get_segment_id(&parts[..1])
                };
                relay.segments.insert(id, parts[..1].to_vec());
            }
        }
        println!("seed {seed}");
        assert_output(&relays, LAST_SHOW, 0, &parts);
    }
}

#[test]
fn colluders_that_invent_segments_without_end_cannot_keep_a_fetch_from_ending() {
    let (mut relays, parts) = create_final_show();
    for rank in [0, 3, 6, 9, 21] {
        relays[rank].behaviour = Behaviour::Invent { claim_count: 256 };
    }
    for bounds in [
        LAST_SHOW,
        [Bound::Sequence(FIRST - 3000), Bound::SecondsAgo(0)],
    ] {
        let (_, time_ms) = assert_output(&relays, bounds, 0, &parts);
        assert!(time_ms < 15_000, "{time_ms} ms");
    }
}

#[test]
fn fetch_from_one_disk_ignores_what_the_relay_would_rebuild() {
    let parts = sign_broadcast(&[], 1, 0, 1, true);
    let mut relays = create_relays();
    relays[20].store_parts(&parts);
    for behaviour in [Behaviour::Honest, Behaviour::Rebuild] {
        relays[20].behaviour = behaviour;
        let mut config = configure_fetch(FIRST..=FIRST);
        config.bootstrap.truncate(1);
        (config.is_pinned, config.allows_proxy) = (true, false);
        let (_, output, _) = judge_fetch(&mut ModelNetwork::new(&relays, config, 0));
        assert_eq!(output == parts, behaviour == Behaviour::Honest);
    }
}

#[test]
fn shards_past_retention_count_only_if_they_can_restore_a_segment() {
    let parts = sign_broadcast(&[], 1, 0, 6, true);
    for (holder_count, behaviour, expected) in [
        (7, Behaviour::FailRebuild, &parts[6..]),
        (8, Behaviour::Rebuild, &parts[..]),
    ] {
        let mut relays = store_on_homes(&parts[6..], 0);
        let key = get_identity_key();
        flood_record(&mut relays, &key, create_record(&key, &parts, Ended, 0..5));
        for relay in &mut relays[5..][..holder_count] {
            relay.store_parts(&parts[..6]);
            relay.behaviour = behaviour;
        }
        for relay in &mut relays {
            relay.retained_from_sequence = FIRST + 3;
        }
        assert_output(&relays, LAST_SHOW, 0, expected);
        assert_output(&relays, create_bounds(0, 5), 0, expected);
    }
}

#[test]
fn show_on_late_ranks_is_found_by_its_record_and_never_hidden_by_their_silence() {
    let (mut relays, earlier) = create_final_show();
    let parts = sign_broadcast(&earlier, 2, 20, 3, true);
    add_show(&mut relays, &get_identity_key(), &parts, Ended, 22..25);
    let mut config = configure_fetch(FIRST + 20..=FIRST + 22);
    config.bootstrap.truncate(2);
    let mut network = ModelNetwork::new(
        &relays,
        FetchConfig {
            mode: FetchMode::Playback,
            ..config.clone()
        },
        0,
    );
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    config.bounds = Some(LAST_SHOW);
    for (exit_code, expected) in [(0, parts), (1, Vec::new())] {
        let (actual_code, output, _) =
            judge_fetch(&mut ModelNetwork::new(&relays, config.clone(), 0));
        assert!((actual_code, output) == (exit_code, expected));
        silence_relays(&mut relays[22..]);
    }
}

#[test]
fn copy_that_repair_moved_beyond_the_first_ranks_is_found() {
    let (mut relays, parts) = create_final_show();
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.segments.clear());
    relays[24].store_parts(&parts);
    let mut config = configure_fetch(FIRST + 10..=FIRST + 12);
    config.bootstrap.truncate(2);
    assert!(judge_fetch(&mut ModelNetwork::new(&relays, config, 0)).1 == parts);
}

#[test]
fn viewer_asks_only_the_holders_for_a_pending_segment() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 3, false));
    let (mut relays, mut record) = (create_relays(), create_record(&key, &parts, Open, 0..5));
    record.progress = Progress::from_run(3, SaveState::Pending);
    add_broadcast(&mut relays, &key, &parts[2..], record);
    let config = FetchConfig {
        mode: FetchMode::Playback,
        ..configure_fetch(FIRST..=FIRST + 2)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.awaits_upload = true;
    network.run_until(10_000);
    network.relays[3].store_parts(&parts);
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert_eq!(network.dials.len(), 10);
}

#[test]
fn fetch_through_a_blocking_relay_is_not_retried_and_names_no_silent_relay() {
    let mut relays = create_relays();
    let config = FetchConfig {
        bootstrap: vec![gust_wire::Contact::from_relay(&relays[0].advertisement)],
        is_pinned: true,
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(FIRST..=FIRST + 2)
    };
    (relays.iter_mut()).for_each(|relay| relay.behaviour = Behaviour::Delay { delay_ms: 60_000 });
    relays[0].behaviour = Behaviour::Block;
    let mut network = ModelNetwork::new(&relays, config, 0);
    assert!(judge_fetch(&mut network).0 == 1);
    assert!(network.time_ms < 10_000 && network.get_fetcher().silent_relays().is_empty());
    assert_eq!(network.get_range().count_blocking_relays(), 1);
}

#[test]
fn blocked_earlier_show_does_not_concern_the_last_one() {
    let (mut relays, earlier) = create_final_show();
    let parts = sign_broadcast(&earlier, 2, 14, 3, true);
    (relays[..5].iter_mut()).for_each(|relay| relay.behaviour = Behaviour::Block);
    add_show(&mut relays, &get_identity_key(), &parts, Ended, 5..10);
    assert!(assert_output(&relays, LAST_SHOW, 0, &parts).1 < 3000);
}

#[test]
fn show_with_only_a_partial_segment_does_not_hide_the_last_one() {
    for (state, exit_code) in [(Open, 4), (Aborted, 0)] {
        let (mut relays, parts) = create_final_show();
        let fragment = &sign_broadcast(&parts, 2, 20, 1, false)[..1];
        add_show(&mut relays, &get_identity_key(), fragment, state, 0..5);
        let (items, _) = assert_output(&relays, LAST_SHOW, exit_code, &parts);
        assert!(items[0].get_defect().is_some() && items[0].get_last_sequence() == FIRST + 20);
    }
}

#[test]
fn branch_that_outlasts_the_explicitly_vouched_one_is_left_out() {
    let (mut relays, winner) = create_final_show();
    let loser_key = create_session_key(&derive_key("channel", 0), 2, FIRST..=FIRST + 100);
    let loser = sign_with_key(&[], &loser_key, 11, 5, true);
    add_show(&mut relays, &get_identity_key(), &loser, Ended, 0..5);
    assert_output(&relays, name_show(&winner), 3, &[]);
    let key = SessionKey::derive_explicit_voucher(&derive_key("channel", 0));
    let links = Vec::from_iter(
        winner
            .chunks(PARTS_PER_SEGMENT)
            .map(|parts| parts[1].header.link()),
    );
    relays[2]
        .statements
        .extend(Statement::sign_vouches(&key, &links));
    for bounds in [LAST_SHOW, name_show(&winner), create_bounds(0, 20)] {
        assert_output(&relays, bounds, 0, &winner);
    }
    for bounds in [name_show(&loser), create_bounds(14, 15)] {
        assert!(has_defect(
            &assert_output(&relays, bounds, 1, &[]).0,
            MissingReason::Superseded
        ));
    }
}
