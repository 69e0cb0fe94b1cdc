//! Floods of validly signed headers do not hide a fork.

use std::ops::Range;

use gust_log::fixtures::{create_session_key, create_stream};
use gust_log::{Payload, Signed, SignedHeader};
use gust_wire::{LiveMessage, is_checkpoint};

use super::fixture::{Encoder, FIRST_SEQUENCE, LiveNetwork};

/// Streams for `seconds`, and returns the encoder and a rival of its first checkpoint.
fn start_stream(network: &mut LiveNetwork, seconds: u64) -> (Encoder, SignedHeader) {
    let rivals = sign_headers(network, FIRST_SEQUENCE..FIRST_SEQUENCE + 5);
    let rival = rivals.into_iter().find(|header| is_checkpoint(header));
    let mut encoder = network.add_encoder(0..5, 0);
    encoder.payload = Payload::new("media");
    network.stream_for(&mut encoder, seconds);
    (encoder, rival.unwrap())
}

fn sign_headers(network: &LiveNetwork, sequences: Range<u64>) -> Vec<SignedHeader> {
    let sequences = sequences.start..=sequences.end - 1;
    let key = create_session_key(&network.identity, 1, sequences.clone());
    let parts = create_stream(&key, sequences, 1);
    parts.into_iter().map(|part| part.header).collect()
}

/// With 65 to 80 relays, the claims of the returned rank all pass an intermediate relay.
pub fn find_rank_outside_home_groups(network: &LiveNetwork) -> usize {
    let get_group = |rank: usize| {
        network
            .get_relay(rank)
            .advertisement()
            .certificate
            .rank_salt
            % 8
    };
    let mut ranks = 5..network.count_relays();
    ranks
        .find(|&rank| (0..5).all(|home| get_group(home) != get_group(rank)))
        .unwrap()
}

/// Shows `headers` to the relay at `rank`, `chunk_length` of them on each connection.
fn show_headers(
    network: &mut LiveNetwork,
    rank: usize,
    headers: &[SignedHeader],
    chunk_length: usize,
) {
    for chunk in headers.chunks(chunk_length) {
        let client = network.connect_client(rank);
        for header in chunk {
            network.send_message(client, LiveMessage::Show(header.clone()));
        }
    }
}

#[test]
fn old_rival_overtakes_a_flood_from_a_thousand_connections() {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rival) = start_stream(&mut network, 40);
    let mut flood = sign_headers(&network, FIRST_SEQUENCE - 7000..FIRST_SEQUENCE);
    // The attacker shows the rival first, where it will be dropped.
    flood[1000] = rival.clone();
    show_headers(&mut network, 11, &flood, 35);
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.count_compromised(), 0);
    show_headers(&mut network, 11, &[rival], 1);
    network.stream_for(&mut encoder, 1);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn rival_behind_a_flood_on_its_own_connection_is_found() {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rival) = start_stream(&mut network, 40);
    let mut flood = sign_headers(&network, FIRST_SEQUENCE - 80..FIRST_SEQUENCE);
    flood[399] = rival;
    show_headers(&mut network, 11, &flood, 200);
    network.stream_for(&mut encoder, 3);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn rival_in_a_flood_passes_the_intermediate_relays() {
    let mut network = LiveNetwork::new(70);
    let (mut encoder, rival) = start_stream(&mut network, 5);
    let rank = find_rank_outside_home_groups(&network);
    let mut flood = sign_headers(&network, FIRST_SEQUENCE - 750..FIRST_SEQUENCE);
    flood.retain(|header| is_checkpoint(header));
    flood.push(rival);
    show_headers(&mut network, rank, &flood, 200);
    network.stream_for(&mut encoder, 7);
    assert_eq!(network.count_compromised(), 70);
}

#[test]
fn replays_do_not_keep_a_home_from_reading_its_archive() {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, _) = start_stream(&mut network, 150);
    network.set_reachability(|from, to| !(1..5).contains(&from) && !(1..5).contains(&to));
    let stored = encoder.parts[25..425].iter();
    let mut flood: Vec<_> = stored.map(|part| part.header.clone()).collect();
    // Unlike a checkpoint, its true header has left the memory of the home.
    flood[300] = sign_headers(&network, FIRST_SEQUENCE..FIRST_SEQUENCE + 1).remove(1);
    show_headers(&mut network, 0, &flood, 200);
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.count_compromised(), 8);
}

#[test]
fn headers_far_ahead_of_the_clock_do_not_evict_a_rival_that_is_slightly_ahead() {
    let mut network = LiveNetwork::new(12);
    network.set_reachability(|from, to| (from == 11) == (to == 11));
    let rival = sign_headers(&network, FIRST_SEQUENCE + 5..FIRST_SEQUENCE + 6);
    let flood = sign_headers(&network, FIRST_SEQUENCE + 1000..FIRST_SEQUENCE + 8000);
    show_headers(&mut network, 11, &[rival, flood].concat(), 200);
    let mut encoder = network.add_encoder([11], 0);
    network.stream_for(&mut encoder, 7);
    assert_eq!(network.count_compromised(), 1);
}

/// Streams for `age_seconds`, then shows a rival of the first checkpoint after `replay_count` connections have
/// shown one old header each. Returns the number of relays that have the proof 10 s later.
fn count_proofs_behind_single_replays(age_seconds: u64, replay_count: u64) -> usize {
    let mut network = LiveNetwork::new(12);
    let (mut encoder, rival) = start_stream(&mut network, age_seconds);
    let mut flood = sign_headers(&network, FIRST_SEQUENCE - 5 * replay_count..FIRST_SEQUENCE);
    flood.retain(|header| is_checkpoint(header));
    flood.push(rival);
    show_headers(&mut network, 11, &flood, 1);
    network.stream_for(&mut encoder, 10);
    network.count_compromised()
}

#[test]
fn current_rival_overtakes_single_replays_from_a_thousand_connections() {
    assert_eq!(count_proofs_behind_single_replays(10, 1000), 12);
}

#[test]
fn old_rival_is_found_in_time_behind_single_replays_from_a_thousand_connections() {
    assert_eq!(count_proofs_behind_single_replays(40, 1000), 12);
}

#[test]
fn forged_headers_from_many_connections_do_not_evict_a_rival() {
    let mut network = LiveNetwork::new(12);
    network.set_reachability(|from, to| (from == 11) == (to == 11));
    let rivals = sign_headers(&network, FIRST_SEQUENCE - 300..FIRST_SEQUENCE - 299);
    show_headers(&mut network, 11, &rivals[1..2], 1);
    let mut flood = Vec::new();
    for mut header in sign_headers(&network, FIRST_SEQUENCE - 200..FIRST_SEQUENCE)
        .into_iter()
        .skip(1)
        .step_by(5)
    {
        for part in 1..200 {
            let mut content = header.record.content().clone();
            content.position.part = part;
            content.previous.as_mut().unwrap().position.part = part - 1;
            header.record = Signed::sign(content, &network.identity);
            flood.push(header.clone());
        }
    }
    show_headers(&mut network, 11, &flood, 3);
    let sequences = FIRST_SEQUENCE - 300..=FIRST_SEQUENCE - 300;
    let key = create_session_key(&network.identity, 1, sequences.clone());
    show_headers(
        &mut network,
        11,
        &[create_stream(&key, sequences, 2).remove(1).header],
        1,
    );
    network.run_for(std::time::Duration::from_secs(1));
    assert_eq!(network.count_compromised(), 1);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_single_replays_from_three_thousand_connections_delay_an_old_rival() {
    assert_eq!(
        count_proofs_behind_single_replays(40, 3000),
        12,
        "known issue"
    );
}
