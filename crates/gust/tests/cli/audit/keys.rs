//! Revocation, expiry and equivocation.

use super::record::*;
use super::*;

#[test]
fn a_range_that_spans_a_revocation_is_fetchable_and_holds_the_streamers_bytes() {
    let cluster = Cluster::start(6, 3);
    let mut viewer = start_viewer(&cluster, "viewer", "");
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 8);
    broadcast.process.wait_for_events("saved", 2);
    // Revoke in mid-segment.
    let part_count = broadcast.process.read_events("published").len();
    broadcast
        .process
        .wait_for_events("published", part_count + 1);
    revoke_keys(&cluster);
    assert_eq!(broadcast.process.wait_for_exit(), Some(0));
    assert_eq!(viewer.wait_for_exit(), Some(0));
    ViewerRecord::read(&cluster, "viewer").check_safety(&[&broadcast]);
    broadcast.check_saved(&cluster, &cluster.channel);
}

#[test]
fn an_expired_key_ends_the_broadcast_and_leaves_it_verifiable() {
    let cluster = Cluster::start(6, 3);
    let mut viewer = start_viewer(&cluster, "viewer", "");
    run_gust(
        &cluster,
        &format!("key delegate {IDENTITY} --valid-for 8s --output short.key"),
    );
    let mut broadcast = Broadcast::start(&cluster, "publisher", "--session-key short.key", 20);
    assert_eq!(broadcast.process.wait_for_exit(), Some(1));
    assert!(broadcast.process.read_stderr().contains("expired"));
    assert_eq!(viewer.wait_for_exit(), Some(0));
    broadcast.fetch_recording(&cluster, &cluster.channel);
    run_gust(
        &cluster,
        &format!(
            "verify recording.gust --channel {} --output payload",
            cluster.channel
        ),
    );
    ViewerRecord::read(&cluster, "viewer")
        .check_safety(&[&broadcast])
        .check_output(&std::fs::read(cluster.path("payload")).unwrap());
}

#[test]
#[ignore = "needs gust-lab"]
fn an_unwatched_fork_marks_every_relay_and_late_viewers_until_a_revocation() {
    let mut cluster = Cluster::start(12, 4);
    delegate_key(&cluster, "old.key");
    let mut forked = Broadcast::start(&cluster, "forked", "--session-key old.key", 60);
    forked.process.wait_for_events("saved", 2);
    let line = "equivocate --network network.toml --session-key old.key";
    assert!(
        spawn_lab(&cluster, &split_arguments(line))
            .0
            .wait()
            .unwrap()
            .success()
    );
    wait_for_every_status(&cluster, |status| status["state"] == "compromised");
    (0..12).for_each(|index| cluster.kill_relay(index));
    (0..12).for_each(|index| cluster.restart_relay(index));
    (0..12).for_each(|index| cluster.wait_until_ready(index));

    let start_sequence = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let viewers = [("live", ""), ("rewind", "--from -10m")].map(|(name, options)| {
        let viewer = start_viewer(&cluster, name, options);
        viewer.wait_for_state("compromised", SPREAD_TIMEOUT);
        (name, viewer)
    });
    revoke_keys(&cluster);
    assert_eq!(forked.process.wait_for_exit(), Some(1));
    delegate_key(&cluster, "new.key");
    let mut restored = Broadcast::start(&cluster, "restored", "--session-key new.key", 5);
    restored.spooled_sequences =
        &forked.read_sequences("published") - &forked.read_sequences("saved");
    restored.check_saved(&cluster, &cluster.channel);
    for (name, mut viewer) in viewers {
        assert_eq!(viewer.wait_for_exit(), Some(0));
        // The new key vouches for what the same encoder signed before. A live file gets only the
        // sequences since its own start.
        let record = ViewerRecord::read(&cluster, name);
        record.check_safety(&[&restored, &forked]);
        assert!(record.output.ends_with(&restored.input));
        let restored_sequences = restored.read_sequences("published");
        let vouches = restored.process.read_events("vouch");
        for event in record
            .events
            .iter()
            .filter(|event| event["event"] == "play")
        {
            let sequence = get_number(event, "sequence");
            let is_vouched = vouches.iter().any(|vouch| {
                (get_number(vouch, "first_sequence")..=get_number(vouch, "last_sequence"))
                    .contains(&sequence)
            });
            assert!(
                is_vouched || restored_sequences.contains(&sequence),
                "{name} played {event}"
            );
            assert!(
                name == "rewind" || sequence >= start_sequence,
                "{name} played {event}"
            );
        }
    }
}

#[test]
fn a_denied_relay_no_longer_counts_towards_saved() {
    let cluster = Cluster::start(8, 4);
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 18);
    let relay = broadcast.process.wait_for_events("saved", 1)["receipts"][0]["relay"].take();
    let options = "--network network.toml --authority cluster-authority.key";
    run_gust(
        &cluster,
        &format!("network deny {} {options}", relay.as_str().unwrap()),
    );
    std::thread::sleep(SPREAD_TIMEOUT);
    let earlier_count = broadcast.process.read_events("saved").len();
    broadcast.check_saved(&cluster, &cluster.channel);
    let later_events = broadcast
        .process
        .read_events("saved")
        .split_off(earlier_count);
    assert!(!later_events.is_empty());
    for event in later_events {
        let mut receipts = event["receipts"].as_array().unwrap().iter();
        assert!(receipts.all(|receipt| receipt["relay"] != relay), "{event}");
    }
}
