//! A closed network that three operators set up with the documented commands.

use std::path::Path;
use std::process::Output;

use gust_log::{ChannelId, RelayCertificate, Signed, fixtures};
use gust_net::files::TomlFile;
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::harness::*;

const AUTHORITY: &str = "--authority authority.key";
const PUBLISH: &str =
    "publish --network network.toml --identity identity.key --synthetic --duration 2s";

pub fn run_line(directory: &Path, line: &str) -> Output {
    create_command_in(directory, &line.split(' ').collect::<Vec<_>>())
        .output()
        .unwrap()
}

pub fn spawn_line(directory: &Path, name: &str, line: &str) -> Process {
    Process::spawn(directory, name, &line.split(' ').collect::<Vec<_>>())
}

pub fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket
}

pub fn list_ledger(directory: &Path, authority: &str) -> Value {
    let output = run_line(directory, &format!("network list --json {authority}"));
    serde_json::from_str(&assert_success(output)).unwrap()
}

pub fn start_relay(directory: &Path, name: &str, port: &TcpSocket) -> Process {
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

/// Waits until each of `relays` is ready and knows all the others. Until then, a submission finds too
/// few failure domains.
pub fn wait_for_rosters(relays: &[Process]) {
    let expected = format!("\ngust_roster_relays {}\n", relays.len());
    let is_complete = |relay: &Process| {
        let addresses: Value = serde_json::from_slice(&relay.read_stdout()).ok()?;
        let [metrics, readiness] = ["/metrics", "/readyz"]
            .map(|path| request_path(addresses["admin_address"].as_str()?, path).ok());
        Some(metrics?.contains(&expected) && readiness?.contains(" 200 "))
    };
    wait_until("complete rosters", TIMEOUT, || {
        relays.iter().all(|relay| is_complete(relay) == Some(true))
    });
}

#[test]
fn a_closed_network_carries_granted_channels_and_admits_a_new_relay() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let ports = [(); 4].map(|()| reserve_port());
    assert_success(run_line(
        directory,
        &format!(
            "network init --bootstrap {}",
            ports[0].local_addr().unwrap()
        ),
    ));
    let relays =
        [0, 1, 2].map(|index| start_relay(directory, &format!("operator-{index}"), &ports[index]));
    wait_for_rosters(&relays);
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
    let grant = format!("network grant {channel} {AUTHORITY} --network network.toml");
    assert_failure(run_line(directory, &grant), 1, "deny --undo");
    let mistyped = deny.replace(&channel, &"ab".repeat(32));
    assert_failure(run_line(directory, &mistyped), 1, "check the ID");
    assert_success(run_line(directory, &format!("{deny} --undo")));
    assert_success(run_line(directory, PUBLISH));
}

#[test]
fn a_network_with_a_player_gives_links_that_open_in_a_browser() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let output = run_line(directory, "network init --player watch.example.org");
    assert_failure(output, 2, "expected an https://");
    let port = reserve_port();
    let address = port.local_addr().unwrap();
    let init = format!(
        "network init --bootstrap {address},ws://{address} --player https://example.org/a/"
    );
    assert_success(run_line(directory, &init));
    let channel = assert_success(run_line(directory, "key generate --output identity.key"));
    let publisher = spawn_line(directory, "publisher", PUBLISH);
    let expected = format!("Share link: https://example.org/a/#gust://{channel}?");
    wait_until("the link", TIMEOUT, || {
        publisher.read_stderr().contains(&expected)
    });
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
        "gust://{channel}?authority={}&relay=127.0.0.1:1",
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

#[test]
fn one_command_grants_thousands_of_channels_while_a_bootstrap_relay_is_down() {
    const CHANNEL_COUNT: u64 = 3000;
    let cluster = Cluster::start(6, 6);
    cluster.kill_relay(5);
    let channels =
        (0..CHANNEL_COUNT).map(|index| fixtures::derive_key("channel", index).public_key());
    let lines: String = channels
        .map(|key| format!(" {} # a streamer\r\n", ChannelId::from(key)))
        .collect();
    std::fs::write(cluster.path("channels.txt"), format!("\u{feff}{lines}\r\n")).unwrap();
    let (directory, authority) = (cluster.path("."), "--authority cluster-authority.key");
    let grant = format!("network grant --file channels.txt {authority} --network network.toml");
    assert_success(run_line(&directory, &grant));
    let grants = list_ledger(&directory, authority)["grants"].take();
    assert_eq!(grants.as_array().unwrap().len() as u64, CHANNEL_COUNT);

    // The acknowledged relays hold them on disk, and the one that was down catches up.
    let mut cluster = cluster;
    (0..5).for_each(|index| cluster.kill_relay(index));
    (0..6).for_each(|index| cluster.restart_relay(index));
    let expected = format!("\ngust_control_records {}\n", CHANNEL_COUNT + 6);
    wait_until("every relay holds every grant", TIMEOUT, || {
        (0..6).all(|index| {
            cluster
                .request_admin(index, "/metrics")
                .is_ok_and(|text| text.contains(&expected))
        })
    });

    std::fs::write(
        cluster.path("channels.txt"),
        format!("{lines}did:key:oops\n"),
    )
    .unwrap();
    assert_failure(run_line(&directory, &grant), 1, "line 3001");
}

#[test]
fn renewal_and_a_new_authority_key_keep_what_the_ledger_lists() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let run = |line: String| assert_success(run_line(directory, &line));
    run("network init --bootstrap relay.example.org:4100".into());
    let [kept, denied] = ["ab", "cd"].map(|digits| digits.repeat(32));
    let channel = run("key generate --output identity.key".into());
    let first_certificate = format!("network certify {kept} {AUTHORITY} --output first.toml");
    assert_failure(run_line(directory, &first_certificate), 2, "--domain");
    run(format!("{first_certificate} --domain a --weight-mbit 250"));
    run(format!(
        "network certify {kept} {AUTHORITY} --output renewed.toml"
    ));
    run(format!(
        "network certify {denied} {AUTHORITY} --domain b --output other.toml"
    ));
    run(format!(
        "network deny {denied} {AUTHORITY} --output denial.toml"
    ));
    run(format!(
        "network grant {channel} {AUTHORITY} --output grant.toml"
    ));

    run("network init --replace network.toml --directory new --unlisted drop".into());
    let new_authority = "--authority new/authority.key";
    run(format!("network reissue {new_authority} --output reissued"));
    let read_toml = |name: &str| -> toml::Table {
        std::fs::read_to_string(directory.join(name))
            .unwrap()
            .parse()
            .unwrap()
    };
    let (old, new) = (read_toml("network.toml"), read_toml("new/network.toml"));
    assert!(old["id"] == new["id"] && old["bootstrap"] == new["bootstrap"]);
    let read_terms = |name: &str| {
        let certificate = Signed::<RelayCertificate>::read_file(&directory.join(name)).unwrap();
        let RelayCertificate {
            authority,
            domain,
            weight_mbit,
            rank_salt,
            ..
        } = certificate.content().clone();
        (authority.to_string(), (domain, weight_mbit, rank_salt))
    };
    let (signer, terms) = read_terms(&format!("reissued/{kept}.toml"));
    assert_eq!(Some(&*signer), new["authorities"][0].as_str());
    assert_eq!(
        ["first.toml", "renewed.toml"].map(|name| read_terms(name).1),
        [terms.clone(), terms]
    );
    assert!(!directory.join(format!("reissued/{denied}.toml")).exists());
    assert_eq!(
        read_toml("reissued/records.toml")["records"]
            .as_array()
            .unwrap()
            .len(),
        2
    );

    let listing = run(format!("network list {new_authority}"));
    assert!(
        listing.contains(&format!("{kept}  valid"))
            && listing.contains(&format!("{denied}  denied"))
    );
    assert_eq!(
        list_ledger(directory, new_authority)["grants"][0]["id"],
        *channel
    );
}
