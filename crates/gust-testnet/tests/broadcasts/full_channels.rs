//! Channels at the limits on records and on their versions.

use gust_log::BroadcastState::{Ended, Interrupted, Open};
use gust_log::fixtures::create_session_key;
use gust_log::{
    ControlRecord, MAX_CHANNEL_RECORD_COUNT, NEWEST_RECORD_COUNT, RelayLease, SessionKey,
};
use gust_testnet::{START_SECONDS, TestNetwork, create_channel};
use gust_wire::{BroadcastMessage, ControlMessage, IngestMessage, Message};

use super::{
    SECOND, get_channel, get_identity_key, list_records, list_shows, register_record, sign_record,
    start_network,
};

fn get_exported_key() -> SessionKey {
    create_session_key(
        &create_channel(0).0,
        5,
        START_SECONDS - 9000..=START_SECONDS + 9000,
    )
}

/// Registers as many shows of the identity key as relays keep, all over 1,000 s ago.
fn fill_channel(network: &mut TestNetwork) {
    for index in 0..MAX_CHANNEL_RECORD_COUNT as u64 {
        let record = sign_record(network, &get_identity_key(), 5000 - 20 * index, Ended);
        assert_eq!(register_record(network, 0, &record), None);
        network.run_for_seconds(5);
    }
}

/// Saves a short show, so that the homes are holders.
fn publish_show(network: &mut TestNetwork) {
    let publisher = network.start_publisher(&create_channel(0).0);
    network.run_for_seconds(5);
    network.wait_until_saved(publisher);
    network.kill_process(publisher);
}

#[test]
fn newest_show_of_a_full_channel_is_listed_whatever_its_key_and_the_list_is_truncated() {
    let mut network = start_network(3);
    fill_channel(&mut network);
    let record = sign_record(&network, &get_exported_key(), 20, Ended);
    assert_eq!(register_record(&mut network, 0, &record), None);
    network.run_for_seconds(5);
    let listing = list_shows(&mut network);
    assert!(listing.is_truncated && listing.shows[0].id() == record.show);
}

#[test]
fn holder_acknowledges_only_a_record_that_it_stores() {
    let mut network = start_network(3);
    fill_channel(&mut network);
    publish_show(&mut network);
    let key = get_exported_key();
    let records = [8000, 20].map(|age_seconds| sign_record(&network, &key, age_seconds, Ended));
    let probe = network.connect_probe(0);
    let proof = key.sign_publisher_proof(network.get_relay(0).advertisement().id());
    network.send_message(probe, IngestMessage::Authenticate(proof));
    for record in &records {
        network.send_message(probe, BroadcastMessage::Keep(record.clone()));
    }
    network.run_for_seconds(2);
    let messages = network.get_client(probe).messages.iter();
    let answers =
        Vec::from_iter(messages.filter(|message| matches!(message, Message::Broadcast(_))));
    assert_eq!(answers, [&BroadcastMessage::Kept(records[1].hash()).into()]);
    assert!(list_records(&network, 0).contains(&records[1]));
}

#[test]
fn every_broadcast_of_a_quick_series_gets_its_closing_record() {
    let mut network = start_network(3);
    let count = (MAX_CHANNEL_RECORD_COUNT - NEWEST_RECORD_COUNT) as u64;
    for index in 0..count {
        let close = if index + 1 < count {
            Interrupted
        } else {
            Ended
        };
        let [open, closed] = [Open, close]
            .map(|state| sign_record(&network, &get_identity_key(), 5000 - 20 * index, state));
        register_record(&mut network, 0, &open);
        assert_eq!(register_record(&mut network, 0, &closed), None);
    }
}

#[test]
fn departed_holder_hands_over_records_that_the_flood_has_not_carried() {
    let mut network = start_network(6);
    publish_show(&mut network);
    let order = network.get_storage_order(0, get_channel());
    network.set_message_filter(order[0], |_, message| {
        (!matches!(message, Message::Broadcast(BroadcastMessage::Delivery(_))))
            .then_some(std::time::Duration::ZERO)
    });
    let record = sign_record(&network, &get_identity_key(), 500, Ended);
    register_record(&mut network, order[0], &record);
    let key = &network.get_relay_host(order[0]).settings.key;
    let departure = ControlRecord::Lease(RelayLease::sign_departure(key, network.now().unix_ms));
    let probe = network.connect_probe(order[1]);
    network.send_message(probe, ControlMessage::Submit(departure));
    network.wait_until(60 * SECOND, |network| {
        network.get_relay(order[0]).get_handover() == Some(Default::default())
    });
    network.run_for_seconds(1);
    assert!(
        order
            .iter()
            .all(|&index| list_records(&network, index).contains(&record))
    );
}
