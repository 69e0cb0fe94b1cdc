//! The client library against real relays.

use std::time::Duration;

use gust_net::client::{StatusError, Watcher, query_status};
use gust_net::files::TomlFile;
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent};
use gust_wire::Network;

use crate::harness::{Cluster, REVOKE, TIMEOUT, assert_success};
use crate::network::run_line;

fn start_watcher(cluster: &Cluster, start: StartAt) -> Watcher {
    let network = Network::read_file(&cluster.path("network.toml")).unwrap();
    let mut watcher = Watcher::new(ViewerConfig::new(&network)).unwrap();
    watcher.watch(cluster.channel.parse().unwrap(), start);
    watcher
}

async fn wait_for_event(
    watcher: &mut Watcher,
    is_expected: fn(&ViewerEvent) -> bool,
) -> ViewerEvent {
    loop {
        let event = tokio::time::timeout(TIMEOUT, watcher.next_event())
            .await
            .unwrap();
        if is_expected(&event) {
            return event;
        }
    }
}

#[tokio::test]
async fn revocation_overtakes_the_parts_that_a_slow_application_has_yet_to_read() {
    let cluster = Cluster::start(3, 3);
    let delegate =
        "key delegate --identity identity.key --network network.toml --output session.key";
    assert_success(run_line(&cluster.path(""), delegate));
    let publisher = cluster.spawn_client(
        "publisher",
        &["publish", "--session-key", "session.key", "--synthetic"],
    );
    publisher.wait_for_events("saved", 10);
    let mut watcher = start_watcher(&cluster, StartAt::Live);
    let is_play = |event: &ViewerEvent| matches!(event, ViewerEvent::Play(_));
    wait_for_event(&mut watcher, is_play).await;
    watcher.set_paused(true);
    let _ = tokio::time::timeout(
        Duration::from_secs(8),
        wait_for_event(&mut watcher, is_play),
    )
    .await;
    watcher.set_paused(false);
    assert_success(cluster.run(REVOKE));
    // About 40 parts are queued.
    let mut play_count = 0;
    while is_play(
        &wait_for_event(&mut watcher, |event| {
            matches!(event, ViewerEvent::Play(_) | ViewerEvent::Revocation(_))
        })
        .await,
    ) {
        play_count += 1;
        assert!(play_count <= 10, "a revoked key played for over 10 s");
        std::thread::sleep(Duration::from_secs(1));
    }
}

#[tokio::test]
async fn ended_broadcast_of_the_identity_key_has_a_range_after_a_revocation() {
    let cluster = Cluster::start(3, 3);
    let mut publisher = cluster.spawn_publisher("publisher", &["--input", "-"]);
    publisher.feed_stdin(&[0; 30_000], 10_000);
    assert_eq!(publisher.wait_for_exit(), Some(0));
    assert_success(cluster.run(REVOKE));
    let mut watcher = start_watcher(&cluster, StartAt::Live);
    wait_for_event(&mut watcher, |event| {
        *event == ViewerEvent::Stall(gust_viewer::StallReason::Revoked)
    })
    .await;
    assert!(watcher.available_range().unwrap().has_ended);
}

#[tokio::test]
async fn status_query_does_not_say_offline_while_three_domains_are_silent() {
    let cluster = Cluster::start(5, 5);
    (0..3).for_each(|index| cluster.kill_relay(index));
    let network = Network::read_file(&cluster.path("network.toml")).unwrap();
    // An application may run the query as a task.
    let query = query_status(
        ViewerConfig::new(&network),
        cluster.channel.parse().unwrap(),
    );
    let result = tokio::spawn(query).await.unwrap();
    assert!(
        matches!(result, Err(StatusError::UnconfirmedOffline { .. })),
        "{result:?}"
    );
}

#[test]
fn a_raid_notice_that_every_relay_drops_is_an_error() {
    use gust_log::fixtures::{create_session_key, derive_key};

    let cluster = Cluster::start(3, 3);
    let network = Network::read_file(&cluster.path("network.toml")).unwrap();
    // No relay has a head of this channel.
    let key = create_session_key(&derive_key("channel", 0), 1, 1..=1);
    let notice = key.sign_record(gust_log::RaidNotice {
        channel: key.delegation.channel,
        delegation_hash: key.delegation.hash(),
        sequence: 1,
        target: cluster.channel.parse().unwrap(),
    });
    let delivery = gust_net::client::send_raid_notice(&network, notice, Default::default());
    let result = tokio::runtime::Runtime::new().unwrap().block_on(delivery);
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("passed the raid notice on")
    );
}
