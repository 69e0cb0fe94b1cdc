//! Colluders that answer a publisher's first lookups.

use std::time::Duration;

use gust_publisher::PublisherEvent;

use crate::encoder::Encoder;
use crate::network::TestNetwork;
use crate::relay::Behaviour;

#[test]
fn colluders_that_answer_first_never_make_a_segment_saved() {
    // The last of the 30 relays are the bootstrap list: colluders, silent relays and one honest relay.
    for (colluder_count, silent_count, honest_delay_ms) in [(15, 0, 20), (3, 9, 20), (8, 2, 600)] {
        let mut network = TestNetwork::new(30, 30);
        network.bootstrap_count = colluder_count + silent_count + 1;
        let honest_index = 30 - network.bootstrap_count;
        network.relays[honest_index].delay = Duration::from_millis(honest_delay_ms);
        network.set_behaviour(honest_index + 1..30, Behaviour::Silent);
        network.set_behaviour(30 - colluder_count..30, Behaviour::Lure);
        let mut encoder = Encoder::start_with(network, |_| {});
        encoder.stream_for(3);
        encoder.assert_lossless_finish();
        let colluders = &encoder.network.relays[30 - colluder_count..];
        for event in &encoder.events {
            if let PublisherEvent::Receipt(receipt) = event {
                let mut ids = colluders.iter().map(|relay| relay.advertisement.id());
                assert!(
                    ids.all(|id| id != receipt.record.relay),
                    "{colluder_count} colluders"
                );
            }
        }
    }
}
