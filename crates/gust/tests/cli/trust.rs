//! Which network and which authority a signature counts for.

use std::fs;
use std::time::Duration;

use gust_net::files::TomlFile;
use gust_wire::Network;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::*;
use crate::network::{reserve_port, run_line, spawn_line, start_relay, wait_for_rosters};

#[test]
fn a_viewer_of_two_networks_cannot_mark_a_channel_that_streams_to_both() {
    let (first, mut second) = (Cluster::start(3, 3), Cluster::start(3, 3));
    fs::copy(first.path("identity.key"), second.path("identity.key")).unwrap();
    second.channel.clone_from(&first.channel);
    let delegate =
        "key delegate --identity identity.key --network network.toml --output session.key";
    assert_success(run_line(&second.path(""), delegate));
    let publishers = [
        first.spawn_publisher("publisher", &["--synthetic"]),
        second.spawn_client(
            "publisher",
            &["publish", "--session-key", "session.key", "--synthetic"],
        ),
    ];
    let viewers = [&first, &second].map(|cluster| cluster.spawn_viewer("viewer", &[]));
    viewers
        .iter()
        .for_each(|viewer| viewer.wait_for_state("live", TIMEOUT));

    let networks =
        [&first, &second].map(|cluster| Network::read_file(&cluster.path("network.toml")).unwrap());
    // The first authority of a link decides its network.
    let _bridges = [0, 1].map(|index| {
        let link = format!(
            "gust://{}?authority={}&authority={}&relay={}&relay={}",
            first.channel,
            networks[index].authorities[0],
            networks[1 - index].authorities[0],
            first.relays[0].address,
            second.relays[0].address
        );
        let bridge = first.spawn_client(
            &format!("bridge-{index}"),
            &["watch", &link, "--output", "-"],
        );
        assert_eq!(
            bridge.wait_for_events("rejected", 1)["reason"],
            "wrong_network"
        );
        bridge
    });
    // Longer than the interval at which viewers show their headers to their relays.
    let saved_count = publishers[0].read_events("saved").len();
    publishers[0].wait_for_events("saved", saved_count + 7);
    for (cluster, viewer) in [&first, &second].into_iter().zip(&viewers) {
        assert!(viewer.read_events("conflict").is_empty());
        viewer.wait_for_state("live", Duration::from_secs(10));
        let status = assert_success(cluster.run(&[
            "status",
            &cluster.channel,
            "--network",
            "network.toml",
            "--json",
        ]));
        assert_ne!(
            serde_json::from_str::<Value>(&status).unwrap()["state"],
            "compromised"
        );
    }

    let foreign_key = second.path("session.key");
    let publish = format!(
        "publish --network network.toml --synthetic --session-key {}",
        foreign_key.display()
    );
    assert_failure(run_line(&first.path(""), &publish), 1, "another network");
}

#[test]
fn a_new_authority_key_voids_the_leaked_one_and_keeps_every_revocation() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let run = |line: &str| run_line(directory, line);
    let ports = [(); 4].map(|()| reserve_port());
    assert_success(run(&format!(
        "network init --bootstrap {}",
        ports[0].local_addr().unwrap()
    )));
    let mut relays = Vec::from(
        [0, 1, 2].map(|index| start_relay(directory, &format!("operator-{index}"), &ports[index])),
    );
    wait_for_rosters(&relays);
    let [honest, intruder] = ["honest", "intruder"]
        .map(|name| assert_success(run(&format!("key generate --output {name}.key"))));
    let online = "--network network.toml --authority authority.key";
    assert_success(run(&format!("network grant {honest} {online}")));
    assert_success(run(
        "key revoke --identity honest.key --network network.toml",
    ));
    let get_floor = |options: &str| {
        let output = run(&format!(
            "status {honest} --network network.toml --json{options}"
        ));
        serde_json::from_slice::<Value>(&output.stdout).ok()?["revocation_floor"].as_u64()
    };
    let floor = get_floor("");
    assert!(floor > Some(0));
    // The thief's acts are in no ledger of the owner.
    assert_success(run(&format!(
        "network grant {intruder} {online} --ledger thief.ledger"
    )));
    assert_success(run(&format!(
        "network deny {honest} {online} --ledger thief.ledger"
    )));

    relays.clear();
    assert_success(run(
        "network init --unlisted drop --replace network.toml --directory new",
    ));
    for name in [
        "network.toml",
        "authority.key",
        "authority.ledger",
        "authority.compared",
    ] {
        fs::rename(directory.join("new").join(name), directory.join(name)).unwrap();
    }
    assert_success(run(
        "network reissue --authority authority.key --output reissued",
    ));
    for index in 0..3 {
        let path = directory.join(format!("operator-{index}/certificate.toml"));
        let certificate = gust_log::Signed::<gust_log::RelayCertificate>::read_file(&path).unwrap();
        fs::copy(
            directory.join(format!("reissued/{}.toml", certificate.relay)),
            path,
        )
        .unwrap();
        relays.push(spawn_line(
            directory,
            &format!("again-{index}"),
            &format!("relay run --config operator-{index}/relay.toml"),
        ));
    }
    relays.push(start_relay(directory, "operator-3", &ports[3]));
    wait_for_rosters(&relays);
    let publish = "publish --network network.toml --synthetic --duration 1s --identity";
    assert_success(run(
        "network submit reissued/records.toml --network network.toml",
    ));
    assert_success(run(&format!("{publish} honest.key")));
    assert_failure(run(&format!("{publish} intruder.key")), 1, "grant");
    let new_relay = format!(" --only-relay {}", ports[3].local_addr().unwrap());
    wait_until(
        "the new relay is ready and has the revocation",
        TIMEOUT,
        || get_floor(&new_relay) == floor,
    );
}

#[test]
fn the_authority_schedules_new_tier_sizes() {
    let cluster = Cluster::start(3, 3);
    let command = "network tiers --network network.toml --authority cluster-authority.key --first-size 10 --factor";
    assert_success(run_line(&cluster.path(""), &format!("{command} 8")));
    assert_failure(
        run_line(&cluster.path(""), &format!("{command} 1")),
        2,
        "--factor",
    );
}

#[test]
fn a_revocation_is_found_although_the_first_contacts_lack_it() {
    use gust_net::files::TomlFile;

    use crate::network::{reserve_port, start_relay, wait_for_rosters};

    let cluster = Cluster::start(3, 3);
    assert_success(cluster.run(REVOKE));
    // Certified relays that contact only each other, and a seed that names only them.
    let (directory, ports) = (cluster.path("colluders"), [(); 8].map(|()| reserve_port()));
    let addresses = ports
        .each_ref()
        .map(|port| port.local_addr().unwrap().to_string());
    let mut network = gust_wire::Network::read_file(&cluster.path("network.toml")).unwrap();
    let mut separate = network.clone();
    separate.bootstrap = vec![addresses[0].parse().unwrap()];
    separate
        .write_file(&directory.join("network.toml"))
        .unwrap();
    std::fs::copy(
        cluster.path("cluster-authority.key"),
        directory.join("authority.key"),
    )
    .unwrap();
    let colluders: Vec<_> = (ports.iter().enumerate())
        .map(|(index, port)| start_relay(&directory, &format!("colluder-{index}"), port))
        .collect();
    wait_for_rosters(&colluders);
    let seed = crate::first_contact::serve_responses(move || addresses.join("\n"));
    network.seeds = vec![seed.parse().unwrap()];
    network.write_file(&cluster.path("client.toml")).unwrap();
    let output = cluster.run(&["status", &cluster.channel, "--network", "client.toml"]);
    assert!(assert_success(output).contains("revocation floor"));
}
