//! A viewer compares and shows the headers that it does not play.

use gust_log::{Part, Payload};
use gust_viewer::ViewerState;
use gust_wire::{ControlMessage, LiveMessage, Message, is_checkpoint};

use crate::harness::{BASE, Harness, create_parts, create_revocation};

#[test]
fn two_old_rivals_yield_a_proof_without_a_relay() {
    let mut harness = Harness::start_live(|_| {});
    for variant in [0, 1] {
        let header = create_parts(1, 3..=3, variant).remove(1).header;
        harness.send_from(4, LiveMessage::Compare(header));
    }
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Compromised);
}

#[test]
fn rival_with_an_altered_payload_yields_a_proof() {
    let mut harness = Harness::start_live(|_| {});
    let position = harness.list_plays().last().unwrap().1.part.header.position;
    let mut rivals = create_parts(1, 0..=30, 1).into_iter();
    let part = Part {
        payload: Payload::new("altered"),
        ..rivals
            .find(|part| part.header.position == position)
            .unwrap()
    };
    harness.send_from(4, LiveMessage::Part(part));
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Compromised);
}

#[test]
fn flood_of_headers_ahead_of_the_clock_does_not_displace_the_played_chain() {
    let mut harness = Harness::start_live(|_| {});
    let mut flood = create_parts(1, 200..=600, 1);
    flood.retain(|part| is_checkpoint(&part.header));
    for (index, part) in flood.iter().cycle().take(160).enumerate() {
        harness.send_from(3, LiveMessage::Compare(part.header.clone()));
        harness.run_for(50);
        if index == 30 {
            harness.sent.clear();
        }
    }
    assert!(harness.sent.iter().any(|sent| {
        matches!(sent, (4, Message::Live(LiveMessage::Show(header)))
            if header.position.sequence < BASE + 200)
    }));
}

#[test]
fn record_is_passed_on_once_to_the_relays_that_lack_it() {
    let mut harness = Harness::start_live(|_| {});
    let message = Message::from(ControlMessage::Records(vec![create_revocation(1)]));
    harness.kill_relay(4);
    for index in 0..3 {
        harness.publish_record(index, create_revocation(1));
    }
    harness.run_for(1000);
    harness.relays[4].is_frozen = false;
    harness.run_for(12_000);
    let recipients = harness.sent.iter().filter(|(_, sent)| *sent == message);
    assert_eq!(
        recipients.map(|(index, _)| *index).collect::<Vec<_>>(),
        [3, 4]
    );
}

#[test]
fn rival_of_a_part_played_long_ago_yields_a_proof_without_a_relay() {
    let mut harness = Harness::start_live(|_| {});
    harness.run_for(15_000);
    let header = create_parts(1, 22..=22, 1).remove(1).header;
    harness.send_from(4, LiveMessage::Header(header));
    harness.run_for(100);
    assert_eq!(harness.viewer.state(), ViewerState::Compromised);
}

#[test]
fn first_header_of_a_broadcast_is_shown() {
    let mut harness = Harness::start_live(|_| {});
    let mut broadcasts = (3..5).map(|second| create_parts(1, second..=second, 1));
    let parts = broadcasts
        .find(|parts| !is_checkpoint(&parts[0].header))
        .unwrap();
    for part in &parts {
        harness.send_from(3, LiveMessage::Header(part.header.clone()));
    }
    harness.run_for(1000);
    assert!(
        harness
            .sent
            .contains(&(4, LiveMessage::Show(parts[0].header.clone()).into()))
    );
}

#[test]
fn new_link_does_not_turn_the_live_edge_into_a_chain_end() {
    for delay_ms in (6000..11_000).step_by(250) {
        let mut harness = Harness::start_live(|_| {});
        harness.run_for(delay_ms);
        harness.kill_relay(4);
        harness.relays[4].is_frozen = false;
        harness.sent.clear();
        harness.run_for(15_000);
        let shown = harness.sent.iter().flat_map(|(_, message)| match message {
            Message::Live(LiveMessage::Show(header)) => std::slice::from_ref(header),
            Message::Live(LiveMessage::ShowBatch { headers, .. }) => headers,
            _ => &[],
        });
        let flags = Vec::from_iter(shown.map(|header| is_checkpoint(header)));
        assert!(
            flags.len() >= 8 && !flags.contains(&false),
            "delay {delay_ms} ms"
        );
    }
}
