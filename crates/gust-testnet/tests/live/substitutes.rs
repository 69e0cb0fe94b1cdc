//! Forks whose branches reach different relays while homes are unreachable.

use std::time::Duration;

use gust_log::SignedHeader;
use gust_wire::{LiveMessage, Start, SubscriptionMode, is_checkpoint};

use super::checkpoints::{show_header, sign_old_headers};
use super::fixture::{Client, LiveNetwork};

const MEETING_DEADLINE: Duration = Duration::from_secs(10);
/// What remains of it after the longest wait for a checkpoint.
const CHECKPOINT_DEADLINE: Duration = Duration::from_secs(5);

/// Cuts the homes off from the other relays.
fn isolate_homes(network: &mut LiveNetwork) {
    network.set_reachability(|from, to| (from < 5) == (to < 5));
}

/// Ends every outage, and asserts that every relay has the proof by the deadline.
fn assert_proof_after_outage(network: &mut LiveNetwork) {
    network.heal_with_resets();
    network.resume_relays();
    network.run_for(MEETING_DEADLINE);
    assert_eq!(network.count_compromised(), network.count_relays());
}

/// Returns a viewer of the relay at `rank` that has shown `header`.
fn add_holder(network: &mut LiveNetwork, rank: usize, header: &SignedHeader) -> Client {
    let viewer = network.subscribe_client(rank, SubscriptionMode::Control, Start::Keyframe, false);
    network.send_message(viewer, LiveMessage::Show(header.clone()));
    viewer
}

/// Returns the headers of the first 6 s of branch `variant`.
fn sign_branch(network: &mut LiveNetwork, variant: u8) -> Vec<SignedHeader> {
    let mut encoder = network.add_encoder([], variant);
    (0..30)
        .map(|_| encoder.sign_part(network.now()).header)
        .collect()
}

/// Returns the first checkpoint of each of two branches.
fn sign_rivals(network: &mut LiveNetwork) -> [SignedHeader; 2] {
    [0, 1].map(|variant| {
        sign_branch(network, variant)
            .into_iter()
            .find(|header| is_checkpoint(header))
            .unwrap()
    })
}

/// Shows a branch to each of the last two ranks as a partition starts. Returns the number of
/// relays that have the proof at the deadline.
fn count_proofs_in_partition(relay_count: usize, is_reachable: fn(usize, usize) -> bool) -> usize {
    let mut network = LiveNetwork::new(relay_count as u64);
    let rivals = sign_rivals(&mut network);
    network.set_reachability(is_reachable);
    show_header(&mut network, relay_count - 1, &rivals[0]);
    show_header(&mut network, relay_count - 2, &rivals[1]);
    network.run_for(CHECKPOINT_DEADLINE);
    network.count_compromised()
}

#[test]
fn branches_meet_in_a_partition_without_homes() {
    assert_eq!(
        count_proofs_in_partition(12, |from, to| (from < 8) == (to < 8)),
        4
    );
}

#[test]
fn branches_on_a_side_without_witnesses_meet_after_the_partition() {
    let mut network = LiveNetwork::new(64);
    let rivals = sign_rivals(&mut network);
    network.set_reachability(|from, to| (from < 56) == (to < 56));
    show_header(&mut network, 63, &rivals[0]);
    show_header(&mut network, 62, &rivals[1]);
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.count_compromised(), 8);
    assert_proof_after_outage(&mut network);
}

#[test]
fn branches_meet_when_only_the_homes_of_300_relays_are_unreachable() {
    assert_eq!(
        count_proofs_in_partition(300, |from, to| (from < 5) == (to < 5)),
        295
    );
}

#[test]
fn branches_meet_in_half_of_200_relays_without_homes() {
    let is_reachable = |from, to| (from >= 5 && from % 4 >= 2) == (to >= 5 && to % 4 >= 2);
    assert_eq!(count_proofs_in_partition(200, is_reachable), 98);
}

#[test]
fn branches_meet_when_their_relays_reach_disjoint_homes() {
    // Ranks 0 and 1 each answer one claimant and pass nothing on, as malicious homes would.
    let is_reachable = |from: usize, to: usize| {
        matches!((from.min(to), from.max(to)), (5.., _) | (0, 10) | (1, 11))
    };
    assert!(count_proofs_in_partition(12, is_reachable) >= 7);
}

#[test]
fn rival_of_a_checkpoint_from_before_the_outage_is_found_after_it() {
    let mut network = LiveNetwork::new(12);
    let [_, rival] = sign_rivals(&mut network);
    let mut encoder = network.add_encoder(0..5, 0);
    for index in 0..4 {
        network.stream_for(&mut encoder, 5);
        let mut checkpoints = encoder
            .parts
            .iter()
            .filter(|part| is_checkpoint(&part.header));
        show_header(&mut network, 11, &checkpoints.nth(index).unwrap().header);
    }
    isolate_homes(&mut network);
    show_header(&mut network, 10, &rival);
    network.run_for(MEETING_DEADLINE);
    assert_eq!(network.count_compromised(), 7);
    assert_proof_after_outage(&mut network);
}

#[test]
fn offer_is_repeated_after_an_outage() {
    let mut network = LiveNetwork::new(300);
    let [_, rival] = sign_rivals(&mut network);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 6);
    network.run_for(Duration::from_secs(20));
    // Contacts hold the true header too, so the relay is cut off from all of them.
    network.set_reachability(|from, to| (from == 298) == (to == 298));
    show_header(&mut network, 298, &rival);
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.count_compromised(), 0);
    assert_proof_after_outage(&mut network);
}

#[test]
fn branches_meet_whenever_the_outage_starts() {
    for (relay_count, step_ms) in [(12, 10), (100, 250)] {
        for delay_ms in (0..2000).step_by(step_ms) {
            let mut network = LiveNetwork::new(relay_count as u64);
            let rivals = sign_rivals(&mut network);
            show_header(&mut network, relay_count - 1, &rivals[0]);
            network.run_for(Duration::from_millis(delay_ms));
            isolate_homes(&mut network);
            show_header(&mut network, relay_count - 2, &rivals[1]);
            network.run_for(CHECKPOINT_DEADLINE);
            assert_eq!(
                network.count_compromised(),
                relay_count - 5,
                "delay {delay_ms} ms"
            );
            assert_proof_after_outage(&mut network);
        }
    }
}

#[test]
fn end_of_a_short_branch_reaches_the_viewers_of_another_relay_once() {
    for relay_count in [12, 100] {
        let mut network = LiveNetwork::new(relay_count as u64);
        let branch = sign_branch(&mut network, 0);
        let rival = sign_branch(&mut network, 1).remove(2);
        let checkpoint = branch[3..].iter().find(|header| is_checkpoint(header));
        isolate_homes(&mut network);
        let viewer = add_holder(&mut network, relay_count - 1, checkpoint.unwrap());
        show_header(&mut network, relay_count - 2, &rival);
        let expected = LiveMessage::Compare(rival);
        for _ in 0..2 {
            network.run_for(Duration::from_secs(4));
            let messages = network.get_live_messages(viewer);
            assert_eq!(
                messages.filter(|&message| *message == expected).count(),
                1,
                "{relay_count} relays"
            );
        }
    }
}

#[test]
fn branches_meet_when_the_homes_resume_after_a_paused_relay() {
    let mut network = LiveNetwork::new(40);
    let rivals = sign_rivals(&mut network);
    show_header(&mut network, 39, &rivals[0]);
    network.run_for(Duration::from_secs(20));
    network.pause_relays((0..5).chain([39]));
    show_header(&mut network, 38, &rivals[1]);
    network.run_for(Duration::from_secs(40));
    network.resume_process(39);
    network.run_for(MEETING_DEADLINE);
    assert_eq!(network.count_compromised(), 35);
    assert_proof_after_outage(&mut network);
}

#[test]
fn headers_are_not_shared_while_every_home_answers() {
    let mut network = LiveNetwork::new(12);
    let branch = sign_branch(&mut network, 0);
    let viewer = add_holder(&mut network, 11, &branch[0]);
    for header in branch {
        show_header(&mut network, 10, &header);
    }
    network.run_for(MEETING_DEADLINE);
    let mut messages = network.get_live_messages(viewer);
    assert!(!messages.any(|message| matches!(message, LiveMessage::Compare(_))));
}

#[test]
fn flood_during_an_outage_sends_a_viewer_at_most_four_headers_a_second() {
    let mut network = LiveNetwork::new(12);
    isolate_homes(&mut network);
    let mut encoder = network.add_encoder([], 0);
    let headers: Vec<_> = (0..2001)
        .map(|_| encoder.sign_part(network.now()).header)
        .collect();
    let viewer = add_holder(&mut network, 11, &headers[2000]);
    network.run_for(CHECKPOINT_DEADLINE);
    // No header links to another, so each ends a chain.
    for header in headers.into_iter().step_by(2).take(1000) {
        show_header(&mut network, 10, &header);
        network.run_for(Duration::from_millis(10));
    }
    let messages = network.get_live_messages(viewer);
    let count = messages
        .filter(|message| matches!(message, LiveMessage::Compare(_)))
        .count();
    assert!((1..=40).contains(&count), "{count} headers in 10 s");
}

#[test]
fn branches_meet_after_an_outage_of_the_groups_of_the_homes() {
    let mut network = LiveNetwork::new(70);
    let get_group = |rank: usize| {
        network
            .get_relay(rank)
            .advertisement()
            .certificate
            .rank_salt
            % 8
    };
    let (cut_off, side): (Vec<_>, Vec<_>) = (0..70)
        .partition(|&rank| rank < 50 || (0..5).any(|home| get_group(home) == get_group(rank)));
    let rivals = sign_rivals(&mut network);
    network.pause_relays(cut_off);
    network.run_for(CHECKPOINT_DEADLINE);
    show_header(&mut network, side[0], &rivals[0]);
    show_header(&mut network, side[1], &rivals[1]);
    network.run_for(CHECKPOINT_DEADLINE);
    assert_eq!(network.count_compromised(), side.len());
    assert_proof_after_outage(&mut network);
}

#[test]
fn rival_of_a_sequence_that_the_homes_lack_reaches_the_relay_that_holds_it() {
    let mut network = LiveNetwork::new(12);
    let [held, rival] = [0, 1].map(|variant| sign_branch(&mut network, variant).remove(2));
    show_header(&mut network, 11, &held);
    network.run_for(MEETING_DEADLINE);
    show_header(&mut network, 10, &rival);
    network.run_for(CHECKPOINT_DEADLINE);
    assert_eq!(network.count_compromised(), 12);
}

#[test]
fn end_that_only_the_homes_were_shown_meets_its_rival_after_their_outage() {
    let mut network = LiveNetwork::new(12);
    let [end, rival] = [0, 1].map(|variant| sign_branch(&mut network, variant).remove(1));
    let later = sign_branch(&mut network, 1).remove(4);
    show_header(&mut network, 11, &end);
    network.run_for(MEETING_DEADLINE);
    isolate_homes(&mut network);
    show_header(&mut network, 10, &rival);
    show_header(&mut network, 10, &later);
    network.run_for(CHECKPOINT_DEADLINE);
    assert_eq!(network.count_compromised(), 7);
    assert_proof_after_outage(&mut network);
}

#[test]
fn replays_do_not_keep_a_recent_header_from_a_viewer() {
    let mut network = LiveNetwork::new(12);
    let rival = sign_branch(&mut network, 1).remove(2);
    let replays = sign_old_headers(&network);
    let later = sign_branch(&mut network, 0).remove(10);
    isolate_homes(&mut network);
    let viewer = add_holder(&mut network, 11, &later);
    for (index, batch) in replays.chunks(12).take(32).enumerate() {
        if index == 16 {
            show_header(&mut network, 10, &rival);
        }
        batch
            .iter()
            .for_each(|header| show_header(&mut network, 9, header));
        network.run_for(Duration::from_millis(250));
    }
    let expected = LiveMessage::Compare(rival);
    assert!(
        network
            .get_live_messages(viewer)
            .any(|message| *message == expected)
    );
}

#[test]
fn branches_meet_during_a_partition_without_witnesses() {
    let proof_count = count_proofs_in_partition(64, |from, to| (from < 56) == (to < 56));
    assert_eq!(proof_count, 8);
}

#[test]
fn branches_meet_when_two_sides_without_witnesses_join_minutes_later() {
    let mut network = LiveNetwork::new(26);
    let rivals = sign_rivals(&mut network);
    network.pause_relays(0..20);
    network.set_reachability(|from, to| (from < 23) == (to < 23));
    network.run_for(MEETING_DEADLINE);
    show_header(&mut network, 22, &rivals[0]);
    show_header(&mut network, 23, &rivals[1]);
    network.run_for(Duration::from_secs(120));
    assert_eq!(network.count_compromised(), 0);
    network.heal_with_resets();
    network.run_for(3 * MEETING_DEADLINE);
    assert_eq!(network.count_compromised(), 6);
}
