use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{ChannelControl, ControlRecord, Denial, MAX_SEQUENCE, Signed};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::harness::*;
use crate::control::RecordSet;

fn create_advertisement(index: u64) -> ControlRecord {
    ControlRecord::Advertisement(create_relay(&derive_key("authority", 0), index, "d", 100).1)
}

fn create_denial(index: u64, serial: u64) -> ControlRecord {
    let authority = derive_key("authority", 0);
    let subject = derive_key("relay", index).public_key();
    ControlRecord::Denial(Signed::sign(
        Denial {
            authority: authority.public_key(),
            subject,
            serial,
            is_denied: serial % 2 == 1,
        },
        &authority,
    ))
}

fn generate_record() -> impl Strategy<Value = ControlRecord> {
    (0..4, 0..3u64, 0..8u64, 0..8u64).prop_map(|(kind, index, first, second)| match kind {
        0 => create_revocation(index, first),
        1 => create_proof(index, [first, second]),
        2 => create_denial(index, first),
        _ => create_advertisement(index),
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_arrival_order_gives_the_same_bounded_state(
        (records, shuffled) in prop::collection::vec(generate_record(), 0..40)
            .prop_flat_map(|records| (Just(records.clone()), Just(records).prop_shuffle()))
    ) {
        let (first, second) = (RecordSet::from_iter(records), RecordSet::from_iter(shuffled.clone()));
        prop_assert_eq!(first.digest(), second.digest());
        prop_assert_eq!(first.roster().relays(), second.roster().relays());
        prop_assert!(first.iter().count() <= 3 * 4);
        for channel in (0..3).map(get_channel) {
            let mut viewer_state = ChannelControl::new(channel);
            for record in shuffled.iter().filter(|record| record.channel() == Some(channel)) {
                viewer_state.apply_record(record).unwrap();
            }
            prop_assert_eq!(viewer_state.floor(), first.floor(channel));
            prop_assert_eq!(viewer_state.is_compromised(), first.is_compromised(channel));
        }
    }
}

#[test]
fn revoking_either_key_clears_a_proof_and_an_old_key_cannot_mark_again() {
    let channel = get_channel(0);
    let mut records = RecordSet::from_iter([create_proof(0, [3, 7])]);
    assert!(records.is_compromised(channel));
    records.insert_verified(create_revocation(0, 5));
    assert!(records.insert_verified(create_proof(0, [4, 7])));
    assert!(!records.is_compromised(channel));
    records.insert_verified(create_proof(0, [5, 7]));
    assert!(records.is_compromised(channel));
}

#[test]
fn denial_and_expiry_remove_a_relay_reversibly() {
    let mut records = RecordSet::from_iter([create_advertisement(0), create_denial(0, 1)]);
    assert!(records.roster().is_empty());
    records.insert_verified(create_denial(0, 2));
    assert_eq!(records.roster().len(), 1);
    records.update_expiry((MAX_SEQUENCE + 1) * 1000);
    assert!(records.roster().is_empty());
    records.update_expiry(START.unix_ms);
    assert_eq!(records.roster().len(), 1);
}
