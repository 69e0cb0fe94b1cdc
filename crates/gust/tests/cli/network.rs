//! A closed network that three operators set up with the documented commands.

use std::path::Path;
use std::process::Output;

use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::harness::*;

const AUTHORITY: &str = "--authority authority.key";
const PUBLISH: &str =
    "publish --network network.toml --identity identity.key --synthetic --duration 2s";

fn run_line(directory: &Path, line: &str) -> Output {
    create_command_in(directory, &line.split(' ').collect::<Vec<_>>())
        .output()
        .unwrap()
}

fn spawn_line(directory: &Path, name: &str, line: &str) -> Process {
    Process::spawn(directory, name, &line.split(' ').collect::<Vec<_>>())
}

fn start_relay(directory: &Path, name: &str, port: &TcpSocket) -> Process {
    let (config, address) = (
        format!("--config {name}/relay.toml"),
        port.local_addr().unwrap(),
    );
    let network = directory.join("network.toml");
    let options = format!(
        "--listen {address} --admin-listen 127.0.0.1:0 --network {}",
        network.display()
    );
    let id = assert_success(run_line(
        directory,
        &format!("relay init {config} {options}"),
    ));
    assert_success(run_line(
        directory,
        &format!(
            "network certify {id} {AUTHORITY} --domain {name} --output {name}/certificate.toml"
        ),
    ));
    let relay = spawn_line(directory, name, &format!("relay run {config}"));
    wait_until("the relay listens", TIMEOUT, || {
        std::net::TcpStream::connect(address).is_ok()
    });
    relay
}

#[test]
fn a_closed_network_carries_granted_channels_and_admits_a_new_relay() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let ports = [(); 4].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    });
    assert_success(run_line(
        directory,
        &format!(
            "network init --bootstrap {}",
            ports[0].local_addr().unwrap()
        ),
    ));
    let _relays =
        [0, 1, 2].map(|index| start_relay(directory, &format!("operator-{index}"), &ports[index]));
    let channel = assert_success(run_line(directory, "key generate --output identity.key"));
    assert_failure(run_line(directory, PUBLISH), 1, "grant");

    assert_success(run_line(
        directory,
        &format!("network grant {channel} {AUTHORITY} --output grant.toml"),
    ));
    assert_success(run_line(
        directory,
        "network submit grant.toml --network network.toml",
    ));
    let _new_relay = start_relay(directory, "operator-3", &ports[3]);
    let only_relay = format!("--only-relay {}", ports[3].local_addr().unwrap());
    let mut viewer = spawn_line(
        directory,
        "viewer",
        &format!("watch {channel} --network network.toml {only_relay}"),
    );
    assert_success(run_line(directory, PUBLISH));
    assert_eq!(viewer.wait_for_exit(), Some(0));
    assert!(!viewer.read_stdout().is_empty());

    let deny = format!("network deny {channel} {AUTHORITY} --network network.toml");
    assert_success(run_line(directory, &deny));
    assert_failure(run_line(directory, PUBLISH), 1, "grant");
    assert_success(run_line(directory, &format!("{deny} --undo")));
    assert_success(run_line(directory, PUBLISH));
}

#[test]
fn commands_never_overwrite_a_key_and_name_a_wrong_file() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    assert_success(run_line(directory, "network init"));
    let key = std::fs::read(directory.join("authority.key")).unwrap();
    let certify = format!("network certify {} --domain a", "ab".repeat(32));
    assert_failure(run_line(directory, "network init"), 1, "already exists");
    assert_failure(
        run_line(
            directory,
            &format!("{certify} {AUTHORITY} --output authority.key"),
        ),
        1,
        "exists",
    );
    assert_failure(
        run_line(
            directory,
            &format!("{certify} --authority network.toml --output a"),
        ),
        1,
        "it is a \"gust-network\" file",
    );
    assert_failure(
        run_line(directory, "cluster up --directory ."),
        1,
        "another network",
    );
    let channel = assert_success(run_line(directory, "key generate --output identity.key"));
    let link = format!(
        "gust://{channel}?authority={}&relay=127.0.0.1:0",
        "ab".repeat(32)
    );
    for command in [
        "watch --output",
        "watch --events",
        "fetch --from 1 --to 2 --output",
    ] {
        assert_failure(
            run_line(directory, &format!("{command} authority.key {link}")),
            1,
            "private key",
        );
    }
    assert_eq!(std::fs::read(directory.join("authority.key")).unwrap(), key);
}

#[test]
fn the_receipts_of_a_denied_relay_stop_counting() {
    let cluster = Cluster::start(6, 6);
    let publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    let relay = publisher.wait_for_events("saved", 1)["receipts"][0]["relay"].take();
    let deny = format!(
        "network deny {} --authority cluster-authority.key --network network.toml",
        relay.as_str().unwrap()
    );
    assert_success(run_line(&cluster.path("."), &deny));
    let first_index = publisher.read_events("saved").len() + 3;
    publisher.wait_for_events("saved", first_index + 12);
    for saved in &publisher.read_events("saved")[first_index..] {
        assert!(
            saved["receipts"]
                .as_array()
                .unwrap()
                .iter()
                .all(|receipt| receipt["relay"] != relay)
        );
    }
}
