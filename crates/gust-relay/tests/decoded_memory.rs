//! The input queue bounds the memory of decoded messages. This binary counts allocations.

use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{AddedFields, Signed};
use gust_relay::schedule::InputQueue;
use gust_wire::{ConnectionId, Instant, RelayQuery, SessionMessage, decode_frame, encode_frame};

#[test]
fn full_input_queue_holds_about_its_limit() {
    let (key, relay) = create_relay(&derive_key("authority", 0), 0, "a", 1);
    let table: String = (0..=255).map(|number| format!("{number} = ''\n")).collect();
    let fields: AddedFields = toml::from_str(&table).unwrap();
    let extended_relay = Signed::sign_with_fields(relay.content().clone(), fields, &key);
    let create_reply = |relay| SessionMessage::Relays {
        query: RelayQuery::Random,
        relays: vec![relay; 200],
        is_synchronized: true,
    };
    for message in [
        SessionMessage::Hello(extended_relay.clone()),
        create_reply(extended_relay),
        create_reply(relay),
    ] {
        let (frame, mut queue) = (encode_frame(&message.into()), InputQueue::default());
        let allocations = allocation_counter::measure(|| {
            while queue.find_overfull_class().is_none() {
                let (message, _) = decode_frame(&frame).unwrap().unwrap();
                queue.push_message(Instant::default(), ConnectionId(1), message, false);
            }
        });
        assert!(allocations.bytes_current < 32 << 20, "{allocations:?}");
    }
}
