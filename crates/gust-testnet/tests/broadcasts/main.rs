//! Broadcast records, from the publisher through the relays to a reader.

mod denial;
mod fencing;
mod flood_cost;
mod full_channels;
mod indexes;
mod late_admission;
mod lease_requests;
mod lost_disks;
mod partitions;
mod publishing;
mod reading;
mod relays;
mod restarts;
mod restored_state;
mod rounds;
mod takeover;

use std::time::Duration;

use gust_log::fixtures::create_broadcast_record;
use gust_log::{BroadcastState, ChannelId, SessionKey, SignedBroadcastRecord};
use gust_net::client::{ShowListing, query_shows};
use gust_testnet::{TestNetwork, Zone, create_channel};
use gust_wire::{BroadcastMessage, Message, RegistrarRefusal};

const SECOND: Duration = Duration::from_secs(1);

fn get_channel() -> ChannelId {
    create_channel(0).1
}

fn get_identity_key() -> SessionKey {
    SessionKey::from_identity(&create_channel(0).0)
}

/// Returns a network whose relays have all caught up on broadcast records.
fn start_network(relay_count: usize) -> TestNetwork {
    let mut network = TestNetwork::start(relay_count);
    wait_for_catch_up(&mut network, 0..relay_count);
    network
}

fn wait_for_catch_up(network: &mut TestNetwork, relays: impl Iterator<Item = usize> + Clone) {
    network.wait_until(30 * SECOND, |network| {
        (relays.clone()).all(|index| network.get_relay(index).stats().has_all_broadcast_records)
    });
}

/// Signs the record of a broadcast of ten segments that started `age_seconds` ago.
fn sign_record(
    network: &TestNetwork,
    key: &SessionKey,
    age_seconds: u64,
    state: BroadcastState,
) -> SignedBroadcastRecord {
    let first_sequence = network.now().unix_ms / 1000 - age_seconds;
    key.sign_record(create_broadcast_record(
        key,
        network.get_network().id(),
        first_sequence,
        10,
        state,
    ))
}

/// Returns the answer of the relay at `index` to `request`.
fn send_request(
    network: &mut TestNetwork,
    index: usize,
    request: BroadcastMessage,
) -> BroadcastMessage {
    let probe = network.connect_probe(index);
    network.send_message(probe, request);
    let find_answer = |network: &TestNetwork| {
        (network.get_client(probe).messages.iter()).find_map(|message| match message {
            Message::Broadcast(answer) => Some(answer.clone()),
            _ => None,
        })
    };
    network.wait_until(SECOND, |network| find_answer(network).is_some());
    let answer = find_answer(network).unwrap();
    network.kill_process(probe);
    answer
}

/// Sends `record` to one relay, and returns its refusal.
fn register_record(
    network: &mut TestNetwork,
    index: usize,
    record: &SignedBroadcastRecord,
) -> Option<RegistrarRefusal> {
    let (channel, records) = (record.channel, vec![record.clone()]);
    match send_request(
        network,
        index,
        BroadcastMessage::Register { channel, records },
    ) {
        BroadcastMessage::Registered(answer) => answer.refusal,
        other => panic!("{other:?}"),
    }
}

fn list_records(network: &TestNetwork, index: usize) -> Vec<SignedBroadcastRecord> {
    let records = network
        .get_relay(index)
        .iter_broadcast_records(get_channel());
    records.map(|record| record.to_signed()).collect()
}

/// Returns the time until every relay holds exactly `records`.
#[track_caller]
fn wait_for_records(
    network: &mut TestNetwork,
    timeout: Duration,
    records: &[SignedBroadcastRecord],
) -> Duration {
    network.wait_until(timeout, |network| {
        (0..network.count_relays()).all(|index| {
            let held = list_records(network, index);
            held.len() == records.len() && records.iter().all(|record| held.contains(record))
        })
    })
}

/// Runs `gust shows`.
fn list_shows(network: &mut TestNetwork) -> ShowListing {
    let config = network.configure_viewer();
    network.run_task(async move { query_shows(&config, get_channel()).await.unwrap() })
}

/// Runs `gust shows` in `zone`.
fn list_shows_in(network: &mut TestNetwork, zone: Zone) -> ShowListing {
    let config = network.configure_viewer();
    let task =
        network.spawn_task(async move { query_shows(&config, get_channel()).await.unwrap() });
    network.set_zone(task, zone);
    network.wait_for_task(task)
}

fn submit_control_record(network: &mut TestNetwork, record: gust_log::ControlRecord) {
    let probe = network.connect_probe(0);
    network.send_message(probe, gust_wire::ControlMessage::Submit(record));
    network.run_for_seconds(1);
}

fn revoke_keys(network: &mut TestNetwork, floor: u64) {
    let (identity, channel) = create_channel(0);
    let revocation = gust_log::Signed::sign(gust_log::Revocation { channel, floor }, &identity);
    submit_control_record(network, gust_log::ControlRecord::Revocation(revocation));
}
