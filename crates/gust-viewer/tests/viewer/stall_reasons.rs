//! The stated reason for no video, and the range that can be played.

use gust_log::fixtures::derive_key;
use gust_log::{PartDraft, PartFlags, Payload, Signed};
use gust_viewer::{AvailableRange, Playback, StallReason, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message, Node, ReferralReason};

use crate::delivery::{append_end, delay_parts};
use crate::harness::{BASE, Harness, create_parts, create_revocation, get_channel};
use crate::relay::{PART_MS, Relay};

fn refuse_subscriptions(relay: &mut Relay, reason: ReferralReason) {
    relay.parts.clear();
    relay.filter = Some(Box::new(move |message| match message {
        Message::Live(LiveMessage::Subscribed { .. }) => {
            let referral = LiveMessage::Referral {
                channel: get_channel(),
                reason,
                relays: Vec::new(),
                retry_after_ms: 1000,
            };
            vec![(0, referral.into())]
        }
        message => vec![(0, message)],
    }));
}

fn list_reasons(harness: &Harness) -> Vec<StallReason> {
    let events = harness.events.iter();
    events
        .filter_map(|(_, event)| match event {
            ViewerEvent::Stall(reason) => Some(*reason),
            _ => None,
        })
        .collect()
}

/// A reason, and the change to every relay that causes it.
type Case = (StallReason, fn(&mut Relay));

#[test]
fn new_visitor_is_given_the_true_reason_and_no_other() {
    let cases: [Case; 10] = [
        (StallReason::NotLiveYet, |relay| relay.parts.clear()),
        (StallReason::Ended, |relay| {
            relay.parts = append_end(create_parts(1, 0..=5, 0))
        }),
        (StallReason::StreamerOffline, |relay| {
            relay.parts.truncate(30)
        }),
        (StallReason::Revoked, |relay| {
            relay.parts.clear();
            relay.records.push(create_revocation(2));
        }),
        (StallReason::Retired, |relay| {
            relay.records.push(create_revocation(u64::MAX))
        }),
        (StallReason::NotAdmitted, |relay| {
            refuse_subscriptions(relay, ReferralReason::NotAdmitted)
        }),
        (StallReason::RelaysBusy, |relay| {
            refuse_subscriptions(relay, ReferralReason::Full)
        }),
        (StallReason::Unreachable, |relay| relay.is_frozen = true),
        (StallReason::Delayed, |relay| relay.feed_delay_ms = 8000),
        (StallReason::SlowConnection, |relay| {
            relay.filter = delay_parts(|index| Some(3000 + index * PART_MS * 4))
        }),
    ];
    for (expected, change_relay) in cases {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
        harness.relays.iter_mut().for_each(change_relay);
        harness.watch_for(5000);
        assert_eq!(harness.viewer.stall_reason(), Some(expected));
        harness.run_for(25_000);
        assert_eq!(list_reasons(&harness), [expected]);
    }
}

#[test]
fn only_a_lasting_pause_is_given_as_the_reason() {
    let [unpaused, mut harness] = [false, true].map(|has_pauses| {
        let mut harness = Harness::new(5, |_| {});
        for relay in &mut harness.relays {
            relay.filter = delay_parts(|index| Some(index * PART_MS * 4));
        }
        harness.watch_for(0);
        for _ in 0..600 {
            for is_paused in [has_pauses, false] {
                harness.viewer.set_paused(harness.now(), is_paused);
                harness.run_for(10);
            }
        }
        harness
    });
    assert!(list_reasons(&unpaused).contains(&StallReason::SlowConnection));
    assert_eq!(list_reasons(&harness), list_reasons(&unpaused));
    harness.viewer.set_paused(harness.now(), true);
    harness.run_for(2000);
    assert_eq!(harness.viewer.stall_reason(), Some(StallReason::Paused));
}

#[test]
fn reason_follows_an_outage_of_the_relays_while_the_streamer_is_offline() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Paced);
    assert_eq!(harness.viewer.stall_reason(), None);
    harness.set_parts(&create_parts(1, 0..=23, 0));
    harness.run_for(8000);
    (0..5).for_each(|index| harness.kill_relay(index));
    harness.run_for(8000);
    for relay in &mut harness.relays {
        relay.is_frozen = false;
    }
    harness.run_for(6000);
    use StallReason::{StreamerOffline, Unreachable};
    assert_eq!(
        list_reasons(&harness),
        [StreamerOffline, Unreachable, StreamerOffline]
    );
}

#[test]
fn empty_parts_of_a_stopped_encoder_are_not_live() {
    let mut harness = Harness::new(5, |_| {});
    harness.set_drafts((10_000..50_000).step_by(PART_MS as usize).map(|time_ms| {
        let has_media = time_ms < 24_000;
        PartDraft {
            flags: PartFlags {
                is_keyframe: has_media && time_ms % 1000 == 0,
                is_last: time_ms % 1000 == 800,
                ..Default::default()
            },
            capture_time_ms: BASE * 1000 + time_ms,
            payload: Payload::new(vec![0; usize::from(has_media)]),
            init: Some(Payload::new(vec![0])),
        }
    }));
    harness.watch_for(3000);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    harness.run_for(5300);
    assert_eq!(harness.viewer.state(), ViewerState::Stalled);
    assert_eq!(list_reasons(&harness), [StallReason::EncoderStopped]);
}

#[test]
fn range_of_an_ended_show_covers_its_earlier_broadcasts() {
    let mut harness = Harness::new(5, |_| {});
    harness.set_parts(
        &[
            create_parts(2, 0..=3, 0),
            append_end(create_parts(1, 8..=9, 0)),
        ]
        .concat(),
    );
    // The keys have long expired, and one relay lies about its oldest segment.
    harness.elapsed_ms = 3_600_000;
    harness.relays[1].parts.drain(..20);
    harness.watch_for(3000);
    let expected = AvailableRange {
        first_sequence: BASE,
        last_sequence: BASE + 10,
        broadcast_sequence: BASE + 8,
        last_capture_time_ms: (BASE + 10) * 1000,
        has_ended: true,
    };
    assert_eq!(harness.viewer.available_range(), Some(expected));
    assert_eq!(harness.viewer.stall_reason(), Some(StallReason::Ended));
}

#[test]
fn empty_parts_of_a_byte_stream_are_not_live() {
    for (media_end_ms, is_live_at_first) in [(25_000, true), (15_000, false)] {
        let mut harness = Harness::new(5, |_| {});
        harness.set_drafts(
            (10_000..60_000)
                .step_by(200)
                .map(|time_ms| gust_log::PartDraft {
                    payload: gust_log::Payload::new(vec![0; usize::from(time_ms < media_end_ms)]),
                    flags: gust_log::PartFlags {
                        is_keyframe: time_ms % 1000 == 0,
                        is_last: time_ms % 1000 == 800,
                        ..Default::default()
                    },
                    capture_time_ms: BASE * 1000 + time_ms,
                    init: None,
                }),
        );
        harness.watch_for(9300);
        assert_eq!(harness.has_state(ViewerState::Live), is_live_at_first);
        assert_eq!(
            harness.viewer.stall_reason(),
            Some(StallReason::EncoderStopped)
        );
    }
}

#[test]
fn range_of_a_revoked_broadcast_is_available_and_outlasts_a_seek() {
    let mut harness = Harness::new(5, |_| {});
    let parts = [
        create_parts(1, 0..=3, 0),
        append_end(create_parts(1, 5..=9, 0)),
    ]
    .concat();
    for relay in &mut harness.relays {
        (relay.parts, relay.records) = (parts.clone(), vec![create_revocation(2)]);
    }
    for _ in 0..2 {
        harness.watch_for(1000);
        let range = harness.viewer.available_range().unwrap();
        assert_eq!(
            (range.first_sequence, range.last_sequence, range.has_ended),
            (BASE, BASE + 10, true)
        );
        for relay in &mut harness.relays {
            relay.filter = Some(Box::new(|mut message| {
                if let Message::Live(LiveMessage::Subscribed {
                    oldest_sequence, ..
                }) = &mut message
                {
                    *oldest_sequence = None;
                }
                vec![(0, message)]
            }));
        }
    }
}

#[test]
fn pause_of_the_viewer_is_not_the_silence_of_the_streamer() {
    let mut harness = Harness::start_live(|_| {});
    harness.elapsed_ms += 6000;
    harness.viewer.handle_timeout(harness.now());
    harness.run_for(3000);
    let offline = ViewerEvent::Stall(StallReason::StreamerOffline);
    assert_eq!(harness.find_event(&offline), None);
}

#[test]
fn three_blocking_relays_do_not_show_that_a_channel_is_not_admitted() {
    for is_live in [true, false] {
        let mut harness = Harness::new(5, |config| config.playback = Playback::Paced);
        if !is_live {
            harness.set_parts(&[]);
        }
        for relay in &mut harness.relays[..3] {
            refuse_subscriptions(relay, ReferralReason::NotAdmitted);
        }
        harness.watch_for(15_000);
        let expected = Vec::from_iter((!is_live).then_some(StallReason::NotLiveYet));
        assert_eq!(list_reasons(&harness), expected);
    }
}

#[test]
fn stale_feed_is_not_blamed_on_idle_relays() {
    let mut harness = Harness::start_live(|config| config.playback = Playback::Streamed);
    for _ in 0..100 {
        for relay in &mut harness.relays {
            relay.feed_delay_ms += 200;
        }
        harness.run_for(300);
    }
    assert_eq!(harness.viewer.stall_reason(), Some(StallReason::Delayed));
}

#[test]
fn silence_of_expired_relays_is_not_the_streamers() {
    let mut harness = Harness::new(5, |config| config.playback = Playback::Streamed);
    harness.set_parts(&create_parts(1, 0..=24, 0));
    for (relay, index) in harness.relays.iter_mut().zip(0..) {
        let mut entry = relay.advertisement.content().clone();
        let mut certificate = entry.certificate.content().clone();
        certificate.expires_at_seconds = BASE + 25;
        entry.certificate = Signed::sign(certificate, &derive_key("authority", 0));
        relay.advertisement = Signed::sign(entry, &derive_key("relay", index));
    }
    harness.watch_for(20_000);
    assert_eq!(list_reasons(&harness), [StallReason::Unreachable]);
}

#[test]
fn viewer_whose_relays_all_block_the_channel_finds_another() {
    let mut harness = Harness::new(8, |_| {});
    let homes = Vec::from_iter(
        harness.relays[..3]
            .iter()
            .map(|relay| relay.advertisement.clone()),
    );
    for relay in &mut harness.relays[..7] {
        refuse_subscriptions(relay, ReferralReason::NotAdmitted);
        let (mut refuse, homes) = (relay.filter.take().unwrap(), homes.clone());
        relay.filter = Some(Box::new(move |message| {
            let mut messages = refuse(message);
            if let [(_, Message::Live(LiveMessage::Referral { relays, .. }))] = &mut messages[..] {
                relays.clone_from(&homes);
            }
            messages
        }));
    }
    harness.watch_for(4500);
    assert_eq!(harness.viewer.state(), ViewerState::Live);
    assert_eq!(list_reasons(&harness), []);
}
