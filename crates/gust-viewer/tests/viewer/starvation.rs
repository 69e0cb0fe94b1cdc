//! A player whose only honest relay is distant, slow to start, or behind a slow link.

use gust_log::{LogWriter, PartDraft, PartFlags, Position};
use gust_viewer::{Playback, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message, Start, Subscription, SubscriptionMode};

use crate::delivery::delay_parts;
use crate::harness::{BASE, Harness, create_key};
use crate::relay::{Filter, PART_MS};

fn start_player() -> Harness {
    Harness::start_live(|config| config.playback = Playback::Paced)
}

/// Returns the relay and the first position of each request for parts, alone or as a push.
fn list_requests(harness: &Harness) -> Vec<(usize, Position)> {
    let sent = harness.sent.iter();
    sent.filter_map(|(index, message)| match message {
        Message::Live(LiveMessage::GetParts { first, .. }) => Some((*index, *first)),
        Message::Live(LiveMessage::Subscribe(Subscription {
            mode: SubscriptionMode::Push,
            start: Start::Position(first),
            ..
        })) => Some((*index, *first)),
        _ => None,
    })
    .collect()
}

/// Sends `count` consecutive parts from `first` on, from the relay at `index`.
fn send_parts(harness: &mut Harness, index: usize, first: Position, count: usize) {
    let parts = harness.relays[index].parts.clone().into_iter();
    for part in parts
        .filter(|part| part.header.position >= first)
        .take(count)
    {
        harness.send_from(index, LiveMessage::Part(part));
    }
}

/// Returns a player that has skipped because every relay withholds, and its first missing position.
fn start_skipping() -> (Harness, Position) {
    let mut harness = start_player();
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| None);
    }
    harness.run_for(4400);
    let missing = list_requests(&harness)[0].1;
    (harness, missing)
}

#[test]
fn relay_whose_probe_arrives_after_a_skip_is_kept_and_asked_first() {
    let (mut harness, missing) = start_skipping();
    harness.relays[4].filter = None;
    send_parts(&mut harness, 4, missing, 5);
    harness.sent.clear();
    harness.run_for(1000);
    assert_eq!(harness.dialled.len(), 5);
    assert_eq!(list_requests(&harness)[0].0, 4);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn skip_reaches_the_only_relay_that_delivers_in_few_rounds() {
    let mut harness = start_player();
    let parts = harness.relays[0].parts.clone();
    harness.set_parts(&[&parts[..120], &parts[150..]].concat());
    harness.run_for(2000);
    for relay in &mut harness.relays {
        (relay.filter, relay.feed_delay_ms) = (delay_parts(|_| None), 2000);
    }
    harness.run_for(6400);
    harness.sent.clear();
    for relay in &mut harness.relays {
        relay.feed_delay_ms = 0;
    }
    harness.relays[4].filter = None;
    harness.run_for(1000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn occasional_parts_do_not_hold_the_search_at_its_first_stage() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
    for relay in &mut harness.relays[1..] {
        relay.referrals = Some(Vec::new());
    }
    harness.watch_for(3000);
    // Headers stay fresh, and parts arrive at half of the stream's rate.
    let mut delay_ms = 0;
    harness.relays[0].filter = Some(Box::new(move |message| match &message {
        Message::Live(LiveMessage::Part(part)) => {
            delay_ms += PART_MS;
            vec![
                (0, LiveMessage::Header(part.header.clone()).into()),
                (delay_ms, message),
            ]
        }
        _ => vec![(0, message)],
    }));
    harness.run_for(8000);
    let latency_ms = harness.get_max_latency_ms(8000);
    assert!(latency_ms <= 1900, "{latency_ms} ms");
}

#[test]
fn player_drops_its_buffer_if_late_timers_keep_it_from_being_live() {
    let mut harness = start_player();
    harness.elapsed_ms += 4000;
    harness.run_for(1000);
    assert!(harness.find_event(&ViewerEvent::Flush).is_some());
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

/// Returns a player whose source pauses for 2.5 s, and then sends at 1.54 times the stream's rate.
/// The standbys have yet to deliver their probes.
fn start_catching_up() -> Harness {
    let mut harness = start_player();
    harness.run_for(2000);
    for relay in &mut harness.relays {
        relay.filter = delay_parts(|_| None);
    }
    // TCP slow start, with a loss, spaces the first three parts.
    harness.relays[0].filter = delay_parts(|index| match index {
        ..3 => Some(700 + index * 600),
        _ => Some(2700u64.saturating_sub(index * 70)),
    });
    harness
}

#[test]
fn supplier_that_fills_a_slow_link_is_not_blamed_for_its_slow_start() {
    let mut harness = start_catching_up();
    harness.run_for(3700);
    harness.sent.clear();
    harness.run_for(3000);
    assert_eq!(list_requests(&harness), []);
}

#[test]
fn unrequested_duplicate_does_not_earn_the_push() {
    let mut harness = start_player();
    harness.run_for(2000);
    let played = harness.list_plays().last().unwrap().1.part.header.position;
    for relay in &mut harness.relays[1..] {
        relay.feed_delay_ms = 5000;
    }
    harness.relays[0].filter = Some(Box::new(|message| match &message {
        Message::Live(LiveMessage::Part(part)) => {
            vec![(0, LiveMessage::Header(part.header.clone()).into())]
        }
        _ => vec![(0, message)],
    }));
    harness.run_for(2000);
    send_parts(&mut harness, 1, played, 1);
    harness.run_for(200);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [0]);
}

#[test]
fn join_leaves_a_source_that_stays_behind_every_entry_point() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
    harness.relays[0].feed_delay_ms = 3000;
    for relay in &mut harness.relays[1..] {
        relay.latency_ms = 20;
    }
    // Parts of 100 ms look like a backlog to a viewer that has yet to measure the stream.
    let mut writer = LogWriter::from_head(&harness.relays[0].parts[49].header);
    let key = create_key(1);
    let drafts = (100..300).map(|index| PartDraft {
        payload: gust_log::Payload::new(vec![0]),
        flags: PartFlags {
            is_keyframe: index % 10 == 0,
            is_last: index % 10 == 9,
            ..Default::default()
        },
        capture_time_ms: BASE * 1000 + index * 100,
        ..Default::default()
    });
    let parts: Vec<_> = drafts
        .map(|draft| writer.append_part(&key, draft).unwrap())
        .collect();
    harness.set_parts(&parts);
    harness.relays[0].filter = delay_parts(|_| Some(150));
    harness.watch_for(2500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn skip_to_a_stale_head_is_repeated_once_headers_catch_up() {
    let mut harness = start_player();
    for relay in &mut harness.relays {
        (relay.filter, relay.feed_delay_ms) = (delay_parts(|_| None), 2200);
    }
    harness.run_for(4300);
    // The relays have found a new upstream, which lacks the earlier parts.
    let parts = harness.relays[0].parts[130..].to_vec();
    harness.set_parts(&parts);
    for relay in &mut harness.relays {
        (relay.filter, relay.feed_delay_ms) = (None, 0);
    }
    harness.run_for(700);
    assert!(harness.get_max_latency_ms(700) <= 2000);
}

#[test]
fn player_waits_for_a_part_that_can_still_play_live() {
    let mut harness = start_player();
    for relay in &mut harness.relays {
        relay.feed_delay_ms = 2200;
        relay.filter = Some(Box::new(|message| {
            let is_delayed = matches!(&message, Message::Live(LiveMessage::Part(part))
                if part.header.position == Position::new(BASE + 26, 3));
            vec![(1400 * u64::from(is_delayed), message)]
        }));
    }
    harness.run_for(9000);
    assert_eq!(harness.list_gaps(), []);
    assert!(!harness.has_state(ViewerState::Stalled));
}

#[test]
fn player_that_resumed_just_in_time_keeps_its_buffer_as_its_proof_ages() {
    for delay_ms in (4300..4450).step_by(10) {
        let mut harness = Harness::new(1, |config| config.playback = Playback::Paced);
        harness.watch_for(3000);
        harness.relays[0].filter =
            delay_parts(move |index| Some(u64::saturating_sub(delay_ms, index * PART_MS)));
        harness.run_for(7000);
        harness.events.clear();
        harness.run_for(30_000);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
        assert_eq!(
            harness.find_event(&ViewerEvent::Flush),
            None,
            "delay_ms {delay_ms}"
        );
    }
}

pub fn announce_and_delay(delay_ms: u64) -> Option<Filter> {
    Some(Box::new(move |message| match &message {
        Message::Live(LiveMessage::Part(part)) => vec![
            (0, LiveMessage::Header(part.header.clone()).into()),
            (delay_ms, message),
        ],
        _ => vec![(0, message)],
    }))
}

/// Sends the part at `position` from the relay at `index`, past its filter.
fn deliver_part(harness: &mut Harness, index: usize, position: Position) {
    let filter = harness.relays[index].filter.take();
    send_parts(harness, index, position, 1);
    harness.relays[index].filter = filter;
}

#[test]
fn probe_that_arrives_seconds_late_does_not_earn_the_push() {
    let mut harness = Harness::new(2, |config| config.playback = Playback::Paced);
    harness.relays[1].latency_ms = 350;
    harness.watch_for(3000);
    harness.relays[0].filter = announce_and_delay(2000);
    harness.relays[1].filter = delay_parts(|_| None);
    // The standby announces for a while, and is last probed 2 s before the end.
    for (feed_delay_ms, duration_ms) in [(9000, 1800), (0, 1200), (9000, 4000)] {
        harness.relays[1].feed_delay_ms = feed_delay_ms;
        harness.run_for(duration_ms);
    }
    let (index, probed) = list_requests(&harness).pop().unwrap();
    assert_eq!(index, 1);
    deliver_part(&mut harness, 1, probed);
    harness.run_for(400);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [0]);
}
