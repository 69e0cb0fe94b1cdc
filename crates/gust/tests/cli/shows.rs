//! `gust shows` lists what `gust publish` registers.

use gust_log::Statement;
use gust_store::{SegmentStore, StoreOptions};
use gust_swarm::archive::StoredSegment;
use serde_json::{Value, json};

use crate::harness::*;

/// Returns the exit code and the listed shows, which are null while no relay listens.
fn list_shows(cluster: &Cluster) -> (Option<i32>, Value) {
    let output = cluster.run(&[
        "shows",
        &cluster.channel,
        "--network",
        "network.toml",
        "--json",
    ]);
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap_or_default(),
    )
}

fn get_last_sequence(publisher: &Process) -> Value {
    publisher.read_events("published").pop().unwrap()["sequence"].take()
}

#[test]
fn shows_are_listed_through_a_kill_a_restart_and_a_loss_of_the_quorum() {
    let mut cluster = Cluster::start(5, 5);
    assert_eq!(list_shows(&cluster), (Some(0), json!([])));

    let mut killed = cluster.spawn_publisher("killed", &["--input", "-", "--title", "First"]);
    killed.feed_stdin(&[1; 100_000], 1000);
    let first_id = killed.wait_for_events("registered", 1)["show"].take();
    let first_sequence = killed.read_events("published")[0]["sequence"].take();
    let open = json!({"id": first_id, "state": "open", "first_sequence": first_sequence, "last_sequence": null, "title": "First", "revoked": false});
    assert_eq!(list_shows(&cluster), (Some(0), json!([open])));
    send_signal(killed.child.id(), Signal::KILL);
    killed.wait_for_exit();

    let mut restarted = cluster.spawn_publisher("restarted", &["--input", "-"]);
    restarted.feed_stdin(&[2; 1000], 1000);
    assert_eq!(restarted.wait_for_exit(), Some(0));
    let (exit_code, shows) = list_shows(&cluster);
    assert_eq!((exit_code, &shows[1]["id"]), (Some(0), &first_id));
    assert_eq!(
        shows[0]["id"],
        restarted.read_events("registered")[0]["show"]
    );
    assert_eq!([&shows[0]["state"], &shows[1]["state"]], ["closed"; 2]);
    assert_eq!(shows[0]["last_sequence"], get_last_sequence(&restarted));
    assert!(shows[1]["last_sequence"].as_u64() >= get_last_sequence(&killed).as_u64());
    let table =
        assert_success(cluster.run(&["shows", &cluster.channel, "--network", "network.toml"]));
    let row = table.lines().nth(2).unwrap();
    assert!(
        row.starts_with(first_id.as_str().unwrap()) && row.ends_with("First"),
        "{table}"
    );

    (0..5).for_each(|index| cluster.kill_relay(index));
    (0..3).for_each(|index| cluster.restart_relay(index));
    wait_until("a quorum from the disks", TIMEOUT, || {
        let (exit_code, listed) = list_shows(&cluster);
        assert!(exit_code != Some(0) || listed == shows, "{listed}");
        exit_code == Some(0)
    });
    cluster.kill_relay(2);
    assert_eq!(list_shows(&cluster), (Some(4), shows));
}

#[test]
fn publisher_leaves_an_index_of_every_segment_on_the_disk_of_each_home() {
    let cluster = Cluster::start(5, 5);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&[1; 3000], 1000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    let first_sequence = publisher.read_events("published")[0]["sequence"].as_u64();
    let sequences = first_sequence.unwrap()..=get_last_sequence(&publisher).as_u64().unwrap();
    for relay in &cluster.relays {
        // The relay keeps running, so the test opens a copy of its store.
        let has_indexes = || {
            let copy = tempfile::TempDir::new().unwrap();
            std::fs::create_dir(copy.path().join("segments")).unwrap();
            for entry in std::fs::read_dir(
                cluster
                    .path(".")
                    .join(&relay.data_directory)
                    .join("segments"),
            )
            .unwrap()
            {
                let entry = entry.unwrap();
                let _ = std::fs::copy(
                    entry.path(),
                    copy.path().join("segments").join(entry.file_name()),
                );
            }
            let (_, stored) =
                SegmentStore::open(copy.path(), StoreOptions::new(u64::MAX), drop).unwrap();
            let is_indexed = |segment: &StoredSegment| {
                stored.statements.iter().any(|(_, statement)| {
                    matches!(statement, Statement::Index(index) if !index.progress.has_pending())
                        && statement.names_segment(segment.id.link())
                })
            };
            stored
                .segments
                .iter()
                .filter(|segment| is_indexed(segment))
                .count()
                == sequences.clone().count()
        };
        wait_until("an index of each segment", TIMEOUT, has_indexes);
    }
}
