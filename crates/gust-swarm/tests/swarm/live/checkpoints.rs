//! Forks that only a viewer holds, shown to a relay that does not carry the channel.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Signed, SignedHeader};
use gust_wire::{
    CHECKPOINT_INTERVAL, CheckpointMessage, Claim, Command, ConnectionId, Input, LiveMessage,
    Message, Node, RelayTag, SessionMessage, is_checkpoint,
};

use super::network::{Encoder, FIRST_SEQUENCE, TestNetwork};

/// Returns a running encoder, and the checkpoints of the first 20 s of a rival branch.
fn start_fork(network: &mut TestNetwork) -> (Encoder, Vec<SignedHeader>) {
    let mut thief = network.add_encoder([], 1);
    let headers = (0..100).map(|_| thief.sign_part(network.now).header);
    let checkpoints = headers.filter(|header| is_checkpoint(header)).collect();
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, CHECKPOINT_INTERVAL);
    (encoder, checkpoints)
}

pub fn show_header(network: &mut TestNetwork, rank: usize, header: &SignedHeader) {
    let client = network.connect_client(rank);
    network.send_message(client, LiveMessage::Witness(header.clone()));
    network.close_client(client);
}

#[test]
fn rival_among_many_channels_is_found_in_a_network_of_300_relays() {
    let mut network = TestNetwork::new(300);
    let (mut encoder, rivals) = start_fork(&mut network);
    let sequences = FIRST_SEQUENCE..=FIRST_SEQUENCE;
    for index in 0..200 {
        let key = create_session_key(&derive_key("other", index), 1, sequences.clone());
        show_header(
            &mut network,
            299,
            &create_stream(&key, sequences.clone(), 0)[0].header,
        );
    }
    show_header(&mut network, 299, &rivals[0]);
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.count_compromised(), 300);
}

#[test]
fn true_checkpoint_marks_nothing_and_rival_ahead_of_the_head_is_found_in_time() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    let part = encoder
        .parts
        .iter()
        .find(|part| is_checkpoint(&part.header));
    show_header(&mut network, 11, &part.unwrap().header);
    show_header(&mut network, 11, &rivals[3]);
    network.stream_for(&mut encoder, 10);
    assert_eq!(network.count_compromised(), 0);
    network.stream_for(&mut encoder, 6);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn copy_with_a_bad_signature_neither_marks_the_channel_nor_hides_the_rival() {
    for delay in [0, 2].map(Duration::from_secs) {
        let mut network = TestNetwork::new(12);
        let (mut encoder, rivals) = start_fork(&mut network);
        let mut forged = rivals[0].clone();
        forged.record = Signed::from_parts(forged.content().clone(), [7; 64]);
        show_header(&mut network, 11, &forged);
        network.run_for(delay);
        assert_eq!(network.count_compromised(), 0);
        show_header(&mut network, 11, &rivals[0]);
        show_header(&mut network, 11, &forged);
        network.stream_for(&mut encoder, 2);
        assert_eq!(network.count_compromised(), 12, "delay {delay:?}");
    }
}

#[test]
fn rival_from_a_viewer_that_left_is_found_after_a_partition_heals() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.is_reachable = |from, to| (from < 8) == (to < 8);
    show_header(&mut network, 11, &rivals[0]);
    network.stream_for(&mut encoder, 40);
    assert_eq!(network.count_compromised(), 0);
    network.heal_partition();
    network.stream_for(&mut encoder, 6);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn relay_compares_the_checkpoints_of_two_viewers_without_the_homes() {
    let mut network = TestNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.is_reachable = |from, to| (from < 8) == (to < 8);
    let part = encoder
        .parts
        .iter()
        .find(|part| is_checkpoint(&part.header));
    show_header(&mut network, 11, &part.unwrap().header);
    network.stream_for(&mut encoder, 60);
    show_header(&mut network, 11, &rivals[0]);
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.count_compromised(), 4);
}

/// Gives `message` to the relay at rank 11, and returns how many messages that relay sends at once.
fn count_reactions(
    network: &mut TestNetwork,
    connection: ConnectionId,
    message: impl Into<Message>,
) -> usize {
    let (relay, message) = (&mut network.relays[11], message.into());
    relay.handle_input(
        network.now,
        Input::Message {
            connection,
            message,
        },
    );
    std::iter::from_fn(|| relay.poll_command()).count()
}

/// Runs the relay at rank 11 alone for a second, and returns its claims with their links.
fn collect_claims(network: &mut TestNetwork) -> Vec<(ConnectionId, Claim)> {
    let mut sent = Vec::new();
    for _ in 0..10 {
        network.now = network.now + Duration::from_millis(100);
        network.relays[11].handle_timeout(network.now);
        while let Some(command) = network.relays[11].poll_command() {
            let (connection, message) = match command {
                Command::Send {
                    connection,
                    message,
                    ..
                } => (connection, message),
                Command::Broadcast {
                    connections,
                    message,
                    ..
                } => (connections[0], message),
                _ => continue,
            };
            if let Message::Checkpoint(CheckpointMessage::Claims(claims)) = message {
                sent.extend(claims.into_iter().map(|claim| (connection, claim)));
            }
        }
    }
    sent
}

/// Opens a connection to the relay at rank 11, as the relay at `rank` or else as a client.
fn open_connection(network: &mut TestNetwork, rank: Option<usize>) -> ConnectionId {
    let connection = network.allocate_connection();
    let relay = rank.map(|rank| network.relays[rank].advertisement().clone());
    let peer = relay.as_ref().map(|relay| relay.id());
    network.relays[11].handle_input(network.now, Input::Accepted { connection, peer });
    if let Some(relay) = relay {
        count_reactions(network, connection, SessionMessage::Hello(relay));
    }
    connection
}

/// Returns 1,000 valid headers from an hour ago.
pub fn sign_old_headers(network: &TestNetwork) -> Vec<SignedHeader> {
    let sequences = FIRST_SEQUENCE - 3600..=FIRST_SEQUENCE - 3401;
    let key = create_session_key(&network.identity, 1, sequences.clone());
    let parts = create_stream(&key, sequences, 0);
    parts.into_iter().map(|part| part.header).collect()
}

#[test]
fn replayed_old_headers_cause_a_bounded_number_of_claims() {
    let mut network = TestNetwork::new(12);
    for header in sign_old_headers(&network) {
        let client = open_connection(&mut network, None);
        count_reactions(&mut network, client, LiveMessage::Witness(header));
    }
    let mut digests = BTreeSet::new();
    for seconds in 1..=2 {
        digests.extend(
            collect_claims(&mut network)
                .iter()
                .map(|(_, claim)| claim.digest),
        );
        assert!(
            (200..=200 + 50 * seconds).contains(&digests.len()),
            "{} headers claimed in {seconds} s",
            digests.len()
        );
    }
}

#[test]
fn repeated_unconfirmed_claim_is_answered_once() {
    let mut network = TestNetwork::new(12);
    let (_, rivals) = start_fork(&mut network);
    let client = open_connection(&mut network, None);
    count_reactions(
        &mut network,
        client,
        LiveMessage::Witness(rivals[0].clone()),
    );
    let (link, claim) = collect_claims(&mut network)[0];
    let flood = CheckpointMessage::Unconfirmed(vec![claim; 1000]);
    assert_eq!(count_reactions(&mut network, link, flood), 1);
}

#[test]
fn intermediate_relay_passes_on_a_bounded_number_of_answers() {
    let mut network = TestNetwork::new(12);
    let claimant = open_connection(&mut network, Some(10));
    let claims = [0, 1].map(|rank| Claim {
        home: RelayTag::from_relay(network.relays[rank].advertisement()),
        digest: [7; 16],
        return_path: None,
    });
    count_reactions(
        &mut network,
        claimant,
        CheckpointMessage::Claims(claims.into()),
    );
    let [(link, claim), (other_link, _)] = collect_claims(&mut network)[..] else {
        panic!("expected one claim for each of two homes");
    };
    let counts = [other_link, link].map(|link| {
        count_reactions(
            &mut network,
            link,
            CheckpointMessage::Unconfirmed(vec![claim; 1000]),
        )
    });
    assert_eq!(counts, [0, 64]);
    let home = claim.home;
    let counts = sign_old_headers(&network).into_iter().map(|header| {
        count_reactions(
            &mut network,
            claimant,
            CheckpointMessage::Show { home, header },
        )
    });
    assert_eq!(counts.sum::<usize>(), 64);
}

#[test]
fn answer_of_a_home_is_passed_on_to_a_viewer_and_not_to_a_reporting_relay() {
    let mut network = TestNetwork::new(12);
    let headers = sign_old_headers(&network);
    let [viewer, relay] = [None, Some(10)].map(|rank| {
        let connection = open_connection(&mut network, rank);
        count_reactions(
            &mut network,
            connection,
            LiveMessage::Witness(headers[9].clone()),
        );
        connection
    });
    let (connection, _) = collect_claims(&mut network)[0];
    let message = LiveMessage::Witness(headers[1].clone()).into();
    network.relays[11].handle_input(
        network.now,
        Input::Message {
            connection,
            message,
        },
    );
    let mut recipients = Vec::new();
    while let Some(command) = network.relays[11].poll_command() {
        if let Command::Broadcast { connections, .. } = command {
            recipients.extend_from_slice(&connections);
        }
    }
    assert!(recipients.contains(&viewer) && !recipients.contains(&relay));
}
