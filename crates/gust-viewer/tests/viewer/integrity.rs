//! Seeded property tests: no mutation, reordering, replay or splice of a signed stream is played.

use std::sync::LazyLock;

use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_log::{Continuity, Part, Signed};
use gust_viewer::{Playback, ViewerEvent, ViewerState};
use gust_wire::{LiveMessage, Message, decode_frame, encode_frame};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::harness::{BASE, Harness, create_parts};
use crate::relay::Filter;

/// The genuine stream, a fork of it, and another channel's stream.
static STREAMS: LazyLock<[Vec<Part>; 3]> = LazyLock::new(|| {
    let foreign_key = create_session_key(&derive_key("identity", 1), 1, BASE..=BASE + 600);
    [
        create_parts(1, 0..=40, 0),
        create_parts(1, 0..=40, 1),
        create_stream(&foreign_key, BASE + 20..=BASE + 39, 0),
    ]
});

/// What a malicious relay does to one message.
#[derive(Clone, Copy, Debug)]
enum Attack {
    Forward,
    Drop,
    Duplicate,
    Delay {
        delay_ms: u64,
    },
    FlipBit {
        index: usize,
    },
    SwapPayload {
        index: usize,
    },
    Resign,
    Replay {
        index: usize,
    },
    CrossChannel {
        index: usize,
    },
    /// Substitutes the part at the same position of a fork that the true key signed.
    Splice,
}

fn generate_attacks(splice_weight: u32) -> impl Strategy<Value = Vec<Vec<Attack>>> {
    let attack = prop_oneof![
        30 => Just(Attack::Forward),
        4 => Just(Attack::Drop),
        2 => Just(Attack::Duplicate),
        6 => (0..3000u64).prop_map(|delay_ms| Attack::Delay { delay_ms }),
        2 => any::<usize>().prop_map(|index| Attack::FlipBit { index }),
        1 => (0..100usize).prop_map(|index| Attack::SwapPayload { index }),
        1 => Just(Attack::Resign),
        4 => (0..100usize).prop_map(|index| Attack::Replay { index }),
        1 => (0..100usize).prop_map(|index| Attack::CrossChannel { index }),
        splice_weight => Just(Attack::Splice),
    ];
    prop::collection::vec(prop::collection::vec(attack, 1..30), 5)
}

fn create_filter(attacks: Vec<Attack>) -> Filter {
    let [genuine, fork, foreign] = &*STREAMS;
    let mut attacks = attacks.into_iter().cycle();
    Box::new(move |message| {
        let attack = attacks.next().unwrap();
        let replacement = match (attack, &message) {
            (Attack::Drop, _) => return Vec::new(),
            (Attack::Duplicate, _) => return vec![(0, message.clone()), (500, message)],
            (Attack::Delay { delay_ms }, _) => return vec![(delay_ms, message)],
            (Attack::FlipBit { index }, _) => {
                let mut frame = encode_frame(&message);
                let index = index % (frame.len() * 8);
                frame[index / 8] ^= 1 << (index % 8);
                return Vec::from_iter(
                    decode_frame(&frame)
                        .ok()
                        .flatten()
                        .map(|(message, _)| (0, message)),
                );
            }
            (Attack::Replay { index }, _) => genuine[index].clone(),
            (Attack::CrossChannel { index }, _) => foreign[index].clone(),
            (Attack::SwapPayload { index }, Message::Live(LiveMessage::Part(part))) => Part {
                payload: genuine[index].payload.clone(),
                ..part.clone()
            },
            (Attack::Resign | Attack::Splice, Message::Live(LiveMessage::Part(part))) => {
                let rival = fork
                    .iter()
                    .find(|rival| rival.header.position == part.header.position);
                let mut rival = rival.unwrap().clone();
                if matches!(attack, Attack::Resign) {
                    rival.header.record =
                        Signed::sign(rival.header.content().clone(), &derive_key("forger", 0));
                }
                rival
            }
            _ => return vec![(0, message)],
        };
        vec![(0, LiveMessage::Part(replacement).into())]
    })
}

/// Runs a session in which each list of `attacks` drives one relay. The harness checks order.
fn run_session(attacks: &[Vec<Attack>], is_paced: bool) -> Harness {
    let playback = if is_paced {
        Playback::Paced
    } else {
        Playback::Lossless
    };
    let mut harness = Harness::new(5, |config| config.playback = playback);

    for (relay, attacks) in harness.relays.iter_mut().zip(attacks) {
        relay.filter = Some(create_filter(attacks.clone()));
    }
    harness.watch_for(15_000);
    harness
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn only_signed_parts_are_played(attacks in generate_attacks(0), is_paced: bool) {
        let [genuine, ..] = &*STREAMS; let harness = run_session(&attacks, is_paced);
        for (_, play) in harness.list_plays() {
            prop_assert!(genuine.contains(&play.part.to_part()));
        }
        for state in [ViewerState::Compromised, ViewerState::Revoked, ViewerState::Ended] {
            prop_assert!(!harness.has_state(state));
        }
    }

    #[test]
    fn one_honest_relay_gives_the_whole_stream(attacks in generate_attacks(0), is_paced: bool) {
        let harness = run_session(&attacks[..4], is_paced);
        let is_live = harness.viewer.state() == ViewerState::Live && !harness.has_state(ViewerState::Stalled);
prop_assert!(is_live && harness.list_gaps().is_empty(), "{}", harness.describe_events());
    }

    #[test]
    fn forks_are_never_joined_silently(attacks in generate_attacks(6), is_paced: bool) {
        let harness = run_session(&attacks, is_paced);
        let mut previous: Option<&Part> = None;
        for (_, event) in &harness.events {
            match event {
                ViewerEvent::Gap(_) => previous = None,
                ViewerEvent::Play(play) => {
                    if let Some(previous) = previous.replace(&play.part) {
                        let continuity = previous.header.check_continuity(&play.part.header);
                        prop_assert_eq!(continuity, Continuity::Linked);
                    }
                }
                _ => {}
            }
        }
    }
}
