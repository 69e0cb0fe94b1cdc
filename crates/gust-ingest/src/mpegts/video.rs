//! Collects the PES packets of one picture.
//!
//! Only the next picture's timestamp proves that a picture has ended, a frame interval later. Multiplexers stuff
//! the last packet, but may stuff others too, so stuffing ends a picture only in a stream where it always has.

use bytes::Bytes;
use gust_media::transmux::{Codec, Content, Frame, TrackKind, convert_start_codes};

use super::DemuxError;
use super::packet::convert_to_ms;
use crate::source::Input;

/// The same as in RTMP.
const MAX_PICTURE_SIZE: usize = 16 << 20;
/// Pictures that must have ended at a possible end before the next one is trusted.
const CONFIRMED_END_COUNT: u32 = 8;

#[derive(Clone, Copy)]
pub(super) struct PictureTimes {
    pub decode_ticks: i64,
    pub presentation_ticks: i64,
}

pub(super) struct PictureAssembler {
    codec: Codec,
    track_id: u8,
    /// With the random access indicator. `None` until a picture starts, and after a loss.
    header: Option<(PictureTimes, bool)>,
    data: Vec<u8>,
    /// The last packet was stuffed, or completed a PES packet of a stated length.
    is_at_possible_end: bool,
    /// `None` once a picture has continued after a possible end.
    confirmed_end_count: Option<u32>,
    follows_loss: bool,
}

impl PictureAssembler {
    pub fn new(codec: Codec, track_id: u8) -> Self {
        Self {
            codec,
            track_id,
            header: None,
            data: Vec::new(),
            is_at_possible_end: false,
            confirmed_end_count: Some(0),
            follows_loss: false,
        }
    }

    pub fn start_picture(
        &mut self,
        times: PictureTimes,
        is_random_access: bool,
        inputs: &mut Vec<Input>,
    ) {
        if std::mem::take(&mut self.is_at_possible_end) {
            self.confirmed_end_count = self
                .confirmed_end_count
                .map(|count| count.saturating_add(1));
        }
        self.emit_picture(inputs);
        self.header = Some((times, is_random_access));
    }

    pub fn push_bytes(
        &mut self,
        bytes: &[u8],
        is_possible_end: bool,
        inputs: &mut Vec<Input>,
    ) -> Result<(), DemuxError> {
        if self.header.is_none() || bytes.is_empty() {
            return Ok(());
        }
        if self.data.len() + bytes.len() > MAX_PICTURE_SIZE {
            return Err(DemuxError::OversizedPicture(MAX_PICTURE_SIZE));
        }
        self.data.extend_from_slice(bytes);
        if std::mem::replace(&mut self.is_at_possible_end, is_possible_end) {
            self.confirmed_end_count = None;
        }
        if is_possible_end && self.confirmed_end_count >= Some(CONFIRMED_END_COUNT) {
            self.emit_picture(inputs);
        }
        Ok(())
    }

    pub fn record_loss(&mut self) {
        self.follows_loss |= self.header.take().is_some();
        self.is_at_possible_end = false;
        self.data.clear();
    }

    pub fn finish(&mut self, may_be_truncated: bool, inputs: &mut Vec<Input>) {
        if !may_be_truncated || (self.is_at_possible_end && self.confirmed_end_count.is_some()) {
            self.emit_picture(inputs);
        }
    }

    fn emit_picture(&mut self, inputs: &mut Vec<Input>) {
        let Some((times, is_keyframe)) = self.header.filter(|_| !self.data.is_empty()) else {
            return;
        };
        let Some(data) = convert_start_codes(&Bytes::from(std::mem::take(&mut self.data))) else {
            // These bytes continue a NAL unit that has been emitted without them.
            self.follows_loss = true;
            return;
        };
        let timestamp_ms = convert_to_ms(times.decode_ticks);
        inputs.push(Input::Frame(Frame {
            track_id: self.track_id,
            content: Content::Coded {
                is_keyframe,
                composition_offset_ms: convert_to_ms(times.presentation_ticks)
                    .wrapping_sub(timestamp_ms) as i32,
            },
            follows_loss: std::mem::take(&mut self.follows_loss),
            ..Frame::new(TrackKind::Video, self.codec, timestamp_ms, data)
        }));
    }
}
