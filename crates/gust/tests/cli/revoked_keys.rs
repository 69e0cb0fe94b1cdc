//! Revocations that a command has to apply although no playing viewer receives them.

use std::fs;
use std::time::{Duration, Instant};

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{ChannelId, ControlRecord, NetworkId, Revocation, Signed};
use gust_net::client::RevocationCache;
use gust_viewer::fetch::RecordingWriter;

use crate::harness::*;

#[tokio::test]
async fn offline_verify_applies_a_revocation_that_was_stored_on_any_network() {
    let (directory, identity) = (tempfile::tempdir().unwrap(), derive_key("identity", 0));
    let channel = ChannelId::from(identity.public_key());
    let mut writer = RecordingWriter::new(Vec::new()).unwrap();
    for part in create_stream(&create_session_key(&identity, 2, 100..=101), 100..=101, 0) {
        writer.write_part(&part).unwrap();
    }
    let recording = writer.finish(Vec::new()).unwrap();
    fs::write(directory.path().join("recording"), recording).unwrap();
    let arguments = ["verify", "recording", "--channel", &channel.to_string()];
    let run_verify = || create_command_in(directory.path(), &arguments).output();
    for floor in [2, 3] {
        assert_success(run_verify().unwrap());
        let state_directory = directory.path().join("state/gust");
        let mut cache = RevocationCache::new(&state_directory, NetworkId([floor as u8; 32]));
        let revocation = Signed::sign(Revocation { channel, floor }, &identity);
        cache.save_record(ControlRecord::Revocation(revocation));
        cache.flush_writes().await;
    }
    assert_failure(run_verify().unwrap(), 3, "is revoked");
}

/// Revokes a key after the end of its show, and returns whether an HLS gateway reported that. Returns `None` if it
/// did not and the revocation took over 8 s, since the gateway exits 10 s after the end.
fn revoke_during_drain() -> Option<bool> {
    let cluster = Cluster::start(3, 3);
    let mut gateway = cluster.spawn_viewer("gateway", &["--hls"]);
    let mut publisher = cluster.spawn_publisher("publisher", &["--synthetic"]);
    gateway.wait_for_events("play", 1);
    let started_at = Instant::now();
    send_signal(publisher.child.id(), Signal::TERM);
    gateway.wait_for_state("ended", TIMEOUT);
    let revoke = [
        "key",
        "revoke",
        "--identity",
        "identity.key",
        "--network",
        "network.toml",
    ];
    assert_success(cluster.run(&revoke));
    let is_in_time = started_at.elapsed() < Duration::from_secs(8);
    publisher.wait_for_exit();
    assert_eq!(gateway.wait_for_exit(), Some(0));
    let has_revocation = !gateway.read_events("revocation").is_empty();
    (has_revocation || is_in_time).then_some(has_revocation)
}

#[test]
fn hls_gateway_receives_a_revocation_while_it_drains() {
    assert_eq!((0..5).find_map(|_| revoke_during_drain()), Some(true));
}
