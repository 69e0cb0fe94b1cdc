//! The figures of a relay's status page.

use super::fixture::LiveNetwork;

#[test]
fn a_channel_has_no_rate_without_media_and_no_upstream_that_is_silent() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = network.add_encoder(0..5, 0);
    let get_figures = |network: &LiveNetwork| {
        let stats = &network.get_relay(0).channel_stats()[0];
        (stats.bytes_per_second > 0, stats.upstream_count)
    };
    network.stream_for(&mut encoder, 3);
    assert_eq!(get_figures(&network), (true, 4));
    encoder.payload = Default::default();
    network.pause_relays(1..5);
    network.stream_for(&mut encoder, 15);
    assert_eq!(get_figures(&network), (false, 0));
}

#[test]
fn paused_relays_are_not_counted_as_children() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = network.add_encoder(0..5, 0);
    let count_children = |network: &LiveNetwork| {
        let relay = &network.get_relay(0);
        (
            relay.stats().child_count,
            relay.channel_stats()[0].child_count,
        )
    };
    network.stream_for(&mut encoder, 3);
    let (child_count, _) = count_children(&network);
    assert!(child_count > 0);
    network.stream_for(&mut encoder, 25);
    assert_eq!(count_children(&network), (child_count, child_count));
    network.pause_relays(1..5);
    network.stream_for(&mut encoder, 15);
    assert_eq!(count_children(&network), (0, 0));
}
