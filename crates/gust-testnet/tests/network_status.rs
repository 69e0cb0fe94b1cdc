//! `gust network status`.

use std::time::Duration;

use gust_log::fixtures::create_relay;
use gust_log::{ControlRecord, LeaseDuration, LeaseHorizon, LeaseStanding, RelayLease, Signed};
use gust_net::client::{RelayState, RelayStatus, query_network_status};
use gust_testnet::{NetworkConfig, TestNetwork};
use gust_wire::{
    Command, Contact, ControlMessage, Input, Instant, Message, Node, Now, Outbox, RelayHealth,
};

/// Plays a relay that only reports its health.
#[derive(Default)]
struct HealthResponder {
    outbox: Outbox,
}

impl Node for HealthResponder {
    fn handle_input(&mut self, _: Now, input: Input) {
        if let Input::Message {
            connection,
            message: Message::Control(ControlMessage::GetHealth),
        } = input
        {
            (self.outbox).send_control(connection, ControlMessage::Health(Box::default()));
        }
    }

    fn handle_timeout(&mut self, _: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}

fn query_status(network: &mut TestNetwork) -> Vec<RelayStatus> {
    let file = network.get_network().clone();
    network.run_task(async move { query_network_status(&file).await.unwrap() })
}

#[test]
fn status_has_each_state_although_one_source_hides_the_roster() {
    let lease = LeaseDuration::default();
    let mut network = TestNetwork::start(10);
    network.cut_power(9);
    let key = network.get_relay_host(8).settings.key.clone();
    network.run_for(lease.get_lifetime() * 11 / 10);
    let departure = RelayLease::sign_departure(&key, network.now().unix_ms);
    let probe = network.connect_probe(1);
    network.send_message(
        probe,
        ControlMessage::Submit(ControlRecord::Lease(departure)),
    );
    network.cut_power(7);
    let firewalled = network.add_relay();
    network.set_accepts_inbound(firewalled, false);
    network.run_for_seconds(30);
    network.set_message_filter(0, |_, message| {
        if let Message::Control(ControlMessage::Roster { records, .. }) = message {
            records.clear();
        }
        Some(Duration::ZERO)
    });
    let health = RelayHealth {
        problems: vec!["storage_full".into(), "\x1b[2J".into(), "a".repeat(41)],
        viewer_count: 7,
        ..RelayHealth::default()
    };
    network.update_relay(6, |host, _| {
        host.get_relay_mut().unwrap().set_health(health)
    });

    let mut relays = query_status(&mut network);
    relays.sort_by_key(|relay| network.find_relay(relay.advertisement.id()));
    let actual = Vec::from_iter(
        relays
            .iter()
            .map(|relay| (relay.state, relay.problems.join(","))),
    );
    let expected = [
        (RelayState::Up, "storage_full"),
        (RelayState::Unreachable, ""),
        (RelayState::Lapsed, "departed"),
        (RelayState::Lapsed, ""),
        (RelayState::Unreachable, "unreachable"),
    ];
    assert_eq!(actual[..6], vec![(RelayState::Up, String::new()); 6]);
    assert_eq!(
        actual[6..],
        expected.map(|(state, text)| (state, text.into()))
    );
    assert_eq!(relays[6].health.as_ref().unwrap().viewer_count, 7);
}

#[test]
fn status_of_6000_relays_of_which_a_fifth_are_silent_takes_under_30_seconds() {
    let config = NetworkConfig {
        relay_count: 5,
        delays: Duration::from_millis(50)..=Duration::from_millis(150),
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let (authority, mut records) = (network.get_authority().clone(), Vec::new());
    for index in 5..6000 {
        let (key, relay) = create_relay(&authority, index, &format!("d{}", index % 500), 100);
        let lease = RelayLease {
            relay: relay.id(),
            signed_at_seconds: network.now().unix_ms / 1000,
            standing: LeaseStanding::Member,
            ranked_since_seconds: 0,
            horizon: LeaseHorizon::default(),
        };
        if index % 5 != 0 {
            let client = network.start_client(HealthResponder::default());
            network.bind_client(client, Contact::from_relay(&relay));
        }
        records.push(ControlRecord::Advertisement(relay));
        records.push(ControlRecord::Lease(Signed::sign(lease, &key)));
    }
    network.update_relay(4, |host, _| host.disk.write_records(records));
    network.start_relay(4);
    network.wait_until(Duration::from_secs(60), |network| {
        (0..5)
            .map(|index| network.get_relay(index))
            .all(|relay| relay.is_ready(network.now()) && relay.records().roster().len() == 6000)
    });
    let started_at = network.now().instant;
    let relays = query_status(&mut network);
    let duration = network.now().instant - started_at;
    let up_count = relays
        .iter()
        .filter(|relay| relay.state == RelayState::Up)
        .count();
    assert_eq!((relays.len(), up_count), (6000, 4801));
    println!("{duration:?}");
    assert!(duration < Duration::from_secs(30), "{duration:?}");
}
