//! Video that an earlier release stored, with seals and vouches and without a record.

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{SessionKey, Statement, delegate_key};
use gust_viewer::fetch::{
    FetchItem, MissingRange, MissingReason, RecordingReader, RecordingWriter,
};

use super::network::{FIRST, ModelNetwork, configure_fetch, create_relays};
use super::relay::Behaviour;
use super::shows::*;

#[test]
fn exact_range_is_confirmed_and_an_unfinished_one_is_not() {
    for has_end in [false, true] {
        let parts = sign_broadcast(&[], 1, 0, 3, has_end);
        let mut relays = store_on_homes(&parts, 2);
        relays[0].statements = sign_identity_vouches(&parts);
        silence_relays(&mut relays[3..6]);
        assert_output(&relays, create_bounds(0, 2), 0, &parts);
        assert_output(
            &relays,
            create_bounds(0, 20),
            if has_end { 0 } else { 4 },
            &parts,
        );
        assert_output(&relays, LAST_SHOW, 1, &[]);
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
            3 * i32::from(is_disputed),
            if is_disputed { &[] } else { &parts },
        );
        relays[0].statements = sign_identity_vouches(&parts);
        assert_output(&relays, create_bounds(0, 2), 0, &parts);
    }
}

#[test]
fn unsealed_fragment_of_an_old_key_ends_at_the_next_link_if_every_home_answers() {
    let mut parts = sign_broadcast(&[], 1, 0, 2, false)[..3].to_vec();
    parts.extend(sign_broadcast(&parts, 2, 10, 1, true));
    let mut relays = store_on_homes(&parts, 0);
    assert_output(&relays, create_bounds(0, 1), 0, &parts[..3]);
    silence_relays(&mut relays[..1]);
    assert_output(&relays, create_bounds(0, 1), 4, &parts[..2]);
}

#[test]
fn vouch_for_unsent_segments_is_named_and_fails_no_range() {
    for (lost_count, is_linked) in [(1, false), (4, true), (10, true), (10, false)] {
        let signed = sign_broadcast(&[], 1, 0, 3 + lost_count, false);
        let stored = &signed[..3 * PARTS_PER_SEGMENT];
        let next = sign_broadcast(if is_linked { &signed } else { stored }, 2, 70, 3, true);
        let parts = [stored, &next].concat();
        let mut relays = store_on_homes(&parts, 0);
        relays[0].statements = sign_identity_vouches(&signed);
        let (items, _) = assert_output(&relays, create_bounds(0, 72), 4, &parts);
        assert_eq!(items[3].get_defect(), Some(MissingReason::Pending));
        silence_relays(&mut relays[2..5]);
        let (items, _) = assert_output(&relays, create_bounds(0, 72), 4, &parts);
        assert_eq!(items[3].get_defect(), Some(MissingReason::Unconfirmed));
    }
}

#[test]
fn segments_that_the_publisher_abandoned_are_named_and_the_rest_is_recorded() {
    let key = create_session_key(&derive_key("channel", 0), 1, FIRST..=FIRST + 100);
    let mut signed = sign_with_key(&[], &key, 0, 2, false);
    signed.extend(sign_with_key(&signed, &key, 10, 12, true));
    // The second broadcast loses its start, or its middle. Only its first part shows where the first one ended.
    for (first_index, exit_code) in [(4, 4), (8, 0)] {
        let (parts, next) = (
            [&signed[..first_index], &signed[22..]].concat(),
            &signed[22].header,
        );
        let mut relays = store_on_homes(&parts, 0);
        assert_output(&relays, create_bounds(0, 21), 4, &parts);
        let resumption =
            Statement::sign_resumption(&key, next.position.sequence, signed[21].header.hash());
        relays[0].statements.extend(resumption);
        let items = assert_output(&relays, create_bounds(0, 21), exit_code, &parts).0;
        assert!(items.contains(&FetchItem::Missing(MissingRange {
            first_sequence: signed[first_index].header.position.sequence,
            last_sequence: next.position.sequence - 1,
            reason: MissingReason::Abandoned,
        })));
        for has_statements in [true, false] {
            let mut writer = RecordingWriter::new(Vec::new()).unwrap();
            for item in &items {
                let FetchItem::Segment(segment) = item else {
                    writer.write_omission(&[]).unwrap();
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
        assert_output(&relays, create_bounds(0, 21), 4, &parts);
    }
}

#[test]
fn search_asks_a_further_rank_for_each_relay_that_blocks_the_channel() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 0, 3, true));
    (relays[..5].iter_mut()).for_each(|relay| relay.behaviour = Behaviour::Block);
    (relays[22..].iter_mut()).for_each(|relay| relay.store_parts(&parts));
    let mut config = configure_fetch(FIRST..=FIRST + 2);
    config.bootstrap.truncate(2);
    assert!(judge_fetch(&mut ModelNetwork::new(&relays, config, 0)).1 == parts);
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
        assert_output(
            &relays,
            create_bounds(0, 2),
            expected.map_or(3, |_| 0),
            expected.unwrap_or_default(),
        );
    }
}
