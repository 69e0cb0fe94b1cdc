//! Clients that have proved no key: replayed uploads, and tunnels.

use gust_log::Part;
use gust_wire::{ArchiveMessage, ConnectionId, FetchMessage, IngestMessage, Input, Message, Node};

use super::fixture::ArchiveNetwork;
use super::streams::{START, get_channel, sign_large_stream, sign_stream};

#[test]
fn uploads_and_publish_requests_without_a_key_are_refused() {
    let (mut network, parts) = (ArchiveNetwork::start(1), sign_stream(1, START..=START, 0));
    let (channel, sequence) = (get_channel(), START);
    let uploads = parts.iter().map(|part| ArchiveMessage::Store {
        part: part.clone(),
        is_final: false,
    });
    let refusal = ArchiveMessage::StoreRefused { channel, sequence };
    assert_eq!(network.send_messages(0, uploads), [refusal.into()]);
    let replies = network.send_messages(0, [IngestMessage::Publish(channel)]);
    assert!(matches!(
        replies[..],
        [Message::Ingest(IngestMessage::Refused { .. })]
    ));
    assert_eq!(network.get_relay(0).archive_stats().segment_count, 0);
    network.store_parts(&[0], &parts);
    assert_eq!(network.get_relay(0).archive_stats().segment_count, 1);
}

#[test]
fn clients_with_the_most_tunnels_give_way_to_a_new_one() {
    let mut network = ArchiveNetwork::start(33);
    let create_request = |network: &ArchiveNetwork, index: usize| ArchiveMessage::Proxied {
        relay: network.get_id(index),
        message: Box::new(FetchMessage::List {
            channel: get_channel(),
            first_sequence: 0,
            last_sequence: 1,
        }),
    };
    let requests: Vec<_> = (1..33)
        .map(|index| create_request(&network, index))
        .collect();
    (1..33).for_each(|index| network.set_archive_filter(index, |_| None));
    for _ in 0..8 {
        assert_eq!(network.send_messages(0, requests.clone()), []);
    }
    network.run_for_seconds(1);
    network.set_archive_filter(1, Some);
    let replies = network.send_messages(0, [create_request(&network, 1)]);
    let is_answer =
        |reply: &Message| matches!(reply, Message::Archive(ArchiveMessage::Proxied { .. }));
    assert!(replies.iter().any(is_answer), "{replies:?}");
}

fn create_proxied_get(network: &ArchiveNetwork, index: usize, last: &Part) -> ArchiveMessage {
    ArchiveMessage::Proxied {
        relay: network.get_id(index),
        message: Box::new(FetchMessage::Get {
            request: 0,
            channel: get_channel(),
            sequence: last.header.position.sequence,
            last_hash: last.header.hash(),
            renditions: gust_log::RenditionSet::ALL,
        }),
    }
}

#[test]
fn flood_of_dials_by_other_clients_leaves_a_tunnel_to_a_new_one() {
    let (mut network, parts) = (ArchiveNetwork::start(33), sign_large_stream(1));
    let requests: Vec<_> = (3..33)
        .map(|index| create_proxied_get(&network, index, &parts[4]))
        .collect();
    for _ in 0..20 {
        network.send_messages(0, requests.clone());
    }
    let replies = network.send_messages(0, [create_proxied_get(&network, 1, &parts[4])]);
    assert!(
        matches!(
            replies[..],
            [Message::Archive(ArchiveMessage::Proxied { .. })]
        ),
        "{replies:?}"
    );
}

#[test]
fn holder_that_floods_a_tunnel_does_not_get_its_client_disconnected() {
    let (mut network, parts) = (ArchiveNetwork::start(3), sign_large_stream(1));
    network.set_archive_filter(1, |_| None);
    network.send_messages(0, [create_proxied_get(&network, 1, &parts[4])]);
    let connection_count = network.get_relay(0).stats().connection_count;
    // The tunnel is one of the dialled connections, and the others ignore unrequested data.
    network.update_relay(0, |host, now| {
        for connection in (0..40).step_by(2).map(ConnectionId) {
            for _ in 0..3000 {
                let (request, part) = (0, parts[0].clone());
                let message = ArchiveMessage::Data { request, part }.into();
                host.handle_input(
                    now,
                    Input::Message {
                        connection,
                        message,
                    },
                );
            }
        }
    });
    assert_eq!(
        network.get_relay(0).stats().connection_count,
        connection_count
    );
    network.run_for_seconds(1);
    let relay = network.get_id(1);
    assert!(network.take_replies().last() == Some(&ArchiveMessage::ProxyFailed { relay }.into()));
}
