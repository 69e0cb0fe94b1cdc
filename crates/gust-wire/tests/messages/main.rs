//! Tests of the encoding of every message.

mod generator;
mod vectors;

use std::collections::BTreeSet;

use generator::{Generator, VariantNames};
use gust_log::fixtures::{create_relay, derive_key};
use gust_log::{AddedFields, Signed};
use gust_wire::*;

const SAMPLE_COUNT: usize = 20_000;

#[test]
fn every_variant_survives_a_round_trip_with_or_without_appended_bytes() {
    let mut generator = Generator::new(1);
    let (mut types, mut variants) = (BTreeSet::new(), VariantNames::new());
    for _ in 0..SAMPLE_COUNT {
        let sample = generator.generate_sample();
        let frame = encode_frame(&sample.message);
        assert_eq!(frame.len(), measure_frame(&sample.message));
        let body = [&frame[FRAME_PREFIX_LENGTH..], b"a later field"].concat();
        let extended_frame = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        for input in [&frame, &extended_frame] {
            let (message, length) = decode_frame(input).unwrap().unwrap();
            assert_eq!((&message, length), (&sample.message, input.len()));
            // Equality ignores signatures, and the encoding does not.
            assert_eq!(encode_frame(&message), frame);
        }
        types.insert(sample.message.message_type());
        variants.extend(sample.variants);
    }
    assert_eq!(types, MessageType::list_all().collect());
    assert_eq!(variants, generator.offered_variants);
}

#[test]
fn a_roster_entry_states_the_types_that_its_relay_decodes() {
    let (key, entry) = create_relay(&derive_key("authority", 0), 0, "a", 1);
    let sign_entry = |fields| Signed::sign_with_fields(entry.content().clone(), fields, &key);
    let missing_type = Message::from(SessionMessage::Ping).message_type();
    let older: Capabilities = MessageType::list_all()
        .take(MessageType::COUNT - 1)
        .filter(|&other| other != missing_type)
        .collect();
    let older = Capabilities::from_relay(&sign_entry(AddedFields::default().with_field(&older)));
    let current = Capabilities::from_relay(&sign_entry(describe_build()));
    for message_type in MessageType::list_all() {
        let is_known = message_type != MessageType::UNKNOWN;
        assert_eq!(current.contains(message_type), is_known);
        assert_eq!(
            older.contains(message_type),
            is_known && message_type != missing_type
        );
        assert!(!Capabilities::from_relay(&entry).contains(message_type));
    }
}
