//! Keeps each channel's revocation and conflict proof in `localStorage`, so that a reload does not
//! let a malicious relay replay a revoked key. An item is the base64 of one `Records` frame.

use data_encoding::BASE64;
use gust_log::{ChannelControl, ChannelId, ControlRecord};
use gust_wire::{ControlMessage, Message, decode_frame, encode_frame};
use wasm_bindgen::prelude::*;

/// Names version 1 of the stored format, which is independent of the wire protocol's version.
const KEY_PREFIX: &str = "gust.1/records";

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(catch, js_namespace = localStorage, js_name = getItem)]
    pub fn get_item(key: &str) -> Result<Option<String>, JsValue>;
    #[wasm_bindgen(catch, js_namespace = localStorage, js_name = setItem)]
    pub fn set_item(key: &str, value: &str) -> Result<(), JsValue>;
}

/// Returns the state that the stored records of `channel` prove.
pub fn load_control(channel: ChannelId) -> ChannelControl {
    let mut control = ChannelControl::new(channel);
    for record in read_records(channel).unwrap_or_default() {
        // Relays send a damaged record again.
        let _ = control.apply_record(&record);
    }
    control
}

/// Stores `record`, unless another tab has stored a newer one.
pub fn save_record(channel: ChannelId, record: &ControlRecord) {
    let mut control = load_control(channel);
    if control.apply_record(record) == Ok(true) {
        let frame = encode_frame(&ControlMessage::Records(control.to_records()).into());
        // If storage is blocked or full, the record still lasts as long as the page.
        let _ = set_item(&format_key(channel), &BASE64.encode(&frame));
    }
}

fn read_records(channel: ChannelId) -> Option<Vec<ControlRecord>> {
    let text = get_item(&format_key(channel)).ok()??;
    match decode_frame(&BASE64.decode(text.as_bytes()).ok()?).ok()?? {
        (Message::Control(ControlMessage::Records(records)), _) => Some(records),
        _ => None,
    }
}

fn format_key(channel: ChannelId) -> String {
    format!("{KEY_PREFIX}/{channel}")
}
