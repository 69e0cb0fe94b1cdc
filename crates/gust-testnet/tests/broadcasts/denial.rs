//! A publisher stops counting a relay that hides its own denial.

use gust_log::{ControlRecord, Denial, Signed};
use gust_publisher::PublisherEvent;
use gust_testnet::Spool;

use crate::publishing::start_with_identity;
use crate::*;

#[test]
fn a_denied_home_that_is_cut_off_from_the_other_relays_stops_counting_at_once() {
    let mut network = start_network(6);
    let publisher = start_with_identity(&mut network, Spool::default());
    network.run_for_seconds(5);
    let list_ackers = |network: &TestNetwork, start_index: usize| {
        let events = network.get_client(publisher).get_events()[start_index..].iter();
        let receipts = events.flat_map(|(_, event)| match event {
            PublisherEvent::Saved { receipts, .. } => &receipts[..],
            _ => &[],
        });
        Vec::from_iter(receipts.map(|receipt| network.find_relay(receipt.record.relay).unwrap()))
    };
    let denied = (list_ackers(&network, 0)
        .into_iter()
        .find(|&index| index != 0))
    .unwrap();
    let others = network.create_zone((0..6).filter(|&index| index != denied));
    let own = network.create_zone([denied]);
    network.block_path(others, own);
    network.block_path(own, others);
    assert!(network.is_reachable(publisher, denied));
    let authority = network.get_authority().clone();
    let denial = Denial {
        authority: authority.public_key(),
        subject: network.get_contact(denied).id.unwrap().into(),
        serial: 1,
        is_denied: true,
    };
    submit_control_record(
        &mut network,
        ControlRecord::Denial(Signed::sign(denial, &authority)),
    );
    network.run_for_seconds(2);
    let connections = network.list_connections(publisher);
    assert!(
        connections
            .iter()
            .all(|(_, peer)| *peer != Some(denied.into()))
    );
    let start_index = network.get_client(publisher).get_events().len();
    network.run_for_seconds(10);
    let ackers = list_ackers(&network, start_index);
    assert!(!ackers.is_empty() && !ackers.contains(&denied));
}
