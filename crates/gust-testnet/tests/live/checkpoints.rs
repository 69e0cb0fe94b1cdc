//! Forks that only a viewer holds, shown to a relay that does not carry the channel.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Signed, SignedHeader};
use gust_wire::{
    CHECKPOINT_INTERVAL, CheckpointMessage, Command, ConnectionId, Input, LiveMessage, Message,
    Node, OfferEntry, OfferedHeader, SessionMessage, is_checkpoint,
};

use super::fixture::{Encoder, FIRST_SEQUENCE, GOSSIP_RANK, LiveNetwork};

/// Returns a running encoder, and the checkpoints of the first 20 s of a rival branch.
pub fn start_fork(network: &mut LiveNetwork) -> (Encoder, Vec<SignedHeader>) {
    let mut thief = network.add_encoder([], 1);
    let headers = (0..100).map(|_| thief.sign_part(network.now()).header);
    let checkpoints = headers.filter(|header| is_checkpoint(header)).collect();
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, CHECKPOINT_INTERVAL);
    (encoder, checkpoints)
}

pub fn show_header(network: &mut LiveNetwork, rank: usize, header: &SignedHeader) {
    let client = network.connect_client(rank);
    network.send_message(client, LiveMessage::Show(header.clone()));
    network.close_client(client);
}

#[test]
fn rival_among_many_channels_is_found_in_a_network_of_300_relays() {
    let mut network = LiveNetwork::new(300);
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
    let mut network = LiveNetwork::new(12);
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
        let mut network = LiveNetwork::new(12);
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
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.set_reachability(|from, to| (from < 8) == (to < 8));
    show_header(&mut network, 11, &rivals[0]);
    network.stream_for(&mut encoder, 40);
    assert_eq!(network.count_compromised(), 0);
    network.heal_with_resets();
    network.stream_for(&mut encoder, 6);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn relay_compares_the_checkpoints_of_two_viewers_without_the_homes() {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    network.set_reachability(|from, to| (from < 8) == (to < 8));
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
    network: &mut LiveNetwork,
    connection: ConnectionId,
    message: impl Into<Message>,
) -> usize {
    deliver_message(network, connection, message.into()).len()
}

/// Gives `message` to the relay at rank 11, and takes its commands.
fn deliver_message(
    network: &mut LiveNetwork,
    connection: ConnectionId,
    message: Message,
) -> Vec<Command> {
    network.update_state(11, |relay, now| {
        relay.handle_input(
            now,
            Input::Message {
                connection,
                message,
            },
        );
        std::iter::from_fn(|| relay.poll_command()).collect()
    })
}

/// Returns the link, the entries and the ID of each offer in `commands`.
fn extract_offers(commands: Vec<Command>) -> Vec<(ConnectionId, Vec<OfferEntry>, u32)> {
    let offers = commands.into_iter().filter_map(|command| match command {
        Command::Send {
            connection,
            message: Message::Checkpoint(CheckpointMessage::Offer { id, entries }),
            ..
        } => Some((connection, entries, id)),
        _ => None,
    });
    offers.collect()
}

/// Runs the relay at rank 11 alone for a second, and returns its offers with their links and IDs.
fn collect_offers(
    network: &mut LiveNetwork,
    answers: bool,
) -> Vec<(ConnectionId, Vec<OfferEntry>, u32)> {
    let mut offers = Vec::new();
    for _ in 0..10 {
        network.skip_time(Duration::from_millis(100));
        let commands = network.update_state(11, |relay, now| {
            relay.handle_timeout(now);
            Vec::from_iter(std::iter::from_fn(|| relay.poll_command()))
        });
        let first = offers.len();
        offers.extend(extract_offers(commands));
        for &(link, _, id) in offers[first..].iter().filter(|_| answers) {
            count_reactions(
                network,
                link,
                CheckpointMessage::Want {
                    id,
                    indices: Vec::new(),
                },
            );
        }
    }
    offers
}

/// Opens a connection to the relay at rank 11, as the relay at `rank` or else as a client.
fn open_connection(network: &mut LiveNetwork, rank: Option<usize>) -> ConnectionId {
    let connection = network.allocate_connection();
    let relay = rank.map(|rank| network.get_relay(rank).advertisement().clone());
    let peer = relay.as_ref().map(|relay| relay.id());
    network.update_state(11, |relay, now| {
        relay.handle_input(now, Input::Accepted { connection, peer })
    });
    if let Some(relay) = relay {
        count_reactions(network, connection, SessionMessage::Hello(relay));
    }
    connection
}

/// Returns 1,000 valid headers from an hour ago.
pub fn sign_old_headers(network: &LiveNetwork) -> Vec<SignedHeader> {
    let sequences = FIRST_SEQUENCE - 3600..=FIRST_SEQUENCE - 3401;
    let key = create_session_key(&network.identity, 1, sequences.clone());
    let parts = create_stream(&key, sequences, 0);
    parts.into_iter().map(|part| part.header).collect()
}

#[test]
fn replayed_old_headers_are_offered_at_a_bounded_rate() {
    let mut network = LiveNetwork::new(12);
    for header in sign_old_headers(&network) {
        let client = open_connection(&mut network, None);
        count_reactions(&mut network, client, LiveMessage::Show(header));
    }
    let mut positions = BTreeSet::new();
    for seconds in 1..=2 {
        for (_, entries, _) in collect_offers(&mut network, true) {
            positions.extend(entries.into_iter().map(|entry| match entry.header {
                OfferedHeader::Reference(reference) | OfferedHeader::Query { reference, .. } => {
                    reference.position
                }
                OfferedHeader::Whole(header) => header.position,
            }));
        }
        let count = positions.len();
        assert!(
            (40..=200 + 50 * seconds).contains(&count),
            "{count} headers offered in {seconds} s"
        );
    }
}

#[test]
fn repeated_want_is_answered_once() {
    let mut network = LiveNetwork::new(12);
    let (_, rivals) = start_fork(&mut network);
    let client = open_connection(&mut network, None);
    count_reactions(&mut network, client, LiveMessage::Show(rivals[0].clone()));
    let (link, _, id) = collect_offers(&mut network, false)[0];
    // The second offer has the whole header, which cannot be wanted again.
    let mut ids = vec![id];
    let mut whole_counts = Vec::new();
    for _ in 0..3 {
        let mut offers = Vec::new();
        for &id in ids.iter().cycle().take(100) {
            let indices = vec![0; 1000];
            let flood = CheckpointMessage::Want { id, indices };
            let commands = deliver_message(&mut network, link, flood.into());
            let command_count = commands.len();
            let sent = extract_offers(commands);
            assert_eq!(sent.len(), command_count);
            offers.extend(sent);
        }
        offers.extend(collect_offers(&mut network, false));
        offers.retain(|offer| offer.0 == link);
        ids.extend(offers.iter().map(|offer| offer.2));
        // No other witness answers, so the link's relay may also get gossip, as a neighbour.
        let entries = offers.iter().flat_map(|offer| &offer.1);
        whole_counts.push(entries.filter(|entry| entry.rank != GOSSIP_RANK).count());
    }
    assert_eq!(whole_counts, [1, 0, 0]);
}

#[test]
fn answer_to_another_offer_acknowledges_nothing() {
    let mut network = LiveNetwork::new(12);
    let (_, rivals) = start_fork(&mut network);
    let client = open_connection(&mut network, None);
    count_reactions(&mut network, client, LiveMessage::Show(rivals[0].clone()));
    let offers = collect_offers(&mut network, false);
    let [(link, _, id), (other_link, _, other_id)] = [&offers[0], &offers[1]];
    for (link, id, indices) in [
        (*link, *other_id, vec![]),
        (*other_link, *id, vec![]),
        (*link, *id, vec![0]),
    ] {
        let is_wanted = !indices.is_empty();
        let want = CheckpointMessage::Want { id, indices };
        assert_eq!(count_reactions(&mut network, link, want), is_wanted.into());
    }
}

#[test]
fn intermediate_relay_sends_a_silent_witness_one_offer() {
    let mut network = LiveNetwork::new(12);
    let sender = open_connection(&mut network, Some(10));
    let mut offers = Vec::new();
    for headers in sign_old_headers(&network).chunks(250) {
        let entries = headers.iter().map(|header| OfferEntry {
            rank: 0,
            header: OfferedHeader::Whole(header.clone()),
        });
        let offer = CheckpointMessage::Offer {
            id: 0,
            entries: entries.collect(),
        };
        assert_eq!(count_reactions(&mut network, sender, offer), 1);
        offers.extend(collect_offers(&mut network, false));
    }
    let links: BTreeSet<_> = offers.iter().map(|offer| offer.0).collect();
    assert!(!offers.is_empty() && links.len() == offers.len());
}

#[test]
fn tip_is_passed_on_only_to_peers_that_hold_later_headers() {
    let mut network = LiveNetwork::new(12);
    let headers = sign_old_headers(&network);
    let [later, earlier] = [9, 0].map(|index| {
        let connection = open_connection(&mut network, None);
        count_reactions(
            &mut network,
            connection,
            LiveMessage::Show(headers[index].clone()),
        );
        connection
    });
    let connection = collect_offers(&mut network, false)[0].0;
    let message = LiveMessage::Compare(headers[1].clone()).into();
    let mut recipients = Vec::new();
    for command in deliver_message(&mut network, connection, message) {
        if let Command::Broadcast { connections, .. } = command {
            recipients.extend_from_slice(&connections);
        }
    }
    assert!(recipients.contains(&later) && !recipients.contains(&earlier));
}

#[test]
fn gossip_is_passed_on_at_a_bounded_rate() {
    let mut network = LiveNetwork::new(12);
    let sender = open_connection(&mut network, Some(10));
    let sequences = FIRST_SEQUENCE..=FIRST_SEQUENCE;
    let mut entries = (0..).map(|index| {
        let key = create_session_key(&derive_key("other", index), 1, sequences.clone());
        let header = create_stream(&key, sequences.clone(), 0).remove(0).header;
        OfferEntry {
            rank: GOSSIP_RANK,
            header: OfferedHeader::Whole(header),
        }
    });
    let mut channels = BTreeSet::new();
    for _ in 0..2 {
        for _ in 0..4 {
            let offer = CheckpointMessage::Offer {
                id: 0,
                entries: entries.by_ref().take(250).collect(),
            };
            count_reactions(&mut network, sender, offer);
        }
        for entry in collect_offers(&mut network, true)
            .into_iter()
            .flat_map(|offer| offer.1)
        {
            assert_eq!(entry.rank, GOSSIP_RANK);
            if let OfferedHeader::Reference(reference) = entry.header {
                channels.insert(reference.channel);
            }
        }
    }
    assert!(
        (256..=310).contains(&channels.len()),
        "{} of 2000 headers",
        channels.len()
    );
}

#[test]
fn homes_that_have_forged_a_header_are_offered_nothing_and_cause_no_gossip() {
    let mut network = LiveNetwork::new(12);
    let (encoder, rivals) = start_fork(&mut network);
    let client = open_connection(&mut network, None);
    let mut forged = rivals[1].clone();
    forged.record = Signed::from_parts(forged.content().clone(), [7; 64]);
    let mut ranks = Vec::new();
    for part in &encoder.parts[1..3] {
        count_reactions(&mut network, client, LiveMessage::Show(part.header.clone()));
        ranks.clear();
        for (link, entries, _) in collect_offers(&mut network, true) {
            ranks.extend(entries.iter().map(|entry| entry.rank));
            if entries[0].rank < 3 {
                count_reactions(&mut network, link, LiveMessage::Compare(forged.clone()));
            }
        }
    }
    ranks.sort_unstable();
    assert_eq!(ranks, [3, 4]);
}

#[test]
fn homes_that_drop_every_offer_do_not_hide_a_fork() {
    for relay_count in [12, 100] {
        let mut network = LiveNetwork::new(relay_count as u64);
        network.drop_offers(0..5);
        let mut encoders = [0, 1].map(|variant| network.add_encoder([], variant));
        for _ in 0..125 {
            for (encoder, rank) in encoders.iter_mut().zip(relay_count - 2..) {
                let header = encoder.sign_part(network.now()).header;
                if is_checkpoint(&header) {
                    show_header(&mut network, rank, &header);
                }
            }
            network.run_for(Duration::from_millis(200));
        }
        assert_eq!(network.count_compromised(), relay_count);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_homes_that_drop_every_offer_hide_a_brief_fork() {
    let mut network = LiveNetwork::new(12);
    network.drop_offers(0..5);
    for (variant, rank) in [(0, 10), (1, 11)] {
        let mut encoder = network.add_encoder([], variant);
        encoder.sign_part(network.now());
        let header = encoder.sign_part(network.now()).header;
        show_header(&mut network, rank, &header);
    }
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.count_compromised(), 12, "known issue");
}

/// Shows two rival checkpoints, `age_seconds` old, to different relays while all homes drop every offer.
/// Returns the number of relays that have the proof 10 s later.
fn count_proofs_behind_dropping_homes(age_seconds: u64) -> usize {
    let mut network = LiveNetwork::new(12);
    network.drop_offers(0..5);
    let checkpoints = [0, 1].map(|variant| {
        let mut encoder = network.add_encoder([], variant);
        let mut headers = std::iter::repeat_with(|| encoder.sign_part(network.now()).header);
        headers.find(|header| is_checkpoint(header)).unwrap()
    });
    network.run_for(Duration::from_secs(age_seconds));
    for (header, rank) in checkpoints.iter().zip(10..) {
        show_header(&mut network, rank, header);
    }
    network.run_for(Duration::from_secs(10));
    network.count_compromised()
}

#[test]
fn homes_that_drop_every_offer_do_not_hide_a_recent_checkpoint() {
    assert_eq!(count_proofs_behind_dropping_homes(20), 12);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_homes_that_drop_every_offer_hide_an_old_fork() {
    assert_eq!(count_proofs_behind_dropping_homes(40), 12, "known issue");
}
