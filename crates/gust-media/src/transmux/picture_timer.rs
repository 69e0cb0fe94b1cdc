//! Times the pictures of a video message. Only the first has a timestamp. The others follow it at the
//! frame rate, and are presented in the order that the bitstream states.

use super::frame::Content;
use super::picture::{Picture, PictureKind, TimedPicture};
use super::timing::{DEFAULT_FRAME_DURATION_MS, MAX_FRAME_DURATION_MS};
use crate::h264::OrderCountType;

#[derive(Debug, Default)]
pub(super) struct PictureTimer {
    /// A message of several pictures, until the next timestamp shows their duration.
    waiting: Vec<TimedPicture>,
    frame_duration_ms: Option<f64>,
    /// The latest presentation time so far.
    presented_until_ms: f64,
    /// The picture order count rises by 1 for each frame, instead of the usual 2.
    has_odd_order_count: bool,
}

impl PictureTimer {
    /// Adds the `pictures` of a message at `time_ms`, and returns those whose times are now known.
    pub fn push_message(
        &mut self,
        pictures: Vec<Picture>,
        time_ms: u64,
        content: Content,
    ) -> Vec<TimedPicture> {
        let (
            Content::Coded {
                composition_offset_ms: offset_ms,
                ..
            },
            false,
        ) = (content, pictures.is_empty())
        else {
            return Vec::new();
        };
        if let Some(first) = self.waiting.first().filter(|first| first.time_ms < time_ms) {
            let duration_ms = (time_ms - first.time_ms) as f64 / self.waiting.len() as f64;
            let is_pause = |previous_ms: &f64| {
                duration_ms > (2.0 * previous_ms).max(MAX_FRAME_DURATION_MS as f64)
            };
            self.frame_duration_ms = self
                .frame_duration_ms
                .filter(is_pause)
                .or(Some(duration_ms));
        }
        let mut headers = pictures.iter().filter_map(|picture| picture.slice_header);
        self.has_odd_order_count |=
            headers.any(|header| header.order_count % 2 == 1 && !header.sequence_set.allows_fields);
        let mut timed = self.take_waiting();
        self.waiting
            .extend(pictures.into_iter().map(|picture| TimedPicture {
                picture,
                time_ms,
                offset_ms,
            }));
        if self.waiting.len() == 1 {
            timed.append(&mut self.take_waiting());
        }
        timed
    }

    /// Returns the waiting pictures, timed by the last known frame rate.
    pub fn take_waiting(&mut self) -> Vec<TimedPicture> {
        let mut pictures = std::mem::take(&mut self.waiting);
        let duration_ms = self
            .frame_duration_ms
            .unwrap_or(DEFAULT_FRAME_DURATION_MS as f64);
        // The order count and the presentation time of the preceding picture.
        let mut previous = None;
        let frames = pictures
            .iter_mut()
            .filter(|timed| timed.picture.kind != PictureKind::Continuation);
        for (index, timed) in frames.enumerate() {
            let header = timed.picture.slice_header;
            let presented_at_ms = match previous.zip(header) {
                None => timed.time_ms as f64 + f64::from(timed.offset_ms),
                Some(((previous_count, previous_ms), header)) => {
                    match header.sequence_set.order_count_type {
                        OrderCountType::LowBits(length) if !header.is_idr => {
                            let shift = u32::BITS - length;
                            let step = (header.order_count.wrapping_sub(previous_count) << shift)
                                as i32
                                >> shift;
                            let frame_step = if self.has_odd_order_count { 1.0 } else { 2.0 };
                            previous_ms + f64::from(step) / frame_step * duration_ms
                        }
                        _ => self.presented_until_ms + duration_ms,
                    }
                }
            };
            previous = header.map(|header| (header.order_count, presented_at_ms));
            self.presented_until_ms = match timed.picture.kind {
                PictureKind::Sync(_) => presented_at_ms,
                _ => self.presented_until_ms.max(presented_at_ms),
            };
            let decoded_at_ms = timed.time_ms as f64 + index as f64 * duration_ms;
            timed.time_ms = decoded_at_ms.round() as u64;
            timed.offset_ms = (presented_at_ms - decoded_at_ms).round() as i32;
        }
        pictures
    }
}
