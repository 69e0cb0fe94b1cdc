//! More proxied reads than a relay has memory for.

use std::time::Duration;

use gust_log::RenditionSet;
use gust_wire::{ArchiveMessage, FetchMessage, Message};

use super::fixture::ArchiveNetwork;
use super::streams::{START, get_channel, sign_sized_stream};

/// Each client requests a segment of 3 MB, and the proxy has 128 MiB.
const CLIENT_COUNT: usize = 60;
const PART_COUNT: usize = 60;

/// Returns how many parts each client has read after 20 s, at 12 a second. The first
/// `silent_count` read nothing.
fn read_through_proxy(silent_count: usize) -> Vec<usize> {
    let (mut network, parts) = (
        ArchiveNetwork::start(2),
        sign_sized_stream(1, PART_COUNT as u64),
    );
    let holder = network.get_order()[0];
    network.store_parts(&[holder], &parts);
    let (relay, channel) = (network.get_id(holder), get_channel());
    let wrap_message = |message| ArchiveMessage::Proxied {
        relay,
        message: Box::new(message),
    };
    let clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| network.connect_probe(1 - holder)));
    for request in [
        FetchMessage::List {
            channel,
            first_sequence: START,
            last_sequence: START,
        },
        FetchMessage::Get {
            request: 0,
            channel,
            sequence: START,
            last_hash: parts[PART_COUNT - 1].header.hash(),
            renditions: RenditionSet::ALL,
        },
    ] {
        for &client in &clients {
            network.send_message(client, wrap_message(request.clone()));
            network.run_for(Duration::from_millis(1));
        }
    }
    let mut cursors = vec![(0, 0); CLIENT_COUNT];
    for _ in 0..40 {
        network.run_for(Duration::from_millis(500));
        for (&client, (index, part_count)) in
            std::iter::zip(&clients, &mut cursors).skip(silent_count)
        {
            let end_count = *part_count + 6;
            while let Some(message) = network.get_client(client).messages.get(*index).cloned() {
                if let Message::Archive(ArchiveMessage::Proxied { message, .. }) = message {
                    match *message {
                        FetchMessage::Data { .. } if *part_count == end_count => break,
                        FetchMessage::Data { .. } => *part_count += 1,
                        FetchMessage::Sent { token } => network
                            .send_message(client, wrap_message(FetchMessage::Received { token })),
                        _ => {}
                    }
                }
                *index += 1;
            }
        }
    }
    for &client in &clients[silent_count..] {
        let is_failure = |message: &Message| {
            matches!(
                message,
                Message::Archive(ArchiveMessage::ProxyFailed { .. })
            )
        };
        assert!(!network.get_client(client).messages.iter().any(is_failure));
        assert_eq!(network.list_connections(client).len(), 1);
    }
    Vec::from_iter(cursors.into_iter().map(|(_, part_count)| part_count))
}

#[test]
fn slow_clients_of_a_proxy_take_turns_and_none_is_disconnected() {
    assert_eq!(read_through_proxy(0), [PART_COUNT; CLIENT_COUNT]);
}

#[test]
fn clients_that_read_nothing_do_not_exclude_another_from_a_proxy() {
    assert_eq!(read_through_proxy(CLIENT_COUNT - 1).pop(), Some(PART_COUNT));
}
