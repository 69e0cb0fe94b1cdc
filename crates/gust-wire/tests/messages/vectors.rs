//! Pins a frame of every message, and of every enum variant in one, to `tests/vectors/`.
//!
//! `UPDATE_VECTORS=1 cargo test -p gust-wire --test messages` adds the vectors of new variants and
//! removes those of removed messages. It never rewrites one: a released frame must keep its meaning.

use std::collections::BTreeMap;
use std::fs;

use data_encoding::HEXLOWER;
use gust_wire::{FRAME_PREFIX_LENGTH, MessageType, decode_frame, encode_frame};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::SAMPLE_COUNT;
use crate::generator::Generator;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors");

/// One line of a protocol's file.
#[derive(Serialize, Deserialize)]
struct Vector {
    message_type: String,
    /// The `Enum::Variant` that the vector exists for.
    variant: String,
    frame: String,
    message: Value,
}

impl Vector {
    fn check(&self) {
        let context = format!(
            "{} for {}: an older peer would misread it",
            self.message_type, self.variant
        );
        let frame = HEXLOWER.decode(self.frame.as_bytes()).unwrap();
        let (message, _) = decode_frame(&frame).expect(&context).expect(&context);
        assert!(
            is_extension_of(&serde_json::to_value(&message).unwrap(), &self.message),
            "{context}"
        );
        let encoded = encode_frame(&message);
        assert!(
            encoded[FRAME_PREFIX_LENGTH..].starts_with(&frame[FRAME_PREFIX_LENGTH..]),
            "{context}"
        );
    }
}

/// Returns whether `actual` equals `expected`, except for appended fields that are absent.
fn is_extension_of(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            expected.keys().all(|name| actual.contains_key(name))
                && (actual.iter()).all(|(name, value)| {
                    is_extension_of(value, expected.get(name).unwrap_or(&Value::Null))
                })
        }
        _ => actual == expected,
    }
}

fn read_vectors() -> Vec<Vector> {
    let files = fs::read_dir(DIRECTORY)
        .unwrap()
        .map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap());
    let text: String = files.collect();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

/// Returns a vector for each variant that `vectors` lacks, from the first sample that has it.
fn generate_missing(vectors: &[Vector]) -> Vec<Vector> {
    let (mut generator, mut missing) = (Generator::new(2), BTreeMap::new());
    for sample in (0..SAMPLE_COUNT).map(|_| generator.generate_sample()) {
        for (enum_name, name) in sample
            .variants
            .iter()
            .filter(|(enum_name, _)| *enum_name != "Message")
        {
            let variant = format!("{enum_name}::{name}");
            if !missing.contains_key(&variant)
                && vectors.iter().all(|vector| vector.variant != variant)
            {
                let vector = Vector {
                    message_type: sample.message.message_type().to_string(),
                    variant: variant.clone(),
                    frame: HEXLOWER.encode(&encode_frame(&sample.message)),
                    message: serde_json::to_value(&sample.message).unwrap(),
                };
                missing.insert(variant, vector);
            }
        }
    }
    missing.into_values().collect()
}

fn update_vectors() {
    fs::create_dir_all(DIRECTORY).unwrap();
    let mut vectors = read_vectors();
    vectors.retain(|vector| {
        MessageType::list_all().any(|known| known.to_string() == vector.message_type)
    });
    vectors.extend(generate_missing(&vectors));
    let mut files = BTreeMap::<_, String>::new();
    for vector in &vectors {
        let protocol = vector
            .message_type
            .split('.')
            .next()
            .unwrap()
            .to_lowercase();
        *files.entry(protocol).or_default() += &(serde_json::to_string(vector).unwrap() + "\n");
    }
    for (protocol, text) in files {
        fs::write(format!("{DIRECTORY}/{protocol}.jsonl"), text).unwrap();
    }
}

#[test]
fn every_variant_has_a_golden_frame_that_keeps_its_meaning() {
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        update_vectors();
    }
    let vectors = read_vectors();
    vectors.iter().for_each(Vector::check);
    let missing: Vec<_> = generate_missing(&vectors)
        .into_iter()
        .map(|vector| vector.variant)
        .collect();
    assert!(
        missing.is_empty(),
        "{missing:?} have no vector; run UPDATE_VECTORS=1 cargo test -p gust-wire --test messages"
    );
}
