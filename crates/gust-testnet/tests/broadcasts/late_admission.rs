//! Relays that start while a channel is not admitted, or while the authority changes.

use gust_log::BroadcastState::Ended;
use gust_log::fixtures::derive_key;
use gust_log::{ControlRecord, Denial, Signed};
use gust_swarm::control::MembershipMarker;
use gust_testnet::TestNetwork;
use gust_wire::ControlMessage;

use super::{
    get_channel, get_identity_key, list_records, register_record, sign_record, start_network,
    wait_for_catch_up,
};

fn set_denied(network: &mut TestNetwork, is_denied: bool) {
    let denial = Denial {
        authority: network.get_authority().public_key(),
        subject: get_channel().into(),
        serial: network.now().unix_ms,
        is_denied,
    };
    let record = ControlRecord::Denial(Signed::sign(denial, network.get_authority()));
    let probe = network.connect_probe(0);
    network.send_message(probe, ControlMessage::Submit(record));
    network.run_for_seconds(2);
}

#[test]
fn relay_that_joins_during_a_denial_has_the_records_when_it_is_lifted() {
    let mut network = start_network(3);
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 0, &record);
    set_denied(&mut network, true);
    let index = network.add_relay();
    wait_for_catch_up(&mut network, index..=index);
    set_denied(&mut network, false);
    assert_eq!(list_records(&network, index), [record]);
}

#[test]
fn relay_has_no_quorum_until_over_half_have_followed_a_change_of_authority() {
    let mut network = start_network(5);
    let marker = MembershipMarker {
        relay: network.get_relay(0).advertisement().id(),
        authority: derive_key("replaced authority", 0).public_key(),
        lease_seconds: 0,
        relay_count: 12,
    };
    network.crash_relay(0);
    network.update_relay(0, |host, _| host.settings.marker = Some(marker));
    for expected in [false, false, true] {
        network.start_relay(0);
        network.run_for_seconds(30);
        assert_eq!(
            network
                .get_relay(0)
                .has_quorum_basis(network.now(), get_channel()),
            expected
        );
        network.add_relay();
    }
}
