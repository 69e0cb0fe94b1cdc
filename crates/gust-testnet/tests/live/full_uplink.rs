//! What a relay sends beside live parts when those fill its uplink.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use gust_log::RenditionSet;
use gust_testnet::Host;
use gust_wire::{ArchiveMessage, Input, Message, SessionMessage};

use super::fixture::{Client, LiveNetwork};

fn list_sent_tokens(network: &LiveNetwork, reader: Client) -> Vec<u64> {
    let messages = network.get_messages(reader).iter();
    let tokens = messages.filter_map(|message| match message {
        Message::Archive(ArchiveMessage::Sent { token }) => Some(*token),
        _ => None,
    });
    tokens.collect()
}

#[test]
fn reader_gets_one_segment_at_a_time_and_can_cancel_the_rest() {
    let mut network = LiveNetwork::with_settings(5, |_, settings| settings.bandwidth_mbit = 40);
    for _ in 0..20 {
        network.add_viewer(0);
    }
    network.run_for_seconds(1);
    // The relay has admitted them at half of this rate.
    let mut encoder = network.add_encoder(0..5, 0);
    encoder.parts_per_segment *= 2;
    network.stream_for(&mut encoder, 5);
    let committed_rate = network.get_relay(0).stats().committed_bytes_per_second;
    assert!(committed_rate >= 40_000_000 / 8, "{committed_rate}");

    let reader = network.connect_client(0);
    let last_parts = (encoder.parts.iter()).filter(|part| part.header.flags.is_last);
    for (request, part) in (0..3).zip(last_parts) {
        let get = ArchiveMessage::Get {
            request,
            channel: network.channel,
            sequence: part.header.position.sequence,
            last_hash: part.header.hash(),
            renditions: RenditionSet::ALL,
        };
        network.send_message(reader, get);
    }
    network.stream_for(&mut encoder, 1);
    let [token] = list_sent_tokens(&network, reader)[..] else {
        panic!("expected one segment");
    };
    network.send_message(reader, ArchiveMessage::CancelGet { request: 1 });
    network.send_message(reader, ArchiveMessage::Received { token });
    network.stream_for(&mut encoder, 1);
    assert_eq!(list_sent_tokens(&network, reader).len(), 2);
    let refusal = ArchiveMessage::NotHeld { request: 1 }.into();
    assert!(network.get_messages(reader).contains(&refusal));
}

#[test]
fn load_is_reported_only_on_the_links_of_the_swarm() {
    let mut network = LiveNetwork::with_settings(5, |_, settings| settings.bandwidth_mbit = 40);
    let mut encoder = network.add_encoder(0..5, 0);
    let connections = Rc::new(RefCell::new(BTreeSet::new()));
    let observed = connections.clone();
    network.set_observer(move |_, receiver, sender, input| {
        if let Input::Message {
            connection,
            message: Message::Session(SessionMessage::Load { .. }),
        } = input
            && (receiver, sender) == (Host::Relay(1), Some(Host::Relay(0)))
        {
            observed.borrow_mut().insert(*connection);
        }
    });
    for _ in 0..20 {
        network.add_viewer(0);
    }
    network.stream_for(&mut encoder, 20);
    assert_eq!(connections.borrow().len(), 1);
}
