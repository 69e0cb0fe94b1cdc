//! The memory of a relay's state machine: over a long show, and at the limit on broadcast records.

use gust_log::fixtures::{create_broadcast_record, derive_key, elide_signing_on_this_thread};
use gust_log::{BroadcastState, SessionKey, VerifiedBroadcastRecord};
use gust_testnet::{TestNetwork, create_channel};
use gust_wire::{BroadcastMessage, Message, RecordId, RegistrarRefusal};

/// Kills a relay, and returns the bytes that only its state machine held.
fn measure_heap(network: &mut TestNetwork, index: usize) -> i64 {
    -allocation_counter::measure(|| network.kill_process(index)).bytes_current
}

#[test]
fn heap_of_a_home_stops_growing_after_the_retention() {
    elide_signing_on_this_thread();
    let (mut network, (identity, channel)) = (TestNetwork::start(5), create_channel(0));
    let order = network.get_storage_order(0, channel);
    network.start_publisher(&identity);
    let [early_bytes, late_bytes] = [(order[3], 7500), (order[4], 7200)].map(|(index, seconds)| {
        network.run_for_seconds(seconds);
        assert!(network.get_relay(index).archive_stats().segment_count >= 7200);
        measure_heap(&mut network, index)
    });
    println!("{early_bytes} bytes, and {late_bytes} two hours later");
    assert!(late_bytes < early_bytes + early_bytes / 10);
}

#[test]
fn relay_takes_no_record_of_an_ungranted_channel_beyond_the_limit() {
    const MAX_RECORD_COUNT: u64 = 400_000;
    elide_signing_on_this_thread();
    let mut network = TestNetwork::start(1);
    let (network_id, first_sequence) = (
        network.get_network().id(),
        network.now().unix_ms / 1000 - 9000,
    );
    let keys = Vec::from_iter(
        (0..=4000).map(|index| SessionKey::from_identity(&derive_key("identity", index))),
    );
    let sign_record = |index: u64| {
        let (key, sequence) = (
            &keys[index as usize / 100],
            first_sequence + index % 100 * 20,
        );
        key.sign_record(create_broadcast_record(
            key,
            network_id,
            sequence,
            10,
            BroadcastState::Ended,
        ))
    };
    let records = (1..MAX_RECORD_COUNT).map(|index| {
        let record = VerifiedBroadcastRecord::from_own_storage(sign_record(index));
        (RecordId::from_record(&record), record)
    });
    network.update_relay(0, |host, _| {
        host.disk.broadcasts.records = records.collect()
    });
    network.start_relay(0);
    network.run_for_seconds(10);
    let probe = network.connect_probe(0);
    for record in [0, MAX_RECORD_COUNT].map(sign_record) {
        let (channel, records) = (record.channel, vec![record]);
        network.send_message(probe, BroadcastMessage::Register { channel, records });
        network.run_for_seconds(1);
    }
    let refusals =
        (network.get_client(probe).messages.iter()).filter_map(|message| match message {
            Message::Broadcast(BroadcastMessage::Registered(answer)) => Some(answer.refusal),
            _ => None,
        });
    assert_eq!(
        Vec::from_iter(refusals),
        [None, Some(RegistrarRefusal::Overloaded)]
    );
    let record_count = network.get_relay(0).stats().broadcast_record_count;
    assert_eq!(record_count as u64, MAX_RECORD_COUNT);
    network.update_relay(0, |host, _| host.disk.broadcasts = Default::default());
    println!("{} bytes", measure_heap(&mut network, 0));
}
