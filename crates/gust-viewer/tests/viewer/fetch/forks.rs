//! Which branches a fetch returns, and which one it chooses.

use gust_log::{ConflictProof, ControlRecord, Part};
use gust_viewer::fetch::{FetchConfig, FetchItem, MissingReason};

use super::network::{
    FIRST, ModelNetwork, collect_parts, configure_fetch, create_relays, expect_segment,
    is_disputed, sign_branch, sign_parts, sign_revocation, sign_seal, sign_vouches,
    start_broadcast,
};
use super::relay::{Behaviour, ModelRelay, get_segment_id};

/// Returns relays that hold each chain at the given ranks, and a proof against the first two chains.
fn store_chains(chains: &[(&[Part], std::ops::Range<usize>)]) -> Vec<ModelRelay> {
    let (first, second) = std::iter::zip(chains[0].0, chains[1].0)
        .map(|(first, second)| (first.header.clone(), second.header.clone()))
        .find(|(first, second)| first != second)
        .unwrap();
    let (mut relays, record) = (
        create_relays(),
        ControlRecord::Conflict(ConflictProof { first, second }),
    );
    add_record(&mut relays, &record);
    for (parts, ranks) in chains {
        relays[ranks.clone()]
            .iter_mut()
            .for_each(|relay| relay.store_parts(parts));
    }
    relays
}

fn add_record(relays: &mut [ModelRelay], record: &ControlRecord) {
    relays
        .iter_mut()
        .for_each(|relay| relay.records.push(record.clone()));
}

fn add_vouches(relay: &mut ModelRelay, parts: &[Part], serial: u64) {
    relay.statements.extend(sign_vouches(parts, serial));
}

fn fetch_items(relays: &[ModelRelay], last_sequence: u64) -> Vec<FetchItem> {
    ModelNetwork::new(relays, configure_fetch(FIRST..=last_sequence), 0).finish_fetch()
}

#[track_caller]
fn assert_branches(item: &FetchItem, expected: &[&[Part]]) {
    let segment = expect_segment(item);
    let ids: Vec<_> = [segment]
        .into_iter()
        .chain(&segment.rivals)
        .map(|branch| branch.id)
        .collect();
    assert_eq!(
        ids,
        Vec::from_iter(expected.iter().map(|parts| get_segment_id(parts)))
    );
}

#[test]
fn shortened_third_branch_is_returned() {
    let [first, second] = [b"a", b"b"].map(|payload| sign_branch(&[], 1, 5, payload));
    let third = sign_branch(&first[..1], 1, 2, b"c");
    let mut relays = store_chains(&[(&first, 0..5), (&second, 0..4), (&third, 2..5)]);
    add_vouches(&mut relays[0], &first, 2);
    assert_branches(&fetch_items(&relays, FIRST)[0], &[&first, &second, &third]);
}

#[test]
fn revoked_branches_are_returned_but_dispute_nothing() {
    let [first, second, unrevoked] = [(1, b"a"), (1, b"b"), (2, b"c")]
        .map(|(serial, payload)| sign_branch(&[], serial, 5, payload));
    let mut relays = store_chains(&[(&first, 0..5), (&second, 10..13), (&unrevoked, 0..1)]);
    add_record(&mut relays, &sign_revocation(2));
    let items = fetch_items(&relays, FIRST);
    let mut expected = [&unrevoked[..], &first, &second];
    expected[1..].sort_by_key(|parts| std::cmp::Reverse(get_segment_id(parts)));
    assert_branches(&items[0], &expected);
    assert!(!is_disputed(expect_segment(&items[0])));
}

#[test]
fn complete_segment_is_preferred_to_a_linked_fragment() {
    let (stopped, continued) = (sign_branch(&[], 1, 6, b"a"), sign_branch(&[], 1, 10, b"b"));
    let mut relays = store_chains(&[(&stopped[..5], 0..5), (&continued, 0..3), (&stopped, 0..1)]);
    add_vouches(&mut relays[0], &stopped[..5], 2);
    let items = fetch_items(&relays, FIRST + 1);
    assert_branches(&items[0], &[&stopped[..5], &continued[..5]]);
    assert_branches(&items[1], &[&continued, &stopped]);
    assert!(is_disputed(expect_segment(&items[1])));
}

#[test]
fn vouch_decides_a_fork_only_if_its_key_is_unrevoked_and_newer_than_every_branch() {
    // The serials of the rival and of the vouch, the floor, and whether the vouch decides.
    for (rival_serial, serial, floor, is_decided) in [
        (1, 2, 0, true),
        (1, 2, 2, true),
        (2, 3, 2, true),
        (1, 1, 0, false),
        (2, 2, 2, false),
        (1, 2, 3, false),
    ] {
        let (parts, rival) = (
            sign_branch(&[], 1, 10, b"a"),
            sign_branch(&[], rival_serial, 10, b"b"),
        );
        let mut relays = store_chains(&[(&parts, 4..5), (&rival, 0..5)]);
        add_vouches(&mut relays[9], &parts, serial);
        add_record(&mut relays, &sign_revocation(floor));
        let items = fetch_items(&relays, FIRST + 1);
        for segment in items.iter().map(expect_segment) {
            assert_eq!(segment.defect.is_some(), !is_decided);
            assert_eq!(is_disputed(segment), !is_decided && floor < 3);
            assert_eq!(segment.is_revoked, floor == 3);
        }
        assert!(!is_decided || collect_parts(&items) == parts);
    }
}

#[test]
fn vouch_for_a_lost_segment_disputes_the_remaining_rival_or_makes_it_pending() {
    let [parts, rival] = [b"a", b"b"].map(|payload| sign_branch(&[], 1, 10, payload));
    let mut relays = create_relays();
    relays[0].store_parts(&rival[..5]);
    add_vouches(&mut relays[0], &parts, 2);
    let items = fetch_items(&relays, FIRST + 2);
    assert!(is_disputed(expect_segment(&items[0])));
    assert!(
        matches!(items[1..], [FetchItem::Missing(lost), FetchItem::Missing(tail)]
        if (lost.reason, tail.reason) == (MissingReason::Pending, MissingReason::Unclosed))
    );
}

#[test]
fn parts_that_a_thief_added_to_a_vouched_fragment_are_dropped() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 5, b"a"));
    relays[0].store_parts(&parts);
    relays[0].statements.push(sign_seal(&parts[..2], 2));
    add_vouches(&mut relays[0], &parts[..2], 2);
    add_record(&mut relays, &sign_revocation(2));
    let items = fetch_items(&relays, FIRST);
    assert_eq!(collect_parts(&items), parts[..2]);
    assert_eq!(expect_segment(&items[0]).voucher_serial, Some(2));
}

#[test]
fn dripped_false_claims_delay_a_whole_range_once() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 100, b"a"));
    relays[0].store_parts(&parts);
    for (index, segment) in (0..).zip(parts.chunks(5)) {
        relays[1].add_false_claim(segment, 2 * index);
    }
    relays[1].behaviour = Behaviour::Drip { interval_ms: 2500 };
    let mut network = ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST + 19), 0);
    assert_eq!(collect_parts(&network.finish_fetch()), parts);
    assert!(network.time_ms < 10_000, "{} ms", network.time_ms);
}

#[test]
fn branch_is_fetched_from_a_relay_that_closed_its_idle_connection() {
    let parts = sign_branch(&[], 1, 15, b"a");
    let rival = sign_branch(&parts[..10], 1, 5, b"b");
    let mut relays = store_chains(&[(&parts[10..], 0..5), (&rival[10..], 9..10), (&parts, 0..5)]);
    relays[9].downtime_ms = 30_000..30_001;
    add_vouches(&mut relays[0], &parts, 2);
    let config = FetchConfig {
        window_segments: 1,
        ..configure_fetch(FIRST..=FIRST + 2)
    };
    let mut network = ModelNetwork::new(&relays, config, 0);
    network.run_until(31_000);
    assert_branches(&network.finish_fetch()[2], &[&parts, &rival]);
}

#[test]
fn rival_broadcast_cannot_make_a_lost_sequence_never_published() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    relays[0].store_parts(&parts[5..]);
    relays[1].store_parts(&sign_parts(start_broadcast(FIRST + 1, 1), 2, 5, b"b"));
    let items = fetch_items(&relays, FIRST);
    assert!(
        matches!(items[..], [FetchItem::Missing(range)] if range.reason == MissingReason::Pending)
    );
}

#[test]
fn conflict_in_an_unfinished_download_is_proven_and_reported() {
    let mut relays = create_relays();
    let [parts, rival] = [b"a", b"b"].map(|payload| sign_branch(&[], 1, 5, payload));
    relays[0].store_parts(&parts);
    relays[1]
        .segments
        .insert(get_segment_id(&rival), rival[..2].to_vec());
    let mut network = ModelNetwork::new(&relays, configure_fetch(FIRST..=FIRST), 0);
    assert!(is_disputed(expect_segment(&network.finish_fetch()[0])));
    assert!(matches!(
        network.reported_records[..],
        [ControlRecord::Conflict(_), ..]
    ));
}

#[test]
fn saved_fragment_is_fetched_although_a_thief_continued_its_broadcast() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    for relay in &mut relays[..5] {
        relay.store_parts(&[&parts[..2], &parts[5..]].concat());
        relay.statements.push(sign_seal(&parts[..2], 1));
    }
    assert_eq!(collect_parts(&fetch_items(&relays, FIRST)), parts[..2]);
    let mut unsealed = relays.clone();
    unsealed
        .iter_mut()
        .for_each(|relay| relay.statements.clear());
    for last_sequence in [FIRST, FIRST + 1] {
        assert!(matches!(
            fetch_items(&unsealed, last_sequence)[0],
            FetchItem::Missing(_)
        ));
    }
    add_record(&mut relays, &sign_revocation(2));
    assert_branches(&fetch_items(&relays, FIRST + 1)[0], &[&parts[..2]]);

    // These three could have saved the complete segment.
    add_record(&mut unsealed, &sign_revocation(2));
    unsealed[5..8]
        .iter_mut()
        .for_each(|relay| relay.behaviour = Behaviour::Silent);
    assert!(matches!(
        fetch_items(&unsealed, FIRST)[0],
        FetchItem::Missing(_)
    ));
}

#[test]
fn withholding_relays_make_a_fragment_truncated_only_if_they_list_a_longer_segment() {
    let parts = sign_branch(&[], 1, 10, b"a");
    for (withholder_count, listed_length) in [(3, 2), (2, 5)] {
        let mut relays = create_relays();
        for relay in &mut relays[..6] {
            relay.store_parts(&[&parts[..2], &parts[5..]].concat());
            relay.statements.push(sign_seal(&parts[..listed_length], 1));
        }
        for relay in &mut relays[..withholder_count] {
            relay.store_parts(&parts[..listed_length]);
            relay.add_false_claim(&parts[5..], 0);
            relay.behaviour = Behaviour::Withhold;
        }
        let is_fetched = matches!(fetch_items(&relays, FIRST)[0], FetchItem::Segment(_));
        assert_eq!(is_fetched, listed_length == 2);
    }
}

#[test]
fn further_part_on_one_relay_does_not_change_a_saved_fragment() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    for relay in &mut relays[..5] {
        relay.store_parts(&[&parts[..2], &parts[5..]].concat());
        relay.statements.push(sign_seal(&parts[..2], 1));
    }
    relays[0].store_parts(&parts[..3]);
    assert_eq!(collect_parts(&fetch_items(&relays, FIRST)), parts[..2]);
}

#[test]
fn flood_of_branches_is_reported_and_does_not_displace_the_vouched_one() {
    let [parts, rival] =
        [(1, b"a"), (2, b"b")].map(|(serial, payload)| sign_branch(&[], serial, 5, payload));
    let mut relays = store_chains(&[(&parts, 0..3), (&rival, 4..5)]);
    relays[..3]
        .iter_mut()
        .for_each(|relay| relay.round_trip_ms = 300);
    for index in 0..200_usize {
        relays[5 + index % 5].store_parts(&sign_branch(&[], 2, 5, &index.to_le_bytes()));
    }
    relays[9].round_trip_ms = 250;
    add_vouches(&mut relays[0], &parts, 3);
    let items = fetch_items(&relays, FIRST);
    assert_eq!(collect_parts(&items), parts);
    assert!(expect_segment(&items[0]).has_unsupplied_claim);
}

#[test]
fn relays_that_fail_after_their_listing_do_not_make_a_fragment_truncated() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    for relay in &mut relays[..5] {
        relay.store_parts(&[&parts[..2], &parts[5..]].concat());
        relay.statements.push(sign_seal(&parts[..2], 1));
    }
    for relay in &mut relays[5..8] {
        relay.add_false_claim(&parts[5..], 0);
    }
    assert_eq!(collect_parts(&fetch_items(&relays, FIRST)), parts[..2]);
}

#[test]
fn saved_fragment_is_fetched_after_two_of_its_three_ackers_crash() {
    let (mut relays, parts) = (create_relays(), sign_branch(&[], 1, 10, b"a"));
    for relay in &mut relays[..3] {
        relay.store_parts(&[&parts[..2], &parts[5..]].concat());
        relay.statements.push(sign_seal(&parts[..2], 1));
    }
    for relay in &mut relays[..2] {
        relay.behaviour = Behaviour::Silent;
    }
    assert_eq!(collect_parts(&fetch_items(&relays, FIRST)), parts[..2]);
}

#[test]
fn withheld_branch_disputes_a_segment_only_while_the_channel_is_compromised() {
    let [saved, rival] = [b"a", b"b"].map(|payload| sign_branch(&[], 1, 10, payload));
    let mut relays = store_chains(&[(&saved, 0..1), (&rival, 1..4)]);
    relays[0].behaviour = Behaviour::Withhold;
    assert!(is_disputed(expect_segment(
        &fetch_items(&relays, FIRST + 1)[1]
    )));
    add_record(&mut relays, &sign_revocation(2));
    assert!(!is_disputed(expect_segment(
        &fetch_items(&relays, FIRST + 1)[1]
    )));
}

#[test]
fn fork_of_two_fragments_is_flagged_as_unsealed() {
    let [first, second] = [b"a", b"b"].map(|payload| sign_branch(&[], 1, 2, payload));
    let mut relays = store_chains(&[(&first, 0..3), (&second, 3..4)]);
    assert!(!expect_segment(&fetch_items(&relays, FIRST)[0]).is_sealed);
    relays[0].statements.push(sign_seal(&first, 1));
    assert_branches(&fetch_items(&relays, FIRST)[0], &[&first, &second]);
}
