//! A relay compares every header that it receives, also if it does not accept the message.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Hash, Link, Part, PartHeader, Position, Signed};
use gust_wire::{
    ArchiveMessage, FetchMessage, Head, IngestMessage, LiveMessage, Message, SessionMessage,
    SubscriptionMode, is_checkpoint,
};

use super::checkpoints::show_header;
use super::fixture::{FIRST_SEQUENCE, LiveNetwork};
use super::floods::find_rank_outside_home_groups;
use super::forks::revoke_first_key;

const SECOND: Duration = Duration::from_secs(1);
const MESSAGE_KIND_COUNT: usize = 8;

/// Returns `part`, or its header, in each kind of message that can carry one.
fn wrap_part(network: &LiveNetwork, part: &Part) -> [Message; MESSAGE_KIND_COUNT] {
    let (channel, header, relay) = (
        network.channel,
        &part.header,
        network.get_relay(0).advertisement(),
    );
    [
        LiveMessage::Part(part.clone()).into(),
        LiveMessage::Header(header.clone()).into(),
        LiveMessage::Show(header.clone()).into(),
        LiveMessage::Subscribed {
            channel,
            mode: SubscriptionMode::Push,
            head: Head::Known(header.clone()),
            oldest_sequence: None,
        }
        .into(),
        IngestMessage::Accepted {
            channel,
            head: Head::Known(header.clone()),
        }
        .into(),
        ArchiveMessage::Store {
            part: part.clone(),
            is_final: false,
        }
        .into(),
        ArchiveMessage::Data {
            request: 0,
            part: part.clone(),
        }
        .into(),
        ArchiveMessage::Proxied {
            relay: relay.id(),
            message: Box::new(FetchMessage::Data {
                request: 0,
                part: part.clone(),
            }),
        }
        .into(),
    ]
}

/// Returns part 1 of the first sequence, which is no checkpoint.
fn sign_part(network: &LiveNetwork, serial: u64, variant: u32) -> Part {
    let key = network.create_key(serial);
    create_stream(&key, FIRST_SEQUENCE..=FIRST_SEQUENCE, variant).remove(1)
}

fn count_proofs(network: &LiveNetwork) -> usize {
    let relays = network.iter_relays();
    relays
        .filter_map(|relay| relay.records().proof_serial(network.channel))
        .count()
}

fn create_network_with_isolated_relay() -> LiveNetwork {
    let mut network = LiveNetwork::new(12);
    network.set_reachability(|from, to| (from == 11) == (to == 11));
    network
}

#[test]
fn rivals_in_any_two_kinds_of_message_yield_a_proof_without_another_relay() {
    for index in 0..MESSAGE_KIND_COUNT.pow(2) {
        let kinds = [index / MESSAGE_KIND_COUNT, index % MESSAGE_KIND_COUNT];
        let mut network = create_network_with_isolated_relay();
        for (variant, kind) in (0..).zip(kinds) {
            let message = wrap_part(&network, &sign_part(&network, 1, variant))[kind].clone();
            let client = network.connect_client(11);
            network.send_message(client, message);
        }
        network.run_for(SECOND / 10);
        assert_eq!(network.count_compromised(), 1, "message kinds {kinds:?}");
    }
}

#[test]
fn rival_in_a_message_that_the_relay_ignores_reaches_the_homes() {
    for kind in 0..MESSAGE_KIND_COUNT {
        let mut network = LiveNetwork::new(12);
        let mut encoder = network.add_encoder(0..5, 0);
        network.stream_for(&mut encoder, 1);
        let client = network.connect_client(11);
        let message = wrap_part(&network, &sign_part(&network, 1, 1))[kind].clone();
        network.send_message(client, message);
        network.close_client(client);
        network.stream_for(&mut encoder, 2);
        assert_eq!(network.count_compromised(), 12, "message kind {kind}");
    }
}

#[test]
fn rival_in_a_rate_limited_message_is_compared() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    let client = network.connect_client(11);
    for _ in 0..200 {
        network.send_message(client, SessionMessage::Ping);
    }
    network.send_message(client, LiveMessage::Show(sign_part(&network, 1, 1).header));
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.get_relay(11).stats().rate_limited_total, 1);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn rival_that_a_relay_defers_while_catching_up_is_compared() {
    // The home holds the true header. The other relay must claim the rival after it has caught up.
    for (rank, expected_count) in [(0, 1), (11, 0)] {
        let mut network = LiveNetwork::new(12);
        let mut encoder = network.add_encoder([1, 0, 2, 3, 4], 0);
        network.stream_for(&mut encoder, 1);
        network.pause_process(rank);
        network.stream_for(&mut encoder, 2);
        network.set_reachability(|from, to| from % 11 != 0 && to % 11 != 0);
        network.resume_relays();
        let link = network.add_encoder([rank], 1).links[0];
        network.send_message(link, LiveMessage::Part(sign_part(&network, 1, 1)));
        network.stream_for(&mut encoder, 4);
        assert!(!network.get_relay(rank).is_ready(network.now()));
        assert_eq!(network.count_compromised(), expected_count);
        network.heal_with_resets();
        network.stream_for(&mut encoder, 6);
        assert_eq!(network.count_compromised(), 12, "rank {rank}");
    }
}

#[test]
fn rival_that_its_revocation_overtakes_yields_a_proof_and_no_mark() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 2);
    revoke_first_key(&mut network, 0);
    let link = network.add_encoder([0], 1).links[0];
    network.send_message(link, LiveMessage::Part(sign_part(&network, 1, 1)));
    network.run_for(SECOND);
    assert_eq!(
        (count_proofs(&network), network.count_compromised()),
        (12, 0)
    );
}

#[test]
fn revoked_key_does_not_displace_a_header_of_its_successor() {
    let mut network = create_network_with_isolated_relay();
    revoke_first_key(&mut network, 11);
    for (serial, variant) in [(2, 0), (1, 1), (2, 2)] {
        let client = network.connect_client(11);
        network.send_message(
            client,
            LiveMessage::Part(sign_part(&network, serial, variant)),
        );
    }
    network.run_for(SECOND / 10);
    assert_eq!(network.count_compromised(), 1);
}

#[test]
fn forged_header_between_a_last_part_and_a_higher_one_hides_nothing() {
    let mut network = create_network_with_isolated_relay();
    let (key, template) = (network.create_key(1), sign_part(&network, 1, 0).header);
    let [higher, mut forged, last] = [6, 5, 4].map(|part| {
        let mut header = PartHeader {
            position: Position::new(FIRST_SEQUENCE, part),
            previous: Some(Link {
                position: Position::new(FIRST_SEQUENCE, part - 1),
                hash: Hash([1; 32]),
            }),
            ..template.content().clone()
        };
        header.flags.is_last = part == 4;
        key.sign_record(header)
    });
    forged.record = Signed::from_parts(forged.content().clone(), [7; 64]);
    for header in [higher, forged] {
        let client = network.connect_client(11);
        network.send_message(client, LiveMessage::Header(header));
    }
    show_header(&mut network, 11, &last);
    network.run_for(SECOND / 10);
    assert_eq!(network.count_compromised(), 1);
}

#[test]
fn rivals_of_two_later_keys_are_compared_with_each_other() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    for serial in [2, 3] {
        let link = network.add_encoder([0], 1).links[0];
        network.send_message(link, LiveMessage::Part(sign_part(&network, serial, 1)));
    }
    revoke_first_key(&mut network, 0);
    network.run_for(SECOND);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn viewer_that_shows_a_header_past_the_end_of_the_stored_chain_receives_that_end() {
    for relay_count in [12, 70] {
        let mut network = LiveNetwork::new(relay_count);
        let mut encoder = network.add_encoder(0..5, 0);
        network.stream_for(&mut encoder, 1);
        network.publish_part(&mut encoder);
        network.run_for(SECOND * 5);
        let sequences = FIRST_SEQUENCE + 2..=FIRST_SEQUENCE + 6;
        let mut rivals = create_stream(&network.create_key(1), sequences, 1).into_iter();
        let checkpoint = rivals.find(|part| is_checkpoint(&part.header)).unwrap();
        let viewer = network.connect_client(find_rank_outside_home_groups(&network));
        network.send_message(viewer, LiveMessage::Show(checkpoint.header));
        network.run_for(SECOND * 2);
        let expected = LiveMessage::Compare(encoder.parts[5].header.clone());
        let messages = network.get_live_messages(viewer);
        assert_eq!(
            messages.collect::<Vec<_>>(),
            [&expected],
            "{relay_count} relays"
        );
    }
}

#[test]
fn viewers_that_show_a_header_before_the_stored_chain_has_ended_receive_its_end_later() {
    for relay_count in [12, 70] {
        let mut network = LiveNetwork::new(relay_count as u64);
        let mut encoder = network.add_encoder(0..5, 0);
        let sequences = FIRST_SEQUENCE + 2..=FIRST_SEQUENCE + 6;
        let mut rivals = create_stream(&network.create_key(1), sequences, 1).into_iter();
        let checkpoint = rivals.find(|part| is_checkpoint(&part.header)).unwrap();
        network.stream_for(&mut encoder, 1);
        // The homes have compared the header by the time of the second viewer's claim.
        let viewers = [1, 2].map(|offset| {
            let viewer = network.connect_client(relay_count - offset);
            network.send_message(viewer, LiveMessage::Show(checkpoint.header.clone()));
            network.run_for(SECOND * 3);
            viewer
        });
        let expected = LiveMessage::Compare(encoder.parts[4].header.clone());
        for viewer in viewers {
            let messages: Vec<_> = network.get_live_messages(viewer).collect();
            assert_eq!(messages, [&expected], "{relay_count} relays");
        }
    }
}

/// Replaces a relay's feed by one head, which conflicts with part 1 of the first sequence.
fn announce_only_a_rival(message: &mut LiveMessage) -> Option<Duration> {
    if let LiveMessage::Subscribed { head, .. } = message {
        let sequences = FIRST_SEQUENCE..=FIRST_SEQUENCE;
        let key = create_session_key(&derive_key("identity", 0), 1, sequences.clone());
        *head = Head::Known(create_stream(&key, sequences, 1).remove(1).header);
        return Some(Duration::ZERO);
    }
    None
}

#[test]
fn rival_head_that_the_window_accepted_reaches_the_homes() {
    for viewer_leaves in [false, true] {
        let mut network = LiveNetwork::new(12);
        let mut encoder = network.add_encoder(0..5, 0);
        network.stream_for(&mut encoder, 1);
        for rank in 0..11 {
            network.set_filter([rank], announce_only_a_rival);
        }
        // The homes must not receive the rival from each other.
        network.set_reachability(|from, to| from == 11 || to == 11);
        let viewer = network.add_viewer(11);
        network.set_filter([11], |message| {
            matches!(message, LiveMessage::Subscribe(_)).then_some(Duration::ZERO)
        });
        network.run_for(SECOND / 2);
        if viewer_leaves {
            network.close_client(viewer);
        }
        assert_eq!(network.count_compromised(), 0);
        network.run_for(SECOND * 5);
        assert!(
            network
                .get_relay(11)
                .records()
                .is_compromised(network.channel)
        );
    }
}

#[test]
fn viewer_receives_the_last_header_of_a_chain_although_its_part_was_not_stored() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    let last = encoder.sign_part(network.now()).header;
    for &link in &encoder.links {
        network.send_message(link, LiveMessage::Header(last.clone()));
    }
    network.run_for(SECOND * 5);
    let sequences = FIRST_SEQUENCE + 2..=FIRST_SEQUENCE + 6;
    let mut rivals = create_stream(&network.create_key(1), sequences, 1).into_iter();
    let checkpoint = rivals.find(|part| is_checkpoint(&part.header)).unwrap();
    let viewer = network.connect_client(11);
    network.send_message(viewer, LiveMessage::Show(checkpoint.header));
    network.run_for(SECOND * 2);
    let expected = LiveMessage::Compare(last);
    assert!(
        network
            .get_live_messages(viewer)
            .any(|message| *message == expected)
    );
}
