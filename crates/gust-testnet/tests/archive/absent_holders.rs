//! Fetches of video whose holders have left or are silent.

use gust_log::fixtures::create_session_key;
use gust_log::{BroadcastState, ControlRecord, HOME_COUNT, Revocation, Signed, compute_min_serial};
use gust_net::client::submit_record;
use gust_publisher::{Credentials, PublisherConfig};
use gust_testnet::{Spool, TestNetwork, create_channel, run_fetch};
use gust_viewer::fetch::Bound;

use super::fixture::ArchiveNetwork;
use super::handover::leave_network;
use super::streams::{START, get_channel, sign_stream};

#[test]
fn fetch_after_a_revocation_asks_the_successors_of_holders_that_have_left() {
    let mut network = TestNetwork::start(5);
    let (identity, channel) = create_channel(0);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(5);
    network.wait_until_saved(publisher);
    let expected = network.get_client(publisher).list_parts();
    let serial = compute_min_serial(network.now().unix_ms, 0) + 1;
    let key = create_session_key(&identity, serial, START..=START + 3600);
    let config = PublisherConfig::new(network.get_network().clone(), Credentials::Session(key));
    let thief = network.start_publisher_with(config, Spool::default());
    network.run_for_seconds(10);
    network.wait_until_saved(thief);
    let floor = serial + 1;
    let record = ControlRecord::Revocation(Signed::sign(Revocation { channel, floor }, &identity));
    let description = network.get_network().clone();
    network.run_task(async move {
        (submit_record(&description, record, Default::default(), drop).await).unwrap()
    });

    let successors = Vec::from_iter((0..5).map(|_| network.add_relay()));
    network.run_for_seconds(15);
    for index in 0..5 {
        assert_eq!(leave_network(&mut network, index), Default::default());
    }
    let fetch_show = |network: &mut TestNetwork| {
        let mut config = network.configure_viewer();
        config.bootstrap =
            Vec::from_iter(successors.iter().map(|&index| network.get_contact(index)));
        network.run_task(run_fetch(config, channel, Bound::LastBroadcast, None))
    };
    let control = fetch_show(&mut network);
    assert_eq!(control.exit_code, 0, "{:?}", control.messages);
    assert!(control.list_parts() == expected);

    (0..5).for_each(|index| network.kill_process(index));
    let outcome = fetch_show(&mut network);
    assert_eq!(outcome.exit_code, 0, "{:?}", outcome.messages);
    assert!(outcome.list_parts() == expected);
}

/// Publishers of the releases before broadcast records confirmed their video without one.
#[test]
fn fetch_exits_4_without_video_of_an_earlier_release_whose_holders_are_silent() {
    let mut network = ArchiveNetwork::start(12);
    let (order, sequences) = (network.get_order(), START - 60..=START - 55);
    let (holders, others) = order.split_at(HOME_COUNT);
    let old_parts = sign_stream(1, sequences.clone(), 0);
    let new_parts = sign_stream(2, START - 5..=START, 0);
    network.store_parts(holders, &old_parts);
    network.run_for_seconds(15);
    let fetch_through = |network: &mut TestNetwork, last_sequence| {
        let mut config = network.configure_viewer();
        config.bootstrap = Vec::from_iter(others.iter().map(|&index| network.get_contact(index)));
        let [from, to] = [*sequences.start(), last_sequence].map(Bound::Sequence);
        network.run_task(run_fetch(config, get_channel(), from, Some(to)))
    };
    let control = fetch_through(&mut network, *sequences.end());
    assert!(control.list_parts() == old_parts, "{:?}", control.messages);

    assert_eq!(network.find_holders(sequences.clone()).len(), HOME_COUNT);
    (holders.iter()).for_each(|&index| network.kill_process(index));
    network.store_parts(&others[..HOME_COUNT], &new_parts);
    network.register_broadcast(&others[..HOME_COUNT], &new_parts, BroadcastState::Ended);
    let outcome = fetch_through(&mut network, START);
    assert_eq!(outcome.exit_code, 4, "{:?}", outcome.messages);
    assert!(outcome.list_parts() == new_parts);
}
