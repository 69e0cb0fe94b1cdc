//! A relay's work stays bounded when it, or every relay, is late or overloaded.

use std::time::Duration;

use gust_log::fixtures::{create_session_key, derive_key};
use gust_log::{ChannelId, Position};
use gust_wire::{
    Head, IngestMessage, LiveMessage, Message, PartRange, ReferralReason, Start, Subscription,
    SubscriptionMode,
};

use super::fixture::{Client, LiveNetwork, PART_DURATION};

const RELAY_COUNT: usize = 30;

fn count_upstreams(network: &LiveNetwork) -> usize {
    let channels = network
        .iter_relays()
        .flat_map(|relay| relay.channel_stats());
    channels.map(|channel| channel.upstream_count).sum()
}

fn create_channel(index: u64) -> ChannelId {
    derive_key("other channel", index).public_key().into()
}

#[test]
fn paused_network_resumes_at_the_edge_with_the_same_upstreams() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let viewers = [0, 3, 8, 20].map(|rank| network.add_viewer(rank));
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 6);
    let (upstream_count, paused_index) = (count_upstreams(&network), encoder.parts.len());
    for _ in 0..50 {
        network.publish_part(&mut encoder);
        network.skip_time(PART_DURATION);
    }
    let resumed_index = encoder.parts.len();
    for _ in 0..30 {
        network.publish_part(&mut encoder);
        network.run_for(PART_DURATION);
        assert!(count_upstreams(&network) <= upstream_count);
    }
    let stale_parts = &encoder.parts[paused_index..resumed_index - 15];
    for viewer in viewers {
        let parts = network.get_parts(viewer);
        assert!(parts.ends_with(&encoder.parts[resumed_index..]));
        assert!(!parts.iter().any(|part| stale_parts.contains(part)));
    }
    assert!(
        network
            .iter_relays()
            .all(|relay| relay.stats().rejections_total.is_empty())
    );
}

#[test]
fn late_relay_starts_few_feeds_for_stalled_viewers_and_says_when_to_retry() {
    let mut network = LiveNetwork::new(RELAY_COUNT as u64);
    let own_id = network.get_relay(0).advertisement().id();
    let roster = network.get_relay(0).records().roster().clone();
    let is_foreign = |&channel: &ChannelId| {
        roster
            .rank_order(channel, 5)
            .iter()
            .all(|home| home.id() != own_id)
    };
    let channels: Vec<_> = (0..)
        .map(create_channel)
        .filter(is_foreign)
        .take(100)
        .collect();
    let clients: Vec<_> = channels.iter().map(|_| network.connect_client(0)).collect();
    // A dial would time out during the pause.
    network.run_for(Duration::from_millis(20));
    for (&client, &channel) in clients.iter().zip(&channels) {
        let (mode, start) = (SubscriptionMode::Headers, Start::Keyframe);
        network.send_message(
            client,
            LiveMessage::Subscribe(Subscription {
                channel,
                mode,
                start,
                is_insisting: true,
                transport: gust_wire::Transport::Tls,
                join_round_trip_ms: None,
            }),
        );
    }
    network.skip_time(Duration::from_secs(10));
    network.run_for(Duration::from_millis(1800));
    let is_busy = |&&client: &&Client| {
        network.get_live_messages(client).any(|message| {
            matches!(
                message,
                LiveMessage::Referral {
                    reason: ReferralReason::Full,
                    retry_after_ms: 1..,
                    ..
                }
            )
        })
    };
    assert!(clients.iter().filter(is_busy).count() >= 98);
    assert!(network.get_relay(0).stats().channel_count <= 2);
}

#[test]
fn old_parts_of_an_honest_publisher_are_dropped_and_not_rejected() {
    let mut network = LiveNetwork::new(5);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 15);
    for part in &encoder.parts[..10] {
        network.send_message(encoder.links[0], LiveMessage::Part(part.clone()));
    }
    network.run_for(PART_DURATION);
    let stats = network.get_relay(0).stats();
    assert_eq!((stats.expired_total, stats.rejections_total.len()), (10, 0));
}

#[test]
fn publishers_beyond_the_capacity_are_refused_and_the_earlier_channel_stays_whole() {
    let mut network = LiveNetwork::with_settings(5, |_, settings| settings.bandwidth_mbit = 40);
    let viewer = network.add_viewer(1);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 4);
    let publishers = Vec::from_iter((0..60).map(|index| {
        let key = create_session_key(&derive_key("other channel", index), 1, 0..=0);
        network.connect_publisher(1, &key)
    }));
    network.stream_for(&mut encoder, 2);
    let is_refused = |&&publisher: &&Client| {
        network.get_messages(publisher).iter().any(|message| {
            matches!(
                message,
                Message::Ingest(IngestMessage::Refused {
                    reason: ReferralReason::Full,
                    retry_after_ms: 1..,
                    ..
                })
            )
        })
    };
    // The link carries 20 channels of the assumed rate.
    let admitted_count = publishers.len() - publishers.iter().filter(is_refused).count();
    assert!((8..20).contains(&admitted_count), "{admitted_count}");
    network.assert_received(viewer, &encoder.parts);
}

#[test]
fn cancelled_request_is_confirmed_and_never_served() {
    let mut network = LiveNetwork::new(5);
    let standbys = [(); 2]
        .map(|()| network.subscribe_client(1, SubscriptionMode::Headers, Start::Keyframe, true));
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    let (channel, first) = (network.channel, encoder.writer.next_position());
    let last = Position::new(first.sequence, 4);
    for standby in standbys {
        network.send_message(
            standby,
            LiveMessage::GetParts {
                channel,
                first,
                last,
            },
        );
    }
    let range = PartRange {
        channel,
        first,
        last,
    };
    network.send_message(standbys[0], LiveMessage::Cancel(range));
    network.stream_for(&mut encoder, 1);
    network.assert_received(standbys[0], &[]);
    network.assert_received(standbys[1], &encoder.parts[5..]);
    assert!(
        network
            .get_live_messages(standbys[0])
            .any(|message| *message == LiveMessage::Cancelled(range))
    );
}

#[test]
fn relay_says_that_no_broadcast_is_running_only_once_an_upstream_has() {
    let mut network = LiveNetwork::new(7);
    network.set_reachability(|from, to| from != 6 && to != 6);
    let viewer = network.subscribe_client(6, SubscriptionMode::Headers, Start::Keyframe, true);
    let list_heads = |network: &LiveNetwork| {
        Vec::from_iter(
            network
                .get_live_messages(viewer)
                .filter_map(|message| match message {
                    LiveMessage::Subscribed { head, .. } => Some(head.clone()),
                    LiveMessage::NoBroadcast(_) => Some(Head::NoBroadcast),
                    _ => None,
                }),
        )
    };
    network.run_for(Duration::from_secs(3));
    assert_eq!(list_heads(&network), [Head::Unknown]);
    network.set_reachability(|_, _| true);
    network.run_for(Duration::from_secs(10));
    assert_eq!(list_heads(&network), [Head::Unknown, Head::NoBroadcast]);
}
