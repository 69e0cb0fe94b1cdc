//! `gust network status --probe`, and the offenders that a relay names.

use std::collections::BTreeSet;
use std::time::Duration;

use gust_log::ChannelId;
use gust_malicious::Behaviour;
use gust_net::client::{ProbeError, ProbeFinding, ProbeVerdict, probe_relays};
use gust_testnet::{NetworkConfig, TestNetwork, create_channel};
use gust_wire::Admission;

const RELAY_COUNT: usize = 15;

fn start_network(seed: u64) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count: RELAY_COUNT,
        ..NetworkConfig::default()
    };
    TestNetwork::start_with(config, |_| {})
}

/// Returns the verdicts by relay index. `inject_faults` runs during the probe.
fn run_probe(
    network: &mut TestNetwork,
    channel: Option<ChannelId>,
    inject_faults: impl FnOnce(&mut TestNetwork),
) -> Vec<ProbeVerdict> {
    let relays = (0..RELAY_COUNT).map(|index| &network.get_relay_host(index).settings);
    let relays = Vec::from_iter(relays.map(|settings| settings.advertisement.clone()));
    let file = network.get_network().clone();
    let task = network.spawn_task(async move {
        let mut verdicts = probe_relays(&file, channel, &relays).await.unwrap();
        Vec::from_iter((relays.iter()).map(|relay| verdicts.remove(&relay.id()).unwrap()))
    });
    inject_faults(network);
    network.wait_for_task(task)
}

fn check_liars_are_named(seed: u64) {
    let liars = [
        (Behaviour::Alter, ProbeFinding::AlteredVideo),
        (Behaviour::Withhold, ProbeFinding::NoLiveVideo),
        (Behaviour::Drip, ProbeFinding::BelowWeight),
    ];
    let mut network = start_network(seed);
    for (index, (behaviour, _)) in liars.iter().enumerate() {
        network.start_attack(&[index + 4], &[*behaviour]);
    }
    let mut verdicts = run_probe(&mut network, None, |_| {});
    for (verdict, (behaviour, finding)) in verdicts.drain(4..7).zip(liars) {
        let is_named = matches!(&verdict, ProbeVerdict::Failed(set) if set.contains(&finding));
        assert!(is_named, "seed {seed}, {behaviour:?}: {verdict:?}");
    }
    assert_eq!(verdicts, vec![ProbeVerdict::Passed; 12], "seed {seed}");
}

fn check_faults_accuse_nobody(seed: u64) {
    let (mut network, mut rng) = (start_network(seed), fastrand::Rng::with_seed(seed));
    let verdicts = run_probe(&mut network, None, |network| {
        for _ in 0..8 {
            let (indices, kind) = (rng.choose_multiple(0..RELAY_COUNT, 3), rng.u8(..3));
            match kind {
                0 => indices
                    .iter()
                    .for_each(|&index| network.pause_process(index)),
                1 => indices.iter().for_each(|&index| network.crash_relay(index)),
                _ => _ = network.partition_hosts(indices.clone()),
            }
            network.run_for(Duration::from_millis(rng.u64(1000..15_000)));
            match kind {
                0 => indices
                    .iter()
                    .for_each(|&index| network.resume_process(index)),
                1 => indices.iter().for_each(|&index| network.start_relay(index)),
                _ => network.heal_partitions(),
            }
        }
    });
    let is_accused = |verdict: &ProbeVerdict| matches!(verdict, ProbeVerdict::Failed(_));
    assert!(
        !verdicts.iter().any(is_accused),
        "seed {seed}: {verdicts:?}"
    );
    assert!(verdicts.contains(&ProbeVerdict::Passed), "seed {seed}");
}

#[test]
fn probe_names_relays_that_alter_withhold_or_drip() {
    check_liars_are_named(0);
}

#[test]
fn probe_accuses_no_relay_that_pauses_crashes_or_is_cut_off() {
    check_faults_accuse_nobody(0);
}

#[test]
#[ignore = "a sweep"]
fn probe_sweep() {
    for seed in 1..=30 {
        check_liars_are_named(seed);
        check_faults_accuse_nobody(seed);
    }
}

#[test]
fn probe_accuses_nobody_when_its_channel_ends() {
    let (mut network, (identity, channel)) = (start_network(0), create_channel(0));
    let publisher = network.start_publisher(&identity);
    let verdicts = run_probe(&mut network, Some(channel), |network| {
        network.run_for_seconds(9);
        network.kill_process(publisher);
    });
    let labels = BTreeSet::from_iter(verdicts.iter().map(ProbeVerdict::as_label));
    assert_eq!(labels, ["inconclusive", "passed"].into());
}

#[test]
fn probe_accuses_no_relay_that_openly_excludes_its_channel() {
    let (identity, channel) = create_channel(0);
    for probed_channel in [None, Some(channel)] {
        let mut network = start_network(0);
        network.update_relay(5, |host, _| match probed_channel {
            None => host.settings.channel_policy.allowed = Some([channel].into()),
            Some(_) => host.settings.channel_policy.blocked = [channel].into(),
        });
        network.start_relay(5);
        network.start_publisher(&identity);
        network.run_for_seconds(5);
        let mut verdicts = run_probe(&mut network, probed_channel, |_| {});
        assert_eq!(verdicts.remove(5), ProbeVerdict::Inconclusive);
        assert_eq!(verdicts, vec![ProbeVerdict::Passed; RELAY_COUNT - 1]);
    }
}

#[test]
fn probe_of_a_closed_network_needs_a_channel() {
    let mut network = TestNetwork::start(3);
    let mut file = network.get_network().clone();
    file.admission = Admission::Granted;
    let result = network.run_task(async move { probe_relays(&file, None, &[]).await });
    assert!(matches!(result, Err(ProbeError::ChannelRequired)));
}

#[test]
fn relays_name_only_the_peers_that_forge() {
    let (mut network, (identity, channel)) = (start_network(0), create_channel(0));
    let liars = network.get_storage_order(0, channel)[..3].to_vec();
    network.start_attack(&liars, &[Behaviour::Alter]);
    network.start_publisher(&identity);
    run_probe(&mut network, Some(channel), |_| {});
    let offenders = (0..RELAY_COUNT).flat_map(|index| network.get_relay(index).stats().offenders);
    let named = BTreeSet::from_iter(offenders.map(|entry| network.find_relay(entry.relay.id())));
    assert!(!named.is_empty());
    assert!(named.iter().all(|index| liars.contains(&index.unwrap())));
}
