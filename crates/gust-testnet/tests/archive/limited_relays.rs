//! Relays without storage, and relays whose traffic quota is spent.

use std::time::Duration;

use gust_log::{AdvertisedLimits, HOME_COUNT, Signed};
use gust_testnet::{Client, Streamer, TestNetwork, create_channel, run_fetch, run_watch};
use gust_viewer::StartAt;
use gust_viewer::fetch::Bound;

/// Reconfigures a running relay to have no storage, and the live capacity `bandwidth_mbit`.
pub fn remove_storage(network: &mut TestNetwork, index: usize, bandwidth_mbit: u32) {
    network.update_relay(index, |host, now| {
        let settings = &mut host.settings;
        let limits = AdvertisedLimits {
            capacity_mbit: bandwidth_mbit,
            has_storage: false,
        };
        let fields = gust_wire::describe_build().with_field(&limits);
        settings.advertisement = Signed::sign_with_fields(
            settings.advertisement.content().clone(),
            fields,
            &settings.key,
        );
        settings.bandwidth_mbit = bandwidth_mbit;
        let settings = settings.clone();
        host.get_relay_mut().unwrap().apply_settings(now, settings);
    });
}

fn count_stored(network: &TestNetwork, index: usize) -> u64 {
    let stats = network.get_relay(index).archive_stats();
    stats.segment_count + stats.shard_count
}

#[track_caller]
fn assert_fetch_is_complete(
    network: &mut TestNetwork,
    publisher: Client<Streamer>,
    contact_indices: &[usize],
) {
    let mut config = network.configure_viewer();
    config.bootstrap = contact_indices
        .iter()
        .map(|&index| network.get_contact(index))
        .collect();
    let outcome = network.run_task(run_fetch(
        config,
        create_channel(0).1,
        Bound::LastBroadcast,
        None,
    ));
    assert!(outcome.list_parts() == network.get_client(publisher).list_parts());
}

#[test]
fn relay_without_storage_forwards_live_video_and_holds_none() {
    // In the first network such relays are homes, and in the last the others hold shards.
    for (relay_count, limited_count) in [(5, 2), (12, 5), (40, 10)] {
        let mut network = TestNetwork::start(relay_count);
        let (identity, channel) = create_channel(0);
        let order = network.get_storage_order(0, channel);
        let limited = match relay_count {
            5 => &order[..limited_count],
            _ => &order[1..=limited_count],
        };
        limited
            .iter()
            .for_each(|&index| remove_storage(&mut network, index, 1000));
        network.run_for_seconds(10);
        let publisher = network.start_publisher(&identity);
        network.run_for_seconds(5);
        let config = network
            .configure_viewer()
            .with_only_relay(network.get_contact(limited[0]));
        let outcome = network.run_task(run_watch(
            config,
            channel,
            StartAt::Live,
            Duration::from_secs(5),
        ));
        assert!(outcome.list_parts().len() >= 15, "{relay_count} relays");
        network.wait_until_saved(publisher);
        network.run_for_seconds(90);
        for &index in limited {
            assert_eq!(count_stored(&network, index), 0, "{relay_count} relays");
        }
        let holder_count = (0..relay_count)
            .filter(|&index| count_stored(&network, index) > 0)
            .count();
        assert!(
            holder_count >= [3, 5, 20][relay_count.min(20) / 10],
            "{holder_count} of {relay_count}"
        );
        assert_fetch_is_complete(&mut network, publisher, &order);
    }
}

#[test]
fn homes_that_spend_their_quota_hand_over_the_show_and_its_saved_video() {
    let mut network = TestNetwork::start(12);
    let (identity, channel) = create_channel(0);
    let order = network.get_storage_order(0, channel);
    let (homes, others) = order.split_at(HOME_COUNT);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(5);
    let watch = run_watch(
        network.configure_viewer(),
        channel,
        StartAt::Live,
        Duration::from_secs(120),
    );
    let viewer = network.spawn_task(watch);
    network.run_for_seconds(5);
    homes
        .iter()
        .for_each(|&index| remove_storage(&mut network, index, 0));
    network.run_for_seconds(40);
    for &index in homes {
        let stats = network.get_relay(index).stats();
        assert_eq!(
            (stats.viewer_count, stats.child_count),
            (0, 0),
            "relay {index}"
        );
    }
    network.wait_until_saved(publisher);
    let played = network.wait_for_task(viewer).list_parts();
    assert!(
        played.len() > 200
            && network
                .get_client(publisher)
                .list_parts()
                .ends_with(&played)
    );
    network.run_for_seconds(30);
    homes.iter().for_each(|&index| network.cut_power(index));
    assert_fetch_is_complete(&mut network, publisher, others);
}
