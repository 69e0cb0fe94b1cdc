//! A standby viewer may ask for one header a segment.

use gust_log::Position;
use gust_wire::{LiveMessage, Start, SubscriptionMode};

use super::fixture::{Client, LiveNetwork};

fn list_announced(network: &LiveNetwork, viewer: Client) -> Vec<Position> {
    let messages = network.get_live_messages(viewer);
    let positions = messages.filter_map(|message| match message {
        LiveMessage::Header(header) => Some(header.position),
        _ => None,
    });
    positions.collect()
}

#[test]
fn thinned_standby_gets_first_headers_until_it_resumes() {
    // The last relay is no home, and carries the channel for this standby alone.
    for rank in [0, 7] {
        let mut network = LiveNetwork::new(8);
        let (channel, mut encoder) = (network.channel, network.add_encoder(0..5, 0));
        let viewer =
            network.subscribe_client(rank, SubscriptionMode::Headers, Start::Keyframe, true);
        network.stream_for(&mut encoder, 2);
        network.send_message(viewer, LiveMessage::ThinHeaders(channel));
        let (dense_count, first_index) =
            (list_announced(&network, viewer).len(), encoder.parts.len());
        network.stream_for(&mut encoder, 5);
        let head = list_announced(&network, viewer).pop().unwrap();
        network.send_message(viewer, LiveMessage::ResumeHeaders { channel, head });
        let last_thinned_index = encoder.parts.len() - 1;
        network.stream_for(&mut encoder, 1);

        let positions = (encoder
            .parts
            .iter()
            .map(|part| part.header.position)
            .enumerate())
        .skip(first_index);
        let expected: Vec<_> = positions
            .filter(|&(index, position)| position.part == 0 || index >= last_thinned_index)
            .map(|(_, position)| position)
            .collect();
        assert_eq!(list_announced(&network, viewer)[dense_count..], expected);
    }
}

#[test]
fn resumption_is_answered_only_for_a_thinned_standby_that_is_behind() {
    let mut network = LiveNetwork::new(5);
    let (channel, mut encoder) = (network.channel, network.add_encoder(0..5, 0));
    let standby = network.subscribe_client(0, SubscriptionMode::Headers, Start::Keyframe, true);
    let (player, stranger) = (network.add_viewer(0), network.connect_client(0));
    network.stream_for(&mut encoder, 2);
    let viewers = [standby, player, stranger];
    let expected = viewers.map(|viewer| list_announced(&network, viewer));
    for viewer in viewers {
        network.send_message(viewer, LiveMessage::ThinHeaders(channel));
        for head in [
            encoder.parts.last().unwrap().header.position,
            Position::default(),
        ] {
            network.send_message(viewer, LiveMessage::ResumeHeaders { channel, head });
        }
    }
    network.run_for(std::time::Duration::from_millis(100));
    assert_eq!(
        viewers.map(|viewer| list_announced(&network, viewer)),
        expected
    );
}

#[test]
fn prefetching_relay_announces_only_the_parts_that_arrive() {
    for is_withheld in [false, true] {
        let mut network = LiveNetwork::new(8);
        let (channel, mut encoder) = (network.channel, network.add_encoder(0..5, 0));
        for rank in (0..5).filter(|_| is_withheld) {
            network.set_filter([rank], |message| {
                if let LiveMessage::Part(part) = message {
                    *message = LiveMessage::Header(part.header.clone());
                }
                Some(Default::default())
            });
        }
        let probe = network.subscribe_client(7, SubscriptionMode::Headers, Start::Keyframe, true);
        network.stream_for(&mut encoder, 2);
        let earlier_count = list_announced(&network, probe).len();
        assert!(earlier_count > 0);
        for _ in 0..50 {
            network.send_message(probe, LiveMessage::Prefetch(channel));
            network.publish_part(&mut encoder);
            network.run_for(std::time::Duration::from_millis(200));
        }
        assert_eq!(
            list_announced(&network, probe).len() == earlier_count,
            is_withheld
        );
        assert!(network.get_parts(probe).is_empty());
    }
}
