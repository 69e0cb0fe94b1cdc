//! What relays accept, store, pass on and forget.

use std::cell::Cell;
use std::rc::Rc;

use gust_log::BroadcastState::{Ended, Open};
use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{
    AddedFields, BroadcastRecord, ControlRecord, Delegated, Denial, Field,
    MAX_CHANNEL_RECORD_COUNT, MAX_HOLDER_COUNT, MAX_RECORD_RUN_COUNT, MAX_TITLE_LENGTH, RelayId,
    SaveState, Signed,
};
use gust_testnet::{Host, RelayDisk, START_SECONDS};
use gust_wire::{Comparison, Input, MAX_FRAME_LENGTH, RecordId, measure_frame};

use crate::*;

const HOUR: Duration = Duration::from_secs(3600);

fn get_exported_key() -> SessionKey {
    create_session_key(
        &create_channel(0).0,
        5,
        START_SECONDS - 9000..=START_SECONDS + 9000,
    )
}

fn read_refusal(network: &mut TestNetwork, index: usize) -> Option<RegistrarRefusal> {
    match send_request(
        network,
        index,
        BroadcastMessage::GetRecords(get_channel().into()),
    ) {
        BroadcastMessage::Records { answer, .. } => answer.refusal,
        other => panic!("{other:?}"),
    }
}

/// Makes `relays` drop the messages about broadcast records for which `is_dropped` holds.
fn drop_messages(
    network: &mut TestNetwork,
    relays: impl IntoIterator<Item = usize>,
    is_dropped: fn(&BroadcastMessage) -> bool,
) {
    for index in relays {
        network.set_message_filter(index, move |_, message| {
            (!matches!(message, Message::Broadcast(message) if is_dropped(message)))
                .then_some(Duration::ZERO)
        });
    }
}

#[test]
fn each_relay_receives_each_version_once_and_keeps_the_newest() {
    let mut network = start_network(30);
    let delivered_count = Rc::new(Cell::new(0));
    let counter = delivered_count.clone();
    network.set_observer(move |_, _, _, input| {
        if let Input::Message {
            message: Message::Broadcast(BroadcastMessage::Delivery(records)),
            ..
        } = input
        {
            counter.set(counter.get() + records.len());
        }
    });
    let versions = [Open, Ended].map(|state| sign_record(&network, &get_identity_key(), 20, state));
    for version in &versions {
        assert_eq!(register_record(&mut network, 7, version), None);
        wait_for_records(&mut network, 5 * SECOND, std::slice::from_ref(version));
    }
    assert_eq!(register_record(&mut network, 3, &versions[0]), None);
    network.run_for_seconds(10);
    wait_for_records(&mut network, SECOND, &versions[1..]);
    assert_eq!(delivered_count.get(), 2 * 29);
}

#[test]
fn a_confirmed_record_outlasts_a_power_loss_of_every_relay() {
    let mut network = start_network(5);
    network.update_relay(0, |host, _| host.disk_latency = SECOND / 2);
    drop_messages(&mut network, [0], |message| {
        matches!(message, BroadcastMessage::Offer(_))
    });
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    assert_eq!(register_record(&mut network, 0, &record), None);
    (0..5).for_each(|index| network.cut_power(index));
    (0..5).for_each(|index| network.start_relay(index));
    wait_for_records(&mut network, 10 * SECOND, &[record]);
}

#[test]
fn a_relay_with_an_empty_disk_serves_live_video_but_answers_unknown_until_it_has_caught_up() {
    let mut network = start_network(10);
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 0, &record);
    wait_for_records(&mut network, 5 * SECOND, std::slice::from_ref(&record));
    // Three neighbours claim at once that they have nothing, and the others are slow.
    for index in 0..9 {
        network.set_message_filter(index, move |_, message| match message {
            Message::Broadcast(BroadcastMessage::Differences { ids, .. }) if index < 3 => {
                ids.clear();
                Some(Duration::ZERO)
            }
            Message::Broadcast(BroadcastMessage::Differences { .. }) => Some(8 * SECOND),
            _ => Some(Duration::ZERO),
        });
    }
    network.replace_disk(9, RelayDisk::default());
    network.start_relay(9);
    network.run_for_seconds(7);
    assert!(network.get_relay(9).is_ready(network.now()));
    assert_eq!(
        read_refusal(&mut network, 9),
        Some(RegistrarRefusal::Unknown)
    );
    let later = sign_record(&network, &get_identity_key(), 10, Open);
    assert_eq!(
        register_record(&mut network, 9, &later),
        Some(RegistrarRefusal::Unknown)
    );

    wait_for_catch_up(&mut network, 9..10);
    assert!(list_records(&network, 9).contains(&record));
    assert_eq!(read_refusal(&mut network, 9), None);
    wait_for_records(&mut network, 20 * SECOND, &[record, later]);
}

#[test]
fn relays_that_restart_with_full_uplinks_catch_up_within_seconds() {
    let mut network = start_network(10);
    network.kill_process(9);
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 0, &record);
    network.run_for_seconds(5);
    (0..10).for_each(|index| network.saturate_uplink(index));
    for restarted in [9..10, 0..10] {
        restarted
            .clone()
            .for_each(|index| network.kill_process(index));
        restarted.for_each(|index| network.start_relay(index));
        network.run_for_seconds(5);
        assert!((0..10).all(|index| read_refusal(&mut network, index).is_none()));
        assert_eq!(list_records(&network, 9), std::slice::from_ref(&record));
    }
}

#[test]
fn neighbours_that_withhold_records_delay_neither_the_flood_nor_a_catch_up_for_long() {
    let mut network = start_network(20);
    drop_messages(&mut network, 0..4, |message| {
        matches!(
            message,
            BroadcastMessage::Delivery(_) | BroadcastMessage::Differences { .. }
        )
    });
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    (0..4).for_each(|index| assert_eq!(register_record(&mut network, index, &record), None));
    network.run_for_seconds(1);
    register_record(&mut network, 10, &record);
    wait_for_records(&mut network, 10 * SECOND, std::slice::from_ref(&record));
    let index = network.add_relay();
    wait_for_catch_up(&mut network, index..index + 1);
    assert_eq!(list_records(&network, index), [record]);
}

#[test]
fn a_neighbour_that_forges_a_record_is_disconnected_and_another_supplies_it() {
    let mut network = start_network(5);
    network.set_message_filter(0, |_, message| {
        if let Message::Broadcast(BroadcastMessage::Delivery(records)) = message {
            for record in records {
                record.record = Signed::sign(record.content().clone(), &derive_key("forger", 0));
            }
        }
        Some(Duration::ZERO)
    });
    let record = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 0, &record);
    network.run_for_seconds(2);
    assert!(list_records(&network, 1).is_empty());
    assert_eq!(
        network
            .get_relay(1)
            .stats()
            .rejections_total
            .get("bad_signature"),
        Some(&1)
    );
    assert!(
        network
            .list_connections(1)
            .iter()
            .all(|(_, peer)| *peer != Some(Host::from(0)))
    );
    register_record(&mut network, 2, &record);
    wait_for_records(&mut network, 5 * SECOND, &[record]);
}

#[test]
fn a_comparison_repairs_lost_offers_and_joins_the_sides_of_a_partition() {
    let mut network = start_network(6);
    drop_messages(&mut network, 0..6, |message| {
        matches!(message, BroadcastMessage::Offer(_))
    });
    let first = sign_record(&network, &get_identity_key(), 90, Ended);
    register_record(&mut network, 0, &first);
    wait_for_records(&mut network, HOUR, std::slice::from_ref(&first));

    (0..6).for_each(|index| network.remove_message_filter(index));
    network.partition_hosts(4..6);
    let second = sign_record(&network, &get_identity_key(), 20, Ended);
    register_record(&mut network, 0, &second);
    network.run_for_seconds(90);
    assert_eq!(list_records(&network, 5).len(), 1);
    network.heal_partitions();
    wait_for_records(&mut network, 15 * SECOND, &[first, second]);
}

#[test]
fn a_relay_that_was_off_does_not_bring_an_expired_record_back() {
    let mut network = start_network(3);
    let record = sign_record(&network, &get_identity_key(), 10, Ended);
    register_record(&mut network, 0, &record);
    network.run_for_seconds(10);
    network.kill_process(2);
    network.run_for(4 * HOUR - 60 * SECOND);
    assert_eq!(list_records(&network, 0).len(), 1);
    network.run_for_seconds(300);
    assert!(network.get_relay_host(0).disk.broadcasts.records.is_empty());

    network.start_relay(2);
    network.run_for_seconds(300);
    assert_eq!(list_records(&network, 2).len(), 1);
    // Not even into a relay that is catching up.
    network.start_relay(1);
    network.run_for_seconds(300);
    assert!(list_records(&network, 0).is_empty() && list_records(&network, 1).is_empty());
    assert_eq!(
        register_record(&mut network, 0, &record),
        Some(RegistrarRefusal::WrongTime)
    );
}

#[test]
fn a_network_that_was_off_for_a_day_keeps_its_records_and_gives_them_to_a_new_relay() {
    let mut network = start_network(5);
    let record = sign_record(&network, &get_identity_key(), 10, Ended);
    register_record(&mut network, 0, &record);
    network.run_for_seconds(130);
    (0..5).for_each(|index| network.kill_process(index));
    network.run_for(24 * HOUR);
    (0..5).for_each(|index| network.start_relay(index));
    network.run_for_seconds(300);
    network.add_relay();
    wait_for_records(&mut network, 15 * SECOND, &[record]);
}

#[test]
fn a_revoked_key_registers_nothing_and_its_earlier_record_still_reaches_a_new_relay() {
    let mut network = start_network(5);
    let record = sign_record(&network, &get_exported_key(), 50, Open);
    register_record(&mut network, 0, &record);
    network.run_for_seconds(3);
    revoke_keys(&mut network, 6);
    let later = sign_record(&network, &get_exported_key(), 20, Open);
    assert_eq!(
        register_record(&mut network, 1, &later),
        Some(RegistrarRefusal::Revoked)
    );
    network.add_relay();
    wait_for_records(&mut network, 15 * SECOND, &[record]);
    let listing = list_shows(&mut network);
    assert!(listing.confirmation.is_ok() && listing.shows[0].is_revoked());
}

#[test]
fn a_record_from_the_future_or_of_a_denied_channel_is_refused() {
    let mut network = start_network(3);
    let (key, now_ms) = (get_identity_key(), network.now().unix_ms);
    let content = sign_record(&network, &key, 20, Open).content().clone();
    let [early, timely] = [70_000, 50_000].map(|offset_ms| {
        key.sign_record(BroadcastRecord {
            signed_at_ms: now_ms + offset_ms,
            ..content.clone()
        })
    });
    assert_eq!(
        register_record(&mut network, 0, &early),
        Some(RegistrarRefusal::WrongTime)
    );
    assert_eq!(register_record(&mut network, 0, &timely), None);

    let authority = network.get_authority().clone();
    let denial = Denial {
        authority: authority.public_key(),
        subject: get_channel().into(),
        serial: 1,
        is_denied: true,
    };
    submit_control_record(
        &mut network,
        ControlRecord::Denial(Signed::sign(denial, &authority)),
    );
    assert_eq!(
        register_record(&mut network, 0, &timely),
        Some(RegistrarRefusal::NotAdmitted)
    );
    let answer = send_request(
        &mut network,
        0,
        BroadcastMessage::GetRecords(get_channel().into()),
    );
    assert!(matches!(answer, BroadcastMessage::Records { records, .. } if records.is_empty()));
}

/// Signs a record in which every field has its largest size.
fn sign_largest_record(
    network: &TestNetwork,
    key: &SessionKey,
    age_seconds: u64,
) -> SignedBroadcastRecord {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Padding(Vec<u8>);

    impl Field for Padding {
        type Record = BroadcastRecord;
        const NUMBER: u8 = 200;
    }

    let mut content = sign_record(network, key, age_seconds, Open)
        .content()
        .clone();
    content.previous = Some(gust_log::BroadcastId {
        first_sequence: START_SECONDS - 9000,
        nonce: u32::MAX,
    });
    content.holders = (0..MAX_HOLDER_COUNT as u8)
        .map(|byte| RelayId([byte; 32]))
        .collect();
    content.title = "\u{1f3ac}".repeat(MAX_TITLE_LENGTH);
    for index in 1..MAX_RECORD_RUN_COUNT as u64 / 2 {
        content
            .progress
            .raise_state(10 + 2 * index, SaveState::Abandoned);
    }
    let fields = AddedFields::default().with_field(&Padding(vec![0; 508]));
    Delegated {
        record: Signed::sign_with_fields(content, fields, &key.secret_key),
        delegation: key.delegation.clone(),
    }
}

#[test]
fn a_stolen_key_at_the_limits_displaces_no_record_of_the_identity_key() {
    let mut network = start_network(3);
    let own = sign_record(&network, &get_identity_key(), 5000, Ended);
    register_record(&mut network, 0, &own);
    let records = Vec::from_iter(
        (0..130).map(|index| sign_largest_record(&network, &get_exported_key(), 1000 - index)),
    );
    let is_refused =
        |record| register_record(&mut network, 0, record) == Some(RegistrarRefusal::Overloaded);
    let accepted_count = records.iter().position(is_refused).unwrap();
    // The burst takes about ten seconds, in which the budget gains one.
    assert!((64..=65).contains(&accepted_count));
    let rest = &records[accepted_count..];
    let newer = sign_record(&network, &get_identity_key(), 4000, Ended);
    assert_eq!(register_record(&mut network, 0, &newer), None);
    for record in rest {
        network.run_for_seconds(10);
        assert_eq!(register_record(&mut network, 0, record), None);
    }
    let expected = [
        &[own, newer],
        &records[records.len() + 2 - MAX_CHANNEL_RECORD_COUNT..],
    ]
    .concat();
    wait_for_records(&mut network, 600 * SECOND, &expected);
    assert_eq!(
        register_record(&mut network, 0, &records[0]),
        Some(RegistrarRefusal::Overloaded)
    );
    let answer = send_request(
        &mut network,
        1,
        BroadcastMessage::GetRecords(get_channel().into()),
    );
    assert!((220_000..MAX_FRAME_LENGTH - 16_384).contains(&measure_frame(&answer.into())));
}

#[test]
fn a_client_cannot_enumerate_records() {
    let mut network = start_network(3);
    let record = sign_record(&network, &get_identity_key(), 20, Open);
    register_record(&mut network, 0, &record);
    let probe = network.connect_probe(0);
    let comparison = Comparison {
        since_ms: 0,
        is_synchronized: false,
        salt: 0,
        after: RecordId::MIN,
        ranges: vec![(RecordId::MAX, [0; 8])],
    };
    network.send_message(probe, BroadcastMessage::Compare(comparison));
    network.send_message(
        probe,
        BroadcastMessage::Want(vec![RecordId::from_record(&record)]),
    );
    network.run_for_seconds(5);
    let messages = &network.get_client(probe).messages;
    assert!(
        matches!(messages[..], [Message::Session(_)]),
        "{messages:?}"
    );
}
