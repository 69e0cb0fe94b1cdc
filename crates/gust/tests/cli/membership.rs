//! Denials and revocations that must be in force when their command succeeds, and stay so.

use std::fs;
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use gust_log::{ControlRecord, TierShape};
use gust_net::files::TomlFile;
use gust_wire::Network;
use serde_json::Value;

use crate::first_contact::serve_responses;
use crate::harness::*;
use crate::network::{
    list_ledger, reserve_port, run_line, spawn_line, start_relay, wait_for_rosters,
};
use crate::relay::{reload_config, wait_for_log};

const AUTHORITY: &str = "--authority cluster-authority.key";
const NETWORK: &str = "--network network.toml";

fn run_command(cluster: &Cluster, line: &str) -> Output {
    run_line(&cluster.path("."), line)
}

fn count_entries(cluster: &Cluster, authority: &str) -> [usize; 3] {
    let listing = list_ledger(&cluster.path("."), authority);
    ["relays", "grants", "denials"].map(|name| listing[name].as_array().unwrap().len())
}

#[test]
fn a_denial_overrides_a_record_from_a_fast_clock_or_fails() {
    let cluster = Cluster::start(3, 3);
    let channel = &cluster.channel;
    let entry = serde_json::json!({"version": 1, "time_ms": 1_u64 << 42, "action": {"deny": {"channel": channel}}});
    fs::write(cluster.path("fast.ledger"), entry.to_string()).unwrap();
    let deny = format!("network deny {channel} {AUTHORITY} {NETWORK}");
    assert_success(run_command(&cluster, &format!("{deny} --output old.toml")));
    assert_success(run_command(
        &cluster,
        &format!("{deny} --undo --ledger fast.ledger"),
    ));
    assert_failure(
        run_command(&cluster, &format!("network submit old.toml {NETWORK}")),
        1,
        "has no effect",
    );
    assert_success(run_command(&cluster, &deny));
    assert_failure(
        run_command(&cluster, &format!("status {channel} {NETWORK}")),
        1,
        "do not admit",
    );
}

#[test]
fn an_unconfirmed_denial_is_in_the_ledger() {
    let cluster = Cluster::start(2, 2);
    let deny = format!("network deny {} {AUTHORITY} {NETWORK}", cluster.channel);
    assert_failure(run_command(&cluster, &deny), 1, "failure domains");
    assert_eq!(count_entries(&cluster, AUTHORITY)[2], 1);
}

#[test]
fn a_change_of_authority_drops_no_record_that_the_ledger_lacks_unless_told_to() {
    let cluster = Cluster::start(3, 3);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let unrecorded = format!("{AUTHORITY} {NETWORK} --ledger lost.ledger");
    run(format!("network deny {} {unrecorded}", cluster.channel));
    for RelayEntry { id, domain, .. } in &cluster.relays {
        run(format!(
            "network certify {id} {AUTHORITY} --domain {domain} --output {id}.toml"
        ));
    }
    let replace =
        "network init --replace network.toml --ledger cluster-authority.ledger --directory";
    assert_failure(
        run_command(&cluster, &format!("{replace} first")),
        1,
        "hold 1 records",
    );
    run(format!("{replace} first --unlisted keep"));
    assert_eq!(
        count_entries(&cluster, "--authority first/authority.key"),
        [3, 0, 1]
    );

    // These fill several pages.
    let keys = (0..300).map(|index| gust_log::fixtures::derive_key("channel", index).public_key());
    let channels: Vec<_> = keys
        .map(|key| gust_log::ChannelId::from(key).to_string())
        .collect();
    run(format!("network grant {} {unrecorded}", channels.join(" ")));
    run(format!("network deny {} {unrecorded}", channels[0]));
    assert_failure(
        run_command(&cluster, &format!("{replace} keep")),
        1,
        "301 records",
    );
    for (policy, expected) in [("drop", [3, 0, 1]), ("keep", [3, 300, 2])] {
        run(format!("{replace} {policy} --unlisted {policy}"));
        assert_eq!(
            count_entries(&cluster, &format!("--authority {policy}/authority.key")),
            expected
        );
    }
}

#[test]
fn a_revocation_covers_a_fast_clock_and_a_later_key_from_another_machine_works() {
    let cluster = Cluster::start(3, 3);
    let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert_success(cluster.run(REVOKE));
    let status = run_command(
        &cluster,
        &format!("status {} {NETWORK} --json", cluster.channel),
    );
    let status: Value = serde_json::from_str(&assert_success(status)).unwrap();
    assert!(status["revocation_floor"].as_u64() > Some(unix_ms + 59_000));
    fs::remove_dir_all(cluster.path("state")).unwrap();
    assert_success(run_command(
        &cluster,
        &format!("key delegate --identity identity.key {NETWORK} --output new.key"),
    ));
    assert_success(run_command(
        &cluster,
        &format!("publish --session-key new.key {NETWORK} --synthetic --duration 1s"),
    ));
}

#[test]
fn a_relay_joins_when_its_seed_returns() {
    let cluster = Cluster::start(3, 3);
    let (is_available, address) = (
        Arc::new(AtomicBool::new(false)),
        cluster.relays[0].address.clone(),
    );
    let flag = Arc::clone(&is_available);
    let seed = serve_responses(move || address.repeat(flag.load(Ordering::Relaxed).into()));
    let (directory, port) = (cluster.path("newcomer"), reserve_port());
    let mut network = Network::read_file(&cluster.path("network.toml")).unwrap();
    (network.bootstrap, network.seeds) = (Vec::new(), vec![seed.parse().unwrap()]);
    network.write_file(&directory.join("network.toml")).unwrap();
    fs::copy(
        cluster.path("cluster-authority.key"),
        directory.join("authority.key"),
    )
    .unwrap();
    let _relay = start_relay(&directory, "relay", &port);
    is_available.store(true, Ordering::Relaxed);
    wait_until("a roster of four", TIMEOUT, || {
        (cluster.request_admin(0, "/metrics"))
            .is_ok_and(|text| text.contains("\ngust_roster_relays 4\n"))
    });
}

/// Runs `gust key COMMAND` with the state directory `machine`, and returns the serial or floor that it printed last.
fn run_key_command(cluster: &Cluster, machine: &str, command: &str) -> u64 {
    let line = format!("key {command} --identity identity.key");
    let mut command = create_command_in(&cluster.path("."), &line.split(' ').collect::<Vec<_>>());
    let output = command
        .env("XDG_STATE_HOME", cluster.path(machine))
        .output()
        .unwrap();
    let stderr = String::from_utf8(output.stderr.clone()).unwrap();
    assert_success(output);
    let line = stderr
        .lines()
        .rfind(|line| line.contains("serial"))
        .unwrap();
    line.split([' ', ','])
        .find_map(|word| word.parse().ok())
        .unwrap()
}

#[test]
fn keys_and_floors_of_several_machines_keep_their_order_under_a_floor_in_the_future() {
    let cluster = Cluster::start(3, 3);
    let (revoke, delegate) = (
        format!("revoke {NETWORK}"),
        format!("delegate --output key {NETWORK}"),
    );
    let mut previous = 0;
    let mut assert_higher = |machine, command: &str| {
        std::thread::sleep(std::time::Duration::from_millis(500));
        let serial = run_key_command(&cluster, machine, command);
        assert!(serial > previous, "{machine}: {command}");
        previous = serial;
    };
    assert_higher("first", &revoke);
    for machine in ["first", "first", "second"] {
        assert_higher(machine, &delegate);
    }
    assert_higher("first", "delegate --output key");

    // A key from a clock that was an hour ahead.
    let directory = gust_net::client::get_channel_directory(
        &cluster.path("first/gust"),
        cluster.channel.parse().unwrap(),
    );
    let mut file: toml::Table = fs::read_to_string(directory.join("serial.toml"))
        .unwrap()
        .parse()
        .unwrap();
    file["highest_serial"] = (file["highest_serial"].as_integer().unwrap() + 3_600_000).into();
    fs::write(directory.join("serial.toml"), file.to_string()).unwrap();
    for machine in ["first", "first", "third"] {
        assert_higher(machine, &revoke);
        assert_higher("second", &delegate);
    }
    assert_higher("third", &revoke);
    (0..2).for_each(|index| cluster.kill_relay(index));
    assert_higher("fourth", &delegate);
}

#[test]
fn a_corrected_domain_overrides_a_fast_clock_and_is_missed_in_a_restored_ledger() {
    let cluster = Cluster::start(4, 4);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let path = cluster.path("relay-3/certificate.toml");
    let read_certificate =
        || gust_log::Signed::<gust_log::RelayCertificate>::read_file(&path).unwrap();
    let entry = serde_json::json!({"version": 1, "time_ms": 1_u64 << 42, "action": {"certify": read_certificate().content()}});
    fs::write(cluster.path("cluster-authority.ledger"), entry.to_string()).unwrap();
    let deny = format!("network deny {} {AUTHORITY} {NETWORK}", cluster.channel);
    run(deny.clone());
    fs::copy(
        cluster.path("cluster-authority.ledger"),
        cluster.path("backup.ledger"),
    )
    .unwrap();
    run(format!("{deny} --undo"));
    let id = &cluster.relays[3].id;
    run(format!(
        "network certify {id} {AUTHORITY} --domain corrected --output relay-3/certificate.toml"
    ));
    assert!(read_certificate().serial() > Some(1 << 42));
    wait_until("both differences", TIMEOUT, || {
        let output = run_command(
            &cluster,
            "network init --replace network.toml --ledger backup.ledger --directory new",
        );
        let stderr = String::from_utf8(output.stderr).unwrap();
        stderr.contains("\"corrected\"") && stderr.contains("the readmission of")
    });
}

#[test]
fn a_record_query_succeeds_if_every_connection_takes_over_three_seconds() {
    let cluster = Cluster::start(3, 3);
    let mut network = Network::read_file(&cluster.path("network.toml")).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        network.bootstrap = vec![listener.local_addr().unwrap().to_string().parse().unwrap()];
        let address = cluster.relays[0].address.clone();
        tokio::spawn(async move {
            let (mut client, _) = listener.accept().await?;
            tokio::time::sleep(std::time::Duration::from_millis(3500)).await;
            let mut relay = tokio::net::TcpStream::connect(address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut relay).await
        });
        let records = gust_net::client::query_membership(&network).await.unwrap();
        assert!(!records.is_empty());
    });
}

#[test]
fn a_denial_fails_if_a_domain_is_missing_that_no_denial_removed() {
    let cluster = Cluster::start(4, 2);
    for subject in [&cluster.channel, &cluster.relays[3].id] {
        let deny = format!("network deny {subject} {AUTHORITY} {NETWORK}");
        assert_failure(run_command(&cluster, &deny), 1, "failure domains");
    }
}

#[test]
fn a_denial_succeeds_once_each_remaining_domain_holds_it() {
    let cluster = Cluster::start(3, 3);
    for options in ["", " --undo"] {
        for RelayEntry { id, .. } in &cluster.relays[1..] {
            let deny = format!("network deny {id} {AUTHORITY} {NETWORK}{options}");
            assert_success(run_command(&cluster, &deny));
        }
    }
}

#[test]
fn a_change_of_authority_keeps_tier_sizes_and_imports_no_backdated_denial() {
    let cluster = Cluster::start(3, 3);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    // `gust network init` writes the ID, and `gust cluster up` does not.
    let mut network = Network::read_file(&cluster.path("network.toml")).unwrap();
    network.id = Some(network.id());
    network.write_file(&cluster.path("network.toml")).unwrap();
    let thief = format!("{AUTHORITY} {NETWORK} --ledger thief.ledger");
    let victim = run("key generate --output victim.key".into());
    run(format!("network deny {victim} {thief}"));
    for RelayEntry { id, domain, .. } in &cluster.relays {
        run(format!(
            "network certify {id} {AUTHORITY} --domain {domain} --output {id}.toml"
        ));
    }
    run(format!(
        "network tiers --first-size 10 --factor 8 --after 0s {AUTHORITY} {NETWORK}"
    ));
    run(format!(
        "network grant {} {AUTHORITY} {NETWORK}",
        cluster.channel
    ));
    let replace =
        "network init --replace network.toml --ledger cluster-authority.ledger --directory new";
    assert_failure(run_command(&cluster, replace), 1, "hold 1 records");
    run(format!("network tiers --first-size 5 --factor 2 {thief}"));
    assert_failure(
        run_command(&cluster, replace),
        1,
        "first size 5 and factor 2",
    );

    run(format!("{replace} --unlisted drop"));
    run("network reissue --authority new/authority.key --output reissued".into());
    let file: toml::Table = fs::read_to_string(cluster.path("reissued/records.toml"))
        .unwrap()
        .parse()
        .unwrap();
    let records: Vec<ControlRecord> = file["records"].clone().try_into().unwrap();
    let [
        ControlRecord::Grant(_),
        ControlRecord::NetworkAttribute(attribute),
    ] = &records[..]
    else {
        panic!("unexpected records {records:?}");
    };
    assert_eq!(TierShape::from_attribute(attribute), TierShape::new(10, 8));
    run(format!(
        "network reissue {AUTHORITY} --unlisted drop --output renewed"
    ));
    run(format!("network submit renewed/records.toml {NETWORK}"));
}

#[test]
fn the_only_relay_of_a_network_restarts_while_its_seed_fails() {
    let (directory, port) = (tempfile::TempDir::new().unwrap(), reserve_port());
    let (directory, address) = (directory.path(), port.local_addr().unwrap().to_string());
    let is_available = Arc::new(AtomicBool::new(true));
    let flag = Arc::clone(&is_available);
    let seed = serve_responses(move || address.repeat(flag.load(Ordering::Relaxed).into()));
    assert_success(run_line(directory, &format!("network init --seed {seed}")));
    wait_for_rosters(&[start_relay(directory, "relay", &port)]);
    is_available.store(false, Ordering::Relaxed);
    wait_for_rosters(&[spawn_line(
        directory,
        "restarted",
        "relay run --config relay/relay.toml",
    )]);
}

#[test]
fn a_changed_weight_is_missed_in_a_restored_ledger() {
    let cluster = Cluster::start(1, 1);
    let RelayEntry { id, domain, .. } = &cluster.relays[0];
    for options in [
        "--output old.toml --ledger backup.ledger",
        "--output relay-0/certificate.toml --weight-mbit 50",
    ] {
        let certify = format!("network certify {id} {AUTHORITY} --domain {domain} {options}");
        assert_success(run_command(&cluster, &certify));
    }
    wait_until("the difference", TIMEOUT, || {
        let _ = fs::remove_dir_all(cluster.path("new"));
        let replace = "network init --replace network.toml --ledger backup.ledger --directory new";
        let output = run_command(&cluster, replace);
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("50 Mbit/s")
    });
}

#[test]
fn key_commands_say_that_a_channel_is_retired() {
    let cluster = Cluster::start(3, 3);
    assert_success(cluster.run(&[REVOKE, &["--retire-channel"]].concat()));
    let output = cluster.run(REVOKE);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        stderr.contains("is retired") && !stderr.contains("stays valid"),
        "{stderr}"
    );
    let delegate = format!("key delegate --identity identity.key {NETWORK} --output new.key");
    assert_failure(run_command(&cluster, &delegate), 1, "is retired");
}

#[test]
fn a_relay_reports_a_second_process_with_its_key() {
    let cluster = Cluster::start(3, 3);
    let port = reserve_port();
    let options = format!(
        "--listen {} --admin-listen 127.0.0.1:0 --network {}",
        port.local_addr().unwrap(),
        cluster.path("network.toml").display()
    );
    assert_success(run_command(
        &cluster,
        &format!("relay init --config moved/relay.toml {options}"),
    ));
    for name in ["relay.key", "certificate.toml"] {
        fs::copy(
            cluster.path("relay-0").join(name),
            cluster.path("moved").join(name),
        )
        .unwrap();
    }
    let is_reported = || {
        cluster
            .request_admin(0, "/readyz")
            .unwrap()
            .contains("duplicate_key")
    };
    assert!(!is_reported());
    let moved = spawn_line(
        &cluster.path("."),
        "moved",
        "relay run --config moved/relay.toml",
    );
    wait_until("the problem", TIMEOUT, is_reported);
    drop(moved);
    wait_until("the end of the problem", TIMEOUT, || !is_reported());
}

#[test]
fn one_relay_of_a_larger_cluster_is_refused_at_once() {
    let directory = tempfile::TempDir::new().unwrap();
    fs::create_dir(directory.path().join("relay-1")).unwrap();
    let mut cluster = spawn_line(
        directory.path(),
        "cluster",
        "cluster up --relays 1 --domains 1 --directory .",
    );
    assert_eq!(cluster.wait_for_exit(), Some(1));
    assert!(cluster.read_stderr().contains("--relays 2"));
}

#[test]
fn relays_that_cannot_open_their_control_store_say_so_until_they_can() {
    let mut cluster = Cluster::start(2, 2);
    let paths = [0, 1].map(|index| cluster.relays[index].data_directory.join("control.redb"));
    for (index, path) in paths.iter().enumerate() {
        cluster.kill_relay(index);
        fs::remove_file(path).unwrap();
        fs::create_dir(path).unwrap();
        cluster.restart_relay(index);
    }
    (0..2).for_each(|index| cluster.wait_until_listening(index));
    assert_failure(cluster.run(REVOKE), 1, "could not write the record");
    fs::remove_dir(&paths[0]).unwrap();
    wait_until("a healthy store", TIMEOUT, || {
        !cluster
            .request_admin(0, "/readyz")
            .unwrap()
            .contains("storage_failed")
    });
    // No record arrives after this deletion.
    fs::remove_file(&paths[0]).unwrap();
    wait_until("a new file", TIMEOUT, || paths[0].exists());
}

fn restart_relays(cluster: &mut Cluster, network: &Network) {
    network
        .write_file(&cluster.path("relay-network.toml"))
        .unwrap();
    (0..3).for_each(|index| cluster.kill_relay(index));
    (0..3).for_each(|index| cluster.restart_relay(index));
    (0..3).for_each(|index| cluster.wait_until_listening(index));
}

/// Starts three relays that also list the authority `added/authority.key`.
fn start_with_added_authority() -> Cluster {
    let mut cluster = Cluster::start(3, 3);
    assert_success(run_command(&cluster, "network init --directory added"));
    let [old, added] = ["network.toml", "added/network.toml"]
        .map(|name| Network::read_file(&cluster.path(name)).unwrap());
    let extended = Network {
        authorities: [old.authorities[0], added.authorities[0]].into(),
        ..old.clone()
    };
    restart_relays(&mut cluster, &extended);
    cluster
}

#[test]
fn removing_an_authority_restores_the_denials_that_it_had_overwritten() {
    let mut cluster = start_with_added_authority();
    let run = |line: String| run_command(&cluster, &format!("{line} --network relay-network.toml"));
    let channels = ["early", "late"].map(|name| {
        assert_success(run_command(
            &cluster,
            &format!("key generate --output {name}.key"),
        ))
    });
    let [early, late] = &channels;
    assert_success(run(format!("network deny {early} {AUTHORITY}")));
    assert_success(run(format!(
        "network deny {late} {AUTHORITY} --output late.toml"
    )));
    for channel in &channels {
        assert_success(run(format!(
            "network deny {channel} --undo --authority added/authority.key"
        )));
    }
    assert_failure(run("network submit late.toml".into()), 1, "has no effect");

    let network = Network::read_file(&cluster.path("network.toml")).unwrap();
    restart_relays(&mut cluster, &network);
    for channel in &channels {
        let status = run_command(&cluster, &format!("status {channel} {NETWORK}"));
        assert_failure(status, 1, "do not admit");
    }
}

#[test]
fn a_membership_query_skips_the_records_of_an_added_authority() {
    let cluster = start_with_added_authority();
    let grant = format!(
        "network grant {} --authority added/authority.key --network relay-network.toml",
        cluster.channel
    );
    assert_success(run_command(&cluster, &grant));
    let replace = "network init --replace network.toml --directory new --unlisted keep";
    assert_success(run_command(&cluster, replace));
    assert_eq!(
        count_entries(&cluster, "--authority new/authority.key"),
        [3, 0, 0]
    );
}

#[test]
fn a_network_without_an_id_imports_no_backdated_denial() {
    let cluster = Cluster::start(3, 3);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let victim = run("key generate --output victim.key".into());
    run(format!(
        "network deny {victim} {AUTHORITY} {NETWORK} --ledger thief.ledger"
    ));
    for RelayEntry { id, domain, .. } in &cluster.relays {
        run(format!(
            "network certify {id} {AUTHORITY} --domain {domain} --output {id}.toml"
        ));
    }
    let replace =
        "network init --replace network.toml --ledger cluster-authority.ledger --directory new";
    let ledger_bytes = fs::read(cluster.path("cluster-authority.ledger")).unwrap();
    for text in [&victim, "--unlisted keep", "--unlisted drop"] {
        assert_failure(run_command(&cluster, replace), 1, text);
    }
    assert!(!cluster.path("new").exists());
    assert_eq!(
        fs::read(cluster.path("cluster-authority.ledger")).unwrap(),
        ledger_bytes
    );
}

#[test]
fn a_serial_from_a_fast_clock_does_not_raise_later_online_keys() {
    let cluster = Cluster::start(3, 3);
    let directory = gust_net::client::get_channel_directory(
        &cluster.path("first/gust"),
        cluster.channel.parse().unwrap(),
    );
    let serial = run_key_command(&cluster, "first", "delegate --output key");
    let text = fs::read_to_string(directory.join("serial.toml")).unwrap();
    let text = text.replace(&serial.to_string(), &(serial + 7_200_000).to_string());
    fs::write(directory.join("serial.toml"), &text).unwrap();
    let text = text.replace(
        &(serial + 7_200_000).to_string(),
        &(serial + 3_600_000).to_string(),
    );
    fs::write(directory.join("floor.toml"), text).unwrap();
    let later_serial = run_key_command(
        &cluster,
        "first",
        &format!("delegate --output key {NETWORK}"),
    );
    let revoke = format!("revoke {NETWORK}");
    assert!(run_key_command(&cluster, "second", &revoke) > later_serial);
    assert!(run_key_command(&cluster, "first", &revoke) > serial + 7_200_000);

    // Each machine's files now imply nearly the floor that the other signs.
    run_key_command(&cluster, "second", &revoke);
    let serial = run_key_command(
        &cluster,
        "second",
        &format!("delegate --output key {NETWORK}"),
    );
    assert!(run_key_command(&cluster, "first", &revoke) > serial);
}

#[test]
fn a_renewal_from_a_restored_ledger_overrides_no_later_decision() {
    let cluster = Cluster::start(3, 3);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let id = &cluster.relays[0].id;
    let certify = format!("network certify {id} {AUTHORITY} --output certificate.toml --domain");
    let deny = format!("network deny {} {AUTHORITY} {NETWORK}", cluster.channel);
    run(format!("{certify} wrong"));
    run(deny.clone());
    fs::copy(
        cluster.path("cluster-authority.ledger"),
        cluster.path("backup.ledger"),
    )
    .unwrap();
    run(format!("{certify} corrected"));
    run(format!("{deny} --undo"));
    run(format!(
        "network reissue {AUTHORITY} --ledger backup.ledger --unlisted drop --output renewed"
    ));
    let submit = format!("network submit renewed/records.toml {NETWORK}");
    assert_failure(run_command(&cluster, &submit), 1, "has no effect");
    let [corrected, renewed] = ["certificate.toml", &format!("renewed/{id}.toml")].map(|name| {
        gust_log::Signed::<gust_log::RelayCertificate>::read_file(&cluster.path(name)).unwrap()
    });
    assert!(corrected.supersedes(&renewed));

    let restored = format!("{id} {AUTHORITY} --ledger backup.ledger --output");
    run(format!("network deny --undo {restored} readmission.toml"));
    let renew = |name: &str, options: &str| {
        run(format!("network certify {restored} {name}{options}"));
        gust_log::Signed::<gust_log::RelayCertificate>::read_file(&cluster.path(name)).unwrap()
    };
    assert!(corrected.supersedes(&renew("single.toml", "")));
    assert!(corrected.supersedes(&renew("single.toml", " --weight-mbit 7")));
    assert_eq!(renew("certificate.toml", "").domain, corrected.domain);
}

/// Returns a cluster whose `backup.ledger` lacks relay 2 and has an earlier domain of relay 1.
fn start_with_outdated_ledger() -> Cluster {
    let cluster = Cluster::start(3, 3);
    let entries = [0, 1].map(|index| {
        let name = format!("relay-{index}/certificate.toml");
        let mut certificate = read_certificate_file(&cluster, &name).unwrap();
        if index == 1 {
            certificate.domain = "wrong".into();
        }
        serde_json::json!({"version": 1, "time_ms": 1, "action": {"certify": certificate}})
            .to_string()
    });
    fs::write(cluster.path("backup.ledger"), entries.join("\n")).unwrap();
    cluster
}

fn read_certificate_file(cluster: &Cluster, name: &str) -> Option<gust_log::RelayCertificate> {
    let file = gust_log::Signed::<gust_log::RelayCertificate>::read_file(&cluster.path(name));
    Some(file.ok()?.content().clone())
}

fn is_every_relay_renewed(cluster: &Cluster) -> bool {
    cluster.relays.iter().enumerate().all(|(index, relay)| {
        let names = [
            format!("relay-{index}/certificate.toml"),
            format!("renewed/{}.toml", relay.id),
        ];
        let [current, renewed] = names.map(|name| {
            read_certificate_file(cluster, &name)
                .map(|terms| (terms.domain, terms.weight_mbit, terms.rank_salt))
        });
        renewed.is_some() && renewed == current
    })
}

#[test]
fn a_renewal_from_a_restored_ledger_covers_every_relay_or_fails() {
    let cluster = start_with_outdated_ledger();
    let reissue = format!("network reissue {AUTHORITY} --ledger backup.ledger");
    let run = |options: &str| {
        let line = format!("{reissue} {options}");
        let mut command =
            create_command_in(&cluster.path("."), &line.split(' ').collect::<Vec<_>>());
        command
            .env("GUST_NETWORK", "network.toml")
            .output()
            .unwrap()
    };
    assert_failure(run("--output renewed"), 1, "the relays hold 2 records");
    assert_success(run("--output renewed --unlisted keep"));
    assert!(is_every_relay_renewed(&cluster));
    assert_success(run("--output again"));
    (0..3).for_each(|index| cluster.kill_relay(index));
    assert_failure(
        run("--output offline --unlisted keep"),
        1,
        "no relay answered",
    );
    assert_failure(run("--output offline"), 4, "no relay answered");
    assert_success(run("--output trusted --unlisted drop"));
}

#[test]
fn an_offline_renewal_from_a_restored_ledger_is_unconfirmed_until_a_snapshot_completes_it() {
    let cluster = start_with_outdated_ledger();
    let snapshot = format!("network snapshot {NETWORK} --output snapshot.toml");
    assert_success(run_command(&cluster, &snapshot));
    (0..3).for_each(|index| cluster.kill_relay(index));
    let run = |options: &str| {
        let line = format!("network reissue {AUTHORITY} --ledger backup.ledger {options}");
        run_command(&cluster, &line)
    };
    assert_failure(run("--output partial"), 4, "gust network snapshot");
    let name = format!("partial/{}.toml", cluster.relays[0].id);
    assert!(read_certificate_file(&cluster, &name).is_some());

    let text = fs::read_to_string(cluster.path("snapshot.toml")).unwrap();
    for (edited, code, message) in [
        (
            text.replace("weight_mbit = 1", "weight_mbit = 2"),
            3,
            "invalid record",
        ),
        (
            text.replace("taken_at_seconds = 1", "taken_at_seconds = 1 #"),
            1,
            "days old",
        ),
    ] {
        fs::write(cluster.path("edited.toml"), edited).unwrap();
        assert_failure(
            run("--output renewed --snapshot edited.toml"),
            code,
            message,
        );
    }
    let options = "--output renewed --snapshot snapshot.toml";
    assert_failure(run(options), 1, "the relays hold 2 records");
    assert_success(run(&format!("{options} --unlisted keep")));
    assert!(is_every_relay_renewed(&cluster));
}

#[test]
fn a_denial_from_a_snapshot_keeps_its_serial() {
    let cluster = Cluster::start(3, 3);
    fs::write(cluster.path("backup.ledger"), "").unwrap();
    let deny = format!("network deny {AUTHORITY} {NETWORK} {}", cluster.channel);
    let snapshot = format!("network snapshot {NETWORK} --output snapshot.toml");
    let reissue = format!(
        "network reissue {AUTHORITY} --ledger backup.ledger --snapshot snapshot.toml --unlisted keep --output renewed"
    );
    for line in [&deny, &snapshot, &format!("{deny} --undo"), &reissue] {
        assert_success(run_command(&cluster, line));
    }
    let submit = format!("network submit {NETWORK} renewed/records.toml");
    assert_eq!(run_command(&cluster, &submit).status.code(), Some(1));
}

#[test]
fn a_backup_from_the_change_of_authority_is_not_taken_for_a_compared_ledger() {
    let cluster = Cluster::start(3, 3);
    assert_success(run_command(
        &cluster,
        "network init --replace network.toml --directory new --unlisted keep",
    ));
    let backup = fs::read(cluster.path("new/authority.ledger")).unwrap();
    let reissue = "network reissue --authority new/authority.key --output";
    assert_success(run_command(&cluster, &format!("{reissue} first")));
    fs::write(cluster.path("new/authority.ledger"), backup).unwrap();
    let output = run_command(&cluster, &format!("{reissue} second"));
    assert_failure(output, 4, "gust network snapshot");
}

#[test]
fn an_offline_delegation_writes_no_key_beyond_the_default_revocation() {
    let cluster = Cluster::start(3, 3);
    let directory = gust_net::client::get_channel_directory(
        &cluster.path("state/gust"),
        cluster.channel.parse().unwrap(),
    );
    let fast_serial = run_key_command(&cluster, "state", "delegate --output key") + 7_200_000;
    // The second file is what a failed revocation on the fast clock adds.
    for name in ["serial.toml", "floor.toml"] {
        fs::write(
            directory.join(name),
            format!("highest_serial = {fast_serial}"),
        )
        .unwrap();
        let output = run_command(
            &cluster,
            "key delegate --identity identity.key --output later.key",
        );
        assert_failure(output, 1, "ahead of its clock");
        assert!(!cluster.path("later.key").exists());
    }
    let revoke = format!("revoke {NETWORK}");
    let floor = run_key_command(&cluster, "state", &revoke);
    let serial = run_key_command(&cluster, "state", "delegate --output key");
    assert!(serial >= floor && floor > fast_serial);
    assert!(run_key_command(&cluster, "second", &revoke) > serial);
}

/// Writes `serial` to the state files `names` of `machine`, as a clock that was ahead would, and returns their directory.
fn write_serial_files(
    cluster: &Cluster,
    machine: &str,
    names: &[&str],
    serial: u64,
) -> std::path::PathBuf {
    let directory = gust_net::client::get_channel_directory(
        &cluster.path(machine).join("gust"),
        cluster.channel.parse().unwrap(),
    );
    fs::create_dir_all(&directory).unwrap();
    for name in names {
        fs::write(directory.join(name), format!("highest_serial = {serial}")).unwrap();
    }
    directory
}

#[test]
fn an_offline_delegation_follows_a_far_floor_of_another_machine() {
    let cluster = Cluster::start(3, 3);
    let offline = "delegate --output key";
    let fast_serial = run_key_command(&cluster, "first", offline) + 7_200_000;
    write_serial_files(&cluster, "second", &["serial.toml"], fast_serial);
    let revoke = format!("revoke {NETWORK}");
    let floor = run_key_command(&cluster, "second", &revoke);
    let online_serial = run_key_command(&cluster, "first", &format!("{offline} {NETWORK}"));
    let offline_serial = run_key_command(&cluster, "first", offline);
    assert!(fast_serial < floor && floor <= online_serial && online_serial < offline_serial);
    // The refusal of an offline delegation advises deleting this file.
    let directory = write_serial_files(&cluster, "first", &[], 0);
    fs::remove_file(directory.join("serial.toml")).unwrap();
    assert!(run_key_command(&cluster, "first", offline) >= floor);
    assert!(run_key_command(&cluster, "third", &revoke) > offline_serial);
}

#[test]
fn a_revocation_among_blocking_relays_does_not_claim_to_cover_the_head() {
    let mut cluster = Cluster::start(5, 5);
    let serial = run_key_command(&cluster, "fast", "delegate --output key") + 7_200_000;
    let names = ["serial.toml", "confirmed-floor.toml"];
    write_serial_files(&cluster, "fast", &names, serial);
    let fast_serial = run_key_command(&cluster, "fast", "delegate --output key");
    assert_success(run_command(
        &cluster,
        &format!("publish --session-key key {NETWORK} --synthetic --duration 1s"),
    ));
    let block = format!("block = [{:?}]", cluster.channel);
    (0..3).for_each(|index| reload_config(&cluster, index, "block = []", &block));
    (0..3).for_each(|index| wait_for_log(&cluster, index, "reloaded the configuration"));
    (3..5).for_each(|index| cluster.kill_relay(index));
    assert_failure(cluster.run(REVOKE), 1, "may have missed newer keys");
    // Nobody serves a denied channel, so there is no head to check.
    let deny = format!("network deny {} {AUTHORITY} {NETWORK}", cluster.channel);
    assert_success(run_command(&cluster, &deny));
    assert_success(cluster.run(REVOKE));
    assert_success(run_command(&cluster, &format!("{deny} --undo")));
    (3..5).for_each(|index| cluster.restart_relay(index));
    (3..5).for_each(|index| cluster.wait_until_ready(index));
    assert!(run_key_command(&cluster, "state", &format!("revoke {NETWORK}")) > fast_serial);
}

#[test]
fn a_renewal_keeps_a_readmission_that_is_not_yet_submitted() {
    let cluster = Cluster::start(3, 3);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let deny = format!("network deny {} {AUTHORITY}", cluster.channel);
    run(format!("{deny} {NETWORK}"));
    run(format!("{deny} --undo --output readmission.toml"));
    let reissue = format!("network reissue {AUTHORITY} {NETWORK}");
    run(format!("{reissue} --unlisted keep --output kept"));
    assert_eq!(count_entries(&cluster, AUTHORITY)[2], 0);
    run(format!("{reissue} --output renewed"));
    run(format!("network submit kept/records.toml {NETWORK}"));
    run(format!("network submit readmission.toml {NETWORK}"));

    // A denial that follows the readmission is still missed in a backup.
    let [ledger, backup] =
        ["cluster-authority.ledger", "backup.ledger"].map(|name| cluster.path(name));
    fs::copy(ledger, backup).unwrap();
    run(format!("{deny} {NETWORK}"));
    let line = format!("{reissue} --ledger backup.ledger --output restored");
    assert_failure(run_command(&cluster, &line), 1, "the denial of");
}

#[test]
fn a_renewal_from_a_restored_ledger_covers_expired_and_readmitted_relays() {
    let cluster = Cluster::start(5, 5);
    let run = |line: String| assert_success(run_command(&cluster, &line));
    let [expired, readmitted] = [0, 1].map(|index| &cluster.relays[index].id);
    // The backup has a denial and no certificate of relay 1, and lacks the later domain of relay 0.
    let backup = format!("{AUTHORITY} --ledger backup.ledger");
    run(format!(
        "network deny {readmitted} {backup} --output denial.toml"
    ));
    run(format!(
        "network deny --undo {readmitted} {AUTHORITY} {NETWORK}"
    ));
    run(format!(
        "network certify {expired} {backup} --domain earlier --output earlier.toml"
    ));
    run(format!(
        "network certify {expired} {AUTHORITY} --domain later --valid-for 15s --output relay-0/certificate.toml"
    ));
    cluster.signal_relay(0, rustix::process::Signal::HUP);
    wait_until("the expiry", TIMEOUT, || {
        (cluster.request_admin(0, "/readyz"))
            .is_ok_and(|text| text.contains(" 503 ") && text.contains("expired"))
    });
    run(format!(
        "network reissue {backup} {NETWORK} --unlisted keep --output renewed"
    ));
    assert!(read_certificate_file(&cluster, &format!("renewed/{readmitted}.toml")).is_some());
    assert!(is_every_relay_renewed(&cluster));
}
