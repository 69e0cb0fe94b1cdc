//! Records that not every relay understands: unknown kinds, other networks and replaced authorities.

use std::time::Duration;

use gust_log::fixtures::{create_relay, create_session_key, create_stream, derive_key};
use gust_log::*;
use gust_wire::{Admission, ControlMessage, Outbox, measure_frame};
use serde::{Deserialize, Serialize};

use super::harness::*;
use crate::control::*;

#[derive(Serialize, Deserialize)]
struct Padding<const KIND: u8>(Vec<u8>);

impl<const KIND: u8> AttributeValue for Padding<KIND> {
    type Record = ChannelAttribute;
    const KIND: u8 = KIND;
}

fn create_attribute<const KIND: u8>(sequence: u64) -> ControlRecord {
    let key = create_session_key(&derive_key("identity", 0), 1, 1..=1000);
    let value = Padding::<KIND>(vec![0; MAX_ATTRIBUTE_LENGTH - 2]);
    ControlRecord::ChannelAttribute(ChannelAttribute::sign(&key, sequence, &value))
}

fn have_equal_digests(network: &TestNetwork) -> bool {
    let digest = network.relays[0].plane.records().digest();
    network
        .relays
        .iter()
        .all(|relay| relay.plane.records().digest() == digest)
}

/// Proves a fork between keys that are bound to `networks`.
fn create_bound_proof(networks: [Option<NetworkId>; 2]) -> ControlRecord {
    let identity = derive_key("identity", 0);
    let [first, second] = [0, 1].map(|variant| {
        let mut key = create_session_key(&identity, 5, 1..=9);
        if let Some(network) = &networks[variant] {
            key = restrict_key(key, &identity, network);
        }
        create_stream(&key, 1..=1, variant as u32).remove(0).header
    });
    ControlRecord::Conflict(ConflictProof { first, second })
}

#[test]
fn a_flood_of_unknown_attributes_has_bounded_cost_and_the_digests_converge() {
    let mut network = TestNetwork::start(2);
    network.relays[1].received_bytes = 0;
    let mut versions = Vec::new();
    for sequence in 1..=100 {
        for record in [
            create_attribute::<14>(sequence),
            create_attribute::<15>(sequence),
        ] {
            network.submit_record(0, record);
        }
        network.run_for(Duration::from_millis(50));
        let held = network.relays[1]
            .plane
            .records()
            .iter_channel_attributes(get_channel(0));
        versions.extend(held.map(|record| (record.key(), record.version())));
    }
    versions.sort_unstable();
    versions.dedup();
    // Two new keys, and one replacement in each of 5 s and in the second that was running.
    assert!((3..=8).contains(&versions.len()), "{versions:?}");
    let frame_length =
        measure_frame(&ControlMessage::Records(vec![create_attribute::<15>(1)]).into());
    assert!(network.relays[1].received_bytes < 100 * frame_length);
    network.run_until(have_equal_digests);
    assert_eq!(network.relays[1].plane.neighbour_count(), 2);
}

#[test]
fn a_proof_marks_only_a_network_on_which_both_keys_are_valid() {
    let own_id = create_config(0, Admission::Open).network.id();
    let own = Some(own_id);
    let other = Some(NetworkId([9; 32]));
    for (networks, is_marked) in [
        ([own, own], true),
        ([own, None], true),
        ([None, None], true),
        ([own, other], false),
        ([None, other], false),
        ([other, other], false),
    ] {
        let record = create_bound_proof(networks);
        let mut plane = ControlPlane::new(
            create_config(0, Admission::Open),
            RecordSet::default(),
            START,
        );
        plane.submit_record(START, &mut Outbox::default(), record.clone());
        assert_eq!(
            plane.records().is_compromised(get_channel(0)),
            is_marked,
            "{networks:?}"
        );
        let mut viewer_state = ChannelControl::new(get_channel(0)).with_network(own_id);
        assert_eq!(viewer_state.apply_record(&record), Ok(is_marked));
    }
    assert_eq!(
        create_bound_proof([own, other]).verify(&[]),
        Err(Rejection::NoConflict)
    );
}

#[test]
fn a_replaced_authority_loses_its_records_and_a_new_grant_restores_the_revocations() {
    let (leaked, channel) = (derive_key("leaked", 0), get_channel(0));
    let denial = Denial {
        authority: leaked.public_key(),
        subject: channel.into(),
        serial: u64::MAX,
        is_denied: true,
    };
    let stored = vec![
        create_revocation(0, 5),
        ControlRecord::Grant(ChannelGrant::sign(&leaked, channel, u64::MAX)),
        ControlRecord::Denial(Signed::sign(denial, &leaked)),
        ControlRecord::Advertisement(create_relay(&leaked, 9, "thief", 1000).1),
    ];
    let config = create_config(0, Admission::Granted);
    let records = RecordSet::from_stored(stored, &config.network);
    assert_eq!(records.digest(), RecordSet::default().digest());
    let mut plane = ControlPlane::new(config, records, START);
    assert!(!plane.is_admitted(channel));
    let grant = ChannelGrant::sign(&derive_key("authority", 0), channel, 2);
    assert!(plane.submit_record(START, &mut Outbox::default(), ControlRecord::Grant(grant)));
    assert!(plane.is_admitted(channel));
    assert_eq!(plane.records().floor(channel), 5);
}

#[test]
fn a_neighbour_that_still_lists_another_authority_is_not_banned() {
    let mut network = TestNetwork::start(2);
    let grant = ChannelGrant::sign(&derive_key("other", 0), get_channel(1), 1);
    network.relays[0]
        .plane
        .records
        .insert_verified(ControlRecord::Grant(grant));
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.relays[1].plane.neighbour_count(), 2);
    assert!(!network.relays[1].plane.records().is_granted(get_channel(1)));
}

#[test]
fn every_relay_changes_its_tiers_at_the_signed_time() {
    let mut network = TestNetwork::start(5);
    let shapes = [(10, 8), (40, 4)].map(|(size, factor)| TierShape::new(size, factor).unwrap());
    for (shape, delay_seconds) in shapes.iter().zip([3, 9]) {
        let subject = TierShape::create_subject(network.now.unix_ms / 1000 + delay_seconds);
        let attribute = NetworkAttribute::sign(&derive_key("authority", 0), subject, 1, shape);
        network.submit_record(0, ControlRecord::NetworkAttribute(attribute));
    }
    for (expected, duration_ms) in [
        (TierShape::default(), 1500),
        (shapes[0], 4000),
        (shapes[1], 4000),
    ] {
        // A relay that has lost its disk finds the shape in force too.
        network.restart_relay(4, RecordSet::default());
        network.run_for(Duration::from_millis(duration_ms));
        for relay in &network.relays {
            assert_eq!(relay.plane.records().roster().tier_shape(), expected);
        }
    }
}
