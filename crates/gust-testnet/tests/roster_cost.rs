//! The bytes that a relay receives while a network starts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use gust_testnet::{NetworkConfig, TestNetwork};
use gust_wire::{Input, measure_frame};

/// An advertisement with its certificate and browser URL, as in `scripts/measure-cluster-start.py`.
const ADVERTISEMENT_BYTES: usize = 300;
/// What each side of a TLS connection between relays receives in its handshake.
const HANDSHAKE_BYTES: usize = 1200;
/// A TLS record's header and tag.
const RECORD_BYTES: usize = 22;

/// Starts one relay in each `interval`, and returns the mean of the received bytes by message, in rosters.
fn measure_start(relay_count: usize, interval: Duration) -> BTreeMap<&'static str, f64> {
    let config = NetworkConfig {
        relay_count: 1,
        delays: Duration::from_millis(1)..=Duration::from_millis(20),
        ..NetworkConfig::default()
    };
    let mut network = TestNetwork::start_with(config, |_| {});
    let totals = Rc::new(RefCell::new(BTreeMap::new()));
    let shared = Rc::clone(&totals);
    network.set_observer(move |_, _, _, input| {
        let (name, length) = match input {
            Input::Message { message, .. } => (
                message.message_type().name(),
                measure_frame(message) + RECORD_BYTES,
            ),
            Input::Connected { .. } | Input::Accepted { .. } => ("handshakes", HANDSHAKE_BYTES),
            _ => return,
        };
        *shared.borrow_mut().entry(name).or_insert(0.0) +=
            length as f64 / (ADVERTISEMENT_BYTES * relay_count * relay_count) as f64;
    });
    let mut rng = fastrand::Rng::with_seed(0);
    for index in 1..relay_count {
        let bootstrap = Vec::from_iter((0..8).map(|_| network.get_contact(rng.usize(..index))));
        network.add_relay_with(|host| host.settings.network.bootstrap = bootstrap);
        network.run_for(interval);
    }
    network.wait_until(Duration::from_secs(10), |network| {
        (0..relay_count)
            .all(|index| network.get_relay(index).records().roster().len() == relay_count)
    });
    network.run_for_seconds(5);
    totals.take()
}

#[test]
#[ignore = "a measurement"]
fn measure_start_of_many_relays() {
    let relay_count = std::env::var("RELAY_COUNT").map_or(1000, |text| text.parse().unwrap());
    let multiples = measure_start(relay_count, Duration::from_millis(10));
    println!(
        "{multiples:#.2?}\n{:.2} in all",
        multiples.values().sum::<f64>()
    );
}
