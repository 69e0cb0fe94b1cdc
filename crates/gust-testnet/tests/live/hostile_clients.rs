//! Peers without a channel's key cannot use up what a relay shares between its clients.

use std::time::Duration;

use gust_log::{ChannelId, ControlRecord, Payload, Position, PublicKey, RenditionSet};
use gust_wire::{
    ArchiveMessage, CLAIM_LIFETIME, Command, ConnectionId, ControlMessage, FetchMessage,
    IngestMessage, Input, LiveMessage, Message, Node, SessionMessage, Start, Subscription,
    SubscriptionMode,
};

use super::fixture::{Client, Encoder, LiveNetwork};

fn create_subscription(channel: ChannelId, mode: SubscriptionMode) -> LiveMessage {
    LiveMessage::Subscribe(Subscription {
        channel,
        mode,
        start: Start::Keyframe,
        is_insisting: true,
        transport: gust_wire::Transport::Tls,
        join_round_trip_ms: None,
    })
}

fn create_channel(index: u64) -> ChannelId {
    PublicKey(gust_log::Hash::compute(&index.to_le_bytes()).0).into()
}

fn fill_channel_table(network: &mut LiveNetwork) -> Vec<Client> {
    let clients = (0..5000).map(|client_index| {
        let client = network.connect_client(0);
        for index in 0..16 {
            let channel = create_channel(client_index * 16 + index);
            network.send_message(
                client,
                create_subscription(channel, SubscriptionMode::Control),
            );
        }
        client
    });
    clients.collect()
}

fn request_windows(network: &mut LiveNetwork, encoder: &mut Encoder, clients: &[Client]) {
    let request = LiveMessage::GetParts {
        channel: network.channel,
        first: Position::new(network.now().unix_ms / 1000 - 9, 0),
        last: Position::new(u64::MAX, 0),
    };
    network.publish_part(encoder);
    for _ in 0..7 {
        for &client in clients {
            network.send_message(client, request.clone());
        }
        network.run_for(Duration::from_millis(200) / 7);
    }
}

/// Requests the first segment of `encoder` on a new connection, which never acknowledges it.
fn request_segment(network: &mut LiveNetwork, encoder: &Encoder) -> Client {
    let (client, last) = (network.connect_client(0), &encoder.parts[4].header);
    let request = ArchiveMessage::Get {
        request: 0,
        channel: network.channel,
        sequence: last.position.sequence,
        last_hash: last.hash(),
        renditions: RenditionSet::ALL,
    };
    network.send_message(client, request);
    client
}

/// Answers each `Sent` that directly follows the first `part_count` parts, as a client does that has read so far.
fn acknowledge_parts(network: &mut LiveNetwork, client: Client, part_count: usize) {
    let (mut read_count, mut tokens) = (0, Vec::new());
    for message in network.get_messages(client) {
        match *message {
            Message::Archive(ArchiveMessage::Data { .. }) => read_count += 1,
            Message::Archive(ArchiveMessage::Sent { token }) if read_count == part_count => {
                tokens.push(token)
            }
            _ => {}
        }
    }
    for token in tokens {
        network.send_message(client, ArchiveMessage::Received { token });
    }
}

/// Returns whether `client` is connected, and has the `Sent` that follows the segment's five parts.
fn has_segment(network: &LiveNetwork, client: Client) -> bool {
    let mut part_count = 0;
    let is_last_sent = |message: &Message| {
        part_count += usize::from(matches!(
            message,
            Message::Archive(ArchiveMessage::Data { .. })
        ));
        part_count == 5 && matches!(message, Message::Archive(ArchiveMessage::Sent { .. }))
    };
    network.is_connected(client) && network.get_messages(client).iter().any(is_last_sent)
}

#[test]
fn full_channel_table_admits_a_new_channel_and_keeps_waiting_viewers() {
    let mut network = LiveNetwork::new(3);
    let waiting_viewer = network.connect_client(0);
    let subscription = create_subscription(create_channel(u64::MAX), SubscriptionMode::Control);
    network.send_message(waiting_viewer, subscription);
    fill_channel_table(&mut network);
    network.run_for(Duration::from_secs(1));
    let mut encoder = network.add_encoder(0..3, 0);
    let viewer = network.add_viewer(0);
    network.stream_for(&mut encoder, 2);
    network.assert_received(viewer, &encoder.parts);
    assert!(network.is_connected(waiting_viewer));
}

#[test]
fn repeated_requests_for_parts_do_not_exclude_new_viewers() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    network.stream_for(&mut encoder, 10);
    let mut clients = Vec::from_iter((0..30).map(|_| network.connect_client(0)));
    clients.extend((0..30).map(|_| network.add_viewer(0)));
    (0..20).for_each(|_| request_windows(&mut network, &mut encoder, &clients));
    for _ in 0..10 {
        let viewer = network.add_viewer(0);
        request_windows(&mut network, &mut encoder, &clients);
        assert_eq!(network.get_referral(viewer), None);
    }
}

#[test]
fn subscription_on_a_dialled_link_takes_no_capacity() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    network.stream_for(&mut encoder, 2);
    let subscription = create_subscription(network.channel, SubscriptionMode::Push);
    for connection in (0..20).step_by(2).map(ConnectionId) {
        for message in [subscription.clone().into(), SessionMessage::Draining.into()] {
            network.update_state(0, |relay, now| {
                relay.handle_input(
                    now,
                    Input::Message {
                        connection,
                        message,
                    },
                )
            });
        }
    }
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.get_relay(0).stats().viewer_count, 0);
}

#[test]
fn link_that_the_relay_closes_leaves_no_verification_budget() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    network.stream_for(&mut encoder, 2);
    let record = ControlRecord::Delegation(encoder.parts[0].header.delegation.clone());
    network.update_state(0, |relay, now| {
        for connection in (0..20).step_by(2).map(ConnectionId) {
            let submission = ControlMessage::Submit(record.clone());
            for message in [submission.into(), SessionMessage::Draining.into()] {
                relay.handle_input(
                    now,
                    Input::Message {
                        connection,
                        message,
                    },
                );
            }
        }
        let state = format!("{relay:?}");
        let (_, fields) = state.split_once("verification_budgets").unwrap();
        let (budgets, _) = fields.split_once("muted").unwrap();
        let mut closed_count = 0;
        while let Some(command) = relay.poll_command() {
            if let Command::Close { connection } = command {
                assert!(!budgets.contains(&format!("{connection:?}")), "{budgets}");
                closed_count += 1;
            }
        }
        assert!(closed_count > 0);
    });
}

#[test]
fn unacknowledged_reads_do_not_exclude_another_reader() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    encoder.payload = Payload::new(vec![0; 65_536]);
    network.stream_for(&mut encoder, 3);
    let silent_readers = Vec::from_iter((0..900).map(|_| request_segment(&mut network, &encoder)));
    network.stream_for(&mut encoder, 20);
    let reader = request_segment(&mut network, &encoder);
    let is_served = (0..8).any(|_| {
        network.stream_for(&mut encoder, 1);
        has_segment(&network, reader)
    });
    assert!(is_served);
    // Slow readers that are honest look the same, so most of them must be able to finish.
    let kept = silent_readers
        .iter()
        .filter(|&&client| has_segment(&network, client));
    assert!(kept.count() > 600);
}

#[test]
fn gauges_return_to_their_idle_level_after_hostile_clients_leave() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    network.stream_for(&mut encoder, 40);
    let read_gauges = |network: &LiveNetwork| {
        let stats = network.get_relay(0).stats();
        (
            stats.viewer_count,
            stats.channel_count,
            stats.cache_bytes,
            stats.channel_entry_count,
        )
    };
    let idle_gauges = read_gauges(&network);
    let mut clients = fill_channel_table(&mut network);
    clients.extend((0..900).map(|_| request_segment(&mut network, &encoder)));
    let requesters = Vec::from_iter((0..60).map(|_| network.add_viewer(0)));
    for (index, &client) in requesters.iter().enumerate() {
        let (channel, renditions) = (create_channel(index as u64), RenditionSet::from_index(1));
        network.send_message(
            client,
            LiveMessage::SelectRenditions {
                channel,
                renditions,
            },
        );
        network.send_message(client, IngestMessage::Publish(channel));
    }
    (0..10).for_each(|_| request_windows(&mut network, &mut encoder, &requesters));
    assert_ne!(read_gauges(&network), idle_gauges);
    for client in clients.into_iter().chain(requesters) {
        network.close_client(client);
    }
    network.stream_for(&mut encoder, 40);
    assert_eq!(read_gauges(&network), idle_gauges);
}

/// The `Debug` output covers every table of a relay, also those without a gauge.
#[test]
fn whole_state_returns_to_its_idle_size_after_each_kind_of_hostile_client() {
    let measure_state = |client_count: u64| {
        let mut network = LiveNetwork::new(3);
        let mut encoder = network.add_encoder(0..3, 0);
        encoder.payload = Payload::new("media");
        network.stream_for(&mut encoder, 5);
        let (channel, part) = (network.channel, encoder.parts[0].clone());
        let list = FetchMessage::List {
            channel,
            first_sequence: 0,
            last_sequence: u64::MAX,
        };
        for index in 0..client_count {
            let other_channel = create_channel(index);
            let messages: [Message; _] = [
                create_subscription(channel, SubscriptionMode::Push).into(),
                create_subscription(other_channel, SubscriptionMode::Push).into(),
                create_subscription(other_channel, SubscriptionMode::Control).into(),
                LiveMessage::SelectRenditions {
                    channel: other_channel,
                    renditions: RenditionSet::from_index(1),
                }
                .into(),
                LiveMessage::Show(part.header.clone()).into(),
                IngestMessage::Publish(other_channel).into(),
                ControlMessage::Submit(ControlRecord::Delegation(part.header.delegation.clone()))
                    .into(),
                ArchiveMessage::Store {
                    part: part.clone(),
                    is_final: false,
                }
                .into(),
                ArchiveMessage::Expedite.into(),
                ArchiveMessage::from(list.clone()).into(),
                ArchiveMessage::Proxied {
                    relay: network.get_relay(1).advertisement().id(),
                    message: Box::new(list.clone()),
                }
                .into(),
            ];
            let mut clients = vec![request_segment(&mut network, &encoder)];
            for message in messages {
                clients.push(network.connect_client(0));
                network.send_message(clients[clients.len() - 1], message);
            }
            network.run_for(Duration::from_millis(10));
            clients
                .into_iter()
                .for_each(|client| network.close_client(client));
        }
        network.run_for(Duration::from_millis(200_000 - 10 * client_count));
        format!("{:?}", network.get_relay(0)).len()
    };
    let (idle_length, length) = (measure_state(0), measure_state(500));
    // One `ConnectionId` for each client of one kind would add 9,000.
    assert!(length < idle_length + 4000, "{length} > {idle_length}");
}

/// Returns whether an encoder keeps its link beside 16 others that replay its headers and `replayed_proof`.
fn is_encoder_kept(
    create_replayed_proof: impl Fn(&mut LiveNetwork) -> Option<IngestMessage>,
) -> bool {
    let mut network = LiveNetwork::new(3);
    let replayed_proof = create_replayed_proof(&mut network);
    let (mut encoder, link) = (network.add_encoder([], 0), network.connect_client(0));
    (encoder.key, encoder.links) = (network.create_key(5), vec![link]);
    let proof = encoder
        .key
        .sign_publisher_proof(network.get_relay(0).advertisement().id());
    network.send_message(link, IngestMessage::Authenticate(proof));
    network.send_message(link, IngestMessage::Publish(network.channel));
    let viewer = network.add_viewer(0);
    network.stream_for(&mut encoder, 1);
    let is_protected = |client: Client| {
        network
            .get_relay(0)
            .is_relay_or_publisher(network.find_connection(0, client))
    };
    assert!(is_protected(link) && !is_protected(viewer));
    for _ in 0..16 {
        let client = network.connect_client(0);
        replayed_proof
            .iter()
            .for_each(|proof| network.send_message(client, proof.clone()));
        network.send_message(client, IngestMessage::Publish(network.channel));
        network.send_message(client, LiveMessage::Header(encoder.parts[4].header.clone()));
    }
    network.stream_for(&mut encoder, 1);
    network.get_parts(viewer) == encoder.parts
}

#[test]
fn only_a_key_of_the_channel_displaces_an_authenticated_publisher() {
    let create_proof = |network: &LiveNetwork, serial, rank: usize| {
        let relay = network.get_relay(rank).advertisement().id();
        Some(IngestMessage::Authenticate(
            network.create_key(serial).sign_publisher_proof(relay),
        ))
    };
    assert!(is_encoder_kept(|_| None));
    assert!(
        is_encoder_kept(|network| create_proof(network, 5, 1)),
        "a proof for another relay"
    );
    assert!(
        is_encoder_kept(|network| create_proof(network, 4, 0)),
        "an older key"
    );
    assert!(
        !is_encoder_kept(|network| create_proof(network, 5, 0)),
        "its own restarts"
    );
}

#[test]
fn only_a_current_claim_delays_another_encoder() {
    let mut network = LiveNetwork::new(3);
    let key = network.create_key(5);
    let [first, second, third] = [(); 3].map(|()| network.connect_publisher(0, &key));
    network.run_for(CLAIM_LIFETIME);
    let assert_index = |network: &mut LiveNetwork, link, index, other_link_count| {
        let (channel, message_count) = (network.channel, network.get_messages(link).len());
        network.send_message(link, IngestMessage::Claim(channel));
        network.run_for(CLAIM_LIFETIME / 10);
        let expected = IngestMessage::Claimed {
            channel,
            index,
            other_link_count,
        }
        .into();
        assert!(
            network.get_messages(link)[message_count..].contains(&expected),
            "index {index}"
        );
    };
    for (link, index, other_link_count) in
        [(second, 0, 2), (first, 1, 1), (third, 2, 0), (second, 0, 0)]
    {
        assert_index(&mut network, link, index, other_link_count);
    }
    network.close_client(second);
    assert_index(&mut network, third, 1, 0);
    network.run_for(CLAIM_LIFETIME);
    assert_index(&mut network, third, 0, 1);
}

#[test]
fn readers_that_need_seconds_for_a_segment_keep_it_at_the_limit_on_reads() {
    let mut network = LiveNetwork::new(3);
    let mut encoder = network.add_encoder(0..3, 0);
    encoder.payload = Payload::new(vec![0; 65_536]);
    network.stream_for(&mut encoder, 3);
    let readers = Vec::from_iter((0..900).map(|_| request_segment(&mut network, &encoder)));
    network.stream_for(&mut encoder, 1);
    let served = Vec::from_iter(
        readers
            .into_iter()
            .filter(|&reader| has_segment(&network, reader)),
    );
    assert!(served.len() > 600);
    // A link of 500 kbit/s needs over 5 s for the segment.
    for read_count in 1..=4 {
        for &reader in &served {
            acknowledge_parts(&mut network, reader, read_count);
        }
        network.stream_for(&mut encoder, 1);
    }
    assert!(served.iter().all(|&reader| has_segment(&network, reader)));
}
