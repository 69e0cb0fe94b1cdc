//! Clients with wrong wall clocks, through Debian's libfaketime.

use super::record::*;
use super::*;

/// Creates `gust LINE` with a wall clock that is `offset_s` ahead.
fn create_skewed_command(cluster: &Cluster, line: &str, offset_s: i64) -> Command {
    let library = format!(
        "/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1",
        std::env::consts::ARCH
    );
    assert!(Path::new(&library).exists(), "{library} is not installed");
    let mut command = create_command_in(&cluster.path(""), &split_arguments(line));
    command
        .env("LD_PRELOAD", library)
        .env("FAKETIME", format!("{offset_s:+}"))
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    command
}

/// Lets `machine` delegate offline above its highest serial whatever its clock, as 0.5.0 does.
fn allow_high_serials(cluster: &Cluster, machine: &str) {
    let directory = gust_net::client::get_channel_directory(
        &cluster.path(machine).join("gust"),
        cluster.channel.parse().unwrap(),
    );
    std::fs::copy(
        directory.join("serial.toml"),
        directory.join("confirmed-floor.toml"),
    )
    .unwrap();
}

fn start_skewed_viewer(cluster: &Cluster, name: &str, options: &str, offset_s: i64) -> ChildGuard {
    let files = format!("--network network.toml --output {name}.out --events {name}.jsonl");
    let line = format!("watch {} {files} {options}", cluster.channel);
    let mut command = create_skewed_command(cluster, &line, offset_s);
    ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
}

/// Reads a record and converts its wall-clock readings to the true clock. Until a freshness proof
/// arrives, `lag_ms` is such a reading.
fn read_skewed_record(cluster: &Cluster, name: &str, offset_s: i64) -> ViewerRecord {
    let mut record = ViewerRecord::read(cluster, name);
    let mut has_proof = false;
    for event in &mut record.events {
        has_proof |= event["state"] == "live";
        if event["event"] == "play" && !has_proof && offset_s < 0 {
            event["lag_ms"] = (get_number(event, "lag_ms") as i64 - offset_s * 1000).into();
        }
        event["time_ms"] = (get_number(event, "time_ms") as i64 - offset_s * 1000).into();
    }
    record
}

#[test]
#[ignore = "needs gust-lab and libfaketime"]
fn with_a_wrong_clock_an_honest_feed_is_live_and_a_delayed_feed_never_is() {
    let cluster = Cluster::start(8, 4);
    let _relay = replace_with_malicious_relay(&cluster, 0, "delay");
    let pin = pin_to_relay(&cluster, 0);
    let viewers = [-30, -6, 0, 30].map(|offset_s| {
        let processes = [("honest", ""), ("delayed", &pin)].map(|(path, options)| {
            start_skewed_viewer(&cluster, &format!("{path}{offset_s}"), options, offset_s)
        });
        (offset_s, processes)
    });
    let mut broadcast = Broadcast::start(&cluster, "publisher", IDENTITY, 25);
    broadcast.check_saved(&cluster, &cluster.channel);
    for (offset_s, [mut honest, mut delayed]) in viewers {
        terminate_viewer(&mut delayed.0);
        wait_until("viewer exit", TIMEOUT, || {
            honest.0.try_wait().unwrap().is_some()
        });
        read_skewed_record(&cluster, &format!("honest{offset_s}"), offset_s)
            .check_safety(&[&broadcast])
            .check_always_live()
            .check_output(&broadcast.input);
        let record = read_skewed_record(&cluster, &format!("delayed{offset_s}"), offset_s);
        let states = record.check_safety(&[&broadcast]).list_states();
        assert!(
            states.contains(&"stalled") && !states.contains(&"live"),
            "{states:?}"
        );
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_revocation_from_a_wrong_clock_kills_the_live_key_and_no_later_key() {
    for offset_s in [-3600, 86_400] {
        let cluster = Cluster::start(6, 3);
        delegate_key(&cluster, "leaked.key");
        let mut leaked = Broadcast::start(&cluster, "leaked", "--session-key leaked.key", 20);
        leaked.process.wait_for_events("saved", 1);
        let line = format!("key revoke {IDENTITY} --network network.toml");
        let mut command = create_skewed_command(&cluster, &line, offset_s);
        command.env("XDG_STATE_HOME", cluster.path("revoker-state"));
        assert_success(command.output().unwrap());
        assert_eq!(leaked.process.wait_for_exit(), Some(1));
        // The floor covers the clock tolerance, and no more.
        let line = format!("status {} --network network.toml --json", cluster.channel);
        let status = assert_success(cluster.run(&split_arguments(&line)));
        let floor = get_number(&serde_json::from_str(&status).unwrap(), "revocation_floor");
        assert!(floor <= std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 60_000);
        let line = format!("key delegate {IDENTITY} --network network.toml --output new.key");
        assert_success(cluster.run(&split_arguments(&line)));
        let mut restored = Broadcast::start(&cluster, "restored", "--session-key new.key", 2);
        restored.spooled_sequences =
            &leaked.read_sequences("published") - &leaked.read_sequences("saved");
        restored.check_saved(&cluster, &cluster.channel);
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_key_from_a_fast_clock_is_revoked_although_most_bootstrap_relays_are_down() {
    let cluster = Cluster::start(9, 3);
    let line = format!("key delegate {IDENTITY} --valid-for 1h --output leaked.key");
    // The first key raises this machine's serials beyond the tolerance that the first floor covers.
    for offset_s in [3600, 50] {
        assert_success(
            create_skewed_command(&cluster, &line, offset_s)
                .output()
                .unwrap(),
        );
        allow_high_serials(&cluster, "state");
    }
    let mut leaked = Broadcast::start(&cluster, "leaked", "--session-key leaked.key", 20);
    leaked.process.wait_for_events("saved", 1);

    let network = std::fs::read_to_string(cluster.path("network.toml")).unwrap();
    let is_retained = |line: &&str| {
        let mut omitted_relays = cluster.relays[3..].iter();
        !omitted_relays.any(|relay| line.contains(&format!("@{}\"", relay.address)))
    };
    let lines: Vec<_> = network.lines().filter(is_retained).collect();
    std::fs::write(cluster.path("short.toml"), lines.join("\n")).unwrap();
    (0..2).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    let line = format!("key revoke {IDENTITY} --network short.toml");
    let mut command = create_skewed_command(&cluster, &line, 0);
    command.env("XDG_STATE_HOME", cluster.path("revoker-state"));
    assert_failure(command.output().unwrap(), 1, "revoking it too");
    assert_eq!(leaked.process.wait_for_exit(), Some(1));
}

#[test]
#[ignore = "needs libfaketime"]
fn key_commands_on_a_wrong_clock_use_the_time_of_the_network() {
    for offset_s in [-86_400, 86_400] {
        let cluster = Cluster::start(3, 3);
        let run_skewed = |line: String, offset_s, machine| {
            let mut command = create_skewed_command(&cluster, &line, offset_s);
            assert_success(
                command
                    .env("XDG_STATE_HOME", cluster.path(machine))
                    .output()
                    .unwrap(),
            )
        };
        // The first key raises the serials of later offline keys above the default floor.
        let delegate = format!("key delegate {IDENTITY} --output leaked.key");
        run_skewed(delegate.clone(), 3600, "issuer");
        run_skewed(
            format!("{delegate} --network network.toml"),
            offset_s,
            "issuer",
        );
        let mut online = Broadcast::start(&cluster, "online", "--session-key leaked.key", 1);
        assert_eq!(online.process.wait_for_exit(), Some(0));
        allow_high_serials(&cluster, "issuer");
        run_skewed(delegate, 0, "issuer");
        let mut leaked = Broadcast::start(&cluster, "leaked", "--session-key leaked.key", 20);
        leaked.process.wait_for_events("saved", 1);
        run_skewed(
            format!("key revoke {IDENTITY} --network network.toml"),
            offset_s,
            "revoker",
        );
        assert_eq!(leaked.process.wait_for_exit(), Some(1));
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_revocation_on_a_slow_clock_waits_for_the_time_of_paused_relays() {
    let cluster = Cluster::start(3, 3);
    let delegate = format!("key delegate {IDENTITY} --output leaked.key");
    assert_success(cluster.run(&split_arguments(&delegate)));
    let revoke = format!("key revoke {IDENTITY} --network network.toml");
    let mut command = create_skewed_command(&cluster, &revoke, -3600);
    command.env("XDG_STATE_HOME", cluster.path("revoker"));
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    let revocation = std::thread::spawn(move || command.output().unwrap());
    std::thread::sleep(std::time::Duration::from_millis(2500));
    (0..3).for_each(|index| cluster.signal_relay(index, Signal::CONT));
    assert_success(revocation.join().unwrap());
    let mut leaked = Broadcast::start(&cluster, "leaked", "--session-key leaked.key", 2);
    assert_eq!(leaked.process.wait_for_exit(), Some(1));
    assert!(leaked.process.read_stderr().contains("revoked"));
}
