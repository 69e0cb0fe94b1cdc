//! A relay learns its public address from its neighbours.

use std::net::IpAddr;
use std::time::Duration;

use gust_log::{RelayAdvertisement, Signed};

use gust_wire::Admission;

use super::harness::*;
use crate::control::*;

const LEARNER: usize = 9;

fn create_ip(last_byte: u8) -> IpAddr {
    [192, 0, 2, last_byte].into()
}

fn start_learner(network: &mut TestNetwork, records: RecordSet, ip: IpAddr) {
    let mut config = create_config(LEARNER, Admission::Open);
    let content = RelayAdvertisement {
        address: UNKNOWN_ADDRESS.into(),
        serial: network.now.unix_ms,
        ..config.advertisement.content().clone()
    };
    (config.advertisement, config.learned_port) = (Signed::sign(content, &config.key), Some(1));
    network.restart_relay(LEARNER, RecordSet::default());
    network.relays[LEARNER].plane = ControlPlane::new(config, records, network.now);
    network.relays[LEARNER].ip = Some(ip);
}

fn assert_advertised(network: &TestNetwork, ip: IpAddr) {
    let learner = &network.relays[LEARNER].plane;
    for relay in &network.relays {
        let entry = relay
            .plane
            .records()
            .roster()
            .get(learner.advertisement().id());
        assert_eq!(*entry.unwrap().address, format!("{ip}:1"));
    }
    assert!(!learner.is_unreachable());
    assert!(!learner.has_duplicate_key(network.now.instant));
}

#[test]
fn relay_learns_its_address_follows_a_change_and_keeps_it_across_a_restart() {
    let mut network = TestNetwork::start(10);
    start_learner(&mut network, RecordSet::default(), create_ip(1));
    network.run_for(Duration::from_secs(5));
    assert_advertised(&network, create_ip(1));

    network.relays[LEARNER].ip = Some(create_ip(2));
    network.disconnect_host(LEARNER);
    network.run_for(Duration::from_secs(15));
    assert_advertised(&network, create_ip(2));

    let plane = &network.relays[LEARNER].plane;
    let (records, advertisement) = (plane.records().clone(), plane.advertisement().clone());
    start_learner(&mut network, records, create_ip(2));
    assert_eq!(
        *network.relays[LEARNER].plane.advertisement(),
        advertisement
    );
}

#[test]
fn false_reports_from_most_neighbours_only_delay_the_true_address() {
    let mut network = TestNetwork::start(10);
    for relay in &mut network.relays[..6] {
        relay.false_report = Some(create_ip(66));
    }
    start_learner(&mut network, RecordSet::default(), create_ip(1));
    network.run_for(Duration::from_secs(15));
    assert_advertised(&network, create_ip(1));

    // An address that works is kept, whatever new links report.
    let advertisement = network.relays[LEARNER].plane.advertisement().clone();
    network.disconnect_host(LEARNER);
    network.run_for(Duration::from_secs(30));
    assert_eq!(
        *network.relays[LEARNER].plane.advertisement(),
        advertisement
    );
}
