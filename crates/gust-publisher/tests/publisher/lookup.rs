//! What a publisher knows of the roster: colluders that answer first, and changed entries.

use std::time::Duration;

use gust_log::Signed;
use gust_log::fixtures::derive_key;
use gust_publisher::{PublishError, PublisherEvent};
use gust_wire::{ControlMessage, IngestMessage, ReferralReason};

use crate::encoder::Encoder;
use crate::network::{TestNetwork, get_channel};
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

#[test]
fn receipts_count_for_the_corrected_domain_of_a_home() {
    let mut encoder = Encoder::start_with(TestNetwork::new(3, 3), |_| {});
    encoder.stream_for(4);
    let count_saved = |encoder: &Encoder| {
        let events = encoder.events.iter();
        events
            .filter(|event| matches!(event, PublisherEvent::Saved { .. }))
            .count()
    };
    let key = derive_key("relay", 2);
    let index = (encoder.network.relays.iter())
        .position(|relay| relay.advertisement.id() == key.public_key().into())
        .unwrap();
    let mut content = encoder.network.relays[index]
        .advertisement
        .content()
        .clone();
    let mut certificate = content.certificate.content().clone();
    certificate.domain = "d1".into();
    content.certificate = certificate.sign(&derive_key("authority", 0), 1);
    let record = gust_log::ControlRecord::Advertisement(Signed::sign(content, &key));
    encoder
        .network
        .send_to_publisher(index, ControlMessage::Records(vec![record]));
    encoder.stream_for(1);
    let saved_count = count_saved(&encoder);
    encoder.stream_for(4);
    assert!(saved_count > 0 && count_saved(&encoder) == saved_count);
}

#[test]
fn the_last_known_relay_is_asked_for_further_ranks() {
    for healthy_seconds in 3..9 {
        let mut network = TestNetwork::new(35, 35);
        network.bootstrap_count = 10;
        network.relays[28].delay *= 2;
        // Neither the bootstrap list nor a relay's random sample names the last five ranks.
        network.set_behaviour(0..30, Behaviour::Lure);
        let mut encoder = Encoder::start_with(network, |config| {
            config.network.bootstrap.drain(..6);
        });
        encoder.stream_for(healthy_seconds);
        encoder.network.set_behaviour(0..29, Behaviour::Silent);
        encoder.network.set_behaviour([29], Behaviour::Honest);
        encoder.stream_for(8);
        let position = encoder.publisher.status().head.unwrap();
        encoder.stream_for(2);
        let copy_count = encoder.network.count_copies(position);
        assert!(copy_count >= 5, "{copy_count} copies");
    }
}

#[test]
fn refusals_by_the_first_30_ranks_end_a_start_only_if_no_later_rank_carries_the_channel() {
    let refusal = Err(PublishError::NotAdmitted);
    for (relay_count, blocking_count, expected) in
        [(35, 30, Ok(())), (35, 35, refusal), (30, 30, refusal)]
    {
        let mut network = TestNetwork::new(relay_count, relay_count);
        network.set_behaviour(0..blocking_count, Behaviour::NotAdmitting);
        let mut encoder = Encoder::start_with(network, |_| {});
        encoder.stream_for(10);
        assert_eq!(
            encoder.finish_stream(),
            Some(expected),
            "{blocking_count} of {relay_count}: {:?}",
            encoder.publisher.status()
        );
    }
}

#[test]
fn a_start_uses_rank_64_and_otherwise_names_that_limit_and_the_blocks() {
    let publish_stream = |blocking_count| {
        let mut network = TestNetwork::new(70, 70);
        network.set_behaviour(0..blocking_count, Behaviour::NotAdmitting);
        let mut encoder = Encoder::start_with(network, |config| {
            config.connect_timeout = Some(Duration::from_secs(10));
        });
        encoder.stream_for(30);
        encoder
    };
    let carried = publish_stream(63);
    assert!(carried.get_result().is_none() && !carried.parts.is_empty());
    let error = publish_stream(64).get_result().unwrap().unwrap_err();
    let message = error.to_string();
    assert!(
        message.contains("first 64") && message.contains("operators"),
        "{message}"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_carriers_beyond_rank_64_are_not_found() {
    let mut network = TestNetwork::new(70, 70);
    network.set_behaviour(0..64, Behaviour::NotAdmitting);
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(30);
    let refusal = Some(Err(PublishError::NotAdmitted));
    assert_ne!(encoder.get_result(), refusal, "known issue");
}

#[test]
fn a_start_among_blocking_relays_waits_for_busy_carriers() {
    let mut network = TestNetwork::new(15, 15);
    network.set_behaviour(12..15, Behaviour::Busy);
    network.set_behaviour(0..12, Behaviour::NotAdmitting);
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(10);
    assert_eq!(encoder.get_result(), None);
    encoder.network.set_behaviour(12..15, Behaviour::Honest);
    encoder.stream_for(20);
    encoder.assert_unspread_finish();
}

#[test]
fn live_publisher_that_its_relays_block_moves_to_the_remaining_ranks() {
    let mut network = TestNetwork::new(48, 48);
    network.set_behaviour(0..30, Behaviour::NotAdmitting);
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.stream_for(30);
    assert!(encoder.publisher.status().saved_through.is_some());
    encoder
        .network
        .set_behaviour(0..44, Behaviour::NotAdmitting);
    let refusal = IngestMessage::Refused {
        channel: get_channel(),
        reason: ReferralReason::NotAdmitted,
        retry_after_ms: 0,
    };
    for index in 30..35 {
        encoder.network.send_to_publisher(index, refusal.clone());
    }
    encoder.stream_for(30);
    assert_eq!(encoder.get_result(), None);
    encoder.assert_unspread_finish();
}

#[test]
fn a_start_asks_for_further_ranks_if_the_first_30_are_silent() {
    // The bootstrap relays are the last five, so each answers a lookup of the first, narrow search.
    let mut network = TestNetwork::new(36, 36);
    network.set_behaviour(0..31, Behaviour::Silent);
    let mut encoder = Encoder::start_with(network, |config| {
        config.connect_timeout = Some(Duration::from_secs(10));
    });
    encoder.stream_for(12);
    assert_eq!(encoder.get_result(), None);
    assert!(!encoder.parts.is_empty());
    encoder.network.set_behaviour(0..36, Behaviour::Honest);
    encoder.stream_for(20);
    encoder.assert_lossless_finish();
}
