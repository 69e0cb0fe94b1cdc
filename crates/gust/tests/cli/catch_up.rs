//! A relay that missed a revocation serves nothing from the revoked key.

use std::fs;

use gust_log::ControlRecord;
use gust_store::{CONTROL_FILE_NAME, ControlStore};

use crate::harness::*;

#[derive(Clone, Copy, PartialEq)]
enum Absence {
    Paused,
    OldDisk,
    EmptyDisk,
    CorruptDisk,
}

fn check_catch_up(absence: Absence) {
    let mut cluster = Cluster::start(5, 5);
    assert_success(cluster.run(&[
        "key",
        "delegate",
        "--identity",
        "identity.key",
        "--valid-for",
        "1h",
        "--output",
        "session.key",
    ]));
    let publisher = cluster.spawn_client(
        "publisher",
        &["publish", "--session-key", "session.key", "--synthetic"],
    );
    let RelayEntry {
        address,
        data_directory,
        ..
    } = cluster.relays[0].clone();
    cluster
        .spawn_viewer("early-viewer", &["--only-relay", &address])
        .wait_for_events("play", 40);
    // The stopped publisher stands for a thief: it never reacts to the revocation.
    send_signal(publisher.child.id(), Signal::STOP);
    match absence {
        Absence::Paused => cluster.signal_relay(0, Signal::STOP),
        _ => cluster.kill_relay(0),
    }
    // Long enough for every neighbour to close its link, so that no flood is left in a socket.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_success(cluster.run(REVOKE));
    match absence {
        Absence::EmptyDisk => fs::remove_dir_all(data_directory).unwrap(),
        Absence::CorruptDisk => fs::write(
            data_directory.join("control.redb"),
            generate_bytes(1, 100_000),
        )
        .unwrap(),
        Absence::Paused | Absence::OldDisk => {}
    }
    if absence != Absence::Paused {
        cluster.restart_relay(0);
        wait_until("the relay listens", TIMEOUT, || {
            std::net::TcpStream::connect(&address).is_ok()
        });
    }
    let viewers = [("live", &[][..]), ("rewind", &["--from", "-1m"])].map(|(name, options)| {
        cluster.spawn_viewer(name, &[&["--only-relay", &address], options].concat())
    });
    cluster.signal_relay(0, Signal::CONT);
    for viewer in viewers {
        viewer.wait_for_events("revocation", 1);
        assert_eq!(viewer.read_events("play").len(), 0);
    }
}

#[test]
fn a_paused_relay_catches_up() {
    check_catch_up(Absence::Paused);
}

#[test]
fn a_relay_with_an_old_disk_catches_up() {
    check_catch_up(Absence::OldDisk);
}

#[test]
fn a_relay_with_an_empty_disk_catches_up() {
    check_catch_up(Absence::EmptyDisk);
}

#[test]
fn a_relay_with_a_corrupt_control_database_catches_up() {
    check_catch_up(Absence::CorruptDisk);
}

#[test]
fn a_revocation_survives_killing_every_relay() {
    let mut cluster = Cluster::start(3, 3);
    assert_success(cluster.run(REVOKE));
    (0..3).for_each(|index| cluster.kill_relay(index));
    (0..3).for_each(|index| cluster.restart_relay(index));
    (0..3).for_each(|index| cluster.wait_until_ready(index));
    let status = assert_success(cluster.run(&[
        "status",
        &cluster.channel,
        "--network",
        "network.toml",
        "--json",
    ]));
    assert_ne!(
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["revocation_floor"]
            .as_u64()
            .unwrap(),
        0
    );
}

/// Reads a copy of a running relay's control store, which a concurrent write can make unreadable.
fn count_stored_leases(relay: &RelayEntry) -> Option<usize> {
    let copy = tempfile::TempDir::new().unwrap();
    let source = relay.data_directory.join(CONTROL_FILE_NAME);
    fs::copy(source, copy.path().join(CONTROL_FILE_NAME)).unwrap();
    let mut records = ControlStore::open(copy.path()).ok()?.load_records().ok()?;
    records.retain(|record| matches!(record, ControlRecord::Lease(_)));
    Some(records.len())
}

#[test]
fn relays_that_lost_their_disks_confirm_no_list_of_shows_until_one_with_the_records_returns() {
    let mut cluster = Cluster::start(5, 5);
    let arguments = ["publish", "--identity", "identity.key", "--input", "-"];
    let mut publisher = cluster.spawn_client("publisher", &arguments);
    publisher.feed_stdin(&generate_bytes(1, 30_000), 10_000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    wait_until("every marker counts five relays", TIMEOUT, || {
        (0..5).all(|index| {
            fs::read_to_string(cluster.path(&format!("relay-{index}/relay.key.marker")))
                .is_ok_and(|text| text.contains("relay_count = 5"))
        })
    });
    let channel = cluster.channel.clone();
    let list_shows = |cluster: &Cluster| {
        cluster.run(&["shows", &channel, "--network", "network.toml", "--json"])
    };
    let expected = assert_success(list_shows(&cluster));
    assert!(expected.contains("first_sequence"));
    // The publisher exits once a majority has the last record, which need not include the disk that is kept.
    wait_until("the last record on relay 4", TIMEOUT, || {
        let relay = &cluster.relays[4].address;
        let line = format!("shows {channel} --network network.toml --json --only-relay {relay}");
        let output = cluster.run(&Vec::from_iter(line.split(' ')));
        String::from_utf8_lossy(&output.stdout).trim() == expected.trim()
    });
    // The other relays recover by their leases, which a relay writes to its disk up to 10 s late.
    wait_until("five leases on the disk of relay 4", TIMEOUT, || {
        count_stored_leases(&cluster.relays[4]) == Some(5)
    });

    (0..5).for_each(|index| cluster.kill_relay(index));
    for index in 0..4 {
        fs::remove_dir_all(&cluster.relays[index].data_directory).unwrap();
        cluster.restart_relay(index);
    }
    wait_until("the relays report their lost state", TIMEOUT, || {
        (0..4).all(|index| {
            (cluster.request_admin(index, "/readyz")).is_ok_and(|text| text.contains("state_lost"))
        })
    });
    assert_failure(list_shows(&cluster), 4, "unconfirmed");
    cluster.restart_relay(4);
    wait_until("a confirmed list", TIMEOUT, || {
        let output = list_shows(&cluster);
        output.status.success() && {
            assert_eq!(assert_success(output), expected);
            true
        }
    });
}
