//! Frame bodies. Whatever decodes must survive a round trip.
#![no_main]

use std::collections::BTreeMap;
use std::sync::LazyLock;

use gust_fuzz::network::{Delivery, get_message_kind, run_broadcast};
use gust_log::Part;
use gust_log::fixtures::{create_session_key, create_stream, derive_key};
use gust_wire::{
    DeltaContext, FRAME_PREFIX_LENGTH, decode_frame, encode_delta_frame, encode_frame,
    measure_frame,
};

/// A delta frame may follow the first.
static PARTS: LazyLock<Vec<Part>> = LazyLock::new(|| {
    create_stream(
        &create_session_key(&derive_key("channel", 0), 1, 0..=0),
        0..=0,
        0,
    )
});

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(body: &[u8]) -> bool {
    let input = [&(body.len() as u32).to_le_bytes(), body].concat();
    let mut context = DeltaContext::default();
    context.record_sent(&PARTS[0].header);
    let Ok(Some((message, _))) = context.decode_frame(&input).or(decode_frame(body)) else {
        return false;
    };
    let frame = encode_frame(&message);
    assert_eq!(frame.len(), measure_frame(&message));
    assert_eq!(decode_frame(&frame), Ok(Some((message, frame.len()))));
    true
}

/// Returns one message of each kind that a broadcast produces.
fn create_seeds() -> Vec<Vec<u8>> {
    let mut bodies = BTreeMap::new();
    run_broadcast(true, |message, _| {
        bodies.insert(
            get_message_kind(&message),
            encode_frame(&message).split_off(FRAME_PREFIX_LENGTH),
        );
        vec![Delivery::Forward(message)]
    });
    let delta = encode_delta_frame(&PARTS[1]).split_off(FRAME_PREFIX_LENGTH);
    bodies.into_values().chain([delta]).collect()
}
