//! How one relay answers encoders that know of each other.

use gust_log::fixtures::create_session_key;
use gust_wire::{ENCODER_LEASE_DURATION, IngestMessage, LeaseAction, LeaseRequest};

use crate::*;

/// Sends `action` on a new connection that proves `key`, and closes it. Returns `is_leased` and the sequences of the
/// takeovers in the answer, if there is one.
fn request_lease(
    network: &mut TestNetwork,
    key: Option<&SessionKey>,
    encoder_id: u64,
    action: LeaseAction,
) -> Option<(bool, Vec<u64>)> {
    let probe = network.connect_probe(0);
    if let Some(key) = key {
        let proof = key.sign_publisher_proof(network.get_contact(0).id.unwrap());
        network.send_message(probe, IngestMessage::Authenticate(proof));
    }
    let request = LeaseRequest {
        channel: get_channel(),
        encoder_id,
        min_sequence: 0,
        action,
    };
    network.send_message(probe, IngestMessage::Lease(request));
    network.run_for(SECOND / 2);
    network.kill_process(probe);
    (network.get_client(probe).messages.iter()).find_map(|message| match message {
        Message::Ingest(IngestMessage::Leases {
            is_leased,
            takeovers,
            ..
        }) => {
            let sequences = takeovers.iter().map(|notice| notice.stated_sequence);
            Some((*is_leased, sequences.collect()))
        }
        _ => None,
    })
}

/// Returns whether the relay stores a takeover of `sequence` by encoder 2.
fn request_takeover(network: &mut TestNetwork, sequence: u64) -> bool {
    let key = get_identity_key();
    let action = LeaseAction::TakeOver(Box::new(key.sign_encoder_notice(2, sequence, true)));
    !request_lease(network, Some(&key), 2, action).unwrap().0
}

#[test]
fn a_lease_outlasts_its_connection_and_the_relay_and_prevents_a_takeover_until_it_expires() {
    for is_restarted in [false, true] {
        let (mut network, key) = (start_network(3), get_identity_key());
        network.run_for(ENCODER_LEASE_DURATION);
        let renew_lease =
            |network: &mut _| request_lease(network, Some(&key), 1, LeaseAction::Renew);
        assert_eq!(renew_lease(&mut network), Some((false, Vec::new())));
        if is_restarted {
            network.kill_process(0);
            network.start_relay(0);
        }
        network.run_for(ENCODER_LEASE_DURATION - SECOND);
        assert!(!request_takeover(&mut network, 100));
        network.run_for(2 * SECOND);
        assert!(request_takeover(&mut network, 101));
        assert_eq!(renew_lease(&mut network), Some((true, vec![101])));
    }
}

#[test]
fn only_a_current_key_prevents_a_takeover() {
    let mut network = start_network(3);
    network.run_for(ENCODER_LEASE_DURATION);
    let (identity, sequence) = (create_channel(0).0, network.now().unix_ms / 1000);
    assert_eq!(
        request_lease(&mut network, None, 1, LeaseAction::Renew),
        None
    );
    let expired = create_session_key(&identity, 9, sequence - 900..=sequence - 300);
    assert!(request_lease(&mut network, Some(&expired), 1, LeaseAction::Renew).is_some());
    assert!(request_takeover(&mut network, sequence));

    let stolen = create_session_key(&identity, 5, sequence..=sequence + 600);
    request_lease(&mut network, Some(&stolen), 1, LeaseAction::Renew);
    assert!(!request_takeover(&mut network, sequence + 1));
    revoke_keys(&mut network, 6);
    request_lease(&mut network, Some(&stolen), 1, LeaseAction::Renew);
    assert!(request_takeover(&mut network, sequence + 2));
}
