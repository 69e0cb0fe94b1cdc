//! Tests of the encoding of every message.

mod generator;

use std::collections::BTreeSet;

use generator::{Generator, VariantNames};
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
