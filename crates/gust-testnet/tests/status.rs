//! What `gust status` confirms, and what it reports as unconfirmed.

use std::time::Duration;

use gust_log::ChannelId;
use gust_log::fixtures::{create_relay, derive_key};
use gust_net::client::{StatusError, query_status, query_status_once};
use gust_testnet::{Client, NetworkConfig, Streamer, TestNetwork, create_channel};
use gust_viewer::{ChannelState, ChannelStatus, StallReason, StatusDoubt, ViewerConfig};
use gust_wire::{Head, LiveMessage, Message};

const SECOND: Duration = Duration::from_secs(1);

fn start_network(seed: u64, relay_count: usize) -> TestNetwork {
    let config = NetworkConfig {
        seed,
        relay_count,
        ..NetworkConfig::default()
    };
    TestNetwork::start_with(config, |_| {})
}

fn start_show(network: &mut TestNetwork, channel_index: u64) -> (Client<Streamer>, ChannelId) {
    let (identity, channel) = create_channel(channel_index);
    let publisher = network.start_publisher(&identity);
    network.run_for_seconds(5);
    (publisher, channel)
}

/// Returns the last sequence of the show.
fn end_show(network: &mut TestNetwork, publisher: Client<Streamer>) -> Option<u64> {
    network.wait_until_saved(publisher);
    network
        .get_client(publisher)
        .list_saved_sequences()
        .into_iter()
        .max()
}

async fn read_status(config: ViewerConfig, channel: ChannelId) -> Option<ChannelStatus> {
    match query_status(config, channel).await {
        Err(StatusError::UnconfirmedOffline { status, .. }) => Some(*status),
        result => result.ok(),
    }
}

/// Returns what `gust status` prints, and how long it took.
fn run_status(network: &mut TestNetwork, channel: ChannelId) -> (ChannelStatus, Duration) {
    let started_at = network.now().instant;
    let status = network.run_task(read_status(network.configure_viewer(), channel));
    (status.unwrap(), network.now().instant - started_at)
}

fn alter_messages(
    network: &mut TestNetwork,
    index: usize,
    alter: impl Fn(&mut Message) -> Duration + 'static,
) {
    let relays = Vec::from_iter((0..network.count_relays()).map(Into::into));
    network.set_message_filter(index, move |receiver, message| {
        Some(match relays.contains(&receiver) {
            true => Duration::ZERO,
            false => alter(message),
        })
    });
}

#[test]
fn an_ended_show_takes_one_round_also_with_a_fifth_of_the_relays_silent() {
    let mut network = start_network(0, 60);
    let shows = Vec::from_iter((0..10).map(|index| {
        let (publisher, channel) = start_show(&mut network, index);
        (channel, end_show(&mut network, publisher))
    }));
    let random = fastrand::Rng::with_seed(0).choose_multiple(1..60, 11);
    for (paused, max_duration) in [(vec![], SECOND), (vec![0], SECOND), (random, 2 * SECOND)] {
        (paused.iter()).for_each(|&index| network.pause_process(index));
        for &(channel, last_sequence) in &shows {
            let (status, duration) = run_status(&mut network, channel);
            assert_eq!(
                (
                    status.reason,
                    status.confirmation,
                    status.find_head_sequence()
                ),
                (Some(StallReason::Ended), Ok(()), last_sequence)
            );
            assert!(duration < max_duration, "{duration:?} with {paused:?}");
        }
    }
}

#[test]
fn a_killed_publisher_is_unconfirmed_until_its_state_directory_closes_the_show() {
    let mut network = start_network(0, 10);
    let (publisher, channel) = start_show(&mut network, 0);
    let spool = network.get_client(publisher).get_spool().clone();
    network.kill_process(publisher);
    network.run_for_seconds(60);
    let (status, _) = run_status(&mut network, channel);
    assert_eq!(
        (status.reason, status.confirmation),
        (
            Some(StallReason::StreamerOffline),
            Err(StatusDoubt::OpenShow)
        )
    );

    let credentials = gust_publisher::Credentials::Identity(create_channel(0).0);
    let config = gust_publisher::PublisherConfig::new(network.get_network().clone(), credentials);
    let publisher = network.start_publisher_with(config, spool);
    network.run_for_seconds(5);
    // It exits 1, since the kill came between the upload and the write of a part.
    network.update_client(publisher, |streamer, now| streamer.finish_input(now));
    network.wait_until(std::time::Duration::from_secs(30), |network| {
        network.get_client(publisher).get_result().is_some()
    });
    assert_eq!(run_status(&mut network, channel).0.confirmation, Ok(()));
}

#[test]
fn the_end_of_an_earlier_show_does_not_hide_a_later_one() {
    let mut network = start_network(0, 10);
    let (publisher, channel) = start_show(&mut network, 0);
    end_show(&mut network, publisher);
    let old_end = network
        .get_client(publisher)
        .list_parts()
        .pop()
        .unwrap()
        .header;
    let (publisher, _) = start_show(&mut network, 0);
    let last_sequence = end_show(&mut network, publisher);
    for index in 0..10 {
        let old_end = old_end.clone();
        alter_messages(&mut network, index, move |message| {
            match message {
                Message::Live(LiveMessage::Subscribed { head, .. }) => {
                    *head = Head::Known(old_end.clone())
                }
                Message::Live(LiveMessage::Header(header)) => *header = old_end.clone(),
                _ => {}
            }
            Duration::ZERO
        });
    }
    let (status, _) = run_status(&mut network, channel);
    assert_eq!(
        (status.find_head_sequence(), status.head),
        (last_sequence, None)
    );
}

#[test]
fn a_show_is_live_before_its_first_record() {
    let mut network = start_network(0, 10);
    let (publisher, channel) = start_show(&mut network, 0);
    end_show(&mut network, publisher);
    network.run_for_seconds(5);
    let publisher = network.start_publisher(&create_channel(0).0);
    network.wait_until(5 * SECOND, |network| {
        !network.get_client(publisher).list_parts().is_empty()
    });
    network.run_for(SECOND / 5);
    assert_eq!(
        run_status(&mut network, channel).0.state,
        ChannelState::Live
    );
}

#[test]
fn a_restarted_relay_does_not_deny_a_saved_show() {
    for delay_ms in (0..6000).step_by(500) {
        let mut network = start_network(delay_ms, 10);
        let (publisher, channel) = start_show(&mut network, 0);
        end_show(&mut network, publisher);
        network.run_for_seconds(5);
        (0..10).for_each(|index| network.start_relay(index));
        network.run_for(Duration::from_millis(delay_ms));
        for index in 0..10 {
            let config = (network.configure_viewer()).with_only_relay(network.get_contact(index));
            let status = network.run_task(read_status(config, channel));
            assert!(status.is_none_or(|status| status.reason == Some(StallReason::Ended)));
        }
    }
}

#[test]
fn slow_first_answer_does_not_make_a_live_channel_offline() {
    let mut network = start_network(0, 5);
    let (_, channel) = start_show(&mut network, 0);
    for outage_ms in (0..9000).step_by(250) {
        let task = network.spawn_task(read_status(network.configure_viewer(), channel));
        network.partition_hosts([task]);
        network.run_for(Duration::from_millis(outage_ms));
        network.heal_partitions();
        let state = network.wait_for_task(task).map(|status| status.state);
        assert!(
            state == Some(ChannelState::Live) || state.is_none() && outage_ms > 7000,
            "{state:?} after {outage_ms} ms"
        );
    }
}

#[test]
fn channel_whose_media_is_late_is_not_live() {
    let mut network = start_network(0, 5);
    let (publisher, channel) = start_show(&mut network, 0);
    let parts = network.get_client(publisher).list_parts();
    network.run_for_seconds(8);
    for index in 0..5 {
        let old_head = parts.last().unwrap().header.clone();
        alter_messages(&mut network, index, move |message| match message {
            Message::Live(LiveMessage::Subscribed { head, .. }) => {
                *head = Head::Known(old_head.clone());
                Duration::ZERO
            }
            Message::Live(LiveMessage::Header(header)) => {
                *header = old_head.clone();
                Duration::ZERO
            }
            _ => Duration::ZERO,
        });
    }
    let (status, _) = run_status(&mut network, channel);
    assert_eq!(
        (status.state, status.confirmation),
        (ChannelState::Offline, Err(StatusDoubt::OpenShow))
    );
}

#[test]
fn status_has_no_range_unless_a_relay_reports_its_oldest_segment() {
    let mut network = start_network(0, 5);
    let (_, channel) = start_show(&mut network, 0);
    assert!(
        run_status(&mut network, channel)
            .0
            .available_range
            .is_some()
    );
    for index in 0..5 {
        alter_messages(&mut network, index, |message| {
            if let Message::Live(LiveMessage::Subscribed {
                oldest_sequence, ..
            }) = message
            {
                *oldest_sequence = None;
            }
            Duration::ZERO
        });
    }
    let (status, _) = run_status(&mut network, channel);
    assert_eq!(
        (status.state, status.available_range),
        (ChannelState::Live, None)
    );
}

#[test]
fn a_live_channel_is_found_on_the_few_relays_that_do_not_block_it() {
    let config = NetworkConfig {
        relay_count: 40,
        ..NetworkConfig::default()
    };
    let carriers = [5, 6, 7].map(|index| {
        create_relay(&derive_key("authority", 0), index, "d", 1)
            .0
            .public_key()
    });
    let mut network = TestNetwork::start_with(config, move |settings| {
        if !carriers.contains(&settings.key.public_key()) {
            settings.channel_policy.blocked.insert(create_channel(0).1);
        }
    });
    let (_, channel) = start_show(&mut network, 0);
    network.run_for_seconds(20);
    for _ in 0..10 {
        assert_eq!(
            run_status(&mut network, channel).0.state,
            ChannelState::Live
        );
    }
}

#[test]
fn records_are_answered_by_eight_restarted_relays_of_thirty() {
    for seed in 0..10 {
        let config = NetworkConfig {
            seed,
            relay_count: 30,
            ..NetworkConfig::default()
        };
        let mut network = TestNetwork::start_with(config, |_| {});
        let (identity, channel) = create_channel(seed);
        let publisher = network.start_publisher(&identity);
        network.run_for_seconds(4);
        network.wait_until_saved(publisher);
        let order = network.get_storage_order(0, channel);
        let survivors = &order[22..];
        (0..30).for_each(|index| network.kill_process(index));
        survivors
            .iter()
            .for_each(|&index| network.start_relay(index));
        network.run_for_seconds(3);
        let mut config = network.configure_viewer();
        config.bootstrap.push(network.get_contact(survivors[0]));
        let query = query_status_once(config.clone(), channel, Default::default());
        let status = network.run_task(query).unwrap();
        assert_ne!(status.reason, Some(StallReason::NotLiveYet), "seed {seed}");
        // So few relays cannot confirm that the channel is offline.
        let result = network.run_task(query_status(config, channel));
        assert!(
            matches!(
                result,
                Err(StatusError::UnconfirmedOffline {
                    doubt: StatusDoubt::NoQuorum(_),
                    ..
                })
            ),
            "seed {seed}: {result:?}"
        );
    }
}

#[test]
fn a_stopped_encoder_is_confirmed_although_the_query_runs_late() {
    for pause_ms in [0, 700, 2000] {
        let mut network = start_network(0, 5);
        let (publisher, channel) = start_show(&mut network, 0);
        network.update_client(publisher, |streamer, _| {
            streamer.set_chunk_interval(3600 * SECOND)
        });
        network.run_for_seconds(7);
        let query = network.spawn_task(query_status(network.configure_viewer(), channel));
        network.run_for(Duration::from_millis(4500));
        network.pause_process(query);
        network.run_for(Duration::from_millis(pause_ms));
        network.resume_process(query);
        let reason = network.wait_for_task(query).map(|status| status.reason);
        assert!(
            matches!(reason, Ok(Some(StallReason::EncoderStopped))),
            "{pause_ms} ms: {reason:?}"
        );
    }
}
