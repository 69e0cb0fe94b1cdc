//! Partitions that drop packets, on the loopback interface of a private network namespace.
//!
//! Processes of the remote side run with `REMOTE_GROUP_ID`. nftables marks each connection from a
//! process of one side to a relay of the other.

use std::ops::Range;

use rustix::process::Gid;
use rustix::thread::set_thread_gid;

use super::record::*;
use super::*;
use crate::publish::list_sequences;

const REMOTE_GROUP_ID: u32 = 7;
/// Each side has all three domains, so each can save segments.
const REMOTE_RELAYS: Range<usize> = 0..6;
const LOCAL_RELAYS: Range<usize> = 6..12;

/// Runs the current test again in a new network namespace, where it calls `workload`.
fn run_in_namespace(workload: fn(&Cluster)) {
    const MARKER_VARIABLE: &str = "GUST_TEST_IN_NAMESPACE";
    if std::env::var_os(MARKER_VARIABLE).is_some() {
        return workload(&start_two_sided_cluster());
    }
    let output = Command::new("unshare")
        .arg("--net")
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--nocapture", "--exact"])
        .arg(std::thread::current().name().unwrap())
        .env(MARKER_VARIABLE, "1")
        .stderr(Stdio::inherit())
        .output();
    assert!(assert_success(output.unwrap()).contains("1 passed"));
}

fn start_two_sided_cluster() -> Cluster {
    assert_success(
        Command::new("ip")
            .args(["link", "set", "lo", "up"])
            .output()
            .unwrap(),
    );
    let mut cluster = Cluster::start(LOCAL_RELAYS.end, 3);
    run_nft("add table audit; add chain audit crossing");
    run_nft("add chain audit classify { type filter hook output priority 0; }");
    for (group_id, relays) in [(REMOTE_GROUP_ID, LOCAL_RELAYS), (0, REMOTE_RELAYS)] {
        for relay in &cluster.relays[relays] {
            let (_, port) = relay.address.rsplit_once(':').unwrap();
            run_nft(&format!(
                "add rule audit classify meta skgid {group_id} tcp dport {port} ct mark set 1"
            ));
        }
    }
    run_nft("add rule audit classify ct mark 1 jump crossing");
    for index in REMOTE_RELAYS {
        cluster.kill_relay(index);
        run_on_remote_side(|| cluster.restart_relay(index));
        cluster.wait_until_ready(index);
    }
    cluster
}

fn run_nft(command: &str) {
    assert_success(Command::new("nft").arg(command).output().unwrap());
}

fn run_on_remote_side<T>(spawn: impl FnOnce() -> T) -> T {
    run_with_group(REMOTE_GROUP_ID, spawn)
}

fn run_with_group<T>(group_id: u32, spawn: impl FnOnce() -> T) -> T {
    set_thread_gid(Gid::from_raw(group_id)).unwrap();
    let result = spawn();
    set_thread_gid(Gid::ROOT).unwrap();
    result
}

fn start_partition() {
    run_nft("add rule audit crossing drop");
}

fn heal_partition() {
    run_nft("flush chain audit crossing");
}

fn start_remote_viewers(cluster: &Cluster) -> Vec<(String, Process)> {
    run_on_remote_side(|| {
        REMOTE_RELAYS
            .map(|index| start_pinned_viewer(cluster, index))
            .collect()
    })
}

#[test]
#[ignore = "needs root and nftables"]
fn viewers_stall_only_on_the_remote_side_and_lose_nothing() {
    run_in_namespace(|cluster| {
        let mut viewers = start_remote_viewers(cluster);
        viewers.extend(LOCAL_RELAYS.map(|index| start_pinned_viewer(cluster, index)));
        let mut broadcast = Broadcast::start(cluster, "publisher", IDENTITY, 30);
        broadcast.process.wait_for_events("saved", 4);
        start_partition();
        sleep_seconds(15);
        wait_for_every_state(&viewers[REMOTE_RELAYS], "stalled", Duration::ZERO);
        heal_partition();
        wait_for_every_state(&viewers, "live", LIVE_TIMEOUT);
        broadcast.check_saved(cluster, &cluster.channel);
        for (index, (name, viewer)) in viewers.iter_mut().enumerate() {
            assert_eq!(viewer.wait_for_exit(), Some(0));
            let record = ViewerRecord::read(cluster, name);
            record
                .check_safety(&[&broadcast])
                .check_output(&broadcast.input);
            if LOCAL_RELAYS.contains(&index) {
                record.check_always_live();
            }
        }
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_revocation_reaches_the_side_with_the_leaked_key_after_the_partition() {
    run_in_namespace(|cluster| {
        delegate_key(cluster, "leaked.key");
        let mut viewers = start_remote_viewers(cluster);
        let mut leaked = run_on_remote_side(|| {
            Broadcast::start(cluster, "leaked", "--session-key leaked.key", 60)
        });
        wait_for_every_state(&viewers, "live", TIMEOUT);
        start_partition();
        revoke_keys(cluster);
        sleep_seconds(15);
        wait_for_every_state(&viewers, "live", Duration::ZERO);
        heal_partition();
        std::thread::scope(|scope| {
            scope.spawn(|| wait_for_every_state(&viewers, "revoked", SPREAD_TIMEOUT));
            wait_for_every_status(cluster, |status| get_number(status, "revocation_floor") > 0);
        });
        assert_eq!(leaked.process.wait_for_exit(), Some(1));
        for (name, viewer) in &mut viewers {
            terminate_viewer(&mut viewer.child);
            let record = ViewerRecord::read(cluster, name);
            let events = record.check_safety(&[&leaked]).events.iter();
            let mut later_events = events.skip_while(|event| event["event"] != "revocation");
            assert!(later_events.next().is_some(), "{name} logged no revocation");
            assert_eq!(later_events.find(|event| event["event"] == "play"), None);
        }
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn an_unwatched_fork_that_ended_during_the_partition_is_detected() {
    run_in_namespace(|cluster| {
        delegate_key(cluster, "shared.key");
        start_partition();
        sleep_seconds(4);
        let start_broadcast = |name| {
            Broadcast::start(
                cluster,
                name,
                &format!("--session-key shared.key --state-directory {name}"),
                8,
            )
        };
        for mut broadcast in [
            run_on_remote_side(|| start_broadcast("remote")),
            start_broadcast("local"),
        ] {
            // Neither side has most of the registrars.
            assert_eq!(broadcast.process.wait_for_exit(), Some(4));
            assert!(broadcast.process.read_stderr().contains("is saved, but"));
        }
        sleep_seconds(40);
        heal_partition();
        // The branches have 10 s to meet, and the proof has 10 s more to spread.
        std::thread::sleep(SPREAD_TIMEOUT);
        wait_for_every_status(cluster, |status| status["state"] == "compromised");
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_cut_off_encoder_yields_to_its_standby_and_keeps_the_overlap_as_a_recording() {
    run_in_namespace(|cluster| {
        let spawn_encoder = |name: &str| {
            let recording = format!("{name}.gust");
            let arguments = [
                "--synthetic",
                "--state-directory",
                name,
                "--record",
                &recording,
            ];
            cluster.spawn_publisher(name, &arguments)
        };
        let group_id = REMOTE_GROUP_ID + 1;
        let mut primary = run_with_group(group_id, || spawn_encoder("primary"));
        primary.wait_for_events("saved", 3);
        let mut standby = spawn_encoder("standby");
        sleep_seconds(3);
        run_nft("add chain audit outage { type filter hook output priority 1; }");
        run_nft(&format!(
            "add rule audit outage meta skgid {group_id} meta l4proto tcp reject with tcp reset"
        ));
        wait_until("a takeover", 2 * TIMEOUT, || {
            standby.read_events("saved").len() >= 4
        });
        run_nft("flush chain audit outage");
        primary.wait_for_events("abandoned", 4);
        send_signal(standby.child.id(), Signal::TERM);
        assert_eq!(standby.wait_for_exit(), Some(0));
        send_signal(primary.child.id(), Signal::TERM);
        assert_eq!(primary.wait_for_exit(), Some(1));

        assert!(
            primary.read_events("conflict").is_empty()
                && standby.read_events("conflict").is_empty()
        );
        let takeover_sequence = *list_sequences(&standby, "published").first().unwrap();
        let abandoned = list_sequences(&primary, "abandoned");
        assert_eq!(abandoned.first(), Some(&takeover_sequence));
        assert_eq!(
            &list_sequences(&primary, "published") - &list_sequences(&primary, "saved"),
            abandoned
        );
        std::fs::rename(cluster.path("primary.gust"), cluster.path("recording")).unwrap();
        let (last, _) = crate::recordings::read_parts(cluster).pop().unwrap();
        assert_eq!(last.header.position.sequence, takeover_sequence - 1);
        let path = format!(
            "primary/{}/unpublished-{takeover_sequence}-{}.gust",
            cluster.channel.trim_start_matches("did:key:"),
            abandoned.last().unwrap()
        );
        assert_success(cluster.run(&["verify", &path, "--channel", &cluster.channel]));
    });
}

/// Remote homes store the segment in which a partition starts only as far as they received it.
#[test]
#[ignore = "needs root and nftables"]
fn repeated_partitions_lose_no_part_of_the_segments_that_they_interrupt() {
    run_in_namespace(|cluster| {
        let mut viewers = start_remote_viewers(cluster);
        viewers.extend((0..6).map(|index| {
            let name = format!("unpinned-{index}");
            let viewer = run_on_remote_side(|| start_viewer(cluster, &name, ""));
            (name, viewer)
        }));
        // The broadcast outlasts the partitions even if each recovery takes `LIVE_TIMEOUT`.
        let mut broadcast = Broadcast::start(cluster, "publisher", IDENTITY, 80);
        wait_for_every_state(&viewers, "live", TIMEOUT);
        for duration_ms in [7000, 8300, 9600, 16_000] {
            sleep_seconds(4);
            start_partition();
            std::thread::sleep(Duration::from_millis(duration_ms));
            heal_partition();
            wait_for_every_state(&viewers, "live", LIVE_TIMEOUT);
        }
        broadcast.check_saved(cluster, &cluster.channel);
        for (name, viewer) in &mut viewers {
            assert_eq!(viewer.wait_for_exit(), Some(0));
            ViewerRecord::read(cluster, name)
                .check_safety(&[&broadcast])
                .check_output(&broadcast.input);
        }
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn the_change_from_a_thiefs_video_to_the_owners_is_a_gap() {
    run_in_namespace(|cluster| {
        delegate_key(cluster, "leaked.key");
        let viewers = start_remote_viewers(cluster);
        start_partition();
        let options = "--session-key leaked.key --state-directory thief";
        let _thief = run_on_remote_side(|| Broadcast::start(cluster, "thief", options, 120));
        wait_for_every_state(&viewers, "live", TIMEOUT);
        revoke_keys(cluster);
        let owner = Broadcast::start(cluster, "owner", IDENTITY, 120);
        owner.process.wait_for_events("saved", 8);
        heal_partition();
        for (name, _) in &viewers {
            let find_first_play = || ViewerRecord::read(cluster, name).find_first_play(&owner);
            wait_until("the owner's video", TIMEOUT, || find_first_play().is_some());
            let events = &ViewerRecord::read(cluster, name).events[..find_first_play().unwrap()];
            let previous = events
                .iter()
                .rfind(|event| event["event"] == "play" || event["event"] == "gap");
            assert_eq!(previous.unwrap()["event"], "gap", "{name}: {previous:?}");
        }
    });
}
