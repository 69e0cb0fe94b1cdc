//! Outages, overload and idleness must not add work.

use std::time::Duration;

use gust_log::{HOME_COUNT, Part};
use gust_publisher::*;
use gust_wire::*;

use crate::delivery::measure_stream;
use crate::encoder::Encoder;
use crate::network::TestNetwork;
use crate::relay::{BUSY_RETRY_AFTER_MS, Behaviour};

fn list_publisher_links(encoder: &Encoder) -> Vec<(usize, ConnectionId)> {
    let links = encoder
        .network
        .relays
        .iter()
        .map(|relay| relay.publisher)
        .enumerate();
    links
        .filter_map(|(index, connection)| Some((index, connection?)))
        .filter(|(_, connection)| encoder.network.connections.contains_key(connection))
        .collect()
}

/// Streams for `seconds`, and returns the number of messages and dials.
fn measure_work(encoder: &mut Encoder, seconds: u64) -> usize {
    let count_work = |network: &TestNetwork| network.sent_messages.len() + network.dials.len();
    let initial_count = count_work(&encoder.network);
    encoder.stream_for(seconds);
    count_work(&encoder.network) - initial_count
}

#[test]
fn a_pause_of_all_relays_keeps_the_homes_and_asks_no_other_relay() {
    for seconds in [10, 60] {
        let mut encoder = Encoder::start_with(TestNetwork::new(40, 5), |_| {});
        encoder.stream_for(5);
        let healthy_work = measure_work(&mut encoder, 10);
        let links = list_publisher_links(&encoder);
        encoder.network.paused_until = encoder.network.now.instant + Duration::from_secs(seconds);
        for _ in 0..seconds / 10 {
            assert!(measure_work(&mut encoder, 10) < healthy_work / 2);
        }
        encoder.stream_for(3);
        assert_eq!(list_publisher_links(&encoder), links);
        let mut substitutes = encoder.network.relays[HOME_COUNT..].iter();
        assert!(substitutes.all(|relay| relay.publisher.is_none()));
        encoder.assert_lossless_finish();
    }
}

#[test]
fn after_a_restart_of_all_relays_the_publisher_ends_on_its_homes() {
    let mut encoder = Encoder::start_with(TestNetwork::new(40, 5), |_| {});
    encoder.stream_for(5);
    encoder.network.disconnect_client();
    encoder.network.is_refusing = true;
    encoder.stream_for(10);
    let dial_count = encoder.network.dials.len();
    encoder.stream_for(10);
    assert!(encoder.network.dials.len() - dial_count <= 100);
    encoder.network.is_refusing = false;
    encoder.stream_for(5);
    let ranks: Vec<_> = list_publisher_links(&encoder)
        .iter()
        .map(|link| link.0)
        .collect();
    assert_eq!(ranks, [0, 1, 2, 3, 4]);
    encoder.assert_lossless_finish();
}

#[test]
fn after_an_outage_the_live_edge_goes_first() {
    let mut encoder = Encoder::start();
    encoder.network.uplink_bytes_per_second = 750_000;
    encoder.stream_for(5);
    encoder.network.paused_until = encoder.network.now.instant + Duration::from_secs(20);
    encoder.stream_for(20);
    encoder.network.sent_messages.clear();
    let resumed_ms = encoder.network.now.unix_ms;
    let first_index = encoder.parts.len();
    encoder.stream_for(12);
    for Part { header, .. } in &encoder.parts[first_index..first_index + 50] {
        let (_, arrival_ms) = encoder.network.relays[0].parts[&header.position];
        assert!(
            arrival_ms - header.capture_time_ms < 1500,
            "{}",
            header.position
        );
    }
    let first_ms = encoder
        .network
        .sent_messages
        .iter()
        .find_map(|message| match message {
            Message::Live(LiveMessage::Part(part))
            | Message::Archive(ArchiveMessage::Store { part, .. }) => {
                Some(part.header.capture_time_ms)
            }
            _ => None,
        });
    assert!(first_ms >= Some(resumed_ms - 2000));
    encoder.assert_lossless_finish();
}

#[test]
fn busy_relays_are_asked_no_sooner_than_they_say_and_are_no_error() {
    let mut network = TestNetwork::new(40, 5);
    network.set_behaviour(0..40, Behaviour::Busy);
    let mut encoder = Encoder::start_with(network, |config| {
        config.connect_timeout = Some(Duration::from_secs(5))
    });
    encoder.run_for(Duration::from_secs(20));
    assert_eq!(encoder.list_warnings(), [PublisherWarning::Busy]);
    let is_publish =
        |message: &&Message| matches!(message, Message::Ingest(IngestMessage::Publish(_)));
    let request_count = encoder
        .network
        .sent_messages
        .iter()
        .filter(is_publish)
        .count();
    assert!(
        request_count <= 2 * HOME_COUNT * 20_000 / usize::from(BUSY_RETRY_AFTER_MS),
        "{request_count} requests"
    );
    encoder.network.set_behaviour(0..40, Behaviour::Honest);
    encoder.stream_for(8);
    assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
    encoder.assert_lossless_finish();
}

#[test]
fn busy_relays_are_asked_again_without_a_new_connection() {
    let mut network = TestNetwork::new(40, 5);
    network.set_behaviour(0..40, Behaviour::Busy);
    let mut encoder = Encoder::start_with(network, |_| {});
    encoder.run_for(Duration::from_secs(5));
    let dial_count = encoder.network.dials.len();
    encoder.run_for(Duration::from_secs(20));
    let dials = &encoder.network.dials[dial_count..];
    let home_dials = dials.iter().filter(|&&(_, index)| index < HOME_COUNT);
    assert!(home_dials.count() < HOME_COUNT, "{dials:?}");
    encoder.network.set_behaviour(0..40, Behaviour::Honest);
    encoder.stream_for(8);
    encoder.assert_lossless_finish();
    assert!(encoder.network.connections.is_empty());
}

#[test]
fn one_busy_home_gets_no_substitute() {
    let mut network = TestNetwork::new(20, 20);
    network.set_behaviour([1], Behaviour::Busy);
    let mut encoder = Encoder::start_with(network, crate::encoder::require_five_copies);
    encoder.stream_for(10);
    let ranks: Vec<_> = list_publisher_links(&encoder)
        .iter()
        .map(|link| link.0)
        .collect();
    assert_eq!(ranks, [0, 2, 3, 4]);
    assert!(encoder.publisher.status().unsaved_segment_count <= 2);
}

#[test]
fn full_disks_stop_saving_but_not_the_stream() {
    let mut encoder = Encoder::start_with(TestNetwork::new(20, 5), |config| {
        config.max_spool_bytes = 3_000_000
    });
    encoder.stream_for(5);
    encoder.network.set_behaviour(0..20, Behaviour::DiskFull);
    let (_, copy_count) = measure_stream(&mut encoder, 60);
    assert!(copy_count < 1.2, "{copy_count} copies");
    let status = encoder.publisher.status();
    assert_eq!(
        (status.phase, status.published_bytes),
        (PublisherPhase::Live, encoder.input.len() as u64)
    );
    assert!(matches!(
        encoder.list_warnings()[..],
        [PublisherWarning::StorageRefused { .. }]
    ));
    encoder.network.set_behaviour(0..20, Behaviour::Honest);
    encoder.stream_for(30);
    assert!(encoder.publisher.status().unsaved_segment_count <= 2);
    assert!(matches!(
        encoder.finish_stream(),
        Some(Err(PublishError::NotSaved { .. }))
    ));
}

#[test]
fn a_publisher_that_ran_late_suspects_no_home() {
    let mut encoder = Encoder::start();
    encoder.stream_for(5);
    let chunk = encoder.create_chunk(50_000);
    encoder.push_chunk(chunk);
    let dial_count = encoder.network.dials.len();
    // The timer fires before the waiting acknowledgements are read.
    encoder
        .network
        .advance_to(encoder.network.now.instant + Duration::from_millis(1500));
    encoder.publisher.handle_timeout(encoder.read_clocks());
    encoder.stream_for(3);
    assert_eq!(encoder.list_push_homes(), [0]);
    assert_eq!(encoder.network.dials.len(), dial_count);
}

#[test]
fn an_idle_publisher_sends_each_home_one_index_and_one_other_message_a_second() {
    let mut encoder = Encoder::start_with_five_copies();
    encoder.run_for(Duration::from_secs(20));
    encoder.network.sent_messages.clear();
    (encoder.network.received_count, encoder.network.dials) = (0, Vec::new());
    encoder.run_for(Duration::from_secs(60));
    let network = &encoder.network;
    let is_statement =
        |message: &&Message| matches!(message, Message::Archive(ArchiveMessage::Statement(_)));
    let statement_count = network.sent_messages.iter().filter(is_statement).count();
    // One for each segment, and one for a batch.
    assert!(statement_count <= 61 * HOME_COUNT, "{statement_count}");
    assert!(
        network.sent_messages.len() - statement_count <= 60 * (HOME_COUNT + 1),
        "{}",
        network.sent_messages.len()
    );
    assert!(
        network.received_count - statement_count <= 60 * (2 * HOME_COUNT + 1),
        "{}",
        network.received_count
    );
    assert!(network.dials.len() <= 2);
}

#[test]
fn homes_that_forward_nothing_just_after_an_outage_keep_no_substitutes() {
    let mut encoder = Encoder::start_with(TestNetwork::new(40, 5), |_| {});
    encoder.stream_for(5);
    encoder.network.paused_until = encoder.network.now.instant + Duration::from_secs(5);
    encoder.network.set_behaviour(0..5, Behaviour::Withhold);
    encoder.stream_for(8);
    encoder.network.set_behaviour(0..5, Behaviour::Honest);
    encoder.stream_for(15);
    assert!(list_publisher_links(&encoder).len() <= HOME_COUNT + 1);
    encoder.assert_lossless_finish();
}

#[test]
fn answers_to_the_challenges_of_a_raid_displace_headers() {
    let mut encoder = Encoder::start();
    encoder.stream_for(5);
    let healthy_work = measure_work(&mut encoder, 10);
    encoder.network.sent_messages.clear();
    let (channel, nonce) = (encoder.publisher.channel(), gust_log::Hash::default());
    for _ in 0..10 {
        for index in 0..4 * HOME_COUNT {
            let challenge = LiveMessage::Challenge { channel, nonce };
            encoder
                .network
                .send_to_publisher(index % HOME_COUNT, challenge);
        }
        encoder.stream_for(1);
    }
    let messages = &encoder.network.sent_messages;
    let is_answer =
        |message: &&Message| matches!(message, Message::Live(LiveMessage::Freshness { .. }));
    assert_eq!(messages.iter().filter(is_answer).count(), 40 * HOME_COUNT);
    assert!(
        messages.len() <= healthy_work * 3 / 2,
        "{} messages",
        messages.len()
    );
    encoder.assert_lossless_finish();
}

#[test]
fn relays_that_block_the_channel_end_it_only_once_its_carriers_refuse_too() {
    let mut encoder = Encoder::start();
    encoder
        .network
        .set_behaviour(0..15, Behaviour::NotAdmitting);
    encoder.stream_for(10);
    encoder.network.set_behaviour(15..20, Behaviour::Silent);
    encoder.stream_for(20);
    encoder.network.set_behaviour(15..20, Behaviour::Honest);
    encoder.stream_for(20);
    assert_eq!(encoder.publisher.status().phase, PublisherPhase::Live);
    encoder
        .network
        .set_behaviour(15..20, Behaviour::NotAdmitting);
    for index in 15..20 {
        let refusal = gust_wire::IngestMessage::Refused {
            channel: crate::network::get_channel(),
            reason: gust_wire::ReferralReason::NotAdmitted,
            retry_after_ms: 0,
        };
        encoder.network.send_to_publisher(index, refusal);
    }
    encoder.stream_for(2);
    assert_eq!(encoder.get_result(), Some(Err(PublishError::NotAdmitted)));
}
