//! Joining, referrals, failover and back-pressure.

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{LogWriter, Part, PartDraft, PartFlags, Position};
use gust_viewer::{GapReason, Playback, ViewerEvent, ViewerState, ViewerWarning};
use gust_wire::{LiveMessage, Message, ReferralReason, SessionMessage, SubscriptionMode};

use crate::harness::{BASE, Harness, JOIN_MS, create_key, create_parts, get_channel};
use crate::relay::Filter;

/// Delays each part by `get_delay_ms(count of earlier parts)`, or drops it on `None`.
pub fn delay_parts(get_delay_ms: impl Fn(u64) -> Option<u64> + 'static) -> Option<Filter> {
    let mut counter = 0..;
    Some(Box::new(move |message| match message {
        Message::Live(LiveMessage::Part(_)) => {
            Vec::from_iter(counter.next().and_then(&get_delay_ms).zip(Some(message)))
        }
        _ => vec![(0, message)],
    }))
}

pub fn append_end(mut parts: Vec<Part>) -> Vec<Part> {
    let head = &parts.last().unwrap().header;
    let draft = PartDraft {
        flags: PartFlags {
            is_last: true,
            is_end: true,
            ..Default::default()
        },
        capture_time_ms: head.capture_time_ms + 200,
        ..Default::default()
    };
    parts.push(
        LogWriter::from_head(head)
            .append_part(&create_key(1), draft)
            .unwrap(),
    );
    parts
}

#[track_caller]
pub fn assert_uninterrupted(harness: &Harness) {
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert!(!harness.has_state(ViewerState::Stalled));
}

#[test]
fn steady_state_has_one_source_one_standby_and_no_duplicates() {
    let mut harness = Harness::start_live(|_| {});
    let (timeout_count, sent_count) = (harness.timeout_count, harness.sent.len());
    harness.run_for(30_000);
    assert_uninterrupted(&harness);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [0]);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Headers).len(), 1);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Control).len(), 3);
    assert_eq!(harness.dialled.len(), 5);
    assert_eq!(harness.received_part_count, harness.list_plays().len());
    assert!(harness.timeout_count - timeout_count <= 45);
    // Each idle relay gets six checkpoints and two pings, and the standby one `ThinHeaders`.
    assert!(harness.sent.len() - sent_count <= 25);
}

#[test]
fn failing_source_loses_no_part() {
    let faults: [fn(&mut Harness); 6] = [
        |harness| harness.kill_relay(0),
        |harness| harness.relays[0].is_frozen = true,
        |harness| harness.send_from(0, SessionMessage::Draining),
        |harness| harness.relays[0].filter = delay_parts(|count| (count % 3 > 0).then_some(0)),
        |harness| harness.relays[0].filter = delay_parts(|count| Some(count * 1800)),
        |harness| harness.relays[0].filter = delay_parts(|count| Some(count * 20)),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut harness = Harness::start_live(|_| {});
        inject_fault(&mut harness);
        harness.run_for(8000);
        assert_uninterrupted(&harness);
        let latency_ms = harness.get_max_latency_ms(8000);
        assert!(latency_ms <= 650, "fault {index}: {latency_ms} ms");
    }
}

#[test]
fn source_and_standby_freezing_together_lose_no_part() {
    let mut harness = Harness::start_live(|_| {});
    let standby = harness.list_subscribed(SubscriptionMode::Headers)[0];
    harness.relays[0].is_frozen = true;
    harness.relays[standby].is_frozen = true;
    harness.run_for(8000);
    assert_uninterrupted(&harness);
    let latency_ms = harness.get_max_latency_ms(8000);
    assert!(latency_ms <= 1500, "{latency_ms} ms");
}

#[test]
fn source_that_delivers_just_inside_the_timeout_is_replaced() {
    let mut harness = Harness::start_live(|_| {});
    harness.relays[0].filter = delay_parts(|_| Some(280));
    harness.run_for(5000);
    assert_uninterrupted(&harness);
    assert!(harness.get_max_latency_ms(2000) <= 260);
}

#[test]
fn colluding_slow_source_and_standby_are_replaced() {
    let mut harness = Harness::start_live(|_| {});
    for index in [0, harness.list_subscribed(SubscriptionMode::Headers)[0]] {
        let mut delay_ms = 0;
        harness.relays[index].filter = Some(Box::new(move |message| {
            delay_ms += 50;
            vec![(delay_ms, message)]
        }));
    }
    harness.run_for(15_000);
    assert_uninterrupted(&harness);
    assert!(harness.get_max_latency_ms(15_000) <= 1500);
    assert!(harness.get_max_latency_ms(2000) <= 260);
}

#[test]
fn hole_at_every_relay_is_repaired_without_downloading_later_parts_again() {
    let mut harness = Harness::start_live(|_| {});
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..120], &parts[121..]].concat());
    harness.run_for(3000);
    harness.set_parts(&parts);
    harness.run_for(2000);
    assert_uninterrupted(&harness);
    assert!(harness.received_part_count <= harness.list_plays().len() + 2);
}

#[test]
fn only_reachable_relay_is_kept_although_its_first_head_was_old() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    let survivor = harness.list_subscribed(SubscriptionMode::Control)[0];
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.is_frozen = index != survivor;
    }
    harness.relays[survivor].feed_delay_ms = 9000;
    harness.run_for(2600);
    harness.relays[survivor].feed_delay_ms = 0;
    harness.run_for(6000);
    assert_uninterrupted(&harness);
    assert!(harness.get_max_latency_ms(6000) <= 3200);
}

#[test]
fn regroup_moves_the_viewer_without_a_gap() {
    let mut harness = Harness::start_live(|_| {});
    harness.send_from(
        0,
        LiveMessage::Regroup {
            channel: get_channel(),
            relays: Vec::new(),
        },
    );
    harness.run_for(5000);
    assert_uninterrupted(&harness);
    assert!(
        harness
            .list_subscribed(SubscriptionMode::Control)
            .contains(&0)
    );
    assert_eq!(harness.list_subscribed(SubscriptionMode::Headers).len(), 1);
}

#[test]
fn broadcast_that_ended_just_before_the_join_is_not_played_when_the_next_begins() {
    let mut harness = Harness::new(5, |_| {});
    harness.set_parts(
        &[
            append_end(create_parts(1, 19..=19, 0)),
            create_parts(2, 21..=30, 0),
        ]
        .concat(),
    );
    harness.watch_for(3000);
    assert_eq!(
        harness.list_plays()[0].1.part.header.position,
        Position::new(BASE + 21, 0)
    );
}

#[test]
fn trailing_standby_is_not_reported_for_replays() {
    let mut harness = Harness::start_live(|_| {});
    let standby = harness.list_subscribed(SubscriptionMode::Headers)[0];
    harness.relays[standby].latency_ms = 1700;
    harness.run_for(8000);
    assert!(!harness.has_rejection(gust_log::Rejection::Replayed));
}

#[test]
fn untried_standby_is_not_evicted_while_withholding_relays_are_tried() {
    const SOURCE: usize = 1;
    const STANDBY: usize = 2;
    let mut harness = Harness::new(6, |config| config.bootstrap.truncate(1));
    let carriers: Vec<_> = harness.relays[SOURCE..]
        .iter()
        .map(|relay| relay.advertisement.clone())
        .collect();
    for relay in &mut harness.relays {
        relay.sample.clear();
    }
    // The bootstrap relay is full, even for a subscriber that insists.
    harness.relays[0].parts.clear();
    harness.relays[0].filter = Some(Box::new(move |message| match message {
        Message::Live(LiveMessage::Subscribed { channel, .. }) => {
            let referral = LiveMessage::Referral {
                channel,
                reason: ReferralReason::Full,
                relays: carriers.clone(),
                retry_after_ms: 0,
            };
            vec![(0, referral.into())]
        }
        _ => vec![(0, message)],
    }));
    harness.relays[STANDBY].latency_ms = 100;
    for relay in &mut harness.relays[STANDBY + 1..] {
        relay.filter = delay_parts(|_| None);
    }
    harness.watch_for(5000);
    assert!(
        harness
            .list_subscribed(SubscriptionMode::Push)
            .contains(&SOURCE)
    );
    let connection = harness.find_connection(STANDBY).unwrap();

    // Both feeds stall, so nearer relays are dialled. Only the standby's feed recovers.
    harness.relays[SOURCE].filter = delay_parts(|_| None);
    harness.relays[STANDBY].feed_delay_ms = 1000;
    harness.run_for(1000);
    harness.relays[STANDBY].feed_delay_ms = 0;
    harness.run_for(3000);
    assert_eq!(harness.find_connection(STANDBY), Some(connection));
    assert!(
        harness
            .list_subscribed(SubscriptionMode::Push)
            .contains(&STANDBY)
    );
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn former_source_is_redialled_when_every_other_relay_is_malicious() {
    let mut harness = Harness::new(6, |config| config.playback = Playback::Paced);
    let honest = harness.relays[5].advertisement.clone();
    for relay in &mut harness.relays[..5] {
        (relay.referrals, relay.sample, relay.feed_delay_ms) =
            (Some(vec![honest.clone()]), Vec::new(), 8000);
    }
    harness.watch_for(3000);
    for relay in &mut harness.relays[..5] {
        relay.referrals = None;
    }
    harness.kill_relay(5);
    harness.run_for(20_000);
    harness.relays[5].is_frozen = false;
    harness.run_for(5000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn stale_feed_is_not_downloaded() {
    let mut harness = Harness::new(5, |_| {});
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = 8000);
    harness.watch_for(3000);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [0; 0]);
}

#[test]
fn viewer_is_small_enough_to_simulate_by_the_million() {
    let size = size_of::<gust_viewer::Viewer>();
    assert!(size <= 1536, "{size} bytes");
}

#[test]
fn relays_that_only_claim_a_head_are_not_promoted_in_turn() {
    let mut harness = Harness::start_live(|_| {});
    for relay in &mut harness.relays[..4] {
        relay.filter = Some(Box::new(|message| match message {
            Message::Live(LiveMessage::Part(_) | LiveMessage::Header(_)) => Vec::new(),
            message => vec![(0, message)],
        }));
    }
    harness.relays[4].feed_delay_ms = 3500;
    harness.run_for(8000);
    assert_uninterrupted(&harness);
}

#[test]
fn dials_slow_down_while_every_attempt_times_out() {
    let mut harness = Harness::new(12, |config| config.playback = Playback::Paced);
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.is_frozen = true);
    harness.watch_for(60_000);
    assert!(
        harness.dialled.len() <= 60,
        "{} dials",
        harness.dialled.len()
    );
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.is_frozen = false);
    harness.run_for(3500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn very_slow_handshakes_complete() {
    let mut harness = Harness::new(5, |_| {});
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.latency_ms = 1600);
    harness.publish_record(4, crate::harness::create_revocation(2));
    harness.watch_for(30_000);
    assert!(
        harness
            .events
            .iter()
            .any(|(_, event)| matches!(event, ViewerEvent::Revocation(_)))
    );
}

#[test]
fn only_source_is_not_asked_for_a_second_backlog_while_it_delivers() {
    let mut harness = Harness::start_live(|config| {
        *config = config.clone().with_only_relay(config.bootstrap[0].clone())
    });
    harness.relays[0].filter = Some(Box::new(|message| match &message {
        Message::Live(LiveMessage::Part(part)) => vec![
            (0, LiveMessage::Header(part.header.clone()).into()),
            (900, message),
        ],
        _ => vec![(0, message)],
    }));
    harness.run_for(8000);
    assert_uninterrupted(&harness);
    assert_eq!(harness.received_part_count, harness.list_plays().len());
}

#[test]
fn lure_does_not_capture_the_viewer() {
    let mut harness = Harness::new(12, |_| {});
    let roster: Vec<_> = harness
        .relays
        .iter()
        .map(|relay| relay.advertisement.clone())
        .collect();
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        match index {
            0..4 => relay.referrals = Some(roster[5..11].to_vec()),
            4 => relay.referrals = Some(roster[11..].to_vec()),
            5..11 => relay.filter = delay_parts(|_| None),
            _ => {}
        }
    }
    harness.watch_for(10_000);
    assert_uninterrupted(&harness);
}

#[test]
fn viewer_insists_when_referred_relays_are_unreachable() {
    let mut harness = Harness::new(6, |_| {});
    harness.relays[4].referrals = Some(vec![harness.relays[5].advertisement.clone()]);
    harness.relays[5].is_frozen = true;
    for relay in &mut harness.relays[..4] {
        relay.feed_delay_ms = 8000;
    }
    harness.watch_for(10_000);
    assert_uninterrupted(&harness);
}

#[test]
fn uncertified_referral_is_not_dialled() {
    let mut harness = Harness::new(5, |_| {});
    let (_, impostor) = create_relay(&derive_key("authority", 1), 99, "domain", 100);
    for relay in &mut harness.relays {
        relay.referrals = Some(vec![impostor.clone()]);
    }
    harness.watch_for(5000);
    assert_uninterrupted(&harness);
    assert_eq!(harness.dialled.len(), 5);
}

#[test]
fn pinned_viewer_contacts_one_relay_and_recovers_dropped_parts() {
    let mut harness = Harness::new(5, |config| {
        *config = config.clone().with_only_relay(config.bootstrap[2].clone())
    });
    harness.relays[2].referrals = Some(harness.relays[2].sample.clone());
    harness.relays[2].filter = delay_parts(|count| (count != 20).then_some(0));
    harness.watch_for(10_000);
    assert_uninterrupted(&harness);
    assert_eq!(harness.dialled, [2]);
}

#[test]
fn control_links_are_discovered_and_replaced() {
    let mut harness = Harness::new(8, |config| config.bootstrap.truncate(1));
    let list_working = |harness: &Harness| {
        let indices = (0..8).filter(|&index| {
            harness.find_connection(index).is_some() && !harness.relays[index].is_frozen
        });
        indices.collect::<Vec<_>>()
    };
    harness.watch_for(3000);
    assert_eq!(list_working(&harness).len(), 5);
    for index in list_working(&harness).into_iter().take(2) {
        harness.kill_relay(index);
    }
    harness.run_for(5000);
    assert_eq!(list_working(&harness).len(), 5);
    assert_uninterrupted(&harness);
}

#[test]
fn waiting_viewer_plays_a_broadcast_from_its_first_part_to_its_end() {
    let mut harness = Harness::new(5, |_| {});
    let parts = append_end(create_parts(1, 60..=62, 0));
    harness.set_parts(&[append_end(create_parts(1, 10..=19, 0)), parts.clone()].concat());
    harness.relays[0].filter = delay_parts(|_| None);
    harness.watch_for(30_000);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    assert!(!harness.has_state(ViewerState::Ended));
    harness.run_for(15_000);
    let played: Vec<_> = harness
        .list_plays()
        .iter()
        .map(|(_, play)| play.part.to_part())
        .collect();
    assert_eq!(played, parts);
    assert_eq!(harness.viewer.state(), ViewerState::Ended);
}

#[test]
fn publisher_restart_is_one_gap() {
    // A player does not wait for the record that closes the first run.
    for (playback, reason) in [
        (Playback::Lossless, GapReason::Restart),
        (Playback::Paced, GapReason::Unknown),
    ] {
        for restart_second in [26, 28, 45] {
            let mut harness = Harness::new(5, |config| config.playback = playback);
            let interrupted = &create_parts(1, 0..=25, 0)[..25 * 5 + 2];
            let parts = [interrupted, &create_parts(2, restart_second..=60, 0)].concat();
            harness.set_parts(&parts);
            // The second run does not link to the first, so only its seal shows where that one ended.
            let seal = gust_log::Statement::sign_seal(
                &crate::harness::create_key(2),
                parts[25 * 5 + 1].header.link(),
            );
            for relay in &mut harness.relays {
                (relay.archive, relay.statements) =
                    (Some(interrupted.to_vec()), vec![seal.clone()]);
            }
            harness.watch_for(restart_second * 1000 + 2000 - JOIN_MS);
            let gaps = harness.list_gaps();
            let gaps: Vec<_> = gaps
                .iter()
                .map(|gap| (gap.first, gap.last.sequence, gap.reason))
                .collect();
            assert_eq!(
                gaps,
                [(
                    Position::new(BASE + 25, 2),
                    BASE + restart_second - 1,
                    reason
                )]
            );
            assert_eq!(harness.viewer.state(), ViewerState::Live);
        }
    }
}

#[test]
fn player_returns_to_the_edge_after_an_outage() {
    for outage_ms in [1000, 3000, 4000, 4500, 6000, 30_000] {
        let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
        harness
            .relays
            .iter_mut()
            .for_each(|relay| relay.is_frozen = true);
        harness.run_for(outage_ms);
        harness
            .relays
            .iter_mut()
            .for_each(|relay| relay.is_frozen = false);
        harness.run_for(3500);
        assert_eq!(
            harness.viewer.state(),
            ViewerState::Live,
            "outage of {outage_ms} ms"
        );
        assert!(outage_ms > 3000 || harness.list_gaps().is_empty());
    }
}

#[test]
fn paused_viewer_resumes_without_a_gap() {
    let mut harness = Harness::start_live(|_| {});
    let play_count = harness.list_plays().len();
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(20_000);
    assert_eq!(harness.list_plays().len(), play_count);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(1000);
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn unreachable_network_is_reported() {
    let mut harness = Harness::new(5, |_| {});
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.is_frozen = true);
    harness.watch_for(5000);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    assert!(
        harness
            .find_event(&ViewerEvent::Warning(ViewerWarning::Unreachable))
            .is_some()
    );
}
