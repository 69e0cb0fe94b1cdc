//! Commands and viewers that have heard only relays which hide a revocation, or have lost it.

use gust_log::fixtures::create_session_key;
use gust_log::{ChannelId, ControlRecord, LeaseDuration, Revocation, Signed};
use gust_net::client::{
    DeliveryError, StatusError, query_leased_relays, query_membership, query_status,
    query_status_once,
};
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{
    Behaviour, NetworkConfig, RelayDisk, START_SECONDS, Spool, TestNetwork, create_channel,
    run_fetch,
};
use gust_viewer::fetch::Bound;
use gust_viewer::{Playback, StallReason, StartAt, StatusDoubt, Viewer, ViewerState};
use gust_wire::ControlMessage;

const COLLUDER_INDEX: usize = 4;

fn get_channel() -> ChannelId {
    create_channel(0).1
}

fn revoke_keys(network: &mut TestNetwork, floor: u64) {
    let (identity, channel) = create_channel(0);
    let record = ControlRecord::Revocation(Signed::sign(Revocation { channel, floor }, &identity));
    let probe = network.connect_probe(0);
    network.send_message(probe, ControlMessage::Submit(record));
    network.run_for_seconds(2);
}

fn start_exported_show(network: &mut TestNetwork) {
    let key = create_session_key(
        &create_channel(0).0,
        1,
        START_SECONDS..=START_SECONDS + 3600,
    );
    let config = PublisherConfig::new(network.get_network().clone(), Credentials::Session(key));
    network.start_publisher_with(config, Spool::default());
    network.run_for_seconds(15);
}

fn start_viewer(network: &mut TestNetwork) -> gust_testnet::Client<Viewer> {
    let mut config = network.configure_viewer();
    config.playback = Playback::Paced;
    let viewer = network.start_client(Viewer::new(config, [1; 32]));
    network.update_client(viewer, |viewer, now| {
        viewer.watch(now, get_channel(), StartAt::Live)
    });
    viewer
}

#[test]
fn status_needs_a_read_quorum_to_call_an_exported_key_live() {
    let mut network = TestNetwork::start(5);
    start_exported_show(&mut network);
    network.partition_hosts(0..4);
    network.run_for_seconds(10);
    let result = network.run_task(query_status(network.configure_viewer(), get_channel()));
    let Err(StatusError::UnconfirmedOffline { status, doubt }) = result else {
        panic!("{result:?}");
    };
    assert!(matches!(doubt, StatusDoubt::ExportedKey(_)), "{doubt:?}");
    assert!(status.quorum.is_err() && status.show.is_none());
}

#[test]
fn a_fetch_of_a_retired_channel_waits_for_relays_that_need_two_seconds() {
    let mut network = TestNetwork::start(5);
    network.start_attack(
        &[COLLUDER_INDEX],
        &[Behaviour::IgnoreControl, Behaviour::DropControl],
    );
    let publisher = network.start_publisher(&create_channel(0).0);
    network.run_for_seconds(6);
    network.wait_until_saved(publisher);
    let sequences = network.get_client(publisher).list_saved_sequences();
    revoke_keys(&mut network, u64::MAX);
    (0..COLLUDER_INDEX).for_each(|index| network.pause_process(index));
    let [from, to] = [sequences[0], sequences[2]].map(Bound::Sequence);
    let fetch = run_fetch(network.configure_viewer(), get_channel(), from, Some(to));
    let fetch = network.spawn_task(fetch);
    network.run_for_seconds(2);
    (0..COLLUDER_INDEX).for_each(|index| network.resume_process(index));
    assert_eq!(network.wait_for_task(fetch).list_parts(), []);
}

#[test]
fn relays_that_lost_their_state_vouch_for_nothing_until_an_intact_one_returns() {
    for floor in [1, 2] {
        let config = NetworkConfig {
            relay_count: 4,
            ..NetworkConfig::default()
        };
        let lease = LeaseDuration::try_from(12).unwrap();
        let mut network =
            TestNetwork::start_with(config, move |settings| settings.network.lease = lease);
        network.run_for_seconds(24);
        revoke_keys(&mut network, floor);
        network.kill_process(3);
        (0..3).for_each(|index| network.replace_disk(index, RelayDisk::default()));
        (0..3).for_each(|index| network.start_relay(index));
        network.run_for_seconds(10);
        start_exported_show(&mut network);
        let viewer = start_viewer(&mut network);
        network.run_for_seconds(20);
        let reason = network.get_client(viewer).stall_reason();
        assert_eq!(reason, Some(StallReason::Unconfirmed));

        let query = query_status_once(
            network.configure_viewer(),
            get_channel(),
            Default::default(),
        );
        assert!(matches!(
            network.run_task(query),
            Err(StatusError::Unconfirmed(DeliveryError::Unsynchronized))
        ));
        let description = network.get_network().clone();
        network.run_task(async move {
            assert!(query_membership(&description).await.is_err());
            assert!(query_leased_relays(&description).await.is_err());
        });

        network.start_relay(3);
        // The viewer's own path to the intact relay stays cut, so the others must announce their recovery.
        let (viewer_zone, intact_zone) = (network.create_zone([viewer]), network.create_zone([3]));
        network.block_path(viewer_zone, intact_zone);
        let expected = (floor == 2).then_some(StallReason::Revoked);
        network.run_for_seconds(30);
        let viewer = network.get_client(viewer);
        assert_eq!(viewer.stall_reason(), expected);
        assert_eq!(viewer.state() == ViewerState::Live, floor == 1);
    }
}
