//! Clients that have proved no key: replayed uploads, and tunnels.

use gust_log::Part;
use gust_log::fixtures::{create_session_key, derive_key};
use gust_wire::{ArchiveMessage, ConnectionId, FetchMessage, IngestMessage, Input, Message, Node};

use super::network::{START, VirtualNetwork, get_channel, sign_large_stream, sign_stream};

/// Uploads `parts` to relay 0 after a proof of the key, and returns the number of receipts.
fn upload_with_proof(network: &mut VirtualNetwork, parts: &[Part]) -> usize {
    let key = create_session_key(&derive_key("channel", 0), 1, START..=START + 1000);
    let proof = key.sign_publisher_proof(network.hosts[0].advertisement.id());
    let uploads = parts.iter().map(|part| {
        Message::from(ArchiveMessage::Store {
            part: part.clone(),
            is_final: false,
        })
    });
    let messages = [IngestMessage::Authenticate(proof).into()]
        .into_iter()
        .chain(uploads);
    count_receipts(&network.send_messages(0, messages))
}

fn count_receipts(replies: &[Message]) -> usize {
    let is_receipt =
        |reply: &&Message| matches!(reply, Message::Archive(ArchiveMessage::Receipt(_)));
    replies.iter().filter(is_receipt).count()
}

fn count_records(network: &VirtualNetwork) -> usize {
    network.hosts[0].disk.recover_index().segments.len()
}

#[test]
fn prefixes_of_a_held_segment_are_not_stored() {
    let (mut network, parts) = (VirtualNetwork::start(1), sign_stream(1, START..=START, 0));
    for part_count in [5, 1, 2, 3, 4] {
        network.store_parts(&[0], &parts[..part_count]);
    }
    assert_eq!(count_records(&network), 1);
}

#[test]
fn replays_take_a_sixteenth_of_the_quota_and_leave_the_rest_to_publishers() {
    let (mut network, parts) = (VirtualNetwork::start(1), sign_large_stream(200));
    let [recording, held, backlog] = [0, 1, 2].map(|index| &parts[index * 300..][..300]);
    network.hosts[0].disk.set_quota(160 * 253_000);
    assert_eq!(upload_with_proof(&mut network, held), 60);
    for replayed in [held, recording] {
        network.run_for_seconds(100);
        network.store_parts(&[0], replayed);
        assert_eq!(count_records(&network), 70);
    }
    assert_eq!(upload_with_proof(&mut network, backlog), 60);
    // A publisher of version 0.5.0 sends no proof.
    let current = sign_stream(1, START + 200..=START + 204, 0);
    network.hosts[0].disk.set_quota(140 * 253_000);
    assert_eq!(count_receipts(&network.store_parts(&[0], &current)), 5);
}

#[test]
fn unfinished_replays_do_not_block_the_uploads_of_a_publisher() {
    let (mut network, parts) = (VirtualNetwork::start(1), sign_large_stream(1));
    for _ in 0..700 {
        let uploads = parts[..4].iter().map(|part| ArchiveMessage::Store {
            part: part.clone(),
            is_final: false,
        });
        network.send_messages(0, uploads);
    }
    assert_eq!(upload_with_proof(&mut network, &parts), 1);
}

#[test]
fn clients_with_the_most_tunnels_give_way_to_a_new_one() {
    let mut network = VirtualNetwork::start(33);
    let create_request = |network: &VirtualNetwork, index: usize| ArchiveMessage::Proxied {
        relay: network.hosts[index].advertisement.id(),
        message: Box::new(FetchMessage::List {
            channel: get_channel(),
            first_sequence: 0,
            last_sequence: 1,
        }),
    };
    let requests: Vec<_> = (1..33)
        .map(|index| create_request(&network, index))
        .collect();
    (1..33).for_each(|index| network.hosts[index].message_filter = Box::new(|_| None));
    for _ in 0..8 {
        assert_eq!(network.send_messages(0, requests.clone()), []);
    }
    network.run_for_seconds(1);
    network.hosts[1].message_filter = Box::new(Some);
    let replies = network.send_messages(0, [create_request(&network, 1)]);
    let is_answer =
        |reply: &Message| matches!(reply, Message::Archive(ArchiveMessage::Proxied { .. }));
    assert!(replies.iter().any(is_answer), "{replies:?}");
}

fn create_proxied_get(network: &VirtualNetwork, index: usize, last: &Part) -> ArchiveMessage {
    ArchiveMessage::Proxied {
        relay: network.hosts[index].advertisement.id(),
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
    let (mut network, parts) = (VirtualNetwork::start(33), sign_large_stream(1));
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
    let (mut network, parts) = (VirtualNetwork::start(3), sign_large_stream(1));
    network.hosts[1].message_filter = Box::new(|_| None);
    network.send_messages(0, [create_proxied_get(&network, 1, &parts[4])]);
    let relay = network.hosts[0].relay.as_mut().unwrap();
    let connection_count = relay.stats().connection_count;
    // The tunnel is one of the dialled connections, and the others ignore unrequested data.
    for connection in (0..40).step_by(2).map(ConnectionId) {
        for _ in 0..3000 {
            let message = ArchiveMessage::Data {
                request: 0,
                part: parts[0].clone(),
            }
            .into();
            relay.handle_input(
                network.now,
                Input::Message {
                    connection,
                    message,
                },
            );
        }
    }
    assert_eq!(relay.stats().connection_count, connection_count);
    network.run_for_seconds(1);
    let relay = network.hosts[1].advertisement.id();
    assert!(network.replies.last() == Some(&ArchiveMessage::ProxyFailed { relay }.into()));
}
