//! In a network of several groups, a contact asks a witness by reference before it takes a header over.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{HOME_COUNT, Signed};
use gust_testnet::Host;
use gust_wire::{CHECKPOINT_INTERVAL, LiveMessage, OfferEntry, OfferedHeader, is_checkpoint};

use super::checkpoints::{show_header, start_fork};
use super::fixture::{Encoder, FIRST_SEQUENCE, GOSSIP_RANK, LiveNetwork};

const RELAY_COUNT: usize = 80;
/// What remains of the 10 s after the longest wait for a checkpoint.
const DEADLINE_SECONDS: u64 = 5;

fn get_group(network: &LiveNetwork, rank: usize) -> u64 {
    let relay = network.get_relay(rank).advertisement();
    relay.certificate.rank_salt % 8
}

/// Returns a relay that is no witness, and reaches every home through a contact.
fn find_origin(network: &LiveNetwork) -> usize {
    let is_outside = |&rank: &usize| {
        (0..HOME_COUNT).all(|home| get_group(network, home) != get_group(network, rank))
    };
    (2 * HOME_COUNT..RELAY_COUNT).rfind(is_outside).unwrap()
}

/// Returns the relays other than the homes that have received an offer since the previous call.
fn take_contacts(network: &mut LiveNetwork) -> Vec<usize> {
    let offers = network.take_offers();
    let is_receiver = |&rank: &usize| offers.iter().any(|offer| offer.0 == Host::Relay(rank));
    (HOME_COUNT..RELAY_COUNT).filter(is_receiver).collect()
}

/// Streams for `seconds`, and shows each checkpoint to the last 20 relays a second after it is signed.
fn watch_stream(network: &mut LiveNetwork, encoder: &mut Encoder, seconds: u64) {
    for _ in 0..seconds {
        let start_index = encoder.parts.len();
        network.stream_for(encoder, 1);
        let header = encoder.parts[start_index].header.clone();
        for rank in (RELAY_COUNT - 20..RELAY_COUNT).filter(|_| is_checkpoint(&header)) {
            show_header(network, rank, &header);
        }
    }
}

#[test]
fn checkpoints_that_the_homes_hold_reach_them_only_as_references() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, _) = start_fork(&mut network);
    network.take_offers();
    watch_stream(&mut network, &mut encoder, 4 * CHECKPOINT_INTERVAL);
    let (mut query_count, mut whole_counts) = (0, [0, 0]);
    for entry in network.take_offers().into_iter().flat_map(|offer| offer.1) {
        match entry.header {
            OfferedHeader::Query { .. } => query_count += 1,
            OfferedHeader::Whole(_) => whole_counts[usize::from(entry.rank) / HOME_COUNT] += 1,
            OfferedHeader::Reference(_) => {}
        }
    }
    assert!(query_count > 300, "{query_count} queries");
    // Only the homes supply the further witness: each through one contact, with each of five checkpoints.
    assert!(
        whole_counts[0] == 0 && whole_counts[1] <= 5 * 2 * 5,
        "{whole_counts:?}"
    );
}

#[test]
fn rival_outlives_the_contacts_that_were_asking_the_homes_about_it() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, rivals) = start_fork(&mut network);
    let origin = find_origin(&network);
    network.run_for(Duration::from_secs(10));
    network.pause_relays(0..2 * HOME_COUNT);
    take_contacts(&mut network);
    show_header(&mut network, origin, &rivals[0]);
    network.run_for(Duration::from_millis(700));
    let mut contacts = take_contacts(&mut network);
    contacts.retain(|&rank| rank >= 2 * HOME_COUNT);
    assert!(!contacts.is_empty() && network.count_compromised() == 0);
    network.pause_relays(contacts.iter().copied());
    (0..2 * HOME_COUNT).for_each(|rank| network.resume_process(rank));
    network.stream_for(&mut encoder, DEADLINE_SECONDS);
    assert_eq!(network.count_compromised(), RELAY_COUNT - contacts.len());
}

#[test]
fn rival_reaches_the_one_home_that_answers() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, rivals) = start_fork(&mut network);
    let origin = find_origin(&network);
    network.withhold_answers(0..4);
    network.drop_offers((0..4).chain(HOME_COUNT..2 * HOME_COUNT));
    show_header(&mut network, origin, &rivals[0]);
    network.stream_for(&mut encoder, DEADLINE_SECONDS);
    assert_eq!(network.count_compromised(), RELAY_COUNT);
}

#[test]
fn witnesses_that_answer_no_query_do_not_hold_up_a_rival_in_the_same_offer() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, rivals) = start_fork(&mut network);
    let origin = find_origin(&network);
    // An earlier offer reveals the contacts of `origin`.
    network.run_for(Duration::from_secs(10));
    take_contacts(&mut network);
    show_header(&mut network, origin, &encoder.parts[1].header);
    network.run_for(Duration::from_secs(3));
    let contacts = take_contacts(&mut network);
    let others =
        (HOME_COUNT..RELAY_COUNT).filter(|rank| *rank != origin && !contacts.contains(rank));
    network.withhold_answers(others.clone());
    network.drop_offers(others);
    let sequence = network.now().unix_ms / 1000;
    for index in 0..50 {
        let key = create_session_key(&derive_key("other", index), 1, sequence..=sequence);
        let header = create_stream(&key, sequence..=sequence, 0).remove(0).header;
        show_header(&mut network, origin, &header);
    }
    show_header(&mut network, origin, &rivals[0]);
    network.stream_for(&mut encoder, 3);
    assert_eq!(network.count_compromised(), RELAY_COUNT);
}

#[test]
fn contacts_that_answer_no_offer_are_replaced_in_time() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, rivals) = start_fork(&mut network);
    let origin = find_origin(&network);
    // An earlier offer reveals the contacts of `origin`.
    network.run_for(Duration::from_secs(10));
    take_contacts(&mut network);
    show_header(&mut network, origin, &encoder.parts[1].header);
    network.run_for(Duration::from_secs(3));
    let contacts = take_contacts(&mut network);
    network.withhold_answers(contacts.iter().copied());
    network.drop_offers(contacts.into_iter().chain(HOME_COUNT..2 * HOME_COUNT));
    show_header(&mut network, origin, &rivals[0]);
    network.stream_for(&mut encoder, 2 * DEADLINE_SECONDS);
    assert_eq!(network.count_compromised(), RELAY_COUNT);
}

#[test]
fn contacts_are_replaced_ever_more_rarely_while_no_offer_is_answered() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let mut encoder = network.add_encoder([], 0);
    let origin = find_origin(&network);
    network.withhold_answers(0..RELAY_COUNT);
    network.drop_offers(0..RELAY_COUNT);
    let header = encoder.sign_part(network.now()).header;
    show_header(&mut network, origin, &header);
    network.run_for(Duration::from_secs(120));
    network.take_offers();
    network.run_for(Duration::from_secs(120));
    // At a constant timeout each of at least three groups would get 30.
    let offer_count = network.take_offers().len();
    assert!((1..=30).contains(&offer_count), "{offer_count} offers");
}

#[test]
fn homes_that_answer_only_pings_cause_neither_gossip_nor_substitutes() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let (mut encoder, _) = start_fork(&mut network);
    network.withhold_answers(0..3);
    network.take_offers();
    watch_stream(&mut network, &mut encoder, 40);
    for entry in network.take_offers().into_iter().flat_map(|offer| offer.1) {
        let position = match entry.header {
            OfferedHeader::Reference(reference) | OfferedHeader::Query { reference, .. } => {
                reference.position
            }
            OfferedHeader::Whole(header) => header.position,
        };
        let further_rank =
            HOME_COUNT + (position.sequence / CHECKPOINT_INTERVAL) as usize % HOME_COUNT;
        let rank = usize::from(entry.rank);
        assert!(rank < HOME_COUNT || rank == further_rank, "rank {rank}");
    }
}

#[test]
fn lasting_gossip_takes_four_offers_a_second_and_still_finds_a_fork() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let mut encoders = [0, 1].map(|variant| network.add_encoder([], variant));
    network.pause_relays(0..20);
    let mut headers = Vec::new();
    for index in 0..150 {
        headers = Vec::from_iter(
            encoders
                .iter_mut()
                .map(|encoder| encoder.sign_part(network.now()).header),
        );
        if index % 5 == 0 {
            show_header(&mut network, RELAY_COUNT - 1, &headers[0]);
        }
        if index == 100 {
            network.take_offers();
        }
        network.run_for(Duration::from_millis(200));
    }
    let is_new_gossip = |entry: &OfferEntry| {
        entry.rank == GOSSIP_RANK && matches!(entry.header, OfferedHeader::Reference(_))
    };
    let mut offers = network.take_offers();
    offers.retain(|(_, entries)| entries.iter().any(is_new_gossip));
    let rate = offers.len() as f64 / 10.0 / (RELAY_COUNT - 20) as f64;
    assert!((1.0..=5.0).contains(&rate), "{rate} offers a second");
    for (header, rank) in headers.iter().zip(RELAY_COUNT - 2..) {
        show_header(&mut network, rank, header);
    }
    network.run_for(Duration::from_secs(DEADLINE_SECONDS));
    assert_eq!(network.count_compromised(), RELAY_COUNT - 20);
}

/// Shows a checkpoint every 5 s for 120 s after `absent_ranks` have stopped, and then two rivals to different relays.
/// Returns how many of the 20 checkpoints before the rivals were gossiped.
fn count_gossip_before_a_fork(absent_ranks: &[usize], drops_as_contact: bool) -> usize {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let mut encoders = [0, 1].map(|variant| network.add_encoder([], variant));
    let origin = find_origin(&network);
    network.pause_relays(absent_ranks.iter().copied());
    let other_origin = (0..origin)
        .rfind(|rank| !absent_ranks.contains(rank))
        .unwrap();
    let dropping_ranks = (0..HOME_COUNT).filter(|rank| !absent_ranks.contains(rank));
    match drops_as_contact {
        true => network.drop_offers(dropping_ranks),
        false => network.drop_witnessed_offers(dropping_ranks),
    }
    let mut positions = BTreeSet::new();
    for index in 0..650 {
        let headers = (encoders.each_mut()).map(|encoder| encoder.sign_part(network.now()).header);
        for entry in network.take_offers().into_iter().flat_map(|offer| offer.1) {
            if let (GOSSIP_RANK, OfferedHeader::Whole(header)) = (entry.rank, entry.header)
                && header.position.sequence >= FIRST_SEQUENCE + 20
            {
                positions.insert(header.position);
            }
        }
        if is_checkpoint(&headers[0]) {
            show_header(&mut network, origin, &headers[0]);
            show_header(
                &mut network,
                other_origin,
                &headers[usize::from(index >= 600)],
            );
            if index >= 600 {
                break;
            }
        }
        network.run_for(Duration::from_millis(200));
    }
    network.run_for(Duration::from_secs(DEADLINE_SECONDS));
    assert_eq!(
        network.count_compromised(),
        RELAY_COUNT - absent_ranks.len()
    );
    positions.len()
}

#[test]
fn substitutes_replace_gossip_for_homes_that_stay_absent() {
    for absent_count in [3, 5] {
        // To a new contact the silence is new, so a lane sometimes fails for a few checkpoints.
        let count = count_gossip_before_a_fork(&Vec::from_iter(0..absent_count), true);
        assert!(count <= 8, "{count} of 20 with {absent_count} absent");
    }
}

#[test]
fn gossip_continues_while_the_substitutes_are_absent_too() {
    let absent_ranks = Vec::from_iter((0..20).filter(|rank| rank % HOME_COUNT < 3));
    assert!(count_gossip_before_a_fork(&absent_ranks, false) >= 19);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_dropping_contacts_hide_absent_homes_from_gossip() {
    let absent_ranks = Vec::from_iter((0..20).filter(|rank| rank % HOME_COUNT < 3));
    let count = count_gossip_before_a_fork(&absent_ranks, true);
    assert!(count >= 19, "known issue: {count} of 20");
}

#[test]
fn forged_chain_at_the_homes_does_not_keep_a_tip_from_a_viewer() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let sequences = FIRST_SEQUENCE - 10..=FIRST_SEQUENCE + 4;
    let key = create_session_key(&network.identity, 1, sequences.clone());
    let [branch, rivals] = [0, 1].map(|variant| create_stream(&key, sequences.clone(), variant));
    let index = (branch.iter())
        .rposition(|part| is_checkpoint(&part.header))
        .unwrap();
    for home in 0..HOME_COUNT {
        for (offset, part) in branch[index - 25..=index].iter().enumerate() {
            let mut header = part.header.clone();
            // Only the header that could prove the fork is forged, since a detected forgery has every later one verified.
            header.verify(network.channel).unwrap();
            if offset == 23 {
                header.record = Signed::from_parts(header.content().clone(), [7; 64]);
            }
            let client = network.connect_client(home);
            network.send_message(client, LiveMessage::Header(header));
        }
    }
    network.run_for(Duration::from_secs(5));
    let viewer = network.connect_client(find_origin(&network));
    network.send_message(viewer, LiveMessage::Show(branch[index].header.clone()));
    network.run_for(Duration::from_secs(3));
    let tip = rivals[index - 2].header.clone();
    show_header(&mut network, 0, &tip);
    network.run_for(Duration::from_secs(3));
    let expected = LiveMessage::Compare(tip);
    assert!((network.get_live_messages(viewer)).any(|message| *message == expected));
}

#[test]
fn saturated_relay_keeps_up_with_the_checkpoints_of_its_viewers() {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rivals) = start_fork(&mut network);
    let clients = Vec::from_iter((0..650).map(|_| network.connect_client(11)));
    for second in 0..15 {
        network.update_state(11, |relay, _| relay.handle_cpu_load(100));
        let sequences = FIRST_SEQUENCE + second..=FIRST_SEQUENCE + second;
        for (index, &client) in (250 * second..).zip(&clients) {
            let key = create_session_key(&derive_key("other", index), 1, sequences.clone());
            let header = create_stream(&key, sequences.clone(), 0).remove(0).header;
            network.send_message(client, LiveMessage::Show(header));
        }
        network.stream_for(&mut encoder, 1);
    }
    network.send_message(clients[0], LiveMessage::Show(rivals[0].clone()));
    network.stream_for(&mut encoder, DEADLINE_SECONDS);
    assert_eq!(network.count_compromised(), 12);
}
