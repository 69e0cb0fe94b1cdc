//! What a publisher uploads to real relays with further copies (20 relays) or shards (30), which scripted ones lack.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use gust_log::HOME_COUNT;
use gust_testnet::{Behaviour, Client, NetworkConfig, Streamer, TestNetwork, create_channel};
use gust_wire::{ArchiveMessage, Input, LiveMessage, Message};

fn start_network(relay_count: usize, seed: u64) -> TestNetwork {
    gust_log::fixtures::elide_signing_on_this_thread();
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    TestNetwork::start_with(config, |_| {})
}

/// Returns the payloads that `publisher` uploads for each part that it signs in the next `seconds`.
fn measure_copies(network: &mut TestNetwork, publisher: Client<Streamer>, seconds: u64) -> f64 {
    let upload_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&upload_count);
    network.set_observer(move |_, _, sender, input| {
        let is_payload = matches!(
            input,
            Input::Message {
                message: Message::Live(LiveMessage::Part(_))
                    | Message::Archive(ArchiveMessage::Store { .. }),
                ..
            }
        );
        counter.set(counter.get() + u32::from(is_payload && sender == Some(publisher.into())));
    });
    let initial_count = network.get_client(publisher).list_parts().len();
    network.run_for_seconds(seconds);
    let part_count = network.get_client(publisher).list_parts().len() - initial_count;
    f64::from(upload_count.get()) / part_count as f64
}

#[test]
fn a_healthy_stream_is_uploaded_once_from_its_start() {
    for (seed, relay_count) in (0..6).zip([20, 30].into_iter().cycle()) {
        let mut network = start_network(relay_count, seed);
        let publisher = network.start_publisher(&create_channel(0).0);
        let copy_count = measure_copies(&mut network, publisher, 40);
        assert!(copy_count < 1.02, "seed {seed}: {copy_count} copies");
    }
}

#[test]
fn five_withholding_homes_are_bypassed_and_the_stream_is_then_uploaded_once() {
    for (seed, relay_count) in (0..6).zip([20, 30].into_iter().cycle()) {
        let mut network = start_network(relay_count, seed);
        let order = network.get_storage_order(0, create_channel(0).1);
        network.start_attack(&order[..HOME_COUNT], &[Behaviour::Withhold]);
        let publisher = network.start_publisher(&create_channel(0).0);
        network.wait_until(Duration::from_secs(15), |network| {
            network
                .get_client(publisher)
                .get_publisher()
                .status()
                .home_count
                > HOME_COUNT
        });
        // The withheld segments get their spare copies at a quarter of the bitrate.
        network.run_for_seconds(180);
        let copy_count = measure_copies(&mut network, publisher, 20);
        assert!(copy_count < 1.02, "seed {seed}: {copy_count} copies");
    }
}
