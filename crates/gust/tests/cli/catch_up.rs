//! A relay that missed a revocation serves nothing from the revoked key.

use std::fs;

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
        .wait_for_events("play", 10);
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
