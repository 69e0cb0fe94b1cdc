//! Submission of records and raid notices.

use std::time::Duration;

use gust_log::RaidNotice;
use gust_log::fixtures::{create_relay, create_session_key, derive_key};
use gust_publisher::*;
use gust_wire::*;

use crate::network::{TestNetwork, create_revocation, get_channel, get_identity};
use crate::relay::Behaviour;

fn run_node(network: &mut TestNetwork, node: &mut impl Node, seconds: u64) {
    let deadline = network.now.instant + Duration::from_secs(seconds);
    while let Some(timeout) = node.poll_timeout().filter(|&timeout| timeout < deadline) {
        match network.poll_input(node, timeout) {
            Some(input) => node.handle_input(network.now, input),
            None => node.handle_timeout(network.now),
        }
    }
}

fn run_submitter(network: &mut TestNetwork, seconds: u64) -> Submitter {
    let mut submitter = Submitter::new(
        network.now,
        &network.to_description(),
        create_revocation(5),
        1,
    );
    run_node(network, &mut submitter, seconds);
    submitter
}

#[test]
fn one_reachable_bootstrap_relay_leads_to_three_domains() {
    let mut network = TestNetwork::new(20, 5);
    network.set_behaviour(15..19, Behaviour::Silent);
    assert!(
        run_submitter(&mut network, 2)
            .result()
            .unwrap()
            .unwrap()
            .domain_count
            >= 3
    );
}

#[test]
fn bootstrap_relay_that_returns_receives_a_record_that_only_referred_relays_stored() {
    let mut network = TestNetwork::new(20, 5);
    network.bootstrap_count = 2;
    network.set_behaviour([18], Behaviour::Silent);
    let mut submitter = run_submitter(&mut network, 12);
    assert!(submitter.result().unwrap().is_ok());
    assert!(!submitter.is_finished());
    network.set_behaviour([18], Behaviour::Honest);
    run_node(&mut network, &mut submitter, 9);
    assert!(submitter.is_finished());
}

#[test]
fn three_of_five_bootstrap_relays_suffice_only_after_5_seconds() {
    let mut network = TestNetwork::new(20, 5);
    network.bootstrap_count = 5;
    network.set_behaviour(17..19, Behaviour::Silent);
    let mut submitter = run_submitter(&mut network, 4);
    assert!(!submitter.is_finished());
    run_node(&mut network, &mut submitter, 2);
    assert!(submitter.is_finished());
}

#[test]
fn two_bootstrap_relays_suffice_after_25_seconds_and_one_of_three_never_does() {
    for (dead_indices, is_finished) in [(17..18, true), (17..19, false)] {
        let mut network = TestNetwork::new(20, 5);
        network.bootstrap_count = 3;
        network.set_behaviour(dead_indices, Behaviour::Silent);
        let mut submitter = run_submitter(&mut network, 24);
        assert!(!submitter.is_finished());
        run_node(&mut network, &mut submitter, 2);
        assert_eq!(submitter.is_finished(), is_finished);
    }
}

#[test]
fn submission_waits_for_the_third_domain() {
    let mut network = TestNetwork::new(30, 3);
    let indices: Vec<_> = (0..30)
        .filter(|&index| &**network.relays[index].advertisement.domain() == "d2")
        .collect();
    network.set_behaviour(indices.clone(), Behaviour::Silent);
    let mut submitter = run_submitter(&mut network, 20);
    assert_eq!(
        (submitter.result(), submitter.progress().domain_count),
        (None, 2)
    );
    network.set_behaviour(indices, Behaviour::Honest);
    run_node(&mut network, &mut submitter, 3);
    assert_eq!(submitter.result().unwrap().unwrap().domain_count, 3);
}

#[test]
fn self_certified_domains_do_not_count() {
    let mut network = TestNetwork::new(5, 5);
    for (index, relay) in network.relays.iter_mut().enumerate() {
        relay.advertisement = create_relay(
            &derive_key("forger", 0),
            index as u64,
            &format!("d{index}"),
            100,
        )
        .1;
    }
    assert_eq!(
        run_submitter(&mut network, 5).progress(),
        SubmitProgress::default()
    );
}

#[test]
fn a_small_or_refusing_network_fails_at_once() {
    let mut network = TestNetwork::new(6, 2);
    let progress = SubmitProgress {
        relay_count: 6,
        domain_count: 2,
    };
    assert_eq!(
        run_submitter(&mut network, 1).result(),
        Some(Err(SubmitError::TooFewDomains(progress)))
    );
    let mut network = TestNetwork::new(20, 5);
    network.set_behaviour(0..20, Behaviour::NotAdmitting);
    assert_eq!(
        run_submitter(&mut network, 1).result(),
        Some(Err(SubmitError::Refused(SubmitRefusal::NotAdmitted)))
    );
}

fn run_raid_sender(network: &mut TestNetwork, seconds: u64) -> RaidSender {
    let key = create_session_key(&get_identity(), 1, 1..=1);
    let notice = key.sign_record(RaidNotice {
        channel: get_channel(),
        delegation_hash: key.delegation.hash(),
        sequence: 1,
        target: derive_key("target", 0).public_key().into(),
    });
    let mut sender = RaidSender::new(network.now, &network.to_description(), notice, 1);
    run_node(network, &mut sender, seconds);
    sender
}

#[test]
fn a_raid_notice_reaches_the_homes_that_answer() {
    let mut network = TestNetwork::new(20, 5);
    network.set_behaviour([0], Behaviour::Silent);
    let sender = run_raid_sender(&mut network, 5);
    assert_eq!((sender.is_finished(), sender.delivered_count()), (true, 9));
}

#[test]
fn a_raid_notice_passes_the_relays_that_block_the_channel() {
    let mut network = TestNetwork::new(14, 5);
    network.set_behaviour(0..11, Behaviour::NotAdmitting);
    let sender = run_raid_sender(&mut network, 5);
    assert_eq!((sender.is_finished(), sender.delivered_count()), (true, 3));
}

#[test]
fn a_raid_notice_and_a_revocation_reach_the_last_three_of_thirty_relays() {
    let sender = run_raid_sender(&mut TestNetwork::with_three_survivors(), 3);
    assert_eq!(sender.delivered_count(), 3);
    let submitter = run_submitter(&mut TestNetwork::with_three_survivors(), 2);
    assert_eq!(submitter.progress().domain_count, 3);
}

#[test]
fn the_clock_is_checked_against_the_last_three_of_thirty_relays() {
    for seed in 0..10 {
        let mut network = TestNetwork::with_three_survivors();
        let mut query =
            ClockQuery::new(network.now, &network.to_description(), get_channel(), seed);
        run_node(&mut network, &mut query, 1);
        assert_eq!(query.find_unix_ms(network.now), Some(network.now.unix_ms));
    }
}

#[test]
fn bootstrap_relay_that_is_listed_twice_counts_once() {
    for (behaviour, is_finished) in [(Behaviour::Honest, true), (Behaviour::Silent, false)] {
        let mut network = TestNetwork::new(20, 5);
        network.set_behaviour([18], behaviour);
        let mut description = network.to_description();
        description.bootstrap = [0, 0, 1]
            .map(|index| description.bootstrap[index].clone())
            .into();
        let mut submitter = Submitter::new(network.now, &description, create_revocation(5), 1);
        run_node(&mut network, &mut submitter, 28);
        assert_eq!(submitter.is_finished(), is_finished);
    }
}

#[test]
fn too_few_domains_are_reported_at_once_although_a_relay_is_listed_twice() {
    let mut network = TestNetwork::new(4, 2);
    let mut description = network.to_description();
    description.bootstrap = [0, 0, 1]
        .map(|index| description.bootstrap[index].clone())
        .into();
    let mut submitter = Submitter::new(network.now, &description, create_revocation(5), 1);
    run_node(&mut network, &mut submitter, 3);
    let progress = SubmitProgress {
        relay_count: 4,
        domain_count: 2,
    };
    let expected = Err(SubmitError::TooFewDomains(progress));
    assert_eq!(submitter.result(), Some(expected));
}

#[test]
fn acknowledgements_of_denied_relays_do_not_count() {
    let mut network = TestNetwork::new(6, 6);
    network.bootstrap_count = 6;
    network.set_behaviour(0..3, Behaviour::Denied);
    network.set_behaviour(3..6, Behaviour::Silent);
    let mut submitter = run_submitter(&mut network, 30);
    assert_eq!(submitter.result(), None);
    network.set_behaviour(3..6, Behaviour::Honest);
    run_node(&mut network, &mut submitter, 20);
    assert_eq!(submitter.result().unwrap().unwrap().relay_count, 3);
}

#[test]
fn fast_colluders_do_not_end_a_submission_before_a_slow_bootstrap_relay_answers() {
    let mut network = TestNetwork::new(20, 20);
    network.bootstrap_count = 13;
    network.set_behaviour(8..20, Behaviour::Lure);
    network.relays[7].delay = Duration::from_millis(500);
    let submitter = run_submitter(&mut network, 10);
    assert!(submitter.is_finished() && submitter.progress().relay_count >= 13);
}

#[test]
fn a_fifth_of_a_long_bootstrap_list_does_not_confirm_a_revocation_while_the_others_are_silent() {
    let mut network = TestNetwork::new(25, 25);
    network.bootstrap_count = 25;
    network.set_behaviour(0..20, Behaviour::Silent);
    network.set_behaviour(20..25, Behaviour::Lure);
    let mut submitter = run_submitter(&mut network, 12);
    assert!(submitter.result().unwrap().is_ok() && !submitter.is_finished());
    network.set_behaviour(5..20, Behaviour::Honest);
    run_node(&mut network, &mut submitter, 12);
    assert!(submitter.is_finished() && submitter.progress().relay_count > 5);
}

#[test]
fn a_roster_entry_of_an_added_authority_does_not_fail_a_submission() {
    let mut network = TestNetwork::new(8, 8);
    network.relays[0].advertisement = create_relay(&derive_key("added", 0), 99, "new", 100).1;
    assert!(run_submitter(&mut network, 2).result().unwrap().is_ok());
}

#[test]
fn acknowledgements_of_expired_relays_do_not_count() {
    let mut network = TestNetwork::new(3, 3);
    let (authority, key) = (derive_key("authority", 0), derive_key("relay", 0));
    let relay = (network.relays.iter_mut())
        .find(|relay| relay.advertisement.id() == key.public_key().into())
        .unwrap();
    let mut content = relay.advertisement.content().clone();
    let mut certificate = content.certificate.content().clone();
    certificate.expires_at_seconds = 1;
    content.certificate = certificate.sign(&authority, 1);
    relay.advertisement = gust_log::Signed::sign(content, &key);
    assert_eq!(run_submitter(&mut network, 5).progress().domain_count, 2);
}
