use std::time::Duration;

use gust_log::fixtures::derive_key;
use gust_log::{ChannelId, RaidNotice};
use gust_wire::{
    IngestMessage, LiveMessage, ReferralReason, SessionMessage, Start, Subscription,
    SubscriptionMode,
};

use super::fixture::{Client, FIRST_SEQUENCE, Filter, LiveNetwork};

fn ask_relay(network: &mut LiveNetwork, rank: usize) -> Client {
    network.subscribe_client(rank, SubscriptionMode::Push, Start::Keyframe, false)
}

#[test]
fn viewer_of_a_small_channel_is_referred_to_three_homes_and_a_substitute() {
    let mut network = LiveNetwork::new(30);
    let mut encoder = network.add_encoder(0..5, 0);
    let viewer = ask_relay(&mut network, 20);
    network.stream_for(&mut encoder, 1);
    let (reason, ranks) = network.get_referral(viewer).unwrap();
    assert_eq!(reason, ReferralReason::NotCarried);
    assert!(matches!(ranks[..], [0..5, 0..5, 0..5, 5..7]), "{ranks:?}");
    assert_eq!(network.count_carriers(), 5);
}

#[test]
fn swarm_grows_in_tiers_during_a_surge_and_shrinks_afterwards() {
    let mut network = LiveNetwork::new(40);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    let viewers: Vec<_> = (0..40 * 40)
        .map(|index| ask_relay(&mut network, index % 40))
        .collect();
    network.stream_for(&mut encoder, 2);
    assert_eq!(network.count_carriers(), 40);
    assert_eq!(
        [4, 5, 24, 25].map(|rank| network.get_relay(rank).channel_stats()[0].tier),
        [0, 1, 1, 2]
    );
    assert_eq!(
        network.get_parts(viewers[viewers.len() - 1]).last(),
        encoder.parts.last()
    );
    for viewer in viewers {
        network.close_client(viewer);
    }
    network.stream_for(&mut encoder, 8);
    assert_eq!(network.count_carriers(), 5);
}

#[test]
fn full_relay_refers_newcomers_and_keeps_room_for_children() {
    let mut network = LiveNetwork::with_settings(6, |_, settings| settings.bandwidth_mbit = 40);
    let viewers: Vec<_> = (0..5 * 20)
        .map(|index| network.add_viewer(index % 5))
        .collect();
    network.run_for(Duration::from_millis(100));
    let downstream_viewer = network.add_viewer(5);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 3);
    let (served, refused): (Vec<_>, Vec<_>) = viewers
        .into_iter()
        .partition(|&viewer| network.get_referral(viewer).is_none());
    assert!(
        (60..=75).contains(&served.len()),
        "{} viewers were served",
        served.len()
    );
    assert_eq!(
        network.get_referral(refused[0]).unwrap().0,
        ReferralReason::Full
    );
    for viewer in served.into_iter().chain([downstream_viewer]) {
        network.assert_received(viewer, &encoder.parts);
    }
}

#[test]
fn blocked_channel_is_neither_ingested_nor_served() {
    let channel: ChannelId = derive_key("identity", 0).public_key().into();
    let mut network = LiveNetwork::with_settings(2, |_, settings| {
        settings.channel_policy.blocked = [channel].into()
    });
    let viewer = network.add_viewer(0);
    let mut encoder = network.add_encoder([0], 0);
    network.stream_for(&mut encoder, 1);
    let reason = ReferralReason::NotAdmitted;
    assert_eq!(network.get_referral(viewer), Some((reason, vec![1])));
    assert!(
        network.get_messages(encoder.links[0]).contains(
            &IngestMessage::Refused {
                channel,
                reason,
                retry_after_ms: 0
            }
            .into()
        )
    );
    assert_eq!(network.get_relay(0).stats().parts_total, 0);
}

#[test]
fn relay_behind_blocking_ones_is_not_full_and_finds_the_publisher() {
    let channel: ChannelId = derive_key("identity", 0).public_key().into();
    for (blocking_count, rank) in [(10, 20), (20, 29), (27, 29)] {
        let mut network = LiveNetwork::with_settings(30, |rank, settings| {
            if rank < blocking_count {
                settings.channel_policy.blocked = [channel].into();
            }
        });
        let viewer = network.add_viewer(rank);
        network.run_for(Duration::from_secs(4));
        assert_eq!(network.get_referral(viewer), None);
        let mut encoder = network.add_encoder(blocking_count..rank.min(blocking_count + 5), 0);
        network.stream_for(&mut encoder, 6);
        assert_eq!(network.get_parts(viewer).last(), encoder.parts.last());
    }
}

#[test]
fn idle_and_impersonating_connections_are_closed_and_floods_are_limited() {
    let mut network = LiveNetwork::new(2);
    let subscriber = network.subscribe_client(0, SubscriptionMode::Control, Start::Keyframe, false);
    let [flooder, impostor] = [0; 2].map(|rank| network.connect_client(rank));
    network.send_message(
        impostor,
        SessionMessage::Hello(network.get_relay(1).advertisement().clone()),
    );
    for _ in 0..1000 {
        network.send_message(flooder, SessionMessage::Ping);
    }
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.get_relay(0).stats().rate_limited_total, 800);
    assert_eq!(
        network.get_relay(0).stats().rejections_total,
        [("wrong_relay", 1)].into()
    );
    assert_eq!(
        [flooder, impostor].map(|client| network.is_connected(client)),
        [true, false]
    );
    network.run_for(Duration::from_secs(61));
    assert_eq!(
        [subscriber, flooder].map(|client| network.is_connected(client)),
        [true, false]
    );
}

#[test]
fn raid_notice_reaches_each_viewer_once_and_warms_the_target() {
    let mut network = LiveNetwork::new(12);
    let viewer = network.add_viewer(11);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 15);
    let target = derive_key("identity", 1).public_key().into();
    for sequence in [FIRST_SEQUENCE, FIRST_SEQUENCE + 14] {
        let notice = RaidNotice {
            channel: network.channel,
            delegation_hash: encoder.key.delegation.hash(),
            sequence,
            target,
        };
        network.send_message(
            encoder.links[3],
            LiveMessage::Raid(encoder.key.sign_record(notice)),
        );
    }
    network.stream_for(&mut encoder, 1);
    let sequences = network
        .get_live_messages(viewer)
        .filter_map(|message| match message {
            LiveMessage::Raid(notice) => Some(notice.sequence),
            _ => None,
        });
    assert_eq!(sequences.collect::<Vec<_>>(), [FIRST_SEQUENCE + 14]);
    assert!(
        network
            .get_relay(11)
            .channel_stats()
            .iter()
            .any(|stats| stats.channel == target)
    );
}

#[test]
fn viewer_left_over_from_a_large_audience_is_advised_to_regroup_and_still_served() {
    let mut network = LiveNetwork::new(30);
    let mut encoder = network.add_encoder(0..5, 0);
    let mut viewers: Vec<_> = (0..60).map(|_| ask_relay(&mut network, 20)).collect();
    let remaining = viewers.pop().unwrap();
    let is_advised = |network: &LiveNetwork| {
        network.get_live_messages(remaining).any(
            |message| matches!(message, LiveMessage::Regroup { relays, .. } if !relays.is_empty()),
        )
    };
    network.stream_for(&mut encoder, 8);
    assert!(!is_advised(&network));
    for viewer in viewers {
        network.close_client(viewer);
    }
    network.stream_for(&mut encoder, 6);
    assert!(is_advised(&network));
    network.assert_received(remaining, &encoder.parts);
}

#[test]
fn standby_costs_no_payload_until_it_becomes_a_source() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    let viewer = network.subscribe_client(11, SubscriptionMode::Headers, Start::Keyframe, true);
    network.stream_for(&mut encoder, 4);
    assert_eq!(network.get_relay(11).stats().parts_total, 0);
    assert_eq!(
        network.get_live_messages(viewer).last(),
        Some(&LiveMessage::Header(encoder.parts[19].header.clone()))
    );
    let start = Start::Position(encoder.parts[17].header.position);
    network.send_message(
        viewer,
        LiveMessage::Subscribe(Subscription {
            channel: network.channel,
            mode: SubscriptionMode::Push,
            start,
            is_insisting: true,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        }),
    );
    network.stream_for(&mut encoder, 2);
    network.assert_received(viewer, &encoder.parts[17..]);
}

#[test]
fn referred_viewers_do_not_widen_the_swarm() {
    let mut network = LiveNetwork::new(40);
    let mut encoder = network.add_encoder(0..5, 0);
    for _ in 0..200 {
        network.subscribe_client(30, SubscriptionMode::Headers, Start::Keyframe, true);
    }
    let viewer = ask_relay(&mut network, 30);
    network.stream_for(&mut encoder, 1);
    let (_, ranks) = network.get_referral(viewer).unwrap();
    assert!(matches!(ranks[..], [0..5, 0..5, 0..5, 5..7]), "{ranks:?}");
}

#[test]
fn idle_relay_admits_a_new_channel_while_the_upstreams_of_another_withhold() {
    let withhold_parts: Filter = |message| {
        if let LiveMessage::Part(part) = message {
            *message = LiveMessage::Header(part.header.clone());
        }
        Some(Duration::ZERO)
    };
    let mut network = LiveNetwork::new(12);
    network.add_viewer(11);
    let mut encoder = network.add_encoder(0..5, 0);
    network.set_filter(0..11, withhold_parts);
    // The unanswered requests spend the relay's repair budget within this time.
    for second in 0..60 {
        let viewer = network.connect_client(11);
        let subscription = Subscription {
            channel: derive_key("identity", 100 + second).public_key().into(),
            mode: SubscriptionMode::Headers,
            start: Start::Keyframe,
            is_insisting: true,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        };
        network.send_message(viewer, LiveMessage::Subscribe(subscription));
        network.stream_for(&mut encoder, 1);
        assert_eq!(network.get_referral(viewer), None, "second {second}");
        assert!(network.get_live_messages(viewer).count() > 0);
        network.close_client(viewer);
    }
}

#[test]
fn a_crowd_from_one_link_counts_once_and_does_not_settle_on_its_introducer() {
    let mut network = LiveNetwork::new(40);
    let mut encoder = network.add_encoder(0..5, 0);
    // The link names one relay, which therefore sees all 120 viewers. The homes alone can serve them.
    let viewers = [(); 120].map(|()| {
        let viewer = network.connect_client(30);
        let subscription = Subscription {
            channel: network.channel,
            mode: SubscriptionMode::Headers,
            start: Start::Keyframe,
            is_insisting: false,
            transport: gust_wire::Transport::Tls,
            join_round_trip_ms: None,
        };
        network.send_message(
            viewer,
            gust_wire::SessionMessage::Introduced { candidate_count: 1 },
        );
        network.send_message(viewer, LiveMessage::Subscribe(subscription));
        viewer
    });
    network.stream_for(&mut encoder, 1);
    for viewer in viewers {
        let (_, ranks) = network.get_referral(viewer).unwrap();
        assert!(ranks.iter().all(|&rank| rank < 10), "{ranks:?}");
    }
    let is_told = |viewer| {
        network
            .get_messages(viewer)
            .contains(&gust_wire::SessionMessage::Crowded.into())
    };
    assert_eq!([viewers[0], viewers[119]].map(is_told), [false, true]);
}

#[test]
fn relay_whose_parents_are_full_refers_its_viewers_and_stops_asking() {
    let refuse_subscriptions: Filter = |message| {
        let LiveMessage::Subscribed { channel, .. } = *message else {
            return None;
        };
        *message = LiveMessage::Referral {
            channel,
            reason: ReferralReason::Full,
            relays: Vec::new(),
            retry_after_ms: 1000,
        };
        Some(Duration::ZERO)
    };
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 1);
    network.set_filter(0..11, refuse_subscriptions);
    let viewer = network.add_viewer(11);
    network.stream_for(&mut encoder, 3);
    let reason = network.get_referral(viewer).map(|(reason, _)| reason);
    assert_eq!(reason, Some(ReferralReason::Full));
    let retry_count = network.get_relay(11).stats().retries_total;
    network.stream_for(&mut encoder, 5);
    let stats = network.get_relay(11).stats();
    assert_eq!((stats.retries_total, stats.channel_count), (retry_count, 0));
}

#[test]
fn homes_that_cannot_feed_every_other_home_form_a_chain() {
    let rate = {
        let mut network = LiveNetwork::new(5);
        let mut encoder = network.add_encoder(0..5, 0);
        network.stream_for(&mut encoder, 3);
        network.get_relay(0).channel_stats()[0].bytes_per_second
    };
    // Viewers fill each home, which has room for about eight streams.
    let bandwidth_mbit = (rate * 8 * 9).div_ceil(1_000_000) as u32;
    let mut network =
        LiveNetwork::with_settings(5, |_, settings| settings.bandwidth_mbit = bandwidth_mbit);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 3);
    let viewers: Vec<_> = (0..50).map(|index| network.add_viewer(index % 5)).collect();
    network.stream_for(&mut encoder, 2);
    encoder.links.swap(0, 4);
    network.set_filter([0], |_| None);
    network.stream_for(&mut encoder, 10);
    for relay in network.iter_relays().skip(1) {
        let committed_mbit = relay.stats().committed_bytes_per_second * 8 / 1_000_000;
        assert!(committed_mbit < bandwidth_mbit.into(), "{committed_mbit}");
    }
    for (index, viewer) in viewers.into_iter().enumerate() {
        if index % 5 > 0 && network.get_referral(viewer).is_none() {
            assert_eq!(network.get_parts(viewer).last(), encoder.parts.last());
        }
    }
}

#[test]
fn raid_notice_reaches_a_viewer_that_returns_through_a_new_relay_but_no_new_viewer() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    network.stream_for(&mut encoder, 5);
    let notice = LiveMessage::Raid(encoder.key.sign_record(RaidNotice {
        channel: network.channel,
        delegation_hash: encoder.key.delegation.hash(),
        sequence: FIRST_SEQUENCE + 4,
        target: derive_key("identity", 1).public_key().into(),
    }));
    network.send_message(encoder.links[0], notice);
    network.stream_for(&mut encoder, 2);
    let position = gust_log::Position::new(FIRST_SEQUENCE + 4, 0);
    for start in [Start::Position(position), Start::Keyframe] {
        let viewer = network.subscribe_client(11, SubscriptionMode::Push, start, true);
        network.stream_for(&mut encoder, 2);
        let has_notice = (network.get_live_messages(viewer))
            .any(|message| matches!(message, LiveMessage::Raid(_)));
        assert_eq!(has_notice, start != Start::Keyframe);
    }
}

#[test]
fn viewer_that_returns_at_the_live_edge_is_told_of_a_past_raid() {
    let mut network = LiveNetwork::new(12);
    let mut encoder = network.add_encoder(0..5, 0);
    let connected = network.add_viewer(0);
    network.stream_for(&mut encoder, 5);
    let notice = LiveMessage::Raid(encoder.key.sign_record(RaidNotice {
        channel: network.channel,
        delegation_hash: encoder.key.delegation.hash(),
        sequence: FIRST_SEQUENCE + 4,
        target: derive_key("identity", 1).public_key().into(),
    }));
    network.send_message(encoder.links[0], notice.clone());
    network.stream_for(&mut encoder, 20);
    assert!(
        network
            .get_live_messages(connected)
            .any(|message| *message == notice)
    );
    let LiveMessage::Raid(notice) = notice else {
        unreachable!();
    };
    let position = gust_log::Position::new(FIRST_SEQUENCE + 24, 0);
    // Relay 11 did not carry the channel at the time of the raid.
    for (rank, start) in [(0, Start::Position(position)), (11, Start::Keyframe)] {
        let returned = network.subscribe_client(rank, SubscriptionMode::Push, start, true);
        network.stream_for(&mut encoder, 2);
        let expected = LiveMessage::PastRaid(notice.clone());
        assert!(
            network
                .get_live_messages(returned)
                .any(|message| *message == expected)
        );
        network.close_client(returned);
    }
    for client in encoder.links.into_iter().chain([connected]) {
        network.close_client(client);
    }
    network.run_for(Duration::from_secs(120));
    assert_eq!(network.count_carriers(), 0);
    let returned = network.add_viewer(10);
    network.run_for(Duration::from_secs(2));
    let expected = LiveMessage::PastRaid(notice);
    assert!(
        network
            .get_live_messages(returned)
            .any(|message| *message == expected)
    );
}

#[test]
fn relay_whose_certificate_expires_refers_its_viewers() {
    let mut network = LiveNetwork::with_settings(5, |_, settings| {
        let mut entry = settings.advertisement.content().clone();
        let mut certificate = entry.certificate.content().clone();
        certificate.expires_at_seconds = FIRST_SEQUENCE + 3;
        entry.certificate = gust_log::Signed::sign(certificate, &derive_key("authority", 0));
        entry.serial += 1;
        settings.advertisement = gust_log::Signed::sign(entry, &settings.key);
    });
    let mut encoder = network.add_encoder(0..5, 0);
    let viewer = network.add_viewer(4);
    network.stream_for(&mut encoder, 2);
    assert!(!network.get_parts(viewer).is_empty());
    network.stream_for(&mut encoder, 4);
    let reason = network.get_referral(viewer).map(|(reason, _)| reason);
    assert_eq!(reason, Some(ReferralReason::Unsynchronized));
}

#[test]
fn referral_names_only_relays_that_the_browser_can_reach() {
    use gust_log::{Signed, WebTransportKey};
    use gust_wire::Transport;
    // A third of the relays have WebSocket, a third WebTransport, and a third neither.
    let mut network = LiveNetwork::with_settings(30, |_, settings| {
        let mut content = settings.advertisement.content().clone();
        let mut fields = gust_wire::describe_build();
        match content.certificate.rank_salt % 3 {
            0 => content.browser_url = Some(format!("wss://{}", content.address).into()),
            1 => fields = fields.with_field(&WebTransportKey([1; 32])),
            _ => {}
        }
        settings.advertisement = Signed::sign_with_fields(content, fields, &settings.key);
    });
    let mut encoder = network.add_encoder(0..5, 0);
    for (transport, expected_kinds) in [
        (Transport::WebSocket, &[0][..]),
        (Transport::WebTransport, &[0, 1]),
    ] {
        let mut kinds = std::collections::BTreeSet::new();
        for rank in 20..30 {
            let viewer = network.connect_client(rank);
            let subscription = Subscription {
                channel: network.channel,
                mode: SubscriptionMode::Push,
                start: Start::Keyframe,
                is_insisting: false,
                transport,
                join_round_trip_ms: None,
            };
            network.send_message(viewer, LiveMessage::Subscribe(subscription));
            network.stream_for(&mut encoder, 1);
            let ranks = network
                .get_referral(viewer)
                .into_iter()
                .flat_map(|referral| referral.1);
            kinds.extend(ranks.map(|rank| {
                network
                    .get_relay(rank)
                    .advertisement()
                    .certificate
                    .rank_salt
                    % 3
            }));
            network.close_client(viewer);
        }
        assert_eq!(Vec::from_iter(kinds), expected_kinds, "{transport:?}");
    }
}
