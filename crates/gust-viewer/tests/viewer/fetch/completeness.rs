//! A fetch that succeeds has every saved segment of its range, or names it with its true reason.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{
    BroadcastId, LogWriter, Part, PartDraft, PartFlags, Payload, SessionKey, Statement,
    delegate_key,
};
use gust_viewer::fetch::{
    Bound, FetchConfig, FetchItem, FetchMode, MissingRange, MissingReason, RecordingReader,
    RecordingWriter,
};
use gust_wire::SegmentId;

use super::model::check_seeds;
use super::network::{
    FIRST, ModelNetwork, RELAY_COUNT, collect_parts, configure_fetch, create_relays,
    expect_segment, sign_revocation, sign_seal,
};
use super::relay::{Behaviour, ModelRelay, get_segment_id};

const LAST_SHOW: [Bound; 2] = [Bound::LastBroadcast; 2];
const PARTS_PER_SEGMENT: usize = 2;

/// Signs `segment_count` segments from `FIRST + offset`, which link to the last of `previous`.
fn sign_broadcast(
    previous: &[Part],
    serial: u64,
    offset: u64,
    segment_count: usize,
    has_end: bool,
) -> Vec<Part> {
    // A key expires with its broadcast.
    let key = create_session_key(
        &derive_key("channel", 0),
        serial,
        FIRST..=FIRST + offset + segment_count as u64 - 1,
    );
    sign_with_key(previous, &key, offset, segment_count, has_end)
}

fn sign_with_key(
    previous: &[Part],
    key: &SessionKey,
    offset: u64,
    segment_count: usize,
    has_end: bool,
) -> Vec<Part> {
    let broadcast = BroadcastId {
        first_sequence: FIRST + offset,
        nonce: 0,
    };
    let mut writer = LogWriter::new(broadcast, previous.last().map(|part| part.header.link()));
    let part_count = segment_count * PARTS_PER_SEGMENT;
    let sign_part = |number: usize| {
        let flags = PartFlags {
            is_last: number.is_multiple_of(PARTS_PER_SEGMENT),
            is_end: has_end && number == part_count,
            ..PartFlags::default()
        };
        let draft = PartDraft {
            payload: Payload::new("a"),
            flags,
            ..PartDraft::default()
        };
        writer.append_part(key, draft).unwrap()
    };
    (1..=part_count).map(sign_part).collect()
}

fn sign_identity_vouches(parts: &[Part]) -> Vec<Statement> {
    let links = parts
        .chunks(PARTS_PER_SEGMENT)
        .map(|parts| parts[parts.len() - 1].header.link());
    Statement::sign_vouches(
        &SessionKey::from_identity(&derive_key("channel", 0)),
        &Vec::from_iter(links),
    )
}

/// Returns relays whose homes hold `parts`, and that all know the revocation `floor`.
fn store_on_homes(parts: &[Part], floor: u64) -> Vec<ModelRelay> {
    let mut relays = create_relays();
    relays[..5]
        .iter_mut()
        .for_each(|relay| relay.store_parts(parts));
    let revocation = sign_revocation(floor);
    relays
        .iter_mut()
        .for_each(|relay| relay.records.push(revocation.clone()));
    relays
}

fn silence_relays(relays: &mut [ModelRelay]) {
    relays
        .iter_mut()
        .for_each(|relay| relay.behaviour = Behaviour::Silent);
}

fn create_bounds(first_offset: u64, last_offset: u64) -> [Bound; 2] {
    [first_offset, last_offset].map(|offset| Bound::Sequence(FIRST + offset))
}

/// Starts a fetch with the settings of `gust fetch`.
fn start_fetch(relays: &[ModelRelay], bounds: [Bound; 2]) -> ModelNetwork {
    let (sequences, bounds) = match bounds {
        [Bound::Sequence(first), Bound::Sequence(last)] => (first..=last, None),
        bounds => (0..=0, Some(bounds)),
    };
    let config = FetchConfig {
        bounds,
        requires_confirmation: true,
        retry_duration: Duration::from_secs(15),
        ..configure_fetch(sequences)
    };
    ModelNetwork::new(relays, config, 0)
}

fn is_failure(item: &FetchItem) -> bool {
    match item {
        FetchItem::Segment(segment) => {
            segment.is_unconfirmed || segment.is_disputed && !segment.is_revoked
        }
        FetchItem::Missing(range) => range.reason == MissingReason::Unreachable,
    }
}

/// Returns the parts that `gust fetch` would write, or `None` if it would fail.
fn collect_output(mut items: Vec<FetchItem>) -> Option<Vec<Part>> {
    let has_failed = items.iter().any(is_failure);
    items.retain(|item| matches!(item, FetchItem::Segment(segment) if !segment.is_revoked));
    (!has_failed).then(|| collect_parts(&items))
}

#[track_caller]
fn assert_output(relays: &[ModelRelay], bounds: [Bound; 2], expected: Option<&[Part]>) {
    let parts = collect_output(start_fetch(relays, bounds).finish_fetch());
    assert_eq!(
        parts.as_deref().map(list_positions),
        expected.map(list_positions)
    );
}

fn list_positions(parts: &[Part]) -> Vec<(u64, u64)> {
    Vec::from_iter(
        parts
            .iter()
            .map(|part| (part.header.position.sequence - FIRST, part.header.serial())),
    )
}

#[test]
fn successful_fetch_has_or_names_every_saved_segment() {
    check_seeds(|seed| {
        let (mut rng, mut relays) = (Rng::with_seed(seed), create_relays());
        let (mut parts, mut offset, mut serial) = (Vec::new(), 0, 1);
        for _ in 0..rng.usize(1..=4) {
            let segment_count = rng.usize(1..=4);
            parts.extend(sign_broadcast(
                &parts,
                serial,
                offset,
                segment_count,
                rng.bool(),
            ));
            offset += segment_count as u64 + rng.choice([0, 1, 20, 400]).unwrap();
            serial += rng.u64(..2);
        }
        let (floor, rank_count) = (rng.u64(..=serial + 1), rng.choice([5, 8]).unwrap());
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
            let items = network.finish_fetch();
            if let Some(item) = items.iter().find(|item| is_failure(item)) {
                assert!(fault_count > 2, "{bounds:?} failed with {item:?}");
                continue;
            }
            assert!(
                fault_count > 2 || network.time_ms <= 10_000,
                "{bounds:?} took {} ms",
                network.time_ms
            );
            let fetched = items.iter().filter_map(|item| match item {
                FetchItem::Segment(segment) => Some((segment.id.sequence, !segment.is_revoked)),
                FetchItem::Missing(_) => None,
            });
            // A clock reading is accurate to a second.
            let is_age = matches!(bounds[0], Bound::SecondsAgo(_));
            let fetched =
                fetched.filter(|(sequence, _)| !is_age || sequence + 1 != *sequences.start());
            let expected = saved
                .range(sequences.clone())
                .map(|(&sequence, entry)| (sequence, entry.1));
            assert_eq!(
                Vec::from_iter(fetched),
                Vec::from_iter(expected),
                "{bounds:?}"
            );
        }
    });
}

#[test]
fn three_silent_domains_may_hide_the_rest_of_a_show_or_a_later_one() {
    for has_end in [false, true] {
        let parts = sign_broadcast(&[], 1, 0, 3, has_end);
        let mut relays = store_on_homes(&parts, 0);
        relays[0].statements = sign_identity_vouches(&parts);
        for (silent_count, expected) in [(2, Some(&parts[..])), (3, None)] {
            silence_relays(&mut relays[3..][..silent_count]);
            assert_output(&relays, LAST_SHOW, expected);
            assert_output(&relays, create_bounds(0, 20), expected);
            assert_output(&relays, create_bounds(0, 2), Some(&parts));
        }
    }
}

#[test]
fn last_show_spans_its_broadcasts_back_to_an_end_marker() {
    let earlier = sign_broadcast(&[], 1, 0, 3, true);
    let mut parts = sign_broadcast(&earlier, 1, 10, 3, false);
    parts.extend(sign_broadcast(&parts, 1, 500, 3, false));
    parts.extend(sign_broadcast(&parts, 2, 504, 3, true));
    let mut relays = store_on_homes(&[&earlier[..], &parts].concat(), 2);
    relays[0].statements = sign_identity_vouches(&parts);
    assert_output(&relays, LAST_SHOW, Some(&parts));
}

#[test]
fn revoked_broadcast_that_outlasts_the_last_show_is_named_and_hides_nothing() {
    let earlier = sign_broadcast(&[], 2, 0, 3, true);
    let (parts, revoked) = (
        sign_broadcast(&earlier, 2, 20, 3, true),
        sign_broadcast(&earlier, 1, 10, 300, true),
    );
    let mut relays = store_on_homes(&[&earlier[..], &parts, &revoked].concat(), 2);
    relays[0].statements = sign_identity_vouches(&parts);
    let items = start_fetch(&relays, LAST_SHOW).finish_fetch();
    assert!(
        items[3..290]
            .iter()
            .all(|item| expect_segment(item).is_revoked)
    );
    assert!(collect_output(items) == Some(parts));
}

#[test]
fn vouch_for_a_tail_that_was_never_uploaded_does_not_hide_the_last_show() {
    let earlier = sign_broadcast(&[], 2, 0, 3, true);
    let parts = sign_broadcast(&earlier, 1, 10, 5, false);
    let mut relays = store_on_homes(&[&earlier[..], &parts[..7]].concat(), 2);
    relays[0].statements = sign_identity_vouches(&parts);
    let items = start_fetch(&relays, LAST_SHOW).finish_fetch();
    assert!(
        matches!(items[3], FetchItem::Missing(range) if range.reason == MissingReason::NotStored)
    );
    assert!(collect_output(items).as_deref() == Some(&parts[..6]));
}

#[test]
fn slow_local_clock_shortens_no_range() {
    let parts = sign_broadcast(&[], 1, 3650, 40, true);
    let mut relays = store_on_homes(&parts, 0);
    relays
        .iter_mut()
        .for_each(|relay| relay.clock_offset_ms = 100_500);
    assert_output(&relays, LAST_SHOW, Some(&parts));
    assert_output(
        &relays,
        [Bound::SecondsAgo(20), Bound::SecondsAgo(0)],
        Some(&parts[60..]),
    );
}

#[test]
fn unfinished_tail_is_unreachable_if_two_homes_are_silent_and_two_were_down() {
    let parts = sign_broadcast(&[], 1, 0, 3, false);
    let mut relays = store_on_homes(&parts, 0);
    silence_relays(&mut relays[..2]);
    for (rank, expected) in [(3, Some(&parts[..])), (4, None)] {
        relays[rank].started_at_sequence = FIRST + 10;
        assert_output(&relays, LAST_SHOW, expected);
        assert_output(&relays, create_bounds(0, 9), expected);
    }
}

#[test]
fn unvouched_segment_or_seal_is_unconfirmed_while_three_domains_are_silent() {
    let parts = sign_broadcast(&[], 1, 0, 1, false);
    for parts in [&parts[..], &parts[..1]] {
        let mut relays = store_on_homes(parts, 0);
        relays[0].statements.push(sign_seal(&parts[..1], 2));
        assert_output(&relays, create_bounds(0, 0), Some(parts));
        silence_relays(&mut relays[5..8]);
        assert_output(&relays, create_bounds(0, 0), None);
    }
}

#[test]
fn revoked_rival_disputes_an_unvouched_segment_unless_it_follows_the_revocation() {
    let (serial, identity) = ((FIRST - 100) * 1000, derive_key("channel", 0));
    // The floor, whether the newer key carries it, when that key was issued, and the result.
    for (floor, is_floor_known, issue_sequence, is_disputed) in [
        ((FIRST + 20) * 1000, true, FIRST + 20, true),
        (serial + 1, false, FIRST - 90, true),
        (serial + 2000, false, FIRST - 90, true),
        ((FIRST - 20) * 1000, true, FIRST - 19, false),
        ((FIRST + 57) * 1000, true, FIRST - 1, false),
    ] {
        let (revoked, sequences) = (
            sign_broadcast(&[], serial, 0, 3, true),
            issue_sequence - 60..=FIRST + 100,
        );
        let key = delegate_key(
            &identity,
            derive_key("session", 0),
            sequences,
            floor + 1,
            floor * u64::from(is_floor_known),
        );
        let parts = sign_with_key(&[], &key, 0, 3, true);
        let mut relays = store_on_homes(&[&revoked[..], &parts].concat(), floor);
        assert_output(
            &relays,
            create_bounds(0, 2),
            (!is_disputed).then_some(&parts),
        );
        relays[0].statements = sign_identity_vouches(&parts);
        assert_output(&relays, create_bounds(0, 2), Some(&parts));
    }
}

#[test]
fn revocation_during_a_fetch_makes_it_outdated() {
    let relays = store_on_homes(&sign_broadcast(&[], 1, 0, 3, true), 0);
    let mut network = start_fetch(&relays, create_bounds(0, 2));
    network.fetch_next();
    network.run_until(5000);
    network.relays[1].records.push(sign_revocation(2));
    network.finish_fetch();
    assert!(network.fetcher.is_outdated());
}

#[test]
fn segment_of_an_unsynchronized_relay_waits_for_its_records() {
    let mut relays = store_on_homes(&sign_broadcast(&[], 1, 0, 1, true), 0);
    relays
        .iter_mut()
        .for_each(|relay| relay.behaviour = Behaviour::CatchUp);
    let mut network = start_fetch(&relays, create_bounds(0, 0));
    network.run_until(2000);
    assert_eq!(
        network
            .fetcher
            .poll_item(network.now(), &mut network.outbox),
        None
    );
    (network.relays[0].behaviour, network.relays[0].records) =
        (Behaviour::Honest, vec![sign_revocation(2)]);
    assert!(expect_segment(&network.finish_fetch()[0]).is_revoked);
}

#[test]
fn one_relay_that_conceals_the_silent_others_shows_no_absence() {
    let mut relays = create_relays();
    silence_relays(&mut relays);
    relays[24].behaviour = Behaviour::Lure { first_rank: 24 };
    assert_output(&relays, create_bounds(0, 9), None);
}

#[test]
fn unsealed_fragment_of_an_old_key_ends_at_the_next_link_if_every_home_answers() {
    let mut parts = sign_broadcast(&[], 1, 0, 2, false)[..3].to_vec();
    parts.extend(sign_broadcast(&parts, 2, 10, 1, true));
    let mut relays = store_on_homes(&parts, 0);
    assert_output(&relays, create_bounds(0, 1), Some(&parts[..3]));
    silence_relays(&mut relays[..1]);
    assert_output(&relays, create_bounds(0, 1), Some(&parts[..2]));
}

#[test]
fn colluders_change_neither_the_start_nor_the_end_of_the_last_show() {
    let earlier = sign_broadcast(&[], 1, 0, 3, true);
    let mut parts = sign_broadcast(&earlier, 1, 10, 4, false);
    parts.extend(sign_broadcast(&parts, 2, 400, 4, true));
    let stored = [&earlier[..], &parts].concat();
    let mut honest = store_on_homes(&stored, 2);
    let vouches = sign_identity_vouches(&stored);
    honest[..5]
        .iter_mut()
        .for_each(|relay| relay.statements = vouches.clone());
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
            (relay.records, relay.statements) = Default::default();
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
        let items = start_fetch(&relays, LAST_SHOW).finish_fetch();
        let failure = items.iter().find(|item| is_failure(item)).cloned();
        // Three relays that claim a later segment and withhold it look like its three ackers.
        let claimants = relays
            .iter()
            .filter(|relay| relay.segments.keys().any(|id| !id.is_complete));
        if failure.is_some() && claimants.count() >= 3 {
            continue;
        }
        let positions = collect_output(items).as_deref().map(list_positions);
        assert_eq!(
            positions,
            Some(list_positions(&parts)),
            "seed {seed}: {failure:?}"
        );
    }
}

#[test]
fn run_that_crashed_before_the_last_show_is_named() {
    let earlier = sign_broadcast(&[], 1, 0, 3, false);
    let parts = sign_broadcast(&earlier[..5], 2, 10, 3, true);
    let relays = store_on_homes(&[&earlier[..5], &parts].concat(), 0);
    let items = start_fetch(&relays, LAST_SHOW).finish_fetch();
    assert!(
        matches!(items[0], FetchItem::Missing(range) if (range.first_sequence, range.reason) == (FIRST, MissingReason::EarlierRun))
    );
    assert!(collect_output(items) == Some(parts));
}

#[test]
fn home_that_repairs_without_a_restart_still_counts_while_two_are_silent() {
    let parts = sign_broadcast(&[], 1, 0, 3, true);
    let mut relays = store_on_homes(&parts, 0);
    silence_relays(&mut relays[..2]);
    relays[2].rebuilding_through_sequence = Some(FIRST + 2);
    assert_output(&relays, LAST_SHOW, Some(&parts));
}

#[test]
fn silent_relays_delay_the_probes_of_a_fetch_only_once() {
    let parts = sign_broadcast(&[], 1, 0, 3, false);
    let mut relays = store_on_homes(&parts[..5], 0);
    relays.iter_mut().for_each(|relay| relay.round_trip_ms = 10);
    silence_relays(&mut relays[..2]);
    let mut network = start_fetch(&relays, LAST_SHOW);
    assert!(collect_output(network.finish_fetch()).as_deref() == Some(&parts[..4]));
    assert!(network.time_ms < 4500, "{} ms", network.time_ms);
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
        let output = collect_output(ModelNetwork::new(&relays, config, 0).finish_fetch());
        assert_eq!(
            output.as_ref() == Some(&parts),
            behaviour == Behaviour::Honest
        );
    }
}

#[test]
fn explicit_range_names_a_short_tail_that_a_crash_left_unsaved() {
    for (lost_count, is_linked) in [(1, false), (4, true), (5, true)] {
        let signed = sign_broadcast(&[], 1, 0, 3 + lost_count, false);
        let stored = &signed[..3 * PARTS_PER_SEGMENT];
        let next = sign_broadcast(if is_linked { &signed } else { stored }, 2, 20, 3, true);
        let parts = [stored, &next].concat();
        let mut relays = store_on_homes(&parts, 0);
        relays[0].statements = sign_identity_vouches(&signed);
        let items = start_fetch(&relays, create_bounds(0, 22)).finish_fetch();
        let is_named = matches!(items[3], FetchItem::Missing(range) if range.reason == MissingReason::NotStored);
        assert_eq!(is_named, lost_count <= 4);
        assert!(collect_output(items) == is_named.then_some(parts));
        silence_relays(&mut relays[2..5]);
        assert_output(&relays, create_bounds(0, 22), None);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_three_departed_relays_fail_the_fetch_of_a_later_show() {
    let parts = sign_broadcast(&[], 1, 0, 3, true);
    let mut relays = store_on_homes(&parts, 0);
    relays[0].statements = sign_identity_vouches(&parts);
    silence_relays(&mut relays[12..15]);
    assert_output(&relays, create_bounds(0, 2), Some(&parts));
    let output = collect_output(start_fetch(&relays, LAST_SHOW).finish_fetch());
    assert!(output == Some(parts), "known issue");
}

#[test]
fn bootstrap_relays_that_still_have_the_old_authority_may_hold_a_show() {
    let parts = sign_broadcast(&[], 1, 10, 3, true);
    for (old_count, expected) in [(2, Some(&parts[..])), (3, None)] {
        let mut relays = store_on_homes(&parts, 0);
        relays[RELAY_COUNT - old_count..]
            .iter_mut()
            .for_each(ModelRelay::replace_authority);
        assert_output(&relays, create_bounds(0, 12), expected);
    }
}

#[test]
fn former_holders_of_a_replaced_authority_may_hide_a_show_unless_few_relays_name_them() {
    let parts = sign_broadcast(&[], 1, 0, 3, true);
    let former = [100, 101, 102].map(|index| {
        gust_log::fixtures::create_relay(&derive_key("leaked", 0), index, &format!("d{index}"), 100)
            .1
    });
    for (source_count, expected) in [(5, Some(&parts[..])), (20, None)] {
        let mut relays = store_on_homes(&parts, 0);
        relays[0].statements = sign_identity_vouches(&parts);
        for relay in &mut relays[..source_count] {
            relay.pointers = former.to_vec();
        }
        assert_output(&relays, LAST_SHOW, expected);
        assert_output(&relays, create_bounds(0, 2), Some(&parts));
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
        for relay in &mut relays[5..][..holder_count] {
            relay.store_parts(&parts[..6]);
            relay.behaviour = behaviour;
        }
        for relay in &mut relays {
            relay.retained_from_sequence = FIRST + 3;
        }
        assert_output(&relays, LAST_SHOW, Some(expected));
        assert_output(&relays, create_bounds(0, 5), Some(expected));
    }
}

#[test]
fn segments_that_the_publisher_abandoned_are_named_and_the_rest_is_recorded() {
    let key = create_session_key(&derive_key("channel", 0), 1, FIRST..=FIRST + 100);
    let mut signed = sign_with_key(&[], &key, 0, 2, false);
    signed.extend(sign_with_key(&signed, &key, 10, 12, true));
    // The second broadcast loses its start, or its middle.
    for first_index in [4, 8] {
        let (parts, next) = (
            [&signed[..first_index], &signed[22..]].concat(),
            &signed[22].header,
        );
        let mut relays = store_on_homes(&parts, 0);
        assert_output(&relays, create_bounds(0, 21), None);
        let resumption =
            Statement::sign_resumption(&key, next.position.sequence, signed[21].header.hash());
        relays[0].statements.extend(resumption);
        assert_output(&relays, LAST_SHOW, Some(&parts));
        let items = start_fetch(&relays, create_bounds(0, 21)).finish_fetch();
        assert!(items.contains(&FetchItem::Missing(MissingRange {
            first_sequence: signed[first_index].header.position.sequence,
            last_sequence: next.position.sequence - 1,
            reason: MissingReason::NotStored,
        })));
        for has_statements in [true, false] {
            let mut writer = RecordingWriter::new(Vec::new()).unwrap();
            for item in &items {
                let FetchItem::Segment(segment) = item else {
                    writer.write_omission().unwrap();
                    continue;
                };
                if has_statements {
                    writer.write_statements(&segment.statements).unwrap();
                }
                (segment.parts.iter()).for_each(|part| writer.write_part(part).unwrap());
            }
            let bytes = writer.finish(Vec::new()).unwrap();
            let mut reader = RecordingReader::new(&bytes[..], next.channel).unwrap();
            let is_valid =
                std::iter::from_fn(|| reader.read_part().transpose()).all(|part| part.is_ok());
            assert_eq!(is_valid, has_statements || first_index == 4);
        }
        silence_relays(&mut relays[2..5]);
        assert_output(&relays, create_bounds(0, 21), None);
    }
}

#[test]
fn search_asks_a_further_rank_for_each_relay_that_blocks_the_channel() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 0, 3, true));
    (relays[..5].iter_mut()).for_each(|relay| relay.behaviour = Behaviour::Block);
    (relays[22..].iter_mut()).for_each(|relay| relay.store_parts(&parts));
    for expected in [Some(parts), None] {
        let mut config = configure_fetch(FIRST..=FIRST + 2);
        config.bootstrap.truncate(2);
        assert!(collect_output(ModelNetwork::new(&relays, config, 0).finish_fetch()) == expected);
        silence_relays(&mut relays[22..]);
    }
}

#[test]
fn show_behind_relays_that_have_restarted_without_their_block_is_found() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 0, 3, true));
    (relays[22..].iter_mut()).for_each(|relay| relay.store_parts(&parts));
    (relays[..5].iter_mut()).for_each(|relay| relay.started_at_sequence = FIRST + 3585);
    for silent_count in [0, 2] {
        silence_relays(&mut relays[..silent_count]);
        for mode in [FetchMode::Recording, FetchMode::Playback] {
            let mut config = configure_fetch(FIRST..=FIRST + 2);
            config.bootstrap.truncate(2);
            config.mode = mode;
            let mut network = ModelNetwork::new(&relays, config, 0);
            assert!(collect_output(network.finish_fetch()).as_ref() == Some(&parts));
            assert!(network.time_ms <= 10_000);
        }
    }
}

#[test]
fn silent_ranks_beyond_the_searched_ones_fail_no_fetch_after_a_restart() {
    let parts = sign_broadcast(&[], 1, 0, 3, true);
    let mut relays = store_on_homes(&parts, 0);
    (relays.iter_mut()).for_each(|relay| relay.started_at_sequence = FIRST + 3599);
    silence_relays(&mut relays[22..]);
    assert_output(&relays, LAST_SHOW, Some(&parts));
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
    assert!(collect_output(network.finish_fetch()).is_none());
    assert!(network.time_ms < 10_000 && network.fetcher.silent_relays().is_empty());
    assert_eq!(network.fetcher.count_blocking_relays(), 1);
}

#[test]
fn blocked_earlier_show_is_named_unless_it_may_be_the_same_run() {
    let earlier = sign_broadcast(&[], 1, 0, 3, true);
    // The next show has a new key, the same key, or a key that follows a revocation.
    for (serial, floor, is_other_run) in [(2, 0, true), (1, 0, false), (2, 2, false)] {
        let (identity, session) = (derive_key("channel", 0), derive_key("session", serial));
        let key = delegate_key(&identity, session, FIRST..=FIRST + 100, serial, floor);
        let parts = sign_with_key(&earlier, &key, 4, 3, true);
        let mut relays = store_on_homes(&earlier, 0);
        (relays[..5].iter_mut()).for_each(|relay| relay.behaviour = Behaviour::Block);
        (relays[5..10].iter_mut()).for_each(|relay| relay.store_parts(&parts));
        let mut network = start_fetch(&relays, LAST_SHOW);
        let items = network.finish_fetch();
        let is_named = items.contains(&FetchItem::Missing(MissingRange {
            first_sequence: FIRST + 2,
            last_sequence: FIRST + 2,
            reason: MissingReason::BlockedRun,
        }));
        assert!(collect_output(items) == is_other_run.then_some(parts));
        assert_eq!(is_named, is_other_run);
        assert!(!is_other_run || network.time_ms <= 10_000);
    }
}

/// Returns what a default fetch writes if the homes hold one show, and the last three ranks the next, which
/// are the second result. The others have `behaviour`.
fn fetch_show_on_late_ranks(
    behaviour: Behaviour,
    are_holders_silent: bool,
) -> (Option<Vec<Part>>, Vec<Part>) {
    let earlier = sign_broadcast(&[], 1, 0, 3, true);
    let parts = sign_broadcast(&earlier, 2, 20, 3, true);
    let mut relays = store_on_homes(&earlier, 0);
    (relays.iter_mut()).for_each(|relay| relay.behaviour = behaviour);
    (relays[22..].iter_mut()).for_each(|relay| relay.store_parts(&parts));
    if are_holders_silent {
        silence_relays(&mut relays[22..]);
    }
    let mut config = FetchConfig {
        bounds: Some(LAST_SHOW),
        requires_confirmation: true,
        ..configure_fetch(0..=0)
    };
    config.bootstrap.truncate(2);
    (
        collect_output(ModelNetwork::new(&relays, config, 0).finish_fetch()),
        parts,
    )
}

#[test]
fn holders_behind_formerly_blocking_relays_are_searched_and_their_silence_counts() {
    let (output, expected) = fetch_show_on_late_ranks(Behaviour::Unblock, false);
    assert!(output == Some(expected));
    assert!(
        fetch_show_on_late_ranks(Behaviour::Unblock, true)
            .0
            .is_none()
    );
}

#[test]
fn one_explicit_vouch_decides_between_two_automatic_ones() {
    let branches = [1, 2].map(|serial| sign_broadcast(&[], serial, 0, 3, true));
    let key = SessionKey::derive_explicit_voucher(&derive_key("channel", 0));
    // The explicitly vouched branches, the stored ones, and the result.
    for (vouched, stored, expected) in [
        (0..0, 0..2, None),
        (0..1, 0..2, Some(&branches[0][..])),
        (1..2, 0..2, Some(&branches[1][..])),
        (0..2, 0..2, None),
        // A dead primary never uploaded what its state directory lists.
        (0..1, 1..2, Some(&branches[1][..])),
    ] {
        let mut relays = store_on_homes(&branches[stored].concat(), 3);
        let statements = &mut relays[0].statements;
        statements.extend(
            branches
                .iter()
                .flat_map(|parts| sign_identity_vouches(parts)),
        );
        for parts in &branches[vouched] {
            let links = parts
                .chunks(PARTS_PER_SEGMENT)
                .map(|parts| parts[1].header.link());
            statements.extend(Statement::sign_vouches(&key, &Vec::from_iter(links)));
        }
        assert_output(&relays, create_bounds(0, 2), expected);
    }
}

#[test]
fn broadcast_with_only_a_partial_segment_does_not_hide_the_last_show() {
    for has_end in [true, false] {
        let parts = sign_broadcast(&[], 1, 0, 3, has_end);
        let fragment = &sign_broadcast(&parts, 2, 20, 1, false)[..1];
        let relays = store_on_homes(&[&parts[..], fragment].concat(), 0);
        let items = start_fetch(&relays, LAST_SHOW).finish_fetch();
        assert!(items.contains(&FetchItem::Missing(MissingRange {
            first_sequence: FIRST + 20,
            last_sequence: FIRST + 20,
            reason: MissingReason::Partial,
        })));
        assert!(collect_output(items) == Some(parts));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_branch_that_outlasts_the_explicitly_vouched_one_breaks_the_recording() {
    let (winner, loser) = (
        sign_broadcast(&[], 1, 0, 3, true),
        sign_broadcast(&[], 2, 0, 5, true),
    );
    let mut relays = store_on_homes(&[&winner[..], &loser].concat(), 3);
    let key = SessionKey::derive_explicit_voucher(&derive_key("channel", 0));
    let links = winner
        .chunks(PARTS_PER_SEGMENT)
        .map(|parts| parts[1].header.link());
    relays[0].statements = [
        sign_identity_vouches(&winner),
        sign_identity_vouches(&loser),
        Statement::sign_vouches(&key, &Vec::from_iter(links)),
    ]
    .concat();
    assert_output(&relays, create_bounds(0, 2), Some(&winner));
    let output = collect_output(start_fetch(&relays, LAST_SHOW).finish_fetch());
    assert!(output == Some(winner), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_vouch_for_unsent_segments_fails_a_range_across_a_takeover() {
    let signed = sign_broadcast(&[], 1, 0, 13, false);
    let stored = &signed[..3 * PARTS_PER_SEGMENT];
    let parts = [stored, &sign_broadcast(stored, 2, 70, 3, true)].concat();
    let mut relays = store_on_homes(&parts, 0);
    assert_output(&relays, create_bounds(0, 72), Some(&parts));
    relays[0].statements = sign_identity_vouches(&signed);
    let output = collect_output(start_fetch(&relays, create_bounds(0, 72)).finish_fetch());
    assert!(output == Some(parts), "known issue");
}
