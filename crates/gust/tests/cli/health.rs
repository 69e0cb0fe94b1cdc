//! Problems that only a relay's host can see, on each surface that reports them.

use std::fs;

use crate::harness::{Cluster, Signal, TIMEOUT, wait_until};
use crate::relay::{wait_for_problem, wait_until_healthy};

#[test]
fn unwritable_store_of_broadcast_records_is_reported_until_it_is_repaired() {
    let cluster = Cluster::start(3, 3);
    let path = cluster.relays[0].data_directory.join("broadcasts.redb");
    // Unlike a mode, a link into a missing directory also stops root. The rename leaves no time to recreate the file.
    let link_path = path.with_extension("link");
    std::os::unix::fs::symlink("missing/broadcasts.redb", &link_path).unwrap();
    fs::rename(&link_path, &path).unwrap();
    wait_for_problem(&cluster, 0, "storage_failed", "fail or hang", "200");
    fs::remove_file(&path).unwrap();
    wait_until_healthy(&cluster, 0);
}

#[test]
fn relay_reports_that_four_of_six_are_paused() {
    let cluster = Cluster::start(6, 6);
    let wait_for_links = |text: &str| {
        wait_until(text, TIMEOUT, || {
            cluster.request_admin(0, "/").unwrap().contains(text)
        })
    };
    wait_for_links("<strong>5 of 5</strong>");
    (2..6).for_each(|index| cluster.signal_relay(index, Signal::STOP));
    let text = "most of its neighbours do not answer";
    wait_for_problem(&cluster, 0, "neighbours_silent", text, "200");
    wait_for_links("<strong>1 of 5</strong>");
    (2..6).for_each(|index| cluster.signal_relay(index, Signal::CONT));
    wait_until_healthy(&cluster, 0);
}
