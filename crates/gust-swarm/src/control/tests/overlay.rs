use std::time::Duration;

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{ChannelGrant, ControlRecord, Revocation, Signed};
use gust_wire::*;

use super::harness::*;
use crate::Budgets;
use crate::control::*;

fn is_revoked_everywhere(network: &TestNetwork, floor: u64) -> bool {
    let channel = get_channel(0);
    network
        .relays
        .iter()
        .all(|relay| relay.drops_records || relay.plane.records().floor(channel) == floor)
}

fn start_with_droppers(relay_count: usize) -> TestNetwork {
    let mut network = TestNetwork::start(relay_count);
    network
        .relays
        .iter_mut()
        .rev()
        .take(relay_count / 5)
        .for_each(|relay| relay.drops_records = true);
    network
}

fn preload_revocations(network: &mut TestNetwork, channel_count: u64) {
    for record in (0..channel_count).map(|index| create_revocation(index, 5)) {
        for relay in &mut network.relays {
            relay.plane.records.insert_verified(record.clone());
        }
    }
}

#[test]
fn records_reach_200_relays_while_a_fifth_drop_them() {
    let mut network = start_with_droppers(200);
    network.submit_record(7, create_revocation(0, 5));
    assert!(
        network.run_until(|network| is_revoked_everywhere(network, 5))
            <= Duration::from_millis(300)
    );
    network.submit_record(9, create_proof(0, [5, 6]));
    network.run_for(Duration::from_millis(300));
    assert!(
        network.relays.iter().all(
            |relay| relay.drops_records != relay.plane.records().is_compromised(get_channel(0))
        )
    );
}

#[test]
fn records_cross_overloaded_relays_in_three_queueing_delays() {
    for delay in [4, 12].map(Duration::from_secs) {
        let mut network = start_with_droppers(60);
        network
            .relays
            .iter_mut()
            .for_each(|relay| relay.input_delay = delay);
        network.run_for(Duration::from_secs(5));
        for floor in 1..=3 {
            network.submit_record(7, create_revocation(0, floor));
            network.run_for(delay * 3 + Duration::from_millis(300));
            assert!(
                is_revoked_everywhere(&network, floor),
                "floor {floor}, delay {delay:?}"
            );
        }
        assert!(
            network
                .relays
                .iter()
                .all(|relay| relay.plane.count_silent_neighbours() == 0)
        );
    }
}

#[test]
fn a_small_side_of_a_partition_finds_itself_and_rejoins() {
    let mut network = TestNetwork::start(100);
    let side = [13, 41, 77];
    side.iter()
        .for_each(|&index| network.relays[index].side = 1);
    network.submit_record(13, create_revocation(0, 5));
    network.run_until(|network| {
        side.iter()
            .all(|&index| network.relays[index].plane.records().floor(get_channel(0)) == 5)
    });
    network.relays.iter_mut().for_each(|relay| relay.side = 0);
    assert!(
        network.run_until(|network| is_revoked_everywhere(network, 5)) <= Duration::from_secs(3)
    );
}

#[test]
fn the_first_search_is_wide_if_every_neighbour_is_silent() {
    let mut network = TestNetwork::start(100);
    (network.relays[1].side, network.relays[1].dial_count) = (1, 0);
    network.run_for(Duration::from_millis(3500));
    let dial_count = network.relays[1].dial_count;
    assert!((60..=70).contains(&dial_count), "{dial_count} dials");
}

#[test]
fn a_relay_that_reaches_no_neighbour_dials_its_own_domain() {
    let authority = derive_key("authority", 0);
    let create_member =
        |index: u64| create_relay(&authority, index, &format!("d{}", index / 2), 100).1;
    let records: RecordSet = (0..1000)
        .map(create_member)
        .map(ControlRecord::Advertisement)
        .collect();
    let (own, now, mut outbox) = (create_member(0), Instant::default(), Outbox::default());
    let mut overlay = Overlay::new(&own, &[], &mut fastrand::Rng::with_seed(0));
    for _ in 0..2 {
        while let Some(&connection) = overlay.links.keys().next() {
            overlay.remove_link(connection);
        }
        overlay.maintain_links(
            now,
            &mut outbox,
            &mut Budgets::default(),
            &own,
            records.roster(),
            |_| false,
        );
    }
    let expected = Some(create_member(1).id());
    assert!(
        overlay
            .links
            .values()
            .any(|link| link.contact.id == expected)
    );
}

#[test]
fn a_relay_whose_dials_all_time_out_slows_down_and_still_rejoins() {
    let mut network = TestNetwork::start(80);
    network.relays[1].side = 1;
    network.run_for(Duration::from_secs(20));
    network.relays[1].dial_count = 0;
    network.submit_record(0, create_revocation(0, 5));
    network.run_for(Duration::from_secs(10));
    let dial_count = network.relays[1].dial_count;
    assert!(dial_count <= 70, "{dial_count} dials in 10 s");
    network.relays[1].side = 0;
    assert!(
        network.run_until(|network| is_revoked_everywhere(network, 5)) <= Duration::from_secs(3)
    );
}

#[test]
fn two_complete_overlays_merge_after_a_partition() {
    let mut network = TestNetwork::start(60);
    network.relays[30..]
        .iter_mut()
        .for_each(|relay| relay.side = 1);
    network.submit_record(0, create_revocation(0, 5));
    network.run_for(Duration::from_secs(30));
    assert!(
        network
            .relays
            .iter()
            .all(|relay| relay.plane.neighbour_count() >= 8)
    );
    network.relays.iter_mut().for_each(|relay| relay.side = 0);
    assert!(
        network.run_until(|network| is_revoked_everywhere(network, 5)) <= Duration::from_secs(3)
    );
}

#[test]
fn a_returning_relay_is_synchronized_only_with_the_revocation() {
    let mut network = start_with_droppers(30);
    for index in 1..=12 {
        let floor = index as u64;
        let old_records = network.relays[index].plane.records().clone();
        network.relays[index].is_paused = true;
        network.run_for(Duration::from_secs(5));
        network.submit_record(0, create_revocation(0, floor));
        network.run_for(Duration::from_secs(1));
        match index % 3 {
            0 => network.relays[index].is_paused = false,
            1 => network.restart_relay(index, old_records),
            _ => network.restart_relay(index, RecordSet::default()),
        }
        network.run_until(|network| network.relays[index].plane.is_synchronized(network.now));
        assert_eq!(
            network.relays[index].plane.records().floor(get_channel(0)),
            floor
        );
    }
}

#[test]
fn a_restarted_relay_that_reaches_nobody_stays_unsynchronized() {
    let mut network = TestNetwork::start(5);
    network.restart_relay(0, network.relays[0].plane.records().clone());
    network.relays[0].side = 1;
    network.run_for(Duration::from_secs(20));
    assert!(!network.relays[0].plane.is_synchronized(network.now));
}

#[test]
fn an_isolated_relay_serves_again_after_a_pause_and_catches_up_on_contact() {
    let mut network = TestNetwork::start(5);
    network.relays[1].side = 1;
    network.run_for(Duration::from_secs(5));
    network.submit_record(0, create_revocation(0, 5));
    for (side, expected_floor) in [(1, 0), (0, 5)] {
        network.relays[1].is_paused = true;
        network.run_for(Duration::from_secs(2));
        (network.relays[1].is_paused, network.relays[1].side) = (false, side);
        network.run_until(|network| network.relays[1].plane.is_synchronized(network.now));
        assert_eq!(
            network.relays[1].plane.records().floor(get_channel(0)),
            expected_floor
        );
    }
}

#[test]
fn a_requested_channel_is_synchronized_before_the_whole_set() {
    let mut network = TestNetwork::start(10);
    preload_revocations(&mut network, 5000);
    network.restart_relay(3, RecordSet::default());
    let TestRelay { plane, outbox, .. } = &mut network.relays[3];
    plane.request_channel(network.now, outbox, get_channel(0));
    network.run_until(|network| {
        network.relays[3]
            .plane
            .is_channel_synchronized(network.now, get_channel(0))
    });
    assert_eq!(network.relays[3].plane.records().floor(get_channel(0)), 5);
    assert!(network.relays[3].plane.records().record_count() < 5000);
    network.run_until(|network| network.relays[3].plane.is_synchronized(network.now));
    assert_eq!(
        network.relays[3].plane.records().digest(),
        network.relays[0].plane.records().digest()
    );
}

#[test]
fn reconciliation_traffic_follows_the_difference() {
    let [small_set_bytes, large_set_bytes] = [100, 10_000].map(|channel_count| {
        let mut network = TestNetwork::start(2);
        preload_revocations(&mut network, channel_count);
        network.relays[0]
            .plane
            .records
            .insert_verified(create_revocation(0, 9));
        network.relays[1].received_bytes = 0;
        network.run_until(|network| is_revoked_everywhere(network, 9));
        network.relays[1].received_bytes
    });
    assert!(
        large_set_bytes <= small_set_bytes * 11 / 10 && large_set_bytes < 5000,
        "{small_set_bytes} {large_set_bytes}"
    );
}

#[test]
fn a_burst_of_improvements_is_coalesced_and_the_last_one_arrives() {
    let mut network = TestNetwork::start(10);
    network.relays[1].received_bytes = 0;
    (1..=500).for_each(|floor| network.submit_record(0, create_revocation(0, floor)));
    network.run_until(|network| is_revoked_everywhere(network, 500));
    let uncoalesced_bytes =
        500 * measure_frame(&ControlMessage::Records(vec![create_revocation(0, 1)]).into());
    assert!(network.relays[1].received_bytes < uncoalesced_bytes / 2);
}

fn send_submission(
    plane: &mut ControlPlane,
    outbox: &mut Outbox,
    connection: u64,
    record: ControlRecord,
) {
    plane.handle_input(
        START,
        outbox,
        Input::Message {
            connection: ConnectionId(connection),
            message: ControlMessage::Submit(record).into(),
        },
    );
}

fn poll_reply(outbox: &mut Outbox) -> Option<ControlMessage> {
    match outbox.poll_command()? {
        Command::Send {
            message: Message::Control(message),
            ..
        } => Some(message),
        command => panic!("unexpected {command:?}"),
    }
}

/// Completes every write, and returns the other events.
fn drain_events(
    plane: &mut ControlPlane,
    outbox: &mut Outbox,
    is_disk_working: bool,
) -> Vec<ControlEvent> {
    let mut events = Vec::new();
    while let Some(event) = plane.poll_event() {
        match event {
            ControlEvent::Persist { batch, .. } if is_disk_working => {
                plane.handle_persisted(outbox, batch)
            }
            ControlEvent::Persist { batch, .. } => plane.handle_persist_failed(outbox, batch),
            event => events.push(event),
        }
    }
    events
}

fn start_single_relay(admission: Admission) -> (ControlPlane, Outbox) {
    let (mut plane, mut outbox) = (
        ControlPlane::new(create_config(0, admission), RecordSet::default(), START),
        Outbox::default(),
    );
    // Skips the wait for relays that dial in.
    plane.catch_up = None;
    plane.handle_timeout(START, &mut outbox, &mut Budgets::default());
    drain_events(&mut plane, &mut outbox, true);
    assert!(plane.is_synchronized(START));
    (plane, outbox)
}

#[test]
fn a_submission_is_acknowledged_only_once_durable() {
    let (mut plane, mut outbox) = start_single_relay(Admission::Open);
    let key = create_revocation(0, 5).key();
    send_submission(&mut plane, &mut outbox, 1, create_revocation(0, 5));
    assert_eq!(poll_reply(&mut outbox), None);
    drain_events(&mut plane, &mut outbox, false);
    assert_eq!(
        poll_reply(&mut outbox),
        Some(ControlMessage::Refused {
            key,
            reason: SubmitRefusal::StorageFailed
        })
    );
    assert_eq!(plane.records().floor(get_channel(0)), 5);

    send_submission(&mut plane, &mut outbox, 1, create_revocation(0, 4));
    assert_eq!(poll_reply(&mut outbox), None);
    plane.handle_timeout(
        START + Duration::from_secs(1),
        &mut outbox,
        &mut Budgets::default(),
    );
    drain_events(&mut plane, &mut outbox, true);
    assert_eq!(
        poll_reply(&mut outbox),
        Some(ControlMessage::Stored { key, version: 5 })
    );
}

#[test]
fn a_flood_of_forged_records_costs_one_check_and_blocks_no_other_connection() {
    let (mut plane, mut outbox) = start_single_relay(Admission::Open);
    for floor in 100..1100 {
        let forged = Signed::from_parts(
            Revocation {
                channel: get_channel(0),
                floor,
            },
            [7; 64],
        );
        send_submission(
            &mut plane,
            &mut outbox,
            1,
            ControlRecord::Revocation(forged),
        );
    }
    send_submission(&mut plane, &mut outbox, 3, create_revocation(0, 5));
    let events = drain_events(&mut plane, &mut outbox, true);
    assert!(
        matches!(
            events[..],
            [
                ControlEvent::Rejected { .. },
                ControlEvent::RecordAccepted(_)
            ]
        ),
        "{events:?}"
    );
    assert_eq!(plane.records().floor(get_channel(0)), 5);
}

#[test]
fn a_closed_network_stores_records_of_granted_channels_only() {
    let (mut plane, mut outbox) = start_single_relay(Admission::Granted);
    let create_grant = |label| {
        let signer = derive_key(label, 0);
        ControlRecord::Grant(Signed::sign(
            ChannelGrant {
                authority: signer.public_key(),
                channel: get_channel(0),
            },
            &signer,
        ))
    };
    assert!(!plane.submit_record(START, &mut outbox, create_grant("identity")));
    assert!(!plane.submit_record(START, &mut outbox, create_revocation(0, 5)));
    assert!(!plane.is_admitted(get_channel(0)));
    assert!(plane.submit_record(START, &mut outbox, create_grant("authority")));
    assert!(plane.submit_record(START, &mut outbox, create_revocation(0, 5)));
    assert!(plane.is_admitted(get_channel(0)));
}

#[test]
fn cleared_proofs_do_not_delay_a_catch_up_and_are_sent_only_if_valid() {
    let mut network = TestNetwork::start(2);
    let mut proofs: Vec<_> = (0..200)
        .map(|index| create_proof(index, [4 + index % 2; 2]))
        .collect();
    // It is verified last, so its sender stays a neighbour throughout the catch-up.
    let forged_index = (0..200)
        .step_by(2)
        .max_by_key(|&index| get_channel(index))
        .unwrap();
    if let ControlRecord::Conflict(proof) = &mut proofs[forged_index as usize] {
        proof.first.record = Signed::from_parts(proof.first.content().clone(), [7; 64]);
    }
    preload_revocations(&mut network, 200);
    for proof in &proofs {
        network.relays[0]
            .plane
            .records
            .insert_verified(proof.clone());
    }
    network.restart_relay(1, RecordSet::default());
    let count_proofs = |network: &TestNetwork| {
        let records = network.relays[1].plane.records();
        (0..200)
            .filter_map(|index| records.proof_serial(get_channel(index)))
            .count()
    };
    network.run_until(|network| network.relays[1].plane.is_synchronized(network.now));
    assert!(count_proofs(&network) < 199);
    for _ in 0..2 {
        for (index, proof) in (0..).zip(&proofs) {
            let (plane, channel) = (&network.relays[1].plane, get_channel(index));
            assert_eq!(plane.records().is_compromised(channel), index % 2 == 1);
            assert_eq!(
                plane.channel_records(channel).contains(proof),
                index != forged_index
            );
        }
        network.run_for(Duration::from_secs(2));
    }
    assert_eq!(count_proofs(&network), 199);
    assert_eq!(network.relays[1].plane.neighbour_count(), 0);
}

#[test]
fn requested_channels_add_no_traffic_after_a_pause_of_all_relays() {
    let [quiet_bytes, busy_bytes] = [0, 200].map(|channel_count| {
        let mut network = TestNetwork::start(20);
        network.now = network.now + Duration::from_secs(10);
        for TestRelay {
            plane,
            outbox,
            received_bytes,
            ..
        } in &mut network.relays
        {
            *received_bytes = 0;
            (0..channel_count)
                .for_each(|index| plane.request_channel(network.now, outbox, get_channel(index)));
        }
        network.run_until(|network| {
            network
                .relays
                .iter()
                .all(|relay| relay.plane.is_synchronized(network.now))
        });
        network.relays[0].received_bytes
    });
    assert!(
        busy_bytes <= quiet_bytes * 11 / 10,
        "{quiet_bytes} {busy_bytes}"
    );
}

#[test]
fn a_relay_that_is_itself_late_replaces_no_neighbour() {
    let mut network = TestNetwork::start(40);
    (network.relays[1].input_delay, network.relays[1].dial_count) = (Duration::from_secs(5), 0);
    for _ in 0..30 {
        let now = network.now.instant;
        network.relays[1]
            .budgets
            .record_wakeup(now, now - Duration::from_millis(500));
        network.run_for(Duration::from_millis(250));
    }
    assert_eq!(network.relays[1].dial_count, 0);
}

#[test]
fn sides_that_start_apart_merge_through_their_bootstrap_relays() {
    let mut network = TestNetwork::start(24);
    let bootstrap = ["relay-0:1", "relay-12:1"].map(|address| address.parse().unwrap());
    for index in 0..24 {
        network.restart_relay(index, Default::default());
        let relay = &mut network.relays[index];
        relay.side = index / 12;
        let own = relay.plane.advertisement().clone();
        relay.plane.overlay.set_bootstrap(&own, &bootstrap);
    }
    let has_roster = |network: &TestNetwork, size| {
        (network.relays.iter()).all(|relay| relay.plane.records().roster().len() == size)
    };
    network.run_for(Duration::from_secs(60));
    assert!(has_roster(&network, 12));
    network.relays.iter_mut().for_each(|relay| relay.side = 0);
    network.run_until(|network| has_roster(network, 24));
    network.run_for(Duration::from_secs(60));
    let count_dials = |network: &TestNetwork| {
        network
            .relays
            .iter()
            .map(|relay| relay.dial_count)
            .sum::<usize>()
    };
    let dial_count = count_dials(&network);
    network.run_for(Duration::from_secs(30));
    assert_eq!(count_dials(&network), dial_count);
}
