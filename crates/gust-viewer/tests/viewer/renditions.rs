//! Streams with several renditions. Slow links are simulated in `gust-lab`.

use gust_log::{
    LogWriter, Manifest, Part, PartDraft, PartFlags, Payload, Rendition, RenditionChunk,
    RenditionSet,
};
use gust_viewer::{Playback, RenditionChoice, StartAt, ViewerEvent, ViewerState, ViewerWarning};
use gust_wire::{LiveMessage, Message, SubscriptionMode};

use crate::delivery::assert_uninterrupted;
use crate::harness::{BASE, Harness, create_key, get_channel};

/// A rendition of this height has no bytes from 25 s on.
const STOPPED_HEIGHT: u16 = 90;

/// Returns a player of a stream with renditions of these `heights`, 0 being audio. All but the first
/// have a keyframe every 400 ms.
fn create_player(heights: &[u16], choice: RenditionChoice) -> Harness {
    create_player_with(heights, choice, u64::MAX, 1)
}

/// The same for a stream that has no renditions from capture time `end_ms` on, and signs
/// `burst_size` parts at a time.
fn create_player_with(
    heights: &[u16],
    choice: RenditionChoice,
    end_ms: u64,
    burst_size: usize,
) -> Harness {
    let mut harness = Harness::new(5, |config| {
        (config.playback, config.rendition) = (Playback::Paced, choice)
    });
    let renditions = heights.iter().map(|&height| Rendition {
        name: format!("{height}p"),
        width: height,
        height,
        init: vec![height as u8].into(),
    });
    let init = Manifest {
        renditions: renditions.collect(),
    }
    .to_init();
    let times = (10_000..70_000).step_by(200);
    let slices = times.flat_map(|time_ms| (0..burst_size).map(move |offset| (time_ms, offset)));
    harness.set_drafts(slices.map(|(time_ms, offset)| {
        let chunks = heights
            .iter()
            .enumerate()
            .map(|(index, &height)| RenditionChunk {
                data: vec![
                    0;
                    (1 + usize::from(height))
                        * usize::from(height != STOPPED_HEIGHT || time_ms < 25_000)
                ]
                .into(),
                is_keyframe: offset == 0 && time_ms % if index == 0 { 2000 } else { 400 } == 0,
            });
        PartDraft {
            payload: match time_ms < end_ms {
                true => Payload::take_renditions(&mut chunks.collect::<Vec<_>>()),
                false => Payload::new(vec![0; 100]),
            },
            init: (time_ms < end_ms).then(|| Payload::new(init.clone())),
            flags: PartFlags {
                is_keyframe: offset == 0 && time_ms % 2000 == 0,
                is_last: offset + 1 == burst_size && time_ms % 1000 == 800,
                ..Default::default()
            },
            capture_time_ms: BASE * 1000 + time_ms,
        }
    }));
    harness
}

/// Returns the renditions in the order played, after checking that each began at one of its keyframes.
fn list_played(harness: &Harness) -> Vec<usize> {
    let mut indices = Vec::new();
    for (_, play) in harness.list_plays() {
        let index = play.rendition.as_ref().unwrap().index;
        assert!(play.part.get_media(index).is_some());
        if indices.last() != Some(&index) {
            assert!(play.part.header.is_rendition_keyframe(index));
            indices.push(index);
        }
    }
    indices
}

#[test]
fn auto_joins_at_low_video_and_reaches_the_highest_without_a_gap() {
    for (heights, first) in [
        (&[1080, 720, 360, 0][..], 2),
        (&[720, 360, 0], 1),
        (&[720, 360], 1),
    ] {
        let mut harness = create_player(heights, RenditionChoice::Auto);
        harness.watch_for(12_000);
        assert_uninterrupted(&harness);
        let played = list_played(&harness);
        assert_eq!((played[0], played[played.len() - 1]), (first, 0));
        assert_eq!(
            harness.relays[0].selection.get(),
            RenditionSet::from_index(0)
        );
    }
}

#[test]
fn auto_after_a_choice_of_audio_returns_to_video_without_a_probe() {
    let mut harness = create_player(&[720, 360, 0], "0p".into());
    harness.watch_for(3000);
    harness
        .viewer
        .set_rendition(harness.now(), RenditionChoice::Auto);
    // A probe would wait for a second without a queue, and then overlap for another.
    harness.run_for(900);
    assert_eq!(list_played(&harness), [2, 1]);
    assert_uninterrupted(&harness);
}

#[test]
fn auto_stays_below_a_rendition_that_cannot_be_decoded() {
    let choice = RenditionChoice::AutoBelow("1080p".into());
    let mut harness = create_player(&[1080, 720, 360, 0], choice);
    harness.watch_for(20_000);
    assert_eq!(list_played(&harness), [2, 1]);
}

#[test]
fn source_that_ignores_a_step_up_is_replaced() {
    let mut harness = create_player(&[720, 360], RenditionChoice::Auto);
    harness.relays[0].filter = Some(Box::new(|mut message| {
        if let Message::Live(LiveMessage::Part(part)) = &mut message
            && let Some(lowered) = part.select_renditions(RenditionSet::from_index(1))
        {
            *part = lowered;
        }
        vec![(0, message)]
    }));
    harness.watch_for(20_000);
    assert_uninterrupted(&harness);
    assert_eq!(list_played(&harness), [1, 0]);
}

#[test]
fn late_streamer_does_not_lower_the_quality() {
    let mut harness = create_player_with(&[720, 360, 0], RenditionChoice::Auto, u64::MAX, 4);
    harness.watch_for(8000);
    for _ in 0..10 {
        for relay in &mut harness.relays {
            relay.feed_delay_ms += 200;
        }
        harness.run_for(400);
    }
    harness.run_for(4000);
    assert_eq!(list_played(&harness), [1, 0]);
}

#[test]
fn choice_holds_and_changes_without_a_gap() {
    let mut harness = create_player(&[1080, 720, 360, 0], "720P".into());
    harness.watch_for(5000);
    for choice in ["lowest", "highest", "0p"] {
        harness.viewer.set_rendition(harness.now(), choice.into());
        harness.run_for(5000);
    }
    assert_uninterrupted(&harness);
    assert_eq!(list_played(&harness), [1, 2, 0, 3]);
}

#[test]
fn unknown_name_plays_the_highest_with_one_warning() {
    let mut harness = create_player(&[720, 360], "4k".into());
    harness.watch_for(5000);
    assert_eq!(list_played(&harness), [0]);
    let warning = ViewerEvent::Warning(ViewerWarning::UnknownRendition);
    assert_eq!(
        harness
            .events
            .iter()
            .filter(|(_, event)| *event == warning)
            .count(),
        1
    );
}

#[test]
fn only_the_source_can_advise_a_lower_rendition() {
    let mut harness = create_player(&[720, 360], RenditionChoice::Auto);
    harness.watch_for(8000);
    let advice = LiveMessage::LimitRenditions {
        channel: get_channel(),
        first_index: 1,
    };
    for (mode, expected) in [
        (SubscriptionMode::Headers, &[1, 0][..]),
        (SubscriptionMode::Push, &[1, 0, 1]),
    ] {
        harness.send_from(harness.list_subscribed(mode)[0], advice.clone());
        harness.run_for(1000);
        assert_eq!(list_played(&harness), expected);
    }
    assert_uninterrupted(&harness);
}

#[test]
fn source_that_sends_a_lower_rendition_is_replaced() {
    let mut harness = create_player(&[720, 360], RenditionChoice::Auto);
    harness.watch_for(8000);
    let parts = harness.relays[0].parts.clone();
    harness.relays[0].filter = Some(Box::new(move |mut message| {
        if let Message::Live(LiveMessage::Part(part)) = &mut message {
            let complete = parts.iter().find(|complete| complete.header == part.header);
            *part = complete
                .unwrap()
                .select_renditions(RenditionSet::from_index(1))
                .unwrap();
        }
        vec![(0, message)]
    }));
    harness.run_for(5000);
    assert_uninterrupted(&harness);
    assert_eq!(list_played(&harness), [1, 0]);
    assert_eq!(harness.list_subscribed(SubscriptionMode::Push), [1]);
}

#[test]
fn part_that_is_overtaken_by_another_init_keeps_its_manifest() {
    let mut harness = create_player_with(&[720, 360], "360p".into(), 16_000, 1);
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|message| {
            let is_delayed = matches!(&message, Message::Live(LiveMessage::Part(part))
                if part.header.capture_time_ms == BASE * 1000 + 15_400);
            vec![(u64::from(is_delayed) * 900, message)]
        }));
    }
    harness.watch_for(10_000);
    assert_uninterrupted(&harness);
    for (_, play) in harness.list_plays() {
        let expected = (play.part.header.rendition_count() > 0).then_some(1);
        assert_eq!(play.rendition.as_ref().map(|played| played.index), expected);
    }
}

#[test]
fn relays_that_send_advice_in_place_of_parts_are_replaced() {
    let mut harness = create_player(&[720, 360], RenditionChoice::Auto);
    harness.watch_for(8000);
    for mode in [SubscriptionMode::Push, SubscriptionMode::Headers] {
        let index = harness.list_subscribed(mode)[0];
        harness.relays[index].filter = Some(Box::new(|message| {
            let advice = LiveMessage::LimitRenditions {
                channel: get_channel(),
                first_index: 1,
            };
            let is_part = matches!(message, Message::Live(LiveMessage::Part(_)));
            vec![(0, if is_part { advice.into() } else { message })]
        }));
    }
    harness.run_for(10_000);
    assert_uninterrupted(&harness);
    assert_eq!(list_played(&harness).last(), Some(&0));
}

#[test]
fn choice_of_video_after_audio_is_not_cancelled_by_the_low_delivery_rate() {
    let mut harness = create_player(&[60_000, 360, 0], RenditionChoice::Auto);
    harness.watch_for(8000);
    harness.viewer.set_rendition(harness.now(), "0p".into());
    harness.run_for(9000);
    // A short queue gives the source a measured rate, which is that of the audio.
    for relay in &mut harness.relays {
        relay.filter = crate::delivery::delay_parts(|count| Some(190 * (count % 2)));
    }
    harness.run_for(3000);
    harness
        .viewer
        .set_rendition(harness.now(), "highest".into());
    harness.run_for(5000);
    assert_eq!(list_played(&harness).last(), Some(&0));
}

#[test]
fn rendition_without_bytes_is_not_live() {
    let mut harness = create_player(&[720, STOPPED_HEIGHT], RenditionChoice::Lowest);
    harness.watch_for(9300);
    assert!(harness.has_state(gust_viewer::ViewerState::Live));
    assert_eq!(
        harness.viewer.stall_reason(),
        Some(gust_viewer::StallReason::EncoderStopped)
    );
}

#[test]
fn archive_is_asked_only_for_the_chosen_rendition() {
    let mut harness = create_player(&[720, 360], RenditionChoice::Lowest);
    for relay in &mut harness.relays {
        relay.archive = Some(relay.parts.clone());
    }
    let start = gust_viewer::StartAt::Sequence(BASE + 10);
    harness.viewer.watch(harness.now(), get_channel(), start);
    harness.run_for(5000);
    assert_eq!(
        (list_played(&harness), harness.list_gaps()),
        (vec![1], vec![])
    );
    for (_, message) in &harness.sent {
        if let Message::Archive(gust_wire::ArchiveMessage::Get { renditions, .. }) = message {
            assert!(!renditions.contains(0));
        }
    }
}

#[test]
fn stream_that_awaits_its_encoder_causes_no_warning_about_the_choice() {
    let mut harness = Harness::new(5, |config| config.rendition = "audio".into());
    harness.set_drafts((10_000..30_000).step_by(200).map(|time_ms| PartDraft {
        flags: PartFlags {
            is_keyframe: time_ms % 1000 == 0,
            is_last: time_ms % 1000 == 800,
            ..Default::default()
        },
        capture_time_ms: BASE * 1000 + time_ms,
        ..Default::default()
    }));
    harness.watch_for(3000);
    assert!(!harness.list_plays().is_empty());
    assert_eq!(
        harness.find_event(&ViewerEvent::Warning(ViewerWarning::UnknownRendition)),
        None
    );
}

#[test]
fn rewind_continues_into_a_show_with_other_renditions() {
    let mut parts: Vec<gust_log::Part> = Vec::new();
    for (second, heights) in [(0, &[720, 180][..]), (5, &[720, 360, 180])] {
        let broadcast = gust_log::BroadcastId {
            first_sequence: BASE + second,
            nonce: 0,
        };
        let renditions = heights.iter().map(|&height| Rendition {
            name: format!("{height}p"),
            width: height,
            height,
            init: vec![height as u8].into(),
        });
        let manifest = Manifest {
            renditions: renditions.collect(),
        };
        let chunks = heights.iter().map(|_| RenditionChunk {
            data: vec![0].into(),
            is_keyframe: true,
        });
        let draft = PartDraft {
            payload: Payload::take_renditions(&mut chunks.collect::<Vec<_>>()),
            init: Some(Payload::new(manifest.to_init())),
            flags: PartFlags {
                is_keyframe: true,
                is_last: true,
                is_end: true,
                ..Default::default()
            },
            capture_time_ms: (BASE + second) * 1000,
        };
        let previous = parts.last().map(|part| part.header.link());
        let mut writer = gust_log::LogWriter::new(broadcast, previous);
        parts.push(writer.append_part(&create_key(1), draft).unwrap());
    }
    for delay_ms in (1500..1600).step_by(10) {
        let mut harness = Harness::new(5, |config| config.rendition = "180p".into());
        for relay in &mut harness.relays {
            (relay.parts, relay.archive) = (Vec::new(), Some(parts.clone()));
            // The second show is requested only after the first has played.
            relay.filter = Some(Box::new(move |message| {
                let Message::Archive(gust_wire::ArchiveMessage::Listing(listing)) = &message else {
                    return vec![(0, message)];
                };
                vec![(
                    if listing.segments.len() > 1 {
                        delay_ms
                    } else {
                        0
                    },
                    message,
                )]
            }));
        }
        harness.relays[0].archive = Some(parts[..1].to_vec());
        (harness.viewer).watch(harness.now(), get_channel(), StartAt::Sequence(BASE));
        harness.run_for(10_000);
        let end_ms = harness.find_event(&ViewerEvent::State(ViewerState::Ended));
        assert!(end_ms >= Some(harness.list_plays()[1].0));
    }
}

#[test]
fn rewind_follows_its_download_rate_without_a_gap() {
    for choice in [RenditionChoice::Auto, RenditionChoice::AutoWithLower] {
        // The video renditions have 200 and 10 bytes a millisecond.
        let mut harness = create_player(&[40_000, 2000, 0], choice);
        for (index, relay) in harness.relays.iter_mut().enumerate() {
            relay.archive = Some(if index == 0 {
                relay.parts.clone()
            } else {
                Vec::new()
            });
        }
        harness.run_for(60_000);
        let start = gust_viewer::StartAt::Sequence(BASE + 10);
        harness.viewer.watch(harness.now(), get_channel(), start);
        for (rate, duration_ms, expected) in
            [(100, 12_000, &[0, 1][..]), (1000, 40_000, &[0, 1, 0])]
        {
            harness.downlink_bytes_per_ms = Some(rate);
            harness.run_for(duration_ms);
            assert_eq!(
                list_played(&harness),
                expected,
                "{}",
                harness.describe_events()
            );
        }
        assert_eq!(harness.list_gaps(), []);
    }
}

#[test]
fn auto_with_lower_starts_with_every_rendition_and_keeps_video() {
    let mut harness = create_player(&[720, 360, 0], RenditionChoice::AutoWithLower);
    harness.watch_for(4000);
    for first_index in [1, 2] {
        let advice = LiveMessage::LimitRenditions {
            channel: get_channel(),
            first_index,
        };
        harness.send_from(harness.list_subscribed(SubscriptionMode::Push)[0], advice);
        harness.run_for(1000);
    }
    harness.run_for(20_000);
    assert_uninterrupted(&harness);
    assert_eq!(list_played(&harness), [0, 1, 0]);
    for (_, play) in harness.list_plays() {
        let index = play.rendition.as_ref().unwrap().index;
        assert!((index..3).all(|lower| play.part.get_media(lower).is_some()));
    }
}

#[test]
fn step_up_that_overloads_the_link_closes_the_connection_with_its_parts() {
    let mut harness = create_player(&[60_000, 2000], RenditionChoice::Auto);
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|message| {
            let is_high = matches!(&message, Message::Live(LiveMessage::Part(part)) if part.renditions().contains(0));
            vec![(u64::from(is_high) * 5000, message)]
        }));
    }
    harness.watch_for(500);
    let connection = harness.find_connection(0).unwrap();
    let has_stepped_up = (0..100).any(|_| {
        harness.run_for(100);
        harness.relays[0].selection.get().contains(0)
    });
    assert!(has_stepped_up);
    harness.run_for(1000);
    assert_ne!(harness.find_connection(0), Some(connection));
    harness.run_for(20_000);
    assert_eq!(
        (list_played(&harness), harness.list_gaps()),
        (vec![1], vec![])
    );
}

/// Replaces the stream of a player of three renditions by one with keyframes every 8 s, whose slices
/// `edit_chunk` changes, given their index and time.
fn set_sparse_keyframes(
    harness: &mut Harness,
    edit_chunk: impl Fn(&mut RenditionChunk, usize, u64),
) {
    let init = harness.relays[0].parts[0].init.clone();
    harness.set_parts(&crate::harness::create_parts(1, 0..=9, 0));
    harness.set_drafts((10_000..70_000).step_by(200).map(|time_ms| {
        let mut chunks = [720, 360, 1].map(|length| RenditionChunk {
            data: vec![0; length].into(),
            is_keyframe: time_ms % 8000 == 0,
        });
        for (index, chunk) in chunks.iter_mut().enumerate() {
            edit_chunk(chunk, index, time_ms);
        }
        PartDraft {
            init: init.clone(),
            flags: PartFlags {
                is_keyframe: chunks.iter().all(|chunk| chunk.is_keyframe),
                is_last: time_ms % 1000 == 800,
                ..Default::default()
            },
            payload: Payload::take_renditions(&mut chunks),
            capture_time_ms: BASE * 1000 + time_ms,
        }
    }));
}

#[test]
fn rendition_that_the_publisher_omits_is_a_gap() {
    let mut harness = create_player(&[720, 360, 0], "360p".into());
    set_sparse_keyframes(&mut harness, |chunk, index, time_ms| {
        if index == 1 && (25_000..32_000).contains(&time_ms) {
            (chunk.data, chunk.is_keyframe) = (Default::default(), true);
        }
    });
    harness.watch_for(14_000);
    let gaps = harness.list_gaps().into_iter();
    let seconds = gaps.map(|gap| (gap.first.sequence - BASE, gap.last.sequence - BASE));
    assert_eq!(seconds.collect::<Vec<_>>(), [(25, 31)]);
    assert!(harness.has_state(ViewerState::Stalled));
    assert_eq!(harness.viewer.state(), ViewerState::Live);
}

#[test]
fn gap_of_an_omitted_rendition_includes_the_stall_before_it() {
    let mut harness = create_player(&[720, 360, 0], "360p".into());
    set_sparse_keyframes(&mut harness, |chunk, index, time_ms| {
        // The publisher sends empty slices for 3 s before it marks them as omitted.
        if index == 1 && (22_000..32_000).contains(&time_ms) {
            (chunk.data, chunk.is_keyframe) = (Default::default(), time_ms >= 25_000);
        }
    });
    harness.watch_for(14_000);
    let gaps = harness.list_gaps();
    assert_eq!(gaps.last().unwrap().last.sequence, BASE + 31);
    assert_eq!(gaps[0].first.sequence, BASE + 22);
}

#[test]
fn empty_slices_of_a_rendition_that_is_not_omitted_are_played() {
    for end_ms in [24_000, 34_000] {
        let mut harness = create_player(&[720, 360, 0], "360p".into());
        set_sparse_keyframes(&mut harness, |chunk, index, time_ms| {
            if index == 1 && (22_000..end_ms).contains(&time_ms) {
                (chunk.data, chunk.is_keyframe) = Default::default();
            }
        });
        harness.watch_for(20_000);
        assert_eq!(harness.list_gaps(), []);
        assert_eq!(harness.viewer.state(), ViewerState::Live, "{end_ms}");
    }
}

#[test]
fn auto_leaves_an_omitted_rendition_and_returns_only_after_the_omission() {
    let mut harness = create_player(&[720, 360, 0], RenditionChoice::Auto);
    set_sparse_keyframes(&mut harness, |chunk, index, time_ms| {
        chunk.is_keyframe = time_ms % 1000 == 0;
        if index == 0 && (35_000..55_000).contains(&time_ms) {
            (chunk.data, chunk.is_keyframe) = (Default::default(), true);
        }
    });
    harness.watch_for(45_000);
    let gaps = harness.list_gaps().into_iter();
    let seconds = gaps.map(|gap| (gap.first.sequence - BASE, gap.last.sequence - BASE));
    assert_eq!(seconds.collect::<Vec<_>>(), [(35, 35)]);
    assert!(list_played(&harness).ends_with(&[0, 1, 0]));
}

#[test]
fn switch_waits_for_the_late_media_of_the_playing_rendition() {
    let mut harness = create_player(&[720, 360, 0], "360p".into());
    set_sparse_keyframes(&mut harness, |chunk, index, time_ms| {
        chunk.is_keyframe = true;
        if index == 1 && (22_000..25_000).contains(&time_ms) {
            (chunk.data, chunk.is_keyframe) = Default::default();
        }
    });
    harness.watch_for(3000);
    harness.viewer.set_rendition(harness.now(), "720p".into());
    harness.run_for(1000);
    assert_eq!(list_played(&harness), [1]);
    harness.run_for(2000);
    assert_eq!(list_played(&harness), [1, 0]);
}

#[test]
fn switch_waits_for_a_picture_during_a_long_still() {
    let mut harness = create_player(&[720, 360, 0], "360p".into());
    set_sparse_keyframes(&mut harness, |chunk, _, time_ms| {
        if (22_000..28_000).contains(&time_ms) {
            (chunk.data, chunk.is_keyframe) = (vec![0].into(), true);
        }
    });
    harness.watch_for(3000);
    harness.viewer.set_rendition(harness.now(), "720p".into());
    harness.run_for(8000);
    assert_eq!(list_played(&harness), [1]);
    harness.run_for(2000);
    assert_eq!(list_played(&harness), [1, 0]);
}

#[test]
fn replay_near_the_live_edge_steps_down_without_a_gap() {
    let parts = create_player(&[720, 360, 0], RenditionChoice::Auto)
        .relays
        .remove(0)
        .parts;
    let mut harness = Harness::new(5, |config| {
        (config.playback, config.rendition) = (Playback::Reported, RenditionChoice::Auto)
    });
    harness.set_parts(&parts);
    set_sparse_keyframes(&mut harness, |_, _, _| {});
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|message| {
            let delay_ms = match &message {
                Message::Live(LiveMessage::Part(part)) if part.renditions().contains(0) => part
                    .header
                    .capture_time_ms
                    .saturating_sub(BASE * 1000 + 25_000),
                _ => 0,
            };
            vec![(delay_ms, message)]
        }));
    }
    (harness.viewer).watch(harness.now(), get_channel(), StartAt::Sequence(BASE + 16));
    harness.run_for(25_000);
    assert_eq!(
        (list_played(&harness)[..2].to_vec(), harness.list_gaps()),
        (vec![0, 1], Vec::new())
    );
}

#[test]
fn paused_reader_loses_nothing_at_a_change_of_the_manifest() {
    // With a late part, a fetch runs ahead of the parts that the change makes unplayable.
    for (playback, has_late_part) in [
        (Playback::Lossless, false),
        (Playback::Streamed, false),
        (Playback::Lossless, true),
    ] {
        let mut harness = Harness::new(5, |config| {
            (config.playback, config.rendition) = (playback, "360p".into())
        });
        let ladders = [&[1080, 720, 360][..], &[720, 360]];
        let inits = ladders.map(|heights| {
            create_player(heights, RenditionChoice::Auto).relays[0].parts[0]
                .init
                .clone()
        });
        harness.set_drafts((10_000..70_000).step_by(200).map(|time_ms| {
            let (index, is_keyframe) = (usize::from(time_ms >= 28_000), time_ms % 4000 == 0);
            let chunk = RenditionChunk {
                data: vec![0; 10].into(),
                is_keyframe,
            };
            PartDraft {
                payload: Payload::take_renditions(&mut vec![chunk; ladders[index].len()]),
                init: inits[index].clone(),
                flags: PartFlags {
                    is_keyframe,
                    is_last: time_ms % 1000 == 800,
                    ..Default::default()
                },
                capture_time_ms: BASE * 1000 + time_ms,
            }
        }));
        for relay in harness.relays.iter_mut().filter(|_| has_late_part) {
            relay.filter = Some(Box::new(|message| {
                let Message::Live(LiveMessage::Part(part)) = &message else {
                    return vec![(0, message)];
                };
                match part.header.capture_time_ms - BASE * 1000 {
                    22_000 => vec![(9000, message)],
                    30_000 => Vec::new(),
                    _ => vec![(0, message)],
                }
            }));
            relay.archive = Some(Vec::new());
        }
        harness.watch_for(4500);
        harness.viewer.set_paused(harness.now(), true);
        for relay in &mut harness.relays {
            relay.archive = Some(relay.parts[..150].to_vec());
        }
        harness.run_for(15_000);
        harness.viewer.set_paused(harness.now(), false);
        harness.run_for(8000);
        assert_eq!(harness.list_gaps(), [], "{playback:?}");
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}

#[test]
fn pipe_that_joins_full_relays_waits_for_video() {
    for (playback, expected) in [(Playback::Streamed, 1), (Playback::Paced, 2)] {
        let parts = create_player(&[720, 360, 0], RenditionChoice::Auto).relays[0]
            .parts
            .clone();
        let mut harness = Harness::new(5, |config| {
            (config.playback, config.rendition) = (playback, RenditionChoice::Auto)
        });
        harness.set_parts(&parts);
        for relay in &mut harness.relays {
            relay.filter = Some(Box::new(|message| match message {
                Message::Live(LiveMessage::Part(part)) if !part.renditions().contains(2) => {
                    let (channel, first_index) = (get_channel(), 2);
                    let manifest = part
                        .init
                        .map(|init| LiveMessage::Manifest { channel, init });
                    let limit = LiveMessage::LimitRenditions {
                        channel,
                        first_index,
                    };
                    Vec::from_iter(
                        manifest
                            .into_iter()
                            .chain([limit])
                            .map(|message| (0, message.into())),
                    )
                }
                message => vec![(0, message)],
            }));
        }
        harness.watch_for(5000);
        for relay in &mut harness.relays {
            relay.filter = None;
        }
        harness.run_for(5000);
        assert_eq!(list_played(&harness)[0], expected);
        assert_eq!(harness.viewer.state(), ViewerState::Live);
    }
}

/// Signs a broadcast over `seconds` after `previous`, with renditions of `heights` and a keyframe every 10 s.
fn sign_ladder(
    previous: &[Part],
    serial: u64,
    seconds: std::ops::RangeInclusive<u64>,
    heights: &[u16],
) -> Vec<Part> {
    let renditions = heights.iter().map(|&height| Rendition {
        name: format!("{height}p"),
        width: height,
        height,
        init: vec![height as u8].into(),
    });
    let renditions = renditions.collect();
    let (init, key) = (Manifest { renditions }.to_init(), create_key(serial));
    let original = crate::lossless::create_broadcast(&key, seconds);
    let link = previous.last().map(|part| part.header.link());
    let mut writer = LogWriter::new(original[0].header.broadcast, link);
    let sign_part = |Part { header, .. }: Part| {
        let is_keyframe = header.capture_time_ms % 10_000 == 0;
        let chunk = RenditionChunk {
            data: vec![0; 10].into(),
            is_keyframe,
        };
        let draft = PartDraft {
            payload: Payload::take_renditions(&mut vec![chunk; heights.len()]),
            init: Some(Payload::new(init.clone())),
            flags: PartFlags {
                is_keyframe,
                ..header.flags
            },
            capture_time_ms: header.capture_time_ms,
        };
        writer.append_part(&key, draft).unwrap()
    };
    original.into_iter().map(sign_part).collect()
}

#[test]
fn file_that_is_behind_at_a_revocation_ignores_the_renditions_of_a_later_show() {
    let mut harness = Harness::new(5, |config| {
        (config.playback, config.rendition) = (Playback::Lossless, "180p".into())
    });
    let first = sign_ladder(&[], 1, 20..=35, &[720, 180]);
    let second = sign_ladder(&first, 2, 40..=55, &[720, 360, 180]);
    harness.set_parts(&first);
    harness.watch_for(3000);
    harness.elapsed_ms = 49_000;
    for relay in &mut harness.relays {
        (relay.parts, relay.archive) = (second.clone(), Some([&first[..], &second].concat()));
        relay.statements = crate::lossless::sign_vouches(&first);
    }
    harness.publish_record(0, crate::harness::create_revocation(2));
    // The live parts of the second show arrive before the saved ones of the first.
    for relay in &mut harness.relays {
        relay.filter = Some(Box::new(|message| {
            let is_saved = matches!(
                message,
                Message::Archive(gust_wire::ArchiveMessage::Data { .. })
            );
            vec![(1500 * u64::from(is_saved), message)]
        }));
    }
    harness.run_for(500);
    harness.send_from(0, LiveMessage::Part(second[45].clone()));
    harness.run_for(30_000);
    assert_eq!(
        harness.list_plays().len(),
        first.len() + second.len(),
        "{:?}",
        harness.list_gaps()
    );
}
