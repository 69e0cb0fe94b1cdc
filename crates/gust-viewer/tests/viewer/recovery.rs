//! Bounds on recovery from malicious relays, holes and a starved process.

use gust_log::{BroadcastId, LogWriter, Part, PartDraft, Position, Rejection, SaveState};
use gust_viewer::{Playback, ViewerEvent, ViewerState};
use gust_wire::{ArchiveMessage, LiveMessage, Message, Node, ReferralReason, SubscriptionMode};

use crate::broadcasts::sign_records;
use crate::delivery::{assert_uninterrupted, delay_parts};
use crate::harness::{BASE, Harness, create_key, get_channel};

#[test]
fn announcers_that_withhold_are_probed_in_few_rounds() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
    for relay in &mut harness.relays {
        relay.latency_ms += 30;
    }
    harness.watch_for(5000);
    for relay in &mut harness.relays[..4] {
        relay.filter = delay_parts(|_| None);
    }
    harness.run_for(8000);
    assert_uninterrupted(&harness);
    let latency_ms = harness.get_max_latency_ms(8000);
    assert!(latency_ms <= 2000, "{latency_ms} ms");
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [4]);
    assert!(harness.received_part_count <= harness.list_plays().len() + 2);
}

#[test]
fn source_that_keeps_pace_seconds_behind_is_replaced() {
    let mut harness = Harness::new(5, |_| {});
    for relay in &mut harness.relays {
        relay.feed_delay_ms = 2500;
    }
    // Its answer to a probe arrives after the source's own copy.
    harness.relays[4].latency_ms = 350;
    harness.watch_for(5000);
    harness.relays[4].feed_delay_ms = 0;
    harness.run_for(4500);
    assert!(harness.get_max_latency_ms(1000) <= 600);
}

#[test]
fn player_loses_only_the_rest_of_a_segment_to_a_hole_at_every_relay() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..127], &parts[128..]].concat());
    harness.run_for(10_000);
    let gaps = harness.list_gaps();
    let gaps: Vec<_> = gaps
        .iter()
        .map(|gap| (gap.first, gap.last.sequence))
        .collect();
    assert_eq!(gaps, [(Position::new(BASE + 25, 2), BASE + 25)]);
    assert!(!harness.has_state(ViewerState::Stalled));
}

#[test]
fn player_resumes_after_a_long_run_of_headers_without_parts() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| None);
    }
    harness.run_for(40_000);
    harness.relays[3].filter = None;
    harness.run_for(5000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn regroup_keeps_the_source_until_the_named_relay_delivers() {
    for is_honest in [true, false] {
        let mut harness = Harness::new(6, |_| {});
        harness.watch_for(3000);
        harness.relays[5].filter = delay_parts(move |_| is_honest.then_some(0));
        let relays = vec![harness.relays[5].advertisement.clone()];
        harness.send_from(
            0,
            LiveMessage::Regroup {
                channel: get_channel(),
                relays,
            },
        );
        harness.run_for(3000);
        let expected = if is_honest { 5 } else { 0 };
        assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [expected]);
        assert!(harness.get_max_latency_ms(3000) <= 270);
    }
}

#[test]
fn only_a_part_that_a_relay_pushes_twice_is_a_replay() {
    let mut harness = Harness::start_live(|_| {});
    harness.run_for(3000);
    // Part 90 precedes the session. A relay forwards such parts when a new upstream sends them.
    for (index, is_replay) in [(90, false), (105, true)] {
        let part = harness.relays[0].parts[index].clone();
        harness.send_from(0, LiveMessage::Part(part));
        harness.run_for(500);
        assert_eq!(harness.has_rejection(Rejection::Replayed), is_replay);
    }
}

#[test]
fn unreachable_referrals_do_not_delay_the_end_of_an_eclipse() {
    let mut harness = Harness::new(40, |config| config.playback = Playback::Paced);
    harness.watch_for(3000);
    let unreachable: Vec<_> = harness.relays[5..]
        .iter()
        .map(|relay| relay.advertisement.clone())
        .collect();
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        relay.is_frozen = index > 0;
    }
    harness.relays[0].parts.clear();
    for relays in unreachable.chunks(5).cycle().take(60) {
        let (channel, reason) = (get_channel(), ReferralReason::Full);
        harness.send_from(
            0,
            LiveMessage::Referral {
                channel,
                reason,
                relays: relays.to_vec(),
                retry_after_ms: 0,
            },
        );
        harness.run_for(500);
    }
    assert!(
        harness.dialled.len() <= 75,
        "{} dials",
        harness.dialled.len()
    );
    for relay in &mut harness.relays[..5] {
        relay.is_frozen = false;
    }
    harness.run_for(2500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn starved_process_ends_live_in_time() {
    for interval_ms in [700, 1100, 1500, 1900] {
        let mut harness = Harness::start_live(|_| {});
        let capture_ms = harness
            .list_plays()
            .last()
            .unwrap()
            .1
            .part
            .header
            .capture_time_ms;
        while !std::iter::from_fn(|| harness.viewer.poll_event())
            .any(|event| event == ViewerEvent::State(ViewerState::Stalled))
        {
            harness.elapsed_ms += interval_ms;
            harness.viewer.handle_timeout(harness.now());
        }
        let lag_ms = harness.get_true_time_ms() - capture_ms;
        assert!(
            lag_ms <= 5000,
            "scheduled every {interval_ms} ms: {lag_ms} ms"
        );
    }
}

#[test]
fn pinned_viewer_redials_a_relay_that_lost_power() {
    let mut harness = Harness::start_live(|config| {
        config.playback = Playback::Paced;
        *config = config.clone().with_only_relay(config.bootstrap[0].clone())
    });
    harness.relays[0].is_frozen = true;
    harness.run_for(6500);
    assert_eq!(harness.dialled, [0, 0]);
}

#[test]
fn player_is_not_live_the_moment_that_a_stalled_broadcast_resumes() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    let mut parts = harness.relays[0].parts[..125].to_vec();
    let mut writer = LogWriter::from_head(&parts[124].header);
    for index in 0..4 {
        let capture_time_ms = (BASE + 31) * 1000 + index * 200;
        let draft = PartDraft {
            payload: gust_log::Payload::new(vec![0]),
            capture_time_ms,
            ..Default::default()
        };
        parts.push(writer.append_part(&create_key(1), draft).unwrap());
    }
    harness.set_parts(&parts);
    harness.run_for(5000);
    // The first part is then later than any before it, and so is due at once.
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = 1500);
    harness.events.clear();
    harness.run_for(5500);
    let live_ms = harness
        .find_event(&ViewerEvent::State(ViewerState::Live))
        .unwrap();
    assert!(live_ms >= harness.list_plays()[0].0 + 300);
}

#[test]
fn chains_of_referrals_do_not_crowd_out_an_honest_bootstrap_relay() {
    const CARRIER: usize = 5;
    let mut harness = Harness::new(60, |_| {});
    let roster: Vec<_> = harness
        .relays
        .iter()
        .map(|relay| relay.advertisement.clone())
        .collect();
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        (relay.latency_ms, relay.sample) = (40, roster[CARRIER + 1..].to_vec());
        if index == CARRIER {
            continue;
        }
        // Every relay declines and names colluders. Only relay 4 also names the carrier, last.
        let colluders = roster[CARRIER + 1..].iter().cycle().skip(index * 5);
        let mut relays: Vec<_> = colluders.take(5).cloned().collect();
        if index == 4 {
            relays.splice(2.., [roster[CARRIER].clone()]);
        }
        relay.parts.clear();
        relay.filter = Some(Box::new(move |message| match message {
            Message::Live(LiveMessage::Subscribed { channel, .. }) => {
                let (reason, relays) = (ReferralReason::Full, relays.clone());
                vec![(
                    0,
                    LiveMessage::Referral {
                        channel,
                        reason,
                        relays,
                        retry_after_ms: 0,
                    }
                    .into(),
                )]
            }
            _ => vec![(0, message)],
        }));
    }
    harness.watch_for(2500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn backlog_that_a_relay_refuses_after_its_probe_is_requested_elsewhere_at_once() {
    let mut harness = Harness::start_live(|_| {});
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = 2000);
    harness.run_for(2000);
    harness.relays[0].is_frozen = true;
    let mut part_count = 0;
    harness.relays[1].filter = Some(Box::new(move |message| {
        part_count += usize::from(matches!(message, Message::Live(LiveMessage::Part(_))));
        let (channel, reason, relays) = (get_channel(), ReferralReason::Full, Vec::new());
        match part_count {
            ..=3 => vec![(0, message)],
            _ => vec![(
                0,
                LiveMessage::Referral {
                    channel,
                    reason,
                    relays,
                    retry_after_ms: 0,
                }
                .into(),
            )],
        }
    }));
    harness
        .relays
        .iter_mut()
        .for_each(|relay| relay.feed_delay_ms = 0);
    harness.run_for(550);
    assert!(harness.viewer.lag_ms(harness.now()) < Some(700));
}

/// Returns a lossless viewer, 180 ms from every relay, that has just learned of a hole of 8 s, and
/// the whole stream. The archive holds a shortened copy of the hole's first segment.
fn start_with_hole() -> (Harness, Vec<Part>) {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..127], &parts[167..]].concat());
    for relay in &mut harness.relays {
        (relay.latency_ms, relay.archive) = (90, Some(parts[..127].to_vec()));
    }
    harness.watch_for(13_200);
    (harness, parts)
}

#[test]
fn backlog_is_played_soon_after_its_upload_without_new_dials() {
    for upload_delay_ms in (1000..=3500).step_by(250) {
        let (mut harness, parts) = start_with_hole();
        harness.run_for(500);
        let dial_count = harness.dialled.len();
        harness.run_for(upload_delay_ms - 500);
        assert_eq!(harness.viewer.state(), ViewerState::Stalled);
        harness.relays[2].archive = Some(parts[..170].to_vec());
        harness.run_for(1000);
        assert_eq!(
            harness.viewer.state(),
            ViewerState::Live,
            "upload after {upload_delay_ms} ms"
        );
        assert_eq!(harness.dialled.len(), dial_count);
        assert!(harness.list_gaps().is_empty());
    }
}

#[test]
fn backlog_that_is_never_uploaded_becomes_a_gap() {
    let (mut harness, parts) = start_with_hole();
    for relay in &mut harness.relays {
        relay.archive = Some([&parts[..127], &parts[170..]].concat());
    }
    harness.set_unstored_state(SaveState::Abandoned);
    harness.run_for(15_000);
    assert!(!harness.list_gaps().is_empty());
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn parts_announced_before_a_long_outage_are_not_given_up_during_it() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
    let parts = harness.relays[0].parts.clone();
    // Part 130 crossed the partition, but the three before it did not.
    harness.set_parts(&[&parts[..127], &parts[130..131], &parts[280..]].concat());
    for relay in &mut harness.relays {
        relay.archive = Some(parts[..127].to_vec());
    }
    harness.watch_for(36_500);
    assert_eq!(harness.list_gaps(), []);
    harness.relays[2].archive = Some(parts[..285].to_vec());
    harness.run_for(500);
    assert_eq!(harness.list_gaps(), []);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn fetch_keeps_its_connections_when_the_stream_resumes() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Lossless);
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..125], &parts[175..]].concat());
    for relay in &mut harness.relays {
        (relay.latency_ms, relay.archive) = (90, Some(parts[..125].to_vec()));
    }
    // The fetch starts after a jittered read of the records, and before the stream resumes.
    harness.watch_for(14_000);
    let dial_count = harness.dialled.len();
    assert_eq!(dial_count, 10);
    harness.run_for(800);
    harness.relays[2].archive = Some(parts[..175].to_vec());
    harness.run_for(800);
    assert_eq!(harness.dialled.len(), dial_count);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

/// Returns a lossless viewer that lacks the parts after 25.1, and the parts of both broadcasts. The
/// second starts at 35, and links to the part at `linked_index`. Two relays are unreachable.
fn start_with_replaced_broadcast(linked_index: usize) -> (Harness, Vec<Part>, Vec<Part>) {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Lossless);
    let first = harness.relays[0].parts[..=linked_index].to_vec();
    let broadcast = BroadcastId {
        first_sequence: BASE + 35,
        nonce: 1,
    };
    let mut writer = LogWriter::new(broadcast, Some(first[linked_index].header.link()));
    let key = create_key(1);
    let drafts = harness.relays[0].parts[175..].iter().map(|part| PartDraft {
        payload: gust_log::Payload::new(vec![0]),
        flags: part.header.flags,
        capture_time_ms: part.header.capture_time_ms,
        ..Default::default()
    });
    let second: Vec<_> = drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect();
    let held = [&first[..127], &second].concat();
    for (index, relay) in harness.relays.iter_mut().enumerate() {
        (relay.parts, relay.archive, relay.is_frozen) =
            (held.clone(), Some(held.clone()), index > 2);
    }
    (harness, first, second)
}

#[test]
fn unreachable_end_of_a_broadcast_does_not_hold_up_the_next_one() {
    let (mut harness, first, second) = start_with_replaced_broadcast(127);
    // A standby has taken over, so nobody closes the first broadcast.
    let records = [&first[..5], &second[..5]]
        .map(|parts| sign_records(&Vec::from_iter(parts), None, |_| SaveState::Saved));
    (harness.relays.iter_mut()).for_each(|relay| relay.broadcasts = Some(records[0].clone()));
    harness.run_for(36_000 - harness.elapsed_ms);
    (harness.relays.iter_mut()).for_each(|relay| relay.broadcasts = Some(records.concat()));
    harness.run_for(39_500 - harness.elapsed_ms);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    let gaps = harness.list_gaps();
    assert_eq!(
        Vec::from_iter(
            gaps.iter()
                .map(|gap| (gap.first, gap.last.sequence, gap.reason.as_str()))
        ),
        [
            (Position::new(BASE + 25, 2), BASE + 25, "unavailable"),
            (Position::new(BASE + 26, 0), BASE + 34, "unknown")
        ]
    );
}

#[test]
fn end_of_a_broadcast_is_played_if_a_restarted_publisher_uploads_it() {
    let (mut harness, first, second) = start_with_replaced_broadcast(139);
    harness.run_for(38_000 - harness.elapsed_ms);
    harness.relays[1].archive = Some([first, second].concat());
    harness.run_for(1500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps()[0].first, Position::new(BASE + 28, 0));
}

#[test]
fn sealed_fragment_is_played_without_waiting_for_a_longer_upload() {
    let (mut harness, first, second) = start_with_replaced_broadcast(136);
    harness.run_for(38_000 - harness.elapsed_ms);
    let seal = gust_log::Statement::sign_seal(&create_key(1), first[136].header.link());
    harness.relays[1].archive = Some([first, second].concat());
    harness.relays[1].filter = Some(Box::new(move |message| match message {
        Message::Archive(ArchiveMessage::Listing(mut listing)) => {
            listing.statements.push(seal.clone());
            vec![(0, ArchiveMessage::Listing(listing).into())]
        }
        _ => vec![(0, message)],
    }));
    harness.run_for(1500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps()[0].first, Position::new(BASE + 27, 2));
}

#[test]
fn saved_parts_do_not_overtake_live_parts_that_arrived_during_a_pause() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Lossless);
    let parts = harness.relays[0].parts.clone();
    for relay in &mut harness.relays {
        relay.archive = Some(parts.clone());
        relay.filter = Some(Box::new(|message| match message {
            Message::Live(LiveMessage::Part(_)) => Vec::new(),
            Message::Archive(_) => vec![(600, message)],
            _ => vec![(0, message)],
        }));
    }
    harness.run_for(3000);
    harness.viewer.set_paused(harness.now(), true);
    let filter = harness.relays[0].filter.take();
    for part in &parts[22 * 5..25 * 5] {
        harness.send_from(0, LiveMessage::Part(part.clone()));
    }
    harness.relays[0].filter = filter;
    harness.run_for(6000);
    harness.viewer.set_paused(harness.now(), false);
    harness.run_for(4000);
    let (_, last_play) = *harness.list_plays().last().unwrap();
    assert!(last_play.part.header.position.sequence >= BASE + 25);
    assert_eq!(harness.list_gaps(), []);
}

#[test]
fn dripping_relay_that_lists_a_backlog_first_does_not_delay_it() {
    let (mut harness, parts) = start_with_hole();
    let mut data_count = 0;
    harness.relays[1].filter = Some(Box::new(move |message| {
        let is_data = matches!(
            message,
            Message::Archive(gust_wire::ArchiveMessage::Data { .. })
        );
        data_count += u64::from(is_data);
        vec![(if is_data { 150 * data_count } else { 0 }, message)]
    }));
    harness.relays[1].archive = Some(parts.clone());
    harness.run_for(500);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    harness.relays[2].archive = Some(parts);
    harness.run_for(1500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(harness.list_gaps(), []);
}

#[test]
fn relay_that_forwards_an_old_header_after_a_partition_is_not_named() {
    let mut harness = Harness::start_live(|_| {});
    for index in [115, 60] {
        let header = harness.relays[0].parts[index].header.clone();
        harness.send_from(0, LiveMessage::Header(header));
    }
    harness.run_for(500);
    let expected = gust_viewer::ViewerEvent::Rejected {
        relay: None,
        reason: Rejection::Replayed,
    };
    assert!(harness.find_event(&expected).is_some());
}
