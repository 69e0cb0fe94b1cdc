//! Verifies a recording or an exported clip that the user opens.

use std::io::Cursor;

use gust_media::clip::{is_mp4, open_recording, verify_clip, write_clip};
use gust_viewer::fetch::read_claimed_channel;
use wasm_bindgen::prelude::*;

use crate::output::VerifiedFile;
use crate::record_store;

/// Verifies `file` against the channel that it names, and the revocations that this browser knows.
#[wasm_bindgen(js_name = verifyFile, unchecked_return_type = "VerifiedFile")]
pub fn verify_file(file: Vec<u8>) -> Result<JsValue, JsError> {
    let (channel, mut contents, movie) = if is_mp4(&file) {
        let channel = read_claimed_channel(open_recording(Cursor::new(&file))?)?;
        (
            channel,
            verify_clip(&mut Cursor::new(&file), channel)?,
            file,
        )
    } else {
        let channel = read_claimed_channel(&file[..])?;
        let (mut movie, mut scratch) = (Cursor::new(Vec::new()), Cursor::new(Vec::new()));
        (
            channel,
            write_clip(&file[..], channel, &mut movie, &mut scratch)?,
            movie.into_inner(),
        )
    };
    for record in record_store::load_control(channel).to_records() {
        contents.control.apply_record(&record)?;
    }
    contents.check_trust()?;
    Ok(serde_wasm_bindgen::to_value(&VerifiedFile {
        channel: channel.to_string(),
        first_sequence: contents
            .sequences()
            .map_or(0, |sequences| *sequences.start()),
        omission_count: contents.omissions.len(),
        movie: movie.into(),
    })?)
}
