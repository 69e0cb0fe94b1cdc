//! Verifies ranges of a recording on a web server. `web/src/recording-download.ts` requests them.

use gust_log::{ChannelId, Manifest, Position};
use gust_media::PlayedPart;
use gust_viewer::GapReason;
use gust_viewer::fetch::{
    RecordingContents, RecordingStream, find_part, is_finished, read_claimed_channel, read_tail,
};
use wasm_bindgen::prelude::*;

use crate::media::{Decoding, MediaStream};
use crate::record_store;

/// A recording that is verified against the channel that it names, and the revocations that this browser knows.
#[wasm_bindgen]
pub struct RemoteRecording {
    channel: ChannelId,
    /// What its end and this browser say about keys.
    known: RecordingContents,
    is_finished: bool,
    stream: RecordingStream,
    manifest: Option<Manifest>,
    media: MediaStream,
    next_position: Option<Position>,
    target_sequence: u64,
}

#[wasm_bindgen]
impl RemoteRecording {
    /// `head` is the start of the file, up to its first part at least.
    #[wasm_bindgen(constructor)]
    pub fn new(head: &[u8]) -> Result<Self, JsError> {
        let channel = read_claimed_channel(head)?;
        let mut known = RecordingContents::new(channel);
        known.control = record_store::load_control(channel);
        Ok(Self {
            channel,
            stream: RecordingStream::new(&known, 0)?,
            known,
            is_finished: is_finished(head, channel)?,
            manifest: None,
            media: MediaStream::new(Decoding::MediaSource),
            next_position: None,
            target_sequence: 0,
        })
    }

    /// Returns the `did:key` of the channel.
    #[wasm_bindgen(js_name = getChannel)]
    pub fn get_channel(&self) -> String {
        self.channel.to_string()
    }

    /// Returns the offset of the first authentic part in `bytes`, its sequence, and that of its keyframe.
    #[wasm_bindgen(js_name = findPart)]
    pub fn find_part(&self, bytes: &[u8]) -> Option<Vec<f64>> {
        let (offset, header) = find_part(bytes, self.channel)?;
        let sequences = [header.position, header.keyframe.unwrap_or(header.position)];
        let [sequence, keyframe_sequence] = sequences.map(|position| position.sequence as f64);
        Some(vec![offset as f64, sequence, keyframe_sequence])
    }

    /// Reads the last `bytes` of the file. Returns its last sequence, unless they are too few.
    #[wasm_bindgen(js_name = readTail)]
    pub fn read_tail(&mut self, bytes: &[u8]) -> Result<Option<f64>, JsError> {
        Ok(read_tail(bytes, self.is_finished, &mut self.known)?.map(|sequence| sequence as f64))
    }

    /// Continues with the entry at `offset`. Fragments before `target_sequence` are marked as preroll.
    #[wasm_bindgen(js_name = startAt)]
    pub fn start_at(&mut self, offset: f64, target_sequence: f64) -> Result<(), JsError> {
        self.stream = RecordingStream::new(&self.known, offset as u64)?;
        self.media = MediaStream::new(Decoding::MediaSource);
        (self.next_position, self.target_sequence) = (None, target_sequence as u64);
        Ok(())
    }

    /// Verifies the next `bytes`, which are the file's last if `is_ended`, and returns the media that they complete.
    #[wasm_bindgen(js_name = pushBytes, unchecked_return_type = "Fragment[]")]
    pub fn push_bytes(&mut self, bytes: &[u8], is_ended: bool) -> Result<JsValue, JsError> {
        self.stream.push_bytes(bytes)?;
        if is_ended && self.is_finished {
            self.stream.check_end()?;
        }
        let mut fragments = Vec::new();
        while let Some(part) = self.stream.poll_part(is_ended)? {
            let header = &part.header;
            let expected = self.next_position.replace(header.next_position());
            if expected.is_some_and(|position| position != header.position) {
                self.media.handle_gap(GapReason::Restart.as_str());
            }
            if let Some(init) = &part.init {
                self.manifest = Manifest::from_init(init).ok().flatten();
            }
            if (self.manifest.as_ref()).is_some_and(|manifest| manifest.is_omitted(0, header)) {
                self.media.handle_omission();
            }
            let played = PlayedPart::from(&part);
            for mut fragment in (self.media).push_part(played, header.capture_time_ms, false)? {
                fragment.sequence = header.position.sequence;
                fragment.is_preroll = fragment.sequence < self.target_sequence;
                fragments.push(fragment);
            }
        }
        Ok(serde_wasm_bindgen::to_value(&fragments)?)
    }
}
