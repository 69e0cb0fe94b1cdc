//! A fetch doubts what a holder may still have, and nothing else.

use gust_log::BroadcastState::{Aborted, Ended, Interrupted, Open};
use gust_log::{AddedFields, BroadcastRecord, SaveDelay, VerifiedBroadcastRecord};
use gust_viewer::fetch::{Bound, FetchItem, MissingReason, RecordingWriter};

use super::network::{FIRST, create_relays, sign_revocation};
use super::shows::*;

#[test]
fn segment_of_a_late_backlog_has_not_expired_while_its_holders_are_silent() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 6, true));
    let stored = &parts[..2 * PARTS_PER_SEGMENT];
    for (signed_offset, silent_count, reason) in [
        (3000, 2, MissingReason::Unreachable),
        (3000, 0, MissingReason::Expired),
        (6, 2, MissingReason::Expired),
    ] {
        let mut relays = create_relays();
        let record = BroadcastRecord {
            signed_at_ms: (FIRST + signed_offset) * 1000,
            ..create_record(&key, &parts, Ended, 0..3)
        };
        add_broadcast(&mut relays, &key, stored, record);
        (relays.iter_mut()).for_each(|relay| relay.retained_from_sequence = FIRST + 100);
        silence_relays(&mut relays[..silent_count]);
        let items = start_fetch(&relays, create_bounds(0, 5)).finish_fetch();
        assert_eq!(items.iter().find_map(FetchItem::get_defect), Some(reason));
    }
}

#[test]
fn segment_has_not_expired_within_the_stated_save_delay_while_its_holders_are_silent() {
    let (key, parts) = (get_identity_key(), sign_broadcast(&[], 1, 0, 6, true));
    for (delay_seconds, is_failure) in [(128, true), (97, true), (64, false)] {
        let mut relays = create_relays();
        let record = create_record(&key, &parts, Ended, 0..3);
        add_broadcast(
            &mut relays,
            &key,
            &parts[..2 * PARTS_PER_SEGMENT],
            record.clone(),
        );
        let fields = AddedFields::default().with_field(&SaveDelay(delay_seconds));
        let record = key.sign_with_fields(record, fields);
        for relay in &mut relays {
            relay.broadcasts = vec![record.clone()];
            relay.retained_from_sequence = FIRST + 100;
        }
        silence_relays(&mut relays[..2]);
        let items = start_fetch(&relays, create_bounds(0, 5)).finish_fetch();
        let mut defects = items.iter().filter_map(FetchItem::get_defect);
        assert_eq!(
            defects.any(MissingReason::is_failure),
            is_failure,
            "{delay_seconds}"
        );
    }
}

#[test]
fn fast_local_clock_adds_no_future_sequences_to_a_live_show() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 3570, 10, false));
    add_show(&mut relays, &get_identity_key(), &parts, Open, 0..5);
    (relays.iter_mut()).for_each(|relay| relay.clock_offset_ms = -20_000);
    let (exit_code, fetched, _) = judge_fetch(&mut start_fetch(&relays, LAST_SHOW));
    assert!(
        exit_code == 0 && parts.starts_with(&fetched) && fetched.len() >= 8 * PARTS_PER_SEGMENT
    );
}

#[test]
fn open_broadcast_of_a_revoked_thief_leaves_no_doubt_about_the_streamers_show() {
    let mut relays = create_relays();
    let (own, stolen) = (
        sign_broadcast(&[], 2, 0, 10, true),
        sign_broadcast(&[], 1, 2, 3, false),
    );
    add_show(&mut relays, &get_identity_key(), &own, Ended, 0..5);
    add_show(
        &mut relays,
        &get_exported_key(&stolen),
        &stolen,
        Open,
        5..10,
    );
    (relays.iter_mut()).for_each(|relay| relay.records.push(sign_revocation(2)));
    assert_output(&relays, LAST_SHOW, 0, &own);
}

#[test]
fn aborted_show_excludes_a_later_broadcast_without_a_record() {
    let own = sign_broadcast(&[], 1, 0, 4, false);
    for has_end in [false, true] {
        let other = sign_broadcast(&own, 2, 8, 2, has_end);
        for stored in [&other[..], &other[..1], &other[..3], &other[2..]] {
            let mut relays = store_on_homes(stored, 0);
            add_show(&mut relays, &get_identity_key(), &own, Aborted, 0..5);
            assert_output(&relays, [Bound::Show(own[0].header.broadcast); 2], 0, &own);
        }
    }
}

#[test]
fn recording_with_a_broadcast_of_another_show_is_no_whole_show() {
    let (key, own) = (get_identity_key(), sign_broadcast(&[], 1, 0, 4, false));
    let other = sign_broadcast(&own, 2, 8, 2, true);
    let record = key.sign_record(create_record(&key, &own, Aborted, 0..5));
    let (show, network) = (record.show, record.network);
    let records = [VerifiedBroadcastRecord::verify(record, network).unwrap()];
    for (parts, is_whole) in [(own.clone(), true), ([own, other].concat(), false)] {
        let mut writer = RecordingWriter::new(Vec::new()).unwrap();
        (parts.iter()).for_each(|part| writer.write_part(part).unwrap());
        assert_eq!(writer.write_show_end(show, &records).unwrap(), is_whole);
    }
}

#[test]
fn fetch_of_an_open_show_has_a_segment_that_is_saved_in_its_first_second() {
    let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 3591, 10, true));
    let (counted, last) = parts.split_at(9 * PARTS_PER_SEGMENT);
    add_show(&mut relays, &get_identity_key(), counted, Open, 0..5);
    (relays[..5].iter_mut()).for_each(|relay| relay.store_parts(last));
    let (exit_code, fetched, _) = judge_fetch(&mut start_fetch(&relays, LAST_SHOW));
    assert_eq!((exit_code, fetched), (0, parts));
}

#[test]
fn unclosed_show_does_not_take_a_later_broadcast_without_a_record() {
    for state in [Open, Interrupted] {
        let (mut relays, parts) = (create_relays(), sign_broadcast(&[], 1, 3500, 4, false));
        add_show(&mut relays, &get_identity_key(), &parts, state, 0..5);
        let other_parts = sign_broadcast(&parts, 2, 3510, 2, true);
        (relays[..5].iter_mut()).for_each(|relay| relay.store_parts(&other_parts));
        assert_output(&relays, LAST_SHOW, 4, &parts);
    }
}
